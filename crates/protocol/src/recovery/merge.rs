//! Merging a shipmate's old copy into this peer's, so that a crew goes on syncing while a claim cannot be had.
//!
//! The shipmate's stranded changes become this peer's too, and so it may come to carry them. That is as safe as carrying
//! any other: it takes a claim, which also ends the author's right to issue a change that was stranded from birth.
//!
//! Old copies are no replicas of each other, since each refresh gives stranded text new keys. So the two are put on the
//! fleet's copy one after the other, and the one with [`Precedence`] goes first and keeps its order. Along a tree of links,
//! all come to show the order of the root. But a copy that is behind has no order against what the fleet has gained since,
//! and must not make the other yield to a guess.

use super::reanchor::{carrying, ground, reanchor};
use super::strand::{Dead, strand};
use crate::change::{Change, DocId};
use crate::documents::stranded::{self, Precedence, Provenance, SharedCopy};
use crate::documents::{Documents, Replacing};
use crate::env::Env;
use driftline_text::{Carrying, Document, Edit, Version, characters_in};

/// Whether to take `theirs`, less what is of no use here.
pub(super) fn select(
    env: &mut Env,
    documents: &Documents,
    doc: DocId,
    theirs: &mut SharedCopy,
    precedence: &mut Precedence,
) -> bool {
    let ours = documents.stranded.get(doc).map(|stranded| stranded.ids.clone()).unwrap_or_default();
    let is_void = |span| documents.progress.is_void(span);
    theirs.changes.retain(|change| {
        let span = change.span();
        !documents.holds(doc, span) && !is_void(span) && (ours.covers(span) || !ours.touches(span))
    });
    let ids: Version = theirs.changes.iter().map(Change::span).collect();
    // Nobody passes on a revoked peer's text that no cut has, so their order has no place for what deletes that.
    if ours.without(&documents.progress.newest().cut).spans().any(is_void) {
        *precedence = Precedence::Ours;
    }
    if ids.is_empty() || !documents.can_merge_old_copy(doc) {
        false
    } else if !documents.shows_old_copy(doc) {
        true
    } else {
        let mut differs = || !theirs.copy.reordered(&stranded::old_copy(&mut env.store, doc)).is_empty();
        // One that is behind cannot show the difference yet, and theirs will not come again.
        !ours.includes(&ids) || *precedence == Precedence::Theirs && (is_behind(documents, doc) || differs())
    }
}

/// Makes what [`select`] has left of `theirs` this peer's own stranded changes.
pub(super) fn merge(env: &mut Env, documents: &mut Replacing, theirs: SharedCopy, mut precedence: Precedence) {
    let doc = documents.doc();
    let needed =
        || characters_in(&theirs.copy).spans().chain(theirs.changes.iter().flat_map(Change::characters)).collect();
    let Some(mut copy) = ground(env, documents, doc, needed) else { return };
    documents.create(&mut env.store);
    let SharedCopy { copy: guide, changes: mut shared, mut seen } = theirs;
    let mut carried: Version = shared.iter().map(Change::span).collect();
    if let Some(stranded) = documents.stranded.get(doc) {
        carried.merge(&stranded.ids);
        seen.merge(&stranded.provenance.seen);
    }
    let settled = Version::clone(&documents.level(doc).cut);
    let carrying = Carrying { settled, carried, seen };
    let mut ours = Vec::new();
    if precedence == Precedence::Ours && documents.shows_old_copy(doc) && is_behind(documents, doc) {
        let mut keeps_both =
            |first| keeps_both_orders(env, documents, copy.clone(), (&guide, &shared), &carrying, first);
        if !keeps_both(Precedence::Ours) && keeps_both(Precedence::Theirs) {
            env.counts.bump("old copy placed by a shipmate's");
            precedence = Precedence::Theirs;
        }
    }
    if precedence == Precedence::Ours && documents.stranded.contains(doc) {
        // A refresh, since theirs may name what has come into the fleet's copy.
        strand(env, documents, copy, Dead::default());
        (copy, ours) = (stranded::old_copy(&mut env.store, doc), stranded::changes(&mut env.store, doc));
        shared.retain(|change| !documents.stranded[doc].ids.touches(change.span()));
    }
    if copy.reanchor(&guide, &edits_of(&shared), &carrying).is_ok() {
        env.counts.bump("old copy merged with a shipmate's");
        let provenance = Provenance { seen: carrying.seen, must_show: true, ..Provenance::default() };
        ours.extend(shared);
        strand(env, documents, copy, Dead { provenance, placed: ours, ..Dead::default() });
    }
}

/// Tries the merge on `copy`, which is the fleet's. Whether it turns no text of either old copy, if `first` goes first.
fn keeps_both_orders(
    env: &mut Env,
    documents: &Replacing,
    mut copy: Document,
    (guide, shared): (&Document, &[Change]),
    of_both: &Carrying,
    first: Precedence,
) -> bool {
    let doc = documents.doc();
    let (mut ours, mut shared) = (stranded::changes(&mut env.store, doc), shared.to_vec());
    ours.retain(|change| !documents.holds(doc, change.span()) || documents.previews.hides(doc, change.span()));
    let of_ours = carrying(documents, doc);
    if first == Precedence::Ours {
        reanchor(&mut env.store, documents, doc, &mut copy, &ours, &of_ours);
        shared.retain(|change| !of_ours.carried.touches(change.span()));
    }
    if copy.reanchor(guide, &edits_of(&shared), of_both).is_err() {
        return false;
    }
    if first == Precedence::Theirs {
        let placed: Version = shared.iter().map(Change::span).collect();
        ours.retain(|change| !placed.touches(change.span()));
        reanchor(&mut env.store, documents, doc, &mut copy, &ours, &of_ours);
    }
    copy.reordered(guide).is_empty() && copy.reordered(&stranded::old_copy(&mut env.store, doc)).is_empty()
}

fn is_behind(documents: &Documents, doc: DocId) -> bool {
    documents.stranded[doc].is_behind(&documents.progress, &documents.catalog[doc])
}

fn edits_of(changes: &[Change]) -> Vec<Edit> {
    changes.iter().flat_map(|change| change.edits.iter().cloned()).collect()
}
