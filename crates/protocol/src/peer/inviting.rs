//! Moving tickets between this peer and the council. [`OwnTickets`](super::own_tickets) says why only one may have each.

use super::Peer;
use super::own_tickets::{OwnTicket, Stage};
use super::submissions::Purpose;
use crate::api::{Output, RequestId};
use crate::identity::{PeerId, Profile};
use crate::ledger::{Denial, Motion, TicketId};
use crate::time::Wall;

/// Takes over the invitations that the council cannot be asked for, and hands tickets to a council that can be reached.
pub(super) fn advance(peer: &mut Peer) {
    let (now, own) = (peer.env.now, &mut peer.own_tickets);
    own.lacks_quorum_since = (!peer.network.has_quorum()).then(|| own.lacks_quorum_since.unwrap_or(now));
    own.asked.retain(|&(request, _)| peer.submissions.is_pending(Purpose::Client(request)));
    if own.deadline() <= now {
        std::mem::take(&mut own.asked).into_iter().for_each(|(request, invite)| issue(peer, request, invite));
    }
    crate::network::set_has_guests(&mut peer.network, !peer.own_tickets.tickets.is_empty());
    if !peer.own_tickets.tickets.is_empty()
        && peer.network.has_quorum()
        && let Some(me) = peer.me().filter(|me| me.is_member()).map(|me| me.id)
    {
        hand_over(peer, me);
    }
}

fn issue(Peer { own_tickets, submissions, council, env, .. }: &mut Peer, request: RequestId, invite: Motion) {
    let Some((id, uses, lasts)) = invite.invitation() else { return };
    if !own_tickets.has(id) && submissions.take_back(council, Purpose::Client(request)) {
        env.counts.bump("ticket issued without the council");
        // As the council does, in case this clock is behind.
        let asked = council.ledger().map_or(env.wall, |ledger| ledger.wall().max(env.wall));
        let expires = Wall { unix_seconds: asked.unix_seconds.saturating_add(lasts.as_secs()) };
        let stage = Stage::Open(env.now + lasts);
        own_tickets.tickets.push(OwnTicket { id, uses, invite, expires, newcomers: Vec::new(), stage });
        own_tickets.save(&mut env.store);
        env.effects.emit(Output::Decided { id: request, result: Ok(()) });
    }
}

/// The newcomers follow their ticket in one batch, so nobody else can use it first, even if its time is up.
fn hand_over(Peer { own_tickets, submissions, council, env, .. }: &mut Peer, me: PeerId) {
    for ticket in own_tickets.tickets.iter_mut().filter(|ticket| ticket.stage != Stage::BeforeTheCouncil) {
        ticket.stage = Stage::BeforeTheCouncil;
        let is_new = |profile: &Profile| council.ledger().is_some_and(|it| it.roster().by_key(&profile.key).is_none());
        let newcomers = ticket.newcomers.iter().filter(|(profile, _)| is_new(profile)).cloned();
        let joins = Vec::from_iter(newcomers.map(|(profile, proof)| Motion::Join { profile, proof }));
        for motion in [ticket.invite.clone().ending_by(ticket.expires, env.wall)].into_iter().chain(joins) {
            submissions.submit(env.now, council, Purpose::Ticket(ticket.id), me, motion);
        }
    }
}

/// The council has decided one of the motions for this ticket.
pub(super) fn note_decided(peer: &mut Peer, id: TicketId, result: Result<(), Denial>) {
    let Peer { own_tickets, submissions, council, env, .. } = peer;
    if result == Err(Denial::NotMember) {
        // It goes again when this peer is back.
        submissions.retract(council, Purpose::Ticket(id));
        own_tickets.tickets.iter_mut().filter(|ticket| ticket.id == id).for_each(|ticket| ticket.stage = Stage::Closed);
    } else if !submissions.is_pending(Purpose::Ticket(id)) {
        own_tickets.tickets.retain(|ticket| ticket.id != id);
        own_tickets.save(&mut env.store);
    }
}
