//! The streams that have left something in one document, each in a numbered slot.

use super::index::Index;
use super::run::{self, COUNTER_BITS, COUNTER_LIMIT, Name};
use crate::{Id, StreamId};
use std::ops;

/// The last slot is kept for [`run::LIVE`].
pub const MAX_STREAMS: usize = (1 << (64 - COUNTER_BITS)) - 1;

#[derive(Clone)]
pub struct Stream {
    pub id: StreamId,
    /// Every edit of the stream to this document below this counter has been applied. Zero in a vacant slot.
    pub next: u64,
    /// How many markers name one of its deletes.
    pub markers: u64,
    pub index: Index,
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
            self.slots.push(Stream { id, next: 0, markers: 0, index: Index::default() });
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
            if stream.index.is_empty() && stream.markers == 0 && finished(stream) {
                stream.next = 0;
                self.vacant.push(slot);
            }
            stream.next > 0
        });
        self.slots.shrink_to_fit();
        self.sorted.shrink_to_fit();
        self.vacant.shrink_to_fit();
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
