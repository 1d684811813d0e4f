//! When edits are withdrawn, what users have deleted stays away, and what they have seen stays in sight.

use crate::reports::{call_ashore, fleet_with_a_vessel, remove_and_outrun};
use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::config::Thresholds;
use driftline_text::Splice;
use std::time::Duration;

#[test]
fn a_saved_delete_stays_though_a_revoked_peer_had_deleted_the_same_a_moment_before() {
    deleted_by_a_thief_first(Thresholds::USUAL);
}

#[test]
fn it_stays_though_the_view_has_let_go_of_those_markers() {
    deleted_by_a_thief_first(Thresholds { view_bytes: 0, ..Thresholds::TINY });
}

fn deleted_by_a_thief_first(thresholds: Thresholds) {
    let (mut fleet, [base, ship, thief]) =
        (Fleet::new(Plan { thresholds, ..Plan::new(&[0, 1, 1], "ab1234cdEF") }), [0, 1, 2]);
    fleet.agree(base, Order::SetVoters(vec![base]));
    fleet.settle();
    fleet.toggle_watch(ship, Fleet::LOG, true);
    fleet.isolate(&[ship, thief]);
    let read = fleet.read(ship, Fleet::LOG).unwrap();
    fleet.delete(thief, "F");
    fleet.delete(thief, "b1234c");
    assert!(fleet.run_until(|fleet| fleet.text(ship) == "adE"));
    fleet.run_for(Duration::from_secs(5));
    assert!(fleet.edit_from(ship, &read, Splice { position: 2, deleted: 4, inserted: "".into() }));
    fleet.isolate(&[thief]);
    fleet.agree(base, Order::Revoke(vec![thief]));
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "abcdEF");
    fleet.assert_promises_kept();
}

#[test]
fn a_revoked_peers_text_stays_deleted_when_a_shipmate_has_carried_the_delete() {
    let (mut fleet, [base, camp, ship, mate, thief]) = Fleet::with_text([0, 1, 2, 2, 2], "Day 1.");
    fleet.agree(base, Order::SetVoters(vec![base]));
    fleet.settle();
    fleet.isolate(&[ship, mate, thief]);
    fleet.append(thief, " Safe.");
    fleet.settle();
    fleet.delete(ship, " Safe.");
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    fleet.agree(base, Order::Revoke(vec![thief]));
    fleet.settle();
    fleet.isolate(&[mate]);
    fleet.connect(&[base, camp, mate]);
    fleet.settle();
    fleet.splice(camp, 0..0, "Camp. ");
    fleet.isolate(&[camp]);
    fleet.connect(&[camp, ship]);
    fleet.run_for(Duration::from_secs(120));
    assert_eq!(fleet.text(ship), "Camp. Day 1. Ice.");
    fleet.heal();
    fleet.settle();
    fleet.assert_promises_kept();
}

#[test]
fn a_shipmates_edits_stay_in_sight_while_they_are_withdrawn() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship, mate]);
    fleet.delete(ship, " Fog.");
    fleet.append(ship, " Ice.");
    remove_and_outrun(&mut fleet, &[ship, mate]);
    fleet.isolate(&[ship]);
    call_ashore(&mut fleet, mate);
    fleet.run_to_the_moment(|fleet| {
        assert!(fleet.text(mate).ends_with("Day 1. Ice."), "{}", fleet.text(mate));
        fleet.text(base) == "Log. Day 1. Ice."
    });
    fleet.heal();
    fleet.settle();
    fleet.assert_promises_kept();
}

#[test]
fn refused_text_is_kept_as_its_author_last_saw_it() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, "Fuel: 5");
    fleet.delete(ship, "5");
    fleet.append(ship, "6 t");
    fleet.insert_after(ship, "Fuel", " left");
    fleet.agree(base, Order::Revoke(vec![ship]));
    fleet.settle();
    fleet.heal();
    fleet.settle();
    for peer in [ship, mate] {
        let mut parts = Vec::from_iter(fleet.reports(peer).into_iter().flat_map(|report| report.remains));
        parts.sort();
        assert_eq!(parts, [(6, "Fuel"), (10, " left"), (15, ": "), (17, "6 t")].map(|(at, text)| (at, text.into())));
    }
}
