//! Letting a newcomer read before the council has admitted it.
//!
//! Its host asks the inviter, if the ticket is that one's [own](super::own_tickets). The inviter's word holds for one link,
//! and is asked for again whenever the ledger changes. So there is nothing that a newcomer could keep, and show elsewhere.

use super::Peer;
use super::mail::Addressee;
use crate::change::Index;
use crate::identity::{Key, PeerId, Profile};
use crate::ledger::{Denial, Motion, TicketProof};
use crate::network::LinkId;
use crate::replication::{LinkContext, admission};
use crate::store;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A routed message may be dropped.
const REPEAT: Duration = Duration::from_secs(5);
/// Any stranger can cause a question, which may cross many thin links.
const GAP: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
enum Message {
    Question(Box<(Profile, TicketProof)>),
    /// With how far the inviter has read, since it may have handed the ticket to the council. None if it has yet to.
    Answer(Key, Result<(), Denial>, Option<Index>),
}

/// Asks the question that has waited longest.
pub(super) fn advance(peer: &mut Peer) {
    let (now, me) = (peer.env.now, peer.replica.documents.me());
    let (mut open, mut unanswerable) = (Vec::new(), Vec::new());
    for (&link, applicant) in &mut peer.submissions.applicants {
        let Some(question) = &mut applicant.question else { continue };
        if question.awaits_council && peer.network.has_quorum() && peer.network.contact().contains(question.inviter) {
            question.awaits_council = false;
            let mut cx = LinkContext::new(peer.replica.access(&mut peer.env), &mut peer.network);
            peer.links.get_mut(link).into_iter().for_each(|link| admission::tell_sponsored(link, &mut cx));
        }
        let Some(due) = question.due else { continue };
        if Some(question.inviter) == me || peer.network.contact().contains(question.inviter) {
            open.push((due.max(peer.submissions.asking.asks_from), due, link));
        } else if !std::mem::replace(&mut question.is_told, true) {
            unanswerable.push(link);
        }
    }
    unanswerable.retain(|&id| peer.links.iter().any(|link| link.id() == id && !link.is_vouched));
    unanswerable.into_iter().for_each(|link| deny(peer, link, Denial::BadTicket, Index(0)));
    let first = open.into_iter().min();
    peer.submissions.asking.deadline = first.map(|(at, ..)| if at <= now { now + GAP } else { at });
    if let Some((.., link)) = first.filter(|&(at, ..)| at <= now)
        && let Some(applicant) = peer.submissions.applicants.get_mut(&link)
        && let (Motion::Join { profile, proof }, Some(question)) = (&applicant.motion, &mut applicant.question)
    {
        (question.due, peer.submissions.asking.asks_from) = (Some(now + REPEAT), now + GAP);
        let (inviter, message) = (question.inviter, Message::Question(Box::new((profile.clone(), *proof))));
        send(peer, inviter, message);
    }
}

fn send(peer: &mut Peer, to: PeerId, message: Message) {
    if peer.me().is_some_and(|me| me.id == to && !me.is_member()) {
        // The network routes nothing for a removed peer, not even to itself.
        return hear(peer, to, &store::encode(&message));
    }
    peer.mail.send(&mut peer.network, peer.council.ledger(), to, Addressee::Vouching, store::encode(&message));
}

pub(super) fn hear(peer: &mut Peer, from: PeerId, bytes: &[u8]) {
    let Some(ledger) = peer.council.ledger() else { return };
    match postcard::from_bytes(bytes) {
        Ok(Message::Question(newcomer)) => {
            let key = newcomer.0.key;
            let read = (!peer.own_tickets.awaits_council(&newcomer.0, &newcomer.1)).then(|| ledger.index());
            let result = peer.own_tickets.spend(peer.env.now, &mut peer.env.store, ledger, *newcomer);
            send(peer, from, Message::Answer(key, result, read));
        }
        Ok(Message::Answer(key, result, theirs)) => {
            let Some((&link, applicant)) = peer.submissions.applicants.iter_mut().find(|(_, it)| it.key == key) else {
                return;
            };
            let Some(question) = applicant.question.as_mut().filter(|it| it.inviter == from && it.due.is_some()) else {
                return;
            };
            (question.due, question.awaits_council) = (None, theirs.is_none() && result == Err(Denial::BadTicket));
            let read = if theirs.is_none_or(|theirs| theirs > ledger.index()) { Index(0) } else { ledger.index() };
            match result {
                Ok(()) => set_vouched(peer, link, true),
                Err(denial) => deny(peer, link, denial, read),
            }
        }
        Err(_) => peer.env.counts.bump("garbage about a ticket"),
    }
}

/// Tells a guest that it is refused, by a ledger that is `read` so far. With zero, its ticket may only be unknown here.
pub(super) fn deny(peer: &mut Peer, guest: LinkId, denial: Denial, read: Index) {
    set_vouched(peer, guest, false);
    let mut cx = LinkContext::new(peer.replica.access(&mut peer.env), &mut peer.network);
    peer.links.get_mut(guest).into_iter().for_each(|link| admission::deny(link, denial, read, &mut cx));
}

/// For either end of a link: whether the inviter stands behind the end that the roster lacks.
pub(super) fn set_vouched(peer: &mut Peer, link: LinkId, is_vouched: bool) {
    let Some(link) = peer.links.get_mut(link) else { return };
    let mut cx = LinkContext::new(peer.replica.access(&mut peer.env), &mut peer.network);
    admission::set_vouched(link, is_vouched, peer.council.ledger(), &peer.config, &mut cx);
}
