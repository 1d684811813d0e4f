//! Damage to the files, and what their copies and parity mend of it.

use super::*;
use crate::disk::pages::PAGE_BYTES;
use crate::disk::parity::STRIPES;
use crate::disk::parity_file::parity_of;
use driftline_protocol::store::StoreLoss;
use std::os::unix::fs::{FileExt, MetadataExt};

/// The files of a stopped peer, to be put back before each trial.
#[derive(PartialEq)]
pub struct Backup(BTreeMap<PathBuf, Vec<u8>>);

impl Backup {
    pub fn of(data: &Path) -> Backup {
        let paths = fs::read_dir(data).unwrap().map(|file| file.unwrap().path());
        Backup(paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect())
    }

    pub fn put_back(&self) {
        self.0.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }
}

pub fn overwrite(file: &Path, at: usize, bytes: &[u8]) {
    File::options().write(true).open(file).unwrap().write_all_at(bytes, at as u64).unwrap();
}

fn flip(file: &Path, at: usize) {
    let mut byte = [0];
    File::open(file).unwrap().read_exact_at(&mut byte, at as u64).unwrap();
    overwrite(file, at, &[byte[0] ^ 1 << (at % 8)]);
}

/// Where each page that is not all zeros begins.
pub fn used_pages(file: &Path) -> Vec<usize> {
    let bytes = fs::read(file).unwrap();
    let pages = (0..).step_by(PAGE_BYTES).zip(bytes.chunks(PAGE_BYTES));
    pages.filter(|(_, page)| page.iter().any(|&byte| byte != 0)).map(|(at, _)| at).collect()
}

fn was_copied_out(data: &Path) -> bool {
    fs::read_dir(data.parent().unwrap()).unwrap().count() > 1
}

#[test]
fn no_damaged_page_of_the_table_or_its_parity_loses_anything() {
    let rng = &mut SmallRng::seed_from_u64(2);
    let (_folder, data, model) = filled(rng);
    let backup = Backup::of(&data);
    for file in [data.join(BLOBS), parity_of(&data.join(BLOBS))] {
        for page in used_pages(&file) {
            match page / PAGE_BYTES % 3 {
                0 => overwrite(&file, page, &[0; PAGE_BYTES]),
                1 => overwrite(&file, page, &[0; 512]),
                _ => flip(&file, page + rng.random_range(0..48)),
            }
            assert!(contents(&mut ScratchDisk::open(&data).unwrap()).unwrap() == model, "{file:?} at {page}");
            backup.put_back();
        }
    }
}

#[test]
fn a_table_is_mended_in_place_and_so_outlives_damage_again_and_again() {
    let rng = &mut SmallRng::seed_from_u64(3);
    let (_folder, data, mut model) = filled(rng);
    let (table, inode) = (data.join(BLOBS), data.join(BLOBS).metadata().unwrap().ino());
    for round in 0..40 {
        let pages = used_pages(&table);
        let page = if round < 4 { 0 } else { pages[rng.random_range(0..pages.len())] };
        let len = table.metadata().unwrap().len() as usize;
        match round % 4 {
            0 => overwrite(&table, page, &vec![0; (STRIPES * PAGE_BYTES).min(len - page)]),
            // Two pages of one stripe.
            1 => [page, (page + STRIPES * PAGE_BYTES + 512).min(len - 512)]
                .into_iter()
                .for_each(|at| overwrite(&table, at, &[7; 512])),
            2 => pages.iter().for_each(|page| flip(&table, page + 9)),
            _ => fs::remove_file(parity_of(&table)).unwrap(),
        }
        let mut disk = FileDisk::open(&data).unwrap();
        assert!(contents(&mut disk).unwrap() == model, "round {round}");
        write_at_random(&mut disk, &mut model, rng);
    }
    assert_eq!((table.metadata().unwrap().ino(), was_copied_out(&data)), (inode, false));
}

