//! Reports for the changes that died. Each is made in the commit that takes its change off the stranded list.

use super::judge::{add_followers, judge};
use super::outcomes::Outcomes;
use super::state::Reports;
use super::unreported::{Batch, Look};
use crate::api::Outcome;
use crate::change::{Change, DocId};
use crate::documents::Documents;
use crate::documents::stranded::{self, Fidelity};
use crate::env::Env;
use crate::store::Store;
use driftline_text::{Document, Edit, Span, Version};

/// Stranded changes that the fleet's copy holds again.
pub struct Restored<'a> {
    /// As they were stranded.
    pub changes: Vec<Change>,
    /// The fleet's copy.
    pub copy: &'a Document,
    /// What stands in another order there than in the old copy. Another carrier never saw all of that, and cannot know.
    pub reordered: &'a Version,
    /// What has moved, but no further since the old copy showed that.
    pub in_place: &'a Version,
    /// The ids that this peer may issue. It knows their outcomes at first hand.
    pub issued_here: &'a Version,
}

impl Reports {
    /// Notes what this peer's stranded changes have run into: after each admission, and when a cut has one that another
    /// peer has issued. They are reported only with the rest of their document's, by when the markers may have gone.
    pub fn judge_stranded(&mut self, env: &mut Env, documents: &mut Documents) {
        let (held, admitted) = (documents.progress.held().index, documents.progress.admitted());
        let before = std::mem::replace(&mut self.done.judged_at, held);
        if before == held {
            return;
        }
        let removal = self.absence.returned_from.as_ref();
        let has_just_returned = removal.filter(|_| before < admitted && admitted <= held);
        for doc in Vec::from_iter(documents.stranded.docs().filter(|&doc| documents.has_stranded_own(doc))) {
            let mut conflicts = documents.stranded[doc].provenance.conflicts.clone();
            let back = documents.stranded[doc].ids.intersection(&documents.level(doc).cut).without(&conflicts.checked);
            if has_just_returned.is_none() && !back.spans().any(|ids| documents.is_ours(ids)) {
                continue;
            }
            let mut changes = stranded::changes(&mut env.store, doc);
            let own_side = self.absence.own_side(documents, &changes, removal);
            // What damage has stranded may be long delivered, and gets no look. What was withdrawn alive does.
            let is_undamaged = documents.stranded[doc].provenance.fidelity == Fidelity::Exact;
            changes.retain(|change| {
                let span = change.span();
                let is_owed = is_undamaged || self.outcomes.is_claimed(span) || self.absence.fleet_lacked(change);
                let is_back = back.covers(span) && is_owed;
                documents.is_ours(span) && (is_back || has_just_returned.is_some_and(|it| !it.held.covers(span)))
            });
            let is_due = !changes.is_empty() && documents.is_whole(doc);
            let Some(copy) = is_due.then(|| documents.fleet_copy(env, doc)).flatten() else { continue };
            for (change, outcome) in changes.iter().zip(judge(documents, doc, &changes, &own_side, &copy)) {
                let span = change.span();
                conflicts.moved.extend((outcome == Outcome::Moved).then_some(span));
                conflicts.gone.extend((outcome == Outcome::AlreadyGone).then_some(span));
                conflicts.checked.extend((outcome != Outcome::Unchecked && back.covers(span)).then_some(span));
            }
            if conflicts != documents.stranded[doc].provenance.conflicts {
                documents.stranded.save_conflicts(&mut env.store, doc, conflicts);
            }
        }
    }

