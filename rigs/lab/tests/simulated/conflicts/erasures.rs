//! An erasure takes deleted text out of the seals that were written before it, and out of no others.

use super::{HOUR, MATE, READER, SHIP, SHORE, fleet, meet, shown};
use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::config::{Limits, Thresholds};

const MANUAL: &str = "Start.\nOpen the bypass valve now, and close it before the pump has run dry.\nEnd.\n";

/// The ship corrects a line that the shore deletes.
fn cross(fleet: &mut Fleet) {
    fleet.isolate(&[SHIP, MATE]);
    fleet.splice(SHIP, 16..22, "drain");
    fleet.delete(SHORE, "Open the bypass valve now, and close it before the pump has run dry.\n");
}

#[track_caller]
fn assert_is_unquoted(mut fleet: Fleet) {
    meet(&mut fleet);
    fleet.run_for(HOUR);
    for peer in fleet.peers() {
        let conflicts = shown(&mut fleet, peer);
        assert!(conflicts.len() == 1 && !conflicts[0].concat().contains("valve"), "{conflicts:?}");
    }
    fleet.assert_promises_kept();
}

#[test]
fn a_disk_that_has_forgotten_an_erasure_spares_later_conflicts() {
    for (is_empty, is_stable) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fleet = fleet(MANUAL);
        let backup = if is_empty { Backup::default() } else { fleet.backup(SHIP) };
        if !is_stable {
            fleet.stop(MATE);
        }
        assert!(fleet.erase_history(SHORE, Fleet::LOG));
        fleet.run_for(HOUR);
        cross(&mut fleet);
        fleet.run_for(HOUR);
        fleet.heal();
        fleet.run_for(HOUR);
        let before = shown(&mut fleet, READER);
        assert!(
            before[0].concat().contains("Open the drain valve now, and close it before the pump has run dry."),
            "{before:?}"
        );
        fleet.restore_copy(SHIP, &backup);
        fleet.start(SHIP);
        fleet.run_for(HOUR);
        assert_eq!(shown(&mut fleet, READER), before);
    }
}

#[test]
fn so_does_the_disk_of_a_peer_that_has_since_been_readmitted() {
    for is_empty in [false, true] {
        let mut fleet = fleet(MANUAL);
        let backup = if is_empty { Backup::default() } else { fleet.backup(SHIP) };
        assert!(fleet.erase_history(SHORE, Fleet::LOG));
        fleet.run_for(HOUR);
        cross(&mut fleet);
        fleet.run_for(HOUR);
        meet(&mut fleet);
        let before = shown(&mut fleet, READER);
        assert!(before[0].concat().contains("valve"), "{before:?}");
        fleet.isolate(&[SHIP, MATE]);
        fleet.agree(SHORE, Order::Remove(vec![SHIP, MATE]));
        meet(&mut fleet);
        fleet.run_for(HOUR);
        fleet.restore_copy(SHIP, &backup);
        fleet.start(SHIP);
        fleet.run_for(HOUR);
        assert_eq!(shown(&mut fleet, READER), before);
    }
}

#[test]
fn a_ship_that_hears_late_of_an_erasure_takes_the_text_out_of_its_seals() {
    for is_removed in [false, true] {
        let mut fleet = fleet(MANUAL);
        cross(&mut fleet);
        if is_removed {
            fleet.agree(SHORE, Order::Remove(vec![SHIP, MATE]));
        }
        assert!(fleet.erase_history(SHORE, Fleet::LOG));
        fleet.run_for(HOUR);
        assert_is_unquoted(fleet);
    }
}

#[test]
fn an_erasure_replaces_a_seal_that_is_too_long_for_one_change_to_delete() {
    let thresholds = Thresholds { limits: Limits::TINY, ..Thresholds::USUAL };
    let mut fleet = Fleet::new(Plan { thresholds, ..Plan::new(&[0, 1, 2, 3, 3], MANUAL) });
    fleet.seat(SHORE, &[0, 1, 2]);
    cross(&mut fleet);
    fleet.run_for(HOUR);
    meet(&mut fleet);
    assert!(shown(&mut fleet, READER)[0].concat().contains("valve"));
    assert!(fleet.erase_history(SHORE, Fleet::LOG));
    fleet.settle();
    assert!(fleet.counts().contains_key("edit too large"));
    assert_is_unquoted(fleet);
}

#[test]
fn a_start_mends_a_damaged_note_of_finished_erasures() {
    use driftline_protocol::store::{Harm, Kind, Region};
    let mut fleet = fleet(MANUAL);
    assert!(fleet.erase_history(SHORE, Fleet::LOG));
    fleet.run_for(HOUR);
    fleet.stop(SHIP);
    assert!(fleet.damage(SHIP, Harm::FlipBit, &[Region::Slot(Kind::Erased.slot(0))]));
    fleet.start(SHIP);
    assert!(!fleet.has_failed(), "the simulator finds the damage still there");
}
