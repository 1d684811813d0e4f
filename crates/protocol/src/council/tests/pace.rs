//! When a checkpoint comes before its interval is over.

use super::SECOND;
use super::fleet::Fleet;
use driftline_text::Id;

/// Its leader has just made a checkpoint of one edit.
fn after_a_checkpoint() -> Fleet {
    let mut fleet = Fleet::led(1, &[1; 3]);
    fleet.loss = 0.0;
    let first = edit(&mut fleet);
    fleet.only_seals = fleet.now..fleet.now;
    fleet.within(SECOND * 60, |fleet| is_cut(fleet, first));
    fleet
}

fn edit(fleet: &mut Fleet) -> Id {
    fleet.edit(fleet.leader()).unwrap()
}

fn is_cut(fleet: &Fleet, id: Id) -> bool {
    fleet.ledger().newest().cut.contains(id)
}

#[test]
fn seals_that_trickle_in_hold_up_no_edit_and_share_one_checkpoint_soon_after_the_last() {
    let mut fleet = after_a_checkpoint();
    let edits = fleet.ledger().newest().cut.clone();
    let seal = |_| {
        fleet.run(SECOND);
        fleet.only_seals.end = fleet.now;
        edit(&mut fleet)
    };
    let seals = Vec::from_iter((0..24).map(seal));
    assert!(fleet.ledger().stable().cut.includes(&edits) && !is_cut(&fleet, seals[12]));
    fleet.within(SECOND * 9, |fleet| is_cut(fleet, seals[23]));
}

#[test]
fn the_end_of_a_rush_brings_a_checkpoint_and_a_pause_in_typing_or_a_paste_does_not() {
    for (authors, ids_each, is_hurried) in [(3, 7_000, true), (3, 70, false), (1, 21_000, false)] {
        let mut fleet = after_a_checkpoint();
        let last = (0..authors * ids_each).map(|it| fleet.edit(it % authors).unwrap()).max().unwrap();
        fleet.only_seals = fleet.now..fleet.now;
        fleet.run(SECOND * 15);
        assert_eq!(is_cut(&fleet, last), is_hurried);
    }
}
