//! What each motion does to the ledger, once `permission` has let it pass.

use super::claim::{Claim, claims_on};
use super::closings::Closings;
use super::epoch::EpochKind;
use super::motion::{Decision, Denial, Motion};
use super::rations;
use super::roster::Standing;
use super::state::{Ledger, warrants_of};
use super::ticket::TicketProof;
use super::transition::Transition;
use super::warrant::{MotionBatch, SignedMotion, Ticket};
use crate::identity::{PeerId, Profile};
use crate::time::Wall;
use driftline_rules::Rule;
use std::time::Duration;

/// How long a first claim shuts out rivals: enough to issue, reach the voters, and be cut.
const LOCK_OUT: Duration = Duration::from_secs(60);
const MAX_DOUBLINGS: usize = 8;

impl Transition<'_> {
    /// Decides motions in order, and leaves the rest to be sent again when it meets one that must wait.
    pub fn decide(&mut self, batch: MotionBatch) {
        if !self.ledger.would_hear(batch.from, batch.read) || !batch.is_genuine(self.ledger) {
            return;
        }
        let (index, mut results) = (self.ledger.index(), Vec::new());
        for signed in &batch.motions {
            let motion = &signed.motion;
            let checked = self.ledger.check(batch.from, signed.on_behalf_of, motion);
            let must_wait = motion.expels().iter().any(|peer| self.ledger.voters().contains(peer))
                || (matches!(
                    motion,
                    Motion::Claim(_) | Motion::Revoke { .. } | Motion::GiveUp { .. } | Motion::Close { .. }
                ) && self.ledger.newest_claim() == index);
            if checked.is_ok() && must_wait {
                break;
            }
            results.push((signed.token, checked.and_then(|()| self.enact(signed))));
        }
        self.ledger.decisions.remember(batch.from, Decision { index, results });
    }

    /// Carries out a motion that has passed `check`. Asking for what is already so succeeds, and changes nothing.
    fn enact(&mut self, signed: &SignedMotion) -> Result<(), Denial> {
        let &SignedMotion { from, on_behalf_of, .. } = signed;
        let (index, wall) = (self.ledger.index(), self.ledger.wall());
        match signed.motion.clone() {
            Motion::Invite { ticket: id, asked, expires, .. } => {
                let wall = Wall { unix_seconds: wall.max(asked).unix_seconds.saturating_add(expires.as_secs()) };
                let expires = (wall, self.ledger.age().after(expires));
                let tickets = &mut self.ledger.settings.change(index).tickets;
                // Another operator's record of it stays, or revoking this one would take back what the other gave.
                tickets.retain(|ticket| (ticket.id(), ticket.invite.from) != (Some(id), from));
                tickets.push(Ticket { invite: signed.clone(), expires });
            }
            Motion::Join { profile, proof } => match self.ledger.roster.by_key(&profile.key) {
                Some(known) => self.readmit(known.id),
                None => self.admit(profile, proof).ok_or(Denial::BadTicket)?,
            },
            Motion::Return { epoch } if self.ledger.roster.get(on_behalf_of).is_some_and(|peer| peer.epoch > epoch) => {
            }
            Motion::Return { .. } => self.readmit(on_behalf_of),
            Motion::SetProfile(profile) => self.ledger.roster.change(from, index).set_profile(profile),
            Motion::TakeOver(profile) => self.take_over(from, profile)?,
            Motion::Remove { peers, reason } => self.expel(EpochKind::Removed, &peers, Some(signed), reason),
            Motion::Retire { peers, reason } => self.expel(EpochKind::Retired, &peers, Some(signed), reason),
            Motion::Revoke { peers, reason } => self.expel(EpochKind::Revoked, &peers, Some(signed), reason),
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
            Motion::Close { doc, successor } => {
                let mut closings = Closings::default();
                closings.read(self.ledger);
                if closings.current(&doc) == closings.current(&successor) {
                    return Ok(());
                } else if closings.is_closed(&doc) || closings.is_closed(&successor) {
                    return Err(Denial::GivenUpSince);
                }
                self.record_claim(Claim::of_nothing(from, index.0, self.follows).closing(&doc, &successor))
            }
            Motion::Restore { .. } => return Err(Denial::CouncilAlive),
        }
        Ok(())
    }

    fn take_over(&mut self, peer: PeerId, profile: Profile) -> Result<(), Denial> {
        let is_another_folder = self.ledger.roster.get(peer).is_some_and(|it| it.profile.instance != profile.instance);
        if is_another_folder {
            rations::may_change_folders(self.ledger, peer)?;
        }
        self.ledger.roster.change(peer, self.ledger.head.position.index).set_profile(profile);
        if is_another_folder {
            self.begin_epoch(EpochKind::Replaced, vec![peer], None, String::new());
        }
        Ok(())
    }

    fn admit(&mut self, profile: Profile, proof: TicketProof) -> Option<()> {
        let warrant = self.ledger.warrant_for(&profile.key, proof)?;
        let terms = warrant.order.terms()?;
        let peer = self.enrol(profile, terms.rights);
        self.inherit_seat(peer);
        self.begin_epoch(EpochKind::Joined, vec![peer], Some(warrant), String::new());
        let is_used_up = terms.are_used_up(warrants_of(&self.ledger.history));
        let tickets = &mut self.ledger.settings.change(self.ledger.head.position.index).tickets;
        tickets.retain(|ticket| !is_used_up || ticket.id() != Some(terms.ticket));
        Some(())
    }

    /// An operator names a voter by its name, so a laptop that takes over the name takes over the seat.
    fn inherit_seat(&mut self, heir: PeerId) {
        let name = |peer| self.ledger.roster.get(peer).map(|peer| &peer.profile.name);
        let seat = self.ledger.pinned_voters().iter().position(|&voter| name(voter) == name(heir));
        if let Some(seat) = seat.filter(|_| self.ledger.roster.may_sit(heir)) {
            self.ledger.settings.change(self.ledger.head.position.index).pinned[seat] = heir;
        }
    }

    fn claim(&mut self, claim: Claim) -> Result<(), Denial> {
        // Edits inside a cut can never die, and peers compact them for good.
        if Rule::FreshClaim.holds() && claim.ids.overlaps(&self.ledger.newest.cut) {
            return Err(Denial::InCut);
        }
        if claim.ids.streams().any(|stream| self.ledger.standing_of(stream) == Some(Standing::Revoked)) {
            return Err(Denial::RevokedAuthor);
        }
        rations::may_claim(self.ledger, claim.by)?;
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
    let earlier = Vec::from_iter(claims_on(&ledger.claims, &claim.ids));
    let is_rival = |by| by != claim.by && ledger.roster.get(by).is_some_and(|rival| !rival.standing.is_final());
    let waits =
        earlier.iter().enumerate().filter(|(_, (_, theirs))| is_rival(theirs.by)).map(|(at, (rival, theirs))| {
            let round = earlier[..at].iter().filter(|(_, before)| before.ids.overlaps(&theirs.ids)).count();
            let left = (LOCK_OUT * (1 << round.min(MAX_DOUBLINGS))).saturating_sub(ledger.age().since(rival.age));
            if rival.index > claim.read { left.max(Duration::from_secs(1)) } else { left }
        });
    waits.max().unwrap_or_default()
}
