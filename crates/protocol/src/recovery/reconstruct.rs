//! Stranding changes when no true old copy can be had.
//!
//! Damage can take the base beneath them, the old copy itself, or changes that they name. Such changes are *loose*, and
//! their old copy is *reconstructed* from whatever can be read. The user sees and edits it. But it does not decide where
//! a change goes in the fleet's copy: each goes at its own anchor, if the fleet has that.

use super::order::in_causal_order;
use crate::api::{Cause, Observation};
use crate::change::{Change, DocId, Index};
use crate::documents::stranded::{self, Fidelity};
use crate::documents::{Condition, Documents, Replacing, Transition, journal, replace_visible};
use crate::env::Env;
use crate::store::Kind;
use driftline_text::{Carrying, Document, Edit, Id, Span, Version};
use std::collections::BTreeSet;

/// Makes `changes` the document's stranded ones, in place of any that were. `journalled` is as in
/// [`Provenance`](stranded::Provenance).
pub fn strand_loose(
    env: &mut Env,
    documents: &mut Replacing,
    changes: Vec<Change>,
    journalled: &Version,
    cause: Cause,
) {
    let (doc, changes) = (documents.doc(), in_causal_order(changes));
    let (guide, ground) = (stranded::guide(&mut env.store, doc), readable_copy(env, documents, doc));
    // Keys only mean something among changes that were made on the same copy, which those stranded before were not.
    let keeps_keys = !documents.stranded.contains(doc) && env.store.try_read(Kind::Stranded.slot(doc.0)) == Ok(None);
    let mut provenance = documents.take_provenance();
    provenance.note_cause(cause);
    provenance.journalled.merge(journalled);
    if ground.is_some() {
        documents.note_ground(&mut env.store, &mut provenance);
    }
    let mut copy = ground.or_else(|| stranded::saved_old_copy(&mut env.store, doc));
    if let Some(copy) = &mut copy {
        let purged = &documents.purge_level(doc).cut;
        let mut rest = if keeps_keys { apply_those_that_fit(copy, &changes, purged) } else { Vec::from_iter(&changes) };
        // A user's own text must show, if only at a guess. Another's had better wait for its place.
        let must_show = |span: Span| documents.me().is_none() || documents.is_ours(span);
        if keeps_keys {
            provenance.left_out = rest.iter().map(|change| change.span()).filter(|&span| !must_show(span)).collect();
        }
        rest.retain(|change| !provenance.left_out.touches(change.span()));
        provenance.has_guesses |= keeps_keys && !rest.is_empty();
        copy.patch_in(rest.into_iter().flat_map(|change| &change.edits), &guide);
    }
    env.counts.bump(if copy.is_some() { "patchwork" } else { "stranded with no old copy" });
    env.effects.observe(|| Observation::Loosened { doc: documents.identity(doc).text() });
    provenance.fidelity = if copy.is_some() { Fidelity::Reconstructed } else { Fidelity::Missing };
    // The fleet's copy cannot be shown, and this is better than nothing.
    provenance.must_show |= documents.catalog[doc].condition() == Condition::Incomplete;
    documents.keep_old_copy(env, &copy.unwrap_or(guide), &changes, provenance);
}

/// Gives stranded changes an old copy again, if they have none and there is now something to make one of.
pub(super) fn restore_old_copy(env: &mut Env, documents: &mut Documents, doc: DocId) {
    if documents.stranded[doc].provenance.fidelity == Fidelity::Missing && !documents.catalog[doc].is_damaged() {
        let changes = stranded::changes(&mut env.store, doc);
        replace_visible(env, documents, doc, Transition::RemakeOldCopy, |env, documents| {
            strand_loose(env, documents, changes, &Version::default(), Cause::Damage);
        });
    }
}

/// The part of `ids` that comes after an id of its stream which this peer knows nothing of. Only damage can leave such a
/// gap within one document, and the missing change may still be on another peer.
pub(super) fn after_gaps(documents: &Documents, doc: DocId, ids: &Version) -> Version {
    if documents.stranded[doc].provenance.fidelity == Fidelity::Exact {
        return Version::default();
    }
    let mut known = documents.shown_ids(doc);
    documents.stranded.iter().for_each(|stranded| known.merge(&stranded.ids));
    ids.spans().filter(|span| !known.covers(Span::new(span.start.stream, 0..span.end().counter))).collect()
}

/// An old copy that is true to `copy`: that, with `changes` at their own anchors. Those that cannot be placed are taken out
/// of `changes`.
pub(super) fn guess_old_copy(copy: &Document, changes: &mut Vec<&Change>, guide: &Document) -> Document {
    let mut old = copy.clone();
    let left_out = old.patch_in(changes.iter().flat_map(|change| &change.edits), guide);
    changes.retain(|change| !left_out.touches(change.span()));
    old
}

/// Applies changes of a cut to `copy`, which may lack some that they name. Returns those that had to be anchored anew, as they
/// are now, and those that found no place. No other replica would agree with the result.
pub fn put_back(
    copy: &mut Document,
    changes: &[Change],
    guide: &Document,
    basis: Index,
    purged: &Version,
) -> (Vec<Change>, Vec<Change>) {
    let mut rest = apply_those_that_fit(copy, changes, purged);
    let misfits = rest.clone();
    let old = guess_old_copy(copy, &mut rest, guide);
    let edits = Vec::from_iter(rest.iter().flat_map(|change| change.edits.iter().cloned()));
    let mut applied =
        copy.reanchor(&old, &edits, &Carrying::default()).inspect_err(|_| rest.clear()).into_iter().flatten();
    let regroup = |change: &&Change| Change { basis, edits: applied.by_ref().take(change.edits.len()).collect() };
    let placed: Version = rest.iter().map(|change| change.span()).collect();
    let left_out = misfits.into_iter().filter(|change| !placed.touches(change.span()));
    (rest.iter().map(regroup).collect(), left_out.cloned().collect())
}

/// Base and journal, even if they are known to lack something. None if the base cannot be read.
fn readable_copy(env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<Document> {
    if documents.previews.get(doc).is_some() {
        return documents.fleet_copy(env, doc);
    }
    let mut copy = documents.load_base_as_it_is(env, doc)?;
    journal::for_each(&mut env.store, doc, |_| true, |change| change.apply_to(&mut copy));
    Some(copy)
}

/// Applies each change just as any replica would, unless it names or follows one that is missing. Returns the others.
/// A delete needs no target that may have been `purged`.
fn apply_those_that_fit<'a>(copy: &mut Document, changes: &'a [Change], purged: &Version) -> Vec<&'a Change> {
    let (mut rest, mut held_back) = (Vec::new(), BTreeSet::new());
    for change in changes {
        let span = change.span();
        let is_made_here = |id: Id| id.stream == span.start.stream && id >= span.start;
        let needs = |edit: &'a Edit| {
            edit.names().filter(move |&ids| matches!(edit, Edit::Insert { .. }) || !purged.covers(ids))
        };
        let mut ends =
            change.edits.iter().flat_map(needs).flat_map(|ids| [ids.start, ids.start.plus(ids.len.saturating_sub(1))]);
        let fits = ends.all(|id| is_made_here(id) || copy.position_of(id).is_some());
        if held_back.contains(&span.start.stream) || !fits || change.edits.iter().any(|edit| copy.apply(edit).is_err())
        {
            held_back.insert(span.start.stream);
            rest.push(change);
        }
    }
    rest
}
