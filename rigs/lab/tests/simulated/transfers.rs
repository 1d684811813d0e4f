//! Contacts that are shorter than a transfer: each adds to the last, and what is small does not wait.

use driftline_lab::fleet::{Crash, Crowding, Fleet, Plan};
use driftline_lab::host::{Backup, Order};
use driftline_protocol::api::State;
use driftline_protocol::config::{Limits, Thresholds};
use driftline_protocol::ledger::{Policy, Standing};
use driftline_protocol::store::{Harm, Kind, Region};
use driftline_text::Splice;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;
use std::time::Duration;

const SHORE: usize = 0;
const SHIP: usize = 1;
const WEATHER: &str = "weather";
const CONTACT: Duration = Duration::from_secs(60);
const NIGHT: Duration = Duration::from_secs(600);

/// A shore that decides alone, and ships whose links carry `kbit` and are set up for `told_kbit`.
fn shore_and_ships(ships: usize, kbit: u32, told_kbit: u32, seed: u64) -> Fleet {
    let mut plan = Plan::new(&Vec::from_iter(0..=ships), "Day 1.");
    plan.documents.push((WEATHER.into(), "Calm.".into()));
    let site_kbit = vec![50_000, told_kbit];
    let mut fleet = Fleet::new(Plan { seed, site_kbit, policy: Policy::NEVER_REMOVE, audit_chance: 0.0, ..plan });
    fleet.seat(SHORE, &[SHORE]);
    for site in 1..=ships {
        fleet.crowd(site, Crowding { kbit, queue: Duration::from_secs(2), transfers: [false; 2] });
    }
    fleet
}

/// Text that fills such a link for so many contacts. A letter takes 4.7 bits.
fn noise(contacts: f64, kbit: u32) -> String {
    let (rng, letters) = (&mut SmallRng::seed_from_u64(1), contacts * CONTACT.as_secs_f64() * f64::from(kbit) / 0.0047);
    String::from_iter((0..letters as usize).map(|_| rng.random_range('a'..='z')))
}

/// Without opening it, which would send it first.
fn has(fleet: &mut Fleet, peer: usize, text: &str) -> bool {
    fleet.inspect(peer, |inspector| inspector.peek(Fleet::LOG).is_ok_and(|it| it.contains(text))) == Some(true)
}

/// In the last slot of this kind, if there is one.
fn flips_a_bit(fleet: &mut Fleet, peer: usize, kind: Kind) -> bool {
    (0..8).rev().any(|number| fleet.damage(peer, Harm::FlipBit, &[Region::Slot(kind.slot(number))]))
}

fn count(fleet: &mut Fleet, what: &str) -> u64 {
    fleet.counts().get(what).copied().unwrap_or(0)
}

/// Whether the text comes within so many contacts. Both are switched on for each, after `night` has passed.
fn arrives(fleet: &mut Fleet, to: usize, text: &str, contacts: usize, mut night: impl FnMut(&mut Fleet)) -> bool {
    (0..contacts).any(|_| {
        fleet.heal();
        [SHORE, SHIP].into_iter().for_each(|peer| fleet.start(peer));
        fleet.run_for(CONTACT);
        let has_arrived = has(fleet, to, text);
        if !has_arrived {
            fleet.isolate(&[SHIP]);
            night(fleet);
        }
        has_arrived
    })
}

fn switch_off(fleet: &mut Fleet, peer: usize, rng: &mut SmallRng) {
    match Crash::ALL.get(rng.random_range(0..=Crash::ALL.len())) {
        Some(&how) => fleet.crash(peer, how),
        None => fleet.stop(peer),
    }
}

/// The shore writes this while the ship is off, and folds it into the base.
fn write_ashore(fleet: &mut Fleet, text: &str) {
    fleet.start(SHORE);
    fleet.append(SHORE, text);
    fleet.run_for(NIGHT);
}

