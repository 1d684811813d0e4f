//! Changes that have moved to another stream.
//!
//! Every peer holds each stream's changes to a document in order, and with no gap. A change that has outlived an earlier
//! one on a damaged disk would break that, and the earlier one may yet come from a peer that is away. So its claim
//! *renames* it. That kills the original like any claim, and each holder gives its stranded copy the same new ids. The old
//! stream keeps only what is in order, and the new one is carried like any other.

use super::Library;
use super::patchwork::in_stream_order;
use super::stranded::Fidelity;
use crate::api::Witness;
use crate::change::{DocId, Index};
use crate::ledger::Ledger;
use driftline_text::{Renaming, Span, Version};

/// All that the ledger has ever renamed, oldest first. Clients go on knowing an edit by its first ids.
#[derive(Default)]
pub struct Renames {
    read: Index,
    /// Each with its inverse.
    all: Vec<(Renaming, Renaming)>,
}

impl Renames {
    pub fn current(&self, ids: Span) -> Span {
        self.all.iter().fold(ids, |ids, (renaming, _)| renaming.span(ids))
    }

    pub fn original(&self, ids: Span) -> Span {
        self.all.iter().rfold(ids, |ids, (_, inverse)| inverse.span(ids))
    }

    pub fn all_current(&self, ids: Version) -> Version {
        self.all.iter().fold(ids, |ids, (renaming, _)| renaming.version(&ids))
    }

    pub fn all_original(&self, ids: Version) -> Version {
        self.all.iter().rfold(ids, |ids, (_, inverse)| inverse.version(&ids))
    }
}

impl Library {
    /// The ids that an edit has now, given those that it was saved under.
    pub fn current_ids(&self, ids: Span) -> Span {
        self.renames.current(ids)
    }

    /// Follows a reading of the ledger, once the dead are withdrawn. A start goes through them all again, since it may have
    /// stranded a change from long ago.
    pub(super) fn read_renames(&mut self, ledger: &Ledger) {
        let read = std::mem::replace(&mut self.renames.read, ledger.index());
        for renaming in ledger.claims_after(read).filter_map(|(_, claim)| claim.renaming()) {
            for doc in self.stranded.keys().copied().collect::<Vec<_>>() {
                self.rename_stranded(doc, &renaming);
            }
            self.witness(|_| Witness::Renamed(renaming.clone()));
            let inverse = renaming.inverse();
            self.renames.all.push((renaming, inverse));
        }
    }

    fn rename_stranded(&mut self, doc: DocId, renaming: &Renaming) {
        let mut changes = self.stranded_changes(doc);
        if !changes.iter().flat_map(|change| &change.edits).any(|edit| renaming.touches(edit)) {
            return;
        }
        self.counts.bump("stranded changes renamed");
        changes.iter_mut().flat_map(|change| &mut change.edits).for_each(|edit| renaming.edit(edit));
        let (changes, copy) = (in_stream_order(changes), renaming.document(&self.old_copy(doc)));
        let mut past = self.stranded.remove(&doc).expect("it has stranded changes").past;
        past.rename(renaming);
        if copy.is_err() {
            past.fidelity = Fidelity::Missing;
        }
        self.save_stranded(doc, &copy.unwrap_or_default(), &changes, past);
        self.replace_view(doc, None);
    }
}
