//! Decides what to try, and when, to reach the keys that the protocol has packets for.
//!
//! A key first gets a handshake, since most dials succeed. After that, handshakes back off and [`Echo`]es do the asking,
//! at all of its addresses. A reply brings the next handshake forward. If none comes, UDP may be blocked, and tunnels
//! are tried as well. Nothing is tried unless the protocol keeps sending, and each kind of try has an [`Allowance`].

use super::address_book::AddressBook;
use super::allowance::Allowance;
use super::attempt::{Attempt, Carrier, Outcome};
use super::echo::{Echo, Token};
use super::tuning::{Patience, Rates};
use crate::random;
use driftline_protocol::identity::Key;
use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Instant;

/// The TCP port that firewalls and proxies are likeliest to let through.
pub const HTTPS_PORT: u16 = 443;
/// An address that has missed this many echoes was out of reach, so its next reply is news.
const MISSES_FOR_NEWS: u32 = 5;
/// What the SYNs of one try cost.
const ECHOES_PER_TUNNEL: u8 = 12;

/// Why a key is dialled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// There is no connection that is worth sending on.
    Connection,
    /// The connection has fallen silent. Most likely a link is out, and it will work again when that is back.
    Spare,
    /// A tunnel of ours works, and UDP would be better.
    Udp,
}

/// Something for the transport to do.
#[derive(Debug, PartialEq)]
pub enum Step {
    Echo(SocketAddr, Echo),
    Handshake(Key, SocketAddr),
    Tunnel(Key, String),
}

pub struct Dialler {
    pub book: AddressBook,
    patience: Patience,
    dials: HashMap<Key, Dial>,
    /// Mates have an allowance of their own, so that a few laptops that are off do not slow the search for the link.
    to_mates: Direction,
    to_others: Direction,
    tunnels: Allowance,
    lookups: Allowance,
    dormant_packets: Allowance,
    /// The tunnel by which another site was last reached, unless UDP has worked since. It is the likeliest way
    /// back, so it is tried in place of echoes.
    proven_tunnel: Option<(Key, String)>,
}

struct Direction {
    echoes: Allowance,
    handshakes: Allowance,
    /// Every other echo goes to the key that the protocol sends most to, and the rest take turns.
    is_favourites_turn: bool,
}

/// Our efforts to reach a key by UDP, since that last worked.
struct Dial {
    need: Need,
    is_mate: bool,
    since: Instant,
    wanted_at: Instant,
    /// How many packets the protocol has had for it.
    demand: u64,
    handshake_at: Instant,
    /// Since an address last came into reach.
    handshakes: u32,
    /// The likeliest first.
    udp: Vec<UdpTarget>,
    tcp: Vec<TcpTarget>,
    unresolved: Vec<(String, String)>,
}

struct UdpTarget {
    address: SocketAddr,
    token: Token,
    tried_at: Option<Instant>,
    /// Tries since its last reply.
    misses: u32,
    outcome: Outcome,
}

struct TcpTarget {
    address: String,
    tried_at: Instant,
    is_opening: bool,
    outcome: Outcome,
}

impl Dialler {
    pub fn new(patience: Patience, rates: Rates) -> Dialler {
        let direction = |echoes| Direction {
            echoes: Allowance::new(echoes),
            handshakes: Allowance::new(rates.handshakes),
            is_favourites_turn: true,
        };
        Dialler {
            book: AddressBook::new(),
            patience,
            dials: HashMap::new(),
            to_mates: direction(rates.echoes_to_mates),
            to_others: direction(rates.echoes),
            tunnels: Allowance::new(rates.tunnels),
            lookups: Allowance::new(rates.lookups),
            dormant_packets: Allowance::new(rates.dormant_packets),
            proven_tunnel: None,
        }
    }

