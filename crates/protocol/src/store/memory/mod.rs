//! A disk in memory that fails the way real ones do, for the simulator.

mod damage;

pub use damage::{Harm, Region};

use super::disk::{Blob, Disk, DiskError, LogContents, LogProgress};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

/// Blobs become durable by themselves after this many syncs of a log.
const SYNCS_BEHIND: u32 = 8;

/// A handle: clones are the same disk, so a test keeps one while a peer has another.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

#[derive(Clone, Default)]
struct DiskState {
    logs: [LogFile; 2],
    chosen: usize,
    blobs: BTreeMap<u64, Blob>,
    blob_bytes: u64,
    /// Until they are written again.
    unreadable: BTreeSet<u64>,
    /// What the blobs were before a write that is not durable yet, and for how many more syncs of a log that will be so.
    undo: (Vec<(u64, Option<Blob>)>, u32),
    syncs: u64,
    /// See [`MemoryDisk::delay_syncs`].
    delays_syncs: bool,
    /// For each sync that was begun and has not ended, how long the log was.
    unfinished: Vec<usize>,
    writes_until_crash: Option<u64>,
    /// How many more writes fit.
    writes_until_full: Option<u64>,
}

#[derive(Clone, Default)]
struct LogFile {
    bytes: Vec<u8>,
    synced: usize,
    generation: Option<u32>,
}

/// What a write does to the space in use. Only one that grows it fails on a full disk.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Space {
    Grows,
    Stays,
}

impl DiskState {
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

    fn note_synced(&mut self, len: usize) {
        self.log().synced = len;
        match self.undo.1.checked_sub(1) {
            Some(left) => self.undo.1 = left,
            None => self.undo = Default::default(),
        }
    }

    fn lose_power(&mut self) {
        self.unfinished.clear();
        for log in &mut self.logs {
            log.bytes.truncate(log.synced);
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
        let copy = self.fork_as_it_is();
        copy.lose_power();
        copy
    }

    /// A copy that has the unsynced writes too, as a start after a kill finds them.
    pub fn fork_as_it_is(&self) -> MemoryDisk {
        let mut copy = DiskState { writes_until_crash: None, writes_until_full: None, ..self.state().clone() };
        (copy.delays_syncs, copy.unfinished) = (false, Vec::new());
        MemoryDisk(Arc::new(Mutex::new(copy)))
    }

    /// Unsynced writes vanish.
    pub fn lose_power(&self) {
        self.state().lose_power();
    }

    /// The unsynced writes to the blobs survive or not, and so do those to the log.
    pub fn tear(&self, rng: &mut impl Rng) {
        let state = &mut *self.state();
        state.unfinished.clear();
        if !state.undo.0.is_empty() && rng.random() {
            state.lose_blobs();
        }
        let LogFile { bytes, synced, .. } = state.log();
        if rng.random() {
            bytes.truncate(*synced);
        }
        *synced = bytes.len();
    }

    /// Lets this many writes and syncs succeed, then fails them all. `None` mends the disk.
    pub fn crash_after(&self, writes: Option<u64>) {
        self.state().writes_until_crash = writes;
    }

    /// Lets this many more writes fit, and then is full. `None` makes room again.
    pub fn fill_after(&self, writes: Option<u64>) {
        self.state().writes_until_full = writes;
    }

    /// Flips one bit of one blob.
    #[cfg(test)]
    pub(crate) fn flip_bit(&self, key: u64, rng: &mut impl Rng) {
        if let Some(blob) = self.state().blobs.get_mut(&key).filter(|blob| !blob.is_empty()) {
            let bytes = Arc::make_mut(blob);
            bytes[rng.random_range(0..bytes.len())] ^= 1 << rng.random_range(0..8);
        }
    }

    /// While this is so, a sync that nobody waits for ends only by [`MemoryDisk::end_syncs`], or with one that is waited for.
    pub fn delay_syncs(&self, delays: bool) {
        self.state().delays_syncs = delays;
    }

    /// How many of those are under way.
    pub fn unfinished_syncs(&self) -> usize {
        self.state().unfinished.len()
    }

    /// Ends the oldest so many, as one.
    pub fn end_syncs(&self, count: usize) {
        let state = &mut *self.state();
        let count = count.min(state.unfinished.len());
        if let Some(len) = { state.unfinished.drain(..count).next_back() } {
            state.note_synced(len);
        }
    }

    /// How many syncs it has been waited for, for charging time.
    pub fn syncs(&self) -> u64 {
        self.state().syncs
    }

    fn state(&self) -> MutexGuard<'_, DiskState> {
        self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    fn for_writing(&self, space: Space) -> Result<MutexGuard<'_, DiskState>, DiskError> {
        let mut state = self.state();
        match &mut state.writes_until_crash {
            Some(0) => return Err(DiskError::Failed("the power went".into())),
            Some(left) => *left -= 1,
            None => {}
        }
        if let Some(left) = state.writes_until_full.as_mut().filter(|_| space == Space::Grows) {
            *left = left.checked_sub(1).ok_or(DiskError::Full)?;
        }
        Ok(state)
    }
}