/// Three contacts' worth, either way and on any link. One end or both restart after each, and the shore writes on.
fn short_contacts(seed: u64) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let kbit = *[4, 8, 22, 44].choose(rng).unwrap();
    let mut fleet = shore_and_ships(1, kbit, *[kbit, kbit, 20_000].choose(rng).unwrap(), seed);
    let (text, from) = (noise(3.0, kbit), *[SHORE, SHIP].choose(rng).unwrap());
    let restarting = *[&[SHORE][..], &[SHIP], &[SHORE, SHIP]].choose(rng).unwrap();
    fleet.isolate(&[SHIP]);
    fleet.append(from, &text);
    fleet.run_for(NIGHT);
    if from == SHORE && rng.random() {
        fleet.restore(SHIP, &Backup::default());
    }
    let night = |fleet: &mut Fleet| {
        restarting.iter().for_each(|&peer| switch_off(fleet, peer, rng));
        write_ashore(fleet, " Night.");
    };
    assert!(arrives(&mut fleet, SHORE + SHIP - from, &text, 12, night), "seed {seed}: {:?}", fleet.counts());
    fleet.assert_promises_kept();
}

#[test]
fn contacts_that_are_shorter_than_a_transfer_add_up_whoever_restarts() {
    let seeds = std::env::var("CONTACT_SEEDS").map_or(24, |seeds| seeds.parse().unwrap());
    (0..seeds).into_par_iter().for_each(short_contacts);
}

#[test]
fn a_base_goes_on_after_weeks() {
    let (mut fleet, text) = (shore_and_ships(1, 22, 22, 0), noise(2.0, 22));
    fleet.stop(SHIP);
    write_ashore(&mut fleet, &text);
    let weeks = |fleet: &mut Fleet| {
        fleet.stop(SHIP);
        write_ashore(fleet, " Night.");
        fleet.run_for(Duration::from_secs(8 * 86_400));
    };
    assert!(arrives(&mut fleet, SHIP, &text, 4, weeks));
}

#[test]
fn a_base_reaches_each_of_a_dozen_ships_that_take_turns() {
    let (mut fleet, text, ships) = (shore_and_ships(12, 22, 22, 0), noise(1.3, 22), 1..=12);
    ships.clone().for_each(|ship| fleet.stop(ship));
    write_ashore(&mut fleet, &text);
    for ship in ships.clone().cycle().take(3 * 12) {
        write_ashore(&mut fleet, " Night.");
        fleet.start(ship);
        fleet.run_for(CONTACT);
        fleet.stop(ship);
    }
    for ship in ships {
        fleet.isolate(&[ship]);
        fleet.start(ship);
        assert!(has(&mut fleet, ship, &text), "ship {ship} lacks it");
    }
}

#[test]
fn a_line_in_another_document_does_not_wait_for_a_long_transfer() {
    for (from, to) in [(SHIP, SHORE), (SHORE, SHIP)] {
        let (mut fleet, text) = (shore_and_ships(1, 8, 8, 0), noise(5.0, 8));
        fleet.isolate(&[SHIP]);
        fleet.append(from, &text);
        let weather = fleet.read(from, WEATHER).unwrap();
        fleet.append_to(from, &weather, " Gale.");
        fleet.stop(SHIP);
        fleet.run_for(NIGHT);
        fleet.heal();
        fleet.start(SHIP);
        fleet.run_for(CONTACT);
        fleet.isolate(&[SHIP]);
        assert_eq!(fleet.read(to, WEATHER).unwrap().text, "Calm. Gale.", "from {from}");
        assert!(!has(&mut fleet, to, &text));
        fleet.assert_promises_kept();
    }
}

