//! What this peer has put before the council, and for whom.

use super::Peer;
use crate::api::{Output, RequestId};
use crate::council::MotionId;
use crate::identity::{Invitation, Key, PeerId, Profile};
use crate::ledger::{Claim, Denial, Member, Motion};
use crate::network::LinkId;
use crate::replication::Surroundings;
use crate::time::Time;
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
}

impl Peer {
    /// Answered by [`Output::Decided`] once the council has agreed or refused, which takes a quorum.
    pub fn submit(&mut self, now: Time, id: RequestId, motion: Motion) {
        self.library.now = now;
        match self.library.me() {
            Some(me) => self.put(Purpose::Client(id), me, motion),
            None => self.library.outputs.push(Output::Decided { id, result: Err(Denial::NotMember) }),
        }
    }

    /// Stops asking. The council may have heard already, and may still agree.
    pub fn retract(&mut self, id: RequestId) {
        self.retract_for(Purpose::Client(id));
    }

    pub(super) fn retract_for_link(&mut self, link: LinkId) {
        self.retract_for(Purpose::Guest(link));
    }

    pub(super) fn submit_claim(&mut self, claim: Claim) {
        self.put(Purpose::Claim, claim.by, Motion::Claim(claim));
    }

    pub(super) fn pass_on_join(&mut self, link: LinkId, profile: Profile, invitation: Invitation) {
        let is_new = self.council.ledger().is_some_and(|ledger| ledger.roster().by_key(&profile.key).is_none());
        if let Some(me) = self.library.me().filter(|_| is_new) {
            self.put_once(Purpose::Guest(link), me, Motion::Join { profile, invitation });
        }
    }

    /// The guest's ledger comes just after its request, so this peer may not have read of the removal yet.
    pub(super) fn pass_on_return(&mut self, link: LinkId, key: Key) {
        let is_member = self.me().is_some_and(Member::is_member);
        if let Some(guest) = self.council.ledger().and_then(|ledger| ledger.roster().by_key(&key)).filter(|_| is_member)
        {
            self.put_once(Purpose::Guest(link), guest.id, Motion::Return);
        }
    }

    pub(super) fn keep_profile_current(&mut self) {
        if let Some(me) = self.me().filter(|me| me.is_member() && me.profile != self.config.profile) {
            self.put_once(Purpose::Profile, me.id, Motion::SetProfile(self.config.profile.clone()));
        }
    }

    /// Returns whether there were any.
    pub(super) fn hear_decisions(&mut self) -> bool {
        let mut any = false;
        while let Some((MotionId(number), result)) = self.council.next_decision() {
            any = true;
            match (self.motions.pending.remove(&number), result) {
                (Some(Purpose::Client(id)), _) => self.library.outputs.push(Output::Decided { id, result }),
                (Some(Purpose::Claim), _) => self.library.claim_decided(result.is_ok()),
                // The fault is this peer's, so the guest had better look for another.
                (Some(Purpose::Guest(id)), Err(Denial::NotMember)) => self.network.drop_link(self.library.now, id),
                (Some(Purpose::Guest(id)), Err(denial)) => {
                    let (now, library, network) = (self.library.now, &mut self.library, &mut self.network);
                    let link = self.links.iter_mut().find(|link| link.id() == id);
                    link.into_iter().for_each(|link| link.deny(denial, &mut Surroundings { now, library, network }));
                }
                _ => {}
            }
        }
        any
    }

    fn put_once(&mut self, purpose: Purpose, on_behalf_of: PeerId, motion: Motion) {
        if !self.motions.pending.values().any(|&pending| pending == purpose) {
            self.put(purpose, on_behalf_of, motion);
        }
    }

    fn put(&mut self, purpose: Purpose, on_behalf_of: PeerId, motion: Motion) {
        self.motions.made += 1;
        self.motions.pending.insert(self.motions.made, purpose);
        self.council.submit(self.library.now, MotionId(self.motions.made), on_behalf_of, motion);
    }

    fn retract_for(&mut self, purpose: Purpose) {
        for (number, _) in self.motions.pending.extract_if(.., |_, pending| *pending == purpose) {
            self.council.retract(MotionId(number));
        }
    }
}
