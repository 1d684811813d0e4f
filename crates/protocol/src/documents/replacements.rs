//! What each [`Transition`] does to the store and to memory.
//!
//! Most are whole here. Those that make an old copy need [`recovery`](crate::recovery) to work that out, so it calls
//! [`replace_visible`] itself, and takes the steps of [`Replacing`].

use super::base::delete_segments;
use super::catalog::{BaseInfo, DOCUMENT_SLOTS, Fetch};
use super::journal::{self, Journal};
use super::replace::{Replacing, replace_visible};
use super::segmenting::Staged;
use super::segmenting::replace_with_segments;
use super::segments::ThinCopy;
use super::state::Documents;
use super::stranded::Provenance;
use super::transition::Transition;
use crate::change::{Change, DocId, Index};
use crate::env::{DocEvent, EditEvent, Env};
use crate::ledger::Checkpoint;
use crate::store::{Kind, Store};
use driftline_text::{Document, Version};

impl Replacing<'_> {
    /// Makes the document exist, if its old copy will be the first that is stored of it.
    pub fn create(&mut self, store: &mut Store) {
        let doc = self.doc();
        self.parts.catalog.create(store, doc);
    }

    /// Takes dead changes out of the journal. [`Documents::finish_withdrawing`] follows the last document's.
    pub fn withdraw(&mut self, store: &mut Store, ids: &Version) {
        let doc = self.doc();
        self.strike(store, doc, ids);
        self.parts.streams.abandon(ids);
    }

    /// That of the present old copy, which counts as gone until [`Replacing::keep_old_copy`].
    pub fn take_provenance(&mut self) -> Provenance {
        let doc = self.doc();
        self.parts.stranded.take_provenance(doc)
    }

    /// Notes which other edits an old copy holds, if it is made from the fleet's copy as that is now.
    pub fn note_ground(&mut self, store: &mut Store, provenance: &mut Provenance) {
        let doc = self.doc();
        let (level, mut others) = (self.shown(doc).clone(), journal::spans(store, doc));
        others.retain(|&ids| self.have().covers(ids) && !self.previews.hides(doc, ids));
        (provenance.others, provenance.level) = (Version::from(others).without(&level.cut), level.index);
        self.parts.progress.keep_cut_of_old_copy(store, &level);
    }

    /// Replaces the stranded changes and the old copy. `copy` holds all of `changes`.
    pub fn keep_old_copy(&mut self, env: &mut Env, copy: &Document, changes: &[Change], provenance: Provenance) {
        let doc = self.doc();
        self.parts.stranded.save(env, doc, copy, changes, provenance);
    }
}

/// Makes `base`, which holds checkpoint `at` and has lost the markers of `purged`, the document's own.
pub fn put_base(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    base: Document,
    at: &Checkpoint,
    purged: &Checkpoint,
) {
    env.effects.raise(DocEvent::Base(doc, documents.shown(doc).clone()));
    documents.parts.progress.keep_cut(&mut env.store, at);
    documents.parts.progress.keep_cut(&mut env.store, purged);
    replace_visible(env, documents, doc, Transition::NewBase(at.index), |env, it| {
        it.replace_base(env, doc, &base, at, purged.index);
        it.parts.previews.remove_up_to(&mut env.store, doc, at.index);
        it.at_hand = (!it.visible(doc).covers_the_base()).then(|| ThinCopy::whole(base));
    });
    documents.parts.stranded.disturb(doc);
}

/// The same for a base that has segments, of which `thin` is a copy. Without `purged`, it has lost no more markers.
pub fn put_segments(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    (staged, thin): (Staged, ThinCopy),
    at: &Checkpoint,
    purged: Option<&Checkpoint>,
) {
    env.effects.raise(DocEvent::Base(doc, documents.shown(doc).clone()));
    [at].into_iter().chain(purged).for_each(|it| documents.parts.progress.keep_cut(&mut env.store, it));
    let purged = purged.map_or(documents.catalog[doc].base.purged, |purged| purged.index);
    replace_visible(env, documents, doc, Transition::NewBase(at.index), |env, it| {
        replace_with_segments(env, it, staged, &thin, at, purged);
        it.parts.previews.remove_up_to(&mut env.store, doc, at.index);
        it.at_hand = (!it.visible(doc).covers_the_base()).then_some(thin);
    });
    documents.parts.stranded.disturb(doc);
}