#[test]
fn damage_under_a_running_peer_is_mended_by_a_read_a_write_or_the_scrub() {
    let rng = &mut SmallRng::seed_from_u64(4);
    let (_folder, data, mut model) = filled(rng);
    let (mut disk, table) = (FileDisk::open(&data).unwrap(), data.join(BLOBS));
    for round in 0..60 {
        let file = if round % 6 == 0 { parity_of(&table) } else { table.clone() };
        let (sound, pages) = (fs::read(&file).unwrap(), used_pages(&file));
        overwrite(&file, pages[rng.random_range(0..pages.len())], &[7; 100]);
        if round % 2 == 0 {
            (0..3).for_each(|_| _ = disk.scrub(1 << 30).unwrap());
            assert!(fs::read(&file).unwrap() == sound, "round {round}");
        }
        write_at_random(&mut disk, &mut model, rng);
        disk.sync_blobs().unwrap();
        assert!(contents(&mut disk).unwrap() == model, "round {round}");
        (0..3).for_each(|_| _ = disk.scrub(1 << 30).unwrap());
    }
}

#[test]
fn parity_from_another_day_does_not_spoil_a_sound_table() {
    let rng = &mut SmallRng::seed_from_u64(5);
    let (_folder, data, mut model) = filled(rng);
    let parity = parity_of(&data.join(BLOBS));
    let old = fs::read(&parity).unwrap();
    (0..3).for_each(|_| write_at_random(&mut FileDisk::open(&data).unwrap(), &mut model, rng));
    fs::write(&parity, old).unwrap();
    assert!(contents(&mut FileDisk::open(&data).unwrap()).unwrap() == model);
}

#[test]
fn of_a_table_and_a_parity_that_are_a_small_flush_apart_the_newer_wins() {
    for is_parity_old in [true, false] {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path().join("data");
        let write = |text: &[u8]| FileDisk::open(&data).unwrap().write_blobs(vec![(1, Some(text.to_vec().into()))]);
        let file = if is_parity_old { parity_of(&data.join(BLOBS)) } else { data.join(BLOBS) };
        write(b"Day 1.").unwrap();
        let old = fs::read(&file).unwrap();
        write(b"Day 2.").unwrap();
        fs::write(&file, old).unwrap();
        assert_eq!(findings(&data, &BadPages::default()).unwrap() == [Finding::Parity], is_parity_old);
        assert_eq!(&FileDisk::open(&data).unwrap().read_blob(1).unwrap().unwrap()[..], b"Day 2.", "{file:?}");
    }
}

/// A store with 300 journals in its table, and an entry more for the first in its log.
pub fn stored() -> (tempfile::TempDir, PathBuf, Vec<Vec<u8>>) {
    let folder = tempfile::tempdir().unwrap();
    let data = folder.path().join("data");
    let mut store = open_store(&data);
    let mut journals: Vec<_> = (0..300).map(|number| format!("<{number}>").repeat(number).into_bytes()).collect();
    (0..).zip(&journals).for_each(|(number, bytes)| store.put(Kind::Journal.slot(number), bytes));
    store.commit().unwrap();
    journals[0].extend(b"logged");
    store.append(Kind::Journal.slot(0), b"logged");
    store.commit().unwrap();
    (folder, data, journals)
}

pub fn open_store(data: &Path) -> Store {
    Store::open(Box::new(FileDisk::open(data).unwrap())).unwrap()
}

/// How many are not as they were. Fails if the store passes one of those off as sound.
pub fn lost(store: &mut Store, journals: &[Vec<u8>]) -> usize {
    let has_warned = store.loss().is_some();
    let is_lost = |(number, bytes): &(u32, &Vec<u8>)| match store.try_read(Kind::Journal.slot(*number)) {
        Ok(read) if read.as_deref() == Some(bytes) => false,
        read => read.is_err() || has_warned || panic!("journal {number} is wrong, and nothing says so"),
    };
    (0..).zip(journals).filter(is_lost).count()
}

