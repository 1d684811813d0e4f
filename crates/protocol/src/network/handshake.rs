//! How a link begins: one peer sends a join, and the other a welcome or a refusal.
//!
//! The joiner's nonce ties a welcome to this attempt, and the session's id is the acceptor's own. So however old or
//! repeated a packet is, two ends that share a session have seen both its streams from their start.
//!
//! An orphan may send its spare an *early* join, with the solicitation, and so save a round trip. A silence alone proves
//! little, so the spare grants it only if it has lost the same parent.

use super::event::LinkId;
use super::guests::Guests;
use super::links::SideLink;
use super::neighbours::{Neighbours, Role};
use super::offer::{Offer, site_hash};
use super::session::Terms;
use super::suppliers::may_supply;
use super::twins::Twins;
use super::wire::{Control, EarlyJoin, End, Join, Purpose, SessionId, Welcome};
use crate::identity::{Key, Profile};
use crate::time::Time;
use rand::Rng;
use rand::rngs::SmallRng;
use std::time::Duration;

const LOCAL_KBIT: u32 = 90_000;
/// A modem may queue half a minute of traffic each way. An answer that took longer sat out a pause or an outage.
pub const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(75);
const JOIN_GAP: Duration = Duration::from_millis(300);

/// A join that has been neither welcomed nor refused.
pub struct Joining {
    pub key: Key,
    /// What the other end is wanted for.
    pub role: Role,
    pub offer: Offer,
    pub rtt: Duration,
    pub was_orphaned: bool,
    request: Control,
    nonce: u32,
    began: Time,
    repeat_at: Time,
    gives_up_at: Time,
}

/// Both sides of opening links: this peer's one join, and its answers to those of others.
pub struct Handshake {
    end: End,
    up_kbit: Option<u32>,
    joining: Option<Joining>,
    /// Who has been sent an early join, and its nonce.
    early: Option<(Key, u32)>,
    pub twins: Twins,
    pub guests: Guests,
}

impl Handshake {
    pub fn new(profile: &Profile, rng: &mut SmallRng) -> Handshake {
        let site = site_hash(&profile.site);
        let [up_kbit, down_kbit] = profile.caps();
        Handshake {
            end: End { site, down_kbit },
            up_kbit,
            joining: None,
            early: None,
            twins: Twins::new(rng),
            guests: Guests::default(),
        }
    }

    /// Takes what a member's packet says of its starts and of ours.
    pub fn note_starts(&mut self, member: Key, control: &Control) {
        if let Control::Join(Join { start, .. })
        | Control::Welcome(Welcome { start, .. })
        | Control::Answer { welcome: Some(Welcome { start, .. }), .. } = *control
        {
            self.twins.note_start_of(member, start);
        }
        if let Control::Join(Join { your_last, .. }) | Control::Answer { your_last, .. } = *control {
            self.twins.note_told(member, your_last);
        }
    }

    /// Whether that end of a link is at another site, by its own word.
    pub fn is_elsewhere(&self, end: End) -> bool {
        end.site != self.end.site
    }

    pub fn joining(&self) -> Option<&Joining> {
        self.joining.as_ref()
    }

    /// Whether a welcome from that key may be on its way.
    pub fn has_asked(&self, key: Key) -> bool {
        self.joining.as_ref().map(|joining| joining.key).or(self.early.map(|(key, _)| key)) == Some(key)
    }

    /// Takes the joiner as a child, unless it is to be refused.
    pub fn welcome(
        &mut self,
        now: Time,
        neighbours: &mut Neighbours,
        from: Key,
        join: &Join,
        rng: &mut SmallRng,
    ) -> Option<Welcome> {
        let session = self.accept(now, neighbours, from, join, rng)?;
        Some(Welcome { nonce: join.nonce, start: self.twins.own_start(&from), session, end: self.end })
    }

