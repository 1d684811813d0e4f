//! How far this peer is behind a neighbour.

use super::withheld::Withheld;
use super::witness::Witness;
use crate::change::DocId;
use std::collections::BTreeSet;

/// How far this peer is behind a neighbour, by that neighbour's word.
#[derive(Clone, Debug, Default)]
pub struct Freshness {
    /// None until the neighbour has said.
    owed: Option<u32>,
    most_owed: u32,
    /// The neighbour has none of them to send, so waiting for it is in vain.
    is_stuck: bool,
    fresh: BTreeSet<DocId>,
    pub(super) witness: Option<Witness>,
    /// It outlasts [`Freshness::forget`], since a claim makes feeds start over just before its changes come.
    pub(super) withheld: Withheld,
}

impl Freshness {
    pub fn update(&mut self, owed: u32, fresh: BTreeSet<DocId>) {
        let most_owed = if owed == 0 { 0 } else { self.most_owed.max(owed) };
        *self = Freshness { owed: Some(owed), most_owed, fresh, ..Freshness::default() };
    }

    pub fn note_stuck(&mut self) {
        self.is_stuck = true;
    }

    pub fn is_stuck(&self) -> bool {
        self.is_stuck && self.owed.is_some()
    }

    /// The neighbour's word no longer holds.
    pub fn forget(&mut self) {
        (self.owed, self.witness) = (None, None);
        self.fresh.clear();
    }

    /// In documents. One until the neighbour has said.
    pub fn behind(&self) -> u32 {
        self.owed.unwrap_or(1).min(u32::MAX / 2)
    }

    pub fn behind_at_first(&self) -> u32 {
        self.most_owed.max(self.behind())
    }

    /// Whether the neighbour has said that it is sending documents, and not that this one is spared.
    pub fn is_coming(&self, doc: DocId) -> bool {
        self.owed.is_some() && !self.is_stuck && !self.is_fresh(doc)
    }

    /// Whether it has said that it is sending any.
    pub fn is_being_paid(&self) -> bool {
        self.owed > Some(0) && !self.is_stuck
    }

    pub fn is_fresh(&self, doc: DocId) -> bool {
        self.behind() == 0 || self.fresh.contains(&doc)
    }
}
