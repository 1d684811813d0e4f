//! Who is at work in which document, and who comes next.
//!
//! People who type at the same time take turns, in much the same order round after round. So authors are kept in the
//! order of their last change, and the next is usually found at the depth where the last one was. One who is late, or types twice
//! in a round, interrupts that, and the round then goes on where it was left.

use super::caret::Caret;
use super::letters::Typed;
use super::odds::{Magnitudes, Offsets, Table};
use super::size::Size;
use super::streams::push_sparingly;
use crate::codec::Malformed;
use driftline_text::coding::Coder;
use driftline_text::{Id, StreamId};
use rustc_hash::FxHashMap;

/// An author may be forgotten once this many changes have come from others, so no more than that are ever kept. By [`Size`].
const PATIENCE: [u32; 2] = [4096, 1024];

/// What one stream did last in one document.
#[derive(Clone, Copy)]
pub struct Author {
    /// The id after its last edit.
    pub next: Id,
    /// The link's number for the document.
    pub doc: u32,
    pub stream_slot: u16,
    pub basis: u64,
    /// The clock after its last insert.
    pub clock: u64,
    pub caret: Caret,
    pub typed: Typed,
    /// Its last two moves, the later first.
    pub moves: [u8; 2],
    /// How its last two changes found their counters, the later first.
    pub skips: [u8; 2],
}

#[derive(Clone, Default)]
pub struct Authors {
    size: Size,
    /// Each with the number of changes that there had been at its last.
    authors: Vec<(Author, u32)>,
    /// Only the writer has to look authors up.
    number_of: FxHashMap<(StreamId, u32), u16>,
    changes: u32,
    /// Authors by their last change, the newest last. Depths count from that end.
    order: Vec<u16>,
    depth: usize,
    /// Where the round was before it last jumped.
    left_depth: usize,
    /// The last two, the later first.
    last_how: [usize; 2],
    how: [[Table<{ WAYS - 1 }>; WAYS]; WAYS],
    near_turn: [Offsets; 2],
    near_left: Offsets,
    near_top: Magnitudes,
}

/// How the next author is found, the commonest first.
const IN_TURN: usize = 0;
/// The one whose turn it was has stopped, or is late.
const NEXT_BUT_ONE: usize = 1;
const NEWCOMER: usize = 2;
const NEAR_TURN: usize = 3;
const AGAIN: usize = 4;
const AS_LEFT: usize = 5;
const NEAR_TOP: usize = 6;
const NEAR_LEFT: usize = 7;
const WAYS: usize = 8;

pub enum NextAuthor {
    Known { depth: usize, author: Author },
    Newcomer,
}

impl Authors {
    pub fn new(size: Size) -> Authors {
        Authors { size, ..Authors::default() }
    }

    /// `known` is a stream and a document.
    #[inline]
    pub fn next(&mut self, coder: &mut impl Coder, known: Option<(StreamId, u32)>) -> Result<NextAuthor, Malformed> {
        let depth = known.and_then(|key| self.depth_of(key));
        let how = match depth {
            None => NEWCOMER,
            Some(0) => AGAIN,
            Some(depth) if depth == self.depth => IN_TURN,
            Some(depth) if depth + 1 == self.depth => NEXT_BUT_ONE,
            Some(depth) if depth == self.left_depth => AS_LEFT,
            Some(depth) if depth < depth.abs_diff(self.depth).min(depth.abs_diff(self.left_depth)) => NEAR_TOP,
            Some(depth) if depth.abs_diff(self.left_depth) * 4 < depth.abs_diff(self.depth) => NEAR_LEFT,
            Some(_) => NEAR_TURN,
        };
        let ([last, before_last], known) = (self.last_how, depth.unwrap_or(0) as u64);
        let how = self.how[last][before_last].choice(coder, how);
        self.last_how = [how, last];
        let depth = match how {
            IN_TURN => self.depth,
            NEXT_BUT_ONE => self.depth.wrapping_sub(1),
            AGAIN => 0,
            AS_LEFT => self.left_depth,
            NEAR_TURN => {
                self.near_turn[usize::from(last == NEAR_TURN)].offset(coder, self.depth as u64, known) as usize
            }
            NEAR_LEFT => self.near_left.offset(coder, self.left_depth as u64, known) as usize,
            NEAR_TOP => coder.number(&mut self.near_top, known) as usize,
            _ => return Ok(NextAuthor::Newcomer),
        };
        Ok(NextAuthor::Known { depth, author: *self.at(depth).ok_or(Malformed)? })
    }

    /// Moves an author to the top who has gone on with what they were doing, and so is part of the round.
    #[inline]
    pub fn put_back_in_round(&mut self, depth: usize, author: Author) {
        self.put_on_top(depth, author);
        match self.last_how {
            [IN_TURN, _] => self.depth = depth,
            // One who has only just typed says nothing of the round. Two in a row show that it has become short.
            [how @ (AGAIN | NEAR_TOP), before] if how == AGAIN || before != NEAR_TOP => {}
            _ => self.left_depth = std::mem::replace(&mut self.depth, depth),
        }
    }

    /// Moves an author to the top, and leaves the round as long as it was.
    #[inline]
    pub fn put_on_top(&mut self, depth: usize, author: Author) {
        let number = self.order.remove(self.order.len() - 1 - depth);
        self.order.push(number);
        self.changes = self.changes.wrapping_add(1);
        self.authors[usize::from(number)] = (author, self.changes);
        self.depth += usize::from(depth > self.depth);
        self.left_depth += usize::from(depth > self.left_depth);
    }

    /// For the writer, which has to look authors up.
    pub fn add_and_index(&mut self, author: Author) {
        self.add(author);
        self.number_of.insert((author.next.stream, author.doc), self.order[self.order.len() - 1]);
    }

    pub fn add(&mut self, author: Author) {
        let deepest = self.order.first().map(|&number| &self.authors[usize::from(number)]);
        match deepest.filter(|(_, since)| self.changes.wrapping_sub(*since) >= self.size.pick(PATIENCE)) {
            Some((idle, _)) => drop(self.number_of.remove(&(idle.next.stream, idle.doc))),
            None => {
                self.order.insert(0, self.authors.len() as u16);
                push_sparingly(&mut self.authors, (author, 0));
            }
        }
        self.put_on_top(self.order.len() - 1, author);
    }

    /// By its stream and document, for the writer.
    #[inline]
    pub fn find(&self, key: (StreamId, u32)) -> Option<&Author> {
        self.number_of.get(&key).map(|&number| &self.authors[usize::from(number)].0)
    }

    /// Reads what [`Authors::next`] needs for any author.
    pub fn prefetch(&self) {
        std::hint::black_box((self.how, self.order.last().copied()));
    }

    #[inline]
    fn at(&self, depth: usize) -> Option<&Author> {
        self.order.iter().nth_back(depth).map(|&number| &self.authors[usize::from(number)].0)
    }

    #[inline]
    fn depth_of(&self, key: (StreamId, u32)) -> Option<usize> {
        if self.at(self.depth).is_some_and(|author| (author.next.stream, author.doc) == key) {
            return Some(self.depth);
        }
        let number = *self.number_of.get(&key)?;
        // Whole chunks are compared at once, which is several times faster than stopping at the match.
        let passed = self.order.rchunks(32).position(|chunk| chunk.contains(&number))? * 32;
        Some(passed + self.order.iter().rev().skip(passed).position(|&other| other == number)?)
    }
}
