//! The files that keep chapters for good. Each document belongs to one *shelf*, where it has a compressed frame for each
//! batch that the intake has had. So a reader goes through one small file, and a batch takes a few dozen syncs, not thousands.

use super::frames::{self, Place};
use super::intake::{Intake, create, encode};
use super::record::{DocKey, Record};
use crate::{disk, platform};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

const SHELVES: u64 = 64;
/// History leaves this much of the volume free, which is well above where the peer stops taking edits.
const KEPT_FREE_BYTES: u64 = 64 << 20;

pub struct Shelves {
    pub folder: PathBuf,
}

impl Shelves {
    fn path(&self, key: DocKey) -> PathBuf {
        self.folder.join(format!("shelf-{:02}", key % SHELVES))
    }

    /// Moves all the intake's chapters here, and takes out what it has had erased. If that fails, nothing has been added.
    pub fn take(&self, intake: &mut Intake, empty: impl FnOnce(&mut Intake) -> io::Result<()>) -> io::Result<()> {
        let mut written = Vec::new();
        let done = self.add(intake, &mut written).and_then(|()| empty(intake));
        done.inspect_err(|_| written.iter().for_each(|(file, len)| drop(file.set_len(*len))))
    }

    /// Notes each file that it writes, with the length that that had. To do it twice does no harm.
    fn add(&self, intake: &Intake, written: &mut Vec<(File, u64)>) -> io::Result<()> {
        let mut keys = Vec::from_iter(intake.keys());
        keys.sort_unstable_by_key(|key| key % SHELVES);
        let mut compressor = zstd::bulk::Compressor::new(zstd::DEFAULT_COMPRESSION_LEVEL)?;
        for keys in keys.chunk_by(|a, b| a % SHELVES == b % SHELVES) {
            let (path, mut erased, mut added) = (self.path(keys[0]), FxHashSet::default(), Vec::new());
            for &key in keys {
                let mut kept = Vec::new();
                for record in intake.records(key) {
                    match record {
                        Record::Chapter(chapter, _) => kept.push(Record::Chapter(chapter, Default::default())),
                        Record::Erased(..) => (_, kept) = (erased.insert(key), Vec::new()),
                        _ => kept.push(record),
                    }
                }
                if !kept.is_empty() {
                    let contents = [&intake.batch.to_le_bytes()[..], &compressor.compress(&encode(&kept))?].concat();
                    frames::push(&mut added, key, &contents);
                }
            }
            if !erased.is_empty() && path.exists() {
                rewrite(&path, |key, _| !erased.contains(&key))?;
            }
            if !added.is_empty() {
                let mut file = if path.exists() { File::options().write(true).open(path)? } else { create(&path)? };
                written.push((file.try_clone()?, file.seek(SeekFrom::End(0))?));
                file.write_all(&added)?;
            }
        }
        // Most file systems commit them all at the first of these.
        written.iter().try_for_each(|(file, _)| file.sync_data())
    }

    /// If they take more than `most_bytes`, the documents with most history lose their oldest, until a tenth is free.
    pub fn trim(&self, most_bytes: u64) -> io::Result<()> {
        let shelves = (0..SHELVES).map(|shelf| self.path(shelf));
        let shelves = Vec::from_iter(shelves.filter_map(|path| Some((fs::metadata(&path).ok()?.len(), path))));
        if shelves.iter().map(|(len, _)| len).sum::<u64>() <= most_bytes {
            return Ok(());
        }
        let (mut sizes, mut damaged) = (BTreeMap::<DocKey, u64>::new(), Vec::new());
        for (len, path) in &shelves {
            let mut sound = 0;
            frames::scan(File::open(path)?, *len, |key, place, _| {
                *sizes.entry(key).or_default() += u64::from(place.len);
                sound += u64::from(place.len);
            })?;
            damaged.extend((sound < *len).then(|| path.clone()));
        }
        let share = fair_share(sizes.values().copied().collect(), most_bytes / 10 * 9);
        let mut excess = FxHashMap::from_iter(sizes.iter().map(|(&key, size)| (key, size.saturating_sub(share))));
        let over = sizes.iter().filter(|(_, size)| **size > share).map(|(&key, _)| self.path(key));
        for path in FxHashSet::from_iter(over.chain(damaged)) {
            rewrite(&path, |key, place| {
                let excess = excess.entry(key).or_default();
                std::mem::replace(excess, excess.saturating_sub(place.len.into())) == 0
            })?;
        }
        Ok(())
    }

