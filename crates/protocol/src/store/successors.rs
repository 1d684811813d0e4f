//! Reading a flush back, before the log that it has overtaken is emptied.

use super::blobs::read_blob;
use super::disk::{Blob, Disk, DiskError};
use super::slot::{Kind, Slot};
use driftline_rules::Rule;

/// The checksums of the blobs that have the older log's changes. None for one that cannot be read.
#[derive(Default)]
pub(super) struct Successors(Vec<(u64, Option<u32>)>);

impl Successors {
    /// For a flush that writes these.
    pub(super) fn among(blobs: &[(u64, Option<Blob>)]) -> Successors {
        let counts = |slot: Slot| matches!(slot.kind, Kind::Layer | Kind::Journal | Kind::Stranded);
        let blobs = blobs.iter().filter(|(key, blob)| blob.is_some() && Slot::from_key(*key).is_some_and(counts));
        Successors(blobs.map(|(key, blob)| (*key, checksum(blob))).collect())
    }

    /// For a start, which mends whatever damage they have already.
    pub(super) fn as_they_are(keys: Vec<u64>, disk: &mut dyn Disk) -> Result<Successors, DiskError> {
        keys.into_iter()
            .map(|key| Ok((key, checksum(&read_blob(disk, key)?))))
            .collect::<Result<_, _>>()
            .map(Successors)
    }

    /// Before the older log is emptied. After an error, the next start takes what is missing from that log.
    pub(super) fn read_back(&self, disk: &mut dyn Disk) -> Result<(), DiskError> {
        for &(key, expected) in self.0.iter().filter(|_| Rule::ReadBackBeforeEmptying.holds()) {
            if checksum(&read_blob(disk, key)?) != expected {
                return Err(DiskError::Damaged("the last flush".into()));
            }
        }
        Ok(())
    }
}

fn checksum(blob: &Option<Blob>) -> Option<u32> {
    blob.as_deref().map(crc32fast::hash)
}
