//! The shape of a seal's line, as far as a link needs it to predict one. `seals/line.rs` and `seals/notes.rs` have the formats.
//!
//! Text that has another shape is coded as any other, so a change to that format could cost bytes, but never a seal.

use driftline_text::{Id, StreamId};
use std::io::Write;

const FIRST_DIGIT: u8 = b'0';
const DIGIT_BITS: u32 = 5;
const MORE: u64 = 1 << DIGIT_BITS;
const DISPUTED: u64 = 5;
/// A note is this sign, some numbers in hexadecimal, a space, and a seal.
const NOTE: u8 = b'!';
/// In one line. Each run is looked for among them.
const MOST_STREAMS: usize = 256;
/// Its left neighbour, its passage, its right neighbour, and its context on each side.
pub const SECTIONS: usize = 5;
/// Three origins, each with and without its text.
pub const RUN_KINDS: usize = 6;

/// What comes next in a line.
#[derive(Clone, Copy)]
pub enum Field {
    /// 1 or 0.
    IsNote,
    /// Of the three parts of a note's sentence.
    NoteLength(usize),
    NoteChecksum,
    NoteCause,
    NoteTime,
    Head,
    /// Any number of a disputed seal's sides.
    Side,
    Seen,
    Runs {
        section: usize,
    },
}

#[derive(Clone, Copy)]
pub struct Run {
    /// Below [`RUN_KINDS`], and odd if the line has its text.
    pub kind: usize,
    pub start: Id,
    pub len: u64,
}

/// Where a run stands in its line.
#[derive(Clone, Copy)]
pub struct RunPlace {
    pub section: usize,
    pub is_first: bool,
    pub is_last: bool,
}

/// The streams that a line has named, each with the end of its last run.
#[derive(Default)]
pub struct Ends {
    pub ids: Vec<Id>,
    /// Which of them the last run was in.
    pub last: usize,
}

impl Ends {
    /// That of a new stream is after all the others.
    pub fn place_of(&self, stream: StreamId) -> usize {
        self.ids.iter().position(|end| end.stream == stream).unwrap_or(self.ids.len())
    }

    fn note(&mut self, start: Id, len: u64) {
        let end = Id { counter: start.counter.wrapping_add(len), ..start };
        self.last = self.place_of(start.stream);
        match self.ids.get_mut(self.last) {
            Some(old) => *old = end,
            None => self.ids.push(end),
        }
    }
}

/// Gives a line's values, or None if it has no more.
pub trait Source {
    fn number(&mut self, field: Field) -> Option<u64>;

    fn edit(&mut self) -> Option<Id>;

    fn run(&mut self, ends: &Ends, place: RunPlace) -> Option<Run>;
}

/// By its [`Field::Head`].
pub fn is_disputed(head: u64) -> bool {
    head % 16 / 2 == DISPUTED
}

/// Spells out one line's numbers from `source`, and the space after them. Returns how many characters they say will follow.
pub fn spell(source: &mut impl Source, out: &mut Vec<u8>) -> Option<u64> {
    let mut line = Speller { source, out, ends: Ends::default() };
    let mut characters = 0u64;
    if line.source.number(Field::IsNote)? == 1 {
        line.out.push(NOTE);
        let lengths = (0..3).map(Field::NoteLength);
        for field in lengths.chain([Field::NoteChecksum; 3]).chain([Field::NoteCause, Field::NoteTime]) {
            let end = if matches!(field, Field::NoteTime) { ' ' } else { ',' };
            write!(line.out, "{:x}{end}", line.source.number(field)?).ok()?;
        }
    }
    if is_disputed(line.number(Field::Head)?) {
        for _ in 0..line.number(Field::Side)? {
            line.number(Field::Side)?;
            characters = characters.wrapping_add(line.number(Field::Side)? / 2);
        }
    }
    let edit = line.source.edit()?;
    line.span(edit, 1)?;
    line.number(Field::Seen)?;
    for section in 0..SECTIONS {
        let count = line.number(Field::Runs { section })?;
        for at in 0..count {
            let place = RunPlace { section, is_first: at == 0, is_last: at + 1 == count };
            let Run { kind, start, len } = line.source.run(&line.ends, place)?;
            line.put(len.checked_mul(RUN_KINDS as u64)?.checked_add(kind as u64)?);
            line.span(start, len)?;
            characters = characters.wrapping_add(kind as u64 % 2 * len);
        }
    }
    out.push(b' ');
    Some(characters)
}

