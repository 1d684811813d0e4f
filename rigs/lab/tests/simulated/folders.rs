//! Peers that hold only some folders. The exhaustive model drops all ten rules, and stories here all but `leave-unstranded`.

use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::fuzz;
use driftline_lab::host::{Backup, Order};
use driftline_protocol::api::{Filing, Lost, Outcome, Reach, Rejection, Reply, Request, State};
use driftline_protocol::ledger::{Motion, Policy};
use driftline_protocol::store::{Harm, Kind, Region};
use driftline_protocol::wait::{Cause, Work};
use driftline_protocol::{Folders, Registry};
use driftline_rules::Rule;
use std::panic::catch_unwind;
use std::time::Duration;

pub const BASE: usize = 0;
pub const ICE: &str = "ice/core";
pub const CREW: &str = "crew/rota";

/// The base is the whole council. Each of the `camps` has come to hold only `ice`.
pub fn fleet(sites: &[usize], camps: &[usize]) -> Fleet {
    fleet_of(Plan::new(sites, ""), camps)
}

pub fn fleet_of(plan: Plan, camps: &[usize]) -> Fleet {
    let documents = [(ICE, "12 m"), (CREW, "Bo")].map(|(name, text)| (name.to_owned(), text.to_owned())).into();
    let policy = Policy { awaits_hand_in: false, ..Policy::NEVER_REMOVE };
    let mut fleet = Fleet::new(Plan { documents, policy, ..plan });
    fleet.agree(BASE, Order::SetVoters(vec![BASE]));
    camps.iter().for_each(|&camp| fleet.choose_folders(camp, Some(&["ice"])));
    assert!(fleet.run_until(|fleet| camps.iter().all(|&camp| !fleet.holds(camp, CREW)) && fleet.is_at_rest()));
    fleet
}

pub fn append(fleet: &mut Fleet, peer: usize, doc: &str, text: &str) {
    let now = fleet.read(peer, doc).expect("it is held");
    assert!(fleet.append_to(peer, &now, text));
}

pub fn text(fleet: &mut Fleet, peer: usize, doc: &str) -> Option<String> {
    fleet.read(peer, doc).map(|it| it.text)
}

fn listed(fleet: &mut Fleet, peer: usize) -> Vec<String> {
    fleet.shelves(peer).unwrap().listed.into_keys().map(|name| name.to_string()).collect()
}

fn the_story_needs(rule: Rule, story: fn()) {
    story();
    assert!(rule.dropped(|| catch_unwind(story)).is_err(), "the story does not need {rule:?}");
}

#[test]
fn a_camp_gets_its_own_folder_and_holds_up_no_cleanup_in_another() {
    let (mut fleet, camp) = (fleet(&[0, 1, 1], &[1, 2]), 2);
    append(&mut fleet, BASE, ICE, ", blue");
    append(&mut fleet, camp, ICE, ", cold");
    let rota = fleet.read(BASE, CREW).unwrap();
    fleet.edit(BASE, &rota, vec![driftline_text::Splice { position: 0, deleted: 2, inserted: "Cy".into() }]);
    fleet.settle();
    assert_eq!(text(&mut fleet, camp, ICE), text(&mut fleet, BASE, ICE));
    assert_eq!((listed(&mut fleet, camp), fleet.markers(BASE)), (vec![ICE.to_owned()], 0));
    assert_eq!(fleet.inspect(camp, |it| it.by_name().peek(CREW)), Some(Err(Rejection::NotHeld)));
    let out = Filing::Rename { doc: ICE.into(), to: "crew/core".into() };
    assert_eq!(fleet.file(camp, out), Some(Err(Rejection::NotHeld)));
    fleet.assert_promises_kept();
}

fn a_folder_is_joined_with_all_that_was_written_meanwhile() {
    let (mut fleet, camp) = (fleet(&[0, 1], &[1]), 1);
    append(&mut fleet, BASE, CREW, ", Cy");
    fleet.settle();
    fleet.isolate(&[camp]);
    fleet.choose_folders(camp, Some(&["ice", "crew"]));
    fleet.create(camp, CREW);
    assert_eq!(fleet.inspect(camp, |it| it.by_name().peek(CREW)), Some(Err(Rejection::Joining)));
    fleet.heal();
    fleet.settle();
    append(&mut fleet, camp, CREW, ", Di");
    fleet.settle();
    assert_eq!(text(&mut fleet, BASE, CREW).unwrap(), "Bo, Cy, Di");
    fleet.assert_promises_kept();
}

#[test]
fn join_by_base() {
    the_story_needs(Rule::JoinByBase, a_folder_is_joined_with_all_that_was_written_meanwhile);
}

#[test]
fn edit_needs_base() {
    the_story_needs(Rule::EditNeedsBase, a_folder_is_joined_with_all_that_was_written_meanwhile);
}

