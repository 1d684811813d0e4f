//! What the overlay promises.

use crate::figures::{PEAK, failover, idle_megabytes_a_day, resumption};
use crate::fleet::{BASE, Fleet, SHIP, STATION, Site, key, ms, polar, secs};
use crate::node::Load;
use driftline_protocol::identity::PeerId;
use driftline_protocol::network::CatchUp;

/// Peers 0 to 9 are at the hubs.
pub fn small() -> Vec<Site> {
    [vec![BASE; 2], vec![STATION; 4], vec![SHIP; 4]].concat()
}

pub fn children_of(fleet: &Fleet, site: usize) -> usize {
    fleet.crossings().iter().filter(|&&(_, parent)| parent == site).count()
}

#[test]
fn six_hundred_peers_spread_over_the_hubs_with_one_link_a_site() {
    let mut fleet = Fleet::formed(1, &polar(), Load::Idle);
    fleet.run(secs(180));
    assert_eq!(fleet.crossings().len(), 119);
    assert_eq!([0, 1, 2, 3].map(|hub| children_of(&fleet, hub)), [32, 29, 29, 29]);
    assert!(fleet.running().all(|peer| fleet.node(peer).network.contact().len() == 600));
}

#[test]
fn a_larger_fleet_makes_hubs_of_more_of_its_fast_sites() {
    let mut fleet = Fleet::formed(1, &[vec![BASE.of(1); 20], vec![STATION.of(1); 492]].concat(), Load::Idle);
    fleet.run(secs(180));
    assert_eq!(fleet.crossings().len(), 511);
    assert!((1..512).all(|site| children_of(&fleet, site) <= 32));
}

const SHIP_WITH_LAN: Site = Site { has_local_addresses: true, ..SHIP.of(1) };

#[test]
fn no_ship_is_planned_as_a_relay_for_having_a_local_address() {
    let fast_ship = Site { has_addresses: false, has_local_addresses: true, ..BASE.of(1) };
    let mut fleet =
        Fleet::formed(1, &[vec![STATION.of(1)], vec![fast_ship; 5], vec![SHIP_WITH_LAN; 24]].concat(), Load::Idle);
    assert_eq!(children_of(&fleet, 0), 29);
    for peer in [1, 29] {
        fleet.close(peer);
        fleet.start(peer);
        fleet.run_until(secs(8), Fleet::is_one_tree);
    }
}

#[test]
fn a_fleet_with_only_local_addresses_follows_the_plan() {
    let mut fleet = Fleet::stopped(1, &[SHIP_WITH_LAN; 40], Load::Idle);
    fleet.is_one_network = true;
    (0..40).for_each(|peer| fleet.start(peer));
    fleet.run_until(secs(15), Fleet::is_one_tree);
    fleet.run(secs(180));
    assert!((0..40).all(|site| children_of(&fleet, site) <= 9));
}

#[test]
fn an_idle_peer_that_has_moved_finds_out_in_seconds_that_its_parent_is_out_of_reach() {
    let mut fleet = Fleet::formed(1, &[BASE.of(1), SHIP.of(1)], Load::Idle);
    fleet.run(secs(300));
    let silence = |fleet: &Fleet| fleet.node(1).network.links(fleet.now)[0].silent_for;
    fleet.run_until(secs(60), |fleet| (secs(3)..secs(4)).contains(&silence(fleet)));
    fleet.kill(0..1);
    let now = fleet.now;
    fleet.node_mut(1).network.handle_move(now);
    fleet.run_until(secs(6), |fleet| fleet.node(1).network.contact().len() == 1);
}

#[test]
fn a_dead_gateway_or_hub_is_replaced_in_about_three_seconds() {
    for peers in [10..11, 30..31, 0..1, 0..5, 5..10] {
        let time = failover(1, &small(), PEAK, peers.clone());
        assert!(time < ms(3500), "{time:?} for {peers:?}");
    }
}

#[test]
fn the_orphans_of_a_hub_are_welcomed_in_answer_to_their_solicitations() {
    for seed in 0..5 {
        let time = failover(seed, &small(), PEAK, 0..5);
        assert!(time < ms(2400), "{time:?} for seed {seed}");
    }
}

