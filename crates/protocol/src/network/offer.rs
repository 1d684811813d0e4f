//! What a peer says about its tree and its own place in it, so that another can choose a parent.

use crate::identity::PeerId;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A longer path can only be a cycle.
pub const MAX_DEPTH: usize = 128;
/// A peer that lags by no more than this keeps time.
pub const ON_TIME: Duration = Duration::from_secs(1);

pub type SiteHash = [u8; 8];

pub fn site_hash(name: &str) -> SiteHash {
    *blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash is longer")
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
}

impl Tree {
    pub fn beats(self, other: Tree) -> bool {
        self.root != other.root && self < other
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
    /// It lacks some folders, so it is no parent for a member at another site than this, which a roster may not have yet.
    pub partial_at: Option<SiteHash>,
    /// How much later than a sound peer it may answer.
    pub lag: Duration,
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
        self.partial_at.is_some()
    }

    /// Whether edits would pass its maker without waiting.
    pub fn keeps_up(&self) -> bool {
        self.is_settled && !self.is_behind && !self.is_partial() && self.lag <= ON_TIME
    }
}
