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
    /// The neighbour's driver, in the bulk stream. It has the number that `Routed` has in the live one.
    Background,
}

impl Lane {
    const ALL: [Lane; 4] = [Lane::Payload(Channel::Live), Lane::Routed, Lane::Tree, Lane::Payload(Channel::Bulk)];

    pub(super) fn channel(self) -> Channel {
        match self {
            Lane::Payload(channel) => channel,
            Lane::Routed | Lane::Tree => Channel::Live,
            Lane::Background => Channel::Bulk,
        }
    }

    /// What a header that was read as this means in the bulk stream.
    pub(super) fn in_bulk(self) -> Lane {
        if self == Lane::Routed { Lane::Background } else { self }
    }

    pub(super) fn header(self, length: usize) -> u64 {
        let listed = if self == Lane::Background { Lane::Routed } else { self };
        (length as u64) << 2 | Lane::ALL.iter().position(|&lane| lane == listed).expect("all are listed") as u64
    }

    pub(super) fn of_header(header: u64) -> (Lane, usize) {
        (Lane::ALL[header as usize & 3], (header >> 2) as usize)
    }
}
