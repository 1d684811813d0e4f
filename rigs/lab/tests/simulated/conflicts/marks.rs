//! A paste undoes no delete, and a mark ends only by a settlement, by a side's wording or by its deletion.

use super::crossings::apart;
use super::*;

const STEPS: &str = "Never open valve three.\nCheck the oil.\nSet the idle to 700.\n";

#[test]
fn a_paste_over_the_whole_text_leaves_a_delete_that_it_had_not_seen() {
    for [paster, deleter] in [[SHIP, SHORE], [SHORE, SHIP]] {
        let mut fleet = apart(STEPS, |fleet| {
            fleet.paste(paster, 0..STEPS.len(), &STEPS.replace("700", "750"));
            fleet.delete(deleter, "Never ");
        });
        assert_eq!(fleet.text(READER), "open valve three.\nCheck the oil.\nSet the idle to 750.\n");
        assert_eq!(fleet.conflicts(READER).unwrap(), []);
    }
}

#[test]
fn two_pastes_over_the_whole_text_leave_one_text_with_both_changes() {
    let mut fleet = apart(STEPS, |fleet| {
        fleet.paste(SHIP, 0..STEPS.len(), &STEPS.replace("700", "750"));
        fleet.paste(SHORE, 0..STEPS.len(), &STEPS.replace("three", "four"));
    });
    assert_eq!(fleet.text(READER), STEPS.replace("700", "750").replace("three", "four"));
}

#[test]
fn a_paste_on_an_older_version_keeps_what_has_been_added_since_and_types_over_no_delete() {
    let mut fleet = fleet(STEPS);
    let paste = |fleet: &mut Fleet, meanwhile: fn(&mut Fleet)| {
        let old = fleet.read(SHORE, Fleet::LOG).unwrap();
        meanwhile(fleet);
        fleet.paste_from(SHORE, &old, &old.text.replace("700", "750"))
    };
    assert_eq!(paste(&mut fleet, |fleet| fleet.delete(SHORE, "Never ")), Err(Rejection::BaseTooOld));
    assert_eq!(paste(&mut fleet, |fleet| fleet.insert_after(SHORE, "the ", "gear ")), Ok(()));
    assert_eq!(fleet.text(SHORE), "open valve three.\nCheck the gear oil.\nSet the idle to 750.\n");
}
