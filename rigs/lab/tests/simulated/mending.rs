//! Damage together with other trouble: more damage, a lost cut, or a peer that can never return.

use crate::damage::{
    MATE, MOMENT, SHIP, SHORE, alone_at_sea, assert_the_reading_takes_a_new_id, at_sea, come_home, lost_edits, restart,
};
use crate::lost_cut::{fleet_whose_cut_is_at_sea, readings};
use crate::reports::remove_and_outrun;
use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::api::{Lost, Outcome, Rejection, Reply, Request, State};
use driftline_protocol::change::Index;
use driftline_protocol::config::Thresholds;
use driftline_protocol::ledger::Standing;
use driftline_protocol::store::{Harm, Kind, Region, Room};
use driftline_protocol::wait::{Cause, Work};
use driftline_text::Splice;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::time::Duration;

fn has_given_up(fleet: &mut Fleet, peer: usize, text: &str) -> bool {
    fleet.losses(peer).iter().any(|loss| matches!(&loss.what, Lost::GivenUp(had) if had.starts_with(text)))
}

#[test]
fn a_damaged_ship_that_can_never_return_gets_its_sound_edits_back() {
    for order in [Order::Retire(vec![SHIP]), Order::Revoke(vec![SHIP])] {
        for (damaged, sound) in [("Day 1", "Day 2.Day 3.Day 4."), ("Day 3", "Day 2.Day 4.")] {
            let mut fleet = alone_at_sea("Day 1.");
            for day in 2..=4 {
                fleet.append(SHIP, &format!("Day {day}."));
                restart(&mut fleet, SHIP);
            }
            fleet.flip_a_bit(SHIP, damaged);
            fleet.agree(SHORE[0], order.clone());
            come_home(&mut fleet, SHIP);
            let refused = fleet.reports(SHIP).into_iter().filter(|report| report.outcome == Outcome::Refused);
            assert_eq!(String::from_iter(refused.map(|report| report.text)), sound);
        }
    }
}

/// The only voter has cut days 3 to 5 alone. The ship, which is off, has written day 2.
fn with_a_cut_on_one_disk(thresholds: Thresholds) -> (Fleet, [usize; 2]) {
    let (mut fleet, [ada, ship]) = (Fleet::new(Plan { thresholds, ..Plan::new(&[0, 1], "Day 1.") }), [0, 1]);
    fleet.seat(ada, &[ada]);
    fleet.append(ship, "Day 2.");
    fleet.run_to_the_moment(|fleet| fleet.text(ada).contains("Day 2"));
    fleet.stop(ship);
    for day in 3..=5 {
        fleet.append(ada, &format!("Day {day}."));
        fleet.settle();
    }
    (fleet, [ada, ship])
}

#[test]
fn a_lone_voter_that_is_damaged_is_mended_from_an_older_copy_and_loses_only_what_no_disk_has() {
    for (damaged, left, lost) in [
        ("Day 1", "Day 1.Day 2.Day 3.Day 4.Day 5.", 0),
        ("Day 2", "Day 1.Day 2.Day 3.Day 4.Day 5.", 0),
        ("Day 4", "Day 1.Day 2.Day 3.Day 5.", 1),
        ("Day 5", "Day 1.Day 2.Day 3.Day 4.", 1),
    ] {
        let (mut fleet, [ada, ship]) = with_a_cut_on_one_disk(Thresholds::USUAL);
        fleet.flip_a_bit(ada, damaged);
        [ada, ship].into_iter().for_each(|peer| come_home(&mut fleet, peer));
        assert_eq!([ada, ship].map(|peer| fleet.text(peer)), [left; 2]);
        assert_eq!((lost_edits(&mut fleet, ada), fleet.losses(ship).len()), (lost, 0));
        assert_eq!(fleet.counts().contains_key("cut written off"), lost > 0);
        let moved = fleet.reports(ada).into_iter().filter(|report| report.outcome == Outcome::Moved);
        assert_eq!(String::from_iter(moved.map(|report| report.text)), if damaged == "Day 4" { "Day 5." } else { "" });
        fleet.assert_promises_kept();
    }
}

/// The two histories differ only in where the lost edit was typed, so no program can get both right.
#[test]
fn a_passage_that_followed_a_lost_edit_is_kept_and_both_the_loss_and_its_move_are_reported() {
    let texts = [0, "Day 1.".len()].map(|at| {
        let (mut fleet, [ada, ship]) = with_a_cut_on_one_disk(Thresholds::USUAL);
        for (at, text) in [(at, "Gale."), (at + "Gale.".len(), "Fog.")] {
            fleet.splice(ada, at..at, text);
            fleet.settle();
        }
        fleet.flip_a_bit(ada, "Gale");
        [ada, ship].into_iter().for_each(|peer| come_home(&mut fleet, peer));
        assert!(!fleet.losses(ada).is_empty());
        assert!(fleet.reports(ada).iter().any(|it| it.outcome == Outcome::Moved), "{:?}", fleet.reports(ada));
        assert!(
            fleet.reorderings(ada).iter().any(|it| it.passages.is_none()),
            "nothing says that the order is a guess"
        );
        fleet.text(ship)
    });
    assert!(texts.iter().all(|text| text.replacen("Fog.", "", 1) == "Day 1.Day 2.Day 3.Day 4.Day 5."), "{texts:?}");
    assert!(texts.iter().all(|text| text.contains("Fog.")), "{texts:?}");
}

