//! Somebody else's endless transfer: a TCP sender with CUBIC's window (RFC 9438), packet by packet.
//!
//! It loses packets only to a full queue, and its acknowledgements always return. So it is as hard a rival as a real one.

use std::collections::VecDeque;
use std::time::Duration;

pub const SEGMENT_BYTES: u64 = 1500;
const FIRST_WINDOW: f64 = 10.0;
const SMALLEST_WINDOW: f64 = 2.0;
/// The RFC's β and C.
const BETA: f64 = 0.7;
const CUBIC: f64 = 0.4;

#[derive(Clone, Debug)]
struct Segment {
    sent_at: u64,
    /// When its acknowledgement comes, or the one that shows it lost.
    judged_at: u64,
    is_lost: bool,
}

/// Windows count segments, and times are microseconds.
#[derive(Clone, Debug)]
pub struct Tcp {
    rtt_micros: u64,
    now: u64,
    flight: VecDeque<Segment>,
    window: f64,
    /// What Reno would have by now. CUBIC never takes less.
    reno_window: f64,
    /// When the window was last cut, and from what. None during the slow start.
    last_cut: Option<(u64, f64)>,
    delivered: u64,
}

impl Tcp {
    pub fn new(now: u64, rtt: Duration) -> Tcp {
        let (rtt_micros, window) = (rtt.as_micros().max(1000) as u64, FIRST_WINDOW);
        Tcp { rtt_micros, now, flight: VecDeque::new(), window, reno_window: window, last_cut: None, delivered: 0 }
    }

    pub fn delivered_bytes(&self) -> u64 {
        self.delivered * SEGMENT_BYTES
    }

    /// Plays all that happens up to `until`. `send` queues a segment at that time, and says when it leaves the queue.
    pub fn run(&mut self, until: u64, mut send: impl FnMut(u64) -> Option<u64>) {
        loop {
            while (self.flight.len() as f64) < self.window {
                let left_at = send(self.now);
                let after_the_last = self.flight.back().map_or(0, |last| last.judged_at);
                let judged_at = (left_at.unwrap_or(self.now) + self.rtt_micros).max(after_the_last);
                self.flight.push_back(Segment { sent_at: self.now, judged_at, is_lost: left_at.is_none() });
            }
            let Some(segment) = self.flight.pop_front_if(|segment| segment.judged_at <= until) else { return };
            self.now = segment.judged_at;
            if !segment.is_lost {
                self.delivered += 1;
            }
            // What was in flight at the last cut counts neither way.
            if self.last_cut.is_none_or(|(cut_at, _)| segment.sent_at > cut_at) {
                if segment.is_lost { self.cut() } else { self.grow() }
            }
        }
    }

    fn cut(&mut self) {
        self.last_cut = Some((self.now, self.window));
        self.window = (self.window * BETA).max(SMALLEST_WINDOW);
        self.reno_window = self.window;
    }

    fn grow(&mut self) {
        let Some((cut_at, peak)) = self.last_cut else { return self.window += 1.0 };
        let seconds = (self.now + self.rtt_micros - cut_at) as f64 / 1e6;
        let past_peak = seconds - (peak * (1.0 - BETA) / CUBIC).cbrt();
        let target = (peak + CUBIC * past_peak * past_peak * past_peak).clamp(self.window, 1.5 * self.window);
        self.reno_window += 3.0 * (1.0 - BETA) / (1.0 + BETA) / self.window;
        self.window = (self.window + (target - self.window) / self.window).max(self.reno_window);
    }
}
