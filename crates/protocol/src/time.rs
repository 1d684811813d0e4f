//! The two clocks that a driver reads for the protocol.

use serde::{Deserialize, Serialize};
use std::ops::{Add, Sub};
use std::time::Duration;

/// A moment on a clock that never goes back. Its zero is arbitrary, and may differ after a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time {
    /// Since the clock's zero.
    pub micros: u64,
}

impl Time {
    /// Later than any deadline.
    pub const NEVER: Time = Time { micros: u64::MAX };
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, wait: Duration) -> Time {
        let wait = wait.as_secs().saturating_mul(1_000_000).saturating_add(wait.subsec_micros().into());
        Time { micros: self.micros.saturating_add(wait) }
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_micros(self.micros.saturating_sub(earlier.micros))
    }
}

/// What a wall clock says. It is shown to people, may be wrong by days, and decides nothing about safety.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Wall {
    /// Since the start of 1970, in UTC.
    pub unix_seconds: u64,
}

/// A peer that has a link is polled more often than this, to keep that alive.
const LONGEST_IDLE: Duration = Duration::from_secs(45);

/// Whether such a gap between turns was a sleep, and not the slowness of a peer with this lag.
pub fn is_sleep(gap: Duration, lag: Duration) -> bool {
    gap > LONGEST_IDLE + 2 * lag
}
