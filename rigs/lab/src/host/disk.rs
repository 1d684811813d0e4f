//! A peer's disk, kept out of its heap.

use super::blob_pool::BlobPool;
use crate::heap::uncharged;
use driftline_protocol::store::{Blob, Disk, DiskError, MemoryDisk};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// Copies all that passes, as a real disk does. So what the peer allocates the peer frees, and likewise the disk.
pub(super) struct UncountedDisk {
    pub disk: MemoryDisk,
    pub pool: Arc<BlobPool>,
    /// How much has been read from it.
    pub read_bytes: Arc<AtomicU64>,
}

impl UncountedDisk {
    /// Reads at the disk's expense, and hands over a copy at the peer's.
    fn read<T>(
        &mut self,
        read: impl FnOnce(&mut MemoryDisk) -> Result<T, DiskError>,
        copy: impl FnOnce(&T) -> T,
        bytes: impl FnOnce(&T) -> usize,
    ) -> Result<T, DiskError> {
        let original = uncharged(|| read(&mut self.disk))?;
        self.read_bytes.fetch_add(bytes(&original) as u64, Ordering::Relaxed);
        let copy = copy(&original);
        uncharged(|| drop(original));
        Ok(copy)
    }
}

impl Disk for UncountedDisk {
    fn choose_log(&mut self, which: usize) {
        self.disk.choose_log(which);
    }

    fn read_log(&mut self) -> Result<Vec<u8>, DiskError> {
        self.read(Disk::read_log, Vec::clone, Vec::len)
    }

    fn append_log(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        uncharged(|| self.disk.append_log(bytes))
    }

    fn sync_log(&mut self) -> Result<(), DiskError> {
        uncharged(|| self.disk.sync_log())
    }

    fn read_log_copy(&mut self) -> Result<Vec<u8>, DiskError> {
        self.read(Disk::read_log_copy, Vec::clone, Vec::len)
    }

    fn append_log_copy(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        uncharged(|| self.disk.append_log_copy(bytes))
    }

    fn sync_log_copy(&mut self) -> Result<(), DiskError> {
        uncharged(|| self.disk.sync_log_copy())
    }

    fn truncate_log(&mut self, len: u64) -> Result<(), DiskError> {
        uncharged(|| self.disk.truncate_log(len))
    }

    fn read_blob(&mut self, key: u64) -> Result<Option<Blob>, DiskError> {
        let bytes = |blob: &Option<Blob>| blob.as_deref().map_or(0, <[u8]>::len);
        self.read(|disk| disk.read_blob(key), |blob| blob.as_deref().map(Blob::from), bytes)
    }

    fn blob_keys(&mut self) -> Result<Vec<u64>, DiskError> {
        self.read(Disk::blob_keys, Vec::clone, |keys| size_of_val(&keys[..]))
    }

    fn write_blobs(&mut self, blobs: Vec<(u64, Option<Blob>)>) -> Result<(), DiskError> {
        let shelved = |(key, blob): &(u64, Option<Blob>)| (*key, blob.as_deref().map(|bytes| self.pool.keep(bytes)));
        uncharged(|| self.disk.write_blobs(blobs.iter().map(shelved).collect()))
    }

    fn is_writing_blobs(&self) -> bool {
        self.disk.is_writing_blobs()
    }

    fn sync_blobs(&mut self) -> Result<(), DiskError> {
        uncharged(|| self.disk.sync_blobs())
    }

    fn used_bytes(&self) -> u64 {
        self.disk.used_bytes()
    }
}
