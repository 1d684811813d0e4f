//! Making a sequence out of runs that nobody vouches for, and checking one.

use super::chunk::IndexEntry;
use super::index::LeafIndex;
use super::leaf::{self, FULL_BYTES, FULL_RUNS, Leaf};
use super::run::{self, COUNTER_BITS, COUNTER_LIMIT, LOWEST, Run};
use super::tree::Summary;
use super::{MAX_BYTES, Sequence, Streams};
use crate::work::Step;
use crate::{Error, utf8};

const RUNS_PER_PASS: usize = 1 << 20;

impl Sequence {
    /// `streams` has every slot that the runs name, with nothing in it but its id and how far it has written. No run
    /// may be missing, and no key may be above `clock`.
    pub fn build(
        mut streams: Streams,
        runs: impl Iterator<Item = Option<Run>>,
        text: &str,
        clock: u64,
    ) -> Result<Sequence, Error> {
        let (mut unclaimed, mut all_sound) = (utf8::count(text), text.len() <= MAX_BYTES);
        let sound_runs = runs.map_while(|run| {
            let run = run.filter(|run| is_sound(run, &streams, clock) && run.live() <= unclaimed);
            all_sound &= run.is_some();
            unclaimed -= run?.live();
            run
        });
        let (mut leaves, mut order) = (Vec::new(), Vec::new());
        leaf::cut(sound_runs, text, FULL_RUNS, FULL_BYTES, |runs, text| {
            order.push((leaves.len() as u32, Summary::of(runs, text)));
            leaves.push(Leaf::new(runs, text));
        });
        if !all_sound || unclaimed > 0 {
            return Err(Error::Corrupt("a run is out of bounds, or the runs do not fit the text"));
        }
        leaves.shrink_to_fit();
        index(&mut streams, &leaves)?;
        Ok(Sequence::assemble(streams, leaves, order))
    }

    /// Builds it again from its runs and text, trusting nothing else.
    pub fn rebuild(mut self, clock: u64) -> Result<Sequence, Error> {
        let (text, runs) = (self.text(), self.drain_runs());
        self.streams.slots_mut().iter_mut().for_each(|stream| stream.markers = 0);
        Sequence::build(self.streams, runs.map(Some), &text, clock)
    }

    /// Works out again everything that is cached, and panics if any of it differs.
    pub fn check_invariants(&self) {
        self.tree.check_invariants();
        let (mut names, mut markers) = (Vec::new(), vec![0; self.streams.slots().len()]);
        for (number, leaf) in self.leaves.iter().enumerate() {
            assert_eq!(Summary::of(&leaf.runs(), &leaf.text), self.tree.summary(number));
            assert!(!leaf.is_open() || self.opened.contains(&(number as u32)));
            assert_eq!(self.tree.summary(number).live as usize, utf8::count(&leaf.text));
            assert!(leaf.run_count() <= leaf::MAX_RUNS && leaf.text.len() <= leaf::MAX_BYTES);
            for run in leaf.runs().iter() {
                assert!(run.len > 0 && run::counter(run.name) + run.len <= self.streams[run::slot(run.name)].next);
                if !run.is_live() {
                    markers[run::slot(run.deleted_by)] += run.len;
                }
                let index = &self.streams[run::slot(run.name)].index;
                for counter in [run::counter(run.name), run::counter(run.name) + run.len - 1] {
                    assert_eq!(index.leaf(counter), Some(number));
                }
                names.push((run.name, run.len, number));
            }
        }
        names.sort_unstable();
        assert!(names.windows(2).all(|pair| pair[0].0 + pair[0].1 <= pair[1].0));
        names.dedup_by_key(|(name, _, leaf)| (run::slot(*name), *leaf));
        assert_eq!(names.len(), self.streams.slots().iter().map(|stream| stream.index.len()).sum());
        assert!(self.streams.slots().iter().map(|stream| stream.markers).eq(markers.iter().copied()));
        assert_eq!(self.markers, markers.iter().sum());
        assert_eq!(self.live_bytes, self.text().len());
        let before = self.leaves[self.finger.leaf].runs()[..self.finger.run].iter().map(Run::live).sum();
        assert_eq!(self.finger.before, before);
        assert!(self.finger_start.is_none_or(|start| start == self.tree.start(self.finger.leaf)));
    }
}

fn is_sound(run: &Run, streams: &Streams, clock: u64) -> bool {
    let known = |name, len: u64| {
        let stream = streams.slots().get(run::slot(name));
        stream.is_some_and(|stream| len > 0 && run::counter(name).saturating_add(len) <= stream.next)
    };
    known(run.name, run.len)
        && (run.is_live() || known(run.deleted_by, 1))
        && (run.key == LOWEST || run.key.saturating_add(run.len - 1) <= clock)
}

/// Fills in each stream's index and its count of markers.
fn index(streams: &mut Streams, leaves: &[Leaf]) -> Result<(), Error> {
    let runs: usize = leaves.iter().map(Leaf::run_count).sum();
    Step::RunBuilt.charge(runs);
    // The list would take as much as the document, so a large one has its streams sorted in several passes.
    let passes = runs.div_ceil(RUNS_PER_PASS).max(1);
    for pass in 0..passes {
        let is_due = |run: &&Run| passes == 1 || run::slot(run.name) % passes == pass;
        let count =
            |leaf: &Leaf| if passes == 1 { leaf.run_count() } else { leaf.runs().iter().filter(is_due).count() };
        // Each run's name, and its leaf and length in one word.
        let mut homes = Vec::with_capacity(leaves.iter().map(count).sum());
        for (number, leaf) in leaves.iter().enumerate() {
            for run in leaf.runs().iter().filter(is_due) {
                homes.push((run.name, (number as u64) << COUNTER_BITS | run.len));
                if !run.is_live() {
                    let markers = &mut streams[run::slot(run.deleted_by)].markers;
                    *markers = markers.saturating_add(run.len);
                }
            }
        }
        homes.sort_unstable_by_key(|&(name, _)| name);
        if homes.array_windows().any(|&[(name, home), (next, _)]| name + (home & COUNTER_LIMIT) > next) {
            return Err(Error::Corrupt("an id is used twice"));
        }
        homes.dedup_by_key(|&mut (name, home)| (run::slot(name), home >> COUNTER_BITS));
        for homes in homes.chunk_by(|a, b| run::slot(a.0) == run::slot(b.0)) {
            let entry =
                |&(name, home)| IndexEntry { counter: run::counter(name), leaf: (home >> COUNTER_BITS) as usize };
            streams[run::slot(homes[0].0)].index = LeafIndex::new(homes.iter().map(entry));
        }
    }
    streams.forget(|_| false);
    Ok(())
}