#[test]
fn a_lone_voter_whose_base_is_ahead_keeps_that_or_else_the_edits_after_it() {
    for damaged in ["Day 1", "Day 6"] {
        let (mut fleet, [ada, ship]) = with_a_cut_on_one_disk(Thresholds::TINY);
        fleet.append(ada, &"Fog. ".repeat(100));
        fleet.settle();
        fleet.append(ada, "Day 6.");
        fleet.splice(ada, 0..0, "Log: ");
        fleet.settle();
        fleet.flip_a_bit(ada, damaged);
        [ada, ship].into_iter().for_each(|peer| come_home(&mut fleet, peer));
        let text = fleet.text(ship);
        assert!(text.starts_with("Log: Day 1.Day 2."), "{text}");
        assert_eq!([text.contains("Day 5.Fog."), text.contains("Day 6.")], [damaged == "Day 6", damaged == "Day 1"]);
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_lone_voter_is_mended_though_the_others_never_stop_typing() {
    let (mut fleet, [ada, ship]) = with_a_cut_on_one_disk(Thresholds::USUAL);
    fleet.flip_a_bit(ada, "Day 4");
    [ada, ship].into_iter().for_each(|peer| fleet.start(peer));
    for _ in 0..60 {
        fleet.splice(ship, 0..0, "~");
        fleet.run_for(MOMENT);
    }
    assert_eq!(fleet.text(ship), "~".repeat(60) + "Day 1.Day 2.Day 3.Day 5.");
    // Only those of its last half minute die at the write-off.
    assert!(fleet.reports(ship).len() <= 8);
    fleet.assert_promises_kept();
}

#[test]
fn a_retry_of_an_edit_that_only_a_damaged_voter_had_is_refused() {
    let (mut fleet, [ada, ship]) = with_a_cut_on_one_disk(Thresholds::USUAL);
    fleet.append_as(ada, "reading-1", "-41 C");
    fleet.settle();
    fleet.flip_a_bit(ada, "-41 C");
    [ada, ship].into_iter().for_each(|peer| come_home(&mut fleet, peer));
    restart(&mut fleet, ada);
    fleet.settle();
    assert_the_reading_takes_a_new_id(&mut fleet, ada);
    assert_eq!(lost_edits(&mut fleet, ada), 1);
    fleet.settle();
    assert!(fleet.text(ship).ends_with("Day 5.-41 C"));
}

#[test]
fn a_lone_voter_that_loses_an_edit_of_its_cut_gets_the_others_back_when_it_gives_up() {
    let (mut fleet, [ada, ship]) = with_a_cut_on_one_disk(Thresholds::USUAL);
    fleet.flip_a_bit(ada, "Day 4");
    come_home(&mut fleet, ada);
    assert_eq!((fleet.text(ada).as_str(), fleet.damaged(ada).len()), ("Day 1.Day 2.Day 3.Day 5.", 1));
    fleet.start(ship);
    fleet.agree(ada, Order::GiveUp(Fleet::LOG.into()));
    assert!(fleet.run_until(Fleet::is_at_rest) && has_given_up(&mut fleet, ada, "Day 1.Day 2.Day 3.Day 5."));
}

#[test]
fn giving_up_a_document_that_was_damaged_at_a_write_off_frees_the_fleet() {
    let (mut fleet, [base, camp, ship]) = fleet_whose_cut_is_at_sea();
    let ashore = Vec::from_iter(fleet.peers().filter(|&peer| peer != ship));
    ashore.iter().for_each(|&peer| fleet.flip_a_bit(peer, "wind"));
    ashore.iter().for_each(|&peer| fleet.start(peer));
    for _ in 0..2 {
        fleet.agree(camp, Order::RestoreCouncil);
        fleet.settle();
    }
    come_home(&mut fleet, ship);
    fleet.agree(base, Order::GiveUp(Fleet::LOG.into()));
    fleet.settle();
    assert!(fleet.peers().all(|peer| fleet.state(peer) == Some(State::Member)));
    assert!(has_given_up(&mut fleet, ship, "wind 40 kn"));
}

#[test]
fn a_lost_edit_is_named_though_the_peer_restarts_before_it_has_a_ledger_again() {
    let mut fleet = alone_at_sea("Day 1.\n");
    let ids = fleet.append_as(SHIP, "reading-1", "-41 C").unwrap();
    fleet.flip_a_bit(SHIP, "-41 C");
    assert!(fleet.damage(SHIP, Harm::FlipBit, &[Region::BothCopies(Kind::Ledger.slot(0))]));
    fleet.start(SHIP);
    restart(&mut fleet, SHIP);
    come_home(&mut fleet, SHIP);
    assert_eq!(lost_edits(&mut fleet, SHIP), 1);
    assert_ne!(fleet.append_as(SHIP, "reading-1", "-41 C"), Some(ids));
}

/// The ship has deleted its mate's line, lost that line to damage, and come home. Only the mate has it, and is off.
fn with_an_unfinished_delete() -> Fleet {
    let mut fleet = at_sea("Day 1.\n");
    fleet.append(MATE, "Route is safe.\n");
    fleet.run_for(MOMENT);
    fleet.delete(SHIP, "Route is safe.\n");
    fleet.run_for(MOMENT);
    fleet.stop(MATE);
    fleet.lose_a_commit(SHIP, "Route is safe");
    come_home(&mut fleet, SHIP);
    fleet
}

#[test]
fn an_unfinished_delete_outlasts_a_revoked_delete_of_the_same_text() {
    let mut fleet = with_an_unfinished_delete();

    let [base, camp, thief] = SHORE;
    [SHIP, MATE, thief].into_iter().for_each(|peer| fleet.isolate(&[peer]));
    fleet.agree(base, Order::Revoke(vec![thief]));
    fleet.connect(&[MATE, thief]);
    fleet.start(MATE);
    fleet.run_to_the_moment(|fleet| fleet.text(thief).contains("Route"));
    fleet.delete(thief, "Route is safe.\n");
    fleet.run_for(MOMENT);
    // The text comes back to the ship together with the thief's delete.
    fleet.connect(&[SHIP, MATE]);
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(camp), "Day 1.\n");
    fleet.assert_promises_kept();
}

#[test]
fn an_unfinished_delete_outlasts_the_name_of_its_document() {
    let mut fleet = with_an_unfinished_delete();
    fleet.stop(SHIP);
    assert!(fleet.damage(SHIP, Harm::FlipBit, &[Region::BothCopies(Kind::Metadata.slot(0))]));
    come_home(&mut fleet, SHIP);
    come_home(&mut fleet, MATE);
    assert_eq!(fleet.text(SHIP), "Day 1.\n");
    fleet.assert_promises_kept();
}

#[test]
fn a_retry_of_an_edit_that_went_with_a_document_that_was_given_up_is_refused() {
    let (mut fleet, [ada, ship]) = Fleet::with_text([0, 1], "Day 1.");
    fleet.agree(ada, Order::SetVoters(vec![ada]));
    fleet.create(ada, "notes");
    fleet.settle();
    fleet.stop(ship);
    fleet.append_as(ada, "reading-1", "-41 C");
    let notes = fleet.read(ada, "notes").unwrap();
    fleet.append_to(ada, &notes, "Once.");
    fleet.settle();
    fleet.flip_a_bit(ada, "-41 C");
    [ada, ship].into_iter().for_each(|peer| come_home(&mut fleet, peer));
    fleet.agree(ada, Order::GiveUp(Fleet::LOG.into()));
    fleet.settle();
    fleet.crash(ada, Crash::PowerLoss);
    come_home(&mut fleet, ada);
    assert_the_reading_takes_a_new_id(&mut fleet, ada);
    fleet.retry(ada);
    fleet.settle();
    assert_eq!([fleet.text(ship), fleet.read(ship, "notes").unwrap().text], ["-41 C", "Once."]);
}

#[test]
fn an_edit_that_a_cut_covers_is_not_called_lost_by_a_peer_that_has_lost_its_checkpoint() {
    let mut fleet = alone_at_sea("Day 1.\nx");
    [SHIP, MATE].into_iter().for_each(|peer| come_home(&mut fleet, peer));
    let ids = fleet.append_as(SHIP, "reading-1", "-41 C");
    // Purging this compacts the edit into the base.
    fleet.delete(SHORE[0], "x");
    fleet.settle();
    fleet.isolate(&[SHIP]);
    fleet.stop(SHIP);
    assert!(fleet.damage(SHIP, Harm::FlipBit, &[Region::BothCopies(Kind::Progress.slot(0))]));
    fleet.start(SHIP);
    fleet.settle();
    assert_eq!((fleet.append_as(SHIP, "reading-1", "-41 C"), lost_edits(&mut fleet, SHIP)), (ids, 0));
    come_home(&mut fleet, SHIP);
    assert_eq!(fleet.text(SHIP), "Day 1.\n-41 C");
}

#[test]
fn a_peer_that_was_told_to_do_without_a_document_gets_it_once_its_neighbour_is_mended() {
    for (peer, neighbour) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        for text in ["Day 1", "thin"] {
            let documents = vec![(Fleet::LOG.into(), "Day 1.".into()), ("ice".into(), "thin".into())];
            let mut fleet = Fleet::new(Plan { audit_chance: 0.0, documents, ..Plan::new(&[0, 1, 2], "") });
            fleet.run_for(MOMENT);
            fleet.stop(peer);
            assert!(fleet.damage(peer, Harm::FlipBit, &[Region::BothCopies(Kind::Progress.slot(0))]));
            assert!(fleet.damage(neighbour, Harm::FlipBit, &[Region::Text(text.as_bytes())]));
            come_home(&mut fleet, peer);
            assert!(fleet.damaged(peer).is_empty(), "peer {peer} lacks {text:?}, which {neighbour} had lost");
        }
    }
}

#[test]
fn a_document_that_is_repaired_after_the_last_checkpoint_loses_its_markers() {
    let readings = String::from_iter((0..20_000u64).map(|n| format!("{} ", n.pow(3) % 99_991)));
    let plan = Plan { site_kbit: vec![10_000, 16], ..Plan::new(&[0, 1], &format!("wind 40 kn {readings}")) };
    let (mut fleet, ada) = (Fleet::new(plan), 0);
    fleet.seat(ada, &[ada]);
    fleet.delete(ada, "40 kn");
    let newest = |fleet: &mut Fleet| fleet.inspect(ada, |it| it.ledger().unwrap().newest().cut.clone());
    let before = newest(&mut fleet);
    fleet.run_to_the_moment(|fleet| newest(fleet) != before);
    // The delete becomes stable while a base that still has its markers is crossing the thin link.
    let base = Kind::Base.slot(fleet.number_on_disk(ada, Fleet::LOG));
    fleet.stop(ada);
    assert!(fleet.damage(ada, Harm::FlipBit, &[Region::Slot(base)]));
    fleet.start(ada);
    assert!(fleet.read(ada, Fleet::LOG).is_none());
    fleet.run_to_the_moment(|fleet| fleet.counts().contains_key("base by snapshot"));
    assert!(fleet.markers(ada) > 0, "the base came purged");
    assert!(fleet.run_until(|fleet| fleet.markers(ada) == 0));
}

