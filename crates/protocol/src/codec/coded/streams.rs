//! The streams that a link has mentioned. Each costs its eight bytes once.

use super::odds::{Odds, Table};
use super::size::Size;
use crate::codec::{Malformed, require};
use driftline_text::StreamId;
use driftline_text::coding::Coder;
use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;

/// When they are all taken, slots are reused in turn. A forgotten stream only costs its full name again.
const SLOTS: usize = 2048;
const LEAN_SLOTS: usize = 512;

#[derive(Clone, Copy)]
pub struct KnownStream {
    pub id: StreamId,
    /// The counter after its last change on this link. Until it has one, the highest that others have named.
    pub next: u64,
    /// The document of that change, or 0.
    pub doc: u32,
}

#[derive(Clone, Default)]
pub struct StreamTable {
    size: Size,
    pub slots: Vec<KnownStream>,
    /// Hashed by their streams. A map that kept those too would take six times as much.
    taken: HashTable<u16>,
    mentioned: usize,
    is_new: Odds,
    slot: Table<SLOTS>,
}

impl StreamTable {
    pub fn new(size: Size) -> StreamTable {
        StreamTable { size, ..StreamTable::default() }
    }

    /// Gives its slot.
    pub fn code(&mut self, coder: &mut impl Coder, known: Option<StreamId>) -> Result<usize, Malformed> {
        let slot = known.and_then(|id| self.slot_of(id));
        if !coder.flag(&mut self.is_new, slot.is_none()) {
            let slot = self.slot.symbol(coder, slot.unwrap_or(0).into());
            return require(slot < self.slots.len()).map(|()| slot);
        }
        let stream = KnownStream { id: StreamId(coder.bits(known.map_or(0, |id| id.0), 64)), next: 0, doc: 0 };
        let slot = self.mentioned % self.size.pick([SLOTS, LEAN_SLOTS]);
        require(self.slot_of(stream.id).is_none())?;
        self.mentioned += 1;
        match self.slots.get_mut(slot) {
            Some(old) => {
                let forgotten = FxBuildHasher.hash_one(std::mem::replace(old, stream).id);
                self.taken.find_entry(forgotten, |&it| usize::from(it) == slot).expect("every slot is listed").remove();
            }
            None => push_sparingly(&mut self.slots, stream),
        }
        let hash = |&slot: &u16| FxBuildHasher.hash_one(self.slots[usize::from(slot)].id);
        self.taken.insert_unique(hash(&(slot as u16)), slot as u16, hash);
        Ok(slot)
    }

    pub fn get(&self, id: StreamId) -> Option<&KnownStream> {
        self.slot_of(id).map(|slot| &self.slots[usize::from(slot)])
    }

    pub fn slot_of(&self, id: StreamId) -> Option<u16> {
        self.taken.find(FxBuildHasher.hash_one(id), |&slot| self.slots[usize::from(slot)].id == id).copied()
    }

    /// The stream, unless its slot has been reused.
    #[inline]
    pub fn at(&mut self, slot: usize, id: StreamId) -> Option<&mut KnownStream> {
        Some(&mut self.slots[slot]).filter(|stream| stream.id == id)
    }
}

/// A hub keeps dozens of contexts, and doubling would waste a quarter of each.
pub fn push_sparingly<T>(items: &mut Vec<T>, item: T) {
    if items.len() == items.capacity() {
        items.reserve_exact(items.len() / 8 + 4);
    }
    items.push(item);
}
