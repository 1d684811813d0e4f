//! An `exact` needs evidence, and a final report stays as it is.

use crate::damage::restart;
use crate::reports::{
    call_ashore, fleet_with_a_vessel, hear_from, outcomes, remove_and_outrun, run_until_caught_up, run_until_claimed,
};
use driftline_lab::fleet::Fleet;
use driftline_lab::host::Order;
use driftline_protocol::api::Outcome::{self, AlreadyGone, Exact, Moved, Unchecked};
use driftline_protocol::api::State;
use std::time::Duration;

/// Each outcome, and whether it is provisional.
fn told(fleet: &mut Fleet, peer: usize) -> Vec<(Outcome, bool)> {
    let all = fleet.reports(peer);
    fleet.inspect(peer, |it| Vec::from_iter(all.iter().map(|one| (one.outcome, it.is_provisional(one))))).unwrap()
}

/// The ship corrects a line that the shore deletes, and makes one edit elsewhere. Its mate hands them in, while the camp
/// holds up cleanup.
fn handed_in_by_a_mate() -> (Fleet, [usize; 3]) {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Tank 2: OPEN. Tank 3: OPEN. Fog.");
    fleet.keep_away(Some(camp));
    fleet.isolate(&[ship, mate]);
    fleet.insert_after(ship, "Tank 3: ", "NOT ");
    fleet.delete(ship, "Tank 3: ");
    fleet.append(ship, " Ice.");
    fleet.settle();
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.delete(base, "Tank 3: OPEN. ");
    fleet.settle();
    fleet.isolate(&[ship]);
    call_ashore(&mut fleet, mate);
    fleet.settle();
    assert_eq!(fleet.text(base), "Tank 2: OPEN. NOT Fog. Ice.");
    (fleet, [ship, mate, camp])
}

#[test]
fn an_edit_that_a_shipmate_handed_in_is_unchecked_only_if_cleanup_has_taken_the_evidence() {
    for (cleanup_passes, due) in [(false, [Moved, AlreadyGone, Exact]), (true, [Unchecked, Unchecked, Exact])] {
        let (mut fleet, [ship, mate, camp]) = handed_in_by_a_mate();
        if cleanup_passes {
            fleet.keep_away(None);
            fleet.connect(&[0, 1, 2, mate, camp]);
            fleet.settle();
            assert_eq!(fleet.markers(0), 0);
        }
        fleet.heal();
        fleet.settle();
        assert_eq!(told(&mut fleet, ship), due.map(|outcome| (outcome, false)));
        fleet.assert_promises_kept();
    }
}

