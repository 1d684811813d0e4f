//! Disks as they really fail: read errors that pass, a power cut that tears what it writes, and files of another day.

use super::damage::{Backup, lost, open_store, overwrite, stored, used_pages};
use super::drive::Fault;
use super::*;
use crate::disk::pages::PAGE_BYTES;
use crate::disk::parity_file::parity_of;
use crate::disk::protected::MOST_WAITING_PAGES;
use crate::folder::{Folder, Settings};
use driftline_protocol::store::{Slot, StoreLoss};
use rand::seq::IndexedRandom;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

const ALL: std::ops::Range<usize> = 0..1 << 30;

fn try_to_open(data: &Path, lost: &BadPages) -> Result<Store, DiskError> {
    Store::open(Box::new(FileDisk::open_without(data, lost)?))
}

fn findings(data: &Path) -> Vec<Finding> {
    crate::disk::findings(data, &BadPages::default()).unwrap()
}

/// One that is too large for parity to stand in for all of it.
fn large() -> (tempfile::TempDir, PathBuf, Model) {
    let (folder, data, mut model) = filled(&mut SmallRng::seed_from_u64(1));
    let more = Vec::from_iter((100..120).map(|key| (key, Blob::from(format!("<{key}>").repeat(20_000).as_bytes()))));
    model.extend(more.clone());
    let mut disk = FileDisk::open(&data).unwrap();
    disk.blobs.write(more.into_iter().map(|(key, blob)| (key, Some(blob))).collect()).unwrap();
    (folder, data, model)
}

#[test]
fn read_errors_that_pass_leave_the_table_and_its_parity_as_they_were() {
    let (_folder, data, model) = large();
    let (before, table) = (Backup::of(&data), data.join(BLOBS));
    for first in used_pages(&table).into_iter().step_by(100).map(|at| at / PAGE_BYTES) {
        let fault = Fault::unreadable(&table, first / 2..first / 2 + 300);
        assert!(matches!(FileDisk::open(&data), Err(DiskError::Unreadable(_))), "from page {first}");
        drop(fault);
        assert!(Backup::of(&data) == before && set_aside_beside(&data).is_empty());
    }
    assert!(contents(&mut FileDisk::open(&data).unwrap()).unwrap() == model);
}

#[test]
fn read_errors_that_pass_do_not_empty_the_logs() {
    let (_folder, data, journals) = stored();
    let faults = ["first-log", "first-log.copy"].map(|file| Fault::unreadable(&data.join(file), ALL));
    assert!(matches!(try_to_open(&data, &BadPages::default()), Err(DiskError::Unreadable(_))));
    drop(faults);
    let mut store = open_store(&data);
    assert_eq!((store.loss(), lost(&mut store, &journals)), (None, 0));
}

#[test]
fn a_log_that_has_no_copy_and_cannot_be_read_is_no_torn_tail() {
    let (_folder, data, _) = stored();
    fs::remove_file(data.join("first-log.copy")).unwrap();
    let _fault = Fault::unreadable(&data.join("first-log"), ALL);
    assert!(matches!(try_to_open(&data, &BadPages::default()), Err(DiskError::Unreadable(_))));
}

#[test]
fn logs_that_are_given_up_are_set_aside() {
    let (_folder, data, _) = stored();
    let log = fs::read(data.join("first-log")).unwrap();
    let faults = ["first-log", "first-log.copy"].map(|file| Fault::unreadable(&data.join(file), 0..1));
    let mut store = try_to_open(&data, &BadPages::find(&data)).unwrap();
    assert_eq!(store.loss(), Some(StoreLoss::Commit));
    store.commit().unwrap();
    drop(faults);
    assert!(fs::read(set_aside_beside(&data)[0].join("first-log")).unwrap() == log);
}

#[test]
fn a_table_whose_bad_pages_are_given_up_opens_and_is_set_aside_untouched() {
    let (_folder, data, _) = large();
    let (table, files) = (data.join(BLOBS), [BLOBS, "blobs.parity"]);
    let before = files.map(|file| fs::read(data.join(file)).unwrap());
    let fault = Fault::unreadable(&table, 200..600);
    FileDisk::open_without(&data, &BadPages::find(&data)).unwrap();
    drop(fault);
    assert!(files.map(|file| fs::read(set_aside_beside(&data)[0].join(file)).unwrap()) == before);
}

