//! What a driver sees when it looks into a peer.

use driftline_protocol::api::{Loss, Report, State};
use driftline_protocol::change::Index;
use driftline_protocol::naming::is_hidden;
use driftline_protocol::selection::Selection;
use driftline_protocol::time::Time;
use driftline_text::Version;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

const SHORT_BYTES: usize = 400;

/// Stands for a text. A short one is kept whole, to be shown when it is wrong.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Digest {
    Short(Box<str>),
    Long { bytes: usize, hash: u64 },
}

impl Digest {
    pub fn of(text: &str) -> Digest {
        match text.len() {
            0..=SHORT_BYTES => Digest::Short(text.into()),
            bytes => Digest::Long { bytes, hash: BuildHasherDefault::<DefaultHasher>::default().hash_one(text) },
        }
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Digest::Short(text) => write!(f, "\"{text}\""),
            Digest::Long { bytes, hash } => write!(f, "{bytes} bytes with the hash {hash:016x}"),
        }
    }
}

/// One document, as a peer shows it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shown {
    pub text: Digest,
    pub markers: u64,
    /// If it is a preview: the edits that the peer says it shows. It does not hold them until their markers have come.
    pub previewed: Option<Version>,
    /// The same, while any document is a preview, or a real peer is behind. One that has caught up shows edits that the peer does not yet count as held.
    pub beside_a_preview: Option<Version>,
}

/// A read in mid-run, of a document that is not an old copy.
#[derive(Clone, Debug)]
pub struct Audit {
    /// Its markers have yet to arrive, so only its text is judged.
    pub is_preview: bool,
    pub at: Time,
    pub doc: Arc<str>,
    pub shown: Shown,
    /// The edits that the peer says it shows. Those of other documents may be among them.
    pub holds: Version,
    /// How far it had read the ledger, which decides between the versions of an edit that was issued again.
    pub read: Index,
}

/// A peer at the end of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastLook {
    /// Shared with exactly the peers to which it has a path. None if it is not running, or not meant to be a member.
    pub island: Option<u32>,
    pub state: State,
    /// The ids that it holds. For a peer on no island, those of its own that it still shows.
    pub have: Version,
    pub read: Index,
    /// Needed only of a peer on an island.
    pub documents: BTreeMap<Arc<str>, Shown>,
    /// In memory or on disk.
    pub markers: u64,
    pub stranded: usize,
    pub reports: Vec<Report>,
    /// Those of them that clients are told of.
    pub told: Version,
    /// What its notices of a new order name, unless it has dropped the oldest. A client is told only of their documents, so its look
    /// has all the peer's edits to those.
    pub swapped: Option<Version>,
    /// What it says that its disk holds. The driver checks that this is all that it should.
    pub folders: Selection,
    /// False if this is a client's look.
    pub sees_hidden: bool,
    pub losses: Vec<Loss>,
    /// The name in each removal or revocation that its roster's history announces.
    pub removals: Vec<String>,
}

impl LastLook {
    /// A client's look has no hidden documents, and no reports of them.
    pub fn can_see(&self, doc: &str) -> bool {
        self.sees_hidden || !is_hidden(doc)
    }
}
