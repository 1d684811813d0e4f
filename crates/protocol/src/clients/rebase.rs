//! Rebasing a client's patches onto the changes that it had not seen when it made them.
//!
//! The text is kept as pieces that know whether the client sees them and whether this peer does. The unseen changes
//! move along this peer's side, the patches along the client's. An insert stays by its left neighbour, and a delete
//! takes only what the client saw. Neither can follow a character that was re-anchored, so the client must read again.

use super::paste;
use crate::api::Rejection;
use crate::documents::Shift;
use driftline_text::{Document, Span, Splice, Version};
use std::ops::Range;

pub(super) const CLIENT: usize = 0;
pub(super) const PEER: usize = 1;

#[derive(Clone, Copy)]
pub(super) struct Piece {
    pub(super) len: usize,
    pub(super) seen_by: [bool; 2],
    /// Before the patches.
    pub(super) was_seen_by: [bool; 2],
    /// Its text begins so many characters into this.
    pub(super) source: (Source, usize),
    displaced: bool,
    /// If a named shift deleted it: how many characters those had deleted before.
    removed_at: Option<u64>,
}

/// Where the text of a piece is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    /// In this peer's text.
    Text,
    /// Among the characters that the quoted shifts deleted.
    Quotes,
    /// In this one of the rebased splices.
    Splice(usize),
    /// It is deleted, and no longer kept.
    Nowhere,
}

impl Piece {
    fn new(len: usize, seen_by: [bool; 2]) -> Piece {
        Piece {
            len,
            seen_by,
            was_seen_by: [false; 2],
            source: (Source::Nowhere, 0),
            displaced: false,
            removed_at: None,
        }
    }
}

/// A client's patches, for the current text.
#[derive(Default)]
pub(super) struct Rebased {
    pub(super) splices: Vec<Splice>,
    /// What they delete that is gone already, among all that the named shifts deleted.
    pub(super) gone: Vec<Range<u64>>,
    /// All of the text, unless the client had seen every change.
    pub(super) pieces: Vec<Piece>,
}

struct Pieces(Vec<Piece>);

impl Pieces {
    /// Before any patch.
    fn of(unseen: &[Shift], len_then: usize) -> Option<Pieces> {
        let mut pieces = Pieces(vec![Piece::new(len_then, [true, true])]);
        let (mut removed, mut quoted) = (0, 0);
        for shift in unseen {
            let start = pieces.boundary(PEER, shift.position as usize)?;
            let end = pieces.boundary(PEER, (shift.position + shift.deleted) as usize)?;
            for piece in pieces.0[start..end].iter_mut().filter(|piece| piece.seen_by[PEER]) {
                (piece.seen_by[PEER], piece.displaced) = (false, shift.displaces);
                if shift.is_named {
                    (piece.removed_at, removed) = (Some(removed), removed + piece.len as u64);
                }
                if shift.is_quoted {
                    (piece.source, quoted) = ((Source::Quotes, quoted), quoted + piece.len);
                }
            }
            if shift.displaces && shift.inserted > 0 {
                // This may be deleted text coming back, because its delete was withdrawn.
                pieces.0.iter_mut().for_each(|piece| piece.displaced |= !piece.seen_by[PEER]);
            }
            // A piece for each keystroke would make a client that has fallen behind cost the square of its lag.
            let typed = Piece::new(shift.inserted as usize, [false, true]);
            match pieces.0[..start].last_mut() {
                Some(before) if before.seen_by == typed.seen_by => before.len += typed.len,
                _ => pieces.0.insert(start, typed),
            }
        }
        let mut position = 0;
        for piece in &mut pieces.0 {
            piece.was_seen_by = piece.seen_by;
            if piece.seen_by[PEER] {
                (piece.source, position) = ((Source::Text, position), position + piece.len);
            }
        }
        Some(pieces)
    }

    /// The index at which `position` begins on one side, as far left as can be. None if it is past the end.
    fn boundary(&mut self, side: usize, mut position: usize) -> Option<usize> {
        let mut at = 0;
        while position > 0 {
            let piece = *self.0.get(at)?;
            if piece.seen_by[side] && piece.len > position {
                let removed_at = piece.removed_at.map(|before| before + position as u64);
                let source = (piece.source.0, piece.source.1 + position);
                let rest = Piece { len: piece.len - position, removed_at, source, ..piece };
                self.0.splice(at..=at, [Piece { len: position, ..piece }, rest]);
            }
            position -= if piece.seen_by[side] { self.0[at].len } else { 0 };
            at += 1;
        }
        Some(at)
    }

