//! A crew that hears of its removal, in a contact too short to be admitted again, goes on as one that has not heard.

use crate::reports::{call_ashore, fleet_with_a_vessel, hear_from, outcomes, remove_and_outrun, run_until_caught_up};
use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::api::{MovedBy, Outcome};
use driftline_protocol::ledger::Standing;
use driftline_protocol::store::{Harm, Region};
use driftline_protocol::wait::{Cause, Work};
use driftline_rules::Rule;
use driftline_text::Splice;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::time::Duration;

const A_MOMENT: Duration = Duration::from_secs(20);

/// Each start that writes is a stream, and makes the ledger's update longer.
fn lengthen_the_ledger(fleet: &mut Fleet, peer: usize, starts: u32) {
    for _ in 0..starts {
        fleet.crash(peer, Crash::Kill);
        fleet.start(peer);
        fleet.append(peer, ".");
    }
}

#[test]
fn a_removed_crew_goes_on_syncing_though_cleanup_has_passed_it() {
    for (sites, keeps_contact) in [([3, 3, 3], false), ([3, 3, 3], true), ([3, 5, 6], false)] {
        let (mut fleet, [base, _, _, camp, crew @ ..]) =
            Fleet::with_text([0, 1, 2, 4, sites[0], sites[1], sites[2]], "Day 1. Fog.");
        fleet.seat(base, &[0, 1, 2]);
        fleet.isolate(&crew);
        fleet.append(crew[1], " Ice.");
        fleet.agree(base, Order::Remove(crew.to_vec()));
        fleet.delete(base, " Fog.");
        fleet.settle();
        assert_eq!(fleet.markers(base), 0);

        hear_from(&mut fleet, camp, &crew);
        if !keeps_contact {
            fleet.isolate(&crew);
        }
        for (peer, words) in crew.into_iter().zip([" Fire", " in the", " hold."]) {
            fleet.crash(peer, Crash::PowerLoss);
            fleet.start(peer);
            fleet.append(peer, words);
            fleet.run_for(A_MOMENT);
        }
        assert_eq!(crew.map(|peer| fleet.text(peer)), ["Day 1. Fog. Ice. Fire in the hold."; 3]);
        assert!(!fleet.read(crew[2], Fleet::LOG).unwrap().confirmed, "shipmates cannot vouch for each other");

        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.text(base), "Day 1. Ice. Fire in the hold.");
        assert_eq!(
            outcomes(&mut fleet, crew[1]),
            [(" Ice.".into(), Outcome::Moved), (" in the".into(), Outcome::Moved)]
        );
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_removed_crew_shuts_out_a_thief_at_once() {
    let (mut fleet, [base, _, _, camp, ship, mate, stolen]) = Fleet::with_text([0, 1, 2, 4, 3, 3, 3], "Day 1.");
    fleet.seat(base, &[0, 1, 2]);
    fleet.isolate(&[ship, mate, stolen]);
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.agree(base, Order::Revoke(vec![stolen]));
    fleet.splice(stolen, 0..6, "thief");
    fleet.settle();
    assert_eq!(fleet.text(mate), "thief");

    hear_from(&mut fleet, camp, &[ship, mate]);
    fleet.append(ship, " At sea.");
    fleet.run_for(A_MOMENT);
    assert_eq!(fleet.text(mate), "Day 1. At sea.");
    assert_eq!(outcomes(&mut fleet, mate), [("thief".into(), Outcome::Refused)]);
    fleet.assert_promises_kept();
}

#[test]
fn a_crewmate_that_has_discarded_more_is_sent_nothing_that_names_its_markers() {
    one_was_removed_before_the_other();
    assert!(Rule::CrewAgrees.dropped(|| std::panic::catch_unwind(one_was_removed_before_the_other)).is_err());
}

fn one_was_removed_before_the_other() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[mate]);
    fleet.append(mate, " Ice.");
    fleet.agree(base, Order::Remove(vec![mate]));
    fleet.delete(base, " Fog.");
    fleet.settle();
    assert_eq!(fleet.markers(ship), 0);
    fleet.isolate(&[ship]);
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.settle();

    hear_from(&mut fleet, camp, &[ship]);
    fleet.isolate(&[ship]);
    hear_from(&mut fleet, camp, &[mate]);
    fleet.connect(&[ship, mate]);
    fleet.splice(ship, 0..0, "Log. ");
    fleet.settle();
    let stranded = [ship, mate].map(|peer| fleet.inspect(peer, |it| it.health().stranded));
    assert_eq!(stranded, [Some(1); 2], "it comes with the mate's old copy, and enters no journal");
    assert_eq!([fleet.text(ship), fleet.text(mate)], ["Log. Day 1. Ice."; 2]);
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Log. Day 1. Ice.");
    fleet.assert_promises_kept();
}

#[test]
fn a_member_and_a_removed_peer_keep_the_link_that_is_bringing_the_news() {
    for kbit in [2, 4] {
        let mut fleet =
            Fleet::new(Plan { site_kbit: vec![10_000, 9_000, kbit, kbit], ..Plan::new(&[0, 1, 2, 3], "Fog.") });
        let [base, camp, ship, sledge] = [0, 1, 2, 3];
        fleet.weather.latency = Duration::from_millis(50);
        fleet.seat(base, &[base]);
        fleet.isolate(&[sledge]);
        lengthen_the_ledger(&mut fleet, camp, 400);
        fleet.settle();
        fleet.isolate(&[ship]);
        fleet.agree(base, Order::Remove(vec![ship]));
        hear_from(&mut fleet, camp, &[ship]);
        fleet.isolate(&[ship]);
        fleet.settle();
        fleet.connect(&[ship, sledge]);
        let links_made = |fleet: &mut Fleet| fleet.counts().get("parent replaced").copied().unwrap_or(0);
        let before = links_made(&mut fleet);
        fleet.run_to_the_moment(|fleet| fleet.standing(sledge, ship) == Some(Standing::Removed));
        assert!(links_made(&mut fleet) <= before + 1, "each took the other for its parent, at {kbit} kbit/s");
    }
}

#[test]
fn a_crew_of_four_hears_of_its_removal_about_as_soon_as_one_peer_would() {
    let time_to_hear = |sites: &[usize]| {
        let mut fleet = Fleet::new(Plan { site_kbit: vec![2, 10_000], ..Plan::new(sites, "Fog.") });
        let (base, crew) = (0, Vec::from_iter(1..sites.len()));
        fleet.seat(base, &[base]);
        fleet.isolate(&crew);
        fleet.agree(base, Order::Remove(crew.clone()));
        lengthen_the_ledger(&mut fleet, base, 1000);
        fleet.settle();
        // A peer may be a member again within the second, so its standing does not show that it has heard.
        let read = |fleet: &mut Fleet, peer| fleet.inspect(peer, |it| it.ledger().map(|ledger| ledger.index()));
        let with_the_removal = read(&mut fleet, base);
        fleet.connect(&Vec::from_iter(0..sites.len()));
        let (mut unaware, mut seconds) = (crew, 0);
        while !unaware.is_empty() && seconds < 3600 {
            fleet.run_for(Duration::from_secs(1));
            unaware.retain(|&peer| read(&mut fleet, peer) < with_the_removal);
            seconds += 1;
        }
        seconds
    };
    let (one, four) = (time_to_hear(&[0, 1]), time_to_hear(&[0, 1, 1, 1, 1]));
    assert!(one < 3600 && four < 2 * one, "one peer took {one} s, and four took {four} s");
}

#[test]
fn removed_peers_that_hold_different_checkpoints_presume_nothing_of_each_other() {
    // Neither is the other's parent, so both presume. The more streams the ship has, the later its subscription is complete.
    for streams in [1, 30, 150] {
        let [base, camp, ship, tender] = [0, 1, 2, 3];
        let mut fleet = Fleet::new(Plan { site_kbit: vec![352, 352, 4], ..Plan::new(&[0, 1, 2, 3], "Day 1.") });
        fleet.seat(base, &[base]);
        fleet.isolate(&[ship]);
        for _ in 0..streams {
            fleet.stop(ship);
            fleet.start(ship);
            fleet.append(ship, "!");
        }
        fleet.insert_after(base, "Day 1.", " Fog.");
        fleet.settle();
        fleet.isolate(&[tender]);
        fleet.agree(base, Order::Remove(vec![ship, tender]));
        fleet.settle();
        hear_from(&mut fleet, camp, &[ship]);
        hear_from(&mut fleet, camp, &[tender]);
        fleet.isolate(&[camp]);
        fleet.connect(&[ship, tender]);
        fleet.settle();
        fleet.settle();

        assert!(fleet.text(ship).contains("Fog."), "with {streams} streams");
        assert_eq!(fleet.text(ship), fleet.text(tender));
        fleet.assert_promises_kept();
    }
}

