//! New text that others may have had before a link went, though its author cannot know how much of it.
//!
//! Its seal must check every word, for a colleague may have changed the half word at which the link died. But it cannot also speak
//! for its author's corrections: what they delete may have been read, and corrected too. So a correction gets a seal of its own, as
//! in any old text, and the seal of the typing goes on beside that as a *guard*.
//!
//! A colleague who has had a word and corrects it breaks the guard. That one's wording names the word, which proves as much. So
//! the guard goes once every place at which it is broken is accounted for, and whatever was garbled there is left to other seals.

use super::changed::Changed;
use super::conflicts::Clash;
use super::kept::UNCUT;
use super::pending::Pending;
use super::seal::{Demand, Seal};
use super::text::{Text, widened};
use crate::change::Index;
use crate::identity::PeerId;
use crate::time::Time;
use driftline_text::{Id, Version};
use rustc_hash::FxHashMap;
use std::ops::Range;

/// In characters. A shorter passage is one correction, whose rival may be on its way.
const SHORTEST_TEXT: u64 = 10;
/// A longer guard stays broken. So do those that a review has not come to after so many [steps](super::text::Meter).
const LONGEST_LIFTED: usize = 100_000;
const MOST_STEPS: usize = 2_000_000;

/// What an author knows of who may have its new text.
#[derive(Default)]
pub struct Exposure {
    /// It is in contact, so this edit may arrive at once.
    pub is_heard: bool,
    /// The edits of seals near this one that may have arrived since they were sealed.
    pub delivered: Vec<Id>,
    /// It has typed in this document within the last seconds.
    pub is_in_a_burst: bool,
    /// The edit is an import, an undo or the like, whose seal says more than what it adds.
    pub stands_alone: bool,
}

impl Exposure {
    pub fn has(&self, seal: &Seal) -> bool {
        seal.bounds.may_be_known && seal.demand.only_adds()
            || self.delivered.contains(&seal.edit) && is_of_new_text(seal)
    }

    /// Whether an edit only goes on at the end of the text that `seal` has in this `place`.
    pub fn types_on(&self, text: Text, changed: &Changed, seal: &Seal, place: &Range<usize>) -> bool {
        let [stretch] = changed.touching(place) else { return false };
        let mut added = Vec::from_iter(seal.passage.added());
        added.sort_unstable();
        let cursor = added.into_iter().rev().find_map(|ids| text.stretches(ids).pop()).map(|it| it.end);
        let at = stretch.old.end;
        // An entry brings its closing line break with its first keys.
        let is_at_the_cursor = cursor.is_some_and(|it| it == at || it == at + 1 && text.is_line_start(it));
        !self.stands_alone
            && (is_at_the_cursor || at == place.end)
            && stretch.old.len() <= usize::from(self.is_in_a_burst)
    }
}

pub fn is_of_new_text(seal: &Seal) -> bool {
    seal.demand.only_adds() && seal.passage.added().map(|ids| ids.len).sum::<u64>() >= SHORTEST_TEXT
}

/// Whether all that a `rival` has changed lies within text that was typed on in one go, and which it had therefore read.
pub fn was_read_by(typed: &Seal, rival: &Seal) -> bool {
    typed.bounds.may_be_known
        && typed.demand.only_adds()
        && rival.passage.right.is_some()
        && Version::from_iter(rival.passage.found()).without(&typed.passage.added().collect()).is_empty()
}

/// A guard that is published as late takes the corrections inside it along, for it may go without their conflicts.
pub fn share_lateness(pending: &mut Pending, now: Time) {
    let due = pending.seals.iter().filter(|own| own.seal.bounds.may_be_known && own.is_late && own.due <= now);
    let added = Version::from_iter(due.flat_map(|own| own.seal.passage.added()));
    for own in pending.seals.iter_mut().filter(|own| !added.is_empty() && !own.is_late && !own.seal.bounds.is_entry) {
        own.is_late = own.seal.passage.runs.iter().any(|run| added.touches(run.ids));
    }
}

