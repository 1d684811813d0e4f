//! Random lives of a few documents, on the real recorder and readers, with crashes, failing files, erasures and a clock that is set.
//!
//! `FIRST` and `SEEDS` choose other seeds than those of `make test`. With `SEEDS=1`, each step is printed.

pub mod drive;
mod life;
mod model;
mod remains;
mod truth;

use super::record::{PIECE_BYTES, key_of};
use super::shelves::name_of;
use life::Life;
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// The first two share a shelf.
fn names() -> [String; 3] {
    let mate = (0..).map(|it: u32| it.to_string()).find(|it| name_of(key_of(it)) == name_of(key_of("log")));
    ["log".into(), mate.unwrap(), "plan".into()]
}

fn live_with(count: usize, seed: u64, is_told: bool, is_cut_up: bool) {
    // The choice of a document does not change what a seed means for one alone.
    let (rng, choices) = (&mut SmallRng::seed_from_u64(seed), &mut SmallRng::seed_from_u64(!seed));
    let (cap_bytes, kinds) =
        ([3000, 12_000, 12_000, 1 << 30][rng.random_range(0..4)], [29, 31, 33, 38, 39, 40][rng.random_range(0..6)]);
    // What is owed after damage or the cap is worked out from whole tellings.
    let (cap_bytes, kinds, piece_bytes) =
        if is_cut_up { (1 << 30, kinds.min(38), 20) } else { (cap_bytes, kinds, PIECE_BYTES) };
    let mut life = Life::new(&names()[..count], cap_bytes * count.min(2) as u64, piece_bytes);
    for _ in 0..rng.random_range(3..90) * count.min(2) as i32 {
        let longest = [3, 1000, 5000, 120_000][rng.random_range(0..4)];
        life.pass(rng.random_range(0..longest));
        let (kind, doc) = (rng.random_range(0..kinds), choices.random_range(0..count));
        is_told.then(|| println!("{} step {kind} on {doc} {:?}", life.now, life.docs[doc].store.view().text()));
        life.step(kind, doc, rng);
    }
    life.end(rng);
}

fn live(seed: u64, is_told: bool) {
    [1, 3].into_iter().for_each(|count| live_with(count, seed, is_told, false));
    if seed.is_multiple_of(4) {
        live_with(2, seed, is_told, true);
    }
}

#[test]
fn history_says_what_was_shown_or_that_it_cannot_tell_and_answers_wherever_it_must() {
    let number = |name: &str, default: u64| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (first, seeds) = (number("FIRST", 0), number("SEEDS", 1000));
    let fails = |&seed: &u64| {
        std::panic::catch_unwind(|| live(seed, seeds == 1)).inspect_err(|_| eprintln!("seed {seed}")).is_err()
    };
    assert_eq!((first..first + seeds).filter(fails).count(), 0);
}

#[test]
#[should_panic(expected = "no answer for")]
fn known_issue_a_time_can_go_unanswered_though_an_answer_is_owed() {
    live(876_009_047, false);
}

#[test]
#[should_panic(expected = "and now None")]
fn known_issue_after_damage_a_listed_version_can_go_though_it_is_owed() {
    live(248_082_794, false);
}

/// Each needs several faults at once, which the first thousand seeds do not draw.
#[test]
fn lives_that_once_failed_hold() {
    for seed in [
        5_103_668,
        9_311_313,
        61_700_902,
        61_707_236,
        83_915_481,
        83_916_574,
        9_316_732,
        72_819_214,
        72_806_388,
        500_000_383,
        500_001_923,
        500_021_136,
        610_018_081,
        730_001_818,
        730_007_880,
        875_003_081,
    ] {
        live(seed, false);
    }
}
