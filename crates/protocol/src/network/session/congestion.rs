//! Congestion control: how fast a session sends. It finds the rate by itself, and a configured one is only a cap.
//!
//! While there is more to send and nothing queues, the rate grows, ever faster. It is reduced to what arrives when
//! packets queue for too long, when one is lost from a queue, or when many more are lost than usual. A stray loss on an
//! empty link is ignored, since satellite links have those however slowly one sends.
//!
//! Every reduction is a **trial**. The session pauses until its own packets have left the queue, and the next one shows
//! what delay remains. That is the route's, or another sender's, and becomes the [`Path`]'s floor: the delay from which
//! our own queue is measured. If the reduction did not help, it is undone. The session may then queue as much as the
//! others do, which gives it about an equal share. Only a [`Collapse`] needs no trial.

use super::collapse::Collapse;
use super::growth::Growth;
use super::outbox::Feedback;
use super::pace::{Pacer, TurnLength};
use super::path::{LONGEST_ROUTE, Path, Sample};
use super::terms::Terms;
use crate::identity::ASSUMED_KBIT;
use crate::network::wire::{Arrival, MAX_PACKET_BYTES, OVERHEAD_BYTES};
use crate::time::Time;
use std::time::Duration;

const FULL_PACKET_BYTES: u64 = (MAX_PACKET_BYTES + OVERHEAD_BYTES) as u64;
/// What a link of unknown rate gets before anything has arrived. A slower one may take a minute over it.
const FIRST_WINDOW_BYTES: u64 = 10 * FULL_PACKET_BYTES;
/// No more than this much of the trusted rate is in flight before any of it has arrived.
const TRUSTED_SPAN: Duration = Duration::from_millis(2500);
/// On a shared link, only one overflow in so many has a pause. It finds out whether the others are still there.
const OVERFLOWS_PER_PAUSE: u32 = 8;
/// A round is a round trip, but no shorter than this. Nor is a rate measured over less.
const SHORTEST_ROUND: Duration = Duration::from_millis(100);
/// Any delay may be out by this much.
const CLOCK_NOISE: Duration = Duration::from_millis(20);
/// The share of lost packets is taken over this many at least.
const PACKETS_PER_TALLY: u32 = 24;
/// In thousandths: how much more than usual must be lost, in two tallies in a row, to reduce the rate.
const HEAVY_LOSS: u32 = 125;
/// More than this is never taken for usual. Else a session that sends three times what its link carries would get used to that.
const MOST_USUAL_LOSS: u32 = 150;
/// A sender with such a lag is starved. A greater one than the second excuses no longer a queue.
const STARVED_LAGS: [Duration; 2] = [Duration::from_millis(1500), Duration::from_secs(8)];

/// What happens during about one round trip.
#[derive(Default)]
struct Round {
    began: Time,
    first: Option<Sample>,
    delivered_bytes: u64,
    lost_packets: u32,
    delivered_packets: u32,
}

#[derive(Default)]
struct LastRound {
    /// When its first packet was sent.
    sent_from: Time,
    delivered_bytes: u64,
    delivery_rate: u64,
    was_mostly_lost: bool,
}

/// The latest stretch of time in which there was more to send than the rate or the window allowed.
#[derive(Default)]
struct BacklogPeriod {
    from: Time,
    /// [`Time::NEVER`] while it lasts.
    until: Time,
}

/// The share of packets that is lost, in thousandths.
#[derive(Default)]
struct LossTally {
    judged: u32,
    lost: u32,
    usual: u32,
    /// When the current run of heavy tallies began.
    heavy_since: Option<Sample>,
}

/// A sign of congestion.
#[derive(Clone, Copy)]
enum Signal {
    /// Packets waited this long.
    Queue(Duration),
    /// One was lost from a queue. TCP gives way then, so this reduction is never undone.
    Overflow,
    /// This share was lost, as where a provider drops what exceeds a rate, and queues nothing.
    Loss(u32),
}

/// A reduction of the rate that has yet to show whether it helped.
struct Trial {
    signal: Signal,
    /// The rate and the capacity before the reduction.
    before: (u64, u64),
    /// The rate at which the queue empties. None if the session does not pause for that.
    delivery_rate: Option<u64>,
    /// The rate to grow back to before trying for more.
    peak: u64,
    began: Time,
    resumes_at: Time,
    has_resumed: bool,
}

