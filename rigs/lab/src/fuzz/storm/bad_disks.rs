//! Seeds that are short, and dense in damage and old disks. An ordinary seed spends most of its time on other faults.

use super::{Counts, Storm, verdict};
use crate::chance::Weights;
use crate::fuzz::History;
use rand::Rng;

/// Each step, its greatest weight, and the chance that a storm has it at all.
const STEPS: &[(&str, f64, f64)] = &[
    ("edit", 30.0, 1.0),
    ("edit while cut off", 30.0, 1.0),
    ("damage", 10.0, 0.8),
    ("damage to one document", 10.0, 0.8),
    ("damage in mid-return", 6.0, 0.7),
    ("retry", 8.0, 1.0),
    ("watch", 4.0, 0.5),
    ("vessel cut off and removed", 6.0, 0.9),
    ("one peer back in contact", 4.0, 0.9),
    ("partition", 3.0, 0.4),
    ("heal", 2.0, 0.8),
    ("crash", 2.0, 0.4),
    ("crash at a write", 4.0, 0.4),
    ("backup", 4.0, 1.0),
    ("old disk", 4.0, 0.5),
    ("empty disk", 1.0, 0.3),
    ("give-up", 1.0, 0.15),
    ("removal in contact", 2.0, 0.3),
    ("retirement", 2.0, 0.2),
    ("revocation", 2.0, 0.2),
    ("join", 4.0, 0.8),
    ("filing", 4.0, 0.2),
    ("weather", 2.0, 0.4),
    ("one-way cut", 3.0, 0.2),
    ("transfer cut short", 6.0, 0.3),
    ("power cut at the answer", 4.0, 0.2),
    ("full disk", 1.0, 0.15),
    ("council change", 2.0, 0.15),
    ("silent site", 2.0, 0.1),
];

/// Like [`super::run`].
pub fn run_bad_disks(seed: u64, has_folders: bool, trace: bool) -> (Vec<String>, Counts) {
    let mut storm = Storm::new(seed, has_folders, trace);
    storm.draw_bad_disks();
    verdict(storm)
}

/// Like [`super::record`].
pub fn record_bad_disks(seed: u64, has_folders: bool) -> History {
    History { has_folders, ..Storm::new(seed, has_folders, false).record(Storm::draw_bad_disks) }
}

impl Storm {
    fn draw_bad_disks(&mut self) {
        let weathered = (0..self.rng.random_range(1..=2)).all(|_| {
            self.harm_disks();
            self.step("calm", 0)
        });
        if !weathered {
            return;
        }
        match self.rng.random_range(0..5) {
            0 => _ = self.step("the cut is damaged", 0),
            1 => _ = self.step("the cut is lost", 0),
            2 if self.step("a member falls silent", 0) => self.harm_disks(),
            _ => {}
        }
        self.step("last calm", 0);
    }

    fn harm_disks(&mut self) {
        let rng = &mut self.rng;
        let weigh =
            |&(_, most, chance): &(_, f64, _)| most * rng.random_range(0.2..1.0) * f64::from(rng.random_bool(chance));
        let weights = Weights::new(STEPS.iter().map(weigh));
        for _ in 0..self.rng.random_range(20..100) {
            let ((name, ..), peer) = (STEPS[weights.draw(&mut self.rng)], self.any_peer());
            self.step(name, peer);
            for (name, chance) in [("history", self.history_chance), ("choice of folders", self.choosing_chance)] {
                if self.rng.random_bool(chance) {
                    self.step(name, peer);
                }
            }
            // No disk is harmed while any peer is down.
            for peer in 0..self.invited {
                if !self.fleet.is_awake(peer) && self.rng.random() {
                    self.step("start", peer);
                }
            }
            let most_millis = [0, 0, 20, 20, 800, 3000, 3000, 45_000][self.rng.random_range(0..8)];
            let millis = self.rng.random_range(0..=most_millis);
            self.wait(millis);
            if self.fleet.has_failed() {
                return;
            }
        }
    }
}
