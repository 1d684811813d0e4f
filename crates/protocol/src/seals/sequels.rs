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

/// What `seal` says of `extent`, as far as its author's later edits have left that true. Their seals are among `all`, if any are.
pub fn wording(text: Text, seal: &Seal, extent: &Range<usize>, all: &[&Seal]) -> Option<Wording> {
    let mut seal = seal.clone();
    let mut typed = typed_since(text, &seal, extent);
    let Some(place) = seal.place(text).filter(|_| !seal.demand.is_of_lines()).or(seal.passage.remains(text)) else {
        return wording::of_seal(text, &seal, extent).filter(|_| typed.is_empty());
    };
    typed.retain(|it| !covers(&place, it));
    let deleters = all.iter().filter(|it| it.is_later_than(&seal));
    let changed = Vec::from_iter(deleters.filter(|it| !it.demand.only_adds()).filter_map(|it| it.place(text)));
    for (side, beyond) in [extent.start..place.start, place.end..extent.end].into_iter().enumerate() {
        // Who has deleted from the context cannot be told then.
        let has_gone_on = typed.iter().chain(&changed).any(|it| touch(it, &beyond));
        if has_gone_on && !seal.context[side].iter().all(|run| text.has_all(run.ids)) {
            (seal.context[side], seal.bounds.has_text_ends[side]) = (Vec::new(), false);
        }
    }
    let mut runs = Vec::from_iter(seal.all_runs().cloned());
    let mut is_partial = false;
    for stretch in typed {
        let reach = hull(runs.iter().flat_map(|run| text.stretches(run.ids)).chain([place.clone()]))?;
        let is_lines =
            text.is_line_start(stretch.start) && stretch.end == extent.end || text.is_whole_lines(stretch.clone());
        let [has_start, has_end] = seal.has_text_ends();
        let is_beyond = has_start && stretch.end <= reach.start || has_end && reach.end <= stretch.start;
        if is_beyond || covers(&reach, &stretch) {
            is_partial |= is_beyond && !is_lines && !touch(&reach, &stretch);
            let next = insert(text, &mut runs, stretch, &reach);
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

/// Where characters stand in `extent` that the author of `seal` has added after its edit, from left to right.
fn typed_since(text: Text, seal: &Seal, extent: &Range<usize>) -> Vec<Range<usize>> {
    let named = Version::from_iter(seal.all_runs().map(|run| run.ids));
    let others = Version::from(text.ids(extent.clone())).without(&named);
    let (stream, first) = (seal.edit.stream, first_edit(seal).counter + 1);
    let ranges = others.ranges(stream);
    let later = ranges.iter().filter(|it| it.end > first);
    let mut typed = Vec::from_iter(later.flat_map(|it| text.stretches(Span::new(stream, it.start.max(first)..it.end))));
    // Nothing orders the streams of two starts. But the seal would name any earlier text that lies within it.
    if let Some(reach) = hull(seal.all_runs().flat_map(|run| text.stretches(run.ids))) {
        let [has_start, has_end] = seal.has_text_ends();
        let reach = if has_start { 0 } else { reach.start }..if has_end { text.len() } else { reach.end };
        let is_own = |ids: &Span| ids.start.stream != stream && PeerId::author_of(ids.start.stream) == seal.author();
        typed.extend(others.spans().filter(is_own).flat_map(|ids| text.stretches(ids)).filter(|it| covers(&reach, it)));
    }
    typed.sort_by_key(|it| it.start);
    typed.dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
    typed
}

/// Puts the characters of `stretch` after the last of `runs` that stands before them. Those have this `reach`. Returns which run
/// comes next.
fn insert(text: Text, runs: &mut Vec<Run>, stretch: Range<usize>, reach: &Range<usize>) -> usize {
    let last_before = |run: &Run| text.stretches(run.ids).into_iter().rfind(|it| it.end <= stretch.start);
    let at = match runs.iter().enumerate().rev().find_map(|(at, run)| Some((at, last_before(run)?))) {
        _ if reach.end <= stretch.start => runs.len(),
        None => 0,
        Some((at, before)) => {
            let len = text.ids(before).pop().map_or(0, |ids| ids.end().counter - runs[at].ids.start.counter);
            let halves = runs[at].split(len);
            runs.splice(at..=at, halves.into_iter().filter(|run| run.ids.len > 0));
            at + 1
        }
    };
    let new = text.ids(stretch).into_iter().map(|ids| Run { ids, origin: Origin::Typed, text: None });
    let next = at + new.len();
    runs.splice(at..at, new);
    next
}
