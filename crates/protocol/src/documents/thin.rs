//! Loading a copy without most of its markers, in memory that follows its text however long a member has been away.
//!
//! A base with segments is read from their summaries. A long journal is thinned as it is applied.

use super::copies::{load_root, purge_if_due, with_segments};
use super::segments::ThinCopy;
use super::state::Documents;
use super::{journal, stranded};
use crate::change::{Change, DocId, Index};
use crate::env::Env;
use crate::ledger::Checkpoint;
use crate::store::Store;
use driftline_text::{Document, Edit, Error, Version, characters_in, ids_in};

/// What this peer's user sees, with the markers among `keep` at least. None if the base is damaged.
pub fn thin_copy(env: &mut Env, documents: &mut Documents, doc: DocId, keep: &Version) -> Option<ThinCopy> {
    if documents.visible(doc).covers_the_base() {
        documents.visible_copy(env, doc).map(ThinCopy::whole)
    } else {
        thin_fleet_copy(env, documents, doc, keep)
    }
}

/// The same of the [fleet's copy](Documents::fleet_copy).
pub fn thin_fleet_copy(env: &mut Env, documents: &mut Documents, doc: DocId, keep: &Version) -> Option<ThinCopy> {
    if documents.previews.get(doc).is_some() {
        return documents.fleet_copy(env, doc).map(ThinCopy::whole);
    }
    let base = thin_base(env, documents, doc, keep)?;
    Some(thin_with_journal(env, documents, doc, base, keep))
}

/// The fleet's copy, less those markers of its segments that `keep` does not give. That is asked only if there are segments.
///
/// Unlike [`thin_fleet_copy`], it knows who deleted each marker that it has, and all that it lacks were deleted within a cut.
pub fn fleet_copy_keeping(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    keep: impl FnOnce(&mut Store, &Documents) -> Version,
) -> Option<ThinCopy> {
    if !documents.catalog[doc].has_segments || !documents.is_whole(doc) {
        return documents.fleet_copy(env, doc).map(ThinCopy::whole);
    }
    let keep = keep(&mut env.store, documents);
    let base = thin_base(env, documents, doc, &keep)?;
    Some(ThinCopy { document: documents.with_journal(env, doc, base.document), ..base })
}

/// The same, to put the document's stranded changes on, and others that need the characters in `more`.
///
/// A change is placed by the characters that its old copy shares with the new one. This has all of those, so each lands just
/// where it would among all the markers.
pub fn fleet_copy_for_stranded(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    more: impl FnOnce() -> Version,
) -> Option<ThinCopy> {
    fleet_copy_keeping(env, documents, doc, |store, documents| {
        let mut keep = more();
        if documents.stranded.contains(doc) {
            keep.merge(&characters_in(&stranded::guide(store, doc)));
            let mut named = Vec::new();
            stranded::for_each_after(store, doc, 0, |change| named.extend(change.characters()));
            keep.merge(&named.into());
        }
        keep
    })
}

/// The base, with the markers among `keep` at least, and the journal's changes up to `at`.
pub fn thin_copy_at(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    at: &Checkpoint,
    keep: &Version,
) -> Option<Document> {
    let mut copy = thin_base(env, documents, doc, keep)?.document;
    journal::for_each(&mut env.store, doc, |span| at.cut.covers(span), |change| change.apply_to(&mut copy));
    Some(copy)
}

/// The base, with the markers among `keep`, and those that its journal needs.
pub fn thin_base(env: &mut Env, documents: &mut Documents, doc: DocId, keep: &Version) -> Option<ThinCopy> {
    let root = load_root(env, documents, doc)?;
    if !documents.catalog[doc].has_segments {
        return Some(ThinCopy::whole(root));
    }
    env.counts.bump("copy made from summaries");
    let named = journal::outside_anchors(&mut env.store, doc, &Version::default());
    with_segments(env, documents, doc, |store, segments| segments.thin(store, root, &named, keep))
}

