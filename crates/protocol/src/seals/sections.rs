//! A section that two authors have both put at the end of a text, each perhaps with more. Entries of a log may be alike too, but
//! they begin differently, and the lines of their form stand in earlier entries.

use super::passage::Passage;
use super::text::{Text, hull};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// In bytes: if the two share the first line of either, and if they do not.
const LEAST_SHARED: [usize; 2] = [60, 150];
const LONGEST_COMPARED: usize = 20_000;

/// Whether two additions repeat one section. They are part of the text that `all` gives.
pub fn are_one_section(both: [&str; 2], all: impl FnOnce() -> String) -> bool {
    let [ours, theirs] = both.map(|it| BTreeSet::from_iter(telling_lines(it)));
    let shared = Vec::from_iter(ours.intersection(&theirs).copied());
    if shared.len() < 2 || bytes(&shared) < LEAST_SHARED[0] {
        return false;
    }
    let shared = standing_twice(shared, &all());
    let has_a_first_line = both.iter().filter_map(|it| telling_lines(it).next()).any(|first| shared.contains(&first));
    let least =
        if has_a_first_line { LEAST_SHARED[0] } else { LEAST_SHARED[1].max(bytes(&ours).min(bytes(&theirs)) / 3) };
    shared.len() > 1 && bytes(&shared) >= least
}

/// What a passage has `added`, with the other copy of that section right before or after it.
pub fn beside(text: Text, passage: &Passage, added: &Range<usize>) -> Option<Range<usize>> {
    let before = passage
        .start(text)
        .filter(|&it| it < added.start)
        .map(|it| it.max(added.start.saturating_sub(LONGEST_COMPARED))..added.start);
    // Beyond one paste there may be entries whose authors had seen this one, and were too far from its seal to replace it.
    let after =
        text.ids(added.end..added.end + LONGEST_COMPARED).first().map(|it| added.end..added.end + it.len as usize);
    let other = before.into_iter().chain(after).find(|other| {
        are_one_section([&text.slice(added.clone()), &text.slice(other.clone())], || text.slice(0..text.len()))
    })?;
    hull([added.clone(), other])
}

/// Those that have a letter or a digit, without the white space around them.
pub fn telling_lines(text: &str) -> impl Iterator<Item = &str> {
    text.lines().filter(|line| line.contains(char::is_alphanumeric)).map(str::trim)
}

/// Those of `lines` that `all` has just twice.
pub fn standing_twice<'a>(lines: Vec<&'a str>, all: &str) -> Vec<&'a str> {
    let mut counts = BTreeMap::from_iter(lines.into_iter().map(|line| (line, 0)));
    all.lines().for_each(|line| counts.get_mut(line.trim()).into_iter().for_each(|count| *count += 1));
    counts.into_iter().filter(|&(_, count)| count == 2).map(|(line, _)| line).collect()
}

pub fn bytes(lines: impl IntoIterator<Item = impl AsRef<str>>) -> usize {
    lines.into_iter().map(|line| line.as_ref().len()).sum()
}
