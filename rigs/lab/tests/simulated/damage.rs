//! A damaged disk loses only what was damaged, says so, and harms nobody else.

use crate::reports::{call_ashore, fleet_with_a_vessel, remove_and_outrun};
use driftline_lab::check::edit_id;
use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::api::{Lost, Outcome, Rejection, Request, State};
use driftline_protocol::config::Thresholds;
use driftline_protocol::store::{Harm, Kind, Region};
use driftline_text::Splice;
use std::time::Duration;

pub const SHORE: [usize; 3] = [0, 1, 2];
pub const SHIP: usize = 3;
pub const MATE: usize = 4;
pub const MOMENT: Duration = Duration::from_secs(5);

/// Three voters ashore, and two peers on a vessel that has just lost its link.
pub fn at_sea(text: &str) -> Fleet {
    let mut fleet = Fleet::new(Plan::new(&[0, 1, 2, 3, 3], text));
    fleet.seat(SHORE[0], &SHORE);
    fleet.isolate(&[SHIP, MATE]);
    fleet
}

/// The same, with the mate switched off.
pub fn alone_at_sea(text: &str) -> Fleet {
    let mut fleet = at_sea(text);
    fleet.stop(MATE);
    fleet
}

pub fn come_home(fleet: &mut Fleet, peer: usize) {
    fleet.start(peer);
    fleet.heal();
    fleet.settle();
}

pub fn restart(fleet: &mut Fleet, peer: usize) {
    fleet.stop(peer);
    fleet.start(peer);
}

fn outcomes(fleet: &mut Fleet, peer: usize) -> Vec<Outcome> {
    fleet.reports(peer).iter().map(|report| report.outcome).collect()
}

pub fn lost_edits(fleet: &mut Fleet, peer: usize) -> usize {
    fleet.losses(peer).iter().filter(|loss| matches!(loss.what, Lost::Edit { .. })).count()
}

fn end(mut fleet: Fleet, text: &str) {
    fleet.peers().for_each(|peer| come_home(&mut fleet, peer));
    assert_eq!(fleet.text(SHORE[0]), text);
    fleet.assert_promises_kept();
}

/// The ship loses the first of two edits. Its mate has both, and is off until the second has reached the shore.
fn lose_the_first_edit(second: impl FnOnce(&mut Fleet), meanwhile: &str) -> Fleet {
    let mut fleet = at_sea("Day 1.\n");
    fleet.append(SHIP, "Man overboard.\n");
    second(&mut fleet);
    fleet.run_for(MOMENT);
    fleet.stop(MATE);
    fleet.lose_a_commit(SHIP, "Man overboard");
    come_home(&mut fleet, SHIP);
    assert_eq!(fleet.text(SHORE[0]), meanwhile);
    come_home(&mut fleet, MATE);
    assert_eq!(fleet.losses(MATE), []);
    fleet
}

#[test]
fn an_edit_that_comes_home_after_a_later_one_of_its_stream_splits_no_text() {
    let mut fleet = lose_the_first_edit(|fleet| fleet.splice(SHIP, 0..0, "Ship's log\n"), "Ship's log\nDay 1.\n");
    fleet.append(SHORE[0], "Later.\n");
    end(fleet, "Ship's log\nDay 1.\nMan overboard.\nLater.\n");
}

#[test]
fn an_edit_that_was_typed_on_from_a_lost_one_does_not_ruin_the_shipmate_who_has_both() {
    let mut fleet = lose_the_first_edit(|fleet| fleet.append(SHIP, "Recovered.\n"), "Day 1.\nRecovered.\n");
    assert_eq!(outcomes(&mut fleet, SHIP), [Outcome::Moved]);
    let text = fleet.text(MATE);
    assert!(text.matches("Man overboard.\n").count() == 1 && text.matches("Recovered.\n").count() == 1, "{text}");
    end(fleet, &text);
}

