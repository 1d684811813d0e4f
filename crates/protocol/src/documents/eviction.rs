//! Unwatched views in the order in which they are evicted, so that making room costs only what it frees.

use crate::change::DocId;
use crate::time::Time;
use std::collections::BTreeSet;

/// Each has a budget of its own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pool {
    Whole,
    Shed,
    Hidden,
}

/// One view, as it was when it was listed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Candidate {
    pub pool: Pool,
    pub used: Time,
    pub weight: usize,
}

#[derive(Default)]
pub struct Candidates {
    /// For each pool, with their weights.
    by_use: [BTreeSet<(Time, DocId, usize)>; 3],
    bytes: [usize; 3],
}

impl Candidates {
    pub fn add(&mut self, doc: DocId, Candidate { pool, used, weight }: Candidate) {
        self.by_use[pool as usize].insert((used, doc, weight));
        self.bytes[pool as usize] += weight;
    }

    pub fn remove(&mut self, doc: DocId, Candidate { pool, used, weight }: Candidate) {
        assert!(self.by_use[pool as usize].remove(&(used, doc, weight)), "it was added so");
        self.bytes[pool as usize] -= weight;
    }

    /// Those longest unused that must go for the rest to fit. The `spared` take no room.
    pub fn beyond(&self, pool: Pool, room_bytes: usize, spared: &[(DocId, Candidate)]) -> Vec<DocId> {
        let spared_bytes: usize = spared.iter().filter(|(_, it)| it.pool == pool).map(|(_, it)| it.weight).sum();
        let mut left = self.bytes[pool as usize] - spared_bytes;
        let others = self.by_use[pool as usize].iter().filter(|it| spared.iter().all(|&(doc, _)| doc != it.1));
        let going = others.take_while(|&&(.., weight)| {
            let is_over = left > room_bytes;
            left -= weight;
            is_over
        });
        going.map(|&(_, doc, _)| doc).collect()
    }
}
