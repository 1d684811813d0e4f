//! Whatever waits says for what or whom.

use crate::newcomers::invite_beyond_proof;
use crate::reports::{call_ashore, remove_and_outrun, run_until_claimed};
use driftline_lab::fleet::{Crash, Fleet, LONG_WAIT, Plan};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::api::State;
use driftline_protocol::config::Thresholds;
use driftline_protocol::ledger::{Policy, Standing};
use driftline_protocol::wait::{Cause, Work};
use driftline_text::Splice;
use std::time::Duration;

#[test]
fn a_fleet_at_rest_waits_for_nothing() {
    let (mut fleet, peers) = Fleet::with_text([0, 1, 1], "wind 40 kn");
    fleet.delete(peers[0], "40");
    fleet.settle();
    for peer in peers {
        assert_eq!(fleet.inspect(peer, |inspector| inspector.waits()), Some(Vec::new()));
    }
}

#[test]
fn markers_that_a_damaged_base_keeps_are_said_to_wait_for_its_repair() {
    let (mut fleet, [base, ship]) = Fleet::with_text([0, 1], "wind 40 kn");
    fleet.settle();
    fleet.delete(base, "40");
    fleet.run_to_the_moment(|fleet| fleet.markers(ship) > 0 && fleet.waits(ship, Work::Cleanup).is_empty());
    fleet.crash(ship, Crash::Kill);
    fleet.damage_base(ship, 0);
    fleet.isolate(&[ship]);
    fleet.start(ship);
    fleet.check_waits();
    assert!(!fleet.has_failed());
    assert_eq!(fleet.waits(ship, Work::Cleanup), [(Cause::Damaged, vec![])]);

    fleet.heal();
    fleet.settle();
    assert_eq!((fleet.markers(ship), fleet.stated_by(ship)), (0, Vec::new()));
}

#[test]
fn a_ship_at_sea_and_the_shore_each_say_whom_they_wait_for() {
    let (mut fleet, [base, camp, hut, ship]) = Fleet::with_text([0, 1, 2, 3], "wind 40 kn");
    fleet.seat(base, &[base, camp, hut]);
    fleet.isolate(&[ship]);
    fleet.delete(base, "40");
    fleet.order(ship, Order::Remove(vec![hut]));
    fleet.settle();
    assert_eq!(fleet.waits(base, Work::Delivery), [(Cause::OutOfContact, vec![ship])]);
    assert_eq!(fleet.waits(base, Work::Cleanup), [(Cause::Silent, vec![ship])]);
    assert_eq!(fleet.waits(ship, Work::Motion), [(Cause::NoQuorum, vec![base, camp, hut])]);
}

#[test]
fn a_newcomer_that_can_prove_nothing_says_why_it_waits_and_the_ship_names_no_stranger() {
    let mut fleet = Fleet::new(Plan { founders: 4, ..Plan::new(&[0, 1, 2, 3, 3, 0, 0, 0, 0, 0], "wind") });
    let [base, ship, newcomer] = [0, 3, 4];
    fleet.settle();
    fleet.isolate(&[ship]);
    invite_beyond_proof(&mut fleet, &[newcomer], base);
    fleet.start(newcomer);
    fleet.settle();
    fleet.heal();
    fleet.isolate(&[ship, newcomer]);
    fleet.settle();
    assert!(fleet.waits(newcomer, Work::Delivery).contains(&(Cause::UnknownToNeighbour, vec![ship])));
    assert!(!fleet.waits(newcomer, Work::Delivery).iter().any(|wait| matches!(wait.0, Cause::CatchingUp { .. })));
    assert!(fleet.waits(ship, Work::Delivery).iter().all(|(_, whom)| !whom.contains(&newcomer)));
    fleet.assert_promises_kept();
}

#[test]
fn a_restarted_voter_names_the_voter_that_it_must_hear_from() {
    let (mut fleet, [base, camp, ship]) = Fleet::with_text([0, 1, 2], "wind 40 kn");
    [base, camp, ship].into_iter().for_each(|peer| fleet.stop(peer));
    [base, camp].into_iter().for_each(|peer| fleet.start(peer));
    fleet.delete(base, "40");
    fleet.settle();
    assert_eq!(fleet.waits(base, Work::Cleanup), [(Cause::Unconfirmed, vec![ship])]);
}

