//! Who has acknowledged which checkpoint.
//!
//! Every peer is sent this table with every checkpoint, so it is kept the way it travels. Most members share one or two
//! values, and a site falls behind together, so 600 rows are a few distinct marks and a few dozen runs.

use super::position::Age;
use crate::change::Index;
use crate::identity::PeerId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Mark {
    pub acknowledged: Index,
    /// When the first checkpoint with news for this row was recorded, or a little later. None while there is none.
    pub behind_since: Option<Age>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Packed", into = "Packed")]
pub(super) struct Table {
    /// When it was recorded.
    pub age: Age,
    /// The newest checkpoint with a greater cut or a new epoch, and when that was recorded.
    pub news: Index,
    news_age: Age,
    /// Distinct, and newest first.
    marks: Vec<Mark>,
    /// The peer number at which each run ends, and its mark.
    runs: Vec<(u32, u32)>,
}

/// The mark of a peer that was admitted after the table was recorded.
const UNLISTED: Mark = Mark { acknowledged: Index(0), behind_since: Some(Age { seconds: 0 }) };

impl Table {
    pub fn mark(&self, peer: PeerId) -> Mark {
        let run = self.runs.get(self.runs.partition_point(|&(end, _)| end <= u32::from(peer.0)));
        run.map_or(UNLISTED, |&(_, mark)| self.marks[mark as usize])
    }

    /// Each peer's mark, by number, without end.
    pub fn marks(&self) -> impl Iterator<Item = Mark> + '_ {
        let listed =
            self.lengths().flat_map(|(len, mark)| std::iter::repeat_n(self.marks[mark as usize], len as usize));
        listed.chain(std::iter::repeat(UNLISTED))
    }

    /// The table that follows this one. `news` is the new checkpoint, if it has any.
    pub fn next(&self, rows: &[Index], news: Option<Index>, age: Age) -> Table {
        let (news, news_age) = news.map_or((self.news, self.news_age), |news| (news, age));
        let same = rows.chunk_by(|a, b| a == b);
        let mut values: Vec<Index> = same.clone().map(|run| run[0]).collect();
        values.sort_unstable_by(|a, b| b.cmp(a));
        values.dedup();
        let mark = |&acknowledged: &Index| {
            let behind_since = (acknowledged < news).then(|| self.behind_since(acknowledged).unwrap_or(news_age));
            Mark { acknowledged, behind_since }
        };
        let runs = same.scan(0, |end, run| {
            *end += run.len() as u32;
            Some((*end, values.partition_point(|&value| value > run[0]) as u32))
        });
        Table { age, news, news_age, marks: values.iter().map(mark).collect(), runs: runs.collect() }
    }

    /// A row that nobody had takes its time from the next newer one, which errs on the side of patience.
    fn behind_since(&self, row: Index) -> Option<Age> {
        let newer = self.marks.iter().rev().find(|mark| mark.acknowledged >= row);
        newer.and_then(|mark| mark.behind_since).or((row < self.news).then_some(self.news_age))
    }

    fn lengths(&self) -> impl Iterator<Item = (u32, u32)> + '_ {
        self.runs.iter().scan(0, |start, &(end, mark)| Some((end - std::mem::replace(start, end), mark)))
    }
}

/// Small numbers, which take a byte or two each.
#[derive(Serialize, Deserialize)]
struct Packed {
    age: Age,
    news: Index,
    news_ago: u32,
    /// How far each mark lies below the one before it, and how long it has been behind. The first counts from zero.
    marks: Vec<(u64, u32)>,
    /// A run's length times the number of marks, plus its mark.
    runs: Vec<u64>,
}

impl From<Table> for Packed {
    fn from(table: Table) -> Packed {
        let ago = |age: Age| table.age.seconds.saturating_sub(age.seconds);
        let marks = table.marks.iter().scan(0, |above, mark| {
            let step = std::mem::replace(above, mark.acknowledged.0).abs_diff(mark.acknowledged.0);
            Some((step, mark.behind_since.map_or(0, ago)))
        });
        let runs = table.lengths().map(|(len, mark)| u64::from(len) * table.marks.len() as u64 + u64::from(mark));
        let (marks, runs) = (marks.collect(), runs.collect());
        Packed { age: table.age, news: table.news, news_ago: ago(table.news_age), marks, runs }
    }
}

impl TryFrom<Packed> for Table {
    type Error = &'static str;

    fn try_from(packed: Packed) -> Result<Table, &'static str> {
        let Packed { age, news, .. } = packed;
        let before = |ago| Age { seconds: age.seconds.saturating_sub(ago) };
        let mut table = Table { age, news, news_age: before(packed.news_ago), ..Table::default() };
        for (step, ago) in packed.marks {
            let row = table.marks.last().map_or(Some(step), |above| above.acknowledged.0.checked_sub(step));
            let acknowledged = Index(row.ok_or("a row below zero")?);
            table.marks.push(Mark { acknowledged, behind_since: (acknowledged < news).then(|| before(ago)) });
        }
        let (marks, mut end) = (table.marks.len() as u64, 0u64);
        for run in packed.runs {
            end = end.saturating_add(run.checked_div(marks).ok_or("a run without a mark")?);
            table.runs.push((u32::try_from(end).map_err(|_| "too many rows")?, (run % marks) as u32));
        }
        Ok(table)
    }
}
