//! Claiming stranded changes, and issuing them again under their own ids.

use super::claiming::Case;
use super::stranded::{Fidelity, Reanchored};
use super::{Library, News};
use crate::api::Witness;
use crate::change::{DocId, highest_clock};
use crate::identity::PeerId;
use crate::ledger::{Claim, Ledger, Standing};
use driftline_rules::Rule;
use driftline_text::{Outcome, Span, Version};
use rand::Rng;
use std::sync::Arc;
use std::time::Duration;

/// How many changes one poll issues again, give or take a document, and the pause after it.
pub(super) const STEP_CHANGES: usize = 10_000;
const PAUSE: Duration = Duration::from_millis(25);

impl Library {
    pub(super) fn stranded_may_move(&mut self) {
        self.claiming.look = !self.stranded.is_empty();
        self.claiming.waiting.clear();
    }

    pub(super) fn stranded_may_move_in(&mut self, doc: DocId) {
        self.claiming.look |= self.stranded.contains_key(&doc);
        self.claiming.waiting.remove(&doc);
    }

    pub(super) fn read_claim(&mut self, claim: &Claim) {
        if Some(claim.by) == self.me && self.claiming.nonces.contains(&claim.nonce) {
            self.may_issue.merge(&claim.ids);
        } else if Rule::FreshClaim.holds() {
            self.may_issue = self.may_issue.without(&claim.ids);
        }
        if self.stranded.values().any(|stranded| stranded.ids.overlaps(&claim.ids)) {
            self.claiming.note_claim(self.now);
        }
    }

    /// A claim that was denied is made again later, unless the rival's versions have come by then.
    pub fn claim_decided(&mut self, granted: bool) {
        self.claiming.decided(self.now, granted, &mut self.rng);
        self.counts.bump(if granted { "claim granted" } else { "claim denied" });
        self.stranded_may_move();
    }

    /// Lets go of what the fleet has again, and issues what this peer may. Returns a claim for the rest, if one is due.
    pub fn advance_stranded(
        &mut self,
        ledger: &Ledger,
        is_fresh: impl Fn(DocId) -> bool,
        beneath_shipmate: bool,
    ) -> Option<Claim> {
        let freshened = self.claiming.stale.iter().any(|&doc| is_fresh(doc));
        if !std::mem::take(&mut self.claiming.look) && self.claiming.deadline() > self.now && !freshened {
            return None;
        }
        self.claiming.stale.clear();
        self.claiming.go_on_at = None;
        let me = self.me.and_then(|me| ledger.roster().get(me))?;
        let (mut unclaimed, mut issued) = (Vec::new(), 0);
        for doc in self.stranded.keys().copied().collect::<Vec<_>>() {
            self.restore_old_copy(doc);
            if me.standing.is_final() {
                if self.is_whole(doc) && !self.has_stranded_own(doc) && self.have.includes(&self.stranded[&doc].ids) {
                    // It was mended just as the peer was shut out, and the old copy has nothing more to show.
                    self.unstrand(doc);
                    self.replace_view(doc, None);
                } else {
                    self.report_refused(doc, &ledger.newest().cut);
                }
                continue;
            }
            if !self.claiming.waiting.contains_key(&doc) {
                self.claiming.waiting.insert(doc, self.waiting(doc, ledger).map(Arc::new));
            }
            let Some(waiting) = self.claiming.waiting[&doc].clone() else { continue };
            let current = self.is_current(doc) && me.is_member();
            let ready = current && is_fresh(doc);
            let just_claimed = current && self.claiming.rehearsed.contains(&doc);
            if waiting.is_empty() || ((ready || just_claimed) && self.may_issue.includes(&waiting)) {
                if issued < STEP_CHANGES {
                    issued += self.stranded[&doc].changes;
                    self.reissue(doc, &waiting);
                } else {
                    self.claiming.go_on_at = Some(self.now + PAUSE);
                }
            } else if ready {
                unclaimed.push((doc, waiting));
            } else if current {
                self.claiming.stale.push(doc);
            }
        }
        if !me.standing.is_final() {
            self.refresh_old_copies();
        }
        self.hurry_stranded();
        if self.stranded.is_empty() {
            self.claiming.rest();
        }
        let case = Case {
            spans: unclaimed
                .iter()
                .map(|(_, waiting)| waiting.by_stream().map(|(_, ranges)| ranges.len()).sum::<usize>())
                .sum(),
            is_author: unclaimed.iter().any(|&(doc, _)| self.has_stranded_own(doc)),
            is_watched: unclaimed.iter().any(|&(doc, _)| self.is_watched(doc)),
            beneath_shipmate,
        };
        self.claiming.is_due(self.now, case, &mut self.rng).then(|| self.claim(me.id, unclaimed))?
    }

