//! A paste undoes no delete, and a mark ends only by a settlement, by a side's wording or by its deletion.

use super::crossings::apart;
use super::*;
use driftline_lab::fleet::Plan;
use driftline_protocol::config::Thresholds;
use driftline_protocol::store::Kind;
use driftline_text::Splice;
use rand::seq::SliceRandom;
use std::collections::BTreeSet;

const DAY: Duration = Duration::from_secs(600);
const A_YEAR: i64 = 365 * 24 * 3600;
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

fn at_sea_on_short_days() -> Fleet {
    let thresholds = Thresholds { day_of_seals: DAY, ..Thresholds::USUAL };
    let mut fleet = Fleet::new(Plan { thresholds, audit_chance: 0.0, ..Plan::new(&[0, 1], "Set 45 psi.\n") });
    fleet.seat(SHORE, &[SHORE]);
    fleet.isolate(&[costs::SHIP]);
    fleet.run_for(DAY);
    fleet
}

#[test]
fn after_a_month_a_mark_comes_back_without_its_wordings() {
    for (days, due) in [(0, &["58", "48", "55"][..]), (31, &["58"])] {
        let mut fleet = at_sea_on_short_days();
        fleet.splice(costs::SHIP, 4..5, "5");
        fleet.splice(SHORE, 5..6, "8");
        meet(&mut fleet);
        fleet.delete(SHORE, "Set 58 psi.\n");
        meet(&mut fleet);
        fleet.stop(costs::SHIP);
        // Only the fleet's age counts.
        fleet.set_clock(SHORE, if days == 0 { A_YEAR } else { 0 });
        fleet.run_for(days * DAY);
        fleet.create(SHORE, "other");
        fleet.run_for(DAY / 2);
        fleet.stop(SHORE);
        fleet.start(SHORE);
        fleet.run_for(DAY / 2);
        fleet.restore_text(SHORE, 0..0, "Set 58 psi.\n");
        assert_eq!(shown(&mut fleet, SHORE), [due]);
    }
}

#[test]
fn a_third_peer_too_keeps_the_wordings_of_a_deleted_conflict_for_only_a_month() {
    const THIRD: usize = 2;
    for (days, due) in [(0, &["58", "48", "55"][..]), (31, &["58"])] {
        let thresholds = Thresholds { day_of_seals: DAY, ..Thresholds::USUAL };
        let mut fleet = Fleet::new(Plan { thresholds, audit_chance: 0.0, ..Plan::new(&[0, 1, 0], "Set 45 psi.\n") });
        fleet.seat(SHORE, &[SHORE]);
        fleet.isolate(&[costs::SHIP]);
        fleet.run_for(DAY);
        fleet.splice(costs::SHIP, 4..5, "5");
        fleet.splice(SHORE, 5..6, "8");
        meet(&mut fleet);
        fleet.delete(SHORE, "Set 58 psi.\n");
        meet(&mut fleet);
        fleet.run_for(days * DAY);
        fleet.create(SHORE, "other");
        fleet.run_for(DAY / 2);
        fleet.stop(SHORE);
        fleet.start(SHORE);
        fleet.run_for(DAY / 2);
        fleet.restore_text(THIRD, 0..0, "Set 58 psi.\n");
        assert_eq!(shown(&mut fleet, THIRD), [due]);
    }
}

