//! Nodes on the scenarios' link model. Everything follows from the seed.

use crate::node::{Load, Node};
use driftline_links::{Fabric, HEADER_BYTES, Hop, LinkSpec};
use driftline_protocol::config::Config;
use driftline_protocol::identity::{Key, Profile};
use driftline_protocol::ledger::{Founder, Ledger, Policy};
use driftline_protocol::network::OVERHEAD_BYTES;
use driftline_protocol::time::{Time, Wall};
use driftline_text::Version;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

#[derive(Clone, Copy)]
pub struct Site {
    pub peers: usize,
    pub link: LinkSpec,
    /// What its peers believe the link's rate to be.
    pub configured_kbit: u32,
    pub has_addresses: bool,
    /// They tell the fleet where they are on their own network.
    pub has_local_addresses: bool,
}

pub const BASE: Site = Site::new(10_000, 100, 0.0);
pub const STATION: Site = Site::new(352, 700, 0.005);
pub const SHIP: Site = Site { has_addresses: false, ..Site::new(352, 700, 0.01) };

impl Site {
    pub const fn new(kbit: u32, rtt_millis: u64, loss: f64) -> Site {
        let link = LinkSpec { up_kbit: kbit, down_kbit: kbit, rtt: ms(rtt_millis), loss };
        Site { peers: 5, link, configured_kbit: kbit, has_addresses: true, has_local_addresses: false }
    }

    pub const fn of(self, peers: usize) -> Site {
        Site { peers, ..self }
    }
}

/// The sites of `peak.toml`.
pub fn polar() -> Vec<Site> {
    [vec![BASE; 4], vec![STATION; 76], vec![SHIP; 40]].concat()
}

enum Happening {
    Wake(usize),
    Departure { from: usize, to: usize, bytes: Vec<u8> },
    AtCore { from: usize, to: usize, bytes: Vec<u8> },
    Arrival { from: usize, to: usize, bytes: Vec<u8> },
}

/// This share of a peer's turns take up to this long.
#[derive(Clone, Copy, Default)]
struct Slowness {
    share: f64,
    longest_turn: Duration,
    /// The packets of a turn leave one after another, within so long of its end.
    longest_sending: Duration,
    free_at: Time,
}

pub struct Fleet {
    pub now: Time,
    pub fabric: Fabric,
    pub rng: SmallRng,
    pub configs: Vec<Config>,
    /// `None` while stopped.
    pub nodes: Vec<Option<Node>>,
    /// Packets are held up by as much as this, and now and then repeated, if it is not zero.
    pub jitter: Duration,
    /// Local addresses can be dialled from every site, as in a VPN.
    pub is_one_network: bool,
    /// Callers, and whom they cannot dial whatever the roster says.
    pub cannot_dial: Vec<(usize, usize)>,
    pub packets: u64,
    load: Load,
    /// Peers from this one on are not in the roster.
    members: usize,
    paused: Vec<bool>,
    slowness: Vec<Slowness>,
    wake_at: Vec<Time>,
    /// When a packet last passed from a peer with no address to another. Only then can one pass the other way.
    dialled_at: BTreeMap<(usize, usize), Time>,
    agenda: BTreeMap<(Time, u64), Happening>,
    scheduled: u64,
}

pub fn key(peer: usize) -> Key {
    Key(std::array::from_fn(|at| peer.to_le_bytes().get(at).copied().unwrap_or(7)))
}

pub fn peer_of(key: Key) -> usize {
    usize::from_le_bytes(*key.0.first_chunk().unwrap())
}

impl Fleet {
    /// A fleet whose peers are all members, and have formed one tree.
    pub fn formed(seed: u64, sites: &[Site], load: Load) -> Fleet {
        let mut fleet = Fleet::stopped(seed, sites, load);
        (0..fleet.nodes.len()).for_each(|peer| fleet.start(peer));
        fleet.run_until(secs(60), Fleet::is_one_tree);
        fleet.run(secs(5));
        fleet
    }

    pub fn stopped(seed: u64, sites: &[Site], load: Load) -> Fleet {
        let (mut fabric, mut configs) = (Fabric::new(seed), Vec::new());
        for site in sites {
            let number = fabric.add_site(site.link);
            for _ in 0..site.peers {
                let peer = fabric.add_peer(number);
                configs.push(Config::new(Profile {
                    key: key(peer),
                    name: format!("peer.{peer}"),
                    site: format!("site.{number}"),
                    address: site.has_addresses.then(|| format!("peer.{peer}:1")),
                    local_address: site.has_local_addresses.then(|| format!("192.168.1.{peer}:1")),
                    up_kbit: site.configured_kbit,
                    down_kbit: site.configured_kbit,
                    found_kbit: None,
                    metered: false,
                    rules_revision: 0,
                    release: None,
                    partial: false,
                    instance: Default::default(),
                }));
            }
        }
        let members = configs.len();
        Fleet {
            now: Time { micros: 1_000_000 },
            fabric,
            rng: SmallRng::seed_from_u64(seed),
            configs,
            nodes: (0..members).map(|_| None).collect(),
            jitter: Duration::ZERO,
            is_one_network: false,
            cannot_dial: Vec::new(),
            packets: 0,
            load,
            members,
            paused: vec![false; members],
            slowness: vec![Default::default(); members],
            wake_at: vec![Time::NEVER; members],
            dialled_at: BTreeMap::new(),
            agenda: BTreeMap::new(),
            scheduled: 0,
        }
    }

