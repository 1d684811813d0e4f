//! Changes to neighbouring lines, which are no conflict.
//!
//! Whoever types a line anew, as `import` does, deletes the characters by which a seal on the next line holds its place. A
//! reader cannot tell that from a second wording of the sealed line itself, since live text does not say what each side
//! deleted. The author of the new line can. So the conflict shows until that author has seen it, and has moved the seal over
//! to the new characters.

use super::conflicts::Clash;
use super::entries::{self, is_among};
use super::kept::UNCUT;
use super::passage::{Origins, Passage, Run};
use super::seal::{Bounds, Demand, Seal, Verdict, share_a_line};
use super::text::{IdSet, Text, covers, hull, touch};
use crate::change::Index;
use driftline_text::{Id, Span, Version};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A longer seal, or one beside a longer change, stays broken.
const LONGEST_MENDED: u64 = 100_000;
/// So do those that a review has not come to after so many [steps](super::text::Meter). If it has mended any, another follows.
const MOST_STEPS: usize = 2_000_000;

#[derive(Default)]
pub struct Mending {
    /// The places of broken seals, each with the intact one that replaces it.
    pub seals: Vec<(usize, Seal)>,
    /// This author's wordings that only those seals' edits have broken.
    pub wordings: Vec<Seal>,
}

/// Mends those of `seals` that nothing has broken but this author's changes to whole lines beside them.
pub fn mend(text: Text, seals: &[&Seal], clashes: &[Clash], kept: &[(Index, Seal)]) -> Mending {
    let swaps = Vec::from_iter(
        kept.iter().filter(|(_, it)| it.seen != UNCUT && matches!(it.demand, Demand::Swap | Demand::Lines)),
    );
    let (mut mending, mut gone, mut left) = (Mending::default(), Vec::new(), Vec::new());
    let most = text.steps() + MOST_STEPS;
    for clash in clashes.iter().filter(|it| !swaps.is_empty() && !it.seals.iter().any(|&at| seals[at].is_fence())) {
        let broken = clash.seals.iter().filter(|&&at| !seals[at].is_answer);
        let mend = |seal| {
            text.charge(swaps.len() / 4);
            let moved = (text.steps() <= most).then(|| moved_over(text, seal, &swaps))?;
            moved.filter(|_| !have_changed_one_line(text, seal, seals, kept))
        };
        let mended = Vec::from_iter(broken.map(|&at| Some((at, mend(seals[at])?))));
        if mended.iter().all(Option::is_some) { &mut gone } else { &mut left }.push(&clash.extent);
        mending.seals.extend(mended.into_iter().flatten());
    }
    let named =
        Version::from_iter(mending.seals.iter().flat_map(|&(at, _)| seals[at].passage.all_runs()).map(|run| run.ids));
    let beside =
        swaps.iter().filter(|(_, swap)| !gone.is_empty() && swap.passage.all_runs().any(|run| named.touches(run.ids)));
    let edits = BTreeSet::from_iter(beside.map(|(_, swap)| swap.edit));
    // Any other wording may yet have to say that a delete has been undone.
    for (_, wording) in kept.iter().filter(|(_, it)| edits.contains(&it.edit) && !it.bounds.has_cut_its_last_line) {
        if let Verdict::Broken(extent) = wording.judge(text)
            && [&gone, &left].map(|clashes| clashes.iter().any(|it| touch(it, &extent))) == [true, false]
        {
            mending.wordings.push(wording.clone());
        }
    }
    mending
}

/// Whether either author has also deleted from a line that the other has typed anew, in an edit that was no swap. The new line
/// undoes that, and to mend the seal of `theirs` would hide it.
fn have_changed_one_line(text: Text, theirs: &Seal, seals: &[&Seal], kept: &[(Index, Seal)]) -> bool {
    let named = IdSet::of(theirs.passage.all_runs().map(|run| run.ids));
    let by_them =
        seals.iter().filter(|it| it.author() == theirs.author() && !it.is_answer && it.demand == Demand::Words);
    let their_lines = hull(theirs.passage.added().flat_map(|ids| text.stretches(ids)))
        .filter(|it| theirs.demand == Demand::Words && text.is_whole_lines(it.clone()));
    kept.iter().filter(|(cut, _)| theirs.seen < *cut).any(|(_, ours)| match ours.demand {
        Demand::Swap => {
            ours.passage.all_runs().any(|run| named.touches(run.ids))
                && by_them.clone().any(|it| has_altered(&it.passage, &ours.passage))
        }
        Demand::Words => their_lines.as_ref().is_some_and(|lines| has_deleted_at(text, ours, lines)),
        _ => false,
    })
}

