//! Issuing stranded edits again, on a newer copy, under their own ids.
//!
//! An edit is **stranded** if the characters that it names may have been purged before it arrived. Whoever holds it
//! keeps the **old copy** that it was applied to, and from that works out where it belongs now. That peer is its
//! **carrier**, and need not be its author. No inserted text is lost, and the inserts of one old copy keep their order.

use crate::local::nameable;
use crate::pieces::{Piece, Pieces};
use crate::span_map::SpanMap;
use crate::survivors::Survivors;
use crate::{Document, Edit, Error, Id, Span, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// What became of a stranded edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// It did just what its author meant.
    Exact,
    /// An insert whose anchor is no longer live, so it went after the nearest character to the left that is. Or it
    /// is now on the other side of its right neighbour.
    Moved,
    /// A delete that found nothing left to remove.
    AlreadyGone,
}

impl Outcome {
    /// Of several edits that were made together.
    pub fn of_all(outcomes: &[Outcome]) -> Outcome {
        [Outcome::Moved, Outcome::Exact].into_iter().find(|it| outcomes.contains(it)).unwrap_or(Outcome::AlreadyGone)
    }
}

/// What a carrier knows of the edits that it issues again.
#[derive(Default)]
pub struct Carrying {
    /// The edits that the new copy holds and that can never be withdrawn.
    pub settled: Version,
    /// The characters of the old copy that another replica may have issued again, perhaps somewhere else.
    pub carried: Version,
    /// The carried changes, in the order in which the old copy took them.
    pub arrivals: Vec<Span>,
    /// The stranded inserts that others may have seen, and typed just before.
    pub seen: Version,
    /// What stood to the right of an insert before the old copy took in text that its author never saw beside it.
    pub neighbours: BTreeMap<Id, Option<Id>>,
    /// This only makes a newer old copy, and nobody sees the edits arrive. It adds to `neighbours`, and judges by none.
    /// Any delete that is not settled may come to nothing, if its author is revoked, so its targets keep their
    /// order among the inserts.
    pub is_private: bool,
}

impl Document {
    /// Re-issues `stranded`, in order, and applies the new edits. Each keeps its ids and gets a fresh key.
    ///
    /// `old` is the old copy, with the stranded edits applied. An insert goes right after the nearest character on its
    /// left in `old` that is live here, so a passage reads as it did. One that others have seen also passes what they
    /// have put there since. A character that another carrier has moved is followed only by what was typed after it,
    /// or after text that has gone since. A delete keeps every target that is here or is settled.
    ///
    /// Costs one pass over both documents, and then a logarithm for each edit.
    pub fn reanchor(
        &mut self,
        old: &Document,
        stranded: &[Edit],
        Carrying { settled, carried, arrivals, seen, neighbours, is_private }: &mut Carrying,
    ) -> Result<Vec<(Edit, Outcome)>, Error> {
        let pieces = self.outline().pieces;
        let deleted_for_good =
            pieces.iter().filter(|piece| piece.deletes.iter().any(|&delete| settled.contains(delete)));
        let deleted_for_good = Version::from(deleted_for_good.map(|piece| piece.span).collect::<Vec<_>>());
        let may_show = |piece: &Piece| piece.is_live() || !piece.is_gap() && !deleted_for_good.touches(piece.span);
        let text_and_markers =
            is_private.then(|| Vec::from_iter(pieces.iter().filter(may_show).map(|it| (it.span, it.is_live()))));
        let old = old.outline().pieces;
        let ranks = SpanMap::counting(old.iter().map(|piece| piece.span));
        let mut survivors = Survivors::find(ranks, pieces, carried, seen);
        survivors.add_vacated(text_and_markers.unwrap_or_default(), carried);
        let arrivals = SpanMap::counting(arrivals.iter().copied());
        let arrival = |id: Id| arrivals.parts(id.into()).next().map(|(_, number)| number);
        let deleted_at = first_deletes(old, arrival);

        let mut new = self.clone();
        let reissue = |edit: &Edit| {
            new.check_room(edit.id(), edit.span().len, 0)?;
            match edit {
                Edit::Insert { id, anchor, text, .. } => {
                    let rank = survivors.rank(*id).ok_or(Error::UnknownTarget(*id))?;
                    let follows = anchor.and_then(|anchor| survivors.displaced_at(anchor));
                    let has_anchor = anchor.is_none_or(|anchor| survivors.is_in_order(anchor));
                    let (had, anchor) = (*anchor, follows.or(survivors.left_of(rank)));
                    let edit = Edit::Insert { id: *id, anchor, clock: new.clock + 1, text: text.clone() };
                    new.apply(&edit)?;
                    // Text that reached the old copy after this insert was made is not the neighbour that it had. Nor is
                    // text that had been deleted by then, though that delete may have come to nothing.
                    let was_there = |&right: &Id| {
                        arrival(right) <= arrival(*id) && deleted_at(right).is_none_or(|at| Some(at) > arrival(*id))
                    };
                    let right = neighbours.get(id).copied().unwrap_or_else(|| survivors.right_of(rank, was_there));
                    if *is_private {
                        neighbours.insert(*id, right);
                    }
                    let has_passed = |right: Id| {
                        new.position_of(right) < new.position_of(*id) && !new.stretches_of(right.into()).is_empty()
                    };
                    let exact = (has_anchor || follows == had) && (*is_private || !right.is_some_and(has_passed));
                    match follows {
                        Some(_) => survivors.add_displaced(edit.span()),
                        None => survivors.add_in_order(edit.span()),
                    }
                    Ok((edit, if exact { Outcome::Exact } else { Outcome::Moved }))
                }
                Edit::Delete { id, targets } => {
                    let targets = nameable(&mut new, targets, settled);
                    let remove = if *is_private { Survivors::vacate } else { Survivors::remove };
                    targets.iter().for_each(|&target| remove(&mut survivors, target));
                    let (edit, len) = (Edit::Delete { id: *id, targets }, new.len());
                    new.apply(&edit)?;
                    Ok((edit, if new.len() < len { Outcome::Exact } else { Outcome::AlreadyGone }))
                }
            }
        };
        let reissued = stranded.iter().map(reissue).collect::<Result<_, Error>>()?;
        *self = new;
        Ok(reissued)
    }

