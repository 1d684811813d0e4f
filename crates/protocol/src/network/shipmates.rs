//! Moving a newcomer to a peer of its own site, before its first ledger has come.
//!
//! A ticket names members ashore, and an old fleet's first ledger takes minutes of a satellite link. So the host names the
//! newcomer's shipmates ahead of it. The ledger goes on coming from the host unless one of them answers.

use super::neighbours::Neighbours;
use super::offer::Offer;
use crate::identity::{Key, Profile};
use crate::time::Time;
use std::time::Duration;

const SHORTEST_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Shipmates {
    pub profiles: Vec<Profile>,
    named_at: Time,
    ask_at: Time,
}

impl Shipmates {
    /// They count as contacts, on the word of the contact that has named them.
    pub fn named(now: Time, neighbours: &mut Neighbours, profiles: Vec<Profile>) -> Shipmates {
        profiles.iter().for_each(|mate| _ = neighbours.topology.recognise(mate.key));
        neighbours.upkeep_at = now;
        Shipmates { profiles, named_at: now, ask_at: now }
    }

    /// Adds the peers to solicit now, and returns when to call again. The gaps grow with the time that has passed.
    pub fn plan(&mut self, now: Time, neighbours: &Neighbours, targets: &mut Vec<Key>) -> Time {
        if !self.are_sought(neighbours) {
            return Time::NEVER;
        }
        if now >= self.ask_at {
            targets.extend(self.profiles.iter().map(|mate| mate.key));
            self.ask_at = now + SHORTEST_GAP.max((now - self.named_at) / 2);
        }
        self.ask_at
    }

    /// Whether to take this offer at once. A shipmate in another tree may not hear that this peer has been admitted.
    pub fn wants(&self, neighbours: &Neighbours, from: &Key, offer: &Offer) -> bool {
        self.are_sought(neighbours)
            && self.has(from)
            && offer.lineage.tree.has_the_root_of(neighbours.place().lineage().tree)
    }

    fn has(&self, key: &Key) -> bool {
        self.profiles.iter().any(|mate| mate.key == *key)
    }

    fn are_sought(&self, neighbours: &Neighbours) -> bool {
        !self.profiles.is_empty()
            && neighbours.topology.epoch() == 0
            && neighbours.place().parent.is_some_and(|parent| !self.has(&parent.key))
    }
}
