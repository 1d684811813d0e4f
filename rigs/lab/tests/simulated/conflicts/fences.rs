//! A conflict that an edit cannot pay for gets one short, wide mark, and no garbled word loses its own by that.

use super::costs::{SHIP, SHORE, assert_grows_at_most, at_sea, prose, replace_all, rng, steps};
use super::{HOUR, SECOND, meet};
use driftline_lab::fleet::Fleet;
use driftline_lab::fuzz;
use std::ops::Range;
use std::sync::atomic::AtomicU64;

const HEAD: &str = "# Readings\n\nAll is well above the table.\n\n";
const FOOT: &str = "\nAnd below it.\n";

/// Both have changed each of so many numbers in a row, which now read 58.
fn garbled_table(numbers: usize) -> Fleet {
    let mut fleet = at_sea(&[HEAD, &"45,".repeat(numbers), "\n", FOOT].concat());
    replace_all(&mut fleet, SHORE, "5", "8");
    replace_all(&mut fleet, SHIP, "4", "5");
    meet(&mut fleet);
    fleet.run_for(HOUR);
    fleet
}

fn marked(fleet: &mut Fleet, peer: usize) -> Vec<Range<usize>> {
    fleet.conflicts(peer).unwrap().iter().map(|it| it.position..it.position + it.text.len()).collect()
}

#[track_caller]
fn assert_all_garble_is_marked(fleet: &mut Fleet, peer: usize) {
    let (text, marked) = (fleet.text(peer), marked(fleet, peer));
    let is_marked = |(at, _)| marked.iter().any(|it| it.start <= at && at + 2 <= it.end);
    assert!(text.contains("58") && text.match_indices("58").all(is_marked), "{marked:?} in {text:?}");
}

/// The table has a fence, inside which two more edits have been made. Returns its text between those.
fn fenced_table() -> (Fleet, String) {
    let (mut fleet, at) = (garbled_table(1500), HEAD.len());
    fleet.splice(SHORE, at + 300..at + 302, "47");
    fleet.splice(SHORE, at + 600..at + 602, "47");
    let text = fleet.text(SHORE);
    fleet.splice(SHORE, at + 900..at + 902, "47");
    fleet.run_for(60 * SECOND);
    assert_eq!(fleet.counts()["fence put up"], 1);
    (fleet, text)
}

#[test]
fn an_edit_in_a_wide_conflict_costs_the_same_however_wide_that_is() {
    let costs = [1500, 7500].map(|numbers| {
        let (mut fleet, at) = (garbled_table(numbers), HEAD.len());
        fleet.splice(SHORE, at + 300..at + 303, "");
        let cost = steps(&mut fleet, |fleet| fleet.splice(SHORE, at + 900..at + 902, "47"));
        meet(&mut fleet);
        assert_all_garble_is_marked(&mut fleet, SHIP);
        assert_eq!(marked(&mut fleet, SHIP), [at..at + 3 * numbers - 3; 1]);
        cost
    });
    assert_grows_at_most(2, costs);
}

#[test]
fn so_does_one_in_two_long_chapters() {
    let costs = [500, 5000].map(|lines| {
        let rng = &mut rng();
        let mut fleet = at_sea(&[HEAD, &prose(rng, 1), FOOT].concat());
        let old = HEAD.len()..fleet.text(SHORE).len() - FOOT.len();
        [SHORE, SHIP].into_iter().for_each(|peer| fleet.splice(peer, old.clone(), &prose(rng, lines)));
        meet(&mut fleet);
        fleet.run_for(HOUR);
        let before = marked(&mut fleet, SHORE);
        fleet.splice(SHORE, 500..504, "word");
        let cost = steps(&mut fleet, |fleet| fleet.splice(SHORE, 900..904, "word"));
        assert!(before[0].len() > 80 * lines && marked(&mut fleet, SHORE) == before);
        cost
    });
    assert_grows_at_most(2, costs);
}

#[test]
fn deletes_that_cross_at_its_edges_only_widen_a_fence() {
    let (mut fleet, _) = fenced_table();
    fleet.isolate(&[SHIP]);
    let end = fleet.text(SHIP).len() - FOOT.len();
    fleet.splice(SHORE, end - 31..end + 5, "");
    fleet.splice(SHIP, end - 10..end + 9, "");
    fleet.splice(SHIP, HEAD.len() - 10..HEAD.len() + 30, "");
    fleet.run_for(HOUR);
    meet(&mut fleet);
    assert_all_garble_is_marked(&mut fleet, SHORE);
    assert_eq!(marked(&mut fleet, SHORE), marked(&mut fleet, SHIP));
}

