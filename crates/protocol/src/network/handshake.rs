//! How links begin and end: a solicitation and its answer, a join and its welcome, a reset.
//!
//! The joiner's nonce ties a welcome to this attempt, and the session's id is the acceptor's own. So however old or
//! repeated a packet is, two ends that share a session have seen both its streams from their start.

use super::links::Link;
use super::overlay::{Lineage, NewsSent, Offer, Tree};
use super::session::{Session, Terms};
use super::twins::StartId;
use super::wire::{Control, End, SessionId};
use super::{Event, LinkId, Network};
use crate::identity::{Invitation, Key, PeerSet};
use crate::time::Time;
use rand::Rng;
use std::time::Duration;

const LOCAL_KBIT: u32 = 90_000;
/// An answer that took longer sat out a pause or an outage.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(20);
const JOIN_GAP: Duration = Duration::from_millis(300);

/// What a joiner wants the other end for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Parent,
    Crewmate,
}

/// A join that has been neither welcomed nor refused.
pub struct Joining {
    pub key: Key,
    role: Role,
    call: Control,
    nonce: u32,
    offer: Offer,
    rtt: Duration,
    was_orphaned: bool,
    repeat_at: Time,
    gives_up_at: Time,
}

/// What a join says of its sender.
struct Joiner {
    nonce: u32,
    start: StartId,
    end: End,
    rtt: Duration,
    insists: bool,
    invitation: Option<Invitation>,
}

impl Network {
    pub(super) fn handle_control(&mut self, now: Time, from: Key, call: Control) {
        match call {
            Control::Solicit { sent_micros, tree, epoch, orphaned, invitation } => {
                self.note_invitation(from, invitation);
                self.answer(now, from, sent_micros, tree, epoch, orphaned)
            }
            Control::Answer { sent_micros, offer } => {
                let (rtt, lag) = (now - Time { micros: sent_micros }, self.lag.allowance());
                if sent_micros <= now.micros && rtt < LONGEST_ROUND_TRIP + lag && self.topology.trusts(&from) {
                    self.hear_crewmate(now, from, &offer, rtt);
                    if !self.crew.has(&from) || offer.epoch > self.topology.epoch() {
                        self.offers.hear(now, from, offer, rtt, lag);
                    }
                    self.upkeep_at = now;
                }
            }
            Control::Join { nonce, start, end, rtt_micros, insists, invitation } => {
                let rtt = Duration::from_micros(rtt_micros.into()).min(LONGEST_ROUND_TRIP);
                let session = self.accept(now, from, Joiner { nonce, start, end, rtt, insists, invitation });
                let (end, has_twin) = (self.end, self.starts.was_replaced(&from, start));
                self.send_control(
                    from,
                    &session.map_or(Control::Refuse { nonce }, |session| Control::Welcome {
                        nonce,
                        session,
                        end,
                        has_twin,
                    }),
                );
            }
            Control::Welcome { nonce, session, end, has_twin } => {
                self.has_twin |=
                    has_twin && self.joining.as_ref().is_some_and(|it| (it.key, it.nonce) == (from, nonce));
                self.handle_welcome(now, from, nonce, session, end)
            }
            Control::Refuse { nonce } => {
                if self.joining.take_if(|joining| (joining.key, joining.nonce) == (from, nonce)).is_some() {
                    self.counts.bump("join refused");
                    self.ignore(now, from);
                }
            }
            Control::Reset { session } => {
                if let Some(id) = self.links.by_session(&from, session).map(|link| link.id) {
                    self.counts.bump("link reset");
                    self.forget_link(id);
                }
            }
        }
    }

    pub(super) fn solicit(&mut self, now: Time, key: Key) {
        let place = self.place();
        let (tree, orphaned) = (self.topology.me().map(|_| place.lineage().tree), place.is_orphaned());
        let (epoch, invitation) = (self.topology.epoch(), self.topology.invitation());
        self.send_control(key, &Control::Solicit { sent_micros: now.micros, tree, epoch, orphaned, invitation });
    }

