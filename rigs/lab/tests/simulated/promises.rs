//! The promises of `docs/protocol.md`, one story at a time. Each ends by having the checker judge all that happened.

use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::api::{Outcome, State};
use std::time::Duration;

const A_MOMENT: Duration = Duration::from_secs(10);

fn outcomes(fleet: &mut Fleet, peer: usize) -> Vec<(String, Outcome)> {
    fleet.reports(peer).into_iter().map(|report| (report.text, report.outcome)).collect()
}

#[test]
fn a_saved_edit_survives_losing_power_the_next_instant() {
    for crash in Crash::ALL {
        let (mut fleet, [base, _, ship]) = Fleet::with_text([0, 1, 2], "wind");
        fleet.isolate(&[ship]);
        fleet.append(ship, " 40 kn");
        fleet.crash(ship, crash);
        fleet.start(ship);
        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.text(base), "wind 40 kn");
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_retry_takes_effect_once_whichever_write_the_crash_came_at() {
    for writes in 0..4 {
        let (mut fleet, [base, ship]) = Fleet::with_text([0, 1], "wind");
        let now = fleet.read(ship, Fleet::LOG).unwrap();
        fleet.crash_after(ship, writes);
        fleet.append_to(ship, &now, " 40 kn");
        fleet.crash(ship, Crash::Kill);
        fleet.start(ship);
        fleet.retry(ship);
        fleet.settle();
        assert_eq!(fleet.text(base), "wind 40 kn");
        fleet.assert_promises_kept();
    }
}

#[test]
fn any_chain_of_peers_delivers() {
    let (mut fleet, peers) = Fleet::with_text([0, 1, 2, 3, 3], "");
    peers.iter().for_each(|&peer| fleet.isolate(&[peer]));
    [4, 0, 3, 2, 1].windows(2).for_each(|neighbours| fleet.connect(neighbours));
    fleet.append(4, "ice to the north");
    fleet.settle();
    assert_eq!(fleet.text(1), "ice to the north");
    fleet.assert_promises_kept();
}

#[test]
fn editing_and_delivery_carry_on_without_a_quorum() {
    let (mut fleet, [a, b, c, camp, ship]) = Fleet::with_text([0, 1, 2, 3, 4], "wind 40 kn");
    [a, b, c].into_iter().for_each(|voter| fleet.crash(voter, Crash::PowerLoss));
    fleet.delete(camp, "40 ");
    fleet.settle();
    assert_eq!((fleet.text(ship).as_str(), fleet.markers(ship)), ("wind kn", 3));
    [a, b, c].into_iter().for_each(|voter| fleet.start(voter));
    fleet.assert_promises_kept();
}

#[test]
fn a_silent_member_is_named_and_delays_cleanup_until_it_is_removed() {
    let (mut fleet, [base, _, _, ship]) = Fleet::with_text([0, 1, 2, 3], "wind 40 kn");
    fleet.isolate(&[ship]);
    fleet.delete(base, "40");
    fleet.run_for(Duration::from_secs(6 * 3600));
    assert_eq!((fleet.markers(base), fleet.blockers(base)), (2, vec![ship]));

    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.settle();
    assert_eq!((fleet.markers(base), fleet.blockers(base)), (0, vec![]));
    fleet.assert_promises_kept();
}

#[test]
fn cleanup_advances_though_the_members_are_never_all_in_contact() {
    let (mut fleet, [base, _, _, north, south]) = Fleet::with_text([0, 1, 2, 3, 4], "wind 40 kn");
    fleet.agree(base, Order::SetVoters(vec![0, 1, 2]));
    fleet.isolate(&[north]);
    fleet.delete(base, "40");
    fleet.settle();
    assert_eq!(fleet.markers(base), 2);

    fleet.isolate(&[south]);
    fleet.connect(&[0, 1, 2, north]);
    fleet.settle();
    assert_eq!(fleet.markers(base), 0);
    fleet.assert_promises_kept();
}

#[test]
fn a_removed_peer_is_told_what_became_of_each_edit() {
    let (mut fleet, [base, _, _, ship]) = Fleet::with_text([0, 1, 2, 3], "wind 40 kn, sea rough, ice none");
    fleet.isolate(&[ship]);
    fleet.insert_after(ship, "wind", " NW");
    fleet.insert_after(ship, "rough", "!");
    fleet.delete(ship, "none");
    fleet.delete(base, ", sea rough");
    fleet.delete(base, "none");
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.settle();
    assert_eq!(fleet.markers(base), 0);

    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "wind NW 40 kn!, ice ");
    let due = [(" NW".into(), Outcome::Exact), ("!".into(), Outcome::Moved), (String::new(), Outcome::AlreadyGone)];
    assert_eq!(outcomes(&mut fleet, ship), due);
    fleet.crash(ship, Crash::PowerLoss);
    fleet.start(ship);
    assert_eq!(outcomes(&mut fleet, ship), due);
    fleet.assert_promises_kept();
}

