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

/// A text is in the log, its copy and then the table. One that bypasses the log is in the journal, the record of own changes and
/// then a base.
const COPIES_ON_DISK: u64 = 3;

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

/// What a request brings that is to be stored.
#[derive(Clone, Copy)]
pub enum Intake {
    /// So many bytes of text.
    Edits(u64),
    /// A parcel of so many bytes. A small one may use what is kept for cleanup, since it brings the receipts and rows that free space.
    Parcel(u64),
}

/// How many more bytes must be free for the peer to flush that, and to go on syncing. None if there are enough.
pub fn shortfall(data: &Path, intake: Intake) -> Option<u64> {
    shortfall_of(free_bytes(data)?, || used_bytes(data), intake)
}

fn shortfall_of(free: u64, used: impl FnOnce() -> u64, intake: Intake) -> Option<u64> {
    let (bytes, most_kept) = match intake {
        Intake::Edits(bytes) => (bytes, MOST_KEPT_BYTES),
        Intake::Parcel(bytes) => (bytes, MOST_KEPT_BYTES.min(LAST_KEPT_BYTES / 4 + 16 * bytes)),
    };
    let taken = COPIES_ON_DISK * bytes;
    let needed = if free < taken + most_kept { taken + most_kept.min(used() + taken) } else { 0 };
    needed.checked_sub(free).filter(|&lacking| lacking > 0)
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

#[test]
fn a_request_must_leave_the_reserve_unless_it_is_a_small_parcel() {
    const MIB: u64 = 1 << 20;
    let fits = |free_mib: u64, used_mib: u64, intake| shortfall_of(free_mib * MIB, || used_mib * MIB, intake).is_none();
    assert_eq!([18, 22, 39, 40].map(|free| fits(free, 1, Intake::Edits(8 * MIB))), [false, false, false, true]);
    assert_eq!([1, 100].map(|used| fits(10, used, Intake::Edits(MIB))), [true, false], "a small peer keeps little");
    assert_eq!([1, 8].map(|free| fits(free, 100, Intake::Parcel(50_000))), [false, true]);
    assert_eq!([68, 200].map(|free| fits(free, 100, Intake::Parcel(60 * MIB))), [false, true]);
}
