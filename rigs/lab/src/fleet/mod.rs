//! A small fleet on one thread, for scripts and for the fuzzer.
//!
//! It looks at each peer far more closely than a scenario can afford to: after every poll. Peers are numbers, in the
//! order in which they were given. Time passes only in [`Fleet::run_for`] and in the calls that say that they wait.

mod after_poll;
mod client;
mod conflicts;
mod costs;
mod damage;
mod edits;
mod faults;
mod folders;
mod give_ups;
mod history;
mod modems;
mod names;
mod orders;
mod outcomes;
mod parcels;
mod readers;
mod settings;
mod silence;
mod trace;
mod vanishing;
mod verdict;
mod waits;

pub use client::Reading;
pub use costs::Cost;
pub use faults::{Crash, Weather};
pub use modems::Crowding;
pub use names::Shelves;
pub use waits::{LONG_WAIT, Stated};

use crate::chance::generator;
use crate::check::Record;
use crate::host::{FleetSetup, Host, Listener};
use crate::scenario::Past;
use crate::scenario::START;
use crate::sim::event_queue::EventQueue;
use client::Client;
use driftline_protocol::api::Output;
use driftline_protocol::config::{Config, Thresholds};
use driftline_protocol::ledger::Policy;
use driftline_protocol::selection::Selection;
use driftline_protocol::time::Time;
use driftline_text::{Span, Version};
use rand::Rng;
use rand::rngs::SmallRng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

const LOCAL_LATENCY: Duration = Duration::from_micros(500);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A prime, so that peers which take turns are all checked.
const POLLS_BETWEEN_CHECKS: u64 = 17;

/// The longest that a script waits for anything.
const PATIENCE: Duration = Duration::from_secs(3600);

/// How a fleet is founded.
#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    /// The site of each peer.
    pub sites: Vec<usize>,
    /// The rate that each site's peers keep to, the fastest first. The last also stands for all further sites.
    /// Zero tells them nothing.
    pub site_kbit: Vec<u32>,
    pub metered_sites: Vec<usize>,
    /// How many of the peers are members from the start. The others wait for [`Fleet::join`].
    pub founders: usize,
    /// Names and first texts.
    pub documents: Vec<(String, String)>,
    pub memory_budget_bytes: usize,
    pub thresholds: Thresholds,
    pub policy: Policy,
    pub past: Past,
    /// The chance that a document is read and held against the replica when it has changed.
    pub audit_chance: f64,
    /// Whether to print all that happens. To see that of a test, set `DRIFTLINE_LAB_TRACE`.
    pub trace: bool,
}

impl Plan {
    pub const USUAL_KBIT: [u32; 4] = [10_000, 9_999, 9_998, 352];

    pub fn kbit_of(&self, site: usize) -> u32 {
        self.site_kbit[site.min(self.site_kbit.len() - 1)]
    }

    /// Founding members at these sites, with one document, called `log`.
    pub fn new(sites: &[usize], text: &str) -> Plan {
        let documents = vec![(Fleet::LOG.to_owned(), text.to_owned())];
        let (sites, founders) = (sites.to_vec(), sites.len());
        Plan {
            seed: 1,
            sites,
            site_kbit: Plan::USUAL_KBIT.into(),
            metered_sites: Vec::new(),
            founders,
            documents,
            memory_budget_bytes: Config::DEFAULT_MEMORY_BUDGET_BYTES,
            thresholds: Thresholds::USUAL,
            policy: Policy::NEVER_REMOVE,
            past: Past::default(),
            audit_chance: 1.0,
            trace: std::env::var_os("DRIFTLINE_LAB_TRACE").is_some(),
        }
    }
}

struct Packet {
    from: usize,
    to: usize,
    bytes: Vec<u8>,
    is_from_twin: bool,
}

