//! A choice deletes only rival wordings, and settling deletes nothing that every choice has.

use super::crossings::apart;
use super::*;
use driftline_text::Splice;

#[test]
fn a_choice_keeps_what_its_author_went_on_to_do_beside_the_passage() {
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
            let whole = Vec::from_iter(conflict.sides.iter().zip(&conflict.choices).filter(|(_, it)| it.is_some()));
            assert!(!whole.is_empty(), "{conflict:?}");
            for (side, choice) in whole {
                let mut settled = text.clone();
                settled.replace_range(
                    conflict.position..conflict.position + conflict.text.len(),
                    choice.as_ref().unwrap(),
                );
                let keeps = |had: &String| had.split_whitespace().all(|it| settled.contains(it) || !text.contains(it));
                assert!(keeps(&had[usize::from(usize::from(side.author.unwrap().0) != busy)]), "{had:?}: {conflict:?}");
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
fn an_undone_delete_is_marked_though_its_author_has_also_replaced_the_next_line() {
    let mut fleet = apart("Mast up\nBoat out\nHut shut\n", |fleet| {
        fleet.splice(SHIP, 0..8, "Mast down\n");
        (0..8).for_each(|_| fleet.splice(SHORE, 0..1, ""));
        fleet.splice(SHORE, 0..9, "Boat in\n");
    });
    assert!(!shown(&mut fleet, READER).is_empty(), "it is unmarked");
}

#[test]
fn several_changes_by_both_leave_true_sides_and_no_undone_delete() {
    let seeds = [
        311001594, 311002899, 311003878, 594498436, 849747587, 849748455, 849749386, 849750399, 849751550, 849757050,
        849760295, 849762155, 849762880, 849763467, 849765605, 849766320, 634002497, 901000532, 901001415, 193, 325,
        459, 489, 5361, 880300260, 1583471809, 1583472798, 1583474305, 771202392, 771201281, 1583471600, 1583471664,
        85001826, 85002573, 85003299, 85003945,
    ];
    for seed in seeds {
        let tally = fuzz::run_crossings(seed, false);
        assert!(tally.failures.is_empty(), "{tally}");
    }
}

/// The text that each side of the only conflict would leave, in order.
fn choices(fleet: &mut Fleet) -> Vec<String> {
    let (text, conflicts) = (fleet.text(READER), fleet.conflicts(READER).unwrap());
    let [it] = &conflicts[..] else { panic!("{conflicts:?}") };
    let choose = |side: &str| [&text[..it.position], side, &text[it.position + it.text.len()..]].concat();
    let mut all = Vec::from_iter(it.choices.iter().flatten().map(|choice| choose(choice)));
    all.sort();
    all
}

#[test]
fn a_line_that_is_added_within_a_conflict_outlasts_either_choice() {
    for (writer, is_typed) in [(READER, false), (SHIP, false), (SHORE, true), (READER, true)] {
        let mut fleet = apart("Time\n12:00 4\n13:00 9\n", |fleet| {
            fleet.import_lines(SHIP, 13..21, "13:00 5\n");
            fleet.import_lines(SHORE, 13..21, "13:00 6\n");
        });
        for (at, line) in [(29, "14:00 7\n"), (13, "12:30 3\n")] {
            match is_typed {
                true => (0..line.len()).for_each(|key| fleet.splice(writer, at + key..at + key, &line[key..=key])),
                false => fleet.splice(writer, at..at, line),
            }
        }
        fleet.run_for(HOUR / 2);
        fleet.create(READER, "another");
        meet(&mut fleet);
        assert_eq!(choices(&mut fleet), [5, 6].map(|it| format!("Time\n12:00 4\n12:30 3\n13:00 {it}\n14:00 7\n")));
    }
}

#[test]
fn a_side_keeps_a_line_that_its_author_had_just_pasted_and_the_rival_has_changed() {
    let mut fleet = fleet("End\n");
    fleet.run_for(HOUR);
    fleet.splice(SHIP, 0..0, "Stop it.\nNever smoke here.\nOpen the cap.\n");
    fleet.run_to_the_moment(|fleet| fleet.text(SHORE).starts_with("Stop"));
    fleet.isolate(&[SHIP, MATE]);
    fleet.import_lines(SHIP, 0..9, "Stop all.\n");
    fleet.splice(SHORE, 9..27, "");
    fleet.run_for(HOUR);
    fleet.pause(SHORE);
    meet(&mut fleet);
    fleet.start(SHORE);
    for conflict in fleet.conflicts(READER).unwrap() {
        assert!(conflict.sides.iter().all(|side| !side.text.contains("Never Open")), "{conflict:?}");
    }
}

#[test]
fn a_settlement_leaves_the_words_that_every_side_has_to_a_crossing_edit() {
    for (old, new, merged) in [(11..14, "bar", "Set 55 psi bar.\n"), (6..10, "", "Set 55 now.\n")] {
        let mut fleet = apart("Pump\nSet 45 psi now.\nEnd\n", |fleet| {
            fleet.splice(SHIP, 5..21, "Set 55 psi now.\n");
            fleet.splice(SHORE, 9..11, "48");
        });
        let conflict = fleet.conflicts(READER).unwrap().remove(0);
        let line = fleet.text(SHIP).find("Set 55").unwrap();
        fleet.isolate(&[SHIP, MATE]);
        fleet.settle_conflict(READER, &conflict, Some("Set 55 psi now.\nEnd")).unwrap();
        fleet.splice(SHIP, line + old.start..line + old.end, new);
        meet(&mut fleet);
        assert_eq!(fleet.text(READER), format!("Pump\n{merged}End\n"));
    }
}

#[test]
fn a_line_that_one_moves_and_another_deletes_is_a_conflict() {
    for [mover, deleter] in [[SHIP, SHORE], [SHORE, SHIP]] {
        for (to, step) in
            [0, 20].into_iter().flat_map(|to| ["Fill the day tank.\n", "- rope\n", "Go\n"].map(|it| (to, it)))
        {
            let rest = "Top\nOne\nTwo\nSix\nEnd\n";
            let mut fleet = apart(&[&rest[..12], step, &rest[12..]].concat(), |fleet| {
                [mover, deleter].into_iter().for_each(|peer| fleet.delete(peer, step));
                fleet.splice(mover, to..to, step);
            });
            let mut due = [rest.into(), [&rest[..to], step, &rest[to..]].concat()];
            due.sort();
            assert_eq!(choices(&mut fleet), due);
        }
    }
}

#[test]
fn a_section_that_both_append_with_more_is_a_conflict_and_two_entries_of_one_form_are_none() {
    const BODY: &str = "\n\nThe generator runs normally.\nThe fuel line has been checked for leaks.\n";
    for (headings, conflicts) in [(["# Daily checks"; 2], 1), (["# Monday, Ana", "# Monday, Bo"], 0)] {
        let mut fleet = apart("Log\n", |fleet| {
            put_at_the_end(fleet, SHIP, &format!("{}{BODY}No ice.\n", headings[0]));
            put_at_the_end(fleet, SHORE, &format!("{}{BODY}Some fog.\n", headings[1]));
        });
        assert_eq!(shown(&mut fleet, READER).len(), conflicts);
    }
}

#[test]
fn a_paste_undoes_no_delete_unmarked_after_several_changes() {
    let tally = fuzz::run_crossings(634012193, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn a_delete_in_ones_own_new_line_is_not_taken_for_undone_by_a_restore_above_it() {
    let tally = fuzz::run_crossings(613000349, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn one_who_corrects_beside_a_moved_line_has_no_whole_side_that_deletes_it() {
    const TEXT: &str =
        "Stop.\nOpen the fuel cap.\nFill to 80 litres.\nClose the cap.\nWipe up any spill.\nLock the door.\nGo in.\n";
    let patch = |position, deleted, words: &str| Splice { position, deleted, inserted: words.into() };
    for case in 0..8 {
        let [mover, corrector] = [[SHIP, SHORE], [SHORE, SHIP]][case % 2];
        let mut fleet = fleet(TEXT);
        fleet.run_for(HOUR / 10);
        fleet.isolate(&[SHIP, MATE]);
        let now = fleet.read(mover, Fleet::LOG).unwrap();
        assert!(fleet.edit(mover, &now, vec![patch(93, 0, &TEXT[25..44]), patch(25, 19, "")]));
        match case / 2 {
            0 => fleet.import_lines(corrector, 6..25, "Open the lid.\n"),
            1 => {
                fleet.splice(corrector, 15..24, "lid.");
                fleet.run_for(4 * SECOND);
                fleet.splice(corrector, 39..44, "Shut");
            }
            2 => fleet.splice(corrector, 44..49, "Screw down tightly"),
            _ => fleet.import_lines(corrector, 44..59, "Shut the cap.\n"),
        }
        fleet.run_for(6 * SECOND);
        meet(&mut fleet);
        fleet.run_for(60 * SECOND);
        for conflict in fleet.conflicts(READER).unwrap().iter().filter(|it| it.text.contains("Fill")) {
            assert!(conflict.sides.iter().all(|side| side.is_partial || side.text.contains("Fill")), "{conflict:?}");
        }
        for conflict in fleet.conflicts(READER).unwrap() {
            let copies = |text: &str| text.matches("Fill").count();
            let is_harmless =
                |it: &String| if case < 2 { *it == conflict.text } else { copies(it) == copies(&conflict.text) };
            assert!(conflict.choices.iter().flatten().all(is_harmless), "{case}: {conflict:?}");
        }
        assert_eq!(fleet.text(READER).matches("Fill to 80 litres.").count(), 1);
    }
}

#[test]
fn a_line_that_is_added_within_a_conflict_and_corrected_by_another_outlasts_either_choice() {
    let mut fleet = apart("Time\n12:00 4\n13:00 9\n", |fleet| {
        fleet.import_lines(SHIP, 13..21, "13:00 5\n");
        fleet.import_lines(SHORE, 13..21, "13:00 6\n");
    });
    for (writer, range, words) in [(READER, 13..13, "12:30 3\n"), (MATE, 19..20, "2")] {
        fleet.splice(writer, range, words);
        meet(&mut fleet);
    }
    assert_eq!(choices(&mut fleet), [5, 6].map(|it| format!("Time\n12:00 4\n12:30 2\n13:00 {it}\n")));
}

#[test]
fn a_later_correction_of_the_line_above_outlasts_either_choice() {
    for corrector in [READER, SHIP, SHORE] {
        let mut fleet = apart("Time\n12:00 4\n13:00 9\n", |fleet| {
            fleet.import_lines(SHIP, 13..21, "13:00 5\n");
            fleet.import_lines(SHORE, 13..21, "13:00 6\n");
        });
        fleet.splice(corrector, 11..12, "7");
        meet(&mut fleet);
        assert_eq!(choices(&mut fleet), [5, 6].map(|it| format!("Time\n12:00 7\n13:00 {it}\n")));
    }
}

#[test]
fn a_choice_of_one_word_keeps_what_only_the_rival_added_and_what_was_added_later() {
    const SECTION: &str = "\n4. Stop it.\n\n## Safety\n\nNever refuel while it runs.";
    for [writer, rival] in [[SHIP, SHORE], [SHORE, SHIP]] {
        for (apart_adds, later) in [(SECTION, ""), (" Never refuel.", ""), ("", " Never leave it."), (SECTION, " Go.")]
        {
            let mut fleet = apart("Run it for ten minutes.", |fleet| {
                fleet.splice(rival, 15..22, "seconds");
                fleet.splice(writer, 15..22, "hours");
                (0..apart_adds.len()).for_each(|key| fleet.splice(writer, 21 + key..21 + key, &apart_adds[key..=key]));
            });
            let end = fleet.text(writer).len();
            (0..later.len()).for_each(|key| fleet.splice(writer, end + key..end + key, &later[key..=key]));
            meet(&mut fleet);
            let due = ["hours", "seconds"].map(|it| format!("Run it for ten {it}.{apart_adds}{later}"));
            assert_eq!(choices(&mut fleet), due);
        }
    }
}

#[test]
fn two_lines_with_no_word_in_common_that_replace_one_are_rivals() {
    let mut fleet = apart("Top\nBoat out\nEnd\n", |fleet| {
        fleet.splice(SHIP, 4..12, "Sled lost");
        fleet.splice(SHORE, 4..12, "Mast down");
    });
    assert_eq!(choices(&mut fleet), ["Top\nMast down\nEnd\n", "Top\nSled lost\nEnd\n"]);
}

#[test]
fn a_choice_keeps_the_rivals_change_to_a_sentence_that_its_author_left_alone() {
    for [busy, other] in [[SHIP, SHORE], [SHORE, SHIP]] {
        let mut fleet = apart("Top\nRun ten minutes. Then stop it.\nEnd\n", |fleet| {
            fleet.splice(other, 12..19, "seconds");
            fleet.import_lines(busy, 4..35, "Run ten hours. Then stop and cool it.\n");
        });
        let due = ["hours", "seconds"].map(|it| format!("Top\nRun ten {it}. Then stop and cool it.\nEnd\n"));
        let all = choices(&mut fleet);
        assert!(!all.is_empty() && all.iter().all(|it| due.contains(it)), "{all:?}");
    }
}

#[test]
fn a_choice_keeps_what_is_typed_where_a_passage_in_conflict_was_deleted() {
    let tally = fuzz::run_corrections(880210147, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn a_correction_of_the_disputed_word_outlasts_every_choice() {
    for edits in [&[(4..6, "52")][..], &[(5..6, ""), (5..5, "2")], &[(4..5, "6")], &[(5..5, "0")]] {
        let mut fleet = corrected_apart(|_| {});
        edits.iter().cloned().for_each(|(old, new)| fleet.splice(READER, old, new));
        meet(&mut fleet);
        for conflict in fleet.conflicts(READER).unwrap() {
            assert!(conflict.choices.iter().flatten().all(|it| *it == conflict.text), "{conflict:?}");
        }
    }
}

#[test]
fn no_choice_doubles_or_deletes_a_line_that_was_moved_from_under_an_imported_one() {
    const TEXT: &str =
        "Stop.\nWait.\nOpen the fuel cap.\nFill to 80 litres.\nClose the cap.\nWipe up.\nLock it.\nGo in.\n";
    for (mover, corrector, are_both_late) in [(SHIP, SHORE, false), (SHORE, SHIP, false), (SHIP, SHORE, true)] {
        let mut fleet = apart(TEXT, |fleet| {
            if are_both_late {
                fleet.isolate(&[SHORE]);
            }
            let end = TEXT.find("Go in").unwrap();
            fleet.import_lines(mover, end..end, &TEXT[31..50]);
            fleet.import_lines(mover, 31..50, "");
            fleet.import_lines(corrector, 12..31, "Open the fuel lid.\n");
        });
        assert_eq!(fleet.text(READER).matches("Fill").count(), 1);
        for conflict in fleet.conflicts(READER).unwrap() {
            assert!(conflict.choices.iter().flatten().all(|it| *it == conflict.text), "{conflict:?}");
        }
    }
}

#[test]
fn both_versions_of_a_line_are_marked_whatever_else_one_author_has_changed_above_it() {
    const TEXT: &str =
        "Revision 5\n\n1. Tell the bridge.\n2. Vent for 30 minutes.\n3. Oxygen above 19.5 %.\n4. Enter.\n";
    let change = |fleet: &mut Fleet, peer: usize, way: usize, old: &str, new: &str| {
        let text = fleet.text(peer);
        let at = text.find(old).unwrap();
        let line = text[..at].rfind('\n').map_or(0, |it| it + 1)..at + text[at..].find('\n').unwrap() + 1;
        match way {
            0 => fleet.splice(peer, at..at + old.len(), new),
            1 => fleet.splice(peer, line.clone(), &text[line].replace(old, new)),
            _ => fleet.import_lines(peer, line.clone(), &text[line].replace(old, new)),
        }
        fleet.run_for(20 * SECOND);
    };
    for case in 0..36 {
        let ([busy, other], ways) = ([[SHORE, SHIP], [SHIP, SHORE]][case % 2], [case / 2 % 3, case / 6 % 3]);
        let mut changes = [("Revision 5", "Revision 6"), ("30", "60"), ("19.5", "20.9")];
        changes.rotate_left(2 * (case / 18));
        let mut fleet = apart(TEXT, |fleet| {
            changes.iter().for_each(|(old, new)| change(fleet, busy, ways[0], old, new));
            change(fleet, other, ways[1], "19.5", "20.0");
        });
        let conflicts = fleet.conflicts(READER).unwrap();
        let is_marked = |limit| conflicts.iter().any(|it| it.text.contains(limit));
        assert!(is_marked("20.9") && is_marked("20.0"), "{case}: {conflicts:?}");
    }
}

#[test]
fn a_prompt_author_who_corrects_a_line_that_it_has_just_added_has_a_side() {
    for [first, key, apart] in
        [0, 3000, 20_000].into_iter().flat_map(|it| [[it, 100, 200], [it, 100, 30_000], [it, 4000, 2000]])
    {
        let (mut fleet, _) = Fleet::with_text([0, 1], "x");
        fleet.seat(0, &[0]);
        fleet.splice(0, 0..1, "");
        fleet.run_for(HOUR / 10);
        fleet.splice(0, 0..0, "120 Nm");
        while fleet.text(1).is_empty() {
            fleet.run_for(SECOND / 20);
        }
        fleet.run_for(Duration::from_millis(first));
        fleet.isolate(&[1]);
        for (peer, number) in [(0, "135"), (1, "140")] {
            for at in 0..3 {
                fleet.splice(peer, at..if at == 0 { 3 } else { at }, &number[at..=at]);
                fleet.run_for(Duration::from_millis(key));
            }
        }
        fleet.run_for(Duration::from_millis(apart));
        fleet.heal();
        fleet.run_for(120 * SECOND);
        let sides = shown(&mut fleet, 1).concat();
        let numbers = Vec::from_iter(sides.iter().skip(1).map(|it| it.trim_end_matches(" Nm")));
        assert_eq!(numbers, ["135", "140"], "after {first} ms, with {key} ms for a key, and {apart} ms apart");
    }
}

#[test]
fn two_settlements_that_type_one_word_alike_and_differ_in_another_are_a_conflict() {
    for [first, second] in [[SHIP, SHORE], [SHORE, SHIP]] {
        for other in ["Set 55 psi by hand.\n", "Set 55 psi now or never by hand.\n", "Set 55 psi soon by hand.\n"] {
            let mut fleet = apart("Pump\nSet 45 psi now by hand.\nEnd\n", |fleet| {
                fleet.splice(SHIP, 5..29, "Set 50 psi now by hand.\n");
                fleet.splice(SHORE, 9..11, "48");
            });
            let conflict = fleet.conflicts(READER).unwrap().remove(0);
            let wordings = ["Set 55 psi now by hand.\n", other].map(|it| format!("{it}End"));
            fleet.isolate(&[SHIP, MATE]);
            for (peer, wording) in [first, second].into_iter().zip(&wordings) {
                fleet.settle_conflict(peer, &conflict, Some(wording)).unwrap();
            }
            meet(&mut fleet);
            let mut due = wordings.map(|it| format!("Pump\n{it}\n"));
            due.sort();
            assert_eq!(choices(&mut fleet), due);
        }
    }
}

#[test]
fn a_choice_is_not_overruled_when_its_only_new_words_are_also_the_rival_choices() {
    for seed in [613000443, 771002947] {
        let tally = fuzz::run_crossings(seed, false);
        assert!(tally.failures.is_empty(), "{tally}");
    }
}

#[test]
fn a_rivals_line_is_one_conflict_with_the_text_that_was_typed_anew_though_lines_were_added_after_that() {
    const TEXT: &str = "Pump\nSet 45 psi.\nPress start.\n";
    for case in 0..2 * 4 * 2 * 4 * 2 {
        let [[busy, mate], [rival, _]] = [[[SHIP, MATE], [SHORE, READER]], [[SHORE, READER], [SHIP, MATE]]][case % 2];
        let tail = ["", "Wait.\nStop it.\n"][case / 64];
        let mut fleet = apart(&[TEXT, tail].concat(), |fleet| {
            match case / 2 % 4 {
                0 => fleet.splice(busy, 0..TEXT.len(), &TEXT.replace("Pump", "Bilge")),
                1 => fleet.import_lines(busy, 0..TEXT.len(), &TEXT.replace("Pump", "Bilge")),
                way => {
                    fleet.splice(busy, 0..TEXT.len(), "");
                    [Fleet::restore_text, Fleet::undo_to][way - 2](fleet, busy, 0..0, TEXT);
                }
            }
            [Fleet::splice, Fleet::import_lines][case / 8 % 2](fleet, rival, 5..17, "Set 48 psi.\n");
            fleet.run_for(HOUR / 10);
            let end = fleet.text(busy).len() - tail.len();
            match case / 16 % 4 {
                0 => fleet.splice(busy, end..end, "Log it.\nGo in.\n"),
                1 => fleet.splice(mate, end..end, "Log it.\nGo in.\n"),
                2 => fleet.import_lines(busy, end..end, "Log it.\nGo in.\n"),
                _ => {
                    fleet.crash(busy, Crash::PowerLoss);
                    fleet.start(busy);
                    fleet.run_for(HOUR / 10);
                    fleet.splice(busy, end..end, "Log it.\n");
                }
            }
        });
        let conflicts = fleet.conflicts(READER).unwrap();
        let [it] = &conflicts[..] else { panic!("{case}: {conflicts:?}") };
        assert!(it.text.contains("45") && it.text.contains("48") && it.sides.len() > 1, "{case}: {it:?}");
        assert!(it.choices.iter().flatten().all(|choice| choice.matches("Log it.").count() == 1), "{case}: {it:?}");
    }
}

#[test]
fn each_copy_of_a_line_is_marked_whatever_stands_between_them() {
    for seed in [630, 771000203, 771000356, 771000491, 771001038, 771001155] {
        let tally = fuzz::run_crossings(seed, false);
        assert!(tally.failures.is_empty(), "{tally}");
    }
}

#[test]
fn a_wording_that_an_import_has_outdated_is_no_side_though_no_checkpoint_has_the_import() {
    let tally = fuzz::run_crossings(771001599, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn no_choice_doubles_words_once_a_settlement_is_undone() {
    let tally = fuzz::run_corrections(772001404, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn a_choice_runs_no_line_into_one_that_only_the_rival_added() {
    for [adder, other] in [[SHIP, SHORE], [SHORE, SHIP]] {
        for (old, new, line) in [(4..8, "Sled", "Sled out"), (4..4, "Red ", "Red Boat out")] {
            let mut fleet = apart("Top\nBoat out\nEnd\n", |fleet| {
                fleet.splice(adder, 4..4, "Mast up\nHut shut\n");
                fleet.splice(other, old, new);
            });
            let due = |line| format!("Top\nMast up\nHut shut\n{line}\nEnd\n");
            if fleet.text(READER) != due(line) {
                let all = choices(&mut fleet);
                assert!(
                    all.contains(&due(line)) && all.iter().all(|it| [line, "Boat out"].map(due).contains(it)),
                    "{all:?}"
                );
            }
        }
    }
}

#[test]
fn no_choice_puts_a_change_over_a_line_that_only_looks_like_its_own() {
    const TEXT: &str = "Turn pump 2 by hand.\nTurn valve 37 by hand.\nTurn valve 3 by motor.\nTurn pump 8 by hand.\n\
                        Turn valve 1 by hand.\nTurn valve 47 by motor.\nTurn pump 6 by motor.\n";
    let mut fleet = apart(TEXT, |fleet| {
        fleet.insert_after(SHIP, "valve 37", " or 4");
        fleet.splice(SHORE, 0..TEXT.len(), &TEXT.replace("Turn valve 3 by", "Shut valve 3 by"));
    });
    let all = choices(&mut fleet);
    assert!(!all.is_empty() && all.iter().all(|it| it.contains("Turn valve 1 by hand.\n")), "{all:?}");
}

#[track_caller]
fn assert_choices_have_only(fleet: &mut Fleet, lines: &str) {
    let text = fleet.text(READER);
    for it in fleet.conflicts(READER).unwrap() {
        for choice in it.choices.iter().flatten() {
            let after = [&text[..it.position], choice, &text[it.position + it.text.len()..]].concat();
            assert!(after.lines().all(|line| lines.lines().any(|it| it == line)), "{after:?}");
        }
    }
}

#[test]
fn a_choice_does_not_break_a_rivals_line_that_goes_on_beyond_the_passage() {
    for [busy, other] in [[SHIP, SHORE], [SHORE, SHIP]] {
        let mut fleet = apart("Mast up\nBoat out\n", |fleet| {
            fleet.splice(busy, 8..8, "Hut shut now\n");
            fleet.import_lines(other, 8..8, "Sled lost\n");
            fleet.splice(busy, 0..8, "Flag up\n");
        });
        assert_choices_have_only(&mut fleet, "Mast up\nFlag up\nHut shut now\nSled lost\nBoat out\n");
    }
}

#[test]
fn a_choice_does_not_keep_half_a_line_of_a_rival_whose_wording_is_known_in_part() {
    const TEXT: &str = "Mast is up\nBoat is out\nHut is shut\n";
    for [busy, other] in [[SHIP, SHORE], [SHORE, SHIP]] {
        let mut fleet = apart(TEXT, |fleet| {
            for peer in [busy, other] {
                fleet.splice(peer, 0..TEXT.len(), "");
                fleet.restore_text(peer, 0..0, TEXT);
            }
            fleet.run_for(HOUR / 10);
            fleet.splice(busy, 23..23, "Sled lost\n");
            "Go in\n".char_indices().for_each(|(at, key)| fleet.splice(busy, 33 + at..33 + at, &key.to_string()));
        });
        assert_choices_have_only(&mut fleet, &format!("{TEXT}Sled lost\nGo in\n"));
    }
}

#[test]
fn no_choice_deletes_a_word_that_two_settled_on_though_only_one_copy_of_it_is_left() {
    const TEXT: &str = "Drain the tank.\nOpen upper valve slowly. Then start the pump.\n";
    let (due, mut seen) = (TEXT.replace("upper", "bypass"), 0);
    for [editor, other] in [[SHIP, SHORE], [SHORE, SHIP]] {
        for appender in [editor, other] {
            let mut fleet = apart(TEXT, |fleet| {
                fleet.import_lines(
                    editor,
                    16..TEXT.len(),
                    &TEXT[16..].replace("upper", "lower").replace("pump", "fan"),
                );
                fleet.import_lines(
                    other,
                    16..TEXT.len(),
                    &TEXT[16..].replace("upper", "left").replace("pump", "motor"),
                );
            });
            let conflict = fleet.conflicts(READER).unwrap().remove(0);
            let choice = &due[conflict.position..];
            fleet.isolate(&[SHIP, MATE]);
            for peer in [editor, other] {
                fleet.settle_conflict(peer, &conflict, Some(choice)).unwrap();
            }
            fleet.run_for(5 * SECOND);
            fleet.append(appender, "Logged at noon.\n");
            fleet.run_for(HOUR / 10);
            meet(&mut fleet);
            fleet.run_for(HOUR / 10);
            let due = format!("{due}Logged at noon.\n");
            if fleet.text(READER) != due {
                let all = choices(&mut fleet);
                assert!(all.iter().all(|it| *it == due), "{all:?}");
                seen += all.len();
            }
        }
    }
    assert!(seen > 0, "no copy was left over");
}

#[test]
fn no_choice_deletes_what_a_third_has_typed_before_a_dispute_was_raised_there() {
    let tally = fuzz::run_crossings(4_200_000_562, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn a_side_of_one_word_is_whole_though_its_author_answered_before_it_had_all_of_the_rivals_keys() {
    let tally = fuzz::run_crossings(778_000_261, false);
    assert!(tally.failures.is_empty(), "{tally}");
}

#[test]
fn the_side_of_a_restore_that_was_corrected_twice_has_no_lines_that_a_rival_appended() {
    let tally = fuzz::run_crossings(4_400_000_537, false);
    assert!(tally.failures.is_empty(), "{tally}");
}
