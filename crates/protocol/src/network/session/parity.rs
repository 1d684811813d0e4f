//! Forward error correction, for links on which asking again takes most of a second.
//!
//! A small packet is simply repeated in the next. Larger ones are followed, a few at a time, by a **parity** that can
//! stand in for any one of them: their stretch of the stream, folded onto itself with exclusive-or at the width of the
//! widest. A gap no wider than that touches each column once, so the bytes around it give it back.

use crate::network::wire::{MAX_PACKET_BYTES, Parity};
use crate::time::Time;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// A packet with no more data than this is repeated. Its headers cost more than that.
pub const REPEATED_BYTES: u64 = 64;
/// A parity follows this long after the first packet that it covers, which takes in five batches of edits.
const GROUP_SPAN: Duration = Duration::from_millis(820);
/// A group ends sooner at either of these. More packets would often lose two, and the receiver keeps no more bytes.
const MAX_GROUP_PACKETS: usize = 12;
const MAX_GROUP_BYTES: usize = 8 * MAX_PACKET_BYTES;
/// With a shorter round trip, sending again is as quick.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(400);
/// A link that delivers this many packets in a row is not worth protecting, until it loses one.
const CLEAN_PACKETS: u32 = 2000;

/// After an outage, all that people wait for is in the next few seconds' packets, and one loss holds up the rest.
const HURRY: Duration = Duration::from_secs(3);
/// Then a parity waits only this long for more to cover, once nothing is queued.
const HURRIED_SPAN: Duration = Duration::from_millis(40);

/// The sender's side: whether the link is worth protecting, and the packets that await a parity.
#[derive(Default)]
pub struct Guard {
    clean_packets: u32,
    group: Option<Group>,
    hurried_until: Time,
}

pub struct Group {
    pub bytes: Range<u64>,
    pub width: usize,
    packets: usize,
    closes_at: Time,
}

impl Guard {
    pub fn observe(&mut self, delivered_packets: u32, lost_packets: u32) {
        self.clean_packets = if lost_packets > 0 { 0 } else { self.clean_packets.saturating_add(delivered_packets) };
    }

    pub fn is_needed(&self, rtt: Duration) -> bool {
        self.clean_packets < CLEAN_PACKETS && rtt >= LONG_ROUND_TRIP
    }

    /// The link is back.
    pub fn hurry(&mut self, now: Time) {
        (self.hurried_until, self.group) = (now + HURRY, None);
    }

    pub fn is_hurried(&self, now: Time) -> bool {
        now < self.hurried_until
    }

    /// A packet has carried these bytes.
    pub fn cover(&mut self, now: Time, bytes: Range<u64>, is_last: bool) {
        let fresh = Group { bytes: bytes.start..bytes.start, width: 0, packets: 0, closes_at: now + GROUP_SPAN };
        let mut group = self.group.take().filter(|group| group.bytes.end == bytes.start).unwrap_or(fresh);
        group.width = group.width.max((bytes.end - bytes.start) as usize);
        (group.bytes.end, group.packets) = (bytes.end, group.packets + 1);
        let has_room = (group.bytes.end - group.bytes.start) as usize + MAX_PACKET_BYTES <= MAX_GROUP_BYTES;
        if group.packets == MAX_GROUP_PACKETS || !has_room {
            group.closes_at = now;
        } else if self.is_hurried(now) {
            group.closes_at = now + if is_last { HURRIED_SPAN } else { GROUP_SPAN };
        }
        self.group = Some(group);
    }

    pub fn parity_at(&self) -> Time {
        self.group.as_ref().map_or(Time::NEVER, |group| group.closes_at)
    }

    /// The group whose parity is due. Ordinarily a lone packet gets none: that would double the cost of a quiet link.
    pub fn close(&mut self, now: Time) -> Option<Group> {
        let group = self.group.take_if(|group| now >= group.closes_at)?;
        (self.is_hurried(now) || group.packets > 1 && group.width as u64 > REPEATED_BYTES).then_some(group)
    }
}

/// How many of the waiting bytes go into the next packet, which has room for so many. A parity is as wide as the widest
/// packet, so a batch that takes two or three fills them evenly.
pub fn even_share(waiting_bytes: usize, room_bytes: usize) -> usize {
    match waiting_bytes.div_ceil(room_bytes.max(1)) {
        packets @ (2 | 3) => waiting_bytes.div_ceil(packets),
        _ => room_bytes,
    }
}

/// `bytes` lie `at` this distance from the start of the parity's stretch.
pub fn fold(columns: &mut [u8], at: usize, bytes: &[u8]) {
    let (first, width) = (at % columns.len(), columns.len());
    let (head, rest) = bytes.split_at(bytes.len().min(width - first));
    for (from, row) in [(first, head)].into_iter().chain(rest.chunks(width).map(|row| (0, row))) {
        columns[from..].iter_mut().zip(row).for_each(|(column, byte)| *column ^= byte);
    }
}

/// The receiver's side: the end of the stream so far, which a parity may reach back into.
#[derive(Default)]
pub struct Recent(VecDeque<u8>);

impl Recent {
    pub fn push(&mut self, bytes: &[u8]) {
        let bytes = &bytes[bytes.len().saturating_sub(MAX_GROUP_BYTES)..];
        self.0.drain(..(self.0.len() + bytes.len()).saturating_sub(MAX_GROUP_BYTES));
        self.0.extend(bytes);
    }

    /// The bytes that are missing at `through`, if they are all that the parity's stretch lacks.
    pub fn rebuild(&mut self, parity: &Parity<'_>, through: u64, island: Option<&(u64, Vec<u8>)>) -> Option<Vec<u8>> {
        let end = Some(parity.bytes.end).filter(|_| parity.bytes.contains(&through))?;
        let (gap_end, after) = match island.filter(|(start, _)| *start < end) {
            Some((start, bytes)) => (*start, bytes.get(..(end - start) as usize)?),
            None => (end, &[][..]),
        };
        let gap = Some((gap_end - through) as usize).filter(|&gap| gap <= parity.columns.len())?;
        let recent = self.0.make_contiguous();
        let before = &recent[recent.len().checked_sub((through - parity.bytes.start) as usize)?..];
        let mut columns = parity.columns.to_vec();
        fold(&mut columns, 0, before);
        fold(&mut columns, before.len() + gap, after);
        Some(columns.iter().cycle().skip(before.len()).take(gap).copied().collect())
    }
}
