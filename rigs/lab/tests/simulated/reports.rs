//! A report says what happened to an edit: no less because a member is silent, and no more than anyone could have seen.

use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::Inspector;
use driftline_protocol::api::Outcome::{self, AlreadyGone, Exact, Moved, Unchecked};
use driftline_protocol::api::{Cause, MovedBy, Rejection, Request, State};
use driftline_protocol::config::Thresholds;
use driftline_protocol::ledger::{EpochKind, Standing};
use driftline_protocol::store::{Harm, Kind, Region};
use std::time::Duration;

/// Three voters ashore, a vessel with two laptops, and a camp that may fall silent.
pub fn fleet_with_a_vessel(text: &str) -> (Fleet, [usize; 4]) {
    let (mut fleet, [base, _, _, ship, mate, camp]) = Fleet::with_text([0, 1, 2, 3, 3, 4], text);
    fleet.seat(base, &[0, 1, 2]);
    (fleet, [base, ship, mate, camp])
}

pub fn outcomes(fleet: &mut Fleet, peer: usize) -> Vec<(String, Outcome)> {
    fleet.reports(peer).into_iter().map(|report| (report.text, report.outcome)).collect()
}

/// Removes the crew, and lets cleanup pass it, so that what it has written at sea is dead. The log gains a heading.
pub fn remove_and_outrun(fleet: &mut Fleet, crew: &[usize]) {
    fleet.agree(0, Order::Remove(crew.to_vec()));
    fleet.splice(0, 0..0, "Log. ");
    fleet.settle();
}

/// Removes the crew, and deletes these words behind its back.
fn remove_and_delete(fleet: &mut Fleet, crew: &[usize], words: &str) {
    fleet.agree(0, Order::Remove(crew.to_vec()));
    fleet.delete(0, words);
    fleet.settle();
}

/// Puts this peer in contact with the three voters.
pub fn call_ashore(fleet: &mut Fleet, peer: usize) {
    fleet.connect(&[0, 1, 2, peer]);
}

/// `messenger` has read the ledger, and cannot reach the council. Only it is in contact with the crew, and it stays so.
pub fn hear_from(fleet: &mut Fleet, messenger: usize, crew: &[usize]) {
    fleet.isolate(&[messenger]);
    fleet.connect(&[crew, &[messenger]].concat());
    assert!(fleet.run_until(|fleet| crew.iter().all(|&peer| fleet.state(peer) == Some(State::Removed))));
}

/// Runs to the moment at which the council has granted one more claim.
pub fn run_until_claimed(fleet: &mut Fleet) {
    let newest_claim = |fleet: &mut Fleet| fleet.inspect(0, |it| it.ledger().unwrap().newest_claim());
    let before = newest_claim(fleet);
    fleet.run_to_the_moment(|fleet| newest_claim(fleet) > before);
}

/// Runs to the moment at which the peer holds a checkpoint from after its return.
pub fn run_until_caught_up(fleet: &mut Fleet, peer: usize) {
    let has_caught_up = |it: &mut Inspector| {
        let history = it.ledger().unwrap().history();
        let last = history.iter().rfind(|epoch| epoch.peers.contains(&it.me().unwrap())).unwrap();
        last.event == EpochKind::Returned && it.held() >= last.index
    };
    fleet.run_to_the_moment(|fleet| fleet.inspect(peer, has_caught_up) == Some(true));
}

/// The mate has brought it a checkpoint from after its removal, so the edit's basis does not show that it was made at sea.
#[test]
fn an_edit_from_an_earlier_absence_that_damage_has_stranded_is_still_looked_at() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Tank 3: OPEN.");
    fleet.keep_away(Some(camp));
    fleet.isolate(&[ship]);
    remove_and_outrun(&mut fleet, &[ship]);
    hear_from(&mut fleet, mate, &[ship]);
    fleet.settle();
    fleet.append(ship, "\n\nSoundings.");
    fleet.insert_after(ship, "Tank 3: ", "NOT ");
    fleet.delete(base, "Tank 3: ");
    fleet.settle();

    // It is admitted, and gone again before it hears of that. The mate hands its edits in.
    fleet.isolate(&[mate]);
    call_ashore(&mut fleet, ship);
    fleet.run_to_the_moment(|fleet| fleet.standing(base, ship) == Some(Standing::Member));
    fleet.isolate(&[ship]);
    call_ashore(&mut fleet, mate);
    fleet.settle();
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.lose_a_commit(ship, "\n\nSoundings");
    fleet.start(ship);
    fleet.heal();
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship).pop(), Some(("NOT ".into(), Moved)));
    fleet.keep_away(None);
    fleet.assert_promises_kept();
}

/// Its mate brings it a cut that has the mate's delete. The next ledger that it reads has its own edit too.
#[test]
fn a_shipmates_delete_is_a_rival_if_the_cut_that_a_removed_peer_holds_has_it_and_lacks_the_edit() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Tank 3: OPEN.");
    [ship, mate, camp].into_iter().for_each(|peer| fleet.isolate(&[peer]));
    fleet.insert_after(ship, "Tank 3: ", "NOT ");
    fleet.delete(mate, "Tank 3: ");
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    call_ashore(&mut fleet, mate);
    fleet.settle();
    hear_from(&mut fleet, mate, &[ship]);
    fleet.settle();
    fleet.isolate(&[ship]);
    for next in [mate, ship] {
        call_ashore(&mut fleet, next);
        fleet.settle();
    }
    assert_eq!(outcomes(&mut fleet, ship), [("NOT ".into(), Moved)]);
    fleet.assert_promises_kept();
}

