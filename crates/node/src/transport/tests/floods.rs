//! What strangers' first packets and announcements can cost.

use super::*;

/// One handshake, which is never finished. Returns the bytes that it drew at once.
fn knock(sky: &mut Sky, from: SocketAddr, answers_retries: bool) -> usize {
    let (mut stranger, mut drawn) = (start(9, WIRE_FORMAT), 0);
    stranger.send(sky.now, key(0), vec![0]);
    let mut hello = stranger.next_datagram();
    while let Some((_, bytes)) = hello.take() {
        sky.ends[0].handle_datagram(sky.now, from.into(), &bytes);
        while let Some((_, answer)) = sky.ends[0].next_datagram() {
            drawn += answer.len();
            if answers_retries && answer[0] >> 4 & 0b1011 == 0b1011 {
                stranger.handle_datagram(sky.now, address(0).into(), &answer);
                hello = stranger.next_datagram();
            }
        }
    }
    drawn
}

#[test]
fn a_flood_of_handshakes_fills_no_uplink_and_shuts_no_member_out() {
    for is_forged in [false, true] {
        let (mut sky, mut drawn) = (Sky::new(3), 0);
        // 200 kbit/s for a minute.
        for tick in 0..1200 {
            let host = std::net::Ipv4Addr::from_bits((10 << 24) + if is_forged { tick } else { 0 });
            drawn += knock(&mut sky, (host, 2000 + tick as u16).into(), !is_forged);
            sky.run(0.05);
        }
        let kbit = (drawn + sky.sent.iter().sum::<usize>()) / 125 / 60;
        assert!(kbit <= 32, "{kbit} kbit/s are more than half of a thin uplink");
        assert!(sky.seconds_to_deliver(1, 0) <= 6.0);
    }
}

#[test]
fn members_behind_one_host_get_in_however_many_they_are() {
    let mut sky = Sky::new(60);
    sky.ends[0].set_addresses((0..60).map(|end| (key(end), Listing::default())));
    for member in 1..60 {
        assert!(sky.seconds_to_deliver(member, 0) <= 4.0);
    }
}

#[test]
fn forged_announcements_do_not_push_out_where_a_shipmate_has_shown_its_key() {
    let mut sky = Sky::new(2);
    sky.ends[0].set_addresses([(key(1), Listing { is_mate: true, ..Listing::default() })]);
    sky.ends[0].note_sighting(key_prefix(&key(1)), address(1));
    sky.seconds_to_deliver(0, 1);
    (1..20).for_each(|host| sky.ends[0].note_sighting(key_prefix(&key(1)), ([192, 168, 1, host], 7701).into()));
    sky.ends[1].close(sky.now);
    sky.run(5.0);
    sky.ends[1] = start(1, WIRE_FORMAT);
    assert!(sky.seconds_to_deliver(0, 1) <= 10.0);
}