/// As `scenarios/early-removal.toml` does on real processes.
#[test]
fn a_delete_that_arrived_and_was_in_no_cut_at_the_removal_is_unchecked_once_cleanup_has_passed() {
    let (mut fleet, [base, ship, ..]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.delete(ship, " Fog.");
    fleet.run_to_the_moment(|fleet| fleet.text(base) == "Day 1.");
    fleet.isolate(&[ship]);
    remove_and_outrun(&mut fleet, &[ship]);
    assert_eq!(fleet.markers(base), 0);
    fleet.heal();
    fleet.settle();
    assert_eq!(told(&mut fleet, ship), [(Unchecked, false)]);
    fleet.assert_promises_kept();
}

#[test]
fn a_laptop_that_cannot_catch_up_calls_nothing_exact() {
    for order in [Order::Retire, Order::Revoke] {
        let (mut fleet, [ship, ..]) = handed_in_by_a_mate();
        fleet.agree(0, order(vec![ship]));
        fleet.heal();
        fleet.settle();
        assert_eq!(told(&mut fleet, ship), [(Unchecked, false); 3]);
        fleet.assert_promises_kept();
    }
}

/// The camp's delete comes after the ship's first look, and before any cut has the ship's edit.
#[test]
fn an_exact_is_not_final_before_a_look_at_the_cut_that_has_its_edit() {
    let (mut fleet, [base, ship, ..]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.heal();
    run_until_caught_up(&mut fleet, ship);
    fleet.run_to_the_moment(|fleet| !fleet.reports(ship).is_empty());
    assert!(!fleet.text(base).contains("Ice"));
    fleet.delete(base, " Fog.");
    fleet.settle();
    assert_eq!(told(&mut fleet, ship), [(Moved, false)]);
    fleet.assert_promises_kept();
}

#[test]
fn a_final_report_stays_final_through_another_return() {
    let (mut fleet, [base, ship, _, camp]) = fleet_with_a_vessel("Day 1.");
    fleet.keep_away(Some(camp));
    for (earlier, words) in [" Ice.", " Fog."].into_iter().enumerate() {
        fleet.isolate(&[ship]);
        fleet.append(ship, words);
        fleet.agree(base, Order::Remove(vec![ship]));
        fleet.settle();
        fleet.heal();
        fleet.run_to_the_moment(|fleet| {
            let told = told(fleet, ship);
            assert_eq!(told[..earlier], vec![(Exact, false); earlier]);
            told.get(earlier) == Some(&(Exact, false))
        });
    }
    fleet.assert_promises_kept();
}

#[test]
fn a_move_is_provisional_while_its_edit_can_still_be_refused() {
    let (mut fleet, [base, ship, _, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    fleet.delete(base, " Fog.");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| !fleet.reports(ship).is_empty());
    fleet.isolate(&[ship]);
    assert_eq!(told(&mut fleet, ship), [(Moved, true)]);
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.run_for(Duration::from_secs(5));
    hear_from(&mut fleet, camp, &[ship]);
    fleet.heal();
    fleet.settle();
    assert_eq!(told(&mut fleet, ship), [(Moved, false)]);
    fleet.assert_promises_kept();
}

#[test]
fn an_edit_that_goes_along_with_a_moved_anchor_has_moved() {
    for mate_carries in [false, true] {
        let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1. Fog.");
        fleet.isolate(&[ship, mate]);
        for (peer, words) in [(mate, " Ice"), (ship, " ahead"), (ship, ".")] {
            fleet.append(peer, words);
            fleet.settle();
        }
        fleet.insert_after(ship, "Day 1", "0");
        fleet.delete(base, " Fog.");
        remove_and_outrun(&mut fleet, &[ship, mate]);
        fleet.isolate(&[ship]);
        call_ashore(&mut fleet, if mate_carries { mate } else { ship });
        fleet.settle();
        fleet.heal();
        fleet.settle();
        assert_eq!(outcomes(&mut fleet, ship), [(" ahead".into(), Moved), (".".into(), Moved), ("0".into(), Exact)]);
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_refusal_that_a_shipmate_can_still_undo_is_provisional() {
    for is_retired in [false, true] {
        let (mut fleet, [base, ship, ..]) = fleet_with_a_vessel("Day 1.");
        fleet.isolate(&[ship]);
        fleet.append(ship, " Ice.");
        fleet.agree(base, if is_retired { Order::Retire(vec![ship]) } else { Order::Revoke(vec![ship]) });
        fleet.settle();
        fleet.heal();
        fleet.settle();
        assert_eq!(told(&mut fleet, ship), [(Outcome::Refused, is_retired)]);
    }
}

/// The ship keeps its edits for a look at its first return. They die after that, and it holds the mate's versions
/// before it has let go of its own.
#[test]
fn a_look_that_was_due_before_an_edit_died_does_not_make_its_report_final() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.keep_away(Some(camp));
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, " Ice");
    fleet.append(ship, " ahead.");
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.delete(base, " Fog.");
    fleet.settle();
    fleet.isolate(&[mate]);
    call_ashore(&mut fleet, ship);
    fleet.run_to_the_moment(|fleet| fleet.state(ship) == Some(State::Rejoining));
    fleet.isolate(&[ship]);
    fleet.splice(ship, 0..0, "Petrel. ");
    fleet.keep_away(None);
    fleet.connect(&[0, 1, 2, camp]);
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.connect(&[0, 1, 2, mate, camp]);
    fleet.settle();
    assert!(fleet.counts().contains_key("carried for another"));

    fleet.heal();
    fleet.settle();
    assert!(outcomes(&mut fleet, ship).contains(&(" ahead.".into(), Moved)));
    fleet.assert_promises_kept();
}

/// A member deletes the ship's anchor, and the shore shows that before the ship's edit comes. Both are removed before a cut
/// has either edit, and the ship returns first.
#[test]
fn a_members_delete_is_a_rival_though_it_is_removed_soon_after() {
    for (is_aboard, in_one_entry) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
        let rival = if is_aboard { mate } else { camp };
        fleet.isolate(&[ship]);
        fleet.append(ship, " Ice.");
        fleet.delete(rival, " Fog.");
        fleet.run_to_the_moment(|fleet| fleet.text(base) == "Day 1.");
        fleet.heal();
        fleet.run_to_the_moment(|fleet| [base, ship, rival].iter().all(|&peer| fleet.text(peer) == "Day 1. Ice."));
        fleet.isolate(&[ship]);
        fleet.isolate(&[rival]);
        if in_one_entry {
            fleet.agree(base, Order::Remove(vec![ship, rival]));
        } else {
            fleet.order(base, Order::Remove(vec![ship]));
            fleet.agree(base, Order::Remove(vec![rival]));
        }
        fleet.settle();
        call_ashore(&mut fleet, ship);
        fleet.settle();
        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.text(base), "Day 1. Ice.");
        assert_eq!(told(&mut fleet, ship), [(Moved, false)], "aboard: {is_aboard}, in one entry: {in_one_entry}");
        fleet.assert_promises_kept();
    }
}

/// The camp and the ship are both out of the fleet, and meet after each has edited the same line.
#[test]
fn the_delete_of_a_removed_peer_of_another_site_is_a_rival() {
    for cleanup_passes in [false, true] {
        let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
        fleet.keep_away((!cleanup_passes).then_some(mate));
        fleet.isolate(&[ship]);
        fleet.isolate(&[camp]);
        fleet.append(ship, " Ice.");
        fleet.delete(camp, " Fog.");
        remove_and_outrun(&mut fleet, &[ship, camp]);
        fleet.connect(&[ship, camp]);
        assert!(fleet.run_until(|fleet| fleet.text(ship) == "Day 1. Ice."));
        fleet.isolate(&[camp]);
        call_ashore(&mut fleet, ship);
        fleet.settle();
        assert_eq!(fleet.text(base), "Log. Day 1. Ice.");
        assert_eq!(told(&mut fleet, ship), [(Moved, false)]);
        fleet.assert_promises_kept();
    }
}

/// The ship acknowledges a cut that has its mate's delete of its anchor, and is cut off before one has its edit. So cleanup
/// takes the marker before its last look. But that cut has shown that the mate never saw the edit.
#[test]
fn a_shipmates_delete_is_a_rival_if_a_cut_has_it_and_lacks_the_edit() {
    let (mut fleet, [base, hut, depot, ship, mate, cook, camp]) =
        Fleet::with_text([0, 1, 2, 3, 3, 3, 4], "Day 1. Fog.");
    fleet.seat(base, &[base, hut, depot]);
    fleet.keep_away(Some(camp));
    fleet.isolate(&[ship]);
    fleet.isolate(&[mate, cook]);
    fleet.append(ship, " Ice.");
    fleet.delete(mate, " Fog.");
    fleet.settle();

    // The cook shows the ship the delete, and the mate goes home without the ship's edit.
    fleet.isolate(&[mate]);
    fleet.connect(&[ship, cook]);
    fleet.agree(base, Order::Remove(vec![ship, mate, cook]));
    fleet.settle();
    fleet.isolate(&[cook]);
    call_ashore(&mut fleet, mate);
    fleet.settle();

    // The ship's row reaches the base, while the council can make no further cut.
    call_ashore(&mut fleet, ship);
    run_until_caught_up(&mut fleet, ship);
    fleet.run_for(Duration::from_secs(1));
    fleet.isolate(&[hut]);
    fleet.isolate(&[depot]);
    fleet.run_for(Duration::from_secs(15));
    fleet.isolate(&[ship]);
    assert_eq!(told(&mut fleet, ship), [(Moved, true)]);

    // Enough is written for a compaction, which drops the marker.
    fleet.keep_away(None);
    fleet.connect(&[base, hut, depot, mate, camp]);
    fleet.settle();
    for _ in 0..40 {
        fleet.splice(base, 0..0, &"x".repeat(3000));
        fleet.run_for(Duration::from_secs(1));
    }
    fleet.settle();
    assert_eq!(fleet.markers(base), 0);

    fleet.heal();
    fleet.settle();
    assert_eq!(told(&mut fleet, ship), [(Moved, false)]);
    fleet.assert_promises_kept();
}

/// Nothing in the mate's delete says whether it had seen the ship's edit.
#[test]
fn an_edit_is_moved_by_the_delete_of_a_shipmate_that_had_not_seen_it() {
    let (mut fleet, [_, ship, mate, _]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship]);
    fleet.isolate(&[mate]);
    fleet.append(ship, " Ice.");
    fleet.delete(mate, " Fog.");
    remove_and_outrun(&mut fleet, &[ship, mate]);
    fleet.connect(&[ship, mate]);
    assert!(fleet.run_until(|fleet| fleet.text(ship) == "Day 1. Ice."));
    call_ashore(&mut fleet, ship);
    fleet.settle();
    assert_eq!(told(&mut fleet, ship), [(Moved, false)]);
    fleet.assert_promises_kept();
}

