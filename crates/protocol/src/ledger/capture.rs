//! How a peer learns that the council which it follows was restored by a key that the fleet has revoked.
//!
//! Across a fork no ledger passes, but an operator's signature can still be checked. A peer gives up its side only if that
//! undoes no order but the revoked keys' own. Any other fork is for people to settle.

use super::epoch::{Epoch, EpochKind};
use super::motion::Motion;
use super::state::Ledger;
use super::warrant::{Keys, SignedMotion};
use crate::identity::{Key, PeerId};
use serde::{Deserialize, Serialize};

/// Of the newest revocations of operators.
const MOST_SHOWN: usize = 4;

/// What one side of a fork shows the other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revocation {
    order: SignedMotion,
    /// The sender's, each as its seal and its maker. The signature does not cover them.
    restorations: Vec<(u64, Key)>,
}

/// A restoration that a peer has followed, and must disown.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Capture {
    /// That of its epoch.
    pub seal: u64,
    /// Who made it.
    pub thief: Key,
    /// Those that were revoked with the thief, or have joined under it.
    pub distrusted: Vec<Key>,
}

fn restorations(ledger: &Ledger) -> impl Iterator<Item = &Epoch> {
    ledger.history.iter().filter(|epoch| epoch.event == EpochKind::Restored)
}

pub(crate) fn has_restoration(ledger: &Ledger, seal: u64) -> bool {
    restorations(ledger).any(|epoch| epoch.seal == seal)
}

impl Revocation {
    pub(crate) fn all_in(ledger: &Ledger) -> impl Iterator<Item = Revocation> {
        let restorations =
            Vec::from_iter(restorations(ledger).filter_map(|it| Some((it.seal, ledger.key_of(it.by?)?))));
        let is_operator = |&peer: &PeerId| ledger.roster.get(peer).is_some_and(|it| it.is_operator());
        let epochs = ledger.history.iter().rev();
        let epochs = epochs.filter(move |it| it.event == EpochKind::Revoked && it.peers.iter().any(is_operator));
        let orders = epochs.filter_map(|epoch| Some(epoch.warrant.as_ref()?.order.clone()));
        orders.take(MOST_SHOWN).map(move |order| Revocation { order, restorations: restorations.clone() })
    }

    /// What it proves to the `reader` of that ledger, if anything.
    pub(crate) fn exposes(&self, ledger: &Ledger, reader: PeerId) -> Option<Capture> {
        let Motion::Revoke { peers: revoked, .. } = &self.order.motion else { return None };
        let is_in_office = |peer| ledger.roster.get(peer).is_some_and(|it| it.is_operator() && !it.standing.is_final());
        let restoration = restorations(ledger).find(|it| self.restorations.iter().all(|theirs| theirs.0 != it.seal))?;
        let thief = restoration.by.filter(|&by| is_in_office(by))?;
        let since = || ledger.history.iter().filter(|epoch| epoch.number >= restoration.number);
        let undoes_only_theirs =
            since().filter_map(|epoch| epoch.warrant.as_ref()).all(|warrant| revoked.contains(&warrant.order.from));
        // Otherwise two sides could each give way to the other.
        let is_their_side_sound = self.restorations.iter().all(|(seal, maker)| {
            has_restoration(ledger, *seal) || ledger.roster.by_key(maker).is_none_or(|it| !it.standing.is_final())
        });
        let guests = since().filter(|epoch| epoch.event == EpochKind::Joined).flat_map(|epoch| &epoch.peers);
        let distrusted = Vec::from_iter(revoked.iter().chain(guests).copied());
        let is_proof = undoes_only_theirs
            && is_their_side_sound
            && is_in_office(self.order.from)
            && [self.order.from, reader].iter().all(|peer| !distrusted.contains(peer))
            && self.order.is_genuine(ledger);
        let distrusted = distrusted.into_iter().filter_map(|peer| ledger.key_of(peer)).collect();
        is_proof.then_some(Capture { seal: restoration.seal, thief: ledger.key_of(thief)?, distrusted })
    }
}
