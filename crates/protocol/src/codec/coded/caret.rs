//! A guess at where each author is typing, made from their edits alone.

use driftline_text::{Id, Span, StreamId};

pub const NOWHERE: Id = Id { stream: StreamId(0), counter: 0 };

/// A guess at the character left of an author's caret, made without the document.
#[derive(Clone, Copy)]
pub struct Caret {
    /// Which of the author's 64 counters below `end` were typed here and not taken back, the newest lowest.
    trail: u64,
    end: u64,
    /// What is left of the trail.
    origin: Id,
    /// Where it was before it last jumped.
    pub earlier: Id,
}

impl Default for Caret {
    fn default() -> Caret {
        Caret { trail: 0, end: 0, origin: NOWHERE, earlier: NOWHERE }
    }
}

impl Caret {
    #[inline]
    pub fn at(&self, stream: StreamId) -> Id {
        match self.trail {
            0 => self.origin,
            trail => back(Id { stream, counter: self.end }, 1 + u64::from(trail.trailing_zeros())),
        }
    }

    pub fn jump(&mut self, stream: StreamId, to: Id) {
        *self = Caret { trail: 0, end: 0, origin: to, earlier: self.at(stream) };
    }

    #[inline]
    pub fn backspace(&mut self) {
        match self.trail {
            0 => self.origin = back(self.origin, 1),
            _ => self.trail &= self.trail - 1,
        }
    }

    #[inline]
    pub fn type_on(&mut self, typed: Span) {
        let shift = typed.end().counter.wrapping_sub(self.end).min(64) as u32;
        let lost = self.trail & !u64::MAX.unbounded_shr(shift);
        if lost != 0 {
            self.origin = Caret { trail: lost, ..*self }.at(typed.start.stream);
        }
        self.trail = self.trail.unbounded_shl(shift) | !u64::MAX.unbounded_shl(typed.len.min(64) as u32);
        self.end = typed.end().counter;
    }
}

fn back(id: Id, by: u64) -> Id {
    Id { counter: id.counter.wrapping_sub(by), ..id }
}
