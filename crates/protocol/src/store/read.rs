//! Reading slots. A slot is its extents, then its pieces of the layers, then what is still in memory.

use super::blobs::{Change, LARGEST_EXTENT_BYTES, extent, read_extent};
use super::block::{self, Start};
use super::entries::{Entries, Holds};
use super::{Blob, DiskError, Kind, Slot, Store, damaged};
use serde::de::DeserializeOwned;
use std::borrow::Cow;

/// Some of what was written can no longer be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Damaged;

/// What comes next in a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// Whole, sound entries.
    Entries,
    /// Entries were lost here, or may have been.
    Hole,
    End,
}

/// How far a slot has been read. Any write to that slot, and any commit, ends its use.
#[derive(Default)]
pub struct Cursor {
    /// How many extents have been fetched. All the pieces count as one more.
    fetched: u64,
    blocks: Vec<u8>,
    taken: usize,
    is_in_hole: bool,
    blocks_from_memory: usize,
}

impl Store {
    /// All of a slot, or none of it. If the disk fails in any other way, so does the next commit.
    pub fn try_read(&mut self, slot: Slot) -> Result<Option<Cow<'_, [u8]>>, Damaged> {
        let key = slot.key();
        let on_disk = if self.is_on_disk(key) {
            let blocks = self.read_blocks(key).map_err(|failure| self.fail::<()>(failure)).map_err(|()| Damaged)?;
            Some(block::entries_of(key, blocks).ok_or(Damaged)?)
        } else {
            None
        };
        let in_memory = self.in_memory(key).map(|entries| entries.whole().ok_or(Damaged)).transpose()?;
        let Some(mut bytes) = on_disk else { return Ok(in_memory.map(Cow::Borrowed)) };
        bytes.extend_from_slice(in_memory.unwrap_or_default());
        Ok(Some(bytes.into()))
    }

    pub fn try_load<T: DeserializeOwned>(&mut self, slot: Slot) -> Result<Option<T>, Damaged> {
        self.try_read(slot)?.map(|bytes| postcard::from_bytes(&bytes).map_err(|_| Damaged)).transpose()
    }

    /// Adds the next entries of a slot to `out`, so that a long one need never be in memory whole.
    pub fn read_part(&mut self, slot: Slot, cursor: &mut Cursor, out: &mut Vec<u8>) -> Part {
        self.visit_part(slot.key(), cursor, |entries| out.extend_from_slice(entries))
    }

    /// Every sound entry, with an error in place of each hole. Packed entries come several together.
    pub fn read_entries(&mut self, slot: Slot) -> Vec<Result<Vec<u8>, Damaged>> {
        let (mut cursor, mut all) = (Cursor::default(), Vec::new());
        loop {
            match self.visit_part(slot.key(), &mut cursor, |entries| all.push(Ok(entries.to_vec()))) {
                Part::Entries => {}
                Part::Hole => all.push(Err(Damaged)),
                Part::End => return all,
            }
        }
    }

    /// Every sound value that was given to `push`, in order, with an error in place of each hole.
    pub fn load_each<T: DeserializeOwned>(&mut self, slot: Slot) -> Vec<Result<T, Damaged>> {
        let (mut cursor, mut values) = (Cursor::default(), Vec::new());
        loop {
            let decode = |mut rest: &[u8]| {
                while !rest.is_empty() {
                    let Ok((value, after)) = postcard::take_from_bytes(rest) else { return values.push(Err(Damaged)) };
                    values.push(Ok(value));
                    rest = after;
                }
            };
            match self.visit_part(slot.key(), &mut cursor, decode) {
                Part::Entries => {}
                Part::Hole => values.push(Err(Damaged)),
                Part::End => return values,
            }
        }
    }

    /// Writes a slot again without its holes, if it has any. That is for a slot whose entries each stand by themselves.
    pub fn close_holes(&mut self, slot: Slot) -> Result<(), Damaged> {
        let (all, mut sound) = (self.read_entries(slot), Entries::default());
        if all.iter().all(Result::is_ok) {
            return Ok(());
        }
        all.iter().flatten().for_each(|entry| sound.push(entry));
        self.put_large(slot, sound);
        Err(Damaged)
    }

    pub fn get(&mut self, slot: Slot) -> Option<Blob> {
        self.read(slot).map(Blob::from)
    }

    /// Like `try_read`, but damage fails the next commit.
    pub fn read(&mut self, slot: Slot) -> Option<Vec<u8>> {
        self.try_read(slot).map(|bytes| bytes.map(Cow::into_owned)).unwrap_or_else(|_| self.fail(damaged(slot)))
    }

    /// Like `try_load`, but damage fails the next commit.
    pub fn load<T: DeserializeOwned>(&mut self, slot: Slot) -> Option<T> {
        self.try_load(slot).unwrap_or_else(|_| self.fail(damaged(slot)))
    }

    /// Like `load_each`, but damage fails the next commit.
    pub fn load_all<T: DeserializeOwned>(&mut self, slot: Slot) -> Vec<T> {
        Result::from_iter(self.load_each(slot)).unwrap_or_else(|_| self.fail(damaged(slot)))
    }

    /// What the blobs have of a slot, with headers and damage, for a person to pick through.
    pub fn read_unchecked(&mut self, slot: Slot) -> Result<Vec<u8>, DiskError> {
        self.read_blocks(slot.key())
    }

    /// The slots of one kind that exist, in order.
    pub fn numbers(&mut self, kind: Kind) -> Vec<u32> {
        let mut keys: Vec<_> =
            self.blobs.keys().chain(self.layers.keys()).chain(self.unflushed.keys().copied()).collect();
        keys.retain(|&key| kind.slot(key as u32).key() == key);
        keys.retain(|key| !matches!(self.unflushed.get(key), Some(Change::Deleted)));
        keys.sort_unstable();
        keys.dedup();
        keys.into_iter().map(|key| key as u32).collect()
    }

    /// Hands over the next blocks, one at a time, as far as a hole or the end of an extent.
    pub(super) fn visit_part(&mut self, key: u64, cursor: &mut Cursor, mut visit: impl FnMut(&[u8])) -> Part {
        let mut visited_bytes = 0;
        let to_fetch = if self.is_on_disk(key) { self.blobs.extents(key) + 1 } else { 0 };
        while cursor.taken < cursor.blocks.len() || cursor.fetched < to_fetch {
            let rest = &cursor.blocks[cursor.taken..];
            match block::start_of(key, rest) {
                Start::Block(entries) => {
                    (cursor.taken, cursor.is_in_hole) = (cursor.taken + entries.end, false);
                    visited_bytes += entries.len();
                    visit(&rest[entries]);
                }
                _ if visited_bytes > 0 => return Part::Entries,
                Start::Short if cursor.fetched < to_fetch => {
                    if let Err(failure) = self.fetch(key, cursor) {
                        self.fail::<()>(failure);
                        return Part::End;
                    }
                }
                Start::Short | Start::Damage => {
                    cursor.taken += 1;
                    if !std::mem::replace(&mut cursor.is_in_hole, true) {
                        return Part::Hole;
                    }
                }
            }
        }
        while let Some((holds, entries)) = self.in_memory(key).and_then(|all| all.block(cursor.blocks_from_memory)) {
            if visited_bytes > 0 && (holds == Holds::Hole || visited_bytes >= LARGEST_EXTENT_BYTES) {
                break;
            }
            cursor.blocks_from_memory += 1;
            if holds == Holds::Hole {
                return Part::Hole;
            }
            visited_bytes += entries.len();
            visit(entries);
        }
        if visited_bytes > 0 { Part::Entries } else { Part::End }
    }

    fn fetch(&mut self, key: u64, cursor: &mut Cursor) -> Result<(), DiskError> {
        cursor.blocks.drain(..std::mem::take(&mut cursor.taken));
        cursor.fetched += 1;
        if cursor.fetched <= self.blobs.extents(key) {
            read_extent(&mut *self.disk, extent(key, cursor.fetched - 1), &mut cursor.blocks)
        } else {
            self.layers.read(&mut *self.disk, key, &mut cursor.blocks)
        }
    }

    fn read_blocks(&mut self, key: u64) -> Result<Vec<u8>, DiskError> {
        let mut blocks = self.blobs.read(&mut *self.disk, key)?;
        self.layers.read(&mut *self.disk, key, &mut blocks)?;
        Ok(blocks)
    }

    /// Whether the disk has some of the slot that still counts.
    fn is_on_disk(&self, key: u64) -> bool {
        (self.blobs.extents(key) > 0 || self.layers.has(key))
            && matches!(self.unflushed.get(&key), None | Some(Change::Appended(_)))
    }

    fn in_memory(&self, key: u64) -> Option<&Entries> {
        match self.unflushed.get(&key)? {
            Change::Replaced(entries) | Change::Appended(entries) => Some(entries),
            Change::Deleted => None,
        }
    }
}
