//! Links between neighbours, and the tree that they form. `docs/network.md` explains both.
//!
//! The driver carries packets between keys, and may lose, repeat or reorder them. [`Network`] makes of that one
//! reliable, paced link for each edge of the tree. Between [`Event::Up`] and [`Event::Down`], both ends of a
//! link see the same messages from their start, in order within each [`Channel`].
//!
//! Call it in this order: any inputs, [`Network::advance`], [`Network::next_event`] until there is none, any sends,
//! [`Network::transmit`]. Do so again after the next input, or at [`Network::deadline`].
//!
//! Each part uses only those after it: `upkeep` decides which links to have, `handshake` opens them, `neighbours` holds
//! them, `overlay` knows the shape of the tree, and a `session` carries one link's bytes.
//!
//! A session's *stream* is those bytes, and has nothing to do with a stream of edits. A peer's *lag* is how late it runs
//! because it is overloaded. Its *mates* are the other members at its site, and its *uplink* is that site's link.

mod aside;
pub mod background;
mod crew;
mod event;
mod gauge;
mod guests;
mod handshake;
mod lag;
mod links;
mod neighbours;
mod offer;
mod overlay;
mod pieces;
mod queued;
mod routing;
mod session;
mod shipmates;
mod side_links;
mod slowness;
mod suppliers;
mod traffic;
mod twins;
mod unanswered;
mod upkeep;
mod watch;
mod way_in;
pub(crate) mod wire;

pub use event::{Event, LinkId, LinkStatus};
pub use gauge::Uplink;
pub(crate) use links::FAST_LINK_KBIT;
pub use session::Channel;
pub use traffic::Traffic;
pub use upkeep::CatchUp;
pub use wire::{MAX_PACKET_BYTES, OVERHEAD_BYTES};

use crate::config::Config;
use crate::identity::{ASSUMED_KBIT, Key, PeerId, PeerSet, Profile};
use crate::ledger::{Bookmark, Credentials, Roster, Tickets, Trail};
use crate::time::Time;
use aside::Aside;
use lag::Lag;
use neighbours::Neighbours;
use session::{Lane, ReadAccess, Reader, TurnLength};
use shipmates::Shipmates;
use smallvec::SmallVec;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;
use upkeep::Upkeep;
use watch::Watch;
use wire::{Bare, Control, Data, Packet, Parity, Segment, SessionId, Urgency};

/// One peer's end of the network.
pub struct Network {
    neighbours: Neighbours,
    upkeep: Upkeep,
    pub(crate) watch: Watch,
    lag: Lag,
    aside: Aside,
    background: pieces::Background,
    turn: TurnLength,
}

/// Lets a key pass the silence, since it is at this site.
pub(crate) fn note_aboard(network: &mut Network, key: Key) {
    network.neighbours.note_aboard(key);
}

/// Whether this peer keeps tickets that no council has heard of.
pub(crate) fn set_has_guests(network: &mut Network, has_guests: bool) {
    network.neighbours.topology.has_guests = has_guests;
}

impl Network {
    /// The seed must be fresh at each start.
    pub fn new(config: &Config, seed: u64, now: Time) -> Network {
        Network {
            neighbours: Neighbours::new(config, now),
            upkeep: Upkeep::new(config, seed, now),
            watch: Watch::default(),
            lag: Lag::new(now),
            aside: Aside::default(),
            background: Default::default(),
            turn: TurnLength::default(),
        }
    }

    /// Call it at the start, if there is a ledger, and whenever the roster changes. A child that is no longer a member
    /// stays as a guest. A parent that is no longer one is left, and a peer that is no longer one sends its children away,
    /// but for those that are removed too.
    /// A link begins again if its key has come to be trusted, and some of what it sent went unread.
    pub fn set_roster(&mut self, now: Time, roster: &Roster) {
        self.upkeep.set_roster(now, &mut self.neighbours, roster);
    }

    /// Call it whenever the ledger changes. A tree that has most of them is the one that guests and lost peers look for.
    pub fn set_voters(&mut self, voters: &[PeerId]) {
        if self.neighbours.topology.set_voters(voters) {
            self.neighbours.note_reshaped();
        }
    }

