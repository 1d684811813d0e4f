//! What can still be read from a table whose damage is beyond its parity.
//!
//! redb trusts its own pages, and may panic on a damaged one. A commit on top of one can spoil others, so such a table is
//! only read. Damaged bytes are handed on as they are, and the protocol's checksums say whose they were.

use super::blobs::{PIECES, TAILS, open_database, take_length};
use super::protected::ProtectedFile;
use driftline_protocol::store::{Blob, DiskError, Kind};
use redb::{Database, ReadableDatabase, ReadableTable};
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// Fails the protocol's checksum.
const LOST: [u8; 1] = [0];

pub struct Remains {
    /// None if redb cannot even open it.
    database: Option<Database>,
    file: ProtectedFile,
}

#[derive(Clone, Copy)]
enum Direction {
    Up,
    Down,
}

impl Remains {
    /// The file must keep its writes in memory.
    pub fn of(file: ProtectedFile) -> Remains {
        Remains { database: open_database(file.clone()).ok(), file }
    }

    /// Fails if read errors, and not only damage, have kept something from being read so far.
    pub fn check(&self) -> Result<(), DiskError> {
        if self.file.has_failed() { Err(DiskError::Unreadable(super::BLOBS.into())) } else { Ok(()) }
    }

    /// The head is always among them, since a table without one would pass for a new one.
    pub fn keys(&self) -> BTreeSet<u64> {
        let mut keys = BTreeSet::new();
        // At a damaged page it leaps ever further, and works back from where it lands.
        let (mut from, mut leap) = (Some(0), 1_u64);
        while let Some(start) = from {
            let before = keys.len();
            self.list(start, Direction::Down, &mut keys);
            if self.list(start, Direction::Up, &mut keys).is_some() {
                break;
            }
            leap = if keys.len() > before { 1 } else { leap.saturating_mul(2) };
            from = keys.last().map_or(start, |&last| start.max(last)).checked_add(leap);
        }
        self.list(u64::MAX, Direction::Down, &mut keys);
        keys.insert(Kind::Head.slot(0).key());
        keys
    }

    pub fn read(&self, key: u64) -> Blob {
        let mut blob = Vec::new();
        let pieces = self.attempt(|database| {
            for piece in database.begin_read()?.open_table(PIECES)?.range((key, 0)..=(key, u32::MAX))? {
                blob.extend_from_slice(piece?.1.value());
            }
            Ok(())
        });
        blob.extend(pieces.map_or(&LOST[..], |()| &[]));
        let tail = self.attempt(|database| {
            Ok(database.begin_read()?.open_table(TAILS)?.get(key)?.map(|tail| tail.value().to_vec()))
        });
        blob.extend(tail.flatten().unwrap_or_default());
        if take_length(&mut blob).is_none() {
            blob.extend(LOST);
        }
        blob.into()
    }

    /// Adds keys up to the end, or down to a known one. None if damage comes first.
    fn list(&self, start: u64, direction: Direction, keys: &mut BTreeSet<u64>) -> Option<()> {
        self.attempt(|database| {
            let tails = database.begin_read()?.open_table(TAILS)?;
            let entries: Box<dyn Iterator<Item = _>> = match direction {
                Direction::Up => Box::new(tails.range(start..)?),
                Direction::Down => Box::new(tails.range(..start)?.rev()),
            };
            for entry in entries {
                if !keys.insert(entry?.0.value()) && matches!(direction, Direction::Down) {
                    break;
                }
            }
            Ok(())
        })
    }

    fn attempt<T>(&self, work: impl FnOnce(&Database) -> Result<T, redb::Error>) -> Option<T> {
        let database = self.database.as_ref()?;
        catch_unwind(AssertUnwindSafe(|| work(database))).ok()?.ok()
    }
}

impl Drop for Remains {
    /// redb makes a last commit as it closes. On a damaged page that can panic twice over, which ends the process. It makes
    /// none while its thread unwinds.
    fn drop(&mut self) {
        let _ = catch_unwind(AssertUnwindSafe(|| {
            let _database = self.database.take();
            resume_unwind(Box::new(()))
        }));
    }
}
