//! The note that the first edit of a *sitting* leaves, if it changes a sentence that has a conflict.
//!
//! A restore can bring back the text as it stood between any two sittings, and a note knows a passage only in one such state.
//! Whoever deletes the last of a conflict sees just what was left of it, so each state gets its note from the edit that ends it.
//!
//! A sitting lasts while its author types on under one pending seal, and nobody else edits there.

use super::changed::Changed;
use super::conflicts::{self, Clash};
use super::disputes::dispute;
use super::kept::UNCUT;
use super::notes::{Cause, LONGEST_SHORT_SIDES, Note, sentences_around};
use super::seal::Seal;
use super::sealing::with_all_that_join;
use super::sketch::Sketch;
use super::text::{IdSet, Text, covers, touch};
use driftline_text::{Id, Span};
use std::ops::Range;

/// A conflict may take in lines of which its seals name nothing. Those are looked for within so many characters.
const NEAR: usize = 500;

/// The sentences that an edit is about to change.
pub struct Sentences {
    places: Vec<Range<usize>>,
    /// Of the characters in and near them.
    ids: Vec<Span>,
}

impl Sentences {
    /// None in text that runs on, with no stop or line break.
    pub fn changed_by(text: Text, changed: &Changed) -> Option<Sentences> {
        let places = Vec::from_iter(changed.0.iter().filter_map(|it| sentences_around(text, &it.old)));
        let ids = places.iter().flat_map(|it| text.ids(it.start.saturating_sub(NEAR)..it.end + NEAR)).collect();
        (!places.is_empty()).then_some(Sentences { places, ids })
    }

    pub fn sketch(&self) -> Sketch {
        Sketch::of(self.ids.iter().copied())
    }

    /// A note for each of their conflicts of which the edit leaves something, unless the sitting has `noted` the edit of one of
    /// its `seals`. It adds those edits.
    pub fn notes(&self, text: Text, changed: &Changed, seals: &[&Seal], noted: &mut Vec<Id>) -> Vec<Note> {
        let ids = IdSet::of(self.ids.iter().copied());
        let is_near = |seal: &Seal| seal.is_about_all() || seal.all_runs().any(|run| ids.touches(run.ids));
        let near = Vec::from_iter((0..seals.len()).filter(|&at| is_near(seals[at])));
        if near.iter().all(|&at| noted.contains(&seals[at].edit)) {
            return Vec::new();
        }
        let is_altered = |extent: &Range<usize>| {
            self.places.iter().any(|it| touch(it, extent))
                && (extent.is_empty() || !changed.touching(extent).iter().any(|it| covers(&it.old, extent)))
        };
        let seals = Vec::from_iter(with_all_that_join(text, seals, near, is_altered).into_iter().map(|at| seals[at]));
        let cause = if changed.deletes_at_most_a_key() { Cause::Key } else { Cause::Cut };
        let note = |clash: &Clash| {
            let Range { start, end } = clash.extent;
            let is_short = end - start <= LONGEST_SHORT_SIDES;
            let sides = if is_short { clash.choices(text, &seals).carried() } else { Vec::new() };
            let dispute = dispute(text, start..start, sides, seals[clash.seals[0]].edit, UNCUT);
            Note::of(text, start..end, dispute).caused_by(cause).shortened()
        };
        let mut altered = conflicts::find(text, &seals);
        altered.retain(|it| is_altered(&it.extent));
        let is_new = |clash: &&Clash| !clash.seals.iter().any(|&at| noted.contains(&seals[at].edit));
        let notes = altered.iter().filter(is_new).map(note).collect();
        noted.extend(altered.iter().flat_map(|it| &it.seals).map(|&at| seals[at].edit));
        noted.sort_unstable();
        noted.dedup();
        notes
    }
}
