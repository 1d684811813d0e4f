//! One incoming stream of a session: it puts bytes in order, and cuts them into messages.

use super::lane::Lane;
use super::parity::Recent;
use crate::network::wire::{Held, MAX_ISLANDS, Parity};
use crate::time::Time;
use std::mem;

/// No sender goes further than this beyond the first byte that we lack.
pub const MAX_AHEAD_BYTES: u64 = 4 << 20;
/// Of an untrusted key's bytes, no more than this is kept beyond a gap.
const UNTRUSTED_AHEAD_BYTES: u64 = 64 << 10;
/// Only garbage claims more. A message tells of what its sender holds in memory, in a fraction of the room, and
/// nothing is allocated for it before it arrives.
const MAX_MESSAGE_BYTES: usize = 1 << 30;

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

#[derive(Default)]
pub struct Incoming {
    /// Every byte before this has been read.
    through: u64,
    /// The later ones, by offset. They never touch each other.
    islands: Vec<(u64, Vec<u8>)>,
    /// Kept only once the other end has sent a parity.
    recent: Option<Recent>,
    framer: Framer,
    /// Some of the stream has been thrown away, as all that follows will be.
    has_discarded: bool,
}

impl Incoming {
    /// Reads these bytes if they are next, and otherwise keeps them.
    pub fn receive(&mut self, now: Time, offset: u64, bytes: &[u8], reader: &mut Reader<'_>) -> Result<(), Garbled> {
        if offset > self.through {
            return self.keep(offset, bytes, reader.access);
        }
        self.read(now, offset, bytes, reader)?;
        self.read_kept(now, reader)
    }

    /// Keeps these bytes unread.
    pub fn keep(&mut self, offset: u64, bytes: &[u8], access: ReadAccess) -> Result<(), Garbled> {
        let (start, end) = (offset.max(self.through), offset + bytes.len() as u64);
        if end > self.through + MAX_AHEAD_BYTES {
            return Err(Garbled);
        }
        if start < end && (access == ReadAccess::Full || end <= self.through + UNTRUSTED_AHEAD_BYTES) {
            self.keep_island(start, &bytes[(start - offset) as usize..]);
        }
        Ok(())
    }

    /// Reads what was kept, as far as the first gap.
    pub fn read_kept(&mut self, now: Time, reader: &mut Reader<'_>) -> Result<(), Garbled> {
        while self.islands.first().is_some_and(|&(offset, _)| offset <= self.through) {
            let (offset, bytes) = self.islands.remove(0);
            self.read(now, offset, &bytes, reader)?;
        }
        Ok(())
    }

    /// The bytes of the first gap, if the parity can give them.
    pub fn rebuild(&mut self, parity: &Parity<'_>) -> Option<Vec<u8>> {
        self.recent.get_or_insert_default().rebuild(parity, self.through, self.islands.first())
    }

    fn read(&mut self, now: Time, offset: u64, bytes: &[u8], reader: &mut Reader<'_>) -> Result<(), Garbled> {
        let fresh = bytes.get((self.through - offset) as usize..).unwrap_or_default();
        let readable = match reader.access {
            _ if self.has_discarded => 0,
            ReadAccess::Full => fresh.len(),
            ReadAccess::FirstBytes(most) => fresh.len().min(most.saturating_sub(self.through) as usize),
        };
        self.through += fresh.len() as u64;
        if let Some(recent) = &mut self.recent {
            recent.push(fresh);
        }
        self.framer.feed(now, &fresh[..readable], reader)?;
        if readable < fresh.len() {
            (self.framer, self.has_discarded) = (Framer::default(), true);
        }
        Ok(())
    }

    pub fn through(&self) -> u64 {
        self.through
    }

    pub fn has_gap(&self) -> bool {
        !self.islands.is_empty()
    }

    pub fn has_discarded(&self) -> bool {
        self.has_discarded
    }

    /// When the message that is still incomplete began to arrive.
    pub fn receiving_since(&self) -> Option<Time> {
        self.framer.awaited.map(|_| self.framer.began)
    }

    pub fn held(&self) -> Held {
        let islands = self.islands.iter().map(|(start, bytes)| *start..start + bytes.len() as u64).collect();
        Held { through: self.through, islands }
    }

    /// If there are too many gaps the bytes are dropped, and will be sent again.
    fn keep_island(&mut self, offset: u64, bytes: &[u8]) {
        let mut at = self.islands.partition_point(|&(start, _)| start <= offset);
        if at > 0 && extend(&mut self.islands[at - 1], offset, bytes) {
            at -= 1;
        } else if self.islands.len() == MAX_ISLANDS {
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
                let header = Some(Lane::of_header(mem::take(&mut self.header)));
                self.awaited = Some(header.filter(|&(_, length)| length <= MAX_MESSAGE_BYTES).ok_or(Garbled)?);
                self.began = now;
            } else if self.header_bits >= 35 {
                return Err(Garbled);
            }
        }
    }
}
