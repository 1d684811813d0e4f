//! The three kinds of message that share a session's stream.

/// Whom a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// The neighbour's replication.
    Payload,
    /// Some peer, by way of the tree.
    Routed,
    /// The neighbour's overlay.
    Tree,
}

impl Lane {
    pub(super) fn header(self, length: usize) -> u64 {
        (length as u64) << 2 | self as u64
    }

    pub(super) fn of_header(header: u64) -> Option<(Lane, usize)> {
        let lane = [Lane::Payload, Lane::Routed, Lane::Tree].get(header as usize & 3)?;
        Some((*lane, (header >> 2) as usize))
    }
}
