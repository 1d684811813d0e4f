//! One document's history, as it was at one moment: its versions, and the difference between any two.

use super::backwards::{Leg, legs};
use super::difference::Difference;
use super::intake::Records;
use super::record::{Chapter, Moment, Record, Withheld};
use super::shelves::Shelf;
use super::timeline::{Timeline, on_the_clock};
use super::typists::{Typist, Typists};
use super::weave::{Deed, Point, Weave};
use crate::problem::{Code, Problem};
use driftline_protocol::api::Revision;
use driftline_protocol::chronicle::LARGE_DELETE;
use driftline_protocol::identity::PeerId;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::{fmt, str::FromStr};

/// A version ends at each fifth minute of the clock, and at any pause of a minute.
const VERSION_MS: u64 = 300_000;
const PAUSE_MS: u64 = 60_000;

/// Names one earlier text of one document, on one peer. Later ones are greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct VersionId(pub(super) u64);

impl fmt::Display for VersionId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:x}", self.0)
    }
}

impl FromStr for VersionId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<VersionId, Self::Err> {
        u64::from_str_radix(text, 16).map(VersionId)
    }
}

/// A text that the document has had, and how it came of the one before.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    /// It stays good when later typing is listed with it.
    pub id: VersionId,
    /// When its last change reached this peer, in milliseconds since 1970.
    pub at_ms: u64,
    /// When its first change did, at the earliest.
    pub began_ms: u64,
    /// In the order of their first changes. None is somebody unknown. The text with which the history begins has none at all.
    pub authors: Vec<Option<PeerId>>,
    /// Each of those, once for each who wrote through it.
    pub typists: BTreeSet<(Option<PeerId>, Option<Typist>)>,
    /// In characters.
    pub added: u64,
    /// In characters.
    pub deleted: u64,
}

/// A version that may yet take in earlier moments.
struct Draft {
    version: Version,
    first: Moment,
    /// The authors of that moment.
    first_authors: Vec<Option<PeerId>>,
}

impl Draft {
    fn of(moment: Moment) -> Draft {
        let (id, at_ms) = (VersionId(moment.serial), moment.at_ms());
        let version = Version {
            id,
            at_ms,
            began_ms: moment.earliest_ms(),
            authors: Vec::new(),
            typists: BTreeSet::new(),
            added: 0,
            deleted: 0,
        };
        Draft { version, first: moment, first_authors: Vec::new() }
    }

    fn add(&mut self, author: Option<PeerId>, typist: Option<Typist>, added: usize, deleted: usize) {
        self.version.typists.insert((author, typist));
        if !self.first_authors.contains(&author) {
            self.first_authors.push(author);
            self.version.authors.push(author);
        }
        self.version.added += added as u64;
        self.version.deleted += deleted as u64;
    }

    /// Takes in the moment before it, or else gives way to that, and returns the finished version.
    fn go_back(&mut self, mut before: Draft) -> Option<Version> {
        let (then, now) = (before.version.at_ms, self.first.at_ms());
        if self.first.begins_version
            || before.first.begins_version && before.version.deleted > LARGE_DELETE
            || then / VERSION_MS != now / VERSION_MS
            || then.abs_diff(now) > PAUSE_MS
            || !before.first_authors.iter().any(|author| self.first_authors.contains(author))
        {
            // The range of a lost time can begin at the change before, which going back to then must not undo.
            self.version.began_ms += u64::from(self.version.began_ms == then && then < now);
            return Some(std::mem::replace(self, before).version);
        }
        self.version.authors.retain(|author| !before.first_authors.contains(author));
        self.version.authors.splice(..0, before.version.authors.drain(..));
        self.version.typists.append(&mut before.version.typists);
        self.version.began_ms = before.version.began_ms;
        self.version.added += before.version.added;
        self.version.deleted += before.version.deleted;
        (self.first, self.first_authors) = (before.first, before.first_authors);
        None
    }
}

