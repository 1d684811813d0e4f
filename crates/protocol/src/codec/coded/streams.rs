//! The streams that a link has mentioned, and which of them comes next.
//!
//! People who type at the same time take turns, in much the same order round after round. So streams are kept in the
//! order of their last change, and the next is usually found at the depth where the last one was.

use super::letters::Typed;
use super::places::Cursor;
use super::range::{Coder, Magnitudes, Offsets, Table};
use crate::codec::{Malformed, require};
use driftline_text::StreamId;
use rustc_hash::FxHashMap;

/// When they are all taken, slots are reused in turn. A forgotten stream only costs its full name again.
const SLOTS: usize = 2048;

/// What a stream did last, as far as this link has seen.
#[derive(Clone, Copy)]
pub struct Stream {
    pub id: StreamId,
    pub next: u64,
    /// The link's number for its document, or 0 if it has only been named by others.
    pub doc: u32,
    pub basis: u64,
    pub clock: u64,
    pub cursor: Cursor,
    pub typed: Typed,
    /// Its last two moves.
    pub moves: [u8; 2],
}

#[derive(Default)]
pub struct Streams {
    pub slots: Vec<Stream>,
    slot_of: FxHashMap<StreamId, u16>,
    mentioned: usize,
    /// Slots by their last change, the newest last. Depths count from that end.
    turns: Vec<u16>,
    depth: usize,
    last_turn: usize,
    odds: StreamOdds,
}

#[derive(Default)]
struct StreamOdds {
    turn: [Table<4>; 5],
    near: [Offsets; 2],
    any: Magnitudes,
    is_new: Table<2>,
    slot: Table<SLOTS>,
}

/// How the next change's stream is given.
const IN_TURN: usize = 0;
const AGAIN: usize = 1;
const NEAR: usize = 2;
const FAR: usize = 3;
const END: usize = 4;

/// The stream whose change is being coded.
pub struct Turn {
    pub slot: usize,
    /// Below 5.
    pub how: usize,
    depth: usize,
}

impl Streams {
    /// `None` is the end of the batch.
    #[inline]
    pub fn turn(&mut self, coder: &mut impl Coder, known: Option<StreamId>) -> Result<Option<Turn>, Malformed> {
        let depth = known.and_then(|id| self.depth_of(id));
        let how = match depth {
            None if known.is_none() => END,
            Some(0) => AGAIN,
            Some(depth) if depth == self.depth => IN_TURN,
            Some(depth) if depth <= self.depth + self.depth / 4 + 8 => NEAR,
            _ => FAR,
        };
        let how = coder.choice(&mut self.odds.turn[self.last_turn], how);
        let was_near = std::mem::replace(&mut self.last_turn, how) == NEAR;
        let depth = match how {
            IN_TURN => self.depth,
            AGAIN => 0,
            NEAR => {
                let odds = &mut self.odds.near[usize::from(was_near)];
                coder.offset(odds, self.depth as u64, depth.unwrap_or(0) as u64) as usize
            }
            FAR => match coder.number(&mut self.odds.any, depth.map_or(0, |depth| depth as u64 + 1)).checked_sub(1) {
                Some(depth) => depth as usize,
                None => {
                    let slot = self.introduce(coder, known)?;
                    self.depth_of(self.slots[slot].id).ok_or(Malformed)?
                }
            },
            _ => return Ok(None),
        };
        let slot = *self.turns.iter().nth_back(depth).ok_or(Malformed)?;
        Ok(Some(Turn { slot: slot.into(), how, depth }))
    }

    /// `went_on` says that the stream was in the middle of something, and so is part of the round.
    #[inline]
    pub fn end_turn(&mut self, turn: Turn, stream: Stream, went_on: bool) {
        // Its slot may have been reused meanwhile, by a change that named thousands of new streams.
        if self.slots[turn.slot].id == stream.id {
            self.slots[turn.slot] = stream;
        }
        if turn.depth > 0 {
            let at = self.turns.len() - 1 - turn.depth;
            let slot = self.turns.remove(at);
            self.turns.push(slot);
            if went_on {
                self.depth = turn.depth;
            } else if turn.depth > self.depth {
                self.depth += 1;
            }
        }
    }

    /// A stream that an edit names. Gives its slot.
    pub fn name(&mut self, coder: &mut impl Coder, known: Option<StreamId>) -> Result<usize, Malformed> {
        let slot = known.and_then(|id| self.slot_of.get(&id).copied());
        if coder.symbol(&mut self.odds.is_new, slot.is_none().into()) == 1 {
            return self.introduce(coder, known);
        }
        let slot = coder.symbol(&mut self.odds.slot, slot.unwrap_or(0).into());
        require(slot < self.slots.len()).map(|()| slot)
    }

    pub fn next_of(&self, id: StreamId) -> Option<u64> {
        self.slot_of.get(&id).map(|&slot| self.slots[usize::from(slot)].next)
    }

    #[inline]
    fn depth_of(&self, id: StreamId) -> Option<usize> {
        if self.turns.iter().nth_back(self.depth).is_some_and(|&slot| self.slots[usize::from(slot)].id == id) {
            return Some(self.depth);
        }
        let slot = *self.slot_of.get(&id)?;
        // Whole chunks are compared at once, which is several times faster than stopping at the match.
        let passed = self.turns.rchunks(32).position(|chunk| chunk.contains(&slot))? * 32;
        Some(passed + self.turns.iter().rev().skip(passed).position(|&other| other == slot)?)
    }

    fn introduce(&mut self, coder: &mut impl Coder, known: Option<StreamId>) -> Result<usize, Malformed> {
        let id = StreamId(coder.bits(known.map_or(0, |id| id.0), 64));
        let slot = self.mentioned % SLOTS;
        require(self.slot_of.insert(id, slot as u16).is_none())?;
        self.mentioned += 1;
        let (cursor, typed) = Default::default();
        let stream = Stream { id, next: 0, doc: 0, basis: 0, clock: 0, cursor, typed, moves: [0; 2] };
        if let Some(old) = self.slots.get_mut(slot) {
            self.slot_of.remove(&std::mem::replace(old, stream).id);
        } else {
            self.slots.push(stream);
            self.turns.insert(0, slot as u16);
        }
        Ok(slot)
    }
}