#[test]
fn a_spare_does_not_take_a_lull_for_the_loss_of_the_parent() {
    let mut fleet = Fleet::formed(1, &small(), Load::Idle);
    fleet.run(secs(150));
    let welcomed_early = |fleet: &Fleet| {
        fleet.running().any(|peer| fleet.node(peer).network.counts().any(|(name, _)| name == "welcomed early"))
    };
    for load in [PEAK, Load::Idle].repeat(5).into_iter().chain([PEAK]) {
        fleet.set_load(load);
        fleet.run(secs(20));
    }
    assert!(!welcomed_early(&fleet));
    fleet.kill(0..5);
    fleet.run_until(secs(2), welcomed_early);
}

#[test]
fn a_gateway_that_says_goodbye_is_replaced_at_once_even_when_idle() {
    let mut fleet = Fleet::formed(1, &small(), Load::Idle);
    fleet.run(secs(100));
    fleet.close(30);
    fleet.run_until(secs(2), Fleet::is_one_tree);
}

#[test]
fn a_site_that_is_cut_off_keeps_its_parent() {
    let mut fleet = Fleet::formed(1, &small(), PEAK);
    fleet.run(secs(150));
    let before = fleet.parents_taken();
    for outage in [1, 2, 3, 5, 8, 13, 21, 34, 55, 300] {
        resumption(&mut fleet, 35, secs(outage));
        fleet.run(secs(10));
    }
    assert_eq!(fleet.parents_taken(), before);
}

#[test]
fn a_station_hears_its_parent_within_a_round_trip_of_its_link_coming_back() {
    let mut fleet = Fleet::formed(1, &small(), PEAK);
    for gateway in [10, 15, 20, 25] {
        fleet.run(secs(70));
        let site = fleet.fabric.site_of(gateway);
        fleet.fabric.cut(site);
        fleet.run(secs(300));
        fleet.fabric.restore(site);
        fleet.run_until(ms(790), |fleet| fleet.node(gateway).network.parent().is_some());
    }
}

#[test]
fn a_site_that_is_cut_off_is_out_of_contact() {
    let mut fleet = Fleet::formed(1, &small(), PEAK);
    let sees = |fleet: &Fleet, peer: usize, count| fleet.node(peer).network.contact().len() == count;
    fleet.fabric.cut(9);
    fleet.run_until(secs(10), |fleet| sees(fleet, 12, 45) && sees(fleet, 47, 5));
    fleet.fabric.restore(9);
    fleet.run_until(secs(5), |fleet| sees(fleet, 12, 50) && sees(fleet, 47, 50));
}

#[test]
fn a_hub_that_returns_is_a_leaf_until_it_has_caught_up() {
    let mut fleet = Fleet::formed(1, &small(), PEAK);
    fleet.kill(0..5);
    fleet.run(secs(180));
    for peer in 0..5 {
        fleet.start(peer);
        fleet.node_mut(peer).network.set_catch_up(Default::default(), CatchUp::FarBehind);
    }
    fleet.run_until(secs(3), Fleet::is_one_tree);
    fleet.run(secs(180));
    assert_eq!(children_of(&fleet, 0), 0);
    (0..5).for_each(|peer| fleet.node_mut(peer).network.set_catch_up(Default::default(), CatchUp::Done));
    fleet.run_until(secs(120), |fleet| children_of(fleet, 0) == 4);
}

#[test]
fn the_fleet_gathers_under_its_only_hub_again() {
    let mut fleet = Fleet::formed(1, &[vec![BASE.of(2)], vec![STATION.of(2); 14]].concat(), Load::Idle);
    fleet.kill(0..2);
    fleet.run_until(secs(60), Fleet::is_one_tree);
    fleet.run(secs(100));
    (0..2).for_each(|peer| fleet.start(peer));
    fleet.run_until(secs(300), |fleet| children_of(fleet, 0) == 14);
}

#[test]
fn a_gateway_that_wakes_from_a_pause_gives_way() {
    let mut fleet = Fleet::formed(1, &small(), PEAK);
    fleet.set_paused(10, true);
    fleet.run(secs(20));
    fleet.set_paused(10, false);
    fleet.run_until(secs(10), |fleet| fleet.parent(10) == Some(11) && fleet.crossings().len() == 9);
}

