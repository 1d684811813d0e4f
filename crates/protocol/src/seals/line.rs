//! A seal as one line of text: its numbers, a space, and then all of its words. Lines are stored, so this is a format.
//!
//! A number is digits of five bits, lowest first, each written as one of 64 characters: the upper half says that more
//! follow. An id is the place of its stream among those that the line has named, or else the stream itself, and then
//! the distance from the end of that stream's last run. So a passage within one sentence costs few digits.

use super::passage::{Origin, Passage, Run};
use super::seal::{Bounds, Demand, Seal};
use crate::api::Side;
use crate::change::Index;
use crate::identity::PeerId;
use driftline_text::work::Step;
use driftline_text::{Id, Span, StreamId};
use std::str::{Bytes, Chars};

const FIRST_DIGIT: u8 = b'0';
const DIGIT_BITS: u32 = 5;
const MORE: u64 = 1 << DIGIT_BITS;
const ORIGINS: [Origin; 3] = [Origin::Found, Origin::Typed, Origin::Pasted];
/// Beyond any counter that a document accepts, and far from overflowing.
const COUNTER_LIMIT: u64 = 1 << 60;

#[derive(Default)]
struct Writer {
    digits: String,
    words: String,
    /// For each stream so far, the end of its last run.
    ends: Vec<Id>,
}

impl Writer {
    fn number(&mut self, mut number: u64) {
        while number >= MORE {
            self.digits.push(char::from(FIRST_DIGIT + (MORE + number % MORE) as u8));
            number /= MORE;
        }
        self.digits.push(char::from(FIRST_DIGIT + number as u8));
    }

    fn start_of(&mut self, ids: Span) {
        let place = self.ends.iter().position(|end| end.stream == ids.start.stream).unwrap_or(self.ends.len());
        self.number(place as u64);
        if place == self.ends.len() {
            self.number(ids.start.stream.0);
            self.ends.push(Id { counter: 0, ..ids.start });
        }
        let last = std::mem::replace(&mut self.ends[place], ids.end()).counter;
        self.number(ids.start.counter.abs_diff(last) * 2 + u64::from(ids.start.counter < last));
    }

    fn runs(&mut self, runs: &[Run]) {
        self.number(runs.len() as u64);
        for run in runs {
            self.number((run.ids.len * 3 + run.origin as u64) * 2 + u64::from(run.text.is_some()));
            self.start_of(run.ids);
            self.words.extend(run.text.as_deref());
        }
    }
}

struct Reader<'a> {
    digits: Bytes<'a>,
    words: Chars<'a>,
    ends: Vec<Id>,
}

impl<'a> Reader<'a> {
    fn number(&mut self) -> Option<u64> {
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(DIGIT_BITS as usize) {
            let digit = u64::from(self.digits.next()?.checked_sub(FIRST_DIGIT)?);
            number |= (digit % MORE) << shift;
            if digit < MORE {
                return Some(number);
            }
        }
        None
    }

    fn span(&mut self, len: u64) -> Option<Span> {
        let place = usize::try_from(self.number()?).ok()?;
        if place == self.ends.len() {
            let stream = StreamId(self.number()?);
            self.ends.push(Id { stream, counter: 0 });
        }
        let (step, end) = (self.number()?, self.ends.get_mut(place)?);
        let counter =
            if step % 2 == 0 { end.counter.checked_add(step / 2) } else { end.counter.checked_sub(step / 2) }?;
        let ids = Span { start: Id { counter, ..*end }, len };
        *end = ids.end();
        (len > 0 && end.counter < COUNTER_LIMIT).then_some(ids)
    }

    fn words(&mut self, len: u64) -> Option<&'a str> {
        let rest = self.words.as_str();
        (0..len).try_for_each(|_| self.words.next().map(drop))?;
        Some(&rest[..rest.len() - self.words.as_str().len()])
    }

    fn several<T>(&mut self, mut one: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let count = usize::try_from(self.number()?).ok().filter(|&count| count <= self.digits.len())?;
        let mut all = Vec::with_capacity(count);
        (0..count).try_for_each(|_| one(self).map(|it| all.push(it))).map(|()| all)
    }

    fn runs(&mut self) -> Option<Vec<Run>> {
        self.several(|reader| {
            let head = reader.number()?;
            let ids = reader.span(head / 6)?;
            let text = if head % 2 == 1 { Some(reader.words(ids.len)?.into()) } else { None };
            Some(Run { ids, origin: ORIGINS[(head / 2 % 3) as usize], text })
        })
    }

    fn side(&mut self) -> Option<Side> {
        let author = self.number()?.checked_sub(1).map(|number| PeerId(number as u16));
        let head = self.number()?;
        Some(Side { author, text: self.words(head / 2)?.into(), is_partial: head % 2 == 1 })
    }
}

