//! When each attachment was listed or deleted *on this peer*, and its last line.
//!
//! A line has only its author's clock, and may arrive weeks later. Going back to a moment needs the arrival, as it does for
//! text. The last line is kept so that a file keeps its path and its state if every copy of its table is damaged.
//!
//! The file has a record on each line: `MILLISECONDS STATE ID GENERATION LINE`, with tabs. It is appended to with no sync. What
//! a power cut takes from it is noted again at the next start, with that time.

use crate::catalog::{Catalog, Entry, State};
use crate::keeper::Vantage;
use driftline_node::Folder;
use driftline_protocol::selection::folder_of;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::Write;

/// Nobody saw what a clock showed between two records. If it went back there, it may have run this far on either side.
const UNSEEN_MS: u64 = 2 * 86_400_000;
/// The file is written anew when it has so many more records than twice what it needs.
const SLACK_RECORDS: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Event {
    Listed,
    Deleted,
    /// It was in the trash when the records began.
    FoundDeleted,
    /// It came while an old disk was catching up, so this peer may have had it at any time since the event before.
    ListedBefore,
    DeletedBefore,
}

const EVENTS: [(Event, &str); 5] = [
    (Event::Listed, "L"),
    (Event::Deleted, "T"),
    (Event::FoundDeleted, "F"),
    (Event::ListedBefore, "l"),
    (Event::DeletedBefore, "t"),
];

impl Event {
    fn lists(self) -> bool {
        matches!(self, Event::Listed | Event::ListedBefore)
    }
}

/// Where an attachment stood on this peer at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Then {
    /// It was listed.
    Listed,
    /// It was in the trash.
    Deleted,
    /// It had yet to come.
    Absent,
    /// The records begin later or have a gap there, or the clock has shown that time twice.
    Unknown,
}

#[derive(Default)]
struct Past {
    /// Each with its place in [`Arrivals::times`].
    events: Vec<(usize, Event)>,
    /// Of the table that last had the line.
    generation: u64,
    line: String,
}

/// The records, by the entries' ids.
#[derive(Default)]
pub struct Arrivals {
    folder: Option<Folder>,
    is_loaded: bool,
    /// Whether files that are found from now on have only just arrived.
    has_begun: bool,
    /// When the disk was found to be old, in seconds. It may have forgotten whatever was done before.
    old_at: Option<u64>,
    /// By this peer's clock, in the order in which things happened.
    times: Vec<u64>,
    files: BTreeMap<u64, Past>,
    /// The ids of those that went with a table that was given up.
    orphans: BTreeSet<u64>,
    /// How many records the file has. None if it must be written anew.
    records: Option<usize>,
}

fn record(ms: u64, event: Event, id: u64, past: &Past) -> String {
    let letter = EVENTS.iter().find(|it| it.0 == event).expect("all are listed").1;
    format!("{ms}\t{letter}\t{id:x}\t{}\t{}\n", past.generation, past.line)
}

impl Arrivals {
    pub(super) fn of(folder: &Folder) -> Arrivals {
        Arrivals { folder: Some(folder.clone()), ..Arrivals::default() }
    }

    fn load(&mut self) {
        let Some(bytes) = self.folder.as_ref().and_then(|it| fs::read(it.attachment_log()).ok()) else { return };
        let text = String::from_utf8_lossy(&bytes);
        let lines = text.split_inclusive('\n');
        let sound = lines.clone().filter(|line| self.take_record(line).is_some()).count();
        (self.has_begun, self.records) = (sound > 0, Some(sound).filter(|&it| it == lines.count()));
    }

    fn take_record(&mut self, text: &str) -> Option<()> {
        let [ms, letter, id, generation, line] = Vec::from_iter(text.strip_suffix('\n')?.splitn(5, '\t'))[..] else {
            return None;
        };
        let event = EVENTS.iter().find(|it| it.1 == letter)?.0;
        let id = u64::from_str_radix(id, 16).ok().filter(|&id| Entry::parse(line).is_some_and(|it| it.id == id))?;
        self.take(ms.parse().ok()?, event, id, generation.parse().ok()?, line).map(drop).or(Some(()))
    }

