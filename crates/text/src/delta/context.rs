//! What both ways of coding pieces share: the last step, and the deletes that no typing explains.

use super::ids::Ids;
use super::odds::{NumberOdds, Odds};
use crate::coding::Coder;
use crate::document::{FORGOTTEN, GAP};
use crate::sequence::run::LOWEST;
use crate::{Error, Id};
use smallvec::SmallVec;

/// How far down the stack, and how far back among the deletes, it looks.
pub const REACH: usize = 24;
/// The bottom of a stack deeper than this is dropped.
pub const DEEPEST: usize = 4096;

pub const BLOATED: Error = Error::Corrupt("they claim to hold more than they can");

/// What the previous step was, which is most of what predicts the next.
#[derive(Clone, Copy, PartialEq)]
pub enum Last {
    Live,
    Backspaced,
    Cleared,
    Deleted,
}

pub struct Context {
    pub ids: Ids,
    /// Newest first, without the backspaces.
    recent_deletes: Vec<Id>,
    /// The start of the last unrelated piece. A delete often comes just before it.
    pub unrelated: Id,
    pub left_key: u64,
    pub last: Last,
    pub thin: bool,
    /// How many more deletes may be read.
    allowance: u64,

    forgotten: Odds,
    gap: [Odds; 2],
    recent: [[Odds; 4]; 3],
    recency: [NumberOdds; 2],
    nearby: [Odds; 3],
    distance: [NumberOdds; 3],
    extra_deletes: [Odds; 2],
    extra_targets: bool,
}

impl Context {
    pub fn new(ids: Ids, thin: bool, allowance: u64) -> Context {
        let ([rare, even, sure], about) = ([2, 50, 96].map(Odds::percent), NumberOdds::about);
        Context {
            ids,
            recent_deletes: vec![FORGOTTEN],
            unrelated: FORGOTTEN,
            left_key: LOWEST,
            last: Last::Deleted,
            thin,
            allowance,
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

    /// A delete that is not a backspace over the piece just typed: a recent one, one near a known id, or any.
    pub fn stray_delete(&mut self, coder: &mut impl Coder, end: Option<Id>, context: usize, delete: Id) -> Id {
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
    pub fn more_deletes(&mut self, coder: &mut impl Coder, first: Id, all: &[Id]) -> Result<SmallVec<[Id; 1]>, Error> {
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

pub fn positive(coder: &mut impl Coder, odds: &mut NumberOdds, value: u64) -> u64 {
    coder.number(odds, value.wrapping_sub(1)).saturating_add(1)
}
