//! What a link promises. Every message in every test is also checked for order and content as it arrives.

use crate::figures::{PEAK, quantile, resumption, transfer};
use crate::fleet::{BASE, Fleet, SHIP, STATION, Site, key, ms, secs};
use crate::node::Load;
use driftline_protocol::identity::PeerId;
use driftline_protocol::network::Channel;
use rand::Rng;

fn base_and_ship(load: Load) -> Fleet {
    Fleet::formed(1, &[BASE.of(1), SHIP.of(1)], load)
}

#[test]
fn a_lossy_link_is_filled() {
    let transfer = transfer(1, &[BASE, Site::new(352, 700, 0.05)], ms(0));
    assert!(transfer.kbit > 280.0 && transfer.overflows == 0, "{}", transfer.kbit);
}

#[test]
fn a_link_that_delivers_half_its_rate_is_filled_and_not_flooded() {
    let transfer = transfer(1, &[BASE, Site { configured_kbit: 352, ..Site::new(176, 700, 0.01) }], ms(0));
    assert!(transfer.kbit > 145.0, "{}", transfer.kbit);
    assert!(transfer.median_delay < secs(2), "{:?}", transfer.median_delay);
}

#[test]
fn a_shared_uplink_that_delivers_half_its_rate_is_not_flooded() {
    let relay = Site { configured_kbit: 352, ..Site::new(176, 700, 0.01) };
    let transfer = transfer(1, &[vec![relay], vec![Site { has_addresses: false, ..STATION }; 6]].concat(), ms(0));
    assert!(transfer.kbit > 130.0 && transfer.median_delay < secs(4), "{} {:?}", transfer.kbit, transfer.median_delay);
}

#[test]
fn children_share_a_thin_uplink_evenly() {
    // The children have no addresses, or the load would make relays of them.
    let child = Site { has_addresses: false, ..STATION.of(1) };
    let mut fleet = Fleet::formed(1, &[vec![STATION.of(1)], vec![child; 6]].concat(), Load::Bulk);
    fleet.run(secs(60));
    let received = || (1..7).map(|peer| fleet.node(peer).received_bytes);
    assert!(received().min().unwrap() * 10 > received().max().unwrap() * 8);
    assert!(received().sum::<usize>() > 60 * 35_000);
    assert_eq!(fleet.fabric.traffic().overflows, 0);
}

#[test]
fn a_huge_message_survives_loss_reordering_and_repeats() {
    const BYTES: usize = 20 << 20;
    let mut fleet = Fleet::formed(1, &[BASE.of(1), Site::new(10_000, 100, 0.03).of(1)], Load::Idle);
    fleet.jitter = ms(20);
    let (now, (link, _)) = (fleet.now, fleet.node(1).parent().unwrap());
    fleet.node_mut(1).send(now, link, BYTES);
    fleet.run_until(secs(300), |fleet| fleet.node(1).network.undelivered(link, Channel::Live).is_empty());
    assert_eq!(fleet.node(0).received_bytes, BYTES);
}

#[test]
fn most_losses_from_a_stream_are_made_good_without_a_round_trip() {
    let mut fleet = base_and_ship(PEAK);
    fleet.run(secs(1800));
    for peer in [0, 1] {
        let delay = quantile(&fleet.node(peer).delays, 0.99);
        assert!(delay < ms(900), "{delay:?} at {peer}");
    }
}

#[test]
fn parities_rebuild_the_right_bytes_from_uneven_packets_in_any_order() {
    let mut fleet = Fleet::formed(1, &[BASE.of(1), Site::new(352, 700, 0.08).of(1)], Load::Idle);
    fleet.jitter = ms(300);
    for _ in 0..20_000 {
        let (now, length, gap) = (fleet.now, fleet.rng.random_range(12..2000), fleet.rng.random_range(0..300));
        if let Some(&link) = fleet.node(0).neighbours.keys().next() {
            fleet.node_mut(0).send(now, link, length);
        }
        fleet.run(ms(gap));
    }
    assert!(fleet.node(1).network.counts().any(|(name, times)| name == "packet rebuilt from a parity" && times > 200));
}

#[test]
fn a_link_that_loses_nothing_is_soon_spared_the_redundancy() {
    let mut fleet = Fleet::formed(1, &[BASE.of(1), Site::new(352, 700, 0.0).of(1)], PEAK);
    fleet.run(secs(450));
    let before = fleet.node(0).network.traffic().redundant;
    fleet.run(secs(60));
    assert!(before > 0 && fleet.node(0).network.traffic().redundant == before);
}

