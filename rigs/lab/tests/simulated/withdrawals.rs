//! When edits are withdrawn, what users have deleted stays away, and what they have seen stays in sight.

use crate::reports::{call_ashore, fleet_with_a_vessel, hear_from, outcomes, remove_and_outrun, run_until_caught_up};
use driftline_lab::fleet::{Crowding, Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::Inspector;
use driftline_protocol::api::Outcome;
use driftline_protocol::config::Thresholds;
use driftline_protocol::ledger::EpochKind;
use driftline_text::Splice;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::time::Duration;

#[test]
fn a_saved_delete_stays_though_a_revoked_peer_had_deleted_the_same_a_moment_before() {
    deleted_by_a_thief_first(Thresholds::USUAL);
}

#[test]
fn it_stays_though_the_view_has_let_go_of_those_markers() {
    deleted_by_a_thief_first(Thresholds { view_bytes: 0, ..Thresholds::TINY });
}

fn deleted_by_a_thief_first(thresholds: Thresholds) {
    let (mut fleet, [base, ship, thief]) =
        (Fleet::new(Plan { thresholds, ..Plan::new(&[0, 1, 1], "ab1234cdEF") }), [0, 1, 2]);
    fleet.seat(base, &[base]);
    fleet.toggle_watch(ship, Fleet::LOG, true);
    fleet.isolate(&[ship, thief]);
    let read = fleet.read(ship, Fleet::LOG).unwrap();
    fleet.delete(thief, "F");
    fleet.delete(thief, "b1234c");
    assert!(fleet.run_until(|fleet| fleet.text(ship) == "adE"));
    fleet.run_for(Duration::from_secs(5));
    assert!(fleet.edit_from(ship, &read, Splice { position: 2, deleted: 4, inserted: "".into() }));
    fleet.isolate(&[thief]);
    fleet.agree(base, Order::Revoke(vec![thief]));
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "abcdEF");
    fleet.assert_promises_kept();
}

#[test]
fn a_revoked_peers_text_stays_deleted_when_a_shipmate_has_carried_the_delete() {
    let (mut fleet, [base, camp, ship, mate, thief]) = Fleet::with_text([0, 1, 2, 2, 2], "Day 1.");
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship, mate, thief]);
    fleet.append(thief, " Safe.");
    fleet.settle();
    fleet.delete(ship, " Safe.");
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    fleet.agree(base, Order::Revoke(vec![thief]));
    fleet.settle();
    fleet.isolate(&[mate]);
    fleet.connect(&[base, camp, mate]);
    fleet.settle();
    fleet.splice(camp, 0..0, "Camp. ");
    fleet.isolate(&[camp]);
    fleet.connect(&[camp, ship]);
    fleet.run_for(Duration::from_secs(120));
    assert_eq!(fleet.text(ship), "Camp. Day 1. Ice.");
    fleet.heal();
    fleet.settle();
    fleet.assert_promises_kept();
}

#[test]
fn a_shipmates_edits_stay_in_sight_while_they_are_withdrawn() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship, mate]);
    fleet.delete(ship, " Fog.");
    fleet.append(ship, " Ice.");
    remove_and_outrun(&mut fleet, &[ship, mate]);
    fleet.isolate(&[ship]);
    call_ashore(&mut fleet, mate);
    fleet.run_to_the_moment(|fleet| {
        assert!(fleet.text(mate).ends_with("Day 1. Ice."), "{}", fleet.text(mate));
        fleet.text(base) == "Log. Day 1. Ice."
    });
    fleet.heal();
    fleet.settle();
    fleet.assert_promises_kept();
}

