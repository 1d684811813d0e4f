//! Five shipmates edit each other's text while their vessel is removed. They come back in any order, crashing midway,
//! and one of them never does. Nothing that any of the others held is lost or doubled, and it reads as it did on board.

use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::api::{Outcome, State};
use driftline_protocol::ledger::Standing;
use rayon::prelude::*;
use std::time::Duration;

const SHORE: [usize; 3] = [0, 1, 2];
const CREW: [usize; 5] = [3, 4, 5, 6, 7];
const ON_BOARD: &str = "Day 3: heavy pack ice to the north-east, turning back at dawn. All well.";

/// A fleet whose vessel has written its passage, anchored on words that the shore has since cleaned away.
fn after_the_voyage(seed: u64) -> Fleet {
    let mut fleet =
        Fleet::new(Plan { seed, audit_chance: 0.2, ..Plan::new(&[0, 1, 2, 3, 3, 3, 3, 3], "Log. Day 2: fog. End.") });
    fleet.seat(SHORE[0], &SHORE);
    fleet.isolate(&CREW);
    fleet.order(SHORE[0], Order::Remove(CREW.to_vec()));
    fleet.delete(SHORE[1], "Day 2: fog. ");
    fleet.append(SHORE[2], " Signed.");
    fleet.settle();
    assert_eq!(fleet.markers(SHORE[0]), 0);

    let mut write = |mate: usize, after: &str, deleted: &str, inserted: &str| {
        if !deleted.is_empty() {
            fleet.delete(CREW[mate], deleted);
        }
        fleet.insert_after(CREW[mate], after, inserted);
        fleet.run_for(Duration::from_secs(5));
    };
    write(0, "fog. ", "", "Day 3: light ice to the north, pressing on.");
    write(1, "Day 3: ", "light", "heavy");
    write(2, "heavy ", "", "pack ");
    write(3, "north, ", "pressing on", "turning back at noon");
    write(4, "north", "", "-east");
    write(0, "back at ", "noon", "dawn");
    write(2, "dawn.", "", " All well.");
    assert!(CREW.iter().all(|&mate| fleet.text(mate) == format!("Log. Day 2: fog. {ON_BOARD}End.")));
    fleet
}

/// The `number`th of the 120 orders of the crew. The last of them never returns.
fn order(mut number: usize) -> Vec<usize> {
    let mut left = CREW.to_vec();
    let pick = |count| {
        let mate = left.remove(number % count);
        number /= count;
        mate
    };
    (1..=CREW.len()).rev().map(pick).collect()
}

fn come_back(number: usize) {
    let (mut fleet, order) = (after_the_voyage(number as u64), order(number));
    order.iter().for_each(|&mate| fleet.isolate(&[mate]));
    fleet.crash(order[4], Crash::PowerLoss);

    let mut ashore = SHORE.to_vec();
    for (place, &mate) in order[..4].iter().enumerate() {
        ashore.push(mate);
        fleet.connect(&ashore);
        // Over the 120 orders, the first one back crashes at each of its first 60 writes.
        fleet.crash_after(mate, ((number * [1, 7, 11, 13][place]) % 60) as u64);
        fleet.run_for(Duration::from_secs([0, 3, 20, 90][(number / 3 + place) % 4]));
    }
    fleet.settle();
    for &mate in &order[..4] {
        fleet.crash(mate, Crash::ALL[number % 3]);
        fleet.start(mate);
    }
    assert!(fleet.run_until(Fleet::is_at_rest), "order {number}");

    for &peer in &ashore {
        assert_eq!(fleet.text(peer), format!("Log. {ON_BOARD}End. Signed."), "order {number}, peer {peer}");
        assert_eq!(fleet.state(peer), Some(State::Member));
    }
    for &mate in &order[..4] {
        assert_eq!(fleet.reports(mate).len(), [3, 2, 2, 2, 1][mate - CREW[0]], "order {number}, peer {mate}");
    }
    let report = fleet.judge();
    assert!(report.passed && report.figures.reanchored == 10, "order {number}: {report}");
}

#[test]
fn shipmates_come_back_in_every_order() {
    (0..120).into_par_iter().for_each(come_back);
}

#[test]
fn one_who_is_back_gets_edits_while_its_claim_waits_for_the_council() {
    let (mut fleet, [voter, shore, mate]) = Fleet::with_text([0, 1, 2], "Log. Day 2: fog. End.");
    fleet.agree(voter, Order::SetVoters(vec![voter]));
    fleet.isolate(&[mate]);
    fleet.agree(voter, Order::Remove(vec![mate]));
    fleet.insert_after(mate, "fog. ", "Day 3: ice. ");
    fleet.delete(shore, "Day 2: fog. ");
    fleet.settle();

    fleet.heal();
    fleet.run_to_the_moment(|fleet| {
        fleet.standing(mate, mate) == Some(Standing::Member) && fleet.inspect(mate, |it| it.health().stranded) > Some(0)
    });
    fleet.run_to_the_moment(|fleet| fleet.standing(shore, mate) == Some(Standing::Member));
    fleet.isolate(&[voter]);
    fleet.append(shore, " Signed.");
    fleet.settle();
    assert_eq!(
        (fleet.text(mate), fleet.text(shore)),
        ("Log. Day 3: ice. End. Signed.".into(), "Log. Day 3: ice. End. Signed.".into())
    );

    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(shore), "Log. Day 3: ice. End. Signed.");
    assert_eq!(Vec::from_iter(fleet.reports(mate).iter().map(|report| report.outcome)), [Outcome::Moved]);
    fleet.assert_promises_kept();
}

/// How long a laptop takes, once it is a member again, to bring home 2,000 spans of edits. Its gateway is peer 1.
fn time_to_come_home(remove: impl FnOnce(&mut Fleet)) -> Duration {
    let mut plan = Plan { audit_chance: 0.01, ..Plan::new(&[0, 1, 1], "Log. Day 2: fog. End.") };
    plan.documents.push(("other".into(), "Stores.".into()));
    let (mut fleet, [shore, laptop]) = (Fleet::new(plan), [0, 2]);
    fleet.seat(shore, &[shore]);
    fleet.isolate(&[laptop]);
    remove(&mut fleet);
    fleet.delete(shore, "Day 2: fog. ");
    fleet.settle();
    for _ in 0..2_000 {
        // Only the first of each pair is dead.
        fleet.insert_after(laptop, "fog. ", "x");
        let other = fleet.read(laptop, "other").unwrap();
        fleet.append_to(laptop, &other, "y");
    }
    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.inspect(laptop, |it| it.health().stranded) > Some(0));
    let admitted = fleet.elapsed();
    fleet.run_to_the_moment(|fleet| fleet.inspect(laptop, |it| it.health().stranded) == Some(0));
    let taken = fleet.elapsed() - admitted;
    fleet.assert_promises_kept();
    taken
}

#[test]
fn a_laptop_leaves_the_first_claim_only_to_a_gateway_that_was_away_too() {
    let alone = time_to_come_home(|fleet| fleet.agree(0, Order::Remove(vec![2])));
    assert!(alone < Duration::from_secs(10), "{alone:?}");
    // This gateway is removed later, and is back sooner. The laptop cannot know that it holds nothing.
    let in_company = time_to_come_home(|fleet| {
        fleet.agree(0, Order::Remove(vec![2]));
        fleet.agree(0, Order::Remove(vec![1]));
    });
    assert!(in_company > Duration::from_secs(20), "{in_company:?}");
}
