//! The dear part of a compaction into segments, done ahead as a job: making the segments, and the base's summaries with them.
//!
//! The job changes nothing. The compaction that follows takes its result if journal and base are still what they were, and
//! otherwise does all by itself.

use super::journal;
use super::preparation::Preparation;
use super::segments::{NewSegment, SegmentMaker, Segments};
use super::state::Documents;
use super::summaries::Summaries;
use crate::change::DocId;
use crate::codec::read_change;
use crate::env::{DocEvent, Env};
use crate::ledger::Checkpoint;
use driftline_text::Version;
use std::sync::Arc;
use std::time::Duration;

/// For how long a result is kept for whoever asked for it.
const KEPT_FOR: Duration = Duration::from_secs(60);

/// The segments that stand for a journal's changes within `cut`.
pub(super) struct Prepared {
    pub cut: Arc<Version>,
    pub segments: Vec<NewSegment>,
    pub summaries: Summaries,
}

/// Whether the document's compaction had better wait until [`DocEvent::DeltaReady`]. It sets a job going if that is worthwhile.
pub fn awaits_preparation(env: &mut Env, documents: &mut Documents, doc: DocId) -> bool {
    if let Some(preparation) = documents.preparations.get(&doc) {
        return preparation.done.is_none();
    }
    let (meta, Checkpoint { index, cut }) = (&documents.catalog[doc], documents.level(doc).clone());
    // A summary takes about as long as a journal that is as large as the text. A far longer journal would not fit in memory.
    let (size, most) = (meta.journal.bytes + meta.base.live_bytes, env.thresholds.segment_bytes);
    let is_worthwhile = meta.has_segments && size > most / 64 && meta.journal.bytes <= 4 * most.max(1024);
    if !is_worthwhile || meta.is_damaged() || meta.journal.is_empty() || meta.base.at >= index {
        return false;
    }
    if documents.preparations.values().any(|it| it.done.is_none()) {
        return true;
    }
    let records = journal::records_within(&mut env.store, doc, &cut);
    let Some(segments) = Segments::load(&mut env.store, doc).ok().filter(|_| !records.is_empty()) else { return false };
    let named = journal::outside_anchors(&mut env.store, doc, &cut);
    let mut loan = segments.manifest.lend(&mut env.store, named);
    let (hash, mut maker) = (blake3::hash(&records), SegmentMaker::new(index, env.thresholds.segment_edits()));
    let prepare = move || {
        let mut rest = &records[..];
        std::iter::from_fn(|| read_change(&mut rest).ok()).for_each(|change| maker.take(change));
        let segments = maker.finish();
        segments.iter().for_each(|it| loan.push(&it.bytes, it.summary.as_deref()));
        (segments, loan.summarise())
    };
    env.counts.bump("compaction prepared as a job");
    let result = env.effects.queue_job(size, prepare);
    documents.preparations.insert(doc, Preparation { cut, hash, result, done: None });
    true
}

/// Call it in each poll.
pub fn review_preparations(env: &mut Env, documents: &mut Documents) {
    for preparation in documents.preparations.values_mut().filter(|it| it.done.is_none() && it.result.is_done()) {
        preparation.done = Some(env.now);
        env.effects.raise(DocEvent::DeltaReady);
    }
    documents.preparations.retain(|_, it| it.done.is_none_or(|done| env.now - done < KEPT_FOR));
}

/// For a compaction that is under way. A job that has not ended is left to run, since others wait for its end.
pub(super) fn take_prepared(env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<Prepared> {
    documents.preparations.get(&doc)?.done?;
    let Preparation { cut, hash, result, .. } = documents.preparations.remove(&doc)?;
    let is_current = documents.level(doc).cut.includes(&cut)
        && blake3::hash(&journal::records_within(&mut env.store, doc, &cut)) == hash;
    env.counts.bump(if is_current { "prepared compaction used" } else { "prepared compaction outdated" });
    let (segments, summaries) = result.result();
    is_current.then_some(Prepared { cut, segments, summaries })
}
