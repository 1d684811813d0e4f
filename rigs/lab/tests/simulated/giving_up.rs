//! Stories of a document that is given up: nothing of it comes back, and nothing goes without a report.

use crate::damage::{MATE, MOMENT, SHIP, SHORE, at_sea, come_home};
use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::Registry;
use driftline_protocol::api::{Lost, Outcome, Rejection, Reply, Request, State};
use driftline_protocol::store::{Harm, Kind, Region};
use std::time::Duration;

fn jobs(fleet: &mut Fleet) -> u64 {
    fleet.counts().get("delta coded as a job").copied().unwrap_or_default()
}

fn call_only(fleet: &mut Fleet, ship: usize, other: usize) {
    fleet.isolate(&[ship]);
    fleet.connect(&[ship, other]);
    fleet.start(ship);
}

/// If `is_cut_short`, the ship is shut while the base still codes the old log for it.
fn give_up_a_large_log(is_cut_short: bool) {
    let [base, ship, hut] = [0, 1, 2];
    let mut fleet = Fleet::new(Plan { audit_chance: 0.0, ..Plan::new(&[0, 1, 2], "") });
    fleet.seat(base, &[base]);
    fleet.stop(ship);
    fleet.append(base, &format!("The south route is safe.{}", "x".repeat(300_000)));
    fleet.splice(base, 24..300_024, "");
    fleet.settle();
    if is_cut_short {
        let before = jobs(&mut fleet);
        call_only(&mut fleet, ship, base);
        fleet.run_to_the_moment(|fleet| jobs(fleet) > before);
        fleet.crash(ship, Crash::Kill);
        fleet.hint_reset(base, ship);
        fleet.run_for(Duration::from_secs(30));
    }
    fleet.agree(base, Order::GiveUp(Fleet::LOG.into()));
    let reading = |at: u32| format!("{:08x}", (at ^ 1 << 20).wrapping_mul(2_654_435_761).rotate_left(at % 29));
    fleet.append(base, &String::from_iter((0..500_000).map(reading)));
    fleet.settle();

    // The ship reads of that in a moment's contact with the hut, and then has a moment with the base.
    call_only(&mut fleet, ship, hut);
    fleet.run_to_the_moment(|fleet| !fleet.losses(ship).is_empty());
    call_only(&mut fleet, ship, base);
    fleet.run_to_the_moment(|fleet| fleet.read(ship, Fleet::LOG).is_some_and(|it| !it.text.is_empty()));
    fleet.isolate(&[ship]);
    fleet.settle();
    let came_back = fleet.text(ship).contains("south");
    fleet.splice(ship, 19..19, "NOT ");
    fleet.heal();
    assert!(fleet.run_until(Fleet::is_at_rest));

    let is_kept = fleet.text(base).contains("NOT ")
        || format!("{:?}{:?}", fleet.reports(ship), fleet.losses(ship)).contains("NOT ");
    assert!(
        is_kept && !came_back,
        "the old text came back: {came_back}; the saved edit is kept or reported: {is_kept}"
    );
}

#[test]
fn a_delta_that_was_coded_before_a_give_up_does_not_bring_the_old_text_back() {
    give_up_a_large_log(true);
}

#[test]
fn a_ship_that_asked_for_no_delta_before_a_give_up_gets_the_new_text() {
    give_up_a_large_log(false);
}

#[test]
fn edits_that_a_shipmate_only_carries_are_reported_when_their_document_is_given_up() {
    let mut fleet = at_sea("Day 1.");
    fleet.agree(SHORE[0], Order::Retire(vec![SHIP]));
    fleet.agree(SHORE[0], Order::Remove(vec![MATE]));
    fleet.append(SHIP, "Soundings.");
    fleet.run_for(MOMENT);
    fleet.stop(SHIP);
    fleet.append(SHORE[0], "Day 2.");
    fleet.run_for(Duration::from_secs(49 * 3600));
    SHORE.into_iter().for_each(|peer| fleet.flip_a_bit(peer, "Day 2"));
    SHORE.into_iter().for_each(|peer| fleet.start(peer));
    come_home(&mut fleet, MATE);
    assert_eq!(fleet.text(MATE), "Day 1.Soundings.");

    fleet.agree(SHORE[0], Order::GiveUp(Fleet::LOG.into()));
    fleet.settle();
    assert!(format!("{:?}", fleet.losses(MATE)).contains("Soundings."));
}

