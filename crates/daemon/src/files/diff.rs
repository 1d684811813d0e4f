//! The difference between two texts, by whole lines. No two lines that differ are ever taken for one.

use super::common::{Stretch, common};
use super::lines::{Line, Lines};
use std::borrow::Cow;
use std::ops::Range;

/// Each may take two patches, of which an edit holds 10,000.
const MAX_HUNKS: usize = 4000;

/// The old lines that go, and the new ones in their place. In order, with at least one equal line between any two.
pub fn hunks(old: &[Line], new: &[Line]) -> Vec<Stretch> {
    let stretches = Stretch::whole(old.len(), new.len()).split(common(old, new));
    stretches.map(|(hunk, _)| hunk).filter(|hunk| !hunk.old.is_empty() || !hunk.new.is_empty()).collect()
}

/// A text on the way from `old` to `new`, which takes about `budget` bytes of inserts and deletes, and at least one line.
/// Each hunk inserts before it deletes.
pub fn step<'a>(old: &str, new: &'a str, mut budget: usize) -> Cow<'a, str> {
    let [before, after] = Lines::of([old, new]);
    let mut afford = |lines: &Lines, wanted: Range<usize>| {
        let end = wanted.clone().find(|&line| lines.slice(wanted.start..line).len() >= budget).unwrap_or(wanted.end);
        budget = budget.saturating_sub(lines.slice(wanted.start..end).len());
        end
    };
    let (mut text, mut at) = (String::new(), 0);
    for (number, Stretch { old: gone, new: added }) in hunks(&before.all, &after.all).into_iter().enumerate() {
        if number == MAX_HUNKS {
            return (text + before.slice(at..before.count())).into();
        }
        let (added_until, gone_until) = (afford(&after, added.clone()), afford(&before, gone.clone()));
        text += after.slice(added.start - (gone.start - at)..added_until);
        at = gone_until;
        if added_until < added.end || gone_until < gone.end {
            // Half of a very long line would join the next one, and make that look changed.
            let is_in_mid_line = after.all[added.start..added_until].last().is_some_and(|last| last.end.is_empty());
            let end = if is_in_mid_line && added_until < added.end { "\n" } else { "" };
            return (text + end + before.slice(at..before.count())).into();
        }
    }
    new.into()
}

/// The bytes at which `text` can be cut into whole lines of about `budget` bytes, from its start on.
pub fn cuts(text: &str, budget: usize) -> Vec<usize> {
    let [lines] = Lines::of([text]);
    let mut starts = Vec::from_iter((0..lines.count()).map(|line| lines.byte(line)));
    starts.dedup_by_key(|start| *start / budget);
    starts
}

#[cfg(test)]
mod tests {
    use super::super::lines::MAX_LINE_BYTES;
    use super::*;

    fn steps(old: &str, new: &str, budget: usize) -> Vec<String> {
        let next = |text: &String| (text != new).then(|| step(text, new, budget).into_owned());
        std::iter::successors(Some(old.into()), next).skip(1).take(100).collect()
    }

    #[test]
    fn steps_keep_old_lines_until_the_new_are_in_and_break_none() {
        let expected = ["å\r\nx\ny\nend", "å\r\nb\r\nx\ny\nend", "å\r\nb\r\ny\nend", "å\r\nb\r\nend"];
        assert_eq!(steps("x\ny\nend", "å\r\nb\r\nend", 1), expected);
    }

    #[test]
    fn a_very_long_line_comes_in_pieces_and_never_joins_the_next() {
        let new = "a".repeat(5 * MAX_LINE_BYTES) + "\nend";
        let steps = steps("end", &new, 2 * MAX_LINE_BYTES);
        assert!(steps.len() > 2 && steps.last() == Some(&new) && steps.iter().all(|text| text.ends_with("a\nend")));
    }
}
