mod sections;
mod strays;

use super::*;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::collections::BTreeSet;
use std::process::Command;

fn merged(base: &str, theirs: &str, ours: &str) -> (String, Vec<usize>) {
    let Merged { patches, conflicts, .. } = merge(base, theirs, ours, Sent::Never);
    (patched(theirs, patches).into_iter().map(|(c, _)| c).collect(), conflicts)
}

/// Each character, with its place in `text` if it was there.
fn patched(text: &str, patches: Vec<Patch>) -> Vec<(char, Option<usize>)> {
    let mut chars = Vec::from_iter(text.chars().zip((0..).map(Some)));
    for Patch(position, deleted, inserted) in patches {
        chars.splice(position..position + deleted, inserted.chars().map(|c| (c, None)));
    }
    chars
}

#[test]
fn different_words_of_one_line_merge_and_the_same_change_counts_once() {
    assert_eq!(merged("a b c d e", "A b C d e", "a b C d E"), ("A b C d E".into(), vec![]));
}

#[test]
fn two_wordings_are_both_kept_whole_and_named() {
    let both = "Bolts\nTorque: 130 Nm\nTorque: 140 Nm\n".into();
    assert_eq!(
        merged("Bolts\nTorque: 120 Nm\n", "Bolts\nTorque: 130 Nm\n", "Bolts\nTorque: 140 Nm\n"),
        (both, vec![2])
    );
    assert_eq!(merged("a\nb 1\nc\n", "a\nc\n", "a\nb 2\nc\n"), ("a\nb 2\nc\n".into(), vec![2]));
}

#[test]
fn a_word_is_never_changed_on_a_line_that_only_looks_like_its_own() {
    let (base, opened) = ("Tank 2: shut and dry\n", "Tank 2: open and dry\n");
    for other in [
        "Tank 1: shut and dry\nTank 2: shut and wet\n",
        "Tank 1: shut and dry\nTank 2 is shut and wet\n",
        "Tank 2: shut and wet\nTank 3: shut and dry\n",
    ] {
        assert_eq!(merged(base, other, opened), (format!("{other}{opened}"), vec![3]));
        assert_eq!(merged(base, opened, other), (format!("{opened}{other}"), vec![1]));
    }
    let (third, other) = ("Tank 3: shut and dry\n", "Tank 3: shut and wet\n");
    let text = merged(&format!("{base}{third}"), other, &format!("{opened}{third}")).0;
    assert_eq!(text, format!("{opened}{other}"));
}

#[test]
fn a_change_stays_under_its_heading_where_sections_have_the_same_lines() {
    for heading in ["## ", "Hut "] {
        // A capital stands for a section whose first box is ticked.
        let section = |name: char| {
            let (tick, name) = (if name.is_uppercase() { 'x' } else { ' ' }, name.to_ascii_lowercase());
            format!("{heading}{name}\n[{tick}] Valve shut\n[ ] Radio check\n[ ] Stove off\n\n")
        };
        for [base, one, other, both] in
            [["abc", "aBc", "bcd", "Bcd"], ["abc", "dab", "Abc", "dAb"], ["abc", "aB", "Abc", "AB"]]
                .map(|texts| texts.map(|names| String::from_iter(names.chars().map(section))))
        {
            assert_eq!(merged(&base, &one, &other), (both.clone(), vec![]));
            assert_eq!(merged(&base, &other, &one), (both, vec![]));
        }
    }
}

#[test]
fn nor_does_it_leave_its_heading_in_silence_under_a_title_after_a_rule_or_with_no_blank_lines() {
    for (title, rule, gap) in [("# Huts\n\n", "", "\n"), ("", "---\n", "\n"), ("", "", "")] {
        let section = |name: char| {
            let (fuel, name) = (if name.is_uppercase() { "none" } else { "ok" }, name.to_ascii_lowercase());
            format!("{rule}Hut {name}\nfuel: {fuel}\nfood: ok\nradio: ok\n{gap}")
        };
        let [base, one, other, both] =
            ["abc", "aBc", "bcd", "Bcd"].map(|names| title.to_owned() + &String::from_iter(names.chars().map(section)));
        for (text, conflicts) in [merged(&base, &one, &other), merged(&base, &other, &one)] {
            assert!(text == both || gap.is_empty() && text.contains("none") && !conflicts.is_empty(), "{text}");
        }
    }
}

#[test]
fn a_change_does_not_pass_for_made_because_a_colleagues_new_section_reads_that_way() {
    let huts = |huts: &[&str]| {
        String::from_iter(huts.iter().map(|hut| {
            let lines = ["Hut", "winch", "tent", "skua", "crane"].iter().zip(hut.split(' '));
            format!("---\n{}rope: ok\n\n", String::from_iter(lines.map(|(what, is)| format!("{what}: {is}\n"))))
        }))
    };
    let [first, spare, last] = ["Monday ok low low low", "Spare low low ok ok", "Reserve low ok ok ok"];
    let theirs = huts(&[first, "Relief ok ok low low", spare]);
    let (text, conflicts) = merged(&huts(&[first, spare, last]), &theirs, &huts(&[first, "Spare ok low ok ok", last]));
    assert!(text.contains("Spare\nwinch: ok") || !conflicts.is_empty(), "{text}");
}

#[test]
fn a_new_section_does_not_split_one_that_a_colleague_wrote_in_the_place_of_another() {
    let [ice, wind, radio, stove, rope] = [
        "ice\n\nradio stove drift tank lamp lamp.\nstove valve fuel seal saw lamp.",
        "wind\n\ncable rope radio valve krill mast.\npump door snow ice skua cable.",
        "radio\n\nsaw fuel krill pump crane door.\ncrane saw tank skua hose door.",
        "stove\n\nrope vent valve saw tank seal.\nice hose tent flag crane stove.",
        "rope\n\nhose snow radio boat saw lamp.\nsaw tent radio rope flag lamp.",
    ]
    .map(|section| format!("## {section}\n\nWARNING: isolate the power first.\n\n"));
    let [base, theirs] = [ice, stove.clone()].map(|first| first + &wind + &radio);
    let (text, conflicts) = merged(&base, &theirs, &(rope.clone() + &base));
    assert_eq!((text, conflicts), (rope + &theirs, vec![]), "it is split");
}

