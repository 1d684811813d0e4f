//! The documents' history: who wrote or deleted what, and when. `docs/history.md` is its manual.
//!
//! The peer [tells](driftline_protocol::chronicle) what it shows. A thread of its own dates that, and
//! writes it to files beside the peer's data. Cleanup waits for that thread, and saves never do. A full disk
//! or damage can cost some history, which is then warned of and listed as a gap.
//!
//! A *chapter* has both what was deleted and what was inserted, so it can be played either way. A reader begins with the
//! present text and goes back. Only where a chapter is missing does it need one of the full texts that are kept now and then.
//!
//! | File | Has |
//! |---|---|
//! | `record`, `stamp_rows`, `frames` | What is written, and how it is told from damage |
//! | `stash`, `headroom` | Where copies wait for the thread, and whether there is memory for large work |
//! | `progress`, `keys` | What stays in memory about one document |
//! | `timeline` | A time that never goes back, and what the clock showed |
//! | `stamping`, `dating` | The times of changes, and the chapters that are made of both |
//! | `format_9` | What an earlier build wrote |
//! | `intake`, `shelves` | The one file to which all is appended, and the compressed ones to which that is moved |
//! | `oracle` | A test: random lives with faults, held against every text that was shown |
//! | `recorder` | What the thread does with each note |
//! | `backwards`, `past` | Reading a document's chapters, and listing its versions |
//! | `weave`, `difference` | Comparing two versions, and the patches that bring one back |

mod backwards;
mod dating;
mod difference;
mod format_9;
mod frames;
mod headroom;
mod intake;
mod keys;
#[cfg(test)]
pub(crate) mod oracle;
mod past;
mod progress;
mod put_back;
mod record;
mod recorder;
mod shelves;
mod stamp_rows;
mod stamping;
mod stash;
#[cfg(test)]
mod tests;
mod timeline;
mod typists;
mod weave;

pub use difference::{Difference, Part};
pub use past::{Past, Version, VersionId, no_such_version};
pub use put_back::Obstacle;
pub use typists::{Typist, Typists};
pub use weave::{Deed, Kind, Point};

use crate::files::OnDisk;
use crate::folder::Folder;
use crate::platform::uptime;
use crate::problem::{Code, Problem};
use crate::since_1970;
use driftline_protocol::Recent;
use driftline_protocol::chronicle::{Backlog, Gauge, LARGE_DELETE, Need, Note, Piece, Sink, Work};
use headroom::Headroom;
use intake::Intake;
use recorder::Recorder;
use stash::{Stash, locked};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use timeline::Reading;
use tokio::sync::{Notify, oneshot};

/// If the thread is this far behind, the times of changes are dropped. The [`Stash`] bounds the copies.
const MOST_QUEUED_BYTES: usize = 32 << 20;
/// Under load, notes gather for this long or up to this size, so that they share a write.
const LINGER: Duration = Duration::from_secs(2);
const MOST_LINGERING_BYTES: usize = 1 << 20;
/// The clock is read at least so often, which says when it has been set.
const READING_PACE: Duration = Duration::from_secs(10);
/// Room for more than these is given back once a burst is over.
const USUAL_JOBS: usize = 1024;
/// How long `status` says that versions were lost.
const LOSS_WARNED_FOR: Duration = Duration::from_secs(86_400);
const LOSS: &str =
    "history could not keep up or be written, and lacks some versions; each gap is listed as a version by `unknown`";
const FAILURE: &str =
    "the history cannot be written or read for now, as when the disk is nearly full; edits are saved all the same";

enum Job {
    Note(Note),
    WereTrashed(Vec<Arc<str>>, u64, oneshot::Sender<Vec<Option<bool>>>),
    TrashedAt(Vec<Arc<str>>, oneshot::Sender<Vec<Option<u64>>>),
    Read(Box<Recent>, oneshot::Sender<Past>),
    Look(Arc<str>, oneshot::Sender<Option<VersionId>>),
}

