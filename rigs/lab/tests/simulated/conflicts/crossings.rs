//! Imports, restores, settlements and entries that cross other changes.

use super::*;
use driftline_lab::fleet::Plan;
use driftline_protocol::api::Request;
use driftline_text::Splice;
use std::collections::BTreeSet;

const MANUAL: &str = "Pump\n1. Set 45 psi.\n2. Open the bypass.\n3. Press start.\n";

fn long_manual() -> String {
    (1..100).map(|step| format!("{step}. Turn valve {step} by hand.\n")).collect()
}

/// The ship is away for so long that any seal ashore has served.
pub fn apart(text: &str, meanwhile: impl FnOnce(&mut Fleet)) -> Fleet {
    let mut fleet = fleet(text);
    fleet.run_for(HOUR / 10);
    fleet.isolate(&[SHIP, MATE]);
    meanwhile(&mut fleet);
    fleet.run_for(HOUR / 2);
    fleet.create(READER, "other");
    fleet.run_for(HOUR / 2);
    meet(&mut fleet);
    fleet.run_for(60 * SECOND);
    fleet
}

fn wipe_and_restore(fleet: &mut Fleet, peer: usize) {
    let text = fleet.text(peer);
    fleet.splice(peer, 0..text.len(), "");
    fleet.run_for(60 * SECOND);
    fleet.restore_text(peer, 0..0, &text);
}

#[test]
fn an_imported_note_is_a_conflict_if_the_shore_has_deleted_or_replaced_its_item() {
    for (old, new, conflicts) in [(5..10, "", 1), (5..9, "Crane", 1), (9..9, " two", 0), (0..4, "Flag", 0)] {
        let mut fleet = apart("Mast\nBoat\nHut\n", |fleet| {
            fleet.splice(SHORE, old, new);
            fleet.import_lines(SHIP, 10..10, "  DO NOT USE\n");
        });
        assert_eq!(shown(&mut fleet, READER).len(), conflicts, "{new:?}");
    }
}

#[test]
fn an_import_is_never_live_typing() {
    for (old, new, outage) in [(15..16, "4", 0), (14..17, "", 0), (14..17, "", 40)] {
        let mut fleet = fleet("Ice\nDepths: 10 30\n12 drums left\n");
        fleet.run_for(HOUR);
        if outage > 0 {
            fleet.isolate(&[SHIP, MATE]);
        }
        fleet.splice(SHORE, old, new);
        fleet.import_lines(SHIP, 4..18, "Depths: 11 30\n");
        fleet.run_for(outage * SECOND);
        meet(&mut fleet);
        assert_eq!(shown(&mut fleet, READER).len(), 1, "{new:?}, {outage}");
    }
}

#[test]
fn an_import_or_a_restore_that_has_just_seen_an_edit_is_no_rival_of_it() {
    for is_import in [false, true] {
        let mut fleet = fleet("Valve\nDo not open it\nEnd\n");
        fleet.run_for(HOUR);
        fleet.delete(SHORE, "not ");
        fleet.run_to_the_moment(|fleet| !fleet.text(SHIP).contains("not"));
        let edit = if is_import { Fleet::import_lines } else { Fleet::restore_text };
        edit(&mut fleet, SHIP, 6..17, "Do not open it.\n");
        meet(&mut fleet);
        assert_all_read(&mut fleet, "Valve\nDo not open it.\nEnd\n");
    }
}

#[test]
fn two_replacements_of_one_word_are_a_conflict_though_the_link_seems_up() {
    let mut fleet = fleet("Set 40 psi.\n");
    fleet.run_for(HOUR);
    fleet.splice(SHORE, 4..6, "55");
    fleet.splice(SHIP, 4..6, "45");
    meet(&mut fleet);
    assert_eq!(shown(&mut fleet, READER)[0][1..], ["45", "55"]);
}

