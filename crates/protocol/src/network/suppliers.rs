//! Supply links: in a fleet with no hub, a site that is back from an outage catches up through idle leaves as well as its parent.
//!
//! A thin parent may fill only a part of the site's downlink. So the site opens [side links](super::side_links) to a few leaves, whose
//! uplinks are idle, and replication divides the documents among them. Like any side link they are no part of the tree. They end
//! at their first stall, and nothing is lost with them but time.
//!
//! What the site wrote meanwhile would have to climb from those leaves, against the whole load. So if the root's downlink is far
//! wider, one more link takes that straight there. The root sends no documents on it.

use super::event::LinkId;
use super::links::{Link, SideLink};
use super::neighbours::Neighbours;
use super::offer::Offer;
use crate::identity::Key;
use crate::time::Time;
use std::time::Duration;

/// Joins go one at a time, so each further supplier puts off the start by a round trip.
const MOST_SUPPLIERS: usize = 3;

/// The search for suppliers, which is made once for each parent that a site has soon after its return.
#[derive(Default)]
pub struct Suppliers {
    /// The return and the parent that the last search was for.
    sought_for: Option<(Time, LinkId)>,
    unasked: Vec<Key>,
    awaited: Vec<Key>,
    awaited_until: Time,
    /// Each with its offer, and the round trip.
    willing: Vec<(Key, Offer, Duration)>,
}

impl Suppliers {
    pub fn hear(&mut self, neighbours: &Neighbours, key: Key, offer: &Offer, rtt: Duration) {
        let was_awaited = self.awaited.extract_if(.., |it| *it == key).count() > 0;
        // One that is just back itself has little to give.
        if was_awaited
            && offer.is_settled
            && !offer.is_partial()
            && offer.lineage.tree == neighbours.place().lineage().tree
        {
            self.willing.push((key, offer.clone(), rtt));
        }
    }

    /// Adds the peers to solicit now, and returns when to call again.
    pub fn plan(&mut self, now: Time, targets: &mut Vec<Key>) -> Time {
        targets.extend(&self.unasked);
        self.awaited.append(&mut self.unasked);
        self.awaited.retain(|_| now < self.awaited_until);
        if self.awaited.is_empty() { Time::NEVER } else { self.awaited_until }
    }

    /// The next one to join.
    pub fn take_willing(&mut self, neighbours: &Neighbours) -> Option<(Key, Offer, Duration)> {
        self.willing.retain(|(key, ..)| neighbours.links.by_key(key).is_none() && !neighbours.place().is_orphaned());
        self.willing.pop()
    }
}

/// Whether this peer takes a supply link from that one. A site that pays for its bytes never does.
pub fn may_supply(neighbours: &Neighbours, customer: &Key) -> bool {
    (is_a_plain_leaf(neighbours) || neighbours.topology.is_root())
        && !neighbours.topology.is_metered_link(customer)
        && !neighbours.links.iter().any(is_supply)
}

/// With nobody beneath it, each document still travels on a tree when a supply link takes the parent's place for it.
fn is_a_plain_leaf(neighbours: &Neighbours) -> bool {
    let (topology, branch) = (&neighbours.topology, &neighbours.branch);
    topology.me().is_some()
        && !(topology.is_partial || topology.is_metered() || topology.stands_aside || branch.spans_sites())
        && branch.has_ancestors()
}

pub fn is_supply(link: &Link) -> bool {
    link.side.as_ref().is_some_and(|side| side.is_supply)
}

/// Call it while the parent is paying a debt. Returns whether a search has begun.
pub fn seek(suppliers: &mut Suppliers, now: Time, neighbours: &mut Neighbours) -> bool {
    let (topology, occasion) = (&neighbours.topology, neighbours.branch.recent_return(now).zip(neighbours.parent()));
    let parent = neighbours.place().parent.filter(|parent| !parent.session.is_local());
    let is_due = occasion > suppliers.sought_for && !topology.has_hubs() && is_a_plain_leaf(neighbours);
    let Some(parent) = parent.filter(|_| is_due && !neighbours.links.iter().any(is_supply)) else { return false };
    let mut unasked = topology.suppliers_beside(&parent.key, neighbours.branch.contact());
    unasked.truncate(MOST_SUPPLIERS);
    if !unasked.is_empty() {
        unasked.extend(topology.root_as_a_shortcut(&parent.key, &neighbours.branch.lineage().path));
    }
    let awaited_until = now + 2 * (parent.session.rtt() + parent.session.lag());
    *suppliers = Suppliers { sought_for: occasion, unasked, awaited_until, ..Suppliers::default() };
    neighbours.upkeep_at = now;
    !suppliers.unasked.is_empty()
}

/// The supply links that this peer has opened: those to leaves, and any to the root. None while the search goes on.
pub fn found(suppliers: &Suppliers, neighbours: &Neighbours) -> Option<(Vec<LinkId>, Vec<LinkId>)> {
    let Suppliers { unasked, awaited, willing, .. } = suppliers;
    let is_over = unasked.is_empty() && awaited.is_empty() && willing.is_empty();
    let is_ours = |link: &&Link| matches!(link.side, Some(SideLink { is_supply: true, is_ours: true, .. }));
    let Neighbours { links, topology, .. } = neighbours;
    let is_a_leaf =
        |id: &LinkId| links.get(*id).and_then(|it| topology.member(&it.key)).is_some_and(|it| !topology.is_at_top(it));
    is_over.then(|| links.iter().filter(is_ours).map(|link| link.id).partition(is_a_leaf))
}
