//! What a crew brings home from a thief's side is exactly its own saved changes, each once.

use crate::names::write;
use driftline_lab::fleet::Fleet;
use driftline_lab::host::Order;
use driftline_protocol::api::{AbandonedCopy, Filing, Rejection, Reply, Request};
use driftline_protocol::identity::Key;
use driftline_text::Splice;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeSet;
use std::time::Duration;

const BASE: usize = 0;
const SHIP: usize = 1;
const MATE: usize = 2;
const THIEF: usize = 3;
const A_WHILE: Duration = Duration::from_secs(600);
const PAUSE: Duration = Duration::from_secs(20);
const ORDERS: &str = " Shut the valve. Check that pump.";

/// The thief has restored the council aboard, and cleans up without the base. The base has revoked it.
fn captured_after(at_sea: impl FnOnce(&mut Fleet)) -> Fleet {
    let (mut fleet, _) = Fleet::with_text([0, 1, 1, 1], ORDERS);
    fleet.seat(BASE, &[BASE]);
    fleet.isolate(&[BASE]);
    at_sea(&mut fleet);
    fleet.run_for(A_WHILE);
    fleet.agree(BASE, Order::Revoke(vec![THIEF]));
    fleet.agree(THIEF, Order::RestoreCouncil);
    fleet.agree(THIEF, Order::Remove(vec![BASE]));
    fleet.run_for(A_WHILE);
    fleet
}

fn captured() -> Fleet {
    captured_after(|_| {})
}

fn pause(fleet: &mut Fleet) {
    fleet.run_for(PAUSE);
}

fn key(fleet: &mut Fleet, peer: usize) -> Key {
    fleet.inspect(peer, |it| Some(it.ledger()?.roster().get(it.me()?)?.profile.key)).flatten().unwrap()
}

/// Offers the copies to the base in rounds. Says whether anything was held back.
fn offer(fleet: &mut Fleet, copies: &[AbandonedCopy]) -> bool {
    let (mut waiting, mut is_any_held_back) = (copies.to_vec(), false);
    for _ in 0..100 {
        waiting.retain(|copy| match fleet.ask(BASE, &Request::BringHome(copy.clone().into())).unwrap() {
            Ok(Reply::BroughtHome(_, edits)) => {
                is_any_held_back |= edits.iter().any(|it| it.is_held_back);
                false
            }
            Err(Rejection::Joining) => true,
            other => panic!("{other:?}"),
        });
    }
    assert!(waiting.is_empty(), "the crew waits in a circle");
    is_any_held_back
}

fn copies_of(fleet: &mut Fleet, crew: &[usize]) -> Vec<AbandonedCopy> {
    fleet.run_for(A_WHILE);
    let thief = key(fleet, THIEF);
    let of_one = |&peer: &usize| Vec::from_iter(fleet.examine(peer).own_copies(key(fleet, peer), &[thief]));
    crew.iter().flat_map(of_one).map(Result::unwrap).collect()
}

/// Twice, as after a crash.
fn come_back(fleet: &mut Fleet, crew: &[usize]) -> String {
    let copies = copies_of(fleet, crew);
    assert!(!offer(fleet, &copies) && !offer(fleet, &copies), "something was held back");
    fleet.text(BASE)
}

