//! The file beneath redb, with its parity. Every page is checked as it is read, and mended in place if need be, so redb
//! never sees a damaged one, whether that holds text, a branch of its tree or its own header.
//!
//! Writes wait in memory, and reach the file in **rounds** of three synced steps: parity that leaves those pages out, the
//! pages, and parity with them. redb overwrites no page that is in use but its header, and the first step has a copy of
//! that. So a crash at any point leaves every page that is in use mendable.

use super::pages::{PAGE_BYTES, Page, Pages, ZEROS};
use super::parity::{Parity, STRIPES, xor};
use super::parity_file::{ParityFile, Side};
use super::recent_pages::RecentPages;
use crate::heap;
use redb::{BackendError, StorageBackend};
use std::collections::BTreeMap;
use std::fs::File;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};
use std::{fmt, io, thread};

/// A round writes all of the parity twice, so a usual flush should fit into one.
pub const MOST_WAITING_PAGES: usize = 3072;
/// A peer whose heap is this large is a hub at its peak. It spends a few more rounds, to keep a third as many pages waiting.
const LARGE_HEAP_BYTES: usize = 64 << 20;
const PAGES_PER_WRITE: usize = 16;
/// A smaller table is read through at every start, which takes a few milliseconds.
pub const LEAST_PAGES_TO_TRUST: usize = 2048;
/// The longest that the usual file systems give two writes the same time.
const TIME_GRAIN: Duration = Duration::from_millis(20);

/// A handle: clones are the same file. Only one thread at a time may write.
#[derive(Clone)]
pub struct ProtectedFile(Arc<Mutex<Files>>);

struct Files {
    pages: Pages,
    parity: Parity,
    parity_file: ParityFile,
    /// For the next round.
    waiting: BTreeMap<usize, Box<Page>>,
    /// The pages that were zeros at the last sync, and have been written since.
    filled: Vec<usize>,
    recent: RecentPages,
    /// The next page that the scrub reads.
    scrubbed: usize,
    has_failed: bool,
}

impl ProtectedFile {
    /// `parity` is that of the pages as they are.
    pub fn new(pages: Pages, mut parity: Parity, parity_file: ParityFile) -> io::Result<ProtectedFile> {
        (parity.label.is_closed, parity.label.modified) = (false, 0);
        let (waiting, filled, recent) = Default::default();
        let files = Files { pages, parity, parity_file, waiting, filled, recent, scrubbed: 0, has_failed: false };
        let file = ProtectedFile(Arc::new(Mutex::new(files)));
        file.sync_pages().and_then(|()| file.renew_parity()).map(|()| file)
    }

    /// A read or a write has failed. So whatever redb then found wrong may not be damage.
    pub fn has_failed(&self) -> bool {
        self.files().has_failed
    }

    pub fn is_in_memory(&self) -> bool {
        self.files().pages.written_file().is_none()
    }

    /// The most commits that the table is known to have made.
    pub fn commits(&self) -> u64 {
        self.files().parity.label.commits
    }

    /// They must be durable. The next round records it.
    pub fn note_commits(&self, commits: u64) {
        self.files().parity.label.commits = commits;
    }

    /// Its parity has followed it.
    pub fn note_renamed(&self, table: &std::path::Path) {
        self.files().parity_file.path = super::parity_file::parity_of(table);
    }

    pub fn first_page(&self) -> Page {
        *self.files().parity.first_page()
    }

    /// As far as a failing disk allows.
    pub fn put_back_first_page(&self, page: &Page) {
        self.files().parity.put_in(0, page);
        let _ = self.begin_round();
        let _ = self.files().pages.write(0, page);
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
        drop(files);
        self.sync().and_then(|()| self.renew_parity())
    }

    fn renew_parity(&self) -> io::Result<()> {
        let sides = {
            let files = &mut *self.files();
            files.parity_file.compare_with(&mut files.parity)?
        };
        sides.into_iter().try_for_each(|side| self.write_parity(side))
    }

