//! Whether this disk is the one that the peer began on, or a copy.
//!
//! A copy takes a number, and has the roster record it. So the fleet can tell two copies of one folder apart, and a
//! copy whose number the roster lacks has not met a working council since it was made.

use super::slots::HOME_SLOT;
use crate::identity::{Instance, Key, PeerId};
use crate::ledger::{Ledger, Position};
use crate::store::Store;

pub(super) struct Home {
    instance: Instance,
    /// Where the ledger ended at the start. A copy goes by its first start, until the roster has recorded it.
    found: Option<Position>,
    is_empty: bool,
}

impl Home {
    pub fn open(store: &mut Store, ledger: Option<&Ledger>, key: &Key, storage_id: u64) -> Home {
        let kept = store.load::<(u64, Instance, Option<Position>)>(HOME_SLOT);
        let now_at = ledger.map(Ledger::position);
        let (instance, first_at) = match kept {
            Some((home, instance, first_at)) if home == storage_id => (instance, first_at),
            Some(_) => (Instance::Copy(storage_id), now_at),
            None => (Instance::Original, None),
        };
        let is_recorded =
            |ledger: &Ledger| ledger.roster().by_key(key).is_some_and(|me| me.profile.instance == instance);
        let first_at = first_at.filter(|_| ledger.is_some_and(|ledger| !is_recorded(ledger)));
        if kept != Some((storage_id, instance, first_at)) {
            store.save(HOME_SLOT, &(storage_id, instance, first_at));
        }
        Home { instance, found: first_at.or(now_at), is_empty: ledger.is_none() }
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
