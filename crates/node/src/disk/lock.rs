//! Keeps a second process from writing the same data, by whichever link or mount it comes there.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;

/// An empty file in the data folder. NFS and FUSE show other machines a lock on a file, but not one on a folder.
pub const LOCK_FILE: &str = "lock";

/// An exclusive lock on a file or folder, until this is dropped or its process dies.
pub struct FileLock(File);

impl FileLock {
    /// None if somebody else holds it.
    pub fn take(file: File) -> io::Result<Option<FileLock>> {
        match file.try_lock() {
            Ok(()) => Ok(Some(FileLock(file))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

impl Drop for FileLock {
    /// A child that another thread is just starting would otherwise hold it for a moment longer.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

/// Whether a [`FileDisk`](super::FileDisk) is open there. It changes nothing.
pub fn is_in_use(data: &Path) -> bool {
    // NFS locks only a file that is open for writing.
    matches!(File::options().write(true).open(data.join(LOCK_FILE)).and_then(FileLock::take), Ok(None))
}
