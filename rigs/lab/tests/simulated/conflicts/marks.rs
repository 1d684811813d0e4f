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

/// Like [`shown`], on every peer that is awake.
#[track_caller]
fn assert_all_show(fleet: &mut Fleet, conflicts: &[[&str; 3]]) {
    for peer in Vec::from_iter(fleet.peers().filter(|&peer| fleet.is_awake(peer))) {
        assert_eq!(shown(fleet, peer), conflicts);
    }
}

#[test]
fn a_restore_brings_a_mark_back_at_once_though_whoever_wiped_it_is_shut_down() {
    let mut fleet = corrected_apart(|_| {});
    fleet.delete(SHORE, "Set 58 psi.\n");
    meet(&mut fleet);
    assert_all_read(&mut fleet, "");
    fleet.stop(SHORE);
    fleet.isolate(&[MATE]);
    fleet.restore_text(MATE, 0..0, "Set 58 psi.\n");
    assert_eq!(shown(&mut fleet, MATE), [["58", "48", "55"]]);
    meet(&mut fleet);
    assert_all_show(&mut fleet, &[["58", "48", "55"]]);
}

#[test]
fn so_does_one_that_takes_back_a_settlement_but_a_new_entry_with_those_words_does_not() {
    let mut fleet = corrected_apart(|_| {});
    let conflict = fleet.conflicts(SHORE).unwrap().remove(0);
    fleet.settle_conflict(SHORE, &conflict, Some("55")).unwrap();
    meet(&mut fleet);
    fleet.append(READER, "Set 58 psi.\n");
    assert_all_show(&mut fleet, &[]);
    fleet.restore_text(READER, 5..6, "8");
    meet(&mut fleet);
    assert_all_show(&mut fleet, &[["58", "48", "55"]]);
}

#[test]
fn a_sentence_that_is_moved_out_of_a_long_paragraph_keeps_its_mark() {
    let filler = "Then wait. ".repeat(60);
    let mut fleet = apart(&format!("{filler}Set 45 psi. {filler}\nEnd. Go in.\n"), |fleet| {
        fleet.splice(SHIP, filler.len() + 4..filler.len() + 5, "5");
        fleet.splice(SHORE, filler.len() + 5..filler.len() + 6, "8");
    });
    fleet.delete(READER, "Set 58 psi. ");
    fleet.insert_after(READER, "End. ", "Set 58 psi. ");
    meet(&mut fleet);
    assert_all_show(&mut fleet, &[["58", "48", "55"]]);
}

#[test]
fn after_a_month_a_mark_comes_back_without_its_wordings() {
    let mut fleet = corrected_apart(|_| {});
    fleet.delete(SHORE, "Set 58 psi.\n");
    meet(&mut fleet);
    fleet.peers().for_each(|peer| fleet.stop(peer));
    fleet.run_for(31 * 24 * HOUR);
    fleet.peers().for_each(|peer| fleet.start(peer));
    meet(&mut fleet);
    fleet.restore_text(READER, 0..0, "Set 58 psi.\n");
    assert_eq!(shown(&mut fleet, READER), [["58"]]);
}

#[test]
fn a_correction_of_one_sides_word_leaves_the_conflict() {
    for is_typed in [false, true] {
        let mut fleet = apart("Close the red valve now.\n", |fleet| {
            fleet.splice(SHIP, 10..13, "blue");
            fleet.splice(SHORE, 10..19, "green tap");
        });
        let at = fleet.text(READER).find("blue").unwrap();
        match is_typed {
            true => [(4..4, "x"), (3..4, ""), (2..3, ""), (1..2, ""), (0..1, "")]
                .into_iter()
                .for_each(|(old, key)| fleet.splice(READER, at + old.start..at + old.end, key)),
            false => fleet.splice(READER, at..at + 4, "dark"),
        }
        meet(&mut fleet);
        let shown = shown(&mut fleet, SHIP).concat().concat();
        assert!((is_typed || shown.contains("blue valve")) && shown.contains("green tap"), "{is_typed}: {shown:?}");
    }
}

#[test]
fn keys_at_the_end_of_a_fresh_paste_do_not_widen_a_conflict_within_it() {
    const PLAN: &str = "# Today\n\n- Set 45 psi.\n- Read the gauge.\n- Launch the glider.\n- Radio check.\n";
    for start in [0, PLAN.len()] {
        let mut fleet = fleet("");
        fleet.splice(SHORE, 0..0, PLAN);
        (start..).zip(["e", "r", "."]).for_each(|(at, key)| fleet.splice(SHORE, at..at, key));
        fleet.run_for(3 * SECOND);
        fleet.isolate(&[SHIP, MATE]);
        let at = fleet.text(SHIP).find("45").unwrap();
        fleet.insert_after(SHIP, "glider.\n", "- Flat.\n");
        fleet.splice(SHIP, at..at + 1, "5");
        fleet.delete(SHORE, "- Launch the glider.\n");
        fleet.splice(SHORE, at + 1..at + 2, "8");
        fleet.run_for(60 * SECOND);
        fleet.agree(SHORE, Order::Remove(vec![SHIP, MATE]));
        fleet.run_for(120 * SECOND);
        meet(&mut fleet);
        assert_all_show(&mut fleet, &[["58", "48", "55"]]);
    }
}