    /// Call it whenever the ledger changes. Peers with another history are kept out of this one's tree.
    pub(crate) fn set_trail(&mut self, trail: Trail) {
        self.neighbours.trail = trail;
    }

    /// Says which invitations earn a newcomer a place. Call it whenever the ledger changes.
    pub fn set_tickets(&mut self, tickets: Tickets) {
        self.upkeep.handshake.guests.set_tickets(tickets);
    }

    /// What to show a peer whose roster lacks this one. Call it whenever the roster changes.
    pub(crate) fn set_credentials(&mut self, credentials: Credentials) {
        self.upkeep.credentials = credentials;
    }

    /// The credentials of an [`Event::Introduced`] are good.
    pub(crate) fn recognise(&mut self, now: Time, key: Key) {
        self.upkeep.recognise(now, &mut self.neighbours, key);
    }

    /// The guest on this link is vouched for, so it counts as a contact until the roster changes.
    pub(crate) fn trust_guest(&mut self, id: LinkId) {
        let Neighbours { links, topology, .. } = &mut self.neighbours;
        let Some(link) = links.get_mut(id).filter(|link| topology.recognise(link.key)) else { return };
        self.upkeep.handshake.guests.note_newcomer(link.key);
        link.access = ReadAccess::Full;
        link.session.set_access(link.access);
        if link.session.has_discarded() {
            self.neighbours.end_link(id);
        }
    }

    /// Whether that key is believed though the roster lacks it.
    pub(crate) fn is_contact(&self, key: &Key) -> bool {
        self.neighbours.topology.is_contact(key)
    }

    /// The sender of the last packet, if that showed a good ticket. A transport with few places should keep its connection.
    pub fn take_newcomer(&mut self) -> Option<Key> {
        self.upkeep.handshake.guests.take_newcomer()
    }

    /// A peer that is catching up, or cannot, is a poor parent, and says so to those that ask.
    pub fn set_catch_up(&mut self, now: Time, catch_up: CatchUp) {
        self.aside.review(now, catch_up == CatchUp::NoRoom, &mut self.neighbours);
        self.neighbours.is_behind = catch_up != CatchUp::Done;
    }

    /// The `folders` that this peer holds, if it lacks some. It is then a parent only within its site.
    pub fn set_partial(&mut self, folders: Option<&BTreeSet<String>>) {
        self.neighbours.topology.folders = offer::FolderHashes::of(folders.into_iter().flatten());
        let is_partial = folders.is_some();
        if std::mem::replace(&mut self.neighbours.topology.is_partial, is_partial) != is_partial {
            self.neighbours.note_reshaped();
        }
    }

    /// Stands aside for the shipmates at the end of these links, whose folders this peer cannot join. With none, it ceases to.
    pub fn set_unserved(&mut self, unserved: &[LinkId]) {
        self.aside.set_unserved(unserved, &mut self.neighbours);
    }

    /// The link towards the root of a removed crew's tree.
    pub fn crew_parent(&self) -> Option<LinkId> {
        self.upkeep.crew.link
    }

    /// Takes a packet that the transport has proved to be from that key.
    pub fn handle_packet(&mut self, now: Time, from: Key, bytes: &[u8]) {
        self.lag.note_due(now);
        if self.neighbours.is_silent_to(&from) {
            return;
        }
        match Packet::decode(bytes) {
            Some(Packet::Control(control)) => self.upkeep.handle_control(now, &mut self.neighbours, from, control),
            Some(
                packet @ (Packet::Segment(Segment { session, .. })
                | Packet::Bare(Bare { session, .. })
                | Packet::Parity(Parity { session, .. })),
            ) => {
                self.handle_session_packet(now, from, session, &packet, bytes.len());
            }
            None => self.neighbours.counts.bump("packet unreadable"),
        }
    }

