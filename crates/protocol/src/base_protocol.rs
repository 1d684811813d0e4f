//! The base protocol's messages: Protocol Buffers, so that a reader skips the messages and fields that it does not know.
//!
//! [Parcels](crate::replication::parcels) carry them. Live links do not yet, and the format is not frozen.
//!
//! A tag is never given another meaning. Two encoded [`Bundle`]s side by side are one bundle with the messages of both.
//! What the council signs (rows, motions, the ledger's state) travels as the very bytes that were signed. A set of ids is
//! written by [`encode_version`](crate::codec::encode_version), and changes by [`write_change`](crate::codec::write_change).

use crate::codec::Malformed;
use prost::Message;

/// Of each repeated message in one bundle.
pub const MOST_MESSAGES: usize = 1 << 16;

/// Any number of messages from one peer. Its reader takes the ledger first, whatever their order.
#[derive(Clone, PartialEq, Message)]
pub struct Bundle {
    #[prost(message, optional, tag = "1")]
    pub head: Option<Head>,
    #[prost(message, optional, tag = "2")]
    pub cuts: Option<Cuts>,
    #[prost(message, optional, tag = "3")]
    pub ledger: Option<LedgerUpdate>,
    #[prost(message, optional, tag = "4")]
    pub holdings: Option<Holdings>,
    #[prost(message, optional, tag = "5")]
    pub presence: Option<Presence>,
    /// Signed acknowledgements, its sender's or those of others.
    #[prost(bytes = "vec", repeated, tag = "6")]
    pub rows: Vec<Vec<u8>>,
    /// Its sender's signed batch of undecided motions.
    #[prost(bytes = "vec", optional, tag = "7")]
    pub motions: Option<Vec<u8>>,
    #[prost(message, repeated, tag = "8")]
    pub documents: Vec<Document>,
    #[prost(message, optional, tag = "9")]
    pub holds: Option<Holds>,
    #[prost(message, repeated, tag = "10")]
    pub pieces: Vec<Piece>,
    #[prost(message, repeated, tag = "11")]
    pub receipts: Vec<Receipt>,
    /// Bytes for the features above the core.
    #[prost(bytes = "vec", repeated, tag = "12")]
    pub enclosures: Vec<Vec<u8>>,
    #[prost(message, optional, tag = "13")]
    pub listing: Option<Listing>,
}

/// The repeated messages of a [`Bundle`], read without their contents. An empty one takes two bytes, and hundreds in memory.
#[derive(Message)]
struct Counts {
    #[prost(message, repeated, tag = "8")]
    documents: Vec<()>,
    #[prost(message, repeated, tag = "10")]
    pieces: Vec<()>,
    #[prost(message, repeated, tag = "11")]
    receipts: Vec<()>,
}

impl Bundle {
    /// It allocates a small multiple of what it is given.
    pub fn read(bytes: &[u8]) -> Result<Bundle, Malformed> {
        let Counts { documents, pieces, receipts } = Counts::decode(bytes).map_err(|_| Malformed)?;
        if [documents, pieces, receipts].iter().any(|all| all.len() > MOST_MESSAGES) {
            return Err(Malformed);
        }
        Bundle::decode(bytes).map_err(|_| Malformed)
    }
}

/// Where the sender stood when it wrote the other messages.
#[derive(Clone, PartialEq, Message)]
pub struct Head {
    /// A Lamport clock: above every stamp that the sender has written for the reader's site, or read from it.
    #[prost(uint64, tag = "1")]
    pub stamp: u64,
    /// The end of its ledger, by which a fork shows. It has withdrawn all that was dead by then.
    #[prost(bytes = "vec", tag = "2")]
    pub read: Vec<u8>,
    /// The [long bundles](Piece) for which it awaits a [`Receipt`]. The reader forgets the pieces of any other.
    #[prost(fixed64, repeated, tag = "3")]
    pub under_way: Vec<u64>,
}

/// The checkpoints that the other messages name by index.
#[derive(Clone, PartialEq, Message)]
pub struct Cuts {
    /// The sender's newest.
    #[prost(uint64, tag = "1")]
    pub newest: u64,
    /// Its ids beyond some earlier cut. Cuts only grow, so these and any cut between the two make it whole.
    #[prost(bytes = "vec", tag = "2")]
    pub growth: Vec<u8>,
    /// The start of its digest.
    #[prost(fixed64, tag = "3")]
    pub digest: u64,
    #[prost(message, repeated, tag = "4")]
    pub earlier: Vec<Cut>,
}