#[test]
fn a_shipmate_who_is_there_gives_back_what_was_lost_with_no_council() {
    let mut fleet = at_sea("Day 1.\n");
    ["Day 2.\n", "Day 3.\n"].into_iter().for_each(|day| fleet.append(SHIP, day));
    fleet.run_for(MOMENT);
    fleet.flip_a_bit(SHIP, "Day 2");
    fleet.start(SHIP);
    fleet.settle();
    fleet.append(SHIP, "Day 4.\n");
    fleet.run_for(MOMENT);
    assert_eq!(fleet.text(MATE), "Day 1.\nDay 2.\nDay 3.\nDay 4.\n");
    assert_eq!((lost_edits(&mut fleet, SHIP), fleet.damaged(SHIP)), (0, Vec::new()));
    end(fleet, "Day 1.\nDay 2.\nDay 3.\nDay 4.\n");
}

#[test]
fn a_flipped_bit_takes_no_later_edits_and_the_ship_goes_on_writing() {
    let mut fleet = alone_at_sea("Day 1.\n");
    for day in 2..=4 {
        fleet.append(SHIP, &format!("Day {day}.\n"));
        restart(&mut fleet, SHIP);
    }
    fleet.flip_a_bit(SHIP, "Day 2");
    fleet.start(SHIP);
    assert!(fleet.read(SHIP, Fleet::LOG).is_none(), "it shows a guess before a neighbour has had time to answer");
    fleet.run_for(Duration::from_secs(60));
    assert_eq!(fleet.text(SHIP), "Day 1.\nDay 3.\nDay 4.\n");
    fleet.append(SHIP, "Day 5.\n");
    assert_eq!(lost_edits(&mut fleet, SHIP), 1);
    end(fleet, "Day 1.\nDay 3.\nDay 4.\nDay 5.\n");
}

#[test]
fn an_edit_after_a_damaged_one_of_anothers_lands_at_its_own_anchor() {
    let mut fleet = at_sea("Day 1.\nEnd.");
    fleet.insert_after(MATE, "Day 1.\n", "Day 2: fog.\n");
    fleet.run_for(MOMENT);
    fleet.isolate(&[SHIP]);
    fleet.insert_after(SHIP, "Day 2: ", "thick ");
    fleet.flip_a_bit(SHIP, "Day 2: fog");
    come_home(&mut fleet, MATE);
    come_home(&mut fleet, SHIP);
    assert_eq!(outcomes(&mut fleet, SHIP), [Outcome::Exact]);
    end(fleet, "Day 1.\nDay 2: thick fog.\nEnd.");
}

#[test]
fn a_reconstructed_copy_shows_nothing_of_others_out_of_its_place() {
    let mut fleet = at_sea("Day 1.\nEnd.");
    fleet.create(SHIP, "notes");
    fleet.insert_after(MATE, "Day 1.\n", "Fog lifting. ");
    fleet.run_for(MOMENT);
    // An entry that goes on from a lost one of its stream may be unreadable too, so the mate begins new streams.
    restart(&mut fleet, MATE);
    fleet.settle();
    // These cross, and the mate's comes last though it belongs in the middle.
    fleet.splice(SHIP, 0..0, "(2) ");
    fleet.splice(SHIP, 0..0, "(1) ");
    fleet.splice(MATE, 0..0, "(3) ");
    fleet.run_for(MOMENT);
    restart(&mut fleet, MATE);
    fleet.insert_after(MATE, "Fog lifting. ", "Wind rising. ");
    fleet.run_for(MOMENT);
    let before = fleet.text(SHIP);
    fleet.stop(MATE);
    fleet.lose_a_commit(SHIP, "Fog lifting");
    fleet.start(SHIP);
    let shown = fleet.text(SHIP);
    assert_eq!(shown, before.replace("Fog lifting. Wind rising. ", ""));
    come_home(&mut fleet, MATE);
    end(fleet, &before);
}

