//! One document of a peer: a base and a journal, and what its history has been told of them.

use super::truth::Truth;
use driftline_protocol::change::{Change, Index};
use driftline_protocol::chronicle::{Erasure, Recording, Shown};
use driftline_protocol::identity::PeerId;
use driftline_text::{Document, Id};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Default)]
pub struct Store {
    pub base: Document,
    pub level: Index,
    pub journal: Vec<Change>,
}

impl Store {
    pub fn recording(&self) -> Recording {
        Recording::of(&self.base, &self.journal, self.level)
    }

    pub fn view(&self) -> Document {
        let mut view = self.base.clone();
        self.journal.iter().flat_map(|it| &it.edits).for_each(|edit| _ = view.apply(edit));
        view
    }

    pub fn tips(&self) -> Vec<Id> {
        let last = self.journal.iter().map(|it| (it.span().start.stream, it.span().start.plus(it.span().len - 1)));
        BTreeMap::from_iter(last).into_values().collect()
    }
}

/// For how many showings the files have the times, and the chapters.
#[derive(Clone, Copy, Default)]
pub struct Reach {
    pub dated: usize,
    pub told: usize,
}

#[derive(Default)]
pub struct Model {
    pub name: Arc<str>,
    pub store: Store,
    /// What a crash leaves: the same edits, without the compactions since the last flush.
    pub durable: Store,
    pub checkpoint: Index,
    pub counters: [u64; 4],
    /// The code point of the next character.
    pub typed: u32,
    pub exists: bool,
    /// For each author who is typing keys: the first character, and the time of the last.
    pub bursts: [Option<(u32, u64)>; 3],
    pub erasure: Erasure,
    pub is_trashed: bool,
    /// A compaction has told all its changes in this run.
    pub is_all_told: bool,
    /// How many showings have been handed over in a `Shown`, and how many of them each store can no longer give.
    pub told: usize,
    pub compacted: usize,
    pub flushed: usize,
    pub written: Reach,
    pub synced: Reach,
    /// The time of each `Shown`, and how many showings it had.
    pub tellings: Vec<(u64, usize)>,
    pub truth: Truth,
}

impl Model {
    /// Each patch has a position, and how many characters it deletes and types.
    pub fn change(&mut self, document: &mut Document, author: usize, patches: &[[usize; 3]]) -> Change {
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
            let text = String::from_iter((first..self.typed).filter_map(char::from_u32));
            change.edits.extend((!text.is_empty()).then(|| document.insert(id, position, &text).unwrap()));
            id = change.span().end();
        }
        (self.counters[author], self.exists) = (id.counter, true);
        change
    }

    pub fn shown(&mut self, now_ms: u64) -> Shown {
        self.told = self.truth.shown.len();
        self.tellings.push((now_ms, self.told));
        let (doc, copy, reach, erasure) =
            (self.name.clone(), self.store.recording(), self.store.level, self.erasure.clone());
        Shown { doc, copy, next: None, reach, erasure, may_predate_orders: false }
    }
}
