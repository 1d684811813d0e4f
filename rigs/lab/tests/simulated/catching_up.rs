//! What a peer shows while it is cut off, behind, or damaged.

use driftline_lab::fleet::{Crash, Crowding, Fleet, Plan};
use driftline_lab::host::Backup;
use driftline_protocol::api::State;
use driftline_protocol::config::Thresholds;
use driftline_text::Splice;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;
use std::time::Duration;

const MINUTE: Duration = Duration::from_secs(60);

fn is_fresh(fleet: &mut Fleet, peer: usize) -> bool {
    fleet.inspect(peer, |inspector| inspector.is_fresh(Fleet::LOG)) == Some(true)
}

#[test]
fn nobody_on_a_cut_off_ship_calls_a_document_fresh() {
    let (mut fleet, [station, _, _, captain, mate]) = Fleet::with_text([0, 1, 2, 3, 3], "ice");
    fleet.run_for(MINUTE);
    assert!(is_fresh(&mut fleet, captain) && is_fresh(&mut fleet, mate));

    fleet.isolate(&[captain, mate]);
    fleet.run_for(2 * MINUTE);
    assert!(is_fresh(&mut fleet, station));
    assert!(!is_fresh(&mut fleet, captain) && !is_fresh(&mut fleet, mate));

    fleet.heal();
    assert!(fleet.run_until(|fleet| is_fresh(fleet, captain) && is_fresh(fleet, mate)));
}

#[test]
fn a_fleet_at_one_site_is_fresh() {
    let (mut fleet, peers) = Fleet::with_text([0, 0], "ice");
    assert!(peers.into_iter().all(|peer| is_fresh(&mut fleet, peer)));
}

#[test]
fn a_preview_shows_an_own_edit_whose_neighbour_came_and_went() {
    let (station, ship) = (0, 3);
    let mut fleet = Fleet::new(Plan { thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2, 3], "ice") });
    fleet.settle();
    fleet.append(station, " floe");
    fleet.run_to_the_moment(|fleet| fleet.text(ship) == "ice floe");
    fleet.isolate(&[ship]);
    fleet.stop(ship);
    fleet.start(ship);
    fleet.insert_after(ship, "flo", "!");
    fleet.append(station, " berg");
    fleet.delete(station, " floe berg");
    fleet.append(station, " shelf");
    fleet.settle();

    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.text(ship).contains("shelf"));
    assert!(fleet.text(ship).contains('!'));
    let counts = fleet.counts();
    assert!(counts.contains_key("preview") && !counts.contains_key("preview refused"), "{counts:?}");
    fleet.assert_promises_kept();
}

#[test]
fn peers_with_damaged_bases_hand_their_journals_to_the_one_that_can_repair_them() {
    let mut fleet =
        Fleet::new(Plan { thresholds: Thresholds::TINY, audit_chance: 0.0, ..Plan::new(&[0, 1, 2], "ice") });
    fleet.settle();
    fleet.isolate(&[0]);
    fleet.run_for(2 * MINUTE);
    fleet.toggle_watch(1, Fleet::LOG, true);
    [1, 2].into_iter().for_each(|peer| fleet.damage_base(peer, 0));
    ["a", "b", "c", "d", "e"].into_iter().for_each(|letter| fleet.append(1, letter));
    fleet.settle();

    fleet.heal();
    assert!(fleet.run_until(|fleet| fleet.read(2, Fleet::LOG).is_some_and(|now| now.text == "iceabcde")));
    fleet.assert_promises_kept();
}

/// Nothing can repair a base whose every copy is damaged.
fn first_peer_has_every_base_of(fleet: &mut Fleet, peer: usize) -> bool {
    let newest = fleet.inspect(peer, |inspector| inspector.ledger().map(|ledger| ledger.newest().index)).flatten();
    fleet.inspect(0, |inspector| inspector.health().held) >= newest
}

