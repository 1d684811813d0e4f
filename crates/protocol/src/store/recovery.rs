//! Opening a store: the blobs, and then whichever logs they have not overtaken. No damage stops that.

use super::blobs::Blobs;
use super::entries::Holds;
use super::layers::Layers;
use super::log::{Found, Frame, Replayed, Write};
use super::scrub::Scrub;
use super::spare::is_kept_twice;
use super::{Damaged, Disk, DiskError, Kind, Slot, Store};
use crate::config::Thresholds;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

pub const FORMAT: u32 = 11;
pub const HEAD: Slot = Kind::Head.slot(0);

/// The [`Layers`] follow it, in the same slot.
#[derive(Serialize, Deserialize)]
pub struct Head {
    pub format: u32,
    /// Rises with each flush. A crash can leave frames of the last one in the log, and they must not count twice.
    pub generation: u32,
    /// Which log has this generation's frames. The other has the next one's, if a crash cut its flush short.
    pub log: usize,
    /// See [`Blobs::fingerprint`].
    pub fingerprint: u64,
}

/// Damage that cannot be pinned on a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// A confirmed commit is gone. The slots are as they were before it, and the writes after it are orphans.
    Commit,
    /// Blobs have vanished from the table. Any slot may be missing, or have lost its newest entries.
    Blobs,
}

/// A sound write that follows a lost commit. It is not applied, since it may depend on anything in that one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Orphan {
    pub slot: Slot,
    pub write: Write,
    pub bytes: Vec<u8>,
}

impl Store {
    /// Recovers whatever was committed and can still be read, and drops a torn tail.
    pub fn open(mut disk: Box<dyn Disk>) -> Result<Store, DiskError> {
        let mut store = Store {
            blobs: Blobs::open(&mut *disk)?,
            layers: Layers::default(),
            disk,
            generation: 1,
            log: 0,
            frame: Frame::new(),
            log_bytes: 0,
            synced_bytes: 0,
            unflushed: FxHashMap::default(),
            unflushed_bytes: 0,
            flush_at_bytes: Thresholds::USUAL.flush_bytes,
            flush_wanted: false,
            settle_wanted: false,
            is_irreplaceable: false,
            is_typed_on: false,
            is_cut_off: false,
            scrub: Scrub::default(),
            loss: None,
            orphans: Vec::new(),
            failure: None,
        };
        store.restore_from_spares();
        store.read_head()?;
        let is_torn = store.replay_logs()?;
        // The first commit ends the evidence of a loss, together with whatever the caller has written about it.
        store.flush_wanted |= store.loss.is_some();
        if is_torn && !store.flush_wanted {
            store.disk.truncate_log(store.log_bytes)?;
        }
        // After a kill, the log can hold a frame that was written but never synced, and it is about to be believed.
        store.disk.sync_log()?;
        store.synced_bytes = store.log_bytes;
        Ok(store)
    }

    /// What this start found missing. Every start says so, until one has made a commit.
    pub fn loss(&self) -> Option<Loss> {
        self.loss
    }

    /// In order, with an error in place of each stretch of lost commits. The first commit drops them from the disk.
    pub fn take_orphans(&mut self) -> Vec<Result<Orphan, Damaged>> {
        std::mem::take(&mut self.orphans)
    }

    fn read_head(&mut self) -> Result<(), DiskError> {
        let bytes = self.try_read(HEAD).ok().flatten().map(Vec::from).unwrap_or_default();
        self.check()?;
        if let Some(found) = postcard::from_bytes(&bytes).ok().filter(|&format| format != FORMAT) {
            return Err(DiskError::Format { found, expected: FORMAT });
        }
        let Ok((head, layers)) = postcard::from_bytes::<(Head, Layers)>(&bytes) else {
            return self.do_without_head();
        };
        (self.generation, self.log, self.layers) = (head.generation, head.log % 2, layers);
        self.loss = (head.fingerprint != self.blobs.fingerprint()).then_some(Loss::Blobs);
        Ok(())
    }

    /// The disk is empty, or has lost both copies of its head. Then the layers cannot be read, and nothing says which
    /// log the blobs have overtaken, so all writes in both are orphans.
    fn do_without_head(&mut self) -> Result<(), DiskError> {
        (self.flush_wanted, self.loss) = (true, self.blobs.keys().next().map(|_| Loss::Blobs));
        for layer in self.numbers(Kind::Layer) {
            self.remember(Write::Delete, Kind::Layer.slot(layer).key(), &[]);
            self.layers = Layers::after(layer);
        }
        let generations = [self.read_log(0)?.generation(), self.read_log(1)?.generation()];
        if let Some(oldest) = (0..2).filter_map(|log| Some((generations[log]?, log))).min() {
            ((self.generation, self.log), self.loss) = (oldest, Some(Loss::Blobs));
            self.lose_commit();
        }
        Ok(())
    }

    /// Says whether the log in use has a torn tail.
    fn replay_logs(&mut self) -> Result<bool, DiskError> {
        let (first, mut is_torn) = (self.log, false);
        let mut written = FxHashSet::default();
        for (log, expected) in [(first, self.generation), (1 - first, self.generation + 1)] {
            let found = self.read_log(log)?;
            let generation = found.generation().unwrap_or(expected);
            if generation > expected {
                self.lose_commit();
            }
            // An old log is not searched for frames. It is full of text that could be made to look like one.
            let len = if generation < expected { 0 } else { self.replay(&found, generation, &mut written) };
            if log == first || len > 0 {
                // The blobs must overtake both logs before either can be used again. A flush also ends the need for a
                // log whose copy differs from it.
                self.flush_wanted |= log != first || !found.agree(len);
                (self.log, self.generation, self.log_bytes) = (log, generation.max(expected), len as u64);
                is_torn = len < found.log.len();
            }
        }
        self.disk.choose_log(self.log);
        Ok(is_torn)
    }

    /// `written` has the slots that the replay has come to so far.
    fn replay(&mut self, found: &Found, generation: u32, written: &mut FxHashSet<u64>) -> usize {
        found.replay(generation, |replayed| match replayed {
            Replayed::Lost => self.lose_commit(),
            Replayed::Write(write, key, bytes) if !self.orphans.is_empty() => {
                self.orphans.extend(Slot::from_key(key).map(|slot| Ok(Orphan { slot, write, bytes: bytes.to_vec() })));
            }
            Replayed::Write(write, key, bytes) => {
                // What it goes on from may have vanished.
                if self.loss.is_some() && !is_kept_twice(key) && written.insert(key) {
                    self.entries_to_append_to(key).add(Holds::Hole, &[]);
                }
                self.remember(write, key, bytes);
            }
        })
    }

    fn lose_commit(&mut self) {
        self.loss.get_or_insert(Loss::Commit);
        self.orphans.push(Err(Damaged));
    }

    fn read_log(&mut self, log: usize) -> Result<Found, DiskError> {
        self.disk.choose_log(log);
        Ok(Found { log: self.disk.read_log()?, copy: self.disk.read_log_copy()? })
    }
}
