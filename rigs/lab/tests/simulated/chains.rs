//! Removed peers that reach each other only through each other.

use crate::reports::hear_from;
use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::Order;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use std::time::Duration;

const BASE: usize = 0;
const CAMP: usize = 1;

/// The peers from 2 on are at these sites, with no council in reach. The `removed` know that they are.
fn at_sea(seed: u64, sites: &[usize], removed: &[usize]) -> Fleet {
    let mut fleet = Fleet::new(Plan { seed, ..Plan::new(&[&[0, 1], sites].concat(), "Day 1.") });
    let aboard = Vec::from_iter(2..2 + sites.len());
    fleet.seat(BASE, &[BASE]);
    fleet.isolate(&aboard);
    fleet.agree(BASE, Order::Remove(removed.to_vec()));
    fleet.settle();
    fleet.isolate(&[CAMP]);
    fleet.connect(&[&aboard[..], &[CAMP]].concat());
    hear_from(&mut fleet, CAMP, removed);
    fleet
}

/// Each reaches only those beside it, and types a word. Says whether all come to show the same, with every word.
fn syncs_along(fleet: &mut Fleet, chain: &[usize], round: usize) -> bool {
    chain.iter().for_each(|&peer| fleet.isolate(&[peer]));
    chain.windows(2).for_each(|pair| fleet.connect(pair));
    let word = |peer: usize| char::from_u32((0x4e00 + 16 * round + peer) as u32).unwrap().to_string();
    chain.iter().for_each(|&peer| fleet.append(peer, &word(peer)));
    fleet.run_for(Duration::from_secs(600));
    let text = fleet.text(chain[0]);
    chain.iter().all(|&peer| text.contains(&word(peer)) && fleet.text(peer) == text)
}

#[test]
fn a_removed_crew_syncs_along_any_chain() {
    (0..24).into_par_iter().for_each(|seed| {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let sites = Vec::from_iter((0..rng.random_range(3..7)).map(|_| rng.random_range(2..=2 + seed as usize % 3)));
        let mut crew = Vec::from_iter(2..2 + sites.len());
        let mut fleet = at_sea(seed, &sites, &crew);
        for round in 0..3 {
            crew.shuffle(rng);
            assert!(syncs_along(&mut fleet, &crew, round), "seed {seed}: {crew:?} of {sites:?} in round {round}");
        }
        fleet.heal();
        fleet.settle();
        fleet.assert_promises_kept();
    });
}

/// The first has been home since, and was removed again after a cleanup. If the second's greeting is late, it is told how
/// far the first has purged before it has read of that.
#[test]
fn what_one_removed_laptop_has_from_the_shore_passes_along_a_chain() {
    let (crew @ [first, second, third], hut) = ([2, 3, 4], 5);
    (0..12).into_par_iter().for_each(|seed| {
        let mut fleet = Fleet::new(Plan { seed, ..Plan::new(&[0, 1, 2, 2, 2, 3], "Day 1. Fog.") });
        fleet.seat(BASE, &[BASE]);
        fleet.isolate(&crew);
        fleet.agree(BASE, Order::Remove(crew.to_vec()));
        fleet.settle();
        hear_from(&mut fleet, CAMP, &crew);
        fleet.stop(CAMP);
        fleet.isolate(&[first]);
        fleet.agree(BASE, Order::Remove(vec![CAMP]));
        fleet.connect(&[BASE, first]);
        fleet.settle();
        fleet.delete(BASE, " Fog.");
        fleet.append(BASE, " Ice.");
        fleet.settle();
        assert_eq!((fleet.text(first).as_str(), fleet.markers(first)), ("Day 1. Ice.", 0));
        fleet.isolate(&[first]);
        fleet.agree(BASE, Order::Remove(vec![first]));
        fleet.settle();
        hear_from(&mut fleet, hut, &[first]);
        fleet.isolate(&[first]);
        fleet.settle();

        fleet.weather.jitter = Duration::from_millis(300);
        fleet.connect(&[first, second]);
        fleet.run_for(Duration::from_secs(600));
        assert_eq!([second, third].map(|peer| fleet.text(peer)), ["Day 1. Ice."; 2], "seed {seed}");
        fleet.start(CAMP);
        fleet.heal();
        fleet.settle();
        fleet.assert_promises_kept();
    });
}

/// The roster still has it at its shipmates' site, and no council can change that.
#[test]
fn a_removed_laptop_that_has_gone_ashore_keeps_one_link_to_its_crew() {
    let (crew, mover) = ([2, 3, 4], 4);
    let mut fleet = at_sea(0, &[2; 3], &crew);
    fleet.stop(mover);
    fleet.move_to(mover, 1);
    fleet.isolate(&crew);
    fleet.start(mover);
    fleet.append(mover, " Ashore.");
    fleet.run_for(Duration::from_secs(120));
    let linked = fleet.counts()["crew linked"];
    fleet.run_for(Duration::from_secs(600));
    assert_eq!((fleet.counts()["crew linked"], fleet.text(2).as_str()), (linked, "Day 1. Ashore."));
}

#[test]
fn two_members_at_one_site_sync_through_a_removed_peer() {
    (0..8).into_par_iter().for_each(|seed| {
        let mut fleet = at_sea(seed, &[2; 3], &[3]);
        (0..3).for_each(|round| assert!(syncs_along(&mut fleet, &[2, 3, 4], round), "seed {seed} in round {round}"));
        fleet.heal();
        fleet.settle();
        fleet.assert_promises_kept();
    });
}

#[test]
fn members_at_two_sites_sync_through_one_removed_peer() {
    (0..8).into_par_iter().for_each(|seed| {
        let mut fleet = at_sea(seed, &[2, 2 + 2 * (seed as usize % 2), 3], &[3]);
        (0..3).for_each(|round| assert!(syncs_along(&mut fleet, &[2, 3, 4], round), "seed {seed} in round {round}"));
        fleet.heal();
        fleet.settle();
        fleet.assert_promises_kept();
    });
}

#[test]
#[should_panic(expected = "waits for the removed laptop's turn")]
fn known_issue_an_edit_takes_minutes_through_one_removed_peer() {
    let mut fleet = at_sea(1, &[2, 4, 3], &[3]);
    assert!(syncs_along(&mut fleet, &[2, 3, 4], 0));
    for words in [" Ice.", " Fog.", " Sun."] {
        fleet.append(2, words);
        fleet.run_for(Duration::from_secs(30));
        assert!(fleet.text(4).contains(words), "{words} waits for the removed laptop's turn");
    }
}
