//! Newcomers that are invited while the council is out of reach.

use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::api::State;
use driftline_protocol::ledger::Standing;
use driftline_protocol::wait::{Cause, Work};
use std::time::Duration;

const VOTER: usize = 0;
const INVITER: usize = 1;
const HOST: usize = 2;
const NEWCOMER: usize = 3;
const THIEF: usize = 4;

/// The inviter is at another site than the rest, and only the voter is away.
fn with_no_council(seed: u64) -> Fleet {
    let mut fleet = Fleet::new(Plan { seed, founders: 3, ..Plan::new(&[0, 1, 2, 2, 0], "wind") });
    fleet.seat(VOTER, &[VOTER]);
    fleet.isolate(&[VOTER]);
    fleet.run_for(Duration::from_secs(120));
    fleet
}

fn comes_to_show(fleet: &mut Fleet, peer: usize, text: &str) -> bool {
    fleet.run_until(|fleet| fleet.read(peer, Fleet::LOG).is_some_and(|read| read.text == text))
}

#[test]
fn a_newcomer_reads_at_once_and_writes_when_it_is_admitted() {
    for seed in 0..4 {
        let mut fleet = with_no_council(seed);
        fleet.join(NEWCOMER, INVITER);
        assert!(comes_to_show(&mut fleet, NEWCOMER, "wind"), "seed {seed}");
        fleet.append(HOST, " 40 kn");
        assert!(comes_to_show(&mut fleet, NEWCOMER, "wind 40 kn"), "seed {seed}");
        let read = fleet.read(NEWCOMER, Fleet::LOG).unwrap();
        assert!(!fleet.append_to(NEWCOMER, &read, " too soon"));
        assert_eq!(fleet.state(NEWCOMER), Some(State::Joining));

        fleet.crash(INVITER, Crash::PowerLoss);
        fleet.start(INVITER);
        fleet.heal();
        assert!(fleet.run_until(|fleet| fleet.state(NEWCOMER) == Some(State::Member)), "seed {seed}");
        fleet.append(NEWCOMER, ", rising");
        assert!(comes_to_show(&mut fleet, VOTER, "wind 40 kn, rising"), "seed {seed}");
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_ticket_that_was_used_without_the_council_gets_a_second_key_nothing() {
    for is_put_back in [false, true] {
        let mut fleet = with_no_council(1);
        fleet.agree(INVITER, Order::Invite(NEWCOMER));
        let unused = fleet.backup(INVITER);
        fleet.join(NEWCOMER, INVITER);
        assert!(comes_to_show(&mut fleet, NEWCOMER, "wind"));
        fleet.stop(NEWCOMER);
        if is_put_back {
            fleet.restore(INVITER, &unused);
            fleet.start(INVITER);
        }
        fleet.steal_ticket(THIEF, NEWCOMER);
        fleet.start(THIEF);
        fleet.run_for(Duration::from_secs(120));
        assert!(fleet.read(THIEF, Fleet::LOG).is_none());
        if !is_put_back {
            // It waits beside the voter, which must hear of the first key before it could admit this one.
            fleet.heal();
            assert!(fleet.run_until(|fleet| fleet.standing(VOTER, NEWCOMER) == Some(Standing::Member)));
            fleet.run_for(Duration::from_secs(120));
            assert!(fleet.read(THIEF, Fleet::LOG).is_none() && fleet.standing(VOTER, THIEF).is_none());
        }
    }
}

#[test]
fn an_inviter_does_not_vouch_for_a_ticket_that_the_council_may_have_spent() {
    let mut fleet = with_no_council(2);
    fleet.heal();
    fleet.settle();
    fleet.agree(INVITER, Order::Invite(THIEF));
    fleet.isolate(&[INVITER, HOST, NEWCOMER]);
    fleet.start(THIEF);
    assert!(fleet.run_until(|fleet| fleet.state(THIEF) == Some(State::Member)));
    fleet.name_inviter(THIEF, INVITER);
    fleet.steal_ticket(NEWCOMER, THIEF);
    fleet.start(NEWCOMER);
    fleet.run_for(Duration::from_secs(300));
    assert!(fleet.read(NEWCOMER, Fleet::LOG).is_none());
}

#[test]
fn a_reader_that_is_admitted_in_its_absence_writes_like_any_newcomer() {
    let mut fleet = with_no_council(3);
    fleet.join(NEWCOMER, INVITER);
    assert!(comes_to_show(&mut fleet, NEWCOMER, "wind"));
    fleet.isolate(&[NEWCOMER]);
    fleet.delete(VOTER, "wind");
    fleet.append(VOTER, "calm");
    fleet.connect(&[VOTER, INVITER, HOST]);
    assert!(fleet.run_until(|fleet| fleet.standing(HOST, NEWCOMER) == Some(Standing::Member)));
    fleet.heal();
    assert!(comes_to_show(&mut fleet, NEWCOMER, "calm"));
    fleet.append(NEWCOMER, " sea");
    assert!(comes_to_show(&mut fleet, VOTER, "calm sea"));
    assert!(fleet.reports(NEWCOMER).is_empty());
    fleet.assert_promises_kept();
}

#[test]
fn a_newcomer_lists_the_documents_before_it_is_admitted() {
    let mut fleet = with_no_council(0);
    fleet.join(NEWCOMER, INVITER);
    assert!(comes_to_show(&mut fleet, NEWCOMER, "wind"));
    fleet.run_for(Duration::from_secs(10));
    let listed = fleet.inspect(NEWCOMER, |it| it.names().and(it.documents()).map(|all| all.len()));
    assert_eq!((listed, fleet.state(NEWCOMER)), (Some(Ok(1)), Some(State::Joining)));
}

#[test]
fn a_host_names_the_inviter_that_has_left_with_its_guests_ticket() {
    let mut fleet = with_no_council(0);
    fleet.join(NEWCOMER, INVITER);
    assert!(comes_to_show(&mut fleet, NEWCOMER, "wind"));
    fleet.stop(INVITER);
    fleet.heal();
    fleet.settle();
    fleet.check_waits();
    let [(Cause::Sponsored, hosts)] = &fleet.waits(NEWCOMER, Work::Join)[..] else { panic!("it names no host") };
    assert_eq!(fleet.waits(hosts[0], Work::Join), [(Cause::InviterAway, vec![INVITER])]);
    fleet.start(INVITER);
    assert!(fleet.run_until(|fleet| fleet.state(NEWCOMER) == Some(State::Member)));
    fleet.assert_promises_kept();
}

#[test]
fn an_unused_ticket_whose_inviter_has_restarted_is_said_to_wait() {
    let mut fleet = with_no_council(0);
    fleet.agree(INVITER, Order::Invite(NEWCOMER));
    fleet.name_inviter(NEWCOMER, INVITER);
    fleet.stop(INVITER);
    [INVITER, NEWCOMER].into_iter().for_each(|peer| fleet.start(peer));
    fleet.run_for(Duration::from_secs(120));
    let waits = fleet.waits(NEWCOMER, Work::Join);
    assert!(matches!(waits[..], [(Cause::TicketUnheard, _)]), "{waits:?}");
}

#[test]
fn a_guest_says_that_it_has_the_last_copy_of_its_hosts_edit() {
    let mut fleet = with_no_council(0);
    fleet.stop(INVITER);
    fleet.join(NEWCOMER, HOST);
    fleet.append(HOST, " 40 kn");
    assert!(comes_to_show(&mut fleet, NEWCOMER, "wind 40 kn"));
    let host = fleet.inspect(HOST, |it| it.me().unwrap()).unwrap();
    fleet.crash(HOST, Crash::PowerLoss);
    assert!(fleet.run_until(|fleet| fleet.inspect(NEWCOMER, |it| it.carries_for()) == Some(vec![host])));
}

fn is_admitted(fleet: &mut Fleet) -> bool {
    fleet.name_inviter(NEWCOMER, INVITER);
    fleet.start(NEWCOMER);
    fleet.run_until(|fleet| fleet.state(NEWCOMER) == Some(State::Member))
}

#[test]
fn a_ticket_from_sea_outlasts_the_correction_of_its_inviters_clock() {
    let mut fleet = with_no_council(1);
    fleet.set_clock(INVITER, -400 * 86_400);
    fleet.agree(INVITER, Order::Invite(NEWCOMER));
    fleet.set_clock(INVITER, 0);
    fleet.heal();
    fleet.settle();
    assert!(is_admitted(&mut fleet));
}

#[test]
#[should_panic(expected = "its ticket has days to run")]
fn known_issue_a_ticket_from_sea_ends_if_its_inviter_is_retired_first() {
    let mut fleet = with_no_council(1);
    fleet.agree(INVITER, Order::Invite(NEWCOMER));
    fleet.agree(VOTER, Order::Retire(vec![INVITER]));
    fleet.heal();
    fleet.settle();
    assert!(is_admitted(&mut fleet), "its ticket has days to run");
}

#[test]
#[should_panic(expected = "it reads nothing")]
fn known_issue_a_ticket_from_sea_gives_no_reading_after_a_short_contact() {
    let mut fleet = with_no_council(1);
    fleet.agree(INVITER, Order::Invite(NEWCOMER));
    fleet.name_inviter(NEWCOMER, INVITER);
    fleet.heal();
    fleet.settle();
    fleet.isolate(&[VOTER]);
    fleet.start(NEWCOMER);
    assert!(comes_to_show(&mut fleet, NEWCOMER, "wind"), "it reads nothing");
}

#[test]
fn the_guest_of_a_removed_crew_goes_on_reading() {
    let mut fleet = Fleet::new(Plan { founders: 3, ..Plan::new(&[0, 1, 2, 1], "wind") });
    fleet.seat(VOTER, &[VOTER]);
    fleet.isolate(&[INVITER, NEWCOMER]);
    fleet.run_for(Duration::from_secs(120));
    fleet.join(NEWCOMER, INVITER);
    assert!(comes_to_show(&mut fleet, NEWCOMER, "wind"));
    fleet.agree(VOTER, Order::Remove(vec![INVITER]));
    fleet.create(VOTER, "ice");
    fleet.settle();
    fleet.stop(VOTER);
    fleet.heal();
    assert!(fleet.run_until(|fleet| fleet.state(INVITER) == Some(State::Removed)));
    fleet.isolate(&[INVITER, NEWCOMER]);
    fleet.append(INVITER, " 40 kn");
    assert!(comes_to_show(&mut fleet, NEWCOMER, "wind 40 kn"), "the guest gets no more");
    for peer in [INVITER, NEWCOMER] {
        fleet.crash(peer, Crash::PowerLoss);
        fleet.start(peer);
    }
    fleet.append(INVITER, ", rising");
    assert!(comes_to_show(&mut fleet, NEWCOMER, "wind 40 kn, rising"));

    fleet.start(VOTER);
    fleet.heal();
    assert!(fleet.run_until(|fleet| fleet.state(NEWCOMER) == Some(State::Member)));
    fleet.assert_promises_kept();
}

#[test]
fn a_guest_whose_ticket_is_with_a_stalled_council_is_not_told_to_wait_for_contact() {
    let mut fleet = with_no_council(0);
    fleet.agree(INVITER, Order::Invite(NEWCOMER));
    fleet.name_inviter(NEWCOMER, INVITER);
    fleet.stop(INVITER);
    [INVITER, NEWCOMER].into_iter().for_each(|peer| fleet.start(peer));
    fleet.run_for(Duration::from_secs(120));
    let files = fleet.backup(VOTER);
    fleet.restore_copy(VOTER, &files);
    fleet.start(VOTER);
    fleet.connect(&[VOTER, INVITER, HOST, NEWCOMER]);
    fleet.run_for(Duration::from_secs(600));
    let waits = fleet.waits(NEWCOMER, Work::Join);
    assert!(matches!(waits[..], [(Cause::Sponsored, _)]), "{waits:?}");
    fleet.agree(VOTER, Order::RestoreCouncil);
    assert!(fleet.run_until(|fleet| fleet.state(NEWCOMER) == Some(State::Member)));
}