/// The `typists` add and delete words, also before the council is restored. Returns the words that the others than the thief have left
/// standing, and every text on the way.
fn voyage(seed: u64, typists: &[usize], mate_wanders: bool) -> (Fleet, BTreeSet<String>, Vec<String>) {
    let (mut rng, mut texts) = (SmallRng::seed_from_u64(seed), Vec::new());
    let (mut words, mut gone) = (BTreeSet::from_iter(ORDERS.split_whitespace().map(String::from)), BTreeSet::new());
    let (early, steps) = (rng.random_range(0..8), rng.random_range(8..40));
    let mut take_step = |fleet: &mut Fleet, step: u32| {
        match rng.random_range(0..6) {
            0 if mate_wanders && step >= early => fleet.isolate(&[MATE]),
            1 if mate_wanders => fleet.connect(&[SHIP, MATE, THIEF]),
            _ => {}
        }
        let peer = typists[rng.random_range(0..typists.len())];
        let text = fleet.text(peer);
        let starts = Vec::from_iter(text.match_indices(' ').map(|(at, _)| at).chain([text.len()]));
        let first = rng.random_range(0..starts.len());
        let range = starts[first]..starts[(first + [0, 0, 0, 1, 1, 3][rng.random_range(0..6)]).min(starts.len() - 1)];
        let typed = if range.is_empty() || rng.random() { format!(" w{step}") } else { String::new() };
        if peer != THIEF {
            gone.extend(text[range.clone()].split_whitespace().map(String::from));
            words.extend(typed.split_whitespace().map(String::from));
        }
        let (pasted, keys) = typed.split_at(if rng.random() { typed.len() } else { typed.len().min(1) });
        fleet.splice(peer, range.clone(), pasted);
        for (at, key) in (range.start + 1..).zip(keys.chars()) {
            fleet.splice(peer, at..at, &key.to_string());
        }
        // The longer wait lets cleanup take the markers.
        fleet.run_for(if rng.random_ratio(1, 8) { A_WHILE } else { PAUSE });
        texts.push(fleet.text(peer));
    };
    let mut fleet = captured_after(|fleet| {
        fleet.run_for(A_WHILE);
        (0..early).for_each(|step| take_step(fleet, step));
    });
    (early..steps).for_each(|step| take_step(&mut fleet, step));
    (fleet, &words - &gone, texts)
}

fn seeds() -> std::ops::Range<u64> {
    let [first, count] =
        [("FIRST", 0), ("SEEDS", 10)].map(|(name, usual)| std::env::var(name).map_or(usual, |it| it.parse().unwrap()));
    first..first + count
}

#[test]
fn replaying_and_comparing_agree_where_the_thief_has_done_nothing() {
    for seed in seeds() {
        let [(mut replayed, _, texts), (mut compared, ..)] = [(); 2].map(|()| voyage(seed, &[SHIP, MATE], false));
        compared.bring_home(SHIP, BASE);
        let both = [come_back(&mut replayed, &[MATE, SHIP]), compared.text(BASE)];
        assert_eq!(both.each_ref(), [texts.last().unwrap(); 2], "seed {seed}");
        let [home, aboard] = [BASE, SHIP].map(|peer| replayed.conflicts(peer).unwrap());
        assert_eq!(home.len(), aboard.len(), "seed {seed}: {home:#?} against {aboard:#?} after {texts:#?}");
    }
}

#[test]
fn the_crews_words_come_home_once_and_in_order_whatever_the_thief_has_done() {
    for seed in seeds() {
        let (mut fleet, words, texts) =
            voyage(seed, [&[SHIP, MATE, THIEF][..], &[SHIP, MATE, THIEF, BASE]][seed as usize % 2], false);
        let home = come_back(&mut fleet, &[MATE, SHIP]);
        let mut sorted = Vec::from_iter(home.split_whitespace());
        sorted.sort();
        assert_eq!(sorted, Vec::from_iter(&words), "seed {seed}: {texts:#?}");
        for text in &texts {
            let places = text.split_whitespace().filter_map(|word| home.split(' ').position(|it| it == word));
            assert!(places.is_sorted(), "seed {seed}: {home:?} against {text:?} of {texts:#?}");
        }
    }
}

/// Words that were typed apart may stand in either order.
#[test]
fn each_word_comes_home_once_though_the_crew_was_often_apart() {
    for seed in seeds().chain([55310131]) {
        let (mut fleet, words, texts) = voyage(seed, &[SHIP, MATE, THIEF, BASE], true);
        let home = come_back(&mut fleet, [&[MATE, SHIP], &[SHIP, MATE]][seed as usize % 2]);
        let mut sorted = Vec::from_iter(home.split_whitespace());
        sorted.sort();
        assert_eq!(sorted, Vec::from_iter(&words), "seed {seed}: {texts:#?}");
    }
}

