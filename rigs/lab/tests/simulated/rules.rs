//! Each rule is needed: with it dropped, a story that otherwise keeps every promise breaks one.

use driftline_lab::fleet::{Crash, Fleet, Plan};
use driftline_lab::fuzz::{self, History};
use driftline_lab::host::Order;
use driftline_protocol::api::Reach;
use driftline_protocol::ledger::Policy;
use driftline_protocol::store::Room;
use driftline_rules::Rule;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use rayon::prelude::*;
use std::fs;
use std::panic::catch_unwind;
use std::path::Path;
use std::time::Duration;

/// The most seeds to try for a failure. The search stops at the first.
const SEEDS: u64 = 20_000;
const NUDGES: u64 = 200;

/// Makes one step wait up to a second longer.
fn nudge(mut history: History, seed: u64) -> History {
    let mut rng = SmallRng::seed_from_u64(seed);
    let wait = history.steps.iter_mut().filter_map(|step| step.wait_millis.as_mut()).choose(&mut rng);
    wait.into_iter().for_each(|wait| *wait += rng.random_range(1..1000));
    history
}

/// A kept history shows the need. If a change to the protocol has ended that, `make histories` searches for another.
fn the_fuzzer_needs(rule: Rule) {
    let fails = |history: &History| !fuzz::replay(history, false).failures.is_empty();
    let shows_it = |history: &History| rule.dropped(|| fails(history)) && !fails(history);
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("histories/needs-{rule:?}.txt"));
    let kept = fs::read_to_string(&path).ok().map(|kept| kept.parse::<History>().unwrap());
    if kept.as_ref().is_some_and(shows_it) {
        return;
    }
    assert!(std::env::var_os("RENEW_HISTORIES").is_some(), "no kept history needs {rule:?}: run `make histories`");
    let caught =
        (0..SEEDS).par_bridge().filter(|&seed| rule.dropped(|| !fuzz::run_seed(seed, false).failures.is_empty()));
    // Some rules are needed by one seed in hundreds, and far more often by the old steps at slightly other times.
    let nudged = (0..NUDGES).par_bridge().filter_map(|seed| Some(nudge(kept.clone()?, seed))).find_any(shows_it);
    let history = nudged.or_else(|| caught.map(|seed| rule.dropped(|| fuzz::record(seed, false))).find_any(shows_it));
    fs::write(path, history.unwrap_or_else(|| panic!("no seed needs {rule:?}")).to_string()).unwrap();
}

pub fn the_story_needs(rule: Rule, story: fn()) {
    story();
    assert!(rule.dropped(|| catch_unwind(story)).is_err(), "the story does not need {rule:?}");
}

/// A base that is the whole council, and waits for nobody after a removal, and two ships.
fn hasty_fleet(text: &str) -> (Fleet, [usize; 3]) {
    let policy = Policy { awaits_hand_in: false, ..Policy::NEVER_REMOVE };
    let mut fleet = Fleet::new(Plan { policy, ..Plan::new(&[0, 1, 2], text) });
    fleet.seat(0, &[0]);
    (fleet, [0, 1, 2])
}

#[test]
fn visible_anchor() {
    the_fuzzer_needs(Rule::VisibleAnchor);
}

#[test]
fn steady_clock() {
    the_fuzzer_needs(Rule::SteadyClock);
}

#[test]
fn hold_before_purge() {
    the_fuzzer_needs(Rule::HoldBeforePurge);
}

#[test]
fn voter_confirms() {
    the_fuzzer_needs(Rule::VoterConfirms);
}

#[test]
fn sync_first() {
    the_fuzzer_needs(Rule::SyncFirst);
}

/// Far longer than a packet takes.
const SLOW_SYNC: Duration = Duration::from_secs(20);

/// What the peer's `log` says if its power goes now, and nobody is in reach when that is back.
fn text_after_a_power_cut(fleet: &mut Fleet, peer: usize) -> String {
    fleet.crash(peer, Crash::PowerLoss);
    fleet.isolate(&[peer]);
    fleet.start(peer);
    fleet.text(peer)
}