#[test]
fn holds_within_folders() {
    the_story_needs(Rule::HoldsWithinFolders, || {
        let (mut fleet, [camp, hub]) = (fleet(&[0, 1, 2], &[1]), [1, 2]);
        fleet.isolate(&[hub]);
        append(&mut fleet, BASE, CREW, ", Cy");
        fleet.settle();
        fleet.isolate(&[BASE]);
        fleet.connect(&[camp, hub]);
        fleet.settle();
        fleet.heal();
        fleet.settle();
        assert_eq!(text(&mut fleet, hub, CREW).unwrap(), "Bo, Cy");
        fleet.assert_promises_kept();
    });
}

#[test]
fn join_no_older() {
    the_story_needs(Rule::JoinNoOlder, || {
        let (mut fleet, [camp, hub]) = (fleet(&[0, 1, 2], &[1]), [1, 2]);
        fleet.isolate(&[hub]);
        fleet.create(BASE, "crew/new");
        append(&mut fleet, BASE, "crew/new", "Ed");
        fleet.settle();
        fleet.isolate(&[BASE]);
        fleet.choose_folders(camp, Some(&["ice", "crew"]));
        fleet.connect(&[camp, hub]);
        fleet.settle();
        fleet.heal();
        fleet.settle();
        assert_eq!(text(&mut fleet, camp, "crew/new").unwrap(), "Ed");
        fleet.assert_promises_kept();
    });
}

#[test]
fn a_folder_that_is_dropped_at_sea_stays_until_its_edits_are_handed_in() {
    let (mut fleet, camp) = (fleet(&[0, 1], &[1]), 1);
    fleet.isolate(&[camp]);
    append(&mut fleet, camp, ICE, ", cold");
    fleet.choose_folders(camp, Some(&[]));
    fleet.settle();
    assert!(fleet.holds(camp, ICE) && listed(&mut fleet, camp).is_empty());
    fleet.heal();
    fleet.settle();
    assert_eq!((text(&mut fleet, BASE, ICE).unwrap(), fleet.holds(camp, ICE)), ("12 m, cold".into(), false));
    fleet.assert_promises_kept();
}

#[test]
fn a_removed_peer_issues_its_edits_again_before_it_drops_their_folder() {
    let (mut fleet, camp) = (fleet(&[0, 1], &[1]), 1);
    fleet.isolate(&[camp]);
    append(&mut fleet, camp, ICE, ", cold");
    fleet.choose_folders(camp, Some(&[]));
    fleet.agree(BASE, Order::Remove(vec![camp]));
    let core = fleet.read(BASE, ICE).unwrap();
    fleet.edit(BASE, &core, vec![driftline_text::Splice { position: 2, deleted: 2, inserted: "".into() }]);
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert_eq!((text(&mut fleet, BASE, ICE).unwrap(), fleet.holds(camp, ICE)), ("12, cold".into(), false));
    assert_eq!(fleet.reports(camp).len(), 1);
    fleet.assert_promises_kept();
}

#[test]
fn leave_when_cut() {
    the_story_needs(Rule::LeaveWhenCut, || {
        let (mut fleet, [camp, hub]) = (fleet(&[0, 1, 2], &[1]), [1, 2]);
        let backup = fleet.backup(hub);
        fleet.isolate(&[BASE]);
        append(&mut fleet, camp, ICE, ", cold");
        fleet.choose_folders(camp, Some(&[]));
        fleet.run_for(Duration::from_secs(900));
        fleet.restore(hub, &backup);
        fleet.start(hub);
        fleet.heal();
        fleet.settle();
        assert_eq!(text(&mut fleet, BASE, ICE).unwrap(), "12 m, cold");
        fleet.assert_promises_kept();
    });
}

#[test]
fn a_folder_stays_until_a_cut_has_what_another_site_wrote_there() {
    let (mut fleet, [camp, hub]) = (fleet(&[0, 1, 2], &[1]), [1, 2]);
    let backup = fleet.backup(hub);
    fleet.isolate(&[BASE]);
    append(&mut fleet, hub, ICE, ", blue");
    assert!(fleet.run_until(|fleet| text(fleet, camp, ICE).is_some_and(|it| it == "12 m, blue")));
    fleet.choose_folders(camp, Some(&[]));
    fleet.run_for(Duration::from_secs(900));
    fleet.restore(hub, &backup);
    fleet.start(hub);
    fleet.heal();
    fleet.settle();
    assert_eq!((text(&mut fleet, BASE, ICE).unwrap(), fleet.holds(camp, ICE)), ("12 m, blue".into(), false));
    fleet.assert_promises_kept();
}

#[test]
fn forget_ids() {
    the_story_needs(Rule::ForgetIds, || {
        let (mut fleet, [camp, hub]) = (fleet(&[0, 1, 2], &[1]), [1, 2]);
        fleet.isolate(&[BASE]);
        fleet.run_for(Duration::from_secs(300));
        fleet.choose_folders(camp, Some(&[]));
        fleet.run_for(Duration::from_secs(3));
        append(&mut fleet, hub, ICE, ", blue");
        assert!(fleet.run_until(|fleet| !fleet.holds(camp, ICE)));
        fleet.choose_folders(camp, Some(&["ice"]));
        fleet.run_for(Duration::from_secs(900));
        assert_eq!(text(&mut fleet, camp, ICE).unwrap(), "12 m, blue");
        fleet.heal();
        fleet.settle();
        fleet.assert_promises_kept();
    });
}