#[test]
fn a_lone_voter_whose_ledger_is_damaged_while_a_ship_is_removed_asks_for_a_restore() {
    let (mut fleet, [ada, bo, camp, ship]) = Fleet::with_text([0, 1, 2, 3], "wind 40 kn");
    fleet.agree(ada, Order::SetVoters(vec![ada, bo, camp]));
    fleet.isolate(&[ship]);
    fleet.agree(ada, Order::Remove(vec![ship]));
    fleet.seat(ada, &[ada]);
    fleet.stop(ada);
    assert!(fleet.damage(ada, Harm::Unreadable, &[Region::BothCopies(Kind::Ledger.slot(0))]));
    fleet.start(ada);
    fleet.heal();
    assert!(fleet.run_until(|fleet| fleet.needs_restoring(ada)));
    fleet.agree(ada, Order::RestoreCouncil);
    assert!(fleet.run_until(Fleet::is_at_rest));
}

#[test]
fn a_lone_voter_whose_documents_are_ahead_of_every_ledger_that_is_left_asks_for_a_restore() {
    let mut fleet = Fleet::new(Plan { thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2], "wind 40 kn") });
    let [ada, bo, camp] = [0, 1, 2];
    fleet.seat(ada, &[ada]);
    fleet.append(bo, ", ice");
    fleet.run_for(MOMENT);
    fleet.isolate(&[ada]);
    fleet.agree(ada, Order::Remove(vec![bo, camp]));
    fleet.settle();
    fleet.stop(ada);
    assert!(fleet.damage(ada, Harm::Unreadable, &[Region::BothCopies(Kind::Ledger.slot(0))]));
    fleet.start(ada);
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.waits(ada, Work::Council), [(Cause::CopiedDisk, vec![])]);
    fleet.agree(ada, Order::RestoreCouncil);
    assert!(fleet.run_until(Fleet::is_at_rest));
    assert_eq!(fleet.text(ada), "wind 40 kn, ice");
}

#[test]
fn unnoticed_damage_to_a_ledger_takes_nothing_that_its_peer_later_decides_alone() {
    let mut fleet = Fleet::new(Plan { thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2], "wind 40 kn") });
    let [ada, bo, camp] = [0, 1, 2];
    fleet.seat(ada, &[ada, bo]);
    // The ledger is written afresh after a start, and the edits push it out of the log.
    restart(&mut fleet, ada);
    fleet.run_for(Duration::from_secs(20));
    (0..20).for_each(|_| fleet.append(ada, ", ice"));
    assert!(fleet.damage(ada, Harm::Unreadable, &[Region::BothCopies(Kind::Ledger.slot(0))]));
    fleet.agree(ada, Order::SetVoters(vec![ada]));
    fleet.run_to_the_moment(|fleet| fleet.voters(ada) == Some(vec![ada]));
    fleet.isolate(&[ada]);
    fleet.agree(ada, Order::Remove(vec![bo, camp]));
    fleet.crash(ada, Crash::Kill);
    fleet.start(ada);
    assert_eq!(fleet.standing(ada, bo), Some(Standing::Removed));
    fleet.assert_promises_kept();
}

#[test]
fn a_damaged_ship_that_can_never_return_reports_the_edits_that_its_mate_brought_home() {
    let mut fleet = at_sea("Day 1.");
    fleet.agree(SHORE[0], Order::Remove(vec![SHIP]));
    for day in 2..=3 {
        fleet.append(SHIP, &format!("Day {day}."));
        fleet.run_for(MOMENT);
        restart(&mut fleet, SHIP);
    }
    fleet.settle();
    fleet.flip_a_bit(SHIP, "Day 3");
    come_home(&mut fleet, MATE);
    fleet.agree(SHORE[0], Order::Revoke(vec![SHIP]));
    come_home(&mut fleet, SHIP);
    assert_eq!(fleet.text(SHORE[0]), "Day 1.Day 2.Day 3.");
    let reports = fleet.reports(SHIP);
    assert!(
        reports.iter().any(|report| report.text == "Day 2." && report.outcome == Outcome::Unchecked),
        "{reports:?}"
    );
}

#[test]
fn a_lone_voter_gets_its_document_from_a_removed_ship_once_the_council_is_restored() {
    let (mut fleet, [ada, bo, ship]) = Fleet::with_text([0, 1, 2], "wind 40 kn");
    fleet.isolate(&[ship]);
    fleet.agree(ada, Order::SetVoters(vec![ada]));
    fleet.agree(ada, Order::Remove(vec![ship]));
    fleet.stop(bo);
    fleet.agree(ada, Order::Retire(vec![bo]));
    fleet.settle();
    fleet.stop(ada);
    let copy = fleet.backup(ada);
    fleet.restore_copy(ada, &copy);
    fleet.damage_base(ada, 0);
    fleet.start(ada);
    fleet.heal();
    fleet.settle();
    assert!(fleet.needs_restoring(ada) && fleet.damaged(ada) == [Fleet::LOG]);

    fleet.agree(ada, Order::RestoreCouncil);
    assert!(fleet.run_until(|fleet| fleet.damaged(ada).is_empty() && fleet.read(ada, Fleet::LOG).is_some()));
    assert_eq!(fleet.text(ada), "wind 40 kn");
}

#[test]
fn a_peer_whose_checkpoint_has_vanished_purges_by_no_older_record() {
    let mut fleet = alone_at_sea("Day 1.");
    for day in 2..10 {
        // By the end its checkpoint has left the layers.
        fleet.create(SHIP, &day.to_string());
        fleet.run_for(MOMENT);
        restart(&mut fleet, SHIP);
    }
    fleet.stop(SHIP);
    assert!(fleet.damage(SHIP, Harm::Vanish, &[Region::BothCopies(Kind::Progress.slot(0))]));
    fleet.start(SHIP);
    fleet.run_for(10 * MOMENT);
    come_home(&mut fleet, SHIP);
    assert_eq!(fleet.text(SHIP), "Day 1.");
}

#[test]
fn a_document_that_vanishes_without_a_trace_is_fetched_again() {
    lose_a_document(&[]);
}

#[test]
fn a_document_that_vanishes_together_with_the_stores_head_is_fetched_again() {
    lose_a_document(&[Region::BothCopies(Kind::Head.slot(0))]);
}

fn lose_a_document(with: &[Region]) {
    let mut fleet = alone_at_sea("Day 1.");
    fleet.create(SHIP, "weather");
    let weather = fleet.read(SHIP, "weather").unwrap();
    fleet.append_to(SHIP, &weather, "-41 C");
    come_home(&mut fleet, SHIP);
    for _ in 0..8 {
        // By the end its journal has left the layers.
        fleet.append(SHIP, ".");
        restart(&mut fleet, SHIP);
    }
    fleet.stop(SHIP);
    let [name, journal] = [Kind::Metadata, Kind::Journal].map(|kind| kind.slot(1));
    assert!(fleet.damage(SHIP, Harm::Vanish, &[&[Region::BothCopies(name), Region::Slot(journal)], with].concat()));
    come_home(&mut fleet, SHIP);
    assert_eq!(fleet.read(SHIP, "weather").map(|it| it.text).as_deref(), Some("-41 C"));
}

#[test]
fn an_edit_in_a_base_is_not_called_lost_by_a_ledger_that_is_older_than_that_base() {
    let mut fleet = alone_at_sea("Day 1.\n");
    fleet.agree(SHORE[0], Order::Remove(vec![MATE]));
    fleet.heal();
    let ids = fleet.append_as(SHIP, "reading-1", "-41 C").unwrap();
    fleet.settle();
    fleet.stop(SHIP);
    assert!(fleet.damage(SHIP, Harm::FlipBit, &[Region::BothCopies(Kind::Ledger.slot(0))]));
    fleet.isolate(&[SHIP, MATE]);
    [SHIP, MATE].into_iter().for_each(|peer| fleet.start(peer));
    fleet.settle();
    assert_eq!((fleet.append_as(SHIP, "reading-1", "-41 C"), lost_edits(&mut fleet, SHIP)), (Some(ids), 0));
}

#[test]
fn a_peer_that_runs_on_without_its_head_loses_nothing_and_hands_back_what_a_thief_wrote() {
    let mut fleet = at_sea("Day 1.\n");
    for words in ["Mutiny.\n", "Rum.\n"] {
        fleet.append(SHIP, words);
        fleet.run_for(MOMENT);
        restart(&mut fleet, MATE);
    }
    fleet.restore(SHIP, &Backup::default());
    fleet.agree(SHORE[0], Order::Revoke(vec![SHIP]));
    assert!(fleet.damage(MATE, Harm::FlipBit, &[Region::BothCopies(Kind::Head.slot(0))]));
    come_home(&mut fleet, MATE);

    assert_eq!(fleet.losses(MATE), []);
    assert_eq!(Vec::from_iter(fleet.reports(MATE).into_iter().map(|report| report.text)), ["Mutiny.\n", "Rum.\n"]);
    fleet.assert_promises_kept();
}

