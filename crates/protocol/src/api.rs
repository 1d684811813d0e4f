//! What passes between a peer and the clients that its driver serves.
//!
//! A request that changes something is a variant of [`Request`], which `peer/requests.rs` answers. A mere question is a
//! method of [`Inspector`](crate::Inspector). Neither is answered before what the answer says is on disk.
//!
//! Wherever a client gives a document's name, it may give its [pinned](crate::naming::pinned) identity instead. Changes,
//! observations, reports and losses name documents by their identities.

mod filing;
mod forks;
mod parcels;
mod protection;
mod revoked;
mod saved;
mod tables;

pub use filing::{Collided, Collision, Deed, Filing, Known, Trashed};
pub use forks::{AbandonedCopy, Brought};
pub use parcels::{
    Awaited, BadParcel, Correspondence, Enclosure, Enclosures, MAX_PARCEL_BYTES, Packed, Unpacked, Wish,
};
pub use protection::{FolderMove, Protection};
pub use revoked::RevokedEdits;
pub(crate) use saved::{Filed, Mark, SavedChange, SavedChanges, SavedEdit, SavedInsert};
pub use tables::{Firmness, Rewrite, Table, TableEnd, TableLine};

use crate::change::{Change, Index};
use crate::identity::{Key, PeerId};
use crate::ledger::{Denial, Motion};
use crate::naming::{has_the_names, is_hidden};
use crate::time::Wall;
use driftline_text::{Id, Renumbering, Span, Splice, Version};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Chosen by the driver, to match a reply with its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Names one visible text of one document on one peer. HTTP calls it `version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Revision(pub u64);

/// Names a stretch of a peer's life in which it cannot have forgotten a receipt: from a start, or any sign of a revert, to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunId(pub u64);

/// What a client asks of one peer about its documents. Each gets one [`Output::Reply`].
#[derive(Clone, Debug)]
pub enum Request {
    /// Creates the document if it is missing, and answers `Filed`.
    Create {
        /// The document's name.
        doc: Arc<str>,
    },
    /// Answers `Text`.
    Read {
        /// The document's name.
        doc: Arc<str>,
    },
    /// Answers `Saved`. Patches refer to `base` if it is given. A retry with the same `id` takes effect once.
    Edit {
        /// The document's name.
        doc: Arc<str>,
        /// The client's own name for the edit.
        id: String,
        /// The revision that the client last saw. The patches are rebased over what has happened since.
        base: Option<Revision>,
        /// Each refers to the text that the one before it left.
        patches: Vec<Splice>,
    },
    /// An `Edit` that puts deleted text back. If another user does the same unseen, that is a conflict, even in contact.
    Undo {
        /// The document's name.
        doc: Arc<str>,
        /// The client's own name for the edit.
        id: String,
        /// The revision that the patches refer to.
        base: Option<Revision>,
        /// Each refers to the text that the one before it left.
        patches: Vec<Splice>,
        /// As in a `LateEdit`, if it is late too.
        passages: Vec<Passage>,
    },
    /// An `Edit` that brings back an earlier text. If another user does the same unseen, the two end with one copy of it.
    /// It may be of any size. It gets `BaseTooOld` if an edit since `base` has touched a place where it inserts.
    Restore {
        /// The document's name.
        doc: Arc<str>,
        /// The client's own name for the edit.
        id: String,
        /// The revision that the patches refer to.
        base: Revision,
        /// Each refers to the text that the one before it left.
        patches: Vec<Splice>,
    },
    /// Operators only: has every peer forget the document's earlier texts, and answers `Done`.
    EraseHistory {
        /// The document's name.
        doc: Arc<str>,
    },
    /// An `Edit` whose author worked on an older text, as in a file or a draft. Its client has placed it by ids.
    LateEdit {
        /// The document's name.
        doc: Arc<str>,
        /// The client's own name for the edit.
        id: String,
        /// The revision on which the client placed it.
        base: Revision,
        /// Each refers to the text that the one before it left.
        patches: Vec<Splice>,
        /// How its author wants the text to read, from left to right.
        passages: Vec<Passage>,
    },
    /// Answers `Saved`.
    Append {
        /// The document's name.
        doc: Arc<str>,
        /// The client's own name for the edit.
        id: String,
        /// For the end of the document.
        text: String,
    },
    /// An `Append` that first ends the document's last line, if that is open.
    AppendLines {
        /// The document's name.
        doc: Arc<str>,
        /// The client's own name for the edit.
        id: String,
        /// For the end of the document.
        text: String,
    },
    /// Answers `Saved` if an edit with this `id` is remembered, and changes nothing either way.
    Recall {
        /// The document's name.
        doc: Arc<str>,
        /// The client's own name for the edit.
        id: String,
    },
    /// An edit that takes effect only in this run, as one with a `base` does. A later run says what became of it. For a
    /// `Recall`, the first run in which the id may have been used.
    InRun {
        /// As the peer last named it to the client.
        run: RunId,
        /// What is asked.
        request: Box<Request>,
    },
    /// Answers `Text`; each later change is an [`Output::Changed`]. An `open` document catches up first.
    Watch {
        /// The document's name.
        doc: Arc<str>,
        /// Whether a person has it in front of them.
        open: bool,
    },
    /// A `Watch` that waits, as a `Read` does, while an old disk catches up. A plain one does not, so that people can write.
    ReadAndWatch {
        /// The document's name.
        doc: Arc<str>,
        /// As for `Watch`.
        open: bool,
    },
    /// Ends one `Watch` that had the same `open`, and answers `Done`.
    Unwatch {
        /// The identity that the `Watch` was answered with, since its name may have changed.
        doc: Arc<str>,
        /// Whether a person has it in front of them.
        open: bool,
    },
    /// Renames, trashes or restores, and answers `Filed`.
    File {
        /// The client's own name for the change. A retry with the same one takes effect once.
        id: Option<String>,
        /// What to do.
        filing: Filing,
    },
    /// Operators only: makes the document that is to take a damaged one's place, and answers `Begun`.
    BeginAnew {
        /// The damaged one's name, or [`NAMES_LABEL`](crate::naming::NAMES_LABEL).
        doc: Arc<str>,
        /// Whether it begins with the text that can be read here, or empty.
        keep: bool,
    },
    /// Makes anew the edits that only a fork's abandoned side has of one document, and answers `BroughtHome`.
    BringHome(Box<AbandonedCopy>),
    /// Ends [`Config::is_bringing_home`](crate::config::Config::is_bringing_home), and answers `Done`.
    EndBringingHome,
    /// An operator's decision on edits that a revocation took out. It answers `Done`, and their holders act on it later.
    DecideRevoked {
        /// Each a [`RevokedEdits::key`].
        keys: Vec<u64>,
        /// Otherwise they stay out.
        bring_back: bool,
    },
    /// Ends a conflict for everyone, and answers `Done`.
    Settle {
        /// As it was listed.
        conflict: ConflictId,
        /// Takes the place of the passage. Without it, that stays as it reads.
        text: Option<String>,
    },
    /// Undoes a `Settle` that this peer has made since it started, so that the conflict is back. Answers `Done`.
    Reopen {
        /// As it was settled.
        conflict: ConflictId,
    },
    /// Changes all these tables or none, in this order, and answers `Done`. Other peers may see one change before the next.
    RewriteTables {
        /// What to do.
        rewrites: Vec<Rewrite>,
        /// Refuses it unless this peer is an operator.
        needs_operator: bool,
    },
    /// A `File` of a folder and a `RewriteTables`, both or neither, in one commit. Answers `Filed`.
    /// The folder may have no documents if the rewrites name something in it. A retry of the filing rewrites nothing.
    FileWithTables {
        /// As for `File`.
        id: Option<String>,
        /// What to do to the documents.
        filing: Filing,
        /// None if the caller knows this for a retry. Then nothing changes, even if the first try found no documents.
        rewrites: Option<Vec<Rewrite>>,
    },
    /// Replaces [`Config::folders`](crate::config::Config::folders) until the next start, and answers `Done`.
    ChooseFolders(crate::selection::Selection),
    /// Has the sizes of the fleet's folders fetched anew, and answers `Done` at once.
    AskForFolders,
    /// Writes parcels with all that a site has not acknowledged, and answers `Packed`.
    Pack {
        /// Its name.
        site: String,
        /// For each parcel.
        max_bytes: usize,
        /// What goes along.
        enclosures: Enclosures,
    },
    /// Reads one parcel, and answers `Unpacked`.
    Unpack(Arc<[u8]>),
    /// Drops the reports of losses up to this number, and answers `Done`.
    Dismiss {
        /// A [`Loss::number`].
        through: u64,
    },
}

/// What the author of a [`Request::LateEdit`] has between two characters. Ids are those that the text was saved under.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Passage {
    /// The character on its left. None at the start of the text.
    pub after: Option<Id>,
    /// The character on its right. None at the end of the text.
    pub before: Option<Id>,
    /// What its author found there.
    pub was: String,
    /// What its author left there.
    pub text: String,
    /// What somebody else had made of it by the time it was placed. Then it is a conflict from the start.
    pub rival: Option<String>,
    /// Who that was, if it is known. Otherwise the ids of the text tell.
    pub rival_author: Option<PeerId>,
}

impl Request {
    /// Ties it to `run`, if there is one.
    pub fn in_run(self, run: Option<RunId>) -> Request {
        match run {
            Some(run) => Request::InRun { run, request: Box::new(self) },
            None => self,
        }
    }

    /// What it asks, in whichever run.
    pub fn without_run(&self) -> &Request {
        if let Request::InRun { request, .. } = self { request.without_run() } else { self }
    }
}

/// The answer to a request that succeeded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// It has taken effect, and there is nothing more to say.
    Done,
    /// On disk. These are the documents that it was about.
    Filed(Vec<Known>),
    /// The successor is on disk. It takes the name once the council has agreed to this.
    Begun(Box<Motion>),
    /// These edits to that document are on disk. They go from left to right.
    BroughtHome(Known, Vec<Brought>),
    /// All that they say is on disk.
    Packed(Result<Packed, BadParcel>),
    /// All that it has brought is on disk.
    Unpacked(Result<Box<Unpacked>, BadParcel>),
    /// A document as it stands.
    Text {
        /// Which one.
        doc: Known,
        /// All of it.
        text: String,
        /// For an edit to name as its `base`.
        revision: Revision,
        /// How many deleted characters it still keeps a place for.
        markers: u64,
        /// False from a start until this peer has caught up with another member.
        confirmed: bool,
        /// For an edit to name, if it has no `base`.
        run: RunId,
        /// The ids of the text, from left to right. Only a `Watch` is told.
        runs: Vec<Span>,
    },
    /// On disk. `ids` name the edit for good, on every peer.
    Saved {
        /// Of the text with this edit in it.
        revision: Revision,
        /// One for each inserted character, and one for each delete.
        ids: Span,
        /// It has taken effect just now, and the peer cannot rule out that it did so before, on a disk that is gone.
        maybe_saved_before: bool,
    },
}

/// Why a request changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// The peer does not hold the document yet.
    #[error("this peer is still joining or catching up, and does not hold that document yet")]
    Joining,
    /// No document has that name.
    #[error("there is no such document")]
    NoSuchDocument,
    /// The document lies in a folder that this peer has not chosen.
    #[error("this peer does not hold that folder")]
    NotHeld,
    /// A `Recall` found nothing.
    #[error("no edit with that id is remembered")]
    NoSuchEdit,
    /// A `Settle` came too late, or named nothing.
    #[error("no conflict has that id: it may be settled, or its passage may have changed")]
    NoSuchConflict,
    /// A `Reopen` came too late, or named nothing.
    #[error(
        "the passage has changed since it was settled, or this peer does not remember settling it; its history has the earlier text"
    )]
    NoSuchSettlement,
    /// The document's name is empty, too long, or has a control character.
    #[error("a document's name has 1 to 255 bytes and no control characters")]
    BadName,
    /// A new name has a part that paths or people would drop.
    #[error("no part of a new name may be empty, `.` or `..`, or begin or end with a space")]
    OddName,
    /// A live document has that name.
    #[error("there is a document called {0} already")]
    NameTaken(String),
    /// A new name differs from this one only in case, or in ways that cannot be seen.
    #[error("that name looks like {0}, which is another document's")]
    LooksLike(String),
    /// No live document's name begins with that.
    #[error("there is no such folder")]
    NoSuchFolder,
    /// The trash has no such document, or has been emptied of it.
    #[error("that is not in the trash")]
    NotInTrash,
    /// An emptying would take an edit that its operator has not been shown.
    #[error("it has an edit that came after you last listed the trash; look at the trash again")]
    EditedUnseen,
    /// The document takes no more edits.
    #[error("the document has been deleted, and the trash emptied")]
    Emptied,
    /// This peer is an ordinary member.
    #[error("only an operator can do that")]
    NotOperator,
    /// It cannot be known which document has a name.
    #[error("the documents' names are damaged on this disk, and are being fetched again from other peers")]
    NamesDamaged,
    /// The client's id for the edit is empty or too long.
    #[error("an edit's id has 1 to 255 bytes")]
    BadId,
    /// A patch does not fit the text.
    #[error("a patch reaches past the end of the text")]
    OutOfRange,
    /// The edit would be too large for other peers to take.
    #[error("the edit is too large")]
    TooLarge,
    /// A replacement differs from the text in more places than an edit can have.
    #[error("the replacement differs from the text in too many places; send it in parts, or as a delete and an insert")]
    TooScattered,
    /// The peer no longer remembers what has happened since the edit's `base`.
    #[error("the base version is too old; read the document again")]
    BaseTooOld,
    /// The run that the edit names is over, and no receipt of the last day has it. It can go again in the present run.
    #[error("that run is over, and no such edit was saved in the last 24 hours; unless it is older, send it again")]
    RunEnded,
    /// The request is from an earlier run, and the peer may have lost that run's receipts. Otherwise this would be the answer.
    #[error("this peer's disk may be new, put back or damaged, so it cannot say whether an earlier try was saved")]
    InDoubt(Box<Rejection>),
    /// A retry of an edit that was saved, and is named as lost. To put its text back takes a new id.
    #[error("an earlier try was saved and then lost with a disk; unless another peer brings it back, enter it anew")]
    EditLost,
    /// A retry of an edit that was saved, and of which nothing shows that it has outlasted a write-off.
    #[error("an earlier try was saved, but a write-off may have taken it since; read the document again")]
    MaybeWrittenOff,
    /// The peer can never return to the fleet, and takes no more edits.
    #[error("this peer's key is retired or revoked")]
    Revoked,
    /// The peer has [`Rights::Read`](crate::ledger::Rights::Read).
    #[error("this peer was invited only to read; to write, it must join anew with another ticket")]
    ReadOnly,
    /// This peer is none of the editors of that [protected](Protection) folder.
    #[error("{0} is protected, and this laptop is not one of its editors")]
    Protected(String),
    /// A move would take the name from that protected folder.
    #[error("{0} is protected under that name; an operator must unprotect it before it is moved")]
    StaysProtected(String),
    /// The document cannot be read from this disk.
    #[error("the document is damaged on this disk, and is being fetched again from other peers")]
    Damaged,
}

/// What a peer asks of its driver. Nothing comes out until all that led to it is on disk.
#[derive(Clone, Debug)]
pub enum Output {
    /// May be lost, doubled or reordered on the way.
    Packet {
        /// Whom it is for.
        to: Key,
        /// For their [`Peer`](crate::Peer) to be handed.
        bytes: Vec<u8>,
    },
    /// The answer to a [`Request`].
    Reply {
        /// As it was given with the request.
        id: RequestId,
        /// What came of it.
        result: Result<Reply, Rejection>,
    },
    /// A watched document changed. For a local edit this comes just before its reply.
    Changed {
        /// Its name.
        doc: Arc<str>,
        /// Of the text after the change.
        revision: Revision,
        /// What to do to the last text to get this one.
        splices: Vec<Splice>,
        /// The ids of the characters that the splices leave new in the text, from left to right.
        runs: Vec<Span>,
        /// The edit that caused it. None if the copy was replaced as a whole, as in catching up.
        ids: Option<Span>,
        /// The client's id for it, if it was made here.
        edit_id: Option<String>,
    },
    /// A watched document has been given up, and is about to be emptied. Its watchers must begin again, to get its successor.
    Closed {
        /// Its identity.
        doc: Arc<str>,
    },
    /// The council's answer to [`Peer::submit`](crate::Peer::submit).
    Decided {
        /// As it was given with the motion.
        id: RequestId,
        /// Whether it took effect.
        result: Result<(), Denial>,
    },
    /// Only if the configuration asks for these.
    Observation(Observation),
}

/// What a peer did, for a checker to judge. Nothing in the protocol reads these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Observation {
    /// Made here. If it is `stranded` from birth, it applies only to the old copy and is never sent.
    Issued {
        /// Its name.
        doc: Arc<str>,
        /// As it was journalled.
        change: Change,
        /// Whether it waits to be issued again.
        stranded: bool,
        /// How far its author had read the ledger.
        read: Index,
        /// The checkpoint that the visible copy held. It is the basis, unless that was an old copy.
        settled: Index,
        /// That of each insert.
        footings: Vec<Option<Id>>,
    },
    /// It has judged its edits to this document by the fleet's copy.
    Looked {
        /// Its name.
        doc: Arc<str>,
        /// The edits in that copy, among those of other documents.
        holds: Version,
        /// The first ids of its text, from left to right.
        text: Vec<Span>,
        /// The deleted characters of which the copy still has a marker.
        markers: Version,
        /// The checkpoint that the copy holds in full.
        level: Index,
        /// The deletes whose markers it has lost.
        purged: Arc<Version>,
        /// The number of the newest [`Reordering`] by then.
        notice: u64,
        /// It knows that it can never return, and so will not look again.
        is_last: bool,
    },
    /// Damage has left changes to this document no true old copy, so they are placed by their anchors alone.
    Loosened {
        /// Its name.
        doc: Arc<str>,
    },
    /// Issued again, under the claim at that place in the ledger. Only what was issued under the newest claim counts.
    Reissued {
        /// Its name.
        doc: Arc<str>,
        /// With its new anchors and clocks.
        change: Change,
        /// Where its claim stands.
        claim: Index,
    },
    /// Some edits have died, and have been taken out of the document.
    Withdrawn {
        /// Its name.
        doc: Arc<str>,
        /// Of those edits.
        ids: Version,
    },
    /// It has read that these ids have moved to another stream.
    Renumbered(Renumbering),
    /// The document may now show edits that it did not show before.
    Grew {
        /// Its name.
        doc: Arc<str>,
    },
    /// It holds all of this checkpoint, and will say so.
    Acknowledged {
        /// Where it stands in the ledger.
        checkpoint: Index,
        /// The edits that it covers.
        cut: Arc<Version>,
    },
    /// It holds the checkpoint of a write-off that it proposed, with only this much of each document.
    WrittenOff {
        /// Where it stands in the ledger.
        checkpoint: Index,
        /// The edits that it covers.
        cut: Arc<Version>,
        /// By name.
        docs: Vec<(Arc<str>, Retained)>,
    },
    /// From now on it discards the markers whose deletes lie in `cut`. `epoch` is the newest that it has read.
    MayDiscard {
        /// The stable checkpoint.
        checkpoint: Index,
        /// The edits that it covers.
        cut: Arc<Version>,
        /// Its number.
        epoch: u64,
    },
    /// One copy of this document, in memory or on disk, has just lost the markers of `checkpoint`.
    Discarded {
        /// Its name.
        doc: Arc<str>,
        /// A stable one.
        checkpoint: Index,
    },
}

/// How much of a document a write-off kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Retained {
    /// The newest that its copy showed in full.
    pub checkpoint: Index,
    /// The edits in that copy besides that checkpoint's, among those of other documents.
    pub ids: Version,
    /// Then its markers are lost too.
    pub was_preview: bool,
    /// It was pieced together from a base that had been purged by a checkpoint which damage has taken.
    pub was_purged_further: bool,
    /// It was pieced together from a root whose list of segments had gone.
    pub was_bare_root: bool,
}

/// How a peer stands with the fleet, as far as it has heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    /// It waits to be admitted for the first time, or for the documents.
    Joining,
    /// It syncs with the fleet, and cleanup waits for it.
    Member,
    /// Cleanup goes on without it. It still takes edits, and asks to return.
    Removed,
    /// It has been admitted again, and is catching up and issuing its stranded edits.
    Rejoining,
    /// An operator has ended its membership for good.
    Retired,
    /// The same, and its edits that no checkpoint covers are dead.
    Revoked,
}

/// What became of one of this peer's edits that the fleet lacked after a removal or a restore.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The client's id for the edit. Empty if this disk does not know it.
    pub id: String,
    /// The ids that it was saved with.
    pub ids: Span,
    /// The document's name.
    pub doc: String,
    /// What it did in the end.
    pub outcome: Outcome,
    /// What it inserted.
    pub text: String,
    /// What it deleted.
    pub targets: Vec<Span>,
    /// Why it needs a report.
    pub cause: Cause,
    /// What has happened to it, if it is moved. The first release did not record that.
    pub moved_by: Option<MovedBy>,
    /// The characters on its two sides when the report was made, which hold its place once it has left no trace. None for
    /// either is that end of the document.
    pub neighbours: Option<[Option<Id>; 2]>,
    /// If it is refused: the parts of its text that had not been deleted, each with its position in the copy that they
    /// were taken out of. In that order, one author's parts read as they did.
    pub remains: Vec<(usize, String)>,
}

impl Report {
    /// Of the edits to hidden documents, people hear only of a rename or a trashing that came to nothing.
    pub fn is_for_clients(&self) -> bool {
        !is_hidden(&self.doc) || has_the_names(&self.doc) && self.outcome == Outcome::Refused
    }
}

/// Joins the [`Report::remains`] of one author's edits to a document, as far as no other text lay between them.
pub fn passages<'a>(remains: impl Iterator<Item = &'a (usize, String)>) -> Vec<String> {
    let mut parts = Vec::from_iter(remains);
    parts.sort();
    let passages = parts.chunk_by(|(at, text), (next, _)| at + text.chars().count() == *next);
    passages.map(|parts| parts.iter().map(|(_, text)| text.as_str()).collect()).collect()
}

/// What an edit did in the end, as a [`Report`] tells it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Outcome {
    /// None of the others.
    Exact,
    /// Its text is there, but not in the surroundings that it was typed in. [`MovedBy`] says how.
    Moved,
    /// All that it deleted had been deleted by others.
    AlreadyGone,
    /// It could not be issued again. The report has its text.
    Refused,
    /// It is in the document, but nothing is left here to say whether others had deleted its neighbour or its targets.
    Unchecked,
    /// A write-off covers it, and none of its text stands, or what it deleted is back.
    Absent,
}

/// Why a report says [`Outcome::Moved`]. It gives the first of these that holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum MovedBy {
    /// The character that it was typed after has gone, by another peer's doing.
    NeighbourGone,
    /// The same of its [footing](driftline_text::Foothold::footing), so the passage that it is part of has moved.
    FootingGone,
    /// This peer has seen it change sides with other text.
    ChangedSides,
}

/// Why an edit did not simply reach the fleet, and so has a [`Report`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    /// It was typed in or beside text that had to be issued again.
    #[default]
    Waited,
    /// This peer was removed.
    Removal,
    /// It is a revoked peer's edit, or was withdrawn with one.
    Revocation,
    /// It was made on a copy that the fleet had left behind, such as one from a backup.
    OldCopy,
    /// This peer's disk was damaged.
    Damage,
    /// The council wrote off edits that no disk had.
    WriteOff,
    /// An operator gave its document up.
    GiveUp,
    /// This peer is retired or revoked.
    Expulsion,
    /// The first release did not record it.
    Unknown,
}

/// A notice that this peer shows text in another order than it did, whoever wrote that text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reordering {
    /// Rises from one to the next, and is never zero.
    pub number: u64,
    /// When the new order was first shown.
    pub at: Wall,
    /// None if it may be any document.
    pub doc: Option<String>,
    /// What has changed sides, in its new order. None if damage has left no earlier copy to compare with, so that the order
    /// is a guess.
    pub passages: Option<Vec<SwappedPassage>>,
}

/// One part of a [`Reordering`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SwappedPassage {
    /// From left to right.
    pub ids: Vec<Span>,
    /// Where it began in the earlier text.
    pub was_at: u64,
    /// Its text, or the two ends of a long one.
    pub excerpt: String,
}

/// Something that damage to a disk has cost this peer, or may have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// Rises from one to the next.
    pub number: u64,
    /// When the damage was found.
    pub at: Wall,
    /// None if it may be any document, or if the name is lost too.
    pub doc: Option<String>,
    /// What is gone.
    pub what: Lost,
}

/// What damage has cost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lost {
    /// Edits that cannot be named. Those that any other peer has come back.
    Unknown,
    /// An edit that this peer called saved, with the client's id for it. A retry is refused.
    Edit {
        /// The client's own name for the edit.
        id: String,
        /// The ids that it was saved with.
        ids: Span,
    },
    /// Text that could be read, and could not be put in its place.
    Text(String),
    /// An operator gave the document up. This is what could be read of it here, in one of its copies.
    GivenUp(String),
    /// Some receipts or reports, and no edit.
    Records,
    /// A retry took effect, and then the first try came back. These are the ids of the two.
    Doubled([Span; 2]),
    /// Deletes that this peer had were written off, and this text is back.
    Undeleted(String),
    /// This edit was sent again when the peer had said that it was not saved. Edits that the peer had forgotten have come
    /// back since, and the first try may be one of them.
    MaybeDoubled(Span),
    /// A neighbour with the same edits had another text. This is the one that was shown here.
    Differed(String),
    /// The trash was emptied of a document that was edited, renamed or restored here meanwhile. This is what it read here.
    Emptied(String),
}

/// What a machine's clocks show if it has been reverted to a snapshot with its memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RevertSign {
    /// The process has slept or stood still.
    Standstill,
    /// A clock has been put right, perhaps only after an edit. The peer must then be closed, and opened again.
    Jump,
}

/// Names a conflict on every peer, for as long as its passage stays the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConflictId(pub u64);

/// A passage that people changed while they were apart.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict {
    /// For [`Request::Settle`].
    pub id: ConflictId,
    /// Where the passage begins.
    pub position: usize,
    /// The line that it begins in, from 1.
    pub line: usize,
    /// The passage as it reads now, which may be what nobody wrote.
    pub text: String,
    /// The nearest of the rest of its lines, before it and after it.
    pub context: [String; 2],
    /// The character on its left. None at the start of the text.
    pub after: Option<Id>,
    /// The character on its right. None at the end of the text.
    pub before: Option<Id>,
    /// One may be missing until its author's peer has heard of the conflict.
    pub sides: Vec<Side>,
    /// For each side, how the passage reads if that is chosen: its wording, with all that is in no dispute. None if that cannot
    /// be worked out.
    pub choices: Vec<Option<String>>,
    /// The stretches of `text` that were written after every side, in characters.
    pub later: Vec<std::ops::Range<usize>>,
    /// An id of each edit that is known to have a part in it.
    pub edits: Vec<Id>,
}

/// How one peer had the passage of a [`Conflict`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Side {
    /// None if nothing says who it was.
    pub author: Option<PeerId>,
    /// For all of the passage.
    pub text: String,
    /// Part of it has not got here, and `…` stands in its place.
    pub is_partial: bool,
}

/// One line of the list of documents.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    /// The document's.
    pub name: Arc<str>,
    /// As peers know it.
    pub identity: Arc<str>,
    /// Of its text.
    pub revision: Revision,
    /// The size of its text in UTF-8.
    pub live_bytes: u64,
    /// How many deleted characters it still keeps a place for.
    pub markers: u64,
    /// When it was last edited, by anyone, on this peer's clock.
    pub changed: Wall,
}

/// Which edits a text was made of. Unlike a revision, it means the same on every peer and after a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Edition {
    /// The end of each stream's last edit to the document. Whoever has that has the stream's earlier ones.
    pub ids: Vec<Span>,
    /// How far the peer had read the ledger.
    pub read: Index,
    /// The newest checkpoint that the text held.
    pub held: Index,
    /// The term in which that was agreed. It tells it from a checkpoint of the same number in another history.
    pub term: u64,
}

/// A document's text, and what it misses of an earlier edition.
#[derive(Clone, Debug)]
pub struct Comparison {
    /// All of it.
    pub text: String,
    /// The ids that it was saved under, from left to right.
    pub runs: Vec<Span>,
    /// Names it on this peer.
    pub revision: Revision,
    /// Names it on any peer.
    pub edition: Edition,
    /// The earlier edition's ids that have not got here, and may yet.
    pub lacks: Vec<Span>,
    /// The fleet has since given the document up, or written off some of those edits.
    pub discarded: bool,
    /// If this copy has not passed the earlier checkpoint: its text without what has been typed here since the start. What
    /// that has and the earlier text has not may have been deleted, for cleanup leaves no id of a delete to be missed.
    pub older_text: Option<String>,
}

/// How far a saved edit is known to have got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reach {
    /// It is on this disk, and perhaps on others at this site.
    ThisPeer,
    /// It would survive the loss of this whole site.
    AnotherSite,
    /// Every member has acknowledged it.
    Everyone,
}

/// A peer's own health. The roster, the table and the links are read from the ledger and the network.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Health {
    /// How it stands with the fleet.
    pub state: State,
    /// False from a start until this peer has caught up with another member.
    pub confirmed: bool,
    /// The newest checkpoint that it holds in full.
    pub held: Index,
    /// How many it has.
    pub documents: usize,
    /// Deleted characters still kept, in memory or on disk. Deletes that are not compacted yet count in full.
    pub markers: u64,
    /// Those that cleanup has yet to discard from users' documents. The rest are in hidden ones, or await a compaction.
    pub markers_in_documents: u64,
    /// Heap held by documents, and by unwritten data.
    pub memory_bytes: usize,
    /// What its store takes.
    pub disk_bytes: u64,
    /// How far the least travelled of this peer's own edits has got.
    pub reach: Reach,
    /// Edits that wait to be issued again.
    pub stranded: usize,
    /// The same, with those that peers made to hidden documents.
    pub all_stranded: usize,
    /// Documents that a neighbour has yet to send, and how many there were when it began.
    pub behind: usize,
    /// See `behind`.
    pub behind_at_first: usize,
    /// Documents whose text has come ahead of its markers.
    pub previews: usize,
    /// Documents that are damaged on this disk, and not yet repaired.
    pub damaged: Vec<Arc<str>>,
    /// How often each rare path has run since the start.
    pub counts: Vec<(&'static str, u64)>,
}

/// One top-level folder, without what is in the trash.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct FolderSize {
    /// Or [`TOP`](crate::selection::TOP).
    pub name: String,
    /// How many lie in it, at any depth.
    pub documents: u64,
    /// Of their texts, in UTF-8.
    pub bytes: u64,
}
