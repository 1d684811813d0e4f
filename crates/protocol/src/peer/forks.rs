//! The peers that are known to have another history, for `status` to name.

use crate::identity::{Key, PeerSet};
use crate::ledger::{Roster, Standing};
use crate::time::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// Retiring the other side is the way out of a fork, so a retired peer is named only while it keeps calling.
const RETIRED_LAPSES_AFTER: Duration = Duration::from_secs(3600);

/// Each with when that was last seen.
#[derive(Default)]
pub(super) struct Forks(BTreeMap<Key, Time>);

impl Forks {
    pub fn note(&mut self, now: Time, key: Key) {
        self.0.insert(key, now);
    }

    /// That peer follows this ledger after all, as it does once its data has been wiped.
    pub fn forget(&mut self, key: &Key) {
        self.0.remove(key);
    }

    pub fn forget_expelled(&mut self, roster: &Roster) {
        self.0.retain(|key, _| roster.by_key(key).is_none_or(|peer| !peer.standing.is_final()));
    }

    /// A revoked key is not believed, and a member that is in this peer's tree has its history.
    pub fn review(&mut self, now: Time, roster: &Roster, contact: &PeerSet) {
        self.0.retain(|key, seen| {
            roster.by_key(key).is_none_or(|peer| match peer.standing {
                Standing::Member | Standing::Removed => !contact.contains(peer.id),
                Standing::Retired => now - *seen < RETIRED_LAPSES_AFTER,
                Standing::Revoked => false,
            })
        });
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.0.keys().copied()
    }
}
