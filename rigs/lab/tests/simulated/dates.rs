//! When a document was edited, and whether a peer's copy is up to date.

use driftline_lab::fleet::{Crash, Fleet};
use driftline_protocol::wait::{Cause, Work};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::time::Duration;

const HOUR: Duration = Duration::from_secs(3600);

fn changed(fleet: &mut Fleet, peer: usize) -> u64 {
    fleet.inspect(peer, |inspector| inspector.listing(Fleet::LOG).unwrap().changed.unix_seconds).unwrap()
}

/// No link between two of these peers is more than three from any other.
#[track_caller]
fn assert_all_date_it_as(fleet: &mut Fleet, author: usize) {
    let edited = changed(fleet, author);
    for peer in fleet.peers() {
        let late = changed(fleet, peer).abs_diff(edited);
        assert!(late <= 3 * 60, "peer {peer} is off by {late} s");
    }
}

#[test]
fn an_edit_keeps_its_date_however_late_it_arrives() {
    let (mut fleet, [base, _, _, captain, mate]) = Fleet::with_text([0, 1, 2, 3, 3], "ice");
    for (author, has_noticed_the_outage) in [(mate, true), (base, true), (mate, false), (base, false)] {
        fleet.run_for(HOUR);
        fleet.isolate(&[captain, mate]);
        if has_noticed_the_outage {
            fleet.run_for(HOUR);
        }
        fleet.append(author, " floe");
        fleet.run_for(3 * HOUR);
        fleet.heal();
        fleet.settle();
        assert_all_date_it_as(&mut fleet, author);
    }
}

#[test]
fn a_date_outlives_a_crash_and_comes_back_to_an_empty_disk() {
    let (mut fleet, [base, _, _, ship]) = Fleet::with_text([0, 1, 2, 3], "ice");
    fleet.run_for(HOUR);
    fleet.append(base, " floe");
    fleet.run_for(Duration::from_secs(5));
    fleet.crash(ship, Crash::PowerLoss);
    fleet.start(ship);
    assert_all_date_it_as(&mut fleet, base);

    fleet.run_for(HOUR);
    fleet.restore(ship, &Default::default());
    fleet.start(ship);
    fleet.settle();
    assert_all_date_it_as(&mut fleet, base);
}

#[test]
fn every_peer_knows_that_it_is_behind_while_a_long_paste_crosses_a_thin_link() {
    let (mut fleet, [base, camp, _, captain, mate]) = Fleet::with_text([0, 1, 2, 3, 3], "ice");
    let mut rng = SmallRng::seed_from_u64(1);
    for (author, readers) in [(base, [captain, mate]), (mate, [base, camp])] {
        fleet.settle();
        let paste: String = (0..600_000).map(|_| rng.random_range('!'..='~')).collect();
        fleet.append(author, &paste);
        fleet.run_for(Duration::from_secs(5));
        for reader in readers {
            assert!(!fleet.text(reader).ends_with(&paste));
            let is_backlog = |(cause, _): &(_, _)| matches!(cause, Cause::CatchingUp { .. } | Cause::BacklogElsewhere);
            assert!(fleet.waits(reader, Work::Delivery).iter().any(is_backlog), "peer {reader} does not know");
        }
    }
    fleet.settle();
    assert!(fleet.peers().all(|peer| fleet.waits(peer, Work::Delivery).is_empty()));
}

#[test]
fn a_laptop_that_wakes_calls_nothing_fresh_until_it_has_asked() {
    let (mut fleet, [_, _, _, laptop]) = Fleet::with_text([0, 1, 2, 3], "ice");
    let is_fresh = |fleet: &mut Fleet| fleet.inspect(laptop, |inspector| inspector.is_fresh(Fleet::LOG)).unwrap();
    assert!(fleet.run_until(is_fresh));
    // To the laptop, a week in its bag is a jump of its wall clock and of nothing else.
    fleet.isolate(&[laptop]);
    fleet.pause(laptop);
    fleet.set_clock(laptop, 7 * 86_400);
    fleet.start(laptop);
    assert!(!is_fresh(&mut fleet));
    fleet.heal();
    assert!(fleet.run_until(is_fresh));
}

#[test]
fn a_ship_knows_that_it_is_behind_at_every_moment_of_an_import() {
    let (mut fleet, [base, _, _, ship]) = Fleet::with_text([0, 1, 2, 3], "ice");
    let mut rng = SmallRng::seed_from_u64(1);
    fleet.settle();
    for number in 0..300 {
        let (doc, text) = (number.to_string(), (0..4000).map(|_| rng.random_range('!'..='~')).collect::<String>());
        fleet.create(base, &doc);
        let empty = fleet.read(base, &doc).unwrap();
        fleet.append_to(base, &empty, &text);
        fleet.run_for(Duration::from_millis(2));
    }
    fleet.run_for(Duration::from_secs(2));
    let health = |fleet: &mut Fleet| fleet.inspect(ship, |inspector| inspector.health()).unwrap();
    while health(&mut fleet).documents < 300 {
        let health = health(&mut fleet);
        assert!(health.behind > 0, "it seems up to date with {} documents", health.documents);
        fleet.run_for(Duration::from_millis(20));
    }
}
