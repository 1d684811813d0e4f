//! This peer's deletes that were issued again, kept in case a write-off takes them.
//!
//! The author is then often the only one who knows the targets, and deletes them after all. It keeps all of a delete's
//! targets, since half a delete leaves a text that nobody wrote.
//!
//! An edit that only deletes is thus whole after any write-off, and is never named as lost. One that also inserts, or is
//! followed by typing, is done again only if that new text is still there.

use crate::change::{Change, DocId, Index};
use crate::documents::Documents;
use crate::first::First;
use crate::recovery::Redo;
use crate::store::{Kind, Slot, Store};
use driftline_text::{Span, Version};
use serde::{Deserialize, Serialize};

const SLOT: Slot = Kind::Losses.slot(3);

/// One document's deletes, as they were made.
#[derive(Serialize, Deserialize)]
struct Deletes {
    redos: Vec<Redo>,
    /// Their rivals came after this checkpoint.
    basis: Index,
    /// The first ids of the edits that do nothing else.
    plain: First<Version>,
}

/// The list stays on disk until a write-off calls for it.
#[derive(Default)]
pub struct Rivalled {
    /// The write-off after which all were last taken. A start forgets it.
    taken_at: Index,
    /// Those that were kept since.
    fresh: Vec<Redo>,
}

impl Rivalled {
    pub(super) fn load(store: &mut Store) -> Rivalled {
        let _costs_nothing_unless_the_rival_is_lost_too = store.close_holes(SLOT);
        Rivalled::default()
    }

    /// For own changes, as they were stranded, that the fleet's copy holds again.
    pub(super) fn keep(&mut self, store: &mut Store, documents: &Documents, doc: DocId, changes: &[Change]) {
        let deletes = changes.iter().filter(|change| change.targets().next().is_some());
        let Some(basis) = deletes.map(|change| change.basis).min() else { return };
        let (redos, plain) = Redo::of(documents.identity(doc), changes);
        let deletes = Deletes { redos, basis, plain: documents.renumberings.all_first(plain) };
        store.push(SLOT, &deletes);
        if self.taken_at > basis {
            self.fresh.extend(deletes.redos);
        }
    }

    /// The first ids of the edits that only delete, and so are whole again after any write-off.
    pub(super) fn deletes(&self, store: &mut Store) -> First<Version> {
        store.load_all::<Deletes>(SLOT).iter().flat_map(|deletes| deletes.plain.0.spans().map(First)).collect()
    }

    /// All that those in the document with this identity were meant to delete.
    pub fn targets_in(store: &mut Store, identity: &str) -> Version {
        let redos = store.load_all::<Deletes>(SLOT).into_iter().flat_map(|deletes| deletes.redos);
        Vec::from_iter(redos.filter(|it| it.doc == identity).flat_map(|it| Vec::from_iter(it.targets.spans()))).into()
    }

    /// Whether the edit that was saved with these ids is one of those.
    pub fn is_made_anew(&self, store: &mut Store, ids: First<Span>) -> bool {
        self.deletes(store).covers(ids)
    }

    /// Those that a write-off may have brought back, once every document has passed it.
    pub fn take_due(&mut self, store: &mut Store, documents: &Documents) -> Vec<Redo> {
        let passed = documents.progress.write_offs(self.taken_at, documents.progress.held().index);
        if let Some(write_off) = passed.last() {
            self.taken_at = write_off.index;
            let earlier = store.load_all::<Deletes>(SLOT).into_iter().filter(|it| it.basis < write_off.index);
            self.fresh = earlier.flat_map(|deletes| deletes.redos).collect();
        }
        std::mem::take(&mut self.fresh)
    }
}
