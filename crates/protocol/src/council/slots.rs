//! Where the council keeps things in the store. The ledger has a slot of its own.

use crate::change::Index;
use crate::store::{Kind, Slot};

pub(super) const LOG_SLOT: Slot = Kind::Council.slot(0);
pub(super) const ROWS_SLOT: Slot = Kind::Council.slot(1);
pub(super) const WAITING_SLOT: Slot = Kind::Council.slot(2);
pub(super) const HOME_SLOT: Slot = Kind::Council.slot(3);

/// For the cut of one waiting checkpoint.
pub(super) fn cut_slot(index: Index) -> Slot {
    Kind::Council.slot(index.0 as u32 | 1 << 31)
}

/// For what proves that cut.
pub(super) fn attestation_slot(index: Index) -> Slot {
    Kind::Council.slot(index.0 as u32 % (1 << 30) + (1 << 30))
}
