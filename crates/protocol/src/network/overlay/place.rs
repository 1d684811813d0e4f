//! Where this peer stands: by the roster, in the tree, and with its parent.

use super::{Branch, Topology};
use crate::identity::{Key, PeerId};
use crate::network::offer::Lineage;
use crate::network::session::Session;

/// Everything that the choice of a parent depends on.
pub struct Place<'a> {
    pub topology: &'a Topology,
    pub branch: &'a Branch,
    pub parent: Option<Parent<'a>>,
    /// Whether this peer has much to catch up on.
    pub is_behind: bool,
}

#[derive(Clone, Copy)]
pub struct Parent<'a> {
    pub key: Key,
    pub session: &'a Session,
    /// It has more children than it can feed, and this one is not among those that the plan gives it.
    pub is_crowded: bool,
    /// It has kept time for a while, though its lag still stands.
    pub has_recovered: bool,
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

    /// Whether that peer is out of contact, or is this one's parent and does not answer.
    pub fn has_lost(&self, peer: PeerId) -> bool {
        let is_silent_parent = |parent: Parent<'_>| {
            parent.session.is_failing() && self.topology.member(&parent.key).is_some_and(|parent| parent.id == peer)
        };
        !self.branch.contact().contains(peer) || self.parent.is_some_and(is_silent_parent)
    }

    /// Whether the fleet needs all its uplinks, and this peer is not where the plan has it. Then every link is in a transfer and
    /// every parent is behind, so neither is a reason to stay.
    pub fn is_misplaced(&self) -> bool {
        let parent = self.parent.filter(|_| self.is_gateway()).and_then(|it| self.topology.member(&it.key));
        self.topology.survey().is_strained && parent.is_some_and(|it| !self.topology.is_planned_parent(it))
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
