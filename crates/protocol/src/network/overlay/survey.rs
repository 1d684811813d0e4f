//! What the plan needs and the roster cannot say: how heavy the load is, and which sites are away.
//!
//! Every edit passes the root, and it knows who is in contact. So it alone keeps watch, and its **survey** goes down the
//! tree as news. A new one may have everyone move, so the root changes it only for what has lasted.

use super::{Branch, Topology};
use crate::identity::{PeerId, PeerSet};
use crate::time::Time;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const SAMPLE_EVERY: Duration = Duration::from_secs(2);
/// The load is the median of so many samples, so that a burst does not count.
const SAMPLES: usize = 15;
/// A load that is far too heavy shows in fewer, though they are less exact.
const RECENT_SAMPLES: usize = 7;
/// A load counts as lighter once it has been under half for the first so many samples, or under three quarters for the
/// second. A tree that is too deep costs a few hops, and one that is too shallow falls behind.
const EASING: [(usize, u32); 2] = [(10, 2), (150, 3)];
/// Longer than a stall.
const AWAY_AFTER: Duration = Duration::from_secs(90);

/// A site is named by the first peer that it ever had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// What it takes to keep one child up to date.
    pub load_kbit: u32,
    /// Sites that are to be given no children.
    pub away: PeerSet,
    /// The site that stays the root, unless another is faster.
    pub root: Option<PeerId>,
}

/// The root's watch over the load, and over who is away.
pub struct Surveyor {
    sampled_at: Time,
    /// In kbit/s, newest first.
    samples: VecDeque<u32>,
    /// What the samples have made the load, newest first.
    loads: VecDeque<u32>,
    absent_since: BTreeMap<PeerId, Time>,
}

impl Surveyor {
    pub fn new(now: Time) -> Surveyor {
        Surveyor {
            sampled_at: now,
            samples: VecDeque::from([0; SAMPLES]),
            loads: VecDeque::new(),
            absent_since: BTreeMap::new(),
        }
    }

    pub fn is_due(&self, now: Time) -> bool {
        now - self.sampled_at >= SAMPLE_EVERY
    }

    /// Takes the bytes that keeping one child up to date has needed since the last call. Returns what to announce.
    pub fn sample(&mut self, now: Time, bytes: u64, topology: &Topology, branch: &Branch) -> Survey {
        let took = now - std::mem::replace(&mut self.sampled_at, now);
        let kbit = (bytes * 8 / took.as_millis().max(1) as u64).try_into().unwrap_or(u32::MAX);
        (0..(took.as_secs() / SAMPLE_EVERY.as_secs()).min(SAMPLES as u64)).for_each(|_| self.note(kbit));
        let old = topology.survey();
        let kept = Survey { load_kbit: self.load_kbit(old.load_kbit), ..old.clone() };
        let fresh = Survey { away: self.away(now, topology, branch), root: Some(topology.site_name()), ..kept };
        let is_worth_it =
            fresh.away != kept.away && topology.plan_for(&kept).should_yield_to(&topology.plan_for(&fresh));
        if is_worth_it { fresh } else { kept }
    }

    fn note(&mut self, kbit: u32) {
        self.samples.pop_back();
        self.samples.push_front(kbit);
        let median = |count: usize| {
            let mut samples = Vec::from_iter(self.samples.iter().take(count).copied());
            *samples.select_nth_unstable(count / 2).1
        };
        self.loads.push_front(median(SAMPLES).max(median(RECENT_SAMPLES) / 4 * 3));
        self.loads.truncate(EASING[1].0);
    }

    /// It rises at once, and falls slowly.
    fn load_kbit(&self, announced: u32) -> u32 {
        let risen = self.loads.front().copied().filter(|&load| load > announced.saturating_add(announced / 8));
        let eased = EASING.iter().filter(|(count, _)| *count <= self.loads.len()).find_map(|&(count, quarters)| {
            self.loads.iter().take(count).copied().max().filter(|&most| most < announced / 4 * quarters)
        });
        risen.or(eased).unwrap_or(announced)
    }

    fn away(&mut self, now: Time, topology: &Topology, branch: &Branch) -> PeerSet {
        let absent = topology.absent_relays(branch.contact());
        self.absent_since = absent.map(|site| (site, self.absent_since.get(&site).copied().unwrap_or(now))).collect();
        let is_away = |site, since| now - since >= AWAY_AFTER || topology.survey().away.contains(site);
        self.absent_since.iter().filter(|&(&site, &since)| is_away(site, since)).map(|(&site, _)| site).collect()
    }
}