/// Edits, partitions, crashes, and damage to any base but the first peer's. Returns how many bases were found damaged.
fn storm_of_damage(seed: u64) -> u64 {
    let (mut rng, docs) = (SmallRng::seed_from_u64(seed), ["log", "ice"]);
    let sites: Vec<usize> = (0..rng.random_range(2..=6)).map(|_| rng.random_range(0..6)).collect();
    let mut fleet = Fleet::new(Plan {
        seed,
        documents: docs.map(|doc| (doc.to_owned(), String::new())).into(),
        thresholds: if rng.random_bool(0.7) { Thresholds::TINY } else { Thresholds::USUAL },
        memory_budget_bytes: rng.random_range(0..2) << 20,
        audit_chance: 0.0,
        ..Plan::new(&sites, "")
    });
    for letter in ('一'..).take(150) {
        let peer = rng.random_range(fleet.peers());
        match rng.random_range(0..12) {
            0 | 1 if peer > 0 && first_peer_has_every_base_of(&mut fleet, peer) => {
                fleet.damage_base(peer, rng.random_range(0..2))
            }
            2 => fleet.isolate(&[peer]),
            3 => fleet.heal(),
            4 => fleet.crash(peer, *Crash::ALL.choose(&mut rng).unwrap()),
            5 => fleet.stop(peer),
            _ => {
                let Some(now) = fleet.read(peer, docs.choose(&mut rng).unwrap()) else { continue };
                let len = now.text.chars().count();
                let position = rng.random_range(0..=len);
                let (deleted, inserted) = (rng.random_range(0..=1.min(len - position)), letter.to_string().into());
                fleet.edit(peer, &now, vec![driftline_text::Splice { position, deleted, inserted }]);
            }
        }
        fleet.start(peer);
        fleet.run_for(Duration::from_millis(*[10, 500, 3_000, 30_000].choose(&mut rng).unwrap()));
    }
    // Damage is only found by reading, and only without a view.
    fleet.heal();
    for peer in fleet.peers() {
        fleet.stop(peer);
        fleet.start(peer);
    }
    let reads_all =
        |fleet: &mut Fleet| fleet.peers().all(|peer| docs.iter().all(|doc| fleet.read(peer, doc).is_some()));
    assert!(fleet.run_until(reads_all), "seed {seed}: a base was never repaired");
    let found = fleet.counts().get("damaged base").copied().unwrap_or(0);
    let report = fleet.judge();
    assert!(report.passed, "seed {seed}: {:?}", report.failures);
    found
}

#[test]
fn damaged_bases_are_fetched_again_and_nothing_is_lost() {
    let seeds = std::env::var("DAMAGE_SEEDS").map_or(100, |seeds| seeds.parse().unwrap());
    assert!((0..seeds).into_par_iter().map(storm_of_damage).sum::<u64>() > seeds);
}

#[test]
fn a_joiner_that_loses_contact_still_answers_the_retry_of_an_edit_that_it_saved() {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut noise = || (0..10_000).map(|_| rng.random_range('a'..='z')).collect();
    let documents = (0..40).map(|number| (format!("doc {number}"), noise())).collect();
    let mut fleet = Fleet::new(Plan { founders: 1, documents, audit_chance: 0.0, ..Plan::new(&[0, 3], "") });
    let (base, joiner) = (0, 1);
    fleet.join(joiner, base);
    fleet.run_to_the_moment(|fleet| fleet.read(joiner, "doc 0").is_some());
    let now = fleet.read(joiner, "doc 0").unwrap();
    assert!(fleet.append_to(joiner, &now, "floe"));
    fleet.isolate(&[joiner]);
    fleet.run_for(MINUTE);
    assert_eq!(fleet.state(joiner), Some(State::Joining));
    fleet.retry(joiner);
    fleet.assert_promises_kept();
}

#[test]
fn a_preview_that_hides_an_edit_is_not_fresh() {
    let (station, camp, ship) = (0, 3, 4);
    let thresholds = Thresholds { preview_markers: 0, ..Thresholds::USUAL };
    let mut fleet = Fleet::new(Plan { thresholds, audit_chance: 0.0, ..Plan::new(&[0, 1, 2, 3, 4], "ice ") });
    fleet.crowd(ship, Crowding { kbit: 4, queue: Duration::from_secs(2), transfers: [false; 2] });
    fleet.settle();
    fleet.stop(ship);
    let mut rng = SmallRng::seed_from_u64(1);
    let draft =
        (0..10_000).map(|at| Splice { position: 4 + rng.random_range(0..=at), deleted: 0, inserted: "x".into() });
    let empty = fleet.read(station, Fleet::LOG).unwrap();
    fleet.edit(station, &empty, draft.collect());
    fleet.settle();
    fleet.isolate(&[camp]);
    fleet.insert_after(camp, &"x".repeat(5000), "Crevasse!");
    fleet.delete(station, &"x".repeat(10_000));
    fleet.append(station, "Final.");
    fleet.settle();

    fleet.start(ship);
    fleet.run_to_the_moment(|fleet| fleet.text(ship).contains("Final."));
    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.text(station).contains("Crevasse!"));
    fleet.run_for(Duration::from_secs(15));
    assert!(!fleet.text(ship).contains("Crevasse!") && !is_fresh(&mut fleet, ship));
    fleet.settle();
    assert!(fleet.text(ship).contains("Crevasse!") && is_fresh(&mut fleet, ship));
    fleet.assert_promises_kept();
}

