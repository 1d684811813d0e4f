//! A broken laptop is retired, and a stolen one is revoked. Neither returns, and only the thief's edits are dropped.

use crate::reports::{fleet_with_a_vessel, outcomes};
use driftline_lab::fleet::{Crash, Crowding, Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::Inspector;
use driftline_protocol::api::{Outcome, Reach, State};
use driftline_protocol::change::Index;
use driftline_protocol::config::Thresholds;
use driftline_protocol::ledger::Standing;
use driftline_protocol::store::{Harm, Kind, Region};
use driftline_rules::Rule;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::time::Duration;

#[test]
fn a_retired_laptops_log_is_carried_home() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, " Soundings.");
    fleet.settle();
    fleet.crash(ship, Crash::PowerLoss);
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.agree(base, Order::Retire(vec![ship]));
    fleet.delete(base, " Fog.");
    fleet.settle();
    assert_eq!(fleet.markers(base), 0);

    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Day 1. Soundings.");
    fleet.assert_promises_kept();
}

#[test]
fn a_laptop_that_is_shut_out_gets_its_edits_back_while_a_member_is_silent() {
    for (order, state) in [(Order::Retire as fn(_) -> _, State::Retired), (Order::Revoke, State::Revoked)] {
        let (mut fleet, [base, ship, _, camp]) = fleet_with_a_vessel("Day 1.");
        fleet.keep_away(Some(camp));
        fleet.isolate(&[ship]);
        fleet.append(ship, " Day 2.");
        fleet.agree(base, Order::Remove(vec![ship]));
        fleet.agree(base, order(vec![ship]));
        fleet.settle();
        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.state(ship), Some(state));
        assert_eq!(outcomes(&mut fleet, ship), [(" Day 2.".into(), Outcome::Refused)]);
        assert_eq!(fleet.text(ship), "Day 1. Day 2.");
        fleet.assert_promises_kept();
    }
}

fn a_thief_writes_through_a_ship_that_has_not_heard() {
    let (mut fleet, [base, ship, stolen, camp]) = fleet_with_a_vessel("Day 1.");
    fleet.keep_away(Some(camp));
    fleet.isolate(&[ship, stolen]);
    fleet.agree(base, Order::Revoke(vec![stolen]));
    fleet.splice(stolen, 0..6, "thief");
    fleet.create(stolen, "ransom");
    fleet.settle();
    fleet.insert_after(ship, "thief", " At sea.");
    assert!(fleet.read(ship, "ransom").is_some());
    fleet.isolate(&[stolen]);
    fleet.connect(&[0, 1, 2, ship]);
    fleet.settle();

    assert_eq!([fleet.text(base), fleet.text(ship)], [" At sea.Day 1."; 2]);
    assert_eq!(outcomes(&mut fleet, ship), [("thief".into(), Outcome::Refused), (" At sea.".into(), Outcome::Moved)]);
    assert!(fleet.read(ship, "ransom").is_none());
    fleet.crash(ship, Crash::PowerLoss);
    fleet.start(ship);
    fleet.assert_promises_kept();
}

#[test]
fn a_thiefs_text_is_dropped_and_kept_as_a_report_and_what_was_built_on_it_survives() {
    a_thief_writes_through_a_ship_that_has_not_heard();
    let sabotaged = || std::panic::catch_unwind(a_thief_writes_through_a_ship_that_has_not_heard);
    assert!(Rule::RevokedEditsDie.dropped(sabotaged).is_err());
}

