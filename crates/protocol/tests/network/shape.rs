//! The tree fits the load and the sites that are there, and is soon whole again when many fail at once.

use crate::figures::{PEAK, failover, quantile};
use crate::fleet::{BASE, Fleet, SHIP, STATION, Site, ms, secs};
use crate::node::Load;
use crate::tree::children_of;
use driftline_protocol::network::is_strained;

const LIGHT: Load = Load::Stream(150);
/// A fifth of a station's uplink, with its headers and parities.
const HEAVY: Load = Load::Stream(1400);
/// Three quarters of it.
const CRUSHING: Load = Load::Stream(5800);

/// The fleet must have one peer a site.
fn depth(fleet: &Fleet) -> usize {
    let ancestors = |peer| std::iter::successors(fleet.parent(peer), |&peer| fleet.parent(peer)).take(100).count();
    fleet.running().map(ancestors).max().unwrap()
}

fn most_children(fleet: &Fleet) -> usize {
    fleet.running().map(|site| children_of(fleet, site)).max().unwrap()
}

fn settled(sites: &[Site], load: Load) -> Fleet {
    let mut fleet = Fleet::formed(1, sites, load);
    fleet.run(secs(120));
    fleet
}

/// Of the messages that cross any link in the next half minute.
fn usual_delay(fleet: &mut Fleet) -> std::time::Duration {
    let running = Vec::from_iter(fleet.running());
    running.iter().for_each(|&peer| fleet.node_mut(peer).delays.clear());
    fleet.run(secs(30));
    quantile(&Vec::from_iter(running.iter().flat_map(|&peer| fleet.node(peer).delays.clone())), 0.9)
}

#[test]
fn with_no_fast_site_and_little_load_the_tree_has_two_layers_of_the_least_degree() {
    let fleet = settled(&[STATION.of(1); 120], Load::Idle);
    assert_eq!((fleet.crossings().len(), depth(&fleet), most_children(&fleet)), (119, 2, 12));
}

#[test]
fn with_no_fast_site_a_second_peer_at_each_adds_no_crossing_and_no_child() {
    let mut fleet = Fleet::formed(1, &[STATION.of(2); 120], Load::Idle);
    fleet.run(secs(180));
    assert_eq!(fleet.crossings().len(), 119);
    assert!((0..120).all(|site| children_of(&fleet, site) <= 12));
}

#[test]
fn the_tree_narrows_under_a_heavy_load_and_widens_afterwards() {
    let mut fleet = settled(&[STATION.of(1); 30], LIGHT);
    assert_eq!(depth(&fleet), 2);
    fleet.set_load(HEAVY);
    fleet.run_until(secs(60), |fleet| fleet.is_one_tree() && most_children(fleet) == 4);
    fleet.run(secs(30));
    let moves = fleet.parents_taken();
    assert!(usual_delay(&mut fleet) < ms(1000));
    fleet.run(secs(600));
    assert_eq!(fleet.parents_taken(), moves);
    fleet.set_load(LIGHT);
    fleet.run_until(secs(90), |fleet| fleet.is_one_tree() && depth(fleet) == 2);
}

#[test]
fn a_load_that_no_branching_tree_can_carry_makes_chains_for_as_long_as_it_lasts() {
    let mut fleet = settled(&[STATION.of(1); 13], LIGHT);
    fleet.set_load(CRUSHING);
    fleet.run_until(secs(120), |fleet| fleet.is_one_tree() && depth(fleet) == 6);
    fleet.run(secs(30));
    let moves = fleet.parents_taken();
    let before = Vec::from_iter((0..13).map(|site| fleet.node(site).received_bytes));
    fleet.run(secs(120));
    assert_eq!(fleet.parents_taken(), moves);
    // This stand-in for replication sends the root's own load to both of its children.
    for site in (1..13).filter(|&site| fleet.parent(site) != Some(0)) {
        assert!(fleet.node(site).received_bytes - before[site] > 120 * 25_000, "site {site}");
    }
    fleet.set_load(LIGHT);
    fleet.run_until(secs(180), |fleet| fleet.is_one_tree() && depth(fleet) <= 2);
}

