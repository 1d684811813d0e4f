//! The receiving half of a session: it puts bytes in order, cuts them into messages, and decides when to acknowledge.

use super::lane::Lane;
use super::parity::Recent;
use crate::network::wire::{Ack, Arrival, Data, MAX_ISLANDS, Parity, Urgency};
use crate::time::Time;
use std::mem;
use std::time::Duration;

/// No sender goes further than this beyond the first byte that we lack.
pub const MAX_AHEAD_BYTES: u64 = 4 << 20;
/// Of an untrusted key's bytes, no more than this is kept beyond a gap.
const UNTRUSTED_AHEAD_BYTES: u64 = 64 << 10;
/// Only garbage claims more. A message tells of what its sender holds in memory, in a fraction of the room, and
/// nothing is allocated for it before it arrives.
const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// During a transfer, this much earns an acknowledgement at once.
pub const ACK_EVERY_BYTES: usize = 24 << 10;
/// How many packets a sign of reordering is remembered for.
const REORDER_MEMORY: u64 = 256;

/// The other end broke the framing, which only a faulty peer does.
#[derive(Debug)]
pub struct Garbled;

/// How much of the other end's stream is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadAccess {
    Full,
    /// The rest is acknowledged and thrown away. To refuse it would end the link, and an honest peer that has yet to
    /// hear that it is not trusted would never hear it.
    FirstBytes(u64),
}

/// Whoever takes the messages.
pub struct Reader<'a> {
    pub access: ReadAccess,
    pub deliver: &'a mut dyn FnMut(Lane, Vec<u8>),
}

pub struct Inbox {
    through: u64,
    /// Bytes beyond a gap, by offset. They never touch each other.
    islands: Vec<(u64, Vec<u8>)>,
    /// Kept only once the other end has sent a parity.
    recent: Option<Recent>,
    /// None once any of the stream has been thrown away.
    framer: Option<Framer>,
    newest: u64,
    newest_at: Time,
    arrival: Arrival,
    /// Of all the session's packets, headers included.
    pub received_bytes: u64,
    reordered_until: u64,
    ack_delay: Duration,
    ack_at: Time,
    unacknowledged_bytes: usize,
}

impl Inbox {
    pub fn new(now: Time, ack_delay: Duration) -> Inbox {
        Inbox {
            through: 0,
            islands: Vec::new(),
            recent: None,
            framer: Some(Framer::default()),
            newest: 0,
            newest_at: now,
            arrival: Arrival::default(),
            received_bytes: 0,
            reordered_until: 0,
            ack_delay,
            ack_at: Time::NEVER,
            unacknowledged_bytes: 0,
        }
    }

    pub fn receive(&mut self, now: Time, data: &Data<'_>, reader: &mut Reader<'_>) -> Result<(), Garbled> {
        let skipped = data.number > self.newest + 1;
        if data.number > self.newest {
            (self.newest, self.newest_at, self.arrival) = (data.number, now, Arrival::new(now, self.received_bytes));
        } else if data.number < self.newest {
            self.reordered_until = self.newest + REORDER_MEMORY;
        }
        let end = data.offset + data.bytes.len() as u64;
        if end > self.through + MAX_AHEAD_BYTES {
            return Err(Garbled);
        } else if data.offset > self.through {
            if reader.access == ReadAccess::Full || end <= self.through + UNTRUSTED_AHEAD_BYTES {
                self.keep_island(data.offset, data.bytes);
            }
        } else {
            self.accept(now, data.offset, data.bytes, reader)?;
            while self.islands.first().is_some_and(|&(offset, _)| offset <= self.through) {
                let (offset, bytes) = self.islands.remove(0);
                self.accept(now, offset, &bytes, reader)?;
            }
        }

        self.unacknowledged_bytes += data.bytes.len();
        let has_gap = !self.islands.is_empty();
        let is_pressing =
            (skipped && has_gap) || data.urgency != Urgency::Ordinary || self.unacknowledged_bytes >= ACK_EVERY_BYTES;
        self.ack_at = self.ack_at.min(match (is_pressing, has_gap) {
            (true, _) => now,
            // The report of the gap may itself be lost.
            (false, true) => now + self.ack_delay / 4,
            (false, false) => now + self.ack_delay,
        });
        Ok(())
    }

