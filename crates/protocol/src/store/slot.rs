//! The names under which a peer keeps things.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Deserialize)]
pub enum Kind {
    /// The format, the generation of the log, and where in the layers each small append is.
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
    /// Small appends to other slots.
    Layer,
    /// When some documents were last edited.
    Dates,
    /// What damage has cost, and what is still to be done about it.
    Losses,
    /// A returned peer's own changes that never died, until it can say what became of them.
    Unreported,
    /// What has come so far of a large base.
    Partial,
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

    pub(super) fn is_the_stores_own(self) -> bool {
        matches!(self, Kind::Head | Kind::Layer)
    }

    /// It is small, and much else depends on it.
    pub(super) fn is_kept_twice(self) -> bool {
        matches!(
            self,
            Kind::Head | Kind::Ledger | Kind::Council | Kind::Progress | Kind::Cut | Kind::Entry | Kind::Losses
        )
    }
}

impl Slot {
    /// Part of the format on disk, so new kinds go at the end.
    pub fn key(self) -> u64 {
        (self.kind as u64) << u32::BITS | u64::from(self.number)
    }

    /// The slot that a blob is part of.
    pub(super) fn from_key(key: u64) -> Option<Slot> {
        // A kind is encoded as its number.
        postcard::from_bytes(&[(key >> u32::BITS) as u8]).ok().map(|kind: Kind| kind.slot(key as u32))
    }
}