struct Speller<'a, S> {
    source: &'a mut S,
    out: &'a mut Vec<u8>,
    ends: Ends,
}

impl<S: Source> Speller<'_, S> {
    fn put(&mut self, mut number: u64) {
        while number >= MORE {
            self.out.push(FIRST_DIGIT + (MORE + number % MORE) as u8);
            number /= MORE;
        }
        self.out.push(FIRST_DIGIT + number as u8);
    }

    fn number(&mut self, field: Field) -> Option<u64> {
        self.source.number(field).inspect(|&number| self.put(number))
    }

    fn span(&mut self, start: Id, len: u64) -> Option<()> {
        let place = Some(self.ends.place_of(start.stream)).filter(|&place| place < MOST_STREAMS)?;
        self.put(place as u64);
        if place == self.ends.ids.len() {
            self.put(start.stream.0);
        }
        let last = self.ends.ids.get(place).map_or(0, |end| end.counter);
        self.put(start.counter.abs_diff(last).checked_mul(2)? + u64::from(start.counter < last));
        self.ends.note(start, len);
        Some(())
    }
}

/// The rest of a line that is being read.
pub struct Digits<'a>(pub &'a [u8]);

impl Digits<'_> {
    fn take(&mut self) -> Option<u64> {
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(DIGIT_BITS as usize) {
            let digit = u64::from(self.0.split_off_first()?.checked_sub(FIRST_DIGIT)?);
            number |= (digit % MORE) << shift;
            if digit < MORE {
                return Some(number);
            }
        }
        None
    }

    /// With the character that ends it.
    fn take_hexadecimal(&mut self) -> Option<u64> {
        let digits = self.0.split_off(..self.0.iter().position(|it| !it.is_ascii_hexdigit())?)?;
        self.0.split_off_first();
        u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    }

    fn id(&mut self, ends: &Ends) -> Option<Id> {
        let end = match ends.ids.get(usize::try_from(self.take()?).ok()?) {
            Some(&end) => end,
            None => Id { stream: StreamId(self.take()?), counter: 0 },
        };
        let step = self.take()?;
        let go = if step % 2 == 0 { u64::checked_add } else { u64::checked_sub };
        Some(Id { counter: go(end.counter, step / 2)?, ..end })
    }
}

impl Source for Digits<'_> {
    fn number(&mut self, field: Field) -> Option<u64> {
        match field {
            Field::IsNote => Some(self.0.strip_prefix(&[NOTE]).map(|rest| self.0 = rest).is_some().into()),
            Field::NoteChecksum => self.take_hexadecimal().filter(|&it| it <= u32::MAX.into()),
            Field::NoteLength(_) | Field::NoteCause | Field::NoteTime => self.take_hexadecimal(),
            Field::Head | Field::Side | Field::Seen | Field::Runs { .. } => self.take(),
        }
    }

    fn edit(&mut self) -> Option<Id> {
        self.id(&Ends::default())
    }

    fn run(&mut self, ends: &Ends, _: RunPlace) -> Option<Run> {
        let (head, kinds) = (self.take()?, RUN_KINDS as u64);
        Some(Run { kind: (head % kinds) as usize, start: self.id(ends)?, len: head / kinds })
    }
}

/// Whether it is whole lines, each of which begins just as [`spell`] would have it.
pub fn are_seals(text: &str) -> bool {
    let is_seal = |line: &str| {
        let mut spelt = Vec::new();
        spell(&mut Digits(line.as_bytes()), &mut spelt).is_some() && line.as_bytes().starts_with(&spelt)
    };
    text.ends_with('\n') && text.split_terminator('\n').all(is_seal)
}