#[test]
fn a_loose_edit_keeps_its_side_of_one_that_crossed_it() {
    let mut fleet = at_sea("Day 1.\n");
    fleet.create(SHIP, "notes");
    fleet.isolate(&[SHIP]);
    let notes = fleet.read(SHIP, "notes").unwrap();
    fleet.append_to(SHIP, &notes, "Anything at all.");
    fleet.splice(SHIP, 0..0, "(ship) ");
    fleet.splice(MATE, 0..0, "(mate) ");
    let without_the_ships = fleet.backup(MATE);
    fleet.connect(&[SHIP, MATE]);
    fleet.run_to_the_moment(|fleet| fleet.text(SHIP).contains("mate"));
    let before = fleet.text(SHIP);
    assert_eq!(before, "(mate) (ship) Day 1.\n");
    fleet.append(SHIP, "");
    fleet.lose_a_commit(SHIP, "Anything at all");
    fleet.restore(MATE, &without_the_ships);
    come_home(&mut fleet, MATE);
    end(fleet, &before);
}

#[test]
fn a_document_whose_every_edit_is_lost_still_exists_everywhere() {
    let mut fleet = alone_at_sea("Day 1.\n");
    fleet.create(SHIP, "notes");
    (0..8).for_each(|_| {
        fleet.append(SHIP, ".");
        restart(&mut fleet, SHIP);
    });
    fleet.stop(SHIP);
    assert!(fleet.damage(SHIP, Harm::Unreadable, &[Region::Slot(Kind::Journal.slot(1))]));
    end(fleet, "Day 1.\n........");
}

#[test]
fn a_damaged_base_on_a_removed_ship_scatters_no_edits() {
    let mut fleet = alone_at_sea("Tank 2: OPEN\nTank 3: OPEN\nTank 4: OPEN\n");
    fleet.splice(SHIP, 21..25, "CLOSED");
    fleet.splice(SHIP, 8..12, "LEAKING");
    fleet.flip_a_bit(SHIP, "Tank 4");
    fleet.agree(SHORE[0], Order::Remove(vec![SHIP, MATE]));
    fleet.append(SHORE[0], "x");
    fleet.delete(SHORE[0], "x");
    fleet.settle();
    come_home(&mut fleet, SHIP);
    assert_eq!((outcomes(&mut fleet, SHIP), fleet.losses(SHIP)), (vec![Outcome::Exact; 2], Vec::new()));
    end(fleet, "Tank 2: LEAKING\nTank 3: CLOSED\nTank 4: OPEN\n");
}

/// The ship deletes a line that only its mate has besides, and loses the commit with this text while the mate is off.
fn delete_the_mates_line_and_lose(text: &str) {
    let mut fleet = at_sea("Day 1.\n");
    fleet.create(SHIP, "notes");
    fleet.append(MATE, "Route is safe.\n");
    fleet.run_for(MOMENT);
    let notes = fleet.read(SHIP, "notes").unwrap();
    fleet.append_to(SHIP, &notes, "Anything at all.");
    fleet.delete(SHIP, "Route is safe.\n");
    fleet.run_for(MOMENT);
    fleet.stop(MATE);
    fleet.lose_a_commit(SHIP, text);
    come_home(&mut fleet, SHIP);
    end(fleet, "Day 1.\n");
}

#[test]
fn a_delete_of_a_shipmates_line_survives_damage_elsewhere() {
    delete_the_mates_line_and_lose("Anything at all");
}

#[test]
fn a_delete_whose_target_was_lost_takes_effect_when_that_comes_back() {
    delete_the_mates_line_and_lose("Route is safe");
}