#[test]
fn damage_to_what_either_end_has_kept_only_costs_time() {
    for (peer, kind) in [(SHIP, Kind::Partial), (SHORE, Kind::Kept)] {
        let (mut fleet, text) = (shore_and_ships(1, 22, 22, 0), noise(2.0, 22));
        fleet.stop(SHIP);
        write_ashore(&mut fleet, &text);
        assert!(!arrives(&mut fleet, SHIP, &text, 1, |fleet| fleet.stop(SHIP)));
        fleet.stop(SHORE);
        assert!(flips_a_bit(&mut fleet, peer, kind));
        assert!(arrives(&mut fleet, SHIP, &text, 5, |fleet| fleet.stop(SHIP)));
        assert_eq!(fleet.text(SHIP), fleet.text(SHORE));
        fleet.assert_promises_kept();
    }
}

#[test]
fn nothing_of_a_transfer_stays_on_either_disk_once_it_has_arrived() {
    let (mut fleet, text) = (shore_and_ships(1, 22, 22, 0), noise(2.0, 22));
    fleet.stop(SHIP);
    write_ashore(&mut fleet, &text);
    assert!(arrives(&mut fleet, SHIP, &text, 5, |fleet| fleet.stop(SHIP)));
    assert!(count(&mut fleet, "base resumed") > 0);
    fleet.run_for(NIGHT);
    for (peer, kind) in [(SHIP, Kind::Partial), (SHORE, Kind::Kept)] {
        fleet.stop(peer);
        assert!(!flips_a_bit(&mut fleet, peer, kind), "there is still a {kind:?}");
    }
}

#[test]
fn a_returning_ship_does_not_send_back_the_markers_that_it_has_just_fetched() {
    let (mut fleet, rng) = (shore_and_ships(2, 4, 4, 0), &mut SmallRng::seed_from_u64(1));
    fleet.append(SHORE, &noise(0.06, 4));
    fleet.settle();
    fleet.isolate(&[SHIP]);
    fleet.append(SHIP, " Ice.");
    fleet.agree(SHORE, Order::Remove(vec![SHIP]));
    fleet.delete(SHORE, "Day 1.");
    fleet.settle();
    fleet.stop(2);
    for _ in 0..10 {
        let mut retype = |_| {
            let inserted = rng.random_range('a'..='z').to_string().into();
            Splice { position: rng.random_range(0..2900), deleted: 1, inserted }
        };
        let now = fleet.read(SHORE, Fleet::LOG).unwrap();
        fleet.edit(SHORE, &now, Vec::from_iter((0..5000).map(&mut retype)));
    }
    fleet.run_for(NIGHT);
    fleet.heal();
    let began = fleet.elapsed();
    for state in [State::Rejoining, State::Member] {
        assert!(fleet.run_until(|fleet| fleet.inspect(SHIP, |it| it.state()) == Some(state)));
    }
    assert!(
        fleet.elapsed() - began > 6 * CONTACT,
        "the council seems silent only later than {:?}",
        fleet.elapsed() - began
    );
    fleet.run_for(CONTACT);
    assert!(has(&mut fleet, SHORE, " Ice."));
}

/// Enough members for the policy to remove the ship, which it does after `limit`.
fn under_a_policy(kbit: u32, limit: Duration) -> Fleet {
    let mut fleet = shore_and_ships(4, kbit, kbit, 0);
    fleet.agree(
        SHORE,
        Order::SetPolicy(Policy { warn_after: limit / 3, remove_after: Some(limit), awaits_hand_in: true }),
    );
    fleet.expect_removals();
    (2..=4).for_each(|site| fleet.crowd(site, Crowding { kbit: 10_000, queue: CONTACT, transfers: [false; 2] }));
    fleet.settle();
    fleet
}

#[test]
fn the_policy_does_not_remove_a_ship_that_is_catching_up_either_way() {
    for (from, to) in [(SHORE, SHIP), (SHIP, SHORE)] {
        let (mut fleet, text) = (under_a_policy(8, 3 * CONTACT), noise(10.0, 8));
        fleet.append(from, &text);
        fleet.append(SHORE, " News.");
        let began = fleet.elapsed();
        assert!(fleet.run_until(|fleet| has(fleet, to, &text)));
        let minutes = (fleet.elapsed() - began).as_secs() / 60;
        fleet.settle();
        assert_eq!(count(&mut fleet, "policy-removal"), 0, "from {from}");
        assert!(count(&mut fleet, "policy-answer") <= minutes, "the answers crowd the link that they speak of");
        fleet.assert_promises_kept();
    }
}