struct Machine {
    host: Host,
    client: Client,
    /// While it is paused, the packets that wait for it.
    frozen: Option<Vec<Packet>>,
    /// Its disk has been damaged on purpose.
    is_damaged: bool,
    /// The blobs of its store's head, from before the last damage that found one.
    last_head: Vec<(u64, Option<driftline_protocol::store::Blob>)>,
    /// The changes whose documents have lost their names since it last started.
    unnamed_while_running: driftline_text::Version,
    /// The documents whose list of segments damage has taken.
    unlisted: BTreeSet<String>,
    is_reader: bool,
    /// What it has said since the checker last looked at it.
    unchecked: Vec<Output>,
    /// Its site is silent, and it has sent its last packet to another.
    has_said_goodbye: bool,
    /// How many packets other sites have sent it.
    calls: u64,
    /// The documents outside its folders, or still arriving, after its last poll.
    lacked: BTreeSet<Arc<str>>,
    orders: orders::Orders,
    ever_shown: vanishing::EverShown,
    told: outcomes::Told,
    /// What the trace last said of it.
    traced: trace::Traced,
}

pub struct Fleet {
    plan: Plan,
    setup: Arc<FleetSetup>,
    machines: Vec<Machine>,
    twin: Option<settings::Twin>,
    now: Time,
    rng: SmallRng,
    pub weather: Weather,
    modems: modems::Modems,
    /// `cut[from][to]`
    cut: Vec<Vec<bool>>,
    /// No packet passes to or from this peer, whatever is healed.
    away: Option<usize>,
    under_way: EventQueue<Packet>,
    packets_sent: u64,
    polls: u64,
    /// The most that any peer has read.
    epochs_read: usize,
    /// The changes that a peer has ceased to show.
    vanished: Version,

    /// Each peer and document in which damage has left changes with no true old copy.
    pub loosened: BTreeSet<(usize, Arc<str>)>,
    /// What those peers have issued again there.
    pub loose_text: BTreeSet<char>,
    edits: edits::Edits,
    /// The ids of every change ever made to each document.
    pub(crate) changes: BTreeMap<Arc<str>, Vec<Span>>,
}

/// All that one poll said.
#[derive(Default)]
struct Heard {
    packets: Vec<(Time, usize, Vec<u8>)>,
    outputs: Vec<Output>,
}

impl Listener for Heard {
    fn packet(&mut self, at: Time, to: usize, bytes: Vec<u8>) {
        self.packets.push((at, to, bytes));
    }

    fn output(&mut self, _: Time, output: &Output, _: &mut Record) {
        self.outputs.push(output.clone());
    }
}

impl Fleet {
    /// The document that the calls without a document's name mean.
    pub const LOG: &str = "log";

    /// Founds the fleet and starts its members. No time passes.
    pub fn new(plan: Plan) -> Fleet {
        let introduce = |(peer, &site): (usize, &usize)| {
            (
                format!("peer-{peer}"),
                format!("site-{site}"),
                [plan.kbit_of(site); 2],
                plan.metered_sites.contains(&site),
                Selection::ALL,
            )
        };
        let peers = plan.sites.iter().enumerate().map(introduce).collect();
        let setup =
            Arc::new(FleetSetup::new(plan.seed, peers, plan.founders, plan.documents.clone(), plan.policy, &plan.past));
        let machine = |peer| {
            let mut host = Host::new(&setup, peer);
            (host.config.memory_budget_bytes, host.config.thresholds) = (plan.memory_budget_bytes, plan.thresholds);
            if plan.policy.remove_after.is_some() {
                host.record.removal_asked(&setup.profiles[peer].name);
            }
            Machine {
                host,
                client: Client::default(),
                frozen: None,
                is_damaged: false,
                last_head: Vec::new(),
                unnamed_while_running: Default::default(),
                unlisted: BTreeSet::new(),
                is_reader: false,
                unchecked: Vec::new(),
                has_said_goodbye: false,
                calls: 0,
                lacked: BTreeSet::new(),
                orders: orders::Orders::default(),
                ever_shown: Default::default(),
                told: outcomes::Told::default(),
                traced: trace::Traced::default(),
            }
        };
        let count = plan.sites.len();
        let mut fleet = Fleet {
            machines: (0..count).map(machine).collect(),
            twin: None,
            now: START,
            rng: generator(plan.seed, "fleet", 0),
            weather: Weather::FAIR,
            modems: modems::Modems::default(),
            cut: vec![vec![false; count]; count],
            away: None,
            under_way: EventQueue::default(),
            packets_sent: 0,
            polls: 0,
            epochs_read: 0,
            vanished: Version::default(),
            loosened: BTreeSet::new(),
            loose_text: BTreeSet::new(),
            edits: edits::Edits::default(),
            changes: setup
                .fleet_record
                .founding_edits()
                .map(|(doc, edits)| (doc.clone(), edits.iter().map(|it| it.span()).collect()))
                .collect(),
            setup,
            plan,
        };
        (0..fleet.plan.founders).for_each(|peer| fleet.start(peer));
        fleet
    }

