//! Whether the engine's processor is full: for how much of the time there was work to do, or to wait for a processor with.

use std::time::{Duration, Instant};

/// How often that is judged. It is real time, whatever the clock's scale.
const PERIOD: Duration = Duration::from_secs(1);
/// The wait for a processor after a sync or a request cannot be seen, so a starved peer does not count as busy all the time.
const FULL_SHARE: f64 = 0.6;

pub struct Saturation {
    period_began: Instant,
    last_turn_ended: Instant,
    busy: Duration,
}

impl Saturation {
    pub fn new(now: Instant) -> Saturation {
        Saturation { period_began: now, last_turn_ended: now, busy: Duration::ZERO }
    }

    pub fn period_ends(&self) -> Instant {
        self.period_began + PERIOD
    }

    /// A pause that the engine chose is not work.
    pub fn rest_until(&mut self, until: Instant) {
        self.last_turn_ended = self.last_turn_ended.max(until);
    }

    /// Counts a turn that was `due` then. If it ends a period, returns that one's length, and whether the processor was full.
    pub fn end_turn(&mut self, due: Instant, now: Instant) -> Option<(Duration, bool)> {
        self.busy += now - due.max(std::mem::replace(&mut self.last_turn_ended, now));
        let length = now - self.period_began;
        (length >= PERIOD).then(|| (length, std::mem::replace(self, Self::new(now)).busy >= length.mul_f64(FULL_SHARE)))
    }
}
