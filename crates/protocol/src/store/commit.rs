//! Commits and flushes.
//!
//! A commit is one synced append to the log. Once a few megabytes have gathered, a flush moves
//! them to the blobs, so that neither the log nor the memory grows without bound. Usually nobody waits for that: later
//! commits go to the other log meanwhile.

use super::contents::HEAD;
use super::disk::{DiskError, Room};
use super::layers::Settle;
use super::{Flush, Store, Urgency};
use crate::time::Time;

/// So much may wait for a later flush, however little room there is.
const LEAST_UNFLUSHED_BYTES: u64 = 256 << 10;
/// A flush may need this much beyond what has gathered.
const FLUSH_MARGIN_BYTES: u64 = 16 << 20;
/// No flush is put off beyond this, since it and the one before are both in memory.
const MOST_GATHERED_BYTES: u64 = 8 << 20;

impl Store {
    /// Returns once every write so far is durable.
    pub fn commit(&mut self) -> Result<(), DiskError> {
        self.check()?;
        let result = if self.must_flush() { self.flush_and_wait() } else { self.log_and_wait() };
        result.inspect_err(|failure| self.contents.fail(failure.clone()))
    }

    /// Begins a sync or a flush if one is due, and notes which syncs have ended. It waits only for a flush that was asked for.
    pub(crate) fn commit_in_time(&mut self, now: Time) -> Result<(), DiskError> {
        if self.must_flush() {
            return self.commit();
        }
        self.check()?;
        let result = self.log_in_time(now);
        result.inspect_err(|failure| self.contents.fail(failure.clone()))
    }

    /// Notes which syncs have ended. One that has failed fails the next commit.
    pub(crate) fn note_syncs(&mut self) {
        self.syncs.note_progress(&mut *self.contents.disk).unwrap_or_else(|failure| self.contents.fail(failure));
    }

    /// For a peer that has failed: waits for the syncs that it had begun, and writes nothing more.
    pub(crate) fn wind_down(&mut self) {
        let _which_the_progress_shows = self.syncs.finish(&mut *self.contents.disk);
        self.note_syncs();
    }

    fn must_flush(&self) -> bool {
        self.flush != Flush::WhenDue || self.contents.unflushed_bytes() > self.most_unflushed_bytes()
    }

    /// A commit that would leave more is a flush itself. A logged byte takes room in the log, its copy and then the blobs.
    fn most_unflushed_bytes(&self) -> u64 {
        match self.room {
            Room::Unknown => u64::MAX,
            Room::Free(bytes) => (bytes.saturating_sub(FLUSH_MARGIN_BYTES) / 3).max(LEAST_UNFLUSHED_BYTES),
            Room::Spent => LEAST_UNFLUSHED_BYTES,
        }
    }

    /// The blobs hold this commit, so it needs no frame.
    fn flush_and_wait(&mut self) -> Result<(), DiskError> {
        self.syncs.finish(&mut *self.contents.disk)?;
        self.read_back_last_flush()?;
        self.write_blobs()?;
        // One flipped bit can make the disk's table fall back to its previous commit, and the logs are about to be
        // emptied. So an empty commit follows, which makes this one the previous.
        self.contents.disk.write_blobs(Vec::new())?;
        self.contents.disk.sync_blobs()?;
        let (log, generation) = (self.wal.log, self.wal.generation);
        self.wal.empty_log(&mut *self.contents.disk, 1 - log, generation.saturating_sub(1))?;
        self.wal.empty_log(&mut *self.contents.disk, log, generation)?;
        self.wal.frame.clear();
        self.contents.successors = Default::default();
        self.syncs.note_all_durable();
        (self.flush, self.keeps_older_log) = (Flush::WhenDue, false);
        Ok(())
    }

    fn log_and_wait(&mut self) -> Result<(), DiskError> {
        self.syncs.sync_all(&mut self.wal, &mut *self.contents.disk)?;
        if self.is_flush_due() { self.begin_flush() } else { Ok(()) }
    }

    fn log_in_time(&mut self, now: Time) -> Result<(), DiskError> {
        let is_flush_due = self.is_flush_due();
        if is_flush_due {
            self.syncs.hurry(Urgency::Now);
        }
        self.syncs.begin_if_due(now, &mut self.wal, &mut *self.contents.disk)?;
        if is_flush_due {
            self.begin_flush()?;
            self.syncs.note_progress(&mut *self.contents.disk)?;
        }
        Ok(())
    }

    /// Leaves the logs to be changed, and the blobs to be written, in the disk's own time. Until then, the log that they
    /// replace is kept. The disk must have been given every frame.
    fn begin_flush(&mut self) -> Result<(), DiskError> {
        self.read_back_last_flush()?;
        if !matches!(self.contents.try_read(HEAD), Ok(Some(_))) {
            // No layer can be read without a head, so the other log must stay until there is a new one.
            return self.flush_and_wait();
        }
        self.wal.change_log(&mut *self.contents.disk)?;
        self.keeps_older_log = true;
        self.write_blobs()
    }

    fn read_back_last_flush(&mut self) -> Result<(), DiskError> {
        self.contents.disk.sync_blobs()?;
        self.contents.successors.read_back(&mut *self.contents.disk)
    }

    fn is_flush_due(&self) -> bool {
        // The log is longer than what is in memory, since each write names its slot. It takes no memory, so it counts
        // for less.
        let gathered = self.contents.unflushed_bytes().max(self.wal.bytes * 2 / 3);
        // A disk that is swamped, or still at the last flush, is better served by fewer and larger ones.
        let is_busy = || self.syncs.is_swamped() || self.contents.disk.is_writing_blobs();
        let patience = || if is_busy() { 3 } else { 1 + u64::from(self.is_typed_on) };
        gathered > self.flush_at_bytes && gathered > MOST_GATHERED_BYTES.min(self.flush_at_bytes * patience())
    }

    fn write_blobs(&mut self) -> Result<(), DiskError> {
        self.wal.generation = self.wal.generation.wrapping_add(1);
        self.contents.flush(&self.wal, if self.flush == Flush::Thorough { Settle::All } else { Settle::Share })
    }
}
