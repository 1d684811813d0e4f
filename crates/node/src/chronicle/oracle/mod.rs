//! Random lives of one document, on the real recorder and readers, with crashes, failing files, erasures and a clock that is set.
//!
//! `FIRST` and `SEEDS` choose other seeds than those of `make test`. With `SEEDS=1`, each step is printed.

mod drive;
mod truth;

use super::recorder::Recorder;
use super::timeline::Reading;
use driftline_protocol::Recent;
use driftline_protocol::api::Revision;
use driftline_protocol::change::{Change, Index};
use driftline_protocol::chronicle::{Arrival, Erasure, Held, Note, Recording, Shown};
use driftline_protocol::codec::write_change;
use driftline_protocol::identity::PeerId;
use driftline_text::{Document, Id};
use drive::Drive;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};
use truth::{Showing, Truth};

const PACE_MS: u64 = super::READING_PACE.as_millis() as u64;

#[derive(Clone, Default)]
struct Store {
    base: Document,
    level: Index,
    journal: Vec<Change>,
}

impl Store {
    fn recording(&self) -> Recording {
        let mut copy = Recording { start: self.base.clone(), level: self.level, ..Recording::default() };
        self.journal.iter().for_each(|change| write_change(&mut copy.lists[0], change));
        copy
    }

    fn view(&self) -> Document {
        let mut view = self.base.clone();
        self.journal.iter().flat_map(|it| &it.edits).for_each(|edit| _ = view.apply(edit));
        view
    }

    fn tips(&self) -> Vec<Id> {
        let last = self.journal.iter().map(|it| (it.span().start.stream, it.span().start.plus(it.span().len - 1)));
        BTreeMap::from_iter(last).into_values().collect()
    }
}

/// For how many showings the files have the times, and the chapters.
#[derive(Clone, Copy, Default)]
struct Reach {
    dated: usize,
    told: usize,
}

#[derive(Default)]
struct Life {
    store: Store,
    /// What a crash leaves: the same edits, without the compactions since the last flush.
    durable: Store,
    checkpoint: Index,
    counters: [u64; 4],
    typed: u32,
    /// For each author who is typing keys: the first character, and the time of the last.
    bursts: [Option<(u32, u64)>; 3],
    erasure: Erasure,
    is_trashed: bool,
    now: u64,
    uptime: Rc<Cell<Duration>>,
    drive: Drive,
    cap_bytes: u64,
    recorder: Option<Recorder>,
    queue: Vec<(Reading, Option<Note>)>,
    /// How many showings have been handed over in a `Shown`, and how many of them each store can no longer give.
    told: usize,
    compacted: usize,
    flushed: usize,
    written: Reach,
    synced: Reach,
    truth: Truth,
}

impl Life {
    fn reading(&self) -> Reading {
        Reading { wall_ms: self.now, uptime_ms: self.uptime.get().as_millis() as u64 }
    }

    fn note(&mut self, note: Note) {
        self.queue.push((self.reading(), Some(note)));
    }

    fn pass(&mut self, ms: u64) {
        let Reading { wall_ms, uptime_ms } = self.reading();
        let readings = (PACE_MS - uptime_ms % PACE_MS..=ms).step_by(PACE_MS as usize);
        self.queue.extend(readings.map(|it| (Reading { wall_ms: wall_ms + it, uptime_ms: uptime_ms + it }, None)));
        self.now += ms;
        self.uptime.update(|it| it + Duration::from_millis(ms));
        self.truth.shown.iter_mut().rev().take(1).for_each(|it| it.until_ms = self.now);
    }

    fn show(&mut self) {
        let (text, is_trashed, from_ms, until_ms) = (self.store.view().text(), self.is_trashed, self.now, self.now);
        self.truth.shown.push(Showing { text, is_trashed, from_ms, until_ms, is_undated: false, is_lost: false });
    }

