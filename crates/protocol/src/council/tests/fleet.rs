//! A fleet on virtual time. Council messages are delayed, lost and doubled; ledgers and edits spread in rounds.

use super::oracle::Oracle;
use super::peer::{Issue, ModelReplica, Peer, Running, profile};
use crate::change::Index;
use crate::config::Config;
use crate::council::{Context, Council, MotionId};
use crate::identity::{PeerId, PeerSet};
use crate::ledger::{BadUpdate, Denial, Founder, Ledger, Motion, Policy, Row};
use crate::store::{MemoryDisk, Store};
use crate::time::{Time, Wall};
use driftline_text::{Id, Version};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeMap;
use std::time::Duration;

const ROUND: Duration = Duration::from_millis(500);

pub fn id(peer: usize) -> PeerId {
    PeerId(peer as u16)
}

pub struct Fleet {
    pub now: Time,
    pub peers: Vec<Peer>,
    pub oracle: Oracle,
    pub decisions: BTreeMap<MotionId, Result<(), Denial>>,
    pub counts: BTreeMap<&'static str, u64>,
    pub loss: f64,
    /// Every peer is overloaded, and knows it: a message is up to three times this late.
    pub lag: Duration,
    /// Peers that are down still seem to be in contact.
    pub unobservant: bool,
    /// See [`Context::only_seals`].
    pub only_seals: std::ops::Range<Time>,
    pub wall_error_seconds: i64,
    /// What peers are told at their next start.
    pub clock_scale: u32,
    pub refused_updates: Vec<BadUpdate>,
    pub rng: SmallRng,
    packets: BTreeMap<(Time, u64), (usize, usize, Vec<u8>)>,
    round_at: Option<Time>,
    serial: u64,
}

impl Fleet {
    /// The number of peers at each site. Everyone is an operator.
    pub fn found(seed: u64, sites: &[usize]) -> Fleet {
        Fleet::found_with(seed, sites, |_| true)
    }

    pub fn found_with(seed: u64, sites: &[usize], is_operator: impl Fn(usize) -> bool) -> Fleet {
        let sites = sites.iter().enumerate().flat_map(|(site, &peers)| std::iter::repeat_n(site, peers));
        let members: Vec<_> = sites
            .enumerate()
            .map(|(number, site)| Founder { profile: profile(number, site), operator: is_operator(number) })
            .collect();
        let ledger = Ledger::found(7, members.clone(), Policy::default(), Version::default(), Wall::default());
        let disk = MemoryDisk::new();
        let mut store = Store::open(Box::new(disk.clone())).unwrap();
        Council::install(&mut store, &ledger, 0);
        store.commit().unwrap();
        let mut fleet = Fleet {
            now: Time::default(),
            peers: members.into_iter().map(|member| Peer::new(member.profile, disk.fork())).collect(),
            oracle: Oracle::default(),
            decisions: BTreeMap::new(),
            counts: BTreeMap::new(),
            loss: 0.02,
            lag: Duration::ZERO,
            unobservant: false,
            only_seals: Default::default(),
            wall_error_seconds: 0,
            clock_scale: 1,
            refused_updates: Vec::new(),
            rng: SmallRng::seed_from_u64(seed),
            packets: BTreeMap::new(),
            round_at: None,
            serial: 0,
        };
        fleet.oracle.see(&ledger);
        (0..fleet.peers.len()).for_each(|peer| fleet.start(peer));
        fleet
    }

    /// A fleet that has elected its first leader.
    pub fn led(seed: u64, sites: &[usize]) -> Fleet {
        let mut fleet = Fleet::found(seed, sites);
        fleet.within(Duration::from_secs(40), |fleet| fleet.ledger().leader().is_some());
        fleet
    }

    /// The newest that anyone has had.
    pub fn ledger(&self) -> &Ledger {
        self.oracle.newest()
    }

    pub fn leader(&self) -> usize {
        self.ledger().leader().expect("a leader").0.into()
    }

    pub fn voters(&self) -> Vec<usize> {
        let mut voters: Vec<usize> = self.ledger().voters().iter().map(|voter| voter.0.into()).collect();
        voters.sort_unstable();
        voters
    }

