//! What peers ask of the council, and its answers.
//!
//! A new kind of request is a variant of [`Motion`]. `permission` says who may ask for it, and `decide` what it does.

use super::claim::Claim;
use super::policy::Policy;
use super::roster::Rights;
use super::ticket::{TicketId, TicketProof};
use crate::change::Index;
use crate::identity::{PeerId, Profile};
use crate::time::Wall;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A request to change the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Motion {
    /// Operators only. The ticket admits `uses` peers, until `expires` has passed by the leader's wall clock or by the
    /// fleet's age.
    Invite {
        /// Made from the secret that newcomers will hold.
        ticket: TicketId,
        /// How many of them.
        uses: u32,
        /// By the operator's wall clock, in case the leader's is behind.
        asked: Wall,
        /// From when the council decides this.
        expires: Duration,
        /// What they may do.
        rights: Rights,
    },
    /// Any member may pass this on for a stranger.
    Join {
        /// The stranger's.
        profile: Profile,
        /// What it showed.
        proof: TicketProof,
    },
    /// Any member may pass this on for a removed peer.
    Return {
        /// The newest that the peer had read. The request may be held up for days, and must not undo a later removal.
        epoch: u64,
    },
    /// Changes the sender's own name, site, address or link.
    SetProfile(Profile),
    /// Operators only.
    Remove {
        /// Cleanup no longer waits for these, and they may return.
        peers: Vec<PeerId>,
        /// For the history.
        reason: String,
    },
    /// Operators only. A retired key never returns, but what others hold of its edits is still carried home.
    Retire {
        /// Members, or removed peers.
        peers: Vec<PeerId>,
        /// For the history.
        reason: String,
    },
    /// Operators only. A revoked key never returns, and its edits that no cut holds are dead.
    Revoke {
        /// In any standing.
        peers: Vec<PeerId>,
        /// For the history.
        reason: String,
    },
    /// Operators only. An empty list leaves the choice to the leader again.
    SetVoters(Vec<PeerId>),
    /// Operators only.
    SetPolicy(Policy),
    /// Asks for leave to issue stranded edits again.
    Claim(Claim),
    /// [`Motion::Close`], as builds before identities asked for it. A voter's log may still have one.
    GiveUp {
        /// Its name.
        doc: String,
        /// How far the operator's peer had read when it found the document damaged.
        read: Index,
    },
    /// Operators only: gives up on a council whose majority is lost for good, and begins a new one on this peer. A
    /// council that still works refuses it, unless it is waiting for peers that may hold a lost cut. It then gives
    /// up on those instead.
    Restore {
        /// For the history.
        reason: String,
    },
    /// Operators only: ends a document that nobody can supply, on every peer and for ever.
    Close {
        /// Its identity.
        doc: String,
        /// That of the document which takes its name. [`Request::BeginAnew`](crate::api::Request::BeginAnew) makes it.
        successor: String,
    },
    /// Like `SetProfile`, from another folder than the one that the roster names. An epoch records that cleanup no longer
    /// waits for that one.
    TakeOver(Profile),
}

impl Motion {
    /// If it is an invitation: the ticket, its uses, and how long it lasts.
    pub(crate) fn invitation(&self) -> Option<(TicketId, u32, Duration)> {
        let &Motion::Invite { ticket, uses, expires, .. } = self else { return None };
        Some((ticket, uses, expires))
    }

    /// The same invitation as if it were made `now`, with what is left of its time.
    pub(crate) fn ending_by(mut self, end: Wall, now: Wall) -> Motion {
        if let Motion::Invite { asked, expires, .. } = &mut self {
            (*asked, *expires) =
                (now, Duration::from_secs(end.unix_seconds.saturating_sub(now.unix_seconds)).min(*expires));
        }
        self
    }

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
    /// Its sender is removed, or was never admitted.
    #[error("this peer is not a member of the fleet")]
    NotMember,
    /// Its sender is an ordinary member.
    #[error("only an operator can do that")]
    NotOperator,
    /// The invitation is of no use.
    #[error("the ticket is unknown, expired or used up; ask an operator for a new one")]
    BadTicket,
    /// The profile's name is in use.
    #[error("another peer has that name")]
    NameTaken,
    /// A newcomer's site differs from another only in case.
    #[error("the fleet spells that site with other capitals; write it as `driftline members` does on a member")]
    SiteMisspelt,
    /// It names a peer that is not in the roster, or a voter that is no member.
    #[error("there is no such member")]
    NoSuchPeer,
    /// The peer can never return.
    #[error("that peer's key is retired or revoked")]
    Revoked,
    /// Something in it is empty, too long or inconsistent.
    #[error("a name, a reason or a number in the request is out of bounds")]
    Invalid,
    /// It would remove every member.
    #[error("that would leave the fleet without a member")]
    LastMember,
    /// It would retire or revoke every operator.
    #[error("that would leave the fleet without an operator")]
    LastOperator,
    /// A checkpoint covers some of the claimed edits, so they are alive as they are.
    #[error("the claim reaches into the newest cut")]
    InCut,
    /// Some of the claimed edits are a revoked peer's.
    #[error("the claim carries edits of a revoked peer")]
    RevokedAuthor,
    /// Another peer's claim to some of the same edits still stands.
    #[error("another peer has claimed those edits, and has {wait:?} left to issue them")]
    LockedOut {
        /// Until the claim may be made again.
        wait: Duration,
    },
    /// A restoration was decided by the council that it was meant to replace.
    #[error("the council still works, so there is nothing to restore")]
    CouncilAlive,
    /// The text that was to be given up is gone, and the document has a new one.
    #[error("that document has been given up meanwhile, and begun anew; `driftline losses` has what it read here")]
    GivenUpSince,
    /// It would give a reader a seat, or leave nobody else to have one.
    #[error("a member that can only read cannot vote, and the fleet needs one that can")]
    ReaderCannotVote,
    /// No longer given. It keeps its place, since denials are stored by number.
    #[error("this peer holds only some folders, so ask on one that holds them all")]
    LacksFolders,
    /// It would remove every member that holds all folders.
    #[error("that would leave no member that holds every folder; first run `driftline folders add --all` on another")]
    LastWithAllFolders,
}

/// The council's answer to one peer's last batch of motions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Decision {
    pub index: Index,
    pub results: Vec<(u32, Result<(), Denial>)>,
}
