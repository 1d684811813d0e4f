//! Putting dead changes on a document's stranded list, with an old copy that has them all.

use super::claims::Claims;
use super::order::in_causal_order;
use super::reanchor::{carrying, reanchor};
use crate::api::{Cause, Rejection, Revision};
use crate::change::{Change, DocId, Index};
use crate::documents::stranded::{self, Fidelity, Provenance};
use crate::documents::{Documents, Patches, Replacing, Transition, replace_visible};
use crate::env::{EditEvent, Env};
use driftline_text::{Document, Id, Span, Version, stretches_around};

/// Changes on their way to the stranded list.
#[derive(Default)]
pub(super) struct Dead {
    pub(super) changes: Vec<Change>,
    /// What is known of them so far.
    pub(super) provenance: Provenance,
    /// Others that the copy has, from a shipmate's old copy. Some may be stranded here already.
    pub(super) placed: Vec<Change>,
}

/// Keeps `dead` with `copy`, which is the fleet's copy with them applied.
pub(super) fn strand(
    env: &mut Env,
    documents: &mut Replacing,
    mut copy: Document,
    Dead { mut changes, mut provenance, placed }: Dead,
) {
    let doc = documents.doc();
    // A document has one old copy, so what was stranded before moves onto this one.
    if let Some(earlier) = documents.stranded.get(doc).map(|earlier| &earlier.provenance) {
        env.counts.bump("stranded twice");
        let later = std::mem::replace(&mut provenance.cause, earlier.cause);
        provenance.note_cause(later);
        provenance.seen.merge(&earlier.seen);
        provenance.must_show |= earlier.must_show;
        provenance.will_be_back |= earlier.will_be_back;
        if earlier.fidelity != Fidelity::Exact {
            provenance.fidelity = Fidelity::Reconstructed;
        }
        // One that has died again is in `copy` even if a preview hid it, and its newer version is the one to keep.
        let dead: Version = changes.iter().map(Change::span).collect();
        let is_back = |span| dead.touches(span) || documents.holds(doc, span) && !documents.previews.hides(doc, span);
        let (back, mut waiting): (_, Vec<_>) =
            stranded::changes(&mut env.store, doc).into_iter().partition(|change| is_back(change.span()));
        let carrying = carrying(documents, doc);
        let has_place: Version = placed.iter().map(Change::span).collect();
        // A revoked author's changes go now. A delete of their text may be among those that are back, and name it no more.
        let is_void = |span| documents.progress.is_void(span) && !documents.is_ours(span);
        let dropped = Vec::from_iter(waiting.extract_if(.., |change| is_void(change.span())));
        tell_dropped(env, doc, dropped);
        let rest = Vec::from_iter(waiting.iter().filter(|change| !has_place.touches(change.span())).cloned());
        reanchor(&mut env.store, documents, doc, &mut copy, &rest, &carrying);
        // The copy says where they stand now.
        changes.extend(waiting);
        tell_restored(env, documents, doc, back);
    }
    changes.extend(placed);
    let changes = in_causal_order(changes);
    documents.note_ground(&mut env.store, &mut provenance);
    documents.keep_old_copy(env, &copy, &changes, provenance);
}

/// For changes that are about to leave the stranded list, since the fleet's copy holds them again.
pub(super) fn tell_restored(env: &mut Env, documents: &Documents, doc: DocId, changes: Vec<Change>) {
    env.effects.tell(EditEvent::Restored { doc, changes, cause: documents.stranded[doc].provenance.cause });
}

/// For a revoked author's changes, while the old copy still has them.
pub(super) fn tell_dropped(env: &mut Env, doc: DocId, changes: Vec<Change>) {
    if !changes.is_empty() {
        let old_copy = Box::new(stranded::old_copy(&mut env.store, doc));
        env.effects.tell(EditEvent::Dropped { doc, changes, old_copy });
    }
}

/// Why cleanup has passed an edit of this peer's with that `basis`. It was last `admitted` there.
pub(super) fn cause_of_age(env: &Env, documents: &Documents, basis: Index, admitted: Index) -> Cause {
    let progress = &documents.progress;
    if env.disk_age.may_be_old() {
        Cause::OldCopy
    } else if basis < admitted {
        Cause::Removal
    } else if progress.write_offs(basis, progress.newest().index).is_empty() {
        // A rollback need leave no sign.
        Cause::OldCopy
    } else {
        Cause::WriteOff
    }
}

/// The nearest settled characters on both sides of each insert of a change that was just made.
fn settled_around(documents: &Documents, doc: DocId, change: &Change) -> Vec<[Option<Id>; 2]> {
    let document = &documents.views.get(doc).expect("the change was made on it").document;
    let id_at = |at: usize| (at < document.len()).then(|| document.runs(at..at + 1)[0].start);
    let place = if let [only] = &change.edits[..] { document.position_of(only.id()) } else { None };
    let (ids, within) = (Version::from_iter([change.span()]), place.map_or(0..document.len(), |at| at..at));
    let stretches = stretches_around(document, &ids, &documents.level(doc).cut, within);
    stretches.into_iter().map(|it| [it.start.checked_sub(1).and_then(id_at), id_at(it.end)]).collect()
}

/// Makes one change of `patches`, with a receipt if it has a client's `edit_id`, and strands it if it is dead at birth.
pub(super) fn issue(
    env: &mut Env,
    documents: &mut Documents,
    claims: &mut Claims,
    doc: DocId,
    patches: Patches,
    edit_id: Option<&str>,
) -> Result<(Revision, Span), Rejection> {
    let authored = documents.author(env, doc, patches, edit_id)?;
    if let Some(id) = edit_id {
        let (id, ids, revision, intent) = (id.into(), authored.ids, authored.revision, authored.intent);
        env.effects.tell(EditEvent::Saved { id, doc, ids, revision, intent });
    }
    if let Some(change) = authored.dead {
        env.counts.bump("stranded from birth");
        claims.allow(authored.ids);
        if documents.shows_old_copy(doc) {
            if documents.is_current(doc) && documents.can_merge_old_copy(doc) {
                let earlier = documents.stranded[doc].ids.spans().filter(|&ids| documents.is_ours(ids)).collect();
                let between = if change.inserts() { settled_around(documents, doc, &change) } else { Vec::new() };
                env.effects.tell(EditEvent::StrandedBeside { ids: authored.ids, earlier, between });
            }
            documents.add_to_old_copy(&mut env.store, doc, &change);
        } else {
            let copy = documents.views.get(doc).expect("the change was made on it").document.clone();
            let cause = cause_of_age(env, documents, change.basis, documents.progress.admitted());
            let provenance = Provenance { cause, ..Provenance::default() };
            replace_visible(env, documents, doc, Transition::StrandAtBirth, |env, documents| {
                documents.create(&mut env.store);
                strand(env, documents, copy, Dead { changes: vec![change], provenance, ..Dead::default() });
            });
        }
    }
    Ok((authored.revision, authored.ids))
}
