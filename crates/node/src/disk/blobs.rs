//! The table of blobs, in a redb file. A write takes effect whole or not at all.
//!
//! redb rounds a large value up to a power of two, so a blob is cut into pieces that each fill one, and a tail that
//! shares a page with other tails. The pieces are as large as can be, since each is one write to the disk.

use super::failure;
use super::parity_file::parity_of;
use super::protected::ProtectedFile;
use crate::platform;
use driftline_protocol::store::{Blob, DiskError};
use redb::{AccessGuard, CompactionMode, Database, ReadableDatabase, ReadableTable, TableDefinition};
use rustc_hash::FxHashSet;
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use twox_hash::XxHash3_64;

pub const PIECES: TableDefinition<(u64, u32), &[u8]> = TableDefinition::new("pieces");
/// Every blob has one. It ends with the blob's length, since damage that cuts a blob between two blocks fails no checksum.
pub const TAILS: TableDefinition<u64, &[u8]> = TableDefinition::new("tails");
/// How many commits there have been. Of a table and a parity that disagree, it says which is the newer.
pub const COMMITS: TableDefinition<(), u64> = TableDefinition::new("commits");
/// The hash of each piece and tail. A rebuilding reads it, to know which values are in use when their own trees do not say.
pub const SUMS: TableDefinition<(u64, u32), u64> = TableDefinition::new("value-sums");
/// Among the sums, a tail has this in place of a piece's number.
pub const TAIL: u32 = u32::MAX;
const LENGTH_BYTES: usize = 4;
const PIECE_BYTES: [usize; 3] = [(64 << 10) - 32, (16 << 10) - 32, (4 << 10) - 32];
/// Enough for the branches of the tree. The kernel caches the rest.
const CACHE_BYTES: usize = 512 << 10;
const LEAST_SLACK_TO_COMPACT_BYTES: u64 = 1 << 20;

pub struct Blobs {
    /// None once it has panicked, or been closed.
    database: Option<Arc<Database>>,
    writing: Option<Writing>,
    pub file: ProtectedFile,
    keys: FxHashSet<u64>,
    pub path: PathBuf,
    used_bytes: u64,
    /// Freed since the file was last compacted, and not filled again.
    slack_bytes: u64,
}

/// How closely a table is checked as it is opened.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Check {
    /// By the parity alone.
    AsPagesAreRead,
    /// redb also goes through all of it, several times.
    WholeTree,
}

/// What the thread of a write must do before it touches the table.
pub type Prelude = Box<dyn FnOnce() -> Result<(), DiskError> + Send>;

type Batch = BTreeMap<u64, Option<Blob>>;

/// A commit that another thread is making.
struct Writing {
    /// For reads meanwhile. The thread lets go of it once redb has it, and not if that fails.
    batch: Weak<Batch>,
    written_bytes: usize,
    /// Gives the size of the blobs that were replaced.
    thread: JoinHandle<Result<usize, (DiskError, Arc<Batch>)>>,
}

impl Blobs {
    pub fn create(path: &Path, file: ProtectedFile) -> Result<Blobs, DiskError> {
        let mut blobs = Blobs::unchecked(path, file)?;
        blobs.write(Vec::new()).map(|()| blobs)
    }

    /// None if redb finds any of its pages damaged.
    pub fn open(path: &Path, file: ProtectedFile, check: Check) -> Result<Option<Blobs>, DiskError> {
        match Blobs::unchecked(path, file.clone()).and_then(|blobs| blobs.check(check)) {
            Err(DiskError::Damaged(_)) if file.has_failed() => Err(DiskError::Unreadable(super::BLOBS.into())),
            Err(DiskError::Damaged(_)) => Ok(None),
            checked => checked.map(Some),
        }
    }

