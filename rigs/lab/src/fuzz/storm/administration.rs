//! The draws that need no bad luck: nights, renames, moves, changes of policy, and copied folders.

use super::Storm;
use crate::fleet::{Fleet, LONG_WAIT};
use crate::host::Order;
use driftline_protocol::change::Index;
use driftline_protocol::identity::Profile;
use driftline_protocol::ledger::{Ledger, Policy};
use driftline_protocol::wait::Cause;
use rand::Rng;
use rand::seq::SliceRandom;
use std::time::Duration;

impl Storm {
    /// The laptops are shut one by one, and in the morning most are opened.
    pub(super) fn night(&mut self, _: usize) -> bool {
        let mut peers = Vec::from_iter(0..self.invited);
        peers.shuffle(&mut self.rng);
        for &peer in &peers {
            self.fleet.start(peer);
            self.fleet.stop(peer);
            self.fleet.run_for(Duration::from_secs(self.rng.random_range(0..150)));
        }
        self.fleet.run_for(Duration::from_secs(self.rng.random_range(8..64) * 3600));
        peers.retain(|_| self.rng.random_bool(0.8));
        peers.into_iter().for_each(|peer| self.restart(peer));
        true
    }

    pub(super) fn rename(&mut self, peer: usize) -> bool {
        self.give_a_new_name(peer);
        true
    }

    /// The name may be a member's, a removed peer's or a free one, and its taker may have yet to join.
    pub(super) fn reuse_a_name(&mut self, _: usize) -> bool {
        let (taker, owner) = (self.rng.random_range(0..self.plan.sites.len()), self.any_peer());
        let name = self.fleet.profile(owner).name.clone();
        self.fleet.rename(taker, &name);
        self.restart_if_awake(taker);
        true
    }

    pub(super) fn move_site(&mut self, peer: usize) -> bool {
        self.plan.sites[peer] = self.rng.random_range(0..=self.plan.sites.len());
        self.fleet.move_to(peer, self.plan.sites[peer]);
        self.restart_if_awake(peer);
        true
    }

    pub(super) fn set_policy(&mut self, _: usize) -> bool {
        let warn_after = Duration::from_secs(self.rng.random_range(20..200));
        let remove_after = self.rng.random_bool(0.7).then(|| warn_after * self.rng.random_range(2..5));
        self.fleet.expect_removals();
        self.order(Order::SetPolicy(Policy { warn_after, remove_after, ..self.plan.policy }), &[])
    }

    /// In a fleet at rest, and not of a voter. Then others write while the original sleeps, which the copy must not answer for.
    pub(super) fn clone_a_folder(&mut self) -> bool {
        let members = self.fleet.in_good_standing();
        let (Some(&via), Some(&peer)) = (members.first(), members.get(1..).and_then(<[_]>::last)) else { return false };
        self.fleet.agree(via, Order::SetVoters(members[..members.len() - 1].to_vec()));
        let is_unseated = |voters: Vec<usize>| !voters.contains(&peer);
        if !self.fleet.run_until(|fleet| fleet.voters(peer).is_some_and(is_unseated) && fleet.is_at_rest()) {
            return false;
        }
        let copy = self.fleet.backup(peer);
        let mut roster = RosterWatch::new(&mut self.fleet, via, peer);
        if self.restorer.random() {
            self.fleet.start_twin(peer, &copy)
        } else {
            self.fleet.start_exact_twin(peer, &copy)
        }
        let deadline = self.fleet.elapsed() + LONG_WAIT;
        roster.watch_until(&mut self.fleet, deadline);
        let is_noticed = self.fleet.stated_by(peer).iter().any(|wait| wait.cause == Cause::Cloned)
            || self.fleet.waits_of_twin().iter().any(|wait| wait.reason.cause == Cause::Cloned);
        // A copy of the tree's root can take minutes to reach the council at all, so this counts from the first change.
        let first = roster.changes.first().copied().unwrap_or_default();
        roster.watch_until(&mut self.fleet, first + LONG_WAIT);
        if !is_noticed || roster.changes.last().is_some_and(|&last| last - first >= LONG_WAIT / 2) {
            let what = if is_noticed { "the two keep changing the roster" } else { "neither says so" };
            self.fleet.fail(peer, format!("has a clone, and {what}"));
        }
        self.fleet.pause(peer);
        (0..5).for_each(|_| _ = self.write(via));
        self.fleet.settle();
        // As the advice says.
        self.fleet.stop_twin();
        self.fleet.start(peer);
        self.restart_if_awake(peer);
        true
    }

    pub(super) fn give_a_new_name(&mut self, peer: usize) {
        let name = format!("laptop-{}", self.rng.random::<u32>());
        self.fleet.rename(peer, &name);
        self.restart_if_awake(peer);
    }

    /// Whoever shares a name gets another, or it might never be let in.
    pub(super) fn end_namesakes(&mut self) {
        for peer in self.plan.founders..self.invited {
            if self.counts.contains_key("fuzz: reused name") && self.fleet.standing(peer, peer).is_none() {
                self.give_a_new_name(peer);
            }
        }
    }

    pub(super) fn restart_if_awake(&mut self, peer: usize) {
        if self.fleet.is_awake(peer) {
            self.fleet.stop(peer);
            self.fleet.start(peer);
        }
    }
}

/// When one peer's roster has changed.
struct RosterWatch {
    via: usize,
    cloned: usize,
    seen: Option<(Index, Vec<Profile>)>,
    changes: Vec<Duration>,
}

impl RosterWatch {
    fn new(fleet: &mut Fleet, via: usize, cloned: usize) -> RosterWatch {
        RosterWatch { via, cloned, seen: roster(fleet, via), changes: Vec::new() }
    }

    fn watch_until(&mut self, fleet: &mut Fleet, until: Duration) {
        let key = fleet.profile(self.cloned).key;
        while fleet.elapsed() < until {
            fleet.run_for(Duration::from_secs(5));
            let before = std::mem::replace(&mut self.seen, roster(fleet, self.via));
            // Another peer may record the rate that it has found. Any other change is put down to the two copies.
            let is_anothers = before.as_ref().zip(self.seen.as_ref()).is_some_and(|((_, old), (_, new))| {
                old != new && new.iter().all(|profile| profile.key != key || old.contains(profile))
            });
            if before != self.seen && !is_anothers {
                self.changes.push(fleet.elapsed());
            }
        }
    }
}

/// Where it last changed, and everyone's profile.
fn roster(fleet: &mut Fleet, via: usize) -> Option<(Index, Vec<Profile>)> {
    let read = |ledger: &Ledger| (ledger.roster_index(), ledger.roster().iter().map(|it| it.profile.clone()).collect());
    fleet.inspect(via, |inspector| inspector.ledger().map(read)).flatten()
}
