//! Opening a store: the blobs, and then whichever logs they have not overtaken. No damage stops that.

use super::contents::{Contents, DOUBT, Damaged, FORMAT, HEAD, Superblock};
use super::disk::{Disk, DiskError, LogContents};
use super::layers::Layers;
use super::leftovers::{self, Leftover};
use super::log::{Replayed, Wal, Write};
use super::slot::{Kind, Slot};
use super::spare::is_kept_twice;
use super::successors::Successors;
use rustc_hash::FxHashSet;

/// Damage that cannot be pinned on a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreLoss {
    /// A confirmed commit is gone. The slots are as they were before it, and the writes after it are orphans.
    Commit,
    /// Blobs have vanished from the table, or may be old ones. Any slot may be missing, or have lost its newest entries.
    Blobs,
    /// The same, and among them is, or may be, a document's name.
    Names,
}

/// A sound write that follows a lost commit. It is not applied, since it may depend on anything in that one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Orphan {
    /// What it was a write to.
    pub slot: Slot,
    /// What it would have done.
    pub write: Write,
    /// With what.
    pub bytes: Vec<u8>,
}

/// What a start makes of a disk.
pub struct Recovered {
    pub contents: Contents,
    pub wal: Wal,
    /// The disk is not fit to be appended to as it is.
    pub needs_flush: bool,
    pub loss: Option<StoreLoss>,
    pub orphans: Vec<Result<Orphan, Damaged>>,
    pub leftovers: Vec<Leftover>,
    pub format: u32,
    /// The log in use was found not yet emptied for its generation.
    is_overtaken: bool,
}

/// Whether the blobs hold a flush for which the logs have not been emptied. Only such a one can have failed to sync.
pub fn is_amid_a_flush(disk: Box<dyn Disk>) -> Result<bool, DiskError> {
    Recovered::of(disk, FORMAT).map(|recovered| recovered.is_overtaken)
}

impl Recovered {
    pub fn of(disk: Box<dyn Disk>, oldest_format: u32) -> Result<Recovered, DiskError> {
        let format = disk.presumed_format().unwrap_or(FORMAT);
        let mut contents = Contents::open(disk)?;
        let needs_flush = contents.restore_from_spares();
        let (loss, orphans, leftovers, is_overtaken) = Default::default();
        let mut recovery =
            Recovered { contents, wal: Wal::new(), needs_flush, loss, orphans, leftovers, format, is_overtaken };
        recovery.read_head(oldest_format)?;
        if recovery.contents.blobs.extents(DOUBT.key()) > 0 {
            recovery.loss.get_or_insert(StoreLoss::Blobs);
            recovery.contents.remember(Write::Delete, DOUBT.key(), &[]);
        }
        recovery.is_overtaken = recovery.replay_logs()?;
        recovery.leftovers.retain(|it| !recovery.contents.is_replaced(it.slot.key()));
        let keys = leftovers::blobs_of(&recovery.leftovers, &recovery.contents);
        recovery.contents.successors = Successors::as_they_are(keys, &mut *recovery.contents.disk)?;
        if recovery.loss.is_some() {
            recovery.contents.disk.give_up_logs();
        }
        // The first commit ends the evidence of a loss, together with whatever the caller has written about it.
        recovery.needs_flush |= recovery.loss.is_some();
        if recovery.is_overtaken && !recovery.needs_flush {
            recovery.contents.disk.empty_log(recovery.wal.generation)?;
        }
        // After a kill, the log can hold a frame that was written but never synced, and it is about to be believed.
        recovery.contents.disk.sync_log()?;
        Ok(recovery)
    }

    fn read_head(&mut self, oldest_format: u32) -> Result<(), DiskError> {
        let bytes = self.contents.try_read(HEAD).ok().flatten().map(Vec::from).unwrap_or_default();
        self.contents.check()?;
        self.format = postcard::from_bytes(&bytes).unwrap_or(self.format);
        if !(oldest_format..=FORMAT).contains(&self.format) {
            return Err(DiskError::Format { found: self.format, expected: FORMAT });
        }
        let found = postcard::from_bytes::<(Superblock, Layers)>(&bytes).ok();
        let Some((head, layers)) = found.filter(|(_, layers)| layers.is_plausible()) else {
            return self.do_without_head();
        };
        (self.wal.generation, self.wal.log, self.contents.layers) = (head.generation, head.log % 2, layers);
        let loss = if self.contents.blobs.names() < head.names { StoreLoss::Names } else { StoreLoss::Blobs };
        self.loss = (head.fingerprint != self.contents.blobs.fingerprint()).then_some(loss);
        Ok(())
    }

