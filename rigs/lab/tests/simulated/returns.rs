//! What a returned ship has open comes home first, however much else it has to fetch.

use driftline_lab::fleet::{Crash, Crowding, Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::api::{Lost, Rejection, Request, State};
use driftline_protocol::change::Index;
use driftline_protocol::config::Thresholds;
use driftline_protocol::ledger::{Policy, Standing};
use driftline_protocol::store::{Harm, Kind, Region};
use driftline_text::Splice;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::ops::Range;
use std::time::Duration;

const BASE: usize = 0;
const CAMP: usize = 1;
const GATEWAY: usize = 2;
const MATE: usize = 3;

pub fn noise(seed: u64, bytes: usize) -> String {
    let mut rng = SmallRng::seed_from_u64(seed);
    (0..bytes).map(|_| rng.random_range('!'..='~')).collect()
}

fn write(fleet: &mut Fleet, peer: usize, doc: &str, text: &str) {
    if fleet.read(peer, doc).is_none() {
        fleet.create(peer, doc);
    }
    let now = fleet.read(peer, doc).unwrap();
    assert!(fleet.append_to(peer, &now, text));
}

fn shows(fleet: &mut Fleet, peer: usize, doc: &str, words: &str) -> bool {
    fleet.read(peer, doc).is_some_and(|it| it.text.contains(words))
}

/// The ship is removed and cleanup passes it. Only `author` knows what it has written, and it is stopped.
fn after_a_voyage(author: usize, doc: &str) -> Fleet {
    let thresholds = Thresholds { preview_markers: 100, ..Thresholds::USUAL };
    let mut fleet = Fleet::new(Plan {
        thresholds,
        audit_chance: 0.0,
        site_kbit: vec![10_000, 9_999, 352],
        ..Plan::new(&[0, 1, 2, 2], "Day 1.")
    });
    fleet.agree(BASE, Order::SetVoters(vec![BASE]));
    fleet.crowd(2, Crowding { kbit: 8, queue: Duration::from_secs(2), transfers: [false; 2] });
    fleet.settle();
    [GATEWAY, MATE].into_iter().for_each(|peer| fleet.isolate(&[peer]));
    write(&mut fleet, author, doc, " Fire in the hold.");
    [GATEWAY, MATE].into_iter().for_each(|peer| fleet.stop(peer));
    fleet.agree(BASE, Order::Remove(vec![GATEWAY, MATE]));
    write(&mut fleet, BASE, "soundings", &noise(0, 2_000_000));
    fleet.settle();
    fleet.heal();
    fleet
}

/// The soundings take the ship half an hour.
#[track_caller]
fn assert_comes_home_first(mut fleet: Fleet, author: usize, doc: &str) -> Fleet {
    fleet.start(GATEWAY);
    assert!(fleet.run_until(|fleet| fleet.standing(BASE, GATEWAY) == Some(Standing::Member)));
    fleet.start(MATE);
    fleet.toggle_watch(author, doc, true);
    fleet.settle();
    assert!(shows(&mut fleet, BASE, doc, "Fire"), "the shore lacks the ship's edit");

    write(&mut fleet, BASE, doc, " Ice ahead.");
    write(&mut fleet, author, doc, " It is out.");
    fleet.run_for(Duration::from_secs(30));
    assert!(shows(&mut fleet, author, doc, "Ice ahead") && shows(&mut fleet, BASE, doc, "It is out"));
    assert!(!shows(&mut fleet, GATEWAY, "soundings", ""), "the backlog was over too soon");
    fleet
}

fn assert_ends_well(mut fleet: Fleet) {
    fleet.crowd(2, Crowding { kbit: 352, queue: Duration::from_secs(2), transfers: [false; 2] });
    fleet.start(CAMP);
    assert!(fleet.run_until(|fleet| fleet.state(MATE) == Some(State::Member) && fleet.is_at_rest()));
    fleet.assert_promises_kept();
}

#[test]
fn a_document_that_nobody_ashore_has_changed_or_heard_of_comes_home_first() {
    for (author, doc) in [(GATEWAY, Fleet::LOG), (MATE, Fleet::LOG), (GATEWAY, "diary"), (MATE, "diary")] {
        assert_ends_well(assert_comes_home_first(after_a_voyage(author, doc), author, doc));
    }
}

/// A start forgets the level, though the journal may have changes that were made on it.
#[test]
fn a_level_that_came_without_a_base_can_be_lost_at_any_step() {
    for step in ["level raised without a base", "claim granted", "issued again"] {
        for (doc, is_damaged) in [(Fleet::LOG, false), (Fleet::LOG, true), ("diary", false)] {
            let mut fleet = after_a_voyage(GATEWAY, doc);
            fleet.start(GATEWAY);
            fleet.run_to_the_moment(|fleet| fleet.counts().contains_key(step));
            write(&mut fleet, GATEWAY, doc, " Smoke.");
            fleet.isolate(&[GATEWAY]);
            fleet.settle();
            fleet.stop(GATEWAY);
            if is_damaged {
                fleet.damage_base(GATEWAY, 0);
            }
            fleet.start(GATEWAY);
            write(&mut fleet, BASE, doc, " Ice ahead.");
            if !is_damaged {
                write(&mut fleet, GATEWAY, doc, " It is out.");
            }
            fleet.heal();
            fleet.start(MATE);
            assert!(fleet.run_until(|fleet| shows(fleet, BASE, doc, "Fire in the hold. Smoke.")), "{step}, {doc}");
            assert_ends_well(fleet);
        }
    }
}

#[test]
fn a_stranded_document_does_not_wait_behind_the_backlog_for_its_markers() {
    for (author, is_in_scraps) in [(GATEWAY, false), (MATE, false), (GATEWAY, true), (MATE, true)] {
        let mut fleet = after_a_voyage(author, Fleet::LOG);
        fleet.stop(CAMP);
        let draft = noise(1, 40_000);
        let start = fleet.text(BASE).chars().count();
        fleet.append(BASE, &draft);
        if is_in_scraps {
            let scrap =
                |number: usize| Splice { position: start + number * number % 30_011, deleted: 1, inserted: "".into() };
            let now = fleet.read(BASE, Fleet::LOG).unwrap();
            fleet.edit(BASE, &now, (0..4_000).map(scrap).collect());
            fleet.splice(BASE, start..start + 36_000, "");
        } else {
            fleet.delete(BASE, &draft);
        }
        fleet.settle();
        // Another checkpoint has the draft compacted, so that no replay can stand in for a preview.
        write(&mut fleet, BASE, "soundings", ".");
        fleet.settle();
        let mut fleet = assert_comes_home_first(fleet, author, Fleet::LOG);
        // The markers of one long delete take too little to be worth a preview.
        assert!(!is_in_scraps || fleet.counts().contains_key("preview"));
        assert_ends_well(fleet);
    }
}

#[test]
fn a_large_old_copy_that_is_typed_on_does_not_keep_the_others_from_a_shipmate() {
    let mut fleet = Fleet::new(Plan { audit_chance: 0.0, ..Plan::new(&[0, 1, 2, 2], "Day 1.") });
    fleet.agree(BASE, Order::SetVoters(vec![BASE]));
    write(&mut fleet, BASE, "soundings", &noise(0, 1_500_000));
    fleet.settle();
    fleet.isolate(&[GATEWAY, MATE]);
    [Fleet::LOG, "soundings"].into_iter().for_each(|doc| write(&mut fleet, MATE, doc, " At sea."));
    fleet.agree(BASE, Order::Remove(vec![GATEWAY, MATE]));
    fleet.append(BASE, " Fog.");
    fleet.settle();
    fleet.heal();
    fleet.run_to_the_moment(|fleet| {
        [GATEWAY, MATE].iter().all(|&it| fleet.inspect(it, |it| it.health().stranded) > Some(0))
    });
    fleet.isolate(&[GATEWAY, MATE]);
    fleet.toggle_watch(MATE, "soundings", true);
    fleet.settle();

    write(&mut fleet, MATE, "soundings", "Depths:");
    fleet.append(MATE, " Fire in the hold.");
    for _ in 0..30 {
        write(&mut fleet, MATE, "soundings", " 40 m");
        fleet.run_for(Duration::from_secs(1));
    }
    assert_eq!(fleet.state(MATE), Some(State::Rejoining));
    assert!(shows(&mut fleet, GATEWAY, "soundings", "40 m") && fleet.text(GATEWAY).contains("Fire"));
    fleet.assert_promises_kept();
}

/// The ship's delete is issued again after the base has deleted the same. Damage then takes the base's delete. The camp
/// has an older copy, and is still away.
fn rival_is_damaged(words: &str, author: usize, compacts: bool) -> Fleet {
    let (mut fleet, _) = Fleet::with_text([0, 1, 2, 2], "wind 40 kn");
    fleet.seat(BASE, &[BASE]);
    fleet.isolate(&[CAMP]);
    fleet.isolate(&[GATEWAY, MATE]);
    fleet.delete(author, words);
    fleet.settle();
    fleet.stop(MATE);
    fleet.agree(BASE, Order::Remove(vec![CAMP, GATEWAY, MATE]));
    fleet.delete(BASE, "40 ");
    fleet.settle();
    fleet.connect(&[BASE, GATEWAY]);
    let count = if author == MATE { "carried for another" } else { "issued again" };
    fleet.run_to_the_moment(|fleet| fleet.counts().contains_key(count));
    fleet.run_to_the_moment(|fleet| {
        let have = fleet.inspect(GATEWAY, |it| it.have().clone()).unwrap();
        fleet.inspect(BASE, |it| it.ledger().unwrap().newest().cut.includes(&have)).unwrap()
    });
    // Then the damage takes the new version too.
    for seed in 0..if compacts { 40 } else { 0 } {
        let words = noise(seed, 3000);
        fleet.append(BASE, &words);
        fleet.delete(BASE, &words);
        fleet.run_for(Duration::from_secs(5));
    }
    damage_both_bases(&mut fleet);
    fleet
}

fn damage_both_bases(fleet: &mut Fleet) {
    [BASE, GATEWAY].into_iter().for_each(|peer| fleet.stop(peer));
    for peer in [BASE, GATEWAY] {
        assert!(fleet.damage(peer, Harm::FlipBit, &[Region::Slot(Kind::Base.slot(0))]));
        fleet.start(peer);
        fleet.read(peer, Fleet::LOG);
    }
}

fn piece_together(fleet: &mut Fleet) {
    fleet.heal();
    fleet.start(MATE);
    assert!(fleet.run_until(|fleet| fleet.counts().contains_key("document pieced together")));
    assert!(fleet.run_until(Fleet::is_at_rest));
    fleet.settle();
}

#[test]
fn a_delete_that_was_already_gone_is_not_lost_with_its_rival() {
    let cases = [("40 ", GATEWAY, false), ("d 40 k", GATEWAY, false), ("d 40 k", GATEWAY, true), ("40 ", MATE, false)];
    for (words, author, compacts) in cases {
        let mut fleet = rival_is_damaged(words, author, compacts);
        piece_together(&mut fleet);
        for peer in fleet.peers() {
            assert_eq!(fleet.text(peer), "wind 40 kn".replace(words, ""), "the ship's delete is undone");
        }
        fleet.assert_promises_kept();
    }
}

/// It names no base, so to take effect again it would delete what now stands there.
#[test]
fn a_retry_of_a_delete_that_was_done_again_after_a_write_off_takes_no_effect() {
    let mut fleet = rival_is_damaged("40 ", GATEWAY, false);
    let id = fleet.reports(GATEWAY)[0].id.clone();
    piece_together(&mut fleet);
    fleet.append(BASE, " NNW");
    fleet.settle();
    let patches = vec![Splice { position: 5, deleted: 3, inserted: "".into() }];
    let reply = fleet.ask(GATEWAY, &Request::Edit { doc: Fleet::LOG.into(), id, base: None, patches });
    assert!(matches!(reply, Some(Ok(_))), "{reply:?}");
    assert_eq!(fleet.text(GATEWAY), "wind kn NNW");
}

/// A silent member holds up cleanup, so the new base shows which edits it lacks.
#[test]
fn an_edit_that_came_home_and_was_written_off_deletes_once_with_its_retry() {
    for inserted in ["", "45 "] {
        let mut fleet = Fleet::new(Plan { thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2], "wind 40 kn NNW") });
        fleet.seat(BASE, &[BASE]);
        fleet.isolate(&[GATEWAY]);
        fleet.splice(GATEWAY, 5..8, inserted);
        fleet.agree(BASE, Order::Remove(vec![GATEWAY]));
        fleet.append(BASE, ".");
        fleet.settle();
        fleet.stop(CAMP);
        fleet.heal();
        fleet.settle();
        let id = fleet.reports(GATEWAY)[0].id.clone();
        fleet.append(BASE, &" Calm.".repeat(100));
        fleet.settle();
        // By slot and not by text, which a seal in the log quotes too.
        for peer in [BASE, GATEWAY] {
            fleet.stop(peer);
            assert!(fleet.damage(peer, Harm::FlipBit, &[Region::Slot(Kind::Base.slot(0))]));
        }
        fleet.peers().for_each(|peer| fleet.start(peer));
        fleet.run_for(Duration::from_secs(600));

        let patches = vec![Splice { position: 5, deleted: 3, inserted: inserted.into() }];
        let edit = |id| Request::Edit { doc: Fleet::LOG.into(), id, base: None, patches: patches.clone() };
        let before = fleet.text(GATEWAY);
        let answer = fleet.ask(GATEWAY, &edit(id));
        assert_eq!(fleet.text(GATEWAY), before);
        if crate::damage::lost_edits(&mut fleet, GATEWAY) > 0 {
            assert_eq!(answer, Some(Err(Rejection::EditLost)));
            fleet.ask(GATEWAY, &edit("anew".into()));
        }
        assert_eq!(fleet.text(GATEWAY).replace(" Calm.", ""), format!("wind {inserted}kn NNW."));
    }
}

