//! The parts of [`Reports`], and what clients ask of them.

use super::absence::Absence;
use super::aliases::Aliases;
use super::cases::Cases;
use super::company::Company;
use super::judge::{is_in_a_write_off, is_undone};
use super::kept::Kept;
use super::log::{ReportCount, ReportLog};
use super::losses::Losses;
use super::receipts::Receipts;
use super::rivalled::Rivalled;
use super::run::Run;
use super::stubs::Stubs;
use crate::api::{Outcome, Report, RunId};
use crate::change::{DocId, Index};
use crate::documents::{Documents, with_visible};
use crate::env::Env;
use crate::first::First;
use crate::ledger::Standing;
use crate::store::Store;
use driftline_text::{Span, Version};
use rand::Rng;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// This peer's account of its own edits.
pub struct Reports {
    /// The [`DroppedList`](super::DroppedList) has changed since this was last cleared.
    pub has_dropped: bool,
    /// The edits that were called saved.
    pub receipts: Receipts,
    /// The names that their clients used.
    pub aliases: Aliases,
    /// Every author's, for when that one has lost its receipts.
    pub stubs: Stubs,
    /// In which no receipt can have been lost.
    pub run: Run,
    /// What damage has cost.
    pub losses: Losses,
    /// The deletes that were issued again.
    pub rivalled: Rivalled,
    pub(super) log: ReportLog,
    pub(super) kept: Kept,
    pub(super) absence: Absence,
    pub(super) cases: Cases,
    pub(super) done: DoneSinceStart,
}

/// Work that need not be done again at every checkpoint. Doing it again after a start does no harm.
#[derive(Default)]
pub(super) struct DoneSinceStart {
    /// The checkpoint that was held when the stranded changes were last held against the cut.
    pub(super) carried_at: Index,
    /// For a peer that is out of the fleet: its ids in a cut, that it has kept for a look.
    pub(super) delivered: Version,
    /// What was stranded here together with quiet edits. After a start, those that it stands beside are told.
    pub(super) waited_together: Company,
    /// For one that can never return: its ids outside the cut, that it has reported.
    pub(super) refused: FxHashMap<DocId, Version>,
}

impl Reports {
    /// The receipts come later: [`repair::load`](crate::repair::load) mends their slots first.
    pub fn open(env: &mut Env) -> Reports {
        Reports {
            has_dropped: false,
            receipts: Receipts::new(env.now),
            stubs: Stubs::default(),
            run: Run::begin(&mut env.store, RunId(env.rng.clone().random())),
            losses: Losses::load(&mut env.store),
            rivalled: Rivalled::load(&mut env.store),
            log: ReportLog::default(),
            kept: Kept::load(&mut env.store),
            absence: Absence::default(),
            aliases: Aliases::load(&mut env.store),
            cases: Cases::load(&mut env.store),
            done: DoneSinceStart::default(),
        }
    }

    /// One report for each edit, oldest first.
    pub fn all(&mut self, env: &mut Env, documents: &mut Documents) -> Vec<Report> {
        let (mut reports, mut in_doubt) = (self.log.read(&mut env.store, documents), BTreeMap::<_, Vec<_>>::new());
        for report in reports.iter_mut().filter(|report| report.outcome != Outcome::Refused) {
            // It has had no last look, and will have none: the peer cannot catch up, or damage has taken the case.
            let lacks_a_look = !self.log.is_settled(documents, report.ids) && !self.is_provisional(documents, report);
            if report.outcome == Outcome::Exact && lacks_a_look {
                report.outcome = Outcome::Unchecked;
            }
            let doc =
                documents.catalog.find(&report.doc).filter(|&doc| is_in_a_write_off(documents, doc, First(report.ids)));
            if self.losses.is_void(First(report.ids)) {
                (report.outcome, report.moved_by) = (Outcome::Absent, None);
            } else if doc.is_some_and(|doc| !documents.presence(doc).has_come()) {
                // Its folder has been dropped, so nothing here shows whether it was kept.
                (report.outcome, report.moved_by) = (Outcome::Unchecked, None);
            } else if let Some(doc) = doc
                // Its text says nothing of a write-off that it has yet to pass.
                && !self.kept.has(documents, First(report.ids), documents.shown(doc).index)
            {
                in_doubt.entry(doc).or_default().push(report);
            }
        }
        for (doc, reports) in in_doubt {
            let kept = self.kept.ahead(env, documents, doc);
            // Text that a preview lacks may have been kept, and deleted since. Only the markers tell, and they are yet to come.
            // They have told already of a write-off that this peer has passed.
            let unpassed =
                documents.previews.get(doc).map(|_| self.kept.unpassed(documents, documents.shown(doc).index));
            with_visible(env, documents, doc, |documents, copy| {
                for report in reports.into_iter().filter(|it| !kept.touches(First(it.ids))) {
                    let is_undone = |inserts| is_undone(documents, copy, First(report.ids), inserts, &report.targets);
                    let ids = documents.renumberings.current(First(report.ids));
                    let has_markers = unpassed.as_ref().is_none_or(|it| !it.touches(ids));
                    if is_undone(has_markers && !report.text.is_empty()) {
                        (report.outcome, report.moved_by) = (Outcome::Absent, None);
                    } else if self.absence.for_good.is_some() && is_undone(!report.text.is_empty()) {
                        (report.outcome, report.moved_by) = (Outcome::Unchecked, None);
                    }
                }
            });
        }
        reports
    }

