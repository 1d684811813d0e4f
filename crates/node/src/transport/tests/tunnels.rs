//! Falling back to TCP, and coming back.

use super::*;
use crate::transport::tunnel::MAX_UNPROVEN_TUNNELS;

/// Returns how many of end 0's packets arrived.
fn talk(sky: &mut Sky, seconds: usize) -> usize {
    sky.events.iter_mut().for_each(Vec::clear);
    for _ in 0..seconds {
        sky.send(0, 1, 20);
        sky.send(1, 0, 20);
        sky.run(1.0);
    }
    assert!(sky.events.iter().flatten().all(|event| matches!(event, Event::Packet { .. })), "a link would have ended");
    sky.events[1].len()
}

#[test]
fn packets_take_a_tunnel_while_udp_is_blocked_and_no_longer() {
    for (port, was_connected) in [(1001, false), (443, false), (1001, true), (443, true)] {
        let mut sky = if was_connected { Sky::connected() } else { Sky::new(2) };
        sky.ends[1].set_addresses([(key(0), Listing::default())]);
        (sky.loss, sky.open_port) = (1.0, Some(port));
        assert!(sky.seconds_to_deliver(0, 1) <= 27.0);
        assert!(talk(&mut sky, 600) >= 599);
        assert_eq!(sky.tunnels.len(), 1);
        assert!(sky.outcomes(0).contains(&format!("TCP 198.51.100.1:{port}: connected")));

        sky.loss = 0.0;
        assert!(talk(&mut sky, 30) >= 28);
        assert_eq!((sky.tunnels.len(), sky.outcomes(0)), (0, vec![]));
        assert!(talk(&mut sky, 60) >= 59);
    }
}

#[test]
fn a_tunnel_in_use_is_still_named_after_a_lull_or_a_sleep() {
    for has_slept in [false, true] {
        let mut sky = Sky::new(2);
        sky.ends[1].set_addresses([(key(0), Listing::default())]);
        (sky.loss, sky.open_port) = (1.0, Some(443));
        sky.seconds_to_deliver(0, 1);
        talk(&mut sky, 10);
        if has_slept {
            sky.ends[0].start_afresh(sky.now)
        } else {
            sky.run(310.0)
        }
        assert!(talk(&mut sky, 60) >= 59);
        assert!(sky.outcomes(0).contains(&"TCP 198.51.100.1:443: connected".into()), "{:?}", sky.outcomes(0));
    }
}

#[test]
fn packets_take_a_tunnel_while_udp_is_blocked_in_one_direction() {
    for muted in [0, 1] {
        let mut sky = Sky::connected();
        sky.ends[1].set_addresses([(key(0), Listing::default())]);
        (sky.muted, sky.open_port) = (Some(muted), Some(443));
        // A session stalls at both ends, whichever way is blocked.
        let passes_both_ways = |sky: &mut Sky| {
            let passes = talk(sky, 5) > 0 && !sky.events[0].is_empty();
            for end in [0, 1] {
                sky.ends[end].note_stalled(sky.now, (!passes).then(|| key(1 - end)).as_slice());
            }
            passes
        };
        assert!((0..9).any(|_| passes_both_ways(&mut sky)), "end {muted}");
        assert!((0..60).all(|_| passes_both_ways(&mut sky)));
        sky.muted = None;
        assert!((0..12).all(|_| passes_both_ways(&mut sky)));
        assert!(sky.tunnels.is_empty());
    }
}

#[test]
fn a_tunnel_is_tried_at_each_fallback() {
    let mut sky = Sky::new(2);
    let fallbacks = vec!["198.51.100.1:9".into(), address(1).to_string()];
    sky.ends[0].set_addresses([(key(1), Listing { fallbacks, ..listing(1) })]);
    sky.ends[1].set_addresses([(key(0), Listing::default())]);
    (sky.loss, sky.open_port) = (1.0, Some(1001));
    assert!(sky.seconds_to_deliver(0, 1) <= 27.0);
}

