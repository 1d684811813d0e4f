//! The neighbours that are being sent what they should have had already, since their disks are new, empty or old.
//!
//! Until they have it they are no copy of anything, whatever they once acknowledged or wrote.

use super::folders::has_all_it_can_take;
use super::links::Replication;
use crate::change::Index;
use crate::identity::PeerId;
use crate::ledger::Ledger;
use crate::store::{Kind, Slot, Store};
use std::collections::BTreeMap;

const SLOT: Slot = Kind::Progress.slot(27);

/// Each with how far the ledger had come when that was last seen. It outlasts their links, and a restart.
pub struct Filling(BTreeMap<PeerId, Index>);

impl Filling {
    pub fn load(store: &mut Store) -> Filling {
        Filling(store.try_load(SLOT).inspect_err(|_| store.delete(SLOT)).ok().flatten().unwrap_or_default())
    }

    /// Once a poll.
    pub fn review(&mut self, store: &mut Store, links: &mut Replication, ledger: &Ledger) {
        let before = Vec::from_iter(self.0.keys().copied());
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
        if self.0.keys().ne(&before) {
            store.save(SLOT, &self.0);
        }
    }

    pub fn contains(&self, peer: PeerId) -> bool {
        self.0.contains_key(&peer)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
