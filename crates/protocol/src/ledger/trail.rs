//! How two histories are told apart, however far each has got.
//!
//! One term has one leader with one log, so a [`Position`] stands for every entry up to it. That holds even when voters
//! have gone back to old disks: a voter moves on by a random number of terms at each start, and so does a restoration.
//! A leader that is reverted with its memory has had no start, and there only the [`Mark`]s differ.

use super::marks::{Mark, mark_at};
use super::position::Position;
use crate::change::Index;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Where a ledger ends, for another to compare with its own past.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    pub(crate) position: Position,
    pub(crate) mark: Option<Mark>,
}

/// Every position that a ledger has passed through. It is cheap to clone.
#[derive(Clone, Debug, Default)]
pub(crate) struct Trail {
    /// The last entry of each term that is over.
    pub(super) term_ends: Arc<Vec<Position>>,
    pub(super) marks: Arc<Vec<Mark>>,
    pub(super) last: Position,
}

impl Trail {
    /// Whether a ledger that ends at `other` has another history. Only one that has read as far can tell.
    pub fn rules_out(&self, other: Bookmark) -> bool {
        let ours = mark_at(&self.marks, self.last.index, other.position.index);
        rules_out(&self.term_ends, self.last, other.position) || ours.zip(other.mark).is_some_and(|(a, b)| a != b)
    }

    pub fn bookmark(&self) -> Bookmark {
        self.bookmark_at(self.last.index)
    }

    pub fn bookmark_at(&self, index: Index) -> Bookmark {
        let position = Position { term: self.term_at(index), index };
        Bookmark { position, mark: mark_at(&self.marks, self.last.index, index) }
    }

    /// The term of the entry at `index`, if this ledger has got that far.
    pub fn term_at(&self, index: Index) -> u64 {
        ends_from(&self.term_ends, index).first().unwrap_or(&self.last).term
    }

    /// The last entry of each term.
    pub fn ends(&self) -> Vec<Position> {
        self.term_ends.iter().copied().chain([self.last]).collect()
    }

    /// Whether the entry at `index` is also that of a ledger with those [`ends`](Self::ends).
    pub fn shares(&self, index: Index, ends: &[Position]) -> bool {
        ends_from(ends, index).first().is_some_and(|end| end.term == self.term_at(index))
    }

    /// Whether this ledger is at `bookmark`, or once was.
    pub fn has_passed(&self, bookmark: Bookmark) -> bool {
        bookmark.position.index <= self.last.index && !self.rules_out(bookmark)
    }
}

/// `term_ends` may leave out those before `other`.
pub(super) fn rules_out(term_ends: &[Position], last: Position, other: Position) -> bool {
    let end = ends_from(term_ends, other.index).first().unwrap_or(&last);
    (Index(1)..=last.index).contains(&other.index) && end.term != other.term
}

pub(super) fn ends_from(term_ends: &[Position], index: Index) -> &[Position] {
    &term_ends[term_ends.partition_point(|end| end.index < index)..]
}
