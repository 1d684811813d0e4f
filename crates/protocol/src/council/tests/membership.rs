//! Joining, removal, and giving up on a council.

use super::fleet::{Fleet, id};
use super::peer::{Peer, profile};
use super::{HOUR, MINUTE, SECOND, remove};
use crate::identity::Invitation;
use crate::ledger::Rights;
use crate::ledger::tests::joining;
use crate::ledger::{BadUpdate, Denial, Motion};
use crate::store::MemoryDisk;

const TICKET: Invitation = Invitation([9; 16]);

fn restore() -> Motion {
    Motion::Restore { reason: "the base burnt down".into() }
}

#[test]
fn a_fleet_grows_from_one_peer_and_spreads_its_council_over_the_sites() {
    let mut fleet = Fleet::found(1, &[1]);
    assert_eq!(
        fleet.ask(
            0,
            Motion::Invite {
                ticket: TICKET.into(),
                uses: 9,
                asked: Default::default(),
                expires: HOUR,
                rights: Rights::Write
            }
        ),
        Ok(())
    );
    for (number, site) in (1..).zip([0, 0, 0, 0, 1, 2, 3, 4]) {
        assert_eq!(fleet.ask(0, joining(profile(number, site), TICKET)), Ok(()));
        fleet.peers.push(Peer::new(profile(number, site), MemoryDisk::new()));
        fleet.start(number);
        fleet.edit(0);
        fleet.run(MINUTE);
    }
    fleet.within(MINUTE * 2, |fleet| fleet.voters() == [0, 5, 6, 7, 8] && fleet.is_clean());
    assert_eq!(fleet.ask(8, remove(&[1])), Err(Denial::NotOperator));
}

#[test]
fn a_founder_restored_to_when_it_voted_alone_decides_nothing_until_it_has_caught_up() {
    let mut fleet = Fleet::found(8, &[1]);
    assert_eq!(
        fleet.ask(
            0,
            Motion::Invite {
                ticket: TICKET.into(),
                uses: 1,
                asked: Default::default(),
                expires: HOUR,
                rights: Rights::Write
            }
        ),
        Ok(())
    );
    let before_joining = fleet.back_up(0);
    assert_eq!(fleet.ask(0, joining(profile(1, 1), TICKET)), Ok(()));
    let before_seating = fleet.back_up(0);
    fleet.peers.push(Peer::new(profile(1, 1), MemoryDisk::new()));
    fleet.start(1);
    fleet.run(MINUTE);
    fleet.peers[0].contacts.push(profile(1, 1).key);
    for backup in [before_joining, before_seating] {
        fleet.cut_off(&[0]);
        fleet.restore(0, &backup);
        let edit = fleet.edit(0).unwrap();
        fleet.run(HOUR);
        assert!(fleet.peers[0].ledger().is_some_and(|ledger| !ledger.newest().cut.contains(edit)));
        fleet.cut_off(&[]);
        fleet.edit(1);
        fleet.within(MINUTE * 2, Fleet::is_clean);
    }
}

#[test]
fn removing_every_voter_at_once_moves_the_council_first() {
    let mut fleet = Fleet::led(2, &[1; 8]);
    assert_eq!(fleet.ask(7, remove(&[0, 1, 2, 3, 4])), Ok(()));
    fleet.edit(7);
    fleet.within(MINUTE * 2, |fleet| fleet.voters() == [5, 6, 7] && fleet.is_clean());
}

#[test]
fn the_only_voter_can_remove_itself_and_two_removals_cannot_empty_the_fleet() {
    let mut fleet = Fleet::led(10, &[1, 1, 1]);
    assert_eq!(fleet.ask(0, Motion::SetVoters(vec![id(2)])), Ok(()));
    fleet.within(MINUTE, |fleet| fleet.voters() == [2]);
    assert_eq!(fleet.ask(2, remove(&[2])), Ok(()));
    let first = fleet.submit(0, 0, remove(&[1]));
    assert_eq!(fleet.ask(0, remove(&[0])), Err(Denial::LastMember));
    assert_eq!(fleet.decisions[&first], Ok(()));
}

