//! The load played with no fleet, for measuring one part alone, or another system.

use super::{KEYSTROKE_GAP, Keystroke, Load, Typist};
use driftline_protocol::time::Time;
use driftline_text::Splice;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub struct Rehearsed {
    pub at: Time,
    /// Its place in [`Load::runs`].
    pub run: usize,
    pub patch: Splice,
    pub is_append: bool,
}

impl Load {
    /// Every edit in order of time, as if authors saw each other at once and nothing interrupted a run.
    pub fn rehearse(&self) -> impl Iterator<Item = Rehearsed> {
        let mut due: BinaryHeap<_> = self.runs.iter().enumerate().map(|(run, plan)| Reverse((plan.at, run))).collect();
        let mut documents: Vec<(usize, Vec<(usize, Typist)>)> =
            self.initial_sizes.iter().map(|&size| (size, Vec::new())).collect();
        std::iter::from_fn(move || {
            loop {
                let Reverse((at, run)) = due.pop()?;
                let (length, typists) = &mut documents[self.runs[run].doc];
                let mut typist = match typists.iter().position(|(other, _)| *other == run) {
                    Some(place) => typists.swap_remove(place).1,
                    None => Typist::new(self, &self.runs[run], *length),
                };
                let (patch, is_append) = match typist.next(self) {
                    Some(Keystroke::Patch(patch)) => (patch, false),
                    Some(Keystroke::Append(text)) => {
                        (Splice { position: *length, deleted: 0, inserted: text.into() }, true)
                    }
                    None => continue,
                };
                *length = *length + patch.inserted.chars().count() - patch.deleted;
                typists.iter_mut().for_each(|(_, other)| other.follow(&patch));
                typists.push((run, typist));
                due.push(Reverse((at + KEYSTROKE_GAP, run)));
                return Some(Rehearsed { at, run, patch, is_append });
            }
        })
    }
}
