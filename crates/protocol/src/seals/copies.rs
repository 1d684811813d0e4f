//! People who settle or restore alike while they are apart each type the same text. One copy stays.
//!
//! This is the only text that a peer deletes by itself, so it takes proof. Both copies are the whole of what a settlement or a
//! restore typed in one place, by the word of its own seal. Neither author had the other's. They stand side by side, untouched,
//! and read the same. The one with the lower ids stays, so peers that see them in different orders still leave one.
//!
//! A seal whose copy has gone no longer speaks for its author. So both copies stay, under a conflict, if the two settlements
//! differ anywhere else in their passage.

use super::changed::Changed;
use super::passage::{Origin, Run};
use super::seal::{Demand, Seal};
use super::text::{Text, covers, hull};
use driftline_text::{Id, Span, Splice, Version};
use std::collections::BTreeMap;
use std::ops::Range;

/// More wait for the next review, so that one change can hold them.
const MOST_AT_ONCE: usize = 2000;

/// All that one settlement or restore typed in one place.
struct Piece<'a> {
    seal: &'a Seal,
    first: Id,
    place: Range<usize>,
}

/// The places of the copy that stays and of the spare one, for each pair in which one seal `is_own`.
fn pairs(text: Text, seals: &[&Seal], is_own: impl Fn(&Seal) -> bool) -> Vec<[Range<usize>; 2]> {
    let records = seals.iter().filter(|seal| seal.demand == Demand::Settled);
    let mut pieces = Vec::from_iter(records.flat_map(|seal| pieces_of(text, seal).flatten()));
    pieces.sort_by_key(|piece| (piece.place.start, piece.seal.is_answer));
    pieces.dedup_by_key(|piece| piece.place.clone());
    let mut are_alike = BTreeMap::new();
    let pairs = pieces.iter().zip(pieces.iter().skip(1)).filter(|(left, right)| {
        (is_own(left.seal) || is_own(right.seal))
            && left.place.end == right.place.start
            && !left.was_typed_beside(text, right)
            && !right.was_typed_beside(text, left)
            && text.slice(left.place.clone()) == text.slice(right.place.clone())
            && *are_alike
                .entry([left.seal.key(), right.seal.key()])
                .or_insert_with(|| !overrules(text, left.seal, right.seal) && !overrules(text, right.seal, left.seal))
    });
    let by_age = pairs.map(|(left, right)| if left.first < right.first { [left, right] } else { [right, left] });
    by_age.map(|pair| pair.map(|it| it.place.clone())).collect()
}

/// Whether `theirs` has deleted from the passage that `ours` kept, or has typed there what `ours` has not.
fn overrules(text: Text, theirs: &Seal, ours: &Seal) -> bool {
    let kept = Version::from_iter(ours.passage.runs.iter().filter(|run| !run.is_added()).map(|run| run.ids));
    let has_deleted = kept.without(&theirs.passage.found().collect()).spans().any(|ids| !text.has_all(ids));
    let place = ours.passage.place(text).unwrap_or_default();
    let end = if ours.passage.right.is_none() { text.len() } else { place.end };
    let mut typed = pieces_of(text, theirs).flatten().filter(|it| covers(&(place.start..end), &it.place));
    // A piece that is no longer whole may have gone as the spare copy of a third settlement's.
    let mut own = pieces_of(text, ours).map(|it| it.map(|it| text.slice(it.place)));
    has_deleted || !typed.all(|it| own.any(|own| own.is_none_or(|own| own == text.slice(it.place.clone()))))
}

/// Deletes the spare copies, from right to left, of those pairs in which one seal `is_own`.
pub fn spare(text: Text, seals: &[&Seal], is_own: impl Fn(&Seal) -> bool) -> Vec<Splice> {
    let mut spare = Vec::from_iter(pairs(text, seals, is_own).into_iter().map(|[_, spare]| spare));
    spare.dedup();
    let delete = |place: Range<usize>| Splice { position: place.start, deleted: place.len(), inserted: "".into() };
    spare.into_iter().rev().take(MOST_AT_ONCE).map(delete).collect()
}

