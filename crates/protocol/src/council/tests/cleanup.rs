//! Checkpoints, the table, and what holds stable back.

use super::fleet::{Fleet, id};
use super::{HOUR, MINUTE, SECOND, remove};
use crate::ledger::{EpochKind, Motion, Policy};

/// Keeps one peer typing.
fn type_for(fleet: &mut Fleet, peer: usize, seconds: u32) {
    for _ in 0..seconds / 5 {
        fleet.edit(peer);
        fleet.run(SECOND * 5);
    }
}

#[test]
fn fleets_of_any_size_clean_up_soon_after_the_last_edit_and_then_fall_silent() {
    for sites in [&[1][..], &[2], &[1, 1], &[1, 1, 1], &[4], &[7], &[3, 3, 3], &[5; 8]] {
        let mut fleet = Fleet::found(1, sites);
        fleet.loss = 0.0;
        let last = fleet.peers.len() - 1;
        type_for(&mut fleet, last, 100);
        fleet.within(SECOND * 60, Fleet::is_clean);
        fleet.run(MINUTE * 2);
        let checkpoint = fleet.ledger().newest().index;
        // The seats are spread once the peers have run for five minutes.
        fleet.run(MINUTE * 6);
        let index = fleet.ledger().index();
        fleet.peers.iter_mut().for_each(|peer| peer.sent_bytes = 0);
        fleet.run(HOUR);
        assert_eq!((fleet.ledger().index(), fleet.ledger().newest().index), (index, checkpoint), "{sites:?}");
        assert!(fleet.peers.iter().all(|peer| peer.sent_bytes < 100), "{sites:?}");
    }
}

#[test]
fn a_busy_fleet_records_a_checkpoint_every_half_minute() {
    let mut fleet = Fleet::led(2, &[3, 3, 3]);
    type_for(&mut fleet, 8, 600);
    assert!((18..=22).contains(&fleet.oracle.cuts.len()), "{}", fleet.oracle.cuts.len());
    assert!(fleet.oracle.cuts.keys().rev().take(4).any(|&index| index == fleet.ledger().stable().index));
}

#[test]
fn a_silent_member_is_named_everywhere_and_holds_stable_until_it_is_removed() {
    let mut fleet = Fleet::led(3, &[3, 3, 3]);
    fleet.stop(8);
    fleet.edit(0);
    fleet.run(MINUTE * 2);
    for ledger in fleet.peers.iter().filter_map(|peer| peer.ledger()) {
        assert!(ledger.stable().cut.is_empty());
        assert_eq!(ledger.silence().blockers().iter().map(|blocker| blocker.peer).collect::<Vec<_>>(), [id(8)]);
    }
    assert_eq!(fleet.ask(2, remove(&[8])), Ok(()));
    fleet.within(MINUTE, Fleet::is_clean);
}

#[test]
fn members_that_are_never_in_contact_together_still_clean_up() {
    let mut fleet = Fleet::led(4, &[1; 7]);
    fleet.cut_off(&[5, 6]);
    let edit = fleet.edit(0).unwrap();
    fleet.run(MINUTE * 2);
    // Peer 6 only ever meets peer 5, which restarts on its way back.
    for away in [&[6][..], &[5, 6]] {
        fleet.cut_off(away);
        fleet.run(MINUTE * 2);
    }
    fleet.stop(6);
    fleet.start(5);
    assert!(!fleet.ledger().stable().cut.contains(edit));
    fleet.cut_off(&[]);
    fleet.within(MINUTE, |fleet| fleet.ledger().stable().cut.contains(edit));
}

#[test]
fn stable_waits_for_the_edits_that_a_row_owes() {
    let mut fleet = Fleet::led(5, &[1; 7]);
    // Peer 6 passes its edit to peer 5 alone, and is removed. Peer 5 stays away while the others go on.
    fleet.cut_off(&[5, 6]);
    let edit = fleet.edit(6).unwrap();
    fleet.run(SECOND * 5);
    fleet.stop(6);
    assert_eq!(fleet.ask(0, remove(&[6])), Ok(()));
    type_for(&mut fleet, 0, 300);
    fleet.cut_off(&[]);
    fleet.within(MINUTE * 2, Fleet::is_clean);
    assert!(fleet.ledger().stable().cut.contains(edit));
}

#[test]
fn a_removal_waits_for_every_member_to_acknowledge_it_even_if_every_voter_changes() {
    let mut fleet = Fleet::led(6, &[1; 12]);
    fleet.stop(11);
    type_for(&mut fleet, 0, 300);
    fleet.within(MINUTE, |fleet| fleet.ledger().row(id(10)) >= fleet.ledger().news());
    let (row, _) = (fleet.ledger().row(id(10)), fleet.stop(10));
    type_for(&mut fleet, 0, 3000);
    assert_eq!(fleet.ask(0, Motion::SetVoters((5..10).map(id).collect())), Ok(()));
    fleet.within(MINUTE * 10, |fleet| fleet.voters() == [5, 6, 7, 8, 9]);

    assert_eq!(fleet.ask(0, remove(&[11])), Ok(()));
    fleet.run(HOUR * 100);
    assert!(fleet.ledger().stable().cut.is_empty());
    assert_eq!(fleet.ask(0, Motion::SetPolicy(Policy { awaits_hand_in: false, ..Policy::NEVER_REMOVE })), Ok(()));
    fleet.within(HOUR * 2, |fleet| fleet.ledger().stable().index == row);
    (0..10).for_each(|peer| fleet.stop(peer));
    assert!(fleet.counts["checkpoint-thinned"] > 0 && fleet.counts["checkpoint-recalled"] > 0);
}

