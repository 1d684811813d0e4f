//! Voters that fail, forget, and are replaced.

use super::fleet::{Fleet, id};
use super::{MINUTE, SECOND, remove};
use crate::ledger::{Motion, Policy};
use driftline_rules::Rule;
use rand::Rng;

fn trivial() -> Motion {
    Motion::SetPolicy(Policy::NEVER_REMOVE)
}

#[test]
fn a_lost_leader_is_replaced_within_half_a_minute_even_if_the_tree_does_not_notice() {
    for seed in 0..20 {
        let mut fleet = Fleet::led(seed, &[3, 3, 3]);
        fleet.loss = 0.0;
        fleet.run(MINUTE * 3);
        fleet.unobservant = seed % 2 == 1;
        let lost = fleet.ledger().leader();
        fleet.stop(fleet.leader());
        fleet.edit(8);
        fleet.within(SECOND * 30, |fleet| ![lost, None].contains(&fleet.ledger().leader()));
    }
}

/// The oracle fails if two ledgers ever differ at one index.
#[test]
fn a_leader_that_is_reverted_with_its_memory_decides_nothing_else_in_its_term() {
    for seed in 0..20 {
        let [mut snapshot, mut fleet] = [seed; 2].map(|seed| Fleet::led(seed, &[3]));
        [&mut snapshot, &mut fleet].into_iter().for_each(|fleet| fleet.run(MINUTE * 10));
        let leader = fleet.leader();
        assert_eq!(fleet.ask(leader, trivial()), Ok(()));
        fleet.run(SECOND * 3);
        fleet.peers[leader] = snapshot.peers.remove(leader);
        fleet.submit(leader, leader, Motion::SetVoters(vec![id(0), id(1), id(2)]));
        fleet.run(MINUTE * 3);
        assert!(fleet.peers.iter().all(|peer| peer.ledger() == Some(fleet.ledger())));
    }
}

/// The copy is confirmed by only three of the other four, and the original then sits with the fourth and one of those.
#[test]
fn a_voter_and_its_running_copy_never_both_make_a_majority() {
    for (seed, voter) in (0..8).flat_map(|seed| (0..5).map(move |voter| (seed, voter))) {
        let mut fleet = Fleet::led(seed, &[1; 5]);
        assert_eq!(fleet.ask(0, Motion::SetVoters((0..5).map(id).collect())), Ok(()));
        fleet.run(MINUTE);
        let [unaware, aware, far] = [1, 2, 3].map(|step| (voter + step) % 5);
        let (copy, disk) = (fleet.back_up(voter), fleet.peers[voter].disk.clone());
        let original = fleet.peers[voter].running.take();
        fleet.cut_off(&[unaware]);
        fleet.restore(voter, &copy);
        fleet.run(MINUTE * 2);
        fleet.cut_off(&[unaware, aware]);
        assert_eq!(fleet.ask(far, trivial()), Ok(()));

        (fleet.peers[voter].running, fleet.peers[voter].disk, fleet.peers[voter].replica) = (original, disk, copy.1);
        fleet.cut_off(&[unaware, aware, voter]);
        let motion = fleet.submit(unaware, unaware, trivial());
        fleet.run(MINUTE * 5);
        assert!(!fleet.decisions.contains_key(&motion), "both sides decided");
        fleet.cut_off(&[]);
        fleet.within(MINUTE * 5, |fleet| fleet.decisions.contains_key(&motion));
    }
}

/// Its first life has decided something with the voter that is now away, and the one that seated it has not heard.
#[test]
fn a_third_voter_on_an_old_disk_needs_more_than_the_one_that_seated_it() {
    for seed in 0..10 {
        let mut fleet = Fleet::led(seed, &[1; 3]);
        assert_eq!(fleet.ask(0, Motion::SetVoters(vec![id(0), id(1)])), Ok(()));
        fleet.run(MINUTE * 3);
        let (seater, backup) = (fleet.leader(), fleet.back_up(2));
        assert_eq!(fleet.ask(0, Motion::SetVoters(vec![id(0), id(1), id(2)])), Ok(()));
        fleet.run(MINUTE * 3);
        fleet.cut_off(&[seater]);
        assert_eq!(fleet.ask(2, trivial()), Ok(()));
        fleet.cut_off(&[seater, 2]);
        fleet.restore(2, &backup);
        let motion = fleet.submit(seater, seater, trivial());
        fleet.run(MINUTE * 10);
        assert!(!fleet.decisions.contains_key(&motion));
    }
}

#[test]
fn an_overloaded_council_keeps_its_leader_and_makes_checkpoints() {
    let mut fleet = Fleet::led(1, &[3, 3, 3]);
    fleet.run(MINUTE * 3);
    fleet.lag = SECOND * 30;
    let term = fleet.ledger().position().term;
    for _ in 0..60 {
        fleet.edit(8);
        fleet.run(MINUTE);
    }
    assert_eq!(fleet.ledger().position().term, term);
    fleet.within(MINUTE * 30, Fleet::is_clean);
}

