//! Replicas that edit, sync and purge at random, each shadowed by a naive one.

use crate::naive::Naive;
use crate::{id, spliced};
use driftline_text::{Document, Edit, Id, PurgeCursor, Span, Splice, Undo, Version, ids_in};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[derive(Clone)]
pub struct Replica {
    pub document: Document,
    pub naive: Naive,
    pub log: Vec<Edit>,
    /// With the counters that streams skipped, as if other documents had used them.
    pub have: Version,
    pub undo: Undo,
    /// The checkpoint up to which it has purged, at least in part.
    pub purged: usize,
    pub next: Id,
    pub cursor: usize,
    pub purge: PurgeCursor,
    /// An earlier copy, and what it held. Purges may have passed it by since.
    pub set_aside: Option<(Version, Document)>,
}

impl Replica {
    pub fn receive(&mut self, edit: &Edit) {
        let mut bytes = Vec::new();
        edit.encode(&mut bytes);
        let (before, mut splices) = (self.document.text(), Vec::new());
        self.undo.before_apply(&mut self.document, edit);
        self.document.apply_reporting(&Edit::decode(&bytes).unwrap(), &mut splices).unwrap();
        self.record(edit.clone(), &spliced(&before, &splices));
    }

    pub fn record(&mut self, edit: Edit, expected: &str) {
        self.naive.apply(&edit);
        assert_eq!(self.document.text(), expected);
        assert_eq!(self.naive.text(), expected);
        self.have.insert(Span::new(edit.id().stream, 0..edit.span().end().counter));
        self.log.push(edit);
    }

    /// Types, pastes or deletes, mostly where it left off.
    pub fn edit(&mut self, rng: &mut SmallRng, paste: usize) {
        let (before, len) = (self.document.text(), self.document.len());
        if self.cursor > len || rng.random_ratio(1, 4) {
            self.cursor = [0, len, rng.random_range(0..=len), rng.random_range(0..=len)][rng.random_range(0..4)];
        }
        let (position, deleted, inserted) = match rng.random_range(0..20) {
            // In a text this short, most edits collide.
            _ if paste < 3 && len > 3 => (rng.random_range(0..len), 1, 0),
            0..4 if self.cursor > 0 => (self.cursor - 1, 1, 0),
            4..6 => (self.cursor, rng.random_range(0..=paste.min(len - self.cursor)), 0),
            6 => (self.cursor, 0, rng.random_range(1..=paste * 2)),
            _ => (self.cursor, 0, 1),
        };
        let alphabet = &['a', 'b', 'c', ' ', 'e', 'é', '氷', '🐧'][..if paste.is_multiple_of(2) { 5 } else { 8 }];
        let text: String = (0..inserted).map(|_| alphabet[rng.random_range(0..alphabet.len())]).collect();
        self.undo.before_delete(&mut self.document, position..position + deleted);
        let edit = match inserted {
            0 => self.document.delete(self.next, position, deleted),
            _ => self.document.insert(self.next, position, &text),
        };
        let edit = edit.unwrap();
        self.next = edit.span().end().plus(if rng.random_ratio(1, 10) { rng.random_range(0..500) } else { 0 });
        self.cursor = position + inserted;
        self.record(edit, &spliced(&before, &[Splice { position, deleted, inserted: text.into() }]));
    }

    /// Tries on a copy the latest inserts that could still come: from authors who hold `stable`, an anchor, and little
    /// else. Their keys are the lowest possible, so these find any missing barrier.
    fn probe(&self, stable: &Version, rng: &mut SmallRng) {
        let stable_keys = self.naive.0.iter().filter(|item| stable.contains(item.id)).map(|item| item.key.0);
        let floor = stable_keys.max().unwrap_or(0);
        let (mut document, mut naive) = (self.document.clone(), self.naive.clone());
        let anchors: Vec<_> = self.naive.0.iter().filter(|item| !item.is_deleted_in(stable)).collect();
        for _ in 0..anchors.len().min(4) {
            let anchor = anchors[rng.random_range(0..anchors.len())];
            let (id, clock) = (id(rng.random(), 0), anchor.key.0.max(floor) + 1);
            let edit = Edit::Insert { id, anchor: Some(anchor.id), clock, text: "?".into() };
            document.apply(&edit).unwrap();
            naive.apply(&edit);
        }
        assert_eq!(document.text(), naive.text());
    }

    pub fn lacks<'a>(&self, other: &'a Replica) -> Vec<&'a Edit> {
        other.log.iter().filter(|edit| !self.have.contains(edit.id())).collect()
    }
}

/// What everyone held at some moment, and everything that existed then.
#[derive(Clone, Default)]
pub struct Checkpoint {
    pub stable: Version,
    pub cut: Version,
}

