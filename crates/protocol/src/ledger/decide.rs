//! What each motion does to the ledger, once `permission` has let it pass.

use super::claim::Claim;
use super::epoch::EpochKind;
use super::motion::{Decision, Denial, Motion, MotionBatch};
use super::roster::Standing;
use super::state::Ledger;
use super::ticket::{Ticket, TicketProof};
use super::transition::Transition;
use crate::identity::PeerId;
use crate::time::Wall;
use driftline_rules::Rule;
use std::time::Duration;

/// How long a first claim shuts out rivals: enough to issue, reach the voters, and be cut.
const LOCK_OUT: Duration = Duration::from_secs(60);
const MAX_DOUBLINGS: usize = 8;

impl Transition<'_> {
    /// Decides motions in order, and leaves the rest to be sent again when it meets one that must wait.
    pub fn decide(&mut self, batch: MotionBatch) {
        if !self.ledger.would_hear(batch.from, batch.read) {
            return;
        }
        let (index, mut results) = (self.ledger.index(), Vec::new());
        for (token, on_behalf_of, motion) in batch.motions {
            let checked = self.ledger.check(batch.from, on_behalf_of, &motion);
            let must_wait = motion.expels().iter().any(|peer| self.ledger.voters().contains(peer))
                || (matches!(motion, Motion::Claim(_) | Motion::Revoke { .. } | Motion::GiveUp { .. })
                    && self.ledger.newest_claim() == index);
            if checked.is_ok() && must_wait {
                break;
            }
            results.push((token, checked.and_then(|()| self.enact(batch.from, on_behalf_of, motion))));
        }
        self.ledger.decisions.change(index).insert(batch.from, Decision { index, results });
    }

    /// Carries out a motion that has passed `check`. Asking for what is already so succeeds, and changes nothing.
    fn enact(&mut self, from: PeerId, on_behalf_of: PeerId, motion: Motion) -> Result<(), Denial> {
        let (index, wall) = (self.ledger.index(), self.ledger.wall());
        match motion {
            Motion::Invite { ticket: id, uses, asked, expires, operator } => {
                let wall = Wall { unix_seconds: wall.max(asked).unix_seconds.saturating_add(expires.as_secs()) };
                let expires = (wall, self.ledger.age().after(expires));
                let tickets = &mut self.ledger.settings.change(index).tickets;
                // Another operator's record of it stays, or revoking this one would take back what the other gave.
                tickets.retain(|ticket| (ticket.id, ticket.by) != (id, from));
                tickets.push(Ticket { id, by: from, uses, expires, operator });
            }
            Motion::Join { profile, proof } => match self.ledger.roster.by_key(&profile.key) {
                Some(known) => self.readmit(known.id),
                None => {
                    let ticket = self.use_ticket(proof)?;
                    let peer = self.enrol(profile, ticket.operator);
                    self.inherit_seat(peer);
                    self.begin_epoch(EpochKind::Joined, vec![peer], Some(ticket.by), String::new());
                }
            },
            Motion::Return { epoch } if self.ledger.roster.get(on_behalf_of).is_some_and(|peer| peer.epoch > epoch) => {
            }
            Motion::Return { .. } => self.readmit(on_behalf_of),
            Motion::SetProfile(profile) => self.ledger.roster.change(from, index).set_profile(profile),
            Motion::Remove { peers, reason } => self.expel(EpochKind::Removed, &peers, Some(from), reason),
            Motion::Retire { peers, reason } => self.expel(EpochKind::Retired, &peers, Some(from), reason),
            Motion::Revoke { peers, reason } => self.expel(EpochKind::Revoked, &peers, Some(from), reason),
            Motion::SetVoters(mut voters) => {
                voters.sort_unstable();
                voters.dedup();
                self.ledger.settings.change(index).pinned = voters;
            }
            Motion::SetPolicy(policy) => self.ledger.settings.change(index).policy = policy,
            Motion::Claim(claim) => self.claim(claim)?,
            Motion::GiveUp { doc, read } => {
                if self.ledger.claims_after(read).any(|(_, claim)| claim.given_up.as_ref() == Some(&doc)) {
                    return Err(Denial::GivenUpSince);
                }
                self.record_claim(Claim { given_up: Some(doc), ..Claim::of_nothing(from, index.0, self.follows) })
            }
            Motion::Restore { .. } => return Err(Denial::CouncilAlive),
        }
        Ok(())
    }

    fn use_ticket(&mut self, proof: TicketProof) -> Result<Ticket, Denial> {
        let at = self.ledger.ticket(proof).ok_or(Denial::BadTicket)?;
        let ticket = self.ledger.settings.value.tickets[at].clone();
        let tickets = &mut self.ledger.settings.change(self.ledger.head.position.index).tickets;
        for record in tickets.iter_mut().filter(|record| record.id == ticket.id) {
            record.uses = record.uses.saturating_sub(1);
        }
        tickets.retain(|ticket| ticket.uses > 0);
        Ok(ticket)
    }

    /// An operator names a voter by its name, so a laptop that takes over the name takes over the seat.
    fn inherit_seat(&mut self, heir: PeerId) {
        let name = |peer| self.ledger.roster.get(peer).map(|peer| &peer.profile.name);
        if let Some(seat) = self.ledger.pinned_voters().iter().position(|&voter| name(voter) == name(heir)) {
            self.ledger.settings.change(self.ledger.head.position.index).pinned[seat] = heir;
        }
    }

    fn claim(&mut self, claim: Claim) -> Result<(), Denial> {
        // Edits inside a cut can never die, and peers compact them for good.
        if Rule::FreshClaim.holds() && claim.ids.overlaps(&self.ledger.newest.cut) {
            return Err(Denial::InCut);
        }
        if claim.ids.streams().iter().any(|&stream| self.ledger.standing_of(stream) == Some(Standing::Revoked)) {
            return Err(Denial::RevokedAuthor);
        }
        let wait = lock_out(self.ledger, &claim);
        if !wait.is_zero() {
            return Err(Denial::LockedOut { wait });
        }
        self.record_claim(claim);
        Ok(())
    }
}

/// Two shipmates could cancel each other's claims for ever, so each round gives the claimant twice as long.
/// One that can never return shuts nobody out.
fn lock_out(ledger: &Ledger, claim: &Claim) -> Duration {
    let earlier = ledger.claims.iter().map(|claimed| (claimed, claimed.unpack()));
    let earlier = Vec::from_iter(earlier.filter(|(_, earlier)| earlier.ids.overlaps(&claim.ids)));
    let is_rival = |by| by != claim.by && ledger.roster.get(by).is_some_and(|rival| !rival.standing.is_final());
    let waits =
        earlier.iter().enumerate().filter(|(_, (_, theirs))| is_rival(theirs.by)).map(|(at, (rival, theirs))| {
            let round = earlier[..at].iter().filter(|(_, before)| before.ids.overlaps(&theirs.ids)).count();
            let left = (LOCK_OUT * (1 << round.min(MAX_DOUBLINGS))).saturating_sub(ledger.age().since(rival.age));
            if rival.index > claim.read { left.max(Duration::from_secs(1)) } else { left }
        });
    waits.max().unwrap_or_default()
}