#[test]
fn a_site_is_reached_through_its_one_peer_that_can_get_out() {
    for one_way in [false, true] {
        let mut fleet = Fleet::formed(1, &small(), PEAK);
        let elsewhere: Vec<usize> = (0..45).collect();
        fleet.fabric.partition(&[45, 46, 47, 49], Some(&elsewhere), one_way);
        fleet.run_until(secs(60), Fleet::is_one_tree);
    }
}

#[test]
fn a_hub_is_reached_through_ships_that_it_cannot_dial() {
    let mut fleet = Fleet::formed(1, &[vec![BASE.of(1); 2], vec![SHIP.of(1); 5]].concat(), PEAK);
    fleet.fabric.partition(&[0], Some(&[1]), false);
    fleet.run_until(secs(60), Fleet::is_one_tree);
}

#[test]
fn any_two_members_can_exchange_routed_messages() {
    let mut fleet = Fleet::formed(1, &small(), Load::Idle);
    for from in 0..50 {
        (0..50).for_each(|to| fleet.node_mut(from).network.route(PeerId(to), vec![to as u8]));
    }
    fleet.run(secs(10));
    for to in 0..50 {
        let mut routed = fleet.node(to).routed.clone();
        routed.sort();
        assert_eq!(routed, (0..50).map(|from| (PeerId(from), vec![to as u8])).collect::<Vec<_>>());
    }
}

#[test]
fn a_newcomer_is_a_guest_until_both_ends_know_better() {
    let mut fleet = Fleet::stopped(1, &[BASE.of(2), SHIP.of(1)], Load::Idle);
    fleet.limit_roster(2);
    (0..2).for_each(|peer| fleet.start(peer));
    fleet.configs[2].contacts = vec![key(0)];
    fleet.start_empty(2);
    fleet.run_until(secs(5), Fleet::is_one_tree);

    fleet.give_roster(2, 3);
    fleet.node_mut(2).network.route(PeerId(1), vec![1]);
    fleet.run(secs(10));
    assert!(fleet.is_one_tree() && fleet.node(1).routed.is_empty());
    assert_eq!(fleet.node(0).network.contact().len(), 2);

    (0..2).for_each(|peer| fleet.give_roster(peer, 3));
    fleet.run_until(secs(5), |fleet| fleet.running().all(|peer| fleet.node(peer).network.contact().len() == 3));
    assert_eq!(fleet.node(2).parents_taken, 1);
}

#[test]
fn a_stranger_is_never_a_parent() {
    let mut fleet = Fleet::stopped(1, &[STATION.of(1), BASE.of(3)], PEAK);
    (1..4).for_each(|peer| fleet.start(peer));
    fleet.limit_roster(1);
    fleet.start(0);
    fleet.run(secs(120));
    assert_eq!(fleet.node(0).parents_taken, 0);
}

#[test]
fn a_peer_with_no_roster_takes_a_link_from_a_contact_that_it_cannot_dial() {
    let mut fleet = Fleet::formed(1, &[BASE.of(1), SHIP.of(1)], Load::Idle);
    fleet.kill(0..1);
    fleet.run(secs(300));
    fleet.configs[0].contacts = vec![key(1)];
    fleet.start_empty(0);
    fleet.run_until(secs(10), |fleet| fleet.parent(0) == Some(1));
}

#[test]
fn guests_are_limited() {
    let mut fleet = Fleet::stopped(1, &[BASE.of(1), STATION.of(40)], Load::Idle);
    fleet.limit_roster(1);
    (0..=40).for_each(|peer| fleet.start(peer));
    fleet.run(secs(30));
    assert_eq!(fleet.node(0).neighbours.len(), 32);

    // Those that fall silent make way.
    let admitted: Vec<usize> = (1..=40).filter(|&peer| fleet.parent(peer).is_some()).collect();
    admitted.into_iter().for_each(|peer| fleet.kill(peer..peer + 1));
    fleet.run_until(secs(60), Fleet::is_one_tree);
}

#[test]
fn an_idle_site_spends_under_five_megabytes_a_day() {
    let megabytes = idle_megabytes_a_day(1, &polar(), secs(2 * 3600));
    assert!(megabytes < 5.0, "{megabytes}");
}

