//! What a save means, given that its editor may have loaded any version of the file.
//!
//! Two questions are kept apart. The version that the save is nearest to is a guess, and only decides which lines are
//! new. What its editor has [*surely* had](super::evidence) decides which lines it may delete. Whatever else the save would
//! undo is a [doubt](Doubts): the document keeps its text there, under a conflict whose other side is the save's.

use super::evidence::{Fate, Grounds, is_another_value, rewords_all};
use super::loads::{Kind, Saver};
use super::{Entry, Offer, Source, Versions, hash, hashes};
use crate::files::common::{Pair, Stretch, common};
use crate::files::lines::{Line, Lines};
use crate::files::origins::{Origin, Origins};
use crate::files::replaced::Replaced;
use crate::files::rotation::Rotation;
use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::ops::Range;

/// So many of the likeliest versions are compared line by line.
const MAX_COMPARED: usize = 16;
/// A longer block is not one that two people have each filled in.
const LONGEST_FORM: usize = 40;
/// Stands for an earlier wording that both sides have replaced.
const UNKNOWN_WORDING: Line = Line { words: "\u{fffc}", end: "\n" };

/// What is known of a save besides its text.
#[derive(Clone, Copy, PartialEq)]
pub enum Known {
    Nothing,
    /// It only adds to the end, and nothing tells whether an editor or `echo >>` has done that.
    MayBeAppended,
    /// Its user has asked for the file's last version, with `export`.
    Exported,
    /// It begins a log anew.
    Rotated(Rotation),
}

pub struct Reading {
    /// The text that the save has changed: what its editor had, without the lines that it may not delete.
    pub text: String,
    pub origins: Origins,
    pub doubts: Doubts,
    /// The lines of those doubts.
    pub overruled: Vec<String>,
    /// The lines that it deletes, though its editor may never have had them.
    pub replaced: Vec<Replaced>,
    /// It does not go in as a plain edit of the last version.
    pub is_in_doubt: bool,
    /// With the save as the last.
    pub versions: Versions,
}

/// The lines that a save would delete or bring back, perhaps only because its editor has an older text.
#[derive(Default)]
pub struct Doubts {
    anywhere: HashSet<u64>,
    /// Lines that one save has deleted and this one brings back. A colleague may have moved them in between.
    in_the_document: HashSet<u64>,
    /// Lines that go, and are the other side of a conflict.
    offered: HashSet<u64>,
    /// The conflicts by which earlier saves have offered lines that the document lacks.
    pub offers: Vec<Offer>,
    /// The base is a copy, so the document may have got the file's changes by way of another.
    pub may_be_in_already: bool,
}

impl Doubts {
    pub fn are_about_deleting(&self, lines: &[Line]) -> bool {
        !self.offered.is_empty() && lines.iter().any(|it| self.offered.contains(&hash(it)))
    }

    /// `theirs` are lines that others have written, and `ours` what the file has in their place.
    pub fn are_about(&self, theirs: &[Line], ours: &[Line]) -> bool {
        let has =
            |all: &HashSet<u64>, lines: &[Line]| !all.is_empty() && lines.iter().any(|it| all.contains(&hash(it)));
        has(&self.anywhere, ours) || has(&self.anywhere, theirs) || has(&self.in_the_document, theirs)
    }
}

/// One version, held against another text.
pub(super) struct Comparison {
    pub version: u32,
    /// The places of its lines among the entries.
    pub lines: Vec<usize>,
    pub pairs: Vec<Pair>,
    others: usize,
    /// The other text is just that of an earlier version, since which nobody but editors here has changed anything.
    pub is_undo: bool,
}

impl Comparison {
    fn stretches(&self) -> impl Iterator<Item = (Stretch, Option<Pair>)> {
        Stretch::whole(self.lines.len(), self.others).split(self.pairs.iter().copied())
    }

