//! A council keeps deciding, however far apart its voters are and however thin their links.

use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::Inspector;
use driftline_protocol::api::State;
use driftline_protocol::time::Time;
use std::time::Duration;

const MINUTE: Duration = Duration::from_secs(60);

fn count(fleet: &mut Fleet, name: &str) -> u64 {
    fleet.counts().get(name).copied().unwrap_or(0)
}

/// Each start that writes adds ten bytes to the next checkpoint or claim.
fn write_in_many_starts(fleet: &mut Fleet, peer: usize, starts: u32) {
    for _ in 0..starts {
        fleet.crash(peer, Crash::Kill);
        fleet.start(peer);
        let now = fleet.read(peer, Fleet::LOG).unwrap();
        assert!(fleet.edit(peer, &now, Vec::new()));
    }
}

#[test]
fn voters_that_are_seven_seconds_apart_elect_a_leader_and_keep_it() {
    let mut fleet = Fleet::new(Plan::new(&[0, 1, 2], "wind 40 kn"));
    fleet.weather.latency = Duration::from_secs(7);
    fleet.run_for(10 * MINUTE);
    let elections = count(&mut fleet, "leader-elected");
    for _ in 0..20 {
        fleet.append(2, ", ice");
        fleet.run_for(MINUTE / 2);
    }
    fleet.delete(1, "40");
    fleet.settle();
    assert_eq!((fleet.markers(0), count(&mut fleet, "leader-elected")), (0, elections));
}

#[test]
fn a_checkpoint_that_takes_minutes_to_cross_costs_the_leader_nothing() {
    let mut fleet = Fleet::new(Plan { site_kbit: vec![2], ..Plan::new(&[0, 1, 2, 3, 4], "wind 40 kn") });
    fleet.agree(1, Order::SetVoters(vec![1, 2, 3]));
    fleet.run_for(20 * MINUTE);
    write_in_many_starts(&mut fleet, 4, 1000);
    fleet.delete(4, "40");
    let elections = count(&mut fleet, "leader-elected");
    fleet.run_for(10 * MINUTE);
    assert_eq!((fleet.markers(0), count(&mut fleet, "leader-elected")), (0, elections));
}

#[test]
fn a_voter_that_has_lost_its_place_is_caught_up_while_motions_keep_coming() {
    let (mut fleet, [base, camp, hut, sledge, ship, wreck]) = Fleet::with_text([0, 1, 2, 3, 4, 5], "wind 40 kn");
    fleet.weather.latency = Duration::from_millis(2);
    fleet.stop(wreck);
    fleet.agree(base, Order::Remove(vec![wreck]));
    fleet.seat(base, &[base, camp, hut, sledge]);
    // The sledge misses the start of a term.
    fleet.isolate(&[sledge]);
    fleet.run_for(MINUTE);
    fleet.stop(hut);
    fleet.start(hut);
    fleet.run_for(MINUTE);
    // These are refused, and put again every five seconds.
    for via in [base; 5] {
        fleet.order(via, Order::SetVoters(vec![wreck]));
        fleet.run_for(Duration::from_secs(1));
    }
    fleet.heal();
    fleet.run_for(MINUTE);
    fleet.seat(hut, &[base, camp, hut, sledge, ship]);
    assert!(fleet.voters(base).unwrap().contains(&ship));
}

#[test]
fn a_voter_is_removed_though_the_peer_that_asks_has_a_claim_that_takes_minutes_to_cross() {
    let mut fleet = Fleet::new(Plan { site_kbit: vec![10_000, 10_000, 2], ..Plan::new(&[0, 1, 2], "wind 40 kn") });
    let [base, camp, ship] = [0, 1, 2];
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.delete(camp, "40");
    write_in_many_starts(&mut fleet, ship, 1000);
    fleet.settle();
    fleet.heal();
    // A start ends the claim that it made on its admission, which would be granted before it had a seat.
    fleet.run_to_the_moment(|fleet| fleet.state(ship) == Some(State::Rejoining));
    fleet.crash(ship, Crash::Kill);
    fleet.start(ship);
    fleet.run_to_the_moment(|fleet| {
        fleet.voters(ship).is_some_and(|voters| voters.contains(&ship))
            && fleet.state(ship) == Some(State::Rejoining)
            && fleet.voters(base).unwrap().len() == 3
    });
    // It starts afresh on both, while the council cannot spare the base.
    fleet.crash(ship, Crash::Kill);
    fleet.stop(camp);
    fleet.order(ship, Order::Retire(vec![base]));
    fleet.start(ship);
    fleet.settle();
    fleet.start(camp);
    fleet.run_for(10 * MINUTE);
    assert_eq!((fleet.state(base), fleet.state(ship)), (Some(State::Retired), Some(State::Member)));
}

