//! Rivals, crossings and failing reads, step by step.

use crate::fleet::Fleet;
use crate::{FREE, bytes};
use driftline_attachments::catalog::IfTaken;
use driftline_attachments::keeper::Progress;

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
