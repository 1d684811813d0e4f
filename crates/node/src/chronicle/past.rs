//! One document's history, as it was at one moment: its versions, and the difference between any two.

use super::backwards::{Leg, legs};
use super::difference::Difference;
use super::record::{Chapter, Moment, Record};
use super::shelves::Shelf;
use super::weave::{Deed, Point, Weave};
use driftline_protocol::api::Revision;
use driftline_protocol::chronicle::LARGE_DELETE;
use driftline_protocol::identity::PeerId;
use std::collections::BTreeMap;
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
    /// In the order of their first changes. None is somebody unknown. The text with which the history begins has none at all.
    pub authors: Vec<Option<PeerId>>,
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
        let version = Version { id, at_ms, authors: Vec::new(), added: 0, deleted: 0 };
        Draft { version, first: moment, first_authors: Vec::new() }
    }

    fn add(&mut self, author: Option<PeerId>, added: usize, deleted: usize) {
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
            return Some(std::mem::replace(self, before).version);
        }
        self.version.authors.retain(|author| !before.first_authors.contains(author));
        self.version.authors.splice(..0, before.version.authors.drain(..));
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
    pub(super) newest: Chapter,
    /// Those in the intake, oldest first.
    pub(super) records: Vec<Record>,
    pub(super) shelf: Option<Shelf>,
}

impl Past {
    fn legs(&mut self) -> impl Iterator<Item = Leg> {
        let shelved = self.shelf.iter_mut().flat_map(Shelf::records);
        legs(self.newest.clone(), self.records.iter().rev().cloned().chain(shelved))
    }

    /// Newest first. It reads only as far back as it is asked.
    pub fn versions(&mut self) -> impl Iterator<Item = Version> {
        // Moments wait here until no leg can have a later one.
        let (mut legs, mut waiting, mut earlier) = (self.legs().fuse(), BTreeMap::<u64, Draft>::new(), u64::MAX);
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
                        return origin.take().map(|serial| Draft::of(Moment::at_serial(serial)).version);
                    };
                    origin = origin.filter(|_| !begins_empty).map(|serial: u64| serial.min(first.serial - 1));
                    return Some(version);
                } else if let Some(leg) = legs.next() {
                    (earlier, origin) = (leg.earlier(), Some(leg.earlier()));
                    begins_empty = matches!(&leg, Leg::Chapter(chapter) if chapter.before.bytes == 0);
                    tally(&leg, &mut waiting);
                } else {
                    is_read = true;
                }
            }
        })
    }

    /// From the `old` text to the `new`. None if either is a version that this peer does not have.
    pub fn compare(&mut self, old: Point, new: Point) -> Option<Difference> {
        let mut weave = Weave::new(&self.text, [old, new]);
        let (mut found, mut reaches, mut first) = (Vec::new(), false, u64::MAX);
        let mut note = |serial| found.extend([old, new].into_iter().filter(|it| *it == Point::At(VersionId(serial))));
        for leg in self.legs() {
            let earlier = leg.earlier();
            match leg {
                Leg::Gap { moment, text, .. } => weave.go_back_to(&text, Deed::of(moment, None))?,
                Leg::Chapter(chapter) => {
                    for (moment, steps) in chapter.moments.iter().rev() {
                        steps.iter().rev().try_for_each(|step| weave.undo(step, Deed::of(*moment, step.author)))?;
                        first = first.min(moment.serial);
                        note(moment.serial);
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

fn tally(leg: &Leg, moments: &mut BTreeMap<u64, Draft>) {
    match leg {
        Leg::Gap { moment, .. } => moments.entry(moment.serial).or_insert(Draft::of(*moment)).add(None, 0, 0),
        Leg::Chapter(chapter) => {
            for (moment, steps) in &chapter.moments {
                let draft = moments.entry(moment.serial).or_insert(Draft::of(*moment));
                steps
                    .iter()
                    .for_each(|it| draft.add(it.author, it.inserted.chars().count(), it.deleted.chars().count()));
            }
        }
    }
}
