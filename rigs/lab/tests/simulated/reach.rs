//! `reach` says `another-site` once a disk there has the edit, and no sooner.

use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::api::Reach;
use driftline_protocol::ledger::Policy;
use std::time::Duration;

fn reach(fleet: &mut Fleet, peer: usize) -> Reach {
    fleet.inspect(peer, |inspector| inspector.health().reach).unwrap()
}

#[test]
fn an_edit_that_the_neighbour_ignores_has_not_reached_it() {
    // The ship types on while it is removed. The base acknowledges those packets and drops what they hold, and in some
    // of these runs an acknowledgement overtakes the news.
    for seed in 0..20 {
        let (base, ship) = (0, 1);
        let mut fleet = Fleet::new(Plan { seed, ..Plan::new(&[0, 1], "wind") });
        fleet.seat(base, &[base]);
        fleet.weather.jitter = Duration::from_secs(2);
        fleet.order(base, Order::Remove(vec![ship]));
        fleet.append(ship, " 40 kn");
        fleet.settle();
        fleet.assert_promises_kept();
    }
}

#[test]
fn an_edit_is_known_to_be_at_another_site_without_a_council() {
    let (mut fleet, [base, camp, ship]) = Fleet::with_text([0, 1, 2], "wind");
    fleet.seat(base, &[base]);
    fleet.isolate(&[base]);
    fleet.settle();
    for peer in [camp, ship] {
        fleet.append(peer, "!");
        assert_eq!(reach(&mut fleet, peer), Reach::ThisPeer);
        fleet.run_for(Duration::from_secs(5));
        assert_eq!(reach(&mut fleet, peer), Reach::AnotherSite);
    }
    fleet.assert_promises_kept();
}

#[test]
fn an_edit_has_reached_a_neighbour_that_says_so_and_crashes_over_its_next_motion() {
    for writes in 0..10 {
        let (mut fleet, [base, ship]) = Fleet::with_text([0, 1], "wind");
        fleet.seat(base, &[base]);
        fleet.pause(base);
        fleet.append(ship, " 40 kn");
        fleet.run_for(Duration::from_secs(1));
        fleet.order(base, Order::SetPolicy(Policy::default()));
        fleet.crash_after(base, writes);
        fleet.start(base);
        fleet.run_for(Duration::from_secs(5));
        fleet.mend_disk(base);
        fleet.start(base);
        fleet.settle();
        fleet.assert_promises_kept();
    }
}

#[test]
fn an_edit_has_reached_a_neighbour_that_says_so_as_it_stops() {
    // The edit comes while the base's disk is busy, so it waits for the last poll, whose packets may overtake each other.
    for seed in 0..20 {
        let (base, ship) = (0, 1);
        let mut fleet = Fleet::new(Plan { seed, ..Plan::new(&[0, 1], "wind") });
        fleet.settle();
        fleet.append(ship, " 40 kn");
        fleet.run_for(fleet.weather.latency + Duration::from_millis(1));
        fleet.append(base, "!");
        fleet.run_for(Duration::from_micros(1500));
        fleet.weather.jitter = Duration::from_secs(1);
        fleet.stop(base);
        fleet.run_for(Duration::from_secs(5));
        fleet.start(base);
        fleet.settle();
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_base_with_every_voter_knows_that_its_edits_have_left_while_a_ship_is_away() {
    for is_busy in [false, true] {
        let (mut fleet, [ada, bo, cy, ship, away]) = Fleet::with_text([0, 0, 0, 1, 2], "wind");
        let base = [ada, bo, cy];
        fleet.seat(ada, &base);
        fleet.isolate(&[away]);
        for peer in base {
            fleet.append(peer, "!");
        }
        for _ in 0..36 {
            if is_busy {
                fleet.append(ship, ".");
            }
            fleet.run_for(Duration::from_secs(5));
        }
        assert_eq!(base.map(|peer| reach(&mut fleet, peer)), [Reach::AnotherSite; 3]);
        fleet.isolate(&base);
        for peer in base {
            fleet.append(peer, "?");
        }
        fleet.run_for(Duration::from_secs(180));
        assert_eq!(base.map(|peer| reach(&mut fleet, peer)), [Reach::ThisPeer; 3]);
    }
}
