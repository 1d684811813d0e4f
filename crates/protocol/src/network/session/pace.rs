//! How fast a session sends.
//!
//! It starts at the configured rate, because a ship that is back has no time for a slow start. Stray losses are
//! ignored, since satellite links have them at any rate. It slows down when its own packets are queueing somewhere, or
//! most are lost, and creeps back up when they are not.

use super::outbox::Progress;
use crate::network::wire::MAX_PACKET_BYTES;
use crate::time::Time;
use std::time::Duration;

const SECOND_MICROS: u64 = 1_000_000;
/// Credit that builds up while nothing is sent, so that small batches leave at once.
const BURST_MICROS: u64 = 100_000;
const MAX_BURST_BYTES: u64 = 64 << 10;
/// Beyond this, a peer that is slow had better leave its links idle than take on more work in each turn.
const LONGEST_TURN_MICROS: u64 = 300_000;
/// A longer wait than this in the link's queue means that we send too fast.
const QUEUE_LIMIT_MICROS: u64 = 200_000;
/// With no backlog of ours, a wait is probably the other direction's doing, or a slow disk's, unless it is this long and
/// packets are lost too.
const FULL_QUEUE_MICROS: u64 = 1_000_000;
const SHORTEST_ROUND_MICROS: u64 = 100_000;
/// A route can get longer for good, so the lowest round trip is forgotten after one or two of these.
const BASE_RTT_MEMORY: Duration = Duration::from_secs(60);
const SLOWEST_BYTES_PER_SECOND: u64 = 250;

/// How long this peer takes to get round to its links again. Unless each is given that much to go on with, a slow disk
/// makes a slow link.
#[derive(Clone, Copy, Default)]
pub struct TurnLength {
    micros: u64,
}

impl TurnLength {
    pub fn observe(&mut self, took: Duration) {
        self.micros = (3 * self.micros + (took.as_micros() as u64).min(LONGEST_TURN_MICROS)) / 4;
    }
}

/// Spaces packets out to a rate.
pub struct Pacer {
    bytes_per_second: u64,
    burst_micros: u64,
    free_at: Time,
}

impl Pacer {
    /// Leaves a little of the link for the transport's own packets.
    pub fn for_link(kbit: u32) -> Pacer {
        let mut pacer = Pacer { bytes_per_second: 0, burst_micros: 0, free_at: Time::default() };
        pacer.set_rate(u64::from(kbit) * 125 * 49 / 50);
        pacer
    }

    fn set_rate(&mut self, bytes_per_second: u64) {
        self.bytes_per_second = bytes_per_second.max(SLOWEST_BYTES_PER_SECOND);
        self.burst_micros = BURST_MICROS.min(self.micros_for(MAX_BURST_BYTES));
    }

    pub fn bytes_per_second(&self) -> u64 {
        self.bytes_per_second
    }