    fn write_pages(&self, first: usize, pages: &[Page]) -> io::Result<()> {
        for (number, page) in (first..).zip(pages) {
            let most = if heap::bytes() > LARGE_HEAP_BYTES { MOST_WAITING_PAGES / 3 } else { MOST_WAITING_PAGES };
            if self.files().waiting.len() >= most {
                self.round()?;
            }
            self.files().add_to_round(number, page)?;
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let is_idle = self.files().waiting.is_empty();
        if is_idle { self.sync_pages() } else { self.round() }?;
        self.files().filled = Vec::new();
        Ok(())
    }

    fn round(&self) -> io::Result<()> {
        let steps = || {
            self.begin_round()?;
            self.files().write_waiting()?;
            self.sync_pages()?;
            self.files().settle_waiting();
            self.write_parity(Side::After)
        };
        steps().inspect_err(|_| self.abandon_writes())
    }

    fn begin_round(&self) -> io::Result<()> {
        self.files().parity.label.round += 1;
        self.write_parity(Side::Before)
    }

    /// A commit that has run out of room must not keep what it took, or there would be none to try again with.
    fn abandon_writes(&self) {
        let filled = {
            let files = &mut *self.files();
            (files.has_failed, files.waiting) = (true, BTreeMap::new());
            let mut filled = std::mem::take(&mut files.filled);
            filled.retain(|&number| number > 0 && files.unsettle(number).is_ok());
            filled
        };
        let _ = self.begin_round();
        filled.into_iter().for_each(|number| drop(self.files().pages.punch_hole(number)));
    }

    /// Nothing is locked during a sync, so reads go on.
    fn write_parity(&self, side: Side) -> io::Result<()> {
        let written = {
            let files = &mut *self.files();
            files.parity_file.write(side, &mut files.parity)?
        };
        written.map_or(Ok(()), |file| sync(&file))
    }

    fn sync_pages(&self) -> io::Result<()> {
        let file = self.files().pages.written_file().cloned();
        file.map_or(Ok(()), |file| sync(&file))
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

    /// A page that cannot be mended is an error. The peer then starts again.
    fn read_into(&mut self, first: usize, pages: &mut [Page]) -> io::Result<()> {
        // redb reads back what it has just written. The file may have a hole there, which the kernel would fill its cache with.
        let are_all_waiting = self.waiting.range(first..first + pages.len()).count() == pages.len();
        let unreadable = if are_all_waiting { Vec::new() } else { self.pages.read(first, pages) };
        for (number, page) in (first..).zip(pages) {
            if let Some(waiting) = self.waiting.get(&number) {
                *page = **waiting;
            } else if !self.parity.allows(number, page) {
                let Some(mended) = self.parity.mend(number, page, || self.stripe_with(number, page)) else {
                    self.has_failed = true;
                    let what = if unreadable.contains(&number) { "cannot be read" } else { "is damaged" };
                    return Err(io::Error::other(format!("page {number} of the table {what}")));
                };
                tracing::warn!(page = number, "mended a damaged page of the table; the disk may be wearing out");
                *page = mended;
                // If this fails, the page is mended again when it is next read.
                let _ = self.pages.write(number, page);
            }
        }
        Ok(())
    }

    fn read_one(&mut self, number: usize, page: &mut Page) -> io::Result<()> {
        if let Some(recent) = self.recent.get(number) {
            *page = *recent;
            return Ok(());
        }
        self.read_into(number, std::slice::from_mut(page))?;
        // Every page but the first is unsettled before it changes.
        if number > 0 && self.parity.sum(number).is_some() {
            self.recent.keep(number, page);
        }
        Ok(())
    }

    /// The XOR of this page and the other settled ones of its stripe.
    fn stripe_with(&self, number: usize, page: &Page) -> Option<Page> {
        let (mut found, stripe) = (*page, (number % STRIPES..self.parity.pages()).step_by(STRIPES));
        for other in stripe.filter(|&it| it != 0 && it != number && self.parity.sum(it).is_some_and(|sum| sum != 0)) {
            xor(&mut found, &self.pages.page(other)?);
        }
        Some(found)
    }

    fn add_to_round(&mut self, number: usize, page: &Page) -> io::Result<()> {
        if number >= self.pages.count() {
            self.grow(((number + 1) * PAGE_BYTES) as u64)?;
        }
        if number == 0 {
            self.parity.put_in(0, page);
        } else {
            self.filled.extend((self.parity.sum(number) == Some(0)).then_some(number));
            self.unsettle(number)?;
        }
        self.waiting.insert(number, Box::new(*page));
        Ok(())
    }

    fn unsettle(&mut self, number: usize) -> io::Result<()> {
        self.recent.forget(number);
        let mut old = [ZEROS];
        if self.parity.sum(number).is_some_and(|sum| sum != 0) {
            self.read_into(number, &mut old)?;
        }
        self.parity.take_out(number, &old[0]);
        Ok(())
    }

    fn write_waiting(&mut self) -> io::Result<()> {
        let waiting = Vec::from_iter(self.waiting.iter().map(|(&number, page)| (number, &page[..])));
        for run in waiting.chunk_by(|one, next| one.0 + 1 == next.0).flat_map(|run| run.chunks(PAGES_PER_WRITE)) {
            self.pages.write(run[0].0, &Vec::from_iter(run.iter().map(|(_, page)| *page)).concat())?;
        }
        Ok(())
    }

    fn settle_waiting(&mut self) {
        std::mem::take(&mut self.waiting).into_iter().for_each(|(number, page)| self.parity.put_in(number, &page));
    }

    fn grow(&mut self, len: u64) -> io::Result<()> {
        self.pages.set_len(len)?;
        self.parity.resize(self.pages.count());
        Ok(())
    }

    fn leave_out_from(&mut self, count: usize) -> io::Result<()> {
        (count..self.parity.pages()).try_for_each(|number| self.unsettle(number))?;
        self.waiting.split_off(&count);
        self.parity.resize(count);
        Ok(())
    }
}

pub fn nanos_of(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos() as u64
}

fn sync(file: &File) -> io::Result<()> {
    #[cfg(test)]
    super::tests::drive::before_write(file)?;
    file.sync_data()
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
        #[cfg(test)]
        super::tests::drive::LONGEST_READ.with(|longest| longest.set(longest.get().max(out.len())));
        let (files, (first, count, start)) = (&mut *self.files(), pages_around(offset, out.len()));
        if offset.saturating_add(out.len() as u64) > files.pages.len() {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        match out.as_chunks_mut() {
            ([page], []) if start == 0 => files.read_one(first, page)?,
            (pages, []) if start == 0 => files.read_into(first, pages)?,
            _ => out.copy_from_slice(&files.read(first, count)?.as_flattened()[start..start + out.len()]),
        }
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        if len >= self.len()? {
            return Ok(self.files().grow(len)?);
        }
        // The parity on the disk must let go of the pages before they are cut off.
        self.files().leave_out_from(len.div_ceil(PAGE_BYTES as u64) as usize)?;
        self.round()?;
        Ok(self.files().pages.set_len(len)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.sync()?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let (first, count, start) = pages_around(offset, data.len());
        if let ((pages, []), 0) = (data.as_chunks(), start) {
            return Ok(self.write_pages(first, pages)?);
        }
        let mut pages = self.files().read(first, count)?;
        pages.as_flattened_mut()[start..start + data.len()].copy_from_slice(data);
        Ok(self.write_pages(first, &pages)?)
    }

    fn close(&self) -> Result<(), BackendError> {
        if self.has_failed() || !self.files().waiting.is_empty() {
            return Ok(());
        }
        let mut files = self.files();
        files.parity.label.is_closed = true;
        if let Some(modified) = files.pages.modified().filter(|_| files.pages.count() >= LEAST_PAGES_TO_TRUST) {
            // So that any later write changes it.
            thread::sleep(TIME_GRAIN.saturating_sub(modified.elapsed().unwrap_or_default()));
            files.parity.label.modified = nanos_of(modified);
        }
        drop(files);
        Ok([Side::Before, Side::After].into_iter().try_for_each(|side| self.write_parity(side))?)
    }
}

impl fmt::Debug for ProtectedFile {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str("ProtectedFile")
    }
}
