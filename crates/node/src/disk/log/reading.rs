//! Reading a log from its two files, and telling a torn commit from damage.
//!
//! A torn commit was never confirmed, and is dropped. Damage must be reported. Why the two must not be confused is shown
//! by Alagappan and others, "Protocol-Aware Recovery for Consensus-Based Storage" (FAST 2018). Where the bytes allow
//! both, as when the same page is spoilt in both files, it counts as damage.

use super::files_of;
use super::page::{BODY_BYTES, HEADER_BYTES, Header, SLOTS};
use crate::disk::bad_pages::BadPages;
use crate::disk::failure;
use crate::disk::pages::{PAGE_BYTES, Page, ZEROS};
use crate::disk::sectors::{SECTOR_BYTES, read_pages};
use driftline_protocol::store::{DiskError, LogContents};
use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;

/// Both files of a log, as they were found.
pub struct Reading {
    pub(super) files: [Vec<Page>; 2],
    /// The slot and the header of the last commit that is whole.
    pub(super) tail: Option<(usize, Header)>,
    pub end: End,
    /// The pages from here on belong to a commit that a crash may have left in only one file.
    settled_pages: usize,
}

/// What follows the last whole commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Nothing,
    TornCommit,
    /// Confirmed commits are lost, or may be.
    Loss,
}

impl Reading {
    /// Changes nothing. `confirmed` gives the newest commit under a storage id that is known to have been synced. Fails if
    /// something is missing that may yet be read.
    pub fn of(log: &Path, confirmed: impl Fn(u64) -> u64, lost: &BadPages) -> Result<Reading, DiskError> {
        let mut unreadable_file = None;
        let [first, second] = files_of(log).map(|path| {
            let file = match File::open(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
                file => file.map_err(failure)?,
            };
            let mut pages = vec![ZEROS; (file.metadata().map_err(failure)?.len() as usize).div_ceil(PAGE_BYTES)];
            if !lost.cover(&path, &read_pages(&file, 0, pages.as_flattened_mut())) {
                unreadable_file = path.file_name().map(|name| name.display().to_string());
            }
            Ok::<_, DiskError>(pages)
        });
        let reading = Reading::from_pages([first?, second?], confirmed);
        match unreadable_file {
            Some(file) if reading.end != End::Nothing => Err(DiskError::Unreadable(file)),
            _ => Ok(reading),
        }
    }

    pub(super) fn from_pages(files: [Vec<Page>; 2], confirmed: impl Fn(u64) -> u64) -> Reading {
        let mut it = Reading { files, tail: None, end: End::Loss, settled_pages: usize::MAX };
        let in_slot = |slot| Some((slot, it.newest(slot, |_| true)?.0));
        let mut tails = Vec::from_iter((0..SLOTS).filter_map(in_slot));
        tails.sort_by_key(|(_, header)| header.commit);
        it.tail = tails.last().copied();
        // Both slots are always written, so one that neither file has may have held a later commit.
        let [(earlier_slot, earlier), (_, last)] = tails[..] else { return it };
        it.end = End::Nothing;
        if last.commit > confirmed(last.storage_id) {
            it.settled_pages = if earlier.generation == last.generation { earlier.pages() } else { last.pages() };
            let is_unwritten = |at| {
                let is_as_before = |page: &Page| *page == ZEROS || Header::of(at, page).is_some();
                it.newest(at, |page| page.commit == last.commit).is_none() && it.both(at).into_iter().any(is_as_before)
            };
            if (it.settled_pages..last.pages()).any(is_unwritten) {
                (it.tail, it.end) = (Some((earlier_slot, earlier)), End::TornCommit);
            }
        }
        if it.last().is_some_and(|tail| (SLOTS..tail.pages()).any(|at| it.sound(at).is_none())) {
            it.end = End::Loss;
        }
        it
    }

    /// The header of the last whole commit.
    pub fn last(&self) -> Option<Header> {
        self.tail.map(|(_, header)| header)
    }

    /// Whether that commit, or an earlier one, had left it as it is. A later one may have repeated it.
    pub fn is_unchanged_since(&self, commit: u64) -> bool {
        let end = |header: Header| (header.generation, header.len);
        let mut tails = (0..SLOTS).filter_map(|slot| self.newest(slot, |header| header.commit <= commit));
        self.end != End::Loss && tails.any(|(header, _)| Some(end(header)) == self.last().map(end))
    }

    /// Among all pages, those of torn commits too.
    pub fn highest_commit(&self) -> u64 {
        self.headers().map(|header| header.commit).max().unwrap_or(0)
    }