/// Its new version still names what the rival had deleted.
#[test]
fn a_retired_authors_delete_is_not_lost_with_its_rival() {
    let mut fleet = rival_is_damaged("40 ", GATEWAY, false);
    fleet.agree(BASE, Order::Retire(vec![GATEWAY]));
    piece_together(&mut fleet);
    assert_eq!([BASE, CAMP].map(|peer| fleet.text(peer)), ["wind kn"; 2], "the ship's delete is undone");
    fleet.assert_promises_kept();
}

/// The ship's new version goes with the damaged bases. Its delete alone would leave neither reading.
#[test]
fn half_of_a_replacement_is_not_done_again_after_a_write_off() {
    lose_a_replacement(|fleet| fleet.splice(GATEWAY, 5..7, "55"));
}

#[test]
fn nor_are_backspaces_whose_new_text_was_typed_after_them() {
    lose_a_replacement(|fleet| {
        for (range, text) in [(6..7, ""), (5..6, ""), (5..5, "5"), (6..6, "5")] {
            fleet.splice(GATEWAY, range, text);
        }
    });
}

fn lose_a_replacement(replace: fn(&mut Fleet)) {
    let (mut fleet, _) = Fleet::with_text([0, 1, 2, 2], "wind 40 kn");
    fleet.seat(BASE, &[BASE]);
    [CAMP, MATE].into_iter().for_each(|peer| fleet.isolate(&[peer]));
    fleet.isolate(&[GATEWAY]);
    replace(&mut fleet);
    fleet.agree(BASE, Order::Remove(vec![CAMP, GATEWAY, MATE]));
    fleet.delete(BASE, "w");
    fleet.settle();
    fleet.connect(&[BASE, GATEWAY]);
    fleet.run_to_the_moment(|fleet| fleet.counts().contains_key("issued again"));
    fleet.delete(BASE, "kn");
    fleet.run_for(Duration::from_secs(600));
    for peer in [BASE, GATEWAY] {
        fleet.stop(peer);
        assert!(fleet.damage(peer, Harm::FlipBit, &[Region::Slot(Kind::Base.slot(0))]));
    }
    for peer in [BASE, GATEWAY] {
        fleet.start(peer);
        fleet.read(peer, Fleet::LOG);
    }
    fleet.stop(MATE);
    piece_together(&mut fleet);
    assert_eq!(fleet.text(CAMP), "wind 40 kn");
    fleet.assert_promises_kept();
}

