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
fn replay(seed: u64, run: fn(u64, bool) -> fuzz::Tally) {
    let tally = fuzz::run(seed..seed + 1, run, &AtomicU64::new(0));
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
#[should_panic(expected = "APART")]
fn known_issue_two_peers_in_contact_show_passages_in_different_orders() {
    replay(689_341_489, fuzz::run_voyages);
}

#[test]
#[should_panic(expected = "of an edit that kept its place")]
fn known_issue_an_edit_that_kept_its_place_is_moved_in_a_voyage() {
    replay(689_342_502, fuzz::run_voyages);
}

#[test]
#[should_panic(expected = "never issued again")]
fn known_issue_an_edit_is_moved_though_it_was_never_issued_again() {
    replay(483_942_536, fuzz::run_seed);
}

#[test]
#[should_panic(expected = "of an edit that kept its place")]
fn known_issue_an_edit_that_kept_its_place_is_moved_in_a_storm() {
    replay(483_950_723, fuzz::run_seed);
}
