//! No file is lost but by an operator's emptying of the trash, and no wrong byte is ever read.
//!
//! `SEEDS=1000..4000 cargo test --release -p driftline-attachments --test oracle` plays other seeds.

mod crossings;
mod disk;
mod fleet;
mod histories;
mod play;
mod post;
mod scripts;
mod tables;

use driftline_attachments::catalog::{Changes, IfTaken};
use driftline_attachments::keeper::{Progress, Tariff};
use driftline_attachments::{Blob, Reach};
use fleet::Fleet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use tables::OPERATOR;

const FREE: Tariff = Tariff { is_metered: false, is_near_budget: false };
const METERED: Tariff = Tariff { is_metered: true, ..FREE };

fn play_seeds(play: fn(u64, &mut play::Counts), rare_paths: usize) {
    let seeds = std::env::var("SEEDS").unwrap_or("0..200".into());
    let [first, end] = <[&str; 2]>::from(seeds.split_once("..").unwrap()).map(|it| it.parse::<u64>().unwrap());
    let mut counts = play::Counts::new();
    let failed = Vec::from_iter((first..end).filter(|&seed| {
        catch_unwind(AssertUnwindSafe(|| play(seed, &mut counts))).inspect_err(|_| eprintln!("in seed {seed}")).is_err()
    }));
    println!("{counts:?}");
    assert_eq!(failed, [0; 0]);
    assert!(
        end - first < 200 || counts.len() == rare_paths && counts.values().all(|&count| count > 0),
        "a rare path never ran"
    );
}

#[test]
fn no_fault_loses_a_file_or_shows_wrong_bytes() {
    play_seeds(play::play, 12);
}

#[test]
fn no_emptying_takes_a_listed_file_and_every_safe_is_true() {
    play_seeds(play::play_emptyings, 9);
}

#[test]
fn parcels_and_replaced_laptops_lose_no_file_and_bring_what_is_asked_for() {
    play_seeds(play::play_by_post, 15);
}

#[test]
#[should_panic(expected = "after its emptying")]
fn known_issue_bytes_that_were_spared_can_stay_though_no_line_has_them() {
    play::play_by_post(501_984, &mut play::Counts::new());
}

#[test]
fn files_follow_the_renames_that_they_have_crossed() {
    play_seeds(crossings::play, 3);
}