#[test]
fn a_fence_that_is_moved_stands_while_its_edit_is_on_the_way() {
    let (mut fleet, _) = fenced_table();
    // The seals inside go with an edit, once they have served.
    for _ in 0..2 {
        fleet.run_for(HOUR);
        fleet.append(SHORE, "Later.\n");
    }
    fleet.run_for(HOUR);
    fleet.isolate(&[SHIP]);
    fleet.splice(SHIP, HEAD.len() - 5..HEAD.len() + 3, &prose(&mut rng(), 4000));
    fleet.run_for(HOUR);
    fleet.heal();
    assert!(fleet.run_until(|fleet| {
        assert_all_garble_is_marked(fleet, SHORE);
        fleet.text(SHORE).len() > 100_000
    }));
}

#[test]
fn a_wipe_of_more_conflicts_than_can_have_notes_leaves_one_for_all() {
    let mut fleet = at_sea(&"Set 45 psi.\n".repeat(1100));
    replace_all(&mut fleet, SHORE, "5", "8");
    replace_all(&mut fleet, SHIP, "4", "5");
    meet(&mut fleet);
    let (text, noted) = (fleet.text(SHORE), fleet.counts().get("conflict noted").copied().unwrap_or(0));
    assert_eq!(marked(&mut fleet, SHORE).len(), 1100);
    fleet.splice(SHORE, 0..text.len(), "");
    assert!(fleet.counts()["conflict noted"] <= noted + 3);
    meet(&mut fleet);
    fleet.restore_text(SHIP, 0..0, &text);
    assert_all_garble_is_marked(&mut fleet, SHIP);
}

#[test]
fn a_fence_is_settled_by_keeping_or_editing_and_a_restore_brings_it_back() {
    for wording in [None, Some("48 48 48")] {
        let (mut fleet, earlier) = fenced_table();
        let conflict = fleet.conflicts(SHIP).unwrap().remove(0);
        assert!(conflict.sides.is_empty());
        fleet.settle_conflict(SHIP, &conflict, wording).unwrap();
        meet(&mut fleet);
        fleet.run_for(HOUR);
        assert!(marked(&mut fleet, SHORE).is_empty());
        let end = fleet.text(SHORE).len() - FOOT.len();
        fleet.restore_text(SHORE, HEAD.len()..end, &earlier[HEAD.len()..earlier.len() - FOOT.len()]);
        assert_all_garble_is_marked(&mut fleet, SHORE);
    }
}

#[test]
fn a_wipe_ends_a_fence_until_any_of_its_versions_is_restored() {
    let (mut fleet, earlier) = fenced_table();
    let len = fleet.text(SHIP).len();
    fleet.splice(SHIP, 0..len, "");
    fleet.splice(SHIP, 0..0, "A new text.\n");
    meet(&mut fleet);
    assert!(marked(&mut fleet, SHORE).is_empty());
    fleet.restore_text(SHORE, 0..12, &earlier);
    assert_all_garble_is_marked(&mut fleet, SHORE);
}

#[test]
fn an_edit_at_sea_inside_a_fence_is_marked_though_the_shore_has_settled_that() {
    let (mut fleet, _) = fenced_table();
    fleet.isolate(&[SHIP]);
    let (conflict, at) = (fleet.conflicts(SHORE).unwrap().remove(0), HEAD.len() + 600);
    fleet.settle_conflict(SHORE, &conflict, None).unwrap();
    fleet.splice(SHORE, at + 1..at + 2, "1");
    fleet.splice(SHIP, at..at + 1, "9");
    fleet.run_for(HOUR);
    meet(&mut fleet);
    assert_eq!(&fleet.text(SHORE)[at..at + 2], "91");
    assert!(marked(&mut fleet, SHORE).iter().any(|it| it.contains(&at) && it.contains(&(at + 1))));
}

#[test]
fn the_first_seeds_of_fences_pass() {
    let tally = fuzz::run(0..60, fuzz::run_fences, &AtomicU64::new(0));
    assert!(tally.failures.is_empty() && tally.counts["fence put up"].1 > 0, "{tally}");
}

#[test]
fn an_undo_brings_a_fence_back_though_the_clock_has_jumped_ahead() {
    let (mut fleet, _) = fenced_table();
    let text = fleet.text(SHORE);
    fleet.splice(SHORE, 0..text.len(), "");
    fleet.set_clock(SHORE, 7 * 24 * 3600);
    fleet.run_for(60 * SECOND);
    fleet.undo_to(SHORE, 0..0, &text[..HEAD.len() + 200]);
    assert_all_garble_is_marked(&mut fleet, SHORE);
}