#[test]
fn a_leader_is_removed_at_the_request_of_a_peer_that_is_many_hops_away() {
    let (mut fleet, line @ [base, .., ship]) = Fleet::with_text([0, 1, 2, 3, 4, 5, 6], "wind 40 kn");
    fleet.agree(base, Order::SetVoters(vec![base]));
    fleet.weather.latency = Duration::from_millis(700);
    line.iter().for_each(|&peer| fleet.isolate(&[peer]));
    line.windows(2).for_each(|two| fleet.connect(two));
    fleet.run_for(10 * MINUTE);
    fleet.order(ship, Order::Retire(vec![base]));
    fleet.run_for(2 * MINUTE);
    assert_eq!(fleet.state(base), Some(State::Retired));
}

#[test]
fn claims_that_are_repeated_over_a_thin_link_leave_room_for_an_election() {
    let mut fleet = Fleet::new(Plan { site_kbit: vec![2], ..Plan::new(&[0, 1, 1, 1, 1, 1], "wind 40 kn") });
    let (base, camp, crew) = (0, 1, [2, 3, 4, 5]);
    fleet.seat(base, &[base, camp]);
    crew.iter().for_each(|&peer| fleet.isolate(&[peer]));
    fleet.agree(base, Order::Remove(crew.into()));
    fleet.delete(base, "40");
    crew.iter().for_each(|&peer| write_in_many_starts(&mut fleet, peer, 300));
    fleet.settle();
    fleet.heal();
    fleet.run_to_the_moment(|fleet| crew.iter().all(|&peer| fleet.state(peer) == Some(State::Rejoining)));
    fleet.stop(base);
    fleet.start(base);
    assert!(fleet.run_until(|fleet| crew.iter().all(|&peer| fleet.state(peer) == Some(State::Member))));
}

#[test]
fn a_restarted_voter_gets_to_hear_an_entry_that_takes_minutes_to_cross() {
    let mut fleet = Fleet::new(Plan { site_kbit: vec![10_000, 2], ..Plan::new(&[0, 1, 0], "wind 40 kn") });
    let [base, camp, sledge] = [0, 1, 2];
    fleet.seat(base, &[base, camp]);
    fleet.isolate(&[sledge]);
    fleet.agree(base, Order::Remove(vec![sledge]));
    fleet.delete(base, "40");
    write_in_many_starts(&mut fleet, sledge, 1500);
    fleet.settle();
    fleet.heal();
    // Until the leader is sending the sledge's claim to the other voter.
    let leads = |it: &mut Inspector| it.council().status().leader == it.me();
    let [leader, follower] = if fleet.inspect(base, leads) == Some(true) { [base, camp] } else { [camp, base] };
    let queued = |it: &mut Inspector| it.network().links(Time::NEVER).iter().map(|link| link.queued_bytes).max();
    assert!(fleet.run_until(|fleet| fleet.inspect(leader, queued).flatten() > Some(5_000)));
    assert_eq!(fleet.state(sledge), Some(State::Rejoining));
    fleet.stop(follower);
    fleet.start(follower);
    fleet.append(follower, ", ice");
    assert!(fleet.run_until(|fleet| fleet.state(sledge) == Some(State::Member)));
}

#[test]
fn voters_along_a_long_chain_of_slow_links_elect_a_leader_and_keep_it() {
    for (peers, voters, latency_millis) in [(25, 3, 1000), (33, 5, 1500), (17, 3, 3000)] {
        let line = Vec::from_iter(0..peers);
        let mut fleet = Fleet::new(Plan { audit_chance: 0.0, ..Plan::new(&line, "wind 40 kn") });
        fleet.agree(0, Order::SetVoters(Vec::from_iter((0..voters).map(|seat| seat * (peers - 1) / (voters - 1)))));
        fleet.settle();
        fleet.weather.latency = Duration::from_millis(latency_millis);
        line.iter().for_each(|&peer| fleet.isolate(&[peer]));
        line.windows(2).for_each(|two| fleet.connect(two));
        fleet.stop(0);
        fleet.start(0);
        fleet.run_for(60 * MINUTE);
        let elections = count(&mut fleet, "leader-elected");
        for _ in 0..20 {
            fleet.append(2, ", ice");
            fleet.run_for(MINUTE);
        }
        fleet.delete(1, "40");
        fleet.run_for(20 * MINUTE);
        assert_eq!((fleet.markers(0), count(&mut fleet, "leader-elected")), (0, elections), "{peers} peers");
    }
}

