//! What waited beside a quiet edit, by which its place can be proved.

use crate::change::Change;
use driftline_text::{Document, Edit, Id, Version};

/// Changes that were stranded together.
#[derive(Default)]
pub(super) struct Company {
    pub(super) ids: Version,
    /// The first character of each passage, and the one that it was typed after.
    anchors: Vec<[Id; 2]>,
}

impl Company {
    pub(super) fn add(&mut self, changes: &[Change]) {
        self.ids.merge(&changes.iter().map(Change::span).collect());
        for edit in changes.iter().flat_map(|change| &change.edits) {
            if let Edit::Insert { id, anchor: Some(anchor), .. } = *edit
                && !self.ids.contains(anchor)
            {
                self.anchors.push([id, anchor]);
            }
        }
    }

    /// The first character of each passage.
    pub(super) fn beginnings(&self) -> impl Iterator<Item = Id> {
        self.anchors.iter().map(|&[first, _]| first)
    }

    /// Where the passages begin that have lost their anchors.
    pub(super) fn moved_passages(&self, copy: &Document) -> Vec<usize> {
        let moved = self.anchors.iter().filter(|&&[_, anchor]| copy.stretches_of(anchor.into()).is_empty());
        moved.filter_map(|&[first, _]| copy.position_of(first)).collect()
    }
}
