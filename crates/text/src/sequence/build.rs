//! Making a sequence out of runs that nobody vouches for, and checking one.

use super::chunk::Entry;
use super::index::Index;
use super::leaf::{self, FULL_BYTES, FULL_RUNS, Leaf};
use super::run::{self, LOWEST, Run};
use super::tree::{Summary, Tree};
use super::{MAX_BYTES, Place, Sequence, Streams};
use crate::{Error, utf8};
use std::collections::VecDeque;

impl Sequence {
    /// `streams` has every slot that the runs name, with nothing in it but its id and how far it has written. No key
    /// may be above `clock`.
    pub fn build(mut streams: Streams, runs: Vec<Run>, text: &str, clock: u64) -> Result<Sequence, Error> {
        let known = |name, len: u64| {
            let stream = streams.slots().get(run::slot(name));
            stream.is_some_and(|stream| len > 0 && run::counter(name).saturating_add(len) <= stream.next)
        };
        let sound = |run: &Run| {
            known(run.name, run.len)
                && (run.is_live() || known(run.deleted_by, 1))
                && (run.key == LOWEST || run.key.saturating_add(run.len - 1) <= clock)
        };
        if !runs.iter().all(sound) {
            return Err(Error::Corrupt("a run is out of bounds"));
        }
        if runs.iter().map(Run::live).fold(0, usize::saturating_add) != utf8::count(text) || text.len() > MAX_BYTES {
            return Err(Error::Corrupt("the runs do not fit the text"));
        }

        let (mut leaves, mut order, mut homes) = (Vec::new(), Vec::new(), Vec::with_capacity(runs.len()));
        leaf::cut(runs.iter().copied(), text, FULL_RUNS, FULL_BYTES, |runs, text| {
            homes.extend(runs.iter().map(|run| (run.name, run.len, leaves.len())));
            order.push((leaves.len() as u32, Summary::of(runs, text)));
            leaves.push(Leaf::new(runs, text));
        });
        homes.sort_unstable_by_key(|&(name, ..)| name);
        if homes.windows(2).any(|pair| pair[0].0 + pair[0].1 > pair[1].0) {
            return Err(Error::Corrupt("an id is used twice"));
        }
        for homes in homes.chunk_by(|a, b| run::slot(a.0) == run::slot(b.0)) {
            let entries = homes.iter().map(|&(name, _, leaf)| Entry { counter: run::counter(name), leaf });
            streams[run::slot(homes[0].0)].index = Index::new(entries.collect());
        }
        for run in runs.iter().filter(|run| !run.is_live()) {
            streams[run::slot(run.deleted_by)].markers += run.len;
        }
        streams.forget(|_| false);
        leaves.shrink_to_fit();
        Ok(Sequence::assemble(streams, leaves, order))
    }

    /// Builds it again from its runs and text, trusting nothing else.
    pub fn rebuild(mut self, clock: u64) -> Result<Sequence, Error> {
        let (mut runs, text) = (Vec::new(), self.text());
        self.for_each_run(|run| runs.push(*run));
        for stream in self.streams.slots_mut() {
            (stream.markers, stream.index) = Default::default();
        }
        Sequence::build(self.streams, runs, &text, clock)
    }

    pub(super) fn assemble(streams: Streams, leaves: Vec<Leaf>, order: Vec<(u32, Summary)>) -> Sequence {
        Sequence {
            live_bytes: leaves.iter().map(|leaf| leaf.text.len()).sum(),
            markers: streams.slots().iter().map(|stream| stream.markers).fold(0, u64::wrapping_add),
            streams,
            leaves,
            tree: Tree::new(order),
            opened: VecDeque::new(),
            finger: Place::START,
            finger_start: None,
            generation: 0,
        }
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
