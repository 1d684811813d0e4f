//! Mending a document from a remnant, when no peer has a base that is new enough.
//!
//! If nothing turns out to be missing, that takes nobody's leave. Otherwise it takes a write-off. The peer that proposed
//! that may say what its checkpoint holds, since everyone else takes every base whole. So it starts from the newest base
//! that can be read, its own or a neighbour's, and adds every change of the cut that can be read. Only what is still
//! missing then is lost.

use super::survivor::taken_by;
use crate::api::{Lost, Observation, Retained};
use crate::catch_up::{Installed, Remnant, install_base};
use crate::change::{Change, DocId, Index};
use crate::documents::{Documents, journal, stranded};
use crate::env::Env;
use crate::ledger::{Checkpoint, Ledger};
use crate::recovery::{in_causal_order, put_back};
use crate::reports::Reports;
use driftline_text::{Document, Span, Version, last_ids};
use std::cmp::max_by_key;

/// Mends a damaged document, if the remnant and the changes that can be read here make up its checkpoint beyond doubt.
/// Otherwise the remnant keeps those changes, since a neighbour may be damaged in another place.
pub fn complete(
    env: &mut Env,
    documents: &mut Documents,
    ledger: &Ledger,
    doc: DocId,
    remnant: &mut Remnant,
) -> Option<Installed> {
    let (level, meta) = (documents.level(doc).clone(), &documents.catalog[doc]);
    let is_in_reach = meta.is_damaged()
        && level.index >= meta.least_base().max(remnant.at.index)
        && documents.progress.write_offs(remnant.at.index, level.index).is_empty();
    if !is_in_reach || documents.previews.get(doc).is_some() || documents.stability.is_deferred() {
        return None;
    }
    // Any other stranded change may be an earlier version than the cut has.
    let journalled = documents.stranded.get(doc).map(|it| it.provenance.journalled.clone()).unwrap_or_default();
    let sure = ledger.claims_after(Index(0)).fold(journalled, |ids, (_, claim)| ids.without(&claim.ids));
    let loose = stranded::changes(&mut env.store, doc).into_iter().filter(|change| sure.covers(change.span()));
    let mut changes = journal::changes(&mut env.store, doc);
    changes.extend(remnant.changes.iter().cloned().chain(loose));
    let due = level.cut.without(&remnant.at.cut);
    changes.retain(|change| due.covers(change.span()));

    // Nothing says which document a missing edit belongs to, unless it is in another's journal.
    let mut found = Vec::from_iter(changes.iter().map(Change::span));
    for other in documents.catalog.docs().filter(|&other| other != doc) {
        journal::for_each(&mut env.store, other, |span| due.covers(span), |change| found.push(change.span()));
    }
    if !Version::from(found).includes(&due) {
        remnant.add(changes);
        return None;
    }
    env.counts.bump("document completed from a remnant");
    let mut copy = remnant.base.clone();
    in_causal_order(changes).iter().for_each(|change| change.apply_to(&mut copy));
    let purged = max_by_key(documents.purge_level(doc), &remnant.purged, |it| it.index).clone();
    copy.purge(&purged.cut);
    Some(install_base(env, documents, doc, copy, &level, &purged))
}

/// Gives a damaged document a base at `checkpoint`. All that was outside its cut must have been withdrawn.
pub fn piece_together(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    doc: DocId,
    Remnant { at, base, changes: mut theirs, .. }: Remnant,
    checkpoint: &Checkpoint,
) -> (Installed, Retained) {
    env.counts.bump("document pieced together");
    let (info, purged) = (documents.catalog[doc].base, documents.purge_level(doc).clone());
    let own_at = info.left_at.unwrap_or(info.at);
    let own = (own_at > at.index).then(|| documents.load_base_as_it_is(env, doc)).flatten();
    // If its list of segments has vanished, only the sizes show that a root is not all of the base.
    let is_bare = own.as_ref().is_some_and(|own| {
        !documents.catalog[doc].has_segments
            && (own.live_bytes() as u64, own.markers()) != (info.live_bytes, info.markers)
    });
    let own = own.filter(|own| !is_bare || is_newer(own, &base, &at));
    let keeps_bare_root = is_bare && own.is_some();
    let (level, mut copy) = own.map_or((at.index, base), |own| (own_at, own));
    // One that never had a base has lost none, unless it dropped the folder. A start reports any hole in its journal.
    if keeps_bare_root || level < info.at && (own_at > Index(0) || documents.is_first_base_awaited(doc)) {
        reports.losses.report(env, Some(documents.identity(doc)), Lost::Unknown);
    }
    // A base forgets a stream once all of that is purged, so nothing shows whether it had those edits.
    let may_be_purged = |span: Span| level > at.index && info.purged > at.index && purged.cut.covers(span);
    theirs.retain(|change| !may_be_purged(change.span()));
    let taken = taken_by(&copy);
    let is_in = |span: Span| at.cut.covers(span) || taken.touches(span);

    // A stranded change comes last, since it may be an earlier version than the cut has.
    let mut changes = journal::changes(&mut env.store, doc);
    changes.extend(theirs.into_iter().chain(stranded::changes(&mut env.store, doc)));
    changes.retain(|change| checkpoint.cut.covers(change.span()) && !is_in(change.span()));
    let changes = in_causal_order(changes);
    let mut ids = Version::clone(&at.cut);
    ids.extend(changes.iter().map(Change::span));
    let is_lost = |span| !is_in(span) && !may_be_purged(span);
    reports.report_lost_edits(env, documents, doc, &checkpoint.cut.without(&ids), is_lost);

    env.effects.observe(|| Observation::Loosened { doc: documents.identity(doc).text() });
    let guide = stranded::guide(&mut env.store, doc);
    let (moved, left_out) = put_back(&mut copy, &changes, &guide, checkpoint.index, &purged.cut);
    for change in &moved {
        let (doc, claim) = (documents.identity(doc), checkpoint.index);
        env.effects.observe(|| Observation::Reissued { doc: doc.text(), change: change.clone(), claim });
    }
    reports.note_put_back(&mut env.store, documents, doc, moved);
    reports.losses.hand_back(env, documents.identity(doc), &left_out);
    let left_out = left_out.iter().map(Change::span).collect();
    reports.losses.note_doubt(&mut env.store, doc, &left_out);
    ids = ids.without(&left_out);
    if level < own_at {
        reports.losses.report_segments(env, documents, doc, Version::clone(&at.cut), [&copy]);
    }

    copy.purge(&purged.cut);
    let installed = install_base(env, documents, doc, copy, checkpoint, &purged);
    let was_purged_further = level > at.index && info.purged > purged.index;
    let mut kept =
        Retained { checkpoint: level, ids, was_preview: false, was_purged_further, was_bare_root: keeps_bare_root };
    if keeps_bare_root {
        kept.checkpoint = at.index.max(info.purged);
        kept.ids.merge(&taken);
    }
    (installed, kept)
}

/// Whether `root`, whose checkpoint is unknown, shows an edit that `other`, a copy as of `at`, lacks.
fn is_newer(root: &Document, other: &Document, at: &Checkpoint) -> bool {
    let taken = taken_by(root);
    // A delete that is purged may have left no id, and then shows only by the text that is gone.
    last_ids(root).any(|last| !at.cut.contains(last)) || !other.missing_from(root, |id| taken.contains(id)).is_empty()
}
