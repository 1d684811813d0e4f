//! Bases that keep their markers in segments, while a member is away.

use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::api::Lost;
use driftline_protocol::config::Thresholds;
use driftline_protocol::store::{Harm, Kind, Region};
use driftline_text::Splice;
use driftline_text::work::{Step, Work};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::time::Duration;

pub const SHORE: [usize; 3] = [0, 1, 2];
pub const SHIP: usize = 3;
pub const THRESHOLDS: Thresholds =
    Thresholds { segment_markers: 10, segment_bytes: 60, limits: Thresholds::USUAL.limits, ..Thresholds::TINY };

pub fn count(fleet: &mut Fleet, what: &str) -> u64 {
    fleet.counts().get(what).copied().unwrap_or(0)
}

/// Each round leaves markers, and a checkpoint covers it.
pub fn churn(fleet: &mut Fleet, rounds: usize) {
    for round in 0..rounds {
        let words = format!(" wind {round} kn, drifting snow");
        fleet.append(SHORE[0], &words);
        fleet.settle();
        fleet.delete(SHORE[1], &words);
    }
    fleet.settle();
}

/// The ship leaves after a few rounds with a fifth peer away, so the text that it last saw lies in a segment.
fn with_a_ship_away(thresholds: Thresholds) -> Fleet {
    let mut fleet = Fleet::new(Plan { thresholds, ..Plan::new(&[0, 1, 2, 3, 4], "Log.") });
    fleet.agree(SHORE[0], Order::SetVoters(SHORE.into()));
    fleet.settle();
    fleet.stop(4);
    churn(&mut fleet, 3);
    fleet.append(SHORE[0], " Ice ahead.");
    fleet.settle();
    fleet.isolate(&[SHIP]);
    fleet.insert_after(SHIP, "Ice", " floes");
    fleet.append(SHORE[0], " Calm.");
    fleet.delete(SHORE[0], " Ice ahead.");
    churn(&mut fleet, 20);
    assert!(count(&mut fleet, "compacted into a segment") > 5);
    fleet
}

fn assert_all_is_cleaned(mut fleet: Fleet) {
    fleet.heal();
    fleet.start(4);
    assert!(fleet.run_until(Fleet::is_at_rest));
    for peer in fleet.peers() {
        assert_eq!((fleet.text(peer), fleet.markers(peer)), ("Log. floes Calm.".into(), 0));
        fleet.stop(peer);
        assert_eq!(fleet.segments_on_disk(peer), [0; 0]);
        fleet.start(peer);
    }
    fleet.assert_promises_kept();
}

#[test]
fn a_late_edit_lands_beside_a_marker_that_is_only_on_disk_and_nobody_loads_them_all() {
    let mut fleet = with_a_ship_away(THRESHOLDS);
    fleet.toggle_watch(SHORE[2], Fleet::LOG, true);
    fleet.heal();
    fleet.settle();
    assert_eq!([fleet.text(SHORE[2]), fleet.text(SHIP)], ["Log. floes Calm."; 2]);
    assert_eq!(fleet.markers(SHIP), fleet.markers(SHORE[0]));
    assert!(count(&mut fleet, "segments sent as one step of several") > 1);
    assert_eq!(count(&mut fleet, "segments joined") + count(&mut fleet, "segments did not fit"), 0);
    assert_all_is_cleaned(fleet);
}

/// The markers that the ship's keys name lie in many segments.
#[test]
fn a_bystander_finds_the_markers_for_late_keys_over_many_turns() {
    let (segment_markers, segment_bytes, turn) = (1000, 10_000, Duration::from_millis(1));
    let thresholds =
        Thresholds { segment_markers, segment_bytes, turn, view_bytes: 0, many_markers: 1000, ..Thresholds::USUAL };
    let mut fleet =
        Fleet::new(Plan { thresholds, audit_chance: 0.0, ..Plan::new(&[0, 1, 2, 3], &"calm ".repeat(600)) });
    let (hub, station, away, mut rng) = (0, 1, 2, SmallRng::seed_from_u64(1));
    fleet.seat(hub, &[hub]);
    fleet.stop(away);
    fleet.toggle_watch(station, Fleet::LOG, true);
    let mut retype = |fleet: &mut Fleet| {
        for _ in 0..24 {
            let key = |_| Splice {
                position: rng.random_range(0..3000),
                deleted: 1,
                inserted: ["a", " "][rng.random_range(0..2)].into(),
            };
            let now = fleet.read(hub, Fleet::LOG).unwrap();
            assert!(fleet.edit(hub, &now, (0..500).map(key).collect()));
            fleet.settle();
        }
    };
    retype(&mut fleet);
    fleet.isolate(&[SHIP]);
    (0..10).for_each(|at| fleet.splice(SHIP, 300 * at + 9..300 * at + 9, "Z"));
    retype(&mut fleet);

    let cost = fleet.costs(|fleet| {
        fleet.heal();
        fleet.settle();
    })[station];
    assert_eq!(fleet.watched_text(station, Fleet::LOG), Some(fleet.text(SHIP)));
    assert_eq!(fleet.text(station).matches('Z').count(), 10);
    let decoding = |work: Work| work.times().find(|it| it.0 == Step::CodedByte).unwrap().1;
    let [longest, all] = [cost.longest_turn, cost.work].map(decoding);
    assert!(5 * longest < all, "{longest:?} of {all:?}");

    // Those keys come to this one in a segment.
    retype(&mut fleet);
    let cost = fleet.costs(|fleet| {
        fleet.start(away);
        fleet.settle();
    })[away];
    assert_eq!(fleet.text(away), fleet.text(hub));
    let longest = decoding(cost.longest_turn);
    assert!(5 * longest < all, "{longest:?} of {all:?} while it caught up");
}