#[test]
fn reports_are_the_same_whether_or_not_a_member_is_silent() {
    for (is_silent, restarts) in [(false, false), (true, false), (true, true)] {
        let (mut fleet, [_, ship, mate, camp]) = fleet_with_a_vessel("Tank 2: OPEN. Tank 3: OPEN. Fog.");
        fleet.keep_away(is_silent.then_some(camp));
        fleet.isolate(&[ship, mate]);
        fleet.insert_after(ship, "Tank 3: ", "NOT ");
        fleet.delete(ship, "Tank 3");
        fleet.insert_after(ship, "Tank 2: ", "HALF ");
        fleet.insert_after(ship, "Fog", " banks");
        fleet.settle();
        fleet.delete(mate, "Fog");
        remove_and_delete(&mut fleet, &[ship, mate], "Tank 3: OPEN. ");

        fleet.heal();
        if restarts {
            fleet.run_to_the_moment(|fleet| fleet.state(ship) == Some(State::Rejoining));
            assert_eq!(fleet.standing(ship, ship), Some(Standing::Member));
            fleet.crash(ship, Crash::PowerLoss);
            fleet.start(ship);
        }
        fleet.settle();
        let due = [("NOT ", Moved), ("", AlreadyGone), ("HALF ", Exact), (" banks", Moved)];
        assert_eq!(outcomes(&mut fleet, ship), due.map(|(text, outcome)| (text.to_owned(), outcome)));
        let report = fleet.judge();
        assert!(report.passed && (report.figures.reanchored == 0) == is_silent, "{report}");
    }
}

/// The ship's old copy has "M" to the right of its "S". A mate that had never seen the "W" has put it to the left.
fn with_a_passage_on_the_other_side(meanwhile: impl FnOnce(&mut Fleet, usize)) -> (Fleet, [usize; 2]) {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("AB");
    fleet.isolate(&[mate]);
    fleet.append(mate, "M");
    let before_they_met = fleet.backup(mate);
    fleet.insert_after(ship, "A", "W");
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.insert_after(ship, "W", "S");
    meanwhile(&mut fleet, ship);
    fleet.connect(&[ship, mate]);
    fleet.settle();
    fleet.isolate(&[mate]);
    fleet.restore(mate, &before_they_met);
    fleet.start(mate);

    fleet.delete(base, "B");
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.settle();
    call_ashore(&mut fleet, mate);
    fleet.settle();
    assert_eq!(fleet.text(base), "AMW");
    (fleet, [base, ship])
}

#[test]
fn an_insert_has_not_moved_by_passing_text_that_came_after_it_was_deleted() {
    let (mut fleet, [_, ship]) = with_a_passage_on_the_other_side(|fleet, ship| fleet.delete(ship, "S"));
    fleet.heal();
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), [("S".into(), Exact), ("".into(), Exact)]);
    fleet.assert_promises_kept();
}

#[test]
fn a_claim_that_was_never_acted_on_moves_nothing() {
    let (mut fleet, [base, ship]) = with_a_passage_on_the_other_side(|_, _| {});
    fleet.heal();
    run_until_claimed(&mut fleet);
    fleet.crash(ship, Crash::PowerLoss);
    fleet.delete(base, "M");
    fleet.settle();
    fleet.start(ship);
    fleet.settle();
    assert_eq!((fleet.text(base), outcomes(&mut fleet, ship)), ("AWS".into(), vec![("S".into(), Exact)]));
    fleet.assert_promises_kept();
}

#[test]
fn an_anchor_that_goes_between_a_shipmates_claim_and_its_reissue_is_reported() {
    for deletes_it_too in [false, true] {
        let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1. Fog.");
        fleet.isolate(&[ship, mate]);
        fleet.append(ship, " Ice.");
        remove_and_outrun(&mut fleet, &[ship, mate]);
        fleet.isolate(&[ship]);
        if deletes_it_too {
            fleet.delete(ship, " Fog.");
        }
        call_ashore(&mut fleet, mate);
        run_until_claimed(&mut fleet);
        fleet.isolate(&[mate]);
        fleet.delete(base, " Fog.");
        fleet.settle();
        call_ashore(&mut fleet, mate);
        fleet.settle();

        fleet.heal();
        fleet.settle();
        assert_eq!(outcomes(&mut fleet, ship)[0], (" Ice.".into(), Moved));
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_joining_peer_turns_down_the_retry_of_an_edit_that_it_lost_and_takes_it_later() {
    let mut plan = Plan::new(&[0, 1, 2, 3], "wind 40 kn");
    // This takes a while to follow the document that is asked for.
    plan.documents
        .push(("ice".into(), (0..50_000u64).map(|number| format!("{} ", number.pow(3) % 1_000_003)).collect()));
    let (mut fleet, [base, ship]) = (Fleet::new(plan), [0, 3]);
    fleet.seat(base, &[base]);
    fleet.restore(ship, &Backup::default());
    fleet.start(ship);
    fleet.run_to_the_moment(|fleet| fleet.read(ship, Fleet::LOG).is_some());
    assert_eq!(fleet.state(ship), Some(State::Joining));

    let reading = fleet.read(ship, Fleet::LOG).unwrap();
    fleet.crash_after(ship, 0);
    assert!(!fleet.append_to(ship, &reading, "!"));
    fleet.mend_disk(ship);
    fleet.start(ship);
    fleet.retry(ship);
    fleet.settle();
    fleet.retry(ship);
    fleet.settle();
    assert_eq!(fleet.text(base), "wind 40 kn!");
    fleet.assert_promises_kept();
}

#[test]
fn a_carried_edit_is_judged_if_its_author_reads_of_its_cut_and_of_its_own_retirement_together() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship, mate]);
    fleet.delete(ship, " Fog.");
    remove_and_outrun(&mut fleet, &[ship, mate]);
    fleet.isolate(&[ship]);
    fleet.delete(ship, "1");
    call_ashore(&mut fleet, mate);
    run_until_claimed(&mut fleet);
    fleet.run_for(Duration::from_secs(3));
    let carried = fleet.inspect(base, |it| it.have().clone()).unwrap();

    call_ashore(&mut fleet, ship);
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |it| it.have().includes(&carried)).unwrap());
    fleet.isolate(&[ship]);
    fleet.stop(ship);
    let is_cut = |fleet: &mut Fleet| fleet.inspect(base, |it| it.ledger().unwrap().newest().cut.includes(&carried));
    assert!(fleet.run_until(|fleet| is_cut(fleet).unwrap()));
    fleet.keep_away(Some(mate));
    fleet.agree(base, Order::Retire(vec![ship]));
    fleet.heal();
    fleet.start(ship);
    fleet.settle();
    let mut told = outcomes(&mut fleet, ship);
    told.retain(|(_, outcome)| *outcome != driftline_protocol::api::Outcome::Refused);
    assert_eq!(told, [("".into(), Exact)]);
    fleet.keep_away(None);
    fleet.assert_promises_kept();
}

