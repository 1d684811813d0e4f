//! Checks Driftline's promises from outside. It knows only the documents and the public interface; see
//! `rigs/promises/README.md`.

mod afterwards;
mod clients;
mod damage;
mod faults;
mod fleet;
mod judge;
mod layout;
mod padding;
mod record;
mod run;

use anyhow::Result;
use clap::Parser;
use judge::Verdict;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// Checks Driftline's promises from outside, on real processes under load and faults
#[derive(Parser)]
enum Command {
    /// Make randomised fault runs; exit 0 only if none breaks a promise
    Run(Runs),
    /// Damage a ship that has unsent edits, again and again; exit 0 only if no trial loses more than was damaged
    Damage(damage::Trials),
    /// Judge the record that a failed run left
    Judge { record: PathBuf },
}

#[derive(clap::Args)]
struct Runs {
    /// The `driftline` program to check
    program: PathBuf,
    /// How many runs
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// The first run's seed
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many runs at a time
    #[arg(long, default_value_t = 1)]
    jobs: usize,
    /// Write every run's verdict here, as JSON
    #[arg(long)]
    report: Option<PathBuf>,
    /// Where failed runs leave their record and the peers' logs
    #[arg(long, default_value = "target/promises")]
    keep: PathBuf,
    /// Keep every run's record
    #[arg(long)]
    keep_all: bool,
    /// Where the peers' folders go
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    scratch: PathBuf,
    /// Faults go on for at least this many real seconds
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// And until this many edits are saved
    #[arg(long, default_value_t = 5200)]
    edits: usize,
    /// Have three peers add and drop folders, and anyone move documents between them
    #[arg(long)]
    folders: bool,
    /// How much faster the peers' clocks run
    #[arg(long, default_value_t = 20.0)]
    clock_scale: f64,
}

#[derive(Serialize)]
struct Outcome {
    seed: u64,
    seconds: u64,
    kept: Option<PathBuf>,
    #[serde(flatten)]
    verdict: Verdict,
}

#[derive(Default, Serialize)]
struct Summary {
    failed: Vec<u64>,
    saved: usize,
    faults: BTreeMap<String, usize>,
    checked: BTreeMap<String, usize>,
    runs: Vec<Outcome>,
}

impl Summary {
    fn add(&mut self, outcome: Outcome) {
        let Outcome { seed, seconds, kept, verdict } = &outcome;
        let kept = kept.as_ref().map_or(String::new(), |kept| format!(" | kept in {}", kept.display()));
        println!("seed {seed} | {seconds} s | {verdict}{kept}");
        self.failed.extend((!verdict.breaches.is_empty()).then_some(seed));
        self.saved += verdict.saved;
        verdict.faults.iter().for_each(|(name, count)| *self.faults.entry(name.clone()).or_default() += count);
        verdict.checked.iter().for_each(|(name, count)| *self.checked.entry(name.clone()).or_default() += count);
        self.runs.push(outcome);
    }
}

fn main() -> Result<ExitCode> {
    let has_passed = match Command::parse() {
        Command::Run(runs) => run_all(runs)?,
        Command::Damage(trials) => damage::run(&trials)?,
        Command::Judge { record } => {
            let verdict = judge::judge(&record)?;
            println!("{}", serde_json::to_string_pretty(&verdict)?);
            verdict.breaches.is_empty()
        }
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_all(runs: Runs) -> Result<bool> {
    // A crowd takes hundreds of descriptors.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let plan = run::Plan {
        program: fleet::Program::find(&runs.program, runs.clock_scale)?,
        duration: Duration::from_secs(runs.seconds),
        edits: runs.edits,
        has_folders: runs.folders,
        scratch: runs.scratch,
        keep: runs.keep,
        keeps_all: runs.keep_all,
    };
    let seeds = Mutex::new(runs.first..runs.first + runs.seeds);
    let next_seed = || seeds.lock().unwrap().next();
    let summary = Mutex::new(Summary::default());
    let work = || -> Result<()> {
        while let Some(seed) = next_seed() {
            let began = Instant::now();
            let (verdict, kept) = run::run(&plan, seed)?;
            let mut summary = summary.lock().unwrap();
            summary.add(Outcome { seed, seconds: began.elapsed().as_secs(), kept, verdict });
            if let Some(report) = &runs.report {
                std::fs::write(report, serde_json::to_string_pretty(&*summary)?)?;
            }
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let jobs: Vec<_> = (0..runs.jobs).map(|_| scope.spawn(work)).collect();
        jobs.into_iter().try_for_each(|job| job.join().expect("no run panics"))
    })?;
    let Summary { failed, saved, faults, checked, runs } = summary.into_inner()?;
    println!("faults: {faults:?}\nchecked: {checked:?}");
    println!("{} runs, {saved} saved edits, {} failed {failed:?}", runs.len(), failed.len());
    Ok(failed.is_empty())
}