    fn peer_position(&self, at: usize) -> usize {
        self.0[..at].iter().filter(|piece| piece.seen_by[PEER]).map(|piece| piece.len).sum()
    }
}

fn len_before(unseen: &[Shift], len: usize) -> usize {
    unseen.iter().rev().fold(len, |len, shift| len + shift.deleted as usize - shift.inserted as usize)
}

/// The patches as [`paste`] narrows them, still for the client's text. `now` is this peer's.
pub(super) fn without_the_unchanged(
    patches: Vec<Splice>,
    unseen: &[Shift],
    now: &Document,
) -> Result<Vec<Splice>, Rejection> {
    if !patches.iter().any(paste::is_a_replacement) || !fit(&patches, len_before(unseen, now.len())) {
        return Ok(patches);
    }
    let pieces = Pieces::of(unseen, len_before(unseen, now.len())).ok_or(Rejection::BaseTooOld)?;
    let place = |at: &mut usize, piece: Piece| Some((std::mem::replace(at, *at + piece.len), piece));
    let pieces = Vec::from_iter(pieces.0.into_iter().filter(|piece| piece.seen_by[CLIENT]).scan(0, place));
    paste::narrowed(patches, |range| {
        let mut seen = paste::Seen::default();
        let later = &pieces[pieces.partition_point(|(start, piece)| start + piece.len <= range.start)..];
        for (start, piece) in later.iter().take_while(|(start, _)| *start < range.end) {
            let (skipped, end) = (range.start.saturating_sub(*start), piece.len.min(range.end - start));
            match piece.source {
                (Source::Text, at) => seen.text += &now.slice(at + skipped..at + end).ok()?,
                _ => seen.push_gone(end - skipped),
            }
        }
        Some(seen)
    })
}

/// The patches as they apply to the current text of `len` code points.
pub(super) fn rebase(patches: Vec<Splice>, unseen: &[Shift], len: usize) -> Result<Rebased, Rejection> {
    let len_then = len_before(unseen, len);
    if !fit(&patches, len_then) {
        Err(Rejection::OutOfRange)
    } else if unseen.is_empty() {
        Ok(Rebased { splices: patches, ..Rebased::default() })
    } else {
        rebase_over(patches, unseen, len_then).ok_or(Rejection::BaseTooOld)
    }
}

fn rebase_over(patches: Vec<Splice>, unseen: &[Shift], len_then: usize) -> Option<Rebased> {
    let mut pieces = Pieces::of(unseen, len_then)?;
    let mut rebased = Rebased::default();
    for Splice { position, deleted, inserted } in patches {
        let (start, end) = (pieces.boundary(CLIENT, position)?, pieces.boundary(CLIENT, position + deleted)?);
        // An insert counts on the character to its left, and on the next that the client sees to its right.
        let right = pieces.0[end..].iter().find(|piece| piece.seen_by[CLIENT] && piece.len > 0);
        let neighbours = pieces.0[..start].last().into_iter().chain(right).filter(|_| !inserted.is_empty());
        if pieces.0[start..end].iter().chain(neighbours).any(|piece| piece.displaced && piece.seen_by[CLIENT]) {
            return None;
        }
        let place = pieces.peer_position(start);
        let mut position = place;
        for piece in &mut pieces.0[start..end] {
            match piece.seen_by {
                [true, true] => rebased.splices.push(Splice { position, deleted: piece.len, inserted: "".into() }),
                [false, true] => position += piece.len,
                [true, false] => rebased.gone.extend(piece.removed_at.map(|at| at..at + piece.len as u64)),
                [false, false] => {}
            }
            if piece.seen_by[CLIENT] {
                piece.seen_by = [false, false];
            }
        }
        let source = (Source::Splice(rebased.splices.len()), 0);
        pieces.0.insert(start, Piece { source, ..Piece::new(inserted.chars().count(), [true, true]) });
        rebased.splices.push(Splice { position: place, deleted: 0, inserted });
    }
    Some(Rebased { pieces: pieces.0, ..rebased })
}