    /// The protocol has a packet for this key.
    pub fn want(&mut self, now: Instant, key: Key, need: Need) -> Vec<Step> {
        let Some(is_mate) = self.book.get(&key).map(|listing| listing.is_mate) else { return Vec::new() };
        let first_handshake_at = if need == Need::Connection { now } else { now + self.patience.doubt };
        let dial = self.dials.entry(key).or_insert_with(|| Dial::new(now, need, first_handshake_at));
        if need == Need::Connection && dial.need != need {
            dial.handshake_at = now;
        }
        (dial.need, dial.is_mate, dial.wanted_at, dial.demand) = (need, is_mate, now, dial.demand + 1);
        let resolved = self.book.resolve(now, &key, &mut self.lookups);
        dial.set_addresses(&resolved.addresses);
        dial.unresolved = resolved.unresolved;

        let mut steps = Vec::from_iter(self.handshake(now, key));
        steps.extend(std::iter::from_fn(|| self.echo(now, key)));
        steps.extend(std::iter::from_fn(|| self.tunnel(now, key)));
        steps
    }

    /// The addresses that answer take turns. If none does, all take turns, in case a firewall passes only QUIC.
    fn handshake(&mut self, now: Instant, key: Key) -> Option<Step> {
        let dial = self.dials.get_mut(&key).filter(|dial| now >= dial.handshake_at)?;
        let direction = if dial.is_mate { &mut self.to_mates } else { &mut self.to_others };
        let in_turn = (dial.handshakes as usize).checked_rem(dial.udp.len())?;
        let answering = (0..dial.udp.len()).filter(|&at| dial.udp[at].outcome == Outcome::Answers);
        let answering = answering.cycle().nth(dial.handshakes as usize);
        let is_allowed = (answering.is_some() && dial.handshakes == 0) || direction.handshakes.take(now);
        is_allowed.then(|| {
            // Where echoes get through, a handshake was most likely just lost.
            let doublings = if answering.is_some() { dial.handshakes / 2 } else { dial.handshakes };
            let gap = self.patience.redial.saturating_mul(2 << doublings.min(16));
            let gap = if dial.need == Need::Spare { gap.max(2 * self.patience.doubt) } else { gap };
            (dial.handshake_at, dial.handshakes) = (now + gap.min(self.patience.slowest_redial), dial.handshakes + 1);
            Step::Handshake(key, dial.udp[answering.unwrap_or(in_turn)].note_tried(now))
        })
    }

    /// If this key is owed one. When the allowance is short, it may go to another that has a better claim.
    fn echo(&mut self, now: Instant, key: Key) -> Option<Step> {
        let (patience, is_mate) = (self.patience, self.dials[&key].is_mate);
        let direction = if is_mate { &mut self.to_mates } else { &mut self.to_others };
        self.dials[&key].due_echoes(now, &patience).next()?;
        direction.echoes.take(now).then_some(())?;
        let rivals = self.dials.iter().filter(|(_, dial)| dial.is_mate == is_mate);
        let due = rivals.flat_map(|(key, dial)| dial.due_echoes(now, &patience).map(move |at| (*key, dial, at)));
        let (key, _, at) = match direction.is_favourites_turn {
            true => due.min_by_key(|(key, dial, at)| (std::cmp::Reverse(dial.demand), *at, *key)),
            false => due.min_by_key(|(key, dial, at)| (dial.udp[*at].tried_at, *at, *key)),
        }?;
        direction.is_favourites_turn ^= true;
        let target = &mut self.dials.get_mut(&key)?.udp[at];
        Some(Step::Echo(target.note_tried(now), Echo::Request(target.token)))
    }

    /// At each fallback's own port, and at 443.
    fn tunnel(&mut self, now: Instant, key: Key) -> Option<Step> {
        let (dial, patience) = (self.dials.get_mut(&key)?, &self.patience);
        if dial.need == Need::Udp || now - dial.since < patience.fallback {
            return None;
        }
        let own = &self.book.get(&key)?.fallbacks;
        let https = own.iter().filter_map(|own| at_https_port(own));
        let is_proven =
            |address: &String| self.proven_tunnel.as_ref().is_some_and(|it| (it.0, &it.1) == (key, address));
        let last_try = |address: &String| dial.tcp.iter().find(|target| target.address == *address);
        let is_due = |address: &String| {
            let longest = if is_proven(address) { patience.proven_tunnel } else { patience.slowest_redial };
            last_try(address).is_none_or(|last| {
                let gap = ((last.tried_at - dial.since) / 4).min(longest).max(2 * patience.redial);
                now - last.tried_at >= if last.is_opening { gap.max(patience.opening) } else { gap }
            })
        };
        let due = own.iter().cloned().chain(https).filter(is_due);
        let address = due.min_by_key(|address| (!is_proven(address), last_try(address).map(|last| last.tried_at)))?;
        match is_proven(&address) {
            true => self.to_others.echoes.charge(ECHOES_PER_TUNNEL),
            false => self.tunnels.take(now).then_some(())?,
        }
        let earlier = dial.tcp.iter().position(|target| target.address == address).map(|at| dial.tcp.remove(at));
        let outcome = earlier.map(|it| it.outcome).filter(|it| *it != Outcome::Connected).unwrap_or(Outcome::NoAnswer);
        dial.tcp.push(TcpTarget { address: address.clone(), tried_at: now, is_opening: true, outcome });
        Some(Step::Tunnel(key, address))
    }