    /// A settled fleet with peers at these sites, whose `log` has this text, and the peers' numbers.
    pub fn with_text<const N: usize>(sites: [usize; N], text: &str) -> (Fleet, [usize; N]) {
        let mut fleet = Fleet::new(Plan::new(&sites, text));
        fleet.run_for(Duration::from_secs(30));
        (fleet, std::array::from_fn(|peer| peer))
    }

    pub fn peers(&self) -> std::ops::Range<usize> {
        0..self.machines.len()
    }

    pub fn elapsed(&self) -> Duration {
        self.now - START
    }

    /// Running and not paused.
    pub fn is_awake(&self, peer: usize) -> bool {
        self.machines[peer].host.is_running() && self.machines[peer].frozen.is_none()
    }

    pub fn run_for(&mut self, time: Duration) {
        let until = self.now + time;
        loop {
            let awake = self.peers().filter(|&peer| self.machines[peer].frozen.is_none());
            let (due, peer) =
                awake.map(|peer| (self.machines[peer].host.deadline(), peer)).min().unwrap_or((Time::NEVER, 0));
            let (next, twin_due) = (self.under_way.next(), self.twin_deadline());
            let due = due.min(twin_due);
            if due.min(next) > until {
                self.now = until;
                return;
            }
            self.now = self.now.max(due.min(next));
            if due < next && due == twin_due {
                self.poll_twin();
            } else if due < next {
                self.poll(peer);
            } else if let Some((_, _, packet)) = self.under_way.pop() {
                self.deliver(packet);
            }
        }
    }

    /// Waits, for up to an hour, and says whether it came true.
    pub fn run_until(&mut self, mut is_so: impl FnMut(&mut Fleet) -> bool) -> bool {
        let limit = self.now + PATIENCE;
        while !is_so(self) {
            if self.now >= limit {
                return false;
            }
            self.run_for(LOOK_EVERY);
        }
        true
    }

    /// Waits until `is_so`, looking after every millisecond.
    ///
    /// # Panics
    /// After an hour.
    pub fn run_to_the_moment(&mut self, mut is_so: impl FnMut(&mut Fleet) -> bool) {
        let limit = self.now + PATIENCE;
        while !is_so(self) {
            assert!(self.now < limit, "the moment never came");
            self.run_to_the_next_event(limit);
        }
    }

    /// For a millisecond at least.
    fn run_to_the_next_event(&mut self, limit: Time) {
        let next = self.machines.iter().map(|machine| machine.host.deadline()).fold(self.under_way.next(), Time::min);
        self.run_for((next.min(limit) - self.now).max(Duration::from_millis(1)));
    }

    /// Waits long enough for all that can be delivered or cleaned up to be so.
    pub fn settle(&mut self) {
        self.run_for(Duration::from_secs(300));
    }

    /// Each poll has its own look, or a crash in one would hide from the checker what the one before had done.
    fn poll(&mut self, peer: usize) {
        if self.machines[peer].host.has_input_ahead_of_an_order(self.now) {
            self.poll_and_look(peer, Host::poll_peer);
        }
        self.poll_and_look(peer, Host::poll);
    }

