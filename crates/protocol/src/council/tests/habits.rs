//! Nothing here is a fault: laptops are shut at night, replaced, and left in drawers.

use super::fleet::{Fleet, id};
use super::peer::{Peer, profile};
use super::{HOUR, MINUTE, SECOND, remove};
use crate::identity::{Invitation, Profile};
use crate::ledger::Rights;
use crate::ledger::tests::joining;
use crate::ledger::{Motion, Policy};
use crate::store::MemoryDisk;

fn retire(peer: usize) -> Motion {
    Motion::Retire { peers: vec![id(peer)], reason: "test".into() }
}

fn with_named_voters(seed: u64, peers: usize) -> Fleet {
    let mut fleet = Fleet::led(seed, &vec![1; peers]);
    assert_eq!(fleet.ask(0, Motion::SetVoters(vec![id(0), id(1), id(2)])), Ok(()));
    fleet.within(MINUTE * 3, |fleet| fleet.voters() == [0, 1, 2]);
    fleet
}

#[test]
fn after_a_night_any_four_of_five_laptops_can_remove_the_fifth() {
    for missing in 0..5 {
        let mut fleet = Fleet::led(1, &[1; 5]);
        for peer in 0..5 {
            fleet.stop(peer);
            fleet.run(MINUTE * 5);
        }
        (0..5).filter(|&peer| peer != missing).for_each(|peer| fleet.start(peer));
        assert_eq!(fleet.ask((missing + 1) % 5, remove(&[missing])), Ok(()));
    }
}

#[test]
fn a_council_shrinks_once_its_voters_have_been_gone_for_days() {
    let mut fleet = Fleet::led(2, &[1; 5]);
    (3..5).for_each(|peer| fleet.stop(peer));
    fleet.edit(0);
    fleet.run(HOUR * 64);
    assert_eq!(fleet.voters().len(), 4);
    fleet.within(HOUR * 10, |fleet| fleet.voters() == [0, 1, 2]);
}

#[test]
fn the_seats_go_to_peers_that_stay_on() {
    let (mut fleet, servers) = (Fleet::led(3, &[1; 10]), [1, 5, 9]);
    let laptops = || (0..10).filter(|peer| !servers.contains(peer));
    for _ in 0..2 {
        laptops().for_each(|peer| fleet.start(peer));
        fleet.run(HOUR * 10);
        laptops().for_each(|peer| fleet.stop(peer));
        fleet.run(HOUR * 14);
    }
    assert_eq!(fleet.ask(1, Motion::SetPolicy(Policy::NEVER_REMOVE)), Ok(()), "the second night");
}

#[test]
fn a_member_stands_in_for_a_named_voter_until_another_laptop_takes_its_name() {
    let mut fleet = with_named_voters(4, 4);
    fleet.stop(1);
    assert_eq!(fleet.ask(0, retire(1)), Ok(()));
    fleet.within(MINUTE * 3, |fleet| fleet.voters() == [0, 2, 3]);

    let (invitation, heir) = (Invitation([9; 16]), Profile { name: profile(1, 1).name, ..profile(4, 1) });
    assert_eq!(
        fleet.ask(
            0,
            Motion::Invite {
                ticket: invitation.into(),
                uses: 1,
                asked: Default::default(),
                expires: HOUR,
                rights: Rights::Write
            }
        ),
        Ok(())
    );
    assert_eq!(fleet.ask(0, joining(heir.clone(), invitation)), Ok(()));
    fleet.peers.push(Peer::new(heir, MemoryDisk::new()));
    fleet.start(4);
    fleet.within(MINUTE * 3, |fleet| fleet.voters() == [0, 2, 4]);
    fleet.run(MINUTE);
    fleet.stop(2);
    assert_eq!(fleet.ask(0, retire(2)), Ok(()));
}

