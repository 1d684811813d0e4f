//! Stories of a council of one, and of peers that come and go around it.

use crate::newcomers::invite_beyond_proof;
use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::api::State;
use driftline_protocol::ledger::{Denial, Standing};
use driftline_protocol::wait::{Cause, Work};
use std::time::Duration;

const DAY: Duration = Duration::from_secs(86_400);

#[test]
fn a_removed_peer_passes_the_roster_to_one_that_knows_nobody_else() {
    let mut fleet = Fleet::new(Plan { founders: 2, ..Plan::new(&[0, 1, 2], "wind") });
    let [ship, base, camp] = [0, 1, 2];
    fleet.order(base, Order::Remove(vec![ship]));
    fleet.run_to_the_moment(|fleet| fleet.standing(ship, ship) == Some(Standing::Removed));
    fleet.cut(base, ship);
    fleet.settle();
    fleet.stop(ship);
    assert_eq!(fleet.standing(base, ship), Some(Standing::Member), "it is readmitted, and never hears of it");

    fleet.join(camp, base);
    fleet.settle();
    fleet.order(camp, Order::Remove(vec![base]));
    fleet.run_to_the_moment(|fleet| fleet.standing(base, base) == Some(Standing::Removed));
    fleet.stop(camp);
    fleet.start(camp);
    assert_eq!(fleet.voters(camp), Some(vec![camp]), "and as the only voter, it waits to hear from the ship");

    fleet.start(ship);
    fleet.append(ship, " 40 kn");
    fleet.assert_promises_kept();
}

fn has_read(fleet: &mut Fleet, peer: usize) -> Option<u64> {
    fleet.inspect(peer, |inspector| Some(inspector.ledger()?.index().0))?
}

/// The base gets its old disk back while it is cut off, and both sides go on writing for a day.
fn write_apart(fleet: &mut Fleet, [base, camp, ship]: [usize; 3], restore: impl FnOnce(&mut Fleet)) -> bool {
    fleet.delete(camp, " 40");
    fleet.append(base, ", sea rough");
    fleet.settle();

    fleet.isolate(&[base]);
    restore(fleet);
    fleet.start(base);
    let read = has_read(fleet, base);
    fleet.insert_after(base, "40", "!");
    fleet.run_for(DAY);
    let has_decided = has_read(fleet, base) != read;
    fleet.append(camp, ", ice");
    fleet.heal();
    fleet.settle();
    fleet.insert_after(ship, "wind", " NW");
    fleet.settle();
    has_decided
}

/// A fleet in which the base was once the last member, and its disk from then.
fn fleet_that_came_back() -> (Fleet, [usize; 3], Backup) {
    let (mut fleet, peers @ [base, camp, ship]) = Fleet::with_text([0, 1, 2], "wind 40 kn");
    fleet.seat(base, &[base]);
    fleet.isolate(&[base]);
    fleet.agree(base, Order::Remove(vec![camp, ship]));
    fleet.agree(base, Order::SetVoters(Vec::new()));
    fleet.settle();
    let backup = fleet.backup(base);
    fleet.heal();
    fleet.settle();
    (fleet, peers, backup)
}

#[test]
fn the_only_voter_hears_every_member_before_it_decides_again() {
    let (mut fleet, peers @ [base, ..]) = Fleet::with_text([0, 1, 2], "wind 40 kn");
    fleet.seat(base, &[base]);
    let backup = fleet.backup(base);
    assert!(!write_apart(&mut fleet, peers, |fleet| fleet.restore(base, &backup)));
    assert_eq!(peers.map(|peer| fleet.text(peer)), ["wind NW! kn, sea rough, ice"; 3]);
    fleet.assert_promises_kept();
}

#[test]
fn a_copy_of_the_last_members_disk_waits_for_those_that_came_back() {
    let (mut fleet, peers @ [base, ..], backup) = fleet_that_came_back();
    let restore = |fleet: &mut Fleet| {
        fleet.restore_copy(base, &backup);
        fleet.start(base);
        assert!(fleet.needs_restoring(base) && !fleet.read(base, Fleet::LOG).unwrap().confirmed);
    };
    assert!(!write_apart(&mut fleet, peers, restore));
    assert_eq!(peers.map(|peer| fleet.text(peer)), ["wind NW! kn, sea rough, ice"; 3]);
    assert!(!fleet.needs_restoring(base));
    fleet.assert_promises_kept();
}

