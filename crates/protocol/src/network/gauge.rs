//! Measures the uplink of a site that is configured as fast, since the tree would make a hub of it.
//!
//! A session cannot tell whose end is the slow one. So the site sends a **train**: three small packets, the **marks**,
//! to one site, and between the last two, some kilobytes of filler to another. Only its own uplink carries both, so the
//! time that the filler adds between the marks is that link's alone.

use super::neighbours::Neighbours;
use super::wire::{Control, OVERHEAD_BYTES};
use crate::identity::Key;
use crate::time::Time;
use std::time::Duration;

const FILLERS: usize = 4;
const FILLER_BYTES: usize = 1100;
/// A slower uplink is a finding. A faster one cannot be told from jitter.
const SLOW_KBIT: u64 = 1_000;
/// A site that is configured as slower than this is not checked.
const FAST_KBIT: u32 = 4_000;
/// So many trains in a row must agree, to change what was found.
const AGREEING_TRAINS: usize = 3;
const MOST_TRAINS: u8 = 8;
/// The tree takes about this long to form.
const FIRST_CHECK_AFTER: Duration = Duration::from_secs(4);
const TRAIN_GAP: Duration = Duration::from_secs(2);
const CHECK_EVERY: Duration = Duration::from_secs(600);

/// What a peer has found of its site's uplink.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Uplink {
    /// It may be as fast as is configured.
    Fast,
    /// It carries about this many kbit/s.
    Slow(u32),
}

struct Train {
    number: u32,
    to: Key,
    /// By the other site's clock.
    arrivals: [Option<u64>; 3],
}

pub struct Gauge {
    /// None until the roster has been contradicted.
    pub finding: Option<Uplink>,
    next_at: Time,
    train: Option<Train>,
    trains_sent: u32,
    /// Of this check.
    trains_left: u8,
    /// The latest results in a row that contradict the roster.
    results: Vec<Uplink>,
}

impl Gauge {
    pub fn new(now: Time) -> Gauge {
        let next_at = now + FIRST_CHECK_AFTER;
        Gauge { finding: None, next_at, train: None, trains_sent: 0, trains_left: MOST_TRAINS, results: Vec::new() }
    }

    /// Sends a train if it is time. Returns when to call again, unless the tree changes before.
    pub fn run(&mut self, now: Time, neighbours: &mut Neighbours) -> Time {
        let topology = &neighbours.topology;
        let Some(me) = topology.member(topology.key()).filter(|me| me.has_address) else { return Time::NEVER };
        let is_gateway = || neighbours.links.iter().any(|link| !link.session.is_local());
        if topology.found_kbit().is_none() && !(topology.claims(FAST_KBIT) && is_gateway()) {
            return Time::NEVER;
        } else if now < self.next_at {
            return self.next_at;
        }
        let contact = neighbours.branch.contact();
        let mut others =
            topology.members().iter().filter(|it| it.has_address && it.site != me.site && contact.contains(it.id));
        let Some((marked, filled)) = others.next().and_then(|one| Some((one, others.find(|it| it.site != one.site)?)))
        else {
            return Time::NEVER;
        };
        let (to, filled, number) = (marked.key, filled.key, self.trains_sent);
        (0..2).for_each(|place| neighbours.send_control(to, &Control::Mark { train: number, place }));
        (0..FILLERS).for_each(|_| neighbours.send_control(filled, &Control::Filler(vec![0; FILLER_BYTES])));
        neighbours.send_control(to, &Control::Mark { train: number, place: 2 });
        self.train = Some(Train { number, to, arrivals: [None; 3] });
        (self.trains_sent, self.trains_left) = (number.wrapping_add(1), self.trains_left - 1);
        self.next_at = now + TRAIN_GAP;
        if self.trains_left == 0 {
            self.end_check(now);
        }
        self.next_at
    }

    /// Takes the answer to a mark.
    pub fn hear(&mut self, now: Time, neighbours: &mut Neighbours, from: Key, (number, place): (u32, u8), micros: u64) {
        let Some(train) = self.train.as_mut().filter(|train| (train.to, train.number) == (from, number)) else {
            return;
        };
        train.arrivals.get_mut(usize::from(place)).into_iter().for_each(|arrival| *arrival = Some(micros));
        let [Some(first), Some(second), Some(third)] = train.arrivals else { return };
        self.train = None;
        let added_micros = third.saturating_sub(second).saturating_sub(second.saturating_sub(first));
        let kbit = (FILLERS * (FILLER_BYTES + OVERHEAD_BYTES)) as u64 * 8_000 / added_micros.max(1);
        let result = if kbit < SLOW_KBIT { Uplink::Slow(kbit.max(1) as u32) } else { Uplink::Fast };
        if (result == Uplink::Fast) == neighbours.topology.found_kbit().is_none() {
            self.finding = None;
            return self.end_check(now);
        }
        // Jitter and a busy processor give any figure, but not the same one again.
        let agrees = |earlier: &Uplink| match (*earlier, result) {
            (Uplink::Slow(earlier), Uplink::Slow(kbit)) => earlier.abs_diff(kbit) <= kbit / 2,
            (earlier, result) => earlier == result,
        };
        self.results.retain(agrees);
        self.results.push(result);
        if self.results.len() == AGREEING_TRAINS {
            neighbours.counts.bump(if result == Uplink::Fast {
                "uplink found fast again"
            } else {
                "uplink found slow"
            });
            self.finding = Some(result);
            self.end_check(now);
        }
    }

    fn end_check(&mut self, now: Time) {
        (self.next_at, self.trains_left) = (now + CHECK_EVERY, MOST_TRAINS);
        self.results.clear();
    }
}