#[test]
fn a_side_that_knows_only_its_own_line_of_a_restored_manual_is_partial() {
    let mut fleet = apart(&long_manual(), |fleet| {
        fleet.insert_after(SHIP, "valve 50", "0");
        wipe_and_restore(fleet, SHORE);
    });
    let sides = fleet.conflicts(READER).unwrap().remove(0).sides;
    assert!(sides.iter().any(|side| side.text.contains("valve 500")), "{sides:?}");
    assert!(sides.iter().all(|side| side.is_partial != (side.text == long_manual())), "{sides:?}");
}

#[test]
fn a_restore_deletes_no_typing_that_reads_like_its_own() {
    let mut fleet = apart("Open to 10 psi.\n", |fleet| {
        fleet.insert_after(SHIP, "10", "0");
        fleet.delete(SHORE, "0");
        fleet.restore_text(SHORE, 9..9, "0");
    });
    assert_eq!(fleet.text(READER), "Open to 100 psi.\n");
}

#[test]
fn choices_of_which_one_begins_the_other_or_keeps_the_passage_are_a_conflict() {
    for choices in [["5", "55"], ["50", "500"], ["48", "58"]] {
        for [one, other] in [[READER, MATE], [MATE, READER]] {
            let mut fleet = settled_apart(&[(one, choices[0]), (other, choices[1])]);
            assert_eq!(shown(&mut fleet, SHORE)[0][1..], choices);
        }
    }
}

#[test]
fn two_restores_of_a_long_text_leave_one_copy_however_long_the_absence() {
    let mut fleet = apart("x", |fleet| {
        [SHORE, SHIP].into_iter().for_each(|peer| fleet.restore_text(peer, 0..1, &long_manual()));
    });
    assert_all_read(&mut fleet, &long_manual());
}

#[test]
fn a_line_that_is_added_to_one_of_two_restores_does_not_hide_the_second() {
    for writer in [SHIP, SHORE] {
        let mut fleet = apart("x", |fleet| {
            [SHORE, SHIP].into_iter().for_each(|peer| fleet.restore_text(peer, 0..1, MANUAL));
            fleet.append(writer, "4. Log the hours.\n");
        });
        assert!(fleet.text(READER) == format!("{MANUAL}4. Log the hours.\n") || shown(&mut fleet, READER).len() == 1);
    }
}

#[test]
fn two_restores_of_many_words_leave_one_copy_of_each() {
    let mut fleet = apart(&"3 bar\n".repeat(300), |fleet| {
        for peer in [SHORE, SHIP] {
            let splice = |position, deleted, text: &str| Splice { position, deleted, inserted: text.into() };
            let patches = (0..300).rev().flat_map(|row| [splice(6 * row + 2, 3, "psi"), splice(6 * row, 1, "45")]);
            let now = fleet.read(peer, Fleet::LOG).unwrap();
            assert!(fleet.restore_version(peer, &now, patches.collect()));
        }
    });
    fleet.run_for(HOUR / 10);
    assert_all_read(&mut fleet, &"45 psi\n".repeat(300));
}

#[test]
fn undoing_a_wipe_does_not_undo_anothers_delete_in_silence() {
    for [deleter, restorer] in [[SHIP, SHORE], [SHORE, SHIP]] {
        let mut fleet = apart(MANUAL, |fleet| {
            fleet.delete(deleter, "2. Open the bypass.\n");
            wipe_and_restore(fleet, restorer);
        });
        assert!(shown(&mut fleet, READER).iter().any(|it| it[0].contains("bypass")), "{deleter}");
    }
}

#[test]
fn nor_a_delete_beside_lines_that_its_author_had_just_added() {
    const OLD: &str = "Never open the bypass.\nStart the pump.\n";
    for [deleter, restorer] in [[SHIP, SHORE], [SHORE, SHIP]] {
        let mut fleet = apart(OLD, |fleet| {
            fleet.splice(deleter, 0..0, "Put gloves on.\nFetch a torch.\n");
            fleet.run_for(200 * SECOND);
            fleet.delete(deleter, "Never ");
            fleet.splice(restorer, 0..OLD.len(), &OLD.replace("Start", "Prime"));
        });
        assert!(shown(&mut fleet, READER).iter().any(|it| it[0].contains("Never")), "{deleter}");
    }
}

