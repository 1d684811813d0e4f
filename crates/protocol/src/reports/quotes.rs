//! Taking erased text out of reports.

use super::judge::is_in_a_write_off;
use super::log::{Entry, SLOT};
use super::state::Reports;
use crate::api::Report;
use crate::change::DocId;
use crate::documents::{Documents, with_visible};
use crate::env::Env;
use crate::naming::sealed_by;
use crate::store::{self, Entries};
use driftline_text::Span;
use std::collections::BTreeSet;
use std::sync::Arc;

impl Reports {
    /// Whether some edit to the document or to its seals is kept whole, for a report that is yet to be written.
    pub fn may_yet_quote(&self, documents: &Documents, identity: &str) -> bool {
        self.cases.docs().map(|doc| documents.identity(doc)).any(|it| sealed_by(it).unwrap_or(it) == identity)
    }

    /// A report then quotes only what still stands of its edit.
    pub fn forget_deleted_text(&mut self, env: &mut Env, documents: &mut Documents, doc: DocId) {
        let mut all = env.store.load_all::<Entry>(SLOT);
        let mut has_changed = forget_seals(&mut all, |of| *of == **documents.identity(doc));
        with_visible(env, documents, doc, |documents, copy| {
            for report in reports_among(&mut all).filter(|it| *it.doc == **documents.identity(doc)) {
                let Some(ids) = self.ids_in_the_fleet(documents, report) else { continue };
                let left = Vec::from_iter(copy.stretches_of(ids).into_iter().filter_map(|it| copy.slice(it).ok()));
                has_changed |= quote_only(report, &left);
            }
        });
        if has_changed {
            replace(env, &all);
        }
    }

    /// The same for documents of which no text is here. Returns whether any report has changed.
    pub fn forget_all_text(&mut self, env: &mut Env, documents: &Documents, identities: &BTreeSet<Arc<str>>) -> bool {
        let mut all = env.store.load_all::<Entry>(SLOT);
        let mut has_changed = forget_seals(&mut all, |of| identities.contains(of));
        for report in reports_among(&mut all).filter(|it| identities.contains(it.doc.as_str())) {
            has_changed |= self.ids_in_the_fleet(documents, report).is_some() && quote_only(report, &[]);
        }
        if has_changed {
            replace(env, &all);
        }
        has_changed
    }

    /// None if its edit never reached the fleet. The report may then have the only copy, and keeps it.
    fn ids_in_the_fleet(&self, documents: &Documents, report: &Report) -> Option<Span> {
        let (first, doc) = (documents.renumberings.first(report.ids), documents.catalog.find(&report.doc));
        let is_lost = self.losses.is_void(first) || doc.is_some_and(|doc| is_in_a_write_off(documents, doc, first));
        let level = doc.map_or(documents.progress.held(), |doc| documents.level(doc));
        Some(documents.renumberings.current(first)).filter(|&ids| !is_lost && level.cut.covers(ids))
    }
}

fn reports_among(entries: &mut [Entry]) -> impl Iterator<Item = &mut Report> {
    entries.iter_mut().filter_map(|entry| if let Entry::Report(report) = entry { Some(report) } else { None })
}

/// A seal quotes its document, and nobody needs its text in a report. Returns whether any had some.
fn forget_seals(entries: &mut [Entry], is_erased: impl Fn(&str) -> bool) -> bool {
    let of_seals = reports_among(entries).filter(|it| sealed_by(&it.doc).is_some_and(&is_erased));
    of_seals.map(|it| quote_only(it, &[])).filter(|&had_some| had_some).count() > 0
}

/// Returns whether it quoted more than these `parts`.
fn quote_only(report: &mut Report, parts: &[String]) -> bool {
    let quote = parts.join("…") + "…";
    let is_less = parts.concat().len() < report.text.len() && quote != report.text;
    if is_less {
        (report.text, report.remains) = (quote, Vec::new());
    }
    is_less
}

fn replace(env: &mut Env, all: &[Entry]) {
    let mut entries = Entries::default();
    all.iter().for_each(|entry| entries.push(&store::encode(entry)));
    env.store.put_entries(SLOT, entries);
}
