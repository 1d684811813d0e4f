//! An emptying takes what its operator saw, and nothing else.

use crate::damage::{MATE, SHIP, SHORE, at_sea};
use crate::names::{collisions, file, leave_the_ship_behind, list, meet, rename, trash, write};
use crate::rules::the_story_needs;
use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_protocol::api::{Collided, Filing, Lost, Rejection};
use driftline_protocol::store::Kind;
use driftline_rules::Rule;
use std::time::Duration;

const BASE: usize = SHORE[0];
/// If two ships return so many seconds apart, the shore restores their document in between.
const TIME_TO_RESTORE: u64 = 7200;

fn empty(fleet: &mut Fleet, peer: usize, doc: &str) {
    trash(fleet, peer, doc);
    assert_eq!(file(fleet, peer, Filing::Empty { doc: None, seen: vec![] }), [doc]);
    (0..2).for_each(|_| fleet.settle());
}

fn handed_back(fleet: &mut Fleet, peer: usize) -> Vec<Lost> {
    fleet.inspect(peer, |it| it.losses().map(|loss| loss.what.clone()).collect()).unwrap()
}

#[test]
fn an_old_emptying_spares_a_new_document_with_the_same_name_and_text() {
    the_story_needs(Rule::EmptyOnlyWhatWasSeen, || {
        let mut fleet = at_sea("Day 1. Fog.");
        leave_the_ship_behind(&mut fleet);
        write(&mut fleet, BASE, "checklist", "Close valve 3.");
        empty(&mut fleet, BASE, "checklist");
        write(&mut fleet, SHIP, "checklist", "Close valve 3.");
        (0..2).for_each(|_| meet(&mut fleet));
        assert_eq!(collisions(&mut fleet, BASE), [Collided::EditedInTrash]);
        file(&mut fleet, BASE, Filing::Restore { doc: "checklist".into() });
        assert_eq!(list(&mut fleet, BASE), ["checklist: Close valve 3.", "log: Day 1."]);
        assert_eq!(handed_back(&mut fleet, SHIP), []);
        fleet.assert_promises_kept();
    });
}

#[test]
fn no_report_quotes_an_emptied_document() {
    let mut fleet = at_sea("Day 1. Fog.");
    fleet.keep_history();
    leave_the_ship_behind(&mut fleet);
    fleet.append(SHIP, " hunter2");
    meet(&mut fleet);
    assert_eq!(fleet.reports(SHIP)[0].text, " hunter2");
    empty(&mut fleet, BASE, "log");
    assert!(fleet.run_until(|fleet| fleet.reports(SHIP)[0].text == "…"));
    fleet.assert_promises_kept();
}

#[test]
fn an_erasure_clears_the_free_space_after_the_text_that_a_ship_has_put_aside_is_gone() {
    let mut fleet = at_sea("hunter2 Day 1. Fog.");
    fleet.stop(MATE);
    leave_the_ship_behind(&mut fleet);
    fleet.append(SHIP, " Ice.");
    fleet.delete(BASE, "hunter2 ");
    assert!(fleet.erase_history(BASE, Fleet::LOG));
    trash(&mut fleet, BASE, "log");
    fleet.run_for(Duration::from_secs(3600));
    fleet.heal();
    let is_aside = |fleet: &mut Fleet| fleet.slots_on_disk(SHIP, &[Kind::Losses]).contains(&Kind::Losses.slot(9));
    assert!(fleet.run_until(is_aside));
    let mut cleared = 0;
    assert!(fleet.run_until(|fleet| {
        cleared = if is_aside(fleet) { fleet.counts()["free space cleared"] } else { cleared };
        !is_aside(fleet)
    }));
    fleet.run_for(Duration::from_secs(3600));
    assert!(fleet.counts()["free space cleared"] > cleared);
}

