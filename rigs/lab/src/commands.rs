//! The commands that take long, and how they show their progress.

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use driftline_lab::report::Report;
use driftline_lab::scenario::{Scenario, parse_duration, show_seconds};
use driftline_lab::{fuzz, sim};
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

#[derive(Clone, Copy, ValueEnum)]
enum Mode {
    /// Real peers on virtual time.
    Sim,
    /// `driftline` processes behind emulated links.
    #[cfg(feature = "real")]
    Real,
}

#[derive(Args)]
pub struct Run {
    file: PathBuf,
    #[arg(long, default_value = "sim")]
    mode: Mode,
    /// Where to write the report, as JSON.
    #[arg(long)]
    report: Option<PathBuf>,
    /// The most threads that the simulator may use. The report is the same for any number. [default: all cores]
    #[arg(long)]
    threads: Option<usize>,
    /// Overrides the scenario's, for a shortened run.
    #[arg(long, value_parser = parse_duration)]
    duration: Option<Duration>,
    /// Overrides the scenario's.
    #[arg(long, value_parser = parse_duration)]
    settle: Option<Duration>,
    /// Overrides the scenario's.
    #[arg(long)]
    seed: Option<u64>,
    /// Gives each simulated site that has no `speed` this one, in cores.
    #[arg(long)]
    speed: Option<f64>,
    #[cfg(feature = "real")]
    #[command(flatten)]
    real: driftline_lab::real::Options,
}

