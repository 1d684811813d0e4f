//! Who should vote, and the next step towards that.
//!
//! The voters change one at a time, and only if those that are known to answer still make a majority afterwards.
//! A full council gives up a seat before it fills it again. A sixth would raise the majority, so that three sites of five
//! could no longer decide.

use super::presence::Presence;
use super::turn::{Turn, majority};
use crate::identity::{PeerId, PeerSet};
use crate::ledger::{Attendance, COUNCIL_SIZE, Uptime, choose_voters};
use std::time::Duration;

/// Longer than a weekend.
const LONG_GONE: Duration = Duration::from_secs(3 * 86_400);

/// A member must have been in contact this long to take a sitting voter's place.
const STEADY: Duration = Duration::from_secs(20);

/// A member that has been behind for this long could not vote for much.
const LAGGING: Duration = Duration::from_secs(120);

pub(super) struct Reconfiguration<'a> {
    pub turn: &'a Turn<'a, 'a>,
    pub presence: &'a Presence,
    /// Those who are about to be removed from the fleet.
    pub leaving: Vec<PeerId>,
    /// The voters that are in contact, and have answered this leader.
    pub able: Vec<PeerId>,
    /// The leader has led for long enough to have heard all motions. Until then, it makes only urgent changes.
    pub is_settled: bool,
    /// Members have had time to tell this leader their uptimes. Until then, no voter loses its seat for that.
    pub knows_attendance: bool,
    /// The last leader may have seated a successor for a removal whose motion has yet to reach this one from far away.
    pub may_lack_a_motion: bool,
}

