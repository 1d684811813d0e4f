//! Everything that a peer keeps, as **slots** of bytes. All writes between two commits survive a crash together or not
//! at all.
//!
//! A commit appends them to a write-ahead `log`, when `syncs` says so. They also stay in memory, among the `contents`, until a **flush**
//! moves them to the disk's table of blobs. At a start, `recovery` replays the log.
//!
//! Damage costs the entries that it hits, and a read says where they were. Any other failure of the disk is kept, and
//! fails the next commit. Since nothing leaves a peer before a commit, whatever was computed from a failed read is
//! never seen.

mod archived;
mod blobs;
mod block;
mod commit;
mod contents;
mod disk;
mod entries;
pub(crate) mod fuzzing;
mod layers;
mod leftovers;
mod log;
mod memory;
mod older;
mod read;
mod recovery;
mod scrub;
mod slot;
mod spare;
mod successors;
mod syncs;
#[cfg(test)]
mod tests;

pub use blobs::show_damage;
pub(crate) use contents::{Cursor, Part, encode};
pub use contents::{DOUBT, Damaged, FORMAT};
pub use disk::{Blob, Disk, DiskError, LogContents, LogHealth, LogProgress, Room};
pub(crate) use entries::Entries;
pub(crate) use leftovers::Leftover;
pub(crate) use log::Write;
pub use memory::{Harm, MemoryDisk, Region};
pub use older::{OLDEST_FORMAT, OldStore};
pub(crate) use recovery::Orphan;
pub use recovery::{StoreLoss, is_amid_a_flush};
pub use slot::{Kind, Slot};
pub use spare::spare_of;
pub use syncs::{Mark, Syncs, Urgency};

use crate::config::Thresholds;
use crate::time::Time;
use contents::Contents;
use driftline_text::work::Step;
use entries::Holds;
use log::Wal;
use recovery::Recovered;
use scrub::Scrub;
use serde::Serialize;

/// A larger commit skips the log, and is a flush. On its way to the log it would be in memory three more times.
const MOST_LOGGED_BYTES: usize = 20 << 20;

/// What the next commit does about the writes that wait in memory. Each does more than the one before.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Flush {
    /// Only if enough has gathered, and then in the disk's own time.
    WhenDue,
    /// It flushes them, and waits for that.
    Now,
    /// The same, and leaves nothing on the disk of what has been replaced or deleted.
    Thorough,
}

/// One peer's slots, on one disk.
pub struct Store {
    contents: Contents,
    wal: Wal,
    /// When its writes are synced, and how far they are.
    pub(crate) syncs: Syncs,
    flush: Flush,
    flush_at_bytes: u64,
    /// Nobody waited for the last flush, so the log that it replaces is still there.
    keeps_older_log: bool,
    /// Someone is typing here, and would notice a flush. It waits for a pause, until twice as much has gathered.
    pub is_typed_on: bool,
    /// What the driver last said.
    pub room: Room,
    pub(crate) archive: archived::Archived,
    scrub: Scrub,
    loss: Option<StoreLoss>,
    orphans: Vec<Result<Orphan, Damaged>>,
    leftovers: Vec<Leftover>,
    found_format: u32,
}

#[cfg(test)]
pub(crate) fn uncommitted_bytes(store: &Store) -> usize {
    store.wal.frame.bytes()
}

impl Store {
    /// Recovers whatever was committed and can still be read, and drops a torn tail.
    pub fn open(disk: Box<dyn Disk>) -> Result<Store, DiskError> {
        Store::open_from(FORMAT, disk)
    }

    fn open_from(oldest_format: u32, disk: Box<dyn Disk>) -> Result<Store, DiskError> {
        let Recovered { contents, wal, needs_flush, loss, orphans, leftovers, format, .. } =
            Recovered::of(disk, oldest_format)?;
        Ok(Store {
            contents,
            wal,
            syncs: Syncs::new(),
            flush: if needs_flush { Flush::Now } else { Flush::WhenDue },
            flush_at_bytes: Thresholds::USUAL.flush_bytes,
            keeps_older_log: false,
            is_typed_on: false,
            room: Room::Unknown,
            archive: Default::default(),
            scrub: Scrub::default(),
            loss,
            orphans,
            leftovers,
            found_format: format,
        })
    }

