//! Making a readable copy out of edits that a damaged disk has left without all that they name.

use crate::span_map::SpanMap;
use crate::{Document, Edit, Id, Span, Version};

/// How far back in its stream an anchor that is lost may be stood in for: about a line of typing.
const NEAR_IDS: u64 = 64;

impl Document {
    /// Applies `edits` in order, as well as can be. The result is only fit to show, or to be the old copy in
    /// [`Document::reanchor`]: keys are not kept, so no other replica would agree with it.
    ///
    /// An insert goes after its own anchor, past what `guide` has between them. If the anchor is missing, it goes after the nearest character on its left in
    /// `guide`, or else after what was typed just before its anchor, or else at the end. A delete takes the targets that
    /// are there. Returns the ids of the edits that it had to leave out, as those are in use.
    pub fn patch_in<'a>(&mut self, edits: impl IntoIterator<Item = &'a Edit>, guide: &Document) -> Version {
        let (guide, mut left_out) = (Guide::of(guide), Version::default());
        for edit in edits {
            if self.check_room(edit.id(), edit.span().len, 0).is_err() {
                left_out.insert(edit.span());
                continue;
            }
            let placed = match edit {
                Edit::Insert { id, anchor, text, .. } => {
                    let anchor = match *anchor {
                        Some(anchor) if self.position_of(anchor).is_none() => stand_in_for(self, anchor, *id, &guide),
                        anchor => last_between(self, anchor, *id, &guide).or(anchor),
                    };
                    Edit::Insert { id: *id, anchor, clock: self.clock + 1, text: text.clone() }
                }
                Edit::Delete { id, targets } => {
                    Edit::Delete { id: *id, targets: targets.iter().flat_map(|&span| present(self, span)).collect() }
                }
            };
            if self.apply(&placed).is_err() {
                left_out.insert(edit.span());
            }
        }
        left_out
    }
}

/// The parts of `span` that it has, live or as markers.
fn present(document: &mut Document, span: Span) -> Vec<Span> {
    let mut parts = Vec::new();
    document.for_each_present(span, |document, _, run| {
        let part = Span { start: document.sequence.streams.id(run.name), len: run.len };
        parts.extend((!document.is_gap(&run)).then_some(part));
    });
    parts
}

/// What had come between an insert and its anchor stays there, unless it now stands somewhere else altogether.
fn last_between(document: &mut Document, anchor: Option<Id>, insert: Id, guide: &Guide) -> Option<Id> {
    let (anchor_at, first_rank) = match anchor {
        Some(anchor) => (document.position_of(anchor)?, guide.rank(anchor)? + 1),
        None => (0, 0),
    };
    let room = guide.rank(insert)?.checked_sub(first_rank).filter(|&room| room > 0)? as usize;
    let left = guide.left_of(insert)?.find_map(|span| last_present(document, span))?;
    let is_near = (anchor_at..=anchor_at + room).contains(&document.position_of(left)?);
    (is_near && guide.rank(left)? >= first_rank).then_some(left)
}

/// For an anchor that is missing. None is the start of the document.
fn stand_in_for(document: &mut Document, anchor: Id, insert: Id, guide: &Guide) -> Option<Id> {
    if let Some(mut left) = guide.left_of(insert) {
        return left.find_map(|span| last_present(document, span));
    }
    let typed_before = Span::new(anchor.stream, anchor.counter.saturating_sub(NEAR_IDS)..anchor.counter);
    last_present(document, typed_before).or_else(|| {
        let last = document.sequence.seek(document.len().checked_sub(1)?);
        let run = document.sequence.rest(last);
        Some(document.sequence.streams.id(run.name))
    })
}

fn last_present(document: &mut Document, span: Span) -> Option<Id> {
    present(document, span).last().map(|part| part.start.plus(part.len - 1))
}

/// The order of an earlier copy's characters, markers included.
struct Guide {
    ranks: SpanMap,
    /// From left to right, each with the rank of its first character.
    spans: Vec<(u64, Span)>,
}

impl Guide {
    fn of(document: &Document) -> Guide {
        let (mut spans, mut rank) = (Vec::new(), 0);
        for piece in document.outline().pieces.drain() {
            spans.push((rank, piece.span));
            rank += piece.span.len;
        }
        Guide { ranks: SpanMap::counting(spans.iter().map(|&(_, span)| span)), spans }
    }

    fn rank(&self, id: Id) -> Option<u64> {
        self.ranks.parts(id.into()).next().map(|(_, rank)| rank)
    }

    /// All that stands before `id`, the nearest first. None if it lacks `id`.
    fn left_of(&self, id: Id) -> Option<impl Iterator<Item = Span>> {
        let end = self.rank(id)?;
        let before = &self.spans[..self.spans.partition_point(|&(rank, _)| rank < end)];
        Some(before.iter().rev().map(move |&(rank, span)| Span { len: span.len.min(end - rank), ..span }))
    }
}