    fn handle_session_packet(&mut self, now: Time, from: Key, session: SessionId, packet: &Packet<'_>, length: usize) {
        let Some(link) = self.neighbours.links.by_session(&from, session) else {
            // A new parent's first segments may overtake its welcome. But this peer may go on asking for ever, while the
            // other waits for it as its own parent.
            let is_stalled =
                matches!(packet, Packet::Segment(Segment { data: Some(Data { urgency: Urgency::Stalled, .. }), .. }));
            // The session may also be a twin's, whose turn it is.
            if is_stalled || !self.upkeep.handshake.has_asked(from) && !self.has_twin() {
                self.neighbours.send_control(from, &Control::Reset { session: session.at_the_other_end() });
            }
            return;
        };
        let (id, health) = (link.id, link.health());
        let (access, had_discarded) = (link.access, link.session.has_discarded());
        if matches!(packet, Packet::Segment(segment) if link.session.is_outrun_by(segment)) {
            self.neighbours.events.extend((access == ReadAccess::Full).then_some(Event::Reverted(from)));
            return self.drop_link(now, id);
        }
        let mut for_us = SmallVec::<[(Lane, Vec<u8>); 2]>::new();
        let mut watch = Some(&mut self.watch).filter(|_| link.peer.is_some() && !link.session.is_local());
        let deliver = &mut |lane, bytes: Vec<u8>| match lane {
            Lane::Payload(channel) => {
                watch.iter_mut().for_each(|watch| watch.count_received(bytes.len()));
                self.neighbours.events.push_back(Event::Message { link: id, channel, bytes });
            }
            Lane::Routed | Lane::Tree | Lane::Background if access == ReadAccess::Full => for_us.push((lane, bytes)),
            Lane::Routed | Lane::Tree | Lane::Background => {}
        };
        let reader = &mut Reader { access, deliver };
        link.session.count_received(length);
        let mut result = match packet {
            Packet::Segment(segment) => link.session.receive(now, segment, reader),
            Packet::Bare(bare) => link.session.receive_bare(now, bare, reader),
            Packet::Parity(parity) => link.session.repair(now, parity, reader).map(|filled| {
                if filled {
                    self.neighbours.counts.bump("packet rebuilt from a parity")
                }
            }),
            Packet::Control(_) => unreachable!("a control packet belongs to no session"),
        };
        if link.session.has_discarded() && !had_discarded {
            self.neighbours.counts.bump("untrusted key read no further");
        }
        let lateness = link.lateness();
        if link.health() != health {
            self.neighbours.note_reshaped();
        }
        self.neighbours.note_lateness(lateness);
        for (lane, bytes) in for_us {
            result = result.and_then(|()| match lane {
                Lane::Tree => self.upkeep.handle_news(now, &mut self.neighbours, id, &bytes),
                Lane::Background => self.neighbours.links.get_mut(id).map_or(Ok(()), |link| {
                    self.background.hear(pieces::Pipe::of(session, id), link.background.get_or_insert_default(), bytes)
                }),
                _ => routing::receive(&mut self.neighbours, id, bytes),
            });
        }
        if result.is_err() {
            self.drop_link(now, id);
        }
    }

    /// The transport knows that this peer's process is gone.
    pub fn handle_reset(&mut self, now: Time, from: Key) {
        if let Some(link) = self.neighbours.links.by_key(&from) {
            self.neighbours.end_link(link.id);
            self.neighbours.refresh_branch(now);
        }
    }

    /// This machine is on another network. Each idle link is probed, and not left until its next keepalive.
    pub fn handle_move(&mut self, now: Time) {
        self.neighbours.links.iter_mut().for_each(|link| link.session.doubt(now));
    }

    /// While it is silent, it deals only with peers at its own site.
    pub fn set_silent(&mut self, now: Time, is_silent: bool) {
        if is_silent {
            self.neighbours.fall_silent();
            self.neighbours.refresh_branch(now);
        } else if std::mem::take(&mut self.neighbours.is_silent) {
            self.neighbours.visitors.clear();
            self.upkeep.start_afresh(now, &mut self.neighbours);
        }
    }

    /// Ends a link whose other end sent garbage.
    pub fn drop_link(&mut self, now: Time, link: LinkId) {
        if let Some(key) = self.neighbours.links.get(link).map(|link| link.key) {
            self.neighbours.counts.bump("link dropped for garbage");
            self.neighbours.end_link(link);
            self.upkeep.ignore(now, &mut self.neighbours, key);
        }
    }

