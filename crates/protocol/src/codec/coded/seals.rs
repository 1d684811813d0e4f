//! Seals, by their ids and numbers. Spelt out as letters they take twice the bytes, and spoil the guesses for real text.

use super::authors::Author;
use super::caret::Caret;
use super::letters::{LONG_TEXT_BYTES, Letters, Typed};
use super::odds::{Magnitudes, Odds, Offsets, Table};
use super::order::RunOdds;
use super::places::{Origins, PlaceKind, Places};
use super::seal_lines::{self, Digits, Ends, Field, RUN_KINDS, Run, RunPlace, SECTIONS, Source};
use crate::codec::{Malformed, require};
use driftline_text::Id;
use driftline_text::coding::Coder;

/// Among the sections.
const PASSAGE: usize = 1;
/// Among the lengths.
const NEIGHBOUR: usize = RUN_KINDS;
const CONTEXT: usize = RUN_KINDS + 1;

const SHAPES: usize = 4;

/// Kinds of line that have runs in different places.
#[derive(Clone, Copy, Default)]
enum Shape {
    #[default]
    Seal,
    Answer,
    Dispute,
    Note,
}

/// What a link has learnt of seals.
#[derive(Clone, Default)]
pub struct SealOdds {
    has_more: [Odds; 2],
    /// By whether the line before was one.
    is_note: [Odds; 2],
    was_note: bool,
    note_lengths: [Magnitudes; 3],
    note_cause: Magnitudes,
    note_time: Offsets,
    last_note_time: u64,
    sides: Magnitudes,
    /// By whether it is a note's.
    head: [Table<32>; 2],
    rare: Magnitudes,
    /// Whether it names no checkpoint, by the [`Shape`].
    has_seen_all: [Odds; SHAPES],
    seen: Offsets,
    /// By the same.
    runs: [[Magnitudes; SECTIONS]; SHAPES],
    /// By the run's place, and the kind of the one before.
    kind: [[Table<8>; RUN_KINDS]; SECTIONS + 3],
    /// Of each kind in a passage, then of neighbours, and of context.
    length: [Magnitudes; RUN_KINDS + 2],
    /// By the run's place, its origin, and that of the one before.
    stream: [[[Table<4>; 3]; 3]; SECTIONS + 3],
    other_stream: Magnitudes,
    /// By the same origins, and whether the stream is that of the run before.
    corrections: [[[Table<4>; 2]; 3]; 3],
    step: [[Offsets; 2]; 2],
    places: Places,
    escapes: Magnitudes,
    order: RunOdds<8>,
    /// At the last id that was far from any other of its line. The next seal is often beside it.
    caret: Caret,
}

impl SealOdds {
    /// Appends the lines to `out`, which must be empty. The writer's must pass [`seal_lines::are_seals`].
    pub fn code(
        &mut self,
        coder: &mut impl Coder,
        origins: &mut Origins,
        letters: &mut Letters,
        known: &str,
        out: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        let mut lines = known.split_terminator('\n').peekable();
        loop {
            let (line, is_first) = (lines.next().unwrap_or_default(), out.is_empty());
            let known = Digits(line.as_bytes());
            let mut source = Line { coder, odds: self, origins, known, state: LineState::default() };
            let expected = seal_lines::spell(&mut source, out).ok_or(Malformed)?;
            let words = &line[line.len() - source.known.0.len().saturating_sub(1)..];
            let escapes = coder.number(&mut self.escapes, (words.chars().count() as u64).wrapping_sub(expected));
            let count = expected.wrapping_add(escapes);
            require(count <= LONG_TEXT_BYTES as u64)?;
            letters.code(coder, &mut Typed::default(), words.as_bytes(), count, out);
            out.push(b'\n');
            require(out.len() <= LONG_TEXT_BYTES)?;
            if !coder.flag(&mut self.has_more[usize::from(is_first)], lines.peek().is_some()) {
                return Ok(());
            }
        }
    }
}

/// One line that is being written or read.
struct Line<'a, 'b, C> {
    coder: &'a mut C,
    odds: &'a mut SealOdds,
    origins: &'a mut Origins<'b>,
    known: Digits<'a>,
    state: LineState,
}

#[derive(Default)]
struct LineState {
    /// A number can cost far less than a bit, so garbage could ask for any amount.
    numbers: usize,
    shape: Shape,
    last_kind: usize,
    /// The place of the stream before the last.
    earlier: usize,
}