    fn unchecked(path: &Path, file: ProtectedFile) -> Result<Blobs, DiskError> {
        Ok(Blobs {
            database: Some(Arc::new(open_database(file.clone())?)),
            writing: None,
            file,
            keys: FxHashSet::default(),
            path: path.into(),
            used_bytes: allocated_bytes(path),
            slack_bytes: 0,
        })
    }

    fn check(mut self, check: Check) -> Result<Blobs, DiskError> {
        let is_checked = self.file.is_in_memory() || check == Check::AsPagesAreRead;
        self.keys = self.guarded(|database| {
            if !is_checked && !alone(database).check_integrity()? {
                tracing::warn!("the table failed its check, and has been repaired");
            }
            // The tails have the same keys, but among megabytes of values.
            let (sums, mut keys) = (database.begin_read()?.open_table(SUMS)?, FxHashSet::default());
            for entry in sums.iter()? {
                let (key, piece) = entry?.0.value();
                keys.extend((piece == TAIL).then_some(key));
            }
            Ok(keys)
        })?;
        Ok(self)
    }

    pub fn commits(&mut self) -> Result<u64, DiskError> {
        self.guarded(|database| count_in(&database.begin_read()?.open_table(COMMITS)?))
    }

    /// Whether its parity knows of commits that it lacks. The next commit ends that.
    pub fn has_gone_back(&mut self) -> Result<bool, DiskError> {
        Ok(self.commits()? < self.file.commits())
    }