#[test]
fn a_relay_passes_an_edit_on_before_its_sync() {
    let (mut fleet, [base, gateway, laptop]) = Fleet::with_text([0, 1, 1], "wind");
    fleet.seat(base, &[base]);
    [gateway, laptop].into_iter().for_each(|peer| fleet.set_sync_time(peer, SLOW_SYNC));
    let ids = fleet.append_as(base, "id", " 40").unwrap();
    fleet.run_for(Duration::from_secs(2));
    for peer in [gateway, laptop] {
        assert_eq!(fleet.inspect(peer, |it| it.have().covers(ids)), Some(true));
        assert_eq!(text_after_a_power_cut(&mut fleet, peer), "wind");
    }
    fleet.heal();
    fleet.settle();
    assert_eq!([gateway, laptop].map(|peer| fleet.text(peer)), ["wind 40"; 2]);
}

#[test]
fn promise_before_packet() {
    the_story_needs(Rule::PromiseBeforePacket, || {
        let (mut fleet, [base, ship, _]) = hasty_fleet("wind");
        fleet.set_sync_time(ship, SLOW_SYNC);
        fleet.send_append(ship, " 40");
        fleet.run_to_the_moment(|fleet| fleet.text(base) == "wind 40");
        // Otherwise its client's retry would be a second edit.
        assert_eq!(text_after_a_power_cut(&mut fleet, ship), "wind 40");
    });
}

#[test]
fn saved_is_said_only_after_the_sync() {
    let (mut fleet, [_, ship, _]) = hasty_fleet("wind");
    fleet.set_sync_time(ship, SLOW_SYNC);
    let request = fleet.send_append(ship, " 40");
    fleet.run_to_the_moment(|fleet| fleet.is_answered(ship, request));
    assert_eq!(text_after_a_power_cut(&mut fleet, ship), "wind 40");
}

#[test]
fn promise_before_packet_when_a_document_is_owed() {
    the_story_needs(Rule::PromiseBeforePacket, || {
        let (mut fleet, [base, ship]) = Fleet::with_text([0, 1], "wind");
        fleet.agree(base, Order::SetVoters(vec![base]));
        fleet.settle();
        fleet.isolate(&[ship]);
        for text in [" 4", "0"] {
            fleet.append(ship, text);
            fleet.run_for(Duration::from_secs(20));
        }
        fleet.set_sync_time(ship, SLOW_SYNC);
        fleet.send_append(ship, " kn");
        fleet.heal();
        fleet.run_to_the_moment(|fleet| fleet.text(base) == "wind 40 kn");
        assert_eq!(text_after_a_power_cut(&mut fleet, ship), "wind 40 kn");
    });
}

#[test]
fn a_relay_passes_edits_on_while_its_own_is_synced() {
    let (mut fleet, [base, gateway, laptop]) = Fleet::with_text([0, 1, 1], "wind");
    fleet.agree(base, Order::SetVoters(vec![base]));
    fleet.isolate(&[laptop]);
    fleet.connect(&[gateway, laptop]);
    fleet.append(gateway, " 4");
    fleet.settle();
    fleet.set_sync_time(gateway, SLOW_SYNC);
    fleet.send_append(gateway, "0");
    fleet.insert_after(base, "wind", " NW");
    fleet.run_for(Duration::from_secs(3));
    assert_eq!([base, laptop].map(|peer| fleet.text(peer)), ["wind NW 4"; 2]);
    fleet.run_to_the_moment(|fleet| fleet.text(laptop) == "wind NW 40");
    assert!(text_after_a_power_cut(&mut fleet, gateway).ends_with("40"));
}

#[test]
fn sync_before_showing() {
    the_story_needs(Rule::SyncBeforeShowing, || {
        let (mut fleet, [base, ship, _]) = hasty_fleet("wind");
        fleet.toggle_watch(ship, Fleet::LOG, true);
        fleet.set_sync_time(ship, SLOW_SYNC);
        fleet.append(base, " 40");
        fleet.run_to_the_moment(|fleet| fleet.watched_text(ship, Fleet::LOG).unwrap() == "wind 40");
        assert_eq!(text_after_a_power_cut(&mut fleet, ship), "wind 40");
    });
}

#[test]
fn sync_before_showing_in_storms() {
    the_fuzzer_needs(Rule::SyncBeforeShowing);
}

/// `meanwhile` follows the sending of an edit, which must be on the other disk once its author says so.
fn an_edit_reaches_another_site(meanwhile: fn(&mut Fleet, usize, usize)) {
    let (mut fleet, [author, other]) = Fleet::with_text([0, 1], "wind");
    fleet.seat(author, &[author]);
    fleet.set_sync_time(other, SLOW_SYNC);
    let ids = fleet.append_as(author, "id", " 40").unwrap();
    meanwhile(&mut fleet, author, other);
    fleet.run_to_the_moment(|fleet| fleet.inspect(author, |it| it.reach(ids)) > Some(Reach::ThisPeer));
    assert_eq!(text_after_a_power_cut(&mut fleet, other), "wind 40");
}

