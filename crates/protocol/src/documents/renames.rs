//! Changes that have moved to another stream.
//!
//! Every peer holds each stream's changes to a document in order, and with no gap. A change that has outlived an earlier
//! one on a damaged disk would break that, and the earlier one may yet come from a peer that is away. So its claim
//! *renames* it. That kills the original like any claim, and each holder gives its stranded copy the same new ids. The old
//! stream keeps only what is in order, and the new one is carried like any other.

use crate::change::{Change, Index};
use crate::first::First;
use crate::ledger::Ledger;
use driftline_text::{Renaming, Span, Version};

/// All that the ledger has ever renamed, oldest first. Clients go on knowing an edit by its first ids.
#[derive(Clone, Default)]
pub struct Renames {
    read: Index,
    /// Each with its inverse.
    all: Vec<(Renaming, Renaming)>,
}

impl Renames {
    /// Takes in the ledger's newer renamings, and returns them. After a start they are all new.
    pub(super) fn read(&mut self, ledger: &Ledger) -> Vec<Renaming> {
        let read = std::mem::replace(&mut self.read, ledger.index());
        let new = Vec::from_iter(ledger.claims_after(read).filter_map(|(_, claim)| claim.renaming()));
        self.all.extend(new.iter().map(|renaming| (renaming.clone(), renaming.inverse())));
        new
    }

    /// The ids that an edit has now, given those that it was saved under.
    pub fn current(&self, First(ids): First<Span>) -> Span {
        self.all.iter().fold(ids, |ids, (renaming, _)| renaming.span(ids))
    }

    /// The ids that an edit was saved under, given those that it has now.
    pub fn original(&self, ids: Span) -> First<Span> {
        First(self.all.iter().rfold(ids, |ids, (_, inverse)| inverse.span(ids)))
    }

    /// [`Renames::original`], for the runs that a client is given. A new stream has only renamed ids, so no run needs splitting.
    pub fn original_runs(&self, runs: Vec<Span>) -> Vec<Span> {
        runs.into_iter().map(|run| self.original(run).0).collect()
    }

    /// Gives a change, and all that it names, the ids that they have now.
    pub fn make_current(&self, change: &mut Change) {
        for (renaming, _) in &self.all {
            change.edits.iter_mut().for_each(|edit| renaming.edit(edit));
        }
    }

    /// [`Renames::current`], for many edits.
    pub fn all_current(&self, First(ids): First<Version>) -> Version {
        self.all.iter().fold(ids, |ids, (renaming, _)| renaming.version(&ids))
    }

    /// [`Renames::original`], for many edits.
    pub fn all_original(&self, ids: Version) -> First<Version> {
        First(self.all.iter().rfold(ids, |ids, (_, inverse)| inverse.version(&ids)))
    }
}
