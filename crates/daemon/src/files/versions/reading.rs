//! What a save means, given that its editor may have loaded any version of the file.
//!
//! Two questions are kept apart. The version that the save is nearest to is a guess, and only decides which lines are
//! new. The version that its editor has *surely* had decides which lines it may delete. Whatever else the save would
//! undo is a [doubt](Doubts): the document keeps its text there, under a conflict whose other side is the save's.

use super::{Entry, Source, Versions, hash, hashes};
use crate::files::common::{Pair, Stretch, common};
use crate::files::lines::{Line, Lines};
use crate::files::origins::{Origin, Origins};
use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;

/// So many of the likeliest versions are compared line by line.
const MAX_COMPARED: usize = 16;
/// A longer block is not one that two people have each filled in.
const LONGEST_FORM: usize = 40;
/// Stands for an earlier wording that both sides have replaced.
const UNKNOWN_WORDING: Line = Line { words: "\u{fffc}", end: "\n" };

pub struct Reading {
    /// The text that the save has changed: what its editor had, without the lines that it may not delete.
    pub text: String,
    pub origins: Origins,
    pub doubts: Doubts,
    /// The lines of those doubts.
    pub overruled: Vec<String>,
    /// With the save as the last.
    pub versions: Versions,
}

/// The lines that a save would delete or bring back, perhaps only because its editor has an older text.
#[derive(Default)]
pub struct Doubts(HashSet<u64>);

impl Doubts {
    pub fn are_about(&self, lines: &[Line]) -> bool {
        !self.0.is_empty() && lines.iter().any(|line| self.0.contains(&hash(line)))
    }
}

/// One version, held against another text.
struct Comparison {
    version: u32,
    /// The places of its lines among the entries.
    lines: Vec<usize>,
    pairs: Vec<Pair>,
    others: usize,
    /// The other text is just that of an earlier version, since which nobody but editors here has changed anything.
    is_undo: bool,
}

impl Comparison {
    fn stretches(&self) -> impl Iterator<Item = (Stretch, Option<Pair>)> {
        Stretch::whole(self.lines.len(), self.others).split(self.pairs.iter().copied())
    }

    fn hunks(&self) -> Vec<Stretch> {
        self.stretches().map(|(hunk, _)| hunk).filter(|it| !it.old.is_empty() || !it.new.is_empty()).collect()
    }
}

/// Whether one of these hunks replaces some of the old `lines`. Where either has none, it is enough that they meet.
fn any_touches(hunks: &[Stretch], lines: &Range<usize>) -> bool {
    let near = hunks[hunks.partition_point(|it| it.old.end < lines.start)..].iter().map(|it| &it.old);
    let mut near = near.take_while(|it| it.start <= lines.end);
    near.any(|it| it.is_empty() || lines.is_empty() || it.start < lines.end && lines.start < it.end)
}

impl Versions {
    /// `file` has been saved over the text of its `base`.
    pub fn read(self, base: (&str, &Origins), file: &str) -> Reading {
        let (mut versions, [old, new]) = (self.ending_with(base.0), Lines::of([base.0, file]));
        let saved = hashes(&new);
        let mut loaded = versions.past_own_saves(versions.nearest(&saved), &saved);
        if loaded.lines.is_empty() && rewords_all(&old, &new) {
            loaded = versions.compare(versions.last, &saved);
        }
        let surely_had = versions.surely_had(&loaded, &new);
        let present = versions.lines_of(versions.last);
        let text_of = |line: usize| Some(old.all[present.binary_search(&loaded.lines[line]).ok()?]);
        let is_sure = versions.may_be_deleted(&loaded, surely_had, text_of, &new);
        versions.keep_forms_apart(&mut loaded, &is_sure, &new);

        let line_of_base = |line: usize| present.binary_search(&loaded.lines[line]).ok();
        let (mut lines, mut overruled, mut deleted) = (Vec::new(), Vec::new(), Vec::new());
        let undone = versions.entries.iter().filter(|it| it.died > Some(surely_had) && !it.is_deleted);
        let undone = HashSet::<_>::from_iter(undone.map(|it| it.hash));
        for (Stretch { old: gone, new: typed }, same) in loaded.stretches() {
            for line in gone {
                match line_of_base(line) {
                    Some(at) if is_sure[line] => {
                        lines.push((old.all[at], Some(at)));
                        deleted.push(loaded.lines[line]);
                    }
                    None if !typed.is_empty() => lines.push((UNKNOWN_WORDING, None)),
                    _ => {}
                }
            }
            let back = Vec::from_iter(typed.filter(|&line| undone.contains(&saved[line])).map(|line| new.all[line]));
            lines.extend(back.iter().any(|line| !line.is_blank()).then_some((UNKNOWN_WORDING, None)));
            overruled.extend(back);
            if let Some((at, twin)) = same.map(|(line, twin)| (line_of_base(line), new.all[twin])) {
                lines.push((at.map_or(twin, |at| old.all[at]), at));
                overruled.extend(at.is_none().then_some(twin));
            }
        }
        let accounted_for = HashSet::<_>::from_iter(lines.iter().filter_map(|(_, at)| *at));
        overruled.extend((0..old.count()).filter(|at| !accounted_for.contains(at)).map(|at| old.all[at]));
        overruled.retain(|line| !line.is_blank());

        deleted.into_iter().for_each(|at| versions.entries[at].is_deleted = true);
        let known = HashSet::<_>::from_iter(versions.entries.iter().map(|it| it.hash));
        let is_first = |line: usize| new.all[line].says_something() && !known.contains(&saved[line]);
        versions.saves.push(versions.last + 1);
        versions.saves.drain(..versions.saves.len().saturating_sub(super::MAX_SAVES));
        let source = |line| if is_first(line) { Source::TypedFirst } else { Source::Typed };
        versions.add(&loaded.lines, &loaded.pairs, &saved, source);

        let (text, origins) = joined(&lines, (&old, base.1), &new);
        let doubts = Doubts(overruled.iter().map(hash).collect());
        Reading { text, origins, doubts, overruled: overruled.iter().map(|it| it.words.into()).collect(), versions }
    }

