//! The difference between two texts: by line as git finds it, and then by word within the lines that changed.
//!
//! It never goes below the word. Letters that two words happen to share are not the same letters, and a colleague's
//! edit beside them would end up in the middle of the new word.

use driftline_node::ids::Patch;
use imara_diff::{Algorithm, Diff, InternedInput};
use std::ops::Range;
use unicode_segmentation::UnicodeSegmentation;

/// Comparing more than this word by word could take minutes.
const MAX_BYTES_BY_WORD: usize = 1 << 20;

/// Some bytes of the old text, and what replaces them. A list of hunks is in order, and they do not overlap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hunk<'a> {
    pub old: Range<usize>,
    pub new: &'a str,
}

impl Hunk<'_> {
    /// The bytes that it inserts and deletes.
    pub fn size(&self) -> usize {
        self.new.len() + self.old.len()
    }
}

pub fn by_line<'a>(old: &str, new: &'a str) -> Vec<Hunk<'a>> {
    by_token(old.split_inclusive('\n'), new.split_inclusive('\n'), new)
}

/// Narrows hunks of whole lines to the words that differ.
pub fn by_word<'a>(old: &str, lines: &[Hunk<'a>]) -> Vec<Hunk<'a>> {
    let narrow = |lines: &Hunk<'a>| {
        let (start, before, after) = (lines.old.start, &old[lines.old.clone()], lines.new);
        let hunks = match lines.size() {
            ..=MAX_BYTES_BY_WORD => by_token(before.split_word_bounds(), after.split_word_bounds(), after),
            _ => vec![between_common_ends(before, after)],
        };
        hunks.into_iter().map(move |Hunk { old, new }| Hunk { old: start + old.start..start + old.end, new })
    };
    lines.iter().flat_map(narrow).collect()
}

/// The same, where each old line has its own new one. A hunk that adds or drops lines stays whole, since among lines
/// that look alike, words cannot say which is which.
pub fn by_word_within_lines<'a>(old: &str, lines: &[Hunk<'a>]) -> Vec<Hunk<'a>> {
    let narrow = |lines: &Hunk<'a>| {
        let (before, after) = (old[lines.old.clone()].split_inclusive('\n'), lines.new.split_inclusive('\n'));
        if before.clone().count() != after.clone().count() {
            return vec![lines.clone()];
        }
        let mut at = lines.old.start;
        let pair = |(before, new): (&str, &'a str)| {
            at += before.len();
            Hunk { old: at - before.len()..at, new }
        };
        by_word(old, &Vec::from_iter(before.zip(after).map(pair)))
    };
    lines.iter().flat_map(narrow).collect()
}

pub fn diff<'a>(old: &str, new: &'a str) -> Vec<Hunk<'a>> {
    by_word(old, &by_line(old, new))
}

/// The tokens add up to their texts, of which `text` is the new one.
fn by_token<'t, 'a: 't>(
    old: impl Iterator<Item = &'t str>,
    new: impl Iterator<Item = &'a str>,
    text: &'a str,
) -> Vec<Hunk<'a>> {
    let mut input = InternedInput::<&'t str>::default();
    input.update_before(old);
    input.update_after(new.map(|token| -> &'t str { token }));
    let mut diff = Diff::compute(Algorithm::Myers, &input);
    diff.postprocess_no_heuristic(&input);
    let [old_starts, new_starts] = [&input.before, &input.after].map(|tokens| {
        let mut starts = vec![0];
        tokens.iter().for_each(|&token| starts.push(starts[starts.len() - 1] + input.interner[token].len()));
        starts
    });
    let bytes = |starts: &[usize], tokens: Range<u32>| starts[tokens.start as usize]..starts[tokens.end as usize];
    diff.hunks()
        .map(|it| Hunk { old: bytes(&old_starts, it.before), new: &text[bytes(&new_starts, it.after)] })
        .collect()
}

fn between_common_ends<'a>(old: &str, new: &'a str) -> Hunk<'a> {
    fn common(pairs: impl Iterator<Item = (char, char)>) -> usize {
        pairs.take_while(|(a, b)| a == b).map(|(same, _)| same.len_utf8()).sum()
    }
    let head = common(old.chars().zip(new.chars()));
    let tail = common(old[head..].chars().rev().zip(new[head..].chars().rev()));
    Hunk { old: head..old.len() - tail, new: &new[head..new.len() - tail] }
}

pub fn apply(old: &str, hunks: &[Hunk]) -> String {
    apply_part(old, hunks, usize::MAX)
}

/// Applies the hunks only until their [size](Hunk::size) reaches `budget`. Each inserts before it deletes.
pub fn apply_part(old: &str, hunks: &[Hunk], mut budget: usize) -> String {
    let mut afford = |text: &str| {
        let bytes = text.floor_char_boundary(budget);
        budget = budget.saturating_sub(text.len());
        bytes
    };
    let (mut text, mut at) = (String::new(), 0);
    for hunk in hunks {
        text.extend([&old[at..hunk.old.start], &hunk.new[..afford(hunk.new)]]);
        at = hunk.old.start + afford(&old[hunk.old.clone()]);
    }
    text + &old[at..]
}

/// The hunks as the API takes them.
pub fn patches(old: &str, hunks: &[Hunk]) -> Vec<Patch> {
    let (mut at, mut position) = (0, 0);
    let patch = |hunk: &Hunk| {
        let start = position + old[at..hunk.old.start].chars().count();
        (at, position) = (hunk.old.end, start + hunk.new.chars().count());
        Patch(start, old[hunk.old.clone()].chars().count(), hunk.new.into())
    };
    hunks.iter().map(patch).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_words_that_differ_are_touched_and_each_goes_whole() {
        let (old, new) = ("🐧 Torque: 1.25 Nm\nSafe to land.\n", "🐧 Torque: 1.75 Nm\nNew.\nSafe to land.\n");
        assert_eq!(patches(old, &diff(old, new)), [Patch(10, 4, "1.75".into()), Patch(18, 0, "New.\n".into())]);
    }

    #[test]
    fn a_part_of_a_diff_keeps_old_text_until_the_new_is_in() {
        let hunks = diff("one två", "øn two");
        let parts: Vec<_> = (0..=13).map(|budget| apply_part("one två", &hunks, budget)).collect();
        assert_eq!(parts[..4], ["one två", "one två", "øone två", "ønone två"]);
        assert_eq!(parts[9..], ["øn twotvå", "øn twovå", "øn twoå", "øn twoå", "øn two"]);
    }

    #[test]
    fn a_huge_line_that_grew_is_only_added_to() {
        let (old, new) = ("å".repeat(MAX_BYTES_BY_WORD), "å".repeat(MAX_BYTES_BY_WORD + 1));
        assert_eq!(patches(&old, &diff(&old, &new)), [Patch(MAX_BYTES_BY_WORD, 0, "å".into())]);
    }
}
