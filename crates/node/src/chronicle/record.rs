//! What is written about a document. These bytes are stored, so a new variant goes last, and no field changes.
//!
//! Every time is one of the [timeline](super::timeline).

use super::format_9;
use super::stamp_rows::StampRow;
use compact_str::CompactString;
use driftline_protocol::change::Index;
use driftline_protocol::chronicle::Checksum;
use driftline_protocol::identity::PeerId;
use driftline_text::{Id, Span};
use serde::{Deserialize, Serialize};

/// History is written and read in pieces of about this size, so that its memory does not follow its length.
pub const PIECE_BYTES: usize = 1 << 20;

/// Stands for a document's identity.
pub type DocKey = u64;

pub fn key_of(identity: &str) -> DocKey {
    u64::from_le_bytes(*blake3::hash(identity.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
}

/// When something reached this peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// Rises from one to the next within a document, and names a version. It is the time, or just above the one before.
    pub serial: u64,
    /// How far that is ahead of its earliest time.
    pub lead_ms: u64,
    /// From there to its latest.
    pub span_ms: u64,
    pub begins_version: bool,
}

impl Moment {
    pub fn after(serial: u64, at_ms: u64) -> Moment {
        let serial = at_ms.max(serial + 1);
        Moment { serial, lead_ms: serial - at_ms, span_ms: 0, begins_version: false }
    }

    pub fn at_serial(serial: u64) -> Moment {
        Moment { serial, ..Moment::default() }
    }

    pub fn beginning_a_version(self, begins_version: bool) -> Moment {
        Moment { begins_version, ..self }
    }

    /// The same times, under a serial above this one.
    pub fn following(self, serial: u64) -> Moment {
        let serial = self.serial.max(serial + 1);
        Moment { serial, lead_ms: serial - self.earliest_ms(), ..self }
    }

    pub fn spanning(self, earliest_ms: u64, latest_ms: u64) -> Moment {
        let serial = self.serial.max(latest_ms).max(earliest_ms);
        Moment { serial, lead_ms: serial - earliest_ms, span_ms: latest_ms.saturating_sub(earliest_ms), ..self }
    }

    pub fn earliest_ms(self) -> u64 {
        self.serial.saturating_sub(self.lead_ms)
    }

    /// The latest that it can have been.
    pub fn at_ms(self) -> u64 {
        self.earliest_ms() + self.span_ms
    }
}

/// The moment of changes that are in no chapter yet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    /// The first of them. None for a time in which the text is not known.
    pub change: Option<Id>,
    /// None in format 9, where it stood for all the keys that followed.
    pub count: Option<u32>,
    pub moment: Moment,
}

/// A splice that can be undone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub writer: Writer,
    pub position: usize,
    pub deleted: CompactString,
    pub inserted: CompactString,
}

/// Who made a [`Step`]. The first two have the bytes of the `Option<PeerId>` that format 11 stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Writer {
    Unknown,
    Peer(PeerId),
    /// Those of the changes that it is part of.
    Ids(Span),
}

impl Writer {
    pub fn author(self) -> Option<PeerId> {
        match self {
            Writer::Unknown => None,
            Writer::Peer(peer) => Some(peer),
            Writer::Ids(ids) => Some(PeerId::author_of(ids.start.stream)),
        }
    }

    /// Of one step that is made of two. None if it would take in ids that are of neither.
    pub fn and(self, next: Writer) -> Option<Writer> {
        match (self, next) {
            (Writer::Ids(ids), Writer::Ids(next)) if (ids.start..=ids.end()).contains(&next.start) => {
                Some(Writer::Ids(Span { len: ids.len.max(next.end().counter - ids.start.counter), ..ids }))
            }
            _ => (self == next).then_some(self),
        }
    }
}

