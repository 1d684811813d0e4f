//! How a view's text has moved lately, so that a client's patch to an older revision can still be placed.

use crate::api::Revision;
use crate::time::Time;
use driftline_text::{Document, Edit, Span, Splice};
use std::collections::VecDeque;
use std::time::Duration;

/// How many splices back a client's revision may lie: most of a minute on the busiest documents.
const MOST_SHIFTS: usize = 2048;
/// How many of the characters that they deleted are kept.
pub(super) const MOST_QUOTED: usize = 1024;
/// So many revisions are dated, each a second or more after the last.
const MOST_DATED: usize = 6;
const DATED_EVERY: Duration = Duration::from_secs(1);
/// A busy peer may leave this long between two keys that were sent together.
const LONGEST_STALL: Duration = Duration::from_secs(10);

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
    /// The text that it deleted comes next in [`History::quotes_of`].
    pub is_quoted: bool,
    /// If it is a single key of this peer's client: one more than the revisions by which that client was behind, at most.
    pub key_lag: u8,
}

/// A view's newest shifts.
pub struct History {
    /// Each with the revision that it led away from.
    shifts: VecDeque<(Revision, Shift)>,
    /// What other peers' changes deleted, in the same way. Such a change may yet be withdrawn for good.
    removed: VecDeque<(Revision, Span)>,
    /// The last characters that were deleted, by anyone. They say how a client's words read before that.
    quoted: VecDeque<char>,
    /// When the text moved on from some of the last revisions. The newest comes last.
    dates: [Option<(Revision, Time)>; MOST_DATED],
    /// The oldest revision that they reach back to.
    oldest: Revision,
}

impl History {
    pub(super) fn starting_at(oldest: Revision) -> History {
        History { shifts: VecDeque::new(), removed: VecDeque::new(), quoted: VecDeque::new(), dates: [None; _], oldest }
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
        self.shifts.push_back((
            from,
            Shift { position, deleted, inserted, displaces: false, is_named: false, is_quoted: false, key_lag: 0 },
        ));
    }

    /// The text is moving on `from` this revision.
    pub(super) fn date(&mut self, from: Revision, now: Time) {
        if self.dates[MOST_DATED - 1].is_none_or(|(_, at)| at + DATED_EVERY <= now) {
            self.dates.rotate_left(1);
            self.dates[MOST_DATED - 1] = Some((from, now));
        }
    }

    /// Whether the text read as at `base` until no longer `ago` than this, give or take a second.
    pub fn was_current(&self, base: Revision, now: Time, ago: Duration) -> bool {
        let first = self.shifts.get(self.shifts.partition_point(|(revision, _)| revision.0 < base.0));
        first.is_none_or(|(left, _)| {
            let date = self.dates.iter().flatten().rfind(|(revision, _)| revision.0 <= left.0);
            date.is_some_and(|&(_, at)| now < at + ago + DATED_EVERY)
        })
    }

    /// The change that led away `from` this revision was a single key, whose client had seen the text of `base`.
    pub(super) fn note_key(&mut self, from: Revision, base: Revision, now: Time, has_met_a_change: bool) {
        // Keys from before a long pause may be another client's. This one's next key must not take them for its own. A typist
        // who goes on after a stall has met them, and one conflict there is enough.
        if !has_met_a_change && self.keys_ahead_of(base, now, LONGEST_STALL).is_none() {
            let since = self.shifts.range_mut(self.shifts.partition_point(|(revision, _)| revision.0 < base.0)..);
            since.filter(|it| is_ahead(it, base)).for_each(|(_, shift)| shift.key_lag = 0);
        }
        let newest = self.shifts.back_mut().filter(|(revision, _)| *revision == from);
        newest.into_iter().for_each(|(_, shift)| shift.key_lag = (from.0 - base.0 + 1).try_into().unwrap_or(u8::MAX));
    }

    /// For each of the shifts since `base`, whether it may be an earlier key of a client that still has that base. Such a client
    /// had no later one then. None unless the last of those came no longer `ago` than this.
    pub fn keys_ahead_of(&self, base: Revision, now: Time, ago: Duration) -> Option<Vec<bool>> {
        let since = self.shifts.range(self.shifts.partition_point(|(revision, _)| revision.0 < base.0)..);
        let (last, _) = since.clone().rfind(|it| is_ahead(it, base))?;
        self.was_current(*last, now, ago).then(|| since.map(|it| is_ahead(it, base)).collect())
    }

    /// How many of the newest shifts came no longer `ago` than this, give or take a second.
    pub fn count_recent(&self, now: Time, ago: Duration) -> usize {
        let first = self.dates.iter().flatten().find(|&&(_, at)| now < at + ago + DATED_EVERY);
        first.map_or(0, |(first, _)| self.shifts.len() - self.shifts.partition_point(|(it, _)| it.0 < first.0))
    }

    /// The text that the `newest` shifts deleted, in their order. Those whose text is no longer kept cease to be quoted.
    pub fn quotes_of(&self, newest: &mut [Shift]) -> Vec<char> {
        let (mut start, mut is_kept) = (self.quoted.len(), true);
        for shift in newest.iter_mut().rev().filter(|shift| shift.is_quoted) {
            is_kept &= shift.deleted as usize <= start;
            shift.is_quoted = is_kept;
            start -= if is_kept { shift.deleted as usize } else { 0 };
        }
        self.quoted.range(start..).copied().collect()
    }

    /// Keeps the `text` that the newest shifts deleted, which led away `from` this revision, if it is all of that.
    pub(super) fn quote(&mut self, from: Revision, text: &str) {
        let first = self.shifts.len() - self.shifts.iter().rev().take_while(|(revision, _)| *revision == from).count();
        let len = text.chars().count();
        if len <= MOST_QUOTED && self.shifts.range(first..).map(|(_, it)| it.deleted as usize).sum::<usize>() == len {
            self.shifts.range_mut(first..).for_each(|(_, shift)| shift.is_quoted = true);
            self.quoted.drain(..(self.quoted.len() + len).saturating_sub(MOST_QUOTED));
            self.quoted.extend(text.chars());
        }
    }

    pub(super) fn forget_quotes(&mut self) {
        self.quoted = VecDeque::new();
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
        self.forget_quotes();
        self.oldest = Revision(revision.0 + 1);
    }

    pub(super) fn heap_bytes(&self) -> usize {
        self.shifts.capacity() * size_of::<(Revision, Shift)>()
            + self.removed.capacity() * size_of::<(Revision, Span)>()
            + self.quoted.capacity() * size_of::<char>()
    }
}

/// Whether a shift since `base` was a key whose client had no later base.
fn is_ahead((from, shift): &(Revision, Shift), base: Revision) -> bool {
    shift.key_lag == u8::MAX || u64::from(shift.key_lag) > from.0 - base.0
}

/// What `edits` are about to delete from `document`, for [`History::quote`]. Nothing if that is too long.
pub(super) fn about_to_go(document: &Document, edits: &[Edit]) -> String {
    let targets =
        edits.iter().flat_map(|edit| if let Edit::Delete { targets, .. } = edit { &targets[..] } else { &[] });
    if targets.clone().fold(0, |sum, ids| ids.len.saturating_add(sum)) > MOST_QUOTED as u64 {
        return String::new();
    }
    targets.flat_map(|&ids| document.stretches_of(ids)).filter_map(|stretch| document.slice(stretch).ok()).collect()
}
