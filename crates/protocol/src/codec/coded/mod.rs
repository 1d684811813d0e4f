//! Changes for a thin link. Both ends keep the same picture of what each author is doing, and only surprises cost bits.
//!
//! Every function here serves both ends. The writer passes what is `known`; the reader passes nothing, and gets it
//! back. Guesses affect only the cost, so whatever is written is read back exactly.

mod letters;
mod places;
mod range;
mod streams;

pub use range::{Coder, Reader, Writer};

use super::bytes::text_of;
use super::{Malformed, require};
use crate::change::{Change, Index, MAX_CHANGE_BYTES};
use compact_str::CompactString;
use driftline_text::{Edit, Id, Span};
use letters::{LONG_TEXT_BYTES, Letters, Typed};
use places::{Bearings, Landmarks, NOWHERE, Places, Purpose};
use range::{Magnitudes, Odds, Offsets, Table};
use smallvec::{SmallVec, smallvec};
use streams::{Stream, Streams};

/// A change with its document, which a link numbers from 1 in the order of first mention.
#[derive(Clone, Copy)]
pub struct Known<'a> {
    /// 0 at the first mention.
    pub doc: u32,
    pub name: &'a str,
    pub change: &'a Change,
}

pub struct Coded {
    pub doc: u32,
    /// At the first mention.
    pub name: Option<CompactString>,
    pub change: Change,
}

#[derive(Default)]
pub struct Context {
    /// The memory that a reader may still fill from this batch. A change can cost less than a bit, so the bytes alone
    /// are no bound.
    pub allowance: u64,
    streams: Streams,
    docs: Vec<Doc>,
    last_doc: u32,
    last_basis: u64,
    places: Places,
    letters: Letters,
    odds: ChangeOdds,
    scratch: Vec<u8>,
}

#[derive(Clone, Copy, Default)]
struct Doc {
    /// The clock after its latest insert.
    clock: u64,
    landmarks: Landmarks,
}

#[derive(Default)]
struct ChangeOdds {
    goes_on: [Odds; 5],
    doc: [Table<3>; 2],
    doc_number: Magnitudes,
    counter_goes_on: [Odds; 3],
    counter: [Offsets; 2],
    basis_is_last: Odds,
    basis: Offsets,
    more_edits: Magnitudes,
    moves: [[Table<6>; 8]; 8],
    anchored: Odds,
    targets: Magnitudes,
    clock: [[Table<3>; 8]; 3],
    clock_from_own: Magnitudes,
    clock_from_doc: [Offsets; 2],
    text_len: Magnitudes,
    sizes: Magnitudes,
}

/// The kinds of edit, the commonest first.
const TYPE: u8 = 0;
const BACKSPACE: u8 = 1;
const TYPE_ELSEWHERE: u8 = 2;
const RANGE: u8 = 3;
const PASSAGE: u8 = 4;
const ERASE_ELSEWHERE: u8 = 5;
const LONG_TEXT: u8 = 6;
/// Not an edit: the author has come to another document.
const ARRIVED: u8 = 7;

impl Context {
    /// One change, or `None` for the end of the batch.
    pub fn code(&mut self, coder: &mut impl Coder, known: Option<Known>) -> Result<Option<Coded>, Malformed> {
        let first = known.map(|known| known.change.edits[0].id());
        let Some(turn) = self.streams.turn(coder, first.map(|id| id.stream))? else { return Ok(None) };
        let mut author = self.streams.slots[turn.slot];
        let goes_on = known.zip(first).is_some_and(|(Known { doc, change, .. }, id)| {
            (doc, id.counter, change.basis.0, change.edits.len()) == (author.doc, author.next, author.basis, 1)
                && doc > 0
        });
        let (mut name, mut more_edits) = (None, 0);
        let before = (author.doc, author.next);
        if !coder.flag(&mut self.odds.goes_on[turn.how], goes_on) {
            name = self.document(coder, &mut author, known)?;
            self.counter(coder, &mut author, before.0, first);
            self.basis(coder, &mut author, known.map_or(0, |known| known.change.basis.0));
            more_edits = known.map_or(0, |known| known.change.edits.len() as u64 - 1);
            more_edits = coder.number(&mut self.odds.more_edits, more_edits);
        }
        require(author.doc > 0)?;
        let went_on = before == (author.doc, author.next);
        self.last_doc = author.doc;

        self.spend(more_edits.saturating_add(1), size_of::<Change>())?;
        let mut edits = SmallVec::with_capacity(more_edits as usize + 1);
        for at in 0..=more_edits as usize {
            edits.push(self.edit(coder, &mut author, known.map(|known| &known.change.edits[at]))?);
        }
        self.streams.end_turn(turn, author, went_on);
        Ok(Some(Coded { doc: author.doc, name, change: Change { basis: Index(author.basis), edits } }))
    }

    fn spend(&mut self, count: u64, size: usize) -> Result<(), Malformed> {
        self.allowance = self.allowance.checked_sub(count.saturating_mul(size as u64)).ok_or(Malformed)?;
        Ok(())
    }

