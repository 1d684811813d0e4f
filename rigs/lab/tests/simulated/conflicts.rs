//! Passages that people changed while they were apart are shown to every reader, until one settles them.

mod bases;
mod behind;
mod costs;
mod crossings;
mod early;
mod erasures;
mod fences;
mod holding;
mod just_typed;
mod large;
mod logs;
mod marks;
mod moves;
mod neighbours;
mod routine;
mod sides;
mod whole_lines;

use driftline_lab::fleet::{Crash, Fleet};
use driftline_lab::fuzz;
use driftline_lab::host::Order;
use driftline_protocol::api::Rejection;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

const SHORE: usize = 0;
const READER: usize = 2;
const SHIP: usize = 3;
const MATE: usize = 4;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

fn fleet(text: &str) -> Fleet {
    let (mut fleet, _) = Fleet::with_text([0, 1, 2, 3, 3], text);
    fleet.seat(SHORE, &[0, 1, 2]);
    fleet
}

/// By a patch, which unlike an append does not say that it is an entry.
fn put_at_the_end(fleet: &mut Fleet, peer: usize, text: &str) {
    let end = fleet.text(peer).len();
    fleet.splice(peer, end..end, text);
}

/// Each conflict's text, and then its sides in order.
fn shown(fleet: &mut Fleet, peer: usize) -> Vec<Vec<String>> {
    let texts = fleet.conflicts(peer).unwrap().into_iter().map(|conflict| {
        let mut sides = Vec::from_iter(conflict.sides.into_iter().map(|side| side.text));
        sides.sort();
        [vec![conflict.text], sides].concat()
    });
    texts.collect()
}

fn meet(fleet: &mut Fleet) {
    fleet.heal();
    fleet.settle();
    fleet.run_for(30 * SECOND);
}

#[track_caller]
fn assert_all_read(fleet: &mut Fleet, text: &str) {
    for peer in fleet.peers() {
        assert_eq!((fleet.text(peer), shown(fleet, peer)), (text.into(), vec![]));
    }
}

fn corrected_apart(meanwhile: impl FnOnce(&mut Fleet)) -> Fleet {
    let mut fleet = fleet("Set 45 psi.\n");
    fleet.isolate(&[SHIP, MATE]);
    fleet.splice(SHIP, 4..5, "5");
    fleet.splice(SHORE, 5..6, "8");
    meanwhile(&mut fleet);
    fleet.run_for(HOUR);
    meet(&mut fleet);
    fleet
}

#[track_caller]
fn assert_all_see_both_wordings_after_cleanup(mut fleet: Fleet) {
    fleet.run_for(HOUR);
    for peer in fleet.peers() {
        assert_eq!(shown(&mut fleet, peer), [["58", "48", "55"]]);
        assert_eq!(fleet.markers(peer), 0);
    }
    fleet.assert_promises_kept();
}

#[test]
fn two_corrections_are_shown_to_everyone() {
    assert_all_see_both_wordings_after_cleanup(corrected_apart(|_| {}));
}

#[test]
fn so_are_they_across_a_removal() {
    assert_all_see_both_wordings_after_cleanup(corrected_apart(|it| it.agree(SHORE, Order::Remove(vec![SHIP, MATE]))));
}

#[test]
fn a_keystroke_is_sealed_after_a_restart() {
    let mut fleet = fleet("Set 45 psi.\n");
    fleet.isolate(&[SHIP]);
    fleet.splice(SHIP, 4..4, "1");
    fleet.stop(SHIP);
    fleet.splice(SHORE, 5..6, "8");
    fleet.run_for(HOUR);
    fleet.start(SHIP);
    meet(&mut fleet);
    assert_eq!(shown(&mut fleet, READER), [["148", "145", "48"]]);
}