#[test]
fn emptying_by_name_is_refused_for_an_edit_that_came_after_the_list() {
    the_story_needs(Rule::EmptyOnlyWhatWasSeen, || {
        let mut fleet = at_sea("Day 1.");
        let look = |fleet: &mut Fleet| Filing::Empty {
            doc: Some("log".into()),
            seen: Vec::from_iter(fleet.shelves(BASE).unwrap().trash[0].contents),
        };
        trash(&mut fleet, BASE, "log");
        for text in [" Soundings.", " Ice."] {
            let stale = look(&mut fleet);
            fleet.append(SHIP, text);
            meet(&mut fleet);
            assert_eq!(fleet.file(BASE, stale), Some(Err(Rejection::EditedUnseen)));
        }
        let fresh = look(&mut fleet);
        assert_eq!(file(&mut fleet, BASE, fresh), ["log"]);
        (0..2).for_each(|_| meet(&mut fleet));
        assert_eq!(fleet.text(SHIP), "");
    });
}

#[test]
fn a_document_that_two_operators_empty_apart_loses_its_text_whoever_had_more_of_it() {
    for writer in [BASE, SHIP] {
        let mut fleet = at_sea("Day 1.");
        fleet.append(writer, " More.");
        [BASE, SHIP].into_iter().for_each(|peer| empty(&mut fleet, peer, "log"));
        (0..2).for_each(|_| meet(&mut fleet));
        assert_eq!((fleet.text(MATE), fleet.shelves(MATE).unwrap().trash), (String::new(), vec![]));
        fleet.assert_promises_kept();
    }
}

/// The ship does its `work` while the shore empties the log, and loses power so long after it is back in reach.
fn cross_an_emptying(work: fn(&mut Fleet), power_cut: Duration) -> Vec<Lost> {
    let mut fleet = at_sea("Day 1. Fog.");
    work(&mut fleet);
    leave_the_ship_behind(&mut fleet);
    empty(&mut fleet, BASE, "log");
    assert_eq!(fleet.text(BASE), "");
    fleet.heal();
    fleet.run_to_the_moment(|fleet| {
        fleet.inspect(BASE, |it| it.ledger().unwrap().roster().members().count()) > Some(SHORE.len())
    });
    fleet.run_for(power_cut);
    fleet.crash(SHIP, Crash::PowerLoss);
    fleet.start(SHIP);
    meet(&mut fleet);
    let back = handed_back(&mut fleet, SHIP);
    assert!(!fleet.text(BASE).contains("Fog."), "what the shore had deleted is back");
    fleet.assert_promises_kept();
    back
}

#[test]
fn a_removed_ship_gets_back_the_whole_of_an_emptied_document_that_it_has_edited() {
    the_story_needs(Rule::HandBackEmptied, || {
        for seconds in [0, 1, 2, 3, 5, 8, 600] {
            let back = cross_an_emptying(|fleet| fleet.append(SHIP, " Ice."), Duration::from_secs(seconds));
            assert_eq!(back, [Lost::Emptied("Day 1. Fog. Ice.".into())]);
        }
    });
}

#[test]
fn a_removed_ship_gets_back_the_whole_of_an_emptied_document_that_it_has_renamed() {
    the_story_needs(Rule::HandBackEmptied, || {
        for seconds in [0, 1, 2, 3, 5, 8, 600] {
            let back = cross_an_emptying(|fleet| rename(fleet, SHIP, "log", "kept"), Duration::from_secs(seconds));
            assert_eq!(back, [Lost::Emptied("Day 1. Fog.".into())]);
        }
    });
}

#[test]
fn a_removed_ship_keeps_nothing_of_an_emptied_document_that_it_has_left_alone() {
    assert_eq!(cross_an_emptying(|fleet| write(fleet, SHIP, "ice", "Floes."), Duration::from_secs(600)), []);
}