    /// Each patch has a position, and how many characters it deletes and types.
    fn change(&mut self, document: &mut Document, author: usize, patches: &[[usize; 3]]) -> Change {
        let mut change = Change { basis: self.checkpoint, edits: Default::default() };
        let mut id = Id { stream: PeerId(author as u16).stream(1), counter: self.counters[author] };
        for &[position, deleted, typed] in patches {
            let position = position.min(document.len());
            let deleted = deleted.min(document.len() - position);
            if deleted > 0 {
                change.edits.push(document.delete(id, position, deleted).unwrap());
                id = change.span().end();
            }
            let first = self.typed;
            self.typed += typed.max(usize::from(deleted == 0)) as u32;
            let text = String::from_iter((first..self.typed).filter_map(|it| char::from_u32(0x20000 + it)));
            change.edits.extend((!text.is_empty()).then(|| document.insert(id, position, &text).unwrap()));
            id = change.span().end();
        }
        self.counters[author] = id.counter;
        change
    }

    fn edit(&mut self, author: usize, patches: &[[usize; 3]]) {
        let (mut view, first) = (self.store.view(), 0x20000 + self.typed);
        let before = view.text();
        let change = self.change(&mut view, author, patches);
        let burst = self.bursts[author].filter(|&(_, last)| self.now.abs_diff(last) < 1500).map_or(first, |it| it.0);
        self.bursts[author] =
            (change.span().len == 1 && view.len().abs_diff(before.chars().count()) == 1).then_some((burst, self.now));
        self.truth.corrections.extend(before.chars().filter(|&it| u32::from(it) >= burst && !view.text().contains(it)));
        self.note(Note::Arrived("log".into(), Arrival::of(&change)));
        self.durable.journal.push(change.clone());
        self.store.journal.push(change);
        self.show();
    }

    fn type_a_burst(&mut self, author: usize, mut position: usize, rng: &mut SmallRng) {
        for _ in 0..rng.random_range(1..8) {
            if position > 0 && rng.random() {
                position -= 1;
                self.edit(author, &[[position, 1, 0]]);
            } else {
                self.edit(author, &[[position, 0, 1]]);
                position += 1;
            }
            self.pass(rng.random_range(0..400));
        }
    }

    fn shown(&mut self) -> Shown {
        self.told = self.truth.shown.len();
        let (doc, copy, reach, erasure) =
            ("log".into(), self.store.recording(), self.store.level, self.erasure.clone());
        Shown { doc, copy, next: None, reach, erasure, may_predate_orders: false, is_for_an_erasure: false }
    }

    fn tell(&mut self, shown: Shown) {
        self.note(Note::Shown(shown.into()));
    }

    fn compact(&mut self, changes: usize) {
        self.checkpoint.0 += 1;
        let shown = Shown { reach: self.checkpoint, ..self.shown() };
        self.tell(shown);
        self.store.journal.drain(..changes).flat_map(|it| it.edits).for_each(|edit| _ = self.store.base.apply(&edit));
        (self.store.level, self.compacted) = (self.checkpoint, self.told);
    }

    fn take_a_new_base(&mut self, patch: [usize; 3]) {
        let (shown, mut base) = (self.shown(), self.store.base.clone());
        self.change(&mut base, 3, &[patch]);
        self.checkpoint.0 += 1;
        (self.store.base, self.store.level) = (base, self.checkpoint);
        self.show();
        self.tell(Shown { next: Some(self.store.recording()), reach: self.checkpoint, ..shown });
        self.told += 1;
        (self.durable, self.compacted, self.flushed) = (self.store.clone(), self.told, self.told);
    }

    fn erase(&mut self) {
        let (text, truth) = (self.store.view().text(), &mut self.truth);
        truth.secrets.extend(truth.shown.iter().flat_map(|it| it.text.chars()).filter(|&it| !text.contains(it)));
        truth.lose_all();
        self.show();
        let due = vec![self.truth.shown.len() as u64];
        self.erasure = Erasure { due, level: self.checkpoint, tips: self.store.tips(), ..Erasure::default() };
        self.tell_of_the_erasure();
    }

    fn tell_of_the_erasure(&mut self) {
        if !self.erasure.due.is_empty() {
            let shown = Shown { is_for_an_erasure: true, ..self.shown() };
            self.tell(shown);
        }
    }

