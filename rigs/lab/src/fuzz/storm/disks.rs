//! The moves that take a disk away, and how far they may go.

use super::Storm;
use crate::fleet::Fleet;
use crate::host::{Backup, Order};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::BTreeSet;

/// The disks that have been lost or damaged since the last calm.
#[derive(Default)]
pub(super) struct LostDisks {
    peers: BTreeSet<usize>,
    is_any_a_voters: bool,
    /// The councils that old disks have brought back.
    revived: Vec<Vec<usize>>,
}

impl LostDisks {
    /// Whether the majority of a former council would have forgotten that it was ever replaced.
    fn would_fork(&self, peer: usize, revives: &[usize]) -> bool {
        let has_forgotten = |voter: &&usize| **voter == peer || self.peers.contains(voter);
        let mut councils = self.revived.iter().map(Vec::as_slice).chain([revives]);
        councils.any(|voters| voters.len() > 1 && 2 * voters.iter().filter(has_forgotten).count() > voters.len())
    }
}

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
    /// does too, if another member has all that it had decided. `revives` is the council on the disk that takes its place.
    pub(super) fn may_lose_disk(&mut self, peer: usize, revives: Vec<usize>) -> bool {
        if self.lost_disks.would_fork(peer, &revives) {
            return false;
        }
        let councils: Vec<Vec<usize>> = (0..self.invited).filter_map(|via| self.fleet.voters(via)).collect();
        let is_voter = councils.iter().any(|voters| voters.contains(&peer));
        let is_dispensable =
            !self.lost_disks.is_any_a_voters && !self.operator_acted && councils.iter().all(|voters| voters.len() >= 3);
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
        self.lost_disks.peers.insert(peer);
        self.lost_disks.is_any_a_voters |= is_voter;
        self.lost_disks.revived.push(revives);
        *self.counts.entry("fuzz: a voter's disk is lost or damaged").or_default() += u64::from(is_voter);
        *self.counts.entry("fuzz: the only voter's disk is lost or damaged").or_default() +=
            u64::from(self.council_lost_its_disk);
        true
    }

    fn swap_disk(&mut self, peer: usize, backup: &Backup) -> bool {
        if !self.may_lose_disk(peer, backup.voters()) {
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

    /// Whether another member has read as far as `peer`, and holds that checkpoint, on its disk too.
    fn has_an_heir(&mut self, peer: usize) -> bool {
        let read = self.fleet.holds_all_it_has_read(peer);
        let mut others = self.fleet.in_good_standing();
        others.retain(|&other| other != peer);
        read.is_some() && others.into_iter().any(|other| self.fleet.holds_all_it_has_read(other) == read)
    }

    /// Damage to a running peer may show only at its next start, by when the council can have shrunk to that peer.
    pub(super) fn has_damaged_lone_voter(&mut self) -> bool {
        (0..self.invited).any(|peer| self.fleet.was_damaged(peer) && self.fleet.needs_restoring(peer))
    }

    /// As the manual says: the operator lets the peer catch up first, and acts only if its status asks for that.
    pub(super) fn restore_council(&mut self) {
        self.fleet.settle();
        // No status can ask for it before the empty disks have a ledger, which takes longer on a thin link.
        let have_ledgers =
            |fleet: &mut Fleet| fleet.in_good_standing().into_iter().all(|peer| fleet.voters(peer).is_some());
        if !(0..self.invited).any(|peer| self.fleet.needs_restoring(peer)) && !have_ledgers(&mut self.fleet) {
            self.fleet.run_until(have_ledgers);
            self.fleet.settle();
        }
        if self.fleet.away().is_some_and(|away| self.fleet.needs_restoring(away)) {
            self.fleet.keep_away(None);
            self.fleet.settle();
        }
        if let Some(peer) = (0..self.invited).find(|&peer| self.fleet.needs_restoring(peer)) {
            self.fleet.agree(peer, Order::RestoreCouncil);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_majority_of_a_former_council_may_not_forget_in_either_order() {
        let wiped = LostDisks { peers: [1].into(), ..LostDisks::default() };
        assert!(wiped.would_fork(0, &[0, 1]) && wiped.would_fork(0, &[0, 1, 2]));
        assert!(!wiped.would_fork(0, &[0, 2, 3]) && !wiped.would_fork(0, &[0]));
        let rolled_back = LostDisks { revived: vec![vec![0, 1, 2]], ..wiped };
        assert!(rolled_back.would_fork(0, &[]) && !rolled_back.would_fork(3, &[]));
    }

    /// The ship is away, with a copy from when it was the only voter. The camp has had damage, which is mended.
    fn storm_with_a_former_voters_copy_away() -> (Storm, [usize; 3]) {
        let (mut fleet, peers @ [base, camp, ship]) = Fleet::with_text([0, 1, 2], "wind 40 kn");
        fleet.agree(base, Order::SetVoters(vec![ship]));
        fleet.settle();
        let backup = fleet.backup(ship);
        fleet.agree(base, Order::SetVoters(vec![base]));
        fleet.append(base, ", ice");
        fleet.settle();
        fleet.stop(camp);
        fleet.damage_base(camp, 0);
        fleet.start(camp);
        fleet.read(camp, "log");
        fleet.settle();
        fleet.keep_away(Some(ship));
        fleet.restore_copy(ship, &backup);
        fleet.start(ship);
        fleet.settle();
        assert!(fleet.was_damaged(camp) && fleet.needs_restoring(ship));
        (Storm { fleet, invited: peers.len(), spares_a_copy: false, ..Storm::new(0, false, false) }, peers)
    }

    #[test]
    fn a_former_voters_copy_needs_no_restoring_once_it_is_back() {
        let (Storm { mut fleet, .. }, [.., ship]) = storm_with_a_former_voters_copy_away();
        fleet.keep_away(None);
        fleet.settle();
        assert!(!fleet.needs_restoring(ship));
        assert_eq!(fleet.text(ship), "wind 40 kn, ice");
        fleet.assert_promises_kept();
    }

    #[test]
    fn the_operator_brings_a_copy_back_before_restoring_the_council_on_it() {
        let (mut storm, peers @ [base, ..]) = storm_with_a_former_voters_copy_away();
        storm.give_up_the_hopeless(base);
        let Storm { mut fleet, .. } = storm;
        fleet.keep_away(None);
        fleet.settle();
        assert_eq!(fleet.text(base), "wind 40 kn, ice");
        let names_a_fork = |peer| fleet.inspect(peer, |inspector| inspector.forked_from()).flatten().is_some();
        assert!(!peers.map(names_a_fork).contains(&true), "the operator has forked the fleet");
    }
}
