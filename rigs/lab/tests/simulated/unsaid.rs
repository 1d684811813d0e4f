//! What a peer can no longer know for sure, it says: no loss goes unsaid, and no edit is `exact` by default.

use crate::damage::{MATE, MOMENT, SHIP, SHORE, at_sea, come_home, restart};
use crate::reports::{call_ashore, fleet_with_a_vessel, outcomes, remove_and_outrun, run_until_claimed};
use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::api::{Lost, Outcome};
use driftline_protocol::config::Thresholds;
use driftline_protocol::store::{Harm, Kind, Region};
use std::time::Duration;

#[test]
fn a_hole_in_a_journal_is_a_loss_though_the_preview_beneath_it_is_damaged_too() {
    let (base, ship) = (0, 3);
    let mut fleet = Fleet::new(Plan { thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2, 3], "Day 1.") });
    fleet.settle();
    fleet.stop(ship);
    fleet.append(base, " Floe and berg.");
    fleet.delete(base, " Floe and berg.");
    fleet.append(base, " Ice.");
    fleet.settle();
    fleet.start(ship);
    fleet.toggle_watch(ship, Fleet::LOG, true);
    fleet.run_to_the_moment(|fleet| fleet.text(ship).contains("Ice."));
    fleet.isolate(&[ship]);
    assert_eq!(fleet.inspect(ship, |it| it.is_preview(Fleet::LOG)), Some(true));

    fleet.append(ship, " Man overboard.");
    fleet.stop(ship);
    for place in [Region::Text(b"Man overboard"), Region::Text(b"edit-1"), Region::Slot(Kind::Preview.slot(0))] {
        assert!(fleet.damage(ship, Harm::FlipBit, &[place]), "{place:?}");
    }
    fleet.start(ship);
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Day 1. Ice.");
    assert!(fleet.losses(ship).iter().any(|loss| loss.what == Lost::Unknown), "no loss owns up to it");
    fleet.assert_promises_kept();
}

/// The ship types on its old copy, which needs no claim, so the ledger does not say that the edit moved. Only its mate
/// has the new version when both are removed again, and the ship's disk is put back from a backup.
#[test]
fn an_old_disk_does_not_call_exact_what_a_later_one_issued_again() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1. Fog.");
    let backup = fleet.backup(ship);
    fleet.isolate(&[ship, mate]);
    fleet.splice(ship, 0..0, "Petrel. ");
    remove_and_outrun(&mut fleet, &[ship, mate]);
    fleet.delete(base, " Fog.");
    fleet.settle();
    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |it| it.health().stranded) > Some(0));
    fleet.append(ship, " Ice.");
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |it| it.health().stranded) == Some(0));
    fleet.isolate(&[ship, mate]);
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.run_for(Duration::from_secs(5));
    assert!(fleet.text(mate).ends_with("Day 1. Ice."));
    assert_eq!(outcomes(&mut fleet, ship)[1], (" Ice.".into(), Outcome::Moved));

    fleet.restore(ship, &backup);
    fleet.start(ship);
    fleet.run_for(Duration::from_secs(30));
    fleet.heal();
    fleet.settle();
    let told = outcomes(&mut fleet, ship);
    assert!(!told.contains(&(" Ice.".into(), Outcome::Exact)), "{told:?}");
    fleet.assert_promises_kept();
}

/// The same, but the backup is from when the edit was stranded. So the old disk knows it, but not that it was issued.
#[test]
fn an_old_disk_finds_that_an_edit_which_needed_no_claim_went_along_with_its_anchor() {
    let (mut fleet, [base, ship, ..]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.delete(base, " Fog.");
    fleet.settle();
    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |it| it.health().stranded) > Some(0));
    fleet.append(ship, " ahead.");
    let backup = fleet.backup(ship);
    fleet.settle();
    let due = [(" Ice".into(), Outcome::Moved), (" ahead.".into(), Outcome::Moved)];
    assert_eq!(outcomes(&mut fleet, ship), due);

    fleet.restore(ship, &backup);
    fleet.start(ship);
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), due);
    fleet.assert_promises_kept();
}

/// The ship loses the middle one of three edits, so its claim renumbers the last. The mate then withdraws all three, the
/// first because it stands just before the last. The checker once took that for text that had left the mate's screen.
#[test]
fn no_text_leaves_a_peer_that_withdraws_a_run_of_edits_of_which_some_are_renumbered() {
    let mut fleet = at_sea("Day 1.");
    for words in [" Ice.", " Man overboard.", " Fog."] {
        fleet.append(SHIP, words);
    }
    fleet.run_for(MOMENT);
    fleet.isolate(&[MATE]);
    fleet.lose_a_commit(SHIP, "Man overboard");
    fleet.start(SHIP);
    fleet.connect(&[SHORE[0], SHORE[1], SHORE[2], SHIP]);
    fleet.run_to_the_moment(|fleet| fleet.text(SHORE[0]).contains("Fog"));
    fleet.heal();
    fleet.run_to_the_moment(|fleet| {
        assert!(fleet.text(MATE).contains("Ice"));
        fleet.text(SHORE[0]).contains("Man overboard")
    });
    come_home(&mut fleet, MATE);
    fleet.assert_promises_kept();
}