#[test]
fn refused_text_is_kept_as_its_author_last_saw_it() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, "Fuel: 5");
    fleet.delete(ship, "5");
    fleet.append(ship, "6 t");
    fleet.insert_after(ship, "Fuel", " left");
    fleet.agree(base, Order::Revoke(vec![ship]));
    fleet.settle();
    fleet.heal();
    fleet.settle();
    for peer in [ship, mate] {
        let mut parts = Vec::from_iter(fleet.reports(peer).into_iter().flat_map(|report| report.remains));
        parts.sort();
        assert_eq!(parts, [(6, "Fuel"), (10, " left"), (15, ": "), (17, "6 t")].map(|(at, text)| (at, text.into())));
    }
}

/// The camp has shown an edit that died with a thief's. It has heard of that from the hut, and neither reaches the council.
fn a_bystander_types() -> (Fleet, [usize; 2]) {
    let (mut fleet, [base, writer, camp, hut, thief]) = Fleet::with_text([0, 1, 2, 3, 4], "Day 1.");
    fleet.seat(base, &[base]);
    fleet.isolate(&[writer, camp, thief]);
    fleet.append(thief, " Safe.");
    fleet.settle();
    fleet.append(writer, " Ice.");
    fleet.settle();
    fleet.agree(base, Order::Revoke(vec![thief]));
    fleet.settle();
    fleet.isolate(&[hut]);
    fleet.isolate(&[camp]);
    fleet.connect(&[camp, hut]);
    fleet.run_for(Duration::from_secs(600));
    fleet.splice(camp, 0..0, "Camp. ");
    fleet.run_for(Duration::from_secs(3600));
    (fleet, [camp, hut])
}

#[test]
fn a_bystander_needs_only_the_council_to_leave_its_old_copy() {
    let (mut fleet, [camp, hut]) = a_bystander_types();
    fleet.connect(&[0, camp, hut]);
    fleet.settle();
    assert_eq!(fleet.text(hut), "Camp. Day 1. Ice.");
    fleet.heal();
    fleet.settle();
    fleet.assert_promises_kept();
}

#[test]
fn a_bystanders_edit_neither_waits_with_anothers_withdrawn_one_nor_is_reported() {
    let (mut fleet, [camp, hut]) = a_bystander_types();
    assert!(fleet.text(hut).starts_with("Camp. "), "it waits for the council");
    fleet.heal();
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, camp), [(" Safe.".into(), Outcome::Refused)]);
    fleet.assert_promises_kept();
}

/// The ship is admitted and loses the council. Its old copy is refreshed from the camp's.
fn return_and_refresh(fleet: &mut Fleet, ship: usize, camp: usize) {
    call_ashore(fleet, ship);
    let has_returned = |it: &mut Inspector| it.ledger().unwrap().history().last().unwrap().event == EpochKind::Returned;
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, has_returned) == Some(true));
    fleet.isolate(&[ship]);
    fleet.isolate(&[camp]);
    fleet.connect(&[ship, camp]);
    fleet.run_for(Duration::from_secs(600));
}

/// That moves the ship's passage. It types on, and so does the camp. Gives what the ship is told.
fn types_on_after_a_refresh(meanwhile: impl FnOnce(&mut Fleet, usize), text: &str) -> Vec<Outcome> {
    let (mut fleet, [base, ship, _, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice");
    fleet.append(ship, " ahead.");
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.delete(base, " Fog.");
    fleet.settle();
    return_and_refresh(&mut fleet, ship, camp);
    assert_eq!(fleet.text(ship), "Day 1. Ice ahead.");
    fleet.append(ship, " Sun.");
    meanwhile(&mut fleet, camp);
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), text);
    let told = outcomes(&mut fleet, ship).into_iter().map(|(_, outcome)| outcome).collect();
    fleet.assert_promises_kept();
    told
}

#[test]
fn an_edit_has_not_moved_if_its_anchor_moved_before_it_was_typed() {
    let told = types_on_after_a_refresh(|_, _| {}, "Day 1. Ice ahead. Sun.");
    assert_eq!(told, [Outcome::Moved, Outcome::Moved, Outcome::Exact]);
}

