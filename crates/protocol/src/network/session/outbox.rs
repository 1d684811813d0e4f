//! The sending half of a session: it keeps every byte until it is acknowledged, and knows which to send next.
//!
//! A packet is lost once a later one has been acknowledged and its bytes have not. Lost bytes go out again under a new
//! number, packed together, so a run of small packets lost to an outage comes back as a few full ones.

use super::inbox::MAX_AHEAD_BYTES;
use super::lane::Lane;
use super::parity::{Group, REPEATED_BYTES, fold};
use crate::network::wire::{Ack, MAX_PACKET_BYTES, OVERHEAD_BYTES};
use crate::time::Time;
use driftline_text::coding::put_varint;
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// An outage of days sends a million pings. Only these can still be answered, from the far side of a deep queue.
const REMEMBERED_PINGS: usize = 512;
/// However long its acknowledgement, a packet has room for this much data.
const LEAST_ROOM_BYTES: usize = 2 * REPEATED_BYTES as usize;
/// The buffer gives back what it grew by for a large message.
const RESTING_CAPACITY_BYTES: usize = 16 << 10;

struct Sent {
    number: u64,
    at: Time,
    bytes: Range<u64>,
    packet_bytes: usize,
}

/// What one acknowledgement taught us.
#[derive(Clone, Copy, Default)]
pub struct Feedback {
    /// When the newest packet that it names was sent, if we remember.
    pub sent_at: Option<Time>,
    /// As the link counts them, with headers.
    pub delivered_bytes: u64,
    pub delivered_packets: u32,
    pub lost_packets: u32,
    pub largest_delivered: usize,
    /// The size of that packet, and when it was sent.
    pub largest_lost: Option<(usize, Time)>,
}

#[derive(Default)]
pub struct Outbox {
    /// The stream from `through` on.
    buffer: VecDeque<u8>,
    through: u64,
    /// The first byte that was never sent.
    fresh: u64,
    last_number: u64,
    acknowledged_number: u64,
    flight: VecDeque<Sent>,
    flight_bytes: u64,
    /// When each was sent, by number. Packets that were presumed lost are among them, since they may only be late.
    pings: VecDeque<(u64, Time)>,
    /// The largest packet that was presumed lost, until an acknowledgement shows whether it was.
    presumed: Option<Sent>,
    /// Sorted and apart.
    lost: VecDeque<Range<u64>>,
    islands: SmallVec<[Range<u64>; 2]>,
    /// The messages longer than a packet that are not all acknowledged, each with when it began to go.
    long_messages: VecDeque<(Range<u64>, Option<Time>)>,
}

impl Outbox {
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

    pub fn is_delivered(&self) -> bool {
        self.buffer.is_empty()
    }

    /// What waits for its turn, whether for the first time or again.
    pub fn queued_bytes(&self) -> u64 {
        self.end() - self.fresh + self.lost.iter().map(|bytes| bytes.end - bytes.start).sum::<u64>()
    }

    /// What has set out, and is in flight or has to go again.
    pub fn unacknowledged_bytes(&self) -> u64 {
        self.fresh - self.through
    }

    pub fn flight_bytes(&self) -> u64 {
        self.flight_bytes
    }

    pub fn oldest_in_flight(&self) -> Option<Time> {
        self.flight.front().map(|sent| sent.at)
    }

    pub fn end(&self) -> u64 {
        self.through + self.buffer.len() as u64
    }

    pub fn is_ready(&self, window_bytes: u64) -> bool {
        let has_fresh = self.fresh < self.end().min(self.through + MAX_AHEAD_BYTES / 2);
        (has_fresh || !self.lost.is_empty()) && self.flight_bytes < window_bytes
    }

    /// Where the next packet's bytes start.
    pub fn next_offset(&self) -> u64 {
        self.lost.front().map_or(self.fresh, |bytes| bytes.start)
    }

