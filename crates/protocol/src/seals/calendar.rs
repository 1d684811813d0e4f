//! How long ago this peer had a checkpoint, by the fleet's age. Whatever seals keep for a time goes by that, since a laptop's own
//! clock may be wrong by years. Losing the calendar only keeps things for longer.

use super::kept::UNCUT;
use super::notes::Note;
use crate::change::Index;
use crate::ledger::Age;
use crate::store::{Kind, Slot, Store};
use std::time::Duration;

/// In days.
pub const MONTH: u32 = 30;
const SLOT: Slot = Kind::Calendar.slot(0);

#[derive(Default)]
pub struct Calendar {
    /// About one checkpoint for each day of the last month, and one from before that, each with the fleet's age when it came.
    days: Vec<(Index, Age)>,
    newest: Option<(Index, Age)>,
    day: Duration,
}

impl Calendar {
    pub fn open(store: &mut Store, day: Duration) -> Calendar {
        Calendar { days: store.load_each(SLOT).pop().and_then(Result::ok).unwrap_or_default(), newest: None, day }
    }

    /// Must come in each poll.
    pub fn note(&mut self, store: &mut Store, newest: Index, age: Age) {
        if self.newest.is_some_and(|(index, _)| index == newest) {
            return;
        }
        // A fleet can go back to an earlier ledger.
        self.days.retain(|&(index, at)| index <= newest && at <= age);
        let Some(previous) = self.newest.replace((newest, age)).filter(|it| it.0 < newest) else { return };
        if age.since(self.days.last().map_or(Age::default(), |it| it.1)) >= self.day {
            self.days.push(previous);
            self.days.drain(..self.days.iter().rposition(|it| age.since(it.1) >= MONTH * self.day).unwrap_or(0));
            store.save(SLOT, &self.days);
        }
    }

    /// Whether this peer had a checkpoint so many `days` ago that the author of a `note` had yet to see. One that was converted from
    /// format 11 may name none.
    pub fn is_past(&self, note: &Note, days: u32) -> bool {
        self.held(days).is_some_and(|it| note.seal.seen < it || note.seal.seen == UNCUT)
    }

    /// The newest checkpoint that this peer is known to have had so many `days` ago, which are a [`MONTH`] at most.
    pub fn held(&self, days: u32) -> Option<Index> {
        let (_, age) = self.newest?;
        self.days.iter().rfind(|it| age.since(it.1) >= days * self.day).map(|it| it.0)
    }
}
