//! Everything that a peer keeps, as slots of bytes. All writes between two commits survive a crash together or not at
//! all. Written slots wait in memory, and in a log, until a flush moves them to the disk's blobs.
//!
//! Calls do not return errors. The first failure is kept and fails the next commit, and since nothing leaves a peer
//! before a commit, whatever was computed from a failed read is never seen.

mod blobs;
mod commit;
mod disk;
mod layers;
mod log;
mod memory;
mod recovery;
mod slot;
#[cfg(test)]
mod tests;

pub use disk::{Blob, Disk, DiskError};
pub use memory::MemoryDisk;
pub use slot::{Kind, Slot};

use blobs::{Blobs, LARGEST_EXTENT_BYTES, Unflushed, extent, read_extent};
use layers::Layers;
use log::{Frame, Write};
use rustc_hash::FxHashMap;
use serde::{Serialize, de::DeserializeOwned};
use std::borrow::Cow;
use std::cmp::Ordering;

pub struct Store {
    disk: Box<dyn Disk>,
    blobs: Blobs,
    layers: Layers,
    generation: u32,
    log: usize,
    frame: Frame,
    log_bytes: u64,
    synced_bytes: u64,
    unflushed: FxHashMap<u64, Unflushed>,
    unflushed_bytes: u64,
    flush_at_bytes: u64,
    flush_wanted: bool,
    settle_wanted: bool,
    seal_wanted: bool,
    /// Someone is typing here, and would notice a flush. It waits for a pause, until twice as much has gathered.
    pub is_typed_on: bool,
    failure: Option<DiskError>,
}

impl Store {
    pub fn get(&mut self, slot: Slot) -> Option<Blob> {
        self.read(slot).map(Blob::from)
    }

    /// Like `get`, without a copy.
    pub fn read(&mut self, slot: Slot) -> Option<Vec<u8>> {
        self.try_read(slot).map(|bytes| bytes.map(Cow::into_owned)).unwrap_or_else(|failure| self.fail(failure))
    }

