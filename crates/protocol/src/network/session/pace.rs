//! Spaces packets out in time.

use crate::time::Time;
use std::time::Duration;

const SECOND_MICROS: u64 = 1_000_000;
/// Credit that builds up while nothing is sent, so that small batches leave at once.
const BURST_MICROS: u64 = 100_000;
const MAX_BURST_BYTES: u64 = 64 << 10;
/// Beyond this, a peer that is slow had better leave its links idle than take on more work in each turn.
const LONGEST_TURN_MICROS: u64 = 300_000;
/// The rate of a link that has no cap.
const FASTEST_KBIT: u32 = 1_000_000;
/// However congested a link seems, unless its cap is lower still.
const SLOWEST_BYTES_PER_SECOND: u64 = 250;

/// How long this peer takes to get round to its links again. Unless each is given that much to go on with, a slow disk
/// makes a slow link.
#[derive(Clone, Copy, Default)]
pub struct TurnLength {
    micros: u64,
}

impl TurnLength {
    pub fn duration(self) -> Duration {
        Duration::from_micros(self.micros)
    }

    pub fn observe(&mut self, took: Duration) {
        self.micros = (3 * self.micros + (took.as_micros() as u64).min(LONGEST_TURN_MICROS)) / 4;
    }
}

/// Spaces packets out to a rate.
pub struct Pacer {
    bytes_per_second: u64,
    slowest_bytes_per_second: u64,
    burst_micros: u64,
    free_at: Time,
}

impl Pacer {
    /// Leaves a little of the link for the transport's own packets.
    pub fn for_link(kbit: Option<u32>) -> Pacer {
        let rate = u64::from(kbit.unwrap_or(FASTEST_KBIT).clamp(1, FASTEST_KBIT)) * 125 * 49 / 50;
        let slowest_bytes_per_second = rate.min(SLOWEST_BYTES_PER_SECOND);
        let mut pacer =
            Pacer { bytes_per_second: 0, slowest_bytes_per_second, burst_micros: 0, free_at: Time::default() };
        pacer.set_rate(rate);
        pacer
    }

    pub fn set_rate(&mut self, bytes_per_second: u64) {
        self.bytes_per_second = bytes_per_second.max(self.slowest_bytes_per_second);
        self.burst_micros = BURST_MICROS.min(self.micros_for(MAX_BURST_BYTES));
    }

    pub fn bytes_per_second(&self) -> u64 {
        self.bytes_per_second
    }

    fn micros_for(&self, bytes: u64) -> u64 {
        bytes * SECOND_MICROS / self.bytes_per_second
    }

    /// How long this many bytes take to pass onto the link.
    pub fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_micros(self.micros_for(bytes))
    }

    /// How much of the link's time may be sent at once.
    pub fn burst(&self) -> Duration {
        Duration::from_micros(self.burst_micros)
    }

    pub fn free_at(&self) -> Time {
        self.free_at
    }

    pub fn bytes_in(&self, turn: TurnLength) -> u64 {
        self.bytes_per_second * turn.micros / SECOND_MICROS
    }

    pub fn charge(&mut self, now: Time, bytes: usize, turn: TurnLength) {
        let from = self.free_at.micros.max(now.micros.saturating_sub(self.burst_micros + turn.micros));
        // Acknowledgements do not wait for the pacer, and must not shut data out for long.
        self.free_at.micros = from.min(now.micros + SECOND_MICROS) + self.micros_for(bytes as u64);
    }
}