#[test]
fn jobs_make_the_segments_and_the_summaries_of_those_that_arrive() {
    let mut fleet = with_a_ship_away(THRESHOLDS);
    let [used, compacted] = ["prepared compaction used", "compacted into a segment"].map(|it| count(&mut fleet, it));
    assert!(2 * used > compacted, "{used} of {compacted}");
    let before = count(&mut fleet, "summaries from a job");
    fleet.heal();
    fleet.settle();
    assert!(count(&mut fleet, "summaries from a job") > before + 1);
    assert_all_is_cleaned(fleet);
}

#[test]
fn a_preview_keeps_the_marker_of_a_delete_that_waited_on_the_link() {
    let mut fleet = with_a_ship_away(THRESHOLDS);
    fleet.heal();
    fleet.settle();
    assert_eq!(count(&mut fleet, "preview refused"), 0);
    assert!(count(&mut fleet, "preview made from summaries") > 0 && count(&mut fleet, "preview") > 0);
    assert_all_is_cleaned(fleet);
}

#[test]
fn a_ship_that_refuses_a_preview_is_sent_steps() {
    let mut fleet = with_a_ship_away(Thresholds { long_journal_bytes: 0, ..THRESHOLDS });
    let before = count(&mut fleet, "base extended by segments");
    fleet.heal();
    fleet.settle();
    assert!(count(&mut fleet, "preview refused for a long journal") > 0);
    assert!(count(&mut fleet, "base extended by segments") > before + 1);
    assert_all_is_cleaned(fleet);
}

#[test]
fn a_ship_that_crashes_between_two_steps_goes_on_from_there() {
    let mut fleet = with_a_ship_away(THRESHOLDS);
    let before = count(&mut fleet, "base extended by segments");
    fleet.heal();
    fleet.run_to_the_moment(|fleet| count(fleet, "base extended by segments") > before);
    let roots = count(&mut fleet, "base by root and segments");
    fleet.crash(SHIP, Crash::Kill);
    fleet.start(SHIP);
    fleet.settle();
    assert_eq!(count(&mut fleet, "base by root and segments"), roots);
    assert_all_is_cleaned(fleet);
}

#[test]
fn stable_segments_lose_their_markers_while_another_member_is_still_behind() {
    let mut fleet = with_a_ship_away(THRESHOLDS);
    let before = fleet.markers(SHORE[0]);
    fleet.start(4);
    fleet.settle();
    assert!(fleet.run_until(|fleet| fleet.markers(SHORE[0]) < before));
    assert!(count(&mut fleet, "stable segments settled") > 0 && fleet.markers(SHORE[0]) > before / 2);
    assert_all_is_cleaned(fleet);
}

#[test]
fn damaged_segments_come_again_from_a_neighbour() {
    let mut fleet = with_a_ship_away(THRESHOLDS);
    fleet.stop(SHORE[2]);
    let slots = fleet.segments_on_disk(SHORE[2]).into_iter().map(|number| Region::Slot(Kind::Segment.slot(number)));
    assert!(fleet.damage(SHORE[2], Harm::FlipBit, &Vec::from_iter(slots)));
    fleet.start(SHORE[2]);
    assert!(fleet.run_until(|fleet| fleet.read(SHORE[2], Fleet::LOG).is_some_and(|it| it.text == "Log. Calm.")));
    assert!(count(&mut fleet, "damaged base") > 0);
    assert_all_is_cleaned(fleet);
}