/// The refresh puts the ice after the snow's marker, and the re-issue before it. Nobody can see that.
#[test]
fn an_edit_has_not_moved_if_its_passage_only_changes_sides_with_deleted_text() {
    let (mut fleet, [base, ship, _, camp]) = fleet_with_a_vessel("Day 1. Fog. Calm.");
    fleet.isolate(&[ship]);
    fleet.insert_after(ship, "Fog.", " Snow.");
    fleet.delete(ship, " Snow.");
    fleet.append(ship, " Ice");
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.delete(base, " Fog. Calm.");
    fleet.settle();
    return_and_refresh(&mut fleet, ship, camp);
    assert_eq!(fleet.text(ship), "Day 1. Ice");
    fleet.append(ship, " ahead.");
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Day 1. Ice ahead.");
    assert_eq!(outcomes(&mut fleet, ship)[2..], [(" Ice".into(), Outcome::Moved), (" ahead.".into(), Outcome::Exact)]);
    fleet.assert_promises_kept();
}

/// The passage loses a neighbour that it only got after the last edit was typed.
#[test]
fn an_edit_is_exact_though_text_came_and_went_before_its_passage() {
    let comes_and_goes = |fleet: &mut Fleet, camp| {
        fleet.insert_after(camp, "Day 1.", " Bay.");
        fleet.run_for(Duration::from_secs(60));
        fleet.isolate(&[camp]);
        call_ashore(fleet, camp);
        fleet.settle();
        fleet.delete(0, " Bay.");
        fleet.settle();
    };
    let told = types_on_after_a_refresh(comes_and_goes, "Day 1. Ice ahead. Sun.");
    assert_eq!(told[2], Outcome::Exact, "it is where it was typed");
}

/// The passage moved in an earlier return, before the last edit was typed. Both have died again, and the mate is to bring
/// them home while the ship is away.
fn a_moved_passage_dies_again() -> (Fleet, [usize; 3]) {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1. Fog.");
    let stranded = |fleet: &mut Fleet| fleet.inspect(ship, |it| it.health().stranded);
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.delete(base, " Fog.");
    fleet.settle();
    fleet.isolate(&[mate]);
    call_ashore(&mut fleet, ship);
    fleet.run_to_the_moment(|fleet| stranded(fleet) > Some(0));
    fleet.run_to_the_moment(|fleet| stranded(fleet) == Some(0));
    fleet.isolate(&[ship]);
    fleet.connect(&[ship, mate]);
    fleet.append(ship, " ahead.");
    remove_and_outrun(&mut fleet, &[ship, mate]);
    assert!(!fleet.text(base).contains("Ice"));
    fleet.isolate(&[ship]);
    (fleet, [base, ship, mate])
}

fn told_of_the_last_edit(mut fleet: Fleet, ship: usize) -> Outcome {
    fleet.settle();
    fleet.heal();
    fleet.settle();
    let told = outcomes(&mut fleet, ship)[1].1;
    fleet.assert_promises_kept();
    told
}

/// The ship cannot tell whether that was before its edit came home or after. Either way, what it typed beside has gone.
#[test]
fn an_edit_is_moved_if_its_footing_goes_before_its_author_has_looked() {
    let told = [None, Some(" 1.")].map(|deleted| {
        let (mut fleet, [base, ship, mate]) = a_moved_passage_dies_again();
        call_ashore(&mut fleet, mate);
        fleet.settle();
        assert!(fleet.text(base).ends_with("Day 1. Ice ahead."));
        deleted.into_iter().for_each(|words| fleet.delete(base, words));
        told_of_the_last_edit(fleet, ship)
    });
    assert_eq!(told, [Outcome::Exact, Outcome::Moved]);
}

