//! Keeps the [`Bill`], and has the peer and the transport do as it says.

use super::clock::Clock;
use super::respite::{Errand, Respite};
use super::supervisor::Supervisor;
use crate::bill::{Bill, Contact, Files, Gossip, Order, Silence};
use crate::folder::{Contacts, Folder, Settings};
use crate::transport::Transport;
use driftline_protocol::api::State;
use driftline_protocol::identity::Key;
use driftline_protocol::network::{MAX_PACKET_BYTES, is_side_link};
use driftline_protocol::{Folders, Inspector};
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(250);

pub struct Billing {
    pub bill: Bill,
    /// Why the site is silent, once it is.
    pub silence: Option<Silence>,
    key: Key,
    files: Files,
    gossip: Gossip,
    is_configured_metered: bool,
    /// The roster has the site as metered.
    is_listed_metered: bool,
    /// The highest `rules_revision` that it has for the site.
    listed_revision: u64,
    errand: Option<Errand>,
    /// Some while the bill asks for silence.
    respite: Option<Respite>,
    /// It has started with a ticket that only the council can take. A rule that is given at this very peer ends that excuse.
    may_call_to_join: bool,
    /// Of the transport's count.
    counted_bytes: u64,
    looks_at: Instant,
}

impl Billing {
    pub fn open(folder: &Folder, settings: &Settings, contacts: &Contacts, key: &Key, clock: &Clock) -> Billing {
        let mut bill = Bill::new(key, clock.now());
        let files = Files::open(folder, &settings.site, &mut bill);
        Billing {
            silence: bill.silence(clock.now(), clock.wall()),
            bill,
            key: *key,
            files,
            gossip: Gossip::new(Instant::now()),
            is_configured_metered: settings.metered,
            is_listed_metered: false,
            listed_revision: 0,
            errand: None,
            respite: None,
            may_call_to_join: contacts.invitation.is_some() && contacts.inviter.is_none(),
            counted_bytes: 0,
            looks_at: Instant::now(),
        }
    }

    /// What this peer's profile is to say: `metered` and `rules_revision`.
    pub fn declaration(&self) -> (bool, u64) {
        match self.bill.declaration() {
            _ if self.is_configured_metered => (true, 0),
            // A laptop that has lifted more rules may never have heard of this one's.
            (true, revision) => (true, revision.max(self.listed_revision)),
            unmetered => unmetered,
        }
    }

    /// By the roster, or by what this peer is about to tell it.
    pub fn is_metered(&self) -> bool {
        self.is_listed_metered || self.declaration().0
    }

    pub fn has_unsaved_rules(&self) -> bool {
        !self.files.have_rules_of(&self.bill)
    }

    pub fn deadline(&self) -> Option<Instant> {
        let is_put_off = self.respite.is_some() && self.silence.is_none();
        self.gossip.deadline(&self.bill).into_iter().chain(is_put_off.then_some(self.looks_at)).min()
    }

    pub fn obey(&mut self, order: Order, clock: &Clock) {
        self.bill.obey(clock.now(), clock.wall(), order);
        (self.looks_at, self.may_call_to_join) = (Instant::now(), false);
    }

    /// The others at this site, by the roster.
    pub fn set_mates(&mut self, mates: Vec<Key>) {
        self.gossip.set_mates(Instant::now(), mates);
    }

    /// Takes one of the bill's own packets.
    pub fn hear(&mut self, now: Instant, from: Key, packet: &[u8], transport: &mut Transport) {
        if transport.is_mate(&from) {
            let answer = Gossip::hear(now, &mut self.bill, packet, transport.is_trusted(&from));
            answer.into_iter().for_each(|answer| transport.send(now, from, answer));
            self.looks_at = now;
        }
    }