#[test]
fn voters_hold_all() {
    the_story_needs(Rule::VotersHoldAll, || {
        let mut fleet = fleet(&[0, 1, 2], &[1, 2]);
        fleet.agree(BASE, Order::SetVoters(vec![]));
        fleet.run_for(Duration::from_secs(900));
        append(&mut fleet, BASE, CREW, ", Cy");
        assert!(fleet.run_until(Fleet::is_at_rest), "no cut has the edit");
        fleet.assert_promises_kept();
    });
}

#[test]
fn a_document_that_is_moved_in_is_fetched_and_one_that_is_moved_out_is_not_listed() {
    let (mut fleet, camp) = (fleet(&[0, 1], &[1]), 1);
    for (doc, to) in [(CREW, "ice/rota"), (ICE, "old/core")] {
        fleet.file(BASE, Filing::Rename { doc: doc.into(), to: to.into() }).unwrap().unwrap();
    }
    fleet.settle();
    assert_eq!(listed(&mut fleet, camp), ["ice/rota"]);
    append(&mut fleet, camp, CREW, ", Cy");
    fleet.file(BASE, Filing::Rename { doc: "ice/rota".into(), to: CREW.into() }).unwrap().unwrap();
    fleet.settle();
    assert_eq!((text(&mut fleet, BASE, CREW).unwrap(), fleet.holds(camp, CREW)), ("Bo, Cy".into(), true));
    assert!(listed(&mut fleet, camp).is_empty());
    fleet.assert_promises_kept();
}

#[test]
fn a_gateway_holds_a_shipmates_folder_and_does_not_list_it() {
    let (mut fleet, [gateway, mate]) = (fleet(&[0, 1, 1], &[1, 2]), [1, 2]);
    fleet.cut(mate, BASE);
    fleet.cut(BASE, mate);
    fleet.choose_folders(mate, Some(&["crew"]));
    fleet.settle();
    append(&mut fleet, mate, CREW, ", Cy");
    fleet.settle();
    assert_eq!(text(&mut fleet, BASE, CREW).unwrap(), "Bo, Cy");
    assert_eq!(listed(&mut fleet, gateway), [ICE]);
    assert_eq!(fleet.inspect(gateway, |it| Folders(it).kept_for("crew").len()), Some(1));
    fleet.assert_promises_kept();
}

#[test]
fn a_voter_keeps_every_folder_until_it_has_lost_its_seat() {
    let (mut fleet, hub) = (fleet(&[0, 1], &[]), 1);
    fleet.isolate(&[hub]);
    fleet.choose_folders(BASE, Some(&["ice"]));
    fleet.settle();
    assert!(fleet.holds(BASE, CREW));
    fleet.heal();
    assert!(fleet.run_until(|fleet| !fleet.holds(BASE, CREW)));
    assert_eq!(fleet.voters(BASE), Some(vec![hub]));
    assert_eq!(text(&mut fleet, hub, CREW).unwrap(), "Bo");
    fleet.assert_promises_kept();
}

#[test]
fn a_camp_is_no_copy_of_a_folder_that_it_lacks() {
    let mut fleet = fleet(&[0, 1], &[1]);
    append(&mut fleet, BASE, CREW, ", Cy");
    fleet.settle();
    assert_eq!(fleet.inspect(BASE, |it| it.health().reach), Some(Reach::ThisPeer));
}

#[test]
fn a_damaged_slot_of_seals_keeps_no_folder() {
    let (mut fleet, camp) = (fleet(&[0, 1], &[1]), 1);
    fleet.isolate(&[camp]);
    // The last of these has the slot written anew, as one entry in a blob of its own. So the damage leaves it empty.
    (0..34).for_each(|_| append(&mut fleet, camp, ICE, "m"));
    fleet.stop(camp);
    assert!((0..8).any(|doc| fleet.damage(camp, Harm::FlipBit, &[Region::Slot(Kind::Seals.slot(doc))])));
    fleet.start(camp);
    fleet.choose_folders(camp, Some(&[]));
    fleet.heal();
    assert!(fleet.run_until(|fleet| !fleet.holds(camp, ICE)), "the folder stays");
    assert_eq!(text(&mut fleet, BASE, ICE).unwrap(), format!("12 {}", "m".repeat(35)));
    fleet.assert_promises_kept();
}

