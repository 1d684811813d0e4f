//! Runs sites side by side, with the same result as running them one event at a time.
//!
//! All that passes between sites goes up one link and down another. So nothing new can reach the core before the
//! **front**, the least of each site's next event plus its latency, and a site may run up to the front plus its own.
//!
//! There are no barriers. A thread takes the site that holds the front back most, runs it as far as is safe, and hands
//! in its mail. A thread that finds nothing to do sleeps, holding nothing, so busy cores slow a run but never stall it.

use super::site::{Mail, Site};
use driftline_protocol::time::Time;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

/// Handing out a turn is serial, so a thread is worth using only for about this much work in the mean turn.
const NANOS_PER_THREAD: u64 = 2500;
const SPIN: Duration = Duration::from_micros(150);
const NAP: Duration = Duration::from_micros(300);
const LONG_NAP: Duration = Duration::from_millis(5);

/// In microseconds. There is one entry for each site.
struct Board {
    latencies: Vec<u64>,
    /// Its next event. While it runs, the one that it began with.
    next: Vec<u64>,
    running: Vec<bool>,
    inboxes: Vec<Vec<Mail>>,
    first_mail: Vec<u64>,
    mean_turn_nanos: u64,
}

struct Scheduler<'a, 'w> {
    sites: Vec<Mutex<&'a mut Site<'w>>>,
    board: Mutex<Board>,
    until: u64,
    threads_wanted: AtomicUsize,
    is_work_waiting: AtomicBool,
    is_over: AtomicBool,
    front: &'a AtomicU64,
}

/// Runs every event before `until`. `front` shows how far it has got, in microseconds.
pub fn run(sites: &mut [Site], until: Time, threads: usize, front: &AtomicU64) {
    let (count, threads) = (sites.len(), threads.clamp(1, sites.len()));
    let board = Board {
        latencies: sites.iter().map(Site::latency_micros).collect(),
        next: sites.iter().map(|site| site.next().micros).collect(),
        running: vec![false; count],
        inboxes: (0..count).map(|_| Vec::new()).collect(),
        first_mail: vec![u64::MAX; count],
        mean_turn_nanos: 0,
    };
    let scheduler = Scheduler {
        sites: sites.iter_mut().map(Mutex::new).collect(),
        board: Mutex::new(board),
        until: until.micros,
        threads_wanted: AtomicUsize::new(1),
        is_work_waiting: AtomicBool::new(true),
        is_over: AtomicBool::new(false),
        front,
    };
    thread::scope(|scope| {
        let scheduler = &scheduler;
        (1..threads).for_each(|number| _ = scope.spawn(move || scheduler.work(number)));
        scheduler.work(0);
    });
    let inboxes = scheduler.board.into_inner().expect("a panic has ended the scope").inboxes;
    sites.iter_mut().zip(inboxes).for_each(|(site, mut inbox)| site.receive(&mut inbox));
}

/// Ends the run when its thread does, by a panic or otherwise.
struct Curtain<'a>(&'a AtomicBool);

impl Drop for Curtain<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

impl Scheduler<'_, '_> {
    fn work(&self, thread: usize) {
        let _curtain = Curtain(&self.is_over);
        let mut mail: Vec<Mail> = Vec::new();
        // The site that this thread has just run, its next event, and how long that took.
        let mut finished: Option<(usize, u64, Duration)> = None;
        while !self.is_over.load(Relaxed) {
            let mut board = self.lock();
            if let Some((site, next, took)) = finished.take() {
                board.hand_in(site, next, &mut mail);
                board.mean_turn_nanos = (board.mean_turn_nanos * 255 + (took.as_nanos() as u64).min(1 << 22)) / 256;
                store_if_new(&self.threads_wanted, (board.mean_turn_nanos / NANOS_PER_THREAD).max(1) as usize);
            }
            let Some((site, horizon)) = self.hand_out(&mut board, thread) else {
                drop(board);
                self.wait(thread);
                continue;
            };
            std::mem::swap(&mut mail, &mut board.inboxes[site]);
            drop(board);

            let (began, running) =
                (Instant::now(), &mut *self.sites[site].lock().expect("it had one runner at a time"));
            running.receive(&mut mail);
            running.run(Time { micros: horizon }, &mut mail);
            finished = Some((site, running.next().micros, began.elapsed()));
        }
    }

    /// The board is held for well under a microsecond, which is not worth sleeping for.
    fn lock(&self) -> std::sync::MutexGuard<'_, Board> {
        let spun = (0..400).find_map(|_| self.board.try_lock().map_err(|_| std::hint::spin_loop()).ok());
        spun.unwrap_or_else(|| self.board.lock().expect("nothing panics at the board"))
    }

    /// A site for this thread, and the time up to which it may run.
    fn hand_out(&self, board: &mut Board, thread: usize) -> Option<(usize, u64)> {
        let at_core = |site: usize| board.next[site].saturating_add(board.latencies[site]);
        let front = (0..board.next.len()).filter(|&site| board.next[site] < self.until).map(at_core).min();
        let Some(front) = front else {
            self.is_over.store(true, Relaxed);
            return None;
        };
        // A site beyond the front could run a little, but waits until a turn is worth its while.
        let latest = front.min(self.until - 1);
        let ready = (0..board.next.len()).filter(|&site| board.next[site] <= latest && !board.running[site]);
        let (count, first) = ready.fold((0, None), |(count, first): (usize, Option<usize>), site| {
            (count + 1, first.filter(|&first| at_core(first) <= at_core(site)).or(Some(site)))
        });
        let site = first.filter(|_| thread < self.threads_wanted.load(Relaxed));
        self.is_work_waiting.store(count > usize::from(site.is_some()), Relaxed);
        self.front.store(front, Relaxed);
        let site = site?;
        (board.running[site], board.first_mail[site]) = (true, u64::MAX);
        Some((site, (front + board.latencies[site].max(1)).min(self.until)))
    }

    fn wait(&self, thread: usize) {
        let began = Instant::now();
        while !self.is_over.load(Relaxed) {
            if thread >= self.threads_wanted.load(Relaxed) {
                thread::sleep(LONG_NAP);
            } else if self.is_work_waiting.load(Relaxed) {
                return;
            } else if began.elapsed() < SPIN {
                std::hint::spin_loop();
            } else {
                thread::sleep(NAP);
            }
        }
    }
}

/// Leaves the cache line shared if nothing changes.
fn store_if_new(shared: &AtomicUsize, value: usize) {
    if shared.load(Relaxed) != value {
        shared.store(value, Relaxed);
    }
}

impl Board {
    fn hand_in(&mut self, site: usize, next: u64, sent: &mut Vec<Mail>) {
        (self.running[site], self.next[site]) = (false, next.min(self.first_mail[site]));
        for mail in sent.drain(..) {
            self.first_mail[mail.site] = self.first_mail[mail.site].min(mail.at.micros);
            self.next[mail.site] = self.next[mail.site].min(mail.at.micros);
            self.inboxes[mail.site].push(mail);
        }
    }
}