#[test]
fn a_large_fleet_rides_out_a_short_overload_without_chains() {
    let mut fleet = settled(&[STATION.of(1); 100], LIGHT);
    fleet.set_load(CRUSHING);
    fleet.run(secs(90));
    assert!(!is_strained(&fleet.node(0).network));
}

#[test]
fn a_burst_moves_nobody() {
    let mut fleet = settled(&[STATION.of(1); 30], LIGHT);
    let moves = fleet.parents_taken();
    fleet.set_load(Load::Bulk);
    fleet.run(secs(4));
    fleet.set_load(LIGHT);
    fleet.run(secs(60));
    assert_eq!(fleet.parents_taken(), moves);
}

#[test]
fn each_relay_has_children_by_its_uplink() {
    let [better, camp] = [1000, 22].map(|kbit| Site::new(kbit, 700, 0.005).of(1));
    let mut fleet = settled(&[vec![better; 3], vec![STATION.of(1); 30], vec![camp; 5]].concat(), Load::Stream(100));
    assert!([0, 2].iter().all(|&site| children_of(&fleet, site) > 2 * children_of(&fleet, 3)));
    assert!((33..38).all(|site| children_of(&fleet, site) == 0));
    assert!(usual_delay(&mut fleet) < ms(1000));
}

#[test]
fn the_sites_that_are_left_form_the_tree_that_suits_them() {
    let mut fleet = settled(&[STATION.of(1); 60], LIGHT);
    fleet.kill(0..20);
    fleet.run_until(secs(150), |fleet| fleet.is_one_tree() && depth(fleet) == 2 && most_children(fleet) <= 9);
}

#[test]
fn a_relay_that_stalls_moves_only_its_own_children() {
    let mut fleet = settled(&[STATION.of(1); 60], LIGHT);
    let (moves, children) = (fleet.parents_taken(), children_of(&fleet, 3));
    fleet.fabric.cut(3);
    fleet.run(secs(70));
    fleet.fabric.restore(3);
    fleet.run(secs(120));
    assert_eq!((children_of(&fleet, 3), fleet.parents_taken()), (children, moves + 2 * children));
}

#[test]
fn the_loss_of_every_hub_or_of_most_relays_is_mended_in_seconds() {
    let with_hubs = [vec![BASE.of(1); 4], vec![STATION.of(1); 40], vec![SHIP.of(1); 20]].concat();
    for (sites, peers) in [(with_hubs, 0..4), (vec![STATION.of(1); 120], 3..11)] {
        let time = failover(1, &sites, LIGHT, peers.clone());
        assert!(time < secs(8), "{time:?} for {peers:?}");
    }
}

#[test]
fn the_loss_of_a_few_sites_that_carried_everyone_overloads_none_of_the_rest() {
    let [town, station] = [690, 176].map(|kbit| Site::new(kbit, 700, 0.005).of(1));
    let mut fleet = settled(&[vec![town; 2], vec![station; 24]].concat(), Load::Stream(60));
    assert_eq!(depth(&fleet), 1);
    fleet.kill(0..2);
    fleet.run_until(secs(8), Fleet::is_one_tree);
    assert!(most_children(&fleet) <= 15);
}

#[test]
fn the_smaller_part_of_a_split_fleet_gathers_in_seconds() {
    let mut fleet = settled(&[STATION.of(1); 60], LIGHT);
    let part = Vec::from_iter((0..60).filter(|site| site % 3 == 2));
    fleet.fabric.partition(&part, None, false);
    fleet.run_until(secs(20), |fleet| part.iter().all(|&peer| fleet.root(peer) == fleet.root(part[0])));
}

