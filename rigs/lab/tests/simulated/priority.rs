//! What someone is waiting for passes whatever else a link has to carry.

use driftline_lab::fleet::{Crowding, Fleet, Plan};
use driftline_lab::host::Order;
use driftline_protocol::config::Thresholds;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;
use std::time::Duration;

const SHORE: usize = 0;
const SHIP: usize = 3;

/// Three bases, and a ship on a link of 352 kbit/s.
fn fleet() -> Fleet {
    let mut fleet = Fleet::new(Plan { audit_chance: 0.0, ..Plan::new(&[0, 1, 2, 3], "Day 1.") });
    set_rate(&mut fleet, 352);
    fleet.settle();
    fleet
}

fn set_rate(fleet: &mut Fleet, kbit: u32) {
    fleet.crowd(SHIP, Crowding { kbit, queue: Duration::from_secs(10), transfers: [false; 2] });
}

/// Text that does not compress, in documents of their own.
fn import(fleet: &mut Fleet, peer: usize, documents: usize, bytes: usize) {
    let mut rng = SmallRng::seed_from_u64(1);
    for number in 0..documents {
        let (doc, text) = (number.to_string(), String::from_iter((0..bytes).map(|_| rng.random_range('!'..='~'))));
        fleet.create(peer, &doc);
        let empty = fleet.read(peer, &doc).unwrap();
        fleet.append_to(peer, &empty, &text);
        // The pace of an import, which waits for each answer.
        fleet.run_for(Duration::from_millis(4));
    }
}

#[track_caller]
fn assert_typing_shows_within(fleet: &mut Fleet, [author, reader]: [usize; 2], limit: Duration) {
    let words = format!(" Man overboard at {:?}.", fleet.elapsed());
    fleet.append(author, &words);
    fleet.run_for(limit);
    assert!(fleet.text(reader).contains(&words), "it takes over {limit:?}");
}

/// Again and again, for the first ten seconds.
fn typing_passes_an_import(documents: usize, bytes: usize, [author, reader]: [usize; 2]) {
    let mut fleet = fleet();
    fleet.toggle_watch(reader, Fleet::LOG, true);
    fleet.run_for(Duration::from_secs(3));
    import(&mut fleet, author, documents, bytes);
    for _ in 0..10 {
        assert_typing_shows_within(&mut fleet, [author, reader], Duration::from_secs(1));
    }
    let last = fleet.read(reader, &(documents - 1).to_string());
    assert!(last.is_none_or(|it| it.text.is_empty()), "the import was over too soon");
    fleet.settle();
    fleet.assert_promises_kept();
}

#[test]
fn an_edit_to_a_document_that_a_ship_has_open_passes_an_import() {
    typing_passes_an_import(500, 4000, [SHORE, SHIP]);
}

#[test]
fn a_document_that_was_closed_during_an_outage_comes_before_those_that_never_were_open() {
    let mut fleet = fleet();
    fleet.toggle_watch(SHIP, Fleet::LOG, true);
    fleet.run_for(Duration::from_secs(3));
    fleet.isolate(&[SHIP]);
    fleet.run_for(Duration::from_secs(60));
    import(&mut fleet, SHORE, 100, 8_000);
    fleet.append(SHORE, " Man overboard.");
    fleet.toggle_watch(SHIP, Fleet::LOG, false);
    fleet.run_for(Duration::from_secs(10));
    fleet.heal();
    fleet.run_for(Duration::from_secs(8));
    assert!(fleet.text(SHIP).contains("Man overboard"));
    assert!(fleet.read(SHIP, "99").is_none_or(|it| it.text.is_empty()), "the import was over too soon");
}

#[test]
fn typing_on_a_ship_passes_its_own_import() {
    typing_passes_an_import(500, 4000, [SHIP, SHORE]);
}

#[test]
fn typing_passes_one_huge_change() {
    typing_passes_an_import(1, 1_000_000, [SHORE, SHIP]);
    typing_passes_an_import(1, 1_000_000, [SHIP, SHORE]);
}

fn typing_passes_what_had_set_out(before_the_failover: Duration) -> Fleet {
    let mut fleet = fleet();
    fleet.toggle_watch(SHIP, Fleet::LOG, true);
    fleet.run_for(Duration::from_secs(60));
    import(&mut fleet, SHORE, 500, 4000);
    fleet.run_for(before_the_failover);
    set_rate(&mut fleet, 2);
    for _ in 0..10 {
        assert_typing_shows_within(&mut fleet, [SHORE, SHIP], Duration::from_secs(60));
    }
    fleet
}

