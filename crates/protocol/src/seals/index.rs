//! Finds the published seals that name some characters, so that a key costs the same however many its document has.

use super::seal::Seal;
use driftline_text::{Span, StreamId};
use std::collections::BTreeSet;
use std::ops::Range;

/// A burst of typing lies in one block of counters, or two.
const BLOCK: u64 = 64;
/// A seal that names more blocks is always found.
const MOST_BLOCKS: u64 = 256;
/// Between the ranks of seals that are added at the end, and of those that are added elsewhere.
const WIDE_GAP: u64 = 1 << 32;
const NARROW_GAP: u64 = 1 << 12;

/// Of a list of seals. Each has a *rank*, which rises with its place in the list, and stays when others come and go.
#[derive(Default)]
pub struct Index {
    ranks: Vec<u64>,
    named: BTreeSet<(StreamId, u64, u64)>,
    everywhere: BTreeSet<u64>,
}

impl Index {
    pub fn of<'a>(seals: impl ExactSizeIterator<Item = &'a Seal>) -> Index {
        Index::default().with(0, seals).expect("there is room at the end")
    }

    /// With these `seals` in this place. None if no ranks are left there.
    pub fn with<'a>(mut self, at: usize, seals: impl ExactSizeIterator<Item = &'a Seal>) -> Option<Index> {
        let (before, count) = (self.ranks[..at].last().copied().unwrap_or(0), seals.len() as u64);
        let gap = self.ranks.get(at).map_or(WIDE_GAP, |after| NARROW_GAP.min((after - before) / (count + 1)));
        before.checked_add(gap * count).filter(|_| gap > 0)?;
        let ranks = (1..=count).map(|it| before + it * gap);
        for (rank, seal) in ranks.clone().zip(seals) {
            match blocks_of(seal) {
                Some(blocks) => self.named.extend(blocks.map(|(stream, block)| (stream, block, rank))),
                None => _ = self.everywhere.insert(rank),
            }
        }
        self.ranks.splice(at..at, ranks);
        Some(self)
    }

    /// These `seals` were in these `places`.
    pub fn remove<'a>(&mut self, places: Range<usize>, seals: impl Iterator<Item = &'a Seal>) {
        for (rank, seal) in self.ranks.drain(places).zip(seals) {
            self.everywhere.remove(&rank);
            blocks_of(seal)
                .into_iter()
                .flatten()
                .for_each(|(stream, block)| _ = self.named.remove(&(stream, block, rank)));
        }
    }

    /// In order, the places of those that an edit among these characters may affect, and of a few others.
    pub fn near(&self, ids: &[Span]) -> Vec<usize> {
        let mut wanted = Vec::from_iter(ids.iter().map(|&ids| (ids.start.stream, blocks(ids).start, blocks(ids).end)));
        wanted.sort_unstable();
        wanted.dedup_by(|next, last| {
            (next.0 == last.0 && next.1 <= last.2).then(|| last.2 = last.2.max(next.2)).is_some()
        });
        let named =
            wanted.into_iter().flat_map(|(stream, start, end)| self.named.range((stream, start, 0)..(stream, end, 0)));
        let mut ranks = Vec::from_iter(named.map(|it| it.2).chain(self.everywhere.iter().copied()));
        ranks.sort_unstable();
        ranks.dedup();
        ranks.into_iter().map(|rank| self.ranks.partition_point(|&it| it < rank)).collect()
    }
}

fn blocks(ids: Span) -> Range<u64> {
    ids.start.counter / BLOCK..ids.end().counter.div_ceil(BLOCK)
}

/// None if it is always to be found.
fn blocks_of(seal: &Seal) -> Option<impl Iterator<Item = (StreamId, u64)>> {
    let count = seal.all_runs().fold(0, |count, run| (run.ids.len / BLOCK).saturating_add(count));
    (!seal.is_about_all() && count <= MOST_BLOCKS)
        .then(|| seal.names().flat_map(|ids| blocks(ids).map(move |block| (ids.start.stream, block))))
}
