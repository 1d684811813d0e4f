//! What follows for the documents when the ledger, the held checkpoint or the purged one moves on.

use super::catalog::Metadata;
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
    pub fn begin_reading(&mut self, env: &mut Env, ledger: &Ledger, me: Option<PeerId>) {
        self.me = me;
        self.progress.begin_reading(ledger);
        let standing = me.and_then(|me| ledger.roster().get(me)).map(|me| me.standing);
        self.stability.read(env, &self.catalog, standing, self.progress.read(), ledger.stable().index);
    }

    /// Every document now holds this checkpoint.
    pub fn hold(&mut self, env: &mut Env, checkpoint: Checkpoint) {
        self.inventory.add_held(&checkpoint.cut);
        env.effects.observe(|| Observation::Acknowledged { checkpoint: checkpoint.index, cut: checkpoint.cut.clone() });
        let held = checkpoint.index;
        self.progress.set_held(&mut env.store, checkpoint);

        // A document's own base and journal can catch up with its preview.
        let overtaken = self.previews.iter().filter(|(_, preview)| preview.at.index <= held);
        for doc in Vec::from_iter(overtaken.map(|(doc, _)| doc)) {
            self.previews.remove(&mut env.store, doc);
            self.rebuild_view(env, doc);
            self.observe_growth(env, doc);
        }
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
        let (held, purged) = (self.progress.held().index, self.progress.purged().index);
        let is_in_use = |index: Index| {
            let is_ahead = |meta: &Metadata| index > held && [meta.base.at, meta.told_level].contains(&index);
            (index > purged && self.catalog.iter().any(|(_, meta)| is_ahead(meta) || meta.base.purged == index))
                || self.stranded.iter().any(|stranded| stranded.provenance.level == index)
        };
        self.progress.retain_cuts(store, is_in_use);
    }
}
