//! The file that every commit is appended to. A write that failed is never read back.

use super::failure;
use driftline_protocol::store::DiskError;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

pub struct Log {
    file: File,
    len: u64,
    synced: u64,
}

impl Log {
    pub fn open(path: &Path) -> Result<Log, DiskError> {
        let file = File::options().read(true).write(true).open(path).map_err(failure)?;
        let len = file.metadata().map_err(failure)?.len();
        Ok(Log { file, len, synced: len })
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn read(&self) -> Result<Vec<u8>, DiskError> {
        let mut bytes = vec![0; self.len as usize];
        self.file.read_exact_at(&mut bytes, 0).map_err(failure)?;
        Ok(bytes)
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        self.file.write_all_at(bytes, self.len).map_err(|error| self.take_back(error))?;
        self.len += bytes.len() as u64;
        Ok(())
    }

    pub fn sync(&mut self) -> Result<(), DiskError> {
        self.file.sync_data().map_err(|error| self.take_back(error))?;
        self.synced = self.len;
        Ok(())
    }

    pub fn truncate(&mut self, len: u64) -> Result<(), DiskError> {
        self.file.set_len(len).map_err(failure)?;
        (self.len, self.synced) = (len, self.synced.min(len));
        self.sync()
    }

    /// After a failed sync the kernel still shows the bytes that it could not write, and the next sync succeeds.
    fn take_back(&mut self, error: io::Error) -> DiskError {
        let _ = self.file.set_len(self.synced);
        self.len = self.synced;
        failure(error)
    }
}
