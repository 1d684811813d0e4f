//! The streams that have left something in one document, each in a numbered slot.

use super::index::LeafIndex;
use super::run::{self, COUNTER_BITS, COUNTER_LIMIT, Name};
use crate::bytes::{Reader, put_varint};
use crate::{Error, Id, StreamId};
use std::ops;

/// The last slot is kept for [`run::LIVE`].
const MAX_STREAMS: usize = (1 << (64 - COUNTER_BITS)) - 1;

const BAD_STREAM: Error = Error::Corrupt("a stream is out of bounds");

#[derive(Clone)]
pub struct Stream {
    pub id: StreamId,
    /// Every edit of the stream to this document below this counter has been applied. Zero in a vacant slot.
    pub next: u64,
    /// How many markers name one of its deletes.
    pub markers: u64,
    pub index: LeafIndex,
}

impl Stream {
    /// Whether no character or marker names it.
    pub fn has_left_nothing(&self) -> bool {
        self.index.is_empty() && self.markers == 0
    }
}

#[derive(Clone, Default)]
pub struct Streams {
    slots: Vec<Stream>,
    /// The slots in use, by stream id.
    sorted: Vec<u32>,
    vacant: Vec<u32>,
    /// The slot that wrote last, and will likely write next.
    recent: usize,
}

impl Streams {
    #[inline]
    pub fn slot(&self, id: StreamId) -> Option<usize> {
        if self.slots.get(self.recent).is_some_and(|stream| stream.id == id && stream.next > 0) {
            return Some(self.recent);
        }
        self.search(id).ok().map(|at| self.sorted[at] as usize)
    }

    /// Notes that the stream in `slot`, or else the new stream `id`, has written up to `next`.
    #[inline]
    pub fn advance(&mut self, slot: Option<usize>, id: StreamId, next: u64) -> usize {
        self.recent = slot.unwrap_or_else(|| self.admit(id));
        self.slots[self.recent].next = next;
        self.recent
    }

    fn admit(&mut self, id: StreamId) -> usize {
        let slot = self.vacant.pop().map_or(self.slots.len(), |slot| slot as usize);
        if slot == self.slots.len() {
            if slot == self.slots.capacity() {
                self.slots.reserve_exact(slot / 4 + 2);
            }
            self.slots.push(Stream { id, next: 0, markers: 0, index: LeafIndex::default() });
        }
        self.slots[slot].id = id;
        let (Ok(at) | Err(at)) = self.search(id);
        self.sorted.insert(at, slot as u32);
        slot
    }

    #[inline]
    pub fn name(&self, id: Id) -> Option<Name> {
        self.slot(id.stream).filter(|_| id.counter < COUNTER_LIMIT).map(|slot| run::name(slot, id.counter))
    }

    #[inline]
    pub fn id(&self, name: Name) -> Id {
        Id { stream: self.slots[run::slot(name)].id, counter: run::counter(name) }
    }

    /// The streams, by id.
    pub fn iter(&self) -> impl Iterator<Item = &Stream> {
        self.sorted.iter().map(|&slot| &self.slots[slot as usize])
    }

    pub fn slots(&self) -> &[Stream] {
        &self.slots
    }

    pub fn slots_mut(&mut self) -> &mut [Stream] {
        &mut self.slots
    }

    pub fn is_full(&self) -> bool {
        self.sorted.len() >= MAX_STREAMS
    }

    /// Vacates the slots of streams that have nothing left here and are `finished`, and gives back spare room.
    pub fn forget(&mut self, finished: impl Fn(&Stream) -> bool) {
        self.sorted.retain(|&slot| {
            let stream = &mut self.slots[slot as usize];
            stream.index.shrink();
            if stream.has_left_nothing() && finished(stream) {
                stream.next = 0;
                self.vacant.push(slot);
            }
            stream.next > 0
        });
        self.slots.shrink_to_fit();
        self.sorted.shrink_to_fit();
        self.vacant.shrink_to_fit();
    }

    /// Writes every slot, and then their order.
    pub fn write(&self, out: &mut Vec<u8>) {
        put_varint(out, self.slots.len() as u64);
        for stream in &self.slots {
            out.extend_from_slice(&stream.id.0.to_le_bytes());
            put_varint(out, stream.next);
            put_varint(out, stream.markers);
            stream.index.write(out);
        }
        self.sorted.iter().for_each(|&slot| put_varint(out, slot.into()));
    }

    /// Checks the ids and counters, but not the marker counts or the indexes.
    pub fn read(reader: &mut Reader) -> Result<Streams, Error> {
        let count = reader.count(MAX_STREAMS)?;
        let mut streams = Streams { slots: Vec::with_capacity(count), ..Streams::default() };
        for slot in 0..count {
            let (id, next, markers) =
                (StreamId(u64::from_le_bytes(reader.array()?)), reader.varint()?, reader.varint()?);
            streams.slots.push(Stream { id, next, markers, index: LeafIndex::read(reader)? });
            streams.vacant.extend((next == 0).then_some(slot as u32));
        }
        streams.sorted.reserve_exact(count - streams.vacant.len());
        let mut previous = None;
        for _ in streams.vacant.len()..count {
            let slot = reader.varint()?;
            let sound = |stream: &&Stream| previous < Some(stream.id) && (1..COUNTER_LIMIT).contains(&stream.next);
            previous = Some(streams.slots.get(slot as usize).filter(sound).ok_or(BAD_STREAM)?.id);
            streams.sorted.push(slot as u32);
        }
        Ok(streams)
    }

    /// Streams that have written up to the given ids, which are in order, and have nothing else yet.
    pub fn up_to(frontier: &[Id]) -> Result<Streams, Error> {
        let sound = frontier.is_sorted_by(|a, b| a.stream < b.stream)
            && frontier.iter().all(|next| (1..COUNTER_LIMIT).contains(&next.counter))
            && frontier.len() <= MAX_STREAMS;
        let stream =
            |next: &Id| Stream { id: next.stream, next: next.counter, markers: 0, index: LeafIndex::default() };
        let (slots, sorted) = (frontier.iter().map(stream).collect(), (0..frontier.len() as u32).collect());
        sound.then_some(Streams { slots, sorted, ..Streams::default() }).ok_or(BAD_STREAM)
    }

    /// Whether `id` is of a known stream, and one that it has used.
    pub fn has_passed(&self, id: Id) -> bool {
        self.slot(id.stream).is_some_and(|slot| id.counter < self.slots[slot].next)
    }

    pub fn vacant_bytes(&self) -> usize {
        self.vacant.len() * size_of::<Stream>()
    }

    pub fn heap_bytes(&self) -> usize {
        let indexes: usize = self.slots.iter().map(|stream| stream.index.heap_bytes()).sum();
        let numbers = self.sorted.capacity() + self.vacant.capacity();
        indexes + self.slots.capacity() * size_of::<Stream>() + numbers * size_of::<u32>()
    }

    fn search(&self, id: StreamId) -> Result<usize, usize> {
        self.sorted.binary_search_by_key(&id, |&slot| self.slots[slot as usize].id)
    }
}

impl ops::Index<usize> for Streams {
    type Output = Stream;

    #[inline]
    fn index(&self, slot: usize) -> &Stream {
        &self.slots[slot]
    }
}

impl ops::IndexMut<usize> for Streams {
    #[inline]
    fn index_mut(&mut self, slot: usize) -> &mut Stream {
        &mut self.slots[slot]
    }
}
