//! Taking every trace of a document off the disk, so that its number can be another's after a restart.

use crate::change::{DocId, Index};
use crate::documents::{DOCUMENT_SLOTS, Documents};
use crate::reports::Reports;
use crate::store::Store;

/// The caller sees to what [`Documents`] keeps of it in memory.
pub fn erase(store: &mut Store, reports: &mut Reports, doc: DocId) {
    reports.forget(doc);
    DOCUMENT_SLOTS.into_iter().for_each(|kind| store.delete(kind.slot(doc.0)));
}

/// A document exists by its changes. If a revoked peer made them all, it goes with them, as the fleet never had it.
pub fn erase_if_unwritten(store: &mut Store, documents: &mut Documents, reports: &mut Reports, doc: DocId) {
    let meta = &documents.catalog[doc];
    if meta.base.at == Index(0) && meta.journal.is_empty() && documents.is_whole(doc) {
        documents.catalog.mark_absent(doc);
        erase(store, reports, doc);
    }
}
