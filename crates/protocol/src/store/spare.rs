//! Second copies of the small slots that much else depends on, such as a document's name and the ledger.
//!
//! A flush writes both, far apart in the table. Reads use only the first, and a start puts back whichever is damaged.

use super::blobs::Change;
use super::entries::Holds;
use super::{Cursor, Entries, Part, Slot, Store};

/// The top bit of a slot's kind.
const SPARE: u64 = 0x80 << u32::BITS;

pub fn spare_of(key: u64) -> u64 {
    key | SPARE
}

pub fn original_of(key: u64) -> u64 {
    key & !SPARE
}

pub fn is_kept_twice(key: u64) -> bool {
    Slot::from_key(original_of(key)).is_some_and(|slot| slot.kind.is_kept_twice())
}

/// What a flush writes for one changed slot.
pub fn with_spare(key: u64, change: Change<Entries>) -> impl Iterator<Item = (u64, Change<Vec<u8>>)> {
    let spare = is_kept_twice(key).then(|| (spare_of(key), change.clone()));
    spare.into_iter().chain([(key, change)]).map(|(key, change)| (key, change.map(|all| all.into_blocks(key))))
}

impl Store {
    /// Where the two copies differ, has the next flush write both from the better.
    pub(super) fn restore_from_spares(&mut self) {
        let mut keys: Vec<_> = self.blobs.keys().filter(|&key| is_kept_twice(key)).map(original_of).collect();
        keys.sort_unstable();
        keys.dedup();
        for key in keys {
            let copies = [key, spare_of(key)].map(|key| self.read_copy(key));
            let lengths = copies.each_ref().map(|copy| copy.as_ref().map(|entries| entries.bytes().len()));
            let better = copies.into_iter().flatten().max_by_key(|entries| entries.bytes().len());
            if let Some(better) = better.filter(|_| lengths[0] != lengths[1]) {
                self.unflushed.insert(key, Change::Replaced(better));
                self.flush_wanted = true;
            } else if self.blobs.extents(key) == 0 {
                // Its spare is damaged, and shows that there was something to lose.
                self.entries_to_append_to(key).add(Holds::Hole, &[]);
            }
        }
    }

    /// None if it is missing or damaged.
    fn read_copy(&mut self, key: u64) -> Option<Entries> {
        let (mut cursor, mut entries) = (Cursor::default(), Entries::default());
        loop {
            match self.visit_part(key, &mut cursor, |entry| entries.push(entry)) {
                Part::Entries => {}
                Part::Hole => return None,
                Part::End => return (self.blobs.extents(key) > 0).then_some(entries),
            }
        }
    }
}
