//! How late things were, in little space.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Place n counts those that were less than 2^n microseconds late, and no less than half that.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lateness([u64; 32]);

impl Lateness {
    /// Counts one more.
    pub fn record(&mut self, late: Duration) {
        let bits = u128::BITS - late.as_micros().leading_zeros();
        self.0[(bits as usize).min(self.0.len() - 1)] += 1;
    }

    /// Counts all of the other's too.
    pub fn merge(&mut self, other: &Lateness) {
        self.0.iter_mut().zip(other.0).for_each(|(count, more)| *count += more);
    }

    /// How many it has counted.
    pub fn count(&self) -> u64 {
        self.0.iter().sum()
    }

    /// An upper bound on how late that share was, good to a factor of two.
    pub fn quantile(&self, share: f64) -> Duration {
        let mut left = (self.count() as f64 * share).ceil() as u64;
        let reached = self.0.iter().position(|&count| {
            left = left.saturating_sub(count);
            left == 0
        });
        Duration::from_micros(1 << reached.unwrap_or(self.0.len()))
    }
}
