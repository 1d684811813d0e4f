//! A folder leaves a disk only while another has it, and that one knows if it is the last.

use crate::folders::{BASE, CREW, ICE, append, fleet, fleet_of, text};
use crate::last_copies::carries_for;
use crate::lost_cut::write_offs;
use crate::names::write;
use crate::rules::the_story_needs;
use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::fuzz::deletions;
use driftline_lab::host::{Backup, Order};
use driftline_rules::Rule;
use std::time::Duration;

pub const CAMP: usize = 1;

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
    the_story_needs(Rule::LeaveOnWord, || (0..40).for_each(|seed| deletions::drops(seed, false)));
}

#[test]
fn random_emptyings_take_only_what_was_seen() {
    the_story_needs(Rule::EmptyOnlyWhatWasSeen, || (0..60).for_each(|seed| deletions::emptyings(seed, false)));
}

const HUT: usize = 2;
pub const NEWCOMER: usize = 3;

/// The camp holds `ice`, the hut `crew`, and only the base has `stores`. The base goes, and the camp restores the council.
pub fn restored_by_a_camp(is_hut_there: bool) -> Fleet {
    let mut fleet = fleet_of(Plan { founders: 3, ..Plan::new(&[0, 1, 2, 3], "") }, &[CAMP]);
    write(&mut fleet, BASE, "stores/fuel", "9 drums");
    fleet.choose_folders(HUT, Some(&["crew"]));
    assert!(fleet.run_until(|fleet| !fleet.holds(HUT, ICE) && fleet.is_at_rest()));
    [BASE, HUT].into_iter().filter(|&peer| peer == BASE || !is_hut_there).for_each(|peer| fleet.stop(peer));
    append(&mut fleet, CAMP, ICE, ", blue");
    restore(&mut fleet);
    assert_eq!((fleet.voters(CAMP), write_offs(&mut fleet, CAMP)), (Some(vec![CAMP]), Some(0)));
    fleet
}

pub fn restore(fleet: &mut Fleet) {
    fleet.run_for(Duration::from_secs(600));
    fleet.agree(CAMP, Order::RestoreCouncil);
    fleet.run_for(Duration::from_secs(3600));
}

fn texts(fleet: &mut Fleet, peer: usize) -> [String; 3] {
    fleet.run_for(Duration::from_secs(3600));
    [ICE, CREW, "stores/fuel"].map(|doc| text(fleet, peer, doc).unwrap_or_default())
}

#[test]
fn a_camp_restores_the_council_and_a_new_base_gets_every_folder_that_a_camp_had() {
    for (is_hut_there, joins_early) in [(true, false), (true, true), (false, false)] {
        let mut fleet = restored_by_a_camp(is_hut_there);
        if joins_early {
            fleet.join(NEWCOMER, CAMP);
        }
        restore(&mut fleet);
        if !joins_early {
            fleet.join(NEWCOMER, CAMP);
        }
        fleet.start(HUT);
        assert_eq!(texts(&mut fleet, NEWCOMER), ["12 m, blue", "Bo", ""], "{is_hut_there} {joins_early}");
        assert_eq!(fleet.losses(HUT).is_empty(), is_hut_there, "only an absent camp has to put its text back");
        fleet.start(BASE);
        assert_eq!(texts(&mut fleet, NEWCOMER), ["12 m, blue", "Bo", "9 drums"]);
        fleet.assert_promises_kept();
    }
}

#[test]
fn nothing_is_written_off_if_the_base_returns_to_a_council_that_a_camp_has_restored() {
    let mut fleet = restored_by_a_camp(true);
    append(&mut fleet, HUT, CREW, ", Cy");
    fleet.run_for(Duration::from_secs(600));
    fleet.start(BASE);
    assert_eq!(texts(&mut fleet, BASE), ["12 m, blue", "Bo, Cy", "9 drums"]);
    assert_eq!(write_offs(&mut fleet, BASE), Some(0));
    fleet.assert_promises_kept();
}

#[test]
fn a_base_that_returns_to_such_a_council_on_an_empty_disk_gets_the_camps_folders() {
    let mut fleet = restored_by_a_camp(true);
    fleet.restore_copy(BASE, &Backup::default());
    fleet.start(BASE);
    restore(&mut fleet);
    assert_eq!(texts(&mut fleet, BASE), ["12 m, blue", "Bo", ""]);
}

#[test]
fn an_erasure_reaches_the_reports_of_a_camp_that_has_dropped_the_folder() {
    let (mut fleet, _) = camp_with_a_rota(&[0, 1]);
    fleet.isolate(&[CAMP]);
    fleet.agree(BASE, Order::Remove(vec![CAMP]));
    append(&mut fleet, CAMP, CREW, " hunter2");
    append(&mut fleet, CAMP, ICE, ", 13 m");
    crate::names::meet(&mut fleet);
    fleet.choose_folders(CAMP, Some(&["ice"]));
    assert!(fleet.run_until(|fleet| !fleet.holds(CAMP, CREW)));
    assert!(fleet.erase_history(BASE, CREW));
    fleet.settle();
    let mut quotes = Vec::from_iter(fleet.reports(CAMP).into_iter().map(|it| it.text));
    quotes.sort();
    assert_eq!(quotes, [", 13 m", "…"]);
    fleet.assert_promises_kept();
}
