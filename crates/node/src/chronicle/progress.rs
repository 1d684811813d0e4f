//! Following one document's records, and giving the steps of its chapters their times.

use super::record::{Chapter, Moment, Progress, Record, Step, without_undone};
use driftline_protocol::chronicle::{self, Checksum};
use rustc_hash::{FxHashMap, FxHashSet};

/// A full text is kept once the chapters since the last one are so many times its size.
const CHAPTERS_PER_TEXT: u64 = 4;
const LEAST_BYTES_PER_TEXT: u64 = 4096;
/// Chapters that rest on the present text alone get a full one after this long, since a gap would take them all.
const LONGEST_UNANCHORED_MS: u64 = 3_600_000;
/// Only a keystroke goes without a stamp.
const LONGEST_KEY_BYTES: u32 = 4;

/// In milliseconds since 1970.
#[derive(Clone, Copy)]
pub struct Times {
    /// When this peer's history began.
    pub begun: u64,
    /// When this process did.
    pub started: u64,
    pub now: u64,
}

impl Progress {
    /// From a document's records, oldest first.
    pub fn of(records: Vec<Record>) -> Progress {
        let mut progress = Progress::default();
        Vec::from_iter(without_undone(records.into_iter().rev())).iter().rev().for_each(|it| progress.apply(it));
        progress
    }

    pub fn apply(&mut self, record: &Record) {
        match record {
            Record::Progress(progress) => self.clone_from(progress),
            Record::Stamp(stamp) => {
                self.stamps.push(*stamp);
                self.last_serial = self.last_serial.max(stamp.moment.serial);
            }
            Record::Chapter(chapter, spent) => {
                self.spend(spent);
                let moments = chapter.moments.iter().map(|(moment, _)| *moment);
                let all = moments.chain([Moment::at_serial(chapter.earlier), self.recorded]);
                self.recorded = all.max_by_key(|moment| moment.serial).unwrap_or_default();
                self.last_serial = self.last_serial.max(self.recorded.serial);
                self.bytes_since_text += chapter.bytes();
                if chapter.text.is_some() || chapter.after.bytes == 0 {
                    (self.bytes_since_text, self.unanchored_since) = (0, None);
                } else if self.end.is_none() && chapter.before.bytes > 0 {
                    self.unanchored_since = Some(self.recorded.serial);
                }
                self.end = Some((chapter.after, chapter.to));
            }
            Record::Undone(base) => {
                self.end = self.end.filter(|(_, to)| to <= base);
                self.erased = self.erased.filter(|(_, then)| then <= base);
            }
            Record::Erased(order, base) => {
                // Its first version must not have the id of one that is gone.
                self.recorded = Moment::after(self.recorded.serial, self.recorded.at_ms());
                self.last_serial = self.last_serial.max(self.recorded.serial);
                (self.end, self.erased) = (None, Some((*order, *base)));
            }
            Record::Seen(serial) => (self.seen, self.last_serial) = (Some(*serial), self.last_serial.max(*serial)),
        }
    }

    pub fn spend(&mut self, serials: &[u64]) {
        // Changes nearly always leave a journal in the order that they came.
        let oldest = self.stamps.iter().zip(serials).take_while(|(stamp, serial)| stamp.moment.serial == **serial);
        let oldest = oldest.count();
        self.stamps.drain(..oldest);
        let serials = FxHashSet::from_iter(&serials[oldest..]);
        self.stamps.retain(|stamp| !serials.contains(&stamp.moment.serial));
        self.stamps.shrink_to_fit();
    }

    pub fn next_moment(&self, times: Times) -> Moment {
        Moment::after(self.last_serial.max(times.begun), times.now)
    }

    /// Lets changes that came within `grain_ms` of each other share a stamp.
    pub fn thin(&mut self, grain_ms: u64, spares_versions: bool) {
        self.stamps.dedup_by(|next, kept| {
            next.moment.serial.abs_diff(kept.moment.serial) < grain_ms
                && !(spares_versions && next.moment.begins_version)
        });
        self.stamps.shrink_to_fit();
    }

