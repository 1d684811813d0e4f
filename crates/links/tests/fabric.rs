//! The link model's rates, delays, losses and cuts.

use driftline_links::{Fabric, Hop, LinkSpec};
use std::time::Duration;

/// 1,060 bytes of payload take 25 ms on this link.
const THIN: LinkSpec = LinkSpec { up_kbit: 352, down_kbit: 352, rtt: Duration::from_millis(700), loss: 0.0 };
const LEN: usize = 1060;

/// Three sites; peers 2n and 2n + 1 are at site n.
fn fabric(link: LinkSpec) -> Fabric {
    let mut fabric = Fabric::new(1);
    for _ in 0..3 {
        let site = fabric.add_site(link);
        fabric.add_peer(site);
        fabric.add_peer(site);
    }
    fabric
}

fn arrival(fabric: &mut Fabric, now: u64, from: usize, to: usize) -> Option<u64> {
    match fabric.send(now, from, to, LEN) {
        Hop::Dropped => None,
        Hop::Arrives(at) => Some(at),
        Hop::ReachesCore(at) => fabric.descend(at, to, LEN),
    }
}

#[test]
fn a_packet_between_sites_crosses_both_links() {
    let mut fabric = fabric(THIN);
    assert_eq!(arrival(&mut fabric, 0, 0, 2), Some(2 * (25_000 + 350_000)));
    assert_eq!(arrival(&mut fabric, 0, 0, 1), Some(88 + 500));
    assert_eq!((fabric.traffic().sent_bytes, fabric.traffic().local_bytes), (1100, 1100));
}

#[test]
fn a_site_shares_two_seconds_of_queue_each_way() {
    let mut up = fabric(THIN);
    assert_eq!((0..200).filter(|n| up.send(0, n % 2, 2 + n % 4, LEN) != Hop::Dropped).count(), 80);
    assert_ne!(up.send(25_001, 0, 2, LEN), Hop::Dropped);
    let mut down = fabric(THIN);
    assert_eq!((0..200).filter_map(|n| down.descend(0, n % 2, LEN)).count(), 80);
    assert_eq!(down.traffic().overflows, 120);
}

#[test]
fn loss_strikes_at_each_crossing() {
    let mut fabric = fabric(LinkSpec { loss: 0.1, ..THIN });
    let arrived = (0..10_000).filter_map(|n| arrival(&mut fabric, n * 30_000, 0, 2)).count();
    assert!((7950..8250).contains(&arrived), "{arrived}");
}

#[test]
fn a_long_packet_is_dropped() {
    let mut fabric = fabric(THIN);
    assert_ne!(fabric.send(0, 0, 2, 1400), Hop::Dropped);
    assert_eq!(fabric.send(0, 0, 2, 1401), Hop::Dropped);
}

#[test]
fn outages_hold_until_all_end_and_spare_the_site_itself() {
    let mut fabric = fabric(THIN);
    fabric.cut(0);
    fabric.cut(0);
    fabric.restore(0);
    assert_eq!((arrival(&mut fabric, 0, 0, 2), arrival(&mut fabric, 0, 2, 0)), (None, None));
    assert!(fabric.reaches(0, 1) && fabric.reaches(2, 4) && !fabric.reaches(2, 0));
    fabric.restore(0);
    assert!(arrival(&mut fabric, 0, 0, 2).is_some());
}

#[test]
fn a_partition_can_split_a_site_and_work_one_way() {
    let mut fabric = fabric(THIN);
    let alone = fabric.partition(&[0], None, false);
    let newcomer = fabric.add_peer(0);
    assert!(!fabric.reaches(0, 1) && !fabric.reaches(2, 0) && !fabric.reaches(newcomer, 0) && fabric.reaches(1, 2));
    assert_eq!(arrival(&mut fabric, 0, 0, 1), None);
    fabric.heal(alone);
    fabric.partition(&[0], Some(&[2]), true);
    assert!(!fabric.reaches(0, 2) && fabric.reaches(2, 0) && fabric.reaches(0, 3));
}

#[test]
fn a_link_can_change_its_rate_its_delay_its_queue_and_its_mtu() {
    let mut fabric = fabric(THIN);
    fabric.set_link(0, LinkSpec { up_kbit: 88, rtt: Duration::from_millis(100), ..THIN });
    fabric.queues(0)[0].set_limit(Duration::from_secs(30));
    assert_eq!(arrival(&mut fabric, 0, 0, 2), Some(100_000 + 50_000 + 25_000 + 350_000));
    assert_eq!((1..400).filter(|_| fabric.send(0, 0, 2, LEN) != Hop::Dropped).count(), 299);
    fabric.set_mtu(1, LEN + 39);
    assert_eq!((arrival(&mut fabric, 0, 2, 4), arrival(&mut fabric, 0, 4, 2)), (None, None));
    assert!(arrival(&mut fabric, 0, 2, 3).is_some());
}

#[test]
fn a_tcp_transfer_fills_a_link_and_its_queue() {
    let mut fabric = fabric(THIN);
    let [up, _] = fabric.queues(0);
    up.start_tcp(0, THIN.rtt);
    let now = 100_000_000;
    assert!((330..=352).contains(&(up.tcp_bytes(now) / 125 / 100)));
    assert!(up.push(now, 100).is_none_or(|left_at| left_at - now > 1_000_000));
}