    /// Returns the record, unless it says nothing new.
    fn take(&mut self, ms: u64, event: Event, id: u64, generation: u64, line: &str) -> Option<String> {
        let past = self.files.entry(id).or_default();
        if past.events.last().is_none_or(|&(_, last)| last.lists() != event.lists()) {
            self.times.extend(Some(ms).filter(|ms| self.times.last() != Some(ms)));
            past.events.push((self.times.len() - 1, event));
        } else if (past.generation, &*past.line) == (generation, line) {
            return None;
        }
        (past.generation, past.line) = (generation, line.into());
        Some(record(ms, event, id, past))
    }

    pub(super) fn note_old_disk(&mut self, now_ms: u64) {
        self.old_at.get_or_insert(now_ms / 1000);
    }

    fn event_of(&self, entry: &Entry) -> Event {
        match (entry.state == State::Live, self.old_at.is_some_and(|it| entry.stamp.at <= it)) {
            (true, false) => Event::Listed,
            (false, false) => Event::Deleted,
            (true, true) => Event::ListedBefore,
            (false, true) => Event::DeletedBefore,
        }
    }

    /// Takes in the `catalog` as it has just been read. The `generations` are those of the folders' tables.
    pub(super) fn note(
        &mut self,
        catalog: &Catalog,
        vantage: &Vantage,
        generations: &BTreeMap<String, u64>,
        now_ms: u64,
    ) {
        if !std::mem::replace(&mut self.is_loaded, true) {
            self.load();
        }
        // An entry that is both counts as listed.
        let lines = catalog.trash().values().chain(catalog.live().values()).flat_map(|file| file.lines());
        let standing = BTreeMap::from_iter(lines.map(|line| (line.0.id, line)));
        let mut news = Vec::from_iter(standing.values().map(|&(entry, line)| {
            let (ms, event) = match (self.has_begun, entry.state == State::Live) {
                (true, _) => (now_ms, self.event_of(entry)),
                // An earlier build kept no records, so there is only the author's word.
                (false, true) if entry.stamp.at.saturating_add(1) < now_ms / 1000 => {
                    (entry.stamp.at * 1000, Event::Listed)
                }
                (false, true) => (now_ms, Event::Listed),
                (false, false) => (now_ms, Event::FoundDeleted),
            };
            (ms, event, entry, line)
        }));
        news.sort_by_key(|it| it.0);
        let generation_of = |entry: &Entry| generations.get(&*folder_of(&entry.path)).copied();
        let news = Vec::from_iter(news.into_iter().filter_map(|(ms, event, entry, line)| {
            self.take(ms, event, entry.id, generation_of(entry).unwrap_or_default(), line)
        }));
        self.has_begun |= !news.is_empty();

        self.orphans.clear();
        let before = self.files.len();
        self.files.retain(|id, past| {
            let is_gone = vantage.is_complete && !standing.contains_key(id);
            let Some(entry) = is_gone.then(|| Entry::parse(&past.line)).flatten() else { return true };
            match generation_of(&entry) {
                _ if catalog.has_a_trace_of(&entry) => false,
                Some(now) => now != past.generation && self.orphans.insert(*id),
                None => vantage.held.has_name(&entry.path),
            }
        });
        // The path of a file that has been emptied is not to stay here.
        self.records
            .take_if(|records| self.files.len() < before || *records > 2 * before + self.times.len() + SLACK_RECORDS);
        self.save(&news);
    }

    /// The short way, for a `catalog` that has only gained these files. Returns false if that will not do.
    pub(super) fn note_added(
        &mut self,
        catalog: &Catalog,
        added: &[Entry],
        generations: &BTreeMap<String, u64>,
        now_ms: u64,
    ) -> bool {
        if added.is_empty() || !self.has_begun || !self.orphans.is_empty() {
            return false;
        }
        let lines = added.iter().flat_map(|it| catalog.live()[&it.path].lines());
        let news = Vec::from_iter(lines.filter_map(|(entry, line)| {
            let generation = generations.get(&*folder_of(&entry.path)).copied().unwrap_or_default();
            self.take(now_ms, self.event_of(entry), entry.id, generation, line)
        }));
        self.save(&news);
        true
    }

