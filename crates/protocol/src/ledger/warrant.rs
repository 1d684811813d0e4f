//! Signed motions, and the warrant by which an epoch shows that an operator asked for it.
//!
//! A signature covers the fleet, and how far its maker had read, so no council hears it twice. It covers the keys of the
//! peers that it expels, so it cannot be turned on others by a ledger that numbers them differently.

use super::motion::Motion;
use super::position::Age;
use super::roster::Rights;
use super::ticket::{TicketId, TicketProof};
use crate::change::Index;
use crate::identity::{Key, PeerId, Secret, Signature};
use crate::store::encode;
use crate::time::Wall;
use serde::{Deserialize, Serialize};

/// A motion as its sender put it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SignedMotion {
    pub from: PeerId,
    /// See [`MotionBatch::read`].
    pub read: Index,
    /// Random, to know it by.
    pub token: u32,
    pub on_behalf_of: PeerId,
    pub motion: Motion,
    pub signature: Signature,
}

/// What a signature is read against: one fleet, and the keys of its peers.
pub(crate) trait Keys {
    fn fleet(&self) -> u64;
    fn key_of(&self, peer: PeerId) -> Option<Key>;
}

impl SignedMotion {
    pub fn signed(self, secret: &Secret, keys: &impl Keys) -> SignedMotion {
        SignedMotion { signature: secret.sign(&self.message(keys)), ..self }
    }

    pub(super) fn is_genuine(&self, keys: &impl Keys) -> bool {
        keys.key_of(self.from).is_some_and(|key| key.has_signed(&self.message(keys), &self.signature))
    }

    fn message(&self, keys: &impl Keys) -> Vec<u8> {
        let SignedMotion { from, read, token, on_behalf_of, motion, signature: _ } = self;
        let expelled = Vec::from_iter(motion.expels().iter().map(|&peer| keys.key_of(peer)));
        encode(&("driftline motion", keys.fleet(), from, read, token, on_behalf_of, motion, expelled))
    }

    /// If it is an invitation.
    pub(super) fn terms(&self) -> Option<Terms> {
        let Motion::Invite { ticket, uses, rights, .. } = self.motion else { return None };
        Some(Terms { ticket, uses, rights })
    }
}

/// What an invitation grants.
pub(super) struct Terms {
    pub ticket: TicketId,
    pub uses: u32,
    pub rights: Rights,
}

/// One peer's undecided motions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MotionBatch {
    pub from: PeerId,
    /// How far its sender had read. One that had not read its last decision may be a repeat, and is ignored.
    pub read: Index,
    pub motions: Vec<SignedMotion>,
}

impl MotionBatch {
    /// A leader takes no larger batch, since the voters must check and store all of it before they decide anything else.
    pub const MOST_MOTIONS: usize = 64;
    /// The largest motion is a claim. That takes about two for a range of ids, and no old copy has over three million.
    const MOST_BYTES: usize = 16 << 20;

    /// One that is not must leave no decision, or it would make the true sender's next batch look like a repeat.
    pub fn is_genuine(&self, keys: &impl Keys) -> bool {
        let belongs = |it: &SignedMotion| (it.from, it.read) == (self.from, self.read) && it.is_genuine(keys);
        let is_new = |at: usize| self.motions[..at].iter().all(|it| it.token != self.motions[at].token);
        (1..=MotionBatch::MOST_MOTIONS).contains(&self.motions.len())
            && encode(self).len() <= MotionBatch::MOST_BYTES
            && (0..self.motions.len()).all(|at| is_new(at) && belongs(&self.motions[at]))
    }
}

/// An invitation that the council has agreed to, and that is not used up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Ticket {
    pub invite: SignedMotion,
    /// By whichever comes first, since a wall clock may be put back, and the fleet's age stops while its voters are down.
    pub expires: (Wall, Age),
}

impl Ticket {
    pub fn id(&self) -> Option<TicketId> {
        Some(self.invite.terms()?.ticket)
    }

    pub fn has_expired(&self, wall: Wall, age: Age) -> bool {
        wall > self.expires.0 || age > self.expires.1
    }
}

/// The operator's motion behind an epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Warrant {
    pub(super) order: SignedMotion,
    /// If that is an invitation, the ticket's signature on the newcomer's key.
    pub(super) handover: Option<Signature>,
}

impl From<SignedMotion> for Warrant {
    fn from(order: SignedMotion) -> Warrant {
        Warrant { order, handover: None }
    }
}

impl Warrant {
    /// The terms on which it admits that key, after the `earlier` warrants. It may still be forged, or no operator's.
    pub(super) fn admits<'a>(&self, key: &Key, earlier: impl Iterator<Item = &'a Warrant>) -> Option<Terms> {
        let (terms, signature) = self.order.terms().zip(self.handover)?;
        (!terms.are_used_up(earlier) && TicketProof { ticket: terms.ticket, signature }.is_for(key)).then_some(terms)
    }
}

impl Terms {
    pub fn are_used_up<'a>(&self, warrants: impl Iterator<Item = &'a Warrant>) -> bool {
        let uses = warrants.filter_map(|it| it.order.terms()).filter(|it| it.ticket == self.ticket);
        uses.count() >= self.uses as usize
    }
}
