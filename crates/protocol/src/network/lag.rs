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
/// A peer has recovered once no turn has taken this long for a while. That while doubles with each relapse.
const STALL: Duration = Duration::from_secs(2);
const FIRST_CALM: Duration = Duration::from_secs(30);
const LONGEST_CALM: Duration = Duration::from_secs(3600);

pub struct Lag {
    /// When the turn that is under way should have begun, or the next one should.
    due_at: Time,
    /// Hardly any turn takes longer. It doubles at most once for each stall, so a single pause counts for nothing.
    longest_turn: Duration,
    doubled_at: Time,
    halves_at: Time,
    /// When the last gap ended that was long enough for a sleep.
    woke_at: Option<Time>,
    recovers_at: Time,
    calm: Duration,
    excused_at: Time,
}

impl Lag {
    pub fn new(now: Time) -> Lag {
        Lag {
            due_at: Time::NEVER,
            longest_turn: USUAL_TURN,
            doubled_at: now,
            halves_at: now,
            woke_at: None,
            recovers_at: now,
            calm: FIRST_CALM,
            excused_at: now,
        }
    }

    /// There has been something to do since then.
    pub fn note_due(&mut self, at: Time) {
        self.due_at = self.due_at.min(at);
    }

    /// How long the turn that is under way has taken, if it is a stall and the neighbours should hear of that now.
    pub fn excuse(&mut self, now: Time) -> Option<Duration> {
        let late = now - self.due_at;
        (now - self.due_at.max(self.excused_at) > STALL.max(late / 4)).then(|| {
            self.excused_at = now;
            late
        })
    }

    /// Returns how long it took, with the wait for it to begin.
    pub fn end_turn(&mut self, now: Time) -> Duration {
        let due_at = std::mem::replace(&mut self.due_at, Time::NEVER);
        let turn = now - due_at.max(self.doubled_at);
        if is_sleep(turn, self.allowance()) && !self.is_starved(due_at, now) {
            return turn;
        }
        if turn > STALL {
            self.note_stall(due_at, now);
        }
        if turn > self.longest_turn {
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

    fn note_stall(&mut self, began: Time, now: Time) {
        if self.allowance() <= STALL {
            self.calm = FIRST_CALM;
        } else if self.has_recovered(began) {
            self.calm = (2 * self.calm).min(LONGEST_CALM);
        }
        self.recovers_at = now + (self.calm + 2 * self.longest_turn);
    }

    /// Whether it keeps time again, though it is still allowed for. A lag lasts for up to an hour, in case of another stall.
    pub fn has_recovered(&self, now: Time) -> bool {
        !self.allowance().is_zero() && now >= self.recovers_at
    }

    /// For a gap that is long enough for a sleep. It is taken for a slow turn if it began almost as soon as the last such
    /// gap ended, and some lag would allow for it. Otherwise a peer that is always that slow would never learn its lag.
    fn is_starved(&mut self, from: Time, to: Time) -> bool {
        let follows_another = self.woke_at.replace(to).is_some_and(|woke_at| from - woke_at < (to - from) / 4);
        follows_another && !is_sleep(to - from, LONGEST_LAG)
    }

    /// How much later than a sound peer this one may answer. It changes rarely.
    pub fn allowance(&self) -> Duration {
        self.longest_turn.saturating_sub(2 * USUAL_TURN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allowance_after_gaps(gap_seconds: u64, awake_seconds: u64) -> Duration {
        let (mut lag, mut now) = (Lag::new(Time::default()), Time::default());
        for _ in 0..20 {
            lag.note_due(now);
            now = now + Duration::from_secs(gap_seconds);
            lag.end_turn(now);
            now = now + Duration::from_secs(awake_seconds);
        }
        lag.allowance()
    }

    #[test]
    fn gaps_in_a_row_are_lag_and_sleeps_are_not() {
        assert!(allowance_after_gaps(120, 1) > Duration::from_secs(120));
        assert_eq!([allowance_after_gaps(120, 600), allowance_after_gaps(3600, 1)], [Duration::ZERO; 2]);
    }
}
