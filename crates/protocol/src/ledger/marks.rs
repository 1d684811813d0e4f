//! What tells two histories apart within one term, as when a leader has been reverted with its memory.
//!
//! Each entry leaves a [`Mark`]: a hash of it and of all before it. A ledger keeps the last few. The only voter can go
//! on by itself for days, so its marks stay until every member has acknowledged a later checkpoint.

use crate::change::Index;
use std::sync::Arc;

pub(crate) type Mark = [u8; 4];

pub(super) const FEWEST_KEPT: u64 = 32;
pub(super) const MOST_KEPT: u64 = 4096;

/// The mark at `index`, of `marks` that end at `last`.
pub(super) fn mark_at(marks: &[Mark], last: Index, index: Index) -> Option<Mark> {
    marks.iter().rev().nth(usize::try_from(last.0.checked_sub(index.0)?).ok()?).copied()
}

/// The last `count` of them, or all.
pub(super) fn last_marks(marks: &[Mark], count: u64) -> &[Mark] {
    &marks[marks.len() - count.min(marks.len() as u64) as usize..]
}

/// The last `kept` of `marks` and `new`.
pub(super) fn extended(marks: &[Mark], new: &[Mark], kept: u64) -> Arc<Vec<Mark>> {
    Arc::new(last_marks(&[marks, new].concat(), kept).to_vec())
}