    pub fn node(&self, peer: usize) -> &Node {
        self.nodes[peer].as_ref().expect("it is running")
    }

    /// Polls it afterwards.
    pub fn node_mut(&mut self, peer: usize) -> &mut Node {
        self.wake(peer, self.now);
        self.nodes[peer].as_mut().expect("it is running")
    }

    /// For peers that start from now on.
    pub fn limit_roster(&mut self, members: usize) {
        self.members = members;
    }

    pub fn give_roster(&mut self, peer: usize, members: usize) {
        let profiles = self.configs[..members]
            .iter()
            .map(|config| Founder { profile: config.profile.clone(), operator: false })
            .collect();
        let (ledger, now) =
            (Ledger::found(1, profiles, Policy::default(), Version::default(), Wall::default()), self.now);
        self.node_mut(peer).network.set_roster(now, ledger.roster());
    }

    pub fn start_empty(&mut self, peer: usize) {
        self.nodes[peer] = Some(Node::new(&self.configs[peer], self.rng.random(), self.now));
        self.set_paused(peer, false);
    }

    pub fn start(&mut self, peer: usize) {
        self.start_empty(peer);
        self.give_roster(peer, self.members);
    }

    pub fn kill(&mut self, peers: Range<usize>) {
        peers.for_each(|peer| self.nodes[peer] = None);
    }

    pub fn close(&mut self, peer: usize) {
        let mut node = self.nodes[peer].take().expect("it is running");
        node.network.close(|to, bytes| self.send(peer, peer_of(to), bytes));
    }

    pub fn set_paused(&mut self, peer: usize, is_paused: bool) {
        self.paused[peer] = is_paused;
        self.wake(peer, self.now);
    }

    /// Packets wait for their turns, as in a socket.
    pub fn set_slow(&mut self, peers: Range<usize>, share: f64, longest_turn: Duration) {
        self.slowness[peers].fill(Slowness { share, longest_turn, free_at: self.now, ..Slowness::default() });
    }

    /// It must follow [`Fleet::set_slow`].
    pub fn delay_sending(&mut self, peer: usize, longest: Duration) {
        self.slowness[peer].longest_sending = longest;
    }

    pub fn set_load(&mut self, load: Load) {
        self.load = load;
        (0..self.nodes.len()).for_each(|peer| self.wake(peer, self.now));
    }

