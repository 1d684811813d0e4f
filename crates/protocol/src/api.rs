//! What passes between a peer and the clients that its driver serves.

use crate::change::{Change, Index};
use crate::identity::Key;
use crate::ledger::Denial;
use crate::time::Wall;
use driftline_text::{Renaming, Span, Splice, Version};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Chosen by the driver, to match a reply with its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Names one visible text of one document on one peer. HTTP calls it `version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Revision(pub u64);

#[derive(Clone, Debug)]
pub enum Request {
    /// Creates the document if it is missing, and answers `Done`.
    Create { doc: Arc<str> },
    /// Answers `Text`.
    Read { doc: Arc<str> },
    /// Answers `Saved`. Patches refer to `base` if it is given. A retry with the same `id` takes effect once.
    Edit { doc: Arc<str>, id: String, base: Option<Revision>, patches: Vec<Splice> },
    /// Answers `Saved`.
    Append { doc: Arc<str>, id: String, text: String },
    /// Answers `Saved` if an edit with this `id` is remembered, and changes nothing either way.
    Recall { doc: Arc<str>, id: String },
    /// Answers `Text`; each later change is an [`Output::Changed`]. An `open` document catches up first.
    Watch { doc: Arc<str>, open: bool },
    /// Ends one `Watch` that had the same `open`, and answers `Done`.
    Unwatch { doc: Arc<str>, open: bool },
    /// Drops the reports of losses up to this number, and answers `Done`.
    Dismiss { through: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Done,
    Text {
        text: String,
        revision: Revision,
        markers: u64,
        /// False from a start until this peer has caught up with another member.
        confirmed: bool,
        /// The ids of the text, from left to right. Only a `Watch` is told.
        runs: Vec<Span>,
    },
    /// On disk. `ids` name the edit for good, on every peer.
    Saved {
        revision: Revision,
        ids: Span,
    },
}

/// Why a request changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("this peer is still joining, and does not hold that document yet")]
    Joining,
    #[error("there is no such document")]
    NoSuchDocument,
    #[error("no edit with that id is remembered")]
    NoSuchEdit,
    #[error("a document's name has 1 to 255 bytes and no control characters")]
    BadName,
    #[error("an edit's id has 1 to 255 bytes")]
    BadId,
    #[error("a patch reaches past the end of the text")]
    OutOfRange,
    #[error("the edit is too large")]
    TooLarge,
    #[error("the base version is too old; read the document again")]
    BaseTooOld,
    #[error("this peer's key is retired or revoked")]
    Revoked,
    #[error("the document is damaged on this disk, and is being fetched again from other peers")]
    Damaged,
}

/// What a peer asks of its driver. Nothing comes out until all that led to it is on disk.
#[derive(Clone, Debug)]
pub enum Output {
    /// May be lost, doubled or reordered on the way.
    Packet {
        to: Key,
        bytes: Vec<u8>,
    },
    Reply {
        id: RequestId,
        result: Result<Reply, Rejection>,
    },
    /// A watched document changed. For a local edit this comes just before its reply.
    Changed {
        doc: Arc<str>,
        revision: Revision,
        splices: Vec<Splice>,
        /// The ids of the characters that the splices leave new in the text, from left to right.
        runs: Vec<Span>,
        /// The edit that caused it. None if the copy was replaced as a whole, as in catching up.
        ids: Option<Span>,
        /// The client's id for it, if it was made here.
        edit_id: Option<String>,
    },
    /// The council's answer to [`Peer::submit`](crate::Peer::submit).
    Decided {
        id: RequestId,
        result: Result<(), Denial>,
    },
    Witness(Witness),
}

/// What a peer did, for a checker to judge. Nothing in the protocol reads these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Witness {
    /// Made here. If it is `stranded` from birth, it applies only to the old copy and is never sent.
    Issued {
        doc: Arc<str>,
        change: Change,
        stranded: bool,
    },
    /// Issued again, under the claim at that place in the ledger. The newest claim's version is the one that counts.
    Reissued {
        doc: Arc<str>,
        change: Change,
        claim: Index,
    },
    Withdrawn {
        doc: Arc<str>,
        ids: Version,
    },
    /// It has read that these ids have moved to another stream.
    Renamed(Renaming),
    /// The document may now show edits that it did not show before.
    Grew {
        doc: Arc<str>,
    },
    /// It holds all of this checkpoint, and will say so.
    Acknowledged {
        checkpoint: Index,
        cut: Arc<Version>,
    },
    /// It holds the checkpoint of a write-off that it proposed, with only this much of each document.
    WrittenOff {
        checkpoint: Index,
        cut: Arc<Version>,
        docs: Vec<(Arc<str>, Kept)>,
    },
    /// From now on it discards the markers whose deletes lie in `cut`. `epoch` is the newest that it has read.
    MayDiscard {
        checkpoint: Index,
        cut: Arc<Version>,
        epoch: u64,
    },
    /// One copy of this document, in memory or on disk, has just lost the markers of `checkpoint`.
    Discarded {
        doc: Arc<str>,
        checkpoint: Index,
    },
}

/// How much of a document a write-off kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kept {
    /// The newest that its copy showed in full.
    pub checkpoint: Index,
    /// The edits in that copy, among those of other documents.
    pub ids: Version,
    /// Then its markers are lost too.
    pub was_preview: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    Joining,
    Member,
    Removed,
    Rejoining,
    Retired,
    Revoked,
}

/// What became of one of this peer's edits that the fleet lacked after a removal or a restore.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The client's id for the edit. Empty if this disk does not know it.
    pub id: String,
    pub ids: Span,
    pub doc: String,
    pub outcome: Outcome,
    /// What it inserted.
    pub text: String,
    /// Where it stood when the report was made.
    pub position: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Outcome {
    Exact,
    Moved,
    AlreadyGone,
    Refused,
}

/// Something that damage to a disk has cost this peer, or may have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// Rises from one to the next.
    pub number: u64,
    pub at: Wall,
    /// None if it may be any document, or if the name is lost too.
    pub doc: Option<String>,
    pub what: Lost,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lost {
    /// Edits that cannot be named. Those that any other peer has come back.
    Unknown,
    /// An edit that this peer called saved, with the client's id for it. A retry takes effect.
    Edit { id: String, ids: Span },
    /// Text that could be read, and could not be put in its place.
    Text(String),
    /// An operator gave the document up. This is what could be read of it here.
    GivenUp(String),
    /// Some receipts or reports, and no edit. A retry of an edit whose receipt is gone takes effect again.
    Records,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    pub name: Arc<str>,
    pub live_bytes: u64,
    pub markers: u64,
    /// When it was last edited, by anyone, on this peer's clock.
    pub changed: Wall,
}

/// How far a saved edit is known to have got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reach {
    ThisPeer,
    AnotherSite,
    Everyone,
}

/// A peer's own health. The roster, the table and the links are read from the ledger and the network.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Health {
    pub state: State,
    pub confirmed: bool,
    /// The newest checkpoint that it holds in full.
    pub held: Index,
    pub documents: usize,
    /// Deleted characters still kept, in memory or on disk. Deletes that are not folded yet count in full.
    pub markers: u64,
    /// Heap held by documents, and by unwritten data.
    pub memory_bytes: usize,
    pub disk_bytes: u64,
    /// How far the least travelled of this peer's own edits has got.
    pub reach: Reach,
    /// Edits that wait to be issued again.
    pub stranded: usize,
    /// Documents that a neighbour has yet to send, and how many there were when it began.
    pub behind: usize,
    pub behind_at_first: usize,
    /// Documents that are damaged on this disk, and not yet repaired.
    pub damaged: Vec<Arc<str>>,
    /// How often each rare path has run since the start.
    pub counts: Vec<(&'static str, u64)>,
}