#[test]
fn a_conflict_that_is_kept_does_not_come_back() {
    let mut fleet = apart(MANUAL, |fleet| {
        fleet.splice(SHIP, 20..39, "Shut every valve.");
        fleet.delete(SHORE, "2. Open ");
    });
    let (conflict, text) = (fleet.conflicts(READER).unwrap().remove(0), fleet.text(READER));
    fleet.settle_conflict(READER, &conflict, None).unwrap();
    meet(&mut fleet);
    assert_all_read(&mut fleet, &text);
}

#[test]
fn a_key_that_is_left_over_behind_a_last_section_that_was_pasted_anew_is_a_conflict() {
    let mut fleet = apart(MANUAL, |fleet| {
        fleet.splice(SHIP, 5..MANUAL.len(), &MANUAL[5..].replace("the ", ""));
        fleet.splice(SHORE, 13..14, "8");
    });
    assert!(shown(&mut fleet, READER)[0][0].ends_with('8'));
}

#[test]
fn changes_within_one_sentence_are_a_conflict_and_in_two_are_none() {
    for (text, conflicts) in [("Open the red valve at 4\n", 1), ("Open the red tap. Wait 4\n", 0)] {
        let mut fleet = apart(text, |fleet| {
            fleet.splice(SHIP, 0..4, "Shut");
            fleet.splice(SHORE, text.len() - 2..text.len() - 1, "3");
        });
        assert_eq!(shown(&mut fleet, READER).len(), conflicts, "{text}");
    }
}

#[test]
fn a_line_that_lands_under_anothers_new_heading_is_a_conflict() {
    let mut taken_in = 0;
    for (adder, other, ahead) in [(SHIP, SHORE, SHIP), (SHIP, SHORE, SHORE), (SHORE, SHIP, SHIP), (SHORE, SHIP, SHORE)]
    {
        let mut fleet = apart("Log\n\n## Ana\n\nIce is safe.\n", |fleet| {
            fleet.splice(ahead, 0..0, "The day's ");
            put_at_the_end(fleet, adder, "Not to the east.\n");
            put_at_the_end(fleet, other, "\n## Bo\n\nAnchorage is clear.\n");
        });
        let is_taken_in = usize::from(fleet.text(READER).ends_with("east.\n"));
        assert_eq!(shown(&mut fleet, READER).len(), is_taken_in);
        taken_in += is_taken_in;
    }
    assert_eq!(taken_in, 2);
}

#[test]
fn an_entry_may_come_between_two_that_were_typed_as_the_link_dropped() {
    for [one, other] in [[SHIP, SHORE], [SHORE, SHIP]] {
        let mut fleet = fleet("Log");
        let types = |fleet: &mut Fleet, peer, words: &str| {
            fleet.append(peer, "\n\n## Noon\n\n");
            words.split_inclusive(|_| true).for_each(|key| fleet.append(peer, key));
        };
        fleet.run_for(HOUR);
        types(&mut fleet, one, "Earlier.");
        fleet.run_to_the_moment(|fleet| fleet.text(other).ends_with("Earlier."));
        fleet.isolate(&[one]);
        types(&mut fleet, one, "Later.");
        fleet.splice(other, 0..0, "The ");
        types(&mut fleet, other, "Between.");
        fleet.run_for(HOUR);
        meet(&mut fleet);
        assert_all_read(&mut fleet, &["The Log", "Earlier.", "Between.", "Later."].join("\n\n## Noon\n\n"));
    }
}

