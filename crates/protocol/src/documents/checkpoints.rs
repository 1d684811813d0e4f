//! What follows for the documents when the ledger, the held checkpoint or the purged one moves on.

use super::inventory::Inventory;
use super::progress::Progress;
use super::state::Documents;
use crate::api::Observation;
use crate::change::Index;
use crate::codec::JournalWriter;
use crate::env::Env;
use crate::identity::PeerId;
use crate::ledger::{Checkpoint, Ledger};
use crate::store::Store;

impl Documents {
    /// Takes the ledger's newest and stable checkpoints. Changes may be dead from here on, and must be withdrawn before
    /// [`Progress::finish_reading`].
    pub fn begin_reading(&mut self, store: &mut Store, ledger: &Ledger, me: Option<PeerId>) {
        self.me = me;
        self.progress.begin_reading(ledger, me);
        let standing = me.and_then(|me| ledger.roster().get(me)).map(|me| me.standing);
        self.stability.read(store, &self.catalog, standing, self.progress.read(), ledger.stable().index);
    }

    /// Every document now shows this checkpoint, if only as a preview.
    pub fn hold(&mut self, env: &mut Env, checkpoint: Checkpoint) {
        self.inventory.add_held(&checkpoint.cut);
        env.effects.observe(|| Observation::Acknowledged { checkpoint: checkpoint.index, cut: checkpoint.cut.clone() });
        self.progress.set_held(&mut env.store, checkpoint);
        self.demand.cool();
        // Start new coding contexts: a journal's entries refer back to earlier ones to save bytes, and may do so only
        // among changes with the same basis.
        self.catalog.all.iter_mut().for_each(|meta| meta.journal.writer = JournalWriter::default());
        self.forget_unused_cuts(&mut env.store);
        self.stranded.disturb_all();
    }

    /// From now on the markers of this checkpoint may go, from any copy.
    pub fn allow_purge(&mut self, store: &mut Store, stable: Checkpoint) {
        self.progress.set_purged(store, stable);
        self.forget_unused_cuts(store);
    }

    /// At a start, before any journal is indexed. See [`Progress::forget`].
    pub fn forget_progress(&mut self, store: &mut Store) {
        Progress::forget(store);
        (self.progress, self.inventory) = (Progress::load(store), Inventory::default());
    }

    fn forget_unused_cuts(&mut self, store: &mut Store) {
        let held = self.held_in_full();
        let is_in_use = |index: Index| {
            self.catalog.iter().any(|(_, meta)| (meta.base.at == index && index >= held) || meta.base.purged == index)
        };
        self.progress.retain_cuts(store, is_in_use);
    }
}