/// The steps from one text that was shown to a later one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chapter {
    /// No earlier chapter has a later serial.
    pub earlier: u64,
    pub before: Checksum,
    pub after: Checksum,
    /// The text that it begins with is known to have been shown after this time.
    pub since_ms: u64,
    /// The one that it leads to was still shown at this time.
    pub told_ms: u64,
    /// The orders that this history has obeyed. Every chapter has them, so no damage can have one obeyed twice.
    pub erasures: Vec<u64>,
    pub moments: Vec<(Moment, Vec<Step>)>,
    /// The text that it led to, now and then. A long one is stored after it, as [`Record::Text`].
    pub text: Option<String>,
}

impl Chapter {
    /// The highest serial in it or before it.
    pub fn latest(&self) -> u64 {
        self.moments.iter().map(|(moment, _)| moment.serial).fold(self.earlier, u64::max)
    }

    /// About what it takes on disk, without the full text.
    pub fn bytes(&self) -> u64 {
        let steps = self.moments.iter().flat_map(|(_, steps)| steps);
        steps.map(|step| (8 + step.deleted.len() + step.inserted.len()) as u64).sum()
    }
}

/// What stays in memory about one document. [`progress`](super::progress) has its methods.
/// The fields that are skipped have [records of their own](Progress::records).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub stamps: Vec<Stamp>,
    /// The highest serial that has been given out.
    pub last_serial: u64,
    /// The latest moment of any chapter.
    pub recorded: Moment,
    /// Of the last chapter, as are the next three.
    pub told_ms: u64,
    pub end: Option<Checksum>,
    pub told: Told,
    pub erasures: Vec<u64>,
    /// The document is older than its history.
    pub has_begun: bool,
    /// The size of the chapters since the last full text. None if there has been none.
    pub bytes_since_text: Option<u64>,
    /// Earlier stamps are only in the files.
    pub has_spilled: bool,
    /// The serial of its user's last look.
    pub seen: Option<u64>,
    /// The starts that have found further changes or another base, since the last chapter.
    pub found: Vec<Found>,
    /// From when on it was in the trash, or not.
    pub filings: Vec<(Moment, bool)>,
    /// A base up to this level is no sign of a gap, since builds before format 11 did not tell of every compaction.
    #[serde(skip)]
    pub excused: Index,
    /// Oldest first.
    #[serde(skip)]
    pub withheld: Vec<Withheld>,
    /// What [`Record::Aged`] has said of those, oldest first.
    #[serde(skip)]
    pub ages: Vec<(u64, u64)>,
}

/// Chapters that an erasure has hidden, and that stay for a while in case a thief has ordered it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Withheld {
    pub at_ms: u64,
    pub authors: Vec<PeerId>,
    /// Their [`Chapter::erasures`].
    pub erasures: Vec<u64>,
}

/// What a start has found. Whatever notes were lost before it, the doubt ends there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Found {
    pub at_ms: u64,
    /// Its changes without a stamp came no earlier, unless damage has taken their stamps.
    pub since_ms: u64,
    /// Later stamps have higher ones.
    pub serial: u64,
    pub told: Told,
}

/// How far a chapter has got in the peer's copy.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Told {
    pub level: Index,
    pub tips: Vec<Id>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    OldProgress(Box<format_9::Progress>),
    OldStamp(format_9::Stamp),
    /// With the serials of the stamps that it has used up.
    OldChapter(format_9::Chapter, Vec<u64>),
    /// The old chapters beyond this checkpoint were told again.
    Undone(Index),
    /// All before this is to be forgotten. Only format 9 named the order here, and the base's checkpoint.
    Erased(u64, Index),
    Seen(u64),
    /// Stands for all that has been moved to the shelves.
    Progress(Box<Progress>),
    Stamp(Stamp),
    Chapter(Chapter, Told),
    /// A start has found the document at this time, and no history of it.
    Begun(u64, Told),
    /// These stamps have left the memory.
    Spilled(Vec<Stamp>),
    Filed(Moment, bool),
    Found(Found),
    /// The copy can rise from the first level to the second, by changes that chapters have.
    Compacted(Index, Index),
    /// See [`Progress::excused`].
    MayBeCompacted(Index),
    Withheld(Withheld),
    /// What was withheld up to this time is to be forgotten. It stands for `Erased` and then these records, which stay.
    Expired(u64, Vec<Record>),
    /// No crash parts these.
    Together(Vec<Record>),
    /// Only the intake's file has these. Each is read as its stamps, `Together`.
    Stamps(StampRow),
    /// A chapter that is not the last of its telling. The document's progress moves on only with that one, so a crash between
    /// them has all told again.
    Opening(Chapter),
    /// The next slice of the text to which the last chapter led, with the [`Chapter::erasures`] of that.
    Text(Vec<u64>, String),
    /// What was withheld up to this time was so before the fleet had this age, in seconds.
    Aged(u64, u64),
    /// The document has had versions from this time on that no chapter has, and its first chapter follows.
    Missed(u64),
}

