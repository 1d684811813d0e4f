//! Blobs in a redb file.
//!
//! redb rounds a large value up to a power of two, so a blob is cut into pieces that each fill one page, and a tail that
//! shares a page with other tails.
//!
//! The protocol's checksums find a blob that has changed, but not one that has vanished. So the keys are kept in memory,
//! and checked at each start against a sum that is written with them.

use super::failure;
use driftline_protocol::store::{Blob, DiskError};
use redb::{CompactionMode, Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};
use rustc_hash::FxHashSet;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};

const PIECES: TableDefinition<(u64, u32), &[u8]> = TableDefinition::new("pieces");
/// Every blob has one, though it may be empty.
const TAILS: TableDefinition<u64, &[u8]> = TableDefinition::new("tails");
const KEY_SUM: TableDefinition<(), u64> = TableDefinition::new("key sum");
const PIECE_BYTES: usize = 4096 - 32;
/// Enough for the branches of the tree. The kernel caches the rest.
const CACHE_BYTES: usize = 512 << 10;
const LEAST_SLACK_TO_COMPACT_BYTES: u64 = 1 << 20;

pub struct Blobs {
    /// None once it has panicked.
    database: Option<Database>,
    keys: FxHashSet<u64>,
    key_sum: u64,
    path: PathBuf,
    used_bytes: u64,
    /// Freed since the file was last compacted, and not filled again.
    slack_bytes: u64,
}

impl Blobs {
    pub fn create(path: &Path) -> Result<(), DiskError> {
        Blobs::with(path, |builder| builder.create(path))?.write(&[])
    }

    pub fn open(path: &Path) -> Result<Blobs, DiskError> {
        Blobs::with(path, |builder| builder.open(path))?.read_keys()
    }

    pub fn open_on(path: &Path, backend: impl StorageBackend) -> Result<Blobs, DiskError> {
        Blobs::with(path, |builder| builder.create_with_backend(backend))?.read_keys()
    }

    fn with(
        path: &Path,
        open: impl FnOnce(&redb::Builder) -> Result<Database, redb::DatabaseError>,
    ) -> Result<Blobs, DiskError> {
        let opened = catch_unwind(AssertUnwindSafe(|| open(Database::builder().set_cache_size(CACHE_BYTES))));
        let database = opened.map_err(|_| damaged())?.map_err(|error| translate(error.into()))?;
        Ok(Blobs {
            database: Some(database),
            keys: FxHashSet::default(),
            key_sum: 0,
            path: path.into(),
            used_bytes: allocated_bytes(path),
            slack_bytes: 0,
        })
    }

