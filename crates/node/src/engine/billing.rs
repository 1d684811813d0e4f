//! Keeps the [`Bill`], and has the peer and the transport do as it says.

use super::clock::Clock;
use super::supervisor::Supervisor;
use crate::bill::{Bill, Contact, Files, Gossip, Order, Silence};
use crate::folder::{Folder, Settings};
use crate::transport::Transport;
use driftline_protocol::api::State;
use driftline_protocol::identity::Key;
use driftline_protocol::network::MAX_PACKET_BYTES;
use driftline_protocol::time::Time;
use driftline_protocol::{Folders, Inspector};
use std::time::{Duration, Instant};

/// How long a silence waits for the roster to say that the site is metered. Otherwise the fleet would go on calling it.
const TIME_TO_DECLARE: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub struct Billing {
    pub bill: Bill,
    /// Why the site is silent, once it is.
    pub silence: Option<Silence>,
    files: Files,
    gossip: Gossip,
    is_configured_metered: bool,
    /// The roster has the site as metered.
    is_listed_metered: bool,
    /// The council is in reach.
    can_declare: bool,
    /// Since when the bill has asked for silence.
    asked_since: Option<Time>,
    /// Of the transport's count.
    counted_bytes: u64,
    looks_at: Instant,
}

impl Billing {
    pub fn open(folder: &Folder, settings: &Settings, key: &Key, clock: &Clock) -> Billing {
        let mut bill = Bill::new(key, clock.now());
        let files = Files::open(folder, &settings.site, &mut bill);
        Billing {
            silence: bill.silence(clock.now(), clock.wall()),
            bill,
            files,
            gossip: Gossip::new(Instant::now()),
            is_configured_metered: settings.metered,
            is_listed_metered: false,
            can_declare: false,
            asked_since: None,
            counted_bytes: 0,
            looks_at: Instant::now(),
        }
    }

    /// What this peer's profile is to say: `metered` and `rules_revision`.
    pub fn declaration(&self) -> (bool, u64) {
        if self.is_configured_metered { (true, 0) } else { self.bill.declaration() }
    }

    pub fn has_unsaved_rules(&self) -> bool {
        !self.files.have_rules_of(&self.bill)
    }

    pub fn deadline(&self) -> Option<Instant> {
        let is_declaring = self.asked_since.is_some() && self.silence.is_none();
        self.gossip.deadline(&self.bill).into_iter().chain(is_declaring.then_some(self.looks_at)).min()
    }

    pub fn obey(&mut self, order: Order, clock: &Clock) {
        self.bill.obey(clock.now(), clock.wall(), order);
        self.looks_at = Instant::now();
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
        self.asked_since = asked.and(self.asked_since.or(Some(now)));
        let is_declaring = self.can_declare && !self.is_listed_metered && self.silence.is_none();
        let silence = asked.filter(|_| !is_declaring || self.asked_since.is_some_and(|at| now - at >= TIME_TO_DECLARE));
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
        let (mates, others): (Vec<_>, Vec<_>) = links.iter().filter(|link| link.alive).partition(|link| link.local);
        self.gossip.set_neighbours(Instant::now(), mates.iter().map(|link| link.key).collect());
        let others = Vec::from_iter(others.into_iter().filter(|link| link.peer.is_some()));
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
        self.can_declare = contact != Contact::None && network.has_quorum();
    }
}

/// A removed peer is behind nobody until it may sync, and one whose markers are yet to come holds up everyone's cleanup.
fn has_caught_up(peer: &Inspector) -> bool {
    let health = peer.health();
    let is_returning = matches!(health.state, State::Joining | State::Removed | State::Rejoining);
    health.behind == 0 && health.previews == 0 && !is_returning && !Folders(peer).awaits_chosen()
}