#[test]
fn a_peer_that_has_lost_its_ledger_does_not_give_a_document_up_a_second_time() {
    let mut fleet = at_sea("Day 1.");
    fleet.heal();
    fleet.agree(SHORE[0], Order::GiveUp(Fleet::LOG.into()));
    fleet.settle();
    fleet.isolate(&[SHIP]);
    fleet.append(SHIP, "Anew.");
    fleet.stop(SHIP);
    assert!(fleet.damage(SHIP, Harm::FlipBit, &[Region::BothCopies(Kind::Ledger.slot(0))]));
    come_home(&mut fleet, SHIP);
    assert_eq!(fleet.text(SHORE[0]), "Anew.");
    fleet.assert_promises_kept();
}

/// The ship has read of the give-up. Damage takes its ledger, and it joins again from its mate, which has not.
fn join_again_from_before_a_give_up(meanwhile: impl FnOnce(&mut Fleet)) -> Fleet {
    let mut fleet = at_sea("Day 1.");
    fleet.heal();
    fleet.append(SHORE[0], " Fog.");
    fleet.settle();
    fleet.stop(MATE);
    fleet.agree(SHORE[0], Order::GiveUp(Fleet::LOG.into()));
    fleet.settle();
    meanwhile(&mut fleet);
    fleet.isolate(&[SHIP, MATE]);
    fleet.stop(SHIP);
    let places = [Kind::Progress, Kind::Ledger].map(|kind| Region::BothCopies(kind.slot(0)));
    assert!(fleet.damage(SHIP, Harm::FlipBit, &places));
    fleet.start(SHIP);
    fleet.start(MATE);
    fleet.settle();
    fleet.heal();
    fleet.settle();
    fleet
}

#[test]
fn old_text_that_a_peer_fetches_after_losing_its_ledger_is_given_up_again() {
    let mut fleet = join_again_from_before_a_give_up(|_| {});
    assert_eq!(fleet.text(SHIP), "");
    fleet.assert_promises_kept();
}

#[test]
fn old_text_that_a_peer_fetches_after_losing_its_ledger_gives_way_to_the_new() {
    let mut fleet = join_again_from_before_a_give_up(|fleet| {
        fleet.append(SHORE[0], "Anew.");
        fleet.settle();
    });
    assert_eq!(fleet.text(SHIP), "Anew.");
    fleet.assert_promises_kept();
}

#[test]
fn an_unsent_edit_to_the_new_text_outlasts_the_old_text_that_was_fetched() {
    let mut fleet = join_again_from_before_a_give_up(|fleet| {
        fleet.isolate(&[SHIP, MATE]);
        fleet.append(SHIP, "Anew.");
    });
    assert_eq!([SHIP, SHORE[0]].map(|peer| fleet.text(peer)), ["Anew."; 2]);
    assert!(fleet.reports(SHIP).iter().all(|report| report.outcome != Outcome::Refused));
    fleet.assert_promises_kept();
}

