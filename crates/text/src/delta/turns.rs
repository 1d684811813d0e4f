//! The pieces of a segment, in which several people may have typed through one peer at once.
//!
//! They then take turns at one stream's ids, so each key is a piece of its own. But the ids at one cursor lie about equally far
//! apart, by its *pace*. A step of three paces shows a backspace, and says where its marker and its delete will be. With one
//! typist the pace is one.

use super::context::{Context, DEEPEST, Last, REACH, positive};
use super::odds::{NumberOdds, Odds, SmallOdds};
use crate::bytes::{unzigzag, zigzag};
use crate::coding::Coder;
use crate::document::FORGOTTEN;
use crate::pieces::Piece;
use crate::sequence::run::LOWEST;
use crate::{Error, Id, Span};
use smallvec::SmallVec;

/// Zero stands for one that is not known.
const PACES: usize = 16;
/// A backspace comes within so many ids of the key that it deletes.
const LONGEST_TURN: u64 = 200;

/// Where a later piece may go on.
#[derive(Clone, Copy)]
struct Cursor {
    /// The end of an earlier piece.
    id: Id,
    key: u64,
    pace: u64,
    /// If typing has gone on from here already, the counter at which it did. Otherwise zero.
    hole_end: u64,
    /// Of that piece, unless it is live.
    delete: Option<Id>,
}

impl Cursor {
    fn is_hole(&self) -> bool {
        self.hole_end > 0
    }

    /// Whether a key and its backspace fit into a `jump` from here.
    fn may_have_skipped(&self, jump: u64) -> bool {
        jump >= 2 * self.pace.max(1) && self.key != LOWEST
    }

    fn pace_after(&self, jump: u64) -> u64 {
        if jump < PACES as u64 - 1 && (self.pace == 0 || jump < 2 * self.pace) { jump + 1 } else { self.pace }
    }
}

/// How a piece began.
#[derive(Clone, Copy)]
enum Origin {
    Unrelated,
    LastPiece,
    EarlierPiece,
    Hole,
}

pub struct Turns {
    cursors: Vec<Cursor>,
    /// How many pieces in a row have gone on from the one before.
    streak: usize,
    /// Zero for an unrelated piece. By the last piece, by which of the top two cursors are holes, and by the streak.
    depth: [[[NumberOdds; 4]; 4]; 4],
    /// By the pace. Those from holes come second, and those from placeholders third.
    jump: [[SmallOdds; PACES]; 3],
    lowest: [Odds; 4],
    /// The ids of a jump that took no key, by its length.
    keyless: [SmallOdds; 2 * PACES],
    live: [[Odds; 3]; 4],
    len: [[NumberOdds; 4]; 4],
    backspaced: [[Odds; 2]; 4],
    backspace: [[SmallOdds; PACES]; 2],
    same_delete: [Odds; 4],
}

impl Turns {
    pub fn new() -> Turns {
        Turns {
            cursors: Vec::new(),
            streak: 0,
            depth: [[[NumberOdds::about(1); 4]; 4]; 4],
            jump: [[SmallOdds::new(); PACES]; 3],
            lowest: [Odds::EVEN; 4],
            keyless: [SmallOdds::new(); 2 * PACES],
            live: [[Odds::EVEN; 3]; 4],
            len: [[NumberOdds::about(0); 4]; 4],
            backspaced: [[Odds::EVEN; 2]; 4],
            backspace: [[SmallOdds::new(); PACES]; 2],
            same_delete: [Odds::EVEN; 4],
        }
    }

    pub fn piece(&mut self, cx: &mut Context, coder: &mut impl Coder, piece: &Piece) -> Result<Piece, Error> {
        let (origin, mut at) = self.start(cx, coder, piece);
        let state = if matches!(origin, Origin::Unrelated) { 2 } else { usize::from(at.delete.is_some()) };
        let is_live = coder.flag(&mut self.live[origin as usize][state], piece.is_live());
        let kind = if at.key == LOWEST { 3 } else { at.pace.min(2) as usize };
        let span = Span { start: at.id, len: positive(coder, &mut self.len[origin as usize][kind], piece.span.len) };
        let (key, mut deletes, mut goes_on) = (at.key, SmallVec::new(), true);
        (at.id, at.key) = (span.end(), if key == LOWEST { LOWEST } else { key.wrapping_add(span.len) });
        if is_live {
            (cx.last, at.delete) = (Last::Live, None);
        } else if let Some(backspace) = self.backspace(coder, origin, &at, span.len, &piece.deletes) {
            goes_on = at.may_have_skipped(backspace.counter.wrapping_sub(at.id.counter));
            (cx.last, at.hole_end) = (Last::Backspaced, backspace.counter);
            deletes = cx.more_deletes(coder, backspace, &piece.deletes)?;
        } else {
            let odds = &mut self.same_delete[origin as usize];
            let same = at.delete.filter(|delete| coder.flag(odds, piece.deletes.contains(delete)));
            let (first, context) = (piece.deletes.first().copied().unwrap_or(FORGOTTEN), (origin as usize).min(2));
            let first = same.unwrap_or_else(|| cx.stray_delete(coder, Some(at.id), context, first));
            (cx.last, at.delete) = (Last::Cleared, Some(first));
            deletes = cx.more_deletes(coder, first, &piece.deletes)?;
        }
        if self.cursors.len() > DEEPEST {
            self.cursors.drain(..DEEPEST / 2);
        }
        cx.left_key = at.key;
        self.cursors.extend(goes_on.then_some(at));
        Ok(Piece { span, key, deletes })
    }