    /// Ends a link that does not suit the folders at its ends. No offer of the other end is taken for a `pause`.
    pub fn leave_link(&mut self, now: Time, link: LinkId, pause: Duration) {
        if let Some(key) = self.neighbours.links.get(link).map(|link| link.key) {
            self.neighbours.end_link(link);
            self.upkeep.ignore(now + pause, &mut self.neighbours, key);
            self.neighbours.upkeep_at = now;
        }
    }

    /// A link has shown that this peer has another history, and ends. If `theirs` is where its ledger ends, it is told so.
    pub(crate) fn note_fork(&mut self, key: Key, theirs: Option<Bookmark>) {
        upkeep::note_fork(&mut self.neighbours, key);
        // Last, since an untrusted key is sent only one such packet in a turn.
        theirs.into_iter().for_each(|theirs| self.neighbours.send_control(key, &Control::Forked(theirs)));
    }

    /// Runs the timers that are due.
    pub fn advance(&mut self, now: Time) {
        self.lag.note_due(now);
        if now >= self.neighbours.links.due_at() {
            let mut has_changed = false;
            for link in self.neighbours.links.due(now) {
                let health = link.health();
                link.session.advance(now, &mut self.neighbours.counts);
                has_changed |= link.health() != health;
                if link.has_wanted_room() {
                    link.wants_room = None;
                }
            }
            if has_changed {
                self.neighbours.note_reshaped();
            }
        }
        self.watch.keep(now, &mut self.neighbours);
        if now >= self.neighbours.upkeep_at {
            self.upkeep.run(now, &mut self.neighbours);
        }
    }

    /// What has happened, in order.
    pub fn next_event(&mut self) -> Option<Event> {
        self.neighbours.events.pop_front()
    }

    /// Reliable and ordered. Any message is accepted, so it is the caller that keeps the queue short, by heeding
    /// [`Self::room`] or [`Self::is_congested`]. A link that is down swallows it.
    pub fn send(&mut self, link: LinkId, channel: Channel, bytes: Vec<u8>) {
        if let Some(link) = self.neighbours.links.get_mut(link) {
            let until = self.neighbours.may_wait_until;
            link.session.send_by(until, Lane::Payload(channel), &bytes, &mut self.neighbours.traffic);
        }
    }

    /// On a metered link, whatever `send` sends or routes may wait until then for a packet to ride on. With
    /// [`Time::NEVER`] it leaves with the next keepalive at the latest. On another link it waits only for a moment, if that is busy.
    pub fn unhurried<T>(&mut self, until: Time, send: impl FnOnce(&mut Network) -> T) -> T {
        let outer = std::mem::replace(&mut self.neighbours.may_wait_until, until);
        let sent = send(self);
        self.neighbours.may_wait_until = outer;
        sent
    }

    /// Whether a packet is about to leave on this link, so that more can go at no cost in headers.
    pub fn is_sending(&self, now: Time, link: LinkId) -> bool {
        self.neighbours.links.get(link).is_some_and(|link| link.session.is_sending(now))
    }

    /// Whether it is a metered link between members, with only one site beneath it. A relay's link would hold up others.
    pub fn is_metered_leaf(&self, link: LinkId) -> bool {
        self.neighbours.links.get(link).is_some_and(|link| {
            let relays = if link.upward { self.neighbours.branch.spans_sites() } else { link.relays };
            link.session.is_metered() && !relays && link.peer.is_some() && self.neighbours.topology.me().is_some()
        })
    }

    /// Whether the roster has this peer's site as metered.
    pub fn is_metered(&self) -> bool {
        self.neighbours.topology.is_metered()
    }

    /// When its last packet came.
    pub fn heard_at(&self, link: LinkId) -> Time {
        self.neighbours.links.get(link).map_or(Time::default(), |link| link.session.heard_at())
    }

    /// Pings the other end, whose answer brings all that it has held back.
    pub fn ping(&mut self, now: Time, link: LinkId) {
        self.neighbours.links.get_mut(link).into_iter().for_each(|link| link.session.doubt(now));
    }

    /// Bytes worth queueing now: none while a fifth of a second's worth is waiting, or the other end is silent.
    pub fn room(&self, link: LinkId, channel: Channel) -> usize {
        self.neighbours.links.get(link).map_or(0, |link| self.neighbours.links.room(link, channel))
    }

