//! What damage has cost this peer. Each loss is a report that stays on the disk until someone dismisses it.

use super::Library;
use crate::api::{Loss, Lost};
use crate::change::{Change, DocId};
use crate::store::{Kind, Slot, Store};
use crate::time::Time;
use driftline_text::{Document, Span, Version};
use std::time::Duration;

const REPORTS: Slot = Kind::Losses.slot(0);
const RECORD: Slot = Kind::Losses.slot(1);

/// How long after a start a neighbour may take to bring back an edit that was lost here.
const HOPE: Duration = Duration::from_secs(60);

pub struct Losses {
    reports: Vec<Loss>,
    next_number: u64,
    /// This peer's own edits that it has called saved, and then could not find. They may have come back since.
    edits: Version,
    /// There is new damage, and the receipts have yet to be held against what is left.
    is_unaudited: bool,
    started: Time,
}

impl Losses {
    pub fn load(store: &mut Store, now: Time) -> Losses {
        let record = store.try_load(RECORD).inspect_err(|_| store.delete(RECORD));
        let (next_number, edits, is_unaudited) =
            record.unwrap_or(Some((0, Version::default(), true))).unwrap_or_default();
        let reports: Vec<Loss> = store.load_each(REPORTS).into_iter().flatten().collect();
        let next_number = reports.iter().map(|loss| loss.number + 1).fold(next_number, u64::max);
        Losses { reports, next_number, edits, is_unaudited, started: now }
    }

    fn save(&self, store: &mut Store) {
        store.save(RECORD, &(self.next_number, &self.edits, self.is_unaudited));
    }
}

impl Library {
    /// Oldest first, leaving out the edits that another peer has brought back.
    pub fn losses(&self) -> impl Iterator<Item = &Loss> {
        self.losses.reports.iter().filter(|loss| match loss.what {
            Lost::Edit { ids, .. } => !self.has_anywhere(loss.doc.as_deref().and_then(|name| self.find(name)), ids),
            _ => true,
        })
    }

    /// Those up to this number, so that none goes before it has been seen.
    pub fn dismiss_losses(&mut self, through: u64) {
        self.losses.reports.retain(|loss| loss.number > through);
        self.store.delete(REPORTS);
        self.losses.reports.iter().for_each(|loss| self.store.push(REPORTS, loss));
        self.losses.save(&mut self.store);
    }

    pub(super) fn report_loss(&mut self, doc: Option<DocId>, what: Lost) {
        let doc = doc.map(|doc| self.name(doc).to_string());
        let loss = Loss { number: self.losses.next_number, at: self.wall, doc, what };
        self.store.push(REPORTS, &loss);
        self.losses.reports.push(loss);
        self.losses.next_number += 1;
        // The audit waits for a ledger, which may take many starts to come.
        if !std::mem::replace(&mut self.losses.is_unaudited, true) {
            self.losses.save(&mut self.store);
        }
    }

    /// For changes that cannot be issued again.
    pub(super) fn hand_back(&mut self, doc: DocId, changes: Vec<Change>) {
        if !changes.is_empty() {
            self.counts.bump("handed back as text");
            let mut copy = Document::new();
            copy.patch_in(changes.iter().flat_map(|change| &change.edits), &Document::new());
            self.report_loss(Some(doc), Lost::Text(copy.text()));
        }
    }

    /// A report that is itself lost must not pass for none.
    pub(super) fn report_lost_reports(&mut self) {
        if self.store.close_holes(REPORTS).is_err() {
            self.report_loss(None, Lost::Unknown);
        }
    }

    /// A receipt with no edit proves a loss, and says which. It needs the ledger, since edits may have been renamed.
    pub(super) fn audit_receipts(&mut self) {
        if !self.losses.is_unaudited {
            return;
        }
        let unheld = self.receipts.ids().without(&self.have).without(&self.losses.edits);
        for receipt in self.receipts.of(&mut self.store, &unheld) {
            let doc = Some(receipt.doc).filter(|&doc| self.is_listed(doc));
            if !self.has_anywhere(doc, receipt.ids) {
                self.counts.bump("saved edit lost");
                self.losses.edits.insert(receipt.ids);
                self.report_loss(doc, Lost::Edit { id: receipt.id, ids: receipt.ids });
            }
        }
        self.losses.is_unaudited = false;
        self.losses.save(&mut self.store);
    }

    /// Whether an edit that was saved under these ids is gone, so that a retry must take effect.
    pub(super) fn is_lost(&self, doc: DocId, ids: Span) -> bool {
        self.losses.edits.touches(ids) && !self.has_anywhere(Some(doc), ids)
    }

    /// Whether the client's edit of this id is lost, and it is too soon to say that no neighbour has it.
    pub fn may_get_back(&mut self, doc: DocId, id: &str) -> bool {
        let may_be_lost = !self.losses.edits.is_empty() && self.is_early();
        may_be_lost && !self.has_saved(doc, id) && self.receipts.find(&mut self.store, doc, id).is_some()
    }

    /// Whether neighbours have had little time since the start to bring back what is lost.
    pub(super) fn is_early(&self) -> bool {
        self.now - self.losses.started < HOPE
    }

    /// The ids of all own edits that will never need a report again.
    pub(super) fn settled_or_lost(&self) -> Version {
        let mut ids = self.renames.all_original(Version::clone(&self.progress.held.cut));
        ids.merge(&self.losses.edits);
        ids
    }

    /// What a cut covers is the fleet's, and comes back with its checkpoint.
    fn has_anywhere(&self, doc: Option<DocId>, ids: Span) -> bool {
        let ids = self.current_ids(ids);
        self.is_stranded(ids)
            || self.progress.newest.cut.touches(ids)
            || doc.map_or(self.have.touches(ids), |doc| self.holds(doc, ids))
    }
}
