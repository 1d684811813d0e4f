//! The round trip, not counting the time for which the other end held its acknowledgement.

use std::time::Duration;

/// A pause of either process can make one sample minutes long, so each counts as this much over twice the mean at most.
const LONGEST_STEP_MICROS: u64 = 1_000_000;

pub struct Rtt {
    smooth_micros: u64,
    spread_micros: u64,
    is_guess: bool,
}

impl Rtt {
    pub fn new(guess: Duration) -> Rtt {
        let micros = guess.as_micros() as u64;
        Rtt { smooth_micros: micros, spread_micros: micros / 8, is_guess: true }
    }

    pub fn sample(&mut self, rtt: Duration) {
        let micros = (rtt.as_micros() as u64).min(2 * self.smooth_micros + LONGEST_STEP_MICROS);
        // The handshake may have sat out a pause, or a queue that has emptied since.
        if std::mem::take(&mut self.is_guess) && 2 * micros + LONGEST_STEP_MICROS < self.smooth_micros {
            (self.smooth_micros, self.spread_micros) = (micros, micros / 2);
        }
        self.spread_micros = (3 * self.spread_micros + self.smooth_micros.abs_diff(micros)) / 4;
        self.smooth_micros = (7 * self.smooth_micros + micros) / 8;
    }

    pub fn usual(&self) -> Duration {
        Duration::from_micros(self.smooth_micros)
    }

    /// Hardly any round trip takes longer.
    pub fn longest(&self) -> Duration {
        Duration::from_micros(self.smooth_micros + 4 * self.spread_micros + 50_000)
    }
}
