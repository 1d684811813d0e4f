//! Finding peers on the local network by multicast DNS (RFC 6762 and 6763), wherever DHCP has put them.
//!
//! A peer announces its address, its port and the first bytes of its public key, which it shows to any caller. It names
//! neither itself, nor its site, nor its fleet. What it hears are only places to try: the handshake says who is there.
//! Queries grow ever rarer, and list who need not answer, so the traffic grows with the crew and not with its square.

use crate::folder::is_local;
use crate::hex;
use crate::transport::{KeyPrefix, key_prefix};
use data_encoding::HEXLOWER;
use driftline_protocol::identity::Key;
use if_addrs::Interface;
use simple_dns::rdata::{PTR, RData, SRV, TXT};
use simple_dns::{CLASS, Name, Packet, PacketFlag, Question, ResourceRecord, TYPE};
use socket2::{Domain, SockRef, Socket, Type};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::task::Poll;
use std::time::{Duration, Instant};
use tokio::net::UdpSocket;

const SERVICE: &str = "_driftline._udp.local";
const PORT: u16 = 5353;
const GROUP_V4: Ipv4Addr = Ipv4Addr::new(224, 0, 0, 251);
const GROUP_V6: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 0xfb);
/// The RFC's lifetimes: of records that name a host, and of all others.
const HOST_TTL_SECONDS: u32 = 120;
const TTL_SECONDS: u32 = 4500;
/// As many as fit in one packet.
const MAX_KNOWN_ANSWERS: usize = 38;
/// Between answers, however many ask. Queries begin at this, and double.
const SHORTEST_GAP: Duration = Duration::from_secs(1);
const LONGEST_GAP: Duration = Duration::from_secs(3600);
const PACKETS_PER_TURN: usize = 32;

/// This peer on the networks that the machine has now. When they change, start another.
pub struct Mdns {
    networks: Vec<Network>,
    own: KeyPrefix,
    query_gap: Duration,
    query_at: Instant,
    /// When it may next announce itself, and whether anyone waits for that.
    answer_at: Instant,
    is_asked: bool,
}

struct Network {
    socket: UdpSocket,
    group: SocketAddr,
    announcement: Vec<u8>,
    /// When each of the others last announced itself here, the newest first.
    heard: Vec<(KeyPrefix, Instant)>,
}

impl Mdns {
    /// On each interface that has a local address which a socket `bound` there serves.
    pub fn start(now: Instant, key: &Key, bound: SocketAddr, interfaces: &[Interface]) -> Mdns {
        let serves =
            |ip: IpAddr| bound.ip() == ip || (bound.ip().is_unspecified() && (bound.is_ipv6() || ip.is_ipv4()));
        // With IPv6 every interface has one link-local address, and that is enough.
        let is_fit = |it: &&Interface| is_local(it.ip()) && (it.ip().is_ipv4() || it.is_link_local()) && !it.is_p2p();
        let networks = interfaces.iter().filter(is_fit).filter(|it| serves(it.ip())).filter_map(|interface| {
            let joined = join(interface).inspect_err(|error| tracing::debug!(interface.name, %error, "no multicast"));
            let announcement = announcement(&key_prefix(key), (interface.ip(), bound.port()).into());
            joined.ok().map(|(socket, group)| Network { socket, group, announcement, heard: Vec::new() })
        });
        Mdns {
            networks: networks.collect(),
            own: key_prefix(key),
            query_gap: SHORTEST_GAP,
            query_at: now,
            answer_at: now,
            is_asked: true,
        }
    }

