//! Sites that have no link, and sync by parcels.

use crate::rules::the_story_needs;
use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::fuzz;
use driftline_lab::host::Order;
use driftline_lab::scenario::Past;
use driftline_protocol::api::{BadParcel, MAX_PARCEL_BYTES, Outcome, State};
use driftline_protocol::ledger::{Policy, Standing};
use driftline_rules::Rule;
use rand::{Rng, SeedableRng, distr::Alphanumeric, rngs::SmallRng};
use std::sync::atomic::AtomicU64;
use std::time::Duration;

const BASE: usize = 0;
const CAMP: usize = 3;
const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);

/// Three linked voters, and the peers at these further sites, each of which is cut off.
fn with_camps(camps: &[usize], text: &str, policy: Policy) -> Fleet {
    let sites = [&[0, 1, 2], camps].concat();
    let mut fleet = Fleet::new(Plan { policy, ..Plan::new(&sites, text) });
    fleet.seat(BASE, &[0, 1, 2]);
    camps.iter().for_each(|&site| fleet.isolate(&Vec::from_iter(fleet.peers().filter(|&it| sites[it] == site))));
    fleet
}

fn with_a_camp(text: &str) -> Fleet {
    with_camps(&[3], text, Policy { awaits_hand_in: false, ..Policy::NEVER_REMOVE })
}

fn exchange(fleet: &mut Fleet, camp: usize) {
    for (from, to) in [(camp, BASE), (BASE, camp)] {
        fleet.post(from, to);
        fleet.run_for(2 * MINUTE);
    }
}

fn pack(fleet: &mut Fleet, from: usize, to: usize, max_bytes: usize) -> Vec<Vec<u8>> {
    fleet.pack(from, to, max_bytes).unwrap().unwrap().parcels
}

fn noise(seed: u64, len: usize) -> String {
    SmallRng::seed_from_u64(seed).sample_iter(Alphanumeric).take(len).map(char::from).collect()
}

#[test]
fn the_first_seeds_pass() {
    let tally = fuzz::run(0..24, fuzz::run_parcels, &AtomicU64::new(0));
    assert!(tally.failures.is_empty(), "{tally}");
    for path in [
        "parcel lost or late",
        "parcel repeated or reordered",
        "parcel cut short, damaged or astray",
        "parcels crossed with a link",
        "parcel ends its wait",
        "long bundle taken",
        "return asked by parcel",
        "old copy carried from a parcel",
    ] {
        assert!(tally.counts.contains_key(path), "no seed counts {path:?}");
    }
}

#[test]
fn only_an_answer_lets_markers_go() {
    let mut fleet = with_a_camp("wind 40 kn");
    fleet.delete(BASE, "40 ");
    fleet.settle();
    fleet.post(BASE, CAMP);
    fleet.settle();
    assert_eq!(fleet.text(CAMP), "wind kn");
    assert_eq!((fleet.markers(BASE), fleet.blockers(BASE)), (3, vec![CAMP]));
    exchange(&mut fleet, CAMP);
    fleet.settle();
    assert_eq!([BASE, CAMP].map(|peer| fleet.markers(peer)), [0, 0]);
    fleet.assert_promises_kept();
}

#[test]
fn a_lone_voter_that_has_restarted_is_confirmed_by_parcel_but_not_by_an_old_one() {
    let (mut fleet, camp) = (Fleet::new(Plan::new(&[0, 1], "wind 40 kn")), 1);
    fleet.seat(BASE, &[BASE]);
    fleet.isolate(&[camp]);
    let is_confirmed = |fleet: &mut Fleet| fleet.inspect(BASE, |it| it.council().status().confirmed).unwrap();
    let mut answers = Vec::<Vec<u8>>::new();
    for word in [" 40", " kn"] {
        fleet.stop(BASE);
        fleet.start(BASE);
        fleet.delete(BASE, word);
        answers.iter().for_each(|parcel| _ = fleet.unpack(BASE, parcel));
        fleet.settle();
        assert!(!is_confirmed(&mut fleet));
        for _ in 0..5 {
            exchange(&mut fleet, camp);
            answers.extend(pack(&mut fleet, camp, BASE, MAX_PARCEL_BYTES));
        }
        assert!(is_confirmed(&mut fleet));
        assert_eq!([BASE, camp].map(|peer| fleet.markers(peer)), [0, 0]);
    }
    fleet.assert_promises_kept();
}

