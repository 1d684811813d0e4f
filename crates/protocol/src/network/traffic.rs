//! Where the bytes went.

/// Bytes sent to other sites since the start, by purpose. Each packet counts [`OVERHEAD_BYTES`](super::OVERHEAD_BYTES) more than its length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Pings, probes, and acknowledgements that found no packet to ride on.
    pub keepalive: u64,
    /// Finding a parent, and news of who is where.
    pub tree: u64,
    /// The council's messages.
    pub routed: u64,
    /// Replication's messages, and those of the background channel.
    pub payload: u64,
    /// Bytes that were sent again because they seemed lost.
    pub resent: u64,
    /// Parities, and small packets' bytes repeated in the next.
    pub redundant: u64,
    /// Of the packets that carried any part of a stream.
    pub headers: u64,
}