fn bytes(count: usize) -> Vec<u8> {
    let mut bytes = vec![0; count];
    blake3::Hasher::new().update(&count.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

/// The shore, and a ship's gateway with two laptops behind it.
fn shore_and_ship(tariff: Tariff) -> Fleet {
    let mut fleet = Fleet::new(0, &[0, 1, 1, 1], vec![FREE, tariff]);
    fleet.set_links(&[[0, 1], [1, 2], [1, 3]]);
    fleet
}

#[test]
fn a_file_crosses_a_sites_link_once_through_kills() {
    let (mut fleet, file) = (shore_and_ship(FREE), bytes(4_000_000));
    let blob = fleet.add(0, "ice/a", &[&file], IfTaken::Refuse, false).unwrap().contents.file;
    fleet.share_all_tables();
    for victim in [0, 1, 2, 1] {
        (0..120).for_each(|_| assert!(fleet.deliver()));
        fleet.restart(victim, false);
    }
    fleet.drain();
    assert!(fleet.peers.iter().all(|peer| peer.keeper.progress(blob) == Progress::Here));
    assert!((4_000_000..4_025_000).contains(&fleet.site_bytes[1]), "{}", fleet.site_bytes[1]);
}

#[test]
fn a_metered_site_gets_the_preview_and_the_rest_on_request() {
    let (mut fleet, parts) = (shore_and_ship(METERED), [100_000, 5_000, 900_000].map(bytes));
    let contents = fleet.add(0, "ice/a", &parts.each_ref().map(|it| &it[..]), IfTaken::Refuse, false).unwrap().contents;
    fleet.share_all_tables();
    fleet.drain();
    let progress =
        |fleet: &Fleet, peer: usize| Vec::from_iter(contents.blobs().map(|it| fleet.peers[peer].keeper.progress(it)));
    assert_eq!(progress(&fleet, 2), [Progress::OnRequest, Progress::Here, Progress::OnRequest]);
    assert!(fleet.site_bytes[1] < 5_200);

    fleet.peers[2].keeper.request(contents.file, true).unwrap();
    fleet.restart(2, true);
    fleet.drain();
    assert_eq!(progress(&fleet, 3), [Progress::Here, Progress::Here, Progress::OnRequest]);
    assert!(fleet.site_bytes[1] < 106_000);
}

/// Two camps reach the shore. A third reaches only those, so its side links close a circle.
#[test]
fn a_request_crosses_a_side_link_and_leaves_no_echo() {
    let mut fleet = Fleet::new(0, &[0, 1, 1, 2, 3, 3], vec![METERED; 4]);
    fleet.side_links = vec![[1, 4], [3, 4]];
    fleet.set_links(&[[0, 1], [1, 2], [0, 3], [4, 5], [1, 4], [3, 4]]);
    for (size, (author, asker)) in (100..).zip([(2, 5), (5, 2), (0, 5)]) {
        let blob = fleet.add(author, "ice/a", &[&bytes(size)], IfTaken::GoBeside, false).unwrap().contents.file;
        fleet.share_all_tables();
        fleet.peers[asker].keeper.request(blob, true).unwrap();
        fleet.drain();
        assert_eq!(fleet.peers[asker].keeper.progress(blob), Progress::Here, "from {author} to {asker}");
    }
    let blob = fleet.add(2, "ice/b", &[&bytes(99)], IfTaken::Refuse, false).unwrap().contents.file;
    fleet.share_all_tables();
    fleet.set_links(&[[0, 1], [0, 3], [4, 5], [1, 4], [3, 4]]);
    for is_wanted in [true, false] {
        fleet.peers[5].keeper.request(blob, is_wanted).unwrap();
        fleet.drain();
        assert_eq!(fleet.peers[0].keeper.wishes(&[]).len(), usize::from(is_wanted));
    }
}

#[test]
fn an_original_waits_aboard_and_nothing_leaves_near_the_budget() {
    let (mut fleet, parts) =
        (shore_and_ship(Tariff { is_near_budget: true, ..METERED }), [100_000, 5_000, 900_000].map(bytes));
    let contents = fleet.add(3, "ice/a", &parts.each_ref().map(|it| &it[..]), IfTaken::Refuse, false).unwrap().contents;
    let reach = |fleet: &Fleet| Vec::from_iter(contents.blobs().map(|it| fleet.peers[3].keeper.reach(it).unwrap()));
    assert_eq!(reach(&fleet), [Reach::ThisPeer; 3]);
    fleet.share_all_tables();
    fleet.drain();
    assert_eq!((reach(&fleet), fleet.site_bytes[0]), (vec![Reach::ThisSite; 3], 0));

    fleet.tariffs[1] = METERED;
    fleet.tell_neighbours();
    fleet.drain();
    assert_eq!(reach(&fleet), [Reach::AnotherSite, Reach::AnotherSite, Reach::ThisSite]);
}

#[test]
fn a_preview_overtakes_a_file_that_is_crossing() {
    let mut fleet = Fleet::new(0, &[0, 1], vec![FREE; 2]);
    fleet.set_links(&[[0, 1]]);
    fleet.add(0, "ice/a", &[&bytes(4_000_000)], IfTaken::Refuse, false).unwrap();
    fleet.share_all_tables();
    (0..20).for_each(|_| assert!(fleet.deliver()));
    let photo = fleet.add(0, "ice/b", &[&bytes(90_000), &bytes(5_000)], IfTaken::Refuse, false).unwrap().contents;
    fleet.share_all_tables();
    while fleet.peers[1].keeper.progress(photo.preview.unwrap()) != Progress::Here {
        assert!(fleet.deliver());
    }
    assert!(fleet.site_bytes[1] < 600_000, "{}", fleet.site_bytes[1]);
}

/// The camp holds `ice`, and its file is filed elsewhere. Then the fleet loses a line of its that never left.
#[test]
fn an_author_with_some_folders_tells_a_lost_line_from_a_moved_one() {
    let mut fleet = Fleet::new(0, &[0, 1], vec![FREE; 2]);
    fleet.tables.seats[1].folders = ["ice"].into();
    fleet.add(1, "ice/moved", &[&bytes(100)], IfTaken::Refuse, false).unwrap();
    fleet.share_all_tables();
    fleet.change(OPERATOR, |changes| changes.rename("ice/moved", None, "crew/moved")).unwrap();
    fleet.rest();
    let before = fleet.tables.clone();
    let lost = fleet.add(1, "ice/lost", &[&bytes(200)], IfTaken::Refuse, false).unwrap();
    fleet.tables = before;
    fleet.restart(1, false);
    assert_eq!(fleet.peers[1].keeper.unlisted(), [lost]);
}

#[test]
fn a_lost_line_is_listed_again_though_its_author_has_dropped_the_folder() {
    let mut fleet = Fleet::new(0, &[0, 1], vec![FREE; 2]);
    fleet.add(1, "ice/kept", &[&bytes(100)], IfTaken::Refuse, false).unwrap();
    fleet.rest();
    fleet.change(OPERATOR, |changes| changes.rename("ice/kept", None, "crew/kept")).unwrap();
    fleet.rest();
    assert!(fleet.tables.drop_folder(1, "ice") && fleet.tables.drop_folder(1, "crew"));
    let before = fleet.tables.clone();
    fleet.tables.join_folder(1, "ice");
    fleet.add(1, "ice/lost", &[&bytes(200)], IfTaken::Refuse, false).unwrap();
    fleet.tables = before;
    fleet.tables.setbacks = 7;
    fleet.restart(1, false);
    for entry in fleet.peers[1].keeper.out_of_sight() {
        let offer = |changes: &mut Changes| {
            changes.offer(&entry);
            Ok(())
        };
        fleet.change(1, offer).unwrap();
        fleet.peers[1].keeper.note_offered(&entry, 7).unwrap();
    }
    fleet.rest();
    let catalog = fleet.peers[OPERATOR].keeper.catalog();
    assert_eq!(Vec::from_iter(catalog.live().keys()), ["crew/kept", "ice/lost"]);
    assert!(fleet.peers[1].keeper.out_of_sight().is_empty() && !catalog.is_untidy());
}

#[test]
fn parcels_end_the_doubt_that_a_retirement_casts_on_what_crossed_by_link() {
    let mut fleet = Fleet::new(0, &[0, 1, 0], vec![FREE; 2]);
    fleet.set_links(&[[0, 1], [0, 2]]);
    for (peer, size) in [(0, 100), (1, 200), (2, 300)] {
        fleet.add(peer, "ice/a", &[&bytes(size)], IfTaken::GoBeside, false).unwrap();
    }
    fleet.rest();
    fleet.drain();
    fleet.set_links(&[[0, 2]]);
    fleet.add(1, "ice/new", &[&bytes(400)], IfTaken::Refuse, false).unwrap();
    fleet.replace(2);
    fleet.drain();
    let at_stake = |fleet: &Fleet| [0, 1].map(|it| Vec::from_iter(fleet.peers[it].keeper.at_stake().map(Blob::size)));
    assert_eq!(at_stake(&fleet).map(|it| it.len()), [2, 3]);
    for (from, to) in [(0, 1), (1, 0), (0, 1)] {
        fleet.pack(from, to).iter().for_each(|parcel| _ = fleet.unpack(to, parcel));
    }
    assert_eq!(at_stake(&fleet), [vec![], vec![400]]);
}

#[test]
fn only_an_operators_emptying_deletes_bytes() {
    for (emptier, is_kept) in [(1, true), (OPERATOR, false)] {
        let mut fleet = shore_and_ship(FREE);
        let blob = fleet.add(2, "ice/a", &[&bytes(100)], IfTaken::Refuse, false).unwrap().contents.file;
        fleet.change(2, |changes| changes.trash("ice/a", None)).unwrap();
        fleet.share_all_tables();
        fleet.drain();
        let id = *fleet.peers[emptier].keeper.catalog().trash().keys().next().unwrap();
        fleet.change(emptier, |changes| changes.empty(id)).unwrap();
        fleet.share_all_tables();
        fleet.drain();
        assert!(fleet.peers.iter().all(|peer| peer.keeper.store().is_whole(blob)), "that is not stable yet");
        fleet.rest();
        fleet.drain();
        assert!(fleet.peers.iter().all(|peer| peer.keeper.store().is_whole(blob) == is_kept));
    }
}

/// Three sites, whose file has been everywhere, and which the operator alone knows to be emptied.
fn just_after_an_emptying() -> (Fleet, Blob) {
    let mut fleet = Fleet::new(0, &[0, 1, 2], vec![FREE; 3]);
    fleet.set_links(&[[0, 1], [1, 2]]);
    let blob = fleet.add(OPERATOR, "ice/a", &[&bytes(100)], IfTaken::Refuse, false).unwrap().contents.file;
    fleet.change(OPERATOR, |changes| changes.trash("ice/a", None)).unwrap();
    fleet.rest();
    fleet.drain();
    let id = *fleet.peers[OPERATOR].keeper.catalog().trash().keys().next().unwrap();
    fleet.change(OPERATOR, |changes| changes.empty(id)).unwrap();
    (fleet, blob)
}

#[test]
fn an_old_proof_takes_no_copy_of_bytes_that_were_added_again() {
    let (mut fleet, blob) = just_after_an_emptying();
    fleet.rest();
    fleet.add(1, "ice/b", &[&bytes(100)], IfTaken::Refuse, false).unwrap();
    fleet.rest();
    fleet.drain();
    assert!(fleet.tables.drop_folder(2, "ice"));
    fleet.restart(2, true);
    assert!(fleet.peers[2].keeper.store().is_whole(blob));
}

#[test]
fn a_copy_that_a_proof_is_about_to_take_makes_nothing_safe() {
    let (mut fleet, blob) = just_after_an_emptying();
    fleet.checkpoint([usize::MAX; 4]);
    fleet.share_among(&[1]);
    let before = fleet.tables.change_count();
    fleet.add(1, "ice/b", &[&bytes(100)], IfTaken::Refuse, false).unwrap();
    fleet.drain();
    fleet.share_among(&[2]);
    fleet.checkpoint([before; 4]);
    assert!(fleet.tidy());
    fleet.share_among(&[2]);
    assert!([OPERATOR, 2].iter().all(|&peer| !fleet.peers[peer].keeper.store().is_whole(blob)));
    assert_eq!(fleet.peers[1].keeper.reach(blob), Some(Reach::ThisPeer));
}
