//! Reports for the stranded changes that will never be issued again.

use super::DroppedList;
use super::cases::Case;
use super::state::Reports;
use crate::api::{Cause, Outcome};
use crate::change::{Change, DocId};
use crate::documents::{Documents, stranded};
use crate::env::Env;
use crate::first::First;
use crate::naming::is_hidden;
use driftline_text::{Document, Version};

impl Reports {
    /// For a revoked author's dead changes, which leave this peer's old copy for good. It may be their only holder.
    pub(super) fn report_dropped(
        &mut self,
        env: &mut Env,
        documents: &Documents,
        doc: DocId,
        inserts: Vec<Change>,
        old_copy: &Document,
    ) {
        if !inserts.is_empty() {
            env.counts.add("dropped with its revoked author", inserts.len() as u64);
            let refuse = |change| (Case::new(documents, change, Cause::Revocation), (Outcome::Refused, None));
            let refused = inserts.into_iter().map(refuse).collect();
            self.log.write(&mut env.store, documents, &self.receipts, doc, refused, old_copy);
        }
    }

    /// For a peer that can never return. What `cut` holds was carried by others, to where this peer cannot see. The rest is
    /// its user's to take back. So is a revoked author's text. Any other author's stays in view.
    pub(super) fn report_refused(&mut self, env: &mut Env, documents: &Documents, doc: DocId, cut: &Version) {
        let ids = &documents.stranded[doc].ids;
        let refused = ids.without(cut);
        if self.done.refused.get(&doc) == Some(&refused) {
            return;
        }
        let (changes, copy) = (stranded::changes(&mut env.store, doc), stranded::old_copy(&mut env.store, doc));
        let (mut ours, mut dropped): (Vec<_>, Vec<_>) =
            changes.into_iter().partition(|it| documents.is_ours(it.span()));
        // A look judges those that came back here in a cut, also if the other documents will never reach that cut.
        self.open_carried_in(&mut env.store, documents, doc);
        ours.retain(|it| !(documents.level(doc).cut.covers(it.span()) && documents.holds(doc, it.span())));
        let delivered = ours.iter().map(Change::span).filter(|&span| cut.covers(span)).collect();
        let judge = |change: Change| {
            let outcome = if cut.covers(change.span()) { Outcome::Unchecked } else { Outcome::Refused };
            (Case::new(documents, change, Cause::Expulsion), (outcome, None))
        };
        self.log.write(&mut env.store, documents, &self.receipts, doc, ours.into_iter().map(judge).collect(), &copy);
        // They stay stranded, so each start comes here again.
        let kept = Version::from_iter(DroppedList::load(&mut env.store).into_iter().flat_map(|it| it.ids));
        dropped.retain(|change| documents.progress.is_void(change.span()));
        if !is_hidden(documents.identity(doc)) {
            let new = Vec::from_iter(dropped.iter().filter(|it| !kept.touches(it.span())).cloned());
            DroppedList::add(&mut env.store, documents.identity(doc), &new, &copy);
        }
        dropped.retain(Change::inserts);
        self.report_dropped(env, documents, doc, dropped, &copy);
        self.log.settle(&mut env.store, documents.renumberings.all_first(delivered), &First::default());
        env.counts.bump("refused");
        self.done.refused.insert(doc, refused);
    }
}
