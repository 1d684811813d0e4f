//! The `driftline-lab` command.

use anyhow::Result;
use clap::{Parser, Subcommand};
use driftline_lab::scenario::Scenario;
use driftline_lab::timeline::Timeline;
use std::path::PathBuf;
use std::process::ExitCode;

/// Runs Driftline through scenarios, random faults and editing traces, and checks every answer.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Checks a scenario file, and lists what will happen in it.
    Timeline { file: PathBuf },
}

/// Whether the command's checks passed.
fn execute(command: Command) -> Result<bool> {
    match command {
        Command::Timeline { file } => {
            for cue in Timeline::new(&Scenario::read(&file)?).cues {
                println!("{:>12.3} s  {:?}", cue.at.micros as f64 / 1e6, cue.action);
            }
            Ok(true)
        }
    }
}

fn main() -> ExitCode {
    match execute(Arguments::parse().command) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
