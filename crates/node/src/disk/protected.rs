//! The file beneath redb, with its parity. Every page is checked as it is read, and mended in place if need be, so redb
//! never sees a damaged one, whether that holds text, a branch of its tree or its own header.

use super::pages::{PAGE_BYTES, Page, Pages, Writes, ZEROS};
use super::parity::Parity;
use super::survey::{Survey, mend_page};
use redb::{BackendError, StorageBackend};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fmt, io};

/// A handle: clones are the same file.
#[derive(Clone)]
pub struct ProtectedFile(Arc<Mutex<Files>>);

struct Files {
    pages: Pages,
    parity: Parity,
    parity_file: Pages,
    /// The pages that were zeros at the last sync, and have been written since.
    filled: Vec<usize>,
    /// The next page that the scrub reads.
    scrubbed: usize,
}

pub fn parity_of(path: &Path) -> PathBuf {
    path.with_extension("parity")
}

/// A file that has been compared with its parity, and not yet changed.
pub struct Surveyed {
    pub survey: Survey,
    pages: Pages,
    parity_file: Pages,
}

impl Surveyed {
    pub fn open(path: &Path, writes: Writes) -> io::Result<Surveyed> {
        let (pages, parity_file) = (Pages::open(path, writes)?, Pages::open(&parity_of(path), writes)?);
        let survey = Survey::of(&pages, &Parity::from_bytes(read_all(&parity_file)));
        if survey.is_disk_failing {
            return Err(io::Error::other(format!("most of {} cannot be read", path.display())));
        }
        Ok(Surveyed { survey, pages, parity_file })
    }

    /// The parity may be of another day than the file. To mend some pages would then spoil a sound file, and to mend all
    /// would take it back to that day.
    pub fn is_in_doubt(&self) -> bool {
        self.survey.looks_like_a_commit() || self.survey.unmended_pages > 0 && self.survey.would_change(&self.pages)
    }

    pub fn is_parity_as_it_should_be(&self) -> bool {
        self.survey.parity.bytes() == read_all(&self.parity_file)
    }

    pub fn mend(self) -> io::Result<ProtectedFile> {
        let Surveyed { survey, mut pages, parity_file } = self;
        let parity = survey.mend(&mut pages)?;
        ProtectedFile::new(pages, parity, parity_file)
    }

    pub fn accept(mut self) -> io::Result<ProtectedFile> {
        self.survey.parity.resize(self.pages.count());
        ProtectedFile::new(self.pages, self.survey.parity, self.parity_file)
    }
}

impl ProtectedFile {
    fn new(pages: Pages, parity: Parity, parity_file: Pages) -> io::Result<ProtectedFile> {
        let file =
            ProtectedFile(Arc::new(Mutex::new(Files { pages, parity, parity_file, filled: Vec::new(), scrubbed: 0 })));
        file.renew_parity().map(|()| file)
    }

    pub fn first_page(&self) -> io::Result<Page> {
        Ok(self.files().read(0, 1)?[0])
    }

    /// As far as a failing disk allows, and without a sync.
    pub fn put_back_first_page(&self, page: &Page) {
        let files = &mut *self.files();
        let _ = files.write(0, &[*page]).and_then(|()| files.write_parity());
    }

    /// Checks so many more bytes on the disk itself, and the parity after the last. No write may be under way.
    pub fn scrub(&self, bytes: usize) -> io::Result<()> {
        let mut files = self.files();
        let first = files.scrubbed.min(files.pages.count());
        let count = (bytes / PAGE_BYTES).min(files.pages.count() - first);
        files.scrubbed = if count == 0 { 0 } else { first + count };
        if count > 0 {
            files.pages.forget_cached(first, count);
            return files.read(first, count).map(drop);
        }
        files.parity_file.forget_cached(0, files.parity.bytes().len().div_ceil(PAGE_BYTES));
        drop(files);
        self.renew_parity()
    }

    fn renew_parity(&self) -> io::Result<()> {
        let mut files = self.files();
        let found = read_all(&files.parity_file);
        files.parity.compare_with(&found);
        drop(files);
        self.sync()
    }

    /// Nothing is locked during a sync, so reads go on.
    fn sync(&self) -> io::Result<()> {
        let (file, parity_file) = {
            let files = self.files();
            (files.pages.written_file().cloned(), files.parity_file.written_file().cloned())
        };
        let Some((file, parity_file)) = file.zip(parity_file) else { return Ok(()) };
        file.sync_data()?;
        let mut files = self.files();
        let has_written = files.write_parity().inspect_err(|_| files.give_back_filled())?;
        files.filled = Vec::new();
        drop(files);
        if has_written { parity_file.sync_data() } else { Ok(()) }
    }

