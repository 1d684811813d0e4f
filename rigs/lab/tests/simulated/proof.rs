//! What a peer must have before it calls its text current, and what it may use meanwhile.

use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::Folders;
use driftline_protocol::api::State;
use driftline_protocol::ledger::EpochKind;
use driftline_protocol::wait::{Cause, Work};
use driftline_text::Splice;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::time::Duration;

const SHORE: [usize; 3] = [0, 1, 2];
const CREW: [usize; 2] = [4, 5];
const CAMP: usize = 3;
const MINUTE: Duration = Duration::from_secs(60);

/// The crew is behind a thin link, and the first `founders` are members.
fn fleet_of(founders: usize) -> Fleet {
    let site_kbit = vec![10_000, 9_999, 9_998, 352, 16];
    let plan = Plan { founders, site_kbit, audit_chance: 0.0, ..Plan::new(&[0, 1, 2, 3, 4, 4], "Day 1.") };
    let mut fleet = Fleet::new(plan);
    fleet.seat(0, &SHORE);
    fleet.settle();
    fleet
}

fn write(fleet: &mut Fleet, peer: usize, doc: &str, text: &str) {
    fleet.create(peer, doc);
    let read = fleet.read(peer, doc).expect("it is made");
    assert!(fleet.append_to(peer, &read, text));
}

fn write_manuals(fleet: &mut Fleet) {
    let mut rng = SmallRng::seed_from_u64(1);
    for number in 0..10 {
        let text = String::from_iter((0..8000).map(|_| rng.random_range('a'..='z')));
        write(fleet, 0, &format!("manuals/{number}"), &text);
    }
}

/// Leaves markers that take minutes to cross the crew's link.
fn churn(fleet: &mut Fleet) {
    let (mut rng, end) = (SmallRng::seed_from_u64(1), fleet.text(0).len());
    for _ in 0..10 {
        let typed =
            (0..5000).map(|at| Splice { position: end + rng.random_range(0..=at), deleted: 0, inserted: "x".into() });
        let read = fleet.read(0, Fleet::LOG).unwrap();
        assert!(fleet.edit(0, &read, typed.collect()));
        fleet.splice(0, end..end + 5000, "");
    }
    fleet.append(0, " Day 2.");
    fleet.run_for(MINUTE);
}

fn shows(fleet: &mut Fleet, peer: usize, words: &str) -> bool {
    fleet.read(peer, Fleet::LOG).is_some_and(|read| read.text.contains(words))
}

fn await_confirmation(fleet: &mut Fleet, peer: usize) {
    fleet.run_to_the_moment(|fleet| fleet.inspect(peer, |it| it.is_confirmed()) == Some(true));
}

fn listed(fleet: &mut Fleet, peer: usize) -> Option<usize> {
    fleet.inspect(peer, |it| it.by_name().names().ok().map(|names| names.len()))?
}

#[test]
fn a_gateways_word_from_before_an_outage_confirms_nobody() {
    // A checkpoint has the manuals, or they are newer than any.
    for (laptop, age) in CREW.into_iter().flat_map(|laptop| [(laptop, MINUTE), (laptop, Duration::from_secs(3))]) {
        let mut fleet = fleet_of(6);
        fleet.isolate(&CREW);
        fleet.run_for(MINUTE);
        write_manuals(&mut fleet);
        fleet.run_for(age);
        fleet.stop(laptop);
        fleet.start(laptop);
        fleet.run_for(age / 3);
        fleet.heal();
        await_confirmation(&mut fleet, laptop);
        assert_eq!(listed(&mut fleet, laptop), Some(11), "{laptop}, after {age:?}");
    }
}

#[test]
fn a_preview_that_hides_edits_is_not_confirmed() {
    let (mut fleet, ship) = (fleet_of(5), CREW[0]);
    fleet.stop(ship);
    fleet.append(0, " Draft.");
    fleet.settle();
    fleet.isolate(&[CAMP]);
    fleet.insert_after(CAMP, "Dra", "Crevasse");
    fleet.delete(0, " Draft.");
    churn(&mut fleet);
    fleet.start(ship);
    assert!(fleet.run_until(|fleet| shows(fleet, ship, "Day 2.")));
    assert_eq!(fleet.inspect(ship, |it| it.is_preview(Fleet::LOG)), Some(true));
    fleet.stop(ship);
    fleet.heal();
    fleet.settle();
    fleet.start(ship);
    await_confirmation(&mut fleet, ship);
    assert!(shows(&mut fleet, ship, "Crevasse"));
}

