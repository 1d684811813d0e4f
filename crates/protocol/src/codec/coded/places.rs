//! Where an edit is: at its author's caret if we can guess that, else near something that both ends know.

use super::authors::Author;
use super::odds::{Magnitudes, Offsets, Table};
use super::order::{Order, RunOdds};
use super::streams::StreamTable;
use crate::codec::Malformed;
use driftline_text::coding::Coder;
use driftline_text::{Id, Span};
use smallvec::SmallVec;

/// Naming a place this far from its stream's last edit is dear, so its document remembers it.
const DISTANT: u64 = 1 << 16;

/// A stream's slot and 48 bits of a counter. If either is out of date, it is merely a bad guess.
#[derive(Clone, Copy, Default)]
pub struct Landmark(u64);

impl Landmark {
    pub fn new(stream_slot: u16, counter: u64) -> Landmark {
        Landmark(counter << 16 | u64::from(stream_slot))
    }

    fn id(self, streams: &StreamTable) -> Id {
        Id { stream: streams.slots[usize::from(self.0 as u16)].id, counter: self.0 >> 16 }
    }
}

/// The places that one document remembers.
#[derive(Clone, Copy, Default)]
pub struct Landmarks {
    /// The end of the last passage put in away from a caret. In a log, the next one follows it.
    pub passage: Landmark,
    /// Somewhere in its old text, such as the file that it was imported from.
    old: Landmark,
}

/// Why a place is named. Each has its own odds.
#[derive(Clone, Copy)]
pub enum PlaceKind {
    Keystroke,
    Passage,
    Erase,
    Range,
    RestOfRange,
}

#[derive(Clone, Default)]
pub struct Places {
    how: [[Table<6>; 4]; 5],
    near_caret: [Offsets; 2],
    near_old: Offsets,
    near_own: Offsets,
    near_other: Offsets,
    resumes: [Table<4>; 4],
    resumed: [Offsets; 2],
    gap: [[Table<3>; 2]; 2],
    length: [Magnitudes; 4],
    /// The last of a range is a kind of its own.
    runs: RunOdds<2>,
}

const CARET: usize = 0;
const OTHER: usize = 1;
const NEAR_OLD: usize = 2;
const EARLIER: usize = 3;
const PASSAGE: usize = 4;
const NEAR_CARET: usize = 5;
const OWN: usize = 6;

/// All that a place may be given relative to.
pub struct Origins<'a> {
    pub author: &'a Author,
    pub landmarks: &'a mut Landmarks,
    pub streams: &'a mut StreamTable,
    pub order: &'a mut Order,
}

impl Places {
    /// `situation` is below 4, and says what the author has just done.
    pub fn place(
        &mut self,
        coder: &mut impl Coder,
        Origins { author, landmarks, streams, .. }: &mut Origins,
        (purpose, situation): (PlaceKind, usize),
        known: Option<Id>,
    ) -> Result<Id, Malformed> {
        let (own, caret) = (author.next, author.caret.at(author.next.stream));
        let (passage, old) = (landmarks.passage.id(streams), landmarks.old.id(streams));
        let how = known.map_or(0, |id| match id {
            _ if id == caret => CARET,
            _ if id == author.caret.earlier => EARLIER,
            _ if id == passage => PASSAGE,
            _ => {
                let other = streams.get(id.stream).map_or(u64::MAX, |other| other.next.abs_diff(id.counter));
                let ways = [(NEAR_CARET, caret), (OWN, own), (NEAR_OLD, old)];
                let ways = ways.map(|(how, origin)| (distance(id, origin), how));
                // Naming another stream costs about as much as a distance 256 times as great.
                ways.into_iter().chain([(other.saturating_mul(256).min(u64::MAX - 1), OTHER)]).min().expect("four").1
            }
        });
        let (origin, odds) = match self.how[purpose as usize][situation].choice(coder, how) {
            CARET => return Ok(caret),
            EARLIER => return Ok(author.caret.earlier),
            PASSAGE => return Ok(passage),
            NEAR_CARET => (caret, &mut self.near_caret[usize::from(matches!(purpose, PlaceKind::Erase))]),
            NEAR_OLD => (old, &mut self.near_old),
            OWN => (own, &mut self.near_own),
            _ => {
                let slot = streams.code(coder, known.map(|id| id.stream))?;
                let other = &mut streams.slots[slot];
                let counter = self.near_other.offset(coder, other.next, known.map_or(0, |id| id.counter));
                let id = Id { stream: other.id, counter };
                if counter.abs_diff(other.next) >= DISTANT {
                    landmarks.old = Landmark::new(slot as u16, counter);
                }
                if other.doc == 0 {
                    other.next = other.next.max(counter);
                }
                return Ok(id);
            }
        };
        Ok(Id { counter: odds.offset(coder, origin.counter, known.map_or(0, |id| id.counter)), ..origin })
    }