#[test]
fn a_power_cut_leaves_the_last_seal_of_each_passage_and_no_other() {
    const WORDS: usize = 40;
    let mut fleet = fleet(&"45 psi; ".repeat(WORDS));
    fleet.isolate(&[SHIP]);
    for key in ["1", "2", "3"] {
        for word in (0..WORDS).rev() {
            let at = fleet.text(SHIP).match_indices(" psi").nth(word).unwrap().0;
            fleet.splice(SHIP, at..at, key);
        }
    }
    fleet.run_for(SECOND / 10);
    fleet.crash(SHIP, Crash::PowerLoss);
    (0..WORDS).step_by(2).for_each(|word| fleet.splice(SHORE, 8 * word..8 * word + 1, "6"));
    fleet.run_for(HOUR);
    fleet.start(SHIP);
    meet(&mut fleet);
    assert_eq!(shown(&mut fleet, READER), [["65123", "45123", "65"]; WORDS / 2]);
}

#[test]
fn settling_ends_it_everywhere_and_may_be_asked_again() {
    for (text, result) in
        [(Some("48"), "Set 48 psi.\n"), (Some("5 bar, 70"), "Set 5 bar, 70 psi.\n"), (None, "Set 58 psi.\n")]
    {
        let mut fleet = corrected_apart(|_| {});
        let conflict = fleet.conflicts(READER).unwrap().remove(0);
        assert_eq!(fleet.settle_conflict(READER, &conflict, text), Ok(()));
        assert_eq!(fleet.settle_conflict(READER, &conflict, text), Ok(()));
        assert_eq!(fleet.settle_conflict(READER, &conflict, Some("55")), Err(Rejection::NoSuchConflict));
        assert_eq!(fleet.settle_conflict(READER, &conflict, None).is_ok(), text.is_none());
        meet(&mut fleet);
        assert_all_read(&mut fleet, result);
    }
}

fn settled_apart(wordings: &[(usize, &str)]) -> Fleet {
    let mut fleet = corrected_apart(|_| {});
    fleet.isolate(&[SHIP, MATE]);
    let conflict = fleet.conflicts(READER).unwrap().remove(0);
    wordings.iter().for_each(|&(peer, text)| fleet.settle_conflict(peer, &conflict, Some(text)).unwrap());
    fleet.run_for(HOUR);
    meet(&mut fleet);
    fleet
}

#[test]
fn people_who_settle_alike_end_with_one_text() {
    assert_all_read(&mut settled_apart(&[(READER, "55"), (MATE, "55")]), "Set 55 psi.\n");
    assert_all_read(&mut settled_apart(&[(SHORE, "55"), (READER, "55"), (SHIP, "55")]), "Set 55 psi.\n");
}

#[test]
fn people_who_settle_differently_have_a_conflict_again() {
    let mut fleet = settled_apart(&[(READER, "48"), (MATE, "55")]);
    assert_eq!(shown(&mut fleet, SHORE)[0][1..], ["48", "55"]);
}

#[test]
fn live_typing_in_one_word_raises_nothing_ashore_or_within_a_crew() {
    let mut fleet = fleet("shore and ship\n");
    fleet.isolate(&[SHIP, MATE]);
    fleet.run_for(HOUR);
    for _ in 0..40 {
        for (peer, position) in [(SHORE, 2), (READER, 3), (SHIP, 11), (MATE, 12)] {
            fleet.splice(peer, position..position, "x");
            fleet.run_for(SECOND / 10);
        }
    }
    fleet.run_for(HOUR);
    meet(&mut fleet);
    let text = fleet.text(SHORE);
    assert_all_read(&mut fleet, &text);
}

#[test]
fn shipmates_who_take_turns_at_rewriting_each_others_words_raise_nothing() {
    let mut fleet = fleet(&String::from_iter((0..40).map(|word| format!("old{word} "))));
    fleet.isolate(&[SHIP, MATE]);
    fleet.run_for(HOUR);
    for turn in 0..150 {
        let peer = [SHIP, MATE][turn % 2];
        let at = turn * 97 % (fleet.text(peer).len() - 12);
        match turn % 3 {
            0 => fleet.splice(peer, at..at + 9, ""),
            _ => fleet.splice(peer, at..at, &format!("n{turn} ")),
        }
        fleet.run_for(5 * SECOND);
        assert_eq!(shown(&mut fleet, SHIP), [[""; 0]; 0], "after turn {turn}");
    }
}

