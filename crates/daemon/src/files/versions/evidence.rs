//! Which lines a save may delete.
//!
//! A line goes if every [load](super::loads) that the save could come from had it. If one had not, that is a conflict,
//! unless the same editor has saved the line. The line then stays, or is a side which no later save can end.
//!
//! That a save follows an earlier one does not show that its editor had all of that one: a cherry-pick, or the same fix
//! made twice, repeats a change on an older text. So a line that no editor here has typed goes only if the save also has
//! a **trace** of it: a correction of it, or a line that no copy of the file could have got without it.

use super::loads::{Kind, Saver};
use super::reading::Comparison;
use super::{Entry, Source, Versions, hash, hashes};
use crate::files::common::{Pair, Stretch};
use crate::files::lines::{Line, Lines};
use std::collections::{BTreeSet, HashMap, HashSet};

/// A line's correction is looked for this many lines above and below its place.
const REACH: usize = 16;
/// Equal lines so near to each other may be paired with the wrong one.
const TWINS_REACH: usize = 3;
/// Of a line such as "wind: 10 kn NW". A longer one is somebody's sentence.
const MAX_WORDS_OF_A_VALUE: usize = 3;

/// A load could be the source of a save with later lines only if its editor had typed those too, as in a cherry-pick. That
/// is one coincidence for each version that they came with. With so many, the text reads as it was saved.
const COINCIDENCES_OF_A_SIDE: usize = 2;
/// With so many, it is cause for no conflict either.
const COINCIDENCES_OF_A_PROOF: usize = 4;
/// A stretch that so many saves have rewritten is a gauge, or is being typed. Its lines must not pile up.
const REWRITES_OF_A_GAUGE: usize = 3;

/// What becomes of a line that a save lacks.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Fate {
    Goes,
    /// It leaves the text, and every reader is offered it as a side of a conflict.
    Offered,
    /// It stays, under a conflict.
    Stays,
}

/// What is known of a save's editor.
#[derive(Clone, Copy)]
pub(super) struct Grounds {
    /// Its user has asked for the last version, with `export`.
    pub is_exported: bool,
    /// It has saved the last version itself.
    pub has_had_the_last: bool,
}

/// A line that was typed in this folder, and that a save lacks.
struct Lacked {
    born: u32,
    /// It took no other line's place when it came.
    is_added: bool,
    is_reworded: bool,
    /// The save has kept other lines, and has a new one in this place.
    is_beside_an_entry: bool,
    /// The save only takes earlier ones back, or it also lacks an older line that was deleted after this one came.
    is_likely_had: bool,
    is_a_gauge: bool,
}

/// For each of a save's lines, the first version that had it. Newest first, and each once.
pub(super) struct Arrivals(Vec<u32>);

impl Arrivals {
    /// The oldest version that lacked fewer than so `many` of them.
    pub fn oldest(&self, many: usize) -> u32 {
        self.0.get(many - 1).copied().unwrap_or(0)
    }
}

impl Versions {
    fn first_births(&self) -> HashMap<u64, u32> {
        let mut births = HashMap::<u64, u32>::new();
        for it in &self.entries {
            births.entry(it.hash).and_modify(|born| *born = it.born.min(*born)).or_insert(it.born);
        }
        births
    }

    pub(super) fn arrivals(&self, file: &Lines) -> Arrivals {
        let births = self.first_births();
        let known = file.all.iter().filter(|it| it.says_something()).filter_map(|it| births.get(&hash(it)));
        Arrivals(BTreeSet::from_iter(known).into_iter().rev().copied().collect())
    }

