//! Runs a scenario on virtual time, with real peers. The same scenario gives the same report on any number of threads.

mod busy;
mod drawing;
pub(crate) mod event_queue;
mod gauges;
mod network;
mod probes;
mod scheduler;
mod site;
mod summary;
mod user;

pub use drawing::draw;

use crate::chance::generator;
use crate::check;
use crate::delay::{self, Odds, Sampler};
use crate::host::FleetSetup;
use crate::load::Load;
use crate::paths::Paths;
use crate::report::Report;
use crate::scenario::{PeerSpec, START, Scenario};
use crate::timeline::Timeline;
use driftline_protocol::ledger::Policy;
use driftline_protocol::time::Time;
use rand::Rng;
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use site::{Machine, Site};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

/// Before the scenario starts, the fleet has this long to find its links and elect a council.
const SET_UP: Duration = Duration::from_secs(60);

/// A run of more is short of memory rather than time.
const MANY_PEERS: usize = 1000;

const POINTS_IN_SERIES: u32 = 240;
const MIRRORED_RUNS: f64 = 20_000.0;

/// An audit replays its document's whole history, so there are as many as this many edits allow, within bounds.
const AUDITED_EDITS: usize = 200_000_000;
const AUDITS: std::ops::RangeInclusive<usize> = 12..=200;

/// A look at `reach` keeps a version for each peer, and a version has about a span for each peer. So there are as many
/// looks as this many spans allow, within bounds.
const SPANS_FOR_REACH: usize = 2_000_000;
const LOOKS_AT_REACH: std::ops::RangeInclusive<usize> = 4..=500;

/// All that the sites share. Only the fleet record changes.
struct World {
    scenario: Scenario,
    timeline: Timeline,
    paths: Paths,
    paths_without_stalls: Paths,
    load: Load,
    odds: Odds,
    setup: Arc<FleetSetup>,
    names: Vec<Arc<str>>,
    /// From each site to the core.
    latencies_micros: Vec<u64>,
    /// When which peer has which document read and held against the replica.
    audits: Vec<(Time, usize, usize)>,
    share_of_runs_mirrored: f64,
    sample_every: Duration,
    ask_reach_every: Duration,
}

impl World {
    fn new(scenario: &Scenario) -> World {
        let timeline = Timeline::new(scenario);
        let (layout, load) = (&timeline.layout, Load::new(scenario, &timeline));
        let introduce = |(peer, spec): (usize, &PeerSpec)| {
            let site = &layout.sites[spec.site];
            (
                spec.name.clone(),
                site.name.clone(),
                site.group.configured_kbit(),
                site.group.metered,
                load.folders.selection(peer),
            )
        };
        let founders = layout.peers.iter().filter(|spec| spec.joins.is_none()).count();
        let documents = (0..scenario.documents.count).map(|doc| (load.name(doc), load.initial_text(doc))).collect();
        let setup = FleetSetup::new(
            scenario.seed,
            layout.peers.iter().enumerate().map(introduce).collect(),
            founders,
            documents,
            Policy::NEVER_REMOVE,
            &scenario.past,
        );

        let mut rng = generator(scenario.seed, "audits", 0);
        let count = (AUDITED_EDITS / (20 * load.runs.len() + 1)).clamp(*AUDITS.start(), *AUDITS.end());
        let audit = |_| {
            let run = load.runs.choose(&mut rng)?;
            let mut anyone = std::iter::repeat_with(|| rng.random_range(0..layout.peers.len()));
            Some((run.at, anyone.find(|&peer| load.folders.holds(peer, run.doc))?, run.doc))
        };
        let looks = (SPANS_FOR_REACH / layout.peers.len().pow(2)).clamp(*LOOKS_AT_REACH.start(), *LOOKS_AT_REACH.end());
        let shortest_latency =
            |site| timeline.links(site).map(|(_, link)| link.rtt.as_micros() as u64 / 2).min().unwrap_or(0);
        World {
            ask_reach_every: (scenario.ends() - START) / looks as u32 + Duration::from_micros(1),
            audits: (0..count).filter_map(audit).collect(),
            share_of_runs_mirrored: (MIRRORED_RUNS / load.runs.len() as f64).min(1.0),
            sample_every: ((scenario.ends() - START) / POINTS_IN_SERIES + Duration::from_micros(1))
                .max(Duration::from_secs(1)),
            latencies_micros: (0..layout.sites.len()).map(shortest_latency).collect(),
            names: (0..scenario.documents.count).map(|doc| load.name(doc).into()).collect(),
            setup: Arc::new(setup),
            odds: Odds::new(&timeline, &load),
            paths: Paths::new(&timeline),
            paths_without_stalls: Paths::new(&Timeline::without_stalls(scenario)),
            scenario: scenario.clone(),
            load,
            timeline,
        }
    }