impl<C: Coder> Source for Line<'_, '_, C> {
    fn number(&mut self, field: Field) -> Option<u64> {
        let (known, Line { coder, odds, state, origins, .. }) = (self.known.number(field).unwrap_or(0), &mut *self);
        let number = match field {
            Field::IsNote => {
                odds.was_note = coder.flag(&mut odds.is_note[usize::from(odds.was_note)], known == 1);
                odds.was_note.into()
            }
            Field::NoteLength(part) => coder.number(&mut odds.note_lengths[part], known),
            Field::NoteChecksum => coder.bits(known, u32::BITS),
            Field::NoteCause => coder.number(&mut odds.note_cause, known),
            Field::NoteTime => {
                odds.last_note_time = odds.note_time.offset(*coder, odds.last_note_time, known);
                odds.last_note_time
            }
            Field::Head => {
                let low = odds.head[usize::from(odds.was_note)].symbol(*coder, known as usize % 32) as u64;
                state.shape = match low {
                    _ if odds.was_note => Shape::Note,
                    _ if seal_lines::is_disputed(low) => Shape::Dispute,
                    _ if low % 2 == 1 => Shape::Answer,
                    _ => Shape::Seal,
                };
                coder.number(&mut odds.rare, known / 32) << 5 | low
            }
            Field::Side => coder.number(&mut odds.sides, known),
            Field::Seen if coder.flag(&mut odds.has_seen_all[state.shape as usize], known == u64::MAX) => u64::MAX,
            Field::Seen => odds.seen.offset(*coder, origins.author.basis, known),
            Field::Runs { section } => coder.number(&mut odds.runs[state.shape as usize][section], known),
        };
        self.count().map(|()| number)
    }

    fn edit(&mut self) -> Option<Id> {
        let known = self.known.edit();
        self.far_id(PlaceKind::Keystroke, 0, known)
    }

    fn run(&mut self, ends: &Ends, place: RunPlace) -> Option<Run> {
        let known = self.known.run(ends, place);
        let (RunPlace { section, is_first, is_last }, last_kind) = (place, self.state.last_kind);
        let edge = usize::from(is_first) + 2 * usize::from(is_last);
        let at = if section == PASSAGE && edge > 0 { SECTIONS - 1 + edge } else { section };
        let kind = self.odds.kind[at][last_kind].symbol(self.coder, known.map_or(0, |run| run.kind));
        let kind = Some(kind).filter(|&kind| kind < RUN_KINDS)?;

        let (end, Origins { order, streams, .. }) = (ends.ids[ends.last], &*self.origins);
        let how = if is_first { section } else { SECTIONS + usize::from(kind != last_kind) };
        let next = self.odds.order.start(self.coder, (order, streams), how, end, known.map(|run| run.start));
        let start = next.or_else(|| self.start(ends, at, [kind / 2, last_kind / 2], known.map(|run| run.start)))?;
        let (Line { coder, odds, state, origins, .. }, len) = (&mut *self, known.map_or(0, |run| run.len));
        let part = [NEIGHBOUR, kind, NEIGHBOUR, CONTEXT, CONTEXT][section];
        let how = 4 * usize::from(section != PASSAGE) + edge;
        let guessed = (part != NEIGHBOUR).then(|| odds.order.len(*coder, origins.order, how, start, len)).flatten();
        let len = guessed.unwrap_or_else(|| coder.number(&mut odds.length[part], len));
        // Whoever edits under a seal, or answers one, names its runs again.
        if !is_first && next.is_none() {
            origins.order.join(end, start, origins.streams);
        }
        state.last_kind = kind;
        if ends.place_of(start.stream) != ends.last {
            state.earlier = ends.last;
        }
        self.count().map(|()| Run { kind, start, len })
    }
}

impl<C: Coder> Line<'_, '_, C> {
    fn count(&mut self) -> Option<()> {
        self.state.numbers += 1;
        (self.state.numbers <= LONG_TEXT_BYTES).then_some(())
    }

    /// Most runs go on where an earlier one of the line ended, or two ids later for each correction.
    fn start(&mut self, ends: &Ends, at: usize, [origin, before]: [usize; 2], known: Option<Id>) -> Option<Id> {
        let Line { coder, odds, state, .. } = self;
        let (likely, place) =
            ([ends.last, 0, ends.ids.len(), state.earlier], known.map_or(0, |id| ends.place_of(id.stream)));
        let how = likely.iter().position(|&it| it == place).unwrap_or(likely.len());
        let place = match likely.get(odds.stream[at][origin][before].choice(*coder, how)) {
            Some(&place) => place,
            None => coder.number(&mut odds.other_stream, place as u64) as usize,
        };
        let Some(&end) = ends.ids.get(place) else {
            return self.far_id(PlaceKind::Erase, ends.ids.len().min(3), known);
        };
        let (counter, is_same) = (known.map_or(0, |id| id.counter), usize::from(place == ends.last && at > 0));
        let gap = counter.wrapping_sub(end.counter);
        let corrections = if gap % 2 == 0 { (gap / 2).min(4) as usize } else { 4 };
        let counter = match odds.corrections[origin][before][is_same].choice(*coder, corrections) {
            4 => odds.step[origin.min(1)][is_same].offset(*coder, end.counter, counter),
            corrections => end.counter.wrapping_add(2 * corrections as u64),
        };
        Some(Id { counter, ..end })
    }

    fn far_id(&mut self, purpose: PlaceKind, situation: usize, known: Option<Id>) -> Option<Id> {
        let Origins { author, landmarks, streams, order } = self.origins;
        let origins =
            &mut Origins { author: &Author { caret: self.odds.caret, ..**author }, landmarks, streams, order };
        let id = self.odds.places.place(self.coder, origins, (purpose, situation), known).ok()?;
        if situation == 1 {
            self.odds.caret.jump(id.stream, id);
        }
        Some(id)
    }
}
