//! This peer's live changes that still need a report, or the last look that makes it final. They are kept apart from the journal, because a compaction or a
//! new base may take them out of that before the peer has caught up enough to judge them.

use crate::change::{Change, DocId, Index};
use crate::documents::Documents;
use crate::store::{Kind, Store};
use driftline_text::{Edit, OwnSide, Version};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Changes to one document, and the edits that are no rivals of theirs.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Batch {
    pub(super) changes: Vec<Change>,
    pub(super) own_side: OwnSide,
}

/// Which look the changes of a batch are to have next.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Look {
    /// As soon as their document holds a checkpoint from after the admission.
    First,
    /// Once it holds a cut that has them.
    Last,
}

/// What stays in memory about one document's batches. A start forgets it, and takes a first look again.
struct Awaiting {
    look: Look,
    /// A look is due once a cut has any of these.
    ids: Version,
    /// The document's level when none of them was found in its cut.
    uncut_at: Index,
}

impl Awaiting {
    fn new(look: Look) -> Awaiting {
        Awaiting { look, ids: Version::default(), uncut_at: Index(0) }
    }
}

/// The documents that have batches on disk.
pub(super) struct Unreported(BTreeMap<DocId, Awaiting>);

impl Unreported {
    pub(super) fn load(store: &mut Store) -> Unreported {
        let docs = store.numbers(Kind::Unreported).into_iter();
        Unreported(docs.map(|number| (DocId(number), Awaiting::new(Look::First))).collect())
    }

    pub(super) fn docs(&self) -> impl Iterator<Item = DocId> + '_ {
        self.0.keys().copied()
    }

    pub(super) fn contains(&self, doc: DocId) -> bool {
        self.0.contains_key(&doc)
    }

    pub(super) fn awaits_a_first_look(&self) -> bool {
        self.0.values().any(|it| it.look == Look::First)
    }

    /// The documents that are whole, and have come far enough for a look.
    pub(super) fn due(&mut self, documents: &Documents) -> Vec<DocId> {
        let is_due = |doc, it: &mut Awaiting| {
            let level = documents.level(doc);
            let has_caught_up = it.look == Look::First && level.index >= documents.progress.admitted();
            let is_cut = level.index > it.uncut_at && level.cut.overlaps(&it.ids);
            if !is_cut {
                it.uncut_at = level.index;
            }
            has_caught_up || is_cut
        };
        self.0.iter_mut().filter_map(|(&doc, it)| (documents.is_whole(doc) && is_due(doc, it)).then_some(doc)).collect()
    }

    /// Keeps those of the changes that are this peer's own. They must be alive.
    pub(super) fn keep(&mut self, store: &mut Store, documents: &Documents, doc: DocId, mut batch: Batch, look: Look) {
        batch.changes.retain(|change| documents.is_ours(change.span()));
        if !batch.changes.is_empty() {
            let it = self.0.entry(doc).or_insert(Awaiting::new(look));
            it.ids.extend(batch.changes.iter().map(Change::span));
            (it.look, it.uncut_at) = (if look == Look::First { look } else { it.look }, Index(0));
        }
        // Its own side bears on earlier batches too.
        if let Some(it) = self.0.get_mut(&doc) {
            // A cut that has a shipmate's delete, and not yet the change, is worth a look before the marker goes.
            let deletes = batch.own_side.deletes().map(Edit::span);
            it.ids.extend(deletes.filter(|&span| !documents.is_ours(span) && !documents.level(doc).cut.touches(span)));
            store.push(Kind::Unreported.slot(doc.0), &batch);
        }
    }

    /// All of a document's batches as one. A change is judged as it was first kept, before a carrier gave it new anchors.
    pub(super) fn read(&self, store: &mut Store, doc: DocId) -> Batch {
        let mut all = Batch::default();
        for batch in store.load_all::<Batch>(Kind::Unreported.slot(doc.0)) {
            all.changes.extend(batch.changes);
            all.own_side.merge(batch.own_side);
        }
        let mut seen = BTreeSet::new();
        all.changes.retain(|change| seen.insert(change.span().start));
        all
    }

    /// The caller deletes its slot.
    pub(super) fn forget(&mut self, doc: DocId) {
        self.0.remove(&doc);
    }
}