/// Rates are bytes a second, headers included.
pub struct Congestion {
    pub pacer: Pacer,
    pub turn: TurnLength,
    /// Zero unless this peer is starved. Its packets then leave up to so much later than they are stamped, which looks like a queue.
    /// And it sends for only a part of each turn, so what arrives is far less than the link would carry.
    lag: Duration,
    cap: u64,
    /// What the link was last seen to carry. A reduction that had no backlog to measure by leaves it alone.
    capacity: u64,
    /// What may be sent with no sign that the link still carries it.
    trusted_rate: u64,
    /// Grows by all that arrives.
    first_window_bytes: u64,
    path: Path,
    round: Round,
    last_round: LastRound,
    growth: Growth,
    backlog: BacklogPeriod,
    /// When the current run of samples that waited too long began.
    queued_since: Option<Sample>,
    loss: LossTally,
    collapse: Collapse,
    overflows: u32,
    trial: Option<Trial>,
    /// How many of this peer's sessions wait in a queue, which may well be the same. Together they take one share.
    pub queueing_sessions: u32,
}

impl Congestion {
    /// A ship that is back has no time for a slow start, so a session starts at its cap, or at an ordinary ship's rate.
    pub fn new(now: Time, terms: &Terms) -> Congestion {
        let &Terms { caps_kbit, found_kbit, local: is_local, rtt, .. } = terms;
        let pacer =
            Pacer::for_link(caps_kbit.map(|cap| cap.unwrap_or(ASSUMED_KBIT)).into_iter().chain(found_kbit).min());
        let [cap, ordinary] = [caps_kbit.into_iter().flatten().min(), Some(ASSUMED_KBIT)]
            .map(|it| Pacer::for_link(it).bytes_per_second());
        Congestion {
            capacity: pacer.bytes_per_second(),
            pacer,
            turn: TurnLength::default(),
            lag: Duration::ZERO,
            cap,
            trusted_rate: if is_local { cap } else { ordinary },
            first_window_bytes: if is_local || cap <= ordinary { u64::MAX } else { FIRST_WINDOW_BYTES },
            path: Path::new(rtt),
            round: Round { began: now, ..Round::default() },
            last_round: LastRound { sent_from: now, ..LastRound::default() },
            growth: Growth::SLOW_START,
            backlog: BacklogPeriod::default(),
            queued_since: None,
            loss: LossTally::default(),
            collapse: Collapse::default(),
            overflows: 0,
            trial: None,
            queueing_sessions: 1,
        }
    }

    /// This peer's own turns may run so late.
    pub fn allow_for(&mut self, lag: Duration) {
        self.lag = if lag >= STARVED_LAGS[0] { lag.min(STARVED_LAGS[1]) } else { Duration::ZERO };
    }

    /// What the link is taken to carry. It changes less often than the rate does.
    pub fn capacity(&self) -> u64 {
        self.capacity
    }

    /// When the next packet of data may go.
    pub fn free_at(&self) -> Time {
        self.pacer.free_at().max(self.trial.as_ref().map_or(Time::default(), |trial| trial.resumes_at))
    }

    /// The most that may be in flight. It binds when acknowledgements are late, and while a fast link gets going: it may
    /// have failed over since it was last used, and whatever it has been given holds up all that follows.
    pub fn window_bytes(&self, ack_delay: Duration, ack_every_bytes: u64, lag: Duration) -> u64 {
        let span = self.path.clear_rtt() * 5 / 4 + self.tolerated_queue() + lag + 2 * self.turn.duration();
        let at = |rate, span| bytes_in(rate, span) + bytes_in(rate, ack_delay).min(ack_every_bytes) + FULL_PACKET_BYTES;
        let proven = at(self.trusted_rate, span.min(TRUSTED_SPAN + lag))
            + 2 * self.last_round.delivered_bytes.max(self.round.delivered_bytes);
        at(self.pacer.bytes_per_second(), span).min(proven).min(self.first_window_bytes)
    }

    /// A wait that says nothing, since our own bursts and the size of a packet can cause it.
    fn slight_queue(&self) -> Duration {
        self.pacer.burst() + self.noise()
    }

    fn noise(&self) -> Duration {
        CLOCK_NOISE
            + (self.pacer.time_for(FULL_PACKET_BYTES) + self.path.jitter()) / self.queueing_sessions
            + self.turn.duration()
    }

    fn tolerated_queue(&self) -> Duration {
        (2 * self.pacer.burst()).max(self.path.others_queue() / self.queueing_sessions) + self.noise()
    }

