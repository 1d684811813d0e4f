//! Which edits get a report, and when they are judged.
//!
//! An edit gets one if the fleet lacked it at a removal, or if it was stranded. The peer first looks at it once the fleet's
//! copy has it and has caught up. That copy may lack the newest deletes, so there is a *last look* once the document holds a
//! cut with the edit, which can then die no more. That look comes before the peer acknowledges the checkpoint, so cleanup
//! waits for it, and the markers still say who deleted what.

use super::cases::{Case, Due};
use super::judge::{Evidence, Verdict};
use super::state::Reports;
use crate::api::{Cause, Observation, Outcome, Report};
use crate::change::{Change, DocId};
use crate::documents::{Documents, Metadata, fleet_copy_keeping, journal, stranded};
use crate::env::Env;
use crate::first::First;
use crate::ledger::{Ledger, Member};
use crate::store::{Store, is_overgrown};
use driftline_text::{Id, Span, Version};
use rustc_hash::FxHashMap;

impl Reports {
    /// Follows a reading of the ledger, once the dead are withdrawn and before the admission is recorded.
    pub fn read_return(&mut self, env: &mut Env, documents: &mut Documents, ledger: &Ledger, me: &Member) {
        // What is due from its last return must not wait for another, by when the markers may have gone.
        self.take_looks(env, documents);
        let admitted = documents.progress.admitted();
        self.absence.read(ledger, me.id, admitted);
        let may_be_old = env.disk_age.may_be_old() || documents.progress.held().index < ledger.row(me.id);
        if !me.is_member() || me.admitted > admitted || may_be_old {
            self.tell_all_beyond(&mut env.store, &documents.progress.held().cut);
        }
        // An edit that a write-off covers may turn `absent` or `unchecked` with no further look.
        for write_off in ledger.write_offs_after(documents.progress.read()) {
            self.log.tell(&mut env.store, &documents.renumberings.all_first(Version::clone(&write_off.ids)).0);
        }
        if !me.is_member() {
            // Others may still bring some of its changes into a cut, and the next base may lack the markers.
            let cut = &ledger.newest().cut;
            let held = self.absence.first_removal.clone().unwrap_or_default();
            let new = cut.without(&std::mem::replace(&mut self.done.delivered, Version::clone(cut))).without(&held);
            let new = Version::from_iter(new.spans().filter(|&span| documents.is_ours(span)));
            if !new.is_empty() {
                self.open_undelivered(&mut env.store, documents, |span| new.covers(span));
            }
        }
        if !me.standing.is_final() && me.admitted > admitted {
            self.open_undelivered(&mut env.store, documents, |_| true);
            self.absence.first_removal.take_if(|_| me.is_member());
        }
    }

    /// For the journalled changes that the fleet lacked at this peer's removal. Usually none has died, since some other
    /// member is nearly always silent, and so cleanup has not passed the removed peer.
    fn open_undelivered(&mut self, store: &mut Store, documents: &Documents, wanted: impl Fn(Span) -> bool) {
        let Some(held) = &self.absence.first_removal else { return };
        let has_ours = |meta: &Metadata| meta.journal.tips.iter().any(|&tip| documents.is_ours(tip.into()));
        let is_owed = |span| documents.is_ours(span) && wanted(span) && !held.covers(span);
        for doc in documents.catalog.docs_where(has_ours) {
            let mut cases = Vec::new();
            journal::for_each(store, doc, is_owed, |change| cases.push(Case::new(documents, change, Cause::Removal)));
            self.cases.add(store, doc, cases.into_iter(), Due::OnCatchingUp);
        }
    }

    /// For changes that have left the stranded list, since the fleet's copy holds them again.
    pub(super) fn note_restored(
        &mut self,
        store: &mut Store,
        documents: &Documents,
        doc: DocId,
        mut changes: Vec<Change>,
        cause: Cause,
    ) {
        if self.log.quiet(store).spans_not_in(&documents.progress.purged().cut).next().is_some() {
            self.done.waited_together.add(&changes);
        } else {
            self.done.waited_together = Default::default();
        }
        changes.retain(|change| documents.is_ours(change.span()));
        self.rivalled.keep(store, documents, doc, &changes);
        self.open_stranded(store, documents, doc, changes, cause);
    }

