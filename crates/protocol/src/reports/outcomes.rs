//! Which of this peer's edits did not keep their place, by the word of whoever issued them again.

use crate::api::Outcome;
use crate::change::Index;
use crate::identity::PeerId;
use crate::ledger::Ledger;
use driftline_text::{self as text, Span, Version};
use std::collections::BTreeMap;

/// Gathered from the ledger's claims at each start, and from what this peer has seen since.
#[derive(Default)]
pub struct Outcomes {
    read: Index,
    /// All that anyone has claimed. No other edit can have changed its place, whatever a rescued copy suggests.
    claimed: Version,
    /// Of any author, by each carrier's last claim. One that claims again may never have acted on its first.
    moved: BTreeMap<PeerId, Version>,
    /// As this peer found for itself.
    moved_here: Version,
    gone: Version,
}

impl Outcomes {
    /// Takes in the ledger's newer claims.
    pub fn read(&mut self, ledger: &Ledger, me: Option<PeerId>) {
        let is_ours = |span: &Span| Some(PeerId::author_of(span.start.stream)) == me;
        for (_, claim) in ledger.claims_after(self.read) {
            self.claimed.extend(claim.ids.spans().filter(is_ours));
            if !claim.moved.is_empty() || self.moved.contains_key(&claim.by) {
                let moved = self.moved.entry(claim.by).or_default();
                *moved = moved.without(&claim.ids);
                moved.merge(&claim.moved);
            }
            self.gone = self.gone.without(&claim.ids);
            self.gone.extend(claim.gone.spans().filter(is_ours));
        }
        self.read = ledger.index();
    }

    /// What this peer has found for itself. Once moved, a change stays moved.
    pub fn note(&mut self, span: Span, outcome: Outcome) {
        match outcome {
            Outcome::Moved => self.moved_here.insert(span),
            Outcome::AlreadyGone => self.gone.insert(span),
            Outcome::Exact if self.gone.touches(span) => self.gone = self.gone.without(&Version::from_iter([span])),
            Outcome::Exact | Outcome::Refused | Outcome::Unchecked => {}
        }
    }

    /// These have been reported, and are withdrawn again. What was typed in their new place goes along only with a new move.
    pub fn forget_moves(&mut self, ids: &Version) {
        self.moved_here = self.moved_here.without(ids);
    }

    pub(super) fn is_claimed(&self, span: Span) -> bool {
        self.claimed.touches(span)
    }

    pub(super) fn is_claimed_to_move(&self, span: Span) -> bool {
        self.moved.values().any(|moved| moved.touches(span))
    }

    /// An `exact` from here is only a forecast, until the last look.
    pub(super) fn of(&self, span: Span) -> Outcome {
        if self.is_claimed_to_move(span) || self.moved_here.touches(span) {
            Outcome::Moved
        } else if self.gone.touches(span) {
            Outcome::AlreadyGone
        } else {
            Outcome::Exact
        }
    }
}

impl Outcome {
    /// Whether the edit ran into another. No later look takes that back, since the markers may have gone by then.
    pub(super) fn is_a_conflict(self) -> bool {
        matches!(self, Outcome::Moved | Outcome::AlreadyGone)
    }
}

impl From<text::Outcome> for Outcome {
    fn from(outcome: text::Outcome) -> Outcome {
        match outcome {
            text::Outcome::Exact => Outcome::Exact,
            text::Outcome::Moved => Outcome::Moved,
            text::Outcome::AlreadyGone => Outcome::AlreadyGone,
        }
    }
}
