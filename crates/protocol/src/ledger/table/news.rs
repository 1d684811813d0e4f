//! The table on a link, as its difference from the last one there.
//!
//! Each laptop that is shut has a row of its own, which stays as it is, while the members in contact all move on together.
//! So a difference says where each old value has gone, if it has moved, and then names the members that went elsewhere.

use super::{AckState, AckTable};
use crate::change::Index;
use crate::ledger::Ledger;
use crate::ledger::position::Age;
use crate::store::encode;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Stands for the table in the bytes of an [`Update`](crate::ledger::Update).
#[derive(Serialize, Deserialize)]
pub(crate) struct TableNews {
    /// Where it was among them.
    at: usize,
    form: Form,
}

#[derive(Serialize, Deserialize)]
enum Form {
    Whole(AckTable),
    Difference(Difference),
}

#[derive(Serialize, Deserialize)]
struct Difference {
    /// The new table's dates, and the values that rows have moved to. It has no runs.
    moved_to: AckTable,
    /// An old value, and the one that most of its rows have moved to, each by its place.
    moves: Vec<(u32, u32)>,
    /// After so many rows that go by those, so many that have this value.
    exceptions: Vec<(u32, u32, u32)>,
}

/// One direction of one link, at either end.
#[derive(Default)]
pub(crate) struct TableCoder(AckTable);

impl TableCoder {
    /// Takes the ledger's table out of the `rest` of an update, if that has it.
    pub fn take_out(&mut self, ledger: &Ledger, rest: &mut Vec<u8>) -> Option<TableNews> {
        let whole = encode(&ledger.table);
        let at = rest.windows(whole.len()).position(|bytes| bytes == whole)?;
        // As the other end will have it.
        let table: AckTable = postcard::from_bytes(&whole).ok().filter(|table| encode(table) == whole)?;
        rest.drain(at..at + whole.len());
        let is_better = |it: &Difference| encode(it).len() < whole.len() && it.apply(&self.0).as_ref() == Some(&table);
        let difference = Difference::between(&self.0, &table).filter(is_better);
        self.0 = table;
        Some(TableNews { at, form: difference.map_or_else(|| Form::Whole(self.0.clone()), Form::Difference) })
    }

    /// The bytes as they were before. None if the news is garbage.
    pub fn put_back(&mut self, rest: &[u8], news: Option<TableNews>) -> Option<Vec<u8>> {
        let Some(TableNews { at, form }) = news else { return Some(rest.to_vec()) };
        self.0 = match form {
            Form::Whole(table) => table,
            Form::Difference(difference) => difference.apply(&self.0)?,
        };
        let (before, after) = rest.split_at_checked(at)?;
        Some([before, &encode(&self.0), after].concat())
    }
}

/// Each row's value, by its place. None if there are more than any roster has.
fn places(table: &AckTable) -> Option<Vec<u32>> {
    let fits = table.runs.last().is_none_or(|&(end, _)| end <= u32::from(u16::MAX));
    fits.then(|| table.lengths().flat_map(|(len, ack)| std::iter::repeat_n(ack, len as usize)).collect())
}

impl Difference {
    /// None if the roster has grown.
    fn between(old: &AckTable, new: &AckTable) -> Option<Difference> {
        let (from, to) = places(old).zip(places(new)).filter(|(from, to)| from.len() == to.len())?;
        let mut counts = BTreeMap::<(u32, u32), usize>::new();
        from.iter().zip(&to).for_each(|(&from, &to)| *counts.entry((from, to)).or_default() += 1);
        let mut by_count = Vec::from_iter(counts);
        by_count.sort_by_key(|&(_, count)| count);
        let usual = BTreeMap::from_iter(by_count.into_iter().map(|(pair, _)| pair));
        let mut moves = Vec::from_iter(usual.iter().map(|(&from, &to)| (from, to)));
        moves.retain(|&(from, to)| old.acks[from as usize] != new.acks[to as usize]);

        let odd = Vec::from_iter(from.iter().zip(&to).map(|(from, &to)| Some(to).filter(|&to| to != usual[from])));
        let (mut exceptions, mut skipped) = (Vec::new(), 0);
        for run in odd.chunk_by(|one, next| one == next) {
            match run[0] {
                Some(to) => exceptions.push((std::mem::take(&mut skipped), run.len() as u32, to)),
                None => skipped = run.len() as u32,
            }
        }
        let mut used = Vec::from_iter(moves.iter().map(|it| it.1).chain(exceptions.iter().map(|it| it.2)));
        used.sort_unstable();
        used.dedup();
        for to in moves.iter_mut().map(|it| &mut it.1).chain(exceptions.iter_mut().map(|it| &mut it.2)) {
            *to = used.partition_point(|other| other < to) as u32;
        }
        let acks = used.iter().map(|&at| new.acks[at as usize]).collect();
        Some(Difference { moved_to: AckTable { acks, runs: Vec::new(), ..*new }, moves, exceptions })
    }

    fn apply(&self, old: &AckTable) -> Option<AckTable> {
        let (mut values, value) = (old.acks.clone(), |to: u32| self.moved_to.acks.get(to as usize).copied());
        for &(from, to) in &self.moves {
            *values.get_mut(from as usize)? = value(to)?;
        }
        let (mut rows, mut end) = (Vec::from_iter(places(old)?.into_iter().map(|at| values[at as usize])), 0usize);
        for &(skipped, len, to) in &self.exceptions {
            let start = end.checked_add(skipped as usize)?;
            end = start.checked_add(len as usize)?;
            rows.get_mut(start..end)?.fill(value(to)?);
        }
        let since: BTreeMap<Index, Option<Age>> = rows.iter().map(|it| (it.acknowledged, it.behind_since)).collect();
        let rows = Vec::from_iter(rows.iter().map(|it| it.acknowledged));
        Some(
            self.moved_to
                .with_rows(&rows, |acknowledged| AckState { acknowledged, behind_since: since[&acknowledged] }),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    #[test]
    fn laptops_that_stay_shut_cost_nothing_and_every_table_comes_back_as_it_was() {
        let (mut rng, mut ledger) = (SmallRng::seed_from_u64(1), Ledger::default());
        let (mut rows, mut is_shut) = (vec![Index(1); 1500], vec![false; 1500]);
        let ([mut sender, mut receiver], mut sizes) = ([(); 2].map(|()| TableCoder::default()), [0, 0]);
        for checkpoint in 2..400 {
            (0..3).for_each(|_| is_shut[rng.random_range(0..1500)] ^= true);
            rows.iter_mut()
                .zip(&is_shut)
                .filter(|(_, is_shut)| !**is_shut)
                .for_each(|(row, _)| *row = Index(checkpoint));
            ledger.table =
                ledger.table.next(&rows, Some(Index(checkpoint + 1)), Age { seconds: 30 * checkpoint as u32 });
            let whole = [b"before", &encode(&ledger.table)[..], b"after"].concat();
            let mut rest = whole.clone();
            let news = encode(&sender.take_out(&ledger, &mut rest));
            assert_eq!(receiver.put_back(&rest, postcard::from_bytes(&news).unwrap()), Some(whole.clone()));
            sizes = [whole.len(), news.len()];
        }
        assert!(sizes[0] > 2000 && sizes[1] < 50, "{sizes:?}");
    }
}
