//! Whether the other end is there, and when to ask.
//!
//! Liveness follows from traffic. A link that carries a packet every 200 ms is missed within a second, at no extra
//! cost, and an idle one is asked after only now and then. A silent link is probed at a steady rate, with no backoff,
//! because the wait for the next probe is added to every edit that an outage held up.

use super::rtt::Rtt;
use crate::lulls::Lulls;
use crate::network::wire::Urgency;
use crate::time::Time;
use std::time::Duration;

/// Short enough to keep the mapping in a NAT alive.
const KEEPALIVE: Duration = Duration::from_secs(25);
const LOCAL_KEEPALIVE: Duration = Duration::from_secs(10);
/// A silence of this many ordinary gaps between packets is worth a ping.
const SUSPICIOUS_GAPS: u64 = 4;
const SHORTEST_SILENCE_MICROS: u64 = 600_000;
/// Where traffic comes in bursts, a silence is nearly always the end of one.
const SHORTEST_BURSTY_SILENCE_MICROS: u64 = 4_000_000;
/// With shorter gaps than this, a suspicious silence is nearly always a failure.
const STREAMING_GAP_MICROS: u64 = 300_000;
/// With shorter gaps than this, people are likely to be waiting when the link comes back.
const BUSY_GAP_MICROS: u64 = 3_000_000;
const BRISK_PROBE: Duration = Duration::from_millis(100);
/// On a very thin link, probes are spaced to take about a fortieth of it: the site's other sessions may still need it.
const PROBE_AT_ONE_KBIT: Duration = Duration::from_secs(30);
const PROBES_PER_ROUND_TRIP: u32 = 10;
const BRISK_FOR: Duration = Duration::from_secs(3600);
const STEADY_PROBE: Duration = Duration::from_secs(1);
/// After an outage, open documents still show within ten seconds.
const METERED_PROBE: Duration = Duration::from_secs(3);
/// The end that did not dial joins in, so that the other need not wait a round trip to send its own backlog: on a busy
/// link for as long as probes are brisk, and otherwise for a stall's length. Then it only checks that it is still wanted.
const ACCEPTOR_PROBES_FOR: Duration = Duration::from_secs(90);
const RARE_PROBE: Duration = Duration::from_secs(30);
/// A link that has acknowledged nothing for this long is stalled, whatever its round trip and the lags are thought to be.
const LONGEST_WAIT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Alive,
    /// An acknowledgement is late. One lost packet is enough for that.
    Overdue {
        stalls_at: Time,
    },
    Stalled {
        since: Time,
    },
}

/// What the passing of time has changed.
#[derive(PartialEq, Eq)]
pub enum Lateness {
    Nothing,
    Overdue,
    Stalled,
}

pub struct Liveness {
    state: State,
    /// This end has to notice a failure, and get through again afterwards.
    dials: bool,
    /// It pings only to keep alive, and soon probes far less.
    pub is_metered: bool,
    keepalive: Duration,
    brisk_probe: Duration,
    /// How much later than between sound peers an answer may be heard.
    lag: Duration,
    /// The same before any doubt arises. Both ends are seldom at their slowest at once, so it is the greater of their lags.
    likely_lag: Duration,
    heard_at: Time,
    mean_gap_micros: u64,
    /// None inside a site, where a needless ping costs nothing.
    lulls: Option<Lulls>,
    /// A steady flow of packets has stopped. That is known a round trip before any acknowledgement is late.
    is_hushed: bool,
    overdue_at: Time,
    /// Since when an acknowledgement has been awaited, and none has come.
    awaited_since: Time,
    probe_at: Time,
    /// Whether a packet that acknowledges nothing new may end a stall. It must not keep doing so if only one way works.
    may_resume_on_trust: bool,
}

impl Liveness {
    pub fn new(now: Time, dials: bool, local: bool) -> Liveness {
        let keepalive = if local { LOCAL_KEEPALIVE } else { KEEPALIVE };
        Liveness {
            state: State::Alive,
            dials,
            is_metered: false,
            keepalive: if dials { keepalive } else { keepalive + Duration::from_secs(5) },
            brisk_probe: BRISK_PROBE,
            lag: Duration::ZERO,
            likely_lag: Duration::ZERO,
            heard_at: now,
            mean_gap_micros: BUSY_GAP_MICROS / 2,
            lulls: (!local).then(|| Lulls::beginning(now)),
            is_hushed: false,
            overdue_at: Time::NEVER,
            awaited_since: Time::NEVER,
            probe_at: Time::NEVER,
            may_resume_on_trust: true,
        }
    }

    pub fn is_stalled(&self) -> bool {
        matches!(self.state, State::Stalled { .. })
    }

    pub fn is_overdue(&self) -> bool {
        self.state != State::Alive
    }

