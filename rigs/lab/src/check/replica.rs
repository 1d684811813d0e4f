//! The replica that never purges: what a document must read, given the changes that a peer holds.
//!
//! It is as plain as it can be. An insert goes right of its anchor, past every item with a greater key. So if the
//! inserts are taken in order of their keys, there is never anything to go past: each goes straight after its anchor.

use super::history::History;
use super::show;
use driftline_protocol::change::Index;
use driftline_text::{Edit, Id, Span, Version};

const END: u32 = u32::MAX;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Life {
    Unplaced,
    Live,
    /// Deleted, and every peer that holds the delete must still have its marker.
    Marker,
    /// Deleted, and its marker may be gone.
    Forgettable,
}

/// One character. The first item stands for the start of the document.
struct Item {
    next: u32,
    character: char,
    life: Life,
}

pub struct Replica {
    items: Vec<Item>,
    /// The ids of each insert, in order, and its first item.
    inserts: Vec<(Span, usize)>,
}

impl Replica {
    /// Of the changes that `holds` has, in the versions of a peer that has `read` that far. Markers of the deletes in
    /// `discardable` may be gone. A re-issued delete may have left out `postponed` targets, and may name
    /// `void` ones. Fails if no peer can hold just those changes.
    pub fn new(
        history: &History,
        holds: &Version,
        read: Index,
        discardable: &Version,
        postponed: &Version,
        void: &Version,
    ) -> Result<Replica, String> {
        let mut replica =
            Replica { items: vec![Item { next: END, character: ' ', life: Life::Live }], inserts: Vec::new() };
        let (mut by_key, mut deletes) = (Vec::new(), Vec::new());
        for original in history.originals.iter().filter(|original| holds.touches(original.ids)) {
            if !holds.covers(original.ids) {
                return Err(format!("holds only a part of the change {}", show(original.ids)));
            }
            for (edit, as_made) in history.version(original, read).iter().zip(&original.entry.edits) {
                match edit {
                    Edit::Insert { anchor, clock, text, .. } => {
                        by_key.push((*clock, history.stream(original, read), anchor, replica.inserts.len()));
                        replica.inserts.push((edit.span(), replica.items.len()));
                        replica.items.extend(text.chars().map(|character| Item {
                            next: END,
                            character,
                            life: Life::Unplaced,
                        }));
                    }
                    Edit::Delete { .. } => deletes.push((edit, as_made)),
                }
            }
        }
        by_key.sort_unstable_by_key(|&(clock, stream, _, insert)| (clock, stream, insert));
        for (_, _, anchor, insert) in by_key {
            replica.place(insert, *anchor)?;
        }
        for (delete, as_made) in deletes {
            let life = if discardable.contains(delete.id()) { Life::Forgettable } else { Life::Marker };
            if !void.includes(&replica.delete(delete, life)) {
                return Err(format!("holds the delete {}, but not all that it deletes", show(delete.span())));
            }
            // A re-issue may leave out what is gone already. If that turns out to be there, the delete was lost.
            if delete != as_made {
                let targets = Version::from_iter(as_made.names()).without(postponed).spans().collect();
                replica.delete(&Edit::Delete { id: as_made.id(), targets }, Life::Forgettable);
            }
        }
        Ok(replica)
    }

    pub fn text(&self) -> String {
        let order = std::iter::successors(self.items.first(), |item| self.items.get(item.next as usize));
        order.skip(1).filter(|item| item.life == Life::Live).map(|item| item.character).collect()
    }

    /// How many markers a peer must still have.
    pub fn markers(&self) -> u64 {
        self.items.iter().filter(|item| item.life == Life::Marker).count() as u64
    }

    /// Whether any of these characters is in the text.
    pub fn shows_any(&self, ids: Span) -> bool {
        (0..ids.len).filter_map(|at| self.find(ids.start.plus(at))).any(|item| self.items[item].life == Life::Live)
    }

    fn find(&self, id: Id) -> Option<usize> {
        let (span, first) = self.inserts[self.inserts.partition_point(|(span, _)| span.start <= id).checked_sub(1)?];
        (id < span.end()).then(|| first + (id.counter - span.start.counter) as usize)
    }

    fn place(&mut self, insert: usize, anchor: Option<Id>) -> Result<(), String> {
        let (span, first) = self.inserts[insert];
        let mut left = match anchor.map_or(Some(0), |anchor| self.find(anchor)) {
            None => return Err(format!("holds the insert {}, but not its anchor", show(span))),
            Some(left) if self.items[left].life == Life::Unplaced => {
                return Err(format!("holds the insert {}, whose key is below its anchor's", show(span)));
            }
            Some(left) => left,
        };
        for item in first..first + span.len as usize {
            (self.items[item].next, self.items[item].life) = (self.items[left].next, Life::Live);
            self.items[left].next = item as u32;
            left = item;
        }
        Ok(())
    }

    /// Returns the targets that were not there.
    fn delete(&mut self, delete: &Edit, life: Life) -> Version {
        let mut missing = Version::default();
        for id in delete.names().flat_map(|span| (0..span.len).map(move |offset| span.start.plus(offset))) {
            match self.find(id) {
                Some(item) => self.items[item].life = self.items[item].life.max(life),
                None => missing.insert(id.into()),
            }
        }
        missing
    }
}