/// The ship has made this edit at sea, and the base then `theirs`. The link drops just as the ship's claim is granted.
fn claimed(ours: (Range<usize>, &str), theirs: impl FnOnce(&mut Fleet)) -> Fleet {
    let (mut fleet, _) = Fleet::with_text([0, 1, 2, 2], "wind 40 kn NNW");
    fleet.seat(BASE, &[BASE]);
    fleet.stop(MATE);
    [CAMP, GATEWAY].into_iter().for_each(|peer| fleet.isolate(&[peer]));
    fleet.splice(GATEWAY, ours.0, ours.1);
    fleet.agree(BASE, Order::Remove(vec![CAMP, GATEWAY, MATE]));
    theirs(&mut fleet);
    fleet.settle();
    fleet.connect(&[BASE, GATEWAY]);
    let claims = |fleet: &mut Fleet| fleet.inspect(BASE, |it| it.ledger().unwrap().claims_after(Index(0)).count());
    fleet.run_to_the_moment(|fleet| claims(fleet) > Some(0));
    fleet.isolate(&[GATEWAY]);
    fleet
}

/// The ship's edits come home, and then only the camp's older copy is sound.
fn come_home_and_be_damaged(fleet: &mut Fleet) {
    fleet.settle();
    fleet.connect(&[BASE, GATEWAY]);
    fleet.run_for(Duration::from_secs(600));
    assert!(fleet.text(BASE) == fleet.text(GATEWAY) && !fleet.text(BASE).contains("40"));
    damage_both_bases(fleet);
}

