//! Whether this disk has shown a sign of being older than one that its peer once had. That is remembered across starts.

use super::receipts::KEEP_SECONDS;
use crate::store::{Kind, Slot, Store};
use serde::{Deserialize, Serialize};

const SLOT: Slot = Kind::Lapse.slot(0);
/// Signs come in floods, and are written down no more often than this.
const SLACK_SECONDS: u64 = 600;

/// What this peer may have forgotten.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Lapse {
    /// Of the disk at the last start.
    storage_id: Option<u64>,
    may_be_old: bool,
    /// The running time until which a retry may come for a receipt that is gone.
    lacks_receipts_until: u64,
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
    pub(super) fn note_confirmed(&mut self, store: &mut Store, now_seconds: u64) {
        if self.may_be_old {
            self.note_lost_receipts(store, now_seconds);
            self.set(store, Lapse { may_be_old: false, ..*self });
        }
    }

    pub(super) fn note_lost_receipts(&mut self, store: &mut Store, now_seconds: u64) {
        if self.lacks_receipts_until < now_seconds + KEEP_SECONDS {
            self.set(store, Lapse { lacks_receipts_until: now_seconds + KEEP_SECONDS + SLACK_SECONDS, ..*self });
        }
    }

    pub(super) fn may_lack_receipts(&self, now_seconds: u64) -> bool {
        self.may_be_old || now_seconds < self.lacks_receipts_until
    }

    /// From a sign until the peer is confirmed.
    pub fn may_be_old(&self) -> bool {
        self.may_be_old
    }
}