    fn is_sound(&self) -> bool {
        let state = self.drive.state();
        state.calls_left.is_none() && state.free_bytes.is_none()
    }

    fn mend(&mut self) {
        if !self.is_sound() {
            self.drive.state().calls_left = None;
            self.drive.state().free_bytes = None;
            self.pass(11_000);
        }
    }

    /// The history's thread has a turn, which takes a millisecond.
    fn work(&mut self, is_last: bool) {
        let (is_sound, now) = (self.is_sound(), self.reading());
        let recorder = self.recorder.as_mut().unwrap();
        for (at, note) in self.queue.drain(..) {
            let at = recorder.time_of(at);
            note.into_iter().for_each(|note| recorder.take(at, note));
        }
        recorder.time_of(now);
        recorder.write(is_last);
        let is_synced = recorder.deadline().is_none();
        self.pass(1);
        if is_sound {
            self.written = Reach { dated: self.truth.shown.len(), told: self.told };
            self.synced = if is_synced { self.written } else { self.synced };
        }
        if self.cap_bytes < 4000 || self.drive.state().bytes("shelf").len() as u64 > self.cap_bytes / 2 {
            self.truth.harm();
        }
    }

    fn start(&mut self, kept: Reach, after_ms: u64) {
        self.truth.shown[kept.dated..].iter_mut().for_each(|it| it.is_undated = true);
        if self.flushed > kept.told || self.truth.is_harmed && kept.dated < self.truth.shown.len() {
            self.truth.lose_from(kept.told);
        }
        (self.store, self.compacted) = (self.durable.clone(), self.flushed);
        (self.written, self.told) = (kept, kept.told);
        self.mend();
        self.pass(after_ms);
        self.queue.clear();
        let (zero, uptime) = (Instant::now(), self.uptime.clone());
        let (folder, clock) = (Rc::new(self.drive.clone()), Box::new(move || zero + uptime.get()));
        self.recorder = Some(Recorder::open(folder, clock, self.cap_bytes, self.reading()).unwrap());
        let held =
            Held { doc: "log".into(), level: self.store.level, tips: self.store.tips(), is_trashed: self.is_trashed };
        let docs = Vec::from_iter((self.typed > 0).then_some(held));
        self.note(Note::Opened { docs, may_be_old: false });
        self.tell_of_the_erasure();
    }

    fn check(&mut self, rng: &mut SmallRng) {
        self.work(false);
        let (recent, was_sound) = (Recent { shown: self.shown(), revision: Revision(0) }, self.is_sound());
        let (now, recorder) = (self.reading(), self.recorder.as_mut().unwrap());
        let now = recorder.time_of(now);
        let mut past = recorder.read(now, recent);
        self.truth.check(&mut past, was_sound, rng);
        self.work(false);
        for it in self.truth.shown.iter().filter(|it| it.from_ms < it.until_ms) {
            let said = self.recorder.as_ref().unwrap().was_trashed("log", it.until_ms);
            let is_true = |said| self.truth.at(it.until_ms).any(|it| it.is_trashed == said);
            // A visit to the trash leaves no trace if the notes of both its ends are lost.
            assert!(
                it.is_undated || it.is_lost && self.truth.is_harmed || said.is_none_or(is_true),
                "the trash at {}",
                it.until_ms
            );
        }
    }

