//! A site that pays by the byte.

use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::api::State;
use std::time::Duration;

const SHORE: usize = 0;
const GATEWAY: usize = 3;
const LAPTOP: usize = 4;

/// Three bases, and a metered hut with two peers.
fn fleet() -> Fleet {
    let plan = Plan { metered_sites: vec![3], audit_chance: 0.0, ..Plan::new(&[0, 1, 2, 3, 3], "Day 1.") };
    let mut fleet = Fleet::new(plan);
    fleet.settle();
    fleet
}

/// Looks without reading, since a read would open the document.
fn has_all_that_the_shore_has(fleet: &mut Fleet, peer: usize) -> bool {
    let [ours, theirs] = [peer, SHORE].map(|peer| fleet.inspect(peer, |it| it.have().clone()).unwrap());
    ours.includes(&theirs)
}

fn is_fresh(fleet: &mut Fleet, peer: usize) -> bool {
    fleet.inspect(peer, |it| it.is_fresh(Fleet::LOG)).unwrap()
}

/// An edit is made ashore just after a keepalive has ceased to vouch for the hut's documents.
fn hold_back_an_edit(fleet: &mut Fleet) {
    fleet.run_to_the_moment(|fleet| is_fresh(fleet, LAPTOP));
    fleet.run_to_the_moment(|fleet| !is_fresh(fleet, LAPTOP));
    fleet.append(SHORE, " Wind 40 kn.");
    fleet.run_for(Duration::from_secs(11));
    assert!(!has_all_that_the_shore_has(fleet, GATEWAY));
    assert!(!is_fresh(fleet, GATEWAY) && !is_fresh(fleet, LAPTOP));
}

#[test]
fn an_open_document_shows_within_ten_seconds_both_ways_and_stays_fresh() {
    let mut fleet = fleet();
    fleet.toggle_watch(LAPTOP, Fleet::LOG, true);
    fleet.run_for(Duration::from_secs(3));
    for [author, reader] in [[SHORE, LAPTOP], [LAPTOP, SHORE]].repeat(5) {
        let words = format!(" At {:?}.", fleet.elapsed());
        fleet.append(author, &words);
        fleet.run_for(Duration::from_secs(7));
        assert!(fleet.text(reader).contains(&words) && is_fresh(&mut fleet, LAPTOP));
    }
    fleet.assert_promises_kept();
}

#[test]
fn any_other_comes_with_the_next_keepalive_and_is_not_fresh_meanwhile() {
    let mut fleet = fleet();
    hold_back_an_edit(&mut fleet);
    let since = fleet.elapsed();
    fleet.run_to_the_moment(|fleet| is_fresh(fleet, LAPTOP));
    assert!(has_all_that_the_shore_has(&mut fleet, LAPTOP) && fleet.elapsed() - since < Duration::from_secs(15));
    fleet.assert_promises_kept();
}

#[test]
fn opening_or_reading_a_document_brings_what_was_held_back_before_it_is_called_fresh() {
    let open: fn(&mut Fleet) = |fleet| fleet.toggle_watch(LAPTOP, Fleet::LOG, true);
    for ask in [open, |fleet| drop(fleet.text(LAPTOP))] {
        let mut fleet = fleet();
        hold_back_an_edit(&mut fleet);
        let since = fleet.elapsed();
        ask(&mut fleet);
        fleet.run_to_the_moment(|fleet| is_fresh(fleet, LAPTOP));
        assert!(has_all_that_the_shore_has(&mut fleet, LAPTOP) && fleet.elapsed() - since < Duration::from_secs(2));
    }
}

#[test]
fn a_read_just_after_a_packet_fetches_what_is_held_back() {
    let mut fleet = fleet();
    fleet.run_to_the_moment(|fleet| !is_fresh(fleet, LAPTOP));
    fleet.run_to_the_moment(|fleet| is_fresh(fleet, LAPTOP));
    fleet.append(SHORE, " Wind 40 kn.");
    fleet.run_for(Duration::from_secs(1));
    fleet.text(LAPTOP);
    fleet.run_for(Duration::from_secs(2));
    assert!(has_all_that_the_shore_has(&mut fleet, LAPTOP), "the second read is old");
}

