//! The sampled edits that one peer has yet to show.
//!
//! A peer that is away for days is owed hundreds of thousands, so they cannot all be looked for whenever a document
//! grows. A stream's edits to one document appear in order, and only the first of each is looked for. Should one ever
//! overtake another, it would be measured as later than it was, never as earlier.

use crate::delay::Pair;
use driftline_text::Span;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::sync::Arc;

/// A sampled pair, and the edit to look for.
pub struct Probe {
    pub pair: Pair,
    pub doc: usize,
    pub ids: Span,
}

/// For each document, one queue for each stream. None is empty.
#[derive(Default)]
pub struct Probes(FxHashMap<Arc<str>, Vec<VecDeque<Probe>>>);

impl Probes {
    /// Those of one stream must be added in order.
    pub fn add(&mut self, doc: &Arc<str>, probe: Probe) {
        let queues = self.0.entry(doc.clone()).or_default();
        match queues.iter_mut().find(|queue| queue[0].ids.start.stream == probe.ids.start.stream) {
            Some(queue) => queue.push_back(probe),
            None => queues.push(VecDeque::from([probe])),
        }
    }

    /// For one that was taken last, and that a crash has taken from the peer again.
    pub fn put_back(&mut self, doc: &Arc<str>, probe: Probe) {
        let stream = probe.ids.start.stream;
        self.add(doc, probe);
        let queues = self.0.get_mut(doc).into_iter().flatten();
        queues.filter(|queue| queue[0].ids.start.stream == stream).for_each(|queue| queue.rotate_right(1));
    }

    pub fn documents(&self) -> impl Iterator<Item = &Arc<str>> {
        self.0.keys()
    }

    /// This name, if any probe waits for that document.
    pub fn document(&self, doc: &str) -> Option<&Arc<str>> {
        self.0.get_key_value(doc).map(|(doc, _)| doc)
    }

    /// Hands over those of `doc` that the peer now `shows`.
    pub fn take_shown(&mut self, doc: &str, shows: impl Fn(Span) -> bool, mut take: impl FnMut(Probe)) {
        let Some(queues) = self.0.get_mut(doc) else { return };
        queues.retain_mut(|queue| {
            std::iter::from_fn(|| queue.pop_front_if(|probe| shows(probe.ids))).for_each(&mut take);
            !queue.is_empty()
        });
        if queues.is_empty() {
            self.0.remove(doc);
        }
    }

    pub fn into_unshown(self) -> impl Iterator<Item = Probe> {
        self.0.into_values().flatten().flatten()
    }
}
