//! Whether this disk is the one that the peer began on, or a copy.
//!
//! A copy takes a number, and has the roster record it. So the fleet can tell two copies of one folder apart, and a
//! copy whose number the roster lacks has not met a working council since it was made.

use super::slots::HOME_SLOT;
use super::turn::Turn;
use crate::identity::{Instance, Key, PeerId};
use crate::ledger::{Ledger, Position};
use crate::store::Store;

pub(super) struct Home {
    instance: Instance,
    /// Where the ledger ended at the start. A copy goes by its first start, until the roster has recorded it.
    found: Option<Position>,
    is_empty: bool,
    /// It began with no ledger, and has yet to settle in. So it is no copy, whatever folder the roster still names.
    is_new: bool,
}

impl Home {
    pub fn open(store: &mut Store, ledger: Option<&Ledger>, key: &Key, storage_id: u64) -> Home {
        let kept = store.load::<(u64, Instance, Option<Position>, bool)>(HOME_SLOT);
        let now_at = ledger.map(Ledger::position);
        let (instance, first_at, is_new) = match kept {
            Some((home, instance, first_at, is_new)) if home == storage_id => (instance, first_at, is_new),
            Some(_) => (Instance::Copy(storage_id), now_at, false),
            None => (Instance::Original, None, ledger.is_none()),
        };
        let is_recorded =
            |ledger: &Ledger| ledger.roster().by_key(key).is_some_and(|me| me.profile.instance == instance);
        let first_at = first_at.filter(|_| ledger.is_some_and(|ledger| !is_recorded(ledger)));
        if kept != Some((storage_id, instance, first_at, is_new)) {
            store.save(HOME_SLOT, &(storage_id, instance, first_at, is_new));
        }
        let found = first_at.or(now_at).filter(|_| !is_new);
        Home { instance, found, is_empty: ledger.is_none(), is_new }
    }

    /// Once a new folder has caught up and the roster names it, any other that the roster comes to name is its rival.
    pub fn settle_in(&mut self, turn: &mut Turn) {
        let is_named = || turn.ledger.roster().get(turn.me).is_some_and(|me| me.profile.instance == self.instance);
        if self.is_new && !turn.has_forgotten() && is_named() {
            (self.is_new, self.found) = (false, Some(turn.ledger.position()));
            turn.cx.store.save(HOME_SLOT, &(turn.storage_id, self.instance, None::<Position>, false));
        }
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