/// The append of "-41 C" as `reading-1` is named as lost. Its retry changes nothing, and a new id puts it back, once.
pub fn assert_the_reading_takes_a_new_id(fleet: &mut Fleet, peer: usize) {
    let before = fleet.text(peer);
    let retry = Request::Append { doc: Fleet::LOG.into(), id: "reading-1".into(), text: "-41 C".into() };
    assert_eq!((fleet.ask(peer, &retry), fleet.text(peer)), (Some(Err(Rejection::EditLost)), before));
    assert!(fleet.losses(peer).iter().any(|loss| matches!(&loss.what, Lost::Edit { id, .. } if id == "reading-1")));
    let again = fleet.append_as(peer, "reading-1 again", "-41 C").unwrap();
    assert_eq!(fleet.append_as(peer, "reading-1 again", "-41 C"), Some(again));
}

#[test]
fn a_lost_edit_is_put_back_only_under_a_new_id() {
    let mut fleet = alone_at_sea("Day 1.\n");
    fleet.append_as(SHIP, "reading-1", "-41 C").unwrap();
    fleet.flip_a_bit(SHIP, "-41 C");
    come_home(&mut fleet, SHIP);
    restart(&mut fleet, SHIP);
    fleet.settle();
    assert_the_reading_takes_a_new_id(&mut fleet, SHIP);
    assert_eq!(fleet.text(SHIP), "Day 1.\n-41 C");
}

#[test]
fn a_retry_waits_for_a_neighbour_that_may_have_the_lost_edit() {
    let mut fleet = at_sea("Day 1.\n");
    let ids = fleet.append_as(SHIP, "reading-1", "-41 C").unwrap();
    fleet.run_for(MOMENT);
    fleet.flip_a_bit(SHIP, "-41 C");
    fleet.start(SHIP);
    assert_eq!(fleet.append_as(SHIP, "reading-1", "-41 C"), None);
    fleet.settle();
    assert_eq!(fleet.append_as(SHIP, "reading-1", "-41 C"), Some(ids));
}

#[test]
fn a_loss_is_remembered_until_it_is_dismissed() {
    let mut fleet = alone_at_sea("Day 1.\n");
    fleet.append(SHIP, "Day 2.\n");
    fleet.flip_a_bit(SHIP, "Day 2");
    come_home(&mut fleet, SHIP);
    fleet.crash(SHIP, Crash::PowerLoss);
    come_home(&mut fleet, SHIP);
    let losses = fleet.losses(SHIP);
    assert_eq!((losses.len(), lost_edits(&mut fleet, SHIP)), (2, 1));
    fleet.dismiss_losses(SHIP, losses[0].number);
    restart(&mut fleet, SHIP);
    assert_eq!(fleet.losses(SHIP), losses[1..]);
}

#[test]
fn damage_to_any_other_slot_loses_no_edit() {
    use Kind::*;
    for kind in [Metadata, Progress, Ledger, Base, Receipts] {
        for harm in [Harm::FlipBit, Harm::Unreadable, Harm::Vanish] {
            let mut fleet = alone_at_sea("Day 1.\nEnd.");
            fleet.insert_after(SHIP, "Day 1.\n", "Day 2.\n");
            for _ in 0..8 {
                // By now the receipts have left the layers.
                fleet.create(SHIP, &fleet.elapsed().as_secs().to_string());
                fleet.run_for(MOMENT);
                restart(&mut fleet, SHIP);
            }
            fleet.stop(SHIP);
            assert!(fleet.damage(SHIP, harm, &[Region::Slot(kind.slot(0))]), "{kind:?}");
            end(fleet, "Day 1.\nDay 2.\nEnd.");
        }
    }
}

