//! The slots that are kept for one neighbour, and only save time.

use crate::identity::Key;
use crate::ledger::Roster;
use crate::store::{Kind, Slot, Store};

const KINDS: [Kind; 2] = [Kind::LedgerChunks, Kind::SubscriptionChunks];

/// Should two keys share one, they only undo each other's progress.
pub(super) fn slot_of(kind: Kind, Key([a, b, c, d, ..]): Key) -> Slot {
    kind.slot(u32::from_le_bytes([a, b, c, d]))
}

/// At a start.
pub(super) fn forget_damaged(store: &mut Store) {
    for kind in KINDS {
        for slot in store.numbers(kind).into_iter().map(|number| kind.slot(number)) {
            if store.try_read(slot).is_err() {
                store.delete(slot);
            }
        }
    }
}

/// Deletes what was kept for those who are out for good.
pub(super) fn forget_expelled(store: &mut Store, roster: &Roster) {
    for kind in KINDS {
        let numbers = store.numbers(kind);
        for peer in roster.iter().take_while(|_| !numbers.is_empty()).filter(|peer| peer.standing.is_final()) {
            let slot = slot_of(kind, peer.profile.key);
            if numbers.contains(&slot.number) {
                store.delete(slot);
            }
        }
    }
}
