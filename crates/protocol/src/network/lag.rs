//! How late this peer runs, as it does when its processor or its disk is overloaded.
//!
//! From outside, a slow peer looks like a failed link. Only the peer itself can tell the difference, so it measures its
//! own turns and tells its neighbours, and both ends of each link wait that much longer before they take it for dead.

use crate::time::{Time, is_sleep};
use std::time::Duration;

/// Any peer may take this long over a turn.
const USUAL_TURN: Duration = Duration::from_millis(250);
pub const LONGEST_LAG: Duration = Duration::from_secs(128);
/// A peer that has kept good time for this long, and this many of its slow turns, halves its lag.
const MEMORY: Duration = Duration::from_secs(120);
const MEMORY_TURNS: u32 = 32;

pub struct Lag {
    /// When the turn that is under way should have begun, or the next one should.
    due_at: Time,
    /// Hardly any turn takes longer. It doubles at most once for each stall, so a single pause counts for nothing.
    longest_turn: Duration,
    doubled_at: Time,
    halves_at: Time,
}

impl Lag {
    pub fn new(now: Time) -> Lag {
        Lag { due_at: Time::NEVER, longest_turn: USUAL_TURN, doubled_at: now, halves_at: now }
    }

    /// There has been something to do since then.
    pub fn note_due(&mut self, at: Time) {
        self.due_at = self.due_at.min(at);
    }

    /// Returns how long it took, with the wait for it to begin.
    pub fn end_turn(&mut self, now: Time) -> Duration {
        let due_at = std::mem::replace(&mut self.due_at, Time::NEVER);
        let turn = now - due_at.max(self.doubled_at);
        if is_sleep(turn, self.allowance()) {
            return turn;
        } else if turn > self.longest_turn {
            (self.longest_turn, self.doubled_at) = ((2 * self.longest_turn).min(LONGEST_LAG), now);
        } else if turn <= self.longest_turn / 2 {
            if now < self.halves_at {
                return turn;
            }
            self.longest_turn = (self.longest_turn / 2).max(USUAL_TURN);
        }
        self.halves_at = now + (MEMORY + MEMORY_TURNS * self.longest_turn);
        turn
    }

    /// How much later than a sound peer this one may answer. It changes rarely.
    pub fn allowance(&self) -> Duration {
        self.longest_turn.saturating_sub(2 * USUAL_TURN)
    }
}