#[test]
fn a_policy_that_is_turned_on_does_not_remove_a_ship_that_is_catching_up() {
    let (mut fleet, text) = (under_a_policy(8, 3 * CONTACT), noise(10.0, 8));
    let only_warns = Policy { warn_after: CONTACT, remove_after: None, awaits_hand_in: true };
    fleet.agree(SHORE, Order::SetPolicy(only_warns));
    fleet.append(SHORE, &text);
    fleet.run_for(4 * CONTACT);
    assert!(count(&mut fleet, "policy-warning") > 0 && !has(&mut fleet, SHIP, &text));
    fleet.agree(SHORE, Order::SetPolicy(Policy { remove_after: Some(3 * CONTACT), ..only_warns }));
    assert!(fleet.run_until(|fleet| has(fleet, SHIP, &text)));
    fleet.settle();
    assert_eq!(count(&mut fleet, "policy-removal"), 0);
    fleet.assert_promises_kept();
}

/// Its row counts only once a cut has its edits, and they need not be large, or leave by a link of its own.
#[test]
fn the_policy_does_not_remove_a_member_whose_edits_are_on_their_way_ashore() {
    for (author, letters) in [(1, 2_000), (2, 2_000), (1, usize::MAX), (2, usize::MAX)] {
        let policy = Policy { warn_after: CONTACT, remove_after: Some(3 * CONTACT), awaits_hand_in: true };
        let plan = Plan::new(&[0, 1, 1, 0, 0], "Day 1.");
        let mut fleet = Fleet::new(Plan { site_kbit: vec![50_000, 8], audit_chance: 0.0, ..plan });
        fleet.agree(SHORE, Order::SetVoters(vec![SHORE]));
        fleet.agree(SHORE, Order::SetPolicy(policy));
        fleet.expect_removals();
        fleet.settle();
        let text = noise(10.0, 8);
        text.as_bytes().chunks(letters).for_each(|it| fleet.append(author, str::from_utf8(it).unwrap()));
        fleet.splice(SHORE, 0..0, "News. ");
        assert!(fleet.run_until(|fleet| has(fleet, SHORE, &text)));
        fleet.settle();
        assert_eq!(count(&mut fleet, "policy-removal"), 0, "peer {author}, with {letters} letters an edit");
        fleet.assert_promises_kept();
    }
}

#[test]
fn the_policy_removes_a_ship_that_falls_silent_halfway() {
    let mut fleet = under_a_policy(8, 3 * CONTACT);
    fleet.append(SHORE, &noise(10.0, 8));
    fleet.run_for(5 * CONTACT);
    fleet.stop(SHIP);
    fleet.run_for(2 * CONTACT);
    assert_eq!(fleet.standing(SHORE, SHIP), Some(Standing::Member));
    fleet.run_for(3 * CONTACT);
    assert_eq!(fleet.standing(SHORE, SHIP), Some(Standing::Removed));
}

/// The shore adds and deletes, and cleanup passes the ship by.
fn removed_again(fleet: &mut Fleet) {
    fleet.append(SHORE, " Night. Draft.");
    fleet.delete(SHORE, " Draft.");
    fleet.splice(SHORE, 0..1, "D");
    assert!(
        fleet.run_until(|fleet| fleet.standing(SHORE, SHIP) == Some(Standing::Removed) && fleet.markers(SHORE) == 0)
    );
}

