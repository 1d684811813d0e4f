//! Where UDP does not pass, QUIC's datagrams go through a tunnel: a TLS stream on TCP.
//!
//! A tunnel is only another wire. The same handshake runs inside it, so it proves the same, and strangers meet the same
//! limits. QUIC knows the other end by a socket address, so each tunnel is given one from a range that no network uses.

use super::Transport;
use super::attempt::{Carrier, Outcome};
use driftline_protocol::identity::Key;
use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Instant;

/// The first sixteen bits of every tunnel's address. The IETF has set `100::/8` aside.
const RESERVED_PREFIX: u16 = 0x100;
/// Tunnels that others have opened, and in which no key has been proved. Beyond this many, one is closed.
pub const MAX_UNPROVEN_TUNNELS: usize = 128;

/// Names a tunnel, and stands for its other end's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TunnelId(Ipv6Addr);

impl TunnelId {
    /// The first half of the address follows from the real host, so that a crowd of tunnels from one counts as one host.
    fn new(host: IpAddr, number: u64) -> TunnelId {
        let host = match host.to_canonical() {
            IpAddr::V4(host) => 0xffff << 32 | u128::from(host.to_bits()),
            IpAddr::V6(host) => host.to_bits() >> 80,
        };
        TunnelId(Ipv6Addr::from_bits(u128::from(RESERVED_PREFIX) << 112 | host << 64 | u128::from(number)))
    }

    /// The tunnel that an address stands for, if any. No datagram from the network may claim to come from one.
    pub fn at(address: SocketAddr) -> Option<TunnelId> {
        match address.ip() {
            IpAddr::V6(ip) if ip.segments()[0] == RESERVED_PREFIX => Some(TunnelId(ip)),
            _ => None,
        }
    }

    /// Where its datagrams go to and come from.
    pub fn address(self) -> SocketAddr {
        (self.0, 1).into()
    }

    fn host(self) -> u128 {
        self.0.to_bits() >> 64
    }
}

pub fn carrier_of(address: SocketAddr) -> Carrier {
    TunnelId::at(address).map_or(Carrier::Udp, |_| Carrier::Tcp)
}

/// What the transport asks of whoever has the sockets.
#[derive(Debug, PartialEq, Eq)]
pub enum TunnelOrder {
    /// Open one to the holder of this key at `HOST:PORT`, and report how that went.
    Open(TunnelId, Key, String),
    /// Close it, or give up opening it. No report is wanted.
    Close(TunnelId),
}

pub struct Tunnel {
    pub since: Instant,
    /// Whom we dialled, and where. None if the other end opened it.
    pub dialled: Option<(Key, String)>,
}

impl Transport {
    /// What to do about tunnels next.
    pub fn next_tunnel_order(&mut self) -> Option<TunnelOrder> {
        self.tunnel_orders.pop_front()
    }

    /// That host is opening one. If too many have yet to prove a key, the oldest at the most crowded host is closed.
    pub fn accept_tunnel(&mut self, now: Instant, host: IpAddr) -> TunnelId {
        let id = self.add_tunnel(host, Tunnel { since: now, dialled: None });
        let in_use = self.tunnels_in_use();
        let unproven = || self.tunnels.iter().filter(|(id, tunnel)| tunnel.dialled.is_none() && !in_use.contains(id));
        if unproven().count() > MAX_UNPROVEN_TUNNELS {
            let mut crowds = HashMap::<_, usize>::new();
            unproven().for_each(|(id, _)| *crowds.entry(id.host()).or_default() += 1);
            let (&oldest, _) =
                unproven().max_by_key(|(id, _)| (crowds[&id.host()], Reverse(id.0))).expect("there are many");
            self.close_tunnel(oldest, Outcome::NoAnswer);
        }
        id
    }

    /// One that was ordered is ready for datagrams.
    pub fn note_tunnel_open(&mut self, now: Instant, id: TunnelId) {
        if let Some((key, _)) = self.tunnels.get(&id).and_then(|tunnel| tunnel.dialled.as_ref()) {
            self.connect(now, *key, id.address());
        }
    }

    /// Forgets a tunnel and the connections in it. That says nothing about the process at its other end.
    pub fn close_tunnel(&mut self, id: TunnelId, outcome: Outcome) {
        let Some(tunnel) = self.tunnels.remove(&id) else { return };
        if let Some((key, address)) = tunnel.dialled {
            tracing::debug!(?key, address, %outcome, "a tunnel has ended");
            self.dialler.note_tunnel_outcome(key, &address, outcome);
        }
        self.keep_at_most(0, |connection| connection.tunnel() == Some(id));
        self.tunnel_orders.push_back(TunnelOrder::Close(id));
    }

    pub(super) fn open_tunnel(&mut self, now: Instant, key: Key, address: String) {
        let id =
            self.add_tunnel(Ipv4Addr::UNSPECIFIED.into(), Tunnel { since: now, dialled: Some((key, address.clone())) });
        self.tunnel_orders.push_back(TunnelOrder::Open(id, key, address));
    }

    /// Closes those that carry nothing, and those of ours that UDP or a newer tunnel has replaced.
    pub(super) fn close_needless_tunnels(&mut self, now: Instant) {
        if self.tunnels.is_empty() {
            return;
        }
        // Only once it is settled does the other end have the new connection too.
        let mut ways = HashMap::<Key, Vec<_>>::new();
        for connection in self.connections.values_mut() {
            if let Some(key) = connection.key.filter(|_| connection.is_settled()) {
                ways.entry(key).or_default().push((connection.tunnel(), connection.heard));
            }
        }
        let in_use = self.tunnels_in_use();
        let is_needless = |id: &TunnelId, tunnel: &Tunnel| {
            let mut others = tunnel.dialled.iter().filter_map(|(key, _)| ways.get(key)).flatten();
            let is_better = |way: Option<TunnelId>| {
                way.is_none_or(|other| other.host() == id.host() && (other.0 > id.0 || !in_use.contains(id)))
            };
            let is_replaced = others.any(|&(way, heard)| heard > tunnel.since && is_better(way));
            is_replaced || (!in_use.contains(id) && now - tunnel.since > 2 * self.patience.handshake)
        };
        let needless: Vec<_> = self.tunnels.iter().filter(|(id, it)| is_needless(id, it)).map(|(id, _)| *id).collect();
        needless.into_iter().for_each(|id| self.close_tunnel(id, Outcome::Failed("no longer needed".into())));
    }

    fn add_tunnel(&mut self, host: IpAddr, tunnel: Tunnel) -> TunnelId {
        self.tunnels_made += 1;
        let id = TunnelId::new(host, self.tunnels_made);
        self.tunnels.insert(id, tunnel);
        id
    }

    fn tunnels_in_use(&self) -> HashSet<TunnelId> {
        self.connections.values().filter(|it| it.established).filter_map(|it| it.tunnel()).collect()
    }
}
