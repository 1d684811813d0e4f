//! Reports for the changes to a document that is given up before they are home, or before their last look.

use super::absence::Absence;
use super::cases::Case;
use super::state::Reports;
use crate::api::{Cause, Outcome};
use crate::change::{Change, DocId};
use crate::documents::{Documents, journal, stranded};
use crate::env::Env;
use crate::first::First;
use crate::ledger::Ledger;
use driftline_text::{Document, Span, Version};
use std::collections::BTreeSet;

impl Reports {
    /// Gives each change that is owed a report its final one, while the document still has what its user has `seen`. One
    /// that no cut has never will be in one, and is refused.
    pub fn report_given_up(
        &mut self,
        env: &mut Env,
        documents: &Documents,
        ledger: &Ledger,
        doc: DocId,
        seen: &Document,
    ) {
        let Some(me) = documents.me() else { return };
        // This same reading of the ledger may be the first to tell of a removal.
        let (mut absence, cut) = (Absence::default(), &ledger.newest().cut);
        absence.read(ledger, me, documents.progress.admitted());
        let told = self.log.read(&mut env.store, documents).into_iter();
        let told = Version::from_iter(told.map(|report| documents.renumberings.current(First(report.ids))));
        let is_owed = |span: Span| {
            let was_lacked = absence.first_removal.as_ref().is_some_and(|held| !held.covers(span));
            was_lacked || !cut.covers(span) && (told.covers(span) || absence.for_good.is_some())
        };
        let mut changes =
            Vec::from_iter(self.cases.read(&mut env.store, documents, doc).into_iter().map(|it| it.change));
        changes.extend(stranded::changes(&mut env.store, doc));
        changes.extend(journal::changes(&mut env.store, doc).into_iter().filter(|change| is_owed(change.span())));
        let mut met = BTreeSet::new();
        changes.retain(|change| {
            let span = change.span();
            let is_done = self.log.is_settled(documents, span) && told.touches(span);
            documents.is_ours(span) && !is_done && met.insert(span.start)
        });

        let ids = changes.iter().map(Change::span).filter(|&span| cut.covers(span)).collect();
        let judge = |change: Change| {
            let outcome = if cut.covers(change.span()) { Outcome::Unchecked } else { Outcome::Refused };
            (Case::new(documents, change, Cause::GiveUp), (outcome, None))
        };
        self.log.write(&mut env.store, documents, &self.receipts, doc, changes.into_iter().map(judge).collect(), seen);
        self.log.settle(&mut env.store, documents.renumberings.all_first(ids), &First::default());
    }
}
