//! Reports for the changes that the fleet lacked at a removal, and that never died.
//!
//! That is the usual return, since some other member is nearly always silent, and so cleanup has not passed the removed
//! peer. Nobody issues such changes again, so no claim says what became of them. The peer keeps them until it holds a
//! checkpoint from after its admission, and then looks at their anchors and targets in the fleet's copy.
//!
//! That copy may lack the fleet's newest deletes. So every change, issued again or not, has a *last look* once its
//! document holds a cut that has it. It can no longer die then, and every delete that a cut had before it has come. Only
//! that look makes an `exact` final. It comes before the peer acknowledges that checkpoint, so cleanup waits for it, and
//! the markers say who deleted what. If cleanup has not waited, because the peer was removed, the change may be `unchecked`.

use super::absence::drop_forerunners;
use super::judge::judge;
use super::state::Reports;
use super::unreported::{Batch, Look};
use crate::api::Outcome;
use crate::change::DocId;
use crate::documents::{Documents, Metadata, journal, stranded};
use crate::env::Env;
use crate::ledger::{Ledger, Member};
use crate::store::{Kind, Store};
use driftline_text::{Span, Version};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

impl Reports {
    /// Follows a reading of the ledger, once the dead are withdrawn and before the admission is recorded.
    pub fn read_return(&mut self, env: &mut Env, documents: &mut Documents, ledger: &Ledger, me: &Member) {
        // What is due from its last return must not wait for another, by when the markers may have gone.
        self.report_survivors(env, documents);
        self.judge_stranded(env, documents);
        let admitted = documents.progress.admitted();
        self.absence.read(ledger, me.id, admitted);
        let may_be_old = self.lapse.may_be_old() || documents.progress.held().index < ledger.row(me.id);
        if !me.is_member() || me.admitted > admitted || may_be_old {
            self.tell_all_beyond(&mut env.store, &documents.progress.held().cut);
        }
        if !me.is_member() {
            // Others may still bring some of its changes into a cut, and the next base may lack the markers.
            let ours: Version = ledger.newest().cut.spans().filter(|&span| documents.is_ours(span)).collect();
            let held = self.absence.first_removal.as_ref().map(|removal| removal.held.clone()).unwrap_or_default();
            let new = ours.without(&self.done.delivered).without(&held);
            self.done.delivered = ours;
            if !new.is_empty() {
                self.keep_all_survivors(&mut env.store, documents, |span| new.covers(span));
            }
        }
        if !me.standing.is_final() && me.admitted > admitted {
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

    /// Keeps those of this peer's journalled changes that the fleet lacked at its removal, if it is removed or just back.
    /// It must come before a compaction or a new base takes any out of the journal.
    pub fn keep_survivors(
        &mut self,
        store: &mut Store,
        documents: &Documents,
        doc: DocId,
        wanted: impl Fn(Span) -> bool,
    ) {
        let removal = self.absence.first_removal.as_ref();
        if removal.is_none() && !self.unreported.contains(doc) {
            return;
        }
        let (mut changes, stranded) = (journal::changes(store, doc), stranded::changes(store, doc));
        let own_side = self.absence.own_side(documents, changes.iter().chain(&stranded), removal);
        changes.retain(|change| wanted(change.span()) && removal.is_some_and(|it| !it.held.covers(change.span())));
        self.unreported.keep(store, documents, doc, Batch { changes, own_side }, Look::First);
    }

    /// Takes the looks that are due, even if the peer has been removed again. One that can never return goes by what it has.
    pub fn report_survivors(&mut self, env: &mut Env, documents: &mut Documents) {
        let is_last_chance = self.absence.for_good.is_some();
        let due = if is_last_chance { Vec::from_iter(self.unreported.docs()) } else { self.unreported.due(documents) };
        if due.is_empty() {
            return;
        }
        let reports = self.log.read(&mut env.store, documents, &self.outcomes).into_iter();
        let told = FxHashMap::from_iter(reports.map(|it| (documents.renames.current(it.ids).start, it.outcome)));
        for doc in due {
            let copy = documents.is_whole(doc).then(|| documents.fleet_copy(env, doc)).flatten();
            if copy.is_none() && !is_last_chance {
                continue;
            }
            let Batch { mut changes, mut own_side } = self.unreported.read(&mut env.store, doc);
            // A lost commit can take a report, and leave the later word that it is settled.
            let is_done = |span: Span| self.log.is_settled(documents, span) && told.contains_key(&span.start);
            // Those that have died since are reported as stranded changes are. But their last look needs their first anchors.
            let is_dead = |span| !is_last_chance && !documents.holds(doc, span) && documents.stranded.touches(span);
            let mut waiting = Vec::from_iter(changes.extract_if(.., |it| is_dead(it.span())));
            changes.retain(|it| documents.holds(doc, it.span()) && !is_done(it.span()));
            drop_forerunners(&mut own_side, documents, &changes, &documents.level(doc).cut);
            let (outcomes, copy) = match copy {
                Some(copy) => (judge(documents, doc, &changes, &own_side, &copy), copy),
                // Nobody will mend its damage or bring its preview's markers, so nothing says who deleted what.
                None => (vec![Outcome::Unchecked; changes.len()], documents.visible_copy(env, doc).unwrap_or_default()),
            };
            let (mut news, mut settled, mut exact) = (Vec::new(), Version::default(), Version::default());
            for (change, found) in changes.into_iter().zip(outcomes) {
                let (span, told) = (change.span(), told.get(&change.span().start).copied());
                let is_cut = documents.level(doc).cut.covers(span);
                let outcome = match told.filter(|it| it.is_a_conflict()).unwrap_or_else(|| self.outcomes.of(span)) {
                    _ if self.log.was_found_exact(documents, span) => Outcome::Exact,
                    known if known.is_a_conflict() => known,
                    _ if found == Outcome::Exact && is_last_chance && !is_cut => Outcome::Unchecked,
                    _ => found,
                };
                // Another's version of one that died may stand elsewhere, which only its old copy can show.
                let has_died = documents.stranded.get(doc).is_some_and(|it| it.ids.touches(span));
                if is_cut && !has_died || is_last_chance {
                    settled.insert(span);
                    exact.extend((outcome == Outcome::Exact).then_some(span));
                } else if !has_died && !outcome.is_a_conflict() {
                    waiting.push(change.clone());
                }
                env.counts.add("returned unharmed", u64::from(told.is_none()));
                news.extend((told != Some(outcome)).then_some((change, outcome)));
            }
            self.log.write(&mut env.store, documents, &self.receipts, doc, news, &copy);
            self.log.settle(&mut env.store, documents, settled, &exact);
            env.store.delete(Kind::Unreported.slot(doc.0));
            self.unreported.forget(doc);
            self.unreported.keep(&mut env.store, documents, doc, Batch { changes: waiting, own_side }, Look::Last);
        }
    }
}
