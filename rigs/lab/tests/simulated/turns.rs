//! Peers whose work takes time.

use crate::last_copies::carries_for;
use crate::segments::count;
use driftline_lab::fleet::Fleet;
use driftline_lab::host::Order;
use driftline_lab::report::Report;
use driftline_lab::scenario::Scenario;
use driftline_lab::{fuzz, sim};
use driftline_text::work::{Step, Work};
use std::sync::atomic::AtomicU64;
use std::time::Duration;

/// Five stations come back at once with 30,000 keys, on links that are far quicker than the hub's twentieth of a core.
const FLOOD: &str = r#"
seed = 3
duration = "50s"
settle = "5m"
events = [
  { at = "2s", do = "outage", who = ["station"], for = "25s" },
  { at = "3s", do = "burst", who = ["station"], edits = 6000, for = "20s" },
]
sites = [
  { name = "hub", peers = 1, up_kbit = 50000, down_kbit = 50000, rtt = "50ms", speed = 0.05, activity = 20 },
  { name = "station", count = 5, peers = 1, up_kbit = 50000, down_kbit = 50000, rtt = "50ms" },
]
documents = { count = 200, median = 3000 }
load = { rate = 10, skew = 0, mix = { type = 1 }, grow = 1000, open = 20 }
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
    assert!(one.figures.longest_turn.is_some_and(|seconds| (0.1..1.8).contains(&seconds)), "{one}");
    assert!(serde_json::to_string(&one).unwrap() == serde_json::to_string(&many).unwrap());
}

/// A removal frees two hours' markers in hundreds of documents, while people go on editing.
const REMOVAL: &str = r#"
seed = 1
duration = "150m"
settle = "30m"
events = [
  { at = "1m", do = "power_loss", who = ["ship"] },
  { at = "130m", do = "remove", who = ["ship"] },
]
sites = [
  { name = "hub", peers = 1, up_kbit = 10000, down_kbit = 10000, rtt = "100ms", speed = 0.002 },
  { name = "station", count = 2, peers = 1 },
  { name = "ship", peers = 1 },
]
documents = { count = 300, median = 100000 }
load = { rate = 1, skew = 0 }
"#;

#[test]
fn a_slow_peer_rests_between_the_compactions_that_a_removal_allows_and_finishes_them() {
    let report = run(REMOVAL, 2);
    assert!(report.notes["counts"]["compaction rests after a slow turn"].as_u64() > Some(0), "{report}");
}

#[test]
fn slow_fleets_come_to_rest_after_blackouts() {
    let tally = fuzz::run(0..4, fuzz::run_loads, &AtomicU64::new(0));
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn status_does_not_hold_each_stranded_edit_against_each_document() {
    let (mut fleet, [base, ship, mate]) = Fleet::with_text([0, 1, 1], "Log. Ice ahead.");
    fleet.seat(base, &[base]);
    let docs = Vec::from_iter((0..30).map(|number| format!("day-{number}")));
    docs.iter().for_each(|doc| fleet.create(base, doc));
    fleet.settle();
    fleet.isolate(&[ship, mate]);
    for doc in &docs {
        let reading = fleet.read(mate, doc).unwrap();
        assert!(fleet.append_to(mate, &reading, "Calm."));
    }
    fleet.run_for(Duration::from_secs(10));
    fleet.stop(mate);
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.delete(base, " Ice ahead.");
    assert!(fleet.run_until(|fleet| fleet.markers(base) == 0));
    fleet.heal();
    fleet.run_to_the_moment(|fleet| count(fleet, "changes withdrawn") >= docs.len() as u64);

    let before = Work::so_far();
    assert_eq!(carries_for(&mut fleet, ship), [mate]);
    let (_, passing) = Work::since(&before).times().find(|(step, _)| *step == Step::Document).unwrap();
    assert!(passing < Duration::from_micros(10), "{passing:?}");
}