    /// Where the bytes that were never sent start. A ping names this offset.
    pub fn fresh_offset(&self) -> u64 {
        self.fresh
    }

    pub fn next_number(&self) -> u64 {
        self.last_number + 1
    }

    /// Appends `repeated` bytes from before [`Self::next_offset`] to a packet, and then as many as fit from there on.
    /// Returns the stretch of the latter.
    pub fn fill(&mut self, now: Time, packet: &mut Vec<u8>, packet_bytes: usize, repeated: u64) -> Range<u64> {
        let (start, was_fresh) = (self.next_offset(), self.fresh);
        let room = packet_bytes.saturating_sub(packet.len()).max(LEAST_ROOM_BYTES);
        let mut end = self.end().min(start - repeated + room as u64);
        if start < was_fresh {
            let lost = &mut self.lost[0];
            if lost.end < was_fresh {
                end = end.min(lost.end);
            }
            lost.start = end;
            if lost.is_empty() {
                self.lost.pop_front();
            }
        }
        self.fresh = was_fresh.max(end);
        let begun = self.long_messages.partition_point(|(_, began)| began.is_some());
        if let Some((_, began)) = self.long_messages.get_mut(begun).filter(|(bytes, _)| bytes.start < end) {
            *began = Some(now);
        }
        self.last_number += 1;
        self.flight_bytes += end - start;
        self.slices(start - repeated..end).into_iter().for_each(|bytes| packet.extend_from_slice(bytes));
        self.flight.push_back(Sent {
            number: self.last_number,
            at: now,
            bytes: start..end,
            packet_bytes: packet.len(),
        });
        start..end
    }

    /// How many bytes before [`Self::next_offset`] are worth sending again with the next packet.
    pub fn repeatable_bytes(&self) -> u64 {
        let last = self.flight.back().filter(|last| last.bytes.end == self.fresh && self.lost.is_empty());
        let length = last.map_or(0, |last| self.fresh - last.bytes.start.max(self.through));
        if length <= REPEATED_BYTES { length } else { 0 }
    }

    /// The stretch of the group that is not yet acknowledged, and its columns.
    pub fn parity(&self, group: &Group) -> Option<(Range<u64>, Vec<u8>)> {
        let bytes = Some(group.bytes.start.max(self.through)..group.bytes.end).filter(|bytes| !bytes.is_empty())?;
        let (mut columns, [front, back]) = (vec![0; group.width], self.slices(bytes.clone()));
        fold(&mut columns, 0, front);
        fold(&mut columns, front.len(), back);
        Some((bytes, columns))
    }

    fn slices(&self, bytes: Range<u64>) -> [&[u8]; 2] {
        let (start, end) = ((bytes.start - self.through) as usize, (bytes.end - self.through) as usize);
        let (front, back) = self.buffer.as_slices();
        let split = front.len();
        [&front[start.min(split)..end.min(split)], &back[start.saturating_sub(split)..end.saturating_sub(split)]]
    }

    pub fn record_ping(&mut self, now: Time) {
        self.last_number += 1;
        self.remember(self.last_number, now);
    }

    fn remember(&mut self, number: u64, sent_at: Time) {
        if self.pings.len() == REMEMBERED_PINGS {
            self.pings.pop_front();
        }
        self.pings.insert(self.pings.partition_point(|&(other, _)| other < number), (number, sent_at));
    }

