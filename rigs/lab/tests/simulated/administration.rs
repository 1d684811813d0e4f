//! Ordinary administration, at the awkward moments that the fuzzer has found.

use driftline_lab::fleet::{Crowding, Fleet, LONG_WAIT, Plan};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::api::{Reach, State};
use driftline_protocol::identity::Instance;
use driftline_protocol::ledger::{Ledger, Standing};
use driftline_protocol::wait::{Cause, Work};
use std::time::Duration;

fn with_voters<const N: usize>(sites: [usize; N], voters: &[usize]) -> (Fleet, [usize; N]) {
    let (mut fleet, peers) = Fleet::with_text(sites, "ice");
    fleet.seat(voters[0], voters);
    (fleet, peers)
}

#[test]
fn of_two_operators_who_remove_each_others_side_one_prevails() {
    let (mut fleet, [voter, ada, bo]) = with_voters([0, 1, 2], &[0]);
    fleet.order(ada, Order::Remove(vec![voter, bo]));
    fleet.order(bo, Order::Remove(vec![voter, ada]));
    assert!(fleet.run_until(|fleet| !fleet.has_pending_orders(ada) || !fleet.has_pending_orders(bo)));
}

#[test]
fn a_removal_that_would_leave_nobody_in_contact_says_whom_it_needs() {
    let (mut fleet, [voter, ship]) = with_voters([0, 1], &[0]);
    fleet.isolate(&[ship]);
    fleet.settle();
    fleet.order(voter, Order::Remove(vec![voter]));
    fleet.settle();
    assert_eq!(fleet.waits(voter, Work::Motion), [(Cause::NoSuccessor, vec![ship])]);
    fleet.heal();
    assert!(fleet.run_until(|fleet| !fleet.has_pending_orders(voter)));
}

#[test]
fn a_removed_majority_hears_of_it_through_any_one_of_its_peers() {
    let (mut fleet, [root, camp, hut, base]) = with_voters([0, 1, 2, 3], &[3]);
    fleet.isolate(&[base]);
    fleet.agree(base, Order::Remove(vec![root, camp, hut]));
    fleet.connect(&[base, hut]);
    assert!(fleet.run_until(|fleet| fleet.standing(base, hut) == Some(Standing::Member)));
}

#[test]
fn two_majorities_meet_though_neither_root_can_reach_the_other_side() {
    let (mut fleet, [root, camp, hut, base, mate]) = with_voters([0, 1, 2, 3, 4], &[3]);
    fleet.isolate(&[base, mate]);
    fleet.agree(base, Order::Remove(vec![root, camp, hut]));
    fleet.settle();
    let has_parent = |fleet: &mut Fleet, peer| fleet.inspect(peer, |it| it.network().parent()).flatten().is_some();
    let leaves =
        [[hut, camp], [mate, base]].map(|side| side.into_iter().find(|&it| has_parent(&mut fleet, it)).unwrap());
    fleet.connect(&leaves);
    assert!(fleet.run_until(|fleet| fleet.standing(base, leaves[0]) == Some(Standing::Member)));
}

#[test]
fn a_peer_whose_move_is_not_agreed_yet_keeps_its_parent() {
    let (mut fleet, [_, _, mover, voter]) = with_voters([0, 1, 1, 2], &[3]);
    fleet.isolate(&[voter]);
    fleet.move_to(mover, 5);
    fleet.stop(mover);
    fleet.start(mover);
    fleet.run_for(Duration::from_secs(1800));
    assert!(fleet.counts().get("parent bettered").is_none_or(|&times| times < 5), "{:?}", fleet.counts());
}

#[test]
fn a_lone_voter_that_has_moved_does_not_take_its_own_disk_for_another_site() {
    let (mut fleet, [voter, _]) = with_voters([0, 1], &[0]);
    fleet.isolate(&[voter]);
    fleet.append(voter, " floe");
    fleet.settle();
    fleet.move_to(voter, 5);
    fleet.stop(voter);
    fleet.start(voter);
    assert_eq!(fleet.inspect(voter, |inspector| inspector.health().reach), Some(Reach::ThisPeer));
}

