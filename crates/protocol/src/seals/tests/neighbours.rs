//! Changes that stand side by side.

use super::apart;

const STEPS: &str = "Pump\n- drain the tank\n- open the valve\n- start the motor\nEnd\n";

/// Once both authors have seen the seals.
fn conflicts_of(text: &str, at_sea: [&str; 2], ashore: [&str; 2]) -> Vec<Vec<String>> {
    let [mut ship, mut shore] = apart(text);
    ship.change(at_sea[0], at_sea[1]);
    shore.change(ashore[0], ashore[1]);
    let (mut reader, mut kept) = (ship.meet(&shore, false), [shore.kept(), ship.kept()]);
    while kept.iter_mut().any(|kept| reader.review(kept)) {}
    reader.conflicts()
}

fn counts(one: [&str; 2], other: [&str; 2]) -> [usize; 2] {
    [conflicts_of(STEPS, one, other).len(), conflicts_of(STEPS, other, one).len()]
}

#[test]
fn neighbouring_lines_that_were_typed_anew_or_deleted_are_no_conflict() {
    for (drain, open) in [("- drain it\n", "- open it\n"), ("", "- open it\n"), ("- drain it\n", "")] {
        assert_eq!(counts(["- drain the tank\n", drain], ["- open the valve\n", open]), [0, 0], "{drain:?} {open:?}");
    }
}

#[test]
fn a_line_that_was_added_beside_one_that_was_typed_anew_is_a_conflict_only_if_they_change_sides() {
    let mut crossings = 0;
    for (at, is_adder_late) in [(22, false), (22, true), (39, false), (39, true)] {
        let mut desks = apart(STEPS);
        desks[usize::from(!is_adder_late)].edit(&[(at, 0, "- wait\n"), (0, 0, "Steps\n")]);
        desks[usize::from(is_adder_late)].change("- open the valve\n", "- open it\n");
        let (mut reader, mut kept) = (desks[0].meet(&desks[1], false), desks.each_ref().map(|desk| desk.kept()));
        while kept.iter_mut().any(|kept| reader.review(kept)) {}
        let has_crossed = reader.document.text().contains("wait\n- open") != (at == 22);
        assert_eq!(reader.conflicts().len(), usize::from(has_crossed), "{:?}", reader.document.text());
        crossings += usize::from(has_crossed);
    }
    assert!(crossings > 0);
}

#[test]
fn lines_that_overlap_are_one_however_unlike_they_read() {
    let open = ["- open the valve\n", "Wait.\n"];
    for old in ["- drain the tank\n- open the valve\n", "- open the valve\n- start the motor\n", open[0]] {
        assert_eq!(counts([old, "See the new manual.\n"], open), [1, 1], "{old:?}");
    }
    for old in ["- drain the tank\n- open the valve\n", "- open the valve\n- start the motor\n"] {
        assert_eq!(counts([old, ""], open), [1, 1], "{old:?}");
    }
}

#[test]
fn a_word_at_the_edge_of_a_line_that_was_typed_anew_is_a_conflict() {
    for word in [["- open", "1. open"], ["valve\n", "valve, and "], ["tank\n", "tank, and "]] {
        assert_eq!(counts(word, ["- open the valve\n", "- shut the valve\n"]), [1, 1], "{word:?}");
    }
}

#[test]
fn two_words_of_one_sentence_of_which_each_side_changed_one_are_a_conflict() {
    let text = "Set 45 psi now.\n";
    assert_eq!(conflicts_of(text, ["4", "5"], ["psi", "bar"]), [["55 bar", "45 bar", "55 psi"]]);
    assert_eq!(conflicts_of(text, ["psi", "bar"], ["4", "5"]), [["55 bar", "55 psi", "45 bar"]]);
    assert_eq!(conflicts_of(text, ["Set", "Keep"], ["psi", "bar"]), [["Keep 45 bar", "Set 45 bar", "Keep 45 psi"]]);
    assert!(conflicts_of("Set it. Use psi.\n", ["Set", "Keep"], ["psi", "bar"]).is_empty());
    assert!(conflicts_of("45\npsi\n", ["4", "5"], ["psi", "bar"]).is_empty());
}
