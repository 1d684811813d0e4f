//! The ids of the changes that this peer makes. Every start draws new streams, so an old disk never uses an id twice.

use crate::identity::PeerId;
use crate::time::Time;
use driftline_text::{Id, Span, StreamId, Version};
use rand::Rng;

/// What becomes of a new change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Sent,
    /// It is dead at birth. Those have a stream of their own, so that they leave no gap among the others.
    Stranded,
}

/// The two streams that this peer is writing.
#[derive(Default)]
pub struct Streams {
    /// The next id for each [`Fate`].
    next: [Option<Id>; 2],
    last_used: Option<Time>,
    /// From outside the peer's memory, for the next stream. A machine that is reverted would draw the same one again.
    fresh_seed: u64,
}

impl Streams {
    /// When this peer last made a change.
    pub fn last_used(&self) -> Option<Time> {
        self.last_used
    }

    /// Whether it is still being written, and so was drawn since the start.
    pub fn is_open(&self, stream: StreamId) -> bool {
        self.next.iter().flatten().any(|next| next.stream == stream)
    }

    /// Ends the stream that is sent if it has lost a change among `dead`, so that nothing new follows what is dead.
    pub fn abandon(&mut self, dead: &Version) {
        self.next[Fate::Sent as usize].take_if(|next| dead.has_stream(next.stream));
    }

    /// Ends both streams. The next change begins a new one.
    pub fn end(&mut self) {
        self.next = [None; 2];
    }

    /// Makes the next stream depend on `seed`.
    pub fn stir(&mut self, seed: u64) {
        self.fresh_seed = seed;
    }

    /// Where the next change begins. It is not used up until [`Streams::advance`].
    pub(super) fn next_id(&mut self, fate: Fate, me: PeerId, have: &Version, rng: &mut impl Rng) -> Id {
        let next = &mut self.next[fate as usize];
        loop {
            // Only a machine that was reverted to a snapshot, memory and all, can find that its next id has been used.
            match *next {
                Some(id) if !have.contains(id) => return id,
                _ => *next = Some(Id { stream: me.stream(rng.random::<u64>() ^ self.fresh_seed), counter: 0 }),
            }
        }
    }

    pub(super) fn advance(&mut self, fate: Fate, used: Span, now: Time) {
        (self.next[fate as usize], self.last_used) = (Some(used.end()), Some(now));
    }
}
