//! The transport on this machine's network: a UDP socket, tunnels where that does not pass, and multicast DNS.

mod mdns;
mod proxy;
mod tunnels;
mod udp;

use crate::folder::Settings;
use crate::transport::{Event, Secret, Transport, TunnelId, WIRE_FORMAT};
use anyhow::Result;
use mdns::Mdns;
use socket2::{Domain, Socket, Type};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Instant;
use tunnels::{Report, Tunnels};
use udp::Udp;

/// A flood must not keep the peer from committing, or its clients from being served.
const DATAGRAMS_PER_TURN: usize = 512;

pub struct Wire {
    pub transport: Transport,
    pub traffic: Traffic,
    udp: Udp,
    tunnels: Tunnels,
    mdns: Option<Mdns>,
    /// The addresses of the interfaces that were up, when last looked at.
    own_addresses: Vec<IpAddr>,
}

/// Datagrams' payloads, to and from anyone.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl Wire {
    pub fn open(secret: &Secret, settings: &Settings, clock_scale: f64) -> Result<Wire> {
        let udp = Udp::bind(settings.listen)?;
        let wants_mdns = settings.mdns && !udp.address.ip().is_loopback();
        let mdns = wants_mdns.then(|| Mdns::start(&secret.key(), udp.address)).transpose();
        Ok(Wire {
            transport: Transport::new(secret, WIRE_FORMAT, clock_scale)?,
            traffic: Traffic::default(),
            tunnels: Tunnels::open(secret, settings, udp.address)?,
            mdns: mdns.inspect_err(|error| tracing::warn!(%error, "cannot use multicast DNS")).unwrap_or_default(),
            udp,
            own_addresses: own_addresses(),
        })
    }

    pub fn address(&self) -> SocketAddr {
        self.udp.address
    }

    /// Returns once there may be something to receive.
    pub async fn readable(&mut self) {
        tokio::select! {
            () = self.udp.readable() => {}
            () = self.tunnels.readable() => {}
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
            self.traffic.received_bytes += len as u64;
            if TunnelId::at(from.remote).is_none() {
                self.transport.handle_datagram(now, from, &buffer[..len]);
                take_events(&mut self.transport, arrived);
            }
        }
        for _ in 0..DATAGRAMS_PER_TURN {
            let Some(report) = self.tunnels.next_report() else { break };
            self.take_report(now, report);
        }
        while let Some((prefix, addresses)) = self.mdns.as_mut().and_then(Mdns::next_sighting) {
            self.transport.note_sighting(prefix, addresses);
        }
        self.transport.advance(now);
        take_events(&mut self.transport, now);
        events
    }

    fn take_report(&mut self, now: Instant, report: Report) {
        match report {
            Report::Incoming(stream, host) => self.tunnels.serve(self.transport.accept_tunnel(now, host), stream),
            Report::Open(id) => self.transport.note_tunnel_open(now, id),
            Report::Datagram(id, bytes) if self.tunnels.is_open(id) => {
                self.traffic.received_bytes += bytes.len() as u64;
                self.transport.handle_datagram(now, id.address().into(), &bytes);
            }
            Report::Datagram(..) => {}
            Report::Ended(id, why) => self.transport.close_tunnel(id, why),
        }
    }

    /// What the kernel or a tunnel will not take at once is lost, like any packet.
    pub fn flush(&mut self) {
        while let Some((to, bytes)) = self.transport.next_datagram() {
            let len = bytes.len() as u64;
            let sent = match TunnelId::at(to.remote) {
                Some(id) => self.tunnels.send(id, bytes),
                None => self.udp.send(to, &bytes),
            };
            match sent {
                Ok(()) => self.traffic.sent_bytes += len,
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
        !self.address().ip().is_loopback()
            && std::mem::replace(&mut self.own_addresses, own_addresses()) != self.own_addresses
    }
}

fn own_addresses() -> Vec<IpAddr> {
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default().into_iter();
    interfaces.filter(|it| it.is_oper_up()).map(|it| it.ip()).collect()
}

/// A socket that does not block. At `[::]` it serves both families, or IPv4 alone on a machine that has nothing else.
fn bind(address: SocketAddr, kind: Type) -> io::Result<Socket> {
    let bound = Socket::new(Domain::for_address(address), kind, None).and_then(|socket| {
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_reuse_address(kind == Type::STREAM)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into()).map(|()| socket)
    });
    let lacks_ipv6 = |error: &io::Error| matches!(error.raw_os_error(), Some(libc::EAFNOSUPPORT | libc::EADDRNOTAVAIL));
    match bound {
        Err(error) if address.ip() == Ipv6Addr::UNSPECIFIED && lacks_ipv6(&error) => {
            bind((Ipv4Addr::UNSPECIFIED, address.port()).into(), kind)
        }
        bound => bound,
    }
}

/// An error as a clause, without its number.
fn in_words(error: &dyn std::error::Error) -> String {
    let text = error.to_string();
    let text = text.split(" (os error").next().unwrap_or_default();
    let mut letters = text.chars();
    letters.next().into_iter().flat_map(char::to_lowercase).chain(letters).collect()
}