#[test]
fn a_lost_carriers_claim_holds_up_nobody_while_a_member_is_silent() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, " From the ship.");
    fleet.splice(mate, 0..0, "From the mate. ");
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.append(base, " Signed.");
    fleet.settle();
    fleet.keep_away(Some(camp));

    fleet.isolate(&[mate]);
    fleet.connect(&[0, 1, 2, ship]);
    let has_claim = |fleet: &mut Fleet| fleet.inspect(base, |it| it.ledger().unwrap().newest_claim()) > Some(Index(0));
    fleet.run_to_the_moment(has_claim);
    fleet.crash(ship, Crash::PowerLoss);
    fleet.agree(base, Order::Revoke(vec![ship]));
    fleet.heal();
    // Less than a claim would shut out its rivals for.
    fleet.run_for(Duration::from_secs(30));
    assert_eq!(fleet.text(base), "From the mate. Day 1. Signed.");
    fleet.start(ship);
    fleet.settle();
    fleet.assert_promises_kept();
}

#[test]
fn the_only_voter_needs_no_neighbour_to_issue_again_what_it_built_on_a_thiefs_text() {
    let (mut fleet, [base, stolen, camp]) = Fleet::with_text([0, 1, 2], "Day 1.");
    fleet.seat(base, &[base]);
    fleet.keep_away(Some(camp));
    fleet.settle();
    fleet.append(stolen, " thief");
    fleet.run_to_the_moment(|fleet| fleet.text(base).ends_with("thief"));
    fleet.append(base, " Day 2.");
    fleet.agree(base, Order::Revoke(vec![stolen]));
    fleet.settle();
    assert_eq!((fleet.state(base), fleet.text(base)), (Some(State::Member), "Day 1. Day 2.".into()));
    fleet.assert_promises_kept();
}

#[test]
fn a_retired_laptop_takes_back_a_refusal_when_its_shipmate_delivers_the_edit() {
    for is_damaged in [false, true] {
        let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1.");
        fleet.isolate(&[ship, mate]);
        fleet.append(ship, " Day 2.");
        fleet.agree(base, Order::Remove(vec![ship, mate]));
        fleet.agree(base, Order::Retire(vec![ship]));
        fleet.settle();
        fleet.isolate(&[mate]);
        fleet.connect(&[0, 1, 2, ship]);
        fleet.settle();
        assert_eq!(outcomes(&mut fleet, ship), [(" Day 2.".into(), Outcome::Refused)]);
        if is_damaged {
            fleet.stop(ship);
            assert!(fleet.damage(ship, Harm::FlipBit, &[Region::Slot(Kind::Stranded.slot(0))]));
            fleet.start(ship);
        }
        fleet.heal();
        fleet.settle();
        assert_eq!(outcomes(&mut fleet, ship), [(" Day 2.".into(), Outcome::Unchecked)]);
        fleet.assert_promises_kept();
    }
}

/// The base that mends it is empty, and nothing tells that from the base of a document that the fleet has.
#[test]
fn a_thiefs_document_that_was_mended_on_a_ship_is_not_left_on_that_ship_alone() {
    let (mut fleet, [base, ship, stolen, _]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[ship, stolen]);
    fleet.agree(base, Order::Revoke(vec![stolen]));
    fleet.create(stolen, "ransom");
    let empty = fleet.read(stolen, "ransom").unwrap();
    fleet.append_to(stolen, &empty, "Pay up.");
    fleet.settle();
    fleet.flip_a_bit(ship, "Pay up.");
    fleet.start(ship);
    fleet.settle();
    assert_eq!(fleet.read(ship, "ransom").unwrap().text, "Pay up.");

    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.read(ship, "ransom").is_some(), fleet.read(base, "ransom").is_some());
    fleet.assert_promises_kept();
}