/// Its methods read the disk, and take as long as the history that they go through.
pub struct Past {
    /// The present text.
    pub text: String,
    /// Of that.
    pub revision: Revision,
    /// When this peer's user last looked at the document.
    pub seen: Option<VersionId>,
    /// An order to erase the history waits for an edit, so only the present text may be shown.
    pub is_being_erased: bool,
    /// For its reader to fill in.
    pub typists: Arc<Typists>,
    pub(super) newest: Chapter,
    /// Those in the intake.
    pub(super) records: Records,
    pub(super) shelf: Option<Shelf>,
    pub(super) timeline: Timeline,
    pub(super) withheld: Vec<Withheld>,
    /// Those that are read all the same.
    pub(super) admitted: Vec<Withheld>,
}

impl Past {
    /// From now on it reads what these peers have lately had erased, if that has been withheld here.
    pub fn disregard_erasures_by(&mut self, thieves: &[PeerId]) {
        while let Some(last) = self.withheld.pop_if(|it| it.authors.iter().any(|author| thieves.contains(author))) {
            self.admitted.push(last);
        }
    }

    fn legs(&mut self) -> impl Iterator<Item = Leg> {
        self.legs_past(|_| {})
    }

    /// `visit` sees each record that is read.
    fn legs_past(&mut self, visit: impl FnMut(&Record)) -> impl Iterator<Item = Leg> {
        let shelved = self.shelf.iter_mut().flat_map(Shelf::records);
        legs(self.newest.clone(), self.records.newest_first().chain(shelved).inspect(visit), &self.admitted)
    }

    /// Newest first. It reads only as far back as it is asked.
    pub fn versions(&mut self) -> impl Iterator<Item = Version> {
        self.versions_on_the_timeline().map(|it| Version {
            at_ms: on_the_clock(it.at_ms),
            began_ms: on_the_clock(it.began_ms),
            ..it
        })
    }

    fn versions_on_the_timeline(&mut self) -> impl Iterator<Item = Version> {
        let (typists, missed_ms) = (self.typists.clone(), Rc::new(Cell::new(None)));
        let found = missed_ms.clone();
        let legs =
            self.legs_past(move |it| found.set(if let Record::Missed(at_ms) = it { Some(*at_ms) } else { None }));
        // Moments wait here until no leg can have a later one.
        let (mut legs, mut waiting, mut earlier) = (legs.fuse().peekable(), BTreeMap::<u64, Draft>::new(), u64::MAX);
        let (mut open, mut origin, mut begins_empty, mut is_read) = (None::<Draft>, None, false, false);
        std::iter::from_fn(move || {
            loop {
                if let Some(entry) = waiting.last_entry().filter(|entry| is_read || *entry.key() > earlier) {
                    let draft = entry.remove();
                    let done = match &mut open {
                        Some(open) => open.go_back(draft),
                        None => open.replace(draft).map(|it| it.version),
                    };
                    if done.is_some() {
                        return done;
                    }
                } else if is_read {
                    // The text with which the history begins is listed too, unless it is empty and something follows.
                    let Some(Draft { version, first, .. }) = open.take() else {
                        let (serial, at_ms) = origin.take()?;
                        let mut draft = Draft::of(Moment::at_serial(serial));
                        missed_ms.get().inspect(|_| draft.add(None, None, 0, 0));
                        let began_ms = missed_ms.get().map_or(at_ms, |it| it.min(at_ms));
                        return Some(Version { at_ms, began_ms, ..draft.version });
                    };
                    origin = origin
                        .filter(|_| !begins_empty || missed_ms.get().is_some())
                        .map(|(serial, at): (u64, u64)| (serial.min(first.serial - 1), at));
                    return Some(version);
                } else if let Some(mut leg) = legs.next() {
                    if let (Leg::Chapter(chapter), Some(Leg::Gap { moment: gap, .. })) = (&mut leg, legs.peek_mut()) {
                        // The chapters before could not be read when it was written, and have some of these changes too.
                        let since_ms = chapter.since_ms;
                        let older =
                            chapter.moments.extract_if(.., |(it, _)| (it.earliest_ms(), it.at_ms()) == (0, since_ms));
                        *gap = older.last().map_or(*gap, |(last, _)| gap.following(last.serial - 1));
                    }
                    if let (Leg::Chapter(later), Some(Leg::Chapter(before))) = (&leg, legs.peek())
                        && later.earlier > before.latest()
                        && later.since_ms > before.told_ms
                    {
                        // A missing chapter has ended with the text that it began with.
                        let from = before.told_ms.min(later.earlier);
                        let moment = Moment {
                            serial: later.earlier,
                            lead_ms: later.earlier - from,
                            span_ms: later.since_ms - from,
                            begins_version: true,
                        };
                        waiting.entry(moment.serial).or_insert(Draft::of(moment)).add(None, None, 0, 0);
                    }
                    earlier = leg.earlier();
                    origin = Some((
                        earlier,
                        if let Leg::Chapter(it) = &leg
                            && it.since_ms > 0
                        {
                            it.since_ms
                        } else {
                            earlier
                        },
                    ));
                    begins_empty = matches!(&leg, Leg::Chapter(chapter) if chapter.before.bytes == 0);
                    tally(&leg, &typists, &mut waiting);
                } else {
                    is_read = true;
                }
            }
        })
    }