#[test]
fn the_id_of_a_conflict_changes_with_its_sides_and_the_old_one_still_settles_it() {
    let mut fleet = corrected_apart(|fleet| {
        fleet.run_for(HOUR);
        fleet.pause(SHORE);
    });
    let listed = fleet.conflicts(READER).unwrap().remove(0);
    fleet.start(SHORE);
    meet(&mut fleet);
    assert_ne!(fleet.conflicts(READER).unwrap()[0].id, listed.id);
    assert_eq!(fleet.settle_conflict(READER, &listed, Some("55")), Ok(()));
}

#[test]
fn text_that_was_typed_anew_is_disputed_though_cleanup_has_taken_the_markers() {
    for seed in [7003809, 7005421, 7007503] {
        let tally = fuzz::run(seed..seed + 1, fuzz::run_crossings, &AtomicU64::new(0));
        assert!(tally.failures.is_empty(), "{tally}");
    }
}

#[test]
fn an_undo_after_a_wipe_does_not_bring_anothers_delete_back_in_silence() {
    for [undoer, deleter] in [[SHIP, SHORE], [SHORE, SHIP]] {
        let mut fleet = apart(MANUAL, |fleet| {
            fleet.delete(deleter, "the ");
            fleet.splice(undoer, 0..MANUAL.len(), "");
            fleet.run_for(HOUR / 10);
            fleet.undo_to(undoer, 0..0, MANUAL);
        });
        assert_eq!(shown(&mut fleet, READER).len(), 1);
    }
}

#[test]
fn two_late_undos_of_a_last_line_are_not_two_entries() {
    let mut fleet = apart(MANUAL, |fleet| {
        for peer in [SHIP, SHORE] {
            fleet.vouch_for_lines(peer, MANUAL.len()..MANUAL.len(), "4. Wait.\n", true);
        }
    });
    assert_eq!(shown(&mut fleet, READER).len(), 1);
}

#[test]
fn a_section_that_both_add_is_a_conflict_though_each_begins_it_at_another_line() {
    let mut fleet = apart("Pump:\n  check\nFan:\n  check\n", |fleet| {
        fleet.splice(SHIP, 6..6, "  check\nStove:\n");
        fleet.splice(SHORE, 14..14, "Stove:\n  check\n");
    });
    assert_eq!(shown(&mut fleet, READER).len(), 1);
}

#[test]
fn two_deletes_that_take_the_end_of_a_line_mark_that_line() {
    let mut fleet = apart("Carry rope, flares\nEnd\n", |fleet| {
        fleet.delete(SHIP, "rope, ");
        fleet.delete(SHORE, ", flares");
    });
    assert_eq!(shown(&mut fleet, READER), [[" ", " flares", " rope"]]);
}

#[test]
fn a_step_that_both_add_in_different_places_is_a_conflict_and_a_tick_is_none() {
    for (line, conflicts) in [("Bleed the air from the suction hose.\n", 1), ("  Done.\n", 0)] {
        let mut fleet = apart(MANUAL, |fleet| {
            fleet.splice(SHIP, 5..5, line);
            fleet.splice(SHORE, 40..40, line);
        });
        assert_eq!(shown(&mut fleet, READER), vec![[line, line, &format!("…{line}…")]; conflicts]);
    }
}

#[test]
fn neither_a_restart_nor_a_removal_nor_a_short_outage_hides_a_crossing() {
    for seed in [7002202, 8000138, 8000513, 8001710, 8003275, 8003722, 8004170, 8005723, 8007155, 8007275] {
        let tally = fuzz::run(seed..seed + 1, fuzz::run_crossings, &AtomicU64::new(0));
        assert!(tally.failures.is_empty(), "{tally}");
    }
}

#[test]
fn the_first_seeds_of_crossings_pass() {
    let tally = fuzz::run(0..300, fuzz::run_crossings, &AtomicU64::new(0));
    assert!(tally.failures.is_empty() && tally.counts["crossings: conflicts"].1 > 100, "{tally}");
    assert!(tally.counts["crossings: held back by a metered link"].1 > 0, "{tally}");
    // To withhold every choice would pass all the other rules.
    let share = |part: &str, all: &str| 100 * tally.counts[part].1 / tally.counts[all].1;
    assert!(share("crossings: conflicts with two whole sides", "crossings: conflicts") >= 35, "{tally}");
    assert!(share("settlements: those with a choice", "settlements: conflicts that were edited") >= 45, "{tally}");
}

