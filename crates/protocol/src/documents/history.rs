//! How a view's text has moved lately, so that a client's patch to an older revision can still be placed.

use crate::api::Revision;
use driftline_text::{Span, Splice};
use std::collections::VecDeque;

/// How many splices back a client's revision may lie: most of a minute on the busiest documents.
const MOST_SHIFTS: usize = 2048;

/// A [`Splice`] without its text. All three numbers count code points.
#[derive(Clone, Copy)]
pub struct Shift {
    /// Where it applies.
    pub position: u32,
    /// How many it takes out there.
    pub deleted: u32,
    /// How many it puts in their place.
    pub inserted: u32,
    /// What it deleted may stand elsewhere now, or come back: it was withdrawn, or issued again.
    pub displaces: bool,
    /// Another peer's change made it. What it deleted comes next in [`History::removed_since`].
    pub is_named: bool,
}

/// A view's newest shifts.
pub struct History {
    /// Each with the revision that it led away from.
    shifts: VecDeque<(Revision, Shift)>,
    /// What other peers' changes deleted, in the same way. Such a change may yet be withdrawn for good.
    removed: VecDeque<(Revision, Span)>,
    /// The oldest revision that they reach back to.
    oldest: Revision,
}

impl History {
    pub(super) fn starting_at(oldest: Revision) -> History {
        History { shifts: VecDeque::new(), removed: VecDeque::new(), oldest }
    }

    /// None if `base` is not a revision that this history remembers.
    pub fn shifts_since(&self, base: Revision, current: Revision) -> Option<Vec<Shift>> {
        let since = self.shifts.range(self.shifts.partition_point(|(revision, _)| revision.0 < base.0)..);
        (self.oldest.0..=current.0).contains(&base.0).then(|| since.map(|&(_, shift)| shift).collect())
    }

    pub(super) fn push(&mut self, from: Revision, splice: &Splice) {
        if self.shifts.len() == MOST_SHIFTS
            && let Some((forgotten, _)) = self.shifts.pop_front()
        {
            self.oldest = Revision(self.oldest.0.max(forgotten.0 + 1));
        }
        let [position, deleted, inserted] =
            [splice.position, splice.deleted, splice.inserted.chars().count()].map(|count| count as u32);
        self.shifts.push_back((from, Shift { position, deleted, inserted, displaces: false, is_named: false }));
    }

    /// The characters that the [named](Shift::is_named) shifts since `base` deleted, in their order.
    pub fn removed_since(&self, base: Revision) -> impl Iterator<Item = Span> + '_ {
        self.removed.iter().filter(move |(revision, _)| revision.0 >= base.0).map(|&(_, ids)| ids)
    }

    /// Says what the newest shifts deleted, which led away `from` this revision.
    pub(super) fn name_removed(&mut self, from: Revision, removed: &[Span]) {
        let newest = self.shifts.iter_mut().rev().take_while(|(revision, _)| *revision == from);
        newest.for_each(|(_, shift)| shift.is_named = true);
        self.removed.extend(removed.iter().map(|&ids| (from, ids)));
        while let Some(&(first, _)) = self.removed.front()
            && (first.0 < self.oldest.0 || self.removed.len() > MOST_SHIFTS)
        {
            self.oldest = Revision(self.oldest.0.max(first.0 + 1));
            self.removed.pop_front();
        }
        self.removed.shrink_to(2 * MOST_SHIFTS);
    }

    /// Sets [`Shift::displaces`] on the newest shifts, which led away `from` this revision.
    pub(super) fn mark_displacing(&mut self, from: Revision) {
        let newest = self.shifts.iter_mut().rev().take_while(|(revision, _)| *revision == from);
        newest.for_each(|(_, shift)| shift.displaces = true);
    }

    /// No patch to this revision, or to an older one, can be placed from now on.
    pub(super) fn forget_through(&mut self, revision: Revision) {
        self.shifts.clear();
        self.removed.clear();
        self.oldest = Revision(revision.0 + 1);
    }

    pub(super) fn heap_bytes(&self) -> usize {
        self.shifts.capacity() * size_of::<(Revision, Shift)>()
            + self.removed.capacity() * size_of::<(Revision, Span)>()
    }
}
