//! Loading the documents at a start, whatever damage the disk has taken.
//!
//! All mending begins here. A running peer that meets damage anywhere but in a base fails its commit, and is opened again.
//!
//! Every sound piece stays where it is, and a journal is trusted as far as its first hole. The changes beyond that may
//! follow, or name, what is lost. They are *loose*: they are stranded, so that no neighbour takes them for the whole
//! story, until the fleet turns out to have them or they are issued again.

use super::Library;
use super::progress::Progress;
use super::salvage::{Orphans, read_journal};
use super::{receipts::Receipt, reports::REPORTS};
use crate::api::{Lost, Report};
use crate::change::{Change, DocId, Index};
use crate::store::{Kind, Loss, Slot};
use driftline_text::Version;
use std::collections::BTreeSet;

/// The kinds of slot that are numbered by document.
pub const OF_A_DOCUMENT: [Kind; 7] =
    [Kind::Entry, Kind::Base, Kind::Journal, Kind::Preview, Kind::Stranded, Kind::OldCopy, Kind::Unreported];

impl Library {
    pub(super) fn load_documents(&mut self) {
        let orphans = Orphans::take(&mut self.store);
        self.report_lost_reports();
        self.load_entries(&orphans);
        self.load_dates();
        let (listed, on_disk) = (BTreeSet::from_iter(self.docs()), self.docs_on_disk());
        if !on_disk.is_subset(&listed) {
            // No neighbour can be asked for it by name, so this peer holds no checkpoint.
            Library::forget_progress(&mut self.store);
            (self.progress, self.have) = (Progress::load(&mut self.store), Version::default());
        }
        let with_changes = BTreeSet::from_iter(on_disk.into_iter().chain(orphans.docs()));
        for &doc in with_changes.difference(&listed) {
            self.hand_back_nameless(doc, &orphans);
        }
        let is_adrift = self.progress.read == Index(0) && listed.iter().any(|&doc| !self.is_damaged(doc));
        let is_all_in_doubt = is_adrift || self.store.loss() == Some(Loss::Blobs);
        if is_all_in_doubt || self.store.loss().is_some() {
            self.counts.bump(if is_all_in_doubt { "damage: all in doubt" } else { "damage: lost commit" });
            self.report_loss(None, Lost::Unknown);
        }

        let mut to_strand = Vec::new();
        for doc in listed {
            let is_in_doubt = self.load_preview_facts(doc).is_err() || is_all_in_doubt;
            to_strand.extend(self.load_changes(doc, is_in_doubt, &orphans).map(|changes| (doc, changes)));
        }
        // Only now, because an old copy notes all that the peer has.
        for (doc, changes) in to_strand {
            self.strand_loose(doc, changes);
        }
        self.find_hidden_changes();
        self.load_records(&orphans);
    }

    /// Acts on what the store's slow check of cold data has found.
    pub(super) fn review_damage(&mut self) {
        for slot in self.store.take_damaged() {
            match DocId(slot.number) {
                doc if slot.kind == Kind::Base && self.is_listed(doc) => _ = self.read_base(doc, |_| Some(())),
                _ if slot.kind == Kind::Dates => self.save_dates_in(slot.number as usize),
                _ if slot.kind == Kind::Partial => self.delete_partial(slot.number),
                _ => _ = self.store.read(slot),
            }
        }
    }

    pub(super) fn delete_slots(&mut self, doc: DocId) {
        self.unreported.forget(doc);
        self.unfinished.forget(&mut self.store, doc);
        OF_A_DOCUMENT.into_iter().for_each(|kind| self.store.delete(kind.slot(doc.0)));
    }

    fn docs_on_disk(&mut self) -> BTreeSet<DocId> {
        OF_A_DOCUMENT.into_iter().flat_map(|kind| self.store.numbers(kind)).map(DocId).collect()
    }

    /// Loads the journal and the stranded changes. If they are not as they should be, returns all that must be stranded.
    fn load_changes(&mut self, doc: DocId, is_in_doubt: bool, orphans: &Orphans) -> Option<Vec<Change>> {
        let (mut loose, base) = (Vec::new(), self.entry(doc).base);
        let has_hole = !is_in_doubt && self.index_journal(doc).is_err();
        if has_hole || is_in_doubt {
            let journal = read_journal(&mut self.store, doc);
            let sound = if has_hole { journal.iter().take_while(|change| change.is_ok()).count() } else { 0 };
            let mut changes = journal.into_iter().flatten();
            self.replace_journal(doc, changes.by_ref().take(sound));
            loose.extend(changes);
        }
        if has_hole {
            self.counts.bump("damage: hole in a journal");
            self.report_loss(Some(doc), Lost::Unknown);
        }
        let lacks_its_cut = base.at > self.level(doc).index;
        let is_incomplete = has_hole || is_in_doubt || lacks_its_cut && !base.is_incomplete;
        if is_incomplete {
            // Nothing says whether what is missing was in a cut.
            self.mark_incomplete(doc, self.level(doc).index.max(base.at));
        }

        let stranded = self.store.load_each::<Change>(Kind::Stranded.slot(doc.0));
        let is_intact = self.load_stranded(doc, &stranded).is_ok();
        if stranded.iter().any(Result::is_err) {
            self.counts.bump("damage: hole among stranded changes");
            let text = self.sound_old_copy(doc).map(|copy| copy.text());
            self.report_loss(Some(doc), text.map_or(Lost::Unknown, Lost::Text));
        }
        let mut later = orphans.changes(doc);
        later.retain(|change| !self.holds(doc, change.span()));
        let needs_stranding = is_incomplete || !is_intact || !later.is_empty();
        needs_stranding.then(|| loose.into_iter().chain(stranded.into_iter().flatten()).chain(later).collect())
    }

    /// A document's changes mean nothing to others without its name.
    fn hand_back_nameless(&mut self, doc: DocId, orphans: &Orphans) {
        self.counts.bump("damage: nameless document");
        let text = self.salvage_text(doc, orphans.changes(doc));
        self.report_loss(None, Lost::Text(text));
        self.delete_slots(doc);
    }

    /// Receipts and reports. Each stands by itself, so a hole costs only what was in it.
    fn load_records(&mut self, orphans: &Orphans) {
        let kinds = [Kind::Receipts, Kind::Reports, Kind::Unreported];
        let slots = kinds.map(|kind| self.store.numbers(kind).into_iter().map(move |number| kind.slot(number)));
        let slots: Vec<Slot> = slots.into_iter().flatten().collect();
        if slots.into_iter().filter(|&slot| self.store.close_holes(slot).is_err()).count() > 0 {
            self.counts.bump("damage: hole in the records");
            self.report_loss(None, Lost::Records);
        }
        for (number, receipt) in orphans.values::<Receipt>(Kind::Receipts) {
            if self.is_listed(receipt.doc) {
                self.store.push(Kind::Receipts.slot(number), &receipt);
            }
        }
        orphans.values::<Report>(Kind::Reports).iter().for_each(|(_, report)| self.store.push(REPORTS, report));
        self.receipts.load(&mut self.store);
    }
}
