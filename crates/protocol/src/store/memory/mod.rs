//! A disk in memory that fails the way real ones do, for the simulator.

mod damage;

pub use damage::{Harm, Place};

use super::disk::{Blob, Disk, DiskError};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

/// Blobs become durable by themselves after this many syncs of a log.
const SYNCS_BEHIND: u32 = 8;

/// A handle: clones are the same disk, so a test keeps one while a peer has another.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Medium>>);

#[derive(Clone, Default)]
struct Medium {
    logs: [LogFile; 2],
    chosen: usize,
    blobs: BTreeMap<u64, Blob>,
    blob_bytes: u64,
    /// Until they are written again.
    unreadable: BTreeSet<u64>,
    /// What the blobs were before a write that is not durable yet, and for how many more syncs of a log that will be so.
    undo: (Vec<(u64, Option<Blob>)>, u32),
    syncs: u64,
    writes_until_crash: Option<u64>,
    /// How many more writes fit.
    writes_until_full: Option<u64>,
}

#[derive(Clone, Default)]
struct LogFile {
    bytes: Vec<u8>,
    synced: usize,
    /// The copy is so many of the same bytes. Damage to one file alone loses nothing, so it is not modelled.
    copied: usize,
    copy_synced: usize,
}

/// What a write does to the space in use. Only one that grows it fails on a full disk.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Space {
    Grows,
    Stays,
}

impl Medium {
    fn log(&mut self) -> &mut LogFile {
        &mut self.logs[self.chosen]
    }

    /// Returns what was there before.
    fn replace(&mut self, blobs: Vec<(u64, Option<Blob>)>) -> Vec<(u64, Option<Blob>)> {
        let replace = |(key, blob): (u64, Option<Blob>)| {
            self.blob_bytes += blob.as_ref().map_or(0, |blob| blob.len() as u64);
            self.unreadable.remove(&key);
            let old = match blob {
                Some(blob) => self.blobs.insert(key, blob),
                None => self.blobs.remove(&key),
            };
            self.blob_bytes -= old.as_ref().map_or(0, |blob| blob.len() as u64);
            (key, old)
        };
        blobs.into_iter().map(replace).collect()
    }

    fn lose_blobs(&mut self) {
        let (undo, _) = std::mem::take(&mut self.undo);
        self.replace(undo);
    }

    fn lose_power(&mut self) {
        for log in &mut self.logs {
            log.bytes.truncate(log.synced);
            log.copied = log.copy_synced;
        }
        self.lose_blobs();
    }
}

impl MemoryDisk {
    /// An empty disk.
    pub fn new() -> MemoryDisk {
        MemoryDisk::default()
    }

    /// Another disk, holding what this one has synced.
    pub fn fork(&self) -> MemoryDisk {
        let mut copy = Medium { writes_until_crash: None, writes_until_full: None, ..self.medium().clone() };
        copy.lose_power();
        MemoryDisk(Arc::new(Mutex::new(copy)))
    }

    /// Unsynced writes vanish.
    pub fn lose_power(&self) {
        self.medium().lose_power();
    }

    /// Unsynced writes survive in part: cut short, and perhaps with a hole.
    pub fn tear(&self, rng: &mut impl Rng) {
        let medium = &mut *self.medium();
        if !medium.undo.0.is_empty() && rng.random() {
            medium.lose_blobs();
        }
        let LogFile { bytes, synced, .. } = medium.log();
        let end = rng.random_range(*synced..=bytes.len());
        bytes.truncate(end);
        if rng.random() {
            let hole = rng.random_range(*synced..=end);
            bytes[hole..rng.random_range(hole..=end)].fill(0);
        }
        *synced = end;
    }

    /// Lets this many writes and syncs succeed, then fails them all. `None` mends the disk.
    pub fn crash_after(&self, writes: Option<u64>) {
        self.medium().writes_until_crash = writes;
    }

    /// Lets this many more writes fit, and then is full. `None` makes room again.
    pub fn fill_after(&self, writes: Option<u64>) {
        self.medium().writes_until_full = writes;
    }

