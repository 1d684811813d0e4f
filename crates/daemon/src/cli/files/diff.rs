//! The difference between two texts: [by line](super::lines), and then by word within each line that changed.
//!
//! It does not go below the word. Letters that two words happen to share are not the same letters, and a colleague's
//! edit beside them would end up in the middle of the new word.

use super::common::{Pair, Stretch, common};
use super::lines::{Line, Pairing, lines, words};
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use unicode_segmentation::UnicodeSegmentation;

/// Nobody wrote a word or a line that is longer than this, so it may be cut anywhere.
const MAX_UNCUT_BYTES: usize = 64 << 10;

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

    fn after(self, bytes: usize) -> Self {
        Hunk { old: bytes + self.old.start..bytes + self.old.end, new: self.new }
    }
}

pub fn diff<'a>(old: &str, new: &'a str) -> Vec<Hunk<'a>> {
    let (before, after) = (lines(old), lines(new));
    between((old, &before), (new, &after), &Pairing::of(&before, &after).pairs)
}

/// The difference between two texts, given with their lines, of which `pairs` are the same lines.
pub fn between<'a>(old: (&str, &[Line]), new: (&'a str, &[Line]), pairs: &[Pair]) -> Vec<Hunk<'a>> {
    let [old_starts, new_starts] = [old.1, new.1].map(|lines| starts(lines.iter().map(Line::bytes)));
    let mut hunks = Vec::new();
    for (stretch, pair) in Stretch::whole(old.1.len(), new.1.len()).split(pairs.iter().copied()) {
        let (before, after) = (bytes(&old_starts, stretch.old), bytes(&new_starts, stretch.new));
        let rewritten = across_lines(&old.0[before.clone()], &new.0[after.clone()]);
        hunks.extend(rewritten.into_iter().map(|hunk| hunk.after(before.start)));
        if let Some((was, is)) = pair.map(|(was, is)| (old.1[was], new.1[is])).filter(|(was, is)| was != is) {
            let line = &new.0[after.end..][..is.bytes()];
            // It must not hang on this one's spaces and end, which a colleague may be deleting.
            if is_another_line(was, is) {
                hunks.push(Hunk { old: 0..was.bytes(), new: line }.after(before.end));
                continue;
            }
            let (text, end) = line.split_at(is.text.len());
            hunks.extend(by_phrase(was.text, text).into_iter().map(|hunk| hunk.after(before.end)));
            hunks.push(between_common_ends(was.end, end).after(before.end + was.text.len()));
        }
    }
    hunks.retain(|hunk| hunk.size() > 0);
    hunks
}

/// Whether they share no word. But one word in the place of one is a correction, whatever marks stand beside it.
fn is_another_line(was: Line, is: Line) -> bool {
    let has_several = |line: Line| line.text.split_whitespace().filter(|it| words(it).next().is_some()).count() > 1;
    let old_words = HashSet::<&str>::from_iter(words(was.text));
    (has_several(was) || has_several(is))
        && !was.is_blank()
        && !is.is_blank()
        && words(is.text).all(|it| !old_words.contains(it))
}

/// New words in a row are typed with their spaces, or a colleague's delete of the old ones would run them together.
fn by_phrase<'a>(old: &str, new: &'a str) -> Vec<Hunk<'a>> {
    let (mut phrases, mut old_end, mut new_end) = (Vec::<Hunk>::new(), 0, 0);
    for hunk in by_word(old, new) {
        let gap = &old[old_end..hunk.old.start];
        let (before, end) = (new_end, new_end + gap.len() + hunk.new.len());
        (old_end, new_end) = (hunk.old.end, end);
        match phrases.last_mut() {
            Some(last) if gap.trim().is_empty() && [last.new, hunk.new].iter().all(|it| !it.trim().is_empty()) => {
                *last = Hunk { old: last.old.start..old_end, new: &new[before - last.new.len()..end] }
            }
            _ => phrases.push(hunk),
        }
    }
    phrases
}

