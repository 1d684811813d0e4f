use super::Finding::{Beside, Conflict, Heading, Same};
use super::*;
use driftline_node::ids::Ids;
use driftline_text::{Document, Id, StreamId};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

/// A document on the real text engine, and the base of a file that was exported from it.
struct Export {
    document: Document,
    next_id: Id,
    base: (String, Origins),
}

impl Export {
    fn of(text: &str) -> Export {
        let next_id = Id { stream: StreamId(1), counter: 0 };
        let mut export = Export { document: Document::new(), next_id, base: Default::default() };
        export.patch(Patch(0, 0, text.into()));
        export.base = (text.into(), export.origins());
        export
    }

    fn origins(&self) -> Origins {
        Origins::of(&Vec::from_iter(self.document.runs(0..usize::MAX).into_iter().map(Ids)))
    }

    fn patch(&mut self, Patch(position, deleted, inserted): Patch) {
        if deleted > 0 {
            self.next_id = self.document.delete(self.next_id, position, deleted).unwrap().span().end();
        }
        if !inserted.is_empty() {
            self.next_id = self.document.insert(self.next_id, position, &inserted).unwrap().span().end();
        }
    }

    /// Checks that every intact passage reads as it says.
    fn import(&mut self, file: &str) -> Merged {
        let mut merged =
            merge((&self.base.0, &self.base.1), (&self.document.text(), &self.origins()), file, &Doubts::default());
        merged.origins.resolve(self.next_id.plus(merged.patches.iter().filter(|it| it.1 > 0).count() as u64));
        merged.patches.iter().for_each(|patch| self.patch(patch.clone()));
        self.base = (file.into(), merged.origins.clone());
        for Passage { after, before, text, rival, .. } in &merged.passages {
            // The line end before deleted last lines goes too, if the file's last line is open.
            let Some(start) = after.map_or(Some(0), |it| Some(self.document.stretches_of(it.0).pop()?.end)) else {
                assert!(text.is_empty() && before.is_none());
                continue;
            };
            let end = before.map_or(self.document.len(), |it| self.document.stretches_of(it.0)[0].start);
            assert!(rival.is_some() || *text == self.document.slice(start..end).unwrap(), "{text:?} is not there");
        }
        merged
    }
}

/// `theirs` is the base, with each of a colleague's edits as `{deleted|inserted}`.
fn edited(theirs: &str) -> Export {
    let parts = Vec::from_iter(theirs.split(['{', '|', '}']));
    let mut export = Export::of(&String::from_iter(parts.chunks(3).flat_map(|it| it.iter().take(2).copied())));
    let mut position = 0;
    for [kept, deleted, inserted] in parts.as_chunks().0 {
        position += kept.chars().count();
        export.patch(Patch(position, deleted.chars().count(), inserted.to_string()));
        position += inserted.chars().count();
    }
    export
}

#[track_caller]
fn check(theirs: &str, file: &str, text: &str, findings: &[(Finding, usize)]) {
    for end in ["\n", "\r\n", "\r"] {
        let mut export = edited(&theirs.replace('\n', end));
        let merged = export.import(&file.replace('\n', end));
        assert_eq!((&*export.document.text().replace(end, "\n"), &*merged.findings), (text, findings), "with {end:?}");
        let is_conflict = findings.iter().any(|(finding, _)| *finding == Conflict);
        assert_eq!(merged.passages.iter().any(|passage| passage.rival.is_some()), is_conflict);
    }
}

#[test]
fn changes_to_different_lines_merge_in_silence() {
    check("{a|🐧}\nb\nc\nd\n{|e\n}", "a\nb\nC\nd\n", "🐧\nb\nC\nd\ne\n", &[]);
    check("{a|A}\n\nc\n", "a\n\nC\n", "A\n\nC\n", &[]);
    check("# Jobs {5|6} Jan\nrope\nmast\ndoor\n", "# Jobs 5 Jan\nrope\ndoor\n", "# Jobs 6 Jan\nrope\ndoor\n", &[]);
}

