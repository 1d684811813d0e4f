//! The steps of a script in few bits, by expecting what typing leaves behind.
//!
//! Someone who types `abc`, a backspace and `d` uses five ids, and leaves `ab`, `d` and a marker, in that order. So
//! `d` starts two ids past the end of `ab`, which opens a *hole*. The marker then starts the hole, and its delete ends
//! it. Other people's text nests inside a passage like brackets, so the places where a piece may start form a stack.

use super::context::{Context, DEEPEST, Last, REACH, positive};
use super::ids::Ids;
use super::odds::{NumberOdds, Odds};
use super::script::{Action, Step};
use super::turns::Turns;
use crate::bytes::zigzag;
use crate::coding::Coder;
use crate::document::FORGOTTEN;
use crate::pieces::Piece;
use crate::sequence::run::LOWEST;
use crate::{Error, Id, Span};
use smallvec::SmallVec;

/// A jump up to this long is taken for a hole.
const LONGEST_HOLE: u64 = 400;

/// Where an earlier piece ended.
#[derive(Clone, Copy)]
struct End {
    id: Id,
    key: u64,
    /// The counter at which the hole that starts here ends, or zero.
    hole_end: u64,
    /// Whether the piece went in a range delete.
    cleared: bool,
}

/// How a piece's id relates to an earlier end.
#[derive(Clone, Copy, PartialEq)]
enum Start {
    Unrelated,
    Jumps,
    Resumes,
    FillsHole,
}

/// What the pieces are expected to come from. Writer and reader must be given the same.
#[derive(Clone, Copy, PartialEq)]
pub enum Typists {
    /// One for each stream. It starts from good guesses, which suits a short delta.
    One,
    /// Any number. It has more to learn.
    Several,
}

/// What a delta's header says about its steps.
pub struct Shape {
    pub thin: bool,
    pub skip_bits: u32,
    /// How many deletes it may have beyond one for each marker.
    pub allowance: u64,
}

pub struct Model {
    cx: Context,
    ends: Vec<End>,
    /// For [`Typists::Several`], it codes the pieces.
    turns: Option<Box<Turns>>,

    skips: [[Odds; 2]; 4],
    skip: NumberOdds,
    adds: [[Odds; 2]; 4],
    restates: Odds,
    delete_len: [NumberOdds; 2],
    related: [[Odds; 2]; 4],
    depth: [[NumberOdds; 2]; 4],
    resumes: [[[Odds; 2]; 2]; 4],
    backwards: Odds,
    odd_jump: Odds,
    jump: [NumberOdds; 3],
    live: [[[Odds; 2]; 4]; 4],
    len: [[NumberOdds; 2]; 6],
    lowest: [Odds; 3],
    key_continues: [Odds; 3],
    key_jump: NumberOdds,
    ends_hole: [Odds; 2],
    follows: [[Odds; 2]; 4],
}

impl Model {
    pub fn new(ids: Ids, Shape { thin, skip_bits, allowance }: Shape, typists: Typists) -> Model {
        let [rare, unlikely, even, likely, sure] = [2, 20, 50, 80, 96].map(Odds::percent);
        let about = NumberOdds::about;
        Model {
            cx: Context::new(ids, thin, allowance),
            ends: Vec::new(),
            turns: (typists == Typists::Several).then(|| Box::new(Turns::new())),
            skips: [[unlikely, rare], [likely, rare], [even, rare], [likely, rare]],
            skip: about(skip_bits),
            adds: [[sure, likely], [even, likely], [likely, likely], [even, likely]],
            restates: rare,
            delete_len: [about(0), about(5)],
            related: [[likely, rare], [likely, rare], [likely, rare], [even, rare]],
            depth: [[about(0); 2]; 4],
            resumes: [[[unlikely, sure], [likely, sure]]; 4],
            backwards: unlikely,
            odd_jump: unlikely,
            jump: [about(0), about(4), about(5)],
            live: [[[sure, even]; 4], [[sure, unlikely]; 4], [[even, unlikely]; 4], [[rare, rare]; 4]],
            len: [[about(0), about(2)]; 6],
            lowest: [rare, rare, even],
            key_continues: [likely, unlikely, sure],
            key_jump: about(6),
            ends_hole: [even, sure],
            follows: [[rare, if thin { rare } else { even }]; 4],
        }
    }

