//! What tells two histories apart within one term, as when a leader has been reverted with its memory.
//!
//! Each entry leaves a [`Mark`]: a hash of it and of all before it. A ledger keeps the last few. The only voter can go
//! on by itself for days, so its marks stay until every member has acknowledged a later checkpoint.

use super::entry::Entry;
use super::state::Ledger;
use crate::change::Index;
use crate::store::encode;
use std::sync::Arc;

pub(crate) type Mark = [u8; 4];

const FEWEST_KEPT: u64 = 32;
pub(super) const MOST_KEPT: u64 = 4096;

/// The mark at `index`, of `marks` that end at `last`.
pub(super) fn mark_at(marks: &[Mark], last: Index, index: Index) -> Option<Mark> {
    marks.iter().rev().nth(usize::try_from(last.0.checked_sub(index.0)?).ok()?).copied()
}

/// The last `count` of them, or all.
pub(super) fn last_marks(marks: &[Mark], count: u64) -> &[Mark] {
    &marks[marks.len() - count.min(marks.len() as u64) as usize..]
}

impl Ledger {
    /// For the entry that it has just moved to.
    pub(super) fn add_mark(&mut self, entry: Option<&Entry>) {
        let hash = blake3::hash(&encode(&(self.marks.last(), entry)));
        let has_decided_alone = self.voters().len() == 1 || self.head.cut_alone >= self.stable.index;
        let kept = if has_decided_alone { self.index().0 - self.stable.index.0 + 1 } else { 0 };
        let mark = *hash.as_bytes().first_chunk().expect("a hash is longer");
        self.extend_marks(&[mark], kept.clamp(FEWEST_KEPT, MOST_KEPT));
    }

    pub(super) fn extend_marks(&mut self, new: &[Mark], kept: u64) {
        self.marks = Arc::new(last_marks(&[&self.marks, new].concat(), kept).to_vec());
    }
}
