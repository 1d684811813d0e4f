//! The characters of this peer's that a write-off covers, and is known to have kept.
//!
//! A write-off names all the ids that it may have taken. Once an edit's text has been deleted and purged, no copy shows
//! whether it was among those. So the peer looks as soon as it holds the write-off's checkpoint. It has not acknowledged
//! that yet, so no later delete has been purged.

use super::log::ReportLog;
use super::losses::Losses;
use crate::change::{DocId, Index};
use crate::documents::Documents;
use crate::env::Env;
use crate::first::First;
use crate::store::{Kind, Slot, Store};
use driftline_text::{Span, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const SLOT: Slot = Kind::Losses.slot(14);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Kept {
    /// The last write-off that has been looked at.
    through: Index,
    characters: First<Version>,
}

impl Kept {
    /// If it is damaged, the peer looks again, and finds what has not been purged since.
    pub(super) fn load(store: &mut Store) -> Kept {
        store.try_load(SLOT).inspect_err(|_| store.delete(SLOT)).ok().flatten().unwrap_or_default()
    }

    /// Whether every write-off that covers the edit has kept it.
    pub(super) fn has(&self, documents: &Documents, ids: First<Span>) -> bool {
        let later = documents.progress.write_offs(self.through, documents.progress.newest().index);
        self.characters.touches(ids) && !later.iter().any(|it| it.ids.touches(documents.renumberings.current(ids)))
    }

    /// What the next look will find in a document that has passed a write-off ahead of the others.
    pub(super) fn ahead(&self, env: &mut Env, documents: &mut Documents, doc: DocId) -> First<Version> {
        let is_ahead = !documents.progress.write_offs(self.through, documents.shown(doc).index).is_empty();
        if is_ahead { characters_of(env, documents, doc) } else { First::default() }
    }

    /// It loads only the documents in which a report or a retry would otherwise be in doubt.
    pub(super) fn look(&mut self, env: &mut Env, documents: &mut Documents, log: &mut ReportLog, losses: &Losses) {
        let passed = documents.progress.write_offs(self.through, documents.progress.held().index);
        let Some(through) = passed.last().map(|it| it.index) else { return };
        let own = Version::from_iter(passed.iter().flat_map(|it| it.ids.spans()).filter(|&it| documents.is_ours(it)));
        let first = documents.renumberings.all_first(own.clone());
        let reports = log.read(&mut env.store, documents).into_iter().filter(|it| first.touches(First(it.ids)));
        let mut docs = BTreeSet::from_iter(reports.filter_map(|it| documents.catalog.find(&it.doc)));
        docs.extend(documents.catalog.docs().filter(|&doc| own.spans().any(|it| losses.is_in_doubt(doc, it))));

        let mut characters = self.characters.without(&first);
        for doc in docs {
            characters.merge(&First(characters_of(env, documents, doc).0.intersection(&first.0)));
        }
        *self = Kept { through, characters };
        env.store.save(SLOT, self);
    }
}

/// Live or deleted.
fn characters_of(env: &mut Env, documents: &mut Documents, doc: DocId) -> First<Version> {
    let copy = documents.presence(doc).has_come().then(|| documents.fleet_copy(env, doc)).flatten();
    documents.renumberings.all_first(copy.map(|copy| copy.rivals(|_| true).present).unwrap_or_default())
}
