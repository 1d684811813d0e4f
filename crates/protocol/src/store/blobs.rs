//! Slots as checksummed blobs. One that grows by appends spills into further **extents**, so that a flush costs what was
//! added, however long the slot has become.

use super::{Blob, Disk, DiskError};
use rustc_hash::FxHashMap;

/// An extent this large is left alone.
const FULL_EXTENT_BYTES: usize = if cfg!(test) { 50 } else { 8 << 10 };
/// A slot of many megabytes is cut up, so that it is never copied whole. The checksum still fits a power of two.
pub const LARGEST_EXTENT_BYTES: usize = if cfg!(test) { 120 } else { (1 << 20) - 256 };
/// A slot's key takes this many bits, and the extent's number goes above them.
const KEY_BITS: u32 = 40;

/// What a slot has been given since the last flush.
pub enum Unflushed {
    Replaced(Vec<u8>),
    Appended(Vec<u8>),
    Deleted,
}

/// How many extents each slot on the disk has.
pub struct Blobs(FxHashMap<u64, u64>);

impl Blobs {
    pub fn open(disk: &mut dyn Disk) -> Result<Blobs, DiskError> {
        let mut extents = FxHashMap::default();
        for key in disk.blob_keys()? {
            let count: &mut u64 = extents.entry(key & ((1 << KEY_BITS) - 1)).or_default();
            *count = (*count).max((key >> KEY_BITS) + 1);
        }
        Ok(Blobs(extents))
    }

    pub fn keys(&self) -> impl Iterator<Item = u64> + '_ {
        self.0.keys().copied()
    }

    pub fn read(&self, disk: &mut dyn Disk, key: u64) -> Result<Option<Vec<u8>>, DiskError> {
        let Some(&count) = self.0.get(&key) else { return Ok(None) };
        let mut bytes = Vec::new();
        for number in 0..count {
            read_extent(disk, extent(key, number), &mut bytes)?;
            if bytes.capacity() - bytes.len() < LARGEST_EXTENT_BYTES && bytes.len() >= LARGEST_EXTENT_BYTES {
                // It doubles, but not past what is left.
                bytes.reserve_exact(bytes.len().min((count - number - 1) as usize * LARGEST_EXTENT_BYTES));
            }
        }
        Ok(Some(bytes))
    }

    pub fn extents(&self, key: u64) -> u64 {
        self.0.get(&key).copied().unwrap_or(0)
    }

    /// The blobs to write and to delete. They count as written from now on.
    pub fn cut_up(
        &mut self,
        disk: &mut dyn Disk,
        slots: Vec<(u64, Unflushed)>,
    ) -> Result<Vec<(u64, Option<Blob>)>, DiskError> {
        let mut blobs = Vec::with_capacity(slots.len());
        for (key, slot) in slots {
            let before = self.0.remove(&key).unwrap_or(0);
            let rest = match slot {
                Unflushed::Appended(more) if before > 0 => {
                    let mut bytes = Vec::new();
                    read_extent(disk, extent(key, before - 1), &mut bytes)?;
                    let is_full = bytes.len() >= FULL_EXTENT_BYTES;
                    Some(if is_full { (before, more) } else { (before - 1, [bytes, more].concat()) })
                }
                Unflushed::Appended(bytes) | Unflushed::Replaced(bytes) => Some((0, bytes)),
                Unflushed::Deleted => None,
            };
            let after = rest.as_ref().map_or(0, |(first, bytes)| first + extents_for(bytes.len()));
            blobs.extend((after..before).map(|number| (extent(key, number), None)));
            let Some((first, mut bytes)) = rest else { continue };
            // From the back, so that the slot shrinks as its extents are made.
            for number in (first + 1..after).rev() {
                let last = bytes.split_off((number - first) as usize * LARGEST_EXTENT_BYTES);
                bytes.shrink_to_fit();
                blobs.push((extent(key, number), Some(with_checksum(extent(key, number), last))));
            }
            blobs.push((extent(key, first), Some(with_checksum(extent(key, first), bytes))));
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

/// Covers the key too, so that a blob under the wrong name is caught.
fn checksum(key: u64, bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&key.to_le_bytes());
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

fn with_checksum(key: u64, mut bytes: Vec<u8>) -> Blob {
    bytes.reserve_exact(4);
    bytes.extend(checksum(key, &bytes));
    bytes.into()
}

pub fn read_extent(disk: &mut dyn Disk, key: u64, out: &mut Vec<u8>) -> Result<(), DiskError> {
    let blob = disk.read_blob(key)?;
    let sound = blob.as_deref().and_then(<[u8]>::split_last_chunk).filter(|(bytes, sum)| **sum == checksum(key, bytes));
    let (bytes, _) = sound.ok_or_else(|| DiskError::Damaged(format!("blob {key:#x}")))?;
    out.extend_from_slice(bytes);
    Ok(())
}