#[derive(Default)]
struct Queue {
    /// Each with the time at which it came.
    jobs: Vec<(Reading, Job)>,
    bytes: usize,
    is_urgent: bool,
    /// The thread has found nothing to do after lingering, and must be woken for any job.
    is_asleep: bool,
    is_closed: bool,
    /// A note has been dropped since the thread's last turn.
    has_dropped: bool,
    /// When that or a chapter was last lost.
    lost: Option<Instant>,
    /// The thread is in a turn, or opening its files.
    is_working: bool,
    /// Since when its files could not be opened or written.
    failing: Option<Instant>,
    wall_offset_seconds: i64,
    /// The last reading of the clocks. A batch of changes is hundreds of notes within a millisecond.
    reading: Option<Reading>,
}

impl Queue {
    fn note_loss(&mut self) {
        if self.lost.replace(Instant::now()).is_none_or(|before| before.elapsed() > READING_PACE) {
            tracing::warn!("{LOSS}");
        }
    }

    fn set_failing(&mut self, is_failing: bool) {
        self.failing = is_failing.then(|| self.failing.unwrap_or_else(Instant::now));
    }

    fn drop_a_note(&mut self) {
        self.has_dropped = true;
        self.note_loss();
    }

    fn oldest(&mut self) -> Reading {
        self.jobs.first().map(|(at, _)| *at).unwrap_or_else(|| self.now())
    }

    fn now(&mut self) -> Reading {
        let recent = self.reading.filter(|it| it.uptime_ms == uptime().as_millis() as u64);
        *self.reading.insert(recent.unwrap_or_else(|| self.read_the_clocks()))
    }

    fn read_the_clocks(&self) -> Reading {
        // A thread that is held up between the two clocks would seem to see one of them jump.
        let read = || (uptime(), since_1970(), uptime());
        let prompt = (0..3).map(|_| read()).find(|(before, _, after)| after.abs_diff(*before).as_millis() < 20);
        let (_, wall, uptime) = prompt.unwrap_or_else(read);
        let wall_ms = (wall.as_millis() as u64).saturating_add_signed(self.wall_offset_seconds.saturating_mul(1000));
        Reading { wall_ms, uptime_ms: uptime.as_millis() as u64 }
    }
}

/// The names of the damaged files in a stopped peer's history.
pub fn damaged_files(folder: &Folder) -> Vec<String> {
    let names = std::iter::once(intake::NAME.into()).chain((0..shelves::SHELVES).map(shelves::name_of));
    let is_damaged = |file: std::fs::File| frames::is_damaged(&file).unwrap_or(true);
    names.filter(|name| std::fs::File::open(folder.history().join(name)).is_ok_and(is_damaged)).collect()
}

/// The way to a peer's history.
#[derive(Clone, Default)]
pub struct Chronicle(Arc<Shared>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    has_work: Condvar,
    stash: Stash,
    headroom: Headroom,
    clock_scale: f64,
    /// Notified when a copy has been played.
    engine: Arc<Notify>,
}

/// The thread that keeps it. Dropping this waits until all is written.
pub(crate) struct Keeper {
    pub chronicle: Chronicle,
    thread: Option<JoinHandle<()>>,
}

impl Keeper {
    /// Whatever is wrong with its files costs only history.
    pub fn start(folder: &Folder, cap_bytes: u64, clock_scale: f64) -> std::io::Result<Keeper> {
        let (stash, headroom) =
            (Stash::new(folder.path().into()), Headroom::open(folder.path(), clock_scale, Instant::now()));
        let chronicle = Chronicle(Arc::new(Shared { stash, headroom, clock_scale, ..Shared::default() }));
        let (theirs, folder) = (chronicle.clone(), folder.history());
        let keep = move || {
            let mut has_warned = false;
            loop {
                theirs.queue().is_working = true;
                match catch_unwind(AssertUnwindSafe(|| {
                    theirs.open(OnDisk(folder.clone()), cap_bytes).map(|it| theirs.work(it))
                })) {
                    Ok(Ok(())) => {}
                    Ok(Err(error)) => {
                        theirs.queue().set_failing(true);
                        if !std::mem::replace(&mut has_warned, true) {
                            tracing::warn!(%error, "{FAILURE}");
                        }
                    }
                    Err(_) => theirs.queue().drop_a_note(),
                }
                theirs.queue().is_working = false;
                theirs.queue().jobs.retain(|(_, job)| matches!(job, Job::Note(_)));
                if theirs.queue().is_closed {
                    break;
                }
                thread::sleep(LINGER);
            }
        };
        Ok(Keeper { chronicle, thread: Some(thread::Builder::new().name("history".into()).spawn(keep)?) })
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.chronicle.queue().is_closed = true;
        self.chronicle.0.has_work.notify_one();
        let _ = self.thread.take().map(JoinHandle::join);
        self.chronicle.0.headroom.close(Instant::now());
    }
}

