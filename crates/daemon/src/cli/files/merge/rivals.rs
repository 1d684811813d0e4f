//! The lines of a base that could as well be other lines of a side than their partners.
//!
//! "Step 3: shut B" is known by its wording, and "Tank 3: shut" by its label, but the two have one form. Where a side has
//! moved wordings to other labels, the pairing has had to choose, and no change by the other side may rest on that.

use super::super::common::{Pair, Stretch, common, unique};
use super::super::lines::{Line, around_label, has_time, is_item, words};
use std::collections::{HashMap, HashSet};

/// A chain of rows, each of which has come by the next one's reading, passes for a ring if it is twice as long as this.
const MAX_ROUNDS: usize = 8;

pub fn contested(old: &[Line], new: &[Line], pairs: &[Pair]) -> HashSet<usize> {
    let rows = [old, new].map(|lines| Vec::from_iter(lines.iter().map(|line| Row::of(line.text))));
    let [old, new] = &rows;
    [relabelled, renumbered, swapped, displaced].into_iter().flat_map(|rivals| rivals(old, new, pairs)).collect()
}

struct Row<'a> {
    text: &'a str,
    label: &'a str,
    wording: &'a str,
}

impl Row<'_> {
    fn of(text: &str) -> Row<'_> {
        let (label, wording) = around_label(text);
        Row { text, label, wording }
    }
}

/// The rows whose label is on a line other than their partner. An item of a list is known without it, unless it has
/// a twin.
fn relabelled(old: &[Row], new: &[Row], pairs: &[Pair]) -> Vec<usize> {
    let mut counts = HashMap::<&str, usize>::new();
    old.iter().filter(|row| is_item(row.text)).for_each(|row| *counts.entry(row.wording).or_default() += 1);
    let needs_its_label = |row: &Row| !row.label.is_empty() && (!is_item(row.text) || counts[row.wording] > 1);
    let by_label = unique(old.iter().map(|row| row.label), new.iter().map(|row| row.label));
    let left = by_label.into_iter().filter(|pair| pairs.binary_search(pair).is_err()).map(|(at, _)| at);
    left.filter(|&at| needs_its_label(&old[at])).collect()
}

/// The passages that a renumbering explains better than `pairs` do. Times outlast one.
fn renumbered(old: &[Row], new: &[Row], pairs: &[Pair]) -> Vec<usize> {
    let [old_keys, new_keys] = [old, new].map(|rows| {
        Vec::from_iter(rows.iter().map(|row| match has_time(row.text) {
            true => (row.text, ""),
            false => (row.label.trim_end_matches(|c: char| c.is_ascii_digit()), row.wording),
        }))
    });
    let rivals = common(&old_keys, &new_keys);
    let alike = Vec::from_iter(pairs.iter().copied().filter(|&(at, partner)| old_keys[at] == new_keys[partner]));
    let agreed = rivals.iter().copied().filter(|pair| alike.binary_search(pair).is_ok());
    let whole = Stretch::whole(old.len(), new.len());
    let is_explained = |passage: &Stretch| {
        let [rivals, alike] = [&rivals, &alike].map(|pairs| {
            let before = |end: usize| pairs.partition_point(|pair| pair.0 < end);
            &pairs[before(passage.old.start)..before(passage.old.end)]
        });
        let renumbers = rivals.iter().any(|&(at, partner)| old[at].label != new[partner].label);
        renumbers && rivals.len() > alike.len() && 2 * rivals.len() >= passage.old.len().min(passage.new.len())
    };
    whole.split(agreed).map(|(passage, _)| passage).filter(is_explained).flat_map(|passage| passage.old).collect()
}

/// The rows that have passed their wordings round among themselves, however far apart they stand.
fn swapped(old: &[Row], new: &[Row], pairs: &[Pair]) -> Vec<usize> {
    let labelled = pairs.iter().filter(|&&(at, _)| !old[at].label.is_empty());
    let mut changes = Vec::from_iter(labelled.map(|&(at, partner)| (at, old[at].wording, new[partner].wording)));
    changes.retain(|(_, was, is)| was != is);
    for _ in 0..MAX_ROUNDS {
        let (given, taken): (HashSet<_>, HashSet<_>) = changes.iter().map(|&(_, was, is)| (was, is)).unzip();
        changes.retain(|(_, was, is)| taken.contains(was) && given.contains(is));
    }
    changes.into_iter().map(|(at, ..)| at).collect()
}

/// The lines that each text has once, but that pass for changed into another, and what stands around them as far as a line that is certain.
/// They may be headings, of whatever form.
fn displaced(old: &[Row], new: &[Row], pairs: &[Pair]) -> Vec<usize> {
    let mut once = unique(old.iter().map(|row| row.text), new.iter().map(|row| row.text));
    once.retain(|&(at, _)| words(old[at].text).next().is_some());
    let (certain, strays): (Vec<Pair>, Vec<Pair>) = once.iter().partition(|pair| pairs.binary_search(pair).is_ok());
    let (old_strays, new_strays): (HashSet<_>, HashSet<_>) = strays.into_iter().unzip();
    let is_stray = |pair: &Pair| old_strays.contains(&pair.0) || new_strays.contains(&pair.1);
    let passages = pairs.split(|pair| certain.binary_search(pair).is_ok());
    passages.filter(|passage| passage.iter().any(is_stray)).flatten().map(|&(at, _)| at).collect()
}
