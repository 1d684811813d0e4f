//! Peers whose work takes time.

use driftline_lab::report::Report;
use driftline_lab::scenario::Scenario;
use driftline_lab::{fuzz, sim};
use std::sync::atomic::AtomicU64;

/// Four stations come back at once with long logs, on links that are far quicker than the hub's tenth of a core.
const FLOOD: &str = r#"
seed = 3
duration = "40s"
settle = "4m"
events = [
  { at = "2s", do = "outage", who = ["station"], for = "25s" },
  { at = "3s", do = "burst", who = ["station"], edits = 4000, for = "20s" },
]
sites = [
  { name = "hub", peers = 1, up_kbit = 50000, down_kbit = 50000, rtt = "50ms", speed = 0.1, activity = 20 },
  { name = "station", count = 4, peers = 1, up_kbit = 50000, down_kbit = 50000, rtt = "50ms" },
]
documents = { count = 60, median = 3000 }
load = { rate = 20, mix = { append = 1 }, grow = 1000, open = 10 }
"#;

fn run(text: &str, threads: usize) -> Report {
    let mut report = sim::run(&Scenario::parse(text).unwrap(), threads, &AtomicU64::new(0));
    assert!(report.passed, "{report}");
    report.notes.remove("effort");
    report
}

#[test]
fn a_flood_of_backlogs_makes_no_long_turn_and_takes_the_same_time_in_every_replay() {
    let [one, many] = [1, 3].map(|threads| run(FLOOD, threads));
    assert!(one.figures.longest_turn.is_some_and(|seconds| (0.05..0.6).contains(&seconds)), "{one}");
    assert!(serde_json::to_string(&one).unwrap() == serde_json::to_string(&many).unwrap());
}

#[test]
fn slow_fleets_come_to_rest_after_blackouts() {
    let tally = fuzz::run(0..4, fuzz::run_loads, &AtomicU64::new(0));
    assert!(tally.failures.is_empty(), "{tally}");
}