/// Three shipmates have written at sea, cleanup has passed them, and they have just read that they are admitted again.
fn a_crew_on_its_way_back() -> (Fleet, [usize; 3]) {
    let (mut fleet, [base, _, _, crew @ ..]) = Fleet::with_text([0, 1, 2, 3, 3, 3], "Day 1.");
    fleet.seat(base, &[0, 1, 2]);
    fleet.isolate(&crew);
    fleet.append(crew[1], " Ice.");
    remove_and_outrun(&mut fleet, &crew);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| crew.iter().all(|&peer| fleet.inspect(peer, |it| it.health().stranded) > Some(0)));
    (fleet, crew)
}

#[test]
fn a_crew_that_is_cut_off_between_its_admission_and_its_claim_goes_on_syncing() {
    for (has_caught_up, is_removed_again) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut fleet, crew) = a_crew_on_its_way_back();
        if has_caught_up {
            // From one voter, which can grant no claim.
            fleet.isolate(&crew);
            fleet.run_for(A_MOMENT);
            fleet.isolate(&[2]);
            fleet.connect(&[&crew[..], &[2]].concat());
            crew.into_iter().for_each(|peer| run_until_caught_up(&mut fleet, peer));
            fleet.connect(&[0, 1, 2]);
        }
        fleet.isolate(&crew);
        if is_removed_again {
            fleet.agree(0, Order::Remove(crew.to_vec()));
            hear_from(&mut fleet, 2, &crew);
            fleet.isolate(&crew);
        }
        for (peer, words) in crew.into_iter().zip([" Fire", " in the", " hold."]) {
            fleet.crash(peer, Crash::PowerLoss);
            fleet.start(peer);
            fleet.settle();
            fleet.append(peer, words);
            fleet.run_for(A_MOMENT);
        }
        fleet.delete(crew[0], " Ice.");
        fleet.run_for(A_MOMENT);
        assert!(!fleet.counts().contains_key("claim granted"));
        for text in crew.map(|peer| fleet.text(peer)) {
            assert_eq!(text.trim_start_matches("Log. "), "Day 1. Fire in the hold.");
        }

        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.text(0), "Log. Day 1. Fire in the hold.");
        fleet.assert_promises_kept();
    }
}

#[test]
fn shipmates_that_type_at_one_place_on_their_old_copies_come_to_show_one_order() {
    let (mut fleet, crew) = a_crew_on_its_way_back();
    fleet.isolate(&crew);
    fleet.settle();
    for round in ["abc", "def", "ghi", "jkl"] {
        crew.into_iter().zip(round.chars()).for_each(|(peer, letter)| fleet.append(peer, &letter.to_string()));
        fleet.run_for(Duration::from_secs(2));
    }
    fleet.run_for(A_MOMENT);
    let text = fleet.text(crew[0]);
    assert_eq!(text.trim_start_matches("Log. ").len(), "Day 1. Ice.abcdefghijkl".len());
    assert_eq!(crew.map(|peer| fleet.text(peer)), [text.as_str(); 3]);

    fleet.heal();
    fleet.settle();
    assert!(fleet.text(0).ends_with(&text));
    fleet.assert_promises_kept();
}

#[test]
fn a_member_that_was_never_away_shows_a_stranded_edit_and_its_own_stay_live() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| fleet.inspect(ship, |it| it.health().stranded) > Some(0));
    fleet.isolate(&[ship, mate, camp]);
    fleet.settle();
    fleet.splice(mate, 0..0, "Petrel's ");
    fleet.settle();
    assert_eq!([fleet.text(camp), fleet.text(ship)], ["Petrel's Log. Day 1. Ice."; 2]);
    assert_eq!(fleet.inspect(mate, |it| it.health().stranded), Some(1), "only the ship's edit is stranded");

    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Petrel's Log. Day 1. Ice.");
    assert_eq!(outcomes(&mut fleet, mate), []);
    fleet.assert_promises_kept();
}

/// A refresh would put the mate's " Ice." before the shore's " Fog.". But it takes the order of the ship, which has had both.
#[test]
fn an_edit_has_not_moved_by_taking_a_shipmates_order_among_text_that_its_author_never_saw() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[ship, mate]);
    fleet.append(mate, " Ice.");
    fleet.insert_after(ship, "Day ", "2");
    fleet.splice(base, 0..0, "Petrel. ");
    fleet.append(base, " Fog.");
    fleet.settle();
    fleet.isolate(&[mate]);
    fleet.isolate(&[camp]);
    fleet.connect(&[ship, camp]);
    remove_and_outrun(&mut fleet, &[ship, mate, camp]);
    // The one that has read further becomes the root.
    for peer in [mate, ship] {
        fleet.isolate(&[peer]);
        call_ashore(&mut fleet, peer);
        fleet.run_to_the_moment(|fleet| fleet.inspect(peer, |it| it.health().stranded) > Some(0));
        fleet.isolate(&[peer]);
    }
    fleet.connect(&[ship, mate]);
    fleet.append(ship, " Calm.");
    fleet.settle();
    assert_eq!(fleet.text(mate), "Petrel. Day 21. Fog. Ice. Calm.");

    fleet.heal();
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, mate), [(" Ice.".into(), Outcome::Exact)]);
    fleet.assert_promises_kept();
}

#[test]
fn an_insert_keeps_its_side_of_stranded_text_that_a_shipmates_old_copy_had_deleted() {
    for [typist, thief] in [[3, 4], [4, 3]] {
        let (mut fleet, [base, _, _, crew @ ..]) = Fleet::with_text([0, 1, 2, 3, 3], "Day 1.");
        fleet.seat(base, &[0, 1, 2]);
        fleet.isolate(&crew);
        fleet.append(typist, " Ice.");
        fleet.splice(thief, 0..0, "Mutiny. ");
        remove_and_outrun(&mut fleet, &crew);
        fleet.heal();
        fleet.run_to_the_moment(|fleet| crew.iter().all(|&it| fleet.inspect(it, |it| it.health().stranded) > Some(0)));
        crew.into_iter().for_each(|peer| fleet.isolate(&[peer]));
        fleet.insert_after(typist, " I", "y");
        fleet.delete(thief, "I");
        fleet.connect(&crew);
        fleet.settle();
        assert!(fleet.text(typist).ends_with("Day 1. yce."));

        fleet.isolate(&[thief]);
        fleet.agree(base, Order::Revoke(vec![thief]));
        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.text(base), "Log. Day 1. Iyce.", "typed on {typist}");
        fleet.assert_promises_kept();
    }
}

/// If the laptop's greeting is late, the shipmate's subscription comes before its ledger.
#[test]
fn a_laptop_that_hears_of_its_removal_from_a_shipmate_which_has_purged_further_gets_its_text() {
    let [base, camp, laptop, mate] = [0, 3, 4, 5];
    for seed in 0..12 {
        let mut fleet = Fleet::new(Plan { seed, ..Plan::new(&[0, 1, 2, 4, 3, 3], "Day 1. Fog.") });
        fleet.seat(base, &[0, 1, 2]);
        fleet.stop(laptop);
        fleet.agree(base, Order::Remove(vec![laptop]));
        fleet.delete(base, " Fog.");
        fleet.append(base, " Ice.");
        fleet.settle();
        assert_eq!(fleet.markers(mate), 0);
        fleet.isolate(&[mate, laptop]);
        fleet.agree(base, Order::Remove(vec![mate]));
        hear_from(&mut fleet, camp, &[mate]);

        [mate, laptop].into_iter().for_each(|peer| fleet.isolate(&[peer]));
        fleet.start(laptop);
        fleet.stop(mate);
        fleet.run_for(A_MOMENT);
        fleet.start(mate);
        fleet.weather.jitter = Duration::from_millis(300);
        fleet.connect(&[mate, laptop]);
        fleet.run_for(3 * A_MOMENT);
        assert_eq!(fleet.standing(laptop, laptop), Some(Standing::Removed));
        assert_eq!(fleet.text(laptop), "Day 1. Ice.", "seed {seed}");
        fleet.heal();
        fleet.settle();
        fleet.assert_promises_kept();
    }
}

