//! A store that an earlier build wrote, on its way to today's format. `upgrade` has the steps that take it there.
//!
//! Their writes stay in memory. The next commit is a flush, which puts all of them on the disk at once, with a head that
//! names today's format. So a crash leaves the old store or the new one, and never a mixture.

use super::contents::{Damaged, FORMAT, encode};
use super::disk::{Disk, DiskError};
use super::entries::{Entries, Holds};
use super::slot::{Kind, Slot};
use super::{Flush, Store};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::BTreeSet;

/// That of the first release.
pub const OLDEST_FORMAT: u32 = 16;

/// A store whose slots may be in any format that has been released.
pub struct OldStore {
    pub(crate) store: Store,
}

impl OldStore {
    /// Like [`Store::open`], which takes only today's format.
    pub fn open(disk: Box<dyn Disk>) -> Result<OldStore, DiskError> {
        let mut store = Store::open_from(OLDEST_FORMAT, disk)?;
        if store.was_older() {
            // Not `Thorough`, which would hold a piece of every journal in memory, and need room for it on the disk.
            store.flush = Flush::Now;
        }
        Ok(OldStore { store })
    }

    /// The format that the disk has.
    pub fn format(&self) -> u32 {
        self.store.found_format
    }
}

#[allow(dead_code, reason = "a format may have no step that needs these")]
impl OldStore {
    /// [`Self::rewrite_slot`] for every slot of one kind. `convert` is told the slot's number.
    pub(crate) fn rewrite<Old: DeserializeOwned, New: IntoIterator<Item: Serialize>>(
        &mut self,
        kind: Kind,
        mut convert: impl FnMut(u32, Old) -> New,
    ) {
        let orphaned = self.store.orphans.iter().flatten().map(|orphan| orphan.slot).filter(|slot| slot.kind == kind);
        for number in BTreeSet::from_iter(orphaned.map(|slot| slot.number).chain(self.store.numbers(kind))) {
            self.rewrite_slot(kind.slot(number), |old| convert(number, old));
        }
    }

    /// Replaces each value that was given to `save` or `push` with any number of new ones, in order, and then does the same
    /// in the slot's orphans. Damage stays where it is, for the start to report.
    pub(crate) fn rewrite_slot<Old: DeserializeOwned, New: IntoIterator<Item: Serialize>>(
        &mut self,
        slot: Slot,
        mut convert: impl FnMut(Old) -> New,
    ) {
        let (blocks, mut entries) = (self.store.read_entries(slot), Entries::default());
        let exists = !blocks.is_empty();
        for block in blocks {
            let mut bytes = Vec::new();
            let converted = block.and_then(|block| convert_values(&block, &mut convert, &mut bytes));
            if !bytes.is_empty() {
                entries.push(&bytes);
            }
            if converted.is_err() {
                entries.add(Holds::Hole, &[]);
            }
        }
        if exists {
            self.store.rearrange(slot, entries);
        }
        for orphan in self.store.orphans.iter_mut().flatten().filter(|orphan| orphan.slot == slot) {
            let old = std::mem::take(&mut orphan.bytes);
            let _the_lost_commit_is_reported_anyway = convert_values(&old, &mut convert, &mut orphan.bytes);
        }
    }
}

impl Store {
    /// Whether an earlier build wrote what this start found.
    pub(crate) fn was_older(&self) -> bool {
        self.found_format < FORMAT
    }
}

/// Stops at the first value that cannot be read.
fn convert_values<Old: DeserializeOwned, New: IntoIterator<Item: Serialize>>(
    mut bytes: &[u8],
    convert: &mut impl FnMut(Old) -> New,
    out: &mut Vec<u8>,
) -> Result<(), Damaged> {
    while !bytes.is_empty() {
        let (old, rest) = postcard::take_from_bytes(bytes).map_err(|_| Damaged)?;
        convert(old).into_iter().for_each(|new| out.extend(encode(&new)));
        bytes = rest;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::super::{MemoryDisk, Orphan, Write};
    use super::*;

    #[test]
    fn a_rewrite_converts_values_and_orphans_and_keeps_holes() {
        let mut old = OldStore::open(Box::new(MemoryDisk::new())).unwrap();
        let (slot, orphaned, other) = (Kind::Receipts.slot(3), Kind::Receipts.slot(4), Kind::Reports.slot(0));
        old.store.push(slot, &1u8);
        old.store.contents.append_hole(slot.key());
        old.store.push(slot, &0u8);
        old.store.push(slot, &2u8);
        old.store.save(other, &7u8);
        old.store.orphans = vec![Err(Damaged), Ok(Orphan { slot: orphaned, write: Write::Append, bytes: vec![1] })];

        old.rewrite(Kind::Receipts, |number, count: u8| vec![(number, count); count.into()]);

        assert_eq!(old.store.load_each::<(u32, u8)>(slot), [Ok((3, 1)), Err(Damaged), Ok((3, 2)), Ok((3, 2))]);
        assert_eq!(old.store.numbers(Kind::Receipts), [3]);
        assert_eq!(old.store.take_orphans()[1].as_ref().unwrap().bytes, [4, 1]);
        assert_eq!(old.store.load(other), Some(7u8));
    }
}