/// The ids at these places among the characters of `spans`.
pub(super) fn ids_at(places: Vec<Range<u64>>, spans: impl Iterator<Item = Span>) -> Version {
    let (mut ids, mut start) = (Version::default(), 0);
    for span in spans.take_while(|_| !places.is_empty()) {
        let end = start + span.len;
        let parts = places.iter().map(|it| it.start.max(start)..it.end.min(end)).filter(|part| !part.is_empty());
        ids.extend(parts.map(|part| Span { start: span.start.plus(part.start - start), len: part.end - part.start }));
        start = end;
    }
    ids
}

fn fit(patches: &[Splice], len: usize) -> bool {
    let after = |len: usize, patch: &Splice| {
        (patch.position.checked_add(patch.deleted)? <= len)
            .then(|| len - patch.deleted + patch.inserted.chars().count())
    };
    patches.iter().try_fold(len, after).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    type Patch = (usize, usize, &'static str);

    /// `base` after the peer's unseen changes and then the client's patches.
    fn merged(base: &str, unseen: &[Patch], patches: &[Patch]) -> Option<String> {
        let mut text = base.to_string();
        let shift = |&(position, deleted, inserted): &Patch| {
            text.replace_range(position..position + deleted, inserted);
            Shift {
                position: position as u32,
                deleted: deleted as u32,
                inserted: inserted.len() as u32,
                displaces: false,
                is_named: false,
                is_quoted: false,
                key_lag: 0,
            }
        };
        let unseen: Vec<_> = unseen.iter().map(shift).collect();
        let splice = |&(position, deleted, inserted): &Patch| Splice { position, deleted, inserted: inserted.into() };
        for patch in rebase(patches.iter().map(splice).collect(), &unseen, text.len()).ok()?.splices {
            text.replace_range(patch.position..patch.position + patch.deleted, &patch.inserted);
        }
        Some(text)
    }

    #[test]
    fn an_insert_stays_by_its_left_neighbour() {
        assert_eq!(merged("ac", &[(0, 0, "__"), (3, 0, "X")], &[(1, 0, "b")]).unwrap(), "__abXc");
    }

    #[test]
    fn a_run_of_unseen_typing_may_be_corrected_and_typed_into() {
        let unseen = [(1, 0, "X"), (2, 0, "Y"), (3, 0, "Z"), (3, 1, ""), (3, 0, "W"), (2, 0, "-")];
        assert_eq!(merged("abc", &unseen, &[(1, 1, "_")]).unwrap(), "a_X-YWc");
    }

    #[test]
    fn a_delete_spares_what_the_client_never_saw() {
        assert_eq!(merged("abcde", &[(2, 1, "XY")], &[(1, 3, "_")]).unwrap(), "a_XYe");
    }

    #[test]
    fn later_patches_see_earlier_ones() {
        assert_eq!(merged("abc", &[(0, 2, "")], &[(2, 0, "123"), (3, 1, ""), (5, 0, "!")]).unwrap(), "13c!");
    }

    #[test]
    fn a_patch_at_a_character_that_was_re_anchored_is_refused_rather_than_lost() {
        let shift = |position, deleted, inserted| Shift {
            position,
            deleted,
            inserted,
            displaces: true,
            is_named: false,
            is_quoted: false,
            key_lag: 0,
        };
        let b_moves_to_the_end = [shift(1, 1, 0), shift(2, 0, 1)];
        let rebased = |position, deleted, inserted: &str| {
            rebase(vec![Splice { position, deleted, inserted: inserted.into() }], &b_moves_to_the_end, 3).map(drop)
        };
        assert_eq!(rebased(1, 1, ""), Err(Rejection::BaseTooOld));
        assert_eq!(rebased(2, 0, "x"), Err(Rejection::BaseTooOld));
        assert_eq!(rebased(1, 0, "x"), Err(Rejection::BaseTooOld));
        assert_eq!(rebased(2, 1, ""), Ok(()));
    }

    #[test]
    fn range_is_judged_by_the_text_that_the_client_saw() {
        assert_eq!(merged("ab", &[(0, 0, "long")], &[(3, 0, "x")]), None);
        assert_eq!(merged("ab", &[], &[(1, usize::MAX, "")]), None);
    }
}
