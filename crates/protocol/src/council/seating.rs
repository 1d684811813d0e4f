//! Who should vote, and the next step towards that.
//!
//! The voters change one at a time, and only if those that are known to answer still make a majority afterwards.

use super::majority;
use super::turn::Turn;
use crate::identity::{PeerId, PeerSet};
use crate::time::Time;
use std::time::Duration;

/// A voter is replaced after this long out of contact. Satellite links stall for up to 70 s.
const ABSENT: Duration = Duration::from_secs(90);

/// A member must have been in contact this long to take a sitting voter's place.
const STEADY: Duration = Duration::from_secs(20);

/// A member that has been behind for this long could not vote for much.
const LAGGING: Duration = Duration::from_secs(120);

/// Since when each peer has been in contact, or out of it. Every voter keeps this, so a new leader need not start over.
pub(super) struct Presence {
    contact: PeerSet,
    since: Vec<Time>,
    quorum_since: Option<Time>,
}

impl Presence {
    pub fn new(turn: &Turn) -> Presence {
        Presence { contact: turn.cx.contact.clone(), since: Vec::new(), quorum_since: None }
    }

    pub fn update(&mut self, turn: &Turn) {
        self.since.resize(turn.ledger.roster().len(), turn.now);
        if self.contact != *turn.cx.contact {
            for (peer, since) in turn.ledger.roster().iter().zip(&mut self.since) {
                if self.contact.contains(peer.id) != turn.cx.contact.contains(peer.id) {
                    *since = turn.now;
                }
            }
            self.contact.clone_from(turn.cx.contact);
        }
        self.quorum_since = turn.has_quorum().then(|| self.quorum_since.unwrap_or(turn.now));
    }

    /// Since when a majority of the voters has been in contact.
    pub fn quorum_since(&self) -> Option<Time> {
        self.quorum_since
    }

    /// Time during which this voter was itself cut off says nothing about the others.
    fn unchanged_for(&self, now: Time, peer: PeerId) -> Duration {
        let since = self.since.get(usize::from(peer.0)).copied().unwrap_or(now);
        now - since.max(self.quorum_since.unwrap_or(now))
    }
}

pub(super) struct Seating<'a> {
    pub turn: &'a Turn<'a, 'a>,
    pub presence: &'a Presence,
    /// Those who are about to be removed from the fleet.
    pub leaving: Vec<PeerId>,
    /// The voters that are in contact, and have answered this leader.
    pub able: Vec<PeerId>,
    /// Until then, only what is urgent is done.
    pub is_settled: bool,
}

impl Seating<'_> {
    /// The voters after the next change, if one is due and safe.
    pub fn next(&self) -> Option<Vec<PeerId>> {
        let (voters, candidates) = (self.turn.ledger.voters(), self.candidates());
        let wanted = self.wanted(&candidates);
        let incoming = wanted.iter().copied().find(|&peer| candidates.contains(peer));
        let mut outgoing: Vec<PeerId> = voters.iter().copied().filter(|voter| !wanted.contains(voter)).collect();
        // The leader goes last, because its going takes an election.
        outgoing.sort_by_key(|&voter| (voter == self.turn.me, self.able.contains(&voter)));

        let mut next = voters.to_vec();
        if let Some(voter) = outgoing.into_iter().find(|&voter| self.may_drop(voter, wanted.len(), incoming.is_some()))
        {
            next.retain(|&other| other != voter);
        } else {
            let all_answer = voters.iter().all(|voter| self.able.contains(voter) || !self.turn.reaches(*voter));
            next.push(incoming.filter(|_| self.is_settled && all_answer && self.able.len() >= majority(voters.len()))?);
        }
        next.sort_by_key(|voter| wanted.iter().position(|peer| peer == voter).unwrap_or(usize::MAX));
        Some(next)
    }

    fn may_drop(&self, voter: PeerId, wanted: usize, has_successor: bool) -> bool {
        let seats = self.turn.ledger.voters().len();
        let is_leaving = self.leaving.contains(&voter);
        let spare = if is_leaving || self.is_absent(voter) {
            // A council of one has no witness for its disk, so only a removal leads there.
            seats > 2 || (seats == 2 && is_leaving && !has_successor)
        } else {
            self.is_settled && seats > wanted
        };
        let has_handed_over = self.is_absent(voter) || self.turn.ledger.can_spare(voter);
        spare && has_handed_over && self.able.iter().filter(|&&other| other != voter).count() >= majority(seats - 1)
    }

    fn wanted(&self, candidates: &PeerSet) -> Vec<PeerId> {
        let ledger = &self.turn.ledger;
        let stays = |peer: &PeerId| ledger.roster().is_member(*peer) && !self.leaving.contains(peer);
        let pinned: Vec<PeerId> = ledger.pinned_voters().iter().copied().filter(stays).collect();
        if !pinned.is_empty() {
            return pinned;
        }
        let sits = |peer| ledger.voters().contains(&peer) && stays(&peer) && !self.is_absent(peer);
        let steady = |peer| self.presence.unchanged_for(self.turn.now, peer) >= STEADY;
        let mut wanted = ledger.choose_voters(|peer| sits(peer) || (candidates.contains(peer) && steady(peer)));
        if wanted.len() < crate::ledger::COUNCIL_SIZE {
            wanted = ledger.choose_voters(|peer| sits(peer) || candidates.contains(peer));
        }
        wanted
    }

    /// The members that could take a seat now.
    fn candidates(&self) -> PeerSet {
        let (turn, ledger) = (self.turn, &self.turn.ledger);
        let lagging = ledger.behind().filter(|&(_, since)| turn.age.since(since) >= LAGGING);
        let unfit: PeerSet =
            lagging.map(|(peer, _)| peer).chain(self.leaving.iter().chain(ledger.voters()).copied()).collect();
        let has_caught_up = ledger.roster().members().filter(|member| ledger.row(member.id) >= member.admitted);
        has_caught_up.map(|member| member.id).filter(|&peer| turn.reaches(peer) && !unfit.contains(peer)).collect()
    }

    fn is_absent(&self, voter: PeerId) -> bool {
        !self.turn.reaches(voter) && self.presence.unchanged_for(self.turn.now, voter) >= ABSENT
    }
}
