//! Setting up one host's share of a run: folders, links and a founded fleet. None of this is measured.

use super::hosts::Hosts;
use crate::chance::generator;
use crate::link;
use crate::load::Load;
use crate::past;
use crate::paths::Paths;
use crate::scenario::{Layout, Scenario};
use crate::timeline::Timeline;
use anyhow::{Context, Result, ensure};
use driftline::Client;
use driftline_links::Emulator;
use driftline_node::folder::found_in;
use driftline_node::transport::Secret;
use driftline_node::{Folder, Settings};
use driftline_protocol::Founding;
use driftline_protocol::identity::PeerId;
use driftline_protocol::ledger::{Founder, Policy};
use driftline_protocol::selection::Selection;
use driftline_protocol::time::Wall;
use driftline_text::Version;
use rand::Rng;
use rayon::prelude::*;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::OnceLock;

/// A pipe, a socket or two, an observation file, and the descriptors of a thread's event loop.
const FILES_PER_PEER: usize = 9;
const PEERS_PER_EMULATOR_THREAD: usize = 150;
/// Nobody dials it: each peer's settings have the fronts that its own host keeps for all the others.
const ADVERTISED: &str = "127.0.0.1:9";

pub struct Places {
    /// For the peers' folders and their backups.
    pub peers: PathBuf,
    /// For the record and the observation files.
    pub notes: PathBuf,
    pub logs: PathBuf,
    pub program: Option<PathBuf>,
}

pub struct HostSetup<'a> {
    pub scenario: &'a Scenario,
    pub timeline: Timeline,
    pub paths: Paths,
    pub load: Load,
    pub hosts: Hosts,
    /// This host's peers, each with its own socket.
    pub listens: BTreeMap<usize, SocketAddr>,
    pub emulator: Emulator,
    /// For every peer of the fleet.
    pub fronts: Vec<SocketAddr>,
    pub program: PathBuf,
    pub places: Places,
    first_cut: OnceLock<Version>,
}

impl HostSetup<'_> {
    pub fn new(scenario: &Scenario, hosts: Hosts, places: Places) -> Result<HostSetup<'_>> {
        ensure!(cfg!(target_os = "linux"), "real mode needs Linux");
        let program = places.program.clone().unwrap_or(std::env::current_exe()?.with_file_name("driftline"));
        ensure!(program.is_file(), "{} is missing; build it with `cargo build --workspace`", program.display());
        let timeline = Timeline::new(scenario);
        let (layout, peers) = (&timeline.layout, timeline.layout.peers.len());
        ensure!(hosts.count() <= layout.sites.len(), "there are more hosts than the scenario has sites");
        for folder in [&places.peers, &places.notes, &places.logs] {
            std::fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        }

        // A peer keeps its address through restarts, so each gets a loopback address to itself, on a port below those
        // that the kernel hands out. Chance keeps two runs on one machine apart.
        let [network, port @ ..]: [u8; 3] = driftline_node::random();
        let first = Ipv4Addr::new(127, 1 + network % 250, 0, 1).to_bits();
        let port = 10_000 + u16::from_le_bytes(port) % 20_000;
        let listen = |peer| (peer, (Ipv4Addr::from_bits(first + peer as u32), port).into());
        let listens: BTreeMap<_, _> = (0..peers).filter(|&peer| hosts.runs(layout, peer)).map(listen).collect();
        allow_files((100 + peers + FILES_PER_PEER * listens.len()) as u64)?;

        let threads = listens.len().div_ceil(PEERS_PER_EMULATOR_THREAD);
        let emulator = Emulator::start(link::fabric(layout, scenario.seed), scenario.clock_scale, threads)?;
        let front = |peer| match listens.get(&peer) {
            Some(&listen) => emulator.attach(peer, listen),
            None => emulator.attach_afar(peer, hosts.of(layout, peer)),
        };
        let fronts = (0..peers).map(front).collect::<Result<_, _>>()?;
        if let Some(address) = hosts.addresses.get(hosts.own) {
            let opened = emulator.open_trunk(hosts.addresses.clone(), hosts.own);
            opened.with_context(|| format!("cannot listen on {address}"))?;
        }
        let (paths, load) = (Paths::new(&timeline), Load::new(scenario, &timeline));
        Ok(HostSetup {
            scenario,
            timeline,
            paths,
            load,
            hosts,
            listens,
            emulator,
            fronts,
            program,
            places,
            first_cut: OnceLock::new(),
        })
    }

    /// Gives each founding member here its folder, with only the documents that it is to hold.
    pub fn found_fleet(&self) -> Result<()> {
        let (whole, mut alike) = (self.founding(), BTreeMap::<_, Vec<Folder>>::new());
        let voters = whole.ledger().voters().to_vec();
        for (&peer, _) in self.listens.range(..self.founders()) {
            let folder = Folder::new(&self.folder(peer));
            folder.create_with(&self.settings(peer), secret(self.scenario.seed, peer))?;
            let held = self.load.folders.names(peer).filter(|_| !voters.contains(&PeerId(peer as u16)));
            alike.entry(held).or_default().push(folder);
        }
        self.first_cut.get_or_init(|| whole.cut());
        alike.into_par_iter().try_for_each(|(held, peers)| {
            found_in(&peers, Founding { folders: held.map_or(Selection::ALL, Selection::of_folders), ..whole.clone() })
        })
    }

    /// The ids that the fleet is founded with.
    pub fn first_cut(&self) -> &Version {
        self.first_cut.get_or_init(|| self.founding().cut())
    }

    fn founding(&self) -> Founding {
        founding(self.scenario, &self.timeline.layout, &self.load)
    }

    /// Of one of this host's peers.
    pub fn settings(&self, peer: usize) -> Settings {
        let address = |(peer, front): (usize, &SocketAddr)| (self.name(peer).to_owned(), front.to_string());
        Settings {
            listen: self.listens[&peer],
            http: (Ipv4Addr::LOCALHOST, 0).into(),
            addresses: self.fronts.iter().enumerate().map(address).collect(),
            ..public_settings(&self.timeline.layout, &self.load, peer)
        }
    }

    /// They are the first peers.
    pub fn founders(&self) -> usize {
        founders(&self.timeline.layout)
    }

    pub fn name(&self, peer: usize) -> &str {
        &self.timeline.layout.peers[peer].name
    }

    pub fn folder(&self, peer: usize) -> PathBuf {
        self.places.peers.join(self.name(peer))
    }

    pub fn observation_file(&self, peer: usize) -> PathBuf {
        self.places.notes.join(observation_name(self.name(peer)))
    }

    pub fn record(&self) -> PathBuf {
        self.places.notes.join(format!("{}.record", self.hosts.own))
    }

    /// Good until that peer next starts.
    pub fn client(&self, peer: usize) -> Result<Client> {
        Client::of(&Folder::new(&self.folder(peer)))
    }
}

