//! A laptop that may have the last copy of another's edits keeps them, and says so.

use crate::reports::{fleet_with_a_vessel, outcomes};
use driftline_lab::fleet::{Crash, Fleet};
use driftline_lab::host::Order;
use driftline_protocol::SoleCopy;
use driftline_protocol::api::{Outcome, Reach};
use driftline_protocol::ledger::Standing;
use std::time::Duration;

type Expel = fn(Vec<usize>) -> Order;

pub fn carries_for(fleet: &mut Fleet, peer: usize) -> Vec<usize> {
    fleet.inspect(peer, |it| Vec::from_iter(it.carries_for().iter().map(|author| author.0 as usize))).unwrap()
}

fn hand_over_and_die(fleet: &mut Fleet, author: usize, carrier: usize) {
    fleet.isolate(&[author, carrier]);
    fleet.append(author, " Soundings.");
    fleet.run_to_the_moment(|fleet| fleet.text(carrier).ends_with("Soundings."));
    fleet.settle();
    fleet.crash(author, Crash::PowerLoss);
    fleet.run_for(Duration::from_secs(600));
}

/// The shore gives up a whole ship, of which one laptop turns up after all.
fn turns_up(expel_author: Expel, expel_carrier: Expel) -> (Fleet, [usize; 2]) {
    let (mut fleet, [base, dead, mate, _]) = fleet_with_a_vessel("Day 1.");
    hand_over_and_die(&mut fleet, dead, mate);
    fleet.agree(base, expel_author(vec![dead]));
    fleet.agree(base, expel_carrier(vec![mate]));
    fleet.append(base, " Signed.");
    fleet.settle();
    fleet.heal();
    fleet.settle();
    (fleet, [dead, mate])
}

#[test]
fn a_laptop_that_is_shut_out_goes_on_showing_its_shipmates_log_and_names_it() {
    for expel_author in [Order::Remove, Order::Retire] {
        for expel_carrier in [Order::Retire, Order::Revoke] {
            let (mut fleet, [dead, mate]) = turns_up(expel_author, expel_carrier);
            for _ in 0..2 {
                assert_eq!(fleet.text(mate), "Day 1. Soundings.");
                assert_eq!(carries_for(&mut fleet, mate), [dead]);
                fleet.crash(mate, Crash::PowerLoss);
                fleet.start(mate);
                fleet.settle();
            }
        }
    }
}

