//! Deletes whose targets a damaged disk has lost.
//!
//! A delete that is issued again can only name what the fleet's copy has. If a target is missing and no cut covers it, it
//! was not purged: it was lost here, and may yet come from a peer that is away. The rest of the change cannot wait for
//! that, so this peer remembers the target, and deletes it if it ever arrives.

use super::Library;
use crate::change::{Change, DocId};
use crate::store::{Kind, Slot, Store};
use driftline_text::{Edit, Splice, Version};
use std::cmp::Reverse;
use std::collections::BTreeMap;

const SLOT: Slot = Kind::Losses.slot(2);

/// The targets, by document, under their first ids.
pub struct Unfinished(BTreeMap<DocId, Version>);

impl Unfinished {
    pub fn load(store: &mut Store) -> Unfinished {
        Unfinished(store.try_load(SLOT).inspect_err(|_| store.delete(SLOT)).ok().flatten().unwrap_or_default())
    }

    /// After a restart its number may be another document's, or nobody's.
    pub fn forget(&mut self, store: &mut Store, doc: DocId) {
        if self.0.remove(&doc).is_some() {
            store.save(SLOT, &self.0);
        }
    }
}

impl Library {
    /// For changes, as they were made, that have just been issued again.
    pub(super) fn note_unfinished(&mut self, doc: DocId, changes: &[Change]) {
        let deletes =
            changes.iter().flat_map(|change| &change.edits).filter(|edit| matches!(edit, Edit::Delete { .. }));
        let missing = deletes.flat_map(Edit::names).collect::<Version>().without(&self.shown_ids(doc));
        if !missing.is_empty() {
            self.counts.bump("delete left unfinished");
            self.unfinished.0.entry(doc).or_default().merge(&self.renames.all_original(missing));
            self.store.save(SLOT, &self.unfinished.0);
        }
    }

    /// Deletes the targets that have arrived.
    pub(super) fn finish_deletes(&mut self) {
        for doc in self.unfinished.0.keys().copied().collect::<Vec<_>>() {
            let targets = self.renames.all_current(self.unfinished.0[&doc].clone());
            let arrived = targets.without(&targets.without(&self.have).without(&self.level(doc).cut));
            if arrived.is_empty() || !self.is_current(doc) || self.stranded.contains_key(&doc) {
                continue;
            }
            let Ok(view) = self.view(doc) else { continue };
            let mut live: Vec<_> = arrived.spans().flat_map(|ids| view.document.stretches_of(ids)).collect();
            live.sort_by_key(|stretch| Reverse(stretch.start));
            let delete = |stretch: std::ops::Range<usize>| Splice {
                position: stretch.start,
                deleted: stretch.len(),
                inserted: "".into(),
            };
            if !live.is_empty() && self.issue(doc, live.into_iter().map(delete).collect(), None).is_ok() {
                self.counts.bump("delete finished");
            }
            match self.renames.all_original(targets.without(&arrived)) {
                rest if rest.is_empty() => self.unfinished.0.remove(&doc),
                rest => self.unfinished.0.insert(doc, rest),
            };
            self.store.save(SLOT, &self.unfinished.0);
        }
    }
}