    /// As much of the last sample's wait as was surely on the link.
    fn own_queue(&self) -> Duration {
        self.path.queue().saturating_sub(self.lag)
    }

    fn is_shared(&self) -> bool {
        self.path.others_queue() > self.slight_queue()
    }

    /// Call it after each packet that leaves more waiting than the rate or the window allows.
    pub fn note_backlog(&mut self, now: Time) {
        if !self.has_backlog(now) {
            self.backlog.from = now;
        }
        self.backlog.until = Time::NEVER;
    }

    /// Call it after each packet that leaves nothing waiting.
    pub fn note_sent_all(&mut self, now: Time) {
        self.backlog.until = self.backlog.until.min(now);
    }

    /// Whether there has just been more to send than the rate or the window allowed.
    pub fn has_backlog(&self, now: Time) -> bool {
        self.backlog.until != Time::default() && now - self.backlog.until <= self.slight_queue()
    }

    /// Whether what was sent from then on measures the link, and not how little there was to send.
    fn was_backlogged_at(&self, sent_at: Time) -> bool {
        self.backlog.from <= sent_at + self.slight_queue() && self.backlog.until >= sent_at
    }

    /// A transfer has filled the link for more than a round trip.
    pub fn is_in_bulk(&self, now: Time) -> bool {
        self.has_backlog(now) && now - self.backlog.from > self.path.clear_rtt()
    }

    /// Call it for each packet of data. True for the one that decides a trial, which should be acknowledged at once.
    pub fn resume(&mut self) -> bool {
        self.trial.as_mut().is_some_and(|trial| !std::mem::replace(&mut trial.has_resumed, true))
    }

    /// Whether it has much to send, and its packets wait in a queue, whoever has filled that.
    pub fn is_queueing(&self, now: Time) -> bool {
        self.is_in_bulk(now) && self.path.queue() + self.path.others_queue() > 2 * self.pacer.burst()
    }

    /// What an outage swallowed, or a narrow path, says nothing about the rate.
    pub fn forget_losses(&mut self, now: Time) {
        (self.round, self.backlog) = (Round { began: now, ..Round::default() }, BacklogPeriod::default());
        self.loss = LossTally { usual: self.loss.usual, ..LossTally::default() };
        if let Some(trial) = self.trial.take_if(|trial| matches!(trial.signal, Signal::Loss(_))) {
            self.undo(&trial);
        }
    }

    /// Takes in an acknowledgement.
    pub fn observe(&mut self, now: Time, feedback: &Feedback, arrival: Arrival, rtt: Option<Duration>) {
        let Some(sent_at) = feedback.sent_at else { return };
        let sample = self.path.observe(sent_at, arrival, rtt);
        self.first_window_bytes = self.first_window_bytes.saturating_add(feedback.delivered_bytes);
        self.round.delivered_bytes += feedback.delivered_bytes;
        self.round.delivered_packets += feedback.delivered_packets;
        self.round.lost_packets += feedback.lost_packets;
        if let Some(delivery_rate) = self.collapse.observe(&sample, &self.pacer, self.path.others_queue(), self.lag) {
            self.start_over(delivery_rate);
        } else if self.trial.is_some() {
            self.judge_trial(now, &sample, feedback);
        } else if let Some((signal, since, delivery_rate)) = self.find_signal(&sample, feedback) {
            self.reduce(now, signal, since, delivery_rate);
        }
        self.drain(now, sent_at, feedback.later_bytes);
        let first = *self.round.first.get_or_insert(sample);
        if sent_at >= self.round.began && now - self.round.began >= SHORTEST_ROUND {
            self.last_round = LastRound {
                sent_from: first.sent_at,
                delivered_bytes: self.round.delivered_bytes,
                delivery_rate: sample.rate_since(&first),
                was_mostly_lost: self.round.lost_packets > 3 * self.round.delivered_packets,
            };
            if self.trial.is_none() {
                self.grow(now);
            }
            self.round = Round { began: now, first: Some(sample), ..Round::default() };
        }
    }

