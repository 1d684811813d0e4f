//! What a return asks of the council, and how long it takes.

use crate::reports::remove_and_outrun;
use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::api::{Outcome, State};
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

/// The mate types after the fog, and the ship after that. A thief, who is `aboard` or not, has deleted the fog when they come home,
/// and is then revoked. Returns the last text, and what the ship is told of its edit.
fn come_home_beside_hidden_text(is_aboard: bool, is_the_fog_new: bool) -> (String, Outcome) {
    let first = if is_the_fog_new { "Day 1:" } else { "Day 1: fog" };
    let (mut fleet, [base, thief, ship, mate]) = Fleet::with_text([0, if is_aboard { 2 } else { 1 }, 2, 2], first);
    let crew = if is_aboard { vec![thief, ship, mate] } else { vec![ship, mate] };
    fleet.seat(base, &[base]);
    if is_the_fog_new {
        fleet.append(base, " fog");
        fleet.run_to_the_moment(|fleet| [thief, ship, mate].iter().all(|&peer| fleet.text(peer).ends_with("fog")));
    }
    fleet.isolate(&crew);
    fleet.isolate(&[ship, mate]);
    if is_aboard {
        fleet.delete(thief, " fog");
    }
    fleet.append(mate, ", ice");
    fleet.settle();
    fleet.append(ship, ", hail");
    fleet.connect(&crew);
    remove_and_outrun(&mut fleet, &crew);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.standing(base, ship) == Some(Standing::Member));
    if !is_aboard {
        fleet.delete(thief, " fog");
    }
    fleet.run_to_the_moment(|fleet| fleet.text(base).contains("hail"));
    assert_eq!(fleet.text(base), "Log. Day 1:, ice, hail");
    fleet.agree(base, Order::Revoke(vec![thief]));
    fleet.settle();
    let told = (fleet.text(base), fleet.reports(ship).into_iter().find(|it| it.text == ", hail").unwrap().outcome);
    fleet.assert_promises_kept();
    told
}

#[test]
fn an_edit_comes_home_on_its_side_of_text_that_a_thief_has_hidden() {
    for is_the_fog_new in [false, true] {
        let told = come_home_beside_hidden_text(false, is_the_fog_new);
        assert_eq!(told, ("Log. Day 1: fog, ice, hail".into(), Outcome::Exact));
    }
}

#[test]
fn an_edit_comes_home_on_its_side_of_text_that_a_thief_aboard_has_hidden() {
    for is_the_fog_new in [false, true] {
        let told = come_home_beside_hidden_text(true, is_the_fog_new);
        assert_eq!(told, ("Log. Day 1: fog, ice, hail".into(), Outcome::Exact));
    }
}