#[test]
fn absent_voters_are_replaced_one_after_another() {
    let mut fleet = Fleet::led(1, &[1; 9]);
    for lost in [[0, 1], [2, 3]] {
        lost.into_iter().for_each(|peer| fleet.stop(peer));
        fleet.run(MINUTE * 3);
    }
    assert_eq!(fleet.voters(), [4, 5, 6, 7, 8]);
}

#[test]
fn two_lone_peers_carry_on_without_a_crowded_site() {
    let mut fleet = Fleet::led(1, &[1, 1, 5]);
    (2..7).for_each(|peer| fleet.stop(peer));
    assert_eq!(fleet.ask(0, trivial()), Ok(()));
}

#[test]
fn three_peers_can_remove_a_lost_one_after_a_restart() {
    let mut fleet = Fleet::led(2, &[1, 1, 1]);
    fleet.stop(0);
    fleet.run(MINUTE * 3);
    fleet.start(1);
    assert_eq!(fleet.ask(2, remove(&[0])), Ok(()));
}

#[test]
fn a_whole_council_restarts_even_if_one_voter_never_does() {
    let mut fleet = Fleet::led(3, &[1; 5]);
    (0..5).for_each(|peer| fleet.start(peer));
    assert_eq!(fleet.ask(4, trivial()), Ok(()));
    fleet.stop(0);
    (1..5).for_each(|peer| fleet.start(peer));
    assert_eq!(fleet.ask(4, trivial()), Ok(()));
}

#[test]
fn wiped_voters_carry_on_as_long_as_anyone_remembers() {
    for (sites, wiped) in [(2, 0..1), (3, 0..2), (5, 0..2), (6, 0..5)] {
        let mut fleet = Fleet::led(4, &vec![1; sites]);
        fleet.edit(0);
        fleet.within(MINUTE * 2, Fleet::is_clean);
        wiped.for_each(|peer| fleet.wipe(peer));
        fleet.edit(sites - 1);
        fleet.within(MINUTE * 2, Fleet::is_clean);
    }
}

#[test]
fn an_operator_overrides_the_voters() {
    let mut fleet = Fleet::led(5, &[3, 3, 3]);
    assert_eq!(fleet.ask(0, Motion::SetVoters(vec![id(2), id(5), id(8)])), Ok(()));
    fleet.within(MINUTE * 3, |fleet| fleet.voters() == [2, 5, 8]);
    assert_eq!(fleet.ask(0, Motion::SetVoters(Vec::new())), Ok(()));
    fleet.within(MINUTE * 3, |fleet| fleet.voters().len() == 5);
}

enum Disk {
    Old,
    Empty,
}

/// Two voters decide something, one of them forgets it, and then meets only the third.
fn forgetful_voter_meets_a_lagging_one(disk: Disk) {
    let mut fleet = Fleet::led(6, &[1, 1, 1]);
    fleet.run(SECOND * 10);
    let backup = fleet.back_up(1);
    fleet.cut_off(&[2]);
    assert_eq!(fleet.ask(0, trivial()), Ok(()));
    fleet.cut_off(&[0]);
    match disk {
        Disk::Old => fleet.restore(1, &backup),
        Disk::Empty => fleet.wipe(1),
    }
    let motion = fleet.submit(2, 2, remove(&[0]));
    fleet.run(MINUTE * 10);
    assert!(!fleet.decisions.contains_key(&motion));
    fleet.cut_off(&[]);
    fleet.within(MINUTE, |fleet| fleet.decisions.contains_key(&motion));
    assert_eq!(fleet.ledger().policy(), Policy::NEVER_REMOVE);
}

#[test]
fn a_forgetful_voter_waits_for_the_one_that_remembers() {
    forgetful_voter_meets_a_lagging_one(Disk::Old);
    forgetful_voter_meets_a_lagging_one(Disk::Empty);
}

#[test]
#[should_panic = "the ledger forked"]
fn without_voter_confirms_an_old_disk_forks_the_ledger() {
    Rule::VoterConfirms.dropped(|| forgetful_voter_meets_a_lagging_one(Disk::Old));
}

#[test]
#[should_panic = "the ledger forked"]
fn without_voter_confirms_an_empty_disk_forks_the_ledger() {
    Rule::VoterConfirms.dropped(|| forgetful_voter_meets_a_lagging_one(Disk::Empty));
}

#[test]
fn garbage_never_panics_a_voter() {
    for seed in 0..20 {
        let mut fleet = Fleet::led(seed, &[1, 1, 1]);
        let (now, mut ledger) = (fleet.now, fleet.ledger().clone());
        let running = fleet.peers[seed as usize % 3].running.as_mut().unwrap();
        for _ in 0..5000 {
            // Small numbers, so that most of it decodes, and lands near the real terms and indices.
            let mut bytes: Vec<u8> = (0..16).map(|_| fleet.rng.random_range(0..8)).collect();
            bytes[..2].copy_from_slice(&[0, if fleet.rng.random() { 2 } else { fleet.rng.random_range(0..11) }]);
            running.council.handle(now, id(fleet.rng.random_range(0..4)), 1, &bytes);
            let (store, have, contact) = (&mut running.store, &Default::default(), &(0..3).map(id).collect());
            let (wall, read) = (ledger.wall(), ledger.index());
            running.council.advance(
                now,
                crate::council::Context {
                    store,
                    wall,
                    have,
                    read,
                    held: read,
                    may_be_old: false,
                    held_cut: &Default::default(),
                    needs_proof: false,
                    calls_the_roll: None,
                    can_stand_for_the_cut: true,
                    lacks_in_vain: false,
                    is_damaged: false,
                    remnants_cut: None,
                    extent: Default::default(),
                    awaits_backlog: false,
                    is_catching_up: false,
                    is_ahead_of_ledger: false,
                    parent: None,
                    contact,
                    lag: Default::default(),
                    thinnest_kbit: 352,
                    root: None,
                    slowness: Default::default(),
                    only_seals: Default::default(),
                },
            );
            ledger.clone_from(running.council.ledger().unwrap());
        }
    }
}