#[test]
fn a_peer_that_runs_on_without_its_head_keeps_the_stranded_edit_that_is_hit_next() {
    let get_a_ledger = |fleet: &mut Fleet| {
        fleet.heal();
        fleet.run_to_the_moment(|fleet| fleet.voters(SHIP).is_some());
    };
    assert_eq!(lose_the_head_and_a_stranded_edit(get_a_ledger), (0, 5));
}

/// The audit that follows the ledger finds the damage, so the peer starts again before any flush.
#[test]
fn a_peer_without_its_head_loses_nothing_that_an_old_log_still_has() {
    assert_eq!(lose_the_head_and_a_stranded_edit(|_| {}), (0, 5));
}

/// Gives how many edits are lost, and how many lines reach the shore.
fn lose_the_head_and_a_stranded_edit(before: impl FnOnce(&mut Fleet)) -> (usize, usize) {
    // The ice chart comes first after the repair, and is long enough to cause a flush.
    let chart = String::from_iter((0..400).map(|mile| format!("{} ", mile * mile)));
    let documents = vec![("ice".into(), chart), (Fleet::LOG.into(), "Day 1.\n".into())];
    let plan = Plan { documents, thresholds: Thresholds::TINY, audit_chance: 0.0, ..Plan::new(&[0, 1, 2, 3], "") };
    let mut fleet = Fleet::new(plan);
    fleet.seat(SHORE[0], &SHORE);
    fleet.isolate(&[SHIP]);
    let ice = fleet.read(SHIP, "ice").unwrap();
    fleet.append_to(SHIP, &ice, "Open water.");
    (2..6).for_each(|day| fleet.append(SHIP, &format!("Day {day}: {}\n", "fog, ".repeat(20))));
    fleet.settle();
    fleet.stop(SHIP);
    assert!(fleet.damage(SHIP, Harm::Unreadable, &[Region::BothCopies(Kind::Ledger.slot(0))]));
    fleet.start(SHIP);
    before(&mut fleet);
    // An old log has the stranded changes too. A start without a head would read it, but that flush empties it.
    assert!(fleet.damage(SHIP, Harm::FlipBit, &[Region::BothCopies(Kind::Head.slot(0))]));
    assert!(fleet.damage(SHIP, Harm::FlipBit, &[Region::Slot(Kind::Stranded.slot(1))]));
    come_home(&mut fleet, SHIP);

    let outcome = (lost_edits(&mut fleet, SHIP), fleet.text(SHORE[0]).lines().count());
    fleet.assert_promises_kept();
    outcome
}

/// The ship is off, and the disk has lost the name of a document that it wrote in long ago, and deleted from just now.
fn lose_the_name_of_the_soundings() -> Fleet {
    let mut fleet = alone_at_sea("Day 1.\n");
    fleet.create(SHIP, "soundings");
    let empty = fleet.read(SHIP, "soundings").unwrap();
    fleet.append_to(SHIP, &empty, "19 m.");
    for day in 2..10 {
        // By the end that edit and its receipt have left the layers.
        fleet.append(SHIP, &format!("Day {day}.\n"));
        fleet.run_for(MOMENT);
        restart(&mut fleet, SHIP);
    }
    let written = fleet.read(SHIP, "soundings").unwrap();
    fleet.edit(SHIP, &written, vec![Splice { position: 0, deleted: 1, inserted: "".into() }]);
    fleet.flip_a_bit(SHIP, "soundings");
    fleet
}

/// While the ship runs, so that it writes a new head and loses nothing by it.
fn lose_the_head_and_keep_the_soundings(mut fleet: Fleet) {
    assert!(fleet.damage(SHIP, Harm::FlipBit, &[Region::BothCopies(Kind::Head.slot(0))]));
    restart(&mut fleet, SHIP);
    [SHIP, MATE].into_iter().for_each(|peer| come_home(&mut fleet, peer));
    assert!(fleet.losses(SHIP).iter().any(|loss| loss.what == Lost::Text("9 m.".into())));
    fleet.assert_promises_kept();
}

#[test]
fn text_that_was_handed_back_outlasts_the_head_of_a_running_peer() {
    let mut fleet = lose_the_name_of_the_soundings();
    fleet.start(SHIP);
    lose_the_head_and_keep_the_soundings(fleet);
}

#[test]
fn text_that_was_handed_back_needs_no_second_report_for_damage_to_a_later_one() {
    let mut fleet = lose_the_name_of_the_soundings();
    // The first time takes the edit's receipt, so that no report names it. The second makes the later report.
    for _ in 0..2 {
        fleet.stop(SHIP);
        assert!(fleet.damage(SHIP, Harm::Unreadable, &[Region::Slot(Kind::Receipts.slot(0))]));
        fleet.start(SHIP);
    }
    lose_the_head_and_keep_the_soundings(fleet);
}

#[test]
fn unfinished_deletes_that_are_too_large_for_one_change_are_all_finished() {
    let mut fleet = Fleet::new(Plan { thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2, 3, 3], "Day 1.\n") });
    fleet.seat(SHORE[0], &SHORE);
    fleet.isolate(&[SHIP, MATE]);
    let line = "The route past the second cairn is safe.\n";
    fleet.append(MATE, &line.repeat(4));
    fleet.run_for(MOMENT);
    fleet.stop(MATE);
    for _ in 0..4 {
        fleet.splice(SHIP, 7..7 + line.len(), "");
    }
    fleet.flip_a_bit(SHIP, "second cairn");
    come_home(&mut fleet, SHIP);
    come_home(&mut fleet, MATE);
    assert_eq!(fleet.text(SHORE[0]), "Day 1.\n");
    fleet.assert_promises_kept();
}

#[test]
fn a_document_that_is_damaged_on_the_leader_at_a_write_off_is_mended_from_another_copy() {
    let (mut fleet, [_, camp, ship]) = fleet_whose_cut_is_at_sea();
    fleet.agree(camp, Order::RestoreCouncil);
    fleet.settle();
    // Nothing reads it before the write-off.
    fleet.damage_base(camp, 0);
    fleet.agree(camp, Order::RestoreCouncil);
    fleet.settle();
    assert!(fleet.counts().contains_key("cut written off") && fleet.damaged(camp).len() == 1);
    come_home(&mut fleet, ship);
    assert!(fleet.counts().contains_key("document pieced together"));
    for peer in fleet.peers() {
        assert!(fleet.state(peer) == Some(State::Member) && fleet.text(peer) == format!("wind{}", readings()));
    }
    fleet.assert_promises_kept();
}

#[test]
fn a_leader_that_joined_again_without_a_document_does_not_take_its_old_base_for_a_new_one() {
    let (mut fleet, [ada, bo, ship]) = Fleet::with_text([0, 1, 2], "Day 1.");
    fleet.seat(ada, &[ada]);
    fleet.stop(bo);
    fleet.append(ada, "Day 2.");
    fleet.settle();
    fleet.stop(ship);
    fleet.append(ada, "Day 3.");
    fleet.settle();
    fleet.flip_a_bit(ada, "Day 3");
    assert!(fleet.damage(bo, Harm::FlipBit, &[Region::BothCopies(Kind::Ledger.slot(0))]));
    [ada, bo].into_iter().for_each(|peer| fleet.start(peer));
    fleet.settle();
    assert!(fleet.counts().contains_key("joined without a document"));
    fleet.stop(ada);
    come_home(&mut fleet, ship);
    fleet.agree(bo, Order::RestoreCouncil);
    fleet.settle();
    come_home(&mut fleet, ada);
    assert_eq!([ada, bo, ship].map(|peer| fleet.text(peer)), ["Day 1.Day 2."; 3]);
    fleet.assert_promises_kept();
}