#[test]
fn a_removal_of_the_only_voter_holds_up_no_return_that_would_bring_its_successor() {
    let mut fleet = Fleet::led(10, &[1, 1, 1]);
    assert_eq!(fleet.ask(0, Motion::SetVoters(vec![id(0)])), Ok(()));
    assert_eq!(fleet.ask(0, remove(&[2])), Ok(()));
    // The sponsor holds none of the newest cuts, and so cannot take the seat itself.
    fleet.peers[1].busy_until = fleet.now + HOUR;
    fleet.edit(0);
    fleet.run(MINUTE * 5);
    let removal = fleet.submit(1, 1, remove(&[0]));
    fleet.run(MINUTE);
    assert_eq!(fleet.voters(), [0]);
    fleet.submit(1, 2, Motion::Return { epoch: u64::MAX });
    fleet.within(MINUTE * 5, |fleet| fleet.decisions.get(&removal) == Some(&Ok(())));
}

#[test]
fn guests_who_never_stop_asking_do_not_keep_a_voter_from_being_removed() {
    let mut fleet = Fleet::led(10, &[1, 1, 1, 1]);
    let sponsor = (0..2).find(|&peer| peer != fleet.leader()).unwrap();
    fleet.submit(sponsor, 2, Motion::Return { epoch: u64::MAX });
    let removal = fleet.submit(sponsor, sponsor, remove(&[2]));
    assert!(fleet.voters().contains(&2));
    for _ in 0..600 {
        fleet.submit(sponsor, 2, Motion::Return { epoch: u64::MAX });
        fleet.run(SECOND / 5);
    }
    assert_eq!(fleet.decisions.get(&removal), Some(&Ok(())));
}

#[test]
fn two_peers_can_part_and_meet_again() {
    let mut fleet = Fleet::led(3, &[1, 1]);
    assert_eq!(fleet.ask(1, remove(&[0])), Ok(()));
    assert_eq!(fleet.voters(), [1]);
    fleet.submit(1, 0, Motion::Return { epoch: u64::MAX });
    fleet.within(MINUTE, |fleet| fleet.voters() == [0, 1] && fleet.is_clean());
}

#[test]
fn when_two_sides_remove_each_other_only_the_majority_succeeds() {
    let mut fleet = Fleet::led(4, &[1; 5]);
    fleet.cut_off(&[0, 1]);
    let minority = fleet.submit(0, 0, remove(&[2, 3, 4]));
    assert_eq!(fleet.ask(2, remove(&[0, 1])), Ok(()));
    fleet.cut_off(&[]);
    fleet.run(MINUTE);
    assert_eq!(fleet.decisions[&minority], Err(Denial::NotMember));
    assert_eq!(fleet.ledger().roster().members().count(), 3);
}

#[test]
fn the_named_voters_outlast_a_restoration_and_an_heir_takes_the_dead_ones_seat() {
    let mut fleet = Fleet::led(5, &[1; 4]);
    assert_eq!(fleet.ask(0, Motion::SetVoters(vec![id(0), id(1)])), Ok(()));
    fleet.within(MINUTE * 5, |fleet| fleet.voters() == [0, 1]);
    fleet.stop(1);
    assert_eq!(fleet.ask(0, restore()), Ok(()));
    // Another stands in, as it would after a removal.
    fleet.run(MINUTE * 5);
    assert_eq!(fleet.voters().len(), 2);
    assert_eq!(fleet.ask(0, Motion::Retire { peers: vec![id(1)], reason: String::new() }), Ok(()));
    let (ticket, asked, rights) = (TICKET.into(), Default::default(), Rights::Write);
    assert_eq!(fleet.ask(0, Motion::Invite { ticket, uses: 1, asked, expires: HOUR, rights }), Ok(()));
    let heir = crate::identity::Profile { name: profile(1, 1).name, ..profile(4, 1) };
    assert_eq!(fleet.ask(0, joining(heir.clone(), TICKET)), Ok(()));
    fleet.peers.push(Peer::new(heir, MemoryDisk::new()));
    fleet.start(4);
    fleet.within(MINUTE * 10, |fleet| fleet.voters() == [0, 4]);
}

