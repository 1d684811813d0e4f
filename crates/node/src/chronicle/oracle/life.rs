//! A peer, its clock and its history's thread, and the steps that can befall them.

use super::drive::Drive;
use super::model::{Model, Reach};
use super::remains;
use super::truth::{BIRTH_MS, Showing};
use crate::chronicle::recorder::Recorder;
use crate::chronicle::timeline::{JITTER_MS, Reading};
use driftline_protocol::Recent;
use driftline_protocol::api::Revision;
use driftline_protocol::chronicle::{Arrival, Erasure, Held, Note, Shown};
use rand::{Rng, rngs::SmallRng};
use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

const PACE_MS: u64 = crate::chronicle::READING_PACE.as_millis() as u64;

#[derive(Default)]
pub struct Life {
    pub docs: Vec<Model>,
    pub now: u64,
    uptime: Rc<Cell<Duration>>,
    /// The uptime at which the clock was last set.
    set_at_ms: Option<u64>,
    drive: Drive,
    cap_bytes: u64,
    piece_bytes: usize,
    recorder: Option<Recorder>,
    queue: Vec<(Reading, Option<Note>)>,
}

impl Life {
    pub fn new(names: &[String], cap_bytes: u64, piece_bytes: usize) -> Life {
        let model = |(name, at): (&String, u32)| Model {
            name: name.as_str().into(),
            typed: 0x20000 + 0x1000 * at,
            ..Model::default()
        };
        let mut life = Life {
            docs: names.iter().zip(0..).map(model).collect(),
            now: BIRTH_MS,
            cap_bytes,
            piece_bytes,
            ..Life::default()
        };
        for doc in 0..names.len() {
            life.show(doc);
            life.docs[doc].truth.shown[0].from_ms = 0;
        }
        life.start(|it| it.written, 0);
        life.work(true);
        life
    }

    fn reading(&self) -> Reading {
        Reading { wall_ms: self.now, uptime_ms: self.uptime.get().as_millis() as u64 }
    }

    fn note(&mut self, note: Note) {
        self.queue.push((self.reading(), Some(note)));
    }

    pub fn pass(&mut self, ms: u64) {
        let Reading { wall_ms, uptime_ms } = self.reading();
        let readings = (PACE_MS - uptime_ms % PACE_MS..=ms).step_by(PACE_MS as usize);
        self.queue.extend(readings.map(|it| (Reading { wall_ms: wall_ms + it, uptime_ms: uptime_ms + it }, None)));
        self.now += ms;
        self.uptime.update(|it| it + Duration::from_millis(ms));
        self.docs.iter_mut().filter_map(|it| it.truth.shown.last_mut()).for_each(|it| it.until_ms = self.now);
    }

    fn show(&mut self, doc: usize) {
        let it = &mut self.docs[doc];
        let (text, is_trashed, from_ms, until_ms) = (it.store.view().text(), it.is_trashed, self.now, self.now);
        it.truth.shown.push(Showing { text, is_trashed, from_ms, until_ms, is_undated: false, is_lost: false });
    }

    fn edit(&mut self, doc: usize, author: usize, patches: &[[usize; 3]]) {
        let it = &mut self.docs[doc];
        let (mut view, first) = (it.store.view(), it.typed);
        let before = view.text();
        let change = it.change(&mut view, author, patches);
        let burst = it.bursts[author].filter(|&(_, last)| self.now.abs_diff(last) < 1500).map_or(first, |it| it.0);
        it.bursts[author] =
            (change.span().len == 1 && view.len().abs_diff(before.chars().count()) == 1).then_some((burst, self.now));
        it.truth.corrections.extend(before.chars().filter(|&it| u32::from(it) >= burst && !view.text().contains(it)));
        let note = Note::Arrived(it.name.clone(), Arrival::of(&change));
        it.durable.journal.push(change.clone());
        it.store.journal.push(change);
        it.is_all_told = false;
        self.note(note);
        self.show(doc);
    }

    fn type_a_burst(&mut self, doc: usize, author: usize, mut position: usize, rng: &mut SmallRng) {
        for _ in 0..rng.random_range(1..8) {
            if position > 0 && rng.random() {
                position -= 1;
                self.edit(doc, author, &[[position, 1, 0]]);
            } else {
                self.edit(doc, author, &[[position, 0, 1]]);
                position += 1;
            }
            self.pass(rng.random_range(0..400));
        }
    }

