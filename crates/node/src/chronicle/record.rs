//! What is written about a document. These bytes are stored, so a new variant goes last, and no field changes.

use compact_str::CompactString;
use driftline_protocol::change::Index;
use driftline_protocol::chronicle::Checksum;
use driftline_protocol::identity::PeerId;
use driftline_text::Id;
use serde::{Deserialize, Serialize};

/// Stands for a document's identity.
pub type DocKey = u64;

pub fn key_of(identity: &str) -> DocKey {
    u64::from_le_bytes(*blake3::hash(identity.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
}

/// When something reached this peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    /// Rises from one to the next within a document, and names a version. It is the time, unless the clock has been set back.
    pub serial: u64,
    /// How far that is ahead of the time.
    lead_ms: u64,
    pub begins_version: bool,
}

impl Moment {
    pub fn after(serial: u64, at_ms: u64) -> Moment {
        let serial = at_ms.max(serial + 1);
        Moment { serial, lead_ms: serial - at_ms, begins_version: false }
    }

    pub fn at_serial(serial: u64) -> Moment {
        Moment { serial, ..Moment::default() }
    }

    pub fn beginning_a_version(self, begins_version: bool) -> Moment {
        Moment { begins_version, ..self }
    }

    /// In milliseconds since 1970.
    pub fn at_ms(self) -> u64 {
        self.serial.saturating_sub(self.lead_ms)
    }
}

/// The moment of a change that is still in its journal, and of those that follow it until the next stamp.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    pub change: Id,
    pub moment: Moment,
}

/// A splice that can be undone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub author: Option<PeerId>,
    pub position: usize,
    pub deleted: CompactString,
    pub inserted: CompactString,
}

/// The steps from one base to the next.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chapter {
    /// No earlier chapter has a later serial. Its own may be earlier: a ship's edits leave its journal after the shore's.
    pub earlier: u64,
    pub before: Checksum,
    pub after: Checksum,
    /// The checkpoint of the base that it led to.
    pub to: Index,
    pub moments: Vec<(Moment, Vec<Step>)>,
    /// The text that it led to, now and then.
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
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub stamps: Vec<Stamp>,
    /// The highest serial that has been given out.
    pub last_serial: u64,
    /// The latest moment of any chapter.
    pub recorded: Moment,
    /// The text and the checkpoint that the last chapter led to.
    pub end: Option<(Checksum, Index)>,
    /// The size of the chapters since the last full text.
    pub bytes_since_text: u64,
    /// If the chapters can be read only from the present text, the serial at which they began.
    pub unanchored_since: Option<u64>,
    /// The serial of its user's last look.
    pub seen: Option<u64>,
    /// The last order to forget it, and the checkpoint of its base then.
    pub erased: Option<(u64, Index)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// Stands for all that has been moved to the shelves.
    Progress(Box<Progress>),
    Stamp(Stamp),
    /// With the serials of the stamps that it has used up.
    Chapter(Chapter, Vec<u64>),
    /// A crash has taken the base back to this checkpoint, so the chapters beyond it will be told again.
    Undone(Index),
    /// All before this is to be forgotten, by this order, with the base at this checkpoint.
    Erased(u64, Index),
    Seen(u64),
}

/// Drops the chapters that a later record has undone, from records that come newest first.
pub fn without_undone(newest_first: impl Iterator<Item = Record>) -> impl Iterator<Item = Record> {
    let mut base = None::<Index>;
    newest_first.filter(move |record| {
        match record {
            Record::Undone(to) => base = Some(base.map_or(*to, |base| base.min(*to))),
            Record::Chapter(chapter, _) => base = base.filter(|&base| chapter.to > base),
            _ => {}
        }
        base.is_none() || !matches!(record, Record::Chapter(..))
    })
}
