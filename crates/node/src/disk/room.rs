//! Whether the disk has free space, and giving some back when it has not.
//!
//! To purge markers a peer must sync and write. One that had filled its volume with them could do neither, and would stay
//! full for good. So it stops taking its own edits a little before that, and those of others a little later.

use super::{FileDisk, failure};
use crate::platform::{allocated_bytes, free_bytes};
use driftline_protocol::store::{DiskError, Room};
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

/// Enough for the largest flush.
const MOST_KEPT_BYTES: u64 = 16 << 20;

/// Enough for the bases that replace the journals.
pub const LAST_KEPT_BYTES: u64 = 8 << 20;

/// Whether a peer whose disk was full is worth starting again. It is if the disk now fails otherwise, to learn how.
pub fn has_room(data: &Path) -> bool {
    let path = data.with_extension("probe");
    let written = File::create(&path).and_then(|mut file| file.write_all(&vec![1; 1 << 20]).and(file.sync_data()));
    let _ = fs::remove_file(path);
    written.map_err(failure) != Err(DiskError::Full)
}

/// Whether work that can wait may write so much.
pub fn has_room_for(data: &Path, bytes: u64) -> bool {
    free_bytes(data).is_none_or(|free| free > bytes + 2 * MOST_KEPT_BYTES)
}

/// Gives the volume back the pages that the table no longer uses, since only the table itself could use them again.
pub fn make_room(data: &Path) -> Result<(), DiskError> {
    if is_short_of_room(data) { FileDisk::open(data)?.compact() } else { Ok(()) }
}

/// Whether what is free should be kept for cleanup. A small peer keeps little, so that it can live on a small volume.
pub fn is_short_of_room(data: &Path) -> bool {
    free_bytes(data).is_some_and(|free| free < MOST_KEPT_BYTES && free < used_bytes(data))
}

/// A peer keeps back no more than its journals take, since that is all that it stands to gain.
pub fn room(data: &Path, journal_bytes: impl FnOnce() -> u64) -> Room {
    let Some(free) = free_bytes(data) else { return Room::Unknown };
    let is_spent = free < LAST_KEPT_BYTES && is_short_of_room(data) && free < journal_bytes();
    if is_spent { Room::Spent } else { Room::Free(free) }
}

fn used_bytes(data: &Path) -> u64 {
    let files = fs::read_dir(data).into_iter().flatten().flatten();
    files.flat_map(|file| file.metadata()).map(|metadata| allocated_bytes(&metadata)).sum()
}
