//! The ids that a peer holds, across all its documents.

use crate::change::Index;
use driftline_text::{Span, Version};

/// What the peer says that it has when it votes or subscribes, and which of that may still die.
#[derive(Default)]
pub struct Inventory {
    have: Version,
    uncut: Vec<(Index, Version)>,
}

impl Inventory {
    /// The held cut, and every change in a journal. Bases that have come ahead of the held cut are left out.
    pub fn have(&self) -> &Version {
        &self.have
    }

    /// The ids of journalled changes that no cut is known to cover, grouped by their basis.
    pub fn uncut(&self) -> impl Iterator<Item = (Index, &Version)> {
        self.uncut.iter().map(|(basis, ids)| (*basis, ids))
    }

    /// The ledger has this cut, so the changes in it can no longer die.
    pub(super) fn note_cut(&mut self, cut: &Version) {
        self.uncut.retain_mut(|(_, ids)| {
            *ids = ids.without(cut);
            !ids.is_empty()
        });
    }

    /// These changes have been taken out of their journals.
    pub(super) fn remove(&mut self, ids: &Version) {
        self.have = self.have.without(ids);
        self.uncut.iter_mut().for_each(|(_, uncut)| *uncut = uncut.without(ids));
    }

    pub(super) fn add_change(&mut self, basis: Index, span: Span) {
        self.have.insert(span);
        match self.uncut.iter_mut().rfind(|(known, _)| *known == basis) {
            Some((_, ids)) => ids.insert(span),
            None => self.uncut.push((basis, Version::from_iter([span]))),
        }
    }

    pub(super) fn add_held(&mut self, cut: &Version) {
        self.have.merge(cut);
    }
}
