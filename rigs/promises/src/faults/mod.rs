//! The faults. One thread tells *stories*, which take minutes on the peers' clocks. In most runs another causes short
//! *mishaps* all the while, so that they combine. Each fault heals what it broke before it returns.

mod absence;
mod crews;
mod disks;
pub mod folders;
mod intruders;
mod lone_voter;
mod lost_council;
mod mishaps;
mod removals;
mod silence;

pub use absence::Absence;
pub use mishaps::in_mid_flush;

use crate::fleet::{Fleet, PROGRESS_LIMIT_SECONDS, Peer, wait_until};
use crate::layout::{DOCS, FOUNDERS, folder_of, name, names};
use crate::record::{Edit, PeerNo};
use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::ops::Range;
use std::thread::sleep;

pub type Fault = fn(&mut Nemesis) -> Result<()>;

pub const STORIES: [Fault; 29] = [
    removals::plain,
    disks::old,
    removals::crash_at_each_step,
    mishaps::everyone_at_once,
    removals::each_other,
    disks::empty,
    removals::leader_lost,
    intruders::knock,
    removals::second_during_rejoin,
    disks::flipped_bits,
    removals::majority_lost,
    intruders::revoked,
    removals::sole_holder,
    intruders::newcomer,
    removals::donor_dies,
    lone_voter::founder,
    intruders::crowd,
    lone_voter::outgrown,
    intruders::early_joiner,
    lone_voter::moved,
    silence::nobody_asks,
    disks::whole_council,
    silence::by_policy,
    lost_council::restored,
    removals::council_gone_during_rejoin,
    disks::damaged_at_sea,
    crews::retired,
    crews::told_and_cut_off,
    disks::damaged_at_sea,
];

pub const MISHAPS: [Fault; 7] = [
    mishaps::crash,
    mishaps::crash,
    mishaps::pause,
    mishaps::bad_disk,
    mishaps::bad_disk,
    mishaps::network,
    mishaps::clock,
];

/// On the peers' clocks. A story that has waited this long for its next step goes on without it.
const STEP_LIMIT_SECONDS: f64 = 300.0;

/// About what cleanup takes when nobody holds it up.
const CLEANUP_SECONDS: f64 = 100.0;

pub struct Nemesis<'a> {
    pub fleet: &'a Fleet,
    pub rng: SmallRng,
    /// Then a power cut may keep some of the unsynced pages, and a peer may start on a bad disk.
    pub is_heavy: bool,
}

impl<'a> Nemesis<'a> {
    /// Called once a fault has really struck, so that the counts show what ran.
    fn count(&self, name: &str, peers: &[PeerNo]) {
        self.fleet.record.note("fault", json!({"name": name, "peers": names(peers)}));
    }

    /// Waits for some of those seconds on the peers' clocks.
    pub fn linger(&mut self, seconds: Range<f64>) {
        sleep(self.fleet.seconds(self.rng.random_range(seconds)));
    }

    fn wait_for(&self, is_true: impl FnMut() -> bool) -> bool {
        wait_until(self.fleet.seconds(STEP_LIMIT_SECONDS), is_true)
    }

    /// Waits for what is promised to happen in the end. Returns whether it did.
    fn demand(&self, promise: &str, otherwise: &str, is_true: impl FnMut() -> bool) -> bool {
        let is_kept = wait_until(self.fleet.seconds(PROGRESS_LIMIT_SECONDS), is_true);
        if !is_kept {
            self.fleet.record.broke(promise, format!("@{}: {otherwise}", self.fleet.record.now()));
        }
        is_kept
    }

    /// The peer's status must come to say that this work waits, why, what to do, and that it is for all of `whom`.
    fn demand_wait(&self, peer: &Peer, work: &str, whom: &[PeerNo]) {
        let has = |list: &Value, word: &str| list.as_array().is_some_and(|list| list.iter().any(|it| it == word));
        let is_said = |sentence: &Value| sentence.as_str().is_some_and(|sentence| !sentence.is_empty());
        let otherwise = format!("{} does not say that {work} waits, for {whom:?}", peer.name());
        let is_kept = self.demand("W1/waits-show", &otherwise, || {
            let status: Value = peer.api.get("/v1/status?members=false").unwrap_or_default();
            let mut waits = status["waits"].as_array().into_iter().flatten();
            waits.any(|wait| {
                let names_them = whom.iter().all(|&peer| has(&wait["whom"], name(peer)));
                has(&wait["what"], work) && names_them && is_said(&wait["reason"]) && is_said(&wait["advice"])
            })
        });
        if is_kept {
            self.count(&format!("wait-shown/{work}"), &[peer.number]);
        }
    }