/// The ship has been removed, and one of its edits is in no cut. Whatever the step of its return at which it reads of the give-up,
/// it gets one report, which is final and true.
#[test]
fn a_removed_peers_edit_is_reported_whenever_its_document_is_given_up() {
    for (is_outrun, step) in [false, true].into_iter().flat_map(|it| (0..4).map(move |step| (it, step))) {
        let mut fleet = at_sea("Day 1.");
        fleet.append(SHIP, " Soundings.");
        fleet.run_for(MOMENT);
        fleet.agree(SHORE[0], Order::Remove(vec![SHIP, MATE]));
        if is_outrun {
            fleet.append(SHORE[0], " Day 2.");
            fleet.settle();
        }
        fleet.isolate(&[SHIP]);
        if step > 0 {
            fleet.connect(&[SHORE[0], SHORE[1], SHORE[2], if step == 3 { MATE } else { SHIP }]);
            fleet.run_to_the_moment(|fleet| match step {
                1 => fleet.state(SHIP) == Some(State::Rejoining),
                2 => !fleet.reports(SHIP).is_empty(),
                _ => fleet.text(SHORE[0]).contains("Soundings"),
            });
            fleet.isolate(&[SHIP]);
            fleet.run_for(Duration::from_secs(if step == 3 { 60 } else { 0 }));
        }
        fleet.agree(SHORE[0], Order::GiveUp(Fleet::LOG.into()));
        fleet.heal();
        fleet.settle();

        let [report] = &fleet.reports(SHIP)[..] else { panic!("not one report at step {step}, outrun: {is_outrun}") };
        let is_cut = fleet.inspect(SHIP, |it| it.ledger().unwrap().newest().cut.covers(report.ids)).unwrap();
        assert!(is_cut || step < 3);
        let due = if is_cut { Outcome::Unchecked } else { Outcome::Refused };
        assert_eq!((&*report.id, &*report.text, report.outcome), ("edit-1", " Soundings.", due));
        assert_eq!(fleet.inspect(SHIP, |it| it.is_provisional(report)), Some(false));
        for peer in [SHIP, MATE] {
            assert!(fleet.losses(peer).iter().all(|loss| matches!(loss.what, Lost::GivenUp(_))));
        }
        fleet.assert_promises_kept();
    }
}

/// The later backup is of a disk that was empty when it read of the give-up. It holds the old text's ids, and never had the text.
#[test]
fn a_backup_from_after_a_give_up_owes_no_report_for_the_disk_that_it_replaces() {
    let mut fleet = at_sea("Day 1.");
    let earlier = fleet.backup(SHIP);
    fleet.agree(SHORE[0], Order::GiveUp(Fleet::LOG.into()));
    fleet.restore(SHIP, &Backup::default());
    come_home(&mut fleet, SHIP);
    let later = fleet.backup(SHIP);
    fleet.isolate(&[SHIP]);
    for backup in [earlier, later] {
        fleet.restore_copy(SHIP, &backup);
        fleet.start(SHIP);
    }
    fleet.assert_promises_kept();
}

#[test]
fn a_give_up_does_not_blame_the_disk_of_a_member_whose_edit_was_in_no_cut() {
    let mut fleet = at_sea("Day 1.");
    fleet.append(SHIP, " Soundings.");
    fleet.agree(SHORE[0], Order::GiveUp(Fleet::LOG.into()));
    fleet.heal();
    fleet.settle();
    let losses = Vec::from_iter(fleet.losses(SHIP).into_iter().map(|loss| loss.what));
    assert_eq!((losses, fleet.reports(SHIP)), (vec![Lost::GivenUp("Day 1. Soundings.".into())], Vec::new()));
    fleet.assert_promises_kept();
}

/// The log's markers wait for company while an edit is uncut. The give-up takes that edit back, and no checkpoint follows.
#[test]
fn markers_go_when_a_give_up_takes_back_the_only_uncut_edit() {
    let (mut fleet, [base, ship]) = Fleet::with_text([0, 1], &format!("wind 40 kn{}", ".".repeat(100)));
    fleet.agree(base, Order::SetVoters(vec![base]));
    fleet.create(ship, "ice");
    fleet.settle();
    let stable = |fleet: &mut Fleet| fleet.inspect(base, |it| it.ledger().unwrap().stable().cut.clone());
    let before = stable(&mut fleet);
    fleet.delete(base, "40");
    fleet.run_to_the_moment(|fleet| stable(fleet) != before);
    let ice = fleet.read(ship, "ice").unwrap();
    fleet.append_to(ship, &ice, "Floes.");
    fleet.run_for(Duration::from_secs(29));
    assert!(fleet.markers(ship) > 0);
    fleet.order(base, Order::GiveUp("ice".into()));
    fleet.run_for(Duration::from_secs(300));
    assert_eq!(fleet.markers(ship), 0);
}

