//! Changes for a thin link. Both ends keep the same picture of what each author is doing, and only surprises cost bits.
//!
//! Every function here serves both ends. The writer passes what is `known`; the reader passes nothing, and gets it
//! back. Guesses affect only the cost, so whatever is written is read back exactly.

mod edits;
mod letters;
mod places;
mod range;
mod seats;
mod streams;

pub use range::{Coder, Reader, Writer};

use super::{Allowance, Malformed, require};
use crate::change::{Change, EDIT_BYTES, Index, MAX_NAME_BYTES};
use compact_str::CompactString;
use driftline_text::Id;
use edits::{ARRIVED, EditOdds, TYPE_ELSEWHERE};
use letters::{Letters, Typed};
use places::{Cursor, Landmarks, Places};
use range::{Magnitudes, Odds, Offsets, Table};
use seats::{Seat, Seats, Turn};
use smallvec::SmallVec;
use streams::Streams;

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
    pub allowance: Allowance,
    streams: Streams,
    seats: Seats,
    docs: Vec<Doc>,
    last_doc: u32,
    last_basis: u64,
    places: Places,
    letters: Letters,
    odds: ChangeOdds,
    edit_odds: EditOdds,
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
    doc: Table<3>,
    doc_number: Magnitudes,
    name_len: Magnitudes,
    skips: [Odds; 3],
    counter: [Offsets; 3],
    is_usual: [Odds; 2],
    basis_is_last: [Odds; 2],
    basis: Offsets,
    more_edits: Magnitudes,
}

impl Context {
    /// One change, or `None` for the end of the batch.
    pub fn code(&mut self, coder: &mut impl Coder, known: Option<Known>) -> Result<Option<Coded>, Malformed> {
        let (first, change) = (known.map(|known| known.change.edits[0].id()), known.map(|known| known.change));
        let (depth, (mut seat, name)) =
            match self.seats.turn(coder, first.zip(known).map(|(id, known)| (id.stream, known.doc)))? {
                Turn::Seated { depth, seat } => (Some(depth), (seat, None)),
                Turn::Newcomer => (None, self.newcomer(coder, known)?),
                Turn::EndOfBatch => return Ok(None),
            };
        let count = self.heading(coder, &mut seat, change);
        self.allowance.spend(count, EDIT_BYTES)?;
        let mut edits = SmallVec::with_capacity(count as usize);
        for at in 0..count as usize {
            edits.push(self.edit(coder, &mut seat, change.map(|change| &change.edits[at]))?);
        }

        self.last_doc = seat.doc;
        if let Some(stream) = self.streams.at(seat.stream_slot.into(), seat.next.stream) {
            (stream.next, stream.doc) = (seat.next.counter, seat.doc);
        }
        match depth {
            Some(depth) => self.seats.put_back(depth, seat, seat.moves[0] != TYPE_ELSEWHERE),
            None => self.seats.add(seat, known.is_some()),
        }
        Ok(Some(Coded { doc: seat.doc, name, change: Change { basis: Index(seat.basis), edits } }))
    }

    /// A new seat, and its document's name if that is new too.
    fn newcomer(
        &mut self,
        coder: &mut impl Coder,
        known: Option<Known>,
    ) -> Result<(Seat, Option<CompactString>), Malformed> {
        let slot = self.streams.code(coder, known.map(|known| known.change.edits[0].id().stream))?;
        let (stream, wanted, mut name) = (self.streams.slots[slot], known.map_or(0, |known| known.doc), None);
        let how = [0, self.last_doc, stream.doc].iter().position(|&doc| doc == wanted).unwrap_or(3);
        let doc = match coder.choice(&mut self.odds.doc, how) {
            0 => {
                let known = known.map_or("", |known| known.name);
                let count = coder.number(&mut self.odds.name_len, known.chars().count() as u64);
                let text = self.text(coder, &mut Typed::default(), known, count)?;
                require(name.insert(text).len() <= MAX_NAME_BYTES)?;
                push_sparingly(&mut self.docs, Doc::default());
                self.docs.len() as u32
            }
            1 => self.last_doc,
            2 => stream.doc,
            _ => coder.number(&mut self.odds.doc_number, wanted.into()) as u32,
        };
        let seat = Seat {
            next: Id { stream: stream.id, counter: stream.next },
            doc,
            stream_slot: slot as u16,
            basis: self.last_basis,
            clock: self.docs.get((doc as usize).wrapping_sub(1)).ok_or(Malformed)?.clock,
            cursor: Cursor::default(),
            typed: Typed::default(),
            moves: [ARRIVED; 2],
            skipped: false,
        };
        Ok((seat, name))
    }

    /// The change's first counter and its basis go into `seat`. Gives the number of its edits.
    #[inline]
    fn heading(&mut self, coder: &mut impl Coder, seat: &mut Seat, known: Option<&Change>) -> u64 {
        let stream = self.streams.at(seat.stream_slot.into(), seat.next.stream);
        let (expected, odds) = (stream.map_or(seat.next.counter, |stream| stream.next), &mut self.odds);
        let (counter, basis, count) =
            known.map_or((0, 0, 0), |change| (change.edits[0].id().counter, change.basis.0, change.edits.len() as u64));
        let mood = if seat.moves[0] == ARRIVED { 2 } else { usize::from(seat.skipped) };
        seat.skipped = coder.flag(&mut odds.skips[mood], counter != expected);
        seat.next.counter =
            if seat.skipped { coder.offset(&mut odds.counter[mood], seat.next.counter, counter) } else { expected };
        let is_behind = usize::from(seat.basis != self.last_basis);
        if coder.flag(&mut odds.is_usual[is_behind], (basis, count) == (seat.basis, 1)) {
            return 1;
        }
        if !coder.flag(&mut odds.basis_is_last[is_behind], basis == self.last_basis) {
            self.last_basis = coder.offset(&mut odds.basis, self.last_basis, basis);
        }
        seat.basis = self.last_basis;
        coder.number(&mut odds.more_edits, count.wrapping_sub(1)).saturating_add(1)
    }
}

/// A hub keeps dozens of contexts, and doubling would waste a quarter of each.
fn push_sparingly<T>(items: &mut Vec<T>, item: T) {
    if items.len() == items.capacity() {
        items.reserve_exact(items.len() / 8 + 4);
    }
    items.push(item);
}
