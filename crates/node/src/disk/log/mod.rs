//! A log of the store's frames, kept in two files. A crash leaves all of a commit or none, and then no harm to one of the
//! files loses anything.
//!
//! A power cut may spoil any page that is being written, so a commit never writes over a page that an earlier one needs.
//! A full page is written once, to its place. The unfinished page, the **tail**, goes to one of two slots by turns, and
//! says how long the log is. That is why both files can be written and synced together.

pub mod format_7;
mod page;
mod reading;
#[cfg(test)]
mod tests;
mod twins;

pub use reading::{End, Reading};
pub use twins::sync_inherited;
#[cfg(test)]
pub use twins::write_again;

use super::pages::{PAGE_BYTES, ZEROS};
use super::rename;
use super::sectors::{forget_cached, read_pages};
use crate::platform::change_time;
use page::{BODY_BYTES, HEADER_BYTES, Header, SLOTS};
use std::fs::File;
use std::io;
use std::iter::once;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use twins::{Twins, write_page};

/// The files grow by up to so many pages of zeros at a time, which spares most syncs the writing of a new length and blocks.
const STRETCH_PAGES: usize = 64;
/// Zeros double the bytes that a log writes. Once commits usually have so many, a new length with each costs less.
const LARGE_COMMIT_BYTES: usize = 3 * PAGE_BYTES;
/// What is usual follows about so many commits.
const COMMITS_REMEMBERED: usize = 4;
/// How often a commit writes its slot again, to give it the time of its own write.
const STAMP_ATTEMPTS: usize = 3;

/// What marks one commit's pages.
#[derive(Clone, Copy, Default)]
pub struct Stamp {
    pub commit: u64,
    pub storage_id: u64,
}

impl Stamp {
    pub fn next(&mut self) -> Stamp {
        self.commit = self.commit.saturating_add(1);
        *self
    }
}

pub struct Log {
    twins: Twins,
    /// The last commit, and the slot that has it.
    last: Header,
    slot: usize,
    /// The bytes after the last full page, and then the frames that have been appended since the last commit.
    tail: Vec<u8>,
    /// The length of the files, in pages.
    room: usize,
    usual_commit_bytes: usize,
    /// The page at which the scrub goes on.
    scrubbed: usize,
}

impl Log {
    /// Puts new files with these frames in the place of any old ones, which are left as they are.
    pub fn create(log: &Path, generation: u32, frames: &[u8], Stamp { commit, storage_id }: Stamp) -> io::Result<()> {
        let mut header = Header { generation, commit, len: frames.len() as u64, storage_id, changed: 0 };
        let ((full, tail), draft) = (frames.as_chunks::<BODY_BYTES>(), log.with_extension("new"));
        files_of(log).iter().try_for_each(|path| {
            let file = File::create(&draft)?;
            (SLOTS..).zip(full).try_for_each(|(at, body)| write_page(&file, at, &header.page(at, body)))?;
            if header.changed == 0 {
                header.changed = change_time(&file)?.0;
            }
            (0..SLOTS).try_for_each(|slot| write_page(&file, slot, &header.page(slot, tail)))?;
            file.sync_all().and_then(|()| rename(&draft, path))
        })
    }

    /// Makes all that was read durable in both files, and wipes out a torn commit. A log that has lost its end is left
    /// as it is, so that every start finds that, and must be emptied before it is used.
    pub fn open(log: &Path, found: &Reading, stamp: Stamp) -> io::Result<Log> {
        let (twins, (slot, last)) = (Twins::open(log)?, found.tail.unwrap_or_default());
        let tail = found.sound(slot).unwrap_or(&ZEROS)[HEADER_BYTES..][..last.len as usize % BODY_BYTES].to_vec();
        let room = found.files[0].len().min(found.files[1].len());
        let mut log = Log { twins, last, slot, tail, room, usual_commit_bytes: 0, scrubbed: 0 };
        let is_as_it_should_be = |at| match found.both(at) {
            pages if at >= last.pages() => pages == [&ZEROS; 2],
            [first, second] => first == second,
        };
        let needs_mending = found.end == End::TornCommit
            || found.end == End::Nothing && !(0..found.file_pages()).all(is_as_it_should_be);
        for (at, sound) in found.needed().filter(|_| needs_mending).filter_map(|at| Some((at, found.sound(at)?))) {
            let mut wrong = log.twins.files.iter().zip(found.both(at)).filter(|(_, page)| *page != sound);
            wrong.try_for_each(|(file, _)| write_page(file, at, sound))?;
        }
        log.twins.files.iter().try_for_each(sync_inherited)?;
        if needs_mending {
            log.repeat_last(stamp)?;
        }
        Ok(log)
    }

    /// The generation and the length of the frames that the last commit made durable.
    pub fn synced_end(&self) -> (u32, u64) {
        (self.last.generation, self.last.len)
    }

    pub fn used_bytes(&self) -> u64 {
        2 * self.last.len
    }

