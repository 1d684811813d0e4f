//! Where new text goes among the characters that it replaces.
//!
//! The text comes out the same wherever it goes. But an edit that is still on its way hangs on an old character, even
//! a deleted one, so this decides where that will stand.

use super::diff::{Hunk, starts};
use super::lines::Line;
use driftline_node::ids::Patch;

/// The hunks as the API takes them. Each is one patch, so its words stay together beside another's, and in a report.
pub fn patches(old: &str, hunks: &[Hunk]) -> Vec<Patch> {
    let (mut at, mut position) = (0, 0);
    let patch = |hunk: &Hunk| {
        let start = position + old[at..hunk.old.start].chars().count();
        (at, position) = (hunk.old.end, start + hunk.new.chars().count());
        Patch(start, old[hunk.old.clone()].chars().count(), hunk.new.into())
    };
    hunks.iter().map(patch).collect()
}

/// For each of the `new` lines, whether it has text that takes the place of several words, or of a whole line.
pub fn retyped_lines(old: &str, hunks: &[Hunk], new: &[Line]) -> Vec<bool> {
    let (starts, mut is_retyped) = (starts(new.iter().map(Line::bytes)), vec![false; new.len()]);
    let (mut at, mut position) = (0, 0);
    for hunk in hunks {
        let start = position + hunk.old.start - at;
        (at, position) = (hunk.old.end, start + hunk.new.len());
        if !hunk.new.trim().is_empty() && old[hunk.old.clone()].trim_start().contains(char::is_whitespace) {
            let line = |byte: usize| starts.partition_point(|&it| it <= byte) - 1;
            is_retyped[line(start)..=line(position - 1)].fill(true);
        }
    }
    is_retyped
}

#[cfg(test)]
mod tests {
    use super::super::merge::{Merged, Sent, merge};
    use super::*;
    use driftline_text::{Document, Edit, Id, StreamId};

    /// What everyone reads after two authors have patched `old` apart. Of two inserts at one place, the later clock's comes
    /// first, and a colleague who `is_ahead` has that.
    fn after_both(old: &str, ours: &[Patch], late: &[Patch], is_ahead: bool) -> String {
        let edits = |stream: u64, patches: &[Patch]| {
            let first = |stream| Id { stream: StreamId(stream), counter: 0 };
            let (mut document, mut id, mut edits) = (Document::new(), first(stream), Vec::<Edit>::new());
            document.insert(first(1), 0, old).unwrap();
            for Patch(position, deleted, inserted) in patches {
                edits.push(document.delete(id, *position, *deleted).unwrap());
                id = id.plus(1);
                edits.extend((!inserted.is_empty()).then(|| document.insert(id, *position, inserted).unwrap()));
                id = id.plus(inserted.len() as u64);
            }
            (document, edits)
        };
        let elsewhere = [Patch(0, 0, "x".repeat(100)), Patch(0, 100, "".into())];
        let [our_past, their_past] = if is_ahead { [&[], &elsewhere[..]] } else { [&elsewhere[..], &[]] };
        let (mut document, _) = edits(2, &[our_past, ours].concat());
        edits(3, &[their_past, late].concat()).1.iter().for_each(|edit| document.apply(edit).unwrap());
        document.text()
    }

    fn imported(old: &str, new: &str) -> Merged {
        merge(old, old, new, Sent::Never)
    }

    #[test]
    fn a_late_edit_around_a_corrected_phrase_stays_there_and_a_late_delete_spares_its_space() {
        let (old, ours) = ("Depths: 10 30", imported("Depths: 10 30", "Depths: 11 31").patches);
        for is_ahead in [false, true] {
            assert_eq!(after_both(old, &ours, &[Patch(13, 0, " 40".into())], is_ahead), "Depths: 11 31 40");
            assert_eq!(after_both(old, &ours, &[Patch(8, 5, "".into())], is_ahead), "Depths: 11 31");
        }
        assert_eq!(after_both(old, &ours, &[Patch(8, 0, "5 ".into())], true), "Depths: 5 11 31");
    }

