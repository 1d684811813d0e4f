//! Rivals, crossings and failing reads, step by step.

use crate::fleet::Fleet;
use crate::{FREE, bytes};
use driftline_attachments::catalog::IfTaken;
use driftline_attachments::keeper::{Crew, Progress};
use driftline_protocol::identity::PeerId;
use std::collections::BTreeSet;

fn two_sites() -> Fleet {
    Fleet::new(0, &[0, 1], vec![FREE; 2])
}

fn sizes(fleet: &Fleet) -> Vec<(&str, u64)> {
    let live = fleet.peers[0].keeper.catalog().live().iter();
    live.map(|(path, file)| (path.as_str(), file.entry().contents.file.size())).collect()
}

/// Returns the path at which the loser of `ice/a` is listed. It has one byte.
fn add_rivals(fleet: &mut Fleet) -> String {
    (0..2).for_each(|peer| _ = fleet.add(peer, "ice/a", &[&bytes(peer + 1)], IfTaken::Refuse, false));
    fleet.share_all_tables();
    assert_eq!(sizes(fleet)[0], ("ice/a", 2));
    sizes(fleet)[1].0.into()
}

#[test]
fn a_rival_takes_the_path_that_the_other_leaves() {
    let mut fleet = two_sites();
    add_rivals(&mut fleet);
    fleet.change(0, |changes| changes.trash("ice/a", None)).unwrap();
    assert_eq!(sizes(&fleet), [("ice/a", 1)]);
}

#[test]
fn a_deleted_rival_stays_deleted_when_the_other_is_renamed_meanwhile() {
    let mut fleet = two_sites();
    let rival = add_rivals(&mut fleet);
    fleet.change(0, |changes| changes.trash(&rival, None)).unwrap();
    fleet.change(1, |changes| changes.rename("ice/a", None, "ice/b")).unwrap();
    fleet.settle_strays(0, &[]);
    assert_eq!(sizes(&fleet), [("ice/b", 2)]);
}

#[test]
fn a_replaced_version_is_not_kept_by_a_rename_that_its_replacement_has_left() {
    let mut fleet = two_sites();
    fleet.add(0, "ice/a", &[&bytes(1)], IfTaken::Refuse, false).unwrap();
    fleet.share_all_tables();
    fleet.change(0, |changes| changes.refile_folder("ice", Some("crew"))).unwrap();
    fleet.add(1, "ice/a", &[&bytes(2)], IfTaken::Replace(blake3::hash(&bytes(1))), false).unwrap();
    fleet.change(1, |changes| changes.rename("ice/a", None, "ice/b")).unwrap();
    fleet.settle_strays(0, &[]);
    assert_eq!(sizes(&fleet), [("crew/b", 2)]);
}

#[test]
fn a_folder_that_is_begun_anew_follows_no_rival_rename_of_the_old_one() {
    for (theirs, archived) in [("ice", "old/cores/a"), ("ice/cores", "old/a")] {
        let mut fleet = two_sites();
        fleet.add(0, "ice/cores/a", &[&bytes(1)], IfTaken::Refuse, false).unwrap();
        fleet.share_all_tables();
        fleet.change(0, |changes| changes.refile_folder(theirs, Some("old"))).unwrap();
        fleet.change(1, |changes| changes.refile_folder("ice", Some("old"))).unwrap();
        fleet.add(1, "ice/cores/a", &[&bytes(2)], IfTaken::Refuse, false).unwrap();
        fleet.settle_strays(0, &[]);
        let (new, old): (Vec<_>, Vec<_>) = sizes(&fleet).into_iter().partition(|it| it.1 == 2);
        assert!(new == [("ice/cores/a", 2)] && old.contains(&(archived, 1)), "{new:?} {old:?}");
    }
}

#[test]
fn one_that_was_renamed_and_renamed_back_is_still_the_old_one() {
    let mut fleet = two_sites();
    fleet.add(0, "ice/a", &[&bytes(1)], IfTaken::Refuse, false).unwrap();
    fleet.share_all_tables();
    fleet.change(0, |changes| changes.refile_folder("ice", Some("old"))).unwrap();
    for (from, to) in [("ice", "crew"), ("crew", "ice")] {
        fleet.change(1, |changes| changes.refile_folder(from, Some(to))).unwrap();
    }
    fleet.add(1, "ice/b", &[&bytes(2)], IfTaken::Refuse, false).unwrap();
    fleet.settle_strays(0, &[]);
    assert_eq!(sizes(&fleet), [("old/a", 1), ("old/b", 2)]);
}

