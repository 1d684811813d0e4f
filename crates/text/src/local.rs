//! Edits made here, by position.
//!
//! An insert is anchored to the visible character on its left, never to a marker. So an author who has seen a delete
//! never anchors an insert to what it removed, which is what lets `purge` drop that.

use crate::sequence::Place;
use crate::sequence::run::{self, KEY_LIMIT, LIVE, LOWEST, Run};
use crate::{Document, Edit, Error, Id, Span, Version, utf8};
use driftline_rules::Rule;
use smallvec::SmallVec;

impl Document {
    /// Inserts `text`, whose characters get the ids from `id` on. A stream's counters must rise, and may skip.
    pub fn insert(&mut self, id: Id, position: usize, text: &str) -> Result<Edit, Error> {
        self.check_position(position)?;
        let len = utf8::count(text) as u64;
        let slot = self.check_room(id, len, text.len())?;
        if len == 0 {
            return Err(Error::InvalidInsert);
        }
        let mut place = position.checked_sub(1).map(|left| self.sequence.seek(left));
        if !Rule::VisibleAnchor.holds() {
            place = self.sequence.marker_after(place).or(place);
        }
        let (anchor, gap) = (place.map(|place| self.sequence.rest(place)), place.map_or(Place::START, Place::after));
        let clock = fresh_key(self, anchor.filter(|anchor| Some(run::slot(anchor.name)) == slot), gap);
        if clock + len > KEY_LIMIT {
            return Err(Error::TooLarge);
        }
        let slot = self.sequence.streams.advance(slot, id.stream, id.counter + len);
        self.sequence.insert(gap, Run { name: run::name(slot, id.counter), len, key: clock, deleted_by: LIVE }, text);
        self.last_local_key = clock + len - 1;
        self.clock = self.clock.max(self.last_local_key);
        let anchor = anchor.map(|anchor| self.sequence.streams.id(anchor.name));
        Ok(Edit::Insert { id, anchor, clock, text: text.into() })
    }

    /// Deletes `len` characters, which may be none. It takes one id.
    pub fn delete(&mut self, id: Id, position: usize, len: usize) -> Result<Edit, Error> {
        self.check_position(position.saturating_add(len))?;
        let slot = self.check_room(id, 1, 0)?;
        let delete = run::name(self.sequence.streams.advance(slot, id.stream, id.counter + 1), id.counter);
        let (mut targets, mut missing) = (SmallVec::new(), len as u64);
        while missing > 0 {
            let place = self.sequence.seek(position);
            let run = self.sequence.rest(place);
            let len = run.len.min(missing);
            self.sequence.mark(place, len, delete);
            push_span(&mut targets, Span { start: self.sequence.streams.id(run.name), len });
            missing -= len;
        }
        Ok(Edit::Delete { id, targets })
    }
}

/// A key that puts an insert in `gap` on every replica. It must be above the keys that the characters on both sides had
/// before any purge.
///
/// One above the clock always is. But typing on from one's `own` character takes the lowest key that will do, so that a
/// passage has consecutive keys, and stays one run, while others type elsewhere.
#[inline]
fn fresh_key(document: &mut Document, own: Option<Run>, gap: Place) -> u64 {
    if !Rule::SteadyClock.holds() {
        let mut highest = LOWEST;
        document.sequence.for_each_run(|run| highest = highest.max(run::key_at(run.key, run.len - 1)));
        return highest + 1;
    }
    match own {
        // If the key on the right has been lowered, its true value is at most the floor. It may also be missing.
        Some(own) if document.last_local_key < document.clock && own.key != LOWEST => {
            let unseen = document.floor.max(document.thinned_at.unwrap_or(LOWEST));
            own.key.max(document.sequence.key_after(gap)).max(unseen).max(document.last_local_key) + 1
        }
        _ => document.clock + 1,
    }
}

/// Appends `span`, as part of the last one if it can be.
#[inline]
pub fn push_span(spans: &mut SmallVec<[Span; 1]>, span: Span) {
    match spans.last_mut() {
        Some(last) if last.end() == span.start => last.len += span.len,
        _ => spans.push(span),
    }
}

/// Deletes characters that others have deleted already, so that they stay away if those deletes are withdrawn or lost.
/// None, with no id taken, if the document has no marker of any.
pub fn delete_again(document: &mut Document, id: Id, ids: &Version) -> Result<Option<Edit>, Error> {
    let mut targets = SmallVec::new();
    for span in ids.spans() {
        document.for_each_present(span, |document, _, run| {
            if !run.is_live() && !document.is_gap(&run) {
                push_span(&mut targets, Span { start: document.sequence.streams.id(run.name), len: run.len });
            }
        });
    }
    let edit = (!targets.is_empty()).then_some(Edit::Delete { id, targets });
    edit.iter().try_for_each(|edit| document.apply(edit))?;
    Ok(edit)
}

/// Whether [`delete_again`] would name every one of these `ids`, which a thin document may have dropped.
pub fn has_markers(document: &mut Document, ids: &Version) -> bool {
    ids.spans().all(|span| {
        let mut found = 0;
        document.for_each_present(span, |document, _, run| found += if document.is_gap(&run) { 0 } else { run.len });
        found == span.len
    })
}

/// The `targets` that a delete may name: those that the document has, and those that are `settled`. A settled one that it
/// lacks has been purged, and cannot arrive later. Any other might, and replicas would then differ.
pub(crate) fn nameable(document: &mut Document, targets: &[Span], settled: &Version) -> SmallVec<[Span; 1]> {
    let mut kept = SmallVec::new();
    for &target in targets {
        let mut parts = Vec::from(Version::from_iter([target]).intersection(settled));
        document.for_each_present(target, |document, _, run| {
            parts.push(Span { start: document.sequence.streams.id(run.name), len: run.len });
        });
        Version::from(parts).spans().for_each(|part| push_span(&mut kept, part));
    }
    kept
}