#[test]
fn an_older_copy_passes_through_a_peer_that_is_damaged_too() {
    for (damaged, left) in [
        (["Day 2", "Day 2"], "Day 1.Day 3."),
        (["Day 1", "Day 1"], "Day 1.Day 2.Day 3."),
        (["Day 2", "Day 3"], "Day 1.Day 2.Day 3."),
        (["Day 3", "Day 2"], "Day 1.Day 2.Day 3."),
        (["Day 3", "Day 1"], "Day 1.Day 2.Day 3."),
    ] {
        let (mut fleet, peers @ [ada, gateway, mate]) = Fleet::with_text([0, 1, 1], "Day 1.");
        fleet.seat(ada, &[ada]);
        fleet.stop(mate);
        for (peer, day) in [(gateway, "Day 2."), (ada, "Day 3.")] {
            fleet.append(peer, day);
            fleet.settle();
        }
        [ada, gateway].into_iter().zip(damaged).for_each(|(peer, text)| fleet.flip_a_bit(peer, text));
        peers.into_iter().for_each(|peer| come_home(&mut fleet, peer));
        assert!(peers.iter().all(|&peer| fleet.damaged(peer).is_empty()), "{damaged:?}: still damaged");
        assert_eq!(peers.map(|peer| fleet.text(peer)), [left; 3], "{damaged:?}");
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_peer_that_a_remnant_has_mended_offers_its_own_to_a_damaged_leader() {
    let (mut fleet, peers @ [ada, gateway, mate]) = Fleet::with_text([0, 1, 1], "Day 1.");
    fleet.seat(ada, &[ada]);
    for (peer, day) in [(mate, "Day 2."), (gateway, "Day 3.")] {
        fleet.stop(peer);
        fleet.append(ada, day);
        fleet.settle();
    }
    fleet.flip_a_bit(ada, "Day 2");
    fleet.flip_a_bit(gateway, "Day 1");
    peers.into_iter().for_each(|peer| fleet.start(peer));
    fleet.settle();
    assert!(fleet.damaged(ada).is_empty(), "still damaged");
    assert_eq!(peers.map(|peer| fleet.text(peer)), ["Day 1.Day 2.Day 3."; 3]);
    fleet.assert_promises_kept();
}

/// Each peer reaches only the next. All that have the newest cut are damaged, and the last has an old, sound copy.
#[test]
fn a_line_of_damaged_peers_is_mended_from_its_far_end() {
    for seed in 0..60 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let last = rng.random_range(2..5);
        let mut fleet = Fleet::new(Plan { seed, ..Plan::new(&Vec::from_iter(0..=last), "Day 0.") });
        let voter = rng.random_range(0..last);
        fleet.seat(0, &[voter]);
        for from in fleet.peers() {
            fleet.peers().filter(|to| to.abs_diff(from) > 1).for_each(|to| fleet.cut(from, to));
        }
        fleet.settle();
        fleet.stop(last);
        let (mut running, mut days) = (last, vec![0; last]);
        for day in 1..rng.random_range(3..8) {
            fleet.append(rng.random_range(0..running), &format!("Day {day}."));
            fleet.settle();
            days[..running].fill(day);
            if running - 1 > voter && rng.random_ratio(1, 3) {
                running -= 1;
                fleet.stop(running);
            }
        }
        for (peer, &days) in days.iter().enumerate() {
            fleet.flip_a_bit(peer, &format!("Day {}", rng.random_range(0..=days)));
        }
        fleet.peers().for_each(|peer| fleet.start(peer));
        fleet.run_for(Duration::from_secs(900));
        assert!(fleet.peers().all(|peer| fleet.damaged(peer).is_empty()), "seed {seed}: still damaged");
        fleet.heal();
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_peer_whose_base_is_damaged_reports_what_a_write_off_takes_from_it() {
    let mut fleet = Fleet::new(Plan { thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2], "Day 1.") });
    let peers @ [ada, bo, ship] = [0, 1, 2];
    fleet.seat(ada, &[ada]);
    fleet.stop(ship);
    fleet.append(bo, &"Day 2.".repeat(100));
    fleet.settle();
    [ada, bo].into_iter().for_each(|peer| fleet.flip_a_bit(peer, "Day 1"));
    peers.into_iter().for_each(|peer| fleet.start(peer));
    fleet.run_for(Duration::from_secs(600));
    assert_eq!(peers.map(|peer| fleet.text(peer)), ["Day 1."; 3]);
    assert_eq!(lost_edits(&mut fleet, bo), 1);
    fleet.assert_promises_kept();
}

/// The hole in the author's journal strands its last edit, and the write-off's cut still has that one's ids.
#[test]
fn a_stranded_edit_that_is_written_off_is_a_loss_and_has_no_report() {
    for was_once_removed in [false, true] {
        let mut losses = 0;
        for seed in 0..8 {
            let mut fleet = Fleet::new(Plan { seed, ..Plan::new(&[0, 1, 2], "Day 1.") });
            let peers @ [ada, bo, ship] = [0, 1, 2];
            fleet.agree(ada, Order::SetVoters(vec![ada]));
            if was_once_removed {
                fleet.isolate(&[bo]);
                fleet.agree(ada, Order::Remove(vec![bo]));
                fleet.heal();
            }
            fleet.settle();
            fleet.stop(ship);
            for day in ["Day 2.", "Day 3.", "Day 4."] {
                fleet.append(bo, day);
                fleet.settle();
            }
            [(ada, "Day 3"), (ada, "Day 4"), (bo, "Day 3")].into_iter().for_each(|(it, day)| fleet.flip_a_bit(it, day));
            write_off_without_the_author(&mut fleet, peers);
            let text = fleet.text(bo);
            // In some histories the damage costs less.
            if !text.contains("Day 4.") {
                let is_handed_back = |what: &Lost| matches!(what, Lost::Text(text) if text.contains("Day 4."));
                assert!(fleet.losses(bo).iter().any(|loss| is_handed_back(&loss.what)));
                let told = fleet.reports(bo).into_iter().find(|it| it.text == "Day 4.");
                assert_eq!(told.map(|it| it.outcome), Some(Outcome::Absent), "seed {seed}");
                losses += 1;
            }
            fleet.assert_promises_kept();
        }
        assert!(losses > 0);
    }
}

/// A removed laptop's edit is brought home by its mate, and written off before it returns. Cleanup has passed the edit, or
/// waits for the camp. Gives what the laptop is told, beside its loss.
fn told_after_a_write_off(edit: impl FnOnce(&mut Fleet, usize), dies: bool, camp_is_waited_for: bool) -> Vec<Outcome> {
    told_after_a_write_off_and(edit, dies, camp_is_waited_for, |_, _| {})
}

/// The same once the voter has done a `sequel`.
fn told_after_a_write_off_and(
    edit: impl FnOnce(&mut Fleet, usize),
    dies: bool,
    camp_is_waited_for: bool,
    sequel: impl FnOnce(&mut Fleet, usize),
) -> Vec<Outcome> {
    let mut fleet = Fleet::new(Plan { thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2, 1, 3], "Day 1. Fog.") });
    let [ada, bo, ship, mate, camp] = [0, 1, 2, 3, 4];
    fleet.seat(ada, &[ada]);
    if !dies {
        fleet.stop(camp);
    }
    fleet.isolate(&[bo, mate]);
    edit(&mut fleet, bo);
    fleet.settle();
    remove_and_outrun(&mut fleet, &[bo, mate]);
    [ship, camp, bo].into_iter().for_each(|peer| fleet.stop(peer));
    fleet.heal();
    fleet.settle();
    assert_ne!(fleet.text(ada), "Log. Day 1. Fog.");
    fleet.stop(mate);
    fleet.agree(ada, Order::Retire(vec![mate]));
    if !camp_is_waited_for {
        fleet.agree(ada, Order::Remove(vec![camp]));
    }
    fleet.append(ada, &"Day 2.".repeat(100));
    fleet.settle();
    write_off_without_the_author(&mut fleet, [ada, bo, ship]);
    assert_eq!(fleet.text(bo), "Log. Day 1. Fog.");
    assert!(!fleet.losses(bo).is_empty());
    sequel(&mut fleet, ada);
    let told = fleet.reports(bo).iter().map(|it| it.outcome).collect();
    come_home(&mut fleet, camp);
    fleet.assert_promises_kept();
    told
}

#[test]
fn a_carried_edit_that_is_written_off_is_absent() {
    assert_eq!(told_after_a_write_off(|fleet, bo| fleet.append(bo, " Ice."), true, true), [Outcome::Absent]);
}

#[test]
fn a_stranded_edit_that_is_written_off_is_absent_though_cleanup_has_passed() {
    let told = told_after_a_write_off(|fleet, bo| fleet.append(bo, " Ice."), true, false);
    assert_eq!(told, [Outcome::Absent]);
}

#[test]
fn an_edit_that_never_died_is_absent_if_it_is_written_off() {
    let told = told_after_a_write_off(|fleet, bo| fleet.append(bo, " Ice."), false, true);
    assert_eq!(told, [Outcome::Absent]);
}

