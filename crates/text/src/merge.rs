//! Applying a segment to older text, in one pass through both.
//!
//! A segment has a list of new pieces after each of its anchors. Once the pass has gone by an anchor, that list waits
//! beside the older pieces, and whichever has the greatest key at its head goes next. That gives the order which
//! inserting them one by one would.

use crate::document::FORGOTTEN;
use crate::outline::Outline;
use crate::pieces::{Piece, Pieces};
use crate::sequence::run::LOWEST;
use crate::{Span, Version, utf8};
use std::ops::Range;

/// Older characters that the segment names.
struct Placeholder {
    piece: Piece,
    /// The new pieces that are anchored at the last of them.
    list: Range<usize>,
}

/// `older` with the edits of `segment`.
///
/// If `older` is a segment too, with these `ids`, the placeholders for still older text are carried over.
pub fn apply(older: Outline, segment: Outline, ids: Option<&Version>) -> Outline {
    let (mut new, mut placeholders, mut at_start) = (Vec::new(), Vec::<Placeholder>::new(), 0..0);
    let mut text = segment.text.as_str();
    for piece in segment.pieces.drain() {
        let characters = utf8::take(&mut text, piece.live());
        if piece.key == LOWEST {
            placeholders.push(Placeholder { piece, list: new.len()..new.len() });
        } else {
            new.push((piece, characters));
            placeholders.last_mut().map_or(&mut at_start, |last| &mut last.list).end = new.len();
        }
    }
    placeholders.sort_unstable_by_key(|placeholder| placeholder.piece.span.start);

    let mut merged = Merged { new: &new, waiting: Vec::new(), pieces: Pieces::default(), text: String::new() };
    merged.wait(at_start);
    let (mut found, mut text) = (Vec::new(), older.text.as_str());
    for mut rest in older.pieces.drain() {
        let first = placeholders.partition_point(|it| it.piece.span.end() <= rest.span.start);
        let (end, is_gap) = (rest.span.end(), rest.is_gap());
        for named in placeholders[first..].iter().take_while(|it| !is_gap && it.piece.span.start < end) {
            let before = rest.take(named.piece.span.start.counter.saturating_sub(rest.span.start.counter));
            merged.push_older(before, &mut text, &[]);
            let piece = rest.take(rest.span.len.min(named.piece.span.end().counter - rest.span.start.counter));
            let has_anchor = piece.span.end() == named.piece.span.end();
            found.push(piece.span);
            merged.push_older(piece, &mut text, &named.piece.deletes);
            merged.wait(if has_anchor { named.list.clone() } else { 0..0 });
        }
        merged.push_older(rest, &mut text, &[]);
    }
    merged.push_new_above(None);

    if let Some(ids) = ids {
        let mut inside = Version::from(found);
        inside.merge(ids);
        for Placeholder { piece: mut rest, list } in placeholders {
            while rest.span.len > 0 {
                if let (piece, false) = rest.take_alike(&inside) {
                    merged.pieces.push(piece);
                    merged.wait(if rest.span.len == 0 { list.clone() } else { 0..0 });
                    merged.push_new_above(None);
                }
            }
        }
    }
    Outline {
        pieces: merged.pieces,
        text: merged.text,
        clock: older.clock.max(segment.clock),
        thin: older.thin || segment.thin,
        ..older
    }
}

struct Merged<'a> {
    new: &'a [(Piece, &'a str)],
    /// What is left of the lists whose anchors have gone by. None is empty.
    waiting: Vec<Range<usize>>,
    pieces: Pieces,
    text: String,
}

impl Merged<'_> {
    fn wait(&mut self, list: Range<usize>) {
        self.waiting.extend((!list.is_empty()).then_some(list));
    }

    /// Takes the piece's text off the front of `text`, and keeps it unless there are `deletes`.
    fn push_older(&mut self, mut piece: Piece, text: &mut &str, deletes: &[crate::Id]) {
        let Span { len: 1.., .. } = piece.span else { return };
        self.push_new_above(Some(&piece));
        let characters = utf8::take(text, piece.live());
        if deletes.iter().any(|&delete| delete != FORGOTTEN) {
            piece.deletes.extend_from_slice(deletes);
            piece.deletes.retain(|delete| *delete != FORGOTTEN);
            piece.deletes.sort_unstable();
            piece.deletes.dedup();
        } else {
            self.text.push_str(characters);
        }
        self.pieces.push(piece);
    }

    /// Adds the waiting pieces whose scans stop at `older`, or at the end.
    fn push_new_above(&mut self, older: Option<&Piece>) {
        let head = |list: &Range<usize>| self.new[list.start].0.rank();
        while let Some(at) = (0..self.waiting.len()).max_by_key(|&at| head(&self.waiting[at])) {
            if older.is_some_and(|older| older.rank() > head(&self.waiting[at])) {
                return;
            }
            let (piece, characters) = &self.new[self.waiting[at].start];
            self.pieces.push(piece.clone());
            self.text.push_str(characters);
            self.waiting[at].start += 1;
            if self.waiting[at].is_empty() {
                self.waiting.swap_remove(at);
            }
        }
    }
}