    /// A reason to reduce the rate. With it go a time, and the rate at which the packets sent since then have arrived.
    fn find_signal(&mut self, sample: &Sample, feedback: &Feedback) -> Option<(Signal, Time, u64)> {
        let queue = self.own_queue();
        self.queued_since = (queue > self.tolerated_queue()).then(|| self.queued_since.unwrap_or(*sample));
        let is_lasting = |first: &Sample| sample.time_since(first) >= SHORTEST_ROUND + self.path.jitter();
        if let Some(first) = self.queued_since.filter(is_lasting) {
            return Some((Signal::Queue(queue), first.sent_at, sample.rate_since(&first)));
        }
        // Between two thin sites a full packet is slow onto both their links, and that is no queue. Their second satellite passes
        // for another sender's packets, but for no more than it could be.
        let may_be_the_route = self.path.others_queue() <= LONGEST_ROUTE;
        let is_queued = queue > self.noise() + self.pacer.time_for(FULL_PACKET_BYTES) * u32::from(may_be_the_route);
        let is_full = is_queued && queue + self.path.others_queue() > self.slight_queue();
        let is_overflow = feedback.lost_packets > 0 && is_full && self.queued_since.is_none();
        if is_overflow && self.was_backlogged_at(self.last_round.sent_from) {
            return Some((Signal::Overflow, self.last_round.sent_from, self.last_round.delivery_rate));
        }
        let share = self.loss.tally(feedback)?;
        if share <= self.loss.usual.min(MOST_USUAL_LOSS) * 3 / 2 + HEAVY_LOSS {
            (self.loss.usual, self.loss.heavy_since) = ((7 * self.loss.usual + share) / 8, None);
            return None;
        }
        let first = *self.loss.heavy_since.get_or_insert(*sample);
        is_lasting(&first).then(|| (Signal::Loss(share), first.sent_at, sample.rate_since(&first)))
    }

    fn reduce(&mut self, now: Time, signal: Signal, since: Time, delivery_rate: u64) {
        // A configured rate may be far out, and one that was found may be from before a failover.
        let rate = self.pacer.bytes_per_second().min(self.trusted_rate.max(delivery_rate * 9 / 8));
        let is_measured = self.was_backlogged_at(since) && self.lag.is_zero();
        let before = (if is_measured { rate.min(2 * delivery_rate) } else { rate }, self.capacity);
        self.set_rate(match signal {
            Signal::Overflow if self.last_round.was_mostly_lost => (rate * 7 / 10).min(2 * delivery_rate),
            Signal::Overflow => rate * 7 / 10,
            _ if is_measured => delivery_rate.min(rate) * 9 / 10,
            _ => (delivery_rate.min(rate) * 9 / 10).max(rate / 2),
        });
        if is_measured {
            self.capacity = self.pacer.bytes_per_second();
        }
        let peak = match signal {
            // If the queue empties whenever we pause, it was we who filled it, by sending more than arrived.
            _ if !self.is_shared() => delivery_rate.min(rate),
            // The others may be only a long route, and then the old rate would just fill the queue again.
            Signal::Queue(_) => before.0.min(delivery_rate * 5 / 4),
            _ => before.0,
        };
        self.overflows = if matches!(signal, Signal::Overflow) && self.is_shared() { self.overflows + 1 } else { 0 };
        let delivery_rate = self.overflows.is_multiple_of(OVERFLOWS_PER_PAUSE).then_some(delivery_rate.max(1));
        self.trial =
            Some(Trial { signal, before, delivery_rate, peak, began: now, resumes_at: now, has_resumed: false });
        (self.growth, self.queued_since) = (Growth::CAUTIOUS, None);
        self.loss = LossTally { usual: self.loss.usual, ..LossTally::default() };
    }

    /// It is another link now, so there is no rate to go back to, and nothing left to try.
    fn start_over(&mut self, delivery_rate: u64) {
        self.set_rate(delivery_rate * 9 / 10);
        self.capacity = self.pacer.bytes_per_second();
        (self.trial, self.growth, self.queued_since) = (None, Growth::CAUTIOUS, None);
    }

    /// Pauses until a little less is in flight than an empty link holds. Whatever of ours is left would be taken for others'.
    fn drain(&mut self, now: Time, sent_at: Time, flight_bytes: u64) {
        if let Some(trial) = self.trial.as_mut().filter(|trial| !trial.has_resumed)
            && let Some(rate) = trial.delivery_rate
        {
            let flight = Duration::from_micros(flight_bytes * 1_000_000 / rate);
            let drained_at = now + flight.saturating_sub(self.path.clear_rtt() * 7 / 8).min(2 * self.path.queue());
            // Only pings leave during the pause. If their answers lengthened it, it might never end.
            trial.resumes_at = if sent_at > trial.began { drained_at.min(trial.resumes_at) } else { drained_at };
            self.round.began = trial.resumes_at;
        }
    }

