//! Whether this disk has shown a sign of being older than one that its peer once had. That is remembered across starts.

use crate::store::{Kind, Slot, Store};
use serde::{Deserialize, Serialize};

const SLOT: Slot = Kind::EarlierLives.slot(0);
/// Exists from a loss of writes until the peer is confirmed.
const LOST_WRITES: Slot = Kind::EarlierLives.slot(12);
/// See [`DiskAge::era`]. Absent means zero.
const ERA: Slot = Kind::EarlierLives.slot(20);
/// Signs come in floods, and are written down no more often than this.
const SLACK_SECONDS: u64 = 600;

/// What this peer may have forgotten.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskAge {
    /// Of the disk at the last start.
    storage_id: Option<u64>,
    may_be_old: bool,
    /// The running time until which a retry may come for a receipt that is gone.
    lacks_receipts_until: u64,
    #[serde(skip)]
    has_lost_writes: bool,
    #[serde(skip)]
    era: u64,
}

impl DiskAge {
    /// A record that cannot be read is itself a sign.
    pub fn load(store: &mut Store) -> DiskAge {
        let loaded = store.try_load(SLOT).inspect_err(|_| store.delete(SLOT));
        let age = loaded.map_or(DiskAge { may_be_old: true, ..DiskAge::default() }, Option::unwrap_or_default);
        let noted = store.try_load::<bool>(LOST_WRITES);
        if noted.is_err() || store.loss().is_some() {
            store.save(LOST_WRITES, &true);
        }
        let era = store.try_load(ERA).inspect_err(|_| store.delete(ERA)).ok().flatten().unwrap_or_default();
        DiskAge { has_lost_writes: noted != Ok(None) || store.loss().is_some(), era, ..age }
    }

    fn set(&mut self, store: &mut Store, new: DiskAge) {
        if std::mem::replace(self, new) != new {
            store.save(SLOT, self);
        }
    }

    /// At a start. Another id than the last shows a copy.
    pub fn note_storage(&mut self, store: &mut Store, storage_id: u64) {
        let is_a_copy = self.storage_id.is_some_and(|last| last != storage_id);
        self.set(store, DiskAge { storage_id: Some(storage_id), may_be_old: self.may_be_old || is_a_copy, ..*self });
        if is_a_copy {
            self.begin_era(store);
        }
    }

    /// The disk is old, or is a copy and so may be.
    pub fn note_old(&mut self, store: &mut Store) {
        if !self.may_be_old {
            self.set(store, DiskAge { may_be_old: true, ..*self });
            self.begin_era(store);
        }
    }

    fn begin_era(&mut self, store: &mut Store) {
        self.era = self.era.wrapping_add(self.storage_id.unwrap_or_default() | 1);
        store.save(ERA, &self.era);
    }

    /// Writes the era again, so that there is a commit which any earlier copy of the disk lacks.
    pub fn outdate_copies(&self, store: &mut Store) {
        store.save(ERA, &self.era);
    }

    /// Changes whenever the disk turns out to be old or a copy. What lies beside it may then be old too.
    pub fn era(&self) -> u64 {
        self.era
    }

    /// It has back whatever the fleet can give it, but for its receipts, which would have lasted `until_seconds`.
    pub fn note_confirmed(&mut self, store: &mut Store, until_seconds: u64) {
        if std::mem::take(&mut self.has_lost_writes) {
            store.delete(LOST_WRITES);
        }
        if self.may_be_old {
            self.note_lost_receipts(store, until_seconds);
            self.set(store, DiskAge { may_be_old: false, ..*self });
        }
    }

    /// Receipts are gone that would have lasted until this running time.
    pub fn note_lost_receipts(&mut self, store: &mut Store, until_seconds: u64) {
        if self.lacks_receipts_until < until_seconds {
            self.set(store, DiskAge { lacks_receipts_until: until_seconds + SLACK_SECONDS, ..*self });
        }
    }

    /// Whether a retry may come for a receipt that is gone.
    pub fn may_lack_receipts(&self, now_seconds: u64) -> bool {
        self.may_be_old || now_seconds < self.lacks_receipts_until
    }

    /// Damage has taken writes that no one document can be named for, and the peer has not been confirmed since.
    pub fn has_lost_writes(&self) -> bool {
        self.has_lost_writes
    }

    /// From a sign until the peer is confirmed.
    pub fn may_be_old(&self) -> bool {
        self.may_be_old
    }
}