/// The ship's delete gets ashore just before its removal, and just after the base's. It holds a cut with both while it is removed, and
/// then gets a base without their markers from its mate, who was removed later.
#[test]
fn a_removed_peer_looks_at_a_cut_that_has_its_edit_before_a_newer_base_takes_the_markers() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.delete(base, " Fog.");
    fleet.delete(ship, " Fog.");
    fleet.run_for(Duration::from_secs(3));
    fleet.isolate(&[ship]);
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.settle();
    hear_from(&mut fleet, camp, &[ship]);
    fleet.isolate(&[ship]);
    // It forgets that the ship has asked to return.
    restart(&mut fleet, camp);
    fleet.connect(&[0, 1, 2, mate, camp]);
    for _ in 0..40 {
        fleet.splice(base, 0..0, &"x".repeat(3000));
        fleet.run_for(Duration::from_secs(1));
    }
    fleet.settle();
    fleet.isolate(&[mate]);
    fleet.agree(base, Order::Remove(vec![mate]));
    fleet.settle();
    hear_from(&mut fleet, camp, &[ship, mate]);
    assert!(fleet.run_until(|fleet| fleet.text(ship).starts_with('x')));
    fleet.heal();
    fleet.settle();
    assert_eq!(told(&mut fleet, ship), [(AlreadyGone, false)]);
    fleet.assert_promises_kept();
}

