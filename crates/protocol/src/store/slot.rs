//! The names under which a peer keeps things.

/// What a slot holds. Most kinds have one slot for each document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Deserialize)]
pub enum Kind {
    /// The format, the generation of the log, and where in the layers each small append is.
    Head,
    /// The ledger, as a list of updates.
    Ledger,
    /// A voter's Raft log and waiting checkpoints, and rows on their way to the leader.
    Council,
    /// How far the documents have heeded the ledger, and the checkpoint that they hold.
    Progress,
    /// The cut of a base that is ahead of that checkpoint.
    Cut,
    /// A document's name, and what is known of its base.
    Metadata,
    /// A document's snapshot at a checkpoint.
    Base,
    /// A document's changes since its base.
    Journal,
    /// The text that a document's stranded changes apply to.
    OldCopy,
    /// Changes that have died, and wait to be issued again.
    Stranded,
    /// The ids that clients gave to recent edits, so that a retry takes effect once.
    Receipts,
    /// What became of edits that were stranded.
    Reports,
    /// A thin copy of a document whose new base is still on its way.
    Preview,
    /// Small appends to other slots.
    Layer,
    /// When some documents were last edited.
    Dates,
    /// What damage has cost, and what is still to be done about it.
    Losses,
    /// A returned peer's own changes that never died, until it can say what became of them.
    Unreported,
    /// What has come so far of a base or a large change.
    Partial,
    /// What the fleet remembers of every author's receipts.
    Stubs,
    /// Whether this disk may be an old one, and what tells this life of its peer from another.
    EarlierLives,
    /// A base that a neighbour has a part of.
    Kept,
    /// Only formats before 18 have these.
    CutLog,
    /// What has come of a neighbour's long ledger update.
    LedgerChunks,
    /// The same of its long subscription.
    SubscriptionChunks,
    /// The seals of a document's last edits here, until those have proved prompt or late.
    Seals,
    /// How this peer has had the passages of a document that it has edited.
    Wordings,
    /// Tickets that were issued here, and that the council has yet to hear of.
    Tickets,
    /// One addition to the old streams that all stored cuts share.
    Archive,
    /// The list of a base's segments, if it has any.
    Segments,
    /// One of those, or a summary of some. Its number says nothing of its document.
    Segment,
    /// Which changes of a long journal its base has taken, so that they no longer count.
    Spent,
    /// How far this disk has been rid of the text that each order erases.
    Erased,
    /// The changes that were saved here since the council was restored.
    OwnChanges,
    /// What is remembered of the parcels to and from one site.
    Correspondence,
    /// A bundle that crosses in several parcels, or waits for another.
    ParcelBytes,
    /// What this site last read in the parcels of another.
    Bulletin,
    /// When this peer had some checkpoints of the last month, by the fleet's age.
    Calendar,
}

/// The name of one thing in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot {
    /// What it holds.
    pub kind: Kind,
    /// Which of that kind: often a document's number.
    pub number: u32,
}

impl Kind {
    /// The slot of this kind with that number.
    pub const fn slot(self, number: u32) -> Slot {
        Slot { kind: self, number }
    }

    pub(super) fn is_the_stores_own(self) -> bool {
        matches!(self, Kind::Head | Kind::Layer)
    }

    /// It is written along with changes, and is a promise only if one of those is.
    pub(super) fn rides_on_changes(self) -> bool {
        matches!(self, Kind::Stubs | Kind::Dates)
    }

    /// It is small, and much else depends on it.
    pub(super) fn is_kept_twice(self) -> bool {
        matches!(
            self,
            Kind::Head
                | Kind::Ledger
                | Kind::Council
                | Kind::Progress
                | Kind::Cut
                | Kind::Archive
                | Kind::Metadata
                | Kind::Losses
                | Kind::Tickets
                | Kind::EarlierLives
                | Kind::Segments
                | Kind::Spent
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