/// The characters of the document's segments that a peer is likely to have seen while it held checkpoint `at`. Its edits
/// of that time may name them. The answer is exact if all that it `held` is known. This decides only what things cost.
pub fn seen_at(env: &mut Env, documents: &mut Documents, doc: DocId, at: Index, held: Option<&Version>) -> Version {
    let has_segments = documents.catalog[doc].has_segments;
    let seen =
        has_segments.then(|| with_segments(env, documents, doc, |store, segments| segments.seen_at(store, at, held)));
    seen.flatten().unwrap_or_default()
}

/// Whether its journal has so many deletes that a copy is thinned while they are applied.
pub fn has_many_deletes(env: &Env, documents: &Documents, doc: DocId) -> bool {
    let meta = &documents.catalog[doc];
    meta.journal.deleted > env.thresholds.many_markers.max(meta.base.live_bytes)
}

/// Like [`Documents::with_journal`], for a `base` from [`thin_base`], or a preview.
pub(super) fn thin_with_journal(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    base: ThinCopy,
    keep: &Version,
) -> ThinCopy {
    if documents.previews.get(doc).is_some() || !has_many_deletes(env, documents, doc) {
        documents.parts.catalog[doc].late_anchors = Version::default();
        return ThinCopy { document: documents.with_journal(env, doc, base.document), ..base };
    }
    env.counts.bump("long journal thinned");
    // An edit from a peer that has been apart is likeliest to name what the base has.
    let mut kept = ids_in(&base.document);
    kept.merge(keep);
    kept.merge(&documents.catalog[doc].late_anchors);
    let mut pass = apply_thinly(env, documents, doc, base.document.clone(), &kept, Misses::Noted);
    if !pass.missed.is_empty() {
        env.counts.bump("long journal read twice");
        let missed = std::mem::take(&mut pass).missed;
        kept.merge(&missed);
        documents.parts.catalog[doc].late_anchors.merge(&missed);
        pass = apply_thinly(env, documents, doc, base.document, &kept, Misses::Skipped);
    }
    purge_if_due(documents, doc, &mut pass.copy);
    let missing = pass.copy.is_thin().then(|| base.missing.unwrap_or(0) + pass.dropped);
    ThinCopy { document: pass.copy, missing }
}

/// Applies the journal, and drops the markers that are not `kept` every so many changes.
fn apply_thinly(
    env: &mut Env,
    documents: &Documents,
    doc: DocId,
    copy: Document,
    kept: &Version,
    misses: Misses,
) -> Pass {
    // Both passes must thin at the same changes, so this depends on nothing that they do.
    let interval = (env.thresholds.many_markers / 4).max(copy.live_bytes() as u64 / 4).max(1);
    let (mut pass, mut count) = (Pass { copy, ..Pass::default() }, 0);
    let apply = |change: Change| {
        for edit in change.edits {
            if let Err(Error::UnknownAnchor(missing)) = pass.copy.apply(&edit)
                && let (Misses::Noted, Edit::Insert { id, clock, text, .. }) = (misses, edit)
            {
                pass.missed.insert(missing.into());
                // It goes anywhere, or all that is typed after it would miss too.
                let _garbage = pass.copy.apply(&Edit::Insert { id, anchor: None, clock, text });
            }
        }
        count += 1;
        if count % interval == 0 {
            let thin = pass.copy.thinned(kept, documents.have());
            pass.dropped += pass.copy.markers() - thin.markers();
            pass.copy = thin;
        }
    };
    journal::for_each(&mut env.store, doc, |_| true, apply);
    pass
}

/// What a pass through a long journal does with an insert whose anchor is missing.
#[derive(Clone, Copy)]
enum Misses {
    /// It may have been dropped. Then the copy is wrong, and another pass keeps it.
    Noted,
    /// It never existed, as every peer finds alike.
    Skipped,
}

#[derive(Default)]
struct Pass {
    copy: Document,
    dropped: u64,
    missed: Version,
}