    /// Fills the first gap, if the parity can. Returns whether it did.
    pub fn repair(&mut self, now: Time, parity: &Parity<'_>, reader: &mut Reader<'_>) -> Result<bool, Garbled> {
        let recent = self.recent.get_or_insert_default();
        let Some(bytes) = recent.rebuild(parity, self.through, self.islands.first()) else { return Ok(false) };
        let data = Data { urgency: Urgency::Ordinary, number: self.newest, offset: self.through, bytes: &bytes };
        self.receive(now, &data, reader).map(|()| true)
    }

    fn accept(&mut self, now: Time, offset: u64, bytes: &[u8], reader: &mut Reader<'_>) -> Result<(), Garbled> {
        let fresh = bytes.get((self.through - offset) as usize..).unwrap_or_default();
        let readable = match reader.access {
            ReadAccess::Full => fresh.len(),
            ReadAccess::FirstBytes(most) => fresh.len().min(most.saturating_sub(self.through) as usize),
        };
        self.through += fresh.len() as u64;
        if let Some(recent) = &mut self.recent {
            recent.push(fresh);
        }
        self.framer.iter_mut().try_for_each(|framer| framer.feed(now, &fresh[..readable], reader))?;
        self.framer.take_if(|_| readable < fresh.len());
        Ok(())
    }

    pub fn has_discarded(&self) -> bool {
        self.framer.is_none()
    }

    /// When the message that is still incomplete began to arrive.
    pub fn receiving_since(&self) -> Option<Time> {
        self.framer.as_ref().and_then(|framer| framer.awaited.map(|_| framer.began))
    }

    /// Keeps bytes that lie beyond a gap. If there are too many gaps they are dropped, and will be sent again.
    fn keep_island(&mut self, offset: u64, bytes: &[u8]) {
        let mut at = self.islands.partition_point(|&(start, _)| start <= offset);
        if at > 0 && extend(&mut self.islands[at - 1], offset, bytes) {
            at -= 1;
        } else if bytes.is_empty() || self.islands.len() == MAX_ISLANDS {
            return;
        } else {
            self.islands.insert(at, (offset, bytes.to_vec()));
        }
        while let [island, (next, bytes), ..] = &mut self.islands[at..]
            && extend(island, *next, bytes)
        {
            self.islands.remove(at + 1);
        }
    }

    pub fn ack_at(&self) -> Time {
        self.ack_at
    }

    /// Every packet carries one.
    pub fn acknowledge(&mut self, now: Time) -> Ack {
        (self.ack_at, self.unacknowledged_bytes) = (Time::NEVER, 0);
        Ack {
            number: self.newest,
            delay_micros: now.micros.saturating_sub(self.newest_at.micros),
            arrival: self.arrival,
            through: self.through,
            islands: self.islands.iter().map(|(start, bytes)| *start..start + bytes.len() as u64).collect(),
            reordered: self.newest < self.reordered_until,
        }
    }
}

/// Adds bytes that start at or after the island's start. False if they do not touch it.
fn extend((start, held): &mut (u64, Vec<u8>), offset: u64, bytes: &[u8]) -> bool {
    let Some(overlap) = (*start + held.len() as u64).checked_sub(offset) else { return false };
    held.extend_from_slice(bytes.get(overlap as usize..).unwrap_or_default());
    true
}

/// Cuts the stream into messages. Each starts with a number that holds its length and its lane.
#[derive(Default)]
struct Framer {
    header: u64,
    header_bits: u32,
    awaited: Option<(Lane, usize)>,
    began: Time,
    message: Vec<u8>,
}

impl Framer {
    fn feed(&mut self, now: Time, mut bytes: &[u8], reader: &mut Reader<'_>) -> Result<(), Garbled> {
        loop {
            if let Some((lane, length)) = self.awaited {
                let (part, rest) = bytes.split_at(bytes.len().min(length - self.message.len()));
                self.message.extend_from_slice(part);
                if self.message.len() < length {
                    return Ok(());
                }
                (reader.deliver)(lane, mem::take(&mut self.message));
                (self.awaited, bytes) = (None, rest);
            }
            let Some((&byte, rest)) = bytes.split_first() else { return Ok(()) };
            bytes = rest;
            self.header |= u64::from(byte & 0x7f) << self.header_bits;
            self.header_bits += 7;
            if byte < 0x80 {
                self.header_bits = 0;
                let header = Lane::of_header(mem::take(&mut self.header));
                self.awaited = Some(header.filter(|&(_, length)| length <= MAX_MESSAGE_BYTES).ok_or(Garbled)?);
                self.began = now;
            } else if self.header_bits >= 35 {
                return Err(Garbled);
            }
        }
    }
}