/// The places of those guards among the `seals` that nothing has broken but edits which had seen what they changed.
pub fn needless(text: Text, seals: &[&Seal], clashes: &[Clash], kept: &[(Index, Seal)]) -> Vec<usize> {
    let (mut needless, most) = (Vec::new(), text.steps() + MOST_STEPS);
    for clash in clashes.iter().filter(|it| !it.is_crowded(text, seals)) {
        // An objection keeps the flag of the wording that it was made of.
        let is_a_guard = |Seal { bounds, demand, seen, .. }: &Seal| {
            bounds.may_be_known && demand.only_adds() && *demand != Demand::FirstText && *seen != UNCUT
        };
        for &at in clash.seals.iter().filter(|&&at| is_a_guard(seals[at])).take_while(|_| text.steps() <= most) {
            let guard = seals[at];
            let Some(breaks) = breaks(text, guard).filter(|it| !it.is_empty()) else { continue };
            text.charge(seals.len() + kept.len());
            let added = Version::from_iter(guard.passage.added());
            let wordings = seals.iter().copied().filter(|it| it.is_answer).chain(kept.iter().map(|(_, it)| it));
            let mut open = added.without(&named_by_others(guard, &added, wordings));
            open = open.without(&checked_by_others(guard, seals));
            let is_explained = |it: &Range<usize>| {
                !text.ids(widened(&text.words_around(it.clone()), 1)).iter().any(|&it| open.touches(it))
            };
            let is_between_entries = |it: &Range<usize>| guard.bounds.is_entry && text.is_whole_lines(it.clone());
            let inner = Vec::from_iter(breaks.iter().filter(|it| !is_between_entries(it) || is_explained(it)));
            needless.extend((!inner.is_empty() && inner.into_iter().all(is_explained)).then_some(at));
        }
    }
    needless
}

/// Only an edit from before the conflict says anything of what its author had then. A restore names all that it has seen, and would
/// have taken the place of a guard that it found broken.
fn is_a_witness(guard: &Seal, seal: &Seal) -> bool {
    !seal.bounds.is_later
        && (seal.demand == Demand::Settled || !seal.has_seen(guard.edit))
        && !matches!(seal.demand, Demand::Disputed(_) | Demand::Swap)
}

/// The characters that these `wordings` found, but for those of whoever has `added` them.
fn named_by_others<'a>(guard: &Seal, added: &Version, wordings: impl Iterator<Item = &'a Seal>) -> Version {
    let typists = Vec::from_iter(added.spans().map(|ids| PeerId::author_of(ids.start.stream)).chain([guard.author()]));
    let others = wordings.filter(|it| is_a_witness(guard, it) && !typists.contains(&it.author()));
    others.flat_map(Seal::all_runs).filter(|run| !run.is_added()).map(|run| run.ids).collect()
}

/// The characters of shorter seals, each of which is broken if anything is wrong among them.
fn checked_by_others(guard: &Seal, seals: &[&Seal]) -> Version {
    let len = |seal: &Seal| seal.passage.runs.iter().map(|run| run.ids.len).sum::<u64>();
    let others = seals.iter().filter(|it| !it.is_answer && is_a_witness(guard, it));
    let others = others.filter(|it| !it.bounds.may_be_known || len(it) < len(guard));
    others.flat_map(|it| it.passage.all_runs()).map(|run| run.ids).collect()
}

/// Where characters of the `guard` or its neighbours are missing, or others stand between them. None if that cannot be told.
fn breaks(text: Text, guard: &Seal) -> Option<Vec<Range<usize>>> {
    let passage = &guard.passage;
    let remains = passage.remains(text)?;
    let start = passage.start(text).unwrap_or(remains.start);
    let end = if passage.right.is_none() { text.len() } else { passage.end(text).unwrap_or(remains.end) };
    let len = passage.all_runs().fold(0, |len: usize, run| len.saturating_add(run.ids.len as usize));
    if len > LONGEST_LIFTED || remains.start < start || end < remains.end {
        return None;
    }
    text.charge(len / 8);
    let all = passage.runs.iter().flat_map(|run| (0..run.ids.len).map(|n| run.ids.start.plus(n)));
    let numbers = FxHashMap::from_iter(all.zip(0..));
    let standing = text.ids(remains.clone()).into_iter().flat_map(|ids| (0..ids.len).map(move |n| ids.start.plus(n)));
    let standing = standing.zip(remains.start..).filter_map(|(id, at)| Some((*numbers.get(&id)?, at)));
    let mut breaks = Vec::from_iter(passage.start(text).is_none().then_some(start..start));
    let (mut due, mut due_at) = (0, start);
    for (number, at) in standing.chain([(numbers.len(), end)]) {
        breaks.extend(((number, at) != (due, due_at)).then_some(due_at..at));
        (due, due_at) = (number + 1, at + 1);
    }
    breaks.extend((passage.right.is_some() && passage.end(text).is_none()).then_some(end..end));
    Some(breaks)
}