    /// Whether every member has read that all edits are stable, and holds no other.
    pub fn is_clean(&self) -> bool {
        self.ledger().roster().members().all(|member| {
            let peer = &self.peers[usize::from(member.id.0)];
            let is_stable =
                |ledger: &Ledger| ledger.all_acknowledged_stable() && *ledger.stable().cut == peer.replica.have;
            peer.ledger().is_some_and(|ledger| ledger == self.ledger() && is_stable(ledger))
        })
    }

    pub fn start(&mut self, peer: usize) {
        self.stop(peer);
        let (seed, Peer { profile, contacts, disk, running, .. }) = (self.rng.random(), &mut self.peers[peer]);
        let mut store = Store::open(Box::new(disk.clone())).unwrap();
        let config = Config {
            contacts: contacts.clone(),
            clock_scale: self.clock_scale,
            secret: crate::ledger::tests::secret(peer as u16),
            ..Config::new(profile.clone())
        };
        let council = Council::open(&mut store, Index(0), &config, seed, self.now);
        let next_id = Id { stream: id(peer).stream(seed), counter: 0 };
        *running = Some(Running { council, store, next_id, acknowledged: None });
    }

    pub fn stop(&mut self, peer: usize) {
        for (name, times) in self.peers[peer].running.take().iter().flat_map(|running| running.council.counts()) {
            *self.counts.entry(name).or_default() += times;
        }
        self.peers[peer].disk.lose_power();
    }

    pub fn back_up(&self, peer: usize) -> (MemoryDisk, ModelReplica) {
        (self.peers[peer].disk.fork(), self.peers[peer].replica.clone())
    }

    /// Starts the peer on another disk.
    pub fn restore(&mut self, peer: usize, (disk, replica): &(MemoryDisk, ModelReplica)) {
        self.stop(peer);
        (self.peers[peer].disk, self.peers[peer].replica) = (disk.fork(), replica.clone());
        self.start(peer);
    }

    pub fn wipe(&mut self, peer: usize) {
        self.restore(peer, &(MemoryDisk::new(), ModelReplica::default()));
    }

    /// Puts these peers on a side of their own, and the rest together.
    pub fn cut_off(&mut self, peers: &[usize]) {
        (0..self.peers.len()).for_each(|peer| self.peers[peer].side = peers.contains(&peer).into());
    }

    pub fn edit(&mut self, peer: usize) -> Option<Id> {
        let Peer { running, replica, .. } = &mut self.peers[peer];
        let running = running.as_mut().filter(|running| running.council.ledger().is_some())?;
        let (id, issue) = (running.next_id, Issue { basis: replica.held, claim: Index(0) });
        running.next_id = id.plus(1);
        replica.add(id, issue);
        replica.read(running.council.ledger()?);
        self.oracle.issues.insert(id, issue);
        Some(id)
    }

    pub fn submit(&mut self, via: usize, on_behalf_of: usize, motion: Motion) -> MotionId {
        self.serial += 1;
        if let Some(running) = &mut self.peers[via].running {
            running.council.submit(self.now, MotionId(self.serial), id(on_behalf_of), motion);
        }
        MotionId(self.serial)
    }

    /// Waits up to three minutes for the decision.
    pub fn ask(&mut self, via: usize, motion: Motion) -> Result<(), Denial> {
        let motion = self.submit(via, via, motion);
        self.within(Duration::from_secs(180), |fleet| fleet.decisions.contains_key(&motion));
        self.decisions[&motion]
    }

    pub fn run(&mut self, time: Duration) {
        self.run_until(time, |_| false);
    }

    /// How long it took.
    #[track_caller]
    pub fn within(&mut self, limit: Duration, done: impl Fn(&Fleet) -> bool) -> Duration {
        let start = self.now;
        assert!(self.run_until(limit, done), "not within {limit:?}: {:#?}", self.describe());
        self.now - start
    }