#[test]
fn one_unreadable_sector_does_not_take_its_neighbours_with_it() {
    let (_folder, data, model) = large();
    for page in used_pages(&data.join(BLOBS)).into_iter().step_by(60).map(|at| at / PAGE_BYTES) {
        let _fault = Fault::unreadable(&data.join(BLOBS), page..page + 1);
        assert!(contents(&mut FileDisk::open(&data).unwrap()).unwrap() == model, "page {page}");
    }
}

#[test]
fn a_parity_that_cannot_be_read_is_made_anew_in_whole_pages() {
    let (_folder, data, model) = large();
    let parity = parity_of(&data.join(BLOBS));
    let before = parity.metadata().unwrap();
    let last = (before.len() as usize - 1) / PAGE_BYTES;
    let _fault = Fault::unreadable(&parity, last..last + 1);
    assert!(contents(&mut FileDisk::open(&data).unwrap()).unwrap() == model);
    let after = parity.metadata().unwrap();
    assert!(after.ino() != before.ino() && after.len().is_multiple_of(PAGE_BYTES as u64));
    assert_eq!(findings(&data), []);
}

/// Does the work, and returns the files as a crash at some of its writes would leave them, and at its end.
fn crashes_during(data: &Path, spacing: usize, work: impl FnOnce(&mut FileDisk)) -> Vec<Backup> {
    let (crashes, mut disk) = (Arc::new(Mutex::new((0, Vec::new()))), FileDisk::open(data).unwrap());
    let faults = [(BLOBS, 7), ("blobs.parity", 1)].map(|(file, weight)| {
        let (crashes, folder) = (crashes.clone(), data.to_owned());
        Fault::before_each_write(&data.join(file), move || {
            let (writes, crashes) = &mut *crashes.lock().unwrap();
            *writes += weight;
            if *writes >= spacing {
                *writes = 0;
                crashes.push(Backup::of(&folder));
            }
            Ok(())
        })
    });
    work(&mut disk);
    drop(faults);
    let mut crashes = std::mem::take(&mut crashes.lock().unwrap().1);
    crashes.push(Backup::of(data));
    crashes
}

fn outlives_a_bad_sector(data: &Path, crashes: &[Backup], models: [&Model; 2]) {
    let (rng, table) = (&mut SmallRng::seed_from_u64(1), data.join(BLOBS));
    for (number, crash) in crashes.iter().enumerate() {
        crash.put_back();
        assert_eq!(findings(data), [], "a crash is no damage");
        let [page, of_parity] = [&table, &parity_of(&table)].map(|file| *used_pages(file).choose(rng).unwrap());
        for (file, at) in [(&table, 0), (&table, page), (&parity_of(&table), of_parity)] {
            crash.put_back();
            overwrite(file, at, &[0; PAGE_BYTES]);
            let found = contents(&mut ScratchDisk::open(data).unwrap()).unwrap();
            assert!(models.contains(&&found), "crash {number}, and then {file:?} at {at}");
        }
    }
}

#[test]
fn a_crash_anywhere_in_a_flush_and_then_a_bad_sector_loses_nothing() {
    let rng = &mut SmallRng::seed_from_u64(2);
    let (_folder, data, before) = filled(rng);
    let mut after = before.clone();
    let crashes = crashes_during(&data, 20, |disk| {
        let blobs = (0..8).map(|key| (key, Blob::from_iter((0..60_000).map(|_| rng.random()))));
        after.extend(blobs);
        disk.blobs.write((0..8).map(|key| (key, after.get(&key).cloned())).collect()).unwrap();
    });
    assert!(crashes.len() > 10);
    outlives_a_bad_sector(&data, &crashes, [&before, &after]);
}

