//! Which lines a save may delete.
//!
//! That a save follows an earlier one does not show that its editor had all of that one: a cherry-pick, or the same fix
//! made twice, repeats a change on an older text. So a line that no editor here has typed goes only if the save also has
//! a **trace** of it: a correction of it, or a line that no copy of the file could have got without it.

use super::reading::Comparison;
use super::{Entry, Source, Versions, hash, hashes};
use crate::files::common::{Pair, Stretch};
use crate::files::lines::{Line, Lines};
use std::collections::{BTreeSet, HashMap, HashSet};

/// A line's correction is looked for this many lines above and below its place.
const REACH: usize = 16;
/// Of a line such as "wind: 10 kn NW". A longer one is somebody's sentence.
const MAX_WORDS_OF_A_VALUE: usize = 3;

impl Versions {
    /// The last save of whose own lines this one has any. A line from the document proves nothing: anyone may type it.
    pub(super) fn surely_had(&self, loaded: &Comparison, file: &Lines) -> u32 {
        let kept = loaded.pairs.iter().filter(|&&(_, line)| file.all[line].says_something());
        let kept = Vec::from_iter(kept.map(|&(line, _)| self.entries[loaded.lines[line]]));
        let saved = HashSet::<_>::from_iter(file.all.iter().filter(|it| it.says_something()).map(hash));
        let entries = || loaded.lines.iter().map(|&at| &self.entries[at]);
        // One of those may be chance.
        let moved = kept.iter().filter(|it| it.source == Source::Moved).skip(usize::from(loaded.lines.len() > 3));
        let had = HashSet::<_>::from_iter(self.hashes_of(&loaded.lines));
        let own = self
            .entries
            .iter()
            .filter(|it| it.source == Source::TypedFirst && saved.contains(&it.hash) && had.contains(&it.hash));
        let mut births = Vec::from_iter(own.chain(moved).map(|it| it.born));
        // A line from what may have been several writes shows only the version before them, and only beside a later one.
        let counts = self.counts();
        let is_of_several = |it: &&Entry| matches!(it.source, Source::Typed | Source::TypedOrAppended);
        let several =
            BTreeSet::from_iter(kept.iter().filter(is_of_several).filter(|it| counts[&it.hash] == 1).map(|it| it.born));
        births.extend(several.iter().nth_back(1).map(|born| born - 1));
        births.sort_unstable();
        let [newest, next] = [(); 2].map(|()| births.pop().unwrap_or(0));

        // Two editors may type the same line. So that is no proof against lines which had gone before it came.
        let is_older = |it: &&Entry| it.born < loaded.version && saved.contains(&it.hash) && !had.contains(&it.hash);
        let older = || self.entries.iter().filter(is_older);
        let undone = HashSet::<_>::from_iter(older().filter(|it| !it.is_deleted).map(|it| it.hash));
        let is_another_text = kept.len() == 1 && entries().filter(|it| it.born > 0 && !it.is_typed()).count() > 3;
        if is_another_text || file.all.iter().filter(|line| undone.contains(&hash(line))).count() > 1 {
            0
        } else if older().any(|it| it.died <= Some(newest)) {
            next.min(newest.saturating_sub(1))
        } else {
            newest
        }
    }

    /// The last version to bring a line from outside that is new to this path, is still there, and is in `file` too.
    pub(super) fn last_arrival_among(&self, file: &Lines) -> u32 {
        let (saved, counts) =
            (HashSet::<_>::from_iter(file.all.iter().filter(|it| it.says_something()).map(hash)), self.counts());
        let kept = self.entries.iter().filter(|it| !it.is_typed() && it.died.is_none() && saved.contains(&it.hash));
        kept.filter(|it| counts[&it.hash] == 1).map(|it| it.born).max().unwrap_or(0)
    }