#[test]
fn a_correction_in_contact_is_none_though_an_earlier_key_elsewhere_has_crossed_the_word() {
    let mut fleet = fleet("Wind: .\nIce: .\n");
    fleet.run_for(HOUR);
    fleet.splice(SHIP, 13..13, "thin");
    fleet.splice(SHORE, 6..6, "40");
    fleet.run_for(4 * SECOND);
    fleet.splice(SHIP, 5..6, "-");
    meet(&mut fleet);
    assert_all_read(&mut fleet, "Wind:-40.\nIce: thin.\n");
}

#[test]
fn a_last_line_that_one_deletes_and_the_other_rewords_is_a_conflict() {
    for [deleter, writer] in [[SHIP, SHORE], [SHORE, SHIP]] {
        let mut fleet = apart(MANUAL, |fleet| {
            fleet.splice(deleter, 40..MANUAL.len(), "");
            fleet.splice(writer, 40..MANUAL.len(), "3. Press stop.\n");
        });
        assert_eq!(shown(&mut fleet, READER), [["3. Press stop.\n", "", "3. Press stop.\n"]]);
    }
}

#[test]
fn changes_within_one_sentence_are_a_conflict_after_a_short_outage_too() {
    let mut fleet = fleet("Set it to 45 psi now.\n");
    fleet.run_for(HOUR);
    fleet.isolate(&[SHIP, MATE]);
    fleet.splice(SHIP, 10..11, "5");
    fleet.splice(SHORE, 13..16, "bar");
    fleet.run_for(30 * SECOND);
    meet(&mut fleet);
    assert_eq!(shown(&mut fleet, READER), [["55 bar", "45 bar", "55 psi"]]);
}

#[test]
fn lines_that_are_typed_upwards_and_interleave_are_a_conflict() {
    let mut fleet = apart("List\nEnd\n", |fleet| {
        for (number, peer) in (1..4).flat_map(|number| [(number, SHIP), (number, SHORE)]) {
            fleet.splice(peer, 5..5, &format!("item {number} of {peer}\n"));
            fleet.run_for(60 * SECOND);
        }
    });
    assert!(!shown(&mut fleet, READER).is_empty(), "{}", fleet.text(READER));
}

#[test]
fn a_reader_who_settles_two_restores_deletes_the_copy_that_their_authors_do() {
    for ahead in [SHIP, SHORE] {
        let mut fleet = fleet("x");
        fleet.isolate(&[SHIP, MATE]);
        fleet.append(ahead, "yy");
        for peer in [SHORE, SHIP] {
            let all = 0..fleet.text(peer).len();
            fleet.restore_text(peer, all, MANUAL);
        }
        fleet.run_for(HOUR / 10);
        [SHORE, SHIP].into_iter().for_each(|peer| fleet.stop(peer));
        meet(&mut fleet);
        fleet.isolate(&[READER]);
        let conflict = fleet.conflicts(READER).unwrap().remove(0);
        fleet.settle_conflict(READER, &conflict, Some(MANUAL)).unwrap();
        [SHORE, SHIP].into_iter().for_each(|peer| fleet.start(peer));
        fleet.run_for(HOUR / 10);
        meet(&mut fleet);
        assert_all_read(&mut fleet, MANUAL);
    }
}

#[test]
fn one_of_two_restores_is_left_if_a_person_deletes_one_while_their_authors_delete_the_other() {
    for deleted in [0..MANUAL.len(), MANUAL.len()..2 * MANUAL.len()] {
        let mut fleet = fleet("x");
        fleet.isolate(&[SHIP, MATE]);
        [SHORE, SHIP].into_iter().for_each(|peer| fleet.restore_text(peer, 0..1, MANUAL));
        fleet.run_for(HOUR / 10);
        [SHORE, SHIP].into_iter().for_each(|peer| fleet.stop(peer));
        meet(&mut fleet);
        fleet.isolate(&[READER]);
        fleet.splice(READER, deleted, "");
        [SHORE, SHIP].into_iter().for_each(|peer| fleet.start(peer));
        fleet.run_for(HOUR);
        meet(&mut fleet);
        assert_all_read(&mut fleet, MANUAL);
    }
}

