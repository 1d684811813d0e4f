//! The sending half of a session: it cuts its two streams into packets, and knows which of those have arrived.
//!
//! A packet is lost once a later one has been acknowledged and its bytes have not. Lost bytes go out again under a new
//! number, packed together, so a run of small packets lost to an outage comes back as a few full ones.

use super::lane::{Channel, Lane};
use super::outgoing::Outgoing;
use super::parity::{Group, REPEATED_BYTES, fold};
use crate::network::wire::{Ack, Content, OVERHEAD_BYTES};
use crate::time::Time;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// An outage of days sends a million pings. Only these can still be answered, from the far side of a deep queue.
const REMEMBERED_PINGS: usize = 512;
/// However long its acknowledgement, a packet has room for this much data.
const LEAST_ROOM_BYTES: usize = 2 * REPEATED_BYTES as usize;
/// Bulk that has been passed over for this long gets one packet. The council's messages alone can fill a thin link, and go on
/// filling it for as long as somebody has not caught up.
const BULK_PATIENCE: Duration = Duration::from_secs(5);

struct Sent {
    number: u64,
    at: Time,
    channel: Channel,
    bytes: Range<u64>,
    packet_bytes: usize,
    /// [`Outbox::sent_bytes`], once it had left.
    sent_bytes: u64,
}

/// What one acknowledgement taught us.
#[derive(Clone, Copy, Default)]
pub struct Feedback {
    /// When the newest packet that it names was sent, if we remember.
    pub sent_at: Option<Time>,
    /// All that has been sent since that packet. Pings, acknowledgements and what was presumed lost fill a queue too.
    pub later_bytes: u64,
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
    streams: [Outgoing; 2],
    /// In packets of any kind, headers included.
    pub sent_bytes: u64,
    /// Where the live stream ended when the last bulk was queued.
    bulk_after: u64,
    /// Where the bulk stream's last message ends that is not of the background channel.
    bulk_text_end: u64,
    /// Since when bulk has been waiting for its next packet.
    bulk_since: Option<Time>,
    is_bulk_overdue: bool,
    last_number: u64,
    acknowledged_number: u64,
    flight: VecDeque<Sent>,
    flight_bytes: u64,
    /// The same with headers.
    flight_packet_bytes: u64,
    /// When each was sent and after how many bytes, by number. Packets that were presumed lost are among them, since they
    /// may only be late.
    pings: VecDeque<(u64, Time, u64)>,
    /// The largest packet that was presumed lost, until an acknowledgement shows whether it was.
    presumed: Option<Sent>,
}

impl Outbox {
    pub fn stream(&self, channel: Channel) -> &Outgoing {
        &self.streams[channel as usize]
    }

    /// Returns the bytes that it takes in its stream.
    pub fn push(&mut self, lane: Lane, message: &[u8]) -> u64 {
        if lane.channel() == Channel::Bulk {
            self.bulk_after = self.stream(Channel::Live).end();
        }
        let bytes = self.streams[lane.channel() as usize].push(lane, message);
        if lane == Lane::Payload(Channel::Bulk) {
            self.bulk_text_end = self.stream(Channel::Bulk).end();
        }
        bytes
    }

    /// Whether the bulk that is yet to be sent has more than the background channel's bytes.
    pub fn has_bulk_text(&self) -> bool {
        self.stream(Channel::Bulk).next_offset() < self.bulk_text_end
    }

    /// Whether the background channel has bytes under way, behind all of the bulk's text.
    pub fn ends_in_background(&self) -> bool {
        let undelivered = self.stream(Channel::Bulk).undelivered();
        !undelivered.is_empty() && undelivered.start >= self.bulk_text_end
    }

    pub fn undelivered_text(&self, channel: Channel) -> Range<u64> {
        let all = self.stream(channel).undelivered();
        if channel == Channel::Live { all } else { all.start.min(self.bulk_text_end)..self.bulk_text_end }
    }

    /// When the oldest long message that is not all acknowledged began to go.
    pub fn sending_since(&self) -> Option<Time> {
        self.streams.iter().filter_map(Outgoing::sending_since).min()
    }

    /// What waits for its turn, whether for the first time or again.
    pub fn queued_bytes(&self) -> u64 {
        self.streams.iter().map(Outgoing::queued_bytes).sum()
    }

    /// What has set out, and is in flight or has to go again.
    pub fn unacknowledged_bytes(&self) -> u64 {
        self.streams.iter().map(Outgoing::unacknowledged_bytes).sum()
    }