    fn describe(&self) -> Vec<String> {
        let describe = |peer: &Peer| {
            let (council, ledger) = (&peer.running.as_ref()?.council, peer.ledger()?);
            let indices =
                [ledger.index(), ledger.news(), ledger.stable().index, peer.replica.held].map(|index| index.0);
            let row = ledger.roster().by_key(&peer.profile.key).map(|me| (me.standing, ledger.row(me.id)));
            let (tail, voters, status) = (peer.replica.tail.len(), ledger.voters(), council.status());
            Some(format!("read, news, stable, held {indices:?} {row:?} tail {tail} {voters:?} {status:?}"))
        };
        self.peers.iter().map(|peer| describe(peer).unwrap_or_default()).collect()
    }

    fn run_until(&mut self, limit: Duration, done: impl Fn(&Fleet) -> bool) -> bool {
        let end = self.now + limit;
        self.round_at.get_or_insert(self.now);
        while !done(self) {
            let running = self.peers.iter().filter_map(|peer| peer.running.as_ref());
            let timers = running.map(|running| running.council.deadline());
            let next = timers.chain(self.round_at).chain(self.packets.keys().next().map(|key| key.0)).min();
            if next.is_none_or(|next| next > end) {
                self.now = end;
                return false;
            }
            self.now = self.now.max(next.unwrap_or(end));
            self.step();
        }
        true
    }

    fn step(&mut self) {
        while let Some(packet) = self.packets.first_entry().filter(|packet| packet.key().0 <= self.now) {
            let (from, to, bytes) = packet.remove();
            let is_reachable = self.peers[from].side == self.peers[to].side;
            if let Some(running) = self.peers[to].running.as_mut().filter(|_| is_reachable) {
                running.council.handle(self.now, id(from), 1, &bytes);
            }
        }
        let is_round = self.round_at.take_if(|at| *at <= self.now).is_some();
        for peer in 0..self.peers.len() {
            if is_round && let Some(parent) = self.parent(peer) {
                self.exchange(peer, parent);
                self.exchange(parent, peer);
            }
        }
        for peer in 0..self.peers.len() {
            let running = self.peers[peer].running.as_ref();
            if running.is_some_and(|running| is_round || running.council.deadline() <= self.now) {
                self.poll(peer);
            }
        }
    }

    fn want_round(&mut self) {
        self.round_at.get_or_insert(self.now + ROUND);
    }

    fn is_member(&self, peer: usize) -> bool {
        self.peers[peer].ledger().is_some_and(|ledger| ledger.roster().is_member(id(peer)))
    }

    /// A site's first member, or the first of all. Outsiders hang from a member, as guests do.
    fn parent(&self, peer: usize) -> Option<usize> {
        let Peer { side, profile, .. } = &self.peers[peer];
        let above = if self.is_member(peer) { peer } else { self.peers.len() };
        let mut members = (0..above).filter(|&other| self.is_member(other) && self.peers[other].side == *side);
        members.clone().find(|&other| self.peers[other].profile.site == profile.site).or(members.next())
    }

    fn contact(&self, peer: usize) -> PeerSet {
        let is_there =
            |other: usize| self.is_member(other) || (self.unobservant && self.peers[other].running.is_none());
        let in_tree = |&other: &usize| self.peers[other].side == self.peers[peer].side && is_there(other);
        (0..self.peers.len()).filter(in_tree).filter(|_| self.is_member(peer)).map(id).collect()
    }

    /// The ledger first, and edits only between members that have read the same.
    fn exchange(&mut self, from: usize, to: usize) {
        let both_members = self.is_member(from) && self.is_member(to);
        let [sender, receiver] = self.peers.get_disjoint_mut([from, to]).unwrap();
        let (Some(ledger), Some(running)) = (sender.ledger(), &mut receiver.running) else { return };
        let Some(sender_key) =
            ledger.roster().get(id(from)).filter(|it| !it.standing.is_final()).map(|it| it.profile.key)
        else {
            return;
        };
        let read = running.council.ledger().map_or(Index(0), Ledger::index);
        let has_read = [read, sender.replica.read, receiver.replica.read] == [ledger.index(); 3];
        if read < ledger.index() {
            if !receiver.awaits_updates
                && self.rng.random_bool(0.7)
                && let Err(refusal) = running.council.learn(&mut running.store, sender_key, ledger.update_since(read))
            {
                return self.refused_updates.push(refusal);
            }
        } else if both_members && has_read && !receiver.replica.have.includes(&sender.replica.have) {
            receiver.replica.have.merge(&sender.replica.have);
            receiver.replica.tail.extend(&sender.replica.tail);
        } else {
            return;
        }
        self.want_round();
    }

