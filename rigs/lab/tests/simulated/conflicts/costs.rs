//! What seals cost follows the size of an edit, and not that of a conflict, of an absence, or of all earlier edits.
//!
//! Each habit runs at two sizes, and its counted steps or its heap are compared.

use super::{HOUR, SECOND};
use driftline_lab::fleet::{Fleet, Plan};
use driftline_lab::scenario::Scenario;
use driftline_lab::sim;
use driftline_protocol::config::Thresholds;
use driftline_text::Splice;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::sync::atomic::AtomicU64;

pub const SHORE: usize = 0;
pub const SHIP: usize = 1;

pub fn shore_and_ship(text: &str) -> Fleet {
    let mut fleet = Fleet::new(Plan { audit_chance: 0.0, ..Plan::new(&[0, 1], text) });
    fleet.seat(SHORE, &[SHORE]);
    fleet
}

pub fn at_sea(text: &str) -> Fleet {
    let mut fleet = shore_and_ship(text);
    fleet.isolate(&[SHIP]);
    fleet.run_for(HOUR);
    fleet
}

/// A line of nine words.
pub fn line(rng: &mut SmallRng) -> String {
    let mut word = |_| String::from_iter((0..rng.random_range(2..8)).map(|_| rng.random_range('a'..='z')));
    Vec::from_iter((0..9).map(&mut word)).join(" ") + "\n"
}

pub fn prose(rng: &mut SmallRng, lines: usize) -> String {
    (0..lines).map(|_| line(rng)).collect()
}

pub fn rng() -> SmallRng {
    SmallRng::seed_from_u64(1)
}

/// Of all peers together.
pub fn steps(fleet: &mut Fleet, work: impl FnOnce(&mut Fleet)) -> u64 {
    counted("steps for seals", fleet, work)
}

pub fn counted(name: &str, fleet: &mut Fleet, work: impl FnOnce(&mut Fleet)) -> u64 {
    let count = |fleet: &mut Fleet| fleet.counts().get(name).copied().unwrap_or(0);
    let before = count(fleet);
    work(fleet);
    count(fleet) - before
}

fn edit(fleet: &mut Fleet, peer: usize, patches: impl IntoIterator<Item = (usize, usize, String)>) {
    let now = fleet.read(peer, Fleet::LOG).unwrap();
    let splice = |(position, deleted, text): (_, _, String)| Splice { position, deleted, inserted: text.into() };
    assert!(fleet.edit(peer, &now, patches.into_iter().map(splice).collect()));
}

pub fn replace_all(fleet: &mut Fleet, peer: usize, old: &str, new: &str) {
    let text = fleet.text(peer);
    edit(fleet, peer, text.rmatch_indices(old).map(|(at, _)| (at, old.len(), new.into())));
}

#[track_caller]
pub fn assert_grows_at_most(times: u64, [small, large]: [u64; 2]) {
    assert!(0 < small && large <= times * small, "it has grown from {small} to {large}");
}

#[test]
fn a_rolling_log_takes_no_more_memory_as_it_goes_on() {
    let rng = &mut rng();
    let mut fleet = shore_and_ship(&prose(rng, 20));
    let mut heap_after = |lines: usize| {
        let roll = |_| {
            let text = fleet.text(SHIP);
            edit(&mut fleet, SHIP, [(text.len(), 0, line(rng)), (0, text.find('\n').unwrap() + 1, "".into())]);
            fleet.run_for(SECOND / 40);
            fleet.heap_bytes(SHIP) as u64
        };
        (0..lines).map(roll).max().unwrap()
    };
    let heaps = [heap_after(3000), heap_after(6000)];
    assert_grows_at_most(2, heaps);
    assert!(heaps[1] < 8 << 20, "{heaps:?}");
}

