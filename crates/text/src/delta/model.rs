//! The steps of a script in few bits, by expecting what typing leaves behind.
//!
//! Someone who types `abc`, a backspace and `d` uses five ids, and leaves `ab`, `d` and a marker, in that order. So
//! `d` starts two ids past the end of `ab`, which opens a *hole*. The marker then starts the hole, and its delete ends
//! it. Other people's text nests inside a passage like brackets, so the places where a piece may start form a stack.

mod turns;

use super::ids::Ids;
use super::odds::{NumberOdds, Odds};
use super::script::{Action, Step};
use crate::bytes::zigzag;
use crate::coding::Coder;
use crate::document::{FORGOTTEN, GAP};
use crate::pieces::Piece;
use crate::sequence::run::LOWEST;
use crate::{Error, Id, Span};
use smallvec::SmallVec;
use turns::Turns;

/// How far down the stack, and how far back among the deletes, it looks.
const REACH: usize = 24;
/// The bottom of a stack deeper than this is dropped.
const DEEPEST: usize = 4096;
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

/// What the previous step was, which is most of what predicts the next.
#[derive(Clone, Copy, PartialEq)]
enum Last {
    Live,
    Backspaced,
    Cleared,
    Deleted,
}

/// How a piece's id relates to an earlier end.
#[derive(Clone, Copy, PartialEq)]
enum Start {
    Unrelated,
    Jumps,
    Resumes,
    FillsHole,
}

pub const BLOATED: Error = Error::Corrupt("they claim to hold more than they can");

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
    ids: Ids,
    ends: Vec<End>,
    /// For [`Typists::Several`], it codes the pieces.
    turns: Option<Box<Turns>>,
    /// Newest first, without the backspaces.
    recent_deletes: Vec<Id>,
    /// The start of the last unrelated piece. A delete often comes just before it.
    unrelated: Id,
    left_key: u64,
    last: Last,
    thin: bool,
    /// How many more deletes may be read.
    allowance: u64,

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
    forgotten: Odds,
    gap: [Odds; 2],
    recent: [[Odds; 4]; 3],
    recency: [NumberOdds; 2],
    nearby: [Odds; 3],
    distance: [NumberOdds; 3],
    extra_deletes: [Odds; 2],
    extra_targets: bool,
}

impl Model {
    pub fn new(ids: Ids, Shape { thin, skip_bits, allowance }: Shape, typists: Typists) -> Model {
        let [rare, unlikely, even, likely, sure] = [2, 20, 50, 80, 96].map(Odds::percent);
        let about = NumberOdds::about;
        Model {
            ids,
            ends: Vec::new(),
            turns: (typists == Typists::Several).then(|| Box::new(Turns::new())),
            recent_deletes: vec![FORGOTTEN],
            unrelated: FORGOTTEN,
            left_key: LOWEST,
            last: Last::Deleted,
            thin,
            allowance,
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
            forgotten: sure,
            gap: [rare, even],
            recent: [[even; 4]; 3],
            recency: [about(0); 2],
            nearby: [even; 3],
            distance: [about(2); 3],
            extra_deletes: [rare, even],
            extra_targets: false,
        }
    }

