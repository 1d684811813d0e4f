//! Giving up a document that nobody can supply.
//!
//! Cuts name its edits for ever, so a new text under the same name must not be mixed with any copy of the old one that
//! turns up later. An operator's motion therefore goes into the ledger as a claim. Whoever reads it takes every edit to
//! that document which it holds to have done nothing, and gets the text that it had as a report. As with any claim, no
//! change passes and no vote counts between peers until both have read it.

use super::entry::BaseFacts;
use super::journal::Journal;
use super::{Library, News};
use crate::api::{Lost, Witness};
use crate::change::{Change, DocId, Index};
use crate::ledger::Ledger;
use crate::store::Kind;
use driftline_text::Version;

impl Library {
    /// Comes first in a reading of the ledger.
    pub(super) fn read_give_ups(&mut self, ledger: &Ledger) {
        for (index, claim) in ledger.claims_after(self.progress.read) {
            let Some(doc) = claim.given_up.map(|name| self.intern(&name)) else { continue };
            self.resumption.given_up_at = index;
            // Only a peer that has lost its place in the ledger can have a later base.
            if self.entry(doc).base.at < index {
                self.give_up(doc, &ledger.newest().cut);
            }
        }
    }

    fn give_up(&mut self, doc: DocId, cut: &Version) {
        if self.entry(doc).exists {
            self.counts.bump("document given up");
            let text = self.visible_copy(doc).map_or_else(|| self.salvage_text(doc, Vec::new()), |copy| copy.text());
            self.report_loss(Some(doc), Lost::GivenUp(text));
        }
        // The cut's ids stay held, so no audit would find those edits gone. But a peer that has lost its place in the
        // ledger may be reading this again, and have receipts for the new text.
        if self.progress.read > Index(0) {
            self.receipts.cancel(&mut self.store, doc, &self.renames.all_original(cut.clone()));
        }
        let ids = self.changes(doc, |_| true).iter().map(Change::span).collect::<Version>().without(cut);
        self.have = self.have.without(&ids);
        self.tail.iter_mut().for_each(|(_, tail)| *tail = tail.without(&ids));
        self.unstrand(doc);
        self.drop_preview(doc);
        self.delete_slots(doc);
        let wall = self.wall;
        let entry = self.entry_mut(doc);
        (entry.base, entry.journal) = (BaseFacts::default(), Journal::default());
        (entry.exists, entry.damaged, entry.needs_markers, entry.changed) = (true, false, false, wall);
        self.store.put(Kind::Entry.slot(doc.0), &self.entry_record(doc));
        // Folds are not in the log, and a crash must not bring one back.
        self.store.want_flush();
        self.replace_view(doc, None);
        self.witness(|library| Witness::Withdrawn { doc: library.name(doc).clone(), ids });
        self.renew_row();
        self.news.push(News::Lost);
    }
}