/// For lines that have no partners. They keep their words if they were only broken elsewhere. But if a word would be
/// deleted here and typed there, the rest may have been matched with a look-alike, and all is typed anew.
fn across_lines<'a>(old: &str, new: &'a str) -> Vec<Hunk<'a>> {
    let whole = vec![Hunk { old: 0..old.len(), new }];
    if old.is_empty() || new.is_empty() {
        return whole;
    }
    let mut counts = HashMap::<&str, usize>::new();
    words(old).for_each(|word| *counts.entry(word).or_default() += 1);
    let hunks = by_word(old, new);
    let deleted = Vec::from_iter(hunks.iter().flat_map(|hunk| words(&old[hunk.old.clone()])));
    let typed = HashSet::<&str>::from_iter(hunks.iter().flat_map(|hunk| words(hunk.new)));
    let has_moved = deleted.iter().any(|word| counts.get(word) == Some(&1) && typed.contains(word));
    if has_moved || 2 * deleted.len() > counts.values().sum() { whole } else { hunks }
}

fn by_word<'a>(old: &str, new: &'a str) -> Vec<Hunk<'a>> {
    let narrow = |hunk: Hunk<'a>| match hunk.size() {
        ..=MAX_UNCUT_BYTES => hunk,
        _ => between_common_ends(&old[hunk.old.clone()], hunk.new).after(hunk.old.start),
    };
    if old == new { Vec::new() } else { by_token(old, new, tokens).into_iter().map(narrow).collect() }
}

/// Words, and what stands between them. A time or a date is one word, as "1.25" is.
fn tokens(text: &str) -> Vec<&str> {
    let is_within_a_number = |at: usize| {
        let is_joint = |at: usize| match text.as_bytes().get(at.wrapping_sub(1)..at.saturating_add(2)) {
            Some([before, b':' | b'-' | b'/', after]) => before.is_ascii_digit() && after.is_ascii_digit(),
            _ => false,
        };
        is_joint(at) || is_joint(at - 1)
    };
    let cuts = text.split_word_bound_indices().map(|(at, _)| at).filter(|&at| at == 0 || !is_within_a_number(at));
    Vec::from_iter(cuts.chain([text.len()])).windows(2).map(|cuts| &text[cuts[0]..cuts[1]]).collect()
}

/// The tokens that `split` gives add up to its text.
pub fn by_token<'a>(old: &str, new: &'a str, split: fn(&str) -> Vec<&str>) -> Vec<Hunk<'a>> {
    let (before, after) = (split(old), split(new));
    let [old_starts, new_starts] = [&before, &after].map(|tokens| starts(tokens.iter().map(|token| token.len())));
    let whole = Stretch::whole(before.len(), after.len());
    let hunk = |it: Stretch| Hunk { old: bytes(&old_starts, it.old), new: &new[bytes(&new_starts, it.new)] };
    // Words first: there are as many spaces, and to keep those in their places would shift every word.
    let [(old_places, old_words), (new_places, new_words)]: [(Vec<usize>, Vec<&str>); 2] =
        [&before, &after].map(|tokens| tokens.iter().copied().enumerate().filter(|it| !it.1.trim().is_empty()).unzip());
    let words = common(&old_words, &new_words).into_iter().map(|(old, new)| (old_places[old], new_places[new]));
    let pairs = whole.split(words).flat_map(|(gap, word)| {
        let spaces = common(&before[gap.old.clone()], &after[gap.new.clone()]);
        spaces.into_iter().map(move |pair| gap.place(pair)).chain(word)
    });
    whole.split(pairs).map(|(stretch, _)| hunk(stretch)).filter(|hunk| hunk.size() > 0).collect()
}

/// Where each piece starts, and where the last ends.
pub fn starts(lens: impl Iterator<Item = usize>) -> Vec<usize> {
    let mut starts = vec![0];
    lens.for_each(|len| starts.push(starts[starts.len() - 1] + len));
    starts
}

