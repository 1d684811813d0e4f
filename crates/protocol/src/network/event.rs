//! What the network tells its caller: events, the state of each link, and where the bytes went.

use crate::identity::{Key, PeerId};
use std::time::Duration;

/// Never reused within one start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub(super) u32);

#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// `local` if the neighbour is at the same site, and `upward` if it is our parent.
    Up {
        link: LinkId,
        key: Key,
        local: bool,
        upward: bool,
    },
    Down {
        link: LinkId,
    },
    Message {
        link: LinkId,
        bytes: Vec<u8>,
    },
    Routed {
        from: PeerId,
        bytes: Vec<u8>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkStatus {
    pub link: LinkId,
    pub key: Key,
    /// `None` unless it is a member.
    pub peer: Option<PeerId>,
    pub local: bool,
    pub upward: bool,
    pub alive: bool,
    pub silent_for: Duration,
    pub rtt: Duration,
    pub rate_kbit: u32,
    pub queued_bytes: u64,
    /// Headers included.
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

/// Bytes sent to other sites since the start, by purpose. Each packet counts [`CARRIER_BYTES`](super::CARRIER_BYTES) more than its length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Pings, probes, and acknowledgements that found no packet to ride on.
    pub keepalive: u64,
    /// Finding a parent, and news of who is where.
    pub tree: u64,
    pub routed: u64,
    pub payload: u64,
    pub resent: u64,
    /// Parities, and small packets' bytes repeated in the next.
    pub redundant: u64,
    /// Of the packets that carried any part of a stream.
    pub headers: u64,
}