#[test]
fn copies_of_a_folder_notice_each_other_though_no_council_can_be_reached() {
    let (mut fleet, [_, ship, voter]) = with_voters([0, 1, 2], &[2]);
    fleet.isolate(&[voter]);
    let copy = fleet.backup(ship);
    fleet.start_twin(ship, &copy);
    fleet.settle();
    assert!(fleet.waits(ship, Work::Delivery).contains(&(Cause::Cloned, vec![])));

    fleet.stop_twin();
    fleet.stop(ship);
    fleet.start(ship);
    fleet.settle();
    assert_eq!(fleet.waits(ship, Work::Delivery), [(Cause::OutOfContact, vec![voter])]);
}

#[test]
fn restarts_are_not_taken_for_copies() {
    let mut fleet = Fleet::new(Plan::new(&[0, 1], "ice"));
    (fleet.weather.stragglers, fleet.weather.duplicates) = (0.1, 0.3);
    for _ in 0..100 {
        fleet.stop(1);
        fleet.start(1);
        fleet.run_for(Duration::from_secs(20));
        assert!(fleet.stated_by(1).iter().all(|wait| wait.cause != Cause::Cloned));
    }
}

#[test]
fn joins_that_were_queued_on_another_route_are_not_taken_for_a_copy() {
    for seconds in (20..100).step_by(5) {
        let (mut fleet, [_, ship]) = with_voters([0, 1], &[0]);
        (fleet.weather.latency, fleet.weather.jitter) = (Duration::from_millis(2), Duration::from_millis(500));
        fleet.weather.duplicates = 0.5;
        fleet.crowd(0, Crowding { kbit: 22, queue: Duration::from_secs(30), transfers: [false, true] });
        fleet.settle();
        for lasts in [seconds, 120] {
            fleet.stop(ship);
            fleet.start(ship);
            fleet.run_for(Duration::from_secs(lasts));
            fleet.calm_weather();
        }
        assert_eq!(fleet.waits(ship, Work::Delivery), [], "after {seconds} s");
    }
}

#[test]
fn peers_with_empty_disks_stay_with_a_host_that_has_the_council_but_not_most_members() {
    for starts in (200..600).step_by(40) {
        let mut fleet = Fleet::new(Plan { site_kbit: vec![2], ..Plan::new(&[0, 0, 1, 2, 3], "ice") });
        let ([base, mate], ships) = ([0, 1], [2, 3, 4]);
        fleet.agree(base, Order::SetVoters(vec![base, mate]));
        for _ in 0..starts {
            fleet.stop(mate);
            fleet.start(mate);
            fleet.append(mate, ".");
        }
        fleet.run_for(LONG_WAIT);
        ships.into_iter().for_each(|ship| fleet.restore(ship, &Backup::default()));
        fleet.settle();
        ships.into_iter().for_each(|ship| fleet.start(ship));
        fleet.run_for(LONG_WAIT);
        let moves = fleet.counts().get("parent bettered").copied();
        assert_eq!((ships.map(|ship| fleet.state(ship)), moves), ([Some(State::Member); 3], None), "{starts} starts");
    }
}

#[test]
fn a_removal_that_waits_for_a_successor_holds_up_no_later_motion() {
    let (mut fleet, [voter, ship, wreck]) = with_voters([0, 1, 2], &[0]);
    fleet.isolate(&[ship, wreck]);
    fleet.settle();
    fleet.order(voter, Order::Remove(vec![voter]));
    fleet.order(voter, Order::Remove(vec![wreck]));
    assert!(fleet.run_until(|fleet| fleet.standing(voter, wreck) == Some(Standing::Removed)));
    assert_eq!(fleet.waits(voter, Work::Motion), [(Cause::NoSuccessor, vec![ship])]);
}

