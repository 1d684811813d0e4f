//! What peers ask of the council, and its answers.
//!
//! A new kind of request is a variant of [`Motion`]. `permission` says who may ask for it, and `decide` what it does.

use super::claim::Claim;
use super::policy::Policy;
use crate::change::Index;
use crate::identity::{Invitation, PeerId, Profile};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A request to change the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Motion {
    /// Operators only. The ticket admits `uses` peers, until `expires` has passed by the leader's wall clock.
    Invite {
        invitation: Invitation,
        uses: u32,
        expires: Duration,
        operator: bool,
    },
    /// Any member may pass this on for a stranger.
    Join {
        profile: Profile,
        invitation: Invitation,
    },
    /// Any member may pass this on for a removed peer.
    Return,
    SetProfile(Profile),
    /// Operators only.
    Remove {
        peers: Vec<PeerId>,
        reason: String,
    },
    /// Operators only. A retired key never returns, but what others hold of its edits is still carried home.
    Retire {
        peers: Vec<PeerId>,
        reason: String,
    },
    /// Operators only. A revoked key never returns, and its edits that no cut holds are dead.
    Revoke {
        peers: Vec<PeerId>,
        reason: String,
    },
    /// Operators only. An empty list leaves the choice to the leader again.
    SetVoters(Vec<PeerId>),
    /// Operators only.
    SetPolicy(Policy),
    Claim(Claim),
    /// Operators only: empties a document that nobody can supply, on every peer.
    GiveUp {
        doc: String,
    },
    /// Operators only: gives up on a council whose majority is lost for good, and begins a new one on this peer. A
    /// council that still works refuses it, unless it is waiting for peers that may hold a lost cut. It then gives
    /// up on those instead.
    Restore {
        reason: String,
    },
}

impl Motion {
    pub(crate) fn expels(&self) -> &[PeerId] {
        match self {
            Motion::Remove { peers, .. } | Motion::Retire { peers, .. } | Motion::Revoke { peers, .. } => peers,
            _ => &[],
        }
    }
}

/// Why a motion changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Denial {
    #[error("this peer is not a member of the fleet")]
    NotMember,
    #[error("only an operator can do that")]
    NotOperator,
    #[error("the ticket is unknown, expired or used up; ask an operator for a new one")]
    BadTicket,
    #[error("another peer has that name")]
    NameTaken,
    #[error("there is no such member")]
    NoSuchPeer,
    #[error("that peer's key is retired or revoked")]
    Revoked,
    #[error("a name, a reason or a number in the request is out of bounds")]
    Invalid,
    #[error("that would leave the fleet without a member")]
    LastMember,
    #[error("that would leave the fleet without an operator")]
    LastOperator,
    #[error("the claim reaches into the newest cut")]
    InCut,
    #[error("the claim carries edits of a revoked peer")]
    RevokedAuthor,
    #[error("another peer has claimed those edits, and has {wait:?} left to issue them")]
    LockedOut { wait: Duration },
    #[error("the council still works, so there is nothing to restore")]
    CouncilAlive,
}

/// One peer's undecided motions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MotionBatch {
    pub from: PeerId,
    /// How far its sender had read. One that had not read its last decision may be a repeat, and is ignored.
    pub read: Index,
    /// Each with a random token to know it by, and the peer on whose behalf it is made.
    pub motions: Vec<(u32, PeerId, Motion)>,
}

/// The council's answer to one peer's last batch of motions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Decision {
    pub index: Index,
    pub results: Vec<(u32, Result<(), Denial>)>,
}