fn stranded(fleet: &mut Fleet, peer: usize) -> usize {
    fleet.inspect(peer, |it| it.health().stranded).unwrap()
}

/// The ship is a member again with " Ice." stranded, and reaches its mate and the camp, but not the council.
fn a_ship_that_cannot_claim() -> (Fleet, [usize; 4]) {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| stranded(fleet, ship) > 0);
    fleet.isolate(&[ship, mate, camp]);
    fleet.settle();
    (fleet, [base, ship, mate, camp])
}

#[test]
fn a_returned_members_edits_reach_another_site_without_the_council() {
    let (mut fleet, [base, ship, mate, camp]) = a_ship_that_cannot_claim();
    fleet.insert_after(ship, " Ic", "y glaz");
    fleet.run_for(A_MOMENT);
    fleet.append(camp, " Noted.");
    fleet.run_for(A_MOMENT);
    let due = "Log. Day 1. Fog. Icy glaze. Noted.";
    assert_eq!([ship, mate, camp].map(|peer| fleet.text(peer)), [due; 3]);

    fleet.isolate(&[ship, mate]);
    call_ashore(&mut fleet, camp);
    fleet.settle();
    assert_eq!(fleet.text(base), due, "whoever shows them can carry them");
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(ship), due);
    fleet.assert_promises_kept();
}

#[test]
fn an_edit_that_is_clear_of_stranded_text_is_live_and_stays_on_the_old_copy_through_a_restart() {
    let (mut fleet, [base, ship, _, camp]) = a_ship_that_cannot_claim();
    fleet.insert_after(ship, "Day 1", "2");
    fleet.delete(ship, "Log. ");
    fleet.crash(ship, Crash::PowerLoss);
    fleet.start(ship);
    assert_eq!((fleet.text(ship), stranded(&mut fleet, ship)), ("Day 12. Fog. Ice.".into(), 1));
    // A carrier that lacked this would put the stranded text before it.
    fleet.insert_after(ship, "Fog.", " Sun.");
    assert_eq!(stranded(&mut fleet, ship), 2);
    fleet.run_for(A_MOMENT);
    assert!(fleet.text(camp).starts_with("Day 12."));

    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Day 12. Fog. Sun. Ice.");
    fleet.assert_promises_kept();
}

#[test]
fn a_laptop_that_was_removed_long_ago_is_not_stranded_by_a_shipmates_return() {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1.");
    fleet.isolate(&[mate]);
    fleet.agree(base, Order::Remove(vec![mate]));
    fleet.heal();
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| stranded(fleet, ship) > 0);
    fleet.isolate(&[ship, mate, camp]);
    fleet.settle();
    fleet.splice(mate, 0..0, "Fire. ");
    fleet.run_for(A_MOMENT);
    assert_eq!((fleet.text(camp), stranded(&mut fleet, mate)), ("Fire. Log. Day 1. Ice.".into(), 1));
    fleet.heal();
    fleet.settle();
    fleet.assert_promises_kept();
}

#[test]
fn a_crew_of_which_one_is_back_goes_on_syncing() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship]);
    fleet.isolate(&[mate]);
    fleet.append(mate, " Ice.");
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.delete(base, " Fog.");
    fleet.settle();
    call_ashore(&mut fleet, ship);
    fleet.settle();
    assert_eq!(fleet.markers(ship), 0);

    fleet.isolate(&[ship]);
    fleet.connect(&[ship, mate]);
    fleet.splice(ship, 0..0, "Log. ");
    fleet.settle();
    fleet.insert_after(mate, "Day 1", "2");
    fleet.append(mate, " Fire.");
    fleet.run_for(A_MOMENT);
    assert_eq!(fleet.standing(mate, mate), Some(Standing::Removed));
    assert_eq!([ship, mate].map(|peer| fleet.text(peer)), ["Log. Day 12. Ice. Fire."; 2]);

    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Log. Day 12. Ice. Fire.");
    assert!(outcomes(&mut fleet, mate).contains(&(" Ice.".into(), Outcome::Moved)));
    fleet.assert_promises_kept();
}

#[test]
fn a_member_that_types_beside_stranded_text_is_not_reported() {
    let (mut fleet, [base, ship, _, camp]) = a_ship_that_cannot_claim();
    fleet.append(camp, " Noted.");
    fleet.delete(camp, "ce");
    fleet.crash(camp, Crash::PowerLoss);
    fleet.start(camp);
    fleet.append(camp, " Cold.");
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Log. Day 1. Fog. I. Noted. Cold.");
    assert_eq!(outcomes(&mut fleet, camp), [], "it was never removed");
    assert_eq!(fleet.inspect(camp, |it| it.report_count().all), Some(0));
    assert_eq!(outcomes(&mut fleet, ship), [(" Ice.".into(), Outcome::Exact)]);
    fleet.assert_promises_kept();
}

#[test]
fn a_member_that_typed_beside_stranded_text_is_reported_if_it_was_removed_meanwhile() {
    let (mut fleet, [base, .., camp]) = a_ship_that_cannot_claim();
    fleet.append(camp, " Noted.");
    fleet.agree(base, Order::Remove(vec![camp]));
    fleet.heal();
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, camp), [(" Noted.".into(), Outcome::Exact)]);
    fleet.assert_promises_kept();
}

#[test]
fn a_member_that_typed_beside_stranded_text_is_told_if_damage_leaves_that_unchecked() {
    let (mut fleet, [.., camp]) = a_ship_that_cannot_claim();
    fleet.append(camp, " Noted.");
    fleet.stop(camp);
    assert!(fleet.damage(camp, Harm::FlipBit, &[Region::Text(b"edit-1")]));
    fleet.start(camp);
    fleet.heal();
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, camp), [(" Noted.".into(), Outcome::Unchecked)]);
    assert_eq!(fleet.inspect(camp, |it| it.report_count().all), Some(1));
    fleet.assert_promises_kept();
}

/// The camp types between the fog and the stranded ice, while the base puts the hail before the fog and deletes that.
fn a_members_anchor_goes_while_its_edit_waits() -> (Fleet, [usize; 2]) {
    let (mut fleet, [base, .., camp]) = a_ship_that_cannot_claim();
    fleet.insert_after(camp, "Fog.", " Sun.");
    fleet.insert_after(base, "Day 1.", " Hail.");
    fleet.delete(base, " Fog.");
    fleet.settle();
    fleet.heal();
    fleet.settle();
    (fleet, [base, camp])
}

#[test]
fn a_member_whose_edit_has_moved_with_stranded_text_is_told() {
    let (mut fleet, [_, camp]) = a_members_anchor_goes_while_its_edit_waits();
    assert_eq!(outcomes(&mut fleet, camp), [(" Sun.".into(), Outcome::Moved)]);
    fleet.assert_promises_kept();
}

/// The camp has no checkpoint with the hail, so its footing lies before that, and stands.
#[test]
fn so_is_it_of_what_it_typed_on_from_there() {
    let (mut fleet, [base, ship, _, camp]) = a_ship_that_cannot_claim();
    fleet.insert_after(ship, " Ice.", " Hail.");
    fleet.settle();
    fleet.append(camp, " Sun");
    fleet.append(camp, " at noon.");
    fleet.isolate(&[camp]);
    fleet.delete(ship, " Hail.");
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Log. Day 1. Fog. Ice. Sun at noon.");
    assert_eq!(outcomes(&mut fleet, camp), [(" Sun".into(), Outcome::Moved), (" at noon.".into(), Outcome::Exact)]);
    fleet.assert_promises_kept();
}

