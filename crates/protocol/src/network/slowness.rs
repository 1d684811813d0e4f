//! The most that peers have lately been late, for one who must not take them for dead.
//!
//! A [lag](super::lag) is known only of a neighbour whose link works. Peers that become very slow lose their links, but now and
//! then an answer of theirs still comes, and shows how late they are. One that waits for its disk says so.

use super::lag::LONGEST_LAG;
use crate::time::Time;
use std::time::Duration;

/// A sign of slowness holds for so many times its length. A peer that stays slow gives another sooner.
const MEMORY: u32 = 4;

#[derive(Default)]
pub struct Slowness {
    worst: Duration,
    until: Time,
}

impl Slowness {
    /// Some peer was so late just now. One that is later than two lags could explain has slept.
    #[inline]
    pub fn note(&mut self, now: Time, late: Duration) {
        if late > self.at(now) / 2 && late < 2 * LONGEST_LAG {
            self.worst = late.min(LONGEST_LAG).max(self.at(now));
            self.until = now + MEMORY * self.worst;
        }
    }

    #[inline]
    pub fn at(&self, now: Time) -> Duration {
        if now < self.until { self.worst } else { Duration::ZERO }
    }
}
