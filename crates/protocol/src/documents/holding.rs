//! Which folders this disk holds.
//!
//! To hold a checkpoint is to hold all of it that lies in the selection. So the ids that a peer says it has include some that
//! it never saw, and only a neighbour that knows its selection may go by them.

use crate::change::DocId;
use crate::selection::Selection;
use crate::store::{Kind, Slot, Store};
use std::collections::BTreeSet;

/// It makes sense only with the held checkpoint, and is forgotten with that.
const SLOT: Slot = Kind::Progress.slot(16);
const AWAITS_NEWS: Slot = Kind::Progress.slot(21);

/// The documents that count towards the held checkpoint.
#[derive(Default)]
pub struct Holding {
    pub(super) selection: Selection,
    /// Those that have been joined lately. Each is incomplete until its base has come, though nothing is damaged.
    pub(super) arriving: BTreeSet<DocId>,
    /// Those that have been dropped. Each keeps its name and number on the disk, so that a retry still finds its receipt.
    pub(super) dropped: BTreeSet<DocId>,
    /// The selection, and all that is to be joined. It is not saved.
    pub(super) sought: Selection,
    pub(super) awaits_news: bool,
}

impl Holding {
    /// None on a new disk, or if damage has taken the record.
    pub(super) fn load(store: &mut Store) -> Option<Holding> {
        let (selection, docs): (Selection, [Vec<u32>; 2]) = store.try_load(SLOT).ok()??;
        let [arriving, dropped] = docs.map(|docs| docs.into_iter().map(DocId).collect());
        let awaits_news = store.try_load(AWAITS_NEWS).is_ok_and(|it| it == Some(true));
        Some(Holding { sought: selection.clone(), selection, arriving, dropped, awaits_news })
    }

    pub(super) fn set_awaits_news(&mut self, store: &mut Store, awaits: bool) {
        if std::mem::replace(&mut self.awaits_news, awaits) != awaits {
            store.save(AWAITS_NEWS, &awaits);
        }
    }

    /// Whether a folder has been joined, and what was written there since the held checkpoint may be yet to come.
    pub fn awaits_news(&self) -> bool {
        self.awaits_news
    }

    pub(super) fn save(&self, store: &mut Store) {
        let docs = [&self.arriving, &self.dropped].map(|docs| Vec::from_iter(docs.iter().map(|doc| doc.0)));
        store.save(SLOT, &(&self.selection, docs));
    }

    /// What is held.
    pub fn selection(&self) -> &Selection {
        &self.selection
    }

    /// What is held, and what a neighbour is asked for besides.
    pub fn sought(&self) -> &Selection {
        &self.sought
    }

    /// Whether a folder has been joined, and some of its bases may be yet to come.
    pub fn is_filling(&self) -> bool {
        !self.arriving.is_empty()
    }

    /// How many documents have been dropped, and how many are arriving.
    pub fn away(&self) -> [usize; 2] {
        [self.dropped.len(), self.arriving.len()]
    }

    /// Whether it holds every folder, and all their documents have come.
    pub fn has_all(&self) -> bool {
        self.selection.is_all() && !self.is_filling()
    }
}