#[test]
fn a_laptop_that_is_shut_out_keeps_a_revoked_shipmates_log_as_a_report() {
    for expel_carrier in [Order::Retire, Order::Revoke] {
        let (mut fleet, [_, mate]) = turns_up(Order::Revoke, expel_carrier);
        assert_eq!(fleet.text(mate), "Day 1.");
        assert_eq!(outcomes(&mut fleet, mate), [(" Soundings.".into(), Outcome::Refused)]);
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_laptop_that_is_shut_out_undoes_a_thiefs_edit_to_its_shipmates_log() {
    for (expel_carrier, own) in [Order::Retire, Order::Revoke].into_iter().flat_map(|it| [(it, ""), (it, " Mine.")]) {
        let (mut fleet, [base, dead, mate, thief]) = Fleet::with_text([0, 1, 1, 1], "Day 1.");
        fleet.seat(base, &[base]);
        fleet.isolate(&[dead, mate, thief]);
        fleet.append(dead, " Soundings.");
        fleet.settle();
        fleet.crash(dead, Crash::PowerLoss);
        if !own.is_empty() {
            fleet.append(mate, own);
            fleet.settle();
        }
        let all = 0..fleet.text(thief).len();
        fleet.splice(thief, all, "Forged.");
        assert!(fleet.run_until(|fleet| fleet.text(mate) == "Forged."));
        fleet.stop(thief);
        fleet.agree(base, Order::Revoke(vec![thief]));
        fleet.agree(base, Order::Retire(vec![dead]));
        fleet.agree(base, expel_carrier(vec![mate]));
        fleet.append(base, " Signed.");
        fleet.settle();
        fleet.heal();
        fleet.run_to_the_moment(|fleet| fleet.standing(mate, thief) == Some(Standing::Revoked));
        let reported = Vec::from_iter([own, "Forged."].into_iter().filter(|text| !text.is_empty()));
        for _ in 0..2 {
            fleet.run_for(Duration::from_secs(1));
            assert_eq!(fleet.text(mate), format!("Day 1. Soundings.{own}"));
            assert_eq!(carries_for(&mut fleet, mate), [dead]);
            let reports = outcomes(&mut fleet, mate);
            assert_eq!(reports.len(), reported.len());
            assert!(reported.iter().all(|&text| reports.contains(&(text.into(), Outcome::Refused))), "{reports:?}");
            fleet.crash(mate, Crash::PowerLoss);
            fleet.start(mate);
            fleet.settle();
        }
    }
}

/// The carrier is retired first, and so has made its old copy before it hears of the theft.
#[test]
fn a_retired_laptop_keeps_what_was_typed_in_a_thiefs_text_when_it_hears_of_the_theft_later() {
    let (mut fleet, [base, dead, mate, thief]) = Fleet::with_text([0, 1, 1, 1], "Day 1.");
    fleet.seat(base, &[base]);
    fleet.isolate(&[dead, mate, thief]);
    fleet.append(dead, " Soundings.");
    fleet.settle();
    fleet.delete(thief, " Soundings.");
    fleet.append(thief, " All well.");
    fleet.settle();
    fleet.insert_after(dead, " All", " not");
    fleet.settle();
    [dead, thief].into_iter().for_each(|peer| fleet.stop(peer));
    fleet.agree(base, Order::Remove(vec![dead, thief]));
    fleet.agree(base, Order::Retire(vec![mate]));
    fleet.append(base, " Signed.");
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(mate), "Day 1. All not well.");
    fleet.agree(base, Order::Revoke(vec![thief]));
    assert!(fleet.run_until(|fleet| fleet.standing(mate, thief) == Some(Standing::Revoked)));
    assert_eq!(fleet.text(mate), "Day 1. not Soundings.");
    assert_eq!(outcomes(&mut fleet, mate), [(" All well.".into(), Outcome::Refused)]);
}

#[test]
fn a_carrier_that_has_moved_names_its_author_until_the_edits_have_left() {
    let (mut fleet, [_, dead, mate, _]) = fleet_with_a_vessel("Day 1.");
    hand_over_and_die(&mut fleet, dead, mate);
    fleet.stop(mate);
    fleet.move_to(mate, 4);
    fleet.start(mate);
    fleet.run_for(Duration::from_secs(60));
    assert_eq!(carries_for(&mut fleet, mate), [dead]);
    fleet.heal();
    assert!(fleet.run_until(|fleet| carries_for(fleet, mate).is_empty()));
    assert_eq!(fleet.text(0), "Day 1. Soundings.");
}

#[test]
fn a_carrier_at_another_site_names_its_author_even_if_their_own_council_has_cut_the_edits() {
    for is_the_council in [false, true] {
        let (mut fleet, [base, dead, _, camp]) = fleet_with_a_vessel("Day 1.");
        if is_the_council {
            fleet.seat(base, &[camp]);
        }
        hand_over_and_die(&mut fleet, dead, camp);
        assert_eq!(carries_for(&mut fleet, camp), [dead]);
        fleet.heal();
        assert!(
            fleet.run_until(|fleet| carries_for(fleet, camp).is_empty() && fleet.text(base).ends_with("Soundings."))
        );
    }
}

/// The shore's voter has had the log, or not. The tender may be a voter too.
#[test]
fn a_carrier_names_its_author_if_only_the_authors_ship_is_known_to_have_the_cut() {
    let [base, dead, bridge, tender, hut] = [0, 1, 2, 3, 4];
    for voters in [vec![base, dead, bridge], vec![bridge], vec![base, bridge, tender]] {
        for has_left in [false, true] {
            let (mut fleet, _) = Fleet::with_text([0, 1, 1, 2, 3], "Day 1.");
            fleet.agree(base, Order::SetVoters(voters.clone()));
            fleet.settle();
            fleet.stop(hut);
            if !has_left {
                fleet.isolate(&[base]);
            }
            fleet.append(dead, " Soundings.");
            fleet.settle();
            assert_eq!(fleet.text(tender), "Day 1. Soundings.");
            fleet.isolate(&[tender]);
            fleet.run_for(Duration::from_secs(600));
            let named = if has_left { vec![] } else { vec![dead] };
            assert_eq!(carries_for(&mut fleet, tender), named, "with {voters:?}");
        }
    }
}

#[test]
fn a_carrier_names_its_author_if_their_ship_had_removed_the_shore() {
    for carriers_site in [1, 2] {
        let (mut fleet, [base, dead, bridge, carrier]) = Fleet::with_text([0, 1, 1, carriers_site], "Day 1.");
        fleet.seat(base, &[base, dead, bridge]);
        fleet.stop(base);
        fleet.agree(dead, Order::Remove(vec![base]));
        let ids = fleet.append_as(dead, "soundings", " Soundings.").unwrap();
        let is_stable = |fleet: &mut Fleet| fleet.inspect(carrier, |it| it.ledger().unwrap().stable().cut.covers(ids));
        assert!(fleet.run_until(|fleet| is_stable(fleet) == Some(true)));
        assert!(carries_for(&mut fleet, carrier).is_empty());
        [dead, bridge].into_iter().for_each(|peer| fleet.crash(peer, Crash::PowerLoss));
        fleet.run_for(Duration::from_secs(600));
        assert_eq!(carries_for(&mut fleet, carrier), [dead]);
    }
}

#[test]
fn a_carrier_names_its_author_though_the_shore_and_then_the_author_are_retired() {
    let (mut fleet, [base, dead, tender]) = Fleet::with_text([0, 1, 2], "Day 1.");
    fleet.seat(base, &[tender]);
    fleet.stop(base);
    fleet.agree(tender, Order::Retire(vec![base]));
    fleet.append(dead, " Soundings.");
    fleet.settle();
    fleet.crash(dead, Crash::PowerLoss);
    assert!(fleet.run_until(|fleet| carries_for(fleet, tender).contains(&dead)));
    fleet.agree(tender, Order::Retire(vec![dead]));
    fleet.settle();
    assert!(carries_for(&mut fleet, tender).contains(&dead));
}

#[test]
fn a_site_knows_that_its_edits_have_no_other_copy_while_the_other_site_is_removed() {
    let lacks_keepers =
        |fleet: &mut Fleet, peer| fleet.inspect(peer, |it| SoleCopy::of(it) == Some(SoleCopy::KeepersRemoved)).unwrap();
    let (mut fleet, [base, _mate, ship]) = Fleet::with_text([0, 0, 1], "Day 1.");
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship]);
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.append(base, " Day 2.");
    fleet.settle();
    assert!(lacks_keepers(&mut fleet, base));
    fleet.heal();
    fleet.settle();
    assert!(!lacks_keepers(&mut fleet, base));
}