#[test]
fn a_correction_that_reads_as_a_choice_may_end_its_conflict() {
    let tally = fuzz::run_corrections(4_400_000_259, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn an_author_keeps_its_wordings_for_a_month_of_the_fleets_age_whatever_its_clock_says() {
    for (days, off_by_seconds, conflicts) in [(0, A_YEAR, 1), (28, 0, 1), (31, -A_YEAR, 0)] {
        let mut fleet = at_sea_on_short_days();
        fleet.splice(SHORE, 7..10, "bar");
        fleet.splice(costs::SHIP, 4..6, "55");
        fleet.run_for(DAY / 2);
        fleet.stop(costs::SHIP);
        fleet.set_clock(SHORE, off_by_seconds);
        fleet.run_for(days * DAY);
        fleet.create(SHORE, "other");
        fleet.run_for(DAY / 2);
        let slots = fleet.slots_on_disk(SHORE, &[Kind::Wordings]);
        fleet.start(costs::SHIP);
        meet(&mut fleet);
        assert!(conflicts == 0 && slots.is_empty() || conflicts == 1 && shown(&mut fleet, SHORE).len() == 1, "{days}");
    }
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

/// Puts `text` back over whatever is left, as a restore of that version does.
fn restore(fleet: &mut Fleet, peer: usize, text: &str) {
    let len = fleet.text(peer).len();
    fleet.restore_text(peer, 0..len, text);
}

#[test]
fn a_mark_comes_back_whole_though_two_peers_or_two_starts_have_each_deleted_a_part() {
    for (second, is_apart, is_by_keys) in
        [(SHORE, false, false), (SHIP, false, false), (SHIP, true, false), (SHIP, false, true), (SHIP, true, true)]
    {
        let mut fleet = corrected_apart(|_| {});
        let delete = |fleet: &mut Fleet, peer, part: &str| {
            let start = fleet.text(peer).find(part).unwrap();
            match is_by_keys {
                true => (start..start + part.len()).rev().for_each(|at| fleet.splice(peer, at..at + 1, "")),
                false => fleet.delete(peer, part),
            }
        };
        if is_apart {
            fleet.isolate(&[SHIP, MATE]);
        }
        delete(&mut fleet, SHORE, "Set 5");
        fleet.run_for(60 * SECOND);
        fleet.stop(SHORE);
        fleet.start(SHORE);
        fleet.run_for(60 * SECOND);
        delete(&mut fleet, second, "8 psi.\n");
        meet(&mut fleet);
        assert_eq!(fleet.text(READER), "");
        [SHORE, SHIP].into_iter().for_each(|peer| fleet.stop(peer));
        restore(&mut fleet, READER, "Set 58 psi.\n");
        let shown = shown(&mut fleet, READER).concat();
        let has_all = ["58", "48", "55"].iter().all(|it| shown.iter().any(|side| side.contains(it)));
        assert!(has_all, "{:?}: {shown:?}", (second, is_apart, is_by_keys));
    }
}

#[test]
fn every_version_of_a_marked_sentence_comes_back_marked() {
    let edits = [(SHORE, 0..3, "Keep"), (SHIP, 8..11, "bar"), (MATE, 7..7, "0"), (SHORE, 5..6, ""), (SHIP, 0..1, "D")];
    for version in 0..=edits.len() {
        let mut fleet = corrected_apart(|_| {});
        let mut versions = Vec::new();
        for (peer, old, new) in edits.iter().cloned().chain([(READER, 0..12, "")]) {
            versions.push((fleet.text(READER), shown(&mut fleet, READER)[0][0].clone()));
            fleet.splice(peer, old, new);
            meet(&mut fleet);
        }
        let (text, passage) = &versions[version];
        restore(&mut fleet, 1, text);
        assert!(shown(&mut fleet, 1).iter().any(|it| it[0].contains(passage)), "{text:?}");
    }
}

#[test]
fn so_does_one_in_a_text_that_has_no_stop_or_line_break() {
    let filler = |from: usize| String::from_iter((from..from + 600).map(|number| format!("w{number:x} ")));
    let (head, tail) = (filler(256), filler(900));
    let mut fleet = apart(&format!("{head}45 {tail}"), |fleet| {
        fleet.splice(SHIP, head.len()..head.len() + 1, "5");
        fleet.splice(SHORE, head.len() + 1..head.len() + 2, "8");
    });
    for (peer, len) in [(SHORE, head.len() + 1), (SHIP, tail.len() + 2)] {
        fleet.splice(peer, 0..len, "");
        meet(&mut fleet);
    }
    restore(&mut fleet, READER, &format!("{head}58 {tail}"));
    assert_eq!(shown(&mut fleet, READER), [["58", "48", "55"]]);
}

/// Moves these `words` to the end, in one edit or in two.
fn move_to_the_end(fleet: &mut Fleet, words: &str, is_one_edit: bool) {
    let now = fleet.read(SHORE, Fleet::LOG).unwrap();
    let cut = Splice { position: now.text.find(words).unwrap(), deleted: words.len(), inserted: "".into() };
    let paste = Splice { position: now.text.len() - words.len(), deleted: 0, inserted: words.into() };
    if is_one_edit {
        assert!(fleet.edit(SHORE, &now, vec![cut, paste]));
    } else {
        fleet.delete(SHORE, words);
        put_at_the_end(fleet, SHORE, words);
    }
    meet(fleet);
}

#[test]
fn a_line_that_is_moved_keeps_its_conflict_and_so_does_a_restore_across_the_move() {
    const LINE: &str = "Set 58 psi.\n";
    for is_one_edit in [true, false] {
        let mut fleet = corrected_apart(|fleet| fleet.append(READER, STEPS));
        move_to_the_end(&mut fleet, LINE, is_one_edit);
        assert_eq!(fleet.text(SHIP), [STEPS, LINE].concat());
        assert_all_show(&mut fleet, &[["58", "48", "55"]]);

        let now = fleet.read(MATE, Fleet::LOG).unwrap();
        let cut = Splice { position: STEPS.len(), deleted: LINE.len(), inserted: "".into() };
        assert!(fleet.restore_version(
            MATE,
            &now,
            vec![cut, Splice { position: 0, deleted: 0, inserted: LINE.into() }]
        ));
        meet(&mut fleet);
        assert_all_show(&mut fleet, &[["58", "48", "55"]]);
    }
}

#[test]
fn a_line_that_is_moved_out_of_a_wide_conflict_stays_marked() {
    const OLD: &str = "Set the pump to 45 psi.\nDrain the tank.\nShut the hatch.\n";
    for is_one_edit in [true, false] {
        let mut fleet = apart(&["Begin.\n", OLD, STEPS].concat(), |fleet| {
            fleet.splice(SHIP, 7..7 + OLD.len(), "Set the pump to 55 psi.\nFill the tank.\nLock the hatch.\n");
            fleet.splice(SHORE, 7..7 + OLD.len(), "Set the pump to 48 psi.\nFlush the tank.\nOpen the hatch.\n");
        });
        move_to_the_end(&mut fleet, "Flush the tank.\n", is_one_edit);
        let conflicts = shown(&mut fleet, READER);
        assert!(matches!(&conflicts[..], [_, moved] if moved[0] == "Flush the tank."), "{conflicts:?}");
    }
}

#[test]
fn an_edit_is_late_though_its_laptop_sleeps_through_the_absence() {
    let tally = fuzz::run_corrections(80400032, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn a_mark_comes_back_though_keys_have_deleted_the_last_of_a_conflict_that_was_cut_before() {
    let mut fleet = corrected_apart(|_| {});
    fleet.delete(SHORE, "Set 5");
    meet(&mut fleet);
    fleet.splice(SHORE, 0..1, "");
    meet(&mut fleet);
    fleet.restore_text(READER, 0..0, "8");
    assert_eq!(shown(&mut fleet, READER).len(), 1);
    let tally = fuzz::run_corrections(4_100_000_768, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn lines_that_one_paste_sorts_keep_their_conflicts() {
    let rng = &mut costs::rng();
    let mut names = Vec::from_iter(costs::prose(rng, 12).split_whitespace().map(String::from));
    let line = |(at, it): (usize, &[String])| {
        format!("Part {} {at} holds {} psi at the {} valve.\n", it[0], ["45", "45", "58"][at % 3], it[1])
    };
    names.truncate(80);
    let mut fleet = apart(&String::from_iter(names.chunks(2).enumerate().map(line)), |fleet| {
        let places = Vec::from_iter(fleet.text(SHORE).match_indices("45 psi").map(|it| it.0));
        places.iter().for_each(|&at| fleet.splice(SHORE, at + 1..at + 2, "8"));
        places.iter().for_each(|&at| fleet.splice(SHIP, at..at + 1, "5"));
    });
    let marked = |fleet: &mut Fleet| {
        let lines = Vec::from_iter(fleet.text(READER).lines().map(String::from));
        BTreeSet::from_iter(fleet.conflicts(READER).unwrap().iter().map(|it| lines[it.line - 1].clone()))
    };
    let (text, before) = (fleet.text(READER), marked(&mut fleet));
    let mut lines = Vec::from_iter(text.split_inclusive('\n'));
    for _ in 0..3 {
        lines.shuffle(rng);
        fleet.paste(SHORE, 0..text.len(), &lines.concat());
        meet(&mut fleet);
        assert_eq!(Vec::from_iter(before.difference(&marked(&mut fleet))), [""; 0]);
    }
}

#[test]
fn a_line_keeps_its_conflict_if_it_is_pasted_before_it_is_deleted_or_with_other_words_at_one_end() {
    const LINE: &str = "Set 58 psi.\n";
    let ways: [fn(&mut Fleet); 4] = [
        |fleet| {
            put_at_the_end(fleet, SHORE, LINE);
            fleet.run_for(600 * SECOND);
            fleet.splice(SHORE, 0..LINE.len(), "");
        },
        |fleet| {
            fleet.delete(SHORE, LINE);
            put_at_the_end(fleet, SHORE, &format!("- {LINE}"));
        },
        |fleet| {
            fleet.delete(SHORE, "58 psi.");
            put_at_the_end(fleet, SHORE, "Keep 58 psi.\n");
        },
        |fleet| {
            let now = fleet.read(SHORE, Fleet::LOG).unwrap();
            let paste = Splice { position: STEPS.len() - 2, deleted: 0, inserted: ", and Set 58 psi".into() };
            assert!(fleet.edit(
                SHORE,
                &now,
                vec![Splice { position: 0, deleted: LINE.len(), inserted: "".into() }, paste]
            ));
        },
    ];
    for way in ways {
        let mut fleet = corrected_apart(|fleet| fleet.append(READER, STEPS));
        way(&mut fleet);
        meet(&mut fleet);
        assert_all_show(&mut fleet, &[["58", "48", "55"]]);
    }
}

#[test]
fn every_version_of_a_marked_word_comes_back_marked_in_a_text_that_has_no_stop() {
    let filler = |from: usize| String::from_iter((from..from + 200).map(|number| format!("w{number:x} ")));
    let (head, tail) = (filler(256), filler(900));
    let at = head.len();
    let edits = [
        (SHORE, at + 1..at + 1, "0"),
        (SHIP, at..at + 1, ""),
        (MATE, at + 1..at + 1, "1"),
        (SHORE, at - 2..at + 6, ""),
    ];
    for version in 0..edits.len() {
        let mut fleet = apart(&format!("{head}45 {tail}"), |fleet| {
            fleet.splice(SHIP, at..at + 1, "5");
            fleet.splice(SHORE, at + 1..at + 2, "8");
        });
        let mut versions = Vec::new();
        for (peer, old, new) in edits.clone() {
            versions.push((fleet.text(READER), shown(&mut fleet, READER)[0][0].clone()));
            fleet.splice(peer, old, new);
            meet(&mut fleet);
        }
        let (text, passage) = &versions[version];
        restore(&mut fleet, 1, text);
        assert!(shown(&mut fleet, 1).iter().any(|it| it[0].contains(passage)), "{version}");
    }
}

#[test]
fn a_line_keeps_its_conflict_if_it_is_pasted_with_other_words_before_it_is_deleted() {
    const LINE: &str = "Set 58 psi.\n";
    for (copy, is_by_keys) in [("- Set 58 psi.\n", false), ("Set 58 bar.\n", false), ("- Set 58 psi.\n", true)] {
        let mut fleet = corrected_apart(|fleet| fleet.append(READER, STEPS));
        put_at_the_end(&mut fleet, SHORE, copy);
        match is_by_keys {
            true => (0..LINE.len() - 1).rev().for_each(|at| fleet.splice(SHORE, at..at + 1, "")),
            false => fleet.splice(SHORE, 0..LINE.len(), ""),
        }
        meet(&mut fleet);
        assert_all_show(&mut fleet, &[["58", "48", "55"]]);
    }
}

#[test]
fn a_line_that_was_pasted_before_there_was_a_conflict_is_no_copy_of_it() {
    let mut fleet = apart("Set 45 psi.\nGo.\n", |fleet| {
        put_at_the_end(fleet, SHORE, "The spare pump holds 58 psi.\n");
        fleet.splice(SHIP, 4..5, "5");
        fleet.splice(SHORE, 5..6, "8");
    });
    fleet.delete(SHORE, "Set 58 psi.\n");
    meet(&mut fleet);
    assert_all_show(&mut fleet, &[]);
}

#[test]
fn lines_that_two_people_both_move_to_the_end_are_marked() {
    const LIST: &str = "Winch: 4 litres\nAnchor: 7 litres\nBoiler: 12 litres\nCrane: 30 litres\n";
    const LOG: &str = "## 14:05 ada\nFog\n## 09:00 bo\nClear sky\n## 11:30 cy\nSome cloud\n";
    type Way = fn(&mut Fleet, usize, &str, &str);
    let ways: [Way; 2] = [
        |fleet, peer, text, first| fleet.paste(peer, 0..text.len(), &[&text[first.len()..], first].concat()),
        |fleet, peer, _, first| {
            fleet.delete(peer, first);
            put_at_the_end(fleet, peer, first);
        },
    ];
    for (number, way) in ways.into_iter().enumerate() {
        for (text, first) in [(LIST, "Winch: 4 litres\n"), (LOG, "## 14:05 ada\nFog\n")] {
            let both = |fleet: &mut Fleet| [SHIP, SHORE].into_iter().for_each(|peer| way(fleet, peer, text, first));
            let mut at_once = fleet(text);
            at_once.run_for(HOUR);
            both(&mut at_once);
            meet(&mut at_once);
            // A cut and a paste that both cross within a round trip are live typing.
            for (at, mut fleet) in [apart(text, both), at_once].into_iter().enumerate().take(2 - number) {
                let marked = String::from_iter(shown(&mut fleet, READER).into_iter().map(|it| it[0].clone()));
                assert!(marked.contains(first.trim()), "{number}, {at}: {:?}", fleet.text(READER));
            }
        }
    }
}

#[test]
fn a_line_that_one_moves_to_the_end_is_no_rival_of_an_entry_nor_is_one_that_recurs() {
    let mut fleet = apart(STEPS, |fleet| {
        fleet.delete(SHIP, "Check the oil.\n");
        put_at_the_end(fleet, SHIP, "Check the oil.\n");
        fleet.append(SHORE, "All well.\n");
    });
    assert_all_show(&mut fleet, &[]);
    let mut fleet = apart("All well.\nFog.\nAll well.\nSun.\n", |fleet| {
        fleet.splice(SHIP, 0..10, "");
        [SHIP, SHORE].into_iter().for_each(|peer| put_at_the_end(fleet, peer, "All well.\n"));
    });
    assert_all_show(&mut fleet, &[]);
}
