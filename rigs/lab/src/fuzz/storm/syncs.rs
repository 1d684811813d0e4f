//! Power cuts at the very moment at which a client hears of an edit. All other calls of a storm let the syncs finish first.

use super::Storm;
use crate::fleet::Crash;
use rand::Rng;
use rand::seq::IndexedRandom;

impl Storm {
    /// The client is the edit's author, or watches the document on another peer.
    pub(super) fn cut_power_at_the_answer(&mut self, author: usize) -> Option<()> {
        let doc = self.documents.choose(&mut self.rng).expect("not empty").clone();
        let victim = if self.rng.random() { author } else { self.any_peer() };
        if victim != author && self.fleet.watched_text(victim, &doc).is_none() {
            self.fleet.toggle_watch(victim, &doc, true);
        }
        let now = self.fleet.read(author, &doc)?;
        let text = self.writers.append_patiently(&mut self.fleet, author, &now)?;
        (victim == author || self.fleet.await_showing(victim, &now.doc, &text)).then_some(())?;
        self.fleet.crash(victim, Crash::PowerLoss);
        self.fleet.mend_disk(victim);
        self.fleet.start(victim);
        *self.counts.entry("fuzz: power cut at the answer").or_default() += 1;
        // Damage to a running peer's log takes all later commits at its next start, which the checker judges.
        (!self.fleet.was_damaged(victim)).then_some(())?;
        let after = self.fleet.inspect(victim, |it| it.peek(&now.doc))?.ok()?;
        // A give-up can take the edit in the very poll that saves it. The checker judges that too.
        if !after.contains(&text) && !self.fleet.has_given_up(victim, &now.doc) {
            self.fleet.fail(victim, format!("told its client of {text:?}, and lacks that after a power cut"));
        }
        Some(())
    }
}