/// Before a client's edit that deletes: the ids of both copies of each pair, from left to right.
pub fn before_an_edit(text: Text, seals: &[&Seal]) -> Vec<[Vec<Span>; 2]> {
    let mut all = [pairs(text, seals, |_| true), half_sealed_pairs(text, seals)].concat();
    all.sort_by_key(|[stays, spare]| (spare.start, stays.start));
    all.dedup();
    all.into_iter().map(|pair| pair.map(|place| text.ids(place))).collect()
}

/// Like [`pairs`], where the seal of one copy may still be on its way. That is a guess, by which nothing is deleted.
fn half_sealed_pairs(text: Text, seals: &[&Seal]) -> Vec<[Range<usize>; 2]> {
    let records = Vec::from_iter(seals.iter().filter(|seal| seal.demand == Demand::Settled));
    let sealed = Version::from_iter(records.iter().flat_map(|seal| seal.passage.added()));
    let mut all = Vec::new();
    for piece in records.iter().flat_map(|seal| pieces_of(text, seal).flatten()) {
        let Range { start, end } = piece.place;
        for place in
            [start.checked_sub(end - start).map(|it| it..start), Some(end..2 * end - start)].into_iter().flatten()
        {
            let ids = text.ids(place.clone());
            let Some(first) = ids.first().map(|it| it.start) else { continue };
            let other = Piece { first, place, ..piece };
            if ids.iter().all(|&it| it.start.stream != piece.first.stream && !sealed.touches(it))
                && !piece.was_typed_beside(text, &other)
                && text.slice(start..end) == text.slice(other.place.clone())
            {
                all.push(if piece.first < first { [start..end, other.place] } else { [other.place, start..end] });
            }
        }
    }
    all
}

/// After that edit: types each spare copy anew, from right to left, if the user has left it and deleted from the other.
/// An author may be deleting the spare meanwhile, and neither would be left.
pub fn chosen(text: Text, pairs: &[[Vec<Span>; 2]]) -> Vec<Splice> {
    let is_whole = |copy: &[Span]| copy.iter().all(|&ids| text.has_all(ids));
    let chosen = pairs.iter().rev().filter(|[stays, spare]| !is_whole(stays) && is_whole(spare));
    let mut places = Vec::from_iter(chosen.filter_map(|[_, it]| hull(it.iter().flat_map(|&ids| text.stretches(ids)))));
    places.dedup();
    let retype = |at: Range<usize>| Splice { position: at.start, deleted: at.len(), inserted: text.slice(at).into() };
    places.into_iter().map(retype).collect()
}

/// Whether the one character that an edit replaces ticks the box of a list item, or clears it.
pub fn ticks_a_box(text: Text, changed: &Changed, splices: &[Splice]) -> bool {
    let at = changed.0[0].old.start;
    let was = text.slice(at.saturating_sub(2)..at + 2);
    let typed = String::from_iter(splices.iter().map(|it| it.inserted.as_str()));
    matches!((&*was, &*typed), (" [ ]", "x" | "X") | (" [x]" | " [X]", " "))
}

/// From left to right. None for each that somebody has touched.
fn pieces_of<'a>(text: Text, seal: &'a Seal) -> impl Iterator<Item = Option<Piece<'a>>> {
    let pastes = seal.passage.runs.chunk_by(|a, b| a.origin == b.origin).filter(|it| it[0].origin == Origin::Pasted);
    pastes.map(move |runs| {
        let place = hull(runs.iter().flat_map(|run| text.stretches(run.ids)))?;
        let is_untouched = runs.iter().all(|run| text.has_all(run.ids))
            && runs.iter().map(|run| run.ids.len).sum::<u64>() == place.len() as u64;
        is_untouched.then(|| Piece { seal, first: runs[0].ids.start, place })
    })
}

impl Seal {
    /// Whether it is a settlement or a restore that typed this `run`, and none of that is left. Its author may still mean those
    /// words, which then stand under another's ids.
    pub(super) fn may_have_gone_as_spare(&self, text: Text, run: &Run) -> bool {
        self.demand == Demand::Settled && run.origin == Origin::Pasted && text.stretches(run.ids).is_empty()
    }
}

impl Piece<'_> {
    /// Whether its author had the `other`, and so meant the text to stand twice.
    fn was_typed_beside(&self, text: Text, other: &Piece) -> bool {
        let theirs = Version::from(text.ids(other.place.clone()));
        self.seal.all_runs().any(|run| theirs.touches(run.ids))
    }
}