impl Disk for MemoryDisk {
    fn choose_log(&mut self, which: usize) {
        self.state().chosen = which;
    }

    fn read_log(&mut self) -> Result<LogContents, DiskError> {
        let mut state = self.state();
        Ok(LogContents { generation: state.log().generation, frames: state.log().bytes.clone() })
    }

    fn append_log(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        self.for_writing(Space::Grows)?.log().bytes.extend_from_slice(bytes);
        Ok(())
    }

    fn sync_log(&mut self) -> Result<(), DiskError> {
        let mut state = self.for_writing(Space::Stays)?;
        let len = state.log().bytes.len();
        state.note_synced(len);
        state.unfinished.clear();
        state.syncs += 1;
        Ok(())
    }

    fn begin_log_sync(&mut self) -> Result<(), DiskError> {
        if !self.state().delays_syncs {
            return self.sync_log();
        }
        let mut state = self.for_writing(Space::Stays)?;
        let len = state.log().bytes.len();
        state.unfinished.push(len);
        Ok(())
    }

    fn log_progress(&mut self) -> LogProgress {
        LogProgress { unfinished: self.unfinished_syncs() as u64, failure: None }
    }

    fn empty_log(&mut self, generation: u32) -> Result<(), DiskError> {
        *self.for_writing(Space::Stays)?.log() = LogFile { generation: Some(generation), ..LogFile::default() };
        Ok(())
    }

    fn read_blob(&mut self, key: u64) -> Result<Option<Blob>, DiskError> {
        let state = self.state();
        if state.unreadable.contains(&key) {
            return Err(DiskError::Damaged(format!("blob {key:#x}")));
        }
        Ok(state.blobs.get(&key).cloned())
    }

    /// Only a start asks, and what a start finds of the blobs is durable.
    fn blob_keys(&mut self) -> Result<Vec<u64>, DiskError> {
        let mut state = self.state();
        state.undo = Default::default();
        Ok(state.blobs.keys().copied().collect())
    }

    fn write_blobs(&mut self, blobs: Vec<(u64, Option<Blob>)>) -> Result<(), DiskError> {
        let mut state = self.for_writing(Space::Grows)?;
        state.syncs += u64::from(blobs.is_empty());
        state.undo = (state.replace(blobs), SYNCS_BEHIND);
        Ok(())
    }

    fn is_writing_blobs(&self) -> bool {
        !self.state().undo.0.is_empty()
    }

    fn sync_blobs(&mut self) -> Result<(), DiskError> {
        let mut state = self.for_writing(Space::Stays)?;
        state.syncs += u64::from(!std::mem::take(&mut state.undo).0.is_empty());
        Ok(())
    }

    fn used_bytes(&self) -> u64 {
        let state = self.state();
        // A real disk keeps each log twice.
        state.logs.iter().map(|log| 2 * log.bytes.len() as u64).sum::<u64>() + state.blob_bytes
    }
}
