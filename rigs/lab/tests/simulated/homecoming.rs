//! Text that a write-off has taken comes back with the peer that still had it.

use crate::lost_cut::{lose_the_cut, readings, write_offs};
use crate::rules::the_story_needs;
use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::fuzz::deletions;
use driftline_lab::host::Order;
use driftline_protocol::store::{Harm, Kind, Region};
use driftline_rules::Rule;
use std::time::Duration;

pub fn force_a_write_off(fleet: &mut Fleet, operator: usize) {
    for _ in 0..2 {
        if write_offs(fleet, operator) == Some(0) {
            fleet.agree(operator, Order::RestoreCouncil);
            fleet.settle();
        }
    }
    assert_eq!(write_offs(fleet, operator), Some(1));
}

#[test]
fn a_replacement_and_a_whole_document_come_back() {
    let (mut fleet, peers @ [base, hut, ship, camp]) = Fleet::with_text([0, 1, 2, 3], "Set 40 psi. Log:");
    fleet.seat(base, &[base, hut]);
    fleet.stop(camp);
    fleet.append(ship, &readings());
    fleet.splice(ship, 4..6, "55");
    fleet.create(base, "ice");
    let ice = fleet.read(base, "ice").unwrap();
    fleet.append_to(base, &ice, &readings());
    fleet.settle();
    lose_the_cut(&mut fleet, peers);
    force_a_write_off(&mut fleet, camp);
    fleet.append(camp, " Later.");
    assert_eq!(fleet.text(camp), "Set 40 psi. Log: Later.");

    fleet.start(ship);
    fleet.settle();
    assert_eq!(fleet.text(camp).replace(&readings(), "…"), "Set 55 psi. Log:… Later.");
    assert!(fleet.read(camp, "ice").is_some_and(|it| it.text == readings()));
    fleet.assert_promises_kept();
}

#[test]
fn text_goes_back_once_though_its_winner_is_cut_off_as_it_types() {
    the_story_needs(Rule::PutBackOnce, || {
        let (mut fleet, [base, hut, ship, camp, mate]) = Fleet::with_text([0, 1, 2, 3, 4], "Log:");
        fleet.seat(base, &[base, hut]);
        fleet.stop(camp);
        fleet.append(ship, &format!("{} Open the bypass.", readings()));
        fleet.settle();
        fleet.isolate(&[mate]);
        fleet.delete(mate, " Open the bypass.");
        fleet.stop(mate);
        lose_the_cut(&mut fleet, [base, hut, ship, camp]);
        force_a_write_off(&mut fleet, camp);
        fleet.start(ship);
        fleet.run_to_the_moment(|fleet| fleet.counts().contains_key("text put back"));
        fleet.isolate(&[ship]);
        fleet.start(mate);
        fleet.run_for(Duration::from_secs(3600));
        fleet.heal();
        fleet.run_for(Duration::from_secs(3600));
        assert_eq!(fleet.text(camp).replace(&readings(), "…"), "Log:…");
        fleet.assert_promises_kept();
    });
}

/// The mate has the text as it first read. The ship has corrected it, in the lost cut or after it.
#[test]
fn one_holders_corrections_stand_whichever_puts_the_text_back() {
    let [ship, mate] = [2, 4];
    let orders = [[ship, mate], [mate, ship]].into_iter().flat_map(|order| [0, 3600].map(|seconds| (order, seconds)));
    for ((order, seconds), is_cut) in orders.flat_map(|it| [(it, false), (it, true)]) {
        let (mut fleet, [base, hut, _, camp, _]) = Fleet::with_text([0, 1, 2, 3, 4], "Set 40 psi. Log:");
        fleet.seat(base, &[base, hut]);
        fleet.stop(camp);
        fleet.append(ship, &format!("{} One. Open the bypass. Three.", readings()));
        fleet.splice(ship, 4..6, "55");
        fleet.settle();
        fleet.stop(mate);
        if !is_cut {
            fleet.isolate(&[ship]);
        }
        fleet.splice(ship, 4..6, "60");
        fleet.delete(ship, " Open the bypass.");
        fleet.insert_after(ship, " One", " slowly");
        fleet.append(ship, " Four.");
        fleet.settle();
        lose_the_cut(&mut fleet, [base, hut, ship, camp]);
        force_a_write_off(&mut fleet, camp);
        for peer in order {
            fleet.start(peer);
            fleet.run_for(Duration::from_secs(seconds));
        }
        fleet.run_for(Duration::from_secs(300));
        let text = fleet.text(camp).replace(&readings(), "…");
        assert_eq!(text, "Set 60 psi. Log:… One slowly. Three. Four.", "{order:?}, {seconds} s apart, cut: {is_cut}");
        fleet.assert_promises_kept();
    }
}

