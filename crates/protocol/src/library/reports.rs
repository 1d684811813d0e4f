//! Telling a user what became of each edit that the fleet lacked after a removal or a restore.

use super::Library;
use crate::api::{Outcome, Report};
use crate::change::{Change, DocId, Index};
use crate::identity::PeerId;
use crate::ledger::Ledger;
use crate::store::{Kind, Slot};
use driftline_text::{self as text, Document, Edit, Id, Span, Version};
use rustc_hash::FxHashMap;

const REPORTS: Slot = Kind::Reports.slot(0);

/// Which of this peer's edits did not keep their place, by the word of whoever carried them.
#[derive(Default)]
pub struct Outcomes {
    read: Index,
    /// All that anyone has claimed. No other edit can have changed its place, whatever a rescued copy suggests.
    claimed: Version,
    moved: Version,
    gone: Version,
    /// What was last reported after a revocation, so that it is not written again at every checkpoint.
    refused: FxHashMap<DocId, Version>,
    handed_in: Version,
    /// How many reports there are, unless more have come since they were counted.
    count: Option<usize>,
}

impl Outcomes {
    pub fn read(&mut self, ledger: &Ledger, me: Option<PeerId>) {
        let is_ours = |span: &Span| Some(PeerId::author_of(span.start.stream)) == me;
        for (_, claim) in ledger.claims_after(self.read) {
            self.claimed.extend(claim.ids.spans().filter(is_ours));
            self.moved.extend(claim.moved.spans().filter(is_ours));
            self.gone = self.gone.without(&claim.ids);
            self.gone.extend(claim.gone.spans().filter(is_ours));
        }
        self.read = ledger.index();
    }

    pub fn note(&mut self, span: Span, outcome: text::Outcome) {
        match outcome {
            text::Outcome::Moved => self.moved.insert(span),
            text::Outcome::AlreadyGone => self.gone.insert(span),
            text::Outcome::Exact if self.gone.touches(span) => {
                self.gone = self.gone.without(&Version::from_iter([span]))
            }
            text::Outcome::Exact => {}
        }
    }

    fn of(&self, span: Span) -> Outcome {
        match (self.moved.touches(span), self.gone.touches(span)) {
            (true, _) => Outcome::Moved,
            (_, true) => Outcome::AlreadyGone,
            _ => Outcome::Exact,
        }
    }
}

impl Library {
    /// One report for each edit, oldest first. An edit that was issued again twice has the later outcome.
    pub fn reports(&mut self) -> Vec<Report> {
        let (mut reports, mut places) = (Vec::<Report>::new(), FxHashMap::<Id, usize>::default());
        for mut report in self.store.load_all::<Report>(REPORTS) {
            let place = *places.entry(report.ids.start).or_insert(reports.len());
            let Some(earlier) = reports.get_mut(place) else {
                reports.push(report);
                continue;
            };
            if (earlier.outcome, report.outcome) == (Outcome::Moved, Outcome::Exact) {
                report.outcome = Outcome::Moved;
            }
            if report.id.is_empty() {
                report.id = std::mem::take(&mut earlier.id);
            }
            *earlier = report;
        }
        self.outcomes.count = Some(reports.len());
        reports
    }

    /// Every status asks, and their texts can be megabytes.
    pub fn report_count(&mut self) -> usize {
        self.outcomes.count.unwrap_or_else(|| self.reports().len())
    }

    /// For changes that were stranded, and that `copy` holds again.
    ///
    /// Another carrier never saw all of this old copy, so only here does it show what it `reordered`.
    pub(super) fn report_carried(&mut self, doc: DocId, changes: Vec<Change>, copy: &Document, reordered: &Version) {
        for span in changes.iter().map(Change::span) {
            // One that was only given up may have lived on elsewhere, just as it was.
            if !self.outcomes.claimed.touches(span) {
                continue;
            }
            self.counts.add("changed sides with other text", u64::from(reordered.touches(span)));
            if reordered.touches(span) || self.stranded[&doc].past.moved.touches(span) {
                self.outcomes.note(span, text::Outcome::Moved);
            }
        }
        self.report(doc, changes, copy, Outcomes::of);
    }

    /// On being admitted again: for the changes that the fleet lacked and that are still alive.
    pub(super) fn report_unharmed(&mut self, fleet_lacked: impl Fn(Span) -> bool) {
        let me = self.me;
        let is_ours = |stream| Some(PeerId::author_of(stream)) == me;
        for doc in self.docs_where(|entry| entry.journal.tips.iter().any(|tip| is_ours(tip.stream))).collect::<Vec<_>>()
        {
            let changes = self.changes(doc, |span| is_ours(span.start.stream) && fleet_lacked(span));
            if changes.is_empty() {
                continue;
            }
            let copy = self.fleet_copy(doc).unwrap_or_default();
            self.counts.add("returned unharmed", changes.len() as u64);
            self.report(doc, changes, &copy, Outcomes::of);
        }
    }

    /// For a peer that was revoked while removed: its shipmates may still have brought some of its changes into a cut.
    pub(super) fn report_handed_in(&mut self, cut_since_removal: Version) {
        let ours: Version = cut_since_removal.spans().filter(|&span| self.is_ours(span)).collect();
        let news = ours.without(&self.outcomes.handed_in);
        if !news.is_empty() {
            self.report_unharmed(|span| news.covers(span));
            self.outcomes.handed_in = ours;
        }
    }

    /// For a revoked peer, whose stranded changes nobody will carry, unless someone did so before.
    pub(super) fn report_refused(&mut self, doc: DocId, cut: &Version) {
        let refused = self.stranded[&doc].ids.without(cut);
        if self.outcomes.refused.get(&doc) != Some(&refused) {
            let (changes, copy) = (self.stranded_changes(doc), self.old_copy(doc));
            self.report(
                doc,
                changes,
                &copy,
                |known, span| if cut.covers(span) { known.of(span) } else { Outcome::Refused },
            );
            self.counts.bump("refused");
            self.outcomes.refused.insert(doc, refused);
        }
    }

    fn report(
        &mut self,
        doc: DocId,
        mut changes: Vec<Change>,
        copy: &Document,
        outcome: impl Fn(&Outcomes, Span) -> Outcome,
    ) {
        changes.retain(|change| self.is_ours(change.span()));
        self.outcomes.count.take_if(|_| !changes.is_empty());
        let receipts = self.receipts.of(&mut self.store, &changes.iter().map(Change::span).collect());
        let mut client_ids: FxHashMap<_, _> = receipts.into_iter().map(|receipt| (receipt.ids, receipt.id)).collect();
        for change in changes {
            let (ids, mut text, mut place) = (change.span(), String::new(), None);
            for edit in &change.edits {
                match edit {
                    Edit::Insert { id, text: inserted, .. } => {
                        text.push_str(inserted);
                        place = place.or(Some(*id));
                    }
                    Edit::Delete { targets, .. } => place = place.or(targets.first().map(|target| target.start)),
                }
            }
            // Without a receipt, an empty change only created the document.
            let Some(id) = client_ids.remove(&ids).or(place.map(|_| String::new())) else { continue };
            let (doc, position) = (self.name(doc).to_string(), place.and_then(|id| copy.position_of(id)));
            self.store.push(REPORTS, &Report { id, ids, doc, outcome: outcome(&self.outcomes, ids), text, position });
        }
    }
}
