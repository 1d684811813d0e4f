//! An old or damaged disk gives no answer while a peer in contact is bringing back what it has lost.

use crate::folders::{self, CREW};
use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::api::{Rejection, Request};
use driftline_protocol::store::{Harm, Kind, Region};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::time::Duration;

const WORD: &str = " 40 kn";

/// They cannot be compressed much.
fn letters(count: usize) -> String {
    let mut rng = SmallRng::seed_from_u64(1);
    String::from_iter((0..count).map(|_| rng.random_range('a'..='z')))
}

/// Reads at each `step` until all `readers` show the word. Returns the first old answer of one that had `company` in contact.
fn old_answer(fleet: &mut Fleet, readers: &[usize], company: usize, step: Duration) -> Option<String> {
    let since = fleet.elapsed();
    loop {
        let mut have_it = true;
        for &peer in readers {
            let is_in_contact = fleet.inspect(peer, |it| it.network().contact().len()) >= Some(company);
            let has_it = fleet.read(peer, Fleet::LOG).map(|it| it.text.contains(WORD));
            if is_in_contact && has_it == Some(false) {
                return Some(format!("{peer} after {:?}", fleet.elapsed() - since));
            }
            have_it &= has_it == Some(true);
        }
        if have_it {
            return None;
        }
        if fleet.elapsed() - since > Duration::from_secs(3600) {
            return Some("the word never shows".into());
        }
        fleet.run_for(step);
    }
}

#[test]
fn a_damaged_laptop_at_sea_answers_only_once_it_has_its_edit_back_from_its_shipmate() {
    let others = [None, Some(Kind::Progress), Some(Kind::Metadata), Some(Kind::Ledger), Some(Kind::Base)];
    let mut wrong = Vec::new();
    for (other, types_on, restarts) in others.into_iter().flat_map(|it| (0..4).map(move |n| (it, n & 1 > 0, n & 2 > 0)))
    {
        let (mut fleet, [base, _, _, ship, mate]) = Fleet::with_text([0, 1, 2, 3, 3], "wind");
        fleet.seat(base, &[0, 1, 2]);
        fleet.isolate(&[ship, mate]);
        fleet.append(ship, WORD);
        fleet.run_for(Duration::from_secs(10));
        // What the shipmate lacks cannot be issued again at sea, so the ship goes on showing an old copy.
        fleet.isolate(&[mate]);
        fleet.stop(ship);
        fleet.start(ship);
        if types_on {
            fleet.insert_after(ship, "wi", "i");
            fleet.run_for(Duration::from_secs(10));
            fleet.stop(ship);
            fleet.start(ship);
            fleet.insert_after(ship, "w", "w");
        }
        fleet.run_for(Duration::from_secs(10));
        fleet.flip_a_bit(ship, WORD);
        other.into_iter().for_each(|kind| _ = fleet.damage(ship, Harm::Vanish, &[Region::BothCopies(kind.slot(0))]));
        fleet.start(ship);
        fleet.run_for(Duration::from_secs(if restarts { 0 } else { 100 }));
        if restarts {
            fleet.stop(ship);
            fleet.start(ship);
        }
        if types_on {
            fleet.append_as(ship, "after", "!");
        }
        fleet.connect(&[ship, mate]);
        let answer = old_answer(&mut fleet, &[ship], 2, Duration::from_millis(50));
        wrong.extend(answer.map(|it| format!("{other:?}, types on: {types_on}, restarts: {restarts}: {it}")));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_laptop_that_has_lost_a_commit_answers_only_once_the_shore_has_sent_it_back() {
    let plan = Plan { site_kbit: vec![10_000, 24], ..Plan::new(&[0, 1], "wind") };
    let (mut fleet, [shore, ship]) = (Fleet::new(plan), [0, 1]);
    fleet.seat(shore, &[shore]);
    fleet.append(ship, &(letters(5000) + WORD));
    fleet.run_to_the_moment(|fleet| fleet.text(shore).contains(WORD));
    fleet.lose_a_commit(ship, WORD);
    fleet.start(ship);
    assert_eq!(old_answer(&mut fleet, &[ship], 2, Duration::from_millis(50)), None);
}

/// In each, a damaged disk is asked twice in one instant, while its parent has a backlog.
#[test]
fn a_read_that_a_damaged_disk_has_refused_is_refused_when_it_is_asked_again_at_once() {
    for seed in [9_170_069, 9_170_128] {
        let tally = driftline_lab::fuzz::run_bad_disks::<false>(seed, false);
        assert!(tally.failures.is_empty(), "{tally}");
    }
}

#[test]
fn a_bare_retry_on_an_old_disk_waits_for_a_neighbour_that_is_bringing_its_first_try() {
    for pause in (0..3000).step_by(200).map(Duration::from_millis) {
        let plan = Plan { site_kbit: vec![10_000, 24], ..Plan::new(&[0, 1], "wind") };
        let (mut fleet, [shore, ship]) = (Fleet::new(plan), [0, 1]);
        fleet.seat(shore, &[shore]);
        let backup = fleet.backup(ship);
        fleet.append(ship, &letters(5000));
        let ids = fleet.append_as(ship, "reading-1", WORD);
        fleet.settle();
        fleet.restore_copy(ship, &backup);
        fleet.start(ship);
        fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |it| it.is_an_old_disk_alone()) == Some(false));
        fleet.run_for(pause);
        assert!(fleet.run_until(|fleet| fleet.append_as(ship, "reading-1", WORD).is_some()));
        assert_eq!(fleet.append_as(ship, "reading-1", WORD), ids, "after {pause:?}");
    }
}

