//! The neighbours that are being sent what they should have had already, since their disks are new, empty or old.
//!
//! Until they have it they are no copy of anything, whatever they once acknowledged or wrote.

use super::folders::has_all_it_can_take;
use super::links::Replication;
use crate::change::Index;
use crate::identity::PeerId;
use crate::ledger::Ledger;
use std::collections::BTreeMap;

/// Each with how far the ledger had come when that was last seen. It outlasts their links, but not a restart.
#[derive(Default)]
pub struct Filling(BTreeMap<PeerId, Index>);

impl Filling {
    /// Once a poll.
    pub fn review(&mut self, links: &mut Replication, ledger: &Ledger) {
        for link in links.iter_mut() {
            let Some((neighbour, was_short)) = link.neighbour.zip(link.subscribed_short) else { continue };
            if was_short && !has_all_it_can_take(link) {
                self.0.insert(neighbour, ledger.index());
            } else {
                self.0.remove(&neighbour);
                link.subscribed_short = None;
            }
        }
        // One that has acknowledged a later checkpoint was filled by someone else.
        self.0.retain(|&peer, seen_at| ledger.row(peer) <= *seen_at);
    }

    pub fn contains(&self, peer: PeerId) -> bool {
        self.0.contains_key(&peer)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
