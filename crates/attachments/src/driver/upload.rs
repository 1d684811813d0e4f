//! Bytes on their way into the store, a piece at a time.

use super::{Files, blocking, disk_problem};
use crate::store::{Disk, Draft};
use crate::{Blob, MAX_BYTES};
use driftline_node::problem::{Code, Problem};
use std::io::{self, Write};

/// So much is gathered for each write.
const BUFFER_BYTES: usize = 256 << 10;

/// Deletes the upload's files when it is dropped, unless the store has adopted them.
struct Scratch {
    disk: Files,
    name: String,
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let (disk, name) = (self.disk.clone(), std::mem::take(&mut self.name));
        drop(super::POOL.spawn_blocking(move || Draft::discard(&disk, &name)));
    }
}

/// A file that is being written.
pub struct Upload {
    scratch: Scratch,
    buffer: Vec<u8>,
    written_bytes: u64,
}

/// A file that is on disk, and is no attachment yet.
pub struct Uploaded {
    scratch: Scratch,
    pub(super) draft: Draft,
}

fn require_room(disk: &Files, size: u64, more_bytes: u64) -> Result<(), Problem> {
    if size > MAX_BYTES {
        return Err(Code::TooLarge.because(format!("an attachment has {} GiB at most", MAX_BYTES >> 30)));
    }
    disk.has_room(more_bytes).then_some(()).ok_or_else(|| disk_problem(io::ErrorKind::StorageFull.into()))
}

impl Upload {
    pub(super) fn new(disk: &Files, expected_bytes: u64) -> Result<Upload, Problem> {
        require_room(disk, expected_bytes, expected_bytes)?;
        let name = Draft::name(u64::from_le_bytes(driftline_node::random()));
        Ok(Upload { scratch: Scratch { disk: disk.clone(), name }, buffer: Vec::new(), written_bytes: 0 })
    }

    /// The next piece.
    pub async fn write(&mut self, bytes: &[u8]) -> Result<(), Problem> {
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= BUFFER_BYTES { self.flush().await } else { Ok(()) }
    }

    async fn flush(&mut self) -> Result<(), Problem> {
        let (disk, name, bytes) =
            (self.scratch.disk.clone(), self.scratch.name.clone(), std::mem::take(&mut self.buffer));
        self.written_bytes += bytes.len() as u64;
        require_room(&disk, self.written_bytes, bytes.len() as u64)?;
        let append = move || {
            let mut file = disk.open(&name, true)?;
            io::Seek::seek(&mut file, io::SeekFrom::End(0)).and_then(|_| file.write_all(&bytes))
        };
        blocking(append).await.map_err(disk_problem)
    }

    /// Hashes and syncs it.
    pub async fn finish(mut self) -> Result<Uploaded, Problem> {
        self.flush().await?;
        let Upload { scratch, written_bytes, .. } = self;
        let finish =
            move || Draft::finish(&scratch.disk, &scratch.name, written_bytes).map(|draft| Uploaded { scratch, draft });
        blocking(finish).await.map_err(disk_problem)
    }
}

impl Uploaded {
    /// What it is.
    pub fn blob(&self) -> Blob {
        self.draft.blob
    }

    pub(super) fn path(&self) -> std::path::PathBuf {
        self.scratch.disk.path(&self.scratch.name)
    }
}