#[test]
fn a_rule_that_is_left_over_where_both_sides_drop_a_section_is_named() {
    let [a, b] = ["a", "b"].map(|name| format!("---\nHut {name}\nfuel: ok\nfood: ok\n\n"));
    let (text, conflicts) = merged(&format!("{a}{b}"), &b, &a);
    assert!(text.is_empty() || !conflicts.is_empty(), "a rule is left");
}

#[test]
fn a_change_to_a_rule_that_could_be_its_twin_is_kept_beside_it_and_named() {
    let [a, b] = ["a", "b"].map(|name| format!("Hut {name}\nfuel: ok\nfood: ok\n\n"));
    let (text, conflicts) = merged(&format!("---\n{a}---\n{b}"), &format!("---\n{b}"), &format!("===\n{a}---\n{b}"));
    assert!(text == format!("---\n===\n{b}") && conflicts.contains(&1), "it went to its twin: {text}");
}

#[test]
#[should_panic(expected = "a rule is left")]
fn known_issue_a_rule_is_left_over_where_both_sides_drop_a_section() {
    let [a, b] = ["a", "b"].map(|name| format!("---\nHut {name}\nfuel: ok\nfood: ok\n\n"));
    assert_eq!(merged(&format!("{a}{b}"), &b, &a).0, "", "a rule is left");
}

#[test]
fn a_list_merges_though_its_title_or_its_first_job_is_new() {
    let jobs = "- [ ] rope\n- [ ] mast\n- [ ] door\n";
    for (top, their_top) in [("", "- [ ] sled\n"), ("# Jobs 5 Jan\n", "# Jobs 6 Jan\n")] {
        for mast in ["- [x] mast\n", ""] {
            let done = jobs.replace("- [ ] mast\n", mast);
            let [base, one, other, all] = [(top, jobs), (their_top, jobs), (top, &done), (their_top, &done)]
                .map(|(top, jobs)| [top, jobs].concat());
            for (text, conflicts) in [merged(&base, &one, &other), merged(&base, &other, &one)] {
                assert!(text == all && conflicts.is_empty(), "{text} {conflicts:?}");
            }
        }
    }
}

#[test]
fn a_change_to_a_form_whose_heading_is_new_is_made_and_named() {
    let huts = |name, fuel| format!("## Hut {name}\nfuel: {fuel}\nfood: ok\n\n## Hut b\nfuel: ok\nfood: ok\n");
    assert_eq!(merged(&huts("a", "ok"), &huts("c", "ok"), &huts("a", "low")), (huts("c", "low"), vec![2]));
}

#[test]
fn so_is_a_change_to_the_only_form() {
    let form = |name, fuel| format!("## {name}\nfuel: {fuel}\noil: ok\n");
    let [base, theirs, ours] = [form("Boat", "ok"), form("Crane", "ok"), form("Boat", "LEAK")];
    assert_eq!(merged(&base, &theirs, &ours), (form("Crane", "LEAK"), vec![2]));
}

#[test]
fn the_only_form_is_named_though_just_its_number_has_changed() {
    let form = |number, fuel| format!("## Tank {number}\nfuel: {fuel}\noil: ok\n");
    let (text, conflicts) = merged(&form(1, "ok"), &form(2, "ok"), &form(1, "LEAK"));
    assert!(!conflicts.is_empty(), "{text} is not named");
}

#[test]
fn or_its_heading_has_only_grown_or_has_no_mark() {
    for (was, is) in [("## Boat", "## Spare Boat"), ("Boat", "Crane"), ("Tank 1", "Tank 2"), ("Boat:", "Spare Boat:")] {
        let form = |name, fuel| format!("{name}\nfuel: {fuel}\noil: ok\n");
        let [base, one, other] = [form(was, "ok"), form(is, "ok"), form(was, "LEAK")];
        for got in [merged(&base, &one, &other), merged(&base, &other, &one)] {
            assert_eq!(got, (form(is, "LEAK"), vec![2]));
        }
    }
}

#[test]
fn or_its_name_stands_further_up() {
    for top in ["# ?\n## Engine\n", "# ?\n\n## Deck\n### Winch\n", "?\n\n", "?\n====\n", "?\noil: ok\n\n", "name: ?\n"]
    {
        let form = |name, fuel| format!("{}fuel: {fuel}\n", top.replace('?', name));
        let [base, one, other] = [form("Boat", "ok"), form("Crane", "ok"), form("Boat", "LEAK")];
        for got in [merged(&base, &one, &other), merged(&base, &other, &one)] {
            assert_eq!(got, (form("Crane", "LEAK"), vec![top.lines().count() + 1]));
        }
    }
}

/// Nothing tells it from any other field.
#[test]
#[should_panic(expected = "is not named")]
fn known_issue_a_form_is_not_named_if_its_name_is_in_the_middle() {
    let form = |name, fuel| format!("oil: ok\nname: {name}\nfuel: {fuel}\n");
    let (text, conflicts) = merged(&form("Boat", "ok"), &form("Crane", "ok"), &form("Boat", "LEAK"));
    assert!(!conflicts.is_empty(), "{text} is not named");
}

/// Were it the date of a list of jobs, no warning would be wanted.
#[test]
#[should_panic(expected = "is not named")]
fn known_issue_a_list_is_not_named_if_just_its_number_has_changed() {
    let list = |number, state| format!("## Tank {number}\n- [{state}] drained\n");
    let (text, conflicts) = merged(&list(1, ' '), &list(2, ' '), &list(1, 'x'));
    assert!(!conflicts.is_empty(), "{text} is not named");
}