    /// Call it before each poll, so that nothing leaves against the rules.
    pub fn enforce(&mut self, clock: &Clock, supervisor: &mut Supervisor, transport: &mut Transport) {
        let (now, wall) = (clock.now(), clock.wall());
        self.count(clock, transport);
        if Instant::now() >= self.looks_at
            && let Ok(Some(peer)) = supervisor.inspect()
        {
            self.look(clock, &peer);
        }
        let asked = self.bill.silence(now, wall);
        self.respite = asked.and(self.respite.or(Some(Respite { since: now, counted_bytes: self.counted_bytes })));
        let errand = self.errand.filter(|_| self.silence.is_none());
        let is_put_off = self.respite.zip(errand).is_some_and(|(it, errand)| it.lasts(errand, now, self.counted_bytes));
        let silence = asked.filter(|_| !is_put_off);
        if std::mem::replace(&mut self.silence, silence) != silence {
            tracing::info!(?silence, "the site's link");
        }
        let ((metered, revision), is_silent) = (self.declaration(), silence.is_some());
        let profile = &mut supervisor.config.profile;
        if (profile.metered, profile.rules_revision) != (metered, revision) {
            (profile.metered, profile.rules_revision) = (metered, revision);
            supervisor.working().into_iter().for_each(|peer| peer.set_metered(metered, revision));
        }
        if std::mem::replace(&mut supervisor.config.is_silent, is_silent) != is_silent {
            supervisor.working().into_iter().for_each(|peer| peer.set_silent(now, is_silent));
        }
        if !is_silent {
            transport.set_silent(Instant::now(), false);
        }
    }

    /// Call it after each poll, whose packets may be goodbyes.
    pub fn settle(&mut self, clock: &Clock, transport: &mut Transport) {
        let (now, wall) = (Instant::now(), clock.wall());
        transport.set_silent(now, self.silence.is_some());
        self.count(clock, transport);
        self.gossip.speak(now, wall, &mut self.bill, |to, packet| transport.send(now, to, packet));
        self.files.save(now, wall, &self.bill, self.is_listed_metered);
    }

    pub fn close(&mut self, clock: &Clock, transport: &Transport) {
        self.count(clock, transport);
        self.files.close(&self.bill);
    }

    fn count(&mut self, clock: &Clock, transport: &Transport) {
        let bytes = transport.traffic().sent_bytes + transport.traffic().received_bytes;
        self.bill.count(clock.wall(), bytes - std::mem::replace(&mut self.counted_bytes, bytes));
    }

    fn look(&mut self, clock: &Clock, peer: &Inspector) {
        self.looks_at = Instant::now() + LOOK_EVERY;
        let (network, links) = (peer.network(), peer.network().links(clock.now()));
        let (mates, mut others): (Vec<_>, Vec<_>) = links.iter().filter(|link| link.alive).partition(|link| link.local);
        self.gossip.set_neighbours(Instant::now(), mates.iter().map(|link| link.key).collect());
        others.retain(|link| link.peer.is_some() && !is_side_link(network, link.link));
        let has_sent_all = || others.iter().all(|link| link.queued_bytes < MAX_PACKET_BYTES as u64);
        let contact = match others.is_empty() {
            true if network.has_way_out() => Contact::ThroughAMate,
            true => Contact::None,
            false if self.bill.is_near_budget(clock.wall()) && has_sent_all() && has_caught_up(peer) => {
                Contact::CaughtUp
            }
            false => Contact::Busy,
        };
        self.bill.follow(clock.now(), clock.wall(), contact);
        self.is_listed_metered = network.is_metered();
        let roster = peer.ledger().map(|ledger| ledger.roster());
        let me = roster.and_then(|roster| roster.by_key(&self.key));
        if let Some((roster, me)) = roster.zip(me) {
            let here = roster.iter().filter(|it| !it.standing.is_final() && it.profile.site == me.profile.site);
            self.listed_revision = here.map(|it| it.profile.rules_revision).max().unwrap_or(0);
        }
        self.errand = if me.is_none() && self.may_call_to_join {
            Some(Errand::Joining)
        } else {
            (contact != Contact::None && network.has_quorum() && !self.is_listed_metered).then_some(Errand::Declaring)
        };
    }
}

/// A removed peer is behind nobody until it may sync, and one whose markers are yet to come holds up everyone's cleanup.
fn has_caught_up(peer: &Inspector) -> bool {
    let health = peer.health();
    let is_returning = matches!(health.state, State::Joining | State::Removed | State::Rejoining);
    health.behind == 0 && health.previews == 0 && !is_returning && !Folders(peer).awaits_chosen()
}