    /// `None` if it names no newer packet than those before it.
    pub fn acknowledge(&mut self, ack: &Ack, rtt: Duration) -> Option<Feedback> {
        let is_sound = ack.number <= self.last_number && ack.through <= self.fresh;
        if !is_sound || ack.number < self.acknowledged_number || ack.through < self.through {
            return None;
        }
        if ack.through > self.through {
            self.buffer.drain(..(ack.through - self.through) as usize);
            self.through = ack.through;
            while self.long_messages.pop_front_if(|(bytes, _)| bytes.end <= ack.through).is_some() {}
            if self.buffer.capacity() > RESTING_CAPACITY_BYTES.max(4 * self.buffer.len()) {
                self.buffer.shrink_to(RESTING_CAPACITY_BYTES.max(2 * self.buffer.len()));
            }
        }
        self.islands.clone_from(&ack.islands);
        if !self.lost.is_empty() {
            self.lost = self.lost.iter().filter_map(|bytes| self.missing(bytes)).collect();
        }
        let is_news = std::mem::replace(&mut self.acknowledged_number, ack.number) < ack.number;

        let mut feedback = Feedback::default();
        while let Some((number, at)) = self.pings.pop_front_if(|(number, _)| *number <= ack.number) {
            feedback.sent_at = Some(at).filter(|_| number == ack.number);
        }
        if self.pings.is_empty() {
            self.pings.shrink_to(8);
        }
        if let Ok(at) = self.flight.binary_search_by_key(&ack.number, |sent| sent.number) {
            feedback.sent_at = Some(self.flight[at].at);
        }
        let presumed = self.presumed.take_if(|sent| sent.number <= ack.number);
        feedback.largest_lost =
            presumed.filter(|sent| self.missing(&sent.bytes).is_some()).map(|sent| (sent.packet_bytes, sent.at));
        // While packets overtake each other, one that left only just before the newest may yet turn up.
        let may_be_late = |sent: &Sent| ack.reordered && feedback.sent_at.is_none_or(|at| at - sent.at < rtt / 4);
        let judged = self.flight.iter().take_while(|sent| {
            sent.number <= ack.number && !(may_be_late(sent) && self.missing(&sent.bytes).is_some())
        });
        for _ in 0..judged.count() {
            let sent = self.flight.pop_front().expect("it was just counted");
            if self.land(&sent) {
                feedback.delivered_packets += 1;
                feedback.delivered_bytes += (sent.packet_bytes + OVERHEAD_BYTES) as u64;
                feedback.largest_delivered = feedback.largest_delivered.max(sent.packet_bytes);
            } else {
                feedback.lost_packets += 1;
                feedback.largest_lost = feedback.largest_lost.max(Some((sent.packet_bytes, sent.at)));
            }
        }
        is_news.then_some(feedback)
    }

    /// Gives up on the oldest packets in flight, until about this many bytes wait to be sent again.
    pub fn presume_lost(&mut self, bytes: u64) {
        let keep = self.flight_bytes.saturating_sub(bytes);
        while let Some(sent) = self.flight.pop_front_if(|_| self.flight_bytes > keep) {
            self.land(&sent);
            self.remember(sent.number, sent.at);
            self.presumed = self.presumed.take().into_iter().chain([sent]).max_by_key(|sent| sent.packet_bytes);
        }
    }

    /// Takes a packet out of flight. False if some of it has to be sent again.
    fn land(&mut self, sent: &Sent) -> bool {
        self.flight_bytes -= sent.bytes.end - sent.bytes.start;
        let Some(mut missing) = self.missing(&sent.bytes) else { return true };
        let at = self.lost.partition_point(|lost| lost.end < missing.start);
        while let Some(lost) = self.lost.get(at).filter(|lost| lost.start <= missing.end) {
            missing = missing.start.min(lost.start)..missing.end.max(lost.end);
            self.lost.remove(at);
        }
        self.lost.insert(at, missing);
        false
    }

    /// Trims from both ends what the receiver holds.
    fn missing(&self, bytes: &Range<u64>) -> Option<Range<u64>> {
        let mut missing = bytes.start.max(self.through)..bytes.end;
        for island in &self.islands {
            if island.contains(&missing.start) {
                missing.start = island.end;
            } else if island.contains(&(missing.end - 1)) {
                missing.end = island.start;
            }
            if missing.is_empty() {
                break;
            }
        }
        Some(missing).filter(|missing| !missing.is_empty())
    }
}
