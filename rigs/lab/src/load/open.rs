//! Which documents each user has open, at every moment.

use super::Folders;
use crate::chance::{Weights, generator};
use crate::scenario::{START, Scenario};
use driftline_protocol::time::Time;
use rand::Rng;
use rand::rngs::SmallRng;

/// A user closes one document and opens another.
#[derive(Clone, Copy, Debug)]
pub struct Reopen {
    pub at: Time,
    pub closes: usize,
    pub opens: usize,
}

pub struct Opens {
    /// For each peer and each of its windows: which document it shows from when.
    windows: Vec<Vec<Vec<(Time, usize)>>>,
}

impl Opens {
    pub(super) fn new(scenario: &Scenario, peers: usize, folders: &Folders) -> Opens {
        let shares = super::shares(scenario);
        let by_share = Weights::new(shares.iter().copied());
        let draw_other = |rng: &mut SmallRng, peer: usize, taken: &[usize]| {
            let is_free = |doc| !taken.contains(&doc) && folders.holds(peer, doc);
            let first = by_share.draw(rng);
            if is_free(first) {
                return first;
            }
            let left = |(doc, share): (usize, &f64)| if !is_free(doc) { 0.0 } else { share.max(1e-300) };
            Weights::new(shares.iter().enumerate().map(left)).draw(rng)
        };
        let plan_user = |peer| {
            let (mut rng, period) = (generator(scenario.seed, "open", peer), scenario.load.reopen);
            let mut open = Vec::new();
            let held = (0..shares.len()).filter(|&doc| folders.holds(peer, doc));
            for _ in held.take(scenario.load.open) {
                open.push(draw_other(&mut rng, peer, &open));
            }
            let mut windows: Vec<_> = open.iter().map(|&doc| vec![(START, doc)]).collect();
            let mut due: Vec<Time> = open.iter().map(|_| START + period.mul_f64(rng.random())).collect();
            while let Some(window) = (0..due.len()).min_by_key(|&w| due[w]).filter(|&w| due[w] < scenario.load_ends()) {
                let closed = open.remove(window);
                open.insert(window, draw_other(&mut rng, peer, &open));
                if open[window] != closed {
                    windows[window].push((due[window], open[window]));
                }
                due[window] = due[window] + period;
            }
            windows
        };
        Opens { windows: (0..peers).map(plan_user).collect() }
    }

    /// The documents that this peer's user has open.
    pub fn at(&self, peer: usize, at: Time) -> impl Iterator<Item = usize> + '_ {
        self.windows[peer].iter().map(move |window| window[window.partition_point(|&(since, _)| since <= at) - 1].1)
    }

    /// Each change after the start, in order.
    pub fn changes(&self, peer: usize) -> Vec<Reopen> {
        let steps = self.windows[peer].iter().flat_map(|window| window.windows(2));
        let mut changes: Vec<_> = steps.map(|two| Reopen { at: two[1].0, closes: two[0].1, opens: two[1].1 }).collect();
        changes.sort_by_key(|change| change.at);
        changes
    }
}
