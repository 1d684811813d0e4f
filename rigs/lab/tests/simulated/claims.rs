//! What a return asks of the council, and how long it takes.

use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::api::State;
use driftline_protocol::ledger::Standing;
use std::time::Duration;

const BASE: usize = 0;
const CREW: [usize; 3] = [1, 2, 3];

/// Each of the crew has written in a document of its own, cleanup has passed them, and the ship's link is just back.
fn a_crew_in_reach_again(seed: u64) -> Fleet {
    let documents = Vec::from_iter(["log", "1", "2", "3"].map(|name| (name.to_owned(), "Day 1.".to_owned())));
    let mut fleet = Fleet::new(Plan { seed, documents, ..Plan::new(&[0, 3, 3, 3], "") });
    fleet.seat(BASE, &[BASE]);
    fleet.settle();
    fleet.isolate(&CREW);
    for peer in CREW {
        let now = fleet.read(peer, &peer.to_string()).unwrap();
        assert!(fleet.append_to(peer, &now, " Ice."));
    }
    fleet.agree(BASE, Order::Remove(CREW.into()));
    fleet.append(BASE, " Calm.");
    fleet.settle();
    fleet.heal();
    fleet
}

fn count(fleet: &mut Fleet, name: &str) -> u64 {
    fleet.counts().get(name).copied().unwrap_or(0)
}

#[test]
fn a_crew_is_admitted_by_one_entry_and_claims_once_without_waiting_for_its_documents() {
    for seed in 1..=3 {
        let mut fleet = a_crew_in_reach_again(seed);
        fleet.run_to_the_moment(|fleet| count(fleet, "changes withdrawn") > 0);
        let admitted = fleet.elapsed();
        fleet.run_to_the_moment(|fleet| count(fleet, "claim granted") > 0);
        let took = fleet.elapsed() - admitted;
        assert!(took < Duration::from_millis(1000), "the claim took {took:?}, which is more than a round trip");
        assert!(fleet.run_until(|fleet| CREW.iter().all(|&peer| fleet.state(peer) == Some(State::Member))));
        let counts = ["return asked by a shipmate", "claim granted", "claim denied"].map(|it| count(&mut fleet, it));
        assert_eq!(counts, [2, 1, 0]);
        fleet.settle();
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_laptop_that_has_just_died_is_not_admitted_with_its_crew() {
    let mut fleet = a_crew_in_reach_again(1);
    fleet.run_to_the_moment(|fleet| fleet.state(CREW[0]) == Some(State::Removed));
    fleet.crash(CREW[2], Crash::PowerLoss);
    fleet.settle();
    assert_eq!(CREW.map(|peer| fleet.standing(BASE, peer) == Some(Standing::Member)), [true, true, false]);
    fleet.start(CREW[2]);
    fleet.settle();
    fleet.assert_promises_kept();
}