    pub fn step(&mut self, coder: &mut impl Coder, step: &Step) -> Result<Step, Error> {
        let (last, open) = (self.cx.last as usize, self.ends.iter().rev().take(2).any(|end| end.hole_end > 0));
        let skips = coder.flag(&mut self.skips[last][usize::from(open)], step.skip > 0);
        let skip = if skips { positive(coder, &mut self.skip, step.skip) } else { 0 };
        if skips {
            self.ends.iter_mut().rev().take(REACH).for_each(|end| end.hole_end = 0);
        }
        let nothing = Piece { span: FORGOTTEN.into(), key: LOWEST, deletes: SmallVec::new() };
        let (piece, len, deletes, barrier) = match &step.action {
            Action::Add(piece) => (Some(piece), 1, &[][..], None),
            Action::Delete { len, deletes } => (None, *len, &deletes[..], None),
            Action::Restate { barrier } => (None, 1, &[][..], Some(*barrier)),
        };
        let action = if coder.flag(&mut self.adds[last][usize::from(skips)], piece.is_some()) {
            Action::Add(self.piece(coder, piece.unwrap_or(&nothing), skip)?)
        } else if coder.flag(&mut self.restates, barrier.is_some()) {
            Action::Restate { barrier: coder.uniform(2, barrier.unwrap_or(false).into()) == 1 }
        } else {
            let len = positive(coder, &mut self.delete_len[usize::from(skips)], len);
            let first =
                self.cx.stray_delete(coder, None, usize::from(skips), deletes.first().copied().unwrap_or(FORGOTTEN));
            self.cx.last = Last::Deleted;
            Action::Delete { len, deletes: self.cx.more_deletes(coder, first, deletes)? }
        };
        Ok(Step { skip, action })
    }

    fn piece(&mut self, coder: &mut impl Coder, piece: &Piece, skip: u64) -> Result<Piece, Error> {
        if let Some(turns) = &mut self.turns {
            return turns.piece(&mut self.cx, coder, piece);
        }
        let (id, start, from) = self.start(coder, piece.span.start, skip);
        let key = self.key(coder, id, start, from, piece.key);
        let mut hole_end = from.map_or(0, |from| from.hole_end);
        let hole = hole_end.saturating_sub(id.counter);
        let cleared = from.map_or(self.cx.last == Last::Cleared, |from| from.cleared);
        let odds = &mut self.live[start as usize][self.cx.last as usize][usize::from(cleared)];
        let live = coder.flag(odds, piece.is_live());
        let context = if hole > 0 { 3 + hole.ilog2().clamp(1, 3) as usize - 1 } else { (start as usize).min(2) };
        let span = Span {
            start: id,
            len: positive(coder, &mut self.len[context][usize::from(live || cleared)], piece.span.len),
        };

        let (mut deletes, mut continues) = (SmallVec::new(), true);
        self.cx.last = Last::Live;
        if !live {
            // Try the delete that is easiest to guess first. The order of a marker's deletes means nothing.
            let (end, has) = (span.end(), |guess| piece.deletes.contains(&guess));
            let (hole_last, fills) = (Id { counter: hole_end.wrapping_sub(1), ..id }, end.counter < hole_end);
            self.cx.last = Last::Backspaced;
            let first = if fills && coder.flag(&mut self.ends_hole[usize::from(hole < 8)], has(hole_last)) {
                (hole_end, continues) = (hole_last.counter, hole_last != end);
                hole_last
            } else if coder.flag(&mut self.follows[start as usize][usize::from(span.len == 1)], has(end)) {
                continues = false;
                end
            } else {
                self.cx.last = Last::Cleared;
                let context = if cleared { 2 } else { 1 };
                self.cx.stray_delete(coder, Some(end), context, piece.deletes.first().copied().unwrap_or(FORGOTTEN))
            };
            deletes = self.cx.more_deletes(coder, first, &piece.deletes)?;
        }
        self.cx.left_key = if key == LOWEST { LOWEST } else { key.wrapping_add(span.len) };
        if self.ends.len() > DEEPEST {
            self.ends.drain(..DEEPEST / 2);
        }
        if continues {
            let cleared = self.cx.last == Last::Cleared && !self.cx.thin;
            self.ends.push(End { id: span.end(), key: self.cx.left_key, hole_end, cleared });
        }
        Ok(Piece { span, key, deletes })
    }

