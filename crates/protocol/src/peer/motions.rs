//! What this peer has put before the council, and for whom.

use super::Peer;
use crate::api::{Output, RequestId};
use crate::change::Index;
use crate::council::MotionId;
use crate::identity::{Key, PeerId};
use crate::ledger::{Claim, Denial, Motion};
use crate::network::LinkId;
use crate::replication::Surroundings;
use crate::time::Time;
use crate::wait::Work;
use std::collections::BTreeMap;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Client(RequestId),
    /// A neighbour that is not a member cannot reach the council itself.
    Guest(LinkId),
    Claim,
    Profile,
}

#[derive(Default)]
pub struct Motions {
    pending: BTreeMap<u64, Purpose>,
    made: u64,
    applicants: BTreeMap<LinkId, Applicant>,
}

impl Motions {
    /// What waits for the council's decisions, each with the number of its oldest motion. A claim is left out: it is its
    /// stranded edits that wait.
    pub(super) fn pending_work(&self) -> BTreeMap<Work, u64> {
        let work = |purpose: &Purpose| match purpose {
            Purpose::Client(_) => Some(Work::Motion),
            Purpose::Profile => Some(Work::Profile),
            // Only those who ask to join are kept as applicants once their request has been passed on.
            Purpose::Guest(link) if self.applicants.contains_key(link) => Some(Work::Join),
            Purpose::Guest(_) => Some(Work::Return),
            Purpose::Claim => None,
        };
        self.pending.iter().rev().filter_map(|(&number, purpose)| Some((work(purpose)?, number))).collect()
    }
}

/// A guest that has asked to be let in.
struct Applicant {
    key: Key,
    motion: Motion,
    /// Where the tickets had last changed when the council was asked.
    tried: Option<Index>,
}

impl Peer {
    /// Answered by [`Output::Decided`] once the council has agreed or refused, which takes a quorum.
    pub fn submit(&mut self, now: Time, id: RequestId, motion: Motion) {
        self.env.now = now;
        match self.replica.documents.me() {
            Some(me) => self.put(Purpose::Client(id), me, motion),
            None => self.env.effects.emit(Output::Decided { id, result: Err(Denial::NotMember) }),
        }
    }

    /// Stops asking. The council may have heard already, and may still agree.
    pub fn retract(&mut self, id: RequestId) {
        self.retract_for(Purpose::Client(id));
    }

    pub(super) fn retract_for_link(&mut self, link: LinkId) {
        self.motions.applicants.remove(&link);
        self.retract_for(Purpose::Guest(link));
    }

    pub(super) fn submit_claim(&mut self, claim: Claim) {
        self.put(Purpose::Claim, claim.by, Motion::Claim(claim));
    }

    /// `motion` is a join or a return.
    pub(super) fn hear_applicant(&mut self, link: LinkId, key: Key, motion: Motion) {
        self.sponsor(link, Applicant { key, motion, tried: None });
    }

    pub(super) fn review_applicants(&mut self) {
        std::mem::take(&mut self.motions.applicants).into_iter().for_each(|(link, it)| self.sponsor(link, it));
    }

    /// Passes a guest's request on, or keeps it until the ledger has changed: this peer may be the one that is behind.
    fn sponsor(&mut self, link: LinkId, mut applicant: Applicant) {
        let me = self.me().filter(|me| me.is_member()).map(|me| me.id);
        if let Some((me, ledger)) = me.zip(self.council.ledger()) {
            let tickets = Some(ledger.tickets_index());
            match (&applicant.motion, ledger.roster().by_key(&applicant.key)) {
                // The guest's ledger comes just after its request, so this peer may not have read of the removal yet.
                (Motion::Return, Some(guest)) => return self.put_once(Purpose::Guest(link), guest.id, Motion::Return),
                // A stranger must not be able to fill the council's log.
                (Motion::Join { invitation, .. }, None) if !ledger.has_ticket(invitation) => {
                    self.deny(link, Denial::BadTicket);
                }
                (Motion::Join { .. }, None) if applicant.tried == tickets || self.is_pending(Purpose::Guest(link)) => {}
                (Motion::Join { .. }, None) => {
                    applicant.tried = tickets;
                    self.put(Purpose::Guest(link), me, applicant.motion.clone());
                }
                (_, None) => {}
                (_, Some(_)) => return,
            }
        }
        self.motions.applicants.insert(link, applicant);
    }

    /// This peer can now be dialled there.
    pub fn set_address(&mut self, address: String) {
        self.config.profile.address = Some(address);
        self.keep_profile_current();
    }

    /// Whether a parent or the ledger has shown that another process has this peer's key.
    pub(super) fn has_twin(&self) -> bool {
        self.network.has_twin() || self.council.has_twin()
    }

    pub(super) fn keep_profile_current(&mut self) {
        // Each copy overwrites the council's answer to the other, so both would ask again for ever.
        if self.has_twin() {
            return self.retract_for(Purpose::Profile);
        }
        let Some(ledger) = self.council.ledger().filter(|_| !self.is_pending(Purpose::Profile)) else { return };
        let Some(me) = ledger.roster().by_key(&self.config.profile.key).filter(|me| me.is_member()) else { return };
        if let Some(profile) = self.own_profile.correction(&self.config, me, ledger.roster(), ledger.roster_index()) {
            self.put(Purpose::Profile, me.id, Motion::SetProfile(profile));
        }
    }

    /// Returns whether there were any.
    pub(super) fn hear_decisions(&mut self) -> bool {
        let mut any = false;
        while let Some((MotionId(number), result)) = self.council.next_decision() {
            any = true;
            match (self.motions.pending.remove(&number), result) {
                (Some(Purpose::Client(id)), _) => self.env.effects.emit(Output::Decided { id, result }),
                (Some(Purpose::Claim), _) => {
                    self.replica.recovery.claim_decided(&mut self.env, &mut self.replica.documents, result)
                }
                (Some(Purpose::Profile), _) => {
                    result.into_iter().for_each(|()| self.own_profile.note_agreed());
                    self.keep_profile_current();
                }
                // The fault is this peer's, so the guest had better look for another.
                (Some(Purpose::Guest(id)), Err(Denial::NotMember)) => self.network.drop_link(self.env.now, id),
                (Some(Purpose::Guest(id)), Err(denial)) => {
                    self.deny(id, denial);
                    self.review_applicants();
                }
                _ => {}
            }
        }
        any
    }

    fn deny(&mut self, guest: LinkId, denial: Denial) {
        let mut cx = Surroundings::new(self.replica.access(&mut self.env), &mut self.network);
        self.links.iter_mut().filter(|link| link.id() == guest).for_each(|link| link.deny(denial, &mut cx));
    }

    fn is_pending(&self, purpose: Purpose) -> bool {
        self.motions.pending.values().any(|&pending| pending == purpose)
    }

    fn put_once(&mut self, purpose: Purpose, on_behalf_of: PeerId, motion: Motion) {
        if !self.is_pending(purpose) {
            self.put(purpose, on_behalf_of, motion);
        }
    }

    fn put(&mut self, purpose: Purpose, on_behalf_of: PeerId, motion: Motion) {
        self.motions.made += 1;
        self.motions.pending.insert(self.motions.made, purpose);
        self.council.submit(self.env.now, MotionId(self.motions.made), on_behalf_of, motion);
    }

    fn retract_for(&mut self, purpose: Purpose) {
        for (number, _) in self.motions.pending.extract_if(.., |_, pending| *pending == purpose) {
            self.council.retract(MotionId(number));
        }
    }
}
