//! Taking a base, a part of one, or a preview from a neighbour.

use super::chain::{Chain, StagedChains};
use super::net_change::{Form, NetChange};
use crate::change::{DocId, Index, highest_clock};
use crate::cleanup::compact;
use crate::documents::{BaseWriter, Compacted, Documents, Fetch, Keep, Segments, journal};
use crate::env::{DocEvent, Env};
use crate::ledger::Checkpoint;
use crate::reports::Reports;
use driftline_text::{Document, Edit, Segment, Span};
use std::sync::Arc;

/// A delta is applied to a base with all its markers. With this many times more than is usual, the whole base costs less.
const MOST_MARKERS_FOR_A_DELTA: u64 = 8;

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

/// Puts a neighbour's net change in place, unless the document is as new already.
pub fn install(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    chains: &mut StagedChains,
    doc: DocId,
    change: NetChange,
) -> Result<Installed, Unfit> {
    let is_preview = change.form.is_preview();
    let installed = match change.form {
        Form::Missing => do_without(env, documents, doc, &change.at).map(|()| Installed::Nothing)?,
        Form::Part(joint) => match chains.add(env, documents, doc, &change, joint).map_err(|()| Unfit)? {
            Some(chain) => install_chain(env, documents, reports, doc, chain, &change)?,
            None => return Ok(Installed::Nothing),
        },
        _ => install_document(env, documents, reports, doc, change)?,
    };
    if installed != Installed::Nothing && !is_preview {
        chains.forget(&mut env.store, doc);
    }
    Ok(installed)
}

fn install_document(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    doc: DocId,
    NetChange { since, at, purged, form, bytes }: NetChange,
) -> Result<Installed, Unfit> {
    let Some(purged_here) = purge_for(documents, doc, &at, &purged, form)? else { return Ok(Installed::Nothing) };
    let (base, extends) = (documents.catalog[doc].base, since.index > Index(0));
    let decoded = match form {
        Form::PreviewSegment => with_segment(env, documents, doc, &since, &at, &bytes)?,
        Form::Image | Form::PreviewImage => Document::from_snapshot(Arc::unwrap_or_clone(bytes)).ok(),
        _ if extends && purged_here.index > since.index => return Err(Unfit),
        _ if extends && base.purged > purged.index => {
            // It counts on markers that have gone here, and its sender may stay that far behind.
            env.counts.bump("delta for a base that was purged further");
            None
        }
        _ if extends && base.markers > MOST_MARKERS_FOR_A_DELTA * env.thresholds.many_markers.max(base.live_bytes) => {
            None
        }
        _ => {
            let old = documents.stored(env, doc).copy_at(&since, Keep::All).ok_or(Unfit)?;
            old.with_delta(&since.cut, &at.cut, &purged.cut, &bytes).ok()
        }
    };
    let Some(mut base) = decoded.filter(|base| base.clock() <= highest_clock(documents.progress.read())) else {
        return Err(ask_for_whole_base(documents, doc));
    };
    reports.losses.compare_across_write_offs(env, documents, doc, &base, at.index);
    if form.is_preview() {
        return install_preview(env, documents, doc, base, &at).map(|()| Installed::Newer);
    }
    documents.catalog[doc].fetch = Fetch::Difference;
    if purged_here.index > purged.index {
        base.purge(&purged_here.cut);
    }
    env.counts.bump(if extends { "base by net change" } else { "base by snapshot" });
    Ok(install_base(env, documents, reports, doc, base, &at, &purged_here))
}

/// The document as of `since`, with a thin segment that takes it to `at`. None if that is garbage.
///
/// It keeps the markers that this peer's journal names, and those that a shipmate may still take for text.
fn with_segment(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    since: &Checkpoint,
    at: &Checkpoint,
    bytes: &[u8],
) -> Result<Option<Document>, Unfit> {
    let Ok(segment) = Segment::from_bytes(bytes) else { return Ok(None) };
    if documents.catalog[doc].base.changed > since.index {
        return Err(Unfit);
    }
    let on_site = documents.progress.held_on_site();
    let (anchors, mut keep) = (segment.anchors(), documents.stored(env, doc).seen_at(on_site));
    keep.merge(&documents.stored(env, doc).seen_at(since.index));
    keep.merge(&journal::anchors_within(&mut env.store, doc, &at.cut));
    keep.merge(&anchors);
    let old = documents.stored(env, doc).copy_at(since, Keep::Also(&keep)).ok_or(Unfit)?;
    Ok(old.has_all(&anchors).then(|| old.with_segment(segment).ok()).flatten())
}

