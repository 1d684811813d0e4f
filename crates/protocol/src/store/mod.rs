//! Everything that a peer keeps, as slots of bytes. All writes between two commits survive a crash together or not at
//! all.
//!
//! A commit is one append to the log and one sync. Written slots wait in memory until a few megabytes have gathered;
//! then a flush moves them to the disk's blobs, small appends by way of [`layers`], and empties the log, so that neither grows without bound. Nobody waits for that: later commits go to a second log meanwhile.
//!
//! Calls do not return errors. The first failure is kept and fails the next commit, and since nothing leaves a peer
//! before a commit, whatever was computed from a failed read is never seen.

mod blobs;
mod disk;
mod layers;
mod log;
mod memory;
mod slot;
#[cfg(test)]
mod tests;

pub use disk::{Blob, Disk, DiskError};
pub use memory::MemoryDisk;
pub use slot::{Kind, Slot};

use crate::config::Thresholds;
use blobs::{Blobs, LARGEST_EXTENT_BYTES, Unflushed, extent, read_extent};
use driftline_rules::Rule;
use layers::{Layers, Writes};
use log::{Frame, Write};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::borrow::Cow;
use std::cmp::Ordering;

const FORMAT: u32 = 9;
const HEAD: Slot = Kind::Head.slot(0);