    fn compare(&self, version: u32, others: &[u64]) -> Comparison {
        let lines = self.lines_of(version);
        Comparison {
            version,
            pairs: common(&self.hashes_of(&lines), others),
            lines,
            others: others.len(),
            is_undo: false,
        }
    }

    /// The version that has most of the `saved` lines, and then the fewest others. Of several, the newest.
    fn nearest(&self, saved: &[u64]) -> Comparison {
        let rank = |version: u32, lines: usize, pairs: usize| (Reverse(pairs), lines, Reverse(version));
        let mut lacking = HashMap::<u64, i64>::new();
        saved.iter().for_each(|&hash| *lacking.entry(hash).or_default() += 1);
        let own = self.entries.iter().filter(|it| it.source == Source::TypedFirst && lacking.contains_key(&it.hash));
        let oldest = own.map(|it| it.born).max().unwrap_or(0);

        // First without regard to their order, which can be done for all versions in one pass.
        let births = self.entries.iter().map(|it| (it.born, true, it.hash));
        let deaths = self.entries.iter().filter_map(|it| Some((it.died?, false, it.hash)));
        let mut events = Vec::from_iter(births.chain(deaths));
        events.sort_unstable();
        let (mut events, mut lines, mut pairs, mut ranks) = (events.into_iter().peekable(), 0, 0, Vec::new());
        for version in oldest..=self.last {
            while let Some((_, is_born, hash)) = events.next_if(|it| it.0 <= version) {
                let lacking = lacking.entry(hash).or_default();
                (*lacking, lines, pairs) = match is_born {
                    true => (*lacking - 1, lines + 1, pairs + usize::from(*lacking > 0)),
                    false => (*lacking + 1, lines - 1, pairs - usize::from(*lacking >= 0)),
                };
            }
            ranks.push(rank(version, lines, pairs));
        }
        ranks.sort_unstable();
        let true_rank = |it: &Comparison| rank(it.version, it.lines.len(), it.pairs.len());
        let mut best = self.compare(ranks[0].2.0, saved);
        for at_best in ranks.into_iter().take(MAX_COMPARED).skip(1) {
            if at_best < true_rank(&best) {
                best = std::cmp::min_by_key(best, self.compare(at_best.2.0, saved), true_rank);
            }
        }
        best
    }

    /// Someone who takes their last saves back, or rewords what those wrote, is nearest to the version from before them.
    /// So is a second editor that has never had them, but that one leaves their places alone and changes others.
    fn past_own_saves(&self, nearest: Comparison, saved: &[u64]) -> Comparison {
        let (changes, blank) = (nearest.hunks(), hash(&Line { words: "", end: "" }));
        let is_taken_back = |&version: &u32| {
            let lines = self.lines_of(version);
            self.compare(nearest.version, &self.hashes_of(&lines)).hunks().into_iter().all(|Stretch { old, new }| {
                let is_spacing = old.is_empty() && lines[new.clone()].iter().all(|&at| self.entries[at].hash == blank);
                lines[new].iter().all(|&at| self.entries[at].is_typed())
                    && nearest.lines[old.clone()].iter().all(|&at| self.entries[at].is_deleted)
                    && (changes.is_empty() || is_spacing || any_touches(&changes, &old))
            })
        };
        let later = [self.last].into_iter().chain(self.saves.iter().rev().flat_map(|&save| [save + 1, save]));
        let mut later = later.filter(|version| (nearest.version + 1..=self.last).contains(version));
        let found = later.find(is_taken_back);
        let is_undo = changes.is_empty();
        found.map_or(nearest, |version| Comparison { is_undo, ..self.compare(version, saved) })
    }