#[test]
fn a_damaged_document_in_the_trash_does_not_stop_the_rest_from_being_emptied() {
    let (mut fleet, [hut]) = Fleet::with_text([0], "Day 1.");
    write(&mut fleet, hut, "ice", "Floes and bergs.");
    ["log", "ice"].into_iter().for_each(|doc| trash(&mut fleet, hut, doc));
    fleet.run_for(Duration::from_secs(2 * 86_400));
    fleet.flip_a_bit(hut, "Floes and bergs.");
    fleet.start(hut);
    fleet.run_for(Duration::from_secs(600));
    let named = Filing::Empty { doc: Some("ice".into()), seen: vec![] };
    assert_eq!(fleet.file(hut, named), Some(Err(Rejection::Damaged)));
    assert_eq!(file(&mut fleet, hut, Filing::Empty { doc: None, seen: vec![] }), ["log"]);
}

/// In the first history the ship's text should follow the rename, and in the second it should not. No peer can tell which it was.
#[test]
fn a_rename_leaves_the_same_edits_whether_a_ship_began_its_document_before_or_after_it() {
    let histories = [true, false].map(|is_ship_first| {
        let mut fleet = at_sea("Day 1.");
        write(&mut fleet, BASE, "draft", "Prime the pump.");
        for is_ships_turn in [is_ship_first, !is_ship_first] {
            match is_ships_turn {
                true => write(&mut fleet, SHIP, "draft", "Soundings."),
                false => rename(&mut fleet, BASE, "draft", "manual"),
            }
        }
        [BASE, SHIP].map(|peer| (fleet.inspect(peer, |it| it.have().clone()), list(&mut fleet, peer)))
    });
    assert_eq!(histories[0], histories[1]);
}

/// The ship does by hand what a peer would have to do by itself, to part the two documents.
#[test]
fn to_move_a_ships_text_out_of_a_renamed_document_strands_a_shipmates_correction() {
    for is_moved in [false, true] {
        let mut fleet = at_sea("Day 1.");
        write(&mut fleet, BASE, "draft", "Prime the pump.");
        rename(&mut fleet, BASE, "draft", "manual");
        write(&mut fleet, SHIP, "draft", "Depth 12 m.");
        fleet.settle();
        let replace = |fleet: &mut Fleet, peer, doc, old: &str, new: &str| {
            let now = fleet.read(peer, doc).unwrap();
            let position = now.text.find(old).unwrap();
            fleet.edit(peer, &now, vec![driftline_text::Splice { position, deleted: old.len(), inserted: new.into() }]);
        };
        fleet.stop(SHIP);
        replace(&mut fleet, MATE, "draft", "12", "3");
        fleet.settle();
        fleet.stop(MATE);
        fleet.start(SHIP);
        meet(&mut fleet);
        if is_moved {
            replace(&mut fleet, SHIP, "draft", "Depth 12 m.", "");
            write(&mut fleet, SHIP, "soundings", "Depth 12 m.");
        }
        fleet.start(MATE);
        meet(&mut fleet);
        let all = list(&mut fleet, BASE).join("\n");
        assert_eq!([all.contains("Depth 12 m."), all.contains("Depth 3 m.")], [is_moved, !is_moved], "{all}");
    }
}

/// It should list two documents.
#[test]
fn known_issue_a_new_document_joins_one_that_was_made_under_its_name_and_renamed_meanwhile() {
    let mut fleet = at_sea("Day 1.");
    write(&mut fleet, BASE, "draft", "Prime the pump.");
    rename(&mut fleet, BASE, "draft", "manual");
    write(&mut fleet, SHIP, "draft", "Soundings.");
    meet(&mut fleet);
    assert!(list(&mut fleet, SHIP).iter().any(|it| it.starts_with("manual") && it.contains("Soundings.")));
}

#[test]
fn a_removed_ship_puts_back_the_text_that_was_emptied_just_as_it_knew_it() {
    let mut fleet = at_sea("Day 1. Fog.");
    fleet.append(SHIP, " Ice.");
    fleet.agree(BASE, driftline_lab::host::Order::Remove(vec![SHIP, MATE]));
    empty(&mut fleet, BASE, "log");
    assert_eq!(fleet.text(BASE), "");
    meet(&mut fleet);
    assert_eq!(fleet.text(BASE), "Day 1. Fog. Ice.");
    fleet.assert_promises_kept();
}