impl Sink for Chronicle {
    fn take(&mut self, note: Note) {
        let (bytes, is_urgent) = match &note {
            // People go back to the time before a large delete, so a kill should not blur that time.
            Note::Arrived(_, arrival) => (size_of::<Job>(), arrival.deleted > LARGE_DELETE),
            Note::Aged(_) => (size_of::<Job>(), false),
            Note::Shown(it) if it.next.iter().chain([&it.copy]).any(|copy| copy.is_incomplete) => {
                return self.queue().drop_a_note();
            }
            _ => (0, true),
        };
        self.push(Job::Note(note), bytes, is_urgent)
    }

    fn stash(&mut self, bytes: Vec<u8>, need: Need) -> Option<Arc<dyn Piece>> {
        self.0.stash.keep(bytes, need)
    }

    fn gauge(&self) -> Option<Gauge> {
        let this = self.clone();
        Some(Arc::new(move || {
            let failing = this.queue().failing.map(|since| since.elapsed().mul_f64(this.0.clock_scale));
            Backlog { failing, ..this.0.stash.backlog() }
        }))
    }

    fn admits(&mut self, work: Work, least: u64, most: u64) -> bool {
        self.0.headroom.admits(work, least, most, Instant::now())
    }
}

impl Chronicle {
    /// The engine must take a turn when this is notified.
    pub(crate) fn waker(&self) -> Arc<Notify> {
        self.0.engine.clone()
    }

    /// Between two polls of the peer.
    pub(crate) fn review(&self) {
        let queue = self.queue();
        if !queue.is_working && (!queue.is_urgent || queue.failing.is_some()) {
            drop(queue);
            self.0.headroom.note_calm(Instant::now());
        }
    }

    /// Whether its last try to write has failed, as on a disk that is nearly full.
    pub fn is_failing(&self) -> bool {
        self.queue().failing.is_some()
    }

    /// What its user should know, as a clause.
    pub fn trouble(&self) -> Option<String> {
        let (headroom, queue) = (self.0.headroom.trouble(Instant::now()), self.queue());
        let has_lost = queue.lost.is_some_and(|at| at.elapsed() < LOSS_WARNED_FOR);
        headroom.or(queue.failing.map(|_| FAILURE).or(has_lost.then_some(LOSS)).map(String::from))
    }

    fn open(&self, folder: OnDisk, cap_bytes: u64) -> std::io::Result<Recorder> {
        let (bytes, started) = (Intake::memory_to_open(&folder)?, self.queue().oldest());
        if !self.0.headroom.admits(Work::Tidying, bytes, bytes, Instant::now()) {
            return Err(std::io::ErrorKind::OutOfMemory.into());
        }
        let mut recorder = Recorder::open(Rc::new(folder), Box::new(Instant::now), cap_bytes, started)?;
        recorder.headroom = self.0.headroom.clone();
        Ok(recorder)
    }

    pub(crate) fn set_wall_offset(&self, seconds: i64) {
        let mut queue = self.queue();
        (queue.wall_offset_seconds, queue.reading) = (seconds, None);
    }

    /// Call it in the inspection that gave `recent`, so that no compaction comes between.
    pub fn read(&self, recent: Recent) -> Answer<Past> {
        self.ask(|answer| Job::Read(recent.into(), answer))
    }

    /// Notes that this peer's user has seen the document with this identity as it is now. Gives the moment of their last look.
    pub fn look(&self, identity: Arc<str>) -> Answer<Option<VersionId>> {
        self.ask(|answer| Job::Look(identity, answer))
    }

    /// Whether each of the documents with these identities was in this peer's trash just before a time. None if it cannot tell.
    pub fn were_trashed(&self, identities: Vec<Arc<str>>, time_ms: u64) -> Answer<Vec<Option<bool>>> {
        self.ask(|answer| Job::WereTrashed(identities, time_ms, answer))
    }

    /// When the deletion of each of these documents reached this peer, if it can tell.
    pub fn trashed_at(&self, identities: Vec<Arc<str>>) -> Answer<Vec<Option<u64>>> {
        self.ask(|answer| Job::TrashedAt(identities, answer))
    }

