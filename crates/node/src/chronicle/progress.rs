//! Following one document's records.

use super::format_9::without_undone;
use super::record::{Chapter, Moment, Progress, Record, Withheld};
use driftline_protocol::chronicle::Checksum;
use rustc_hash::FxHashSet;

/// A full text is kept once the chapters since the last one are so many times its size.
const CHAPTERS_PER_TEXT: u64 = 4;
const LEAST_BYTES_PER_TEXT: u64 = 4096;

/// Of the [timeline](super::timeline).
#[derive(Clone, Copy)]
pub struct Times {
    /// When this peer's history began.
    pub begun: u64,
    /// When the peer was last opened, or a note was last dropped.
    pub started: u64,
    /// When damage was last found. An earlier serial may have named a text in a chapter that is lost.
    pub damaged: u64,
    pub now: u64,
}

/// Each of thousands of documents has such lists, mostly of one or two items. `push` would make room for four, and then double.
fn push_tightly<T>(list: &mut Vec<T>, item: T) {
    if list.len() == list.capacity() {
        list.reserve_exact(1 + list.len() / 4);
    }
    list.push(item);
}

impl Progress {
    /// From a document's records, oldest first.
    pub fn of(records: Vec<Record>) -> Progress {
        let mut progress = Progress::default();
        Vec::from_iter(without_undone(records.into_iter().rev())).iter().rev().for_each(|it| progress.apply(it));
        progress
    }

    /// The fewest that add up to it.
    pub fn records(&self) -> impl Iterator<Item = Record> {
        let excused = (self.excused > self.told.level).then_some(Record::MayBeCompacted(self.excused));
        let withheld = self.withheld.iter().cloned().map(Record::Withheld);
        let ages = self.ages.iter().map(|&(at_ms, age)| Record::Aged(at_ms, age));
        std::iter::once(Record::Progress(Box::new(self.clone()))).chain(excused).chain(withheld).chain(ages)
    }

    pub fn apply(&mut self, record: &Record) {
        match record {
            Record::OldProgress(old) => *self = (&**old).into(),
            Record::OldStamp(stamp) => self.apply(&Record::Stamp((*stamp).into())),
            Record::OldChapter(chapter, spent) => {
                let spent = FxHashSet::from_iter(spent);
                self.stamps.retain(|stamp| !spent.contains(&stamp.moment.serial));
                self.follow(&chapter.clone().into());
                self.told.level = chapter.to;
            }
            Record::Undone(base) => self.end = self.end.filter(|_| self.told.level <= *base),
            Record::Erased(order, _) => {
                // Its first version must not have the id of one that is gone.
                self.recorded = self.recorded.following(self.recorded.serial);
                (self.end, self.erasures, self.has_begun, self.bytes_since_text) = (None, vec![*order], false, None);
                (self.withheld, self.ages) = Default::default();
            }
            Record::Together(all) => all.iter().for_each(|it| self.apply(it)),
            Record::Withheld(it) => self.withheld.push(it.clone()),
            Record::Aged(at_ms, age) => self.ages.push((*at_ms, *age)),
            Record::Expired(at_ms, _) => {
                self.withheld.retain(|it| it.at_ms > *at_ms);
                self.ages.retain(|(until_ms, _)| until_ms > at_ms);
            }
            Record::Opening(chapter) => self.count(chapter),
            Record::Text(..) => self.bytes_since_text = Some(0),
            Record::Seen(serial) => (self.seen, self.last_serial) = (Some(*serial), self.last_serial.max(*serial)),
            Record::Progress(progress) => self.clone_from(progress),
            Record::Stamp(stamp) => {
                push_tightly(&mut self.stamps, *stamp);
                self.last_serial = self.last_serial.max(stamp.moment.serial);
            }
            Record::Chapter(chapter, told) => {
                self.recorded = Moment::default();
                self.follow(chapter);
                (self.stamps, self.has_spilled, self.found) = (Vec::new(), false, Vec::new());
                (self.told, self.erasures) = (told.clone(), chapter.erasures.clone());
            }
            Record::Begun(at_ms, told) => {
                (self.told_ms, self.told, self.has_begun) = (*at_ms, told.clone(), true);
                self.recorded = self.recorded.spanning(*at_ms, *at_ms);
            }
            Record::Spilled(_) => (self.stamps, self.has_spilled) = (Vec::new(), true),
            Record::Filed(moment, is_trashed) => push_tightly(&mut self.filings, (*moment, *is_trashed)),
            Record::Found(found) => push_tightly(&mut self.found, found.clone()),
            Record::Compacted(from, to) if *from <= self.told.level => self.told.level = self.told.level.max(*to),
            // A chapter before it is lost.
            Record::Compacted(..) => {}
            Record::Stamps(_) | Record::Missed(_) => {}
            Record::MayBeCompacted(level) => self.excused = *level,
        }
        self.last_serial = self.last_serial.max(self.recorded.serial);
    }

    fn follow(&mut self, chapter: &Chapter) {
        let start =
            Moment { span_ms: chapter.since_ms, lead_ms: chapter.earlier, ..Moment::at_serial(chapter.earlier) };
        let all = chapter.moments.iter().map(|(moment, _)| *moment).chain([start, self.recorded]);
        self.recorded = all.max_by_key(|moment| moment.serial).unwrap_or_default();
        self.count(chapter);
        (self.end, self.told_ms) = (Some(chapter.after), chapter.told_ms);
    }

    fn count(&mut self, chapter: &Chapter) {
        self.bytes_since_text = match chapter.text.is_some() || chapter.after.bytes == 0 {
            true => Some(0),
            false => self.bytes_with(chapter),
        };
    }

    /// The fleet's age when these chapters were withheld, or a later one. None until the ledger has moved since.
    pub fn age_of(&self, withheld: &Withheld) -> Option<u64> {
        self.ages.iter().find(|(until_ms, _)| *until_ms >= withheld.at_ms).map(|&(_, age)| age)
    }

    fn bytes_with(&self, chapter: &Chapter) -> Option<u64> {
        Some(if chapter.before.bytes == 0 { 0 } else { self.bytes_since_text? } + chapter.bytes())
    }

    pub fn next_moment(&self, times: Times) -> Moment {
        Moment::after(self.last_serial.max(times.begun), times.now)
    }

    /// Whether this next chapter should have its full text. The first with any step does, or a gap would take them all.
    /// `end` is that of the chapter before.
    pub fn wants_text(&self, chapter: &Chapter, end: Option<Checksum>) -> bool {
        let most = CHAPTERS_PER_TEXT * chapter.after.bytes.max(LEAST_BYTES_PER_TEXT);
        end.is_some_and(|end| end != chapter.before)
            || chapter.bytes() > 0 && self.bytes_with(chapter).is_none_or(|bytes| bytes > most)
    }

    /// Whether it was in the trash just before this time. None if that is not known.
    pub fn was_trashed(&self, time: u64) -> Option<bool> {
        let count = self.filings.iter().rposition(|(it, _)| it.earliest_ms() < time).map_or(0, |last| last + 1);
        let (moment, is_trashed) = self.filings[..count].last().copied().unwrap_or_default();
        let lacks_the_next = self.filings.get(count).is_some_and(|(_, next)| *next == is_trashed);
        (moment.at_ms() < time && !lacks_the_next).then_some(is_trashed)
    }
}