#[test]
fn the_last_to_be_deleted_is_the_first_in_the_trash_though_its_deleters_clock_is_behind() {
    let mut fleet = Fleet::new(0, &[0, 1, 1, 1], vec![FREE; 2]);
    fleet.add(3, "ice/a", &[&bytes(1)], IfTaken::Refuse, false).unwrap();
    fleet.add(3, "ice/a", &[&bytes(2)], IfTaken::Replace(blake3::hash(&bytes(1))), false).unwrap();
    fleet.share_all_tables();
    fleet.change(0, |changes| changes.trash("ice/a", None)).unwrap();
    let trash = fleet.peers[0].keeper.catalog().trash_in_order();
    assert_eq!(Vec::from_iter(trash.iter().map(|(_, file)| file.entry().contents.file.size())), [2, 1]);
}

#[test]
fn a_read_that_fails_once_hides_no_file() {
    for (opens_fail, reads_fail) in [(true, false), (false, true)] {
        let mut fleet = two_sites();
        let blob = fleet.add(1, "ice/a", &[&bytes(50_000)], IfTaken::Refuse, false).unwrap().contents.file;
        let volume = fleet.peers[1].disk.0.clone();
        (volume.borrow_mut().opens_fail, volume.borrow_mut().reads_fail) = (opens_fail, reads_fail);
        fleet.peers[1].keeper.suspect(blob);
        (volume.borrow_mut().opens_fail, volume.borrow_mut().reads_fail) = (false, false);
        assert!(fleet.peers[1].keeper.is_held_up());
        fleet.peers[1].keeper.try_again();
        fleet.set_links(&[[0, 1]]);
        fleet.share_all_tables();
        fleet.drain();
        assert_eq!(fleet.peers[0].keeper.progress(blob), Progress::Here);
    }
}

#[test]
fn a_line_that_has_left_stays_ended_however_often_its_heir_changes() {
    let mut fleet = two_sites();
    fleet.add(0, "ice/a", &[&bytes(1)], IfTaken::Refuse, false).unwrap();
    fleet.change(0, |changes| changes.rename("ice/a", None, "crew/0")).unwrap();
    for number in 0..100 {
        fleet
            .change(0, |changes| changes.rename(&format!("crew/{number}"), None, &format!("crew/{}", number + 1)))
            .unwrap();
    }
    assert_eq!(sizes(&fleet), [("crew/100", 1)]);
}

#[test]
fn a_hub_with_no_room_passes_a_file_on() {
    let mut fleet = Fleet::new(0, &[0, 0, 1, 2], vec![FREE; 3]);
    fleet.set_links(&[[0, 1], [0, 2], [0, 3]]);
    fleet.peers[0].disk.0.borrow_mut().is_full = true;
    let blob = fleet.add(2, "ice/a", &[&bytes(2_000_000)], IfTaken::Refuse, false).unwrap().contents.file;
    fleet.share_all_tables();
    (0..50).for_each(|_| assert!(fleet.deliver()));
    fleet.restart(3, false);
    fleet.drain();
    let progress = [0, 1, 3].map(|peer| fleet.peers[peer].keeper.progress(blob));
    assert_eq!(progress, [Progress::NoRoom, Progress::Here, Progress::Here]);
}

#[test]
fn renaming_one_of_two_versions_leaves_the_path_to_the_other() {
    let mut fleet = two_sites();
    fleet.add(0, "ice/a", &[&bytes(9)], IfTaken::Refuse, false).unwrap();
    fleet.share_all_tables();
    for peer in 0..2 {
        fleet.add(peer, "ice/a", &[&bytes(peer + 1)], IfTaken::Replace(blake3::hash(&bytes(9))), false).unwrap();
    }
    fleet.share_all_tables();
    fleet.change(0, |changes| changes.rename("ice/a", None, "ice/b")).unwrap();
    fleet.settle_strays(0, &[]);
    assert_eq!(sizes(&fleet), [("ice/a", 1), ("ice/b", 2)]);
}

#[test]
fn a_new_file_has_no_other_looked_at_again() {
    let mut fleet = two_sites();
    fleet.add(0, "ice/a", &[&bytes(1)], IfTaken::Refuse, false).unwrap();
    fleet.share_all_tables();
    let entry = fleet.add(0, "ice/b", &[&bytes(2)], IfTaken::Refuse, false).unwrap();
    fleet.tables.share(0, 1, Some("ice"), usize::MAX);
    assert_eq!(fleet.read_tables(1), Some(vec![entry]));
}