/// Whether a copy of the last peer is noticed, and whether the roster is then left alone.
fn run_a_copy(sites: [usize; 4], latency_ms: u64, after_ms: u64) -> (bool, bool) {
    let (mut fleet, [voter, .., ship]) = with_voters(sites, &[0]);
    fleet.weather.latency = Duration::from_millis(latency_ms);
    fleet.run_for(Duration::from_millis(after_ms));
    let copy = fleet.backup(ship);
    fleet.start_twin(ship, &copy);
    let [early, late] = [(); 2].map(|()| {
        fleet.run_for(Duration::from_secs(150));
        fleet.inspect(voter, |inspector| inspector.ledger().map(Ledger::roster_index))
    });
    let is_noticed = fleet.stated_by(ship).iter().any(|wait| wait.cause == Cause::Cloned)
        || fleet.waits_of_twin().iter().any(|wait| wait.reason.cause == Cause::Cloned);
    (is_noticed, early == late)
}

#[test]
fn copies_that_take_each_others_link_stop_changing_the_roster() {
    assert_eq!(run_a_copy([0, 1, 2, 3], 350, 36_790), (true, true));
}

#[test]
fn copies_that_each_read_only_the_others_decisions_are_noticed() {
    assert_eq!(run_a_copy([0, 0, 0, 1], 350, 46_280), (true, true));
}

#[test]
fn a_new_leader_waits_for_the_farther_of_two_rival_operators() {
    for latency in [350, 700, 1500].map(Duration::from_millis) {
        let (mut fleet, [camp, hut, ada, bo]) = with_voters([1, 0, 1, 0], &[3]);
        fleet.weather.latency = latency;
        fleet.order(ada, Order::Remove(vec![camp, bo]));
        fleet.run_to_the_moment(|fleet| fleet.voters(bo) != Some(vec![bo]));
        fleet.order(bo, Order::Remove(vec![camp, hut, ada]));
        let until = fleet.elapsed() + Duration::from_secs(600);
        fleet.run_until(|fleet| {
            !fleet.has_pending_orders(ada) || !fleet.has_pending_orders(bo) || fleet.elapsed() > until
        });
        assert!(fleet.elapsed() <= until, "neither was agreed at {latency:?}");
    }
}

#[test]
fn two_voters_far_apart_do_not_split_the_vote_again_and_again() {
    let (mut fleet, [base, camp, hut]) = with_voters([0, 1, 2], &[0]);
    fleet.weather.latency = Duration::from_millis(1400);
    for _ in 0..10 {
        fleet.agree(base, Order::SetVoters(vec![base, camp, hut]));
        fleet.run_for(Duration::from_secs(600));
        fleet.agree(base, Order::SetVoters(vec![camp, hut]));
        fleet.run_for(Duration::from_secs(30));
        fleet.order(base, Order::Invite(base));
        fleet.run_for(Duration::from_secs(120));
        assert!(!fleet.has_pending_orders(base));
    }
}

#[test]
fn a_named_voter_that_is_away_does_not_keep_another_from_being_removed() {
    let (mut fleet, [base, camp, ship]) = with_voters([0, 1, 2], &[0, 1, 2]);
    fleet.stop(ship);
    fleet.settle();
    fleet.agree(base, Order::Remove(vec![camp]));
    fleet.start(ship);
    assert!(fleet.run_until(|fleet| fleet.voters(base).is_some_and(|voters| voters.len() == 3)));
}

#[test]
fn the_only_voter_can_be_removed_while_the_one_named_to_follow_it_is_away() {
    let (mut fleet, [base, camp, ship]) = with_voters([0, 1, 2], &[0]);
    fleet.stop(ship);
    fleet.settle();
    fleet.agree(base, Order::SetVoters(vec![ship]));
    fleet.agree(camp, Order::Remove(vec![base]));
    fleet.start(ship);
    assert!(fleet.run_until(|fleet| fleet.voters(camp) == Some(vec![ship])));
}