#[test]
fn a_fleet_of_one_goes_on_from_a_copy_once_its_operator_says_so() {
    let (mut fleet, [base]) = Fleet::with_text([0], "wind 40 kn");
    let backup = fleet.backup(base);
    fleet.restore_copy(base, &backup);
    fleet.start(base);
    fleet.delete(base, "40 ");
    fleet.run_for(DAY);
    fleet.stop(base);
    fleet.start(base);
    fleet.settle();
    assert_eq!((fleet.needs_restoring(base), fleet.markers(base)), (true, 3));
    fleet.agree(base, Order::RestoreCouncil);
    fleet.stop(base);
    fleet.start(base);
    fleet.assert_promises_kept();
}

/// What no rule can prevent: this is the very disk, on the very machine, of a last member that has merely restarted.
#[test]
fn a_rollback_that_leaves_no_trace_forks_the_fleet_in_plain_sight_and_loses_no_saved_edit() {
    let (mut fleet, peers @ [base, camp, ship], backup) = fleet_that_came_back();
    assert!(write_apart(&mut fleet, peers, |fleet| fleet.restore(base, &backup)));
    let names_a_fork = |peer| fleet.inspect(peer, |inspector| inspector.forked_from()).flatten().is_some();
    assert!(peers.map(names_a_fork).contains(&true));
    assert_eq!(fleet.text(base), "wind 40! kn");
    assert_eq!([camp, ship].map(|peer| fleet.text(peer)), ["wind NW kn, sea rough, ice"; 2]);
}

#[test]
fn a_removed_peer_is_not_told_of_a_refusal_from_before_it_joined() {
    let mut fleet = Fleet::new(Plan { founders: 2, ..Plan::new(&[0, 1, 2], "wind") });
    let [base, newcomer] = [0, 2];
    fleet.agree(base, Order::SetVoters(vec![base]));
    fleet.start(newcomer);
    fleet.settle();
    fleet.agree(base, Order::Invite(newcomer));
    fleet.settle();
    fleet.order(base, Order::Remove(vec![newcomer]));
    fleet.run_to_the_moment(|fleet| fleet.state(newcomer) == Some(State::Removed));
    let waits = fleet.waits(newcomer, Work::Return);
    assert!(matches!(waits[..], [(Cause::Sponsored, _)]), "{waits:?}");
}

#[test]
fn a_newcomer_that_comes_before_the_record_of_its_ticket_is_let_in_without_a_restart() {
    let mut fleet = Fleet::new(Plan { founders: 2, ..Plan::new(&[0, 1, 2], "wind") });
    let [base, newcomer] = [0, 2];
    fleet.start(newcomer);
    fleet.settle();
    assert_eq!(fleet.waits(newcomer, Work::Join), [(Cause::Refused(Denial::BadTicket), vec![])]);
    fleet.agree(base, Order::Invite(newcomer));
    fleet.run_for(Duration::from_secs(30));
    assert_eq!(fleet.state(newcomer), Some(State::Member));
    fleet.assert_promises_kept();
}

#[test]
fn peers_that_each_take_the_other_for_removed_still_meet() {
    let (mut fleet, [base, camp, _], backup) = fleet_that_came_back();
    fleet.isolate(&[base]);
    fleet.agree(camp, Order::Remove(vec![base]));
    fleet.restore_copy(base, &backup);
    fleet.start(base);
    fleet.append(base, ", ice");
    fleet.assert_promises_kept();
}

#[test]
fn a_ledger_update_that_was_ignored_comes_again_once_its_sender_is_trusted() {
    let mut fleet = Fleet::new(Plan { founders: 3, ..Plan::new(&[0, 1, 2, 3, 2, 2, 2, 2, 2], "wind") });
    let [unaware, go_between, voter, newcomer] = [0, 1, 2, 3];
    fleet.seat(voter, &[voter]);
    fleet.isolate(&[unaware]);
    invite_beyond_proof(&mut fleet, &[newcomer], voter);
    fleet.start(newcomer);
    fleet.settle();
    fleet.isolate(&[go_between]);
    fleet.append(voter, " 40 kn");
    fleet.settle();

    fleet.isolate(&[newcomer]);
    fleet.connect(&[newcomer, unaware]);
    fleet.settle();
    assert_eq!(fleet.standing(unaware, newcomer), None, "a stranger's ledger is not believed");
    fleet.connect(&[go_between, unaware]);
    fleet.settle();
    assert_eq!(has_read(&mut fleet, unaware), has_read(&mut fleet, newcomer));
    fleet.assert_promises_kept();
}