#[derive(Args)]
pub struct Fuzz {
    /// How many seeds to run.
    #[arg(long)]
    seeds: u64,
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// [default: all cores]
    #[arg(long)]
    threads: Option<usize>,
    /// Prints all that happens, one seed after another.
    #[arg(long)]
    // Off, since it prints a great deal and uses one core. Use it on a seed that failed. Not measured; no journal
    // entry.
    trace: bool,
    /// Draws nothing but crews that come and go, and holds them to what their clients did.
    #[arg(long)]
    // Meets far more returns than the usual seeds; how many more was not measured. Off, since it leaves the other
    // faults out. Run it too after a change to returns or reports. See journal/bugs/exact-without-evidence.md.
    voyages: bool,
    /// Puts any peers back from backups of different days, and holds them to what their users see.
    #[arg(long, conflicts_with = "voyages")]
    // Reaches forks and restored voters; the gain was not measured. Off, since it takes the place of the usual faults
    // and their stricter judge. Run it too after a change to the council. See journal/bugs/old-disks-decided.md.
    backups: bool,
    /// Has people correct one text while they are apart, and demands a conflict over each word that nobody wrote.
    #[arg(long, conflicts_with_all = ["voyages", "backups"])]
    // The only seeds whose text has words. Off, since it takes the place of the usual faults. Run it too after a change to
    // `seals`. See journal/seals.md.
    corrections: bool,
    /// Has two changes of any kind cross, and checks each conflict's sides and its settlement.
    #[arg(long, conflicts_with_all = ["voyages", "backups", "corrections", "readers", "folders", "bad_disks", "shrink"])]
    // The only seeds with imports and settlements. Off, since it takes the place of the usual faults. Run it after a change to
    // `seals`. See journal/proof-for-conflicts.md.
    crossings: bool,
    /// Runs corrections and crossings in turn, with so low a budget for seals that most conflicts which are edited get a fence.
    #[arg(long, conflicts_with_all = ["voyages", "backups", "corrections", "crossings", "logs", "readers", "folders", "bad_disks", "shrink"])]
    // Off, since it takes the place of the usual faults. Run it after a change to `seals`. See journal/a-budget-for-seals.md.
    fences: bool,
    /// Has people and programs add entries to one log, through outages. None may conflict, split or run into another.
    #[arg(long, conflicts_with_all = ["voyages", "backups", "corrections", "crossings", "readers", "folders", "bad_disks", "shrink"])]
    // Off, since it takes the place of the usual faults. Run it after a change to `seals`. See journal/log-entries.md.
    logs: bool,
    /// Puts slow processors under load, through blackouts. The fleet must catch up and come to rest.
    #[arg(long, conflicts_with_all = ["voyages", "backups", "corrections", "crossings", "fences", "logs", "parcels", "readers", "folders", "bad_disks", "deletions", "shrink"])]
    // The only seeds in which work takes time. Off, since each takes seconds and has few kinds of fault. Run it after a change to what
    // a peer does when it is behind. See journal/a-processor-for-the-simulator.md.
    loads: bool,
    /// Has a fleet with no hub paste more than a tree can carry, while its sites come and go.
    #[arg(long, conflicts_with_all = ["voyages", "backups", "corrections", "crossings", "fences", "logs", "loads", "parcels", "readers", "folders", "bad_disks", "deletions", "shrink"])]
    // Off, since each seed takes seconds. Run it after a change to chains or supply links. See journal/using-every-uplink.md.
    surges: bool,
    /// Crosses habits of editing, in contact and at sea, and fails any whose work or memory grows faster than its size.
    #[arg(long, conflicts_with_all = ["voyages", "backups", "corrections", "crossings", "fences", "logs", "loads", "surges", "parcels", "readers", "folders", "bad_disks", "deletions", "shrink"])]
    // Off, since it has no faults but an absence. Run it after a change to `seals` or `clients`. See journal/habits-at-two-sizes.md.
    habits: bool,
    /// Has camps with no link sync by parcels, which are lost, repeated, reordered and spoilt.
    #[arg(long, conflicts_with_all = ["voyages", "backups", "corrections", "crossings", "logs", "readers", "folders", "bad_disks", "shrink"])]
    // The only seeds with parcels. Off, since it takes the place of the usual faults. Run it after a change to `replication/parcels` or
    // `recovery`. See journal/parcels.md.
    parcels: bool,
    /// Has some members only read, while they carry the edits of others.
    #[arg(long, conflicts_with_all = ["voyages", "backups", "corrections"])]
    // The only seeds with readers. Off, since it takes the place of the usual faults. Run it too after a change to `recovery`
    // or the council. See journal/readers.md.
    readers: bool,
    /// Has peers join and drop folders among the other faults.
    #[arg(long, conflicts_with_all = ["voyages", "backups", "corrections", "readers"])]
    folders: bool,
    /// Draws little but damage and old disks, also in the middle of a return.
    #[arg(long, conflicts_with_all = ["voyages", "backups", "corrections", "readers"])]
    // It finds faults of repair far sooner. Off, since it leaves out most other faults. Run it after a change to `repair`, `reports`
    // or `store`. See journal/bad-disks.md.
    bad_disks: bool,
    /// Empties the trash, drops folders beside old and empty disks, and forces write-offs. No text may go that nobody deleted.
    #[arg(long, conflicts_with_all = ["voyages", "backups", "corrections", "readers", "folders", "bad_disks", "shrink"])]
    // Off, since its exact oracle allows few other faults. Run it after a change to anything in journal/what-deletes-by-itself.md.
    deletions: bool,
    /// Then shrinks the first seed that failed to a few steps, and writes them to this file.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["voyages", "backups", "corrections", "readers", "trace"])]
    // Off, since it plays that seed some hundreds of times. See journal/shrinking.md.
    shrink: Option<PathBuf>,
}

#[derive(Args)]
pub struct Replay {
    /// A history, as `fuzz --shrink` writes one.
    file: PathBuf,
    /// Prints all that happens.
    #[arg(long)]
    trace: bool,
}

impl Replay {
    pub fn execute(self) -> Result<bool> {
        let text = std::fs::read_to_string(&self.file).with_context(|| format!("reading {}", self.file.display()))?;
        let failures = fuzz::replay(&text.parse()?, self.trace).failures;
        failures.values().flatten().for_each(|failure| println!("{failure}"));
        println!("{}", if failures.is_empty() { "PASSED" } else { "FAILED" });
        Ok(failures.is_empty())
    }
}

fn threads_or_all(threads: Option<usize>) -> usize {
    threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from)).max(1)
}

impl Run {
    pub fn execute(self) -> Result<bool> {
        let mut scenario = Scenario::read(&self.file)?;
        scenario.duration = self.duration.unwrap_or(scenario.duration);
        scenario.settle = self.settle.unwrap_or(scenario.settle);
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        anyhow::ensure!(self.speed.is_none_or(|it| it.is_finite() && it > 0.0), "--speed must be above zero");
        scenario.sites.iter_mut().for_each(|group| group.speed = group.speed.or(self.speed));
        let total = scenario.ends().micros;
        let describe = |done: u64| match done {
            0 => "setting up".to_owned(),
            done if done > total => "checking".to_owned(),
            done => format!("{} of {}", show_seconds(done as f64 / 1e6), show_seconds(total as f64 / 1e6)),
        };
        let report = match self.mode {
            Mode::Sim => with_progress(total, describe, |done| sim::run(&scenario, threads_or_all(self.threads), done)),
            #[cfg(feature = "real")]
            Mode::Real => driftline_lab::real::run(&scenario, &self.real)?,
        };
        publish(&report, &self.file, self.report)
    }
}