/// Whether the author of a `passage` had the inside of the old lines of a `swap` otherwise.
fn has_altered(passage: &Passage, swap: &Passage) -> bool {
    let (Some(had), Some(old)) = (ids_of(passage.all_runs()), ids_of(swap.runs.iter().filter(|it| !it.is_added())))
    else {
        return false;
    };
    let before = BTreeMap::from_iter(old.windows(2).map(|pair| (pair[1], pair[0])));
    let after = BTreeMap::from_iter(old.windows(2).map(|pair| (pair[0], pair[1])));
    let differs = |pair: &[Id]| {
        before.get(&pair[1]).is_some_and(|&it| it != pair[0]) || after.get(&pair[0]).is_some_and(|&it| it != pair[1])
    };
    had.windows(2).any(differs) || passage.left.is_none() && had.first().is_some_and(|it| before.contains_key(it))
}

/// Whether the author of a wording has deleted all that another's `lines` have replaced, or part of their first.
fn has_deleted_at(text: Text, Seal { passage, bounds, .. }: &Seal, lines: &Range<usize>) -> bool {
    let live = Vec::from_iter(passage.all_runs().flat_map(|run| text.stretches(run.ids)));
    let is_before = live.iter().any(|it| it.end == lines.start) || passage.left.is_none() && lines.start == 0;
    let is_after = live.iter().any(|it| it.start == lines.end) || passage.right.is_none() && lines.end == text.len();
    let has_lost_nothing = passage.all_runs().all(|run| text.has_all(run.ids));
    is_before
        && live.iter().all(|it| it.end <= lines.start || lines.end <= it.start)
        && if has_lost_nothing { is_after } else { bounds.has_cut_its_last_line && passage.end(text).is_none() }
}

/// `seal` as its author would have made it after seeing the `swaps`, if the text is just what that would give.
fn moved_over(text: Text, seal: &Seal, swaps: &[&(Index, Seal)]) -> Option<Seal> {
    let Seal { demand, passage, edit, seen, .. } = seal;
    let named = IdSet::of(passage.all_runs().map(|run| run.ids));
    let is_unseen = |swap: &&Seal| {
        swap.passage.all_runs().any(|run| named.touches(run.ids)) && !swap.passage.added().any(|it| named.touches(it))
    };
    let swaps = Vec::from_iter(swaps.iter().filter(|(cut, _)| seen < cut).map(|(_, swap)| swap).filter(is_unseen));
    if swaps.is_empty() || !matches!(demand, Demand::Words | Demand::Inserted | Demand::Lines) {
        return None;
    }
    let mut expected = Vec::from_iter(ids_of(&passage.runs)?.into_iter().map(Some));
    expected.insert(0, id_of(&passage.left));
    expected.push(id_of(&passage.right));
    for swap in swaps {
        if !demand.only_adds() && has_cut_the_same_lines(text, seal, swap) {
            return None;
        }
        take_in(text, &mut expected, swap)?;
        let ours = hull(swap.passage.added().flat_map(|ids| text.stretches(ids))).unwrap_or(0..0);
        let repeats = |theirs| share_a_line(text, theirs, ours.clone());
        let is_whole = ours.is_empty() || text.is_whole_lines(ours.clone());
        let is_repeated = passage.added().flat_map(|ids| text.stretches(ids)).any(repeats);
        if !is_whole || is_repeated || has_lost_its_subject(seal, swap, &text.slice(ours)) {
            return None;
        }
    }
    let start = expected[0].map_or(Some(0), |left| Some(text.position(left)? + 1))?;
    let range = Some(start..start + expected.len().checked_sub(2)?).filter(|range| range.end <= text.len())?;
    let mut origins = Origins::default();
    origins.add(passage);
    let mut new = Seal::new(text, range.clone(), &origins, demand.clone(), *edit, *seen);
    if seal.without_subject(text, &range).is_some()
        || passage.remains(text).is_some_and(|lines| seal.parted_from_sequel(text, &lines).is_some())
        || *demand == Demand::Lines && entries::mixed(text, passage, &range).is_some()
    {
        return None;
    }
    (new.follows, new.bounds) =
        (seal.follows.clone(), Bounds { has_text_ends: new.bounds.has_text_ends, ..seal.bounds });
    new.bounds.has_cut_its_last_line = seal.has_cut_a_line();
    // Whoever names an edit is taken to have seen it.
    let had = Version::from_iter(seal.all_runs().map(|run| run.ids));
    new.context.iter_mut().for_each(|side| side.retain(|run| had.touches(run.ids)));
    let found = ids_of(&new.passage.runs)?.into_iter().map(Some).chain([id_of(&new.passage.right)]);
    let is_sound = matches!(new.judge(text), Verdict::Intact(_)) && (new.was_unique || !seal.was_unique);
    (found.eq(expected.into_iter().skip(1)) && is_sound).then(|| new.brief())
}