    /// The disk is empty, or has lost both copies of its head. Then the layers are leftovers, and nothing says which
    /// log the blobs have overtaken, so all writes in both are orphans. Nor does anything say how many names there were.
    fn do_without_head(&mut self) -> Result<(), DiskError> {
        (self.needs_flush, self.loss) = (true, self.contents.blobs.keys().next().map(|_| StoreLoss::Names));
        self.leftovers = leftovers::in_layers(&mut self.contents)?;
        for layer in self.contents.numbers(Kind::Layer) {
            self.contents.remember(Write::Delete, Kind::Layer.slot(layer).key(), &[]);
            self.contents.layers = Layers::after(layer);
        }
        let logs = [self.read_log(0)?, self.read_log(1)?];
        if let Some(oldest) = (0..2).filter_map(|log| Some((logs[log].generation?, log))).min() {
            ((self.wal.generation, self.wal.log), self.loss) = (oldest, Some(StoreLoss::Names));
        }
        if logs.iter().any(|log| !log.frames.is_empty()) {
            self.lose_commit();
        }
        Ok(())
    }

    /// Says whether the log in use has yet to be emptied for its generation.
    fn replay_logs(&mut self) -> Result<bool, DiskError> {
        let (first, mut is_overtaken) = (self.wal.log, false);
        let mut written = FxHashSet::default();
        for (log, expected) in [(first, self.wal.generation), (1 - first, self.wal.generation.wrapping_add(1))] {
            let found = self.read_log(log)?;
            let generation = found.generation.unwrap_or(expected);
            let is_after_a_gap = log != first && generation == expected && self.wal.bytes < found.bytes_before();
            if generation > expected || is_after_a_gap && !self.orphans.last().is_some_and(Result::is_err) {
                self.lose_commit();
            }
            if log != first && generation.wrapping_add(2) == expected {
                self.leftovers.extend(leftovers::in_log(&found, generation));
            }
            // An old log is not searched for new frames. It is full of text that could be made to look like one.
            let len = if generation < expected { 0 } else { self.replay(&found, generation, &mut written) };
            // Frames in the first log show by themselves whether they follow on from the blobs. Those in the other do not.
            if log == first && len == 0 && self.contents.disk.has_gone_back()? {
                self.lose_commit();
            }
            if log == first || len > 0 || generation > expected {
                // The blobs must overtake both logs before either can be used again.
                self.needs_flush |= log != first;
                (self.wal.log, self.wal.generation, self.wal.bytes) = (log, generation.max(expected), len as u64);
                is_overtaken = found.generation != Some(self.wal.generation);
            }
        }
        self.contents.disk.choose_log(self.wal.log);
        Ok(is_overtaken)
    }

    /// `written` has the slots that the replay has come to so far. Returns the log's length.
    fn replay(&mut self, found: &LogContents, generation: u32, written: &mut FxHashSet<u64>) -> usize {
        found.replay(generation, |replayed| match replayed {
            Replayed::Lost => self.lose_commit(),
            Replayed::Write(write, key, bytes) if !self.orphans.is_empty() => {
                self.orphans.extend(Slot::from_key(key).map(|slot| Ok(Orphan { slot, write, bytes: bytes.to_vec() })));
            }
            Replayed::Write(write, key, bytes) => {
                // The blob that this write adds to may have vanished, so readers must be told that something may be
                // missing before it.
                if self.loss.is_some() && !is_kept_twice(key) && written.insert(key) {
                    self.contents.append_hole(key);
                }
                self.contents.remember(write, key, bytes);
            }
        });
        found.frames.len()
    }

    fn lose_commit(&mut self) {
        self.loss.get_or_insert(StoreLoss::Commit);
        self.orphans.push(Err(Damaged));
    }

    fn read_log(&mut self, log: usize) -> Result<LogContents, DiskError> {
        self.contents.disk.choose_log(log);
        self.contents.disk.read_log()
    }
}