#[test]
fn a_stray_that_is_deleted_stays_so_though_another_peer_takes_it_through_two_renames() {
    let mut fleet = two_sites();
    fleet.add(1, "ice/a", &[&bytes(1)], IfTaken::Refuse, false).unwrap();
    for (from, to) in [("ice", "crew"), ("crew", "old")] {
        fleet.change(0, |changes| changes.refile_folder(from, Some(to))).unwrap();
    }
    fleet.share_all_tables();
    fleet.change(0, |changes| changes.trash("ice/a", None)).unwrap();
    while fleet.follow_moves(1, &[]) {}
    fleet.settle_strays(0, &[]);
    assert_eq!(sizes(&fleet), []);
}

#[test]
fn a_strays_second_listing_takes_no_path_from_a_later_file() {
    let mut fleet = two_sites();
    fleet.add(1, "ice/a", &[&bytes(1)], IfTaken::Refuse, false).unwrap();
    fleet.change(0, |changes| changes.refile_folder("ice", Some("crew"))).unwrap();
    fleet.add(0, "ice/a", &[&bytes(2)], IfTaken::Refuse, false).unwrap();
    fleet.settle_strays(0, &["ice/d.md".into()]);
    assert!([("crew/a", 1), ("ice/a", 2)].iter().all(|it| sizes(&fleet).contains(it)));
}

fn retire(fleet: &mut Fleet, gone: usize) {
    for peer in (0..fleet.peers.len()).filter(|&it| it != gone) {
        let here = (0..fleet.peers.len()).filter(|&it| fleet.peers[it].site == fleet.peers[peer].site);
        let crew = Crew {
            here: here.map(|it| PeerId(it as u16)).collect(),
            gone: [PeerId(gone as u16)].into(),
            ..Crew::default()
        };
        fleet.peers[peer].keeper.set_crew(crew);
    }
}

#[test]
fn a_retired_laptop_is_no_copy_though_its_site_has_another() {
    for adder in [0, 2] {
        let mut fleet = Fleet::new(0, &[0, 0, 1, 1], vec![FREE; 2]);
        let at_stake = |fleet: &Fleet| [0, 1].map(|peer| fleet.peers[peer].keeper.at_stake().count());
        fleet.add(adder, "ice/a", &[&bytes(9)], IfTaken::Refuse, false).unwrap();
        fleet.share_all_tables();
        fleet.set_links(&[[0, 1], [0, 2]]);
        fleet.drain();
        assert_eq!(at_stake(&fleet), [0, 0]);

        fleet.set_links(&[[0, 1]]);
        retire(&mut fleet, 2);
        fleet.drain();
        assert_eq!(at_stake(&fleet), [1, 1]);

        // The second laptop hears it from its shipmate, when the link is down again.
        for links in [[0, 3], [0, 1]] {
            fleet.set_links(&[links]);
            fleet.drain();
        }
        assert_eq!(at_stake(&fleet), [0, 0]);
    }
}

#[test]
fn a_retirement_casts_no_doubt_on_the_files_of_members_elsewhere() {
    let mut fleet = Fleet::new(0, &[0, 0, 1, 2], vec![FREE; 3]);
    fleet.add(2, "ice/a", &[&bytes(9)], IfTaken::Refuse, false).unwrap();
    fleet.share_all_tables();
    fleet.set_links(&[[0, 1], [0, 2]]);
    fleet.drain();
    fleet.set_links(&[]);
    retire(&mut fleet, 3);
    fleet.drain();
    assert_eq!([0, 1].map(|peer| fleet.peers[peer].keeper.at_stake().count()), [0, 0]);
}

#[test]
fn a_file_that_a_revocation_has_unlisted_is_not_at_stake() {
    for is_revoked in [false, true] {
        let mut fleet = Fleet::new(0, &[0, 1, 1], vec![FREE; 2]);
        fleet.set_links(&[[1, 2]]);
        fleet.add(1, "ice/a", &[&bytes(9)], IfTaken::Refuse, false).unwrap();
        fleet.share_table(1, 2, Some("ice"));
        fleet.drain();
        let (gone, vantage) = (BTreeSet::from([PeerId(1)]), fleet.tables.vantage(2));
        let revoked = if is_revoked { gone.clone() } else { BTreeSet::new() };
        let mate = &mut fleet.peers[2].keeper;
        assert_eq!(mate.at_stake().count(), 1);
        mate.set_crew(Crew { here: [1, 2].map(PeerId).into(), gone, revoked, ..Crew::default() });
        mate.read_tables(vec![(Some("ice".into()), Some(Vec::new()))], vantage);
        mate.advance();
        assert_eq!(mate.at_stake().count(), usize::from(!is_revoked));
    }
}

