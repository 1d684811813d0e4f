//! One edit: what kind of move it is, and then whatever that leaves open. A backspace leaves nothing.

use super::authors::Author;
use super::caret::NOWHERE;
use super::context::CodingContext;
use super::letters::{self, LONG_TEXT_BYTES, Typed};
use super::places::{Landmark, Origins, PlaceKind};
use super::seal_lines;
use crate::change::TARGET_BYTES;
use crate::codec::bytes::text_of;
use crate::codec::{Malformed, require};
use compact_str::CompactString;
use driftline_text::coding::Coder;
use driftline_text::{Edit, Id, Span};
use smallvec::{SmallVec, smallvec};

/// The moves, the commonest first.
const TYPE: u8 = 0;
const BACKSPACE: u8 = 1;
pub const TYPE_ELSEWHERE: u8 = 2;
const RANGE: u8 = 3;
const PASSAGE: u8 = 4;
const ERASE_ELSEWHERE: u8 = 5;
const LONG_TEXT: u8 = 6;
/// Not an edit: the author is new in this document.
pub const ARRIVED: u8 = 7;

impl CodingContext {
    #[inline]
    pub(super) fn edit(
        &mut self,
        coder: &mut impl Coder,
        author: &mut Author,
        known: Option<&Edit>,
    ) -> Result<Edit, Malformed> {
        let id = author.next;
        let caret = author.caret.at(id.stream);
        let [last, before_last] = author.moves;
        let odds = &mut self.edit_odds.moves[usize::from(last)][usize::from(before_last)];
        let kind = odds.choice(coder, known.map_or(0, |edit| kind_of(edit, caret)).into()) as u8;
        let (edit, ids) = if matches!(kind, BACKSPACE | ERASE_ELSEWHERE | RANGE) {
            let known = if let Some(Edit::Delete { targets, .. }) = known { &targets[..] } else { &[] };
            (Edit::Delete { id, targets: self.delete(coder, author, kind, known)? }, 1)
        } else {
            self.insert(coder, author, kind, known)?
        };
        author.next.counter = id.counter.checked_add(ids).ok_or(Malformed)?;
        author.moves = [kind, last];
        Ok(edit)
    }

    #[inline]
    fn delete(
        &mut self,
        coder: &mut impl Coder,
        author: &mut Author,
        kind: u8,
        known: &[Span],
    ) -> Result<SmallVec<[Span; 1]>, Malformed> {
        let id = author.next;
        let count = if kind == RANGE { coder.number(&mut self.edit_odds.targets, known.len() as u64) } else { 1 };
        self.allowance.spend(count, TARGET_BYTES)?;
        let landmarks = &mut self.docs[author.doc as usize - 1].landmarks;
        let (situation, origins) =
            (situation(author), &mut Origins { author, landmarks, streams: &mut self.streams, order: &mut self.order });
        let targets: SmallVec<_> = match kind {
            BACKSPACE => SmallVec::from_buf([author.caret.at(id.stream).into()]),
            RANGE => self.places.targets(coder, origins, situation, count, known)?,
            _ => smallvec![
                self.places
                    .place(coder, origins, (PlaceKind::Erase, situation), known.first().map(|t| t.start))?
                    .into()
            ],
        };
        if let Some(first) = targets.first() {
            require(first.start.counter < u64::MAX || first.len == 0)?;
            if kind == BACKSPACE {
                author.typed.backspace();
            } else {
                author.caret.jump(id.stream, first.start);
            }
            author.caret.backspace();
            match kind {
                RANGE => self.order.cut(*first, targets[targets.len() - 1], &self.streams),
                _ => self.order.erase(author.caret.at(id.stream), first.start, &self.streams),
            }
        }
        Ok(targets)
    }

    /// Also gives the number of ids that it takes.
    #[inline]
    fn insert(
        &mut self,
        coder: &mut impl Coder,
        author: &mut Author,
        kind: u8,
        known: Option<&Edit>,
    ) -> Result<(Edit, u64), Malformed> {
        let id = author.next;
        let (anchor, clock, text) = match known {
            Some(Edit::Insert { anchor, clock, text, .. }) => (*anchor, *clock, text.as_str()),
            _ => (None, 0, ""),
        };
        let (doc, caret) = (author.doc as usize - 1, author.caret.at(id.stream));
        let anchor = if kind == TYPE {
            Some(caret)
        } else if coder.flag(&mut self.edit_odds.anchored, anchor.is_some()) {
            let purpose =
                (if kind == TYPE_ELSEWHERE { PlaceKind::Keystroke } else { PlaceKind::Passage }, situation(author));
            let origins = &mut Origins {
                author,
                landmarks: &mut self.docs[doc].landmarks,
                streams: &mut self.streams,
                order: &mut self.order,
            };
            Some(self.places.place(coder, origins, purpose, anchor)?)
        } else {
            None
        };
        let clock = self.clock(coder, author, clock);
        let (text, count) = match kind {
            LONG_TEXT => self.long_text(coder, text)?,
            PASSAGE => self.passage(coder, author, text)?,
            _ => (self.text(coder, &mut author.typed, text, 1)?, 1),
        };
        author.clock = clock.checked_add(count).filter(|_| count > 0).ok_or(Malformed)?;
        let doc = &mut self.docs[doc];
        doc.clock = doc.clock.max(author.clock);
        if anchor != Some(caret) {
            author.caret.jump(id.stream, anchor.unwrap_or(NOWHERE));
            if count > 1 {
                doc.landmarks.passage = Landmark::new(author.stream_slot, id.plus(count - 1).counter);
            }
        }
        self.order.insert(anchor.unwrap_or(NOWHERE), Span { start: id, len: count }, &self.streams);
        author.caret.type_on(Span { start: id, len: count });
        Ok((Edit::Insert { id, anchor, clock, text }, count))
    }

