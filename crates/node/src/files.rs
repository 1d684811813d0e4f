//! History, the count of usage and every write of a small file go through these two traits, so that a test can make any of it fail.

use crate::{disk, platform};
use std::fs;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;

/// History's work that can wait leaves this much of the volume free, which is well above where the peer stops taking edits.
const KEPT_FREE_BYTES: u64 = 64 << 20;
const PAGE_BYTES: usize = 4096;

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

    /// None if there is no such file.
    fn contents(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let Some(file) = self.open(name)? else { return Ok(None) };
        let mut bytes = vec![0; file.bytes()? as usize];
        file.read(0, &mut bytes).map(|()| Some(bytes))
    }

    /// All or nothing, unless it is not `durable` and the power fails.
    fn replace(&self, name: &str, bytes: &[u8], durable: bool) -> io::Result<()> {
        let draft = format!("{name}.new");
        let file = self.create(&draft)?;
        file.write(0, bytes)?;
        if durable {
            file.sync()?;
        }
        drop(file);
        self.rename(&draft, name)?;
        if durable { self.sync() } else { Ok(()) }
    }

    /// Like an unsynced [`Folder::replace`], for a text that spaces may follow. No kill tears a write of one page, so a
    /// short text is written in place. To replace the file would free a block, which can wait for a busy disk.
    fn overwrite(&self, name: &str, text: &str) -> io::Result<()> {
        let page = text.to_owned() + &" ".repeat(PAGE_BYTES.saturating_sub(text.len()));
        let is_one_page =
            |file: &dyn File| page.len() == PAGE_BYTES && file.bytes().is_ok_and(|it| it == PAGE_BYTES as u64);
        match self.open(name) {
            Ok(Some(file)) if is_one_page(&*file) && file.write(0, page.as_bytes()).is_ok() => Ok(()),
            _ => self.replace(name, page.as_bytes(), false),
        }
    }

    /// Whether such work may write so much.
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
            platform::ensure_private_folder(&self.0)?;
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

/// A peer's own folder, whose new files belong to its owner.
pub struct Owned(pub crate::Folder);

impl Owned {
    fn plain(&self) -> OnDisk {
        OnDisk(self.0.path().into())
    }
}

impl Folder for Owned {
    fn open(&self, name: &str) -> io::Result<Option<Box<dyn File>>> {
        self.plain().open(name)
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(self.0.create_file(&self.0.path().join(name))?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.plain().rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.plain().remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.plain().sync()
    }

    fn free_bytes(&self) -> Option<u64> {
        self.plain().free_bytes()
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
