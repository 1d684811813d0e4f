//! Writing a base that has [segments](super::segments): compacting into it, settling it, and taking a neighbour's segments.
//!
//! None of it is logged. A crash before the next flush undoes all of it, together.

use super::base::{compact_into_snapshot, rewrite_snapshot};
use super::catalog::BaseInfo;
use super::chapters;
use super::copies::{load_root, with_segments};
use super::display::refresh_view;
use super::journal::{self, Rest};
use super::manifest::SegmentInfo;
use super::packing::pack;
use super::preparing::{Prepared, take_prepared};
use super::segments::{SegmentMaker, Segments, ThinCopy, delete_unlisted};
use super::state::Documents;
use super::summaries::{Loan, Summaries};
use crate::api::Observation;
use crate::change::{Change, DocId, Index};
use crate::env::Env;
use crate::ledger::Checkpoint;
use crate::store::{Kind, Store};
use driftline_text::{Document, Version};

/// Segments from a neighbour, on their way into a base. End it with [`put_segments`](super::put_segments) or
/// [`Staged::discard`].
pub struct Staged {
    doc: DocId,
    root: Document,
    /// Whether the root must be written.
    is_new: bool,
    /// Whether the store lists the first `held` segments already.
    is_listed: bool,
    held: usize,
    segments: Segments,
}

impl Staged {
    /// For a whole base, whose `root` has taken no edits since checkpoint `root_at`.
    pub fn on_root(doc: DocId, root: Document, root_at: Index) -> Staged {
        Staged { doc, root, is_new: true, is_listed: false, held: 0, segments: Segments::new(doc, root_at) }
    }

    /// Adds the next segment, whose `summary` is the fast form of `bytes`, thinned. It must have none of the edits that are there.
    pub fn push(&mut self, store: &mut Store, info: SegmentInfo, bytes: Vec<u8>, summary: Vec<u8>) {
        let info = SegmentInfo { bytes: bytes.len() as u64, stop: None, ..info };
        self.segments.manifest.push(store, info, bytes, Some(summary));
    }

    /// For one that has been given just the segments that the [loan](lend_segments) was.
    pub fn take_summaries(&mut self, env: &mut Env, made: Summaries) {
        take_summaries(env, &mut self.segments, made);
    }

    /// The base that they make, with the markers that the journal needs beyond its `cut`. None if they contradict each other.
    pub fn thin(&mut self, store: &mut Store, cut: &Version) -> Option<ThinCopy> {
        let named = journal::outside_anchors(store, self.doc, cut);
        self.segments.thin(store, self.root.clone(), &named, &Version::default()).ok()
    }

    /// The same with every marker.
    pub fn whole(&mut self, store: &mut Store) -> Option<Document> {
        self.segments.whole(store, self.root.clone()).ok()
    }

    /// Leaves the base as it was.
    pub fn discard(mut self, store: &mut Store) {
        self.segments.manifest.remove(store, self.held..self.segments.manifest.count());
        if self.is_listed {
            self.segments.save(store, self.doc);
        }
    }
}

impl Documents {
    /// Moves into the base what the document's level covers, and purges it. None if the base is damaged.
    ///
    /// That changes no meaning, so it bypasses the store's log. A crash before the next flush undoes all of it.
    pub fn compact(&mut self, env: &mut Env, doc: DocId) -> Option<()> {
        let root = load_root(env, self, doc)?;
        if needs_segments(env, self, doc) {
            return compact_into_segments(env, self, doc, root);
        }
        compact_into_snapshot(env, self, doc, root);
        Some(())
    }
}

/// Whether the document's next compaction is into segments.
pub fn needs_segments(env: &Env, documents: &Documents, doc: DocId) -> bool {
    let meta = &documents.catalog[doc];
    let has_many = meta.base.markers + meta.journal.deleted > most_markers(env, meta.base.live_bytes);
    // The markers of a long passage that was deleted at once take next to no room.
    // Nor is a large paste many pieces. Segments would keep its text, and send it, long after it was deleted.
    let text_bytes = if meta.base.live_bytes > LARGE_TEXT_BYTES { meta.base.live_bytes * 3 / 2 } else { 0 };
    let pieces = meta.base.bytes.saturating_sub(text_bytes) / BYTES_PER_PIECE + meta.journal.deleted_pieces;
    meta.has_segments || has_many && pieces > env.thresholds.segment_markers / 4
}

/// For segments that follow checkpoint `since`, which base and journal together hold. None if the base is damaged.
pub fn stage_after(env: &mut Env, documents: &mut Documents, doc: DocId, since: &Checkpoint) -> Option<Staged> {
    let (root, mut segments) = (load_root(env, documents, doc)?, segments_or_none_yet(env, documents, doc)?);
    let (meta, held) = (&documents.catalog[doc], segments.manifest.count());
    let mut maker = SegmentMaker::new(since.index, env.thresholds.segment_edits());
    journal::for_each(&mut env.store, doc, |span| since.cut.covers(span), |change| maker.take(change));
    segments.extend(&mut env.store, maker.finish());
    Some(Staged { doc, root, is_new: meta.base.at == Index(0), is_listed: meta.has_segments, held, segments })
}

