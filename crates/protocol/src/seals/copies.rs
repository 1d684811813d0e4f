//! People who settle or restore alike while they are apart each type the same text. One copy stays.
//!
//! This is the only text that a peer deletes by itself, so it takes proof. Both copies are the whole of what a settlement or a
//! restore typed in one place, by the word of its own seal. Neither author had the other's. They stand side by side, untouched,
//! and read the same. The one with the lower ids stays, so peers that see them in different orders still leave one.

use super::passage::Origin;
use super::seal::{Demand, Seal};
use super::text::{Text, hull};
use driftline_text::{Id, Splice, Version};
use std::ops::Range;

/// More wait for the next review, so that one change can hold them.
const MOST_AT_ONCE: usize = 2000;

/// All that one settlement or restore typed in one place.
struct Piece<'a> {
    seal: &'a Seal,
    first: Id,
    place: Range<usize>,
}

/// Deletes the spare copies, from right to left, of those pairs in which one seal `is_own`.
pub fn spare(text: Text, seals: &[&Seal], is_own: impl Fn(&Seal) -> bool) -> Vec<Splice> {
    let records = seals.iter().filter(|seal| seal.demand == Demand::Settled);
    let mut pieces = Vec::from_iter(records.flat_map(|seal| pieces_of(text, seal)));
    pieces.sort_by_key(|piece| (piece.place.start, piece.seal.is_answer));
    pieces.dedup_by_key(|piece| piece.place.clone());
    let pairs = pieces.iter().zip(pieces.iter().skip(1)).filter(|(left, right)| {
        (is_own(left.seal) || is_own(right.seal))
            && left.place.end == right.place.start
            && !left.was_typed_beside(text, right)
            && !right.was_typed_beside(text, left)
            && text.slice(left.place.clone()) == text.slice(right.place.clone())
    });
    let mut spare = Vec::from_iter(pairs.map(|(left, right)| &std::cmp::max_by_key(left, right, |it| it.first).place));
    spare.dedup();
    let delete = |place: &Range<usize>| Splice { position: place.start, deleted: place.len(), inserted: "".into() };
    spare.into_iter().rev().take(MOST_AT_ONCE).map(delete).collect()
}

/// Those that nobody has touched.
fn pieces_of<'a>(text: Text, seal: &'a Seal) -> impl Iterator<Item = Piece<'a>> {
    let pastes = seal.passage.runs.chunk_by(|a, b| a.origin == b.origin).filter(|it| it[0].origin == Origin::Pasted);
    pastes.filter_map(move |runs| {
        let place = hull(runs.iter().flat_map(|run| text.stretches(run.ids)))?;
        let is_untouched = runs.iter().all(|run| text.has_all(run.ids))
            && runs.iter().map(|run| run.ids.len).sum::<u64>() == place.len() as u64;
        is_untouched.then(|| Piece { seal, first: runs[0].ids.start, place })
    })
}

impl Piece<'_> {
    /// Whether its author had the `other`, and so meant the text to stand twice.
    fn was_typed_beside(&self, text: Text, other: &Piece) -> bool {
        let theirs = Version::from(text.ids(other.place.clone()));
        self.seal.all_runs().any(|run| theirs.touches(run.ids))
    }
}