    fn accept(
        &mut self,
        now: Time,
        neighbours: &mut Neighbours,
        from: Key,
        join: &Join,
        rng: &mut SmallRng,
    ) -> Option<SessionId> {
        let &Join { nonce, start, end, rtt_micros, ref purpose, invitation, .. } = join;
        let rtt = Duration::from_micros(rtt_micros.into()).min(LONGEST_ROUND_TRIP);
        match neighbours.links.by_key(&from) {
            Some(link) if link.nonce == nonce && !link.upward => return Some(link.session.id().at_the_other_end()),
            Some(link) if !link.upward && !link.session.is_stalled() && self.twins.must_wait(now, &from, start) => {
                return None;
            }
            Some(link) => neighbours.end_link(link.id),
            None => {}
        }
        neighbours.refresh_branch(now);
        let peer = neighbours.topology.member(&from).map(|member| member.id);
        let role = match purpose {
            Purpose::Side(_) | Purpose::Supply if peer.is_none() || neighbours.topology.me().is_none() => return None,
            Purpose::Side(folders) => {
                Role::Side(SideLink { folders: folders.clone(), is_ours: false, is_supply: false })
            }
            Purpose::Supply if !may_supply(neighbours, &from) => return None,
            Purpose::Supply => Role::Side(SideLink { folders: Default::default(), is_ours: false, is_supply: true }),
            Purpose::Child | Purpose::InsistentChild => Role::Child,
        };
        // Of two that ask each other, the lower key gives way. If both refused, they might do so again and again.
        let has_priority =
            self.joining.as_ref().is_some_and(|joining| joining.key == from && *neighbours.topology.key() > from);
        let makes_cycle = neighbours.place().lineage().is_cycle_for(peer) || has_priority;
        let takes_turns = end.site != self.end.site
            && neighbours.topology.me().is_some()
            && neighbours.topology.removed().contains(&from);
        let is_one_too_many = match peer {
            Some(_) => end.site != self.end.site && *purpose == Purpose::Child && neighbours.is_full_for(&from),
            None if takes_turns && self.guests.hold_back(now, neighbours, from, end.site) => true,
            None => !self.guests.make_space(now, neighbours, &from, invitation),
        };
        let may_host = neighbours.topology.me().is_some()
            || neighbours.topology.may_be_told(&from)
            || neighbours.topology.may_be_a_guest(&from);
        if !may_host || makes_cycle || is_one_too_many || (neighbours.is_silent && self.is_elsewhere(end)) {
            return None;
        }
        self.joining.take_if(|joining| joining.key == from);
        self.twins.note_welcome(now, from, start);
        let session = SessionId(rng.random());
        let terms = self.terms(neighbours, (from, &role), session.at_the_other_end(), end, rtt);
        let id = neighbours.open_link(now, from, role, nonce, &terms);
        neighbours.links.get_mut(id)?.invitation = invitation;
        if takes_turns {
            self.guests.begin_turn(now, end.site, id, rtt);
        }
        Some(session)
    }

    /// Asks the maker of an offer to take that role. Whoever has it stays until it agrees.
    pub fn join(
        &mut self,
        now: Time,
        neighbours: &mut Neighbours,
        role: Role,
        (key, offer, rtt): (Key, Offer, Duration),
        nonce: u32,
    ) {
        if let Some(stale) = neighbours.links.by_key(&key) {
            neighbours.end_link(stale.id);
        }
        // An early join that is granted after all must open the same session.
        let nonce = self.early.take().filter(|early| early.0 == key).map_or(nonce, |(_, nonce)| nonce);
        let purpose = match role {
            Role::Side(SideLink { is_supply: true, .. }) => Purpose::Supply,
            Role::Side(_) => Purpose::Side(neighbours.topology.folders.clone()),
            _ if offer.is_full => Purpose::InsistentChild,
            _ => Purpose::Child,
        };
        let request = Control::Join(Join { purpose, ..self.request(neighbours, key, rtt, nonce) });
        self.joining = Some(Joining {
            key,
            role,
            offer,
            rtt,
            was_orphaned: neighbours.place().is_orphaned(),
            request,
            nonce,
            began: now,
            repeat_at: now,
            gives_up_at: now + (2 * (rtt + neighbours.own_lag()) + 4 * JOIN_GAP),
        });
    }