/// A checkpoint before the newest.
#[derive(Clone, PartialEq, Message)]
pub struct Cut {
    #[prost(uint64, tag = "1")]
    pub index: u64,
    /// Against the newest cut.
    #[prost(bytes = "vec", tag = "2")]
    pub difference: Vec<u8>,
}

/// An [`Update`](crate::ledger::Update), whose checkpoints are among the [`Cuts`].
#[derive(Clone, PartialEq, Message)]
pub struct LedgerUpdate {
    #[prost(uint64, tag = "1")]
    pub stable: u64,
    #[prost(bytes = "vec", tag = "2")]
    pub state: Vec<u8>,
}

/// What the sender has on its disk, as a subscription says on a link.
#[derive(Clone, PartialEq, Message)]
pub struct Holdings {
    /// The newest checkpoint that it holds in full.
    #[prost(uint64, tag = "1")]
    pub held: u64,
    /// The ids that it has besides.
    #[prost(bytes = "vec", tag = "2")]
    pub beyond: Vec<u8>,
    #[prost(bytes = "vec", tag = "3")]
    pub folders: Vec<u8>,
    /// The documents that hold a later checkpoint.
    #[prost(message, repeated, tag = "4")]
    pub ahead: Vec<Levels>,
    /// Those that only a whole copy will do for, with the oldest checkpoint that it may be at.
    #[prost(message, repeated, tag = "5")]
    pub lost: Vec<Levels>,
    /// The names of the enclosures that it wants.
    #[prost(fixed64, repeated, tag = "6")]
    pub wishes: Vec<u64>,
    /// For each of those, how many sites have passed it on by parcel. None has if this is shorter.
    #[prost(bytes = "vec", tag = "7")]
    pub wish_hops: Vec<u8>,
    /// Its `folders` and those that it means to join, while it awaits any.
    #[prost(bytes = "vec", optional, tag = "8")]
    pub sought: Option<Vec<u8>>,
    /// The folders that its user has asked for, unless that is all. It will need whatever is renamed or moved into them.
    #[prost(bytes = "vec", optional, tag = "9")]
    pub chosen: Option<Vec<u8>>,
}

/// Lets the reader join a `part`: there, checkpoint `at` has edits only of these documents, and of those that it holds.
#[derive(Clone, PartialEq, Message)]
pub struct Listing {
    #[prost(bytes = "vec", tag = "1")]
    pub part: Vec<u8>,
    #[prost(uint64, tag = "2")]
    pub at: u64,
    /// Their identities.
    #[prost(bytes = "vec", tag = "3")]
    pub documents: Vec<u8>,
}

/// Some documents, each by the start of its identity's hash, and one checkpoint.
#[derive(Clone, PartialEq, Message)]
pub struct Levels {
    #[prost(uint64, tag = "1")]
    pub index: u64,
    #[prost(fixed64, repeated, tag = "2")]
    pub documents: Vec<u64>,
}

/// Who is running at the sender's site. A member among them is not silent, and a removed peer asks to return.
#[derive(Clone, PartialEq, Message)]
pub struct Presence {
    #[prost(uint32, repeated, tag = "1")]
    pub peers: Vec<u32>,
    /// The newest that the sender has read.
    #[prost(uint64, tag = "2")]
    pub epoch: u64,
    /// From a voter that has started, and must hear from every member before it decides again.
    #[prost(bytes = "vec", optional, tag = "3")]
    pub question: Option<Vec<u8>>,
    /// The sender's, if the last such question from the reader's site has named no `asker`.
    #[prost(bytes = "vec", optional, tag = "4")]
    pub answer: Option<Vec<u8>>,
    /// Whose question it is. Before version 0.13.0, that was always the sender.
    #[prost(uint32, optional, tag = "5")]
    pub asker: Option<u32>,
    /// To that question, from the laptops that are running.
    #[prost(message, repeated, tag = "6")]
    pub answers: Vec<Answer>,
}

/// Others carry it, so it has a tag that only its two ends can make.
#[derive(Clone, PartialEq, Message)]
pub struct Answer {
    #[prost(uint32, tag = "1")]
    pub from: u32,
    #[prost(bytes = "vec", tag = "2")]
    pub sealed: Vec<u8>,
}