#[test]
fn the_same_correction_of_a_last_line_in_brackets_counts_once() {
    for text in ["Pump\n(see page 4).\n", "Pump\nsee page 4\n"] {
        assert_eq!(both("Pump\n(see page 4)\n", text).0, text);
    }
}

#[test]
fn lines_that_have_only_grown_are_no_new_passage() {
    let grown = |between| format!("hose: ok but for a kink\n{between}pump: ok since it was oiled\n");
    assert_eq!(merged("hose: ok\npump: ok\n", &grown(""), "hose: ok\nsaw: low\npump: ok\n").0, grown("saw: low\n"));
}

/// It takes under a second, and many minutes if the word is read again for each line.
#[test]
fn many_lines_are_dropped_before_a_long_word_in_good_time() {
    let (rows, word) = (String::from_iter((0..20_000).map(|n| format!("r{n} x\n"))), "A".repeat(3_000_000) + "\nend\n");
    let [base, theirs, ours] =
        [("top", &*rows), ("top 2", &rows), ("top", "")].map(|(top, rows)| format!("{top}\n{rows}{word}"));
    let (done, is_done) = std::sync::mpsc::channel();
    std::thread::spawn(move || done.send(merge(&base, &theirs, &ours, Sent::Never).patches.len()));
    assert_eq!(is_done.recv_timeout(std::time::Duration::from_secs(60)), Ok(1));
}

#[test]
fn neighbouring_lines_and_two_entries_in_a_log_are_no_conflict() {
    assert_eq!(merged("a\nb\nc\n", "b\nc\n", "a\nB\nc\n"), ("B\nc\n".into(), vec![]));
    assert!(merged("1", "1\n2\ncalm", "1\n3\ncalm").1.is_empty());
    assert_eq!(merged("1\n", "1\n2\ncalm\n", "1\n3\ncalm\n").0, "1\n2\ncalm\n3\ncalm\n");
    assert_eq!(merged("1", "1\n2", "1\n3").0, "1\n2\n3");
}

#[test]
fn an_entry_that_reads_like_part_of_a_colleagues_is_kept_unless_it_may_have_been_sent() {
    let (base, theirs, ours) = ("Sched\n", "Sched\nHut A:\nAll well.\n", "Sched\nAll well.\n");
    assert_eq!(merged(base, theirs, ours), (format!("{theirs}All well.\n"), vec![2]));
    assert_eq!(merged(base, ours, ours), (ours.into(), vec![2]));
    assert_eq!(merge(base, theirs, ours, Sent::Perhaps).patches, []);
}

#[test]
fn an_entry_that_two_people_wrote_is_kept_twice_and_named_if_one_wrote_more() {
    for entry in ["Took 1 drum.\n", "All well.\n", "Fuel run\nTook a drum.\nAll well.\n"] {
        let more = format!("{entry}Hut B is locked.\n");
        for (theirs, ours) in [(entry, &*more), (&*more, entry)] {
            let got = merged("Log\n", &format!("Log\n{theirs}"), &format!("Log\n{ours}"));
            assert_eq!(got, (format!("Log\n{theirs}{ours}"), vec![2]));
        }
    }
    assert_eq!(merged("1\n", "1\n2\nnote\n", "1\n2\n3\n").1, [2]);
}

#[test]
#[should_panic(expected = "the shared lines stand twice")]
fn known_issue_lines_that_came_from_another_copy_of_the_file_are_doubled() {
    let got = [("1\n", "1\n2\n", "1\n2\n3\n"), ("1\n", "1\n2\n3\n", "1\n2\n"), ("", "a\nb\nc\n", "a\nb\nc\nd\n")]
        .map(|(base, theirs, ours)| merged(base, theirs, ours).0);
    assert_eq!(got, ["1\n2\n3\n", "1\n2\n3\n", "a\nb\nc\nd\n"], "the shared lines stand twice");
}

#[test]
#[should_panic(expected = "the row stands twice")]
fn known_issue_a_row_from_another_copy_is_doubled_after_a_colleagues_note() {
    assert_eq!(merged("1\n", "1\nnote\n2\n", "1\n2\n").0, "1\nnote\n2\n", "the row stands twice");
}

/// Were it a step that a manual lacks, it would be wanted once.
#[test]
#[should_panic(expected = "one of the two drums is missing")]
fn known_issue_an_entry_that_two_people_added_in_the_middle_counts_once() {
    let (base, both) = ("Fuel\nOld\n", "Fuel\nTook 1 drum.\nOld\n");
    let Merged { patches, conflicts, .. } = merge(base, both, both, Sent::NorByACopy);
    assert_eq!(conflicts, [2]);
    assert!(!patches.is_empty(), "one of the two drums is missing");
}

/// Two people have each made `text` of `base`.
fn both(base: &str, text: &str) -> (String, Vec<usize>) {
    let Merged { patches, conflicts, .. } = merge(base, text, text, Sent::NorByACopy);
    (String::from_iter(patched(text, patches).into_iter().map(|(c, _)| c)), conflicts)
}

#[test]
fn empty_lines_beyond_an_entry_do_not_make_it_count_once() {
    assert_eq!(both("Fuel\n\n", "Fuel\nTook 1.\n\n"), ("Fuel\nTook 1.\nTook 1.\n\n".into(), vec![2]));
    assert_eq!(both("\nOld\n", "\nTook 1.\nOld\n"), ("\nTook 1.\nTook 1.\nOld\n".into(), vec![2]));
}

