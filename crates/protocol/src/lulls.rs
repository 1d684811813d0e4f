//! Telling traffic that comes in bursts, as when one person types now and then, from a steady flow.

use crate::time::Time;
use std::time::Duration;

/// Far longer than the gap between two keys.
const LULL: Duration = Duration::from_millis(1500);
const REMEMBERED_FOR: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Lulls {
    last_at: Time,
    /// When the last lull ended.
    lulled_at: Time,
}

impl Lulls {
    /// For traffic that begins now, and so has had none.
    pub fn beginning(now: Time) -> Lulls {
        Lulls { last_at: now, ..Lulls::default() }
    }

    /// Something has come.
    pub fn note(&mut self, now: Time) {
        if now - std::mem::replace(&mut self.last_at, now) > LULL {
            self.lulled_at = now;
        }
    }

    /// The gap that ends now was an outage, and says nothing of the traffic.
    pub fn excuse_gap(&mut self, now: Time) {
        self.last_at = now;
    }

    pub fn is_bursty(&self) -> bool {
        self.last_at - self.lulled_at < REMEMBERED_FOR
    }
}
