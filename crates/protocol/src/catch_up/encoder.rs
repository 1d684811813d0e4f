//! Making what brings a neighbour's base up to date.
//!
//! After days without a purge, a busy document's base is tens of megabytes. So each copy is let go as soon as the next
//! has been made from it, and only one large delta is coded at a time, as a job.

use super::net_change::{Form, NetChange, Priority, Recipient};
use super::segments::Step;
use super::shared::{Shared, SharedDeltas};
use super::thin::{thin_out, thin_out_segments};
use crate::change::{DocId, Index};
use crate::documents::{Condition, Documents, Presence, awaits_preparation, needs_segments, preview};
use crate::env::{DocEvent, Env};
use crate::job::Pending;
use crate::ledger::Checkpoint;
use crate::time::Time;
use driftline_text::{Document, Version};
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

/// How long a large delta is kept for the feed that asked for it.
const CODED_DELTA_WAIT: Duration = Duration::from_secs(15 * 60);

/// A large document's delta, which is coded as a job and waits here until a feed asks for it again.
struct LargeDelta {
    /// The document, and the neighbour's level and priority.
    asked: (DocId, Index, Priority),
    change: NetChange,
    bytes: Pending<Vec<u8>>,
    done: Option<Time>,
}

/// The net changes that are dear enough to be made only once.
#[derive(Default)]
pub struct Encoder {
    /// The images that are being sent, by document, checkpoint and purge. A gateway sends each to its whole site at once.
    images: BTreeMap<(DocId, Index, Index), Weak<Vec<u8>>>,
    deltas: Vec<LargeDelta>,
    pub(super) shared: SharedDeltas,
}

