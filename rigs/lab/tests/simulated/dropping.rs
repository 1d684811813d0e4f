//! A folder leaves a disk only while another has it, and that one knows if it is the last.

use crate::folders::{BASE, CREW, append, fleet, text};
use crate::last_copies::carries_for;
use crate::rules::the_story_needs;
use driftline_lab::fleet::Fleet;
use driftline_lab::fuzz::deletions;
use driftline_lab::host::{Backup, Order};
use driftline_rules::Rule;
use std::time::Duration;

const CAMP: usize = 1;

/// The camp has written in `crew`, long ago. The base's backup is older.
fn camp_with_a_rota(sites: &[usize]) -> (Fleet, Backup) {
    let mut fleet = fleet(sites, &[]);
    fleet.choose_folders(CAMP, Some(&["ice", "crew"]));
    fleet.settle();
    let backup = fleet.backup(BASE);
    (CAMP + 1..sites.len()).for_each(|ship| fleet.stop(ship));
    append(&mut fleet, CAMP, CREW, ", Cy");
    fleet.run_for(Duration::from_secs(86_400));
    (fleet, backup)
}

#[test]
fn a_camp_keeps_a_folder_until_a_base_that_has_lost_its_disk_has_it_again() {
    the_story_needs(Rule::LeaveOnWord, || {
        for is_empty in [false, true] {
            let (mut fleet, backup) = camp_with_a_rota(&[0, 1]);
            fleet.restore_copy(BASE, &if is_empty { Backup::default() } else { backup });
            fleet.choose_folders(CAMP, Some(&["ice"]));
            fleet.run_for(Duration::from_secs(3600));
            assert!(fleet.holds(CAMP, CREW));
            fleet.start(BASE);
            fleet.settle();
            if fleet.needs_restoring(BASE) {
                fleet.agree(BASE, Order::RestoreCouncil);
            }
            assert!(fleet.run_until(|fleet| !fleet.holds(CAMP, CREW)));
            assert_eq!(text(&mut fleet, BASE, CREW).unwrap(), "Bo, Cy");
        }
    });
}

#[test]
fn a_base_names_a_camp_that_may_have_dropped_its_edits_until_another_full_peer_has_them() {
    for sites in [&[0, 1][..], &[0, 1, 2]] {
        let (mut fleet, _) = camp_with_a_rota(sites);
        fleet.choose_folders(CAMP, Some(&["ice"]));
        assert!(fleet.run_until(|fleet| !fleet.holds(CAMP, CREW)));
        assert_eq!(carries_for(&mut fleet, BASE), [CAMP]);
        if sites.len() > 2 {
            fleet.start(2)
        } else {
            fleet.choose_folders(CAMP, None)
        }
        assert!(fleet.run_until(|fleet| carries_for(fleet, BASE).is_empty()));
    }
}

#[test]
fn random_drops_beside_old_and_empty_disks_lose_nothing() {
    the_story_needs(Rule::LeaveOnWord, || (0..40).for_each(deletions::drops));
}

#[test]
fn random_emptyings_take_only_what_was_seen() {
    the_story_needs(Rule::EmptyOnlyWhatWasSeen, || (0..60).for_each(deletions::emptyings));
}

/// It should go on with the folders that the camp holds.
#[test]
fn known_issue_a_camp_cannot_restore_the_council_once_the_last_full_peer_is_gone() {
    let mut fleet = fleet(&[0, 1], &[CAMP]);
    fleet.stop(BASE);
    fleet.run_for(Duration::from_secs(3600));
    fleet.order(CAMP, Order::RestoreCouncil);
    fleet.run_for(Duration::from_secs(3600));
    assert_eq!(fleet.inspect(CAMP, |it| it.ledger().unwrap().voters().contains(&it.me().unwrap())), Some(false));
    assert_eq!(text(&mut fleet, CAMP, "ice/core").unwrap(), "12 m");
}