#[test]
fn a_ship_that_is_removed_between_all_its_contacts_gets_a_long_document_and_hands_in_its_edit() {
    let (mut fleet, text) = (under_a_policy(22, 3 * CONTACT), noise(2.0, 22));
    fleet.isolate(&[SHIP]);
    fleet.append(SHIP, " Valve 3 leaks.");
    fleet.append(SHORE, &text);
    removed_again(&mut fleet);
    assert!(arrives(&mut fleet, SHORE, "Valve 3", 8, removed_again));
    assert!(count(&mut fleet, "delta past a purge") > 0);
    fleet.assert_promises_kept();
}

#[test]
fn a_ship_that_is_removed_between_all_its_contacts_hands_in_a_long_paste() {
    let (mut fleet, text) = (under_a_policy(22, 3 * CONTACT), noise(2.0, 22));
    fleet.isolate(&[SHIP]);
    fleet.append(SHIP, &text);
    removed_again(&mut fleet);
    assert!(arrives(&mut fleet, SHORE, &text, 8, removed_again));
    fleet.assert_promises_kept();
}

/// Each document is short, but together they outlast a contact. All change between two, and cleanup passes the ship by.
fn removed_with_many_documents(contacts: usize) -> (Fleet, Vec<String>) {
    let (mut fleet, text) = (shore_and_ships(1, 22, 22, 0), noise(2.0, 22));
    let names = Vec::from_iter((0..120).map(|number| format!("doc {number}")));
    fleet.expect_removals();
    fleet.stop(SHIP);
    for (name, text) in names.iter().zip(text.as_bytes().chunks(text.len() / names.len())) {
        fleet.create(SHORE, name);
        let empty = fleet.read(SHORE, name).unwrap();
        fleet.append_to(SHORE, &empty, str::from_utf8(text).unwrap());
    }
    for _ in 0..contacts {
        fleet.stop(SHIP);
        for name in &names {
            let now = fleet.read(SHORE, name).unwrap();
            fleet.edit(SHORE, &now, vec![Splice { position: 0, deleted: 1, inserted: "x".into() }]);
        }
        fleet.agree(SHORE, Order::Remove(vec![SHIP]));
        fleet.run_for(NIGHT);
        fleet.start(SHIP);
        fleet.run_for(CONTACT);
    }
    fleet.isolate(&[SHIP]);
    (fleet, names)
}

#[test]
fn a_ship_that_is_removed_between_all_its_contacts_gets_each_of_many_documents_in_turn() {
    let (mut fleet, names) = removed_with_many_documents(6);
    let lacking = names.iter().filter(|name| fleet.read(SHIP, name).is_none_or(|it| it.text.is_empty())).count();
    assert_eq!(lacking, 0);
    fleet.assert_promises_kept();
}

#[test]
fn a_ship_that_is_removed_between_all_its_contacts_fetches_only_what_has_changed() {
    let (mut fleet, _) = removed_with_many_documents(8);
    assert_eq!(fleet.state(SHIP), Some(State::Member), "it is never done");
}

#[test]
fn a_base_arrives_whose_stubs_alone_outlast_a_contact() {
    let mut fleet = shore_and_ships(1, 4, 4, 0);
    for line in 0..6000 {
        fleet.append_as(SHIP, &format!("line {line}"), " Checked.");
    }
    assert!(fleet.run_until(|fleet| fleet.text(SHORE) == fleet.text(SHIP)));
    fleet.settle();
    fleet.restore(SHIP, &Backup::default());
    write_ashore(&mut fleet, " End.");
    assert!(arrives(&mut fleet, SHIP, " End.", 6, |fleet| fleet.stop(SHIP)));
    fleet.settle();
    assert!(fleet.append_as(SHIP, "line 5000", " Checked.").is_some());
    assert!(fleet.text(SHIP).ends_with(" End."), "a retry took effect again: {:?}", fleet.counts());
}

