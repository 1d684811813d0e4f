//! Background jobs: work that would hold up a poll for too long.
//!
//! Coding the markers of three days takes seconds, in which nobody's edits would be saved or passed on. So the peer
//! hands such work to its driver. A job is a pure function of what it was given, and may run on any thread, at any
//! time.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, TryLockError};

/// A driver does one at a time, since each takes much memory, and polls the peer after each.
pub struct Job {
    /// About how many markers it goes through.
    pub markers: u64,
    work: Box<dyn FnOnce() + Send>,
}

impl Job {
    /// Does the work. The peer finds the result at its next poll.
    pub fn run(self) {
        (self.work)();
    }
}

/// The result of a job. Dropping it cancels one that has not begun.
pub(crate) struct Pending<T>(Arc<Mutex<Shared<T>>>);

struct Shared<T> {
    work: Option<Box<dyn FnOnce() -> T + Send>>,
    result: Option<T>,
}

impl<T> Shared<T> {
    fn run(&mut self) {
        if let Some(work) = self.work.take() {
            self.result = Some(work());
        }
    }
}

impl<T: Send + 'static> Pending<T> {
    pub fn done(result: T) -> Pending<T> {
        Pending(Arc::new(Mutex::new(Shared { work: None, result: Some(result) })))
    }

    pub fn queue(jobs: &mut VecDeque<Job>, markers: u64, work: impl FnOnce() -> T + Send + 'static) -> Pending<T> {
        let job = Arc::new(Mutex::new(Shared { work: Some(Box::new(work)), result: None }));
        let awaited = Arc::downgrade(&job);
        let work = move || awaited.upgrade().into_iter().for_each(|job| job.lock().expect(PANICKED).run());
        jobs.push_back(Job { markers, work: Box::new(work) });
        Pending(job)
    }

    pub fn is_done(&self) -> bool {
        match self.0.try_lock() {
            Ok(job) => job.result.is_some(),
            Err(TryLockError::WouldBlock) => false,
            Err(TryLockError::Poisoned(_)) => panic!("{PANICKED}"),
        }
    }

    /// Unless it is done, this waits for it, or does it here.
    pub fn result(self) -> T {
        let mut job = self.0.lock().expect(PANICKED);
        job.run();
        job.result.take().expect("it has run")
    }
}

const PANICKED: &str = "a job has panicked";
