//! How a session's rate grows after a reduction: as fast as is safe on a link of its own, and like TCP's on a shared one.

use crate::time::Time;
use std::time::Duration;

/// Alone, the rate grows by one part in so many, in each successive round trip that leaves the queue empty.
const DIVISORS: [u64; 8] = [16, 16, 16, 16, 8, 4, 2, 1];
/// TCP's segment, and CUBIC's constants C and α (RFC 9438).
const SEGMENT_BYTES: f64 = 1500.0;
const CUBIC: f64 = 0.4;
const RENO_SEGMENTS_PER_ROUND: f64 = 0.53;

/// Rates are bytes a second.
#[derive(Clone, Copy)]
pub enum Growth {
    /// Nobody else fills the queue, and so many rounds in a row have found it empty.
    Alone { clear_rounds: usize },
    /// Others do, and the rate was reduced `from` one `to` another.
    Shared { reduced_at: Time, from: u64, to: u64 },
}

impl Growth {
    /// Doubles the rate in each round.
    pub const SLOW_START: Growth = Growth::Alone { clear_rounds: DIVISORS.len() };
    pub const CAUTIOUS: Growth = Growth::Alone { clear_rounds: 0 };

    /// A round has found a queue.
    pub fn slow_down(&mut self) {
        if let Growth::Alone { clear_rounds } = self {
            *clear_rounds = 0;
        }
    }

    /// The highest rate for the next round, if a queue that has overflowed before is filling again. A window would slow down by
    /// itself then. A rate that followed CUBIC's curve would overshoot, and cost TCP several packets at once.
    pub fn most_in_short_queue(self, rate: u64, rtt: Duration) -> u64 {
        match self {
            Growth::Alone { .. } => u64::MAX,
            Growth::Shared { .. } => {
                let segment = SEGMENT_BYTES / rtt.as_secs_f64().max(0.001);
                rate + (rate / DIVISORS[0]).max(segment as u64)
            }
        }
    }

    /// The rate for the next round. So many sessions together grow like one TCP transfer.
    pub fn next(&mut self, now: Time, rate: u64, rtt: Duration, sessions: u32) -> u64 {
        match *self {
            Growth::Alone { clear_rounds } => {
                *self = Growth::Alone { clear_rounds: DIVISORS.len().min(clear_rounds + 1) };
                rate + rate / DIVISORS[clear_rounds.min(DIVISORS.len() - 1)]
            }
            Growth::Shared { reduced_at, from, to } => {
                let (seconds, rtt) = ((now - reduced_at).as_secs_f64(), rtt.as_secs_f64().max(0.001));
                let segment = SEGMENT_BYTES / rtt / f64::from(sessions);
                let past_peak = seconds - (from.saturating_sub(to) as f64 / segment / CUBIC).cbrt();
                let cubic = from as f64 + CUBIC * past_peak * past_peak * past_peak * segment;
                let reno = to as f64 + RENO_SEGMENTS_PER_ROUND * seconds / rtt * segment;
                (cubic.max(reno) as u64).clamp(rate, 2 * rate)
            }
        }
    }
}
