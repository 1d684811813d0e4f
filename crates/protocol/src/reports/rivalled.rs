//! Deletes of this peer's that may rest on another's.
//!
//! A delete is issued again without the targets that a cut has deleted, since no change may name a marker of its basis. A
//! write-off can lose that rival and bring them back. So their author keeps the targets, to delete them after all. It keeps
//! all of them, since the write-off may take the new version too, and half a delete leaves a text that nobody wrote.

use crate::change::{Change, DocId, Index};
use crate::documents::Documents;
use crate::store::{Kind, Slot, Store};
use driftline_text::Version;
use serde::{Deserialize, Serialize};

const SLOT: Slot = Kind::Losses.slot(3);

/// Those of one document's deletes, as they were made.
#[derive(Serialize, Deserialize)]
pub struct Targets {
    /// By name, since damage may erase it here.
    pub doc: String,
    /// Under their first ids.
    pub ids: Version,
    /// Their rivals came after this checkpoint.
    basis: Index,
}

/// The list stays on disk until a write-off calls for it.
#[derive(Default)]
pub struct Rivalled {
    /// The write-off after which all were last taken. A start forgets it.
    taken_at: Index,
    /// Those that were kept since.
    fresh: Vec<Targets>,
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
        let ids = documents.renames.all_original(Vec::from_iter(changes.iter().flat_map(Change::targets)).into());
        let targets = Targets { doc: documents.name(doc).to_string(), ids, basis };
        store.push(SLOT, &targets);
        self.fresh.extend((self.taken_at > basis).then_some(targets));
    }

    /// Those that a write-off may have brought back, once every document has passed it.
    pub fn take_due(&mut self, store: &mut Store, documents: &Documents) -> Vec<Targets> {
        let passed = documents.progress.write_offs(self.taken_at, documents.progress.held().index);
        if let Some(write_off) = passed.last() {
            self.taken_at = write_off.index;
            self.fresh = store.load_all(SLOT);
            self.fresh.retain(|targets| targets.basis < write_off.index);
        }
        std::mem::take(&mut self.fresh)
    }
}
