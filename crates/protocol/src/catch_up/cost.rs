//! What it would take to bring a neighbour's copy of a document up from checkpoint `level`, without loading anything.

use crate::change::{DocId, Index};
use crate::config::Thresholds;
use crate::documents::Documents;
use crate::documents::journal::Replay;

const MARKERS_PER_REPLAYED: u64 = 256;
const HEAVY_REPLAY_BYTES: u64 = 1 << 20;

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

/// What a net change is sure to take, more or less. One that would be coded as a job counts as endless.
pub fn least_bytes(documents: &Documents, doc: DocId, level: Index, thresholds: &Thresholds) -> usize {
    let is_whole = level == Index(0) || level < documents.purge_level(doc).index;
    let text_bytes = if is_whole { documents.catalog[doc].base.live_bytes as usize } else { 0 };
    if documents.is_large(doc, thresholds) { usize::MAX } else { text_bytes / 4 }
}

/// How many times over its text has been rewritten since the last purge, in quarters. The higher that is, the more
/// edits a preview stands for, byte for byte.
pub fn turnover(documents: &Documents, doc: DocId) -> u64 {
    let meta = &documents.catalog[doc];
    4 * (meta.base.markers + meta.journal.deleted) / meta.base.live_bytes.max(1)
}

/// How many settled changes a neighbour may lack and still get them one by one. A net change takes both ends through
/// every marker, however little it says.
pub fn most_replayed(documents: &Documents, doc: DocId, thresholds: &Thresholds) -> usize {
    let meta = &documents.catalog[doc];
    if meta.has_segments {
        // A net change would cut a short segment, and short ones cost more for each edit.
        return thresholds.replay_changes.max(thresholds.segment_edits() / 4);
    }
    let markers = if documents.is_large(doc, thresholds) { meta.base.markers } else { 0 };
    thresholds.replay_changes.max((markers / MARKERS_PER_REPLAYED) as usize)
}

/// Whether settled changes of so many bytes are likely to be pastes that have since been deleted, however few they are.
pub fn is_dead_weight(documents: &Documents, doc: DocId, bytes: u64) -> bool {
    bytes > HEAVY_REPLAY_BYTES && documents.catalog[doc].journal.deleted > bytes / 2
}

/// What the settled changes of a replay take between sites. Keystrokes, pastes and seals all shrink to about two fifths.
pub fn coded_bytes(replay: &Replay) -> usize {
    replay.settled_edit_bytes * 2 / 5
}