#[test]
fn a_delete_is_unchecked_if_a_shipmate_carries_it_and_its_markers_go_during_a_second_removal() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship, mate]);
    fleet.delete(ship, " Fog.");
    remove_and_outrun(&mut fleet, &[ship, mate]);
    fleet.isolate(&[ship]);
    call_ashore(&mut fleet, mate);
    run_until_claimed(&mut fleet);
    fleet.isolate(&[mate]);
    fleet.delete(base, " Fog.");

    call_ashore(&mut fleet, ship);
    fleet.run_to_the_moment(|fleet| fleet.counts().contains_key("claim denied"));
    fleet.crash(ship, Crash::PowerLoss);
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.markers(base), 0);
    fleet.start(ship);
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), [("".into(), Unchecked)]);
    fleet.assert_promises_kept();
}

#[test]
fn a_peer_that_is_removed_again_reports_once_a_shipmate_has_brought_it_up_to_its_return() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.keep_away(Some(camp));
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    remove_and_delete(&mut fleet, &[ship], " Fog.");
    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.standing(base, ship) == Some(Standing::Member));
    fleet.crash(ship, Crash::PowerLoss);
    fleet.settle();
    fleet.isolate(&[ship, mate]);
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.settle();

    hear_from(&mut fleet, 1, &[mate]);
    fleet.start(ship);
    fleet.connect(&[1, ship, mate]);
    fleet.settle();
    assert_eq!(fleet.state(ship), Some(State::Removed));
    assert_eq!(outcomes(&mut fleet, ship), [(" Ice.".into(), Moved)]);
    fleet.assert_promises_kept();
}

/// Nobody claims the insert, since it lives on elsewhere.
#[test]
fn the_fleets_delete_does_not_pass_for_a_shipmates_because_damage_stranded_it() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.keep_away(Some(camp));
    fleet.splice(ship, 0..0, "Log of the Petrel. ");
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    fleet.delete(base, " Fog.");
    fleet.settle();
    fleet.isolate(&[mate]);
    fleet.connect(&[ship, mate]);
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.settle();
    fleet.flip_a_bit(ship, "Log of the Petrel. ");
    fleet.heal();
    fleet.settle();

    fleet.start(ship);
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), [(" Ice.".into(), Moved)]);
    fleet.assert_promises_kept();
}

#[test]
fn a_report_does_not_become_exact_when_damage_has_it_made_again_after_cleanup() {
    let (mut fleet, [base, ship, _, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.keep_away(Some(camp));
    fleet.isolate(&[ship]);
    fleet.splice(ship, 0..0, "Log of the Petrel. ");
    fleet.delete(ship, " Fog.");
    remove_and_delete(&mut fleet, &[ship], " Fog.");
    fleet.heal();
    fleet.run_to_the_moment(|fleet| !fleet.reports(ship).is_empty());
    fleet.run_for(Duration::from_secs(2));
    assert!(outcomes(&mut fleet, ship).contains(&("".into(), AlreadyGone)));

    fleet.flip_a_bit(ship, "Log of the Petrel. ");
    fleet.keep_away(None);
    fleet.heal();
    fleet.settle();
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.settle();
    assert_eq!(fleet.markers(base), 0);
    fleet.start(ship);
    fleet.settle();
    assert!(outcomes(&mut fleet, ship).contains(&("".into(), AlreadyGone)));
    fleet.assert_promises_kept();
}

#[test]
fn an_anchor_that_has_yet_to_arrive_is_not_taken_for_a_deleted_one() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1.");
    fleet.keep_away(Some(camp));
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, " Soundings taken.");
    fleet.append(ship, " Ice.");
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.settle();
    fleet.isolate(&[mate]);
    fleet.flip_a_bit(ship, " Soundings taken.");
    fleet.start(ship);
    call_ashore(&mut fleet, ship);
    let held = |fleet: &mut Fleet, peer| fleet.inspect(peer, |it| it.health().held);
    let before = held(&mut fleet, base);
    fleet.run_to_the_moment(|fleet| held(fleet, ship) > before);
    fleet.isolate(&[ship]);
    call_ashore(&mut fleet, mate);
    fleet.settle();

    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Day 1. Soundings taken. Ice.");
    assert_eq!(outcomes(&mut fleet, ship), [(" Ice.".into(), Exact)]);
    fleet.assert_promises_kept();
}

#[test]
fn a_members_delete_is_a_rival_though_it_reached_the_ship_before_any_cut() {
    let (mut fleet, [base, ship, _, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship]);
    fleet.isolate(&[camp]);
    fleet.append(ship, " Ice.");
    fleet.delete(camp, " Fog.");
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.connect(&[ship, camp]);
    assert!(fleet.run_until(|fleet| fleet.text(ship) == "Day 1. Ice."));
    fleet.keep_away(Some(camp));
    fleet.heal();
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), [(" Ice.".into(), Moved)]);
    fleet.assert_promises_kept();
}

