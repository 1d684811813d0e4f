//! What a re-issued insert can be anchored to: the characters of the old copy that are live in the new one.
//!
//! Each is known by its **rank**, which is its position in the old copy with markers counted.

use crate::pieces::Pieces;
use crate::span_map::SpanMap;
use crate::{Document, Id, Span, Version};
use smallvec::SmallVec;
use std::collections::BTreeMap;

pub struct Survivors {
    /// Where each character stands in the old copy, markers counted.
    ranks: SpanMap,
    in_order: Ranked,
    /// Another carrier has put these elsewhere than they stood.
    displaced: Ranked,
    /// Deleted by an edit that may come to nothing, so later inserts keep their side of these.
    vacated: Ranked,
    /// The stranded characters that others have seen.
    seen: Ranked,
    /// The last of each stretch of live characters that the old copy lacks, by the rank that it stands before.
    additions: BTreeMap<u64, Id>,
    /// Those of them that stand just before a character which both copies have, by its rank. They count if that is deleted.
    before_markers: BTreeMap<u64, Id>,
}

impl Survivors {
    pub fn find(ranks: SpanMap, new: Pieces, carried: &Version, seen: &Version) -> Survivors {
        let (in_order, displaced, vacated, additions, before_markers) = Default::default();
        let seen = Ranked(seen.spans().flat_map(|span| ranks.parts(span)).map(|(part, rank)| (rank, part)).collect());
        let mut survivors = Survivors { ranks, in_order, displaced, vacated, seen, additions, before_markers };
        let spans = || new.iter().filter(|piece| piece.is_live()).map(|piece| piece.span);
        survivors.sort(spans(), carried);
        survivors.add_markers(&new, carried);
        // Only an insert that others have seen passes them, and an ordinary return has none.
        if !survivors.seen.0.is_empty() {
            survivors.add_additions(spans());
        }
        survivors
    }

