use super::*;
use crate::store::contents::HEAD;
use crate::store::spare::spare_of;
use crate::time::Time;
use std::time::Duration;

const JOURNAL: Slot = Kind::Journal.slot(0);
const HARMS: [Harm; 4] = [Harm::FlipBit, Harm::ZeroSector, Harm::Unreadable, Harm::Vanish];

fn rng() -> SmallRng {
    SmallRng::seed_from_u64(1)
}

fn flush(store: &mut Store) {
    store.want_flush();
    store.commit().unwrap();
}

/// With `?` for a hole.
fn shown(store: &mut Store, slot: Slot) -> String {
    let entries = store.read_entries(slot).into_iter();
    entries.map(|entry| entry.map_or("?".into(), |bytes| String::from_utf8(bytes).unwrap())).collect()
}

/// Three commits in the log.
fn logged() -> MemoryDisk {
    let disk = MemoryDisk::new();
    let mut store = open(&disk).unwrap();
    store.commit().unwrap();
    for text in ["wind", " 40", " kn"] {
        store.append(JOURNAL, text.as_bytes());
        store.commit().unwrap();
    }
    disk
}

#[test]
fn a_lost_commit_is_named_until_the_next_and_later_writes_are_handed_over() {
    for (lost, kept, later) in [("wind", "", " 40 kn"), (" 40", "wind", " kn"), (" kn", "wind 40", "")] {
        let disk = logged();
        disk.damage(Harm::FlipBit, Region::Text(lost.as_bytes()), &mut rng());
        drop(open(&disk).unwrap());
        let mut store = open(&disk).unwrap();
        let orphans: Vec<_> = store.take_orphans().into_iter().flatten().flat_map(|orphan| orphan.bytes).collect();
        assert_eq!((store.loss(), shown(&mut store, JOURNAL)), (Some(StoreLoss::Commit), kept.into()));
        assert_eq!(orphans, later.as_bytes());
        store.commit().unwrap();
        assert_eq!(open(&disk).unwrap().loss(), None);
    }
}

#[test]
fn a_flipped_bit_costs_one_entry_wherever_it_lies_and_fails_no_flush() {
    let entry = |number| format!("<{number}>");
    for lost in 0..40 {
        let disk = MemoryDisk::new();
        let mut store = open(&disk).unwrap();
        let mut is_flipped = false;
        for number in 0..60 {
            store.append(JOURNAL, entry(number).as_bytes());
            if number % 7 < 3 {
                flush(&mut store);
                is_flipped |= disk.damage(Harm::FlipBit, Region::Text(entry(lost).as_bytes()), &mut rng());
            }
        }
        let expected = (0..60).map(|number| if number == lost { "?".into() } else { entry(number) });
        assert!(is_flipped);
        assert_eq!(shown(&mut store, JOURNAL), String::from_iter(expected));
        assert_eq!(store.try_read(JOURNAL), Err(Damaged));
        store.put(JOURNAL, b"anew");
        flush(&mut store);
        assert_eq!(shown(&mut open(&disk).unwrap(), JOURNAL), "anew");
    }
}

#[test]
fn no_damage_stops_a_start_or_a_flush_or_goes_unnoticed() {
    for seed in 0..3000 {
        let (rng, disk, mut model) = (&mut SmallRng::seed_from_u64(seed), MemoryDisk::new(), Contents::new());
        let mut store = open(&disk).unwrap();
        store.flush_after(100, seed);
        for _ in 0..rng.random_range(1..60) {
            write_at_random(&mut store, &mut model, rng);
            store.commit().unwrap();
        }
        (0..rng.random_range(1..4)).for_each(|_| _ = disk.damage(HARMS[rng.random_range(0..4)], Region::Anywhere, rng));
        let mut store = open(&disk).unwrap();
        let is_whole = store.loss().is_none();
        for _ in 0..2 {
            for number in (0..4).filter(|_| is_whole) {
                let read = store.try_read(Kind::Journal.slot(number));
                assert!(read.is_err() || read.unwrap().as_deref() == model.get(&number).map(|it| &it[..]), "{seed}");
            }
            (0..10).for_each(|_| write_at_random(&mut store, &mut model, rng));
            flush(&mut store);
            store = open(&disk).unwrap();
            assert_eq!(store.loss(), None, "{seed}");
        }
    }
}

#[test]
fn a_slot_that_is_kept_twice_outlives_each_copy_in_turn() {
    for (slot, harm) in
        [HEAD, Kind::Metadata.slot(3), Kind::Ledger.slot(0)].into_iter().flat_map(|it| HARMS.map(|h| (it, h)))
    {
        let disk = logged();
        let mut store = open(&disk).unwrap();
        store.put(Kind::Metadata.slot(3), b"log");
        store.append(Kind::Ledger.slot(0), b"epoch");
        flush(&mut store);
        store.append(JOURNAL, b"!");
        store.commit().unwrap();
        for round in 0..3 {
            match round % 2 {
                0 => assert!(disk.damage(harm, Region::Slot(slot), &mut rng())),
                _ => disk.flip_bit(spare_of(slot.key()), &mut rng()),
            }
            let mut store = open(&disk).unwrap();
            let read = [Kind::Metadata.slot(3), Kind::Ledger.slot(0), JOURNAL].map(|slot| shown(&mut store, slot));
            assert_eq!((store.loss(), read), (None, ["log", "epoch", "wind 40 kn!"].map(String::from)));
            store.commit().unwrap();
        }
    }
}