/// The damage takes every member's copy of both deletes, and the ship, which could make its own anew, is retired.
fn assert_both_authors_are_told(mut fleet: Fleet) {
    come_home_and_be_damaged(&mut fleet);
    fleet.agree(BASE, Order::Retire(vec![GATEWAY]));
    piece_together(&mut fleet);
    assert_eq!(fleet.text(CAMP), fleet.text(BASE));
    assert!(fleet.text(CAMP).contains("40"));
    assert!(fleet.losses(BASE).iter().any(|loss| matches!(loss.what, Lost::Edit { .. })));
    assert!(fleet.losses(GATEWAY).iter().any(|loss| loss.doc.as_deref() == Some(Fleet::LOG)));
    fleet.assert_promises_kept();
}

/// Every member's copy of a delete is destroyed, and its author is retired.
fn with_a_delete_on_a_retired_laptop_alone() -> Fleet {
    let mut fleet = claimed((14..14, "."), |fleet| fleet.delete(BASE, "40 "));
    fleet.delete(GATEWAY, "40 ");
    fleet.connect(&[BASE, GATEWAY]);
    fleet.run_for(Duration::from_secs(900));
    fleet.stop(BASE);
    fleet.start(BASE);
    fleet.agree(BASE, Order::Retire(vec![GATEWAY]));
    assert!(fleet.damage(BASE, Harm::FlipBit, &[Region::Slot(Kind::Base.slot(0))]));
    fleet.settle();
    piece_together(&mut fleet);
    fleet
}