/// For a chain that has just been completed.
fn install_chain(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    doc: DocId,
    mut chain: Chain,
    NetChange { at, purged, form, .. }: &NetChange,
) -> Result<Installed, Unfit> {
    let fits = purge_for(documents, doc, at, purged, *form).and_then(|purged_here| {
        // What it extends must be just what was taken out of its segments, and must have left the journal.
        let mut is_ready = |documents: &mut Documents| {
            documents.level(doc).index <= chain.since.index
                && !documents.catalog[doc].is_damaged()
                && compact(env, documents, reports, doc).is_some()
        };
        if purged_here.is_none() || chain.root.is_some() || is_ready(documents) {
            Ok(purged_here.is_some())
        } else {
            Err(Unfit)
        }
    });
    if !matches!(fits, Ok(true)) {
        chain.discard(&mut env.store);
        return fits.map(|_| Installed::Nothing);
    }
    let Some(root) = chain.root.take() else {
        let (mut between, mut more) = (Vec::new(), Segments::default());
        journal::for_each(&mut env.store, doc, |span| chain.since.cut.covers(span), |change| between.push(change));
        if !between.is_empty() {
            more.push_new(&mut env.store, Compacted::of(&between, chain.since.index), Some(chain.since));
        }
        more.append(chain.segments);
        env.counts.bump("base extended by segments");
        let extend = |env: &mut Env, documents: &mut Documents| BaseWriter::new(env, documents, doc).extend(more, at);
        return Ok(replace(env, documents, reports, doc, at, None, extend));
    };
    let mut segments = chain.segments;
    if !documents.progress.write_offs(documents.shown(doc).index, at.index).is_empty()
        && let Ok(whole) = segments.whole(&mut env.store, root.clone())
    {
        reports.losses.compare_across_write_offs(env, documents, doc, &whole, at.index);
    }
    env.counts.bump("base by a chain of parts");
    documents.catalog[doc].fetch = Fetch::Difference;
    documents.progress.keep_cut(&mut env.store, purged);
    Ok(replace(env, documents, reports, doc, at, None, |env, documents| {
        BaseWriter::new(env, documents, doc).replace_with_segments(root, segments, at, purged.index)
    }))
}

/// Makes `base`, which holds checkpoint `at` and has lost the markers of `purged`, the document's own.
pub fn install_base(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    doc: DocId,
    base: Document,
    at: &Checkpoint,
    purged: &Checkpoint,
) -> Installed {
    documents.progress.keep_cut(&mut env.store, purged);
    let write = |env: &mut Env, documents: &mut Documents| {
        BaseWriter::new(env, documents, doc).replace(&base, at, purged.index)
    };
    replace(env, documents, reports, doc, at, Some(&base), write)
}

/// All that goes with having `write` take the document's base to checkpoint `at`. `base` spares loading it.
fn replace(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    doc: DocId,
    at: &Checkpoint,
    base: Option<&Document>,
    write: impl FnOnce(&mut Env, &mut Documents),
) -> Installed {
    env.effects.raise(DocEvent::Base(doc, documents.shown(doc).clone()));
    documents.progress.keep_cut(&mut env.store, at);
    reports.keep_survivors(&mut env.store, documents, doc, |span| at.cut.covers(span));
    let installed = if documents.catalog[doc].is_damaged() { Installed::Repaired } else { Installed::Newer };
    write(env, documents);
    documents.previews.remove_up_to(&mut env.store, doc, documents.catalog[doc].base.at);
    if documents.previews.get(doc).is_none() {
        documents.show_base(env, doc, base.filter(|_| documents.views.get(doc).is_some()).cloned());
    }
    installed
}

fn install_preview(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    text: Document,
    at: &Checkpoint,
) -> Result<(), Unfit> {
    // What a user has seen must not vanish. Besides, a hidden change that dies has lost its place.
    if would_hide_more(env, documents, doc, &text, at) {
        env.counts.bump("preview refused");
        return Err(ask_for_whole_base(documents, doc));
    }
    env.effects.raise(DocEvent::Base(doc, documents.shown(doc).clone()));
    documents.catalog.create(&mut env.store, doc);
    documents.previews.save(&mut env.store, doc, &text, at, documents.level(doc).clone());
    env.counts.bump("preview");
    documents.show_base(env, doc, Some(text));
    documents.previews.tell_if_hiding(&mut env.effects, doc);
    Ok(())
}

/// Whether a preview lacks the anchor of a journalled change that is shown now. The journal's summaries cannot tell, since
/// they leave out text that came and went, and its anchors with it.
fn would_hide_more(env: &mut Env, documents: &Documents, doc: DocId, text: &Document, at: &Checkpoint) -> bool {
    let is_on_top = |ids: Span| documents.have().covers(ids) && !at.cut.covers(ids);
    let lacks_anchor = |edit: &Edit| match *edit {
        Edit::Insert { anchor: Some(anchor), .. } => !is_on_top(anchor.into()) && text.position_of(anchor).is_none(),
        _ => false,
    };
    let mut hides = false;
    if documents.catalog[doc].journal.goes_beyond(|tip| at.cut.contains(tip)) {
        let is_shown = |ids| is_on_top(ids) && !documents.previews.hides(doc, ids);
        journal::for_each(&mut env.store, doc, is_shown, |change| hides |= change.edits.iter().any(lacks_anchor));
    }
    hides
}

/// Takes a document to be at this checkpoint, and as damaged here as it is on the neighbour that could not send it.
fn do_without(env: &mut Env, documents: &mut Documents, doc: DocId, at: &Checkpoint) -> Result<(), Unfit> {
    if at.index > documents.progress.newest().index || documents.progress.held().index > Index(0) {
        return Err(Unfit);
    }
    if at.index > documents.level(doc).index {
        env.counts.bump("joined without a document");
        env.effects.raise(DocEvent::Base(doc, documents.shown(doc).clone()));
        env.effects.raise(DocEvent::Retracted);
        documents.progress.keep_cut(&mut env.store, at);
        let least = documents.catalog[doc].least_base().max(at.index);
        documents.catalog[doc].base.at = at.index;
        documents.catalog.mark_incomplete(&mut env.store, doc, least);
        documents.previews.remove_up_to(&mut env.store, doc, at.index);
        documents.rebuild_view(env, doc);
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
    if form.is_preview() && at.index <= documents.ground(doc).index {
        return Ok(None);
    } else if !form.is_preview() && at.index <= level && !meta.is_damaged() {
        documents.catalog[doc].fetch = Fetch::Difference;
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

fn ask_for_whole_base(documents: &mut Documents, doc: DocId) -> Unfit {
    documents.catalog[doc].fetch = Fetch::WholeBase;
    Unfit
}