#[test]
fn a_base_that_a_shipmate_completes_brings_its_stubs() {
    // So that the shore sends an image, as a shipmate does.
    let thresholds = Thresholds { limits: Limits { unpacked_delta_bytes: 1000, ..Limits::USUAL }, ..Thresholds::USUAL };
    let plan =
        Plan { thresholds, site_kbit: vec![50_000, 22], audit_chance: 0.0, ..Plan::new(&[0, 1, 1, 0], "Day 1.") };
    let (mut fleet, mate, voter) = (Fleet::new(plan), 2, 3);
    fleet.agree(SHORE, Order::SetVoters(vec![voter]));
    for line in 0..400 {
        fleet.append_as(SHIP, &format!("line {line}"), " Checked.");
    }
    assert!(fleet.run_until(|fleet| fleet.text(SHORE) == fleet.text(SHIP)));
    let text = noise(1.0, 22) + " End.";
    write_ashore(&mut fleet, &text);
    fleet.settle();
    // An image that was made from another is the same as those that are made from it.
    fleet.restore(SHORE, &Backup::default());
    fleet.start(SHORE);
    fleet.settle();
    fleet.stop(voter);
    [SHIP, mate].into_iter().for_each(|peer| fleet.restore(peer, &Backup::default()));
    fleet.start(SHIP);
    fleet.run_for(CONTACT / 2);
    fleet.isolate(&[SHIP]);
    fleet.start(mate);
    fleet.run_to_the_moment(|fleet| has(fleet, mate, " End."));
    let resumed = count(&mut fleet, "base resumed");
    fleet.connect(&[SHIP, mate]);
    assert!(fleet.run_until(|fleet| has(fleet, SHIP, " End.")));
    assert!(count(&mut fleet, "base resumed") > resumed, "{:?}", fleet.counts());
    fleet.heal();
    fleet.start(voter);
    fleet.settle();
    assert!(fleet.append_as(SHIP, "line 300", " Checked.").is_some());
    assert!(fleet.text(SHIP).ends_with(" End."), "a retry took effect again");
}

#[test]
fn a_long_base_mends_a_damaged_ship_that_goes_on_acknowledging() {
    let (mut fleet, text) = (shore_and_ships(1, 22, 22, 0), noise(2.0, 22));
    write_ashore(&mut fleet, &text);
    fleet.settle();
    fleet.stop(SHIP);
    fleet.damage_base(SHIP, 0);
    let night = |fleet: &mut Fleet| {
        fleet.stop(SHIP);
        let weather = fleet.read(SHORE, WEATHER).unwrap();
        fleet.append_to(SHORE, &weather, " Gale.");
        fleet.run_for(NIGHT);
    };
    assert!(arrives(&mut fleet, SHIP, &text, 6, night), "{:?}", fleet.counts());
    assert!(count(&mut fleet, "base resumed") > 0);
    fleet.assert_promises_kept();
}

#[test]
fn the_part_of_a_repair_goes_once_another_neighbour_has_mended_the_document() {
    let (mate, text) = (2, noise(2.0, 22));
    let plan = Plan { site_kbit: vec![50_000, 22], audit_chance: 0.0, ..Plan::new(&[0, 1, 1], "Day 1.") };
    let mut fleet = Fleet::new(plan);
    fleet.agree(SHORE, Order::SetVoters(vec![SHORE]));
    write_ashore(&mut fleet, &text);
    fleet.settle();
    [SHIP, mate].into_iter().for_each(|peer| fleet.stop(peer));
    fleet.damage_base(SHIP, 0);
    assert!(!arrives(&mut fleet, SHIP, &text, 1, |fleet| fleet.stop(SHIP)));
    assert!(count(&mut fleet, "part of a transfer kept") > 0);
    fleet.stop(SHORE);
    fleet.heal();
    [SHIP, mate].into_iter().for_each(|peer| fleet.start(peer));
    assert!(fleet.run_until(|fleet| has(fleet, SHIP, &text)));
    fleet.start(SHORE);
    fleet.run_for(NIGHT);
    fleet.stop(SHIP);
    assert!(!flips_a_bit(&mut fleet, SHIP, Kind::Partial));
}