#[test]
fn laptops_that_died_long_ago_do_not_use_up_the_policy() {
    let mut fleet = with_named_voters(5, 5);
    let policy = Policy { warn_after: HOUR, remove_after: Some(HOUR * 2), ..Policy::default() };
    assert_eq!(fleet.ask(0, Motion::SetPolicy(policy)), Ok(()));
    let fall_silent = |fleet: &mut Fleet, peer| {
        fleet.stop(peer);
        fleet.edit(0);
        fleet.run(HOUR * 3);
    };
    fall_silent(&mut fleet, 3);
    fall_silent(&mut fleet, 4);
    assert!(!fleet.ledger().roster().is_member(id(3)));
    assert_eq!(fleet.ledger().silence().spared_by_policy_limit(), [id(4)]);
    assert_eq!(fleet.ledger().silence().blockers()[0].removal_at, None, "no date is promised");
    fleet.within(HOUR * 5, |fleet| !fleet.ledger().roster().is_member(id(4)));
}

#[test]
fn a_new_leader_unseats_nobody_over_a_table_that_it_has_not_brought_up_to_date() {
    for seed in 0..5 {
        let mut fleet = with_named_voters(seed, 4);
        let policy = Policy { warn_after: SECOND * 20, remove_after: Some(SECOND * 80), ..Policy::default() };
        assert_eq!(fleet.ask(0, Motion::SetPolicy(policy)), Ok(()));
        fleet.cut_off(&[1]);
        fleet.edit(0);
        fleet.within(MINUTE * 2, |fleet| fleet.ledger().silence().blockers().iter().any(|blocker| blocker.warned));
        fleet.stop(2);
        fleet.run(MINUTE * 5);
        let seated = fleet.ledger().voters_index();
        fleet.edit(1);
        fleet.start(2);
        fleet.cut_off(&[]);
        fleet.within(MINUTE * 3, Fleet::is_clean);
        assert_eq!(fleet.ledger().voters_index(), seated);
    }
}

#[test]
fn a_leader_that_cannot_acknowledge_the_cut_removes_nobody_for_not_doing_so() {
    let mut fleet = Fleet::led(6, &[1; 4]);
    let policy = Policy { warn_after: SECOND * 40, remove_after: Some(SECOND * 80), ..Policy::default() };
    assert_eq!(fleet.ask(0, Motion::SetPolicy(policy)), Ok(()));
    fleet.edit(0);
    fleet.within(MINUTE * 2, Fleet::is_clean);
    fleet.peers.iter_mut().for_each(|peer| peer.replica.have = Default::default());
    fleet.edit(1);
    fleet.run(HOUR);
    assert_eq!((fleet.ledger().silence().blockers().len(), fleet.ledger().epoch()), (4, 1));
}

#[test]
fn cleanup_goes_on_while_one_voter_keeps_restarting() {
    for (voters, life) in [3, 5].into_iter().flat_map(|voters| [5, 7, 12, 20, 45, 70].map(|life| (voters, life))) {
        for restless in [0, voters - 1] {
            let mut fleet = Fleet::led(7, &vec![1; voters]);
            for _ in 0..3 {
                let edit = fleet.edit(1).unwrap();
                for _ in 0..300 / life {
                    fleet.start(restless);
                    fleet.run(SECOND * life);
                }
                assert!(fleet.ledger().stable().cut.contains(edit), "{restless} of {voters}, every {life} s");
            }
        }
    }
}

#[test]
fn a_voter_that_keeps_restarting_yields_its_seat_to_a_steady_member() {
    let mut fleet = Fleet::led(8, &[1; 6]);
    let restless = fleet.voters()[0];
    for _ in 0..100 {
        fleet.start(restless);
        fleet.run(SECOND * 7);
    }
    assert!(fleet.voters().len() == 5 && !fleet.voters().contains(&restless), "{:?}", fleet.voters());
}

#[test]
fn a_voter_that_has_kept_restarting_is_not_kept_waiting_when_the_council_needs_it() {
    let mut fleet = Fleet::led(9, &[1; 2]);
    for _ in 0..10 {
        fleet.start(1);
        fleet.run(SECOND * 7);
    }
    let term = fleet.ledger().position().term;
    fleet.start(1);
    fleet.within(SECOND * 30, |fleet| fleet.ledger().position().term > term);
}
