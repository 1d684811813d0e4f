//! A peer that is overloaded costs time, and does not make more work for itself or for others.

use crate::figures::PEAK;
use crate::fleet::{BASE, Fleet, STATION, Site, ms, secs};
use crate::node::Load;
use crate::tree::{children_of, small};
use std::time::Duration;

fn count(fleet: &Fleet, event: &str) -> u64 {
    let counts = fleet.running().flat_map(|peer| fleet.node(peer).network.counts());
    counts.filter(|&(name, _)| name == event).map(|(_, count)| count).sum()
}

/// Every peer has been stalling for up to ten seconds now and then, for long enough to know it.
fn overloaded() -> Fleet {
    let mut fleet = Fleet::formed(1, &small(), PEAK);
    fleet.set_slow(0..50, 0.01, secs(10));
    fleet.run(secs(600));
    fleet
}

fn time_to_replace_a_hub(mut fleet: Fleet) -> Duration {
    fleet.kill(5..10);
    fleet.run_until(secs(600), Fleet::is_one_tree)
}

#[test]
fn slow_peers_keep_their_parents_and_their_links() {
    let mut fleet = overloaded();
    let churn = |fleet: &Fleet| (fleet.parents_taken(), count(fleet, "link stalled"));
    let before = churn(&fleet);
    fleet.run(secs(1800));
    assert_eq!(churn(&fleet), before);
    assert!(fleet.is_one_tree());
}

#[test]
fn slow_peers_still_replace_a_dead_parent() {
    let time = time_to_replace_a_hub(overloaded());
    assert!(time < secs(240), "{time:?}");
}

#[test]
fn a_dead_parent_is_given_its_lag_and_its_childs_only_once() {
    let mut fleet = Fleet::formed(1, &small(), PEAK);
    fleet.set_slow(0..50, 0.01, secs(3));
    fleet.run(secs(600));
    fleet.set_slow(0..50, 0.0, Duration::ZERO);
    fleet.run(secs(30));
    let (lags, time) = (fleet.node(5).network.lag(), time_to_replace_a_hub(fleet));
    assert!(lags >= secs(7) && time < lags + secs(4), "{time:?} with lags of {lags:?}");
}

#[test]
fn a_hub_that_comes_back_to_a_slow_fleet_gets_its_children_back() {
    let mut fleet = overloaded();
    let children = children_of(&fleet, 1);
    fleet.kill(5..10);
    fleet.run(secs(300));
    (5..10).for_each(|peer| fleet.start(peer));
    fleet.run_until(secs(1800), |fleet| children_of(fleet, 1) == children);
    assert!(children > 0);
}

#[test]
fn failover_is_quick_again_once_the_overload_is_over() {
    let mut fleet = overloaded();
    fleet.set_slow(0..50, 0.0, Duration::ZERO);
    fleet.run(secs(1800));
    let time = time_to_replace_a_hub(fleet);
    assert!(time < ms(3500), "{time:?}");
}

#[test]
fn one_pause_does_not_pass_for_slowness() {
    let mut fleet = Fleet::formed(1, &small(), PEAK);
    fleet.set_paused(5, true);
    fleet.run(secs(300));
    fleet.set_paused(5, false);
    fleet.run(secs(30));
    assert_eq!(count(&fleet, "lag grew"), 0);
}

#[test]
fn naps_do_not_pass_for_slowness() {
    let mut fleet = Fleet::formed(1, &small(), PEAK);
    for _ in 0..9 {
        fleet.set_paused(5, true);
        fleet.run(secs(70));
        fleet.set_paused(5, false);
        fleet.run(secs(20));
    }
    assert_eq!(count(&fleet, "lag grew"), 0);
}

#[test]
fn a_hub_that_is_slow_alone_is_left_until_it_keeps_time_again() {
    let mut fleet = Fleet::formed(1, &small(), PEAK);
    fleet.run(secs(180));
    let children = children_of(&fleet, 1);
    fleet.set_slow(5..10, 1.0, secs(5));
    fleet.run(secs(600));
    let moves = fleet.parents_taken();
    fleet.run(secs(1800));
    assert_eq!((children_of(&fleet, 1), fleet.parents_taken()), (0, moves));
    fleet.set_slow(5..10, 0.0, Duration::ZERO);
    fleet.run_until(secs(1800), |fleet| children_of(fleet, 1) == children);
}

/// Twelve stations, whose only hub has stalled for so long that they have left it.
fn left_their_hub() -> Fleet {
    let mut fleet = Fleet::formed(1, &[vec![BASE.of(1)], vec![STATION.of(1); 12]].concat(), PEAK);
    fleet.run(secs(180));
    fleet.set_slow(0..1, 1.0, secs(30));
    fleet.run_until(secs(1200), |fleet| children_of(fleet, 0) < 6);
    fleet.run(secs(120));
    fleet.set_slow(0..1, 0.0, Duration::ZERO);
    fleet
}

#[test]
fn stations_move_back_to_their_only_hub_soon_after_it_has_recovered() {
    let mut fleet = left_their_hub();
    fleet.run_until(secs(240), |fleet| children_of(fleet, 0) == 12);
    let moves = fleet.parents_taken();
    fleet.run(secs(600));
    assert_eq!(fleet.parents_taken(), moves);
}

#[test]
fn a_hub_with_slow_turns_still_fills_its_links() {
    let mut fleet = Fleet::formed(1, &[vec![BASE.of(1)], vec![STATION.of(1); 24]].concat(), Load::Idle);
    fleet.set_slow(0..1, 1.0, ms(500));
    fleet.set_load(Load::Backlog);
    fleet.run(secs(60));
    let kbit = (1..25).map(|peer| fleet.node(peer).received_bytes).min().unwrap() / 60 / 125;
    assert!(kbit > 250, "{kbit}");
    assert_eq!(fleet.fabric.traffic().overflows, 0);
}

/// Twelve stations have been fed for an hour by a hub whose packets leave up to two seconds after they are stamped.
/// It gives the fewest bytes a second that one then gets of a backlog, and how many packets overflow their links meanwhile.
fn backlog_from_a_starved_hub(station: Site) -> (usize, u64) {
    let mut fleet = Fleet::formed(1, &[vec![BASE.of(1)], vec![station.of(1); 12]].concat(), Load::Stream(100));
    fleet.set_slow(0..13, 0.3, secs(4));
    fleet.delay_sending(0, secs(2));
    fleet.run(secs(3600));
    fleet.set_load(Load::Backlog);
    let received = |fleet: &Fleet| Vec::from_iter((1..13).map(|peer| fleet.node(peer).received_bytes));
    let (before, overflows) = (received(&fleet), fleet.fabric.traffic().overflows);
    fleet.run(secs(600));
    let bytes = std::iter::zip(received(&fleet), before).map(|(after, before)| (after - before) / 600);
    (bytes.min().unwrap(), fleet.fabric.traffic().overflows - overflows)
}

#[test]
fn a_starved_hub_does_not_take_its_own_delays_for_slow_links() {
    let (bytes, overflows) = backlog_from_a_starved_hub(STATION);
    assert!(bytes > 3000 && overflows == 0, "{bytes}, {overflows}");
}

/// Their queues are shorter than its lag, so it goes by losses alone. Each link carries 1,000 packets in that time.
#[test]
fn a_starved_hub_sends_at_most_twice_what_a_truly_slow_link_carries() {
    let (bytes, overflows) = backlog_from_a_starved_hub(Site { configured_kbit: 352, ..Site::new(16, 700, 0.005) });
    assert!(bytes > 1000 && overflows < 12 * 1000, "{bytes}, {overflows}");
}
