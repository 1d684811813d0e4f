//! A link finds its rate, follows it, shares it, and gets through on any path. `cases.rs` has the links.

use crate::cases::{BACKUP, BULK, CERTUS, Case, Change, Outcome, SHORE, all, link};
use crate::fleet::{Fleet, SHIP, Site, ms, secs};
use crate::node::Load;
use driftline_protocol::network::Channel;

/// Holds the named case to a bound, on three seeds.
#[track_caller]
fn check(name: &str, holds: impl Fn(&Outcome) -> bool) {
    let (_, case) = all().into_iter().find(|(other, _)| *other == name).expect("there is such a case");
    for outcome in [1, 2, 3].map(|seed| case.run(seed)) {
        assert!(holds(&outcome), "{name}: {outcome:?}");
    }
}

/// Most of the link carries messages, and little more than it takes is sent.
fn fills(kbit: f64) -> impl Fn(&Outcome) -> bool {
    move |outcome| outcome.kbit > 0.75 * kbit && outcome.offered_kbit < 1.25 * kbit
}

#[test]
fn a_link_finds_its_rate_with_nothing_set() {
    check("10", fills(10.0));
    check("352", fills(352.0));
    check("352, 5% loss", fills(352.0));
    check("352, 300 ms of jitter", fills(352.0));
    check("352, no queue to speak of", fills(352.0));
    check("20,000", fills(20_000.0));
    check("20,000, 1% loss", fills(20_000.0));
    check("100,000", fills(100_000.0));
}

#[test]
fn a_link_that_takes_seconds_over_each_packet_is_filled() {
    for name in ["2", "2, queue of 30 s", "from 352 to 2"] {
        check(name, |outcome| outcome.kbit > 1.4 && outcome.offered_kbit < 6.0);
    }
}

#[test]
fn a_configured_rate_is_a_cap_and_nothing_more() {
    check("88, told 20,000", fills(88.0));
    check("20,000, told 352", fills(352.0));
}

#[test]
fn a_failover_is_followed_either_way() {
    check("from 20,000 to 88", fills(88.0));
    check("from 88 to 20,000", fills(20_000.0));
    check("stream, from 352 to 10", |outcome| outcome.kbit > 7.0 && outcome.p99_delay < secs(12));
}

/// Answers take so long that the session stalls again and again.
#[test]
fn a_fall_to_a_trickle_is_not_taken_for_a_run_of_outages() {
    for name in ["from 352 to 2, queue of 10 s, at first", "from 352 to 2, queue of 60 s, at first"] {
        check(name, |outcome| outcome.offered_kbit < 3.0);
    }
}

#[test]
fn a_backup_with_a_long_route_is_not_overfilled_again_and_again() {
    for name in ["from 352 to 88", "from 20,000 to 88"] {
        check(name, |outcome| outcome.kbit > 78.0 && outcome.median_delay < secs(2));
    }
}

/// A stream is in order, so what had set out when the link failed over has to cross the slow one first.
#[test]
fn late_answers_do_not_put_ever_more_ahead_of_an_edit() {
    check("from 20,000 to 88", |outcome| outcome.longest_delay < secs(110));
    check("from 352 to 2", |outcome| outcome.longest_delay < secs(660));
    check("from 352 to 2, queue of 10 s", |outcome| outcome.longest_delay < secs(480));
}

#[test]
fn typing_overtakes_bulk_that_had_set_out_before_a_failover() {
    check("typing beside bulk, from 20,000 to 88", |outcome| outcome.kbit > 60.0 && outcome.longest_delay < secs(15));
    for name in ["typing beside bulk, from 352 to 2", "typing beside bulk, from 352 to 2, queue of 10 s"] {
        check(name, |outcome| outcome.longest_delay < secs(60));
    }
}

#[test]
fn live_messages_that_fill_a_link_do_not_stop_its_bulk_altogether() {
    let ship = Site { link: link(10, 10, 1500), configured_kbit: 10, ..SHIP.of(1) };
    let mut fleet = Fleet::formed(1, &[SHORE, ship], Load::Stream(1000));
    fleet.run(secs(30));
    let (now, &link) = (fleet.now, fleet.node(0).neighbours.keys().next().unwrap());
    fleet.node_mut(0).send_bulk(now, link, 5000);
    fleet.run_until(secs(60), |fleet| fleet.node(0).network.undelivered(link, Channel::Bulk).is_empty());
}

#[test]
fn bulk_fills_a_lossy_link_and_holds_up_no_typing() {
    check("typing beside bulk, 5% loss", |outcome| fills(352.0)(outcome) && outcome.median_delay < ms(600));
}

#[test]
fn a_longer_route_is_not_taken_for_a_queue() {
    check("from 50 to 700 ms, told", fills(352.0));
    check("from 50 to 700 ms, 1% loss", fills(352.0));
}

#[test]
fn a_deep_queue_is_left_nearly_empty() {
    check("352, queue of 30 s", |outcome| fills(352.0)(outcome) && outcome.p99_delay < secs(2));
    check("88, told 20,000, queue of 30 s", |outcome| fills(88.0)(outcome) && outcome.median_delay < secs(3));
    check("a download ends", |outcome| fills(352.0)(outcome) && outcome.median_delay < secs(1));
}

#[test]
fn beside_tcp_each_gets_at_least_half_of_an_equal_share() {
    let cases = [
        ("behind a download, told", 352.0),
        ("behind a download", 352.0),
        ("a download joins", 352.0),
        ("behind a download, queue of 0.25 s, told", 352.0),
        ("behind a download, queue of 0.25 s", 352.0),
        ("88 behind a download, queue of 30 s", 88.0),
        ("20,000 behind a download, queue of 0.1 s", 20_000.0),
    ];
    cases.into_iter().for_each(|(name, kbit)| check(name, |outcome| outcome.kbit.min(outcome.tcp_kbit) > kbit / 4.0));
}