    pub fn running(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.nodes.len()).filter(|&peer| self.nodes[peer].is_some() && !self.paused[peer])
    }

    fn schedule(&mut self, at: Time, happening: Happening) {
        self.scheduled += 1;
        self.agenda.insert((at, self.scheduled), happening);
    }

    fn wake(&mut self, peer: usize, at: Time) {
        let at = at.max(self.now);
        if at < self.wake_at[peer] {
            self.wake_at[peer] = at;
            self.schedule(at, Happening::Wake(peer));
        }
    }

    pub fn can_dial(&self, from: usize, to: usize) -> bool {
        let has_way = self.is_one_network
            || self.configs[to].profile.address.is_some()
            || self.fabric.site_of(from) == self.fabric.site_of(to);
        has_way && !self.cannot_dial.contains(&(from, to))
    }

    fn send(&mut self, from: usize, to: usize, bytes: Vec<u8>) {
        let is_connected = || self.dialled_at.get(&(to, from)).is_some_and(|&at| self.now - at < secs(120));
        if !self.can_dial(from, to) && !is_connected() {
            return;
        }
        self.packets += 1;
        match self.fabric.send(self.now.micros, from, to, bytes.len() + OVERHEAD_BYTES - HEADER_BYTES) {
            Hop::Dropped => {}
            Hop::Arrives(micros) => self.deliver(Time { micros }, from, to, bytes),
            Hop::ReachesCore(micros) => self.schedule(Time { micros }, Happening::AtCore { from, to, bytes }),
        }
    }

    fn deliver(&mut self, mut at: Time, from: usize, to: usize, bytes: Vec<u8>) {
        if !self.jitter.is_zero() {
            at = at + self.jitter.mul_f64(self.rng.random());
            if self.rng.random_bool(0.02) {
                let much_later = at + self.jitter.mul_f64(self.rng.random_range(0.0..100.0));
                self.schedule(much_later, Happening::Arrival { from, to, bytes: bytes.clone() });
            }
        }
        self.schedule(at, Happening::Arrival { from, to, bytes });
    }

    fn poll(&mut self, peer: usize) {
        let Slowness { share, longest_turn, longest_sending, free_at } = self.slowness[peer];
        if self.now < free_at {
            return self.wake(peer, free_at);
        } else if share > 0.0 && self.rng.random_bool(share) {
            self.slowness[peer].free_at = self.now + longest_turn.mul_f64(self.rng.random());
        }
        let Some(node) = self.nodes[peer].as_mut().filter(|_| !self.paused[peer]) else { return };
        let mut packets = Vec::new();
        let deadline = node.poll(self.now, self.load, |to, bytes| packets.push((peer_of(to), bytes)));
        if longest_sending.is_zero() {
            packets.into_iter().for_each(|(to, bytes)| self.send(peer, to, bytes));
        } else {
            let busy = self.slowness[peer].free_at - self.now;
            let (gap, mut at) = (busy.min(longest_sending) / packets.len().max(1) as u32, self.now);
            for (to, bytes) in packets {
                at = at + gap;
                self.schedule(at, Happening::Departure { from: peer, to, bytes });
            }
        }
        self.wake(peer, deadline);
    }

    pub fn run(&mut self, duration: Duration) {
        let (end, mut at_this_moment) = (self.now + duration, 0);
        while let Some(entry) = self.agenda.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((at, _), happening) = entry.remove_entry();
            at_this_moment = if at == self.now { at_this_moment + 1 } else { 0 };
            assert!(at_this_moment < 100_000, "a node spins");
            self.now = at;
            match happening {
                Happening::Wake(peer) if self.wake_at[peer] == at => {
                    self.wake_at[peer] = Time::NEVER;
                    self.poll(peer);
                }
                Happening::Wake(_) => {}
                Happening::Departure { from, to, bytes } => self.send(from, to, bytes),
                Happening::AtCore { from, to, bytes } => {
                    if let Some(micros) =
                        self.fabric.descend(at.micros, to, bytes.len() + OVERHEAD_BYTES - HEADER_BYTES)
                    {
                        self.deliver(Time { micros }, from, to, bytes);
                    }
                }
                Happening::Arrival { from, to, bytes } => self.arrive(from, to, &bytes),
            }
        }
        self.now = end;
    }

    fn arrive(&mut self, from: usize, to: usize, bytes: &[u8]) {
        if self.fabric.reaches(from, to) && !self.paused[to] && self.nodes[to].is_some() {
            if !self.can_dial(to, from) {
                self.dialled_at.insert((from, to), self.now);
            }
            self.nodes[to].as_mut().unwrap().network.handle_packet(self.now, key(from), bytes);
            self.poll(to);
        }
    }

    /// Returns how long it took, and panics if that is over the limit.
    #[track_caller]
    pub fn run_until(&mut self, limit: Duration, is_done: impl Fn(&Fleet) -> bool) -> Duration {
        let began = self.now;
        while !is_done(self) {
            assert!(self.now - began < limit, "not within {limit:?}; parents: {:?}", self.parents());
            self.run(ms(20).max((self.now - began) / 200));
        }
        self.now - began
    }

    /// Its parent, if both ends take the link to be alive, and it is.
    pub fn parent(&self, peer: usize) -> Option<usize> {
        let (link, neighbour) = self.node(peer).parent()?;
        let parent = peer_of(neighbour.key);
        let node = self.nodes[parent].as_ref().filter(|_| !self.paused[parent])?;
        let (&back, _) = node.neighbours.iter().find(|(_, child)| child.key == key(peer) && !child.upward)?;
        let is_alive = self.node(peer).network.is_alive(link) && node.network.is_alive(back);
        (is_alive && self.are_joined(peer, parent)).then_some(parent)
    }

    pub fn are_joined(&self, one: usize, other: usize) -> bool {
        self.fabric.reaches(one, other) && self.fabric.reaches(other, one)
    }

    fn parents(&self) -> Vec<(usize, Option<usize>)> {
        self.running().map(|peer| (peer, self.parent(peer))).collect()
    }

    /// `None` on a cycle.
    pub fn root(&self, peer: usize) -> Option<usize> {
        let mut ancestors = std::iter::successors(Some(peer), |&peer| self.parent(peer)).take(self.nodes.len());
        ancestors.find(|&peer| self.parent(peer).is_none())
    }

    pub fn is_one_tree(&self) -> bool {
        let mut roots = self.running().map(|peer| self.root(peer));
        roots.next().flatten().is_some_and(|first| roots.all(|root| root == Some(first)))
    }

    /// The edges that leave a site: the child's site, and the parent's.
    pub fn crossings(&self) -> Vec<(usize, usize)> {
        let site = |peer| self.fabric.site_of(peer);
        let edges = self.running().filter_map(|peer| Some((site(peer), site(self.parent(peer)?))));
        edges.filter(|(child, parent)| child != parent).collect()
    }

    pub fn parents_taken(&self) -> usize {
        self.running().map(|peer| self.node(peer).parents_taken).sum()
    }
}
