//! Claims: how one of a dead change's holders gets the sole right to issue it again.
//!
//! Only a claim made since this start gives that right, and any later claim on the same ids ends it (`fresh-claim`). So
//! two live copies of one change never meet.

use super::reanchor::{carrying, reanchor};
use super::reconstruct::after_gaps;
use crate::change::{Change, DocId};
use crate::documents::{Documents, stranded};
use crate::env::Env;
use crate::identity::PeerId;
use crate::ledger::Claim;
use crate::reports::add_followers;
use driftline_rules::Rule;
use driftline_text::{Outcome, Span, Version};
use rand::Rng;
use std::collections::BTreeSet;
use std::sync::Arc;

/// The claims that this peer has made since it started, and what they let it issue.
#[derive(Default)]
pub(super) struct Claims {
    may_issue: Version,
    /// Those of them that its claims have called moved.
    said_to_move: Version,
    /// They tell the claims of this start from those of earlier ones.
    nonces: Vec<u64>,
    last_docs: Vec<DocId>,
}

impl Claims {
    /// The stranded ids that nobody else can issue: claimed, or made here on an old copy.
    pub(super) fn may_issue(&self) -> &Version {
        &self.may_issue
    }

    /// For a change that was stranded from birth. It needs no claim, since a shipmate that is sent it can issue it
    /// only after one, and reading that ends this right.
    pub(super) fn allow(&mut self, ids: Span) {
        self.may_issue.insert(ids);
    }

    /// If they die again, they need another claim.
    pub(super) fn note_issued(&mut self, ids: &Version) {
        self.may_issue = self.may_issue.without(ids);
        self.said_to_move = self.said_to_move.without(ids);
    }

    /// Authors take a claim's word that their changes have moved, but it is only a forecast. So if some of these, which
    /// have `stayed`, were said to move, they need a truer claim. Returns whether any does.
    pub(super) fn take_back(&mut self, stayed: &Version) -> bool {
        let belied = self.said_to_move.intersection(stayed);
        self.may_issue = self.may_issue.without(&belied);
        !belied.is_empty()
    }

    /// Nor can an author tell that its change went along with another's, unless a claim says that that one has `moved`.
    /// So such a move, if it was not foreseen, needs a truer claim too. Returns whether any does.
    pub(super) fn take_back_unforeseen(&mut self, moved: &Version, stranded: &[Change]) -> bool {
        let (unforeseen, mut belied) = (moved.without(&self.said_to_move), Version::default());
        let author = |span: &Span| PeerId::author_of(span.start.stream);
        for mover in BTreeSet::from_iter(unforeseen.spans().map(|span| author(&span))) {
            let moving = Version::from_iter(unforeseen.spans().filter(|span| author(span) == mover));
            let mut along = moving.clone();
            add_followers(&mut along, stranded);
            if along.without(moved).spans().any(|span| author(&span) != mover) {
                belied.merge(&moving);
            }
        }
        self.may_issue = self.may_issue.without(&belied);
        !belied.is_empty()
    }

    /// Whether this document was in the last claim.
    pub(super) fn was_just_claimed(&self, doc: DocId) -> bool {
        self.last_docs.contains(&doc)
    }

    /// Nothing is stranded any longer.
    pub(super) fn forget_last(&mut self) {
        self.last_docs = Vec::new();
    }

    /// For each claim in the ledger, in order.
    pub(super) fn read(&mut self, claim: &Claim, me: Option<PeerId>) {
        self.said_to_move = self.said_to_move.without(&claim.ids);
        if Some(claim.by) == me && self.nonces.contains(&claim.nonce) {
            self.may_issue.merge(&claim.ids);
            self.said_to_move.merge(&claim.moved);
        } else if Rule::FreshClaim.holds() {
            self.may_issue = self.may_issue.without(&claim.ids);
        }
    }

    /// A claim for these ids of each document. None if every base turns out to be damaged.
    pub(super) fn make(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        by: PeerId,
        unclaimed: Vec<(DocId, Arc<Version>)>,
    ) -> Option<Claim> {
        let mut claim = Claim::of_nothing(by, env.rng.random(), documents.progress.read());
        let mut to_rename = Version::default();
        self.last_docs = unclaimed.iter().map(|&(doc, _)| doc).collect();
        for (doc, outstanding) in unclaimed {
            // A trial run, so that authors who return later can read in the claim what became of their edits.
            let Some(mut copy) = documents.fleet_copy(env, doc) else { continue };
            let ids = outstanding.without(&self.may_issue);
            to_rename.merge(&after_gaps(documents, doc, &ids));
            claim.ids.merge(&ids);
            let mut changes = stranded::changes(&mut env.store, doc);
            changes.retain(|change| outstanding.touches(change.span()));
            let mut carrying = carrying(&mut env.store, documents, doc);
            let trial = reanchor(&mut env.store, documents, doc, &mut copy, &changes, &mut carrying);
            for (change, outcome) in trial.changes.iter().filter(|(change, _)| !self.may_issue.covers(change.span())) {
                match outcome {
                    Outcome::Moved => claim.moved.insert(change.span()),
                    Outcome::AlreadyGone => claim.gone.insert(change.span()),
                    Outcome::Exact => {}
                }
            }
        }
        claim.rename(to_rename);
        self.nonces.push(claim.nonce);
        (!claim.ids.is_empty()).then_some(claim)
    }
}