    /// Flips one bit of one blob.
    pub fn flip_bit(&self, key: u64, rng: &mut impl Rng) {
        if let Some(blob) = self.medium().blobs.get_mut(&key).filter(|blob| !blob.is_empty()) {
            let bytes = Arc::make_mut(blob);
            bytes[rng.random_range(0..bytes.len())] ^= 1 << rng.random_range(0..8);
        }
    }

    /// How many times it has been synced, for charging time.
    pub fn syncs(&self) -> u64 {
        self.medium().syncs
    }

    fn medium(&self) -> MutexGuard<'_, Medium> {
        self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    fn for_writing(&self, space: Space) -> Result<MutexGuard<'_, Medium>, DiskError> {
        let mut medium = self.medium();
        match &mut medium.writes_until_crash {
            Some(0) => return Err(DiskError::Failed("the power went".into())),
            Some(left) => *left -= 1,
            None => {}
        }
        if let Some(left) = medium.writes_until_full.as_mut().filter(|_| space == Space::Grows) {
            *left = left.checked_sub(1).ok_or(DiskError::Full)?;
        }
        Ok(medium)
    }
}

impl Disk for MemoryDisk {
    fn choose_log(&mut self, which: usize) {
        self.medium().chosen = which;
    }

    fn read_log(&mut self) -> Result<Vec<u8>, DiskError> {
        Ok(self.medium().log().bytes.clone())
    }

    fn append_log(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        self.for_writing(Space::Grows)?.log().bytes.extend_from_slice(bytes);
        Ok(())
    }

    fn sync_log(&mut self) -> Result<(), DiskError> {
        let mut medium = self.for_writing(Space::Stays)?;
        medium.log().synced = medium.log().bytes.len();
        medium.syncs += 1;
        match medium.undo.1.checked_sub(1) {
            Some(left) => medium.undo.1 = left,
            None => medium.undo = Default::default(),
        }
        Ok(())
    }

    fn read_log_copy(&mut self) -> Result<Vec<u8>, DiskError> {
        let mut medium = self.medium();
        let log = medium.log();
        Ok(log.bytes[..log.copied].to_vec())
    }

    fn append_log_copy(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        self.for_writing(Space::Grows)?.log().copied += bytes.len();
        Ok(())
    }

    fn sync_log_copy(&mut self) -> Result<(), DiskError> {
        let mut medium = self.for_writing(Space::Stays)?;
        medium.log().copy_synced = medium.log().copied;
        medium.syncs += 1;
        Ok(())
    }

    fn truncate_log(&mut self, len: u64) -> Result<(), DiskError> {
        let mut medium = self.for_writing(Space::Stays)?;
        let log = medium.log();
        log.bytes.truncate(len as usize);
        log.bytes.shrink_to_fit();
        (log.synced, log.copied) = (log.bytes.len(), log.copied.min(log.bytes.len()));
        log.copy_synced = log.copied;
        Ok(())
    }

    fn read_blob(&mut self, key: u64) -> Result<Option<Blob>, DiskError> {
        let medium = self.medium();
        if medium.unreadable.contains(&key) {
            return Err(DiskError::Damaged(format!("blob {key:#x}")));
        }
        Ok(medium.blobs.get(&key).cloned())
    }

    /// Only a start asks, and what a start finds of the blobs is durable.
    fn blob_keys(&mut self) -> Result<Vec<u64>, DiskError> {
        let mut medium = self.medium();
        medium.undo = Default::default();
        Ok(medium.blobs.keys().copied().collect())
    }

    fn write_blobs(&mut self, blobs: Vec<(u64, Option<Blob>)>) -> Result<(), DiskError> {
        let mut medium = self.for_writing(Space::Grows)?;
        medium.syncs += u64::from(blobs.is_empty());
        medium.undo = (medium.replace(blobs), SYNCS_BEHIND);
        Ok(())
    }

    fn is_writing_blobs(&self) -> bool {
        !self.medium().undo.0.is_empty()
    }

    fn sync_blobs(&mut self) -> Result<(), DiskError> {
        let mut medium = self.for_writing(Space::Stays)?;
        medium.syncs += u64::from(!std::mem::take(&mut medium.undo).0.is_empty());
        Ok(())
    }

    fn used_bytes(&self) -> u64 {
        let medium = self.medium();
        medium.logs.iter().map(|log| (log.bytes.len() + log.copied) as u64).sum::<u64>() + medium.blob_bytes
    }
}