    /// An author's clock goes on from their last insert, unless they have since seen a later one of someone else's.
    #[inline]
    fn clock(&mut self, coder: &mut impl Coder, author: &Author, known: u64) -> u64 {
        let (own, doc) = (author.clock, self.docs[author.doc as usize - 1].clock);
        let lag = doc.checked_sub(own).map_or(7, |lag| (u64::BITS - lag.leading_zeros()).min(6) as usize);
        let how = match known {
            _ if known == own => 0,
            _ if known == doc => 1,
            _ if known > own && known - own < known.abs_diff(doc) => 2,
            _ => 3,
        };
        let arrived = author.moves.iter().filter(|&&kind| kind == ARRIVED).count();
        match self.edit_odds.clock[arrived][lag].choice(coder, how) {
            0 => own,
            1 => doc,
            2 => own.wrapping_add(coder.number(&mut self.edit_odds.clock_from_own, known.wrapping_sub(own))),
            _ => self.edit_odds.clock_from_doc[arrived.min(1)].offset(coder, doc, known),
        }
    }

    /// Also gives the number of its characters.
    fn passage(
        &mut self,
        coder: &mut impl Coder,
        author: &mut Author,
        known: &str,
    ) -> Result<(CompactString, u64), Malformed> {
        let doc = &mut self.docs[author.doc as usize - 1];
        let odds = &mut self.edit_odds.are_seals[doc.had_seals.map_or(2, usize::from)];
        if !*doc.had_seals.insert(coder.flag(odds, seal_lines::are_seals(known))) {
            let count = coder.number(&mut self.edit_odds.text_len, known.chars().count() as u64);
            return Ok((self.text(coder, &mut author.typed, known, count)?, count));
        }
        self.scratch.clear();
        let origins =
            &mut Origins { author, landmarks: &mut doc.landmarks, streams: &mut self.streams, order: &mut self.order };
        self.seals.get_or_insert_default().code(coder, origins, &mut self.letters, known, &mut self.scratch)?;
        self.allowance.spend(self.scratch.len() as u64, 1)?;
        text_of(&self.scratch).map(|text| (text.into(), text.chars().count() as u64))
    }

    #[inline]
    pub(super) fn text(
        &mut self,
        coder: &mut impl Coder,
        typed: &mut Typed,
        known: &str,
        count: u64,
    ) -> Result<CompactString, Malformed> {
        require(count <= LONG_TEXT_BYTES as u64)?;
        self.scratch.clear();
        self.letters.code(coder, typed, known.as_bytes(), count, &mut self.scratch);
        self.allowance.spend(self.scratch.len() as u64, 1)?;
        text_of(&self.scratch).map(CompactString::from)
    }

    fn long_text(&mut self, coder: &mut impl Coder, known: &str) -> Result<(CompactString, u64), Malformed> {
        let packed = if known.is_empty() { Vec::new() } else { letters::compress(known) };
        let [len, packed_len] =
            [known.len(), packed.len()].map(|len| coder.number(&mut self.edit_odds.sizes, len as u64));
        self.allowance.spend(len, 1)?;
        require(packed_len <= zstd::zstd_safe::compress_bound(len as usize) as u64)?;
        let byte = |at| coder.bits(packed.get(at).copied().unwrap_or(0).into(), 8) as u8;
        let text = letters::decompress(&(0..packed_len as usize).map(byte).collect::<Vec<u8>>(), len as usize)?;
        let text = text_of(&text)?;
        Ok((text.into(), text.chars().count() as u64))
    }
}

/// Text counts by its code points, since zstd makes two fifths more of a script that has several bytes to each. The coder of seals
/// has a limit in bytes.
fn is_long(text: &str) -> bool {
    text.chars().nth(LONG_TEXT_BYTES).is_some() || seal_lines::are_seals(text)
}

fn kind_of(edit: &Edit, caret: Id) -> u8 {
    match edit {
        Edit::Insert { text, .. } if text.len() > LONG_TEXT_BYTES && is_long(text) => LONG_TEXT,
        Edit::Insert { text, .. } if text.len() > 1 && text.chars().nth(1).is_some() => PASSAGE,
        Edit::Insert { anchor, .. } if *anchor == Some(caret) => TYPE,
        Edit::Insert { .. } => TYPE_ELSEWHERE,
        Edit::Delete { targets, .. } => match targets[..] {
            [Span { start, len: 1 }] if start == caret => BACKSPACE,
            [Span { len: 1, .. }] => ERASE_ELSEWHERE,
            _ => RANGE,
        },
    }
}

/// What the author's last edit says about where the next one will be.
fn situation(author: &Author) -> usize {
    match author.moves[0] {
        ARRIVED => 0,
        PASSAGE => 1,
        RANGE | ERASE_ELSEWHERE => 2,
        _ => 3,
    }
}