pub fn observation_name(peer: &str) -> String {
    format!("{peer}.witness")
}

/// All of it follows from the scenario, so every host founds the same fleet without asking any other.
pub fn founding(scenario: &Scenario, layout: &Layout, load: &Load) -> Founding {
    let seed = scenario.seed;
    let member = |peer| {
        let settings = public_settings(layout, load, peer);
        Founder { profile: settings.profile(secret(seed, peer).key(), settings.listen), operator: true }
    };
    let document = |doc| (load.name(doc), load.initial_text(doc));
    let members: Vec<_> = (0..founders(layout)).map(member).collect();
    let documents: Vec<_> = (0..load.initial_sizes.len()).into_par_iter().map(document).collect();
    Founding {
        past: past::draw(seed, &scenario.past, &members, secret(seed, 0), &documents),
        fleet: generator(seed, "fleet", 0).random(),
        members,
        policy: Policy::NEVER_REMOVE,
        documents,
        folders: Selection::ALL,
        wall: Wall::default(),
        storage_id: 0,
    }
}

fn founders(layout: &Layout) -> usize {
    layout.peers.partition_point(|runner| runner.joins.is_none())
}

/// No secret from anyone who has the scenario.
fn secret(seed: u64, peer: usize) -> Secret {
    Secret(generator(seed, "key", peer).random())
}

/// As much as the roster has of them. Each peer listens on loopback, and so has no address to guess. If the roster had
/// a guess, every peer would correct it at its first start, and the run would count a whole roster for each site.
fn public_settings(layout: &Layout, load: &Load, peer: usize) -> Settings {
    let (runner, [up_kbit, down_kbit]) = (&layout.peers[peer], layout.group_of(peer).configured_kbit());
    Settings {
        listen: (Ipv4Addr::LOCALHOST, 0).into(),
        advertise: Some(ADVERTISED.into()),
        up_kbit,
        down_kbit,
        metered: layout.group_of(peer).metered,
        folders: load.folders.names(peer),
        ..Settings::new(&runner.name, &layout.sites[runner.site].name)
    }
}

fn allow_files(needed: u64) -> Result<()> {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    if current.is_some_and(|current| current < needed) {
        setrlimit(Resource::Nofile, Rlimit { current: Some(needed), maximum })
            .with_context(|| format!("this many peers need {needed} open files; raise `ulimit -n`"))?;
    }
    Ok(())
}
