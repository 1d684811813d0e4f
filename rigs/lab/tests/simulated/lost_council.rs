//! Stories of a council that is lost, or cannot trust its disks.

use driftline_lab::fleet::{Crash, Fleet};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::api::{Lost, Reach, State};
use driftline_protocol::change::Index;
use driftline_protocol::ledger::{Epoch, EpochKind, Standing};
use driftline_protocol::store::{Harm, Kind, Region};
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

#[test]
fn an_order_to_restore_goes_on_from_the_last_one_only_if_it_follows_at_once() {
    for (gap_seconds, is_restored) in [(2, true), (120, false)] {
        let (mut fleet, [operator, _]) = shore_and_two();
        fleet.isolate(&[operator]);
        fleet.run_for(Duration::from_secs(120));
        for _ in 0..2 {
            assert!(!has_restored(&mut fleet, operator));
            fleet.order(operator, Order::RestoreCouncil);
            fleet.run_for(Duration::from_secs(60));
            fleet.give_up_errands(operator);
            fleet.run_for(Duration::from_secs(gap_seconds));
        }
        assert_eq!(has_restored(&mut fleet, operator), is_restored, "after {gap_seconds} s");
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

fn read_up_to(fleet: &mut Fleet, peer: usize) -> Option<Index> {
    fleet.inspect(peer, |it| it.ledger().unwrap().index())
}

fn leave_alone(fleet: &mut Fleet, operator: usize, voter: usize) {
    fleet.agree(operator, Order::SetVoters(vec![voter]));
    assert!(fleet.run_until(|fleet| fleet.voters(operator) == Some(vec![voter])));
    fleet.settle();
}

#[test]
fn a_voter_that_was_put_back_unnoticed_is_named_in_the_roster_before_it_is_left_alone() {
    for voter in [0, 1] {
        let (mut fleet, _) = Fleet::with_text([0, 1], "wind");
        fleet.settle();
        let (backup, other) = (fleet.backup(voter), 1 - voter);
        fleet.restore_copy(voter, &backup);
        fleet.order(other, Order::Remove(vec![other]));
        fleet.run_for(Duration::from_secs(2));
        fleet.start(voter);
        fleet.settle();
        assert!(!fleet.needs_restoring(voter));
    }
}

#[test]
fn a_moved_lone_voter_that_is_emptied_may_restart_while_it_waits_for_a_member() {
    let (mut fleet, [operator, ship]) = shore_and_two();
    let (voter, files) = (VOTERS[1], fleet.backup(VOTERS[1]));
    fleet.restore_copy(voter, &files);
    fleet.start(voter);
    fleet.settle();
    leave_alone(&mut fleet, operator, voter);
    fleet.stop(ship);
    fleet.restore_copy(voter, &Backup::default());
    fleet.start(voter);
    fleet.settle();
    fleet.stop(voter);
    [voter, ship].into_iter().for_each(|peer| fleet.start(peer));
    fleet.settle();
    assert!(!fleet.needs_restoring(voter));
    fleet.assert_promises_kept();
}

#[test]
fn a_voter_that_has_run_since_it_got_its_ledger_gives_way_to_its_copy_too() {
    let (mut fleet, [operator, _]) = shore_and_two();
    let voter = VOTERS[1];
    fleet.restore_copy(voter, &Backup::default());
    fleet.start(voter);
    fleet.settle();
    let copy = fleet.backup(voter);
    fleet.pause(voter);
    fleet.start_exact_twin(voter, &copy);
    fleet.settle();
    leave_alone(&mut fleet, operator, voter);
    fleet.stop_twin();
    assert_decides_nothing(&mut fleet, voter, operator);
}

#[test]
fn a_lone_voter_decides_nothing_once_its_copy_has_restored_the_council() {
    let (mut fleet, [operator, _]) = shore_and_two();
    let voter = VOTERS[1];
    leave_alone(&mut fleet, operator, voter);
    let files = fleet.backup(voter);
    fleet.restore_copy(voter, &files);
    fleet.start(voter);
    fleet.agree(voter, Order::RestoreCouncil);
    fleet.settle();
    fleet.restore_copy(voter, &files);
    assert_decides_nothing(&mut fleet, voter, operator);
}

fn assert_decides_nothing(fleet: &mut Fleet, voter: usize, witness: usize) {
    let left_at = read_up_to(fleet, witness);
    fleet.start(voter);
    fleet.append(witness, ", ice");
    fleet.settle();
    assert_eq!(read_up_to(fleet, voter), left_at, "the other folder may have gone on from there");
    assert!(fleet.needs_restoring(voter));
}

#[test]
fn a_quorum_that_comes_and_goes_and_cannot_decide_does_not_put_a_restoration_off_for_good() {
    let (mut fleet, _) = shore_and_two();
    let [operator, restless, lost] = VOTERS;
    fleet.stop(lost);
    fleet.crash(operator, Crash::Kill);
    fleet.stop(restless);
    fleet.start(operator);
    fleet.order(operator, Order::RestoreCouncil);
    for _ in 0..5 {
        fleet.start(restless);
        fleet.run_for(Duration::from_secs(45));
        fleet.stop(restless);
        fleet.hint_reset(operator, restless);
        fleet.run_for(Duration::from_secs(15));
    }
    assert!(has_restored(&mut fleet, operator));
}

/// Each folder is confirmed by both other voters, and would then make a majority with one of them.
#[test]
fn a_voter_and_its_running_copy_do_not_fork_across_a_partition() {
    let (mut fleet, _) = shore_and_two();
    let [near, voter, far] = VOTERS;
    let copy = fleet.backup(voter);
    fleet.pause(voter);
    fleet.start_exact_twin(voter, &copy);
    fleet.settle();
    fleet.isolate(&[near]);
    fleet.agree(far, Order::Invite(3));
    fleet.stop_twin();
    fleet.isolate(&[near, voter]);
    fleet.connect(&[near, voter]);
    fleet.start(voter);
    fleet.order(near, Order::Invite(4));
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert!(!waits_for(&mut fleet, near, Cause::Fork), "both sides decided");
}

#[test]
fn a_peer_joins_again_though_no_disk_has_the_newest_ledger() {
    let (mut fleet, [ada, bo]) = Fleet::with_text([0, 1], "wind 40 kn");
    fleet.agree(ada, Order::SetVoters(vec![ada]));
    fleet.settle();
    let old = fleet.backup(ada);
    fleet.append(bo, ", ice");
    fleet.delete(bo, ",");
    fleet.run_for(Duration::from_secs(9 * 3600));
    fleet.stop(bo);
    let ledger = Vec::from_iter(fleet.slots_on_disk(bo, &[Kind::Ledger]).into_iter().map(Region::BothCopies));
    assert!(fleet.damage(bo, Harm::Vanish, &ledger));
    fleet.restore(ada, &old);
    [ada, bo].into_iter().for_each(|peer| fleet.start(peer));
    fleet.settle();
    assert!(fleet.losses(bo).iter().any(|it| it.what == Lost::Text("wind 40 kn ice".into())));
    assert_eq!(fleet.inspect(bo, |it| it.state()), Some(State::Member), "it never joins again");
    fleet.append(bo, "!");
    fleet.settle();
    assert!(fleet.text(ada).contains('!') && fleet.text(ada) == fleet.text(bo));
    assert_eq!(fleet.markers(ada), 0);
}