#[test]
fn sync_before_reach_by_custody() {
    the_story_needs(Rule::SyncBeforeReach, || an_edit_reaches_another_site(|_, _, _| {}));
}

#[test]
fn sync_before_reach_by_a_subscription() {
    the_story_needs(Rule::SyncBeforeReach, || {
        an_edit_reaches_another_site(|fleet, author, other| {
            fleet.cut(other, author);
            fleet.run_for(Duration::from_secs(1));
            fleet.hint_reset(author, other);
            fleet.hint_reset(other, author);
            fleet.heal();
        });
    });
}

#[test]
fn sync_before_council() {
    the_story_needs(Rule::SyncBeforeCouncil, || {
        let (mut fleet, peers) = Fleet::with_text([0, 1, 2], "wind");
        fleet.settle();
        let leader = fleet.inspect(0, |it| it.council().status().leader).flatten().unwrap().0.into();
        let [slow, full] = [1, 2].map(|step| peers[(leader + step) % 3]);
        // It takes the council's entries, but no edit that is in no cut. So the slow one's vote decides.
        fleet.set_room(full, Room::Spent);
        fleet.run_for(Duration::from_secs(10));
        fleet.set_sync_time(slow, 3 * SLOW_SYNC);
        let ids = fleet.append_as(leader, "id", " 40").unwrap();
        fleet.run_to_the_moment(|fleet| {
            fleet.inspect(leader, |it| it.ledger().unwrap().newest().cut.covers(ids)) == Some(true)
        });
        assert_eq!(text_after_a_power_cut(&mut fleet, slow), "wind 40");
    });
}

#[test]
fn barrier() {
    the_story_needs(Rule::Barrier, || {
        let (mut fleet, [base, early, late]) = hasty_fleet("AT");
        fleet.toggle_watch(base, Fleet::LOG, true);
        fleet.isolate(&[early]);
        fleet.splice(early, 0..0, "a high clock ");
        fleet.insert_after(early, "T", "S");
        fleet.delete(base, "T");
        fleet.settle();
        fleet.isolate(&[late]);
        fleet.insert_after(late, "A", "X");
        fleet.connect(&[base, early]);
        fleet.settle();
        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.text(base), "a high clock AXS");
        fleet.assert_promises_kept();
    });
}

#[test]
fn dependents_die() {
    the_story_needs(Rule::DependentsDie, || {
        let (mut fleet, [base, member, stray]) = hasty_fleet("wind");
        fleet.isolate(&[stray]);
        fleet.append(stray, " 40");
        fleet.splice(base, 0..0, "Day 3: ");
        fleet.settle();
        fleet.isolate(&[member]);
        fleet.connect(&[member, stray]);
        fleet.settle();
        fleet.insert_after(member, "40", " kn");
        fleet.agree(base, Order::Remove(vec![stray]));
        fleet.settle();
        fleet.heal();
        fleet.settle();
        assert_eq!(fleet.text(base), "Day 3: wind 40 kn");
        fleet.assert_promises_kept();
    });
}

#[test]
fn claims_remembered() {
    the_fuzzer_needs(Rule::ClaimsRemembered);
}

#[test]
fn ledger_first() {
    the_fuzzer_needs(Rule::LedgerFirst);
}

#[test]
fn fresh_claim() {
    the_fuzzer_needs(Rule::FreshClaim);
}

#[test]
fn defer_purge() {
    the_story_needs(Rule::DeferPurge, || {
        let (mut fleet, [base, messenger, ship]) = hasty_fleet("wind 40");
        fleet.toggle_watch(ship, Fleet::LOG, true);
        fleet.delete(base, " 40");
        fleet.run_to_the_moment(|fleet| fleet.text(ship) == "wind");
        fleet.isolate(&[ship]);
        fleet.agree(base, Order::Remove(vec![ship]));
        fleet.settle();
        fleet.isolate(&[messenger]);
        fleet.connect(&[messenger, ship]);
        fleet.settle();
        // A shipmate's edit may name them, and would be taken.
        assert_eq!(fleet.read(ship, Fleet::LOG).unwrap().markers, 3);
        fleet.assert_promises_kept();
    });
}
