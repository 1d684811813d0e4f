//! Taking edits back out, as if they had never been applied.

use crate::outline::Outline;
use crate::sequence::run::LOWEST;
use crate::{Document, Edit, Error, Id, Span, Version, utf8};
use std::collections::BTreeMap;
use std::ops::Range;

/// The text that recent deletes removed. A document drops it at once, so whoever may have to withdraw them keeps this.
#[derive(Clone, Debug, Default)]
pub struct Undo(BTreeMap<Id, char>);

impl Undo {
    /// Saves what `edit` is about to remove from `document`.
    pub fn before_apply(&mut self, document: &mut Document, edit: &Edit) {
        let Edit::Delete { targets, .. } = edit else { return };
        for &target in targets {
            document.for_each_present(target, |document, place, run| {
                let position = document.sequence.position(place);
                let start = document.sequence.streams.id(run.name);
                self.save(start, &document.sequence.slice(position, run.live()));
            });
        }
    }

    /// Saves what a local delete of `range` is about to remove from `document`.
    pub fn before_delete(&mut self, document: &mut Document, range: Range<usize>) {
        let (mut position, end) = (range.start, range.end.min(document.len()));
        while position < end {
            let place = document.sequence.seek(position);
            let run = document.sequence.rest(place);
            let len = run.live().min(end - position);
            self.save(document.sequence.streams.id(run.name), &document.sequence.slice(position, len));
            position += len;
        }
    }

    /// Lets go of the characters that `document` has purged.
    pub fn trim(&mut self, document: &Document) {
        self.0.retain(|&id, _| document.position_of(id).is_some());
    }

    fn save(&mut self, start: Id, text: &str) {
        self.0.extend(text.chars().zip(0..).map(|(character, offset)| (start.plus(offset), character)));
    }

    fn restore(&self, span: Span, text: &mut String) -> Result<(), Error> {
        for id in (0..span.len).map(|offset| span.start.plus(offset)) {
            text.push(*self.0.get(&id).ok_or(Error::NoUndo(id))?);
        }
        Ok(())
    }
}

impl Document {
    /// Withdraws the edits in `dead`, in one pass over the document. Their ids can then be used again.
    ///
    /// None of them may be stable. With an edit, `dead` must have its stream's later ones, and all that name it.
    pub fn withdraw(&mut self, dead: &Version, undo: &Undo) -> Result<(), Error> {
        let Outline { pieces, text, mut frontier, clock, floor, purged, thin } = self.outline();
        for next in &mut frontier {
            next.counter = dead.ranges(next.stream).first().map_or(next.counter, |dead| dead.start.min(next.counter));
        }
        frontier.retain(|next| next.counter > 0);
        let mut kept = Outline { frontier, clock, floor, purged, thin, ..Outline::default() };
        let (mut text, mut barrier) = (text.as_str(), false);
        for mut piece in pieces {
            let first_dead = dead.ranges(piece.span.start.stream).first().map_or(u64::MAX, |dead| dead.start);
            let mut front = piece.take(first_dead.saturating_sub(piece.span.start.counter).min(piece.span.len));
            kept.text.push_str(utf8::take(&mut text, front.live()));
            utf8::take(&mut text, piece.live());
            if front.span.len > 0 {
                let was_live = front.is_live();
                front.deletes.retain(|delete| !dead.contains(*delete));
                if front.is_live() && !was_live {
                    undo.restore(front.span, &mut kept.text)?;
                }
                if std::mem::take(&mut barrier) { kept.push_as_barrier(front) } else { kept.push(front) }
            }
            barrier |= piece.span.len > 0 && piece.key == LOWEST;
        }
        *self = kept.into_document()?;
        Ok(())
    }
}
