//! Finding each stranded change a place on a newer copy of its document.

use super::reconstruct::guess_old_copy;
use crate::change::{Change, DocId};
use crate::documents::Documents;
use crate::documents::stranded::{self, Fidelity, StrandedDoc};
use crate::store::Store;
use driftline_text::{Carrying, Document, Outcome, Version, live_ids, reordered_with, unmoored};

/// Stranded changes, as they were applied to a newer copy.
#[derive(Default)]
pub(super) struct Reanchored {
    /// Each with new anchors and a new basis, and what that did to it.
    pub(super) changes: Vec<(Change, Outcome)>,
    /// What now stands in another order than it did in the old copy, which only another carrier can have caused.
    pub(super) reordered: Version,
    /// What had moved, but stands where the old copy has shown it since. What was typed on from there goes nowhere.
    pub(super) in_place: Version,
}

/// What the text engine needs to know of a document's stranded changes.
pub(super) fn carrying(store: &mut Store, documents: &Documents, doc: DocId) -> Carrying {
    let StrandedDoc { ids, provenance, .. } = &documents.stranded[doc];
    Carrying {
        settled: Version::clone(&documents.level(doc).cut),
        carried: ids.clone(),
        arrivals: stranded::changes(store, doc).iter().map(Change::span).collect(),
        seen: provenance.seen.clone(),
        neighbours: provenance.neighbours.clone(),
        is_private: false,
    }
}

/// Applies `changes` to `copy`, each where it stood in the old copy. One that moved before stays moved. One that has no
/// place is left out. It writes nothing.
pub(super) fn reanchor(
    store: &mut Store,
    documents: &Documents,
    doc: DocId,
    copy: &mut Document,
    changes: &[Change],
    carrying: &mut Carrying,
) -> Reanchored {
    let (mut old, mut changes) = (stranded::old_copy(store, doc), Vec::from_iter(changes));
    let (provenance, basis) = (&documents.stranded[doc].provenance, documents.level(doc).index);
    let mut apply = |old: &Document, changes: &[&Change], copy: &mut Document| {
        let edits = Vec::from_iter(changes.iter().flat_map(|change| change.edits.iter().cloned()));
        copy.reanchor(old, &edits, carrying).ok()
    };
    let applied = (provenance.fidelity == Fidelity::Exact).then(|| apply(&old, &changes, copy)).flatten();
    let is_true = applied.is_some();
    let applied = applied.or_else(|| {
        old = guess_old_copy(copy, &mut changes, &old);
        apply(&old, &changes, copy)
    });
    let Some(applied) = applied else { return Reanchored::default() };
    // Of changes that this peer merely holds, their authors compare with the old copies that they saw.
    let reordered =
        if provenance.must_show || documents.has_stranded_own(doc) { copy.reordered(&old) } else { Version::default() };
    let mut in_place = Version::default();
    if is_true && !provenance.moved.is_empty() && documents.has_stranded_own(doc) {
        // What was typed on from a character goes where that goes, even if both have been deleted since.
        let mut shifted = reordered_with(&old, copy, &provenance.moved);
        // But text has not moved by passing what is deleted in both copies: a refresh keeps that order, and a re-issue does not.
        let mut text = live_ids(&old);
        text.merge(&live_ids(copy));
        shifted = shifted.without(&text);
        shifted.merge(&reordered_with(&old, copy, &provenance.moved.intersection(&text)));
        in_place = provenance.moved.without(&unmoored(&old, copy, &documents.stranded[doc].ids)).without(&shifted);
    }
    let mut applied = applied.into_iter();
    let regroup = |change: &Change| {
        let (edits, outcomes): (_, Vec<_>) = applied.by_ref().take(change.edits.len()).unzip();
        let has_moved = [&reordered, &provenance.moved].iter().any(|ids| ids.touches(change.span()));
        (Change { basis, edits }, if has_moved { Outcome::Moved } else { Outcome::of_all(&outcomes) })
    };
    Reanchored { changes: changes.into_iter().map(regroup).collect(), reordered, in_place }
}