    fn answer(&mut self, now: Time, from: Key, sent_micros: u64, theirs: Option<Tree>, epoch: u64, orphaned: bool) {
        let (place, caller) = (self.place(), self.topology.member(&from));
        let (ours, is_member) = (place.lineage().tree, self.topology.me().is_some());
        let is_apart = caller.is_none_or(|caller| !place.branch.contact().contains(caller.id));
        // It may be able to dial us when we cannot dial it, so a solicitation is also an invitation to solicit back.
        let is_tempting = match is_member {
            // A caller with a newer roster may have the fleet behind it, whatever our own says of it or of our tree.
            true => theirs.is_some_and(|theirs| theirs.beats(ours) || (is_apart && epoch > self.topology.epoch())),
            false => place.is_orphaned() && (theirs.is_some() || epoch > self.topology.epoch()),
        };
        let shares_our_parent =
            orphaned && !place.is_gateway() && caller.is_some_and(|caller| self.topology.is_mate(caller));
        if is_member || self.crew.has(&from) || (epoch < self.topology.epoch() && self.topology.may_be_told(&from)) {
            let path = if caller.is_some() { place.lineage().path.clone() } else { Vec::new() };
            let offer = Offer {
                lineage: Lineage { tree: Tree { lacks_majority: ours.lacks_majority || !is_member, ..ours }, path },
                epoch: self.topology.epoch(),
                is_settled: self.branch.is_settled(now) && !self.is_behind,
                lag: self.lag.allowance(),
                is_full: self.is_full(),
                mates_served: place.is_gateway().then(|| place.mates_served()),
            };
            self.send_control(from, &Control::Answer { sent_micros, offer });
        }
        if is_tempting && self.topology.trusts(&from) && !self.offers.has_heard(now, &from) {
            self.solicit(now, from);
            self.discovery.note_caller(now, from);
            self.upkeep_at = now;
        }
        if let Some(parent) = self.parent.filter(|_| shares_our_parent).and_then(|id| self.links.get_mut(id)) {
            parent.session.doubt(now);
        }
    }

    fn is_full(&self) -> bool {
        let remote_children = self.links.iter().filter(|link| link.is_branch() && !link.session.is_local());
        remote_children.count() >= self.topology.max_remote_children()
    }

    fn accept(&mut self, now: Time, from: Key, joiner: Joiner) -> Option<SessionId> {
        let Joiner { nonce, start, end, rtt, insists, invitation } = joiner;
        match self.links.by_key(&from) {
            Some(link) if link.nonce == nonce && !link.upward => return Some(link.session.id()),
            Some(link) => self.end_link(link.id),
            None => {}
        }
        self.refresh_branch(now);
        let peer = self.topology.member(&from).map(|member| member.id);
        // Of two that ask each other, the lower key gives way. If both refused, they might meet again at every round of solicitations.
        let has_priority =
            self.joining.as_ref().is_some_and(|joining| joining.key == from && *self.topology.key() > from);
        let makes_cycle = self.place().lineage().is_cycle_for(peer) || has_priority;
        let is_one_too_many = match peer {
            Some(_) => end.site != self.end.site && !insists && self.is_full(),
            None => !self.make_space_for_guest(now, &from, invitation),
        };
        let may_host = self.topology.me().is_some() || self.topology.may_be_told(&from);
        if !may_host || makes_cycle || is_one_too_many {
            return None;
        }
        self.joining.take_if(|joining| joining.key == from);
        self.starts.note_join(from, start);
        let session = SessionId(self.rng.random());
        let id = self.open_link(now, from, false, nonce, self.terms(session, false, end, rtt));
        let link = self.links.get_mut(id)?;
        (link.invitation, link.unheard_start) = (invitation, Some(start));
        Some(session)
    }

