//! Which leaf holds each character of one stream.
//!
//! A step function: an entry says that from its counter up to the next entry's, whatever exists is in one leaf. A
//! burst of typing mostly stays in one leaf, so it needs one entry however many runs it breaks into. Every entry
//! covers at least one character, and neighbouring entries name different leaves.

use super::run::{self, COUNTER_BITS, COUNTER_LIMIT, Name};
use crate::Error;
use crate::bytes::{Reader, put_varint};
use smallvec::{SmallVec, smallvec};

const LEAF_BITS: u32 = 64 - COUNTER_BITS;
const LEAF_MASK: u64 = (1 << LEAF_BITS) - 1;
const MAX_CHUNK: usize = 256;

/// A counter and a leaf in one word, which sorts by the counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry(u64);

impl Entry {
    #[inline]
    pub fn new(counter: u64, leaf: usize) -> Entry {
        Entry(counter << LEAF_BITS | leaf as u64)
    }

    #[inline]
    pub fn counter(self) -> u64 {
        self.0 >> LEAF_BITS
    }

    #[inline]
    pub fn leaf(self) -> usize {
        (self.0 & LEAF_MASK) as usize
    }
}

/// The first name of a run, and the leaf that has it from now on, if any.
#[derive(Clone, Copy)]
pub struct Move {
    pub name: Name,
    to: Option<u32>,
}

impl Move {
    #[inline]
    pub fn new(name: Name, to: Option<usize>) -> Move {
        Move { name, to: to.map(|leaf| leaf as u32) }
    }

    fn counter(&self) -> u64 {
        run::counter(self.name)
    }

    fn to(&self) -> Option<usize> {
        self.to.map(|leaf| leaf as usize)
    }
}

/// Most streams write to a document once or twice, and then this needs no allocation.
type Chunk = SmallVec<[Entry; 2]>;

/// Sorted entries, in chunks that are never empty.
#[derive(Clone, Default)]
pub struct Index(SmallVec<[Chunk; 1]>);

impl Index {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The last entry at or before `counter`.
    #[inline]
    pub fn at(&self, counter: u64) -> Option<Entry> {
        let last = *self.0.last()?.last()?;
        if last.counter() <= counter {
            return Some(last);
        }
        let (chunk, after) = self.search(counter);
        Some(self.0[chunk][after.checked_sub(1)?])
    }

    /// The first entry after `counter`.
    pub fn after(&self, counter: u64) -> Option<Entry> {
        let (chunk, after) = self.search(counter);
        self.entry(chunk, after)
    }

    /// Records a character that is newer than all the others.
    #[inline]
    pub fn append(&mut self, counter: u64, leaf: usize) {
        match self.0.last_mut() {
            Some(chunk) if chunk.last().is_some_and(|last| last.leaf() == leaf) => {}
            Some(chunk) if chunk.len() < MAX_CHUNK => chunk.push(Entry::new(counter, leaf)),
            _ => self.0.push(smallvec![Entry::new(counter, leaf)]),
        }
    }

    /// Records where runs went. `moves` is sorted, and has each run that this stream had in the leaf `from`.
    pub fn rehome(&mut self, from: usize, mut moves: &[Move]) {
        while let Some(changed) = moves.iter().find(|moved| moved.to() != Some(from)) {
            let (chunk, after) = self.search(changed.counter());
            let (old, next) = (self.0[chunk][after - 1], self.entry(chunk, after));
            let previous = self.0[chunk][..after - 1].last().or_else(|| self.0[..chunk].last()?.last());

            let end = next.map_or(COUNTER_LIMIT, Entry::counter);
            let covered;
            (covered, moves) = moves.split_at(moves.iter().take_while(|moved| moved.counter() < end).count());
            let (mut current, mut entries) = (previous.map(|entry| entry.leaf()), SmallVec::<[Entry; 4]>::new());
            for moved in covered.iter().filter(|moved| moved.counter() >= old.counter()) {
                if let Some(leaf) = moved.to().filter(|&leaf| Some(leaf) != current) {
                    entries.push(Entry::new(moved.counter(), leaf));
                    current = Some(leaf);
                }
            }
            self.replace(chunk, after - 1, &entries);
            if let Some(next) = next.filter(|next| Some(next.leaf()) == current) {
                let (chunk, after) = self.search(next.counter());
                self.replace(chunk, after - 1, &[]);
            }
        }
    }

