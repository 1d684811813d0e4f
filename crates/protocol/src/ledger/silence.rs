//! How long cleanup waits: for silent members, and after a removal.
//!
//! Silence means not acknowledging. It is measured in the fleet's [`Age`], so no wall clock can get anyone removed.

use super::epoch::EpochKind;
use super::policy::Policy;
use super::position::Age;
use super::roster::{Member, Standing};
use super::state::{Ledger, Warning};
use crate::change::Index;
use crate::identity::PeerId;
use crate::time::Wall;
use std::collections::BTreeSet;
use std::time::Duration;

/// A member is named as holding up cleanup once it has had this long to acknowledge.
const TIME_TO_ANSWER: Duration = Duration::from_secs(15);
/// At a metered site, the checkpoint and the row each wait for a keepalive.
const METERED_TIME_TO_ANSWER: Duration = Duration::from_secs(120);

/// A removal counts towards the policy's limit for this many times the silence that leads to one.
const REMOVAL_COUNTS_FOR: u32 = 4;

/// A member that holds up cleanup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Blocker {
    /// Who it is.
    pub peer: PeerId,
    /// The newest checkpoint that it has acknowledged.
    pub acknowledged: Index,
    /// When it first had a newer one to acknowledge.
    pub since: Wall,
    /// How long it had been silent at the ledger's newest entry.
    pub silent_for: Duration,
    /// Whether the policy has warned of its removal.
    pub warned: bool,
    /// The earliest that the policy removes it. None if the policy removes nobody, or has no room for it.
    pub removal_at: Option<Wall>,
}

/// Who holds up cleanup by one ledger, and what its [`Policy`] makes of that.
#[derive(Clone, Copy)]
pub struct Silence<'a> {
    ledger: &'a Ledger,
}

impl Ledger {
    /// Who holds up cleanup.
    pub fn silence(&self) -> Silence<'_> {
        Silence { ledger: self }
    }
}

impl<'a> Silence<'a> {
    /// The longest silent first.
    pub fn blockers(self) -> Vec<Blocker> {
        let time_to_answer = self.time_to_answer();
        let late = self.behind().filter(|&(peer, since)| self.ledger.table.age.since(since) >= time_to_answer(peer));
        let blockers = late.map(|(peer, since)| {
            let silent_for = self.ledger.age().since(since);
            let since = Wall { unix_seconds: self.ledger.wall().unix_seconds.saturating_sub(silent_for.as_secs()) };
            let (acknowledged, warned) = (self.ledger.row(peer), self.warning(peer).is_some());
            Blocker { peer, acknowledged, since, silent_for, warned, removal_at: None }
        });
        let mut blockers: Vec<Blocker> = blockers.collect();
        blockers.sort_by_key(|blocker| blocker.since);
        let mut has_room = self.room_for_removals(self.ledger.age());
        for blocker in blockers.iter_mut().filter(|blocker| has_room(blocker.peer)) {
            let answered = self.warning(blocker.peer).and_then(|warning| warning.answered);
            let excused =
                answered.map_or(Duration::ZERO, |at| blocker.silent_for.saturating_sub(self.ledger.age().since(at)));
            let after =
                |limit: Duration| blocker.since.unix_seconds.saturating_add(limit.saturating_add(excused).as_secs());
            blocker.removal_at = self.ledger.policy().remove_after.map(|limit| Wall { unix_seconds: after(limit) });
        }
        blockers
    }

    /// Whether `peer` is known to hold all of the newest cut.
    pub fn has_acknowledged_all(self, peer: PeerId) -> bool {
        self.ledger.row(peer) >= self.ledger.news()
    }

    /// The members that have been warned, and that the policy has no room to remove.
    pub(crate) fn spared_by_policy_limit(self) -> Vec<PeerId> {
        let is_spared =
            |it: &Blocker| it.warned && it.removal_at.is_none() && self.ledger.policy().remove_after.is_some();
        self.blockers().into_iter().filter(is_spared).map(|blocker| blocker.peer).collect()
    }

    /// Whether the table shows a member that has had time to answer by `age`, and that `blockers` does not name yet.
    pub(crate) fn hides_blockers(self, age: Age) -> bool {
        let unnamed = |since, time| self.ledger.table.age.since(since) < time && age.since(since) >= time;
        let time_to_answer = self.time_to_answer();
        self.behind().any(|(peer, since)| unnamed(since, time_to_answer(peer)))
    }

    fn time_to_answer(self) -> impl Fn(PeerId) -> Duration {
        let metered = self.ledger.roster.metered();
        move |peer| if metered.contains(peer) { METERED_TIME_TO_ANSWER } else { TIME_TO_ANSWER }
    }