/// The operator's peer is killed before the council has heard, or before it has the answer, or after.
#[test]
fn the_name_never_reads_empty_whenever_a_give_up_is_cut_short() {
    let mut were_agreed = Vec::new();
    for millis in [0, 5, 30, 100, 400, 3000] {
        let mut fleet = at_sea("Day 1.");
        fleet.order(SHORE[1], Order::BeginAnew(Fleet::LOG.into()));
        fleet.run_for(Duration::from_millis(millis));
        fleet.give_up_errands(SHORE[1]);
        fleet.crash(SHORE[1], Crash::Kill);
        for step in 0..400 {
            (step == 200).then(|| fleet.start(SHORE[1]));
            fleet.run_for(Duration::from_millis(25));
            assert!(SHORE.iter().filter_map(|&peer| fleet.read(peer, Fleet::LOG)).all(|it| it.text == "Day 1."));
        }
        fleet.settle();
        were_agreed.push(!fleet.losses(SHORE[0]).is_empty());
        if were_agreed.last() == Some(&false) {
            fleet.agree(SHORE[1], Order::BeginAnew(Fleet::LOG.into()));
            fleet.settle();
        }
        assert_eq!((fleet.text(SHORE[0]), fleet.shelves(SHORE[0]).unwrap().listed.len()), ("Day 1.".into(), 1));
        fleet.assert_promises_kept();
    }
    assert!(were_agreed.contains(&true) && were_agreed.contains(&false));
}

#[test]
fn two_operators_who_give_up_at_once_leave_two_documents_and_no_doubled_text() {
    let mut fleet = at_sea("Day 1.");
    fleet.append(SHIP, " Soundings.");
    fleet.order(SHIP, Order::BeginAnew(Fleet::LOG.into()));
    fleet.run_for(MOMENT);
    fleet.give_up_errands(SHIP);
    fleet.agree(SHORE[0], Order::BeginAnew(Fleet::LOG.into()));
    fleet.heal();
    fleet.settle();
    let shelves = fleet.shelves(SHORE[1]).unwrap();
    let texts = ["log", "log (2)"].map(|name| fleet.read(SHORE[1], &shelves.listed[name]).unwrap().text);
    assert_eq!((texts, shelves.collisions.len()), (["Day 1.", "Day 1. Soundings."].map(String::from), 1));
    fleet.assert_promises_kept();
}

/// The answer never reached the client, and the operator has put the ship's text back meanwhile.
#[test]
fn a_retry_that_crosses_a_give_up_does_not_take_effect_again() {
    for is_cut in [false, true] {
        let mut fleet = at_sea("Day 1.");
        let ids = fleet.append_as(SHIP, "entry", " Soundings.");
        if is_cut {
            fleet.heal();
            fleet.settle();
        }
        fleet.agree(SHORE[0], Order::GiveUp(Fleet::LOG.into()));
        fleet.append(SHORE[0], "Day 1. Soundings.");
        fleet.heal();
        fleet.settle();
        fleet.crash(SHIP, Crash::PowerLoss);
        come_home(&mut fleet, SHIP);
        assert!(ids.is_some());
        assert_eq!(fleet.append_as(SHIP, "entry", " Soundings."), ids);
        assert_eq!(fleet.text(SHIP), "Day 1. Soundings.");
        assert!(fleet.losses(SHIP).iter().all(|loss| matches!(loss.what, Lost::GivenUp(_))));
    }
}

