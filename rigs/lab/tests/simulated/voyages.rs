//! A fixed share of the seeds of `driftline-lab fuzz --voyages`: crews that come and go, with no damage.

use crate::reports::{call_ashore, fleet_with_a_vessel, remove_and_outrun};
use driftline_lab::fuzz;
use driftline_lab::host::Order;
use driftline_protocol::api::State;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

const SEEDS: u64 = 100;

#[test]
fn crews_that_come_and_go_keep_what_they_typed_and_deleted() {
    let tally = fuzz::run(0..SEEDS, fuzz::run_voyages, &AtomicU64::new(0));
    assert!(tally.failures.is_empty(), "{tally}");
}

/// A change to the protocol may give these seeds other histories.
#[test]
fn an_old_copy_that_is_behind_takes_its_parents_order() {
    for seed in [551203495, 551204312] {
        let tally = fuzz::run(seed..seed + 1, fuzz::run_voyages, &AtomicU64::new(0));
        assert!(tally.failures.is_empty(), "{tally}");
    }
}

#[test]
fn a_crew_goes_on_syncing_after_one_of_it_is_removed_again() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[ship]);
    fleet.isolate(&[mate]);
    fleet.append(mate, " Ice.");
    remove_and_outrun(&mut fleet, &[ship, mate]);
    call_ashore(&mut fleet, mate);
    fleet.run_to_the_moment(|fleet| fleet.state(mate) == Some(State::Rejoining));
    fleet.isolate(&[mate]);
    call_ashore(&mut fleet, ship);
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.agree(base, Order::Remove(vec![ship]));
    call_ashore(&mut fleet, ship);
    fleet.settle();

    fleet.isolate(&[ship]);
    fleet.connect(&[ship, mate]);
    fleet.run_for(Duration::from_secs(600));
    assert!(fleet.text(ship).ends_with(" Ice."), "the crew writes apart");
}
