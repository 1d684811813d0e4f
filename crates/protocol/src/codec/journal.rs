//! Changes as a journal keeps them. Most go on from an earlier change in the same journal, and say only which.
//!
//! ```text
//! entry = 0 record               it stands alone
//!       | 1 record               it becomes its stream's tip
//!       | 0x80+slot low edit+    the stream and basis of that slot's tip, and the next counter with that low byte
//! ```
//!
//! A keystroke takes about 7 bytes, where a record takes 17. A writer may forget its tips at any time, and what it
//! writes from then on refers to nothing before. It does so every few kilobytes, so that damage to a journal spoils
//! little after it.

use super::Malformed;
use super::bytes::take_byte;
use super::record::EncodedChange;
use crate::change::Index;
use driftline_text::{Id, StreamId};

const ALONE: u8 = 0;
const NEW_TIP: u8 = 1;
const SLOTS: u8 = 0x80;
const FORGET_AFTER_BYTES: usize = 4 << 10;

/// Where a stream's last change ended.
#[derive(Clone, Copy)]
struct Tip {
    next: Id,
    basis: Index,
}

impl Tip {
    fn after(record: &EncodedChange) -> Tip {
        Tip { next: record.span.end(), basis: record.basis }
    }

    /// Its author may have typed in other documents meanwhile.
    fn next_with(&self, low: u8) -> Option<Id> {
        let counter = self.next.counter.checked_add(low.wrapping_sub(self.next.counter as u8).into())?;
        Some(Id { counter, ..self.next })
    }
}

/// Streams are random, and two that share a slot only cost each other a few bytes.
fn slot_of(stream: StreamId) -> u8 {
    stream.0 as u8 % SLOTS
}

/// Appends to one journal.
#[derive(Default)]
pub struct JournalWriter {
    tips: Vec<Tip>,
    written_bytes: usize,
}

impl JournalWriter {
    /// Adds an entry, in its short form if it goes on from its stream's last.
    pub fn write(&mut self, out: &mut Vec<u8>, record: &EncodedChange) {
        if self.written_bytes >= FORGET_AFTER_BYTES {
            *self = JournalWriter::default();
        }
        let before = out.len();
        let (start, number) = (record.span.start, slot_of(record.span.start.stream));
        let at = self.tips.iter().rposition(|tip| slot_of(tip.next.stream) == number);
        let earlier = at.map(|at| self.tips.swap_remove(at));
        if earlier.is_some_and(|tip| tip.basis == record.basis && tip.next_with(start.counter as u8) == Some(start)) {
            out.extend([SLOTS + number, start.counter as u8]);
            out.extend_from_slice(record.edits);
        } else {
            out.push(NEW_TIP);
            record.write(out);
        }
        self.tips.push(Tip::after(record));
        self.written_bytes += out.len() - before;
    }

    /// Reads the memory that the next write needs, and changes nothing.
    pub fn prefetch(&self) {
        std::hint::black_box(self.tips.last().map(|tip| tip.basis));
    }

    /// It can be read whatever is lost before it, and nothing after it can be mistaken for its stream's.
    pub fn write_alone(out: &mut Vec<u8>, record: &EncodedChange) {
        out.push(ALONE);
        record.write(out);
    }
}

/// Reads one journal from its start, or from just after a hole.
pub struct JournalReader([Option<Tip>; SLOTS as usize]);

impl Default for JournalReader {
    fn default() -> JournalReader {
        JournalReader([None; SLOTS as usize])
    }
}

impl JournalReader {
    /// Takes one entry off the front. None if it refers to one that was lost. After an error it can be given more bytes.
    #[inline]
    pub fn take<'a>(&mut self, bytes: &mut &'a [u8]) -> Result<Option<EncodedChange<'a>>, Malformed> {
        let record = match take_byte(bytes)? {
            ALONE => return EncodedChange::skim(bytes).map(Some),
            NEW_TIP => EncodedChange::skim(bytes)?,
            number @ SLOTS.. => {
                let low = take_byte(bytes)?;
                let Some(tip) = self.0[usize::from(number - SLOTS)] else {
                    return EncodedChange::skim_edits(bytes, Id { stream: StreamId(0), counter: 0 }, Index(0))
                        .map(|_| None);
                };
                EncodedChange::skim_edits(bytes, tip.next_with(low).ok_or(Malformed)?, tip.basis)?
            }
            _ => return Err(Malformed),
        };
        self.0[usize::from(slot_of(record.span.start.stream))] = Some(Tip::after(&record));
        Ok(Some(record))
    }
}