#[test]
fn markers_on_their_way_count_as_catching_up_for_the_whole_crew() {
    let mut fleet = fleet_of(6);
    fleet.isolate(&CREW);
    churn(&mut fleet);
    fleet.heal();
    assert!(fleet.run_until(|fleet| CREW.iter().all(|&peer| shows(fleet, peer, "Day 2."))));
    fleet.run_for(Duration::from_secs(15));
    for peer in CREW {
        let waits = fleet.waits(peer, Work::Delivery);
        assert!(waits.iter().any(|(cause, _)| matches!(cause, Cause::CatchingUp { .. })), "{peer}: {waits:?}");
    }
}

#[test]
fn a_newcomer_that_lacks_only_markers_lists_and_writes_like_any_member() {
    let (mut fleet, newcomer) = (fleet_of(4), CREW[0]);
    fleet.stop(CAMP);
    churn(&mut fleet);
    fleet.agree(0, Order::Invite(newcomer));
    fleet.start(newcomer);
    assert!(fleet.run_until(|fleet| shows(fleet, newcomer, "Day 2.")));
    fleet.run_for(Duration::from_secs(15));
    fleet.isolate(&[newcomer]);
    assert_eq!(fleet.inspect(newcomer, |it| it.held().0), Some(0));
    write(&mut fleet, newcomer, "cruise", "Left port.");
    assert_eq!(listed(&mut fleet, newcomer), Some(2));
    fleet.heal();
    fleet.start(CAMP);
    assert!(fleet.run_until(Fleet::is_at_rest));
    assert!(fleet.reports(newcomer).is_empty());
}

#[test]
fn two_newcomers_that_are_cut_off_together_go_on_with_what_has_come() {
    let mut fleet = fleet_of(4);
    write_manuals(&mut fleet);
    fleet.settle();
    CREW.into_iter().for_each(|peer| fleet.agree(0, Order::Invite(peer)));
    CREW.into_iter().for_each(|peer| fleet.start(peer));
    assert!(fleet.run_until(|fleet| CREW.map(|peer| shows(fleet, peer, "Day 1.")) == [true; 2]));
    fleet.isolate(&CREW);
    fleet.run_for(6 * MINUTE);
    assert_eq!(fleet.inspect(CREW[0], |it| it.held().0), Some(0));
    assert!(shows(&mut fleet, CREW[0], "Day 1."));
    fleet.append(CREW[0], " At sea.");
    assert!(fleet.run_until(|fleet| shows(fleet, CREW[1], "At sea.")));
}

#[test]
fn an_added_folder_is_arriving_until_its_newest_documents_have_come() {
    let (mut fleet, ship) = (fleet_of(5), CREW[0]);
    fleet.choose_folders(ship, Some(&["science"]));
    fleet.settle();
    SHORE[1..].iter().for_each(|&voter| fleet.stop(voter));
    write_manuals(&mut fleet);
    fleet.choose_folders(ship, Some(&["science", "manuals"]));
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |it| Folders(it).awaits_chosen()) == Some(false));
    assert_eq!(listed(&mut fleet, ship), Some(10));
}

/// All peers have learnt that they lag by minutes.
fn slow_fleet() -> (Fleet, usize, [usize; 5]) {
    let (mut fleet, [hub, voters @ ..]) = Fleet::with_text([0, 1, 2, 3, 4, 5], "wind");
    fleet.seat(hub, &voters);
    stall(&mut fleet);
    (fleet, hub, voters)
}

fn stall(fleet: &mut Fleet) {
    for seconds in [40; 8].into_iter().chain([100; 2]) {
        fleet.peers().for_each(|peer| fleet.pause(peer));
        fleet.run_for(Duration::from_secs(seconds));
        fleet.peers().for_each(|peer| fleet.start(peer));
        fleet.run_for(Duration::from_secs(6));
    }
}

#[test]
fn a_fleet_that_was_slow_hands_its_seats_over_at_its_present_pace() {
    let (mut fleet, _) = Fleet::with_text([0, 0, 1, 2, 3, 4, 5, 5, 5], "wind");
    fleet.settle();
    stall(&mut fleet);
    fleet.run_for(MINUTE);
    fleet.order(2, Order::Remove(vec![0, 5, 6, 7, 8]));
    fleet.order(7, Order::Remove(vec![1, 2, 3, 4]));
    let began = fleet.elapsed();
    assert!(fleet.run_until(|fleet| !fleet.has_pending_orders(2) && !fleet.has_pending_orders(7)));
    let took = fleet.elapsed() - began;
    println!("both were decided after {took:?}");
    assert!(took < 15 * MINUTE, "{took:?}");
}

