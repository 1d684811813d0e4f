//! What a peer says about its tree and its own place in it, so that another can choose a parent.

use crate::identity::PeerId;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A longer path can only be a cycle.
pub const MAX_DEPTH: usize = 128;
/// A peer that lags by no more than this keeps time.
pub const ON_TIME: Duration = Duration::from_secs(1);
/// A parent that keeps running later than this is worth leaving for one that keeps time.
pub const TOO_SLOW: Duration = Duration::from_secs(4);

pub type SiteHash = [u8; 8];

pub fn site_hash(name: &str) -> SiteHash {
    *blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash is longer")
}

/// A peer's folders, in few enough bytes for the narrowest path.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FolderHashes(Vec<[u8; 3]>);

impl FolderHashes {
    /// A list of this length may have been cut short.
    const MAX: usize = 16;

    pub fn of<'a>(names: impl Iterator<Item = &'a String>) -> FolderHashes {
        let hash = |name: &String| *blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash is longer");
        FolderHashes(names.take(Self::MAX).map(hash).collect())
    }

    /// Whether both may have something that none of the `others` has. Every peer has the ledger and the names.
    pub fn may_share_more<'a>(&self, theirs: &FolderHashes, others: impl Iterator<Item = &'a FolderHashes>) -> bool {
        let others = Vec::from_iter(others);
        let is_only_theirs = |folder| theirs.0.contains(folder) && others.iter().all(|other| !other.0.contains(folder));
        others.is_empty() || self.0.iter().any(is_only_theirs) || self.0.len().max(theirs.0.len()) >= Self::MAX
    }
}

/// What a peer that lacks some folders says of itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Partial {
    /// It is no parent for a member at another site than this, which a roster may not have yet.
    pub site: SiteHash,
    /// Empty unless the listener is a member.
    pub folders: FolderHashes,
}

/// Lower is better: peers of the best-connected sites come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank(pub u64);

/// Lower is better: a removed crew gathers beneath the lowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CrewRank {
    pub stands_aside: bool,
    pub id: PeerId,
}

/// What trees are compared by. Lower is better. Its root works it out, so peers whose rosters differ still agree.
///
/// The majority comes first so that a hub that returns from a crash, far behind, joins the fleet as a leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tree {
    pub lacks_majority: bool,
    pub root: Rank,
    /// Tells a copy of the root's folder from its original, since each may have a tree of its own. Zero for an original.
    pub folder: u16,
}

impl Tree {
    pub fn beats(self, other: Tree) -> bool {
        !self.has_the_root_of(other) && self < other
    }

    pub fn has_the_root_of(self, other: Tree) -> bool {
        (self.root, self.folder) == (other.root, other.folder)
    }
}

/// A peer's place, as it tells a child or a caller.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    pub tree: Tree,
    /// Most of the voters are in contact. That is what matters to a guest, which its host may well take for a member.
    pub has_quorum: bool,
    /// From the root down to the sender. Empty if the listener is not a member by the sender's roster.
    pub path: Vec<PeerId>,
}

impl Lineage {
    pub fn is_cycle_for(&self, me: Option<PeerId>) -> bool {
        self.path.len() >= MAX_DEPTH || me.is_some_and(|me| self.path.contains(&me))
    }
}

/// The answer to a solicitation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    pub lineage: Lineage,
    /// Of its roster.
    pub epoch: u64,
    /// It has been in the fleet for a while, so it is likely to stay.
    pub is_settled: bool,
    /// Edits would wait at it, until it has caught up.
    pub is_behind: bool,
    /// Its disk is full, so edits would wait at it for a checkpoint.
    pub stands_aside: bool,
    pub partial: Option<Partial>,
    /// How much later than a sound peer it may answer.
    pub lag: Duration,
    /// It has kept time for a while, though its lag still stands.
    pub has_recovered: bool,
    /// Its uplink has as many children as it can feed.
    pub is_full: bool,
    /// If it is full, who may not be.
    pub referral: Option<PeerId>,
    /// If it is a gateway, how many of its site's peers it serves.
    pub mates_served: Option<u16>,
    /// If both are removed: from the root of its crew's tree down to itself.
    pub crew_path: Vec<CrewRank>,
}

impl Offer {
    pub fn is_partial(&self) -> bool {
        self.partial.is_some()
    }

    /// Whether an orphan should take it with no look elsewhere. In a surge every hub lags a little, and one that has just
    /// replaced its own parent is behind.
    pub fn will_do_for_an_orphan(&self) -> bool {
        self.is_settled && !self.is_partial() && !self.stands_aside && self.lag <= TOO_SLOW
    }

    /// Whether edits would pass its maker without waiting.
    pub fn keeps_up(&self) -> bool {
        self.is_settled && !self.is_behind && !self.is_partial() && self.lag <= ON_TIME
    }
}