/// All that the reader is taken to lack of one document.
#[derive(Clone, PartialEq, Message)]
pub struct Document {
    #[prost(string, tag = "1")]
    pub identity: String,
    #[prost(message, optional, tag = "2")]
    pub copy: Option<Copy>,
    /// The checkpoint that the document must hold before the changes are taken. The copy may bring it there.
    #[prost(uint64, tag = "3")]
    pub needs: u64,
    /// Of the later changes that are left out, the last id in each stream. The reader must have those too.
    #[prost(bytes = "vec", tag = "4")]
    pub follows: Vec<u8>,
    /// In causal order.
    #[prost(bytes = "vec", tag = "5")]
    pub changes: Vec<u8>,
    /// The checkpoint that it holds with all of those, or zero if that is no news.
    #[prost(uint64, tag = "6")]
    pub level: u64,
    #[prost(message, optional, tag = "7")]
    pub old_copy: Option<OldCopy>,
    #[prost(bytes = "vec", tag = "8")]
    pub stubs: Vec<u8>,
    /// When it was last edited, in Unix seconds.
    #[prost(uint64, tag = "9")]
    pub edited: u64,
}

/// A document's base: whole, or as its net change from the checkpoint `since`.
#[derive(Clone, PartialEq, Message)]
pub struct Copy {
    #[prost(uint64, tag = "1")]
    pub since: u64,
    #[prost(uint64, tag = "2")]
    pub at: u64,
    #[prost(uint64, tag = "3")]
    pub purged: u64,
    /// A reader skips a copy whose form it does not know.
    #[prost(enumeration = "CopyForm", tag = "4")]
    pub form: i32,
    #[prost(bytes = "vec", tag = "5")]
    pub bytes: Vec<u8>,
}

/// See [`Form`](crate::catch_up::Form).
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub enum CopyForm {
    Image = 0,
    Absent = 1,
    Delta = 2,
    Segments = 3,
}

/// Stranded changes and the text that they were made on, for the reader to carry home.
#[derive(Clone, PartialEq, Message)]
pub struct OldCopy {
    #[prost(bytes = "vec", tag = "1")]
    pub image: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    pub changes: Vec<u8>,
    /// Those of their ids that the fleet has shown.
    #[prost(bytes = "vec", tag = "3")]
    pub seen: Vec<u8>,
}

/// In these `folders`, no document but those listed has changed between the checkpoint `since` and theirs.
#[derive(Clone, PartialEq, Message)]
pub struct Holds {
    #[prost(uint64, tag = "1")]
    pub since: u64,
    #[prost(message, optional, tag = "2")]
    pub changed: Option<Levels>,
    #[prost(bytes = "vec", tag = "3")]
    pub folders: Vec<u8>,
}

/// Part of a **long bundle**: one that is compressed, and still too large to travel whole.
#[derive(Clone, PartialEq, Message)]
pub struct Piece {
    /// The start of its hash.
    #[prost(fixed64, tag = "1")]
    pub bundle: u64,
    #[prost(uint64, tag = "2")]
    pub len: u64,
    #[prost(uint64, tag = "3")]
    pub offset: u64,
    #[prost(bytes = "vec", tag = "4")]
    pub bytes: Vec<u8>,
}

/// What the sender has of one of the reader's long bundles.
#[derive(Clone, PartialEq, Message)]
pub struct Receipt {
    #[prost(fixed64, tag = "1")]
    pub bundle: u64,
    /// The start and the end of each range of bytes.
    #[prost(uint64, repeated, tag = "2")]
    pub ranges: Vec<u64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unknown_message_and_an_unknown_field_are_skipped() {
        let presence = Presence { peers: vec![3], epoch: 7, ..Presence::default() };
        // Field 15 of the presence is a number, and message 14 of the bundle has three bytes.
        let newer = [presence.encode_to_vec(), vec![15 << 3, 1]].concat();
        let bytes = [&[14 << 3 | 2, 3, 1, 2, 3, 5 << 3 | 2, newer.len() as u8][..], &newer].concat();
        assert_eq!(Bundle::read(&bytes), Ok(Bundle { presence: Some(presence), ..Bundle::default() }));
    }

    #[test]
    fn a_bundle_of_too_many_messages_is_refused_before_they_are_built() {
        let empty_documents = |count| Bundle::read(&[8 << 3 | 2, 0].repeat(count)).map(|it| it.documents.len());
        assert_eq!([MOST_MESSAGES, MOST_MESSAGES + 1].map(empty_documents), [Ok(MOST_MESSAGES), Err(Malformed)]);
    }
}