    /// The members that have news to acknowledge, and since when.
    pub(crate) fn behind(self) -> impl Iterator<Item = (PeerId, Age)> + 'a {
        let members = self.ledger.roster.iter().zip(self.ledger.table.acks()).filter(|(peer, _)| peer.is_member());
        members.filter_map(move |(member, ack)| Some((member.id, ack.behind_since?.max(member.since))))
    }

    /// The newest checkpoint that may be called stable, given everyone's `rows`.
    ///
    /// Safety asks only for the least row of any member. As a courtesy a removed peer's row goes on counting until all
    /// members have acknowledged its removal, and so handed in its edits that they hold, however long that takes.
    /// So does a retired peer's. Of a revoked one there is nothing to hand in.
    pub(crate) fn stable_limit(self, rows: &[Index]) -> Index {
        let rows = || self.ledger.roster.iter().zip(rows.iter().copied());
        let least = rows().filter(|(peer, _)| peer.is_member()).map(|(_, row)| row).min().unwrap_or_default();
        let awaited = |peer: &Member| {
            peer.standing != Standing::Revoked
                && self.ledger.policy().awaits_hand_in
                && self.ledger.epoch_of(peer.id).is_some_and(|removal| least < removal.index)
        };
        rows().filter(|(peer, _)| !peer.is_member() && awaited(peer)).map(|(_, row)| row).fold(least, Index::min)
    }

    /// The members that the policy warns at `age`.
    pub(crate) fn to_warn(self, age: Age) -> Vec<PeerId> {
        let silent = self.behind().filter(|&(_, since)| age.since(since) >= self.ledger.policy().warn_after);
        silent.map(|(peer, _)| peer).filter(|&peer| self.warning(peer).is_none()).collect()
    }

    /// The members that the policy removes at `age`. However late a warning came, it stands for its full time.
    pub(crate) fn to_remove(self, age: Age) -> Vec<PeerId> {
        let Policy { warn_after, remove_after: Some(remove_after), .. } = self.ledger.policy() else {
            return Vec::new();
        };
        let notice = remove_after.saturating_sub(warn_after);
        let has_run_out =
            |it: &Warning| age.since(it.age) >= notice && it.answered.is_none_or(|at| age.since(at) >= remove_after);
        let warned = |peer| self.warning(peer).is_some_and(has_run_out);
        let overdue = self.behind().filter(|&(peer, since)| age.since(since) >= remove_after && warned(peer));
        let mut overdue: Vec<(PeerId, Age)> = overdue.collect();
        if overdue.is_empty() {
            return Vec::new();
        }
        overdue.sort_by_key(|&(_, since)| since);
        let mut has_room = self.room_for_removals(age);
        overdue.into_iter().map(|(peer, _)| peer).filter(|&peer| has_room(peer)).collect()
    }

    /// Whether the policy has warned this member. One that removes nobody may be changed at any moment.
    pub(crate) fn awaits_answer(self, peer: PeerId) -> bool {
        self.warning(peer).is_some()
    }

    /// When the ledger last recorded that this member, which has been warned, is catching up.
    pub(crate) fn last_answer(self, peer: PeerId) -> Option<Age> {
        self.warning(peer)?.answered
    }

    /// Says of each member in turn whether the policy may remove it too at `age`. When much of the fleet falls silent, the
    /// fault is more likely with those who are counting, so it stops at a quarter, however many of them have returned.
    /// Laptops that died long ago say nothing about that.
    fn room_for_removals(self, age: Age) -> impl FnMut(PeerId) -> bool {
        let window = self.ledger.policy().remove_after.unwrap_or_default().saturating_mul(REMOVAL_COUNTS_FOR);
        let recent = self.ledger.history().iter().rev().take_while(|epoch| age.since(epoch.age) < window);
        let by_policy = recent.filter(|epoch| epoch.event == EpochKind::Removed && epoch.by.is_none());
        let mut removed = BTreeSet::from_iter(by_policy.flat_map(|epoch| epoch.peers.iter().copied()));
        let fleet = self.ledger.roster.iter().filter(|peer| peer.is_member() || removed.contains(&peer.id)).count();
        move |peer| removed.contains(&peer) || (removed.len() < fleet / 4 && removed.insert(peer))
    }

    fn warning(self, peer: PeerId) -> Option<&'a Warning> {
        self.ledger.settings.value.warnings.iter().find(|warning| warning.peer == peer)
    }

    /// The warnings that still stand. The rest are of peers that have acknowledged something since, or have left.
    pub(super) fn standing_warnings(self) -> Vec<Warning> {
        let is_long = |since| self.ledger.age().since(since) >= self.ledger.policy().warn_after;
        let stands = |warning: &&Warning| self.behind().any(|(peer, since)| peer == warning.peer && is_long(since));
        self.ledger.settings.value.warnings.iter().filter(stands).copied().collect()
    }
}