#[test]
fn a_view_that_is_built_thin_just_before_a_purge_ends_with_no_markers() {
    let thresholds = Thresholds { many_markers: 8, ..Thresholds::USUAL };
    let mut fleet = Fleet::new(Plan { thresholds, audit_chance: 0.0, ..Plan::new(&[0, 1], "Log.") });
    fleet.settle();
    for round in 0..6 {
        let words = format!(" wind {round} kn");
        fleet.append(0, &words);
        fleet.delete(0, &words);
    }
    let all = fleet.inspect(0, |it| it.have().clone()).unwrap();
    let is_stable = |fleet: &mut Fleet| fleet.inspect(1, |it| it.ledger().unwrap().stable().cut.includes(&all));
    fleet.run_to_the_moment(|fleet| is_stable(fleet).unwrap());
    let thinned = count(&mut fleet, "long journal thinned");
    fleet.toggle_watch(1, Fleet::LOG, true);
    assert!(count(&mut fleet, "long journal thinned") > thinned);
    fleet.settle();
    assert_eq!(fleet.markers(1), 0);
    fleet.assert_promises_kept();
}

/// The first peer is the only voter.
fn with_ice_ahead() -> (Fleet, [usize; 3]) {
    let mut fleet = Fleet::new(Plan { thresholds: THRESHOLDS, ..Plan::new(&SHORE, "Log. Ice ahead.") });
    fleet.seat(SHORE[0], &SHORE[..1]);
    (fleet, SHORE)
}

fn churn_alone(fleet: &mut Fleet, peer: usize) {
    for _ in 0..8 {
        fleet.append(peer, " wind 9 kn, drifting snow");
        fleet.delete(peer, " wind 9 kn, drifting snow");
        fleet.settle();
    }
}

fn make_segments_and_lose_their_list(fleet: &mut Fleet, peer: usize) {
    churn_alone(fleet, peer);
    fleet.stop(peer);
    let list = Kind::Segments.slot(fleet.number_on_disk(peer, Fleet::LOG));
    assert!(fleet.damage(peer, Harm::Vanish, &[Region::BothCopies(list)]));
    fleet.start(peer);
    // A disk that has lost blobs does not vote.
    fleet.agree(peer, Order::RestoreCouncil);
    fleet.settle();
}

fn assert_is_pieced_together(fleet: &mut Fleet, peers: &[usize], text: &str) {
    assert!(fleet.run_until(|fleet| count(fleet, "document pieced together") > 0));
    fleet.settle();
    peers.iter().for_each(|&peer| assert_eq!(fleet.text(peer), text));
}

#[test]
fn a_root_that_has_lost_its_segments_gives_way_to_a_newer_remnant() {
    let (mut fleet, peers @ [ada, bo, cy]) = with_ice_ahead();
    fleet.stop(cy);
    churn_alone(&mut fleet, ada);
    fleet.delete(ada, " Ice ahead.");
    fleet.append(ada, " Calm.");
    fleet.settle();
    fleet.stop(bo);
    make_segments_and_lose_their_list(&mut fleet, ada);
    [bo, cy].into_iter().for_each(|peer| fleet.start(peer));
    assert_is_pieced_together(&mut fleet, &peers, "Log. Calm.");
    fleet.assert_promises_kept();
}

#[test]
fn a_root_that_has_lost_its_segments_outlasts_an_older_remnant_and_names_its_loss() {
    let (mut fleet, peers @ [ada, bo, cy]) = with_ice_ahead();
    [bo, cy].into_iter().for_each(|peer| fleet.stop(peer));
    let calm = " Calm.".repeat(20);
    fleet.append(ada, &calm);
    fleet.settle();
    churn_alone(&mut fleet, ada);
    fleet.delete(ada, " Ice ahead.");
    make_segments_and_lose_their_list(&mut fleet, ada);
    [bo, cy].into_iter().for_each(|peer| fleet.start(peer));
    // No disk has that delete any longer.
    assert_is_pieced_together(&mut fleet, &peers, &format!("Log. Ice ahead.{calm}"));
    assert!(fleet.losses(ada).iter().any(|it| it.what == Lost::Unknown && it.doc.as_deref() == Some(Fleet::LOG)));
    fleet.assert_promises_kept();
}

