//! A file as pages, which nothing checks. Writes can be kept in memory, to leave the file as it is.

use super::sectors::{forget_cached, read_pages};
use crate::platform::FileExt;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

pub const PAGE_BYTES: usize = 4096;
pub type Page = [u8; PAGE_BYTES];
pub const ZEROS: Page = [0; PAGE_BYTES];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writes {
    InPlace,
    InMemory,
}

pub struct Pages {
    /// None only if it is missing, and must not be made.
    file: Option<Arc<File>>,
    len: u64,
    overlay: Option<Overlay>,
}

struct Overlay {
    pages: BTreeMap<usize, Page>,
    /// How much of the file has not been cut off.
    file_len: u64,
}

impl Pages {
    pub fn open(path: &Path, writes: Writes) -> io::Result<Pages> {
        let file = match if writes == Writes::InPlace { super::open_or_create(path) } else { File::open(path) } {
            Err(error) if error.kind() == ErrorKind::NotFound && writes == Writes::InMemory => None,
            opened => Some(Arc::new(opened?)),
        };
        let len = file.as_ref().map_or(Ok(0), |file| file.metadata().map(|metadata| metadata.len()))?;
        let overlay = (writes == Writes::InMemory).then(|| Overlay { pages: BTreeMap::new(), file_len: len });
        Ok(Pages { file, len, overlay })
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn count(&self) -> usize {
        self.len.div_ceil(PAGE_BYTES as u64) as usize
    }

    /// None if the file system does not say.
    pub fn modified(&self) -> Option<SystemTime> {
        self.file.as_ref()?.metadata().ok()?.modified().ok()
    }

    /// The file, if writes go to it.
    pub fn written_file(&self) -> Option<&Arc<File>> {
        self.file.as_ref().filter(|_| self.overlay.is_none())
    }

    /// Returns the numbers of the pages that cannot be read, which come as zeros.
    #[must_use = "what cannot be read is not zeros"]
    pub fn read(&self, first: usize, out: &mut [Page]) -> Vec<usize> {
        let (offset, bytes) = ((first * PAGE_BYTES) as u64, out.as_flattened_mut());
        let file_len = self.overlay.as_ref().map_or(self.len, |overlay| overlay.file_len);
        let (in_file, beyond) = bytes.split_at_mut((file_len.saturating_sub(offset) as usize).min(bytes.len()));
        beyond.fill(0);
        let mut unreadable = self.file.as_ref().map_or(Vec::new(), |file| read_pages(file, first, in_file));
        if let Some(overlay) = &self.overlay {
            overlay.pages.range(first..first + out.len()).for_each(|(number, page)| out[number - first] = *page);
            unreadable.retain(|number| !overlay.pages.contains_key(number));
        }
        unreadable
    }

    /// None if it cannot be read.
    pub fn page(&self, number: usize) -> Option<Page> {
        let mut page = [ZEROS];
        self.read(number, &mut page).is_empty().then_some(page[0])
    }

    /// Only whole pages.
    pub fn write(&mut self, first: usize, bytes: &[u8]) -> io::Result<()> {
        let offset = (first * PAGE_BYTES) as u64;
        #[cfg(test)]
        self.written_file().map_or(Ok(()), |file| super::tests::drive::before_write(file))?;
        self.written_file().map_or(Ok(()), |file| file.write_all_at(bytes, offset))?;
        if let Some(overlay) = &mut self.overlay {
            overlay.pages.extend((first..).zip(bytes.as_chunks().0.iter().copied()));
        }
        self.len = self.len.max(offset + bytes.len() as u64);
        Ok(())
    }

    pub fn set_len(&mut self, len: u64) -> io::Result<()> {
        self.written_file().map_or(Ok(()), |file| file.set_len(len))?;
        self.len = len;
        if let Some(overlay) = &mut self.overlay {
            overlay.file_len = overlay.file_len.min(len);
            overlay.pages.retain(|number, _| ((number * PAGE_BYTES) as u64) < len);
        }
        Ok(())
    }

    /// Makes a page zeros that take no space.
    #[cfg(target_os = "linux")]
    pub fn punch_hole(&self, number: usize) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, fallocate};
        let (file, punch) = (self.written_file().ok_or(ErrorKind::Unsupported)?, FallocateFlags::PUNCH_HOLE);
        Ok(fallocate(file, punch | FallocateFlags::KEEP_SIZE, (number * PAGE_BYTES) as u64, PAGE_BYTES as u64)?)
    }

    #[cfg(not(target_os = "linux"))]
    pub fn punch_hole(&self, _number: usize) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    pub fn forget_cached(&self, first: usize, count: usize) {
        self.file.iter().for_each(|file| forget_cached(file, (first * PAGE_BYTES) as u64, count * PAGE_BYTES));
    }
}