#[test]
fn a_delete_is_absent_if_a_write_off_has_brought_its_text_back() {
    let told = told_after_a_write_off(|fleet, bo| fleet.delete(bo, " Fog."), false, true);
    assert_eq!(told, [Outcome::Absent]);
}

#[test]
fn a_delete_that_was_written_off_is_not_exact_because_another_deletes_its_text_again() {
    let again = |fleet: &mut Fleet, ada| {
        fleet.delete(ada, " Fog.");
        fleet.settle();
    };
    let told = told_after_a_write_off_and(|fleet, bo| fleet.delete(bo, " Fog."), false, true, again);
    assert_eq!(told, [Outcome::Unchecked]);
}

/// Peer 1's delete of " Fog." was `exact`, and a write-off has brought that text back.
fn with_a_delete_that_was_written_off() -> (Fleet, [usize; 3]) {
    let (mut fleet, peers @ [ada, bo, ship]) = Fleet::with_text([0, 1, 2], "Day 1. Fog.");
    fleet.seat(ada, &[ada]);
    fleet.stop(ship);
    fleet.isolate(&[bo]);
    fleet.delete(bo, " Fog.");
    fleet.agree(ada, Order::Remove(vec![bo, ship]));
    fleet.heal();
    fleet.settle();
    fleet.append(ada, &"Day 2.".repeat(100));
    fleet.settle();
    assert_eq!(fleet.reports(bo)[0].outcome, Outcome::Exact);
    write_off_without_the_author(&mut fleet, peers);
    assert_eq!((fleet.text(bo), fleet.reports(bo)[0].outcome), ("Day 1. Fog.".into(), Outcome::Absent));
    (fleet, peers)
}

#[test]
fn nor_is_one_that_had_been_exact_before() {
    let (mut fleet, [ada, bo, _]) = with_a_delete_that_was_written_off();
    fleet.delete(ada, " Fog.");
    fleet.settle();
    assert_eq!(fleet.reports(bo)[0].outcome, Outcome::Unchecked);
    fleet.assert_promises_kept();
}

#[test]
fn the_checker_refutes_unchecked_while_any_text_of_a_written_off_delete_stands() {
    let (mut fleet, [ada, bo, _]) = with_a_delete_that_was_written_off();
    fleet.delete(ada, " Fog");
    let report = fleet.judge_after(|_, _, looks| {
        let mut reports = looks[bo].iter_mut().flat_map(|look| &mut look.reports);
        let delete = reports.find(|report| report.doc == Fleet::LOG).unwrap();
        assert_eq!(std::mem::replace(&mut delete.outcome, Outcome::Unchecked), Outcome::Absent);
    });
    assert!(report.failures.concat().contains("though what it deleted is back"), "{report}");
}

#[test]
fn an_exact_from_before_a_write_off_becomes_absent() {
    let (mut fleet, peers @ [ada, bo, ship]) = Fleet::with_text([0, 1, 2], "Day 1.");
    fleet.seat(ada, &[ada]);
    fleet.stop(ship);
    fleet.isolate(&[bo]);
    fleet.append(bo, "Day 2.");
    fleet.agree(ada, Order::Remove(vec![bo]));
    fleet.heal();
    fleet.settle();
    fleet.flip_a_bit(ada, "Day 2");
    write_off_without_the_author(&mut fleet, peers);
    assert_eq!(fleet.text(bo), "Day 1.");
    assert!(fleet.losses(bo).iter().any(|loss| loss.what == Lost::Text("Day 2.".into())));
    assert_eq!(fleet.reports(bo)[0].outcome, Outcome::Absent);
    fleet.assert_promises_kept();
}

#[test]
fn an_edit_that_a_write_off_has_kept_is_neither_absent_nor_in_doubt_once_its_text_is_deleted() {
    let mut kept = 0;
    for seed in 0..8 {
        let (mut fleet, peers @ [ada, bo, _]) = with_a_ship_that_has_an_older_copy(seed);
        fleet.append(ada, &"Day 2.".repeat(100));
        fleet.settle();
        fleet.isolate(&[bo]);
        let patches = vec![Splice { position: 0, deleted: 0, inserted: "Log.".into() }];
        let request = Request::Edit { doc: Fleet::LOG.into(), id: "log".into(), base: None, patches };
        let first = fleet.ask(bo, &request);
        let Some(Ok(Reply::Saved { ids, .. })) = first else { panic!("it is not saved") };
        fleet.agree(ada, Order::Remove(vec![bo]));
        fleet.heal();
        fleet.run_to_the_moment(|fleet| fleet.inspect(bo, |it| it.ledger().unwrap().newest().cut.covers(ids)).unwrap());
        write_off_without_the_author(&mut fleet, peers);
        if fleet.text(bo) == "Log.Day 1.Ice." {
            kept += 1;
            fleet.delete(ada, "Log.");
            fleet.settle();
            restart(&mut fleet, bo);
            assert_eq!((fleet.reports(bo)[0].outcome, fleet.ask(bo, &request)), (Outcome::Exact, first), "seed {seed}");
        }
    }
    assert!(kept > 0);
}

#[test]
fn an_edit_that_a_damaged_leader_moves_is_reported_on_a_damaged_author() {
    let mut moves = 0;
    for seed in 0..16 {
        let mut fleet = Fleet::new(Plan { seed, thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2], "Day 1.") });
        let peers @ [ada, bo, ship] = [0, 1, 2];
        fleet.seat(ada, &[ada]);
        fleet.stop(ship);
        for (peer, text) in [(ada, "Day 2.".repeat(100)), (bo, "Day 3.".into())] {
            fleet.append(peer, &text);
            fleet.settle();
        }
        [ada, bo].into_iter().for_each(|peer| fleet.flip_a_bit(peer, "Day 1"));
        peers.into_iter().for_each(|peer| fleet.start(peer));
        fleet.run_for(Duration::from_secs(600));
        // In about one history of five, the damage costs nothing.
        if fleet.text(bo) == format!("Day 1.{}Day 3.", "Day 2.".repeat(100)) {
            continue;
        }
        assert!(fleet.text(bo) == "Day 1.Day 3." && !fleet.losses(bo).is_empty());
        let told = Vec::from_iter(
            fleet
                .reports(bo)
                .into_iter()
                .map(|it| (it.text.clone(), it.outcome, fleet.inspect(bo, |peer| peer.position_of(&it)).flatten())),
        );
        assert_eq!(told, [("Day 3.".into(), Outcome::Moved, Some(6))], "seed {seed}");
        fleet.assert_promises_kept();
        moves += 1;
    }
    assert!(moves > 0);
}

#[test]
fn an_edit_that_a_damaged_leader_moves_is_reported_on_a_sound_author_that_was_away() {
    let mut moves = 0;
    // In some histories the damage costs nothing.
    for seed in 0..16 {
        let mut fleet = Fleet::new(Plan { seed, thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2], "Day 1.") });
        let [ada, bo, ship] = [0, 1, 2];
        fleet.seat(ada, &[ada]);
        fleet.stop(ship);
        for (peer, text) in [(ada, "Day 2.".repeat(100)), (bo, "Day 3.".into())] {
            fleet.append(peer, &text);
            fleet.settle();
        }
        write_off_without_the_author(&mut fleet, [ada, bo, ship]);
        if fleet.text(bo) == "Day 1.Day 3." {
            assert!(fleet.losses(bo).iter().any(|loss| loss.what == Lost::Text("Day 2.".repeat(100))));
            assert!(fleet.reports(bo).iter().any(|it| it.outcome == Outcome::Moved), "it is not told of the move");
            moves += 1;
        }
    }
    assert!(moves > 0);
}

/// The leader stops before it has compacted the edit. Its author has, so only its receipt has its anchor.
#[test]
fn a_sound_author_is_told_that_an_edit_in_its_base_followed_text_that_is_written_off() {
    let (mut outcomes, entry) = (Vec::new(), "Day 3.".repeat(100));
    for seed in 0..16 {
        let mut fleet = Fleet::new(Plan { seed, thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2], "Day 1.") });
        let [ada, bo, ship] = [0, 1, 2];
        fleet.seat(ada, &[ada]);
        fleet.stop(ship);
        fleet.append(ada, &"Day 2.".repeat(100));
        fleet.settle();
        fleet.append(bo, &entry);
        let have = fleet.inspect(bo, |it| it.have().clone()).unwrap();
        fleet.run_to_the_moment(|fleet| {
            fleet.inspect(bo, |it| it.ledger().unwrap().newest().cut.includes(&have)).unwrap()
        });
        fleet.stop(ada);
        fleet.run_for(Duration::from_secs(600));
        write_off_without_the_author(&mut fleet, [ada, bo, ship]);
        if fleet.text(bo) == format!("Day 1.{entry}") {
            outcomes.push(fleet.reports(bo).first().expect("it is not told").outcome);
        }
    }
    assert!(!outcomes.is_empty() && outcomes.iter().all(|&it| it == Outcome::Moved), "{outcomes:?}");
}

