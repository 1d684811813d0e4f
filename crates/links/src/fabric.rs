//! The link model. Times are microseconds; peers and sites are numbered in the order they were added.

use crate::queue::{Queue, USUAL_QUEUE};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// What IP and UDP add to each packet.
pub const HEADER_BYTES: usize = 40;
/// Longer packets are dropped.
pub const MAX_PAYLOAD_BYTES: usize = 1400;

const LOCAL_KBIT: u32 = 100_000;
const LOCAL_DELAY_MICROS: u64 = 500;

/// A site's link to the core. Its peers share it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkSpec {
    /// The rate at which the site sends, in kbit/s.
    pub up_kbit: u32,
    /// The rate at which it receives.
    pub down_kbit: u32,
    /// To the core and back.
    pub rtt: Duration,
    /// The chance of losing a packet, at each crossing.
    pub loss: f64,
}

/// What becomes of a packet that was just sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hop {
    /// It is lost.
    Dropped,
    /// It stays inside its site, and arrives then.
    Arrives(u64),
    /// Call [`Fabric::descend`] then: the far link queues packets in the order that they reach the core.
    ReachesCore(u64),
}

/// What has been offered to a link, headers included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// For other sites, whether or not it got there.
    pub sent_bytes: u64,
    /// How many packets those bytes made.
    pub sent_packets: u64,
    /// From other sites.
    pub received_bytes: u64,
    /// Inside the site.
    pub local_bytes: u64,
    /// Packets that met a full queue.
    pub overflows: u64,
    /// Packets that were too large for the link.
    pub oversized: u64,
}

impl Traffic {
    /// What has been added to `earlier`.
    pub fn since(self, earlier: Traffic) -> Traffic {
        self.with(earlier, u64::saturating_sub)
    }

    fn with(self, other: Traffic, each: fn(u64, u64) -> u64) -> Traffic {
        Traffic {
            sent_bytes: each(self.sent_bytes, other.sent_bytes),
            sent_packets: each(self.sent_packets, other.sent_packets),
            received_bytes: each(self.received_bytes, other.received_bytes),
            local_bytes: each(self.local_bytes, other.local_bytes),
            overflows: each(self.overflows, other.overflows),
            oversized: each(self.oversized, other.oversized),
        }
    }
}

impl std::iter::Sum for Traffic {
    fn sum<All: Iterator<Item = Traffic>>(all: All) -> Traffic {
        all.fold(Traffic::default(), |sum, one| sum.with(one, u64::saturating_add))
    }
}

/// What [`Fabric::heal`] takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartitionId(u64);

struct Partition {
    id: PartitionId,
    who: FxHashSet<usize>,
    /// None means everyone else, also peers that are added later.
    from: Option<FxHashSet<usize>>,
    one_way: bool,
}

impl Partition {
    fn drops(&self, sender: usize, receiver: usize) -> bool {
        self.parts(sender, receiver) || !self.one_way && self.parts(receiver, sender)
    }

    fn parts(&self, inside: usize, outside: usize) -> bool {
        self.who.contains(&inside)
            && self.from.as_ref().map_or_else(|| !self.who.contains(&outside), |from| from.contains(&outside))
    }
}

struct Site {
    up: Queue,
    down: Queue,
    local: Queue,
    delay_micros: u64,
    loss: f64,
    /// The longest packet that the link carries, with its headers.
    mtu: usize,
    /// Outages overlap, and the link is back only when all have ended.
    outages: u32,
    traffic: Traffic,
}

impl Site {
    fn loses(&self, rng: &mut SmallRng) -> bool {
        self.loss > 0.0 && rng.random_bool(self.loss)
    }
}

/// Sites, each with one link to a common core, and their peers. It has no clock: every call is told the time.
pub struct Fabric {
    sites: Vec<Site>,
    site_of: Vec<usize>,
    partitions: Vec<Partition>,
    partitions_made: u64,
    rng: SmallRng,
}

impl Fabric {
    /// With no sites yet. The seed decides which packets are lost.
    pub fn new(seed: u64) -> Fabric {
        let rng = SmallRng::seed_from_u64(seed);
        Fabric { sites: Vec::new(), site_of: Vec::new(), partitions: Vec::new(), partitions_made: 0, rng }
    }

    /// Sites are numbered from zero.
    pub fn add_site(&mut self, link: LinkSpec) -> usize {
        self.sites.push(Site {
            up: Queue::new(link.up_kbit, USUAL_QUEUE),
            down: Queue::new(link.down_kbit, USUAL_QUEUE),
            local: Queue::new(LOCAL_KBIT, USUAL_QUEUE),
            delay_micros: link.rtt.as_micros() as u64 / 2,
            loss: link.loss,
            mtu: MAX_PAYLOAD_BYTES + HEADER_BYTES,
            outages: 0,
            traffic: Traffic::default(),
        });
        self.sites.len() - 1
    }