/// The ship has its report, and then damage takes the edit. Only its revoked shipmate still has that.
fn fleet_whose_reported_edit_is_spoilt() -> (Fleet, usize) {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, " Soundings taken.");
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.agree(base, Order::Revoke(vec![mate]));
    fleet.append(base, " Fog.");
    fleet.settle();
    fleet.isolate(&[mate]);
    fleet.connect(&[0, 1, 2, ship]);
    fleet.run_to_the_moment(|fleet| {
        fleet.inspect(base, |it| it.ledger().unwrap().claims_after(Index(0)).count()) > Some(1)
    });
    (0..3).for_each(|voter| fleet.cut(ship, voter));
    fleet.run_to_the_moment(|fleet| !fleet.reports(ship).is_empty());
    // Each flush settles an eighth of the slots into blobs of their own.
    for _ in 0..8 {
        fleet.create(ship, &format!("notes {}", fleet.elapsed().as_millis()));
        fleet.stop(ship);
        fleet.start(ship);
        fleet.run_for(Duration::from_secs(1));
    }
    fleet.stop(ship);
    assert!(fleet.damage(ship, Harm::Unreadable, &[Region::Slot(Kind::Journal.slot(0))]));
    fleet.start(ship);
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Day 1. Fog.");
    (fleet, ship)
}

#[test]
fn a_report_stands_though_damage_takes_the_edit_and_only_a_revoked_shipmate_has_it() {
    fleet_whose_reported_edit_is_spoilt().0.assert_promises_kept();
}

#[test]
fn an_edit_that_only_a_revoked_shipmate_has_must_be_reported_as_lost() {
    let (fleet, ship) = fleet_whose_reported_edit_is_spoilt();
    let report = fleet.judge_after(|_, _, looks| looks[ship].as_mut().unwrap().losses.clear());
    assert!(report.failures.iter().any(|failure| failure.contains("and reports no loss")), "{report}");
}

/// It is paused while the base is on its way, and so takes that and the news in one turn.
#[test]
fn a_laptop_that_is_revoked_as_it_is_mended_shows_the_mended_document() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1.");
    fleet.stop(ship);
    assert!(fleet.damage(ship, Harm::FlipBit, &[Region::BothCopies(Kind::Progress.slot(0))]));
    fleet.append(base, " Day 2.");
    fleet.settle();
    fleet.order(base, Order::Revoke(vec![ship]));
    fleet.run_to_the_moment(|fleet| fleet.standing(base, ship) == Some(Standing::Revoked));
    fleet.start(ship);
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |it| it.network().parent()).flatten().is_some());
    fleet.pause(ship);
    fleet.run_to_the_moment(|fleet| fleet.standing(mate, ship) == Some(Standing::Revoked));
    fleet.run_for(Duration::from_secs(1));
    fleet.start(ship);
    fleet.settle();
    assert_eq!(fleet.text(ship), "Day 1. Day 2.");
    fleet.assert_promises_kept();
}

#[test]
fn a_peer_that_is_retired_with_only_a_preview_blames_nobody_for_the_markers_that_it_lacks() {
    let [base, camp, mate, ship] = [0, 1, 2, 3];
    let mut fleet = Fleet::new(Plan { thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2, 3], "Day 1. Fog.") });
    fleet.seat(base, &[base]);
    fleet.isolate(&[mate, ship]);
    fleet.delete(ship, " Fog.");
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.connect(&[base, camp, mate]);
    fleet.settle();
    assert_eq!((fleet.text(base), fleet.markers(base)), ("Day 1.".into(), 0));
    fleet.isolate(&[camp]);
    fleet.append(base, &" Snow.".repeat(10));
    fleet.delete(base, &" Snow.".repeat(9));
    fleet.settle();

    fleet.connect(&[base, mate, ship]);
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |it| it.is_preview(Fleet::LOG)) == Some(true));
    fleet.crash(ship, Crash::Kill);
    fleet.agree(base, Order::Retire(vec![ship]));
    fleet.heal();
    fleet.start(ship);
    fleet.settle();
    assert_eq!(Vec::from_iter(fleet.reports(ship).iter().map(|report| report.outcome)), [Outcome::Unchecked]);
    fleet.assert_promises_kept();
}