#[test]
fn markers_go_while_one_voter_keeps_restarting() {
    for restless in 0..3 {
        let mut fleet = Fleet::new(Plan::new(&[0, 1, 2], "wind 40 kn"));
        fleet.seat(0, &[0, 1, 2]);
        let steady = (restless + 1) % 3;
        for life in 0..40 {
            fleet.crash(restless, Crash::Kill);
            fleet.start(restless);
            fleet.run_for(Duration::from_secs(7));
            (life == 2).then(|| fleet.delete(steady, "40"));
        }
        assert_eq!(fleet.markers(steady), 0);
    }
}

/// How long five voters take to decide once their leader has restarted, if each gets a short turn only so often.
fn time_to_decide_with_a_turn_every(seconds: u64) -> Duration {
    let (mut fleet, voters) = Fleet::with_text([0, 1, 2, 3, 4], "Day 1.");
    fleet.agree(0, Order::SetVoters(voters.into()));
    fleet.settle();
    let decided = |fleet: &mut Fleet, voter| fleet.inspect(voter, |it| it.held());
    let before = decided(&mut fleet, 1);
    fleet.stop(0);
    fleet.start(0);
    fleet.append(1, " Fog.");
    let (began, turn) = (fleet.elapsed(), Duration::from_millis(100));
    voters.into_iter().for_each(|voter| fleet.pause(voter));
    for voter in voters.into_iter().cycle() {
        fleet.start(voter);
        fleet.run_for(turn);
        if decided(&mut fleet, voter) > before || fleet.elapsed() - began > 120 * MINUTE {
            break;
        }
        fleet.pause(voter);
        fleet.run_for(Duration::from_secs(seconds) / 5 - turn);
    }
    fleet.elapsed() - began
}

#[test]
fn voters_that_are_starved_of_processor_time_decide_within_twenty_turns() {
    for seconds in [10, 45] {
        let took = time_to_decide_with_a_turn_every(seconds);
        assert!(took < 20 * Duration::from_secs(seconds), "{took:?} with a turn every {seconds} s");
    }
}

#[test]
fn voters_that_get_a_turn_only_every_two_minutes_decide_in_the_end() {
    assert!(time_to_decide_with_a_turn_every(120) < 120 * MINUTE, "they decide in the end");
}

/// Peer 0 is the root, and every hop is as long.
fn equal_sites(founders: usize, peers: usize) -> Fleet {
    let mut fleet =
        Fleet::new(Plan { site_kbit: vec![352], founders, ..Plan::new(&Vec::from_iter(0..peers), "wind 40 kn") });
    fleet.run_for(10 * MINUTE);
    fleet
}

fn leader(fleet: &mut Fleet) -> Option<u16> {
    fleet.inspect(1, |it| it.ledger()?.leader()).flatten().map(|leader| leader.0)
}

#[test]
fn the_root_gets_a_seat_back_and_the_lead_with_it() {
    let mut fleet = equal_sites(12, 12);
    fleet.stop(0);
    fleet.run_for(5 * MINUTE);
    assert!(!fleet.voters(1).unwrap().contains(&0));
    fleet.run_for(30 * MINUTE);
    let root = (1..12).find(|&peer| fleet.inspect(peer, |it| it.network().parent()) == Some(None)).unwrap();
    assert_eq!(leader(&mut fleet), Some(root as u16));
}

#[test]
fn a_root_that_has_lasted_takes_the_lead_from_a_voter_beneath_it() {
    let mut fleet = equal_sites(6, 6);
    fleet.seat(0, &[1, 2, 3, 4, 5]);
    fleet.isolate(&[1]);
    fleet.append(2, ", ice");
    fleet.run_for(MINUTE);
    fleet.heal();
    fleet.run_for(2 * MINUTE);
    // The next in rank becomes the root, with no election.
    fleet.stop(0);
    fleet.run_for(5 * MINUTE);
    assert_eq!(fleet.inspect(1, |it| it.network().parent()), Some(None));
    assert_ne!(leader(&mut fleet), Some(1));
    fleet.run_for(15 * MINUTE);
    assert_eq!(leader(&mut fleet), Some(1));
    let elections = count(&mut fleet, "leader-elected");
    fleet.run_for(60 * MINUTE);
    assert_eq!(count(&mut fleet, "leader-elected"), elections);
}

#[test]
fn a_few_admissions_move_no_seat() {
    let mut fleet = equal_sites(15, 18);
    let (voters, elections) = (fleet.voters(0), count(&mut fleet, "leader-elected"));
    (15..18).for_each(|newcomer| fleet.join(newcomer, 0));
    fleet.run_for(10 * MINUTE);
    assert!((15..18).all(|newcomer| fleet.state(newcomer) == Some(State::Member)));
    assert_eq!((fleet.voters(0), count(&mut fleet, "leader-elected")), (voters, elections));
}
