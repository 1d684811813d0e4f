//! What `mirror` has changed in a file since its user last saved it.
//!
//! An editor may have loaded the file before any of those updates, and its next save then seems to undo them. Nothing tells
//! that from a wish to undo them, so such a save is merged as if the file had never had them.

use super::base::{Base, digest};
use super::common::Stretch;
use super::diff::hunks;
use super::lines::{Line, Lines};
use super::origins::{Origin, Origins};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;

/// A line that is forgotten can come back from a stale buffer, beside the one that replaced it.
const MAX_REMOVED: usize = 10_000;
/// Nobody types a colleague's new line of this length by chance, and in the same place.
const WITNESS_CHARS: usize = 20;
/// Among lines that repeat, two comparisons may put one change this many lines apart.
const SLACK_LINES: usize = 3;
/// Stands for an earlier wording that both sides have replaced.
const UNKNOWN_WORDING: &str = "\u{fffc}";

/// Updates are numbered from 1.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Unseen {
    updates: u64,
    /// By their place in the base.
    written: BTreeMap<usize, Written>,
    removed: Vec<Removed>,
}

/// A line that an update has taken out.
#[derive(Clone, Serialize, Deserialize)]
struct Removed {
    update: u64,
    hash: u64,
    /// The lines of the base that stand in its place.
    place: Range<usize>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Written {
    update: u64,
    /// It has taken the place of a line that the last save had.
    is_rewrite: bool,
}

/// The base that a save was made from, as far as can be told.
pub struct Loaded {
    pub text: String,
    pub origins: Origins,
    /// The lines that the save would have deleted or brought back.
    pub overruled: Vec<String>,
}

fn hash(line: &Line) -> u64 {
    u64::from_le_bytes(*digest(line.words).first_chunk().expect("a digest is longer"))
}

/// What is unseen once the file of `base` has been given the text `new`.
pub fn after_update(base: &Base, new: &str) -> Unseen {
    let ([old, new], earlier) = (Lines::of([&base.text, new]), &base.unseen);
    let (update, mut written, mut removed) = (earlier.updates + 1, BTreeMap::new(), earlier.removed.clone());
    let end = Stretch { old: old.count()..old.count(), new: new.count()..new.count() };
    let (hunks, mut from) = (Vec::from_iter(hunks(&old.all, &new.all).into_iter().chain([end])), 0);
    let moved = |at: usize| match hunks.get(hunks.partition_point(|hunk| hunk.old.end < at)) {
        Some(Stretch { old, new }) if at < old.start => at + new.start - old.start..at + new.start - old.start,
        hunk => hunk.map(|hunk| hunk.new.clone()).unwrap_or_default(),
    };
    removed.iter_mut().for_each(|line| line.place = moved(line.place.start).start..moved(line.place.end).end);
    for hunk in hunks {
        let kept = earlier.written.range(from..hunk.old.start);
        written.extend(kept.map(|(line, how)| (line + hunk.new.start - hunk.old.start, *how)));
        let is_rewrite = hunk.old.clone().any(|line| earlier.written.get(&line).is_none_or(|it| it.is_rewrite));
        written.extend(hunk.new.clone().map(|line| (line, Written { update, is_rewrite })));
        removed.extend(old.all[hunk.old.clone()].iter().map(|line| Removed {
            update,
            hash: hash(line),
            place: hunk.new.clone(),
        }));
        from = hunk.old.end;
    }
    removed.drain(..removed.len().saturating_sub(MAX_REMOVED));
    Unseen { updates: update, written, removed }
}

/// `base` without each update that `file` may never have had. None if there have been no updates.
pub fn as_loaded(base: &Base, file: &str) -> Option<Loaded> {
    (base.unseen.updates > 0).then_some(())?;
    let ([old, new], Unseen { written, removed, .. }) = (Lines::of([&base.text, file]), &base.unseen);
    let hunks = hunks(&old.all, &new.all);
    let seen = last_seen(&base.unseen, &old, &hunks);
    let unseen = |line: &usize| written.get(line).filter(|it| it.update > seen);
    let mut places = HashMap::<_, Vec<_>>::new();
    removed.iter().filter(|it| it.update > seen).for_each(|it| places.entry(it.hash).or_default().push(&it.place));

    // Each line, with its place in the base if it is from there.
    let (mut lines, mut overruled, mut from) = (Vec::new(), Vec::new(), 0);
    let of_base = |line: usize| (old.all[line], Some(line));
    for Stretch { old: gone, new: added } in hunks {
        let is_near = |it: &&&Range<usize>| it.start <= gone.end + SLACK_LINES && gone.start <= it.end + SLACK_LINES;
        let place = |line: &Line| Some(places.get(&hash(line))?.iter().find(is_near)?.start);
        let has_news = new.all[added.clone()].iter().any(|line| line.says_something() && place(line).is_none());
        let added = new.all[added].iter().filter(|line| line.says_something() || !has_news);
        let mut loaded = Vec::from_iter(added.filter_map(|line| Some((place(line)?, (*line, None)))));
        let (spared, known): (Vec<_>, Vec<_>) = gone.clone().partition(|line| unseen(line).is_some());
        overruled.extend(spared.iter().map(|&line| old.all[line]).chain(loaded.iter().map(|(_, (line, _))| *line)));
        let rewritten = spared.into_iter().find(|line| written[line].is_rewrite && has_news && loaded.is_empty());
        loaded.extend(rewritten.map(|place| (place, (Line { words: UNKNOWN_WORDING, end: "\n" }, None))));
        loaded.extend(known.into_iter().map(|line| (line, of_base(line))));
        loaded.sort_by_key(|(place, _)| *place);
        lines.extend((from..gone.start).map(of_base).chain(loaded.into_iter().map(|(_, line)| line)));
        from = gone.end;
    }
    lines.extend((from..old.count()).map(of_base));

    let (mut text, mut origins, mut position) = (String::new(), Origins::default(), 0);
    for (at, (Line { words, end }, line)) in lines.iter().enumerate() {
        let is_open = at + 1 == lines.len() && if *line == old.count().checked_sub(1) { &old } else { &new }.is_open();
        let end = if is_open { "" } else { end };
        origins.push(position, line.map_or(Origin::Unknown, |line| base.origins.at(old.position(line))));
        position += words.chars().count() + end.len();
        if let Some(line) = line.filter(|_| !end.is_empty()) {
            origins.push(position - 1, base.origins.at(old.position(line + 1) - 1));
        }
        text.extend([words, end]);
    }
    let overruled = overruled.into_iter().filter(|line| !line.is_blank()).map(|line| line.words.into()).collect();
    Some(Loaded { text, origins, overruled })
}

/// The last update that the editor has surely loaded, since the save has a long line that came with it.
fn last_seen(Unseen { written, removed, .. }: &Unseen, base: &Lines, hunks: &[Stretch]) -> u64 {
    let mut counts = HashMap::<_, usize>::new();
    base.all.iter().for_each(|line| *counts.entry(line.words).or_default() += 1);
    // A line that has come back may be from before it went.
    let earlier = HashSet::<_>::from_iter(removed.iter().map(|line| line.hash));
    let is_witness = |&(&line, how): &(&usize, &Written)| {
        let next_hunk = hunks.get(hunks.partition_point(|hunk| hunk.old.end <= line));
        let (words, is_saved) = (base.all[line].words, next_hunk.is_none_or(|hunk| line < hunk.old.start));
        is_saved
            && !how.is_rewrite
            && counts[words] == 1
            && words.trim().chars().count() >= WITNESS_CHARS
            && !earlier.contains(&hash(&base.all[line]))
    };
    written.iter().filter(is_witness).map(|(_, how)| how.update).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The file had each of `versions` in turn, and is then saved as `file`.
    fn loaded(versions: &[&str], file: &str) -> String {
        let update =
            |base: Base, text: &&str| Base { text: text.to_string(), unseen: after_update(&base, text), ..base };
        let base = versions[1..].iter().fold(Base { text: versions[0].into(), ..Base::default() }, update);
        as_loaded(&base, file).unwrap().text
    }

    #[test]
    fn a_save_is_merged_against_whichever_version_it_was_made_from() {
        let versions = ["a\nb\nc\nd\n", "a\nB\nc\nd\nHe", "a\nB\nc\nHello\n", "new\na\nBB\nc\nHello\nall\n"];
        for version in versions {
            assert_eq!(loaded(&versions, &version.replace("c\n", "mine\n")), version);
        }
    }

    #[test]
    fn a_line_that_an_update_and_a_save_have_both_rewritten_has_two_wordings() {
        assert_eq!(loaded(&["a\n45 psi\n", "a\n48 psi\n"], "a\n55 psi\n"), format!("a\n{UNKNOWN_WORDING}\n"));
    }

    #[test]
    fn a_save_that_has_a_long_new_line_may_change_all_that_came_until_then() {
        let versions = ["45 psi\n", "48 psi\nOil\n", "48 psi\nOil\nChecked by the second engineer\n"];
        assert_eq!(loaded(&versions, "55 psi\nChecked by the second engineer\n"), versions[2]);
    }
}
