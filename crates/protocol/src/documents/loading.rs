//! The documents while a start reads them. [`repair::load`](crate::repair::load) decides what to trust.

use super::catalog::{Catalog, StoredMetadata};
use super::demand::Demand;
use super::holding::Holding;
use super::inventory::Inventory;
use super::preview::Previews;
use super::progress::Progress;
use super::renumberings::Renumberings;
use super::reorderings::Reorderings;
use super::replacements::delete_slots;
use super::segments::Unlisted;
use super::stability::Stability;
use super::state::{Documents, Parts};
use super::stranded::Stranded;
use super::streams::Streams;
use super::view::Views;
use crate::change::{Change, DocId, Index};
use crate::env::Env;
use crate::identity::PeerId;
use crate::store::{Damaged, Store};
use std::ops::{Deref, DerefMut};

/// [`Documents`] that nobody has been shown yet. Its steps bring memory in line with the disk, and tell no link or client.
pub struct Loading(Documents);

impl Loading {
    /// Knows its checkpoints, and no document yet.
    pub fn begin(store: &mut Store, me: Option<PeerId>, view_budget_bytes: usize) -> Loading {
        let holding = Holding::load(store).unwrap_or_else(|| {
            // Nothing says which documents the held checkpoint speaks for.
            Progress::forget(store);
            Holding::default()
        });
        let (progress, mut inventory) = (Progress::load(store), Inventory::default());
        inventory.add_held(&progress.held().cut);
        let parts = Parts {
            me,
            catalog: Catalog::default(),
            holding,
            inventory,
            progress,
            stability: Stability::load(store),
            views: Views::new(view_budget_bytes),
            previews: Previews::default(),
            stranded: Stranded::default(),
            streams: Streams::default(),
            renumberings: Renumberings::default(),
            reorderings: Reorderings::load(store),
            demand: Demand::default(),
        };
        Loading(Documents {
            parts,
            preparations: Default::default(),
            widenings: Default::default(),
            buffers: Default::default(),
            own_changes: Default::default(),
        })
    }

    /// Lists the documents, with the `orphans` that were created after a commit which damage has taken.
    pub fn load_catalog(&mut self, env: &mut Env, orphans: Vec<(u32, StoredMetadata)>) {
        let catalog = &mut self.0.parts.catalog;
        catalog.load(env);
        for (number, stored) in orphans {
            catalog.list_orphan(env, DocId(number), stored);
        }
        catalog.load_dates(&mut env.store);
    }

    /// Before any journal is loaded. See [`Progress::forget`].
    pub fn forget_progress(&mut self, store: &mut Store) {
        Progress::forget(store);
        (self.0.parts.progress, self.0.parts.inventory) = (Progress::load(store), Inventory::default());
    }

    /// Deletes what is left of a document whose identity is lost.
    pub fn erase_unlisted(&mut self, env: &mut Env, doc: DocId) {
        assert!(!self.catalog.is_listed(doc), "a listed document is never erased");
        delete_slots(env, doc);
        // Another document may get its number, and must never be given what is left of these in a layer.
        env.store.want_thorough_flush();
    }

    /// See [`Previews::load`].
    pub fn load_preview(&mut self, store: &mut Store, doc: DocId) -> Result<(), Damaged> {
        self.0.parts.previews.load(store, doc)
    }

    /// Takes stock of a journal as far as its first hole.
    pub fn load_journal(&mut self, env: &mut Env, doc: DocId) -> Result<(), Damaged> {
        self.0.index_journal(env, doc)
    }

    /// See [`Stranded::load`].
    pub fn load_stranded(
        &mut self,
        env: &mut Env,
        doc: DocId,
        changes: &[Result<Change, Damaged>],
    ) -> Result<(), Damaged> {
        self.0.parts.stranded.load(env, doc, changes)
    }

    /// See [`Catalog::mark_incomplete`].
    pub fn mark_incomplete(&mut self, store: &mut Store, doc: DocId, level: Index) {
        self.0.parts.catalog.mark_incomplete(store, doc, level);
    }

    /// Damage has left nothing to compare the order of this document with, or of any.
    pub fn note_guessed_order(&mut self, env: &mut Env, doc: Option<DocId>) {
        let name = doc.map(|doc| self.identity(doc).clone());
        self.0.parts.reorderings.note_guess(env, name.as_deref());
    }

    /// All that can be read is loaded.
    pub fn finish(self, store: &mut Store, unlisted: Unlisted) -> Documents {
        unlisted.delete(store);
        self.0
    }
}

impl Deref for Loading {
    type Target = Documents;

    fn deref(&self) -> &Documents {
        &self.0
    }
}

impl DerefMut for Loading {
    fn deref_mut(&mut self) -> &mut Documents {
        &mut self.0
    }
}