#[test]
fn known_issue_a_destroyed_delete_of_a_retired_author_is_not_made_again_unasked() {
    assert!(with_a_delete_on_a_retired_laptop_alone().text(CAMP).contains("40"));
}

#[test]
fn a_destroyed_delete_comes_home_from_its_retired_authors_folder() {
    let mut fleet = with_a_delete_on_a_retired_laptop_alone();
    fleet.bring_home(GATEWAY, BASE);
    fleet.settle();
    assert_eq!(fleet.text(CAMP), "wind kn NNW.");
}

#[test]
fn a_destroyed_delete_that_needed_no_claim_is_reported_lost_with_its_rival() {
    let mut fleet = claimed((14..14, "."), |fleet| fleet.delete(BASE, "40 "));
    fleet.delete(GATEWAY, "40 ");
    assert!(fleet.counts().contains_key("stranded from birth"));
    assert_both_authors_are_told(fleet);
}

#[test]
fn a_destroyed_delete_is_reported_lost_with_a_rival_that_came_after_its_claim() {
    let mut fleet = claimed((5..8, ""), |fleet| fleet.delete(BASE, "w"));
    fleet.delete(BASE, "40 ");
    assert_both_authors_are_told(fleet);
}

/// Neither delete is in any claim. The damage comes while the ship's is still in the journals.
#[test]
fn a_retired_authors_delete_outlasts_a_rival_that_its_claim_knew_nothing_of() {
    for is_born_stranded in [true, false] {
        let mut fleet = match is_born_stranded {
            true => claimed((14..14, "."), |fleet| fleet.delete(BASE, "40 ")),
            false => claimed((5..8, ""), |fleet| fleet.delete(BASE, "w")),
        };
        fleet.delete(if is_born_stranded { GATEWAY } else { BASE }, "40 ");
        if !is_born_stranded {
            fleet.agree(BASE, Order::Remove(vec![GATEWAY]));
        }
        fleet.settle();
        fleet.connect(&[BASE, GATEWAY]);
        fleet.run_to_the_moment(|fleet| {
            let have = fleet.inspect(GATEWAY, |it| it.have().clone()).unwrap();
            fleet.counts().contains_key("issued again")
                && fleet.inspect(BASE, |it| it.ledger().unwrap().newest().cut.includes(&have)).unwrap()
        });
        damage_both_bases(&mut fleet);
        fleet.agree(BASE, Order::Retire(vec![GATEWAY]));
        piece_together(&mut fleet);
        assert!(!fleet.text(CAMP).contains("40"), "the ship's delete is undone");
        fleet.assert_promises_kept();
    }
}

