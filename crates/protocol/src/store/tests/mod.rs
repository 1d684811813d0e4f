mod damage;
mod forged;
mod pace;

use super::log::Frame;
use super::*;
use driftline_rules::Rule;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeMap;

type Contents = BTreeMap<u32, Vec<u8>>;

fn open(disk: &MemoryDisk) -> Result<Store, DiskError> {
    Store::open(Box::new(disk.clone()))
}

fn contents(store: &mut Store) -> Contents {
    let numbers = store.numbers(Kind::Journal).into_iter();
    numbers.map(|number| (number, read_both_ways(store, Kind::Journal.slot(number)))).collect()
}

fn read_both_ways(store: &mut Store, slot: Slot) -> Vec<u8> {
    let mut in_parts = Vec::new();
    let mut cursor = Cursor::default();
    while store.read_part(slot, &mut cursor, &mut in_parts) == Part::Entries {}
    assert_eq!(store.read(slot).as_ref(), Some(&in_parts));
    in_parts
}

fn write_at_random(store: &mut Store, model: &mut Contents, rng: &mut SmallRng) {
    let slot = Kind::Journal.slot(rng.random_range(0..4));
    let bytes: Vec<u8> = (0..rng.random_range(0..40)).map(|_| rng.random()).collect();
    match rng.random_range(0..10) {
        0 if bytes.len() < 4 => store.want_thorough_flush(),
        0 => store.want_flush(),
        1 => {}
        2 => {
            store.delete(slot);
            model.remove(&slot.number);
        }
        3 => {
            store.put(slot, &bytes);
            model.insert(slot.number, bytes);
        }
        4 => {
            let mut entries = Entries::default();
            bytes.chunks(7).for_each(|entry| entries.push_packed(entry));
            store.put_entries(slot, entries);
            model.insert(slot.number, bytes);
        }
        draw => {
            if draw % 2 == 0 {
                store.append(slot, &bytes)
            } else {
                store.append_packed(slot, &bytes)
            }
            model.entry(slot.number).or_default().extend(bytes);
        }
    }
}

fn survives_power_cuts(cuts: u32) -> bool {
    let (rng, disk, mut confirmed) = (&mut SmallRng::seed_from_u64(7), MemoryDisk::new(), Contents::new());
    let mut attempted = confirmed.clone();
    for cut in 0..cuts {
        disk.crash_after(None);
        let mut store = open(&disk).unwrap();
        store.flush_after(if cut % 2 == 0 { 100 } else { 1 << 20 }, cut.into());
        let found = contents(&mut store);
        if found != confirmed && found != attempted {
            return false;
        }
        attempted = found;
        disk.crash_after(Some(rng.random_range(0..30)));
        loop {
            confirmed = attempted.clone();
            (0..rng.random_range(1..4)).for_each(|_| write_at_random(&mut store, &mut attempted, rng));
            if store.commit().is_err() {
                break;
            }
        }
        disk.tear(rng);
    }
    true
}

#[test]
fn a_power_cut_at_any_write_keeps_every_commit_and_never_half_of_one() {
    assert!(survives_power_cuts(5000));
}

#[test]
fn confirming_before_the_sync_loses_commits() {
    assert!(!Rule::SyncFirst.dropped(|| survives_power_cuts(5000)));
}

/// Ten journals, each with a piece in the newest layer or just settled.
fn layered(disk: &MemoryDisk, flushes: usize) -> Store {
    let mut store = open(disk).unwrap();
    for _ in 0..flushes {
        (0..10).for_each(|number| store.append(Kind::Journal.slot(number), b"ice"));
        store.want_flush();
        store.commit().unwrap();
    }
    store
}

#[test]
fn layers_do_not_pile_up_and_a_thorough_flush_leaves_none() {
    let mut disk = MemoryDisk::new();
    let mut store = layered(&disk, 50);
    let mut sheets = || disk.blob_keys().unwrap().iter().filter(|&key| (key >> 32) as u8 == Kind::Layer as u8).count();
    assert!((1..=12).contains(&sheets()));
    store.delete(Kind::Journal.slot(0));
    store.want_thorough_flush();
    store.commit().unwrap();
    assert_eq!(sheets(), 0);
    assert_eq!(contents(&mut store), (1..10).map(|number| (number, b"ice".repeat(50))).collect());
}

#[test]
fn text_in_a_retired_log_does_not_pass_for_a_frame() {
    let (disk, [ours, theirs]) = (MemoryDisk::new(), [0, 1].map(|number| Kind::Journal.slot(number)));
    let mut store = open(&disk).unwrap();
    store.put(ours, b"saved");
    store.commit().unwrap();
    let mut forged = Frame::new();
    forged.push(Write::Delete, ours.key(), &[]);
    store.append(theirs, forged.finish(store.wal.generation + 2, 1));
    store.flush_after(1, 0);
    store.commit().unwrap();
    assert_eq!(open(&disk).unwrap().read(ours).unwrap(), b"saved");
}

#[test]
fn a_commit_goes_past_the_logs_if_they_would_leave_no_room_to_flush_it() {
    for (free_bytes, is_logged) in [(17 << 20, false), (1 << 30, true)] {
        let mut store = open(&MemoryDisk::new()).unwrap();
        store.commit().unwrap();
        store.room = Room::Free(free_bytes);
        store.append(Kind::Journal.slot(0), &vec![7; 1 << 20]);
        store.commit().unwrap();
        assert_eq!(store.wal.bytes > 0, is_logged);
    }
}
