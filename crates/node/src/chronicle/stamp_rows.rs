//! A document's stamps as one record, each as its difference from those before it. A stamp takes 43 bytes in a frame of its
//! own, and about 11 in a row. These bytes are stored, so no field changes.

use super::record::{Moment, Stamp};
use driftline_text::Id;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StampRow(Vec<Entry>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Entry {
    change: Change,
    count: Option<u32>,
    /// Its serial is the step from the one before.
    moment: Moment,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Change {
    Unknown,
    /// The first of its stream in this row.
    First(Id),
    /// Which of those streams, and the step from its last counter.
    Later(usize, u64),
}

impl StampRow {
    pub fn of(stamps: &[Stamp]) -> StampRow {
        let (mut lasts, mut serial) = (Vec::<Id>::new(), 0);
        let entry = |&Stamp { change, count, moment }: &Stamp| {
            let change = match change.map(|id| (id, lasts.iter().position(|last| last.stream == id.stream))) {
                None => Change::Unknown,
                Some((id, None)) => {
                    lasts.push(id);
                    Change::First(id)
                }
                Some((id, Some(at))) => {
                    Change::Later(at, id.counter.wrapping_sub(std::mem::replace(&mut lasts[at], id).counter))
                }
            };
            let serial = moment.serial.wrapping_sub(std::mem::replace(&mut serial, moment.serial));
            Entry { change, count, moment: Moment { serial, ..moment } }
        };
        StampRow(stamps.iter().map(entry).collect())
    }

    /// None if it names a stream that it does not have.
    pub fn stamps(self) -> Option<Vec<Stamp>> {
        let (mut lasts, mut serial) = (Vec::<Id>::new(), 0u64);
        let stamp = |Entry { change, count, moment }| {
            let change = match change {
                Change::Unknown => None,
                Change::First(id) => {
                    lasts.push(id);
                    Some(id)
                }
                Change::Later(at, step) => {
                    let last = lasts.get_mut(at)?;
                    last.counter = last.counter.wrapping_add(step);
                    Some(*last)
                }
            };
            serial = serial.wrapping_add(moment.serial);
            Some(Stamp { change, count, moment: Moment { serial, ..moment } })
        };
        self.0.into_iter().map(stamp).collect()
    }
}