    pub fn step(&mut self, coder: &mut impl Coder, step: &Step) -> Result<Step, Error> {
        let (last, open) = (self.last as usize, self.ends.iter().rev().take(2).any(|end| end.hole_end > 0));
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
                self.stray_delete(coder, None, usize::from(skips), deletes.first().copied().unwrap_or(FORGOTTEN));
            self.last = Last::Deleted;
            Action::Delete { len, deletes: self.more_deletes(coder, first, deletes)? }
        };
        Ok(Step { skip, action })
    }

    fn piece(&mut self, coder: &mut impl Coder, piece: &Piece, skip: u64) -> Result<Piece, Error> {
        if let Some(mut turns) = self.turns.take() {
            let piece = turns.piece(self, coder, piece);
            self.turns = Some(turns);
            return piece;
        }
        let (id, start, from) = self.start(coder, piece.span.start, skip);
        let key = self.key(coder, id, start, from, piece.key);
        let mut hole_end = from.map_or(0, |from| from.hole_end);
        let hole = hole_end.saturating_sub(id.counter);
        let cleared = from.map_or(self.last == Last::Cleared, |from| from.cleared);
        let odds = &mut self.live[start as usize][self.last as usize][usize::from(cleared)];
        let live = coder.flag(odds, piece.is_live());
        let context = if hole > 0 { 3 + hole.ilog2().clamp(1, 3) as usize - 1 } else { (start as usize).min(2) };
        let span = Span {
            start: id,
            len: positive(coder, &mut self.len[context][usize::from(live || cleared)], piece.span.len),
        };

        let (mut deletes, mut continues) = (SmallVec::new(), true);
        self.last = Last::Live;
        if !live {
            // Try the delete that is easiest to guess first. The order of a marker's deletes means nothing.
            let (end, has) = (span.end(), |guess| piece.deletes.contains(&guess));
            let (hole_last, fills) = (Id { counter: hole_end.wrapping_sub(1), ..id }, end.counter < hole_end);
            self.last = Last::Backspaced;
            let first = if fills && coder.flag(&mut self.ends_hole[usize::from(hole < 8)], has(hole_last)) {
                (hole_end, continues) = (hole_last.counter, hole_last != end);
                hole_last
            } else if coder.flag(&mut self.follows[start as usize][usize::from(span.len == 1)], has(end)) {
                continues = false;
                end
            } else {
                self.last = Last::Cleared;
                let context = if cleared { 2 } else { 1 };
                self.stray_delete(coder, Some(end), context, piece.deletes.first().copied().unwrap_or(FORGOTTEN))
            };
            deletes = self.more_deletes(coder, first, &piece.deletes)?;
        }
        self.left_key = if key == LOWEST { LOWEST } else { key.wrapping_add(span.len) };
        if self.ends.len() > DEEPEST {
            self.ends.drain(..DEEPEST / 2);
        }
        if continues {
            let cleared = self.last == Last::Cleared && !self.thin;
            self.ends.push(End { id: span.end(), key: self.left_key, hole_end, cleared });
        }
        Ok(Piece { span, key, deletes })
    }

    /// A piece's first id, and the end that it starts from.
    fn start<C: Coder>(&mut self, coder: &mut C, id: Id, skip: u64) -> (Id, Start, Option<End>) {
        let (last, depth) = (self.last as usize, if C::READS { None } else { self.cheapest_end(id) });
        if self.ends.is_empty() || !coder.flag(&mut self.related[last][usize::from(skip > 0)], depth.is_some()) {
            self.unrelated = self.ids.id(coder, id);
            return (self.unrelated, Start::Unrelated, None);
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
                .extend((!self.thin && from.key != LOWEST && !odd).then_some(End { hole_end: id.counter, ..from }));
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
        ends.map(cost).min().filter(|&(bits, _)| bits < 4 || bits + 2 < self.ids.cost(id)).map(|(_, depth)| depth)
    }

    fn key(&mut self, coder: &mut impl Coder, id: Id, start: Start, from: Option<End>, key: u64) -> u64 {
        let context = from.map_or(usize::from(self.left_key == LOWEST), |from| 2 * usize::from(from.key == LOWEST));
        if coder.flag(&mut self.lowest[context], key == LOWEST) {
            return LOWEST;
        }
        let Some(from) = from.filter(|from| from.key != LOWEST) else {
            return self.ids.key(coder, id, self.left_key, key);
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

    /// A delete that is not a backspace over the piece just typed: a recent one, one near a known id, or any.
    fn stray_delete(&mut self, coder: &mut impl Coder, end: Option<Id>, context: usize, delete: Id) -> Id {
        let is_piece = usize::from(end.is_some());
        if self.thin && coder.flag(&mut self.forgotten, delete == FORGOTTEN || delete == GAP) {
            return if coder.flag(&mut self.gap[is_piece], delete == GAP) { GAP } else { FORGOTTEN };
        }
        let recency = self.recent_deletes.iter().position(|&recent| recent == delete);
        let delete = if coder.flag(&mut self.recent[context][self.last as usize], recency.is_some()) {
            let recency = coder.number(&mut self.recency[is_piece], recency.unwrap_or(0) as u64) as usize;
            self.recent_deletes.remove(recency.min(self.recent_deletes.len() - 1))
        } else {
            self.new_delete(coder, [Some(self.recent_deletes[0]), Some(self.unrelated), end], delete)
        };
        self.recent_deletes.truncate(REACH);
        self.recent_deletes.insert(0, delete);
        delete
    }

    fn new_delete(&mut self, coder: &mut impl Coder, landmarks: [Option<Id>; 3], delete: Id) -> Id {
        for (kind, landmark) in landmarks.into_iter().enumerate() {
            let Some(landmark) = landmark.filter(|&landmark| landmark != FORGOTTEN) else { continue };
            let near = landmark.stream == delete.stream && landmark.counter.abs_diff(delete.counter) < 100;
            if coder.flag(&mut self.nearby[kind], near) {
                return Id { counter: self.distance[kind].near(coder, landmark.counter, delete.counter), ..landmark };
            }
        }
        self.ids.id(coder, delete)
    }

    /// All of a marker's deletes, once the `first` is known.
    fn more_deletes(&mut self, coder: &mut impl Coder, first: Id, all: &[Id]) -> Result<SmallVec<[Id; 1]>, Error> {
        let (mut deletes, mut others) = (SmallVec::from_buf([first]), all.iter().filter(|&&delete| delete != first));
        loop {
            let other = others.next();
            if !coder
                .flag(&mut self.extra_deletes[usize::from(self.extra_targets && deletes.len() == 1)], other.is_some())
            {
                self.extra_targets = deletes.len() > 1;
                deletes.sort_unstable();
                return Ok(deletes);
            }
            self.allowance = self.allowance.checked_sub(1).ok_or(BLOATED)?;
            deletes.push(self.stray_delete(coder, None, 2, other.copied().unwrap_or(FORGOTTEN)));
        }
    }
}

fn positive(coder: &mut impl Coder, odds: &mut NumberOdds, value: u64) -> u64 {
    coder.number(odds, value.wrapping_sub(1)).saturating_add(1)
}
