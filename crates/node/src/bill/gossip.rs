//! How the peers of a site tell each other its usage and rules: in packets of their own, beside the protocol's.
//!
//! Each packet is state, and stands alone. A neighbour is told all when its link comes up and every minute, and in between
//! the last two days whenever anything has changed. So news crosses a site link by link, and a lost packet costs only time.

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

pub(crate) fn is_gossip(packet: &[u8]) -> bool {
    packet.first() == Some(&TAG)
}

pub(crate) struct Gossip {
    neighbours: Vec<Key>,
    /// What they were last told, and when.
    told: (Rules, u64),
    told_at: Instant,
    all_at: Instant,
}

impl Gossip {
    pub fn new(now: Instant) -> Gossip {
        Gossip { neighbours: Vec::new(), told: Default::default(), told_at: now, all_at: now }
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
    pub fn hear(bill: &mut Bill, packet: &[u8]) -> Option<Vec<u8>> {
        let (rules, extract): (Rules, Extract) = postcard::from_bytes(packet.get(1..)?).ok()?;
        bill.rules.merge(&rules);
        bill.revision += u64::from(bill.usage.merge(&extract).is_some());
        (bill.rules != rules).then(|| encode(&bill.rules, &Extract::default()))
    }

    /// When [`Gossip::speak`] has something to say, if it has not said all.
    pub fn deadline(&self, bill: &Bill) -> Option<Instant> {
        (!self.neighbours.is_empty() && self.told.1 != bill.revision).then(|| self.told_at + USAGE_EVERY)
    }

    pub fn speak(&mut self, now: Instant, wall: Wall, bill: &Bill, mut send: impl FnMut(Key, Vec<u8>)) {
        let tells_all = now >= self.all_at;
        if !(tells_all || self.told.0 != bill.rules || self.deadline(bill).is_some_and(|due| now >= due)) {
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
            let packet = encode(&bill.rules, &Extract { counts: counts.to_vec(), last_contact });
            self.neighbours.iter().for_each(|&key| send(key, packet.clone()));
        }
    }
}

fn encode(rules: &Rules, extract: &Extract) -> Vec<u8> {
    postcard::to_extend(&(rules, extract), vec![TAG]).expect("numbers can be coded")
}
