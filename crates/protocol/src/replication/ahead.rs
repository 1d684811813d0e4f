//! A quick answer to whether a neighbour may have a change before this peer has sent it.
//!
//! A hub asks that for each change and child, and to look it up in the child's ids takes several reads of memory. Nearly always the
//! child is ahead only in its own site's streams. A wrong "no" would cost a duplicate, and nothing else.

use driftline_text::StreamId;

/// A set of streams that may have others too: one bit for all those with the same low bits, which are random.
#[derive(Clone, Copy, Default)]
pub struct StreamsAhead(u64);

impl StreamsAhead {
    /// A neighbour may be ahead in millions, so it stops once it has every bit.
    pub fn of(mut streams: impl Iterator<Item = StreamId>) -> StreamsAhead {
        let mut bits = 0;
        while bits != u64::MAX
            && let Some(stream) = streams.next()
        {
            bits |= bit_of(stream);
        }
        StreamsAhead(bits)
    }

    pub fn add(&mut self, stream: StreamId) {
        self.0 |= bit_of(stream);
    }

    pub fn may_have(self, stream: StreamId) -> bool {
        self.0 & bit_of(stream) != 0
    }
}

fn bit_of(stream: StreamId) -> u64 {
    1 << (stream.0 % u64::from(u64::BITS))
}