    fn compact(&mut self, doc: usize, changes: usize) {
        // To lose its note is a gap, even if it tells nothing new.
        self.show(doc);
        let it = &mut self.docs[doc];
        it.checkpoint.0 += 1;
        let note = match std::mem::replace(&mut it.is_all_told, true) {
            true => Note::Compacted(it.name.clone(), it.store.level, it.checkpoint),
            false => Note::Shown(Shown { reach: it.checkpoint, ..it.shown(self.now) }.into()),
        };
        it.store.journal.drain(..changes).flat_map(|it| it.edits).for_each(|edit| _ = it.store.base.apply(&edit));
        it.told = it.truth.shown.len();
        (it.store.level, it.compacted) = (it.checkpoint, it.told);
        self.note(note);
    }

    fn take_a_new_base(&mut self, doc: usize, patch: [usize; 3]) {
        let it = &mut self.docs[doc];
        let (shown, mut base) = (it.shown(self.now), it.store.base.clone());
        it.change(&mut base, 3, &[patch]);
        it.checkpoint.0 += 1;
        (it.store.base, it.store.level) = (base, it.checkpoint);
        let shown = Shown { next: Some(it.store.recording()), reach: it.checkpoint, ..shown };
        it.told += 1;
        it.tellings.last_mut().unwrap().1 += 1;
        (it.durable, it.compacted, it.flushed) = (it.store.clone(), it.told, it.told);
        self.show(doc);
        self.note(Note::Shown(shown.into()));
    }

    fn erase(&mut self, doc: usize) {
        let Model { store, truth, erasure, checkpoint, .. } = &mut self.docs[doc];
        let (text, due) = (store.view().text(), vec![truth.shown.len() as u64 + 1]);
        truth.secrets.extend(truth.shown.iter().flat_map(|it| it.text.chars()).filter(|&it| !text.contains(it)));
        truth.lose_all();
        *erasure = Erasure { due, level: *checkpoint, tips: store.tips(), ..Erasure::default() };
        self.show(doc);
        self.tell_of_the_erasure(doc);
    }

