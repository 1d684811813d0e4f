//! The streams that a link has mentioned. Each costs its eight bytes once.

use super::odds::{Odds, Table};
use crate::codec::{Malformed, require};
use driftline_text::StreamId;
use driftline_text::coding::Coder;
use rustc_hash::FxHashMap;

/// When they are all taken, slots are reused in turn. A forgotten stream only costs its full name again.
const SLOTS: usize = 2048;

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
    pub slots: Vec<KnownStream>,
    slot_of: FxHashMap<StreamId, u16>,
    mentioned: usize,
    is_new: Odds,
    slot: Table<SLOTS>,
}

impl StreamTable {
    /// Gives its slot.
    pub fn code(&mut self, coder: &mut impl Coder, known: Option<StreamId>) -> Result<usize, Malformed> {
        let slot = known.and_then(|id| self.slot_of.get(&id).copied());
        if !coder.flag(&mut self.is_new, slot.is_none()) {
            let slot = self.slot.symbol(coder, slot.unwrap_or(0).into());
            return require(slot < self.slots.len()).map(|()| slot);
        }
        let stream = KnownStream { id: StreamId(coder.bits(known.map_or(0, |id| id.0), 64)), next: 0, doc: 0 };
        let slot = self.mentioned % SLOTS;
        require(self.slot_of.insert(stream.id, slot as u16).is_none())?;
        self.mentioned += 1;
        match self.slots.get_mut(slot) {
            Some(old) => drop(self.slot_of.remove(&std::mem::replace(old, stream).id)),
            None => push_sparingly(&mut self.slots, stream),
        }
        Ok(slot)
    }

    pub fn get(&self, id: StreamId) -> Option<&KnownStream> {
        self.slot_of.get(&id).map(|&slot| &self.slots[usize::from(slot)])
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