    /// The same as [`Past::place`] for a time of the clock, which may have shown it more than once.
    fn place_by_the_clock(&mut self, wall_ms: u64) -> Result<Option<u64>, Problem> {
        let places: Vec<_> =
            self.timeline.meanings(wall_ms).into_iter().map(|time| self.place(time)).collect::<Result<_, _>>()?;
        let why = "this peer cannot tell which text is meant, since its clock has been set back across that time";
        places.iter().all(|it| *it == places[0]).then_some(places[0]).ok_or_else(|| Code::NoSuchVersion.because(why))
    }

    /// The serial of the text that was shown just before this time. None if the history begins later.
    fn place(&mut self, time: u64) -> Result<Option<u64>, Problem> {
        let unplaced = |from: u64, until: u64| {
            let [from, until] =
                [from, until].map(|it| jiff::Timestamp::from_millisecond(on_the_clock(it) as i64).unwrap_or_default());
            Err(Code::NoSuchVersion.because(format!("this peer cannot tell what the text was from {from} to {until}")))
        };
        let now = self.newest.told_ms;
        // The least time and serial among the later moments, and whether the oldest of those is dated after another.
        let (mut least_ms, mut least_serial, mut is_out_of_order) = (now, u64::MAX, false);
        let mut later = None::<(u64, u64)>;
        for leg in self.legs() {
            let mut moments = Vec::new();
            match &leg {
                Leg::Gap { moment, .. } => (moments, later) = (vec![(*moment, moment.serial)], None),
                Leg::Chapter(chapter) => {
                    // A missing chapter that ended with the text that it began with leaves no gap but in the serials.
                    let missing =
                        later.replace((chapter.earlier, chapter.since_ms)).filter(|it| it.0 > chapter.latest());
                    if let Some((_, until)) = missing.filter(|it| chapter.told_ms < time && time <= it.1) {
                        return unplaced(chapter.told_ms, until);
                    }
                    let mut highest = chapter.earlier;
                    for &(moment, _) in &chapter.moments {
                        highest = highest.max(moment.serial);
                        moments.push((moment, highest));
                    }
                }
            }
            for (moment, highest) in moments.into_iter().rev() {
                if moment.earliest_ms() >= time {
                    is_out_of_order = moment.earliest_ms() > least_ms;
                    (least_ms, least_serial) = (least_ms.min(moment.earliest_ms()), least_serial.min(moment.serial));
                } else if moment.at_ms() >= time {
                    return unplaced(moment.earliest_ms(), moment.at_ms());
                } else {
                    let is_reordered = least_serial <= highest || highest != moment.serial && highest >= time;
                    let is_by_another_clock = time > now && highest > now + PAUSE_MS;
                    return in_order(!is_out_of_order && !is_reordered && !is_by_another_clock, Some(highest));
                }
            }
        }
        // The clock may have shown this time in a lost era too, before the text was there.
        let may_be_later = |since| self.timeline.lacks_the_era_of(since) && on_the_clock(time) <= on_the_clock(since);
        let start = later.filter(|&(_, since)| since < time && !may_be_later(since)).map(|(serial, _)| serial);
        in_order(start.is_none_or(|serial| !is_out_of_order && serial < least_serial), start)
    }

