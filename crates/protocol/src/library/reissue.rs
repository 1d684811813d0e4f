//! Claiming stranded changes, and issuing them again under their own ids.

use super::stranded::Reanchored;
use super::{Library, News};
use crate::api::Witness;
use crate::change::DocId;
use crate::identity::PeerId;
use crate::ledger::{Claim, Ledger, Standing};
use crate::time::Time;
use driftline_rules::Rule;
use driftline_text::{Outcome, Span, Version};
use rand::Rng;
use std::time::Duration;

#[derive(Default)]
pub struct Claiming {
    /// Something has happened that may let stranded changes move on.
    look: bool,
    /// The documents that only wait to be fresh. A link can make them so just by being heard again.
    stale: Vec<DocId>,
    /// When to claim whatever can be claimed by then.
    at: Option<Time>,
    /// A claim is before the council.
    pending: bool,
    /// Tell the claims of this start from those of earlier ones.
    nonces: Vec<u64>,
}

impl Claiming {
    pub fn deadline(&self) -> Time {
        self.at.filter(|_| !self.pending).unwrap_or(Time::NEVER)
    }
}

impl Library {
    pub(super) fn stranded_may_move(&mut self) {
        self.claiming.look = !self.stranded.is_empty();
    }

    pub(super) fn read_claim(&mut self, claim: &Claim) {
        if Some(claim.by) == self.me && self.claiming.nonces.contains(&claim.nonce) {
            self.may_issue.merge(&claim.ids);
        } else if Rule::FreshClaim.holds() {
            self.may_issue = self.may_issue.without(&claim.ids);
        }
    }

    /// A claim that was denied is made again later, unless the rival's versions have come by then.
    pub fn claim_decided(&mut self, granted: bool) {
        self.claiming.pending = false;
        self.claiming.at = (!granted).then(|| self.now + Duration::from_millis(self.rng.random_range(5_000..20_000)));
        self.counts.bump(if granted { "claim granted" } else { "claim denied" });
        self.stranded_may_move();
    }

    /// Lets go of what the fleet has again, and issues what this peer may. Returns a claim for the rest, if one is due.
    pub fn advance_stranded(&mut self, ledger: &Ledger, is_fresh: impl Fn(DocId) -> bool) -> Option<Claim> {
        let due = self.claiming.deadline() <= self.now;
        let freshened = self.claiming.stale.iter().any(|&doc| is_fresh(doc));
        if !std::mem::take(&mut self.claiming.look) && !due && !freshened {
            return None;
        }
        self.claiming.stale.clear();
        let me = self.me.and_then(|me| ledger.roster().get(me))?;
        let mut unclaimed = Vec::new();
        for doc in self.stranded.keys().copied().collect::<Vec<_>>() {
            if me.standing == Standing::Revoked {
                self.report_refused(doc, &ledger.newest().cut);
                continue;
            }
            let Some(waiting) = self.waiting(doc, ledger) else { continue };
            let current = self.is_whole(doc) && self.level(doc).index >= self.progress.stable && me.is_member();
            let ready = current && is_fresh(doc);
            if waiting.is_empty() || (ready && self.may_issue.includes(&waiting)) {
                self.reissue(doc, &waiting);
            } else if ready {
                unclaimed.push((doc, waiting));
            } else if current {
                self.claiming.stale.push(doc);
            }
        }
        if unclaimed.is_empty() || due {
            self.claiming.at = None;
        }
        if due && !unclaimed.is_empty() {
            return self.claim(me.id, unclaimed);
        }
        if !unclaimed.is_empty() && self.claiming.at.is_none() {
            // Hundreds of peers may hold the same dead change, so its author goes first and the others one by one.
            let ours = unclaimed.iter().any(|&(doc, _)| self.shows_old_copy(doc));
            let wait = if ours { self.rng.random_range(200..1_500) } else { self.rng.random_range(5_000..40_000) };
            self.claiming.at = Some(self.now + Duration::from_millis(wait));
        }
        None
    }

    /// The stranded ids that are still to be issued. None while a version of one is on its way here.
    fn waiting(&self, doc: DocId, ledger: &Ledger) -> Option<Version> {
        let lacking = self.stranded[&doc].ids.without(&self.have).without(&self.level(doc).cut);
        let is_revoked = |span: &Span| {
            let author = ledger.roster().get(PeerId::author_of(span.start.stream));
            author.is_some_and(|author| author.standing == Standing::Revoked)
        };
        let refused: Version = lacking.spans().filter(is_revoked).collect();
        // A change carried before its author was revoked may be alive, and then what names it must keep doing so.
        let mut recent_claims = ledger.claims_after(self.progress.stable);
        let hidden = self.stranded[&doc].ids.spans().any(|span| self.is_hidden(doc, span));
        let coming = hidden
            || ledger.newest().cut.overlaps(&lacking)
            || recent_claims.any(|(_, claim)| claim.ids.overlaps(&refused));
        (!coming).then(|| lacking.without(&refused))
    }

    /// None if every base turns out to be damaged.
    fn claim(&mut self, by: PeerId, unclaimed: Vec<(DocId, Version)>) -> Option<Claim> {
        let (ids, moved, gone) = Default::default();
        let mut claim = Claim { by, nonce: self.rng.random(), ids, moved, gone };
        for (doc, waiting) in unclaimed {
            // A rehearsal, so that authors who return later can read in the claim what became of their edits.
            let Some(mut copy) = self.fleet_copy(doc) else { continue };
            let mut changes = self.stranded_changes(doc);
            changes.retain(|change| waiting.touches(change.span()));
            for Reanchored { change, outcome } in self.reanchor(doc, &mut copy, changes).0 {
                let span = change.span();
                if self.may_issue.covers(span) {
                    continue;
                }
                claim.ids.insert(span);
                if outcome == Outcome::Moved || self.stranded[&doc].moved.touches(span) {
                    claim.moved.insert(span);
                } else if outcome == Outcome::AlreadyGone {
                    claim.gone.insert(span);
                }
            }
        }
        self.claiming.pending = !claim.ids.is_empty();
        self.claiming.nonces.push(claim.nonce);
        self.claiming.pending.then_some(claim)
    }

    /// Issues `waiting`, reports, and swaps the old copy for the fleet's, all in one commit.
    fn reissue(&mut self, doc: DocId, waiting: &Version) {
        let Some(mut copy) = self.fleet_copy(doc) else { return };
        let stranded = self.stranded_changes(doc);
        let changes = stranded.iter().filter(|change| waiting.touches(change.span())).cloned().collect();
        let (reanchored, reordered) = self.reanchor(doc, &mut copy, changes);
        for Reanchored { change, outcome } in reanchored {
            let (span, claim) = (change.span(), self.progress.read);
            let ours = self.is_ours(span);
            self.counts.bump(if ours { "issued again" } else { "carried for another" });
            self.outcomes.note(span, outcome);
            self.witness(|library| Witness::Reissued { doc: library.name(doc).clone(), change: change.clone(), claim });
            self.journal(doc, &change);
            self.news.push(News::Change(doc, change));
        }
        self.may_issue = self.may_issue.without(waiting);
        self.report_carried(doc, stranded, &copy, &reordered);
        self.unstrand(doc);
        self.replace_view(doc, None);
        self.witness_growth(doc);
        self.store.want_seal();
        self.renew_row();
    }
}