/// It has no line end.
pub fn write(seal: &Seal) -> String {
    let mut out = Writer::default();
    let (demand, sides) = match &seal.demand {
        Demand::Words => (0, None),
        Demand::Settled => (1, None),
        Demand::Lines => (2, None),
        Demand::Appended => (3, None),
        Demand::FirstText => (4, None),
        Demand::Disputed(sides) => (5, Some(sides)),
        Demand::Inserted => (6, None),
        Demand::Swap => (7, None),
    };
    let Bounds {
        has_text_ends: [has_start, has_end],
        has_cut_the_end,
        has_subject,
        names_the_seen,
        has_sequel,
        has_cut_its_last_line,
        is_entry,
        is_later,
        is_early,
        has_pegs,
        may_be_known,
    } = seal.bounds;
    let flags = [
        seal.was_unique,
        has_start,
        has_end,
        has_cut_the_end,
        has_subject,
        names_the_seen,
        has_sequel,
        has_cut_its_last_line,
        is_entry,
        is_later,
        is_early,
        has_pegs,
        may_be_known,
    ];
    let flags = flags.into_iter().rev().fold(0, |higher, flag| 2 * higher + u64::from(flag));
    out.number(flags * 16 + demand * 2 + u64::from(seal.is_answer));
    if let Some(sides) = sides {
        out.number(sides.len() as u64);
        for side in sides {
            out.number(side.author.map_or(0, |author| u64::from(author.0) + 1));
            out.number(side.text.chars().count() as u64 * 2 + u64::from(side.is_partial));
            out.words += &side.text;
        }
    }
    out.start_of(seal.edit.into());
    out.number(seal.seen.0);
    out.runs(seal.passage.left.as_slice());
    out.runs(&seal.passage.runs);
    out.runs(seal.passage.right.as_slice());
    seal.context.iter().for_each(|side| out.runs(side));
    seal.follows.iter().for_each(|&edit| out.start_of(edit.into()));
    format!("{} {}", out.digits, out.words.replace('\\', "\\b").replace('\n', "\\n"))
}

/// None if it is no seal.
pub fn read(line: &str) -> Option<Seal> {
    Step::SealRead.charge(1);
    let (digits, words) = line.split_once(' ')?;
    let unescaped = words.contains('\\').then(|| words.replace("\\n", "\n").replace("\\b", "\\"));
    let words = unescaped.as_deref().unwrap_or(words);
    let mut reader = Reader { digits: digits.bytes(), words: words.chars(), ends: Vec::new() };
    let head = reader.number()?;
    let demand = match head % 16 / 2 {
        0 => Demand::Words,
        1 => Demand::Settled,
        2 => Demand::Lines,
        3 => Demand::Appended,
        4 => Demand::FirstText,
        5 => Demand::Disputed(reader.several(Reader::side)?),
        6 => Demand::Inserted,
        _ => Demand::Swap,
    };
    let (edit, seen) = (reader.span(1)?.start, Index(reader.number()?));
    let passage = Passage { left: reader.runs()?.pop(), runs: reader.runs()?, right: reader.runs()?.pop() };
    let [
        was_unique,
        has_start,
        has_end,
        has_cut_the_end,
        has_subject,
        names_the_seen,
        has_sequel,
        has_cut_its_last_line,
        is_entry,
        is_later,
        is_early,
        has_pegs,
        may_be_known,
    ] = std::array::from_fn(|bit| (head / 16) >> bit & 1 == 1);
    Some(Seal {
        demand,
        edit,
        seen,
        passage,
        context: [reader.runs()?, reader.runs()?],
        is_answer: head % 2 == 1,
        was_unique,
        bounds: Bounds {
            has_text_ends: [has_start, has_end],
            has_cut_the_end,
            has_subject,
            names_the_seen,
            has_sequel,
            has_cut_its_last_line,
            is_entry,
            is_later,
            is_early,
            has_pegs,
            may_be_known,
        },
        follows: std::iter::from_fn(|| Some(reader.span(1)?.start)).collect(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::change::{Change, DocId};
    use crate::codec::{ChangeEncoder, Coding};
    use crate::seals::notes::Note;
    use driftline_text::Edit;

    /// `codec/coded/seal_lines.rs` must follow any change to the format, or links would spell every seal out.
    #[test]
    fn a_link_knows_a_seal_or_a_note_by_its_shape() {
        let bytes = |demand: &Demand, is_note: bool, line_end| {
            let (mut encoder, stream) = (ChangeEncoder::new(Coding::Entropy), StreamId::grouped(0, 7, 0x1234_5678));
            for at in (0..200).map(|it| 1000 * it) {
                let run =
                    |start, len| Run { ids: Span::new(stream, start..start + len), origin: Origin::Found, text: None };
                let runs = (0..8).map(|it| run(at + 10 + 5 * it, 3)).collect();
                let passage = Passage { left: Some(run(at, 1)), runs, right: Some(run(at + 1, 1)) };
                let (edit, seen, context) = (Id { stream, counter: at + 50 }, Index(1), Default::default());
                let seal = Seal {
                    demand: demand.clone(),
                    edit,
                    seen,
                    passage,
                    context,
                    is_answer: false,
                    was_unique: true,
                    follows: Vec::new(),
                    bounds: Bounds::default(),
                };
                let note = |seal| Note::of_words([at, at + 1, at + 2].map(|it| it.to_string()), seal).write();
                let text = (if is_note { note(seal) } else { write(&seal) } + line_end).into();
                let insert = Edit::Insert { id: edit.plus(1), anchor: None, clock: 1, text };
                encoder.push(DocId(0), "seals", &Change { basis: seen, edits: [insert].into() });
            }
            encoder.finish().len()
        };
        let side = Side { author: Some(PeerId(3)), text: "55".into(), is_partial: false };
        let dispute = Demand::Disputed(vec![side]);
        for (demand, is_note) in [(&Demand::Words, false), (&dispute, false), (&dispute, true)] {
            let (known, spelt) = (bytes(demand, is_note, "\n"), bytes(demand, is_note, "."));
            assert!(4 * known < 3 * spelt, "{known} bytes, against {spelt}");
        }
    }
}