#[test]
fn a_document_that_has_lost_both_copies_of_its_name_comes_back_and_its_edits_are_handed_back() {
    let mut fleet =
        Fleet::new(Plan { documents: vec![("soundings".into(), "12 m. ".into())], ..Plan::new(&[0, 1, 2, 3], "") });
    fleet.agree(SHORE[0], Order::SetVoters(SHORE.to_vec()));
    fleet.isolate(&[SHIP]);
    let now = fleet.read(SHIP, "soundings").unwrap();
    fleet.append_to(SHIP, &now, "9 m.");
    fleet.flip_a_bit(SHIP, "soundings");
    come_home(&mut fleet, SHIP);
    assert_eq!(fleet.read(SHIP, "soundings").unwrap().text, "12 m. ");
    assert!(fleet.losses(SHIP).iter().any(|loss| loss.what == Lost::Text("12 m. 9 m.".into())));
    fleet.assert_promises_kept();
}

#[test]
fn cold_damage_is_found_and_mended_though_nobody_reads_it() {
    let mut fleet = Fleet::new(Plan { audit_chance: 0.0, ..Plan::new(&[0, 1, 2], "Day 1.\n") });
    fleet.settle();
    assert!(fleet.damage(2, Harm::FlipBit, &[Region::Text(b"Day 1")]));
    fleet.settle();
    assert_eq!(fleet.counts().get("base by snapshot"), Some(&1));
    fleet.assert_promises_kept();
}

/// Peer 0 has the only copy of `log`, and that is damaged. Peer 1 has just joined.
fn joined_without_the_log() -> Fleet {
    let documents = vec![(Fleet::LOG.into(), "Day 1.\n".into()), ("ice".into(), "thin".into())];
    let mut fleet = Fleet::new(Plan { founders: 1, documents, ..Plan::new(&[0, 1], "") });
    fleet.settle();
    fleet.flip_a_bit(0, "Day 1");
    fleet.start(0);
    fleet.join(1, 0);
    fleet.settle();
    fleet
}

#[test]
fn a_document_that_nobody_can_supply_holds_up_no_newcomer_and_no_cleanup() {
    let mut fleet = joined_without_the_log();
    assert_eq!((fleet.state(1), fleet.damaged(1)), (Some(State::Member), vec![Fleet::LOG.to_owned()]));
    let ice = fleet.read(1, "ice").unwrap();
    assert!(ice.confirmed && ice.text == "thin");
    fleet.edit(1, &ice, vec![driftline_text::Splice { position: 0, deleted: 4, inserted: "thick".into() }]);
    fleet.settle();
    assert_eq!((fleet.read(0, "ice").unwrap().text.as_str(), fleet.markers(0)), ("thick", 0));
}

#[test]
fn an_operator_replaces_a_document_that_nobody_can_supply() {
    let mut fleet = joined_without_the_log();
    fleet.agree(0, Order::GiveUp(Fleet::LOG.into()));
    fleet.append(0, "From the backup.");
    assert!(fleet.run_until(Fleet::is_at_rest));
    restart(&mut fleet, 1);
    assert_eq!(fleet.text(1), "From the backup.");
}

#[test]
fn a_peer_that_turns_up_with_a_document_that_was_given_up_agrees_and_keeps_its_text() {
    let mut fleet = alone_at_sea("Day 1.\n");
    fleet.append(SHIP, "Day 2.\n");
    SHORE.into_iter().for_each(|peer| fleet.flip_a_bit(peer, "Day 1"));
    SHORE.into_iter().for_each(|peer| fleet.start(peer));
    fleet.agree(SHORE[0], Order::GiveUp(Fleet::LOG.into()));
    fleet.append(SHORE[0], "Anew.");
    fleet.settle();
    [SHIP, MATE].into_iter().for_each(|peer| come_home(&mut fleet, peer));
    fleet.append(SHIP, " Home.");
    assert!(fleet.run_until(Fleet::is_at_rest));
    fleet.peers().for_each(|peer| assert_eq!(fleet.text(peer), "Anew. Home."));
    assert_eq!(fleet.losses(SHIP)[0].what, Lost::GivenUp("Day 1.\nDay 2.\n".into()));
}

