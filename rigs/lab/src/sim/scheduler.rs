//! Runs sites side by side, with the same result as running them one event at a time.
//!
//! All that passes between sites goes up one link and down another. So nothing new can reach the core before the
//! **front**, the least of each site's next event plus its latency, and a site may run up to the front plus its own.
//!
//! There are no barriers. A thread takes the site of its own that holds the front back most, runs it as far as is safe,
//! and hands in the events for other sites. Sites stay with one thread, whose cache has their peers, unless they hold up the others. A
//! thread that finds nothing to do sleeps, holding nothing, so busy cores slow a run but do not stall it.

use super::site::{RemoteEvent, Site};
use driftline_protocol::time::Time;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

/// One bit for each in [`Scheduler::called`].
const MAX_THREADS: usize = 64;

/// Handing out a turn is serial, so a thread is worth using only for about this much work in the mean turn.
const NANOS_PER_THREAD: u64 = 2500;
const TIME_EVERY_TURNS: u64 = 17;

/// How long an idle thread leaves an urgent site to its own thread, and how long it spins before it naps.
const GRACE: Duration = Duration::from_micros(15);
const SPIN: Duration = Duration::from_micros(1500);
const NAP: Duration = Duration::from_micros(200);
const LONG_NAP: Duration = Duration::from_millis(5);

/// Times are microseconds.
struct Place {
    latency: u64,
    /// The site's next event. While it runs, the one that it began with.
    next: u64,
    /// The earliest of its incoming events.
    first_incoming: u64,
    thread: u32,
    is_running: bool,
}

impl Place {
    fn at_core(&self) -> u64 {
        self.next.saturating_add(self.latency)
    }
}

struct Board {
    places: Vec<Place>,
    inboxes: Vec<Vec<RemoteEvent>>,
    mean_turn_nanos: u64,
}

struct Scheduler<'a, 'w> {
    sites: Vec<Mutex<&'a mut Site<'w>>>,
    board: Mutex<Board>,
    until: u64,
    threads_wanted: AtomicUsize,
    /// The threads that have a site ready, and whether any ready site holds the front back.
    called: AtomicU64,
    is_urgent: AtomicBool,
    is_over: AtomicBool,
    front: &'a AtomicU64,
}

