//! A report of `moved` needs a reason that someone could have seen.

use driftline_protocol::api::Report;
use rustc_hash::FxHashSet;
use std::collections::BTreeSet;

/// Whether the edit lost a left neighbour, or changed sides with a character that was shown together with it.
///
/// A peer takes many changes at once, so that character may be gone before the edit shows on its other side. It is then
/// enough that the text which the edit hangs on was shown there: its `passage`, or what stood just before that.
pub fn has_moved(
    report: &Report,
    passage: Vec<char>,
    texts: &BTreeSet<String>,
    is_gone: impl Fn(char) -> bool,
) -> bool {
    let own = FxHashSet::from_iter(report.text.chars());
    let with_it = Vec::from_iter(texts.iter().filter(|text| text.contains(|it| own.contains(&it))));
    let left_neighbours = |of: &FxHashSet<char>| {
        let pairs = with_it.iter().flat_map(|text| text.chars().zip(text.chars().skip(1)));
        FxHashSet::from_iter(pairs.filter(|(left, right)| !of.contains(left) && of.contains(right)).map(|pair| pair.0))
    };
    // An edit of several patches may have deleted its own neighbour, before any text showed the two together.
    let also_deletes = report.ids.len > own.len() as u64;
    if also_deletes || with_it.is_empty() || left_neighbours(&own).into_iter().any(is_gone) {
        return true;
    }
    let shown_with = FxHashSet::from_iter(with_it.iter().flat_map(|text| text.chars()));
    let has_turned = |&one: &char| {
        let (mut left, mut right) = (FxHashSet::default(), FxHashSet::default());
        for (before, after) in texts.iter().filter_map(|text| text.split_once(one)) {
            left.extend(before.chars());
            right.extend(after.chars());
        }
        left.intersection(&right).any(|other| shown_with.contains(other))
    };
    let mut passage = FxHashSet::from_iter(own.iter().copied().chain(passage));
    for _ in 0..3 {
        passage.extend(left_neighbours(&passage));
    }
    passage.iter().any(has_turned)
}

/// Whether some character stands after the edit in one text, and before it in a later one.
pub fn has_passed(report: &Report, earlier: &str, later: &str) -> bool {
    report
        .text
        .chars()
        .filter_map(|own| earlier.split_once(own).zip(later.split_once(own)))
        .any(|((_, was_right), (is_left, _))| was_right.chars().any(|other| is_left.contains(other)))
}
