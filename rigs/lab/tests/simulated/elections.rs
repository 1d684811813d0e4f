//! A council keeps deciding, however far apart its voters are and however thin their links.

use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::Order;
use std::time::Duration;

const MINUTE: Duration = Duration::from_secs(60);

fn count(fleet: &mut Fleet, name: &str) -> u64 {
    fleet.counts().get(name).copied().unwrap_or(0)
}

#[test]
fn voters_that_are_seven_seconds_apart_elect_a_leader_and_keep_it() {
    let mut fleet = Fleet::new(Plan::new(&[0, 1, 2], "wind 40 kn"));
    fleet.weather.latency = Duration::from_secs(7);
    fleet.run_for(10 * MINUTE);
    let elections = count(&mut fleet, "leader-elected");
    for _ in 0..20 {
        fleet.append(2, ", ice");
        fleet.run_for(MINUTE / 2);
    }
    fleet.delete(1, "40");
    fleet.settle();
    assert_eq!((fleet.markers(0), count(&mut fleet, "leader-elected")), (0, elections));
}

#[test]
fn a_checkpoint_that_takes_minutes_to_cross_costs_the_leader_nothing() {
    let mut fleet = Fleet::new(Plan { site_kbit: vec![2], ..Plan::new(&[0, 1, 2, 3, 4], "wind 40 kn") });
    fleet.agree(1, Order::SetVoters(vec![1, 2, 3]));
    fleet.run_for(20 * MINUTE);
    // Each start that writes adds ten bytes to the next checkpoint.
    for _ in 0..1000 {
        fleet.crash(4, Crash::Kill);
        fleet.start(4);
        let now = fleet.read(4, Fleet::LOG).unwrap();
        assert!(fleet.edit(4, &now, Vec::new()));
    }
    fleet.delete(4, "40");
    let elections = count(&mut fleet, "leader-elected");
    fleet.run_for(10 * MINUTE);
    assert_eq!((fleet.markers(0), count(&mut fleet, "leader-elected")), (0, elections));
}

#[test]
fn a_voter_that_has_lost_its_place_is_caught_up_while_motions_keep_coming() {
    let (mut fleet, [base, camp, hut, sledge, ship, wreck]) = Fleet::with_text([0, 1, 2, 3, 4, 5], "wind 40 kn");
    fleet.weather.latency = Duration::from_millis(2);
    fleet.stop(wreck);
    fleet.agree(base, Order::Remove(vec![wreck]));
    fleet.agree(base, Order::SetVoters(vec![base, camp, hut, sledge]));
    fleet.settle();
    // The sledge misses the start of a term.
    fleet.isolate(&[sledge]);
    fleet.run_for(MINUTE);
    fleet.stop(hut);
    fleet.start(hut);
    fleet.run_for(MINUTE);
    // These are refused, and put again every five seconds.
    for via in [base; 5] {
        fleet.order(via, Order::SetVoters(vec![wreck]));
        fleet.run_for(Duration::from_secs(1));
    }
    fleet.heal();
    fleet.run_for(MINUTE);
    fleet.agree(hut, Order::SetVoters(vec![base, camp, hut, sledge, ship]));
    fleet.settle();
    assert!(fleet.voters(base).unwrap().contains(&ship));
}
