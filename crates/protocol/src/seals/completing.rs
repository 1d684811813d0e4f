//! A side that knows only its own lines, beside a rival who has typed the whole passage anew.
//!
//! A ship adds words to one line of a manual, while the shore wipes the manual and restores it. No id links the new text to the
//! old, and the ship's seals quote only that line. But they also quote the words around each change. If those stand in just one
//! place of the rival's text, that is where the change belongs, and the rest of the rival's text is in no dispute.

use super::letters::{Letter, Place, line_breaks, spell};
use std::ops::Range;

/// What a side's author did to one of its letters.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Nothing. It lies outside the passages of its seals.
    Context,
    /// It lies within one, and was there before.
    Found,
    Added,
}

/// A side's `own` letters, with the `rival`'s in each place that it does not know. None unless each of its known stretches has
/// just one place there.
pub fn complete(own: &[Letter], rival: &[Letter], role: impl Fn(&Letter) -> Role) -> Option<Vec<Letter>> {
    let is_unknown = |it: &Letter| it.place == Place::Unknown;
    let parts = Vec::from_iter(own.chunk_by(|a, b| is_unknown(a) == is_unknown(b)));
    if !rival.iter().all(Letter::is_known) || parts.len() < 2 {
        return None;
    }
    let (mut whole, mut done, text) = (Vec::<Letter>::new(), 0, spell(rival));
    // A letter of the rival's that is gone may be one that this side has deleted.
    let standing = |range: Range<usize>| rival.get(range).filter(|all| all.iter().all(|it| it.at().is_some()));
    for (at, known) in parts.iter().enumerate().filter(|(_, part)| !is_unknown(&part[0])) {
        let is_sealed = |it: &Letter| role(it) != Role::Context;
        let sealed = known.iter().position(is_sealed)?..known.iter().rposition(is_sealed)? + 1;
        let place_by = |change| only_place(known, change, &text, [at == 0, at + 1 == parts.len()], &role);
        // The rival may have changed the sealed words too. But those may be all that tells one line from the next.
        let place = place_by(sealed.clone()).or_else(|| place_by(without_unchanged_ends(known, sealed)))?;
        whole.extend(standing(done..place.start)?.iter().chain(*known));
        done = place.end;
    }
    whole.extend(standing(done..rival.len())?);
    Some(whole)
}

/// The `sealed` part of some `known` letters, without those at each end that the rival deleted, and that have consecutive ids.
fn without_unchanged_ends(known: &[Letter], sealed: Range<usize>) -> Range<usize> {
    let are_joined = |pair: &&[Letter]| match (pair[0].place, pair[1].place) {
        (Place::Deleted(Some(left)), Place::Deleted(Some(right))) => left.plus(1) == right,
        _ => false,
    };
    let start = sealed.start + 1 + known[sealed.clone()].windows(2).take_while(are_joined).count();
    start..(sealed.end - 1 - known[sealed].windows(2).rev().take_while(are_joined).count()).max(start)
}

/// The characters of a rival's `text` that begin and end as a `known` stretch does around its `change`, with as many lines between.
/// It may be known to have the passage's start, and its end.
fn only_place(
    known: &[Letter],
    change: Range<usize>,
    text: &str,
    [has_start, has_end]: [bool; 2],
    role: impl Fn(&Letter) -> Role,
) -> Option<Range<usize>> {
    let (head, tail) = (spell(&known[..change.start]), spell(&known[change.end..]));
    // Blank lines and bullets are everywhere, and an end of the passage says nothing of a change that is not at it.
    let holds = |words: &str, is_an_end: bool| is_an_end || words.contains(char::is_alphanumeric);
    if !holds(&head, has_start) || !holds(&tail, has_end) {
        return None;
    }
    let found = Vec::from_iter(known[change].iter().copied().filter(|it| role(it) == Role::Found));
    let lines = line_breaks(&found);
    let breaks = Vec::from_iter(text.match_indices('\n').map(|(at, _)| at));
    let line_of = |at: usize| breaks.partition_point(|&it| it < at);
    let all = |words: &str| {
        Vec::from_iter((0..=text.len()).filter(|&at| text.get(at..).is_some_and(|it| it.starts_with(words))))
    };
    let (mut heads, mut tails) = (all(&head), all(&tail));
    heads.retain(|&at| !has_start || at == 0);
    tails.retain(|&at| !has_end || at + tail.len() == text.len());
    let mut places = heads.into_iter().flat_map(|start| {
        let (from, line) = (start + head.len(), line_of(start + head.len()) + lines);
        let first = tails.partition_point(|&at| at < from || line_of(at) < line);
        tails[first..tails.partition_point(|&at| line_of(at) <= line).max(first)].iter().map(move |&at| (start, at))
    });
    let (start, at) = places.next().filter(|_| places.next().is_none())?;
    Some(text[..start].chars().count()..text[..at + tail.len()].chars().count())
}