#[test]
fn without_parity_a_damaged_page_costs_few_slots_and_none_unnoticed() {
    let (_folder, data, journals) = stored();
    let (backup, table) = (Backup::of(&data), data.join(BLOBS));
    let mut losses = Vec::new();
    for page in used_pages(&table) {
        backup.put_back();
        fs::remove_file(parity_of(&table)).unwrap();
        if page.is_multiple_of(2 * PAGE_BYTES) {
            overwrite(&table, page, &[0; 512])
        } else {
            flip(&table, page + page % 47)
        }
        let mut store = open_store(&data);
        losses.push(lost(&mut store, &journals));
        store.put(Kind::Base.slot(0), b"anew");
        store.commit().unwrap();
        drop(store);
        assert_eq!(open_store(&data).try_read(Kind::Base.slot(0)).unwrap().unwrap(), &b"anew"[..], "at {page}");
    }
    losses.sort_unstable();
    assert!(was_copied_out(&data) && losses[losses.len() * 9 / 10] < 30, "{losses:?}");
}

#[test]
fn without_parity_no_flipped_bit_among_the_keys_of_a_page_goes_unnoticed() {
    let (rng, (_folder, data, journals)) = (&mut SmallRng::seed_from_u64(6), stored());
    let table = data.join(BLOBS);
    fs::remove_file(parity_of(&table)).unwrap();
    // A page starts with its keys, and with where its values and children are.
    for page in used_pages(&table).into_iter().flat_map(|page| [page; 12]) {
        let at = page + rng.random_range(0..48);
        flip(&table, at);
        lost(&mut Store::open(Box::new(ScratchDisk::open(&data).unwrap())).unwrap(), &journals);
        flip(&table, at);
    }
}

#[test]
fn a_missing_file_loses_nothing_or_is_known_to_be_a_loss() {
    let (_folder, data, journals) = stored();
    let backup = Backup::of(&data);
    let [sound, lost_commit, lost_blobs] = [None, Some(StoreLoss::Commit), Some(StoreLoss::Names)];
    let cases: [(&[&str], _); 7] = [
        (&["format"], sound),
        (&["first-log"], sound),
        (&["first-log.copy"], sound),
        (&["second-log"], sound),
        (&["blobs.parity"], sound),
        (&["first-log", "first-log.copy"], lost_commit),
        (&["blobs.redb", "blobs.parity", "first-log", "first-log.copy"], lost_blobs),
    ];
    for (files, loss) in cases {
        backup.put_back();
        files.iter().for_each(|file| fs::remove_file(data.join(file)).unwrap());
        drop(open_store(&data));
        let mut store = open_store(&data);
        assert_eq!((store.loss(), lost(&mut store, &journals) == 0), (loss, loss.is_none()), "{files:?}");
    }
}

#[test]
fn the_scrub_notices_a_damaged_log() {
    for file in ["first-log", "first-log.copy"] {
        let (_folder, data, _) = stored();
        let mut disk = FileDisk::open(&data).unwrap();
        assert_eq!(disk.scrub(1 << 20), Ok(LogHealth::Sound));
        flip(&data.join(file), 30);
        assert_eq!(disk.scrub(1 << 20), Ok(LogHealth::Damaged));
    }
}

#[test]
fn an_emptied_log_loses_nothing_and_with_its_copy_is_a_loss_until_the_next_commit() {
    for (files, len) in [&["first-log"][..], &["first-log.copy"], &["first-log", "first-log.copy"]]
        .into_iter()
        .flat_map(|it| [(it, 0), (it, 4096)])
    {
        let (_folder, data, journals) = stored();
        files.iter().for_each(|file| File::options().write(true).open(data.join(file)).unwrap().set_len(len).unwrap());
        drop(open_store(&data));
        let mut store = open_store(&data);
        assert_eq!(store.loss(), (files.len() == 2).then_some(StoreLoss::Commit), "{files:?}");
        lost(&mut store, &journals);
        store.commit().unwrap();
        drop(store);
        assert_eq!((open_store(&data).loss(), findings(&data, &BadPages::default()).unwrap()), (None, vec![]));
    }
}