#[test]
fn a_peer_that_was_retired_unawares_finds_the_fleet_though_its_own_group_looks_like_the_majority() {
    let (mut fleet, [base, camp, ship]) = with_voters([0, 1, 2], &[2]);
    fleet.isolate(&[ship]);
    fleet.agree(ship, Order::Retire(vec![base, camp]));
    fleet.settle();
    fleet.connect(&[camp, ship]);
    fleet.settle();
    assert_eq!(fleet.standing(camp, camp), Some(Standing::Retired));
}

#[test]
fn a_removed_peer_changes_sponsors_only_to_carry_edits_or_reach_the_council() {
    let (mut fleet, [base, camp, hut, sledge, ship]) = with_voters([0, 1, 2, 3, 4], &[3]);
    fleet.isolate(&[ship]);
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.settle();
    [base, camp, hut].into_iter().for_each(|peer| fleet.isolate(&[peer]));
    [base, camp].into_iter().for_each(|peer| fleet.connect(&[peer, ship]));
    fleet.settle();
    let moves_in_ten_minutes = |fleet: &mut Fleet| {
        let before = fleet.counts()["parent bettered"];
        fleet.run_for(Duration::from_secs(600));
        fleet.counts()["parent bettered"] - before
    };
    // It is the only way between the two, and stays two minutes with each.
    assert!((1..=5).contains(&moves_in_ten_minutes(&mut fleet)));

    // Most members, but not the voter.
    fleet.connect(&[base, camp, hut]);
    fleet.settle();
    assert_eq!(moves_in_ten_minutes(&mut fleet), 0);
    fleet.connect(&[sledge, ship]);
    fleet.settle();
    assert_eq!(fleet.standing(sledge, ship), Some(Standing::Member));
}

#[test]
fn a_member_that_is_taken_for_removed_is_found_by_any_peer_of_a_group_that_is_cut_off() {
    let (mut fleet, [base, hut, camp, ship, mate]) = with_voters([0, 1, 2, 3, 3], &[0]);
    fleet.isolate(&[camp]);
    fleet.agree(base, Order::Remove(vec![camp]));
    fleet.settle();
    fleet.isolate(&[ship, mate]);
    fleet.connect(&[base, hut, camp]);
    fleet.settle();
    fleet.connect(&[camp, mate]);
    fleet.settle();
    assert_eq!(fleet.standing(mate, camp), Some(Standing::Member));
}

#[test]
fn a_copy_of_the_only_peer_that_is_not_metered_is_noticed() {
    let mut fleet = Fleet::new(Plan { metered_sites: vec![1], ..Plan::new(&[0, 1, 1], "ice") });
    let (base, hut) = (0, [1, 2]);
    fleet.seat(hut[0], &hut);
    let copy = fleet.backup(base);
    fleet.start_twin(base, &copy);
    fleet.run_for(LONG_WAIT);
    let is_noticed = fleet.stated_by(base).iter().any(|wait| wait.cause == Cause::Cloned)
        || fleet.waits_of_twin().iter().any(|wait| wait.reason.cause == Cause::Cloned);
    assert!(is_noticed);
}

#[test]
fn a_copy_of_the_root_is_noticed_though_neither_ever_has_a_parent() {
    for wait_ms in [0, 370, 1900, 5300] {
        let (mut fleet, [root, ..]) = with_voters([0, 0, 1, 2], &[2, 3]);
        fleet.run_for(Duration::from_millis(wait_ms));
        // With no council, the roster cannot show it either.
        fleet.isolate(&[3]);
        let copy = fleet.backup(root);
        fleet.start_twin(root, &copy);
        fleet.run_for(Duration::from_secs(120));
        let is_noticed = fleet.stated_by(root).iter().any(|wait| wait.cause == Cause::Cloned)
            || fleet.waits_of_twin().iter().any(|wait| wait.reason.cause == Cause::Cloned);
        assert!(is_noticed, "after {wait_ms} ms");
    }
}

