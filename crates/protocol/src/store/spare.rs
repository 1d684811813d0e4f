//! Second copies of the small slots that much else depends on, such as a document's name and the ledger.
//!
//! A flush writes both, far apart in the table. Reads use only the first, and a start puts back whichever is damaged.

use super::slot::Slot;

/// The top bit of a slot's kind.
const SPARE: u64 = 0x80 << u32::BITS;

/// The key of the second copy of a slot that is kept twice.
pub fn spare_of(key: u64) -> u64 {
    key | SPARE
}

pub fn original_of(key: u64) -> u64 {
    key & !SPARE
}

pub fn is_kept_twice(key: u64) -> bool {
    Slot::from_key(original_of(key)).is_some_and(|slot| slot.kind.is_kept_twice())
}