/// Whoever showed the hail beside the stranded ice may have shown it on the other side, and the camp cannot know.
#[test]
fn so_is_it_if_text_that_it_had_not_seen_has_come_beside_the_passage() {
    let (mut fleet, [base, ship, mate, camp]) = a_ship_that_cannot_claim();
    fleet.insert_after(camp, " Ic", "y glaz");
    fleet.run_to_the_moment(|fleet| [ship, mate].iter().all(|&peer| fleet.text(peer).contains("glaze")));
    fleet.insert_after(base, "Fog.", " Hail.");
    fleet.heal();
    fleet.isolate(&[camp]);
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, camp), [("y glaz".into(), Outcome::Exact)]);
    fleet.assert_promises_kept();
}

#[test]
fn so_is_it_if_it_typed_inside_anothers_passage_that_has_moved() {
    follows_anothers_passage(|_, _| {});
}

/// The fleet shows it at the new place until the delete comes.
#[test]
fn so_is_it_though_it_has_deleted_that_again() {
    follows_anothers_passage(|fleet, camp| fleet.delete(camp, "y glaz"));
}

fn follows_anothers_passage(then: impl FnOnce(&mut Fleet, usize)) {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    fleet.delete(base, " Fog.");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| stranded(fleet, ship) > 0);
    fleet.isolate(&[ship, mate, camp]);
    fleet.settle();
    fleet.insert_after(camp, " Ic", "y glaz");
    then(&mut fleet, camp);
    fleet.heal();
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, ship), [(" Ice.".into(), Outcome::Moved)]);
    assert_eq!(outcomes(&mut fleet, camp), [("y glaz".into(), Outcome::Exact)]);
    fleet.assert_promises_kept();
}

#[test]
fn a_members_edit_beside_stranded_text_keeps_its_place_though_its_anchor_is_deleted() {
    let (mut fleet, [base, _]) = a_members_anchor_goes_while_its_edit_waits();
    assert!(fleet.text(base).contains(" Hail. Sun."), "it was never removed");
}

#[test]
#[should_panic(expected = "it was never removed")]
fn known_issue_a_members_edit_beside_stranded_text_is_reported_if_its_anchor_is_deleted() {
    let (mut fleet, [_, camp]) = a_members_anchor_goes_while_its_edit_waits();
    assert_eq!(outcomes(&mut fleet, camp), [], "it was never removed");
}

/// The mate has typed beside text that came and went while the ship's lid was shut, so a preview for the ship has no marker for it.
/// The shore knows that the mate has seen more, if that was in contact for long enough to acknowledge it.
fn the_link_drops_during_a_preview(in_its_place: &str, has_acknowledged: bool, crew: [usize; 3]) {
    let (base, [ship, cabin, mate]) = (0, crew);
    // So that a preview takes longer to cross the ship than a word does.
    let mut rng = SmallRng::seed_from_u64(1);
    let rest = String::from_iter((0..300_000).map(|_| rng.random_range('0'..='9')));
    let mut fleet =
        Fleet::new(Plan { site_kbit: vec![10_000, 4], ..Plan::new(&[0, 1, 1, 1], &format!("Day 1. End.{rest}")) });
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship, cabin]);
    fleet.run_for(Duration::from_secs(600));
    fleet.insert_after(base, "Day 1.", " Fog.");
    fleet.run_to_the_moment(|fleet| fleet.text(mate).contains(" Fog."));
    if has_acknowledged {
        fleet.settle();
    }
    fleet.isolate(&[mate]);
    fleet.insert_after(mate, " Fog.", " Ice.");
    let draft = (0..10_000).map(|at| Splice { position: rng.random_range(0..=at), deleted: 0, inserted: "x".into() });
    let now = fleet.read(base, Fleet::LOG).unwrap();
    fleet.edit(base, &now, draft.collect());
    fleet.splice(base, 0..10_000, "Log. ");
    fleet.insert_after(base, "Day 1.", in_its_place);
    fleet.delete(base, " Fog.");
    fleet.settle();

    fleet.toggle_watch(ship, Fleet::LOG, true);
    fleet.connect(&[base, ship, cabin]);
    fleet.run_to_the_moment(|fleet| [ship, cabin].iter().all(|&it| fleet.text(it).starts_with("Log.")));
    fleet.isolate(&[ship, cabin]);
    fleet.connect(&crew);
    fleet.insert_after(ship, "Log.", " Ship.");
    fleet.append(mate, " Mate.");
    fleet.run_for(3 * A_MOMENT);
    let due = format!("Log. Ship. Day 1.{in_its_place} Ice. End.{rest} Mate.");
    assert_eq!(crew.map(|peer| fleet.text(peer) == due), [true; 3], "they write apart");
    assert_eq!(fleet.inspect(ship, |it| it.is_preview(Fleet::LOG)), Some(!has_acknowledged));

    fleet.heal();
    fleet.settle();
    assert!(fleet.text(base) == due);
    fleet.assert_promises_kept();
}

#[test]
fn shipmates_go_on_syncing_if_the_link_drops_during_a_preview() {
    for crew in [[1, 2, 3], [2, 1, 3], [1, 3, 2], [3, 1, 2], [2, 3, 1], [3, 2, 1]] {
        the_link_drops_during_a_preview("", false, crew);
    }
}

#[test]
fn a_laptop_gets_no_preview_while_a_shipmate_that_has_seen_more_is_out_of_contact() {
    the_link_drops_during_a_preview(" Sun.", true, [1, 2, 3]);
}

#[test]
#[should_panic(expected = "they write apart")]
fn known_issue_shipmates_write_apart_on_a_preview_with_new_text_beside_a_missing_marker() {
    the_link_drops_during_a_preview(" Sun.", false, [1, 2, 3]);
}

/// The camp has typed beside text that the ship's preview has no marker for, and holds a later checkpoint than the ship.
/// With nobody to give it the markers, the ship sends a remnant when it is asked for the whole log.
#[test]
fn a_refused_preview_holds_up_no_other_document() {
    let [base, ship, camp] = [0, 1, 2];
    let mut plan = Plan { site_kbit: vec![10_000, 4], ..Plan::new(&[0, 1, 2], "Day 1. End.") };
    plan.documents.push(("notes".into(), "Notes.".into()));
    let mut fleet = Fleet::new(plan);
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship]);
    fleet.run_for(Duration::from_secs(600));
    fleet.insert_after(base, "Day 1.", " Fog.");
    fleet.settle();
    fleet.isolate(&[camp]);
    fleet.insert_after(camp, " Fog.", " Ice.");
    let mut rng = SmallRng::seed_from_u64(1);
    let draft = (0..10_000).map(|at| Splice { position: rng.random_range(0..=at), deleted: 0, inserted: "x".into() });
    let now = fleet.read(base, Fleet::LOG).unwrap();
    fleet.edit(base, &now, draft.collect());
    fleet.splice(base, 0..10_000, "Log. ");
    fleet.insert_after(base, "Day 1.", " Sun.");
    fleet.delete(base, " Fog.");
    fleet.settle();

    fleet.toggle_watch(ship, Fleet::LOG, true);
    fleet.connect(&[base, ship]);
    fleet.run_to_the_moment(|fleet| fleet.text(ship).starts_with("Log."));
    fleet.isolate(&[ship]);
    fleet.connect(&[ship, camp]);
    fleet.run_for(Duration::from_secs(1800));
    assert_eq!(fleet.inspect(ship, |it| it.is_preview(Fleet::LOG)), Some(true));
    for _ in 0..3 {
        let now = fleet.read(ship, "notes").unwrap();
        fleet.append_to(ship, &now, " More.");
        fleet.run_for(A_MOMENT);
        assert_eq!(fleet.read(camp, "notes").unwrap().text, now.text + " More.");
    }
    assert_eq!(fleet.counts()["preview refused"], 1);

    fleet.heal();
    fleet.settle();
    assert_eq!([ship, camp].map(|peer| fleet.text(peer)), ["Log. Day 1. Sun. Ice. End."; 2]);
    fleet.assert_promises_kept();
}

#[test]
fn a_revoked_peers_text_leaves_an_old_copy_though_nothing_else_has_changed() {
    let (mut fleet, [base, camp, hut, thief]) = Fleet::with_text([0, 1, 2, 3], "Day 1.");
    fleet.seat(base, &[base]);
    fleet.isolate(&[camp, thief]);
    fleet.append(thief, " Safe.");
    fleet.settle();
    fleet.append(camp, " Ice.");
    fleet.agree(base, Order::Revoke(vec![thief]));
    fleet.settle();
    [camp, hut].into_iter().for_each(|peer| fleet.isolate(&[peer]));
    fleet.connect(&[camp, hut]);
    fleet.settle();
    assert_eq!([camp, hut].map(|peer| fleet.text(peer)), ["Day 1. Ice."; 2]);
    fleet.heal();
    fleet.settle();
    fleet.assert_promises_kept();
}