#[test]
fn a_first_entry_in_the_place_of_a_stub_counts_twice_and_any_line_that_both_replaced_is_named() {
    for (entry, end) in
        [("Took 1 drum.\n", ""), ("Took 1 drum.\n", "\n"), ("Fuel run\nTook 1 drum.\n", ""), ("1\n", "")]
    {
        let [base, text] = ["(none yet)\n", entry].map(|it| format!("Log\n{it}{end}"));
        assert_eq!(both(&base, &text), (format!("Log\n{entry}{entry}{end}"), vec![2]));
        assert_eq!(merged(&base, &text, &text), (text, vec![2]));
    }
    assert_eq!(both("Log\nnothing\n", "Log\nTook 1.\n"), ("Log\nTook 1.\n".into(), vec![2]));
    assert_eq!(both("Log\n(nome yet)\n", "Log\n(none yet)\n"), ("Log\n(none yet)\n".into(), vec![]));
}

#[test]
fn only_an_entry_at_the_top_or_the_end_counts_twice_for_being_anothers() {
    assert_eq!(both("Fuel", "Fuel\nTook 1 drum."), ("Fuel\nTook 1 drum.\nTook 1 drum.".into(), vec![2]));
    assert_eq!(both("Old\n", "Took 1 drum.\nOld\n"), ("Took 1 drum.\nTook 1 drum.\nOld\n".into(), vec![1]));
    for (base, text) in [("a\nb\n", "a\nnew\nb\n"), ("a\nb\n", "a\nB\n"), ("a\nb\n", "a\nc\nd\n"), ("a\n", "a\n\n")] {
        assert_eq!(both(base, text).0, text);
    }
}

#[test]
fn a_blank_line_outlasts_a_change_to_carriage_returns() {
    assert_eq!(merged("a\nb\n", "a\n\nb\n", "a\rb\r").0, "a\r\rb\r");
}

/// A late correction holds on to the characters of its row.
#[test]
fn rows_keep_their_characters_when_a_column_of_readings_changes() {
    let starts: [fn(usize) -> String; 2] =
        [|n| format!("2027-01-{:02} {:02}:{}0", 1 + n / 144, n / 6 % 24, n % 6), |n| format!("Tank {n}")];
    for (seed, start) in (0..20).zip(starts.iter().cycle()) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let [mut old, mut new] = [(); 2]
            .map(|()| Vec::from_iter((0..300).map(|n| format!("{},{},ok\n", start(n), rng.random_range(0..500)))));
        let dropped = (seed % 4 < 2).then(|| rng.random_range(0..300));
        dropped.into_iter().for_each(|at| drop(new.remove(at)));
        let base = old.concat();
        let chars = patched(&base, merge(&base, &base, &new.concat(), Sent::Never).patches);
        dropped.into_iter().for_each(|at| old[at] = old[at].replace('\n', " "));
        let ends = chars.iter().filter(|it| it.0 == '\n').map(|it| it.1);
        assert!(ends.eq(old.concat().match_indices('\n').map(|it| Some(it.0))), "seed {seed}");
    }
}

#[test]
fn two_changes_to_a_row_merge_if_it_has_kept_its_time_and_its_place() {
    let starts: [fn(usize) -> String; 3] =
        [|n| format!("{n}:00"), |n| format!("2027-01-{n}"), |n| format!("2027-01-11 {n}:00")];
    for (start, rows, added) in starts.into_iter().flat_map(|it| [(it, 2, ""), (it, 4, ""), (it, 4, "Calm.\n")]) {
        let base = String::from_iter((10..10 + rows).map(|n| start(n) + " -11.0 4 ok\n"));
        let theirs = base.replace(&(start(11) + " -11.0 4 ok"), &(start(11) + " -11.0 4 iced"));
        let correct = |text: &str| text.replace("-11.0", "-11.5") + added;
        assert_eq!(merged(&base, &theirs, &correct(&base)), (correct(&theirs), vec![]));
        assert_eq!(merged(&base, &correct(&base), &theirs), (correct(&theirs), vec![]));
    }
}

/// We swap the times of two tanks, and a colleague shuts the first.
fn swap_two_rows(between: &str) {
    let rows = |first, second| format!("10:00 tank {first}\n{between}11:00 tank {second}\n");
    let (text, conflicts) = merged(&rows("1 open", "2 open"), &rows("1 shut", "2 open"), &rows("2 open", "1 open"));
    assert!(text.contains("tank 1 shut") && !conflicts.is_empty(), "the wrong tank is shut: {text}");
}

#[test]
fn two_changes_to_a_row_do_not_merge_if_it_has_swapped_times_with_another() {
    swap_two_rows("");
}

#[test]
fn nor_if_an_unchanged_row_stands_between_the_two() {
    swap_two_rows("10:30 Lunch\n");
}

#[test]
fn a_corrected_last_row_is_not_taken_for_a_new_one() {
    let (was, corrected, theirs, ours) = ("23:00 -12.5 ok\n", "23:00 -13.0 ok\n", "23:10 -9.0 ok\n", "23:20 -8.5 ok\n");
    let got = merged(was, &[was, theirs].concat(), &[corrected, ours].concat());
    assert_eq!(got, ([corrected, theirs, ours].concat(), vec![]));
}

/// A column has changed too, so nothing else says which row is which.
#[test]
fn two_changes_to_a_row_do_not_merge_if_its_time_has_moved_or_repeats_or_is_only_a_number() {
    for (before, after) in [
        ("10:00 11:00 12:00 13:00 14:00", "11:00 12:00 13:00 14:00 15:00"),
        ("11:00 11:00 11:00 11:00 11:00", "11:00 11:00 11:00 11:00 11:00"),
        ("9 10 11 12 13", "9 10 11 12 13 14"),
    ] {
        let rows = |starts: &str, rest| Vec::from_iter(starts.split(' ').map(|start| format!("{start} {rest}\n")));
        let [base, ours] = [rows(before, "-11.0 12 ok"), rows(after, "-11.5 12 ok")];
        let mut theirs = base.clone();
        theirs[2] = theirs[2].replace("ok", "iced");
        let (text, conflicts) = merged(&base.concat(), &theirs.concat(), &ours.concat());
        assert!(text.contains(&theirs[2]) && !conflicts.is_empty(), "{text}");
    }
}