/// The only voter is peer 0. It has written "Ice." too, which the ship had before it was switched off.
fn with_a_ship_that_has_an_older_copy(seed: u64) -> (Fleet, [usize; 3]) {
    let mut fleet = Fleet::new(Plan { seed, thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2], "Day 1.") });
    let peers @ [ada, _, ship] = [0, 1, 2];
    fleet.agree(ada, Order::SetVoters(vec![ada]));
    fleet.append(ada, "Ice.");
    fleet.settle();
    fleet.stop(ship);
    (fleet, peers)
}

/// The voter's base is damaged, and an operator will not wait for peer 1. That puts nothing back, as when it lacks the proof.
fn write_off_without_the_author(fleet: &mut Fleet, peers: [usize; 3]) {
    driftline_rules::Rule::PutBack.dropped(|| write_off_and_return(fleet, peers));
}

#[test]
fn a_retry_does_not_double_an_edit_that_was_written_off_and_put_back() {
    let mut put_back = 0;
    for (seed, deleted) in (0..8).flat_map(|seed| [(seed, 0), (seed, 4)]) {
        let (mut fleet, peers @ [ada, bo, _]) = with_a_ship_that_has_an_older_copy(seed);
        let patches = vec![Splice { position: 6, deleted, inserted: "Day 2.".repeat(100).into() }];
        let request = Request::Edit { doc: Fleet::LOG.into(), id: "day-2".into(), base: None, patches };
        assert!(matches!(fleet.ask(bo, &request), Some(Ok(_))));
        fleet.settle();
        let saved = fleet.text(bo);
        write_off_and_return(&mut fleet, peers);
        put_back += usize::from(fleet.counts().contains_key("text put back"));
        for _ in 0..2 {
            fleet.ask(bo, &request);
            fleet.settle();
            assert!(fleet.text(ada) == saved, "seed {seed}: it does not stand just once");
            fleet.dismiss_losses(bo, u64::MAX);
            restart(&mut fleet, bo);
        }
    }
    assert!(put_back > 0);
}

fn write_off_and_return(fleet: &mut Fleet, [ada, bo, ship]: [usize; 3]) {
    fleet.stop(bo);
    fleet.flip_a_bit(ada, "Day 1");
    [ada, ship].into_iter().for_each(|peer| fleet.start(peer));
    fleet.run_for(Duration::from_secs(600));
    for _ in 0..2 {
        fleet.read(ada, Fleet::LOG);
        if !fleet.damaged(ada).is_empty() {
            fleet.agree(ada, Order::RestoreCouncil);
            fleet.run_for(Duration::from_secs(600));
        }
    }
    come_home(fleet, bo);
}

/// The author runs for so long after the edit that will be moved.
fn assert_that_a_sound_author_is_told_of_a_move(after: Duration) {
    let (mut moves, entry) = (0, "Day 3.".repeat(100));
    for seed in 0..8 {
        let (mut fleet, peers @ [ada, bo, _]) = with_a_ship_that_has_an_older_copy(seed);
        fleet.append(ada, &"Day 2.".repeat(100));
        fleet.settle();
        fleet.append(bo, &entry);
        let have = fleet.inspect(bo, |it| it.have().clone()).unwrap();
        fleet.run_to_the_moment(|fleet| {
            fleet.inspect(bo, |it| it.ledger().unwrap().newest().cut.includes(&have)).unwrap()
        });
        fleet.stop(ada);
        fleet.run_for(after);
        // An idle peer drops no receipts.
        fleet.read(bo, Fleet::LOG);
        fleet.run_for(Duration::from_secs(3600));
        write_off_without_the_author(&mut fleet, peers);
        if fleet.text(bo) == format!("Day 1.Ice.{entry}") {
            let report = fleet.reports(bo).into_iter().next().expect("it is told");
            let has_expired = after > Duration::from_secs(86_400) && report.id.is_empty();
            let outcome = if has_expired { Outcome::Unchecked } else { Outcome::Moved };
            assert_eq!((report.outcome, &report.text), (outcome, &entry));
            moves += 1;
        }
    }
    assert!(moves > 0);
}

/// A base that crosses as a delta counts all that its cut has of that writer's stream as taken, lost or not.
#[test]
fn a_sound_author_is_told_of_a_move_though_the_writer_of_the_lost_text_has_other_text_there() {
    assert_that_a_sound_author_is_told_of_a_move(Duration::from_secs(600));
}

/// Nothing on its disk says any longer which edit the text came from.
#[test]
fn an_author_whose_receipt_has_expired_is_told_of_the_write_off_that_moves_its_edit() {
    assert_that_a_sound_author_is_told_of_a_move(Duration::from_secs(2 * 86_400));
}

/// Its author has kept "Fog." in the ship's copy, so the new base has some of the same stream. Says how many of the edits were lost.
fn retries_after_a_write_off(is_damaged: bool, patch: Splice, is_done: fn(&str) -> bool) -> usize {
    let is_lost = |&seed: &u64| {
        let (mut fleet, peers @ [ada, bo, ship]) = with_a_ship_that_has_an_older_copy(seed);
        fleet.start(ship);
        fleet.append(bo, "Fog.");
        fleet.settle();
        fleet.stop(ship);
        let (doc, id) = (Fleet::LOG, "day-2");
        let request = Request::Edit { doc: doc.into(), id: id.into(), base: None, patches: vec![patch.clone()] };
        assert!(matches!(fleet.ask(bo, &request), Some(Ok(_))));
        fleet.append(ada, &"Calm.".repeat(100));
        fleet.settle();
        if is_damaged {
            fleet.flip_a_bit(bo, "Day 1");
        }
        write_off_without_the_author(&mut fleet, peers);
        let before = fleet.text(bo);
        for request in [Request::Recall { doc: doc.into(), id: id.into() }, request] {
            let is_saved = matches!(fleet.ask(bo, &request), Some(Ok(_)));
            assert!(!is_saved || is_done(&fleet.text(bo)), "it is called saved");
            assert!(!is_done(&before) || fleet.text(bo) == before, "it takes effect twice");
            // Neither of these makes it forget.
            fleet.dismiss_losses(bo, u64::MAX);
            restart(&mut fleet, bo);
        }
        !is_done(&before)
    };
    (0..8).filter(is_lost).count()
}

#[test]
fn the_retry_of_an_edit_that_was_written_off_is_not_called_saved() {
    for is_damaged in [false, true] {
        let patch = |deleted, inserted: &str| Splice { position: 6, deleted, inserted: inserted.repeat(100).into() };
        for deleted in [0, 4] {
            assert!(retries_after_a_write_off(is_damaged, patch(deleted, "Day 2."), |it| it.contains("Day 2.")) > 0);
        }
        assert!(retries_after_a_write_off(is_damaged, patch(4, ""), |it| !it.contains("Ice.")) > 0);
    }
}

#[test]
fn the_retry_of_an_edit_whose_text_has_outlasted_a_write_off_is_called_saved() {
    let mut kept = 0;
    for seed in 0..8 {
        let (mut fleet, peers @ [ada, bo, _]) = with_a_ship_that_has_an_older_copy(seed);
        fleet.append(ada, &"Day 2.".repeat(100));
        fleet.settle();
        let ids = fleet.append_as(bo, "day-3", "Day 3.");
        fleet.run_to_the_moment(|fleet| {
            fleet.inspect(bo, |it| it.ledger().unwrap().newest().cut.covers(ids.unwrap())).unwrap()
        });
        write_off_without_the_author(&mut fleet, peers);
        if fleet.text(bo) == "Day 1.Ice.Day 3." {
            assert_eq!(fleet.append_as(bo, "day-3", "Day 3."), ids);
            kept += 1;
        }
    }
    assert!(kept > 0);
}