#[test]
fn a_branch_that_was_cut_off_goes_by_the_fleets_survey_again() {
    let mut fleet = settled(&[STATION.of(1); 30], LIGHT);
    let branch = Vec::from_iter((0..30).filter(|&site| site == 3 || fleet.parent(site) == Some(3)));
    let rest = Vec::from_iter((0..30).filter(|site| !branch.contains(site)));
    let partition = fleet.fabric.partition(&branch, Some(&rest), false);
    // Long enough for the branch to make a survey of its own, and too short for the fleet to.
    fleet.run(secs(40));
    fleet.fabric.heal(partition);
    fleet.run(secs(10));
    assert_eq!(fleet.parent(3), Some(0));
    fleet.node(3).network.check_invariants();
}

#[test]
fn hubs_that_come_back_are_found_at_once_and_used_soon() {
    let mut fleet = settled(&[vec![BASE.of(1); 2], vec![STATION.of(1); 40]].concat(), PEAK);
    (0..2).for_each(|hub| fleet.fabric.cut(hub));
    fleet.run(secs(150));
    (0..2).for_each(|hub| fleet.fabric.restore(hub));
    fleet.run_until(secs(3), Fleet::is_one_tree);
    fleet.run_until(secs(20), |fleet| children_of(fleet, 0) + children_of(fleet, 1) >= 38);
}

#[test]
fn a_ship_whose_hub_died_while_it_was_out_moves_as_soon_as_it_is_back() {
    for outage in [100, 103, 106] {
        let mut fleet = settled(&[vec![BASE.of(1); 2], vec![SHIP.of(1); 4]].concat(), PEAK);
        let ship = (2..6).find(|&ship| fleet.parent(ship) == Some(1)).unwrap();
        fleet.fabric.cut(ship);
        fleet.kill(1..2);
        fleet.run(secs(outage));
        fleet.fabric.restore(ship);
        fleet.run_until(secs(3), |fleet| fleet.parent(ship) == Some(0));
    }
}

#[test]
fn children_attach_to_the_gateway_of_a_relay() {
    let mut fleet = settled(&[STATION.of(2); 30], LIGHT);
    fleet.kill(6..7);
    fleet.run(secs(10));
    fleet.start(6);
    fleet.run(secs(120));
    assert!(children_of(&fleet, 3) > 0 && fleet.running().all(|peer| fleet.parent(peer) != Some(6)));
}

/// Only a few kilobytes of each link are read, but a stranger can open link after link.
#[test]
fn strangers_who_keep_writing_to_the_root_move_nobody() {
    let (members, strangers) = (0..60, 60..72);
    let mut fleet = Fleet::stopped(1, &[vec![STATION.of(1); 60], vec![BASE.of(1); 12]].concat(), Load::Idle);
    fleet.limit_roster(members.end);
    members.clone().for_each(|peer| fleet.start(peer));
    fleet.run(secs(120));
    let parents = |fleet: &Fleet| Vec::from_iter(members.clone().map(|peer| fleet.parent(peer)));
    let before = parents(&fleet);
    fleet.limit_roster(1);
    strangers.clone().for_each(|peer| fleet.start(peer));
    for _ in 0..60 {
        let linked = Vec::from_iter(strangers.clone().filter_map(|peer| Some((peer, fleet.node(peer).parent()?.0))));
        let now = fleet.now;
        linked.iter().for_each(|&(peer, link)| fleet.node_mut(peer).send(now, link, 4000));
        fleet.run(secs(2));
        linked.iter().for_each(|&(peer, _)| fleet.start(peer));
        assert_eq!(parents(&fleet), before);
    }
    assert!(fleet.node(0).received_bytes > 500_000);
}

/// Its path drops whatever is long, so a train of fillers takes no time at all.
#[test]
fn a_site_behind_a_narrow_path_is_not_found_fast() {
    let mut fleet = Fleet::stopped(1, &[Site { configured_kbit: 0, ..STATION.of(1) }; 8], Load::Idle);
    fleet.fabric.set_mtu(3, 576);
    (0..8).for_each(|peer| fleet.start(peer));
    fleet.run(secs(120));
    assert_eq!(fleet.node(3).network.uplink(), None);
}
