//! The end of some seeds: one peer reads of a cut, and all who hold it lose their disks before it has caught up.

use super::Storm;
use crate::fleet::Fleet;
use crate::host::Backup;
use driftline_protocol::change::Index;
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
        if self.rng.random_bool(0.7) {
            self.slow_down(survivor);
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
        for _ in 0..self.rng.random_range(0..8) {
            self.write_at_random(5);
            self.fleet.run_for(Duration::from_secs(self.rng.random_range(0..30)));
            if self.rng.random_bool(0.3) {
                let peer = self.any_peer();
                self.crash_at_a_write(peer);
            }
            (0..self.invited).for_each(|peer| self.fleet.start(peer));
        }
        self.council_lost_its_disk = true;
        true
    }

    fn write_at_random(&mut self, most: usize) {
        for _ in 0..self.rng.random_range(1..most) {
            let peer = self.any_peer();
            self.write(peer);
        }
    }
}