    fn poll(&mut self, number: usize) {
        let (now, parent, contact) = (self.now, self.parent(number).map(id), self.contact(number));
        let Peer { running: Some(running), replica, busy_until, .. } = &mut self.peers[number] else { return };
        let (Running { council, store, acknowledged, .. }, had_read) = (running, replica.read);
        if let Some(ledger) = council.ledger().filter(|_| now >= *busy_until) {
            replica.read(ledger);
            if replica.have.includes(&ledger.newest().cut) {
                replica.held = ledger.newest().index;
                let best = self.oracle.acknowledged.entry(id(number)).or_default();
                *best = replica.held.max(*best);
            }
            let is_owed = |edit: &&Id| {
                let author = PeerId::author_of(edit.stream);
                author == id(number) || !ledger.roster().is_member(author)
            };
            let row = (replica.held, replica.tail.keys().filter(is_owed).map(|&edit| edit.into()).collect());
            if acknowledged.replace(row.clone()).as_ref() != Some(&row) {
                council.acknowledge(now, Row { member: id(number), acknowledged: row.0, owed: row.1 });
            }
        }
        let wall = Wall { unix_seconds: (now.micros / 1_000_000).saturating_add_signed(self.wall_error_seconds) };
        let (have, read, lag) = (&replica.have, replica.read, self.lag);
        council.advance(
            now,
            Context {
                store,
                wall,
                have,
                read,
                held: replica.held,
                may_be_old: false,
                held_cut: &Default::default(),
                needs_proof: false,
                calls_the_roll: None,
                can_stand_for_the_cut: true,
                lacks_in_vain: false,
                is_damaged: false,
                remnants_cut: None,
                extent: Default::default(),
                awaits_backlog: false,
                is_catching_up: false,
                is_ahead_of_ledger: false,
                parent,
                contact: &contact,
                lag,
                thinnest_kbit: 352,
                root: None,
                slowness: Default::default(),
                only_seals: self.only_seals.clone(),
            },
        );
        store.commit().unwrap();
        assert!(council.deadline() > now, "the council spins");

        let is_unread = council.ledger().is_some_and(|ledger| ledger.index() != had_read);
        council.ledger().inspect(|ledger| self.oracle.see(ledger));
        while let Some((motion, result)) = council.next_decision() {
            assert!(self.decisions.insert(motion, result).is_none(), "a motion was decided twice");
        }
        for (to, bytes) in std::iter::from_fn(|| council.next_message()).collect::<Vec<_>>() {
            self.route(number, to.0.into(), bytes);
        }
        if is_unread {
            self.want_round();
        }
    }

    fn route(&mut self, from: usize, to: usize, bytes: Vec<u8>) {
        self.peers[from].sent_bytes += bytes.len();
        if bytes.len() > self.peers[from].longest_message {
            return;
        }
        let is_local = self.peers[from].profile.site == self.peers[to].profile.site;
        for _ in 0..usize::from(!self.rng.random_bool(self.loss)) + usize::from(self.rng.random_bool(self.loss / 4.0)) {
            let delay_ms = match self.rng.random_bool(self.loss / 4.0) {
                true => self.rng.random_range(0..60_000),
                false if is_local => 1,
                false => self.rng.random_range(700..1000),
            };
            let late = if self.lag.is_zero() { self.lag } else { self.lag.mul_f64(self.rng.random_range(0.0..3.0)) };
            let late = late + self.peers[from].queueing;
            self.serial += 1;
            self.packets
                .insert((self.now + Duration::from_millis(delay_ms) + late, self.serial), (from, to, bytes.clone()));
        }
    }
}