#[test]
fn a_whole_council_that_is_restored_from_copies_hears_every_member_first() {
    let (mut fleet, [base, camp, ship]) = Fleet::with_text([0, 1, 2], "wind 40 kn");
    fleet.seat(base, &[base, camp]);
    let backups = [base, camp].map(|voter| (voter, fleet.backup(voter)));
    fleet.delete(ship, " 40");
    fleet.settle();

    fleet.isolate(&[ship]);
    for (voter, backup) in &backups {
        fleet.restore_copy(*voter, backup);
    }
    [base, camp].into_iter().for_each(|voter| fleet.start(voter));
    let read = has_read(&mut fleet, base);
    fleet.append(base, ", ice");
    fleet.run_for(DAY);
    assert_eq!(has_read(&mut fleet, base), read);
    fleet.heal();
    fleet.settle();
    assert!(fleet.needs_restoring(base));
    fleet.agree(base, Order::RestoreCouncil);
    fleet.assert_promises_kept();
}

#[test]
fn a_council_of_copies_waits_for_an_operator_since_it_may_never_have_met_a_member() {
    let mut fleet = Fleet::new(Plan { founders: 2, ..Plan::new(&[0, 1, 2, 0, 0, 0, 0, 0], "wind 40 kn") });
    let [base, camp, newcomer] = [0, 1, 2];
    fleet.seat(base, &[base, camp]);
    let backups = [base, camp].map(|voter| (voter, fleet.backup(voter)));
    invite_beyond_proof(&mut fleet, &[newcomer], base);
    fleet.start(newcomer);
    fleet.settle();

    backups.iter().for_each(|(voter, backup)| fleet.restore_folder(*voter, backup));
    [base, camp].into_iter().for_each(|voter| fleet.start(voter));
    let read = has_read(&mut fleet, base);
    fleet.delete(base, "40 ");
    fleet.run_for(DAY / 24);
    assert_eq!(has_read(&mut fleet, base), read);
    assert_eq!(fleet.waits(base, Work::Council), [(Cause::CopiedCouncil, vec![])]);
}

#[test]
fn copies_wait_for_an_operator_even_with_a_newer_ledger_and_after_a_restart() {
    let (mut fleet, [base, camp, ship]) = Fleet::with_text([0, 1, 2], "wind");
    fleet.seat(base, &[base, camp]);
    let backups = [base, camp].map(|voter| (voter, fleet.backup(voter)));
    fleet.append(base, " 40 kn");
    fleet.settle();
    let read = has_read(&mut fleet, ship);

    backups.iter().for_each(|(voter, backup)| fleet.restore_folder(*voter, backup));
    fleet.start(base);
    assert!(fleet.run_until(|fleet| has_read(fleet, base) == read));
    fleet.stop(base);
    [base, camp].into_iter().for_each(|voter| fleet.start(voter));
    fleet.delete(ship, "40 ");
    fleet.run_for(DAY / 24);
    assert_eq!((has_read(&mut fleet, ship), fleet.needs_restoring(base)), (read, true));
    fleet.agree(base, Order::RestoreCouncil);
    fleet.assert_promises_kept();
}

#[test]
#[should_panic(expected = "markers are left")]
fn known_issue_cleanup_waits_for_an_operator_when_all_voters_are_copies() {
    let (mut fleet, [base, camp, ship]) = Fleet::with_text([0, 1, 2], "wind");
    fleet.seat(base, &[base, camp]);
    let backups = [base, camp].map(|voter| (voter, fleet.backup(voter)));
    fleet.append(base, " 40 kn");
    fleet.settle();
    backups.iter().for_each(|(voter, backup)| fleet.restore_folder(*voter, backup));
    [base, camp].into_iter().for_each(|voter| fleet.start(voter));
    fleet.delete(ship, "40 ");
    fleet.run_for(DAY / 24);
    assert_eq!(fleet.markers(ship), 0, "markers are left");
}

