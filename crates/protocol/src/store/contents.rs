//! What is in each slot: its extents on the disk, then its pieces of the layers, then what is still in memory.
//!
//! Nothing here knows of commits. Writes are remembered until a flush moves them all to the disk's blobs at once.

use super::blobs::{Blobs, LARGEST_EXTENT_BYTES, SlotChange, extent, read_extent};
use super::block::{self, Parsed};
use super::disk::{Disk, DiskError};
use super::entries::{Entries, Holds};
use super::layers::{Layers, Settle, Writes};
use super::log::{Wal, Write};
use super::slot::{Kind, Slot};
use super::spare::{is_kept_twice, original_of, spare_of};
use super::successors::Successors;
use driftline_text::work::Step;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

/// The format of the slots. Raise it together with the folder's, and add the steps to `upgrade`.
pub const FORMAT: u32 = 23;
pub const HEAD: Slot = Kind::Head.slot(0);
/// A disk that cannot rule out that some blob is an older one than was last written says so by a blob of this slot.
pub const DOUBT: Slot = Kind::Head.slot(1);

/// The [`Layers`] follow it, in the same slot.
#[derive(Serialize, Deserialize)]
pub struct Superblock {
    pub format: u32,
    /// Rises with each flush. A crash can leave frames of the last one in the log, and they must not count twice.
    pub generation: u32,
    /// Which log has this generation's frames. The other has the next one's, if a crash cut its flush short.
    pub log: usize,
    /// See [`Blobs::fingerprint`].
    pub fingerprint: u64,
    /// See [`Blobs::names`].
    pub names: usize,
}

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
    /// There is no more.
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

pub struct Contents {
    pub disk: Box<dyn Disk>,
    pub blobs: Blobs,
    pub layers: Layers,
    pub(super) successors: Successors,
    unflushed: FxHashMap<u64, SlotChange<Entries>>,
    unflushed_bytes: u64,
    /// The first failure of the disk, which every later commit returns.
    pub failure: Option<DiskError>,
}

impl Contents {
    /// The blobs alone. The layers are in the head, and the rest in the logs.
    pub fn open(mut disk: Box<dyn Disk>) -> Result<Contents, DiskError> {
        let (blobs, (layers, successors, unflushed)) = (Blobs::open(&mut *disk)?, Default::default());
        Ok(Contents { disk, blobs, layers, successors, unflushed, unflushed_bytes: 0, failure: None })
    }

    pub fn unflushed_bytes(&self) -> u64 {
        self.unflushed_bytes
    }

    pub fn is_flushed(&self) -> bool {
        self.unflushed.is_empty()
    }

    pub fn fail<T: Default>(&mut self, failure: DiskError) -> T {
        self.failure.get_or_insert(failure);
        T::default()
    }

    pub fn check(&self) -> Result<(), DiskError> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    pub fn remember(&mut self, write: Write, key: u64, bytes: &[u8]) {
        self.unflushed_bytes += bytes.len() as u64;
        match write {
            Write::Put => _ = self.unflushed.insert(key, SlotChange::Replaced(bytes.to_vec().into())),
            Write::Delete => _ = self.unflushed.insert(key, SlotChange::Deleted),
            Write::Append => self.entries_to_append_to(key).push(bytes),
            Write::AppendPacked => self.entries_to_append_to(key).push_packed(bytes),
        }
    }

    pub fn prefetch(&self, keys: impl Iterator<Item = u64>) {
        Vec::from_iter(keys.filter_map(|key| self.in_memory(key))).into_iter().for_each(Entries::prefetch);
    }

    pub fn replace(&mut self, key: u64, entries: Entries) {
        self.unflushed_bytes += entries.bytes().len() as u64;
        self.unflushed.insert(key, SlotChange::Replaced(entries));
    }

    /// Says that entries may have been lost at the slot's present end.
    pub fn append_hole(&mut self, key: u64) {
        self.entries_to_append_to(key).add(Holds::Hole, &[]);
    }

    fn entries_to_append_to(&mut self, key: u64) -> &mut Entries {
        let change = self.unflushed.entry(key).or_insert(SlotChange::Appended(Entries::default()));
        if let SlotChange::Deleted = change {
            *change = SlotChange::Replaced(Entries::default());
        }
        match change {
            SlotChange::Replaced(entries) | SlotChange::Appended(entries) => entries,
            SlotChange::Deleted => unreachable!("it was replaced above"),
        }
    }

    /// Begins to move all that is in memory to the blobs, with a head that names the log's new generation.
    pub fn flush(&mut self, wal: &Wal, settle: Settle) -> Result<(), DiskError> {
        let unflushed = std::mem::take(&mut self.unflushed).into_iter();
        let blocks = unflushed.flat_map(|(key, change)| with_spare(key, change)).collect();
        Step::DiskByte.charge(std::mem::take(&mut self.unflushed_bytes) as usize);
        let Writes { slots, sheets: mut blobs } = self.layers.lay(&mut *self.disk, blocks, settle)?;
        blobs.extend(self.blobs.cut_up(&mut *self.disk, slots)?);
        self.successors = Successors::among(&blobs);

        let (fingerprint, names) = (self.blobs.fingerprint(), self.blobs.names());
        let head = Superblock { format: FORMAT, generation: wal.generation, log: wal.log, fingerprint, names };
        let heads = with_spare(HEAD.key(), SlotChange::Replaced(encode(&(head, &self.layers)).into()));
        blobs.extend(self.blobs.cut_up(&mut *self.disk, heads.collect())?);
        self.disk.write_blobs(blobs)
    }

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