#[test]
fn a_newcomer_that_does_without_a_document_lets_go_of_its_older_preview() {
    let (station, ship) = (0, 3);
    let mut fleet = Fleet::new(Plan { thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2, 3], "ice") });
    fleet.settle();
    fleet.restore(ship, &Backup::default());
    fleet.append(station, " floe and berg");
    fleet.delete(station, " floe and berg");
    fleet.settle();
    fleet.start(ship);
    fleet.run_to_the_moment(|fleet| fleet.counts().contains_key("preview"));
    fleet.isolate(&[ship]);
    fleet.append(station, &" shelf".repeat(50));
    fleet.settle();

    fleet.isolate(&[station]);
    fleet.stop(station);
    fleet.damage_base(station, 0);
    fleet.start(station);
    fleet.connect(&[station, ship]);
    fleet.run_to_the_moment(|fleet| fleet.counts().contains_key("joined without a document"));
    assert_eq!(fleet.inspect(ship, |it| it.is_preview(Fleet::LOG)), Some(false));
    fleet.assert_promises_kept();
}

#[test]
fn a_new_link_carries_edits_both_ways_whether_or_not_its_ends_hold_the_same_checkpoint() {
    for outcome in ["cut presumed rightly", "cut presumed wrongly"] {
        let (mut fleet, [station, _, _, ship]) = Fleet::with_text([0, 1, 2, 3], "ice");
        fleet.settle();
        fleet.stop(ship);
        fleet.append(station, " floe");
        if outcome == "cut presumed wrongly" {
            fleet.settle();
        }
        let times = |fleet: &mut Fleet| fleet.counts().get(outcome).copied().unwrap_or(0);
        let before = times(&mut fleet);
        fleet.start(ship);
        fleet.insert_after(ship, "i", "c");
        fleet.run_for(Duration::from_secs(5));

        assert!(times(&mut fleet) > before, "never {outcome}");
        assert_eq!([station, ship].map(|peer| fleet.text(peer)), ["icce floe"; 2]);
        fleet.assert_promises_kept();
    }
}

#[test]
fn bulk_that_its_sender_has_since_withdrawn_is_not_taken_for_something_that_it_holds() {
    let [base, voter, ship, tender] = [0, 1, 2, 3];
    let mut fleet = Fleet::new(Plan {
        site_kbit: vec![352, 2],
        thresholds: Thresholds::TINY,
        ..Plan::new(&[0, 0, 1, 1], "Day 1.")
    });
    fleet.seat(base, &[voter]);
    let backup = fleet.backup(tender);
    fleet.splice(base, 0..0, "Log. ");
    fleet.run_to_the_moment(|fleet| fleet.inspect(base, |it| it.ledger().unwrap().stable().index.0) > Some(1));
    fleet.isolate(&[base]);
    fleet.isolate(&[voter]);

    // An edit on the tender's old disk is dead, and the ship's stands just before it, so the ship will withdraw both.
    fleet.isolate(&[tender]);
    fleet.restore(tender, &backup);
    fleet.start(tender);
    fleet.append(tender, " Ice.");
    let paste = String::from_iter((0..150).map(|n| char::from_u32(0x4e00 + n * 7919 % 20_000).unwrap()));
    fleet.append(ship, &paste);
    fleet.connect(&[ship, tender]);
    assert!(fleet.run_until(|fleet| fleet.text(ship).ends_with(" Ice.")));
    fleet.connect(&[base, ship, tender]);
    fleet.run_for(MINUTE);
    assert!(fleet.counts().contains_key("given up with a dead right neighbour"));
    fleet.append(base, " Fog.");
    fleet.settle();

    assert!(fleet.text(ship).contains(" Fog."));
    fleet.assert_promises_kept();
}