    fn document(
        &mut self,
        coder: &mut impl Coder,
        author: &mut Stream,
        known: Option<Known>,
    ) -> Result<Option<CompactString>, Malformed> {
        let (wanted, mut name) = (known.map_or(0, |known| known.doc), None);
        let how = [0, author.doc, self.last_doc].iter().position(|&doc| doc == wanted).unwrap_or(3);
        author.doc = match coder.choice(&mut self.odds.doc[usize::from(author.doc == self.last_doc)], how) {
            0 => {
                let known = known.map_or("", |known| known.name);
                let count = coder.bits(known.chars().count() as u64, 8);
                name = Some(self.text(coder, &mut Typed::default(), known, count)?);
                require(name.as_ref().is_some_and(|name| name.len() <= crate::change::MAX_NAME_BYTES))?;
                self.docs.push(Doc::default());
                self.docs.len() as u32
            }
            1 => author.doc,
            2 => self.last_doc,
            _ => coder.number(&mut self.odds.doc_number, wanted.into()) as u32,
        };
        require(author.doc as usize <= self.docs.len()).map(|()| name)
    }

    fn counter(&mut self, coder: &mut impl Coder, author: &mut Stream, old_doc: u32, known: Option<Id>) {
        let (old, wanted) = (author.next, known.map_or(0, |id| id.counter));
        let moved = author.doc != old_doc;
        let odds = &mut self.odds.counter_goes_on[usize::from(moved) + usize::from(old_doc == 0)];
        if !coder.flag(odds, wanted == old) {
            author.next = coder.offset(&mut self.odds.counter[usize::from(moved)], old, wanted);
        }
        if moved || author.next != old {
            let next = Id { stream: author.id, counter: old };
            author.cursor.jump(next, NOWHERE);
            author.moves = [ARRIVED; 2];
        }
    }

    fn basis(&mut self, coder: &mut impl Coder, author: &mut Stream, known: u64) {
        if !coder.flag(&mut self.odds.basis_is_last, known == self.last_basis) {
            self.last_basis = coder.offset(&mut self.odds.basis, self.last_basis, known);
        }
        author.basis = self.last_basis;
    }

    #[inline]
    fn edit(&mut self, coder: &mut impl Coder, author: &mut Stream, known: Option<&Edit>) -> Result<Edit, Malformed> {
        let id = Id { stream: author.id, counter: author.next };
        let cursor = author.cursor.at(id);
        let [last, before_last] = author.moves;
        let odds = &mut self.odds.moves[usize::from(last)][usize::from(before_last)];
        let kind = coder.choice(odds, known.map_or(0, |edit| kind_of(edit, cursor)).into()) as u8;
        let (edit, ids) = if matches!(kind, BACKSPACE | ERASE_ELSEWHERE | RANGE) {
            let known = if let Some(Edit::Delete { targets, .. }) = known { &targets[..] } else { &[] };
            (Edit::Delete { id, targets: self.delete(coder, author, kind, known)? }, 1)
        } else {
            self.insert(coder, author, kind, known)?
        };
        author.cursor.advance(id, ids, matches!(edit, Edit::Insert { .. }));
        author.next = id.counter.checked_add(ids).ok_or(Malformed)?;
        author.moves = [kind, last];
        Ok(edit)
    }

    #[inline]
    fn delete(
        &mut self,
        coder: &mut impl Coder,
        author: &mut Stream,
        kind: u8,
        known: &[Span],
    ) -> Result<SmallVec<[Span; 1]>, Malformed> {
        let id = Id { stream: author.id, counter: author.next };
        let count = if kind == RANGE { coder.number(&mut self.odds.targets, known.len() as u64) } else { 1 };
        self.spend(count, size_of::<Span>())?;
        let landmarks = &mut self.docs[author.doc as usize - 1].landmarks;
        let (mood, bearings) = (mood(author), &mut Bearings { author, landmarks, streams: &mut self.streams });
        let targets: SmallVec<_> = match kind {
            BACKSPACE => SmallVec::from_buf([author.cursor.at(id).into()]),
            RANGE => self.places.targets(coder, bearings, mood, count, known)?,
            _ => smallvec![
                self.places.place(coder, bearings, (Purpose::Erase, mood), known.first().map(|t| t.start))?.into()
            ],
        };
        if let Some(first) = targets.first() {
            require(first.start.counter < u64::MAX || first.len == 0)?;
            if kind == BACKSPACE {
                author.typed.backspace();
            } else {
                author.cursor.jump(id, first.start);
            }
            author.cursor.backspace();
        }
        Ok(targets)
    }