    /// The characters that have changed sides with another since `old`, among those that are live in both.
    pub fn reordered(&self, old: &Document) -> Version {
        reordered_with(old, self, &Version::default())
    }

    /// The live characters that stand before one of `dead`, with none of `settled` in between. Their place in the text
    /// would be in doubt once `dead` is withdrawn.
    pub fn leaning_on(&self, dead: &Version, settled: &Version) -> Version {
        let (mut leaning, mut stretch) = (Vec::new(), Vec::new());
        for mut rest in self.outline().pieces.drain() {
            while rest.span.len > 0 {
                match rest.take_alike(dead) {
                    (_, true) => leaning.append(&mut stretch),
                    (piece, _) if piece.is_live() => {
                        if settled.touches(piece.span) {
                            stretch.clear();
                        }
                        stretch.extend(Version::from_iter([piece.span]).without(settled).spans());
                    }
                    _ => {}
                }
            }
        }
        Version::from(leaning)
    }
}

/// The characters that are not deleted.
pub fn live_ids(document: &Document) -> Version {
    Version::from(document.live_spans())
}

/// As [`Document::reordered`], but those among `markers` count though they are deleted.
pub fn reordered_with(old: &Document, new: &Document, markers: &Version) -> Version {
    let counted = |document: &Document| {
        let pieces = document.outline().pieces.drain();
        pieces.flat_map(|mut rest| {
            let parts = std::iter::from_fn(move || (rest.span.len > 0).then(|| rest.take_alike(markers)));
            parts.filter(|(part, counts)| *counts || part.is_live()).map(|(part, _)| part.span)
        })
    };
    let ranks = SpanMap::counting(counted(old));
    let parts: Vec<_> = counted(new).flat_map(|span| ranks.parts(span)).collect();
    let (mut reordered, mut highest, mut lowest) = (Vec::new(), 0, u64::MAX);
    for (&(early, early_rank), &(late, late_rank)) in parts.iter().zip(parts.iter().rev()) {
        reordered
            .extend((early_rank < highest).then_some(early).into_iter().chain((late_rank > lowest).then_some(late)));
        (highest, lowest) = (highest.max(early_rank), lowest.min(late_rank));
    }
    Version::from(reordered)
}

/// The `carried` characters of `old` whose passage has lost its footing in `new`: some text is gone between them and the
/// nearest character to their left that is not carried, or that one is.
pub fn unmoored(old: &Document, new: &Document, carried: &Version) -> Version {
    let live = live_ids(new);
    let (mut unmoored, mut is_adrift) = (Vec::new(), false);
    for mut rest in old.outline().pieces.drain() {
        while rest.span.len > 0 {
            let (mut part, is_carried) = rest.take_alike(carried);
            while part.span.len > 0 {
                let (piece, is_left) = part.take_alike(&live);
                unmoored.extend((is_carried && is_adrift).then_some(piece.span));
                if piece.is_live() {
                    is_adrift = !is_left || is_carried && is_adrift;
                }
            }
        }
    }
    Version::from(unmoored)
}

/// The stretches of the text that have some of `stranded`, live or deleted, each as far as the `settled` characters on its
/// two sides. Nothing that is typed elsewhere can change sides with them when they are issued again, unless they move.
///
/// Costs one pass over the document.
pub fn stretches_around(document: &Document, stranded: &Version, settled: &Version) -> Vec<Range<usize>> {
    let (mut stretches, mut start, mut end, mut has_stranded) = (Vec::new(), 0, 0, false);
    for mut rest in document.outline().pieces.drain() {
        while rest.span.len > 0 {
            let (mut alike, is_stranded) = rest.take_alike(stranded);
            has_stranded |= is_stranded;
            while alike.live() > 0 {
                let (piece, is_settled) = alike.take_alike(settled);
                if is_settled && !is_stranded {
                    stretches.extend(std::mem::take(&mut has_stranded).then_some(start..end));
                    start = end + piece.span.len as usize;
                }
                end += piece.span.len as usize;
            }
        }
    }
    stretches.extend(has_stranded.then_some(start..end));
    stretches
}

/// For each character, the `arrival` of the first delete of it that has one.
fn first_deletes(pieces: Pieces, arrival: impl Fn(Id) -> Option<u64>) -> impl Fn(Id) -> Option<u64> {
    let first = |piece: Piece| {
        Some((piece.span.start, (piece.span.end(), piece.deletes.into_iter().filter_map(&arrival).min()?)))
    };
    let deleted: BTreeMap<_, _> = pieces.drain().filter_map(first).collect();
    move |id| deleted.range(..=id).next_back().filter(|(_, (end, _))| id < *end).map(|(_, &(_, at))| at)
}