    fn read_keys(mut self) -> Result<Blobs, DiskError> {
        let (keys, key_sum) = self.guarded(|database| {
            let reading = database.begin_read()?;
            let keys: Result<FxHashSet<_>, redb::Error> =
                reading.open_table(TAILS)?.iter()?.map(|entry| Ok(entry?.0.value())).collect();
            Ok((keys?, reading.open_table(KEY_SUM)?.get(())?.map(|sum| sum.value())))
        })?;
        self.key_sum = keys.iter().fold(0, |sum, key| sum ^ hash(*key));
        self.keys = keys;
        if key_sum == Some(self.key_sum) { Ok(self) } else { Err(damaged()) }
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn read(&mut self, key: u64) -> Result<Option<Blob>, DiskError> {
        if !self.keys.contains(&key) {
            return Ok(None);
        }
        self.guarded(|database| {
            let reading = database.begin_read()?;
            let tails = reading.open_table(TAILS)?;
            let tail = tails.get(key)?.ok_or_else(|| redb::Error::Corrupted("a blob is missing".into()))?;
            let mut blob = Vec::new();
            for piece in reading.open_table(PIECES)?.range((key, 0)..=(key, u32::MAX))? {
                blob.extend_from_slice(piece?.1.value());
            }
            blob.extend_from_slice(tail.value());
            Ok(Some(blob.into()))
        })
    }

    pub fn keys(&self) -> Vec<u64> {
        self.keys.iter().copied().collect()
    }

    pub fn write(&mut self, blobs: &[(u64, Option<Blob>)]) -> Result<(), DiskError> {
        for (key, blob) in blobs {
            let came_or_went = if blob.is_some() { self.keys.insert(*key) } else { self.keys.remove(key) };
            if came_or_went {
                self.key_sum ^= hash(*key);
            }
        }
        let key_sum = self.key_sum;
        let freed = self.guarded(|database| {
            // Without a reader, redb frees the old pages at once, in a further commit that it does not write out. Until
            // the next commit every read of a page then searches its write buffer, which doubles what a read costs.
            let _reader = database.begin_read()?;
            let mut writing = database.begin_write()?;
            // This also commits in two phases. With one, redb takes damage for a torn commit and silently rolls it back.
            writing.set_quick_repair(true);
            let freed = replace(&writing, blobs)?;
            writing.open_table(KEY_SUM)?.insert((), key_sum)?;
            writing.commit()?;
            Ok(freed)
        })?;
        let written: usize = blobs.iter().flat_map(|(_, blob)| blob).map(|blob| blob.len()).sum();
        self.slack_bytes = (self.slack_bytes + freed as u64).saturating_sub(written as u64);
        if self.slack_bytes > LEAST_SLACK_TO_COMPACT_BYTES.max(self.used_bytes / 3) {
            self.compact()?;
        }
        self.used_bytes = allocated_bytes(&self.path);
        Ok(())
    }

    pub fn compact(&mut self) -> Result<(), DiskError> {
        self.slack_bytes = 0;
        self.guarded(|database| Ok(database.compact(CompactionMode::Balanced).map(drop)?))
    }

    /// redb trusts its own pages, and may panic on a damaged one.
    fn guarded<T>(&mut self, work: impl FnOnce(&mut Database) -> Result<T, redb::Error>) -> Result<T, DiskError> {
        let mut database = self.database.take().ok_or_else(damaged)?;
        let finished = catch_unwind(AssertUnwindSafe(move || (work(&mut database), database)));
        let (result, database) = finished.map_err(|_| damaged())?;
        self.database = Some(database);
        result.map_err(translate)
    }
}

impl Drop for Blobs {
    fn drop(&mut self) {
        let database = self.database.take();
        let _ = catch_unwind(AssertUnwindSafe(|| drop(database)));
    }
}

/// Returns the size of the blobs that were there before.
fn replace(writing: &redb::WriteTransaction, blobs: &[(u64, Option<Blob>)]) -> Result<usize, redb::Error> {
    let (mut pieces, mut tails) = (writing.open_table(PIECES)?, writing.open_table(TAILS)?);
    let mut freed = 0;
    for (key, blob) in blobs {
        let new_pieces = blob.as_deref().unwrap_or_default().chunks_exact(PIECE_BYTES);
        let old_tail = if blob.is_some() { tails.insert(key, new_pieces.remainder())? } else { tails.remove(key)? };
        freed += old_tail.map_or(0, |tail| tail.value().len());
        let mut number = 0;
        for piece in new_pieces {
            // A journal only grows, so most of its pieces are there already.
            let same = pieces.get((*key, number))?.is_some_and(|old| old.value() == piece);
            if same || pieces.insert((*key, number), piece)?.is_some() {
                freed += PIECE_BYTES;
            }
            number += 1;
        }
        while pieces.remove((*key, number))?.is_some() {
            freed += PIECE_BYTES;
            number += 1;
        }
    }
    Ok(freed)
}

fn hash(key: u64) -> u64 {
    u64::from_le_bytes(*blake3::hash(&key.to_le_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
}

/// The file is sparse, so its length says too much.
fn allocated_bytes(path: &Path) -> u64 {
    path.metadata().map_or(0, |metadata| metadata.blocks() * 512)
}

fn damaged() -> DiskError {
    DiskError::Damaged(format!("the file `{}`", super::BLOBS))
}

fn translate(error: redb::Error) -> DiskError {
    use redb::Error::*;
    match error {
        Io(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) => damaged(),
        Io(error) => failure(error),
        Corrupted(_) | UpgradeRequired(_) | TableDoesNotExist(_) | TableTypeMismatch(_) | TableIsMultimap(_) => {
            damaged()
        }
        TypeDefinitionChanged(_) => damaged(),
        other => DiskError::Failed(other.to_string()),
    }
}