    /// Lets an awake peer deal with whatever has come since its last poll.
    fn poll_for_input(&mut self, peer: usize) {
        if self.is_awake(peer) && self.machines[peer].host.has_unpolled_input() {
            self.poll(peer);
        }
    }

    /// The same, and has it sync all that it has written, as a client's question does.
    pub(crate) fn finish_syncs(&mut self, peer: usize) {
        let is_awake = self.is_awake(peer);
        let host = &mut self.machines[peer].host;
        if is_awake && (host.has_unpolled_input() || host.has_unsynced()) {
            host.finish_syncs_in_next_poll();
            self.poll(peer);
        }
    }

    fn poll_and_look(&mut self, peer: usize, poll: fn(&mut Host, Time, &mut Heard)) {
        let mut heard = Heard::default();
        poll(&mut self.machines[peer].host, self.now, &mut heard);
        self.polls += 1;
        if self.polls.is_multiple_of(POLLS_BETWEEN_CHECKS) {
            self.machines[peer].host.check_invariants();
        }
        self.hear(peer, heard);
    }

    fn hear(&mut self, peer: usize, Heard { packets, outputs }: Heard) {
        packets
            .into_iter()
            .for_each(|(at, to, bytes)| self.send(at, Packet { from: peer, to, bytes, is_from_twin: false }));
        let Machine { host, client, .. } = &mut self.machines[peer];
        outputs.iter().for_each(|output| client.hear(self.now, output, &mut host.record));
        self.machines[peer].unchecked.extend(outputs);
        // Until then, the checker would see in the peer what its observations have yet to tell of.
        if !self.machines[peer].host.holds_packets() {
            self.check_what_was_said(peer);
        }
        self.notice_crash(peer);
    }

    fn check_what_was_said(&mut self, peer: usize) {
        let Machine { host, unchecked, .. } = &mut self.machines[peer];
        let mut outputs = std::mem::take(unchecked);
        outputs.append(&mut host.last_words);
        self.check_after_poll(peer, &outputs);
        self.trace_poll(peer, &outputs);
    }

    fn send(&mut self, at: Time, packet: Packet) {
        let Weather { latency, jitter, loss, duplicates, stragglers } = self.weather;
        let sites = [packet.from, packet.to].map(|peer| self.plan.sites[peer]);
        let is_local = sites[0] == sites[1];
        if !is_local {
            self.watch_silence(&packet);
        }
        if self.is_cut(packet.from, packet.to) || self.rng.random_bool(loss) {
            return;
        }
        let Some(at) = (if is_local { Some(at) } else { self.modems.pass(at, sites, packet.bytes.len()) }) else {
            return;
        };
        let twin = self.rng.random_bool(duplicates).then(|| Packet { bytes: packet.bytes.clone(), ..packet });
        for packet in twin.into_iter().chain([packet]) {
            let most_extra = if self.rng.random_bool(stragglers) { Weather::LONGEST_STRAGGLE } else { jitter };
            let delay = if is_local { LOCAL_LATENCY } else { latency } + most_extra.mul_f64(self.rng.random());
            self.packets_sent += 1;
            self.under_way.add(at + delay, self.packets_sent, packet);
        }
    }

    fn is_cut(&self, from: usize, to: usize) -> bool {
        self.cut[from][to] || self.away.is_some_and(|away| away == from || away == to)
    }

    fn deliver(&mut self, packet: Packet) {
        if self.divert_to_twin(&packet) {
            return;
        }
        let is_cut = self.is_cut(packet.from, packet.to);
        let Machine { host, frozen, .. } = &mut self.machines[packet.to];
        if host.config.is_silent && !is_cut && self.plan.sites[packet.from] == self.plan.sites[packet.to] {
            host.note_aboard(packet.from);
        }
        match frozen {
            _ if is_cut => {}
            Some(waiting) => waiting.push(packet),
            None => host.receive(self.now, packet.from, &packet.bytes),
        }
    }
}
