//! The end of some seeds: one peer reads of a cut, and all who hold it lose their disks before it has caught up. Or
//! the only one who holds it is damaged.

use super::Storm;
use crate::fleet::Fleet;
use crate::host::{Backup, Order};
use driftline_protocol::change::Index;
use driftline_protocol::store::{Harm, Kind, Region};
use rand::Rng;
use std::time::Duration;

fn read(fleet: &mut Fleet, peer: usize) -> Option<Index> {
    fleet.inspect(peer, |inspector| Some(inspector.ledger()?.index()))?
}

impl Storm {
    /// The fleet must be at rest. Says whether the disks were lost.
    pub(super) fn lose_the_cut(&mut self) -> bool {
        let members = self.fleet.in_good_standing();
        if members.len() < 2.max(self.invited) || self.fleet.away().is_some() {
            return false;
        }
        let survivor = self.any_peer();
        let others = Vec::from_iter(members.into_iter().filter(|&peer| peer != survivor));
        // An old disk does not even hold the stable checkpoint.
        let old_disk = self.rng.random_bool(0.5).then(|| self.fleet.backup(survivor));
        if old_disk.is_none() {
            self.fleet.isolate(&[survivor]);
        }
        self.write_at_random(30);
        self.fleet.settle();
        self.fleet.isolate(&[survivor]);
        if let Some(backup) = old_disk {
            self.fleet.restore_copy(survivor, &backup);
            self.writers.forget(survivor);
            self.fleet.start(survivor);
        }
        self.fleet.heal();
        self.fleet.run_to_the_moment(|fleet| read(fleet, survivor) == read(fleet, others[0]));
        self.fleet.run_for(self.fleet.weather.latency.mul_f64(self.rng.random_range(0.0..3.0)));
        // Somebody must remember the ledger, or it forks.
        if others.iter().any(|&peer| read(&mut self.fleet, peer) > read(&mut self.fleet, survivor)) {
            return false;
        }
        for &peer in &others {
            self.fleet.restore(peer, &Backup::default());
            self.writers.forget(peer);
        }
        others.into_iter().for_each(|peer| self.fleet.start(peer));
        self.write_and_crash();
        self.council_lost_its_disk = true;
        true
    }

    /// Another end: the only voter cuts edits that nobody else has, and its documents are then damaged. Or one more
    /// peer has them, and is damaged too.
    pub(super) fn damage_the_only_holder(&mut self) -> bool {
        if self.fleet.in_good_standing().len() < 2.max(self.invited) || self.fleet.away().is_some() {
            return false;
        }
        let voter = self.any_peer();
        self.fleet.agree(voter, Order::SetVoters(vec![voter]));
        self.fleet.settle();
        self.write_at_random(30);
        self.fleet.run_for(Duration::from_secs(self.rng.random_range(0..60)));
        let other = self.any_peer();
        let holders =
            if other != voter && self.invited > 2 && self.rng.random() { vec![voter, other] } else { vec![voter] };
        self.fleet.isolate(&holders);
        // If it writes little, damage is likely to hit only what others have.
        let (most_rounds, most_edits) = if self.rng.random() { (1, 1) } else { (4, 14) };
        for _ in 0..self.rng.random_range(1..=most_rounds) {
            self.write_at_random(10);
            for &holder in &holders {
                (0..self.rng.random_range(1..=most_edits)).for_each(|_| _ = self.write(holder));
            }
            self.fleet.run_for(Duration::from_secs(self.rng.random_range(10..120)));
        }
        holders.iter().for_each(|&holder| self.fleet.stop(holder));
        let hit = |_| {
            let kind = if self.rng.random() { Kind::Base } else { Kind::Journal };
            kind.slot(self.rng.random_range(0..self.documents.len() as u32))
        };
        let slots = Vec::from_iter((0..3).map(hit));
        for holder in holders {
            for &slot in &slots[..self.rng.random_range(1..4)] {
                self.fleet.damage(holder, Harm::FlipBit, &[Region::Slot(slot)]);
            }
            if self.fleet.may_lack_reports(holder) {
                self.writers.forget(holder);
            }
            self.fleet.start(holder);
        }
        self.fleet.heal();
        self.write_and_crash();
        self.spares_a_copy = false;
        true
    }

    fn write_and_crash(&mut self) {
        for _ in 0..self.rng.random_range(0..8) {
            self.write_at_random(5);
            self.fleet.run_for(Duration::from_secs(self.rng.random_range(0..30)));
            if self.rng.random_bool(0.3) {
                let peer = self.any_peer();
                self.crash_at_a_write(peer);
            }
            (0..self.invited).for_each(|peer| self.fleet.start(peer));
        }
    }

    fn write_at_random(&mut self, most: usize) {
        for _ in 0..self.rng.random_range(1..most) {
            let peer = self.any_peer();
            self.write(peer);
        }
    }
}
