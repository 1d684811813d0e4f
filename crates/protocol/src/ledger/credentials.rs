//! How a member shows a peer with an older roster that it was admitted: by the warrant of its epoch, and those of the operators
//! between it and that roster.
//!
//! That earns it only a hearing. Its ledger must then admit it, and is checked like any other.

use super::epoch::EpochKind;
use super::roster::{Rights, Standing};
use super::state::{Ledger, may_honour, warrants_of};
use super::warrant::{Keys, Warrant};
use crate::identity::{Key, PeerId};
use serde::{Deserialize, Serialize};

/// So many fit in a packet.
const MAX_ADMISSIONS: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Admission {
    epoch: u64,
    key: Key,
    warrant: Warrant,
}

/// A peer's own admission, then that of the operator who invited it, and so on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials(Vec<Admission>);

/// An invitation names no key but its issuer's.
struct Issuer {
    fleet: u64,
    key: Key,
}

impl Keys for Issuer {
    fn fleet(&self) -> u64 {
        self.fleet
    }

    fn key_of(&self, _: PeerId) -> Option<Key> {
        Some(self.key)
    }
}

impl Credentials {
    /// What a peer lacks whose roster is of that epoch, if anything. One with no roster could check nothing.
    pub(crate) fn since(&self, epoch: u64) -> Option<Credentials> {
        let lacked = Vec::from_iter(self.0.iter().filter(|admission| admission.epoch > epoch).cloned());
        (epoch > 0 && !lacked.is_empty()).then_some(Credentials(lacked))
    }

    /// None for a founder, whom every roster has, or for a peer that is retired or revoked.
    pub(crate) fn of(ledger: &Ledger, key: &Key) -> Credentials {
        let admission = |peer: PeerId| {
            let epoch = ledger.history.iter().find(|it| it.event == EpochKind::Joined && it.peers == [peer])?;
            Some(Admission { epoch: epoch.number, key: ledger.key_of(peer)?, warrant: *epoch.warrant.clone()? })
        };
        let own = ledger.roster.by_key(key).filter(|me| !me.standing.is_final()).and_then(|me| admission(me.id));
        let chain = std::iter::successors(own, |last| admission(last.warrant.order.from));
        Credentials(chain.take(MAX_ADMISSIONS).collect())
    }

    /// Whether they lead from an operator in this ledger to that key, by keys that it lacks.
    pub(crate) fn prove(&self, ledger: &Ledger, key: &Key) -> bool {
        let Some((own, oldest)) = self.0.first().zip(self.0.last()) else { return false };
        let invite = &oldest.warrant.order;
        let operator = ledger.roster.get(invite.from).filter(|by| by.is_operator() && by.standing != Standing::Revoked);
        let mut issuer = operator.filter(|_| may_honour(ledger, invite)).map(|by| by.profile.key);
        own.key == *key
            && self.0.len() <= MAX_ADMISSIONS
            && self.0.iter().rev().all(|Admission { key, warrant, .. }| {
                let is_issued =
                    issuer.is_some_and(|key| warrant.order.is_genuine(&Issuer { fleet: ledger.fleet, key }));
                let is_new = is_issued && ledger.roster.by_key(key).is_none();
                let terms = is_new.then(|| warrant.admits(key, warrants_of(&ledger.history))).flatten();
                issuer = terms.as_ref().filter(|terms| terms.rights == Rights::Operate).map(|_| *key);
                terms.is_some()
            })
    }
}