#[test]
fn what_a_revoked_author_wrote_in_good_standing_comes_back_once() {
    for is_revoked_first in [true, false] {
        let (mut fleet, [base, hut, ship, camp, mate, tom]) = Fleet::with_text([0, 1, 2, 3, 4, 5], "Log:");
        fleet.seat(base, &[base, hut]);
        fleet.stop(camp);
        fleet.append(ship, &format!("{} Do open.", readings()));
        fleet.settle();
        fleet.insert_after(tom, " Do", " not");
        fleet.settle();
        [tom, mate].into_iter().for_each(|peer| fleet.stop(peer));
        lose_the_cut(&mut fleet, [base, hut, ship, camp]);
        force_a_write_off(&mut fleet, camp);
        for holder in [ship, mate] {
            if is_revoked_first == (holder == ship) {
                fleet.agree(camp, Order::Revoke(vec![tom]));
            }
            fleet.start(holder);
            fleet.run_for(Duration::from_secs(3600));
        }
        assert_eq!(fleet.text(camp).replace(&readings(), "…"), "Log:… Do not open.");
    }
}

#[test]
fn a_second_holder_that_writes_on_through_its_return_keeps_its_entries_in_order() {
    let (mut fleet, [base, hut, ship, camp, mate]) = Fleet::with_text([0, 1, 2, 3, 4], "Log:");
    fleet.seat(base, &[base, hut]);
    fleet.stop(camp);
    fleet.append(ship, &readings());
    fleet.settle();
    fleet.stop(mate);
    lose_the_cut(&mut fleet, [base, hut, ship, camp]);
    force_a_write_off(&mut fleet, camp);
    fleet.start(mate);
    fleet.settle();
    fleet.start(ship);
    let entries = Vec::from_iter((0..400).map(|number| format!(" e{number}")));
    for entry in &entries {
        fleet.append(ship, entry);
        fleet.run_for(Duration::from_millis(50));
    }
    fleet.run_for(Duration::from_secs(3600));
    assert_eq!(fleet.text(camp).replace(&readings(), "…"), format!("Log:…{}", entries.concat()));
}

/// The base is lost while two ships are shut, and a camp that lacks their document writes it off.
fn with_a_manual_at_sea(before: impl Fn(&mut Fleet)) -> (Fleet, [usize; 3]) {
    let (mut fleet, [base, camp, ship, tender, new]) =
        (Fleet::new(Plan { founders: 4, ..Plan::new(&[0, 1, 2, 3, 4], "Set 45 psi. Open it. End.") }), [0, 1, 2, 3, 4]);
    fleet.seat(base, &[base]);
    fleet.choose_folders(camp, Some(&["ice"]));
    before(&mut fleet);
    fleet.run_for(Duration::from_secs(3600));
    [base, ship, tender].into_iter().for_each(|peer| fleet.stop(peer));
    (0..2).for_each(|_| crate::dropping::restore(&mut fleet));
    fleet.join(new, camp);
    fleet.settle();
    (fleet, [ship, tender, new])
}

#[test]
fn a_removed_holder_that_cannot_vouch_for_the_text_makes_its_edits_in_anothers() {
    for is_first in [false, true] {
        let (mut fleet, [ship, tender, new]) = with_a_manual_at_sea(|_| {});
        fleet.agree(1, Order::Remove(vec![ship, tender]));
        fleet.isolate(&[tender]);
        fleet.start(tender);
        fleet.splice(tender, 4..6, "60");
        fleet.delete(tender, " Open it.");
        fleet.stop(tender);
        fleet.heal();
        fleet.agree(1, Order::Retire(vec![0]));
        for peer in if is_first { [tender, ship] } else { [ship, tender] } {
            fleet.start(peer);
            fleet.run_for(Duration::from_secs(3600));
            fleet.append(new, "!");
            fleet.delete(new, "!");
            fleet.run_for(Duration::from_secs(3 * 3600));
        }
        assert_eq!(fleet.text(new), "Set 60 psi. End.", "first: {is_first}");
    }
}

#[test]
fn a_garbled_number_that_is_put_back_keeps_its_conflict() {
    let (mut fleet, [ship, _, new]) = with_a_manual_at_sea(|fleet| {
        fleet.isolate(&[2]);
        fleet.settle();
        fleet.splice(2, 4..6, "55");
        fleet.splice(3, 4..6, "60");
        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.conflicts(2).unwrap().len(), 1);
    });
    fleet.start(ship);
    fleet.run_for(Duration::from_secs(3600));
    assert!(["55", "60"].iter().all(|it| fleet.text(new).contains(it)));
    let conflicts = fleet.conflicts(new).unwrap();
    assert!(
        conflicts.len() == 1 && ["55", "60"].iter().all(|it| conflicts[0].sides.iter().any(|side| side.text == *it)),
        "{conflicts:?}"
    );
}

/// Only the last peer, a reader, has the readings.
fn with_text_on_a_reader_alone() -> (Fleet, [usize; 2]) {
    let mut fleet = Fleet::new(Plan { founders: 3, ..Plan::new(&[0, 1, 2, 3], "Log:") });
    let [base, hut, camp, reader] = [0, 1, 2, 3];
    fleet.seat(base, &[base, hut]);
    fleet.join_as_reader(reader, base);
    fleet.settle();
    fleet.stop(camp);
    fleet.append(base, &readings());
    fleet.settle();
    lose_the_cut(&mut fleet, [base, hut, reader, camp]);
    force_a_write_off(&mut fleet, camp);
    fleet.start(reader);
    (fleet, [camp, reader])
}