/// At first they are many, and are to come last. By the next contact the base is coded anew, and the older ones have expired.
#[test]
fn a_resumed_base_brings_the_stubs_that_its_first_try_had_left_for_last() {
    let (mut fleet, text, hour) = (shore_and_ships(1, 22, 22, 0), noise(2.0, 22), 60 * CONTACT);
    fleet.append(SHORE, &text);
    for (lines, hours) in [(0..300, 20), (300..310, 1)] {
        lines.for_each(|line| _ = fleet.append_as(SHIP, &format!("line {line}"), " Checked."));
        fleet.run_for(hours * hour);
    }
    fleet.restore(SHIP, &Backup::default());
    assert!(!arrives(&mut fleet, SHIP, &text, 1, |fleet| fleet.stop(SHIP)));
    fleet.run_for(12 * hour);
    // They are swept when a document that was read falls idle.
    fleet.text(SHORE);
    fleet.run_for(hour);
    fleet.stop(SHORE);
    assert!(flips_a_bit(&mut fleet, SHORE, Kind::Kept));
    fleet.heal();
    [SHORE, SHIP].into_iter().for_each(|peer| fleet.start(peer));
    fleet.settle();
    assert!(count(&mut fleet, "base resumed") > 0);
    let before = fleet.text(SHIP).len();
    assert!(fleet.append_as(SHIP, "line 305", " Checked.").is_some());
    assert_eq!(fleet.text(SHIP).len(), before, "a retry took effect again");
}

/// A second peer ashore.
const LAPTOP: usize = 2;

/// The ship has had, from the shore, a cut that took it several contacts. It has yet to get the text that is returned.
fn after_a_long_cut() -> (Fleet, &'static str) {
    let plan = Plan { site_kbit: vec![50_000, 2], audit_chance: 0.0, ..Plan::new(&[0, 1, 0], "Day 1.") };
    let mut fleet = Fleet::new(plan);
    fleet.seat(SHORE, &[SHORE]);
    fleet.crowd(1, Crowding { kbit: 2, queue: Duration::from_secs(2), transfers: [false; 2] });
    let lengthen = |fleet: &mut Fleet, starts, news| {
        fleet.stop(SHIP);
        // Each start that writes adds ten bytes to every later cut.
        for _ in 0..starts {
            fleet.crash(LAPTOP, Crash::Kill);
            fleet.start(LAPTOP);
            let now = fleet.read(LAPTOP, Fleet::LOG).unwrap();
            fleet.edit(LAPTOP, &now, Vec::new());
        }
        write_ashore(fleet, news);
        // Either peer ashore could become the ship's parent.
        fleet.stop(LAPTOP);
    };
    lengthen(&mut fleet, 1500, " After 1500.");
    // The text can show before the 1,500 changes have all come, and the next contact would then be spent on those.
    let has_it_all = |fleet: &mut Fleet| {
        let has_all = arrives(fleet, SHIP, " After 1500.", 1, |_| ())
            && fleet.inspect(SHIP, |it| it.have().stream_count()) > Some(1500);
        if !has_all {
            fleet.isolate(&[SHIP]);
            lose_power(fleet);
        }
        has_all
    };
    assert!((0..8).any(|_| has_it_all(&mut fleet)), "{:?}", fleet.counts());
    lengthen(&mut fleet, 150, " After 150.");
    (fleet, " After 150.")
}

fn lose_power(fleet: &mut Fleet) {
    [SHIP, SHORE].into_iter().for_each(|peer| fleet.crash(peer, Crash::PowerLoss));
}

#[test]
fn a_long_cut_does_not_cross_again_from_a_new_parent() {
    let (mut fleet, news) = after_a_long_cut();
    fleet.stop(SHORE);
    let has_arrived = |fleet: &mut Fleet| {
        fleet.heal();
        [LAPTOP, SHIP].into_iter().for_each(|peer| fleet.start(peer));
        fleet.run_for(CONTACT);
        let has_arrived = has(fleet, SHIP, news);
        fleet.crash(SHIP, Crash::PowerLoss);
        has_arrived
    };
    let contacts = (1..=8).find(|_| has_arrived(&mut fleet)).expect("each contact adds to the last");
    assert_eq!(contacts, 1, "it crosses again");
}