/// Makes `text` the document's preview of checkpoint `at`. Base and journal are known to hold checkpoint `since`.
pub fn put_preview(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    text: Document,
    since: Index,
    at: &Checkpoint,
) {
    env.effects.raise(DocEvent::Base(doc, documents.shown(doc).clone()));
    documents.parts.catalog.create(&mut env.store, doc);
    replace_visible(env, documents, doc, Transition::NewPreview(at.index), |env, it| {
        it.parts.previews.save(&mut env.store, doc, &text, at, since);
        it.at_hand = (!it.shows_old_copy(doc)).then(|| ThinCopy::whole(text));
    });
    documents.parts.stranded.disturb(doc);
    documents.parts.previews.tell_if_hiding(&mut env.effects, doc);
}

/// Takes a document to be at this checkpoint, and as damaged here as it is on the neighbour that could not send it.
pub fn do_without_base(env: &mut Env, documents: &mut Documents, doc: DocId, at: &Checkpoint) {
    env.effects.raise(DocEvent::Base(doc, documents.shown(doc).clone()));
    env.effects.raise(DocEvent::Retracted);
    replace_visible(env, documents, doc, Transition::DoWithoutBase, |env, it| {
        let parts = &mut it.parts;
        parts.progress.keep_cut(&mut env.store, at);
        let least = parts.catalog[doc].least_base().max(at.index);
        let base = &mut parts.catalog[doc].base;
        (base.left_at, base.at) = (base.left_at.or(Some(base.at)), at.index);
        parts.catalog.mark_incomplete(&mut env.store, doc, least);
        parts.previews.remove_up_to(&mut env.store, doc, at.index);
    });
}

/// Lets go of the stranded changes, and shows the fleet's copy again.
pub fn release_old_copy(env: &mut Env, documents: &mut Documents, doc: DocId) {
    replace_visible(env, documents, doc, Transition::ReleaseOldCopy, |env, it| {
        it.parts.stranded.remove(&mut env.store, doc)
    });
}

/// Drops the base, and the changes that were made before the write-off at this `index`.
pub fn drop_written_off(env: &mut Env, documents: &mut Documents, doc: DocId, index: Index) {
    replace_visible(env, documents, doc, Transition::WriteOff, |env, it| {
        let older = journal::changes(&mut env.store, doc).into_iter().filter(|change| change.basis < index);
        it.strike(&mut env.store, doc, &older.map(|change| change.span()).collect());
        it.parts.previews.remove(&mut env.store, doc);
        env.store.delete(Kind::Base.slot(doc.0));
        save_without_base(&mut env.store, it, doc);
    });
}

/// Leaves a document that was given up empty and sound. Its `uncut` changes count as never held.
pub fn drop_closed(env: &mut Env, documents: &mut Documents, doc: DocId, uncut: &Version) {
    replace_visible(env, documents, doc, Transition::Close, |env, it| {
        it.parts.inventory.remove(uncut);
        it.parts.stranded.remove(&mut env.store, doc);
        it.parts.previews.remove(&mut env.store, doc);
        delete_slots(env, doc);
        it.parts.catalog[doc].journal = Journal::default();
        save_without_base(&mut env.store, it, doc);
    });
}

/// A document exists by its changes. If a revoked peer made them all, it goes with them, as the fleet never had it.
pub fn erase_if_unwritten(env: &mut Env, documents: &mut Documents, doc: DocId) {
    assert!(!documents.stranded.contains(doc), "stranded changes are never erased");
    let meta = &documents.catalog[doc];
    if meta.base.at == Index(0) && meta.journal.is_empty() && documents.is_whole(doc) {
        documents.parts.catalog.mark_absent(doc);
        delete_slots(env, doc);
    }
}

/// Takes every trace of a document off the disk, so that its number can be another's after a restart.
pub(super) fn delete_slots(env: &mut Env, doc: DocId) {
    DOCUMENT_SLOTS
        .into_iter()
        .filter(|&kind| kind != Kind::Unreported)
        .for_each(|kind| env.store.delete(kind.slot(doc.0)));
    // The reports delete their own slot, after whatever earlier events add to it.
    env.effects.tell(EditEvent::Erased(doc));
}

fn save_without_base(store: &mut Store, documents: &mut Documents, doc: DocId) {
    delete_segments(store, documents, doc);
    let catalog = &mut documents.parts.catalog;
    (catalog[doc].base, catalog[doc].fetch) = (BaseInfo::default(), Fetch::Difference);
    catalog.save_as_sound(store, doc);
    // Compactions are not in the log, and a crash must not bring one back.
    store.want_flush();
}
