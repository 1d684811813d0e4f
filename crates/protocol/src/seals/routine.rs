//! Putting off the reviews that nothing hangs on.
//!
//! Every peer that has edited a document reviews it whenever its seals change, and reads them all and the text to do so. In a busy
//! document that would be most of a fleet's work, and grows as peers fall behind. But only a seal that may have crossed one of this
//! peer's edits must be answered before it goes. Any other change to the seals is *routine*: it can call only for an answer to a
//! conflict that stands already, or let a seal of this peer's go. While people edit, such a review takes a small share of the time.

use crate::allowance::Pacer;
use crate::change::DocId;
use crate::time::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// After a review, a routine one of the same document waits so many times as long as another would, unless it is cheap.
const RESTS: u32 = 20;
const CHEAP_REST: Duration = Duration::from_secs(5);
const LONGEST_REST: Duration = Duration::from_secs(240);
/// A review that earns a shorter rest than this is not worth timing.
const TIMED_REST: Duration = Duration::from_secs(1);
/// After a slow turn with any review, all routine ones wait so many times its length.
const PAUSES: u32 = 50;
const LONGEST_PAUSE: Duration = Duration::from_secs(900);
/// People have stopped editing after so long. To a slow peer, its own turns and its neighbours' look like shorter lulls.
const LULL: Duration = Duration::from_secs(5);
const SLOW_LULL: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Routine {
    rests_until: BTreeMap<DocId, Time>,
    /// The documents whose reviews are put off, and until when.
    waiting: BTreeMap<DocId, Time>,
    /// None of those is due before this.
    first: Time,
    pacer: Pacer,
}

impl Routine {
    /// Returns whether the review that a routine change calls for is put off.
    pub fn puts_off(&mut self, doc: DocId, now: Time) -> bool {
        let until = self.rests_until.get(&doc).map_or(now, |&until| until.max(now));
        let waits = until.max(self.pacer.goes_on()) > now;
        if waits {
            self.first = self.first.min(*self.waiting.entry(doc).or_insert(until));
        }
        waits
    }

    /// A review of `doc` has earned this `rest`, and the budget this `wait`.
    pub fn note_review(&mut self, doc: DocId, now: Time, rest: Duration, wait: Duration) {
        self.rests_until.retain(|_, until| *until > now);
        self.rests_until.insert(doc, now + (RESTS * (wait + rest.saturating_sub(CHEAP_REST))).min(LONGEST_REST));
        if rest >= TIMED_REST {
            self.pacer.time(now);
        }
    }

    pub fn forget(&mut self, doc: DocId) {
        self.waiting.remove(&doc);
    }

    pub fn deadline(&self, last_edit: Time) -> Time {
        self.pacer.deadline().min(self.due_at(last_edit))
    }

    fn due_at(&self, last_edit: Time) -> Time {
        match self.waiting.is_empty() {
            true => Time::NEVER,
            false => self.first.min(last_edit + LULL).max(self.pacer.goes_on().min(last_edit + SLOW_LULL)),
        }
    }

    /// Call it in each turn. It gives one document that is due for a review, the one that has waited longest.
    pub fn take_due(&mut self, now: Time, last_edit: Time) -> Option<DocId> {
        self.pacer.advance(now, PAUSES, LONGEST_PAUSE);
        if self.due_at(last_edit) > now {
            return None;
        }
        let (&doc, &first) = self.waiting.iter().min_by_key(|(_, until)| **until)?;
        self.first = first;
        (self.due_at(last_edit) <= now).then_some(doc).inspect(|&doc| self.forget(doc))
    }
}
