//! A session's two streams, and the kinds of message that share them.

/// One of the two ordered streams that a link has each way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// It goes first, and may overtake bulk that is already on its way.
    Live,
    /// It gets the rest of the link, and never overtakes what was sent live before it.
    Bulk,
}

/// Whom a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// The neighbour's replication.
    Payload(Channel),
    /// Some peer, by way of the tree.
    Routed,
    /// The neighbour's overlay.
    Tree,
}

impl Lane {
    const ALL: [Lane; 4] = [Lane::Payload(Channel::Live), Lane::Routed, Lane::Tree, Lane::Payload(Channel::Bulk)];

    pub(super) fn channel(self) -> Channel {
        if let Lane::Payload(channel) = self { channel } else { Channel::Live }
    }

    pub(super) fn header(self, length: usize) -> u64 {
        (length as u64) << 2 | Lane::ALL.iter().position(|&lane| lane == self).expect("all are listed") as u64
    }

    pub(super) fn of_header(header: u64) -> (Lane, usize) {
        (Lane::ALL[header as usize & 3], (header >> 2) as usize)
    }
}
