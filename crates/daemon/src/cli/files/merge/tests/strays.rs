//! One side adds a line to a section, and the other adds, drops or moves sections.

use super::*;

#[test]
fn a_line_that_is_added_to_the_last_section_stays_above_a_colleagues_new_one() {
    for (base, line, entry) in [
        ("## Boat\n- Hull sound\n", "- DO NOT USE\n", "\n## Crane\n- Passed\n"),
        ("## Boat\n- Hull sound\n", "\nDO NOT USE\n", "## Crane\n- Passed\n"),
        ("## Boat\n- Hull sound\n", "\n### Engine\n- Seized\n", "\n## Crane\n- Passed\n"),
        ("Boat\n- Hull sound\n", "- DO NOT USE\n", "\nCrane\n- Passed\n"),
    ] {
        let [one, other, both] = [line, entry, &format!("{line}{entry}")].map(|end| format!("{base}{end}"));
        assert_eq!(merged(base, &one, &other), (both.clone(), vec![]));
        assert_eq!(merged(base, &other, &one), (both, vec![]));
    }
}

#[test]
fn a_line_that_is_added_to_a_section_stays_under_its_heading_or_is_named() {
    let mut clean = 0;
    for seed in 0..5000 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mark, gap) = *[("## ", "\n"), ("## ", ""), ("", "\n")].choose(&mut rng).unwrap();
        let section = |name: usize| {
            let lines = (0..1 + name % 3).map(|line| format!("- a{name}x{line} b{name}x{line}\n"));
            Vec::from_iter([format!("{mark}Hut{name}\n")].into_iter().chain(lines))
        };
        let base = Vec::from_iter((0..rng.random_range(2..5)).map(section));
        let (mut adder, mut other) = (base.clone(), base.clone());
        let name = rng.random_range(0..base.len());
        adder[name].insert(rng.random_range(1..=base[name].len()), "- DO NOT USE\n".into());
        let change = rng.random_range(0..3);
        let taken = if change > 0 { other.remove(rng.random_range(0..base.len())) } else { section(7) };
        if change < 2 {
            other.insert(rng.random_range(0..=other.len()), taken);
        }
        let [base, adder, other] =
            [base, adder, other].map(|it| Vec::from_iter(it.iter().map(|it| it.concat())).join(gap));
        for (text, conflicts) in [merged(&base, &adder, &other), merged(&base, &other, &adder)] {
            let heading = text[..text.find("- DO NOT USE").unwrap()].lines().rfind(|line| line.contains("Hut"));
            let is_right = heading == Some(&format!("{mark}Hut{name}"));
            assert!(is_right || !conflicts.is_empty(), "seed {seed}: {base:?} {adder:?} {other:?}\n{text:?}");
            clean += usize::from(conflicts.is_empty());
        }
    }
    assert!(clean > 6000, "only {clean} merges had no conflict");
}

#[test]
fn a_line_that_one_side_deleted_and_the_other_moved_and_changed_is_named() {
    let (base, deleted) = ("Open the valve\nCheck the oil\nStart it\nLog it\n", "Check the oil\nStart it\nLog it\n");
    let moved = "Check the oil\nStart it\nLog it\nOpen the valve slowly\n";
    assert_eq!(merged(base, deleted, moved), (moved.into(), vec![4]));
    assert_eq!(merged(base, moved, deleted), (moved.into(), vec![4]));
}

#[test]
fn a_correction_beside_two_additions_changes_neither_their_headings_nor_the_order_of_their_times() {
    let (base, theirs) = ("## Boat\n- Oil low\n## Hut\n", "## Boat\n- Oil low\n- DO NOT USE\n## Hut\n");
    let text = merged(base, theirs, "## Boat\n- Oil very low\n## Crane\n- Passed\n## Hut\n").0;
    assert_eq!(text, "## Boat\n- Oil very low\n- DO NOT USE\n## Crane\n- Passed\n## Hut\n");

    let (base, theirs) = ("09:00 Boat is uot\n\n", "09:00 Boat is uot\n10:00 Fog\n\n");
    let both = "09:00 Boat is out\n10:00 Fog\n11:00 Boat back\n\n";
    assert_eq!(merged(base, theirs, "09:00 Boat is out\n11:00 Boat back\n\n"), (both.into(), vec![]));
}