/// The last edit is typed into a passage whose left neighbour the mate has deleted aboard. The shore deletes that too.
#[test]
fn an_edit_is_exact_if_a_shipmate_had_deleted_the_text_before_its_passage() {
    let told = [false, true].map(|is_deleted_ashore| {
        let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
        let is_stranded = |fleet: &mut Fleet, peer| fleet.inspect(peer, |it| it.health().stranded) > Some(0);
        fleet.isolate(&[ship, mate]);
        fleet.append(ship, " Ice ahead.");
        remove_and_outrun(&mut fleet, &[ship, mate]);
        fleet.heal();
        fleet.run_to_the_moment(|fleet| is_stranded(fleet, ship) && is_stranded(fleet, mate));
        // The crew catches up from the camp, and its claim reaches no voter.
        fleet.isolate(&[ship, mate, camp]);
        fleet.settle();
        fleet.isolate(&[ship, mate]);
        fleet.delete(mate, " Fog.");
        if is_deleted_ashore {
            fleet.delete(base, " Fog.");
        }
        fleet.settle();
        assert_eq!(fleet.text(ship), "Log. Day 1. Ice ahead.");
        fleet.insert_after(ship, " Ice", " far");
        fleet.isolate(&[ship]);
        call_ashore(&mut fleet, mate);
        fleet.settle();
        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.text(base), "Log. Day 1. Ice far ahead.");
        outcomes(&mut fleet, ship)[1].1
    });
    assert_eq!(told[0], Outcome::Exact);
    assert_eq!(told[1], Outcome::Exact, "it is where it was typed");
}

#[test]
fn it_has_moved_if_more_text_went_after_it_was_typed() {
    for is_deleted_aboard in [false, true] {
        let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1. Fog.");
        let is_stranded = |fleet: &mut Fleet, peer| fleet.inspect(peer, |it| it.health().stranded) > Some(0);
        fleet.isolate(&[ship, mate]);
        fleet.append(ship, " Ice ahead.");
        remove_and_outrun(&mut fleet, &[ship, mate]);
        fleet.heal();
        fleet.run_to_the_moment(|fleet| is_stranded(fleet, ship) && is_stranded(fleet, mate));
        fleet.isolate(&[ship, mate]);
        fleet.settle();
        fleet.delete(mate, " Fog.");
        fleet.settle();
        fleet.insert_after(ship, " Ice", " far");
        fleet.settle();
        if is_deleted_aboard {
            fleet.delete(ship, " 1.");
            fleet.append(mate, " Sun.");
        }
        fleet.delete(base, " 1. Fog.");
        fleet.settle();
        fleet.isolate(&[ship]);
        call_ashore(&mut fleet, mate);
        fleet.settle();
        fleet.heal();
        fleet.settle();
        assert!(fleet.text(base).starts_with("Log. Day Ice far ahead."));
        assert_eq!(outcomes(&mut fleet, ship)[1], (" far".into(), Outcome::Moved), "aboard too: {is_deleted_aboard}");
    }
}

#[test]
fn it_has_moved_if_that_text_went_before_the_mate_issued_the_passage() {
    for has_heard in [false, true] {
        let (mut fleet, [base, ship, mate]) = a_moved_passage_dies_again();
        let is_stranded = |fleet: &mut Fleet| fleet.inspect(mate, |it| it.health().stranded) > Some(0);
        fleet.delete(base, " 1.");
        fleet.settle();
        call_ashore(&mut fleet, mate);
        if has_heard {
            fleet.run_to_the_moment(is_stranded);
            run_until_caught_up(&mut fleet, mate);
            fleet.isolate(&[mate]);
            fleet.run_for(Duration::from_secs(600));
            assert!(is_stranded(&mut fleet) && !fleet.text(mate).contains(" 1."), "its old copy is refreshed");
            call_ashore(&mut fleet, mate);
        }
        assert_eq!(told_of_the_last_edit(fleet, ship), Outcome::Moved, "{has_heard}");
    }
}

#[test]
fn it_has_if_its_anchor_moves_again_at_a_refresh_or_at_the_end() {
    let at_a_refresh = |fleet: &mut Fleet, camp| {
        fleet.delete(camp, " 1.");
        fleet.run_for(Duration::from_secs(600));
    };
    assert_eq!(types_on_after_a_refresh(at_a_refresh, "Day Ice ahead. Sun."), [Outcome::Moved; 3]);
    assert_eq!(types_on_after_a_refresh(|fleet, _| fleet.delete(0, " 1."), "Day Ice ahead. Sun."), [Outcome::Moved; 3]);
}