#[test]
fn no_tunnel_is_tried_while_udp_works() {
    let mut sky = Sky::new(2);
    sky.loss = 0.05;
    talk(&mut sky, 600);
    assert_eq!(sky.tunnels_tried, 0);
}

#[test]
fn a_tunnel_that_dies_silently_is_replaced() {
    let mut sky = Sky::new(2);
    (sky.loss, sky.open_port) = (1.0, Some(443));
    sky.seconds_to_deliver(0, 1);
    talk(&mut sky, 10);
    sky.tunnels.clear();
    sky.run(5.0);
    assert!(sky.seconds_to_deliver(0, 1) <= 20.0);
    talk(&mut sky, 10);
    assert_eq!(sky.ends[0].ways().len(), 1);
}

#[test]
fn an_impostor_at_the_end_of_a_tunnel_gets_nothing() {
    let mut sky = Sky::new(2);
    (sky.ends[1], sky.loss, sky.open_port) = (start(9, WIRE_FORMAT), 1.0, Some(443));
    assert_eq!(talk(&mut sky, 60), 0);
    assert!(sky.outcomes(0).contains(&"TCP 198.51.100.1:443: another peer answers there".into()));
}

#[test]
fn tunnels_that_prove_no_key_are_few_do_not_last_and_push_out_only_their_own_hosts() {
    let mut sky = Sky::new(2);
    let quiet = sky.ends[0].accept_tunnel(sky.now, [192, 0, 2, 1].into());
    (0..1000).for_each(|_| _ = sky.ends[0].accept_tunnel(sky.now, [192, 0, 2, 2].into()));
    let closed: Vec<_> = std::iter::from_fn(|| sky.ends[0].next_tunnel_order()).collect();
    assert_eq!(closed.len(), 1001 - MAX_UNPROVEN_TUNNELS);
    assert!(!closed.contains(&TunnelOrder::Close(quiet)));
    sky.run(310.0);
    assert!(sky.ends[0].tunnels.is_empty());
}

#[test]
fn idle_tunnels_from_many_hosts_make_room_for_a_caller_at_any_address() {
    for caller in ["192.0.2.1", "2001:db8::1", "223.0.0.1"] {
        let mut sky = Sky::new(2);
        let idle =
            (0..MAX_UNPROVEN_TUNNELS as u8).map(|at| sky.ends[0].accept_tunnel(sky.now, [203, 0, 113, at].into()));
        let idle: Vec<_> = idle.collect();
        sky.ends[0].accept_tunnel(sky.now, caller.parse().unwrap());
        assert_eq!(sky.ends[0].next_tunnel_order(), Some(TunnelOrder::Close(idle[0])), "{caller}");
    }
}

#[test]
fn a_tunnel_that_hangs_while_it_opens_does_not_hold_up_the_next() {
    let mut sky = Sky::new(2);
    sky.ends[1].set_addresses([(key(0), Listing::default())]);
    sky.loss = 1.0;
    talk(&mut sky, 15);
    assert_eq!(sky.opening.drain(..).count(), 2);
    sky.open_port = Some(443);
    assert!(sky.seconds_to_deliver(0, 1) <= 45.0);
    talk(&mut sky, 400);
    assert!(sky.outcomes(0).contains(&"TCP 198.51.100.1:443: connected".into()));
}

#[test]
fn port_443_of_this_machine_is_never_dialled() {
    let mut sky = Sky::new(2);
    let own = ["127.0.0.1:1001", "[::1]:1001", "localhost:1001"];
    sky.ends[0].set_addresses([(key(1), Listing { fallbacks: own.map(String::from).into(), ..Listing::default() })]);
    for _ in 0..300 {
        sky.send(0, 1, 10);
        sky.run(1.0);
    }
    assert_eq!(sky.outcomes(0), own.map(|address| format!("TCP {address}: no answer")));
}
