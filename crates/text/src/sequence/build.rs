//! Making a sequence out of runs that nobody vouches for, and checking one.

use super::index::Entry;
use super::leaf::{self, FULL_BYTES, FULL_RUNS, Leaf};
use super::run::{self, KEY_LIMIT, Run};
use super::tree::Tree;
use super::{MAX_BYTES, Place, Sequence, Streams};
use crate::{Error, utf8};

impl Sequence {
    /// `streams` has every slot that the runs name, with nothing in it but its id and how far it has written.
    pub fn build(streams: Streams, runs: impl IntoIterator<Item = Run>, text: &str) -> Result<Sequence, Error> {
        let known = |name, len: u64| {
            let stream = streams.slots().get(run::slot(name));
            stream.is_some_and(|stream| len > 0 && run::counter(name).saturating_add(len) <= stream.next)
        };
        let (mut merged, mut live) = (Vec::new(), 0usize);
        for run in runs {
            if !known(run.name, run.len) || !(run.is_live() || known(run.deleted_by, 1)) || run.key > KEY_LIMIT {
                return Err(Error::Corrupt("a run is out of bounds"));
            }
            live = live.saturating_add(run.live());
            run::push(&mut merged, run);
        }
        if live != utf8::count(text) || text.len() > MAX_BYTES {
            return Err(Error::Corrupt("the runs do not fit the text"));
        }
        Sequence::from_leaves(streams, Leaf::cut(merged, text, FULL_RUNS, FULL_BYTES))
    }

    fn from_leaves(mut streams: Streams, mut leaves: Vec<Leaf>) -> Result<Sequence, Error> {
        let mut spans = Vec::new();
        for (number, leaf) in leaves.iter().enumerate() {
            spans.extend(leaf.runs().iter().map(|run| (run.name, run.len, number)));
        }
        spans.sort_unstable_by_key(|&(name, ..)| name);
        if spans.windows(2).any(|pair| pair[0].0 + pair[0].1 > pair[1].0) {
            return Err(Error::Corrupt("an id is used twice"));
        }
        for (name, _, leaf) in spans {
            streams[run::slot(name)].index.append(run::counter(name), leaf);
        }
        let mut markers = 0;
        for run in leaves.iter().flat_map(|leaf| leaf.runs().into_owned()).filter(|run| !run.is_live()) {
            streams[run::slot(run.deleted_by)].markers += run.len;
            markers += run.len;
        }
        streams.forget(|_| false);
        let tree = Tree::new(leaves.iter().map(Leaf::summary).collect());
        let live_bytes = leaves.iter().map(|leaf| leaf.text.len()).sum();
        leaves.iter_mut().for_each(Leaf::close);
        leaves.shrink_to_fit();
        let (finger, finger_start) = (Place::START, None);
        Ok(Sequence { streams, leaves, tree, finger, finger_start, live_bytes, markers, generation: 0 })
    }

    /// Works out again everything that is cached, and panics if any of it differs.
    pub fn check_invariants(&self) {
        self.tree.check_invariants();
        let (mut names, mut markers) = (Vec::new(), vec![0; self.streams.slots().len()]);
        for (number, leaf) in self.leaves.iter().enumerate() {
            assert_eq!(leaf.summary(), self.tree.summary(number));
            assert_eq!(leaf.summary().live as usize, utf8::count(&leaf.text));
            assert!(leaf.run_count() <= leaf::MAX_RUNS && leaf.text.len() <= leaf::MAX_BYTES);
            for run in leaf.runs().iter() {
                assert!(run.len > 0 && run::counter(run.name) + run.len <= self.streams[run::slot(run.name)].next);
                if !run.is_live() {
                    markers[run::slot(run.deleted_by)] += run.len;
                }
                let index = &self.streams[run::slot(run.name)].index;
                for counter in [run::counter(run.name), run::counter(run.name) + run.len - 1] {
                    assert_eq!(index.at(counter).map(Entry::leaf), Some(number));
                }
                names.push((run.name, run.len, number));
            }
        }
        names.sort_unstable();
        assert!(names.windows(2).all(|pair| pair[0].0 + pair[0].1 <= pair[1].0));
        names.dedup_by_key(|(name, _, leaf)| (run::slot(*name), *leaf));
        assert_eq!(names.len(), self.streams.slots().iter().map(|stream| stream.index.entries().count()).sum());
        assert!(self.streams.slots().iter().map(|stream| stream.markers).eq(markers.iter().copied()));
        assert_eq!(self.markers, markers.iter().sum());
        assert_eq!(self.live_bytes, self.text().len());
        let before = self.leaves[self.finger.leaf].runs()[..self.finger.run].iter().map(Run::live).sum();
        assert_eq!(self.finger.before, before);
        assert!(self.finger_start.is_none_or(|start| start == self.tree.start(self.finger.leaf)));
    }
}
