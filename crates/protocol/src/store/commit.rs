//! Commits and flushes.
//!
//! A commit is one append to the log and one sync. Once a few megabytes have gathered, a flush moves them to the blobs,
//! so that neither the log nor the memory grows without bound. Usually nobody waits for that: later commits go to the
//! other log meanwhile.

use super::blobs::Change;
use super::layers::Writes;
use super::recovery::{FORMAT, HEAD, Head};
use super::spare::with_spare;
use super::{DiskError, Store, encode};
use driftline_rules::Rule;

impl Store {
    /// A flush is due after between one and two of `bytes`. Peers all see the same traffic, and should not flush together.
    pub fn flush_after(&mut self, bytes: u64, seed: u64) {
        self.flush_at_bytes = bytes + seed % bytes;
    }

    /// Makes the next commit a flush, and has it wait for that.
    pub fn want_flush(&mut self) {
        self.flush_wanted |= !self.unflushed.is_empty();
    }

    /// Like `want_flush`, and leaves nothing on the disk of what has been replaced or deleted.
    pub fn want_thorough_flush(&mut self) {
        (self.flush_wanted, self.settle_wanted) = (true, true);
    }

    /// The next commit holds something that no other peer has yet. If none can be reached, it waits for the log's copy too.
    pub fn note_irreplaceable(&mut self) {
        self.is_irreplaceable = true;
    }

    /// Returns once every write so far is durable.
    pub fn commit(&mut self) -> Result<(), DiskError> {
        self.check()?;
        let result = if self.flush_wanted { self.flush_and_wait() } else { self.log_and_flush_if_due() };
        result.inspect_err(|failure| self.failure = Some(failure.clone()))
    }

    fn sync_frame(&mut self) -> Result<(), DiskError> {
        let (start, frame) = (self.log_bytes, self.frame.finish(self.generation, self.synced_bytes));
        self.disk.append_log(frame)?;
        self.log_bytes += frame.len() as u64;
        if Rule::SyncFirst.holds() {
            self.disk.sync_log()?;
            self.synced_bytes = self.log_bytes;
            let mut copied = self.disk.append_log_copy(frame);
            if std::mem::take(&mut self.is_irreplaceable) && self.is_cut_off {
                copied = copied.and_then(|()| self.disk.sync_log_copy());
            }
            // A commit that is answered with an error had better not show.
            copied.inspect_err(|_| drop(self.disk.truncate_log(start)))?;
        }
        self.frame.clear();
        Ok(())
    }

    /// The blobs hold this commit, so it needs no frame.
    fn flush_and_wait(&mut self) -> Result<(), DiskError> {
        self.write_blobs()?;
        // One flipped bit can send a table back to its commit before last, and no log will be left to make up for that.
        self.disk.write_blobs(Vec::new())?;
        self.disk.sync_blobs()?;
        for log in [1 - self.log, self.log] {
            self.empty_log(log)?;
        }
        self.frame.clear();
        (self.flush_wanted, self.settle_wanted, self.is_irreplaceable) = (false, false, false);
        Ok(())
    }

    /// Leaves the blobs to be written in the disk's own time. Until then, the log that they replace is kept.
    fn log_and_flush_if_due(&mut self) -> Result<(), DiskError> {
        if !self.frame.is_empty() {
            self.sync_frame()?;
        }
        if !self.is_flush_due() {
            return Ok(());
        }
        // An empty frame vouches for the last one, which the other log's frames cannot do.
        self.sync_frame()?;
        self.disk.sync_blobs()?;
        if !matches!(self.try_read(HEAD), Ok(Some(_))) {
            // No layer can be read without a head, so the other log must stay until there is a new one.
            return self.flush_and_wait();
        }
        self.empty_log(1 - self.log)?;
        self.write_blobs()
    }

    fn is_flush_due(&self) -> bool {
        // The log says whose each keystroke is, and so is longer. But it takes no memory.
        let gathered = self.unflushed_bytes.max(self.log_bytes * 2 / 3);
        // A disk that is still at the last flush is better served by fewer and larger ones.
        let patience = || if self.disk.is_writing_blobs() { 3 } else { 1 + u64::from(self.is_typed_on) };
        gathered > self.flush_at_bytes && gathered > self.flush_at_bytes * patience()
    }

    /// And makes it the one in use.
    fn empty_log(&mut self, log: usize) -> Result<(), DiskError> {
        (self.log, self.log_bytes, self.synced_bytes) = (log, 0, 0);
        self.disk.choose_log(log);
        self.disk.truncate_log(0)
    }

    fn write_blobs(&mut self) -> Result<(), DiskError> {
        self.generation += 1;
        let unflushed = std::mem::take(&mut self.unflushed).into_iter();
        let blocks = unflushed.flat_map(|(key, change)| with_spare(key, change)).collect();
        self.unflushed_bytes = 0;
        let Writes { slots, sheets: mut blobs } = self.layers.lay(&mut *self.disk, blocks, self.settle_wanted)?;
        blobs.extend(self.blobs.cut_up(&mut *self.disk, slots)?);

        let fingerprint = self.blobs.fingerprint();
        let head = Head { format: FORMAT, generation: self.generation, log: self.log, fingerprint };
        let heads = with_spare(HEAD.key(), Change::Replaced(encode(&(head, &self.layers)).into()));
        blobs.extend(self.blobs.cut_up(&mut *self.disk, heads.collect())?);
        self.disk.write_blobs(blobs)
    }
}
