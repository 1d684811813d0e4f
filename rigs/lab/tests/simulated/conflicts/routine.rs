//! Other people's seals cost a past author of a busy document little, and one that has crossed its edit is answered all the same.

use super::costs::{prose, rng};
use super::{HOUR, MATE, READER, SECOND, SHIP, SHORE, meet, shown};
use driftline_lab::fleet::{Fleet, Plan};
use std::collections::BTreeMap;

const CONFLICTS: usize = 200;
const LINE: &str = "Set 45 psi.\n";

/// Each of its first lines has a conflict, and the reader has corrected its last one since.
fn fleet_with_old_conflicts() -> Fleet {
    let text = LINE.repeat(CONFLICTS) + &prose(&mut rng(), 20) + LINE;
    let mut fleet = Fleet::new(Plan { audit_chance: 0.0, ..Plan::new(&[0, 1, 2, 3, 3], &text) });
    fleet.seat(SHORE, &[0, 1, 2]);
    fleet.isolate(&[SHIP, MATE]);
    for at in (0..CONFLICTS).map(|line| line * LINE.len()) {
        fleet.splice(SHIP, at + 4..at + 5, "5");
        fleet.splice(SHORE, at + 5..at + 6, "8");
    }
    fleet.run_for(HOUR);
    meet(&mut fleet);
    let end = fleet.text(READER).len();
    fleet.splice(READER, end - 12..end - 9, "Use");
    fleet.run_for(HOUR);
    assert_eq!(shown(&mut fleet, READER).len(), CONFLICTS);
    fleet
}

/// An import is sealed, though it has seen all.
fn import_lines(fleet: &mut Fleet, seconds: u32) {
    let at = CONFLICTS * LINE.len() + prose(&mut rng(), 10).len();
    for second in (0..seconds).step_by(3) {
        fleet.import_lines(1, at..at, &format!("Reading {second}.\n"));
        fleet.run_for(3 * SECOND);
    }
}

#[test]
fn a_past_author_seldom_reviews_a_busy_document_for_seals_that_have_seen_its_edits() {
    let mut fleet = fleet_with_old_conflicts();
    let reviews = |fleet: &mut Fleet| {
        fleet.inspect(READER, |it| BTreeMap::from_iter(it.health().counts)["seals reviewed"]).unwrap()
    };
    let before = reviews(&mut fleet);
    import_lines(&mut fleet, 600);
    let count = reviews(&mut fleet) - before;
    assert!((2..=8).contains(&count), "{count}");
}

#[test]
fn a_seal_that_has_crossed_its_edit_is_answered_without_that_wait() {
    let mut fleet = fleet_with_old_conflicts();
    fleet.isolate(&[SHIP, MATE]);
    let end = fleet.text(READER).len();
    fleet.splice(SHIP, end - 8..end - 7, "6");
    fleet.splice(READER, end - 7..end - 6, "9");
    import_lines(&mut fleet, 200);
    fleet.heal();
    import_lines(&mut fleet, 30);
    assert_eq!(shown(&mut fleet, SHORE).last().unwrap(), &["69", "49", "65"]);
}