    /// So much is waiting that a message which can be sent later should not join it.
    pub fn is_congested(&self, link: LinkId) -> bool {
        self.neighbours.links.get(link).is_some_and(|link| link.session.is_congested())
    }

    /// Says since when something has been crossing this link in many messages, which would have to begin again on
    /// another link. Of single messages the network knows by itself.
    pub fn set_transfer(&mut self, link: LinkId, since: Option<Time>) {
        if self.neighbours.links.get(link).is_some_and(|link| link.session.transfer_since != since) {
            self.neighbours.links.get_mut(link).expect("it was just found").session.transfer_since = since;
        }
    }

    /// Makes the deadline come, once, when that channel has room. The live one has whenever the other has.
    pub fn wake_on_room(&mut self, link: LinkId, channel: Channel) {
        if self.neighbours.links.get(link).is_some_and(|link| link.wants_room != Some(channel)) {
            self.neighbours.links.get_mut(link).expect("it was just found").wants_room = Some(channel);
        }
    }

    /// Whether the link is up, and its other end answers.
    pub fn is_alive(&self, link: LinkId) -> bool {
        self.neighbours.links.get(link).is_some_and(|link| !link.session.is_stalled())
    }

    /// What it was last found to carry, or else what it is expected to.
    pub fn rate_kbit(&self, link: LinkId) -> u32 {
        self.neighbours.links.get(link).map_or(0, |link| (link.session.capacity() / 125) as u32)
    }

    /// The same, but no more than its part of this site's uplink, while other links are busy too.
    pub fn share_kbit(&self, link: LinkId) -> u32 {
        let links = &self.neighbours.links;
        links.get(link).map_or(0, |it| (it.session.capacity().min(links.share_of(it, Channel::Live)) / 125) as u32)
    }

    /// The least that a link to a member is taken to carry, and no more than an ordinary ship's rate.
    pub fn thinnest_kbit(&self) -> u32 {
        let rates = self.neighbours.links.iter().filter(|link| link.peer.is_some()).map(|link| link.session.capacity());
        rates.map(|rate| (rate / 125) as u32).fold(ASSUMED_KBIT, u32::min)
    }

    /// What this site's uplink has been found to be, if the roster had it wrong.
    pub fn uplink(&self) -> Option<Uplink> {
        self.upkeep.gauge.finding
    }

    /// The stretch of that channel's bytes that is not known to have arrived. Whatever has is ahead of all that is sent
    /// from now on.
    pub fn undelivered(&self, link: LinkId, channel: Channel) -> Range<u64> {
        self.neighbours.links.get(link).map_or(0..0, |link| link.session.undelivered(channel))
    }

    /// The next hop towards the root. `None` at the root, for a guest, and while the parent is silent.
    pub fn parent(&self) -> Option<PeerId> {
        self.neighbours.branch.lineage().path.iter().nth_back(1).copied()
    }

    /// Whether this link leads towards the root of a crew's tree.
    pub fn is_crews_uplink(&self, link: LinkId) -> bool {
        self.upkeep.crew.link == Some(link)
    }

    /// The members in this peer's tree, itself included, and not counting those behind a silent link.
    pub fn contact(&self) -> &PeerSet {
        self.neighbours.branch.contact()
    }

    /// Whether a link among those leaves this site, by what its ends say of their own sites.
    pub fn has_way_out(&self) -> bool {
        self.neighbours.links.iter().any(links::Link::leads_out)
    }

    /// Whether those include a majority of the voters.
    pub fn has_quorum(&self) -> bool {
        self.neighbours.branch.lineage().has_quorum
    }

    /// Whether that peer says that it has been retired or revoked, which the roster does not.
    pub fn says_it_is_expelled(&self, key: &Key) -> bool {
        let is_in_contact = self.neighbours.topology.member(key).is_some_and(|it| self.contact().contains(it.id));
        self.upkeep.expelled.contains(key) && !is_in_contact
    }

    /// Whether that member lacks folders, by the roster or by its own word.
    pub fn is_partial(&self, key: &Key) -> bool {
        self.upkeep.partial.contains(key) || self.neighbours.topology.member(key).is_some_and(|it| it.is_partial)
    }

    /// Whether it sends nothing to other sites.
    pub fn is_silent(&self) -> bool {
        self.neighbours.is_silent
    }

