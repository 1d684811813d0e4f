//! An edit with an older base is held against what its author saw.

use super::{HOUR, READER, SECOND, SHIP, SHORE, assert_all_read, fleet, meet, shown};
use driftline_lab::fleet::Fleet;
use driftline_protocol::api::Rejection;
use std::ops::Range;

type Patch = (Range<usize>, &'static str);

/// A client of the ship reads `text`. Then a `colleague`'s patch arrives, and then the client sends its own.
fn crossed(text: &str, colleague: usize, theirs: Patch, ours: Patch) -> (Fleet, Result<(), Rejection>) {
    let mut fleet = fleet(text);
    fleet.run_for(HOUR);
    let base = fleet.read(SHIP, Fleet::LOG).unwrap();
    fleet.splice(colleague, theirs.0, theirs.1);
    fleet.run_for(20 * SECOND);
    let answer = fleet.patch_from(SHIP, &base, ours.0, ours.1);
    meet(&mut fleet);
    (fleet, answer)
}

#[test]
fn two_changes_to_one_sentence_are_a_conflict_in_which_each_can_be_chosen() {
    const TEXT: &str = "Start\nSet 45 psi. Valve 3 stays open.\nEnd\n";
    let cases: [(Patch, Patch, [&str; 3]); 5] = [
        ((11..12, "8"), (10..11, "5"), ["58", "48", "55"]),
        ((12..12, "0"), (6..38, "Set 55 psi. Valve 3 stays open.\n"), ["550", "450", "55"]),
        ((10..10, "1"), (12..12, "0"), ["1450", "145", "450"]),
        ((10..11, ""), (12..12, ".5"), ["5.5", "45.5", "5"]),
        ((26..31, "is never"), (32..36, "shut"), ["is never shut.", "is never open.", "stays shut."]),
    ];
    for (colleague, (theirs, ours, due)) in
        [SHORE, SHIP].into_iter().flat_map(|it| cases.clone().map(|case| (it, case)))
    {
        let (mut fleet, answer) = crossed(TEXT, colleague, theirs, ours);
        assert_eq!((answer, shown(&mut fleet, READER)), (Ok(()), vec![due.map(String::from).to_vec()]));
        let conflict = fleet.conflicts(READER).unwrap().remove(0);
        assert_eq!(conflict.choices, Vec::from_iter(conflict.sides.iter().map(|side| Some(side.text.clone()))));
    }
}

#[test]
fn changes_to_other_sentences_and_lines_raise_nothing() {
    const TEXT: &str = "Start\nSet 45 psi. Wait.\nEnd";
    let cases: [(Patch, Patch, &str); 5] = [
        ((10..12, "48"), (18..22, "Go"), "Start\nSet 48 psi. Go.\nEnd"),
        ((0..6, ""), (6..9, "Keep"), "Keep 45 psi. Wait.\nEnd"),
        ((6..6, "One\n"), (6..6, "Two\n"), "Start\nTwo\nOne\nSet 45 psi. Wait.\nEnd"),
        ((27..27, "\nLater"), (27..27, "."), "Start\nSet 45 psi. Wait.\nEnd.\nLater"),
        ((6..24, ""), (0..24, ""), "End"),
    ];
    for (theirs, ours, due) in cases {
        let (mut fleet, answer) = crossed(TEXT, SHORE, theirs, ours);
        assert_eq!(answer, Ok(()));
        assert_all_read(&mut fleet, due);
    }
}

#[test]
fn a_replacement_of_a_line_that_has_been_deleted_is_refused() {
    let (mut fleet, answer) = crossed("Go\nSet 700 rpm\nEnd\n", SHORE, (3..15, ""), (3..15, "Set 750 rpm\n"));
    assert_eq!(answer, Err(Rejection::BaseTooOld));
    assert_all_read(&mut fleet, "Go\nEnd\n");
}

#[test]
fn a_word_that_is_put_into_a_deleted_line_is_marked_or_refused() {
    let (mut fleet, _) = crossed("Go\nOpen it\nEnd\n", SHORE, (3..11, ""), (8..8, "all of "));
    assert_eq!(shown(&mut fleet, READER), [["all of End", "End", "Open all of it\nEnd"]]);
    let long = "Open it\n".repeat(500);
    assert_eq!(crossed(&long, SHORE, (0..3000, ""), (5..5, "all of ")).1, Err(Rejection::BaseTooOld));
}

#[test]
fn live_typing_in_one_word_raises_nothing_unless_it_is_a_number() {
    for (text, due) in [("ab\n", 0), ("45\n", 1)] {
        let mut fleet = fleet(text);
        fleet.run_for(HOUR);
        let base = fleet.read(SHIP, Fleet::LOG).unwrap();
        fleet.splice(SHIP, 0..0, "x");
        fleet.patch_from(SHIP, &base, 2..2, "y").unwrap();
        meet(&mut fleet);
        assert_eq!(shown(&mut fleet, READER).len(), due);
    }
}

#[test]
fn a_client_whose_base_is_old_is_no_live_typist_though_someone_is_typing() {
    let mut fleet = fleet("Open it.\nVent it.\nEnd\n");
    fleet.toggle_watch(SHIP, Fleet::LOG, true);
    fleet.run_for(HOUR);
    let base = fleet.read(SHIP, Fleet::LOG).unwrap();
    fleet.splice(SHORE, 0..9, "");
    fleet.run_for(20 * SECOND);
    fleet.splice(SHIP, 12..12, "s");
    fleet.patch_from(SHIP, &base, 0..0, "Never ").unwrap();
    meet(&mut fleet);
    assert_eq!(shown(&mut fleet, READER).len(), 1);
}

#[test]
fn a_typist_who_is_ahead_of_a_slow_peer_has_no_conflict_with_their_own_keys() {
    let mut fleet = fleet("Wind .\n");
    fleet.toggle_watch(SHIP, Fleet::LOG, true);
    fleet.run_for(HOUR);
    let base = fleet.read(SHIP, Fleet::LOG).unwrap();
    for key in "45 knots and rising".matches(|_| true) {
        fleet.patch_from(SHIP, &base, 5..5, key).unwrap();
        fleet.run_for(SECOND);
    }
    meet(&mut fleet);
    assert_eq!(shown(&mut fleet, READER).len(), 0);
}

#[test]
fn a_key_with_an_old_base_is_held_against_a_colleagues_change_whoever_has_just_typed() {
    for (colleague, is_its_own) in [(SHORE, false), (SHORE, true), (SHIP, false), (SHIP, true)] {
        let mut fleet = fleet("Set 45 psi.\nEnd\n");
        fleet.toggle_watch(SHIP, Fleet::LOG, true);
        fleet.run_for(HOUR);
        let base = fleet.read(SHIP, Fleet::LOG).unwrap();
        fleet.splice(colleague, 5..6, "8");
        fleet.run_for(20 * SECOND);
        let others = if is_its_own { base.clone() } else { fleet.read(SHIP, Fleet::LOG).unwrap() };
        fleet.patch_from(SHIP, &others, 15..15, "s").unwrap();
        fleet.patch_from(SHIP, &base, 4..4, "1").unwrap();
        meet(&mut fleet);
        assert_eq!(shown(&mut fleet, READER), [["148", "145", "48"]], "{colleague}, {is_its_own}");
    }
}

#[test]
fn a_second_key_with_an_old_base_is_no_live_typing_beside_an_old_change() {
    let cases: [(&str, Patch, Patch); 3] = [
        ("Set valve now.\nEnd\n", (9..9, "s"), (9..9, "d")),
        ("Set valve now.\nEnd\n", (4..5, ""), (8..9, "")),
        ("Set 45 psi.\nEnd\n", (4..5, ""), (5..6, "")),
    ];
    for (colleague, (text, theirs, ours)) in [SHORE, SHIP].into_iter().flat_map(|by| cases.clone().map(|it| (by, it))) {
        let mut fleet = fleet(text);
        fleet.toggle_watch(SHIP, Fleet::LOG, true);
        fleet.run_for(HOUR);
        let (base, end) = (fleet.read(SHIP, Fleet::LOG).unwrap(), text.len() - 1);
        match colleague {
            SHIP => fleet.patch_from(SHIP, &base, theirs.0, theirs.1).unwrap(),
            _ => fleet.splice(colleague, theirs.0, theirs.1),
        }
        fleet.run_for(20 * SECOND);
        fleet.patch_from(SHIP, &base, end..end, "s").unwrap();
        fleet.patch_from(SHIP, &base, ours.0, ours.1).unwrap();
        meet(&mut fleet);
        assert_eq!(shown(&mut fleet, READER).len(), 1, "{colleague}: {}", fleet.text(READER));
    }
}

#[test]
fn an_old_change_elsewhere_does_not_make_live_typing_a_conflict() {
    let mut fleet = fleet("Set valve now.\nEnd\n");
    fleet.toggle_watch(SHIP, Fleet::LOG, true);
    fleet.run_for(HOUR);
    let base = fleet.read(SHIP, Fleet::LOG).unwrap();
    fleet.splice(SHORE, 18..18, "s");
    fleet.run_for(20 * SECOND);
    fleet.patch_from(SHIP, &base, 0..0, "x").unwrap();
    fleet.splice(SHIP, 10..10, "s");
    fleet.patch_from(SHIP, &base, 9..9, "d").unwrap();
    meet(&mut fleet);
    assert_eq!(shown(&mut fleet, READER).len(), 0);
}

#[test]
fn a_typist_who_is_far_ahead_of_a_stalling_peer_publishes_no_seal_for_each_key() {
    let seal_bytes = |theirs: Option<usize>, stall: u32, keys: usize| {
        let mut fleet = fleet("one two three  six\n");
        fleet.toggle_watch(SHIP, Fleet::LOG, true);
        fleet.run_for(HOUR);
        let base = fleet.read(SHIP, Fleet::LOG).unwrap();
        theirs.into_iter().for_each(|at| fleet.splice(SHORE, at..at, "s"));
        fleet.run_for(20 * SECOND);
        fleet.patch_from(SHIP, &base, 14..14, "a").unwrap();
        fleet.run_for(stall * SECOND);
        fleet.patch_from(SHIP, &base, 14..14, "b").unwrap();
        fleet.run_for(SECOND / 100);
        fleet.patch_from(SHIP, &base, 14..14, " ").unwrap();
        let before = fleet.counts().get("bytes of seals").copied();
        for _ in 0..keys {
            fleet.run_for(SECOND / 100);
            fleet.patch_from(SHIP, &base, 14..14, "c").unwrap();
        }
        fleet.counts().get("bytes of seals").copied().unwrap_or(0) - before.unwrap_or(0)
    };
    for (theirs, stall) in [(Some(3), 1), (None, 20)] {
        let bytes = seal_bytes(theirs, stall, 30);
        assert!(bytes < 300, "{theirs:?}, {stall}: {bytes}");
    }
}
