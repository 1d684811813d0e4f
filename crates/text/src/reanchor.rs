//! Issuing stranded edits again, on a newer copy, under their own ids.

use crate::atlas::Atlas;
use crate::local::push_span;
use crate::pieces::Pieces;
use crate::{Document, Edit, Error, Id, Span, Version};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// What became of a stranded edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    Exact,
    /// An insert whose anchor is no longer live, so it went after the nearest character to the left that is. Or its
    /// anchor has moved, and it followed.
    Moved,
    /// A delete that found nothing left to remove.
    AlreadyGone,
}

impl Document {
    /// Re-issues `stranded`, in order, and applies the new edits. Each keeps its ids and gets a fresh key.
    ///
    /// `old` is the old copy, with the stranded edits applied. An insert goes right after the nearest character on its
    /// left in `old` that is live here, so a passage reads as it did. A delete keeps the targets that are here, except
    /// those with a delete in `settled`: any other rival may yet die.
    ///
    /// `carried` names the characters of `old` that another replica may have issued again, perhaps somewhere else. One
    /// that did move is followed only by what was typed after it.
    ///
    /// Costs one pass over both documents, and then a logarithm for each edit.
    pub fn reanchor(
        &mut self,
        old: &Document,
        stranded: &[Edit],
        settled: &Version,
        carried: &Version,
    ) -> Result<Vec<(Edit, Outcome)>, Error> {
        let pieces = self.outline().pieces;
        let moot = pieces.iter().filter(|piece| piece.deletes.iter().any(|&delete| settled.contains(delete)));
        let moot = Version::from(moot.map(|piece| piece.span).collect::<Vec<_>>());
        let ranks = Atlas::counting(old.outline().pieces.iter().map(|piece| piece.span));
        let mut survivors = Survivors::find(ranks, pieces, carried);

        let mut new = self.clone();
        let reissue = |edit: &Edit| {
            new.check_room(edit.id(), edit.span().len, 0)?;
            match edit {
                Edit::Insert { id, anchor, text, .. } => {
                    let follows = anchor.filter(|&anchor| survivors.displaced.contains(anchor));
                    let exact = anchor.is_none_or(|anchor| survivors.contains(anchor));
                    let (anchor, clock) = (follows.or(survivors.left_of(*id)?), new.clock + 1);
                    let edit = Edit::Insert { id: *id, anchor, clock, text: text.clone() };
                    new.apply(&edit)?;
                    if follows.is_some() {
                        survivors.displaced.insert(edit.span())
                    } else {
                        survivors.add(edit.span())
                    }
                    Ok((edit, if exact { Outcome::Exact } else { Outcome::Moved }))
                }
                Edit::Delete { id, targets } => {
                    let targets = new.still_needed(targets, &moot);
                    targets.iter().for_each(|&target| survivors.remove(target));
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

    /// The `carried` characters that are live in both copies, but not in the same order among the others that are.
    pub fn displaced(&self, old: &Document, carried: &Version) -> Version {
        let ranks =
            Atlas::counting(old.outline().pieces.drain().filter(|piece| piece.is_live()).map(|piece| piece.span));
        Survivors::find(ranks, self.outline().pieces, carried).displaced
    }

    fn still_needed(&mut self, targets: &[Span], moot: &Version) -> SmallVec<[Span; 1]> {
        let mut needed = SmallVec::new();
        for &target in targets {
            for wanted in Version::from_iter([target]).without(moot).spans() {
                self.for_each_present(wanted, |document, _, run| {
                    push_span(&mut needed, Span { start: document.sequence.streams.id(run.name), len: run.len });
                });
            }
        }
        needed
    }
}

/// The characters of the old copy that are live in the new one.
struct Survivors {
    /// Where each character stands in the old copy, markers counted.
    ranks: Atlas,
    /// By the rank of the first character.
    live: BTreeMap<u64, Span>,
    /// These are live too, but stand elsewhere than they did.
    displaced: Version,
}

impl Survivors {
    fn find(ranks: Atlas, new: Pieces, carried: &Version) -> Survivors {
        let mut survivors = Survivors { ranks, live: BTreeMap::new(), displaced: Version::default() };
        survivors.add_in_order(new.drain().filter(|piece| piece.is_live()).map(|piece| piece.span), carried);
        survivors
    }

    fn add(&mut self, span: Span) {
        self.live.extend(self.ranks.parts(span).map(|(part, rank)| (rank, part)));
    }

    /// Takes the new copy's live characters as they stand. Only `carried` ones can be out of their old order.
    fn add_in_order(&mut self, live: impl Iterator<Item = Span>, carried: &Version) {
        let (mut doubtful, mut after) = (Vec::new(), 0);
        let parts: Vec<_> = live.flat_map(|span| self.ranks.parts(span)).map(Some).chain([None]).collect();
        for part in parts {
            if let Some(part) = part.filter(|(span, _)| carried.touches(*span)) {
                doubtful.push(part);
                continue;
            }
            let before = part.map_or(u64::MAX, |(_, rank)| rank);
            for (span, rank) in doubtful.drain(..).chain(part) {
                if (after..=before).contains(&rank) || rank == before {
                    self.live.insert(rank, span);
                    after = rank + span.len;
                } else {
                    self.displaced.insert(span);
                }
            }
        }
    }

    fn remove(&mut self, span: Span) {
        if self.displaced.touches(span) {
            self.displaced = self.displaced.without(&Version::from_iter([span]));
        }
        for (part, start) in self.ranks.parts(span) {
            let end = start + part.len;
            while let Some((&rank, &had)) =
                self.live.range(..end).next_back().filter(|(rank, had)| *rank + had.len > start)
            {
                self.live.remove(&rank);
                if rank + had.len > end {
                    self.live.insert(end, Span { start: had.start.plus(end - rank), len: rank + had.len - end });
                }
                if rank < start {
                    self.live.insert(rank, Span { len: start - rank, ..had });
                }
            }
        }
    }

    fn rank(&self, id: Id) -> Option<u64> {
        self.ranks.parts(id.into()).next().map(|(_, rank)| rank)
    }

    /// The last survivor whose rank is below `end`.
    fn below(&self, end: u64) -> Option<Id> {
        self.live.range(..end).next_back().map(|(rank, span)| span.start.plus(span.len.min(end - rank) - 1))
    }

    fn contains(&self, id: Id) -> bool {
        self.rank(id).is_some_and(|rank| self.below(rank + 1) == Some(id))
    }

    fn left_of(&self, id: Id) -> Result<Option<Id>, Error> {
        self.rank(id).map(|rank| self.below(rank)).ok_or(Error::UnknownTarget(id))
    }
}