    /// Takes the new copy's live characters as they stand. Only `carried` ones can be out of their old order.
    fn sort(&mut self, live: impl Iterator<Item = Span>, carried: &Version) {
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
                    self.in_order.0.insert(rank, span);
                    after = rank + span.len;
                } else {
                    self.displaced.0.insert(rank, span);
                }
            }
        }
    }

    fn add_additions(&mut self, live: impl Iterator<Item = Span>) {
        let mut before = 0;
        for span in live {
            let last = self.ranks.parts(span).filter(|&(_, rank)| !self.displaced.contains(rank)).last();
            before = last.map_or(before, |(part, rank)| rank + part.len);
            if self.rank(span.start.plus(span.len - 1)).is_none() {
                self.additions.insert(before, span.start.plus(span.len - 1));
            }
        }
    }

    /// Leaves out an addition that stands behind `carried` text from the marker's right, since no insert may pass that.
    fn add_markers(&mut self, new: &Pieces, carried: &Version) {
        let (mut addition, mut passed) = (None, 0);
        for piece in new.iter().filter(|piece| !piece.is_gap()) {
            for (part, rank) in self.ranks.parts(piece.span) {
                if carried.touches(part) {
                    passed = passed.max(rank + part.len);
                    continue;
                }
                let before = addition.take().filter(|&(_, passed)| passed <= rank);
                self.before_markers.extend(before.map(|(last, _)| (rank, last)));
                passed = if piece.is_live() { 0 } else { passed };
            }
            if piece.is_live() && self.rank(piece.last()).is_none() {
                addition = Some((piece.last(), passed));
            }
        }
    }

    /// A re-issued insert that stands where it stood in the old copy.
    pub fn add_in_order(&mut self, span: Span) {
        self.in_order.0.extend(self.ranks.parts(span).map(|(part, rank)| (rank, part)));
    }

    /// One that has followed its anchor somewhere else.
    pub fn add_displaced(&mut self, span: Span) {
        self.displaced.0.extend(self.ranks.parts(span).map(|(part, rank)| (rank, part)));
    }

    /// Takes the new copy's markers that may be text again, given in order among its live characters. One counts
    /// only if it stands between the same survivors as it did, since another carrier may have put text on its other side.
    pub fn add_vacated(&mut self, pieces: Vec<(Span, bool)>) {
        let mut after = 0;
        for (span, is_live) in pieces {
            for (part, rank) in self.ranks.parts(span) {
                let is_in_order = || rank >= after && self.in_order.0.range(after..rank).next().is_none();
                if !is_live && is_in_order() {
                    self.vacated.0.insert(rank, part);
                } else if is_live && self.in_order.contains(rank) {
                    after = rank + part.len;
                }
            }
        }
    }

    /// For a delete that may yet come to nothing. Its targets can still be anchors.
    pub fn vacate(&mut self, span: Span) {
        for (part, start) in self.ranks.parts(span) {
            self.vacated.0.extend(self.in_order.remove(start, start + part.len));
            self.displaced.remove(start, start + part.len);
        }
    }

    pub fn rank(&self, id: Id) -> Option<u64> {
        self.ranks.parts(id.into()).next().map(|(_, rank)| rank)
    }

    /// The survivor that stands for this character, if it is displaced: itself, or else the nearest on its left.
    pub fn displaced_at(&self, id: Id) -> Option<Id> {
        let end = self.rank(id)? + 1;
        let nearest = |set: &Ranked| set.below(end).and_then(|id| self.rank(id));
        self.displaced.below(end).filter(|_| nearest(&self.displaced) > nearest(&self.in_order))
    }

    /// Where an insert of that rank belongs. It passes the text that others have added in its gap if they
    /// have seen it, or have seen stranded text on its left there. It also passes what stands before a marker on its left,
    /// as an ordinary edit would.
    pub fn left_of(&self, rank: u64, new: &Document) -> Option<Id> {
        let left = [&self.in_order, &self.vacated].into_iter().filter_map(|set| set.below(rank));
        let left = left.max_by_key(|&left| self.rank(left));
        let after_left = left.and_then(|left| self.rank(left)).map_or(0, |rank| rank + 1);
        let past_additions = self.seen.below(rank + 1).and_then(|seen| self.rank(seen)) >= Some(after_left);
        let addition = self.additions.range(after_left..=rank).next_back().filter(|_| past_additions);
        let before_a_marker = || {
            let is_further = |&(_, &last): &_| new.position_of(last) >= left.and_then(|left| new.position_of(left));
            self.before_markers.range(after_left..rank).next_back().filter(is_further)
        };
        addition.or_else(before_a_marker).map(|(_, &last)| last).or(left)
    }

    /// An old copy may have been made while another was typing, and so end that text in mid-word, at `last`. Returns the end of
    /// what its author went on to type there, or else `last`.
    pub fn end_of_typing(&self, last: Id, new: &Document) -> Id {
        let goes_on = |&at: &usize| new.runs(at..at + 2) == [Span { start: last, len: 2 }];
        let at = self.rank(last.plus(1)).is_none().then(|| new.position_of(last)).flatten().filter(goes_on);
        let rest = at.map(|at| new.runs(at + 1..new.len())).unwrap_or_default();
        let ids = rest.into_iter().flat_map(|it| (0..it.len).map(move |n| it.start.plus(n)));
        ids.take_while(|&id| id.stream == last.stream && self.rank(id).is_none()).last().unwrap_or(last)
    }
}

/// Stretches of the old copy, by the rank of their first character.
#[derive(Default)]
struct Ranked(BTreeMap<u64, Span>);

impl Ranked {
    fn contains(&self, rank: u64) -> bool {
        self.0.range(..=rank).next_back().is_some_and(|(start, span)| rank < start + span.len)
    }

    /// The last character whose rank is below `end`.
    fn below(&self, end: u64) -> Option<Id> {
        self.0.range(..end).next_back().map(|(rank, span)| span.start.plus(span.len.min(end - rank) - 1))
    }

    /// Returns what it had between those ranks.
    fn remove(&mut self, start: u64, end: u64) -> SmallVec<[(u64, Span); 1]> {
        let mut removed = SmallVec::new();
        while let Some((&rank, &had)) = self.0.range(..end).next_back().filter(|(rank, had)| *rank + had.len > start) {
            self.0.remove(&rank);
            let (from, to) = (rank.max(start), end.min(rank + had.len));
            removed.push((from, Span { start: had.start.plus(from - rank), len: to - from }));
            if rank + had.len > end {
                self.0.insert(end, Span { start: had.start.plus(end - rank), len: rank + had.len - end });
            }
            if rank < start {
                self.0.insert(rank, Span { len: start - rank, ..had });
            }
        }
        removed
    }
}