    /// A piece's first id, and the end that it starts from.
    fn start<C: Coder>(&mut self, coder: &mut C, id: Id, skip: u64) -> (Id, Start, Option<End>) {
        let (last, depth) = (self.cx.last as usize, if C::READS { None } else { self.cheapest_end(id) });
        if self.ends.is_empty() || !coder.flag(&mut self.related[last][usize::from(skip > 0)], depth.is_some()) {
            self.cx.unrelated = self.cx.ids.id(coder, id);
            return (self.cx.unrelated, Start::Unrelated, None);
        }
        let top_is_hole = self.ends.last().is_some_and(|top| top.hole_end > 0);
        let depth = coder.number(&mut self.depth[last][usize::from(top_is_hole)], depth.unwrap_or(0) as u64);
        let index = (self.ends.len() - 1).saturating_sub(depth as usize);
        let from = self.ends[index];
        if coder.flag(&mut self.resumes[last][usize::from(depth > 0)][usize::from(from.hole_end > 0)], id == from.id) {
            self.ends.truncate(index);
            return (from.id, if from.hole_end > 0 { Start::FillsHole } else { Start::Resumes }, Some(from));
        }
        let distance = id.counter.abs_diff(from.id.counter);
        if coder.flag(&mut self.backwards, id.counter < from.id.counter) {
            let counter = from.id.counter.wrapping_sub(positive(coder, &mut self.jump[2], distance));
            return (Id { counter, ..from.id }, Start::Jumps, Some(End { hole_end: 0, ..from }));
        }
        // Backspaces leave a hole of an even length.
        let odd = coder.flag(&mut self.odd_jump, distance % 2 == 1);
        let pairs = positive(coder, &mut self.jump[usize::from(odd)], distance.div_ceil(2));
        let id = from.id.plus(pairs.wrapping_mul(2).wrapping_sub(odd.into()));
        if pairs < LONGEST_HOLE / 2 {
            // Markers fill a hole, unless they have been left out or purged.
            self.ends.truncate(index);
            self.ends
                .extend((!self.cx.thin && from.key != LOWEST && !odd).then_some(End { hole_end: id.counter, ..from }));
        }
        (id, Start::Jumps, Some(End { hole_end: if id.counter < from.hole_end { from.hole_end } else { 0 }, ..from }))
    }

    /// How deep the end lies from which `id` is cheapest to reach, if that beats naming it outright.
    fn cheapest_end(&self, id: Id) -> Option<usize> {
        let ends = self.ends.iter().rev().take(REACH).enumerate().filter(|(_, end)| end.id.stream == id.stream);
        let cost = |(depth, end): (usize, &End)| match zigzag(id.counter, end.id.counter) {
            0 => (0, depth),
            distance => (distance.ilog2() + 2 * (distance % 2) as u32 + 2 * (depth + 1).ilog2(), depth),
        };
        ends.map(cost).min().filter(|&(bits, _)| bits < 4 || bits + 2 < self.cx.ids.cost(id)).map(|(_, depth)| depth)
    }

    fn key(&mut self, coder: &mut impl Coder, id: Id, start: Start, from: Option<End>, key: u64) -> u64 {
        let context = from.map_or(usize::from(self.cx.left_key == LOWEST), |from| 2 * usize::from(from.key == LOWEST));
        if coder.flag(&mut self.lowest[context], key == LOWEST) {
            return LOWEST;
        }
        let Some(from) = from.filter(|from| from.key != LOWEST) else {
            return self.cx.ids.key(coder, id, self.cx.left_key, key);
        };
        // Half of a hole's ids are characters, and only those use up keys.
        let jump = id.counter.wrapping_sub(from.id.counter) as i64;
        let guess = from.key.wrapping_add_signed(jump / 2);
        let context = if start == Start::Jumps { usize::from(!matches!(jump, 2 | 4 | 6 | 8)) } else { 2 };
        if coder.flag(&mut self.key_continues[context], key == guess) {
            return guess;
        }
        self.key_jump.near(coder, from.key.wrapping_add_signed(jump), key)
    }
}
