//! How far this peer is behind a neighbour.

use super::withheld::Withholding;
use super::witness::Witness;
use crate::change::DocId;
use crate::naming::is_valid_identity;
use crate::selection::Selection;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Whether what is owed is on its way.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Flow {
    #[default]
    Moving,
    /// The sender can send none of it, and none is on its way to it from above. Waiting for it is in vain.
    Stuck,
    /// The same, and these are all the documents that it owes.
    StuckOn(Vec<String>),
}

/// How far this peer is behind a neighbour, by that neighbour's word.
#[derive(Clone, Debug, Default)]
pub struct Freshness {
    /// None until the neighbour has said.
    owed: Option<u32>,
    most_owed: u32,
    flow: Flow,
    fresh: BTreeSet<DocId>,
    /// Markers of previews are on their way, from the neighbour or from further up.
    pub(super) sends_markers: bool,
    /// See [`Message::Owed`](super::message::Message::Owed).
    pub(super) in_doubt: bool,
    pub(super) witness: Option<Witness>,
    /// It outlasts [`Freshness::forget`], since a claim makes feeds start over just before its changes come.
    pub(super) withheld: Withholding,
}

impl Freshness {
    pub fn update(&mut self, owed: u32, fresh: BTreeSet<DocId>) {
        let most_owed = if owed == 0 { 0 } else { self.most_owed.max(owed) };
        let withheld = std::mem::take(&mut self.withheld);
        *self = Freshness { owed: Some(owed), most_owed, fresh, withheld, ..Freshness::default() };
    }

    /// Keeps what bears on the `held` folders. It follows the rest of the neighbour's word.
    pub(super) fn note_withheld(&mut self, Withholding { near, anywhere }: Withholding, held: &Selection) {
        let [near, mut anywhere] =
            [near, anywhere].map(|it| it.only(|identity| is_valid_identity(identity) && held.covers(identity)));
        if self.is_being_paid() {
            // The word that changes have been issued again overtakes them.
            anywhere = anywhere.with(&self.withheld.anywhere);
        }
        self.withheld = Withholding { near, anywhere };
    }

    pub fn note_flow(&mut self, flow: Flow) {
        self.flow = flow;
    }

    pub fn is_stuck(&self) -> bool {
        self.flow != Flow::Moving && self.owed.is_some()
    }

    /// The only documents that are owed, if it is stuck and has named them.
    pub fn stuck_on(&self) -> Option<&[String]> {
        match &self.flow {
            Flow::StuckOn(names) if self.owed.is_some() => Some(names),
            _ => None,
        }
    }

    /// The neighbour's word no longer holds.
    pub fn forget(&mut self) {
        (self.owed, self.witness) = (None, None);
        self.fresh.clear();
    }

    /// Whether the neighbour has yet to say.
    pub fn is_unknown(&self) -> bool {
        self.owed.is_none()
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
        self.owed.is_some() && !self.is_stuck() && !self.is_fresh(doc)
    }

    /// Whether it has said that it is sending any.
    pub fn is_being_paid(&self) -> bool {
        self.owed > Some(0) && !self.is_stuck()
    }

    pub fn are_markers_coming(&self) -> bool {
        self.owed.is_some() && self.sends_markers
    }

    pub fn is_fresh(&self, doc: DocId) -> bool {
        self.behind() == 0 || self.fresh.contains(&doc)
    }
}