    /// For each line of the `loaded` version. `present` gives those of them that the file still had.
    pub(super) fn may_be_deleted<'a>(
        &self,
        loaded: &Comparison,
        surely_had: u32,
        is_exported: bool,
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
        let is_replaced_whole = loaded.pairs.is_empty()
            && loaded.version == self.last
            && entries().all(|it| it.is_typed() || it.born <= surely_had);
        // As `tail` leaves it: several rows, and no line that an editor could have had without them.
        let is_a_row = |&(line, _): &Pair| self.entries[loaded.lines[line]].source == Source::Appended;
        let is_the_end_of_a_log =
            saved.len() > 1 && loaded.pairs.len() == file.count() && loaded.pairs.iter().all(is_a_row);
        let only_moved = self.only_moved_since(surely_had);
        let has_a_colleagues_twin = |line: usize| {
            let near = loaded.lines[line.saturating_sub(1)..].iter().take(3).map(|&at| self.entries[at]);
            near.filter(Entry::is_a_colleagues)
                .any(|it| it.born > surely_had && it.hash == self.entries[loaded.lines[line]].hash)
        };
        let stand_ins = self.stand_ins(&saved, surely_had);
        let (has_a_companion, corrected) =
            (self.with_a_companion(loaded, file), self.corrected(loaded, &present, file));
        for Stretch { old, new } in loaded.hunks() {
            let words = BTreeSet::from_iter(
                file.all[new.clone()].iter().filter(|it| !known.contains(&hash(it))).flat_map(word_starts),
            );
            let is_replaced_again = !new.is_empty()
                && !file.all[new.clone()]
                    .iter()
                    .any(|it| old.len() < new.len() && it.says_something() && known.contains(&hash(it)))
                && !old.clone().any(|line| corrected.contains(&line) && stand_ins.contains(&loaded.lines[line]))
                && (old.len() <= new.len() || old.clone().all(|line| stand_ins.contains(&loaded.lines[line])));
            for (line, text) in old.filter_map(|line| Some((line, present(line)?))) {
                let entry = self.entries[loaded.lines[line]];
                let is_reworded = || match text.says_something() {
                    // Or its words have been spread over other lines.
                    true => corrected.contains(&line) || count_among(&text, &words) == word_starts(&text).count(),
                    false => file.all[new.clone()].iter().any(|it| it.words.contains(text.words.trim())),
                };
                let was_saved = all[line] || Some(entry.born) < last_shared_delete;
                let is_trimmed = entry.source == Source::Appended && has_a_companion[line] && is_the_end_of_a_log;
                all[line] = match entry.source {
                    Source::Typed | Source::TypedFirst => {
                        let is_taken_back =
                            loaded.is_undo || is_replaced_whole || text.is_blank() && !has_a_colleagues_twin(line);
                        let has_another_value =
                            || file.all[new.clone()].iter().take(REACH).any(|it| is_another_value(&text, it));
                        let is_replaced =
                            stand_ins.contains(&loaded.lines[line]) && (is_replaced_again || has_another_value());
                        all[line] || only_moved.contains(&entry.hash) || is_taken_back || is_replaced || is_reworded()
                    }
                    Source::TypedOrAppended => all[line] && has_a_companion[line] || is_reworded(),
                    Source::Moved => {
                        all[line] && (has_a_companion[line] || loaded.pairs.len() > 1) || corrected.contains(&line)
                    }
                    _ if entry.born == 0 => all[line],
                    _ if is_exported && corrected.contains(&line) => true,
                    _ => is_trimmed || was_saved && (has_a_companion[line] || corrected.contains(&line)),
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

    /// The lines that the editor has surely had, and to which later saves have done nothing but give another place.
    fn only_moved_since(&self, surely_had: u32) -> HashSet<u64> {
        let moved = HashSet::<_>::from_iter(self.entries.iter().filter(|it| it.is_deleted).map(|it| it.hash));
        let mut places = Vec::from_iter(self.entries.iter().filter(|it| moved.contains(&it.hash)));
        places.sort_unstable_by_key(|it| (it.hash, it.born));
        let is_one_line = |places: &&[&Entry]| {
            places[0].born <= surely_had && places.is_sorted_by(|old, new| old.is_deleted && old.died == Some(new.born))
        };
        places.chunk_by(|a, b| a.hash == b.hash).filter(is_one_line).map(|places| places[0].hash).collect()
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

    /// For each line of the `loaded` version, whether the save keeps a line that came in the same update, or a neighbour
    /// that came later. No patch can carry either of those to a text that lacks it.
    fn with_a_companion(&self, loaded: &Comparison, file: &Lines) -> Vec<bool> {
        let mut first_births = HashMap::<u64, u32>::new();
        for it in &self.entries {
            first_births.entry(it.hash).and_modify(|born| *born = it.born.min(*born)).or_insert(it.born);
        }
        let entry = |line: usize| self.entries[loaded.lines[line]];
        let arrival = |line: usize| {
            Some(entry(line)).filter(|it| !it.is_typed() && first_births[&it.hash] == it.born).map(|it| it.born)
        };
        let kept = Vec::from_iter(loaded.pairs.iter().filter(|it| file.all[it.1].says_something()).map(|it| it.0));
        let updates = HashSet::<_>::from_iter(kept.iter().filter_map(|&line| arrival(line)));
        let mut all = vec![false; loaded.lines.len()];
        for Stretch { old, .. } in loaded.hunks() {
            let neighbours = old.start.checked_sub(1).into_iter().chain([old.end]);
            let newest = neighbours.filter(|line| kept.binary_search(line).is_ok()).filter_map(arrival).max();
            old.for_each(|line| all[line] = updates.contains(&entry(line).born) || Some(entry(line).born) < newest);
        }
        all
    }

    /// The lines of the `loaded` version that the save has corrected or moved. Each new line stands for one, the oldest.
    fn corrected<'a>(
        &self,
        loaded: &Comparison,
        present: impl Fn(usize) -> Option<Line<'a>>,
        file: &Lines,
    ) -> HashSet<usize> {
        let (hunks, counts) = (loaded.hunks(), self.counts());
        let typed = || hunks.iter().flat_map(|it| it.new.clone()).map(|line| (line, hash(&file.all[line])));
        // An editor here may have moved it before. If a colleague has, this save may only be older than that.
        let mut places = counts.clone();
        for it in self.entries.iter().filter(|it| it.is_deleted) {
            places.entry(it.hash).and_modify(|count| *count -= 1);
        }
        let moved = HashSet::<_>::from_iter(typed().map(|it| it.1).filter(|hash| places.get(hash) == Some(&1)));
        let mut unused = BTreeSet::from_iter(typed().filter(|it| !counts.contains_key(&it.1)).map(|it| it.0));
        let mut all = HashSet::new();
        for Stretch { old, new } in &hunks {
            let mut lines = Vec::from_iter(old.clone().filter_map(|line| Some((line, present(line)?))));
            lines.sort_by_key(|&(line, _)| self.entries[loaded.lines[line]].born);
            for (line, text) in lines.into_iter().filter(|(_, text)| text.says_something()) {
                let place = new.end.min(new.start + line - old.start);
                let near = unused.range(new.start.max(place.saturating_sub(REACH))..new.end.min(place + REACH));
                let found = near.copied().find(|&it| is_correction(&text, &file.all[it]));
                all.extend(
                    (found.is_some_and(|it| unused.remove(&it)) || moved.contains(&hash(&text))).then_some(line),
                );
            }
        }
        all
    }
}

/// It has two thirds of the `old` words, or begins alike and has half, or differs in one short stretch. An entry with
/// another time or date is another entry.
fn is_correction(old: &Line, new: &Line) -> bool {
    let [first, other] = [old, new].map(first_word);
    if first != other && is_a_time(old) && is_a_time(new) {
        return false;
    }
    let (shared, all) = (count_among(old, &word_starts(new).collect()), word_starts(old).count());
    let head = old.words.bytes().zip(new.words.bytes()).take_while(|(a, b)| a == b).count();
    let [old_rest, new_rest] = [old, new].map(|line| line.words.as_bytes()[head..].iter().rev());
    let tail = old_rest.zip(new_rest).take_while(|(a, b)| a == b).count();
    4 * (head + tail) >= 3 * old.words.len() || 3 * shared >= 2 * all || 2 * shared >= all && first == other
}

fn first_word<'a>(line: &Line<'a>) -> Option<&'a str> {
    line.words.split([' ', '\t', ',', ';']).find(|it| it.contains(char::is_alphanumeric))
}

/// Whether it begins with a time or a date.
fn is_a_time(line: &Line) -> bool {
    first_word(line).is_some_and(|word| {
        word.contains([':', '-', '/'])
            && word.matches(char::is_numeric).count() > 2 + word.matches(char::is_alphabetic).count()
    })
}

/// Whether both give values to one name, as "pump: on", "pump=1" and a row of a table do.
pub(super) fn is_another_value(old: &Line, new: &Line) -> bool {
    let [old, new] = [old, new].map(|line| {
        let cells =
            Vec::from_iter(line.words.trim_start_matches(['|', ' ', '\t']).split([':', '=', ',', ';', '|', '\t']));
        let are_values = cells[1..].iter().all(|it| it.split_whitespace().count() <= MAX_WORDS_OF_A_VALUE);
        Some(cells[0])
            .filter(|name| cells.len() > 1 && are_values && name.contains(char::is_alphabetic) && !is_a_time(line))
    });
    old.is_some() && old == new
}

/// The first five letters of each word, so that one which is being typed or corrected stays the same.
fn word_starts<'a>(line: &Line<'a>) -> impl Iterator<Item = &'a str> + use<'a> {
    let words = line.words.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty());
    words.map(|word| word.char_indices().nth(5).map_or(word, |(end, _)| &word[..end]))
}

pub(super) fn rewords_all(old: &Lines, new: &Lines) -> bool {
    let words = BTreeSet::from_iter(new.all.iter().flat_map(word_starts));
    old.count() <= new.count() && old.all.iter().all(|line| line.says_something() && is_mostly_among(line, &words))
}

fn is_mostly_among(line: &Line, words: &BTreeSet<&str>) -> bool {
    !words.is_empty() && 2 * count_among(line, words) >= word_starts(line).count()
}

fn count_among(line: &Line, words: &BTreeSet<&str>) -> usize {
    word_starts(line).filter(|&start| words.range(start..).next().is_some_and(|it| it.starts_with(start))).count()
}
