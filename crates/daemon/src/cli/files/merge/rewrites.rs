//! Passages that a side has written anew.
//!
//! Their lines can have partners all the same, by their places, by a blank line or by a stray word. That keeps some
//! characters, but the other side's changes must not go by it: they would land in the middle of the new passage.

use super::super::common::{Pair, Stretch};
use super::super::lines::{Line, around_label, is_item, words};
use std::collections::HashSet;

/// What lies between the pairs that are plainly the same line, if that is more than one line for another.
pub fn rewrites(old: &[Line], new: &[Line], pairs: &[Pair], is_agreed: impl Fn(Pair) -> bool) -> Vec<Stretch> {
    let is_plain = |&pair: &Pair| are_alike(old[pair.0], new[pair.1]) || is_agreed(pair);
    let is_unchanged = |pair: Pair| pairs.binary_search(&pair).is_ok() && old[pair.0].text == new[pair.1].text;
    let trimmed = |(mut it, _): (Stretch, _)| {
        while !it.is_one_sided() && is_unchanged((it.old.start, it.new.start)) {
            (it.old.start, it.new.start) = (it.old.start + 1, it.new.start + 1);
        }
        while !it.is_one_sided() && is_unchanged((it.old.end - 1, it.new.end - 1)) {
            (it.old.end, it.new.end) = (it.old.end - 1, it.new.end - 1);
        }
        it
    };
    let is_rewrite = |it: &Stretch| {
        let [old, new] =
            [&old[it.old.clone()], &new[it.new.clone()]].map(|lines| lines.iter().filter(|it| !it.is_blank()).count());
        old + new > 2 && old > 0 && new > 0
    };
    let whole = Stretch::whole(old.len(), new.len());
    whole.split(pairs.iter().copied().filter(is_plain)).map(trimmed).filter(is_rewrite).collect()
}

/// Whether they are rows with one label, or have half of their words in common, or the line has only grown.
pub fn are_alike(was: Line, is: Line) -> bool {
    if was.text == is.text {
        return !was.is_blank();
    }
    let label = around_label(was.text).0;
    let [old, new] = [was, is].map(|line| HashSet::<&str>::from_iter(words(line.text)));
    !label.is_empty() && !is_item(was.text) && label == around_label(is.text).0
        || 2 * old.intersection(&new).count() >= old.len().max(new.len()).max(1)
        || !old.is_empty() && is.text.starts_with(was.text)
}

/// Whether the `new` lines are something else in the place of the `old`, such as the first entry for "(none yet)".
pub fn is_replaced(old: &[Line], new: &[Line]) -> bool {
    let [were, are] = [old, new].map(|lines| HashSet::<&str>::from_iter(lines.iter().flat_map(|it| words(it.text))));
    matches!(old, [line] if is_stub(line)) && !new.iter().all(is_stub) || are.len() > 1 && are.is_disjoint(&were)
}

pub fn is_stub(line: &Line) -> bool {
    line.text.trim().strip_prefix('(').is_some_and(|rest| rest.ends_with(')'))
}
