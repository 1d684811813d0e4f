//! Deletes of this peer's that may rest on another's.
//!
//! A delete is issued again without the targets that a cut has deleted, since no change may name a marker of its basis. A
//! write-off can lose that rival and bring them back. So their author keeps the targets, to delete them after all. It keeps
//! all of them, since the write-off may take the new version too, and half a delete leaves a text that nobody wrote. For an
//! author that is gone by then, its [claim](crate::ledger::Claim::spared) lists those that were left out.
//!
//! A retry of an edit that is named as lost takes effect, and would delete other text if this had done it too. So an edit that
//! only deletes is never named, and one that also inserts is not done again once it has been.

use super::losses::Losses;
use crate::change::{Change, DocId, Index};
use crate::documents::{Documents, journal};
use crate::store::{Kind, Slot, Store};
use driftline_text::{Edit, Span, Version};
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
    made_by: Edits,
}

/// Under their first ids.
#[derive(Serialize, Deserialize)]
enum Edits {
    Deletes(Version),
    Replacement(Span),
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
        let only_deletes = |change: &&Change| change.edits.iter().all(|edit| matches!(edit, Edit::Delete { .. }));
        let (deletes, replacements): (Vec<_>, Vec<_>) =
            changes.iter().filter(|change| change.targets().next().is_some()).partition(only_deletes);
        let mut keep = |changes: &[&Change], made_by| {
            let Some(basis) = changes.iter().map(|change| change.basis).min() else { return };
            let ids = documents.renames.all_original(Vec::from_iter(changes.iter().flat_map(|it| it.targets())).into());
            let targets = Targets { doc: documents.name(doc).to_string(), ids, basis, made_by };
            store.push(SLOT, &targets);
            self.fresh.extend((self.taken_at > basis).then_some(targets));
        };
        keep(&deletes, Edits::Deletes(documents.renames.all_original(deletes.iter().map(|it| it.span()).collect())));
        for change in replacements {
            keep(&[change], Edits::Replacement(documents.renames.original(change.span())));
        }
    }

    /// The first ids of the edits that only delete, and so are whole again after any write-off.
    pub(super) fn deletes(&self, store: &mut Store) -> Version {
        let mut all = Version::default();
        for targets in store.load_all::<Targets>(SLOT) {
            if let Edits::Deletes(ids) = targets.made_by {
                all.merge(&ids);
            }
        }
        all
    }

    /// Those that a write-off may have brought back, once every document has passed it.
    pub fn take_due(&mut self, store: &mut Store, documents: &Documents, losses: &Losses) -> Vec<Targets> {
        let passed = documents.progress.write_offs(self.taken_at, documents.progress.held().index);
        if let Some(write_off) = passed.last() {
            self.taken_at = write_off.index;
            self.fresh = store.load_all(SLOT);
            self.fresh.retain(|targets| targets.basis < write_off.index);
        }
        self.fresh.retain(|targets| !matches!(targets.made_by, Edits::Replacement(ids) if losses.is_void(ids)));
        std::mem::take(&mut self.fresh)
    }
}

/// Those of these changes that delete. One that also inserts has only the targets that its new version leaves to a rival, or a
/// write-off that took that version would leave neither the old text nor the new. If that is in a base, its claim has them.
pub(super) fn to_delete_again(store: &mut Store, doc: DocId, changes: &[Change]) -> Vec<Change> {
    let inserts = |change: &Change| change.edits.iter().any(|edit| matches!(edit, Edit::Insert { .. }));
    let (mut replacements, mut deletes): (Vec<_>, Vec<_>) =
        changes.iter().filter(|change| change.targets().next().is_some()).cloned().partition(inserts);
    let spans = Version::from(Vec::from_iter(replacements.iter().map(Change::span)));
    let (mut found, mut named) = (Vec::new(), Vec::new());
    let note = |issued: Change| {
        found.push(issued.span());
        named.extend(issued.targets());
    };
    journal::for_each(store, doc, |span| spans.touches(span), note);
    let (found, named) = (Version::from(found), Version::from(named));
    replacements.retain(|change| found.touches(change.span()));
    for edit in replacements.iter_mut().flat_map(|change| &mut change.edits) {
        if let Edit::Delete { targets, .. } = edit {
            *targets = Version::from(targets.to_vec()).without(&named).spans().collect();
        }
    }
    deletes.extend(replacements);
    deletes
}
