//! What a [write-off](crate::ledger::WriteOff) means for the documents.
//!
//! Its checkpoint has the old cut, but holding those ids no longer means holding the checkpoint: each document is as
//! the peer that proposed it had it. So every other peer takes every base whole, as after a long absence, and holds the
//! checkpoint only when a neighbour says so. Whoever turns out to have had more gets that text as a report, and puts it back.

use super::{Homecoming, piece_together};
use crate::api::{Lost, Retained};
use crate::catch_up::{Installed, Remnant, install_base};
use crate::change::{Change, DocId, Index};
use crate::documents::{Condition, Documents, Metadata, drop_written_off, erase_if_unwritten, journal};
use crate::env::{DocEvent, Env};
use crate::identity::PeerId;
use crate::ledger::{Checkpoint, EpochKind, Extent, Ledger};
use crate::reports::Reports;
use driftline_text::{Document, Edit};

/// Of a write-off that this peer would propose now. It goes through every document.
pub fn extent(documents: &Documents) -> Extent {
    let held = documents.progress.held().index;
    if documents.previews.iter().next().is_some() {
        Extent::Unknown
    } else if !documents.holding.has_all()
        || documents.catalog.has_damage()
        || documents.catalog.docs().any(|doc| documents.level(doc).index > held)
    {
        Extent::Part
    } else {
        Extent::All
    }
}

/// For the peer that proposed the write-off which made `checkpoint`: takes whatever it has of a document to be all of that
/// checkpoint, which every neighbour then lacks. Also returns what that is, for the checker.
pub fn keep_as_it_is(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    doc: DocId,
    remnant: Option<Remnant>,
    checkpoint: &Checkpoint,
) -> (Installed, Retained) {
    let was_preview = documents.previews.get(doc).is_some();
    if let Some(remnant) = remnant.filter(|_| documents.catalog[doc].is_damaged() && !was_preview) {
        return piece_together(env, documents, reports, doc, remnant, checkpoint);
    }
    let kept = Retained {
        checkpoint: documents.shown(doc).index,
        ids: documents.shown_ids(doc),
        was_preview,
        was_purged_further: false,
        was_bare_root: false,
    };
    // A stranded change may have been issued again, and cut, on disks that are gone.
    if let Some(copy) = documents.stranded.contains(doc).then(|| documents.fleet_copy(env, doc)).flatten() {
        reports.losses.compare_across_write_offs(env, documents, doc, &copy, checkpoint.index);
    }
    let installed = make_preview_the_base(env, documents, reports, doc, checkpoint);
    env.effects.raise(DocEvent::Base(doc, documents.shown(doc).clone()));
    (installed.unwrap_or(Installed::Nothing), kept)
}

/// If there is one. Its markers will never come, so the changes that need them can never be placed.
fn make_preview_the_base(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    doc: DocId,
    at: &Checkpoint,
) -> Option<Installed> {
    documents.previews.get(doc)?;
    // All that was outside the cut has been withdrawn.
    let (copy, mut text) = (documents.fleet_copy(env, doc)?, String::new());
    let note = |change: Change| text.extend(change.edits.iter().filter_map(inserted));
    journal::for_each(&mut env.store, doc, |span| documents.previews.hides(doc, span), note);
    reports.losses.report_written_off(env, documents.identity(doc), text);
    reports.losses.note_doubt(&mut env.store, doc, &documents.previews.get(doc)?.hidden);
    Some(install_base(env, documents, doc, copy.into_whole(), at, &Checkpoint::default()))
}

/// For any other peer, on coming to hold `checkpoint`: a document for which no base came was written off altogether.
pub fn drop_documents(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    homecoming: &mut Homecoming,
    checkpoint: Index,
) {
    let passed = documents.progress.write_offs(documents.progress.held().index, checkpoint);
    let Some(index) = passed.last().map(|write_off| write_off.index) else { return };
    report_if_dropped(env, documents, reports, documents.progress.held().index, checkpoint);
    let got_no_base = |meta: &Metadata| meta.condition() == Condition::Sound && meta.base.at < index;
    for doc in Vec::from_iter(documents.catalog.docs_where(got_no_base)) {
        reports.losses.compare_across_write_offs(env, documents, doc, &Document::new(), checkpoint);
        homecoming.compare(env, documents, doc, &Document::new(), checkpoint, Index(0));
        drop_written_off(env, documents, doc, index);
        if !documents.stranded.contains(doc) {
            erase_if_unwritten(env, documents, doc);
        }
    }
}

/// A retired or revoked peer gets no base to compare with, so on reading `ledger` it reports all that may have been given up.
pub fn report_if_expelled(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    ledger: &Ledger,
    me: PeerId,
) {
    if !ledger.roster().get(me).is_some_and(|me| me.standing.is_final()) {
        return;
    }
    let read = documents.progress.read();
    let mut heeded = ledger.history().iter().take_while(|epoch| epoch.index <= read);
    let knew = heeded.any(|it| matches!(it.event, EpochKind::Retired | EpochKind::Revoked) && it.peers.contains(&me));
    // Until it knew, it was waiting for a base.
    let reported = if knew { read } else { Index(0) };
    report_if_dropped(env, documents, reports, reported.max(documents.progress.held().index), ledger.newest().index);
    for doc in Vec::from_iter(documents.catalog.docs()) {
        reports.losses.compare_between(env, documents, doc, &Document::new(), reported, ledger.newest().index);
    }
}

/// Its own edits that were written off may have been in a folder that it has dropped since, and so cannot compare.
fn report_if_dropped(env: &mut Env, documents: &Documents, reports: &mut Reports, after: Index, at: Index) {
    let passed = documents.progress.write_offs(after, at);
    let has_own = passed.iter().any(|it| it.ids.spans().any(|ids| documents.is_ours(ids)));
    if has_own && !documents.holding.selection().is_all() {
        reports.losses.report(env, None, Lost::Unknown);
    }
}

fn inserted(edit: &Edit) -> Option<&str> {
    if let Edit::Insert { text, .. } = edit { Some(text) } else { None }
}
