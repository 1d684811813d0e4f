//! A crew that hears of its removal, in a contact too short to be admitted again, goes on as one that has not heard.

use crate::reports::{fleet_with_a_vessel, outcomes};
use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::api::{Outcome, State};
use driftline_protocol::ledger::Standing;
use driftline_rules::Rule;
use std::time::Duration;

const A_MOMENT: Duration = Duration::from_secs(20);

/// `messenger` has read the ledger, and cannot reach the council. Only it is in contact with the crew, and it stays so.
fn hear_from(fleet: &mut Fleet, messenger: usize, crew: &[usize]) {
    fleet.isolate(&[messenger]);
    fleet.connect(&[crew, &[messenger]].concat());
    assert!(fleet.run_until(|fleet| crew.iter().all(|&peer| fleet.state(peer) == Some(State::Removed))));
}

#[test]
fn a_removed_crew_goes_on_syncing_though_cleanup_has_passed_it() {
    for (sites, keeps_contact) in [([3, 3, 3], false), ([3, 3, 3], true), ([3, 5, 6], false)] {
        let (mut fleet, [base, _, _, camp, crew @ ..]) =
            Fleet::with_text([0, 1, 2, 4, sites[0], sites[1], sites[2]], "Day 1. Fog.");
        fleet.agree(base, Order::SetVoters(vec![0, 1, 2]));
        fleet.settle();
        fleet.isolate(&crew);
        fleet.append(crew[1], " Ice.");
        fleet.agree(base, Order::Remove(crew.to_vec()));
        fleet.delete(base, " Fog.");
        fleet.settle();
        assert_eq!(fleet.markers(base), 0);

        hear_from(&mut fleet, camp, &crew);
        if !keeps_contact {
            fleet.isolate(&crew);
        }
        for (peer, words) in crew.into_iter().zip([" Fire", " in the", " hold."]) {
            fleet.crash(peer, Crash::PowerLoss);
            fleet.start(peer);
            fleet.append(peer, words);
            fleet.run_for(A_MOMENT);
        }
        assert_eq!(crew.map(|peer| fleet.text(peer)), ["Day 1. Fog. Ice. Fire in the hold."; 3]);
        assert!(!fleet.read(crew[2], Fleet::LOG).unwrap().confirmed, "shipmates cannot vouch for each other");

        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.text(base), "Day 1. Ice. Fire in the hold.");
        assert_eq!(
            outcomes(&mut fleet, crew[1]),
            [(" Ice.".into(), Outcome::Moved), (" in the".into(), Outcome::Exact)]
        );
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_removed_crew_shuts_out_a_thief_at_once() {
    let (mut fleet, [base, _, _, camp, ship, mate, stolen]) = Fleet::with_text([0, 1, 2, 4, 3, 3, 3], "Day 1.");
    fleet.agree(base, Order::SetVoters(vec![0, 1, 2]));
    fleet.settle();
    fleet.isolate(&[ship, mate, stolen]);
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.agree(base, Order::Revoke(vec![stolen]));
    fleet.splice(stolen, 0..6, "thief");
    fleet.settle();
    assert_eq!(fleet.text(mate), "thief");

    hear_from(&mut fleet, camp, &[ship, mate]);
    fleet.append(ship, " At sea.");
    fleet.run_for(A_MOMENT);
    assert_eq!(fleet.text(mate), "Day 1. At sea.");
    assert_eq!(outcomes(&mut fleet, mate), [("thief".into(), Outcome::Refused)]);
    fleet.assert_promises_kept();
}

#[test]
fn a_crewmate_that_has_discarded_more_is_sent_nothing_that_names_its_markers() {
    one_was_removed_before_the_other();
    assert!(Rule::CrewAgrees.dropped(|| std::panic::catch_unwind(one_was_removed_before_the_other)).is_err());
}

fn one_was_removed_before_the_other() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[mate]);
    fleet.append(mate, " Ice.");
    fleet.agree(base, Order::Remove(vec![mate]));
    fleet.delete(base, " Fog.");
    fleet.settle();
    assert_eq!(fleet.markers(ship), 0);
    fleet.isolate(&[ship]);
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.settle();

    hear_from(&mut fleet, camp, &[ship]);
    fleet.isolate(&[ship]);
    hear_from(&mut fleet, camp, &[mate]);
    fleet.connect(&[ship, mate]);
    fleet.splice(ship, 0..0, "Log. ");
    fleet.settle();
    assert_eq!([fleet.text(ship), fleet.text(mate)], ["Log. Day 1.", "Log. Day 1. Ice."]);
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Log. Day 1. Ice.");
    fleet.assert_promises_kept();
}

#[test]
fn a_member_and_a_removed_peer_keep_the_link_that_is_bringing_the_news() {
    for kbit in [2, 4] {
        let mut fleet =
            Fleet::new(Plan { site_kbit: vec![10_000, 9_000, kbit, kbit], ..Plan::new(&[0, 1, 2, 3], "Fog.") });
        let [base, camp, ship, sledge] = [0, 1, 2, 3];
        fleet.weather.latency = Duration::from_millis(50);
        fleet.agree(base, Order::SetVoters(vec![base]));
        fleet.settle();
        fleet.isolate(&[sledge]);
        // Each start is a stream, and makes the ledger's update longer.
        for _ in 0..400 {
            fleet.crash(camp, Crash::Kill);
            fleet.start(camp);
            fleet.append(camp, ".");
        }
        fleet.settle();
        fleet.isolate(&[ship]);
        fleet.agree(base, Order::Remove(vec![ship]));
        hear_from(&mut fleet, camp, &[ship]);
        fleet.isolate(&[ship]);
        fleet.settle();
        fleet.connect(&[ship, sledge]);
        let links_made = |fleet: &mut Fleet| fleet.counts().get("parent replaced").copied().unwrap_or(0);
        let before = links_made(&mut fleet);
        fleet.run_to_the_moment(|fleet| fleet.standing(sledge, ship) == Some(Standing::Removed));
        assert!(links_made(&mut fleet) <= before + 1, "each took the other for its parent, at {kbit} kbit/s");
    }
}

#[test]
fn removed_peers_that_hold_different_checkpoints_presume_nothing_of_each_other() {
    // Neither is the other's parent, so both presume. The more streams the ship has, the later its subscription is complete.
    for streams in [1, 30, 150] {
        let [base, camp, ship, tender] = [0, 1, 2, 3];
        let mut fleet = Fleet::new(Plan { site_kbit: vec![352, 352, 4], ..Plan::new(&[0, 1, 2, 3], "Day 1.") });
        fleet.agree(base, Order::SetVoters(vec![base]));
        fleet.settle();
        fleet.isolate(&[ship]);
        for _ in 0..streams {
            fleet.stop(ship);
            fleet.start(ship);
            fleet.append(ship, "!");
        }
        fleet.insert_after(base, "Day 1.", " Fog.");
        fleet.settle();
        fleet.isolate(&[tender]);
        fleet.agree(base, Order::Remove(vec![ship, tender]));
        fleet.settle();
        hear_from(&mut fleet, camp, &[ship]);
        hear_from(&mut fleet, camp, &[tender]);
        fleet.isolate(&[camp]);
        fleet.connect(&[ship, tender]);
        fleet.settle();
        fleet.settle();

        assert!(fleet.text(ship).contains("Fog."), "with {streams} streams");
        assert_eq!(fleet.text(ship), fleet.text(tender));
        fleet.assert_promises_kept();
    }
}
