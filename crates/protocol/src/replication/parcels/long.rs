//! How much has crossed of a [long bundle](super::split).

use driftline_text::{Span, StreamId, Version};
use serde::{Deserialize, Serialize};

/// Some bytes of a long bundle, as the ids of one stream.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Extent(#[serde(with = "crate::ledger::packed")] Version);

impl Extent {
    pub fn insert(&mut self, start: u64, end: u64) {
        self.0.extend((start < end).then(|| Span::new(StreamId(0), start..end)));
    }

    pub fn len(&self) -> u64 {
        self.0.spans().map(|it| it.len).sum()
    }

    pub fn ranges(&self) -> impl Iterator<Item = [u64; 2]> {
        self.0.spans().map(|it| [it.start.counter, it.end().counter])
    }

    pub fn intersection(&self, other: &Extent) -> Extent {
        Extent(self.0.intersection(&other.0))
    }

    /// The start and the end of each range that it lacks of the first `len` bytes.
    pub fn gaps(&self, len: u64) -> Vec<[u64; 2]> {
        Extent(Version::from_iter([Span::new(StreamId(0), 0..len)]).without(&self.0)).ranges().collect()
    }
}

/// A long bundle on its way, to the site or from it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Long {
    pub hash: u64,
    pub len: u64,
    /// What its reader has.
    pub arrived: Extent,
}

impl Long {
    pub fn is_whole(&self) -> bool {
        self.arrived.len() == self.len
    }
}