/// The only voter is in contact, but on a copy of its disk, and decides nothing while the hut is silent.
#[test]
fn stranded_edits_reach_other_sites_while_a_council_that_is_in_contact_decides_nothing() {
    let (mut fleet, [base, ship, camp, hut]) = Fleet::with_text([0, 1, 2, 3], "Day 1.");
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| stranded(fleet, ship) > 0);
    fleet.stop(hut);
    let backup = fleet.backup(base);
    fleet.restore_copy(base, &backup);
    fleet.start(base);
    fleet.run_for(3 * A_MOMENT);
    fleet.append(ship, " Fire.");
    fleet.run_for(Duration::from_secs(600));
    assert_eq!(stranded(&mut fleet, ship), 2);
    assert_eq!([base, camp].map(|peer| fleet.text(peer)), ["Log. Day 1. Ice. Fire."; 2]);
}

#[test]
fn a_removed_ship_syncs_with_members_while_a_council_that_is_in_contact_decides_nothing() {
    let (mut fleet, [base, ship, camp, hut]) = Fleet::with_text([0, 1, 2, 3], "Day 1.");
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.stop(hut);
    let backup = fleet.backup(base);
    fleet.restore_copy(base, &backup);
    fleet.start(base);
    fleet.heal();
    fleet.run_for(Duration::from_secs(600));
    assert_eq!(fleet.standing(base, ship), Some(Standing::Removed));
    assert_eq!([base, ship, camp].map(|peer| fleet.text(peer)), ["Log. Day 1. Ice."; 3]);
}

#[test]
fn an_old_copy_that_cannot_catch_up_shows_what_a_shipmate_had_from_the_shore() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1. End.");
    fleet.isolate(&[ship]);
    fleet.run_for(Duration::from_secs(600));
    fleet.append(ship, " Ice.");
    fleet.insert_after(base, "Day 1.", " Fog.");
    fleet.run_to_the_moment(|fleet| fleet.text(mate).contains(" Fog."));
    fleet.isolate(&[mate]);
    remove_and_outrun(&mut fleet, &[ship, mate]);
    call_ashore(&mut fleet, ship);
    fleet.run_to_the_moment(|fleet| stranded(fleet, ship) > 0);
    fleet.isolate(&[ship]);
    fleet.connect(&[ship, mate]);
    fleet.run_for(Duration::from_secs(600));
    assert_eq!([ship, mate].map(|peer| fleet.text(peer)), ["Day 1. Fog. End. Ice."; 2]);
    fleet.heal();
    fleet.settle();
    fleet.assert_promises_kept();
}

/// The thief has typed " Safe." at sea, a courier has brought that home, and then the thief has typed `more`. The crew hears
/// from a hut that it is removed and the thief revoked, and is alone again before it has caught up.
fn a_crew_with_a_revoked_peers_stranded_text(more: &str) -> (Fleet, [usize; 2]) {
    let (mut fleet, [base, ship, mate, thief, courier, hut]) = Fleet::with_text([0, 1, 1, 1, 1, 2], "Day 1.");
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship, mate, thief, courier]);
    fleet.append(thief, " Safe.");
    fleet.settle();
    fleet.isolate(&[courier]);
    if !more.is_empty() {
        fleet.append(thief, more);
    }
    remove_and_outrun(&mut fleet, &[ship, mate, thief, courier]);
    fleet.isolate(&[thief]);
    fleet.connect(&[base, courier, hut]);
    fleet.settle();
    fleet.agree(base, Order::Revoke(vec![thief]));
    fleet.splice(base, 0..0, "New. ");
    fleet.settle();
    hear_from(&mut fleet, hut, &[ship, mate]);
    fleet.isolate(&[ship, mate]);
    assert!([ship, mate].iter().all(|&peer| stranded(&mut fleet, peer) > 0));
    (fleet, [ship, mate])
}

#[test]
fn a_revoked_peers_text_leaves_an_old_copy_though_the_fleet_has_the_edit_before() {
    let (mut fleet, [ship, mate]) = a_crew_with_a_revoked_peers_stranded_text(" Lie.");
    fleet.run_for(Duration::from_secs(600));
    assert_eq!([ship, mate].map(|peer| fleet.text(peer)), ["Day 1. Safe."; 2]);
    fleet.heal();
    fleet.settle();
    fleet.assert_promises_kept();
}

#[test]
fn shipmates_agree_on_an_order_though_a_revoked_peers_delivered_edit_is_stranded() {
    let (mut fleet, [ship, mate]) = a_crew_with_a_revoked_peers_stranded_text("");
    fleet.run_for(Duration::from_secs(600));
    fleet.append(ship, " Ship.");
    fleet.append(mate, " Mate.");
    fleet.run_for(Duration::from_secs(600));
    assert_eq!(fleet.text(ship), fleet.text(mate));
    fleet.heal();
    fleet.settle();
    fleet.assert_promises_kept();
}

/// One laptop has seen the sun come before the fog went. The other was off meanwhile, with a thief's text in its old copy.
#[test]
fn a_laptop_that_still_shows_a_revoked_peers_text_takes_its_shipmates_order() {
    for [on, off] in [[1, 2], [2, 1]] {
        let (mut fleet, [base, ship, mate, thief, hut, camp]) = Fleet::with_text([0, 1, 1, 1, 2, 3], "Day 1. Fog.");
        fleet.seat(base, &[base]);
        fleet.isolate(&[ship, mate, thief]);
        fleet.append(thief, " Lie.");
        fleet.settle();
        fleet.append(ship, " Ice ahead.");
        fleet.settle();
        fleet.isolate(&[thief]);
        fleet.agree(base, Order::Revoke(vec![thief]));
        remove_and_outrun(&mut fleet, &[ship, mate]);
        fleet.insert_after(base, "Day 1.", " Sun.");
        fleet.settle();
        fleet.isolate(&[hut]);
        fleet.delete(base, " Fog.");
        fleet.settle();
        hear_from(&mut fleet, hut, &[ship, mate]);
        assert!(stranded(&mut fleet, off) > 0);
        fleet.stop(off);
        fleet.run_for(Duration::from_secs(600));
        assert_eq!(fleet.text(on), "Log. Day 1. Sun. Fog. Ice ahead.");
        fleet.isolate(&[hut]);
        hear_from(&mut fleet, camp, &[on]);
        fleet.run_for(Duration::from_secs(600));
        assert_eq!(fleet.text(on), "Log. Day 1. Sun. Ice ahead.");
        fleet.isolate(&[ship, mate]);
        fleet.start(off);
        fleet.run_for(Duration::from_secs(600));
        assert_eq!(fleet.text(off), fleet.text(on));
        fleet.heal();
        fleet.settle();
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_member_that_typed_beside_stranded_text_is_reported_if_its_disk_was_put_back() {
    let (mut fleet, [.., camp]) = a_ship_that_cannot_claim();
    fleet.isolate(&[camp]);
    fleet.append(camp, " Noted.");
    let backup = fleet.backup(camp);
    fleet.restore_copy(camp, &backup);
    fleet.start(camp);
    fleet.heal();
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, camp), [(" Noted.".into(), Outcome::Exact)]);
    fleet.assert_promises_kept();
}

#[test]
fn a_member_that_types_beside_stranded_text_on_an_overtaken_disk_is_reported() {
    let (mut fleet, [base, .., camp]) = a_ship_that_cannot_claim();
    let backup = fleet.backup(camp);
    fleet.heal();
    fleet.splice(base, 0..0, "New. ");
    fleet.settle();
    fleet.isolate(&[camp]);
    fleet.restore(camp, &backup);
    fleet.start(camp);
    fleet.run_for(Duration::from_secs(600));
    fleet.append(camp, " Noted.");
    fleet.heal();
    fleet.settle();
    assert_eq!(outcomes(&mut fleet, camp), [(" Noted.".into(), Outcome::Exact)]);
    fleet.assert_promises_kept();
}

