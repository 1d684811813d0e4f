//! What has come of trying each address, for a person who wonders why there is no contact.

use driftline_protocol::identity::Key;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Instant;
use utoipa::ToSchema;

/// The latest try of one address.
#[derive(Clone, Debug, PartialEq)]
pub struct Attempt {
    /// Who is sought there.
    pub key: Key,
    /// `HOST:PORT`.
    pub address: String,
    /// How it was tried.
    pub carrier: Carrier,
    /// When.
    pub at: Instant,
    /// What came of it, or of the try before while this one is under way.
    pub outcome: Outcome,
}

/// What carries the packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Carrier {
    /// The usual way.
    Udp,
    /// A tunnel, directly or through a proxy.
    Tcp,
}

/// What came of a try. It displays as a clause.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Nothing came back.
    NoAnswer,
    /// An echo came back, and no handshake has finished since.
    Answers,
    /// Whoever answers has another key.
    AnotherPeer,
    /// The peer there has another wire format.
    AnotherVersion,
    /// The name gave no address, for this reason.
    Unresolved(String),
    /// This machine, the proxy or the other end refused, in these words.
    Failed(String),
    /// A tunnel is open.
    Connected,
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Outcome::NoAnswer => write!(f, "no answer"),
            Outcome::Answers => write!(f, "it answers small packets, but no handshake has got through"),
            Outcome::AnotherPeer => write!(f, "another peer answers there"),
            Outcome::AnotherVersion => write!(f, "it runs another version of Driftline"),
            Outcome::Unresolved(why) => write!(f, "the name cannot be looked up: {why}"),
            Outcome::Failed(why) => write!(f, "{why}"),
            Outcome::Connected => write!(f, "connected"),
        }
    }
}

impl fmt::Display for Carrier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Carrier::Udp { "UDP" } else { "TCP" })
    }
}
