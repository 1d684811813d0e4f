//! Tickets: an operator's leave for some newcomers to join.
//!
//! A ticket is a pair of keys. The operator signs the public one, and the newcomer signs its own key with the other, its
//! [`Invitation`]. That never leaves the newcomer, so no host, voter or reader of the ledger can use the ticket.

use crate::identity::{Invitation, Key, Secret, Signature};
use serde::{Deserialize, Serialize};

/// What the ledger knows a ticket by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TicketId(Key);

impl From<Invitation> for TicketId {
    fn from(invitation: Invitation) -> TicketId {
        TicketId(secret_of(invitation).key())
    }
}

/// Shows that one key was given a ticket. It is of no use to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TicketProof {
    pub(super) ticket: TicketId,
    pub(super) signature: Signature,
}

impl TicketProof {
    /// For the newcomer with that key.
    pub fn new(invitation: Invitation, newcomer: &Key) -> TicketProof {
        TicketProof { ticket: invitation.into(), signature: secret_of(invitation).sign(&handed_to(newcomer)) }
    }

    /// Whether that key was given this very ticket.
    pub(crate) fn shows(&self, ticket: TicketId, newcomer: &Key) -> bool {
        self.ticket == ticket && self.is_for(newcomer)
    }

    pub(super) fn is_for(&self, newcomer: &Key) -> bool {
        self.ticket.0.has_signed(&handed_to(newcomer), &self.signature)
    }
}

fn secret_of(invitation: Invitation) -> Secret {
    Secret(blake3::derive_key("driftline ticket", &invitation.0))
}

fn handed_to(newcomer: &Key) -> Vec<u8> {
    [b"driftline newcomer", &newcomer.0[..]].concat()
}

/// The tickets that are still good, for telling a newcomer from a stranger.
#[derive(Default)]
pub struct Tickets(pub(super) Vec<TicketId>);

impl Tickets {
    /// Whether the council would admit a newcomer that shows this.
    pub(crate) fn honour(&self, newcomer: &Key, proof: &TicketProof) -> bool {
        self.0.contains(&proof.ticket) && proof.is_for(newcomer)
    }
}
