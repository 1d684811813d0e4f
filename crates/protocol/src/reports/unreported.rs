//! This peer's live changes that still need a report. They are kept apart from the journal, because a compaction or a
//! new base may take them out of that before the peer has caught up enough to judge them.

use crate::change::{Change, DocId};
use crate::documents::Documents;
use crate::store::{Kind, Store};
use driftline_text::OwnSide;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Changes to one document, and the edits that are no rivals of theirs.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Batch {
    pub(super) changes: Vec<Change>,
    pub(super) own_side: OwnSide,
}

/// The documents that have batches on disk.
pub(super) struct Unreported(BTreeSet<DocId>);

impl Unreported {
    pub(super) fn load(store: &mut Store) -> Unreported {
        Unreported(store.numbers(Kind::Unreported).into_iter().map(DocId).collect())
    }

    pub(super) fn docs(&self) -> impl Iterator<Item = DocId> + '_ {
        self.0.iter().copied()
    }

    /// Keeps those of the changes that are this peer's own. They must be alive.
    pub(super) fn keep(&mut self, store: &mut Store, documents: &Documents, doc: DocId, mut batch: Batch) {
        batch.changes.retain(|change| documents.is_ours(change.span()));
        // Its own side bears on earlier batches too.
        if !batch.changes.is_empty() || self.0.contains(&doc) {
            store.push(Kind::Unreported.slot(doc.0), &batch);
            self.0.insert(doc);
        }
    }

    /// All of a document's batches as one.
    pub(super) fn read(&self, store: &mut Store, doc: DocId) -> Batch {
        let mut all = Batch::default();
        for batch in store.load_all::<Batch>(Kind::Unreported.slot(doc.0)) {
            all.changes.extend(batch.changes);
            all.own_side.merge(batch.own_side);
        }
        all
    }

    /// The caller deletes its slot.
    pub(super) fn forget(&mut self, doc: DocId) {
        self.0.remove(&doc);
    }
}
