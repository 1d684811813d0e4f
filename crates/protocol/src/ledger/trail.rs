//! How two histories are told apart, however far each has got.
//!
//! One term has one leader with one log, so a [`Position`] stands for every entry up to it. That holds even when voters
//! have gone back to old disks: a voter moves on by a random number of terms at each start, and so does a restoration.

use super::position::Position;
use crate::change::Index;
use std::sync::Arc;

/// Every position that a ledger has passed through. It is cheap to clone.
#[derive(Clone, Debug, Default)]
pub(crate) struct Trail {
    /// The last entry of each term that is over.
    pub(super) term_ends: Arc<Vec<Position>>,
    pub last: Position,
}

impl Trail {
    /// Whether a ledger that ends at `other` has another history. Only one that has read as far can tell.
    pub fn rules_out(&self, other: Position) -> bool {
        rules_out(&self.term_ends, self.last, other)
    }

    /// The term of the entry at `index`, if this ledger has got that far.
    pub fn term_at(&self, index: Index) -> u64 {
        ends_from(&self.term_ends, index).first().unwrap_or(&self.last).term
    }

    /// Whether this ledger is at `position`, or once was.
    pub fn has_passed(&self, position: Position) -> bool {
        position.index <= self.last.index && !self.rules_out(position)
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