/// A colleague puts a step first, and we change the last, which reads like the one before it.
fn change_a_step_that_repeats(label: fn(usize) -> String) -> (String, (String, Vec<usize>)) {
    let list = |steps: &[&str]| String::from_iter(steps.iter().zip(1..).map(|(step, n)| label(n) + step + "\n"));
    let [base, theirs] =
        [list(&["Open A", "Shut B now", "Shut B now"]), list(&["Isolate", "Open A", "Shut B now", "Shut B now"])];
    let got = merged(&base, &theirs, &list(&["Open A", "Shut B now", "Shut B slowly"]));
    (theirs, got)
}

#[test]
fn a_renumbered_step_is_not_taken_for_its_twin() {
    let (theirs, (text, conflicts)) = change_a_step_that_repeats(|n| format!("{n}. "));
    assert!(text.starts_with(&theirs) && text.ends_with("slowly\n") && conflicts == [4], "the wrong step was changed");
}

/// Were they tanks, the colleague would have changed the first two, and the third would be ours to change.
#[test]
fn a_step_with_a_label_that_could_be_its_twin_is_kept_in_both_wordings_and_named() {
    let (theirs, got) = change_a_step_that_repeats(|n| format!("Step {n}: "));
    assert_eq!(got, (theirs.replace("Step 4", "Step 3: Shut B slowly\nStep 4"), vec![3]));
}

/// An edit that comes after the import holds on to the characters of its line, and there is nobody left to warn.
#[test]
#[should_panic(expected = "a late edit would go to the twin")]
fn known_issue_a_step_with_a_label_leaves_its_characters_to_its_twin() {
    let base = "Step 1: Open A\nStep 2: Shut B\nStep 3: Shut B\n";
    let ours = "Step 1: Isolate\nStep 2: Open A\nStep 3: Shut B\nStep 4: Shut B\n";
    let chars = patched(base, merge(base, base, ours, Sent::Never).patches);
    assert_eq!(chars[ours.rfind('B').unwrap()].1, base.rfind('B'), "a late edit would go to the twin");
}

/// Whether `row` keeps its first character, to which a late edit would hold on.
fn is_kept_in_its_row(base: &str, ours: &str, row: &str) -> bool {
    let chars = patched(base, merge(base, base, ours, Sent::Never).patches);
    chars[ours.find(row).unwrap()].1 == base.find(row)
}

/// Were they days of a forecast, that would be right.
#[test]
#[should_panic(expected = "a late edit would follow the reading")]
fn known_issue_readings_that_have_all_shifted_by_a_row_take_its_characters_along() {
    let tanks = |first: usize| String::from_iter((1..6).map(|n| format!("Tank {n}: {}0\n", first + n)));
    assert!(is_kept_in_its_row(&tanks(0), &tanks(1), "Tank 3"), "a late edit would follow the reading");
}

/// Were they two corrections, that would be right.
#[test]
#[should_panic(expected = "a late edit would stay with the time")]
fn known_issue_rows_that_have_swapped_times_leave_their_characters_behind() {
    let (base, ours) = ("10:00 tank 1 open\n11:00 tank 2 open\n", "10:00 tank 2 open\n11:00 tank 1 open\n");
    assert!(is_kept_in_its_row(base, ours, "tank 1"), "a late edit would stay with the time");
}

#[test]
#[should_panic(expected = "the row stands twice")]
fn known_issue_a_numbered_row_that_both_sides_changed_stands_twice() {
    let rows = |last: usize, rest| String::from_iter((9..=last).map(|n| format!("{n} {rest}\n")));
    let (base, ours) = (rows(13, "-11.0 12 ok"), rows(14, "-11.5 12 ok"));
    let text = merged(&base, &base.replace("11 -11.0 12 ok", "11 -11.0 12 iced"), &ours).0;
    assert_eq!(text.lines().count(), 6, "the row stands twice");
}

/// Were they days of a forecast, the note would belong with the 30.
#[test]
fn a_note_among_readings_that_have_all_shifted_by_a_row_is_named() {
    let tanks = |first: usize| String::from_iter((1..6).map(|n| format!("Tank {n}: {}0\n", first + n)));
    let note = "DO NOT USE THE TANK ABOVE\n";
    let (text, conflicts) = merged(&tanks(0), &tanks(1), &tanks(0).replace("Tank 3", &format!("{note}Tank 3")));
    assert_eq!(text.replacen(note, "", 1), tanks(1));
    assert_eq!(Vec::from_iter(conflicts.iter().map(|line| text.split_inclusive('\n').nth(line - 1))), [Some(note)]);
}

#[test]
fn a_log_stays_in_order_whatever_ends_its_lines() {
    assert_eq!(merged("1\n", "1\ntheirs", "1\nours\n"), ("1\ntheirs\nours\n".into(), vec![]));
    assert_eq!(merged("1\r2\r", "1\r2\rtheirs\r", "1\r2\rours\r"), ("1\r2\rtheirs\rours\r".into(), vec![]));
}

#[test]
fn a_renumbered_step_is_not_taken_for_the_one_that_has_its_number() {
    let (base, theirs) = ("1. Open valve A.\n2. Open valve B.\n", "1. Open valve C.\n2. Open valve A.\n");
    let ours = "1. Close valve A.\n2. Open valve B.\n";
    assert_eq!(merged(base, theirs, ours), (format!("{theirs}1. Close valve A.\n"), vec![2]));
}

