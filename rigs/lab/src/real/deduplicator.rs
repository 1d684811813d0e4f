//! Keeps a record small. What all of a host's peers say alike is written once, and as a difference from the last.

use super::record_file::{HostEntry, RecordFile};
use crate::scenario::Layout;
use anyhow::{Context, Result};
use driftline_protocol::change::Index;
use driftline_protocol::time::Time;
use driftline_text::{Span, Version};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use std::hash::{BuildHasher, Hash};
use std::sync::{Arc, Mutex, MutexGuard};

/// Turns one sorted list into the next.
#[derive(Serialize, Deserialize)]
pub struct Difference<T> {
    /// Places in the earlier list.
    gone: Vec<usize>,
    come: Vec<T>,
}

impl<T: Copy + Ord> Difference<T> {
    fn between(earlier: &[T], later: &[T]) -> Difference<T> {
        let gone = (0..earlier.len()).filter(|&place| later.binary_search(&earlier[place]).is_err()).collect();
        Difference { gone, come: later.iter().filter(|item| earlier.binary_search(item).is_err()).copied().collect() }
    }

    pub fn apply(&self, list: &mut Vec<T>) {
        let (mut gone, mut places) = (self.gone.iter().copied().peekable(), 0..);
        list.retain(|_| places.next().is_some_and(|place| gone.next_if_eq(&place).is_none()));
        list.extend(&self.come);
        list.sort();
    }
}

struct Series<T> {
    /// Two peers that differ about one number hash differently, so the checker gets both.
    seen: FxHashSet<u64>,
    last: Vec<T>,
}

impl<T: Copy + Ord> Series<T> {
    fn new() -> Mutex<Series<T>> {
        Mutex::new(Series { seen: FxHashSet::default(), last: Vec::new() })
    }

    fn step_to(&mut self, mut list: Vec<T>) -> Difference<T> {
        list.sort();
        let earlier = std::mem::replace(&mut self.last, list);
        Difference::between(&earlier, &self.last)
    }
}

pub struct Deduplicator<'a> {
    numbers: FxHashMap<&'a str, usize>,
    cuts: Mutex<Series<Span>>,
    epochs: Mutex<Series<(usize, Index)>>,
    discards: Mutex<FxHashMap<(Arc<str>, Index), Time>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no peer runner panics")
}

fn hash(value: impl Hash) -> u64 {
    FxBuildHasher.hash_one(value)
}

impl Deduplicator<'_> {
    pub fn new(layout: &Layout) -> Deduplicator<'_> {
        let numbers = layout.peers.iter().map(|runner| runner.name.as_str()).zip(0..).collect();
        Deduplicator { numbers, cuts: Series::new(), epochs: Series::new(), discards: Mutex::default() }
    }

    pub fn cut(&self, record_file: &RecordFile, checkpoint: Index, cut: &Version) {
        let (hash, mut cuts) = (hash((checkpoint, cut)), lock(&self.cuts));
        if cuts.seen.insert(hash) {
            record_file.note(&HostEntry::Cut { checkpoint, spans: cuts.step_to(cut.spans().collect()) });
        }
    }

    pub fn epoch(&self, record_file: &RecordFile, epoch: u64, members: &[(String, Index)]) -> Result<()> {
        let (hash, mut epochs) = (hash((epoch, members)), lock(&self.epochs));
        if epochs.seen.insert(hash) {
            let number = |name: &str| self.numbers.get(name).copied().with_context(|| format!("{name} is no peer"));
            let members = members.iter().map(|(name, admitted)| Ok((number(name)?, *admitted)));
            record_file.note(&HostEntry::Epoch { epoch, members: epochs.step_to(members.collect::<Result<_>>()?) });
        }
        Ok(())
    }

    /// Whether no peer here is known to have discarded those markers sooner.
    pub fn is_first_discard(&self, doc: &Arc<str>, checkpoint: Index, at: Time) -> bool {
        let mut discards = lock(&self.discards);
        let first = discards.entry((doc.clone(), checkpoint)).or_insert(Time::NEVER);
        at < std::mem::replace(first, at.min(*first))
    }
}
