//! Telling a user what became of each edit that the fleet lacked after a removal or a restore.

use super::Library;
use crate::api::{Outcome, Report};
use crate::change::{Change, DocId, Index};
use crate::identity::PeerId;
use crate::ledger::Ledger;
use crate::store::{Kind, Slot};
use driftline_text::{self as text, Document, Edit, Id, Span, Version};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

pub const REPORTS: Slot = Kind::Reports.slot(0);

/// Which of this peer's edits did not keep their place, by the word of whoever carried them.
#[derive(Default)]
pub struct Outcomes {
    read: Index,
    /// All that anyone has claimed. No other edit can have changed its place, whatever a rescued copy suggests.
    claimed: Version,
    /// By each carrier's last claim. One that claims again may never have acted on its first.
    moved: BTreeMap<PeerId, Version>,
    /// As this peer found for itself.
    moved_here: Version,
    gone: Version,
    /// What was last reported by a peer that can never return, so that it is not written again at every checkpoint.
    refused: FxHashMap<DocId, Version>,
    /// How many reports there are, unless more have come since they were counted.
    count: Option<usize>,
    /// How many of those were of others' edits.
    dropped: usize,
}

impl Outcomes {
    pub fn read(&mut self, ledger: &Ledger, me: Option<PeerId>) {
        let is_ours = |span: &Span| Some(PeerId::author_of(span.start.stream)) == me;
        for (_, claim) in ledger.claims_after(self.read) {
            self.claimed.extend(claim.ids.spans().filter(is_ours));
            if claim.ids.spans().any(|span| is_ours(&span)) {
                let moved = self.moved.entry(claim.by).or_default();
                *moved = moved.without(&claim.ids);
                moved.extend(claim.moved.spans().filter(is_ours));
            }
            self.gone = self.gone.without(&claim.ids);
            self.gone.extend(claim.gone.spans().filter(is_ours));
        }
        self.read = ledger.index();
    }

    pub fn is_claimed(&self, span: Span) -> bool {
        self.claimed.touches(span)
    }

    pub fn note(&mut self, span: Span, outcome: text::Outcome) {
        match outcome {
            text::Outcome::Moved => self.moved_here.insert(span),
            text::Outcome::AlreadyGone => self.gone.insert(span),
            text::Outcome::Exact if self.gone.touches(span) => {
                self.gone = self.gone.without(&Version::from_iter([span]))
            }
            text::Outcome::Exact => {}
        }
    }

    fn of(&self, span: Span) -> Outcome {
        match (self.moved.values().chain([&self.moved_here]).any(|moved| moved.touches(span)), self.gone.touches(span))
        {
            (true, _) => Outcome::Moved,
            (_, true) => Outcome::AlreadyGone,
            _ => Outcome::Exact,
        }
    }
}

impl From<text::Outcome> for Outcome {
    fn from(outcome: text::Outcome) -> Outcome {
        match outcome {
            text::Outcome::Exact => Outcome::Exact,
            text::Outcome::Moved => Outcome::Moved,
            text::Outcome::AlreadyGone => Outcome::AlreadyGone,
        }
    }
}

impl Library {
    /// One report for each edit, oldest first. An edit that was issued again twice has the later outcome, unless that is `exact`.
    pub fn reports(&mut self) -> Vec<Report> {
        let (mut reports, mut places) = (Vec::<Report>::new(), FxHashMap::<Id, usize>::default());
        for mut report in self.store.load_all::<Report>(REPORTS) {
            // A retired peer's shipmate may have delivered it since, when damage had taken the change itself from here.
            let ids = self.renames.current(report.ids);
            if report.outcome == Outcome::Refused && self.progress.newest.cut.covers(ids) {
                report.outcome = self.outcomes.of(ids);
            }
            let place = *places.entry(report.ids.start).or_insert(reports.len());
            let Some(earlier) = reports.get_mut(place) else {
                reports.push(report);
                continue;
            };
            // The markers that the earlier look saw may have gone.
            if report.outcome == Outcome::Exact && earlier.outcome != Outcome::Refused {
                report.outcome = earlier.outcome;
            }
            if report.id.is_empty() {
                report.id = std::mem::take(&mut earlier.id);
            }
            *earlier = report;
        }
        self.outcomes.count = Some(reports.len());
        self.outcomes.dropped = reports.iter().filter(|report| !self.is_ours(report.ids)).count();
        reports
    }

