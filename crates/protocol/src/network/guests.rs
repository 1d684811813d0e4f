//! Places for guests: peers that are not members by this peer's roster.
//!
//! Anyone can make a key, so strangers could take any number of places. Each kind of guest therefore has places of its
//! own, and a newcomer shows its invitation in its first packet.
//!
//! A removed crew takes turns. The first is sent the ledger, and the others can then have it from that one.

use super::event::LinkId;
use super::links::Link;
use super::neighbours::Neighbours;
use super::overlay::Topology;
use crate::identity::Key;
use crate::ledger::{TicketProof, Tickets};
use crate::time::Time;
use std::collections::BTreeSet;
use std::time::Duration;

const PLACES_OF_EACH_KIND: usize = 32;
/// A link costs far more to open than the packet that asks for it.
const UNINVITED_GAP: Duration = Duration::from_millis(20);

/// A new link is given this long, beyond its round trips, to show whether it has a transfer to make.
const SHORTEST_TURN: Duration = Duration::from_secs(3);

/// How long an expelled key has to ask for the ledger, once it is read no further.
const FAREWELL: Duration = Duration::from_secs(60);

/// The link of the removed peer that last came from a site.
struct Turn {
    site: [u8; 8],
    link: LinkId,
    earliest_end: Time,
    /// Its shipmates that have been refused.
    waiting: BTreeSet<Key>,
}

impl Turn {
    fn lasts(&self, now: Time, neighbours: &Neighbours) -> bool {
        let link = neighbours.links.get(self.link).filter(|link| link.is_guest() && !link.session.is_stalled());
        let link = link.filter(|link| neighbours.topology.trusts(&link.key));
        let is_sending = |link: &Link| link.session.queued_bytes() > 0 || !link.session.time_in_transfer().is_zero();
        link.is_some_and(|link| now < self.earliest_end || is_sending(link))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// A removed peer, or a configured contact.
    Trusted,
    Invited,
    /// It is owed the news that it can never return.
    Expelled,
    Stranger,
}

#[derive(Default)]
pub struct Guests {
    tickets: Tickets,
    /// The key whose solicitation has just shown a good ticket.
    newcomer: Option<Key>,
    /// No guest that is neither trusted nor invited gets a place before this.
    next_uninvited_at: Time,
    turns: Vec<Turn>,
    /// The links of expelled keys, each with when it is next looked at.
    farewells: Vec<(LinkId, Time)>,
}

impl Guests {
    pub fn set_tickets(&mut self, tickets: Tickets) {
        self.tickets = tickets;
    }

    pub fn note_invitation(&mut self, topology: &Topology, key: Key, invitation: Option<TicketProof>) {
        // A guest that has been vouched for may have restarted, and be on a new connection.
        if invitation.is_some() && matches!(self.kind_of(topology, &key, invitation), Kind::Invited | Kind::Trusted) {
            self.note_newcomer(key);
        }
    }

    pub fn note_newcomer(&mut self, key: Key) {
        self.newcomer = Some(key);
    }

    /// The sender of the last packet, if that showed a good ticket. A transport with few places should keep its connection.
    pub fn take_newcomer(&mut self) -> Option<Key> {
        self.newcomer.take()
    }

    /// Whether nothing says that the other end has anything to do with this fleet.
    pub fn is_stranger(&self, topology: &Topology, link: &Link) -> bool {
        self.kind_of(topology, &link.key, link.invitation) == Kind::Stranger
    }

    fn kind_of(&self, topology: &Topology, key: &Key, invitation: Option<TicketProof>) -> Kind {
        if topology.trusts(key) {
            Kind::Trusted
        } else if topology.lists(key) {
            Kind::Expelled
        } else if invitation.is_some_and(|invitation| self.tickets.honour(key, &invitation)) {
            Kind::Invited
        } else {
            Kind::Stranger
        }
    }

    /// Has a removed peer of that site wait, if a shipmate may be fetching the ledger that it needs too.
    pub fn hold_back(&mut self, now: Time, neighbours: &Neighbours, key: Key, site: [u8; 8]) -> bool {
        self.turns.retain(|turn| turn.lasts(now, neighbours));
        self.turns.iter_mut().find(|turn| turn.site == site).map(|turn| turn.waiting.insert(key)).is_some()
    }

    /// Such a peer is made no offers, which would take the link from its shipmate.
    pub fn is_held_back(&self, now: Time, neighbours: &Neighbours, key: &Key) -> bool {
        self.turns.iter().any(|turn| turn.waiting.contains(key) && turn.lasts(now, neighbours))
    }

    pub fn begin_turn(&mut self, now: Time, site: [u8; 8], link: LinkId, rtt: Duration) {
        self.turns.push(Turn { site, link, earliest_end: now + (2 * rtt + SHORTEST_TURN), waiting: BTreeSet::new() });
    }

    /// Ends the spent links of expelled keys, and returns when to call again. A key that is expelled on a link has long used up
    /// what is read of such a key. If it must ask for something before it can read the ledger, it needs a new link.
    pub fn end_spent_links(&mut self, now: Time, neighbours: &mut Neighbours) -> Time {
        let earlier = std::mem::take(&mut self.farewells);
        let mut spent = Vec::new();
        for link in neighbours.links.iter().filter(|link| link.is_guest()) {
            if self.kind_of(&neighbours.topology, &link.key, None) == Kind::Expelled {
                let due = earlier.iter().find(|it| it.0 == link.id).map_or(now + FAREWELL, |it| it.1);
                let is_spent = now >= due && link.session.has_discarded() && link.session.queued_bytes() == 0;
                spent.extend(is_spent.then_some(link.id));
                self.farewells.push((link.id, if now < due { due } else { now + FAREWELL }));
            }
        }
        spent.into_iter().for_each(|id| neighbours.end_link(id));
        self.farewells.iter().map(|it| it.1).min().unwrap_or(Time::NEVER)
    }

    /// Whether this guest can have a link. One of its kind that has fallen silent gives way.
    pub fn make_space(
        &mut self,
        now: Time,
        neighbours: &mut Neighbours,
        key: &Key,
        invitation: Option<TicketProof>,
    ) -> bool {
        let kind = self.kind_of(&neighbours.topology, key, invitation);
        if matches!(kind, Kind::Expelled | Kind::Stranger) {
            if now < self.next_uninvited_at {
                return false;
            }
            self.next_uninvited_at = now + UNINVITED_GAP;
        }
        let is_alike =
            |link: &&Link| link.is_guest() && self.kind_of(&neighbours.topology, &link.key, link.invitation) == kind;
        if neighbours.links.iter().filter(is_alike).count() < PLACES_OF_EACH_KIND {
            return true;
        }
        let silent = neighbours.links.iter().filter(is_alike).filter(|link| link.session.is_stalled());
        let silent = silent.min_by_key(|link| link.session.heard_at()).map(|link| link.id);
        neighbours.counts.bump("guests at their limit");
        silent.map(|id| neighbours.end_link(id)).is_some()
    }
}