    /// The last save of whose own lines this one has any. A line from the document proves nothing: anyone may type it.
    fn surely_had(&self, loaded: &Comparison, file: &Lines) -> u32 {
        // Two editors may type the same line. One that has several lines from before that save does not follow it.
        let had = HashSet::<_>::from_iter(self.hashes_of(&loaded.lines));
        let older = self.entries.iter().filter(|it| it.born < loaded.version && !it.is_deleted).map(|it| it.hash);
        let older = HashSet::<_>::from_iter(older.filter(|hash| !had.contains(hash)));
        if file.all.iter().filter(|line| line.says_something() && older.contains(&hash(line))).count() > 1 {
            return 0;
        }
        let kept = loaded.pairs.iter().filter(|&&(_, line)| file.all[line].says_something());
        let kept = kept.map(|&(line, _)| self.entries[loaded.lines[line]]);
        // One of those may be chance.
        let moved = kept.clone().filter(|it| it.source == Source::Moved).skip(usize::from(loaded.lines.len() > 3));
        kept.filter(|it| it.source == Source::TypedFirst).chain(moved).map(|it| it.born).max().unwrap_or(0)
    }

    /// For each line of the `loaded` version. `present` gives those of them that the file still had.
    fn may_be_deleted<'a>(
        &self,
        loaded: &Comparison,
        surely_had: u32,
        present: impl Fn(usize) -> Option<Line<'a>>,
        file: &Lines,
    ) -> Vec<bool> {
        let entries = || loaded.lines.iter().map(|&at| self.entries[at]);
        let mut all = Vec::from_iter(entries().map(|it| it.born <= surely_had));
        let saved = HashSet::<_>::from_iter(hashes(file));
        // A save that only deleted has no line of its own by which a later one could show that it follows.
        let is_shared = |it: &&Entry| it.is_deleted && it.born <= surely_had && !saved.contains(&it.hash);
        let last_shared_delete = self.entries.iter().filter(is_shared).filter_map(|it| it.died).max();
        let known = HashSet::<_>::from_iter(self.entries.iter().map(|it| it.hash));
        let is_replaced_whole = loaded.pairs.is_empty() && entries().all(|it| it.is_typed() || it.born <= surely_had);
        let stand_ins = self.stand_ins(&saved, surely_had);
        for Stretch { old, new } in loaded.hunks() {
            let is_no_shorter = new.len() >= old.len();
            let words = HashSet::from_iter(
                file.all[new.clone()].iter().filter(|it| !known.contains(&hash(it))).flat_map(word_starts),
            );
            for (line, text) in old.filter_map(|line| Some((line, present(line)?))) {
                let entry = self.entries[loaded.lines[line]];
                let is_reworded = || match text.says_something() {
                    true => is_mostly_among(&text, &words),
                    false => file.all[new.clone()].iter().any(|it| it.words.contains(text.words.trim())),
                };
                all[line] |= match entry.is_typed() {
                    true if loaded.is_undo || is_replaced_whole || text.is_blank() => true,
                    true => stand_ins.contains(&loaded.lines[line]) || is_reworded(),
                    false => {
                        (entry.source == Source::Moved || Some(entry.born) < last_shared_delete)
                            && is_no_shorter
                            && is_reworded()
                    }
                };
            }
        }
        // A line is not gone if its twin is there, among the neighbours that the editor may never have had.
        let is_old = |line: usize| self.entries[loaded.lines[line]].born <= surely_had;
        let is_kept = |line: &usize| loaded.pairs.binary_search_by_key(line, |it| it.0).is_ok();
        let hash_of = |line: usize| self.entries[loaded.lines[line]].hash;
        for Stretch { old, .. } in loaded.hunks().into_iter().filter(|it| it.old.clone().any(is_old)) {
            let (above, below) = ((0..old.start).rev(), old.end..all.len());
            let near = above.take_while(|&it| !is_old(it)).chain(below.take_while(|&it| !is_old(it)));
            let mut twins = HashSet::<_>::from_iter(near.filter(is_kept).map(hash_of));
            old.filter(|&line| is_old(line) && twins.remove(&hash_of(line))).for_each(|line| all[line] = false);
        }
        // What a logger added just after a save was taken for part of that.
        if self.entries.iter().any(|it| it.source == Source::Appended && it.born > loaded.version) {
            let last_lines = entries().rev().take_while(Entry::is_typed).count();
            all[loaded.lines.len() - last_lines..].fill(false);
        }
        all
    }

    /// The places of the lines that a save typed in the stead of others, which are not among the `saved` either. Whatever
    /// its editor had there, this save has replaced it.
    fn stand_ins(&self, saved: &HashSet<u64>, surely_had: u32) -> HashSet<usize> {
        let (mut all, mut replacing_saves) = (HashSet::new(), BTreeSet::new());
        for (at, entry) in self.entries.iter().enumerate() {
            // A line that a save has left alone ends that save's hunk.
            replacing_saves.retain(|&save| entry.born == save || !entry.is_in(save));
            all.extend(replacing_saves.contains(&entry.born).then_some(at));
            let had_its_place =
                entry.born <= surely_had || all.contains(&at) || entry.is_typed() && !self.saves.contains(&entry.born);
            replacing_saves
                .extend(entry.died.filter(|_| had_its_place && entry.is_deleted && !saved.contains(&entry.hash)));
            replacing_saves.retain(|save| self.saves.contains(save));
        }
        all
    }

    /// Two people who fill in one form write blocks that share lines. So where a save has a block that it may never have
    /// loaded, but under another heading or with other words in several places, it is taken to have typed all of it.
    fn keep_forms_apart(&self, loaded: &mut Comparison, is_sure: &[bool], file: &Lines) {
        let hunks = Vec::from_iter(loaded.hunks().into_iter().filter(|it| !it.new.is_empty()).filter_map(|it| {
            let mut unsure = it.old.filter(|&line| !is_sure[line]);
            let first = unsure.next()?;
            Some(first..unsure.next_back().unwrap_or(first) + 1)
        }));
        let mut parted = HashSet::new();
        for places in hunks.chunk_by(|one, next| !is_sure[one.end..next.start].contains(&true)) {
            let (first, last) = (places[0].start, places[places.len() - 1].end - 1);
            let born = |line: usize| self.entries[loaded.lines[line]].born;
            let above = (0..first).rev().take_while(|&line| born(line) == born(first)).count();
            let below = (last + 1..loaded.lines.len()).take_while(|&line| born(line) == born(last)).count();
            let heading = &loaded.pairs[loaded.pairs.partition_point(|it| it.0 < first - above)..];
            let has_heading = heading.iter().take_while(|it| it.0 < first).any(|it| file.all[it.1].says_something());
            let block = first - above..last + 1 + below;
            // A whole file is no entry. Each line that differs is then a conflict by itself.
            let is_entry = block.len() < loaded.lines.len() || 2 * loaded.pairs.len() < block.len();
            if is_entry && block.len() <= LONGEST_FORM && (places.len() > 1 || !has_heading) {
                parted.extend(block);
            }
        }
        loaded.pairs.retain(|(line, _)| !parted.contains(line));
    }
}