#[test]
fn a_saved_delete_stays_though_it_was_based_on_a_preview_that_lacked_the_revoked_peers() {
    let (base, hut, thief, ship) = (0, 1, 2, 3);
    let thresholds = Thresholds { preview_markers: 0, ..Thresholds::USUAL };
    let mut fleet = Fleet::new(Plan { thresholds, audit_chance: 0.0, ..Plan::new(&[0, 1, 2, 3], "01234") });
    fleet.agree(base, Order::SetVoters(vec![base]));
    fleet.crowd(ship, Crowding { kbit: 4, queue: Duration::from_secs(2), transfers: [false; 2] });
    fleet.settle();
    fleet.stop(ship);
    let mut rng = SmallRng::seed_from_u64(1);
    let draft =
        (0..10_000).map(|at| Splice { position: 5 + rng.random_range(0..=at), deleted: 0, inserted: "x".into() });
    let empty = fleet.read(base, Fleet::LOG).unwrap();
    fleet.edit(base, &empty, draft.collect());
    fleet.settle();
    fleet.isolate(&[thief]);
    fleet.insert_after(thief, &"x".repeat(5000), "Safe. ");
    fleet.delete(thief, "01234");
    fleet.delete(base, &"x".repeat(10_000));
    fleet.append(base, "Ice.");
    fleet.settle();

    fleet.isolate(&[base]);
    fleet.start(ship);
    fleet.toggle_watch(ship, Fleet::LOG, true);
    fleet.run_to_the_moment(|fleet| fleet.text(ship).contains("Ice."));
    fleet.connect(&[hut, thief, ship]);
    fleet.run_to_the_moment(|fleet| fleet.text(hut).contains("Safe."));
    fleet.run_for(Duration::from_secs(15));
    assert_eq!(fleet.inspect(ship, |it| it.is_preview(Fleet::LOG)), Some(true));
    let read = fleet.read(ship, Fleet::LOG).unwrap();
    assert_eq!(read.text, "01234Ice.");
    assert!(fleet.run_until(|fleet| !fleet.text(ship).contains("01234")));
    let is_saved = fleet.edit_from(ship, &read, Splice { position: 0, deleted: 5, inserted: "".into() });
    fleet.agree(base, Order::Revoke(vec![thief]));
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), if is_saved { "Ice." } else { "01234Ice." });
    fleet.assert_promises_kept();
}

/// The second edit is typed on the old copy, so no claim says that it moved. The third is typed in its new place, and all die again.
#[test]
fn an_edit_has_not_moved_with_an_anchor_that_moved_in_an_earlier_return() {
    let (mut fleet, [base, ship, ..]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship]);
    fleet.splice(ship, 0..0, "Petrel. ");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.delete(base, " Fog.");
    fleet.settle();
    call_ashore(&mut fleet, ship);
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |it| it.health().stranded) > Some(0));
    fleet.append(ship, " Ice");
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |it| it.health().stranded) == Some(0));
    fleet.isolate(&[ship]);
    fleet.append(ship, " ahead.");
    remove_and_outrun(&mut fleet, &[ship]);
    assert!(!fleet.text(base).contains("Ice"));
    fleet.heal();
    fleet.settle();
    let told = outcomes(&mut fleet, ship);
    assert_eq!(told[1..], [(" Ice".into(), Outcome::Moved), (" ahead.".into(), Outcome::Exact)]);
    fleet.assert_promises_kept();
}