#[test]
fn two_wordings_of_a_line_both_stay_whole_as_a_conflict() {
    check("Bolts\nAt 1{2|3}:30\n", "Bolts\nAt 12:45\n", "Bolts\nAt 13:30\nAt 12:45\n", &[(Conflict, 2)]);
    check("11 -11.0 {ok|iced}\n", "11 -11.5 ok\n", "11 -11.0 iced\n11 -11.5 ok\n", &[(Conflict, 1)]);
    check("a\n{b 1\n|}c\n", "a\nb 2\nc\n", "a\nb 2\nc\n", &[(Conflict, 2)]);
    check("a\nb {1|2}\nc\n", "a\nc\n", "a\nb 2\nc\n", &[(Conflict, 2)]);
    let passages = edited("Bolts\n1{2|3}0 Nm\nEnd\n").import("Bolts\n140 Nm\nEnd\n").passages;
    let [Passage { was, text, rival: Some(rival), .. }] = &passages[..] else { panic!("{passages:?}") };
    assert_eq!([was, text, rival], ["120 Nm\n", "140 Nm\n", "130 Nm\n"]);
}

#[test]
fn a_section_that_both_add_is_a_conflict_in_another_place_or_with_more() {
    const SECTION: &str = "\n# Daily checks\nThe fuel line has been checked for leaks and for ice.\n";
    for (file, is_conflict) in [
        (format!("a\n{SECTION}b\nc\n"), true),
        (format!("a\nb\nc\n{SECTION}More\n"), true),
        (format!("a\nb\nc\n{}", SECTION.replace("Daily", "Bo's")), false),
    ] {
        let findings = edited(&format!("a\nb\nc\n{{|{SECTION}}}")).import(&file).findings;
        assert_eq!(findings.iter().any(|it| it.0 == Conflict), is_conflict, "{file:?}");
    }
}

#[test]
fn one_line_that_both_add_in_different_places_is_a_conflict() {
    const STEP: &str = "Bleed the air from the suction hose.\n";
    let findings = edited(&format!("a\nb\nc\n{{|{STEP}}}d\n")).import(&format!("a\n{STEP}b\nc\nd\n")).findings;
    assert!(findings.iter().any(|it| it.0 == Conflict), "it is unmarked");
}

#[test]
fn a_conflict_takes_in_only_the_row_that_both_changed() {
    check("a {1|2}\nb {1|2}\nc {1|2}\n", "a 1\nb 3\nc 1\n", "a 2\nb 2\nb 3\nc 2\n", &[(Conflict, 2)]);
}

#[test]
fn the_same_change_counts_once() {
    check("Pump\n{12|14} l\n", "Pump\n14 l\n", "Pump\n14 l\n", &[(Same, 2)]);
    check("Pump\n{12|14} l\n{|Shut\n}End\n", "Pump\n14 l\nShut\nEnd\n", "Pump\n14 l\nShut\nEnd\n", &[(Same, 2)]);
    check("Pump\n{12|14} l\nEnd\n", "Pump\n14 l\nShut\nEnd\n", "Pump\n14 l\nShut\nEnd\n", &[(Same, 2)]);
    check("a\n{b\n|}c\n", "a\nc\n", "a\nc\n", &[]);
    check("a\n{|\n}c\n", "a\n\nc\n", "a\n\nc\n", &[]);
}

#[test]
fn an_entry_that_both_added_stands_twice() {
    check("Fuel\n{|Took 1.\n}", "Fuel\nTook 1.\n", "Fuel\nTook 1.\nTook 1.\n", &[(Beside, 2)]);
    check("Fuel\n{|Took 1.\n}\n", "Fuel\nTook 1.\n\n", "Fuel\nTook 1.\nTook 1.\n\n", &[(Beside, 2)]);
    check("Sched\n{|Hut A:\nWell.\n}", "Sched\nWell.\n", "Sched\nHut A:\nWell.\nWell.\n", &[(Beside, 2)]);
    check("Fuel\n{|Took 1.\n}Old\n", "Fuel\nTook 1.\nOld\n", "Fuel\nTook 1.\nTook 1.\nOld\n", &[(Conflict, 2)]);
}

#[test]
fn different_lines_that_both_added_at_one_place_follow_each_other_and_are_named() {
    check("- Boat\n{|\tBAD\n}End\n", "- Boat\n  - Dinghy\nEnd\n", "- Boat\n\tBAD\n  - Dinghy\nEnd\n", &[(Beside, 2)]);
}

#[test]
fn an_open_last_line_is_the_same_line() {
    check("1{|\n2}", "1\n3", "1\n2\n3", &[(Beside, 2)]);
    check("1\n{|theirs}", "1\nours\n", "1\ntheirs\nours\n", &[(Beside, 2)]);
    check("0\n1{|\n2}", "0\n1\n", "0\n1\n2", &[]);
    check("0\n{1|2}", "0\n1\n", "0\n2", &[]);
    check("{0|9}\n1\n2", "0\n1\n2\n", "9\n1\n2\n", &[]);
}