#[test]
fn a_ship_hears_of_an_expulsion_from_the_fleet_and_not_from_the_laptop_which_hears_of_nobody_else() {
    for order in [Order::Retire, Order::Revoke] {
        let (mut fleet, [base, ship, laptop, camp]) = fleet_with_a_vessel("Day 1.");
        fleet.isolate(&[ship]);
        fleet.agree(base, order(vec![laptop]));
        fleet.settle();
        assert!(fleet.standing(laptop, laptop).is_some_and(Standing::is_final));
        fleet.isolate(&[ship, laptop]);
        fleet.connect(&[ship, laptop]);
        fleet.run_for(Duration::from_secs(300));
        assert_eq!(fleet.standing(ship, laptop), Some(Standing::Member));
        assert_eq!(fleet.inspect(ship, |it| it.network().contact().len()), Some(1));

        fleet.heal();
        fleet.agree(base, Order::Remove(vec![camp]));
        fleet.settle();
        assert_eq!(fleet.standing(ship, laptop), fleet.standing(base, laptop));
        let knows_why =
            |it: &mut Inspector| it.ledger().unwrap().history().iter().skip(2).any(|it| !it.reason.is_empty());
        assert_eq!([base, laptop].map(|peer| fleet.inspect(peer, knows_why)), [Some(true), Some(false)]);
        fleet.assert_promises_kept();
    }
}

/// The whole fleet is at one site. A member whose profile is withheld must not pass for one at another.
#[test]
fn a_retired_laptop_does_not_take_a_newcomer_for_another_site() {
    let mut fleet = Fleet::new(Plan { founders: 3, ..Plan::new(&[0, 0, 0, 0], "Day 1.") });
    let [base, laptop, mate, newcomer] = [0, 1, 2, 3];
    fleet.seat(base, &[base]);
    fleet.keep_away(Some(mate));
    fleet.append(laptop, " Day 2.");
    fleet.settle();
    fleet.agree(base, Order::Retire(vec![laptop]));
    fleet.join(newcomer, base);
    fleet.settle();
    fleet.seat(base, &[newcomer]);
    let ids = fleet.inspect(laptop, |it| it.have().spans().last()).flatten().unwrap();
    assert_eq!(fleet.inspect(laptop, |it| it.reach(ids)), Some(Reach::ThisPeer));
}

#[test]
fn a_laptop_that_is_retired_in_mid_return_does_not_keep_its_shipmate_out() {
    let (mut fleet, [base, first, mate]) = Fleet::with_text([0, 1, 1], "Day 1.");
    fleet.seat(base, &[base]);
    [first, mate].into_iter().for_each(|peer| fleet.stop(peer));
    fleet.agree(base, Order::Remove(vec![first, mate]));
    let mut rng = SmallRng::seed_from_u64(1);
    fleet.append(base, &String::from_iter((0..500_000).map(|_| rng.random_range('!'..='~'))));
    fleet.settle();
    fleet.crowd(1, Crowding { kbit: 88, queue: Duration::from_secs(2), transfers: [false; 2] });
    fleet.start(first);
    fleet.run_to_the_moment(|fleet| fleet.state(first) == Some(State::Rejoining));
    fleet.run_for(Duration::from_secs(10));
    fleet.agree(base, Order::Retire(vec![first]));
    fleet.run_to_the_moment(|fleet| fleet.state(first) == Some(State::Retired));
    fleet.start(mate);
    assert!(fleet.run_until(|fleet| fleet.state(mate) == Some(State::Member)));
    fleet.assert_promises_kept();
}

#[test]
fn an_empty_edit_that_a_shipmate_delivers_is_already_gone_though_damage_has_taken_it_from_its_author() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[ship, mate]);
    fleet.splice(ship, 0..0, "");
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.agree(base, Order::Retire(vec![ship]));
    fleet.connect(&[0, 1, 2, camp, ship]);
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), [(String::new(), Outcome::Refused)]);

    fleet.stop(ship);
    assert!(fleet.damage(ship, Harm::Unreadable, &[Region::Slot(Kind::Stranded.slot(0))]));
    fleet.start(ship);
    fleet.heal();
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), [(String::new(), Outcome::AlreadyGone)]);
    fleet.assert_promises_kept();
}