/// The camp's edit is in a cut, and on no disk but the base's. The backup is of the base, from before that edit.
fn fleet_with_an_edit_in_a_dropped_folder() -> (Fleet, [usize; 2], Backup) {
    let (mut fleet, [camp, hut]) = (fleet(&[0, 1, 2], &[1, 2]), [1, 2]);
    let backup = fleet.backup(BASE);
    append(&mut fleet, camp, ICE, ", cold");
    [camp, hut].into_iter().for_each(|peer| fleet.choose_folders(peer, Some(&[])));
    assert!(fleet.run_until(|fleet| !fleet.holds(camp, ICE) && !fleet.holds(hut, ICE) && fleet.is_at_rest()));
    (fleet, [camp, hut], backup)
}

fn put_the_base_back(fleet: &mut Fleet, backup: &Backup) {
    fleet.restore(BASE, backup);
    fleet.start(BASE);
    fleet.settle();
}

fn write_the_edit_off(fleet: &mut Fleet) {
    if fleet.needs_restoring(BASE) {
        fleet.agree(BASE, Order::RestoreCouncil);
    }
    assert!(fleet.run_until(Fleet::is_at_rest));
    assert_eq!(text(fleet, BASE, ICE).unwrap(), "12 m");
}

#[test]
fn a_peer_that_is_out_for_good_reports_a_write_off_in_a_folder_that_it_has_dropped() {
    for expel in [Order::Retire, Order::Revoke] {
        let (mut fleet, [camp, _], backup) = fleet_with_an_edit_in_a_dropped_folder();
        fleet.stop(camp);
        fleet.agree(BASE, expel(vec![camp]));
        fleet.settle();
        put_the_base_back(&mut fleet, &backup);
        write_the_edit_off(&mut fleet);
        fleet.start(camp);
        fleet.settle();
        assert_eq!(Vec::from_iter(fleet.losses(camp).into_iter().map(|loss| loss.what)), [Lost::Unknown]);
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_peer_that_has_read_of_its_revocation_is_not_told_of_a_later_write_off() {
    let (mut fleet, [camp, _], backup) = fleet_with_an_edit_in_a_dropped_folder();
    fleet.agree(BASE, Order::Revoke(vec![camp]));
    fleet.settle();
    let read = |fleet: &mut Fleet| fleet.inspect(camp, |it| (it.state(), it.ledger().unwrap().index())).unwrap();
    let before = read(&mut fleet);
    put_the_base_back(&mut fleet, &backup);
    write_the_edit_off(&mut fleet);
    fleet.settle();
    assert_eq!(read(&mut fleet), (State::Revoked, before.1));
    fleet.assert_promises_kept();
}

#[test]
fn a_camp_whose_folders_are_arriving_is_no_copy() {
    let (mut fleet, camp) = (fleet(&[0, 1], &[1]), 1);
    append(&mut fleet, BASE, CREW, ", Cy");
    fleet.settle();
    fleet.choose_folders(camp, None);
    assert!(fleet.run_until(|fleet| fleet.inspect(camp, |it| Folders(it).held().is_all()) == Some(true)));
    assert!(fleet.run_until(|fleet| {
        let has_it = fleet.holds(camp, CREW);
        assert!(has_it || fleet.inspect(BASE, |it| it.health().reach) == Some(Reach::ThisPeer));
        has_it
    }));
    fleet.assert_promises_kept();
}

#[test]
fn a_peer_says_why_it_lacks_a_cut_that_only_peers_without_its_folder_hold() {
    let (mut fleet, [_, hut], backup) = fleet_with_an_edit_in_a_dropped_folder();
    fleet.stop(hut);
    put_the_base_back(&mut fleet, &backup);
    assert!(fleet.waits(BASE, Work::Delivery).contains(&(Cause::CutLost, vec![hut])));
    fleet.check_waits();
    fleet.start(hut);
    fleet.settle();
    write_the_edit_off(&mut fleet);
    assert_eq!(fleet.waits(BASE, Work::Delivery), []);
    fleet.assert_promises_kept();
}

#[test]
fn a_document_that_is_written_off_while_it_is_arriving_is_not_listed() {
    let (mut fleet, camp) = (fleet(&[0, 1], &[1]), 1);
    let backup = fleet.backup(BASE);
    fleet.create(BASE, "crew/new");
    append(&mut fleet, BASE, "crew/new", "Ed");
    fleet.settle();
    fleet.choose_folders(camp, Some(&["ice", "crew"]));
    fleet.run_to_the_moment(|fleet| fleet.inspect(camp, |it| Folders(it).arriving().contains(&"crew/new")).unwrap());
    put_the_base_back(&mut fleet, &backup);
    write_the_edit_off(&mut fleet);
    assert_eq!([BASE, camp].map(|peer| listed(&mut fleet, peer)), [[CREW, ICE]; 2]);
    fleet.assert_promises_kept();
}

#[test]
fn a_returning_peer_that_reaches_only_a_camp_asks_for_a_peer_with_every_folder() {
    let (mut fleet, [camp, ship]) = (fleet(&[0, 1, 2], &[1]), [1, 2]);
    fleet.isolate(&[ship]);
    fleet.restore(ship, &Backup::default());
    fleet.start(ship);
    fleet.connect(&[camp, ship]);
    fleet.settle();
    assert_eq!(fleet.waits(ship, Work::Join), [(Cause::NoFullPeerInReach, vec![BASE])]);
    fleet.check_waits();
    fleet.assert_promises_kept();
}

#[test]
fn an_empty_disk_at_a_silent_site_says_why_it_finds_nobody_until_its_shipmate_is_on() {
    let (mut fleet, [mate, laptop]) = (fleet(&[0, 1, 1], &[]), [1, 2]);
    fleet.silence(1);
    fleet.stop(mate);
    fleet.restore(laptop, &Backup::default());
    fleet.start(laptop);
    fleet.check_waits();
    assert_eq!(fleet.waits(laptop, Work::Join)[0].0, Cause::SilentAndUnlisted);
    fleet.start(mate);
    assert!(fleet.run_until(|fleet| text(fleet, laptop, ICE).is_some_and(|text| text == "12 m")));
    fleet.end_silences();
    fleet.assert_promises_kept();
}

#[test]
fn a_new_link_at_rest_is_not_said_to_owe_a_document() {
    let (mut fleet, hub, mut causes) = (fleet(&[0, 1], &[]), 1, Vec::new());
    fleet.hint_reset(hub, BASE);
    fleet.hint_reset(BASE, hub);
    let ends = fleet.elapsed() + Duration::from_secs(30);
    fleet.run_to_the_moment(|fleet| {
        causes.extend([BASE, hub].into_iter().flat_map(|peer| fleet.waits(peer, Work::Delivery)).map(|it| it.0));
        fleet.elapsed() > ends
    });
    causes.retain(|&cause| cause != Cause::OutOfContact);
    causes.dedup();
    assert_eq!(causes, [Cause::NewLink]);
}

#[test]
fn a_full_laptop_that_fills_its_disk_above_a_partial_shipmate_ends_with_no_wait() {
    let (mut fleet, laptop) = (fleet(&[0, 1, 1], &[1, 2]), 2);
    fleet.isolate(&[laptop]);
    fleet.choose_folders(laptop, None);
    fleet.restore(laptop, &Backup::default());
    fleet.start(laptop);
    fleet.connect(&[BASE, laptop]);
    fleet.run_to_the_moment(|fleet| fleet.standing(laptop, laptop).is_some());
    fleet.heal();
    fleet.isolate(&[BASE]);
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert_eq!((fleet.state(laptop), fleet.waits(laptop, Work::Delivery)), (Some(State::Member), vec![]));
    fleet.assert_promises_kept();
}

#[test]
fn a_lone_voter_that_has_chosen_few_folders_links_with_a_camp() {
    let (mut fleet, [camp, voter]) = (fleet(&[0, 1, 2], &[1]), [1, 2]);
    fleet.seat(BASE, &[voter]);
    fleet.isolate(&[BASE]);
    fleet.agree(voter, Order::Remove(vec![BASE]));
    fleet.choose_folders(voter, Some(&["ice"]));
    fleet.settle();
    fleet.stop(voter);
    fleet.settle();
    fleet.start(voter);
    fleet.heal();
    assert!(fleet.run_until(|fleet| fleet.waits(camp, Work::Delivery).is_empty()), "the two make no link");
    fleet.assert_promises_kept();
}

#[test]
fn a_removal_that_would_leave_only_a_voter_with_few_folders_is_answered() {
    let (mut fleet, hub) = (fleet(&[0, 1], &[]), 1);
    fleet.seat(BASE, &[BASE, hub]);
    [BASE, hub].into_iter().for_each(|peer| fleet.choose_folders(peer, Some(&["ice"])));
    fleet.settle();
    fleet.order(BASE, Order::Remove(vec![hub]));
    fleet.settle();
    assert_eq!((fleet.waits(BASE, Work::Motion), fleet.state(hub)), (vec![], Some(State::Member)));
}

#[test]
fn a_camp_drops_a_folder_though_a_named_voter_has_chosen_few() {
    let (mut fleet, [hub, camp]) = (fleet(&[0, 1, 2], &[]), [1, 2]);
    fleet.seat(BASE, &[BASE, hub]);
    [hub, camp].into_iter().for_each(|peer| fleet.choose_folders(peer, Some(&["ice"])));
    assert!(fleet.run_until(|fleet| !fleet.holds(camp, CREW)), "the folder stays");
    fleet.assert_promises_kept();
}

/// The camp has a final report of `exact`, and has dropped its folder. The backup is of the base, from before the edit.
fn fleet_with_a_report_in_a_dropped_folder() -> (Fleet, usize, Backup) {
    let (mut fleet, [camp, hut]) = (fleet(&[0, 1, 2], &[1, 2]), [1, 2]);
    let before = fleet.backup(BASE);
    fleet.isolate(&[camp]);
    append(&mut fleet, camp, ICE, ", cold");
    fleet.agree(BASE, Order::Remove(vec![camp]));
    fleet.heal();
    fleet.settle();
    [camp, hut].into_iter().for_each(|peer| fleet.choose_folders(peer, Some(&[])));
    assert!(fleet.run_until(|fleet| !fleet.holds(camp, ICE) && !fleet.holds(hut, ICE) && fleet.is_at_rest()));
    assert_eq!(outcomes(&mut fleet, camp), [Outcome::Exact]);
    (fleet, camp, before)
}

fn outcomes(fleet: &mut Fleet, peer: usize) -> Vec<Outcome> {
    fleet.reports(peer).iter().map(|it| it.outcome).collect()
}

#[test]
fn a_retired_camp_takes_back_its_exact_after_a_write_off_in_a_dropped_folder() {
    let (mut fleet, camp, backup) = fleet_with_a_report_in_a_dropped_folder();
    fleet.stop(camp);
    fleet.agree(BASE, Order::Retire(vec![camp]));
    fleet.settle();
    put_the_base_back(&mut fleet, &backup);
    write_the_edit_off(&mut fleet);
    fleet.start(camp);
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, camp), [Outcome::Unchecked]);
    fleet.assert_promises_kept();
}

