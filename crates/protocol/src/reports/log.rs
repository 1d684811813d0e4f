//! The reports on disk. They are only ever added to, and several of one edit are merged when they are read.

use super::cases::Case;
use super::judge::{Verdict, is_in_a_write_off, is_undone};
use super::place::Landmarks;
use super::receipts::Receipts;
use super::rivalled::Rivalled;
use crate::api::{Cause, Outcome, Report};
use crate::change::{Change, DocId, Index};
use crate::documents::Documents;
use crate::first::First;
use crate::store::{Kind, Slot, Store};
use driftline_text::{Document, Edit, Id, Span, Version};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use std::borrow::Borrow;
use std::hash::BuildHasher;

/// The characters on both sides of a stretch. None is an end of the text.
pub(super) type Bounds = [Option<Id>; 2];

/// Where the reports are kept.
pub const SLOT: Slot = Kind::Reports.slot(0);

/// What that slot has a list of.
#[derive(Serialize, Deserialize)]
pub enum Entry {
    /// What is known of one edit so far.
    Report(Report),
    /// The edits that were saved with these ids have had their last look. No later report of them counts.
    Settled {
        /// All of them.
        ids: Version,
        /// Those that are not `exact`, in case damage takes the report that corrected a provisional one.
        inexact: Version,
    },
    /// The report of this edit will be [quiet](super::quiet).
    Quiet(Span),
    /// These are quiet no longer.
    Told(Version),
    /// The settled characters on both sides of each insert of the quiet edit with this first id.
    Between(Id, Vec<Bounds>),
    /// A write-off has brought back what the deletes that were saved with these ids had deleted. If that goes again, it is not
    /// their doing, so they are never `exact`.
    Undone(Version),
}

/// How many reports there are.
#[derive(Clone, Copy)]
pub struct ReportCount {
    /// One for each edit, but for the quiet ones.
    pub all: usize,
    /// Those of a revoked peer's edits, which this peer held.
    pub dropped: usize,
    /// Of their ids and outcomes, and of which are final.
    pub digest: u64,
    /// The number of the newest notice of a new order, or zero.
    pub newest_reordering: u64,
}

#[derive(Default)]
pub(super) struct ReportLog {
    /// None if more have come since they were counted. Every status asks, and their texts can be megabytes.
    count: Option<ReportCount>,
    /// All of [`Entry::Settled`], once they have been read.
    settled: First<Version>,
    /// The edits whose reports are quiet, once that has been read.
    quiet: Option<Version>,
}

impl ReportLog {
    /// One for each edit, oldest first. An edit has its newest outcome, but `unchecked` takes back no conflict that was seen.
    pub(super) fn read(&mut self, store: &mut Store, documents: &Documents) -> Vec<Report> {
        let (mut reports, mut places) = (Vec::<Report>::new(), FxHashMap::<Id, usize>::default());
        self.settled = First::default();
        let mut corrected = First::<Version>::default();
        for entry in store.load_all(SLOT) {
            let mut report = match entry {
                Entry::Report(report) => report,
                Entry::Settled { ids, inexact } => {
                    corrected.merge(&documents.renumberings.all_first(inexact).without(&self.settled));
                    self.settled.merge(&documents.renumberings.all_first(ids));
                    continue;
                }
                Entry::Undone(ids) => {
                    corrected.merge(&documents.renumberings.all_first(ids));
                    continue;
                }
                Entry::Quiet(_) | Entry::Told(_) | Entry::Between(..) => continue,
            };
            // It may have been written while damage had put the ledger back to before a renumbering.
            report.ids = documents.renumberings.first(report.ids).0;
            // A retired peer's shipmate may have delivered it since, when damage had taken the change itself from here.
            let ids = documents.renumberings.current(First(report.ids));
            if report.outcome == Outcome::Refused && documents.progress.newest().cut.covers(ids) {
                // A report that has no cause may lack its targets too.
                let is_empty = report.text.is_empty() && report.targets.is_empty() && report.cause != Cause::Unknown;
                (report.outcome, report.remains) = (as_told(Outcome::Unchecked, is_empty), Vec::new());
            }
            let place = *places.entry(report.ids.start).or_insert(reports.len());
            let Some(earlier) = reports.get_mut(place) else {
                reports.push(report);
                continue;
            };
            let was_a_conflict = matches!(earlier.outcome, Outcome::Moved | Outcome::AlreadyGone);
            if self.settled.covers(First(report.ids)) || was_a_conflict && report.outcome == Outcome::Unchecked {
                (report.outcome, report.moved_by, report.cause) = (earlier.outcome, earlier.moved_by, earlier.cause);
            }
            if report.id.is_empty() {
                report.id = std::mem::take(&mut earlier.id);
            }
            *earlier = report;
        }
        for report in reports.iter_mut().filter(|it| it.outcome == Outcome::Exact && corrected.covers(First(it.ids))) {
            report.outcome = Outcome::Unchecked;
        }
        let ordinary = reports.iter().filter(|report| report.is_for_clients());
        let dropped = ordinary.clone().filter(|report| !documents.is_ours(report.ids)).count();
        let quiet = self.quiet(store).clone();
        let told = ordinary.filter(|report| !quiet.covers(report.ids));
        let digest = told.clone().fold(0, |sum, it| {
            FxBuildHasher.hash_one((sum, it.ids.start, it.outcome as u8, self.settled.covers(First(it.ids))))
        });
        self.count = Some(ReportCount { all: told.count(), dropped, digest, newest_reordering: 0 });
        reports
    }