/// The ship compacts in order to send a whole base to a shipmate that is far behind.
#[test]
fn an_edit_that_is_folded_before_its_author_returns_is_reported() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[mate]);
    fleet.agree(base, Order::Remove(vec![mate]));
    fleet.append(base, " Fog.");
    fleet.settle();
    fleet.keep_away(Some(2));
    fleet.isolate(&[ship, camp]);
    fleet.append(ship, " Ice.");
    fleet.agree(base, Order::Remove(vec![ship, camp]));
    fleet.settle();
    fleet.isolate(&[ship]);
    call_ashore(&mut fleet, camp);
    fleet.settle();

    // A voter on its own tells the crew of the new cut, and cannot admit them.
    fleet.isolate(&[1]);
    fleet.connect(&[1, ship]);
    fleet.settle();
    fleet.connect(&[1, ship, mate]);
    fleet.settle();
    assert_eq!((fleet.state(ship), fleet.text(mate)), (Some(State::Removed), "Day 1. Fog. Ice.".into()));

    fleet.heal();
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), [(" Ice.".into(), Exact)]);
    fleet.assert_promises_kept();
}

/// Damage strands the delete, and a shipmate hands it in unclaimed. So the fleet has it at the second removal.
#[test]
fn a_delete_is_unchecked_if_a_shipmate_hands_it_in_and_its_markers_go_during_a_second_removal() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.keep_away(Some(camp));
    fleet.isolate(&[ship, mate]);
    fleet.splice(ship, 0..0, "Log of the Petrel. ");
    fleet.delete(ship, " Fog.");
    remove_and_delete(&mut fleet, &[ship, mate], " Fog.");
    fleet.isolate(&[mate]);
    fleet.flip_a_bit(ship, "Log of the Petrel. ");
    fleet.start(ship);
    call_ashore(&mut fleet, ship);
    run_until_caught_up(&mut fleet, ship);
    fleet.crash(ship, Crash::PowerLoss);

    call_ashore(&mut fleet, mate);
    fleet.settle();
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.keep_away(None);
    fleet.heal();
    fleet.settle();
    fleet.start(ship);
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), [("".into(), Unchecked)]);
    fleet.assert_promises_kept();
}

#[test]
fn an_authors_own_delete_moves_nothing_though_it_is_purged_during_a_second_removal() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.keep_away(Some(camp));
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, " Ice.");
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.settle();
    fleet.isolate(&[ship]);
    call_ashore(&mut fleet, mate);
    fleet.settle();
    fleet.isolate(&[mate]);
    call_ashore(&mut fleet, ship);
    let has_returned = |it: &mut Inspector| it.ledger().unwrap().history().last().unwrap().peers == [it.me().unwrap()];
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, has_returned) == Some(true));
    fleet.isolate(&[ship]);
    fleet.connect(&[ship, mate]);
    fleet.delete(ship, " Fog.");
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.keep_away(None);
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), [(" Ice.".into(), Exact)]);

    fleet.isolate(&[ship]);
    fleet.connect(&[0, 1, 2, mate, camp]);
    fleet.settle();
    assert_eq!((fleet.text(base), fleet.markers(base)), ("Day 1. Ice.".into(), 0));
    fleet.heal();
    fleet.settle();
    assert!(outcomes(&mut fleet, ship).contains(&(" Ice.".into(), Exact)));
    fleet.assert_promises_kept();
}

#[test]
fn an_edit_that_its_author_issued_again_before_it_had_caught_up_is_looked_at_again() {
    let (mut fleet, [base, mate, ship, _]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    remove_and_outrun(&mut fleet, &[ship]);
    // The ship has its log from the mate, and this keeps the mate from holding any newer checkpoint for a while.
    fleet.isolate(&[mate]);
    fleet.create(base, "ice");
    for page in 0..40u64 {
        let (ice, numbers) = (fleet.read(base, "ice").unwrap(), page * 3000..(page + 1) * 3000);
        fleet.append_to(base, &ice, &String::from_iter(numbers.map(|it| format!("{} ", it.pow(3) % 1_000_003))));
    }
    fleet.settle();

    fleet.toggle_watch(ship, Fleet::LOG, true);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| !fleet.reports(ship).is_empty());
    assert_eq!(outcomes(&mut fleet, ship), [(" Ice.".into(), Exact)]);
    fleet.delete(base, " Fog.");
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), [(" Ice.".into(), Moved)]);
    fleet.assert_promises_kept();
}

