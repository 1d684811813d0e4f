//! A side has all that its author had, and settling deletes nothing that every choice has.

use super::crossings::apart;
use super::*;

#[test]
fn a_side_has_what_its_author_went_on_to_do_beside_the_passage() {
    const BASE: &str = "Mast up\nBoat out\n";
    for [busy, other] in [[SHIP, SHORE], [SHORE, SHIP]] {
        for (first, then, rival) in [
            ((8..17, "Boat in\n"), (16..16, "Hut shut\n"), (8..17, "Boat lost\n")),
            ((8..17, "Boat in\n"), (5..7, "down"), (8..12, "Sled")),
            ((8..17, "Boat in\n"), (4..7, ""), (8..12, "Sled")),
        ] {
            let mut had = Vec::new();
            let mut fleet = apart(BASE, |fleet| {
                for (peer, (old, new)) in [(busy, first), (busy, then), (other, rival)] {
                    fleet.run_for(HOUR / 10);
                    fleet.splice(peer, old, new);
                }
                had.extend([busy, other].map(|peer| fleet.text(peer)));
            });
            let (text, conflict) = (fleet.text(READER), fleet.conflicts(READER).unwrap().remove(0));
            let mut whole = conflict.sides.iter().filter(|side| !side.is_partial).peekable();
            assert!(whole.peek().is_some(), "{conflict:?}");
            for side in whole {
                let mut settled = text.clone();
                settled.replace_range(conflict.position..conflict.position + conflict.text.len(), &side.text);
                let keeps = |had: &String| had.split_whitespace().all(|it| settled.contains(it) || !text.contains(it));
                assert!(had.iter().any(|had| had.contains(&side.text) && keeps(had)), "{had:?}: {conflict:?}");
            }
        }
    }
}

#[test]
fn two_who_each_choose_another_copy_of_a_paragraph_leave_both() {
    let paragraph = |psi: u32| format!("Set {psi} psi.{}\n", " Then wait.".repeat(50));
    let mut fleet = apart(&format!("Pump\n{}End\n", paragraph(45)), |fleet| {
        for (peer, psi) in [(SHIP, 55), (SHORE, 48)] {
            fleet.splice(peer, 5..5 + paragraph(45).len(), &paragraph(psi));
        }
    });
    let conflict = fleet.conflicts(READER).unwrap().remove(0);
    fleet.isolate(&[SHIP, MATE]);
    for (peer, side) in [SHIP, SHORE].into_iter().zip(&conflict.sides) {
        fleet.settle_conflict(peer, &conflict, Some(&side.text)).unwrap();
    }
    meet(&mut fleet);
    let text = fleet.text(READER);
    assert!([55, 48].into_iter().all(|psi| text.contains(&paragraph(psi))), "{text:?}");
    assert_eq!(shown(&mut fleet, READER).len(), 1);
}

#[test]
#[should_panic(expected = "it is unmarked")]
fn known_issue_a_delete_is_undone_unmarked_if_its_author_has_also_replaced_the_next_line() {
    let mut fleet = apart("Mast up\nBoat out\nHut shut\n", |fleet| {
        fleet.splice(SHIP, 0..8, "Mast down\n");
        (0..8).for_each(|_| fleet.splice(SHORE, 0..1, ""));
        fleet.splice(SHORE, 0..9, "Boat in\n");
    });
    assert!(!shown(&mut fleet, READER).is_empty(), "it is unmarked");
}

#[test]
#[should_panic(expected = "a whole side lacks a word")]
fn known_issue_a_side_can_lack_words_after_several_changes_by_both() {
    let tally = fuzz::run_crossings(594498436, false);
    assert!(tally.failures.is_empty(), "{tally}");
}
