//! Who has acknowledged which checkpoint.
//!
//! Every peer is sent this table with every checkpoint, so it is kept the way it travels. Most members share one or two
//! values, and a site falls behind together, so 600 rows are a few distinct values and a few dozen runs.

mod news;

pub(crate) use news::{TableCoder, TableNews};

use super::position::Age;
use crate::change::Index;
use crate::identity::PeerId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct AckState {
    pub acknowledged: Index,
    /// When the first checkpoint with news for this row was recorded, or a little later. None while there is none.
    pub behind_since: Option<Age>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "PackedTable", into = "PackedTable")]
pub(super) struct AckTable {
    /// When it was recorded.
    pub age: Age,
    /// The newest checkpoint with a greater cut or a new epoch, and when that was recorded.
    pub news: Index,
    news_age: Age,
    /// Distinct, and newest first.
    acks: Vec<AckState>,
    /// The peer number at which each run ends, and its ack.
    runs: Vec<(u32, u32)>,
}

/// The ack of a peer that was admitted after the table was recorded.
const UNLISTED: AckState = AckState { acknowledged: Index(0), behind_since: Some(Age { seconds: 0 }) };

impl AckTable {
    pub fn ack(&self, peer: PeerId) -> AckState {
        let run = self.runs.get(self.runs.partition_point(|&(end, _)| end <= u32::from(peer.0)));
        run.map_or(UNLISTED, |&(_, ack)| self.acks[ack as usize])
    }

    /// Each peer's ack, by number, without end.
    pub fn acks(&self) -> impl Iterator<Item = AckState> + '_ {
        let listed = self.lengths().flat_map(|(len, ack)| std::iter::repeat_n(self.acks[ack as usize], len as usize));
        listed.chain(std::iter::repeat(UNLISTED))
    }

    /// Whether no peer from that number on has acknowledged anything.
    pub fn is_blank_from(&self, number: usize) -> bool {
        self.runs.iter().all(|&(end, ack)| end as usize <= number || self.acks[ack as usize].acknowledged == Index(0))
    }

    /// The newest checkpoint that it names.
    pub fn latest(&self) -> Index {
        self.acks.first().map_or(self.news, |ack| ack.acknowledged.max(self.news))
    }

    /// The table that follows this one. `news` is the new checkpoint, if it has any.
    pub fn next(&self, rows: &[Index], news: Option<Index>, age: Age) -> AckTable {
        let (news, news_age) = news.map_or((self.news, self.news_age), |news| (news, age));
        AckTable { age, news, news_age, ..AckTable::default() }.with_rows(rows, |acknowledged| {
            let behind_since = (acknowledged < news).then(|| self.behind_since(acknowledged).unwrap_or(news_age));
            AckState { acknowledged, behind_since }
        })
    }

    /// One with the same dates.
    fn with_rows(&self, rows: &[Index], ack: impl Fn(Index) -> AckState) -> AckTable {
        let same = rows.chunk_by(|a, b| a == b);
        let mut values: Vec<Index> = same.clone().map(|run| run[0]).collect();
        values.sort_unstable_by(|a, b| b.cmp(a));
        values.dedup();
        let runs = same.scan(0, |end, run| {
            *end += run.len() as u32;
            Some((*end, values.partition_point(|&value| value > run[0]) as u32))
        });
        AckTable { acks: values.iter().copied().map(ack).collect(), runs: runs.collect(), ..*self }
    }

    /// A row that nobody had takes its time from the next newer one, which errs on the side of patience.
    fn behind_since(&self, row: Index) -> Option<Age> {
        let newer = self.acks.iter().rev().find(|ack| ack.acknowledged >= row);
        newer.and_then(|ack| ack.behind_since).or((row < self.news).then_some(self.news_age))
    }

    fn lengths(&self) -> impl Iterator<Item = (u32, u32)> + '_ {
        self.runs.iter().scan(0, |start, &(end, ack)| Some((end - std::mem::replace(start, end), ack)))
    }
}

/// Small numbers, which take a byte or two each.
#[derive(Serialize, Deserialize)]
struct PackedTable {
    age: Age,
    news: Index,
    news_ago: u32,
    /// How far each ack lies below the one before it, and how long it has been behind. The first counts from zero.
    acks: Vec<(u64, u32)>,
    /// A run's length times the number of acks, plus its ack.
    runs: Vec<u64>,
}

impl From<AckTable> for PackedTable {
    fn from(table: AckTable) -> PackedTable {
        let ago = |age: Age| table.age.seconds.saturating_sub(age.seconds);
        let acks = table.acks.iter().scan(0, |above, ack| {
            let step = std::mem::replace(above, ack.acknowledged.0).abs_diff(ack.acknowledged.0);
            Some((step, ack.behind_since.map_or(0, ago)))
        });
        let runs = table.lengths().map(|(len, ack)| u64::from(len) * table.acks.len() as u64 + u64::from(ack));
        let (acks, runs) = (acks.collect(), runs.collect());
        PackedTable { age: table.age, news: table.news, news_ago: ago(table.news_age), acks, runs }
    }
}

impl TryFrom<PackedTable> for AckTable {
    type Error = &'static str;

    fn try_from(packed: PackedTable) -> Result<AckTable, &'static str> {
        let PackedTable { age, news, .. } = packed;
        let before = |ago| Age { seconds: age.seconds.saturating_sub(ago) };
        let mut table = AckTable { age, news, news_age: before(packed.news_ago), ..AckTable::default() };
        for (step, ago) in packed.acks {
            let row = table.acks.last().map_or(Some(step), |above| above.acknowledged.0.checked_sub(step));
            let acknowledged = Index(row.ok_or("a row below zero")?);
            table.acks.push(AckState { acknowledged, behind_since: (acknowledged < news).then(|| before(ago)) });
        }
        let (acks, mut end) = (table.acks.len() as u64, 0u64);
        for run in packed.runs {
            end = end.saturating_add(run.checked_div(acks).ok_or("a run without an ack")?);
            table.runs.push((u32::try_from(end).map_err(|_| "too many rows")?, (run % acks) as u32));
        }
        Ok(table)
    }
}
