//! Two changes within one sentence. "55 psi" and "45 bar" give "55 bar", and break no seal.
//!
//! Seals could name their whole sentence, but then all would be longer. An author's own wording has the rest of its line already,
//! so it is published with those words more, and only if a late seal stands in the same sentence.

use super::seal::{Demand, Seal, Verdict};
use super::text::{Text, ends_word, hull, touch};
use std::ops::Range;

/// Changes that are further apart are not compared. `journal/proof-for-conflicts.md` has what more would cost.
pub const REACH: usize = 80;

/// A seal that is intact, and its place.
type Placed<'a> = (&'a Seal, &'a Range<usize>);

pub fn are_near(ours: &Range<usize>, theirs: &Range<usize>) -> bool {
    ours.start <= theirs.end + REACH && theirs.start <= ours.end + REACH
}

pub fn share_a_sentence(text: Text, a: &Range<usize>, b: &Range<usize>) -> bool {
    let end = a.start.max(b.start);
    are_near(a, b) && !ends_a_sentence(&text.slice(a.end.min(b.end).saturating_sub(1).min(end)..end))
}

/// A broken seal that reaches from the wording `ours` to the words of `theirs`, if they are in one sentence.
pub fn broken_with(text: Text, (ours, here): Placed, (theirs, there): Placed) -> Option<Seal> {
    let side = usize::from(here.start < there.start);
    let (first, second) = if side == 1 { (here, there) } else { (there, here) };
    let are_words = [ours, theirs].iter().all(|seal| matches!(seal.demand, Demand::Words | Demand::Inserted));
    let has_whole_lines = |place: &Range<usize>| text.slice(place.clone()).contains('\n');
    // A passage takes in the word that it was typed against, and that may be of the next sentence.
    let [earlier, later] = if side == 1 { [ours, theirs] } else { [theirs, ours] };
    let start = inserted(text, earlier).map_or(first.end.saturating_sub(1), |it| it.end.saturating_sub(2));
    let end = inserted(text, later).map_or(second.start, |it| it.start + 1);
    let between = text.slice(start.max(first.start).min(end)..end);
    if !are_words || ends_a_sentence(&between) || has_whole_lines(first) && !has_changed_its_edge(text, earlier, first)
    {
        return None;
    }
    let mut wider = std::iter::successors(with_the_next_word(ours, side), |seal| with_the_next_word(seal, side));
    let reaches_theirs = |seal: &Seal| match seal.judge(text) {
        Verdict::Broken(extent) => touch(&extent, there),
        _ => false,
    };
    let is_bounded = |seal: &Seal| [seal.passage.start(text), seal.passage.end(text)][side].is_some();
    let nearest = wider.find(reaches_theirs)?;
    Some(if is_bounded(&nearest) { nearest } else { wider.find(is_bounded).unwrap_or(nearest) })
}

/// Where its additions stand, if it has deleted nothing.
fn inserted(text: Text, seal: &Seal) -> Option<Range<usize>> {
    hull(seal.passage.added().flat_map(|ids| text.stretches(ids))).filter(|_| seal.demand == Demand::Inserted)
}

/// Whether it has changed anything in the last line of its `place`. A change to whole lines takes in the next line's first word.
fn has_changed_its_edge(text: Text, seal: &Seal, place: &Range<usize>) -> bool {
    let line = text.line_around(place.end..place.end);
    seal.bounds.has_cut_its_last_line
        || seal.passage.added().flat_map(|ids| text.stretches(ids)).any(|added| line.start < added.end)
}

fn ends_a_sentence(words: &str) -> bool {
    words.contains(['\n', '。', '！', '？']) || [". ", "! ", "? "].iter().any(|end| words.contains(end))
}

/// None if its context does not reach past that word.
fn with_the_next_word(seal: &Seal, side: usize) -> Option<Seal> {
    let mut seal = Seal { demand: Demand::Words, ..seal.clone() };
    let Seal { passage, context: [before, after], bounds, .. } = &mut seal;
    loop {
        if [&*before, &*after][side].is_empty() && bounds.has_text_ends[side] {
            let last = [&mut passage.left, &mut passage.right][side].take()?;
            passage.runs.insert(side * passage.runs.len(), last);
            return Some(seal);
        }
        let next = if side == 0 {
            let run = before.pop()?;
            let [rest, next] = run.split(run.ids.len - 1);
            before.extend(Some(rest).filter(|it| it.ids.len > 0));
            passage.runs.insert(0, passage.left.replace(next.clone())?);
            next
        } else {
            let [next, rest] = after.first()?.split(1);
            after.splice(..1, Some(rest).filter(|it| it.ids.len > 0));
            passage.runs.push(passage.right.replace(next.clone())?);
            next
        };
        if next.text?.contains(ends_word) {
            return Some(seal);
        }
    }
}