    pub(super) fn count(&mut self, store: &mut Store, documents: &Documents) -> ReportCount {
        if self.count.is_none() {
            self.read(store, documents);
        }
        let count = self.count.expect("reading counts them");
        // After a write-off any report may have become `absent`, or be `unchecked` while its folder is away.
        let write_offs = [documents.progress.held(), documents.progress.newest()]
            .map(|it| documents.progress.write_offs(Index(0), it.index).len());
        let digest = match count.all * write_offs[1] {
            0 => count.digest,
            _ => FxBuildHasher.hash_one((count.digest, write_offs, documents.holding.away())),
        };
        ReportCount { digest, newest_reordering: documents.reorderings.newest(), ..count }
    }

    /// Whether the edit has had its last look. The reports must have been read since the start.
    pub(super) fn is_settled(&self, documents: &Documents, ids: Span) -> bool {
        self.settled.covers(documents.renumberings.first(ids))
    }

    /// Makes the reports final of the edits that were saved with these ids. Only those among `exact` may say so.
    pub(super) fn settle(&mut self, store: &mut Store, ids: First<Version>, exact: &First<Version>) {
        if !ids.0.is_empty() {
            let inexact = ids.without(exact).0;
            self.count = None;
            self.settled.merge(&ids);
            store.push(SLOT, &Entry::Settled { ids: ids.0, inexact });
        }
    }

    /// Notes each of these `deletes`, with its targets, that a write-off has undone in the fleet's `copy` of `doc`. One that is
    /// `rivalled` is left out, since this peer makes it anew.
    pub(super) fn note_undone<'a>(
        &mut self,
        store: &mut Store,
        documents: &Documents,
        rivalled: &Rivalled,
        (doc, copy): (DocId, &Document),
        deletes: impl Iterator<Item = (First<Span>, &'a [Span])>,
    ) {
        let undone = deletes.filter(|&(ids, targets)| {
            is_in_a_write_off(documents, doc, ids) && is_undone(documents, copy, ids, false, targets)
        });
        let ids = Version::from_iter(undone.filter(|it| !rivalled.is_made_anew(store, it.0)).map(|(ids, _)| ids.0));
        if !ids.is_empty() {
            self.count = None;
            store.push(SLOT, &Entry::Undone(ids));
        }
    }

    pub(super) fn quiet(&mut self, store: &mut Store) -> &mut Version {
        self.quiet.get_or_insert_with(|| {
            let mut quiet = Version::default();
            for entry in store.load_all(SLOT) {
                match entry {
                    Entry::Quiet(ids) => quiet.insert(ids),
                    Entry::Told(ids) => quiet = quiet.without(&ids),
                    Entry::Report(_) | Entry::Settled { .. } | Entry::Between(..) | Entry::Undone(_) => {}
                }
            }
            quiet
        })
    }

    pub(super) fn keep_quiet(&mut self, store: &mut Store, ids: Span, between: Vec<Bounds>) {
        self.quiet(store).insert(ids);
        store.push(SLOT, &Entry::Between(ids.start, between));
        store.push(SLOT, &Entry::Quiet(ids));
    }

