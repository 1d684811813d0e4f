//! A fixed share of the fuzzer's seeds.

use driftline_lab::fuzz::{self, History};
use driftline_rules::Rule;
use std::sync::atomic::AtomicU64;

const SEEDS: u64 = 600;

const PATHS_OF_AN_OLD_FLEET: [&str; 7] = [
    "stream ended with its group",
    "old streams found",
    "old streams lacked",
    "old streams named again",
    "old streams fetched",
    "ends of old streams fetched",
    "old streams kept for the next link",
];

#[test]
fn the_first_seeds_pass() {
    let tally = fuzz::run(0..SEEDS, fuzz::run_seed, &AtomicU64::new(0));
    assert!(tally.failures.is_empty(), "{tally}");
    for path in PATHS_OF_AN_OLD_FLEET {
        assert!(tally.counts.contains_key(path), "no seed counts {path:?}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    (0..10).for_each(|seed| assert_eq!(fuzz::run_seed(seed, false), fuzz::run_seed(seed, false)));
}

#[test]
fn the_first_seeds_with_backups_put_back_pass() {
    let tally = fuzz::run(0..200, fuzz::run_backups, &AtomicU64::new(0));
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn the_first_seeds_with_readers_pass() {
    let tally = fuzz::run(0..20, fuzz::run_readers, &AtomicU64::new(0));
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn a_seeds_steps_play_the_same_history_again_and_survive_as_text() {
    let faults = |tally: fuzz::Tally| Vec::from_iter(tally.counts.into_iter().filter(|it| !it.0.starts_with("fuzz: ")));
    for seed in 0..10 {
        let history: History = fuzz::record(seed, false).to_string().parse().unwrap();
        assert_eq!(faults(fuzz::replay(&history, false)), faults(fuzz::run_seed(seed, false)), "seed {seed}");
    }
    assert!(["", "seed 1\n0 0 0 dance", "seed 1\n0 calm"].iter().all(|text| text.parse::<History>().is_err()));
}

#[test]
#[ignore = "it plays hundreds of histories; run it after a change to how they are shrunk"]
fn a_planted_bug_shrinks_to_under_twenty_steps() {
    let fails = |history: &History| !fuzz::replay(history, false).failures.is_empty();
    let shows_it = |history: &History| Rule::VisibleAnchor.dropped(|| fails(history)) && !fails(history);
    let long = (0..SEEDS).map(|seed| Rule::VisibleAnchor.dropped(|| fuzz::record(seed, false))).find(shows_it).unwrap();
    let short = long.clone().shrink(shows_it);
    println!("Of {} steps, these are left:\n{short}", long.steps.len());
    assert!(short.steps.len() < 20 && shows_it(&short));
}

#[test]
fn every_kept_history_passes() {
    let files = Vec::from_iter(std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/histories")).unwrap());
    assert!(!files.is_empty());
    for path in files.into_iter().map(|file| file.unwrap().path()) {
        let failures = fuzz::replay(&std::fs::read_to_string(&path).unwrap().parse().unwrap(), false).failures;
        assert!(failures.is_empty(), "{}: {failures:?}", path.display());
    }
}

#[test]
#[ignore = "a change to how fleets are drawn may rightly end it; run it to see whether histories outlast a change"]
fn the_kept_history_of_a_planted_bug_still_shows_it() {
    let history: History = include_str!("../../histories/visible-anchor.txt").parse().unwrap();
    let failures = Rule::VisibleAnchor.dropped(|| fuzz::replay(&history, false).failures);
    println!("{failures:?}");
    assert!(!failures.is_empty() && fuzz::replay(&history, false).failures.is_empty());
}

#[test]
#[should_panic(expected = "given no true reason")]
#[ignore = "a change to the protocol gives the seed another history, which may pass"]
fn known_issue_a_fleet_with_many_seals_catches_up_in_ten_minutes_at_2_kbit() {
    let tally = fuzz::run_seed(1_737_277_099, false);
    assert!(tally.failures.is_empty(), "{tally}");
}