/// The camp's edits are withdrawn alive with the ship's, and reach a cut through the mate. The ship's claim keeps the camp
/// on its old copy until cleanup has passed them.
#[test]
fn a_delete_that_was_withdrawn_alive_has_its_look_before_the_markers_go() {
    let (mut fleet, [base, camp, mate, ship, thief, hut]) = Fleet::with_text([0, 1, 1, 2, 3, 4], "Day 1. Fog.");
    fleet.seat(base, &[base]);
    fleet.isolate(&[camp, mate]);
    fleet.isolate(&[ship, thief]);
    fleet.splice(camp, 0..0, "Log. ");
    fleet.append(camp, " Ice.");
    fleet.delete(camp, "Day 1. ");
    fleet.append(thief, " Safe.");
    fleet.settle();
    fleet.append(ship, " Sun.");
    fleet.settle();
    [ship, mate].into_iter().for_each(|peer| fleet.isolate(&[peer]));
    fleet.connect(&[camp, thief]);
    assert!(fleet.run_until(|fleet| fleet.text(camp) == "Log. Fog. Ice. Safe. Sun."));
    fleet.isolate(&[thief]);
    fleet.agree(base, Order::Revoke(vec![thief]));
    fleet.settle();
    fleet.isolate(&[hut]);
    fleet.connect(&[camp, hut]);
    fleet.run_to_the_moment(|fleet| fleet.inspect(camp, |it| it.health().stranded) > Some(0));
    fleet.isolate(&[camp]);
    fleet.connect(&[base, hut, mate]);
    fleet.settle();

    fleet.connect(&[base, ship]);
    run_until_claimed(&mut fleet);
    fleet.isolate(&[ship]);
    fleet.connect(&[base, hut, mate, camp]);
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.run_to_the_moment(|fleet| fleet.markers(base) == 0);
    assert!(fleet.inspect(camp, |it| it.health().stranded) > Some(0));
    fleet.settle();
    assert!(outcomes(&mut fleet, camp).contains(&(String::new(), Exact)), "{:?}", outcomes(&mut fleet, camp));
    fleet.heal();
    fleet.settle();
    fleet.assert_promises_kept();
}