/// Who types the hail, in the ship's stranded ice.
#[derive(Clone, Copy, PartialEq)]
enum Hail {
    Carrier,
    Mate,
    MateUnseenByTheCarrier,
}

/// The ship sees the hail, and types the sun before the fog. The camp sets out to carry the ice.
fn the_camp_carries_a_passage(hail: Hail) -> (Fleet, [usize; 2]) {
    let (mut fleet, [base, ship, mate, camp]) = a_ship_that_cannot_claim();
    let author = if hail == Hail::Carrier { camp } else { mate };
    if hail == Hail::MateUnseenByTheCarrier {
        fleet.isolate(&[camp]);
    }
    fleet.insert_after(author, " Ice", ", hail");
    fleet.settle();
    [ship, mate, camp].into_iter().for_each(|peer| fleet.isolate(&[peer]));
    fleet.insert_after(ship, "Day 1.", " Sun.");
    fleet.splice(base, 0..0, "A heading that is long. ");
    call_ashore(&mut fleet, camp);
    (fleet, [base, author])
}

/// The base deletes the fog, at each of some moments before the ice comes, or so early that a checkpoint has the delete.
fn a_claim_does_not_foresee_a_move(hail: Hail) {
    let (mut rehearsal, [base, _]) = the_camp_carries_a_passage(hail);
    rehearsal.run_to_the_moment(|fleet| fleet.text(base).contains(" Ice"));
    let mut has_passed = false;
    for early in (0..3_000).step_by(300).map(|it| Some(Duration::from_millis(it))).chain([None]) {
        let (mut fleet, [base, author]) = the_camp_carries_a_passage(hail);
        let camp = fleet.peers().end - 1;
        match early {
            Some(early) => fleet.run_for((rehearsal.elapsed() - early).saturating_sub(fleet.elapsed())),
            None => fleet.isolate(&[camp]),
        }
        fleet.delete(base, " Fog.");
        fleet.settle();
        if early.is_none() {
            call_ashore(&mut fleet, camp);
            fleet.settle();
        }
        // So that its old copy does not come to show the sun, and with that the change of sides.
        fleet.crash(author, Crash::Kill);
        fleet.start(author);
        call_ashore(&mut fleet, author);
        fleet.settle();
        fleet.heal();
        fleet.settle();
        if fleet.text(base).ends_with(" Ice, hail. Sun.") {
            has_passed = true;
            assert_eq!(outcomes(&mut fleet, author), [(", hail".into(), Outcome::Moved)], "it has passed the sun");
        } else {
            assert_eq!(fleet.text(base), "A heading that is long. Log. Day 1. Sun. Ice, hail.", "{early:?}");
            // Both have lost the fog, which is the ice's anchor and the hail's footing.
            let reports = fleet.peers().flat_map(|peer| fleet.reports(peer));
            let reports = Vec::from_iter(reports.map(|it| (it.text, it.outcome, it.moved_by)));
            let due = [(" Ice.", MovedBy::NeighbourGone), (", hail", MovedBy::FootingGone)];
            assert_eq!(reports, due.map(|(text, by)| (text.to_string(), Outcome::Moved, Some(by))), "{early:?}");
        }
        fleet.assert_promises_kept();
    }
    assert!(has_passed);
}

#[test]
fn an_edit_that_goes_along_with_a_move_that_the_claim_did_not_foresee_is_reported() {
    [Hail::Carrier, Hail::Mate].into_iter().for_each(a_claim_does_not_foresee_a_move);
}

#[test]
fn an_edit_that_the_carrier_lacked_is_moved_with_its_passage() {
    a_claim_does_not_foresee_a_move(Hail::MateUnseenByTheCarrier);
}

/// Each line ashore has a note of the ship's, and the mate has typed on in that. The base deletes three lines a second.
#[test]
fn a_crews_return_does_not_wait_while_the_shore_deletes_what_it_has_typed_beside() {
    let lines = Vec::from_iter((0..300).map(|number| format!("<{number}>")));
    let (mut fleet, [base, ship, mate]) =
        (Fleet::new(Plan { site_kbit: vec![10_000, 12], ..Plan::new(&[0, 1, 1], &lines.join("\n")) }), [0, 1, 2]);
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship, mate]);
    lines.iter().for_each(|line| fleet.insert_after(ship, line, " Ice"));
    fleet.settle();
    lines.iter().for_each(|line| fleet.insert_after(mate, &format!("{line} Ice"), ", hail"));
    fleet.settle();
    remove_and_outrun(&mut fleet, &[ship, mate]);
    fleet.heal();
    for line in &lines {
        fleet.delete(base, line);
        fleet.run_for(Duration::from_millis(300));
    }
    let has_waited = !fleet.text(base).contains(" Ice");
    fleet.settle();
    assert_eq!(fleet.text(base).matches(" Ice, hail").count(), lines.len());
    fleet.assert_promises_kept();
    assert!(!has_waited, "it waits for as long as the deletes go on");
}

/// Each line ashore has a note of the ship's, and nobody has typed on in that. The base deletes three lines a second.
#[test]
fn one_authors_return_does_not_wait_while_the_shore_deletes_what_it_has_typed_beside() {
    let lines = Vec::from_iter((0..300).map(|number| format!("<{number}>")));
    let (mut fleet, [base, ship, mate]) =
        (Fleet::new(Plan { site_kbit: vec![10_000, 12], ..Plan::new(&[0, 1, 1], &lines.join("\n")) }), [0, 1, 2]);
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship, mate]);
    lines.iter().for_each(|line| fleet.insert_after(ship, line, " Ice"));
    fleet.settle();
    remove_and_outrun(&mut fleet, &[ship, mate]);
    fleet.heal();
    for line in &lines {
        fleet.delete(base, line);
        fleet.run_for(Duration::from_millis(300));
    }
    let has_waited = !fleet.text(base).contains(" Ice");
    fleet.settle();
    assert_eq!(fleet.text(base).matches(" Ice").count(), lines.len());
    fleet.assert_promises_kept();
    assert!(!has_waited, "it waits for as long as the deletes go on");
}

/// Fails if the peer lacks the ice, and says that its text is confirmed, or fresh if it `is_told` of the ice. Gives the first.
fn assert_unsure_without_the_ice(fleet: &mut Fleet, peer: usize, is_told: bool) -> bool {
    let Some(reading) = fleet.read(peer, Fleet::LOG) else { return false };
    let is_fresh = is_told && fleet.inspect(peer, |it| it.is_fresh(Fleet::LOG)) == Some(true);
    assert!(reading.text.contains(" Ice.") || !reading.confirmed && !is_fresh, "it vouches for {:?}", reading.text);
    reading.confirmed
}

