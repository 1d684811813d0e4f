//! Large things and thin links: whatever has grown with age, documents or deletes still gets across.

use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::api::State;
use driftline_protocol::config::{Limits, Thresholds};
use driftline_text::Splice;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::time::Duration;

const SHORE: usize = 0;
const SHIP: usize = 3;

/// Three bases, and a ship whose link has this rate.
fn bases_and_ship(ship_kbit: u32) -> Plan {
    let site_kbit = vec![10_000, 9_999, 9_998, ship_kbit];
    Plan { site_kbit, audit_chance: 0.0, ..Plan::new(&[0, 1, 2, 3], "Day 1.") }
}

fn founded(plan: Plan) -> Fleet {
    let mut fleet = Fleet::new(plan);
    fleet.run_for(Duration::from_secs(60));
    fleet
}

#[test]
fn a_removed_ship_reads_a_ledger_that_takes_its_link_a_minute() {
    let mut fleet = founded(bases_and_ship(4));
    fleet.isolate(&[SHIP]);
    fleet.append(SHIP, " At sea.");
    fleet.agree(SHORE, Order::Remove(vec![SHIP]));
    // Each start that writes adds a stream to every later cut.
    for _ in 0..600 {
        fleet.crash(2, Crash::Kill);
        fleet.start(2);
        let now = fleet.read(2, Fleet::LOG).unwrap();
        fleet.edit(2, &now, Vec::new());
    }
    fleet.settle();
    fleet.crash(SHIP, Crash::Kill);
    fleet.heal();
    fleet.start(SHIP);
    assert!(fleet.run_until(|fleet| fleet.text(SHORE) == "Day 1. At sea."));
    fleet.assert_promises_kept();
}

#[test]
fn a_ship_that_was_removed_halfway_through_thousands_of_documents_returns() {
    let mut plan = bases_and_ship(352);
    plan.documents.extend((0..6000).map(|number| (format!("{number:x>250}"), "x".into())));
    let mut fleet = founded(plan);
    fleet.restore(SHIP, &Backup::default());
    fleet.start(SHIP);
    // Its subscription now names each document that has come, which is over a megabyte.
    let has_most = |fleet: &mut Fleet| fleet.inspect(SHIP, |inspector| inspector.health().documents) > Some(5000);
    assert!(fleet.run_until(has_most));
    fleet.crash(SHIP, Crash::Kill);
    fleet.agree(SHORE, Order::Remove(vec![SHIP]));
    fleet.isolate(&[SHIP]);
    fleet.start(SHIP);
    // It must speak before it reads of its removal, as it does when the ledger is longer than a packet.
    fleet.heal();
    assert!(fleet.run_until(|fleet| fleet.state(SHIP) == Some(State::Member) && fleet.is_at_rest()));
    assert_eq!(fleet.counts().get("link dropped for garbage"), None);
}

#[test]
fn a_document_whose_delta_would_unpack_past_the_limit_comes_as_an_image() {
    let thresholds = Thresholds { limits: Limits::TINY, ..Thresholds::USUAL };
    let documents = vec![(Fleet::LOG.to_owned(), "ice ".repeat(1000))];
    let mut fleet = founded(Plan { thresholds, documents, ..bases_and_ship(352) });
    fleet.restore(SHIP, &Backup::default());
    fleet.start(SHIP);
    assert!(fleet.run_until(|fleet| fleet.read(SHIP, Fleet::LOG).is_some()));
    assert_eq!(fleet.counts().get("delta too heavy, sent as an image"), Some(&1));
    fleet.assert_promises_kept();
}

#[test]
fn the_largest_delete_that_is_saved_gets_across_however_it_is_cut_up() {
    let thresholds = Thresholds { limits: Limits::TINY, ..Thresholds::USUAL };
    let documents = vec![(Fleet::LOG.to_owned(), "7,".repeat(100))];
    let mut fleet = founded(Plan { thresholds, documents, ..bases_and_ship(352) });
    fleet.isolate(&[SHIP]);
    let now = fleet.read(SHIP, Fleet::LOG).unwrap();
    let is_saved =
        |&deleted: &usize| fleet.edit(SHIP, &now, vec![Splice { position: 0, deleted, inserted: "".into() }]);
    let deleted = (0..=200).rev().find(is_saved).unwrap();
    fleet.agree(SHORE, Order::Remove(vec![SHIP]));
    (0..100).for_each(|_| fleet.delete(SHORE, ","));
    assert!(fleet.run_until(|fleet| fleet.markers(SHORE) == 0));
    fleet.heal();
    assert!(fleet.run_until(|fleet| fleet.text(SHORE).len() == 100 - deleted / 2));
    fleet.assert_promises_kept();
}