    /// Whether this `saver` has saved the last version, and can have no other buffer that the save could come from.
    pub(super) fn has_had_the_last(&self, saver: Saver, file: &Lines) -> bool {
        // Whoever began the file has had nothing older to load.
        let first = self.entries.iter().map(|it| it.born).min().filter(|first| self.saves.first() == Some(first));
        let oldest = self.arrivals(file).oldest(1).max(first.unwrap_or(0));
        let first_heard = (self.last + 1).saturating_sub(saver.versions_heard).min(self.last);
        self.saves.last() == Some(&self.last)
            && self.loads.among(oldest..first_heard).is_none()
            && self.loads.uncounted().among(oldest..self.last) <= Some(Kind::Absent)
            // One that only writes may do so for those that have read.
            && (saver.has_read || self.loads.among(oldest..self.last) < Some(Kind::Read))
    }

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
    pub(super) fn fates<'a>(
        &self,
        loaded: &Comparison,
        surely_had: u32,
        grounds: Grounds,
        present: impl Fn(usize) -> Option<Line<'a>>,
        file: &Lines,
    ) -> Vec<Fate> {
        let entries = || loaded.lines.iter().map(|&at| self.entries[at]);
        let plain = |is_sure: bool| if is_sure { Fate::Goes } else { Fate::Stays };
        let had_by_all = |it: &Entry| self.loads.among(0..it.born).is_none() && self.loads.among(0..u32::MAX).is_some();
        let mut all = Vec::from_iter(entries().map(|it| plain(it.born <= surely_had || had_by_all(&it))));
        let saved = HashSet::<_>::from_iter(hashes(file));
        // A save that only deleted has no line of its own by which a later one could show that it follows.
        let is_shared = |it: &&Entry| it.is_deleted && it.born <= surely_had && !saved.contains(&it.hash);
        let last_shared_delete = self.entries.iter().filter(is_shared).filter_map(|it| it.died).max();
        // As `tail` leaves it: several rows, and no line that an editor could have had without them.
        let is_a_row = |&(line, _): &Pair| self.entries[loaded.lines[line]].source == Source::Appended;
        let is_the_end_of_a_log =
            saved.len() > 1 && loaded.pairs.len() == file.count() && loaded.pairs.iter().all(is_a_row);
        // `cp` and `>` save without a load.
        let is_from_a_load = 2 * loaded.pairs.len() >= file.count().max(1);
        let (has_a_companion, corrected) =
            (self.with_a_companion(loaded, file), self.corrected(loaded, &present, file));
        let (arrivals, moved) = (self.arrivals(file), self.only_moved());
        // To have moved a line does not make it this folder's own, which a report could stand for.
        let from_outside = self.entries.iter().filter(|it| matches!(it.source, Source::Document | Source::Appended));
        let from_outside = HashSet::<_>::from_iter(from_outside.map(|it| it.hash).filter(|it| moved.contains_key(it)));
        for Stretch { old, new } in loaded.hunks() {
            let typed = &file.all[new.clone()];
            let words = BTreeSet::from_iter(typed.iter().flat_map(word_starts));
            let rewrites = self.between(loaded, &old).iter().filter(|it| it.is_deleted).map(|it| it.died);
            let rewrites = HashSet::<_>::from_iter(rewrites);
            for (line, text) in old.clone().filter_map(|line| Some((line, present(line)?))) {
                let entry = self.entries[loaded.lines[line]];
                let near = &typed[(line - old.start).saturating_sub(REACH).min(typed.len())..];
                let near = || near.iter().take(2 * REACH);
                let is_reworded = match text.says_something() {
                    // Or its words have been spread over other lines.
                    true => {
                        corrected.contains(&line)
                            || count_among(&text, &words) == word_starts(&text).count()
                            || near().any(|it| is_another_value(&text, it))
                    }
                    false => !text.is_blank() && near().any(|it| it.words.contains(text.words.trim())),
                };
                let by_loads = |born: u32| {
                    let stands = saved.contains(&entry.hash) && corrected.contains(&line);
                    let is_added = !rewrites.contains(&Some(entry.born));
                    let is_a_gauge = !is_added && !typed.is_empty() && rewrites.len() >= REWRITES_OF_A_GAUGE;
                    if grounds.has_had_the_last || stands || near().any(|it| goes_on_from(&text, it)) {
                        return Fate::Goes;
                    }
                    self.fate_by_loads(
                        &arrivals,
                        Lacked {
                            born,
                            is_added,
                            is_reworded,
                            is_beside_an_entry: !typed.is_empty() && !loaded.pairs.is_empty(),
                            is_likely_had: loaded.is_undo
                                || !text.says_something()
                                || Some(entry.born) < last_shared_delete,
                            is_a_gauge,
                        },
                    )
                };
                let born = moved.get(&entry.hash).copied().unwrap_or(entry.born);
                let is_sure = entry.born <= surely_had;
                let was_saved = is_sure || Some(entry.born) < last_shared_delete;
                let is_trimmed = entry.source == Source::Appended && has_a_companion[line] && is_the_end_of_a_log;
                all[line] = match entry.source {
                    Source::Typed if from_outside.contains(&entry.hash) => plain(by_loads(born) == Fate::Goes),
                    Source::Typed | Source::TypedFirst => by_loads(born),
                    Source::TypedOrAppended if is_sure && has_a_companion[line] || is_reworded => by_loads(born),
                    Source::TypedOrAppended => Fate::Stays,
                    Source::Moved => {
                        plain(is_sure && (has_a_companion[line] || loaded.pairs.len() > 1) || corrected.contains(&line))
                    }
                    _ if entry.born == 0 || had_by_all(&entry) && is_from_a_load => Fate::Goes,
                    _ if (grounds.is_exported || grounds.has_had_the_last) && corrected.contains(&line) => Fate::Goes,
                    _ if is_trimmed || was_saved && (has_a_companion[line] || corrected.contains(&line)) => Fate::Goes,
                    _ => Fate::Stays,
                };
                // Of two equal lines, the one that the save lacks may be the younger, which its editor has never had.
                let around = loaded.lines[line.saturating_sub(TWINS_REACH)..].iter().take(2 * TWINS_REACH + 1);
                let twins = around.map(|&at| self.entries[at]).filter(|it| it.hash == entry.hash && it.is_typed());
                if let Some(born) =
                    twins.map(|it| it.born).max().filter(|&it| it > entry.born && all[line] == Fate::Goes)
                {
                    all[line] = by_loads(born);
                }
            }
        }
        // A line is not gone if its twin is there, among the neighbours that the editor may never have had.
        let is_old = |line: usize| {
            let entry = &self.entries[loaded.lines[line]];
            entry.born <= surely_had || had_by_all(entry)
        };
        let is_own = |line: usize| is_old(line) || self.entries[loaded.lines[line]].is_typed();
        let is_kept = |line: &usize| loaded.pairs.binary_search_by_key(line, |it| it.0).is_ok();
        let hash_of = |line: usize| self.entries[loaded.lines[line]].hash;
        for Stretch { old, .. } in loaded.hunks().into_iter().filter(|it| it.old.clone().any(is_own)) {
            let (above, below) = ((0..old.start).rev(), old.end..all.len());
            let near = above.take_while(|&it| !is_old(it)).chain(below.take_while(|&it| !is_old(it)));
            let mut twins = HashSet::<_>::from_iter(near.filter(is_kept).map(hash_of));
            old.filter(|&line| is_own(line) && twins.remove(&hash_of(line))).for_each(|line| all[line] = Fate::Stays);
        }
        // What a logger added just after a save was taken for part of that.
        if self.entries.iter().any(|it| it.source == Source::Appended && it.born > loaded.version) {
            let last_lines = entries().rev().take_while(Entry::is_typed).count();
            all[loaded.lines.len() - last_lines..].fill(Fate::Stays);
        }
        all
    }

    fn fate_by_loads(&self, arrivals: &Arrivals, line: Lacked) -> Fate {
        // The best evidence for a load without the line, which needs fewer coincidences than so `many`.
        let rival = |many| self.loads.among(arrivals.oldest(many)..line.born);
        let was_read = self.loads.last_read() >= Some(line.born);
        // No load has all the lines that the save has kept.
        if self.loads.among(arrivals.oldest(1)..u32::MAX).is_none() {
            return Fate::Stays;
        }
        // Two editors that had opened the very same text.
        let was_shared = self.loads.among(line.born.saturating_sub(1)..line.born) == Some(Kind::Read);
        // It is a coincidence too to type a line like one that one has never had, or to save just after a stray read.
        let is_unlikely = line.is_added && line.is_reworded || was_read && !was_shared;
        let Some(kind) = rival(COINCIDENCES_OF_A_SIDE - usize::from(is_unlikely)) else {
            return if rival(COINCIDENCES_OF_A_PROOF).is_some() { Fate::Offered } else { Fate::Goes };
        };
        let is_likely_unseen = line.is_added && !line.is_reworded && (kind > Kind::Unseen || line.is_beside_an_entry);
        // Just so does `sed -i` look, and anyone who opens the file afresh to take a save back.
        let is_likely_undone = kind == Kind::Spent && was_read && line.is_likely_had;
        if is_likely_unseen && !is_likely_undone && !line.is_a_gauge { Fate::Stays } else { Fate::Offered }
    }

    /// The lines that one save has deleted and `file` brings back, perhaps because its editor has had them all along. Each
    /// says whether the file has gone unread since.
    pub(super) fn back_from_a_load(&self, file: &Lines) -> HashMap<u64, bool> {
        let mut surplus = HashMap::<u64, i64>::new();
        file.all.iter().filter(|it| !it.is_blank()).for_each(|line| *surplus.entry(hash(line)).or_default() += 1);
        self.entries.iter().filter(|it| it.died.is_none()).for_each(|it| *surplus.entry(it.hash).or_default() -= 1);
        let (arrivals, mut all) = (self.arrivals(file), HashMap::new());
        for it in self.entries.iter().filter(|it| it.is_deleted && surplus.get(&it.hash) > Some(&0)) {
            let (died, oldest) = (it.died.unwrap_or(self.last), arrivals.oldest(COINCIDENCES_OF_A_SIDE));
            if self.loads.among(oldest.max(it.born)..died).is_some() {
                *all.entry(it.hash).or_default() |= self.loads.last_read() < Some(died);
            }
        }
        all
    }

    /// The lines to which saves have done nothing but give another place, each with the version that first had it.
    fn only_moved(&self) -> HashMap<u64, u32> {
        let moved = HashSet::<_>::from_iter(self.entries.iter().filter(|it| it.is_deleted).map(|it| it.hash));
        let mut places = Vec::from_iter(self.entries.iter().filter(|it| moved.contains(&it.hash)));
        places.sort_unstable_by_key(|it| (it.hash, it.born));
        let is_one_line =
            |places: &&[&Entry]| places.is_sorted_by(|old, new| old.is_deleted && old.died == Some(new.born));
        places.chunk_by(|a, b| a.hash == b.hash).filter(is_one_line).map(|it| (it[0].hash, it[0].born)).collect()
    }

    /// For each line of the `loaded` version, whether the save keeps a line that came in the same update, or a neighbour
    /// that came later. No patch can carry either of those to a text that lacks it.
    fn with_a_companion(&self, loaded: &Comparison, file: &Lines) -> Vec<bool> {
        let first_births = self.first_births();
        let entry = |line: usize| self.entries[loaded.lines[line]];
        let arrival = |line: usize| {
            Some(entry(line)).filter(|it| !it.is_typed() && first_births[&it.hash] == it.born).map(|it| it.born)
        };
        let kept = Vec::from_iter(loaded.pairs.iter().filter(|it| file.all[it.1].says_something()).map(|it| it.0));
        let updates = HashSet::<_>::from_iter(kept.iter().filter_map(|&line| arrival(line)));
        let mut all = vec![false; loaded.lines.len()];
        for Stretch { old, .. } in loaded.hunks() {
            let neighbours = old.start.checked_sub(1).into_iter().chain([old.end]);
            let is_from_outside =
                |&line: &usize| kept.binary_search(&line).is_ok() && entry(line).source != Source::TypedOrAppended;
            let newest = neighbours.filter(is_from_outside).filter_map(arrival).max();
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

/// All of the `old` line still stands at the start of the `new`, as while it is being typed. No number has grown.
fn goes_on_from(old: &Line, new: &Line) -> bool {
    let is_of_a_number = |c: char| c.is_numeric() || ".,".contains(c);
    old.says_something()
        && new.words.strip_prefix(old.words).is_some_and(|rest| {
            let has_grown = old.words.ends_with(is_of_a_number)
                && rest.trim_start_matches(['.', ',']).starts_with(char::is_numeric);
            !rest.is_empty() && !has_grown
        })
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