    /// Nothing is written until the next commit.
    pub fn append(&mut self, frame: &[u8]) {
        self.tail.extend_from_slice(frame);
    }

    pub fn has_appended(&self) -> bool {
        self.tail.len() > self.committed_tail_bytes()
    }

    /// Returns once all that was appended is durable. If it fails, call [`Log::repeat_last`].
    pub fn commit(&mut self, Stamp { commit, storage_id }: Stamp) -> io::Result<()> {
        let added_bytes = self.tail.len() - self.committed_tail_bytes();
        self.usual_commit_bytes =
            (self.usual_commit_bytes * (COMMITS_REMEMBERED - 1) + added_bytes) / COMMITS_REMEMBERED;
        let mut header = Header { commit, len: self.last.len + added_bytes as u64, storage_id, ..self.last };
        let ((full, tail), slot) = (self.tail.as_chunks::<BODY_BYTES>(), 1 - self.slot);
        let (start, mut end) = (self.last.pages(), header.pages());
        if header.pages() > self.room.max(SLOTS) {
            // All peers log the same edits, and those that share a disk should not all write their zeros at once.
            let stretch = STRETCH_PAGES / 2 + storage_id as usize % (STRETCH_PAGES / 2);
            self.room = header.pages() + if self.usual_commit_bytes < LARGE_COMMIT_BYTES { stretch } else { 0 };
            end = self.room;
        }
        self.twins.write(start, (start..end).map(|at| full.get(at - start).map_or(ZEROS, |it| header.page(at, it))))?;
        self.write_stamped(&mut header, slot, tail)?;
        self.twins.write_to(&[1], slot, once(header.page(slot, tail)))?;
        self.twins.sync()?;
        (self.tail, self.last, self.slot) = (tail.to_vec(), header, slot);
        Ok(())
    }

    /// Writes a slot of the first file, with the time of that write in its header. Only the file system knows which time
    /// it gives a write: on NFS, that is another machine's.
    fn write_stamped(&self, header: &mut Header, slot: usize, tail: &[u8]) -> io::Result<()> {
        let (file, write) =
            (&self.twins.files[0], |it: &Header| self.twins.write_to(&[0], slot, once(it.page(slot, tail))));
        write(header)?;
        for attempt in 0..STAMP_ATTEMPTS {
            let changed = changed_at(file)?;
            if changed.abs_diff(header.changed) <= u64::from(attempt > 0) {
                break;
            }
            // A write is given the time at which it begins. On a slow drive that is long past when the next one does.
            let is_touched = attempt > 0 && file.set_modified(SystemTime::now()).is_ok();
            header.changed = if is_touched { changed_at(file)? } else { changed };
            write(header)?;
        }
        Ok(())
    }

    /// Writes the last commit's tail to the other slot too, and cuts off all that lies beyond it. That takes back a commit
    /// that was torn or has failed.
    pub fn repeat_last(&mut self, stamp: Stamp) -> io::Result<()> {
        self.tail.truncate(self.committed_tail_bytes());
        self.room = self.last.pages();
        self.twins.cut_to(self.room).and_then(|()| self.commit(stamp))
    }

    /// The pages are cut off only once a commit says that they are not needed.
    pub fn empty(&mut self, generation: u32, [first, second]: [Stamp; 2]) -> io::Result<()> {
        let was_blank = self.last.len == 0 && self.room == SLOTS && self.scrub(SLOTS * PAGE_BYTES);
        self.tail.clear();
        (self.last.generation, self.last.len) = (generation, 0);
        self.commit(first)?;
        if was_blank { Ok(()) } else { self.repeat_last(second) }
    }

    /// Reads about so many more bytes of both files, from the disk itself. False if either is damaged.
    pub fn scrub(&mut self, bytes: usize) -> bool {
        let start = if self.scrubbed < self.last.pages() { self.scrubbed } else { 0 };
        self.scrubbed = self.last.pages().min(start + bytes.div_ceil(PAGE_BYTES).max(SLOTS));
        let [first, second] = self.twins.files.each_ref().map(|file| {
            let mut pages = vec![ZEROS; self.scrubbed - start];
            forget_cached(file, (start * PAGE_BYTES) as u64, pages.len() * PAGE_BYTES);
            let _those_fail_their_checksums = read_pages(file, start, pages.as_flattened_mut());
            pages
        });
        first == second && (start..).zip(&first).all(|(at, page)| Header::of(at, page).is_some())
    }

    fn committed_tail_bytes(&self) -> usize {
        self.last.len as usize % BODY_BYTES
    }
}

fn changed_at(file: &File) -> io::Result<i64> {
    let seconds = change_time(file)?.0;
    #[cfg(test)]
    let seconds = seconds + crate::disk::tests::drive::INODE_LAG_SECONDS.get();
    Ok(seconds)
}

pub fn files_of(log: &Path) -> [PathBuf; 2] {
    [log.into(), log.with_extension("copy")]
}
