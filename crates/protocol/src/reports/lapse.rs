//! Whether this disk has shown a sign of being older than one that its peer once had. That is remembered across starts.

use crate::store::{Kind, Slot, Store};
use serde::{Deserialize, Serialize};

const SLOT: Slot = Kind::Losses.slot(2);

/// What this peer may have forgotten.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Lapse {
    /// Of the disk at the last start.
    storage_id: Option<u64>,
    may_be_old: bool,
}

impl Lapse {
    pub(super) fn load(store: &mut Store) -> Lapse {
        let loaded = store.try_load(SLOT).inspect_err(|_| store.delete(SLOT));
        loaded.map_or(Lapse { may_be_old: true, ..Lapse::default() }, Option::unwrap_or_default)
    }

    fn set(&mut self, store: &mut Store, new: Lapse) {
        if std::mem::replace(self, new) != new {
            store.save(SLOT, self);
        }
    }

    /// At a start. Another id than the last shows a copy.
    pub fn note_storage(&mut self, store: &mut Store, storage_id: u64) {
        if self.storage_id.is_some_and(|last| last != storage_id) {
            self.note_old(store);
        }
        self.set(store, Lapse { storage_id: Some(storage_id), ..*self });
    }

    /// The disk is old, or is a copy and so may be.
    pub fn note_old(&mut self, store: &mut Store) {
        self.set(store, Lapse { may_be_old: true, ..*self });
    }

    /// It has back whatever the fleet can give it.
    pub fn note_confirmed(&mut self, store: &mut Store) {
        self.set(store, Lapse { may_be_old: false, ..*self });
    }

    /// From a sign until the peer is confirmed.
    pub fn may_be_old(&self) -> bool {
        self.may_be_old
    }
}