/// Returns whether the run passed.
pub fn publish(report: &Report, scenario: &Path, json: Option<PathBuf>) -> Result<bool> {
    println!("{}\n{report}", scenario.display());
    json.map_or(Ok(()), |path| report.write(&path))?;
    Ok(report.passed)
}

impl Fuzz {
    pub fn execute(self) -> Result<bool> {
        let seeds = self.first..self.first.saturating_add(self.seeds);
        let run_seed = match (self.voyages, self.backups) {
            (true, _) => fuzz::run_voyages,
            (_, true) => fuzz::run_backups,
            _ if self.bad_disks && self.folders => fuzz::run_bad_disks::<true>,
            _ if self.bad_disks => fuzz::run_bad_disks::<false>,
            _ if self.folders => fuzz::run_folders,
            _ if self.corrections => fuzz::run_corrections,
            _ if self.deletions => fuzz::run_deletions,
            _ if self.crossings => fuzz::run_crossings,
            _ if self.fences => fuzz::run_fences,
            _ if self.habits => fuzz::run_habits,
            _ if self.surges => fuzz::run_surges,
            _ if self.loads => fuzz::run_loads,
            _ if self.logs => fuzz::run_logs,
            _ if self.parcels => fuzz::run_parcels,
            _ if self.readers => fuzz::run_readers,
            _ => fuzz::run_seed,
        };
        if self.trace {
            let tallies = seeds.map(|seed| run_seed(seed, true)).inspect(|tally| println!("{tally}"));
            return Ok(tallies.filter(|tally| !tally.failures.is_empty()).count() == 0);
        }
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads_or_all(self.threads)).build()?;
        let describe = |done| format!("{done} of {} seeds", self.seeds);
        let tally = with_progress(self.seeds, describe, |done| pool.install(|| fuzz::run(seeds, run_seed, done)));
        println!("{tally}");
        if let Some((file, &seed)) = self.shrink.zip(tally.failures.keys().next()) {
            let steps = if self.bad_disks { fuzz::record_bad_disks } else { fuzz::record }(seed, self.folders);
            let history =
                pool.install(|| fuzz::shrink(steps)).context("its steps do not fail when they are played again")?;
            std::fs::write(&file, history.to_string()).with_context(|| format!("writing {}", file.display()))?;
            println!("{} steps fail in the same way: driftline-lab replay {}", history.steps.len(), file.display());
        }
        Ok(tally.failures.is_empty())
    }
}

/// Shows on stderr how far `work` has counted towards `total`: in place on a terminal, and otherwise now and then.
fn with_progress<T>(total: u64, describe: impl Fn(u64) -> String + Sync, work: impl FnOnce(&AtomicU64) -> T) -> T {
    let (done, began, in_place) = (AtomicU64::new(0), Instant::now(), std::io::stderr().is_terminal());
    let (every, line_end) =
        if in_place { (Duration::from_millis(250), "\x1b[K\r") } else { (Duration::from_secs(15), "\n") };
    let (working, ended) = mpsc::channel::<()>();
    let show = |ended: mpsc::Receiver<()>| {
        while ended.recv_timeout(every) == Err(RecvTimeoutError::Timeout) {
            let (done, spent) = (done.load(Ordering::Relaxed), began.elapsed().as_secs_f64());
            let left = (1..total).contains(&done).then(|| spent * (total - done) as f64 / done as f64);
            let left = left.map_or(String::new(), |seconds| format!(", about {} to go", show_seconds(seconds)));
            eprint!("{} after {}{left}{line_end}", describe(done), show_seconds(spent));
        }
        eprintln!("took {}{}", show_seconds(began.elapsed().as_secs_f64()), line_end.trim_end());
    };
    std::thread::scope(|scope| {
        let _working = working;
        scope.spawn(|| show(ended));
        work(&done)
    })
}