/// " Ice." stands just before text that dies with a thief's, so the ship gives it up. The mate never had that text.
#[test]
fn an_edit_that_was_given_up_and_lived_on_is_judged_like_any_other() {
    let (mut fleet, [base, ship, mate, stolen]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.keep_away(Some(2));
    fleet.isolate(&[ship, mate, stolen]);
    fleet.append(ship, " Ice.");
    fleet.settle();
    fleet.isolate(&[mate]);
    fleet.append(stolen, " thief");
    fleet.settle();
    fleet.append(ship, " Calm.");
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.agree(base, Order::Revoke(vec![stolen]));
    fleet.delete(base, " Fog.");
    fleet.isolate(&[stolen]);
    fleet.connect(&[0, 1, ship]);
    fleet.run_to_the_moment(|fleet| fleet.counts().contains_key("given up with a dead right neighbour"));
    fleet.crash(ship, Crash::PowerLoss);
    fleet.connect(&[0, 1, mate]);
    fleet.settle();
    assert!(fleet.text(base) == "Day 1. Ice." && !fleet.counts().contains_key("carried for another"));

    fleet.heal();
    fleet.start(ship);
    fleet.settle();
    assert!(outcomes(&mut fleet, ship).contains(&(" Ice.".into(), Moved)));
    fleet.assert_promises_kept();
}

#[test]
fn a_refusal_is_taken_back_when_a_shipmate_delivers_the_edit_under_other_ids() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1.");
    fleet.stop(mate);
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, " Man overboard.");
    fleet.splice(ship, 0..0, "Log. ");
    fleet.run_for(Duration::from_secs(5));
    fleet.lose_a_commit(ship, " Man overboard.");
    fleet.start(ship);
    call_ashore(&mut fleet, ship);
    run_until_claimed(&mut fleet);
    (0..3).for_each(|voter| fleet.cut(ship, voter));
    fleet.start(mate);
    fleet.settle();
    assert!(fleet.counts().contains_key("stranded changes renumbered") && fleet.text(mate) == "Log. Day 1.");

    fleet.isolate(&[mate]);
    fleet.agree(base, Order::Retire(vec![ship]));
    fleet.settle();
    call_ashore(&mut fleet, ship);
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), [("Log. ".into(), Outcome::Refused)]);
    // The report cannot be made again.
    fleet.stop(ship);
    assert!(fleet.damage(ship, Harm::Unreadable, &[Region::Slot(Kind::Stranded.slot(0))]));
    fleet.start(ship);
    fleet.heal();
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), [("Log. ".into(), Unchecked)]);
    fleet.assert_promises_kept();
}

/// The ship still has stranded edits, so it has not yet reported the one that its mate has carried.
#[test]
fn an_edit_whose_stranded_entry_is_damaged_stays_in_the_text_and_the_damage_is_reported() {
    let (mut fleet, [_, ship, mate, _]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, " Ice.");
    remove_and_outrun(&mut fleet, &[ship, mate]);
    fleet.isolate(&[ship]);
    fleet.append(ship, " Fog.");
    call_ashore(&mut fleet, mate);
    fleet.settle();
    fleet.heal();
    run_until_caught_up(&mut fleet, ship);
    fleet.stop(ship);
    assert!(fleet.damage(ship, Harm::Unreadable, &[Region::Slot(Kind::Stranded.slot(0))]));
    fleet.start(ship);
    fleet.settle();
    assert!(fleet.text(ship).contains(" Ice.") && !fleet.losses(ship).is_empty());
    fleet.assert_promises_kept();
}

/// The mate's claim says `exact`, and the markers have gone by the ship's second return.
#[test]
fn a_stranded_edit_is_looked_at_though_the_fleet_had_it_by_the_time_of_a_second_removal() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship, mate]);
    fleet.delete(ship, " Fog.");
    remove_and_outrun(&mut fleet, &[ship, mate]);
    fleet.keep_away(Some(camp));
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    call_ashore(&mut fleet, mate);
    run_until_claimed(&mut fleet);
    fleet.delete(base, " Fog.");
    fleet.settle();

    call_ashore(&mut fleet, ship);
    fleet.run_to_the_moment(|fleet| fleet.standing(base, ship) == Some(Standing::Member));
    fleet.crash(ship, Crash::PowerLoss);
    fleet.settle();
    fleet.isolate(&[ship, mate]);
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.keep_away(None);
    fleet.settle();

    hear_from(&mut fleet, 1, &[mate]);
    fleet.start(ship);
    fleet.connect(&[1, ship, mate]);
    // Too short for a refresh, which would look too.
    fleet.run_for(Duration::from_secs(20));
    fleet.heal();
    fleet.settle();
    assert!(outcomes(&mut fleet, ship).contains(&("".into(), AlreadyGone)));
    fleet.assert_promises_kept();
}

/// The ship gives up " Ice.", which stands before dead text, and with it its later "NOT ". The camp has typed before that.
#[test]
fn what_stands_before_an_edit_that_is_given_up_is_given_up_too() {
    let (mut fleet, [base, _, _, ship, mate, camp, stolen]) = Fleet::with_text([0, 1, 2, 3, 4, 5, 6], "Tank OPEN.");
    fleet.seat(base, &[0, 1, 2]);
    fleet.isolate(&[ship, mate, camp, stolen]);
    for (peer, words) in [(ship, " Ice."), (stolen, " thief"), (mate, " Calm.")] {
        fleet.append(peer, words);
        fleet.settle();
    }
    fleet.insert_after(ship, "Tank ", "NOT ");
    fleet.settle();
    fleet.isolate(&[camp]);
    fleet.isolate(&[stolen]);
    fleet.insert_after(camp, "Tank ", "2 ");
    fleet.agree(base, Order::Remove(vec![camp]));
    fleet.agree(base, Order::Revoke(vec![stolen]));
    // So that what is issued again gets a higher key than the camp's insert has.
    fleet.splice(base, 0..0, "Log of the Petrel, from Hobart to the ice. ");
    fleet.settle();
    hear_from(&mut fleet, 1, &[camp]);
    fleet.isolate(&[camp]);
    fleet.connect(&[0, 1, 2, ship, mate]);
    fleet.settle();

    fleet.heal();
    fleet.settle();
    assert!(fleet.text(base).ends_with("Tank 2 NOT OPEN. Ice. Calm."), "{}", fleet.text(base));
    fleet.assert_promises_kept();
}

#[test]
fn a_claim_that_forecasts_a_move_is_made_again_if_nothing_is_left_to_pass() {
    let (mut fleet, [base, ship]) = with_a_passage_on_the_other_side(|_, _| {});
    fleet.heal();
    run_until_caught_up(&mut fleet, ship);
    fleet.peers().for_each(|other| fleet.cut(ship, other));
    fleet.run_for(Duration::from_millis(1600));
    fleet.delete(base, "M");
    fleet.run_for(Duration::from_secs(1));
    fleet.heal();
    fleet.settle();
    assert_eq!((fleet.text(base), outcomes(&mut fleet, ship)), ("AWS".into(), vec![("S".into(), Exact)]));
    fleet.assert_promises_kept();
}