#[test]
fn a_last_section_that_leaves_a_file_and_comes_back_does_not_undo_anothers_delete_in_silence() {
    let mut fleet = apart(MANUAL, |fleet| {
        fleet.delete(SHIP, "2. Open the bypass.\n");
        fleet.import_lines(SHORE, 5..MANUAL.len(), "");
        fleet.run_for(60 * SECOND);
        fleet.import_lines(SHORE, 5..5, &MANUAL[5..]);
    });
    assert!(shown(&mut fleet, READER).iter().any(|it| it[0].contains("bypass")));
}

#[test]
fn a_word_in_conflict_that_is_corrected_by_hand_keeps_both_sides() {
    let mut fleet = fleet("Set 45 psi.\n");
    fleet.isolate(&[SHORE]);
    fleet.isolate(&[SHIP, MATE]);
    fleet.splice(SHORE, 4..5, "5");
    fleet.splice(SHIP, 5..6, "8");
    fleet.run_for(HOUR);
    meet(&mut fleet);
    fleet.splice(SHORE, 5..6, "");
    fleet.splice(SHORE, 5..5, "2");
    meet(&mut fleet);
    assert_eq!(shown(&mut fleet, READER), [["52", "48", "55"]]);
}

#[test]
fn a_side_outlasts_the_drop_of_its_folder() {
    let mut fleet = fleet("Set 45 psi.\n");
    fleet.isolate(&[READER]);
    fleet.splice(READER, 4..5, "5");
    fleet.splice(MATE, 5..6, "8");
    fleet.run_for(HOUR);
    fleet.choose_folders(MATE, Some(&["ice"]));
    assert!(fleet.run_until(|fleet| !fleet.holds(MATE, Fleet::LOG)));
    fleet.choose_folders(MATE, None);
    fleet.run_for(HOUR);
    meet(&mut fleet);
    assert_eq!(shown(&mut fleet, SHORE), [["58", "48", "55"]]);
}

/// A reader is among the crew, and a laptop is shut on its last key. Returns how many conflicts the shore then has.
fn shut_beside_a_reader(has_a_mate: bool) -> usize {
    let mut fleet = Fleet::new(Plan { founders: 1, ..Plan::new(&[0, 1, 1, 1], "Set 45 psi.\n") });
    let [reader, author, mate] = [1, 2, 3];
    fleet.join_as_reader(reader, SHORE);
    for peer in [author, mate] {
        fleet.agree(SHORE, Order::Invite(peer));
        fleet.start(peer);
        fleet.settle();
    }
    fleet.seat(SHORE, &[SHORE]);
    if !has_a_mate {
        fleet.stop(mate);
    }
    fleet.isolate(&[reader, author, mate]);
    fleet.run_for(HOUR);
    fleet.splice(author, 4..4, "1");
    fleet.run_for(SECOND / 2);
    fleet.pause(author);
    fleet.splice(SHORE, 5..6, "8");
    fleet.run_for(HOUR);
    meet(&mut fleet);
    assert_eq!(fleet.text(SHORE), "Set 148 psi.\n");
    shown(&mut fleet, SHORE).len()
}

#[test]
fn a_shipmate_seals_the_last_key_though_the_gateway_is_a_reader() {
    assert_eq!(shut_beside_a_reader(true), 1);
}

#[test]
fn a_reader_alone_brings_a_last_key_home_with_its_seal() {
    assert_eq!(shut_beside_a_reader(false), 1, "it is unmarked");
}

