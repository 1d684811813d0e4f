//! Peers that are in contact, but minutes behind a thin link.

use super::*;
use driftline_lab::fleet::Plan;
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// Peers 2 and 3 have links of 2 kbit/s. The `sender` has just appended what takes those five minutes.
fn clogged_by(sender: usize, voters: &[usize], text: &str) -> Fleet {
    let plan = Plan { site_kbit: vec![10_000, 9_999, 2], audit_chance: 0.0, ..Plan::new(&[0, 1, 2, 3], text) };
    let (mut fleet, mut rng) = (Fleet::new(plan), SmallRng::seed_from_u64(1));
    fleet.seat(SHORE, voters);
    fleet.run_for(HOUR);
    let line = |_| String::from_iter((0..99).map(|_| rng.random_range('a'..='z'))) + "\n";
    fleet.append(sender, &String::from_iter((0..1200).map(line)));
    fleet
}

fn published(fleet: &mut Fleet) -> u64 {
    fleet.counts().get("seal published").copied().unwrap_or(0)
}

#[test]
fn edits_that_the_voters_are_slow_to_get_publish_no_seal_and_may_be_corrected() {
    let mut fleet = clogged_by(SHORE, &[SHORE, 2, 3], &"Set 45 psi.\n".repeat(20));
    let at_first = published(&mut fleet);
    (0..20).for_each(|line| fleet.splice(SHORE, 12 * line + 4..12 * line + 5, ""));
    fleet.run_for(150 * SECOND);
    assert!(fleet.text(1).starts_with("Set 5 psi") && fleet.text(2).starts_with("Set 45 psi"));
    fleet.splice(1, 5..5, "0");
    fleet.run_for(HOUR);
    assert!(fleet.text(2).starts_with("Set 50 psi"));
    assert_eq!((shown(&mut fleet, 2).len(), published(&mut fleet)), (0, at_first));
}

/// Two deletes of different characters say nothing of what their authors had seen.
#[test]
fn a_change_that_crosses_an_edit_which_is_stuck_behind_a_thin_link_is_a_conflict() {
    for (stuck, rival, voters) in [(2, SHORE, &[SHORE][..]), (SHORE, 2, &[SHORE, 2, 3])] {
        for seconds in [20, 150] {
            let mut fleet = clogged_by(stuck, voters, "Set 145 psi.\n");
            fleet.splice(stuck, 4..5, "");
            fleet.run_for(seconds * SECOND);
            assert!(fleet.text(rival).starts_with("Set 145 psi"));
            fleet.splice(rival, 6..7, "");
            fleet.run_for(HOUR);
            assert_eq!(shown(&mut fleet, 1), [["4", "14", "45"]], "{stuck}, {seconds}");
        }
    }
}

/// An edit of the ship's `author` is stuck for some 20 seconds, and gets through before the next checkpoint. The shore crosses it.
fn crossed_in_a_short_stall(author: usize) -> Vec<Vec<String>> {
    let plan = Plan { site_kbit: vec![10_000, 2], audit_chance: 0.0, ..Plan::new(&[0, 1, 1], "Set the scold tap.\n") };
    let (mut fleet, mut rng) = (Fleet::new(plan), SmallRng::seed_from_u64(1));
    fleet.seat(SHORE, &[SHORE]);
    fleet.run_for(HOUR);
    let line = |_| String::from_iter((0..99).map(|_| rng.random_range('a'..='z'))) + "\n";
    fleet.append(author, &String::from_iter((0..70).map(line)));
    fleet.splice(author, 8..9, "");
    fleet.run_for(15 * SECOND);
    assert!(fleet.text(SHORE).starts_with("Set the scold"));
    fleet.splice(SHORE, 9..10, "");
    fleet.run_for(HOUR);
    shown(&mut fleet, SHORE)
}

#[test]
fn so_is_one_that_crosses_a_gateways_edit_which_no_checkpoint_proves_to_have_been_stuck() {
    assert_eq!(crossed_in_a_short_stall(1), [["old", "cold", "sold"]]);
}

#[test]
#[should_panic(expected = "it is unmarked")]
fn known_issue_a_shipmates_delete_that_was_stuck_for_seconds_passes_for_live_typing() {
    assert_eq!(crossed_in_a_short_stall(2).len(), 1, "it is unmarked");
}
