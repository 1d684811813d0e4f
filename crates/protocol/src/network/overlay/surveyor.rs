//! When the root announces that the load has changed, or who is away.
//!
//! Every edit passes the root, and it knows who is in contact, so it alone makes the [`Survey`]. A new one may have everyone
//! move, so the root changes it only for what has lasted.

use super::arrears::{Arrears, Sample};
use super::{Branch, Survey, Topology};
use crate::identity::{PeerId, PeerSet};
use crate::time::Time;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const SAMPLE_EVERY: Duration = Duration::from_secs(2);
/// The load is the median of so many samples, so that a burst does not count.
const SAMPLES: usize = 21;
/// A load that is far too heavy shows sooner, in all but one of so many. Catching up after a failure takes fewer.
const RECENT_SAMPLES: usize = 9;
/// A load counts as lighter once it has been under half for the first so many samples, or under three quarters for the
/// second. A tree that is too deep costs a few hops, and one that is too shallow falls behind.
const EASING: [(usize, u32); 2] = [(10, 2), (150, 3)];
/// Longer than a stall.
const AWAY_AFTER: Duration = Duration::from_secs(90);
/// When a third of the sites have lost their parents, the places that they find for themselves are poor.
const MANY_AWAY_AFTER: Duration = Duration::from_secs(15);
/// A chain's orphans are a whole branch, but they take longer to be heard of again.
const STRAINED_AWAY_AFTER: Duration = Duration::from_secs(30);
/// By then a site that is back has settled, and will be taken as a parent.
const BACK_AFTER: Duration = Duration::from_secs(60);

pub struct Surveyor {
    sampled_at: Time,
    /// In kbit/s, newest first.
    samples: VecDeque<u32>,
    /// What the samples have made the load, newest first.
    loads: VecDeque<u32>,
    arrears: Arrears,
    absent_since: BTreeMap<PeerId, Time>,
    /// Since when sites that are back would have made a better plan.
    tempted_since: Option<Time>,
}

impl Surveyor {
    pub fn new(now: Time, survey: &Survey) -> Surveyor {
        Surveyor {
            sampled_at: now,
            samples: VecDeque::from([survey.load_kbit; SAMPLES]),
            loads: VecDeque::new(),
            arrears: Arrears::new(survey),
            absent_since: BTreeMap::new(),
            tempted_since: None,
        }
    }

    pub fn is_due(&self, now: Time) -> bool {
        now - self.sampled_at >= SAMPLE_EVERY
    }

    /// Takes what was measured since the last call. Returns what to announce.
    pub fn sample(&mut self, now: Time, sample: Sample, topology: &Topology, branch: &Branch) -> Survey {
        let took = now - std::mem::replace(&mut self.sampled_at, now);
        let kbit = (sample.bytes * 8 / took.as_millis().max(1) as u64).try_into().unwrap_or(u32::MAX);
        (0..(took.as_secs() / SAMPLE_EVERY.as_secs()).min(SAMPLES as u64)).for_each(|_| self.note(kbit));
        let old = topology.survey();
        let (away, root) = (self.away(now, topology, branch), Some(topology.site_name()));
        let mut fresh =
            Survey { load_kbit: self.load_kbit(old.load_kbit), away, lost: PeerSet::default(), root, ..*old };
        fresh.is_strained = self.arrears.call_for_chains(sample, took, &fresh, topology);
        if fresh.is_strained != old.is_strained {
            // Nearly everyone moves in any case.
            return fresh;
        }
        let mut kept = Survey { load_kbit: fresh.load_kbit, ..old.clone() };
        if fresh.is_strained {
            fresh.load_kbit = fresh.load_kbit.max(old.load_kbit);
            kept.load_kbit = fresh.load_kbit;
            fresh.away.iter().filter(|&site| !old.away.contains(site)).for_each(|site| kept.lost.insert(site));
        }
        let tempted_since = self.tempted_since.take().unwrap_or(now);
        if fresh.away == kept.away {
            return kept;
        }
        let [plan, other] = [&kept, &fresh].map(|survey| topology.plan_for(survey));
        self.tempted_since = plan.is_far_worse_than(&other, kept.is_strained).then_some(tempted_since);
        let has_lasted = self.tempted_since.is_some_and(|since| now - since >= BACK_AFTER);
        if has_lasted || plan.must_yield_to(&other) { fresh } else { kept }
    }

    fn note(&mut self, kbit: u32) {
        self.samples.pop_back();
        self.samples.push_front(kbit);
        let nth_lowest = |nth: usize, count: usize| {
            let mut samples = Vec::from_iter(self.samples.iter().take(count).copied());
            *samples.select_nth_unstable(nth).1
        };
        self.loads.push_front(nth_lowest(SAMPLES / 2, SAMPLES).max(nth_lowest(1, RECENT_SAMPLES)));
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
        let since = |site| self.absent_since.get(&site).copied().unwrap_or(now);
        self.absent_since = absent.iter().map(|&(site, _)| (site, since(site))).collect();
        let orphans: usize = absent.iter().map(|&(_, children)| children).sum();
        let patience = match topology.survey().is_strained {
            true => STRAINED_AWAY_AFTER,
            false if 3 * orphans > topology.site_count() => MANY_AWAY_AFTER,
            false => AWAY_AFTER,
        };
        let is_away = |site, since| now - since >= patience || topology.survey().away.contains(site);
        self.absent_since.iter().filter(|&(&site, &since)| is_away(site, since)).map(|(&site, _)| site).collect()
    }
}