#[test]
fn edits_cross_between_two_sites_that_have_no_council() {
    let (mut fleet, [base, camp]) = Fleet::with_text([0, 1], "wind");
    fleet.isolate(&[camp]);
    for round in 0..3 {
        [base, camp].into_iter().for_each(|peer| fleet.append(peer, &format!(" {peer}{round}")));
        exchange(&mut fleet, camp);
        assert_eq!(fleet.text(base), fleet.text(camp));
    }
    fleet.assert_promises_kept();
}

#[test]
fn one_laptop_carries_its_shipmates_edits_and_acknowledgements() {
    let (mut fleet, mate) = (with_camps(&[3, 3], "wind 40 kn", Policy::NEVER_REMOVE), 4);
    fleet.delete(mate, "40 ");
    fleet.settle();
    (0..3).for_each(|_| exchange(&mut fleet, CAMP));
    fleet.settle();
    assert_eq!(
        [BASE, CAMP, mate].map(|peer| (fleet.text(peer), fleet.markers(peer))),
        [0; 3].map(|_| ("wind kn".into(), 0))
    );
    fleet.assert_promises_kept();
}

#[test]
fn two_corrections_that_cross_in_the_post_are_a_conflict_at_both_ends() {
    let mut fleet = with_a_camp("Set 45 psi.\n");
    fleet.settle();
    fleet.splice(CAMP, 4..5, "5");
    fleet.splice(BASE, 5..6, "8");
    fleet.run_for(MINUTE);
    (0..2).for_each(|_| exchange(&mut fleet, CAMP));
    assert_eq!([BASE, CAMP].map(|peer| fleet.conflicts(peer).unwrap().len()), [1, 1]);
    fleet.assert_promises_kept();
}

#[test]
fn a_large_document_crosses_though_a_third_of_each_pack_is_lost_and_it_keeps_changing() {
    for (from, to) in [(BASE, CAMP), (CAMP, BASE)] {
        let (mut fleet, text, rng) = (with_a_camp(""), noise(1, 100_000), &mut SmallRng::seed_from_u64(2));
        fleet.paste(from, 0..0, &text);
        let mut sizes = Vec::new();
        while !fleet.text(to).contains(&text) {
            fleet.append(from, "more ");
            fleet.settle();
            let parcels = pack(&mut fleet, from, to, 2000);
            sizes.push(parcels.len());
            parcels.iter().filter(|_| rng.random_ratio(2, 3)).for_each(|it| _ = fleet.unpack(to, it).unwrap().unwrap());
            fleet.crash(to, Crash::PowerLoss);
            fleet.start(to);
            fleet.post(to, from);
            assert!(sizes.len() < 12, "{sizes:?}");
        }
        assert!(sizes[0] > 37 && sizes.iter().sum::<usize>() < 2 * sizes[0], "{sizes:?}");
        fleet.assert_promises_kept();
    }
}

#[test]
fn packs_that_get_no_answer_are_read_backwards() {
    let (mut fleet, mut parcels) = (with_a_camp(""), Vec::new());
    for round in 0..3 {
        fleet.append(BASE, &noise(round, 3000));
        fleet.settle();
        parcels.extend(pack(&mut fleet, BASE, CAMP, 1500));
    }
    let waits = Vec::from_iter(parcels.iter().rev().map(|it| fleet.unpack(CAMP, it).unwrap().unwrap().waits));
    assert!(waits.contains(&true));
    assert_eq!(fleet.text(CAMP), fleet.text(BASE));
    fleet.assert_promises_kept();
}

#[test]
fn a_camp_that_answers_by_parcel_may_be_silent_four_times_as_long() {
    let mut fleet =
        with_camps(&[3], "", Policy { warn_after: HOUR / 4, remove_after: Some(HOUR), ..Policy::default() });
    exchange(&mut fleet, CAMP);
    // An idle ledger records no age.
    fleet.run_for(5 * HOUR);
    for _ in 0..2 {
        exchange(&mut fleet, CAMP);
        fleet.append(BASE, "ice ");
        fleet.crash(BASE, Crash::PowerLoss);
        fleet.start(BASE);
        fleet.run_for(4 * HOUR - 10 * MINUTE);
        assert_eq!(fleet.standing(BASE, CAMP), Some(Standing::Member));
    }
    fleet.run_for(HOUR);
    assert_eq!(fleet.standing(BASE, CAMP), Some(Standing::Removed));
}

