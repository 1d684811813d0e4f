//! A disk in memory that fails the way real ones do, for the simulator.

use super::{Blob, Disk, DiskError};
use rand::Rng;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

/// A handle: clones are the same disk, so a test keeps one while a peer has another.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Platter>>);

#[derive(Clone, Default)]
struct Platter {
    log: Vec<u8>,
    synced: usize,
    blobs: BTreeMap<u64, Blob>,
    blob_bytes: u64,
    syncs: u64,
    writes_until_crash: Option<u64>,
    full: bool,
}

impl MemoryDisk {
    pub fn new() -> MemoryDisk {
        MemoryDisk::default()
    }

    /// Another disk, holding what this one has synced.
    pub fn fork(&self) -> MemoryDisk {
        let mut copy = Platter { writes_until_crash: None, full: false, ..self.platter().clone() };
        copy.log.truncate(copy.synced);
        MemoryDisk(Arc::new(Mutex::new(copy)))
    }

    /// Unsynced writes vanish.
    pub fn lose_power(&self) {
        let platter = &mut *self.platter();
        platter.log.truncate(platter.synced);
    }

    /// Unsynced writes survive in part: cut short, and perhaps with a hole.
    pub fn tear(&self, rng: &mut impl Rng) {
        let platter = &mut *self.platter();
        let end = rng.random_range(platter.synced..=platter.log.len());
        platter.log.truncate(end);
        if rng.random() {
            let hole = rng.random_range(platter.synced..=end);
            platter.log[hole..rng.random_range(hole..=end)].fill(0);
        }
        platter.synced = end;
    }

    /// Lets this many writes and syncs succeed, then fails them all. `None` mends the disk.
    pub fn crash_after(&self, writes: Option<u64>) {
        self.platter().writes_until_crash = writes;
    }

    pub fn set_full(&self, full: bool) {
        self.platter().full = full;
    }

    /// Flips one bit of one blob.
    pub fn flip_bit(&self, key: u64, rng: &mut impl Rng) {
        if let Some(blob) = self.platter().blobs.get_mut(&key) {
            let bytes = Arc::make_mut(blob);
            bytes[rng.random_range(0..bytes.len())] ^= 1 << rng.random_range(0..8);
        }
    }

    /// How many times it has been synced, for charging time.
    pub fn syncs(&self) -> u64 {
        self.platter().syncs
    }

    fn platter(&self) -> MutexGuard<'_, Platter> {
        self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    fn for_writing(&self, grows: bool) -> Result<MutexGuard<'_, Platter>, DiskError> {
        let mut platter = self.platter();
        match &mut platter.writes_until_crash {
            Some(0) => return Err(DiskError::Failed("the power went".into())),
            Some(left) => *left -= 1,
            None => {}
        }
        if grows && platter.full { Err(DiskError::Full) } else { Ok(platter) }
    }
}

impl Disk for MemoryDisk {
    fn read_log(&mut self) -> Result<Vec<u8>, DiskError> {
        Ok(self.platter().log.clone())
    }

    fn append_log(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        self.for_writing(true)?.log.extend_from_slice(bytes);
        Ok(())
    }

    fn sync_log(&mut self) -> Result<(), DiskError> {
        let mut platter = self.for_writing(false)?;
        platter.synced = platter.log.len();
        platter.syncs += 1;
        Ok(())
    }

    fn truncate_log(&mut self, len: u64) -> Result<(), DiskError> {
        let mut platter = self.for_writing(false)?;
        platter.log.truncate(len as usize);
        platter.synced = platter.log.len();
        Ok(())
    }

    fn read_blob(&mut self, key: u64) -> Result<Option<Blob>, DiskError> {
        Ok(self.platter().blobs.get(&key).cloned())
    }

    fn blob_keys(&mut self) -> Result<Vec<u64>, DiskError> {
        Ok(self.platter().blobs.keys().copied().collect())
    }

    fn write_blobs(&mut self, blobs: Vec<(u64, Option<Blob>)>) -> Result<(), DiskError> {
        let mut platter = self.for_writing(true)?;
        for (key, blob) in blobs {
            platter.blob_bytes += blob.as_ref().map_or(0, |blob| blob.len() as u64);
            let old = match blob {
                Some(blob) => platter.blobs.insert(key, blob),
                None => platter.blobs.remove(&key),
            };
            platter.blob_bytes -= old.map_or(0, |blob| blob.len() as u64);
        }
        platter.syncs += 1;
        Ok(())
    }

    fn used_bytes(&self) -> u64 {
        let platter = self.platter();
        platter.log.len() as u64 + platter.blob_bytes
    }
}
