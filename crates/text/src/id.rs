//! Names for characters and edits. An edit keeps them when it is issued again, unless damage has left a gap before it.

use serde::{Deserialize, Serialize};
use std::ops::Range;

/// What one peer writes between one start and the next, across all documents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u64);

/// One inserted character, or one delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Id {
    /// Who wrote it, and in which run of their program.
    pub stream: StreamId,
    /// Rises along the stream: by one for each character, and for each delete.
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
    /// The first id.
    pub start: Id,
    /// How many there are.
    pub len: u64,
}

impl Span {
    /// The ids of `stream` that have these counters.
    pub fn new(stream: StreamId, counters: Range<u64>) -> Span {
        Span { start: Id { stream, counter: counters.start }, len: counters.end - counters.start }
    }

    /// The first id after the span.
    pub fn end(self) -> Id {
        self.start.plus(self.len)
    }

    /// Its ids, without their stream.
    pub fn counters(self) -> Range<u64> {
        self.start.counter..self.end().counter
    }
}

impl From<Id> for Span {
    fn from(start: Id) -> Span {
        Span { start, len: 1 }
    }
}