    /// As it is now, whatever is done to it later. What it has of the `batch` that is still in the intake is left out.
    pub fn open(&self, key: DocKey, batch: u64) -> Option<Shelf> {
        let file = File::open(self.path(key)).ok()?;
        Some(Shelf { len: file.metadata().ok()?.len(), file, key, batch, places: None })
    }
}

/// The largest size to which all can be cut, so that together they take no more than `room`.
fn fair_share(mut sizes: Vec<u64>, mut room: u64) -> u64 {
    sizes.sort_unstable();
    for (done, &size) in sizes.iter().enumerate() {
        let share = room / (sizes.len() - done) as u64;
        if size > share {
            return share;
        }
        room -= size;
    }
    u64::MAX
}

/// Leaves only the sound frames that are to be kept. It asks about the oldest first.
fn rewrite(path: &Path, mut keep: impl FnMut(DocKey, Place) -> bool) -> io::Result<()> {
    let (old, draft, mut places) = (File::open(path)?, path.with_file_name("shelf.new"), Vec::new());
    frames::scan(&old, old.metadata()?.len(), |key, place, _| places.extend(keep(key, place).then_some(place)))?;
    let bytes = places.iter().map(|place| u64::from(place.len)).sum();
    if !has_room(path, bytes) {
        // In place, which needs no room. A crash in the middle can cost this shelf's versions.
        let mut same = BufWriter::new(File::options().write(true).open(path)?);
        places.into_iter().try_for_each(|place| same.write_all(&frames::read(&old, place)?))?;
        let file = same.into_inner()?;
        return file.set_len(bytes).and_then(|()| file.sync_data());
    }
    let mut new = BufWriter::new(create(&draft)?);
    let copied = places.into_iter().try_for_each(|place| new.write_all(&frames::read(&old, place)?));
    let done = copied.and_then(|()| new.into_inner()?.sync_data()).and_then(|()| disk::rename(&draft, path));
    done.inspect_err(|_| drop(fs::remove_file(&draft)))
}

/// One document's part of a shelf.
pub struct Shelf {
    file: File,
    len: u64,
    key: DocKey,
    batch: u64,
    /// Found when they are first needed.
    places: Option<Vec<Place>>,
}

impl Shelf {
    /// Those that can be read, newest first. Nothing is read until the first is asked for.
    pub fn records(&mut self) -> impl Iterator<Item = Record> {
        std::iter::once(self).flat_map(|Shelf { file, len, key, batch, places }| {
            let places = places.get_or_insert_with(|| {
                let mut found = Vec::<(u64, Place)>::new();
                let _the_rest_is_lost = frames::scan(&*file, *len, |of, place, contents| {
                    if let Some(its) = contents.first_chunk().map(|it| u64::from_le_bytes(*it)).filter(|_| of == *key) {
                        found.pop_if(|(last, _)| *last == its);
                        found.extend((its != *batch).then_some((its, place)));
                    }
                });
                found.into_iter().map(|(_, place)| place).collect()
            });
            let file = &*file;
            places.iter().rev().filter_map(move |&place| unpack(file, place)).flat_map(|it| it.into_iter().rev())
        })
    }
}

fn unpack(file: &File, place: Place) -> Option<Vec<Record>> {
    let frame = frames::read(file, place).ok()?;
    postcard::from_bytes(&zstd::decode_all(frames::parse(&frame)?.1.get(8..)?).ok()?).ok()
}

/// Whether history may write so much beside `path`.
pub fn has_room(path: &Path, bytes: u64) -> bool {
    path.parent().and_then(platform::free_bytes).is_none_or(|free| free >= KEPT_FREE_BYTES + bytes)
}