/// The root and its copy each have one of the two voters beneath them, and so each has most of the fleet.
fn with_a_copy_of_the_root(sites: [usize; 3], latency_ms: u64) -> (Fleet, [usize; 3]) {
    let (mut fleet, [root, ada, bo]) = with_voters(sites, &[1, 2]);
    fleet.weather.latency = Duration::from_millis(latency_ms);
    let copy = fleet.backup(root);
    fleet.cut(ada, bo);
    fleet.cut(bo, ada);
    fleet.start_exact_twin(root, &copy);
    fleet.confine_twin(Some(bo));
    fleet.settle();
    fleet.heal();
    (fleet, [root, ada, bo])
}

#[test]
fn a_copy_of_the_root_does_not_keep_the_voters_apart() {
    let (mut fleet, [_, ada, _]) = with_a_copy_of_the_root([0, 1, 2], 350);
    fleet.run_for(LONG_WAIT);
    assert_eq!(fleet.inspect(ada, |it| it.network().has_quorum()), Some(true));
}

#[test]
fn a_copy_of_the_root_that_had_a_voter_of_its_own_does_not_acknowledge_for_its_original() {
    let fails = |&(sites, latency_ms): &([usize; 3], u64)| {
        let (mut fleet, [root, ada, _]) = with_a_copy_of_the_root(sites, latency_ms);
        fleet.confine_twin(None);
        fleet.run_for(LONG_WAIT);
        let is_disputed = |ledger: &Ledger| ledger.roster().iter().any(|it| it.profile.instance == Instance::Disputed);
        let is_known = fleet.inspect(ada, |it| it.ledger().is_some_and(is_disputed)) == Some(true);
        fleet.pause(root);
        fleet.delete(ada, "ice");
        fleet.settle();
        !is_known || fleet.markers(ada) != 3
    };
    let trials = [[0, 1, 2], [0, 0, 1], [0, 0, 0], [0, 1, 1]].map(|sites| [20, 350, 900].map(|ms| (sites, ms)));
    assert_eq!(Vec::from_iter(trials.into_iter().flatten().filter(fails)), []);
}

#[test]
fn a_peer_that_hears_before_its_sponsor_that_it_was_let_in_and_removed_again_still_returns() {
    let (mut fleet, [base, camp, ship, mate]) = with_voters([0, 1, 2, 2], &[0]);
    fleet.isolate(&[ship, mate]);
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    // Or it would be admitted with the ship.
    fleet.isolate(&[mate]);
    fleet.connect(&[camp, ship]);
    fleet.run_to_the_moment(|fleet| fleet.standing(base, ship) == Some(Standing::Member));
    fleet.connect(&[ship, mate]);
    fleet.cut(base, camp);
    fleet.agree(base, Order::Remove(vec![ship]));
    // The base now waits for the camp, so the mate only fetches the ledger, which the ship passes on to its sponsor.
    fleet.stop(base);
    fleet.start(base);
    fleet.connect(&[base, mate]);
    let epoch = |fleet: &mut Fleet, peer| fleet.inspect(peer, |inspector| inspector.ledger().map(Ledger::epoch));
    fleet.run_to_the_moment(|fleet| epoch(fleet, ship) == epoch(fleet, base));
    fleet.stop(mate);
    fleet.settle();
    fleet.connect(&[base, camp]);
    fleet.settle();
    assert_eq!(fleet.standing(base, ship), Some(Standing::Member));
}

#[test]
fn a_copy_of_a_folder_does_not_acknowledge_for_its_original() {
    let (mut fleet, [base, _, _, ship]) = Fleet::with_text([0, 1, 2, 3], "wind 40 kn");
    fleet.seat(base, &[0, 1, 2]);
    let copy = fleet.backup(ship);
    fleet.start_exact_twin(ship, &copy);
    fleet.settle();
    fleet.pause(ship);
    fleet.delete(base, "40 ");
    fleet.settle();
    assert_eq!(fleet.markers(base), 3);

    fleet.stop_twin();
    fleet.start(ship);
    fleet.stop(ship);
    fleet.start(ship);
    fleet.assert_promises_kept();
}

