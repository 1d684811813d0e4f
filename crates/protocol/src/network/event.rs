//! What the network tells its caller: events, and the state of each link.

use super::session::Channel;
use crate::identity::{Key, PeerId};
use crate::ledger::Credentials;
use std::time::Duration;

/// Never reused within one start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub(super) u32);

/// What has happened on the network.
#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// `local` if the neighbour is at the same site, and `upward` if it is our parent.
    Up {
        /// Its name from now on.
        link: LinkId,
        /// Who is at the other end.
        key: Key,
        /// Whether that is at this site.
        local: bool,
        /// Whether that is this peer's parent.
        upward: bool,
    },
    /// A link has ended, and what was on its way is lost. An outage does not do this.
    Down {
        /// Its name is never used again.
        link: LinkId,
    },
    /// The next message from a neighbour.
    Message {
        /// That it came by.
        link: LinkId,
        /// Which of its streams.
        channel: Channel,
        /// As they were sent.
        bytes: Vec<u8>,
    },
    /// A message that some member has routed here by way of the tree.
    Routed {
        /// By its own word.
        from: PeerId,
        /// How many links it has crossed.
        hops: u8,
        /// As they were sent.
        bytes: Vec<u8>,
    },
    /// A peer of the roster, or a contact, has a ledger with another history. No link to it is made.
    Forked {
        /// Which peer.
        key: Key,
    },
    /// A trusted peer says that its side of a fork has revoked an operator.
    Revoked {
        /// Which peer.
        key: Key,
        /// Not checked yet. It is an encoded [`Revocation`](crate::ledger::Revocation), or the start of one.
        bytes: Vec<u8>,
    },
    /// A stranger says that it has joined since this peer's roster.
    Introduced {
        /// Which stranger.
        key: Key,
        /// Not checked yet.
        credentials: Credentials,
    },
    /// A neighbour has acknowledged what this peer never sent. So its memory has gone back, as with a snapshot's.
    Reverted(Key),
}

/// The state of one link, for people to read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkStatus {
    /// Which one.
    pub link: LinkId,
    /// Who is at the other end.
    pub key: Key,
    /// `None` unless it is a member.
    pub peer: Option<PeerId>,
    /// It is in no roster here, is no contact, and has shown no good ticket.
    pub is_stranger: bool,
    /// Whether that is at this site.
    pub local: bool,
    /// Whether that is this peer's parent.
    pub upward: bool,
    /// Whether it answers.
    pub alive: bool,
    /// Since its last packet.
    pub silent_for: Duration,
    /// The usual round trip.
    pub rtt: Duration,
    /// The rate that this end sends at.
    pub rate_kbit: u32,
    /// What waits to be sent.
    pub queued_bytes: u64,
    /// Headers included.
    pub sent_bytes: u64,
    /// Headers included.
    pub received_bytes: u64,
}