#[test]
fn an_edit_passes_what_had_set_out_whenever_a_steep_failover_comes() {
    (0..20).into_par_iter().for_each(|step| {
        typing_passes_what_had_set_out(Duration::from_millis(14_500 + 125 * step));
    });
}

#[test]
fn an_edit_passes_what_had_set_out_before_a_steep_failover() {
    let mut fleet = typing_passes_what_had_set_out(Duration::from_secs(15));
    set_rate(&mut fleet, 352);
    fleet.settle();
    fleet.assert_promises_kept();
}

#[test]
fn a_paste_that_goes_as_bulk_does_not_pass_the_keystroke_that_it_follows() {
    let mut fleet = Fleet::new(Plan { thresholds: Thresholds::TINY, ..Plan::new(&[0, 1, 2, 3], "Day 1.") });
    fleet.settle();
    for _ in 0..20 {
        // The first paste opens the bulk channel. The keystroke then waits for its batch, and the second paste does not.
        import(&mut fleet, SHIP, 1, 900);
        fleet.append(SHIP, "!");
        fleet.append(SHIP, &"paste ".repeat(150));
        fleet.run_for(Duration::from_secs(5));
    }
    fleet.settle();
    fleet.assert_promises_kept();
}

/// After a moment for the word to come, the log is not called fresh until it has these words.
#[track_caller]
fn assert_stale_without(fleet: &mut Fleet, reader: usize, words: &str) {
    assert_stale_after(fleet, Duration::from_secs(20), reader, words);
}

#[track_caller]
fn assert_stale_after(fleet: &mut Fleet, moment: Duration, reader: usize, words: &str) {
    fleet.run_for(moment);
    assert!(!fleet.text(reader).contains(words), "they came too soon");
    assert!(fleet.run_until(|fleet| {
        let (is_fresh, has_come) = (is_fresh(fleet, reader), fleet.text(reader).contains(words));
        assert!(has_come || !is_fresh, "fresh at {:?}", fleet.elapsed());
        has_come && is_fresh
    }));
}

fn is_fresh(fleet: &mut Fleet, reader: usize) -> bool {
    fleet.inspect(reader, |inspector| inspector.is_fresh(Fleet::LOG)).unwrap()
}

#[test]
fn a_document_is_not_fresh_while_a_paste_is_on_its_way() {
    for (kbit, bytes, is_open) in [(88, 600_000, false), (88, 600_000, true), (4, 20_000, false)] {
        let mut fleet = fleet();
        set_rate(&mut fleet, kbit);
        is_open.then(|| fleet.toggle_watch(SHIP, Fleet::LOG, true));
        fleet.run_for(Duration::from_secs(60));
        let mut rng = SmallRng::seed_from_u64(1);
        let paste = String::from_iter((0..bytes).map(|_| rng.random_range('!'..='~')));
        fleet.append(SHORE, &paste);
        assert_stale_without(&mut fleet, SHIP, &paste);
    }
}

/// The shore cannot know that the link has become thin, so the warning must go first. It then waits for nothing that follows.
#[test]
fn the_warning_of_a_paste_goes_ahead_of_it() {
    for (bytes, is_open) in [(9_000, false), (20_000, false), (20_000, true), (35_000, true)] {
        let mut fleet = fleet();
        set_rate(&mut fleet, 4);
        is_open.then(|| fleet.toggle_watch(SHIP, Fleet::LOG, true));
        fleet.run_for(Duration::from_secs(60));
        // So that a checkpoint begins two seconds after the paste.
        fleet.append(SHORE, " Wind 40 kn.");
        fleet.run_for(Duration::from_secs(8));
        let mut rng = SmallRng::seed_from_u64(1);
        let paste = String::from_iter((0..bytes).map(|_| rng.random_range('!'..='~')));
        fleet.append(SHORE, &paste);
        assert_stale_after(&mut fleet, Duration::from_secs(4), SHIP, &paste);
    }
}

#[test]
fn a_document_that_is_watched_but_not_open_is_not_fresh_while_a_paste_is_on_its_way() {
    let mut fleet = fleet();
    set_rate(&mut fleet, 88);
    fleet.toggle_watch(SHIP, Fleet::LOG, false);
    fleet.run_for(Duration::from_secs(60));
    let mut rng = SmallRng::seed_from_u64(1);
    let paste = String::from_iter((0..600_000).map(|_| rng.random_range('!'..='~')));
    fleet.append(SHORE, &paste);
    assert_stale_without(&mut fleet, SHIP, &paste);
}