    pub fn hunks(&self) -> Vec<Stretch> {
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
    /// `file` has been saved over the text of its `base`. If it `may_be_several` saves, no editor need have all of it.
    pub fn read(
        self,
        base: (&str, &Origins),
        file: &str,
        known: Known,
        may_be_several: bool,
        saver: Option<Saver>,
    ) -> Reading {
        let (mut versions, [old, new]) = (self.ending_with(base.0), Lines::of([base.0, file]));
        let (saved, is_rotated) = (hashes(&new), matches!(known, Known::Rotated(_)));
        let mut loaded = versions.past_own_saves(versions.nearest(&saved, &new), &saved);
        // A log's entries recur. Several different old lines are an editor's.
        let is_one_entry =
            || loaded.pairs.iter().filter(|it| it.1 >= old.count()).map(|it| saved[it.1]).is_sorted_by(|a, b| a == b);
        let is_of_the_last = match known {
            Known::Nothing => loaded.lines.is_empty() && rewords_all(&old, &new),
            Known::MayBeAppended => {
                is_one_entry() && (old.count() == 0 || saved[old.count()..].is_sorted_by(|a, b| a == b))
            }
            Known::Exported | Known::Rotated(_) => true,
        };
        let grounds = Grounds {
            is_exported: known == Known::Exported,
            has_had_the_last: saver.is_some_and(|it| versions.has_had_the_last(it, &new)),
        };
        if is_of_the_last || grounds.has_had_the_last {
            loaded = versions.compare(versions.last, &saved);
        }
        if let Some(changed) = versions.changed_values(&old, &new).filter(|_| !is_rotated) {
            let pairs = (0..old.count()).filter(|line| changed.binary_search(line).is_err()).map(|line| (line, line));
            loaded = Comparison { pairs: pairs.collect(), ..versions.compare(versions.last, &saved) };
        }
        let surely_had = versions.surely_had(&loaded, &new);
        let present = versions.lines_of(versions.last);
        let text_of = |line: usize| Some(old.all[present.binary_search(&loaded.lines[line]).ok()?]);
        let mut fates = versions.fates(&loaded, surely_had, grounds, text_of, &new);
        if let Known::Rotated(rotation) = known {
            let stays = |at: usize| rotation == Rotation::OutOfSight && versions.entries[at].is_a_colleagues();
            let fate = |&at: &usize| if stays(at) { Fate::Stays } else { Fate::Goes };
            fates = present.iter().map(fate).collect();
        }
        let is_sure = Vec::from_iter(fates.iter().map(|&it| it != Fate::Stays));
        versions.keep_forms_apart(&mut loaded, &is_sure, &new);

        let line_of_base = |line: usize| present.binary_search(&loaded.lines[line]).ok();
        let (mut lines, mut overruled, mut deleted) = (Vec::new(), Vec::new(), Vec::new());
        let (mut offered, mut replaced) = (HashSet::new(), Vec::new());
        let is_from_a_buffer = !grounds.is_exported && !grounds.has_had_the_last && !is_rotated;
        let stale = if is_from_a_buffer { versions.back_from_a_load(&new) } else { HashMap::new() };
        let mut marked = Vec::new();
        // A save may repeat a later one's change on an older text. So only a line that recurs comes back unmarked.
        let recurring = versions.recurring();
        let may_be_unseen = |it: &Entry| it.died.is_some_and(|died| died > surely_had || !recurring.contains(&it.hash));
        let undone = versions.entries.iter().filter(|it| may_be_unseen(it) && !it.is_deleted);
        let undone = HashSet::<_>::from_iter(undone.map(|it| it.hash));
        for (Stretch { old: gone, new: typed }, same) in loaded.stretches() {
            // A line that is back in its very place may be from an older text, whichever save this one seems to follow.
            let between = versions.between(&loaded, &gone);
            let was_here = HashSet::<_>::from_iter(between.iter().filter(|_| !typed.is_empty()).map(|it| it.hash));
            // Anyone may type a rule or a fence.
            let is_stale = |&line: &usize| {
                stale.get(&saved[line]).is_some_and(|&is_unread| {
                    is_unread || new.all[line].says_something() || was_here.contains(&saved[line])
                })
            };
            marked.extend(typed.clone().filter(is_stale).map(|line| saved[line]));
            let undone_here = between.iter().filter(|it| !typed.is_empty() && it.died.is_some() && !it.is_deleted);
            let undone_here = HashSet::<_>::from_iter(undone_here.map(|it| it.hash));
            let is_back = |&line: &usize| undone.contains(&saved[line]) || undone_here.contains(&saved[line]);
            let is_reported = |&line: &usize| fates[line] == Fate::Offered;
            let reported = gone.clone().filter(is_reported).filter_map(line_of_base);
            let reported = Vec::from_iter(reported.map(|at| old.all[at].words.to_owned()));
            let by = new.all.get(typed.start).map(|it| it.words.into());
            if !reported.is_empty() {
                let above = lines.last().and_then(|&(_, at): &(Line, Option<usize>)| at);
                let below = above.and_then(|at| base.1.id_at(old.position(at + 1) - 1));
                replaced.push(Replaced { lines: reported, by, below });
            }
            for line in gone {
                match line_of_base(line) {
                    Some(at) if fates[line] != Fate::Stays => {
                        offered.extend((fates[line] == Fate::Offered).then(|| hash(&old.all[at])));
                        lines.push((old.all[at], Some(at)));
                        deleted.push(loaded.lines[line]);
                    }
                    None if !typed.is_empty() => lines.push((UNKNOWN_WORDING, None)),
                    _ => {}
                }
            }
            let back = Vec::from_iter(typed.filter(is_back).map(|line| new.all[line]));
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

        let cut = HashSet::<_>::from_iter(versions.entries.iter().filter(|it| it.is_deleted).map(|it| it.hash));
        let typed = loaded.hunks().into_iter().flat_map(|it| it.new).filter(|&line| new.all[line].says_something());
        let in_the_document = typed.map(|line| saved[line]).filter(|hash| cut.contains(hash)).collect();
        deleted.into_iter().for_each(|at| versions.entries[at].is_deleted = true);
        // A rotation comes from no buffer, so it must use no load up.
        versions.add_save(&loaded, &new, may_be_several || is_rotated);
        let (text, origins) = joined(&lines, (&old, base.1), &new);
        let doubts = Doubts {
            anywhere: overruled.iter().map(hash).chain(marked).collect(),
            in_the_document,
            offered,
            ..Doubts::default()
        };
        Reading {
            is_in_doubt: text != base.0 || !doubts.anywhere.is_empty() || !doubts.offered.is_empty(),
            text,
            origins,
            doubts,
            overruled: overruled.iter().map(|it| it.words.into()).collect(),
            replaced,
            versions,
        }
    }

    /// `file` begins a document. An editor that has its lines may have them from the file that the path had before.
    pub fn after_first_save(self, file: &str, may_be_several: bool) -> Versions {
        let (mut versions, [new]) = (Versions::default().followed_by(self), Lines::of([file]));
        versions.add_save(&versions.compare(versions.last, &hashes(&new)), &new, may_be_several);
        versions
    }

    /// As if each new line at the end of the last save had been saved by itself, so that none is proof of those below it.
    pub fn line_by_line(mut self) -> Versions {
        let save = self.last;
        let start = self.entries.iter().rposition(|it| it.born != save).map_or(0, |at| at + 1);
        let mut born = save;
        for entry in &mut self.entries[start..] {
            (entry.born, self.last) = (born, born);
            born += u32::from(entry.source == Source::TypedFirst);
        }
        self
    }

    fn add_save(&mut self, loaded: &Comparison, file: &Lines, may_be_several: bool) {
        let (known, saved) = (HashSet::<_>::from_iter(self.entries.iter().map(|it| it.hash)), hashes(file));
        let is_first = |line: usize| file.all[line].says_something() && !known.contains(&saved[line]);
        self.loads.note_save((!may_be_several).then(|| self.arrivals(file).oldest(1)), self.last + 1);
        self.saves.push(self.last + 1);
        self.saves.drain(..self.saves.len().saturating_sub(super::MAX_SAVES));
        // A line that an editor has only moved, or brought back, does not become its own.
        let kept = HashSet::<_>::from_iter(loaded.pairs.iter().map(|&(line, _)| loaded.lines[line]));
        let is_another_s = |&(at, it): &(usize, &Entry)| match it.died {
            Some(_) => !it.is_deleted,
            None => {
                !kept.contains(&at)
                    && (it.is_a_colleagues() || matches!(it.source, Source::Appended | Source::TypedOrAppended))
            }
        };
        let others = HashSet::<_>::from_iter(self.entries.iter().enumerate().filter(is_another_s).map(|it| it.1.hash));
        // A script that replaces the whole file again and again appends nothing.
        let replaced = loaded.lines.iter().filter(|&&at| self.entries[at].is_deleted).count();
        let own_end = loaded.pairs.last().map_or(replaced.max(1), |&(_, line)| line + 1);
        let source = |line| match is_first(line) {
            true if !may_be_several => Source::TypedFirst,
            true if line >= own_end => Source::TypedOrAppended,
            false if others.contains(&saved[line]) && !file.all[line].is_blank() => Source::Document,
            _ => Source::Typed,
        };
        self.add(&loaded.lines, &loaded.pairs, (saved.len(), |line| saved[line]), source);
    }

    /// The lines that differ, if each only gives a name another value, as in "pump: on", and none is from outside an editor.
    /// Values recur, so such a save is often nearest to an old version that its writer has not loaded.
    fn changed_values(&self, old: &Lines, new: &Lines) -> Option<Vec<usize>> {
        (old.count() == new.count()).then_some(())?;
        let changed = Vec::from_iter((0..old.count()).filter(|&line| old.all[line].words != new.all[line].words));
        let present = self.lines_of(self.last);
        let is_a_value = |&line: &usize| {
            let entry = self.entries[present[line]];
            !entry.is_a_colleagues()
                && entry.source != Source::Appended
                && is_another_value(&old.all[line], &new.all[line])
        };
        changed.iter().all(is_a_value).then_some(changed)
    }

    /// All the entries at the place of these `lines` of the `loaded` version, also those that are gone.
    pub(super) fn between(&self, loaded: &Comparison, lines: &Range<usize>) -> &[Entry] {
        let from = lines.start.checked_sub(1).map_or(0, |line| loaded.lines[line]);
        &self.entries[from..loaded.lines.get(lines.end).map_or(self.entries.len(), |at| *at)]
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
    fn nearest(&self, saved: &[u64], file: &Lines) -> Comparison {
        let rank = |version: u32, lines: usize, pairs: usize| (Reverse(pairs), lines, Reverse(version));
        let mut lacking = HashMap::<u64, i64>::new();
        saved.iter().for_each(|&hash| *lacking.entry(hash).or_default() += 1);
        let own = self.entries.iter().filter(|it| it.source == Source::TypedFirst && lacking.contains_key(&it.hash));
        // Against an older version, a line that the save has only kept would be typed a second time.
        let oldest = own.map(|it| it.born).max().unwrap_or(0).max(self.last_arrival_among(file));

        // First without regard to their order, which can be done for all versions in one pass.
        let entries = || self.entries.iter().filter(|it| it.is_in(it.born));
        let births = entries().map(|it| (it.born, true, it.hash));
        let deaths = entries().filter_map(|it| Some((it.died?, false, it.hash)));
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
    /// Nor is the older version the likelier if nobody can hold it, or if the newer has been read since.
    fn past_own_saves(&self, nearest: Comparison, saved: &[u64]) -> Comparison {
        let (changes, blank) = (nearest.hunks(), hash(&Line { words: "", end: "" }));
        let is_kept = |line: usize| {
            nearest.pairs.binary_search_by_key(&line, |it| it.0).is_ok()
                && self.entries[nearest.lines[line]].hash != blank
        };
        let is_taken_back = |&version: &u32| {
            let lines = self.lines_of(version);
            let is_loaded = self.loads.last_read() == Some(version)
                || self.loads.among(0..version) <= Some(Kind::Absent) && !nearest.lines.is_empty();
            self.compare(nearest.version, &self.hashes_of(&lines)).hunks().into_iter().all(|Stretch { old, new }| {
                let is_spacing = old.is_empty() && lines[new.clone()].iter().all(|&at| self.entries[at].hash == blank);
                lines[new]
                    .iter()
                    .map(|&at| self.entries[at])
                    .all(|it| it.is_typed() || it.source == Source::TypedOrAppended)
                    && nearest.lines[old.clone()].iter().all(|&at| self.entries[at].is_deleted)
                    && (is_loaded
                        || changes.is_empty()
                        || is_spacing
                        || any_touches(&changes, &old) && !old.clone().any(is_kept))
            })
        };
        let later = [self.last].into_iter().chain(self.saves.iter().rev().flat_map(|&save| [save + 1, save]));
        let mut later = later.filter(|version| (nearest.version + 1..=self.last).contains(version));
        let found = later.find(is_taken_back);
        let is_undo = changes.is_empty();
        found.map_or(nearest, |version| Comparison { is_undo, ..self.compare(version, saved) })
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
