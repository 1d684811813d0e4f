//! Laptops that hold different folders: each gets its own from those in reach, and is told the truth about them.

use crate::folders::{BASE, CREW, ICE, append, fleet, fleet_of, text};
use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::api::{Collided, Filing, Rejection, State};
use driftline_protocol::naming::pinned;
use driftline_protocol::network::is_side_link;
use driftline_protocol::time::Time;
use driftline_protocol::{Folders, Inspector};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::time::Duration;

const MINUTE: Duration = Duration::from_secs(60);

fn block(fleet: &mut Fleet, one: usize, other: usize) {
    fleet.cut(one, other);
    fleet.cut(other, one);
}

fn assert_passes(fleet: &mut Fleet, doc: &str, from: usize, to: usize) {
    assert_passes_within(MINUTE / 4, fleet, doc, from, to);
}

fn assert_passes_within(time: Duration, fleet: &mut Fleet, doc: &str, from: usize, to: usize) {
    let words = format!(" {from} at {:?}", fleet.elapsed());
    append(fleet, from, doc, &words);
    fleet.run_for(time);
    assert!(text(fleet, to, doc).unwrap().contains(&words), "{to} lacks the edit of {from} to {doc}");
}

/// The first two laptops hold `ice`. The others hold `crew`, and are shut, each since another checkpoint if they `are_behind`.
/// So is peer 2, their usual gateway.
fn ship_with_two_folders(are_behind: bool) -> (Fleet, [usize; 4]) {
    let (mut fleet, ship @ [gus, _, sam, tim]) = (fleet(&[0, 1, 2, 2, 2, 2, 2], &[3, 4]), [3, 4, 5, 6]);
    [sam, tim].into_iter().for_each(|it| fleet.choose_folders(it, Some(&["crew"])));
    assert!(fleet.run_until(|fleet| !fleet.holds(sam, ICE) && !fleet.holds(tim, ICE) && fleet.is_at_rest()));
    for laptop in [tim, sam] {
        fleet.stop(laptop);
        if are_behind {
            append(&mut fleet, gus, ICE, ".");
            fleet.settle();
        }
    }
    fleet.isolate(&ship);
    fleet.stop(2);
    (fleet, ship)
}

fn assert_both_folders_pass(mut fleet: Fleet, [gus, ivy, sam, tim]: [usize; 4]) {
    fleet.run_for(3 * MINUTE);
    for _ in 0..30 {
        for (doc, from, to) in [(CREW, sam, tim), (CREW, tim, sam), (ICE, gus, ivy), (ICE, ivy, gus)] {
            assert_passes(&mut fleet, doc, from, to);
        }
    }
    for peer in fleet.peers() {
        if !fleet.is_awake(peer) {
            fleet.start(peer);
        }
    }
    fleet.assert_promises_kept();
}

#[test]
fn shipmates_sync_though_the_senior_laptop_is_too_far_ahead_to_join_their_folder() {
    let (mut fleet, ship @ [.., sam, tim]) = ship_with_two_folders(true);
    [sam, tim].into_iter().for_each(|it| fleet.start(it));
    assert_both_folders_pass(fleet, ship);
}

#[test]
fn a_removed_crew_syncs_through_a_laptop_that_lacks_its_folder() {
    for are_behind in [false, true] {
        let (mut fleet, ship @ [.., sam, tim]) = ship_with_two_folders(are_behind);
        fleet.agree(BASE, Order::Remove(vec![2, 3, 4, 5, 6]));
        fleet.settle();
        fleet.stop(BASE);
        [sam, tim].into_iter().for_each(|it| fleet.start(it));
        ship.into_iter().for_each(|it| fleet.isolate(&[it]));
        for laptop in ship {
            fleet.connect(&[1, laptop]);
            fleet.run_to_the_moment(|fleet| fleet.state(laptop) == Some(State::Removed));
            fleet.isolate(&[laptop]);
        }
        fleet.connect(&ship);
        block(&mut fleet, sam, tim);
        fleet.run_for(MINUTE / 6);
        fleet.connect(&ship);
        assert_both_folders_pass(fleet, ship);
    }
}