    pub async fn readable(&self) {
        std::future::poll_fn(|context| {
            let is_ready = self.networks.iter().any(|network| network.socket.poll_recv_ready(context).is_ready());
            if is_ready { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    pub fn deadline(&self) -> Option<Instant> {
        let deadline = if self.is_asked { self.query_at.min(self.answer_at) } else { self.query_at };
        Some(deadline).filter(|_| !self.networks.is_empty())
    }

    /// Asks and answers as is due, and returns who claims to be where.
    pub fn advance(&mut self, now: Instant) -> Vec<(KeyPrefix, SocketAddr)> {
        let (mut buffer, mut sightings) = ([0; 1500], Vec::new());
        for network in &mut self.networks {
            for _ in 0..PACKETS_PER_TURN {
                let Ok((len, from)) = network.socket.try_recv_from(&mut buffer) else { break };
                let Ok(packet) = Packet::parse(&buffer[..len]) else { continue };
                self.is_asked |= asks_after(&packet, &self.own);
                let Some((prefix, address)) = sighting(&packet, from) else { continue };
                sightings.push((prefix, address));
                if prefix != self.own {
                    network.heard.retain(|(other, _)| *other != prefix);
                    network.heard.insert(0, (prefix, now));
                    network.heard.truncate(MAX_KNOWN_ANSWERS);
                }
            }
        }
        if now >= self.query_at {
            (self.query_at, self.query_gap) = (now + self.query_gap, LONGEST_GAP.min(2 * self.query_gap));
            self.networks.iter().for_each(|network| network.send(&query(now, &network.heard)));
        }
        if self.is_asked && now >= self.answer_at {
            (self.is_asked, self.answer_at) = (false, now + SHORTEST_GAP);
            self.networks.iter().for_each(|network| network.send(&network.announcement));
        }
        sightings
    }
}

impl Network {
    fn send(&self, packet: &[u8]) {
        let _ = SockRef::from(&self.socket).send_to(packet, &self.group.into());
    }
}

/// The socket is bound to the group, so it gets nothing from beyond this network, and takes no unicast from the system's own.
fn join(interface: &Interface) -> io::Result<(UdpSocket, SocketAddr)> {
    let index = interface.index.unwrap_or_default();
    let group = match interface.ip() {
        IpAddr::V4(_) => SocketAddr::from((GROUP_V4, PORT)),
        IpAddr::V6(_) => SocketAddrV6::new(GROUP_V6, PORT, 0, index).into(),
    };
    let socket = Socket::new(Domain::for_address(group), Type::DGRAM, None)?;
    socket.set_reuse_address(true)?;
    #[cfg(unix)]
    socket.set_reuse_port(true)?;
    socket.set_nonblocking(true)?;
    // Windows cannot bind to a group.
    let any = if group.is_ipv4() { IpAddr::from([0; 4]) } else { IpAddr::from([0; 16]) };
    socket.bind(&if cfg!(windows) { SocketAddr::new(any, PORT) } else { group }.into())?;
    if let IpAddr::V4(ip) = interface.ip() {
        socket.join_multicast_v4(&GROUP_V4, &ip)?;
        socket.set_multicast_if_v4(&ip)?;
    } else {
        socket.join_multicast_v6(&GROUP_V6, index)?;
    }
    Ok((UdpSocket::from_std(socket.into())?, group))
}

fn service() -> Name<'static> {
    Name::new_unchecked(SERVICE)
}

fn instance(prefix: &KeyPrefix) -> Name<'static> {
    Name::new_unchecked(&format!("{}.{SERVICE}", hex(prefix))).into_owned()
}

/// It lists the answers that are still in the first half of their lives.
fn query(now: Instant, heard: &[(KeyPrefix, Instant)]) -> Vec<u8> {
    let mut packet = Packet::new_query(0);
    packet.questions.push(Question::new(service(), TYPE::PTR.into(), CLASS::IN.into(), false));
    for (prefix, at) in heard {
        let left = TTL_SECONDS.saturating_sub((now - *at).as_secs() as u32);
        if left > TTL_SECONDS / 2 {
            packet.answers.push(ResourceRecord::new(service(), CLASS::IN, left, RData::PTR(PTR(instance(prefix)))));
        }
    }
    packet.build_bytes_vec_compressed().expect("it is well formed")
}

fn asks_after(packet: &Packet, own: &KeyPrefix) -> bool {
    let knows =
        |record: &ResourceRecord| record.ttl >= TTL_SECONDS / 2 && record.rdata == RData::PTR(PTR(instance(own)));
    packet.questions.iter().any(|question| question.qname == service()) && !packet.answers.iter().any(knows)
}

fn announcement(prefix: &KeyPrefix, address: SocketAddr) -> Vec<u8> {
    let host = format!("driftline-{}.local", hex(prefix));
    let (instance, host) = (instance(prefix), Name::new_unchecked(&host));
    let ip = match address.ip() {
        IpAddr::V4(ip) => RData::A(ip.into()),
        IpAddr::V6(ip) => RData::AAAA(ip.into()),
    };
    let place = RData::SRV(SRV { priority: 0, weight: 0, port: address.port(), target: host.clone() });
    let records = [
        (service(), TTL_SECONDS, RData::PTR(PTR(instance.clone()))),
        (instance.clone(), HOST_TTL_SECONDS, place),
        (instance, TTL_SECONDS, RData::TXT(TXT::new().with_string("").expect("it is short"))),
        (host, HOST_TTL_SECONDS, ip),
    ];
    let mut packet = Packet::new_reply(0);
    packet.set_flags(PacketFlag::AUTHORITATIVE_ANSWER);
    packet.answers.extend(records.map(|(name, ttl, data)| ResourceRecord::new(name, CLASS::IN, ttl, data)));
    packet.build_bytes_vec_compressed().expect("it is well formed")
}

/// It goes by the sender's address, if that is a local one. So nobody can have this peer send to a host on the Internet.
fn sighting(packet: &Packet, mut from: SocketAddr) -> Option<(KeyPrefix, SocketAddr)> {
    packet.answers.iter().filter(|record| record.name.is_subdomain_of(&service())).find_map(|record| {
        let RData::SRV(SRV { port, .. }) = record.rdata else { return None };
        let prefix = HEXLOWER.decode(record.name.as_bytes().next()?).ok()?.try_into().ok()?;
        from.set_port(port);
        is_local(from.ip()).then_some((prefix, from))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    fn heard(bytes: &[u8], from: &str) -> Option<(KeyPrefix, SocketAddr)> {
        sighting(&Packet::parse(bytes).ok()?, from.parse().unwrap())
    }

    #[test]
    fn an_announcement_leads_only_to_its_sender_and_only_on_a_local_network() {
        let bytes = announcement(&[7; 8], "203.0.113.9:7701".parse().unwrap());
        assert_eq!(heard(&bytes, "192.168.1.5:5353"), Some(([7; 8], "192.168.1.5:7701".parse().unwrap())));
        assert_eq!(heard(&bytes, "[fe80::5%2]:5353"), Some(([7; 8], "[fe80::5%2]:7701".parse().unwrap())));
        assert_eq!(heard(&bytes, "203.0.113.9:5353"), None);
        assert_eq!(heard(&query(Instant::now(), &[([7; 8], Instant::now())]), "192.168.1.5:5353"), None);
        assert!(Packet::parse(&bytes).unwrap().answers.iter().any(|record| matches!(record.rdata, RData::TXT(_))));
    }

    #[test]
    fn only_those_answer_whom_the_asker_has_not_heard_lately() {
        let now = Instant::now();
        let crew = Vec::from_iter((0..MAX_KNOWN_ANSWERS as u8).map(|number| ([number; 8], now)));
        let answers = |minutes: u64, own| {
            let bytes = query(now + Duration::from_secs(60 * minutes), &crew);
            assert!(bytes.len() <= 1232, "it fits the narrowest path of IPv6");
            asks_after(&Packet::parse(&bytes).unwrap(), &[own; 8])
        };
        assert_eq!([answers(30, 7), answers(40, 7), answers(0, 99)], [false, true, true]);
    }

    #[test]
    fn the_gaps_between_queries_double_up_to_an_hour() {
        let mut mdns = Mdns::start(Instant::now(), &Key([7; 32]), "127.0.0.1:7701".parse().unwrap(), &[]);
        let gaps = [(); 14].map(|()| {
            let now = mdns.query_at;
            mdns.advance(now);
            (mdns.query_at - now).as_secs()
        });
        assert_eq!(gaps, [1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 2048, 3600, 3600]);
    }

    #[test]
    fn mangled_announcements_never_panic() {
        let (sound, mut rng) = (announcement(&[7; 8], "10.0.0.1:7701".parse().unwrap()), SmallRng::seed_from_u64(1));
        for _ in 0..200_000 {
            let mut bytes = sound.clone();
            (0..rng.random_range(1..5)).for_each(|_| bytes[rng.random_range(0..sound.len())] = rng.random());
            bytes.truncate(rng.random_range(0..2 * sound.len()));
            heard(&bytes, "10.0.0.1:5353");
        }
    }
}
