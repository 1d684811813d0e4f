//! Changes that have moved to another stream.
//!
//! Every peer holds each stream's changes to a document in order, and with no gap. A change that has outlived an earlier
//! one on a damaged disk would break that, and the earlier one may yet come from a peer that is away. So its claim
//! *renumbers* it. That kills the original like any claim, and each holder gives its stranded copy the same new ids. The old
//! stream keeps only what is in order, and the new one is carried like any other.

use crate::change::{Change, Index};
use crate::first::First;
use crate::ledger::Ledger;
use driftline_text::{Renumbering, Span, Version};

/// All that the ledger has ever renumbered, oldest first. Clients go on knowing an edit by its first ids.
#[derive(Clone, Default)]
pub struct Renumberings {
    read: Index,
    /// Each with its inverse.
    all: Vec<(Renumbering, Renumbering)>,
}

impl Renumberings {
    /// Takes in the ledger's newer renumberings, and returns them. After a start they are all new.
    pub(super) fn read(&mut self, ledger: &Ledger) -> Vec<Renumbering> {
        let read = std::mem::replace(&mut self.read, ledger.index());
        let new = Vec::from_iter(ledger.claims_after(read).filter_map(|(_, claim)| claim.renumbering()));
        self.all.extend(new.iter().map(|renumbering| (renumbering.clone(), renumbering.inverse())));
        new
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// The ids that an edit has now, given those that it was saved under.
    pub fn current(&self, First(ids): First<Span>) -> Span {
        self.all.iter().fold(ids, |ids, (renumbering, _)| renumbering.span(ids))
    }

    /// The ids that an edit was saved under, given those that it has now.
    pub fn first(&self, ids: Span) -> First<Span> {
        First(self.all.iter().rfold(ids, |ids, (_, inverse)| inverse.span(ids)))
    }

    /// [`Renumberings::first`], for the runs that a client is given. A new stream has only renumbered ids, so no run
    /// needs splitting.
    pub fn first_runs(&self, runs: Vec<Span>) -> Vec<Span> {
        runs.into_iter().map(|run| self.first(run).0).collect()
    }

    /// Gives a change, and all that it names, the ids that they have now.
    pub fn make_current(&self, change: &mut Change) {
        for (renumbering, _) in &self.all {
            change.edits.iter_mut().for_each(|edit| renumbering.edit(edit));
        }
    }

    /// [`Renumberings::current`], for many edits.
    pub fn all_current(&self, First(ids): First<Version>) -> Version {
        self.all.iter().fold(ids, |ids, (renumbering, _)| renumbering.version(&ids))
    }

    /// [`Renumberings::first`], for many edits.
    pub fn all_first(&self, ids: Version) -> First<Version> {
        First(self.all.iter().rfold(ids, |ids, (_, inverse)| inverse.version(&ids)))
    }
}
