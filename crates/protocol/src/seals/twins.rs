//! Lines that two authors have both added, in different places. Neither's seal breaks, and the text says it all twice.

use super::disputes::dispute;
use super::entering;
use super::kept::UNCUT;
use super::seal::{Demand, Seal};
use super::sections::{bytes, standing_twice, telling_lines};
use super::text::{Text, hull};
use crate::api::Side;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// In bytes. Less than this, such as a tick or a name, may well be meant in both places.
const LEAST_SHARED: usize = 30;
/// Additions that are no further apart are likely to be about one thing.
const NEAR: usize = 1000;
const LONGEST_COMPARED: usize = 20_000;

/// The seals that have added each line.
pub struct AddedLines<'a>(BTreeMap<String, Vec<&'a Seal>>);

impl<'a> AddedLines<'a> {
    pub fn of(text: Text, seals: impl Iterator<Item = &'a Seal>) -> AddedLines<'a> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for seal in seals {
            lines_of(text, seal).into_iter().for_each(|line| all.entry(line).or_default().push(seal));
        }
        AddedLines(all)
    }

    /// A dispute over one copy, and its place, if a seal that `is_rival` has added lines that `ours` has, and that stand nowhere else.
    pub fn dispute(&self, text: Text, ours: &Seal, is_rival: impl Fn(&Seal) -> bool) -> Option<(Seal, Range<usize>)> {
        let lines = if self.0.is_empty() { return None } else { lines_of(text, ours) };
        let mut rivals = lines.iter().filter_map(|line| self.0.get(line)).filter(|it| it.len() == 1).flatten();
        let mut tried = BTreeSet::new();
        let theirs = *rivals.find(|theirs| {
            tried.insert(theirs.key())
                && [ours, theirs].iter().any(|it| it.demand != Demand::Appended)
                && is_rival(theirs)
                && added(text, ours).zip(added(text, theirs)).is_some_and(|(a, b)| a.end <= b.start || b.end <= a.start)
                && ![ours, theirs].iter().all(|it| entering::is_within_one(text, it))
                && are_twins(text, &lines, &lines_of(text, theirs), gap(text, [ours, theirs]))
        })?;
        // Both authors may find it, and must choose the same copy.
        let mut both = [ours, theirs];
        both.sort_by_key(|seal| (seal.demand.only_adds(), seal.edit));
        let [first, second] = both;
        let place = text.without_half_words(added(text, second)?);
        // The other copy may be deleted at any time, so no side that can be chosen may rely on it.
        let elsewhere = format!("…{}…", text.slice(added(text, first)?));
        let sides = vec![
            Side { author: Some(second.author()), text: text.slice(place.clone()), is_partial: false },
            Side { author: Some(first.author()), text: elsewhere, is_partial: true },
        ];
        Some((dispute(text, place.clone(), sides, second.edit, UNCUT).brief(), place))
    }
}

/// The wider the `gap` between them, the more must be in both.
fn are_twins(text: Text, ours: &BTreeSet<String>, theirs: &BTreeSet<String>, gap: Range<usize>) -> bool {
    let is_near = gap.len() <= NEAR;
    if is_near && text.slice(gap).matches('\n').count() < 2 {
        return true;
    }
    let least = if is_near { LEAST_SHARED } else { LEAST_SHARED.max(bytes(ours).min(bytes(theirs)) / 3) };
    let shared = Vec::from_iter(ours.intersection(theirs).map(String::as_str));
    bytes(&shared) >= least && bytes(standing_twice(shared, &text.slice(0..text.len()))) >= least
}

/// What lies between the additions of two seals.
fn gap(text: Text, both: [&Seal; 2]) -> Range<usize> {
    let [a, b] = both.map(|seal| added(text, seal).unwrap_or_default());
    let end = a.start.max(b.start);
    a.end.min(b.end).min(end)..end
}

fn added(text: Text, seal: &Seal) -> Option<Range<usize>> {
    hull(seal.passage.added().flat_map(|ids| text.stretches(ids)))
}

/// What it has added, line by line.
fn lines_of(text: Text, seal: &Seal) -> BTreeSet<String> {
    let len = seal.passage.added().fold(0, |len: usize, ids| len.saturating_add(ids.len as usize));
    if !(LEAST_SHARED..=LONGEST_COMPARED).contains(&len) || seal.demand == Demand::Settled {
        return BTreeSet::new();
    }
    let all = text.slice(added(text, seal).unwrap_or_default());
    telling_lines(&all).map(String::from).collect()
}
