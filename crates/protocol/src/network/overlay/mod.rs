//! The overlay: peers form a tree, so that each edit crosses a site's link once.
//!
//! Each peer chooses at most one parent, and nothing else is decided. The [`Topology`] says where the roster would have it
//! attach, the [`Branch`] where it is now, the [`Discovery`] whom to ask, and [`Offers`] which answer to take.
//!
//! A peer only ever moves to a better [`Tree`], or to a better place in its own. Every member of a tree that lacks a
//! majority keeps asking absent members. So two trees that can reach each other at any point become one.

mod branch;
mod discovery;
mod offers;
mod plan;
mod topology;

pub use branch::{Branch, News, NewsSent};
pub use discovery::Discovery;
pub use offers::Offers;
pub use topology::Topology;

use super::session::Session;
use crate::identity::{Key, PeerId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A longer path can only be a cycle.
const MAX_DEPTH: usize = 128;

/// Lower is better: peers of the best-connected sites come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank(u64);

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
    /// It has been in the fleet for a while and has caught up, so edits would not wait at it.
    pub is_settled: bool,
    /// How much later than a sound peer it may answer.
    pub lag: Duration,
    /// Its uplink has as many children as it can feed.
    pub is_full: bool,
    /// If it is a gateway, how many of its site's peers it serves.
    pub mates_served: Option<u16>,
}

/// Everything that the choice of a parent depends on.
pub struct Place<'a> {
    pub topology: &'a Topology,
    pub branch: &'a Branch,
    pub parent: Option<Parent<'a>>,
}

#[derive(Clone, Copy)]
pub struct Parent<'a> {
    pub key: Key,
    pub session: &'a Session,
}

impl Place<'_> {
    /// Whether the parent answers, and takes this peer for what it takes itself for.
    fn is_attached(&self) -> bool {
        let is_recognised = self.topology.me().is_none() || self.branch.has_ancestors();
        self.parent.is_some_and(|parent| !parent.session.is_suspect()) && is_recognised
    }

    /// Whether this peer needs a parent.
    pub fn is_orphaned(&self) -> bool {
        !self.is_attached() && !self.branch.has_majority_beneath()
    }

    /// The peer speaks for its site: its parent, if any, is elsewhere.
    pub fn is_gateway(&self) -> bool {
        self.parent.is_none_or(|parent| !parent.session.is_local())
    }

    /// How many other peers of this site are beneath this one.
    pub fn mates_served(&self) -> u16 {
        self.topology.mates().iter().filter(|mate| self.branch.beneath().contains(mate.id)).count() as u16
    }

    /// A peer that suspects its parent no longer vouches for the tree above it.
    pub fn lineage(&self) -> &Lineage {
        if self.is_attached() { self.branch.lineage() } else { self.branch.as_root() }
    }
}
