//! All that history does to a disk goes through these two traits, so that a test can make any of it fail.

use crate::{disk, platform};
use std::fs;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;

/// History leaves this much of the volume free, which is well above where the peer stops taking edits.
const KEPT_FREE_BYTES: u64 = 64 << 20;

pub trait Folder {
    /// None if there is no such file.
    fn open(&self, name: &str) -> io::Result<Option<Box<dyn File>>>;
    /// It is empty, whatever it had before.
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes the names durable.
    fn sync(&self) -> io::Result<()>;
    /// Of the volume, if the system says.
    fn free_bytes(&self) -> Option<u64>;

    /// Whether history may write so much.
    fn has_room(&self, bytes: u64) -> bool {
        self.free_bytes().is_none_or(|free| free >= KEPT_FREE_BYTES + bytes)
    }
}

/// It stays the same file when its name is given to another.
pub trait File: Send {
    fn bytes(&self) -> io::Result<u64>;
    /// Fills all of `out`.
    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()>;
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn truncate(&self, bytes: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}

/// The folder is made with its first file, and only this user can enter it.
pub struct OnDisk(pub PathBuf);

impl Folder for OnDisk {
    fn open(&self, name: &str) -> io::Result<Option<Box<dyn File>>> {
        use io::ErrorKind::{NotADirectory, NotFound, ReadOnlyFilesystem};
        let path = self.0.join(name);
        match fs::File::options().read(true).write(true).open(&path) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(None),
            Err(error) if error.kind() == ReadOnlyFilesystem => Ok(Some(Box::new(fs::File::open(path)?))),
            opened => Ok(Some(Box::new(opened?))),
        }
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        if !self.0.exists() {
            platform::create_private_folder(&self.0)?;
        }
        Ok(Box::new(fs::File::options().read(true).write(true).create(true).truncate(true).open(self.0.join(name))?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        platform::rename(self.0.join(from), self.0.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        disk::sync_folder(&self.0)
    }

    fn free_bytes(&self) -> Option<u64> {
        platform::free_bytes(&self.0).or_else(|| platform::free_bytes(self.0.parent()?))
    }
}

impl File for fs::File {
    fn bytes(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read(mut self: &Self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        self.seek(SeekFrom::Start(offset))?;
        self.read_exact(out)
    }

    fn write(mut self: &Self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.seek(SeekFrom::Start(offset))?;
        self.write_all(bytes)
    }

    fn truncate(&self, bytes: u64) -> io::Result<()> {
        self.set_len(bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}
