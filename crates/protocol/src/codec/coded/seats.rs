//! Who is at work in which document, and whose turn comes next.
//!
//! People who type at the same time take turns, in much the same order round after round. So seats are kept in the
//! order of their last change, and the next is usually found at the depth where the last one was.

use super::letters::Typed;
use super::places::Cursor;
use super::range::{Coder, Offsets, Table};
use crate::codec::Malformed;
use driftline_text::{Id, StreamId};
use rustc_hash::FxHashMap;

/// A seat may be given away once this many changes have passed it by, so there are never more seats than that.
const PATIENCE: u16 = 4096;

/// What one stream did last in one document.
#[derive(Clone, Copy)]
pub struct Seat {
    /// The id after its last edit.
    pub next: Id,
    /// The link's number for the document.
    pub doc: u32,
    pub stream_slot: u16,
    pub basis: u64,
    /// The clock after its last insert.
    pub clock: u64,
    pub cursor: Cursor,
    pub typed: Typed,
    /// Its last two moves, the later first.
    pub moves: [u8; 2],
    /// Whether its last change skipped some counters, as in a backlog.
    pub skipped: bool,
}

#[derive(Default)]
pub struct Seats {
    /// Each with the number of changes that there had been at its last.
    seats: Vec<(Seat, u32)>,
    /// Only the writer has to look seats up.
    number_of: FxHashMap<(StreamId, u32), u16>,
    changes: u32,
    /// Seats by their last change, the newest last. Depths count from that end.
    order: Vec<u16>,
    depth: usize,
    last_how: usize,
    how: [Table<4>; 5],
    elsewhere: [Offsets; 2],
}

const IN_TURN: usize = 0;
const AGAIN: usize = 1;
const ELSEWHERE: usize = 2;
const NEWCOMER: usize = 3;
const END: usize = 4;

pub enum Turn {
    Seated { depth: usize, seat: Seat },
    Newcomer,
    EndOfBatch,
}

impl Seats {
    /// `known` is a stream and a document, or else the end of the batch.
    #[inline]
    pub fn turn(&mut self, coder: &mut impl Coder, known: Option<(StreamId, u32)>) -> Result<Turn, Malformed> {
        let depth = known.and_then(|key| self.depth_of(key));
        let how = match depth {
            None if known.is_none() => END,
            None => NEWCOMER,
            Some(0) => AGAIN,
            Some(depth) if depth == self.depth => IN_TURN,
            Some(_) => ELSEWHERE,
        };
        let how = coder.choice(&mut self.how[self.last_how], how);
        let odds = &mut self.elsewhere[usize::from(std::mem::replace(&mut self.last_how, how) == ELSEWHERE)];
        let depth = match how {
            IN_TURN => self.depth,
            AGAIN => 0,
            ELSEWHERE => coder.offset(odds, self.depth as u64, depth.unwrap_or(0) as u64) as usize,
            NEWCOMER => return Ok(Turn::Newcomer),
            _ => return Ok(Turn::EndOfBatch),
        };
        Ok(Turn::Seated { depth, seat: *self.at(depth).ok_or(Malformed)? })
    }

    /// Puts a seat back on top. `went_on` says that it was in the middle of something, and so is part of the round.
    #[inline]
    pub fn put_back(&mut self, depth: usize, seat: Seat, went_on: bool) {
        let number = self.order.remove(self.order.len() - 1 - depth);
        self.order.push(number);
        self.changes = self.changes.wrapping_add(1);
        self.seats[usize::from(number)] = (seat, self.changes);
        if went_on && depth > 0 {
            self.depth = depth;
        } else if depth > self.depth {
            self.depth += 1;
        }
    }

    pub fn add(&mut self, seat: Seat, is_writer: bool) {
        let deepest = self.order.first().map(|&number| &self.seats[usize::from(number)]);
        match deepest.filter(|(_, since)| self.changes.wrapping_sub(*since) >= PATIENCE.into()) {
            Some((idle, _)) => drop(self.number_of.remove(&(idle.next.stream, idle.doc))),
            None => {
                self.order.insert(0, self.seats.len() as u16);
                super::push_sparingly(&mut self.seats, (seat, 0));
            }
        }
        if is_writer {
            self.number_of.insert((seat.next.stream, seat.doc), self.order[0]);
        }
        self.put_back(self.order.len() - 1, seat, false);
    }

    #[inline]
    fn at(&self, depth: usize) -> Option<&Seat> {
        self.order.iter().nth_back(depth).map(|&number| &self.seats[usize::from(number)].0)
    }

    #[inline]
    fn depth_of(&self, key: (StreamId, u32)) -> Option<usize> {
        if self.at(self.depth).is_some_and(|seat| (seat.next.stream, seat.doc) == key) {
            return Some(self.depth);
        }
        let number = *self.number_of.get(&key)?;
        // Whole chunks are compared at once, which is several times faster than stopping at the match.
        let passed = self.order.rchunks(32).position(|chunk| chunk.contains(&number))? * 32;
        Some(passed + self.order.iter().rev().skip(passed).position(|&other| other == number)?)
    }
}