#[test]
fn text_that_only_a_reader_has_comes_back() {
    let (mut fleet, [camp, reader]) = with_text_on_a_reader_alone();
    fleet.settle();
    assert!([camp, reader].iter().all(|&peer| fleet.text(peer) == format!("Log:{}", readings())));
    fleet.assert_promises_kept();
}

#[test]
fn a_readers_text_comes_back_once_though_all_stop_as_it_is_handed_over() {
    for millis in [0, 500, 2000, 10_000] {
        let (mut fleet, [camp, _]) = with_text_on_a_reader_alone();
        fleet.run_to_the_moment(|fleet| fleet.counts().contains_key("lost text handed over"));
        fleet.run_for(Duration::from_millis(millis));
        (0..4).for_each(|peer| fleet.stop(peer));
        (0..4).for_each(|peer| fleet.start(peer));
        fleet.run_for(Duration::from_secs(3600));
        assert_eq!(fleet.text(camp).replace(&readings(), "…"), "Log:…", "after {millis} ms");
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_readers_text_comes_back_through_another_reader() {
    let mut fleet = Fleet::new(Plan { founders: 3, ..Plan::new(&[0, 1, 2, 3, 3], "Set 40 psi.") });
    let [base, hut, camp, gateway, reader] = [0, 1, 2, 3, 4];
    fleet.seat(base, &[base, hut]);
    [gateway, reader].into_iter().for_each(|peer| fleet.join_as_reader(peer, base));
    fleet.settle();
    [camp, gateway].into_iter().for_each(|peer| fleet.stop(peer));
    fleet.append(base, &readings());
    fleet.splice(base, 4..6, "55");
    fleet.settle();
    lose_the_cut(&mut fleet, [base, hut, reader, camp]);
    force_a_write_off(&mut fleet, camp);
    for ashore in [base, hut, camp] {
        fleet.cut(ashore, reader);
        fleet.cut(reader, ashore);
    }
    for peer in [gateway, reader] {
        fleet.start(peer);
        fleet.run_for(Duration::from_secs(1800));
    }
    assert_eq!(fleet.text(camp).replace(&readings(), "…"), "Set 55 psi.…");
}

/// The write-off's ids cover all that the camp lacks, though the base has kept the log, and has deleted that line.
#[test]
fn a_damaged_voters_text_comes_back_and_what_it_had_deleted_does_not() {
    the_story_needs(Rule::PutBackOnProof, || {
        let (mut fleet, [base, ship, tender, camp]) = Fleet::with_text([0, 1, 2, 3], "Log.");
        fleet.seat(base, &[base]);
        fleet.create(base, "ice");
        fleet.settle();
        fleet.stop(camp);
        fleet.agree(base, Order::Remove(vec![camp]));
        fleet.append(tender, " Route is safe.");
        fleet.settle();
        fleet.stop(tender);
        fleet.agree(base, Order::Remove(vec![tender]));
        fleet.delete(base, " Route is safe.");
        for _ in 0..40 {
            let ice = fleet.read(base, "ice").unwrap();
            fleet.append_to(base, &ice, &readings());
        }
        fleet.run_for(Duration::from_secs(3 * 3600));
        [base, ship].into_iter().for_each(|peer| fleet.stop(peer));
        let slot = Kind::Base.slot(fleet.number_on_disk(base, "ice"));
        assert!(fleet.damage(base, Harm::FlipBit, &[Region::Slot(slot)]));
        [base, camp].into_iter().for_each(|peer| fleet.start(peer));
        fleet.read(base, "ice");
        fleet.settle();
        force_a_write_off(&mut fleet, base);
        assert_eq!(fleet.read(base, "ice").unwrap().text.len(), 0);

        for peer in [ship, tender] {
            fleet.start(peer);
            fleet.run_for(Duration::from_secs(3600));
        }
        assert!(fleet.read(camp, "ice").unwrap().text == readings().repeat(40));
        assert_eq!(fleet.text(base), "Log.");
    });
}

#[test]
fn random_write_offs_leave_each_word_that_a_disk_had_just_once() {
    (0..40).chain([861000317]).for_each(|seed| deletions::write_offs(seed, false));
}

#[test]
fn text_that_was_brought_home_stands_once_when_a_member_carries_it_in_too() {
    let (mut fleet, [base, ship, tender, _hut]) = Fleet::with_text([0, 1, 1, 2], "Wind 40.");
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship, tender]);
    fleet.splice(ship, 5..7, "55");
    fleet.settle();
    fleet.agree(base, Order::Retire(vec![ship]));
    fleet.settle();
    fleet.bring_home(ship, base);
    assert_eq!(fleet.text(base), "Wind 55.");
    fleet.append(tender, " Ice.");
    fleet.heal();
    fleet.run_for(Duration::from_secs(3600));
    assert_eq!([base, tender].map(|peer| fleet.text(peer)), ["Wind 55. Ice."; 2]);
}