/// The mate's base has no markers to say who deleted what.
#[test]
fn a_delete_is_unchecked_if_cleanup_passes_its_author_again_before_that_has_caught_up() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.keep_away(Some(camp));
    fleet.isolate(&[ship, mate]);
    fleet.delete(ship, " Fog.");
    remove_and_delete(&mut fleet, &[ship, mate], " Fog.");
    fleet.isolate(&[mate]);
    call_ashore(&mut fleet, ship);
    fleet.run_to_the_moment(|fleet| fleet.standing(base, ship) == Some(Standing::Member));
    fleet.isolate(&[ship]);
    fleet.keep_away(None);
    fleet.connect(&[0, 1, 2, mate, camp]);
    fleet.settle();
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.isolate(&[mate]);
    fleet.agree(base, Order::Remove(vec![mate]));
    assert!(fleet.run_until(|fleet| fleet.standing(camp, mate) == Some(Standing::Removed)));
    hear_from(&mut fleet, camp, &[mate]);
    fleet.isolate(&[mate]);
    fleet.connect(&[ship, mate]);
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), [("".into(), Unchecked)]);
    fleet.assert_promises_kept();
}

/// The ship had "AWBM", and the mate has put "M" before "W". A thief had deleted it, which comes to nothing.
#[test]
fn an_insert_has_not_moved_by_passing_text_that_was_deleted_when_it_was_typed() {
    let (mut fleet, [base, ship, mate, stolen]) = fleet_with_a_vessel("AB");
    fleet.isolate(&[mate]);
    fleet.append(mate, "M");
    let before_they_met = fleet.backup(mate);
    fleet.insert_after(ship, "A", "W");
    fleet.settle();
    fleet.isolate(&[ship, stolen]);
    fleet.connect(&[ship, mate, stolen]);
    fleet.settle();
    fleet.splice(stolen, 3..4, "x");
    fleet.settle();
    // So that its next edit dies along with the thief's.
    fleet.delete(ship, "x");
    fleet.insert_after(ship, "W", "S");
    fleet.isolate(&[stolen]);
    fleet.isolate(&[mate]);
    fleet.restore(mate, &before_they_met);
    fleet.start(mate);

    fleet.agree(base, Order::Revoke(vec![stolen]));
    remove_and_delete(&mut fleet, &[ship, mate], "B");
    call_ashore(&mut fleet, mate);
    fleet.settle();
    assert_eq!(fleet.text(base), "AMW");
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "AMWS");
    assert!(outcomes(&mut fleet, ship).contains(&("S".into(), Exact)));
    fleet.assert_promises_kept();
}

/// The mate has carried the ship's delete. The ship learns of that from a preview, just as a thief's edit dies.
#[test]
fn a_carried_delete_is_not_judged_by_a_preview() {
    let [base, camp, thief, mate, ship] = [0, 1, 2, 3, 4];
    let mut fleet = Fleet::new(Plan { thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2, 3, 3], "Day 1. Fog.") });
    fleet.seat(base, &[base]);
    fleet.isolate(&[mate, ship]);
    fleet.delete(ship, " Fog.");
    remove_and_outrun(&mut fleet, &[mate, ship]);
    fleet.isolate(&[mate]);
    fleet.connect(&[base, camp, thief, ship]);
    run_until_caught_up(&mut fleet, ship);
    fleet.isolate(&[thief, ship]);
    fleet.append(thief, " Mine.");
    fleet.settle();
    fleet.isolate(&[thief]);

    fleet.connect(&[base, camp, mate]);
    fleet.settle();
    fleet.append(base, &" Snow.".repeat(10));
    fleet.delete(base, &" Snow.".repeat(9));
    fleet.settle();
    assert_eq!(fleet.text(base), "Log. Day 1. Snow.");
    fleet.isolate(&[camp, mate]);
    fleet.agree(base, Order::Revoke(vec![thief]));
    fleet.connect(&[camp, ship]);
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |it| it.is_preview(Fleet::LOG)) == Some(true));
    fleet.crash(ship, Crash::Kill);
    fleet.isolate(&[camp]);
    fleet.connect(&[base, mate, ship]);
    fleet.start(ship);
    fleet.settle();
    fleet.heal();
    fleet.settle();
    let mut told = outcomes(&mut fleet, ship);
    told.sort_by_key(|(text, _)| text.is_empty());
    assert_eq!(told, [(" Mine.".into(), Outcome::Refused), ("".into(), Exact)]);
    fleet.assert_promises_kept();
}

#[test]
fn an_exact_is_provisional_while_its_edit_can_die_again() {
    for is_removed_again in [false, true] {
        let (mut fleet, [_, ship, ..]) = fleet_with_a_vessel("Day 1. Fog.");
        let reports = |fleet: &mut Fleet| {
            let all = fleet.reports(ship);
            fleet
                .inspect(ship, |it| Vec::from_iter(all.iter().map(|one| (one.outcome, it.is_provisional(one)))))
                .unwrap()
        };
        fleet.isolate(&[ship]);
        fleet.append(ship, " Ice.");
        remove_and_outrun(&mut fleet, &[ship]);
        fleet.heal();
        fleet.run_to_the_moment(|fleet| !fleet.reports(ship).is_empty());
        fleet.isolate(&[ship]);
        if is_removed_again {
            remove_and_delete(&mut fleet, &[ship], " Fog.");
        }
        assert_eq!(reports(&mut fleet), [(Exact, true)]);

        fleet.heal();
        fleet.run_to_the_moment(|fleet| !reports(fleet)[0].1);
        assert_eq!(reports(&mut fleet), [(if is_removed_again { Moved } else { Exact }, false)]);
        fleet.settle();
        fleet.assert_promises_kept();
    }
}