    /// The later kinds of step are the harsher.
    fn step(&mut self, kind: u32, rng: &mut SmallRng) {
        let (author, len) = (rng.random_range(0..3), self.store.view().len());
        let mut patch = || [rng.random_range(0..=len), rng.random_range(0..3), rng.random_range(0..4)];
        match kind {
            0..5 => self.type_a_burst(author, patch()[0], rng),
            5..9 => self.edit(author, &[patch()]),
            9..11 => self.edit(author, &[patch(), patch(), patch()]),
            11 => self.edit(author, &[[0, len, 0]]),
            12..15 if !self.store.journal.is_empty() => self.compact(rng.random_range(1..=self.store.journal.len())),
            15 => {
                (self.durable, self.flushed) = (self.store.clone(), self.compacted);
                self.note(Note::Flushed);
            }
            16 => self.take_a_new_base(patch()),
            17 if self.typed > 0 => {
                self.is_trashed = !self.is_trashed;
                self.note(Note::Filed(vec![("log".into(), self.is_trashed)]));
                self.show();
            }
            18..20 if self.typed > 0 => self.check(rng),
            28 => {
                self.work(true);
                self.start(self.written, rng.random_range(50..100_000));
            }
            29..31 => self.start(self.written, rng.random_range(50..3000)),
            31 if self.typed > 0 => self.erase(),
            32 => {
                self.drive.state().cut_the_power(rng);
                self.start(self.synced, rng.random_range(50..100_000));
            }
            33 => self.drive.state().calls_left = Some(rng.random_range(0..20)),
            34 => self.drive.state().free_bytes = Some(rng.random_range(0..10_000)),
            35..38 => self.mend(),
            38 => {
                self.drive.state().damage(rng);
                self.truth.harm();
                self.start(self.written, 1000);
            }
            39 => {
                let to = self.now + rng.random_range(0..600_000) - 300_000;
                self.truth.ambiguous_until_ms =
                    self.truth.ambiguous_until_ms.max(if to < self.now { self.now + PACE_MS } else { 0 });
                self.pass(to.saturating_sub(self.now));
                self.now = to;
                // Only the clock keeps an id that the files may lack from being given out again.
                self.truth.listed.retain(|_, (_, is_owed)| *is_owed);
                self.show();
            }
            _ => self.work(false),
        }
    }
}

fn live(seed: u64, is_told: bool) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (cap_bytes, kinds) =
        ([3000, 12_000, 12_000, 1 << 30][rng.random_range(0..4)], [29, 31, 33, 38, 39, 40][rng.random_range(0..6)]);
    let mut life = Life { now: 1_800_000_000_000, cap_bytes, ..Life::default() };
    life.show();
    life.truth.shown[0].from_ms = 0;
    life.start(Reach::default(), 0);
    life.work(true);
    for _ in 0..rng.random_range(3..90) {
        let longest = [3, 1000, 5000, 120_000][rng.random_range(0..4)];
        life.pass(rng.random_range(0..longest));
        let kind = rng.random_range(0..kinds);
        is_told.then(|| println!("{} step {kind} on {:?}", life.now, life.store.view().text()));
        life.step(kind, rng);
    }
    life.mend();
    life.edit(0, &[[0, 0, 1]]);
    life.check(rng);
    life.work(true);
    let files = life.drive.state().bytes("");
    assert!(files.len() as u64 <= cap_bytes, "the files exceed the cap");
    assert!(
        !String::from_utf8_lossy(&life.drive.unpacked()).contains(|it| life.truth.secrets.contains(&it)),
        "a file has a secret"
    );
}

#[test]
fn history_says_what_was_shown_or_that_it_cannot_tell_and_answers_wherever_it_must() {
    let number = |name: &str, default: u64| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (first, seeds) = (number("FIRST", 0), number("SEEDS", 1000));
    let fails = |&seed: &u64| {
        std::panic::catch_unwind(|| live(seed, seeds == 1)).inspect_err(|_| eprintln!("seed {seed}")).is_err()
    };
    assert_eq!((first..first + seeds).filter(fails).count(), 0);
}

/// Each needs several faults at once, which the first thousand seeds do not draw.
#[test]
fn lives_that_once_failed_hold() {
    for seed in [5_103_668, 9_311_313, 61_700_902, 61_707_236, 83_915_481, 83_916_574] {
        live(seed, false);
    }
}

/// See `journal/bugs/versions-are-listed-twice-after-two-faults.md`.
#[test]
#[should_panic = "was not shown then"]
fn known_issue_versions_are_listed_once_though_damage_and_a_failed_open_come_together() {
    live(9_316_732, false);
}

/// See `journal/bugs/a-gap-with-equal-ends-goes-unnoticed.md`.
#[test]
#[should_panic = "was not shown then"]
fn known_issue_a_gap_is_noticed_though_both_its_ends_read_the_same() {
    live(72_819_214, false);
}