/// The voters are put back to before the ship's ledger, which is from before the newcomer's admission. Returns how far
/// the ship has read.
fn copies_and_a_newcomer(seed: u64) -> (Fleet, Option<u64>) {
    let mut fleet = Fleet::new(Plan { seed, founders: 3, ..Plan::new(&[0, 1, 2, 3], "wind") });
    let [base, camp, ship, newcomer] = [0, 1, 2, 3];
    fleet.seat(base, &[base, camp]);
    let backups = [base, camp].map(|voter| (voter, fleet.backup(voter)));
    fleet.append(base, " 40 kn");
    fleet.settle();
    let read = has_read(&mut fleet, ship);
    fleet.stop(ship);
    fleet.join(newcomer, base);
    fleet.settle();

    backups.iter().for_each(|(voter, backup)| fleet.restore_folder(*voter, backup));
    (fleet, read)
}

#[test]
fn restored_copies_keep_a_newcomer_in_reach_that_no_other_disk_has_heard_of() {
    for seed in 0..6 {
        let ((mut fleet, _), [base, camp, ship, newcomer]) = (copies_and_a_newcomer(seed), [0, 1, 2, 3]);
        fleet.run_for(Duration::from_secs(600 * (seed % 2)));
        [base, camp, ship].into_iter().for_each(|peer| fleet.start(peer));
        fleet.append(newcomer, ", ice");
        fleet.settle();
        assert_eq!(fleet.text(base), "wind 40 kn, ice", "seed {seed}");
        assert!(fleet.needs_restoring(base), "seed {seed}");
        fleet.agree(base, Order::RestoreCouncil);
        fleet.assert_promises_kept();
    }
}

#[test]
fn copies_do_not_go_on_without_a_newcomer_that_no_other_disk_has_heard_of() {
    let ((mut fleet, read), [base, camp, ship, newcomer]) = (copies_and_a_newcomer(0), [0, 1, 2, 3]);
    fleet.isolate(&[newcomer]);
    [base, camp, ship].into_iter().for_each(|peer| fleet.start(peer));
    fleet.settle();
    assert_eq!(has_read(&mut fleet, base), read, "the copies have decided");
}

#[test]
fn a_restoration_that_misses_a_newcomer_forks_in_plain_sight_and_each_side_keeps_its_edits() {
    let ((mut fleet, _), peers @ [base, camp, ship, newcomer]) = (copies_and_a_newcomer(0), [0, 1, 2, 3]);
    fleet.isolate(&[newcomer]);
    fleet.append(newcomer, ", ice");
    [base, camp, ship].into_iter().for_each(|peer| fleet.start(peer));
    fleet.settle();
    fleet.agree(base, Order::RestoreCouncil);
    fleet.settle();
    fleet.append(base, ", fog");
    fleet.heal();
    let names_a_fork = |fleet: &mut Fleet, peer| fleet.inspect(peer, |it| it.forked_from()).flatten().is_some();
    assert!(fleet.run_until(|fleet| peers.into_iter().any(|peer| names_a_fork(fleet, peer))));
    fleet.settle();
    assert_eq!([ship, newcomer].map(|peer| fleet.text(peer)), ["wind 40 kn, fog", "wind 40 kn, ice"]);
}

#[test]
fn a_council_of_empty_disks_waits_for_a_removed_peer_and_for_a_contact_that_its_roster_lacks() {
    for is_newcomer in [false, true] {
        let mut fleet = Fleet::new(Plan { founders: 4 - usize::from(is_newcomer), ..Plan::new(&[0, 1, 2, 3], "wind") });
        let [base, camp, stale, ship] = [0, 1, 2, 3];
        fleet.agree(base, Order::SetVoters(vec![base, camp]));
        if !is_newcomer {
            fleet.stop(ship);
            fleet.agree(base, Order::Remove(vec![ship]));
        }
        fleet.settle();
        fleet.stop(stale);
        fleet.join(ship, base);
        fleet.settle();

        fleet.isolate(&[ship]);
        [base, camp].into_iter().for_each(|voter| fleet.restore(voter, &Backup::default()));
        [base, camp, stale].into_iter().for_each(|peer| fleet.start(peer));
        let read = has_read(&mut fleet, stale);
        fleet.append(stale, " 40 kn");
        fleet.run_for(DAY / 24);
        assert_eq!(has_read(&mut fleet, base), read);
        fleet.assert_promises_kept();
    }
}