#[test]
fn a_laptop_that_is_put_back_is_no_copy_of_what_it_had() {
    for adder in [0, 1] {
        let mut fleet = two_sites();
        let blob = fleet.add(adder, "ice/a", &[&bytes(9)], IfTaken::Refuse, false).unwrap().contents.file;
        let warns = |fleet: &Fleet| fleet.peers[0].keeper.at_stake().eq([blob]);
        fleet.share_all_tables();
        fleet.set_links(&[[0, 1]]);
        fleet.drain();
        assert!(!warns(&fleet));
        fleet.set_links(&[]);
        fleet.put_back(1);
        fleet.drain();
        assert!(warns(&fleet));
        fleet.set_links(&[[0, 1]]);
        fleet.drain();
        assert!(!warns(&fleet) && fleet.peers[1].keeper.store().is_whole(blob));
    }
}

#[test]
fn a_site_on_parcels_that_is_put_back_is_no_copy_until_it_has_the_file_again() {
    let mut fleet = two_sites();
    let exchange = |fleet: &mut Fleet| {
        for (from, to) in [(0, 1), (1, 0), (0, 1), (1, 0), (0, 1), (1, 0)] {
            fleet.pack(from, to).iter().for_each(|parcel| _ = fleet.unpack(to, parcel));
        }
        [0, 1].map(|peer| fleet.peers[peer].keeper.at_stake().count())
    };
    let blob = fleet.add(0, "ice/a", &[&bytes(9)], IfTaken::Refuse, false).unwrap().contents.file;
    for _ in 0..2 {
        assert_eq!(exchange(&mut fleet), [1, 0]);
        fleet.peers[1].keeper.request(blob, true).unwrap();
        fleet.advance(1);
        assert_eq!(exchange(&mut fleet), [0, 0]);
        fleet.put_back(1);
    }
    // What it adds afterwards is vouched for too.
    let later = fleet.add(1, "ice/b", &[&bytes(10)], IfTaken::Refuse, false).unwrap().contents.file;
    exchange(&mut fleet);
    fleet.peers[0].keeper.request(later, true).unwrap();
    fleet.advance(0);
    assert_eq!(exchange(&mut fleet), [1, 0]);
    assert!(fleet.peers[0].keeper.at_stake().eq([blob]));
}

#[test]
fn the_ruined_last_copy_of_a_shipmates_file_is_named() {
    let mut fleet = Fleet::new(0, &[0, 1, 1], vec![FREE; 2]);
    fleet.set_links(&[[1, 2]]);
    let blob = fleet.add(1, "ice/a", &[&bytes(90_000)], IfTaken::Refuse, false).unwrap().contents.file;
    fleet.share_all_tables();
    while fleet.deliver() {
        assert_eq!(fleet.peers[2].keeper.ruined().count(), 0, "it is only on its way");
    }
    fleet.replace(1);
    fleet.peers[2].disk.0.borrow_mut().names.remove(&blob.to_string());
    fleet.restart(2, false);
    fleet.drain();
    assert!(fleet.peers[2].keeper.ruined().map(|it| &*it.path).eq(["ice/a"]));
}

#[test]
fn a_file_that_has_crossed_unacknowledged_is_asked_about() {
    let mut fleet = two_sites();
    let blob = fleet.add(1, "ice/a", &[&bytes(9)], IfTaken::Refuse, false).unwrap().contents.file;
    // As 0.10 took an enclosure.
    let draft = fleet.upload(0, &bytes(9)).unwrap();
    fleet.peers[0].keeper.receive(&draft).unwrap();
    fleet.share_all_tables();
    assert!(fleet.peers[1].keeper.at_stake().eq([blob]));
    for (from, to) in [(1, 0), (0, 1)] {
        fleet.pack(from, to).iter().for_each(|parcel| _ = fleet.unpack(to, parcel));
    }
    assert_eq!(fleet.peers[1].keeper.at_stake().count(), 0);
}