#[test]
fn a_change_goes_to_its_own_line_among_twins() {
    check("{Pump\n\n|}Pump\n\nPump\n", "Pump\n\nPump hard\n\nPump\n", "Pump hard\n\nPump\n", &[(Beside, 1)]);
    let theirs = "{|1: Isolate\n}{1|2}: Open A\n{2|3}: Shut B\n{3|4}: Shut B\n";
    let text = "1: Isolate\n2: Open A\n3: Shut B\n4: Shut B\n3: Shut B slowly\n";
    check(theirs, "1: Open A\n2: Shut B\n3: Shut B slowly\n", text, &[(Beside, 3), (Conflict, 4)]);
}

#[test]
fn a_change_stays_under_its_heading_where_sections_have_the_same_lines() {
    for (title, rule, gap) in [("", "## ", "\n"), ("# Huts\n\n", "", "\n"), ("", "---\n", "\n"), ("", "", "")] {
        // A capital stands for a section whose food has run out.
        let huts = |names: &str, none: &str| {
            let section = |name: char| {
                let (food, name) = (if name.is_uppercase() { none } else { "ok" }, name.to_ascii_lowercase());
                format!("{rule}Hut {name}\nfuel: ok\nfood: {food}\nradio: ok\n{gap}")
            };
            title.to_owned() + &String::from_iter(names.chars().map(section))
        };
        for [theirs, file, both] in
            [["aBc", "bcd", "Bcd"], ["abC", "bcd", "bCd"], ["Abc", "dab", "dAb"], ["aBc", "ab", "aB"]]
        {
            check(&huts(theirs, "{ok|none}"), &huts(file, ""), &huts(both, "none"), &[]);
        }
    }
}

#[test]
fn a_new_section_does_not_split_one_that_a_colleague_wrote_in_the_place_of_another() {
    let [ice, stove, rope] = ["ice", "stove", "rope"].map(|it| format!("## {it}\n\nMind the {it}.\n\nWARNING\n\n"));
    check(&format!("{{{ice}|{stove}}}End\n"), &format!("{rope}{ice}End\n"), &format!("{rope}{stove}End\n"), &[]);
}

#[test]
fn a_change_under_a_heading_that_the_other_side_has_reworded_is_named() {
    for form in ["# @\n## Engine\nfuel: %\n", "@\n====\nfuel: %\n", "name: @\noil: ok\nfuel: %\n"] {
        let filled = |name, fuel| form.replace('@', name).replace('%', fuel);
        let both = filled("Crane", "LEAK");
        check(&filled("{Boat|Crane}", "ok"), &filled("Boat", "LEAK"), &both, &[(Heading, 3)]);
        check(&filled("Boat", "{ok|LEAK}"), &filled("Crane", "ok"), &both, &[(Heading, 3)]);
    }
    check("# {Log|Rows}\n1\n", "# Log\n1\n2\n", "# Rows\n1\n2\n", &[]);
    check("# {Boat|Crane}\n# Hut\n\nCold\n", "# Boat\n# Hut\n\nWarm\n", "# Crane\n# Hut\n\nWarm\n", &[]);
}

#[test]
fn a_change_to_a_line_that_the_file_cannot_tell_from_its_twin_is_a_conflict() {
    let (theirs, file) = ("Step 1: Shut A\nStep 2: Shut {A|B}\n", "Step 1: Vent\nStep 2: Shut A\nStep 3: Shut A\n");
    check(theirs, file, "Step 1: Vent\nStep 2: Shut B\nStep 3: Shut A\n", &[(Beside, 1), (Conflict, 2), (Beside, 3)]);
    let is_conflict = |theirs, file| edited(theirs).import(file).passages.iter().any(|it| it.rival.is_some());
    assert!(is_conflict("1. Pump{| hard}\n2. Pump\n3. Pump\n4. Stop\n", "1. Pump\n2. Pump\n3. Stop\n"));
    assert!(is_conflict("Pump{| hard}\nPump\nPump\nStop\n", "Pump\nPump\nStop\n"));
    assert!(!is_conflict("1. Open{| it}\n2. Wait\n3. Pump\n4. Stop\n", "1. Open\n2. Wait\n3. Stop\n"));
}

