//! When each document was last edited, by anyone. It is shown to people, and decides nothing.
//!
//! A document's stored metadata has the date as of its last compaction. Newer dates have slots of their own, because a
//! compaction bypasses the store's log: metadata that was logged could survive a crash which undid the base it describes.

use super::catalog::{Catalog, Metadata};
use crate::change::DocId;
use crate::env::Env;
use crate::store::{Kind, Store};
use crate::time::Wall;

/// A date is written once it has moved on this far, so a crash can set it back by as much.
const SAVE_EVERY_SECONDS: u64 = 300;
const DATES_PER_SLOT: usize = 16;

impl Catalog {
    /// The document has an edit that was made `at` that time.
    pub(super) fn note_edited(&mut self, env: &mut Env, doc: DocId, at: Wall) {
        let meta = &mut self[doc];
        // A date in the future is from before the clock was put right.
        meta.edited = meta.edited.min(env.wall).max(at);
        if !meta.exists() {
            // Its metadata is about to be written.
            meta.edited_on_disk = meta.edited;
        } else if meta.edited.unix_seconds.abs_diff(meta.edited_on_disk.unix_seconds) >= SAVE_EVERY_SECONDS {
            self.save_dates_in(&mut env.store, doc.0 as usize / DATES_PER_SLOT);
        }
    }

    /// Before a clean stop.
    pub(super) fn save_dates(&mut self, store: &mut Store) {
        for slot in 0..self.all.len().div_ceil(DATES_PER_SLOT) {
            if self.dated_in(slot).any(|meta| meta.edited != meta.edited_on_disk) {
                self.save_dates_in(store, slot);
            }
        }
    }

    /// At a start, once the documents are listed. A damaged slot is dropped.
    pub(super) fn load_dates(&mut self, store: &mut Store) {
        for number in store.numbers(Kind::Dates) {
            let slot = Kind::Dates.slot(number);
            let dates: Option<Vec<Wall>> = store.try_load(slot).inspect_err(|_| store.delete(slot)).ok().flatten();
            let dated = self.dated_in(number as usize).zip(dates.unwrap_or_default());
            dated.filter(|(meta, _)| meta.exists()).for_each(|(meta, date)| meta.edited = meta.edited.max(date));
        }
        self.all.iter_mut().for_each(|meta| meta.edited_on_disk = meta.edited);
    }

    /// Writes one slot of dates afresh.
    pub(super) fn save_dates_in(&mut self, store: &mut Store, slot: usize) {
        self.dated_in(slot).for_each(|meta| meta.edited_on_disk = meta.edited);
        // The number of an absent document may be another's after a restart.
        let dates = self.dated_in(slot).map(|meta| if meta.exists() { meta.edited } else { Wall::default() });
        store.save(Kind::Dates.slot(slot as u32), &Vec::from_iter(dates));
    }

    fn dated_in(&mut self, slot: usize) -> impl Iterator<Item = &mut Metadata> {
        self.all.iter_mut().skip(slot * DATES_PER_SLOT).take(DATES_PER_SLOT)
    }
}