    /// The targets of a range. Text that was typed in one go is cut up by corrections and by others' insertions, so
    /// most targets resume where an earlier one stopped.
    pub fn targets(
        &mut self,
        coder: &mut impl Coder,
        origins: &mut Origins,
        situation: usize,
        count: u64,
        known: &[Span],
    ) -> Result<SmallVec<[Span; 1]>, Malformed> {
        let mut targets = SmallVec::with_capacity(count as usize);
        let (mut ends, mut last_choice) = (SmallVec::<[Id; 5]>::new(), 3);
        for at in 0..count as usize {
            let start = known.get(at).map(|target| target.start);
            let nearest = start.and_then(|start| (0..ends.len()).min_by_key(|&end| distance(start, ends[end])));
            let nearest = nearest.filter(|&end| start.is_some_and(|start| distance(start, ends[end]) < 256));
            let next =
                ends.first().and_then(|&end| self.runs.start(coder, (origins.order, origins.streams), 0, end, start));
            let choice = match next {
                Some(next) => ends.iter().position(|&end| distance(next, end) < 256).unwrap_or(4),
                None if at == 0 => 4,
                None => self.resumes[last_choice].choice(coder, nearest.unwrap_or(4)),
            };
            let (start, kind) = if let Some(next) = next {
                (next, (choice < ends.len()).then(|| ends.remove(choice)).map_or(2, |_| usize::from(choice == 0)))
            } else if choice < ends.len() {
                let (end, is_last) = (ends.remove(choice), usize::from(choice == 0));
                let counter = start.map_or(0, |start| start.counter);
                let gap = counter.wrapping_sub(end.counter);
                let odds = &mut self.gap[is_last][usize::from(last_choice == 0)];
                let counter = match odds.choice(coder, if gap % 2 == 0 { (gap / 2).min(3) as usize } else { 3 }) {
                    3 => self.resumed[is_last].offset(coder, end.counter, counter),
                    corrections => end.counter.wrapping_add(2 * corrections as u64),
                };
                (Id { counter, ..end }, is_last)
            } else {
                let purpose = if at == 0 { (PlaceKind::Range, situation) } else { (PlaceKind::RestOfRange, 0) };
                (self.place(coder, origins, purpose, start)?, 2)
            };
            let odds = &mut self.length[if count == 1 { 3 } else { kind }];
            let len = known.get(at).map_or(0, |target| target.len);
            let guessed = self.runs.len(coder, origins.order, usize::from(at as u64 + 1 == count), start, len);
            let target = Span { start, len: guessed.unwrap_or_else(|| coder.number(odds, len)) };
            start.counter.checked_add(target.len).ok_or(Malformed)?;
            targets.push(target);
            ends.insert(0, target.end());
            ends.truncate(4);
            last_choice = choice.min(2);
        }
        Ok(targets)
    }
}

fn distance(a: Id, b: Id) -> u64 {
    if a.stream == b.stream { a.counter.abs_diff(b.counter).min(u64::MAX - 2) } else { u64::MAX }
}