/// The ice is typed after the day, and dies once for each of `comes`, which comes to stand before it, and then once more.
/// Before that last return the shore deletes what is `gone`. The ship may restart while the ice is stranded a second time.
fn ice_dies_again(comes: &[&str], gone: &[&str], restarts: bool) -> Outcome {
    let (mut fleet, [base, _, _, ship, camp, hut]) = Fleet::with_text([0, 1, 2, 3, 4, 5], "Day 1.");
    let stranded = |fleet: &mut Fleet| fleet.inspect(ship, |it| it.health().stranded);
    fleet.seat(base, &[0, 1, 2]);
    fleet.isolate(&[ship]);
    fleet.insert_after(ship, "Day 1.", " Ice.");
    for round in 0..=comes.len() {
        let mut removed = vec![ship];
        if let Some(words) = comes.get(round) {
            let messenger = [camp, hut][round];
            fleet.splice(base, 0..0, "Calm, calm. ");
            fleet.append(base, words);
            fleet.settle();
            fleet.isolate(&[messenger]);
            fleet.connect(&[ship, messenger]);
            fleet.settle();
            assert!(fleet.text(ship).ends_with(&format!("{words} Ice.")));
            removed.push(messenger);
        } else {
            gone.iter().for_each(|words| fleet.delete(base, words));
        }
        fleet.isolate(&[ship]);
        remove_and_outrun(&mut fleet, &removed);
        call_ashore(&mut fleet, ship);
        fleet.run_to_the_moment(|fleet| stranded(fleet) > Some(0));
        if restarts && round == 1 {
            fleet.isolate(&[ship]);
            fleet.stop(ship);
            fleet.start(ship);
            fleet.settle();
            call_ashore(&mut fleet, ship);
        }
        fleet.run_to_the_moment(|fleet| stranded(fleet) == Some(0));
        fleet.isolate(&[ship]);
    }
    fleet.heal();
    fleet.settle();
    assert!(fleet.text(base).ends_with("Day Fog. Ice."));
    outcomes(&mut fleet, ship)[0].1
}

#[test]
fn an_edit_that_dies_again_has_moved_if_what_it_was_typed_after_is_gone() {
    assert_eq!(ice_dies_again(&[" Fog."], &[" 1."], false), Outcome::Moved);
    for restarts in [false, true] {
        assert_eq!(ice_dies_again(&[" Fog.", " Hail."], &[" 1.", " Hail."], restarts), Outcome::Moved);
    }
}

/// The ice is typed at the very start. Its first issue anchors it in the fog, which came to stand before it meanwhile.
#[test]
fn an_edit_that_dies_twice_is_not_moved_with_an_anchor_that_its_author_never_saw() {
    let told = [false, true].map(|dies_twice| {
        let (mut fleet, [base, ship, _, camp]) = fleet_with_a_vessel("Day 1.");
        let stranded = |fleet: &mut Fleet| fleet.inspect(ship, |it| it.health().stranded);
        fleet.isolate(&[ship]);
        fleet.splice(ship, 0..0, "Ice. ");
        fleet.append(base, " Calm.");
        fleet.splice(base, 0..0, "Fog. ");
        fleet.settle();
        fleet.isolate(&[camp]);
        fleet.connect(&[ship, camp]);
        fleet.settle();
        assert_eq!(fleet.text(ship), "Fog. Ice. Day 1. Calm.");
        fleet.isolate(&[ship]);
        fleet.agree(base, Order::Remove(vec![ship, camp]));
        fleet.append(base, " Sun.");
        fleet.settle();
        if dies_twice {
            call_ashore(&mut fleet, ship);
            fleet.run_to_the_moment(|fleet| stranded(fleet) > Some(0));
            fleet.run_to_the_moment(|fleet| stranded(fleet) == Some(0));
            fleet.isolate(&[ship]);
            fleet.agree(base, Order::Remove(vec![ship]));
        }
        fleet.delete(base, "Fog. ");
        fleet.settle();
        call_ashore(&mut fleet, ship);
        fleet.settle();
        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.text(base), "Ice. Day 1. Calm. Sun.");
        outcomes(&mut fleet, ship)[0].1
    });
    assert_eq!(told[0], Outcome::Exact);
    assert_eq!(told[1], Outcome::Exact, "it is where it was typed");
}