/// Runs every event before `until`. `front` shows how far it has got, in microseconds.
pub fn run(sites: &mut [Site], until: Time, threads: usize, front: &AtomicU64) {
    let threads = threads.clamp(1, sites.len().min(MAX_THREADS));
    let place = |(number, site): (usize, &Site)| {
        let (latency, next, thread) = (site.latency_micros(), site.next().micros, (number % threads) as u32);
        Place { latency, next, first_incoming: u64::MAX, thread, is_running: false }
    };
    let (places, inboxes) = sites.iter().enumerate().map(|site| (place(site), Vec::new())).unzip();
    let scheduler = Scheduler {
        sites: sites.iter_mut().map(Mutex::new).collect(),
        board: Mutex::new(Board { places, inboxes, mean_turn_nanos: threads as u64 * NANOS_PER_THREAD }),
        until: until.micros,
        threads_wanted: AtomicUsize::new(threads),
        called: AtomicU64::new(u64::MAX),
        is_urgent: AtomicBool::new(true),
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
struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

impl Scheduler<'_, '_> {
    fn work(&self, thread: usize) {
        let _stop = StopOnDrop(&self.is_over);
        // The Raft library gives each thread a generator on first use, which no peer's heap should pay for.
        raft_rand::thread_rng();
        let (mut remote, mut turns) = (Vec::<RemoteEvent>::new(), 0);
        // The site that this thread has just run, its next event, and sometimes how long that took.
        let mut finished: Option<(usize, u64, Option<Duration>)> = None;
        while !self.is_over.load(Relaxed) {
            let (mut board, has_waited) = (self.lock(), finished.is_none());
            if let Some((site, next, took)) = finished.take() {
                board.hand_in(site, next, &mut remote);
                took.into_iter().for_each(|took| self.note_turn(&mut board, took));
            }
            let Some((site, horizon)) = self.hand_out(&mut board, thread, has_waited) else {
                drop(board);
                self.wait(thread);
                continue;
            };
            std::mem::swap(&mut remote, &mut board.inboxes[site]);
            drop(board);

            turns += 1;
            let began = (turns % TIME_EVERY_TURNS == 0).then(Instant::now);
            let running = &mut *self.sites[site].lock().expect("it has one thread at a time");
            running.receive(&mut remote);
            running.run(Time { micros: horizon }, &mut remote);
            finished = Some((site, running.next().micros, began.map(|began| began.elapsed())));
        }
    }

    /// The board is held for about a microsecond, which is not worth sleeping for.
    fn lock(&self) -> MutexGuard<'_, Board> {
        let spun = (0..400).find_map(|_| self.board.try_lock().map_err(|_| std::hint::spin_loop()).ok());
        spun.unwrap_or_else(|| self.board.lock().expect("nothing panics at the board"))
    }

    fn note_turn(&self, board: &mut Board, took: Duration) {
        // The cap keeps out the turns in which a thread lost its core.
        let nanos = (took.as_nanos() as u64).min(8 * board.mean_turn_nanos + 50_000);
        board.mean_turn_nanos = (board.mean_turn_nanos * 255 + nanos) / 256;
        self.threads_wanted.store((board.mean_turn_nanos / NANOS_PER_THREAD).max(1) as usize, Relaxed);
    }

    /// A site for this thread, and the time up to which it may run.
    fn hand_out(&self, board: &mut Board, thread: usize, may_steal: bool) -> Option<(usize, u64)> {
        let Some(front) = board.places.iter().filter(|place| place.next < self.until).map(Place::at_core).min() else {
            self.is_over.store(true, Relaxed);
            return None;
        };
        // A turn covers between half a latency and a whole one. Shorter ones are not worth their while. Longer ones make
        // a base and its ships take turns, each waiting for the other's events, where they could overlap.
        let wanted = self.threads_wanted.load(Relaxed);
        let is_ready =
            |place: &Place| place.next <= (front + place.latency / 2).min(self.until - 1) && !place.is_running;
        let is_urgent = |place: &Place| place.at_core() - front <= place.latency / 2 || place.thread as usize >= wanted;
        let is_ours = |place: &Place| place.thread as usize == thread || place.thread as usize >= wanted;
        let may_take = |place: &Place| thread < wanted && (is_ours(place) || may_steal && is_urgent(place));
        let choices = board.places.iter_mut().enumerate().filter(|(_, place)| is_ready(place) && may_take(place));
        let turn = choices.min_by_key(|(_, place)| (!is_ours(place), place.at_core())).map(|(site, place)| {
            (place.is_running, place.first_incoming, place.thread) = (true, u64::MAX, thread as u32);
            (site, (front.min(place.next) + place.latency.max(1)).min(self.until))
        });
        let left = board.places.iter().filter(|place| wanted > 1 && is_ready(place));
        let (called, urgent) =
            left.fold((0, false), |so_far, place| (so_far.0 | 1 << place.thread, so_far.1 | is_urgent(place)));
        self.called.store(called, Relaxed);
        self.is_urgent.store(urgent || wanted == 1, Relaxed);
        self.front.store(front, Relaxed);
        turn
    }

    fn wait(&self, thread: usize) {
        let (began, mut urgent_since) = (Instant::now(), None);
        while !self.is_over.load(Relaxed) {
            let now = Instant::now();
            urgent_since = self.is_urgent.load(Relaxed).then(|| urgent_since.unwrap_or(now));
            if thread >= self.threads_wanted.load(Relaxed) {
                thread::sleep(LONG_NAP);
            } else if self.called.load(Relaxed) >> thread & 1 == 1 || urgent_since.is_some_and(|at| now - at >= GRACE) {
                return;
            } else if now - began < SPIN || urgent_since.is_some() {
                (0..8).for_each(|_| std::hint::spin_loop());
            } else {
                thread::sleep(NAP);
            }
        }
    }
}

impl Board {
    fn hand_in(&mut self, site: usize, next: u64, sent: &mut Vec<RemoteEvent>) {
        let place = &mut self.places[site];
        (place.is_running, place.next) = (false, next.min(place.first_incoming));
        for remote in sent.drain(..) {
            let place = &mut self.places[remote.site];
            (place.first_incoming, place.next) =
                (place.first_incoming.min(remote.at.micros), place.next.min(remote.at.micros));
            self.inboxes[remote.site].push(remote);
        }
    }
}