    /// Whom it seeks at this UDP address.
    pub fn key_at(&self, address: SocketAddr) -> Option<Key> {
        self.dials.iter().find(|(_, dial)| dial.udp.iter().any(|it| it.address == address)).map(|(key, _)| *key)
    }

    /// An echo to ask who is at that address, unless this key has lately answered one there.
    pub fn echo_if_unsure(&self, key: &Key, address: SocketAddr) -> Option<Step> {
        let target = self.dials.get(key)?.udp.iter().find(|target| target.address == address)?;
        let is_sure = matches!(target.outcome, Outcome::Answers | Outcome::AnotherVersion);
        (!is_sure).then_some(Step::Echo(address, Echo::Request(target.token)))
    }

    pub fn is_seeking(&self, key: &Key) -> bool {
        self.dials.contains_key(key)
    }

    pub fn allows_dormant_packet(&mut self, now: Instant) -> bool {
        self.dormant_packets.take(now)
    }

    /// A reply to an echo has come from there.
    pub fn hear_echo(&mut self, now: Instant, from: SocketAddr, token: Token, reply: Echo) -> Option<Step> {
        let is_it = |target: &UdpTarget| (target.address, target.token) == (from, token);
        let (&key, dial) = self.dials.iter_mut().find(|(_, dial)| dial.udp.iter().any(is_it))?;
        let target = dial.udp.iter_mut().find(|target| is_it(target))?;
        target.misses = 0;
        if reply != Echo::reply(token, &key) {
            target.outcome = Outcome::AnotherPeer;
            return None;
        } else if matches!(target.outcome, Outcome::Answers | Outcome::AnotherVersion) {
            return None;
        }
        target.outcome = Outcome::Answers;
        // A silent connection is about to be heard again, if it was only the link that was out.
        let wait = if dial.need == Need::Spare { 2 * self.patience.redial } else { Default::default() };
        (dial.handshakes, dial.handshake_at) = (0, now + wait);
        self.handshake(now, key)
    }

    /// Something has gone wrong at this UDP address, for that key or for any.
    pub fn note_udp_outcome(&mut self, key: Option<Key>, address: SocketAddr, outcome: &Outcome) {
        let dials = self.dials.iter_mut().filter(|(dialled, _)| key.is_none_or(|key| key == **dialled));
        for target in dials.flat_map(|(_, dial)| &mut dial.udp).filter(|target| target.address == address) {
            (target.misses, target.outcome) = (0, outcome.clone());
        }
    }

    /// A tunnel has come to carry a connection, or has ended.
    pub fn note_tunnel_outcome(&mut self, key: Key, address: &str, outcome: Outcome) {
        if outcome == Outcome::Connected {
            self.proven_tunnel = Some((key, address.into()));
        }
        let mut targets = self.dials.get_mut(&key).into_iter().flat_map(|dial| &mut dial.tcp);
        if let Some(target) = targets.find(|target| target.address == address) {
            (target.is_opening, target.outcome) = (false, outcome);
        }
    }

    /// A connection with this key has been made, or has brought a packet.
    pub fn hear(&mut self, now: Instant, key: Key, carrier: Carrier) {
        let Some(listing) = self.book.get(&key) else { return };
        self.quicken(now, listing.is_mate);
        if carrier == Carrier::Udp {
            self.proven_tunnel.take_if(|(proven, _)| *proven == key);
            self.dials.remove(&key);
        }
    }