    /// What this start found missing. Every start says so, until one has made a commit.
    pub fn loss(&self) -> Option<StoreLoss> {
        self.loss
    }

    /// Rises with each flush.
    pub(crate) fn generation(&self) -> u32 {
        self.wal.generation
    }

    /// In order, with an error in place of each stretch of lost commits. The first commit drops them from the disk.
    pub(crate) fn take_orphans(&mut self) -> Vec<Result<Orphan, Damaged>> {
        std::mem::take(&mut self.orphans)
    }

    /// Changes that a damaged journal, or list of stranded changes, may have lost. A later flush drops them from the disk.
    pub(crate) fn take_leftovers(&mut self) -> Vec<Leftover> {
        std::mem::take(&mut self.leftovers)
    }

    /// Replaces a slot with one entry.
    pub fn put(&mut self, slot: Slot, bytes: &[u8]) {
        self.write(Write::Put, slot, bytes);
    }

    /// Replaces a slot with several entries.
    pub(crate) fn put_entries(&mut self, slot: Slot, entries: Entries) {
        self.put(slot, &[]);
        if entries.bytes().len() > MOST_LOGGED_BYTES {
            self.rearrange(slot, entries);
            return self.want_flush();
        }
        for (holds, bytes) in entries.blocks() {
            self.write(if holds == Holds::Packed { Write::AppendPacked } else { Write::Append }, slot, bytes);
        }
    }

    /// Like `put_entries`. Contents that would fill a flush skip the log, and the next commit flushes them instead.
    pub(crate) fn put_large(&mut self, slot: Slot, entries: impl Into<Entries>) {
        let entries = entries.into();
        if entries.bytes().len() as u64 <= self.flush_at_bytes {
            return self.put_entries(slot, entries);
        }
        self.rearrange(slot, entries);
        self.want_flush();
    }

    /// Adds an entry with a checksum of its own.
    pub fn append(&mut self, slot: Slot, bytes: &[u8]) {
        self.write(Write::Append, slot, bytes);
    }

    /// See [`Entries::push_packed`].
    pub(crate) fn append_packed(&mut self, slot: Slot, bytes: &[u8]) {
        self.write(Write::AppendPacked, slot, bytes);
    }

    /// Reads the memory that appends to these slots need, and changes nothing.
    pub(crate) fn prefetch(&self, slots: impl Iterator<Item = Slot>) {
        self.contents.prefetch(slots.map(|slot| slot.key()));
    }

    /// Removes a slot, if it exists.
    pub(crate) fn delete(&mut self, slot: Slot) {
        self.write(Write::Delete, slot, &[]);
    }

    /// Replaces a slot with one value, for [`Self::load`].
    pub(crate) fn save<T: Serialize + ?Sized>(&mut self, slot: Slot, value: &T) {
        self.put(slot, &encode(value));
    }

    /// Appends one value, for [`Self::load_each`].
    pub(crate) fn push<T: Serialize>(&mut self, slot: Slot, value: &T) {
        self.append(slot, &encode(value));
    }

    /// Replaces a slot without logging it, for a rearrangement that changes no meaning. A crash before the next flush
    /// undoes all such writes together, and keeps later appends.
    pub(crate) fn rearrange(&mut self, slot: Slot, entries: impl Into<Entries>) {
        self.contents.replace(slot.key(), entries.into());
    }

    /// Deletes a slot in the same way as [`Self::rearrange`] replaces one.
    pub(crate) fn forget(&mut self, slot: Slot) {
        self.contents.remember(Write::Delete, slot.key(), &[]);
    }

    /// A flush is due after between one and two of `bytes`. Peers all see the same traffic, and should not flush together.
    pub(crate) fn flush_after(&mut self, bytes: u64, seed: u64) {
        self.flush_at_bytes = bytes + seed % bytes;
    }

