//! The bytes that each peer of a site has moved over its link, by day. Counts only grow, so two copies merge by the greater.

use super::calendar::Day;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Over a year.
const MOST_DAYS: usize = 400;

/// Names one peer's counts.
pub(super) type Counter = u64;

/// Some of a [`Usage`], in a file or a packet.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Extract {
    pub counts: Vec<(Day, Counter, u64)>,
    pub last_contact: u64,
}

#[derive(Default)]
pub(super) struct Usage {
    days: BTreeMap<Day, BTreeMap<Counter, u64>>,
    /// When any of them last had a link to another site, in Unix seconds.
    pub last_contact: u64,
}

impl Usage {
    pub fn add(&mut self, day: Day, counter: Counter, bytes: u64) {
        let count = self.count(day, counter);
        *count = count.saturating_add(bytes);
    }

    /// Returns the earliest day of which it has learnt something.
    pub fn merge(&mut self, extract: &Extract) -> Option<Day> {
        self.last_contact = self.last_contact.max(extract.last_contact);
        let oldest_kept = self.days.keys().next().copied().filter(|_| self.days.len() >= MOST_DAYS);
        let news = extract.counts.iter().filter(|&&(day, counter, bytes)| {
            Some(day) >= oldest_kept && {
                let count = self.count(day, counter);
                std::mem::replace(count, bytes.max(*count)) < bytes
            }
        });
        news.map(|&(day, ..)| day).min()
    }

    fn count(&mut self, day: Day, counter: Counter) -> &mut u64 {
        // By their number and not their age, so that a clock which is wrong for a while forgets nothing.
        if self.days.len() >= MOST_DAYS && !self.days.contains_key(&day) {
            self.days.pop_first();
        }
        self.days.entry(day).or_default().entry(counter).or_default()
    }

    pub fn since(&self, first: Day) -> Extract {
        let counts =
            self.days.range(first..).flat_map(|(&day, all)| all.iter().map(move |(&by, &bytes)| (day, by, bytes)));
        Extract { counts: counts.collect(), last_contact: self.last_contact }
    }

    /// The site's bytes on each of those days that had any.
    pub fn by_day(&self, days: Range<Day>) -> impl Iterator<Item = (Day, u64)> + '_ {
        self.days.range(days).map(|(&day, counts)| (day, counts.values().copied().fold(0, u64::saturating_add)))
    }

    /// What each peer has moved on those days.
    pub fn by_peer(&self, days: Range<Day>) -> BTreeMap<Counter, u64> {
        let mut sums = BTreeMap::<Counter, u64>::new();
        for (&by, &bytes) in self.days.range(days).flat_map(|(_, counts)| counts) {
            sums.entry(by).and_modify(|sum| *sum = sum.saturating_add(bytes)).or_insert(bytes);
        }
        sums
    }

    /// The sum, over the peers, of the most that each has moved in any one of these periods.
    pub fn total_of_dearest(&self, periods: &[Range<Day>]) -> u64 {
        if let [only] = periods {
            return self.total(only.clone());
        }
        let counts = |days: &Range<Day>| self.days.range(days.clone()).map(|(_, counts)| counts);
        let moved = |by, days| counts(days).filter_map(|it| it.get(by).copied()).fold(0, u64::saturating_add);
        let peers = BTreeSet::from_iter(periods.iter().flat_map(counts).flat_map(BTreeMap::keys));
        peers.into_iter().filter_map(|by| periods.iter().map(|days| moved(by, days)).max()).fold(0, u64::saturating_add)
    }

    pub fn total(&self, days: Range<Day>) -> u64 {
        self.by_day(days).map(|(_, bytes)| bytes).fold(0, u64::saturating_add)
    }
}