/// Were they steps, we would have put one first and dropped the last.
#[test]
#[should_panic(expected = "tank 2 stands twice")]
fn known_issue_a_row_that_only_a_colleague_changed_is_doubled_among_values_that_toggle() {
    let tanks = |states: [&str; 4]| String::from_iter((1..).zip(states).map(|(n, it)| format!("Tank {n}: {it}\n")));
    let [base, theirs] = ["open", "iced"].map(|second| tanks(["open", second, "shut", "open"]));
    let (text, conflicts) = merged(&base, &theirs, &tanks(["shut", "open", "open", "shut"]));
    assert!(text.contains("Tank 2: iced") && conflicts == [2]);
    assert_eq!(text.matches("Tank 2").count(), 1, "tank 2 stands twice");
}

#[test]
fn a_change_to_one_of_two_equal_neighbours_is_named_if_the_other_side_dropped_one() {
    let (text, conflicts) = merged("Go\nPump\nPump\nStop\n", "Go\nPump\nStop\n", "Go\nPump hard\nPump\nStop\n");
    assert!(text == "Go\nPump hard\nStop\n" && conflicts.contains(&2), "{text}");
}

/// Each file has two histories, which give the rows of the base different places in it. A change to such a row is wanted
/// in another place by each, so it is made in neither: it is kept, and named. So is the row, for the sake of a late edit.
#[test]
fn a_row_to_which_two_histories_give_different_places_is_named() {
    let [tank, time]: [fn(usize) -> String; 2] = [|n| format!("Tank {n}: "), |n| format!("1{n}:00 ")];
    // The wordings before and after, a row, and where that is if the wordings have moved rather than been corrected.
    for (label, before, after, row, moved_to) in [
        (tank, &["open", "shut", "shut"][..], &["dry", "open", "shut", "shut"][..], 2, 3),
        (tank, &["20", "30", "40", "50"], &["30", "40", "50", "60"], 2, 1),
        (tank, &["open", "open", "shut", "open"], &["shut", "open", "open", "shut"], 1, 2),
        (time, &["red", "green"], &["green", "red"], 0, 1),
    ] {
        assert_eq!(before[row], after[moved_to]);
        let table = |rows: &[&str]| Vec::from_iter(rows.iter().zip(1..).map(|(it, n)| label(n) + it + " ok\n"));
        let [base, ours] = [before, after].map(table);
        let changed = base[row].replace("ok", "iced");
        let (text, conflicts) = merged(&base.concat(), &base.concat().replace(&base[row], &changed), &ours.concat());
        assert!(text.replacen(&changed, "", 1) == ours.concat() && text.contains(&changed), "{text}");
        assert!(!conflicts.is_empty(), "{text}");
        let Merged { exposed, .. } = merge(&base.concat(), &base.concat(), &ours.concat(), Sent::Never);
        assert!(exposed.first().is_some_and(|&line| line <= 1 + row.max(moved_to)), "{ours:?}: {exposed:?}");
    }
}

#[test]
fn two_changes_to_a_time_make_no_third() {
    assert_eq!(merged("At 12:30\n", "At 13:30\n", "At 12:45\n"), ("At 13:30\nAt 12:45\n".into(), vec![1]));
    assert_eq!(merged("0 0 5", "7 0 0 6", "0 1 5").1, [1]);
}

#[test]
fn a_line_that_one_moved_and_the_other_deleted_is_named() {
    assert_eq!(merged("a\nb\nc\nd\n", "b\nc\nd\n", "b\nc\nd\na\n"), ("b\nc\nd\na\n".into(), vec![4]));
    assert_eq!(
        merged("1. a\n2. b\n3. c\n", "2. b\n3. c\n", "1. b\n2. c\n3. a\n"),
        ("1. b\n2. c\n3. a\n".into(), vec![3])
    );
}

/// A line that knows who it is. The merge sees only its text.
#[derive(Clone, PartialEq)]
struct Row {
    /// Rises through the text. Those of the base are multiples of 100.
    identity: usize,
    /// A unit, and two readings.
    words: [String; 3],
}

/// One side's text.
#[derive(Clone)]
struct Table {
    rows: Vec<Row>,
    is_numbered: bool,
    end: &'static str,
    has_last_end: bool,
}

impl Table {
    fn lines(&self) -> Vec<String> {
        let line = |(Row { identity, words: [unit, wind, sea] }, number): (&Row, usize)| {
            let number = if self.is_numbered { format!("{number}. ") } else { String::new() };
            format!("{number}Mast m{identity}x in {unit} wind {wind} sea {sea}")
        };
        self.rows.iter().zip(1..).map(line).collect()
    }

    fn text(&self) -> String {
        self.lines().join(self.end) + if self.has_last_end { self.end } else { "" }
    }

    fn line(&self, identity: usize) -> Option<String> {
        Some(self.lines().swap_remove(self.rows.iter().position(|row| row.identity == identity)?))
    }

    /// To drop a row and add a look-alike there, or beyond a changed neighbour, gives the very text that changing them does.
    fn has_swapped_a_row_of(&self, base: &Table) -> bool {
        let lacks = |table: &Table, row: &Row| table.rows.iter().all(|it| it.identity != row.identity);
        let is_near =
            |added: &Row, dropped: &Row| (dropped.identity..dropped.identity + 400).contains(&(added.identity + 200));
        let mut added = self.rows.iter().filter(|row| lacks(base, row));
        added.any(|added| base.rows.iter().any(|row| lacks(self, row) && is_near(added, row)))
    }

    /// `side` is 1 for theirs, whose additions come first, and 2 for ours.
    fn changed(&self, side: usize, rng: &mut SmallRng) -> Table {
        let mut table = self.clone();
        if rng.random_bool(0.3) {
            table.rows.iter_mut().for_each(|row| row.words[0] = format!("unit{side}"));
        }
        for n in 0..rng.random_range(0..4) {
            let at = rng.random_range(0..table.rows.len());
            match rng.random_range(0..4) {
                0 => drop(table.rows.remove(at)),
                1 => {
                    let identity = table.rows[at].identity / 100 * 100 + 10 * side + n;
                    table.rows.push(Row { identity, words: table.rows[at].words.clone() });
                    table.rows.sort_by_key(|row| row.identity);
                }
                word => table.rows[at].words[word - 1] = format!("v{side}v{n}"),
            }
        }
        if rng.random_bool(0.3) {
            (table.end, table.has_last_end) = (*ENDS.choose(rng).unwrap(), rng.random());
        }
        table
    }
}