    /// Reports those of the changes that are this peer's own. The document's old copy must still be there. Returns the
    /// stranded changes that have moved with them, or will.
    pub fn report_restored(&mut self, env: &mut Env, documents: &Documents, doc: DocId, restored: Restored) -> Version {
        let Restored { mut changes, copy, reordered, in_place, issued_here } = restored;
        if changes.is_empty() || !documents.has_stranded_own(doc) {
            return Version::default();
        }
        let claimed_to_move =
            Version::from_iter(changes.iter().map(Change::span).filter(|&it| self.outcomes.is_claimed_to_move(it)));
        changes.retain(|change| documents.is_ours(change.span()));
        self.rivalled.keep(&mut env.store, documents, doc, &changes);
        changes.retain(|change| !self.is_written_off(documents, doc, change, copy));
        // After damage, the fleet's own changes are stranded too.
        let stranded = stranded::changes(&mut env.store, doc);
        let own_side = self.absence.own_side(documents, &stranded, self.absence.last_removal.as_ref());
        let provenance = &documents.stranded[doc].provenance;
        // A preview lacks the markers that say who deleted what.
        let (has_markers, has_caught_up) =
            (documents.is_whole(doc), documents.level(doc).index >= documents.progress.admitted());
        let (mut ordinary, mut found_to_move) = (Version::default(), Version::default());
        // One that was stranded from birth needs no claim. It can only be back if a later disk of this peer's issued it.
        let is_as_claimed = |outcomes: &Outcomes, span| {
            let was_never_live = provenance.fidelity == Fidelity::Exact && !provenance.seen.touches(span);
            outcomes.is_claimed(span) || was_never_live && !issued_here.touches(span)
        };
        // A claim is only a forecast. Its carrier may have issued them days later, or on a copy that lacked a delete.
        for (change, outcome) in changes.iter().zip(judge(documents, doc, &changes, &own_side, copy)) {
            let span = change.span();
            let found = provenance.conflicts.of(span).map(Outcome::from);
            let outcome = found.or(has_markers.then_some(outcome)).filter(|it| it.is_a_conflict());
            let (is_claimed, is_issued_here) = (is_as_claimed(&self.outcomes, span), issued_here.touches(span));
            env.counts.add("changed sides with other text", u64::from(is_claimed && reordered.touches(span)));
            if is_claimed && (reordered.touches(span) || provenance.moved.touches(span)) {
                self.outcomes.note(span, Outcome::Moved);
            } else if !(is_claimed || is_issued_here || found.is_some() || self.absence.fleet_lacked(change)) {
                // It was withdrawn alive, or stranded by damage, and has lived on elsewhere just as it was.
                ordinary.insert(span);
            } else if let Some(outcome) = outcome.filter(|_| !is_issued_here) {
                self.outcomes.note(span, outcome);
            }
            if (is_claimed || is_issued_here) && self.outcomes.of(span) == Outcome::Moved {
                found_to_move.insert(span);
            }
        }
        let with_followers = |leaving_out: &Version| {
            let mut moved = claimed_to_move.without(leaving_out);
            add_followers(&mut moved, &stranded);
            // What this peer has found for itself says nothing of another's change, whose author may see it otherwise.
            moved.merge(&found_to_move.without(leaving_out));
            add_followers(&mut moved, stranded.iter().filter(|change| documents.is_ours(change.span())));
            moved
        };
        let mut moved = with_followers(in_place);
        if !in_place.is_empty() {
            moved.merge(&with_followers(&Version::default()).intersection(&provenance.went_along));
        }
        // One that was not issued again has gone nowhere: damage has stranded it with an anchor that moved before it was made.
        for span in changes.iter().map(Change::span).filter(|&span| moved.touches(span)) {
            if is_as_claimed(&self.outcomes, span) || issued_here.touches(span) {
                self.outcomes.note(span, Outcome::Moved);
            }
        }

        let mut settled =
            Version::from_iter(changes.iter().map(Change::span)).intersection(&provenance.conflicts.checked);
        if provenance.fidelity != Fidelity::Exact {
            // Those that only damage has stranded were delivered like any edit, perhaps long ago.
            settled.merge(&ordinary.intersection(&documents.progress.newest().cut));
        }
        let is_unsure = |span| self.outcomes.of(span) == Outcome::Exact && !settled.covers(span);
        let unsure = Vec::from_iter(changes.iter().filter(|change| is_unsure(change.span())).cloned());
        let look = if has_caught_up && has_markers { Look::Last } else { Look::First };
        self.unreported.keep(&mut env.store, documents, doc, Batch { changes: unsure, own_side }, look);
        let exact = self.report_own(&mut env.store, documents, doc, changes, copy, Outcomes::of);
        self.log.settle(&mut env.store, documents, settled, &exact);
        moved
    }

