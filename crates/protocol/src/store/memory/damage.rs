//! Damage to a disk in memory. Real files have a copy or parity, so this stands for what gets past those.

use super::{DiskState, MemoryDisk};
use crate::store::spare::spare_of;
use crate::store::{Blob, Slot};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::ops::Range;

const SECTOR_BYTES: usize = 512;

/// What damage does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// One bit changes.
    FlipBit,
    /// 512 bytes read as zeros.
    ZeroSector,
    /// A whole blob answers with an error, until it is written again. A log's sector reads as zeros.
    Unreadable,
    /// A whole blob is gone without a trace, as if its page of the table were. A log's sector reads as zeros.
    Vanish,
}

/// Where damage strikes.
#[derive(Clone, Copy, Debug)]
pub enum Region<'a> {
    /// Any byte, each as likely as another.
    Anywhere,
    /// One of its own blobs. Its newest entries may be in a layer or a log instead.
    Slot(Slot),
    /// The same, and its spare too if it has one.
    BothCopies(Slot),
    /// Either log.
    Log,
    /// Wherever these bytes are.
    Text(&'a [u8]),
    /// The same, but not in a log.
    FlushedText(&'a [u8]),
}

#[derive(Clone, Copy)]
enum File {
    Log(usize),
    Blob(u64),
}

impl MemoryDisk {
    /// False if there is no such place.
    pub fn damage(&self, harm: Harm, place: Region, rng: &mut impl Rng) -> bool {
        let state = &mut *self.state();
        let spots = state.find(place, rng);
        spots.iter().for_each(|&(file, at)| state.harm(file, at, harm, rng));
        !spots.is_empty()
    }
}

impl DiskState {
    fn find(&self, place: Region, rng: &mut impl Rng) -> Vec<(File, usize)> {
        let logs = self.logs.iter().enumerate().map(|(log, it)| (File::Log(log), &it.bytes[..]));
        let blobs = self.blobs.iter().map(|(&key, blob)| (File::Blob(key), &blob[..]));
        let mut files: Vec<_> = logs.chain(blobs).collect();
        match place {
            Region::Anywhere => {}
            Region::Slot(slot) => {
                files.retain(|it| matches!(it.0, File::Blob(key) if Slot::from_key(key) == Some(slot)))
            }
            Region::BothCopies(slot) => {
                let spare = self.blobs.get_key_value(&spare_of(slot.key()));
                let spot = spare.map(|(&key, blob)| (File::Blob(key), rng.random_range(0..blob.len())));
                return self.find(Region::Slot(slot), rng).into_iter().chain(spot).collect();
            }
            Region::Log => files.retain(|it| matches!(it.0, File::Log(_))),
            Region::FlushedText(text) => {
                let everywhere = self.find(Region::Text(text), rng).into_iter();
                return everywhere.filter(|it| matches!(it.0, File::Blob(_))).collect();
            }
            Region::Text(text) => {
                let spots = |(file, bytes): (File, &[u8])| {
                    let starts = bytes.windows(text.len()).enumerate().filter(|(_, window)| *window == text);
                    Vec::from_iter(starts.map(|(at, _)| (file, at)))
                };
                return files.into_iter().flat_map(spots).collect();
            }
        }
        let chosen = files.choose_weighted(rng, |(_, bytes)| bytes.len());
        chosen.map(|(file, bytes)| (*file, rng.random_range(0..bytes.len()))).into_iter().collect()
    }

    fn harm(&mut self, file: File, at: usize, harm: Harm, rng: &mut impl Rng) {
        let mut spoil = |bytes: &mut [u8]| match harm {
            Harm::FlipBit => bytes[at] ^= 1 << rng.random_range(0..8),
            _ => {
                let sector = sector_around(at, bytes.len());
                bytes[sector].fill(0);
            }
        };
        match (file, harm) {
            (File::Log(log), _) => spoil(&mut self.logs[log].bytes),
            (File::Blob(key), Harm::Unreadable) => _ = self.unreadable.insert(key),
            (File::Blob(key), Harm::Vanish) => _ = self.replace(vec![(key, None)]),
            (File::Blob(key), _) => self.blobs.get_mut(&key).map(Blob::make_mut).into_iter().for_each(spoil),
        }
    }
}

fn sector_around(at: usize, len: usize) -> Range<usize> {
    let start = at - at % SECTOR_BYTES;
    start..len.min(start + SECTOR_BYTES)
}
