//! Links between neighbours, and the tree that they form. `docs/network.md` explains both.
//!
//! The driver carries packets between keys, and may lose, repeat or reorder them. [`Network`] makes of that one
//! reliable, ordered, paced link for each edge of the tree. Between [`Event::Up`] and [`Event::Down`], both ends of a
//! link see the same two streams of messages from their start.
//!
//! Call it in this order: any inputs, [`Network::advance`], [`Network::next_event`] until there is none, any sends,
//! [`Network::transmit`]. Do so again after the next input, or at [`Network::deadline`].

mod crew;
mod guests;
mod handshake;
mod lag;
mod links;
mod overlay;
mod routing;
mod session;
mod twins;
mod upkeep;
mod wire;

pub use wire::{CARRIER_BYTES, MAX_PACKET_BYTES};

use crate::config::Config;
use crate::counts::Counts;
use crate::identity::{Key, PeerId, PeerSet};
use crate::ledger::Roster;
use crate::time::Time;
use guests::Guests;
use handshake::Joining;
use lag::Lag;
use links::Links;
use overlay::{Branch, Discovery, Offers, Topology};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use session::{Lane, Reader, Trust, TurnLength};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::time::Duration;
use twins::{StartId, Starts};
use wire::{Control, End, Packet, Parity, Segment, SessionId};

/// Calls beyond this many between two polls go unanswered. Untrusted keys can cause only a quarter of them.
const MAX_CONTROLS: usize = 1024;

/// Never reused within one start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(u32);