    /// Enough reason to look for another parent, though not yet to take one.
    pub fn is_suspect(&self) -> bool {
        self.is_hushed || self.is_stalled()
    }

    pub fn is_busy(&self) -> bool {
        self.mean_gap_micros < BUSY_GAP_MICROS && !self.is_metered
    }

    /// Packets have been coming without a lull, and still are.
    pub fn is_steady(&self) -> bool {
        self.mean_gap_micros < SHORTEST_SILENCE_MICROS && !self.is_bursty() && !self.is_overdue()
    }

    /// Whether a timer is running for an acknowledgement.
    pub fn is_expecting(&self) -> bool {
        self.awaited_since != Time::NEVER
    }

    /// Packets come so steadily that a short silence is a sign of failure.
    fn is_streaming(&self) -> bool {
        self.dials && !self.is_metered && self.mean_gap_micros < STREAMING_GAP_MICROS && !self.is_bursty()
    }

    fn is_bursty(&self) -> bool {
        self.lulls.as_ref().is_some_and(Lulls::is_bursty)
    }

    pub fn allow_for(&mut self, [ours, theirs]: [Duration; 2]) {
        (self.lag, self.likely_lag) = (ours + theirs, ours.max(theirs));
    }

    /// Another peer has lost the other end too, so there is no need to wait for more probes.
    pub fn give_up(&mut self, now: Time) {
        if let State::Overdue { stalls_at } = &mut self.state {
            *stalls_at = now;
        }
    }

    /// Probes that crowd a thin link, or only join its queue, would make it look dead.
    pub fn suit_probes_to(&mut self, kbit: u32, rtt: Duration) {
        let spacing = (PROBE_AT_ONE_KBIT / kbit.max(1)).max(rtt / PROBES_PER_ROUND_TRIP);
        self.brisk_probe = spacing.clamp(BRISK_PROBE, STEADY_PROBE);
    }

    pub fn expect_little(&mut self) {
        self.mean_gap_micros = self.mean_gap_micros.max(BUSY_GAP_MICROS);
    }

    pub fn heard_at(&self) -> Time {
        self.heard_at
    }

    pub fn probe_at(&self) -> Time {
        self.probe_at
    }

    /// Any packet has arrived. True if that ends a stall: its sender has been probing, so the link is probably back, and
    /// waiting a round trip for proof would delay everything by as much.
    pub fn hear(&mut self, now: Time) -> bool {
        let gap = now - self.heard_at;
        self.heard_at = now;
        let note = if self.is_overdue() { Lulls::excuse_gap } else { Lulls::note };
        self.lulls.iter_mut().for_each(|lulls| note(lulls, now));
        if !self.is_suspect() {
            self.mean_gap_micros = (15 * self.mean_gap_micros + gap.min(self.keepalive).as_micros() as u64) / 16;
        } else if self.state == State::Alive {
            // A false alarm. Make the next less likely.
            (self.mean_gap_micros, self.probe_at) = (2 * self.mean_gap_micros, Time::NEVER);
        }
        self.is_hushed = false;
        let longest_between_probes = match (self.dials, self.is_metered) {
            (true, _) => RARE_PROBE,
            (false, true) => METERED_PROBE,
            (false, false) => STEADY_PROBE,
        };
        let resumes = self.is_stalled() && (self.may_resume_on_trust || gap > 3 * longest_between_probes);
        if resumes {
            self.confirm(now, Time::NEVER);
            self.may_resume_on_trust = false;
        } else if self.is_stalled() && self.probe_at == Time::NEVER {
            // It has stopped probing a metered site, which now calls. Only an answered probe can end the stall.
            self.probe_at = now;
        }
        resumes
    }

    /// A new packet of ours has been acknowledged. The next acknowledgement is late at `overdue_at`.
    pub fn confirm(&mut self, now: Time, overdue_at: Time) {
        self.awaited_since = if overdue_at == Time::NEVER { Time::NEVER } else { now };
        (self.state, self.may_resume_on_trust) = (State::Alive, true);
        (self.overdue_at, self.probe_at) = (overdue_at, Time::NEVER);
    }

    /// We sent a packet that should be acknowledged by then.
    pub fn expect(&mut self, now: Time, overdue_at: Time) {
        self.awaited_since = self.awaited_since.min(now);
        if self.state == State::Alive {
            self.overdue_at = self.overdue_at.min(overdue_at);
        }
    }

    /// A stall is over, and all that was in flight goes again, so nothing is late yet.
    pub fn start_afresh(&mut self, now: Time) {
        (self.overdue_at, self.awaited_since, self.probe_at) = (Time::NEVER, Time::NEVER, now);
    }

    /// Asks now, unless an answer is on its way already.
    pub fn doubt(&mut self, now: Time) {
        if self.state == State::Alive && self.overdue_at == Time::NEVER {
            self.probe_at = self.probe_at.min(now);
        }
    }

