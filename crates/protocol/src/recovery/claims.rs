//! Claims: how one of a dead change's holders gets the sole right to issue it again.
//!
//! Only a claim made since this start gives that right, and any later claim on the same ids ends it (`fresh-claim`). So
//! two live copies of one change never meet.

use super::reconstruct::after_gaps;
use crate::change::DocId;
use crate::documents::{Documents, check_base};
use crate::env::Env;
use crate::identity::PeerId;
use crate::ledger::Claim;
use driftline_rules::Rule;
use driftline_text::{Span, Version};
use rand::Rng;
use std::sync::Arc;

/// The claims that this peer has made since it started, and what they let it issue.
#[derive(Default)]
pub(super) struct Claims {
    may_issue: Version,
    /// They tell the claims of this start from those of earlier ones.
    nonces: Vec<u64>,
    last_docs: Vec<DocId>,
    /// Those of the last claim.
    last_ids: Version,
    is_last_granted: bool,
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
    }

    /// Whether this document was in the last claim.
    pub(super) fn was_just_claimed(&self, doc: DocId) -> bool {
        self.last_docs.contains(&doc)
    }

    /// Whether the ledger has the last claim.
    pub(super) fn is_last_granted(&self) -> bool {
        self.is_last_granted
    }

    /// Whether a claim that this peer has only now read stands before its own last one, and names some of the same ids.
    pub(super) fn is_overtaken_by(&self, rival: &Claim) -> bool {
        !self.is_last_granted && rival.ids.overlaps(&self.last_ids)
    }

    /// Nothing is stranded any longer.
    pub(super) fn forget_last(&mut self) {
        (self.last_docs, self.last_ids) = Default::default();
    }

    /// For each claim in the ledger, in order.
    pub(super) fn read(&mut self, claim: &Claim, me: Option<PeerId>) {
        if Some(claim.by) == me && self.nonces.contains(&claim.nonce) {
            self.may_issue.merge(&claim.ids);
            self.is_last_granted |= self.nonces.last() == Some(&claim.nonce);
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
        let mut to_renumber = Version::default();
        self.last_docs = unclaimed.iter().map(|&(doc, _)| doc).collect();
        for (doc, outstanding) in unclaimed {
            // A damaged base shows only when it is read, and its claim would shut out those who could issue the changes.
            if check_base(env, documents, doc).is_none() {
                continue;
            }
            let ids = outstanding.without(&self.may_issue);
            to_renumber.merge(&after_gaps(documents, doc, &ids));
            claim.ids.merge(&ids);
        }
        claim.renumber(to_renumber);
        self.nonces.push(claim.nonce);
        (self.last_ids, self.is_last_granted) = (claim.ids.clone(), false);
        (!claim.ids.is_empty()).then_some(claim)
    }
}
