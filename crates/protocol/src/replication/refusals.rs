//! Asking ever more seldom for a base that does not fit, while the neighbour's other documents go on.
//!
//! A base that does not fit is asked for whole, and that fits if the sender is sound and this peer has the memory. If more fail
//! than chance would explain, pauses follow, and double. The link's own, before each subscription, stay short. The long ones
//! are the document's: subscriptions name it as **paused**, and it stays owed.

use crate::change::DocId;
use crate::time::Time;
use std::collections::BTreeMap;
use std::time::Duration;

const PROMPT_REFUSALS: u32 = 4;
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const SHORT_DOUBLINGS: u32 = 5;
/// An hour or so.
const LONG_DOUBLINGS: u32 = 12;
/// With more paused than this, little seems to fit, and to try each document in turn would fill the link.
const FEW_DOCUMENTS: usize = 8;

#[derive(Default)]
pub(super) struct Refusals {
    is_local: bool,
    in_a_row: u32,
    /// Of each document, since a base of it last did fit.
    counts: BTreeMap<DocId, u32>,
    paused_until: BTreeMap<DocId, Time>,
}

impl Refusals {
    pub fn new(is_local: bool) -> Refusals {
        Refusals { is_local, ..Refusals::default() }
    }

    pub fn note_fit(&mut self, doc: DocId) {
        self.in_a_row = 0;
        self.counts.remove(&doc);
    }

    /// Returns when to subscribe again.
    pub fn note_unfit(&mut self, doc: DocId, now: Time) -> Time {
        let after =
            |count: u32, most: u32| Some(now + FIRST_PAUSE * (1 << count.checked_sub(PROMPT_REFUSALS)?.min(most)));
        let count = self.counts.entry(doc).or_default();
        (*count, self.in_a_row) = (count.saturating_add(1), self.in_a_row.saturating_add(1));
        // A shipmate may have only a preview that does not fit, and get the base at any moment. To ask it costs little.
        if !self.is_local && *count > PROMPT_REFUSALS + SHORT_DOUBLINGS {
            self.paused_until.extend(after(*count, LONG_DOUBLINGS).map(|until| (doc, until)));
        }
        let most = if self.paused_until.len() > FEW_DOCUMENTS { LONG_DOUBLINGS } else { SHORT_DOUBLINGS };
        after(self.in_a_row, most).unwrap_or(now)
    }

    /// Returns whether any pause was over.
    pub fn end_pauses(&mut self, now: Time) -> bool {
        self.paused_until.extract_if(.., |_, until| *until <= now).count() > 0
    }

    /// When the next pause is over.
    pub fn deadline(&self) -> Time {
        self.paused_until.values().copied().min().unwrap_or(Time::NEVER)
    }

    pub fn paused(&self) -> impl Iterator<Item = DocId> {
        self.paused_until.keys().copied()
    }

    pub fn has_paused(&self) -> bool {
        !self.paused_until.is_empty()
    }

    pub fn did_the_last_fit(&self) -> bool {
        self.in_a_row == 0
    }

    pub fn are_beyond_chance(&self) -> bool {
        self.in_a_row >= PROMPT_REFUSALS
    }
}
