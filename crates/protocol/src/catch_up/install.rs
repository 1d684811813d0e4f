//! Taking a base or a preview from a neighbour. A large one is decoded as a job, so it takes two steps.

use super::net_change::{Form, NetChange};
use super::segments::{self, Checked};
use crate::change::{DocId, Index, highest_clock};
use crate::chronicle::{Gauge, Work};
use crate::documents::{
    Documents, Fetch, Staged, ThinCopy, Ticket, begin_widening, do_without_base, drop_written_off, erase_if_unwritten,
    lend_segments, preview, put_base, put_preview, put_segments,
};
use crate::env::Env;
use crate::job::Pending;
use crate::ledger::Checkpoint;
use driftline_text::{Document, with_markers_of};
use std::sync::Arc;

/// A neighbour has counted on something that this peer does not have, or no longer has.
#[derive(Debug)]
pub struct Unfit;

/// What a net change did to its document.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Installed {
    /// It was as new already.
    Nothing,
    /// It has a newer base, or a preview.
    Newer,
    /// It was damaged, and is sound again. Cleanup has passed it by meanwhile.
    Repaired,
}

/// A net change that is being decoded.
pub struct Installing {
    doc: DocId,
    since: Checkpoint,
    at: Checkpoint,
    purged: Checkpoint,
    form: Form,
    contents: Contents,
    /// History gets both copies, and must not fall far behind.
    history: Option<Gauge>,
    /// For the markers of older segments that a step names.
    widening: Option<Ticket>,
}

enum Contents {
    Snapshot(Pending<Option<Document>>),
    /// A step, and the summaries of its segments.
    Segments(Arc<Vec<u8>>, Pending<Option<Checked>>),
}

impl Installing {
    /// Whether the driver has the memory for it. That is two to four times the document's text, beside the bytes that have come.
    pub fn fits_in_memory(env: &mut Env, documents: &Documents, doc: DocId, change: &NetChange) -> bool {
        let bytes = match change.form {
            Form::Delta | Form::PreviewDelta => {
                documents.catalog[doc].base.live_bytes
                    + Document::unpacked_bytes(&change.bytes).min(env.thresholds.limits.unpacked_delta_bytes)
            }
            Form::Image | Form::PreviewImage => change.bytes.len() as u64,
            Form::Segments | Form::Missing | Form::Remnant | Form::Absent => 0,
        };
        env.chronicler.admits(Work::Install, 2 * bytes, 4 * bytes)
    }

    /// None if there is nothing more to do.
    pub fn begin(
        env: &mut Env,
        documents: &mut Documents,
        doc: DocId,
        NetChange { since, at, purged, form, bytes }: NetChange,
    ) -> Result<Option<Installing>, Unfit> {
        if form == Form::Missing {
            return do_without(env, documents, doc, &at).map(|()| None);
        }
        let Some(purged_here) = purge_for(documents, doc, &at, &purged, form)? else { return Ok(None) };
        let (meta, history) = (&documents.catalog[doc], env.chronicler.gauge());
        let old = match form {
            Form::Segments => {
                // A marker takes about a byte. The summaries of a base that it extends cost as much as a few times its text.
                let (step, extends) = (bytes.clone(), since.index > Index(0));
                let markers = bytes.len() as u64 + if extends { 4 * meta.base.live_bytes } else { 0 };
                let most_bytes = env.thresholds.limits.unpacked_delta_bytes;
                let summaries = if markers > env.thresholds.many_markers / 4 {
                    env.counts.bump("segments decoded as a job");
                    let loan = lend_segments(env, documents, doc, &at.cut, extends);
                    env.effects.queue_job(markers, move || segments::check(&step, most_bytes, Some(loan)))
                } else {
                    Pending::done(segments::check(&step, most_bytes, None))
                };
                let contents = Contents::Segments(bytes, summaries);
                return Ok(Some(Installing { doc, since, at, purged, form, contents, history, widening: None }));
            }
            Form::Image | Form::PreviewImage | Form::Missing | Form::Remnant | Form::Absent => None,
            _ if since.index > Index(0) && purged_here.index > since.index.max(purged.index) => return Err(Unfit),
            _ if since.index > Index(0) && meta.has_segments && meta.base.markers > env.thresholds.many_markers => {
                // A delta goes by position among all the markers. Its sender has few of them left, or it would send segments.
                env.counts.bump("delta for a base that has segments");
                return Err(ask_for_whole_base(documents, doc));
            }
            _ if since.index > Index(0) && meta.base.purged > purged.index => {
                // It counts on markers that have gone here, and its sender may stay that far behind.
                env.counts.bump("delta for a base that was purged further");
                return Err(ask_for_whole_base(documents, doc));
            }
            Form::Delta | Form::PreviewDelta => Some(documents.copy_at(env, doc, &since).ok_or(Unfit)?),
        };
        // A marker takes about a byte of a delta, and four of an image.
        let markers = old.as_ref().map_or(bytes.len() as u64 / 4, |old| old.markers() + bytes.len() as u64);
        let [from, to, stable] = [&since, &at, &purged].map(|checkpoint| checkpoint.cut.clone());
        let decode = move || match old {
            Some(old) => old.with_delta(&from, &to, &stable, &bytes).ok(),
            None => Document::from_snapshot(Arc::unwrap_or_clone(bytes)).ok(),
        };
        let decoded = if markers > env.thresholds.many_markers {
            documents.shed_views(env);
            env.effects.queue_job(markers, decode)
        } else {
            Pending::done(decode())
        };
        Ok(Some(Installing {
            doc,
            since,
            at,
            purged,
            form,
            contents: Contents::Snapshot(decoded),
            history,
            widening: None,
        }))
    }

