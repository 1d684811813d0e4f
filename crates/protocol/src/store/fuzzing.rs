//! Reading a whole store, and putting right the checksums of bytes that a fuzzer has changed.

use super::{Disk, DiskError, Kind, Slot, Store};

pub use super::log::reseal as reseal_log;

/// A layer is left as it is: its blocks have the checksums of the slots that they belong to.
pub fn reseal_blocks(key: u64, blob: &mut [u8]) {
    if Slot::from_key(key).is_none_or(|slot| slot.kind != Kind::Layer) {
        super::block::reseal(key, blob);
    }
}

/// Opens the store, reads all of it in each way, and flushes it. Returns how many holes it found.
pub fn read_every_slot(disk: Box<dyn Disk>) -> Result<usize, DiskError> {
    let mut store = Store::open(disk)?;
    let mut holes = store.find_damaged().len() + store.take_orphans().len();
    for kind in (0..).map_while(|kind: u64| Slot::from_key(kind << u32::BITS)).map(|slot| slot.kind) {
        for slot in store.numbers(kind).into_iter().map(|number| kind.slot(number)) {
            if !kind.is_the_stores_own() {
                holes += usize::from(store.try_read(slot).is_err());
                holes += store.read_entries(slot).iter().filter(|entry| entry.is_err()).count();
            }
        }
    }
    store.want_thorough_flush();
    store.commit().map(|()| holes)
}