#[test]
fn a_retired_peer_that_has_forgotten_a_renumbering_reports_each_edit_once_and_by_its_first_ids() {
    for seconds in 0..12 {
        let mut fleet = at_sea("Day 1.\n");
        fleet.append(SHIP, "Man overboard.\n");
        fleet.run_for(MOMENT);
        fleet.crash(MATE, Crash::Kill);
        fleet.start(MATE);
        fleet.splice(SHIP, 0..0, "Ship's log\n");
        fleet.settle();
        fleet.lose_a_commit(MATE, "Man overboard");
        fleet.agree(SHORE[0], Order::Retire(vec![SHIP]));
        come_home(&mut fleet, SHIP);
        restart(&mut fleet, SHIP);
        come_home(&mut fleet, MATE);
        assert!(fleet.counts().contains_key("stranded changes renumbered"));

        // In some of these runs its ledger goes back to before the renumbering, and a later commit has the new ids.
        fleet.run_for(Duration::from_secs(seconds));
        fleet.damage(SHIP, Harm::FlipBit, &[Region::Log]);
        come_home(&mut fleet, SHIP);
        assert_eq!(outcomes(&mut fleet, SHIP), [Outcome::Refused, Outcome::Unchecked]);
        end(fleet, "Ship's log\nDay 1.\n");
    }
}

/// The peer is killed between the write of its delete and the sync, and its next start reads that all the same.
#[test]
fn a_document_that_has_lost_its_name_is_handed_back_without_what_was_deleted_unanswered() {
    let mut deletes = 0;
    for seed in 0..16 {
        let mut fleet = Fleet::new(Plan { seed, ..Plan::new(&[0, 1], "Day 1.") });
        let [ada, ship] = [0, 1];
        fleet.seat(ada, &[ada]);
        fleet.isolate(&[ship]);
        fleet.append(ship, " Fog lifts.");
        restart(&mut fleet, ship);
        let now = fleet.read(ship, Fleet::LOG).unwrap();
        assert!(fleet.damage(ship, Harm::FlipBit, &[Region::BothCopies(Kind::Metadata.slot(0))]));
        // The frame is written, and its sync fails.
        fleet.crash_after(ship, 1);
        let is_saved = fleet.edit(ship, &now, vec![Splice { position: 7, deleted: 4, inserted: "".into() }]);
        come_home(&mut fleet, ship);
        deletes +=
            usize::from(!is_saved && fleet.losses(ship).iter().any(|it| it.what == Lost::Text("Day 1. lifts.".into())));
        fleet.assert_promises_kept();
    }
    assert!(deletes > 0);
}

/// With the store's head goes the index of its layers, and that leaves no hole in a journal. The ship runs on, and takes another edit from
/// the same stream. Which flush leaves the first edit in a layer depends on how much has been written since.
#[test]
fn an_edit_that_came_after_the_store_lost_its_head_is_carried_without_its_author() {
    for pastes in 0..8 {
        let thresholds = Thresholds { flush_bytes: 2000, ..Thresholds::USUAL };
        let mut fleet = Fleet::new(Plan { thresholds, ..Plan::new(&[0, 1, 2, 3, 3], "Day 1.") });
        fleet.agree(SHORE[0], Order::SetVoters(SHORE.to_vec()));
        fleet.create(SHIP, "cargo");
        fleet.settle();
        fleet.isolate(&[SHIP, MATE]);
        fleet.splice(MATE, 0..0, "Fog. ");
        fleet.run_for(MOMENT);
        for _ in 0..pastes {
            let cargo = fleet.read(SHIP, "cargo").unwrap();
            assert!(fleet.append_to(SHIP, &cargo, &"flour ".repeat(700)));
            fleet.run_for(MOMENT);
        }
        assert!(fleet.damage(SHIP, Harm::Unreadable, &[Region::BothCopies(Kind::Head.slot(0))]));
        fleet.append(MATE, " Ice.");
        fleet.run_to_the_moment(|fleet| fleet.text(SHIP).contains("Ice."));
        fleet.stop(MATE);
        fleet.crash(SHIP, Crash::Kill);
        come_home(&mut fleet, SHIP);
        assert_eq!(fleet.text(SHORE[0]), "Fog. Day 1. Ice.", "after {pastes} pastes");
        end(fleet, "Fog. Day 1. Ice.");
    }
}

