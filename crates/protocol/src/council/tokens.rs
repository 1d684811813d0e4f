//! The numbers by which a peer finds the answers to its motions in the ledger.
//!
//! They are random at each start. So answers to motions that this start never made show that a copy of the peer is
//! running.

use crate::change::Index;
use rand::Rng;

/// An earlier start leaves one decision behind, and a disk that is catching up may read a few more on its way.
const MANY_STRANGE: u8 = 8;

#[derive(Default)]
pub(super) struct Tokens {
    /// This start's tokens follow one that it draws.
    first: Option<u32>,
    issued: u32,
    /// The last decision that was read, and how many were of motions that this start did not make.
    seen: Index,
    strange: u8,
}

impl Tokens {
    pub fn issue(&mut self, rng: &mut impl Rng) -> u32 {
        self.issued += 1;
        self.first.get_or_insert_with(|| rng.random()).wrapping_add(self.issued - 1)
    }

    pub fn note_decision(&mut self, index: Index, token: u32) {
        let is_own = self.first.is_some_and(|first| token.wrapping_sub(first) < self.issued);
        if std::mem::replace(&mut self.seen, index) != index && !is_own {
            self.strange = self.strange.saturating_add(1);
        }
    }

    /// Whether another process keeps sending motions with this peer's key.
    pub fn has_twin(&self) -> bool {
        self.strange >= MANY_STRANGE
    }
}