    pub fn contents(&self) -> LogContents {
        let generation = self.generation();
        let (mut frames, tail) = (Vec::new(), self.best_tail());
        for at in SLOTS..tail.map_or(usize::MAX, |page| Header::unchecked(page).pages()).min(self.file_pages()) {
            let sound = self.newest(at, |page| page.generation == generation).map(|(_, page)| *page);
            frames.extend_from_slice(&sound.unwrap_or_else(|| self.remains(at, generation))[HEADER_BYTES..]);
        }
        if let Some(page) = tail {
            frames.extend_from_slice(&page[HEADER_BYTES..][..Header::unchecked(page).len as usize % BODY_BYTES]);
        }
        frames.extend((self.end == End::Loss).then_some(LogContents::LOST));
        LogContents { generation: (generation > 0).then_some(generation), frames }
    }

    /// Whether either file lacks something for which no crash accounts. Only a power cut can leave half of a page written.
    pub fn is_damaged(&self, may_have_lost_power: bool) -> bool {
        let may_be_torn = |at| self.settled_pages != usize::MAX && (at < SLOTS || at >= self.settled_pages);
        let is_next_slot = |at| at < SLOTS && self.tail.is_some_and(|(slot, _)| slot != at);
        let is_spoilt = |at| {
            self.both(at).into_iter().any(|page| Header::of(at, page).is_none() && *page != ZEROS)
                && !(may_have_lost_power && (may_be_torn(at) || is_next_slot(at)))
        };
        let is_in_both = |at| self.both(at).map(Some) == [self.sound(at); 2];
        self.end == End::Loss
            || (0..SLOTS).any(|slot| is_spoilt(slot) || self.both(slot).contains(&&ZEROS))
            || self.needed().any(|at| is_spoilt(at) || !is_in_both(at) && !may_be_torn(at))
    }

    /// The pages that hold the whole commits.
    pub(super) fn needed(&self) -> impl Iterator<Item = usize> + use<> {
        (SLOTS..self.last().map_or(0, |tail| tail.pages()).min(self.file_pages()))
            .chain(self.tail.map(|(slot, _)| slot))
    }

    /// One of the needed pages, from whichever file has it.
    pub(super) fn sound(&self, at: usize) -> Option<&Page> {
        let generation = self.last()?.generation;
        self.newest(at, |page| page.generation == generation).map(|(_, page)| page)
    }

    pub(super) fn both(&self, at: usize) -> [&Page; 2] {
        self.files.each_ref().map(|file| file.get(at).unwrap_or(&ZEROS))
    }

    pub(super) fn file_pages(&self) -> usize {
        self.files[0].len().max(self.files[1].len())
    }

    /// If no tail is sound, one that is damaged may still have sound frames.
    fn best_tail(&self) -> Option<&Page> {
        let is_plausible = |page: &&Page| **page != ZEROS && Header::unchecked(page).pages() <= self.file_pages();
        let damaged = (0..SLOTS).flat_map(|slot| self.both(slot)).filter(is_plausible);
        self.tail.and_then(|(slot, _)| self.sound(slot)).or_else(|| damaged.max_by_key(|it| Header::unchecked(it).len))
    }

    fn generation(&self) -> u32 {
        self.last().or_else(|| self.headers().max_by_key(|header| header.commit)).map_or(0, |it| it.generation)
    }

    fn headers(&self) -> impl Iterator<Item = Header> {
        (0..self.file_pages()).filter_map(|at| Some(self.newest(at, |_| true)?.0))
    }

    fn newest(&self, at: usize, counts: impl Fn(&Header) -> bool) -> Option<(Header, &Page)> {
        let sound = self.both(at).into_iter().filter_map(|page| Some((Header::of(at, page)?, page)));
        sound.filter(|(header, _)| counts(header)).max_by_key(|(header, _)| header.commit)
    }

    /// Of a page that is sound in neither file. Its frames have checksums of their own, so some may still be read.
    fn remains(&self, at: usize, generation: u32) -> Page {
        let is_of_this_log = |page: &&Page| Header::unchecked(page).generation == generation;
        let has_more = |page: &&Page| page[SECTOR_BYTES..] != ZEROS[SECTOR_BYTES..];
        let best = self.both(at).into_iter().max_by_key(|page| (is_of_this_log(page), has_more(page)));
        let mut page = *best.unwrap_or(&ZEROS);
        // If the last commit filled it, the tail before that still has its beginning.
        let is_its_start = |tail: &Header| tail.generation == generation && tail.pages() == at;
        if let Some((tail, start)) =
            (0..SLOTS).filter_map(|slot| self.newest(slot, is_its_start)).max_by_key(|it| it.0.len)
        {
            let end = HEADER_BYTES + tail.len as usize % BODY_BYTES;
            page[..end].copy_from_slice(&start[..end]);
        }
        page
    }
}
