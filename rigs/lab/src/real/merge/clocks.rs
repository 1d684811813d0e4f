//! Sets the hosts' clocks by one another, afterwards.
//!
//! The checker asks whether every member acknowledged *before* any discarded, and a fast scenario clock turns a few
//! milliseconds of skew into seconds. The quickest packets between two hosts take about as long each way, so half the
//! difference is their skew, give or take half their round trip. Clocks drift, so this is done for each slice.

use super::summary::HostSummary;
use crate::real::record_file;
use driftline_protocol::time::Time;
use serde_json::{Value, json};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

/// A comparison is left out if it has this much more doubt than its host's usual one, in real microseconds.
const TOLERATED_DOUBT: i64 = 1000;

/// The least time that a packet took from each other host.
type Transits = BTreeMap<usize, i64>;

/// How far one host's clock was ahead at some time, and by how much that may be wrong, in real microseconds.
#[derive(Clone, Copy)]
struct Comparison {
    at: Time,
    skew: i64,
    doubt: i64,
}

pub struct Clocks {
    /// For each host, in order of time.
    comparisons: Vec<Vec<Comparison>>,
    scale: f64,
}

impl Clocks {
    pub fn compare(summaries: &[HostSummary], ends: Time, scale: f64) -> Clocks {
        let half_a_slice = ends.micros / (2 * record_file::SLICES as u64);
        let each_slice = record_file::slices(ends).map(|(slice, ends)| {
            let of_host = |summary: &HostSummary| {
                let usage = summary.usage.iter().find(|usage| usage.slice == slice);
                usage.map(|usage| usage.strain.least_transit_micros.clone()).unwrap_or_default()
            };
            (Time { micros: ends.micros.saturating_sub(half_a_slice) }, summaries.iter().map(of_host).collect())
        });
        Clocks::from_transits(&Vec::from_iter(each_slice), scale)
    }

    /// All are compared with the host that heard from the most others. `slices` has what each host heard, and when.
    fn from_transits(slices: &[(Time, Vec<Transits>)], scale: f64) -> Clocks {
        let mut comparisons = vec![Vec::new(); slices[0].1.len()];
        let heard = |host: &usize| slices.iter().map(|(_, transits)| transits[*host].len()).sum::<usize>();
        let reference = (0..comparisons.len()).max_by_key(heard).unwrap_or(0);
        for &(at, ref transits) in slices {
            // Along the chain of hosts that leaves the least doubt.
            let mut reached = BinaryHeap::from([Reverse((0, reference, 0))]);
            while let Some(Reverse((doubt, host, skew))) = reached.pop() {
                if comparisons[host].last().is_some_and(|last: &Comparison| last.at == at) {
                    continue;
                }
                comparisons[host].push(Comparison { at, skew, doubt });
                for (&other, back) in &transits[host] {
                    let Some(there) = transits[other].get(&host) else { continue };
                    // Drift within a slice can make a round trip negative.
                    reached.push(Reverse((doubt + (there + back).abs() / 2, other, skew + (there - back) / 2)));
                }
            }
        }
        for of_host in &mut comparisons {
            let mut doubts = Vec::from_iter(of_host.iter().map(|comparison| comparison.doubt));
            doubts.sort_unstable();
            of_host.retain(|comparison| comparison.doubt <= doubts[doubts.len() / 2] + TOLERATED_DOUBT);
        }
        Clocks { comparisons, scale }
    }

    pub fn set(&self, host: usize, at: Time) -> Time {
        let comparisons = &self.comparisons[host];
        let (before, after) = comparisons.split_at(comparisons.partition_point(|comparison| comparison.at <= at));
        let skew = match (before.last(), after.first()) {
            (Some(from), Some(to)) => {
                from.skew as f64 + (to.skew - from.skew) as f64 * (at - from.at).div_duration_f64(to.at - from.at)
            }
            (nearest, None) | (None, nearest) => nearest.map_or(0.0, |nearest| nearest.skew as f64),
        };
        Time { micros: at.micros.saturating_add_signed((-skew * self.scale) as i64) }
    }

    pub fn summary(&self) -> Value {
        let most_ms =
            |kind: fn(&Comparison) -> i64| Some(self.comparisons.iter().flatten().map(kind).max()? as f64 / 1e3);
        json!({
            "compared": self.comparisons.iter().filter(|of_host| !of_host.is_empty()).count(),
            "most_skew_ms": most_ms(|comparison| comparison.skew.abs()),
            "most_doubt_ms": most_ms(|comparison| comparison.doubt),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drifting_clock_is_followed_between_comparisons() {
        // Packets take 100 µs. The first host is 5,000 behind the second, and the third drifts ahead of it.
        let slice = |micros, ahead: i64| {
            let transits = [vec![(1, -4_900)], vec![(0, 5_100), (2, 100 - ahead)], vec![(1, 100 + ahead)]];
            (Time { micros }, transits.map(Transits::from_iter).into())
        };
        let clocks = Clocks::from_transits(&[slice(0, 1_000), slice(200_000, 3_000)], 10.0);
        let set = [0, 1, 2].map(|host| clocks.set(host, Time { micros: 100_000 }).micros);
        assert_eq!(set, [150_000, 100_000, 80_000]);
    }
}