    pub fn flight_bytes(&self) -> u64 {
        self.flight_bytes
    }

    pub fn oldest_in_flight(&self) -> Option<Time> {
        self.flight.front().map(|sent| sent.at)
    }

    /// Returns whether bulk has waited so long that its next packet goes ahead of live ones.
    pub fn age_bulk(&mut self, now: Time) -> bool {
        let is_waiting = self.stream(Channel::Bulk).is_ready() && self.has_bulk_text();
        self.bulk_since = is_waiting.then(|| self.bulk_since.unwrap_or(now));
        let is_readable = self.bulk_after <= self.stream(Channel::Live).fresh_offset();
        self.is_bulk_overdue = is_readable && self.bulk_since.is_some_and(|since| now - since >= BULK_PATIENCE);
        self.is_bulk_overdue
    }

    /// The one whose turn it is, if the window has room. Bulk may fill the window, and a little live data passes still.
    pub fn ready_channel(&self, window_bytes: u64) -> Option<Channel> {
        if self.is_bulk_overdue && self.stream(Channel::Bulk).is_ready() && self.flight_bytes < window_bytes {
            return Some(Channel::Bulk);
        }
        let ready = [Channel::Live, Channel::Bulk].into_iter().find(|&channel| self.stream(channel).is_ready());
        let passes =
            |channel| channel == Channel::Live && self.stream(channel).unacknowledged_bytes() < window_bytes / 4;
        ready.filter(|&channel| self.flight_bytes < window_bytes || passes(channel))
    }

    /// What a packet of that channel says of itself.
    pub fn content(&self, channel: Channel) -> Content {
        match channel {
            Channel::Live if self.stream(Channel::Bulk).undelivered().is_empty() => Content::Live,
            Channel::Live => Content::LiveBesideBulk,
            Channel::Bulk => Content::Bulk { after: self.bulk_after },
        }
    }

    pub fn next_number(&self) -> u64 {
        self.last_number + 1
    }

    /// Appends `repeated` bytes from before the stream's next offset to a packet, and then as many as fit from there on.
    /// Returns the stretch of the latter.
    pub fn fill(
        &mut self,
        now: Time,
        channel: Channel,
        packet: &mut Vec<u8>,
        packet_bytes: usize,
        repeated: u64,
    ) -> Range<u64> {
        if channel == Channel::Bulk {
            (self.bulk_since, self.is_bulk_overdue) = (None, false);
        }
        let room = packet_bytes.saturating_sub(packet.len()).max(LEAST_ROOM_BYTES);
        let stream = &mut self.streams[channel as usize];
        let bytes = stream.take(now, room as u64 - repeated);
        stream.slices(bytes.start - repeated..bytes.end).into_iter().for_each(|bytes| packet.extend_from_slice(bytes));
        self.last_number += 1;
        self.flight_bytes += bytes.end - bytes.start;
        let (number, packet_bytes) = (self.last_number, packet.len());
        self.flight_packet_bytes += (packet_bytes + OVERHEAD_BYTES) as u64;
        let sent_bytes = self.sent_bytes + (packet_bytes + OVERHEAD_BYTES) as u64;
        self.flight.push_back(Sent { number, at: now, channel, bytes: bytes.clone(), packet_bytes, sent_bytes });
        bytes
    }

    /// How many bytes before the live stream's next offset are worth sending again with its next packet.
    pub fn repeatable_bytes(&self) -> u64 {
        let live = self.stream(Channel::Live);
        let last = self.flight.iter().rfind(|sent| sent.channel == Channel::Live);
        let last = last.filter(|last| last.bytes.end == live.fresh_offset() && last.bytes.end == live.next_offset());
        let length = last.map_or(0, |last| last.bytes.end - last.bytes.start.max(live.undelivered().start));
        if length <= REPEATED_BYTES { length } else { 0 }
    }

    /// The stretch of the group that is not yet acknowledged, and its columns.
    pub fn parity(&self, group: &Group) -> Option<(Range<u64>, Vec<u8>)> {
        let live = self.stream(Channel::Live);
        let bytes = group.bytes.start.max(live.undelivered().start)..group.bytes.end;
        let bytes = Some(bytes).filter(|bytes| !bytes.is_empty())?;
        let (mut columns, [front, back]) = (vec![0; group.width], live.slices(bytes.clone()));
        fold(&mut columns, 0, front);
        fold(&mut columns, front.len(), back);
        Some((bytes, columns))
    }

