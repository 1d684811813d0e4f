//! Each rule is needed: with it dropped, a story that otherwise keeps every promise breaks one.

use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::fuzz;
use driftline_lab::host::Order;
use driftline_protocol::ledger::Policy;
use driftline_rules::Rule;
use rayon::prelude::*;
use std::panic::catch_unwind;

/// The most seeds to try for a failure. The search stops at the first.
const SEEDS: u64 = 20_000;

fn the_fuzzer_needs(rule: Rule) {
    let fails = |seed| !fuzz::run_seed(seed, false).failures.is_empty();
    let caught = (0..SEEDS).par_bridge().find_any(|&seed| rule.dropped(|| fails(seed)) && !fails(seed));
    assert!(caught.is_some(), "no seed needs {rule:?}");
}

fn the_story_needs(rule: Rule, story: fn()) {
    story();
    assert!(rule.dropped(|| catch_unwind(story)).is_err(), "the story does not need {rule:?}");
}

/// A base that is the whole council, and waits for nobody after a removal, and two ships.
fn hasty_fleet(text: &str) -> (Fleet, [usize; 3]) {
    let policy = Policy { awaits_hand_in: false, ..Policy::NEVER_REMOVE };
    let mut fleet = Fleet::new(Plan { policy, ..Plan::new(&[0, 1, 2], text) });
    fleet.agree(0, Order::SetVoters(vec![0]));
    fleet.settle();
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