#[test]
fn entries_appended_to_a_log_raise_nothing_and_cost_one_seal() {
    let mut fleet = fleet("Day 1.\n");
    let published = |fleet: &mut Fleet| fleet.counts().get("seal published").copied().unwrap_or(0);
    let at_first = published(&mut fleet);
    fleet.isolate(&[SHIP, MATE]);
    for _ in 0..10 {
        [SHIP, SHORE].into_iter().for_each(|peer| fleet.append(peer, "All well.\n"));
        fleet.run_for(HOUR / 10);
    }
    meet(&mut fleet);
    assert_all_read(&mut fleet, &format!("Day 1.\n{}", "All well.\n".repeat(20)));
    assert_eq!(published(&mut fleet) - at_first, 1);
}

#[test]
fn correcting_a_late_edit_that_has_been_seen_raises_nothing() {
    let mut fleet = fleet("Set 45 psi.\n");
    fleet.isolate(&[SHIP, MATE]);
    fleet.splice(SHIP, 4..5, "5");
    fleet.run_for(HOUR);
    fleet.heal();
    assert!(fleet.run_until(|fleet| fleet.text(SHORE) == "Set 55 psi.\n"));
    fleet.splice(SHORE, 5..6, "8");
    meet(&mut fleet);
    assert_all_read(&mut fleet, "Set 58 psi.\n");
}

#[test]
fn correcting_an_edit_that_left_just_before_a_stall_raises_nothing() {
    let mut fleet = fleet("Set 45 psi.\n");
    fleet.run_for(HOUR);
    fleet.splice(SHIP, 4..5, "5");
    assert!(fleet.run_until(|fleet| fleet.text(SHORE) == "Set 55 psi.\n"));
    fleet.isolate(&[SHIP, MATE]);
    fleet.run_for(60 * SECOND);
    fleet.splice(SHORE, 5..6, "8");
    meet(&mut fleet);
    assert_all_read(&mut fleet, "Set 58 psi.\n");
}

#[test]
fn a_shipmate_seals_the_last_key_of_a_laptop_that_was_shut_at_once() {
    for (author, cut_off_for) in [(SHIP, HOUR), (MATE, HOUR), (MATE, Duration::ZERO)] {
        let mut fleet = fleet("Set 45 psi.\n");
        fleet.isolate(&[SHIP, MATE]);
        fleet.run_for(cut_off_for);
        fleet.splice(author, 4..4, "1");
        fleet.run_for(SECOND / 2);
        fleet.pause(author);
        fleet.splice(SHORE, 5..6, "8");
        fleet.run_for(HOUR);
        meet(&mut fleet);
        assert_eq!(shown(&mut fleet, READER), [["148", "145", "48"]]);
    }
}

#[test]
fn a_gateway_reads_a_documents_seals_once_for_all_its_shipmates() {
    let mut fleet = Fleet::new(driftline_lab::fleet::Plan::new(&[0, 1, 1, 1, 1], "a\nb\nc\nd\n"));
    fleet.seat(SHORE, &[SHORE]);
    fleet.isolate(&[1, 2, 3, 4]);
    fleet.run_for(HOUR);
    let reads = costs::counted("seals read for shipmates", &mut fleet, |fleet| {
        (1..5).rev().for_each(|peer| fleet.splice(peer, 2 * peer - 1..2 * peer - 1, "!"));
        fleet.run_for(HOUR);
    });
    assert_eq!(reads, 1);
}

#[test]
fn a_word_that_was_deleted_ashore_does_not_come_back_unseen_with_a_line_that_a_ship_typed_anew() {
    let mut fleet = fleet("Valve\nDo not open it.\nEnd\n");
    fleet.isolate(&[SHIP, MATE]);
    fleet.splice(SHIP, 6..22, "Do not open it now.\n");
    fleet.delete(SHORE, "not ");
    fleet.run_for(HOUR);
    meet(&mut fleet);
    assert_eq!(
        shown(&mut fleet, READER),
        [["Do not open it now.\nEnd", "Do not open it now.\nEnd", "Do open it.\nEnd"]]
    );
}

#[test]
fn the_first_seeds_of_corrections_pass() {
    let tally = fuzz::run(0..100, fuzz::run_corrections, &AtomicU64::new(0));
    assert!(tally.failures.is_empty() && tally.counts["corrections: invented words"].1 > 10, "{tally}");
}
