//! A disk that reads the real files and keeps every write in memory, so that a peer can be read on a full disk.
//!
//! Opening a peer writes, and so does opening redb. A peer on this disk saves nothing: its driver must give it no edits
//! and let no packet in or out.

use super::blobs::Blobs;
use super::log::copy_of;
use super::sectors::read_what_is_readable;
use super::{BLOBS, LOGS, check, failure};
use driftline_protocol::store::{Blob, Disk, DiskError};
use redb::{BackendError, StorageBackend};
use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

pub struct ScratchDisk {
    logs: [Vec<u8>; 2],
    copies: [Vec<u8>; 2],
    chosen: usize,
    blobs: Blobs,
}

impl ScratchDisk {
    pub fn open(data: &Path) -> Result<ScratchDisk, DiskError> {
        check(data)?;
        ScratchDisk::open_damaged(data)
    }

    /// Makes do without a sound format file, or a log.
    pub fn open_damaged(data: &Path) -> Result<ScratchDisk, DiskError> {
        let path = data.join(BLOBS);
        let file = File::open(&path).map_err(failure)?;
        let len = file.metadata().map_err(failure)?.len();
        let overlay = Overlay { file, changes: Mutex::new(Changes { len, file_len: len, writes: Vec::new() }) };
        let [first, second] = LOGS.map(|name| read_log(&data.join(name)));
        let [first_copy, second_copy] = LOGS.map(|name| read_log(&copy_of(&data.join(name))));
        let (logs, copies) = ([first?, second?], [first_copy?, second_copy?]);
        Ok(ScratchDisk { logs, copies, chosen: 0, blobs: Blobs::open_on(&path, overlay)? })
    }
}

fn read_log(path: &Path) -> Result<Vec<u8>, DiskError> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        file => file.and_then(|file| Ok(read_what_is_readable(&file, file.metadata()?.len()))).map_err(failure),
    }
}

impl Disk for ScratchDisk {
    fn choose_log(&mut self, which: usize) {
        self.chosen = which;
    }

    fn read_log(&mut self) -> Result<Vec<u8>, DiskError> {
        Ok(self.logs[self.chosen].clone())
    }

    fn append_log(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        self.logs[self.chosen].extend_from_slice(bytes);
        Ok(())
    }

    fn sync_log(&mut self) -> Result<(), DiskError> {
        Ok(())
    }

    fn read_log_copy(&mut self) -> Result<Vec<u8>, DiskError> {
        Ok(self.copies[self.chosen].clone())
    }

    fn append_log_copy(&mut self, _: &[u8]) -> Result<(), DiskError> {
        Ok(())
    }

    fn sync_log_copy(&mut self) -> Result<(), DiskError> {
        Ok(())
    }

    fn truncate_log(&mut self, len: u64) -> Result<(), DiskError> {
        self.copies[self.chosen].truncate(len as usize);
        self.logs[self.chosen].truncate(len as usize);
        Ok(())
    }

    fn read_blob(&mut self, key: u64) -> Result<Option<Blob>, DiskError> {
        self.blobs.read(key)
    }

    fn blob_keys(&mut self) -> Result<Vec<u64>, DiskError> {
        Ok(self.blobs.keys())
    }

    fn write_blobs(&mut self, blobs: Vec<(u64, Option<Blob>)>) -> Result<(), DiskError> {
        self.blobs.write(blobs)
    }

    fn is_writing_blobs(&self) -> bool {
        false
    }

    fn sync_blobs(&mut self) -> Result<(), DiskError> {
        Ok(())
    }

    fn used_bytes(&self) -> u64 {
        self.logs.iter().map(|log| log.len() as u64).sum::<u64>() + self.blobs.used_bytes()
    }
}

#[derive(Debug)]
struct Overlay {
    file: File,
    changes: Mutex<Changes>,
}

#[derive(Debug)]
struct Changes {
    len: u64,
    /// How much of the file has not been cut off.
    file_len: u64,
    /// Oldest first, each with its offset.
    writes: Vec<(u64, Vec<u8>)>,
}

impl Overlay {
    fn changes(&self) -> MutexGuard<'_, Changes> {
        self.changes.lock().expect("nothing panics while holding this")
    }
}

impl StorageBackend for Overlay {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.changes().len)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let changes = self.changes();
        let in_file = changes.file_len.saturating_sub(offset).min(out.len() as u64) as usize;
        self.file.read_exact_at(&mut out[..in_file], offset)?;
        out[in_file..].fill(0);
        for (at, bytes) in &changes.writes {
            let (start, end) = (offset.max(*at), (offset + out.len() as u64).min(at + bytes.len() as u64));
            if start < end {
                let part = &bytes[(start - at) as usize..(end - at) as usize];
                out[(start - offset) as usize..][..part.len()].copy_from_slice(part);
            }
        }
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        let mut changes = self.changes();
        (changes.len, changes.file_len) = (len, changes.file_len.min(len));
        changes.writes.iter_mut().for_each(|(at, bytes)| bytes.truncate(len.saturating_sub(*at) as usize));
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let writes = &mut self.changes().writes;
        writes.retain(|(at, bytes)| *at != offset || bytes.len() > data.len());
        writes.push((offset, data.to_vec()));
        Ok(())
    }
}
