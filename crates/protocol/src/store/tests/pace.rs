//! When syncs, flushes and scrubs are made.

use super::*;
use std::time::Duration;

const SLOT: Slot = Kind::Journal.slot(0);

fn at(millis: u64) -> Time {
    Time::default() + Duration::from_millis(millis)
}

/// Commits so many `bytes` at `millis`, on a disk that takes half a second over it.
fn commit_slowly(store: &mut Store, disk: &MemoryDisk, millis: u64, bytes: usize) {
    store.append(SLOT, &vec![7; bytes]);
    store.commit_in_time(at(millis)).unwrap();
    disk.end_syncs(disk.unfinished_syncs());
    store.commit_in_time(at(millis + 500)).unwrap();
}

#[test]
fn a_write_that_nobody_is_shown_waits_a_second_for_company() {
    let disk = MemoryDisk::new();
    let mut store = open(&disk).unwrap();
    store.commit().unwrap();
    let before = disk.syncs();
    store.syncs.is_relaying = true;
    for millis in (0..=1000).step_by(100) {
        assert_eq!(disk.syncs(), before);
        store.append(SLOT, b"ice");
        store.commit_in_time(at(millis)).unwrap();
    }
    assert_eq!(disk.syncs(), before + 1);
}

#[test]
fn a_swamped_disk_is_spared_scrubs_and_small_flushes_for_a_minute_at_most() {
    let disk = MemoryDisk::new();
    let mut store = open(&disk).unwrap();
    store.commit().unwrap();
    store.flush_after(10_000, 0);
    store.scrub(at(0));
    disk.delay_syncs(true);
    let generation = store.generation();
    for second in 0..60 {
        commit_slowly(&mut store, &disk, second * 1000, 300);
        store.scrub(at(second * 1000 + 500));
        assert!(second < 30 || store.scrub_deadline() < at((second + 10) * 1000), "no pause of a scrub has begun");
    }
    assert_eq!(store.generation(), generation, "18 kB have gathered");

    for second in 60..66 {
        commit_slowly(&mut store, &disk, second * 1000, 300);
        store.scrub(at(second * 1000 + 500));
    }
    assert_eq!(store.generation(), generation + 1);
    assert!(store.scrub_deadline() >= at(90_000));
}
