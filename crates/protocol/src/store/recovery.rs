//! Opening a store: the blobs, and then whichever logs they have not overtaken.

use super::blobs::Blobs;
use super::layers::Layers;
use super::log::{self, Frame};
use super::{Disk, DiskError, Kind, Slot, Store};
use crate::config::Thresholds;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub const FORMAT: u32 = 10;
/// Without it no log can be read, so it is kept twice.
pub const HEADS: [Slot; 2] = [Kind::Head.slot(0), Kind::Head.slot(1)];

#[derive(Serialize, Deserialize)]
pub struct Head {
    pub format: u32,
    /// Rises with each flush. A crash can leave frames of the last one in the log, and they must not count twice.
    pub generation: u32,
    /// Which log has this generation's frames. The other has the next one's, if a crash cut its flush short.
    pub log: usize,
}

impl Store {
    /// Recovers whatever was committed, and drops a torn tail.
    pub fn open(disk: Box<dyn Disk>) -> Result<Store, DiskError> {
        let (mut store, torn) = Store::recover(disk)?;
        store.check()?;
        if torn {
            store.disk.truncate_log(store.log_bytes)?;
        }
        // After a kill, the log can hold a frame that was written but never synced, and it is about to be believed.
        store.disk.sync_log()?;
        store.synced_bytes = store.log_bytes;
        Ok(store)
    }

    /// For reading whatever can still be read. It must not be committed.
    pub fn open_damaged(disk: Box<dyn Disk>) -> Result<Store, DiskError> {
        Store::recover(disk).map(|(store, _)| store)
    }

    /// Also says whether the log has a torn tail.
    fn recover(mut disk: Box<dyn Disk>) -> Result<(Store, bool), DiskError> {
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
            seal_wanted: false,
            is_typed_on: false,
            failure: None,
        };
        let head = HEADS[usize::from(store.try_read(HEADS[0]).is_err())];
        if let Some(found) = store.load::<u32>(head).filter(|&format| format != FORMAT) {
            return Err(DiskError::Format { found, expected: FORMAT });
        }
        match store.load::<Head>(head) {
            Some(Head { generation, log, .. }) => (store.generation, store.log) = (generation, log % 2),
            None => store.flush_wanted = true,
        }
        store.layers = Layers::open(&mut *store.disk, &store.blobs).unwrap_or_else(|failure| store.fail(failure));
        let (log, mut torn) = (store.log, false);
        for (log, generation) in [(log, store.generation), (1 - log, store.generation + 1)] {
            store.disk.choose_log(log);
            let bytes = store.disk.read_log()?;
            let replayed = log::replay(&bytes, generation, |write, key, bytes| store.remember(write, key, bytes));
            store.failure = store.failure.take().or(replayed.damage);
            if log == store.log || replayed.len > 0 {
                // The blobs must overtake both logs before either can be used again.
                store.flush_wanted |= log != store.log;
                (store.log, store.generation, store.log_bytes) = (log, generation, replayed.len);
                torn = replayed.len < bytes.len() as u64;
            }
        }
        store.disk.choose_log(store.log);
        Ok((store, torn))
    }
}
