//! This peer's links, and the place in the tree that follows from them.
//!
//! Every link is opened and ended here, so that the caller gets exactly one [`Event::Up`] and at most one [`Event::Down`]
//! for it, and the [`Branch`] is worked out again before it is next used. Which links to have is decided above.

use super::event::{Event, LinkId};
use super::links::{Link, Links, SideLink};
use super::overlay::{Advice, Branch, NewsHeard, NewsSent, Parent, Place, Survey, Topology};
use super::queued::QueuedMail;
use super::session::{ReadAccess, Session, Terms};
use super::slowness::Slowness;
use super::traffic::Traffic;
use super::unanswered::Unanswered;
use super::wire::{Control, OVERHEAD_BYTES};
use crate::config::Config;
use crate::counts::Counts;
use crate::identity::{Key, PeerId, PeerSet};
use crate::ledger::Trail;
use crate::time::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// Control packets beyond this many between two polls are dropped. Untrusted keys can cause only a quarter of them.
const MAX_CONTROLS: usize = 1024;
/// News from above goes on naming a silent child until our own has been up the tree and back.
const CONTACT_LAGS_BY: Duration = Duration::from_secs(30);
/// The link of an untrusted key ends after this much silence. A trusted one's never does.
const UNTRUSTED_SILENCE: Duration = Duration::from_secs(300);

const MAX_VISITORS: usize = 256;
const GOODBYES: usize = 2;

/// What the other end of a link is to this peer.
#[derive(Clone, PartialEq)]
pub enum Role {
    Parent,
    Child,
    /// A removed peer that this one, removed too, has linked to.
    Crewmate,
    Side(SideLink),
}

impl Role {
    /// Whether this peer has asked for the link.
    pub fn is_sought(&self) -> bool {
        !matches!(self, Role::Child | Role::Side(SideLink { is_ours: false, .. }))
    }
}

pub struct Neighbours {
    pub topology: Topology,
    pub trail: Trail,
    /// It has met another history since its start. So it compares ledgers before it makes a link, and not only on one.
    pub is_wary: bool,
    pub links: Links,
    pub branch: Branch,
    pub unanswered: Unanswered,
    /// Edits would wait at this peer, until it has caught up.
    pub is_behind: bool,
    /// It is falling behind for want of processor time.
    /// Nothing is sent to another site, or taken from one.
    pub is_silent: bool,
    /// No packet goes to these, or is taken from them.
    pub shunned: Vec<Key>,
    /// Of a routed message. They are counted only in an observed run, since a relay must decode each for that.
    pub signature_bytes: Option<fn(&[u8]) -> usize>,
    /// Keys that have turned up at this site during the silence, though the roster does not have them here. The newest is first.
    pub visitors: VecDeque<Key>,
    parent: Option<LinkId>,
    /// The branch is out of date.
    is_reshaped: bool,
    /// When the shape of the tree next needs attention.
    pub upkeep_at: Time,
    /// The time spent on transfers that were lost with a parent, since [`Self::take_abandoned`].
    abandoned: Duration,
    untrusted_bytes: u64,
    /// How much later than a sound peer this one may answer.
    own_lag: Duration,
    /// See [`Lag::has_recovered`](super::lag::Lag::has_recovered).
    pub has_recovered: bool,
    /// The greatest [`Link::lateness`].
    worst_lag: Duration,
    pub slowness: Slowness,
    /// Until when what is sent just now may wait on a metered link. Zero, except within [`Network::unhurried`](super::Network::unhurried).
    pub may_wait_until: Time,
    pub events: VecDeque<Event>,
    pub controls: Vec<(Key, Vec<u8>)>,
    pub traffic: Traffic,
    pub counts: Counts,
}

