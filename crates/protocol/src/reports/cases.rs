//! This peer's edits whose reports are not final yet.
//!
//! They are kept apart from the journal and the stranded list, because a report has an edit's text, and a compaction or a new
//! base may take that away before the peer has caught up enough to judge.

use crate::api::Cause;
use crate::change::{Change, DocId, Index};
use crate::documents::Documents;
use crate::first::First;
use crate::store::{self, Entries, Kind, Store};
use driftline_text::{Span, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// One edit that is owed a report.
#[derive(Clone, Serialize, Deserialize)]
pub struct Case {
    /// Those that it was saved with.
    pub ids: First<Span>,
    /// In any of its versions.
    pub change: Change,
    /// For the report.
    pub cause: Cause,
    /// A look has found it in a cut, and only an old copy keeps its report from being final.
    pub was_cut: bool,
}

impl Case {
    pub(super) fn new(documents: &Documents, change: Change, cause: Cause) -> Case {
        Case { ids: documents.renumberings.first(change.span()), change, cause, was_cut: false }
    }
}

/// When a document's cases are next looked at, if no cut has one of them before.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Due {
    /// As soon as the document is whole.
    Now,
    /// Once it also holds a checkpoint from after this peer's admission.
    OnCatchingUp,
    /// No sooner.
    OnACut,
    /// Nor may that ever be: damage has taken all their edits, which only another peer can bring back.
    OnAReturn,
}

/// What stays in memory about one document's cases.
struct Open {
    due: Due,
    /// Their first ids.
    ids: First<Version>,
    /// The document's level when its cut was last held against those.
    checked_at: Index,
}

/// The documents that have cases on disk.
#[derive(Default)]
pub(super) struct Cases(BTreeMap<DocId, Open>);

impl Cases {
    pub(super) fn load(store: &mut Store) -> Cases {
        let numbers = store.numbers(Kind::Unreported).into_iter();
        let open = numbers.map(|number| {
            let ids = store.load_each::<Case>(Kind::Unreported.slot(number)).into_iter().flatten().map(|it| it.ids);
            (DocId(number), Open { due: Due::OnCatchingUp, ids: ids.collect(), checked_at: Index(0) })
        });
        Cases(open.collect())
    }

    pub(super) fn docs(&self) -> impl Iterator<Item = DocId> + '_ {
        self.0.keys().copied()
    }

    pub(super) fn is_open(&self, doc: DocId, ids: First<Span>) -> bool {
        self.0.get(&doc).is_some_and(|open| open.ids.touches(ids))
    }

    pub(super) fn await_a_first_look(&self) -> bool {
        self.0.values().any(|open| open.due < Due::OnACut)
    }

    /// Whether any is of an edit that this peer has.
    pub(super) fn need_receipts(&self) -> bool {
        self.0.values().any(|open| open.due != Due::OnAReturn)
    }

    /// The documents that are whole, and have come far enough for a look.
    pub(super) fn due(&mut self, documents: &Documents) -> Vec<DocId> {
        let is_due = |doc, open: &mut Open| {
            let level = documents.level(doc);
            let is_newer = level.index > std::mem::replace(&mut open.checked_at, level.index);
            open.due == Due::Now
                || open.due == Due::OnCatchingUp && level.index >= documents.progress.admitted()
                || is_newer && level.cut.overlaps(&documents.renumberings.all_current(open.ids.clone()))
        };
        self.0.iter_mut().filter_map(|(&doc, it)| (documents.is_whole(doc) && is_due(doc, it)).then_some(doc)).collect()
    }

    /// Adds those that are not open already.
    pub(super) fn add(&mut self, store: &mut Store, doc: DocId, cases: impl Iterator<Item = Case>, due: Due) {
        for case in cases {
            let open = self.0.entry(doc).or_insert(Open { due, ids: First::default(), checked_at: Index(0) });
            (open.due, open.checked_at) = (open.due.min(due), Index(0));
            if !open.ids.touches(case.ids) {
                open.ids.insert(case.ids);
                store.push(Kind::Unreported.slot(doc.0), &case);
            }
        }
    }

    /// With their changes under the ids that those have now.
    pub(super) fn read(&self, store: &mut Store, documents: &Documents, doc: DocId) -> Vec<Case> {
        let mut cases = store.load_all::<Case>(Kind::Unreported.slot(doc.0));
        for case in &mut cases {
            // It may have been opened at a start, before the renumberings were read.
            case.ids = documents.renumberings.first(case.ids.0);
            documents.renumberings.make_current(&mut case.change);
        }
        cases
    }

    /// Stores these in place of the document's. [`Cases::keep_only`] must follow.
    pub(super) fn rewrite(&self, store: &mut Store, doc: DocId, cases: &[&Case]) {
        if cases.is_empty() {
            return store.delete(Kind::Unreported.slot(doc.0));
        }
        let mut entries = Entries::default();
        cases.iter().for_each(|case| entries.push(&store::encode(case)));
        store.put_entries(Kind::Unreported.slot(doc.0), entries);
    }

    /// After a look at checkpoint `level`, only these are left of the document's.
    pub(super) fn keep_only(&mut self, doc: DocId, cases: &[&Case], level: Index, due: Due) {
        if cases.is_empty() {
            return self.forget(doc);
        }
        let ids = cases.iter().map(|case| case.ids).collect();
        self.0.insert(doc, Open { due, ids, checked_at: level });
    }

    /// The caller deletes its slot.
    pub(super) fn forget(&mut self, doc: DocId) {
        self.0.remove(&doc);
    }
}