impl Reconfiguration<'_> {
    /// The voters after the next change, if one is due and safe, and the others would agree to it.
    pub fn next(&self, is_justified: impl Fn(&[PeerId]) -> bool) -> Option<Vec<PeerId>> {
        let (voters, candidates) = (self.turn.ledger.voters(), self.candidates());
        let wanted = self.wanted(&candidates);
        let incoming = wanted.iter().copied().find(|&peer| candidates.contains(peer));
        let is_full = voters.len() >= COUNCIL_SIZE.max(wanted.len());
        let mut outgoing: Vec<PeerId> = voters.iter().copied().filter(|voter| !wanted.contains(voter)).collect();
        // The leader goes last, because its going takes an election.
        outgoing.sort_by_key(|&voter| (voter == self.turn.me, self.able.contains(&voter)));
        // A named voter keeps its seat while it is away, unless that leaves no majority for another's removal.
        if self.is_settled && (incoming.is_none() || is_full) && voters.iter().any(|voter| self.leaving.contains(voter))
        {
            outgoing.extend(voters.iter().filter(|&&voter| wanted.contains(&voter) && self.is_absent(voter)));
        }

        let mut next = voters.to_vec();
        let spare = outgoing.into_iter().filter(|&voter| self.may_drop(voter, wanted.len(), incoming));
        let mut smaller = spare.map(|voter| Vec::from_iter(voters.iter().copied().filter(|&other| other != voter)));
        if let Some(smaller) = smaller.find(|smaller| is_justified(smaller)) {
            next = smaller;
        } else if is_full {
            return None;
        } else {
            let is_excused = |voter| !self.turn.reaches(voter) || self.presence.is_kept_waiting(self.turn, voter);
            let all_answer = voters.iter().all(|&voter| self.able.contains(&voter) || is_excused(voter));
            next.push(incoming.filter(|_| self.is_settled && all_answer && self.able.len() >= majority(voters.len()))?);
        }
        next.sort_by_key(|voter| wanted.iter().position(|peer| peer == voter).unwrap_or(usize::MAX));
        Some(next)
    }

    fn may_drop(&self, voter: PeerId, wanted: usize, successor: Option<PeerId>) -> bool {
        let seats = self.turn.ledger.voters().len();
        let is_leaving = self.leaving.contains(&voter);
        let spare = if is_leaving {
            // If two operators each remove the other, a new leader may have heard only one of them, and would unseat
            // the very voter that its predecessor seated for the other.
            let is_sure = self.is_settled || !self.turn.reaches(voter);
            // Nobody can confirm a lone voter after a restart, so the council shrinks to one only for a removal.
            is_sure && (seats > 2 || (seats == 2 && successor.is_none()))
        } else if self.is_absent(voter) {
            // Four voters need the same majority as five, and one answer fewer to confirm a restart, so an odd council
            // drops an absent voter even with no successor. To shrink any further would leave the fleet depending on
            // the last laptops to be shut.
            seats > 2 && (successor.is_some() || seats % 2 == 1 || seats > COUNCIL_SIZE || self.is_long_gone(voter))
        } else {
            let makes_room = successor.is_some() && seats >= COUNCIL_SIZE.max(wanted);
            self.is_settled && !self.may_lack_a_motion && (seats > wanted || makes_room)
        };
        let has_handed_over = self.is_absent(voter) || self.turn.ledger.can_spare(voter);
        let can_go_on = |&&other: &&PeerId| other != voter && (seats > 2 || self.presence.is_named(self.turn, other));
        spare && has_handed_over && self.able.iter().filter(can_go_on).count() >= majority(seats - 1)
    }

    fn wanted(&self, candidates: &PeerSet) -> Vec<PeerId> {
        let ledger = &self.turn.ledger;
        // A seat that must be handed over does not wait for a named voter that cannot take it.
        let is_urgent = ledger.voters().iter().any(|voter| self.leaving.contains(voter));
        // Nor does one wait for a named voter that a restoration has given up on.
        let is_given_up = |peer| ledger.row(peer) < ledger.restored() && !self.turn.reaches(peer);
        let is_at_hand =
            |peer| !is_urgent && !is_given_up(peer) || ledger.voters().contains(&peer) || candidates.contains(peer);
        let stays = |peer| ledger.roster().is_member(peer) && !self.leaving.contains(&peer) && is_at_hand(peer);
        let sits = |peer| ledger.voters().contains(&peer) && stays(peer) && !self.is_absent(peer);
        let steady = |peer| self.presence.unchanged_for(self.turn.now, peer) >= STEADY;
        let choose = |may_stand: &dyn Fn(PeerId) -> bool| {
            choose_voters(ledger, stays, |peer| match sits(peer) {
                sits if !sits && !may_stand(peer) => None,
                _ if self.knows_attendance => Some(self.presence.attendance(self.turn, peer)),
                true => Some(Attendance { uptime: Uptime::Minutes, ..Attendance::default() }),
                false => Some(Attendance::default()),
            })
        };
        let mut wanted = choose(&|peer| candidates.contains(peer) && steady(peer));
        if wanted.len() < COUNCIL_SIZE {
            wanted = choose(&|peer| candidates.contains(peer));
        }
        wanted
    }

    /// The members that could take a seat now.
    fn candidates(&self) -> PeerSet {
        let (turn, ledger) = (self.turn, &self.turn.ledger);
        let lagging = ledger.silence().behind().filter(|&(_, since)| turn.age.since(since) >= LAGGING);
        let unfit: PeerSet =
            lagging.map(|(peer, _)| peer).chain(self.leaving.iter().chain(ledger.voters()).copied()).collect();
        // A peer that went on under the old council is in contact, but can acknowledge nothing of a restored one.
        let members = ledger.roster().members().filter(|member| member.may_sit());
        let has_caught_up = members.filter(|member| ledger.row(member.id) >= member.admitted.max(ledger.restored()));
        has_caught_up.map(|member| member.id).filter(|&peer| turn.reaches(peer) && !unfit.contains(peer)).collect()
    }

    fn is_absent(&self, voter: PeerId) -> bool {
        self.presence.is_absent(self.turn, voter)
    }

    fn is_long_gone(&self, voter: PeerId) -> bool {
        self.turn
            .ledger
            .silence()
            .behind()
            .any(|(peer, since)| peer == voter && self.turn.age.since(since) >= LONG_GONE)
    }
}
