//! Reports for the changes that the fleet lacked at a removal, and that never died.
//!
//! That is the usual return, since some other member is nearly always silent, and so cleanup has not passed the removed
//! peer. Nobody issues such changes again, so no claim says what became of them. The peer keeps them until it holds a
//! checkpoint from after its admission, and then looks at their anchors and targets in the fleet's copy. It takes the
//! same look at changes that it issued again before it had caught up that far, or that came back to a preview.
//!
//! So every change is looked at before the peer acknowledges that checkpoint. Until then cleanup waits for it, and the
//! markers say who deleted what.

use super::judge::judge;
use super::state::Reports;
use super::unreported::Batch;
use crate::api;
use crate::change::DocId;
use crate::documents::{Documents, Metadata, journal, stranded};
use crate::env::Env;
use crate::ledger::{Ledger, Member};
use crate::store::{Kind, Store};
use driftline_text::{Outcome, Span, Version};
use std::collections::BTreeSet;

impl Reports {
    /// Follows a reading of the ledger, once the dead are withdrawn and before the admission is recorded.
    pub fn read_return(&mut self, env: &mut Env, documents: &mut Documents, ledger: &Ledger, me: &Member) {
        // What is due from its last return must not wait for another, by when the markers may have gone.
        self.report_survivors(env, documents, me);
        self.judge_stranded(env, documents);
        let admitted = documents.progress.admitted();
        self.absence.read(ledger, me.id, admitted);
        if me.standing.is_final() {
            // Its shipmates may still bring some of its changes into a cut.
            let ours: Version = ledger.newest().cut.spans().filter(|&span| documents.is_ours(span)).collect();
            let new = ours.without(&self.done.delivered);
            self.done.delivered = ours;
            if !new.is_empty() {
                self.keep_all_survivors(&mut env.store, documents, |span| new.covers(span));
            }
        } else if me.admitted > admitted {
            self.keep_all_survivors(&mut env.store, documents, |_| true);
            self.absence.first_removal.take_if(|_| me.is_member());
        }
    }

    fn keep_all_survivors(&mut self, store: &mut Store, documents: &Documents, wanted: impl Fn(Span) -> bool) {
        let has_ours = |meta: &Metadata| meta.journal.tips.iter().any(|&tip| documents.is_ours(tip.into()));
        // One that is still owed a look may have stranded deletes, which belong to its own side.
        for doc in BTreeSet::from_iter(documents.catalog.docs_where(has_ours).chain(self.unreported.docs())) {
            self.keep_survivors(store, documents, doc, &wanted);
        }
    }

    /// Whether [`Reports::keep_survivors`] has anything to do.
    pub fn keeps_survivors(&self) -> bool {
        self.absence.first_removal.is_some()
    }

    /// Keeps those of this peer's journalled changes that the fleet lacked at its removal, if it is removed or just back.
    /// It must come before a compaction or a new base takes any out of the journal.
    pub fn keep_survivors(
        &mut self,
        store: &mut Store,
        documents: &Documents,
        doc: DocId,
        wanted: impl Fn(Span) -> bool,
    ) {
        let Some(removal) = &self.absence.first_removal else { return };
        let (mut changes, stranded) = (journal::changes(store, doc), stranded::changes(store, doc));
        let own_side = self.absence.own_side(documents, changes.iter().chain(&stranded), Some(removal));
        changes.retain(|change| wanted(change.span()) && !removal.held.covers(change.span()));
        self.unreported.keep(store, documents, doc, Batch { changes, own_side });
    }

    /// Reports on the documents that have caught up, even if the peer has been removed again. One that can never return
    /// goes by what it has.
    pub fn report_survivors(&mut self, env: &mut Env, documents: &mut Documents, me: &Member) {
        let admitted = documents.progress.admitted();
        let has_caught_up = |doc| documents.is_whole(doc) && documents.level(doc).index >= admitted;
        let due = Vec::from_iter(self.unreported.docs().filter(|&doc| has_caught_up(doc) || me.standing.is_final()));
        if due.is_empty() {
            return;
        }
        let reports = self.all(&mut env.store, documents);
        let reported = Version::from(Vec::from_iter(reports.into_iter().map(|report| report.ids)));
        for doc in due {
            let Batch { mut changes, own_side } = self.unreported.read(&mut env.store, doc);
            let copy = documents.is_whole(doc).then(|| documents.fleet_copy_for(env, doc, &changes)).flatten();
            if copy.is_none() && !me.standing.is_final() {
                continue;
            }
            // Those that have died since are reported as stranded changes are.
            changes.retain(|change| documents.holds(doc, change.span()));
            let (outcomes, copy) = match copy {
                Some(copy) => (judge(documents, doc, &changes, &own_side, &copy), copy),
                // Nobody will mend its damage or bring its preview's markers, so nothing says who deleted what.
                None => (vec![Outcome::Exact; changes.len()], documents.visible_copy(env, doc).unwrap_or_default()),
            };
            let mut judged = Vec::from_iter(changes.into_iter().zip(outcomes.into_iter().map(Into::into)));
            // A second look can only add to what is known, since the markers that the first one saw may have gone.
            let is_known = |span| reported.touches(span) || self.outcomes.is_claimed(span);
            judged.retain(|(change, outcome)| *outcome != api::Outcome::Exact || !is_known(change.span()));
            env.counts.add("returned unharmed", judged.len() as u64);
            self.log.write(&mut env.store, documents, &self.receipts, doc, judged, &copy);
            env.store.delete(Kind::Unreported.slot(doc.0));
            self.unreported.forget(doc);
        }
    }
}
