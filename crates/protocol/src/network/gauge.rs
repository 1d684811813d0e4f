//! Measures a site's uplink, to find a hub that is slower than it is told, and a fast site that is told nothing.
//!
//! A session cannot tell whose end is the slow one. So the site sends a **train**: three small packets, the **marks**,
//! to one site, and between the last two, some kilobytes of filler to others. Only its own uplink carries both, so the
//! time that the filler adds between the marks is that link's alone. Each lot of filler ends with a mark that is as long
//! as the rest, since a path may drop only long packets. Its answer shows that the lot did set out.

use super::neighbours::Neighbours;
use super::overlay::Topology;
use super::wire::{Control, OVERHEAD_BYTES};
use crate::identity::{ASSUMED_KBIT, Key, PeerSet};
use crate::time::Time;
use std::time::Duration;

const FILLER_BYTES: usize = 1100;
/// Enough to tell a rate of under `SLOW_KBIT`.
const USUAL_FILLERS: usize = 4;
/// Enough to tell 10 Mbit/s.
const MOST_FILLERS: usize = 48;
/// A fifth of a second of an ordinary downlink.
const FILLERS_PER_SITE: usize = 8;
/// A shorter time cannot be told from jitter.
const RESOLUTION_MICROS: u64 = 36_000;
/// A hub's uplink that is slower than this is a finding.
const SLOW_KBIT: u32 = 1_000;
/// A site that is configured as slower than this is not checked.
const CHECKED_KBIT: u32 = 4_000;
/// An uplink that is faster than this, and is told nothing, is a finding.
const FAST_KBIT: u32 = 4 * ASSUMED_KBIT;
/// So many trains in a row must agree, to change what was found.
const AGREEING_TRAINS: usize = 3;
const MOST_TRAINS: u8 = 12;
const MOST_UNANSWERED: u8 = 4;
/// The tree takes about this long to form.
const FIRST_CHECK_AFTER: Duration = Duration::from_secs(4);
const TRAIN_GAP: Duration = Duration::from_secs(2);
const CHECK_EVERY: Duration = Duration::from_secs(600);
/// Most sites that are told nothing are thin, and may be metered.
const SEARCH_EVERY: Duration = Duration::from_secs(6 * 3600);

/// What a peer has found of its site's uplink.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Uplink {
    /// It may be as is configured, or if nothing is, as an ordinary site's.
    AsConfigured,
    /// It carries about this many kbit/s.
    Found(u32),
}

/// What the roster has of this site, and a check may prove wrong.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Belief {
    ToldFast,
    FoundSlow,
    /// It is told nothing, and nothing has been found.
    Ordinary,
    FoundFast,
}

impl Belief {
    /// `None` if there is nothing to check.
    fn of(neighbours: &Neighbours) -> Option<Belief> {
        let topology = &neighbours.topology;
        let is_gateway = || neighbours.links.iter().any(|link| !link.session.is_local());
        let is_found_by_mate = topology.mates().iter().any(|mate| mate.found_kbit.is_some());
        match (topology.configured_kbit(), topology.found_kbit()) {
            (Some(_), Some(_)) => Some(Belief::FoundSlow),
            (None, Some(_)) => Some(Belief::FoundFast),
            (Some(kbit), None) => {
                (kbit >= CHECKED_KBIT && !is_found_by_mate && is_gateway()).then_some(Belief::ToldFast)
            }
            (None, None) => is_gateway().then_some(Belief::Ordinary),
        }
    }

    /// What the roster should say instead, given this rate, and the name under which that is counted.
    fn correction(self, kbit: u32) -> Option<(Uplink, &'static str)> {
        match self {
            Belief::ToldFast => (kbit < SLOW_KBIT).then_some((Uplink::Found(kbit), "uplink found slow")),
            Belief::FoundSlow => (kbit >= SLOW_KBIT).then_some((Uplink::AsConfigured, "uplink found fast again")),
            Belief::Ordinary => (kbit >= FAST_KBIT).then_some((Uplink::Found(kbit), "uplink found fast")),
            Belief::FoundFast => (kbit < SLOW_KBIT).then_some((Uplink::AsConfigured, "uplink found slow again")),
        }
    }
}

struct Train {
    number: u32,
    marked: Key,
    /// By the other site's clock.
    arrivals: [Option<u64>; 3],
    /// How many fillers each site was sent, until it answers.
    lots: Vec<(Key, usize)>,
    delivered_fillers: usize,
}

/// What one train has shown.
struct Reading {
    kbit: u32,
    /// The train was too short for this uplink, which may be faster still.
    is_lower_bound: bool,
}

impl Train {
    /// `None` with fewer than two other sites to send it to. They are taken from the best on, or from this one's next.
    fn send(neighbours: &mut Neighbours, number: u32, fillers: usize, is_to_best: bool) -> Option<Train> {
        let mut sites = other_sites(&neighbours.topology, neighbours.branch.contact(), is_to_best).into_iter();
        let marked = sites.next().filter(|_| sites.len() > 0)?;
        let sizes = (0..fillers).step_by(FILLERS_PER_SITE).map(|sent| FILLERS_PER_SITE.min(fillers - sent));
        let lots = Vec::from_iter(sites.zip(sizes));
        let mark = |place, bytes| Control::Mark { train: number, place, filler: vec![0; bytes] };
        (0..2).for_each(|place| neighbours.send_control(marked, &mark(place, 0)));
        for &(filled, size) in &lots {
            (1..size).for_each(|_| neighbours.send_control(filled, &Control::Filler(vec![0; FILLER_BYTES])));
            neighbours.send_control(filled, &mark(0, FILLER_BYTES));
        }
        neighbours.send_control(marked, &mark(2, 0));
        Some(Train { number, marked, arrivals: [None; 3], lots, delivered_fillers: 0 })
    }