#[test]
fn text_that_both_sides_replaced_stays_if_both_new_texts_are_lost() {
    let mut fleet = claimed((5..7, "55"), |fleet| fleet.splice(BASE, 5..7, "45"));
    fleet.connect(&[BASE, GATEWAY]);
    fleet.run_to_the_moment(|fleet| fleet.text(BASE).contains("55"));
    // Purging this compacts both into the bases.
    fleet.delete(BASE, " NNW");
    come_home_and_be_damaged(&mut fleet);
    piece_together(&mut fleet);
    assert!(["40", "45", "55"].iter().any(|it| fleet.text(CAMP).contains(it)), "no reading is left");
}

#[test]
fn the_retry_of_a_lost_rival_takes_no_other_text_once_its_own_is_deleted_again() {
    let patches = vec![Splice { position: 5, deleted: 3, inserted: "".into() }];
    let request = Request::Edit { doc: Fleet::LOG.into(), id: "rival".into(), base: None, patches };
    let mut fleet = claimed((5..8, ""), |fleet| assert!(matches!(fleet.ask(BASE, &request), Some(Ok(_)))));
    come_home_and_be_damaged(&mut fleet);
    piece_together(&mut fleet);
    assert_eq!(fleet.text(BASE), "wind kn NNW");
    fleet.ask(BASE, &request);
    assert_eq!(fleet.text(BASE), "wind kn NNW", "it has deleted other text");
}