#[test]
fn a_camp_does_not_say_that_it_shows_an_edit_to_a_folder_that_it_lacks() {
    let (mut fleet, camp) = (fleet(&[0, 1], &[1]), 1);
    let have = |fleet: &mut Fleet| fleet.inspect(BASE, |it| it.have().clone()).unwrap();
    let before = have(&mut fleet);
    append(&mut fleet, BASE, CREW, ", Cy");
    let ids = have(&mut fleet).without(&before).spans().next().unwrap();
    fleet.settle();
    assert_eq!(fleet.inspect(camp, |it| it.have().covers(ids)), Some(true));
    let names = [CREW.to_owned(), driftline_protocol::naming::pinned(CREW).to_string()];
    assert_eq!(
        fleet.inspect(camp, |it| it.shows(CREW, ids) || names.iter().any(|doc| it.by_name().shows(doc, ids))),
        Some(false)
    );
}

#[test]
fn resubscribe() {
    the_story_needs(Rule::Resubscribe, || {
        let (mut fleet, [gateway, mate]) = (fleet(&[0, 1, 1], &[1, 2]), [1, 2]);
        [gateway, mate].into_iter().for_each(|peer| fleet.choose_folders(peer, Some(&["ice", "new"])));
        fleet.settle();
        fleet.create(BASE, "new/log");
        append(&mut fleet, BASE, "new/log", "Ed");
        fleet.settle();
        assert_eq!(text(&mut fleet, mate, "new/log").unwrap(), "Ed");
        fleet.assert_promises_kept();
    });
}