/// For a job that decodes a neighbour's segments, which end at this `cut`. They either extend the document's base, or bring their own root.
pub fn lend_segments(env: &mut Env, documents: &Documents, doc: DocId, cut: &Version, extends: bool) -> Loan {
    let own = (extends && documents.catalog[doc].has_segments).then(|| Segments::load(&mut env.store, doc).ok());
    let named = journal::outside_anchors(&mut env.store, doc, cut);
    own.flatten().unwrap_or_else(|| Segments::new(doc, Index(0))).manifest.lend(&mut env.store, named)
}

fn take_summaries(env: &mut Env, segments: &mut Segments, made: Summaries) {
    let fits = segments.manifest.take_summaries(&mut env.store, made);
    env.counts.bump(if fits { "summaries from a job" } else { "summaries from a job did not fit" });
}

/// Saves a base of checkpoint `at`, of which `thin` is a copy, and drops what it covers from the journal. The document is
/// sound afterwards.
pub(super) fn replace_with_segments(
    env: &mut Env,
    documents: &mut Documents,
    Staged { doc, root, is_new, held, mut segments, .. }: Staged,
    thin: &ThinCopy,
    at: &Checkpoint,
    purged: Index,
) {
    let rest = journal::split(env, doc, documents.parts.me, &at.cut, drop);
    segments.checksum = thin.document.checksum();
    if segments.manifest.count() > held {
        segments.stop_at(&mut env.store, at, documents.purge_level(doc)).expect("it was just written");
    }
    let info = BaseInfo { at: at.index, changed: at.index, purged, ..BaseInfo::default() };
    let info = measured(info, &root, &segments, thin);
    adopt_segments(env, documents, doc, is_new.then_some(&root), &mut segments, info, rest);
    // Those of the base that it replaces, and any summary that was made of that meanwhile.
    delete_unlisted(&mut env.store);
    documents.parts.catalog.save_as_sound(&mut env.store, doc);
    env.store.want_flush();
}

/// [`Documents::compact`], for a document that [needs segments](needs_segments). Each step leaves a base that
/// holds its cut, so one that meets damage costs no more than that damage.
pub(super) fn compact_into_segments(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    root: Document,
) -> Option<()> {
    add_segments(env, documents, doc, &root)?;
    if !documents.catalog[doc].has_segments {
        // The deletes that called for them are not in a cut yet.
        compact_into_snapshot(env, documents, doc, root);
        return Some(());
    }
    let (at, purge, old) =
        (documents.level(doc).clone(), documents.purge_level(doc).clone(), documents.catalog[doc].base);
    // A base may have come purged further than this peer's own table allows yet.
    if purge.index > documents.progress.purged().index {
        return Some(());
    }
    documents.parts.catalog[doc].set_base(env.now, BaseInfo { at: at.index, purged: purge.index, ..old });
    // In a quiet fleet, checkpoints that are not stable yet have the same cut as the one that is.
    let stable = if purge.cut.includes(&at.cut) { at.index } else { purge.index };
    let result = settle(env, documents, doc, root, stable, old.purged).and_then(|(root, stable_markers)| {
        let BaseInfo { markers, live_bytes, .. } = documents.catalog[doc].base;
        let has_few = markers.saturating_sub(stable_markers) <= most_markers(env, live_bytes) / 2;
        if has_few { join_segments(env, documents, doc, root, &purge) } else { Some(()) }
    });
    env.store.rearrange(Kind::Metadata.slot(doc.0), documents.catalog[doc].encode());
    if documents.catalog[doc].base.markers < old.markers {
        env.effects.observe(|| Observation::Discarded { doc: documents.identity(doc).text(), checkpoint: purge.index });
    }
    if result.is_some() && (documents.catalog[doc].base.markers < old.markers || !documents.catalog[doc].has_segments) {
        refresh_view(env, documents, doc);
    }
    result
}

