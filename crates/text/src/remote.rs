//! Edits made elsewhere, by id.
//!
//! Concurrent edits may be applied in any order, with the same result. An insert whose anchor is missing is
//! refused, and changes nothing. A delete skips the targets that are missing: a purge may have taken them.

use crate::document::ExtraDelete;
use crate::sequence::Place;
use crate::sequence::run::{self, COUNTER_LIMIT, KEY_LIMIT, LIVE, Name, Run};
use crate::work::Step;
use crate::{Document, Edit, Error, Id, Span, Splice, utf8};

impl Document {
    /// Applies an edit from another replica.
    ///
    /// A duplicate never changes anything. It is `Ok` while the document remembers its stream, and an error (or an
    /// empty delete) once a purge has left nothing of that stream.
    #[inline]
    pub fn apply(&mut self, edit: &Edit) -> Result<(), Error> {
        integrate(self, edit, |_, _, _, _| ())
    }

    /// Like [`Document::apply`], and appends to `splices` what that did to the visible text.
    pub fn apply_reporting(&mut self, edit: &Edit, splices: &mut Vec<Splice>) -> Result<(), Error> {
        let first = splices.len();
        integrate(self, edit, |document, place, deleted, inserted| {
            let (position, deleted) = (document.sequence.position(place), deleted as usize);
            match splices[first..].last_mut() {
                Some(last) if last.position == position => last.deleted += deleted,
                _ => splices.push(Splice { position, deleted, inserted: inserted.into() }),
            }
        })
    }

    /// Visits the parts of `span` that the document has, each within one run.
    #[inline]
    pub(crate) fn for_each_present(&mut self, span: Span, mut visit: impl FnMut(&mut Document, Place, Run)) {
        let Some(mut name) = self.sequence.streams.name(span.start) else { return };
        let end: Name = name + span.len.min(COUNTER_LIMIT - span.start.counter);
        while name < end {
            let Some(place) = self.sequence.find(name).or_else(|| self.sequence.find_first(name, end)) else { return };
            let mut run = self.sequence.rest(place);
            run.len = run.len.min(end - run.name);
            name = run.name + run.len;
            Step::Edit.charge(1);
            visit(self, place, run);
        }
    }
}

#[inline]
pub(crate) fn has_all_of(document: &mut Document, target: Span) -> bool {
    let mut found = 0;
    while found < target.len {
        let Some(place) = find(document, target.start.plus(found)) else { return false };
        found += document.sequence.rest(place).len;
    }
    true
}

#[inline]
fn find(document: &mut Document, id: Id) -> Option<Place> {
    document.sequence.find(document.sequence.streams.name(id)?)
}

/// Just before each change to the visible text, `tell` gets its place, how many characters go there, and what comes.
pub(crate) fn integrate(
    document: &mut Document,
    edit: &Edit,
    tell: impl FnMut(&mut Document, Place, u64, &str),
) -> Result<(), Error> {
    Step::Edit.charge(1);
    let result = match edit {
        Edit::Insert { id, anchor, clock, text } => integrate_insert(document, *id, *anchor, *clock, text, tell),
        Edit::Delete { id, targets } => integrate_delete(document, *id, targets, tell),
    };
    let streams = &document.sequence.streams;
    let had = |span: Span| streams.slot(span.start.stream).is_some_and(|at| span.end().counter <= streams[at].next);
    if matches!(result, Err(Error::IdInUse(_))) && had(edit.span()) { Ok(()) } else { result }
}

#[inline]
fn integrate_insert(
    document: &mut Document,
    id: Id,
    anchor: Option<Id>,
    clock: u64,
    text: &str,
    mut tell: impl FnMut(&mut Document, Place, u64, &str),
) -> Result<(), Error> {
    let len = utf8::count(text) as u64;
    let slot = document.check_room(id, len, text.len())?;
    if clock.saturating_add(len) > KEY_LIMIT {
        return Err(Error::TooLarge);
    }
    if len == 0 || clock == run::LOWEST {
        return Err(Error::InvalidInsert);
    }
    let mut gap = Place::START;
    if let Some(anchor) = anchor {
        let place = find(document, anchor).ok_or(Error::UnknownAnchor(anchor))?;
        if document.is_thin() && document.position_of(anchor).is_none() {
            return Err(Error::UnknownAnchor(anchor));
        }
        gap = place.after();
    }
    // Only typing on from one's own character gives a key this low. A stream that has nothing here may have been forgotten,
    // even if a repeated delete has made it known again.
    if clock <= document.floor && slot.is_none_or(|slot| document.sequence.streams[slot].has_left_nothing()) {
        return Err(Error::Stale(id));
    }
    if clock <= document.clock {
        gap = document.sequence.pass_greater(gap, clock, id.stream);
    }
    tell(document, gap, 0, text);
    let slot = document.sequence.streams.advance(slot, id.stream, id.counter + len);
    document.sequence.insert(gap, Run { name: run::name(slot, id.counter), len, key: clock, deleted_by: LIVE }, text);
    document.clock = document.clock.max(clock + len - 1);
    Ok(())
}

fn integrate_delete(
    document: &mut Document,
    id: Id,
    targets: &[Span],
    mut tell: impl FnMut(&mut Document, Place, u64, &str),
) -> Result<(), Error> {
    let slot = document.check_room(id, 1, 0)?;
    let delete = run::name(document.sequence.streams.advance(slot, id.stream, id.counter + 1), id.counter);
    for &target in targets {
        document.for_each_present(target, |document, place, run| {
            if run.is_live() {
                tell(document, place, run.len, "");
                document.sequence.mark(place, run.len, delete);
            } else if run.deleted_by != delete && !document.is_gap(&run) {
                let target = Span { start: document.sequence.streams.id(run.name), len: run.len };
                match document.extra_deletes.last_mut() {
                    Some(last) if last.delete == id && last.target.end() == target.start => last.target.len += run.len,
                    _ => document.extra_deletes.push(ExtraDelete { target, delete: id }),
                }
            }
        });
    }
    Ok(())
}

/// Visits the characters that an edit, which was just applied, took out of the text, in the order of its splices.
pub fn for_each_removed_by(document: &mut Document, edit: &Edit, mut visit: impl FnMut(Span)) {
    let (Edit::Delete { targets, .. }, Some(delete)) = (edit, document.sequence.streams.name(edit.id())) else {
        return;
    };
    for &target in targets {
        document.for_each_present(target, |document, _, run| {
            if run.deleted_by == delete {
                visit(Span { start: document.sequence.streams.id(run.name), len: run.len });
            }
        });
    }
}