#[test]
fn the_retry_of_a_delete_that_has_outlasted_a_write_off_is_called_saved() {
    let mut kept = 0;
    for seed in 0..8 {
        let (mut fleet, peers @ [ada, bo, _]) = with_a_ship_that_has_an_older_copy(seed);
        fleet.append(ada, &"Day 2.".repeat(100));
        fleet.settle();
        let patches = vec![Splice { position: 0, deleted: 4, inserted: "".into() }];
        let request = Request::Edit { doc: Fleet::LOG.into(), id: "cut".into(), base: None, patches };
        let first = fleet.ask(bo, &request);
        let Some(Ok(Reply::Saved { ids, .. })) = first else { panic!("it is not saved") };
        fleet.run_to_the_moment(|fleet| fleet.inspect(bo, |it| it.ledger().unwrap().newest().cut.covers(ids)).unwrap());
        write_off_without_the_author(&mut fleet, peers);
        if fleet.text(bo) == "1.Ice." {
            assert_eq!(fleet.ask(bo, &request), first);
            kept += 1;
        }
    }
    assert!(kept > 0);
}

#[test]
fn a_retry_takes_effect_once_after_a_lost_disk_and_a_write_off_in_another_document() {
    let (mut fleet, peers @ [ada, bo, ship]) = Fleet::with_text([0, 1, 2], "Day 1.");
    fleet.agree(ada, Order::SetVoters(vec![ada]));
    fleet.create(ada, "fuel");
    fleet.settle();
    fleet.stop(ship);
    let request = Request::Append { doc: "fuel".into(), id: "drawn".into(), text: "40 l.".into() };
    let Some(Ok(Reply::Saved { ids, .. })) = fleet.ask(bo, &request) else { panic!("it is not saved") };
    fleet.append(ada, "Day 2.");
    fleet.settle();
    fleet.restore(bo, &Backup::default());
    fleet.flip_a_bit(ada, "Day 2");
    peers.into_iter().for_each(|peer| fleet.start(peer));
    fleet.run_for(Duration::from_secs(1200));
    let is_among = fleet.inspect(bo, |it| it.ledger().unwrap().write_offs_after(Index(0)).any(|it| it.ids.covers(ids)));
    assert_eq!(is_among, Some(true));
    for request in [Request::Recall { doc: "fuel".into(), id: "drawn".into() }, request] {
        assert!(matches!(fleet.ask(bo, &request), Some(Ok(Reply::Saved { ids: again, .. })) if again == ids));
    }
    assert_eq!(fleet.inspect(bo, |it| it.peek("fuel")), Some(Ok("40 l.".into())));
}

#[test]
fn the_retry_of_a_delete_takes_no_other_text_after_a_lost_disk_and_a_write_off() {
    let (mut fleet, peers @ [ada, bo, ship]) = Fleet::with_text([0, 1, 2], "Day 1.");
    fleet.agree(ada, Order::SetVoters(vec![ada]));
    fleet.create(ada, "fuel");
    fleet.settle();
    fleet.ask(bo, &Request::Append { doc: "fuel".into(), id: "drawn".into(), text: "Fuel: 40 l. left".into() });
    fleet.settle();
    fleet.stop(ship);
    let patches = vec![Splice { position: 0, deleted: 6, inserted: "".into() }];
    let request = Request::Edit { doc: "fuel".into(), id: "cut".into(), base: None, patches };
    assert!(matches!(fleet.ask(bo, &request), Some(Ok(Reply::Saved { .. }))));
    fleet.append(ada, "Day 2.");
    fleet.settle();
    fleet.restore(bo, &Backup::default());
    fleet.flip_a_bit(ada, "Day 2");
    peers.into_iter().for_each(|peer| fleet.start(peer));
    fleet.run_for(Duration::from_secs(1200));
    let answer = fleet.ask(bo, &request);
    assert_eq!(fleet.inspect(bo, |it| it.peek("fuel")), Some(Ok("40 l. left".into())));
    assert_eq!(answer, Some(Err(Rejection::MaybeWrittenOff)));
}

/// Only the voter's own text is lost, and that is in another document.
#[test]
fn the_retry_of_a_delete_is_called_saved_if_a_write_off_has_cost_its_document_nothing() {
    let (mut fleet, [ada, ship]) = Fleet::with_text([0, 1], "Day 1.");
    fleet.agree(ada, Order::SetVoters(vec![ada]));
    fleet.create(ada, "ice");
    fleet.ask(ada, &Request::Append { doc: "ice".into(), id: "floes".into(), text: "Floes.".into() });
    fleet.settle();
    fleet.stop(ship);
    let patches = vec![Splice { position: 0, deleted: 6, inserted: "".into() }];
    let request = Request::Edit { doc: "ice".into(), id: "melt".into(), base: None, patches };
    let Some(Ok(Reply::Saved { ids, .. })) = fleet.ask(ada, &request) else { panic!("it is not saved") };
    fleet.append(ada, "Day 2.");
    fleet.settle();
    fleet.flip_a_bit(ada, "Day 2");
    [ada, ship].into_iter().for_each(|peer| fleet.start(peer));
    fleet.run_for(Duration::from_secs(1200));
    let is_among =
        fleet.inspect(ada, |it| it.ledger().unwrap().write_offs_after(Index(0)).any(|it| it.ids.covers(ids)));
    assert_eq!(is_among, Some(true));
    assert!(matches!(fleet.ask(ada, &request), Some(Ok(Reply::Saved { ids: again, .. })) if again == ids));
}

#[test]
fn a_peer_whose_room_is_spent_takes_others_edits_only_for_a_checkpoint_and_then_cleans_up() {
    let (mut fleet, [voter, ada, small]) = Fleet::with_text([0, 1, 2], "Day 1.");
    fleet.seat(voter, &[voter]);
    fleet.stop(voter);
    fleet.delete(ada, "Day 1.");
    fleet.settle();
    fleet.set_room(small, Room::Spent);
    fleet.run_for(MOMENT);
    fleet.append(ada, "Day 2.");
    fleet.settle();
    assert!(fleet.text(small).is_empty() && fleet.markers(small) > 0);
    come_home(&mut fleet, voter);
    assert!(fleet.text(small) == "Day 2." && fleet.markers(small) == 0);

    fleet.stop(voter);
    fleet.append(ada, "Day 3.");
    fleet.settle();
    fleet.set_room(small, Room::Free(10 << 20));
    fleet.settle();
    assert_eq!(fleet.text(small), "Day 2.Day 3.");
    come_home(&mut fleet, voter);
    fleet.assert_promises_kept();
}

#[test]
fn a_retry_is_known_after_damage_has_taken_its_documents_name() {
    let mut plan = Plan { founders: 1, ..Plan::new(&[0, 1], "Day 1.") };
    plan.documents.push(("ice".into(), "12 m".into()));
    let (mut fleet, [base, ship]) = (Fleet::new(plan), [0, 1]);
    fleet.settle();
    // It is too new to have a row, which would be a sign of an old disk by itself.
    fleet.join(ship, base);
    fleet.run_to_the_moment(|fleet| fleet.state(ship) == Some(driftline_protocol::api::State::Member));
    let ids = fleet.append_as(ship, "fog", " Fog.");
    fleet.run_for(Duration::from_secs(1));
    fleet.stop(ship);
    assert!(fleet.damage(ship, Harm::FlipBit, &[Region::BothCopies(Kind::Metadata.slot(0))]));
    fleet.start(ship);
    fleet.settle();
    assert!(fleet.counts().contains_key("damage: nameless document"));
    assert_eq!((fleet.append_as(ship, "fog", " Fog."), fleet.text(ship)), (ids, "Day 1. Fog.".into()));
}

/// The ship that deleted it never returns, and the reader has lost the line but not the delete.
#[test]
fn a_reader_has_the_others_finish_a_delete_whose_target_it_had_lost() {
    let mut fleet = Fleet::new(Plan { founders: 3, ..Plan::new(&[0, 1, 1, 1], "Day 1.\n") });
    let [base, ship, mate, reader] = [0, 1, 2, 3];
    fleet.seat(base, &[base]);
    fleet.join_as_reader(reader, base);
    fleet.settle();
    fleet.isolate(&[ship, mate, reader]);
    fleet.settle();
    fleet.append(mate, "Route is safe.\n");
    fleet.run_for(MOMENT);
    fleet.delete(ship, "Route is safe.\n");
    fleet.stop(mate);
    fleet.run_for(Duration::from_secs(120));
    assert_eq!(fleet.text(reader), "Day 1.\n");
    fleet.stop(ship);
    fleet.lose_a_commit(reader, "Route is safe");
    come_home(&mut fleet, reader);
    come_home(&mut fleet, mate);
    assert_eq!(fleet.text(base), "Day 1.\n");
    come_home(&mut fleet, ship);
    fleet.assert_promises_kept();
}
