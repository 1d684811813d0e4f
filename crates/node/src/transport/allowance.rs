//! How often a peer may try to get through. The longer it has heard nobody, the less it spends.

use std::time::{Duration, Instant};

/// How often one kind of try is allowed, over all addresses.
#[derive(Clone, Copy)]
pub struct Rate {
    /// So many may go at once.
    pub burst: u16,
    /// Between tries, while peers are being heard.
    pub shortest_gap: Duration,
    /// The gap grows evenly to this, while none is.
    pub longest_gap: Duration,
    /// How long that takes.
    pub slows_over: Duration,
}

/// A token bucket that fills ever more slowly.
pub struct Allowance {
    rate: Rate,
    tokens: f64,
    filled_at: Option<Instant>,
    heard_at: Option<Instant>,
}

impl Allowance {
    pub fn new(rate: Rate) -> Allowance {
        Allowance { rate, tokens: rate.burst.into(), filled_at: None, heard_at: None }
    }

    /// Something has got through, or this machine is on another network.
    pub fn quicken(&mut self, now: Instant) {
        self.heard_at = Some(now);
    }

    /// Something else has cost as much as so many tries.
    pub fn charge(&mut self, tries: u8) {
        self.tokens = (self.tokens - f64::from(tries)).max(-f64::from(tries));
    }

    /// Undoes a [`Allowance::take`].
    pub fn refund(&mut self) {
        self.tokens += 1.0;
    }

    /// Whether a try may go now. If so, it is counted.
    pub fn take(&mut self, now: Instant) -> bool {
        let Rate { burst, shortest_gap, longest_gap, slows_over } = self.rate;
        let silence = now - *self.heard_at.get_or_insert(now);
        let gap = longest_gap.mul_f64(silence.div_duration_f64(slows_over).min(1.0)).max(shortest_gap);
        let waited = now - self.filled_at.replace(now).unwrap_or(now);
        self.tokens = (self.tokens + waited.div_duration_f64(gap)).min(burst.into());
        let is_allowed = self.tokens >= 1.0;
        self.tokens -= f64::from(u8::from(is_allowed));
        is_allowed
    }
}
