//! Plays a scenario on real `driftline` processes, through their public interface. `rigs/lab/REAL.md` explains it.
//!
//! Each host prepares its share of the sites (`setup`), and its `host_runner` plays them. Each peer gets a `peer_runner`, a
//! thread that plays its faults and its `user`. All that they see goes into the host's `record_file`. Afterwards `merge`
//! reads those files, and gives them to the checker. A run on one machine is a run with one host.

mod clock;
mod deduplicator;
mod gauge;
mod host_runner;
mod hosts;
mod look;
mod machine;
mod merge;
mod operator;
mod peer_runner;
mod record_file;
mod recorder;
mod setup;
mod side_channel;
mod socket;
mod threads;
mod usage;
mod user;

pub use merge::merge;

use crate::report::Report;
use crate::scenario::Scenario;
use anyhow::{Context, Result};
use driftline::local::Scratch;
use hosts::Hosts;
use setup::{HostSetup, Places};
use std::path::PathBuf;
use std::time::{Duration, Instant};

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Real mode")]
pub struct Options {
    /// The `driftline` to run [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    pub program: Option<PathBuf>,
    /// Where the peers' folders go for the time of the run [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    pub scratch: Option<PathBuf>,
    /// Keeps each peer's log there
    #[arg(long, value_name = "DIR")]
    pub logs: Option<PathBuf>,
    #[command(flatten)]
    pub views: Views,
}

/// What a merge can write beside the report.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Views {
    /// Draws the report there, as a page with plots
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,
    /// Writes every sampled pair and every reading there, as JSON, for rigs/time_spent.py
    #[arg(long, value_name = "FILE")]
    pub details: Option<PathBuf>,
}

/// One host's part in a run on many.
#[derive(Clone, Debug, clap::Args)]
pub struct Share {
    /// All the hosts, in the same order for each. A host uses that UDP port and the next
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    pub hosts: Vec<String>,
    /// This host's place among them, from 0
    #[arg(long)]
    pub index: usize,
    /// When the scenario starts, in seconds since 1970. Leave every host time to set up
    #[arg(long, value_name = "SECONDS")]
    pub start: u64,
    /// Where the peers' folders go
    #[arg(long, value_name = "DIR")]
    pub dir: PathBuf,
    /// Where its record goes, as INDEX.record, with the peers' logs. Use a disk that the faults spare
    #[arg(long, value_name = "DIR")]
    pub notes: PathBuf,
    /// The `driftline` to run [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    pub program: Option<PathBuf>,
}

/// Plays all of a scenario here, as soon as the peers have found each other.
pub fn run(scenario: &Scenario, options: &Options) -> Result<Report> {
    let (began, parent) = (Instant::now(), options.scratch.clone().unwrap_or_else(std::env::temp_dir));
    let scratch = Scratch::new(&parent, "driftline-lab-").context("cannot make a folder for the peers")?;
    let notes = scratch.path().join("notes");
    let logs = options.logs.clone().unwrap_or_else(|| notes.clone());
    let places = Places { peers: scratch.path().into(), notes, logs, program: options.program.clone() };
    let setup = HostSetup::new(scenario, Hosts::alone(), places)?;
    let set_up = host_runner::play(&setup, None)? - began;
    let mut report = merge(scenario, &[setup.record()], &[], &options.views)?;
    report.note("set_up_seconds", set_up.as_secs());
    report.note("wall_seconds", began.elapsed().as_secs());
    Ok(report)
}

/// Plays one host's share, or what is left of it.
pub fn host(scenario: &Scenario, share: &Share) -> Result<()> {
    let Share { hosts, index, start, dir, notes, program } = share.clone();
    let places = Places { peers: dir, logs: notes.clone(), notes, program };
    let setup = HostSetup::new(scenario, Hosts::resolve(&hosts, index)?, places)?;
    host_runner::play(&setup, Some(Duration::from_secs(start))).map(drop)
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