    /// Makes the next commit a flush, and has it wait for that.
    pub fn want_flush(&mut self) {
        if !self.contents.is_flushed() || self.keeps_older_log {
            self.flush = self.flush.max(Flush::Now);
        }
    }

    /// Like `want_flush`, and leaves nothing on the disk of what has been replaced or deleted.
    pub(crate) fn want_thorough_flush(&mut self) {
        self.flush = Flush::Thorough;
    }

    /// See [`Disk::clear_free_space`]. A thorough flush must come first.
    pub(crate) fn clear_free_space(&mut self) {
        self.contents.disk.clear_free_space().unwrap_or_else(|failure| self.contents.fail(failure));
    }

    /// Whether the flush that was wanted is yet to come.
    pub(crate) fn owes_a_flush(&self) -> bool {
        self.flush != Flush::WhenDue
    }

    /// Reads a little cold data in search of damage, if that is due.
    pub(crate) fn scrub(&mut self, now: Time) {
        if self.syncs.is_swamped() {
            return self.scrub.put_off(now);
        }
        // All that a damaged log says is in memory too, so a flush mends it.
        if self.scrub.advance(now, &mut self.contents) == LogHealth::Damaged {
            self.flush = self.flush.max(Flush::Now);
        }
    }

    /// When [`Self::scrub`] is next due.
    pub(crate) fn scrub_deadline(&self) -> Time {
        self.scrub.deadline()
    }

    /// The slots in which the scrub has found damage since this was last asked.
    pub(crate) fn take_damaged(&mut self) -> Vec<Slot> {
        self.scrub.take_damaged()
    }

    /// Reads every slot at once, and names those that are damaged.
    pub fn find_damaged(&mut self) -> Vec<Slot> {
        scrub::find_damaged(&mut self.contents)
    }

    /// Fails the next commit, and gives the caller something to carry on with until then.
    pub(crate) fn fail<T: Default>(&mut self, failure: DiskError) -> T {
        self.contents.fail(failure)
    }

    /// What waits in memory for the next flush.
    pub(crate) fn memory_bytes(&self) -> usize {
        self.contents.unflushed_bytes() as usize
    }

    /// What the logs and the blobs take.
    pub(crate) fn disk_bytes(&self) -> u64 {
        self.contents.disk.used_bytes()
    }

    /// Fails if a read has failed.
    pub(crate) fn check(&self) -> Result<(), DiskError> {
        self.contents.check()?;
        match &self.archive.pager {
            Some(pager) if pager.has_failed() => Err(DiskError::Failed("the swap file cannot be read".into())),
            _ => Ok(()),
        }
    }

    /// See [`Disk::take_swap_file`].
    pub(crate) fn take_swap_file(&mut self) -> Option<Box<dyn driftline_text::SwapFile>> {
        self.contents.disk.take_swap_file()
    }

    /// Panics if what the store has in memory contradicts itself. It is slow, and meant for tests.
    pub(crate) fn check_invariants(&self) {
        self.contents.check_invariants();
        assert!(self.wal.log < 2, "there are two logs");
    }

    fn write(&mut self, write: Write, slot: Slot, bytes: &[u8]) {
        Step::Write.charge(1);
        assert!(!slot.kind.is_the_stores_own(), "only the store writes {slot:?}");
        self.contents.remember(write, slot.key(), bytes);
        if self.wal.frame.bytes() + bytes.len() > MOST_LOGGED_BYTES {
            self.want_flush();
        }
        if self.owes_a_flush() && is_overgrown(self) {
            self.wal.frame.clear();
        } else {
            self.wal.frame.push(write, slot.key(), bytes);
        }
        self.syncs.note_write(slot.kind.rides_on_changes());
    }
}

/// Whether so much waits in memory that work which writes much more should wait for the commit.
pub(crate) fn is_overgrown(store: &Store) -> bool {
    store.memory_bytes() > MOST_LOGGED_BYTES
}

/// The error that says that this slot is damaged.
pub(crate) fn damaged(slot: Slot) -> DiskError {
    DiskError::Damaged(format!("{:?} {}", slot.kind, slot.number).to_lowercase())
}