#[test]
fn the_policy_warns_then_removes_by_steady_time_and_never_more_than_a_quarter() {
    let mut fleet = Fleet::led(7, &[1; 8]);
    let policy = Policy { warn_after: HOUR * 4, remove_after: Some(HOUR * 14), ..Policy::default() };
    assert_eq!(fleet.ask(0, Motion::SetPolicy(policy)), Ok(()));
    (5..8).for_each(|peer| fleet.stop(peer));
    // Nobody is silent while there is nothing to acknowledge.
    fleet.run(HOUR * 15);
    fleet.edit(0);
    fleet.wall_error_seconds = 30 * 86_400;
    fleet.run(HOUR * 3);
    assert!(fleet.ledger().silence().blockers().iter().map(|blocker| blocker.warned).eq([false; 3]));
    fleet.start(fleet.leader());
    fleet.run(HOUR * 3);
    assert!(fleet.ledger().silence().blockers().iter().map(|blocker| blocker.warned).eq([true; 3]));
    (0..5).for_each(|peer| fleet.start(peer));
    fleet.run(HOUR * 7);
    assert_eq!(fleet.ledger().epoch(), 1);
    fleet.run(HOUR * 20);
    let [_, removal] = fleet.ledger().history() else { panic!("one removal") };
    assert_eq!((removal.event, removal.by, &removal.peers[..]), (EpochKind::Removed, None, &[id(5), id(6)][..]));

    fleet.start(7);
    fleet.within(MINUTE * 2, Fleet::is_clean);
    assert!(fleet.ledger().silence().blockers().is_empty());
}

/// A fleet of six, of which two are silent on an edit.
fn two_silent_under_a_short_policy() -> Fleet {
    let mut fleet = Fleet::led(7, &[1; 6]);
    let policy = Policy { warn_after: HOUR, remove_after: Some(HOUR * 4), ..Policy::default() };
    assert_eq!(fleet.ask(0, Motion::SetPolicy(policy)), Ok(()));
    (4..6).for_each(|peer| fleet.stop(peer));
    fleet.edit(0);
    fleet
}

#[test]
fn a_leader_with_fast_timers_goes_by_real_time_unless_the_fleet_began_with_them() {
    let hasten = |fleet: &mut Fleet| {
        fleet.clock_scale = 5;
        (0..4).for_each(|peer| fleet.start(peer));
    };
    let has_all = |fleet: &Fleet| fleet.ledger().roster().members().count() == 6;
    let mut fleet = two_silent_under_a_short_policy();
    hasten(&mut fleet);
    fleet.run(HOUR * 19);
    assert!(has_all(&fleet), "a member was removed within four real hours");
    fleet.within(HOUR * 6, |fleet| !has_all(fleet));

    let mut fleet = Fleet::found(7, &[1; 4]);
    hasten(&mut fleet);
    fleet.run(HOUR);
    assert_eq!(fleet.ask(0, Motion::SetPolicy(Policy::NEVER_REMOVE)), Ok(()));
    assert!(fleet.ledger().age().since(Default::default()) > MINUTE * 55);
}

#[test]
fn a_return_makes_no_room_for_the_policy_to_remove_another() {
    let mut fleet = two_silent_under_a_short_policy();
    let is_member = |fleet: &Fleet, peer| fleet.ledger().roster().is_member(id(peer));
    fleet.within(HOUR * 5, |fleet| !is_member(fleet, 4));
    fleet.start(4);
    fleet.submit(0, 4, Motion::Return { epoch: u64::MAX });
    fleet.within(HOUR, |fleet| is_member(fleet, 4));
    fleet.run(HOUR * 14);
    assert!(is_member(&fleet, 5));
    fleet.within(HOUR * 3, |fleet| !is_member(fleet, 5));
}

#[test]
fn time_in_which_all_voters_slept_is_no_silence() {
    let mut fleet = two_silent_under_a_short_policy();
    fleet.run(HOUR * 2);
    fleet.now = fleet.now + HOUR * 10;
    fleet.run(HOUR);
    assert_eq!(fleet.ledger().epoch(), 1);
    fleet.within(HOUR * 2, |fleet| fleet.ledger().epoch() == 2);
}

#[test]
fn the_policy_spares_a_member_whose_row_only_waits_for_a_checkpoint() {
    let mut fleet = Fleet::led(9, &[1; 8]);
    let policy = Policy { warn_after: HOUR * 4, remove_after: Some(HOUR * 14), ..Policy::default() };
    assert_eq!(fleet.ask(0, Motion::SetPolicy(policy)), Ok(()));
    let (leader, mut voters) = (fleet.leader(), fleet.voters());
    let late = (0..8).rfind(|peer| !voters.contains(peer)).unwrap();
    fleet.stop(late);
    fleet.edit(leader);
    fleet.run(HOUR * 14 - MINUTE);

    fleet.unobservant = true;
    voters.retain(|&voter| voter != leader);
    voters.iter().for_each(|&voter| fleet.stop(voter));
    fleet.edit(leader);
    fleet.start(late);
    fleet.run(MINUTE * 5);
    voters.iter().for_each(|&voter| fleet.start(voter));
    fleet.run(HOUR);
    assert_eq!(fleet.ledger().epoch(), 1);
}

#[test]
fn the_policy_can_be_turned_off() {
    let mut fleet = Fleet::led(8, &[1; 4]);
    assert_eq!(fleet.ask(0, Motion::SetPolicy(Policy { warn_after: HOUR, ..Policy::NEVER_REMOVE })), Ok(()));
    fleet.stop(3);
    fleet.edit(0);
    fleet.run(HOUR * 24 * 8);
    assert_eq!(fleet.ledger().epoch(), 1);
    assert!(fleet.ledger().silence().blockers()[0].warned);
}
