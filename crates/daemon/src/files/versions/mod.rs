//! The texts that a path has had under `mirror`. An editor may have loaded any of them, and its next save then seems to
//! undo all that came later. [`reading`] works out what such a save means.
//!
//! They are kept as one list of all the lines that any of them had, each with the versions that had it.

mod evidence;
mod format_4;
mod loads;
mod offers;
mod reading;
#[cfg(test)]
mod tests;

pub use format_4::Unseen;
pub use loads::{Reads, Saver};
pub use offers::Offer;
pub use reading::{Doubts, Known, Reading};

use super::base::digest;
use super::common::{Pair, Stretch, common};
use super::lines::{Line, Lines};
use super::merge::changes_by_others;
use super::origins::Origins;
use serde::{Deserialize, Serialize};
use std::collections::{HashMap, HashSet};

/// Of the lines that are gone, besides those that the last save had. One that is forgotten can come back from a stale buffer.
const MAX_GONE: usize = 100_000;
/// Of those, the ones that lasted for one version, as a line does while a colleague types it.
const MAX_FLEETING: usize = 2_000;
const MAX_SAVES: usize = 8;

/// Version 0 is the oldest that an editor can have. By default it is empty, as for a file that is begun in an editor.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Versions {
    last: u32,
    entries: Vec<Entry>,
    /// The latest of the versions that editors have saved, in order.
    saves: Vec<u32>,
    /// A base stores these behind the rest, since format 5 has none.
    #[serde(skip)]
    pub(super) loads: loads::Loads,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Entry {
    hash: u64,
    /// The first version that has it.
    born: u32,
    /// The first after that which has not.
    died: Option<u32>,
    source: Source,
    /// A save took it out of the document too.
    is_deleted: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Source {
    Document,
    /// A program added it to the file without loading that.
    Appended,
    Typed,
    /// Typed, and no earlier version had such a line.
    TypedFirst,
    /// Its file has had it from the start, under another path or before it was gone for a while.
    Moved,
    /// Typed at the end of a save, or else appended before that was imported.
    TypedOrAppended,
}

impl Entry {
    fn is_in(&self, version: u32) -> bool {
        self.born <= version && self.died.is_none_or(|died| version < died)
    }

    /// An update has brought it.
    fn is_a_colleagues(&self) -> bool {
        self.source == Source::Document && self.born > 0
    }

    fn is_typed(&self) -> bool {
        matches!(self.source, Source::Typed | Source::TypedFirst)
    }
}

fn hash(line: &Line) -> u64 {
    u64::from_le_bytes(*digest(line.words).first_chunk().expect("a digest is longer"))
}

fn hashes(lines: &Lines) -> Vec<u64> {
    lines.all.iter().map(hash).collect()
}

impl Versions {
    /// For a file of which no editor has an older text.
    pub fn beginning_with(text: &str) -> Versions {
        let [lines] = Lines::of([text]);
        let entry = |hash| Entry { hash, born: 0, died: None, source: Source::Document, is_deleted: false };
        Versions { entries: hashes(&lines).into_iter().map(entry).collect(), ..Versions::default() }
    }

    /// These are all since the last call.
    pub fn note(&mut self, reads: Reads) {
        self.loads.note(reads, self.last);
    }

    /// For a path that has lost its file.
    fn vacated(mut self) -> Versions {
        if self.has_had_lines() {
            self.note(Reads::UNSEEN);
        }
        let mut versions = self.ending_with("");
        versions.loads.note_absence(versions.last);
        versions
    }

    /// The document may never have got what these have beyond the `earlier` ones, or a colleague may have deleted it there.
    /// So those lines are made part of no version, and a save that has one brings it back under a conflict.
    pub fn in_doubt_since(mut self, earlier: &Versions) -> Versions {
        for entry in self.entries.iter_mut().filter(|it| it.born > earlier.last) {
            (entry.died, entry.source) = (Some(entry.born), Source::Document);
        }
        self
    }

    /// With `text` as the last version, unless it is that already.
    pub fn ending_with(self, text: &str) -> Versions {
        self.changed_to(text, Source::Document)
    }

    /// A program has made it `text` by adding to its end.
    pub fn after_append(self, text: &str) -> Versions {
        self.changed_to(text, Source::Appended)
    }

    /// Whether a program has appended any line that the file still has.
    pub fn is_of_a_log(&self) -> bool {
        self.entries.iter().any(|it| it.died.is_none() && it.source == Source::Appended)
    }

    /// These are of an archive, which has taken over the lines of a file with the `newer` versions. A colleague's stay theirs.
    pub fn inheriting_from(mut self, newer: &Versions) -> Option<Versions> {
        let theirs = newer.entries.iter().filter(|it| it.died.is_none() && it.is_a_colleagues());
        let (theirs, mut has_any) = (HashSet::<_>::from_iter(theirs.map(|it| it.hash)), false);
        for entry in self.entries.iter_mut().filter(|it| it.died.is_none() && theirs.contains(&it.hash)) {
            (entry.source, entry.born, has_any) = (Source::Document, entry.born.max(1), true);
        }
        self.last = self.last.max(1);
        has_any.then_some(self)
    }

    pub fn has_had_lines(&self) -> bool {
        !self.entries.is_empty()
    }

    /// By a save, and not by a colleague.
    pub fn was_emptied_here(&self) -> bool {
        self.saves.last() == Some(&self.last)
    }

    /// Whether an earlier version had a line of this `text`, which has gone since.
    pub fn has_lost_any_of(&self, text: &str) -> bool {
        let lines = HashSet::<_>::from_iter(hashes(&Lines::of([text])[0]));
        self.entries.iter().any(|it| it.died.is_some() && lines.contains(&it.hash))
    }

    /// The file is given the document's `new` text in the place of the `old`, which is the last version. Their ids tell a
    /// line from its twin.
    pub fn after_update(self, old: (&str, &Origins), new: (&str, &Origins)) -> Versions {
        let (mut versions, [was, is]) = (self, Lines::of([old.0, new.0]));
        let hunks = changes_by_others((&was, old.1), (&is, new.1));
        if !hunks.is_empty() {
            let end = Stretch { old: was.count()..was.count(), new: is.count()..is.count() };
            let (mut pairs, mut from) = (Vec::new(), (0, 0));
            for hunk in hunks.into_iter().chain([end]) {
                pairs.extend((from.0..hunk.old.start).zip(from.1..));
                from = (hunk.old.end, hunk.new.end);
            }
            let new = (is.count(), |line: usize| hash(&is.all[line]));
            versions.add(&versions.lines_of(versions.last), &pairs, new, |_| Source::Document);
        }
        versions
    }

    /// For a path that is given the `text` of another document, or of its first.
    pub fn followed_by_new(self, text: &str) -> Versions {
        self.vacated().ending_with(text)
    }

    /// For a path that a file with the `later` versions is moved to. Whoever has its first lines has them from that file.
    pub fn followed_by(self, mut later: Versions) -> Versions {
        let mut all = self.vacated();
        let (first, known) = (all.last + 1, HashSet::<_>::from_iter(all.entries.iter().map(|it| it.hash)));
        let counts = later.counts();
        later.note(Reads::UNSEEN);
        all.loads.append(later.loads, first);
        (all.last, all.saves) = (first + later.last, later.saves.iter().map(|save| first + save).collect());
        all.entries.extend(later.entries.into_iter().map(|it| {
            let source = match it.source {
                Source::TypedFirst if known.contains(&it.hash) => Source::Typed,
                Source::Moved if known.contains(&it.hash) => Source::Document,
                _ if it.born == 0 && counts[&it.hash] == 1 && !known.contains(&it.hash) => Source::Moved,
                source => source,
            };
            Entry { born: first + it.born, died: it.died.map(|died| first + died), source, ..it }
        }));
        all
    }

    fn changed_to(mut self, text: &str, source: Source) -> Versions {
        let (lines, [new]) = (self.lines_of(self.last), Lines::of([text]));
        let (old, new) = (self.hashes_of(&lines), hashes(&new));
        if old != new {
            self.add(&lines, &common(&old, &new), (new.len(), |line| new[line]), |_| source);
        }
        self
    }

    /// The places of a version's lines among the entries.
    fn lines_of(&self, version: u32) -> Vec<usize> {
        (0..self.entries.len()).filter(|&at| self.entries[at].is_in(version)).collect()
    }

    /// How many entries have each hash.
    fn counts(&self) -> HashMap<u64, usize> {
        let mut counts = HashMap::new();
        self.entries.iter().for_each(|it| *counts.entry(it.hash).or_default() += 1);
        counts
    }

    /// The lines that the file has now, or that have been written here more than once.
    fn recurring(&self) -> HashSet<u64> {
        let mut written = HashSet::new();
        let recurs = |it: &&Entry| it.died.is_none() || it.source != Source::Document && !written.insert(it.hash);
        self.entries.iter().filter(recurs).map(|it| it.hash).collect()
    }

    fn hashes_of(&self, lines: &[usize]) -> Vec<u64> {
        lines.iter().map(|&at| self.entries[at].hash).collect()
    }

    /// Adds a version of the `new` lines: so many, with these hashes. `pairs` say which of them are from the `old`, which
    /// are those of any version.
    fn add(
        &mut self,
        old: &[usize],
        pairs: &[Pair],
        new: (usize, impl Fn(usize) -> u64),
        source: impl Fn(usize) -> Source,
    ) {
        let (version, earlier) = (self.last + 1, std::mem::take(&mut self.entries));
        let (mut from, mut born) = ((0, 0), version);
        self.last = version;
        self.entries.reserve(earlier.len() + new.0 - pairs.len());
        for (at, line) in pairs.iter().map(|&(at, line)| (old[at], line)).chain([(earlier.len(), new.0)]) {
            self.entries.extend(earlier[from.0..at].iter().map(|&it| Entry { died: it.died.or(Some(version)), ..it }));
            for (hash, source) in (from.1..line).map(|line| (new.1(line), source(line))) {
                self.entries.push(Entry { hash, born, died: None, source, is_deleted: false });
                // An editor may have loaded the file between any two lines that were appended.
                (self.last, born) = (born, born + u32::from(source == Source::Appended));
            }
            self.entries.extend(earlier.get(at));
            if let Some(&Entry { hash, died: Some(_), .. }) = earlier.get(at) {
                self.entries.push(Entry { hash, born, died: None, source: Source::Document, is_deleted: false });
            }
            from = (at + 1, line + 1);
        }
        self.forget_the_oldest();
    }

    fn forget_the_oldest(&mut self) {
        let mut deaths = HashMap::<u32, usize>::new();
        self.entries.iter().filter_map(|it| it.died).for_each(|died| *deaths.entry(died).or_default() += 1);
        self.keep_at_most(MAX_FLEETING, |it| it.died == Some(it.born + 1) && deaths[&(it.born + 1)] <= 2);
        self.keep_at_most(MAX_GONE, |_| true);
    }

    fn keep_at_most(&mut self, most: usize, counts: impl Fn(&Entry) -> bool) {
        let last_save = self.saves.last().copied().unwrap_or(0);
        let death = |it: &Entry| it.died.filter(|_| !it.is_in(last_save) && counts(it));
        let mut deaths = Vec::from_iter(self.entries.iter().filter_map(death));
        if let Some(excess) = deaths.len().checked_sub(most + 1) {
            let latest = *deaths.select_nth_unstable(excess).1;
            self.entries.retain(|it| death(it).is_none_or(|died| died > latest));
        }
    }
}
