//! Plays one scenario on Driftline and on two fleets of Yjs, all at once, in real processes. `docs/yjs.md` explains it.

mod fleet;
mod script;
mod tunnel;

use anyhow::{Result, ensure};
use clap::Parser;
use driftline_lab::real::{self, Share};
use driftline_lab::report::Report;
use driftline_lab::scenario::{Alphabet, Scenario};
use fleet::Setup;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};
use tunnel::Tunnel;

/// For all three fleets to start and connect.
const SET_UP_SECONDS: u64 = 90;

/// Run it in a network namespace of its own, as `make yjs` does.
#[derive(Parser)]
struct Arguments {
    scenario: PathBuf,
    /// Where to write each fleet's report, as JSON.
    #[arg(long, value_name = "DIR")]
    reports: PathBuf,
    /// For how long the server of the fleet that syncs every document gathers updates.
    #[arg(long, default_value_t = 200)]
    batch_ms: u64,
    /// The kernel's congestion control for Yjs's connections.
    #[arg(long, default_value = "bbr")]
    tcp: String,
}

fn play_driftline(scenario: &Scenario, start: u64) -> Result<Report> {
    let folder = tempfile::tempdir()?;
    let (hosts, dir, notes) = (vec!["127.0.0.1:7400".into()], folder.path().join("peers"), folder.path().to_owned());
    real::host(scenario, &Share { hosts, index: 0, start, dir, notes, program: None })?;
    real::merge(scenario, &[folder.path().join("0.record")], &[], &real::Views::default())
}

fn main() -> Result<()> {
    let Arguments { scenario, reports, batch_ms, tcp } = &Arguments::parse();
    let scenario = &Scenario::read(scenario)?;
    ensure!(scenario.load.alphabet == Alphabet::Words, "Yjs counts UTF-16 units, so only `words` is supported");
    ensure!(scenario.clock_scale == 1.0, "TCP cannot be sped up");
    std::fs::create_dir_all(reports)?;
    let start = UNIX_EPOCH.elapsed()?.as_secs() + SET_UP_SECONDS;
    let yjs = |number, setup| fleet::play(scenario, setup, &Tunnel::open(number, tcp)?, Duration::from_secs(start));
    let played = std::thread::scope(|scope| {
        let fleets = [
            ("driftline", scope.spawn(|| play_driftline(scenario, start))),
            ("yjs-all", scope.spawn(|| yjs(0, Setup { holds_all: true, batch_ms: *batch_ms }))),
            ("yjs-open", scope.spawn(|| yjs(1, Setup { holds_all: false, batch_ms: 0 }))),
        ];
        fleets.map(|(name, fleet)| (name, fleet.join().expect("no fleet panics")))
    });
    let mut passed = true;
    for (name, report) in played {
        let report = report?;
        println!("\n{name}\n{report}");
        report.write(&reports.join(format!("{name}.json")))?;
        passed &= report.passed;
    }
    ensure!(passed, "not every fleet passed");
    Ok(())
}