    /// Also gives the number of ids that it takes.
    #[inline]
    fn insert(
        &mut self,
        coder: &mut impl Coder,
        author: &mut Stream,
        kind: u8,
        known: Option<&Edit>,
    ) -> Result<(Edit, u64), Malformed> {
        let id = Id { stream: author.id, counter: author.next };
        let (anchor, clock, text) = match known {
            Some(Edit::Insert { anchor, clock, text, .. }) => (*anchor, *clock, text.as_str()),
            _ => (None, 0, ""),
        };
        let (doc, cursor) = (author.doc as usize - 1, author.cursor.at(id));
        let anchor = if kind == TYPE {
            Some(cursor)
        } else if coder.flag(&mut self.odds.anchored, anchor.is_some()) {
            let purpose = (if kind == TYPE_ELSEWHERE { Purpose::Keystroke } else { Purpose::Passage }, mood(author));
            let bearings =
                &mut Bearings { author, landmarks: &mut self.docs[doc].landmarks, streams: &mut self.streams };
            Some(self.places.place(coder, bearings, purpose, anchor)?)
        } else {
            None
        };
        let clock = self.clock(coder, author, clock);
        let (text, count) = match kind {
            LONG_TEXT => self.long_text(coder, text)?,
            PASSAGE => {
                let count = coder.number(&mut self.odds.text_len, text.chars().count() as u64);
                (self.text(coder, &mut author.typed, text, count)?, count)
            }
            _ => (self.text(coder, &mut author.typed, text, 1)?, 1),
        };
        author.clock = clock.checked_add(count).filter(|_| count > 0).ok_or(Malformed)?;
        let doc = &mut self.docs[doc];
        doc.clock = doc.clock.max(author.clock);
        if anchor != Some(cursor) {
            author.cursor.jump(id, anchor.unwrap_or(NOWHERE));
            if count > 1 {
                doc.landmarks.passage = id.plus(count - 1);
            }
        }
        Ok((Edit::Insert { id, anchor, clock, text }, count))
    }

    /// An author's clock goes on from their last insert, unless they have since seen a later one of someone else's.
    #[inline]
    fn clock(&mut self, coder: &mut impl Coder, author: &Stream, known: u64) -> u64 {
        let (own, doc) = (author.clock, self.docs[author.doc as usize - 1].clock);
        let lag = doc.checked_sub(own).map_or(7, |lag| (u64::BITS - lag.leading_zeros()).min(6) as usize);
        let how = match known {
            _ if known == own => 0,
            _ if known == doc => 1,
            _ if known > own && known - own < known.abs_diff(doc) => 2,
            _ => 3,
        };
        let arrived = author.moves.iter().filter(|&&kind| kind == ARRIVED).count();
        match coder.choice(&mut self.odds.clock[arrived][lag], how) {
            0 => own,
            1 => doc,
            2 => own.wrapping_add(coder.number(&mut self.odds.clock_from_own, known.wrapping_sub(own))),
            _ => coder.offset(&mut self.odds.clock_from_doc[arrived.min(1)], doc, known),
        }
    }

    #[inline]
    fn text(
        &mut self,
        coder: &mut impl Coder,
        typed: &mut Typed,
        known: &str,
        count: u64,
    ) -> Result<CompactString, Malformed> {
        require(count <= LONG_TEXT_BYTES as u64)?;
        self.scratch.clear();
        self.letters.code(coder, typed, known.as_bytes(), count, &mut self.scratch);
        self.spend(self.scratch.len() as u64, 1)?;
        text_of(&self.scratch).map(CompactString::from)
    }

    fn long_text(&mut self, coder: &mut impl Coder, known: &str) -> Result<(CompactString, u64), Malformed> {
        let packed = if known.is_empty() { Vec::new() } else { letters::compress(known) };
        let [len, packed_len] = [known.len(), packed.len()].map(|len| coder.number(&mut self.odds.sizes, len as u64));
        require(len <= MAX_CHANGE_BYTES as u64)?;
        self.spend(len.saturating_add(packed_len), 1)?;
        let byte = |at| coder.few_bits(packed.get(at).copied().unwrap_or(0).into(), 8) as u8;
        let text = letters::decompress(&(0..packed_len as usize).map(byte).collect::<Vec<u8>>(), len as usize)?;
        let text = text_of(&text)?;
        Ok((text.into(), text.chars().count() as u64))
    }
}

fn kind_of(edit: &Edit, cursor: Id) -> u8 {
    match edit {
        Edit::Insert { text, .. } if text.len() > LONG_TEXT_BYTES => LONG_TEXT,
        Edit::Insert { text, .. } if text.len() > 1 && text.chars().nth(1).is_some() => PASSAGE,
        Edit::Insert { anchor, .. } if *anchor == Some(cursor) => TYPE,
        Edit::Insert { .. } => TYPE_ELSEWHERE,
        Edit::Delete { targets, .. } => match targets[..] {
            [Span { start, len: 1 }] if start == cursor => BACKSPACE,
            [Span { len: 1, .. }] => ERASE_ELSEWHERE,
            _ => RANGE,
        },
    }
}

/// What the author's last edit says about where the next one will be.
fn mood(author: &Stream) -> usize {
    match author.moves[0] {
        ARRIVED => 0,
        PASSAGE => 1,
        RANGE | ERASE_ELSEWHERE => 2,
        _ => 3,
    }
}