    fn read(&self) -> Option<Reading> {
        let [first, second, third] = [self.arrivals[0]?, self.arrivals[1]?, self.arrivals[2]?];
        let added_micros = third.saturating_sub(second).saturating_sub(second.saturating_sub(first));
        let bytes = (self.delivered_fillers * (FILLER_BYTES + OVERHEAD_BYTES)) as u64;
        let kbit = (bytes * 8_000 / added_micros.max(RESOLUTION_MICROS)).max(1) as u32;
        (bytes > 0).then_some(Reading { kbit, is_lower_bound: added_micros < RESOLUTION_MICROS })
    }
}

/// One peer of each other site that is in contact, can be dialled, and does not pay for the filler.
fn other_sites(topology: &Topology, contact: &PeerSet, is_best_first: bool) -> Vec<Key> {
    let others = topology.members().iter().filter(|it| it.has_address && !it.is_metered && !topology.is_mate(it));
    let mut others = Vec::from_iter(others.filter(|it| contact.contains(it.id)));
    others.dedup_by_key(|it| it.site);
    others.sort_by_key(|it| !is_best_first && it.rank < topology.rank());
    others.iter().map(|it| it.key).collect()
}

/// A run of trains. It ends with the first that bears the roster out, unless the one before did not.
struct Check {
    belief: Belief,
    train: Option<Train>,
    fillers: usize,
    trains: u8,
    unanswered: u8,
    /// The latest rates in a row that agree.
    rates: Vec<u32>,
}

impl Check {
    /// A site that may be very thin begins with the shortest train.
    fn new(belief: Belief) -> Check {
        let fillers = if belief == Belief::Ordinary { 1 } else { USUAL_FILLERS };
        Check { belief, train: None, fillers, trains: 0, unanswered: 0, rates: Vec::new() }
    }

    /// Reads the last train. Returns the rate, once there is no more doubt.
    fn judge(&mut self) -> Option<u32> {
        let Some(Reading { kbit, is_lower_bound }) = self.train.take()?.read() else {
            self.unanswered += 1;
            return None;
        };
        if self.belief == Belief::Ordinary && is_lower_bound && self.fillers < MOST_FILLERS {
            self.fillers = MOST_FILLERS.min(USUAL_FILLERS * self.fillers);
            return None;
        }
        let contradicts = |kbit: u32| self.belief.correction(kbit).is_some();
        let is_in_doubt = contradicts(kbit) || self.rates.last().copied().is_some_and(contradicts);
        // Jitter and a busy processor give any figure, but not the same one again.
        self.rates.retain(|earlier| earlier.abs_diff(kbit) <= kbit / 2);
        self.rates.push(kbit);
        (self.rates.len() == AGREEING_TRAINS || !is_in_doubt).then_some(kbit)
    }
}

pub struct Gauge {
    /// None until the roster has been contradicted.
    pub finding: Option<Uplink>,
    next_at: Time,
    check: Option<Check>,
    trains_sent: u32,
}

impl Gauge {
    pub fn new(now: Time) -> Gauge {
        Gauge { finding: None, next_at: now + FIRST_CHECK_AFTER, check: None, trains_sent: 0 }
    }

    /// Reads the last train and sends the next, if it is time. Returns when to call again, unless the tree changes before.
    pub fn run(&mut self, now: Time, neighbours: &mut Neighbours) -> Time {
        let can_relay = neighbours.topology.me().is_some() && neighbours.topology.has_address();
        let Some(belief) = Belief::of(neighbours).filter(|_| can_relay && !neighbours.topology.is_metered()) else {
            return Time::NEVER;
        };
        if now < self.next_at {
            return self.next_at;
        }
        let mut check = self.check.take().filter(|check| check.belief == belief).unwrap_or_else(|| Check::new(belief));
        let verdict = check.judge().map(|kbit| belief.correction(kbit));
        if let Some(correction) = verdict {
            self.finding = correction.map(|(finding, _)| finding);
            correction.into_iter().for_each(|(_, name)| neighbours.counts.bump(name));
        }
        if verdict.is_some() || check.trains == MOST_TRAINS || check.unanswered == MOST_UNANSWERED {
            let is_ordinary = belief == Belief::Ordinary && self.finding.is_none();
            self.next_at = now + if is_ordinary { SEARCH_EVERY } else { CHECK_EVERY };
            return self.next_at;
        }
        // A whole fleet may be searching, and the best sites are then no faster than the rest.
        let train = Train::send(neighbours, self.trains_sent, check.fillers, belief != Belief::Ordinary);
        let Some(train) = train else { return Time::NEVER };
        (check.train, check.trains) = (Some(train), check.trains + 1);
        (self.check, self.trains_sent, self.next_at) = (Some(check), self.trains_sent.wrapping_add(1), now + TRAIN_GAP);
        self.next_at
    }

    /// Takes the answer to a mark.
    pub fn hear(&mut self, from: Key, (number, place): (u32, u8), micros: u64) {
        let train = self.check.as_mut().and_then(|check| check.train.as_mut());
        let Some(train) = train.filter(|train| train.number == number) else { return };
        if from == train.marked {
            train.arrivals.get_mut(usize::from(place)).into_iter().for_each(|arrival| *arrival = Some(micros));
        } else if let Some(at) = train.lots.iter().position(|&(filled, _)| filled == from) {
            train.delivered_fillers += train.lots.swap_remove(at).1;
        }
    }
}
