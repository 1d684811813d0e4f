//! A fixed share of the fuzzer's seeds.

use driftline_lab::fuzz;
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
