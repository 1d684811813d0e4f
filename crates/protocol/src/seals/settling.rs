//! The edit that puts a wording in the place of a conflict.
//!
//! Two people may settle one conflict differently while they are apart. If each kept the copy of a line that the other deletes,
//! neither would be left. So a settlement keeps only what every choice has in the same place, and what was written later.
//! It types the rest anew. In a passage of megabytes, blocks of words take the place of words.

use super::text::ends_word;
use crate::api::Conflict;
use crate::common::{block_bytes, blocks_and_spaces};
use driftline_text::Splice;
use std::collections::BTreeMap;
use std::ops::Range;

/// So that one change can hold the edit.
const MOST_KEPT: usize = 9000;
/// Each takes a pass through the passage.
const MOST_LATER: usize = 500;

/// From right to left.
pub fn splices(conflict: &Conflict, wording: &str) -> Vec<Splice> {
    let sides = conflict.sides.iter().zip(&conflict.choices).map(|(side, it)| it.as_deref().unwrap_or(&side.text));
    let all = [&conflict.text, wording].into_iter().chain(sides);
    let block_bytes = block_bytes(all.clone().map(str::len).sum());
    let all = Vec::from_iter(all.map(|text| blocks_and_spaces(text, ends_word, block_bytes)));
    // A side that has yet to come may lack any word.
    let mut kept = if conflict.sides.len() > 1 { shared_stretches(&all) } else { Vec::new() };
    conflict.later.iter().take(MOST_LATER).for_each(|later| keep_also(&mut kept, [&all[0], &all[1]], later));
    kept.truncate(MOST_KEPT);
    kept.push([0, 1].map(|text| all[text].len()..all[text].len()));
    let len = |words: Range<usize>| all[0][words].iter().map(|word| word.chars().count()).sum::<usize>();
    let (mut splices, mut position, mut done) = (Vec::new(), conflict.position, [0; 2]);
    for [old, new] in kept {
        let (deleted, inserted) = (len(done[0]..old.start), all[1][done[1]..new.start].concat());
        if deleted > 0 || !inserted.is_empty() {
            splices.push(Splice { position, deleted, inserted: inserted.into() });
        }
        (position, done) = (position + len(done[0]..old.end), [old.end, new.end]);
    }
    splices.reverse();
    splices
}

/// Adds the `later` characters of the `old` words to the stretches that are `kept`, if the `new` words have them there.
fn keep_also(kept: &mut Vec<[Range<usize>; 2]>, [old, new]: [&[&str]; 2], later: &Range<usize>) {
    let starts = old.iter().scan(0, |at, word| Some(std::mem::replace(at, *at + word.chars().count())));
    let [start, end] = [later.start, later.end].map(|edge| starts.clone().take_while(|&at| at < edge).count());
    let next = kept.partition_point(|it| it[0].end <= start);
    if start == end || kept.get(next).is_some_and(|it| it[0].start < end) {
        return;
    }
    let gap = kept[..next].last().map_or(0, |it| it[1].end)..kept.get(next).map_or(new.len(), |it| it[1].start);
    if let Some(at) = new[gap.clone()].windows(end - start).rposition(|it| it == &old[start..end]) {
        kept.insert(next, [start..end, gap.start + at..gap.start + at + end - start]);
    }
}

/// The stretches of words that `all` texts have, in one order, each around a word that every text has just once. Gives their
/// places in the first two.
fn shared_stretches(all: &[Vec<&str>]) -> Vec<[Range<usize>; 2]> {
    let counts = Vec::from_iter(all.iter().map(|words| census(words)));
    let is_doubled =
        |word: &&str| !word.ends_with(ends_word) && counts[1].get(word).is_none_or(|it| it.0 < counts[0][word].0);
    let (mut stretches, mut done) = (Vec::new(), vec![0; all.len()]);
    for word in all[0].iter().filter(|it| !it.ends_with(ends_word)) {
        let found = counts
            .iter()
            .zip(&done)
            .map(|(counts, &done)| counts.get(word).filter(|&&(count, at)| count == 1 && done <= at).map(|it| it.1));
        let Some(found) = found.collect::<Option<Vec<_>>>() else { continue };
        let is_shared = |&offset: &isize| {
            let word =
                |text: usize| all[text].get(found[text].checked_add_signed(offset).filter(|&at| done[text] <= at)?);
            word(0).is_some_and(|it| !is_doubled(it)) && (1..all.len()).all(|text| word(text) == word(0))
        };
        let (before, after) = ((1..).map(|n| -n).take_while(is_shared).count(), (0..).take_while(is_shared).count());
        // A line that is typed anew has its own end, so that another's wording does not run into it.
        let before = before - all[0][found[0] - before..].iter().take_while(|it| matches!(**it, "\r" | "\n")).count();
        stretches.push([0, 1].map(|text| found[text] - before..found[text] + after));
        done = found.iter().map(|at| at + after).collect();
    }
    stretches
}

/// How often each word stands, and where it first does.
fn census<'a>(words: &[&'a str]) -> BTreeMap<&'a str, (usize, usize)> {
    let mut census = BTreeMap::new();
    words.iter().enumerate().for_each(|(at, &word)| census.entry(word).or_insert((0, at)).0 += 1);
    census
}