    fn save(&mut self, news: &[String]) {
        let Some(folder) = self.folder.as_ref().filter(|_| self.has_begun) else { return };
        self.records = match self.records {
            Some(records) if news.is_empty() => Some(records),
            Some(records) => {
                let file = fs::File::options().append(true).open(folder.attachment_log());
                file.and_then(|mut it| it.write_all(news.concat().as_bytes())).ok().map(|()| records + news.len())
            }
            None => {
                let events = self.files.iter().flat_map(|(id, past)| past.events.iter().map(move |it| (it, id, past)));
                let mut events = Vec::from_iter(events);
                events.sort_by_key(|(it, ..)| it.0);
                let text = events.iter().map(|&(&(at, event), &id, past)| record(self.times[at], event, id, past));
                folder.save_attachment_log(&String::from_iter(text)).ok().map(|()| events.len())
            }
        };
    }

    /// The lines that went with a table that was given up, as they last stood here.
    pub(super) fn orphans(&self) -> impl Iterator<Item = (Entry, &str)> {
        let lines = self.orphans.iter().map(|id| &*self.files[id].line);
        lines.filter_map(|line| Some((Entry::parse(line)?, line)))
    }

    /// When the entry's deletion reached this peer, in milliseconds since 1970, if it was listed here before.
    pub fn deleted_at(&self, id: u64) -> Option<u64> {
        match self.files.get(&id)?.events[..] {
            [.., _, (at, Event::Deleted)] => Some(self.times[at]),
            _ => None,
        }
    }

    /// Says where the entry with an id stood just before this time.
    pub fn just_before(&self, ms: u64) -> impl Fn(u64) -> Then {
        // How many of the `times` had passed, at each point at which the clock may have shown it.
        let may_lie_at =
            |&passed: &usize| match (passed.checked_sub(1).map(|it| self.times[it]), self.times.get(passed)) {
                (Some(last), Some(&next)) if next < last => {
                    (last + 1..last + UNSEEN_MS).contains(&ms) || (next.saturating_sub(UNSEEN_MS)..=next).contains(&ms)
                }
                (last, next) => last.is_none_or(|it| it < ms) && next.is_none_or(|&it| ms <= it),
            };
        let meanings = Vec::from_iter((0..=self.times.len()).filter(may_lie_at));
        move |id| {
            let events = self.files.get(&id).map_or(&[][..], |it| &it.events);
            let then = |&passed: &usize| match (
                events.iter().rfind(|it| it.0 < passed),
                events.iter().find(|it| it.0 >= passed),
            ) {
                (_, Some((_, Event::ListedBefore | Event::DeletedBefore))) => Then::Unknown,
                (Some((_, event)), _) if event.lists() => Then::Listed,
                (Some(_), _) => Then::Deleted,
                (None, None | Some((_, Event::FoundDeleted))) => Then::Unknown,
                (None, Some(_)) => Then::Absent,
            };
            let answers = meanings.iter().map(then);
            answers.reduce(|one, other| if one == other { one } else { Then::Unknown }).unwrap_or(Then::Unknown)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(events: &[(u64, Event, u64)]) -> Arrivals {
        let mut arrivals = Arrivals::default();
        events.iter().for_each(|&(ms, event, id)| _ = arrivals.take(ms, event, id, 0, ""));
        arrivals
    }

    #[test]
    fn a_time_that_the_clock_has_shown_twice_gives_no_guess() {
        let plain = of(&[(100, Event::Listed, 1), (200, Event::Deleted, 1)]);
        let answers = [100, 101, 200, 201].map(|ms| plain.just_before(ms)(1));
        assert_eq!(answers, [Then::Absent, Then::Listed, Then::Listed, Then::Deleted]);
        let set_back = of(&[(100, Event::Listed, 1), (50, Event::Deleted, 1)]);
        assert_eq!(set_back.just_before(150)(1), Then::Unknown);
        assert_eq!(of(&[(100, Event::FoundDeleted, 1)]).just_before(50)(1), Then::Unknown);
    }
}