#[test]
fn an_operator_that_is_removed_from_a_slow_fleet_waits_for_its_admission() {
    let (mut fleet, hub, [voters @ .., _, operator]) = slow_fleet();
    fleet.agree(hub, Order::SetVoters(voters.into()));
    assert!(fleet.run_until(|fleet| fleet.voters(hub).is_some_and(|it| it.len() == voters.len())));
    fleet.run_for(Duration::from_secs(12));
    fleet.order(hub, Order::Remove(vec![operator]));
    fleet.run_to_the_moment(|fleet| fleet.state(operator) == Some(State::Removed));
    voters.into_iter().for_each(|voter| fleet.pause(voter));
    fleet.order(operator, Order::RestoreCouncil);
    fleet.run_for(2 * MINUTE);
    assert_eq!(fleet.state(operator), Some(State::Removed), "it has restored the council");
    voters.into_iter().for_each(|voter| fleet.start(voter));
    fleet.run_for(10 * MINUTE);
    assert_eq!(fleet.state(operator), Some(State::Member));
    let epochs = fleet.inspect(operator, |it| it.ledger().unwrap().history().to_vec()).unwrap();
    assert!(epochs.iter().all(|epoch| epoch.event != EpochKind::Restored));
}

#[test]
fn slow_voters_that_wait_for_a_paused_leader_are_not_given_up() {
    let (mut fleet, hub, voters) = slow_fleet();
    fleet.agree(hub, Order::SetVoters(voters.into()));
    let led_by = fleet.inspect(hub, |it| it.ledger().unwrap().leader()).unwrap();
    let leader = voters.into_iter().find(|&voter| fleet.inspect(voter, |it| it.me()) == Some(led_by)).unwrap();
    let operator = voters.into_iter().rfind(|&voter| voter != leader).unwrap();
    fleet.run_for(Duration::from_secs(12));
    fleet.pause(leader);
    fleet.order(operator, Order::RestoreCouncil);
    fleet.run_for(Duration::from_secs(15));
    let waits = fleet.waits(operator, Work::Motion);
    assert!(fleet.run_until(|fleet| fleet.inspect(operator, |it| it.ledger().unwrap().leader()) != Some(led_by)));
    let epochs = fleet.inspect(operator, |it| it.ledger().unwrap().history().to_vec()).unwrap();
    assert!(epochs.iter().all(|epoch| epoch.event != EpochKind::Restored));
    assert!(matches!(waits[..], [(Cause::Listening { .. }, _)]), "{waits:?}");
}

/// An operator whose own disk is sound asks for a needless restoration, just as every other peer's syncs turn slow.
fn is_restored_with_syncs_of(seconds: u64, sites: &[usize]) -> bool {
    let mut fleet = Fleet::new(Plan::new(sites, "wind"));
    fleet.run_for(10 * MINUTE);
    let operator = sites.len() - 1;
    (0..operator).for_each(|peer| fleet.set_sync_time(peer, Duration::from_secs(seconds)));
    fleet.order(operator, Order::RestoreCouncil);
    for peer in fleet.peers().cycle().take(90) {
        fleet.send_append(peer, "x");
        fleet.run_for(MINUTE / 6);
    }
    let epochs = fleet.inspect(operator, |it| it.ledger().unwrap().history().to_vec()).unwrap();
    epochs.iter().any(|epoch| epoch.event == EpochKind::Restored)
}

#[test]
fn voters_whose_disks_are_so_slow_that_their_links_fail_are_not_given_up() {
    for sites in [&[0, 1, 2][..], &[0, 1, 2, 3, 4, 5], &[0, 0, 1, 1, 2, 2, 3, 3, 4]] {
        for seconds in [22, 44, 70] {
            assert!(!is_restored_with_syncs_of(seconds, sites), "with syncs of {seconds} s at {sites:?}");
        }
    }
}

#[test]
fn voters_that_were_slow_and_are_now_lost_are_given_up_within_minutes() {
    let (mut fleet, [slow @ .., operator]) = Fleet::with_text([0, 1, 2], "wind");
    fleet.run_for(10 * MINUTE);
    for peer in slow {
        fleet.set_sync_time(peer, MINUTE);
        fleet.send_append(peer, "x");
    }
    fleet.run_for(5 * MINUTE);
    slow.into_iter().for_each(|peer| fleet.crash(peer, Crash::Kill));
    fleet.order(operator, Order::RestoreCouncil);
    fleet.run_for(11 * MINUTE);
    assert_eq!(fleet.voters(operator), Some(vec![operator]));
}
