//! Who a peer is: to the transport, to the ledger, and to people.

use driftline_text::StreamId;
use serde::{Deserialize, Serialize};
use std::fmt;

/// A peer's Ed25519 public key. The driver vouches that a packet from a key came from its holder.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(pub [u8; 32]);

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0[..4].iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

/// A peer's place in the roster. It is kept through removal and return, and never given to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PeerId(pub u16);

const RANDOM_BITS: u32 = 48;

impl PeerId {
    /// A new stream of this peer. Most of it is random, so a restored disk cannot reuse an id.
    pub fn stream(self, random: u64) -> StreamId {
        StreamId(u64::from(self.0) << RANDOM_BITS | random >> (u64::BITS - RANDOM_BITS))
    }

    pub fn author_of(stream: StreamId) -> PeerId {
        PeerId((stream.0 >> RANDOM_BITS) as u16)
    }
}

/// What a peer says about itself. The roster holds one for each peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub key: Key,
    pub name: String,
    pub site: String,
    /// Where others dial it. A peer with none only dials out.
    pub address: Option<String>,
    /// Its site's link.
    pub up_kbit: u32,
    pub down_kbit: u32,
}

/// The part of a ticket that proves an operator invited its holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation(pub [u8; 16]);
