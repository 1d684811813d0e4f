//! Random days in a mirrored folder, on real files and a real peer. `docs/files-internals.md` says what is drawn and
//! demanded, and how to run more seeds.

mod day;
mod desk;
mod judge;

use crate::station::fleet;
use day::{Day, Habit};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

/// Its trash grows with each.
const DAYS_OF_A_PEER: u64 = 20;

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|it| it.parse().expect("a setting is a number"))
}

/// Fails with the shortest story of those that went wrong.
fn for_each_seed(seeds: u64, sessions: Option<[f64; 2]>, live: impl AsyncFn(&mut Day) -> Result<(), String> + Sync) {
    let first = setting("FIRST").unwrap_or(0);
    let (next, end, failures) =
        (AtomicU64::new(first), first + setting("SEEDS").unwrap_or(seeds), Mutex::new(Vec::new()));
    let work = async || {
        while next.load(Ordering::Relaxed) < end {
            let [ada] = fleet(["ada"], "-").await;
            for seed in (0..DAYS_OF_A_PEER).map(|_| next.fetch_add(1, Ordering::Relaxed)).take_while(|&it| it < end) {
                let mut day = Day::begin_with(&ada, seed, sessions).await;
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
    for_each_seed(120, None, async |day| day.live(false).await);
}

#[test]
fn nor_beside_stray_readers_rotations_a_full_inotify_or_on_a_share() {
    for_each_seed(120, None, async |day| day.live(true).await);
}

#[test]
fn nor_when_editors_are_processes_that_may_read_a_file_just_before_they_save() {
    for_each_seed(120, Some([0.3, 0.3]), async |day| day.live(true).await);
}

#[test]
fn nor_when_the_bases_and_the_kept_files_are_cleaned_away() {
    for_each_seed(60, None, async |day| day.with_cleanings().live(false).await);
}

/// Each of these has found a fault that takes a kill, a full disk or a pause at one very moment.
#[tokio::test]
async fn days_that_once_went_wrong_go_well() {
    let [ada] = fleet(["ada"], "-").await;
    for seed in [
        1010284, 1025381, 2000624, 2001238, 2007757, 2011626, 2015437, 3000433, 5001524, 5001680, 5008036, 5008570,
        5010271, 5010355, 5011197, 5011648, 5011952, 5014776, 5016868, 6006218, 6011598, 6021645, 6023368, 6024717,
        6030578, 6033735, 7001680, 7009679, 7010290, 7012200, 7015367, 8007267, 8008921, 8013692, 8003274, 8004639,
        8019195, 7000399, 785829589, 91101400, 91400092, 91601453, 8820622, 8821210, 8832898, 41000160,
    ] {
        let mut day = Day::begin(&ada, seed).await;
        assert_eq!(day.live(false).await, Ok(()), "seed {seed}:\n{}", day.story());
    }
    for seed in
        [920000568, 920002901, 930001592, 940000738, 950000221, 950000837, 950001799, 970000932, 980002331, 91102281]
    {
        let mut day = Day::begin(&ada, seed).await;
        assert_eq!(day.live(true).await, Ok(()), "seed {seed}:\n{}", day.story());
    }
    for seed in [7700067, 9980063, 52000069] {
        let mut day = Day::begin(&ada, seed).await;
        assert_eq!(day.with_cleanings().live(false).await, Ok(()), "seed {seed}:\n{}", day.story());
    }
}

/// One editor's delete of a `---` reaches a renamed document and a new one under its old name. The judge counts that as two.
#[tokio::test]
#[should_panic(expected = "too many is gone")]
async fn known_issue_one_delete_of_a_recurring_line_reaches_two_documents() {
    let [ada] = fleet(["ada"], "-").await;
    Day::begin(&ada, 74002092).await.live(false).await.unwrap();
}

const ALONE: Habit = Habit { reopens: false, colleagues_share: 0.0, stray_share: 0.0, is_blind: false };

#[test]
fn few_saves_of_a_careful_person_make_a_conflict() {
    assert_few_conflicts(
        Some([0.0; 2]),
        &[
            (Habit { reopens: true, ..ALONE }, 17),
            (Habit { reopens: true, colleagues_share: 0.3, ..ALONE }, 15),
            (ALONE, 0),
            (Habit { stray_share: 0.1, ..ALONE }, 1),
            (Habit { stray_share: 1.0, ..ALONE }, 1),
            (Habit { reopens: true, stray_share: 1.0, ..ALONE }, 18),
            (Habit { is_blind: true, ..ALONE }, 19),
        ],
    );
}

/// As in a container.
#[test]
fn nor_many_where_an_editor_and_grep_cannot_be_told_apart() {
    assert_few_conflicts(None, &[(Habit { stray_share: 0.1, ..ALONE }, 8), (Habit { stray_share: 1.0, ..ALONE }, 18)]);
}

#[test]
#[should_panic(expected = "too many conflicts")]
fn known_issue_over_one_save_in_twenty_of_a_writer_who_reopens_the_file_makes_a_conflict() {
    assert_few_conflicts(Some([0.0; 2]), &[(Habit { reopens: true, ..ALONE }, 5)]);
}

/// Nobody's buffer is ever stale here, so every conflict is needless. The limits are in percent of the saves.
fn assert_few_conflicts(sessions: Option<[f64; 2]>, limits: &[(Habit, u64)]) {
    let mut misses = Vec::new();
    for &(habit, most_percent) in limits {
        let counts = [(); 4].map(|()| AtomicU64::new(0));
        for_each_seed(20, sessions, async |day| {
            day.set_blind(habit.is_blind);
            for _ in 0..12 {
                let [differs, is_marked] = day.save_with_care(habit).await?;
                for (count, is_so) in counts.iter().zip([true, differs, is_marked, day.has_told("--put-back")]) {
                    count.fetch_add(is_so.into(), Ordering::Relaxed);
                }
            }
            Ok(())
        });
        let [saves, overruled, conflicts, reports] = counts.map(AtomicU64::into_inner);
        println!(
            "{habit:?}: of {saves} saves, {conflicts} were no plain edit, {overruled} of those overruled; {reports} got a report"
        );
        misses.extend((conflicts * 100 > saves * most_percent).then_some(habit));
    }
    assert!(misses.is_empty(), "too many conflicts: {misses:?}");
}