#[test]
fn a_root_that_has_lost_its_segments_is_newer_by_a_delete_that_it_has_purged() {
    let (mut fleet, [ada, bo, cy]) = with_ice_ahead();
    fleet.stop(bo);
    fleet.agree(ada, Order::Remove(vec![bo]));
    fleet.delete(cy, " Ice ahead.");
    fleet.run_for(Duration::from_secs(3 * 3600));
    fleet.stop(cy);
    make_segments_and_lose_their_list(&mut fleet, ada);
    fleet.agree(ada, Order::Retire(vec![cy]));
    fleet.start(bo);
    assert_is_pieced_together(&mut fleet, &[ada, bo], "Log.");
    fleet.assert_promises_kept();
}

#[test]
fn the_text_of_segments_whose_list_is_lost_is_handed_back() {
    crate::rules::the_story_needs(driftline_rules::Rule::KeepUnlisted, || {
        for harm in [Harm::Vanish, Harm::FlipBit] {
            let (mut fleet, [ada, bo, cy]) = with_ice_ahead();
            [bo, cy].into_iter().for_each(|peer| fleet.stop(peer));
            churn_alone(&mut fleet, ada);
            fleet.append(ada, " Crevasse at 12 km.");
            churn_alone(&mut fleet, ada);
            fleet.stop(ada);
            let list = Kind::Segments.slot(fleet.number_on_disk(ada, Fleet::LOG));
            assert!(fleet.damage(ada, harm, &[Region::BothCopies(list)]));
            fleet.start(ada);
            assert!(fleet.losses(ada).iter().any(|it| it.what == Lost::Text(" Crevasse at 12 km.".into())));
        }
    });
}

#[test]
fn a_give_up_hands_back_the_text_of_the_segments_that_follow_the_damage() {
    let (mut fleet, [ada, bo, cy]) = with_ice_ahead();
    [bo, cy].into_iter().for_each(|peer| fleet.stop(peer));
    churn_alone(&mut fleet, ada);
    fleet.append(ada, " Crevasse at 12 km.");
    churn_alone(&mut fleet, ada);
    fleet.stop(ada);
    let root = Kind::Base.slot(fleet.number_on_disk(ada, Fleet::LOG));
    assert!(fleet.damage(ada, Harm::FlipBit, &[Region::Slot(root)]));
    let is_it = |it| matches!(it, driftline_protocol::Salvaged::Loose { text, .. } if text == " Crevasse at 12 km.");
    assert!(fleet.examine(ada).salvage().any(is_it));
    fleet.start(ada);
    assert!(fleet.read(ada, Fleet::LOG).is_none());
    fleet.agree(ada, Order::RestoreCouncil);
    fleet.agree(ada, Order::Retire(vec![bo, cy]));
    fleet.agree(ada, Order::GiveUp(Fleet::LOG.into()));
    fleet.settle();
    assert!(fleet.losses(ada).iter().any(|it| it.what == Lost::Text(" Crevasse at 12 km.".into())));
}

/// The camp's base is older than the crevasse. The base pieces the log together from that, and the ship takes its copy.
#[test]
fn a_write_off_hands_back_the_text_of_the_segments_that_follow_the_damage() {
    let (mut fleet, [base, ship, camp, away]) =
        (Fleet::new(Plan { thresholds: THRESHOLDS, ..Plan::new(&[0, 1, 2, 3], "Log.") }), [0, 1, 2, 3]);
    fleet.seat(base, &[base]);
    fleet.stop(away);
    fleet.isolate(&[camp]);
    churn(&mut fleet, 5);
    fleet.append(base, " Crevasse at 12 km.");
    churn(&mut fleet, 10);
    [base, ship].into_iter().for_each(|peer| fleet.stop(peer));
    for peer in [base, ship] {
        let root = Kind::Base.slot(fleet.number_on_disk(peer, Fleet::LOG));
        assert!(fleet.damage(peer, Harm::FlipBit, &[Region::Slot(root)]));
        fleet.start(peer);
        fleet.read(peer, Fleet::LOG);
    }
    fleet.heal();
    fleet.settle();
    crate::homecoming::force_a_write_off(&mut fleet, base);
    for peer in [base, ship] {
        let losses = fleet.losses(peer);
        assert!(
            losses.iter().any(|it| matches!(&it.what, Lost::Text(text) if text.contains(" Crevasse at 12 km."))),
            "{peer}: {losses:?}"
        );
    }
}

#[test]
fn a_removed_ship_comes_home_without_loading_all_the_markers() {
    let mut fleet = with_a_ship_away(THRESHOLDS);
    fleet.agree(SHORE[0], Order::Remove(vec![SHIP]));
    fleet.heal();
    assert!(fleet.run_until(|fleet| !fleet.reports(SHIP).is_empty()));
    fleet.settle();
    assert!(count(&mut fleet, "segments joined") == 0, "all its markers were loaded");
}