    /// Of every slot that has any contents or has been deleted, in any order, and some of them twice.
    pub fn keys(&self) -> impl Iterator<Item = u64> + '_ {
        self.blobs.keys().chain(self.layers.keys()).chain(self.unflushed.keys().copied())
    }

    /// The slots of one kind that exist, in order.
    pub fn numbers(&self, kind: Kind) -> Vec<u32> {
        let mut keys: Vec<_> = self.keys().collect();
        keys.retain(|&key| kind.slot(key as u32).key() == key);
        keys.retain(|key| !matches!(self.unflushed.get(key), Some(SlotChange::Deleted)));
        keys.sort_unstable();
        keys.dedup();
        keys.into_iter().map(|key| key as u32).collect()
    }

    /// Hands over the next blocks, one at a time, as far as a hole or the end of an extent.
    pub fn visit_part(&mut self, key: u64, cursor: &mut Cursor, mut visit: impl FnMut(&[u8])) -> Part {
        let mut visited_bytes = 0;
        let to_fetch = if self.is_on_disk(key) { self.blobs.extents(key) + 1 } else { 0 };
        while cursor.taken < cursor.blocks.len() || cursor.fetched < to_fetch {
            let rest = &cursor.blocks[cursor.taken..];
            match block::start_of(key, rest) {
                Parsed::Block(entries) => {
                    (cursor.taken, cursor.is_in_hole) = (cursor.taken + entries.end, false);
                    visited_bytes += entries.len();
                    visit(&rest[entries]);
                }
                _ if visited_bytes > 0 => return Part::Entries,
                Parsed::Short if cursor.fetched < to_fetch => {
                    if let Err(failure) = self.fetch(key, cursor) {
                        self.fail::<()>(failure);
                        return Part::End;
                    }
                }
                Parsed::Short | Parsed::Damage => {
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

    pub fn read_blocks(&mut self, key: u64) -> Result<Vec<u8>, DiskError> {
        let mut blocks = self.blobs.read(&mut *self.disk, key)?;
        self.layers.read(&mut *self.disk, key, &mut blocks)?;
        Step::DiskByte.charge(blocks.len());
        Ok(blocks)
    }

    /// Whether the disk has some of the slot that still counts.
    fn is_on_disk(&self, key: u64) -> bool {
        (self.blobs.extents(key) > 0 || self.layers.has(key)) && !self.is_replaced(key)
    }

    /// Whether the slot has been replaced or deleted since the last flush.
    pub fn is_replaced(&self, key: u64) -> bool {
        !matches!(self.unflushed.get(&key), None | Some(SlotChange::Appended(_)))
    }

    fn in_memory(&self, key: u64) -> Option<&Entries> {
        match self.unflushed.get(&key)? {
            SlotChange::Replaced(entries) | SlotChange::Appended(entries) => Some(entries),
            SlotChange::Deleted => None,
        }
    }

    /// Where a slot and its spare differ, has the next flush write both from the better. Returns whether any did.
    pub fn restore_from_spares(&mut self) -> bool {
        let mut has_restored = false;
        let mut keys: Vec<_> = self.blobs.keys().filter(|&key| is_kept_twice(key)).map(original_of).collect();
        keys.sort_unstable();
        keys.dedup();
        for key in keys {
            let copies = [key, spare_of(key)].map(|key| self.read_copy(key));
            let lengths = copies.each_ref().map(|copy| copy.as_ref().map(|entries| entries.bytes().len()));
            let better = copies.into_iter().flatten().max_by_key(|entries| entries.bytes().len());
            if let Some(better) = better.filter(|_| lengths[0] != lengths[1]) {
                self.unflushed.insert(key, SlotChange::Replaced(better));
                has_restored = true;
            } else if self.blobs.extents(key) == 0 {
                // Its spare is damaged, and shows that there was something to lose.
                self.append_hole(key);
            }
        }
        has_restored
    }

    /// None if it is missing or damaged.
    fn read_copy(&mut self, key: u64) -> Option<Entries> {
        let (mut cursor, mut entries) = (Cursor::default(), Entries::default());
        loop {
            match self.visit_part(key, &mut cursor, |entry| entries.push(entry)) {
                Part::Entries => {}
                Part::Hole => return None,
                Part::End => return (self.blobs.extents(key) > 0).then_some(entries),
            }
        }
    }

    pub fn check_invariants(&self) {
        self.layers.check_invariants();
        let mut held_bytes = 0;
        for (&key, change) in &self.unflushed {
            assert!(Slot::from_key(key).is_some(), "only slots are written, and their spares follow at a flush");
            if let SlotChange::Replaced(entries) | SlotChange::Appended(entries) = change {
                entries.check_invariants();
                // One that was restored from its spare is flushed by the first commit, and not counted.
                held_bytes += if is_kept_twice(key) { 0 } else { entries.bytes().len() as u64 };
            }
        }
        assert!(held_bytes <= self.unflushed_bytes, "all that waits in memory counts towards the next flush");
    }
}

/// What a flush writes for one changed slot.
pub(super) fn with_spare(key: u64, change: SlotChange<Entries>) -> impl Iterator<Item = (u64, SlotChange<Vec<u8>>)> {
    let spare = is_kept_twice(key).then(|| (spare_of(key), change.clone()));
    spare.into_iter().chain([(key, change)]).map(|(key, change)| (key, change.map(|all| all.into_blocks(key))))
}

/// Our own types as bytes, in the form that [`Store::load`](super::Store::load) reads.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_allocvec(value).expect("our own types always encode")
}
