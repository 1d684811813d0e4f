//! Putting motions to the council, and acting on its decisions: for a client, for a guest that wants to be let in, and to keep
//! this peer's own profile current.

use super::submissions::{Applicant, Purpose, Question};
use super::{Peer, inviting, vouching};
use crate::api::{Output, RequestId};
use crate::identity::{Instance, Key, PeerId};
use crate::ledger::{Denial, Ledger, Member, Motion, Standing};
use crate::network::LinkId;
use crate::replication::{LinkContext, admission};
use crate::time::Time;

/// The transport has found that key to be at this site, whatever the roster says. So the peer is not silent to it.
pub fn note_aboard(peer: &mut Peer, key: crate::identity::Key) {
    crate::network::note_aboard(&mut peer.network, key);
}

impl Peer {
    /// Answered by [`Output::Decided`] once the council has agreed or refused, which takes a quorum. Only an invitation
    /// is answered without one: see [`Inspector::keeps_ticket`](super::Inspector::keeps_ticket).
    pub fn submit(&mut self, now: Time, id: RequestId, motion: Motion) {
        self.env.now = now;
        self.own_tickets.note_asked(id, &motion);
        match self.replica.documents.me() {
            Some(me) => self.submissions.submit(self.env.now, &mut self.council, Purpose::Client(id), me, motion),
            None => self.env.effects.emit(Output::Decided { id, result: Err(Denial::NotMember) }),
        }
    }

    /// Stops asking. The council may have heard already, and may still agree.
    pub fn retract(&mut self, id: RequestId) {
        self.submissions.retract(&mut self.council, Purpose::Client(id));
    }

    /// `motion` is a join or a return.
    pub(super) fn hear_applicant(&mut self, link: LinkId, key: Key, motion: Motion, inviter: Option<PeerId>) {
        self.sponsor(link, Applicant { key, motion, tried: None, question: inviter.map(Question::for_inviter) });
    }

    pub(super) fn review_applicants(&mut self) {
        std::mem::take(&mut self.submissions.applicants).into_iter().for_each(|(link, it)| self.sponsor(link, it));
    }

    /// Passes a guest's request on, or keeps it until the ledger has changed: this peer may be the one that is behind.
    fn sponsor(&mut self, link: LinkId, mut applicant: Applicant) {
        let me = self.me().filter(|me| me.is_member()).map(|me| me.id);
        if let Some((me, ledger)) = me.zip(self.council.ledger()) {
            // A refusal may end with a change of the tickets, or of somebody's name or site.
            let grounds = Some(ledger.tickets_index().max(ledger.roster_index()));
            match (&applicant.motion, ledger.roster().by_key(&applicant.key)) {
                // It may have heard before this peer that it was let in, and removed again. So this request waits its turn.
                (Motion::Return { .. }, Some(_)) if self.submissions.is_pending(Purpose::Guest(link)) => {}
                // The guest's ledger comes just after its request, so this peer may not have read of the removal yet.
                (Motion::Return { .. }, Some(&Member { id: guest, .. })) => {
                    return self.submissions.submit(
                        self.env.now,
                        &mut self.council,
                        Purpose::Guest(link),
                        guest,
                        applicant.motion,
                    );
                }
                // A stranger must not be able to fill the council's log.
                (Motion::Join { proof, .. }, None) if !ledger.has_ticket(&applicant.key, *proof) => {
                    if !applicant.question.as_mut().is_some_and(|it| it.raise(self.env.now, ledger, *proof)) {
                        deny(self, link, Denial::BadTicket);
                    }
                }
                (Motion::Join { .. }, None)
                    if applicant.tried == grounds || self.submissions.is_pending(Purpose::Guest(link)) => {}
                (Motion::Join { .. }, None) => {
                    applicant.tried = grounds;
                    self.submissions.submit(
                        self.env.now,
                        &mut self.council,
                        Purpose::Guest(link),
                        me,
                        applicant.motion.clone(),
                    );
                }
                (_, None) => {}
                (_, Some(_)) => return,
            }
        } else if let Some(me) = self.me().filter(|me| !me.standing.is_final()).map(|me| me.id)
            && let Some(ledger) = self.council.ledger()
            && let Motion::Join { proof, .. } = applicant.motion
            && let Some(question) = applicant.question.as_mut().filter(|it| it.inviter == me)
            // A removed peer can pass nothing on, but still lets its own guests read.
            && !question.raise(self.env.now, ledger, proof)
        {
            deny(self, link, Denial::BadTicket);
        }
        self.submissions.applicants.insert(link, applicant);
    }

    /// This peer can now be dialled there.
    pub fn set_addresses(&mut self, address: Option<String>, local_address: Option<String>) {
        (self.config.profile.address, self.config.profile.local_address) = (address, local_address);
        self.keep_profile_current();
    }

    /// See [`Profile::metered`](crate::identity::Profile::metered).
    pub fn set_metered(&mut self, metered: bool, rules_revision: u64) {
        (self.config.profile.metered, self.config.profile.rules_revision) = (metered, rules_revision);
        self.keep_profile_current();
    }