    fn tell_of_the_erasure(&mut self, doc: usize) {
        if !self.docs[doc].erasure.due.is_empty() {
            let shown = self.docs[doc].shown(self.now);
            self.note(Note::Shown(shown.into()));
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
        for it in self.docs.iter_mut().filter(|_| is_sound) {
            it.written = Reach { dated: it.truth.shown.len(), told: it.told };
            it.synced = if is_synced { it.written } else { it.synced };
        }
        remains::heed_the_cap(&self.drive, self.cap_bytes, &mut self.docs);
    }

    fn start(&mut self, kept: fn(&Model) -> Reach, after_ms: u64) {
        for it in &mut self.docs {
            let kept = kept(it);
            it.truth.undate_from(kept.dated);
            if it.flushed > kept.told {
                it.truth.lose_from(kept.told);
            }
            (it.store, it.compacted, it.is_all_told) = (it.durable.clone(), it.flushed, false);
            (it.written, it.told) = (kept, kept.told);
        }
        self.mend();
        self.pass(after_ms);
        self.queue.clear();
        let (zero, uptime) = (Instant::now(), self.uptime.clone());
        let (folder, clock) = (Rc::new(self.drive.clone()), Box::new(move || zero + uptime.get()));
        let recorder = Recorder::open(folder, clock, self.cap_bytes, self.reading()).unwrap();
        self.recorder.insert(recorder).piece_bytes = self.piece_bytes;
        let held = |it: &Model| Held {
            doc: it.name.clone(),
            level: it.store.level,
            tips: it.store.tips(),
            is_trashed: it.is_trashed,
        };
        self.note(Note::Opened {
            docs: self.docs.iter().filter(|it| it.exists).map(held).collect(),
            may_be_old: false,
        });
        (0..self.docs.len()).for_each(|doc| self.tell_of_the_erasure(doc));
    }

    fn check(&mut self, doc: usize, rng: &mut SmallRng) {
        self.work(false);
        let (recent, was_sound) =
            (Recent { shown: self.docs[doc].shown(self.now), revision: Revision(0) }, self.is_sound());
        let (now, recorder) = (self.reading(), self.recorder.as_mut().unwrap());
        let now = recorder.time_of(now);
        let mut past = recorder.read(now, recent);
        self.docs[doc].truth.check(&mut past, was_sound, rng);
        self.work(false);
        let Model { name, truth, .. } = &self.docs[doc];
        truth.check_the_trash(|time| self.recorder.as_ref().unwrap().was_trashed(name, time));
    }

    fn set_the_clock(&mut self, to: u64) {
        let uptime_ms = self.reading().uptime_ms;
        let has_been_read = self.set_at_ms.is_none_or(|then| then / PACE_MS < uptime_ms / PACE_MS);
        self.set_at_ms = if to < self.now { Some(uptime_ms) } else { self.set_at_ms };
        for it in self.docs.iter_mut().filter(|_| to < self.now) {
            it.truth.set_back(self.now + PACE_MS, self.now - to > JITTER_MS && has_been_read);
        }
        self.pass(to.saturating_sub(self.now));
        self.now = to;
        (0..self.docs.len()).for_each(|doc| self.show(doc));
    }

    /// The later kinds of step are the harsher.
    pub fn step(&mut self, kind: u32, doc: usize, rng: &mut SmallRng) {
        let it = &mut self.docs[doc];
        let (author, len, journal) = (rng.random_range(0..3), it.store.view().len(), it.store.journal.len());
        let mut patch = || [rng.random_range(0..=len), rng.random_range(0..3), rng.random_range(0..4)];
        match kind {
            0..5 => self.type_a_burst(doc, author, patch()[0], rng),
            5..9 => self.edit(doc, author, &[patch()]),
            9..11 => self.edit(doc, author, &[patch(), patch(), patch()]),
            11 => self.edit(doc, author, &[[0, len, 0]]),
            12..15 if journal > 0 => self.compact(doc, rng.random_range(1..=journal)),
            15 => {
                self.docs.iter_mut().for_each(|it| (it.durable, it.flushed) = (it.store.clone(), it.compacted));
                self.note(Note::Flushed);
            }
            16 => self.take_a_new_base(doc, patch()),
            17 if it.exists => {
                it.is_trashed = !it.is_trashed;
                let filed = vec![(it.name.clone(), it.is_trashed)];
                self.note(Note::Filed(filed));
                self.show(doc);
            }
            18..20 if it.exists => self.check(doc, rng),
            28 => {
                self.work(true);
                self.start(|it| it.written, rng.random_range(50..100_000));
            }
            29..31 => self.start(|it| it.written, rng.random_range(50..3000)),
            31 if it.exists => self.erase(doc),
            32 => {
                self.drive.state().cut_the_power(rng);
                self.start(|it| it.synced, rng.random_range(50..100_000));
            }
            33 => self.drive.state().calls_left = Some(rng.random_range(0..20)),
            34 => self.drive.state().free_bytes = Some(rng.random_range(0..10_000)),
            35..38 => self.mend(),
            38 => {
                let may_lack_the_timeline = remains::damage(&self.drive, &mut self.docs, rng);
                self.start(|it| it.written, 1000);
                self.docs.iter_mut().filter(|_| may_lack_the_timeline).for_each(|it| it.truth.doubt_the_clock());
            }
            39 => self.set_the_clock(self.now + rng.random_range(0..600_000) - 300_000),
            _ => self.work(false),
        }
    }

    pub fn end(mut self, rng: &mut SmallRng) {
        self.mend();
        for doc in 0..self.docs.len() {
            self.edit(doc, 0, &[[0, 0, 1]]);
            self.check(doc, rng);
        }
        self.work(true);
        assert!(self.drive.state().bytes("").len() as u64 <= self.cap_bytes, "the files exceed the cap");
        let is_secret = |it| self.docs.iter().any(|doc| doc.truth.secrets.contains(&it));
        assert!(!String::from_utf8_lossy(&self.drive.unpacked()).contains(is_secret), "a file has a secret");
    }
}
