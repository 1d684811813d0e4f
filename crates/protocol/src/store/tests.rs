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
    (0..).find(|&part| !store.read_part(slot, part, &mut in_parts));
    assert_eq!(store.read(slot).as_ref(), Some(&in_parts));
    in_parts
}

fn write_at_random(store: &mut Store, model: &mut Contents, rng: &mut SmallRng) {
    let slot = Kind::Journal.slot(rng.random_range(0..4));
    let bytes: Vec<u8> = (0..rng.random_range(0..40)).map(|_| rng.random()).collect();
    match rng.random_range(0..10) {
        0 if bytes.len() < 4 => store.want_thorough_flush(),
        0 => store.want_flush(),
        1 => store.want_seal(),
        2 => {
            store.delete(slot);
            model.remove(&slot.number);
        }
        3 => {
            store.put(slot, &bytes);
            model.insert(slot.number, bytes);
        }
        _ => {
            store.append(slot, &bytes);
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

/// A disk with three commits, of which only the middle one is sealed, and one bit of its log flipped.
fn flipped(at: usize) -> Option<MemoryDisk> {
    let mut disk = MemoryDisk::new();
    let mut store = open(&disk).unwrap();
    store.commit().unwrap();
    for (text, sealed) in [("wind", false), (" 40", true), (" kn", false)] {
        store.append(Kind::Journal.slot(0), text.as_bytes());
        sealed.then(|| store.want_seal());
        store.commit().unwrap();
    }
    let mut log = disk.read_log().unwrap();
    *log.get_mut(at)? ^= 1;
    disk.truncate_log(0).unwrap();
    disk.append_log(&log).unwrap();
    disk.sync_log().unwrap();
    Some(disk)
}

#[test]
fn a_commit_whose_seal_does_not_fit_is_taken_back() {
    let disk = MemoryDisk::new();
    let mut store = open(&disk).unwrap();
    store.append(Kind::Journal.slot(0), b"wind");
    store.commit().unwrap();
    store.append(Kind::Journal.slot(0), b" 40 kn");
    store.want_seal();
    disk.fill_after(Some(1));
    assert_eq!(store.commit(), Err(DiskError::Full));
    assert_eq!(open(&disk.fork()).unwrap().read(Kind::Journal.slot(0)).unwrap(), b"wind");
}

#[test]
fn damage_to_the_log_is_named_or_mended_and_never_costs_a_sealed_commit() {
    let mut outcomes = Vec::new();
    for disk in (0..).map_while(flipped) {
        let (opened, salvaged) = (open(&disk.fork()).is_ok(), Store::open_damaged(Box::new(disk)));
        let text = salvaged.unwrap().read(Kind::Journal.slot(0)).unwrap();
        outcomes.push((opened, String::from_utf8(text).unwrap()));
    }
    outcomes.dedup();
    let expected = [(false, " 40 kn"), (true, "wind 40 kn"), (true, "wind 40")];
    assert_eq!(outcomes, expected.map(|(opened, text)| (opened, text.to_string())));
}

#[test]
fn a_damaged_blob_is_named_and_fails_the_commit() {
    let (disk, slot) = (MemoryDisk::new(), Kind::Journal.slot(3));
    let mut store = open(&disk).unwrap();
    store.put(slot, b"wind 40 kn");
    store.commit().unwrap();
    disk.flip_bit(slot.key(), &mut SmallRng::seed_from_u64(1));
    assert_eq!(store.read(slot), None);
    assert_eq!(store.commit(), Err(DiskError::Damaged("journal 3".into())));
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
    assert!((1..=6).contains(&sheets()));
    store.delete(Kind::Journal.slot(0));
    store.want_thorough_flush();
    store.commit().unwrap();
    assert_eq!(sheets(), 0);
    assert_eq!(contents(&mut store), (1..10).map(|number| (number, b"ice".repeat(50))).collect());
}

#[test]
fn a_flipped_bit_costs_one_slot_in_a_layer_and_none_in_the_list_of_pieces() {
    for (slot, sound) in [(Kind::Layer.slot(1), 9), (Kind::Pieces.slot(0), 10), (Kind::Pieces.slot(1), 10)] {
        let disk = MemoryDisk::new();
        drop(layered(&disk, 1));
        disk.flip_bit(slot.key(), &mut SmallRng::seed_from_u64(1));
        let mut store = open(&disk).unwrap();
        let read = (0..10).filter_map(|number| store.read(Kind::Journal.slot(number)));
        assert_eq!(Vec::from_iter(read), vec![b"ice"; sound]);
    }
}

#[test]
fn text_in_a_retired_log_does_not_pass_for_a_frame() {
    let (disk, [ours, theirs]) = (MemoryDisk::new(), [0, 1].map(|number| Kind::Journal.slot(number)));
    let mut store = open(&disk).unwrap();
    store.put(ours, b"saved");
    store.commit().unwrap();
    let mut forged = Frame::new();
    forged.push(Write::Delete, ours.key(), &[]);
    store.append(theirs, forged.finish(store.generation + 2, 1, false));
    store.flush_after(1, 0);
    store.commit().unwrap();
    assert_eq!(open(&disk).unwrap().read(ours).unwrap(), b"saved");
}

#[test]
fn a_damaged_head_does_not_hide_the_log() {
    for head in recovery::HEADS {
        let (disk, slot) = (MemoryDisk::new(), Kind::Journal.slot(0));
        let mut store = open(&disk).unwrap();
        store.commit().unwrap();
        store.append(slot, b"saved");
        store.commit().unwrap();
        disk.flip_bit(head.key(), &mut SmallRng::seed_from_u64(1));
        assert_eq!(open(&disk).unwrap().read(slot).unwrap(), b"saved");
    }
}

#[test]
fn blobs_that_have_fallen_behind_the_log_are_damaged() {
    let (mut disk, slot) = (MemoryDisk::new(), Kind::Journal.slot(0));
    let mut store = open(&disk).unwrap();
    store.commit().unwrap();
    let mut older = disk.fork();
    for _ in 0..2 {
        store.want_flush();
        store.append(slot, b"saved");
        store.commit().unwrap();
    }
    store.append(slot, b"saved");
    store.commit().unwrap();
    older.append_log(&disk.read_log().unwrap()).unwrap();
    assert!(matches!(open(&older), Err(DiskError::Damaged(_))));
}
