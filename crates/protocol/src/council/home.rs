//! Whether this disk is the one that the peer began on, or a copy.
//!
//! A copy takes a number, and has the roster record it. So the fleet can tell two copies of one folder apart, and a
//! copy whose number the roster lacks has not met a working council since it was made.

use super::slots::HOME_SLOT;
use crate::identity::{Instance, PeerId};
use crate::ledger::{Ledger, Position};
use crate::store::Store;

pub(super) struct Home {
    instance: Instance,
    /// Where the ledger ended at the start.
    found: Option<Position>,
    is_empty: bool,
}

impl Home {
    pub fn open(store: &mut Store, ledger: Option<&Ledger>, storage_id: u64) -> Home {
        let kept = store.load::<(u64, Instance)>(HOME_SLOT);
        let instance = match kept {
            Some((home, instance)) if home == storage_id => instance,
            Some(_) => Instance::Copy(storage_id),
            None => Instance::Original,
        };
        if kept != Some((storage_id, instance)) {
            store.save(HOME_SLOT, &(storage_id, instance));
        }
        Home { instance, found: ledger.map(Ledger::position), is_empty: ledger.is_none() }
    }

    pub fn instance(&self) -> Instance {
        self.instance
    }

    /// Whether it had no ledger at the start. That is said only once.
    pub fn take_emptiness(&mut self) -> bool {
        std::mem::take(&mut self.is_empty)
    }

    pub fn copied_at(&self, ledger: &Ledger, me: PeerId) -> Option<Position> {
        self.found.filter(|_| ledger.roster().get(me).is_some_and(|me| me.profile.instance != self.instance))
    }
}