#[test]
fn a_restarted_peer_is_not_confirmed_without_the_stranded_text_that_its_neighbour_shows() {
    let (mut fleet, [_, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.heal();
    fleet.run_to_the_moment(|fleet| stranded(fleet, ship) > 0);
    fleet.isolate(&[ship, mate, camp]);
    for peer in [mate, camp] {
        fleet.crash(peer, Crash::Kill);
        fleet.start(peer);
    }
    for _ in 0..2_000 {
        fleet.run_for(Duration::from_millis(50));
        [mate, camp].into_iter().for_each(|peer| _ = assert_unsure_without_the_ice(&mut fleet, peer, true));
    }
    fleet.heal();
    fleet.run_to_the_moment(|fleet| assert_unsure_without_the_ice(fleet, mate, true));
    fleet.settle();
    fleet.assert_promises_kept();
}

/// Only the emptied one reaches the shore, so it is the first to be admitted.
#[test]
fn an_emptied_laptop_is_not_confirmed_without_what_a_returning_shipmate_has() {
    for emptied in [3, 4] {
        let (mut fleet, [base, ship, mate, _]) = a_ship_that_cannot_claim();
        fleet.isolate(&[ship, mate]);
        fleet.agree(base, Order::Remove(vec![ship, mate]));
        fleet.settle();
        fleet.restore(emptied, &Backup::default());
        fleet.start(emptied);
        call_ashore(&mut fleet, emptied);
        fleet.run_to_the_moment(|fleet| assert_unsure_without_the_ice(fleet, emptied, false));
        fleet.heal();
        fleet.settle();
        fleet.assert_promises_kept();
    }
}

/// The ship's ice has lost its anchor. It is a member again, and each of the three is alone.
fn a_moved_passage_waits() -> (Fleet, [usize; 4]) {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog. Calm.");
    fleet.isolate(&[ship]);
    fleet.insert_after(ship, "Fog", " Ice.");
    fleet.agree(base, Order::Remove(vec![ship]));
    fleet.delete(base, " Fog.");
    fleet.settle();
    fleet.heal();
    fleet.run_to_the_moment(|fleet| stranded(fleet, ship) > 0);
    [ship, mate, camp].into_iter().for_each(|peer| fleet.isolate(&[peer]));
    (fleet, [base, ship, mate, camp])
}

fn meet(fleet: &mut Fleet, peers: [usize; 2]) {
    fleet.connect(&peers);
    fleet.run_for(10 * A_MOMENT);
    peers.into_iter().for_each(|peer| fleet.isolate(&[peer]));
}

/// The camp has the ice before its sun, and the mate, which carries it, has no sun.
#[test]
fn an_edit_that_is_deleted_before_its_passage_changes_sides_has_not_moved() {
    let (mut fleet, [base, ship, mate, camp]) = a_moved_passage_waits();
    meet(&mut fleet, [ship, mate]);
    fleet.insert_after(camp, "Day 1.", " Sun.");
    meet(&mut fleet, [ship, camp]);
    assert_eq!(fleet.text(camp), "Day 1. Ice. Sun. Calm.");
    fleet.insert_after(camp, " Ic", "y");
    fleet.delete(camp, "cy");
    call_ashore(&mut fleet, mate);
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Day 1. Sun. Ie. Calm.");
    assert_eq!(outcomes(&mut fleet, camp), [("y".into(), Outcome::Exact)]);
    assert_eq!(fleet.swaps(camp), [[" Sun.", " Ie."]]);
    fleet.assert_promises_kept();
}

/// One edit of the mate's types in two places, and only one of them is in the passage that moves.
#[test]
fn an_edit_does_not_follow_a_move_that_another_part_of_its_anchors_edit_has_made() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship, mate]);
    fleet.append(ship, " Ice");
    fleet.settle();
    let now = fleet.read(mate, Fleet::LOG).unwrap();
    let insert = |(position, text): (usize, &str)| Splice { position, deleted: 0, inserted: text.into() };
    assert!(fleet.edit(mate, &now, [(15, " ahead"), (3, " no")].map(insert).into()));
    fleet.settle();
    fleet.insert_after(ship, " no", ".");
    fleet.append(ship, "!");
    fleet.settle();
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.delete(base, " Fog.");
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Day no. 1. Ice ahead!");
    assert_eq!(outcomes(&mut fleet, mate), [(" ahead no".into(), Outcome::Moved)]);
    let told = outcomes(&mut fleet, ship);
    assert_eq!(told[2], ("!".into(), Outcome::Moved));
    assert_eq!(told[1], (".".into(), Outcome::Exact), "it is where it was typed");
    fleet.assert_promises_kept();
}

/// The same, but the mate's edit has itself lost an anchor.
#[test]
fn an_edit_is_exact_though_another_part_of_its_anchors_edit_lost_its_anchor() {
    let (mut fleet, [base, ship, mate, _]) = fleet_with_a_vessel("Day 1. Fog.");
    fleet.isolate(&[ship, mate]);
    let now = fleet.read(mate, Fleet::LOG).unwrap();
    let insert = |(position, text): (usize, &str)| Splice { position, deleted: 0, inserted: text.into() };
    assert!(fleet.edit(mate, &now, [(11, " Ice"), (3, " no")].map(insert).into()));
    fleet.settle();
    fleet.insert_after(ship, " no", ".");
    fleet.settle();
    fleet.agree(base, Order::Remove(vec![ship, mate]));
    fleet.delete(base, " Fog.");
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Day no. 1. Ice");
    assert_eq!(outcomes(&mut fleet, ship), [(".".into(), Outcome::Exact)], "it is where it was typed");
}

/// The ship types on text that the shore deletes, in an edit that is stranded from birth, and so is in no claim. The mate
/// types on from that, out of the ship's reach. Gives what the mate is told.
fn follows_an_unclaimed_move(other_patch: Splice) -> Outcome {
    let (mut fleet, [base, ship, mate, camp]) = fleet_with_a_vessel("Day 1. Fog. Noon. Calm.");
    fleet.isolate(&[ship, mate]);
    fleet.insert_after(mate, "Fog.", " Ice");
    fleet.settle();
    remove_and_outrun(&mut fleet, &[ship, mate]);
    hear_from(&mut fleet, camp, &[ship, mate]);
    fleet.run_for(Duration::from_secs(600));
    fleet.isolate(&[camp]);
    let now = fleet.read(ship, Fleet::LOG).unwrap();
    assert_eq!(now.text, "Log. Day 1. Fog. Ice Noon. Calm.");
    assert!(fleet.edit(ship, &now, vec![Splice { position: 32, deleted: 0, inserted: " Sun".into() }, other_patch]));
    fleet.run_for(A_MOMENT);
    fleet.isolate(&[mate]);
    fleet.isolate(&[ship]);
    fleet.insert_after(mate, " Sun", "!");
    [" Fog.", " Calm."].into_iter().for_each(|words| fleet.delete(base, words));
    fleet.settle();
    call_ashore(&mut fleet, ship);
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert!(fleet.text(base).ends_with("Noon. Sun!"));
    assert_eq!(outcomes(&mut fleet, ship)[0].1, Outcome::Moved);
    let told = outcomes(&mut fleet, mate)[1].1;
    fleet.assert_promises_kept();
    told
}

#[test]
fn an_edit_follows_an_unclaimed_one_of_which_another_part_follows_a_claimed_move() {
    let told = follows_an_unclaimed_move(Splice { position: 20, deleted: 0, inserted: " ahead.".into() });
    assert_eq!(told, Outcome::Moved);
}

#[test]
fn an_edit_that_follows_an_unclaimed_move_is_moved() {
    let told = follows_an_unclaimed_move(Splice { position: 19, deleted: 1, inserted: "".into() });
    assert_eq!(told, Outcome::Moved, "its anchor has moved");
}

/// Two laptops type at one place. Only the camp sees both before the council is back.
fn two_inserts_change_sides_on_a_third_peer(then: impl Fn(&mut Fleet, [usize; 2])) {
    let mut swaps = 0;
    for (first, second) in [(3, 4), (4, 3)] {
        let (mut fleet, [_, ship, mate, camp]) = a_moved_passage_waits();
        [mate, camp].into_iter().for_each(|peer| meet(&mut fleet, [ship, peer]));
        for peer in [ship, mate] {
            fleet.connect(&[peer, camp]);
        }
        fleet.settle();
        fleet.insert_after(ship, " Ic", "<ship>");
        fleet.insert_after(mate, " Ic", "<mate>");
        fleet.run_to_the_moment(|fleet| fleet.text(camp).matches('<').count() == 2);
        [ship, mate, camp].into_iter().for_each(|peer| fleet.isolate(&[peer]));
        let seen = fleet.text(camp);
        for peer in [first, second] {
            call_ashore(&mut fleet, peer);
            fleet.settle();
        }
        fleet.heal();
        fleet.settle();
        if fleet.text(camp) != seen {
            swaps += 1;
            let mut passages = fleet.swaps(camp).pop().expect("the camp has a notice");
            assert!(fleet.text(camp).contains(&passages.concat()));
            passages.sort();
            assert_eq!(passages, ["<mate>", "<ship>"]);
            then(&mut fleet, [ship, mate]);
        }
        fleet.assert_promises_kept();
    }
    assert!(swaps > 0);
}

#[test]
fn a_third_peer_says_so_when_two_members_edits_beside_stranded_text_change_sides() {
    two_inserts_change_sides_on_a_third_peer(|_, _| {});
}

#[test]
#[should_panic(expected = "neither author is told")]
fn known_issue_no_author_is_told_that_two_inserts_have_changed_sides_on_a_third_peer() {
    two_inserts_change_sides_on_a_third_peer(|fleet, authors| {
        let told = authors.map(|author| outcomes(fleet, author)).concat();
        let is_moved = |(text, outcome): &(String, _)| text.starts_with('<') && *outcome == Outcome::Moved;
        assert!(told.iter().any(is_moved), "neither author is told");
    });
}