    /// From the `old` text to the `new`. Fails if this peer lacks either, or cannot tell what the text was at that time.
    pub fn compare(&mut self, old: Point, new: Point) -> Result<Difference, Problem> {
        if self.is_being_erased && !matches!(old, Point::At(_) | Point::Before(0)) {
            return Err(Code::NoSuchVersion.because("the history of the document is being erased"));
        }
        let old = match old {
            Point::Before(0) => Point::AsOf(VersionId(0)),
            Point::Before(wall_ms) => Point::AsOf(VersionId(self.place_by_the_clock(wall_ms)?.unwrap_or(0))),
            _ => old,
        };
        self.weave(old, new).ok_or_else(no_such_version)
    }

    fn weave(&mut self, old: Point, new: Point) -> Option<Difference> {
        let (mut weave, typists) = (Weave::new(&self.text, [old, new]), self.typists.clone());
        let (mut found, mut reaches, mut first) = (Vec::new(), false, u64::MAX);
        let mut note = |serial| found.extend([old, new].into_iter().filter(|it| *it == Point::At(VersionId(serial))));
        for leg in self.legs() {
            let earlier = leg.earlier();
            match leg {
                Leg::Gap { moment, text, .. } => weave.go_back_to(&text, Deed::of(moment, None))?,
                Leg::Chapter(chapter) => {
                    for (moment, steps) in chapter.moments.iter().rev() {
                        for (step, typist) in steps.iter().flat_map(|step| typists.parts(step)).rev() {
                            weave.undo(&step, Deed { typist, ..Deed::of(*moment, step.writer.author()) })?;
                        }
                        first = first.min(moment.serial);
                        if !steps.is_empty() {
                            note(moment.serial);
                        }
                    }
                }
            }
            note(earlier);
            reaches = [old, new].iter().all(|point| point.has_all_up_to(earlier));
            if reaches {
                break;
            }
        }
        if !reaches {
            note(first.saturating_sub(1));
        }
        let is_known = |point: &Point| !matches!(point, Point::At(_)) || found.contains(point);
        [old, new].iter().all(is_known).then(|| Difference::of(weave.into_parts(), reaches))
    }
}

/// For an id that this peer has not given out, or has forgotten.
pub fn no_such_version() -> Problem {
    Code::NoSuchVersion.because("this peer has no such version of the document; each peer has ids of its own")
}

fn in_order(is_so: bool, serial: Option<u64>) -> Result<Option<u64>, Problem> {
    let why = "this peer cannot tell what the text was then, since its times are out of order";
    is_so.then_some(serial).ok_or_else(|| Code::NoSuchVersion.because(why))
}

fn tally(leg: &Leg, typists: &Typists, moments: &mut BTreeMap<u64, Draft>) {
    match leg {
        Leg::Gap { moment, .. } => moments.entry(moment.serial).or_insert(Draft::of(*moment)).add(None, None, 0, 0),
        Leg::Chapter(chapter) => {
            for (moment, steps) in chapter.moments.iter().filter(|(_, steps)| !steps.is_empty()) {
                let draft = moments.entry(moment.serial).or_insert(Draft::of(*moment));
                for (it, typist) in steps.iter().flat_map(|step| typists.parts(step)) {
                    draft.add(it.writer.author(), typist, it.inserted.chars().count(), it.deleted.chars().count());
                }
            }
        }
    }
}
