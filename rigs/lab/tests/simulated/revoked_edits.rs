//! An operator brings back the edits that a revocation took out.

use crate::names::write;
use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::api::{Request, RevokedEdits};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::time::Duration;

const BASE: usize = 0;
const LOST: usize = 1;
const MATE: usize = 2;
const COOK: usize = 3;
const TEXT: &str = "Wind 40. Ice thin. Fuel low.";
const A_WHILE: Duration = Duration::from_secs(900);

fn at_sea() -> Fleet {
    let (mut fleet, _) = Fleet::with_text([0, 1, 1, 1], TEXT);
    fleet.seat(BASE, &[BASE]);
    fleet.isolate(&[LOST, MATE, COOK]);
    fleet
}

fn revoke(fleet: &mut Fleet) {
    fleet.settle();
    fleet.stop(LOST);
    fleet.agree(BASE, Order::Revoke(vec![LOST]));
    fleet.heal();
    fleet.run_for(A_WHILE);
}

fn listed(fleet: &mut Fleet) -> Vec<RevokedEdits> {
    fleet.inspect(BASE, driftline_protocol::revoked_edits).unwrap()
}

fn decide(fleet: &mut Fleet, bring_back: bool) {
    let keys = listed(fleet).iter().map(|it| it.key).collect();
    fleet.ask(BASE, &Request::DecideRevoked { keys, bring_back }).unwrap().unwrap();
}

#[test]
fn a_holder_that_reads_of_the_revocation_and_of_its_own_retirement_together_knows_what_it_has() {
    let mut fleet = at_sea();
    fleet.append(LOST, " Fog.");
    fleet.settle();
    [LOST, COOK].into_iter().for_each(|peer| fleet.stop(peer));
    fleet.agree(BASE, Order::Revoke(vec![LOST]));
    fleet.agree(BASE, Order::Retire(vec![MATE]));
    fleet.heal();
    for _ in 0..2 {
        fleet.run_for(A_WHILE);
        let held = fleet.inspect(MATE, driftline_protocol::revoked_edits).unwrap();
        assert_eq!(Vec::from_iter(held.iter().map(|it| it.inserted)), [5]);
        fleet.stop(MATE);
        fleet.start(MATE);
    }
}

#[test]
fn what_is_brought_back_reads_as_it_did_aboard_though_holders_restart() {
    for seed in 0..std::env::var("SEEDS").map_or(12, |it| it.parse().unwrap()) {
        let (mut fleet, mut rng) = (at_sea(), SmallRng::seed_from_u64(seed));
        write(&mut fleet, LOST, "voyage", "Día 1.");
        for step in 0..12 {
            let len = fleet.text(LOST).len();
            let at = rng.random_range(0..=len);
            let typed = if rng.random_bool(0.7) { format!("<{step}>") } else { String::new() };
            fleet.splice(LOST, at..len.min(at + rng.random_range(0..4)), &typed);
        }
        let aboard = fleet.text(LOST);
        revoke(&mut fleet);
        assert_eq!([BASE, MATE].map(|peer| fleet.text(peer)), [TEXT; 2]);
        assert_eq!(listed(&mut fleet).len(), 4, "seed {seed}: two holders of two documents");
        decide(&mut fleet, true);
        for peer in [MATE, COOK, BASE] {
            fleet.run_for(Duration::from_millis(rng.random_range(0..4000)));
            fleet.stop(peer);
            fleet.start(peer);
        }
        fleet.run_for(A_WHILE);
        assert_eq!([BASE, MATE, COOK].map(|peer| fleet.text(peer)), [&*aboard; 3], "seed {seed}");
        assert_eq!(fleet.read(BASE, "voyage").unwrap().text, "Día 1.", "seed {seed}");
        assert_eq!(listed(&mut fleet), [], "seed {seed}");
    }
}

#[test]
fn a_holder_with_an_older_copy_brings_back_nothing_that_was_corrected() {
    let mut fleet = at_sea();
    fleet.append(LOST, " Depot at 45 km.");
    fleet.settle();
    fleet.stop(COOK);
    fleet.splice(LOST, 38..40, "60");
    revoke(&mut fleet);
    decide(&mut fleet, true);
    fleet.start(COOK);
    fleet.run_for(A_WHILE);
    decide(&mut fleet, true);
    fleet.run_for(A_WHILE);
    assert_eq!((fleet.text(BASE), listed(&mut fleet)), (format!("{TEXT} Depot at 60 km."), vec![]));
}

#[test]
fn an_erasure_of_the_documents_history_leaves_what_can_be_brought_back() {
    for is_erased_first in [true, false] {
        let mut fleet = at_sea();
        fleet.append(LOST, " Depot at 45 km.");
        fleet.delete(BASE, "Wind 40. ");
        assert!(!is_erased_first || fleet.erase_history(BASE, Fleet::LOG));
        revoke(&mut fleet);
        assert!(is_erased_first || fleet.erase_history(BASE, Fleet::LOG));
        fleet.run_for(A_WHILE);
        decide(&mut fleet, true);
        fleet.run_for(A_WHILE);
        assert_eq!(fleet.text(BASE), "Ice thin. Fuel low. Depot at 45 km.");
    }
}

