//! Words that both sides of a fork have changed: "40" that became "55" there and "60" here.

use crate::api::{AbandonedCopy, Mark};
use crate::identity::PeerId;
use crate::retyped::Retyped;
use driftline_text::{Document, Version};
use std::collections::BTreeSet;
use std::ops::Range;

/// A word is followed for so many characters each way.
const REACH: usize = 64;

/// The word that has or touches the place `at`, in a text of `len` characters.
fn word_at(at: usize, len: usize, slice: impl Fn(Range<usize>) -> String) -> Range<usize> {
    let is_letter = |it: &char| !it.is_whitespace();
    let before = slice(at.saturating_sub(REACH)..at).chars().rev().take_while(is_letter).count();
    at - before..at + slice(at..len.min(at + REACH)).chars().take_while(is_letter).count()
}

fn word_in(text: &Document, at: usize) -> Range<usize> {
    word_at(at, text.len(), |range| text.slice(range).unwrap_or_default())
}

/// A mark for each word that has characters which were just `typed`, and others that their author never saw beside them.
pub(super) fn marks(
    [before, now]: [&Document; 2],
    typed: &Version,
    copy: &AbandonedCopy,
    retyped: &Retyped,
) -> Vec<Mark> {
    let runs = retyped.translate(copy.runs.iter().copied());
    let seen = if copy.only.is_some() { copy.seen().without(&copy.wiped) } else { copy.had.clone() };
    let mut familiar = Version::from([retyped.translate(seen.spans()), runs.clone()].concat());
    familiar.merge(typed);
    let chars = Vec::from_iter(copy.text.chars());
    let ends = typed.spans().flat_map(|ids| now.stretches_of(ids)).flat_map(|it| [it.start, it.end]);
    let words = BTreeSet::from_iter(ends.map(|at| word_in(now, at)).map(|it| (it.start, it.end)));
    let mark = |(start, end)| {
        let ids = Version::from(now.runs(start..end));
        let (new, foreign) = (ids.intersection(typed), ids.without(&familiar).spans().next()?.start);
        let bringer = PeerId::author_of(new.spans().next()?.start.stream);
        let here = before.slice(word_in(before, before.position_of(foreign)?)).ok()?;
        let mut ids_there = runs.iter().flat_map(|run| (0..run.len).map(|at| run.start.plus(at)));
        let slice = |range: Range<usize>| String::from_iter(&chars[range]);
        let there = ids_there.position(|id| new.contains(id)).map(|at| slice(word_at(at, chars.len(), slice)));
        let there = (Some(bringer), there.clone().unwrap_or("…".into()), there.is_none());
        Some(Mark {
            ids: ids.into(),
            edits: Vec::new(),
            sides: vec![(Some(PeerId::author_of(foreign.stream)), here, false), there],
        })
    };
    words.into_iter().filter_map(mark).collect()
}