#[test]
fn a_copy_of_a_folder_acknowledges_only_once_an_epoch_has_put_it_in_its_originals_place() {
    let (mut fleet, [base, _, _, ship]) = Fleet::with_text([0, 1, 2, 3], "wind 40 kn");
    fleet.seat(base, &[0, 1, 2]);
    let copy = fleet.backup(ship);
    fleet.pause(ship);
    fleet.delete(base, "40 ");
    fleet.settle();
    assert_eq!(fleet.markers(base), 3);
    fleet.start_exact_twin(ship, &copy);
    fleet.run_to_the_moment(|fleet| fleet.markers(base) == 0);
    let newest = fleet.inspect(base, |it| it.ledger()?.history().last().cloned()).flatten().unwrap();
    assert_eq!((newest.event, usize::from(newest.peers[0].0)), (driftline_protocol::ledger::EpochKind::Replaced, ship));
}

/// Each could take the parent's link from the other before a round trip is over. Whether they fall into that step depends on
/// the moment at which the copy starts, so this tries many.
#[test]
fn two_copies_take_turns_at_a_slow_link() {
    let is_late = |&(latency, pause): &(u64, u64)| {
        let (mut fleet, [base, camp, ship]) = Fleet::with_text([0, 0, 1], "ice");
        fleet.weather.latency = Duration::from_millis(latency);
        fleet.agree(base, Order::SetVoters(vec![base, camp]));
        fleet.run_for(Duration::from_secs(pause));
        let copy = fleet.backup(ship);
        fleet.start_exact_twin(ship, &copy);
        fleet.run_for(LONG_WAIT / 2);
        assert!(fleet.stated_by(ship).iter().any(|wait| wait.cause == Cause::Cloned));
        let is_marked = |ledger: &Ledger| ledger.roster().iter().any(|it| it.profile.instance == Instance::Disputed);
        let is_late = fleet.inspect(base, |inspector| inspector.ledger().is_some_and(is_marked)) == Some(false);

        fleet.stop_twin();
        fleet.stop(ship);
        fleet.start(ship);
        fleet.assert_promises_kept();
        is_late
    };
    let timings = [700, 1000, 1500, 2500].into_iter().flat_map(|latency| (5..25).map(move |pause| (latency, pause)));
    let late: Vec<_> = timings.filter(is_late).collect();
    assert!(late.is_empty(), "the dispute is not marked after five minutes: {late:?}");
}

#[test]
fn a_laptop_that_moves_to_a_ship_with_no_link_makes_nothing_fresh_there() {
    let (mut fleet, [base, _, _, mover, ship, mate, cook]) = Fleet::with_text([0, 1, 2, 0, 3, 3, 3], "Day 1.");
    fleet.seat(base, &[0, 1, 2]);
    let aboard = [ship, mate, cook, mover];
    let fresh = |fleet: &mut Fleet| aboard.map(|peer| fleet.inspect(peer, |it| it.is_fresh(Fleet::LOG)).unwrap());
    fleet.stop(mover);
    fleet.isolate(&aboard);
    fleet.append(base, " Storm warning.");
    fleet.move_to(mover, 3);
    fleet.start(mover);
    fleet.append(mover, " Aboard.");
    fleet.run_for(Duration::from_secs(600));
    assert_eq!((fleet.text(cook).as_str(), fresh(&mut fleet)), ("Day 1. Aboard.", [false; 4]));
    fleet.heal();
    fleet.settle();
    assert_eq!(fresh(&mut fleet), [true; 4]);
    fleet.assert_promises_kept();
}

#[test]
#[should_panic(expected = "markers are left")]
fn known_issue_cleanup_goes_on_while_two_copies_of_a_folder_run() {
    let (mut fleet, [voter, ship]) = with_voters([0, 1], &[0]);
    let copy = fleet.backup(ship);
    fleet.start_twin(ship, &copy);
    fleet.run_for(LONG_WAIT);
    fleet.append(voter, " floe");
    fleet.delete(voter, " floe");
    fleet.run_for(6 * LONG_WAIT);
    assert_eq!(fleet.markers(voter), 0, "markers are left");
}
