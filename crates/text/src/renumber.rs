//! Moving edits to another stream.
//!
//! A document takes each stream's edits in order. So an edit that has outlived an earlier one of its stream cannot be
//! issued under its own ids, or the earlier one could never follow. It keeps its counters, and takes another stream.

use crate::pieces::Piece;
use crate::{Document, Edit, Error, Id, Span, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::mem;

/// Moves `ids` from their streams to others. An edit must lie wholly inside `ids`, or wholly outside.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renumbering {
    ids: Version,
    /// The bits that differ between each old stream and its new one.
    flipped: u64,
}

impl Renumbering {
    /// Each of `ids` moves to the stream that differs from its own in the `flipped` bits of its random part.
    pub fn new(ids: Version, flipped: u64) -> Renumbering {
        Renumbering { ids, flipped }
    }

    /// The ids as they were.
    pub fn ids(&self) -> &Version {
        &self.ids
    }

    /// The renumbering that undoes this one.
    pub fn inverse(&self) -> Renumbering {
        Renumbering { ids: self.version(&self.ids), flipped: self.flipped }
    }

    /// What an id is called afterwards.
    pub fn id(&self, id: Id) -> Id {
        if self.ids.contains(id) { self.moved(id) } else { id }
    }

    /// For the ids of one edit, or of one change.
    pub fn span(&self, span: Span) -> Span {
        Span { start: self.id(span.start), ..span }
    }

    /// What a set of ids is called afterwards.
    pub fn version(&self, version: &Version) -> Version {
        let mut renumbered = version.without(&self.ids);
        renumbered.extend(version.intersection(&self.ids).spans().map(|span| self.span(span)));
        renumbered
    }

    /// Whether the edit is renumbered, or names something that is.
    pub fn touches(&self, edit: &Edit) -> bool {
        self.ids.contains(edit.id()) || edit.names().any(|named| self.ids.touches(named))
    }

    /// Renumbers an edit's own ids, and those that it names.
    pub fn edit(&self, edit: &mut Edit) {
        match edit {
            Edit::Insert { id, anchor, .. } => (*id, *anchor) = (self.id(*id), anchor.map(|anchor| self.id(anchor))),
            Edit::Delete { id, targets } => {
                *id = self.id(*id);
                if targets.iter().any(|&target| self.ids.touches(target)) {
                    *targets = self.version(&targets.iter().copied().collect()).spans().collect();
                }
            }
        }
    }

    /// The same text in the same order. Fails if the document has some of the new ids already.
    pub fn document(&self, document: &Document) -> Result<Document, Error> {
        let mut outline = document.outline();
        let mut frontier: BTreeMap<_, _> = outline.frontier.iter().map(|next| (next.stream, next.counter)).collect();
        for mut rest in mem::take(&mut outline.pieces).drain() {
            while rest.span.len > 0 {
                let (Piece { span, key, mut deletes }, _) = rest.take_alike(&self.ids);
                deletes.iter_mut().for_each(|delete| *delete = self.id(*delete));
                deletes.sort_unstable();
                let span = self.span(span);
                for next in deletes.iter().map(|delete| delete.plus(1)).chain([span.end()]) {
                    let highest = frontier.entry(next.stream).or_default();
                    *highest = next.counter.max(*highest);
                }
                outline.pieces.push(Piece { span, key, deletes });
            }
        }
        outline.frontier = frontier.into_iter().map(|(stream, counter)| Id { stream, counter }).collect();
        outline.into_document()
    }

    fn moved(&self, id: Id) -> Id {
        Id { stream: id.stream.flip(self.flipped), ..id }
    }
}