#[test]
fn it_neither_votes_nor_relays_though_its_link_is_the_fastest() {
    let plan = Plan { metered_sites: vec![0], ..Plan::new(&[0, 0, 3, 4, 5], "Day 1.") };
    let mut fleet = Fleet::new(plan);
    fleet.settle();
    let mut voters = fleet.voters(0).unwrap();
    voters.sort_unstable();
    assert_eq!(voters, [2, 3, 4]);
    for peer in [0, 1] {
        let links = fleet.inspect(peer, |it| it.network().links(Default::default())).unwrap();
        assert!(links.iter().all(|link| link.local || link.upward));
    }
}

#[test]
fn a_fleet_with_no_other_site_still_has_a_council_and_a_tree() {
    let plan = Plan { metered_sites: vec![0, 1, 2, 3], ..Plan::new(&[0, 1, 2, 3], "Day 1.") };
    let mut fleet = Fleet::new(plan);
    fleet.settle();
    fleet.delete(3, "Day");
    fleet.settle();
    assert_eq!((fleet.voters(0).unwrap().len(), fleet.markers(1)), (3, 0));
    fleet.assert_promises_kept();
}

#[test]
fn a_silent_site_goes_on_by_itself_and_the_fleet_soon_stops_calling_even_if_its_goodbye_was_lost() {
    for is_goodbye_lost in [false, true] {
        let mut fleet = fleet();
        if is_goodbye_lost {
            fleet.isolate(&[GATEWAY, LAPTOP]);
        }
        fleet.silence(3);
        fleet.connect(&Vec::from_iter(fleet.peers()));
        fleet.append(LAPTOP, " Hut.");
        fleet.append(SHORE, " Shore.");
        fleet.run_for(Duration::from_secs(if is_goodbye_lost { 200 } else { 5 }));
        let calls = |fleet: &Fleet| fleet.calls_to(GATEWAY) + fleet.calls_to(LAPTOP);
        let before = calls(&fleet);
        fleet.run_for(Duration::from_secs(3 * 3600));
        assert_eq!((calls(&fleet), &*fleet.text(GATEWAY)), (before, "Day 1. Hut."));
        fleet.end_silences();
        fleet.run_for(Duration::from_secs(10));
        assert!(fleet.text(SHORE).contains("Hut.") && fleet.text(LAPTOP).contains("Shore."));
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_removed_crew_soon_finds_a_ship_that_comes_into_reach_after_a_long_outage() {
    let (crew, ship) = ([3, 4], [7, 8]);
    for seed in 0..4 {
        let plan = Plan { seed, metered_sites: vec![3], ..Plan::new(&[0, 1, 2, 3, 3, 4, 4, 5, 5], "Day 1.") };
        let mut fleet = Fleet::new(plan);
        fleet.settle();
        fleet.agree(SHORE, Order::Remove(crew.into()));
        fleet.run_to_the_moment(|fleet| fleet.state(GATEWAY) == Some(State::Removed));
        fleet.isolate(&crew);
        fleet.settle();
        fleet.isolate(&ship);
        fleet.run_for(Duration::from_secs(3600));
        fleet.connect(&[crew, ship].concat());
        let since = fleet.elapsed();
        let is_linked = |fleet: &mut Fleet, peer| {
            let links = fleet.inspect(peer, |it| it.network().links(Default::default())).unwrap();
            links.iter().any(|link| link.alive && !link.local)
        };
        assert!(fleet.run_until(|fleet| crew.iter().any(|&peer| is_linked(fleet, peer))));
        assert!(fleet.elapsed() - since < Duration::from_secs(150), "seed {seed}");
    }
}