/// Only the rival is lost, so the old text would stand beside the new.
#[test]
fn a_replacement_that_outlasts_its_rival_stays_whole() {
    for is_retired in [false, true] {
        let mut fleet = claimed((5..7, "55"), |fleet| fleet.delete(BASE, "40"));
        fleet.settle();
        fleet.connect(&[BASE, GATEWAY]);
        fleet.run_to_the_moment(|fleet| {
            let have = fleet.inspect(GATEWAY, |it| it.have().clone()).unwrap();
            fleet.text(BASE).contains("55")
                && fleet.inspect(BASE, |it| it.ledger().unwrap().newest().cut.includes(&have)).unwrap()
        });
        damage_both_bases(&mut fleet);
        if is_retired {
            fleet.agree(BASE, Order::Retire(vec![GATEWAY]));
        }
        piece_together(&mut fleet);
        assert_eq!(fleet.text(CAMP), "wind 55 kn NNW");
    }
}

/// The ship's one delete covers thousands of the base's.
#[test]
fn a_claim_with_thousands_of_rivals_crosses_in_short_contacts() {
    const RIVALS: usize = 40_000;
    let plan = Plan { audit_chance: 0.0, site_kbit: vec![10_000, 8], ..Plan::new(&[0, 1], &"a".repeat(10 * RIVALS)) };
    let (mut fleet, ship) = (Fleet::new(plan), 1);
    fleet.seat(BASE, &[BASE]);
    fleet.isolate(&[ship]);
    fleet.splice(ship, 0..10 * RIVALS, "Fire.");
    fleet.agree(BASE, Order::Remove(vec![ship]));
    let rng = &mut SmallRng::seed_from_u64(0);
    let patch = |row| Splice {
        position: 10 * row + rng.random_range(0..5),
        deleted: rng.random_range(1..5),
        inserted: "".into(),
    };
    for patches in Vec::from_iter((0..RIVALS).rev().map(patch)).chunks(5000) {
        let now = fleet.read(BASE, Fleet::LOG).unwrap();
        assert!(fleet.edit(BASE, &now, patches.to_vec()));
    }
    fleet.stop(ship);
    fleet.settle();
    fleet.heal();
    for _ in 0..10 {
        fleet.start(ship);
        fleet.run_for(Duration::from_secs(60));
        fleet.stop(ship);
        fleet.settle();
    }
    let has_crossed = fleet.text(BASE).contains("Fire.");
    fleet.start(ship);
    assert!(fleet.run_until(|fleet| fleet.text(BASE).contains("Fire.")));
    assert!(has_crossed, "the claim never crosses");
}

#[test]
fn a_base_that_does_not_fit_holds_up_no_other_document_from_another_site() {
    let [shore, ship] = [0, 1];
    let documents = [("log", "Day 1.".to_owned()), ("chart", "54 m. ".repeat(40_000))];
    let documents = documents.map(|(name, text)| (name.to_owned(), text)).into();
    let mut fleet = Fleet::new(Plan { documents, audit_chance: 0.0, ..Plan::new(&[0, 3], "") });
    fleet.seat(shore, &[shore]);
    fleet.settle();
    fleet.isolate(&[ship]);
    let chart = fleet.read(shore, "chart").unwrap();
    assert!(fleet.append_to(shore, &chart, &"60 m. ".repeat(10_000)));
    crate::reports::remove_and_outrun(&mut fleet, &[ship]);
    fleet.limit_installs(ship, 100_000);
    fleet.heal();

    for day in 2..8 {
        fleet.run_for(Duration::from_secs(1800));
        let words = format!(" Day {day}.");
        fleet.append(shore, &words);
        fleet.run_for(Duration::from_secs(60));
        assert!(fleet.text(ship).ends_with(&words), "the log waits for the chart");
    }
    let refusals = fleet.counts()["unfit base"];
    assert!((10..20).contains(&refusals), "the chart was sent {refusals} times");

    fleet.limit_installs(ship, u64::MAX);
    fleet.run_for(Duration::from_secs(4200));
    assert_eq!(fleet.state(ship), Some(State::Member));
    fleet.settle();
    fleet.assert_promises_kept();
}

