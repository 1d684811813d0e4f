//! The names under which a peer keeps things.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    /// The format, and the generation of the log.
    Head,
    Ledger,
    Council,
    /// How far the library has read the ledger, and the checkpoint that it holds.
    Progress,
    /// The cut of a base that is ahead of that checkpoint.
    Cut,
    /// A document's name, and what is known of its base.
    Entry,
    Base,
    Journal,
    OldCopy,
    Stranded,
    Receipts,
    Reports,
    Preview,
    /// Small appends to other slots, and the list of where each one is.
    Layer,
    Pieces,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot {
    pub kind: Kind,
    pub number: u32,
}

impl Kind {
    pub const fn slot(self, number: u32) -> Slot {
        Slot { kind: self, number }
    }
}

impl Slot {
    /// Part of the format on disk, so new kinds go at the end.
    pub fn key(self) -> u64 {
        (self.kind as u64) << u32::BITS | u64::from(self.number)
    }
}