#[test]
fn members_whose_answers_the_council_cannot_record_point_to_the_voters() {
    let (mut fleet, [base, camp, hut, ship, sledge]) = Fleet::with_text([0, 1, 2, 3, 4], "wind 40 kn");
    fleet.seat(base, &[base, camp, hut]);
    fleet.isolate(&[ship, sledge]);
    fleet.delete(base, "40");
    fleet.settle();
    // A majority is in contact, but one of the two has restarted and cannot vote.
    fleet.stop(base);
    fleet.stop(camp);
    fleet.start(camp);
    fleet.heal();
    fleet.settle();
    fleet.check_waits();
    assert!(!fleet.has_failed());
    let names_the_voters = |wait: &(Cause, Vec<usize>)| wait.1 == [camp, hut];
    assert!(fleet.waits(ship, Work::Cleanup).iter().any(names_the_voters));
}

#[test]
fn a_newcomer_with_no_documents_expects_none_from_a_ship_that_does_not_know_it() {
    let mut fleet = Fleet::new(Plan { founders: 2, ..Plan::new(&[0, 1, 1, 0, 0, 0, 0, 0], "wind 40 kn") });
    let [base, ship, newcomer] = [0, 1, 2];
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship]);
    invite_beyond_proof(&mut fleet, &[newcomer], base);
    fleet.start(newcomer);
    fleet.run_to_the_moment(|fleet| fleet.standing(newcomer, newcomer).is_some());
    fleet.isolate(&[base]);
    fleet.connect(&[ship, newcomer]);
    fleet.settle();
    assert_eq!(fleet.waits(newcomer, Work::Join), [(Cause::UnknownToNeighbour, vec![ship])]);
}

#[test]
fn a_crew_that_is_cut_off_in_the_middle_of_its_return_says_whom_it_needs() {
    let (mut fleet, [base, ship, mate]) = Fleet::with_text([0, 1, 1], "wind 40 kn");
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship, mate]);
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.delete(base, "40");
    fleet.settle();
    for peer in [ship, mate] {
        fleet.isolate(&[peer]);
        fleet.connect(&[base, peer]);
        fleet.run_to_the_moment(|fleet| fleet.state(peer) == Some(State::Rejoining));
        fleet.isolate(&[peer]);
    }
    fleet.connect(&[ship, mate]);
    fleet.settle();
    for peer in [ship, mate] {
        assert_eq!(fleet.waits(peer, Work::Return), [(Cause::NoQuorum, vec![base])]);
    }
}

#[test]
fn a_wait_that_was_explained_until_its_cause_ended_is_not_called_silent() {
    let start = || {
        let policy = Policy { warn_after: LONG_WAIT, remove_after: Some(2 * LONG_WAIT), ..Policy::default() };
        let mut fleet = Fleet::new(Plan { policy, ..Plan::new(&[0, 1, 2, 3], "wind 40 kn") });
        fleet.settle();
        fleet.isolate(&[3]);
        fleet.delete(0, "40");
        fleet
    };
    let (mut rehearsal, mut fleet) = (start(), start());
    assert!(rehearsal.run_until(|fleet| fleet.standing(0, 3) == Some(Standing::Removed)));
    fleet.run_for(rehearsal.elapsed() - fleet.elapsed() - LONG_WAIT);
    fleet.check_waits();
    assert!(!fleet.has_failed());
}

#[test]
fn a_restarted_lone_voter_names_no_removed_peer_while_a_member_is_silent() {
    let (mut fleet, [base, ship, wreck]) = Fleet::with_text([0, 1, 2], "wind 40 kn");
    fleet.seat(base, &[base]);
    fleet.stop(wreck);
    fleet.agree(base, Order::Remove(vec![wreck]));
    fleet.isolate(&[ship]);
    fleet.stop(base);
    fleet.start(base);
    fleet.settle();
    assert_eq!(fleet.waits(base, Work::Council), [(Cause::Unconfirmed, vec![ship])]);
}