#[test]
fn nor_does_one_in_a_flush_of_several_rounds() {
    let (_folder, data, before) = large();
    let mut after = before.clone();
    let batch = Vec::from_iter((110..150).map(|key| (key, Blob::from(format!("({key})").repeat(70_000).as_bytes()))));
    assert!(batch.iter().map(|(_, blob)| blob.len()).sum::<usize>() > MOST_WAITING_PAGES * PAGE_BYTES);
    after.extend(batch.clone());
    let crashes = crashes_during(&data, 100, |disk| {
        disk.blobs.write(batch.into_iter().map(|(key, blob)| (key, Some(blob))).collect()).unwrap();
    });
    outlives_a_bad_sector(&data, &crashes, [&before, &after]);
}

#[test]
fn parity_stays_true_while_the_table_shrinks() {
    let (_folder, data, before) = large();
    let (len, mut after) = (data.join(BLOBS).metadata().unwrap().len(), before.clone());
    let gone = after.split_off(&100);
    let crashes = crashes_during(&data, 20, |disk| {
        disk.blobs.write(gone.into_keys().map(|key| (key, None)).collect()).unwrap();
        disk.compact().unwrap();
    });
    assert!(data.join(BLOBS).metadata().unwrap().len() < len);
    outlives_a_bad_sector(&data, &crashes, [&before, &after]);
}

