//! Reports for the changes that died. Each is made in the commit that takes its change off the stranded list.

use super::judge::judge;
use super::outcomes::Outcomes;
use super::state::Reports;
use super::unreported::Batch;
use crate::api::Outcome;
use crate::change::{Change, DocId};
use crate::documents::{Documents, stranded};
use crate::env::Env;
use crate::store::Store;
use driftline_text::{self as text, Document, Edit, Span, Version};

/// Stranded changes that the fleet's copy holds again.
pub struct Restored<'a> {
    /// As they were stranded.
    pub changes: Vec<Change>,
    /// The fleet's copy.
    pub copy: &'a Document,
    /// What stands in another order there than in the old copy. Another carrier never saw all of that, and cannot know.
    pub reordered: &'a Version,
    /// The ids that this peer may issue. It knows their outcomes at first hand.
    pub issued_here: &'a Version,
}

impl Reports {
    /// Notes what this peer's stranded changes have run into, once after each admission. Another peer may issue them,
    /// and by the time that they are reported the markers may have gone.
    pub fn judge_stranded(&mut self, env: &mut Env, documents: &mut Documents) {
        let Some(removal) = &self.absence.returned_from else { return };
        let (held, admitted) = (documents.progress.held().index, documents.progress.admitted());
        if held < admitted || std::mem::replace(&mut self.done.judged_after, admitted) == admitted {
            return;
        }
        for doc in Vec::from_iter(documents.stranded.docs().filter(|&doc| documents.has_stranded_own(doc))) {
            let mut changes = stranded::changes(&mut env.store, doc);
            let own_side = self.absence.own_side(documents, &changes, Some(removal));
            changes.retain(|change| documents.is_ours(change.span()) && !removal.held.covers(change.span()));
            let is_due = !changes.is_empty() && documents.is_whole(doc);
            let Some(copy) = is_due.then(|| documents.fleet_copy(env, doc)).flatten() else { continue };
            let mut conflicts = documents.stranded[doc].provenance.conflicts.clone();
            for (change, outcome) in changes.iter().zip(judge(documents, doc, &changes, &own_side, &copy)) {
                conflicts.moved.extend((outcome == text::Outcome::Moved).then(|| change.span()));
                conflicts.gone.extend((outcome == text::Outcome::AlreadyGone).then(|| change.span()));
            }
            if conflicts != documents.stranded[doc].provenance.conflicts {
                documents.stranded.save_conflicts(&mut env.store, doc, conflicts);
            }
        }
    }

    /// Reports those of the changes that are this peer's own. The document's old copy must still be there.
    pub fn report_restored(&mut self, env: &mut Env, documents: &Documents, doc: DocId, restored: Restored) {
        let Restored { changes, copy, reordered, issued_here } = restored;
        if !changes.iter().any(|change| documents.is_ours(change.span())) {
            return;
        }
        // After damage, the fleet's own changes are stranded too.
        let stranded = stranded::changes(&mut env.store, doc);
        let own_side = self.absence.own_side(documents, &stranded, self.absence.last_removal.as_ref());
        let provenance = &documents.stranded[doc].provenance;
        // A preview lacks the markers that say who deleted what.
        let (has_markers, has_caught_up) =
            (documents.is_whole(doc), documents.level(doc).index >= documents.progress.admitted());
        let mut unsure = Vec::new();
        // A claim is only a forecast. Its carrier may have issued them days later, or on a copy that lacked a delete.
        for (change, outcome) in changes.iter().zip(judge(documents, doc, &changes, &own_side, copy)) {
            let span = change.span();
            let found = provenance.conflicts.of(span);
            let outcome = found.or(has_markers.then_some(outcome)).unwrap_or(text::Outcome::Exact);
            // One that was withdrawn alive may have lived on elsewhere, just as it was.
            let is_claimed = self.outcomes.is_claimed(span);
            let is_unknown =
                (is_claimed || found.is_some() || self.absence.fleet_lacked(span)) && !issued_here.touches(span);
            env.counts.add("changed sides with other text", u64::from(is_claimed && reordered.touches(span)));
            if is_claimed && (reordered.touches(span) || provenance.moved.touches(span)) {
                self.outcomes.note(span, text::Outcome::Moved);
            } else if is_unknown && outcome != text::Outcome::Exact {
                self.outcomes.note(span, outcome);
            }
            if (!has_caught_up || is_unknown && !has_markers) && self.outcomes.of(span) == Outcome::Exact {
                unsure.push(change.clone());
            }
        }
        if !has_caught_up || !has_markers {
            self.unreported.keep(&mut env.store, documents, doc, Batch { changes: unsure, own_side });
        }
        self.report_own(&mut env.store, documents, doc, changes, copy, Outcomes::of);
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
    pub fn report_refused(&mut self, env: &mut Env, documents: &Documents, doc: DocId, cut: &Version) {
        let refused = documents.stranded[doc].ids.without(cut);
        if self.done.refused.get(&doc) != Some(&refused) {
            let (changes, copy) = (stranded::changes(&mut env.store, doc), stranded::old_copy(&mut env.store, doc));
            let outcome = |known: &Outcomes, span| if cut.covers(span) { known.of(span) } else { Outcome::Refused };
            self.report_own(&mut env.store, documents, doc, changes, &copy, outcome);
            env.counts.bump("refused");
            self.done.refused.insert(doc, refused);
        }
    }

    fn report_own(
        &mut self,
        store: &mut Store,
        documents: &Documents,
        doc: DocId,
        mut changes: Vec<Change>,
        copy: &Document,
        outcome: impl Fn(&Outcomes, Span) -> Outcome,
    ) {
        changes.retain(|change| documents.is_ours(change.span()));
        let outcomes = Vec::from_iter(changes.iter().map(|change| outcome(&self.outcomes, change.span())));
        self.log.write(store, documents, &self.receipts, doc, changes.into_iter().zip(outcomes).collect(), copy);
    }
}
