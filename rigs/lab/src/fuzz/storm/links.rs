//! The moves that cut links, and mend them.

use super::Storm;
use crate::fleet::{Crowding, Weather};
use crate::host::Order;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use std::time::Duration;

impl Storm {
    pub(super) fn change_weather(&mut self, _: usize) -> bool {
        let mut any = |choices: &[f64]| *choices.choose(&mut self.rng).expect("not empty");
        let weather = Weather {
            latency: Duration::from_secs_f64(any(&[0.002, 0.05, 0.35, 0.7])),
            jitter: Duration::from_secs_f64(any(&[0.0, 0.0, 0.02, 0.5, 2.0])),
            loss: any(&[0.0, 0.0, 0.01, 0.05, 0.3]),
            duplicates: any(&[0.0, 0.02, 0.2]),
            stragglers: any(&[0.0, 0.0, 0.02]),
        };
        self.fleet.say(format_args!("{weather:?}"));
        self.fleet.weather = weather;
        true
    }

    /// A tunnel's MTU, the least that IPv4 allows, or an ordinary one again. It outlasts the storm.
    pub(super) fn narrow_path(&mut self, peer: usize) -> bool {
        self.fleet
            .set_mtu(self.plan.sites[peer], *[1280, 1000, 576, 576, 1500].choose(&mut self.rng).expect("not empty"));
        true
    }

    pub(super) fn crowd(&mut self, peer: usize) -> bool {
        let crowding = Crowding {
            kbit: *[22, 88, 352].choose(&mut self.rng).expect("not empty"),
            queue: Duration::from_millis(*[250, 2000, 30_000].choose(&mut self.rng).expect("not empty")),
            transfers: self.rng.random(),
        };
        self.fleet.crowd(self.plan.sites[peer], crowding);
        true
    }

    pub(super) fn cut_one_way(&mut self, peer: usize) -> bool {
        let (other, outward) = (self.any_peer(), self.rng.random());
        for other in self.crew_of(other).into_iter().filter(|&other| other != peer) {
            if outward { self.fleet.cut(peer, other) } else { self.fleet.cut(other, peer) }
        }
        true
    }

    /// Each peer reaches only its two neighbours in a line.
    pub(super) fn chain(&mut self, _: usize) -> bool {
        let mut line = Vec::from_iter(0..self.invited);
        line.shuffle(&mut self.rng);
        line.iter().for_each(|&peer| self.fleet.isolate(&[peer]));
        line.windows(2).for_each(|two| self.fleet.connect(two));
        true
    }

    pub(super) fn partition(&mut self, peer: usize) -> bool {
        let crew = self.crew_of(peer);
        self.fleet.isolate(&crew);
        true
    }

    pub(super) fn silence(&mut self, peer: usize) -> bool {
        self.fleet.silence(self.plan.sites[peer]);
        true
    }

    pub(super) fn end_silences(&mut self, _: usize) -> bool {
        self.fleet.end_silences();
        true
    }

    pub(super) fn maroon(&mut self, peer: usize) -> bool {
        let mut crew = self.crew_of(peer);
        // A crew that takes the council's majority along is never removed, which is the lesser half of the test.
        if self.rng.random_bool(0.8) {
            let voters = self.fleet.voters(peer).unwrap_or_default();
            let mut spare = (voters.len().saturating_sub(1) / 2)
                .saturating_sub(voters.iter().filter(|voter| self.adrift.contains(voter)).count());
            crew.retain(|peer| !voters.contains(peer) || spare.checked_sub(1).map(|left| spare = left).is_some());
        }
        if crew.is_empty() || !self.order(Order::Remove(crew.clone()), &crew) {
            return false;
        }
        self.fleet.isolate(&crew);
        self.adrift.extend(crew);
        true
    }

    pub(super) fn rescue(&mut self, _: usize) -> bool {
        let Some(&peer) = self.adrift.choose(&mut self.rng) else { return false };
        self.adrift.retain(|&other| other != peer);
        if self.rng.random_bool(0.7) {
            self.fleet.isolate(&[peer]);
        }
        self.fleet.connect(&Vec::from_iter(self.fleet.peers().filter(|peer| !self.adrift.contains(peer))));
        if self.rng.random_bool(0.3) {
            self.fleet.crash_after(peer, self.rng.random_range(0..40));
        }
        true
    }

    pub(super) fn heal(&mut self, _: usize) -> bool {
        self.adrift.clear();
        self.fleet.heal();
        true
    }

    pub(super) fn reset(&mut self, peer: usize) -> bool {
        let other = self.any_peer();
        (other != peer).then(|| self.fleet.hint_reset(peer, other)).is_some()
    }
}