    /// Call it before each [`Installing::is_decoded`] that [`Installing::finish`] may follow.
    pub fn ask_for_markers(&mut self, documents: &mut Documents) {
        if let Contents::Segments(_, job) = &mut self.contents
            && job.is_done()
        {
            let mut checked = std::mem::replace(job, Pending::done(None)).result();
            let lacked = checked.as_mut().map(|it| std::mem::take(&mut it.lacked)).filter(|it| !it.is_empty());
            lacked.into_iter().for_each(|it| self.widening = Some(begin_widening(documents, self.doc, None, it)));
            *job = Pending::done(checked);
        }
    }

    /// Whether [`Installing::finish`] would not have to wait, and history has room for it.
    pub fn is_decoded(&self) -> bool {
        let is_done = match &self.contents {
            Contents::Snapshot(decoded) => decoded.is_done(),
            Contents::Segments(_, summaries) => {
                summaries.is_done() && self.widening.as_ref().is_none_or(Ticket::is_done)
            }
        };
        is_done && !self.history.as_ref().is_some_and(|gauge| gauge().holds_up_installs())
    }

    /// None if the document has become as new meanwhile.
    pub fn finish(self, env: &mut Env, documents: &mut Documents) -> Result<Option<Decoded>, Unfit> {
        let Installing { doc, since, at, purged, form, contents, .. } = self;
        let Some(purged_here) = purge_for(documents, doc, &at, &purged, form)? else { return Ok(None) };
        let most_clock = highest_clock(documents.progress.read());
        let decoded = match contents {
            Contents::Snapshot(decoded) => decoded.result().map(|base| (ThinCopy::whole(base), None)),
            Contents::Segments(bytes, summaries) => {
                summaries.result().and_then(|it| decode_segments(env, documents, doc, (&since, &at), (&bytes, it)))
            }
        };
        let Some((base, staged)) = decoded.filter(|(base, it)| it.is_some() || base.document.clock() <= most_clock)
        else {
            return Err(ask_for_whole_base(documents, doc));
        };
        Ok(Some(Decoded { doc, base, staged, at, purged, form, since: since.index, purged_here }))
    }
}