const ENDS: [&str; 3] = ["\n", "\r\n", "\r"];

/// Both sides change whole tables, single words and line ends, and add and drop rows, which renumbers the rest.
#[test]
fn a_line_that_only_one_side_changed_keeps_its_place_its_wording_and_its_characters() {
    let mut clean = 0;
    for seed in 0..3000 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let rows = (1..rng.random_range(6..if seed % 2 == 0 { 9 } else { 50 }))
            .map(|n| Row { identity: 100 * n, words: ["kn".into(), format!("w{}", n % 3), format!("s{}", n % 2)] });
        let (is_numbered, end) = (rng.random_bool(0.3), *ENDS.choose(&mut rng).unwrap());
        let base = Table { rows: rows.collect(), is_numbered, end, has_last_end: rng.random() };
        let [theirs, ours] = [1, 2].map(|side| base.changed(side, &mut rng));
        if theirs.has_swapped_a_row_of(&base) || ours.has_swapped_a_row_of(&base) {
            continue;
        }
        let their_text = theirs.text();
        let Merged { patches, conflicts, .. } = merge(&base.text(), &their_text, &ours.text(), Sent::Never);
        let chars = patched(&their_text, patches);
        let text = String::from_iter(chars.iter().map(|(c, _)| c));
        let story =
            format!("seed {seed}: {:?}\n{their_text:?}\n{:?}\n{text:?}\n{conflicts:?}", base.text(), ours.text());
        let identity = |line: &str| line.split([' ', 'x']).find_map(|it| it.strip_prefix('m')?.parse::<usize>().ok());
        let got = Vec::from_iter(lines(&text).iter().map(|line| (identity(line.text).unwrap(), line.text)));
        let survivors = HashSet::<usize>::from_iter(chars.iter().filter_map(|(_, place)| *place));

        let identities = [&base, &theirs, &ours].into_iter().flat_map(|it| &it.rows).map(|row| row.identity);
        let mut settled = Vec::new();
        for identity in BTreeSet::from_iter(identities) {
            let [was, their_line, our_line] = [&base, &theirs, &ours].map(|table| table.line(identity));
            let found = Vec::from_iter(got.iter().filter(|it| it.0 == identity).map(|it| it.1));
            if our_line == was || their_line == was || their_line == our_line {
                let wanted = if our_line == was { &their_line } else { &our_line };
                assert_eq!(found, Vec::from_iter(wanted.as_deref()), "{story}");
                settled.extend(wanted.as_ref().map(|_| identity));
            } else if let ([merged], Some(was), Some(theirs), Some(ours)) = (&found[..], &was, &their_line, &our_line) {
                let [was, theirs, ours] = [was, theirs, ours].map(|line| line.split(' '));
                let words = was.zip(theirs.zip(ours)).map(|(was, (theirs, ours))| {
                    assert!(theirs == was || ours == was || theirs == ours, "{story}");
                    if ours == was { theirs } else { ours }
                });
                assert_eq!(*merged, Vec::from_iter(words).join(" "), "{story}");
            } else {
                let (mut found, mut wanted) = (found, Vec::from_iter(their_line.iter().chain(&our_line)));
                found.sort();
                wanted.sort();
                assert!(found == wanted && !conflicts.is_empty(), "{story}");
            }
            // A late edit holds on to these characters.
            if let (Some(line), Some(_)) = (&their_line, &our_line) {
                let start = their_text.find(&format!("m{identity}x")).unwrap();
                let place = chars.iter().position(|(_, place)| *place == Some(start));
                // A line that was changed, and given a look-alike beside it, may be typed anew.
                let is_twin = |row: &Row| !row.identity.is_multiple_of(100) && row.identity / 100 == identity / 100;
                let is_unclear = our_line != was && ours.rows.iter().any(is_twin);
                assert!(place.map_or(is_unclear, |at| text[at..].starts_with(&format!("m{identity}x"))), "{story}");
                let whole = their_text.find(line).map(|start| start..start + line.len()).unwrap();
                assert!(our_line != was || whole.into_iter().all(|at| survivors.contains(&at)), "{story}");
            }
        }
        // Two additions at one place have no true order.
        for other in [10, 20] {
            let counts = |it: &usize| settled.contains(it) && it % 100 / 10 * 10 != other;
            assert!(got.iter().map(|it| it.0).filter(counts).is_sorted(), "{story}");
        }
        clean += usize::from(conflicts.is_empty());
    }
    assert!(clean > 1500, "only {clean} merges had no conflict");
}

/// Lines of a manual are changed, added and dropped. Every new word is unique, so none can be lost or doubled unseen.
#[test]
fn whatever_git_merges_comes_out_the_same_and_no_new_word_is_ever_lost() {
    let (folder, mut clean) = (tempfile::tempdir().unwrap(), 0);
    for seed in 0..300 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let base: Vec<_> =
            (0..30).map(|n| if n % 4 == 3 { "\n".into() } else { format!("Tank {n}: shut\n") }).collect();
        let [theirs, ours] = ["theirs", "ours"].map(|side| {
            let mut lines = base.clone();
            for n in 0..3 {
                let at = rng.random_range(0..lines.len());
                match rng.random_range(0..3) {
                    0 => lines[at] = lines[at].replace("shut", &format!("{side}{n}")),
                    1 => lines.insert(at, format!("Note {side}{n}\n\n")),
                    _ => drop(lines.remove(at)),
                }
            }
            lines.concat()
        });
        let (base, files) = (base.concat(), ["ours", "base", "theirs"].map(|name| folder.path().join(name)));
        let text = merged(&base, &theirs, &ours).0;
        for word in theirs.split_whitespace().chain(ours.split_whitespace()) {
            let is_new = word.starts_with("theirs") || word.starts_with("ours");
            assert!(!is_new || text.matches(word).count() == 1, "seed {seed}: {word} in {text}");
        }
        files.iter().zip([ours, base, theirs]).for_each(|(file, text)| std::fs::write(file, text).unwrap());
        let git = Command::new("git").args(["merge-file", "-p"]).args(files).output().unwrap();
        if git.status.success() {
            assert_eq!(text, String::from_utf8(git.stdout).unwrap(), "seed {seed}");
            clean += 1;
        }
    }
    assert!((100..250).contains(&clean), "git merged {clean}");
}