/// The daemon opens its API only once the peer is no longer `is_an_old_disk_alone`, or after five seconds.
#[test]
fn a_bare_retry_at_the_start_of_a_damaged_disk_takes_effect_once() {
    let plan = Plan { site_kbit: vec![10_000, 24], ..Plan::new(&[0, 1], "wind") };
    let (mut fleet, [shore, ship]) = (Fleet::new(plan), [0, 1]);
    fleet.seat(shore, &[shore]);
    fleet.append_as(ship, "reading-1", WORD);
    fleet.run_to_the_moment(|fleet| fleet.text(shore).contains(WORD));
    fleet.lose_a_commit(ship, WORD);
    fleet.start(ship);
    let is_waiting = |fleet: &mut Fleet| fleet.inspect(ship, |it| it.is_an_old_disk_alone()) != Some(false);
    assert!(is_waiting(&mut fleet));
    fleet.run_to_the_moment(|fleet| !is_waiting(fleet));
    assert!(fleet.run_until(|fleet| fleet.append_as(ship, "reading-1", WORD).is_some()));
    fleet.settle();
    assert_eq!(fleet.text(shore).matches(WORD).count(), 1);
}

#[test]
fn an_old_or_damaged_hub_takes_bare_edits_while_a_camp_sends_it_another_document() {
    for is_damaged in [false, true] {
        let mut plan = Plan { site_kbit: vec![10_000, 4], ..Plan::new(&[0, 1], "wind") };
        plan.documents.push(("busy".into(), String::new()));
        let (mut fleet, [hub, camp]) = (Fleet::new(plan), [0, 1]);
        fleet.seat(hub, &[hub]);
        if is_damaged {
            fleet.append(hub, WORD);
            fleet.lose_a_commit(hub, WORD);
        } else {
            let backup = fleet.backup(hub);
            fleet.restore_copy(hub, &backup);
        }
        folders::append(&mut fleet, camp, "busy", &letters(300_000));
        fleet.start(hub);
        fleet.run_for(Duration::from_secs(60));
        assert!(fleet.append_as(hub, "reading-1", "!").is_some(), "damaged: {is_damaged}");
        assert!(!is_damaged || fleet.read(hub, Fleet::LOG).is_some());
    }
}