#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// `local` if the neighbour is at the same site, and `upward` if it is our parent.
    Up {
        link: LinkId,
        key: Key,
        local: bool,
        upward: bool,
    },
    Down {
        link: LinkId,
    },
    Message {
        link: LinkId,
        bytes: Vec<u8>,
    },
    Routed {
        from: PeerId,
        bytes: Vec<u8>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkStatus {
    pub link: LinkId,
    pub key: Key,
    /// `None` unless it is a member.
    pub peer: Option<PeerId>,
    pub local: bool,
    pub upward: bool,
    pub alive: bool,
    pub silent_for: Duration,
    pub rtt: Duration,
    pub rate_kbit: u32,
    pub queued_bytes: u64,
    /// Headers included.
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

/// Bytes sent to other sites since the start, by purpose. Each packet counts [`CARRIER_BYTES`] more than its length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Pings, probes, and acknowledgements that found no packet to ride on.
    pub keepalive: u64,
    /// Finding a parent, and news of who is where.
    pub tree: u64,
    pub routed: u64,
    pub payload: u64,
    pub resent: u64,
    /// Parities, and small packets' bytes repeated in the next.
    pub redundant: u64,
    /// Of the packets that carried any part of a stream.
    pub headers: u64,
}

pub struct Network {
    end: End,
    up_kbit: u32,
    links: Links,
    parent: Option<LinkId>,
    joining: Option<Joining>,
    start: StartId,
    starts: Starts,
    has_twin: bool,
    guests: Guests,
    untrusted_bytes: u64,
    topology: Topology,
    branch: Branch,
    offers: Offers,
    discovery: Discovery,
    crew: crew::Crew,
    lag: Lag,
    /// The most on any link that answers.
    neighbourhood_lag: Duration,
    is_behind: bool,
    /// The branch is out of date.
    is_reshaped: bool,
    upkeep_at: Time,
    turn: TurnLength,
    events: VecDeque<Event>,
    calls: Vec<(Key, Vec<u8>)>,
    rng: SmallRng,
    traffic: Traffic,
    counts: Counts,
}

impl Network {
    /// The seed must be fresh at each start.
    pub fn new(config: &Config, seed: u64, now: Time) -> Network {
        let (profile, topology, mut rng) = (&config.profile, Topology::new(config), SmallRng::seed_from_u64(seed));
        let site = *blake3::hash(profile.site.as_bytes()).as_bytes().first_chunk().expect("a hash is longer");
        Network {
            end: End { site, down_kbit: profile.down_kbit },
            up_kbit: profile.up_kbit,
            links: Links::new(profile.up_kbit),
            parent: None,
            joining: None,
            start: StartId(rng.random()),
            starts: Starts::default(),
            has_twin: false,
            guests: Guests::default(),
            untrusted_bytes: config.thresholds.limits.untrusted_bytes,
            branch: Branch::new(now, &topology),
            topology,
            offers: Offers::default(),
            discovery: Discovery::new(now, &mut rng),
            crew: crew::Crew::default(),
            lag: Lag::new(now),
            neighbourhood_lag: Duration::ZERO,
            is_behind: false,
            is_reshaped: true,
            upkeep_at: now,
            turn: TurnLength::default(),
            events: VecDeque::new(),
            calls: Vec::new(),
            rng,
            traffic: Traffic::default(),
            counts: Counts::default(),
        }
    }

    /// Call it at the start, if there is a ledger, and whenever the roster changes. A child that is no longer a member
    /// stays as a guest. A parent that is no longer one is left, and a peer that is no longer one sends its children away,
    /// but for those that are removed too.
    /// A link begins again if its key has come to be trusted, and some of what it sent went unread.
    pub fn set_roster(&mut self, now: Time, roster: &Roster) {
        let was_me = self.topology.me();
        self.topology.read(roster);
        self.crew.read(roster, self.topology.key());
        let (mut unfit, untrusted) = (Vec::new(), Trust::FirstBytes(self.untrusted_bytes));
        for link in self.links.iter_mut() {
            let peer = self.topology.member(&link.key).map(|member| member.id);
            if (peer, self.topology.me()) != (link.peer, was_me) {
                link.news_sent.start_over();
            }
            (link.peer, link.trust) = (peer, if self.topology.trusts(&link.key) { Trust::Full } else { untrusted });
            let is_fit = match link.upward {
                true => self.topology.may_attach(&link.key, self.topology.epoch()),
                false => self.crew.has(&link.key) || (self.topology.me().is_some() && self.crew.link != Some(link.id)),
            };
            if !is_fit || (link.trust == Trust::Full && link.session.has_discarded()) {
                unfit.push(link.id);
            }
        }
        unfit.into_iter().for_each(|id| self.end_link(id));
        self.note_reshaped();
        self.refresh_branch(now);
    }

    fn trust_in(&self, key: &Key) -> Trust {
        if self.topology.trusts(key) { Trust::Full } else { Trust::FirstBytes(self.untrusted_bytes) }
    }

    /// A peer that is catching up is a poor parent, and says so to those that ask.
    pub fn set_behind(&mut self, is_behind: bool) {
        self.is_behind = is_behind;
    }

    pub fn handle_packet(&mut self, now: Time, from: Key, bytes: &[u8]) {
        self.lag.note_due(now);
        match Packet::decode(bytes) {
            Some(Packet::Control(call)) => self.handle_control(now, from, call),
            Some(packet @ (Packet::Segment(Segment { session, .. }) | Packet::Parity(Parity { session, .. }))) => {
                self.handle_session_packet(now, from, session, &packet, bytes.len());
            }
            None => self.counts.bump("packet unreadable"),
        }
    }

    fn handle_session_packet(&mut self, now: Time, from: Key, session: SessionId, packet: &Packet<'_>, length: usize) {
        let Some(link) = self.links.by_session(&from, session) else {
            // A new parent's first segments may overtake its welcome.
            if self.joining.as_ref().is_none_or(|joining| joining.key != from) {
                self.send_control(from, &Control::Reset { session });
            }
            return;
        };
        let (id, health) = (link.id, link.health());
        if let Some(start) = link.unheard_start.take().filter(|_| link.peer.is_some()) {
            self.starts.note_in_use(from, start);
        }
        let (trust, had_discarded) = (link.trust, link.session.has_discarded());
        let mut for_us = SmallVec::<[(Lane, Vec<u8>); 2]>::new();
        let deliver = &mut |lane, bytes| match lane {
            Lane::Payload => self.events.push_back(Event::Message { link: id, bytes }),
            Lane::Routed | Lane::Tree if trust == Trust::Full => for_us.push((lane, bytes)),
            Lane::Routed | Lane::Tree => {}
        };
        let reader = &mut Reader { trust, deliver };
        link.session.received_bytes += (length + CARRIER_BYTES) as u64;
        let mut result = match packet {
            Packet::Segment(segment) => link.session.receive(now, segment, reader),
            Packet::Parity(parity) => link.session.repair(now, parity, reader).map(|filled| {
                if filled {
                    self.counts.bump("packet rebuilt from a parity")
                }
            }),
            Packet::Control(_) => unreachable!("a call belongs to no session"),
        };
        if link.session.has_discarded() && !had_discarded {
            self.counts.bump("untrusted key read no further");
        }
        if link.health() != health {
            self.note_reshaped();
        }
        for (lane, bytes) in for_us {
            result = result.and_then(|()| match lane {
                Lane::Tree => self.handle_news(now, id, &bytes),
                _ => self.handle_routed(id, bytes),
            });
        }
        if result.is_err() {
            self.drop_link(now, id);
        }
    }

    /// The transport knows that this peer's process is gone.
    pub fn handle_reset(&mut self, now: Time, from: Key) {
        if let Some(link) = self.links.by_key(&from) {
            self.end_link(link.id);
            self.refresh_branch(now);
        }
    }

    /// Ends a link whose other end sent garbage.
    pub fn drop_link(&mut self, now: Time, link: LinkId) {
        if let Some(key) = self.links.get(link).map(|link| link.key) {
            self.counts.bump("link dropped for garbage");
            self.end_link(link);
            self.ignore(now, key);
        }
    }

    pub fn advance(&mut self, now: Time) {
        self.lag.note_due(now);
        if now >= self.links.due_at() {
            let mut has_changed = false;
            for link in self.links.due(now) {
                let health = link.health();
                link.session.advance(now, &mut self.counts);
                has_changed |= link.health() != health;
                link.wants_room &= !link.session.has_room();
            }
            if has_changed {
                self.note_reshaped();
            }
        }
        if now >= self.upkeep_at {
            self.think(now);
        }
    }

    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Reliable and ordered. Any message is accepted, so it is the caller that keeps the queue short, by heeding
    /// [`Self::room`] or [`Self::is_congested`]. A link that is down swallows it.
    pub fn send(&mut self, link: LinkId, bytes: Vec<u8>) {
        if let Some(link) = self.links.get_mut(link) {
            link.session.send(Lane::Payload, &bytes, &mut self.traffic);
        }
    }

    /// Bytes worth queueing now: none while a fifth of a second's worth is waiting, or the other end is silent.
    pub fn room(&self, link: LinkId) -> usize {
        self.links.get(link).map_or(0, |link| self.links.room(link))
    }

    /// So much is waiting that a message which can be sent later should not join it.
    pub fn is_congested(&self, link: LinkId) -> bool {
        self.links.get(link).is_some_and(|link| link.session.is_congested())
    }

    /// Says since when something has been crossing this link in many messages, which would have to begin again on
    /// another link. Of single messages the network knows by itself.
    pub fn set_transfer(&mut self, link: LinkId, since: Option<Time>) {
        if self.links.get(link).is_some_and(|link| link.session.transfer_since != since) {
            self.links.get_mut(link).expect("it was just found").session.transfer_since = since;
        }
    }

    /// Makes the deadline come, once, when the link has room.
    pub fn wake_on_room(&mut self, link: LinkId) {
        if self.links.get(link).is_some_and(|link| !link.wants_room) {
            self.links.get_mut(link).expect("it was just found").wants_room = true;
        }
    }

    pub fn is_alive(&self, link: LinkId) -> bool {
        self.links.get(link).is_some_and(|link| !link.session.is_stalled())
    }

    /// The rate that it sends at now, which is lower than configured if the link delivers less.
    pub fn rate_kbit(&self, link: LinkId) -> u32 {
        self.links.get(link).map_or(0, |link| (link.session.bytes_per_second() / 125) as u32)
    }

    /// Whether all that was sent has been acknowledged.
    pub fn is_delivered(&self, link: LinkId) -> bool {
        self.links.get(link).is_some_and(|link| link.session.is_delivered())
    }

    /// The next hop towards the root. `None` at the root, for a guest, and while the parent is silent.
    pub fn parent(&self) -> Option<PeerId> {
        self.branch.lineage().path.iter().nth_back(1).copied()
    }

    /// The members in this peer's tree, itself included, and not counting those behind a silent link.
    pub fn contact(&self) -> &PeerSet {
        self.branch.contact()
    }

    /// Whether a parent has seen another process with this peer's key, since this one started.
    pub fn has_twin(&self) -> bool {
        self.has_twin
    }

    /// How much later than in a sound fleet a neighbour's answer may be heard, because either end is overloaded.
    pub fn lag(&self) -> Duration {
        self.neighbourhood_lag
    }

    fn send_control(&mut self, key: Key, call: &Control) {
        if self.calls.len() < MAX_CONTROLS / 4 || (self.calls.len() < MAX_CONTROLS && self.topology.trusts(&key)) {
            let packet = call.encode();
            if self.topology.member(&key).is_none_or(|member| !self.topology.is_mate(member)) {
                self.traffic.tree += (packet.len() + CARRIER_BYTES) as u64;
            }
            self.calls.push((key, packet));
        }
    }

    pub fn transmit(&mut self, now: Time, mut out: impl FnMut(Key, Vec<u8>)) {
        self.note_lag(now);
        if !self.calls.is_empty() {
            self.calls.drain(..).for_each(|(key, packet)| out(key, packet));
        }
        if now >= self.links.due_at() {
            self.links.transmit(now, self.turn, &mut self.traffic, &mut out);
        }
        self.lag.note_due(self.deadline().max(now));
    }

    pub fn deadline(&self) -> Time {
        let is_waiting = !self.calls.is_empty() || !self.events.is_empty();
        if is_waiting { Time::default() } else { self.upkeep_at.min(self.links.due_at()) }
    }

    /// Says goodbye, so that neighbours look elsewhere at once.
    pub fn close(&mut self, mut out: impl FnMut(Key, Vec<u8>)) {
        let links: Vec<LinkId> = self.links.iter().map(|link| link.id).collect();
        self.calls.clear();
        links.into_iter().for_each(|id| self.end_link(id));
        self.calls.drain(..).for_each(|(key, packet)| out(key, packet));
    }

    pub fn links(&self, now: Time) -> Vec<LinkStatus> {
        let status = |link: &links::Link| LinkStatus {
            link: link.id,
            key: link.key,
            peer: link.peer,
            local: link.session.is_local(),
            upward: link.upward,
            alive: !link.session.is_stalled(),
            silent_for: now - link.session.heard_at(),
            rtt: link.session.rtt(),
            rate_kbit: self.rate_kbit(link.id),
            queued_bytes: link.session.queued_bytes(),
            sent_bytes: link.session.sent_bytes,
            received_bytes: link.session.received_bytes,
        };
        self.links.iter().map(status).collect()
    }

    pub fn traffic(&self) -> Traffic {
        self.traffic
    }

    pub fn counts(&self) -> impl Iterator<Item = (&'static str, u64)> + '_ {
        self.counts.iter()
    }
}