    /// Every status asks, and their texts can be megabytes.
    pub fn report_count(&mut self) -> usize {
        self.outcomes.count.unwrap_or_else(|| self.reports().len())
    }

    /// How many of the reports are of a revoked peer's edits.
    pub fn dropped_count(&mut self) -> usize {
        self.report_count();
        self.outcomes.dropped
    }

    /// For changes that were stranded, and that `copy` holds again.
    ///
    /// Another carrier never saw all of this old copy, so only here does it show what it `reordered`.
    pub(super) fn report_carried(&mut self, doc: DocId, changes: Vec<Change>, copy: &Document, reordered: &Version) {
        if !changes.iter().any(|change| self.is_ours(change.span())) {
            return;
        }
        // After damage, the fleet's own changes are stranded too.
        let stranded = self.stranded_changes(doc);
        let own_side = self.own_side(stranded.iter(), self.unreported.last_removal.as_ref());
        // A claim is only a forecast. Its carrier may have issued them days later, or on a copy that lacked a delete.
        for (change, outcome) in changes.iter().zip(self.judge(doc, &changes, &own_side, copy)) {
            let span = change.span();
            let found = self.stranded[&doc].past.conflicts.of(span);
            let outcome = found.unwrap_or(outcome);
            // One that was only given up may have lived on elsewhere, just as it was.
            let is_claimed = self.outcomes.is_claimed(span);
            let is_news = (is_claimed || found.is_some() || self.fleet_lacked(span)) && !self.may_issue.touches(span);
            self.counts.add("changed sides with other text", u64::from(is_claimed && reordered.touches(span)));
            if is_claimed && (reordered.touches(span) || self.stranded[&doc].past.moved.touches(span)) {
                self.outcomes.note(span, text::Outcome::Moved);
            } else if is_news && outcome != text::Outcome::Exact {
                self.outcomes.note(span, outcome);
            }
        }
        if self.level(doc).index < self.progress.admitted {
            let unsure = changes.iter().filter(|change| self.outcomes.of(change.span()) == Outcome::Exact);
            self.report_later(doc, unsure.cloned().collect(), own_side);
        }
        self.report(doc, changes, copy, Outcomes::of);
    }

    /// For a revoked author's dead changes, which leave this peer's old copy for good. It may be their only holder.
    pub(super) fn report_dropped(&mut self, doc: DocId, mut changes: Vec<Change>) {
        changes.retain(|change| change.edits.iter().any(|edit| matches!(edit, Edit::Insert { .. })));
        if !changes.is_empty() {
            self.counts.add("dropped with its revoked author", changes.len() as u64);
            let copy = self.old_copy(doc);
            self.write_reports(doc, changes.into_iter().map(|change| (change, Outcome::Refused)).collect(), &copy);
        }
    }

    /// For a peer that can never return. What a cut holds was carried by others, and the rest is its user's to take back.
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
        let outcomes = Vec::from_iter(changes.iter().map(|change| outcome(&self.outcomes, change.span())));
        self.write_reports(doc, changes.into_iter().zip(outcomes).collect(), copy);
    }

    /// Their positions are those in `copy`.
    pub(super) fn write_reports(&mut self, doc: DocId, changes: Vec<(Change, Outcome)>, copy: &Document) {
        self.outcomes.count.take_if(|_| !changes.is_empty());
        let saved_as = changes.iter().map(|(change, _)| self.renames.original(change.span()));
        let receipts = self.receipts.of(&mut self.store, &Version::from_iter(saved_as));
        let mut client_ids: FxHashMap<_, _> = receipts.into_iter().map(|receipt| (receipt.ids, receipt.id)).collect();
        for (change, outcome) in changes {
            let (ids, mut text, mut place) = (self.renames.original(change.span()), String::new(), None);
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
            // It has nothing to insert or delete, so that is its outcome by whichever way it came home.
            let outcome = if place.is_none() && outcome == Outcome::Exact { Outcome::AlreadyGone } else { outcome };
            let (doc, position) = (self.name(doc).to_string(), place.and_then(|id| copy.position_of(id)));
            self.store.push(REPORTS, &Report { id, ids, doc, outcome, text, position });
        }
    }
}