#[test]
fn a_line_above_a_footer_or_under_a_heading_costs_the_same_however_many_are_there() {
    for is_newest_first in [false, true] {
        let (rng, mut fleet, mut at) = (&mut rng(), at_sea("# Log\nSigned: the master\n"), 6);
        let mut write = |lines: usize| {
            steps(&mut fleet, |fleet| {
                for line in (0..lines).map(|_| line(rng)) {
                    fleet.splice(SHIP, at..at, &line);
                    at += if is_newest_first { 0 } else { line.len() };
                }
            })
        };
        let [_, early, _, late] = [50, 50, 350, 50].map(&mut write);
        assert_grows_at_most(2, [early, late]);
    }
}

#[test]
fn a_reader_pays_the_same_for_each_line_of_a_log_that_has_the_newest_first() {
    let costs = [100, 1000].map(|lines| {
        let (rng, mut fleet) = (&mut rng(), at_sea("Season begins.\n"));
        (0..lines).for_each(|_| fleet.splice(SHIP, 0..0, &line(rng)));
        steps(&mut fleet, |fleet| assert!(fleet.conflicts(SHIP).unwrap().is_empty()))
    });
    assert_grows_at_most(10, costs);
}

#[test]
fn a_logger_that_never_pauses_keeps_its_seals_short() {
    for (first, is_at_sea) in [("", false), ("Log\n", false), ("", true), ("Log\n", true)] {
        let (rng, mut fleet) = (&mut rng(), if is_at_sea { at_sea(first) } else { shore_and_ship(first) });
        let mut write = |count: usize| {
            steps(&mut fleet, |fleet| {
                for _ in 0..count {
                    fleet.send_append(SHIP, &prose(rng, 40));
                    fleet.run_for(SECOND / 40);
                }
            })
        };
        let [early, _, late] = [100, 600, 100].map(&mut write);
        assert_grows_at_most(2, [early, late]);
        fleet.send_append(SHORE, "Seen ashore.\n");
        super::meet(&mut fleet);
        assert_eq!(fleet.conflicts(SHORE).unwrap(), []);
    }
}

#[test]
fn an_append_to_an_endless_line_costs_the_same_however_long_that_is() {
    let (rng, mut fleet) = (&mut rng(), at_sea(""));
    let mut write = |count: usize| {
        steps(&mut fleet, |fleet| {
            for _ in 0..count {
                fleet.send_append(SHIP, &String::from_iter((0..60).map(|_| rng.random_range('a'..='z'))));
                fleet.run_for(SECOND / 100);
            }
        })
    };
    let [_, early, _, late] = [200, 200, 3400, 200].map(&mut write);
    assert_grows_at_most(2, [early, late]);
}

#[test]
fn a_second_replace_all_costs_the_same_for_each_row() {
    for is_at_sea in [false, true] {
        let costs = [10, 100].map(|rows| {
            let table = ("17,".repeat(29) + "4\n").repeat(rows);
            let mut fleet = if is_at_sea { at_sea(&table) } else { shore_and_ship(&table) };
            replace_all(&mut fleet, SHIP, ",", "; ");
            steps(&mut fleet, |fleet| replace_all(fleet, SHIP, "; ", ","))
        });
        assert_grows_at_most(15, costs);
    }
}

#[test]
fn so_does_a_replace_all_in_what_was_just_pasted() {
    for is_at_sea in [false, true] {
        let costs = [300, 3000].map(|rows| {
            let mut fleet = if is_at_sea { at_sea("head\n") } else { shore_and_ship("head\n") };
            edit(&mut fleet, SHIP, [(5, 0, ("17,".repeat(150) + "x 4\n").repeat(rows))]);
            steps(&mut fleet, |fleet| replace_all(fleet, SHIP, "x", "y"))
        });
        assert_grows_at_most(15, costs);
    }
}

/// Each of so many paragraphs has a conflict.
pub fn manual_with_conflicts(count: usize) -> Fleet {
    let rng = &mut rng();
    let mut fleet = at_sea(&String::from_iter((0..count).map(|at| prose(rng, 8) + &format!("Set {at} PSI here.\n"))));
    replace_all(&mut fleet, SHORE, "PSI", "kPa");
    replace_all(&mut fleet, SHIP, "PSI", "bar");
    super::meet(&mut fleet);
    fleet.run_for(HOUR);
    assert_eq!(fleet.conflicts(SHORE).unwrap().len(), count);
    fleet
}