    fn sampler(&self) -> Sampler<'_> {
        Sampler { paths: &self.paths, load: &self.load, odds: self.odds }
    }
}

/// Runs `scenario` on up to `threads` threads. `progress` shows the scenario time reached, in microseconds.
pub fn run(scenario: &Scenario, threads: usize, progress: &AtomicU64) -> Report {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().expect("threads can be started");
    let (began, world) = (Instant::now(), World::new(scenario));
    if world.timeline.layout.peers.len() > MANY_PEERS {
        crate::heap::keep_freed_pages(1);
    }
    let numbers = 0..world.timeline.layout.sites.len();
    let mut sites: Vec<Site> = pool.install(|| numbers.into_par_iter().map(|site| Site::new(&world, site)).collect());
    scheduler::run(&mut sites, START + SET_UP, threads, &AtomicU64::new(0));
    sites.iter_mut().for_each(|site| site.begin(START + SET_UP));
    scheduler::run(&mut sites, scenario.ends(), threads, progress);
    progress.store(u64::MAX, std::sync::atomic::Ordering::Relaxed);

    let (ran, events) = (began.elapsed(), sites.iter().map(|site| site.events).sum::<u64>());
    let mut report = pool.install(|| judge(&world, sites));
    let [running_s, checking_s] = [ran, began.elapsed() - ran].map(|time| time.as_secs_f64());
    report.note(
        "effort",
        serde_json::json!({ "threads": threads, "events": events, "running_s": running_s, "checking_s": checking_s }),
    );
    report
}

fn judge(world: &World, mut sites: Vec<Site>) -> Report {
    let World { timeline, paths, .. } = world;
    let mut report = Report::new("sim");
    let looks: Vec<_> = sites.par_iter_mut().with_max_len(1).flat_map_iter(Site::finish).collect();
    summary::measure(world, &mut sites, &mut report);
    busy::measure(world, &sites, &mut report);

    let mut machines: Vec<(Machine, _)> = sites.into_iter().flat_map(|site| site.machines).zip(looks).collect();
    machines.sort_by_key(|(machine, _)| machine.host.number);
    // The peers and their disks go here, before the replicas need the room.
    let take_apart = |(Machine { host, user, .. }, look): (Machine, _)| {
        (host.record, (look, Vec::from_iter(user.shown.into_iter().chain(user.probes.into_unshown()))))
    };
    let (records, (mut looks, probes)): (Vec<_>, (Vec<_>, Vec<_>)) = machines.into_par_iter().map(take_apart).unzip();
    let course = check::Course { timeline, paths, grace: check::GRACE };
    let excused = check::judge_scenario(&world.setup.fleet_record, &records, &mut looks, course, &mut report);
    let pairs = probes.into_iter().flatten().filter(|probe| !excused.covers(probe.ids)).map(|probe| probe.pair);
    delay::judge(&Vec::from_iter(pairs), timeline, paths, &mut report);
    report.note("audits", records.iter().map(check::Record::audit_count).sum::<usize>());
    report.check_bounds(&world.scenario);
    report
}
