//! Reading cold data now and then, so that damage is found while other peers can still mend it.

use super::{Cursor, LogHealth, Part, Slot, Store};
use crate::time::Time;
use std::time::Duration;

/// With the size of a step, this makes 750 MB a day.
const PAUSE: Duration = Duration::from_secs(30);
const STEP_BYTES: usize = 256 << 10;
/// What a slot counts for, however small it is.
const LEAST_SLOT_BYTES: usize = 1 << 10;

#[derive(Default)]
pub struct Scrub {
    due: Option<Time>,
    /// The slots that this round has yet to read, the next one last.
    left: Vec<Slot>,
    damaged: Vec<Slot>,
}

impl Store {
    /// Takes one small step, if one is due.
    pub fn scrub(&mut self, now: Time) {
        if now < *self.scrub.due.get_or_insert(now + PAUSE) {
            return;
        }
        match self.disk.scrub(STEP_BYTES) {
            // All that the log says is in memory too.
            Ok(health) => self.flush_wanted |= health == LogHealth::Damaged,
            Err(failure) => self.fail(failure),
        }
        if self.scrub.left.is_empty() {
            self.scrub.left = self.slots();
        }
        let mut read_bytes = 0;
        while let Some(slot) = self.scrub.left.pop_if(|_| read_bytes < STEP_BYTES) {
            read_bytes += LEAST_SLOT_BYTES;
            if self.has_hole(slot, &mut read_bytes) && !self.scrub.damaged.contains(&slot) {
                self.scrub.damaged.push(slot);
            }
        }
        // A large slot is read in one step, and paid for with a longer pause.
        self.scrub.due = Some(now + PAUSE * (read_bytes / STEP_BYTES).max(1) as u32);
    }

    pub fn scrub_deadline(&self) -> Time {
        self.scrub.due.unwrap_or(Time::NEVER)
    }

    /// The slots in which the scrub has found damage since this was last asked.
    pub fn take_damaged(&mut self) -> Vec<Slot> {
        std::mem::take(&mut self.scrub.damaged)
    }

    /// Reads every slot at once, and names those that are damaged.
    pub fn find_damaged(&mut self) -> Vec<Slot> {
        self.slots().into_iter().filter(|&slot| self.has_hole(slot, &mut 0)).collect()
    }

    /// Those that the store's users have written, in order.
    fn slots(&self) -> Vec<Slot> {
        let keys = self.blobs.keys().chain(self.layers.keys()).chain(self.unflushed.keys().copied());
        let mut slots: Vec<_> = keys.filter_map(Slot::from_key).filter(|slot| !slot.kind.is_the_stores_own()).collect();
        slots.sort_unstable();
        slots.dedup();
        slots
    }

    fn has_hole(&mut self, slot: Slot, read_bytes: &mut usize) -> bool {
        let mut cursor = Cursor::default();
        loop {
            match self.visit_part(slot.key(), &mut cursor, |entries| *read_bytes += entries.len()) {
                Part::Entries => {}
                part => return part == Part::Hole,
            }
        }
    }
}