#[test]
fn serve_only_held() {
    the_story_needs(Rule::ServeOnlyHeld, || {
        let (mut fleet, [camp, hub]) = (fleet(&[0, 1, 2], &[1]), [1, 2]);
        fleet.isolate(&[BASE]);
        fleet.stop(hub);
        (0..2).for_each(|doc| fleet.damage_base(hub, doc));
        fleet.start(hub);
        fleet.read(hub, CREW);
        fleet.connect(&[camp, hub]);
        fleet.settle();
        fleet.heal();
        fleet.settle();
        assert_eq!(text(&mut fleet, hub, CREW).unwrap(), "Bo");
    });
}

#[test]
fn random_storms_with_folders_keep_every_promise() {
    let tally = fuzz::run(0..100, fuzz::run_folders, &Default::default());
    assert!(tally.failures.is_empty(), "{tally}");
    assert!(tally.counts.contains_key("folder joined") && tally.counts.contains_key("folder dropped"), "{tally}");
}

#[test]
fn a_write_off_in_a_folder_that_is_arriving_again_is_reported_as_in_a_dropped_one() {
    let (mut fleet, camp) = (fleet(&[0, 1], &[1]), 1);
    let backup = fleet.backup(BASE);
    append(&mut fleet, camp, ICE, ", cold");
    fleet.choose_folders(camp, Some(&[]));
    assert!(fleet.run_until(|fleet| !fleet.holds(camp, ICE) && fleet.is_at_rest()));
    fleet.choose_folders(camp, Some(&["ice"]));
    fleet.run_to_the_moment(|fleet| fleet.inspect(camp, |it| Folders(it).arriving().contains(&ICE)).unwrap());
    put_the_base_back(&mut fleet, &backup);
    write_the_edit_off(&mut fleet);
    let losses = fleet.losses(camp);
    assert!(!losses.is_empty() && losses.iter().all(|loss| loss.what == Lost::Unknown), "{losses:?}");
    fleet.assert_promises_kept();
}

