//! Camps that have no link, and a post that does its worst.
//!
//! The invariant: parcels may be lost, repeated, reordered, cut short or crossed with a live link, and every edit still takes
//! effect once. The usual checker judges that, with no tolerance. Besides, a spoilt parcel must be refused and change nothing,
//! and in the end parcels alone, a third of them lost, must bring every peer to the same text and let every marker go.

use super::writing::Writers;
use crate::chance::generator;
use crate::fleet::{Crash, Fleet, Plan};
use crate::host::{Backup, Order};
use driftline_protocol::api::{BadParcel, MAX_PARCEL_BYTES, State};
use driftline_protocol::config::Thresholds;
use driftline_protocol::ledger::Policy;
use driftline_text::Splice;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use std::collections::BTreeMap;
use std::time::Duration;

/// The peers before this are linked.
const ASHORE: usize = 3;
const DOCUMENTS: [&str; 3] = [Fleet::LOG, "notes", "ice"];
const MOST_ROUNDS: usize = 60;

struct Post {
    rng: SmallRng,
    fleet: Fleet,
    writers: Writers,
    /// The peers of each site that has no link.
    camps: Vec<Vec<usize>>,
    /// Each with the peer that it was meant for. Those that have been read stay, to be read again.
    parcels: Vec<(usize, Vec<u8>)>,
    backups: Vec<(usize, Backup)>,
    counts: BTreeMap<&'static str, u64>,
}

pub fn run(seed: u64, trace: bool) -> (Vec<String>, BTreeMap<&'static str, u64>) {
    let (mut rng, mut writers) = (generator(seed, "parcels", 0), Writers::default());
    let (mut sites, mut camps) = (vec![0, 1, 2], Vec::new());
    for site in 3..rng.random_range(4..=5) {
        camps.push(Vec::from_iter(sites.len()..sites.len() + rng.random_range(1..=2)));
        sites.resize(sites.len() + camps[site - 3].len(), site);
    }
    let thresholds = if rng.random() { super::tiny_thresholds(seed) } else { Thresholds::USUAL };
    let policy = Policy { awaits_hand_in: rng.random(), ..Policy::NEVER_REMOVE };
    let plan = Plan { seed, thresholds, policy, audit_chance: 0.3, trace, ..Plan::new(&sites, &writers.fresh_text(8)) };
    let mut fleet = Fleet::new(plan);
    // A lone voter that restarts must be answered by parcel.
    fleet.seat(0, &Vec::from_iter(0..if seed % 4 == 3 { 1 } else { ASHORE }));
    camps.iter().for_each(|camp| fleet.isolate(camp));
    let (parcels, backups, counts) = Default::default();
    let mut post = Post { rng, fleet, writers, camps, parcels, backups, counts };
    for _ in 0..post.rng.random_range(30..120) {
        if !post.fleet.has_failed() {
            post.step();
        }
    }
    let is_in_step = post.catch_up();
    let Post { mut fleet, writers, mut counts, .. } = post;
    let mut failures = Vec::from_iter((!is_in_step).then(|| "parcels alone do not bring the fleet to rest".into()));
    fleet.heal();
    fleet.run_until(|fleet| fleet.has_failed() || fleet.is_at_rest());
    failures.extend(writers.places.broken(&mut fleet));
    counts.extend(fleet.counts().into_iter().filter(|(name, _)| !name.ends_with("bytes")));
    ([fleet.judge().failures, failures].concat(), counts)
}

impl Post {
    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn step(&mut self) {
        let camp = self.camps.choose(&mut self.rng).expect("there is one").clone();
        let (camper, anyone) =
            (*camp.choose(&mut self.rng).expect("not empty"), self.rng.random_range(self.fleet.peers()));
        let other = if camp.contains(&anyone) || self.rng.random_bool(0.7) { 0 } else { anyone };
        match self.rng.random_range(0..40) {
            0..9 => self.send(camper, other),
            9..18 => self.send(other, camper),
            18..24 => (0..self.rng.random_range(1..5)).for_each(|_| self.deliver_any()),
            24..26 => self.spoil_one(),
            26..28 => self.fleet.order(0, Order::Remove(if self.rng.random() { camp } else { vec![camper] })),
            28..30 => self.link_briefly(&camp, other),
            30..32 => {
                self.fleet.crash(anyone, *Crash::ALL.choose(&mut self.rng).expect("there are three"));
                self.fleet.start(anyone);
            }
            32 => self.backups.push((camper, self.fleet.backup(camper))),
            33 => self.put_back(camper),
            34 => self.paste(anyone),
            _ => self.fleet.run_for(Duration::from_secs(self.rng.random_range(30..200))),
        }
        for _ in 0..self.rng.random_range(0..4) {
            let (peer, doc) =
                (self.rng.random_range(self.fleet.peers()), DOCUMENTS.choose(&mut self.rng).expect("three"));
            self.writers.write(&mut self.rng, &mut self.fleet, peer, doc);
        }
        self.fleet.run_for(Duration::from_millis(self.rng.random_range(0..20_000)));
    }

    fn pack(&mut self, from: usize, to: usize) -> Vec<Vec<u8>> {
        let max_bytes = *[800, 1200, 3000, MAX_PARCEL_BYTES].choose(&mut self.rng).expect("there are four");
        match self.fleet.pack(from, to, max_bytes) {
            Some(Ok(packed)) => packed.parcels,
            Some(Err(why)) => {
                self.fleet.fail(from, format!("cannot pack: {why}"));
                Vec::new()
            }
            None => Vec::new(),
        }
    }