/// The base that they make, with its segments unless it is to be one snapshot. None if they do not fit.
fn decode_segments(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    (since, at): (&Checkpoint, &Checkpoint),
    step: (&[u8], Checked),
) -> Option<(ThinCopy, Option<Staged>)> {
    let (meta, level) = (&documents.catalog[doc], documents.level(doc).clone());
    let passes_write_off = !documents.progress.write_offs(level.index, at.index).is_empty();
    let (extends, is_compared) = (since.index > Index(0), passes_write_off && meta.exists());
    if extends && (meta.is_damaged() || passes_write_off || at.index <= level.index) {
        return None;
    }
    let since = if extends && level.index > since.index { &level } else { since };
    let (mut staged, checksum) = segments::stage(env, documents, doc, (since, at.index), step)?;
    // What a write-off has cost is told from the markers of both copies.
    let base = if is_compared {
        staged.whole(&mut env.store).map(ThinCopy::whole)
    } else {
        staged.thin(&mut env.store, &at.cut)
    };
    match base.filter(|base| !extends || base.document.checksum() == checksum) {
        Some(base) if !is_compared => Some((base, Some(staged))),
        base => {
            env.counts.bump(if base.is_some() { "segments joined on arrival" } else { "segments did not fit" });
            staged.discard(&mut env.store);
            base.map(|base| (base, None))
        }
    }
}

/// A neighbour's copy that fits, and is about to take the place of this peer's.
pub struct Decoded {
    /// Of this document.
    pub doc: DocId,
    /// As it was sent. It lacks markers only if it has segments, and passes no write-off.
    pub base: ThinCopy,
    staged: Option<Staged>,
    /// The checkpoint that it holds.
    pub at: Checkpoint,
    /// The one whose markers it has lost.
    pub purged: Checkpoint,
    /// In which it came.
    pub form: Form,
    since: Index,
    purged_here: Checkpoint,
}

impl Decoded {
    /// Puts it in place.
    pub fn install(self, env: &mut Env, documents: &mut Documents) -> Result<Installed, Unfit> {
        let Decoded { doc, base, staged, at, purged, form, since, purged_here } = self;
        if let Some(staged) = staged {
            documents.ask_for(doc, Fetch::Difference);
            env.counts.bump(if since > Index(0) { "base extended by segments" } else { "base by root and segments" });
            let installed = outcome_of_a_base(documents, doc);
            put_segments(env, documents, doc, (staged, base), &at, (since == Index(0)).then_some(&purged));
            return Ok(installed);
        }
        let mut base = base.document;
        if form.is_preview() {
            return match form {
                _ if at.index == documents.shown(doc).index => Ok(add_markers(env, documents, doc, &base, &at)),
                Form::PreviewImage => {
                    let text = with_own_markers(env, documents, doc, base, &at);
                    install_preview(env, documents, doc, text, since, &at).map(|()| Installed::Newer)
                }
                _ => install_preview(env, documents, doc, base, since, &at).map(|()| Installed::Newer),
            };
        }
        documents.ask_for(doc, Fetch::Difference);
        // Segments that were joined may have kept stable markers.
        if purged_here.index > purged.index || form == Form::Segments {
            base.purge(&purged_here.cut);
        }
        env.counts.bump(if since > Index(0) { "base by net change" } else { "base by snapshot" });
        let installed = install_base(env, documents, doc, base, &at, &purged_here);
        if form == Form::Absent && documents.catalog[doc].journal.is_empty() && !documents.stranded.contains(doc) {
            // The empty base would keep it, on this peer and on all that fetch from here.
            drop_written_off(env, documents, doc, at.index);
            erase_if_unwritten(env, documents, doc);
        }
        Ok(installed)
    }
}

/// Makes `base`, which holds checkpoint `at` and has lost the markers of `purged`, the document's own.
pub fn install_base(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    base: Document,
    at: &Checkpoint,
    purged: &Checkpoint,
) -> Installed {
    let installed = outcome_of_a_base(documents, doc);
    put_base(env, documents, doc, base, at, purged);
    installed
}

fn outcome_of_a_base(documents: &Documents, doc: DocId) -> Installed {
    if documents.catalog[doc].is_damaged() { Installed::Repaired } else { Installed::Newer }
}

/// A shipmate's preview was made for that laptop, and may lack markers that the changes here are anchored at.
fn with_own_markers(env: &mut Env, documents: &mut Documents, doc: DocId, text: Document, at: &Checkpoint) -> Document {
    let missing = preview::missing_anchors(&mut env.store, doc, &text, at);
    let own = (!missing.is_empty()).then(|| documents.fleet_copy(env, doc)).flatten();
    own.and_then(|own| with_markers_of(&text, &own, &missing, &at.cut)).unwrap_or(text)
}

