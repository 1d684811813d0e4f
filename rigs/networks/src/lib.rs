//! Real peers on the kernel's networking. `docs/paths.md` says how to run them.
//!
//! Every host is a network namespace, so no packet leaves this machine, and root is needed. The cases mostly wait, so all
//! run at once. Each knows only the public interface, and its bound follows from the link, not from what the peers do now.

#![cfg(target_os = "linux")]

mod cases;
mod host;
mod laptop;
mod link;
mod transfer;
mod world;

use anyhow::{Result, ensure};
use cases::CASES;
use clap::Parser;
use std::path::PathBuf;
use world::World;

#[derive(Parser)]
#[command(about)]
struct Options {
    /// The `driftline` to test
    program: PathBuf,
    /// Run only the cases whose names contain one of these [default: all but those that take an hour]
    only: Vec<String>,
}

/// Runs the cases that the command line names, and fails unless all hold.
pub fn run() -> Result<()> {
    let Options { program, only } = Options::parse();
    let program = program.canonicalize()?;
    let is_chosen = |name: &str| match only.is_empty() {
        true => !name.contains("hour"),
        false => only.iter().any(|part| name.contains(part)),
    };
    let run = |(name, case): &(&str, cases::Case)| {
        let outcome = World::new(&program).and_then(|world| case(&world));
        match &outcome {
            Ok(figure) => println!("holds   {name}: {figure}"),
            Err(why) => println!("FAILS   {name}: {why:#}"),
        }
        outcome.is_ok()
    };
    let held: Vec<bool> = std::thread::scope(|scope| {
        let running = CASES.iter().filter(|(name, _)| is_chosen(name)).map(|case| scope.spawn(|| run(case)));
        running.collect::<Vec<_>>().into_iter().map(|case| case.join().unwrap_or(false)).collect()
    });
    let failed = held.iter().filter(|held| !**held).count();
    ensure!(!held.is_empty(), "no case has such a name");
    ensure!(failed == 0, "{failed} of {} cases failed", held.len());
    println!("All {} cases hold.", held.len());
    Ok(())
}
