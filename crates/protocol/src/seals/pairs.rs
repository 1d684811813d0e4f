//! Two words side by side, of which each author has changed one. "55 psi" and "45 bar" give "55 bar", and break no seal.
//!
//! Seals could name a word more on each side, but then all would be longer. An author's own wording has the rest of its line
//! already, so it is published with that word more, and only if a late seal stands right beside it.

use super::passage::{Origin, Run};
use super::seal::{Demand, Seal, Verdict};
use super::text::{Text, ends_word};
use driftline_text::{Span, Version};
use std::ops::Range;

/// A broken seal over the wording `ours`, which is intact in this `place`, and the word of `theirs` beside it.
pub fn broken_with(text: Text, ours: &Seal, place: &Range<usize>, theirs: &Seal) -> Option<Seal> {
    let id = |run: &Option<Run>| run.as_ref().map(|run| run.ids.start);
    let shared = [(&ours.passage.left, &theirs.passage.right), (&ours.passage.right, &theirs.passage.left)];
    let side = shared.iter().position(|(ours, theirs)| ours.is_some() && id(ours) == id(theirs))?;
    let between = shared[side].0.as_ref()?;
    let are_words = [ours, theirs].iter().all(|seal| matches!(seal.demand, Demand::Words | Demand::Inserted));
    if !are_words || between.text.as_deref() != Some(" ") || !has_changed_its_edge(text, ours, place, side) {
        return None;
    }
    let wider = with_the_next_word(ours, side)?;
    matches!((theirs.judge(text), wider.judge(text)), (Verdict::Intact(_), Verdict::Broken(_))).then_some(wider)
}

/// Whether its outermost word on this `side` is not the one that a rival saw there.
fn has_changed_its_edge(text: Text, seal: &Seal, place: &Range<usize>, side: usize) -> bool {
    let at = [place.start, place.end][side];
    let word = text.to_word_ends(at..at);
    let added = Version::from_iter(seal.passage.added());
    if added.is_empty() {
        text.ids(word.start + side - 1..word.end + side).len() > 1
    } else {
        text.ids(word).into_iter().any(|ids| added.touches(ids))
    }
}

/// None if its context does not reach past that word.
fn with_the_next_word(seal: &Seal, side: usize) -> Option<Seal> {
    let mut seal = Seal { demand: Demand::Words, ..seal.clone() };
    let Seal { passage, context: [before, after], .. } = &mut seal;
    loop {
        let next = if side == 0 {
            let run = before.pop()?;
            let [rest, next] = split(&run, run.ids.len - 1)?;
            before.extend(Some(rest).filter(|it| it.ids.len > 0));
            passage.runs.insert(0, passage.left.replace(next.clone())?);
            next
        } else {
            let [next, rest] = split(after.first()?, 1)?;
            after.splice(..1, Some(rest).filter(|it| it.ids.len > 0));
            passage.runs.push(passage.right.replace(next.clone())?);
            next
        };
        if next.text?.contains(ends_word) {
            return Some(seal);
        }
    }
}

fn split(run: &Run, len: u64) -> Option<[Run; 2]> {
    let mut characters = run.text.as_ref()?.chars();
    let parts = [Span { len, ..run.ids }, Span { start: run.ids.start.plus(len), len: run.ids.len - len }];
    Some(parts.map(|ids| Run {
        ids,
        origin: Origin::Found,
        text: Some(characters.by_ref().take(ids.len as usize).collect()),
    }))
}
