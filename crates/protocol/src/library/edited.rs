//! When each document was last edited, by anyone. It is shown to people, and decides nothing.
//!
//! A document's entry has the date as of its last fold. Newer ones have slots of their own: a fold is not logged, so an
//! entry that was could outlive, in a crash, the base that it describes.

use super::Library;
use super::entry::Entry;
use crate::change::DocId;
use crate::store::Kind;
use crate::time::Wall;

/// A date is written once it has moved on this far, so a crash can set it back by as much.
const SAVE_EVERY_SECONDS: u64 = 300;
const DATES_PER_SLOT: usize = 16;

impl Library {
    /// By this peer's wall clock.
    pub fn edited(&self, doc: DocId) -> Wall {
        self.entry(doc).changed
    }

    pub fn note_edited(&mut self, doc: DocId, at: Wall) {
        let now = self.wall;
        let entry = self.entry_mut(doc);
        // A date in the future is from before the clock was put right.
        entry.changed = entry.changed.min(now).max(at);
        if !entry.exists {
            // Its entry is about to be written.
            entry.changed_on_disk = entry.changed;
        } else if entry.changed.unix_seconds.abs_diff(entry.changed_on_disk.unix_seconds) >= SAVE_EVERY_SECONDS {
            self.save_dates_in(doc.0 as usize / DATES_PER_SLOT);
        }
    }

    /// Before a clean stop.
    pub fn save_dates(&mut self) {
        for slot in 0..self.entries.len().div_ceil(DATES_PER_SLOT) {
            if self.entries_in(slot).any(|entry| entry.changed != entry.changed_on_disk) {
                self.save_dates_in(slot);
            }
        }
    }

    pub(super) fn load_dates(&mut self) {
        for slot in self.store.numbers(Kind::Dates) {
            let dates =
                self.store.try_load(Kind::Dates.slot(slot)).inspect_err(|_| self.store.delete(Kind::Dates.slot(slot)));
            let dates: Vec<Wall> = dates.ok().flatten().unwrap_or_default();
            for (entry, date) in self.entries_in(slot as usize).zip(dates).filter(|(entry, _)| entry.exists) {
                entry.changed = entry.changed.max(date);
            }
        }
        self.entries.iter_mut().for_each(|entry| entry.changed_on_disk = entry.changed);
    }

    pub(super) fn save_dates_in(&mut self, slot: usize) {
        self.entries_in(slot).for_each(|entry| entry.changed_on_disk = entry.changed);
        // The number of a document that does not exist may be another's after a restart.
        let dates = self.entries_in(slot).map(|entry| if entry.exists { entry.changed } else { Wall::default() });
        let dates: Vec<Wall> = dates.collect();
        self.store.save(Kind::Dates.slot(slot as u32), &dates);
    }

    fn entries_in(&mut self, slot: usize) -> impl Iterator<Item = &mut Entry> {
        self.entries.iter_mut().skip(slot * DATES_PER_SLOT).take(DATES_PER_SLOT)
    }
}
