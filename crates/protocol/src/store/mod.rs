//! Everything that a peer keeps, as slots of bytes. All writes between two commits survive a crash together or not at
//! all. Written slots wait in memory, and in a log, until a flush moves them to the disk's blobs.
//!
//! Damage costs the entries that it hits, and a read says where they were. Any other failure of the disk is kept and fails
//! the next commit. Since nothing leaves a peer before a commit, whatever was computed from a failed read is never seen.

mod blobs;
mod block;
mod commit;
mod disk;
mod entries;
pub(crate) mod fuzzing;
mod layers;
mod log;
mod memory;
mod read;
mod recovery;
mod scrub;
mod slot;
mod spare;
#[cfg(test)]
mod tests;

pub use disk::{Blob, Disk, DiskError, LogHealth};
pub use entries::Entries;
pub use log::Write;
pub use memory::{Harm, MemoryDisk, Place};
pub use read::{Cursor, Damaged, Part};
pub use recovery::{Loss, Orphan};
pub use slot::{Kind, Slot};

use blobs::{Blobs, Change};
use entries::Holds;
use layers::Layers;
use log::Frame;
use rustc_hash::FxHashMap;
use scrub::Scrub;
use serde::Serialize;

pub struct Store {
    disk: Box<dyn Disk>,
    blobs: Blobs,
    layers: Layers,
    generation: u32,
    log: usize,
    frame: Frame,
    log_bytes: u64,
    synced_bytes: u64,
    unflushed: FxHashMap<u64, Change<Entries>>,
    unflushed_bytes: u64,
    flush_at_bytes: u64,
    flush_wanted: bool,
    settle_wanted: bool,
    is_irreplaceable: bool,
    /// Someone is typing here, and would notice a flush. It waits for a pause, until twice as much has gathered.
    pub is_typed_on: bool,
    /// No neighbour can be reached, so what is saved now will be on this disk alone for some time.
    pub is_cut_off: bool,
    scrub: Scrub,
    loss: Option<Loss>,
    orphans: Vec<Result<Orphan, Damaged>>,
    failure: Option<DiskError>,
}

impl Store {
    pub fn put(&mut self, slot: Slot, bytes: &[u8]) {
        self.write(Write::Put, slot, bytes);
    }

    /// Replaces a slot with several entries.
    pub fn put_entries(&mut self, slot: Slot, entries: Entries) {
        self.put(slot, &[]);
        for (holds, bytes) in entries.blocks() {
            self.write(if holds == Holds::Packed { Write::AppendPacked } else { Write::Append }, slot, bytes);
        }
    }

    /// Like `put_entries`, without its two copies if it is enough to fill a flush.
    pub fn put_large(&mut self, slot: Slot, entries: impl Into<Entries>) {
        let entries = entries.into();
        if entries.bytes().len() as u64 <= self.flush_at_bytes {
            return self.put_entries(slot, entries);
        }
        self.rearrange(slot, entries);
        self.want_flush();
    }

    /// See [`Entries::push`].
    pub fn append(&mut self, slot: Slot, bytes: &[u8]) {
        self.write(Write::Append, slot, bytes);
    }

    /// See [`Entries::push_packed`].
    pub fn append_packed(&mut self, slot: Slot, bytes: &[u8]) {
        self.write(Write::AppendPacked, slot, bytes);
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
    pub fn rearrange(&mut self, slot: Slot, entries: impl Into<Entries>) {
        let entries = entries.into();
        self.unflushed_bytes += entries.bytes().len() as u64;
        self.unflushed.insert(slot.key(), Change::Replaced(entries));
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
        match write {
            Write::Put => _ = self.unflushed.insert(key, Change::Replaced(bytes.to_vec().into())),
            Write::Delete => _ = self.unflushed.insert(key, Change::Deleted),
            Write::Append => self.entries_to_append_to(key).push(bytes),
            Write::AppendPacked => self.entries_to_append_to(key).push_packed(bytes),
        }
    }

    fn entries_to_append_to(&mut self, key: u64) -> &mut Entries {
        let change = self.unflushed.entry(key).or_insert(Change::Appended(Entries::default()));
        if let Change::Deleted = change {
            *change = Change::Replaced(Entries::default());
        }
        match change {
            Change::Replaced(entries) | Change::Appended(entries) => entries,
            Change::Deleted => unreachable!("it was replaced above"),
        }
    }
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_allocvec(value).expect("our own types always encode")
}

pub fn damaged(slot: Slot) -> DiskError {
    DiskError::Damaged(format!("{:?} {}", slot.kind, slot.number).to_lowercase())
}