    #[test]
    #[should_panic(expected = "it has moved")]
    fn known_issue_a_late_word_among_words_that_are_typed_anew_moves_behind_them() {
        let (old, ours) = ("Depths: 10 30", imported("Depths: 10 30", "Depths: 11 31").patches);
        assert_eq!(after_both(old, &ours, &[Patch(10, 0, " 20".into())], false), "Depths: 11 20 31", "it has moved");
    }

    #[test]
    fn a_late_line_takes_no_word_of_one_character() {
        let (old, ours) = ("Wind NW 5\n", imported("Wind NW 5\n", "Wind SE 7\n").patches);
        for is_ahead in [false, true] {
            assert_eq!(after_both(old, &ours, &[Patch(9, 0, "\nDrums: 1".into())], is_ahead), "Wind SE 7\nDrums: 1\n");
        }
    }

    #[test]
    fn two_imports_of_a_phrase_each_stay_whole() {
        let (old, phrases) = ("Note: leave the valve open\n", ["never start this pump", "always drain both tanks"]);
        let [ours, theirs] = phrases.map(|it| imported(old, &format!("Note: {it}\n")).patches);
        let text = after_both(old, &ours, &theirs, false);
        assert!(phrases.iter().all(|it| text.contains(it)), "{text}");
    }

    /// A report has an edit's text in the order of its patches.
    #[test]
    fn a_phrase_is_sent_in_the_order_in_which_it_is_read() {
        let patches = imported("Note: leave the valve open\n", "Note: never start this pump\n").patches;
        assert_eq!(String::from_iter(patches.into_iter().map(|it| it.2)), "never start this pump");
    }

    const JOBS: [&str; 2] = ["Dig out door\nCheck radio\n", "Order drums\nCheck radio\n"];

    #[test]
    #[should_panic(expected = "they run together")]
    fn known_issue_a_late_addition_to_a_line_that_is_typed_anew_runs_into_the_next() {
        let text =
            after_both(JOBS[0], &imported(JOBS[0], JOBS[1]).patches, &[Patch(12, 0, "\nFix mast".into())], false);
        assert!(text.contains("\nCheck radio"), "they run together");
    }

    /// The import has the same three texts, whichever of these edits is on its way.
    #[test]
    fn no_place_for_the_end_of_a_new_line_suits_every_late_edit() {
        let late = [Patch(12, 0, "\nFix mast".into()), Patch(13, 0, "Fix mast\n".into()), Patch(0, 13, "".into())];
        let suits = |ours: &[Patch], late: &Patch, is_ahead| {
            let text = after_both(JOBS[0], ours, std::slice::from_ref(late), is_ahead);
            text.lines().all(|line| ["Order drums", "Fix mast", "Check radio", ""].contains(&line))
        };
        let mut ways = vec![vec![Patch(0, 12, "Order drums".into())]];
        for (end, words) in (0..=13).flat_map(|end| (0..=end).map(move |words| (end, words))) {
            let pieces = [(end, 13 - end, "\n"), (words, end - words, "Order drums"), (0, words, "")];
            ways.push(pieces.map(|(at, deleted, new)| Patch(at, deleted, new.into())).into());
        }
        for ours in ways {
            assert!(!late.iter().all(|late| suits(&ours, late, false) && suits(&ours, late, true)), "{ours:?}");
        }
    }

    #[test]
    fn what_is_typed_anew_is_named_and_a_corrected_word_or_a_new_line_is_not() {
        assert_eq!(imported(JOBS[0], JOBS[1]).exposed, [1]);
        assert_eq!(imported("Ice\nDepths: 10 30\n", "Ice\nDepths: 11 31\n").exposed, [2]);
        assert_eq!(imported(JOBS[0], "Dig out hut\nFix mast\nCheck radio\n").exposed, [0; 0]);
    }
}
