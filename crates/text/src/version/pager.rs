//! Keeps old groups in a file, so that a fleet's past takes little memory: see [`Version::page_out`](super::Version::page_out).
//!
//! A version's methods cannot fail, but a read can. So a failed read gives made-up streams, and is remembered. Whoever owns the
//! pager must ask [`Pager::has_failed`] before anything that was worked out from a version is stored or sent.

use super::entry::Entry;
use std::ops::RangeInclusive;
use std::panic::RefUnwindSafe;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// A hub looks one id up for each of its links in turn, so even a few spare most reads.
const CACHED_GROUPS: usize = if cfg!(test) { 2 } else { 32 };

/// Space that lasts until it is dropped. The pager has its own checksums.
pub trait SwapFile: Send + Sync + RefUnwindSafe {
    /// False if it failed.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> bool;

    /// Fills `out`. False if it failed.
    fn read_at(&self, offset: u64, out: &mut [u8]) -> bool;
}

/// A [`SwapFile`], and what is known of its contents. It lives as long as any version that has a group there.
pub struct Pager {
    file: Box<dyn SwapFile>,
    has_failed: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    file_bytes: u64,
    /// Nothing more is tried after a write has failed.
    is_full: bool,
    /// By group number, each with its offset.
    cache: [Option<(u64, Arc<[Entry]>)>; CACHED_GROUPS],
    /// By author: the first and last group in the file that has a stream of theirs.
    groups_by_author: Vec<Option<RangeInclusive<u16>>>,
}

impl Pager {
    /// The file must be empty.
    pub fn new(file: Box<dyn SwapFile>) -> Arc<Pager> {
        Arc::new(Pager { file, has_failed: AtomicBool::new(false), state: Mutex::default() })
    }

    /// Whether any read has failed. Then any answer of a version that uses this pager may have been wrong.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(SeqCst)
    }

    /// `entries` must not be empty.
    pub(super) fn write(self: &Arc<Pager>, group: u16, entries: &[Entry]) -> Option<Page> {
        let mut state = self.state();
        let (offset, bytes) = (state.file_bytes, Vec::from_iter(entries.iter().map(|entry| entry.to_bytes())));
        let bytes = bytes.as_flattened();
        if state.is_full || !self.file.write_at(offset, bytes) {
            state.is_full = true;
            return None;
        }
        state.file_bytes += bytes.len() as u64;
        for author in entries.iter().map(|entry| usize::from(entry.stream(group).author())) {
            if author >= state.groups_by_author.len() {
                state.groups_by_author.resize(author + 1, None);
            }
            let known = state.groups_by_author[author].get_or_insert(group..=group);
            *known = group.min(*known.start())..=group.max(*known.end());
        }
        let (ends, checksum) = ([entries[0], entries[entries.len() - 1]], crc32fast::hash(bytes));
        Some(Page { pager: self.clone(), offset, len: entries.len(), ends, checksum, group })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What stays in memory of one group's entries.
pub struct Page {
    pager: Arc<Pager>,
    offset: u64,
    pub len: usize,
    pub ends: [Entry; 2],
    checksum: u32,
    group: u16,
}

impl Page {
    pub fn may_have(&self, author: u16) -> bool {
        let state = self.pager.state();
        state.groups_by_author.get(usize::from(author)).is_some_and(|it| it.iter().any(|it| it.contains(&self.group)))
    }

    #[cold]
    pub fn read(&self) -> Arc<[Entry]> {
        let slot = usize::from(self.group) % CACHED_GROUPS;
        if let Some((offset, entries)) = &self.pager.state().cache[slot]
            && *offset == self.offset
        {
            return entries.clone();
        }
        let mut bytes = vec![[0; Entry::BYTES]; self.len];
        let is_read = self.pager.file.read_at(self.offset, bytes.as_flattened_mut());
        if !is_read || crc32fast::hash(bytes.as_flattened()) != self.checksum {
            self.pager.has_failed.store(true, SeqCst);
            return self.made_up();
        }
        let entries = Arc::from_iter(bytes.into_iter().map(Entry::from_bytes));
        self.pager.state().cache[slot] = Some((self.offset, Arc::clone(&entries)));
        entries
    }

    /// As many entries, in order and between the same ends, so that the caller can finish what it is doing.
    fn made_up(&self) -> Arc<[Entry]> {
        let [first, last] = self.ends.map(Entry::key);
        (first..).take(self.len - 1).chain([last]).map(|key| Entry::new(key, 1)).collect()
    }
}
