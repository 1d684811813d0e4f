//! Finding the address that works, and saying why the others do not.

use super::*;

fn at(addresses: &[&str]) -> Listing {
    Listing { addresses: addresses.iter().map(ToString::to_string).collect(), ..Listing::default() }
}

fn keep_sending(sky: &mut Sky, seconds: u32) {
    for _ in 0..2 * seconds {
        sky.send(0, 1, 20);
        sky.run(0.5);
    }
}

#[test]
fn dialling_through_an_outage_is_cheap_and_does_not_back_off() {
    let mut sky = Sky::new(2);
    sky.loss = 1.0;
    keep_sending(&mut sky, 600);
    assert!(sky.sent.iter().sum::<usize>() < 20_000, "{:?}", sky.sent);
    sky.loss = 0.0;
    assert!(sky.seconds_to_deliver(0, 1) <= 5.5);
}

#[test]
fn a_handshake_survives_half_a_minute_of_queue_each_way() {
    let mut sky = Sky::new(2);
    sky.one_way = Duration::from_secs(30);
    assert!(sky.seconds_to_deliver(0, 1) <= 91.0);
    assert!(sky.sent.iter().sum::<usize>() < 30_000, "{:?}", sky.sent);
}

#[test]
fn the_last_of_several_addresses_costs_one_round_trip_more() {
    let mut sky = Sky::new(2);
    sky.ends[0].set_addresses([(key(1), at(&["203.0.113.1:1", "[2001:db8::1]:1", &address(1).to_string()]))]);
    assert!(sky.seconds_to_deliver(0, 1) <= 4.0);
    assert_eq!(sky.ends[0].take_reached(), [(key(1), address(1))].into());
}

#[test]
fn a_sighting_adds_an_address_and_a_false_one_takes_none_away() {
    for (listed, sighted) in [(9, 1), (1, 2)] {
        let mut sky = Sky::new(3);
        sky.ends[0].set_addresses([(key(1), at(&[&address(listed).to_string()]))]);
        sky.ends[0].note_sighting(key_prefix(&key(1)), address(sighted));
        assert!(sky.seconds_to_deliver(0, 1) <= 4.0);
        assert_eq!(sky.events[2], []);
    }
}

#[test]
fn each_address_has_its_own_story() {
    let mut sky = Sky::new(3);
    sky.ends[1] = start(1, FIRST_WIRE_FORMAT);
    sky.ends[0]
        .set_addresses([(key(1), at(&["198.51.100.2:1002", "198.51.100.1:1001", "203.0.113.1:1", "203.0.113.2:1"]))]);
    keep_sending(&mut sky, 30);
    sky.ends[0].note_unsendable("203.0.113.2:1".parse().unwrap(), "network is unreachable".into());
    let expected = [
        "UDP 198.51.100.1:1001: it runs another version of Driftline",
        "UDP 198.51.100.2:1002: another peer answers there",
        "UDP 203.0.113.1:1: no answer",
        "UDP 203.0.113.2:1: network is unreachable",
    ];
    assert_eq!(sky.outcomes(0), expected);
}

#[test]
fn a_peer_that_answers_echoes_and_no_handshake_is_cheap_to_dial_too() {
    let mut sky = Sky::new(2);
    sky.ends[1] = start(1, FIRST_WIRE_FORMAT);
    keep_sending(&mut sky, 3600);
    assert!(sky.sent.iter().filter(|len| **len >= 1200).count() < 40);
}

#[test]
fn a_later_version_is_dialled_ever_more_seldom() {
    let mut sky = Sky::new(2);
    sky.ends[1] = start(1, WIRE_FORMAT + 1);
    keep_sending(&mut sky, 3600);
    assert!((3..20).contains(&sky.events[1].len()), "{} handshakes", sky.events[1].len());
}

#[test]
fn an_echo_gives_a_stranger_no_more_than_it_sent_and_a_forged_reply_changes_nothing() {
    let mut sky = Sky::new(2);
    let request = Echo::Request([1; 4]).encode();
    sky.ends[0].handle_datagram(sky.now, address(9).into(), &request);
    let (_, reply) = sky.ends[0].next_datagram().unwrap();
    assert_eq!(reply.len(), request.len());
    sky.loss = 1.0;
    keep_sending(&mut sky, 5);
    for reply in [reply, Echo::reply([1; 4], &key(1)).encode()] {
        sky.ends[0].handle_datagram(sky.now, address(1).into(), &reply);
    }
    assert_eq!(sky.ends[0].next_datagram(), None);
    assert_eq!(sky.outcomes(0), ["UDP 198.51.100.1:1001: no answer"]);
}

#[test]
fn the_answer_to_a_handshake_that_was_given_up_counts_for_its_link() {
    let mut sky = Sky { one_way: Duration::from_secs(3), ..Sky::new(2) };
    sky.seconds_to_deliver(0, 1);
    sky.run(30.0);
    assert_eq!(sky.ends[0].traffic_with(&key(1)), sky.ends[0].traffic());
}
