//! Whether this disk is the one that the peer began on, or a copy.
//!
//! A copy takes a number, and has the roster record it. So the fleet can tell two copies of one folder apart, and a
//! copy whose number the roster lacks has not met a working council since it was made.

use super::slots::HOME_SLOT;
use super::turn::Turn;
use crate::identity::{Instance, PeerId};
use crate::ledger::Ledger;
use crate::store::Store;

pub(super) struct Home {
    instance: Instance,
    /// It began with a ledger of its own, or has settled in since.
    has_a_past: bool,
    is_empty: bool,
    /// It began with no ledger, and has yet to settle in. So it is no copy, whatever folder the roster still names.
    is_new: bool,
}

impl Home {
    pub fn open(store: &mut Store, ledger: Option<&Ledger>, storage_id: u64) -> Home {
        let kept = store.load::<(u64, Instance, bool)>(HOME_SLOT);
        let (instance, is_new) = match kept {
            Some((home, instance, is_new)) if home == storage_id => (instance, is_new),
            Some(_) => (Instance::Copy(storage_id), false),
            None => (Instance::Original, ledger.is_none()),
        };
        if kept != Some((storage_id, instance, is_new)) {
            store.save(HOME_SLOT, &(storage_id, instance, is_new));
        }
        Home { instance, has_a_past: ledger.is_some() && !is_new, is_empty: ledger.is_none(), is_new }
    }

    /// Once a new folder has caught up and the roster names it, any other that the roster comes to name is its rival.
    pub fn settle_in(&mut self, turn: &mut Turn) {
        let is_named = || turn.ledger.roster().get(turn.me).is_some_and(|me| me.profile.instance == self.instance);
        if self.is_new && !turn.has_forgotten() && is_named() {
            (self.is_new, self.has_a_past) = (false, true);
            turn.cx.store.save(HOME_SLOT, &(turn.storage_id, self.instance, false));
        }
    }

    pub fn instance(&self) -> Instance {
        self.instance
    }

    /// Whether it had no ledger at the start. That is said only once.
    pub fn take_emptiness(&mut self) -> bool {
        std::mem::take(&mut self.is_empty)
    }

    pub fn is_copy(&self, ledger: &Ledger, me: PeerId) -> bool {
        self.has_a_past && ledger.roster().get(me).is_some_and(|me| me.profile.instance != self.instance)
    }
}