#[derive(Serialize, Deserialize)]
struct Head {
    format: u32,
    /// Rises with each flush. A crash can leave frames of the last one in the log, and they must not count twice.
    generation: u32,
    /// Which log has this generation's frames. The other has the next one's, if a crash cut its flush short.
    log: usize,
}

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
    /// Recovers whatever was committed, and drops a torn tail.
    pub fn open(disk: Box<dyn Disk>) -> Result<Store, DiskError> {
        let (mut store, torn) = Store::recover(disk)?;
        store.check()?;
        if torn {
            store.disk.truncate_log(store.log_bytes)?;
        }
        // After a kill, the log can hold a frame that was written but never synced, and it is about to be believed.
        store.disk.sync_log()?;
        store.synced_bytes = store.log_bytes;
        Ok(store)
    }

    /// For reading whatever can still be read. It must not be committed.
    pub fn open_damaged(disk: Box<dyn Disk>) -> Result<Store, DiskError> {
        Store::recover(disk).map(|(store, _)| store)
    }

    /// Also says whether the log has a torn tail.
    fn recover(mut disk: Box<dyn Disk>) -> Result<(Store, bool), DiskError> {
        let mut store = Store {
            blobs: Blobs::open(&mut *disk)?,
            layers: Layers::default(),
            disk,
            generation: 1,
            log: 0,
            frame: Frame::new(),
            log_bytes: 0,
            synced_bytes: 0,
            unflushed: FxHashMap::default(),
            unflushed_bytes: 0,
            flush_at_bytes: Thresholds::USUAL.flush_bytes,
            flush_wanted: false,
            settle_wanted: false,
            seal_wanted: false,
            is_typed_on: false,
            failure: None,
        };
        if let Some(found) = store.load::<u32>(HEAD).filter(|&format| format != FORMAT) {
            return Err(DiskError::Format { found, expected: FORMAT });
        }
        match store.load::<Head>(HEAD) {
            Some(Head { generation, log, .. }) => (store.generation, store.log) = (generation, log % 2),
            None => store.flush_wanted = true,
        }
        store.layers = Layers::open(&mut *store.disk, &store.blobs).unwrap_or_else(|failure| store.fail(failure));
        let (log, mut torn) = (store.log, false);
        for (log, generation) in [(log, store.generation), (1 - log, store.generation + 1)] {
            store.disk.choose_log(log);
            let bytes = store.disk.read_log()?;
            let replayed = log::replay(&bytes, generation, |write, key, bytes| store.remember(write, key, bytes));
            store.failure = store.failure.take().or(replayed.damage);
            if log == store.log || replayed.len > 0 {
                // The blobs must overtake both logs before either can be used again.
                store.flush_wanted |= log != store.log;
                (store.log, store.generation, store.log_bytes) = (log, generation, replayed.len);
                torn = replayed.len < bytes.len() as u64;
            }
        }
        store.disk.choose_log(store.log);
        Ok((store, torn))
    }

    /// A flush is due after between one and two of `bytes`. Peers all see the same traffic, and should not flush together.
    pub fn flush_after(&mut self, bytes: u64, seed: u64) {
        self.flush_at_bytes = bytes + seed % bytes;
    }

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

    /// Makes the next commit a flush, and has it wait for that.
    pub fn want_flush(&mut self) {
        self.flush_wanted |= !self.unflushed.is_empty();
    }

    /// Like `want_flush`, and leaves nothing on the disk of what has been replaced or deleted.
    pub fn want_thorough_flush(&mut self) {
        (self.flush_wanted, self.settle_wanted) = (true, true);
    }

    /// Has the next commit written twice, because it holds something that no other peer has yet.
    pub fn want_seal(&mut self) {
        self.seal_wanted = true;
    }

    /// Fails the next commit, and gives the caller something to carry on with until then.
    pub fn fail<T: Default>(&mut self, failure: DiskError) -> T {
        self.failure.get_or_insert(failure);
        T::default()
    }

    /// Returns once every write so far is durable.
    pub fn commit(&mut self) -> Result<(), DiskError> {
        self.check()?;
        let result = if self.flush_wanted { self.flush_and_wait() } else { self.log_and_flush_if_due() };
        result.inspect_err(|failure| self.failure = Some(failure.clone()))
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

    fn sync_frame(&mut self) -> Result<(), DiskError> {
        self.append_frame(false)?;
        if Rule::SyncFirst.holds() {
            self.disk.sync_log()?;
            self.synced_bytes = self.log_bytes;
        }
        if std::mem::take(&mut self.seal_wanted) {
            self.append_frame(true)?;
        }
        self.frame.clear();
        Ok(())
    }

    fn append_frame(&mut self, is_seal: bool) -> Result<(), DiskError> {
        let bytes = self.frame.finish(self.generation, self.synced_bytes, is_seal);
        self.disk.append_log(bytes)?;
        self.log_bytes += bytes.len() as u64;
        Ok(())
    }

    /// The blobs hold this commit, so it needs no frame.
    fn flush_and_wait(&mut self) -> Result<(), DiskError> {
        self.write_blobs()?;
        self.disk.sync_blobs()?;
        self.empty_log(1 - self.log)?;
        self.empty_log(1 - self.log)?;
        self.frame.clear();
        (self.flush_wanted, self.settle_wanted, self.seal_wanted) = (false, false, false);
        Ok(())
    }

    /// Leaves the blobs to be written in the disk's own time. Until then, the log that they replace is kept.
    fn log_and_flush_if_due(&mut self) -> Result<(), DiskError> {
        if !self.frame.is_empty() {
            self.sync_frame()?;
        }
        // A disk that is still at the last flush is better served by fewer and larger ones.
        let patience = if self.disk.is_writing_blobs() { 3 } else { 1 + u64::from(self.is_typed_on) };
        if self.unflushed_bytes.max(self.log_bytes) <= self.flush_at_bytes * patience {
            return Ok(());
        }
        // An empty frame vouches for the last one, which the other log's frames cannot do.
        self.sync_frame()?;
        self.disk.sync_blobs()?;
        self.empty_log(1 - self.log)?;
        self.write_blobs()
    }

    /// And makes it the one in use.
    fn empty_log(&mut self, log: usize) -> Result<(), DiskError> {
        (self.log, self.log_bytes, self.synced_bytes) = (log, 0, 0);
        self.disk.choose_log(log);
        self.disk.truncate_log(0)
    }

    fn write_blobs(&mut self) -> Result<(), DiskError> {
        self.generation += 1;
        let head = Head { format: FORMAT, generation: self.generation, log: self.log };
        self.rearrange(HEAD, encode(&head));
        let unflushed = std::mem::take(&mut self.unflushed).into_iter().collect();
        self.unflushed_bytes = 0;
        let Writes { slots, mut sheets } = self.layers.lay(&mut *self.disk, unflushed, self.settle_wanted)?;
        sheets.extend(self.blobs.cut_up(&mut *self.disk, slots)?);
        self.disk.write_blobs(sheets)
    }
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_allocvec(value).expect("our own types always encode")
}

pub fn damaged(slot: Slot) -> DiskError {
    DiskError::Damaged(format!("{:?} {}", slot.kind, slot.number).to_lowercase())
}
