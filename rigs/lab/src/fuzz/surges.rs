//! Small fleets with no hub, under a surge of pastes that may outrun every branching tree. Sites come and go meanwhile.
//!
//! These seeds reach chains, plans that are mended, and supply links. A second fault often strikes seconds after a return, while
//! the documents are divided among several links.

use super::loads::run_drawn;
use crate::chance::generator;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;

/// What an edit of the drawn mix takes on a link, for each character of its `span`.
const BITS_PER_EDIT_AND_SPAN: f64 = 0.3;

pub fn run(seed: u64, trace: bool) -> (Vec<String>, BTreeMap<&'static str, u64>) {
    let report = run_drawn(&draw(seed), trace);
    (report.failures, report.counts)
}

/// As a scenario file has it.
fn draw(seed: u64) -> String {
    let rng = &mut generator(seed, "surges", 0);
    let up = *[48, 64, 96].choose(rng).expect("there are some");
    let [large_up, large_down, down] = [1..=2, 2..=5, 1..=4].map(|times| up * rng.random_range(times));
    let (large, small, crew) = (rng.random_range(1..=2), rng.random_range(4..=7), rng.random_range(1..=2));
    let (span, docs) = (rng.random_range(2_000..8_000), rng.random_range(2..=12));
    let surge = rng.random_range(0.4..1.1) * f64::from(up) * 1000.0 / (BITS_PER_EDIT_AND_SPAN * f64::from(span));
    let (rate, lasts, metered) = (surge / 5.0, rng.random_range(90..200), rng.random_ratio(1, 3));
    let faults = draw_faults(rng, small).join(",\n  ");
    format!(
        r#"seed = {seed}
duration = "6m"
settle = "25m"
events = [
  {{ at = "20s", do = "rate", rate = {surge:.1}, for = "{lasts}s" }},
  {faults},
]
sites = [
  {{ name = "large", count = {large}, peers = {crew}, up_kbit = {large_up}, down_kbit = {large_down}, loss = 0.01, activity = 3 }},
  {{ name = "small", count = {small}, peers = 1, up_kbit = {up}, down_kbit = {down}, loss = 0.01 }},
  {{ name = "camp", peers = 1, up_kbit = {up}, down_kbit = {large_down}, metered = {metered} }},
]
documents = {{ count = {docs}, median = 8000 }}
load = {{ rate = {rate:.1}, span = {span}, grow = 2, alphabet = "unicode", mix = {{ type = 28, backspace = 9, range = 1, paste = 1, append = 1 }} }}
"#
    )
}

fn draw_faults(rng: &mut SmallRng, small: usize) -> Vec<String> {
    let site = |rng: &mut SmallRng| match rng.random_range(0..4) {
        0 => "large.0".to_string(),
        1 => "camp".to_string(),
        _ => format!("small.{}", rng.random_range(0..small)),
    };
    let fault = |at: u32, what: &str, who: &str, lasts: u32| {
        format!(r#"{{ at = "{at}s", do = "{what}", who = ["{who}"], for = "{lasts}s" }}"#)
    };
    let mut faults = Vec::new();
    for _ in 0..rng.random_range(1..=3) {
        let (at, lasts, who) = (rng.random_range(10..150), rng.random_range(30..150), site(rng));
        faults.push(fault(at, ["outage", "outage", "power_loss", "partition"][rng.random_range(0..4)], &who, lasts));
        if rng.random_ratio(1, 6) && faults.iter().all(|it| !it.contains("remove")) {
            faults.push(format!(r#"{{ at = "{}s", do = "remove", who = ["{who}"] }}"#, at + 5));
            faults.push(format!(r#"{{ at = "{}s", do = "return", who = ["{who}"] }}"#, at + lasts));
        }
        for _ in 0..rng.random_range(0..=2) {
            let (at, who) = (at + lasts + rng.random_range(3..25), if rng.random() { who.clone() } else { site(rng) });
            let what = ["outage", "power_loss", "pause", "restart"][rng.random_range(0..4)];
            faults.push(fault(at, what, &who, rng.random_range(1..30)));
        }
    }
    faults
}
