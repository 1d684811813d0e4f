//! How one site's events are scheduled, and its packets sent.

use super::World;
use super::event_queue::{EventQueue, Stamp};
use super::probes::Probe;
use crate::link;
use driftline_links::{Fabric, Hop};
use driftline_protocol::time::Time;
use rand::Rng;

/// What QUIC adds to each datagram: a short header with its connection id and packet number, a frame header, an
/// authentication tag, and a share of its acknowledgements.
pub const QUIC_BYTES: usize = 35;

pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub bytes: Vec<u8>,
}

/// A `peer` is a number in the layout.
pub enum Event {
    /// It reached the core one latency ago, and now takes its turn on this site's link.
    Descends(Packet),
    Arrives(Packet),
    /// A sampled pair reaches its receiver, ahead of the edit.
    Probe(Box<Probe>),
    /// The place of a cue in the timeline.
    Cue(usize),
    /// The place of a run among this site's.
    Run(usize),
    Keystroke {
        peer: usize,
        run: usize,
    },
    Reopen {
        peer: usize,
    },
    Audit {
        peer: usize,
        doc: usize,
    },
    Sample,
    Weigh,
    LoadEnds,
    RestBegins,
    AskReach,
    FollowReturn {
        peer: usize,
    },
}

/// An event for another site.
pub struct RemoteEvent {
    pub site: usize,
    pub at: Time,
    pub stamp: Stamp,
    pub event: Event,
}

pub struct SiteNetwork<'w> {
    world: &'w World,
    site: usize,
    /// Each site has the whole model, and uses its own link in it.
    pub fabric: Fabric,
    pub event_queue: EventQueue<Event>,
    pub outbox: Vec<RemoteEvent>,
    stamp: Stamp,
}

impl<'w> SiteNetwork<'w> {
    pub fn new(world: &'w World, site: usize) -> SiteNetwork<'w> {
        let fabric = SiteNetwork::fresh_fabric(world, site);
        SiteNetwork {
            world,
            site,
            fabric,
            event_queue: EventQueue::default(),
            outbox: Vec::new(),
            stamp: (site as u64) << 44,
        }
    }

    fn fresh_fabric(world: &World, site: usize) -> Fabric {
        link::fabric(&world.timeline.layout, crate::chance::generator(world.scenario.seed, "link", site).random())
    }

    /// Sets the clock back, and the link's counters to zero.
    pub fn rewind(&mut self, micros: u64) {
        self.fabric = SiteNetwork::fresh_fabric(self.world, self.site);
        let mut old = std::mem::take(&mut self.event_queue);
        while let Some((at, stamp, event)) = old.pop() {
            self.event_queue.add(Time { micros: at.micros - micros }, stamp, event);
        }
    }

    pub fn schedule(&mut self, at: Time, event: Event) {
        self.stamp += 1;
        self.event_queue.add(at, self.stamp, event);
    }

    pub fn send(&mut self, at: Time, packet: Packet) {
        match self.fabric.send(at.micros, packet.from, packet.to, packet.bytes.len() + QUIC_BYTES) {
            Hop::Dropped => {}
            Hop::Arrives(micros) => self.schedule(Time { micros }, Event::Arrives(packet)),
            Hop::ReachesCore(micros) => self.remote(packet.to, micros, Event::Descends(packet)),
        }
    }

    pub fn descend(&mut self, now: Time, packet: Packet) {
        let at_core = now.micros.saturating_sub(self.world.latencies_micros[self.site]);
        if let Some(micros) = self.fabric.descend(at_core, packet.to, packet.bytes.len() + QUIC_BYTES) {
            self.schedule(Time { micros }.max(now), Event::Arrives(packet));
        }
    }

    /// Goes as fast as the links' latency allows, which no packet can beat.
    pub fn send_probe(&mut self, now: Time, probe: Probe) {
        let receiver = probe.pair.receiver;
        if self.fabric.site_of(receiver) == self.site {
            self.schedule(now, Event::Probe(Box::new(probe)));
        } else {
            self.remote(receiver, now.micros + self.world.latencies_micros[self.site], Event::Probe(Box::new(probe)));
        }
    }

    fn remote(&mut self, peer: usize, at_core_micros: u64, event: Event) {
        let site = self.fabric.site_of(peer);
        let at = Time { micros: at_core_micros + self.world.latencies_micros[site].max(1) };
        self.stamp += 1;
        self.outbox.push(RemoteEvent { site, at, stamp: self.stamp, event });
    }
}