/// Whether lines of `seal` stand between the new lines of a `swap` and a live neighbour of those. They have then replaced
/// lines that the swap's author had deleted before.
fn has_cut_the_same_lines(text: Text, seal: &Seal, swap: &Seal) -> bool {
    let Some(new) = swap.passage.remains(text).filter(|_| swap.passage.runs.iter().any(|run| !run.is_added())) else {
        return false;
    };
    let end = if swap.passage.right.is_none() { Some(text.len()) } else { swap.passage.end(text) };
    let gaps = [swap.passage.start(text).map(|start| start..new.start), end.map(|end| new.end..end)];
    let added = hull(seal.passage.added().flat_map(|ids| text.stretches(ids)));
    added.is_some_and(|added| gaps.into_iter().flatten().any(|gap| covers(&gap, &added) && text.is_whole_lines(gap)))
}

/// Makes a swap in a passage that is given with its neighbours, of which None is an end of the text. It fails unless the
/// passage's author had left the old lines as they were.
fn take_in(text: Text, passage: &mut Vec<Option<Id>>, swap: &Seal) -> Option<()> {
    let (left, right, last) = (id_of(&swap.passage.left), id_of(&swap.passage.right), passage.len() - 1);
    let [old, new] = [false, true].map(|new| ids_of(swap.passage.runs.iter().filter(|run| run.is_added() == new)));
    let [old, mut new] = [old?, new?].map(|ids| Vec::from_iter(ids.into_iter().map(Some)));
    let is_outside = left.is_some() && left == passage[last] || right.is_some() && right == passage[0];
    // Lines that were only added can be both a swap and a wording.
    if is_outside || new.first().is_some_and(|first| passage.contains(first)) {
        return Some(());
    }
    if old.is_empty() {
        let after_left = passage[..last].iter().position(|&id| id == left).map(|at| at + 1);
        let before_right = passage[1..].iter().position(|&id| id == right).map(|at| at + 1);
        let comes_first = swap.passage.start(text) == swap.passage.remains(text).map(|it| it.start);
        let at = after_left.filter(|_| comes_first).or(before_right)?;
        passage.splice(at..at, new);
        return Some(());
    }
    let (at, skipped) = match old.iter().position(|&id| id == passage[0]) {
        Some(skipped) => (0, skipped),
        None => (passage.iter().position(|&id| id == old[0])?, 0),
    };
    let end = passage.len().min(at + old.len() - skipped);
    let ends_a_line = |id| text.position(id).is_some_and(|it| text.is_line_start(it + 1));
    if !old[skipped..].starts_with(&passage[at..end]) || at > 0 && !passage[at - 1].is_none_or(ends_a_line) {
        return None;
    }
    // Where a neighbour was among the old lines, the nearest new character is all that the passage needs.
    match (at == 0, end == passage.len()) {
        (true, true) => return None,
        (true, false) => new = vec![new.last().copied().unwrap_or(left)],
        (false, true) => new = vec![new.first().copied().unwrap_or(right)],
        (false, false) => {}
    }
    passage.splice(at..end, new);
    Some(())
}

/// `import` also seals the line above each change, since a note means what it does by its item. A correction of that line
/// leaves it the same item, as long as two of its three words stay.
fn has_lost_its_subject(seal: &Seal, swap: &Seal, new_lines: &str) -> bool {
    let old = Version::from_iter(swap.passage.runs.iter().map(|run| run.ids));
    let is_old = |run: &&Run| !run.is_added() && old.touches(run.ids);
    let above = seal.passage.runs.split_inclusive(Run::is_added).filter_map(|runs| {
        let (_, before) = runs.split_last().filter(|(last, _)| last.is_added())?;
        let before = &before[before.len() - before.iter().rev().take_while(is_old).count()..];
        Some(String::from_iter(before.iter().filter_map(|run| run.text.as_deref())))
    });
    let above = Vec::from_iter(above);
    above.iter().filter_map(|lines| lines.lines().next_back()).any(|old| !is_among(old, new_lines))
}

fn id_of(neighbour: &Option<Run>) -> Option<Id> {
    neighbour.as_ref().map(|run| run.ids.start)
}

/// None if they are too many.
fn ids_of<'a>(runs: impl IntoIterator<Item = &'a Run>) -> Option<Vec<Id>> {
    let spans = Vec::from_iter(runs.into_iter().map(|run| run.ids));
    let each = |ids: Span| (0..ids.len).map(move |n| ids.start.plus(n));
    let count = spans.iter().fold(0, |count, ids| ids.len.saturating_add(count));
    (count <= LONGEST_MENDED).then(|| spans.into_iter().flat_map(each).collect())
}
