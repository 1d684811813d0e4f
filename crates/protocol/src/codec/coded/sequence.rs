//! What comes next in a batch. Links that share a [`CodingContext`](super::CodingContext) differ in this, so each has its own odds.

use super::odds::Table;
use driftline_text::coding::Coder;

/// The commonest first.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Next {
    Change,
    #[default]
    End,
    /// A change that the reader only learns from.
    Echo,
    /// Both ends forget all changes so far.
    Restart,
    /// The same, and from then on they remember [less](super::Size::Lean).
    RestartLean,
}

#[derive(Clone, Default)]
pub struct Sequence {
    pub last: Next,
    odds: [Table<4>; 5],
}

impl Sequence {
    #[inline]
    pub fn code(&mut self, coder: &mut impl Coder, known: Next) -> Next {
        let choice = self.odds[self.last as usize].choice(coder, known as usize);
        self.last = [Next::Change, Next::End, Next::Echo, Next::Restart, Next::RestartLean][choice];
        self.last
    }
}
