//! What old copies cost: the markers that they hold, and how often they cross a link.

use crate::segments::{SHIP, SHORE, THRESHOLDS, churn, count};
use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::host::Order;
use driftline_lab::scenario::Scenario;
use driftline_lab::sim;
use std::sync::atomic::AtomicU64;

const AWAY: usize = 4;

/// The ship's edit has died. Since then a fifth peer has held cleanup up, and the others have segments.
fn with_a_removed_ship_and_many_markers() -> Fleet {
    let mut fleet = Fleet::new(Plan { thresholds: THRESHOLDS, ..Plan::new(&[0, 1, 2, 3, 4], "Log. Ice ahead. Fog.") });
    fleet.seat(SHORE[0], &SHORE);
    fleet.isolate(&[SHIP]);
    fleet.insert_after(SHIP, "Ice", " floes");
    fleet.insert_after(SHIP, "Fog", " banks");
    fleet.agree(SHORE[0], Order::Remove(vec![SHIP]));
    fleet.delete(SHORE[0], " Ice ahead.");
    assert!(fleet.run_until(|fleet| fleet.markers(SHORE[0]) == 0));
    fleet.stop(AWAY);
    fleet.insert_after(SHORE[0], "Log.", " Calm.");
    fleet.delete(SHORE[0], " Fog.");
    churn(&mut fleet, 20);
    assert!(count(&mut fleet, "compacted into a segment") > 5);
    fleet
}

fn assert_all_show(mut fleet: Fleet, text: &str) {
    fleet.start(AWAY);
    assert!(fleet.run_until(Fleet::is_at_rest));
    fleet.peers().for_each(|peer| assert_eq!(fleet.text(peer), text));
    assert!(count(&mut fleet, "issued again") + count(&mut fleet, "carried for another") >= 2);
    assert_eq!(count(&mut fleet, "segments joined"), 0, "all the markers were loaded");
    fleet.assert_promises_kept();
}

/// The second insert stays behind " Calm." only because the marker of its anchor is there.
#[test]
fn dead_edits_are_placed_by_the_markers_that_they_need_and_no_others_are_loaded() {
    let mut fleet = with_a_removed_ship_and_many_markers();
    fleet.heal();
    assert!(fleet.run_until(|fleet| fleet.reports(SHIP).len() == 2));
    assert_all_show(fleet, "Log. floes Calm. banks");
}

#[test]
fn old_copies_are_refreshed_merged_and_edited_without_all_the_markers() {
    let mut fleet = with_a_removed_ship_and_many_markers();
    fleet.heal();
    fleet.run_to_the_moment(|fleet| count(fleet, "changes withdrawn") > 0);
    SHORE[1..].iter().for_each(|&voter| fleet.stop(voter));
    assert!(fleet.run_until(|fleet| fleet.text(SHORE[0]).contains(" floes")));
    assert!(count(&mut fleet, "old copy refreshed") > 0 && count(&mut fleet, "old copy merged with a shipmate's") > 0);

    fleet.insert_after(SHORE[0], " floes", " to port");
    assert!(fleet.run_until(|fleet| fleet.text(SHIP).contains(" to port")));
    SHORE[1..].iter().for_each(|&voter| fleet.start(voter));
    assert_all_show(fleet, "Log. floes to port Calm. banks");
}

#[test]
fn the_segments_that_a_ship_is_sent_are_decoded_off_its_thread() {
    let mut fleet = with_a_removed_ship_and_many_markers();
    fleet.heal();
    assert!(fleet.run_until(|fleet| fleet.reports(SHIP).len() == 2));
    let steps = count(&mut fleet, "base by root and segments") + count(&mut fleet, "base extended by segments");
    assert!(steps > 1 && count(&mut fleet, "segments decoded as a job") >= steps);
    assert_all_show(fleet, "Log. floes Calm. banks");
}

#[test]
fn a_withdrawal_reads_only_the_journals_that_may_have_a_dead_change() {
    let (mut fleet, [base, ship]) = Fleet::with_text([0, 1], "Log. Ice ahead.");
    fleet.seat(base, &[base]);
    let others = ["fuel", "roster", "stores"];
    others.into_iter().for_each(|doc| fleet.create(base, doc));
    assert!(fleet.run_until(|fleet| others.iter().all(|doc| fleet.read(ship, doc).is_some())));
    fleet.isolate(&[ship]);
    fleet.insert_after(ship, "Ice", " floes");
    fleet.stop(ship);
    assert!(others.iter().all(|doc| fleet.journal_bytes_on_disk(ship, doc) > 0));
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.delete(base, " Ice ahead.");
    assert!(fleet.run_until(|fleet| fleet.markers(base) == 0));
    fleet.heal();
    fleet.start(ship);
    assert!(fleet.run_until(|fleet| fleet.text(base) == "Log. floes"));
    assert!((1..others.len() as u64).contains(&count(&mut fleet, "journal searched for dead changes")));
    fleet.assert_promises_kept();
}

#[test]
fn while_the_council_is_silent_each_old_copy_reaches_each_peer_about_once() {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/old-copies.toml")).unwrap();
    let report = sim::run(&scenario, 2, &AtomicU64::new(0));
    assert!(report.passed, "{report}");
    let count = |what: &str| report.notes["counts"][what].as_u64().unwrap_or(0);
    let (sent, merged) = (count("old copy sent"), count("old copy merged with a shipmate's"));
    assert!(merged > 100 && sent <= merged * 3 / 2, "{sent} were sent, and {merged} merged");
}
