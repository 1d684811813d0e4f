//! A revoked peer's edits that this peer has taken out of a document, with all that it takes to make them again.

use crate::change::Change;
use crate::identity::PeerId;
use crate::store::{Kind, Slot, Store};
use driftline_text::{Document, Span, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const SLOT: Slot = Kind::Losses.slot(40);

/// What one revoked author had done to one document.
#[derive(Clone, Serialize, Deserialize)]
pub struct DroppedEdits {
    pub doc: String,
    pub author: PeerId,
    /// The ids of the changes.
    pub ids: Vec<Span>,
    /// The ids of the whole text while it had those changes, from left to right.
    pub runs: Vec<Span>,
    /// The text that they inserted, and that nobody had deleted.
    pub inserted: Vec<(Span, String)>,
    /// The characters that they deleted, other than their own.
    pub deleted: Vec<Span>,
}

/// All the [`DroppedEdits`] on this disk. Their text stays there.
pub struct DroppedList;

impl DroppedList {
    /// Damage costs no text, since the reports have that too.
    pub fn mend(store: &mut Store) {
        let _damaged = store.close_holes(SLOT);
    }

    /// In the order in which they were dropped.
    pub fn load(store: &mut Store) -> Vec<DroppedEdits> {
        store.load_each(SLOT).into_iter().flatten().collect()
    }

    /// Keeps only those that are `wanted`. Returns whether any went.
    pub fn retain(store: &mut Store, wanted: impl Fn(&DroppedEdits) -> bool) -> bool {
        let all = Self::load(store);
        let has_unwanted = !all.iter().all(&wanted);
        if has_unwanted {
            store.delete(SLOT);
            all.iter().filter(|it| wanted(it)).for_each(|it| store.push(SLOT, it));
        }
        has_unwanted
    }

    /// `copy` still has the `changes`.
    pub(super) fn add(store: &mut Store, doc: &str, changes: &[Change], copy: &Document) {
        let author_of = |change: &Change| PeerId::author_of(change.span().start.stream);
        for author in BTreeSet::from_iter(changes.iter().map(author_of)) {
            let own = changes.iter().filter(|it| author_of(it) == author);
            let ids = Version::from(Vec::from_iter(own.clone().map(Change::span)));
            let deleted = Vec::from(Version::from(Vec::from_iter(own.flat_map(Change::targets))).without(&ids));
            let runs = copy.runs(0..copy.len());
            let text_of = |ids| copy.stretches_of(ids).into_iter().filter_map(|it| copy.slice(it).ok()).collect();
            let parts = runs.iter().flat_map(|&run| Vec::from(Version::from_iter([run]).intersection(&ids)));
            let inserted = Vec::from_iter(parts.map(|part| (part, text_of(part))));
            if !inserted.is_empty() || !deleted.is_empty() {
                store.push(SLOT, &DroppedEdits { doc: doc.into(), author, ids: ids.into(), runs, inserted, deleted });
            }
        }
    }
}
