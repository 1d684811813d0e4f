//! The tree among laptops that hold different folders: whoever holds a folder gets its edits from those in reach.

use crate::folders::{BASE, CREW, ICE, append, fleet, text};
use driftline_lab::fleet::Fleet;
use driftline_lab::host::Order;
use driftline_protocol::api::State;
use std::time::Duration;

const MINUTE: Duration = Duration::from_secs(60);

fn block(fleet: &mut Fleet, one: usize, other: usize) {
    fleet.cut(one, other);
    fleet.cut(other, one);
}

fn assert_passes(fleet: &mut Fleet, doc: &str, from: usize, to: usize) {
    let words = format!(" {from} at {:?}", fleet.elapsed());
    append(fleet, from, doc, &words);
    fleet.run_for(MINUTE / 4);
    assert!(text(fleet, to, doc).unwrap().contains(&words), "{to} lacks the edit of {from} to {doc}");
}

/// The first two laptops hold `ice`. The others hold `crew`, and are shut, each since another checkpoint if they `are_behind`.
/// So is peer 2, their usual gateway.
fn ship_with_two_folders(are_behind: bool) -> (Fleet, [usize; 4]) {
    let (mut fleet, ship @ [gus, _, sam, tim]) = (fleet(&[0, 1, 2, 2, 2, 2, 2], &[3, 4]), [3, 4, 5, 6]);
    [sam, tim].into_iter().for_each(|it| fleet.choose_folders(it, Some(&["crew"])));
    assert!(fleet.run_until(|fleet| !fleet.holds(sam, ICE) && !fleet.holds(tim, ICE) && fleet.is_at_rest()));
    for laptop in [tim, sam] {
        fleet.stop(laptop);
        if are_behind {
            append(&mut fleet, gus, ICE, ".");
            fleet.settle();
        }
    }
    fleet.isolate(&ship);
    fleet.stop(2);
    (fleet, ship)
}

fn assert_both_folders_pass(mut fleet: Fleet, [gus, ivy, sam, tim]: [usize; 4]) {
    fleet.run_for(3 * MINUTE);
    for _ in 0..30 {
        for (doc, from, to) in [(CREW, sam, tim), (CREW, tim, sam), (ICE, gus, ivy), (ICE, ivy, gus)] {
            assert_passes(&mut fleet, doc, from, to);
        }
    }
    for peer in fleet.peers() {
        if !fleet.is_awake(peer) {
            fleet.start(peer);
        }
    }
    fleet.assert_promises_kept();
}

#[test]
fn shipmates_sync_though_the_senior_laptop_is_too_far_ahead_to_join_their_folder() {
    let (mut fleet, ship @ [.., sam, tim]) = ship_with_two_folders(true);
    [sam, tim].into_iter().for_each(|it| fleet.start(it));
    assert_both_folders_pass(fleet, ship);
}

#[test]
fn a_removed_crew_syncs_through_a_laptop_that_lacks_its_folder() {
    for are_behind in [false, true] {
        let (mut fleet, ship @ [.., sam, tim]) = ship_with_two_folders(are_behind);
        fleet.agree(BASE, Order::Remove(vec![2, 3, 4, 5, 6]));
        fleet.settle();
        fleet.stop(BASE);
        [sam, tim].into_iter().for_each(|it| fleet.start(it));
        ship.into_iter().for_each(|it| fleet.isolate(&[it]));
        for laptop in ship {
            fleet.connect(&[1, laptop]);
            fleet.run_to_the_moment(|fleet| fleet.state(laptop) == Some(State::Removed));
            fleet.isolate(&[laptop]);
        }
        fleet.connect(&ship);
        block(&mut fleet, sam, tim);
        fleet.run_for(MINUTE / 6);
        fleet.connect(&ship);
        assert_both_folders_pass(fleet, ship);
    }
}

#[test]
fn a_ship_with_most_of_the_fleet_joins_the_shore_by_a_laptop_that_lacks_folders() {
    for sites in [&[0, 1, 1][..], &[0, 1, 1, 1, 1, 1]] {
        let (tim, sam) = (1, sites.len() - 1);
        let mut fleet = fleet(sites, &[sam]);
        (tim..sam).for_each(|full| block(&mut fleet, BASE, full));
        fleet.run_for(5 * MINUTE);
        for _ in 0..20 {
            assert_passes(&mut fleet, ICE, sam, BASE);
            assert_passes(&mut fleet, CREW, BASE, tim);
        }
        fleet.assert_promises_kept();
    }
}
