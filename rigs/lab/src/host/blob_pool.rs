//! The blobs of a whole fleet's disks, each kept once. Peers that compact the same changes write the same base.

use driftline_protocol::store::Blob;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::hash::BuildHasher;
use std::sync::Mutex;

/// Smaller ones are not worth a place in the table.
const LEAST_BYTES: usize = 1024;

#[derive(Default)]
pub struct BlobPool([Mutex<Shard>; 32]);

#[derive(Default)]
struct Shard {
    by_hash: FxHashMap<u64, Blob>,
    /// How much more may be added before those that no disk has any longer are let go.
    room_bytes: usize,
}

impl BlobPool {
    /// A blob of these bytes, which other disks may have too.
    pub fn keep(&self, bytes: &[u8]) -> Blob {
        if bytes.len() < LEAST_BYTES {
            return bytes.into();
        }
        let hash = FxBuildHasher.hash_one(bytes);
        let shard = &mut *self.0[hash as usize % self.0.len()].lock().expect("nothing panics in the pool");
        if let Some(twin) = shard.by_hash.get(&hash).filter(|twin| ***twin == *bytes) {
            return twin.clone();
        }
        if shard.room_bytes < bytes.len() {
            shard.by_hash.retain(|_, blob| Blob::strong_count(blob) > 1);
            shard.room_bytes = bytes.len() + shard.by_hash.values().map(|blob| blob.len()).sum::<usize>() / 8;
        }
        shard.room_bytes -= bytes.len();
        shard.by_hash.entry(hash).insert_entry(bytes.into()).get().clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_blobs_are_shared_until_no_disk_has_them() {
        let (blob_pool, bytes) = (BlobPool::default(), [7; LEAST_BYTES]);
        let first = blob_pool.keep(&bytes);
        assert!(Blob::ptr_eq(&first, &blob_pool.keep(&bytes)));
        let watch = Blob::downgrade(&first);
        drop(first);
        (0..1000u32).for_each(|number| drop(blob_pool.keep(&number.to_le_bytes().repeat(LEAST_BYTES))));
        assert!(watch.upgrade().is_none());
    }
}
