//! Small fleets with slow processors, through blackouts. Being behind must never make more work than it leaves.
//!
//! A seed draws a whole scenario, whose calm load leaves even its slowest peer time to spare. Besides all that a scenario must
//! pass, each processor must be nearly idle well before the end.

use crate::chance::generator;
use crate::report::Report;
use crate::scenario::Scenario;
use crate::sim;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;

/// The share of its time for which a peer may still compute at the end.
const MOST_BUSY_AT_REST: f64 = 0.2;
/// Edits a second for each core of the slowest peer. The most takes about half of its time.
const RATE_PER_CORE: std::ops::Range<f64> = 400.0..2500.0;
/// So that a seed takes seconds.
const MOST_EDITS: f64 = 25_000.0;

pub fn run(seed: u64, trace: bool) -> (Vec<String>, BTreeMap<&'static str, u64>) {
    let mut report = run_drawn(&draw(seed), trace);
    let longest = report.figures.longest_turn.unwrap_or_default();
    report.counts.insert("fuzz: a turn of over 2 s", (longest > 2.0).into());
    report.counts.insert("fuzz: a turn of over 45 s", (longest > 45.0).into());
    (report.failures, report.counts)
}

/// Its trace is the scenario, and the report.
pub(super) fn run_drawn(text: &str, trace: bool) -> Report {
    let scenario = Scenario::parse(text).expect("it was drawn by the format's rules");
    // A worker of the fuzzer's pool would take up further seeds while it waits for the simulator's.
    let ran = std::thread::scope(|scope| scope.spawn(|| sim::run(&scenario, 1, &AtomicU64::new(0))).join());
    let report = ran.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    if trace {
        println!("{text}\n{report}");
    }
    report
}

/// As a scenario file has it.
fn draw(seed: u64) -> String {
    let rng = &mut generator(seed, "loads", 0);
    let slowest = 1.0 / f64::from(*[20, 40, 80, 150].choose(rng).expect("there are some"));
    // As on a fast clock, or with one starved hub, or with old laptops.
    let speeds = [[slowest; 3], [slowest; 3], [slowest, 1.0, 1.0], [1.0, 1.0, slowest]];
    let [hub, station, ship] = *speeds.choose(rng).expect("there are some");
    let (hubs, stations, ships) = (rng.random_range(1..=2), rng.random_range(2..=4), rng.random_range(2..=5));
    let (crew, rate) = (rng.random_range(1..=3), slowest * rng.random_range(RATE_PER_CORE));
    let seconds = rng.random_range(300.0_f64..1800.0).min(MOST_EDITS / rate) as u32;
    let stall = ["", r#", stall = ["4m", "70s"]"#, r#", stall = ["20m", "70s"]"#].choose(rng).expect("there are some");
    let (docs, median) = *[(1, 20_000), (5, 10_000), (40, 5_000), (400, 2_000)].choose(rng).expect("there are some");
    let events = draw_events(rng, seconds, stations, ships).join(",\n  ");
    format!(
        r#"seed = {seed}
duration = "{seconds}s"
settle = "20m"
events = [
  {events},
]
sites = [
  {{ name = "hub", count = {hubs}, peers = 1, up_kbit = 10000, down_kbit = 10000, rtt = "100ms", speed = {hub} }},
  {{ name = "station", count = {stations}, peers = 1, loss = 0.005, speed = {station} }},
  {{ name = "ship", count = {ships}, peers = {crew}, loss = 0.01, speed = {ship}{stall} }},
]
documents = {{ count = {docs}, median = {median} }}
load = {{ rate = {rate:.1}, doc_cap = {rate:.1} }}
expect = {{ refused = {{ max = 0 }}, busy_at_rest = {{ max = {MOST_BUSY_AT_REST} }} }}
"#
    )
}

/// One to three blackouts, and sometimes a ship that is removed and comes back. All end with the load at the latest.
fn draw_events(rng: &mut SmallRng, seconds: u32, stations: usize, ships: usize) -> Vec<String> {
    let mut events = Vec::new();
    for _ in 0..rng.random_range(1..=3) {
        let (at, lasts) = (rng.random_range(5..seconds / 2), rng.random_range(seconds / 10..seconds * 3 / 4));
        let some_stations = format!(r#""hub", "station.0-{}""#, rng.random_range(0..stations));
        let some_ships = format!(r#""ship.0-{}""#, rng.random_range(0..ships));
        let (what, who) = match rng.random_range(0..6) {
            0 => ("outage", r#""station", "ship""#),
            1 => ("outage", r#""hub""#),
            2 => ("outage", &*some_stations),
            3 => ("outage", &*some_ships),
            4 => ("power_loss", r#""hub.0""#),
            _ => ("partition", r#""hub.0", "ship""#),
        };
        events.push(format!(r#"{{ at = "{at}s", do = "{what}", who = [{who}], for = "{lasts}s" }}"#));
    }
    if rng.random_ratio(1, 3) {
        let (who, away) = (format!(r#"who = ["ship.{}"]"#, ships - 1), rng.random_range(seconds / 2..seconds - 20));
        events.push(format!(r#"{{ at = "10s", do = "outage", {who}, for = "{away}s" }}"#));
        events.push(format!(r#"{{ at = "30s", do = "remove", {who} }}"#));
        events.push(format!(r#"{{ at = "{}s", do = "return", {who} }}"#, away + 10));
    }
    events
}
