//! Slots as blobs. One that grows by appends spills into further **extents**, so that a flush costs what was
//! added, however long the slot has become.

use super::block::{self, HOLE, Parsed};
use super::disk::{Blob, Disk, DiskError};
use super::slot::{Kind, Slot};
use super::spare::{original_of, spare_of};
use rustc_hash::{FxHashMap, FxHashSet};

/// An extent this large is left alone.
const FULL_EXTENT_BYTES: usize = if cfg!(test) { 50 } else { 8 << 10 };
/// A slot of many megabytes is cut up, so that it is never copied whole. It leaves room for a disk's own header.
pub const LARGEST_EXTENT_BYTES: usize = if cfg!(test) { 120 } else { (1 << 20) - 256 };
/// A slot's key takes this many bits, and the extent's number goes above them.
const KEY_BITS: u32 = 40;

/// What a slot has been given since the last flush.
#[derive(Clone)]
pub enum SlotChange<T> {
    Replaced(T),
    Appended(T),
    Deleted,
}

impl<T> SlotChange<T> {
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> SlotChange<U> {
        match self {
            SlotChange::Replaced(contents) => SlotChange::Replaced(convert(contents)),
            SlotChange::Appended(contents) => SlotChange::Appended(convert(contents)),
            SlotChange::Deleted => SlotChange::Deleted,
        }
    }
}

/// How many extents each slot on the disk has.
pub struct Blobs(FxHashMap<u64, u64>);

impl Blobs {
    pub fn open(disk: &mut dyn Disk) -> Result<Blobs, DiskError> {
        let mut extents = FxHashMap::default();
        let keys = disk.blob_keys()?;
        // Damage can make up a key, and with it a slot of millions of missing extents.
        for key in keys.iter().filter(|&key| key >> KEY_BITS < 2 * keys.len() as u64) {
            let count: &mut u64 = extents.entry(key & ((1 << KEY_BITS) - 1)).or_default();
            *count = (*count).max((key >> KEY_BITS) + 1);
        }
        Ok(Blobs(extents))
    }

    pub fn keys(&self) -> impl Iterator<Item = u64> + '_ {
        self.0.keys().copied()
    }

    /// Checksums find a blob that has changed, but not one that has vanished. This changes if a slot has lost its last.
    pub fn fingerprint(&self) -> u64 {
        let is_counted = |key: &u64| Slot::from_key(*key).is_none_or(|slot| !slot.kind.is_the_stores_own());
        let slots: FxHashSet<_> = self.keys().map(original_of).filter(is_counted).collect();
        let ends = slots.into_iter().map(|key| extent(key, self.extents(key).max(self.extents(spare_of(key)))));
        ends.map(|end| u64::from(crc32fast::hash(&end.to_le_bytes())).pow(2)).fold(0, u64::wrapping_add)
    }

    /// How many documents have a name here. If all of a document's slots vanish, nothing else shows that it existed.
    pub fn names(&self) -> usize {
        let slots = self.keys().map(original_of).filter_map(Slot::from_key);
        FxHashSet::from_iter(slots.filter(|slot| slot.kind == Kind::Metadata)).len()
    }

    pub fn read(&self, disk: &mut dyn Disk, key: u64) -> Result<Vec<u8>, DiskError> {
        let count = self.extents(key);
        let mut bytes = Vec::new();
        for number in 0..count {
            read_extent(disk, extent(key, number), &mut bytes)?;
            if bytes.capacity() - bytes.len() < LARGEST_EXTENT_BYTES && bytes.len() >= LARGEST_EXTENT_BYTES {
                // It doubles, but not past what is left.
                bytes.reserve_exact(bytes.len().min((count - number - 1) as usize * LARGEST_EXTENT_BYTES));
            }
        }
        Ok(bytes)
    }

    pub fn extents(&self, key: u64) -> u64 {
        self.0.get(&key).copied().unwrap_or(0)
    }

    /// The blobs to write and to delete. They count as written from now on.
    pub fn cut_up(
        &mut self,
        disk: &mut dyn Disk,
        slots: Vec<(u64, SlotChange<Vec<u8>>)>,
    ) -> Result<Vec<(u64, Option<Blob>)>, DiskError> {
        let mut blobs = Vec::with_capacity(slots.len());
        for (key, slot) in slots {
            let before = self.0.remove(&key).unwrap_or(0);
            let rest = match slot {
                SlotChange::Appended(more) if before > 0 => {
                    let mut bytes = Vec::new();
                    read_extent(disk, extent(key, before - 1), &mut bytes)?;
                    let is_full = bytes.len() >= FULL_EXTENT_BYTES;
                    Some(if is_full { (before, more) } else { (before - 1, [bytes, more].concat()) })
                }
                SlotChange::Appended(bytes) | SlotChange::Replaced(bytes) => Some((0, bytes)),
                SlotChange::Deleted => None,
            };
            let after = rest.as_ref().map_or(0, |(first, bytes)| first + extents_for(bytes.len()));
            blobs.extend((after..before).map(|number| (extent(key, number), None)));
            let Some((first, mut bytes)) = rest else { continue };
            // From the back, so that the slot shrinks as its extents are made.
            for number in (first + 1..after).rev() {
                let last = bytes.split_off((number - first) as usize * LARGEST_EXTENT_BYTES);
                // An allocator may copy to shrink, so doing it for each extent would be quadratic.
                if bytes.len() < bytes.capacity() - bytes.capacity() / 16 {
                    bytes.shrink_to_fit();
                }
                blobs.push((extent(key, number), Some(last.into())));
            }
            blobs.push((extent(key, first), Some(bytes.into())));
            self.0.insert(key, after);
        }
        Ok(blobs)
    }
}

fn extents_for(bytes: usize) -> u64 {
    bytes.div_ceil(LARGEST_EXTENT_BYTES).max(1) as u64
}

pub fn extent(key: u64, number: u64) -> u64 {
    number << KEY_BITS | key
}

/// For a blob that is known not to be as it was written. Its blocks may all be sound, and of an earlier day. So unless a
/// reader would meet a hole in it anyway, it is made to begin with one.
pub fn show_damage(key: u64, blob: &mut Vec<u8>) {
    let slot = key & ((1 << KEY_BITS) - 1);
    // A sheet is written only once, and is read by where things are in it.
    if Slot::from_key(slot).is_some_and(|slot| slot.kind == Kind::Layer) {
        return;
    }
    // A later extent may begin in the middle of a block.
    let (mut rest, mut is_aligned) = (&blob[..], key == slot);
    loop {
        match block::start_of(slot, rest) {
            Parsed::Block(entries) => (rest, is_aligned) = (&rest[entries.end..], true),
            Parsed::Damage if is_aligned => return,
            Parsed::Short if is_aligned && !rest.is_empty() && blob.len() < LARGEST_EXTENT_BYTES => return,
            _ if is_aligned || rest.is_empty() => break,
            _ => rest = &rest[1..],
        }
    }
    blob.splice(..0, HOLE.iter().copied());
}

/// None if it is missing, or the disk cannot read it.
pub fn read_blob(disk: &mut dyn Disk, key: u64) -> Result<Option<Blob>, DiskError> {
    match disk.read_blob(key) {
        Err(DiskError::Damaged(_)) => Ok(None),
        read => read,
    }
}

pub fn read_extent(disk: &mut dyn Disk, key: u64, out: &mut Vec<u8>) -> Result<(), DiskError> {
    out.extend_from_slice(read_blob(disk, key)?.as_deref().unwrap_or(HOLE));
    Ok(())
}