    /// Asks the maker of an offer to take that role. Whoever has it stays until it agrees.
    pub(super) fn join(&mut self, now: Time, key: Key, offer: Offer, rtt: Duration, role: Role) {
        if let Some(stale) = self.links.by_key(&key) {
            self.end_link(stale.id);
        }
        let (nonce, rtt_micros) = (self.rng.random(), rtt.as_micros() as u32);
        let invitation = self.topology.invitation();
        self.joining = Some(Joining {
            key,
            role,
            call: Control::Join {
                nonce,
                start: self.start,
                end: self.end,
                rtt_micros,
                insists: offer.is_full,
                invitation,
            },
            nonce,
            offer,
            rtt,
            was_orphaned: self.place().is_orphaned(),
            repeat_at: now,
            gives_up_at: now + (2 * (rtt + self.lag.allowance()) + 4 * JOIN_GAP),
        });
    }

    /// Repeats the join or gives it up, and returns when to call again.
    pub(super) fn pursue_join(&mut self, now: Time) -> Time {
        if let Some(joining) = self.joining.take_if(|joining| now >= joining.gives_up_at) {
            self.counts.bump("join unanswered");
            self.ignore(now, joining.key);
        }
        let Some(joining) = &mut self.joining else { return Time::NEVER };
        let is_due = now >= joining.repeat_at;
        if is_due {
            joining.repeat_at = now + JOIN_GAP;
        }
        let (key, call, wake_at) = (joining.key, joining.call.clone(), joining.repeat_at);
        if is_due {
            self.send_control(key, &call);
        }
        wake_at
    }

    fn handle_welcome(&mut self, now: Time, from: Key, nonce: u32, session: SessionId, end: End) {
        if self.links.by_session(&from, session).is_some() {
            return;
        }
        self.refresh_branch(now);
        let joining = self.joining.take_if(|joining| (joining.key, joining.nonce) == (from, nonce));
        if let Some(joining) = joining.as_ref().filter(|joining| joining.role == Role::Crewmate) {
            if !self.crew.has(&from) {
                return self.send_control(from, &Control::Reset { session });
            }
            self.counts.bump("crew linked");
            self.crew.link.into_iter().for_each(|old| self.end_link(old));
            self.crew.link = Some(self.open_link(now, from, false, nonce, self.terms(session, true, end, joining.rtt)));
            return;
        }
        // If the old parent has come back meanwhile, its session is worth more than a new one.
        let is_needed = |joining: &Joining| !joining.was_orphaned || self.place().is_orphaned();
        // Our roster may have changed since the offer.
        let is_fit = |joining: &Joining| self.topology.may_attach(&from, joining.offer.epoch);
        let Some(joining) = joining.filter(|joining| is_needed(joining) && is_fit(joining)) else {
            return self.send_control(from, &Control::Reset { session });
        };
        if let Some(old) = self.parent {
            self.counts.bump(if joining.was_orphaned { "parent replaced" } else { "parent bettered" });
            self.end_link(old);
        }
        self.parent = Some(self.open_link(now, from, true, nonce, self.terms(session, true, end, joining.rtt)));
        self.offers.note_attached(now, self.topology.member(&from).map(|member| member.id), joining.offer.epoch);
        self.branch.set_above(Some((joining.offer.lineage, PeerSet::default())));
        self.discovery.note_moved(now);
    }

    fn terms(&self, id: SessionId, upward: bool, theirs: End, rtt: Duration) -> Terms {
        let local = theirs.site == self.end.site;
        let kbit = if local { LOCAL_KBIT } else { self.up_kbit.min(theirs.down_kbit) };
        Terms { id, local, dials: upward || !(local || self.topology.has_address()), kbit, rtt }
    }

    fn open_link(&mut self, now: Time, key: Key, upward: bool, nonce: u32, terms: Terms) -> LinkId {
        let (id, peer) = (self.links.next_id(), self.topology.member(&key).map(|member| member.id));
        self.links.add(Link {
            id,
            key,
            peer,
            trust: self.trust_in(&key),
            invitation: None,
            unheard_start: None,
            upward,
            session: Session::new(now, &terms),
            nonce,
            beneath: PeerSet::default(),
            news_sent: NewsSent::default(),
            told_lag: Duration::ZERO,
            wants_room: false,
        });
        self.events.push_back(Event::Up { link: id, key, local: terms.local, upward });
        self.note_reshaped();
        id
    }

