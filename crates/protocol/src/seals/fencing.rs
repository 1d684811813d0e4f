//! What one local edit does about the conflicts that it cannot pay for. It puts a [fence](super::fences) around each, and
//! leaves their seals as they are. So it works out no sides there, and what it publishes is short.

use super::changed::{Changed, Stretch};
use super::choices::LONGEST_PASSAGE;
use super::conflicts::{self, Clash};
use super::disputes::{MOST_NOTED_CUTS, SHORTEST_NOTED_CUT, bare_note};
use super::fences::{self, SLACK};
use super::notes::{Cause, Note};
use super::seal::{Seal, Verdict};
use super::sealing::{NEAR, longest_touched, seals_near, with_all_that_join};
use super::text::{Stretches, Text, covers, hull, touch, widened};
use crate::change::Index;
use driftline_text::Id;
use std::ops::Range;

/// For each seal that makes a crowd, an edit may work through so many characters of a conflict, besides some times its own size.
const CHARACTERS_FOR_A_SEAL: usize = 512;
const TIMES_THE_EDIT: usize = 8;
/// For each again, it may leave so many notes, besides two for each of its stretches.
const NOTES_FOR_A_SEAL: usize = 16;

/// What an edit is for.
#[derive(Clone, Copy)]
pub enum Aim<'a> {
    GoesOn,
    /// It is an undo or a restore.
    GoesBack,
    /// Its wording will stand here.
    Settles(&'a Range<usize>),
}

/// What was found before an edit.
#[derive(Default)]
pub struct Fencing {
    fenced: Vec<Fenced>,
    /// The places of the seals that it answers for, in order. The edit need not look at those.
    pub spared: Vec<usize>,
    /// Some stretch has no fence yet, and may reach further than the seals near the edit say.
    pub needs_all_seals: bool,
    cuts: Vec<Note>,
}

struct Fenced {
    /// In the old text.
    range: Range<usize>,
    /// The places of the fences that stand there.
    fences: Vec<usize>,
    /// For the case that the edit ends it. None if nothing was left to mark.
    last_state: Option<Note>,
    /// Deletes that crossed have left nothing inside its fence.
    was_blank: bool,
}

/// What is to be done after it.
#[derive(Default)]
pub struct Fences {
    pub new: Vec<Seal>,
    /// The places of those that go.
    pub removed: Vec<usize>,
    pub notes: Vec<Note>,
}

impl Fencing {
    /// None unless all of the edit lies well inside these `fences`, where no other seal can matter.
    pub fn inside(text: Text, changed: &Changed, fences: &[&Seal], aim: Aim) -> Option<Fencing> {
        let standing = fences::standing(text, fences);
        let is_inside = |Stretch { old, .. }: &Stretch| {
            standing.touching(old).iter().any(|it| it.start + NEAR <= old.start && old.end + NEAR <= it.end)
        };
        (!matches!(aim, Aim::Settles(_)) && !changed.0.is_empty() && changed.0.iter().all(is_inside))
            .then(|| Fencing { cuts: notes_of_cuts(text, changed, &standing, fences[0].edit), ..Fencing::default() })
    }