#[test]
fn a_lone_message_that_is_lost_is_sent_again() {
    let mut fleet = base_and_ship(Load::Idle);
    let (now, (link, _)) = (fleet.now, fleet.node(1).parent().unwrap());
    fleet.fabric.cut(1);
    fleet.node_mut(1).send(now, link, 100);
    fleet.run(ms(10));
    fleet.fabric.restore(1);
    fleet.run_until(ms(2500), |fleet| fleet.node(0).received_bytes == 100);
}

#[test]
fn a_session_resumes_within_two_seconds_of_any_outage() {
    let mut fleet = base_and_ship(PEAK);
    for outage in [1, 2, 5, 70, 1200, 86_400] {
        fleet.run(secs(20));
        let time = resumption(&mut fleet, 1, secs(outage));
        assert!(time < ms(2200), "{time:?} after {outage} s");
    }
    assert_eq!(fleet.parents_taken(), 1);
}

#[test]
fn a_silent_link_has_no_room_and_holds_little() {
    for one_way in [false, true] {
        let mut fleet = base_and_ship(PEAK);
        fleet.fabric.partition(&[0], None, one_way);
        fleet.run(secs(5));
        let payload = |fleet: &Fleet| [0, 1].map(|peer| fleet.node(peer).network.traffic().payload).iter().sum::<u64>();
        let before = payload(&fleet);
        fleet.run(secs(600));
        assert!(payload(&fleet) - before < 20_000);
        for network in [0, 1].map(|peer| &fleet.node(peer).network) {
            let link = network.links(fleet.now)[0].link;
            assert!(!network.is_alive(link) && network.room(link, Channel::Live) == 0);
            assert_eq!(network.contact().len(), 1);
        }
    }
}

#[test]
fn repeats_of_a_routed_message_do_not_fill_a_thin_link_for_minutes() {
    let mut fleet = Fleet::formed(1, &[BASE.of(1), Site::new(8, 700, 0.0).of(1)], Load::Idle);
    for _ in 0..100 {
        fleet.node_mut(1).network.route(PeerId(0), vec![0; 10_000]);
        fleet.run(secs(1));
    }
    fleet.run_until(secs(60), |fleet| fleet.node(1).network.links(fleet.now)[0].queued_bytes == 0);
}

#[test]
fn a_long_message_keeps_its_link_through_outages_after_which_another_parent_answers_first() {
    let mut fleet = Fleet::formed(1, &[BASE.of(1), BASE.of(1), Site::new(24, 700, 0.0).of(1)], Load::Idle);
    let (now, parent) = (fleet.now, fleet.parent(2).unwrap());
    let (&link, _) = fleet.node(parent).neighbours.iter().find(|(_, child)| child.key == key(2)).unwrap();
    fleet.node_mut(parent).send(now, link, 1 << 20);
    for _ in 0..5 {
        fleet.run(secs(100));
        let site = fleet.fabric.site_of(parent);
        fleet.fabric.cut(site);
        fleet.run(secs(25));
        fleet.fabric.restore(site);
    }
    assert_eq!(fleet.node(2).received_bytes, 1 << 20);
}

#[test]
fn a_restart_of_either_end_begins_a_new_link() {
    let mut fleet = base_and_ship(PEAK);
    for peer in [0, 1, 0] {
        fleet.start(peer);
        let started_at = fleet.now;
        fleet.run_until(secs(5), |fleet| fleet.node(1).newest_from_above > started_at);
    }
}

#[test]
fn damaged_packets_never_panic() {
    let mut fleet = Fleet::formed(1, &[BASE.of(2), SHIP.of(2)], Load::Idle);
    for round in 0..400 {
        // Real packets, with a few bytes changed, get much further than noise does.
        let (now, from) = (fleet.now, round % 4);
        let mut packets = Vec::new();
        let network = &mut fleet.node_mut(from).network;
        network.links(now).iter().for_each(|status| network.send(status.link, Channel::Live, vec![round as u8; 40]));
        network.advance(now + secs(60));
        network.transmit(now + secs(60), |to, bytes| packets.push((crate::fleet::peer_of(to), bytes)));
        for (to, packet) in packets {
            for _ in 0..50 {
                let mut bytes = packet.clone();
                bytes.truncate(fleet.rng.random_range(1..=2 * packet.len()));
                let at = fleet.rng.random_range(0..bytes.len().min(20));
                bytes[at] = fleet.rng.random();
                let network = &mut fleet.node_mut(to).network;
                network.handle_packet(now, key(from), &bytes);
                network.advance(now);
                network.transmit(now, |_, _| {});
            }
        }
        (0..4).for_each(|peer| fleet.start(peer));
        fleet.run(secs(2 + round as u64 % 3));
    }
}