    /// Writes the entries, with the leaves numbered afresh.
    pub fn write(&self, numbers: &[u32], out: &mut Vec<u8>) {
        put_varint(out, self.0.iter().map(|chunk| chunk.len() as u64).sum());
        for entry in self.0.iter().flatten() {
            out.extend_from_slice(&Entry::new(entry.counter(), numbers[entry.leaf()] as usize).0.to_le_bytes());
        }
    }

    pub fn read(reader: &mut Reader) -> Result<Index, Error> {
        let len = reader.varint()?;
        let (words, _) = reader.take(len.saturating_mul(8))?.as_chunks();
        let chunk = |words: &[[u8; 8]]| {
            let mut chunk = Chunk::with_capacity(words.len());
            chunk.extend(words.iter().map(|&word| Entry(u64::from_le_bytes(word))));
            chunk
        };
        Ok(Index(words.chunks(MAX_CHUNK * 3 / 4).map(chunk).collect()))
    }

    pub fn renumber(&mut self, numbers: &[u32]) {
        for entry in self.0.iter_mut().flatten() {
            *entry = Entry::new(entry.counter(), numbers[entry.leaf()] as usize);
        }
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry> + '_ {
        self.0.iter().flatten().copied()
    }

    /// Joins small chunks and gives back spare room.
    pub fn shrink(&mut self) {
        self.0.dedup_by(|chunk, previous| {
            let small = previous.len() + chunk.len() <= MAX_CHUNK / 2;
            if small {
                previous.append(chunk);
            }
            small
        });
        self.0.iter_mut().for_each(Chunk::shrink_to_fit);
        self.0.shrink_to_fit();
    }

    pub fn heap_bytes(&self) -> usize {
        let chunks = if self.0.spilled() { self.0.capacity() * size_of::<Chunk>() } else { 0 };
        chunks
            + self
                .0
                .iter()
                .filter(|chunk| chunk.spilled())
                .map(|chunk| chunk.capacity() * size_of::<Entry>())
                .sum::<usize>()
    }

    /// The chunk where `counter` belongs, and how many of its entries are at or before it.
    #[inline]
    fn search(&self, counter: u64) -> (usize, usize) {
        let chunk = self.0.partition_point(|chunk| chunk[0].counter() <= counter).saturating_sub(1);
        (chunk, self.0.get(chunk).map_or(0, |chunk| chunk.partition_point(|entry| entry.counter() <= counter)))
    }

    /// An entry of a chunk, or the first of the next.
    fn entry(&self, chunk: usize, index: usize) -> Option<Entry> {
        self.0.get(chunk)?.get(index).or_else(|| self.0.get(chunk + 1)?.first()).copied()
    }

    /// Puts any number of entries in the place of one.
    fn replace(&mut self, number: usize, index: usize, entries: &[Entry]) {
        let chunk = &mut self.0[number];
        if let Some((first, rest)) = entries.split_first() {
            chunk[index] = *first;
            chunk.insert_from_slice(index + 1, rest);
        } else {
            chunk.remove(index);
        }
        if chunk.is_empty() {
            self.0.remove(number);
        } else if chunk.len() > MAX_CHUNK {
            let parts: Vec<Chunk> = chunk.chunks(MAX_CHUNK * 5 / 8).map(Chunk::from_slice).collect();
            self.0.remove(number);
            self.0.insert_many(number, parts);
        }
    }
}
