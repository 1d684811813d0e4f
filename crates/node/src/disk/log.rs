//! The file that every commit is appended to, and its copy. A write that failed is never read back.
//!
//! The log grows by a stretch of zeros at a time. That spares a sync the writing of the file's new length and blocks.
//! After a crash the zeros are one more torn tail.

use super::bad_pages::BadPages;
use super::pages::PAGE_BYTES;
use super::sectors::{forget_cached, read_all, read_pages};
use super::{failure, rename};
use driftline_protocol::store::DiskError;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const STRETCH_BYTES: u64 = 256 << 10;
/// A copy that is not empty vouches for frames, so with this in it the store knows that some were lost.
const LOST: [u8; 1] = [0];

pub struct Log {
    path: PathBuf,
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
        Ok(Log {
            path: path.into(),
            file,
            len,
            room: len,
            synced: len,
            is_inherited: true,
            copy,
            copy_len,
            scrubbed: 0,
        })
    }

    pub fn used_bytes(&self) -> u64 {
        self.len + self.copy_len
    }

    /// With no copy, what cannot be read would pass for a torn tail. So that is an error.
    pub fn read(&self, doubt: &mut Doubt) -> Result<Vec<u8>, DiskError> {
        if self.copy_len > 0 {
            return Ok(doubt.read(&self.path, &self.file, self.len));
        }
        let mut doubt = Doubt::apart_from(&doubt.lost);
        let bytes = doubt.read(&self.path, &self.file, self.len);
        doubt.check().map(|()| bytes)
    }

    pub fn read_copy(&self, doubt: &mut Doubt) -> Vec<u8> {
        doubt.read(&copy_of(&self.path), &self.copy, self.copy_len)
    }

    pub fn paths(&self) -> [PathBuf; 2] {
        [copy_of(&self.path), self.path.clone()]
    }

    /// Puts empty files in the place of both, and leaves the old ones as they are.
    pub fn begin_anew(&mut self) -> Result<(), DiskError> {
        let draft = self.path.with_extension("new");
        let replace = |path: &PathBuf| File::create(&draft).and_then(|_| rename(&draft, path));
        self.paths().iter().try_for_each(replace).map_err(failure)?;
        Log::open(&self.path).map(|log| *self = log)
    }

    pub fn append_copy(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        self.copy.write_all_at(bytes, self.copy_len).map_err(failure)?;
        self.copy_len += bytes.len() as u64;
        Ok(())
    }

    pub fn sync_copy(&self) -> Result<(), DiskError> {
        self.copy.sync_data().inspect_err(|_| write_again(&self.copy, self.copy_len)).map_err(failure)
    }

    /// Compares so many more of the copy's bytes with the log's, on the disk itself. False if they differ.
    pub fn scrub(&mut self, bytes: usize) -> Result<bool, DiskError> {
        let start =
            if self.scrubbed < self.copy_len { self.scrubbed } else { 0 } / PAGE_BYTES as u64 * PAGE_BYTES as u64;
        self.scrubbed = self.copy_len.min(start + bytes as u64);
        let [log, copy] = [&self.file, &self.copy].map(|file| {
            let mut part = vec![0; (self.scrubbed - start) as usize];
            forget_cached(file, start, bytes);
            read_pages(file, start as usize / PAGE_BYTES, &mut part).is_empty().then_some(part)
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

    pub(super) fn fail(&mut self, error: io::Error) -> DiskError {
        self.take_back();
        if self.is_inherited {
            // Nobody knows how much of it to take back.
            write_again(&self.file, self.len);
        }
        failure(error)
    }
}

/// Has the next sync try again what the last could not write. What cannot be read is left alone.
fn write_again(file: &File, len: u64) {
    let (bytes, unreadable) = read_all(file, len);
    for (number, page) in bytes.chunks(PAGE_BYTES).enumerate().filter(|(number, _)| !unreadable.contains(number)) {
        let _ = file.write_all_at(page, (number * PAGE_BYTES) as u64);
    }
}

/// Remembers whether zeros have stood in for a part of a log that may yet be read.
pub struct Doubt {
    lost: BadPages,
    file: Option<String>,
}

impl Doubt {
    pub fn apart_from(lost: &BadPages) -> Doubt {
        Doubt { lost: lost.clone(), file: None }
    }

    pub fn check(&self) -> Result<(), DiskError> {
        self.file.clone().map_or(Ok(()), |file| Err(DiskError::Unreadable(file)))
    }

    fn read(&mut self, path: &Path, file: &File, len: u64) -> Vec<u8> {
        let (bytes, unreadable) = read_all(file, len);
        if !self.lost.cover(path, &unreadable) {
            self.file = path.file_name().map(|name| name.display().to_string());
        }
        bytes
    }
}

pub fn copy_of(log: &Path) -> PathBuf {
    log.with_extension("copy")
}

/// Changes neither.
pub fn read_with_copy(log: &Path, doubt: &mut Doubt) -> Result<[Vec<u8>; 2], DiskError> {
    let mut read = |path: &Path| match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        file => file.and_then(|file| Ok(doubt.read(path, &file, file.metadata()?.len()))).map_err(failure),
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
