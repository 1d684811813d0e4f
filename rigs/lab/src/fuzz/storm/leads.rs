//! Cutting a link between a lead and its originals, which chance hardly ever does.

use super::Storm;
use crate::host::Order;
use driftline_text::Splice;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use std::time::Duration;

impl Storm {
    /// A crew writes and deletes much on its own, and is back just long enough for someone to take that as a lead. It may
    /// then be removed. Both sides go on writing.
    pub(super) fn cut_a_lead_short(&mut self, peer: usize) -> bool {
        let (crew, doc) = (self.crew_of(peer), self.documents[0].clone());
        let others = Vec::from_iter((0..self.invited).filter(|peer| !crew.contains(peer)));
        let times = self.counts.get("fuzz: lead cut short").copied().unwrap_or(0);
        if others.is_empty() || times >= 3 || !self.plan.thresholds.lead_backlog.is_zero() {
            return false;
        }
        self.fleet.isolate(&crew);
        self.fleet.run_for(Duration::from_secs(20));
        for _ in 0..self.rng.random_range(8..20) {
            let author = *crew.choose(&mut self.rng).expect("it has the peer");
            self.write_and_take_back(author, &doc);
            self.write(author);
        }
        self.slow_down(peer);
        self.fleet.connect(&Vec::from_iter(self.fleet.peers().filter(|peer| !self.adrift.contains(peer))));
        let has_lead = (0..3000).any(|_| {
            self.fleet.run_for(Duration::from_millis(10));
            others.iter().any(|&peer| self.fleet.inspect(peer, |it| it.has_leads()) == Some(true))
        });
        if !has_lead {
            return false;
        }
        self.fleet.isolate(&crew);
        if self.rng.random_bool(0.3) && self.order(Order::Remove(crew.clone()), &crew) {
            self.adrift.extend(crew);
        }
        for _ in 0..self.rng.random_range(0..10) {
            let author = self.any_peer();
            self.write(author);
            self.fleet.run_for(Duration::from_millis(self.rng.random_range(0..2000)));
        }
        true
    }

    /// Leaves a character or two. A longer delete would be too large for the fuzzer's limits.
    fn write_and_take_back(&mut self, peer: usize, doc: &str) {
        let Some(now) = self.fleet.read(peer, doc) else { return };
        let (position, len) = (self.rng.random_range(0..=now.text.chars().count()), self.rng.random_range(40..80));
        // In their order they would take next to no bytes.
        let mut characters = Vec::from_iter(self.writers.fresh_text(len).chars());
        characters.shuffle(&mut self.rng);
        let inserted = String::from_iter(characters);
        let text = inserted.clone();
        self.writers.edit(
            &mut self.fleet,
            peer,
            &now,
            vec![Splice { position, deleted: 0, inserted: inserted.into() }],
        );
        let Some(now) = self.fleet.read(peer, doc) else { return };
        let Some(at) = now.text.find(&text) else { return };
        let (position, deleted) = (now.text[..at].chars().count(), len - self.rng.random_range(0..3));
        self.writers.edit(
            &mut self.fleet,
            peer,
            &now,
            vec![Splice { position, deleted: deleted as usize, inserted: "".into() }],
        );
    }
}