    /// For changes that a write-off has anchored anew in `copy`, since they named or followed what is lost.
    pub fn report_put_back(
        &mut self,
        env: &mut Env,
        documents: &Documents,
        doc: DocId,
        changes: Vec<(Change, driftline_text::Outcome)>,
        copy: &Document,
    ) {
        changes.iter().for_each(|(change, outcome)| self.outcomes.note(change.span(), (*outcome).into()));
        let changes = Vec::from_iter(changes.into_iter().map(|(change, _)| change));
        let own = changes.iter().map(Change::span).filter(|&span| documents.is_ours(span)).collect();
        let exact = self.report_own(&mut env.store, documents, doc, changes, copy, Outcomes::of);
        self.log.settle(&mut env.store, documents, own, &exact);
    }

    /// For a revoked author's dead changes, which leave this peer's old copy for good. It may be their only holder.
    pub fn report_dropped(&mut self, env: &mut Env, documents: &Documents, doc: DocId, mut changes: Vec<Change>) {
        changes.retain(|change| change.edits.iter().any(|edit| matches!(edit, Edit::Insert { .. })));
        if !changes.is_empty() {
            env.counts.add("dropped with its revoked author", changes.len() as u64);
            let copy = stranded::old_copy(&mut env.store, doc);
            let refused = changes.into_iter().map(|change| (change, Outcome::Refused)).collect();
            self.log.write(&mut env.store, documents, &self.receipts, doc, refused, &copy);
        }
    }

    /// For a peer that can never return. What `cut` holds was carried by others, and the rest is its user's to take back.
    /// So is a revoked author's text. Any other author's stays in view.
    pub fn report_refused(&mut self, env: &mut Env, documents: &Documents, doc: DocId, cut: &Version) {
        let (ids, conflicts) = (&documents.stranded[doc].ids, &documents.stranded[doc].provenance.conflicts);
        let refused = ids.without(cut);
        if self.done.refused.get(&doc) != Some(&refused) {
            let (changes, copy) = (stranded::changes(&mut env.store, doc), stranded::old_copy(&mut env.store, doc));
            let outcome = |known: &Outcomes, span| match known.of(span) {
                _ if !cut.covers(span) => Outcome::Refused,
                Outcome::Exact => conflicts.of(span).map_or(Outcome::Unchecked, Outcome::from),
                conflict => conflict,
            };
            let is_dropped = |span| documents.progress.is_void(span) && !documents.is_ours(span) && !cut.covers(span);
            let dropped = Vec::from_iter(changes.iter().filter(|change| is_dropped(change.span())).cloned());
            self.report_own(&mut env.store, documents, doc, changes, &copy, outcome);
            self.report_dropped(env, documents, doc, dropped);
            let delivered = ids.intersection(cut).spans().filter(|&span| documents.is_ours(span)).collect();
            self.log.settle(&mut env.store, documents, delivered, &Version::default());
            env.counts.bump("refused");
            self.done.refused.insert(doc, refused);
        }
    }

    /// Returns those that are `exact`.
    fn report_own(
        &mut self,
        store: &mut Store,
        documents: &Documents,
        doc: DocId,
        mut changes: Vec<Change>,
        copy: &Document,
        outcome: impl Fn(&Outcomes, Span) -> Outcome,
    ) -> Version {
        changes.retain(|change| documents.is_ours(change.span()));
        let outcomes = Vec::from_iter(changes.iter().map(|change| outcome(&self.outcomes, change.span())));
        let exact = changes.iter().zip(&outcomes).filter(|(_, outcome)| **outcome == Outcome::Exact);
        let exact = Version::from(Vec::from_iter(exact.map(|(change, _)| change.span())));
        self.log.write(store, documents, &self.receipts, doc, changes.into_iter().zip(outcomes).collect(), copy);
        exact
    }
}
