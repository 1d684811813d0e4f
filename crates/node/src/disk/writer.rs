//! The thread that syncs the logs, so that the peer's own need not wait. All frames that gather during one sync share the next.

use super::failure;
use super::logs::Logs;
use driftline_protocol::store::{DiskError, LogProgress};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// After so long with no commit, a start that follows a power cut need not go by the times of files.
const QUIET: Duration = Duration::from_secs(5);

pub struct Writer {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    /// Held throughout a sync, and taken before the queue.
    logs: Mutex<Logs>,
    queue: Mutex<Queue>,
    on_synced: OnceLock<Arc<Notify>>,
}

#[derive(Default)]
struct Queue {
    /// It comes before the frames.
    change: Option<Change>,
    /// The one that the frames are for.
    log: usize,
    frames: Vec<u8>,
    begun: u64,
    ended: u64,
    /// Nothing is written after it, since later frames rest on those that were taken back.
    failure: Option<DiskError>,
    used_bytes: u64,
    is_closed: bool,
}

/// The last commit to one log, and the emptying of the other.
struct Change {
    last: Commit,
    to: usize,
    generation: u32,
}

struct Commit {
    log: usize,
    frames: Vec<u8>,
    /// How many syncs will have ended with it.
    begun: u64,
}

impl Queue {
    fn take_commit(&mut self) -> Commit {
        Commit { log: self.log, frames: std::mem::take(&mut self.frames), begun: self.begun }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Shared {
    /// Waits for any sync that is under way, and then commits whatever is queued.
    fn sync(&self) -> Result<(), DiskError> {
        let mut logs = lock(&self.logs);
        let mut queue = lock(&self.queue);
        queue.failure.clone().map_or(Ok(()), Err)?;
        let (change, commit) = (queue.change.take(), queue.take_commit());
        drop(queue);
        change.map_or(Ok(()), |change| self.change(&mut logs, change))?;
        self.commit(&mut logs, commit)
    }

    /// Returns once no change of logs is left to do, whichever thread has done it.
    fn finish_change(&self) -> Result<(), DiskError> {
        let mut logs = lock(&self.logs);
        let mut queue = lock(&self.queue);
        queue.failure.clone().map_or(Ok(()), Err)?;
        let Some(change) = queue.change.take() else { return Ok(()) };
        drop(queue);
        let result = self.change(&mut logs, change);
        self.tell_of_a_sync();
        result
    }

    fn change(&self, logs: &mut Logs, Change { last, to, generation }: Change) -> Result<(), DiskError> {
        self.commit(logs, last)?;
        let result = logs.empty(to, generation);
        self.note(logs, result, None)
    }

    fn commit(&self, logs: &mut Logs, Commit { log, frames, begun }: Commit) -> Result<(), DiskError> {
        logs.append(log, &frames);
        let result = logs.commit(log);
        self.note(logs, result, Some(begun))
    }

    fn note(&self, logs: &Logs, result: io::Result<()>, ended: Option<u64>) -> Result<(), DiskError> {
        let (result, mut queue) = (result.map_err(failure), lock(&self.queue));
        match &result {
            Ok(()) => (queue.ended, queue.used_bytes) = (ended.unwrap_or(queue.ended), logs.used_bytes()),
            Err(error) => queue.failure = Some(error.clone()),
        }
        result
    }

    fn tell_of_a_sync(&self) {
        self.on_synced.get().inspect(|notify| notify.notify_one());
    }

    /// Closes the tally if the last commit is still the one that was `seen` a while ago.
    fn close_if_quiet(&self, seen: &mut (u64, Instant)) {
        let mut logs = lock(&self.logs);
        if logs.last_commit() != seen.0 {
            *seen = (logs.last_commit(), Instant::now());
        } else if seen.1.elapsed() >= QUIET {
            logs.close_tally();
        }
    }

    fn serve(&self) {
        let mut seen = (0, Instant::now());
        loop {
            let queue = lock(&self.queue);
            if queue.is_closed || queue.failure.is_some() {
                return;
            }
            let is_idle = queue.ended == queue.begun;
            drop(queue);
            if is_idle {
                self.close_if_quiet(&mut seen);
                thread::park_timeout(QUIET);
            } else {
                let _which_the_progress_shows = self.sync();
                self.tell_of_a_sync();
            }
        }
    }
}

impl Writer {
    pub fn start(logs: Logs) -> Result<Writer, DiskError> {
        let queue = Mutex::new(Queue { used_bytes: logs.used_bytes(), ..Queue::default() });
        let shared = Arc::new(Shared { logs: Mutex::new(logs), queue, on_synced: OnceLock::new() });
        let its_share = shared.clone();
        let thread = thread::Builder::new().name("log".into()).spawn(move || its_share.serve()).map_err(failure)?;
        Ok(Writer { shared, thread: Some(thread) })
    }

    pub fn notify_when_synced(&self, notify: Arc<Notify>) {
        let _unless_it_has_one = self.shared.on_synced.set(notify);
    }

    /// Waits for any sync that is under way.
    pub fn with_logs<T>(&self, work: impl FnOnce(&mut Logs) -> T) -> T {
        let mut logs = lock(&self.shared.logs);
        let result = work(&mut logs);
        lock(&self.shared.queue).used_bytes = logs.used_bytes();
        result
    }

    pub fn append(&self, log: usize, frame: &[u8]) {
        let mut queue = lock(&self.shared.queue);
        assert!(queue.log == log || queue.frames.is_empty(), "one log is synced before the other is used");
        queue.log = log;
        queue.frames.extend_from_slice(frame);
    }

    /// Has the frames so far committed, and then log `to` emptied, before any later ones. Whoever next syncs does that,
    /// or else whoever calls the result, which returns once it is done.
    pub fn change_log(&self, to: usize, generation: u32) -> impl FnOnce() -> Result<(), DiskError> + use<> {
        let mut queue = lock(&self.shared.queue);
        assert!(queue.change.is_none(), "a flush waits for the one before");
        queue.change = Some(Change { last: queue.take_commit(), to, generation });
        queue.log = to;
        let shared = self.shared.clone();
        move || shared.finish_change()
    }

    /// On the caller's thread.
    pub fn sync(&self) -> Result<(), DiskError> {
        self.shared.sync()
    }

    pub fn begin_sync(&self) {
        lock(&self.shared.queue).begun += 1;
        self.thread.iter().for_each(|thread| thread.thread().unpark());
    }

    pub fn progress(&self) -> LogProgress {
        let queue = lock(&self.shared.queue);
        LogProgress { unfinished: queue.begun - queue.ended, failure: queue.failure.clone() }
    }

    pub fn used_bytes(&self) -> u64 {
        lock(&self.shared.queue).used_bytes
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        // The files must be free for whoever opens them next.
        lock(&self.shared.queue).is_closed = true;
        if let Some(thread) = self.thread.take() {
            thread.thread().unpark();
            let _ = thread.join();
        }
    }
}