#[test]
fn a_paste_that_takes_minutes_to_cross_arrives_though_claims_keep_coming() {
    let castaways = Vec::from_iter(4..10);
    let sites = vec![0, 1, 2, 3, 2, 2, 2, 2, 2, 2];
    let mut fleet = founded(Plan { founders: sites.len(), sites, ..bases_and_ship(8) });
    fleet.agree(SHORE, Order::SetVoters(vec![SHORE]));
    for &castaway in &castaways {
        fleet.isolate(&[castaway]);
        fleet.insert_after(castaway, "Day", "!");
    }
    fleet.agree(SHORE, Order::Remove(castaways.clone()));
    fleet.insert_after(SHORE, "Day", "?");
    fleet.settle();

    let paste = long_text();
    fleet.append(SHIP, &paste);
    // The paste takes over five minutes, and every three another castaway comes back with a claim.
    for &castaway in &castaways {
        fleet.connect(&Vec::from_iter(0..=castaway));
        fleet.run_for(Duration::from_secs(180));
    }
    assert!(fleet.text(SHORE).ends_with(&paste));
    fleet.assert_promises_kept();
}

/// Text that takes over five minutes to cross at 8 kbit/s.
fn long_text() -> String {
    let rng = &mut SmallRng::seed_from_u64(1);
    String::from_iter((0..500_000).map(|_| rng.random_range('a'..='z')))
}

/// An empty ship is on for two minutes at a time, and the shore writes to the document whenever it is off.
fn a_long_base_arrives_though(switch_off: impl Fn(&mut Fleet)) {
    let text = long_text();
    let mut fleet = founded(Plan { documents: vec![(Fleet::LOG.to_owned(), text.clone())], ..bases_and_ship(8) });
    fleet.agree(SHORE, Order::SetVoters(vec![SHORE]));
    fleet.restore(SHIP, &Backup::default());
    for _ in 0..8 {
        fleet.start(SHIP);
        fleet.run_for(Duration::from_secs(120));
        switch_off(&mut fleet);
        fleet.append(SHORE, " Night.");
        fleet.run_for(Duration::from_secs(600));
    }
    fleet.start(SHIP);
    fleet.run_for(Duration::from_secs(60));
    assert!(fleet.read(SHIP, Fleet::LOG).is_some_and(|reading| reading.text == text + &" Night.".repeat(8)));
    fleet.assert_promises_kept();
}

#[test]
fn a_long_base_reaches_a_laptop_that_keeps_being_shut() {
    a_long_base_arrives_though(|fleet| fleet.pause(SHIP));
}

#[test]
fn a_long_base_reaches_a_laptop_that_keeps_losing_power() {
    a_long_base_arrives_though(|fleet| fleet.crash(SHIP, Crash::PowerLoss));
}

#[test]
fn a_long_base_reaches_a_laptop_that_keeps_being_stopped() {
    a_long_base_arrives_though(|fleet| fleet.stop(SHIP));
}

#[test]
fn probes_for_lost_neighbours_leave_a_thin_uplink_room_for_the_one_that_is_left() {
    let sites = Vec::from_iter(0..7);
    let mut fleet = founded(Plan { site_kbit: vec![2], audit_chance: 0.0, ..Plan::new(&sites, "Day 1.") });
    fleet.settle();
    for _ in 0..30 {
        sites.iter().for_each(|&peer| fleet.append(peer, "."));
        fleet.run_for(Duration::from_secs(1));
    }
    fleet.isolate(&[SHORE, SHIP]);
    fleet.run_for(Duration::from_secs(60));
    fleet.append(SHORE, " Alone.");
    fleet.run_for(Duration::from_secs(120));
    assert!(fleet.text(SHIP).contains(" Alone."));
}

#[test]
fn a_burst_of_appends_at_sea_reads_the_documents_seals_once() {
    let (mut fleet, [base, ship]) = Fleet::with_text([0, 1], "Day 1.\n");
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship]);
    fleet.run_for(Duration::from_secs(3600));
    fleet.append(ship, "35 kn\n");
    let before = fleet.counts()["seals read anew"];
    for _ in 0..100 {
        fleet.send_append(ship, "40 kn\n");
    }
    fleet.run_for(Duration::from_secs(10));
    assert_eq!(fleet.text(ship).lines().count(), 102);
    assert!(fleet.counts()["seals read anew"] <= before + 1);
}

#[test]
fn corrections_at_sea_that_are_seconds_apart_read_the_documents_seals_once() {
    let (mut fleet, [base, ship]) = Fleet::with_text([0, 1], &"Set 45 psi.\n".repeat(50));
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship]);
    fleet.run_for(Duration::from_secs(3600));
    fleet.splice(ship, 4..6, "60");
    let before = fleet.counts()["seals read anew"];
    for line in 1..50 {
        fleet.run_for(Duration::from_secs(5));
        fleet.splice(ship, 12 * line + 4..12 * line + 6, "60");
    }
    assert_eq!(fleet.text(ship), "Set 60 psi.\n".repeat(50));
    assert_eq!(fleet.counts()["seals read anew"], before);
}
