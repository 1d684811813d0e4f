//! Taking dead changes back out.

use super::{Library, News};
use crate::api::Witness;
use crate::change::{Change, DocId};
use crate::ledger::Ledger;
use crate::store::Kind;
use driftline_rules::Rule;
use driftline_text::{Edit, Version};

impl Library {
    /// Withdraws what has died since the ledger was last read.
    pub(super) fn withdraw_dead(&mut self, ledger: &Ledger) {
        let mut doomed = Version::default();
        for (_, claim) in ledger.claims_after(self.progress.read) {
            if Rule::ClaimsRemembered.holds() || !ledger.newest().cut.overlaps(&claim.ids) {
                doomed.merge(&claim.ids.intersection(&self.have));
            }
            self.read_claim(claim);
        }
        self.tail.retain_mut(|(basis, ids)| {
            *ids = ids.without(&ledger.newest().cut);
            if *basis < ledger.stable().index {
                doomed.merge(ids);
            }
            !ids.is_empty()
        });
        if doomed.is_empty() {
            return;
        }
        for doc in self.docs_where(|entry| !entry.journal.tips.is_empty()).collect::<Vec<_>>() {
            let dead = with_dependents(self.changes(doc, |_| true), &doomed);
            if !dead.is_empty() {
                self.withdraw(doc, dead);
            }
        }
        // The journals are rewritten from folds that are not in the log, so both must reach the disk together.
        self.store.want_flush();
        self.renew_row();
        self.news.push(News::Lost);
    }

    fn withdraw(&mut self, doc: DocId, mut dead: Vec<Change>) {
        let ids: Version = dead.iter().map(Change::span).collect();
        self.counts.add("changes withdrawn", dead.len() as u64);
        let copy = self.fleet_copy_or_fail(doc);
        // A change that was never shown, being hidden or garbage, has no place in the old copy. Its sender can carry it.
        let has_place = |edit: &Edit| matches!(edit, Edit::Delete { .. }) || copy.position_of(edit.id()).is_some();
        let was_shown = |change: &Change| self.is_ours(change.span()) || change.edits.iter().all(has_place);
        dead.retain(|change| !self.is_hidden(doc, change.span()) && was_shown(change));
        self.strand(doc, copy, dead);

        let (bytes, journal) = self.split_journal(doc, &ids, drop);
        self.store.put(Kind::Journal.slot(doc.0), &bytes);
        self.entry_mut(doc).journal = journal;
        self.have = self.have.without(&ids);
        self.tail.iter_mut().for_each(|(_, tail)| *tail = tail.without(&ids));
        // A stream that lost a change is given up, so that nothing new follows what is dead.
        self.next_sent.take_if(|next| !ids.ranges(next.stream).is_empty());

        self.replace_view(doc, None);
        self.witness(|library| Witness::Withdrawn { doc: library.name(doc).clone(), ids });
    }
}

/// The changes of one journal that are `doomed`, or depend on one that is.
fn with_dependents(mut journal: Vec<Change>, doomed: &Version) -> Vec<Change> {
    let mut dead = Version::default();
    journal.retain(|change| {
        let span = change.span();
        let follows = !dead.ranges(span.start.stream).is_empty();
        let names = change.edits.iter().flat_map(|edit| edit.names()).any(|named| dead.touches(named));
        let dies = doomed.touches(span) || follows || (names && Rule::DependentsDie.holds());
        if dies {
            dead.insert(span);
        }
        dies
    });
    journal
}
