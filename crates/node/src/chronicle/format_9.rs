//! The records of folder format 9, which are converted as they are read. Its chapters followed the base, and not what was
//! shown. So they can be out of order, and a crash could undo one.

use super::record::{self, Record, Step};
use driftline_protocol::change::Index;
use driftline_protocol::chronicle::Checksum;
use driftline_text::Id;
use serde::{Deserialize, Serialize};

/// Its serial, how far that is ahead of its time, and whether it begins a version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Moment(u64, u64, bool);

impl From<Moment> for record::Moment {
    fn from(Moment(serial, lead_ms, begins_version): Moment) -> Self {
        record::Moment { serial, lead_ms, span_ms: 0, begins_version }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp(Id, Moment);

impl From<Stamp> for record::Stamp {
    fn from(Stamp(change, moment): Stamp) -> Self {
        record::Stamp { change: Some(change), count: None, moment: moment.into() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chapter {
    earlier: u64,
    before: Checksum,
    after: Checksum,
    /// The checkpoint of the base that it led to.
    pub to: Index,
    moments: Vec<(Moment, Vec<Step>)>,
    text: Option<String>,
}

impl From<Chapter> for record::Chapter {
    fn from(Chapter { earlier, before, after, moments, text, .. }: Chapter) -> Self {
        let moments = moments.into_iter().map(|(moment, steps)| (moment.into(), steps)).collect();
        let it = record::Chapter { earlier, before, after, since_ms: earlier, moments, text, ..Default::default() };
        record::Chapter { told_ms: it.latest(), ..it }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    stamps: Vec<Stamp>,
    last_serial: u64,
    recorded: Moment,
    end: Option<(Checksum, Index)>,
    bytes_since_text: u64,
    unanchored_since: Option<u64>,
    seen: Option<u64>,
    erased: Option<(u64, Index)>,
}

impl From<&Progress> for record::Progress {
    fn from(old: &Progress) -> Self {
        let (recorded, (end, level)) = (record::Moment::from(old.recorded), old.end.unzip());
        record::Progress {
            stamps: old.stamps.iter().map(|&it| it.into()).collect(),
            last_serial: old.last_serial,
            recorded,
            told_ms: recorded.at_ms(),
            end,
            told: record::Told { level: level.unwrap_or_default(), tips: Vec::new() },
            seen: old.seen,
            erasures: old.erased.iter().map(|(order, _)| *order).collect(),
            ..Default::default()
        }
    }
}

/// Drops the chapters that a later record has undone, from records that come newest first.
pub fn without_undone(newest_first: impl Iterator<Item = Record>) -> impl Iterator<Item = Record> {
    let mut base = None::<Index>;
    newest_first.filter(move |record| {
        match record {
            Record::Undone(to) => base = Some(base.map_or(*to, |base| base.min(*to))),
            Record::OldChapter(chapter, _) => base = base.filter(|&base| chapter.to > base),
            _ => {}
        }
        base.is_none() || !matches!(record, Record::OldChapter(..))
    })
}
