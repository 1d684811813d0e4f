//! Putting dead changes on a document's stranded list, with an old copy that has them all.

use super::claims::Claims;
use super::ground::note_ground;
use super::order::in_causal_order;
use super::reanchor::{Reanchored, carrying, reanchor};
use crate::api::{Rejection, Revision};
use crate::change::{Change, DocId};
use crate::documents::stranded::{self, Fidelity, Provenance};
use crate::documents::{Documents, Patches};
use crate::env::Env;
use crate::reports::{Reports, Restored, add_followers};
use driftline_text::{Carrying, Document, Outcome, Span, Version};

/// Changes on their way to the stranded list.
#[derive(Default)]
pub(super) struct Dead {
    pub(super) changes: Vec<Change>,
    /// What is known of them so far.
    pub(super) provenance: Provenance,
    /// Others that the copy has, from a shipmate's old copy. Some may be stranded here already.
    pub(super) placed: Vec<Change>,
}

/// Keeps `dead` with `copy`, which is the fleet's copy with them applied. The caller sees to the view.
pub(super) fn strand(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    claims: &Claims,
    doc: DocId,
    mut copy: Document,
    Dead { mut changes, mut provenance, placed }: Dead,
) {
    // A document has one old copy, so what was stranded before moves onto this one.
    if let Some(earlier) = documents.stranded.get(doc).map(|earlier| &earlier.provenance) {
        env.counts.bump("stranded twice");
        provenance.moved.merge(&earlier.moved);
        provenance.went_along.merge(&earlier.went_along);
        provenance.seen.merge(&earlier.seen);
        provenance.conflicts = earlier.conflicts.clone();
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
        let mut carrying = Carrying { is_private: true, ..carrying(&mut env.store, documents, doc) };
        let has_place: Version = placed.iter().map(Change::span).collect();
        // A revoked author's changes go now. A delete of their text may be among those that are back, and name it no more.
        let is_void = |span| documents.progress.is_void(span) && !documents.is_ours(span);
        let dropped = Vec::from_iter(waiting.extract_if(.., |change| is_void(change.span())));
        reports.report_dropped(env, documents, doc, dropped);
        let rest = Vec::from_iter(waiting.iter().filter(|change| !has_place.touches(change.span())).cloned());
        let Reanchored { changes: rest, reordered, in_place } =
            reanchor(&mut env.store, documents, doc, &mut copy, &rest, &mut carrying);
        provenance.neighbours = carrying.neighbours;
        let moved = rest.iter().filter(|(_, outcome)| *outcome == Outcome::Moved);
        provenance.moved.extend(moved.map(|(change, _)| change.span()));
        provenance.moved.merge(&reordered.intersection(&has_place));
        // The new copy shows these moves, so only now can it be told who was typed in time to go along.
        let mut moving = provenance.moved.intersection(&documents.stranded[doc].ids).without(&in_place);
        add_followers(&mut moving, &waiting);
        provenance.went_along.merge(&moving);
        // The copy says where they stand now. They keep their first anchors, by which their outcome is judged.
        let still_stranded: Version = waiting.iter().map(Change::span).collect();
        changes.extend(waiting);
        let restored = Restored {
            changes: back,
            copy: &copy,
            reordered: &reordered,
            in_place: &in_place,
            issued_here: claims.may_issue(),
        };
        provenance.moved.merge(&reports.report_restored(env, documents, doc, restored).intersection(&still_stranded));
    }
    changes.extend(placed);
    let changes = in_causal_order(changes);
    note_ground(&mut env.store, documents, doc, &mut provenance);
    documents.stranded.save(env, doc, &copy, &changes, provenance);
}

/// Makes one change of `patches`, and strands it if it is dead at birth.
pub(super) fn issue(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    claims: &mut Claims,
    doc: DocId,
    patches: Patches,
    edit_id: Option<&str>,
) -> Result<(Revision, Span), Rejection> {
    let authored = documents.author(env, doc, patches, edit_id)?;
    if let Some(change) = authored.dead {
        env.counts.bump("stranded from birth");
        claims.allow(authored.ids);
        if documents.shows_old_copy(doc) {
            reports.keep_quiet_if_bystander(&mut env.store, documents, doc, authored.ids);
            documents.stranded.push(&mut env.store, doc, &change);
        } else {
            documents.catalog.create(&mut env.store, doc);
            let copy = documents.views.get(doc).expect("the change was made on it").document.clone();
            strand(env, documents, reports, claims, doc, copy, Dead { changes: vec![change], ..Dead::default() });
            documents.rebuild_view(env, doc);
        }
    }
    Ok((authored.revision, authored.ids))
}