#[test]
fn a_garbled_word_that_one_wipes_and_another_restores_has_its_conflict_again() {
    let mut fleet = corrected_apart(|_| {});
    let text = fleet.text(SHORE);
    fleet.splice(SHORE, 0..text.len(), "");
    meet(&mut fleet);
    fleet.restore_text(SHIP, 0..0, &text);
    meet(&mut fleet);
    assert_eq!(shown(&mut fleet, READER).len(), 1, "it is unmarked");
}

#[test]
fn a_garbled_line_that_is_cut_and_pasted_keeps_its_conflict_until_that_is_settled() {
    let mut fleet = apart(MANUAL, |fleet| {
        [(SHIP, 12..13, "5"), (SHORE, 13..14, "8")]
            .into_iter()
            .for_each(|(peer, old, new)| fleet.splice(peer, old, new))
    });
    for expected in [vec![["58", "48", "55"]], vec![]] {
        fleet.delete(SHORE, "1. Set 58 psi.\n");
        fleet.splice(SHORE, 0..0, "1. Set 58 psi.\n");
        meet(&mut fleet);
        assert_eq!(shown(&mut fleet, READER), expected);
        for conflict in fleet.conflicts(SHORE).unwrap() {
            fleet.settle_conflict(SHORE, &conflict, None).unwrap();
        }
    }
}

#[test]
fn a_garbled_word_that_is_wiped_and_restored_has_its_conflict_again() {
    let mut fleet = corrected_apart(|_| {});
    wipe_and_restore(&mut fleet, SHORE);
    meet(&mut fleet);
    assert_eq!(shown(&mut fleet, READER).len(), 1, "it is unmarked");
}

#[test]
#[should_panic(expected = "it stands twice")]
fn known_issue_a_change_that_both_made_is_doubled() {
    let mut fleet =
        apart("Set 45 psi.\n", |fleet| [SHIP, SHORE].into_iter().for_each(|it| fleet.splice(it, 4..6, "50")));
    let (text, conflicts) = (fleet.text(READER), shown(&mut fleet, READER));
    assert!(text == "Set 50 psi.\n" || conflicts == [["5050", "50", "50"]]);
    assert_eq!(text, "Set 50 psi.\n", "it stands twice");
}

#[test]
fn two_replacements_in_one_word_are_a_conflict_however_close_in_time() {
    for [one, other] in [[SHORE, SHIP], [SHIP, SHORE], [SHIP, MATE]] {
        for by_keys in [false, true] {
            let mut fleet = fleet("Set 145 psi.\n");
            fleet.run_for(HOUR);
            fleet.isolate(&[one]);
            for (peer, at, digit) in [(one, 4, "2"), (other, 6, "8")] {
                if by_keys {
                    fleet.splice(peer, at..at + 1, "");
                }
                fleet.splice(peer, at..at + usize::from(!by_keys), digit);
            }
            meet(&mut fleet);
            assert_eq!(shown(&mut fleet, READER), [["248", "148", "245"]], "{one}, {other}, {by_keys}");
        }
    }
}

/// The shore has just typed the word, so its inserts there have low clocks whatever it has seen.
#[test]
fn so_are_they_if_one_author_had_typed_that_word_and_none_if_it_had_seen_the_other() {
    for is_blind in [true, false] {
        let mut fleet = fleet("Go  now.\n");
        fleet.splice(SHORE, 3..3, "north");
        fleet.run_for(10 * SECOND);
        fleet.splice(READER, 0..0, "So. ");
        fleet.run_for(10 * SECOND);
        let pause = if is_blind { Duration::ZERO } else { 15 * SECOND };
        for (peer, at, letter) in [(SHIP, 7, "w"), (SHORE, 11, "s")] {
            fleet.splice(peer, at..at + 1, "");
            fleet.splice(peer, at..at, letter);
            fleet.run_for(pause);
        }
        meet(&mut fleet);
        assert_eq!(shown(&mut fleet, READER), Vec::from_iter(is_blind.then_some(["worts", "norts", "worth"])));
    }
}