    /// Whether stranded changes can be placed on the fleet's copy.
    pub(super) fn is_current(&self, doc: DocId) -> bool {
        self.is_whole(doc) && self.level(doc).index >= self.progress.stable
    }

    /// The stranded ids that are still to be issued. None while a version of one is on its way here.
    fn waiting(&self, doc: DocId, ledger: &Ledger) -> Option<Version> {
        let lacking = self.stranded[&doc].ids.without(&self.have).without(&self.level(doc).cut);
        let is_carried = |span: &Span| ledger.standing_of(span.start.stream) != Some(Standing::Revoked);
        let hidden = self.stranded[&doc].ids.spans().any(|span| self.is_hidden(doc, span));
        let coming = hidden || ledger.newest().cut.overlaps(&lacking);
        (!coming).then(|| lacking.spans().filter(is_carried).collect())
    }

    /// None if every base turns out to be damaged.
    fn claim(&mut self, by: PeerId, unclaimed: Vec<(DocId, Arc<Version>)>) -> Option<Claim> {
        let (mut claim, mut after_gaps) =
            (Claim::of_nothing(by, self.rng.random(), self.progress.read), Version::default());
        self.claiming.rehearsed = unclaimed.iter().map(|&(doc, _)| doc).collect();
        for (doc, waiting) in unclaimed {
            // A rehearsal, so that authors who return later can read in the claim what became of their edits.
            let Some(mut copy) = self.fleet_copy(doc) else { continue };
            let ids = waiting.without(&self.may_issue);
            after_gaps.merge(&self.after_gaps(doc, &ids));
            claim.ids.merge(&ids);
            let mut changes = self.stranded_changes(doc);
            changes.retain(|change| waiting.touches(change.span()));
            let mut carrying = self.carrying(doc);
            for Reanchored { change, outcome } in self.reanchor(doc, &mut copy, &changes, &mut carrying).0 {
                let span = change.span();
                if self.may_issue.covers(span) {
                    continue;
                }
                if outcome == Outcome::Moved {
                    claim.moved.insert(span);
                } else if outcome == Outcome::AlreadyGone {
                    claim.gone.insert(span);
                }
            }
        }
        claim.rename(after_gaps);
        self.claiming.pending = !claim.ids.is_empty();
        self.claiming.nonces.push(claim.nonce);
        self.claiming.pending.then_some(claim)
    }

    /// Issues `waiting`, reports, and swaps the old copy for the fleet's, all in one commit.
    fn reissue(&mut self, doc: DocId, waiting: &Version) {
        let Some(mut copy) = self.fleet_copy(doc) else { return };
        let stranded = self.stranded_changes(doc);
        let changes = Vec::from_iter(stranded.iter().filter(|change| waiting.touches(change.span())).cloned());
        let mut carrying = self.carrying(doc);
        let (reanchored, reordered) = self.reanchor(doc, &mut copy, &changes, &mut carrying);
        if copy.clock() > highest_clock(self.read()) {
            // Nobody would take them before the ledger's next entry, and reading that brings this peer back here.
            return;
        }
        for Reanchored { change, outcome } in reanchored {
            let (span, claim) = (change.span(), self.progress.read);
            let ours = self.is_ours(span);
            self.counts.bump(if ours { "issued again" } else { "carried for another" });
            self.outcomes.note(span, outcome);
            self.witness(|library| Witness::Reissued { doc: library.name(doc).clone(), change: change.clone(), claim });
            self.journal(doc, &change);
            self.news.push(News::Change(doc, change));
        }
        let follows_damage = self.stranded[&doc].past.fidelity != Fidelity::Exact;
        if follows_damage {
            self.note_unfinished(doc, &changes);
        }
        self.hand_back(doc, changes.into_iter().filter(|change| !self.holds(doc, change.span())).collect());
        let (back, mut dropped): (_, Vec<_>) = stranded.into_iter().partition(|change| self.holds(doc, change.span()));
        dropped.retain(|change| !waiting.touches(change.span()));
        self.report_carried(doc, back, &copy, &reordered);
        self.report_dropped(doc, dropped);
        self.may_issue = self.may_issue.without(waiting);
        self.unstrand(doc);
        self.replace_view(doc, None);
        self.forget_if_unwritten(doc);
        if copy.is_empty() && self.entry(doc).exists && self.entry(doc).journal.tips.is_empty() {
            // After damage it may rest on an empty base alone, since the change that created it is lost or revoked.
            // Then nobody else would know of it.
            let _damaged_again = self.issue(doc, Vec::new(), None);
        }
        self.witness_growth(doc);
        self.store.note_irreplaceable();
        self.renew_row();
    }
}