/// They have no seat in their first ledger, and must not pass for new voters, which do not wait for removed peers.
#[test]
fn empty_disks_that_regain_their_seats_with_a_second_ledger_wait_for_a_removed_peer() {
    let (mut fleet, [oldest, stale, base, camp, ship]) = Fleet::with_text([0, 1, 2, 3, 4], "wind");
    fleet.seat(stale, &[stale]);
    fleet.stop(oldest);
    fleet.agree(stale, Order::SetVoters(vec![base, camp]));
    fleet.stop(ship);
    fleet.agree(stale, Order::Remove(vec![ship]));
    fleet.settle();
    let read = has_read(&mut fleet, stale);
    fleet.stop(stale);
    fleet.start(ship);
    fleet.settle();
    fleet.stop(ship);

    [base, camp].into_iter().for_each(|voter| fleet.restore(voter, &Backup::default()));
    [base, camp, oldest].into_iter().for_each(|peer| fleet.start(peer));
    fleet.settle();
    fleet.start(stale);
    fleet.settle();
    assert!(has_read(&mut fleet, base) <= read, "the empty disks have decided");
}

#[test]
fn voters_that_are_rolled_back_together_wait_for_a_contact_that_their_roster_lacks() {
    let mut fleet = Fleet::new(Plan { founders: 2, ..Plan::new(&[0, 1, 2], "wind") });
    let [base, camp, ship] = [0, 1, 2];
    fleet.settle();
    let backups = [base, camp].map(|voter| (voter, fleet.backup(voter)));
    fleet.join(ship, base);
    fleet.settle();

    fleet.isolate(&[ship]);
    for (voter, backup) in &backups {
        fleet.restore(*voter, backup);
    }
    [base, camp].into_iter().for_each(|voter| fleet.start(voter));
    let read = has_read(&mut fleet, base);
    fleet.run_for(DAY);
    assert_eq!(has_read(&mut fleet, base), read);
    fleet.assert_promises_kept();
}

#[test]
fn the_only_voter_that_is_told_of_its_own_decisions_does_not_give_up_on_removed_peers() {
    let (mut fleet, [ship, base, hut]) = Fleet::with_text([0, 1, 2], "wind 40 kn");
    let backup = fleet.backup(base);
    fleet.seat(base, &[base]);
    fleet.isolate(&[hut]);
    fleet.order(base, Order::Remove(vec![ship, hut]));
    fleet.run_to_the_moment(|fleet| fleet.standing(ship, ship) == Some(Standing::Removed));
    fleet.isolate(&[ship]);
    fleet.stop(ship);
    fleet.connect(&[base, hut]);
    fleet.append(base, ", ice");
    fleet.settle();

    fleet.restore(base, &backup);
    fleet.isolate(&[hut]);
    fleet.connect(&[base, ship]);
    [base, ship].into_iter().for_each(|peer| fleet.start(peer));
    fleet.settle();
    assert_eq!(fleet.standing(base, hut), Some(Standing::Removed));
    assert!(fleet.needs_restoring(base));

    fleet.heal();
    fleet.settle();
    fleet.agree(base, Order::RestoreCouncil);
    fleet.settle();
    assert_eq!([ship, base, hut].map(|peer| fleet.text(peer)), ["wind 40 kn, ice"; 3]);
    fleet.assert_promises_kept();
}

/// The copy acknowledges nothing until the roster has its new profile, and so cannot take the seat before that.
#[test]
fn a_copied_peer_that_asks_to_remove_the_only_voter_is_heard_and_takes_its_seat() {
    let (mut fleet, [base, ship]) = Fleet::with_text([0, 1], "wind");
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship]);
    fleet.append(base, " 40 kn");
    fleet.run_for(DAY / 24);
    let backup = fleet.backup(ship);
    fleet.restore_copy(ship, &backup);
    fleet.start(ship);
    fleet.order(ship, Order::Remove(vec![base]));
    fleet.run_for(Duration::from_secs(10));

    fleet.heal();
    assert!(fleet.run_until(|fleet| !fleet.has_pending_orders(ship)), "its motions are never decided");
    fleet.assert_promises_kept();
}