#[test]
fn a_return_shows_no_garbled_word_before_its_mark() {
    for is_removed in [false, true] {
        let mut fleet = fleet("Set 45 psi.\n");
        fleet.isolate(&[SHIP, MATE]);
        fleet.splice(MATE, 4..5, "5");
        fleet.splice(SHORE, 5..6, "8");
        if is_removed {
            fleet.agree(SHORE, Order::Remove(vec![SHIP, MATE]));
        }
        fleet.run_for(HOUR);
        fleet.heal();
        let mut garbled = BTreeSet::new();
        fleet.run_to_the_moment(|fleet| {
            for peer in fleet.peers().filter(|&peer| !garbled.contains(&peer)).collect::<Vec<_>>() {
                if fleet.text(peer) == "Set 58 psi.\n" {
                    assert_eq!(shown(fleet, peer).len(), 1, "{peer}, {is_removed}");
                    garbled.insert(peer);
                }
            }
            garbled.len() == fleet.peers().len()
        });
    }
}

#[test]
fn two_equal_restores_leave_one_copy_though_each_takes_several_edits() {
    let text = "Open the valve by hand, and wait.\n".repeat(130_000);
    let mut fleet = costs::at_sea("x");
    for peer in [costs::SHORE, costs::SHIP] {
        let (base, inserted) = (fleet.read(peer, Fleet::LOG).unwrap().revision, text.as_str().into());
        let patches = vec![Splice { position: 0, deleted: 1, inserted }];
        let request = Request::Restore { doc: Fleet::LOG.into(), id: "restore".into(), base, patches };
        fleet.ask(peer, &request).unwrap().unwrap();
    }
    meet(&mut fleet);
    fleet.run_for(HOUR);
    assert_eq!((fleet.text(SHORE).len(), fleet.conflicts(SHORE).unwrap().len()), (text.len(), 0));
}

/// Both choose the `wording` for a conflict at the end of the text while they are apart, and the `appender` adds a line.
fn appended_after_equal_choices(wording: &str, appender: usize) -> Fleet {
    let mut fleet = apart("Pump\nSet 45", |fleet| {
        fleet.splice(SHIP, 9..10, "5");
        fleet.splice(SHORE, 10..11, "8");
    });
    fleet.isolate(&[SHIP, MATE]);
    for peer in [SHORE, SHIP] {
        let conflict = fleet.conflicts(peer).unwrap().remove(0);
        fleet.settle_conflict(peer, &conflict, Some(wording)).unwrap();
    }
    fleet.append(appender, "\nAll well.\n");
    fleet.run_for(HOUR);
    meet(&mut fleet);
    fleet.run_for(HOUR);
    fleet
}

#[test]
fn a_line_that_is_appended_after_one_of_two_equal_choices_raises_nothing() {
    for (wording, appender) in [("58", SHORE), ("58", SHIP), ("48", SHORE), ("60", SHORE)] {
        let mut fleet = appended_after_equal_choices(wording, appender);
        assert_all_read(&mut fleet, &format!("Pump\nSet {wording}\nAll well.\n"));
    }
}

#[test]
#[should_panic(expected = "it stands twice")]
fn known_issue_a_line_that_comes_between_two_equal_choices_leaves_both_under_a_mark() {
    let mut fleet = appended_after_equal_choices("48", SHIP);
    assert_eq!(shown(&mut fleet, READER).len(), 1);
    assert_eq!(fleet.text(READER).matches("48").count(), 1, "it stands twice");
}

#[test]
#[should_panic(expected = "it has lost its place")]
fn known_issue_a_ships_words_land_at_the_end_of_a_text_that_was_wiped_and_restored() {
    let mut fleet = apart(MANUAL, |fleet| {
        fleet.insert_after(SHIP, "bypass", " slowly");
        wipe_and_restore(fleet, SHORE);
    });
    assert!(fleet.text(READER).contains("bypass slowly"), "it has lost its place");
}