impl Record {
    /// Itself, unless it only holds others together.
    pub fn parts(&self) -> &[Record] {
        if let Record::Together(all) = self { all } else { std::slice::from_ref(self) }
    }

    /// What it takes when encoded.
    pub fn bytes(&self) -> usize {
        postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default()).expect("it has no maps")
    }

    /// Some at which the peer has run.
    pub fn times(&self) -> Vec<u64> {
        match self {
            Record::Stamp(Stamp { moment, .. }) | Record::Filed(moment, _) => vec![moment.at_ms()],
            Record::Chapter(it, _) | Record::Opening(it) => {
                it.moments.iter().map(|it| it.0.at_ms()).chain([it.since_ms, it.told_ms]).collect()
            }
            Record::Progress(it) => {
                let moments = it.stamps.iter().map(|it| it.moment).chain(it.filings.iter().map(|it| it.0));
                moments.chain([it.recorded]).map(Moment::at_ms).chain([it.told_ms]).collect()
            }
            Record::Begun(at_ms, _) | Record::Found(Found { at_ms, .. }) => vec![*at_ms],
            _ => Vec::new(),
        }
    }
}

/// These records back to an erasure, unless the chapters beyond that are among the `admitted`.
pub fn back_to_an_erasure(
    newest_first: impl Iterator<Item = Record>,
    admitted: &[Withheld],
) -> impl Iterator<Item = Record> {
    // The chapters on the two sides of an erasure name different orders. That shows it even if damage has taken its record.
    let mut orders = None;
    newest_first.take_while(move |record| match record {
        Record::Chapter(Chapter { erasures, .. }, _)
        | Record::Opening(Chapter { erasures, .. })
        | Record::Text(erasures, _) => {
            orders.get_or_insert_with(|| erasures.clone()) == erasures
                || admitted.iter().any(|it| it.erasures == *erasures)
        }
        Record::Erased(..) => false,
        _ => true,
    })
}

/// The chapters among those.
pub fn chapters(newest_first: impl Iterator<Item = Record>, admitted: &[Withheld]) -> impl Iterator<Item = Chapter> {
    let kept = format_9::without_undone(back_to_an_erasure(newest_first, admitted));
    let (mut later, mut start, mut slices) = (u64::MAX, None, Vec::new());
    kept.filter_map(move |record| match record {
        Record::Text(_, slice) => {
            slices.push(slice);
            None
        }
        Record::Chapter(mut it, _) | Record::Opening(mut it) => {
            let slices = std::mem::take(&mut slices);
            // It could not be read when the later ones were written, so those tell its changes again.
            if it.latest() > later || start == Some((it.since_ms, it.before)) && it.after != it.before {
                return None;
            }
            if it.text.is_none() && !slices.is_empty() {
                it.text =
                    Some(String::from_iter(slices.into_iter().rev())).filter(|text| Checksum::of(text) == it.after);
            }
            (later, start) = (it.earlier, Some((it.since_ms, it.before)));
            Some(it)
        }
        Record::OldChapter(chapter, _) => Some(chapter.into()),
        _ => None,
    })
}
