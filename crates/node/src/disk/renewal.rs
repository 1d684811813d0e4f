//! Copying the table to a new file, which leaves behind whatever its free pages still had.
//!
//! A thread copies one commit's blobs while the peer goes on. Then those that were written meanwhile follow, and the copy takes
//! the table's place. Until then the draft's file says that a renewal is owed, so after a stop or a failure it begins again.

use super::blobs::Blobs;
use super::{failure, has_room_for, open_or_create, table};
use driftline_protocol::store::{Blob, DiskError};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

const BYTES_PER_COMMIT: usize = 4 << 20;
const AGAIN_AFTER: Duration = Duration::from_secs(3600);

pub struct Renewal {
    data: PathBuf,
    state: State,
}

enum State {
    Idle,
    Owed(Instant),
    Copying(Copying),
}

struct Copying {
    thread: JoinHandle<Result<Blobs, DiskError>>,
    is_cancelled: Arc<AtomicBool>,
    written_since: BTreeSet<u64>,
}

impl Renewal {
    pub fn of(data: &Path) -> Renewal {
        let state = if data.join(table::DRAFT).exists() { State::Owed(Instant::now()) } else { State::Idle };
        Renewal { data: data.into(), state }
    }

    /// One that is under way may have what has been deleted since.
    pub fn begin(&mut self, blobs: &mut Blobs) -> Result<(), DiskError> {
        self.cancel();
        self.owe(Instant::now());
        self.advance(blobs)
    }

    pub fn note_written(&mut self, keys: impl Iterator<Item = u64>) {
        if let State::Copying(copying) = &mut self.state {
            copying.written_since.extend(keys);
        }
    }

    /// It fails only if the table itself does, or its replacement.
    pub fn advance(&mut self, blobs: &mut Blobs) -> Result<(), DiskError> {
        match std::mem::replace(&mut self.state, State::Idle) {
            State::Owed(at) if at <= Instant::now() && !blobs.is_writing() => self.start(blobs)?,
            State::Copying(Copying { thread, written_since, .. }) if thread.is_finished() && !blobs.is_writing() => {
                let news = written_since.into_iter().map(|key| Ok((key, blobs.read(key)?)));
                let news = news.collect::<Result<_, DiskError>>()?;
                blobs.sync()?;
                let copy =
                    thread.join().unwrap_or_else(|_| Err(DiskError::Failed("copying the table panicked".into())));
                match copy.and_then(|copy| finish(copy, blobs, news)) {
                    Ok(copy) => table::replace(&self.data, blobs, copy)?,
                    Err(error) => self.put_off(error),
                }
            }
            state => self.state = state,
        }
        Ok(())
    }

    fn start(&mut self, blobs: &mut Blobs) -> Result<(), DiskError> {
        if !has_room_for(&self.data, 2 * blobs.used_bytes()) {
            self.put_off(DiskError::Full);
            return Ok(());
        }
        let (snapshot, draft, is_cancelled) =
            (blobs.snapshot()?, self.data.join(table::DRAFT), Arc::<AtomicBool>::default());
        let must_stop = is_cancelled.clone();
        let work = move || {
            let (mut copy, mut batch, mut bytes) = (table::create(&draft)?, Vec::new(), 0);
            for found in snapshot.take_while(|_| !must_stop.load(Ordering::Relaxed)) {
                let (key, blob) = found?;
                bytes += blob.len();
                batch.push((key, Some(blob)));
                if bytes >= BYTES_PER_COMMIT {
                    copy.write(std::mem::take(&mut batch))?;
                    bytes = 0;
                }
            }
            copy.write(batch).map(|()| copy)
        };
        let thread = thread::Builder::new().name("renewal".into()).spawn(work).map_err(failure)?;
        self.state = State::Copying(Copying { thread, is_cancelled, written_since: BTreeSet::new() });
        Ok(())
    }

    fn put_off(&mut self, error: DiskError) {
        tracing::warn!(%error, "erased text stays in the table's free pages for now");
        self.owe(Instant::now() + AGAIN_AFTER);
    }

    /// Leaves an empty draft, as far as the disk allows.
    fn owe(&mut self, at: Instant) {
        let draft = self.data.join(table::DRAFT);
        let _ = table::remove(&draft).and_then(|()| open_or_create(&draft));
        self.state = State::Owed(at);
    }

    pub fn cancel(&mut self) {
        if let State::Copying(Copying { thread, is_cancelled, .. }) = std::mem::replace(&mut self.state, State::Idle) {
            is_cancelled.store(true, Ordering::Relaxed);
            drop(thread.join());
            self.owe(Instant::now());
        }
    }
}

fn finish(mut copy: Blobs, original: &Blobs, news: Vec<(u64, Option<Blob>)>) -> Result<Blobs, DiskError> {
    copy.file.note_commits(copy.file.commits().max(original.file.commits()));
    copy.write(news)?;
    // Damage can make a table fall back to its previous commit, so that must be whole too.
    copy.write(Vec::new()).map(|()| copy)
}

impl Drop for Renewal {
    fn drop(&mut self) {
        self.cancel();
    }
}