    fn quiet_at(&self) -> Time {
        let is_streaming = self.is_streaming();
        let is_asking = self.overdue_at != Time::NEVER || self.probe_at != Time::NEVER;
        if self.is_suspect() || (is_asking && !is_streaming) {
            return Time::NEVER;
        }
        let shortest_micros = if self.is_bursty() { SHORTEST_BURSTY_SILENCE_MICROS } else { SHORTEST_SILENCE_MICROS };
        let silence = Duration::from_micros((SUSPICIOUS_GAPS * self.mean_gap_micros).max(shortest_micros));
        let silence = if self.dials && !self.is_metered { silence.min(self.keepalive) } else { self.keepalive };
        self.heard_at + if is_streaming { silence + self.likely_lag } else { silence }
    }

    /// If the other end could be reached at some moment, two probes would have been answered this long after it.
    pub fn patience(&self, now: Time, rtt: &Rtt) -> Duration {
        rtt.longest() + self.lag + 2 * self.probe_interval(now)
    }

    /// The keepalive counts as asked for even if this peer slept through its time.
    fn gives_up_at(&self) -> Time {
        if self.is_stalled() {
            Time::NEVER
        } else {
            self.awaited_since.min(self.heard_at + self.keepalive) + LONGEST_WAIT
        }
    }

    /// When [`Self::advance`] has work.
    pub fn deadline(&self) -> Time {
        self.quiet_at().min(self.gives_up_at()).min(match self.state {
            State::Alive => self.overdue_at + self.likely_lag,
            State::Overdue { stalls_at } => stalls_at,
            State::Stalled { .. } => Time::NEVER,
        })
    }

    pub fn advance(&mut self, now: Time, rtt: &Rtt) -> Lateness {
        if now >= self.quiet_at() {
            self.is_hushed = self.is_streaming();
            self.probe_at = now;
        }
        match self.state {
            _ if now >= self.gives_up_at() => {
                (self.state, self.probe_at) = (State::Stalled { since: now }, now);
                Lateness::Stalled
            }
            State::Alive if now >= self.overdue_at + self.likely_lag => {
                self.state = State::Overdue { stalls_at: now + (self.patience(now, rtt) + self.lag - self.likely_lag) };
                self.probe_at = now;
                Lateness::Overdue
            }
            State::Overdue { stalls_at } if now >= stalls_at => {
                self.state = State::Stalled { since: now };
                Lateness::Stalled
            }
            _ => Lateness::Nothing,
        }
    }

    /// A slow peer would only find the probes in a heap, and be slower for them.
    pub fn probe_interval(&self, now: Time) -> Duration {
        self.usual_probe_interval(now).max((self.lag / 4).min(STEADY_PROBE))
    }

    fn usual_probe_interval(&self, now: Time) -> Duration {
        let stalled_for = if let State::Stalled { since } = self.state { now - since } else { Duration::ZERO };
        if self.is_busy() && stalled_for < BRISK_FOR {
            // The dialler's probes start the flow that most people wait for.
            if self.dials { self.brisk_probe } else { (2 * self.brisk_probe).min(STEADY_PROBE) }
        } else if !self.dials && stalled_for > ACCEPTOR_PROBES_FOR {
            RARE_PROBE
        } else if self.is_metered && stalled_for > ACCEPTOR_PROBES_FOR {
            METERED_PROBE
        } else if self.is_stalled() || self.is_metered {
            STEADY_PROBE
        } else {
            STEADY_PROBE / 2
        }
    }

    /// Turns the next packet into a probe, if one is due.
    pub fn take_urgency(&mut self, now: Time) -> Urgency {
        if now < self.probe_at {
            return Urgency::Ordinary;
        }
        let keeps_probing = self.is_hushed || self.is_overdue();
        // A metered site may be silent on purpose, and pays for what is sent to it. It calls when it is back.
        let is_long_stalled = matches!(self.state, State::Stalled { since } if now - since > ACCEPTOR_PROBES_FOR);
        let keeps_probing = keeps_probing && !(self.is_metered && !self.dials && is_long_stalled);
        self.probe_at = if keeps_probing { now + self.probe_interval(now) } else { Time::NEVER };
        if self.is_stalled() { Urgency::Stalled } else { Urgency::Probe }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_link_is_stalled_within_a_fixed_time_whatever_its_round_trip_and_lag() {
        let (mut now, rtt) = (Time::default(), Rtt::new(Duration::from_secs(250)));
        let mut liveness = Liveness::new(now, true, false);
        liveness.allow_for([Duration::from_secs(64); 2]);
        liveness.expect(now, now + rtt.longest());
        while liveness.advance(now, &rtt) != Lateness::Stalled {
            now = liveness.deadline();
        }
        assert!(now - Time::default() <= LONGEST_WAIT);
    }
}