    /// Whether one of [`Reports::all`] may yet be corrected, since its last look is to come.
    pub fn is_provisional(&self, documents: &Documents, report: &Report) -> bool {
        if report.outcome == Outcome::Refused {
            // A retired peer can never know that no shipmate will still deliver its edit.
            return self.absence.for_good == Some(Standing::Retired) && documents.is_ours(report.ids);
        } else if self.absence.for_good.is_some() || self.log.is_settled(documents, report.ids) {
            return false;
        }
        let ids = documents.renumberings.current(First(report.ids));
        let is_open = documents.catalog.find(&report.doc).is_some_and(|doc| self.cases.is_open(doc, First(report.ids)));
        is_open || !documents.progress.newest().cut.covers(ids) || documents.stranded.touches(ids)
    }

    /// It reads them only if there are new ones.
    pub fn count(&mut self, store: &mut Store, documents: &Documents) -> ReportCount {
        self.log.count(store, documents)
    }

    /// Whether some live changes wait for their reports. The peer is `rejoining` meanwhile.
    pub fn are_owed(&self) -> bool {
        self.cases.await_a_first_look()
    }

    /// Whether an edit to this document is yet to have its last look.
    pub fn has_cases(&self, doc: DocId) -> bool {
        self.cases.docs().any(|it| it == doc)
    }

    /// After new damage, reports each saved edit that is gone.
    pub fn audit_receipts(&mut self, env: &mut Env, documents: &Documents) {
        self.losses.audit(env, documents, &self.receipts);
    }

    /// At a write-off, names each edit among `doubtful` that was saved here in this document, and `is_lost`.
    pub fn report_lost_edits(
        &mut self,
        env: &mut Env,
        documents: &Documents,
        doc: DocId,
        doubtful: &Version,
        is_lost: impl Fn(Span) -> bool,
    ) {
        let first_ids = documents.renumberings.all_first(doubtful.clone());
        let first_ids = first_ids.without(&self.rivalled.deletes(&mut env.store));
        for receipt in self.receipts.of(&mut env.store, &first_ids) {
            let ids = documents.renumberings.current(receipt.ids);
            if receipt.doc == doc && doubtful.touches(ids) && is_lost(ids) {
                self.losses.report_void(env, documents.identity(doc), receipt);
            }
        }
    }

    /// Drops old receipts, unless a report may yet need one.
    pub fn expire_receipts(&mut self, env: &mut Env, documents: &Documents) {
        self.stubs.expire(&mut env.store, self.receipts.running_seconds(env.now));
        self.aliases.expire(&mut env.store, self.receipts.running_seconds(env.now));
        self.run.expire(&mut env.store, &documents.progress.purged().cut);
        if documents.stranded.is_empty() && !self.cases.need_receipts() {
            let mut done = documents.renumberings.all_first(Version::clone(&documents.progress.held().cut));
            done.merge(self.losses.edits());
            done.merge(self.losses.given_up());
            self.receipts.expire(&mut env.store, env.now, &done);
        }
    }
}
