//! Which documents matter most, when a link cannot carry them all at once. Nothing here is saved.

use crate::change::DocId;
use crate::env::{DocEvent, Effects};
use std::collections::BTreeMap;

/// Who is waiting for each document, and how busy it is.
#[derive(Default)]
pub struct Demand {
    /// How many users, neighbours further from the root and parts of this peer want it first. Never zero.
    wanted: BTreeMap<DocId, u32>,
    /// By document: how many changes have come from the rest of the fleet lately.
    heat: Vec<u32>,
}

impl Demand {
    /// Adds one reason to fetch this document before others. Only this peer's parent is told, and passes it on.
    pub fn want(&mut self, effects: &mut Effects, doc: DocId) {
        let reasons = self.wanted.entry(doc).or_default();
        *reasons += 1;
        if *reasons == 1 {
            effects.raise(DocEvent::Wanted(doc));
        }
    }

    /// Takes one such reason away.
    pub fn unwant(&mut self, effects: &mut Effects, doc: DocId) {
        let Some(reasons) = self.wanted.get_mut(&doc) else { return };
        *reasons -= 1;
        if *reasons == 0 {
            self.wanted.remove(&doc);
            effects.raise(DocEvent::Unwanted(doc));
        }
    }

    /// Whether this peer's parent is asked to send it first.
    pub fn is_wanted(&self, doc: DocId) -> bool {
        self.wanted.contains_key(&doc)
    }

    /// In order of their numbers.
    pub fn wanted(&self) -> impl Iterator<Item = DocId> + '_ {
        self.wanted.keys().copied()
    }

    /// The higher it is, the more people are likely to have the document open.
    pub fn heat(&self, doc: DocId) -> u32 {
        self.heat.get(doc.0 as usize).copied().unwrap_or(0)
    }

    /// A change to this document has come from this peer's parent, or from another site.
    pub fn warm(&mut self, doc: DocId) {
        let at = doc.0 as usize;
        self.heat.resize(self.heat.len().max(at + 1), 0);
        self.heat[at] = self.heat[at].saturating_add(1);
    }

    /// Once for each checkpoint, so that a peer which is cut off remembers what was busy.
    pub(super) fn cool(&mut self) {
        self.heat.iter_mut().for_each(|heat| *heat -= heat.div_ceil(8));
    }
}