/// The base has "Bo", and only the mate has "Cy".
fn with_a_holder_beneath_a_shipmate_without_its_folder() -> Fleet {
    let (mut fleet, [gateway, mate]) = (fleet(&[0, 1, 1], &[1, 2]), [1, 2]);
    fleet.stop(gateway);
    fleet.choose_folders(mate, Some(&["ice", "crew"]));
    fleet.settle();
    let backup = fleet.backup(BASE);
    let rota = fleet.read(mate, CREW).unwrap();
    fleet.edit(mate, &rota, vec![driftline_text::Splice { position: 0, deleted: 2, inserted: "Cy".into() }]);
    fleet.settle();
    fleet.stop(mate);
    // This edit is lost for good. The gateway holds its checkpoint, and so cannot join from the mate's list.
    let rota = fleet.read(BASE, CREW).unwrap();
    fleet.edit(BASE, &rota, vec![driftline_text::Splice { position: 0, deleted: 2, inserted: "Di".into() }]);
    fleet.start(gateway);
    fleet.settle();
    fleet.cut(BASE, mate);
    fleet.cut(mate, BASE);
    put_the_base_back(&mut fleet, &backup);
    fleet.start(mate);
    fleet.settle();
    if fleet.needs_restoring(BASE) {
        fleet.agree(BASE, Order::RestoreCouncil);
    }
    fleet.run_for(Duration::from_secs(900));
    assert_eq!([BASE, mate].map(|peer| text(&mut fleet, peer, CREW).unwrap()), ["Bo", "Cy"]);
    assert!(fleet.waits(BASE, Work::Delivery).contains(&(Cause::CutLost, vec![mate])));
    fleet
}

#[test]
fn a_holder_beneath_a_shipmate_without_its_folder_puts_back_what_a_forced_write_off_took() {
    let mut fleet = with_a_holder_beneath_a_shipmate_without_its_folder();
    crate::homecoming::force_a_write_off(&mut fleet, BASE);
    fleet.run_for(Duration::from_secs(3600));
    assert_eq!([BASE, 2].map(|peer| text(&mut fleet, peer, CREW).unwrap()), ["Cy"; 2]);
}

#[test]
#[should_panic(expected = "it still waits")]
fn known_issue_a_folder_does_not_pass_through_a_shipmate_that_lacks_it() {
    let mut fleet = with_a_holder_beneath_a_shipmate_without_its_folder();
    assert_eq!(text(&mut fleet, BASE, CREW).unwrap(), "Cy", "it still waits");
}

#[test]
fn a_write_off_waits_for_a_holder_that_reaches_only_a_shipmate_without_its_folder() {
    let mut fleet = with_a_holder_beneath_a_shipmate_without_its_folder();
    fleet.heal();
    fleet.run_for(Duration::from_secs(900));
    assert_eq!(text(&mut fleet, BASE, CREW).unwrap(), "Cy");
    fleet.assert_promises_kept();
}

#[test]
fn only_the_names_in_a_folder_that_is_yet_to_come_wait_for_it() {
    let (mut fleet, camp) = (fleet(&[0, 1], &[1]), 1);
    fleet.isolate(&[camp]);
    fleet.choose_folders(camp, Some(&["ice", "crew"]));
    for filing in [
        Filing::Rename { doc: ICE.into(), to: CREW.into() },
        Filing::MoveFolder { folder: "ice".into(), to: "crew/ice".into() },
        Filing::Trash { doc: CREW.into() },
        Filing::TrashFolder { folder: "crew".into() },
        Filing::Restore { doc: "crew/".into() },
        Filing::Empty { doc: None, seen: vec![] },
    ] {
        assert_eq!(fleet.file(camp, filing.clone()), Some(Err(Rejection::Joining)), "{filing:?}");
    }
    for filing in [
        Filing::Rename { doc: ICE.into(), to: "ice/old".into() },
        Filing::TrashFolder { folder: "ice".into() },
        Filing::Restore { doc: "ice/old".into() },
    ] {
        assert!(matches!(fleet.file(camp, filing.clone()), Some(Ok(_))), "{filing:?}");
    }
    fleet.heal();
    fleet.settle();
    assert_eq!([BASE, camp].map(|peer| listed(&mut fleet, peer)), [[CREW, "ice/old"]; 2]);
    fleet.assert_promises_kept();
}

#[test]
fn a_camp_drops_a_folder_while_one_of_two_voters_that_have_chosen_all_is_away() {
    let (mut fleet, [hub, ship, camp]) = (fleet(&[0, 1, 2, 3], &[]), [1, 2, 3]);
    fleet.seat(BASE, &[BASE, hub, ship]);
    fleet.isolate(&[ship]);
    fleet.settle();
    append(&mut fleet, camp, CREW, ", Cy");
    [hub, camp].into_iter().for_each(|peer| fleet.choose_folders(peer, Some(&["ice"])));
    assert!(fleet.run_until(|fleet| !fleet.holds(camp, CREW)), "the folder stays");
    assert_eq!(fleet.inspect(hub, |it| it.peek(CREW)), Some(Ok("Bo, Cy".into())));
    fleet.assert_promises_kept();
}