/// The first three letters of each word, so that one which is being typed or corrected stays the same.
fn word_starts<'a>(line: &Line<'a>) -> impl Iterator<Item = &'a str> + use<'a> {
    let words = line.words.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty());
    words.map(|word| word.char_indices().nth(3).map_or(word, |(end, _)| &word[..end]))
}

fn rewords_all(old: &Lines, new: &Lines) -> bool {
    let words = HashSet::from_iter(new.all.iter().flat_map(word_starts));
    old.count() <= new.count() && old.all.iter().all(|line| line.says_something() && is_mostly_among(line, &words))
}

fn is_mostly_among(line: &Line, words: &HashSet<&str>) -> bool {
    let is_known =
        |start: &&str| words.contains(start) || start.len() < 3 && words.iter().any(|it| it.starts_with(start));
    !words.is_empty() && 2 * word_starts(line).filter(is_known).count() >= word_starts(line).count()
}

/// These `lines` as one text. Each has its place in the `base`, or else is from the `file`.
fn joined(lines: &[(Line, Option<usize>)], (base, of_base): (&Lines, &Origins), file: &Lines) -> (String, Origins) {
    let (mut text, mut origins, mut position) = (String::new(), Origins::default(), 0);
    for (at, (Line { words, end }, line)) in lines.iter().enumerate() {
        let is_open = at + 1 == lines.len() && if *line == base.count().checked_sub(1) { base } else { file }.is_open();
        let end = if is_open { "" } else { end };
        origins.push(position, line.map_or(Origin::Unknown, |line| of_base.at(base.position(line))));
        position += words.chars().count() + end.len();
        if let Some(line) = line.filter(|_| !end.is_empty()) {
            origins.push(position - 1, of_base.at(base.position(line + 1) - 1));
        }
        text.extend([words, end]);
    }
    (text, origins)
}
