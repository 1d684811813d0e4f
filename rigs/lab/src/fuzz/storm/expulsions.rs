//! The moves that shut a key out for good. The laptop runs on, as a sold or stolen one does.

use super::Storm;
use crate::host::Order;
use driftline_protocol::api::State;
use rand::Rng;
use rand::seq::IndexedRandom;

impl Storm {
    pub(super) fn retire(&mut self, peer: usize) -> bool {
        self.expel(peer, Order::Retire)
    }

    pub(super) fn revoke(&mut self, peer: usize) -> bool {
        self.expel(peer, Order::Revoke)
    }

    /// The founder whose operator sets things right in a calm.
    pub(super) fn spared_founder(&self) -> Option<usize> {
        (0..self.plan.founders).find(|&peer| !self.expelled.contains(&peer) && self.fleet.away() != Some(peer))
    }

    /// Mostly one who is cut off, whose shipmates go on taking its edits. Half of the fleet is left.
    fn expel(&mut self, peer: usize, order: fn(Vec<usize>) -> Order) -> bool {
        let peer = self.adrift.choose(&mut self.rng).copied().filter(|_| self.rng.random_bool(0.8)).unwrap_or(peer);
        let has_joined = self.fleet.state(peer).is_some_and(|state| state != State::Joining);
        let keeps_all_folders = self.choosing_chance > 0.0 && peer == 0;
        if !has_joined
            || keeps_all_folders
            || self.spared == Some(peer)
            || self.expelled.len() >= self.invited.div_ceil(2)
        {
            return false;
        }
        self.expelled.push(peer);
        if self.spared_founder().is_none() {
            self.expelled.pop();
            return false;
        }
        self.order(order(vec![peer]), &self.expelled.clone())
    }
}
