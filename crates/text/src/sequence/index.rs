//! Which leaf holds each character of one stream.
//!
//! A step function: an entry says that from its counter up to the next entry's, whatever exists is in one leaf. A
//! burst of typing mostly stays in one leaf, so it needs one entry however many runs it breaks into. Every entry
//! covers at least one character, and neighbouring entries name different leaves.

use super::chunk::{Chunk, IndexEntry};
use super::run::{self, COUNTER_LIMIT, Name};
use crate::Error;
use crate::bytes::{Reader, put_varint};
use smallvec::SmallVec;

const MAX_CHUNK: usize = 128;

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

/// Sorted entries, in chunks that are never empty.
#[derive(Clone, Default)]
pub struct LeafIndex(SmallVec<[Chunk; 1]>);

impl LeafIndex {
    /// The entries must be in order, and no two neighbours may have the same leaf.
    pub fn new(mut entries: impl Iterator<Item = IndexEntry>) -> LeafIndex {
        let next_chunk = || {
            let part: SmallVec<[IndexEntry; MAX_CHUNK]> = entries.by_ref().take(MAX_CHUNK * 7 / 8).collect();
            (!part.is_empty()).then(|| Chunk::new(&part))
        };
        LeafIndex(std::iter::from_fn(next_chunk).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(Chunk::len).sum()
    }

    /// The leaf that has `counter`, if any does.
    #[inline]
    pub fn leaf(&self, counter: u64) -> Option<usize> {
        let last = self.0.last()?.last();
        if last.counter <= counter {
            return Some(last.leaf);
        }
        let (chunk, after) = self.search(counter);
        Some(self.0[chunk].get(after.checked_sub(1)?).leaf)
    }

    /// The next counter after `counter` at which the leaf changes.
    pub fn step_after(&self, counter: u64) -> Option<u64> {
        let (chunk, after) = self.search(counter);
        self.entry(chunk, after).map(|entry| entry.counter)
    }

    /// Records a character that is newer than all the others.
    #[inline]
    pub fn append(&mut self, counter: u64, leaf: usize) {
        let entry = IndexEntry { counter, leaf };
        match self.0.last_mut() {
            Some(chunk) if chunk.last().leaf == leaf => {}
            Some(chunk) if chunk.len() < MAX_CHUNK => chunk.splice(chunk.len()..chunk.len(), &[entry]),
            _ => self.0.push(Chunk::new(&[entry])),
        }
    }

    /// Records where runs went. `moves` is sorted, and has each run that this stream had in the leaf `from`.
    pub fn rehome(&mut self, from: usize, mut moves: &[Move]) {
        while let Some(changed) = moves.iter().find(|moved| moved.to() != Some(from)) {
            let (chunk, after) = self.search(changed.counter());
            let (old, next) = (self.0[chunk].get(after - 1), self.entry(chunk, after));
            let previous =
                if after > 1 { Some(self.0[chunk].get(after - 2)) } else { self.0[..chunk].last().map(Chunk::last) };

            let end = next.map_or(COUNTER_LIMIT, |next| next.counter);
            let covered;
            (covered, moves) = moves.split_at(moves.iter().take_while(|moved| moved.counter() < end).count());
            let (mut current, mut entries) = (previous.map(|entry| entry.leaf), SmallVec::<[IndexEntry; 4]>::new());
            for moved in covered.iter().filter(|moved| moved.counter() >= old.counter) {
                if let Some(leaf) = moved.to().filter(|&leaf| Some(leaf) != current) {
                    entries.push(IndexEntry { counter: moved.counter(), leaf });
                    current = Some(leaf);
                }
            }
            self.replace(chunk, after - 1, &entries);
            if let Some(next) = next.filter(|next| Some(next.leaf) == current) {
                let (chunk, after) = self.search(next.counter);
                self.replace(chunk, after - 1, &[]);
            }
        }
    }

    /// The same index, with each leaf given a new number.
    pub fn renumbered(&self, numbers: &[u32]) -> LeafIndex {
        let entries = self.0.iter().flat_map(Chunk::entries);
        LeafIndex::new(entries.map(|entry| IndexEntry { leaf: numbers[entry.leaf] as usize, ..entry }))
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        put_varint(out, self.0.len() as u64);
        self.0.iter().for_each(|chunk| out.extend_from_slice(chunk.bytes()));
    }

    pub fn read(reader: &mut Reader) -> Result<LeafIndex, Error> {
        let count = reader.count(usize::MAX)?;
        let mut chunks = SmallVec::with_capacity(count);
        for _ in 0..count {
            chunks.push(Chunk::read(reader)?);
        }
        Ok(LeafIndex(chunks))
    }

    /// Joins small chunks and gives back spare room.
    pub fn shrink(&mut self) {
        if self.0.spilled() {
            self.0.dedup_by(|chunk, previous| {
                let small = previous.len() + chunk.len() <= MAX_CHUNK * 3 / 4;
                if small {
                    *previous = Chunk::new(&previous.entries().chain(chunk.entries()).collect::<Vec<_>>());
                }
                small
            });
            self.0.shrink_to_fit();
        }
        self.0.iter_mut().for_each(Chunk::shrink);
    }

    pub fn heap_bytes(&self) -> usize {
        let chunks = if self.0.spilled() { self.0.capacity() * size_of::<Chunk>() } else { 0 };
        chunks + self.0.iter().map(Chunk::heap_bytes).sum::<usize>()
    }

    /// The chunk where `counter` belongs, and how many of its entries are at or before it.
    #[inline]
    fn search(&self, counter: u64) -> (usize, usize) {
        let chunk = self.0.partition_point(|chunk| chunk.get(0).counter <= counter).saturating_sub(1);
        (chunk, self.0.get(chunk).map_or(0, |chunk| chunk.count_through(counter)))
    }

    /// An entry of a chunk, or the first of the next.
    fn entry(&self, chunk: usize, index: usize) -> Option<IndexEntry> {
        let within = self.0.get(chunk).filter(|chunk| index < chunk.len()).map(|chunk| chunk.get(index));
        within.or_else(|| Some(self.0.get(chunk + 1)?.get(0)))
    }

    /// Puts any number of entries in the place of one.
    fn replace(&mut self, number: usize, index: usize, entries: &[IndexEntry]) {
        let chunk = &mut self.0[number];
        if (1..=MAX_CHUNK).contains(&(chunk.len() - 1 + entries.len())) {
            return chunk.splice(index..index + 1, entries);
        }
        let mut all: Vec<IndexEntry> = self.0.remove(number).entries().collect();
        all.splice(index..=index, entries.iter().copied());
        self.0.insert_many(number, all.chunks(MAX_CHUNK * 5 / 8).map(Chunk::new));
    }
}
