//! Reading cold data now and then, so that damage is found while other peers can still mend it.

use super::contents::{Contents, Cursor, Part};
use super::disk::LogHealth;
use super::slot::Slot;
use crate::time::Time;
use std::time::Duration;

/// With the size of a step, this makes 750 MB a day.
const PAUSE: Duration = Duration::from_secs(30);
const PUT_OFF: Duration = Duration::from_secs(5);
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

impl Scrub {
    /// Takes one small step, if one is due, and says what that showed of the log.
    pub fn advance(&mut self, now: Time, contents: &mut Contents) -> LogHealth {
        if now < *self.due.get_or_insert(now + PAUSE) {
            return LogHealth::Sound;
        }
        let health = contents.disk.scrub(STEP_BYTES).unwrap_or_else(|failure| {
            contents.fail::<()>(failure);
            LogHealth::Sound
        });
        if self.left.is_empty() {
            self.left = slots(contents);
        }
        let mut read_bytes = 0;
        while let Some(slot) = self.left.pop_if(|_| read_bytes < STEP_BYTES) {
            read_bytes += LEAST_SLOT_BYTES;
            if has_hole(contents, slot, &mut read_bytes) && !self.damaged.contains(&slot) {
                self.damaged.push(slot);
            }
        }
        // A large slot is read in one step, and paid for with a longer pause.
        self.due = Some(now + PAUSE * (read_bytes / STEP_BYTES).max(1) as u32);
        health
    }

    /// Has the next step wait a little, if it is due.
    pub fn put_off(&mut self, now: Time) {
        self.due = self.due.map(|due| if due <= now { now + PUT_OFF } else { due });
    }

    pub fn deadline(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    /// The slots in which the scrub has found damage since this was last asked.
    pub fn take_damaged(&mut self) -> Vec<Slot> {
        std::mem::take(&mut self.damaged)
    }
}

/// Reads every slot at once, and names those that are damaged.
pub fn find_damaged(contents: &mut Contents) -> Vec<Slot> {
    slots(contents).into_iter().filter(|&slot| has_hole(contents, slot, &mut 0)).collect()
}

/// Those that the store's users have written, in order.
fn slots(contents: &Contents) -> Vec<Slot> {
    let keys = contents.keys();
    let mut slots: Vec<_> = keys.filter_map(Slot::from_key).filter(|slot| !slot.kind.is_the_stores_own()).collect();
    slots.sort_unstable();
    slots.dedup();
    slots
}

fn has_hole(contents: &mut Contents, slot: Slot, read_bytes: &mut usize) -> bool {
    let mut cursor = Cursor::default();
    loop {
        match contents.visit_part(slot.key(), &mut cursor, |entries| *read_bytes += entries.len()) {
            Part::Entries => {}
            part => return part == Part::Hole,
        }
    }
}