#[test]
fn camps_leave_a_hub_that_was_revoked_while_they_were_the_majority_with_it() {
    let (mut fleet, hub) = (fleet(&[0, 1, 2, 3], &[2, 3]), 1);
    fleet.isolate(&[BASE]);
    fleet.settle();
    fleet.agree(BASE, Order::Revoke(vec![hub]));
    fleet.heal();
    // So it never hears of that.
    fleet.cut(BASE, hub);
    fleet.cut(hub, BASE);
    append(&mut fleet, BASE, ICE, ", blue");
    assert!(fleet.run_until(|fleet| [2, 3].iter().all(|&camp| text(fleet, camp, ICE).unwrap() == "12 m, blue")));
    fleet.assert_promises_kept();
}

/// The camp has joined `crew`, and cannot get its base: the hub's is damaged, and no other peer is in reach.
fn fleet_with_a_document_that_cannot_arrive() -> (Fleet, [usize; 2]) {
    let (mut fleet, peers @ [hub, camp]) = (fleet(&[0, 1, 2], &[2]), [1, 2]);
    fleet.isolate(&peers);
    append(&mut fleet, hub, CREW, ", Cy");
    fleet.stop(hub);
    fleet.damage_base(hub, 1);
    fleet.start(hub);
    assert_eq!(text(&mut fleet, hub, CREW), None);
    fleet.choose_folders(camp, Some(&["ice", "crew"]));
    fleet.settle();
    assert_eq!(fleet.inspect(camp, |it| Folders(it).arriving() == [CREW]), Some(true));
    (fleet, peers)
}

#[test]
fn changes_that_die_before_their_document_has_arrived_leave_no_guess_of_its_order() {
    let (mut fleet, [hub, camp]) = fleet_with_a_document_that_cannot_arrive();
    fleet.agree(BASE, Order::Remove(vec![hub, camp]));
    append(&mut fleet, BASE, CREW, ", Di");
    fleet.settle();
    fleet.heal();
    assert!(fleet.run_until(Fleet::is_at_rest));
    assert_eq!(fleet.swaps(camp), [[""; 0]; 0]);
    fleet.assert_promises_kept();
}

#[test]
fn a_camp_says_whom_to_ask_about_a_document_that_does_not_arrive() {
    let (mut fleet, camp) = (fleet(&[0, 1], &[1]), 1);
    fleet.stop(BASE);
    fleet.damage_base(BASE, 1);
    fleet.start(BASE);
    assert_eq!(text(&mut fleet, BASE, CREW), None);
    fleet.choose_folders(camp, Some(&["ice", "crew"]));
    fleet.check_waits();
    assert_eq!(fleet.waits(camp, Work::Delivery), [(Cause::UnderWay { progress: 1 }, vec![BASE])]);
    assert_eq!(fleet.waits(BASE, Work::Delivery), [(Cause::Damaged, vec![])]);
    fleet.agree(BASE, Order::GiveUp(CREW.into()));
    fleet.assert_promises_kept();
}

#[test]
fn a_damaged_document_in_the_trash_is_given_up_by_the_name_that_status_has() {
    let mut fleet = fleet(&[0, 1], &[1]);
    assert!(matches!(fleet.file(BASE, Filing::Trash { doc: CREW.into() }), Some(Ok(_))));
    fleet.settle();
    fleet.stop(BASE);
    fleet.damage_base(BASE, 1);
    fleet.start(BASE);
    assert_eq!(fleet.inspect(BASE, |it| it.peek(CREW)), Some(Err(Rejection::Damaged)));
    assert_eq!(fleet.inspect(BASE, |it| Registry::of(it).is_damaged(CREW)), Some(true));
    let begun = fleet.ask(BASE, &Request::BeginAnew { doc: CREW.into(), keep: false });
    let Some(Ok(Reply::Begun(motion))) = begun else { panic!("{begun:?}") };
    assert!(matches!(*motion, Motion::Close { doc, .. } if doc == CREW));
}

#[test]
fn the_orders_to_erase_are_given_up_if_no_disk_has_them_and_can_be_given_again() {
    let mut fleet = fleet(&[0], &[]);
    assert!(fleet.erase_history(BASE, ICE));
    fleet.settle();
    fleet.stop(BASE);
    let erasures = fleet.number_on_disk(BASE, "\u{1f}erasures");
    fleet.damage_base(BASE, erasures);
    fleet.start(BASE);
    assert!(!fleet.erase_history(BASE, CREW));
    assert_eq!(fleet.inspect(BASE, |it| it.by_name().health().damaged), Some(vec!["/erasures".into()]));
    fleet.agree(BASE, Order::GiveUp("\u{1f}erasures".into()));
    assert!(fleet.erase_history(BASE, CREW));
    fleet.assert_promises_kept();
}

#[test]
fn of_two_removals_that_together_leave_only_a_camp_one_goes_first() {
    let (mut fleet, [hub, ship, camp]) = (fleet(&[0, 1, 2, 3], &[3]), [1, 2, 3]);
    fleet.order(ship, Order::Remove(vec![BASE, hub]));
    fleet.order(camp, Order::Remove(vec![BASE, ship]));
    assert!(fleet.run_until(|fleet| !fleet.has_pending_orders(ship) || !fleet.has_pending_orders(camp)));
}