#[test]
fn so_does_one_that_wrote_it_and_typed_straight_on_at_sea() {
    let (mut fleet, [base, ship]) = Fleet::with_text([0, 1], "Day 1.");
    fleet.seat(base, &[base]);
    fleet.append(ship, " Fog.");
    fleet.run_for(Duration::from_secs(40));
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    fleet.agree(base, driftline_lab::host::Order::Remove(vec![ship]));
    empty(&mut fleet, base, "log");
    meet(&mut fleet);
    assert_eq!(fleet.text(base), "Day 1. Fog. Ice.");
    fleet.assert_promises_kept();
}

/// The ship corrects a manual and the mate adds to it, apart, while the shore empties it. Its text once `peers` return in turn.
fn emptied_manual_after_the_return_of(peers: &[usize], seconds_apart: u64) -> String {
    let mut fleet = at_sea("Set 45 psi. Open valve 3. Drain.");
    fleet.isolate(&[SHIP]);
    fleet.splice(SHIP, 4..6, "60");
    fleet.delete(SHIP, " Open valve 3.");
    fleet.append(MATE, " Note.");
    [SHIP, MATE].into_iter().for_each(|peer| fleet.stop(peer));
    fleet.agree(BASE, driftline_lab::host::Order::Remove(vec![SHIP, MATE]));
    empty(&mut fleet, BASE, "log");
    assert_eq!(fleet.text(BASE), "");
    fleet.heal();
    for &peer in peers {
        fleet.start(peer);
        fleet.run_for(Duration::from_secs(seconds_apart));
        if seconds_apart == TIME_TO_RESTORE && peer == peers[0] {
            file(&mut fleet, BASE, Filing::Restore { doc: "log".into() });
            fleet.settle();
        }
    }
    fleet.run_for(Duration::from_secs(3600));
    let (back, as_it_read) = (handed_back(&mut fleet, SHIP), |end| [Lost::Emptied(format!("Set 60 psi. Drain.{end}"))]);
    let may_have_met = peers.contains(&MATE) && seconds_apart < 60;
    assert!(back == as_it_read("") || may_have_met && back == as_it_read(" Note."), "{back:?}");
    let text = fleet.text(BASE);
    fleet.assert_promises_kept();
    text
}

#[test]
fn a_ship_puts_back_its_corrected_text_after_the_trash_was_emptied() {
    assert_eq!(emptied_manual_after_the_return_of(&[SHIP], 0), "Set 60 psi. Drain.");
}

#[test]
fn the_edits_of_two_ships_stand_in_their_places_in_an_emptied_document_whichever_returns_first() {
    for peers in [[SHIP, MATE], [MATE, SHIP]] {
        for seconds in [0, 2, 5, 3600, TIME_TO_RESTORE] {
            assert_eq!(emptied_manual_after_the_return_of(&peers, seconds), "Set 60 psi. Drain. Note.");
        }
    }
}

#[test]
fn an_emptied_document_is_put_back_though_a_reader_has_brought_the_ships_edits_home_first() {
    let mut fleet = Fleet::new(Plan { founders: 2, ..Plan::new(&[0, 1, 1], "Set 45 psi.") });
    let [base, ship, reader] = [0, 1, 2];
    fleet.seat(base, &[base]);
    fleet.join_as_reader(reader, base);
    fleet.settle();
    fleet.isolate(&[ship, reader]);
    fleet.splice(ship, 4..6, "60");
    fleet.settle();
    fleet.stop(ship);
    fleet.agree(base, driftline_lab::host::Order::Remove(vec![ship, reader]));
    empty(&mut fleet, base, "log");
    meet(&mut fleet);
    fleet.start(ship);
    fleet.run_for(Duration::from_secs(3600));
    assert_eq!(fleet.text(base), "Set 60 psi.");
    fleet.assert_promises_kept();
}