    pub(super) fn open_stranded(
        &mut self,
        store: &mut Store,
        documents: &Documents,
        doc: DocId,
        ours: Vec<Change>,
        cause: Cause,
    ) {
        let case = |change| {
            let cause = match cause {
                Cause::Waited | Cause::Unknown if self.absence.fleet_lacked(&change) => Cause::Removal,
                // Its copy was from before its first admission.
                Cause::Removal if !self.absence.was_ever_removed() => Cause::OldCopy,
                cause => cause,
            };
            Case::new(documents, change, cause)
        };
        self.cases.add(store, doc, ours.into_iter().map(case), Due::Now);
    }

    /// A stranded change that another peer has carried stays on the list with the rest of its document's. It cannot wait
    /// for those once a cut has it, since the markers may go.
    fn open_carried(&mut self, store: &mut Store, documents: &Documents) {
        let held = documents.progress.held().index;
        if std::mem::replace(&mut self.done.carried_at, held) == held {
            return;
        }
        for doc in documents.stranded.docs().filter(|&doc| documents.has_stranded_own(doc)) {
            self.open_carried_in(store, documents, doc);
        }
    }

    pub(super) fn open_carried_in(&mut self, store: &mut Store, documents: &Documents, doc: DocId) {
        let back = documents.stranded[doc].ids.intersection(&documents.level(doc).cut);
        if back.spans().any(|ids| documents.is_ours(ids)) {
            let mut changes = stranded::changes(store, doc);
            changes.retain(|change| documents.is_ours(change.span()) && back.covers(change.span()));
            self.open_stranded(store, documents, doc, changes, documents.stranded[doc].provenance.cause);
        }
    }

    /// At a start, after damage. A provisional `exact` whose case is gone is `unchecked` until another look, even if a later
    /// return opens its case again.
    pub fn note_lost_cases(&mut self, store: &mut Store, documents: &Documents) {
        for report in self.log.read(store, documents) {
            let is_open =
                documents.catalog.find(&report.doc).is_some_and(|doc| self.cases.is_open(doc, First(report.ids)));
            if report.outcome == Outcome::Exact && !is_open && !self.log.is_settled(documents, report.ids) {
                self.log.push(store, Report { outcome: Outcome::Unchecked, ..report });
            }
        }
    }

    /// Takes the looks that are due, even if the peer has been removed again. One that can never return goes by what it has.
    pub fn take_looks(&mut self, env: &mut Env, documents: &mut Documents) {
        self.kept.look(env, documents, &mut self.log, &self.losses, &self.rivalled);
        self.open_carried(&mut env.store, documents);
        let due = if self.absence.for_good.is_some() { self.cases.docs().collect() } else { self.cases.due(documents) };
        if !due.is_empty() {
            let reports = self.log.read(&mut env.store, documents).into_iter();
            let told =
                FxHashMap::from_iter(reports.map(|report| (report.ids.start, (report.outcome, report.moved_by))));
            due.into_iter().for_each(|doc| self.look(env, documents, doc, &told));
        }
    }

    /// The characters that a look at the document asks after, and so needs the markers of.
    fn needed_for_a_look(&mut self, store: &mut Store, documents: &Documents, doc: DocId) -> Version {
        let (cases, mut named) = (self.cases.read(store, documents, doc), Vec::new());
        for intent in cases.iter().filter_map(|case| self.receipts.for_ids(store, case.ids)?.intent) {
            named.extend(intent.inserts.iter().flat_map(|it| [it.anchor, it.footing]).flatten().map(Span::from));
            named.extend(intent.targets);
        }
        let mut needed = Vec::from(documents.renumberings.all_current(First(named.into())));
        needed.extend(cases.iter().flat_map(|case| case.change.characters()));
        needed.extend(self.needed_for_proofs(store, cases.iter().map(|case| case.ids.0)).into_iter().map(Span::from));
        needed.into()
    }

