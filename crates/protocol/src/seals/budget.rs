//! Keeps a peer's checking of seals to a small share of its time, however many documents have them.

use crate::time::Time;
use std::time::Duration;

/// So much can be done at once, so that a few conflicts never wait.
const CREDIT: Duration = Duration::from_secs(60);
/// For each check, however small its document is.
const LEAST_COST: Duration = Duration::from_secs(1);

/// A token bucket. Work is measured by the rest that should follow it, as [`super::published::rest_after`] gives it.
#[derive(Default)]
pub struct Budget {
    paid_until: Time,
}

impl Budget {
    pub fn spend(&mut self, now: Time, rest: Duration) {
        self.paid_until = self.paid_until.clamp(now, now + 2 * CREDIT) + LEAST_COST + rest;
    }

    /// How long the next check should wait.
    pub fn wait(&self, now: Time) -> Duration {
        (self.paid_until.max(now) - now).saturating_sub(CREDIT)
    }
}
