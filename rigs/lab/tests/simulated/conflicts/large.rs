//! Conflicts that are very wide or very many.

use super::costs::{SHIP, SHORE, at_sea, manual_with_conflicts};
use super::meet;
use driftline_lab::fuzz;
use std::sync::atomic::AtomicU64;

#[test]
fn a_few_stories_of_habits_cost_no_more_than_their_size() {
    let tally = fuzz::run(0..5, fuzz::run_habits, &AtomicU64::new(0));
    assert!(tally.failures.is_empty(), "{tally}");
}

/// A ship makes a replace-all at sea. Back in contact, it types the text anew and rewrites each row.
#[test]
#[should_panic(expected = "microseconds of work went from")]
fn known_issue_seals_cost_more_than_the_size_of_some_habits() {
    let tally = fuzz::run_habits(157, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn a_wide_conflict_is_settled_in_a_few_times_its_text() {
    let column = |first: usize| String::from_iter((0..500_000).map(|n| format!("{}\n", first + n * n % 293)));
    let (old, mut fleet) = (column(100), at_sea(&column(100)));
    fleet.splice(SHORE, 0..old.len(), &column(400));
    fleet.splice(SHIP, 0..old.len(), &column(700));
    meet(&mut fleet);
    let conflict = fleet.conflicts(SHORE).unwrap().remove(0);
    let cost = fleet.costs(|fleet| fleet.settle_conflict(SHORE, &conflict, Some(&column(700))).unwrap())[SHORE];
    assert!(fleet.text(SHORE) == column(700) && fleet.conflicts(SHORE).unwrap().is_empty());
    assert!(cost.peak_heap_bytes < 25 * old.len(), "{}", cost.peak_heap_bytes);
}

#[test]
fn to_settle_one_conflict_works_out_the_sides_of_no_other() {
    let mut fleet = manual_with_conflicts(300);
    let mut all = Vec::new();
    let listed = fleet.costs(|fleet| all = fleet.conflicts(SHIP).unwrap())[SHIP].allocations;
    for conflict in &all[..3] {
        let cost = fleet.costs(|fleet| fleet.settle_conflict(SHIP, conflict, Some("bar")).unwrap())[SHIP];
        assert!(2 * cost.allocations < listed, "{} of {listed}", cost.allocations);
    }
    assert_eq!(fleet.settle_conflict(SHIP, &all[1], Some("bar")), Ok(()), "a retry finds it settled");
    assert!(fleet.settle_conflict(SHIP, &all[1], Some("kPa")).is_err());
    assert_eq!(fleet.conflicts(SHIP).unwrap().len(), 297);
}