#[test]
fn the_fleet_goes_on_ageing_while_its_leader_unpacks() {
    let policy = Policy { warn_after: HOUR / 4, remove_after: Some(HOUR), ..Policy::default() };
    let (mut fleet, silent) = (with_camps(&[3, 4], "", policy), 4);
    fleet.append(BASE, "ice");
    for _ in 0..80 {
        (0..3).for_each(|voter| _ = fleet.post(CAMP, voter));
        fleet.run_for(MINUTE);
    }
    assert_eq!([CAMP, silent].map(|peer| fleet.standing(BASE, peer)), [Standing::Member, Standing::Removed].map(Some));
}

#[test]
fn a_removed_camp_comes_home_with_its_report_though_it_is_switched_off_between_parcels() {
    let mut fleet = with_a_camp("wind 40 kn");
    fleet.insert_after(CAMP, "40", " or 50");
    fleet.agree(BASE, Order::Remove(vec![CAMP]));
    fleet.delete(BASE, " 40");
    fleet.settle();
    assert_eq!(fleet.markers(BASE), 0);
    let mut asked = Vec::new();
    for _ in 0..3 {
        asked.extend(pack(&mut fleet, CAMP, BASE, MAX_PARCEL_BYTES));
        exchange(&mut fleet, CAMP);
        fleet.stop(CAMP);
        fleet.start(CAMP);
    }
    assert_eq!([BASE, CAMP].map(|peer| fleet.text(peer)), ["wind or 50 kn"; 2]);
    assert_eq!(fleet.state(CAMP), Some(State::Member));
    assert!(matches!(fleet.reports(CAMP)[..], [ref report] if report.outcome == Outcome::Moved));

    fleet.agree(BASE, Order::Remove(vec![CAMP]));
    asked.iter().for_each(|parcel| _ = fleet.unpack(BASE, parcel).unwrap().unwrap());
    fleet.settle();
    assert_eq!(fleet.standing(BASE, CAMP), Some(Standing::Removed), "an old parcel undoes no later removal");
    fleet.assert_promises_kept();
}

/// A camp packs an edit for another. That dies, and is issued again before the parcel arrives.
fn a_parcel_outlives_a_claim() {
    let (mut fleet, other) =
        (with_camps(&[3, 4], "a b c", Policy { awaits_hand_in: false, ..Policy::NEVER_REMOVE }), 4);
    fleet.insert_after(CAMP, "b", "X");
    let parcels = pack(&mut fleet, CAMP, other, MAX_PARCEL_BYTES);
    fleet.agree(BASE, Order::Remove(vec![CAMP]));
    fleet.delete(BASE, "b");
    fleet.settle();
    (0..3).for_each(|_| exchange(&mut fleet, other));
    (0..4).for_each(|_| exchange(&mut fleet, CAMP));
    assert_eq!(fleet.text(BASE), "a X c");

    // The other camp reads of the claim and of a cut with the new version, which is in a parcel that is lost.
    fleet.append(BASE, &noise(1, 3000));
    fleet.settle();
    let last = pack(&mut fleet, BASE, other, 2000).pop().unwrap();
    let unpacked = fleet.unpack(other, &last);
    assert!(unpacked.unwrap().unwrap().has_ledger);
    fleet.unpack(other, &parcels[0]).unwrap().unwrap();
    fleet.assert_promises_kept();
}

#[test]
fn a_reader_must_drop_what_has_been_claimed_since_a_parcel_was_written() {
    the_story_needs(Rule::MissedClaims, a_parcel_outlives_a_claim);
}

#[test]
fn a_parcel_of_a_revoked_laptop_another_site_or_another_fleet_is_refused() {
    let mut fleet = with_a_camp("wind");
    fleet.append(CAMP, " stolen");
    let parcel = pack(&mut fleet, CAMP, BASE, MAX_PARCEL_BYTES).remove(0);
    assert_eq!(fleet.unpack(1, &parcel), Some(Err(BadParcel::NotForThisSite(Some("site-0".into())))));
    let mut strangers = Fleet::new(Plan { seed: 2, ..Plan::new(&[0, 1], "") });
    assert_eq!(strangers.unpack(BASE, &parcel), Some(Err(BadParcel::OtherFleet)));
    fleet.agree(BASE, Order::Revoke(vec![CAMP]));
    assert_eq!(fleet.unpack(BASE, &parcel), Some(Err(BadParcel::Expelled("peer-3".into()))));
    assert_eq!(fleet.text(BASE), "wind");
    assert_eq!(fleet.pack(BASE, CAMP, MAX_PARCEL_BYTES), Some(Err(BadParcel::NoSuchSite("site-3".into()))));
}