#[test]
fn a_line_that_one_side_has_replaced_stays_gone_if_the_other_adds_its_replacement_too() {
    check("-21\n{-99|-22}\n", "-21\n-99\n-22\n", "-21\n-22\n-22\n", &[(Conflict, 3)]);
    check("{Carl|Bo}\nEnd\n", "Bo\nCarl\nEnd\n", "Bo\nBo\nEnd\n", &[(Conflict, 1)]);
    check("Carl\n{|Bo\n}End\n", "Bo\nEnd\n", "Bo\nBo\nEnd\n", &[(Conflict, 1)]);
}

#[test]
fn a_rule_is_not_taken_for_its_twin() {
    check("{---\nHut a\n|}---\nHut b\n", "---\nHut a\n", "", &[(Beside, 1)]);
    let (theirs, file) = ("{---\nHut a\n|}---\nHut b\n", "===\nHut a\n---\nHut b\n");
    check(theirs, file, "===\n---\nHut b\n", &[(Conflict, 1)]);
    let passages = edited(theirs).import(file).passages;
    let [Passage { was, text, rival: Some(rival), .. }] = &passages[..] else { panic!("{passages:?}") };
    assert_eq!([was, text, rival], ["---\nHut a\n", "===\nHut a\n", ""]);
}

#[test]
fn lines_that_only_a_colleague_has_touched_stay_deleted() {
    let theirs = "Top\n{a\nb\nc\nd\n|}End\n";
    check(theirs, "Top\na\nb\nc\nEnd\n", "Top\nEnd\n", &[]);
    check(theirs, "Top\na\nb\nnote\nc\nd\nEnd\n", "Top\nnote\nEnd\n", &[(Conflict, 2)]);
}

#[test]
fn rows_that_were_swapped_or_shifted_take_no_word_of_anothers() {
    let text = "10:00 tank 1 shut\n11:00 tank 2 open\n10:00 tank 2 open\n11:00 tank 1 open\n";
    let file = "10:00 tank 2 open\n11:00 tank 1 open\n";
    check("10:00 tank 1 {open|shut}\n11:00 tank 2 open\n", file, text, &[(Conflict, 1)]);
    check("1: 20\n2: 30{| iced}\n", "1: 30\n2: 40\n", "1: 20\n2: 30 iced\n1: 30\n2: 40\n", &[(Conflict, 1)]);
}

#[test]
fn a_line_under_one_that_a_colleague_changed_or_took_away_is_a_conflict() {
    check("## {Boat|Crane}\nfuel: ok\n", "## Boat\nfuel: LEAK\n", "## Crane\nfuel: LEAK\n", &[(Conflict, 2)]);
    check("## Tank {1|2}\n[ ] dry\n", "## Tank 1\n[x] dry\n", "## Tank 2\n[x] dry\n", &[(Conflict, 2)]);
    check("Mast\n{Boat\n|}Hut\n{|Boat\n}", "Mast\nBoat\n BAD\nHut\n", "Mast\n BAD\nHut\nBoat\n", &[(Conflict, 2)]);
    check("## Boat\nfuel: {ok|LEAK}\n", "## Crane\nfuel: ok\n", "## Crane\nfuel: LEAK\n", &[(Beside, 1)]);
}

#[test]
fn a_line_that_one_moved_and_the_other_deleted_is_named() {
    check("{a\n|}b\nc\nd\n", "b\nc\nd\na\n", "b\nc\nd\na\n", &[(Conflict, 4)]);
    check("{a\n|}b\nc\nd\n{|a\n}", "b\nc\nd\n", "b\nc\nd\na\n", &[(Beside, 4)]);
}

#[test]
fn the_last_line_end_stays_so_that_a_late_word_does_not_pass_for_an_entry() {
    let patches = Export::of("Set 45\n").import("Set 55\n").patches;
    assert_eq!(patches, [Patch(0, 6, "".into()), Patch(0, 0, "Set 55".into())]);
}

#[test]
fn a_base_without_ids_merges_by_its_text() {
    let mut export = edited("{a|A}\nb\nc\nd {1|2}\n");
    export.base.1 = Origins::default();
    assert_eq!(export.import("a\nb\nnew\nc\nd 3\n").findings, [(Conflict, 5)]);
    assert_eq!(export.document.text(), "A\nb\nnew\nc\nd 2\nd 3\n");
}