    fn micros_for(&self, bytes: u64) -> u64 {
        bytes * SECOND_MICROS / self.bytes_per_second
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

/// The round trip, not counting the time for which the other end held its acknowledgement.
pub struct Rtt {
    smooth_micros: u64,
    spread_micros: u64,
    /// The lowest seen in this period and in the one before.
    lowest_micros: [u64; 2],
    period_ends: Time,
}

impl Rtt {
    pub fn new(guess: Duration) -> Rtt {
        let micros = guess.as_micros() as u64;
        Rtt {
            smooth_micros: micros,
            spread_micros: micros / 8,
            lowest_micros: [micros; 2],
            period_ends: Time::default(),
        }
    }

    pub fn sample(&mut self, now: Time, micros: u64) {
        // A pause of either process can make one sample minutes long.
        let micros = micros.min(2 * self.smooth_micros + SECOND_MICROS);
        self.spread_micros = (3 * self.spread_micros + self.smooth_micros.abs_diff(micros)) / 4;
        self.smooth_micros = (7 * self.smooth_micros + micros) / 8;
        if now >= self.period_ends {
            self.lowest_micros = [micros, self.lowest_micros[0]];
            self.period_ends = now + BASE_RTT_MEMORY;
        }
        self.lowest_micros[0] = self.lowest_micros[0].min(micros);
    }

    pub fn usual(&self) -> Duration {
        Duration::from_micros(self.smooth_micros)
    }

    /// Hardly any round trip takes longer.
    pub fn longest(&self) -> Duration {
        Duration::from_micros(self.smooth_micros + 4 * self.spread_micros + 50_000)
    }

    fn base_micros(&self) -> u64 {
        self.lowest_micros[0].min(self.lowest_micros[1])
    }
}

/// What happened during about one round trip.
#[derive(Default)]
struct Round {
    began: Time,
    delivered_bytes: u64,
    delivered_packets: u32,
    lost_packets: u32,
    was_backlogged: bool,
    last_rtt_micros: [u64; 2],
}

pub struct Pace {
    pub pacer: Pacer,
    pub turn: TurnLength,
    ceiling: u64,
    round: Round,
    lossy_rounds: u32,
    was_backlogged_before: bool,
}

impl Pace {
    pub fn new(now: Time, kbit: u32) -> Pace {
        let pacer = Pacer::for_link(kbit);
        Pace {
            ceiling: pacer.bytes_per_second,
            pacer,
            turn: TurnLength::default(),
            round: Round { began: now, ..Round::default() },
            lossy_rounds: 0,
            was_backlogged_before: false,
        }
    }

    /// The most that may be in flight. It only binds when acknowledgements are late.
    pub fn window_bytes(&self, rtt: &Rtt, ack_delay: Duration) -> u64 {
        let micros =
            rtt.base_micros() * 3 / 2 + ack_delay.as_micros() as u64 + QUEUE_LIMIT_MICROS + 2 * self.turn.micros;
        self.pacer.bytes_per_second.saturating_mul(micros) / SECOND_MICROS + 2 * MAX_PACKET_BYTES as u64
    }

    /// How long this many bytes take to pass onto the link.
    pub fn crossing(&self, bytes: usize) -> Duration {
        Duration::from_micros(self.pacer.micros_for(bytes as u64))
    }

    /// There was more to send than the rate allowed.
    pub fn note_backlog(&mut self) {
        self.round.was_backlogged = true;
    }

    /// A transfer has filled the link for more than a round trip.
    pub fn is_in_bulk(&self) -> bool {
        self.was_backlogged_before && self.round.was_backlogged
    }

    /// What an outage swallowed says nothing about the link's rate.
    pub fn forget_round(&mut self, now: Time) {
        (self.round, self.lossy_rounds) = (Round { began: now, ..Round::default() }, 0);
        self.was_backlogged_before = false;
    }

    pub fn observe(&mut self, now: Time, progress: &Progress, rtt_micros: Option<u64>, rtt: &Rtt) {
        let round = &mut self.round;
        round.delivered_bytes += progress.delivered_bytes;
        round.delivered_packets += progress.delivered_packets;
        round.lost_packets += progress.lost_packets;
        if let Some(micros) = rtt_micros {
            round.last_rtt_micros = [micros, round.last_rtt_micros[0]];
        }
        let micros = now.micros.saturating_sub(round.began.micros);
        if micros >= SHORTEST_ROUND_MICROS && progress.sent_at.is_some_and(|sent_at| sent_at >= round.began) {
            self.adapt(micros, rtt);
            self.was_backlogged_before = self.round.was_backlogged;
            self.round = Round { began: now, last_rtt_micros: self.round.last_rtt_micros, ..Round::default() };
        }
    }

    fn adapt(&mut self, round_micros: u64, rtt: &Rtt) {
        let (round, rate) = (&self.round, self.pacer.bytes_per_second);
        let delivered = round.delivered_bytes * SECOND_MICROS / round_micros;
        // One slow sample may be a busy processor. A full packet also takes longer to cross than a small one.
        let rtt_micros = round.last_rtt_micros[0].min(round.last_rtt_micros[1]);
        let crossing_micros = (MAX_PACKET_BYTES as u64 * SECOND_MICROS) / rate.max(self.ceiling / 10);
        let queue_micros = rtt_micros.saturating_sub(rtt.base_micros() + crossing_micros + self.turn.micros);
        let is_lossy = round.lost_packets >= 4 && 2 * round.lost_packets > round.delivered_packets;
        self.lossy_rounds = if is_lossy { self.lossy_rounds + 1 } else { 0 };

        let is_overflowing = queue_micros > FULL_QUEUE_MICROS && round.lost_packets > 0;
        let next = if is_overflowing || (round.was_backlogged && queue_micros > QUEUE_LIMIT_MICROS) {
            // A backlog that began during the round makes the link look slower than it is.
            (delivered.min(rate) * 9 / 10).max(if self.was_backlogged_before { rate / 16 } else { rate / 2 })
        } else if round.was_backlogged && self.lossy_rounds >= 2 {
            // Loss may be the weather's doing, and then slowing down only hurts.
            delivered.max(rate / 2).max(self.ceiling / 8).min(rate)
        } else if queue_micros < QUEUE_LIMIT_MICROS / 2 && !is_lossy {
            rate + rate / 8
        } else {
            rate
        };
        self.pacer.set_rate(next.clamp(self.ceiling / 32, self.ceiling));
    }
}
