//! A seal says how its author's text read at one edit. The author may have gone on since, beside the passage.
//!
//! An edit within the passage replaces the seal. One in its context, or after the end of the text, does not, and a side that
//! was read from the seal alone would undo that edit.

use super::passage::{Origin, Run};
use super::seal::Seal;
use super::text::{Text, covers, hull, touch};
use super::wording::{self, Wording};
use crate::identity::PeerId;
use driftline_text::{Id, Span, Version};
use std::ops::Range;

/// What one author has done within a conflict. A large conflict has thousands of its seals, so this is looked up once for all.
pub struct Sequels<'a> {
    extent: Range<usize>,
    /// Its characters from left to right, each run with its position.
    runs: Vec<(Span, usize)>,
    /// The character on each side of the conflict, with that edge.
    neighbours: Vec<(Id, usize)>,
    /// Its seals that may have deleted, each with its place.
    changes: Vec<(&'a Seal, Range<usize>)>,
}

impl<'a> Sequels<'a> {
    /// The seals of the `author`'s later edits are among `all`, if any are.
    pub fn of(text: Text, author: PeerId, extent: Range<usize>, all: &[&'a Seal]) -> Sequels<'a> {
        let place = |at: &mut usize, ids: Span| Some((ids, std::mem::replace(at, *at + ids.len as usize)));
        let runs = text.ids(extent.clone()).into_iter().scan(extent.start, place);
        let runs = runs.filter(|(ids, _)| PeerId::author_of(ids.start.stream) == author).collect();
        let deleters = all.iter().filter(|seal| seal.author() == author && !seal.demand.only_adds());
        let outside = [(extent.start.checked_sub(1), extent.start), (Some(extent.end), extent.end)].into_iter();
        let neighbours = outside.filter_map(|(at, edge)| Some((text.ids(at?..at? + 1).pop()?.start, edge))).collect();
        Sequels {
            extent,
            runs,
            neighbours,
            changes: deleters.filter_map(|&seal| Some((seal, seal.place(text)?))).collect(),
        }
    }
}

/// What `seal` says of a conflict, as far as its author's `sequels` have left that true.
pub fn wording(text: Text, seal: &Seal, sequels: &Sequels) -> Option<Wording> {
    let (mut seal, extent) = (seal.clone(), &sequels.extent);
    let mut typed = typed_since(text, &seal, &sequels.runs);
    let Some(place) = seal.place(text).filter(|_| !seal.demand.is_of_lines()).or(seal.passage.remains(text)) else {
        return wording::of_seal(text, &seal, extent).filter(|_| typed.is_empty());
    };
    // Whole lines can be put among added ones, and leave their seal as it is.
    let pastes = seal.passage.runs.iter().filter(|run| run.origin == Origin::Pasted).flat_map(|run| run.places(text));
    let told = if seal.demand.is_of_lines() { pastes.collect() } else { vec![place.clone()] };
    typed.retain(|it| {
        !told.iter().any(|told| covers(told, it)) && (!covers(&place, it) || text.is_whole_lines(it.clone()))
    });
    let changed = sequels.changes.iter().filter(|it| it.0.is_later_than(&seal)).map(|it| it.1.clone());
    let beside = sequels.neighbours.iter().filter(|(id, _)| id.stream == seal.edit.stream && *id > seal.edit);
    let beside = beside.filter(|(id, _)| !seal.all_runs().any(|run| (run.ids.start..run.ids.end()).contains(id)));
    let changed = Vec::from_iter(changed.chain(beside.map(|&(_, edge)| edge..edge)));
    for (side, beyond) in [extent.start..place.start, place.end..extent.end].into_iter().enumerate() {
        // Who has deleted from the context cannot be told then.
        let has_gone_on = typed.iter().chain(&changed).any(|it| touch(it, &beyond));
        if has_gone_on && !seal.context[side].iter().all(|run| text.has_all(run.ids)) {
            (seal.context[side], seal.bounds.has_text_ends[side]) = (Vec::new(), false);
        }
    }
    let mut runs = Vec::from_iter(seal.all_runs().cloned());
    let mut is_partial = false;
    let mut reach = hull(runs.iter().flat_map(|run| text.stretches(run.ids)).chain([place]))?;
    let mut first_ends = Vec::from_iter(runs.iter().map(|run| first_end(text, run)));
    for stretch in typed {
        let is_lines =
            text.is_line_start(stretch.start) && stretch.end == extent.end || text.is_whole_lines(stretch.clone());
        let [has_start, has_end] = seal.has_text_ends();
        let is_beyond = has_start && stretch.end <= reach.start || has_end && reach.end <= stretch.start;
        if is_beyond || covers(&reach, &stretch) {
            is_partial |= is_beyond && !is_lines && !touch(&reach, &stretch);
            let next = insert(text, &mut runs, &mut first_ends, stretch.clone(), &reach);
            reach = hull([reach, stretch])?;
            // It may belong after characters that have been deleted since.
            is_partial |= runs.get(next).is_some_and(|run| text.position(run.ids.start).is_none());
        }
    }
    let wording = wording::of_runs(text, &seal, &runs, extent)?;
    Some(if is_partial { wording.cut_short() } else { wording })
}

/// The `place` of `seal`, with all that its author has since typed right after it. Whatever its edit deleted lay beyond that.
pub fn with_what_follows(text: Text, seal: &Seal, place: Range<usize>) -> Range<usize> {
    const STEP: usize = 200;
    let (first, mut end) = (first_edit(seal), place.end);
    loop {
        let later = text
            .ids(end..end + STEP)
            .into_iter()
            .take_while(|ids| ids.start.stream == first.stream && ids.start > first);
        let len = later.map(|ids| ids.len as usize).sum::<usize>();
        end += len;
        if len < STEP {
            return place.start..end;
        }
    }
}

/// Of those that it stands for, as far as it tells.
fn first_edit(seal: &Seal) -> Id {
    seal.passage.added().map(|ids| ids.start).filter(|id| id.stream == seal.edit.stream).min().unwrap_or(seal.edit)
}

/// Where those of its author's `runs` stand that it has added after the edit of `seal`, from left to right.
fn typed_since(text: Text, seal: &Seal, runs: &[(Span, usize)]) -> Vec<Range<usize>> {
    let named = Version::from_iter(seal.all_runs().map(|run| run.ids));
    let (stream, first) = (seal.edit.stream, first_edit(seal).counter + 1);
    // Nothing orders the streams of two starts. But the seal would name any earlier text that lies within it.
    let [has_start, has_end] = seal.has_text_ends();
    let reach = hull(seal.all_runs().flat_map(|run| text.stretches(run.ids)))
        .map(|it| if has_start { 0 } else { it.start }..if has_end { text.len() } else { it.end });
    let mut typed = Vec::new();
    for &(run, at) in runs {
        let position = |counter: u64| at + (counter - run.start.counter) as usize;
        let later = |ids: Span| {
            let all = position(ids.start.counter)..position(ids.end().counter);
            match reach.as_ref().is_some_and(|reach| covers(reach, &all)) {
                true => Some(all),
                false => (ids.start.stream == stream && ids.end().counter > first)
                    .then(|| position(ids.start.counter.max(first))..all.end),
            }
        };
        match named.touches(run) {
            true => typed.extend(Version::from(vec![run]).without(&named).spans().filter_map(later)),
            false => typed.extend(later(run)),
        }
    }
    typed.sort_by_key(|it| it.start);
    typed.dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
    typed
}

/// Where the leftmost stretch of `run` ends.
fn first_end(text: Text, run: &Run) -> Option<usize> {
    text.stretches(run.ids).into_iter().map(|it| it.end).min()
}

/// Puts the characters of `stretch` after the last of `runs` that stands before them. Those have this `reach`, and these
/// `first_ends`, which spare looking each of them up in the text again. Returns which run comes next.
fn insert(
    text: Text,
    runs: &mut Vec<Run>,
    first_ends: &mut Vec<Option<usize>>,
    stretch: Range<usize>,
    reach: &Range<usize>,
) -> usize {
    let last_before = |run: &Run| text.stretches(run.ids).into_iter().rfind(|it| it.end <= stretch.start);
    let last = first_ends.iter().rposition(|end| end.is_some_and(|end| end <= stretch.start));
    let mut splice = |runs: &mut Vec<Run>, old: Range<usize>, new: Vec<Run>| {
        first_ends.splice(old.clone(), new.iter().map(|run| first_end(text, run)));
        runs.splice(old, new);
    };
    let at = match last.and_then(|at| Some((at, last_before(&runs[at])?))) {
        _ if reach.end <= stretch.start => runs.len(),
        None => 0,
        Some((at, before)) => {
            let len = text.ids(before).pop().map_or(0, |ids| ids.end().counter - runs[at].ids.start.counter);
            let halves = runs[at].split(len);
            splice(runs, at..at + 1, halves.into_iter().filter(|run| run.ids.len > 0).collect());
            at + 1
        }
    };
    let new = text.ids(stretch).into_iter().map(|ids| Run { ids, origin: Origin::Typed, text: None });
    let next = at + new.len();
    splice(runs, at..at, new.collect());
    next
}