#[test]
fn a_huge_line_that_grew_is_not_typed_anew() {
    let line = "å".repeat(1 << 20);
    let patches = Export::of(&line).import(&(line.clone() + "!")).patches;
    assert!(patches.iter().map(|patch| patch.1 + patch.2.len()).sum::<usize>() < line.len() / 10);
}

/// Drops, rewrites and adds some lines. Many are twins, and each of the others is new.
fn changed(text: &str, end: &str, rng: &mut SmallRng) -> String {
    let mut lines = Vec::from_iter(text.split_terminator(end).map(String::from));
    for _ in 0..rng.random_range(0..4) {
        let (at, new) = (rng.random_range(0..=lines.len()), format!("é{}", rng.random::<u32>()));
        let added = Vec::from_iter([&*new, &new, "", "ok"].choose(rng).map(|line| line.to_string()));
        let added = if rng.random_bool(0.7) { added } else { Vec::new() };
        lines.splice(at..lines.len().min(at + rng.random_range(0..3)), added);
    }
    lines.join(end) + if rng.random_bool(0.7) && !lines.is_empty() { end } else { "" }
}

#[test]
fn no_new_line_is_lost_and_none_is_made_up_however_often_a_file_is_imported() {
    let first: u32 = rand::random();
    for seed in (0..20_000).map(|n| u64::from(first) + n) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (end, is_alone) = (*["\n", "\r\n", "\r"].choose(&mut rng).unwrap(), rng.random_bool(0.3));
        let mut export = Export::of(&(0..6).fold(String::new(), |text, _| changed(&text, end, &mut rng)));
        for _ in 0..4 {
            for _ in 0..if is_alone { 0 } else { rng.random_range(0..3) } {
                let old = export.document.text();
                let new = changed(&old, end, &mut rng);
                let [old, new] = [old, new].map(|text| Vec::from_iter(text.chars()));
                let same = crate::files::common::common(&old, &new);
                for (hunk, _) in crate::files::common::Stretch::whole(old.len(), new.len()).split(same) {
                    export.patch(Patch(hunk.new.start, hunk.old.len(), new[hunk.new].iter().collect()));
                }
            }
            let (base, theirs) = (export.base.0.clone(), export.document.text());
            let file = changed(&base, end, &mut rng);
            if end != "\n" && [&base, &theirs, &file].iter().all(|text| !text.contains(end)) {
                break;
            }
            let story = format!("seed {seed}: {base:?}, theirs {theirs:?}, ours {file:?}");
            let imported = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| export.import(&file)));
            assert!(imported.is_ok(), "{story}");
            let text = export.document.text();
            assert!(!is_alone || text == file, "{story} gives {text:?}");
            let [base, theirs, ours, all] =
                [&base, &theirs, &file, &text].map(|text| HashSet::<_>::from_iter(text.split_terminator(end)));
            let written = &theirs | &ours;
            let is_kept = written.difference(&base).all(|new| all.contains(new));
            assert!(is_kept && all.is_subset(&written), "{story} gives {text:?}");
        }
    }
}

#[test]
fn what_both_added_is_a_conflict_across_a_blank_line_and_at_the_end_unless_it_may_be_two_entries() {
    let is_conflict = |theirs: &[(usize, usize, &str)], file: &str| {
        let mut export = Export::of("Oil\n\nFuel\n");
        theirs.iter().for_each(|&(position, deleted, text)| export.patch(Patch(position, deleted, text.into())));
        export.import(file).findings.iter().any(|&(finding, _)| finding == Conflict)
    };
    for theirs in [(4, 0, "\nRope\n"), (5, 0, "Rope\n\n")] {
        assert!(is_conflict(&[theirs], "Oil\n\nRope\n\nFuel\n"));
    }
    let paragraph =
        "\nWarning: never open the valve while the pump is running, or the hose will burst at its collar.\n";
    assert!(is_conflict(&[(10, 0, paragraph)], &format!("Oil\n\nFuel\n{paragraph}")));
    assert!(is_conflict(&[(10, 0, "Rope\n"), (3, 0, "s")], "Oils\n\nFuel\nRope\n"));
    assert!(!is_conflict(&[(10, 0, "Rope\n")], "Oils\n\nFuel\nRope\n"));
}

#[test]
fn two_equal_entries_in_the_place_of_one_line_both_stay() {
    check("Fuel\n{(none yet)|Took 1.}\n", "Fuel\nTook 1.\n", "Fuel\nTook 1.\nTook 1.\n", &[(Conflict, 2)]);
}
