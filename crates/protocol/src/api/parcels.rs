//! What comes of writing and reading parcels, as `docs/parcels.md` describes them.

use crate::selection::Selection;
use crate::time::Wall;
use std::sync::Arc;

/// No parcel is larger.
pub const MAX_PARCEL_BYTES: usize = 8 << 20;

/// What a feature above the core has in a pack.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Enclosures {
    /// They go in every pack that is given them. The reader gets them as [`Unpacked::enclosed`].
    pub enclosed: Vec<Enclosure>,
    /// The names of all that the site is still to get, enclosed this time or not. Any other that is under way is given up.
    pub owed: Vec<u64>,
    /// What is wanted here, the most urgent first. The site gets the first thousand as [`Awaited::wishes`].
    pub wishes: Vec<Wish>,
}

/// A request for an [`Enclosure`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Wish {
    /// How many sites have passed it on by parcel.
    pub hops: u8,
    /// It means nothing to the core.
    pub name: u64,
}

/// Bytes that mean nothing to the core.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Enclosure {
    /// The same in each pack, so that a large one goes on from where it was.
    pub name: u64,
    /// All of it.
    pub bytes: Arc<[u8]>,
}

/// What a feature needs to choose its [`Enclosures`] for a site.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Awaited {
    /// Those in its tables that the site has not acknowledged.
    pub lines: Vec<String>,
    /// By the site's last word.
    pub wishes: Vec<Wish>,
}

/// The parcels of one [`Request::Pack`](super::Request::Pack).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packed {
    /// Higher than that of any earlier pack for the site.
    pub number: u64,
    /// They may be read in any order, and this is the quickest.
    pub parcels: Vec<Vec<u8>>,
    /// How many documents they bring something of.
    pub documents: usize,
    /// How many enclosures they have.
    pub enclosed: usize,
    /// How many more of those wait until the site has answered.
    pub enclosures_left_out: usize,
    /// The same for documents.
    pub left_out: usize,
    /// The folders that this peer holds, if the site wants more.
    pub only_folders: Option<Selection>,
    /// The folders with news that stays here, since the site's last word has not asked for them.
    pub unasked_folders: Vec<String>,
    /// This peer or the site is removed, so no text goes until it has returned.
    pub awaits_return: bool,
}

/// What came of one [`Request::Unpack`](super::Request::Unpack), with the earlier parcels that had waited for it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Unpacked {
    /// The name of the peer that wrote it.
    pub from: String,
    /// That peer's site.
    pub site: String,
    /// See [`Packed::number`].
    pub number: u64,
    /// Its place in that pack, from one, and how many parcels the pack has.
    pub part: [u32; 2],
    /// The names of the documents that have gained something.
    pub documents: Vec<Arc<str>>,
    /// See [`Enclosures`]. Nothing keeps these, so whoever fails to store one must wish for it.
    pub enclosed: Vec<Arc<[u8]>>,
    /// How many members' acknowledgements it has.
    pub acknowledgements: usize,
    /// It has brought this peer's ledger further.
    pub has_ledger: bool,
    /// Some of it rests on a parcel that has not been read. It is kept, and taken once that or a newer one has come.
    pub waits: bool,
    /// How many of its documents lie in folders that this peer does not hold. Those wait too.
    pub not_held: usize,
    /// Some of its text was written for another state of the fleet than this peer knows. Its sender will send that again
    /// once it has had an answer.
    pub is_outdated: bool,
    /// The names of the removed peers whose return this peer has put to the council.
    pub returning: Vec<String>,
    /// It has stranded edits, which this peer now carries home.
    pub carries: bool,
    /// This peer is removed. Its next parcel asks to return.
    pub is_removed: bool,
    /// The bytes that have come of what crosses in several parcels, and how many that has.
    pub pieces: [u64; 2],
}

/// How this peer's exchange of parcels with one site stands.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Correspondence {
    /// Its name.
    pub site: String,
    /// When this peer last packed for it.
    pub packed: Option<Wall>,
    /// When it last read a new parcel from there.
    pub heard: Option<Wall>,
    /// How many parcels wait for another.
    pub waiting: usize,
    /// See [`Unpacked::pieces`].
    pub arriving: [u64; 2],
    /// The same the other way, as far as the site has acknowledged.
    pub leaving: [u64; 2],
}

/// Why no parcel was written, or why one changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadParcel {
    /// It does not begin as one.
    #[error("this is not a parcel")]
    NotAParcel,
    /// Its checksum or its encryption fails, or it cannot be decoded.
    #[error("the parcel is damaged or cut short; copy it again, or ask for a new one")]
    Damaged,
    /// It was written in a fleet that was founded separately.
    #[error("the parcel is from another fleet")]
    OtherFleet,
    /// With the site that it is for, if the roster says.
    #[error("the parcel is for {}, and this laptop cannot read it", .0.as_deref().unwrap_or("another site"))]
    NotForThisSite(Option<String>),
    /// It is for this site, as its sender knew that.
    #[error("the parcel's sender had not heard of this laptop; unpack it on another at this site")]
    NotForThisPeer,
    /// The roster lacks its sender, and the parcel does not prove that it has joined.
    #[error("the parcel's sender is no member that this laptop knows; first unpack one from an older member")]
    Stranger,
    /// With its sender's name.
    #[error("the parcel is from {0}, whose key is retired or revoked")]
    Expelled(String),
    /// Its sender's ledger has another history, or one that no council could have made.
    #[error("the parcel's sender follows another council than this laptop does")]
    Fork,
    /// This peer has no ledger, or is not in it, or is out for good.
    #[error("this laptop is no member of a fleet; it must join over a link before it can use parcels")]
    NotJoined,
    /// No peer that may still sync is there.
    #[error("the fleet has no site called {0}; `driftline members` lists them")]
    NoSuchSite(String),
    /// This is the site of the peer that was asked.
    #[error("{0} is this laptop's own site")]
    OwnSite(String),
    /// With the least size that would do.
    #[error("a parcel for that site takes at least {0} bytes")]
    TooSmall(usize),
}