/// The ship has the ice before the shore's words, and its mate, which brings it home, has it after them.
#[test]
fn an_edit_whose_anchor_is_deleted_follows_the_nearest_text_on_its_left_past_its_right_neighbour() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, " Ice. No.");
    fleet.splice(base, 0..0, "Our log. ");
    fleet.append(base, " Thick fog. Calm.");
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.isolate(&[camp]);
    fleet.connect(&[mate, camp]);
    fleet.settle();
    assert_eq!(fleet.text(mate), "Our log. Day 1. Thick fog. Calm. Ice. No.");
    remove_and_outrun(&mut fleet, &[ship, mate, camp]);
    hear_from(&mut fleet, 2, &[ship]);
    fleet.run_for(Duration::from_secs(600));
    assert_eq!(fleet.text(ship), "Log. Our log. Day 1. Ice. No. Thick fog. Calm.");
    fleet.isolate(&[ship]);
    // The same edit deletes stranded text, so it is stranded too.
    let now = fleet.read(ship, Fleet::LOG).unwrap();
    let patch = |position, deleted, text: &str| Splice { position, deleted, inserted: text.into() };
    assert!(fleet.edit(ship, &now, vec![patch(40, 0, " Snow."), patch(25, 4, "")]));
    assert_eq!(fleet.text(ship), "Log. Our log. Day 1. Ice. Thick fog. Snow. Calm.");
    fleet.connect(&[base, 1, mate]);
    fleet.settle();
    fleet.connect(&[base, 1, 2, mate, camp]);
    fleet.settle();
    assert_eq!(fleet.text(base), "Log. Our log. Day 1. Thick fog. Calm. Ice. No.");
    fleet.delete(base, " Thick fog.");
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Log. Our log. Day 1. Calm. Ice. Snow.");
    assert_eq!(outcomes(&mut fleet, ship)[1], (" Snow.".into(), Outcome::Moved));
    fleet.assert_promises_kept();
}

/// The first issue anchors the ice in the sun, which came between it and the fog. It dies again, and the shore deletes the
/// fog. A start has the ship look at its edits while that one is stranded. Gives what it is told.
fn dies_twice_and_loses_its_first_anchor(restarts: bool) -> Outcome {
    let (mut fleet, [base, ship, _, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    let stranded = |fleet: &mut Fleet| fleet.inspect(ship, |it| it.health().stranded);
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    fleet.splice(base, 0..0, "Log. ");
    fleet.append(base, " Sun.");
    fleet.settle();
    fleet.isolate(&[camp]);
    fleet.connect(&[ship, camp]);
    fleet.settle();
    assert_eq!(fleet.text(ship), "Log. Day 1. Fog. Sun. Ice.");
    fleet.isolate(&[ship]);
    remove_and_outrun(&mut fleet, &[ship, camp]);
    call_ashore(&mut fleet, ship);
    fleet.run_to_the_moment(|fleet| stranded(fleet) > Some(0));
    fleet.run_to_the_moment(|fleet| stranded(fleet) == Some(0));
    fleet.isolate(&[ship]);
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.delete(base, " Fog.");
    fleet.settle();
    assert!(!fleet.text(base).contains("Ice"));
    call_ashore(&mut fleet, ship);
    fleet.run_to_the_moment(|fleet| stranded(fleet) > Some(0));
    if restarts {
        fleet.stop(ship);
        fleet.start(ship);
    }
    fleet.settle();
    assert_eq!(fleet.text(base), "Log. Log. Day 1. Sun. Ice.");
    outcomes(&mut fleet, ship)[0].1
}

#[test]
fn a_look_between_two_issues_keeps_the_first_anchor() {
    assert_eq!(dies_twice_and_loses_its_first_anchor(false), Outcome::Moved);
    assert_eq!(dies_twice_and_loses_its_first_anchor(true), Outcome::Moved, "its anchor was deleted");
}