    /// For a solicitation of the spare, if the parent is a member at another site, is silent, and takes no transfer with it.
    pub fn join_early(&mut self, neighbours: &Neighbours, spare: Key, rng: &mut SmallRng) -> Option<EarlyJoin> {
        let place = neighbours.place();
        let parent = place.parent.filter(|parent| parent.session.is_suspect() && !parent.session.is_local())?;
        let lost = neighbours.topology.member(&parent.key).filter(|_| parent.session.time_in_transfer().is_zero())?.id;
        self.early.take_if(|early| early.0 != spare);
        let &mut (_, nonce) = self.early.get_or_insert_with(|| (spare, rng.random()));
        // The spare is the parent's equal, so it is likely to be as far away.
        Some(EarlyJoin { lost, join: self.request(neighbours, spare, parent.session.rtt(), nonce) })
    }

    /// Whether a welcome grants the early join.
    pub fn is_awaited_early(&self, from: Key, nonce: u32) -> bool {
        self.early == Some((from, nonce))
    }

    /// This peer needs no other parent after all.
    pub fn withdraw_early(&mut self) {
        self.early = None;
    }

    fn request(&self, neighbours: &Neighbours, key: Key, rtt: Duration, nonce: u32) -> Join {
        Join {
            nonce,
            start: self.twins.own_start(&key),
            end: self.end,
            rtt_micros: rtt.as_micros() as u32,
            purpose: Purpose::Child,
            invitation: neighbours.topology.invitation(),
            your_last: self.twins.last_start_of(&key),
        }
    }

    /// Sends the join, or sends it again, if it is time. Returns when to call again.
    pub fn repeat_join(&mut self, now: Time, neighbours: &mut Neighbours) -> Time {
        let Some(joining) = &mut self.joining else { return Time::NEVER };
        if now >= joining.repeat_at {
            // Behind a deep queue, more of them would only make it deeper.
            joining.repeat_at = now + JOIN_GAP.max((now - joining.began) / 4);
            neighbours.send_control(joining.key, &joining.request);
        }
        joining.repeat_at.min(joining.gives_up_at)
    }

    /// Gives up a join that has gone unanswered for too long.
    pub fn take_unanswered(&mut self, now: Time) -> Option<Joining> {
        self.joining.take_if(|joining| now >= joining.gives_up_at)
    }

    /// Ends the join, if a welcome or a refusal answers it.
    pub fn take_answered(&mut self, from: Key, nonce: u32) -> Option<Joining> {
        self.joining.take_if(|joining| (joining.key, joining.nonce) == (from, nonce))
    }

    /// Opens the link that a welcome has granted.
    pub fn finish(
        &self,
        now: Time,
        neighbours: &mut Neighbours,
        joining: &Joining,
        session: SessionId,
        theirs: End,
    ) -> LinkId {
        let terms = self.terms(neighbours, (joining.key, &joining.role), session, theirs, joining.rtt);
        neighbours.open_link(now, joining.key, joining.role.clone(), joining.nonce, &terms)
    }

    fn terms(
        &self,
        neighbours: &Neighbours,
        (key, role): (Key, &Role),
        id: SessionId,
        theirs: End,
        rtt: Duration,
    ) -> Terms {
        let local = theirs.site == self.end.site;
        let caps_kbit = if local { [Some(LOCAL_KBIT); 2] } else { [self.up_kbit, theirs.down_kbit] };
        let ends = [neighbours.topology.key(), &key].map(|key| neighbours.topology.member(key).filter(|_| !local));
        let found_kbit = ends.into_iter().filter_map(|end| end?.found_kbit).min();
        Terms {
            id,
            local,
            dials: role.is_sought() || !(local || neighbours.topology.has_address()),
            caps_kbit,
            found_kbit,
            rtt,
        }
    }
}