impl Neighbours {
    pub fn new(config: &Config, now: Time) -> Neighbours {
        let topology = Topology::new(config);
        Neighbours {
            branch: Branch::new(now, &topology),
            topology,
            trail: Trail::default(),
            is_wary: false,
            links: Links::new(config.profile.caps()[0]),
            unanswered: Unanswered::default(),
            is_behind: false,
            is_silent: config.is_silent,
            shunned: Vec::new(),
            signature_bytes: None,
            visitors: VecDeque::new(),
            parent: None,
            is_reshaped: true,
            upkeep_at: now,
            abandoned: Duration::ZERO,
            untrusted_bytes: config.thresholds.limits.untrusted_bytes,
            own_lag: Duration::ZERO,
            has_recovered: false,
            worst_lag: Duration::ZERO,
            slowness: Slowness::default(),
            may_wait_until: Time::default(),
            events: VecDeque::new(),
            controls: Vec::new(),
            traffic: Traffic::default(),
            counts: Counts::default(),
        }
    }

    pub fn parent(&self) -> Option<LinkId> {
        self.parent
    }

    pub fn place(&self) -> Place<'_> {
        let parent = self.parent.and_then(|id| self.links.get(id));
        let parent = parent.map(|link| Parent {
            key: link.key,
            session: &link.session,
            is_crowded: link.advice.as_ref().is_some_and(|advice| advice.should_leave),
            has_recovered: link.has_recovered,
        });
        Place { topology: &self.topology, branch: &self.branch, parent, is_behind: self.is_behind }
    }

    pub fn remote_children(&self) -> usize {
        self.links.iter().filter(|link| link.is_remote_branch()).count()
    }

    /// Whether the uplink has as many children as it can feed. It always has a place for one that the plan gives it.
    pub fn is_full_for(&self, caller: &Key) -> bool {
        let has_enough = self.remote_children() >= self.topology.max_remote_children();
        self.relaying_mate().is_some() || (has_enough && !self.topology.is_planned_child(caller))
    }

    /// The parent, if that is at this site and can take children itself. Unless the site is a hub, only one of its peers
    /// should, since none knows how many the others have.
    fn relaying_mate(&self) -> Option<PeerId> {
        let parent = self.place().parent.filter(|parent| parent.session.is_local() && !parent.session.is_suspect())?;
        self.topology
            .member(&parent.key)
            .filter(|it| it.has_address && !it.is_partial && !self.topology.is_hub(it))
            .map(|it| it.id)
    }

    /// Whom a caller that finds this peer full should try. Callers are spread over the children that could feed one.
    pub fn referral(&self, caller: PeerId) -> Option<PeerId> {
        let children = self.links.iter().filter(|link| link.is_remote_branch());
        let relays =
            children.filter_map(|link| self.topology.member(&link.key)).filter(|it| self.topology.can_feed(it));
        let relays = Vec::from_iter(relays.map(|member| member.id));
        self.relaying_mate().or(relays.get(usize::from(caller.0) % relays.len().max(1)).copied())
    }

    /// The parent's last.
    pub fn advice(&self) -> Option<&Advice> {
        self.links.get(self.parent?)?.advice.as_ref()
    }

    pub fn follow_survey(&mut self, survey: &Survey) {
        if survey != self.topology.survey() {
            self.topology.set_survey(survey.clone());
            self.links.is_strained = survey.is_strained;
            self.note_reshaped();
        }
    }

    pub fn access_of(&self, key: &Key) -> ReadAccess {
        if self.topology.trusts(key) { ReadAccess::Full } else { ReadAccess::FirstBytes(self.untrusted_bytes) }
    }

    /// Whether this peer is silent, and that key is not known to be at its site.
    pub fn is_silent_to(&self, key: &Key) -> bool {
        self.shunned.contains(key)
            || (self.is_silent
                && !self.topology.is_at_this_site(key)
                && self.links.by_key(key).is_none()
                && !self.visitors.contains(key))
    }

    pub fn note_aboard(&mut self, key: Key) {
        if self.is_silent_to(&key) {
            self.visitors.truncate(MAX_VISITORS - 1);
            self.visitors.push_front(key);
        }
    }

    /// Ends the links with other sites. Nothing will repeat the goodbye, so it is said several times.
    pub fn fall_silent(&mut self) {
        let remote = self.links.iter().filter(|link| !link.session.is_local());
        for (id, key, session) in Vec::from_iter(remote.map(|link| (link.id, link.key, link.session.id()))) {
            self.forget_link(id);
            (0..GOODBYES).for_each(|_| self.send_control(key, &Control::Reset { session: session.at_the_other_end() }));
        }
        self.is_silent = true;
    }

    pub fn send_control(&mut self, key: Key, control: &Control) {
        if self.is_silent_to(&key) {
            return;
        }
        let is_trusted = self.topology.trusts(&key);
        if !is_trusted {
            // One of its datagrams can hold a hundred packets, and each answer would be a datagram.
            self.controls.retain(|&(to, _)| to != key);
        }
        if self.controls.len() < if is_trusted { MAX_CONTROLS } else { MAX_CONTROLS / 4 } {
            let packet = control.encode();
            if self.topology.member(&key).is_none_or(|member| !self.topology.is_mate(member)) {
                self.traffic.tree += (packet.len() + OVERHEAD_BYTES) as u64;
            }
            self.controls.push((key, packet));
        }
    }

    /// `nonce` is that of the join which asked for the link.
    pub fn open_link(&mut self, now: Time, key: Key, role: Role, nonce: u32, terms: &Terms) -> LinkId {
        let (id, upward) = (self.links.next_id(), role == Role::Parent);
        let (access, mut session) = (self.access_of(&key), Session::new(now, terms));
        session.set_access(access);
        session.set_metered(self.topology.is_metered_link(&key));
        self.links.add(Link {
            id,
            key,
            peer: self.topology.member(&key).map(|member| member.id),
            access,
            invitation: None,
            upward,
            side: if let Role::Side(side) = role { Some(side) } else { None },
            session,
            nonce,
            beneath: PeerSet::default(),
            relays: false,
            has_way_out: false,
            news_sent: NewsSent::default(),
            news_heard: NewsHeard::default(),
            advice: None,
            mail: QueuedMail::default(),
            told_lag: Default::default(),
            has_recovered: false,
            wants_room: None,
            background: None,
        });
        if upward {
            assert!(self.parent.replace(id).is_none(), "a peer has one parent");
        }
        self.events.push_back(Event::Up { link: id, key, local: terms.local, upward });
        self.note_reshaped();
        id
    }

    /// Ends a link, and tells the other end. If that is lost, its next packet gets the same reply.
    pub fn end_link(&mut self, id: LinkId) {
        if let Some(link) = self.forget_link(id) {
            self.send_control(link.key, &Control::Reset { session: link.session.id().at_the_other_end() });
        }
    }

    /// Ends a link that the other end has given up already.
    pub fn forget_link(&mut self, id: LinkId) -> Option<Box<Link>> {
        let link = self.links.remove(id)?;
        if link.upward {
            self.parent = None;
            self.abandoned += link.session.time_in_transfer();
            self.branch.set_above(None);
        }
        self.events.push_back(Event::Down { link: id });
        self.note_reshaped();
        Some(link)
    }

    /// Forgets the untrusted keys that have left. Returns when to call again.
    pub fn forget_departed(&mut self, now: Time) -> Time {
        let untrusted = self.links.iter().filter(|link| link.access != ReadAccess::Full);
        let ends = untrusted.map(|link| (link.id, link.session.heard_at() + UNTRUSTED_SILENCE));
        let (departed, staying): (Vec<_>, Vec<_>) = ends.partition(|&(_, ends_at)| now >= ends_at);
        departed.into_iter().for_each(|(id, _)| drop(self.forget_link(id)));
        staying.into_iter().map(|(_, ends_at)| ends_at).min().unwrap_or(Time::NEVER)
    }

    pub fn take_abandoned(&mut self) -> Duration {
        std::mem::take(&mut self.abandoned)
    }

    pub fn note_reshaped(&mut self) {
        (self.is_reshaped, self.upkeep_at) = (true, Time::default());
    }

    pub fn refresh_branch(&mut self, now: Time) {
        if std::mem::take(&mut self.is_reshaped) {
            self.drop_old_news(now);
            let parent = self.parent.and_then(|id| self.links.get(id)).map(|link| &link.session);
            let children = self.links.iter().filter(|link| link.is_branch());
            let children = children.map(|link| (&link.beneath, !link.session.is_local()));
            self.branch.update(now, &self.topology, parent, children);
            let contact = self.branch.contact();
            self.unanswered.retain(|key| self.topology.member(key).is_some_and(|it| !contact.contains(it.id)));
            let is_replaced = |link: &&Link| {
                let is_long_silent = link.session.is_stalled() && now - link.session.heard_at() > CONTACT_LAGS_BY;
                !link.upward && is_long_silent && link.beneath.iter().any(|peer| contact.contains(peer))
            };
            for id in self.links.iter().filter(is_replaced).map(|link| link.id).collect::<Vec<_>>() {
                self.links.get_mut(id).expect("it was just found").session.expect_little();
            }
        }
    }

    /// A link that is back from an outage proves only its neighbour to be in contact, until that has told its news again.
    pub fn drop_old_news(&mut self, now: Time) {
        for link in self.links.iter_mut() {
            let is_back = link.news_heard.follow(now, &link.session);
            let Some(neighbour) = link.peer.filter(|_| is_back) else { continue };
            if link.upward {
                self.branch.doubt_above(neighbour)
            } else {
                link.beneath = PeerSet::from_iter([neighbour])
            }
            link.ask_for_news(&mut self.traffic);
        }
    }

    pub fn own_lag(&self) -> Duration {
        self.own_lag
    }

    pub fn worst_lag(&self) -> Duration {
        self.worst_lag
    }

    pub fn present_lag(&self) -> Duration {
        if self.has_recovered { Duration::ZERO } else { self.own_lag }
    }

    pub fn set_own_lag(&mut self, lag: Duration, has_recovered: bool) {
        if lag > self.own_lag {
            self.counts.bump("lag grew");
        }
        if (self.own_lag, self.has_recovered) != (lag, has_recovered) {
            (self.own_lag, self.has_recovered) = (lag, has_recovered);
            self.spread_lag();
        }
    }

    /// Tells this peer's lag to each neighbour that has not heard it.
    pub fn spread_lag(&mut self) {
        self.links.iter_mut().for_each(|link| link.allow_for_lag(self.own_lag, self.has_recovered, &mut self.traffic));
        self.worst_lag = self.links.iter().map(Link::lateness).fold(self.own_lag, Duration::max);
    }

    /// A round trip can grow with nothing else changing.
    pub fn note_lateness(&mut self, lateness: Duration) {
        self.worst_lag = self.worst_lag.max(lateness);
    }

    /// Panics unless the links agree with the roster and with each other.
    pub fn check_invariants(&self) {
        self.links.check_invariants();
        let parents = Vec::from_iter(self.links.iter().filter(|link| link.upward).map(|link| link.id));
        assert_eq!(parents, self.parent.as_slice(), "the one upward link is the parent");
        for link in self.links.iter() {
            let member = self.topology.member(&link.key).map(|member| member.id);
            assert_eq!(link.peer, member, "a link knows its neighbour by the current roster");
            assert!(link.access == self.access_of(&link.key), "a link trusts its neighbour as the roster does");
            assert!(link.access != ReadAccess::Full || !link.session.has_discarded(), "a trusted stream is read whole");
            let is_counted = self.is_reshaped || !link.is_branch();
            assert!(
                is_counted || link.beneath.iter().all(|peer| self.branch.beneath().contains(peer)),
                "whoever is beneath a child is beneath this peer"
            );
        }
        assert!(self.controls.len() <= MAX_CONTROLS);
    }
}