#[test]
fn a_cut_that_outlasts_a_contact_crosses_once() {
    let (mut fleet, news) = after_a_long_cut();
    assert!(arrives(&mut fleet, SHIP, news, 1, lose_power), "{:?}", fleet.counts());
    fleet.stop(SHIP);
    fleet.start(SHIP);
    fleet.append(SHIP, " Ice.");
    assert!(arrives(&mut fleet, SHORE, " Ice.", 1, |_| ()));
}

#[test]
fn a_subscription_that_outlasts_each_contact_crosses_in_several() {
    fetches_over(300, with_long_names(300, 2), 100);
}

#[test]
#[should_panic(expected = "it gets no further")]
fn known_issue_a_subscription_of_over_400_kb_needs_one_long_contact() {
    fetches_over(3000, with_long_names(3000, 20), 100);
}

fn with_long_names(documents: usize, kbit: u32) -> Fleet {
    let mut plan = Plan::new(&[SHORE, SHIP], "Day 1.");
    // These come as bases, and each subscription names those that have.
    plan.documents.extend((0..documents).map(|number| (format!("{number:x>250}"), "Calm.".into())));
    let mut fleet =
        Fleet::new(Plan { site_kbit: vec![50_000, kbit], policy: Policy::NEVER_REMOVE, audit_chance: 0.0, ..plan });
    fleet.seat(SHORE, &[SHORE]);
    fleet.crowd(1, Crowding { kbit, queue: Duration::from_secs(2), transfers: [false; 2] });
    fleet.stop(SHIP);
    fleet
}

#[test]
fn small_changes_to_many_documents_do_not_wait_for_all_their_dates() {
    let mut fleet = shore_and_ships(1, 2, 2, 0);
    fleet.stop(SHIP);
    (0..300).for_each(|number| fleet.create(SHORE, &format!("{number:x>250}")));
    fetches_over(300, fleet, 40);
}

fn fetches_over(documents: usize, mut fleet: Fleet, contacts: usize) {
    write_ashore(&mut fleet, " Night.");
    fleet.restore(SHIP, &Backup::default());
    for _ in 0..contacts {
        fleet.start(SHIP);
        fleet.run_for(CONTACT);
        fleet.stop(SHIP);
    }
    fleet.start(SHIP);
    let fetched = fleet.inspect(SHIP, |inspector| inspector.health().documents).unwrap();
    assert!(fetched > documents, "it gets no further than {fetched}");
}

/// The ledger goes on meanwhile, so no two contacts bring the same update.
#[test]
fn a_first_ledger_that_outlasts_each_contact_crosses_in_several() {
    let sites = Vec::from_iter((0..150).map(|peer| usize::from(peer == SHIP)));
    let plan = Plan { site_kbit: vec![50_000, 2], audit_chance: 0.0, ..Plan::new(&sites, "Day 1.") };
    let mut fleet = Fleet::new(Plan { policy: Policy::NEVER_REMOVE, ..plan });
    fleet.seat(SHORE, &[SHORE]);
    (SHIP..sites.len()).for_each(|peer| fleet.stop(peer));
    fleet.crowd(1, Crowding { kbit: 2, queue: Duration::from_secs(2), transfers: [false; 2] });
    fleet.restore(SHIP, &Backup::default());
    let night = |fleet: &mut Fleet| {
        fleet.crash(SHIP, Crash::PowerLoss);
        write_ashore(fleet, " Night.");
        fleet.crash(SHORE, Crash::PowerLoss);
    };
    assert!(!arrives(&mut fleet, SHIP, "Day 1.", 1, night), "one contact is enough");
    assert!(arrives(&mut fleet, SHIP, "Day 1.", 10, night), "{:?}", fleet.counts());
}