/// Damage has taken its place in the ledger, so it might have been reading of the give-up for the second time.
#[test]
fn a_retry_that_crosses_a_give_up_is_known_to_a_peer_that_has_lost_its_place() {
    let mut fleet = at_sea("Day 1.");
    fleet.stop(MATE);
    let ids = fleet.append_as(SHIP, "entry", " Soundings.");
    fleet.stop(SHIP);
    assert!(fleet.damage(
        SHIP,
        Harm::FlipBit,
        &[Region::BothCopies(Kind::Progress.slot(0)), Region::BothCopies(Kind::Ledger.slot(0))]
    ));
    fleet.agree(SHORE[0], Order::GiveUp(Fleet::LOG.into()));
    fleet.append(SHORE[0], "Day 1. Soundings.");
    come_home(&mut fleet, SHIP);
    assert!(fleet.counts().contains_key("damage: all in doubt") && ids.is_some());
    assert_eq!(fleet.append_as(SHIP, "entry", " Soundings."), ids);
    assert_eq!(fleet.text(SHIP), "Day 1. Soundings.");
}

#[test]
fn a_document_that_was_given_up_needs_no_neighbour_after_damage() {
    let mut fleet = at_sea("Day 1.");
    fleet.heal();
    fleet.agree(SHORE[0], Order::GiveUp(Fleet::LOG.into()));
    fleet.settle();
    fleet.append(SHIP, "Day 2.");
    fleet.delete(SHIP, ".");
    fleet.settle();
    fleet.isolate(&[SHIP]);
    fleet.stop(SHIP);
    let bases = Vec::from_iter(fleet.slots_on_disk(SHIP, &[Kind::Base]).into_iter().map(Region::Slot));
    assert!(fleet.damage(SHIP, Harm::Vanish, &bases));
    fleet.start(SHIP);
    fleet.run_for(MOMENT);
    let damaged = fleet.damaged(SHIP);
    assert!(!damaged.is_empty() && !damaged.contains(&Fleet::LOG.into()), "{damaged:?}");
    come_home(&mut fleet, SHIP);
    fleet.assert_promises_kept();
}

#[test]
fn a_successor_that_is_on_its_way_is_neither_missing_nor_made_empty() {
    let [base, hut, ship] = [0, 1, 2];
    let plan = Plan { site_kbit: vec![10_000, 9_999, 16], audit_chance: 0.0, ..Plan::new(&[0, 1, 2], "") };
    let mut fleet = Fleet::new(plan);
    fleet.seat(base, &[base]);
    let text = crate::returns::noise(1, 200_000);
    fleet.append(base, &text);
    assert!(fleet.run_until(Fleet::is_at_rest));
    fleet.order(ship, Order::BeginAnew(Fleet::LOG.into()));
    fleet.run_to_the_moment(|fleet| [hut, ship].iter().all(|&peer| !fleet.losses(peer).is_empty()));
    let successor = fleet.read(ship, Fleet::LOG).unwrap().doc;
    let is_unsent = |fleet: &mut Fleet| fleet.inspect(ship, |it| Registry::of(it).is_unsent(&successor)).unwrap();
    assert!(is_unsent(&mut fleet));
    assert!(fleet.run_until(|fleet| {
        [base, hut].map(|peer| {
            fleet.ask(peer, &Request::Create { doc: Fleet::LOG.into() });
            match fleet.ask(peer, &Request::Read { doc: Fleet::LOG.into() }).unwrap() {
                Ok(Reply::Text { text: shown, .. }) => {
                    Some(shown == text).filter(|_| !shown.is_empty()).expect("it is empty")
                }
                Err(Rejection::Joining) => false,
                other => panic!("{other:?}"),
            }
        }) == [true; 2]
    }));
    assert!(fleet.run_until(|fleet| !is_unsent(fleet)));
}
