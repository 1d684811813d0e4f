//! Names for characters and edits. An edit keeps them when it is issued again, unless damage has left a gap before it.

use serde::{Deserialize, Serialize};
use std::ops::Range;

/// What one peer writes between one start and the next, across all documents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u64);

/// One inserted character, or one delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Id {
    pub stream: StreamId,
    pub counter: u64,
}

impl Id {
    /// The id `offset` places later in the same stream.
    pub fn plus(self, offset: u64) -> Id {
        Id { counter: self.counter.saturating_add(offset), ..self }
    }
}

/// Consecutive ids of one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    pub start: Id,
    pub len: u64,
}

impl Span {
    pub fn new(stream: StreamId, counters: Range<u64>) -> Span {
        Span { start: Id { stream, counter: counters.start }, len: counters.end - counters.start }
    }

    /// The first id after the span.
    pub fn end(self) -> Id {
        self.start.plus(self.len)
    }

    pub fn counters(self) -> Range<u64> {
        self.start.counter..self.end().counter
    }
}

impl From<Id> for Span {
    fn from(start: Id) -> Span {
        Span { start, len: 1 }
    }
}
