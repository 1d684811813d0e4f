//! What acknowledgements tell of the way to the other end: how long packets queue on it, and how fast they arrive.
//!
//! Delays are one-way, so a queue in the other direction does not count. The two clocks need not agree, since only
//! differences between delays are used.

use crate::network::wire::Arrival;
use crate::time::Time;
use std::time::Duration;

/// A route through one satellite takes no longer. More than this may be a queue that was there before the session.
pub const LONGEST_ROUTE: Duration = Duration::from_millis(800);

/// The arrival of one packet.
#[derive(Clone, Copy)]
pub struct Sample {
    pub sent_at: Time,
    /// By the other end's clock, counted from the first sample.
    arrived_micros: i64,
    received_bytes: u64,
    arrival: Arrival,
}

impl Sample {
    fn delay_micros(&self) -> i64 {
        self.arrived_micros - self.sent_at.micros as i64
    }

    /// The bytes that arrived after the `earlier` sample, headers included.
    pub fn bytes_since(&self, earlier: &Sample) -> u64 {
        self.received_bytes - earlier.received_bytes
    }

    pub fn time_since(&self, earlier: &Sample) -> Duration {
        Duration::from_micros((self.arrived_micros - earlier.arrived_micros).max(0) as u64)
    }

    /// In bytes a second.
    pub fn rate_since(&self, earlier: &Sample) -> u64 {
        self.bytes_since(earlier) * 1000 / (self.time_since(earlier).as_millis() as u64).max(1)
    }
}

pub struct Path {
    last: Option<Sample>,
    /// The least delay since our own packets were last let out of the queue: the route, and the packets of others.
    floor_micros: i64,
    /// The least round trip since then, and in the whole session.
    floor_rtt: Duration,
    route_rtt: Duration,
    /// The usual round trip, less the wait above the floor.
    clear_rtt: Duration,
    last_step_micros: i64,
    jitter_micros: u64,
}

impl Path {
    pub fn new(rtt: Duration) -> Path {
        Path {
            last: None,
            floor_micros: i64::MAX,
            floor_rtt: rtt,
            route_rtt: rtt.min(LONGEST_ROUTE),
            clear_rtt: rtt,
            last_step_micros: 0,
            jitter_micros: 0,
        }
    }

    pub fn observe(&mut self, sent_at: Time, arrival: Arrival, rtt: Option<Duration>) -> Sample {
        let first = Sample { sent_at, arrived_micros: 0, received_bytes: 0, arrival };
        let last = self.last.unwrap_or(first);
        let step_micros = arrival.micros_later_than(last.arrival, sent_at - last.sent_at);
        let sample = Sample {
            arrived_micros: last.delay_micros() + step_micros + sent_at.micros as i64,
            received_bytes: last.received_bytes + arrival.bytes_since(last.arrival),
            ..first
        };
        // A queue fills or empties for many samples on end. Jitter is what turns back at once.
        let turns_back = (step_micros < 0) != (self.last_step_micros < 0);
        let zigzag = if turns_back { step_micros.unsigned_abs().min(self.last_step_micros.unsigned_abs()) } else { 0 };
        self.jitter_micros = (15 * self.jitter_micros + zigzag) / 16;
        (self.last, self.last_step_micros) = (Some(sample), step_micros);
        self.floor_micros = self.floor_micros.min(sample.delay_micros());
        if let Some(rtt) = rtt {
            (self.floor_rtt, self.route_rtt) = (self.floor_rtt.min(rtt), self.route_rtt.min(rtt));
            let clear_rtt = rtt.saturating_sub(self.queue()).min(2 * self.clear_rtt + LONGEST_ROUTE);
            self.clear_rtt = ((3 * self.clear_rtt + clear_rtt) / 4).max(self.floor_rtt);
        }
        sample
    }

    /// How much longer than the floor the last sample took.
    pub fn queue(&self) -> Duration {
        self.last.map_or(Duration::ZERO, |last| Duration::from_micros(last.delay_micros().abs_diff(self.floor_micros)))
    }

    /// This much of the last sample's wait was not of our making.
    pub fn raise_floor(&mut self, by: Duration) {
        self.floor_micros += by.as_micros() as i64;
        self.floor_rtt += by;
        self.clear_rtt += by;
    }

    /// How much of the floor may be other senders' packets.
    pub fn others_queue(&self) -> Duration {
        self.floor_rtt.saturating_sub(self.route_rtt)
    }

    /// What a round trip would take if we queued nothing.
    pub fn clear_rtt(&self) -> Duration {
        self.clear_rtt
    }

    /// About the most by which delays differ for no reason.
    pub fn jitter(&self) -> Duration {
        Duration::from_micros(5 * self.jitter_micros)
    }
}
