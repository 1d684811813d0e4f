//! Setting a run up: folders, links and a founded fleet. None of this is measured.

use super::Options;
use crate::link;
use crate::load::{Load, document_name};
use crate::paths::Paths;
use crate::scenario::Scenario;
use crate::timeline::Timeline;
use anyhow::{Context, Result, ensure};
use driftline::local::Scratch;
use driftline::{Client, Folder, Settings};
use driftline_links::Emulator;
use driftline_protocol::ledger::Policy;
use rayon::prelude::*;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

/// A front, a pipe, a socket or two, a witness file, and the descriptors of a thread's event loop.
const FILES_PER_PEER: u64 = 10;
const PEERS_PER_EMULATOR_THREAD: usize = 150;

pub struct Stage<'a> {
    pub scenario: &'a Scenario,
    pub timeline: Timeline,
    pub paths: Paths,
    pub load: Load,
    pub emulator: Emulator,
    pub fronts: Vec<SocketAddr>,
    pub settings: Vec<Settings>,
    pub program: PathBuf,
    pub logs: PathBuf,
    pub scratch: Scratch,
}

impl Stage<'_> {
    pub fn new<'a>(scenario: &'a Scenario, options: &Options) -> Result<Stage<'a>> {
        ensure!(cfg!(target_os = "linux"), "real mode needs Linux");
        let program = options.program.clone().unwrap_or(std::env::current_exe()?.with_file_name("driftline"));
        ensure!(program.is_file(), "{} is missing; build it with `cargo build --workspace`", program.display());
        let timeline = Timeline::new(scenario);
        let (layout, peers) = (&timeline.layout, timeline.layout.peers.len());
        allow_files(100 + FILES_PER_PEER * peers as u64)?;

        let parent = options.scratch.clone().unwrap_or_else(std::env::temp_dir);
        let scratch = Scratch::new(&parent, "driftline-lab-").context("cannot make a folder for the peers")?;
        let logs = options.logs.clone().unwrap_or_else(|| scratch.path().join("logs"));
        std::fs::create_dir_all(&logs)?;

        let threads = peers.div_ceil(PEERS_PER_EMULATOR_THREAD);
        let emulator = Emulator::start(link::fabric(layout, scenario.seed), scenario.clock_scale, threads)?;
        // A peer keeps its address through restarts, so each gets a loopback address to itself, on a port below those
        // that the kernel hands out. Chance keeps two runs on one machine apart.
        let [network, port @ ..]: [u8; 3] = driftline::random();
        let first = Ipv4Addr::new(127, 1 + network % 250, 0, 1).to_bits();
        let port = 10_000 + u16::from_le_bytes(port) % 20_000;
        let (mut fronts, mut settings) = (Vec::new(), Vec::new());
        for (peer, seat) in layout.peers.iter().enumerate() {
            let listen = (Ipv4Addr::from_bits(first + peer as u32), port).into();
            let (front, group) = (emulator.attach(peer, listen)?, layout.group_of(peer));
            fronts.push(front);
            settings.push(Settings {
                listen,
                advertise: Some(front.to_string()),
                http: (Ipv4Addr::LOCALHOST, 0).into(),
                up_kbit: group.up_kbit.ceil() as u32,
                down_kbit: group.down_kbit.ceil() as u32,
                ..Settings::new(&seat.name, &layout.sites[seat.site].name)
            });
        }
        let (paths, load) = (Paths::new(&timeline), Load::new(scenario, &timeline));
        Ok(Stage { scenario, timeline, paths, load, emulator, fronts, settings, program, logs, scratch })
    }

    /// Gives each founding member its folder, and returns the documents that they all hold.
    pub fn found_fleet(&self) -> Result<Vec<(String, String)>> {
        let document = |doc| (document_name(doc), self.load.initial_text(doc));
        let documents: Vec<_> = (0..self.load.initial_sizes.len()).into_par_iter().map(document).collect();
        let members = (0..self.founders()).map(|peer| (self.folder(peer), self.settings[peer].clone(), true));
        driftline::found_fleet(&Vec::from_iter(members), documents.clone(), Policy::NEVER_REMOVE)?;
        Ok(documents)
    }

    /// They are the first peers.
    pub fn founders(&self) -> usize {
        self.timeline.layout.peers.iter().filter(|seat| seat.joins.is_none()).count()
    }

    pub fn name(&self, peer: usize) -> &str {
        &self.settings[peer].name
    }

    pub fn folder(&self, peer: usize) -> PathBuf {
        self.scratch.path().join(self.name(peer))
    }

    /// Good until that peer next starts.
    pub fn client(&self, peer: usize) -> Result<Client> {
        Client::of(&Folder::new(&self.folder(peer)))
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