/// Fails so many of the writes and syncs of the table and its parity, after the first few. Also counts them all.
fn fail_writes(data: &Path, first: usize, count: usize) -> ([Fault; 2], Arc<AtomicUsize>) {
    let writes = Arc::new(AtomicUsize::new(0));
    let faults = [BLOBS, "blobs.parity"].map(|file| {
        let writes = writes.clone();
        Fault::before_each_write(&data.join(file), move || {
            let fails = (first..first + count).contains(&writes.fetch_add(1, Ordering::Relaxed));
            if fails { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
        })
    });
    (faults, writes)
}

#[test]
fn a_usual_flush_writes_little_parity() {
    let (_folder, data, _) = filled(&mut SmallRng::seed_from_u64(3));
    let (mut disk, writes) = (FileDisk::open(&data).unwrap(), Arc::new(AtomicUsize::new(0)));
    let mut flush = |byte| disk.blobs.write((100..300).map(|key| (key, Some(vec![byte; 50_000].into()))).collect());
    // Each growth of the file is a round too.
    [1, 2].into_iter().try_for_each(&mut flush).unwrap();
    let counted = writes.clone();
    let _counter = Fault::before_each_write(&data.join("blobs.parity"), move || {
        counted.fetch_add(1, Ordering::Relaxed);
        Ok(())
    });
    flush(3).unwrap();
    let parity_bytes = writes.load(Ordering::Relaxed) * PAGE_BYTES;
    assert!(parity_bytes < 1 << 20, "{parity_bytes} bytes of parity for ten million");
}

#[test]
fn writes_that_fail_in_a_start_a_flush_or_a_compaction_lose_nothing() {
    let (_folder, data, before) = filled(&mut SmallRng::seed_from_u64(3));
    let (backup, mut after) = (Backup::of(&data), before.clone());
    let mut batch = Vec::from_iter(after.split_off(&10).into_keys().map(|key| (key, None)));
    after.insert(100, vec![7; 60_000].into());
    batch.push((100, after.get(&100).cloned()));
    let attempt = |first, count| {
        backup.put_back();
        let ((_faults, writes), mut is_written) = (fail_writes(&data, first, count), false);
        let _ = FileDisk::open(&data).and_then(|mut disk| {
            disk.blobs.write(batch.clone())?;
            is_written = true;
            disk.compact()
        });
        (is_written, writes.load(Ordering::Relaxed))
    };
    for first in (0..attempt(0, 0).1).step_by(23) {
        let (is_written, _) = attempt(first, [1, 2, 1 << 30][first % 3]);
        let mut disk = FileDisk::open(&data).unwrap();
        let found = contents(&mut disk).unwrap();
        assert!(found == after || found == before && !is_written, "from write {first}");
        assert!(!disk.has_gone_back().unwrap() && set_aside_beside(&data).is_empty(), "from write {first}");
    }
}

#[test]
fn an_old_table_is_a_loss_also_if_the_other_log_seems_to_follow_on_from_it() {
    let (_folder, data, _) = stored();
    let (old, mut store) = (fs::read(data.join(BLOBS)).unwrap(), open_store(&data));
    // Each begins a flush. The second empties the log that has the first.
    for number in 0..2 {
        store.put(Kind::Base.slot(number), &vec![7; 7 << 20]);
        store.commit().unwrap();
    }
    drop(store);
    assert_eq!(LOGS.map(|log| data.join(log).metadata().unwrap().len() > 2 * PAGE_BYTES as u64), [false, true]);
    fs::write(data.join(BLOBS), old).unwrap();
    assert_eq!(open_store(&data).loss(), Some(StoreLoss::Commit));
}

#[test]
fn a_table_one_flush_behind_is_a_loss_just_after_the_next_has_emptied_its_log() {
    let (_folder, data, _) = stored();
    let table = || [BLOBS, "blobs.parity"].map(|file| (data.join(file), fs::read(data.join(file)).unwrap()));
    let (old, mut store) = (table(), open_store(&data));
    store.put(Kind::Base.slot(0), &vec![7; 7 << 20]);
    store.commit().unwrap();
    drop(store);
    let mut disk = FileDisk::open(&data).unwrap();
    disk.choose_log(0);
    let flushed = disk.read_log().unwrap();
    assert!(flushed.frames.len() > 7 << 20);
    disk.empty_log(flushed.generation.unwrap() + 2).unwrap();
    drop(disk);
    let at_the_crash = Backup::of(&data);
    assert_eq!(open_store(&data).loss(), None);
    at_the_crash.put_back();
    old.iter().for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    assert_eq!(open_store(&data).loss(), Some(StoreLoss::Commit));
}

#[test]
fn an_old_table_among_new_files_is_a_loss_until_the_next_commit() {
    let (_folder, data, _) = stored();
    let flush = |bytes: &[u8]| {
        let mut store = open_store(&data);
        store.put(Kind::Base.slot(0), bytes);
        store.want_flush();
        store.commit().unwrap();
    };
    flush(b"Day 1.");
    let old = fs::read(data.join(BLOBS)).unwrap();
    flush(&b"Day 2.".repeat(100_000));
    fs::write(data.join(BLOBS), old).unwrap();
    (0..2).for_each(|_| assert_eq!(open_store(&data).loss(), Some(StoreLoss::Commit)));
    flush(b"Day 3.");
    assert_eq!(open_store(&data).loss(), None);
}

#[test]
fn a_copy_without_an_unconfirmed_commit_is_no_damage_and_any_other_difference_is() {
    let (folder, data, _) = stored();
    let (mut store, copy) = (open_store(&data), data.join("first-log.copy"));
    let (before, tally_before) = (fs::read(&copy).unwrap(), super::copies::tally_in(folder.path()));
    store.append(Kind::Journal.slot(0), b"last");
    store.commit().unwrap();
    drop(store);
    fs::write(&copy, before).unwrap();
    assert_eq!(findings(&data), [Finding::LogDiffersFromCopy("first-log")]);
    fs::rename(super::copies::tally_in(folder.path()), tally_before).unwrap();
    assert_eq!(findings(&data), []);
    overwrite(&copy, 0, &[0; 4]);
    assert_eq!(findings(&data), [Finding::LogDiffersFromCopy("first-log")]);
}

#[test]
fn a_commit_is_taken_back_whichever_of_its_writes_or_syncs_fails() {
    let (_folder, data, _) = stored();
    let slot = Kind::Journal.slot(0);
    for failing in 0.. {
        let (mut store, writes) = (open_store(&data), Arc::new(AtomicUsize::new(0)));
        assert_eq!((store.loss(), store.read(slot).unwrap()), (None, b"logged".into()), "before write {failing}");
        let _faults = ["first-log", "first-log.copy"].map(|file| {
            let writes = writes.clone();
            Fault::before_each_write(&data.join(file), move || {
                match writes.fetch_add(1, Ordering::Relaxed) == failing {
                    true => Err(ErrorKind::StorageFull.into()),
                    false => Ok(()),
                }
            })
        });
        store.append(slot, &[7; 9000]);
        if store.commit().is_ok() {
            return assert!(failing > 8);
        }
    }
}

/// The top byte of each word at the start of a page is set in turn, among them those of all pointers.
#[test]
fn no_damaged_pointer_has_redb_ask_for_more_than_the_file_has() {
    let (_folder, data, _) = stored();
    let table = data.join(BLOBS);
    fs::remove_file(parity_of(&table)).unwrap();
    let bytes = fs::read(&table).unwrap();
    let has = |page: &[u8], name: &[u8]| page.windows(name.len()).any(|window| window == name);
    let mut tried = 0;
    for at in used_pages(&table).into_iter().skip(1) {
        let page = &bytes[at..at + PAGE_BYTES];
        let count = usize::from(page[2]);
        let top_bytes = match page[..2] {
            [2, 0] => vec![8 + 16 * (count + 1) + 7],
            [1, 0] if has(page, b"piecestails") || has(page, b"allocator_state") => {
                let end = |ends: usize| usize::from(u16::from_le_bytes([page[4 * ends], page[4 * ends + 1]]));
                (count..2 * count).map(|ends| end(ends) + 17).collect()
            }
            _ => continue,
        };
        for top in top_bytes {
            overwrite(&table, at + top, &[0xa0]);
            contents(&mut ScratchDisk::open(&data).unwrap()).unwrap();
            overwrite(&table, at + top, &[page[top]]);
            tried += 1;
        }
    }
    assert!(tried > 4 && drive::LONGEST_READ.get() <= bytes.len(), "{tried}");
}

/// The first sector of each page is zeroed in turn. Returns the most slots that any costs, of the branches and of the others.
fn worst_losses_without_parity() -> [usize; 2] {
    let (_folder, data, journals) = stored();
    let (backup, table, mut worst) = (Backup::of(&data), data.join(BLOBS), [0; 2]);
    let bytes = fs::read(&table).unwrap();
    for at in used_pages(&table) {
        backup.put_back();
        fs::remove_file(parity_of(&table)).unwrap();
        overwrite(&table, at, &[0; 512]);
        let mut store = Store::open(Box::new(ScratchDisk::open(&data).unwrap())).unwrap();
        let worst = &mut worst[usize::from(bytes[at] != 2)];
        *worst = lost(&mut store, &journals).max(*worst);
    }
    worst
}

#[test]
fn without_parity_neither_the_header_nor_any_of_redbs_own_pages_costs_the_whole_table() {
    let [_, others] = worst_losses_without_parity();
    assert!(others < 50, "one page has cost {others} of 300 slots");
}

#[test]
fn a_table_that_is_found_without_its_header_says_that_it_may_be_old() {
    let (_folder, data, model) = large();
    fs::remove_file(parity_of(&data.join(BLOBS))).unwrap();
    overwrite(&data.join(BLOBS), 0, &[0; 512]);
    let mut disk = FileDisk::open(&data).unwrap();
    assert!(model.iter().all(|(&key, blob)| disk.read_blob(key).unwrap().as_ref() == Some(blob)));
    assert_eq!(disk.has_gone_back(), Ok(true));
}

#[test]
fn a_rebuilt_table_that_may_be_old_says_so_after_a_stop_between_its_rename_and_its_paritys() {
    let (_folder, data, _) = large();
    let parity = parity_of(&data.join(BLOBS));
    fs::remove_file(&parity).unwrap();
    overwrite(&data.join(BLOBS), 0, &[0; 512]);
    let stop = Fault::before_each_write(&data, move || fs::metadata(&parity).map(drop));
    assert!(FileDisk::open(&data).is_err() && !set_aside_beside(&data).is_empty());
    drop(stop);
    assert_eq!(FileDisk::open(&data).unwrap().has_gone_back(), Ok(true));
}

#[test]
fn a_rebuilt_table_keeps_its_doubt_through_a_start_that_cannot_look_its_parity_up() {
    let (folder, data, _) = large();
    let (parity, drafts) = (parity_of(&data.join(BLOBS)), parity_of(&data.join("blobs-draft.redb")));
    fs::remove_file(&parity).unwrap();
    overwrite(&data.join(BLOBS), 0, &[0; 512]);
    let stop = Fault::before_each_write(&data, move || fs::metadata(&parity).map(drop));
    assert!(FileDisk::open(&data).is_err());
    drop(stop);
    // A link to itself gives an error other than "not found".
    fs::rename(&drafts, folder.path().join("away")).unwrap();
    std::os::unix::fs::symlink(&drafts, &drafts).unwrap();
    drop(FileDisk::open(&data));
    fs::rename(folder.path().join("away"), &drafts).unwrap();
    assert_eq!(FileDisk::open(&data).unwrap().has_gone_back(), Ok(true));
}

#[test]
fn a_stop_between_the_renames_of_a_new_table_is_no_damage() {
    let (_folder, data, _) = stored();
    fs::rename(data.join("blobs.parity"), data.join("blobs-draft.parity")).unwrap();
    assert_eq!(findings(&data), []);
    fs::remove_file(data.join("blobs-draft.parity")).unwrap();
    assert_eq!(findings(&data), [Finding::Parity]);
}

#[test]
fn without_parity_a_branch_of_the_tree_costs_nothing() {
    assert_eq!(worst_losses_without_parity()[0], 0);
}

const VOTE: Slot = Kind::Council.slot(0);
const DAYS: u8 = 8;

/// Each day rewrites a vote, and bases of which some are pieces too. Returns the table of each day.
fn tables_of_many_days(data: &Path, bases: u32) -> Vec<Vec<u8>> {
    Vec::from_iter((0..DAYS).map(|day| {
        let mut store = open_store(data);
        slots_of(day, bases).for_each(|(slot, bytes)| store.put(slot, &bytes));
        store.want_flush();
        store.commit().unwrap();
        drop(store);
        fs::read(data.join(BLOBS)).unwrap()
    }))
}

fn slots_of(day: u8, bases: u32) -> impl Iterator<Item = (Slot, Vec<u8>)> {
    let bases = (0..bases).map(move |it| (Kind::Base.slot(it), [day, it as u8].repeat(it as usize * 200 + 9)));
    bases.chain([(VOTE, vec![day; 40])])
}

fn assert_nothing_old_passes(store: &mut Store, bases: u32) {
    for (slot, bytes) in slots_of(DAYS - 1, bases) {
        let is_old = store.try_read(slot).is_ok_and(|it| it.as_deref() != Some(&bytes));
        assert!(!is_old || store.loss().is_some(), "an old {slot:?} passes for the last");
    }
}

/// The drive has dropped a write, so each page in turn, or its first sector, is as it was some flushes ago.
#[test]
fn without_parity_no_old_page_or_sector_is_believed() {
    for (bases, len) in [(0, PAGE_BYTES), (0, 512), (14, PAGE_BYTES), (14, 512)] {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path().join("data");
        let (tables, table) = (tables_of_many_days(&data, bases), data.join(BLOBS));
        fs::remove_file(parity_of(&table)).unwrap();
        let last = tables.last().unwrap();
        let pages = tables.iter().flat_map(|old| old.chunks(PAGE_BYTES).zip(last.chunks(PAGE_BYTES)).enumerate());
        for (page, (old, new)) in pages.filter(|(_, (old, new))| old[..len] != new[..len]) {
            overwrite(&table, page * PAGE_BYTES, &old[..len]);
            assert_nothing_old_passes(&mut Store::open(Box::new(ScratchDisk::open(&data).unwrap())).unwrap(), bases);
            if (bases, len) == (0, PAGE_BYTES) {
                let backup = Backup::of(&data);
                assert_nothing_old_passes(&mut open_store(&data), bases);
                backup.put_back();
                let _unless_it_has_gone_again = fs::remove_file(parity_of(&table));
            }
            overwrite(&table, page * PAGE_BYTES, new);
        }
    }
}

#[test]
fn without_parity_or_sums_a_leaf_that_may_be_old_is_a_loss_until_the_next_commit() {
    let folder = tempfile::tempdir().unwrap();
    let data = folder.path().join("data");
    let (last, table) = (tables_of_many_days(&data, 0).pop().unwrap(), data.join(BLOBS));
    fs::remove_file(parity_of(&table)).unwrap();
    let vote = [DAYS - 1; 40];
    let first_sum = [&Kind::Head.slot(0).key().to_le_bytes()[..], &[0xff; 4]].concat();
    for (page, bytes) in last.chunks(PAGE_BYTES).enumerate() {
        let at = bytes.windows(40).position(|it| it == vote).or((bytes[4..16] == first_sum).then_some(4));
        at.into_iter().for_each(|at| overwrite(&table, page * PAGE_BYTES + at, &[9]));
    }
    (0..2).for_each(|_| assert_eq!(open_store(&data).loss(), Some(StoreLoss::Blobs)));
    open_store(&data).commit().unwrap();
    assert_eq!(open_store(&data).loss(), None);
}

#[test]
fn a_log_that_is_written_again_keeps_the_pages_that_cannot_be_read() {
    let (_folder, data, _) = stored();
    let (path, bytes) = (data.join("first-log"), [7; 3 * PAGE_BYTES]);
    fs::write(&path, bytes).unwrap();
    let fault = Fault::unreadable(&path, 1..2);
    log::write_again(&File::options().read(true).write(true).open(&path).unwrap());
    drop(fault);
    assert!(fs::read(&path).unwrap() == bytes);
}

#[test]
fn the_name_of_a_new_peers_folder_is_synced() {
    let home = tempfile::tempdir().unwrap();
    let _fault = Fault::before_each_write(home.path(), || Err(io::Error::other("the parent's sync")));
    let created = Folder::new(&home.path().join("peers/ada")).create(&Settings::new("ada", "base"));
    assert!(format!("{:#}", created.err().unwrap()).contains("the parent's sync"));
}

#[test]
fn new_data_and_what_is_set_aside_are_private() {
    let (_folder, data, _) = stored();
    for folder in [aside::keep(&data, &[data.join(BLOBS)]).unwrap(), data] {
        assert_eq!(folder.metadata().unwrap().mode() & 0o777, 0o700, "{folder:?}");
    }
}

#[test]
fn a_stand_in_shows_no_commit_that_could_be_neither_synced_nor_taken_back() {
    let (_folder, data, _) = stored();
    let mut disk = FileDisk::open(&data).unwrap();
    disk.append_log(b"saved").and_then(|()| disk.sync_log()).unwrap();
    let (ends, syncs, log) = (disk.synced_ends(), Arc::new(AtomicUsize::new(0)), data.join("first-log"));
    let counted = syncs.clone();
    let _failing = Fault::before_each_sync(&log, move || _ = counted.fetch_add(1, Ordering::Relaxed));
    let _read_only_since = Fault::before_each_write(&log, move || match syncs.load(Ordering::Relaxed) {
        0 => Ok(()),
        _ => Err(ErrorKind::ReadOnlyFilesystem.into()),
    });
    assert!(disk.append_log(b"failed").and_then(|()| disk.sync_log()).is_err());
    drop(disk);
    assert!(!can_sync(&data) && !was_synced(&data));
    assert!(ScratchDisk::open(&data).unwrap().read_log().unwrap().frames.ends_with(b"savedfailed"));
    assert!(ScratchDisk::open_as_synced(&data, &ends).unwrap().read_log().unwrap().frames.ends_with(b"saved"));
}

#[test]
fn a_flush_is_known_to_be_synced_only_once_the_logs_have_been_emptied() {
    let (_folder, data, _) = stored();
    assert!(was_synced(&data));
    let logs = Vec::from_iter(log_files(&data).into_iter().map(|log| (fs::read(&log).unwrap(), log)));
    let mut store = open_store(&data);
    store.append(Kind::Journal.slot(0), b"in no log");
    store.want_flush();
    store.commit().unwrap();
    drop(store);
    assert!(was_synced(&data));
    logs.iter().for_each(|(bytes, log)| fs::write(log, bytes).unwrap());
    assert!(!was_synced(&data));
}