    /// No edit that has any of `ids` is quiet from now on.
    pub(super) fn tell(&mut self, store: &mut Store, ids: &Version) {
        if !ids.is_empty() && self.quiet(store).overlaps(ids) {
            let quiet = self.quiet(store);
            let told = quiet.intersection(ids);
            *quiet = quiet.without(&told);
            store.push(SLOT, &Entry::Told(told));
            self.count = None;
        }
    }

    /// The places that it reports are those in `copy`.
    pub(super) fn write(
        &mut self,
        store: &mut Store,
        documents: &Documents,
        receipts: &Receipts,
        doc: DocId,
        judged: Vec<(impl Borrow<Case>, Verdict)>,
        copy: &Document,
    ) {
        if judged.is_empty() {
            return;
        }
        let judged = Vec::from_iter(judged.iter().map(|(case, verdict)| (case.borrow(), *verdict)));
        let astray =
            judged.iter().filter(|(_, (outcome, _))| !matches!(outcome, Outcome::Exact | Outcome::AlreadyGone));
        self.tell(store, &astray.map(|(case, _)| case.ids.0).collect());
        let refused = judged.iter().filter(|(_, (outcome, _))| *outcome == Outcome::Refused);
        let landmarks = Landmarks::of(copy, &refused.map(|(case, _)| case.change.span()).collect());
        let mut beyond = copy.len() + 1;
        for (&Case { ids, ref change, cause, .. }, (outcome, moved_by)) in judged {
            let inserts = change.edits.iter().filter_map(|edit| match edit {
                Edit::Insert { id, text, .. } => Some((*id, text.as_str())),
                Edit::Delete { .. } => None,
            });
            let (text, receipt) = (inserts.clone().map(|(_, text)| text).collect(), receipts.for_ids(store, ids));
            // A later version of the change may name fewer.
            let intent = receipt.as_ref().and_then(|receipt| receipt.intent.as_ref());
            let targets: Vec<_> = intent.map_or_else(|| change.targets().collect(), |intent| intent.targets.to_vec());
            let own_ids = Vec::from_iter(inserts.map(|(id, _)| id).chain(targets.iter().map(|target| target.start)));
            // Without a receipt, an empty change only created the document.
            let id = receipt.as_ref().map(|receipt| receipt.id.clone());
            let Some(id) = id.or(own_ids.first().map(|_| String::new())) else { continue };
            let outcome = as_told(outcome, own_ids.is_empty());
            let remains = if outcome == Outcome::Refused { remains(change, copy, &mut beyond) } else { Vec::new() };
            let position = own_ids.iter().find_map(|&id| copy.position_of(id));
            let end = |start| copy.stretches_of(change.span()).first().map_or(start, |text| text.end.max(start));
            let neighbours = position.map(|start| landmarks.around(start..end(start)));
            let (ids, doc) = (ids.0, documents.identity(doc).to_string());
            let report = Report { id, ids, doc, outcome, text, targets, cause, moved_by, neighbours, remains };
            self.push(store, report);
        }
    }

    pub(super) fn push(&mut self, store: &mut Store, report: Report) {
        self.count = None;
        store.push(SLOT, &Entry::Report(report));
    }
}

/// An edit that `is_empty` has nothing to insert or delete, and so one outcome by whichever way it came home.
fn as_told(outcome: Outcome, is_empty: bool) -> Outcome {
    if is_empty && outcome != Outcome::Refused { Outcome::AlreadyGone } else { outcome }
}

/// See [`Report::remains`]. Damage can leave a copy that lacks the text, which then goes `beyond` its end, as it was typed.
fn remains(change: &Change, copy: &Document, beyond: &mut usize) -> Vec<(usize, String)> {
    let mut parts = Vec::new();
    for edit in &change.edits {
        let Edit::Insert { id, text, .. } = edit else { continue };
        if copy.position_of(*id).is_none() {
            parts.push((*beyond, text.to_string()));
            *beyond += text.chars().count();
        }
        parts
            .extend(copy.stretches_of(edit.span()).into_iter().filter_map(|it| Some((it.start, copy.slice(it).ok()?))));
    }
    parts
}