#[test]
fn what_is_left_out_stays_out() {
    let mut fleet = at_sea();
    fleet.splice(LOST, 13..17, "safe!");
    revoke(&mut fleet);
    assert_eq!(Vec::from_iter(listed(&mut fleet).iter().map(|it| (it.inserted, it.deleted))), [(5, 4); 2]);
    decide(&mut fleet, false);
    fleet.run_for(A_WHILE);
    assert_eq!((fleet.text(BASE), listed(&mut fleet)), (TEXT.into(), vec![]));
    assert!(fleet.reports(MATE).iter().any(|it| it.text == "safe!"));
}

#[test]
fn a_sentence_that_both_sides_have_changed_comes_back_as_a_conflict() {
    let cases = [
        ((5..7, "55"), (5..7, "48"), vec![["48.", "55."]]),
        ((5..7, "55"), (5..7, "55"), vec![["55.", "55."]]),
        ((5..6, "5"), (6..7, "8"), vec![["48.", "5…."]]),
        ((5..6, ""), (7..7, "5"), vec![["405.", "0."]]),
        ((13..17, "safe"), (9..9, "No "), vec![["No Ice thin.", "Ice safe."]]),
        ((5..7, "55"), (13..17, "safe"), vec![]),
        ((28..28, "\nAnchored."), (28..28, "\nLanded."), vec![]),
    ];
    for (aboard, ashore, due) in cases {
        let mut fleet = at_sea();
        fleet.splice(LOST, aboard.0, aboard.1);
        fleet.splice(BASE, ashore.0, ashore.1);
        revoke(&mut fleet);
        decide(&mut fleet, true);
        fleet.run_for(A_WHILE);
        let conflicts = fleet.conflicts(BASE).unwrap();
        let sides = Vec::from_iter(conflicts.iter().map(|it| Vec::from_iter(it.sides.iter().map(|side| &*side.text))));
        assert_eq!(sides, due, "{:?}", fleet.text(BASE));
    }
}

#[test]
fn a_holder_that_is_put_back_from_a_backup_does_not_list_what_is_back() {
    let mut fleet = at_sea();
    fleet.append(LOST, " Depot at 45 km.");
    revoke(&mut fleet);
    let backup = fleet.backup(MATE);
    decide(&mut fleet, true);
    fleet.run_for(A_WHILE);
    fleet.restore_copy(MATE, &backup);
    fleet.start(MATE);
    fleet.run_for(A_WHILE);
    assert_eq!((fleet.text(BASE), listed(&mut fleet)), (format!("{TEXT} Depot at 45 km."), vec![]));
}

#[test]
fn holders_that_have_dropped_the_folder_fetch_the_document_to_bring_its_edits_back() {
    let mut fleet = at_sea();
    write(&mut fleet, LOST, "crew/log", "Day 1.");
    fleet.heal();
    fleet.run_for(A_WHILE);
    fleet.isolate(&[LOST, MATE, COOK]);
    let now = fleet.read(LOST, "crew/log").unwrap();
    assert!(fleet.append_to(LOST, &now, " Day 2."));
    revoke(&mut fleet);
    [MATE, COOK].into_iter().for_each(|peer| fleet.choose_folders(peer, Some(&["ice"])));
    fleet.run_for(A_WHILE);
    assert!(!fleet.holds(MATE, "crew/log") && !fleet.holds(COOK, "crew/log"));
    decide(&mut fleet, true);
    fleet.run_for(A_WHILE);
    assert_eq!((fleet.read(BASE, "crew/log").unwrap().text, listed(&mut fleet)), ("Day 1. Day 2.".into(), vec![]));
    assert!(!fleet.holds(MATE, "crew/log") && !fleet.holds(COOK, "crew/log"));
}

/// Of the two holders, one wins each text and the other waits for it.
#[test]
fn to_bring_many_documents_back_costs_the_same_for_each() {
    let [few, many] = [20, 200].map(|count| {
        let mut fleet = Fleet::new(Plan { audit_chance: 0.0, ..Plan::new(&[0, 1, 1, 1], TEXT) });
        fleet.seat(BASE, &[BASE]);
        fleet.isolate(&[LOST, MATE, COOK]);
        (0..count).for_each(|day| write(&mut fleet, LOST, &format!("day-{day}"), "Calm.\n"));
        let costs = fleet.costs(|fleet| {
            revoke(fleet);
            decide(fleet, true);
            fleet.run_for(A_WHILE);
        });
        assert!((0..count).all(|day| fleet.read(BASE, &format!("day-{day}")).unwrap().text == "Calm.\n"));
        assert_eq!(listed(&mut fleet), []);
        costs[MATE].allocations + costs[COOK].allocations
    });
    assert!(many < 15 * few, "from {few} to {many}");
}
