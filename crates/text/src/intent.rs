//! What an edit was meant to do, written down while the text that it was made on is at hand.

use crate::{Document, Edit, Id, Renumbering, Span, Version};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::ops::Range;

/// The characters that some edits, which were made together, rest on or take away.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    /// One for each insert, in the order of their ids.
    pub inserts: SmallVec<[Foothold; 1]>,
    /// What they delete.
    pub targets: SmallVec<[Span; 1]>,
}

/// Where one insert was typed. None stands for the start of the document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Foothold {
    /// Of its first id, from the first of all the edits.
    pub offset: u64,
    /// The character that it was typed after.
    pub anchor: Option<Id>,
    /// The nearest settled character on its left. A whole passage that was typed at sea has the same one, whoever typed it,
    /// and goes wherever that goes.
    pub footing: Option<Id>,
}

impl Intent {
    /// With each insert's anchor for its footing.
    pub fn of(edits: &[Edit]) -> Intent {
        let mut intent = Intent::default();
        for edit in edits {
            match *edit {
                Edit::Insert { id, anchor, .. } => {
                    intent.inserts.push(Foothold {
                        offset: id.counter - edits[0].id().counter,
                        anchor,
                        footing: anchor,
                    });
                }
                Edit::Delete { ref targets, .. } => intent.targets.extend_from_slice(targets),
            }
        }
        intent
    }

    /// Gives every id in it its new name.
    pub fn renumber(&mut self, renumbering: &Renumbering) {
        for id in self.inserts.iter_mut().flat_map(|it| [&mut it.anchor, &mut it.footing]).flatten() {
            *id = renumbering.id(*id);
        }
        self.targets = renumbering.version(&self.targets.to_vec().into()).spans().collect();
    }
}

/// Finds the footings of the edits that are made on one copy, for one set of settled edits.
///
/// It remembers the last, so that a keystroke need not search back through a whole voyage's typing.
#[derive(Default)]
pub struct Footings {
    /// An insert and its footing. Nothing between the two is settled.
    last: Option<(Id, Option<Id>)>,
}

impl Footings {
    /// For `edits` that were just applied to `document`.
    pub fn intent_of(&mut self, document: &Document, edits: &[Edit], settled: &Version) -> Intent {
        let (mut intent, first) = (Intent::of(edits), edits[0].id());
        let afloat = intent.inserts.iter_mut().filter(|it| it.anchor.is_some_and(|anchor| !settled.contains(anchor)));
        let mut afloat: SmallVec<[_; 1]> =
            afloat.filter_map(|it| Some((document.position_of(first.plus(it.offset))?, it))).collect();
        afloat.sort_by_key(|&(position, _)| position);
        for (position, insert) in afloat {
            insert.footing = match self.known_gap(document).filter(|(gap, _)| gap.start <= position) {
                Some((gap, footing)) => last_settled(document, gap.end..position, settled).or(footing),
                None => last_settled(document, 0..position, settled),
            };
            self.last = Some((first.plus(insert.offset), insert.footing));
        }
        intent
    }

    /// A stretch with nothing settled in it, and the footing just before that.
    fn known_gap(&self, document: &Document) -> Option<(Range<usize>, Option<Id>)> {
        let (insert, footing) = self.last?;
        let start = match footing {
            Some(footing) => document.stretches_of(footing.into()).first()?.end,
            None => 0,
        };
        Some((start..document.position_of(insert)?, footing))
    }
}

fn last_settled(document: &Document, Range { start, mut end }: Range<usize>, settled: &Version) -> Option<Id> {
    let mut step = 64;
    while start < end {
        let from = end.saturating_sub(step).max(start);
        if let Some(run) = document.runs(from..end).into_iter().rfind(|&run| settled.touches(run)) {
            let part = Version::from_iter([run]).intersection(settled).spans().last()?;
            return Some(part.start.plus(part.len - 1));
        }
        (end, step) = (from, step * 4);
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StreamId;

    #[test]
    fn a_passage_has_one_footing_until_that_is_deleted() {
        let id = |stream, counter| Id { stream: StreamId(stream), counter };
        let (mut document, mut footings, mut next) = (Document::new(), Footings::default(), 0);
        let settled = Version::from_iter([document.insert(id(1, 0), 0, "abc").unwrap().span()]);
        let mut footing_at = |document: &mut Document, position| {
            next += 1000;
            let edit = document.insert(id(2, next), position, &"x".repeat(100)).unwrap();
            footings.intent_of(document, &[edit], &settled).inserts[0].footing.map(|it| it.counter)
        };
        let found = [2, 102, 50, 303, 403, 302, 0, 100].map(|position| footing_at(&mut document, position));
        assert_eq!(found, [Some(1), Some(1), Some(1), Some(2), Some(2), Some(1), None, None]);
        assert_eq!(footing_at(&mut document, 500), Some(1));
        document.delete(id(3, 0), 201, 1).unwrap();
        assert_eq!(footing_at(&mut document, 500), Some(0));
    }
}