    /// Whether a neighbour has seen another process with this peer's key, since this one started.
    pub fn has_twin(&self) -> bool {
        self.upkeep.handshake.twins.is_noticed()
    }

    /// How much later than in a sound fleet a neighbour's answer may be heard, because either end is overloaded.
    pub fn lag(&self) -> Duration {
        self.neighbours.worst_lag()
    }

    /// Sends a message to any member by way of the tree. It is dropped if the way is blocked.
    pub fn route(&mut self, to: PeerId, bytes: Vec<u8>) {
        routing::send(&mut self.neighbours, to, bytes);
    }

    /// Hands out the packets that may leave now, and ends the turn.
    pub fn transmit(&mut self, now: Time, mut out: impl FnMut(Key, Vec<u8>)) {
        self.turn.observe(self.lag.end_turn(now));
        self.neighbours.set_own_lag(self.lag.allowance(), self.lag.has_recovered(now));
        self.neighbours.slowness.note(now, self.lag());
        if !self.neighbours.controls.is_empty() {
            self.neighbours.controls.drain(..).for_each(|(key, packet)| out(key, packet));
        }
        if now >= self.neighbours.links.due_at() {
            self.neighbours.links.transmit(now, self.turn, &mut self.neighbours.traffic, &mut out);
        }
        self.lag.note_due(self.deadline().max(now));
    }

    /// When to call again if no input comes.
    pub fn deadline(&self) -> Time {
        let is_waiting = !self.neighbours.controls.is_empty() || !self.neighbours.events.is_empty();
        if is_waiting { Time::default() } else { self.neighbours.upkeep_at.min(self.neighbours.links.due_at()) }
    }

    /// Says goodbye, so that neighbours look elsewhere at once.
    pub fn close(&mut self, mut out: impl FnMut(Key, Vec<u8>)) {
        let links: Vec<LinkId> = self.neighbours.links.iter().map(|link| link.id).collect();
        self.neighbours.controls.clear();
        links.into_iter().for_each(|id| self.neighbours.end_link(id));
        self.neighbours.controls.drain(..).for_each(|(key, packet)| out(key, packet));
    }

    /// The state of each link, for people to read.
    pub fn links(&self, now: Time) -> Vec<LinkStatus> {
        let status = |link: &links::Link| LinkStatus {
            link: link.id,
            key: link.key,
            peer: link.peer,
            is_stranger: self.upkeep.handshake.guests.is_stranger(&self.neighbours.topology, link),
            local: link.session.is_local(),
            upward: link.upward,
            alive: !link.session.is_stalled(),
            silent_for: now - link.session.heard_at(),
            rtt: link.session.rtt(),
            rate_kbit: self.rate_kbit(link.id),
            queued_bytes: link.session.queued_bytes(),
            sent_bytes: link.session.sent_bytes(),
            received_bytes: link.session.received_bytes(),
        };
        self.neighbours.links.iter().map(status).collect()
    }

    /// The keys that do not seem to get what this peer sends them, whether or not it hears from them.
    pub fn unanswering(&self) -> Vec<Key> {
        let stalled = self.neighbours.links.iter().filter(|link| link.session.is_stalled()).map(|link| link.key);
        let unlinked = self.neighbours.unanswered.deaf().filter(|key| self.neighbours.links.by_key(key).is_none());
        stalled.chain(unlinked).collect()
    }

    /// What has been sent to other sites.
    pub fn traffic(&self) -> Traffic {
        self.neighbours.traffic
    }

