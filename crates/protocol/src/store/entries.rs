//! A slot's contents in memory, with the places where its blocks will end.

use super::block::{self, HOLE};

/// Packed entries share a block until it is this long. A header then adds 3%.
const PACKED_BYTES: usize = if cfg!(test) { 24 } else { 256 };

/// Beyond this, the bytes grow by an eighth at a time.
const LONG_BYTES: usize = 8 << 20;

/// Entries for one slot. Damage on the disk costs whole entries, and leaves the others readable.
#[derive(Clone, Default)]
pub struct Entries {
    bytes: Vec<u8>,
    /// Where each block ends.
    blocks: Vec<(usize, Holds)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Holds {
    One,
    Packed,
    /// Entries may have been lost here.
    Hole,
}

/// As a single entry.
impl From<Vec<u8>> for Entries {
    fn from(bytes: Vec<u8>) -> Entries {
        Entries { blocks: Vec::from_iter((!bytes.is_empty()).then_some((bytes.len(), Holds::One))), bytes }
    }
}

impl Entries {
    /// Adds an entry with a checksum of its own, which takes seven bytes.
    pub fn push(&mut self, entry: &[u8]) {
        self.add(Holds::One, entry);
    }

    /// Adds an entry that shares a checksum, and so its fate, with a few of its neighbours.
    pub(crate) fn push_packed(&mut self, entry: &[u8]) {
        self.add(Holds::Packed, entry);
    }

    /// All of them, end to end.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(super) fn add(&mut self, holds: Holds, entry: &[u8]) {
        let last = self.blocks.len().checked_sub(1).and_then(|last| self.block(last));
        let has_room = |(last, bytes): (_, &[u8])| last == Holds::Packed && bytes.len() + entry.len() <= PACKED_BYTES;
        if holds == Holds::Packed && last.is_some_and(has_room) {
            self.blocks.pop();
        }
        if self.bytes.len() > LONG_BYTES && self.bytes.capacity() - self.bytes.len() < entry.len() {
            self.bytes.reserve_exact(entry.len() + self.bytes.len() / 8);
        }
        self.bytes.extend_from_slice(entry);
        self.blocks.push((self.bytes.len(), holds));
    }

    pub(super) fn prefetch(&self) {
        std::hint::black_box((self.bytes.last().copied(), self.blocks.last().copied()));
    }

    pub(super) fn block(&self, number: usize) -> Option<(Holds, &[u8])> {
        let &(end, holds) = self.blocks.get(number)?;
        Some((holds, &self.bytes[number.checked_sub(1).map_or(0, |before| self.blocks[before].0)..end]))
    }

    pub(super) fn blocks(&self) -> impl Iterator<Item = (Holds, &[u8])> {
        (0..).map_while(|number| self.block(number))
    }

    /// None if there is a hole.
    pub(super) fn whole(&self) -> Option<&[u8]> {
        self.blocks.iter().all(|&(_, holds)| holds != Holds::Hole).then_some(&self.bytes)
    }

    pub(super) fn check_invariants(&self) {
        assert!(self.blocks.is_sorted_by_key(|&(end, _)| end), "blocks follow one another");
        assert_eq!(self.blocks.last().map_or(0, |&(end, _)| end), self.bytes.len(), "every byte is in a block");
    }

    /// As the disk keeps them. They may be many megabytes, so the headers are put in where they lie.
    pub(super) fn into_blocks(mut self, key: u64) -> Vec<u8> {
        let header = |(holds, entries)| if holds == Holds::Hole { HOLE.to_vec() } else { block::header(key, entries) };
        let headers = Vec::from_iter(self.blocks().map(header));
        let mut shift = headers.iter().map(Vec::len).sum::<usize>();
        self.bytes.reserve_exact(shift);
        self.bytes.resize(self.bytes.len() + shift, 0);
        for (number, header) in headers.iter().enumerate().rev() {
            let start = number.checked_sub(1).map_or(0, |before| self.blocks[before].0);
            self.bytes.copy_within(start..self.blocks[number].0, start + shift);
            shift -= header.len();
            self.bytes[start + shift..][..header.len()].copy_from_slice(header);
        }
        self.bytes
    }
}
