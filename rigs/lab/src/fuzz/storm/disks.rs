//! The moves that take a disk away, and how far they may go.

use super::Storm;
use crate::host::{Backup, Order};
use rand::Rng;
use rand::seq::IndexedRandom;

impl Storm {
    pub(super) fn backup(&mut self, peer: usize) -> bool {
        self.backups.push((peer, self.fleet.backup(peer)));
        true
    }

    pub(super) fn old_disk(&mut self, _: usize) -> bool {
        self.backups.choose(&mut self.rng).cloned().is_some_and(|(peer, backup)| self.swap_disk(peer, &backup))
    }

    pub(super) fn empty_disk(&mut self, peer: usize) -> bool {
        self.swap_disk(peer, &Backup::default())
    }

    /// A council that loses a majority of its disks is gone for good, and only an operator can begin another. So a
    /// voter loses its disk only when the others are enough, and no operator may be shrinking the council. The only voter
    /// does too, if another member has all that it had decided.
    pub(super) fn may_lose_disk(&mut self, peer: usize) -> bool {
        let councils: Vec<Vec<usize>> = (0..self.invited).filter_map(|via| self.fleet.voters(via)).collect();
        let is_voter = councils.iter().any(|voters| voters.contains(&peer));
        let is_dispensable =
            !self.voter_lost_a_disk && !self.operator_acted && councils.iter().all(|voters| voters.len() >= 3);
        let all_seen = (0..self.invited).all(|via| self.fleet.is_awake(via));
        if !all_seen || councils.is_empty() || self.council_lost_its_disk || self.spared == Some(peer) {
            return false;
        }
        if is_voter && !is_dispensable {
            self.council_lost_its_disk = councils.iter().all(|voters| *voters == [peer]) && self.has_an_heir(peer);
            if !self.council_lost_its_disk {
                return false;
            }
        }
        self.voter_lost_a_disk |= is_voter;
        *self.counts.entry("fuzz: a voter's disk is lost or damaged").or_default() += u64::from(is_voter);
        *self.counts.entry("fuzz: the only voter's disk is lost or damaged").or_default() +=
            u64::from(self.council_lost_its_disk);
        true
    }

    fn swap_disk(&mut self, peer: usize, backup: &Backup) -> bool {
        if !self.may_lose_disk(peer) {
            return false;
        }
        let is_copy = self.restorer.random() || backup.passes_for_current(peer);
        for (name, is_so) in [
            ("fuzz: a lone voter's backup is copied back", backup.decides_alone(peer) && is_copy),
            ("fuzz: a lone voter's backup returns without a trace", backup.decides_alone(peer) && !is_copy),
        ] {
            *self.counts.entry(name).or_default() += u64::from(is_so);
        }
        if is_copy {
            self.fleet.restore_copy(peer, backup)
        } else {
            self.fleet.restore(peer, backup)
        }
        self.writers.forget(peer);
        if self.rng.random() {
            self.restart(peer);
            self.write(peer);
        }
        true
    }

    /// Whether another member has read as far as `peer`, and holds that checkpoint.
    fn has_an_heir(&mut self, peer: usize) -> bool {
        let read = self.fleet.holds_all_it_has_read(peer);
        let others = self.fleet.in_good_standing().into_iter().filter(|&other| other != peer);
        read.is_some() && others.into_iter().any(|other| self.fleet.holds_all_it_has_read(other) == read)
    }

    /// Damage to a running peer may show only at its next start, by when the council can have shrunk to that peer.
    pub(super) fn has_damaged_lone_voter(&mut self) -> bool {
        (0..self.invited).any(|peer| self.fleet.was_damaged(peer) && self.fleet.needs_restoring(peer))
    }

    /// As the manual says: the operator lets the peer catch up first, and acts only if its status asks for that.
    pub(super) fn restore_council(&mut self) {
        self.fleet.settle();
        if let Some(peer) = (0..self.invited).find(|&peer| self.fleet.needs_restoring(peer)) {
            self.fleet.agree(peer, Order::RestoreCouncil);
        }
    }
}