/// Few words and odd line ends, so that all lines look alike.
#[test]
fn any_text_comes_out_as_it_is_if_only_one_side_changed_it_and_no_new_word_is_lost() {
    let bits = ["a", "b", "å", "1", "2", ". ", " ", " ", ":", "\n", "\n", "\n", "\r", "\r\n"];
    for seed in 0..30_000 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let base = Vec::from_iter((0..rng.random_range(0..80)).map(|_| *bits.choose(&mut rng).unwrap()));
        let [theirs, ours] = [" THEIRS ", " OURS "].map(|word| {
            let mut text = base.clone();
            for _ in 0..rng.random_range(0..12) {
                let at = rng.random_range(0..=text.len());
                text.splice(at..text.len().min(at + rng.random_range(0..3)), bits.choose(&mut rng).copied());
            }
            text.insert(rng.random_range(0..=text.len()), word);
            text.concat()
        });
        let base = base.concat();
        for (their_text, our_text) in [(&base, &ours), (&ours, &base), (&ours, &ours)] {
            assert_eq!(merged(&base, their_text, our_text).0, ours, "seed {seed}");
        }
        let text = merged(&base, &theirs, &ours).0;
        assert_eq!(["THEIRS", "OURS"].map(|word| text.matches(word).count()), [1, 1], "seed {seed}: {text:?}");
        assert_eq!(apply(&base, &super::super::diff::diff(&base, &ours)), ours, "seed {seed}");
    }
}

/// One side moves what its rows say to other labels. The other changes a row, drops it, or puts a note before it.
#[test]
fn a_change_to_a_row_that_has_moved_to_another_label_follows_it_or_is_named() {
    let labels: [fn(usize) -> String; 4] =
        [|n| format!("{}:00 ", 9 + n), |n| format!("Step {n}: "), |n| format!("{n} "), |n| format!("{n}. ")];
    for seed in 0..30_000 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (label, kinds) = (rng.random_range(0..4), *[2, 4, 100].choose(&mut rng).unwrap());
        let wording: fn(usize) -> String =
            if rng.random() { |n| format!("shut v{n} ok") } else { |n| format!("{n}0 cm ok") };
        let rows = Vec::from_iter((0..rng.random_range(4..12)).map(|_| wording(rng.random_range(1..=kinds))));
        let [row, at, other] = [(); 3].map(|()| rng.random_range(0..rows.len()));
        let change = rng.random_range(0..3);
        // Among rows that read the same, a move leaves no trace.
        let are_twins = |at: usize| rows[at.min(row)..=at.max(row)].iter().all(|it| *it == rows[row]);
        // For each row, the one of the base whose wording it has. Times are not renumbered.
        let mut sources = Vec::from_iter((0..rows.len()).map(Some));
        match rng.random_range(0..if label == 0 { 1 } else { 4 }) {
            0 if rows[at] != rows[other] => sources.swap(at, other),
            // Two additions at one place have no true order.
            1 if (at, change) != (row, 2) => sources.insert(at, None),
            2 if !are_twins(at) => drop(sources.remove(at)),
            3 if !are_twins(0) => sources = sources[1..].iter().copied().chain([None]).collect(),
            _ => continue,
        }
        let Some(place) = sources.iter().position(|&it| it == Some(row)) else { continue };
        let labelled =
            |rows: &[String]| Vec::from_iter(rows.iter().zip(1..).map(|(it, n)| labels[label](n) + it + "\n"));
        let moved = Vec::from_iter(sources.iter().map(|it| it.map_or("isolate it".into(), |at| rows[at].clone())));
        let (base, moved) = (labelled(&rows), labelled(&moved));
        let changed = |lines: &[String], at: usize| {
            let line = [&lines[at].replace("ok", "iced"), "", &format!("NOTE\n{}", lines[at])][change].to_string();
            lines[..at].concat() + &line + &lines[at + 1..].concat()
        };
        let mut sides = [moved.concat(), changed(&base, row)];
        sides.rotate_left(rng.random_range(0..2));
        let (text, conflicts) = merged(&base.concat(), &sides[0], &sides[1]);
        let story = format!("seed {seed}: {:?}\n{sides:?}\n{text:?}", base.concat());
        // Where items of a list have changed places, as where plain lines have, a note keeps one of its neighbours.
        let above = row.checked_sub(1).map_or(Some(0), |row| Some(1 + sources.iter().position(|&it| it == Some(row))?));
        let keeps_the_other = |at: usize| text == moved[..at].concat() + "NOTE\n" + &moved[at..].concat();
        let is_right = text == changed(&moved, place) || label == 3 && above.is_some_and(keeps_the_other);
        let place_of_change = text.lines().position(|line| line.contains(["iced", "", "NOTE"][change])).expect(&story);
        let is_named = conflicts.first().is_some_and(|&line| change == 1 || line <= place_of_change + 1);
        assert!(is_right || is_named, "{story}");
        // No line is made that neither side has, but for the one that is meant.
        let written = sides.concat() + &changed(&moved, place);
        assert!(text.lines().all(|line| written.lines().any(|it| it == line)), "{story}");
    }
}
