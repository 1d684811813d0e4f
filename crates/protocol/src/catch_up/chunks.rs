//! The chunks of a neighbour's last long ledger update or subscription, and of those since that were cut short.
//!
//! Such a message is made anew for each link, but most of it is as before. A chunk ends where the bytes just before say
//! so, and not at a fixed place. So what has not changed falls into the same chunks again, wherever it now stands.

use super::neighbours::slot_of;
use crate::identity::Key;
use crate::store::{Kind, Slot, Store};

/// A new link can list hardly more. With so many, what is kept begins again.
pub const MOST_CHUNKS: usize = 340;

/// The start of a chunk's hash.
pub type ChunkName = [u8; 6];

/// Two chunks may share a name, so the whole message needs a check of its own.
pub fn name_chunk(chunk: &[u8]) -> ChunkName {
    *blake3::hash(chunk).as_bytes().first_chunk().expect("a hash is longer")
}

/// None is empty or has over `most_bytes`, and they have about half that.
pub fn cut_into_chunks(bytes: &[u8], most_bytes: usize) -> impl Iterator<Item = &[u8]> {
    const FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
    // Longer than any name, since those may differ in only a letter or two.
    let window = (most_bytes / 4).max(1);
    let (oldest_factor, mut hash, mut at, mut len) = (FACTOR.wrapping_pow(window as u32), 0u64, 0usize, 0);
    bytes.split_inclusive(move |&byte| {
        let leaving = at.checked_sub(window).map_or(0, |at| oldest_factor.wrapping_mul(bytes[at].into()));
        hash = hash.wrapping_add(byte.into()).wrapping_sub(leaving).wrapping_mul(FACTOR);
        (at, len) = (at + 1, len + 1);
        let is_last = len >= most_bytes || len >= window && hash <= u64::MAX / window as u64;
        len = if is_last { 0 } else { len };
        is_last
    })
}

/// Those of one kind of message. They are in memory too, so that no damage can take one that the neighbour counts on.
pub struct Chunks {
    slot: Slot,
    all: Vec<Vec<u8>>,
}

impl Chunks {
    /// Empty if they are damaged, or too many.
    pub fn load(store: &mut Store, kind: Kind, from: Key) -> Chunks {
        let slot = slot_of(kind, from);
        let all = store.try_read(slot).ok().and_then(|bytes| parse(&bytes.unwrap_or_default()));
        if all.is_none() {
            store.delete(slot);
        }
        Chunks { slot, all: all.unwrap_or_default() }
    }

    /// In the order of their numbers.
    pub fn names(&self) -> impl Iterator<Item = ChunkName> {
        self.all.iter().map(|chunk| name_chunk(chunk))
    }

    /// Each can be had once, so that a few bytes cannot stand for very many. It stays on the disk.
    pub fn take(&mut self, number: usize) -> Option<Vec<u8>> {
        self.all.get_mut(number).map(std::mem::take).filter(|chunk| !chunk.is_empty())
    }

    /// It gets the next number.
    pub fn add(&mut self, store: &mut Store, chunk: &[u8]) {
        if self.all.len() < MOST_CHUNKS {
            store.push(self.slot, &chunk);
            self.all.push(chunk.to_vec());
        }
    }

    /// It costs nothing if there are none.
    pub fn clear(&mut self, store: &mut Store) {
        if !std::mem::take(&mut self.all).is_empty() {
            store.delete(self.slot);
        }
    }
}

fn parse(mut rest: &[u8]) -> Option<Vec<Vec<u8>>> {
    let mut all = Vec::new();
    while !rest.is_empty() {
        let chunk: &[u8];
        (chunk, rest) = postcard::take_from_bytes(rest).ok()?;
        all.push(chunk.to_vec());
    }
    (all.len() < MOST_CHUNKS).then_some(all)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_at_the_start_leaves_nearly_all_chunks_as_they_were() {
        let names = String::from_iter((0..1_000).map(|number| format!("{number:x>0$}", 30 + number / 500 * 220)));
        let before = Vec::from_iter(cut_into_chunks(names.as_bytes(), 2_500));
        assert_eq!(before.concat(), names.as_bytes());
        for shift in 1..200 {
            let after = cut_into_chunks(&names.as_bytes()[37 * shift..], 2_500);
            assert!(after.filter(|chunk| !before.contains(chunk)).count() < before.len() / 8);
        }
    }
}
