//! The transport on this machine's network: a UDP socket, tunnels where that does not pass, and multicast DNS.

mod mdns;
mod proxy;
mod socket;
mod tunnels;
mod udp;

use crate::folder::Settings;
use crate::transport::{Event, Secret, Transport, TunnelId, WIRE_FORMAT};
use anyhow::Result;
use driftline_protocol::identity::Key;
use if_addrs::Interface;
use mdns::Mdns;
pub use socket::bind;
use socket::in_words;
use std::io;
use std::net::SocketAddr;
use std::time::Instant;
use tunnels::{Report, Tunnels};
use udp::Udp;

/// A flood must not keep the peer from committing, or its clients from being served.
const DATAGRAMS_PER_TURN: usize = 512;

pub struct Wire {
    pub transport: Transport,
    /// How many it has sent and received since the engine last took this count.
    pub datagrams: usize,
    udp: Udp,
    tunnels: Tunnels,
    mdns: Mdns,
    uses_mdns: bool,
    key: Key,
    /// As they were when last looked at.
    interfaces: Vec<Interface>,
}

impl Wire {
    pub fn open(secret: &Secret, settings: &Settings, clock_scale: f64) -> Result<Wire> {
        let udp = Udp::bind(settings.listen)?;
        let (key, interfaces) = (secret.key(), interfaces(udp.address));
        Ok(Wire {
            transport: Transport::new(secret, &settings.site, WIRE_FORMAT, clock_scale)?,
            tunnels: Tunnels::open(secret, settings, udp.address)?,
            mdns: Mdns::start(Instant::now(), &key, udp.address, if settings.mdns { &interfaces } else { &[] }),
            uses_mdns: settings.mdns,
            datagrams: 0,
            udp,
            key,
            interfaces,
        })
    }

    /// When [`Wire::receive`] has work, if nothing arrives.
    pub fn deadline(&self) -> Option<Instant> {
        self.transport.deadline().into_iter().chain(self.mdns.deadline()).min()
    }

    pub fn address(&self) -> SocketAddr {
        self.udp.address
    }

    /// Returns once there may be something to receive.
    pub async fn readable(&mut self) {
        tokio::select! {
            () = self.udp.readable() => {}
            () = self.tunnels.readable() => {}
            () = self.mdns.readable() => {}
        }
    }

    /// Returns each event with the moment at which the kernel got its datagram. That may be seconds ago, if the disk
    /// was slow, and the wait must not count as part of the link's round trip.
    pub fn receive(&mut self, now: Instant) -> Vec<(Instant, Event)> {
        let (mut buffer, mut events) = ([0; 2048], Vec::new());
        let mut take_events = |transport: &mut Transport, at: Instant| {
            events.extend(std::iter::from_fn(|| Some((at, transport.next_event()?))));
        };
        for _ in 0..DATAGRAMS_PER_TURN {
            let Ok((len, from, arrived)) = self.udp.receive(&mut buffer) else { break };
            self.datagrams += 1;
            if TunnelId::at(from.remote).is_none() {
                self.transport.handle_datagram(now, from, &buffer[..len]);
                take_events(&mut self.transport, arrived);
            }
        }
        for _ in 0..DATAGRAMS_PER_TURN {
            let Some(report) = self.tunnels.next_report() else { break };
            self.datagrams += 1;
            self.take_report(now, report);
        }
        for (prefix, address) in self.mdns.advance(now) {
            self.transport.note_sighting(prefix, address);
        }
        self.transport.advance(now);
        take_events(&mut self.transport, now);
        events
    }

    fn take_report(&mut self, now: Instant, report: Report) {
        match report {
            Report::Incoming(..) if self.transport.is_silent() => {}
            Report::Incoming(_, host) if !self.transport.admits_tunnel(now, host) => {}
            Report::Incoming(stream, host) => self.tunnels.serve(self.transport.accept_tunnel(now, host), stream),
            Report::Open(id) => self.transport.note_tunnel_open(now, id),
            Report::Datagram(id, bytes) if self.tunnels.is_open(id) => {
                self.transport.handle_datagram(now, id.address().into(), &bytes);
            }
            Report::Datagram(..) => {}
            Report::Ended(id, why) => self.transport.close_tunnel(id, why),
        }
    }

    /// What the kernel or a tunnel will not take at once is lost, like any packet.
    pub fn flush(&mut self) {
        while let Some((to, bytes)) = self.transport.next_datagram() {
            self.datagrams += 1;
            let sent = match TunnelId::at(to.remote) {
                Some(id) => self.tunnels.send(id, bytes),
                None => self.udp.send(to, &bytes),
            };
            match sent {
                Ok(()) => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => self.transport.note_unsendable(to.remote, in_words(&error)),
            }
        }
        while let Some(order) = self.transport.next_tunnel_order() {
            self.tunnels.obey(order);
        }
    }

    /// Whether this machine has gained or lost an address since the last call.
    pub fn has_moved(&mut self) -> bool {
        let interfaces = interfaces(self.address());
        std::mem::replace(&mut self.interfaces, interfaces) != self.interfaces
    }

    /// This machine has slept or moved, so it may be among other peers, and whatever did not work may work now.
    pub fn start_afresh(&mut self, now: Instant) {
        self.transport.start_afresh(now);
        let interfaces = if self.uses_mdns { &self.interfaces[..] } else { &[] };
        self.mdns = Mdns::start(now, &self.key, self.address(), interfaces);
    }
}

/// Those that are up. A socket on loopback has nothing to do with any.
fn interfaces(bound: SocketAddr) -> Vec<Interface> {
    let all = if bound.ip().is_loopback() { Vec::new() } else { if_addrs::get_if_addrs().unwrap_or_default() };
    all.into_iter().filter(Interface::is_oper_up).collect()
}
