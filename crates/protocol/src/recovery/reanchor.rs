//! Finding each stranded change a place on a newer copy of its document.

use super::reconstruct::guess_old_copy;
use crate::change::{Change, DocId};
use crate::documents::stranded::{self, Fidelity, StrandedDoc};
use crate::documents::{Documents, fleet_copy_for_stranded};
use crate::env::Env;
use crate::store::Store;
use driftline_text::{Carrying, Document, Span, Version};

/// The fleet's copy, with the markers that the document's stranded changes need, and those among `more`. None if it is damaged.
pub(super) fn ground(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    more: impl FnOnce() -> Vec<Span>,
) -> Option<Document> {
    fleet_copy_for_stranded(env, documents, doc, || more().into()).map(|copy| copy.document)
}

/// What the text engine needs to know of a document's stranded changes.
pub(super) fn carrying(documents: &Documents, doc: DocId) -> Carrying {
    let StrandedDoc { ids, provenance, .. } = &documents.stranded[doc];
    let settled = Version::clone(&documents.level(doc).cut);
    Carrying { settled, carried: ids.clone(), seen: provenance.seen.clone() }
}

/// Applies `changes` to `copy`, each where it stood in the old copy, and returns them with their new anchors and basis. One
/// that has no place is left out. It writes nothing.
pub(super) fn reanchor<'a>(
    store: &mut Store,
    documents: &Documents,
    doc: DocId,
    copy: &mut Document,
    changes: impl IntoIterator<Item = &'a Change>,
    carrying: &Carrying,
) -> Vec<Change> {
    let mut changes = Vec::from_iter(changes);
    if changes.is_empty() {
        return Vec::new();
    }
    let old = stranded::old_copy(store, doc);
    let (provenance, basis) = (&documents.stranded[doc].provenance, documents.level(doc).index);
    let apply = |old: &Document, changes: &[&Change], copy: &mut Document| {
        copy.reanchor(old, changes.iter().flat_map(|change| &change.edits), carrying).ok()
    };
    let applied = (provenance.fidelity == Fidelity::Exact).then(|| apply(&old, &changes, copy)).flatten();
    let applied = applied.or_else(|| apply(&guess_old_copy(copy, &mut changes, &old), &changes, copy));
    let Some(mut applied) = applied.map(Vec::into_iter) else { return Vec::new() };
    changes.iter().map(|change| Change { basis, edits: applied.by_ref().take(change.edits.len()).collect() }).collect()
}
