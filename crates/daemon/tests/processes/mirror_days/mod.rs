//! Random days in a mirrored folder, on real files and a real peer. `docs/files-internals.md` says what is drawn and
//! demanded, and how to run more seeds.

mod day;
mod desk;
mod judge;

use crate::station::fleet;
use day::Day;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

/// Its trash grows with each.
const DAYS_OF_A_PEER: u64 = 20;

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|it| it.parse().expect("a setting is a number"))
}

/// Fails with the shortest story of those that went wrong.
fn for_each_seed(seeds: u64, live: impl AsyncFn(&mut Day) -> Result<(), String> + Sync) {
    let first = setting("FIRST").unwrap_or(0);
    let (next, end, failures) =
        (AtomicU64::new(first), first + setting("SEEDS").unwrap_or(seeds), Mutex::new(Vec::new()));
    let work = async || {
        while next.load(Ordering::Relaxed) < end {
            let [ada] = fleet(["ada"], "-").await;
            for seed in (0..DAYS_OF_A_PEER).map(|_| next.fetch_add(1, Ordering::Relaxed)).take_while(|&it| it < end) {
                let mut day = Day::begin(&ada, seed).await;
                if let Err(fault) = live(&mut day).await {
                    println!("seed {seed}: {fault}");
                    failures.lock().unwrap().push(format!("{}\nseed {seed}: {fault}", day.story()));
                }
            }
        }
    };
    std::thread::scope(|threads| {
        for _ in 0..setting("JOBS").unwrap_or(4) {
            threads
                .spawn(|| tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work()));
        }
    });
    let mut failures = failures.into_inner().unwrap();
    failures.sort_by_key(String::len);
    assert!(
        failures.is_empty(),
        "{} seeds failed:\n{}",
        failures.len(),
        failures[..failures.len().min(8)].join("\n\n")
    );
}

#[test]
fn no_save_deletes_doubles_or_garbles_what_its_author_did_not_touch() {
    for_each_seed(120, async |day| day.live(false).await);
}

#[test]
fn nor_beside_stray_readers_rotations_a_full_inotify_or_on_a_share() {
    for_each_seed(120, async |day| day.live(true).await);
}

/// Each of these has found a fault that takes a kill, a full disk or a pause at one very moment.
#[tokio::test]
async fn days_that_once_went_wrong_go_well() {
    let [ada] = fleet(["ada"], "-").await;
    for seed in [
        1010284, 1025381, 2000624, 2001238, 2007757, 2011626, 2015437, 3000433, 5001524, 5001680, 5008036, 5008570,
        5010271, 5010355, 5011197, 5011648, 5011952, 5014776, 5016868, 6006218, 6011598, 6021645, 6023368, 6024717,
        6030578, 6033735, 7001680, 7009679, 7010290, 7012200, 7015367,
    ] {
        let mut day = Day::begin(&ada, seed).await;
        assert_eq!(day.live(false).await, Ok(()), "seed {seed}:\n{}", day.story());
    }
}

#[tokio::test]
#[should_panic(expected = "these days went wrong")]
async fn known_issue_a_save_that_was_never_imported_misleads_no_later_one() {
    let ([ada], mut faults) = (fleet(["ada"], "-").await, Vec::new());
    for seed in [8007267, 8008921, 8013692] {
        faults.extend(Day::begin(&ada, seed).await.live(false).await.err());
    }
    assert!(faults.is_empty(), "these days went wrong: {faults:?}");
}

/// Nobody's buffer is ever stale here, so every conflict is needless.
#[test]
fn few_saves_of_a_careful_person_make_a_conflict() {
    for (colleagues_share, most_percent) in [(0.0, 5), (0.3, 15)] {
        let (saves, conflicts) = (AtomicU64::new(0), AtomicU64::new(0));
        for_each_seed(20, async |day| {
            for _ in 0..12 {
                conflicts.fetch_add(u64::from(day.save_with_care(colleagues_share).await?), Ordering::Relaxed);
                saves.fetch_add(1, Ordering::Relaxed);
            }
            Ok(())
        });
        let (saves, conflicts) = (saves.into_inner(), conflicts.into_inner());
        println!(
            "A colleague writes before {colleagues_share} of {saves} saves: {conflicts} did not go in as they were"
        );
        assert!(conflicts * 100 <= saves * most_percent);
    }
}