    pub fn scrub(&mut self, bytes: usize) -> Result<(), DiskError> {
        if self.is_writing() { Ok(()) } else { self.sync().and_then(|()| self.file.scrub(bytes).map_err(failure)) }
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn read(&mut self, key: u64) -> Result<Option<Blob>, DiskError> {
        if !self.keys.contains(&key) {
            return Ok(None);
        }
        if let Some(blob) = self.writing.as_ref().and_then(|writing| writing.batch.upgrade()?.get(&key).cloned()) {
            return Ok(blob);
        }
        self.guarded(|database| read(&database.begin_read()?, key).map(Some))
    }

    /// Every blob as it is now, for another thread. The file is not compacted meanwhile.
    pub fn snapshot(&mut self) -> Result<impl Iterator<Item = Result<(u64, Blob), DiskError>> + use<>, DiskError> {
        self.sync()?;
        let held = self.guarded(|database| Ok((database.begin_read()?, database.clone())))?;
        let keys = BTreeSet::from_iter(self.keys()).into_iter();
        Ok(keys.map(move |key| {
            let (reading, _database) = &held;
            read(reading, key).map(|blob| (key, blob)).map_err(translate)
        }))
    }

    pub fn close(&mut self) {
        let _ = self.writing.take().map(|writing| writing.thread.join());
        let database = self.database.take().and_then(Arc::into_inner);
        if let Ok(Some(Err(error))) = catch_unwind(AssertUnwindSafe(|| database.map(Database::close))) {
            tracing::warn!("the table was not closed cleanly, and the next start will check it: {error}");
        }
    }

    pub fn keys(&self) -> Vec<u64> {
        self.keys.iter().copied().collect()
    }

    pub fn write(&mut self, blobs: Vec<(u64, Option<Blob>)>) -> Result<(), DiskError> {
        self.begin_write(blobs, None).and_then(|()| self.sync())
    }

    /// A commit of megabytes can take seconds on a busy disk, in which a peer that waited would be taken for dead.
    pub fn begin_write(&mut self, blobs: Vec<(u64, Option<Blob>)>, first: Option<Prelude>) -> Result<(), DiskError> {
        self.sync()?;
        for (key, blob) in &blobs {
            if blob.is_some() {
                self.keys.insert(*key)
            } else {
                self.keys.remove(key)
            };
        }
        let (database, file) = (self.database.clone().ok_or_else(damaged)?, self.file.clone());
        let owned = Arc::new(Batch::from_iter(blobs));
        let (batch, written_bytes) = (Arc::downgrade(&owned), owned.values().flatten().map(|blob| blob.len()).sum());
        let work = move || {
            let attempt = || {
                first.map_or(Ok(()), |first| first())?;
                whole_or_not_at_all(&file, || commit(&database, &file, &owned))
            };
            catch_unwind(AssertUnwindSafe(attempt)).unwrap_or_else(|_| Err(damaged())).map_err(|error| (error, owned))
        };
        self.writing =
            Some(Writing { batch, written_bytes, thread: thread::Builder::new().spawn(work).map_err(failure)? });
        Ok(())
    }

    pub fn is_writing(&self) -> bool {
        self.writing.as_ref().is_some_and(|writing| !writing.thread.is_finished())
    }

    pub fn sync(&mut self) -> Result<(), DiskError> {
        let Some(Writing { written_bytes, thread, .. }) = self.writing.take() else { return Ok(()) };
        let freed = thread.join().map_err(|_| damaged())?.map_err(|(error, _)| error)?;
        self.slack_bytes = (self.slack_bytes + freed as u64).saturating_sub(written_bytes as u64);
        let is_alone = self.database.as_mut().is_some_and(|it| Arc::get_mut(it).is_some());
        if is_alone && self.slack_bytes > LEAST_SLACK_TO_COMPACT_BYTES.max(self.used_bytes / 3) {
            self.compact()?;
        }
        self.used_bytes = allocated_bytes(&self.path);
        Ok(())
    }

    pub fn compact(&mut self) -> Result<(), DiskError> {
        self.sync()?;
        self.slack_bytes = 0;
        self.guarded(|database| Ok(alone(database).compact(CompactionMode::Balanced).map(drop)?))
    }

    /// redb may panic on a damaged page.
    fn guarded<T>(&mut self, work: impl FnOnce(&mut Arc<Database>) -> Result<T, redb::Error>) -> Result<T, DiskError> {
        let mut database = self.database.take().ok_or_else(damaged)?;
        let finished = catch_unwind(AssertUnwindSafe(move || (work(&mut database), database)));
        let (result, database) = finished.map_err(|_| damaged())?;
        self.database = Some(database);
        result.map_err(translate)
    }
}

impl Drop for Blobs {
    fn drop(&mut self) {
        // The file must be free for whoever opens it next.
        self.close();
    }
}

/// A file that may be damaged is opened only in memory, and then checked before any pointer in it is followed. redb fills
/// as much memory as a pointer says, up to 4 GiB.
fn open_database(file: ProtectedFile) -> Result<Database, DiskError> {
    let mut builder = Database::builder();
    let open = || {
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(file.is_in_memory()).create_with_backend(file)
    };
    catch_unwind(AssertUnwindSafe(open)).map_err(|_| damaged())?.map_err(|error| translate(error.into()))
}

fn read(reading: &redb::ReadTransaction, key: u64) -> Result<Blob, redb::Error> {
    let tails = reading.open_table(TAILS)?;
    let tail = tails.get(key)?.ok_or_else(|| redb::Error::Corrupted("a blob is missing".into()))?;
    // To look for a piece that is not there would read a neighbour's, which is too large for the cache.
    let in_pieces = tail
        .value()
        .split_last_chunk()
        .map_or(0, |(rest, &length)| (u32::from_le_bytes(length) as usize).saturating_sub(rest.len()));
    let (mut blob, mut number) = (Vec::new(), 0);
    if in_pieces > 0 {
        let pieces = reading.open_table(PIECES)?;
        while blob.len() < in_pieces
            && let Some(piece) = pieces.get((key, number))?
        {
            blob.extend_from_slice(piece.value());
            number += 1;
        }
    }
    blob.extend_from_slice(tail.value());
    take_length(&mut blob).ok_or_else(|| redb::Error::Corrupted("a blob has another length".into()))?;
    Ok(blob.into())
}

fn alone(database: &mut Arc<Database>) -> &mut Database {
    Arc::get_mut(database).expect("no write is under way")
}

/// A commit whose last sync has failed is not durable, and yet the next to open the file would find it. So the header
/// that points to it is put back as it was.
pub fn whole_or_not_at_all<T>(
    file: &ProtectedFile,
    commit: impl FnOnce() -> Result<T, redb::Error>,
) -> Result<T, DiskError> {
    let header = file.first_page();
    commit().map_err(translate).inspect_err(|_| file.put_back_first_page(&header))
}

fn commit(database: &Database, file: &ProtectedFile, batch: &Batch) -> Result<usize, redb::Error> {
    // Without a reader, redb frees the old pages at once, in a further commit that it does not write out. Until the next
    // commit every read of a page then searches its write buffer, which doubles what a read costs.
    let _reader = database.begin_read()?;
    let mut writing = database.begin_write()?;
    // This also commits in two phases. With one, redb takes damage for a torn commit and silently rolls it back.
    writing.set_quick_repair(true);
    let freed = replace(&writing, batch)?;
    let mut commits = writing.open_table(COMMITS)?;
    let count = count_in(&commits)?.max(file.commits()) + 1;
    commits.insert((), count)?;
    drop(commits);
    writing.commit()?;
    file.note_commits(count);
    Ok(freed)
}

fn count_in(commits: &impl ReadableTable<(), u64>) -> Result<u64, redb::Error> {
    Ok(commits.get(())?.map_or(0, |count| count.value()))
}

/// Returns the size of the blobs that were there before.
fn replace(writing: &redb::WriteTransaction, blobs: &Batch) -> Result<usize, redb::Error> {
    let (mut pieces, mut tails) = (writing.open_table(PIECES)?, writing.open_table(TAILS)?);
    let mut sums = writing.open_table(SUMS)?;
    let length = |old: Option<AccessGuard<&[u8]>>| old.map_or(0, |old| old.value().len());
    let mut freed = 0;
    for (key, blob) in blobs {
        let (mut rest, mut number) = (blob.as_deref().unwrap_or_default(), 0);
        while let Some(piece) = PIECE_BYTES.iter().find_map(|&bytes| rest.split_off(..bytes)) {
            // A journal only grows, so most of its pieces are there already.
            let same = pieces.get((*key, number))?.is_some_and(|old| old.value() == piece);
            if same {
                freed += piece.len();
            } else {
                freed += length(pieces.insert((*key, number), piece)?);
                sums.insert((*key, number), sum_of(piece))?;
            }
            number += 1;
        }
        while let old @ Some(_) = pieces.remove((*key, number))? {
            freed += length(old);
            sums.remove((*key, number))?;
            number += 1;
        }
        let old = match blob {
            Some(blob) => {
                let tail = [rest, &length_of(blob)].concat();
                sums.insert((*key, TAIL), sum_of(&tail))?;
                tails.insert(key, &tail[..])?
            }
            None => {
                sums.remove((*key, TAIL))?;
                tails.remove(key)?
            }
        };
        freed += length(old).saturating_sub(LENGTH_BYTES);
    }
    Ok(freed)
}

pub fn sum_of(value: &[u8]) -> u64 {
    XxHash3_64::oneshot(value)
}

fn length_of(blob: &[u8]) -> [u8; LENGTH_BYTES] {
    (blob.len() as u32).to_le_bytes()
}

/// Takes it off the end of a blob's pieces and tail. None, with nothing taken, if it is wrong.
pub fn take_length(blob: &mut Vec<u8>) -> Option<()> {
    let (bytes, length) = blob.split_last_chunk()?;
    (*length == length_of(bytes)).then_some(bytes.len()).map(|len| blob.truncate(len))
}

/// The file is sparse, so its length says too much.
fn allocated_bytes(path: &Path) -> u64 {
    [path, &parity_of(path)]
        .iter()
        .flat_map(|file| file.metadata())
        .map(|metadata| platform::allocated_bytes(&metadata))
        .sum()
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