#[test]
fn an_insert_keeps_its_side_of_text_that_a_thief_had_deleted_at_a_refresh() {
    let (mut fleet, [base, ship, _, stolen]) = fleet_with_a_vessel("ATB");
    fleet.isolate(&[ship]);
    fleet.insert_after(ship, "T", "y");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.heal();
    run_until_caught_up(&mut fleet, ship);
    fleet.isolate(&[ship, stolen]);
    fleet.delete(stolen, "T");
    fleet.run_for(Duration::from_secs(120));
    assert_eq!(fleet.text(ship), "Log. AyB");

    fleet.isolate(&[stolen]);
    fleet.agree(base, Order::Revoke(vec![stolen]));
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Log. ATyB");
    fleet.assert_promises_kept();
}

/// The mate had "Xmbna", and the camp has put "a" before "m". The ship never saw "a".
#[test]
fn an_insert_has_not_moved_by_changing_sides_with_text_that_only_its_carrier_had() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("X");
    fleet.isolate(&[camp]);
    fleet.append(camp, "a");
    let before_they_met = fleet.backup(camp);
    fleet.splice(base, 0..0, "Ice ");
    fleet.append(base, "mn");
    fleet.settle();
    fleet.isolate(&[ship, mate]);
    fleet.insert_after(ship, "m", "b");
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.connect(&[mate, camp]);
    fleet.settle();
    assert_eq!(fleet.text(mate), "Ice Xmbna");
    fleet.isolate(&[camp]);
    fleet.restore(camp, &before_they_met);
    fleet.start(camp);

    remove_and_outrun(&mut fleet, &[ship, mate, camp]);
    for peer in [camp, mate, ship] {
        call_ashore(&mut fleet, peer);
        fleet.settle();
    }
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Log. Ice Xambn");
    assert_eq!(outcomes(&mut fleet, ship), [("b".into(), Exact)]);
    fleet.assert_promises_kept();
}

#[test]
fn an_exact_is_final_once_its_author_holds_a_cut_that_has_it_though_it_is_removed_again() {
    let (mut fleet, [base, ship, _, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| !fleet.reports(ship).is_empty());
    fleet.isolate(&[ship, camp]);
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.agree(base, Order::Remove(vec![ship]));
    call_ashore(&mut fleet, camp);
    fleet.settle();
    assert!(fleet.text(base).ends_with(" Ice."));
    hear_from(&mut fleet, camp, &[ship]);
    let report = fleet.reports(ship).remove(0);
    assert_eq!((report.outcome, fleet.inspect(ship, |it| it.is_provisional(&report))), (Exact, Some(false)));

    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.inspect(ship, |it| it.is_provisional(&report)), Some(false));
    fleet.assert_promises_kept();
}

/// Both were typed at one place, and the ice reached the ship last. Only the old copy had their order.
#[test]
fn a_peer_says_that_the_order_of_a_damaged_old_copy_is_a_guess_and_when_it_changes_back() {
    let shown = [false, true].map(|is_damaged| {
        let (mut fleet, [_, ship, mate, camp]) = fleet_with_a_vessel("Day 1.");
        fleet.isolate(&[ship]);
        fleet.isolate(&[mate]);
        fleet.splice(ship, 0..0, "At sea. ");
        fleet.append(ship, " Fog.");
        fleet.append(mate, " Ice.");
        fleet.connect(&[ship, mate]);
        fleet.settle();
        remove_and_outrun(&mut fleet, &[ship, mate]);
        fleet.isolate(&[mate]);
        hear_from(&mut fleet, camp, &[ship]);
        fleet.settle();
        assert!(fleet.text(ship).ends_with("Day 1. Fog. Ice."));
        fleet.stop(ship);
        assert!(!is_damaged || fleet.damage(ship, Harm::Unreadable, &[Region::Slot(Kind::OldCopy.slot(0))]));
        fleet.start(ship);
        fleet.settle();
        let shown = fleet.text(ship);
        call_ashore(&mut fleet, mate);
        fleet.settle();
        fleet.heal();
        fleet.settle();
        assert!(fleet.text(ship).ends_with("Day 1. Fog. Ice."));
        let swaps = fleet.swaps(ship);
        assert_eq!(swaps, if is_damaged { vec![vec![], vec![" Fog.", " Ice."]] } else { vec![] });
        fleet.assert_promises_kept();
        shown
    });
    assert!(shown[0].ends_with(" Fog. Ice.") && shown[1].ends_with(" Ice. Fog."));
}

/// The ship deletes a line. Its markers go, and then one neighbour after the other.
#[test]
fn a_report_points_at_its_place_for_as_long_as_any_id_holds_that() {
    let (mut fleet, [base, ship, ..]) = fleet_with_a_vessel("Sun.\nFog.\nIce.\n");
    fleet.isolate(&[ship]);
    fleet.delete(ship, "Fog.\n");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.heal();
    let edits = [(0..0, "Day 1.\n"), (16..17, ""), (0..7, ""), (9..10, "")];
    let marked = edits.map(|(range, text)| {
        fleet.settle();
        fleet.splice(base, range, text);
        fleet.settle();
        assert!(fleet.run_until(Fleet::is_at_rest));
        let (report, mut text) = (fleet.reports(ship).remove(0), fleet.text(ship));
        fleet.inspect(ship, |it| it.position_of(&report)).flatten().into_iter().for_each(|at| text.insert(at, '|'));
        text
    });
    assert_eq!(
        marked,
        ["Day 1.\nLog. Sun.\n|Ice.\n", "Day 1.\nLog. Sun.|Ice.\n", "Log. Sun.|Ice.\n", "Log. Sun.ce.\n"]
    );
}