#[test]
fn a_ship_with_most_of_the_fleet_joins_the_shore_by_a_laptop_that_lacks_folders() {
    for sites in [&[0, 1, 1][..], &[0, 1, 1, 1, 1, 1]] {
        let (tim, sam) = (1, sites.len() - 1);
        let mut fleet = fleet(sites, &[sam]);
        (tim..sam).for_each(|full| block(&mut fleet, BASE, full));
        fleet.run_for(5 * MINUTE);
        for _ in 0..20 {
            assert_passes(&mut fleet, ICE, sam, BASE);
            assert_passes(&mut fleet, CREW, BASE, tim);
        }
        fleet.assert_promises_kept();
    }
}

/// The base is out of reach, and the guest has been invited by its shipmate.
fn fleet_with_a_guest(camps: &[usize], chosen: Option<&[&str]>) -> (Fleet, usize) {
    let (mut fleet, [host, guest]) = (fleet_of(Plan { founders: 2, ..Plan::new(&[0, 1, 1], "") }, camps), [1, 2]);
    rename(&mut fleet, BASE, CREW, "ice/rota");
    fleet.settle();
    fleet.isolate(&[BASE]);
    fleet.run_for(2 * MINUTE);
    fleet.choose_folders(guest, chosen);
    fleet.join(guest, host);
    fleet.settle();
    (fleet, guest)
}

#[test]
fn a_guest_gets_the_documents_that_were_moved_into_its_folder() {
    let (mut fleet, guest) = fleet_with_a_guest(&[], Some(&["ice"]));
    assert_eq!(fleet.inspect(guest, |it| it.by_name().peek("ice/rota")), Some(Ok("Bo".into())));
    assert_eq!(fleet.inspect(guest, |it| Folders(it).awaits_chosen()), Some(false));
    fleet.assert_promises_kept();
}

#[test]
fn a_guest_at_a_camp_lists_what_has_come_and_says_that_it_is_not_all() {
    let (mut fleet, guest) = fleet_with_a_guest(&[1], None);
    assert_eq!(fleet.inspect(guest, |it| it.by_name().names().map(|all| all.len())), Some(Ok(2)));
    assert_eq!(fleet.inspect(guest, |it| Folders(it).awaits_chosen()), Some(true));
    assert_eq!(fleet.inspect(guest, |it| it.require_whole_list()), Some(Err(Rejection::Joining)));
    fleet.stop(1);
    fleet.run_for(5 * MINUTE);
    assert_eq!(fleet.inspect(guest, |it| it.by_name().names().map(|all| all.len())), Some(Ok(2)));
    fleet.start(1);
    fleet.assert_promises_kept();
}

#[test]
fn a_guest_whose_host_goes_away_midway_lists_nothing_until_the_rest_has_come() {
    let (mut fleet, [host, guest]) = (fleet_of(Plan { founders: 2, ..Plan::new(&[0, 1, 2], "") }, &[]), [1, 2]);
    append(&mut fleet, BASE, CREW, &crate::returns::noise(1, 500_000));
    fleet.settle();
    fleet.isolate(&[BASE]);
    fleet.run_for(2 * MINUTE);
    fleet.join(guest, host);
    fleet.run_to_the_moment(|fleet| fleet.inspect(guest, |it| it.by_name().peek(ICE).is_ok()) == Some(true));
    fleet.stop(host);
    fleet.run_for(10 * MINUTE);
    assert!(fleet.inspect(guest, |it| it.by_name().peek(CREW).is_err()).unwrap());
    assert_eq!(fleet.inspect(guest, |it| it.may_list()), Some(Err(Rejection::Joining)));
    fleet.start(host);
    assert!(fleet.run_until(|fleet| fleet.inspect(guest, |it| it.require_whole_list()) == Some(Ok(()))));
    assert!(fleet.inspect(guest, |it| it.by_name().peek(CREW).is_ok()).unwrap());
    fleet.assert_promises_kept();
}

fn rename(fleet: &mut Fleet, peer: usize, doc: &str, to: &str) {
    fleet.file(peer, Filing::Rename { doc: doc.into(), to: to.into() }).unwrap().unwrap();
}