#[test]
fn nobody_expects_documents_through_a_peer_whose_parent_does_not_know_it() {
    let mut fleet = Fleet::new(Plan { founders: 2, ..Plan::new(&[0, 1, 2, 2, 1, 1, 1, 1, 1], "wind 40 kn") });
    let [hub, base, ship, mate] = [0, 1, 2, 3];
    fleet.seat(base, &[base]);
    fleet.isolate(&[hub]);
    invite_beyond_proof(&mut fleet, &[ship, mate], base);
    [ship, mate].into_iter().for_each(|peer| fleet.start(peer));
    fleet.settle();
    fleet.isolate(&[base]);
    fleet.connect(&[hub, ship]);
    fleet.settle();
    assert!(fleet.waits(ship, Work::Delivery).contains(&(Cause::UnknownToNeighbour, vec![hub])));
    assert_eq!(fleet.waits(mate, Work::Delivery), [(Cause::OutOfContact, vec![hub, base])]);
}

#[test]
fn two_newcomers_with_no_documents_expect_none_from_each_other() {
    let mut fleet = Fleet::new(Plan { founders: 1, ..Plan::new(&[0, 1, 2], "wind 40 kn") });
    let [base, ada, bo] = [0, 1, 2];
    for newcomer in [ada, bo] {
        fleet.agree(base, Order::Invite(newcomer));
        fleet.start(newcomer);
        fleet.run_to_the_moment(|fleet| fleet.standing(newcomer, newcomer).is_some());
        fleet.isolate(&[newcomer]);
    }
    fleet.connect(&[ada, bo]);
    fleet.settle();
    fleet.check_waits();
    assert!(!fleet.has_failed());
    for newcomer in [ada, bo] {
        assert_eq!(fleet.waits(newcomer, Work::Join), [(Cause::NoQuorum, vec![base])]);
    }
}

#[test]
fn a_last_member_that_cannot_admit_those_who_hold_the_cut_does_not_ask_for_them() {
    let (mut fleet, [base, ship]) = Fleet::with_text([0, 1], "wind 40 kn");
    fleet.seat(base, &[base]);
    fleet.order(base, Order::Remove(vec![ship]));
    fleet.run_to_the_moment(|fleet| fleet.standing(ship, ship) == Some(Standing::Removed));
    fleet.isolate(&[ship]);
    fleet.restore(base, &Backup::default());
    fleet.start(base);
    fleet.heal();
    fleet.settle();
    for wait in fleet.stated_by(base) {
        assert_eq!(wait.cause, Cause::CopiedDisk, "{wait:?}");
    }
}

/// The base, and a ship that has made a motion while a paste is crossing its link.
fn motion_during_a_long_transfer(is_open: bool) -> (Fleet, [usize; 2]) {
    let mut fleet = Fleet::new(Plan { site_kbit: vec![10_000, 2], ..Plan::new(&[0, 1], "wind 40 kn") });
    let [base, ship] = [0, 1];
    fleet.seat(base, &[base]);
    fleet.stop(ship);
    let noise = (0..8000u32).filter_map(|at| char::from_u32(0x4e00 + at * at % 19_997));
    fleet.append(base, &String::from_iter(noise));
    fleet.start(ship);
    fleet.toggle_watch(ship, Fleet::LOG, is_open);
    fleet.run_for(LONG_WAIT / 30);
    fleet.order(ship, Order::Invite(ship));
    fleet.run_for(LONG_WAIT / 30);
    assert_eq!(fleet.text(ship), "wind 40 kn");
    (fleet, [base, ship])
}

#[test]
fn a_motion_that_is_behind_a_long_transfer_says_so() {
    let (mut fleet, [base, ship]) = motion_during_a_long_transfer(true);
    assert_eq!(fleet.waits(ship, Work::Motion), [(Cause::CatchingUp { documents: 1 }, vec![base])]);
}

#[test]
fn a_motion_passes_a_long_transfer_that_nobody_is_waiting_for() {
    let (fleet, [_, ship]) = motion_during_a_long_transfer(false);
    assert!(!fleet.has_pending_orders(ship));
}

#[test]
fn a_silent_parent_is_left_within_minutes_however_slow_it_once_was_and_however_many_others_answer() {
    let (mut fleet, [base, camp, .., ship]) = Fleet::with_text([0, 1, 1, 1, 1, 1, 1, 2], "wind 40 kn");
    let crew = Vec::from_iter(camp..ship);
    fleet.seat(base, &[camp]);
    fleet.isolate(&crew);
    fleet.agree(camp, Order::Remove(vec![base, ship]));
    for _ in 0..200 {
        fleet.weather.latency += LONG_WAIT / 600;
        fleet.append(ship, ".");
        fleet.run_for(LONG_WAIT / 20);
    }
    fleet.isolate(&[base]);
    fleet.run_for(4 * LONG_WAIT);
    fleet.weather.latency = LONG_WAIT / 12_000;
    fleet.connect(&Vec::from_iter(camp..=ship));
    fleet.run_for(LONG_WAIT / 3);
    assert_eq!(fleet.standing(camp, ship), Some(Standing::Member));
}