    fn ask<T>(&self, job: impl FnOnce(oneshot::Sender<T>) -> Job) -> Answer<T> {
        let (answer, answered) = oneshot::channel();
        self.push(job(answer), 0, true);
        Answer(answered)
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        locked(&self.0.queue)
    }

    /// A job of no `bytes` is never dropped.
    fn push(&self, job: Job, bytes: usize, is_urgent: bool) {
        let mut queue = self.queue();
        if bytes > 0 && queue.bytes > MOST_QUEUED_BYTES {
            return queue.drop_a_note();
        }
        let is_urgent = is_urgent || queue.bytes + bytes > MOST_LINGERING_BYTES;
        let (now, wakes) = (queue.now(), std::mem::take(&mut queue.is_asleep) || is_urgent && !queue.is_urgent);
        queue.jobs.push((now, job));
        (queue.bytes, queue.is_urgent) = (queue.bytes + bytes, queue.is_urgent || is_urgent);
        drop(queue);
        if wakes {
            self.0.has_work.notify_one();
        }
    }

    fn work(&self, mut recorder: Recorder) {
        let (mut lingers_until, mut jobs) = (Instant::now(), Vec::new());
        loop {
            let (mut queue, next_reading) = (self.queue(), Instant::now() + READING_PACE);
            queue.is_working = false;
            queue.set_failing(recorder.is_failing());
            if recorder.take_loss() {
                queue.note_loss();
            }
            while !queue.is_urgent && !queue.is_closed {
                queue.is_asleep = queue.jobs.is_empty() && lingers_until <= Instant::now();
                let due = recorder.deadline().into_iter().chain((!queue.is_asleep).then_some(lingers_until));
                queue = match due.fold(next_reading, Instant::min).saturating_duration_since(Instant::now()) {
                    Duration::ZERO => break,
                    wait => self.0.has_work.wait_timeout(queue, wait).unwrap_or_else(PoisonError::into_inner).0,
                };
            }
            std::mem::swap(&mut jobs, &mut queue.jobs);
            (queue.bytes, queue.is_urgent, queue.is_asleep, queue.is_working) = (0, false, false, true);
            let (is_closed, has_dropped, now) = (queue.is_closed, std::mem::take(&mut queue.has_dropped), queue.now());
            drop(queue);
            let times = Vec::from_iter(jobs.iter().map(|(at, _)| recorder.time_of(*at)));
            let (now_ms, count) = (recorder.time_of(now), jobs.len());
            if has_dropped {
                recorder.note_loss(now_ms);
            }
            for (now_ms, (_, job)) in times.into_iter().zip(jobs.drain(..)) {
                let has_a_copy = matches!(job, Job::Note(Note::Shown(_)) | Job::Read(..));
                match job {
                    Job::Note(note) => recorder.take(now_ms, note),
                    Job::WereTrashed(docs, time, answer) => {
                        drop(answer.send(docs.iter().map(|doc| recorder.was_trashed(doc, time)).collect()))
                    }
                    Job::TrashedAt(docs, answer) => {
                        drop(answer.send(docs.iter().map(|doc| recorder.trashed_at(doc)).collect()))
                    }
                    Job::Read(recent, answer) => {
                        let past = recorder.read(now_ms, *recent);
                        recorder.write(false);
                        drop(answer.send(past))
                    }
                    Job::Look(doc, answer) => {
                        let before = recorder.look(now_ms, &doc);
                        recorder.write(false);
                        let _nobody_waits = answer.send(before);
                    }
                }
                if has_a_copy {
                    self.0.stash.note_progress();
                    self.0.engine.notify_one();
                }
            }
            if count < jobs.capacity() / 4 {
                jobs.shrink_to(USUAL_JOBS);
            }
            recorder.write(is_closed);
            if is_closed {
                return;
            }
            if count > 0 {
                lingers_until = Instant::now() + LINGER;
            }
        }
    }
}

/// What the thread will say.
pub struct Answer<T>(oneshot::Receiver<T>);

impl<T> Answer<T> {
    /// Waits for it.
    pub async fn get(self) -> Result<T, Problem> {
        self.0.await.map_err(|_| Code::Busy.because("the history could not be read just now; ask again"))
    }
}