    fn look(&mut self, env: &mut Env, documents: &mut Documents, doc: DocId, told: &FxHashMap<Id, Verdict>) {
        let is_last_chance = self.absence.for_good.is_some();
        let needed = |store: &mut Store, documents: &Documents| self.needed_for_a_look(store, documents, doc);
        let fleets = documents.is_whole(doc).then(|| fleet_copy_keeping(env, documents, doc, needed)).flatten();
        let (has_markers, copy) = match fleets {
            Some(copy) => (true, copy.document),
            // Nobody will mend its damage, or bring its preview's markers.
            None if is_last_chance => (false, documents.visible_copy(env, doc).unwrap_or_default()),
            None => return,
        };
        let (store, level) = (&mut env.store, documents.level(doc));
        if has_markers {
            env.effects.observe(|| Observation::Looked {
                doc: documents.identity(doc).text(),
                holds: documents.shown_ids(doc),
                text: documents.renumberings.first_runs(copy.runs(0..copy.len())),
                markers: copy.markers_after(&Version::default(), &documents.shown_ids(doc)).0,
                level: level.index,
                purged: documents.purge_level(doc).cut.clone(),
                notice: documents.reorderings.newest(),
                is_last: is_last_chance,
            });
        }
        let mut cases = self.cases.read(store, documents, doc);
        let (count, mut is_changed) = (cases.len(), false);
        // A lost commit can take a report, and leave the later word that it is settled.
        cases.retain(|case| !(self.log.is_settled(documents, case.ids.0) && told.contains_key(&case.ids.0.start)));
        let ids = cases.iter().map(|case| case.ids).collect();
        let evidence = Evidence::gather(store, documents, &self.receipts, doc, &copy, &ids);

        let (mut news, mut open, mut settled, mut exact) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        // One that is deleted again counts too, since others showed it until the delete came.
        let inserts = cases.iter().filter(|case| case.change.inserts()).map(|case| case.ids.0);
        let (mut astray, mut missing) = (First(self.quiet_without_proof(store, documents, doc, &copy, inserts)), 0);
        for case in &mut cases {
            let (span, told) = (case.change.span(), told.get(&case.ids.0.start).copied());
            let is_stranded = documents.stranded.get(doc).is_some_and(|it| it.ids.touches(span)) && !is_last_chance;
            if !documents.holds(doc, span) {
                // Damage has taken it. A shipmate may issue it again, and its report then needs a last look.
                let may_return = !is_stranded
                    && !is_last_chance
                    && told.is_some()
                    && !level.cut.covers(span)
                    && self.receipts.for_ids(store, case.ids).is_some();
                missing += usize::from(may_return);
                open.extend((is_stranded || may_return).then_some(&*case));
                continue;
            }
            let (is_cut, receipt) = (level.cut.covers(span), self.receipts.for_ids(store, case.ids));
            let verdict = match evidence.judge(case.ids, receipt.as_ref().and_then(|it| it.intent.as_ref())) {
                _ if is_last_chance && !(is_cut && has_markers) => (Outcome::Unchecked, None),
                (Outcome::Unchecked, _) if case.was_cut && told == Some((Outcome::Exact, None)) => {
                    (Outcome::Exact, None)
                }
                verdict => verdict,
            };
            let intent = receipt.as_ref().and_then(|it| it.intent.as_ref());
            let delete = intent.filter(|it| has_markers && it.inserts.is_empty()).map(|it| (case.ids, &it.targets[..]));
            self.log.note_undone(store, documents, &self.rivalled, (doc, &copy), delete.into_iter());
            // What was typed on from an edit that has moved has gone along with it, and is not kept quiet either.
            let mut anchors =
                receipt.iter().flat_map(|it| &it.intent).flat_map(|it| &it.inserts).flat_map(|it| it.anchor);
            if verdict.0 == Outcome::Moved || anchors.any(|anchor| astray.0.contains(anchor)) {
                astray.insert(case.ids);
            }
            env.counts.add("first report", u64::from(told.is_none()));
            is_changed |= std::mem::replace(&mut case.was_cut, is_cut) != is_cut;
            let case = &*case;
            news.extend((told != Some(verdict)).then_some((case, verdict)));
            // One that is stranded may yet be seen to change sides, when the old copy goes.
            if is_cut && !is_stranded || is_last_chance {
                settled.push(case.ids);
                exact.extend((verdict.0 == Outcome::Exact).then_some(case.ids));
            } else {
                open.push(case);
            }
        }
        self.log.write(store, documents, &self.receipts, doc, news, &copy);
        self.log.tell(store, &astray.0);
        self.log.settle(store, First::from_iter(settled), &First::from_iter(exact));
        env.counts.add("case kept for a lost edit", missing as u64);
        let due = if missing == open.len() { Due::OnAReturn } else { Due::OnACut };
        // After a large return, the same cases again would be a third copy of its text in memory.
        if is_changed || open.len() < count || open.is_empty() || !is_overgrown(store) {
            self.cases.rewrite(store, doc, &open);
        }
        self.cases.keep_only(doc, &open, level.index, due);
    }
}
