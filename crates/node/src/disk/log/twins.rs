//! A log's two files. Both get every write, and they are synced at the same time, so that a commit waits only once.

use super::files_of;
use crate::disk::open_or_create;
use crate::disk::pages::{PAGE_BYTES, Page};
use crate::disk::sectors::read_all;
use crate::platform::FileExt;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;

const PAGES_PER_WRITE: usize = 128;

pub struct Twins {
    pub files: [File; 2],
    /// The same files, for writes that pass the kernel's cache.
    direct: [Option<File>; 2],
    /// The second file is to be synced, by whichever thread clears this.
    is_due: Arc<AtomicBool>,
    /// To and from a thread for that purpose. It ends when these are dropped.
    wake: SyncSender<()>,
    results: Receiver<io::Result<()>>,
}

impl Twins {
    /// A file that is missing is made, empty.
    pub fn open(log: &Path) -> io::Result<Twins> {
        let [first, second] = files_of(log).map(|path| open_or_create(&path));
        let ((wake, woken), (report, results)) = (mpsc::sync_channel(1), mpsc::sync_channel(1));
        let (files, direct) = ([first?, second?], files_of(log).map(|path| open_direct(&path)));
        let twins = Twins { files, direct, is_due: Arc::default(), wake, results };
        let (second, is_due) = (twins.files[1].try_clone()?, twins.is_due.clone());
        thread::Builder::new().name("log-copy".into()).spawn(move || {
            let mut turns = woken.iter().filter(|()| is_due.swap(false, Ordering::AcqRel));
            turns.try_for_each(|()| report.send(second.sync_data()))
        })?;
        Ok(twins)
    }

    /// Writes pages in a row to both files.
    pub fn write(&self, first: usize, pages: impl ExactSizeIterator<Item = Page>) -> io::Result<()> {
        self.write_to(&[0, 1], first, pages)
    }

    /// The same, to these of the files.
    pub fn write_to(
        &self,
        files: &[usize],
        mut at: usize,
        mut pages: impl ExactSizeIterator<Item = Page>,
    ) -> io::Result<()> {
        while let count @ 1.. = pages.len().min(PAGES_PER_WRITE) {
            // The disk takes them straight from memory, where they must be aligned too.
            let mut room = Vec::<u8>::with_capacity((count + 1) * PAGE_BYTES);
            let start = room.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
            room.resize(start, 0);
            pages.by_ref().take(count).for_each(|page| room.extend_from_slice(&page));
            files.iter().try_for_each(|&file| self.write_run(file, at, room[start..].as_chunks().0))?;
            at += count;
        }
        Ok(())
    }

    /// Linux lets only a few dozen writes from its cache be under way, so that they do not hold up reads. On a busy disk a
    /// commit would queue for that behind all bulk. See journal/writing-past-the-cache.md.
    fn write_run(&self, file: usize, first: usize, pages: &[Page]) -> io::Result<()> {
        #[cfg(test)]
        crate::disk::tests::drive::before_run(&self.files[file], first, pages)?;
        let write = |file: &File, at: usize, bytes| file.write_all_at(bytes, (at * PAGE_BYTES) as u64);
        match &self.direct[file] {
            Some(direct) if write(direct, first, pages.as_flattened()).is_ok() => Ok(()),
            // A file system may refuse only now. One page at a time, as in `write_page`.
            _ => (first..).zip(pages).try_for_each(|(at, page)| write(&self.files[file], at, page)),
        }
    }

    pub fn cut_to(&self, pages: usize) -> io::Result<()> {
        self.files.iter().try_for_each(|file| file.set_len((pages * PAGE_BYTES) as u64))
    }

    pub fn sync(&self) -> io::Result<()> {
        #[cfg(test)]
        self.files.iter().try_for_each(crate::disk::tests::drive::before_sync)?;
        self.is_due.store(true, Ordering::Release);
        let _unless_it_is_waking_already = self.wake.try_send(());
        let first = self.files[0].sync_data();
        // On a busy machine that thread may not have begun yet, and there is no telling when it will.
        let second = match self.is_due.swap(false, Ordering::AcqRel) {
            true => self.files[1].sync_data(),
            false => self.results.recv().map_err(io::Error::other)?,
        };
        first.and(second)
    }
}

/// None where the system or the file system has no such thing.
fn open_direct(_path: &Path) -> Option<File> {
    #[cfg(target_os = "linux")]
    return std::os::unix::fs::OpenOptionsExt::custom_flags(File::options().write(true), libc::O_DIRECT)
        .open(_path)
        .ok();
    #[cfg(not(target_os = "linux"))]
    None
}

/// Always one page at a time. The kernel would cache a longer write as one large page, and write all of that again
/// whenever a part of it changes.
pub fn write_page(file: &File, at: usize, page: &Page) -> io::Result<()> {
    #[cfg(test)]
    crate::disk::tests::drive::before_write(file)?;
    file.write_all_at(page, (at * PAGE_BYTES) as u64)
}

/// Syncs a file in which a process that was killed may have left writes.
pub fn sync_inherited(file: &File) -> io::Result<()> {
    #[cfg(test)]
    crate::disk::tests::drive::before_sync(file)?;
    file.sync_data().inspect_err(|_| write_again(file))
}

/// After a failed sync the kernel still shows the bytes that it could not write, and the next sync succeeds. This has
/// the next one try them again. What cannot be read is left alone.
pub fn write_again(file: &File) {
    let (bytes, unreadable) = read_all(file, file.metadata().map_or(0, |metadata| metadata.len()));
    for (number, page) in bytes.chunks(PAGE_BYTES).enumerate().filter(|(number, _)| !unreadable.contains(number)) {
        let _ = file.write_all_at(page, (number * PAGE_BYTES) as u64);
    }
}