#[test]
fn a_working_council_refuses_to_be_restored() {
    let mut fleet = Fleet::led(5, &[1; 7]);
    fleet.stop(0);
    assert_eq!(fleet.ask(6, restore()), Err(Denial::CouncilAlive));
}

#[test]
fn a_working_council_is_not_restored_while_its_refusal_is_on_its_way() {
    let mut fleet = Fleet::led(5, &[1; 7]);
    fleet.run(MINUTE);
    fleet.peers[6].awaits_updates = true;
    let motion = fleet.submit(6, 6, restore());
    fleet.run(MINUTE * 10);
    fleet.peers[6].awaits_updates = false;
    fleet.run(MINUTE);
    assert_eq!(fleet.decisions[&motion], Err(Denial::CouncilAlive));
}

/// Either nothing that the operator sends arrives, or only its questions do, perhaps long after they were asked.
#[test]
fn an_idle_council_is_not_restored_while_the_request_is_on_its_way() {
    for (longest_message, minutes) in [(0, 0), (16, 0), (16, 3)] {
        let mut fleet = Fleet::led(5, &[1; 7]);
        fleet.run(MINUTE * 10);
        let operator = (0..7).find(|peer| !fleet.voters().contains(peer)).unwrap();
        fleet.peers[operator].longest_message = longest_message;
        fleet.peers[operator].queueing = MINUTE * minutes;
        let motion = fleet.submit(operator, operator, restore());
        fleet.run(MINUTE * 10);
        fleet.peers[operator].longest_message = usize::MAX;
        fleet.run(MINUTE * 5);
        assert_eq!(fleet.decisions[&motion], Err(Denial::CouncilAlive));
    }
}

#[test]
fn a_restored_council_still_waits_for_every_member() {
    let mut fleet = Fleet::led(6, &[1; 7]);
    (0..3).for_each(|peer| fleet.stop(peer));
    fleet.edit(6);
    assert_eq!(fleet.ask(6, restore()), Ok(()));
    fleet.run(MINUTE * 5);
    assert_eq!(fleet.voters(), [3, 4, 5, 6]);
    assert!(fleet.ledger().stable().cut.is_empty());
    assert_eq!(fleet.ledger().silence().blockers().len(), 3);

    // One of the lost turns up after all. It had read nothing that the others had not, so it follows.
    fleet.start(2);
    assert_eq!(fleet.ask(6, remove(&[0, 1])), Ok(()));
    fleet.within(MINUTE * 2, Fleet::is_clean);
}

#[test]
fn a_restored_council_survives_a_restart_before_it_has_grown() {
    let mut fleet = Fleet::led(9, &[1, 1]);
    fleet.stop(0);
    assert_eq!(fleet.ask(1, restore()), Ok(()));
    fleet.start(1);
    assert_eq!(fleet.ask(1, remove(&[0])), Ok(()));
}

#[test]
fn a_peer_that_went_on_under_the_old_council_is_kept_out() {
    let mut fleet = Fleet::led(7, &[1; 7]);
    fleet.run(SECOND * 10);
    fleet.cut_off(&[0, 1, 2]);
    let before = fleet.ledger().index();
    assert_eq!(fleet.ask(0, Motion::SetVoters(vec![id(0), id(1), id(2)])), Ok(()));
    let forked = fleet.ledger().clone();
    (0..3).for_each(|peer| fleet.stop(peer));
    fleet.oracle.ledgers.retain(|&index, _| index <= before);

    assert_eq!(fleet.ask(6, restore()), Ok(()));
    let mut restored = fleet.ledger().clone();
    assert_eq!(forked.clone().learn(&restored.update_since(forked.index())), Err(BadUpdate::Fork));
    assert_eq!(restored.learn(&forked.update_since(before)), Err(BadUpdate::Fork));
    assert!(restored.newest_claim() > forked.index(), "so nobody takes its edits");
}