pub struct Fleet {
    pub rng: SmallRng,
    pub replicas: Vec<Replica>,
    pub checkpoints: Vec<Checkpoint>,
    /// The longest range delete, and half the longest paste.
    pub paste: usize,
    /// A replica that hears from nobody, and holds cleanup back.
    away: Option<usize>,
    slow: usize,
    purging: bool,
}

impl Fleet {
    pub fn new(seed: u64) -> Fleet {
        let mut rng = SmallRng::seed_from_u64(seed);
        let replica = |stream| Replica {
            document: Document::new(),
            naive: Naive::default(),
            log: Vec::new(),
            have: Version::default(),
            undo: Undo::default(),
            purged: 0,
            next: id(stream, 0),
            cursor: 0,
            purge: PurgeCursor::default(),
            set_aside: None,
        };
        let replicas = (0..rng.random_range(2..=8)).map(|_| replica(rng.random())).collect();
        let paste = [1, 2, 3, 4, 5, 8, 21, 900][rng.random_range(0..8)];
        Fleet { rng, replicas, checkpoints: vec![Checkpoint::default()], paste, away: None, slow: 0, purging: true }
    }

    pub fn run(&mut self, steps: usize) {
        (0..steps).for_each(|_| self.step());
    }

    pub fn stop_purging(&mut self) {
        self.purging = false;
    }

    /// Two different replicas.
    pub fn pair(&mut self) -> (usize, usize) {
        let (count, a) = (self.replicas.len(), self.rng.random_range(0..self.replicas.len()));
        (a, (a + self.rng.random_range(1..count)) % count)
    }

    fn step(&mut self) {
        let (a, b) = self.pair();
        let linked = self.away.is_none_or(|away| away != a && away != b);
        match self.rng.random_range(0..200) {
            0..60 => self.replicas[a].edit(&mut self.rng, self.paste),
            60..120 if linked => self.sync_slowly(a, b),
            120..135 if linked => self.sync(a, b, 2),
            135..155 => self.checkpoint(),
            155..185 if self.purging => self.purge(a),
            185..189 => self.reload(a),
            189..193 if linked && self.purging => self.catch_up(a, b),
            193..196 => self.repeat(a),
            196 => self.replicas[a].next = id(self.rng.random(), 0),
            197 => self.away = self.rng.random_ratio(1, 3).then_some(a),
            198 => self.slow = a,
            _ => {}
        }
    }

    pub fn sync(&mut self, from: usize, to: usize, limit: usize) {
        let [from, to] = self.replicas.get_disjoint_mut([from, to]).unwrap();
        to.lacks(from).into_iter().take(limit).for_each(|edit| to.receive(edit));
    }

    /// Delivers everything except the newest edits of the slow author, and those that depend on them. So a delete can
    /// become stable while an insert that raced it is still under way, which is what barriers are for.
    fn sync_slowly(&mut self, from: usize, to: usize) {
        let slow = self.replicas[self.slow].next.stream;
        let mut held_back = Version::default();
        let late = self.rng.random_ratio(if to == self.slow + 1 { 19 } else { 5 }, 20);
        let [from, to] = self.replicas.get_disjoint_mut([from, to]).unwrap();
        for edit in to.lacks(from) {
            let stream = edit.id().stream;
            let waits = held_back.has_stream(stream) || edit.names().any(|name| held_back.touches(name));
            if waits || (late && stream == slow) { held_back.insert(edit.span()) } else { to.receive(edit) }
        }
    }

    pub fn checkpoint(&mut self) {
        let (mut stable, mut cut) = (self.replicas[0].have.clone(), Version::default());
        for replica in &self.replicas {
            stable = stable.intersection(&replica.have);
            cut.merge(&replica.have);
        }
        self.checkpoints.push(Checkpoint { stable, cut });
    }

    /// Purges, in one go or a little, up to the newest checkpoint whose cut it holds.
    fn purge(&mut self, at: usize) {
        let replica = &mut self.replicas[at];
        replica.purged =
            self.checkpoints.iter().rposition(|checkpoint| replica.have.includes(&checkpoint.cut)).unwrap();
        let stable = &self.checkpoints[replica.purged].stable;
        if self.rng.random() {
            replica.document.purge_some(stable, &mut replica.purge, self.rng.random_range(0..80));
        } else {
            replica.document.purge(stable);
            replica.undo.trim(&replica.document);
            assert_eq!(replica.document.markers(), replica.naive.markers(stable));
        }
        replica.document.check_invariants();
        replica.probe(stable, &mut self.rng);
    }