/// Only its report said that the edit had moved. Damage takes that, and strands the new version, which has a sound anchor.
#[test]
fn a_report_that_is_damaged_is_made_anew_from_its_receipt() {
    let (mut fleet, [base, ship, ..]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship]);
    fleet.splice(ship, 0..0, "Petrel. ");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.delete(base, " Fog.");
    fleet.settle();
    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |it| it.health().stranded) > Some(0));
    fleet.append(ship, " Ice.");
    fleet.run_to_the_moment(|fleet| !fleet.reports(ship).is_empty());
    assert_eq!(outcomes(&mut fleet, ship)[1], (" Ice.".into(), Outcome::Moved));
    fleet.run_for(MOMENT);

    fleet.flip_a_bit(ship, "Petrel");
    // The document, the outcome and the text, as only a report has them.
    fleet.flip_a_bit(ship, "log\x01\x05 Ice.");
    come_home(&mut fleet, ship);
    assert_eq!(outcomes(&mut fleet, ship), [(" Ice.".into(), Outcome::Moved)]);
    fleet.assert_promises_kept();
}

#[test]
fn a_provisional_exact_does_not_become_final_when_damage_takes_its_correction() {
    let (mut fleet, [base, ship, ..]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| !fleet.reports(ship).is_empty());
    assert_eq!(outcomes(&mut fleet, ship), [(" Ice.".into(), Outcome::Exact)]);
    fleet.delete(base, " Fog.");
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), [(" Ice.".into(), Outcome::Moved)]);

    fleet.flip_a_bit(ship, "log\x01\x05 Ice.");
    come_home(&mut fleet, ship);
    assert_eq!(outcomes(&mut fleet, ship), [(" Ice.".into(), Outcome::Unchecked)]);
    fleet.assert_promises_kept();
}

#[test]
fn an_edit_that_damage_took_and_a_shipmate_brought_back_is_judged_again() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, " Ice.");
    fleet.settle();
    fleet.isolate(&[mate]);
    remove_and_outrun(&mut fleet, &[ship, mate]);
    call_ashore(&mut fleet, ship);
    run_until_claimed(&mut fleet);
    // The ship hears that it may issue its edit again, and cannot send it.
    (0..3).for_each(|voter| fleet.cut(ship, voter));
    fleet.run_to_the_moment(|fleet| !fleet.reports(ship).is_empty());
    fleet.isolate(&[ship]);
    for number in 0..8 {
        // By the end its journal has left the layers.
        fleet.create(ship, &format!("notes {number}"));
        restart(&mut fleet, ship);
    }
    fleet.stop(ship);
    assert!(fleet.damage(ship, Harm::Unreadable, &[Region::Slot(Kind::Journal.slot(0))]));
    fleet.start(ship);
    call_ashore(&mut fleet, ship);
    fleet.settle();
    assert_eq!(fleet.text(base), "Log. Day 1.", "only the mate has it");
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Log. Day 1. Ice.");
    assert!(fleet.counts()["case kept for a lost edit"] > 0);
    assert_eq!(outcomes(&mut fleet, ship)[0], (" Ice.".into(), Outcome::Exact));
    fleet.assert_promises_kept();
}

#[test]
fn a_provisional_exact_is_taken_back_as_soon_as_damage_takes_its_case() {
    let (mut fleet, [_, ship, ..]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| !fleet.reports(ship).is_empty());
    fleet.isolate(&[ship]);
    assert_eq!(outcomes(&mut fleet, ship), [(" Ice.".into(), Outcome::Exact)]);
    fleet.stop(ship);
    assert!(fleet.damage(ship, Harm::Unreadable, &[Region::Slot(Kind::Unreported.slot(0))]));
    fleet.start(ship);
    assert_eq!(outcomes(&mut fleet, ship), [(" Ice.".into(), Outcome::Unchecked)]);
    come_home(&mut fleet, ship);
    fleet.assert_promises_kept();
}

#[test]
fn a_loss_is_told_if_damage_takes_a_stranded_edit_and_its_receipt() {
    let tally = driftline_lab::fuzz::run_bad_disks::<false>(9_170_203, false);
    assert!(tally.failures.is_empty(), "{tally}");
}