/// Nobody else has touched the text, so it should have no conflict.
#[test]
fn a_correction_in_text_that_was_put_back_is_no_conflict() {
    let mut fleet = at_sea("Set to 45 psi.\nOpen the bypass.\n");
    fleet.agree(BASE, driftline_lab::host::Order::Remove(vec![SHIP, MATE]));
    empty(&mut fleet, BASE, "log");
    fleet.splice(SHIP, 7..9, "55");
    meet(&mut fleet);
    file(&mut fleet, BASE, Filing::Restore { doc: "log".into() });
    fleet.settle();
    assert_eq!(fleet.text(BASE), "Set to 55 psi.\nOpen the bypass.\n");
    // The author's review follows the notes by a second, and its seal must then cross the link.
    fleet.run_for(std::time::Duration::from_secs(10));
    assert_eq!(fleet.conflicts(BASE).unwrap().len(), 0);
}

/// Each is shut until then, and has an hour.
fn return_to_an_emptied_log(fleet: &mut Fleet, ships: &[usize]) {
    ships.iter().for_each(|&ship| fleet.stop(ship));
    fleet.heal();
    fleet.agree(BASE, driftline_lab::host::Order::Remove(ships.into()));
    empty(fleet, BASE, "log");
    for &ship in ships {
        fleet.start(ship);
        fleet.run_for(Duration::from_secs(3600));
    }
}

#[test]
fn the_edits_of_a_ship_that_had_sailed_a_line_earlier_follow_when_another_puts_the_text_back() {
    let (mut fleet, [base, early, late]) = Fleet::with_text([0, 1, 2], "Set 45 psi. Open the bypass. End.");
    fleet.seat(base, &[base]);
    fleet.isolate(&[early]);
    fleet.splice(early, 4..6, "60");
    fleet.delete(early, " Open the bypass.");
    fleet.stop(early);
    fleet.append(base, " PS.");
    fleet.settle();
    fleet.isolate(&[late]);
    fleet.append(late, " Ice.");
    return_to_an_emptied_log(&mut fleet, &[early, late]);
    assert_eq!(fleet.text(base), "Set 60 psi. End. PS. Ice.");
    fleet.assert_promises_kept();
}

#[test]
fn a_shipmates_correction_follows_a_line_that_putting_back_has_moved() {
    let (mut fleet, [base, first, second, mate]) = Fleet::with_text([0, 1, 2, 2], "Head. End.");
    fleet.seat(base, &[base]);
    fleet.isolate(&[first]);
    fleet.append(first, " Ice.");
    fleet.stop(first);
    fleet.isolate(&[second, mate]);
    fleet.insert_after(second, "Head.", " Vent at 30 bar.");
    fleet.settle();
    fleet.stop(second);
    fleet.splice(mate, 14..16, "4");
    return_to_an_emptied_log(&mut fleet, &[first, second, mate]);
    assert_eq!(fleet.text(base), "Head. Vent at 4 bar. End. Ice.");
}

#[test]
fn a_backup_whose_rename_had_come_home_does_not_publish_an_emptied_document() {
    let mut fleet = at_sea("Day 1. Fog.");
    fleet.stop(MATE);
    rename(&mut fleet, SHIP, "log", "medical");
    leave_the_ship_behind(&mut fleet);
    let backup = fleet.backup(SHIP);
    (0..2).for_each(|_| meet(&mut fleet));
    empty(&mut fleet, BASE, "medical");
    fleet.restore_copy(SHIP, &backup);
    fleet.start(SHIP);
    (0..2).for_each(|_| meet(&mut fleet));
    assert_eq!(handed_back(&mut fleet, SHIP), [Lost::Emptied("Day 1. Fog.".into())]);
    assert_eq!(collisions(&mut fleet, BASE), []);
    assert_eq!(list(&mut fleet, BASE), [""; 0]);
}