    /// A silent peer says goodbye to its neighbours at other sites, and then deals only with those at its own.
    pub fn set_silent(&mut self, now: Time, is_silent: bool) {
        self.network.set_silent(now, is_silent);
        // The goodbyes must not wait for the disk, since the host lets no later packet out.
        self.gate.empty_in_next_poll();
    }

    pub(super) fn keep_profile_current(&mut self) {
        if self.has_twin() && !self.own_profile.has_clone() {
            self.own_profile.note_clone();
            self.submissions.retract(&mut self.council, Purpose::Profile);
        }
        // Each copy overwrites the council's answer to the other, so both would ask again for ever.
        if self.own_profile.has_clone() && self.me().is_some_and(|me| me.profile.instance == Instance::Disputed) {
            return self.submissions.retract(&mut self.council, Purpose::Profile);
        }
        let Some(ledger) = self.council.ledger().filter(|_| !self.submissions.is_pending(Purpose::Profile)) else {
            return;
        };
        let Some(me) = ledger.roster().by_key(&self.config.profile.key).filter(|me| me.is_member()) else { return };
        if let Some(profile) = self.own_profile.correction(&self.config, me, ledger.roster(), ledger.roster_index()) {
            let takes_over = ![me.profile.instance, Instance::Disputed].contains(&profile.instance);
            let (me, motion) =
                (me.id, if takes_over { Motion::TakeOver(profile) } else { Motion::SetProfile(profile) });
            self.submissions.submit(self.env.now, &mut self.council, Purpose::Profile, me, motion);
        }
    }

    /// Returns whether there were any.
    pub(super) fn hear_decisions(&mut self) -> bool {
        let mut any = false;
        while let Some((id, result)) = self.council.next_decision() {
            any = true;
            match (self.submissions.take(id), result) {
                (Some(Purpose::Client(id)), _) => self.env.effects.emit(Output::Decided { id, result }),
                (Some(Purpose::Claim), _) => {
                    self.replica.recovery.claim_decided(&mut self.env, &mut self.replica.documents, result)
                }
                (Some(Purpose::Homecoming), _) => {
                    result.into_iter().for_each(|()| self.replica.homecoming.note_granted())
                }
                (Some(Purpose::NewestLedger), Ok(())) => super::lost_history::note_newest_ledger(self),
                (Some(Purpose::Profile), _) => {
                    result.into_iter().for_each(|()| self.own_profile.note_agreed());
                    self.keep_profile_current();
                }
                (Some(Purpose::Ticket(ticket)), _) => inviting::note_decided(self, ticket, result),
                // The fault is this peer's, so the guest had better look for another.
                (Some(Purpose::Guest(id)), Err(Denial::NotMember)) => self.network.drop_link(self.env.now, id),
                (Some(Purpose::Guest(id)), Err(denial)) => {
                    deny(self, id, denial);
                    self.review_applicants();
                }
                (Some(Purpose::Guest(_)), Ok(())) => self.review_applicants(),
                _ => {}
            }
        }
        any
    }
}

/// Asks to return, for all who have answered, once the muster is over.
pub(super) fn end_muster(Peer { muster, council, config, env, links, network, replica, .. }: &mut Peer) {
    let Some((muster, ledger)) = muster.take_if(|it| it.is_over(env.now)).zip(council.ledger()) else { return };
    let mut cx = LinkContext::new(replica.access(env), network);
    links.iter_mut().for_each(|link| admission::ask_to_return(link, ledger, config, &muster.present, &mut cx));
}

/// Puts the return of a guest's shipmates to the council, in the same batch as its own. If that cannot be decided soon they are
/// left to ask for themselves, since the guest's word that they are there would grow old.
pub(super) fn sponsor_crew(peer: &mut Peer, link: LinkId, guest: Key, epoch: u64, crew: Vec<PeerId>) {
    let can_ask = peer.me().is_some_and(Member::is_member) && peer.network.has_quorum();
    let Some(roster) = peer.council.ledger().filter(|_| can_ask).map(Ledger::roster) else { return };
    let Some(guest) = roster.by_key(&guest).filter(|it| !it.standing.is_final()) else { return };
    let is_aboard = |mate: &Member| mate.standing == Standing::Removed && mate.profile.site == guest.profile.site;
    for mate in Vec::from_iter(crew.into_iter().filter(|&mate| roster.get(mate).is_some_and(is_aboard))) {
        let purpose = Purpose::Crewmate(link, mate);
        if !peer.submissions.is_pending(purpose) {
            peer.env.counts.bump("return asked by a shipmate");
            peer.submissions.submit(peer.env.now, &mut peer.council, purpose, mate, Motion::Return { epoch });
        }
    }
}

fn deny(peer: &mut Peer, guest: LinkId, denial: Denial) {
    vouching::deny(peer, guest, denial, peer.replica.documents.progress.read());
}