    fn quicken(&mut self, now: Instant, only_for_mates: bool) {
        let Dialler { to_mates, to_others, tunnels, lookups, dormant_packets, .. } = self;
        [&mut to_mates.echoes, &mut to_mates.handshakes].into_iter().for_each(|it| it.quicken(now));
        if !only_for_mates {
            [&mut to_others.echoes, &mut to_others.handshakes, tunnels, lookups, dormant_packets]
                .into_iter()
                .for_each(|it| it.quicken(now));
        }
    }

    /// What was learnt about the network may no longer hold.
    pub fn start_afresh(&mut self, now: Instant) {
        self.dials.clear();
        self.book.expire_lookups();
        self.quicken(now, false);
    }

    /// Forgets the keys that the protocol has given up.
    pub fn sweep(&mut self, now: Instant) {
        self.dials.retain(|key, dial| self.book.get(key).is_some() && now - dial.wanted_at < self.patience.disuse);
    }

    /// In no order.
    pub fn attempts(&self) -> Vec<Attempt> {
        let mut attempts = Vec::new();
        for (&key, dial) in &self.dials {
            let mut add = |address, carrier, at, outcome| attempts.push(Attempt { key, address, carrier, at, outcome });
            for (name, why) in &dial.unresolved {
                add(name.clone(), Carrier::Udp, dial.wanted_at, Outcome::Unresolved(why.clone()));
            }
            for (target, at) in dial.udp.iter().filter_map(|target| Some((target, target.tried_at?))) {
                add(target.address.to_string(), Carrier::Udp, at, target.outcome.clone());
            }
            for target in &dial.tcp {
                add(target.address.clone(), Carrier::Tcp, target.tried_at, target.outcome.clone());
            }
        }
        attempts
    }
}

/// None on loopback: a peer there is never behind a firewall, and port 443 of this machine is some other program's.
fn at_https_port(address: &str) -> Option<String> {
    let (host, _) = address.rsplit_once(':')?;
    (!is_loopback(host)).then(|| format!("{host}:{HTTPS_PORT}"))
}

/// Whether a host, as an address has it before its port, is this machine.
pub fn is_loopback(host: &str) -> bool {
    let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host.eq_ignore_ascii_case("localhost") || ip.is_ok_and(|ip| ip.to_canonical().is_loopback())
}

impl Dial {
    fn new(now: Instant, need: Need, handshake_at: Instant) -> Dial {
        Dial {
            need,
            is_mate: false,
            since: now,
            wanted_at: now,
            demand: 0,
            handshake_at,
            handshakes: 0,
            udp: Vec::new(),
            tcp: Vec::new(),
            unresolved: Vec::new(),
        }
    }

    fn set_addresses(&mut self, addresses: &[SocketAddr]) {
        let mut earlier = std::mem::take(&mut self.udp);
        self.udp.extend(addresses.iter().map(|&address| match earlier.iter().position(|it| it.address == address) {
            Some(at) => earlier.swap_remove(at),
            None => UdpTarget { address, token: random(), tried_at: None, misses: 0, outcome: Outcome::NoAnswer },
        }));
    }

    /// The positions of the addresses that have not been tried since the protocol's last packet, if that was lately.
    fn due_echoes(&self, now: Instant, patience: &Patience) -> impl Iterator<Item = usize> {
        let gap = if self.need == Need::Udp { patience.doubt } else { patience.redial };
        let is_wanted = now - self.wanted_at < patience.staleness;
        let is_due = move |tried_at: Instant| tried_at < self.wanted_at && now - tried_at >= gap;
        (0..self.udp.len()).filter(move |&at| is_wanted && self.udp[at].tried_at.is_none_or(is_due))
    }
}

impl UdpTarget {
    fn note_tried(&mut self, now: Instant) -> SocketAddr {
        (self.tried_at, self.misses) = (Some(now), self.misses.saturating_add(1));
        if self.misses > MISSES_FOR_NEWS {
            self.outcome = Outcome::NoAnswer;
        }
        self.address
    }
}
