//! Text that was typed just before an outage is corrected like any other.

use super::{HOUR, READER, SECOND, SHIP, SHORE, assert_all_read, fleet, meet, shown};
use driftline_lab::fleet::Fleet;
use driftline_lab::fuzz;

const TEXT: &str = "Set the fuel pressure to 45 psi.\nPreheat for 20 minutes.\nTank B holds 9 drums.\n";

/// For each typist, speed of typing and length of the outage. The `changes` replace words, on the shore and on the ship.
fn after_typing(changes: [&[(&str, &str)]; 2], judge: impl Fn(&mut Fleet)) {
    for (typist, keys, outage) in [(SHORE, 1, 25), (SHORE, 5, 110), (SHIP, 1, 110), (SHIP, 5, 25)] {
        let mut fleet = fleet("");
        fleet.run_for(HOUR);
        for at in (0..TEXT.len()).step_by(keys) {
            fleet.splice(typist, at..at, &TEXT[at..TEXT.len().min(at + keys)]);
            fleet.run_for(SECOND / 10);
        }
        fleet.run_for(3 * SECOND);
        fleet.isolate(&[SHIP]);
        for (peer, changes) in std::iter::zip([SHORE, SHIP], changes) {
            for (old, new) in changes {
                let at = fleet.text(peer).find(old).unwrap();
                fleet.splice(peer, at..at + old.len(), new);
            }
        }
        fleet.run_for(outage * SECOND);
        meet(&mut fleet);
        judge(&mut fleet);
    }
}

#[test]
fn two_corrections_of_what_was_just_typed_have_their_true_sides() {
    after_typing([&[("45", "48"), ("20", "30")], &[("45", "55"), ("20", "15")]], |fleet| {
        let sides = Vec::from_iter(shown(fleet, READER).into_iter().map(|it| it[1..].to_vec()));
        assert_eq!(sides, [["48", "55"], ["15", "30"]]);
        for conflict in fleet.conflicts(READER).unwrap() {
            assert_eq!(conflict.choices, Vec::from_iter(conflict.sides.into_iter().map(|side| Some(side.text))));
        }
    });
}

#[test]
fn corrections_of_different_lines_that_were_just_typed_raise_nothing() {
    after_typing([&[("9", "7")], &[("45", "55")]], |fleet| {
        assert_all_read(fleet, &TEXT.replace('9', "7").replace("45", "55"));
    });
}

/// One author types a line anew and deletes its first word, and the other wipes the next line and undoes that.
#[test]
fn a_choice_does_not_drop_both_versions_of_a_line() {
    let tally = fuzz::run_crossings(778_000_580, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
#[should_panic(expected = "it is needless")]
fn known_issue_an_author_who_is_cut_off_at_its_last_key_disputes_all_that_it_has_just_typed() {
    let mut fleet = fleet("");
    fleet.run_for(HOUR);
    for at in 0..TEXT.len() {
        fleet.run_for(SECOND / 10);
        fleet.splice(SHIP, at..at, &TEXT[at..=at]);
    }
    fleet.isolate(&[SHIP]);
    fleet.splice(SHORE, 25..27, "48");
    fleet.run_for(HOUR);
    meet(&mut fleet);
    assert!(shown(&mut fleet, READER).is_empty(), "it is needless");
}
