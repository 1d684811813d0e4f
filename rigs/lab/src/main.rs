//! The `driftline-lab` command.

mod commands;
#[cfg(feature = "real")]
mod many_hosts;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use commands::{Fuzz, Replay, Run};
use driftline_lab::scenario::Scenario;
use driftline_lab::timeline::Timeline;
use driftline_lab::trace::{self, Trace};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

/// Runs Driftline through scenarios, random faults and editing traces, and checks every answer.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs a scenario. Exits with 0 only if it passes.
    Run(Run),
    /// Plays one host's share of a run on many, and keeps its record. If it is cut short, the same command resumes it.
    #[cfg(feature = "real")]
    Host(many_hosts::Host),
    /// Checks the records of all the hosts of a run, and reports on it. Exits with 0 only if it passes.
    #[cfg(feature = "real")]
    Merge(many_hosts::Merge),
    /// Runs small random fleets through random faults, in the simulator. Exits with 0 only if all pass.
    Fuzz(Fuzz),
    /// Plays the steps of a history that the fuzzer has shrunk. Exits with 0 only if it passes.
    Replay(Replay),
    /// Checks a scenario file, and lists what will happen in it.
    Timeline { file: PathBuf },
    /// Draws the report of a simulated run as SVG: load, backlog, cleanup's lag, markers, memory and disk over time.
    Plot { report: PathBuf },
    /// Replays an editing trace through the text engine, and reports its memory and speed.
    Trace {
        file: PathBuf,
        #[arg(long)]
        report: Option<PathBuf>,
    },
    /// Codes the changes of a scenario or a trace as a link would, and reports what each costs.
    Coding {
        file: PathBuf,
        #[arg(long)]
        report: Option<PathBuf>,
    },
    /// Edits 100 KB of text millions of times, with words from a trace, and reports its memory along the way.
    Churn {
        trace: PathBuf,
        #[arg(long, value_delimiter = ',', default_value = "1,600")]
        authors: Vec<usize>,
        #[arg(long, default_value_t = 5_000_000)]
        edits: usize,
        #[arg(long)]
        report: Option<PathBuf>,
    },
}

/// Whether the command's checks passed.
fn execute(command: Command) -> Result<bool> {
    match command {
        Command::Run(run) => run.execute(),
        #[cfg(feature = "real")]
        Command::Host(host) => host.execute(),
        #[cfg(feature = "real")]
        Command::Merge(merge) => merge.execute(),
        Command::Fuzz(fuzz) => fuzz.execute(),
        Command::Replay(replay) => replay.execute(),
        Command::Timeline { file } => {
            for cue in Timeline::new(&Scenario::read(&file)?).cues {
                println!("{:>12.3} s  {:?}", cue.at.micros as f64 / 1e6, cue.action);
            }
            Ok(true)
        }
        Command::Plot { report } => {
            let json = std::fs::read(&report).with_context(|| format!("cannot read {}", report.display()))?;
            print!("{}", driftline_lab::sim::draw(&serde_json::from_slice(&json)?)?);
            Ok(true)
        }
        Command::Trace { file, report } => {
            let measured = trace::measure(&Trace::read(&file)?, Duration::from_secs(1))?;
            publish(&measured, report)?;
            Ok(measured.matches)
        }
        Command::Coding { file, report } => publish(&driftline_lab::coding::measure(&file)?, report).map(|()| true),
        Command::Churn { trace, authors, edits, report } => {
            let prose = Trace::read(&trace)?.end_text;
            let runs = authors.iter().map(|&authors| trace::churn::measure(&prose, authors, edits, 1_000_000));
            publish(&runs.collect::<Result<Vec<_>>>()?, report)?;
            Ok(true)
        }
    }
}

/// Prints figures as JSON, and writes them to `path` too.
fn publish(figures: &impl serde::Serialize, path: Option<PathBuf>) -> Result<()> {
    let json = serde_json::to_string_pretty(figures)? + "\n";
    print!("{json}");
    path.map_or(Ok(()), |path| std::fs::write(&path, json).with_context(|| format!("cannot write {}", path.display())))
}

fn main() -> ExitCode {
    driftline_lab::heap::keep_freed_pages(60);
    match execute(Arguments::parse().command) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