#[test]
fn a_flipped_bit_in_a_layer_costs_one_slot() {
    let disk = MemoryDisk::new();
    drop(layered(&disk, 1));
    disk.flip_bit(Kind::Layer.slot(1).key(), &mut rng());
    assert_eq!(open(&disk).unwrap().find_damaged().len(), 1);
}

#[test]
fn blobs_that_have_fallen_behind_the_log_are_a_loss() {
    let mut disk = MemoryDisk::new();
    let mut store = open(&disk).unwrap();
    store.commit().unwrap();
    let mut older = disk.fork();
    for _ in 0..2 {
        store.append(JOURNAL, b"flushed");
        flush(&mut store);
    }
    store.append(JOURNAL, b"logged");
    store.commit().unwrap();
    let log = disk.read_log().unwrap();
    older.empty_log(log.generation.unwrap()).and(older.append_log(&log.frames)).unwrap();
    let mut store = open(&older).unwrap();
    let orphan = Orphan { slot: JOURNAL, write: Write::Append, bytes: b"logged".into() };
    assert_eq!((store.loss(), store.take_orphans()), (Some(StoreLoss::Commit), vec![Err(Damaged), Ok(orphan)]));
}

#[test]
fn the_scrub_finds_damage_that_nobody_reads_a_little_at_a_time() {
    let disk = MemoryDisk::new();
    let mut store = open(&disk).unwrap();
    (0..600).for_each(|number| store.put(Kind::Base.slot(number), b"ice"));
    flush(&mut store);
    let damaged = [0, 599].map(|number| Kind::Base.slot(number));
    damaged.into_iter().for_each(|slot| disk.flip_bit(slot.key(), &mut rng()));
    let steps = (0..4).map(|step| {
        store.scrub(Time::default() + Duration::from_secs(30) * step);
        store.take_damaged()
    });
    assert_eq!(Vec::from_iter(steps), [vec![], vec![damaged[1]], vec![], vec![damaged[0]]]);
}

#[test]
fn a_slot_that_has_lost_one_copy_and_cannot_read_the_other_is_damaged_and_not_empty() {
    let (disk, slot) = (MemoryDisk::new(), Kind::Losses.slot(0));
    let mut store = open(&disk).unwrap();
    store.append(slot, b"handed back");
    flush(&mut store);
    assert!(disk.damage(Harm::Vanish, Region::Slot(slot), &mut rng()));
    disk.flip_bit(spare_of(slot.key()), &mut rng());
    assert_eq!(open(&disk).unwrap().find_damaged(), [slot]);
}

#[test]
fn the_older_log_is_kept_until_a_sound_head_stands_for_it() {
    let (mut disk, journals) = (MemoryDisk::new(), [0, 1, 2].map(|number| Kind::Journal.slot(number)));
    let mut store = open(&disk).unwrap();
    store.commit().unwrap();
    store.flush_after(1, 0);
    journals.into_iter().for_each(|slot| store.append(slot, b"wind"));
    store.commit().unwrap();
    disk.sync_blobs().unwrap();
    assert!(disk.damage(Harm::FlipBit, Region::BothCopies(HEAD), &mut rng()));
    store.append(Kind::Journal.slot(3), b"fog and ice");
    store.commit().unwrap();
    disk.lose_power();
    let mut store = open(&disk).unwrap();
    assert_eq!((store.loss(), journals.map(|slot| shown(&mut store, slot))), (None, ["wind"; 3].map(String::from)));
}

#[test]
fn an_older_log_that_is_cut_short_with_its_copy_in_the_middle_of_a_flush_is_a_loss() {
    let disk = MemoryDisk::new();
    let (mut store, mut ends) = (open(&disk).unwrap(), Vec::new());
    store.commit().unwrap();
    let older = store.wal.log;
    for (text, flush_bytes) in [("wind", 1 << 20), (" 40", 1), (" kn", 1 << 20)] {
        ends.push(store.wal.bytes);
        store.flush_after(flush_bytes, 0);
        store.append(JOURNAL, text.as_bytes());
        store.commit().unwrap();
    }
    assert_eq!((store.wal.log, open(&disk.fork()).unwrap().loss()), (1 - older, None));
    for (end, kept) in [(ends[0], ""), (ends[1], "wind")] {
        let mut disk = disk.fork();
        disk.choose_log(older);
        let log = disk.read_log().unwrap();
        disk.empty_log(log.generation.unwrap()).and(disk.append_log(&log.frames[..end as usize])).unwrap();
        let mut store = open(&disk).unwrap();
        let orphan = Orphan { slot: JOURNAL, write: Write::Append, bytes: b" kn".into() };
        assert_eq!((store.loss(), shown(&mut store, JOURNAL)), (Some(StoreLoss::Commit), kept.into()));
        assert_eq!(store.take_orphans(), [Err(Damaged), Ok(orphan)]);
    }
}

#[test]
fn blobs_that_have_fallen_behind_an_empty_log_are_a_loss() {
    let mut disk = logged();
    let mut older = disk.fork();
    flush(&mut open(&disk).unwrap());
    older.empty_log(disk.read_log().unwrap().generation.unwrap()).unwrap();
    assert_eq!(open(&older).unwrap().loss(), Some(StoreLoss::Commit));
}
