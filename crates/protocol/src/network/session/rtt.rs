//! The round trip, not counting the time for which the other end held its acknowledgement.

use crate::time::Time;
use std::time::Duration;

/// A pause of either process can make one sample minutes long, so each counts as this much over twice the mean at most.
const LONGEST_STEP_MICROS: u64 = 1_000_000;
/// In a heap, each sample is shorter than the last by over this many times the gap between their arrivals.
const HEAP_SQUEEZE: u32 = 3;

pub struct Rtt {
    smooth_micros: u64,
    spread_micros: u64,
    is_guess: bool,
    /// The last sample and when it came, if it was longer than expected.
    late: Option<(Time, Duration)>,
}

impl Rtt {
    pub fn new(guess: Duration) -> Rtt {
        let micros = guess.as_micros() as u64;
        Rtt { smooth_micros: micros, spread_micros: micros / 8, is_guess: true, late: None }
    }

    pub fn sample(&mut self, now: Time, rtt: Duration) {
        // Answers that were held up together come in a heap, far closer than their packets left. Only the first counts.
        let is_late = rtt > self.longest();
        let last = std::mem::replace(&mut self.late, is_late.then_some((now, rtt)));
        if is_late && last.is_some_and(|(at, last_rtt)| rtt + HEAP_SQUEEZE * (now - at) < last_rtt) {
            return;
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Fifty packets leave a second apart, and the first is answered after a minute.
    fn after_answers(spacing: Duration) -> Rtt {
        let (mut rtt, second) = (Rtt::new(Duration::from_millis(700)), Duration::from_secs(1));
        for at in 0..50 {
            let now = Time::default() + (60 * second + at * spacing);
            rtt.sample(now, now - (Time::default() + at * second));
        }
        rtt
    }

    #[test]
    fn a_heap_of_late_answers_does_not_inflate_the_round_trip() {
        assert!(after_answers(Duration::from_millis(10)).longest() < Duration::from_secs(5));
    }

    #[test]
    fn a_round_trip_that_has_truly_grown_is_learnt() {
        assert!(after_answers(Duration::from_secs(1)).usual() > Duration::from_secs(55));
    }
}
