//! Stories of a council that is lost, or cannot trust its disks.

use driftline_lab::fleet::Fleet;
use driftline_lab::host::Order;
use driftline_protocol::api::Reach;
use driftline_protocol::ledger::{Epoch, EpochKind, Standing};
use driftline_protocol::wait::{Cause, Work};
use std::time::Duration;

const VOTERS: [usize; 3] = [0, 1, 2];

/// Three named voters, and two more members.
fn shore_and_two() -> (Fleet, [usize; 2]) {
    let (mut fleet, [.., fourth, fifth]) = Fleet::with_text([0, 1, 2, 3, 4], "wind 40 kn");
    fleet.agree(0, Order::SetVoters(VOTERS.into()));
    fleet.settle();
    (fleet, [fourth, fifth])
}

fn waits_for(fleet: &mut Fleet, peer: usize, cause: Cause) -> bool {
    let waits = fleet.inspect(peer, |inspector| inspector.waits()).unwrap_or_default();
    waits.iter().any(|wait| wait.reason.cause == cause && wait.work != Work::Motion)
}

fn reach(fleet: &mut Fleet, peer: usize) -> Option<Reach> {
    fleet.inspect(peer, |inspector| inspector.health().reach)
}

#[test]
fn a_removed_operator_restores_a_lost_council() {
    let (mut fleet, [operator, camp]) = shore_and_two();
    fleet.stop(operator);
    fleet.agree(camp, Order::Remove(vec![operator]));
    fleet.delete(camp, " 40");
    fleet.settle();
    VOTERS.into_iter().for_each(|voter| fleet.stop(voter));
    fleet.start(operator);
    fleet.append(operator, ", ice");
    fleet.settle();
    assert_eq!(fleet.standing(operator, operator), Some(Standing::Removed));

    fleet.agree(operator, Order::RestoreCouncil);
    fleet.agree(operator, Order::Retire(VOTERS.into()));
    fleet.settle();
    assert_eq!([operator, camp].map(|peer| fleet.text(peer)), ["wind kn, ice"; 2]);
    fleet.assert_promises_kept();
}

#[test]
fn a_ship_that_read_further_gets_no_seat_in_a_restored_council_and_is_named_until_it_is_retired() {
    let (mut fleet, [operator, ship]) = shore_and_two();
    fleet.stop(operator);
    fleet.append(ship, ", ice");
    fleet.settle();
    VOTERS.into_iter().chain([ship]).for_each(|peer| fleet.stop(peer));
    fleet.start(operator);
    fleet.agree(operator, Order::RestoreCouncil);
    fleet.agree(operator, Order::Retire(VOTERS.into()));
    fleet.append(operator, ", fire");
    fleet.start(ship);
    fleet.settle();
    assert_eq!((fleet.voters(operator), reach(&mut fleet, operator)), (Some(vec![operator]), Some(Reach::ThisPeer)));
    assert_eq!(fleet.waits(operator, Work::Delivery), [(Cause::Fork, vec![ship])]);

    fleet.stop(ship);
    fleet.settle();
    assert!(waits_for(&mut fleet, operator, Cause::Fork));
    fleet.agree(operator, Order::Retire(vec![ship]));
    fleet.settle();
    assert!(!waits_for(&mut fleet, operator, Cause::Fork));
}

#[test]
fn voters_that_were_all_moved_to_new_disks_say_so_and_go_on_after_one_command() {
    let (mut fleet, [_, ship]) = shore_and_two();
    fleet.stop(ship);
    for voter in VOTERS {
        let files = fleet.backup(voter);
        fleet.restore_copy(voter, &files);
    }
    VOTERS.into_iter().for_each(|voter| fleet.start(voter));
    fleet.settle();
    assert!(waits_for(&mut fleet, 0, Cause::CopiedDisks));

    fleet.agree(0, Order::RestoreCouncil);
    fleet.agree(0, Order::Remove(vec![ship]));
    fleet.settle();
    assert_eq!(fleet.voters(0), Some(VOTERS.into()));
    fleet.start(ship);
    fleet.assert_promises_kept();
}

#[test]
fn time_in_which_a_peer_did_not_listen_does_not_count_against_the_council() {
    for (listened, paused) in [(5, 180), (85, 180), (60, 40), (70, 0)] {
        let (mut fleet, [operator, _]) = shore_and_two();
        fleet.isolate(&[operator]);
        fleet.run_for(Duration::from_secs(120));
        fleet.order(operator, Order::RestoreCouncil);
        fleet.run_for(Duration::from_secs(listened));
        fleet.pause(operator);
        fleet.heal();
        fleet.run_for(Duration::from_secs(paused));
        fleet.start(operator);
        fleet.run_for(Duration::from_secs(300));
        assert!(!has_restored(&mut fleet, operator), "after {listened} s and {paused} s");
    }
}

fn has_restored(fleet: &mut Fleet, peer: usize) -> bool {
    let is_restoration = |epoch: &Epoch| epoch.event == EpochKind::Restored;
    fleet.inspect(peer, |it| it.ledger().unwrap().history().iter().any(is_restoration)).unwrap()
}

#[test]
fn a_voter_whose_running_copy_became_the_only_one_decides_nothing() {
    let (mut fleet, [operator, _]) = shore_and_two();
    let (voter, copy) = (VOTERS[1], fleet.backup(VOTERS[1]));
    fleet.pause(voter);
    fleet.start_exact_twin(voter, &copy);
    fleet.settle();
    fleet.agree(operator, Order::SetVoters(vec![voter]));
    assert!(fleet.run_until(|fleet| fleet.voters(operator) == Some(vec![voter])));
    fleet.settle();
    fleet.stop_twin();
    let index = |fleet: &mut Fleet, peer| fleet.inspect(peer, |it| it.ledger().unwrap().index());
    let left_at = index(&mut fleet, operator);
    fleet.start(voter);
    fleet.append(voter, ", ice");
    fleet.settle();
    assert_eq!(index(&mut fleet, voter), left_at, "the copy may have gone on from there");
    assert!(fleet.needs_restoring(voter));

    fleet.agree(voter, Order::RestoreCouncil);
    fleet.settle();
    assert_eq!(fleet.text(operator), "wind 40 kn, ice");
    fleet.assert_promises_kept();
}

#[test]
fn a_restored_voter_is_named_in_the_roster_before_it_is_left_alone() {
    for operator in [0, 1] {
        let (mut fleet, [base, camp]) = Fleet::with_text([0, 1], "wind");
        fleet.settle();
        let backup = fleet.backup(base);
        fleet.restore_copy(base, &backup);
        fleet.order(operator, Order::Retire(vec![camp]));
        fleet.start(base);
        fleet.settle();
        assert_eq!((fleet.standing(base, camp), fleet.needs_restoring(base)), (Some(Standing::Retired), false));
    }
}