    pub fn record_ping(&mut self, now: Time) {
        self.last_number += 1;
        self.remember(self.last_number, now, self.sent_bytes);
    }

    fn remember(&mut self, number: u64, sent_at: Time, sent_bytes: u64) {
        if self.pings.len() == REMEMBERED_PINGS {
            self.pings.pop_front();
        }
        self.pings.insert(self.pings.partition_point(|&(other, ..)| other < number), (number, sent_at, sent_bytes));
    }

    /// Whether it names what was never sent, as far as this memory knows.
    pub fn is_outrun_by(&self, ack: &Ack) -> bool {
        let mut held = self.streams.iter().zip([&ack.live].into_iter().chain(&ack.bulk));
        ack.number > self.last_number || held.any(|(stream, held)| held.through > stream.fresh_offset())
    }

    /// Whether it is newer than any before, and yet takes back bytes that were acknowledged. Those are gone from here.
    pub fn is_taken_back_by(&self, ack: &Ack) -> bool {
        let mut held = self.streams.iter().zip([&ack.live].into_iter().chain(&ack.bulk));
        ack.number > self.acknowledged_number && held.any(|(stream, held)| held.through < stream.undelivered().start)
    }

    /// `None` if it names no newer packet than those before it.
    pub fn acknowledge(&mut self, ack: &Ack, rtt: Duration) -> Option<Feedback> {
        let held = || [&ack.live].into_iter().chain(&ack.bulk);
        let is_sound = self.streams.iter().zip(held()).all(|(stream, held)| stream.admits(held));
        if !is_sound || !(self.acknowledged_number..=self.last_number).contains(&ack.number) {
            return None;
        }
        self.streams.iter_mut().zip(held()).for_each(|(stream, held)| stream.acknowledge(held));
        let is_news = std::mem::replace(&mut self.acknowledged_number, ack.number) < ack.number;

        let mut feedback = Feedback::default();
        while let Some((number, at, sent_bytes)) = self.pings.pop_front_if(|(number, ..)| *number <= ack.number) {
            feedback.sent_at = Some(at).filter(|_| number == ack.number);
            feedback.later_bytes = self.sent_bytes - sent_bytes;
        }
        if self.pings.is_empty() {
            self.pings.shrink_to(8);
        }
        if let Ok(at) = self.flight.binary_search_by_key(&ack.number, |sent| sent.number) {
            feedback.sent_at = Some(self.flight[at].at);
            feedback.later_bytes = self.sent_bytes - self.flight[at].sent_bytes;
        }
        let presumed = self.presumed.take_if(|sent| sent.number <= ack.number);
        feedback.largest_lost = presumed.filter(|sent| self.is_missing(sent)).map(|sent| (sent.packet_bytes, sent.at));
        // While packets overtake each other, one that left only just before the newest may yet turn up.
        let may_be_late = |sent: &Sent| ack.reordered && feedback.sent_at.is_none_or(|at| at - sent.at < rtt / 4);
        let judged = self
            .flight
            .iter()
            .take_while(|sent| sent.number <= ack.number && !(may_be_late(sent) && self.is_missing(sent)));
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
        // The headers of the data in flight are left out, as they are from the window.
        let headers = self.flight_packet_bytes - self.flight_bytes;
        feedback.later_bytes = feedback.later_bytes.saturating_sub(headers).max(self.flight_bytes);
        is_news.then_some(feedback)
    }

    /// Gives up on the oldest packets in flight, until about this many bytes wait to be sent again.
    pub fn presume_lost(&mut self, bytes: u64) {
        let keep = self.flight_bytes.saturating_sub(bytes);
        while let Some(sent) = self.flight.pop_front_if(|_| self.flight_bytes > keep) {
            self.land(&sent);
            self.remember(sent.number, sent.at, sent.sent_bytes);
            self.presumed = self.presumed.take().into_iter().chain([sent]).max_by_key(|sent| sent.packet_bytes);
        }
    }

    /// Takes a packet out of flight. False if some of it has to be sent again.
    fn land(&mut self, sent: &Sent) -> bool {
        self.flight_packet_bytes -= (sent.packet_bytes + OVERHEAD_BYTES) as u64;
        self.flight_bytes -= sent.bytes.end - sent.bytes.start;
        self.streams[sent.channel as usize].land(&sent.bytes)
    }

    fn is_missing(&self, sent: &Sent) -> bool {
        self.stream(sent.channel).missing(&sent.bytes).is_some()
    }
}