    fn unpack(&mut self, peer: usize, parcel: &[u8]) {
        if let Some(Err(why)) = self.fleet.unpack(peer, parcel) {
            self.fleet.fail(peer, format!("refuses a sound parcel: {why}"));
        }
    }

    /// Some of a pack arrives at once, in any order. Any of it may turn up later.
    fn send(&mut self, from: usize, to: usize) {
        let (mut parcels, arrives) = (self.pack(from, to), [0.0, 0.67, 1.0, 1.0][self.rng.random_range(0..4)]);
        parcels.shuffle(&mut self.rng);
        for parcel in parcels {
            if self.rng.random_bool(arrives) {
                self.unpack(to, &parcel);
            } else {
                self.count("parcel lost or late");
            }
            self.parcels.push((to, parcel));
        }
    }

    /// A recent parcel, or any, on any laptop of the site that it is for.
    fn deliver_any(&mut self) {
        let recent = self.parcels.len().saturating_sub(if self.rng.random() { 6 } else { usize::MAX });
        let Some((to, parcel)) = self.parcels[recent..].choose(&mut self.rng).cloned() else { return };
        let camp = self.camps.iter().find(|camp| camp.contains(&to));
        let reader = camp.and_then(|camp| camp.choose(&mut self.rng)).copied().unwrap_or(to);
        self.count("parcel repeated or reordered");
        self.unpack(reader, &parcel);
    }

    fn spoil_one(&mut self) {
        let Some((mut to, mut parcel)) = self.parcels.choose(&mut self.rng).cloned() else { return };
        let at = self.rng.random_range(0..parcel.len());
        match self.rng.random_range(0..3) {
            0 => parcel.truncate(at),
            1 => parcel[at] ^= 1 << self.rng.random_range(0..8),
            _ => to = if to == 1 { 2 } else { 1 },
        }
        self.count("parcel cut short, damaged or astray");
        let state = |fleet: &mut Fleet| {
            fleet.inspect(to, |it| (it.have().clone(), it.ledger().cloned(), driftline_protocol::correspondence(it)))
        };
        // Any request brings a poll, in which the peer may write seals that have come due.
        self.fleet.read(to, Fleet::LOG);
        let (before, result) = (state(&mut self.fleet), self.fleet.unpack(to, &parcel));
        let is_refused =
            matches!(result, Some(Err(BadParcel::Damaged | BadParcel::NotAParcel | BadParcel::NotForThisSite(_))));
        if !is_refused || state(&mut self.fleet) != before {
            self.fleet.fail(to, format!("does not simply refuse a spoilt parcel: {result:?}"));
        }
    }

    /// With parcels arriving in the middle of it.
    fn link_briefly(&mut self, camp: &[usize], other: usize) {
        self.count("parcels crossed with a link");
        let ashore = if other < ASHORE { 0..ASHORE } else { other..other + 1 };
        self.fleet.connect(&Vec::from_iter(ashore.chain(camp.iter().copied())));
        for _ in 0..self.rng.random_range(1..6) {
            self.fleet.run_for(Duration::from_millis(self.rng.random_range(0..15_000)));
            self.deliver_any();
        }
        self.fleet.isolate(camp);
    }

    fn put_back(&mut self, peer: usize) {
        let Some((_, backup)) = self.backups.iter().rfind(|(owner, _)| *owner == peer) else { return };
        if self.rng.random() {
            self.fleet.restore(peer, backup)
        } else {
            self.fleet.restore_copy(peer, backup)
        }
        self.writers.forget(peer);
        self.fleet.start(peer);
        self.count("old disk at a camp");
    }

    /// More than a small parcel holds.
    fn paste(&mut self, peer: usize) {
        let Some(now) = self.fleet.read(peer, DOCUMENTS[2]) else { return };
        let patch = Splice { position: 0, deleted: 0, inserted: self.writers.fresh_text(700).into() };
        self.writers.edit(&mut self.fleet, peer, &now, vec![patch]);
    }

    /// Goes on with no link, and says whether that brings the fleet to rest.
    fn catch_up(&mut self) -> bool {
        self.fleet.give_up_errands(0);
        for _ in 0..MOST_ROUNDS {
            if self.fleet.has_failed() || self.is_in_step() {
                return true;
            }
            // Each laptop packs, since its motions leave only in its own parcels.
            for camper in self.camps.concat() {
                for (from, to) in [(camper, 0), (0, camper)] {
                    for parcel in self.pack(from, to) {
                        if self.rng.random_ratio(2, 3) {
                            self.unpack(to, &parcel);
                        }
                    }
                    self.fleet.run_for(Duration::from_secs(45));
                }
            }
        }
        false
    }

    fn is_in_step(&mut self) -> bool {
        let mut seen = Vec::new();
        for peer in self.fleet.peers() {
            seen.push(self.fleet.inspect(peer, |it| {
                let (health, ledger) = (it.health(), it.ledger()?);
                let is_clean = health.state == State::Member && health.markers == 0 && health.all_stranded == 0;
                let is_cut = *ledger.newest().cut == *it.have() && health.held == ledger.newest().index;
                let read = ledger.index();
                (is_clean && is_cut).then(|| (read, DOCUMENTS.map(|doc| it.peek(doc).ok())))
            }));
        }
        seen.iter().all(|it| matches!(it, Some(Some(_))) && *it == seen[0])
    }
}