    /// The chapter as it is kept, without its text, and the serials of the stamps that it uses up.
    pub fn date(&self, told: &chronicle::Chapter, times: Times) -> (Chapter, Vec<u64>) {
        // A gap has the serial after the last chapter's.
        let earlier = self.recorded.serial.max(times.begun) + u64::from(self.has_gap_before(told.before));
        let stamps = FxHashMap::from_iter(self.stamps.iter().rev().map(|stamp| (stamp.change, stamp.moment)));
        let stamp_of = |step: &chronicle::Step| stamps.get(&step.change?).copied();
        // Changes with no stamp before them go on from the last chapter, or came before this process began.
        let first = told.steps.iter().find_map(stamp_of).map_or(u64::MAX, |first| first.at_ms().saturating_sub(1));
        let mut moment = Moment::after(earlier, self.recorded.at_ms().max(times.started).min(first));
        let just_now = Moment::after(self.last_serial.max(moment.serial), times.now);
        let mut moments = Vec::<(Moment, Vec<Step>)>::with_capacity(stamps.len() + 1);
        let (mut spent, mut words, mut change) = (Vec::with_capacity(stamps.len()), told.words.as_str(), None);
        // Those of the last of the `moments`, and the position at which they end.
        let (mut steps, mut end) = (Vec::<Step>::new(), 0);
        for step in &told.steps {
            let begins_change = std::mem::replace(&mut change, step.change) != step.change;
            if let Some(stamped) = stamp_of(step).filter(|&stamped| stamped != moment) {
                spent.push(stamped.serial);
                moment = stamped;
            } else if step.change.is_none() {
                moment = just_now.beginning_a_version(true);
            } else if begins_change && step.deleted + step.inserted > LONGEST_KEY_BYTES {
                moment = self.moment_of_lost_stamp(moment, times).beginning_a_version(step.deleted > 0);
            }
            let [deleted, inserted] = [step.deleted, step.inserted].map(|bytes| {
                let (front, rest) = words.split_at(bytes as usize);
                words = rest;
                front
            });
            if deleted.is_empty() && inserted.is_empty() {
                continue;
            } else if moments.last().is_none_or(|(last, _)| *last != moment) {
                moments.last_mut().into_iter().for_each(|(_, last)| last.append(&mut steps));
                moments.push((moment, Vec::new()));
            }
            let (author, position) = (step.author, step.position as usize);
            let last = steps.last_mut().filter(|last| last.author == author);
            if !last.is_some_and(|last| join(last, end, position, deleted, inserted)) {
                steps.push(Step { author, position, deleted: deleted.into(), inserted: inserted.into() });
            }
            end = position + inserted.chars().count();
        }
        moments.last_mut().into_iter().for_each(|(_, last)| last.append(&mut steps));
        if told.is_last {
            spent = self.stamps.iter().map(|stamp| stamp.moment.serial).collect();
        }
        let after = Checksum::of(&told.text);
        (Chapter { earlier, before: told.before, after, to: told.to, moments, text: None }, spent)
    }

    /// For a change after this `moment` whose stamp a crash or thinning has taken. If it was a crash, it is dated late, so that
    /// going back to a time before it does undo it.
    fn moment_of_lost_stamp(&self, moment: Moment, times: Times) -> Moment {
        let next = self.stamps.get(self.stamps.partition_point(|stamp| stamp.moment.serial <= moment.serial));
        let is_last_of_its_run = next.is_none_or(|next| next.moment.at_ms() > times.started);
        Moment::after(moment.serial, moment.at_ms().max(if is_last_of_its_run { times.started } else { 0 }))
    }

    /// Whether this next chapter should have its full text.
    pub fn wants_text(&self, chapter: &Chapter) -> bool {
        let bytes = self.bytes_since_text + chapter.bytes();
        self.has_gap_before(chapter.before)
            || bytes > CHAPTERS_PER_TEXT * chapter.after.bytes.max(LEAST_BYTES_PER_TEXT)
            || self.unanchored_since.is_some_and(|since| chapter.latest() > since + LONGEST_UNANCHORED_MS)
    }

    fn has_gap_before(&self, text: Checksum) -> bool {
        self.end.is_some_and(|(end, _)| end != text)
    }
}

/// Makes one step of two, if the second goes on at the `end` of the first.
fn join(last: &mut Step, end: usize, position: usize, deleted: &str, inserted: &str) -> bool {
    // Moving a long deletion along for each backspace would be quadratic.
    if last.inserted.len() + last.deleted.len() > 1024 {
        return false;
    }
    if position == end {
        last.deleted += deleted;
        last.inserted += inserted;
    } else if last.inserted.is_empty() && inserted.is_empty() && position + deleted.chars().count() == end {
        last.deleted.insert_str(0, deleted);
        last.position = position;
    } else {
        return false;
    }
    true
}
