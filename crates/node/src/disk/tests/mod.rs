//! The disk on real files keeps what the protocol asks of a disk.

mod copies;
mod damage;
pub mod drive;
mod failing;
mod pace;
mod starts;

use super::*;
use driftline_protocol::store::{Kind, Store};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;

type Model = BTreeMap<u64, Blob>;

fn write_at_random(disk: &mut dyn Disk, model: &mut Model, rng: &mut SmallRng) {
    let mut batch = BTreeMap::new();
    for _ in 0..10 {
        let key = rng.random_range(0..40);
        let len = [0, 1, 4063, 4064, 4065, 8128, 16352, rng.random_range(0..90_000)][rng.random_range(0..8)];
        let mut bytes = model.get(&key).filter(|_| rng.random()).map_or(Vec::new(), |old| old.to_vec());
        bytes.resize_with(len, || rng.random());
        batch.insert(key, rng.random_bool(0.8).then(|| Blob::from(bytes)));
    }
    model.retain(|key, _| !batch.contains_key(key));
    model.extend(batch.iter().filter_map(|(key, blob)| Some((*key, blob.clone()?))));
    disk.write_blobs(batch.into_iter().collect()).unwrap();
}

fn contents(disk: &mut dyn Disk) -> Result<Model, DiskError> {
    disk.blob_keys()?.into_iter().map(|key| Ok((key, disk.read_blob(key)?.expect("its key is listed")))).collect()
}

fn filled(rng: &mut SmallRng) -> (tempfile::TempDir, PathBuf, Model) {
    let folder = tempfile::tempdir().unwrap();
    let (data, mut model) = (folder.path().join("data"), Model::new());
    for _ in 0..10 {
        let mut disk = FileDisk::open(&data).unwrap();
        write_at_random(&mut disk, &mut model, rng);
        assert_eq!(contents(&mut disk).unwrap(), model);
    }
    (folder, data, model)
}

#[test]
fn a_scratch_disk_takes_writes_and_leaves_the_files_alone() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let (_folder, data, mut model) = filled(rng);
    let before = fs::read(data.join(BLOBS)).unwrap();
    let mut scratch = ScratchDisk::open(&data).unwrap();
    for _ in 0..10 {
        write_at_random(&mut scratch, &mut model, rng);
        assert_eq!(contents(&mut scratch).unwrap(), model);
    }
    drop(scratch);
    assert!(fs::read(data.join(BLOBS)).unwrap() == before);
}

#[test]
fn blobs_take_little_more_than_their_size_and_give_it_back() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = FileDisk::open(&folder.path().join("data")).unwrap();
    disk.write_blobs((0..500).map(|key| (key, Some(vec![7; 20_000].into()))).collect()).unwrap();
    disk.sync_blobs().unwrap();
    assert!(disk.used_bytes() < 13_000_000, "{}", disk.used_bytes());
    disk.write_blobs((0..450).map(|key| (key, None)).collect()).unwrap();
    disk.sync_blobs().unwrap();
    assert!(disk.used_bytes() < 2_000_000, "{}", disk.used_bytes());
}

#[test]
fn flipped_bits_in_the_format_file_do_not_pass_for_another_version() {
    let folder = tempfile::tempdir().unwrap();
    let data = folder.path().join("data");
    drop(FileDisk::open(&data).unwrap());
    let whole = fs::read(data.join(FORMAT_FILE)).unwrap();
    for bits in (0..whole.len() * 8).flat_map(|first| (0..=first).map(move |second| [first, second])) {
        let mut flipped = whole.clone();
        bits[..if bits[0] == bits[1] { 1 } else { 2 }].iter().for_each(|bit| flipped[bit / 8] ^= 1 << (bit % 8));
        fs::write(data.join(FORMAT_FILE), flipped).unwrap();
        assert_eq!(format::is_sound(&data), Ok(false), "bits {bits:?}");
    }
}

#[test]
fn another_versions_data_is_left_alone_though_its_format_file_is_damaged() {
    let folder = tempfile::tempdir().unwrap();
    let data = folder.path().join("data");
    // One block, whose only byte is the store's format.
    let (key, mut head) = (Kind::Head.slot(0).key(), vec![1, 0, 0, 0, 0, 0, 0, 13]);
    driftline_protocol::fuzzing::reseal_blocks(key, &mut head);
    FileDisk::open(&data).unwrap().blobs.write([(key, Some(head.into()))].into_iter().collect()).unwrap();
    fs::write(data.join(FORMAT_FILE), "?").unwrap();
    let files = || [FORMAT_FILE, BLOBS].map(|file| fs::read(data.join(file)).unwrap());
    let before = files();
    assert!(matches!(FileDisk::open(&data), Err(DiskError::Format { found: 13, .. })));
    assert!(files() == before);
}

#[test]
fn a_commit_that_failed_at_its_end_is_not_found_by_the_next_to_open_the_file() {
    let rng = &mut SmallRng::seed_from_u64(5);
    let (_folder, data, model) = filled(rng);
    let mut disk = FileDisk::open(&data).unwrap();
    let failed = blobs::whole_or_not_at_all(&disk.blobs.file.clone(), || {
        write_at_random(&mut disk, &mut model.clone(), rng);
        disk.sync_blobs().unwrap();
        Err::<(), _>(io::Error::other("the last sync").into())
    });
    assert!(failed.is_err());
    assert_eq!(contents(&mut ScratchDisk::open(&data).unwrap()).unwrap(), model);
}

#[test]
fn a_frame_is_taken_back_if_the_flush_before_it_has_failed() {
    let (_folder, data, _) = filled(&mut SmallRng::seed_from_u64(6));
    let mut disk = FileDisk::open(&data).unwrap();
    // With its header beyond mending, the flush fails at once.
    File::create(data.join(BLOBS)).unwrap().write_all(&[7; 1 << 20]).unwrap();
    disk.write_blobs(Vec::new()).unwrap();
    while disk.is_writing_blobs() {
        std::thread::yield_now();
    }
    assert!(disk.append_log(b"frame").and_then(|()| disk.sync_log()).is_err());
    assert_eq!(logs::read(&data, 0, &BadPages::default()).unwrap().contents().frames, b"");
}

/// Among them is the bit that chooses between redb's last two commits.
#[test]
fn no_flipped_bit_in_the_tables_header_takes_back_a_flush() {
    for bit in 9 * 8..10 * 8 {
        let folder = tempfile::tempdir().unwrap();
        let [data, killed] = ["data", "killed"].map(|name| folder.path().join(name));
        let (mut store, slot) = (Store::open(Box::new(FileDisk::open(&data).unwrap())).unwrap(), Kind::Journal.slot(0));
        for (text, flushes) in [("a", true), ("b", true), ("c", false)] {
            store.append(slot, text.as_bytes());
            flushes.then(|| store.want_flush());
            store.commit().unwrap();
        }
        fs::create_dir(&killed).unwrap();
        for name in LOGS.into_iter().chain([BLOBS, FORMAT_FILE]) {
            let mut bytes = fs::read(data.join(name)).unwrap();
            bytes.iter_mut().skip(bit / 8).take(usize::from(name == BLOBS)).for_each(|byte| *byte ^= 1 << (bit % 8));
            fs::write(killed.join(name), bytes).unwrap();
        }
        let mut store = Store::open(Box::new(FileDisk::open(&killed).unwrap())).unwrap();
        assert_eq!(store.read(slot).unwrap(), b"abc", "bit {bit}");
    }
}