#[test]
fn a_report_names_its_true_cause() {
    for cause in [Cause::Removal, Cause::Revocation, Cause::OldCopy, Cause::Damage, Cause::Expulsion] {
        let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1.");
        if cause == Cause::OldCopy {
            let backup = fleet.backup(ship);
            fleet.splice(base, 0..0, "Log. ");
            fleet.settle();
            fleet.restore(ship, &backup);
        }
        fleet.isolate(&[ship, if cause == Cause::Revocation { mate } else { ship }]);
        fleet.start(ship);
        fleet.append(if cause == Cause::Revocation { mate } else { ship }, " Soundings taken.");
        fleet.settle();
        fleet.insert_after(ship, " Soundings", " not");
        match cause {
            Cause::Removal => remove_and_outrun(&mut fleet, &[ship]),
            Cause::Revocation => fleet.agree(base, Order::Revoke(vec![mate])),
            Cause::Expulsion => fleet.agree(base, Order::Retire(vec![ship])),
            Cause::Damage => fleet.flip_a_bit(ship, " Soundings taken."),
            _ => {}
        }
        fleet.start(ship);
        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.reports(ship).iter().find(|it| it.text == " not").map(|it| it.cause), Some(cause));
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_passage_moves_with_its_footing_whoever_typed_it_and_a_mended_typo_moves_nothing() {
    let (mut fleet, [_, ship, mate, _]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, " Ice");
    fleet.settle();
    fleet.append(mate, " ahead.");
    fleet.insert_after(mate, "Day 1", "2");
    fleet.delete(mate, "1");
    remove_and_delete(&mut fleet, &[ship, mate], " Fog.");
    fleet.heal();
    fleet.settle();
    let told = [ship, mate].map(|peer| Vec::from_iter(fleet.reports(peer).iter().map(|it| (it.outcome, it.moved_by))));
    assert_eq!(told[0], [(Moved, Some(MovedBy::NeighbourGone))]);
    assert_eq!(told[1], [(Moved, Some(MovedBy::FootingGone)), (Exact, None), (Exact, None)]);
    fleet.assert_promises_kept();
}

#[test]
fn a_give_up_of_carried_seals_is_no_sign_of_an_old_disk() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.create(base, "ice");
    fleet.settle();
    fleet.isolate(&[ship, mate]);
    fleet.delete(ship, " Fog.");
    remove_and_outrun(&mut fleet, &[ship, mate]);
    fleet.isolate(&[ship]);
    call_ashore(&mut fleet, mate);
    fleet.settle();
    hear_from(&mut fleet, camp, &[ship]);
    fleet.stop(ship);
    fleet.heal();
    fleet.agree(base, Order::GiveUp(Fleet::LOG.into()));
    fleet.start(ship);
    fleet.settle();
    let recall = Request::Recall { doc: "ice".into(), id: "never sent".into() };
    assert_eq!(fleet.ask(ship, &recall), Some(Err(Rejection::NoSuchEdit)));
    fleet.assert_promises_kept();
}

#[test]
fn a_peer_that_is_retired_when_only_one_document_has_caught_up_reports_what_a_shipmate_had_carried() {
    let mut plan = Plan::new(&[0, 1, 2, 3, 3], "Day 1. Fog.");
    plan.documents.push(("readings".into(), "None.".into()));
    let (mut fleet, [base, ship, mate]) = (Fleet::new(plan), [0, 3, 4]);
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, " Ice.");
    remove_and_outrun(&mut fleet, &[ship, mate]);
    fleet.isolate(&[ship]);
    fleet.splice(ship, 0..0, "Noon. ");
    call_ashore(&mut fleet, mate);
    fleet.settle();
    fleet.stop(mate);
    let before = fleet.read(base, "readings").unwrap();
    let readings = (0..40_000u32).map(|hour| format!(" {}", hour.wrapping_mul(2_654_435_761)));
    fleet.append_to(base, &before, &String::from_iter(readings));
    fleet.settle();

    let bases = |fleet: &mut Fleet| fleet.counts().get("base by net change").copied();
    let (held, earlier) = (fleet.inspect(ship, |it| it.held()), bases(&mut fleet));
    fleet.heal();
    fleet.run_to_the_moment(|fleet| bases(fleet) > earlier);
    fleet.order(base, Order::Retire(vec![ship]));
    fleet.settle();
    assert_eq!(fleet.inspect(ship, |it| it.held()), held);
    let mut told = outcomes(&mut fleet, ship);
    told.sort_by(|a, b| a.0.cmp(&b.0));
    assert_eq!(told, [(" Ice.".into(), Exact), ("Noon. ".into(), Outcome::Refused)]);
    fleet.start(mate);
    fleet.assert_promises_kept();
}

#[test]
fn an_edit_whose_first_character_is_deleted_stays_behind_an_anchor_that_a_thief_had_hidden() {
    let (mut fleet, [base, thief, ship]) = Fleet::with_text([0, 1, 1], "Day 1: fog");
    fleet.seat(base, &[base]);
    [thief, ship].into_iter().for_each(|peer| fleet.isolate(&[peer]));
    fleet.delete(thief, " fog");
    fleet.append(ship, "+, ice");
    fleet.delete(ship, "+");
    fleet.connect(&[thief, ship]);
    remove_and_outrun(&mut fleet, &[thief, ship]);
    fleet.heal();
    run_until_claimed(&mut fleet);
    fleet.run_to_the_moment(|fleet| fleet.text(base).contains("ice"));
    fleet.agree(base, Order::Revoke(vec![thief]));
    fleet.settle();
    assert_eq!(fleet.text(base), "Log. Day 1: fog, ice");
    let report = fleet.reports(ship).into_iter().find(|it| it.text == "+, ice").unwrap();
    assert_eq!((report.outcome, report.moved_by), (Exact, None));
    fleet.assert_promises_kept();
}
