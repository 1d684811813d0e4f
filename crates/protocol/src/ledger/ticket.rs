//! Tickets: an operator's leave for some newcomers to join.
//!
//! A ticket's secret, its [`Invitation`], is shown only to a newcomer's hosts. Every peer holds the ledger, and voters keep
//! entries on disk, so those have only hashes of it, which no host would accept.

use super::epoch::digest;
use super::position::Age;
use crate::identity::{Invitation, PeerId};
use crate::time::Wall;
use serde::{Deserialize, Serialize};

/// A member's word that it was shown an invitation: its hash. It is in no entry until the ticket is used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TicketProof([u8; 16]);

/// What the ledger knows a ticket by: the hash of its [`TicketProof`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TicketId([u8; 16]);

impl From<Invitation> for TicketProof {
    fn from(invitation: Invitation) -> TicketProof {
        TicketProof(digest(&invitation.0))
    }
}

impl From<TicketProof> for TicketId {
    fn from(proof: TicketProof) -> TicketId {
        TicketId(digest(&proof.0))
    }
}

impl From<Invitation> for TicketId {
    fn from(invitation: Invitation) -> TicketId {
        TicketProof::from(invitation).into()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Ticket {
    pub(super) id: TicketId,
    pub(super) by: PeerId,
    pub(super) uses: u32,
    /// By whichever comes first, since a wall clock may be put back, and the fleet's age stops while its voters are down.
    pub(super) expires: (Wall, Age),
    pub(super) operator: bool,
}

impl Ticket {
    pub(super) fn has_expired(&self, wall: Wall, age: Age) -> bool {
        wall > self.expires.0 || age > self.expires.1
    }
}

/// The tickets that are still good, for telling a newcomer from a stranger.
#[derive(Default)]
pub struct Tickets(pub(super) Vec<TicketId>);

impl Tickets {
    /// Whether the council would admit a newcomer that shows this.
    pub(crate) fn honour(&self, invitation: &Invitation) -> bool {
        self.0.contains(&(*invitation).into())
    }
}