    /// The site fails over to another link. Its queues keep their limits, in time.
    pub fn set_link(&mut self, site: usize, link: LinkSpec) {
        let site = &mut self.sites[site];
        site.up.set_rate(link.up_kbit);
        site.down.set_rate(link.down_kbit);
        (site.delay_micros, site.loss) = (link.rtt.as_micros() as u64 / 2, link.loss);
    }

    /// From now on the site's link drops longer packets, headers included, and tells nobody.
    pub fn set_mtu(&mut self, site: usize, mtu: usize) {
        self.sites[site].mtu = mtu;
    }

    /// The queues of the site's link: up, then down.
    pub fn queues(&mut self, site: usize) -> [&mut Queue; 2] {
        let Site { up, down, .. } = &mut self.sites[site];
        [up, down]
    }

    /// Peers are numbered from zero, over all sites.
    pub fn add_peer(&mut self, site: usize) -> usize {
        self.site_of.push(site);
        self.site_of.len() - 1
    }

    /// Where a peer was added.
    pub fn site_of(&self, peer: usize) -> usize {
        self.site_of[peer]
    }

    /// The site's link drops everything until the matching [`Fabric::restore`]. Its peers still reach each other.
    pub fn cut(&mut self, site: usize) {
        self.sites[site].outages += 1;
    }

    /// Ends one cut.
    pub fn restore(&mut self, site: usize) {
        self.sites[site].outages = self.sites[site].outages.checked_sub(1).expect("each restore follows a cut");
    }

    /// Whether any cut is in force.
    pub fn is_cut(&self, site: usize) -> bool {
        self.sites[site].outages > 0
    }

    /// Drops packets between `who` and `from`, or all other peers. With `one_way`, only those that `who` sends.
    pub fn partition(&mut self, who: &[usize], from: Option<&[usize]>, one_way: bool) -> PartitionId {
        let set = |peers: &[usize]| peers.iter().copied().collect();
        let id = PartitionId(self.partitions_made);
        self.partitions_made += 1;
        self.partitions.push(Partition { id, who: set(who), from: from.map(set), one_way });
        id
    }

    /// Ends a partition.
    pub fn heal(&mut self, id: PartitionId) {
        self.partitions.retain(|partition| partition.id != id);
    }

    /// Whether packets can go this way now. Ask again on arrival: a cut also takes what was under way.
    pub fn reaches(&self, from: usize, to: usize) -> bool {
        let (near, far) = (self.site_of[from], self.site_of[to]);
        (near == far || !self.is_cut(near) && !self.is_cut(far))
            && !self.partitions.iter().any(|partition| partition.drops(from, to))
    }

    /// Takes a packet of `len` bytes of payload as far as its receiver, or the core.
    pub fn send(&mut self, now: u64, from: usize, to: usize, len: usize) -> Hop {
        let bytes = (len + HEADER_BYTES) as u64;
        let is_local = self.site_of[from] == self.site_of[to];
        let is_parted = self.partitions.iter().any(|partition| partition.drops(from, to));
        let site = &mut self.sites[self.site_of[from]];
        if is_local {
            site.traffic.local_bytes += bytes;
        } else {
            site.traffic.sent_bytes += bytes;
            site.traffic.sent_packets += 1;
        }
        if len > MAX_PAYLOAD_BYTES || (!is_local && len + HEADER_BYTES > site.mtu) {
            site.traffic.oversized += 1;
            return Hop::Dropped;
        }
        if !is_local && site.outages > 0 {
            return Hop::Dropped;
        }
        // A packet that is lost further on has still taken its turn on the sender's link.
        let queue = if is_local { &mut site.local } else { &mut site.up };
        let Some(left) = queue.push(now, bytes) else {
            site.traffic.overflows += 1;
            return Hop::Dropped;
        };
        if is_parted {
            Hop::Dropped
        } else if is_local {
            Hop::Arrives(left + LOCAL_DELAY_MICROS)
        } else if site.loses(&mut self.rng) {
            Hop::Dropped
        } else {
            Hop::ReachesCore(left + site.delay_micros)
        }
    }

    /// Takes a packet from the core down to peer `to`, and says when it arrives.
    pub fn descend(&mut self, now: u64, to: usize, len: usize) -> Option<u64> {
        let bytes = (len + HEADER_BYTES) as u64;
        let site = &mut self.sites[self.site_of[to]];
        if site.outages > 0 || len + HEADER_BYTES > site.mtu {
            return None;
        }
        let Some(left) = site.down.push(now, bytes) else {
            site.traffic.overflows += 1;
            return None;
        };
        if site.loses(&mut self.rng) {
            return None;
        }
        site.traffic.received_bytes += bytes;
        Some(left + site.delay_micros)
    }

    /// Since the site was added.
    pub fn site_traffic(&self, site: usize) -> Traffic {
        self.sites[site].traffic
    }

    /// The sum over all sites.
    pub fn traffic(&self) -> Traffic {
        self.sites.iter().map(|site| site.traffic).sum()
    }
}