/// The new voter cannot know that it never had its seat before, so it needs both others until it is confirmed.
fn cut_off_one_of_two(is_the_leader: bool, after_the_third_is_seated: Duration) {
    let (mut fleet, [base, camp, ship]) = Fleet::with_text([0, 1, 2], "wind");
    fleet.seat(base, &[base, camp]);
    fleet.order(base, Order::SetVoters(vec![base, camp, ship]));
    fleet.run_to_the_moment(|fleet| fleet.voters(ship).is_some_and(|voters| voters.len() == 3));
    if !after_the_third_is_seated.is_zero() {
        fleet.run_for(after_the_third_is_seated);
    }
    let leads = fleet.inspect(base, |it| it.council().status().leader == it.me()).unwrap();
    let [stays, goes] = if leads == is_the_leader { [camp, base] } else { [base, camp] };
    fleet.isolate(&[goes]);
    fleet.run_for(Duration::from_secs(60));
    let read = has_read(&mut fleet, stays);
    fleet.append(stays, " 40 kn");
    fleet.run_for(Duration::from_secs(1800));
    assert_eq!(fleet.text(ship), "wind 40 kn");
    if after_the_third_is_seated.is_zero() {
        assert_eq!(has_read(&mut fleet, stays), read);
        assert_eq!(fleet.waits(ship, Work::Council), [(Cause::Unconfirmed, vec![goes])]);
        fleet.heal();
        fleet.settle();
    }
    assert!(has_read(&mut fleet, stays) > read);
}

#[test]
fn a_third_voter_that_is_not_yet_confirmed_names_the_one_that_it_waits_for() {
    [false, true].into_iter().for_each(|is_the_leader| cut_off_one_of_two(is_the_leader, Duration::ZERO));
}

#[test]
#[should_panic(expected = "has_read(&mut fleet, stays) > read")]
fn known_issue_the_council_stalls_if_one_of_two_voters_goes_as_a_third_is_seated() {
    cut_off_one_of_two(false, Duration::from_millis(1));
}

#[test]
fn five_seconds_after_a_third_voter_is_seated_any_two_decide() {
    [false, true].into_iter().for_each(|is_the_leader| cut_off_one_of_two(is_the_leader, Duration::from_secs(5)));
}

/// A second peer of one site has stood in for the ship. Whenever both those sites go, three sites of five are left.
#[test]
fn a_council_never_has_six_seats_and_so_outlives_two_sites_as_a_ship_takes_its_seat_back() {
    let (mut fleet, [a, b, c, d1, d2, ship]) = Fleet::with_text([0, 1, 2, 3, 3, 4], "wind");
    fleet.settle();
    assert!(fleet.voters(a).unwrap().contains(&ship));
    fleet.stop(ship);
    assert!(fleet.run_until(|fleet| [a, b, c, d1, d2].iter().all(|it| fleet.voters(a).unwrap().contains(it))));
    fleet.start(ship);
    fleet.run_to_the_moment(|fleet| fleet.voters(a).unwrap().contains(&ship));
    assert_eq!(fleet.voters(a).unwrap().len(), 5);
    fleet.run_for(Duration::from_secs(10));
    [d1, d2, ship].into_iter().for_each(|peer| fleet.stop(peer));
    fleet.agree(a, Order::Remove(vec![d1, d2, ship]));
}

/// Peers 3 and 4 are no operators. Two ships acknowledge a deletion one after the other, and the `change` comes in between.
fn markers_go_while_a_ship_that_has_acknowledged_them_is_away(voters: &[usize], change: impl FnOnce(&mut Fleet)) {
    let mut fleet = Fleet::new(Plan { founders: 3, ..Plan::new(&[0, 1, 2, 3, 4], "wind 40 kn") });
    let [base, early, late] = [0, 1, 2];
    for writer in [3, 4] {
        fleet.agree(base, Order::InviteWriter(writer));
        fleet.name_inviter(writer, base);
        fleet.start(writer);
    }
    fleet.settle();
    fleet.seat(base, voters);
    fleet.settle();
    fleet.stop(late);
    fleet.delete(base, " 40");
    fleet.settle();
    fleet.stop(early);
    fleet.append(base, ", ice");
    fleet.settle();
    change(&mut fleet);
    fleet.settle();
    assert_eq!(fleet.markers(base), 3);
    fleet.start(late);
    fleet.run_for(DAY / 4);
    assert_eq!(fleet.markers(base), 0);
    fleet.start(early);
    fleet.assert_promises_kept();
}

#[test]
fn a_checkpoint_that_one_voter_made_alone_becomes_stable_after_others_are_seated() {
    markers_go_while_a_ship_that_has_acknowledged_them_is_away(&[3], |fleet| fleet.seat(0, &[0, 3, 4]));
}

#[test]
fn a_checkpoint_becomes_stable_after_one_of_its_two_signers_is_revoked() {
    markers_go_while_a_ship_that_has_acknowledged_them_is_away(&[3, 4], |fleet| {
        fleet.agree(0, Order::Revoke(vec![4]));
        fleet.seat(0, &[0, 3]);
    });
}
