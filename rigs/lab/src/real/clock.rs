//! Scenario time, which runs `clock_scale` times as fast as the machine's.

use driftline_protocol::time::Time;
use std::time::{Duration, Instant};

#[derive(Clone, Copy)]
pub struct Clock {
    start: Instant,
    start_unix_micros: u64,
    scale: f64,
}

impl Clock {
    /// `start` is counted from 1970, and may have passed.
    pub fn starting_at(start: Duration, scale: f64) -> Clock {
        let (instant, now) = (Instant::now(), driftline_node::since_1970());
        let start_unix_micros = start.as_micros() as u64;
        Clock { start: instant + start.saturating_sub(now) - now.saturating_sub(start), start_unix_micros, scale }
    }

    pub fn now(&self) -> Time {
        self.scaled(self.start.elapsed().as_micros() as u64)
    }

    /// The moment that a peer on this machine wrote down.
    pub fn at_unix_micros(&self, micros: u64) -> Time {
        self.scaled(micros.saturating_sub(self.start_unix_micros))
    }

    pub fn instant(&self, at: Time) -> Instant {
        self.start + Duration::from_micros((at.micros as f64 / self.scale).ceil() as u64)
    }

    /// Returns how much too long it slept, in real time.
    pub async fn sleep_until(&self, at: Time) -> Duration {
        let due = self.instant(at).max(Instant::now());
        tokio::time::sleep_until(due.into()).await;
        due.elapsed()
    }

    fn scaled(&self, real_micros: u64) -> Time {
        Time { micros: (real_micros as f64 * self.scale) as u64 }
    }
}