#[test]
fn a_peer_that_restarts_in_mid_rejoin_does_not_vouch_for_its_old_copy() {
    let (mut fleet, [base, camp, hut, ship]) = Fleet::with_text([0, 1, 2, 3], "wind 40 kn");
    fleet.agree(base, Order::SetVoters(vec![base, camp, hut]));
    fleet.isolate(&[ship]);
    fleet.append(ship, ", ice");
    fleet.delete(base, "40 ");
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.settle();
    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.state(ship) == Some(State::Rejoining));

    // With no council to grant its claim, it catches up and shows the old copy, which in time is refreshed.
    [camp, hut, ship].into_iter().for_each(|peer| fleet.crash(peer, Crash::Kill));
    fleet.insert_after(base, "wind ", "55 ");
    fleet.start(ship);
    fleet.run_for(Duration::from_secs(40));
    let [ashore, on_board] = [base, ship].map(|peer| fleet.inspect(peer, |peer| peer.have().clone()).unwrap());
    assert!(on_board.includes(&ashore), "it holds what it does not show");
    let shown = |fleet: &mut Fleet| {
        let reading = fleet.read(ship, Fleet::LOG).unwrap();
        (reading.text, reading.confirmed, fleet.inspect(ship, |peer| peer.is_fresh(Fleet::LOG)).unwrap())
    };
    assert_eq!(shown(&mut fleet), ("wind kn, ice".into(), false, false));
    fleet.settle();
    assert_eq!(shown(&mut fleet), ("wind 55 kn, ice".into(), false, false));

    [camp, hut].into_iter().for_each(|voter| fleet.start(voter));
    fleet.settle();
    assert_eq!(shown(&mut fleet), ("wind 55 kn, ice".into(), true, true));
    fleet.assert_promises_kept();
}

#[test]
fn a_peer_that_nothing_was_cleaned_past_just_syncs_and_still_reports() {
    let (mut fleet, [base, camp, _, ship]) = Fleet::with_text([0, 1, 2, 3], "wind");
    fleet.seat(base, &[base]);
    fleet.pause(camp);
    fleet.isolate(&[ship]);
    fleet.append(ship, " 40 kn");
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.heal();
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), [(" 40 kn".into(), Outcome::Exact)]);
    fleet.start(camp);
    assert_eq!(fleet.judge().figures.reanchored, 0);
}

#[test]
fn a_revoked_peer_gets_its_edits_back_with_their_text() {
    let (mut fleet, [base, _, _, stolen]) = Fleet::with_text([0, 1, 2, 3], "wind");
    fleet.isolate(&[stolen]);
    fleet.append(stolen, " calm");
    fleet.agree(base, Order::Revoke(vec![stolen]));
    fleet.append(base, " 40 kn");
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert_eq!((fleet.text(base).as_str(), fleet.state(stolen)), ("wind 40 kn", Some(State::Revoked)));
    assert_eq!(outcomes(&mut fleet, stolen), [(" calm".into(), Outcome::Refused)]);
    fleet.assert_promises_kept();
}

#[test]
fn a_peer_revoked_while_removed_is_told_what_its_shipmate_handed_in() {
    let (mut fleet, [base, camp, _, mate, stolen]) = Fleet::with_text([0, 1, 2, 3, 3], "wind");
    fleet.seat(base, &[base]);
    fleet.pause(camp);
    fleet.isolate(&[mate, stolen]);
    fleet.append(stolen, " calm");
    fleet.agree(base, Order::Remove(vec![mate, stolen]));
    fleet.isolate(&[stolen]);
    fleet.connect(&[base, mate]);
    fleet.settle();
    fleet.agree(base, Order::Revoke(vec![stolen]));
    fleet.heal();
    fleet.start(camp);
    fleet.settle();
    assert_eq!(fleet.text(base), "wind calm");
    assert_eq!(outcomes(&mut fleet, stolen), [(" calm".into(), Outcome::Exact)]);
    fleet.assert_promises_kept();
}

#[test]
fn an_edit_made_on_an_old_disk_is_carried_over() {
    let (mut fleet, [base, _, voter]) = Fleet::with_text([0, 1, 2], "wind 40 kn");
    let backup = fleet.backup(voter);
    fleet.delete(voter, " 40 kn");
    fleet.settle();
    fleet.isolate(&[voter]);
    fleet.restore(voter, &backup);
    fleet.start(voter);
    assert!(!fleet.read(voter, Fleet::LOG).unwrap().confirmed);
    fleet.insert_after(voter, "40", "!");
    fleet.heal();
    fleet.settle();
    assert_eq!((fleet.text(base), outcomes(&mut fleet, voter)), ("wind!".into(), vec![("!".into(), Outcome::Moved)]));
    fleet.assert_promises_kept();
}

#[test]
fn a_peer_with_an_empty_disk_answers_nothing_until_it_has_caught_up() {
    let (mut fleet, [_, _, voter]) = Fleet::with_text([0, 1, 2], "wind");
    fleet.append(voter, " 40 kn");
    fleet.run_for(A_MOMENT);
    fleet.restore(voter, &Backup::default());
    fleet.start(voter);
    assert!(fleet.read(voter, Fleet::LOG).is_none());
    fleet.run_to_the_moment(|fleet| fleet.read(voter, Fleet::LOG).is_some());
    assert_eq!(fleet.text(voter), "wind 40 kn");
    fleet.assert_promises_kept();
}

#[test]
fn a_fleet_grows_from_one_peer_and_outlives_its_founder() {
    let mut fleet = Fleet::new(Plan { founders: 1, ..Plan::new(&[0, 1, 2, 3], "wind 40 kn") });
    for peer in 1..4 {
        fleet.agree(0, Order::Invite(peer));
        fleet.start(peer);
    }
    fleet.settle();
    fleet.crash(0, Crash::PowerLoss);
    fleet.agree(3, Order::Remove(vec![0]));
    fleet.delete(2, "40 ");
    fleet.settle();
    assert_eq!((fleet.text(1).as_str(), fleet.markers(1)), ("wind kn", 0));
    fleet.assert_promises_kept();
}
