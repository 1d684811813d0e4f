//! What it would take to bring a neighbour's copy of a document up from checkpoint `level`, without loading anything.

use crate::change::{DocId, Index};
use crate::documents::Documents;

/// Whether the journal alone cannot do it.
pub fn needs_base(documents: &Documents, doc: DocId, level: Index) -> bool {
    documents.catalog[doc].base.changed > level
        || documents.previews.at(doc).is_some_and(|at| at.index > level)
        || !documents.progress.write_offs(level, documents.level(doc).index).is_empty()
}

/// Roughly the bytes that it takes.
pub fn bytes_from(documents: &Documents, doc: DocId, level: Index) -> u64 {
    let meta = &documents.catalog[doc];
    meta.journal.bytes / 4 + if meta.base.changed > level { meta.base.bytes / 2 } else { 0 }
}

/// How many times over its text has been rewritten since the last purge, in quarters. The higher that is, the more
/// edits a preview stands for, byte for byte.
pub fn turnover(documents: &Documents, doc: DocId) -> u64 {
    let meta = &documents.catalog[doc];
    4 * (meta.base.markers + meta.journal.deleted) / meta.base.live_bytes.max(1)
}