#[test]
fn a_camp_with_some_folders_is_sent_only_those_and_still_acknowledges() {
    let documents = ["camp/log", "ship/log"].map(|name| (name.into(), "old".into())).into();
    let mut fleet = Fleet::new(Plan { documents, ..Plan::new(&[0, 1, 2, 3], "") });
    fleet.seat(BASE, &[0, 1, 2]);
    fleet.choose_folders(CAMP, Some(&["camp"]));
    fleet.settle();
    fleet.isolate(&[CAMP]);
    exchange(&mut fleet, CAMP);
    for (doc, text) in [("camp/log", " news".into()), ("ship/log", noise(1, 5000))] {
        let now = fleet.read(BASE, doc).unwrap();
        fleet.append_to(BASE, &now, &text);
    }
    fleet.settle();
    assert!(fleet.post(BASE, CAMP) < 1000);
    exchange(&mut fleet, CAMP);
    assert_eq!((fleet.read(CAMP, "camp/log").unwrap().text, fleet.blockers(BASE)), ("old news".into(), Vec::new()));
    fleet.assert_promises_kept();
}

#[test]
fn a_damaged_document_is_mended_by_parcel() {
    let mut fleet = with_a_camp("wind 40 kn");
    fleet.stop(CAMP);
    fleet.damage_base(CAMP, 0);
    fleet.start(CAMP);
    assert!(fleet.read(CAMP, Fleet::LOG).is_none());
    exchange(&mut fleet, CAMP);
    assert_eq!(fleet.text(CAMP), "wind 40 kn");
    fleet.assert_promises_kept();
}

/// The bytes of twenty log lines and an acknowledgement each way, once a first exchange is over.
fn bytes_for_twenty_lines(peers: usize, at_each_site: usize) -> [usize; 2] {
    let (sites, camp) = (Vec::from_iter((0..peers).map(|peer| peer / at_each_site)), peers - 1);
    let past = Past { starts: 30 * peers, ..Past::default() };
    let mut fleet = Fleet::new(Plan { past, audit_chance: 0.0, ..Plan::new(&sites, &noise(0, 50_000)) });
    fleet.run_for(MINUTE);
    fleet.isolate(&Vec::from_iter(peers - at_each_site..peers));
    let (rng, mut bytes) = (&mut SmallRng::seed_from_u64(1), [0; 2]);
    for _ in 0..3 {
        bytes = [(camp, BASE), (BASE, camp)].map(|(from, to)| {
            for hour in 0..20 {
                let [wind, from_deg, cold, pressure] = [0..60, 0..360, 5..45, 960..1030].map(|it| rng.random_range(it));
                fleet.append(
                    from,
                    &format!("{hour:02}:00 wind {wind} kn from {from_deg}, -{cold} C, {pressure} hPa, all well\n"),
                );
            }
            fleet.run_for(MINUTE);
            fleet.post(from, to)
        });
    }
    assert_eq!(fleet.text(BASE), fleet.text(camp));
    println!("{peers} peers, {at_each_site} at each site: {bytes:?} bytes from the camp, and to it");
    bytes
}

#[test]
fn twenty_log_lines_take_under_two_kilobytes() {
    assert!(bytes_for_twenty_lines(12, 2).iter().all(|&bytes| bytes < 2000));
}

#[test]
#[ignore = "it watches 600 peers closely for minutes; run it after a change to what a parcel says"]
fn twenty_log_lines_take_under_three_kilobytes_in_a_fleet_of_600() {
    assert!(
        [2, 15].into_iter().flat_map(|at_each_site| bytes_for_twenty_lines(600, at_each_site)).all(|it| it <= 3000)
    );
}

#[test]
fn a_shipmate_that_slept_while_a_parcel_was_unpacked_gets_its_edits() {
    let (mut fleet, mate) = (with_camps(&[3, 3], "wind 40 kn", Policy::NEVER_REMOVE), CAMP + 1);
    fleet.settle();
    fleet.append(BASE, ", fog");
    fleet.settle();
    fleet.isolate(&[mate]);
    fleet.append(BASE, ", ice");
    fleet.run_for(2 * MINUTE);
    fleet.post(BASE, CAMP);
    fleet.connect(&[CAMP, mate]);
    fleet.settle();
    assert_eq!([fleet.text(CAMP), fleet.text(mate)], ["wind 40 kn, fog, ice"; 2]);
    fleet.assert_promises_kept();
}