/// Makes segments of the journal's changes that the document's level covers, if there are any.
fn add_segments(env: &mut Env, documents: &mut Documents, doc: DocId, root: &Document) -> Option<()> {
    let (at, old) = (documents.level(doc).clone(), documents.catalog[doc].base);
    chapters::tell_of_compaction(env, documents, doc, None);
    let mut segments = segments_or_none_yet(env, documents, doc)?;
    let (held, mut maker) = (segments.manifest.count(), SegmentMaker::new(at.index, env.thresholds.segment_edits()));
    let mut prepared_cut = Default::default();
    if let Some(Prepared { cut, segments: mut new, summaries }) = take_prepared(env, documents, doc) {
        new.iter_mut().for_each(|it| it.info.at = at.index);
        segments.extend(&mut env.store, new);
        take_summaries(env, &mut segments, summaries);
        prepared_cut = cut;
    }
    let take = |change: Change| {
        if !prepared_cut.covers(change.span()) {
            maker.take(change);
        }
    };
    let rest = journal::split(env, doc, documents.parts.me, &at.cut, take);
    segments.extend(&mut env.store, maker.finish());
    if segments.manifest.count() == held {
        return Some(());
    }
    let (is_new, is_listed) = (old.at == Index(0), documents.catalog[doc].has_segments);
    let Ok(thin) = segments.thin(&mut env.store, root.clone(), &Version::default(), &Version::default()) else {
        Staged { doc, root: Document::new(), is_new, is_listed, held, segments }.discard(&mut env.store);
        documents.parts.catalog.mark_damaged(env, doc);
        return None;
    };
    env.counts.bump("compacted into a segment");
    segments.checksum = thin.document.checksum();
    segments.stop_at(&mut env.store, &at, documents.purge_level(doc)).expect("it was just written");
    let info = measured(BaseInfo { at: at.index, changed: at.index, ..old }, root, &segments, &thin);
    adopt_segments(env, documents, doc, is_new.then_some(root), &mut segments, info, rest);
    env.store.rearrange(Kind::Metadata.slot(doc.0), documents.catalog[doc].encode());
    Some(())
}

/// Drops the markers of the root and of the segments within checkpoint `stable`. That was last done for `earlier`. Returns
/// the root, and how many stable markers it has had to keep.
fn settle(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    root: Document,
    stable: Index,
    earlier: Index,
) -> Option<(Document, u64)> {
    let (root_at, count) =
        with_segments(env, documents, doc, |_, it| Ok((it.root_at, it.manifest.count_within(stable))))?;
    if root_at > stable || count == 0 && root_at <= earlier {
        let stable_markers = if root_at > stable { 0 } else { root.markers() };
        return Some((root, stable_markers));
    }
    env.counts.bump("stable segments settled");
    let (old, nothing) = (documents.catalog[doc].base, Version::default());
    let (root, info) = with_segments(env, documents, doc, |store, segments| {
        let root = segments.settle(store, root, count)?;
        store.rearrange(Kind::Base.slot(doc.0), pack(root.snapshot_fast()));
        let thin = segments.thin(store, root.clone(), &nothing, &nothing)?;
        let info = measured(old, &root, segments, &thin);
        Ok((root, info))
    })?;
    documents.parts.catalog[doc].base = info;
    let stable_markers = root.markers();
    Some((root, stable_markers))
}

/// Makes the base one snapshot again.
fn join_segments(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    root: Document,
    purge: &Checkpoint,
) -> Option<()> {
    let (mut base, slots) = with_segments(env, documents, doc, |store, segments| {
        Ok((segments.whole(store, root)?, Vec::from_iter(segments.manifest.slots())))
    })?;
    env.counts.bump("base is one snapshot again");
    base.purge(&purge.cut);
    slots.into_iter().chain([Kind::Segments.slot(doc.0)]).for_each(|slot| env.store.forget(slot));
    documents.parts.catalog[doc].has_segments = false;
    rewrite_snapshot(env, documents, doc, base, documents.catalog[doc].base);
    Some(())
}

fn segments_or_none_yet(env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<Segments> {
    if !documents.catalog[doc].has_segments {
        return Some(Segments::new(doc, documents.catalog[doc].base.changed));
    }
    Segments::load(&mut env.store, doc).inspect_err(|_| documents.parts.catalog.mark_damaged(env, doc)).ok()
}

/// Writes all but the metadata.
fn adopt_segments(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    new_root: Option<&Document>,
    segments: &mut Segments,
    info: BaseInfo,
    rest: Rest,
) {
    new_root.into_iter().for_each(|root| env.store.rearrange(Kind::Base.slot(doc.0), pack(root.snapshot_fast())));
    segments.manifest.forget_outgrown(&mut env.store);
    segments.save(&mut env.store, doc);
    let meta = &mut documents.parts.catalog[doc];
    meta.set_base(env.now, info);
    (meta.journal, meta.has_segments) = (rest.rearrange(&mut env.store, doc), true);
}

/// A base keeps a marker for so many bytes of its text in one snapshot, however many that makes.
const TEXT_PER_MARKER: u64 = 4;

/// In a snapshot, roughly.
const BYTES_PER_PIECE: u64 = 8;
/// Less text than this cannot pass for so many pieces that they need segments.
const LARGE_TEXT_BYTES: u64 = 64 << 10;

fn most_markers(env: &Env, live_bytes: u64) -> u64 {
    env.thresholds.segment_markers.max(live_bytes / TEXT_PER_MARKER)
}

fn measured(info: BaseInfo, root: &Document, segments: &Segments, thin: &ThinCopy) -> BaseInfo {
    let of_segments: u64 = segments.manifest.infos(0..segments.manifest.count()).map(|it| it.bytes).sum();
    let (bytes, live_bytes) = (root.heap_bytes() as u64 + of_segments, thin.document.live_bytes() as u64);
    BaseInfo { bytes, live_bytes, markers: thin.markers(), ..info }
}
