//! The file that every commit is appended to, and its copy. A write that failed is never read back.
//!
//! The log grows by a stretch of zeros at a time. That spares a sync the writing of the file's new length and blocks.
//! After a crash the zeros are one more torn tail.

use super::failure;
use super::sectors::{forget_cached, read_or_zero, read_what_is_readable};
use driftline_protocol::store::DiskError;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const PAGE_BYTES: usize = 4096;
const STRETCH_BYTES: u64 = 256 << 10;
/// A copy that is not empty vouches for frames, so with this in it the store knows that some were lost.
const LOST: [u8; 1] = [0];

pub struct Log {
    file: File,
    len: u64,
    /// The file's own length.
    room: u64,
    synced: u64,
    /// It has not been synced since it was opened, and a process that was killed may have left its end unsynced.
    is_inherited: bool,
    copy: File,
    copy_len: u64,
    /// How far the scrub has compared the two.
    scrubbed: u64,
}

impl Log {
    /// A file that is missing is made anew, since the other has its frames.
    pub fn open(path: &Path) -> Result<Log, DiskError> {
        if are_both_missing(path) {
            fs::write(copy_of(path), LOST).and_then(|()| File::open(copy_of(path))?.sync_all()).map_err(failure)?;
        }
        let [(file, len), (copy, copy_len)] = [open_or_create(path)?, open_or_create(&copy_of(path))?];
        Ok(Log { file, len, room: len, synced: len, is_inherited: true, copy, copy_len, scrubbed: 0 })
    }

    pub fn used_bytes(&self) -> u64 {
        self.len + self.copy_len
    }

    pub fn read(&self) -> Vec<u8> {
        read_what_is_readable(&self.file, self.len)
    }

    pub fn read_copy(&self) -> Vec<u8> {
        read_what_is_readable(&self.copy, self.copy_len)
    }

    pub fn append_copy(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        self.copy.write_all_at(bytes, self.copy_len).map_err(failure)?;
        self.copy_len += bytes.len() as u64;
        Ok(())
    }

    pub fn sync_copy(&self) -> Result<(), DiskError> {
        self.copy.sync_data().map_err(failure)
    }

    /// Compares so many more of the copy's bytes with the log's, on the disk itself. False if they differ.
    pub fn scrub(&mut self, bytes: usize) -> Result<bool, DiskError> {
        let start = if self.scrubbed < self.copy_len { self.scrubbed } else { 0 };
        self.scrubbed = self.copy_len.min(start + bytes as u64);
        let [log, copy] = [&self.file, &self.copy].map(|file| {
            let mut part = vec![0; (self.scrubbed - start) as usize];
            forget_cached(file, start, bytes);
            read_or_zero(file, start, &mut part).then_some(part)
        });
        Ok(log.is_some() && log == copy)
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        let end = self.len + bytes.len() as u64;
        self.file.write_all_at(bytes, self.len).map_err(|error| self.fail(error))?;
        if end > self.room {
            self.room = end.next_multiple_of(STRETCH_BYTES);
            self.zero(end).map_err(|error| self.fail(error))?;
        }
        self.len = end;
        Ok(())
    }

    pub fn sync(&mut self) -> Result<(), DiskError> {
        self.file.sync_data().map_err(|error| self.fail(error))?;
        (self.synced, self.is_inherited) = (self.len, false);
        Ok(())
    }

    pub fn truncate(&mut self, len: u64) -> Result<(), DiskError> {
        // The file is asked, since an append that failed may have left some of its bytes.
        if self.copy.metadata().map_err(failure)?.len() > len {
            self.copy.set_len(len).map_err(failure)?;
            self.copy_len = len;
            self.sync_copy()?;
        }
        self.file.set_len(len).map_err(failure)?;
        (self.len, self.room, self.synced) = (len, len, self.synced.min(len));
        self.sync()
    }

    /// A page at a time, or the kernel would keep the stretch as one large page, which every append dirties.
    fn zero(&self, mut from: u64) -> io::Result<()> {
        while from < self.room {
            let zeros = &[0; PAGE_BYTES][from as usize % PAGE_BYTES..];
            self.file.write_all_at(zeros, from)?;
            from += zeros.len() as u64;
        }
        Ok(())
    }

    /// After a failed sync the kernel still shows the bytes that it could not write, and the next sync succeeds.
    pub fn take_back(&mut self) {
        let _ = self.file.set_len(self.synced);
        (self.len, self.room) = (self.synced, self.synced);
    }

    fn fail(&mut self, error: io::Error) -> DiskError {
        self.take_back();
        if self.is_inherited {
            // Nobody knows how much of it to take back. Written again, it is at least tried again by the next sync.
            let _ = self.file.write_all_at(&self.read(), 0);
        }
        failure(error)
    }
}

pub fn copy_of(log: &Path) -> PathBuf {
    log.with_extension("copy")
}

/// Changes neither.
pub fn read_with_copy(log: &Path) -> Result<[Vec<u8>; 2], DiskError> {
    let read = |path: &Path| match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        file => file.and_then(|file| Ok(read_what_is_readable(&file, file.metadata()?.len()))).map_err(failure),
    };
    Ok([read(log)?, if are_both_missing(log) { LOST.into() } else { read(&copy_of(log))? }])
}

fn are_both_missing(log: &Path) -> bool {
    [log, &copy_of(log)].iter().all(|file| file.try_exists().is_ok_and(|exists| !exists))
}

/// Gives its length too.
fn open_or_create(path: &Path) -> Result<(File, u64), DiskError> {
    let file = super::open_or_create(path).map_err(failure)?;
    let len = file.metadata().map_err(failure)?.len();
    Ok((file, len))
}
