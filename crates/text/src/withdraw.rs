//! Taking edits back out, as if they had never been applied.
//!
//! A peer does this with edits that the fleet has ruled dead. `reanchor` then makes them again on the newer text.

use crate::outline::Outline;
use crate::sequence::run::LOWEST;
use crate::{Document, Edit, Error, Id, Span, Version, utf8};
use std::collections::BTreeMap;
use std::mem;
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
    /// None of them may be stable. With an edit, `dead` must have all that name it, and its stream's later edits to
    /// this document.
    pub fn withdraw(&mut self, dead: &Version, undo: &Undo) -> Result<(), Error> {
        let mut outline = self.outline();
        let (pieces, text) = (mem::take(&mut outline.pieces), mem::take(&mut outline.text));
        let (mut text, mut barrier) = (text.as_str(), false);
        for mut rest in pieces.drain() {
            while rest.span.len > 0 {
                let (mut piece, is_dead) = rest.take_alike(dead);
                let part = utf8::take(&mut text, piece.live());
                if is_dead {
                    barrier |= piece.key == LOWEST;
                    continue;
                }
                outline.text.push_str(part);
                piece.deletes.retain(|delete| !dead.contains(*delete));
                if piece.is_live() && !rest.is_live() {
                    undo.restore(piece.span, &mut outline.text)?;
                }
                if mem::take(&mut barrier) { outline.pieces.push_as_barrier(piece) } else { outline.pieces.push(piece) }
            }
        }
        rewind(&mut outline, dead);
        *self = outline.into_document()?;
        Ok(())
    }
}

/// Moves each stream back to its first dead id after those that are left. Earlier ones were for other documents.
fn rewind(outline: &mut Outline, dead: &Version) {
    let mut left = BTreeMap::new();
    for piece in outline.pieces.iter() {
        for next in piece.deletes.iter().map(|delete| delete.plus(1)).chain([piece.span.end()]) {
            let highest = left.entry(next.stream).or_insert(0);
            *highest = next.counter.max(*highest);
        }
    }
    outline.frontier.retain_mut(|next| {
        let left = left.get(&next.stream).copied().unwrap_or(0);
        let first = dead.ranges(next.stream).iter().find(|range| range.start >= left).cloned();
        next.counter = first.map_or(next.counter, |range| range.start.min(next.counter));
        next.counter > 0
    });
}