    /// For a caller that can do without a damaged slot. Any other failure still fails the next commit.
    pub fn try_read(&mut self, slot: Slot) -> Result<Option<Cow<'_, [u8]>>, DiskError> {
        let key = slot.key();
        let read = match self.unflushed.get(&key) {
            Some(Unflushed::Replaced(bytes)) => return Ok(Some(bytes.into())),
            Some(Unflushed::Deleted) => Ok(None),
            unflushed => self.blobs.read(&mut *self.disk, key).and_then(|bytes| {
                let exists = bytes.is_some() || self.layers.has(key) || unflushed.is_some();
                let mut bytes = bytes.unwrap_or_default();
                self.layers.read(&mut *self.disk, key, &mut bytes)?;
                if let Some(Unflushed::Appended(more)) = unflushed {
                    bytes.extend_from_slice(more);
                }
                Ok(exists.then_some(bytes))
            }),
        };
        read.map(|bytes| bytes.map(Cow::Owned)).map_err(|failure| match failure {
            DiskError::Damaged(_) => damaged(slot),
            failure => self.failure.get_or_insert(failure).clone(),
        })
    }

    /// Adds one part of a slot to `out`, so that a long one need never be in memory whole. False if it has no such part.
    /// Parts count from zero, end anywhere, and change with any write or commit.
    pub fn read_part(&mut self, slot: Slot, part: u64, out: &mut Vec<u8>) -> bool {
        let key = slot.key();
        // Its extents, then its pieces of the layers as one part, then what is in memory.
        let (on_disk, last) = match self.unflushed.get(&key) {
            Some(Unflushed::Replaced(bytes)) => (0, &bytes[..]),
            Some(Unflushed::Deleted) => return false,
            Some(Unflushed::Appended(more)) => (self.blobs.extents(key) + 1, &more[..]),
            None => (self.blobs.extents(key) + 1, &[][..]),
        };
        let read = match (part + 1).cmp(&on_disk) {
            Ordering::Less => read_extent(&mut *self.disk, extent(key, part), out),
            Ordering::Equal => self.layers.read(&mut *self.disk, key, out),
            Ordering::Greater => {
                let bytes = last.chunks(LARGEST_EXTENT_BYTES).nth((part - on_disk) as usize);
                return bytes.map(|bytes| out.extend_from_slice(bytes)).is_some();
            }
        };
        match read {
            Ok(()) => true,
            Err(DiskError::Damaged(_)) => self.fail(damaged(slot)),
            Err(failure) => self.fail(failure),
        }
    }

    pub fn load<T: DeserializeOwned>(&mut self, slot: Slot) -> Option<T> {
        postcard::from_bytes(&self.read(slot)?).map_or_else(|_| self.fail(damaged(slot)), Some)
    }

    /// Everything that was given to `push`, in order.
    pub fn load_all<T: DeserializeOwned>(&mut self, slot: Slot) -> Vec<T> {
        let (bytes, mut values) = (self.read(slot).unwrap_or_default(), Vec::new());
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let Ok((value, after)) = postcard::take_from_bytes(rest) else { return self.fail(damaged(slot)) };
            values.push(value);
            rest = after;
        }
        values
    }

    /// The slots of one kind that exist, in order.
    pub fn numbers(&mut self, kind: Kind) -> Vec<u32> {
        let mut keys: Vec<_> =
            self.blobs.keys().chain(self.layers.keys()).chain(self.unflushed.keys().copied()).collect();
        keys.retain(|&key| kind.slot(key as u32).key() == key);
        keys.retain(|key| !matches!(self.unflushed.get(key), Some(Unflushed::Deleted)));
        keys.sort_unstable();
        keys.dedup();
        keys.into_iter().map(|key| key as u32).collect()
    }

    pub fn put(&mut self, slot: Slot, bytes: &[u8]) {
        self.write(Write::Put, slot, bytes);
    }

    /// Like `put`, without its two copies if it is enough to fill a flush.
    pub fn put_large(&mut self, slot: Slot, bytes: Vec<u8>) {
        if bytes.len() as u64 <= self.flush_at_bytes {
            return self.put(slot, &bytes);
        }
        self.rearrange(slot, bytes);
        self.want_flush();
    }

    pub fn append(&mut self, slot: Slot, bytes: &[u8]) {
        self.write(Write::Append, slot, bytes);
    }

    pub fn delete(&mut self, slot: Slot) {
        self.write(Write::Delete, slot, &[]);
    }

    pub fn save<T: Serialize + ?Sized>(&mut self, slot: Slot, value: &T) {
        self.put(slot, &encode(value));
    }

    pub fn push<T: Serialize>(&mut self, slot: Slot, value: &T) {
        self.append(slot, &encode(value));
    }

    /// Replaces a slot without logging it, for a rearrangement that changes no meaning. A crash before the next flush
    /// undoes all such writes together, and keeps later appends.
    pub fn rearrange(&mut self, slot: Slot, bytes: Vec<u8>) {
        self.unflushed_bytes += bytes.len() as u64;
        self.unflushed.insert(slot.key(), Unflushed::Replaced(bytes));
    }

    /// Fails the next commit, and gives the caller something to carry on with until then.
    pub fn fail<T: Default>(&mut self, failure: DiskError) -> T {
        self.failure.get_or_insert(failure);
        T::default()
    }

    pub fn memory_bytes(&self) -> usize {
        self.unflushed_bytes as usize
    }

    pub fn disk_bytes(&self) -> u64 {
        self.disk.used_bytes()
    }

    /// Fails if a read has failed.
    pub fn check(&self) -> Result<(), DiskError> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    fn write(&mut self, write: Write, slot: Slot, bytes: &[u8]) {
        self.frame.push(write, slot.key(), bytes);
        self.remember(write, slot.key(), bytes);
    }

    fn remember(&mut self, write: Write, key: u64, bytes: &[u8]) {
        self.unflushed_bytes += bytes.len() as u64;
        let slot = self.unflushed.entry(key).or_insert(Unflushed::Appended(Vec::new()));
        match (write, slot) {
            (Write::Append, Unflushed::Replaced(held) | Unflushed::Appended(held)) => held.extend_from_slice(bytes),
            (Write::Append | Write::Put, slot) => *slot = Unflushed::Replaced(bytes.to_vec()),
            (Write::Delete, slot) => *slot = Unflushed::Deleted,
        }
    }
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_allocvec(value).expect("our own types always encode")
}

pub fn damaged(slot: Slot) -> DiskError {
    DiskError::Damaged(format!("{:?} {}", slot.kind, slot.number).to_lowercase())
}
