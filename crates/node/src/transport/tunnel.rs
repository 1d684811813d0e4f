//! Where UDP does not pass, QUIC's datagrams go through a tunnel: a TLS stream on TCP.
//!
//! A tunnel is only another wire. The same handshake runs inside it, so it proves the same, and strangers meet the same
//! limits. QUIC knows the other end by a socket address, so each tunnel is given one from a range that no network uses.

use super::attempt::{Attempt, Carrier, Outcome};
use driftline_protocol::identity::Key;
use std::cmp::Reverse;
use std::collections::{HashMap, HashSet, VecDeque};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

/// The first sixteen bits of every tunnel's address. The IETF has set `100::/8` aside.
const RESERVED_PREFIX: u16 = 0x100;
/// Tunnels that others have opened, and in which no key has been proved. Beyond this many, one is closed.
pub const MAX_UNPROVEN_TUNNELS: usize = 128;

/// Names a tunnel, and stands for its other end's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TunnelId(Ipv6Addr);

impl TunnelId {
    /// The first half of the address follows from the real host, so that a crowd of tunnels from one counts as one host.
    pub(super) fn new(host: IpAddr, number: u64) -> TunnelId {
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

    pub(super) fn host(self) -> u128 {
        self.0.to_bits() >> 64
    }

    /// A newer tunnel has a higher one.
    fn number(self) -> u64 {
        self.0.to_bits() as u64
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

/// The tunnels that are open or being opened.
#[derive(Default)]
pub struct Tunnels {
    open: HashMap<TunnelId, Tunnel>,
    made: u64,
    pub orders: VecDeque<TunnelOrder>,
}

struct Tunnel {
    since: Instant,
    /// Whom we dialled, and where. None if the other end opened it.
    dialled: Option<(Key, String)>,
}

/// A connection with a proven key, as far as tunnels are concerned.
pub struct Way {
    pub key: Key,
    pub tunnel: Option<TunnelId>,
    pub heard: Instant,
    /// Only then does the other end have it too.
    pub is_settled: bool,
}

impl Tunnels {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn all(&self) -> Vec<TunnelId> {
        self.open.keys().copied().collect()
    }

    pub fn dialled(&self, id: TunnelId) -> Option<&(Key, String)> {
        self.open.get(&id)?.dialled.as_ref()
    }

    /// The try that opened it, if it is ours.
    pub fn as_connected(&self, id: TunnelId) -> Option<Attempt> {
        let Tunnel { since, dialled } = self.open.get(&id)?;
        let (key, address) = dialled.clone()?;
        Some(Attempt { key, address, carrier: Carrier::Tcp, at: *since, outcome: Outcome::Connected })
    }

    /// Whether no newer tunnel has been dialled to the same place.
    pub fn is_latest_try(&self, id: TunnelId) -> bool {
        !self.open.keys().any(|other| other.number() > id.number() && self.dialled(*other) == self.dialled(id))
    }

    pub fn dial(&mut self, now: Instant, key: Key, address: String) {
        let id = self.add(Ipv4Addr::UNSPECIFIED.into(), Tunnel { since: now, dialled: Some((key, address.clone())) });
        self.orders.push_back(TunnelOrder::Open(id, key, address));
    }

    pub fn accept(&mut self, now: Instant, host: IpAddr) -> TunnelId {
        self.add(host, Tunnel { since: now, dialled: None })
    }

    fn add(&mut self, host: IpAddr, tunnel: Tunnel) -> TunnelId {
        self.made += 1;
        let id = TunnelId::new(host, self.made);
        self.open.insert(id, tunnel);
        id
    }

    pub fn close(&mut self, id: TunnelId) {
        self.orders.extend(self.open.remove(&id).map(|_| TunnelOrder::Close(id)));
    }

    /// If too many that others opened have yet to prove a key, the oldest at the most crowded host.
    pub fn one_too_many(&self, ways: &[Way]) -> Option<TunnelId> {
        let in_use = in_use(ways);
        let unproven = self.open.iter().filter(|(id, tunnel)| tunnel.dialled.is_none() && !in_use.contains(id));
        let unproven: Vec<_> = unproven.map(|(id, _)| *id).collect();
        let mut crowds = HashMap::<_, usize>::new();
        unproven.iter().for_each(|id| *crowds.entry(id.host()).or_default() += 1);
        let oldest = unproven.iter().max_by_key(|id| (crowds[&id.host()], Reverse(id.number())));
        oldest.copied().filter(|_| unproven.len() > MAX_UNPROVEN_TUNNELS)
    }

    /// Those that have carried no connection for so long, and those of ours that UDP or another of ours has replaced.
    pub fn needless(&self, now: Instant, patience: Duration, ways: &[Way]) -> Vec<TunnelId> {
        let in_use = in_use(ways);
        let is_needless = |id: &TunnelId, tunnel: &Tunnel| {
            let is_better = |other: TunnelId| {
                self.dialled(other).is_some() && (other.number() > id.number() || !in_use.contains(id))
            };
            let replaces = |way: &Way| way.is_settled && way.heard > tunnel.since && way.tunnel.is_none_or(is_better);
            let is_replaced = |(key, _): &(Key, String)| ways.iter().any(|way| way.key == *key && replaces(way));
            tunnel.dialled.as_ref().is_some_and(is_replaced) || (!in_use.contains(id) && now - tunnel.since > patience)
        };
        self.open.iter().filter(|(id, tunnel)| is_needless(id, tunnel)).map(|(id, _)| *id).collect()
    }
}

fn in_use(ways: &[Way]) -> HashSet<TunnelId> {
    ways.iter().filter_map(|way| way.tunnel).collect()
}