/// Each side adds its lines at the end.
fn appended(base: &str, theirs: &str, ours: &str) -> (String, Vec<usize>) {
    let (text, conflicts) = merged(base, &format!("{base}{theirs}"), &format!("{base}{ours}"));
    (text.strip_prefix(base).unwrap().into(), conflicts)
}

#[test]
fn a_colleagues_lines_that_go_on_with_the_section_stay_first() {
    for (base, lead, rest, ours) in [
        ("09:00 Mast up\n", "10:00 Boat out\n\n10:30 Snow\n", "", "11:00 Boat back\n"),
        ("09:00 Mast up\n", "\n10:00 Boat out\n", "", "11:00 Boat back\n"),
        ("09:00 Mast up\n", "10:00 Boat out\n#urgent\n", "", "11:00 Boat back\n"),
        ("09:00 Mast up\n", "10:00 Boat out\n", "\n## Tuesday\n", "11:00 Boat back\n"),
        ("- Boat\n", "  DO NOT USE\n", "\nChecked by Ada\n", "- Crane\n"),
        ("## Boat\n", "- Oars\n", "\n## Crane\n- Passed\n", "- DO NOT USE\n\n## Hut\n- Shut\n"),
    ] {
        let (text, conflicts) = appended(base, &format!("{lead}{rest}"), ours);
        assert_eq!((text, conflicts.first()), (format!("{lead}{ours}{rest}"), Some(&2)));
    }
}

#[test]
fn an_indented_note_stays_under_its_item() {
    let both = "  DO NOT USE\n- Crane\n";
    assert_eq!(appended("- Boat\n", "- Crane\n", "  DO NOT USE\n"), (both.into(), vec![2]));
    assert_eq!(appended("- Boat\n", "  DO NOT USE\n", "- Crane\n"), (both.into(), vec![]));
    assert_eq!(appended("-11.0\n", "-10.5\n", " -9.5\n"), ("-10.5\n -9.5\n".into(), vec![2]));
}

#[test]
fn a_tab_is_deeper_than_two_spaces() {
    assert_eq!(appended("- Boat\n", "\tDO NOT USE\n", "  - Dinghy\n").0, "\tDO NOT USE\n  - Dinghy\n");
}

#[test]
fn lines_that_go_first_by_their_indentation_alone_are_named() {
    for (base, theirs, ours) in [
        ("Monday 12\n", "Tuesday 13\n", "    Wed 14\n"),
        ("The mast is up.\n", "It holds.\n", "    The boat is out.\n"),
        ("1. Open\n", "2. Fill\n", "   slowly\n3. Shut\n"),
    ] {
        assert_eq!(appended(base, theirs, ours).1.first(), Some(&2), "{ours}");
    }
}

#[test]
fn a_note_that_has_lost_its_item_is_named() {
    let (base, ours) = ("- Mast\n- Boat\n- Hut\n- Crane\n", "- Mast\n- Boat\n  DO NOT USE\n- Hut\n- Crane\n");
    for theirs in ["- Mast\n- Hut\n- Crane\n- Boat\n", "- Mast\n- Hut\n- Crane\n"] {
        assert_eq!(merged(base, theirs, ours).1, [2], "{theirs}");
    }
    assert_eq!(appended("- Boat\n", "\n- Crane\n", "\n  DO NOT USE\n").1.len(), 1);
    for theirs in ["- Mast\n- Boat, red\n- Hut\n- Crane\n", "- Mast\n- Boat\n  Oars\n- Hut\n- Crane\n"] {
        assert!(merged(base, theirs, ours).1.is_empty(), "{theirs}");
    }
}

