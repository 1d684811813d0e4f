//! What a session begins with.

use crate::network::wire::SessionId;
use std::time::Duration;

/// What the handshake settled.
pub struct Terms {
    pub id: SessionId,
    pub local: bool,
    /// This end can reach the other whenever it likes, and so does the probing.
    pub dials: bool,
    /// What is configured for our uplink and for their downlink.
    pub caps_kbit: [Option<u32>; 2],
    /// The least that either site's link was found to carry, if that is far less than is configured.
    pub found_kbit: Option<u32>,
    pub rtt: Duration,
}