    fn files(&self) -> MutexGuard<'_, Files> {
        self.0.lock().expect("nothing panics while holding this")
    }
}

impl Files {
    fn read(&mut self, first: usize, count: usize) -> io::Result<Vec<Page>> {
        let mut pages = vec![ZEROS; count];
        self.read_into(first, &mut pages).map(|()| pages)
    }

    /// A page that cannot be mended is an error. The peer then starts again, and copies out what is left.
    fn read_into(&mut self, first: usize, pages: &mut [Page]) -> io::Result<()> {
        self.pages.read(first, pages);
        for (number, page) in (first..).zip(pages) {
            if self.parity.matches(number, page) {
                continue;
            }
            let mended = mend_page(&self.pages, &self.parity, number, page);
            *page = mended.ok_or_else(|| io::Error::other(format!("page {number} of the table is damaged")))?;
            tracing::warn!(page = number, "mended a damaged page of the table; the disk may be wearing out");
            // If this fails, the page is mended again when it is next read.
            let _ = self.pages.write(number, page);
        }
        Ok(())
    }

    fn write(&mut self, first: usize, pages: &[Page]) -> io::Result<()> {
        let old = self.read(first, pages.len())?;
        self.filled.extend((first..).zip(&old).filter(|(_, old)| **old == ZEROS).map(|(number, _)| number));
        self.pages.write(first, pages.as_flattened()).inspect_err(|_| self.give_back_filled())?;
        self.parity.resize(self.pages.count());
        (first..).zip(old.iter().zip(pages)).for_each(|(number, (old, new))| self.parity.replace(number, old, new));
        Ok(())
    }

    /// A commit that has run out of room must not keep what it took, or there would be none to try again with.
    fn give_back_filled(&mut self) {
        for number in std::mem::take(&mut self.filled) {
            let written = self.pages.page(number);
            if self.pages.punch_hole(number).is_ok() && self.parity.sum(number) != 0 {
                self.parity.replace(number, &written, &ZEROS);
            }
        }
    }

    fn set_len(&mut self, len: u64) -> io::Result<()> {
        for number in len.div_ceil(PAGE_BYTES as u64) as usize..self.pages.count() {
            if self.parity.sum(number) != 0 {
                let old = self.read(number, 1)?[0];
                self.parity.replace(number, &old, &ZEROS);
            }
        }
        self.pages.set_len(len)?;
        self.parity.resize(self.pages.count());
        Ok(())
    }

    fn write_parity(&mut self) -> io::Result<bool> {
        self.parity.write_to(&mut self.parity_file)
    }
}

fn read_all(file: &Pages) -> Vec<u8> {
    let mut pages = vec![ZEROS; file.count()];
    file.read(0, &mut pages);
    let mut bytes = pages.into_flattened();
    bytes.truncate(file.len() as usize);
    bytes
}

/// The first page that these bytes lie in, how many they touch, and where in the first they begin.
fn pages_around(offset: u64, len: usize) -> (usize, usize, usize) {
    let start = offset as usize % PAGE_BYTES;
    (offset as usize / PAGE_BYTES, (start + len).div_ceil(PAGE_BYTES), start)
}

impl StorageBackend for ProtectedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.files().pages.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let (files, (first, count, start)) = (&mut *self.files(), pages_around(offset, out.len()));
        if offset.saturating_add(out.len() as u64) > files.pages.len() {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        match out.as_chunks_mut() {
            (pages, []) if start == 0 => files.read_into(first, pages)?,
            _ => out.copy_from_slice(&files.read(first, count)?.as_flattened()[start..start + out.len()]),
        }
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        Ok(self.files().set_len(len)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.sync()?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let (files, (first, count, start)) = (&mut *self.files(), pages_around(offset, data.len()));
        if let ((pages, []), 0) = (data.as_chunks(), start) {
            return Ok(files.write(first, pages)?);
        }
        let mut pages = files.read(first, count)?;
        pages.as_flattened_mut()[start..start + data.len()].copy_from_slice(data);
        Ok(files.write(first, &pages)?)
    }
}

impl fmt::Debug for ProtectedFile {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str("ProtectedFile")
    }
}
