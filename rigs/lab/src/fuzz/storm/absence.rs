//! In a real fleet someone is always away. So seeds end with a silent member, and only cleanup may wait for it.

use super::Storm;
use crate::host::Order;
use rand::seq::IndexedRandom;
use std::time::Duration;

const TIME_TO_AGREE: Duration = Duration::from_secs(900);

impl Storm {
    /// A member falls silent in the middle of the last faults. The fleet is judged without it, and then it comes back.
    ///
    /// That works in about half of the seeds. The other fleets are too small, or have no council without it.
    pub(super) fn end_with_one_away(&mut self) -> bool {
        if !self.fleet.has_failed() && self.step("a member falls silent", 0) {
            self.run();
        }
        self.step("last calm", 0)
    }

    pub(super) fn last_calm(&mut self) -> bool {
        let is_calm = self.calm();
        if self.fleet.away().is_none() {
            return is_calm;
        }
        // No fleet can rest without it if the other disks that had part of the cut are lost, retired or revoked.
        if is_calm || !self.fleet.is_part_of_the_cut_away() {
            self.counts.insert("fuzz: judged while a member is away", 1);
            let failures = [self.writers.places.broken(&mut self.fleet), self.fleet.judge_so_far().failures].concat();
            self.failures.extend(failures.into_iter().map(|failure| format!("while a member is away: {failure}")));
        }
        self.fleet.keep_away(None);
        self.calm()
    }

    pub(super) fn send_one_away(&mut self) -> bool {
        let (host, voters) = (self.spared_founder(), (0..self.invited).find_map(|via| self.fleet.voters(via)));
        let may_go = |peer: &usize| ![host, self.spared].contains(&Some(*peer)) && !self.expelled.contains(peer);
        let candidates = Vec::from_iter((0..self.invited).filter(may_go));
        let weight = |peer: &usize| if voters.as_ref().is_some_and(|voters| voters.contains(peer)) { 1 } else { 10 };
        self.fleet.keep_away(candidates.choose_weighted(&mut self.rng, weight).ok().copied());
        self.fleet.away().is_some()
    }

    /// Returns and claims need a council, and it may need this very peer: for its majority, or to vouch for a disk.
    pub(super) fn recall_if_the_council_needs_it(&mut self, host: usize) {
        if self.fleet.away().is_some() {
            // Removing nobody changes nothing, and only the council can answer it.
            self.fleet.order(host, Order::Remove(Vec::new()));
            let until = self.fleet.elapsed() + TIME_TO_AGREE;
            self.fleet.run_until(|fleet| !fleet.has_pending_orders(host) || fleet.elapsed() > until);
            if self.fleet.has_pending_orders(host) {
                self.fleet.keep_away(None);
            }
        }
    }
}