    /// A cursor at the piece's first character.
    fn start<C: Coder>(&mut self, cx: &mut Context, coder: &mut C, piece: &Piece) -> (Origin, Cursor) {
        let (id, is_lowest) = (piece.span.start, piece.key == LOWEST);
        let depth = if C::READS { 0 } else { self.nearest(id, cx.ids.cost(id)).map_or(0, |depth| depth + 1) };
        let holes = self.cursors.iter().rev().take(2).fold(0, |all, it| 2 * all + usize::from(it.is_hole()));
        let odds = &mut self.depth[cx.last as usize][holes][self.streak.div_ceil(4).min(3)];
        let depth = coder.number(odds, depth as u64).min(self.cursors.len() as u64) as usize;
        self.streak = if depth == 1 { self.streak + 1 } else { 0 };
        let Some(from) = self.cursors.drain(self.cursors.len() - depth..).next() else {
            cx.unrelated = cx.ids.id(coder, id);
            let key = match coder.flag(&mut self.lowest[usize::from(cx.left_key == LOWEST)], is_lowest) {
                true => LOWEST,
                false => cx.ids.key(coder, cx.unrelated, cx.left_key, piece.key),
            };
            return (Origin::Unrelated, Cursor { id: cx.unrelated, key, pace: 0, hole_end: 0, delete: None });
        };
        let kind = if from.key == LOWEST { 2 } else { usize::from(from.is_hole()) };
        let jump = coder.number(&mut self.jump[kind][from.pace as usize], id.counter.wrapping_sub(from.id.counter));
        let (id, pace) = (Id { counter: from.id.counter.wrapping_add(jump), ..from.id }, from.pace_after(jump));
        let hole_pace = if from.pace == 0 && jump < 3 * PACES as u64 - 1 { (jump + 1) / 3 } else { from.pace };
        self.cursors.extend(from.may_have_skipped(jump).then_some(Cursor {
            hole_end: id.counter,
            pace: hole_pace,
            ..from
        }));
        let key = if coder.flag(&mut self.lowest[2 + usize::from(from.key == LOWEST)], is_lowest) {
            LOWEST
        } else if from.key == LOWEST {
            cx.ids.key(coder, id, cx.left_key, piece.key)
        } else {
            let (odds, most) =
                (&mut self.keyless[jump.min(2 * PACES as u64 - 1) as usize], from.key.wrapping_add(jump));
            unzigzag(coder.number(odds, zigzag(piece.key, most)), most)
        };
        let origin = match depth {
            _ if from.is_hole() => Origin::Hole,
            1 => Origin::LastPiece,
            _ => Origin::EarlierPiece,
        };
        (origin, Cursor { id, key, pace, ..from })
    }

    /// How deep the cursor lies from which `id` is cheapest to reach, if that beats so many `bits`.
    fn nearest(&self, id: Id, bits: u32) -> Option<usize> {
        let reaches =
            |it: &Cursor| it.id.stream == id.stream && it.id <= id && (!it.is_hole() || id.counter < it.hole_end);
        let cursors = self.cursors.iter().rev().take(2 * REACH).enumerate().filter(|(_, it)| reaches(it));
        let cost =
            |(depth, it): (usize, &Cursor)| ((id.counter - it.id.counter + 1).ilog2() + (depth + 1).ilog2(), depth);
        cursors.map(cost).min().filter(|&(cost, _)| cost < 6 || cost + 6 < bits).map(|(_, depth)| depth)
    }

    /// The one of these `deletes` that was typed soon after the piece that ends `at` this cursor, if any was.
    fn backspace(
        &mut self,
        coder: &mut impl Coder,
        origin: Origin,
        at: &Cursor,
        len: u64,
        deletes: &[Id],
    ) -> Option<Id> {
        let limit = if at.is_hole() { at.hole_end } else { at.id.counter.saturating_add(LONGEST_TURN) };
        let delete =
            deletes.iter().find(|it| it.stream == at.id.stream && (at.id.counter..limit).contains(&it.counter));
        coder.flag(&mut self.backspaced[origin as usize][usize::from(len == 1)], delete.is_some()).then_some(())?;
        let (odds, counter) =
            (&mut self.backspace[usize::from(at.is_hole())][at.pace as usize], delete.map_or(0, |it| it.counter));
        let counter = match at.is_hole() {
            true => limit.wrapping_sub(coder.number(odds, limit.wrapping_sub(counter))),
            false => at.id.counter.wrapping_add(coder.number(odds, counter.wrapping_sub(at.id.counter))),
        };
        Some(Id { counter, ..at.id })
    }
}
