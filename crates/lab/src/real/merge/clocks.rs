//! Sets the hosts' clocks by one another, afterwards.
//!
//! The checker asks whether every member acknowledged *before* any discarded, and a fast scenario clock turns a few
//! milliseconds of skew into seconds. The quickest packets between two hosts take about as long each way, so half the
//! difference is their skew, give or take half their round trip.

use super::story::Story;
use driftline_protocol::time::Time;
use serde_json::{Value, json};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

pub struct Clocks {
    /// How far each host's is ahead of the first's, and by how much that may be wrong, in real microseconds.
    ahead: Vec<Option<(i64, i64)>>,
    scale: f64,
}

impl Clocks {
    pub fn compare(stories: &[Story], scale: f64) -> Clocks {
        let least_from_each = |story: &Story| {
            let mut least = BTreeMap::new();
            for (&from, &micros) in story.usage.iter().flat_map(|usage| &usage.strain.least_transit_micros) {
                least.entry(from).and_modify(|least: &mut i64| *least = micros.min(*least)).or_insert(micros);
            }
            least
        };
        Clocks::from_transits(&Vec::from_iter(stories.iter().map(least_from_each)), scale)
    }

    /// Each host is compared with the first along the chain of hosts that leaves the least doubt.
    fn from_transits(least: &[BTreeMap<usize, i64>], scale: f64) -> Clocks {
        let (mut ahead, mut reached) = (vec![None; least.len()], BinaryHeap::from([Reverse((0, 0, 0))]));
        while let Some(Reverse((doubt, host, skew))) = reached.pop() {
            if ahead[host].is_some() {
                continue;
            }
            ahead[host] = Some((skew, doubt));
            for (&other, back) in &least[host] {
                let Some(there) = least[other].get(&host) else { continue };
                // Clocks that drift can make a round trip negative.
                reached.push(Reverse((doubt + (there + back).abs() / 2, other, skew + (there - back) / 2)));
            }
        }
        Clocks { ahead, scale }
    }

    pub fn set(&self, host: usize, at: Time) -> Time {
        let ahead_micros = self.ahead[host].map_or(0, |(skew, _)| skew);
        Time { micros: at.micros.saturating_add_signed((-ahead_micros as f64 * self.scale) as i64) }
    }

    pub fn summary(&self) -> Value {
        let known = || self.ahead.iter().flatten();
        json!({
            "compared": known().count(),
            "most_skew_ms": known().map(|(skew, _)| skew.abs()).max().map(|micros| micros as f64 / 1e3),
            "most_doubt_ms": known().map(|(_, doubt)| *doubt).max().map(|micros| micros as f64 / 1e3),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skew_is_found_through_a_third_host() {
        // Packets take 100 µs. The second host is 5,000 ahead of the first, and the third 2,000 behind the second.
        let least = [vec![(1, -4_900)], vec![(0, 5_100), (2, 2_100)], vec![(1, -1_900)]].map(BTreeMap::from_iter);
        let clocks = Clocks::from_transits(&least, 10.0);
        assert_eq!([0, 1, 2].map(|host| clocks.set(host, Time { micros: 90_000 }).micros), [90_000, 40_000, 60_000]);
    }
}