#[test]
fn so_is_a_note_whose_item_has_become_another() {
    for (base, theirs) in [
        ("- Mast\n- Boat\n", "- Mast\n- Crane\n"),
        ("- Mast\n- Boat\n", "- Mast\n- Boat trailer\n"),
        ("- Mast\n- Tank 1\n", "- Mast\n- Tank 2\n"),
        ("- Stove\n\n- Hut\n\n- Mast\n", "- Mast\n\n- Hut\n\n- Stove\n"),
        ("- Boat\n  - Engine\n", "- Crane\n  - Engine\n"),
        ("- Mast\n- Boat\n    Oars\n", "- Mast\n    Oars\n"),
        ("## Boat\nHull sound\n", "## Crane\nHull sound\n"),
        ("# Boat\n## Engine\nRuns\n", "# Crane\n## Engine\nRuns\n"),
    ] {
        let ours = format!("{base}    DO NOT USE\n");
        for (text, conflicts) in [merged(base, theirs, &ours), merged(base, &ours, theirs)] {
            assert_eq!(conflicts, [text.lines().count()], "{text}");
        }
    }
    assert_eq!(merged("- Boat\n  is fit\n", "- Crane\n  is fit\n", "- Boat\n  is not fit\n").1, [2]);
    assert_eq!(merged("- Boat\n  12\n", "- Crane\n  12\n", "- Boat\n  13\n").1, [2]);
}

#[test]
fn but_not_one_whose_item_was_ticked_or_renumbered() {
    for (base, theirs) in [("- [ ] Boat\n", "- [x] Boat\n"), ("1. Mast\n2. Boat\n", "1. Hut\n2. Mast\n3. Boat\n")] {
        let got = merged(base, theirs, &format!("{base}   Take oars\n"));
        assert_eq!(got, (format!("{theirs}   Take oars\n"), vec![]));
    }
}

#[test]
fn a_note_stays_under_its_item_or_is_named() {
    let mut clean = 0;
    for seed in 0..5000 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (name, gap) =
            (*["- Hut", "- Hut ", "Red hut "].choose(&mut rng).unwrap(), ["", "\n"][rng.random_range(0..2)]);
        let item = |n: usize| format!("{name}{n}\n{}", ["", "  dry\n", "  dry\n  shut\n"][n * seed as usize % 3]);
        let base = Vec::from_iter((0..rng.random_range(1..6)).map(item));
        let (mut adder, mut other, noted) = (base.clone(), base.clone(), rng.random_range(0..base.len()));
        adder[noted] += "  DO NOT USE\n";
        for new in (7..rng.random_range(8..10)).map(item) {
            let [from, to] = [(); 2].map(|()| rng.random_range(0..other.len()));
            match rng.random_range(0..4) {
                0 => other[from] = new,
                1 => other.swap(from, to),
                2 if other.len() > 1 => drop(other.remove(from)),
                _ => other.insert(to, new),
            }
        }
        let [base, adder, other] = [base, adder, other].map(|items| items.join(gap));
        for (text, conflicts) in [merged(&base, &adder, &other), merged(&base, &other, &adder)] {
            let item = text[..text.find("  DO NOT USE").unwrap()].lines().rfind(|line| line.starts_with(name));
            let is_right = item == Some(&format!("{name}{noted}"));
            assert!(is_right || !conflicts.is_empty(), "seed {seed}: {base:?} {adder:?} {other:?}\n{text:?}");
            clean += usize::from(conflicts.is_empty());
        }
    }
    assert!(clean > 4000, "only {clean} merges had no conflict");
}

#[test]
#[should_panic(expected = "the note is left behind")]
fn known_issue_a_note_does_not_move_with_its_item() {
    let (base, ours) = ("- Mast\n- Boat\n- Hut\n- Crane\n", "- Mast\n- Boat\n  DO NOT USE\n- Hut\n- Crane\n");
    let text = merged(base, "- Mast\n- Hut\n- Crane\n- Boat\n", ours).0;
    assert!(text.ends_with("- Boat\n  DO NOT USE\n"), "the note is left behind");
}
