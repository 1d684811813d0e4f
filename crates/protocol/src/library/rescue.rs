//! Saving what cannot be fetched again from a disk that is too damaged to run on.
//!
//! That is this peer's own changes that no cut is known to hold, with their receipts and reports. They go onto an empty
//! disk as stranded changes. The peer then joins as any empty disk does, and issues again whichever the fleet lacks.

use super::Library;
use super::base::apply;
use super::stranded::Cause;
use crate::change::DocId;
use crate::config::Config;
use crate::store::{Disk, DiskError, Kind, Store};
use crate::time::{Time, Wall};
use driftline_text::{Document, Edit};

/// Returns how many changes it moved to `empty`. Nothing is written to `damaged`.
pub fn rescue(damaged: Box<dyn Disk>, empty: Box<dyn Disk>, config: &Config) -> Result<usize, DiskError> {
    let mut old = Library::open(Store::open(damaged)?, config, 0, Time::default(), Wall::default());
    old.me = old.receipts.author();
    for doc in old.docs().collect::<Vec<_>>() {
        old.strand_own_changes(doc);
    }
    let mut new = Store::open(empty)?;
    let mut rescued = 0;
    for doc in old.docs().collect::<Vec<_>>() {
        let slots = [Kind::OldCopy, Kind::Stranded].map(|kind| kind.slot(doc.0));
        let mut saved = slots.map(|slot| old.store.read(slot));
        if saved.iter().any(Option::is_none) {
            saved = [None, None];
        } else {
            rescued += old.stranded_changes(doc).len();
        }
        slots.into_iter().zip(saved).for_each(|(slot, bytes)| bytes.iter().for_each(|bytes| new.put(slot, bytes)));
        // Receipts know their documents by number.
        old.entry_mut(doc).base = Default::default();
        new.put(Kind::Entry.slot(doc.0), &old.entry_record(doc));
    }
    for kind in [Kind::Receipts, Kind::Reports] {
        for slot in old.store.numbers(kind).into_iter().map(|number| kind.slot(number)) {
            old.store.read(slot).iter().for_each(|bytes| new.put(slot, bytes));
        }
    }
    new.commit().map(|()| rescued)
}

impl Library {
    fn strand_own_changes(&mut self, doc: DocId) {
        let (mut changes, cut) = (self.changes(doc, |_| true), self.shown(doc).cut.clone());
        if !self.stranded.contains_key(&doc) {
            // Stranded changes whose old copy is damaged need a new one.
            let orphans = self.stranded_changes(doc);
            changes.extend(orphans.into_iter().filter(|change| !self.holds(doc, change.span())));
        }
        let is_rescued = |library: &Library, span| library.is_ours(span) && !cut.covers(span);
        if !changes.iter().any(|change| is_rescued(self, change.span())) {
            return;
        }
        let base = if self.preview(doc).is_some() { Some(self.load_preview(doc)) } else { self.load_base(doc) };
        let mut copy = base.unwrap_or_default();
        changes.retain(|change| {
            let rescued = is_rescued(self, change.span());
            if rescued {
                change.edits.iter().for_each(|edit| place(&mut copy, edit))
            } else {
                apply(&mut copy, change)
            }
            rescued
        });
        self.strand(doc, copy, changes, Cause::Rescued);
    }
}

/// An insert whose anchor went with the damage goes to the start, and will be reported as moved.
fn place(copy: &mut Document, edit: &Edit) {
    if let (Err(_), Edit::Insert { id, text, .. }) = (copy.apply(edit), edit) {
        let _beyond_help = copy.insert(*id, 0, text);
    }
}