/// The mate has the ice stranded too. The ship has issued it again, and lost contact before it could send that.
fn the_ship_has_issued_the_ice() -> (Fleet, [usize; 4]) {
    let (mut fleet, [base, ship, mate, camp]) = a_moved_passage_waits();
    meet(&mut fleet, [ship, mate]);
    call_ashore(&mut fleet, ship);
    let newest_claim = |fleet: &mut Fleet, peer| fleet.inspect(peer, |it| it.ledger().unwrap().newest_claim());
    let before = newest_claim(&mut fleet, ship);
    fleet.run_to_the_moment(|fleet| newest_claim(fleet, ship) > before);
    fleet.isolate(&[ship]);
    (fleet, [base, ship, mate, camp])
}

#[test]
fn a_claim_that_waits_for_the_council_is_retracted_once_the_text_has_come() {
    retract_a_claim("");
}

#[test]
fn a_needless_claim_is_also_retracted_by_a_mate_that_has_typed_on_the_text() {
    retract_a_claim("!");
}

fn retract_a_claim(typed: &str) {
    let (mut fleet, [base, ship, mate, camp]) = the_ship_has_issued_the_ice();
    // It leaves the ice to the ship for a while, and then claims it with no council in reach.
    call_ashore(&mut fleet, mate);
    let is_locked_out = |fleet: &mut Fleet| fleet.waits(mate, Work::Delivery).contains(&(Cause::LockedOut, vec![ship]));
    assert!(fleet.run_until(is_locked_out));
    fleet.isolate(&[mate]);
    if !typed.is_empty() {
        fleet.insert_after(mate, " Ic", typed);
    }
    meet(&mut fleet, [mate, camp]);
    fleet.connect(&[ship, mate, camp]);
    fleet.settle();
    assert_eq!([mate, camp].map(|peer| stranded(&mut fleet, peer)), [0, 0]);
    assert!(fleet.counts().contains_key("claim retracted"));
    fleet.insert_after(camp, &format!(" Ic{typed}e"), ", hail");
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), format!("Day 1. Ic{typed}e, hail. Calm."));
    assert_eq!(outcomes(&mut fleet, camp), []);
    fleet.assert_promises_kept();
}

/// The ship's new version gets no further than the camp, so the mate claims the ice again.
#[test]
#[should_panic(expected = "it was never removed")]
fn known_issue_a_members_edit_is_withdrawn_and_reported_with_text_that_is_claimed_twice() {
    let (mut fleet, [base, ship, mate, camp]) = the_ship_has_issued_the_ice();
    meet(&mut fleet, [ship, camp]);
    assert_eq!(stranded(&mut fleet, camp), 0);
    fleet.insert_after(camp, " Ice", ", hail");
    call_ashore(&mut fleet, mate);
    fleet.settle();
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Day 1. Ice, hail. Calm.");
    assert_eq!(outcomes(&mut fleet, camp), [], "it was never removed");
}

/// The only voter has removed all the others. It is unheard for a while just as it seats a second, and all go on typing.
#[test]
fn the_council_grows_again_from_one_voter_through_a_one_way_partition() {
    for seed in 0..6 {
        let mut fleet = Fleet::new(Plan { seed, ..Plan::new(&[0, 0, 0, 1, 1, 2, 3], "Day 1.") });
        let (ship, others) = (0, Vec::from_iter(1..7));
        fleet.settle();
        fleet.seat(ship, &[ship]);
        fleet.isolate(&[ship]);
        others.iter().for_each(|&peer| fleet.append(peer, " Ice."));
        remove_and_outrun(&mut fleet, &others);
        fleet.agree(ship, Order::SetVoters(Vec::new()));
        fleet.connect(&[0, 1, 2, 3]);
        fleet.run_to_the_moment(|fleet| fleet.voters(ship).is_some_and(|voters| voters.len() == 2));
        fleet.run_for(Duration::from_millis(400 * seed));
        fleet.heal();
        others.iter().for_each(|&peer| fleet.cut(ship, peer));
        for second in 0..400 {
            if second == 80 {
                fleet.heal();
            }
            fleet.append(second % 7, "!");
            fleet.run_for(Duration::from_secs(1));
        }
        assert!(fleet.voters(ship).unwrap().len() >= 3, "seed {seed}");
        fleet.settle();
        fleet.assert_promises_kept();
    }
}

/// Deletes ashore outdate one claim, the link drops for ten minutes, and they outdate another. Then they stop. Gives how
/// long the crew's edits still wait, in full contact.
fn wait_after_an_outdated_claim(is_watched: bool) -> Duration {
    let lines = Vec::from_iter((0..300).map(|number| format!("<{number}>")));
    let (mut fleet, [base, ship, mate]) =
        (Fleet::new(Plan { site_kbit: vec![10_000, 12], ..Plan::new(&[0, 1, 1], &lines.join("\n")) }), [0, 1, 2]);
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship, mate]);
    lines.iter().for_each(|line| fleet.insert_after(ship, line, " Ice"));
    fleet.settle();
    lines.iter().for_each(|line| fleet.insert_after(mate, &format!("{line} Ice"), ", hail"));
    fleet.settle();
    remove_and_outrun(&mut fleet, &[ship, mate]);
    if is_watched {
        fleet.toggle_watch(ship, Fleet::LOG, true);
    }
    let newest_claim = |fleet: &mut Fleet| fleet.inspect(ship, |it| it.ledger().unwrap().newest_claim());
    let mut lines = lines.iter();
    for _ in 0..2 {
        fleet.isolate(&[ship, mate]);
        fleet.run_for(Duration::from_secs(600));
        fleet.heal();
        let before = newest_claim(&mut fleet);
        while newest_claim(&mut fleet) == before && !fleet.text(base).contains(" Ice") {
            fleet.delete(base, lines.next().unwrap());
            fleet.run_for(Duration::from_millis(300));
        }
    }
    let began = fleet.elapsed();
    assert!(fleet.run_until(|fleet| fleet.text(base).contains(" Ice")));
    let wait = fleet.elapsed() - began;
    fleet.settle();
    fleet.assert_promises_kept();
    wait
}

#[test]
fn no_delete_ashore_outdates_a_claim() {
    let [watched, unwatched] = [true, false].map(wait_after_an_outdated_claim);
    assert!(watched < Duration::from_secs(60), "it takes {watched:?} though the document is open");
    assert!(unwatched < Duration::from_secs(60), "the next claim waits: {unwatched:?}, against {watched:?}");
}

#[test]
fn a_document_is_not_confirmed_without_stranded_text_in_another_branch_of_the_tree() {
    let [base, ship, camp] = [0, 1, 2];
    let plan = Plan { site_kbit: vec![10_000, 16, 352], audit_chance: 0.0, ..Plan::new(&[0, 1, 2], "Day 1. Fog.") };
    let mut fleet = Fleet::new(plan);
    fleet.seat(base, &[base]);
    fleet.isolate(&[ship]);
    fleet.append(ship, " Ice.");
    remove_and_outrun(&mut fleet, &[ship]);
    fleet.append(base, &crate::returns::noise(1, 400_000));
    fleet.create(base, "notes");
    fleet.settle();
    fleet.heal();
    fleet.run_to_the_moment(|fleet| stranded(fleet, ship) > 0);
    fleet.stop(camp);
    fleet.start(camp);
    fleet.run_to_the_moment(|fleet| fleet.inspect(camp, |it| it.is_confirmed_in("notes")) == Some(true));
    assert!(!fleet.read(camp, Fleet::LOG).unwrap().confirmed, "only the log waits for the ship");
    let key = fleet.inspect(ship, |it| it.ledger().unwrap().roster().get(it.me().unwrap()).unwrap().profile.key);
    let waits = fleet.inspect(camp, |it| it.waits()).unwrap();
    assert!(waits.iter().any(|it| it.reason == Cause::StrandedElsewhere.about(key)), "{waits:?}");
    fleet.run_to_the_moment(|fleet| fleet.inspect(camp, |it| it.is_confirmed()) == Some(true));
    assert!(fleet.text(camp).contains(" Ice."), "it is confirmed without the ice");
}
