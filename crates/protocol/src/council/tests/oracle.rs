//! What must hold of every ledger that any peer ever has.

use super::peer::Issue;
use crate::change::Index;
use crate::identity::PeerId;
use crate::ledger::Ledger;
use driftline_text::{Id, Version};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Default)]
pub struct Oracle {
    pub ledgers: BTreeMap<Index, Ledger>,
    pub cuts: BTreeMap<Index, Arc<Version>>,
    /// The newest copy of each edit.
    pub issues: BTreeMap<Id, Issue>,
    /// The newest checkpoint that each peer has really held.
    pub acknowledged: BTreeMap<PeerId, Index>,
}

impl Oracle {
    pub fn newest(&self) -> &Ledger {
        self.ledgers.values().next_back().expect("the founding ledger")
    }

    pub fn see(&mut self, ledger: &Ledger) {
        if let Some(known) = self.ledgers.get(&ledger.index()) {
            return assert_eq!(known, ledger, "the ledger forked");
        }
        self.cuts.insert(ledger.newest().index, ledger.newest().cut.clone());
        // A leader can pass several entries in one turn, and a follower then stop between them.
        let (before, after) =
            (self.ledgers.range(..ledger.index()).next_back(), self.ledgers.range(ledger.index()..).next());
        before.inspect(|(_, before)| self.check_step(before, ledger));
        after.inspect(|(_, after)| self.check_step(ledger, after));
        self.ledgers.insert(ledger.index(), ledger.clone());
    }

    fn check_step(&self, before: &Ledger, after: &Ledger) {
        let claims = after.claims_after(Index(0)).take_while(|&(index, _)| index <= before.index());
        let follows = before.position().term <= after.position().term
            && after.history().starts_with(before.history())
            && claims.eq(before.claims_after(Index(0)))
            && (after.newest().index > before.index() || after.newest() == before.newest());
        assert!(follows, "the ledger forked");
        assert!(after.newest().cut.includes(&before.newest().cut), "a cut went back");
        assert!(after.voters().iter().all(|&voter| after.roster().is_member(voter)), "an outsider votes");
        for (_, claim) in after.claims_after(before.index()) {
            assert!(!claim.ids.overlaps(&before.newest().cut), "a claim reached into the cut");
        }
        let new = after.newest().cut.without(&before.newest().cut);
        for id in new.spans().flat_map(|span| (0..span.len).map(move |n| span.start.plus(n))) {
            let claim = after.claims_after(Index(0)).rfind(|(_, claim)| claim.ids.contains(id));
            let issue = self.issues[&id];
            let is_alive = issue.basis >= before.stable().index && claim.is_none_or(|(at, _)| at == issue.claim);
            assert!(is_alive, "a cut took in a dead edit");
        }
        let stable = after.stable();
        assert_eq!(self.cuts[&stable.index], stable.cut, "stable has another checkpoint's cut");
        let counted = |member: &&crate::ledger::Member| member.admitted <= before.index();
        for member in after.roster().members().filter(counted).filter(|_| stable.index != before.stable().index) {
            let held = self.acknowledged.get(&member.id).copied().unwrap_or_default();
            assert!(held >= stable.index, "{:?} is stable, but {:?} holds only {held:?}", stable.index, member.id);
        }
    }
}
