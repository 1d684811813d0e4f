//! A fixed share of the fuzzer's seeds.

use driftline_lab::fuzz;
use std::sync::atomic::AtomicU64;

const SEEDS: u64 = 600;

#[test]
fn the_first_seeds_pass() {
    let tally = fuzz::run(0..SEEDS, fuzz::run_seed, &AtomicU64::new(0));
    assert!(tally.failures.is_empty(), "{tally}");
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

/// For open bugs that no script shows yet. A change to the protocol may take their histories away.
fn replay(seed: u64) {
    let tally = fuzz::run(seed..seed + 1, fuzz::run_seed, &AtomicU64::new(0));
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
#[should_panic(expected = "doubled or invented")]
fn known_issue_an_edit_that_no_client_was_told_of_stands() {
    replay(3_861_106_117);
}