#[test]
fn a_wiped_lone_voter_decides_nothing_until_it_holds_the_cut() {
    let mut fleet = Fleet::led(8, &[1, 1]);
    assert_eq!(fleet.ask(0, Motion::SetVoters(vec![id(0)])), Ok(()));
    fleet.edit(1);
    fleet.within(MINUTE * 2, |fleet| fleet.voters() == [0] && fleet.is_clean());
    fleet.wipe(0);
    fleet.peers[0].busy_until = fleet.now + MINUTE * 5;
    let motion = fleet.submit(1, 1, remove(&[1]));
    fleet.run(MINUTE * 4);
    assert!(!fleet.decisions.contains_key(&motion));
    fleet.within(MINUTE * 2, |fleet| fleet.decisions.contains_key(&motion));
}

#[test]
fn a_lone_voter_leaves_only_once_another_member_holds_its_cut() {
    let mut fleet = Fleet::led(9, &[1, 1]);
    assert_eq!(fleet.ask(0, Motion::SetVoters(vec![id(0)])), Ok(()));
    fleet.within(MINUTE * 2, |fleet| fleet.voters() == [0] && fleet.is_clean());
    fleet.run(MINUTE);
    fleet.peers[1].busy_until = fleet.now + MINUTE * 2;
    let edit = fleet.edit(0).unwrap();
    fleet.cut_off(&[0]);
    fleet.within(MINUTE, |fleet| fleet.ledger().newest().cut.contains(edit));
    fleet.cut_off(&[]);
    assert_eq!(fleet.ask(0, remove(&[0])), Ok(()));
    assert!(fleet.peers[1].replica.have.contains(edit));
    fleet.within(MINUTE * 4, Fleet::is_clean);
}

/// A voter that asks for a new floor cannot vote for a minute, so two that did so by turns would never elect anybody.
#[test]
fn a_voter_keeps_its_floor_while_a_candidate_reaches_it() {
    let mut fleet = Fleet::led(7, &[1; 4]);
    fleet.loss = 0.0;
    fleet.run(MINUTE);
    let leader = fleet.leader();
    let others = Vec::from_iter((0..4).filter(|&peer| peer != leader));
    // Only the last of them gets this entry, and it is the last to stand.
    fleet.unobservant = true;
    others[..2].iter().for_each(|&peer| fleet.stop(peer));
    fleet.submit(leader, leader, trivial());
    fleet.run(SECOND * 3);
    fleet.stop(leader);
    fleet.unobservant = false;
    fleet.start(others[0]);
    for _ in 0..30 {
        fleet.start(others[1]);
        fleet.run(SECOND * 20);
    }
    assert_eq!(fleet.ask(others[2], trivial()), Ok(()));
    (0..4).for_each(|peer| fleet.stop(peer));
    assert!(
        fleet.counts.contains_key("voter-below-floor") && !fleet.counts.contains_key("voter-confirms-again"),
        "{:?}",
        fleet.counts
    );
}

#[test]
fn no_one_message_takes_the_voters_to_the_last_term() {
    use super::super::message::{ConfirmRequest, Message, RaftBody, RaftMessage};
    for seed in 0..12 {
        let mut fleet = Fleet::led(seed, &[3, 3, 3]);
        let (voters, term) = (fleet.voters(), crate::ledger::Position::LIMIT - 1);
        let message = match seed % 2 {
            0 => Message::ConfirmRequest(ConfirmRequest { nonce: 7, fence: Some(term) }),
            _ => Message::Raft(
                RaftMessage { term, body: RaftBody::Heartbeat { commit: 0, proof: None } },
                Default::default(),
                Default::default(),
            ),
        };
        let bytes = crate::store::encode(&(fleet.ledger().restored(), message));
        // Each voter is told another number of times, so that they end far apart.
        for (at, &voter) in voters.iter().enumerate() {
            let (council, from) =
                (&mut fleet.peers[voter].running.as_mut().unwrap().council, voters[(at + 1) % voters.len()]);
            (0..=at).for_each(|_| council.handle(fleet.now, id(from), 1, &bytes));
        }
        fleet.run(SECOND * 5);
        if seed % 4 < 2 {
            voters.iter().for_each(|&voter| fleet.start(voter));
        }
        assert_eq!(fleet.ask(0, trivial()), Ok(()), "seed {seed}");
    }
}