/// While a ship's link is out, one of its laptops is shut, and so is one ashore.
#[test]
fn a_link_that_comes_back_brings_no_word_of_peers_that_have_gone_meanwhile() {
    for (seed, load) in (0..10).zip([Load::Idle, Load::Stream(100)].into_iter().cycle()) {
        let mut fleet = Fleet::formed(seed, &[BASE.of(3), SHIP.of(2)], load);
        fleet.run(secs(60));
        let [gateway, mate] = if fleet.parent(4) == Some(3) { [3, 4] } else { [4, 3] };
        let ashore = (0..3).find(|&peer| fleet.running().all(|other| fleet.parent(other) != Some(peer))).unwrap();
        fleet.fabric.cut(1);
        [mate, ashore].into_iter().for_each(|peer| fleet.kill(peer..peer + 1));
        fleet.run(secs(420));
        fleet.fabric.restore(1);
        for _ in 0..6000 {
            fleet.run(ms(10));
            for (peer, gone) in fleet.running().flat_map(|peer| [(peer, mate), (peer, ashore)]) {
                assert!(!fleet.node(peer).network.contact().contains(PeerId(gone as u16)), "{peer} counts {gone}");
            }
        }
        assert_eq!(fleet.node(gateway).network.contact().len(), 3);
        assert!(
            fleet.running().all(|peer| fleet.node(peer).network.contact() == fleet.node(gateway).network.contact())
        );
    }
}

#[test]
fn a_ship_with_short_contacts_leaves_a_hub_that_died_in_a_transfer() {
    let mut fleet = Fleet::formed(1, &[BASE.of(1), BASE.of(1), SHIP.of(1)], Load::Idle);
    let hub = fleet.parent(2).unwrap();
    let (link, now) = (*fleet.node(hub).neighbours.iter().find(|it| it.1.key == key(2)).unwrap().0, fleet.now);
    fleet.node_mut(hub).send(now, link, 30_000_000);
    fleet.run(secs(400));
    fleet.kill(hub..hub + 1);
    for _ in 0..12 {
        fleet.fabric.cut(2);
        fleet.run(secs(600));
        fleet.fabric.restore(2);
        fleet.run(secs(30));
    }
    assert!(fleet.is_one_tree());
}

#[test]
fn a_ship_with_short_contacts_keeps_a_sound_hub_through_a_transfer() {
    let mut fleet = Fleet::formed(1, &[BASE.of(1), BASE.of(1), SHIP.of(1)], Load::Idle);
    let hub = fleet.parent(2).unwrap();
    let (link, now) = (*fleet.node(hub).neighbours.iter().find(|it| it.1.key == key(2)).unwrap().0, fleet.now);
    fleet.node_mut(hub).send(now, link, 30_000_000);
    fleet.run(secs(100));
    let before = fleet.node(2).parents_taken;
    for _ in 0..100 {
        fleet.fabric.cut(2);
        fleet.run(secs(60));
        fleet.fabric.restore(2);
        fleet.run(secs(5));
    }
    assert_eq!(fleet.node(2).parents_taken, before);
}

#[test]
fn any_member_finds_a_station_that_only_it_can_dial() {
    let mut fleet = Fleet::stopped(1, &[BASE.of(1), STATION.of(1), STATION.of(1)], Load::Idle);
    fleet.cannot_dial = vec![(2, 0), (2, 1), (0, 2)];
    (0..2).for_each(|peer| fleet.start(peer));
    fleet.run(secs(3600));
    fleet.start(2);
    fleet.run_until(secs(660), Fleet::is_one_tree);
}

#[test]
fn a_member_that_is_heard_but_never_answers_is_named_to_the_transport_until_it_does() {
    for (deaf, talker) in [(0, 2), (2, 0)] {
        let mut fleet = Fleet::stopped(1, &[BASE.of(1), STATION.of(1), STATION.of(1)], Load::Idle);
        fleet.fabric.partition(&[1], Some(&[2]), false);
        let one_way = fleet.fabric.partition(&[talker], Some(&[deaf]), true);
        (0..3).for_each(|peer| fleet.start(peer));
        let is_named = |fleet: &Fleet| fleet.node(talker).network.unanswering().contains(&key(deaf));
        fleet.run_until(secs(60), is_named);
        fleet.fabric.heal(one_way);
        fleet.run_until(secs(60), |fleet| fleet.is_one_tree() && !is_named(fleet));
    }
}