#[test]
fn a_thiefs_deletes_in_new_text_stay_behind_and_so_does_its_rename() {
    let mut fleet = captured_after(|fleet| fleet.append(SHIP, " Do not open."));
    write(&mut fleet, SHIP, "ice", "12 m");
    fleet.file(SHIP, Filing::Rename { doc: "ice".into(), to: "floe".into() }).unwrap().unwrap();
    pause(&mut fleet);
    fleet.delete(THIEF, "not ");
    let ice = fleet.read(THIEF, "ice").unwrap();
    fleet.edit(THIEF, &ice, vec![Splice { position: 0, deleted: 4, inserted: "".into() }]);
    fleet.file(THIEF, Filing::Rename { doc: "floe".into(), to: "junk".into() }).unwrap().unwrap();
    assert_eq!(come_back(&mut fleet, &[SHIP]), format!("{ORDERS} Do not open."));
    assert_eq!(&*fleet.shelves(BASE).unwrap().listed["floe"], "ice");
    assert_eq!(fleet.read(BASE, "ice").unwrap().text, "12 m");
}

#[test]
fn what_a_thief_has_deleted_and_erased_is_marked_as_missing_and_what_the_crew_has_erased_is_not() {
    let mut fleet = captured();
    fleet.append(SHIP, " Do not open. Code krill. Key 7.");
    pause(&mut fleet);
    [(SHIP, " Code krill."), (MATE, " Key 7."), (THIEF, "not ")].into_iter().for_each(|(by, it)| fleet.delete(by, it));
    pause(&mut fleet);
    assert!(fleet.erase_history(THIEF, Fleet::LOG));
    fleet.run_for(A_WHILE);
    fleet.delete(THIEF, "open");
    let copies = format!("{:?}", copies_of(&mut fleet, &[SHIP]));
    assert!(copies.contains("open") && !copies.contains("krill") && !copies.contains("Key"), "{copies}");
    assert_eq!(come_back(&mut fleet, &[SHIP, MATE]), format!("{ORDERS} Do …open."));
    let conflicts = fleet.conflicts(BASE).unwrap();
    assert!(matches!(&conflicts[..], [only] if only.text.contains('…')), "{conflicts:?}");
}

#[test]
fn an_emptying_that_the_ship_made_at_the_thiefs_order_stays_behind() {
    let mut fleet = captured();
    fleet.seat(THIEF, &[SHIP]);
    fleet.file(THIEF, Filing::Trash { doc: Fleet::LOG.into() }).unwrap().unwrap();
    pause(&mut fleet);
    fleet.file(THIEF, Filing::Empty { doc: None, seen: vec![] }).unwrap().unwrap();
    assert_eq!(come_back(&mut fleet, &[SHIP, MATE]), ORDERS);
}

#[test]
fn a_recorded_edit_that_the_fleet_had_and_a_write_off_has_kept_is_not_made_again() {
    let (mut fleet, [.., camp]) = Fleet::with_text([0, 1, 1, 1, 2], ORDERS);
    fleet.seat(BASE, &[BASE]);
    fleet.stop(camp);
    fleet.append(SHIP, " Day 2.");
    fleet.run_to_the_moment(|fleet| fleet.text(BASE).contains("Day 2"));
    fleet.isolate(&[BASE, camp]);
    fleet.append(BASE, " Day 3.");
    fleet.run_for(A_WHILE);
    fleet.agree(BASE, Order::Revoke(vec![THIEF]));
    fleet.agree(THIEF, Order::RestoreCouncil);
    fleet.flip_a_bit(BASE, "Day 3");
    fleet.start(BASE);
    fleet.start(camp);
    for _ in 0..2 {
        fleet.run_for(A_WHILE * 6);
        fleet.order(BASE, Order::RestoreCouncil);
    }
    fleet.run_for(A_WHILE * 6);
    assert!(fleet.counts().contains_key("cut written off"), "{:?}", fleet.counts());
    assert_eq!(come_back(&mut fleet, &[SHIP]), format!("{ORDERS} Day 2."));
}

