//! A start does not read a large table that is just as it was left, and loses nothing by that.

use super::*;
use crate::disk::pages::PAGE_BYTES;
use crate::disk::protected::LEAST_PAGES_TO_TRUST;
use std::os::unix::fs::FileExt;

const BLOB_BYTES: usize = 100_000;
const SPOILT: [u8; PAGE_BYTES] = [0xee; PAGE_BYTES];

fn large() -> (tempfile::TempDir, PathBuf, Model) {
    let folder = tempfile::tempdir().unwrap();
    let data = folder.path().join("data");
    let keys = 0..(LEAST_PAGES_TO_TRUST * PAGE_BYTES / BLOB_BYTES) as u64 + 1;
    let model = Model::from_iter(keys.map(|key| (key, vec![key as u8 + 1; BLOB_BYTES].into())));
    let mut disk = FileDisk::open(&data).unwrap();
    disk.write_blobs(model.iter().map(|(key, blob)| (*key, Some(blob.clone()))).collect()).unwrap();
    disk.sync_blobs().unwrap();
    (folder, data, model)
}

fn pages_that_read(data: &Path, is_it: impl Fn(&[u8]) -> bool) -> Vec<usize> {
    let bytes = fs::read(data.join(BLOBS)).unwrap();
    bytes.chunks(PAGE_BYTES).enumerate().filter(|(_, page)| is_it(page)).map(|(number, _)| number).collect()
}

/// Spoils so many pages that lie within blobs, and returns when the file had last been written.
fn spoil(data: &Path, count: usize) -> (File, std::time::SystemTime) {
    let file = File::options().write(true).open(data.join(BLOBS)).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    let within_blobs = pages_that_read(data, |page| page[0] > 0 && page.iter().all(|&byte| byte == page[0]));
    within_blobs[..count].iter().for_each(|&at| file.write_all_at(&SPOILT, (at * PAGE_BYTES) as u64).unwrap());
    (file, modified)
}

/// The same as the medium does it, of which the file system knows nothing.
fn rot(data: &Path, count: usize) {
    let (file, modified) = spoil(data, count);
    file.set_modified(modified).unwrap();
}

fn spoilt_pages(data: &Path) -> usize {
    pages_that_read(data, |page| page == SPOILT).len()
}

#[test]
fn a_page_that_has_rotted_is_mended_when_it_is_read() {
    let (_folder, data, model) = large();
    rot(&data, 1);
    let mut disk = FileDisk::open(&data).unwrap();
    assert_eq!(spoilt_pages(&data), 1, "the start has read it");
    assert_eq!(contents(&mut disk).unwrap(), model);
    assert_eq!(spoilt_pages(&data), 0);
}

#[test]
fn a_table_that_another_program_has_written_is_read_through() {
    let (_folder, data, _) = large();
    spoil(&data, 1);
    let _disk = FileDisk::open(&data).unwrap();
    assert_eq!(spoilt_pages(&data), 0);
}

#[test]
fn rot_beyond_the_parity_fails_a_read_and_the_next_start_keeps_the_rest() {
    let (_folder, data, model) = large();
    rot(&data, 200);
    assert!(contents(&mut FileDisk::open(&data).unwrap()).is_err());
    let found = contents(&mut FileDisk::open(&data).unwrap()).unwrap();
    let whole = model.iter().filter(|(key, blob)| found.get(key) == Some(blob)).count();
    assert!((model.len() / 2..model.len()).contains(&whole), "{whole} of {} are whole", model.len());
}
