//! The peers that are known to have another history, for `status` to name.

use crate::identity::{Key, PeerId, PeerSet, Profile};
use crate::ledger::{Capture, Ledger, Revocation, Roster, Standing};
use crate::time::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// Retiring the other side is the way out of a fork, so a retired peer is named only while it keeps calling.
const RETIRED_LAPSES_AFTER: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Forks {
    /// Each with when that was last seen.
    seen: BTreeMap<Key, Time>,
    /// With the peer that has shown it.
    pub capture: Option<(Capture, Profile)>,
}

impl Forks {
    pub fn note(&mut self, now: Time, key: Key) {
        self.seen.insert(key, now);
    }

    pub fn hear_revocation(&mut self, ledger: &Ledger, me: PeerId, from: &Key, bytes: &[u8]) {
        if self.seen.contains_key(from)
            && let Ok(revocation) = postcard::from_bytes::<Revocation>(bytes)
            && let Some((capture, witness)) = revocation.exposes(ledger, me).zip(ledger.roster().by_key(from))
            && !capture.distrusted.contains(from)
        {
            self.capture = Some((capture, witness.profile.clone()));
        }
    }

    /// That peer follows this ledger after all, as it does once its data has been wiped.
    pub fn forget(&mut self, key: &Key) {
        self.seen.remove(key);
    }

    pub fn forget_expelled(&mut self, roster: &Roster) {
        self.seen.retain(|key, _| roster.by_key(key).is_none_or(|peer| !peer.standing.is_final()));
    }

    /// A revoked key is not believed, and a member that is in this peer's tree has its history.
    pub fn review(&mut self, now: Time, roster: &Roster, contact: &PeerSet) {
        self.seen.retain(|key, seen| {
            roster.by_key(key).is_none_or(|peer| match peer.standing {
                Standing::Member | Standing::Removed => !contact.contains(peer.id),
                Standing::Retired => now - *seen < RETIRED_LAPSES_AFTER,
                Standing::Revoked => false,
            })
        });
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.seen.keys().copied()
    }
}
