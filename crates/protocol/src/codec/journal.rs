//! Changes as a journal keeps them. Most go on from an earlier change in the same journal, and say only which.
//!
//! ```text
//! entry = 0 record               it stands alone
//!       | 1 record               it takes its stream's seat
//!       | 0x80+seat low edit+    the seat's stream and basis, and the next counter with that low byte
//! ```
//!
//! A keystroke takes about 7 bytes, where a record takes 17. A writer may forget its seats at any time, and what it writes
//! from then on leans on nothing before. It does so every few kilobytes, so that a hole in a journal spoils little after it.

use super::Malformed;
use super::bytes::take_byte;
use super::record::Record;
use crate::change::Index;
use driftline_text::{Id, StreamId};

const ALONE: u8 = 0;
const SEATED: u8 = 1;
const SEATS: u8 = 0x80;
const FORGET_AFTER_BYTES: usize = 4 << 10;

/// Where a stream's last change ended.
#[derive(Clone, Copy)]
struct Seat {
    next: Id,
    basis: Index,
}

impl Seat {
    fn after(record: &Record) -> Seat {
        Seat { next: record.span.end(), basis: record.basis }
    }

    /// Its author may have typed in other documents meanwhile.
    fn next_with(&self, low: u8) -> Option<Id> {
        let counter = self.next.counter.checked_add(low.wrapping_sub(self.next.counter as u8).into())?;
        Some(Id { counter, ..self.next })
    }
}

/// Streams are random, and two that share a seat only cost each other a few bytes.
fn seat_of(stream: StreamId) -> u8 {
    stream.0 as u8 % SEATS
}

#[derive(Default)]
pub struct JournalWriter {
    seats: Vec<Seat>,
    written_bytes: usize,
}

impl JournalWriter {
    pub fn write(&mut self, out: &mut Vec<u8>, record: &Record) {
        if self.written_bytes >= FORGET_AFTER_BYTES {
            *self = JournalWriter::default();
        }
        let before = out.len();
        let (start, number) = (record.span.start, seat_of(record.span.start.stream));
        let at = self.seats.iter().position(|seat| seat_of(seat.next.stream) == number);
        let earlier = at.map(|at| self.seats.swap_remove(at));
        if earlier.is_some_and(|seat| seat.basis == record.basis && seat.next_with(start.counter as u8) == Some(start))
        {
            out.extend([SEATS + number, start.counter as u8]);
            out.extend_from_slice(record.edits);
        } else {
            out.push(SEATED);
            record.write(out);
        }
        self.seats.push(Seat::after(record));
        self.written_bytes += out.len() - before;
    }

    /// It can be read whatever is lost before it, and nothing after it can be mistaken for its stream's.
    pub fn write_alone(out: &mut Vec<u8>, record: &Record) {
        out.push(ALONE);
        record.write(out);
    }
}

pub struct JournalReader([Option<Seat>; SEATS as usize]);

impl Default for JournalReader {
    fn default() -> JournalReader {
        JournalReader([None; SEATS as usize])
    }
}

impl JournalReader {
    /// Takes one entry off the front. None if it leans on one that was lost. After an error it can be given more bytes.
    #[inline]
    pub fn take<'a>(&mut self, bytes: &mut &'a [u8]) -> Result<Option<Record<'a>>, Malformed> {
        let record = match take_byte(bytes)? {
            ALONE => return Record::skim(bytes).map(Some),
            SEATED => Record::skim(bytes)?,
            number @ SEATS.. => {
                let low = take_byte(bytes)?;
                let Some(seat) = self.0[usize::from(number - SEATS)] else {
                    return Record::skim_edits(bytes, Id { stream: StreamId(0), counter: 0 }, Index(0)).map(|_| None);
                };
                Record::skim_edits(bytes, seat.next_with(low).ok_or(Malformed)?, seat.basis)?
            }
            _ => return Err(Malformed),
        };
        self.0[usize::from(seat_of(record.span.start.stream))] = Some(Seat::after(&record));
        Ok(Some(record))
    }
}