#[test]
fn a_restored_passage_stands_once_however_much_of_it_has_changed_since() {
    for (wiper, is_pasted) in [(THIEF, false), (THIEF, true), (MATE, false), (MATE, true)] {
        let (mut fleet, whole) = (captured(), format!("{ORDERS} Day 2."));
        fleet.append(SHIP, " Day 2.");
        pause(&mut fleet);
        fleet.delete(wiper, &whole);
        fleet.run_for(A_WHILE);
        let (now, patches) =
            (fleet.read(SHIP, Fleet::LOG).unwrap(), vec![Splice { position: 0, deleted: 0, inserted: whole.into() }]);
        assert!(if is_pasted { fleet.edit(SHIP, &now, patches) } else { fleet.restore_version(SHIP, &now, patches) });
        fleet.splice(SHIP, 1..27, "Oil one");
        // The mate never returns.
        fleet.agree(BASE, Order::Remove(vec![MATE]));
        assert_eq!(come_back(&mut fleet, &[SHIP]), " Oil one pump. Day 2.");
        assert_eq!(come_back(&mut fleet, &[MATE]), " Oil one pump. Day 2.", "or it does after all");
    }
}

#[test]
fn a_correction_waits_for_the_shipmates_text_however_long() {
    let mut fleet = captured();
    fleet.append(MATE, " Depot at 45 km.");
    pause(&mut fleet);
    fleet.splice(SHIP, ORDERS.len() + 10..ORDERS.len() + 12, "60");
    let early = Request::BringHome(copies_of(&mut fleet, &[SHIP]).remove(0).into());
    assert!(matches!(fleet.ask(BASE, &early), Some(Err(Rejection::Joining))));
    assert_eq!(fleet.text(BASE), ORDERS);
    assert_eq!(come_back(&mut fleet, &[SHIP, MATE]), format!("{ORDERS} Depot at 60 km."));
}

#[test]
fn a_garbled_word_is_marked_whether_it_was_garbled_aboard_or_by_coming_home() {
    for rival in [MATE, BASE] {
        let mut fleet = captured();
        fleet.isolate(&[MATE]);
        fleet.run_for(A_WHILE);
        fleet.splice(SHIP, 1..5, "Open");
        fleet.splice(rival, 1..5, "Oil");
        fleet.connect(&[SHIP, MATE, THIEF]);
        come_back(&mut fleet, &[SHIP, MATE]);
        fleet.run_for(A_WHILE);
        let conflicts = fleet.conflicts(BASE).unwrap();
        let sides = BTreeSet::from_iter(conflicts.iter().flat_map(|it| &it.sides).map(|it| it.text.trim()));
        assert_eq!((conflicts.len(), sides), (1, ["Oil", "Open"].into()), "{rival}");
    }
}

#[test]
fn without_deletes_a_line_that_the_thief_wiped_comes_home_and_one_that_a_shipmate_deleted_does_not() {
    let mut fleet = captured();
    fleet.append(SHIP, " Depot at 45 km. Scrap.");
    pause(&mut fleet);
    fleet.delete(MATE, " Scrap.");
    pause(&mut fleet);
    fleet.delete(THIEF, &format!("{ORDERS} Depot at 45 km."));
    fleet.run_for(A_WHILE);
    let copies = Vec::from_iter(fleet.examine(SHIP).copies_without_deletes(Some(key(&mut fleet, SHIP))).flatten());
    assert!(!offer(&mut fleet, &copies) && !offer(&mut fleet, &copies));
    assert_eq!(fleet.text(BASE), format!("{ORDERS} Depot at 45 km."));
}