fn bytes(starts: &[usize], pieces: Range<usize>) -> Range<usize> {
    starts[pieces.start]..starts[pieces.end]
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

/// Applies the hunks only as far as their [size](Hunk::size) fits `budget`. Each inserts before it deletes, and stops at
/// the end of a line: half a line would join the next one, and make that look changed.
pub fn apply_part(old: &str, hunks: &[Hunk], mut budget: usize) -> String {
    let mut afford = |text: &str| {
        let bytes = text.floor_char_boundary(budget);
        budget = budget.saturating_sub(text.len());
        let ends_a_line = |at: &usize| !text[at + 1..].starts_with('\n') || text[*at..].starts_with('\n');
        let whole_lines = || text[..bytes].rmatch_indices(['\r', '\n']).map(|(at, _)| at).find(ends_a_line);
        let whole_lines = if bytes < text.len() { whole_lines().map_or(0, |at| at + 1) } else { bytes };
        if bytes - whole_lines > MAX_UNCUT_BYTES { (bytes, true) } else { (whole_lines, false) }
    };
    let (mut text, mut at) = (String::new(), 0);
    for hunk in hunks {
        let (inserted, is_in_mid_line) = afford(hunk.new);
        let end = if is_in_mid_line { hunk.new[inserted..].matches(['\r', '\n']).next() } else { None };
        text.extend([&old[at..hunk.old.start], &hunk.new[..inserted], end.unwrap_or_default()]);
        at = hunk.old.start + afford(&old[hunk.old.clone()]).0;
    }
    text + &old[at..]
}

#[cfg(test)]
mod tests {
    use super::super::placing::patches;
    use super::*;
    use driftline_node::ids::Patch;

    fn patched(old: &str, new: &str) -> Vec<Patch> {
        assert_eq!(apply(old, &diff(old, new)), new);
        patches(old, &diff(old, new))
    }

    #[test]
    fn only_the_words_that_differ_are_touched_and_each_goes_whole() {
        let (old, new) = ("🐧 Torque: 1.25 Nm\nSafe to land.\n", "🐧 Torque: 1.75 Nm\nNew.\nSafe to land.\n");
        assert_eq!(patched(old, new), [Patch(10, 4, "1.75".into()), Patch(18, 0, "New.\n".into())]);
        assert_eq!(patched("At 12:30.", "At 12:45."), [Patch(3, 5, "12:45".into())]);
    }

    #[test]
    fn a_line_is_typed_anew_rather_than_taken_for_its_look_alike() {
        let (old, new) = ("Tank 2: shut, 40 cm of fuel\n", "Tank 1: shut, 40 cm of fuel\nTank 2: shut, empty\n");
        assert_eq!(patched(old, new), [Patch(0, old.len(), new.into())]);
    }

    /// A colleague's tick may be on its way.
    #[test]
    fn an_item_of_one_word_that_is_corrected_keeps_its_box() {
        assert_eq!(patched("- [ ] Radoi\n", "- [ ] Radio\n"), [Patch(6, 5, "Radio".into())]);
    }

    /// A colleague's delete of the old line may be on its way, and would make 240 of 2 and 40.
    #[test]
    fn new_words_in_a_row_bring_their_own_spaces() {
        assert_eq!(patched("2. Dig out door\n", "2. Order 2 40\n"), [Patch(3, 12, "Order 2 40".into())]);
        assert_eq!(patched("Dig\n", "Order drums\n"), [Patch(0, 4, "Order drums\n".into())]);
    }

    #[test]
    fn a_paragraph_that_is_wrapped_anew_keeps_its_words() {
        let patches = patched("one two three\nfour five six\n", "one two\nthree four\nfive six\n");
        assert!(patches.iter().all(|patch| patch.1 == 1 && patch.2.trim().is_empty()), "{patches:?}");
    }

    #[test]
    fn a_part_of_a_diff_keeps_old_lines_until_the_new_are_in_and_breaks_none() {
        let (old, hunks) = ("x\ny\nend", [Hunk { old: 0..4, new: "å\r\nb\r\n" }]);
        let mut parts = Vec::from_iter((0..=11).map(|budget| apply_part(old, &hunks, budget)));
        parts.dedup();
        assert_eq!(parts, [old, "å\r\nx\ny\nend", "å\r\nb\r\nx\ny\nend", "å\r\nb\r\ny\nend", "å\r\nb\r\nend"]);
        let huge = "a".repeat(3 * MAX_UNCUT_BYTES) + "\n";
        let part = apply_part("end", &[Hunk { old: 0..0, new: &huge }], 2 * MAX_UNCUT_BYTES);
        assert!(part == "a".repeat(2 * MAX_UNCUT_BYTES) + "\nend");
    }

    #[test]
    fn a_huge_line_that_grew_is_only_added_to() {
        let (old, new) = ("å".repeat(MAX_UNCUT_BYTES), "å".repeat(MAX_UNCUT_BYTES + 1));
        assert_eq!(patched(&old, &new), [Patch(MAX_UNCUT_BYTES, 0, "å".into())]);
    }
}