/// The ship's entry for the second edit refers back to the first, so the lost commit takes both. Their author still has them.
#[test]
fn an_edit_whose_entry_refers_into_a_lost_commit_is_reported_and_comes_with_its_author() {
    let mut fleet = at_sea("Day 1.");
    fleet.splice(MATE, 0..0, "Fog. ");
    fleet.run_for(MOMENT);
    assert!(fleet.damage(SHIP, Harm::FlipBit, &[Region::Text(b"Fog. ")]));
    fleet.insert_after(SHIP, "Day", " no.");
    fleet.append(MATE, " Ice.");
    fleet.run_to_the_moment(|fleet| fleet.text(SHIP).contains("Ice."));
    fleet.stop(MATE);
    fleet.keep_away(Some(MATE));
    fleet.crash(SHIP, Crash::Kill);
    come_home(&mut fleet, SHIP);
    assert_eq!(fleet.text(SHORE[0]), "Day no. 1.");
    assert!(fleet.losses(SHIP).iter().any(|loss| loss.what == Lost::Unknown));
    assert_eq!(fleet.judge_so_far().failures, Vec::<String>::new());
    fleet.keep_away(None);
    end(fleet, "Fog. Day no. 1. Ice.");
}

/// The head is gone, so only the log has the name of the new document, until a second blow takes that.
fn after_an_edit_went_with_its_documents_name() -> Fleet {
    let mut fleet = alone_at_sea("Day 1.");
    restart(&mut fleet, SHIP);
    assert!(fleet.damage(SHIP, Harm::Unreadable, &[Region::BothCopies(Kind::Head.slot(0))]));
    fleet.create(SHIP, "soundings");
    assert!(fleet.damage(SHIP, Harm::FlipBit, &[Region::Text(b"soundings")]));
    let now = fleet.read(SHIP, "soundings").unwrap();
    assert!(fleet.append_to(SHIP, &now, "40 m"));
    fleet.crash(SHIP, Crash::Kill);
    fleet.start(SHIP);
    assert!(fleet.losses(SHIP).iter().any(|it| it.what == Lost::Text("40 m".into())));
    fleet.retry(SHIP);
    fleet.peers().for_each(|peer| come_home(&mut fleet, peer));
    fleet
}

#[test]
fn the_retry_of_an_edit_that_went_with_its_documents_name_waits_and_then_takes_effect_once() {
    after_an_edit_went_with_its_documents_name().assert_promises_kept();

    let mut fleet = after_an_edit_went_with_its_documents_name();
    let request = Request::Append { doc: "soundings".into(), id: edit_id(1), text: "40 m".into() };
    fleet.create(SHIP, "soundings");
    (0..2).for_each(|_| assert!(matches!(fleet.ask(SHIP, &request), Some(Ok(_)))));
    assert_eq!(fleet.read(SHIP, "soundings").unwrap().text, "40 m");
}