    /// Unless the `seals` `are_all`, only those near the edit are looked at, and those that join them.
    pub fn before(text: Text, changed: &Changed, seals: &[&Seal], aim: Aim, are_all: bool) -> Fencing {
        let is_touched = |extent: &Range<usize>| match aim {
            Aim::Settles(wording) if touch(extent, &(wording.start..wording.start)) => true,
            _ => !changed.touching(extent).is_empty(),
        };
        let is_met = |extent: &Range<usize>| match aim {
            Aim::GoesBack => is_touched(&widened(extent, SLACK)),
            _ => is_touched(extent),
        };
        let among = match (are_all, changed.types_a_key()) {
            (true, _) => Vec::from_iter(0..seals.len()),
            (_, true) => seals_near(text, changed, seals),
            _ => with_all_that_join(text, seals, seals_near(text, changed, seals), is_touched),
        };
        let near = Vec::from_iter(among.iter().map(|&at| seals[at]));
        let clashes = conflicts::find(text, &near);
        let standing = among.iter().filter(|&&at| seals[at].is_fence()).map(|&at| (at, seals[at].between_pegs(text)));
        let standing = Vec::from_iter(standing);

        let touched = Vec::from_iter(clashes.iter().filter(|it| is_touched(&it.extent)));
        let are_many = touched.len() > NOTES_FOR_A_SEAL * text.crowd() + 2 * changed.0.len();
        let (longest, paid) = (longest_touched(changed), TIMES_THE_EDIT * changed.size());
        let is_dear = |Clash { extent, .. }: &Clash| {
            let is_long = extent.len() > CHARACTERS_FOR_A_SEAL * text.crowd() || fences::is_scattered(text, extent);
            is_long && !matches!(aim, Aim::Settles(_))
        };
        let may_be_dear = |it: &Clash| !changed.types_a_key() && (paid..=longest).contains(&it.extent.len());
        // Its note could offer no side, so a settlement need not work them out again.
        let is_settled_and_wide = |it: &Clash| matches!(aim, Aim::Settles(_)) && it.extent.len() > LONGEST_PASSAGE;
        let crowded = touched.into_iter().filter(|it| {
            are_many || it.is_crowded(text, &near) || may_be_dear(it) && is_dear(it) || is_settled_and_wide(it)
        });
        let met = standing.iter().map(|(_, extent)| extent).filter(|it| is_met(it)).cloned();
        let Some(edit) = near.first().map(|it| it.edit) else { return Fencing::default() };
        let marked = Stretches::from_iter(crowded.map(|it| it.extent.clone()).chain(met));

        // With all that the edit changes there, and the conflicts that touch that.
        let reach = |it: &Range<usize>| match aim {
            Aim::GoesBack => hull(changed.touching(&widened(it, SLACK)).iter().map(|it| it.old.clone())),
            _ => Some(changed.around(it.clone()).old),
        };
        let reached =
            Stretches::from_iter(marked.0.iter().filter_map(|it| hull(reach(it).into_iter().chain([it.clone()]))));
        let joined = Vec::from_iter(clashes.iter().filter(|it| reached.touch(&it.extent)));
        let conflicts = Stretches::from_iter(joined.iter().map(|it| it.extent.clone()));
        let mut spared = Vec::from_iter(joined.iter().flat_map(|it| &it.seals).map(|&at| among[at]));
        spared.extend(standing.iter().map(|(at, _)| *at));
        spared.sort_unstable();
        let ranges = Stretches::from_iter(marked.0.iter().cloned().chain(joined.iter().map(|it| it.extent.clone())));
        let all = Stretches::from_iter(
            reached.0.iter().cloned().chain(ranges.0.iter().map(|it| changed.around(it.clone()).old)),
        );
        let fenced = Vec::from_iter(all.0.into_iter().map(|range| {
            let was = hull(ranges.touching(&range).iter().cloned()).unwrap_or(range.clone());
            let (was_blank, size) = (!conflicts.touch(&range), TIMES_THE_EDIT * changed.size());
            let may_end = !was_blank && (was.len() <= size || matches!(aim, Aim::Settles(_)) && size > 0);
            Fenced {
                fences: standing.iter().filter(|(_, it)| covers(&range, it)).map(|(at, _)| *at).collect(),
                last_state: may_end.then(|| bare_note(text, was, edit)),
                was_blank,
                range,
            }
        }));
        let needs_all_seals = !are_all && fenced.iter().any(|it| it.fences.is_empty());
        Fencing { cuts: notes_of_cuts(text, changed, &ranges, edit), fenced, spared, needs_all_seals }
    }

    /// The `seals` are those that [`Fencing::before`] had.
    pub fn after(self, text: Text, changed: &Changed, seals: &[&Seal], aim: Aim, edit: Id, seen: Index) -> Fences {
        let mut due = Fences::default();
        for Fenced { range, fences, last_state, was_blank } in self.fenced {
            let new = match aim {
                Aim::GoesOn => without_added_lines(text, changed, range),
                _ => changed.around(range).new,
            };
            let new = text.without_half_words(new);
            let is_as_it_should_be = |&at: &usize| {
                seals[at].judge(text) == Verdict::Broken(new.clone())
                    && seals[at].all_runs().all(|peg| text.has_all(peg.ids))
            };
            if let Aim::Settles(_) = aim {
                // Its lines go with the settlement.
                due.notes.extend(last_state.map(|it| it.caused_by(Cause::Choice)));
                due.notes.push(Note::of_a_fence(fences::around(text, new, edit)));
            } else if text.is_blank(&new) || was_blank && matches!(aim, Aim::GoesOn) {
                due.notes.extend(last_state);
                due.notes.push(Note::of_a_fence(fences::around(text, new, edit)));
                due.removed.extend(fences);
            } else if !fences.iter().any(is_as_it_should_be)
                || fences.iter().any(|&at| !covers(&new, &seals[at].between_pegs(text)))
            {
                // Seals can come ahead of their edit, and this one must count as soon as the one that it replaces has gone.
                due.new.push(fences::around(text, new, fences.first().map_or(edit, |&at| seals[at].edit)));
                due.removed.extend(fences);
            }
        }
        let cuts = self.cuts.into_iter().filter(|_| !matches!(aim, Aim::Settles(_)));
        due.notes = cuts.chain(due.notes).map(|it| it.left_by(edit, seen)).collect();
        due
    }
}

/// Where this `range` of the old text now stands. Whole lines that are added at either end are no part of it.
fn without_added_lines(text: Text, changed: &Changed, range: Range<usize>) -> Range<usize> {
    let (mut new, touching) = (changed.around(range.clone()).new, changed.touching(&range));
    let adds_lines =
        |it: &Stretch, at: usize| it.old == (at..at) && !range.is_empty() && text.is_whole_lines(it.new.clone());
    new.start = touching.first().filter(|it| adds_lines(it, range.start)).map_or(new.start, |it| it.new.end);
    new.end = touching.last().filter(|it| adds_lines(it, range.end)).map_or(new.end, |it| it.new.start);
    new
}

/// Of the `marked` text that the edit deletes.
fn notes_of_cuts(text: Text, changed: &Changed, marked: &Stretches, edit: Id) -> Vec<Note> {
    let cuts = changed.0.iter().filter_map(|Stretch { old, .. }| {
        hull(marked.touching(old).iter().map(|it| it.start.max(old.start)..it.end.min(old.end)))
    });
    cuts.filter(|it| it.len() >= SHORTEST_NOTED_CUT).take(MOST_NOTED_CUTS).map(|it| bare_note(text, it, edit)).collect()
}
