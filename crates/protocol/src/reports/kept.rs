//! The characters of this peer's that a write-off covers, and is known to have kept.
//!
//! A write-off names all the ids that it may have taken. Once an edit's text has been deleted and purged, no copy shows
//! whether it was among those. So the peer looks as soon as it holds the write-off's checkpoint. It has not acknowledged
//! that yet, so no later delete has been purged.

use super::log::ReportLog;
use super::losses::Losses;
use super::rivalled::Rivalled;
use crate::change::{DocId, Index};
use crate::documents::Documents;
use crate::env::Env;
use crate::first::First;
use crate::store::{Kind, Slot, Store};
use driftline_text::{Document, Span, Version};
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

    /// The ids of the write-offs up to `at` that not every document has passed yet.
    pub(super) fn unpassed(&self, documents: &Documents, at: Index) -> Version {
        documents.progress.write_offs(self.through, at).iter().flat_map(|it| it.ids.spans()).collect()
    }

    /// Whether every write-off up to `at` that covers the edit has kept it.
    pub(super) fn has(&self, documents: &Documents, ids: First<Span>, at: Index) -> bool {
        let later = documents.progress.write_offs(self.through, at);
        self.characters.touches(ids) && !later.iter().any(|it| it.ids.touches(documents.renumberings.current(ids)))
    }

    /// What the next look will find in a document that has passed a write-off ahead of the others.
    pub(super) fn ahead(&self, env: &mut Env, documents: &mut Documents, doc: DocId) -> First<Version> {
        let is_ahead = !documents.progress.write_offs(self.through, documents.shown(doc).index).is_empty();
        let copy = is_ahead.then(|| copy_of(env, documents, doc)).flatten();
        copy.map(|copy| characters_of(documents, &copy)).unwrap_or_default()
    }

    /// It loads only the documents in which a report or a retry would otherwise be in doubt.
    pub(super) fn look(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        log: &mut ReportLog,
        losses: &Losses,
        rivalled: &Rivalled,
    ) {
        let passed = documents.progress.write_offs(self.through, documents.progress.held().index);
        let Some(through) = passed.last().map(|it| it.index) else { return };
        let own = Version::from_iter(passed.iter().flat_map(|it| it.ids.spans()).filter(|&it| documents.is_ours(it)));
        let first = documents.renumberings.all_first(own.clone());
        let mut reports = log.read(&mut env.store, documents);
        reports.retain(|it| first.touches(First(it.ids)));
        let mut docs = BTreeSet::from_iter(reports.iter().filter_map(|it| documents.catalog.find(&it.doc)));
        docs.extend(documents.catalog.docs().filter(|&doc| own.spans().any(|it| losses.is_in_doubt(doc, it))));

        let mut characters = self.characters.without(&first);
        for doc in docs {
            let Some(copy) = copy_of(env, documents, doc) else { continue };
            characters.merge(&First(characters_of(documents, &copy).0.intersection(&first.0)));
            let deletes = reports.iter().filter(|it| it.text.is_empty() && it.doc == **documents.identity(doc));
            let deletes = deletes.map(|it| (First(it.ids), &it.targets[..]));
            log.note_undone(&mut env.store, documents, rivalled, (doc, &copy), deletes);
        }
        *self = Kept { through, characters };
        env.store.save(SLOT, self);
    }
}

fn copy_of(env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<Document> {
    documents.presence(doc).has_come().then(|| documents.fleet_copy(env, doc)).flatten()
}

/// Live or deleted.
fn characters_of(documents: &Documents, copy: &Document) -> First<Version> {
    documents.renumberings.all_first(copy.rivals(|_| true).present)
}
