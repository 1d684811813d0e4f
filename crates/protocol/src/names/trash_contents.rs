//! Noticing which documents have gone into the trash, or come out.

use super::entry::Entry;
use super::state::Names;
use crate::change::DocId;
use crate::documents::Documents;
use std::collections::BTreeSet;
use std::sync::Arc;

/// The documents that were trashed or emptied when it was last updated.
#[derive(Default)]
pub struct TrashContents {
    lines: Arc<[(DocId, Entry)]>,
    docs: BTreeSet<DocId>,
}

impl TrashContents {
    /// Returns those that have come or gone. It costs next to nothing unless a name has changed.
    pub fn update(&mut self, documents: &Documents, names: &mut Names) -> Vec<DocId> {
        let lines = names.not_live(&documents.catalog);
        if Arc::ptr_eq(&lines, &self.lines) || names.require_readable().is_err() {
            return Vec::new();
        }
        let before =
            std::mem::replace(self, TrashContents { docs: lines.iter().map(|(doc, _)| *doc).collect(), lines });
        before.docs.symmetric_difference(&self.docs).copied().collect()
    }

    /// Whether this is one of them.
    pub fn has(&self, doc: DocId) -> bool {
        self.docs.contains(&doc)
    }
}
