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

/// For failures that are not scripted yet. A change that gives such a seed another history must script it first.
fn passes(seed: u64) {
    let tally = fuzz::run(seed..seed + 1, fuzz::run_seed, &AtomicU64::new(0));
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
#[should_panic(expected = "with Err(Joining)")]
fn known_issue_a_retry_of_a_saved_edit_is_put_off_while_a_damaged_peer_joins_again() {
    passes(2879969920);
}

#[test]
#[should_panic(expected = "with Err(Damaged)")]
fn known_issue_a_retry_is_put_off_on_a_damaged_peer_after_a_give_up() {
    passes(2879993128);
}

#[test]
#[should_panic(expected = "did not hand it back")]
fn known_issue_an_edit_to_a_document_that_has_lost_its_name_is_not_handed_back() {
    passes(2879991903);
}
