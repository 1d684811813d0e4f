//! Removal races in which some of the ships can only read. They carry the others' edits, and must make none.

use super::removal_races::RemovalRaces;
use super::writing::Writers;
use crate::chance::generator;
use crate::fleet::{Fleet, Plan};
use rand::Rng;
use std::collections::BTreeMap;

pub fn run(seed: u64, trace: bool) -> (Vec<String>, BTreeMap<&'static str, u64>) {
    let (mut rng, mut writers) = (generator(seed, "readers", 0), Writers::default());
    let (founders, readers) = (rng.random_range(3..6), rng.random_range(1..4));
    let sites = Vec::from_iter((0..founders + readers).map(|_| rng.random_range(0..4)));
    let plan = Plan { seed, founders, audit_chance: 0.05, trace, ..Plan::new(&sites, &writers.fresh_text(8)) };
    let mut fleet = Fleet::new(plan);
    (founders..sites.len()).for_each(|peer| fleet.join_as_reader(peer, 0));
    let is_calm = |fleet: &mut Fleet| {
        fleet.has_failed() || fleet.peers().all(|peer| !fleet.has_pending_orders(peer)) && fleet.is_at_rest()
    };
    let mut is_at_rest = fleet.run_until(is_calm);
    if let Some(mut races) = RemovalRaces::new(&mut rng, &mut fleet, &mut writers, &[Fleet::LOG.into()]) {
        races.run();
    }
    fleet.heal();
    fleet.calm_weather();
    for peer in fleet.peers() {
        fleet.give_up_errands(peer);
        fleet.retry(peer);
    }
    is_at_rest &= fleet.run_until(is_calm);
    let mut failures = writers.places.broken(&mut fleet);
    failures.extend((!is_at_rest).then(|| "the fleet does not come to rest".into()));
    let counts = fleet.counts().into_iter().filter(|(name, _)| !name.ends_with("bytes")).collect();
    ([fleet.judge().failures, failures].concat(), counts)
}