/// Takes from a shipmate's preview of the same checkpoint the markers that hidden changes wait for.
fn add_markers(env: &mut Env, documents: &mut Documents, doc: DocId, theirs: &Document, at: &Checkpoint) -> Installed {
    let own = preview::load(&mut env.store, doc);
    let missing = preview::missing_anchors(&mut env.store, doc, &own, at);
    let has_more = |text: &Document| missing.spans().any(|ids| text.position_of(ids.start).is_some());
    let Some(text) = with_markers_of(&own, theirs, &missing, &at.cut).filter(has_more) else {
        return Installed::Nothing;
    };
    env.counts.bump("markers from a shipmate's preview");
    put_preview(env, documents, doc, text, Index(0), at);
    Installed::Newer
}

fn install_preview(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    text: Document,
    since: Index,
    at: &Checkpoint,
) -> Result<(), Unfit> {
    if documents.catalog[doc].journal.bytes > env.thresholds.long_journal_bytes && documents.previews.get(doc).is_none()
    {
        // A preview's view has every marker that the journal makes.
        env.counts.bump("preview refused for a long journal");
        return Err(refuse_preview(documents, doc));
    }
    // What a user has seen must not vanish. Besides, a hidden change that dies has lost its place.
    if documents.catalog[doc].journal.goes_beyond(|tip| at.cut.contains(tip)) {
        let hidden = preview::apply_journal(&mut env.store, doc, &mut text.clone(), at);
        if !documents.previews.get(doc).map_or(hidden.is_empty(), |earlier| earlier.hidden.includes(&hidden)) {
            env.counts.bump("preview refused");
            return Err(refuse_preview(documents, doc));
        }
    }
    env.counts.bump("preview");
    put_preview(env, documents, doc, text, since, at);
    Ok(())
}

/// Only a newcomer goes on without a base that its neighbour cannot send.
fn do_without(env: &mut Env, documents: &mut Documents, doc: DocId, at: &Checkpoint) -> Result<(), Unfit> {
    if at.index > documents.progress.newest().index || documents.progress.held().index > Index(0) {
        return Err(Unfit);
    }
    if at.index > documents.level(doc).index {
        env.counts.bump("joined without a document");
        do_without_base(env, documents, doc, at);
    }
    Ok(())
}

/// How far a copy at checkpoint `at`, which its sender has `purged`, is to be purged here. None if it would bring nothing.
fn purge_for(
    documents: &mut Documents,
    doc: DocId,
    at: &Checkpoint,
    purged: &Checkpoint,
    form: Form,
) -> Result<Option<Checkpoint>, Unfit> {
    let (meta, level) = (&documents.catalog[doc], documents.level(doc).index);
    let is_a_replacement = matches!(meta.fetch, Fetch::Replacement(_)) && at.index == level;
    let hides = documents.previews.get(doc).is_some_and(|it| it.at.index == at.index && !it.hidden.is_empty());
    if form.is_preview() && at.index <= documents.shown(doc).index && !(hides && form == Form::PreviewImage) {
        return Ok(None);
    } else if !form.is_preview() && at.index <= level && !meta.is_damaged() && !is_a_replacement {
        documents.ask_for(doc, Fetch::Difference);
        return Ok(None);
    }
    if at.index < meta.least_base() || at.index > documents.progress.newest().index || purged.index > at.index {
        return Err(Unfit);
    }
    if documents.stability.is_deferred() && purged.index > documents.stability.stable() {
        // Its sender has yet to say how far it has purged, so changes here may still name those markers.
        return Err(Unfit);
    }
    let own = documents.purge_level(doc);
    Ok(Some(if own.index > purged.index && at.index >= level { own } else { purged }.clone()))
}

/// If asking for no preview has not helped, the next request is for the whole base.
fn refuse_preview(documents: &mut Documents, doc: DocId) -> Unfit {
    let is_first = documents.catalog[doc].fetch == Fetch::Difference;
    documents.ask_for(doc, if is_first { Fetch::NoPreview } else { Fetch::WholeBase });
    Unfit
}

fn ask_for_whole_base(documents: &mut Documents, doc: DocId) -> Unfit {
    documents.ask_for(doc, Fetch::WholeBase);
    Unfit
}