/// The camp falls silent, the base deletes the fog, and the ship acknowledges that and falls silent too. Out of the council's sight it
/// meets the camp, and types on from the camp's text. The camp is removed. Returns the base's markers then, and how many changes are withdrawn in the end.
fn remove_one_of_two_silent_members(awaits_hand_in: bool) -> (u64, u64) {
    let [base, camp, ship] = [0, 1, 2];
    let policy = Policy { awaits_hand_in, ..Policy::NEVER_REMOVE };
    let mut fleet = Fleet::new(Plan { policy, ..Plan::new(&[0, 3, 4], "Day 1: fog") });
    fleet.seat(base, &[base]);
    fleet.settle();
    fleet.isolate(&[camp]);
    fleet.append(camp, ", ice");
    fleet.delete(base, " fog");
    fleet.settle();
    fleet.isolate(&[ship]);
    fleet.connect(&[camp, ship]);
    assert!(fleet.run_until(|fleet| fleet.text(ship).ends_with("ice")));
    fleet.append(ship, ", hail");
    fleet.agree(base, Order::Remove(vec![camp]));
    fleet.settle();
    let markers = fleet.markers(base);
    fleet.heal();
    fleet.settle();
    assert_eq!(fleet.text(base), "Day 1:, ice, hail");
    let withdrawn = fleet.counts().get("changes withdrawn").copied().unwrap_or(0);
    (markers, withdrawn)
}

#[test]
fn to_free_a_removed_peers_markers_at_once_withdraws_edits_that_a_silent_member_has() {
    let [(_, if_it_waits), (markers, if_not)] = [true, false].map(remove_one_of_two_silent_members);
    assert!(if_it_waits == 0 && markers == 0 && if_not > 0);
}

#[test]
#[should_panic(expected = "the removal frees no markers")]
fn known_issue_a_removal_frees_no_markers_while_a_second_member_is_silent() {
    assert_eq!(remove_one_of_two_silent_members(true).0, 0, "the removal frees no markers");
}

#[test]
fn a_return_that_is_issued_in_parts_keeps_its_text_through_a_power_cut_after_any_part() {
    for parts_before_the_cut in 1..=4 {
        let thresholds = Thresholds { reissue_bytes: 16, ..Thresholds::USUAL };
        let (mut fleet, ship) = (Fleet::new(Plan { thresholds, ..Plan::new(&[0, 1], "Fog. Day 1.") }), 1);
        fleet.seat(BASE, &[BASE]);
        fleet.isolate(&[ship]);
        fleet.delete(BASE, "Fog. ");
        fleet.agree(BASE, Order::Remove(vec![ship]));
        fleet.settle();
        for hour in 10..22 {
            fleet.insert_after(ship, if hour % 3 == 0 { "Day" } else { "Fog." }, &format!("<{hour}:00>"));
        }
        fleet.delete(ship, "<11:00>");
        let due = fleet.text(ship).replace("Fog.", "").replacen(' ', "", 1);
        fleet.heal();
        fleet.run_to_the_moment(|fleet| fleet.counts().get("issued again in part") >= Some(&parts_before_the_cut));
        fleet.crash(ship, Crash::PowerLoss);
        fleet.start(ship);
        fleet.settle();
        assert_eq!([fleet.text(BASE), fleet.text(ship)], [due.as_str(); 2]);
        assert_eq!(fleet.reports(ship).len(), 13);
        fleet.assert_promises_kept();
    }
}