    fn choose(&mut self, among: &[PeerNo]) -> &'a Peer {
        &self.fleet.peers[*among.choose(&mut self.rng).expect("there is someone to choose")]
    }

    fn anyone(&mut self) -> &'a Peer {
        self.choose(&self.fleet.members())
    }

    fn operator_outside(&mut self, group: &[PeerNo]) -> &'a Peer {
        let mut operators = self.fleet.members();
        operators.retain(|peer| FOUNDERS.contains(peer) && !group.contains(peer));
        self.choose(&operators)
    }

    /// Only a peer that holds every folder can vote, or restore the council.
    fn full_operator_outside(&mut self, group: &[PeerNo]) -> &'a Peer {
        let unfit = Vec::from_iter(FOUNDERS.filter(|&it| group.contains(&it) || self.fleet.peers[it].is_a_camp()));
        let is_any_fit = self.fleet.members().iter().any(|it| FOUNDERS.contains(it) && !unfit.contains(it));
        self.operator_outside(if is_any_fit { &unfit } else { group })
    }

    /// The voters and the leader, according to somebody who answers.
    fn council(&mut self) -> (Vec<PeerNo>, Option<PeerNo>) {
        let members = self.fleet.members();
        let mut answers = members.iter().map(|&peer| self.fleet.council(peer));
        let (mut voters, leader) = answers.find(|(_, leader)| leader.is_some()).unwrap_or_default();
        voters.retain(|voter| members.contains(voter));
        (voters, leader)
    }

    /// Waits until cleanup has gone past all that `witness` has read by now. Returns whether it did, which it
    /// cannot while a member stays away.
    fn outlast_cleanup(&self, witness: &Peer) -> bool {
        if self.fleet.away.lock().unwrap().is_some() {
            sleep(self.fleet.seconds(CLEANUP_SECONDS));
            return false;
        }
        let mut goal = None;
        self.wait_for(|| witness.status().is_some_and(|now| now.stable > *goal.get_or_insert(now.checkpoint)))
    }

    /// Whether all are members, and the council is at work. A disk is only lost then: a council that loses most of its
    /// disks at once is lost, and the manual leaves that to an operator.
    fn await_whole_fleet(&mut self) -> bool {
        let (members, witness) = (self.fleet.members(), self.anyone());
        let is_anyone_away = self.fleet.away.lock().unwrap().is_some();
        self.wait_for(|| members.iter().all(|&peer| self.fleet.peers[peer].is_in_good_standing()))
            && (is_anyone_away || self.outlast_cleanup(witness))
    }

    /// Members that reach each other must go on saving and delivering, with or without a council or a fast site.
    /// The first one's edits must reach all, and so must those of the first that is no camp. A camp is owed the folders that
    /// it holds, and drops none meanwhile.
    fn demand_delivery(&self, side: &[PeerNo]) {
        let (fleet, mut held) = (self.fleet, None);
        let (_choosing, since) = (fleet.choosing.lock(), fleet.record.now());
        self.demand("S2/reaches-all", "a camp does not say which folders it holds", || {
            held = side.iter().map(|&peer| Some((peer, folders::held_by(&fleet.peers[peer])?))).collect();
            held.is_some()
        });
        let held: BTreeMap<_, _> = held.unwrap_or_default();
        let both_hold = |peers: [PeerNo; 2], doc: usize| {
            peers.iter().all(|peer| held.get(peer).is_some_and(|folders| folders.contains(&folder_of(DOCS[doc].0))))
        };
        let first_full = side.iter().find(|&&peer| !fleet.peers[peer].is_a_camp());
        let authors = side.iter().filter(|&peer| *peer == side[0] || Some(peer) == first_full);
        let pairs = authors.flat_map(|&author| side.iter().map(move |&reader| [author, reader]));
        let pairs = pairs.filter(|&pair| (0..DOCS.len()).any(|doc| both_hold(pair, doc)));
        let mut waiting = Vec::from_iter(pairs.map(|pair| (pair, None)));
        let owes_a_camp =
            waiting.iter().any(|&([author, reader], _)| author != reader && fleet.peers[reader].is_a_camp());
        let has_spread = wait_until(fleet.seconds(PROGRESS_LIMIT_SECONDS), || {
            let now = fleet.record.now();
            waiting.retain_mut(|(pair, edit)| {
                let is_owed = |edit: &Edit| edit.peer == pair[0] && both_hold(*pair, edit.doc);
                *edit = edit.take().or_else(|| fleet.record.last_saved(since..now, is_owed));
                let (Some((edit, ids)), reader) = (edit, &fleet.peers[pair[1]]) else { return true };
                let path = format!("{}/reach?ids={ids}", reader.doc_path(edit.doc));
                !reader.api.get::<Value>(&path).is_ok_and(|got| got["shown"] == true)
            });
            waiting.is_empty()
        });
        if has_spread {
            self.count(
                if owes_a_camp { "partition/delivered-to-a-camp" } else { "partition/delivered-within-a-side" },
                side,
            );
        } else {
            fleet
                .record
                .broke("S2/reaches-all", format!("of each pair, the second never showed the first's: {waiting:?}"));
        }
    }

    /// Kills the peer or cuts its power. The caller holds its machine.
    fn strike(&mut self, peer: &Peer) -> Result<()> {
        if self.rng.random_bool(0.4) {
            peer.kill();
            self.count("kill", &[peer.number]);
        } else {
            self.cut_power(peer)?;
        }
        Ok(())
    }

    fn cut_power(&mut self, peer: &Peer) -> Result<()> {
        let (kind, count) = if self.is_heavy && self.rng.random() {
            ("power-loss/tearing-writes", peer.cut_power_tearing(&mut self.rng)?)
        } else {
            ("power-loss/undoing-writes", peer.cut_power()?)
        };
        self.count(if count > 0 { kind } else { "power-loss" }, &[peer.number]);
        Ok(())
    }
}
