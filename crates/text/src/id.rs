//! Names for characters and edits. An edit keeps them when it is issued again, unless damage has left a gap before it.

use serde::{Deserialize, Serialize};
use std::ops::Range;

pub(crate) const GROUP_SHIFT: u32 = 48;

/// What one peer writes between one start and the next, across all documents.
///
/// Its top 16 bits are its **group**. With the very top bit set, the author's number and 32 random bits follow. Without,
/// it is *ungrouped*, as all were in the first releases: the author's number serves as the group, and 48 random bits follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId(pub u64);

impl StreamId {
    /// The group of the first streams that have one of their own.
    pub const FIRST_GROUP: u16 = 1 << 15;
    /// The one after it has [`FORGOTTEN`](crate::FORGOTTEN).
    pub const LAST_GROUP: u16 = u16::MAX - 1;

    /// A stream in the group that comes `later` places after the first, or else in the last.
    pub fn grouped(later: u16, author: u16, random: u32) -> StreamId {
        let group = StreamId::FIRST_GROUP.saturating_add(later).min(StreamId::LAST_GROUP);
        StreamId(u64::from(group) << GROUP_SHIFT | u64::from(author) << u32::BITS | u64::from(random))
    }

    /// Versions keep the streams of one group together. Any grouping gives the same answers.
    #[inline]
    pub fn group(self) -> u16 {
        (self.0 >> GROUP_SHIFT) as u16
    }

    /// The lowest id that a stream of its group can have.
    pub fn first_of_its_group(self) -> StreamId {
        StreamId(u64::from(self.group()) << GROUP_SHIFT)
    }

    /// The number of the peer that writes it.
    #[inline]
    pub fn author(self) -> u16 {
        (self.0 >> self.random_bits()) as u16
    }

    /// Another stream of the same author and group. Those of the `bits` that fall on its random part are flipped.
    pub fn flip(self, bits: u64) -> StreamId {
        StreamId(self.0 ^ bits & ((1 << self.random_bits()) - 1))
    }

    #[inline]
    fn random_bits(self) -> u32 {
        if self.group() < StreamId::FIRST_GROUP { GROUP_SHIFT } else { u32::BITS }
    }
}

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
    #[inline]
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
    #[inline]
    pub fn end(self) -> Id {
        self.start.plus(self.len)
    }

    /// Its ids, without their stream.
    #[inline]
    pub fn counters(self) -> Range<u64> {
        self.start.counter..self.end().counter
    }
}

impl From<Id> for Span {
    fn from(start: Id) -> Span {
        Span { start, len: 1 }
    }
}
