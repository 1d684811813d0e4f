//! Text that was typed just before an outage is corrected like any other.

use super::{HOUR, MATE, READER, SECOND, SHIP, SHORE, assert_all_read, fleet, meet, shown};
use driftline_lab::fleet::{Crash, Fleet};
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

/// The link goes at the `typist`'s last key, which does not arrive.
fn cut_at_the_last_key(typist: usize) -> Fleet {
    let mut fleet = fleet("");
    fleet.run_for(HOUR);
    for at in 0..TEXT.len() {
        fleet.run_for(SECOND / 10);
        fleet.splice(typist, at..at, &TEXT[at..=at]);
    }
    fleet.isolate(&[SHIP, MATE]);
    fleet
}

#[test]
fn an_author_who_is_cut_off_or_shut_down_at_its_last_key_disputes_no_correction_of_what_had_arrived() {
    for (typist, is_shut) in [(SHIP, false), (MATE, false), (MATE, true)] {
        let mut fleet = cut_at_the_last_key(typist);
        if is_shut {
            fleet.crash(typist, Crash::PowerLoss);
        }
        fleet.splice(SHORE, 25..27, "48");
        fleet.splice(READER, 45..47, "30");
        fleet.run_for(HOUR);
        fleet.start(typist);
        meet(&mut fleet);
        assert_all_read(&mut fleet, &TEXT.replace("45", "48").replace("20", "30"));
    }
}

#[test]
fn its_own_corrections_have_their_true_sides_however_late_they_come() {
    for (typist, seconds) in [(SHIP, 0), (MATE, 10), (MATE, 600)] {
        let mut fleet = cut_at_the_last_key(typist);
        fleet.run_for(seconds * SECOND);
        fleet.splice(SHORE, 25..27, "48");
        fleet.splice(typist, 25..27, "55");
        fleet.run_for(HOUR);
        meet(&mut fleet);
        let sides = Vec::from_iter(shown(&mut fleet, READER).into_iter().map(|it| it[1..].to_vec()));
        assert_eq!(sides, [["48", "55"]], "{typist}, {seconds}");
    }
}

#[test]
fn a_line_that_it_deletes_and_a_colleague_types_anew_is_marked() {
    for (typist, seconds) in [(SHIP, 0), (MATE, 10), (MATE, 600)] {
        let mut fleet = cut_at_the_last_key(typist);
        fleet.run_for(seconds * SECOND);
        fleet.splice(SHORE, 0..33, "Set the fuel pressure to 48 psi.\n");
        fleet.splice(typist, 0..33, "Set the fuel pressure to 55 psi.\n");
        fleet.run_for(HOUR);
        meet(&mut fleet);
        let marked = String::from_iter(shown(&mut fleet, READER).into_iter().map(|it| it[0].clone()));
        assert!(marked.contains("48") && marked.contains("55"), "{typist}, {seconds}: {marked}");
    }
}

#[test]
fn the_half_word_at_which_the_link_died_stays_marked_if_a_colleague_changes_it() {
    for is_shut in [false, true] {
        let mut fleet = fleet("");
        fleet.run_for(HOUR);
        for at in 0..TEXT.len() {
            if at == 26 {
                fleet.run_to_the_moment(|fleet| fleet.text(SHORE).ends_with('4'));
                fleet.isolate(&[SHIP, MATE]);
            }
            fleet.splice(MATE, at..at, &TEXT[at..=at]);
            fleet.run_for(SECOND / 10);
        }
        fleet.splice(SHORE, 25..26, "9");
        fleet.splice(SHORE, 0..3, "Keep");
        fleet.run_for(HOUR);
        if is_shut {
            fleet.stop(SHORE);
        }
        meet(&mut fleet);
        fleet.run_for(HOUR);
        assert!(shown(&mut fleet, READER).iter().any(|it| it[0].contains('9')), "{}", fleet.text(READER));
    }
}

#[test]
fn the_side_of_a_typist_who_has_turned_back_does_not_have_a_rivals_correction() {
    let tally = fuzz::run_crossings(4_500_001_323, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn to_choose_the_delete_of_a_new_line_leaves_no_word_that_was_typed_into_it() {
    let tally = fuzz::run_crossings(4_500_001_179, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn a_guard_does_not_answer_for_the_correction_inside_it() {
    let tally = fuzz::run_crossings(4_500_001_310, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn a_guard_goes_after_a_restore_inside_it() {
    let tally = fuzz::run_crossings(910_164, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
#[should_panic(expected = "whole side")]
fn known_issue_a_guard_stays_after_a_correction_right_below_lines_that_its_author_added_later() {
    let tally = fuzz::run_crossings(910_288, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
#[should_panic(expected = "all three fail")]
fn known_issue_three_fresh_seeds_leave_a_needless_conflict() {
    let all =
        [fuzz::run_crossings(990_038, false), fuzz::run_logs(9_600_000_029, false), fuzz::run_fences(990_025, false)];
    let reasons = ["a conflict is needless", "entries conflict", "it is not settled"];
    let fail_so = all.iter().zip(reasons).all(|(tally, reason)| tally.to_string().contains(reason));
    assert!(!fail_so, "all three fail");
}
