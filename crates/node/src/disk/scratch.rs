//! A disk that reads the real files and keeps every write in memory, so that a peer can be read on a full disk, and
//! examined without being changed.
//!
//! Opening a peer writes, and so does opening redb. A peer on this disk saves nothing: its driver must give it no edits
//! and let no packet in or out.

use super::bad_pages::BadPages;
use super::blobs::Blobs;
use super::pages::Writes;
use super::remains::Remains;
use super::{BLOBS, SyncedEnds, format, format_7, logs, table};
use driftline_protocol::store::{Blob, Disk, DiskError, LogContents};
use std::collections::BTreeMap;
use std::path::Path;

/// A peer's data folder, which is left as it is.
pub struct ScratchDisk {
    logs: [LogContents; 2],
    chosen: usize,
    format: Option<u32>,
    table: Table,
    written: BTreeMap<u64, Option<Blob>>,
}

enum Table {
    Sound(Blobs),
    Damaged(Remains),
}

impl ScratchDisk {
    /// The folder must exist.
    pub fn open(data: &Path) -> Result<ScratchDisk, DiskError> {
        ScratchDisk::open_without(data, &BadPages::default())
    }

    /// The same, without the commits that a disk had failed to sync.
    pub fn open_as_synced(data: &Path, ends: &SyncedEnds) -> Result<ScratchDisk, DiskError> {
        let mut disk = ScratchDisk::open(data)?;
        ends.cut_back(&mut disk.logs);
        Ok(disk)
    }

    /// Like [`ScratchDisk::open`], and gives these pages up.
    pub fn open_without(data: &Path, lost: &BadPages) -> Result<ScratchDisk, DiskError> {
        let format = format::read(data)?;
        let path = data.join(BLOBS);
        let table = match table::open_if_sound(&path, Writes::InMemory, lost)? {
            Some(blobs) => Table::Sound(blobs),
            None => Table::Damaged(table::remains(&path, lost)?),
        };
        let read = |log| match format_7::are_in_use(data, format) {
            true => format_7::read(data, log, lost).map(|(contents, _)| contents),
            false => logs::read(data, log, lost).map(|found| found.contents()),
        };
        Ok(ScratchDisk { logs: [read(0)?, read(1)?], chosen: 0, format, table, written: BTreeMap::new() })
    }
}

impl Disk for ScratchDisk {
    fn choose_log(&mut self, which: usize) {
        self.chosen = which;
    }

    fn read_log(&mut self) -> Result<LogContents, DiskError> {
        Ok(self.logs[self.chosen].clone())
    }

    fn append_log(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        self.logs[self.chosen].frames.extend_from_slice(bytes);
        Ok(())
    }

    fn sync_log(&mut self) -> Result<(), DiskError> {
        Ok(())
    }

    fn empty_log(&mut self, generation: u32) -> Result<(), DiskError> {
        self.logs[self.chosen] = LogContents { generation: Some(generation), frames: Vec::new() };
        Ok(())
    }

    fn presumed_format(&self) -> Option<u32> {
        self.format.map(format::of_store)
    }

    fn has_gone_back(&mut self) -> Result<bool, DiskError> {
        match &mut self.table {
            Table::Sound(blobs) => blobs.has_gone_back(),
            Table::Damaged(remains) => remains.check().map(|()| remains.may_be_old),
        }
    }

    fn read_blob(&mut self, key: u64) -> Result<Option<Blob>, DiskError> {
        match (self.written.get(&key), &mut self.table) {
            (Some(blob), _) => Ok(blob.clone()),
            (None, Table::Sound(blobs)) => blobs.read(key),
            (None, Table::Damaged(remains)) => {
                let blob = remains.read(key);
                remains.check().map(|()| Some(blob))
            }
        }
    }

    fn blob_keys(&mut self) -> Result<Vec<u64>, DiskError> {
        let mut keys = match &self.table {
            Table::Sound(blobs) => blobs.keys(),
            Table::Damaged(remains) => Vec::from_iter(remains.keys()),
        };
        keys.retain(|key| !self.written.contains_key(key));
        keys.extend(self.written.iter().filter(|(_, blob)| blob.is_some()).map(|(key, _)| key));
        Ok(keys)
    }

    fn write_blobs(&mut self, blobs: Vec<(u64, Option<Blob>)>) -> Result<(), DiskError> {
        self.written.extend(blobs);
        Ok(())
    }

    fn is_writing_blobs(&self) -> bool {
        false
    }

    fn sync_blobs(&mut self) -> Result<(), DiskError> {
        Ok(())
    }

    fn used_bytes(&self) -> u64 {
        let table = if let Table::Sound(blobs) = &self.table { blobs.used_bytes() } else { 0 };
        table + self.logs.iter().map(|log| 2 * log.frames.len() as u64).sum::<u64>()
    }
}
