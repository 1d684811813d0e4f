//! One outgoing stream of a session: it keeps every byte until it is acknowledged, and knows which to send next.

use super::incoming::MAX_AHEAD_BYTES;
use super::lane::Lane;
use crate::network::wire::{Held, MAX_PACKET_BYTES};
use crate::time::Time;
use driftline_text::coding::put_varint;
use std::collections::VecDeque;
use std::ops::Range;

/// The buffer gives back what it grew by for a large message.
const RESTING_CAPACITY_BYTES: usize = 4 << 10;

#[derive(Default)]
pub struct Outgoing {
    /// What the receiver last said that it holds.
    held: Held,
    /// The stream from `held.through` on.
    buffer: VecDeque<u8>,
    /// The first byte that was never sent.
    fresh: u64,
    /// Sorted and apart.
    lost: VecDeque<Range<u64>>,
    /// The messages longer than a packet that are not all acknowledged, each with when it began to go.
    long_messages: VecDeque<(Range<u64>, Option<Time>)>,
}

impl Outgoing {
    /// Returns the bytes that it takes in the stream.
    pub fn push(&mut self, lane: Lane, message: &[u8]) -> u64 {
        let start = self.end();
        put_varint(&mut self.buffer, lane.header(message.len()));
        self.buffer.extend(message);
        if message.len() > MAX_PACKET_BYTES {
            self.long_messages.push_back((start..self.end(), None));
        }
        self.end() - start
    }

    /// When the oldest long message that is not all acknowledged began to go.
    pub fn sending_since(&self) -> Option<Time> {
        self.long_messages.front()?.1
    }

    /// From the first byte that the receiver has not read, to the end of the last message.
    pub fn undelivered(&self) -> Range<u64> {
        self.held.through..self.end()
    }

    pub fn end(&self) -> u64 {
        self.held.through + self.buffer.len() as u64
    }

    /// What waits for its turn, whether for the first time or again.
    pub fn queued_bytes(&self) -> u64 {
        self.end() - self.fresh + self.lost.iter().map(|bytes| bytes.end - bytes.start).sum::<u64>()
    }

    /// What has set out, and is in flight or has to go again.
    pub fn unacknowledged_bytes(&self) -> u64 {
        self.fresh - self.held.through
    }

    pub fn is_ready(&self) -> bool {
        self.fresh < self.end().min(self.held.through + MAX_AHEAD_BYTES / 2) || !self.lost.is_empty()
    }

    /// Where the next packet's bytes start.
    pub fn next_offset(&self) -> u64 {
        self.lost.front().map_or(self.fresh, |bytes| bytes.start)
    }

    /// Where the bytes that were never sent start.
    pub fn fresh_offset(&self) -> u64 {
        self.fresh
    }

    /// The next packet's stretch, of this many bytes at most.
    pub fn take(&mut self, now: Time, most_bytes: u64) -> Range<u64> {
        let start = self.next_offset();
        let mut end = self.end().min(start + most_bytes);
        if let Some(lost) = self.lost.front_mut() {
            if lost.end < self.fresh {
                end = end.min(lost.end);
            }
            lost.start = end;
            self.lost.pop_front_if(|lost| Range::is_empty(lost));
        }
        self.fresh = self.fresh.max(end);
        let begun = self.long_messages.partition_point(|(_, began)| began.is_some());
        if let Some((_, began)) = self.long_messages.get_mut(begun).filter(|(bytes, _)| bytes.start < end) {
            *began = Some(now);
        }
        start..end
    }

    /// The bytes of a stretch that is not yet delivered.
    pub fn slices(&self, bytes: Range<u64>) -> [&[u8]; 2] {
        let [start, end] = [bytes.start, bytes.end].map(|offset| (offset - self.held.through) as usize);
        let (front, back) = self.buffer.as_slices();
        let split = front.len();
        [&front[start.min(split)..end.min(split)], &back[start.saturating_sub(split)..end.saturating_sub(split)]]
    }

    /// Whether the receiver can hold that by now, and has not said more before.
    pub fn admits(&self, held: &Held) -> bool {
        (self.held.through..=self.fresh).contains(&held.through)
    }

    pub fn acknowledge(&mut self, held: &Held) {
        self.buffer.drain(..(held.through - self.held.through) as usize);
        while self.long_messages.pop_front_if(|(bytes, _)| bytes.end <= held.through).is_some() {}
        if self.buffer.capacity() > RESTING_CAPACITY_BYTES.max(4 * self.buffer.len()) {
            self.buffer.shrink_to(RESTING_CAPACITY_BYTES.max(2 * self.buffer.len()));
        }
        self.held.clone_from(held);
        if !self.lost.is_empty() {
            self.lost = self.lost.iter().filter_map(|bytes| self.missing(bytes)).collect();
        }
    }

    /// These bytes are no longer in flight. False if some of them have to be sent again.
    pub fn land(&mut self, bytes: &Range<u64>) -> bool {
        let Some(mut missing) = self.missing(bytes) else { return true };
        let at = self.lost.partition_point(|lost| lost.end < missing.start);
        while let Some(lost) = self.lost.get(at).filter(|lost| lost.start <= missing.end) {
            missing = missing.start.min(lost.start)..missing.end.max(lost.end);
            self.lost.remove(at);
        }
        self.lost.insert(at, missing);
        false
    }

    /// Trims from both ends what the receiver holds.
    pub fn missing(&self, bytes: &Range<u64>) -> Option<Range<u64>> {
        let mut missing = bytes.start.max(self.held.through)..bytes.end;
        for island in &self.held.islands {
            if missing.is_empty() {
                break;
            } else if island.contains(&missing.start) {
                missing.start = island.end;
            } else if island.contains(&(missing.end - 1)) {
                missing.end = island.start;
            }
        }
        Some(missing).filter(|missing| !missing.is_empty())
    }
}