#[test]
fn a_peer_whose_parent_has_restarted_hears_of_it_though_that_is_asking_it_to_be_a_parent() {
    for (seconds, [gateway, mate]) in [3, 30].into_iter().flat_map(|it| [(it, [0, 1]), (it, [1, 0])]) {
        let (mut fleet, base) = (Fleet::new(Plan::new(&[1, 1, 0], "wind 40 kn")), 2);
        fleet.stop(mate);
        fleet.settle();
        fleet.start(mate);
        fleet.settle();
        fleet.cut(base, gateway);
        fleet.crash(base, Crash::Kill);
        fleet.start(base);
        fleet.run_for(Duration::from_secs(seconds));
        fleet.isolate(&[mate]);
        fleet.settle();
        fleet.append(gateway, ", ice");
        fleet.connect(&[base, gateway]);
        fleet.settle();
        assert_eq!(fleet.text(base), "wind 40 kn, ice");
    }
}

#[test]
fn a_restarted_ship_has_an_edit_within_a_minute_over_a_thin_uplink_whose_other_links_have_stalled() {
    let mut fleet = Fleet::new(Plan { site_kbit: vec![2], ..Plan::new(&[0, 1, 2, 3, 4, 5], "wind") });
    let (base, ship) = (0, 5);
    (1..6).for_each(|peer| fleet.isolate(&[peer]));
    (1..6).for_each(|peer| fleet.connect(&[base, peer]));
    fleet.settle();
    fleet.stop(ship);
    (1..5).for_each(|peer| fleet.isolate(&[peer]));
    fleet.append(base, " 40 kn");
    fleet.run_for(Duration::from_secs(10));
    fleet.start(ship);
    fleet.run_for(Duration::from_secs(60));
    assert_eq!(fleet.text(ship), "wind 40 kn");
}

#[test]
fn probes_of_stalled_links_leave_room_on_a_thin_uplink_for_a_neighbour_to_catch_up() {
    let mut fleet =
        Fleet::new(Plan { site_kbit: vec![2], thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2, 3, 4, 5], "wind") });
    let (base, ship) = (0, 5);
    (1..6).for_each(|peer| fleet.isolate(&[peer]));
    (1..6).for_each(|peer| fleet.connect(&[base, peer]));
    fleet.settle();
    fleet.stop(ship);
    // A link that was busy is probed briskly.
    for _ in 0..120 {
        (1..5).for_each(|peer| fleet.append(peer, "."));
        fleet.run_for(Duration::from_secs(1));
    }
    (1..5).for_each(|peer| fleet.isolate(&[peer]));
    for doc in ["ice", "crew", "cargo"] {
        fleet.create(base, doc);
        for hour in 0..30u32 {
            let (now, inserted) = (fleet.read(base, doc).unwrap(), hour.wrapping_mul(2_654_435_761).to_string().into());
            assert!(fleet.edit(base, &now, vec![Splice { position: 0, deleted: 0, inserted }]));
        }
    }
    fleet.settle();
    fleet.start(ship);
    fleet.run_for(LONG_WAIT);
    assert_eq!(fleet.inspect(ship, |inspector| inspector.health().behind), Some(0));
}

/// The ship has not read of the retirement, and reaches only the retired laptop, which has.
#[test]
fn a_ship_that_reaches_only_a_retired_laptop_is_sent_to_the_fleet() {
    let (mut fleet, [base, camp, hut, ship, laptop]) = Fleet::with_text([0, 1, 2, 3, 4], "wind 40 kn");
    fleet.seat(base, &[base, camp, hut]);
    fleet.isolate(&[laptop]);
    fleet.delete(base, "40");
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.connect(&[base, camp, hut, laptop]);
    fleet.agree(base, Order::Retire(vec![laptop]));
    fleet.settle();
    assert_eq!(fleet.state(laptop), Some(State::Retired));
    let silent = (Cause::Silent, vec![laptop]);
    assert!(fleet.waits(ship, Work::Cleanup).contains(&silent));

    fleet.connect(&[ship, laptop]);
    fleet.run_for(LONG_WAIT);
    let still_waits = fleet.waits(ship, Work::Cleanup).contains(&silent);
    assert!(fleet.waits(ship, Work::Cleanup).contains(&(Cause::Expelled, vec![laptop])));
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.stated_by(ship), []);
    fleet.assert_promises_kept();
    assert!(!still_waits, "the ship still waits for the retired laptop");
}