#[test]
fn to_delete_replace_or_restore_a_text_costs_the_same_for_each_of_its_conflicts() {
    for is_replaced in [false, true] {
        let costs = [30, 300].map(|count| {
            let mut fleet = manual_with_conflicts(count);
            let text = fleet.text(SHORE);
            let new = if is_replaced { text.to_uppercase() } else { String::new() };
            let gone = steps(&mut fleet, |fleet| fleet.splice(SHORE, 0..text.len(), &new));
            let back = steps(&mut fleet, |fleet| fleet.restore_text(SHORE, 0..new.len(), &text));
            let conflicts = fleet.conflicts(SHORE).unwrap();
            assert!(is_replaced || conflicts.len() == count && conflicts.iter().all(|it| it.sides.len() == 2));
            assert_eq!(conflicts.iter().map(|it| it.text.matches("kPa").count()).sum::<usize>(), count);
            [gone, back]
        });
        (0..2).for_each(|edit| assert_grows_at_most(15, costs.map(|it| it[edit])));
    }
}

#[test]
fn to_list_conflicts_or_to_settle_them_by_replace_all_costs_the_same_for_each() {
    let costs = [30, 300].map(|count| {
        let mut fleet = manual_with_conflicts(count);
        let garbled = fleet.conflicts(SHORE).unwrap().remove(0).text;
        let listed = steps(&mut fleet, |fleet| assert_eq!(fleet.conflicts(SHIP).unwrap().len(), count));
        let settled = steps(&mut fleet, |fleet| replace_all(fleet, SHORE, &garbled, "bar"));
        assert!(fleet.conflicts(SHORE).unwrap().is_empty());
        [listed, settled]
    });
    (0..2).for_each(|deed| assert_grows_at_most(15, costs.map(|it| it[deed])));
}

#[test]
fn a_key_at_sea_costs_the_same_however_many_seals_the_absence_has_left() {
    let rng = &mut rng();
    let mut fleet = at_sea(&prose(rng, 20_000));
    let len = fleet.text(SHIP).len();
    let mut correct = |count: usize| {
        steps(&mut fleet, |fleet| {
            for at in (0..count).map(|_| rng.random_range(0..len - 2)) {
                fleet.splice(SHIP, at..at + 2, "47");
            }
        })
    };
    let [_, early, _, late] = [50, 100, 800, 100].map(&mut correct);
    assert_grows_at_most(3, [early, late]);
}

#[test]
fn a_settled_conflict_does_not_slow_later_edits() {
    let costs = [200, 2000].map(|lines| {
        let [first, chapter, ours, theirs, last] = [(); 5].map({
            let mut rng = rng();
            move |()| prose(&mut rng, lines)
        });
        let (mut fleet, at) = (at_sea(&[&*first, &chapter, &last].concat()), first.len());
        fleet.splice(SHORE, at..at + chapter.len(), &ours);
        fleet.splice(SHIP, at..at + chapter.len(), &theirs);
        super::meet(&mut fleet);
        let conflict = fleet.conflicts(SHORE).unwrap().remove(0);
        fleet.settle_conflict(SHORE, &conflict, Some(&ours)).unwrap();
        fleet.run_for(HOUR);
        fleet.splice(SHIP, 0..0, "A");
        fleet.run_for(HOUR);
        steps(&mut fleet, |fleet| fleet.splice(SHIP, at + 100..at + 100, "ab"))
    });
    assert_grows_at_most(2, costs);
}