impl Encoder {
    /// For a neighbour at this site. None if the base is damaged.
    pub fn image(&mut self, env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<NetChange> {
        if let Some(at) = documents.previews.at(doc).cloned() {
            let bytes = preview::load(&mut env.store, doc).snapshot_fast();
            return Some(NetChange::whole_preview(at, Form::PreviewImage, bytes));
        }
        let (at, purged) = (documents.level(doc).clone(), documents.purge_level(doc).clone());
        let key = (doc, at.index, purged.index);
        self.images.retain(|_, bytes| bytes.strong_count() > 0);
        let bytes = match self.images.get(&key).and_then(Weak::upgrade) {
            Some(bytes) => bytes,
            None => {
                let bytes = Arc::new(settled_image(env, documents, doc)?);
                self.images.insert(key, Arc::downgrade(&bytes));
                bytes
            }
        };
        Some(NetChange { since: Checkpoint::default(), at, purged, form: Form::Image, bytes })
    }

    /// For a neighbour elsewhere. None if the base is damaged, or if it will take until [`DocEvent::DeltaReady`].
    pub fn delta(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        doc: DocId,
        Recipient { level, have, had, priority, .. }: Recipient,
    ) -> Option<NetChange> {
        if let Some(at) = documents.previews.at(doc).cloned() {
            // A preview can only be passed on whole, since it lacks markers that a net change might count on.
            let bytes = preview::load(&mut env.store, doc).delta(&Version::default(), &at.cut, &Version::default());
            return Some(NetChange::whole_preview(at, Form::PreviewDelta, bytes));
        }
        let asked = (doc, level.index, priority);
        if let Some(at) = self.deltas.iter().position(|delta| delta.asked == asked) {
            let LargeDelta { change, bytes, .. } = self.deltas[at].done.map(|_| self.deltas.swap_remove(at))?;
            return Some(NetChange { bytes: bytes.result().into(), ..change });
        }
        let is_for_any = had.is_none_or(Version::is_empty);
        let made = self.shared.get(documents, doc, level.index).filter(|_| is_for_any).cloned();
        if let Some(Shared { change, .. }) = made.clone().filter(|it| priority <= it.serves) {
            env.counts.bump("delta shared");
            return Some(change);
        }
        let must_wait = documents.is_large(doc, &env.thresholds) && self.is_busy();
        if must_wait && priority == Priority::Low {
            return None;
        }
        let base = settled_copy(env, documents, doc)?;
        let (at, purged) = (documents.level(doc).clone(), documents.purge_level(doc).clone());
        // A write-off cannot be told as a change, and nor can what was purged here, unless its ids were kept.
        let passes_write_off = !documents.progress.write_offs(level.index, at.index).is_empty();
        let since = if purged.index > level.index || passes_write_off { Checkpoint::default() } else { level.clone() };
        let mut change = NetChange { since, at, purged, form: Form::Delta, bytes: Arc::default() };
        let meta = &documents.catalog[doc];
        let piece_bytes = meta.base.bytes.saturating_sub(meta.base.live_bytes) + meta.journal.deleted_pieces;
        let preview = thin_out(env, doc, (&base, piece_bytes), &change, have, priority);
        let is_large = documents.is_large(doc, &env.thresholds);
        if preview.is_some() && (priority == Priority::High || is_large) {
            return preview;
        }
        if had.is_some() && !passes_write_off {
            env.counts.bump("delta past a purge");
            change.since = level.clone();
        }
        let had = had.cloned().unwrap_or_default();
        let [since, at, stable] = [&change.since, &change.at, &change.purged].map(|it| it.cut.clone());
        let (markers, code) = (base.markers(), move || base.into_delta(&since, &at, &stable, &had));
        if !is_large {
            env.counts.bump(if made.is_some() { "delta shared" } else { "delta coded" });
            let change = made.map_or_else(|| NetChange { bytes: code().into(), ..change }, |it| it.change);
            // The delta follows the preview, and nobody is waiting.
            let saves_half = |it: &NetChange| 2 * it.bytes.len() <= change.bytes.len();
            let preview = preview.filter(|it| saves_half(it) || env.thresholds.preview_markers == 0);
            let serves = if preview.is_some() { Priority::Low } else { priority };
            if is_for_any {
                self.shared.put(env, doc, level.index, Shared { change: change.clone(), serves });
            }
            return preview.or(Some(change));
        }
        if !must_wait {
            self.deltas.push(LargeDelta { asked, change, bytes: env.effects.queue_job(markers, code), done: None });
            env.counts.bump("delta coded as a job");
        }
        None
    }

    /// What the delta for a copy at `level` takes. None if finding out would be dear, or a plain delta would not do.
    ///
    /// The journal stays as it is, so its changes can still go instead.
    pub fn delta_bytes(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        doc: DocId,
        level: &Checkpoint,
    ) -> Option<usize> {
        let (at, purged) = (documents.level(doc).clone(), documents.purge_level(doc).clone());
        let is_plain = documents.previews.get(doc).is_none()
            && !documents.is_large(doc, &env.thresholds)
            && !needs_segments(env, documents, doc)
            && (purged.index..at.index).contains(&level.index)
            && documents.progress.write_offs(level.index, at.index).is_empty();
        if !is_plain {
            return None;
        }
        if let Some(Shared { change, .. }) = self.shared.get(documents, doc, level.index) {
            return Some(change.bytes.len());
        }
        let mut copy = documents.copy_at(env, doc, &at)?;
        copy.purge(&purged.cut);
        env.counts.bump("delta coded");
        let bytes = Arc::new(copy.into_delta(&level.cut, &at.cut, &purged.cut, &Version::default()));
        let change = NetChange { since: level.clone(), at, purged, form: Form::Delta, bytes: bytes.clone() };
        self.shared.put(env, doc, level.index, Shared { change, serves: Priority::Low });
        Some(bytes.len())
    }

    /// Whether a job is coding a delta. Then a large base is in memory already, and whatever can wait loads no other.
    pub fn is_busy(&self) -> bool {
        self.deltas.iter().any(|delta| delta.done.is_none())
    }

    /// Drops all that was made of this document.
    pub(super) fn forget(&mut self, env: &mut Env, doc: DocId) {
        self.images.retain(|&(of, ..), _| of != doc);
        self.deltas.retain(|delta| delta.asked.0 != doc);
        self.shared.forget(doc);
        // Feeds may be waiting for one of those jobs to end.
        env.effects.raise(DocEvent::DeltaReady);
    }

    pub(super) fn review(&mut self, env: &mut Env) {
        self.shared.trim(env);
        for delta in self.deltas.iter_mut().filter(|delta| delta.done.is_none() && delta.bytes.is_done()) {
            delta.done = Some(env.now);
            env.effects.raise(DocEvent::DeltaReady);
        }
        self.deltas.retain(|delta| delta.done.is_none_or(|done| env.now - done < CODED_DELTA_WAIT));
    }
}

/// Whether [`of_segments`] would compact the document, and had better wait for [`DocEvent::DeltaReady`].
pub fn segments_must_wait(env: &mut Env, documents: &mut Documents, doc: DocId, recipient: Recipient) -> bool {
    let meta = &documents.catalog[doc];
    (meta.has_segments && !meta.is_damaged() && documents.previews.get(doc).is_none())
        && Step::plan(env, documents, doc, recipient).is_some_and(|step| !step.needs_no_compaction())
        && awaits_preparation(env, documents, doc)
}

/// The next step or a preview, on any link, if the document has segments once it is compacted. None if it has not, or shows
/// a preview itself, or is damaged.
pub fn of_segments(env: &mut Env, documents: &mut Documents, doc: DocId, recipient: Recipient) -> Option<NetChange> {
    if documents.previews.get(doc).is_some() || !needs_segments(env, documents, doc) {
        return None;
    }
    let plan = |env: &mut Env, documents: &mut Documents| {
        let meta = &documents.catalog[doc];
        (meta.has_segments && !meta.is_damaged()).then(|| Step::plan(env, documents, doc, recipient))?
    };
    let step = match plan(env, documents).filter(Step::needs_no_compaction) {
        Some(step) => step,
        None => documents.compact(env, doc).and_then(|()| plan(env, documents))?,
    };
    let (is_last, has_root, of_segments) = (step.is_last(), step.has_root(), step.lacked_bytes);
    let change = step.encode(env, documents, doc, recipient.level)?;
    let lacked_bytes = match (is_last, has_root) {
        (true, _) => change.bytes.len() as u64,
        (false, true) => documents.catalog[doc].base.bytes,
        (false, false) => of_segments,
    };
    thin_out_segments(env, documents, doc, recipient, lacked_bytes).or(Some(change))
}

/// A delta for a copy that holds `level`, with no job and no preview. None if the base is damaged.
pub fn delta_at_once(env: &mut Env, documents: &mut Documents, doc: DocId, level: &Checkpoint) -> Option<NetChange> {
    let base = settled_copy(env, documents, doc)?;
    let (at, purged) = (documents.level(doc).clone(), documents.purge_level(doc).clone());
    let passes_write_off = !documents.progress.write_offs(level.index, at.index).is_empty();
    let since = if passes_write_off { Checkpoint::default() } else { level.clone() };
    let bytes = base.into_delta(&since.cut, &at.cut, &purged.cut, &Version::default()).into();
    Some(NetChange { since, at, purged, form: Form::Delta, bytes })
}

/// What a newcomer is sent of a damaged document, which must not hold it up. None if it is not damaged.
pub fn missing(documents: &Documents, doc: DocId) -> Option<NetChange> {
    let (meta, at, (since, purged, bytes)) =
        (&documents.catalog[doc], documents.level(doc).clone(), Default::default());
    let is_missing =
        meta.is_damaged() && documents.presence(doc) != Presence::Arriving && at.index >= meta.least_base();
    is_missing.then_some(NetChange { since, at, purged, form: Form::Missing, bytes })
}

/// For a neighbour that asks for a whole base. None if the document exists.
pub fn absent(documents: &Documents, doc: DocId) -> Option<NetChange> {
    let (at, purged) = (documents.level(doc).clone(), documents.purge_level(doc).clone());
    let bytes = (!documents.catalog[doc].exists()).then(|| Document::new().snapshot_fast())?.into();
    Some(NetChange { since: Checkpoint::default(), at, purged, form: Form::Absent, bytes })
}

/// A base that has only just come can go on as it is.
fn settled_image(env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<Vec<u8>> {
    let meta = &documents.catalog[doc];
    if meta.base.at > Index(0)
        && !meta.has_segments
        && meta.condition() != Condition::Incomplete
        && (meta.base.at, meta.base.purged) == (documents.level(doc).index, documents.purge_level(doc).index)
    {
        return documents.read_base(env, doc, |bytes| Some(bytes.into_owned()));
    }
    Some(settled_copy(env, documents, doc)?.into_snapshot_fast())
}

/// The document at its level. It is compacted on the way, unless writing a large base again would gain little.
fn settled_copy(env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<Document> {
    let meta = &documents.catalog[doc];
    if meta.condition() == Condition::Incomplete {
        return None;
    }
    if !(documents.is_large(doc, &env.thresholds) || env.keeps_journals)
        || meta.base.purged < documents.purge_level(doc).index
    {
        return documents.compact(env, doc).and_then(|()| documents.load_base(env, doc));
    }
    documents.copy_at(env, doc, &documents.level(doc).clone())
}