#[test]
fn the_retry_of_a_lost_edit_deletes_nothing() {
    let mut fleet = alone_at_sea("wind 40 kn");
    let patch = |position, deleted, inserted: &str| Splice { position, deleted, inserted: inserted.into() };
    let patches = vec![patch(0, 0, "Gale: "), patch(11, 2, "55")];
    let request = Request::Edit { doc: Fleet::LOG.into(), id: "gale".into(), base: None, patches: patches.clone() };
    assert!(matches!(fleet.ask(SHIP, &request), Some(Ok(_))));
    fleet.flip_a_bit(SHIP, "Gale: ");
    come_home(&mut fleet, SHIP);
    fleet.insert_after(SHORE[0], "wind ", "NW ");
    fleet.settle();
    assert_eq!(fleet.ask(SHIP, &request), Some(Err(Rejection::EditLost)));
    fleet.delete(SHIP, "NW ");
    assert_eq!(fleet.ask(SHIP, &request), Some(Err(Rejection::EditLost)));
    assert_eq!((fleet.text(SHIP), lost_edits(&mut fleet, SHIP)), ("wind 40 kn".into(), 1));
    let anew = Request::Edit { doc: Fleet::LOG.into(), id: "gale again".into(), base: None, patches };
    (0..2).for_each(|_| assert!(matches!(fleet.ask(SHIP, &anew), Some(Ok(_)))));
    assert_eq!(fleet.text(SHIP), "Gale: wind 55 kn");
}

/// The soundings are typed on an old copy, and go into the journal. With its base damaged too, the ship cannot refresh that copy.
#[test]
fn an_edit_that_only_an_old_copy_still_has_is_not_lost() {
    let (mut fleet, [_, ship, ..]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[ship]);
    fleet.splice(ship, 0..0, "Petrel. ");
    remove_and_outrun(&mut fleet, &[ship]);
    call_ashore(&mut fleet, ship);
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |it| it.health().stranded) > Some(0));
    let held = fleet.inspect(ship, |it| it.held());
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |it| it.held()) > held);
    fleet.isolate(&[ship]);
    fleet.run_for(Duration::from_secs(60));
    let ids = fleet.append_as(ship, "entry", " Soundings.");
    fleet.stop(ship);
    assert!(fleet.damage(ship, Harm::Vanish, &[Kind::Base, Kind::Journal].map(|kind| Region::Slot(kind.slot(0)))));
    fleet.start(ship);
    fleet.run_for(Duration::from_secs(300));
    assert_eq!(lost_edits(&mut fleet, ship), 0);
    assert_eq!(fleet.append_as(ship, "entry", " Soundings."), ids);
    assert_eq!(fleet.text(ship).matches("Soundings").count(), 1);
    come_home(&mut fleet, ship);
    fleet.peers().for_each(|peer| assert_eq!(fleet.text(peer).matches("Soundings").count(), 1));
}

/// The ship's edits are stranded, and then these slots vanish.
fn stranded_and_vanished(kinds: &[Kind]) -> (Fleet, usize) {
    let (mut fleet, [_, ship, ..]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[ship]);
    fleet.append(ship, " Petrel.");
    remove_and_outrun(&mut fleet, &[ship]);
    call_ashore(&mut fleet, ship);
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |it| it.health().stranded) > Some(0));
    fleet.isolate(&[ship]);
    fleet.stop(ship);
    let places = Vec::from_iter(kinds.iter().map(|kind| Region::Slot(kind.slot(0))));
    assert!(fleet.damage(ship, Harm::Vanish, &places));
    fleet.start(ship);
    fleet.run_for(Duration::from_secs(300));
    (fleet, ship)
}

#[test]
fn the_text_of_a_stranded_edit_that_has_vanished_is_handed_back_once_and_is_shown_no_more() {
    for kinds in [&[Kind::Stranded][..], &[Kind::Stranded, Kind::Base]] {
        let (mut fleet, ship) = stranded_and_vanished(kinds);
        assert_eq!(lost_edits(&mut fleet, ship), 1);
        let has_it = |what: &Lost| matches!(what, Lost::Text(text) if text.contains("Petrel"));
        assert_eq!(fleet.losses(ship).iter().filter(|loss| has_it(&loss.what)).count(), 1, "{kinds:?}");
        assert!(fleet.read(ship, "log").is_none_or(|it| !it.text.contains("Petrel")), "{kinds:?}");
        fleet.retry(ship);
        come_home(&mut fleet, ship);
        fleet.assert_promises_kept();
    }
}