/// The shore keeps hundreds of wordings, of which each has been changed by later ones.
#[test]
fn a_late_edit_is_reviewed_in_bounded_pieces() {
    let (rng, words) = (&mut rng(), String::from_iter((0..20).map(|at| format!("WORD{at} "))));
    let mut fleet = at_sea(&words);
    for turn in 0..8 {
        let len = fleet.text(SHORE).len();
        let mut key = |more| (rng.random_range(0..=len + more), 0, b"abcdefg "[rng.random_range(0..8)] as char);
        edit(&mut fleet, SHORE, (0..3000).map(&mut key).map(|(at, deleted, c)| (at, deleted, c.into())));
        fleet.run_for(20 * SECOND);
        let text = fleet.text(SHORE);
        let runs = text.split(|c: char| c.is_ascii_uppercase() || c.is_numeric()).filter(|it| it.len() > 1 && turn < 7);
        let runs = Vec::from_iter(runs.map(|it| (it.as_ptr().addr() - text.as_ptr().addr(), it.len(), "".into())));
        if !runs.is_empty() {
            edit(&mut fleet, SHORE, runs.into_iter().rev());
        }
        fleet.run_for(20 * SECOND);
    }
    edit(&mut fleet, SHIP, [(70, 0, "X".into()), (20, 3, "QQ".into())]);
    fleet.heal();
    let each_second = Vec::from_iter((0..600).map(|_| steps(&mut fleet, |fleet| fleet.run_for(SECOND))));
    let most = each_second.iter().max().unwrap();
    assert!(*most < 3_000_000, "{most} steps in one second, and {} in all", each_second.iter().sum::<u64>());
    assert!(fleet.conflicts(SHIP).unwrap().iter().any(|it| it.text.contains("QQ")));
}

#[test]
fn a_conflict_that_has_grown_gets_a_mark_for_the_new_part_only() {
    let costs = [20, 200].map(|words| {
        let mut fleet = at_sea(&format!("First. {}45 psi. Last.\n", "a ".repeat(words)));
        let key =
            |fleet: &mut Fleet, at: usize| counted("bytes of seals", fleet, |it| it.splice(SHORE, at..at + 1, ""));
        replace_all(&mut fleet, SHORE, "a ", "ab ");
        fleet.splice(SHIP, 7..7 + 2 * words, "");
        super::meet(&mut fleet);
        assert!(key(&mut fleet, 10) > 0);
        super::meet(&mut fleet);

        fleet.isolate(&[SHIP]);
        fleet.run_for(HOUR);
        let end = fleet.text(SHIP).find("45 psi").unwrap();
        fleet.splice(SHIP, end + 2..end + 4, "-P");
        fleet.splice(SHORE, end + 5..end + 6, "a");
        super::meet(&mut fleet);
        let cost = key(&mut fleet, end + 1);
        let (text, conflicts) = (fleet.text(SHIP), fleet.conflicts(SHIP).unwrap());
        assert!(matches!(&conflicts[..], [it] if text == format!("First. {} Last.\n", it.text)), "{conflicts:?}");
        cost
    });
    assert_grows_at_most(2, costs);
}

#[test]
fn a_flood_of_scattered_edits_leaves_one_copy_of_their_deletes() {
    let scenario = Scenario::parse(include_str!("../../../../../scenarios/flood.toml")).unwrap();
    let report = sim::run(&scenario, 1, &AtomicU64::new(0));
    assert!(report.passed, "{report}");
}

#[test]
fn the_reviews_after_a_wipe_cost_no_more_for_each_conflict_however_many_there_were() {
    let costs = [200, 800].map(|lines| {
        let rng = &mut rng();
        let text = String::from_iter((0..lines).map(|_| line(rng) + "Set 45 psi.\n"));
        // So many conflicts get a fence, and keep their seals.
        let thresholds = Thresholds { crowded_seals: 8, ..Thresholds::USUAL };
        let mut fleet = Fleet::new(Plan { thresholds, audit_chance: 0.0, ..Plan::new(&[0, 1], &text) });
        fleet.seat(SHORE, &[SHORE]);
        fleet.isolate(&[SHIP]);
        fleet.run_for(HOUR);
        replace_all(&mut fleet, SHORE, "5", "8");
        replace_all(&mut fleet, SHIP, "4", "5");
        super::meet(&mut fleet);
        steps(&mut fleet, |fleet| {
            let len = fleet.text(SHORE).len();
            fleet.splice(SHORE, 0..len, "");
            fleet.run_for(HOUR);
        })
    });
    assert_grows_at_most(6, costs);
}
