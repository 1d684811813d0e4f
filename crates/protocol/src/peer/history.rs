//! The peer's part in the documents' history, which its driver keeps.

use super::replica::Replica;
use super::{Inspector, Peer, filing};
use crate::api::{Rejection, Reply, Revision};
use crate::change::{DocId, MAX_NAME_BYTES};
use crate::chronicle::{Held, Note, Shown, Sink};
use crate::clients::edit::Draft;
use crate::clients::restore;
use crate::clients::retry::Attempt;
use crate::documents::{level_of_visible, shown_now, tips_of_visible};
use crate::erasures::{self, Eraser};
use crate::names::TrashContents;
use crate::seals::{Editor, Intent};
use driftline_text::Splice;
use std::sync::Arc;

/// Has `peer`, which was just opened, tell `sink` what a history needs. It may call that at any time, even before a commit.
pub fn keep_history(peer: &mut Peer, sink: Box<dyn Sink>) {
    let (env, Replica { documents, names, eraser, trash_as_told, .. }) = (&mut peer.env, &mut peer.replica);
    names.refresh(env, documents);
    (*eraser, *trash_as_told) = (Eraser::default(), TrashContents::default());
    trash_as_told.update(documents, names);
    let catalog = &documents.catalog;
    let held = |doc: DocId| Held {
        doc: catalog[doc].identity.text(),
        level: level_of_visible(documents, doc),
        tips: tips_of_visible(documents, doc),
        is_trashed: trash_as_told.has(doc),
    };
    env.chronicler.attach(sink);
    let (docs, may_be_old) = (catalog.ordinary_docs().map(held).collect(), env.disk_age.may_be_old());
    env.chronicler.tell(Note::Opened { docs, may_be_old });
    for (doc, meta) in catalog.iter().filter(|&(doc, meta)| !meta.exists() && catalog.has_number(doc)) {
        if !documents.is_selected(doc) {
            env.chronicler.tell(Note::Dropped(meta.identity.text()));
        }
    }
    advance(peer);
}

/// The newest part of a document's history, which is still in the store.
pub struct Recent {
    /// It ends with the text that a read would give.
    pub shown: Shown,
    /// Of that text.
    pub revision: Revision,
}

impl Recent {
    /// It reads the document from the store. With `for_patches`, an edit can then name the revision as its base.
    pub fn of(Inspector(peer, lookup): &mut Inspector, name: &str, for_patches: bool) -> Result<Recent, Rejection> {
        let doc = lookup.readable(peer, name)?;
        let (env, documents) = (&mut peer.env, &mut peer.replica.documents);
        let shown = shown_now(env, documents, doc).ok_or(Rejection::Damaged)?;
        if for_patches {
            documents.view_to_read(env, doc)?;
        }
        Ok(Recent { shown, revision: documents.catalog[doc].revision })
    }

    /// What the notes call the document of this name.
    pub fn identity_of(Inspector(peer, lookup): &mut Inspector, name: &str) -> Result<Arc<str>, Rejection> {
        let doc = lookup.readable(peer, name)?;
        Ok(peer.replica.documents.identity(doc).text())
    }
}

/// One that is too large for an edit is saved as several in one commit, of which the last has the client's id.
pub(super) fn restore(
    peer: &mut Peer,
    name: &str,
    attempt: Attempt,
    base: Revision,
    patches: Vec<Splice>,
) -> Result<Reply, Rejection> {
    (1..=MAX_NAME_BYTES).contains(&attempt.id.len()).then_some(()).ok_or(Rejection::BadId)?;
    let doc = peer.editable(name, &attempt.id, None)?;
    let (env, Replica { documents, reports, .. }) = (&mut peer.env, &mut peer.replica);
    let is_first_try = reports.first_try(env, documents, doc, &attempt.id, || None).is_none()
        && documents.catalog[doc].is_of_this_run(base)
        && attempt.run.is_none_or(|run| run == reports.run.id);
    if !is_first_try {
        return peer.save(name, attempt, Draft::Patches(Some(base), patches), Intent::Restoring);
    }
    let (mut base, mut edits) = restore::edits(env, documents, doc, base, patches)?;
    let last = edits.pop().unwrap_or_default();
    env.chronicler.restoring = Some(doc);
    let earlier = edits.into_iter().try_for_each(|patches| {
        let attempt = Attempt { id: format!("restore-{:016x}", base.0), run: None };
        peer.save(name, attempt, Draft::Patches(Some(base), patches), Intent::Restoring)?;
        base = peer.replica.documents.catalog[doc].revision;
        Ok(())
    });
    let answer = earlier.and_then(|()| peer.save(name, attempt, Draft::Patches(Some(base), last), Intent::Restoring));
    peer.env.chronicler.restoring = None;
    answer
}

pub(super) fn erase(peer: &mut Peer, name: &str) -> Result<Reply, Rejection> {
    filing::require_standing(peer, true)?;
    let doc = peer.readable(name)?;
    let Replica { documents, recovery, names, .. } = &mut peer.replica;
    erasures::order(&mut peer.env, documents, recovery, names, doc).map(|()| Reply::Done)
}

/// In each poll.
pub(super) fn advance(peer: &mut Peer) {
    let may_write = !super::may_only_read(peer);
    let (env, Replica { documents, names, recovery, reports, rescuer, seals, eraser, trash_as_told, .. }) =
        (&mut peer.env, &mut peer.replica);
    if let Some(ledger) = peer.council.ledger() {
        env.chronicler.note_age(ledger.age().since(Default::default()));
        eraser.advance(env, documents, names, seals, ledger);
        if documents.me().is_some_and(|me| ledger.roster().is_member(me)) && may_write {
            eraser.traces.advance(&mut Editor { env, documents, recovery }, seals, reports, rescuer);
        }
    }
    if env.chronicler.is_attached() {
        names.refresh(env, documents);
        let filed = trash_as_told.update(documents, names);
        if !filed.is_empty() {
            let filed = filed.into_iter().map(|doc| (documents.identity(doc).text(), trash_as_told.has(doc)));
            env.chronicler.tell(Note::Filed(filed.collect()));
        }
    }
}
