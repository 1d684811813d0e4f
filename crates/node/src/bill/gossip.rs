//! How the peers of a site tell each other its usage and rules: in packets of their own, beside the protocol's.
//!
//! Each packet is state, and stands alone. A neighbour is told all when its link comes up and every minute, and in between
//! the last two days whenever anything has changed. So news crosses a site link by link, and a lost packet costs only time.
//!
//! Shipmates with no link are greeted with the rules alone, at a start and when the roster first names them. Otherwise a laptop that
//! has found the shore by itself might not hear of a pause for minutes.

use super::dates::Date;
use super::rules::Rules;
use super::usage::Extract;
use super::{Bill, Day};
use driftline_protocol::identity::Key;
use driftline_protocol::time::Wall;
use std::time::{Duration, Instant};

/// No packet of the protocol's begins with this.
const TAG: u8 = 0xb1;
const COUNTS_PER_PACKET: usize = 32;
const USAGE_EVERY: Duration = Duration::from_secs(1);
const ALL_EVERY: Duration = Duration::from_secs(60);
const GREETINGS: u32 = 3;

pub(crate) fn is_gossip(packet: &[u8]) -> bool {
    packet.first() == Some(&TAG)
}

pub(crate) struct Gossip {
    neighbours: Vec<Key>,
    /// What they were last told, and when.
    told: (Rules, u64),
    told_at: Instant,
    all_at: Instant,
    /// All who are at this site by the roster, and how many greetings are left for them, from when.
    mates: Vec<Key>,
    greetings: (u32, Instant),
}

impl Gossip {
    pub fn new(now: Instant) -> Gossip {
        Gossip {
            neighbours: Vec::new(),
            told: Default::default(),
            told_at: now,
            all_at: now,
            mates: Vec::new(),
            greetings: (0, now),
        }
    }

    pub fn set_mates(&mut self, now: Instant, mates: Vec<Key>) {
        if mates.iter().any(|key| !self.mates.contains(key)) {
            self.greetings = (GREETINGS, now);
        }
        self.mates = mates;
    }

    /// Those at this site with which this peer has a link that works.
    pub fn set_neighbours(&mut self, now: Instant, neighbours: Vec<Key>) {
        if neighbours.iter().any(|key| !self.neighbours.contains(key)) {
            self.all_at = now;
        }
        self.neighbours = neighbours;
    }

    /// Takes a packet from a peer of this site. A mate that has just started may be about to dial out, so one that
    /// knows less of the rules is answered at once.
    /// One that is not trusted may be a newcomer that the roster lacks. It is told the rules, and changes nothing.
    pub fn hear(now: Instant, bill: &mut Bill, packet: &[u8], is_trusted: bool) -> Option<Vec<u8>> {
        let (rules, extract, dates): (Rules, Extract, Vec<Date>) = postcard::from_bytes(packet.get(1..)?).ok()?;
        if is_trusted {
            bill.rules.merge(&rules);
            bill.revision +=
                u64::from(bill.usage.merge(&extract).is_some() | bill.dates.merge(now, bill.counter, &dates));
        }
        let mut merged = rules.clone();
        merged.merge(&bill.rules);
        (merged != rules).then(|| rules_alone(bill))
    }

    /// When [`Gossip::speak`] has something to say, if it has not said all.
    pub fn deadline(&self, bill: &Bill) -> Option<Instant> {
        self.usage_at(bill).into_iter().chain((self.greetings.0 > 0).then_some(self.greetings.1)).min()
    }

    fn usage_at(&self, bill: &Bill) -> Option<Instant> {
        (!self.neighbours.is_empty() && self.told.1 != bill.revision).then(|| self.told_at + USAGE_EVERY)
    }

    pub fn speak(&mut self, now: Instant, wall: Wall, bill: &mut Bill, mut send: impl FnMut(Key, Vec<u8>)) {
        if self.greetings.0 > 0 && now >= self.greetings.1 {
            self.greetings = (self.greetings.0 - 1, now + USAGE_EVERY);
            self.mates
                .iter()
                .filter(|key| !self.neighbours.contains(key))
                .for_each(|&key| send(key, rules_alone(bill)));
        }
        bill.revision += u64::from(bill.dates.note_own(now, bill.counter, Day::of(wall)));
        let tells_all = now >= self.all_at;
        if !(tells_all || self.told.0 != bill.rules || self.usage_at(bill).is_some_and(|due| now >= due)) {
            return;
        }
        (self.told, self.told_at) = ((bill.rules.clone(), bill.revision), now);
        if tells_all {
            self.all_at = now + ALL_EVERY;
        }
        let Extract { counts, last_contact } =
            bill.usage.since(if tells_all { Day(0) } else { Day::of(wall).plus(-1) });
        // The newest go first, since the budget goes by those.
        for counts in counts.rchunks(COUNTS_PER_PACKET).chain(counts.is_empty().then_some(&[][..])) {
            let packet =
                encode(&bill.rules, &Extract { counts: counts.to_vec(), last_contact }, &bill.dates.extract(now));
            self.neighbours.iter().for_each(|&key| send(key, packet.clone()));
        }
    }
}

fn rules_alone(bill: &Bill) -> Vec<u8> {
    encode(&bill.rules, &Extract::default(), &[])
}

fn encode(rules: &Rules, extract: &Extract, dates: &[Date]) -> Vec<u8> {
    postcard::to_extend(&(rules, extract, dates), vec![TAG]).expect("numbers can be coded")
}
