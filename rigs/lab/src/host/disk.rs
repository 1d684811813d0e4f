//! A peer's disk, kept out of its heap.

use super::blob_pool::BlobPool;
use crate::heap::uncharged;
use driftline_protocol::store::{Blob, Disk, DiskError, LogContents, LogHealth, LogProgress, MemoryDisk};
use std::sync::Arc;

/// Copies all that passes, as a real disk does. So what the peer allocates the peer frees, and likewise the disk.
pub(super) struct UncountedDisk(pub MemoryDisk, pub Arc<BlobPool>);

/// Reads at the disk's expense, and hands over a copy at the peer's.
fn read<T>(read: impl FnOnce() -> Result<T, DiskError>, copy: impl FnOnce(&T) -> T) -> Result<T, DiskError> {
    let original = uncharged(read)?;
    let copy = copy(&original);
    uncharged(|| drop(original));
    Ok(copy)
}

impl Disk for UncountedDisk {
    fn choose_log(&mut self, which: usize) {
        self.0.choose_log(which);
    }

    fn read_log(&mut self) -> Result<LogContents, DiskError> {
        read(|| self.0.read_log(), LogContents::clone)
    }

    fn append_log(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        uncharged(|| self.0.append_log(bytes))
    }

    fn sync_log(&mut self) -> Result<(), DiskError> {
        uncharged(|| self.0.sync_log())
    }

    fn begin_log_sync(&mut self) -> Result<(), DiskError> {
        uncharged(|| self.0.begin_log_sync())
    }

    fn log_progress(&mut self) -> LogProgress {
        self.0.log_progress()
    }

    fn empty_log(&mut self, generation: u32) -> Result<(), DiskError> {
        uncharged(|| self.0.empty_log(generation))
    }

    fn read_blob(&mut self, key: u64) -> Result<Option<Blob>, DiskError> {
        read(|| self.0.read_blob(key), |blob| blob.as_deref().map(Blob::from))
    }

    fn blob_keys(&mut self) -> Result<Vec<u64>, DiskError> {
        read(|| self.0.blob_keys(), Vec::clone)
    }

    fn write_blobs(&mut self, blobs: Vec<(u64, Option<Blob>)>) -> Result<(), DiskError> {
        let shelved = |(key, blob): &(u64, Option<Blob>)| (*key, blob.as_deref().map(|bytes| self.1.keep(bytes)));
        uncharged(|| self.0.write_blobs(blobs.iter().map(shelved).collect()))
    }

    fn is_writing_blobs(&self) -> bool {
        self.0.is_writing_blobs()
    }

    fn sync_blobs(&mut self) -> Result<(), DiskError> {
        uncharged(|| self.0.sync_blobs())
    }

    fn scrub(&mut self, bytes: usize) -> Result<LogHealth, DiskError> {
        self.0.scrub(bytes)
    }

    fn used_bytes(&self) -> u64 {
        self.0.used_bytes()
    }
}