/// Looks after every poll, until each of the `crew` calls the log fresh.
#[track_caller]
fn assert_never_fresh_without(fleet: &mut Fleet, crew: &[usize], words: &str) {
    fleet.run_to_the_moment(|fleet| {
        let is_current = |&peer: &usize| {
            let has_come = fleet.inspect(peer, |it| it.peek(Fleet::LOG).unwrap()).unwrap().contains(words);
            assert!(has_come || !is_fresh(fleet, peer), "{peer} is fresh at {:?}", fleet.elapsed());
            is_fresh(fleet, peer)
        };
        crew.iter().copied().filter(is_current).count() == crew.len()
    });
}

#[test]
fn a_ship_whose_link_comes_back_is_not_fresh_before_the_edits_of_the_outage_have_come() {
    let crew = [3, 4];
    for (seed, kbit, seconds) in [(1, 352, 40), (2, 16, 40), (3, 16, 150), (4, 8, 60)] {
        let mut fleet = Fleet::new(Plan { seed, audit_chance: 0.0, ..Plan::new(&[0, 1, 2, 3, 3], "Cross the bay.") });
        set_rate(&mut fleet, kbit);
        fleet.settle();
        fleet.isolate(&crew);
        fleet.run_for(Duration::from_secs(seconds));
        fleet.append(SHORE, " Do not.");
        fleet.run_for(Duration::from_secs(20));
        assert!(!crew.iter().any(|&peer| is_fresh(&mut fleet, peer)));
        fleet.heal();
        assert_never_fresh_without(&mut fleet, &crew, " Do not.");
    }
}

/// With three of the five peers, the ship may then be the root.
#[test]
fn shipmates_are_not_fresh_when_their_gateway_loses_the_parent_that_owed_it_documents() {
    let crew = [2, 3, 4];
    for seed in 1..=4 {
        let mut fleet = Fleet::new(Plan { seed, audit_chance: 0.0, ..Plan::new(&[0, 1, 3, 3, 3], "Day 1.") });
        set_rate(&mut fleet, 64);
        fleet.settle();
        fleet.isolate(&crew);
        let mut rng = SmallRng::seed_from_u64(seed);
        let paste = String::from_iter((0..300_000).map(|_| rng.random_range('!'..='~')));
        fleet.append(SHORE, &paste);
        fleet.run_for(Duration::from_secs(120));
        fleet.heal();
        let feeds_the_ship = |fleet: &mut Fleet, peer| {
            let links = fleet.inspect(peer, |it| it.network().links(Default::default())).unwrap();
            links.iter().any(|link| link.alive && link.peer.is_some_and(|it| crew.contains(&it.0.into())))
        };
        fleet.run_to_the_moment(|fleet| [0, 1].into_iter().any(|peer| feeds_the_ship(fleet, peer)));
        fleet.run_for(Duration::from_secs(10));
        let parent = usize::from(feeds_the_ship(&mut fleet, 1));
        fleet.stop(parent);
        assert_never_fresh_without(&mut fleet, &crew, &paste);
    }
}

/// The ship has the log open, and that was fresh until the revocation.
fn a_revocation_behind_a_paste() -> Fleet {
    let thief = 2;
    let mut fleet = Fleet::new(Plan { audit_chance: 0.0, ..Plan::new(&[0, 0, 0, 3], "Day 1.") });
    fleet.agree(SHORE, Order::SetVoters(vec![SHORE]));
    set_rate(&mut fleet, 88);
    fleet.settle();
    fleet.toggle_watch(SHIP, Fleet::LOG, true);
    fleet.run_for(Duration::from_secs(60));
    import(&mut fleet, SHORE, 1, 1_500_000);
    fleet.run_for(Duration::from_secs(20));
    assert!(is_fresh(&mut fleet, SHIP));
    fleet.order(SHORE, Order::Revoke(vec![thief]));
    fleet.run_for(Duration::from_secs(20));
    fleet
}

#[test]
fn an_open_document_stays_fresh_beside_a_paste_until_its_edits_wait_for_the_ledger() {
    let mut fleet = a_revocation_behind_a_paste();
    fleet.append(SHORE, " Ice ahead.");
    assert_stale_without(&mut fleet, SHIP, " Ice ahead.");
}

#[test]
#[should_panic(expected = "it takes over 10s")]
fn known_issue_typing_waits_behind_a_paste_after_a_revocation() {
    assert_typing_shows_within(&mut a_revocation_behind_a_paste(), [SHORE, SHIP], Duration::from_secs(10));
}
