//! Deletes of this peer's that rest on another's.
//!
//! A delete is issued again without the targets that a cut has deleted, since no change may name a marker of its basis. A
//! write-off can lose that rival and bring them back. So their author keeps them, to delete them after all.

use crate::change::{Change, DocId, Index};
use crate::documents::{Documents, journal};
use crate::store::{Kind, Slot, Store};
use driftline_text::Version;
use serde::{Deserialize, Serialize};

const SLOT: Slot = Kind::Losses.slot(3);

/// What one document's deletes name no more.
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
        let deletes = Vec::from_iter(changes.iter().filter(|change| change.targets().next().is_some()));
        let Some(basis) = deletes.iter().map(|change| change.basis).min() else { return };
        let (spans, mut named) = (Version::from_iter(deletes.iter().map(|change| change.span())), Vec::new());
        journal::for_each(store, doc, |span| spans.touches(span), |issued| named.extend(issued.targets()));
        let ids = Version::from_iter(deletes.iter().flat_map(|change| change.targets())).without(&named.into());
        if !ids.is_empty() {
            let (doc, ids) = (documents.name(doc).to_string(), documents.renames.all_original(ids));
            let targets = Targets { doc, ids, basis };
            store.push(SLOT, &targets);
            self.fresh.extend((self.taken_at > basis).then_some(targets));
        }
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