#[test]
fn a_camp_is_told_that_its_rename_has_lost_to_a_move_out_of_its_folders() {
    for made_as in [ICE, CREW] {
        let (mut fleet, [camp, hub]) = (fleet(&[0, 1, 2], &[1]), [1, 2]);
        rename(&mut fleet, BASE, made_as, "ice/a");
        fleet.settle();
        fleet.isolate(&[camp]);
        rename(&mut fleet, camp, "ice/a", "ice/b");
        fleet.run_for(MINUTE);
        rename(&mut fleet, hub, "ice/a", "crew/a");
        fleet.heal();
        fleet.settle();
        let [here, ashore] = [camp, BASE].map(|it| fleet.shelves(it).unwrap().collisions);
        assert_eq!((&*ashore[0].doc.name, ashore[0].what), ("crew/a", Collided::RenamedTwice));
        assert_eq!(here, ashore);
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_document_that_is_moved_into_a_chosen_folder_is_arriving_until_it_has_come() {
    let (mut fleet, camp) = (fleet(&[0, 1], &[1]), 1);
    append(&mut fleet, BASE, CREW, &crate::returns::noise(1, 100_000));
    fleet.settle();
    rename(&mut fleet, BASE, CREW, "ice/crew");
    // This edit follows the rename, so a camp that shows it has heard of that.
    append(&mut fleet, BASE, ICE, " Moved.");
    fleet.run_to_the_moment(|fleet| text(fleet, camp, ICE).unwrap().contains(" Moved."));
    let is_arriving = |fleet: &mut Fleet| fleet.inspect(camp, |it| Folders(it).awaits_chosen()).unwrap();
    assert!(is_arriving(&mut fleet));
    fleet.run_to_the_moment(|fleet| !is_arriving(fleet));
    assert!(fleet.inspect(camp, |it| it.by_name().peek("ice/crew").is_ok_and(|it| it.len() > 100_000)).unwrap());
}

#[test]
fn a_camp_drops_a_folder_though_the_only_voter_has_chosen_few() {
    let (mut fleet, camp) = (fleet(&[0, 1], &[1]), 1);
    fleet.choose_folders(BASE, Some(&["crew"]));
    fleet.settle();
    append(&mut fleet, camp, ICE, ", cold");
    fleet.choose_folders(camp, Some(&[]));
    fleet.settle();
    assert!(!fleet.holds(camp, ICE) && fleet.holds(BASE, ICE));
    fleet.assert_promises_kept();
}

/// The camp has just joined `crew`, whose forty documents take its link minutes.
fn fleet_with_a_large_folder_arriving() -> (Fleet, usize) {
    let (mut fleet, camp, mut rng) =
        (fleet_of(Plan { site_kbit: vec![10_000, 16], ..Plan::new(&[0, 1], "") }, &[1]), 1, SmallRng::seed_from_u64(1));
    for doc in (0..40).map(|number| format!("crew/{number}")) {
        fleet.create(BASE, &doc);
        append(&mut fleet, BASE, &doc, &String::from_iter((0..36_000).map(|_| rng.random_range('!'..='~'))));
    }
    fleet.settle();
    fleet.choose_folders(camp, Some(&["ice", "crew"]));
    fleet.run_to_the_moment(|fleet| arriving(fleet, camp).len() > 30);
    (fleet, camp)
}

fn arriving(fleet: &mut Fleet, peer: usize) -> Vec<String> {
    fleet.inspect(peer, |it| Folders(it).arriving().into_iter().map(String::from).collect()).unwrap()
}

#[test]
fn a_folder_that_is_dropped_as_it_arrives_is_fetched_no_further() {
    let (mut fleet, camp) = fleet_with_a_large_folder_arriving();
    // An edit that no held checkpoint has keeps this document, and must not keep the others coming.
    assert!(fleet.run_until(|fleet| fleet.holds(camp, "crew/0")));
    fleet.toggle_watch(camp, "crew/0", true);
    append(&mut fleet, BASE, "crew/0", " Day 2.");
    assert!(fleet.run_until(|fleet| text(fleet, camp, "crew/0").unwrap().ends_with(" Day 2.")));
    fleet.toggle_watch(camp, "crew/0", false);
    assert!(arriving(&mut fleet, camp).len() > 30);
    fleet.choose_folders(camp, Some(&["ice"]));
    let before = fleet.calls_to(camp);
    for _ in 0..4 {
        append(&mut fleet, BASE, CREW, ".");
        fleet.run_for(MINUTE);
    }
    let packets = fleet.calls_to(camp) - before;
    assert!(packets < 400, "{packets} packets have come since, and the rest of the folder fills about 900");
    assert!(!fleet.inspect(camp, |it| Folders(it).held().covers(CREW)).unwrap());
    fleet.choose_folders(camp, Some(&["ice", "crew"]));
    fleet.assert_promises_kept();
}

#[test]
fn a_document_that_is_arriving_is_not_called_damaged_when_it_is_to_be_deleted() {
    let (mut fleet, camp) = fleet_with_a_large_folder_arriving();
    let doc = arriving(&mut fleet, camp).pop().unwrap();
    for filing in [Filing::Trash { doc: doc.into() }, Filing::TrashFolder { folder: "crew".into() }] {
        assert_eq!(fleet.file(camp, filing), Some(Err(Rejection::Joining)));
    }
    fleet.assert_promises_kept();
}

#[test]
fn a_document_that_was_moved_in_stays_in_use_when_it_is_moved_out_until_a_folder_is_dropped() {
    let (mut fleet, camp) = (fleet(&[0, 1], &[1]), 1);
    rename(&mut fleet, BASE, CREW, "ice/rota");
    fleet.settle();
    rename(&mut fleet, BASE, "ice/rota", "fuel/rota");
    fleet.settle();
    fleet.stop(camp);
    fleet.start(camp);
    fleet.settle();
    assert_eq!(fleet.inspect(camp, |it| it.by_name().peek(&pinned(CREW))), Some(Ok("Bo".into())));
    assert_eq!(fleet.inspect(camp, |it| it.by_name().peek("fuel/rota")), Some(Err(Rejection::NotHeld)));
    fleet.choose_folders(camp, Some(&[]));
    fleet.settle();
    assert!(!fleet.holds(camp, CREW));
    fleet.assert_promises_kept();
}

#[test]
fn a_move_into_a_folder_that_was_renamed_does_not_send_all_its_names_again_and_again() {
    assert_a_move_takes_few_packets((0..600).map(|number| format!("drafts/{number:x>120}")));
}

#[test]
fn nor_does_it_if_they_compress_badly() {
    use rand::{SeedableRng, distr::Alphanumeric, distr::SampleString, rngs::SmallRng};
    let mut rng = SmallRng::seed_from_u64(1);
    assert_a_move_takes_few_packets((0..1500).map(|_| format!("drafts/{}", Alphanumeric.sample_string(&mut rng, 120))));
}

fn assert_a_move_takes_few_packets(names: impl Iterator<Item = String>) {
    let mut plan = Plan::new(&[0, 1], "Day 1.");
    plan.documents.extend(names.map(|name| (name, "x".into())));
    let (mut fleet, camp) = (Fleet::new(Plan { audit_chance: 0.0, metered_sites: vec![1], ..plan }), 1);
    fleet.seat(BASE, &[BASE]);
    fleet.file(BASE, Filing::MoveFolder { folder: "drafts".into(), to: "ice".into() }).unwrap().unwrap();
    fleet.settle();
    fleet.choose_folders(camp, Some(&["ice"]));
    assert!(fleet.run_until(|fleet| !fleet.holds(camp, Fleet::LOG) && fleet.is_at_rest()));
    fleet.run_for(MINUTE);
    let packets = |fleet: &Fleet| fleet.calls_to(BASE) + fleet.calls_to(camp);
    let before = packets(&fleet);
    rename(&mut fleet, BASE, Fleet::LOG, "ice/log");
    assert!(fleet.run_until(|fleet| fleet.holds(camp, Fleet::LOG)));
    // The names alone would fill at least 65.
    assert!(packets(&fleet) - before < 65, "it took {} packets", packets(&fleet) - before);
}

#[test]
fn two_camps_exchange_their_folder_with_no_full_peer() {
    for (metered_sites, limit) in [(vec![], MINUTE / 4), (vec![1, 2], MINUTE / 2)] {
        let mut fleet = fleet_of(Plan { metered_sites, ..Plan::new(&[0, 1, 1, 2, 2], "") }, &[1, 2, 3, 4]);
        fleet.isolate(&[BASE]);
        fleet.run_for(5 * MINUTE);
        for (from, to) in [(1, 3), (3, 1), (2, 4), (4, 2)] {
            assert_passes_within(limit, &mut fleet, ICE, from, to);
        }
        assert_eq!(fleet.inspect(1, |it| it.network().contact().len()), Some(2));
        fleet.heal();
        fleet.settle();
        assert_eq!(side_links(&mut fleet), 0);
        fleet.assert_promises_kept();
    }
}

fn side_links(fleet: &mut Fleet) -> usize {
    let ends = |it: &mut Inspector| {
        it.network().links(Time::default()).iter().filter(|link| is_side_link(it.network(), link.link)).count()
    };
    fleet.peers().filter_map(|peer| fleet.inspect(peer, ends)).sum::<usize>() / 2
}

#[test]
fn camps_with_unlike_folders_and_checkpoints_exchange_each_folder_over_few_links() {
    let mut fleet = fleet(&[0, 1, 2, 3, 4, 5, 6], &[1, 2, 3]);
    (4..=6).for_each(|camp| fleet.choose_folders(camp, Some(if camp == 6 { &["crew", "ice"] } else { &["crew"] })));
    assert!(fleet.run_until(|fleet| (4..=6).all(|camp| !fleet.holds_all(camp)) && fleet.is_at_rest()));
    for camp in [1, 5, 3, 6] {
        fleet.stop(camp);
        [ICE, CREW].into_iter().for_each(|doc| append(&mut fleet, BASE, doc, "."));
        fleet.settle();
    }
    fleet.stop(BASE);
    [1, 5, 3, 6].into_iter().for_each(|camp| fleet.start(camp));
    fleet.run_for(10 * MINUTE);
    for (doc, holders) in [(ICE, &[1, 2, 3, 6][..]), (CREW, &[4, 5, 6])] {
        for (&from, &to) in holders.iter().zip(holders.iter().cycle().skip(1)) {
            assert_passes(&mut fleet, doc, from, to);
        }
    }
    assert_eq!(side_links(&mut fleet), 7, "all have one to camp 1, and the holders of crew to camp 4");
    let read = Vec::from_iter((1..=6).map(|camp| fleet.inspect(camp, |it| it.ledger().unwrap().index())));
    assert_eq!(read, [read[0]; 6], "or a camp that restored the council would fork from the others");
    assert!(!fleet.holds(1, CREW) && !fleet.holds(4, ICE));
    fleet.stop(1);
    fleet.run_for(5 * MINUTE);
    assert_passes(&mut fleet, ICE, 3, 6);
    [1, BASE].into_iter().for_each(|peer| fleet.start(peer));
    fleet.assert_promises_kept();
}

#[test]
fn a_camp_that_reaches_only_another_camp_exchanges_their_folder_with_the_base() {
    let mut fleet = fleet(&[0, 1, 2], &[1, 2]);
    block(&mut fleet, BASE, 2);
    fleet.run_for(5 * MINUTE);
    assert_passes(&mut fleet, ICE, BASE, 2);
    assert_passes(&mut fleet, ICE, 2, BASE);
    fleet.heal();
    fleet.assert_promises_kept();
}

#[test]
fn a_camp_that_reaches_only_another_camp_holds_up_no_cleanup_even_after_a_return() {
    let mut fleet = fleet(&[0, 1, 2], &[1, 2]);
    block(&mut fleet, BASE, 2);
    for is_removed in [false, true] {
        if is_removed {
            fleet.agree(BASE, Order::Remove(vec![2]));
        }
        fleet.run_for(10 * MINUTE);
        assert_passes(&mut fleet, ICE, 2, BASE);
        append(&mut fleet, BASE, CREW, ".");
        fleet.run_for(10 * MINUTE);
        assert_eq!(fleet.blockers(BASE), [0; 0], "removed: {is_removed}");
    }
    fleet.heal();
    fleet.assert_promises_kept();
}

#[test]
fn a_camp_keeps_a_chosen_folder_that_is_renamed() {
    let mut fleet = fleet(&[0, 1], &[1]);
    let before = fleet.shelves(1).unwrap().listed.len();
    fleet.stop(1);
    for (folder, to) in [("ice", "ice27"), ("ice27", "ice28")] {
        fleet.file(BASE, Filing::MoveFolder { folder: folder.into(), to: to.into() }).unwrap().unwrap();
    }
    fleet.create(BASE, "ice28/new");
    for _ in 0..2 {
        fleet.start(1);
        fleet.settle();
        assert_eq!(fleet.shelves(1).unwrap().listed.len(), before + 1);
        fleet.stop(1);
    }
    fleet.start(1);
    fleet.file(BASE, Filing::MoveFolder { folder: "ice28".into(), to: "old/ice".into() }).unwrap().unwrap();
    fleet.settle();
    assert!(fleet.shelves(1).unwrap().listed.is_empty(), "it was moved into a folder that is not chosen");
}