    fn reload(&mut self, at: usize) {
        let replica = &mut self.replicas[at];
        replica.set_aside.get_or_insert_with(|| (replica.have.clone(), replica.document.clone()));
        let document = &mut self.replicas[at].document;
        assert_eq!(document.clone().into_snapshot_fast(), document.snapshot_fast());
        let bytes = if self.rng.random() { document.snapshot() } else { document.snapshot_fast() };
        let load = if self.rng.random() { Document::from_snapshot } else { Document::from_own_snapshot };
        let loaded = load(&bytes).unwrap();
        loaded.check_invariants();
        assert_eq!(loaded.snapshot(), document.snapshot());
        *document = loaded;
    }

    /// Some version that a replica holds, and that includes what either of two has purged.
    pub fn since(&mut self, from: usize, to: usize) -> (Version, Version) {
        let stable = self.checkpoints[self.replicas[from].purged.max(self.replicas[to].purged)].stable.clone();
        let (log, mut since) = (&self.replicas[to].log, stable.clone());
        let held = &log[..log.len().saturating_sub(self.rng.random_range(0..20))];
        since.extend(held.iter().map(|edit| Span::new(edit.id().stream, 0..edit.span().end().counter)));
        (since, stable)
    }

    /// One replica takes another's net change instead of its edits.
    fn catch_up(&mut self, from: usize, to: usize) {
        self.sync(to, from, usize::MAX);
        let (mut since, stable) = self.since(from, to);
        let [from, to] = self.replicas.get_disjoint_mut([from, to]).unwrap();
        let old = to.document.clone();
        if self.rng.random_ratio(1, 5) {
            (since, to.document) = Default::default();
        }
        let mut delta = from.document.delta(&since, &from.have, &stable);
        if let Some((then, copy)) = to.set_aside.take() {
            let [of_the_gone, of_the_rest] = [ids_in(&copy), Version::default()]
                .map(|had| from.document.clone().into_delta(&then, &from.have, &stable, &had));
            let taken = |delta| copy.clone().with_delta(&then, &from.have, &stable, delta).unwrap().snapshot_fast();
            assert_eq!(taken(&of_the_gone), taken(&of_the_rest));
            delta = of_the_gone;
            (since, to.document) = (then, copy);
        }
        let new = to.document.clone().with_delta(&since, &from.have, &stable, &delta).unwrap();
        new.check_invariants();
        assert_eq!(spliced(&old.text(), &old.splices_to(&new)), from.naive.text());
        let purged = from.purged.max(to.purged);
        *to = Replica { document: new, purged, next: to.next, set_aside: None, ..from.clone() };
        assert_eq!(to.document.markers(), to.naive.markers(&stable));
        to.probe(&stable, &mut self.rng);
    }

    /// An edit arrives a second time, perhaps long after a purge.
    fn repeat(&mut self, at: usize) {
        let replica = &mut self.replicas[at];
        let markers = replica.document.markers();
        if !replica.log.is_empty() {
            let _ = replica.document.apply(&replica.log[self.rng.random_range(0..replica.log.len())]);
        }
        assert_eq!((replica.document.text(), replica.document.markers()), (replica.naive.text(), markers));
    }

    /// Everyone gets everything, and then shows the same text with no markers left.
    pub fn settle(&mut self) {
        let others = 1..self.replicas.len();
        others.clone().for_each(|other| self.sync(other, 0, usize::MAX));
        others.for_each(|other| self.sync(0, other, usize::MAX));
        let text = self.replicas[0].naive.text();
        for Replica { document, naive, have, .. } in &mut self.replicas {
            for ids in have.spans().map(|span| driftline_text::Span { len: span.len.div_ceil(2), ..span }) {
                let is_asked = |id: Id| id.stream == ids.start.stream && ids.counters().contains(&id.counter);
                let mut found: Vec<_> = document.stretches_of(ids).into_iter().flatten().collect();
                found.sort();
                assert!(naive.live().enumerate().filter(|(_, item)| is_asked(item.id)).map(|it| it.0).eq(found));
            }
            document.purge(have);
            document.check_invariants();
            assert_eq!((document.text(), document.markers()), (text.clone(), 0));
            let authors = document.authors().into_iter().flat_map(|(stream, len)| std::iter::repeat_n(stream, len));
            assert!(authors.eq(naive.live().map(|item| item.id.stream)));
            for (position, item) in naive.live().enumerate().step_by(7) {
                assert_eq!(document.position_of(item.id), Some(position));
            }
        }
    }
}

/// Runs `history` on `count` seeds, or on `TEXT_SEEDS` times as many, and names the first that fails.
pub fn for_seeds(count: u64, history: impl Fn(u64) + std::panic::RefUnwindSafe) {
    let factor = std::env::var("TEXT_SEEDS").map_or(1, |factor| factor.parse().expect("a number"));
    for seed in 0..count * factor {
        assert!(std::panic::catch_unwind(|| history(seed)).is_ok(), "seed {seed} failed");
    }
}
