//! A peer that nobody hears publishes its seals only when its text can leave, and then only those that still stand.

use super::costs::{SHIP, SHORE, at_sea, counted};
use super::{HOUR, SECOND, assert_all_read, meet, shown};
use driftline_lab::fleet::{Crash, Fleet};

const TEXT: &str = "Open the valve slowly.\n";

/// The ship makes it "valves", and the shore "halve".
fn typed_apart() -> Fleet {
    let mut fleet = at_sea(TEXT);
    fleet.splice(SHIP, 14..14, "s");
    fleet.splice(SHORE, 9..10, "");
    fleet.splice(SHORE, 9..9, "h");
    fleet.run_for(HOUR);
    fleet
}

#[track_caller]
fn assert_is_marked_as_soon_as_it_shows(fleet: &mut Fleet) {
    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.text(SHORE).contains("halves"));
    assert_eq!(shown(fleet, SHORE)[0][0], "halves");
}

#[test]
fn an_absence_leaves_one_seal_for_a_passage_however_often_that_was_changed() {
    let mut fleet = at_sea(TEXT);
    let published = counted("seal published", &mut fleet, |fleet| {
        for sitting in 0..20 {
            fleet.splice(SHIP, 14..14 + sitting % 2, ["s", ""][sitting % 2]);
            fleet.run_for(60 * SECOND);
        }
        meet(fleet);
    });
    assert_eq!(published, 1);
    assert_all_read(&mut fleet, TEXT);
}

#[test]
fn held_seals_are_ahead_of_their_text() {
    assert_is_marked_as_soon_as_it_shows(&mut typed_apart());
}

#[test]
fn held_seals_outlast_a_power_cut() {
    let mut fleet = typed_apart();
    fleet.crash(SHIP, Crash::PowerLoss);
    fleet.start(SHIP);
    assert_is_marked_as_soon_as_it_shows(&mut fleet);
}

#[test]
fn a_start_holds_no_seal_whose_text_a_shipmate_has_delivered() {
    let mut fleet = super::fleet(TEXT);
    fleet.isolate(&[super::SHIP, super::MATE]);
    fleet.run_for(HOUR);
    fleet.splice(super::SHIP, 14..14, "s");
    fleet.splice(SHORE, 9..10, "");
    fleet.run_for(SECOND);
    fleet.crash(super::SHIP, Crash::PowerLoss);
    fleet.heal();
    fleet.run_for(HOUR);
    fleet.start(super::SHIP);
    meet(&mut fleet);
    assert_eq!(shown(&mut fleet, SHORE)[0][0], "alves");
}

#[test]
fn held_seals_leave_with_a_parcel() {
    let mut fleet = typed_apart();
    for _ in 0..3 {
        fleet.post(SHORE, SHIP);
        fleet.post(SHIP, SHORE);
        assert_eq!(fleet.text(SHORE).contains("halves"), !shown(&mut fleet, SHORE).is_empty());
    }
    assert!(fleet.text(SHORE).contains("halves"));
}

#[test]
fn a_copy_that_delivers_the_text_publishes_its_held_seals() {
    let mut fleet = typed_apart();
    let backup = fleet.backup(SHIP);
    fleet.restore_copy(SHIP, &backup);
    fleet.start(SHIP);
    assert_is_marked_as_soon_as_it_shows(&mut fleet);
}

#[test]
fn a_backup_from_the_absence_raises_no_conflict_with_later_edits() {
    for restore in [Fleet::restore, Fleet::restore_copy] {
        let mut fleet = at_sea(TEXT);
        fleet.splice(SHIP, 14..14, "s");
        fleet.run_for(HOUR);
        let backup = fleet.backup(SHIP);
        meet(&mut fleet);
        fleet.splice(SHORE, 9..10, "h");
        fleet.run_for(HOUR);
        restore(&mut fleet, SHIP, &backup);
        fleet.start(SHIP);
        fleet.run_for(HOUR);
        assert_all_read(&mut fleet, "Open the halves slowly.\n");
    }
}