    /// Ends a link, and tells the other end. If that is lost, its next packet gets the same reply.
    pub(super) fn end_link(&mut self, id: LinkId) {
        if let Some(link) = self.forget_link(id) {
            self.send_control(link.key, &Control::Reset { session: link.session.id() });
        }
    }

    pub(super) fn forget_link(&mut self, id: LinkId) -> Option<Box<Link>> {
        let link = self.links.remove(id)?;
        if link.upward {
            self.parent = None;
            self.offers.note_abandoned(link.session.time_in_transfer());
            self.branch.set_above(None);
        }
        self.events.push_back(Event::Down { link: id });
        self.note_reshaped();
        Some(link)
    }

    /// For a random while, so that peers that were turned away together do not come back together.
    pub(super) fn ignore(&mut self, now: Time, key: Key) {
        self.offers.ignore(key, now + Duration::from_millis(self.rng.random_range(300..1500)));
        self.upkeep_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Config;
    use crate::ledger::tests::{expel, found, profile};

    #[test]
    fn a_welcome_is_turned_down_if_its_sender_was_removed_since_the_offer() {
        for is_removed in [false, true] {
            let (mut now, mut ledger) = (Time::default(), found(10));
            let [mut parent, mut child] = [8, 9].map(|number| Network::new(&Config::new(profile(number)), 1, now));
            [&mut child, &mut parent].into_iter().for_each(|network| network.set_roster(now, ledger.roster()));
            let pass = |now, from: &mut Network, number, to: &mut Network| {
                from.transmit(now, |_, bytes| to.handle_packet(now, profile(number).key, &bytes));
            };
            while child.joining.is_none() {
                now = now + Duration::from_millis(10);
                pass(now, &mut child, 9, &mut parent);
                pass(now, &mut parent, 8, &mut child);
                child.advance(now);
            }
            if is_removed {
                assert_eq!(ledger.ask(0, 0, expel(8, false)), Some(Ok(())));
                [&mut child, &mut parent].into_iter().for_each(|network| network.set_roster(now, ledger.roster()));
            }
            pass(now, &mut child, 9, &mut parent);
            pass(now, &mut parent, 8, &mut child);
            assert_eq!(child.parent.is_some(), !is_removed);
        }
    }

    #[test]
    fn of_two_peers_that_ask_each_other_at_once_one_is_welcomed() {
        let (mut now, ledger) = (Time::default(), found(10));
        let [mut ada, mut bo] = [8, 9].map(|number| Network::new(&Config::new(profile(number)), 1, now));
        [&mut ada, &mut bo].into_iter().for_each(|network| network.set_roster(now, ledger.roster()));
        let exchange = |now, ada: &mut Network, bo: &mut Network| {
            let mut on_their_way = Vec::new();
            bo.transmit(now, |to, bytes| on_their_way.extend((to == profile(8).key).then_some(bytes)));
            ada.transmit(now, |_, bytes| bo.handle_packet(now, profile(8).key, &bytes));
            on_their_way.iter().for_each(|bytes| ada.handle_packet(now, profile(9).key, bytes));
        };
        while bo.joining.is_none() {
            now = now + Duration::from_millis(10);
            exchange(now, &mut ada, &mut bo);
            bo.advance(now);
        }
        let Joining { offer, rtt, .. } = bo.joining.as_ref().unwrap();
        ada.join(now, profile(9).key, offer.clone(), *rtt, Role::Parent);
        ada.pursue_join(now);
        (0..2).for_each(|_| exchange(now, &mut ada, &mut bo));
        assert_ne!(ada.parent.is_some(), bo.parent.is_some());
    }
}
