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

/// What a carrier knows of the edits that it issues again.
#[derive(Default)]
pub struct Carrying {
    /// Deletes that can never die. Any other rival of a stranded delete may yet.
    pub settled: Version,
    /// The characters of the old copy that another replica may have issued again, perhaps somewhere else.
    pub carried: Version,
    /// The stranded inserts that others may have seen, and typed just before.
    pub seen: Version,
}

impl Document {
    /// Re-issues `stranded`, in order, and applies the new edits. Each keeps its ids and gets a fresh key.
    ///
    /// `old` is the old copy, with the stranded edits applied. An insert goes right after the nearest character on its
    /// left in `old` that is live here, so a passage reads as it did. One that others have seen also passes what they
    /// have put there since. A character that another carrier has moved is followed only by what was typed after it.
    /// A delete keeps the targets that are here, except those with a settled delete.
    ///
    /// Costs one pass over both documents, and then a logarithm for each edit.
    pub fn reanchor(
        &mut self,
        old: &Document,
        stranded: &[Edit],
        Carrying { settled, carried, seen }: &Carrying,
    ) -> Result<Vec<(Edit, Outcome)>, Error> {
        let pieces = self.outline().pieces;
        let moot = pieces.iter().filter(|piece| piece.deletes.iter().any(|&delete| settled.contains(delete)));
        let moot = Version::from(moot.map(|piece| piece.span).collect::<Vec<_>>());
        let ranks = Atlas::counting(old.outline().pieces.iter().map(|piece| piece.span));
        let mut survivors = Survivors::find(ranks, pieces, carried, seen);

        let mut new = self.clone();
        let reissue = |edit: &Edit| {
            new.check_room(edit.id(), edit.span().len, 0)?;
            match edit {
                Edit::Insert { id, anchor, text, .. } => {
                    let follows = anchor.filter(|&anchor| survivors.displaced.contains(anchor));
                    let exact = anchor.is_none_or(|anchor| survivors.contains(anchor));
                    let anchor = follows.or(survivors.left_of(*id, seen.contains(*id))?);
                    let edit = Edit::Insert { id: *id, anchor, clock: new.clock + 1, text: text.clone() };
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

    /// The characters that have changed sides with another since `old`, among those that are live in both.
    pub fn reordered(&self, old: &Document) -> Version {
        let live = |document: &Document| {
            document.outline().pieces.drain().filter(|piece| piece.is_live()).map(|piece| piece.span)
        };
        let ranks = Atlas::counting(live(old));
        let parts: Vec<_> = live(self).flat_map(|span| ranks.parts(span)).collect();
        let (mut reordered, mut highest, mut lowest) = (Vec::new(), 0, u64::MAX);
        for (&(early, early_rank), &(late, late_rank)) in parts.iter().zip(parts.iter().rev()) {
            reordered.extend(
                (early_rank < highest).then_some(early).into_iter().chain((late_rank > lowest).then_some(late)),
            );
            (highest, lowest) = (highest.max(early_rank), lowest.min(late_rank));
        }
        Version::from(reordered)
    }

    /// The live characters that stand before one of `dead`, with none of `settled` in between.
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
    /// The last of each stretch of live characters that the old copy lacks, by the rank that it stands before.
    strangers: BTreeMap<u64, Id>,
}

impl Survivors {
    fn find(ranks: Atlas, new: Pieces, carried: &Version, seen: &Version) -> Survivors {
        let (live, displaced, strangers) = Default::default();
        let mut survivors = Survivors { ranks, live, displaced, strangers };
        let spans = || new.iter().filter(|piece| piece.is_live()).map(|piece| piece.span);
        survivors.add_in_order(spans(), carried);
        // Only an insert that others have seen passes them, and an ordinary return has none.
        if !seen.is_empty() {
            survivors.add_strangers(spans());
        }
        survivors
    }

    fn add_strangers(&mut self, live: impl Iterator<Item = Span>) {
        let mut before = 0;
        for span in live {
            let last = self.ranks.parts(span).filter(|(part, _)| !self.displaced.touches(*part)).last();
            before = last.map_or(before, |(part, rank)| rank + part.len);
            if self.rank(span.start.plus(span.len - 1)).is_none() {
                self.strangers.insert(before, span.start.plus(span.len - 1));
            }
        }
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

    fn left_of(&self, id: Id, past_strangers: bool) -> Result<Option<Id>, Error> {
        let rank = self.rank(id).ok_or(Error::UnknownTarget(id))?;
        let left = self.below(rank);
        let after_left = left.and_then(|left| self.rank(left)).map_or(0, |rank| rank + 1);
        let stranger = self.strangers.range(after_left..=rank).next_back().filter(|_| past_strangers);
        Ok(stranger.map(|(_, &last)| last).or(left))
    }
}