/// The same, but the retired laptop is the only voter that the ship knows of.
#[test]
fn a_ship_that_reaches_only_a_retired_voter_is_sent_to_the_fleet() {
    let (mut fleet, [base, ship, laptop]) = Fleet::with_text([0, 1, 2], "wind 40 kn");
    fleet.seat(base, &[laptop]);
    fleet.isolate(&[ship]);
    fleet.agree(base, Order::SetVoters(vec![base]));
    fleet.agree(base, Order::Retire(vec![laptop]));
    fleet.settle();
    assert_eq!(fleet.state(laptop), Some(State::Retired));
    let no_quorum = (Cause::NoQuorum, vec![laptop]);
    assert!(fleet.waits(ship, Work::Council).contains(&no_quorum));

    fleet.connect(&[ship, laptop]);
    fleet.run_for(LONG_WAIT);
    let still_waits = fleet.waits(ship, Work::Council).contains(&no_quorum);
    assert_eq!(fleet.waits(ship, Work::Council), [(Cause::Expelled, vec![laptop])]);
    assert_eq!(fleet.standing(ship, laptop), Some(Standing::Member), "its word changes no roster");
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.stated_by(ship), []);
    fleet.assert_promises_kept();
    assert!(!still_waits, "the ship still waits for the retired voter");
}

#[test]
fn a_peer_that_a_shipmates_claim_locks_out_says_so() {
    let (mut fleet, [base, _, _, ship, mate]) = Fleet::with_text([0, 1, 2, 3, 3], "wind 40 kn");
    fleet.seat(base, &[0, 1, 2]);
    fleet.isolate(&[ship, mate]);
    fleet.append(mate, ", rising");
    remove_and_outrun(&mut fleet, &[ship, mate]);
    fleet.isolate(&[mate]);
    call_ashore(&mut fleet, ship);
    run_until_claimed(&mut fleet);
    fleet.stop(ship);

    call_ashore(&mut fleet, mate);
    assert!(fleet.run_until(|fleet| fleet.counts().contains_key("claim denied")));
    assert_eq!(fleet.waits(mate, Work::Return), [(Cause::LockedOut, vec![ship])]);
    fleet.settle();
    assert_eq!(fleet.waits(mate, Work::Return), []);
    assert!(fleet.text(base).contains("rising"));
    fleet.assert_promises_kept();
}

#[test]
fn a_restart_does_not_take_a_damaged_document_out_of_the_status() {
    let (mut fleet, [_, ship]) = Fleet::with_text([0, 1], "wind 40 kn");
    fleet.settle();
    fleet.stop(ship);
    fleet.damage_base(ship, 0);
    fleet.isolate(&[ship]);
    fleet.start(ship);
    fleet.run_for(Duration::from_secs(60));
    assert_eq!(fleet.damaged(ship), [Fleet::LOG]);
    fleet.stop(ship);
    fleet.start(ship);
    assert_eq!(fleet.damaged(ship), [Fleet::LOG]);
}

#[test]
fn a_removal_restarts_the_time_after_which_cleanup_is_called_stuck() {
    let (mut fleet, [base, _camp, ship]) = Fleet::with_text([0, 1, 2], "wind");
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship]);
    fleet.append(base, "!");
    fleet.run_for(Duration::from_secs(5));
    let look = |fleet: &mut Fleet| {
        let [(Cause::UnderWay { progress }, _)] = fleet.waits(base, Work::Cleanup)[..] else { panic!("another wait") };
        (fleet.inspect(base, |it| it.ledger().unwrap().epoch()), progress)
    };
    let before = look(&mut fleet);
    fleet.order(base, Order::Remove(vec![ship]));
    let mut looks = (0..1000).map(|_| {
        fleet.run_for(Duration::from_millis(20));
        look(&mut fleet)
    });
    assert_ne!(looks.find(|now| now.0 != before.0).unwrap().1, before.1);
}