/// The council has been away since the fleet began, so its newest checkpoint is held by having nothing.
#[test]
fn an_emptied_disk_knows_that_it_is_one_though_no_checkpoint_has_any_text() {
    let plan = Plan { documents: Vec::new(), site_kbit: vec![10_000, 24], ..Plan::new(&[0, 1, 2], "") };
    let (mut fleet, [base, ship, camp]) = (Fleet::new(plan), [0, 1, 2]);
    fleet.seat(base, &[base]);
    fleet.isolate(&[base]);
    fleet.create(ship, Fleet::LOG);
    fleet.append(ship, &(letters(20_000) + WORD));
    fleet.settle();
    fleet.restore(camp, &Backup::default());
    fleet.start(camp);
    let read = Request::Read { doc: Fleet::LOG.into() };
    fleet.run_to_the_moment(|fleet| !matches!(fleet.ask(camp, &read), Some(Err(Rejection::Joining))));
    assert!(fleet.read(camp, Fleet::LOG).is_some_and(|it| it.text.contains(WORD)), "it has not caught up");
}

#[test]
fn restored_voters_do_not_answer_while_a_ship_feeds_one_of_them() {
    let plan = Plan { site_kbit: vec![10_000, 10_000, 10_000, 4], ..Plan::new(&[0, 1, 2, 3], "wind") };
    let (mut fleet, voters, ship) = (Fleet::new(plan), [0, 1, 2], 3);
    fleet.seat(0, &voters);
    let backups = voters.map(|voter| fleet.backup(voter));
    fleet.append(0, &(letters(300_000) + WORD));
    assert!(fleet.run_until(|fleet| fleet.text(ship).contains(WORD)));
    fleet.settle();
    fleet.isolate(&[ship]);
    voters.into_iter().for_each(|voter| fleet.restore_copy(voter, &backups[voter]));
    voters.into_iter().for_each(|voter| fleet.start(voter));
    fleet.settle();
    fleet.heal();
    assert_eq!(old_answer(&mut fleet, &voters, 4, Duration::from_secs(1)), None);
}

#[test]
fn an_old_disk_does_not_wait_for_backlogs_that_began_after_it_came() {
    let plan = Plan { site_kbit: vec![10_000, 10_000, 10_000, 352, 4], ..Plan::new(&[0, 1, 2, 3, 4], "wind") };
    let (mut fleet, ship, camp) = (Fleet::new(plan), 3, 4);
    fleet.seat(0, &[0, 1, 2]);
    let backup = fleet.backup(ship);
    fleet.restore_copy(ship, &backup);
    let text = letters(2_000_000);
    let mut pastes = (0..100).map(|at| &text[at * 20_000..][..20_000]);
    pastes.by_ref().take(3).for_each(|paste| fleet.append(camp, paste));
    fleet.start(ship);
    for paste in pastes.take(40) {
        fleet.append(camp, paste);
        fleet.run_for(Duration::from_secs(20));
    }
    assert!(fleet.text(0).len() < fleet.text(camp).len() - 40_000, "the backlog has never ended");
    assert!(fleet.read(ship, Fleet::LOG).is_some_and(|it| it.confirmed));
}

#[test]
fn a_member_answers_though_it_and_the_only_voter_are_put_back_and_only_a_camp_knows_the_cut() {
    let (mut fleet, [voter, member]) = (folders::fleet(&[0, 1, 2], &[2]), [0, 1]);
    let backups = [voter, member].map(|peer| fleet.backup(peer));
    folders::append(&mut fleet, member, CREW, WORD);
    fleet.settle();
    [voter, member].into_iter().for_each(|peer| fleet.restore_copy(peer, &backups[peer]));
    [voter, member].into_iter().for_each(|peer| fleet.start(peer));
    fleet.run_for(Duration::from_secs(1000));
    assert_eq!([voter, member].map(|peer| folders::text(&mut fleet, peer, CREW)), [(); 2].map(|()| Some("Bo".into())));
    if fleet.needs_restoring(voter) {
        fleet.agree(voter, Order::RestoreCouncil);
    }
    assert!(fleet.run_until(|fleet| fleet.read(member, CREW).is_some_and(|it| it.confirmed)));
}
