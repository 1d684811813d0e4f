//! What a start finds on the disk: the store's logs and blocks, and the files beneath them.

use crate::fleet::{Machine, PAST};
use crate::{Target, parts};
use driftline_node::disk::{BadPages, FileDisk, findings};
use driftline_protocol::fuzzing::{Examination, read_every_slot, reseal_blocks, reseal_log};
use driftline_protocol::store::{Disk, DiskError, MemoryDisk};
use std::fs;
use std::path::PathBuf;
use std::sync::LazyLock;

/// Whether to put the checksums right, the two logs, each after its generation, and then blobs, each
/// after its key. The pages of a log's files are left to [`DATA_FILES`].
pub const STORE: Target = Target { name: "store", run: open_store, seeds: stores };

/// Changes to the files of a real data folder. Each names a file and an offset, and has bytes to write there, or none
/// to cut the file short.
pub const DATA_FILES: Target = Target { name: "data-files", run: open_files, seeds: overwrites };

fn open_store(input: &[u8]) -> bool {
    let (&is_resealed, contents) = parts::choose(&[false, true], input);
    let mut disk = MemoryDisk::new();
    fill(&mut disk, contents, is_resealed).expect("the disk works");
    // Behind a right checksum, a slot holds what the peer itself wrote, and the peer believes it.
    if !is_resealed {
        let _ = Examination::of(Box::new(disk.fork())).map(|mut examination| examination.salvage().count());
    }
    read_every_slot(Box::new(disk.clone())).and(read_every_slot(Box::new(disk))) == Ok(0)
}

fn fill(disk: &mut impl Disk, contents: &[u8], is_resealed: bool) -> Result<(), DiskError> {
    let mut parts = parts::split(contents).map(<[u8]>::to_vec);
    for log in 0..2 {
        let part = parts.next().unwrap_or_default();
        let (&generation, bytes) = part.split_first_chunk().unwrap_or((&[0; 4], &[]));
        let mut bytes = bytes.to_vec();
        if is_resealed {
            reseal_log(&mut bytes);
        }
        disk.choose_log(log);
        disk.empty_log(u32::from_le_bytes(generation))?;
        disk.append_log(&bytes).and(disk.sync_log())?;
    }
    let blob = |mut part: Vec<u8>| {
        let (key, bytes) = part.split_first_chunk_mut()?;
        let key = u64::from_le_bytes(*key);
        if is_resealed {
            reseal_blocks(key, bytes);
        }
        Some((key, Some(bytes[..].into())))
    };
    disk.write_blobs(parts.filter_map(blob).collect()).and(disk.sync_blobs())
}

fn contents_of(machine: &Machine) -> Result<Vec<u8>, DiskError> {
    let (mut disk, mut parts) = (machine.disk.fork(), Vec::new());
    for log in 0..2 {
        disk.choose_log(log);
        let log = disk.read_log()?;
        parts.push([&log.generation.unwrap_or(0).to_le_bytes()[..], &log.frames].concat());
    }
    for key in disk.blob_keys()? {
        parts.extend(disk.read_blob(key)?.map(|blob| [&key.to_le_bytes()[..], &blob].concat()));
    }
    Ok(parts::join(parts))
}

fn stores() -> Vec<Vec<u8>> {
    let contents = [&PAST.base[0], &PAST.ship].map(|machine| contents_of(machine).expect("the disk works"));
    contents.iter().flat_map(|contents| [0, 1].map(|is_resealed| parts::chosen(is_resealed, contents))).collect()
}

/// The names and contents of a sound data folder's files.
static FILES: LazyLock<Vec<(PathBuf, Vec<u8>)>> = LazyLock::new(|| {
    let folder = tempfile::tempdir().expect("there is a temporary folder");
    let data = folder.path().join("data");
    let written = FileDisk::open(&data).and_then(|mut disk| {
        fill(&mut disk, &contents_of(&PAST.ship)?, false)?;
        disk.compact()
    });
    written.expect("the disk works");
    let paths = fs::read_dir(&data).into_iter().flatten().flatten();
    let mut files = Vec::from_iter(paths.map(|it| (it.file_name().into(), fs::read(it.path()).expect("it is there"))));
    files.sort();
    files
});

fn open_files(input: &[u8]) -> bool {
    let mut files = FILES.clone();
    for ([file, offset @ ..], bytes) in parts::split(input).filter_map(<[u8]>::split_first_chunk::<5>) {
        let (_, file) = &mut files[usize::from(*file) % FILES.len()];
        let offset = u32::from_le_bytes(*offset) as usize % (file.len() + 1);
        let end = if bytes.is_empty() { file.len() } else { file.len().min(offset + bytes.len()) };
        file.splice(offset..end, bytes.iter().copied());
    }
    let folder = tempfile::tempdir().expect("there is a temporary folder");
    let data = folder.path().join("data");
    fs::create_dir(&data).expect("the disk works");
    files.iter().for_each(|(name, bytes)| fs::write(data.join(name), bytes).expect("the disk works"));
    let _ = findings(&data, &BadPages::default());
    FileDisk::open(&data).and_then(|disk| read_every_slot(Box::new(disk))).is_ok()
}

/// Damage to each file by itself, and to the table together with all its parity.
fn overwrites() -> Vec<Vec<u8>> {
    let change = |file: usize, offset: usize, bytes: &[u8]| {
        parts::chosen(file, &[&(offset as u32).to_le_bytes(), bytes].concat())
    };
    let mut seeds = Vec::from_iter((0..FILES.len()).map(|file| change(file, 9, b"damage")));
    let number_of = |name: &str| FILES.iter().position(|(path, _)| path.as_os_str() == name).expect("it is there");
    let (table, parity) = (number_of("blobs.redb"), number_of("blobs.parity"));
    for (page, bytes) in FILES[table].1.chunks(4096).enumerate().filter(|(_, page)| page[0] != 0) {
        seeds.push(parts::join([change(parity, 0, &[]), change(table, page * 4096, &bytes[..64])]));
    }
    seeds
}