/// The mate has both the ship's first version and the shore's text, in the order of their keys. The new version has a new key.
#[test]
fn a_third_peer_says_so_when_an_exact_edit_changes_sides_with_a_concurrent_one() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, " Ice.");
    fleet.splice(base, 0..0, "Ship's log. ");
    fleet.append(base, " Sun.");
    fleet.settle();
    [ship, camp].into_iter().for_each(|peer| fleet.isolate(&[peer]));
    remove_and_outrun(&mut fleet, &[ship, mate, camp]);
    fleet.connect(&[mate, camp]);
    assert!(fleet.run_until(|fleet| fleet.text(mate).ends_with(" Sun. Ice.")));
    // Or its old link would bring it the shore's text before it reads of its removal.
    restart(&mut fleet, ship);
    call_ashore(&mut fleet, ship);
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert!(fleet.text(mate).ends_with(" Ice. Sun."));
    assert_eq!(told(&mut fleet, ship), [(Exact, false)]);
    restart(&mut fleet, mate);
    assert_eq!(fleet.swaps(mate), [[" Ice.", " Sun."]]);
    assert!(fleet.swaps(base).is_empty() && fleet.swaps(ship).is_empty());

    fleet.delete(base, " Sun.");
    assert!(fleet.erase_history(base, Fleet::LOG));
    fleet.settle();
    assert_eq!(fleet.swaps(mate), [[" Ice.", "…"]]);
    fleet.assert_promises_kept();
}

/// The same, but the mate has typed in the shore's text, with the ship's in sight. That edit is never stranded.
#[test]
fn a_live_edit_is_reported_once_stranded_text_that_its_author_saw_has_passed_it() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, " Ice.");
    fleet.splice(base, 0..0, "Ship's log. ");
    fleet.append(base, " Sun.");
    fleet.settle();
    [ship, camp].into_iter().for_each(|peer| fleet.isolate(&[peer]));
    fleet.agree(base, Order::Remove(vec![ship, mate, camp]));
    fleet.settle();
    fleet.connect(&[mate, camp]);
    assert!(fleet.run_until(|fleet| fleet.text(mate).ends_with(" Sun. Ice.")));
    fleet.isolate(&[camp]);
    call_ashore(&mut fleet, mate);
    let has_caught_up = |it: &mut driftline_protocol::Inspector| {
        it.health().all_stranded > 0 && it.held() == it.ledger().unwrap().newest().index
    };
    fleet.run_to_the_moment(|fleet| fleet.inspect(mate, has_caught_up) == Some(true));
    fleet.insert_after(mate, " S", "torm, then s");
    assert_eq!(fleet.inspect(mate, |it| it.health().stranded), Some(1), "only the ship's is");
    assert!(fleet.text(mate).ends_with(" Storm, then sun. Ice."));
    fleet.isolate(&[mate]);
    restart(&mut fleet, ship);
    call_ashore(&mut fleet, ship);
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert!(fleet.text(mate).ends_with(" Ice. Storm, then sun."));
    assert_eq!(told(&mut fleet, mate), [(Moved, false)]);
    assert_eq!(fleet.counts()["live edit changed sides"], 1);
    fleet.assert_promises_kept();
}

/// All that the ship still saw of its targets has gone ashore. The rest went in its mate's delete, a moment before its own.
#[test]
fn a_delete_is_already_gone_if_a_shipmate_had_deleted_what_the_shore_had_not() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("ab12CDe");
    fleet.keep_away(Some(camp));
    fleet.isolate(&[ship, mate]);
    fleet.toggle_watch(ship, Fleet::LOG, true);
    let read = fleet.read(ship, Fleet::LOG).unwrap();
    fleet.delete(mate, "12");
    assert!(fleet.run_until(|fleet| fleet.text(ship) == "abCDe"));
    assert!(fleet.edit_from(ship, &read, driftline_text::Splice { position: 2, deleted: 4, inserted: "".into() }));
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.delete(base, "CD");
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert_eq!([ship, mate].map(|peer| told(&mut fleet, peer)), [[(AlreadyGone, false)]; 2]);
    fleet.assert_promises_kept();
}

/// The first look and the last are two commits, and only the first has the report.
#[test]
fn a_report_that_a_lost_commit_takes_is_made_again_though_its_last_look_is_left() {
    let (mut fleet, [base, ship, _, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.keep_away(Some(camp));
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    fleet.stop(ship);
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.start(ship);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| told(fleet, ship) == [(Exact, false)]);
    fleet.run_for(Duration::from_secs(1));
    // The report's document, outcome and text, as they are on disk.
    fleet.lose_a_commit(ship, "log\0\x05 Ice.");
    fleet.start(ship);
    fleet.settle();
    assert!(!fleet.losses(ship).is_empty());
    assert_eq!(told(&mut fleet, ship), [(Exact, false)]);
}