#[test]
fn the_share_does_not_hang_on_the_moment_at_which_a_download_joins() {
    for at in 30..40 {
        let changes = vec![(0, BULK), (at, Change::Download)].leak();
        let outcome = Case::bulk(CERTUS, 0).with(changes, at + 30, at + 150).run(at);
        assert!(outcome.kbit.min(outcome.tcp_kbit) > 352.0 / 4.0, "at {at} s: {outcome:?}");
    }
}

#[test]
fn a_queue_in_the_other_direction_does_not_count() {
    check("against an upload, told", fills(352.0));
    check("against an upload", fills(352.0));
}

#[test]
fn typing_behind_a_download_waits_little_longer_than_the_queue() {
    check("stream behind a download", |outcome| outcome.kbit > 23.0 && outcome.median_delay < secs(4));
}

#[test]
fn a_path_that_narrows_without_a_word_is_still_filled() {
    check("narrows to 1,280", fills(352.0));
    check("narrows to 576", |outcome| outcome.kbit > 220.0);
    check("narrows to 576, and widens", |outcome| outcome.kbit > 310.0);
}

/// A guest waits only 20 s for its host's ledger, and each new link has to find the MTU again.
#[test]
fn a_lone_paste_crosses_a_narrow_path() {
    for (configured_kbit, length, limit) in
        [(0, 4000, secs(10)), (0, 700, secs(12)), (2, 960, secs(15)), (2, 1100, secs(40))]
    {
        let ship = Site { link: CERTUS, configured_kbit, ..SHIP.of(1) };
        let mut fleet = Fleet::formed(1, &[SHORE, ship], Load::Idle);
        fleet.fabric.set_mtu(1, 576);
        let (now, (link, _)) = (fleet.now, fleet.node(1).parent().unwrap());
        fleet.node_mut(1).send(now, link, length);
        fleet.run_until(limit, |fleet| fleet.node(0).received_bytes == length);
    }
}

#[test]
fn a_paste_crosses_a_path_that_is_narrower_than_any_should_be() {
    for mtu in [296, 400, 512] {
        let mut fleet = Fleet::formed(1, &[SHORE, Site { link: CERTUS, ..SHIP.of(1) }], Load::Idle);
        fleet.fabric.set_mtu(1, mtu);
        let (now, (link, _)) = (fleet.now, fleet.node(1).parent().unwrap());
        fleet.node_mut(1).send(now, link, 4000);
        fleet.run_until(secs(120), |fleet| fleet.node(0).received_bytes == 4000);
    }
}

#[test]
fn a_link_comes_up_on_a_narrow_path_and_a_paste_holds_nothing_up_for_long() {
    let ship = Site { peers: 1, link: CERTUS, configured_kbit: 0, has_addresses: false, ..SHORE };
    let mut fleet = Fleet::stopped(1, &[SHORE, ship], Load::Stream(100));
    fleet.start(0);
    fleet.fabric.set_mtu(1, 576);
    fleet.start(1);
    fleet.run_until(secs(10), Fleet::is_one_tree);
    let (now, (link, _)) = (fleet.now, fleet.node(1).parent().unwrap());
    fleet.node_mut(1).send(now, link, 4000);
    fleet.run_until(secs(10), |fleet| fleet.node(0).received_bytes > 4000);
}

#[test]
fn a_peer_that_starts_behind_half_a_minute_of_mail_gets_through() {
    let ship = Site { link: BACKUP, configured_kbit: 0, ..SHIP.of(1) };
    let mut fleet = Fleet::stopped(1, &[SHORE, ship], Load::Stream(100));
    fleet.start(0);
    let [up, _] = fleet.fabric.queues(1);
    up.set_limit(secs(30));
    up.start_tcp(fleet.now.micros, ms(1200));
    fleet.run(secs(300));
    fleet.start(1);
    let took = fleet.run_until(secs(150), |fleet| fleet.node(0).received_bytes > 0);
    assert!(took > secs(60), "the queue was full");
}

#[test]
fn the_lowest_cap_holds() {
    let ship = Site { link: CERTUS, configured_kbit: 1, ..SHIP.of(1) };
    let mut fleet = Fleet::formed(1, &[SHORE, ship], Load::Idle);
    let (now, (link, _)) = (fleet.now, fleet.node(1).parent().unwrap());
    let before = fleet.fabric.site_traffic(1).sent_bytes;
    fleet.node_mut(1).send(now, link, 50_000);
    let took = fleet.run_until(secs(1800), |fleet| fleet.node(0).received_bytes == 50_000);
    let bits_a_second = 8 * (fleet.fabric.site_traffic(1).sent_bytes - before) / took.as_secs();
    assert!(bits_a_second <= 1020, "{bits_a_second} in {took:?}");
}

/// A full packet takes longer than a small one over each thin link. That passed for a queue, and each stray loss for its overflow.
#[test]
fn a_lossy_link_between_two_thin_sites_is_filled() {
    const KBIT: u32 = 150;
    for seed in 1..=3 {
        let mut fleet = Fleet::formed(seed, &[Site::new(KBIT, 700, 0.015).of(1); 2], Load::Idle);
        fleet.set_load(Load::Backlog);
        fleet.run(secs(180));
        let kbit = fleet.node(1).received_bytes as f64 / 125.0 / 180.0;
        assert!(kbit > 0.82 * f64::from(KBIT), "{kbit} kbit/s on seed {seed}");
    }
}