    fn judge_trial(&mut self, now: Time, sample: &Sample, feedback: &Feedback) {
        let Some(trial) = self.trial.as_ref().filter(|trial| sample.sent_at >= trial.resumes_at) else { return };
        // On a thin link, a full packet takes seconds longer than a ping with no queue at all.
        let residue = self.own_queue().saturating_sub(self.pacer.time_for(FULL_PACKET_BYTES));
        let has_helped = match trial.signal {
            Signal::Queue(queue) => residue < queue / 2,
            Signal::Overflow => true,
            Signal::Loss(share) => {
                let Some(share_now) = self.loss.tally(feedback) else { return };
                self.loss.usual = share_now;
                share_now < share / 2
            }
        };
        let Some(trial) = self.trial.take() else { return };
        if trial.delivery_rate.is_some() {
            self.path.raise_floor(residue);
        }
        if !has_helped {
            self.undo(&trial);
        }
        if matches!(trial.signal, Signal::Overflow) || self.is_shared() {
            let (reduced_at, to) = (trial.resumes_at.min(now), self.pacer.bytes_per_second());
            self.growth = Growth::Shared { reduced_at, from: trial.peak.max(to), to };
        }
    }

    fn undo(&mut self, trial: &Trial) {
        self.set_rate(trial.before.0);
        self.capacity = trial.before.1;
    }

    /// Ends a round.
    fn grow(&mut self, now: Time) {
        let (rate, queue) = (self.pacer.bytes_per_second(), self.own_queue());
        if queue > self.slight_queue() {
            self.growth.slow_down();
        }
        // TCP grows until the queue overflows, and would get most of the link if we stopped halfway.
        let most = self.tolerated_queue() + self.noise();
        if queue > if self.is_shared() { most } else { most / 2 } || self.loss.heavy_since.is_some() {
            return;
        }
        if self.backlog.until >= self.last_round.sent_from {
            let mut next = self
                .growth
                .next(now, rate, self.path.clear_rtt() + queue, self.queueing_sessions)
                .max((2 * rate).min(self.capacity / 2));
            if !self.is_shared() && queue > CLOCK_NOISE + self.pacer.time_for(FULL_PACKET_BYTES) {
                next = next.min(self.growth.most_in_short_queue(rate, self.path.clear_rtt()));
            }
            // A rate that something else keeps from being used is not known to be there.
            let likely = if self.lag.is_zero() { 0 } else { self.capacity.max(self.trusted_rate) };
            self.set_rate(next.min(rate.max(3 * self.last_round.delivery_rate).max(likely)));
            self.capacity = self.capacity.max(rate);
        } else {
            self.set_rate((rate + rate / 8).min(rate.max(self.capacity)));
        }
    }

    fn set_rate(&mut self, rate: u64) {
        self.pacer.set_rate(rate.min(self.cap));
    }
}

impl LossTally {
    /// Returns the share that was lost, whenever enough packets have been counted.
    fn tally(&mut self, feedback: &Feedback) -> Option<u32> {
        self.judged += feedback.delivered_packets + feedback.lost_packets;
        self.lost += feedback.lost_packets;
        let is_complete = self.judged >= PACKETS_PER_TALLY;
        is_complete.then(|| std::mem::take(&mut self.lost) * 1000 / std::mem::take(&mut self.judged))
    }
}

fn bytes_in(rate: u64, time: Duration) -> u64 {
    rate.saturating_mul(time.as_micros() as u64) / 1_000_000
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::network::wire::SessionId;

    #[test]
    fn the_answers_to_pings_do_not_lengthen_a_pause() {
        let (rtt, at) = (Duration::from_millis(4), |seconds| Time::default() + Duration::from_secs(seconds));
        let terms = Terms { id: SessionId(1), local: false, dials: true, caps_kbit: [None; 2], found_kbit: None, rtt };
        let mut congestion = Congestion::new(at(0), &terms);
        for (sent, arrived) in [(0, 0), (1, 36)] {
            congestion.path.observe(at(sent), Arrival::new(at(arrived), 100 * sent), None);
        }
        congestion.reduce(at(36), Signal::Queue(congestion.path.queue()), at(1), 1);
        congestion.drain(at(36), at(1), 100);
        let end = congestion.free_at();
        assert!(end > at(86));
        for ping in [61, 86] {
            congestion.drain(at(ping) + rtt, at(ping), 100);
        }
        assert_eq!(congestion.free_at(), end);
    }
}
