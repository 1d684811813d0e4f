//! Merging a shipmate's old copy into this peer's, so that a crew goes on syncing while a claim cannot be had.
//!
//! The shipmate's stranded changes become this peer's too, and so it may come to carry them. That is as safe as carrying
//! any other: it takes a claim, which also ends the author's right to issue a change that was stranded from birth.
//!
//! Old copies are no replicas of each other, since each refresh gives stranded text new keys. So the two are put on the
//! fleet's copy one after the other, and the one with [`Precedence`] goes first and keeps its order. Along a tree of links,
//! all come to show the order of the root.

use super::claims::Claims;
use super::order::in_causal_order;
use super::reanchor::{Reanchored, carrying, reanchor};
use super::strand::{Dead, strand};
use crate::change::{Change, DocId};
use crate::documents::Documents;
use crate::documents::stranded::{self, Precedence, SharedCopy};
use crate::env::Env;
use crate::identity::PeerId;
use crate::ledger::{Ledger, Standing};
use crate::reports::Reports;
use driftline_text::{Carrying, Document, Outcome, Version};

/// Whether to take `theirs`, less what is of no use here. An old copy strands all that is typed on it, so a peer whose
/// edits would live takes one only if it is of their authors' crew.
pub(super) fn select(
    env: &mut Env,
    documents: &Documents,
    reports: &Reports,
    ledger: &Ledger,
    doc: DocId,
    theirs: &mut SharedCopy,
    precedence: &mut Precedence,
) -> bool {
    let ours = documents.stranded.get(doc).map(|stranded| stranded.ids.clone()).unwrap_or_default();
    let is_revoked = |stream| ledger.standing_of(stream) == Some(Standing::Revoked);
    theirs.changes.retain(|change| {
        let span = change.span();
        !documents.holds(doc, span) && (ours.covers(span) || !ours.touches(span) && !is_revoked(span.start.stream))
    });
    let ids: Version = theirs.changes.iter().map(Change::span).collect();
    // Nobody passes on a revoked peer's text, so their order has no place for what deletes that.
    if ours.without(&ids).streams().iter().any(|&stream| is_revoked(stream)) {
        *precedence = Precedence::Ours;
    }
    let is_crew = ids.streams().iter().any(|&stream| reports.was_away_with(PeerId::author_of(stream)));
    if ids.is_empty() || !documents.can_merge_old_copy(doc) {
        false
    } else if !documents.shows_old_copy(doc) {
        is_crew || !documents.is_current(doc)
    } else {
        let mut differs = || !theirs.copy.reordered(&stranded::old_copy(&mut env.store, doc)).is_empty();
        !ours.includes(&ids) || *precedence == Precedence::Theirs && differs()
    }
}

/// Makes what [`select`] has left of `theirs` this peer's own stranded changes, and shows them.
pub(super) fn merge(
    env: &mut Env,
    documents: &mut Documents,
    reports: &mut Reports,
    claims: &Claims,
    doc: DocId,
    theirs: SharedCopy,
    precedence: Precedence,
) {
    let Some(fleets) = documents.fleet_copy_for(env, doc, &theirs.changes) else { return };
    documents.catalog.create(&mut env.store, doc);
    // A refresh, since theirs may name what has come into the fleet's copy.
    strand(env, documents, reports, claims, doc, fleets.clone(), Dead::default());
    let (ours, mut changes) = (stranded::old_copy(&mut env.store, doc), stranded::changes(&mut env.store, doc));
    let without = |changes: &[Change], ids: &Version| {
        Vec::from_iter(changes.iter().filter(|change| !ids.touches(change.span())).cloned())
    };
    let new = without(&theirs.changes, &documents.stranded[doc].ids);
    let (mut copy, first, second) = match precedence {
        Precedence::Ours => (ours.clone(), &new, Vec::new()),
        Precedence::Theirs => {
            (fleets, &theirs.changes, without(&changes, &theirs.changes.iter().map(Change::span).collect()))
        }
    };
    let mut carrying = Carrying { is_private: true, ..carrying(&mut env.store, documents, doc) };
    carrying.carried.extend(new.iter().map(Change::span));
    carrying.arrivals.extend(new.iter().map(Change::span));
    carrying.seen.merge(&theirs.seen);
    if let Some(mut moved) = place(&mut copy, &theirs.copy, first, &mut carrying) {
        let Reanchored { changes: placed, reordered } =
            reanchor(&mut env.store, documents, doc, &mut copy, &second, &mut carrying);
        if placed.len() == second.len() {
            env.counts.bump("old copy merged with a shipmate's");
            moved.extend(placed.iter().filter(|(_, outcome)| *outcome == Outcome::Moved).map(|(it, _)| it.span()));
            moved.merge(&reordered.intersection(&carrying.carried));
            let mut provenance = documents.stranded.take_provenance(doc);
            provenance.moved.merge(&moved);
            (provenance.seen, provenance.neighbours, provenance.must_show) = (carrying.seen, carrying.neighbours, true);
            changes.extend(new);
            documents.stranded.save(env, doc, &copy, &in_causal_order(changes), provenance);
        }
    }
    documents.rebuild_view(env, doc);
    documents.observe_growth(env, doc);
}

/// Applies `changes` to `copy`, each where it stands in `old`. Returns those that have lost their anchors, or None if they
/// do not fit.
fn place(copy: &mut Document, old: &Document, changes: &[Change], carrying: &mut Carrying) -> Option<Version> {
    let edits = Vec::from_iter(changes.iter().flat_map(|change| change.edits.iter().cloned()));
    let placed = copy.reanchor(old, &edits, carrying).ok()?;
    Some(placed.iter().filter(|(_, outcome)| *outcome == Outcome::Moved).map(|(edit, _)| edit.span()).collect())
}
