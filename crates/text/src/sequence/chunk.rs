//! Up to a few hundred index entries, each in as few bytes as the largest needs. It is searched without unpacking.

use super::run::COUNTER_BITS;
use crate::Error;
use crate::bytes::Reader;
use smallvec::SmallVec;
use std::ops::Range;

const MAX_LEAF_BITS: u32 = 64 - COUNTER_BITS;
const HEADER_BYTES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexEntry {
    pub counter: u64,
    pub leaf: usize,
}

/// An entry is its counter less `base`, and below that its leaf in `leaf_bits`, together `stride` bytes long.
#[derive(Clone, Copy)]
struct ChunkHeader {
    base: u64,
    len: usize,
    leaf_bits: u32,
    stride: usize,
}

impl ChunkHeader {
    #[inline]
    fn from_bytes(bytes: [u8; HEADER_BYTES]) -> ChunkHeader {
        let word = u64::from_le_bytes(bytes);
        let (len, leaf_bits, stride) = ((word >> 8) as u16, (word as u8 >> 3).into(), word as usize % 8 + 1);
        ChunkHeader { base: word >> 24, len: len.into(), leaf_bits, stride }
    }

    fn to_bytes(self) -> [u8; HEADER_BYTES] {
        let low = self.len << 8 | (self.leaf_bits as usize) << 3 | (self.stride - 1);
        (self.base << 24 | low as u64).to_le_bytes()
    }

    #[inline]
    fn encode(self, entry: IndexEntry) -> Option<u64> {
        let word = entry.counter.checked_sub(self.base)? << self.leaf_bits | entry.leaf as u64;
        (entry.leaf >> self.leaf_bits == 0 && word <= u64::MAX >> (64 - 8 * self.stride)).then_some(word)
    }

    /// Where an entry starts.
    #[inline]
    fn offset(self, index: usize) -> usize {
        HEADER_BYTES + index * self.stride
    }
}

/// A header and then the entries, in order. Most streams write to a document once or twice, and need no allocation.
#[derive(Clone)]
pub struct Chunk(SmallVec<[u8; 16]>);

impl Chunk {
    /// There must be at least one entry.
    pub fn new(entries: &[IndexEntry]) -> Chunk {
        let bits = |number: u64| 64 - number.leading_zeros();
        let (base, len) = (entries[0].counter, entries.len());
        let leaf_bits = bits(entries.iter().fold(0, |all, entry| all | entry.leaf as u64));
        let used = leaf_bits + bits(entries[len - 1].counter - base);
        let stride = used.div_ceil(8).max(2);
        let leaf_bits = (leaf_bits + (stride * 8 - used) / 3).min(MAX_LEAF_BITS);
        let header = ChunkHeader { base, len, leaf_bits, stride: stride as usize };
        let mut bytes = SmallVec::with_capacity(header.offset(len));
        bytes.extend_from_slice(&header.to_bytes());
        for &entry in entries {
            bytes.extend_from_slice(&header.encode(entry).expect("made to fit").to_le_bytes()[..header.stride]);
        }
        Chunk(bytes)
    }

    pub fn read(reader: &mut Reader) -> Result<Chunk, Error> {
        let header = ChunkHeader::from_bytes(Reader(reader.0).array()?);
        Ok(Chunk(SmallVec::from_slice(reader.take(header.offset(header.len) as u64)?)))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.header().len
    }

    #[inline]
    pub fn get(&self, index: usize) -> IndexEntry {
        decode(&self.0, self.header(), index)
    }

    #[inline]
    pub fn last(&self) -> IndexEntry {
        self.get(self.len() - 1)
    }

    pub fn entries(&self) -> impl Iterator<Item = IndexEntry> + '_ {
        let (bytes, header) = (self.bytes(), self.header());
        (0..header.len).map(move |index| decode(bytes, header, index))
    }

    /// How many entries are at or before `counter`.
    #[inline]
    pub fn count_through(&self, counter: u64) -> usize {
        let (bytes, header) = (self.bytes(), self.header());
        let (mut low, mut size) = (0, header.len);
        while size > 1 {
            let middle = low + size / 2;
            low = std::hint::select_unpredictable(decode(bytes, header, middle).counter <= counter, middle, low);
            size -= size / 2;
        }
        low + usize::from(decode(bytes, header, low).counter <= counter)
    }

    /// Puts `entries` in the place of those in `range`.
    pub fn splice(&mut self, range: Range<usize>, entries: &[IndexEntry]) {
        let header = self.header();
        if entries.iter().any(|&entry| header.encode(entry).is_none()) {
            let mut all: Vec<IndexEntry> = self.entries().collect();
            all.splice(range, entries.iter().copied());
            return *self = Chunk::new(&all);
        }
        let (len, tail) = (header.len - range.len() + entries.len(), header.offset(range.end)..self.0.len());
        self.0.resize(tail.end.max(header.offset(len)), 0);
        self.0.copy_within(tail, header.offset(range.start + entries.len()));
        self.0.truncate(header.offset(len));
        let slots = self.0[header.offset(range.start)..].chunks_exact_mut(header.stride);
        for (slot, word) in slots.zip(entries.iter().filter_map(|&entry| header.encode(entry))) {
            slot.copy_from_slice(&word.to_le_bytes()[..header.stride]);
        }
        self.0[..HEADER_BYTES].copy_from_slice(&ChunkHeader { len, ..header }.to_bytes());
    }

    pub fn shrink(&mut self) {
        if self.heap_bytes() > self.0.len() {
            self.0.shrink_to_fit();
        }
    }

    pub fn heap_bytes(&self) -> usize {
        if self.0.spilled() { self.0.capacity() } else { 0 }
    }

    #[inline]
    fn header(&self) -> ChunkHeader {
        ChunkHeader::from_bytes(*self.0.first_chunk().expect("a chunk starts with its header"))
    }
}

/// Loads the word that ends with the entry. The header makes sure that there is one.
#[inline]
fn decode(bytes: &[u8], header: ChunkHeader, index: usize) -> IndexEntry {
    let word = u64::from_le_bytes(*bytes[..header.offset(index + 1)].last_chunk().expect("the header comes first"));
    let word = word >> (64 - 8 * header.stride);
    let counter = header.base + (word >> header.leaf_bits);
    IndexEntry { counter, leaf: (word & ((1 << header.leaf_bits) - 1)) as usize }
}