    /// How often each rare path has run.
    pub fn counts(&self) -> impl Iterator<Item = (&'static str, u64)> + '_ {
        self.neighbours.counts.iter()
    }

    /// Panics if the links disagree with the roster or with each other. It is slow, and meant for tests.
    pub fn check_invariants(&self) {
        self.neighbours.check_invariants();
        self.watch.check_invariants(&self.neighbours);
    }
}

/// This peer has no roster yet, and its host says that these members are at its site.
pub(crate) fn seek_shipmates(network: &mut Network, now: Time, mates: Vec<Profile>) {
    network.upkeep.shipmates = Shipmates::named(now, &mut network.neighbours, mates);
}

/// The members at this peer's site that its host has named, before it had a roster. The driver must be able to dial them.
pub fn named_shipmates(network: &Network) -> &[Profile] {
    &network.upkeep.shipmates.profiles
}

/// Sends an encoded [`Revocation`](crate::ledger::Revocation) across a fork, unless that key is out for good.
pub(crate) fn show_revocation(network: &mut Network, key: Key, encoded: &[u8]) {
    const PART_BYTES: usize = 900;
    if network.neighbours.topology.trusts(&key) {
        for (number, part) in encoded.chunks(PART_BYTES).enumerate() {
            network.neighbours.send_control(key, &Control::Revoked { offset: number * PART_BYTES, bytes: part.into() });
        }
    }
}

/// Deals with these keys no more, and again with all others.
pub(crate) fn shun(network: &mut Network, now: Time, keys: Vec<Key>) {
    keys.iter().for_each(|&key| network.handle_reset(now, key));
    network.neighbours.shunned = keys;
}

/// From now on, counts that part of each routed message that leaves the site.
pub(crate) fn count_signatures(network: &mut Network, measure: fn(&[u8]) -> usize) {
    network.neighbours.signature_bytes = Some(measure);
}

/// Whether it joins two sites outside the tree.
pub fn is_side_link(network: &Network, link: LinkId) -> bool {
    network.neighbours.links.get(link).is_some_and(|link| link.side.is_some())
}

/// Whether the load has outrun every tree that branches, or the fleet is still catching up from that.
pub fn is_strained(network: &Network) -> bool {
    network.neighbours.topology.survey().is_strained
}

/// The members that are behind, by their rows. Call it whenever the ledger changes.
pub(crate) fn set_laggards(network: &mut Network, laggards: PeerSet) {
    network.watch.laggards = laggards;
}

/// Whether either end's site is metered.
pub fn is_metered_link(network: &Network, link: LinkId) -> bool {
    network.neighbours.links.get(link).is_some_and(|link| link.session.is_metered())
}

/// Of this peer's tree. `None` for a guest.
pub fn root(network: &Network) -> Option<PeerId> {
    network.neighbours.branch.lineage().path.first().copied()
}

/// The most that this peer or any that it hears has lately been late, also if their link has failed since.
pub fn slowness(network: &Network, now: Time) -> Duration {
    network.neighbours.slowness.at(now).max(network.lag())
}

/// Whether some other site is beneath this peer in its tree.
pub fn spans_sites(network: &Network) -> bool {
    network.neighbours.branch.spans_sites()
}

/// How late this peer's own turns run, until it keeps time again.
pub fn own_lag(network: &Network) -> Duration {
    network.neighbours.present_lag()
}

/// For a turn whose packets must wait. If that lasts, it says so to the members that are waiting for one.
pub fn tell_late(network: &mut Network, now: Time, mut out: impl FnMut(Key, Vec<u8>)) {
    let Some(late) = network.lag.excuse(now) else { return };
    let Neighbours { links, controls, topology, .. } = &network.neighbours;
    let waiting = BTreeSet::from_iter(links.iter().map(|link| link.key).chain(controls.iter().map(|it| it.0)));
    let members = waiting.into_iter().filter(|key| topology.member(key).is_some());
    members.for_each(|key| out(key, Control::Late(late).encode()));
}

/// See [`suppliers::seek`].
pub(crate) fn seek_suppliers(network: &mut Network, now: Time) -> bool {
    suppliers::seek(&mut network.upkeep.suppliers, now, &mut network.neighbours)
}

/// See [`suppliers::found`].
pub(crate) fn found_suppliers(network: &Network) -> Option<(Vec<LinkId>, Vec<LinkId>)> {
    suppliers::found(&network.upkeep.suppliers, &network.neighbours)
        .filter(|_| network.upkeep.handshake.joining().is_none())
}

/// Whether either end has opened it to catch up.
pub(crate) fn is_supply_link(network: &Network, link: LinkId) -> bool {
    network.neighbours.links.get(link).is_some_and(suppliers::is_supply)
}

/// Does nothing to a link that has ended already.
pub(crate) fn end_supply_link(network: &mut Network, link: LinkId) {
    network.neighbours.end_link(link);
}
