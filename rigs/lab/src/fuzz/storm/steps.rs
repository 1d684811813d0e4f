//! Everything that a storm does to its fleet is a step with a name, so that it can be recorded and played again.

use super::{MOVES, Move, Storm};
use crate::chance::generator;
use crate::fuzz::history::{History, Step};
use crate::fuzz::removal_races::RemovalRaces;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore};
use std::time::Duration;

/// What goes with the moves of a storm.
const BESIDES: &[(&str, Move)] = &[
    ("filing", |storm, peer| {
        storm.refile(peer);
        true
    }),
    ("history", |storm, peer| {
        storm.use_history(peer);
        true
    }),
    ("choice of folders", |storm, _| {
        storm.choose_folders();
        true
    }),
    ("power cut at the answer", |storm, peer| storm.cut_power_at_the_answer(peer).is_some()),
    ("damage to one document", Storm::damage_one_document),
    ("damage in mid-return", Storm::damage_in_mid_return),
    ("start", |storm, peer| {
        storm.restart(peer);
        true
    }),
    ("a member falls silent", |storm, _| storm.send_one_away()),
    ("operators follow advice", |storm, _| {
        storm.follow_advice();
        true
    }),
];

/// These say whether the fleet came to rest.
const CALMS: &[(&str, Move)] = &[("calm", |storm, _| storm.calm()), ("last calm", |storm, _| storm.last_calm())];

/// These begin with a fleet at rest, and all but the races leave it so. They say whether they could do anything.
const ENDINGS: &[(&str, Move)] = &[
    ("clone", |storm, _| storm.clone_a_folder() && storm.calm_after("fuzz: clone")),
    ("removal races", |storm, _| {
        let Storm { rng, fleet, writers, documents, counts, .. } = storm;
        let races = RemovalRaces::new(rng, fleet, writers, documents).map(|mut races| races.run());
        counts.extend(races.map(|()| ("fuzz: removal races", 1)));
        true
    }),
    ("the cut is lost", |storm, _| {
        storm.lose_the_cut() && storm.calm_after("fuzz: all who hold the cut lose their disks")
    }),
    ("the cut is damaged", |storm, _| {
        storm.damage_the_only_holder() && storm.calm_after("fuzz: the only holder of the cut is damaged")
    }),
];

fn find(name: &str) -> Option<(&'static str, Move)> {
    let moves = MOVES.iter().map(|&(name, .., make)| (name.trim_start_matches("fuzz: "), make));
    moves.chain([BESIDES, CALMS, ENDINGS].concat()).find(|it| it.0 == name.trim_start_matches("fuzz: "))
}

pub fn action_named(name: &str) -> Option<&'static str> {
    find(name).map(|(name, _)| name)
}

/// The steps so far.
pub(super) struct Recorder {
    pub steps: Vec<Step>,
    /// The storm's generator as it was at the last of them, and how many numbers it had given.
    dice: (SmallRng, u64),
}

impl Recorder {
    pub fn new(seed: u64) -> Recorder {
        Recorder { steps: Vec::new(), dice: (generator(seed, "storm", 0), 0) }
    }
}

impl Storm {
    /// Draws the seed's whole history.
    pub(super) fn draw(&mut self) {
        let (storms, has_races) = (self.rng.random_range(1..=3), self.rng.random_bool(0.5));
        let weathered = (1..=storms).all(|number| {
            self.run();
            if !self.fleet.has_failed() && self.rng.random_bool(0.25) {
                self.step("operators follow advice", 0);
            }
            if number == storms && !has_races { self.end_with_one_away() } else { self.step("calm", 0) }
        });
        if weathered && has_races {
            if self.rng.random_bool(0.05) {
                self.step("clone", 0);
            }
            self.step("removal races", 0);
            self.end_with_one_away();
        } else if weathered && !(self.rng.random() && self.step("the cut is lost", 0)) {
            self.step("the cut is damaged", 0);
        }
    }

    /// The steps that `draw` takes, up to any panic.
    pub(super) fn record(mut self, draw: fn(&mut Storm)) -> History {
        let _is_found_again = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| draw(&mut self)));
        History { seed: self.plan.seed, has_folders: false, steps: self.recorder.steps }
    }

    /// Takes a step, and records it.
    pub(super) fn step(&mut self, name: &str, peer: usize) -> bool {
        let ((action, make), Recorder { steps, dice: (rng, dice) }) =
            (find(name).expect("it is listed"), &mut self.recorder);
        while *rng != self.rng {
            rng.next_u64();
            *dice += 1;
        }
        steps.push(Step { action, peer, dice: *dice, wait_millis: None });
        make(self, peer)
    }

    pub(super) fn wait(&mut self, millis: u64) {
        self.recorder.steps.last_mut().into_iter().for_each(|step| step.wait_millis = Some(millis));
        self.fleet.run_for(Duration::from_millis(millis));
    }

    /// Any list of steps will do: it gets the calms that its endings and its verdict need.
    pub(super) fn replay(&mut self, history: &History) {
        let is_among = |list: &[(&str, Move)], action| list.iter().any(|it| it.0 == action);
        let (mut is_at_rest, mut is_finished) = (false, false);
        for &Step { action, peer, dice, wait_millis } in &history.steps {
            let (is_calm, is_ending) = (is_among(CALMS, action), is_among(ENDINGS, action));
            if self.fleet.has_failed() && !is_calm {
                continue;
            } else if is_ending && !is_at_rest && !self.calm() {
                return;
            }
            self.rng = generator(history.seed, "storm", 0);
            (0..dice).for_each(|_| _ = self.rng.next_u64());
            // The step in which it joined may have been left out.
            let is_done = peer < self.invited && find(action).expect("it is listed").1(self, peer);
            if is_calm && !is_done {
                return;
            }
            if let Some(millis) = wait_millis {
                self.fleet.run_for(Duration::from_millis(millis));
            }
            is_at_rest = is_calm || is_ending && action != "removal races";
            is_finished = is_at_rest && is_finished || action == "last calm";
        }
        if !is_finished {
            self.last_calm();
        }
    }

    fn calm_after(&mut self, what: &'static str) -> bool {
        self.counts.insert(what, 1);
        self.calm();
        true
    }
}