#[test]
fn a_peer_that_is_filling_an_empty_disk_is_no_copy_of_its_own_edits_or_of_others() {
    let (mut fleet, [base, ship]) = Fleet::with_text([0, 1], "Day 1.");
    fleet.seat(base, &[base]);
    for peer in [base, ship] {
        fleet.append(peer, &crate::lost_cut::readings().repeat(4));
    }
    fleet.settle();
    fleet.restore(ship, &Default::default());
    fleet.start(ship);
    fleet.run_to_the_moment(|fleet| fleet.inspect(base, |it| SoleCopy::of(it)).flatten().is_some());
    assert!(fleet.read(ship, Fleet::LOG).is_none());
    let reach = |fleet: &mut Fleet| fleet.inspect(base, |it| it.health().reach).unwrap();
    assert_eq!((reach(&mut fleet), carries_for(&mut fleet, base)), (Reach::ThisPeer, vec![ship]));
    fleet.isolate(&[ship]);
    fleet.stop(base);
    fleet.start(base);
    assert_eq!((reach(&mut fleet), carries_for(&mut fleet, base)), (Reach::ThisPeer, vec![ship]), "after a restart");
    fleet.heal();
    fleet.settle();
    assert_eq!((reach(&mut fleet), carries_for(&mut fleet, base)), (Reach::Everyone, vec![]));
}
