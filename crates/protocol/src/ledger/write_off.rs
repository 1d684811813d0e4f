//! Going on from a cut that no disk holds.
//!
//! A cut never goes back, so its ids stay in it. But from the write-off on, those that its proposer lacked did nothing.

use super::{Checkpoint, Claim, Event, Ledger};
use crate::change::Index;
use crate::identity::PeerId;
use driftline_text::Version;

const REASON: &str = "edits that the council had confirmed are on no disk that could be reached";

pub struct WriteOff {
    /// Of its epoch and its checkpoint.
    pub index: Index,
    /// All the ids that it may have given up. Some of them were kept, in documents that had come ahead of the rest.
    pub ids: Version,
}

impl Ledger {
    /// Oldest first.
    pub fn write_offs_after(&self, index: Index) -> impl Iterator<Item = WriteOff> + '_ {
        let epochs = &self.history[self.history.partition_point(|epoch| epoch.index <= index)..];
        let write_offs = epochs.iter().filter(|epoch| epoch.event == Event::Lost);
        write_offs.map(|epoch| WriteOff { index: epoch.index, ids: epoch.held.clone() })
    }

    /// Records a checkpoint that is stable at once. That kills every change outside the cut, since it may name what is
    /// lost, and its holders issue it again. No marker goes before every member has acknowledged the checkpoint.
    pub(super) fn write_off(&mut self, by: PeerId, ids: Version, follows: Index) {
        let index = self.index();
        self.begin_epoch_with(Event::Lost, Vec::new(), Some(by), REASON.into(), ids, follows);
        self.record_claim(Claim::of_nothing(by, 0, follows));
        self.table = self.table.next(&self.rows(), Some(index), self.age());
        self.newest = Checkpoint { index, cut: self.newest.cut.clone() };
        (self.stable, self.head.stable_advanced) = (self.newest.clone(), index);
    }
}
