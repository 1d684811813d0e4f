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
use super::nearby::choices_of_each;
use super::notes::{Cause, LEAST_CONTEXT, LONGEST_SHORT_SIDES, Note, sentences_around};
use super::seal::Seal;
use super::text::{Stretches, Text, covers, widened};
use driftline_text::{Id, Span};
use std::ops::Range;

/// A conflict may take in lines of which its seals name nothing. Those are looked for within so many characters.
const NEAR: usize = 500;

/// The sentences that an edit is about to change.
pub struct Sentences {
    places: Stretches,
    /// Where text has no stop or line break, what stands right beside the edit. Only short conflicts get a note there.
    run_on: Stretches,
    /// Of the characters in and near them.
    pub ids: Vec<Span>,
}

impl Sentences {
    pub fn changed_by(text: Text, changed: &Changed) -> Option<Sentences> {
        let all = Vec::from_iter(changed.0.iter().map(|it| sentences_around(text, &it.old).ok_or(&it.old)));
        let places = Stretches::from_iter(all.iter().flatten().cloned());
        let run_on = Stretches::from_iter(all.into_iter().filter_map(Result::err).map(|it| widened(it, LEAST_CONTEXT)));
        let near = Stretches::from_iter(
            places.0.iter().map(|it| widened(it, NEAR)).chain(run_on.0.iter().map(|it| widened(it, LEAST_CONTEXT))),
        );
        let ids = Vec::from_iter(near.0.into_iter().flat_map(|it| text.ids(it)));
        (!ids.is_empty()).then_some(Sentences { places, run_on, ids })
    }

    /// A note for each of their conflicts of which the edit leaves something, unless the sitting has `noted` the edit of one of
    /// its `seals`, which are those near them. It adds those edits.
    pub fn notes(&self, text: Text, changed: &Changed, seals: &[&Seal], noted: &mut Vec<Id>) -> Vec<Note> {
        if seals.iter().all(|seal| noted.contains(&seal.edit)) {
            return Vec::new();
        }
        let is_altered = |extent: &Range<usize>| {
            // Whoever deletes the last key by key leaves only the note of its first cut, which may be of an older state.
            (self.places.touch(extent) || extent.len() <= LONGEST_SHORT_SIDES && self.run_on.touch(extent))
                && (extent.is_empty()
                    || changed.deletes_at_most_a_key()
                    || !changed.touching(extent).iter().any(|it| covers(&it.old, extent)))
        };
        let cause = if changed.deletes_at_most_a_key() { Cause::Key } else { Cause::Cut };
        let note = |clash: &Clash, sides| {
            let Range { start, end } = clash.extent;
            let dispute = dispute(text, start..start, sides, seals[clash.seals[0]].edit, UNCUT);
            Note::of(text, start..end, dispute).caused_by(cause).shortened()
        };
        let mut altered = conflicts::find(text, seals);
        altered.retain(|it| is_altered(&it.extent) && !it.is_crowded(text, seals));
        let edits = Vec::from_iter(altered.iter().flat_map(|it| &it.seals).map(|&at| seals[at].edit));
        altered.retain(|clash| !clash.seals.iter().any(|&at| noted.contains(&seals[at].edit)));
        let (short, long): (Vec<_>, Vec<_>) =
            altered.into_iter().partition(|it| it.extent.len() <= LONGEST_SHORT_SIDES);
        let short = short.iter().zip(choices_of_each(text, seals, &short)).map(|(it, all)| note(it, all.carried()));
        let notes = short.chain(long.iter().map(|it| note(it, Vec::new()))).collect();
        noted.extend(edits);
        noted.sort_unstable();
        noted.dedup();
        notes
    }
}
