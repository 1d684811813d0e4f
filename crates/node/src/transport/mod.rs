//! Carries the protocol's packets between keys, as QUIC datagrams.
//!
//! A packet from a key came from its holder, and only the holder of a key reads what is sent to it. Packets may be lost,
//! and none is kept for long. Connections are dialled when there is something to send, and outlive outages. Like the
//! protocol, this does no I/O: datagrams go in and out as values, and so do orders to open and close tunnels.

mod address_book;
mod allowance;
mod attempt;
mod connection;
mod dialler;
mod echo;
mod meter;
mod reception;
mod replies;
mod silence;
mod site;
mod tls;
mod tuning;
mod tunnel;
mod versions;

pub use address_book::Listing;
pub(crate) use address_book::{KeyPrefix, key_prefix};
pub use attempt::{Attempt, Carrier, Outcome};
pub(crate) use dialler::{HTTPS_PORT, is_loopback};
pub use driftline_protocol::identity::Secret;
pub use meter::Traffic;
pub(crate) use tls::Tls;
pub use tunnel::{TunnelId, TunnelOrder};
pub use versions::{FIRST_WIRE_FORMAT, WIRE_FORMAT};

use anyhow::Result;
use connection::{Connection, host_of};
use dialler::{Dialler, Need, Step};
use driftline_protocol::identity::Key;
use echo::Echo;
use meter::Meter;
use quinn_proto::{
    ClientConfig, ConnectionError, ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent, Incoming, ServerConfig,
    Transmit, TransportConfig, TransportErrorCode,
};
use reception::Reception;
use replies::Replies;
use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;
use tuning::{Patience, Rates};
use tunnel::{Tunnels, Way};

/// Keys that the roster lacks may connect, to join. Beyond this many, one is forgotten.
const MAX_STRANGERS: usize = 64;
/// Beyond the first, callers must prove their address. Beyond the second, one is forgotten.
const HANDSHAKES_BEFORE_RETRY: usize = 64;
const MAX_HANDSHAKES: usize = 256;
/// Both ends may dial at once, and must not each forget the connection that the other keeps.
const MAX_CONNECTIONS_PER_KEY: usize = 4;
/// A connection takes some 60 kB, and sooner or later every member solicits a hub.
const MAX_IDLE_CONNECTIONS: usize = 16;
/// Handshakes of ours that are under way. More are begun only if somebody forges echoes or sightings.
const MAX_DIALS_PER_KEY: usize = 12;
const MAX_WAITING_PACKETS: usize = 4;
/// TLS's alert for having no protocol in common.
const NO_APPLICATION_PROTOCOL: u8 = 120;
/// The one that we raise when the other end shows the wrong key.
const ACCESS_DENIED: u8 = 49;

#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    Packet {
        from: Key,
        bytes: bytes::Bytes,
    },
    /// The process that held this key is gone.
    Reset {
        from: Key,
    },
    /// A peer has another wire format. A caller of the first release shows no key.
    Mismatch {
        from: Option<Key>,
        wire_format: u8,
    },
}

pub struct Transport {
    endpoint: Endpoint,
    tls: Tls,
    config: Arc<TransportConfig>,
    patience: Patience,
    key: Key,
    site: String,
    dialler: Dialler,
    replies: Replies,
    rebuffs: Replies,
    reception: Reception,
    /// Boxed, because each is kilobytes, and the table never shrinks.
    connections: HashMap<ConnectionHandle, Box<Connection>>,
    /// The connection to send on: the one that was last heard from.
    routes: HashMap<Key, ConnectionHandle>,
    /// The last few packets for each key that is being dialled.
    waiting: HashMap<Key, VecDeque<(Instant, Vec<u8>)>>,
    tunnels: Tunnels,
    meter: Meter,
    /// See [`silence`].
    is_silent: bool,
    reached: HashMap<Key, SocketAddr>,
    /// No later than any connection's deadline.
    deadline: Option<Instant>,
    swept: Option<Instant>,
    tidied: Option<Instant>,
    events: VecDeque<Event>,
    outgoing: VecDeque<(Ends, Vec<u8>)>,
    buffer: Vec<u8>,
}

/// The two ends of a datagram's way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ends {
    /// The other end, which may be a tunnel's address.
    pub remote: SocketAddr,
    /// Which of this machine's addresses a caller used. A reply from any other would not be taken for one.
    pub local: Option<IpAddr>,
}

impl From<SocketAddr> for Ends {
    fn from(remote: SocketAddr) -> Ends {
        Ends { remote, local: None }
    }
}

impl Transport {
    pub fn new(secret: &Secret, site: &str, wire_format: u8, clock_scale: f64) -> Result<Transport> {
        let (tls, patience) = (Tls::new(secret, wire_format)?, Patience::new(clock_scale));
        let (config, rates) = (tuning::connection(patience), Rates::new(clock_scale));
        let mut server = ServerConfig::with_crypto(tls.server(&secret.key(), site)?);
        server.transport_config(config.clone());
        Ok(Transport {
            endpoint: Endpoint::new(Arc::new(tuning::endpoint(secret)), Some(Arc::new(server)), false, None),
            tls,
            config,
            patience,
            key: secret.key(),
            site: site.into(),
            dialler: Dialler::new(patience, rates),
            replies: Replies::new(rates.replies),
            rebuffs: Replies::new(rates.rebuffs),
            reception: Reception::new(rates.strange_handshakes),
            connections: HashMap::new(),
            routes: HashMap::new(),
            waiting: HashMap::new(),
            tunnels: Tunnels::default(),
            meter: Meter::default(),
            is_silent: false,
            reached: HashMap::new(),
            deadline: None,
            swept: None,
            tidied: None,
            events: VecDeque::new(),
            outgoing: VecDeque::new(),
            buffer: Vec::new(),
        })
    }

    /// Says which keys are not strangers, and where those with an address can be dialled.
    pub fn set_addresses(&mut self, listings: impl IntoIterator<Item = (Key, Listing)>) {
        self.dialler.book.replace(listings);
    }

    /// Somebody on the local network claims that such a key is there.
    pub(crate) fn note_sighting(&mut self, prefix: KeyPrefix, address: SocketAddr) {
        self.dialler.book.note_sighting(prefix, address);
    }

    /// This machine has slept or is on another network, so whatever did not work may work now.
    pub fn start_afresh(&mut self, now: Instant) {
        self.dialler.start_afresh(now);
    }

    /// This stranger has shown a good ticket, so no other stranger takes its place.
    pub fn note_invited(&mut self, key: Key) {
        for connection in self.connections.values_mut().filter(|it| it.key == Some(key)) {
            connection.is_invited = true;
            self.reception.refund_tunnel(connection.tunnel().filter(|_| connection.charge.is_some()));
            self.reception.refund(connection.charge.take());
        }
    }

    /// Says, every few seconds, who acknowledges nothing. Only so does a connection show that is blocked in one direction.
    pub fn note_stalled(&mut self, now: Instant, keys: &[Key]) {
        for (key, handle) in &self.routes {
            self.connections.entry(*handle).and_modify(|route| route.note_stalled(now, keys.contains(key)));
        }
    }

    pub fn send(&mut self, now: Instant, to: Key, bytes: Vec<u8>) {
        if self.is_silent && !self.is_mate(&to) {
            return;
        }
        let Some(handle) = self.route(now, &to) else {
            if self.is_known(&to) {
                let waiting = self.waiting.entry(to).or_default();
                waiting.drain(..(waiting.len() + 1).saturating_sub(MAX_WAITING_PACKETS));
                waiting.push_back((now, bytes));
            }
            return self.dial(now, to, Need::Connection);
        };
        let connection = self.connections.get_mut(&handle).expect("routes lead to connections");
        connection.send(now, bytes);
        let is_our_tunnel = connection.carrier() == Carrier::Tcp && connection.quic.side().is_client();
        let need = connection.is_doubtful(now, &self.patience).then_some(Need::Spare);
        self.drive(now, handle);
        need.or(is_our_tunnel.then_some(Need::Udp)).into_iter().for_each(|need| self.dial(now, to, need));
    }

    /// Dials a key that there is nothing to send to, to find out what it runs.
    pub fn knock(&mut self, now: Instant, key: Key) {
        let need = if self.routes.contains_key(&key) { Need::Spare } else { Need::Connection };
        self.dial(now, key, need);
    }

    pub fn handle_datagram(&mut self, now: Instant, from: Ends, bytes: &[u8]) {
        if self.is_silent_to(from.remote) {
            return self.meter.beyond_the_site += Traffic::received(from.remote, bytes.len());
        }
        let Some(echo) = Echo::decode(bytes) else { return self.handle_quic(now, from, bytes) };
        self.count_at(from.remote, Traffic::received(from.remote, bytes.len()));
        match echo {
            Echo::Request(token) => {
                if self.replies.take(now, from.remote, self.is_listed(from.remote)) {
                    self.send_echo(from, Echo::reply(token, &self.key));
                }
            }
            Echo::Reply(token, _) => {
                let step = self.dialler.hear_echo(now, from.remote, token, echo);
                step.into_iter().for_each(|step| self.take_step(now, step));
            }
        }
    }

    fn handle_quic(&mut self, now: Instant, from: Ends, bytes: &[u8]) {
        let received = Traffic::received(from.remote, bytes.len());
        let handle = match self.endpoint.handle(now, from.remote, from.local, None, bytes.into(), &mut self.buffer) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                self.connections.entry(handle).and_modify(|connection| connection.quic.handle_event(event));
                Some(handle)
            }
            Some(DatagramEvent::NewConnection(incoming)) => self.accept(now, incoming),
            Some(DatagramEvent::Response(transmit)) => {
                self.answer_stranger(now, transmit);
                None
            }
            None => None,
        };
        match handle.and_then(|handle| Some((handle, self.connections.get_mut(&handle)?))) {
            Some((handle, connection)) => {
                connection.uncounted += received;
                self.drive(now, handle);
            }
            None => self.count_at(from.remote, received),
        }
    }

    pub fn advance(&mut self, now: Instant) {
        if self.deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.handles(|_| true).into_iter().for_each(|handle| self.drive(now, handle));
        }
        if self.tidied.is_none_or(|tidied| now - tidied >= self.patience.redial) {
            self.tidied = Some(now);
            self.dialler.sweep(now);
            self.waiting.retain(|_, packets| packets.back().is_some_and(|(at, _)| now - *at < self.patience.staleness));
            self.close_needless_tunnels(now);
        }
        // Idle means unused from one sweep to the next, so a peer that wakes from a long sleep keeps its links.
        let swept = *self.swept.get_or_insert(now);
        if now - swept > self.patience.disuse {
            self.keep_at_most(MAX_IDLE_CONNECTIONS, |connection| connection.used < swept);
            self.swept = Some(now);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn next_datagram(&mut self) -> Option<(Ends, Vec<u8>)> {
        self.outgoing.pop_front()
    }

    /// What to do about tunnels next.
    pub fn next_tunnel_order(&mut self) -> Option<TunnelOrder> {
        self.tunnels.orders.pop_front()
    }

    /// Whether to answer a host that has connected by TCP.
    pub fn admits_tunnel(&mut self, now: Instant, host: IpAddr) -> bool {
        self.reception.charge_tunnel(now, host)
    }

    /// That host is opening one.
    pub fn accept_tunnel(&mut self, now: Instant, host: IpAddr) -> TunnelId {
        let (id, ways) = (self.tunnels.accept(now, host), self.ways());
        self.tunnels.one_too_many(&ways).into_iter().for_each(|id| self.close_tunnel(id, Outcome::NoAnswer));
        id
    }

    /// It is ready for datagrams.
    pub fn note_tunnel_open(&mut self, now: Instant, id: TunnelId) {
        if let Some((key, _)) = self.tunnels.dialled(id) {
            self.connect(now, *key, id.address());
        }
    }

    /// Forgets a tunnel and the connections in it. That says nothing about the process at its other end.
    pub fn close_tunnel(&mut self, id: TunnelId, outcome: Outcome) {
        if let Some((key, address)) = self.tunnels.dialled(id).filter(|_| self.tunnels.is_latest_try(id)) {
            tracing::debug!(?key, address, %outcome, "a tunnel has ended");
            self.dialler.note_tunnel_outcome(*key, address, outcome);
        }
        self.keep_at_most(0, |connection| connection.tunnel() == Some(id));
        self.tunnels.close(id);
    }

    /// This machine would not send a datagram there, for this reason.
    pub fn note_unsendable(&mut self, to: SocketAddr, why: String) {
        self.dialler.note_udp_outcome(None, to, &Outcome::Failed(why));
    }

    /// Each address of each key that is wanted and that UDP does not reach, in no order.
    pub fn attempts(&self) -> Vec<Attempt> {
        let mut attempts = self.dialler.attempts();
        // A tunnel outlasts the dialler's memory of opening it.
        let in_use = self.routes.values().filter_map(|handle| self.connections[handle].tunnel());
        for open in in_use.filter_map(|id| self.tunnels.as_connected(id)) {
            attempts.retain(|it| (it.key, it.carrier, &it.address) != (open.key, open.carrier, &open.address));
            attempts.push(open);
        }
        attempts
    }

    /// Where keys have answered a dial, since the last call.
    pub fn take_reached(&mut self) -> HashMap<Key, SocketAddr> {
        std::mem::take(&mut self.reached)
    }

    /// With everyone who is not known to be at this site, so on its satellite link.
    pub fn traffic(&self) -> Traffic {
        self.meter.beyond_the_site
    }

    /// With one key, by any way, and in looking for it.
    pub fn traffic_with(&self, key: &Key) -> Traffic {
        self.meter.by_key.get(key).copied().unwrap_or_default()
    }

    pub fn connection_count(&self) -> usize {
        self.routes.len()
    }

    /// Tells everyone that this process is going.
    pub fn close(&mut self, now: Instant) {
        for handle in self.routes.values().copied().collect::<Vec<_>>() {
            self.connections.entry(handle).and_modify(|open| open.quic.close(now, 0u32.into(), bytes::Bytes::new()));
            self.drive(now, handle);
        }
    }

    /// A dormant connection is still tried now and then: the other end may have no address to send an echo to.
    fn route(&mut self, now: Instant, key: &Key) -> Option<ConnectionHandle> {
        let handle = *self.routes.get(key)?;
        let connection = self.connections.get_mut(&handle).expect("routes lead to connections");
        connection.used = now;
        let is_due = now - connection.sent >= self.patience.disuse / 2;
        (!connection.is_dormant(now, &self.patience) || (is_due && self.dialler.allows_dormant_packet(now)))
            .then_some(handle)
    }

    fn close_needless_tunnels(&mut self, now: Instant) {
        let ways = if self.tunnels.is_empty() { Vec::new() } else { self.ways() };
        // TLS and then QUIC each have a handshake.
        for id in self.tunnels.needless(now, 2 * self.patience.handshake, &ways) {
            self.close_tunnel(id, Outcome::Failed("given up".into()));
        }
    }

    fn ways(&mut self) -> Vec<Way> {
        self.connections.values_mut().filter_map(|connection| connection.way()).collect()
    }

    fn is_known(&self, key: &Key) -> bool {
        self.dialler.book.get(key).is_some()
    }

    fn is_listed(&self, address: SocketAddr) -> bool {
        self.dialler.book.keys_at(address).next().is_some()
    }

    fn dial(&mut self, now: Instant, key: Key, need: Need) {
        if self.is_silent && !self.is_mate(&key) {
            return;
        }
        self.dialler.want(now, key, need).into_iter().for_each(|step| self.take_step(now, step));
    }

    fn take_step(&mut self, now: Instant, step: Step) {
        match step {
            Step::Echo(address, echo) => self.send_echo(address.into(), echo),
            Step::Handshake(key, address) => self.connect(now, key, address),
            Step::Tunnel(key, address) => self.tunnels.dial(now, key, address),
        }
    }

    fn connect(&mut self, now: Instant, key: Key, address: SocketAddr) {
        self.keep_at_most(MAX_DIALS_PER_KEY - 1, |other| other.key == Some(key) && !other.established);
        let connected = self.tls.client(key, &self.site).and_then(|tls| {
            let mut config = ClientConfig::new(tls);
            config.transport_config(self.config.clone());
            Ok(self.endpoint.connect(now, config, address, "peer")?)
        });
        match connected {
            Ok((handle, quic)) => {
                self.connections.insert(handle, Box::new(Connection::new(now, quic, Some(key))));
                self.drive(now, handle);
            }
            Err(error) => tracing::debug!(?key, %address, %error, "cannot dial"),
        }
    }

    fn accept(&mut self, now: Instant, incoming: Incoming) -> Option<ConnectionHandle> {
        let handshakes = self.handles(|other| other.key.is_none());
        let (address, is_proven) = (incoming.remote_address(), incoming.remote_address_validated());
        let has_room = is_proven || handshakes.len() < HANDSHAKES_BEFORE_RETRY;
        let charge = has_room.then(|| self.reception.charge(now, is_proven.then(|| host_of(address)))).flatten();
        if charge.is_none() && !(is_proven && self.is_listed(address)) {
            // It fails for one that has had its retry already.
            match self.endpoint.retry(incoming, &mut self.buffer) {
                Ok(transmit) => self.answer_stranger(now, transmit),
                Err(error) => self.endpoint.ignore(error.into_incoming()),
            }
            return None;
        }
        self.thin_out(handshakes, MAX_HANDSHAKES - 1);
        match self.endpoint.accept(incoming, now, &mut self.buffer, None) {
            Ok((handle, quic)) => {
                let mut connection = Box::new(Connection::new(now, quic, None));
                connection.charge = charge;
                self.connections.insert(handle, connection);
                Some(handle)
            }
            Err(refusal) => {
                tracing::debug!(%address, error = %refusal.cause, "refused a connection");
                self.reception.refund(charge);
                if self.tls.greeter.take_first_release() {
                    self.events.push_back(Event::Mismatch { from: None, wire_format: FIRST_WIRE_FORMAT });
                }
                refusal.response.into_iter().for_each(|transmit| self.answer_stranger(now, transmit));
                None
            }
        }
    }

    /// Does all that a connection wants done, after anything has happened to it.
    fn drive(&mut self, now: Instant, handle: ConnectionHandle) {
        let Some(mut connection) = self.connections.remove(&handle) else { return };
        connection.run_timers(now, &self.patience);
        let mut lost = None;
        while let Some(event) = connection.quic.poll() {
            match event {
                quinn_proto::Event::Connected => self.establish(now, handle, &mut connection),
                quinn_proto::Event::ConnectionLost { reason } => lost = Some(reason),
                _ => {}
            }
        }
        while let Some(from) = connection.key.filter(|_| connection.established)
            && let Some(bytes) = connection.quic.datagrams().recv()
        {
            if !connection.is_one_way {
                connection.hear(now);
                self.dialler.hear(now, from, connection.carrier());
                self.routes.insert(from, handle);
            }
            self.events.push_back(Event::Packet { from, bytes });
        }
        // The endpoint is told of the end in `forget`, and must be told only once.
        while let Some(event) = connection.quic.poll_endpoint_events().filter(|event| !event.is_drained()) {
            self.endpoint.handle_event(handle, event).into_iter().for_each(|event| connection.quic.handle_event(event));
        }
        let is_mute = self.is_silent && connection.key.is_some_and(|key| !self.is_mate(&key));
        while !is_mute && let Some(transmit) = connection.transmit(now, &mut self.buffer) {
            connection.uncounted += self.emit(transmit);
        }
        if connection.key.is_some() {
            self.meter.count(&self.dialler.book, connection.key, std::mem::take(&mut connection.uncounted));
        }
        if let Some(reason) = &lost {
            self.report(now, handle, &connection, reason);
        }
        let is_over =
            connection.quic.is_closed() || connection.is_hopeless(now, &self.patience, |key| self.is_known(key));
        self.deadline = self.deadline.into_iter().chain(connection.deadline(&self.patience)).min();
        self.connections.insert(handle, connection);
        if is_over {
            self.forget(handle);
        }
    }

    fn establish(&mut self, now: Instant, handle: ConnectionHandle, connection: &mut Connection) {
        let Some(key) = tls::proven_key(&connection.quic) else { return };
        if self.is_known(&key) {
            self.reception.refund_tunnel(connection.tunnel());
            self.reception.refund(connection.charge.take());
        }
        if let Some(wire_format) = versions::callers_if_apart(&connection.quic) {
            if connection.quic.side().is_server() {
                self.events.push_back(Event::Mismatch { from: Some(key), wire_format });
                connection.quic.close(now, self.tls.wire_format.into(), bytes::Bytes::new());
            }
            return;
        }
        tracing::debug!(?key, address = %connection.quic.remote_address(), "connected");
        (connection.key, connection.established) = (Some(key), true);
        // Anybody can name a site, so a stranger must also be on a private network.
        let is_credible = self.is_known(&key) || silence::is_private(connection.quic.remote_address());
        self.dialler.book.note_site(key, is_credible && site::is_shared(&connection.quic));
        self.dialler.book.note_proof(key, connection.quic.remote_address());
        match connection.tunnel().map(|id| self.tunnels.dialled(id)) {
            None if connection.quic.side().is_client() => {
                _ = self.reached.insert(key, connection.quic.remote_address())
            }
            Some(Some((dialled, address))) if *dialled == key => {
                self.dialler.note_tunnel_outcome(key, address, Outcome::Connected)
            }
            _ => {}
        }
        connection.hear(now);
        self.dialler.hear(now, key, connection.carrier());
        self.routes.insert(key, handle);
        for (since, packet) in self.waiting.remove(&key).unwrap_or_default() {
            if now - since < self.patience.staleness {
                connection.send(now, packet);
            }
        }
        // A handshake by UDP is still worth finishing after one through a tunnel.
        let is_needless = |other: &Connection| connection.carrier() == Carrier::Udp || other.carrier() == Carrier::Tcp;
        self.keep_at_most(0, |other| other.key == Some(key) && !other.established && is_needless(other));
        self.keep_at_most(MAX_CONNECTIONS_PER_KEY - 1, |other| other.key == Some(key));
        if !self.is_known(&key) {
            let strangers = self.handles(|other| other.key.is_some_and(|key| !self.is_known(&key)));
            self.thin_out(strangers, MAX_STRANGERS - 1);
        }
    }

    /// Forgets those beyond the limit: the uninvited first, and of those the quietest at the host that has the most. Keys cost
    /// nothing, so by quietness alone one host could push out every newcomer.
    fn thin_out(&mut self, mut handles: Vec<ConnectionHandle>, limit: usize) {
        let mut crowds = HashMap::<_, usize>::new();
        handles.iter().for_each(|handle| *crowds.entry(self.connections[handle].host()).or_default() += 1);
        handles.sort_by_cached_key(|handle| {
            let connection = &self.connections[handle];
            (!connection.is_invited, crowds[&connection.host()], std::cmp::Reverse(connection.heard))
        });
        handles.into_iter().skip(limit).for_each(|handle| self.forget(handle));
    }

    fn report(&mut self, now: Instant, handle: ConnectionHandle, connection: &Connection, reason: &ConnectionError) {
        let address = connection.quic.remote_address();
        tracing::debug!(key = ?connection.key, %address, %reason, "lost a connection");
        match (reason, connection.key) {
            // The end of a connection that another has replaced says nothing of the process that is there now.
            (ConnectionError::Reset | ConnectionError::ApplicationClosed(_), Some(from))
                if self.routes.get(&from) == Some(&handle) =>
            {
                self.keep_at_most(0, |other| other.key == Some(from) && other.established);
                self.events.push_back(Event::Reset { from });
            }
            (ConnectionError::ApplicationClosed(close), Some(key)) if !connection.established => {
                if let Ok(wire_format @ FIRST_WIRE_FORMAT..) = u8::try_from(close.error_code.into_inner()) {
                    self.note_mismatch(key, address, wire_format);
                }
            }
            // Any QUIC server would refuse like that, so it counts only where the key has been shown.
            (ConnectionError::ConnectionClosed(close), Some(key))
                if close.error_code == TransportErrorCode::crypto(NO_APPLICATION_PROTOCOL)
                    && self.dialler.is_seeking(&key) =>
            {
                match self.dialler.echo_if_unsure(&key, address) {
                    Some(echo) => self.take_step(now, echo),
                    None => self.note_mismatch(key, address, FIRST_WIRE_FORMAT),
                }
            }
            (ConnectionError::TransportError(error), Some(key))
                if error.code == TransportErrorCode::crypto(ACCESS_DENIED) =>
            {
                self.note_refusal(key, address, Outcome::AnotherPeer);
            }
            _ => {}
        }
    }

    fn note_mismatch(&mut self, key: Key, address: SocketAddr, wire_format: u8) {
        self.events.push_back(Event::Mismatch { from: Some(key), wire_format });
        self.note_refusal(key, address, Outcome::AnotherVersion);
    }

    fn note_refusal(&mut self, key: Key, address: SocketAddr, outcome: Outcome) {
        match TunnelId::at(address) {
            Some(tunnel) => self.close_tunnel(tunnel, outcome),
            None => self.dialler.note_udp_outcome(Some(key), address, &outcome),
        }
    }

    /// Forgets the quietest of the connections that match.
    fn keep_at_most(&mut self, limit: usize, matches: impl Fn(&Connection) -> bool) {
        let mut handles = self.handles(matches);
        handles.sort_by_key(|handle| std::cmp::Reverse(self.connections[handle].heard));
        handles.into_iter().skip(limit).for_each(|handle| self.forget(handle));
    }

    /// Silently. If the other end still uses the connection, it gets a reset.
    fn forget(&mut self, handle: ConnectionHandle) {
        let connection = self.connections.remove(&handle);
        connection.iter().for_each(|connection| self.count_at(connection.quic.remote_address(), connection.uncounted));
        let was_established = connection.as_ref().is_some_and(|connection| connection.established);
        let key = connection.and_then(|connection| connection.key);
        self.endpoint.handle_event(handle, EndpointEvent::drained());
        if let Some(key) = key.filter(|key| self.routes.get(key) == Some(&handle)) {
            let others = self.handles(|other| other.key == Some(key) && other.established);
            match others.into_iter().max_by_key(|other| self.connections[other].heard) {
                Some(other) => self.routes.insert(key, other),
                None => self.routes.remove(&key),
            };
        }
        if let Some(stranger) = key.filter(|key| !self.is_known(key) && !self.routes.contains_key(key)) {
            self.meter.by_key.remove(&stranger);
        }
        if let Some(key) = key.filter(|key| was_established && !self.routes.contains_key(key)) {
            self.dialler.book.note_disconnected(&key);
        }
    }

    fn handles(&self, matches: impl Fn(&Connection) -> bool) -> Vec<ConnectionHandle> {
        self.connections.iter().filter(|(_, connection)| matches(connection)).map(|(handle, _)| *handle).collect()
    }

    fn send_echo(&mut self, to: Ends, echo: Echo) {
        let bytes = echo.encode();
        self.count_at(to.remote, Traffic::sent(to.remote, bytes.len()));
        self.outgoing.push_back((to, bytes));
    }

    /// A datagram of no connection names nobody, so it is put down to whoever is sought or connected at its address.
    fn count_at(&mut self, address: SocketAddr, traffic: Traffic) {
        let mut there = self.connections.values().filter(|connection| connection.quic.remote_address() == address);
        let key = self.dialler.key_at(address).or_else(|| there.find_map(|connection| connection.key));
        let key = key.or_else(|| self.dialler.book.mate_at(address));
        self.meter.count(&self.dialler.book, key, traffic);
    }

    fn answer_stranger(&mut self, now: Instant, transmit: Transmit) {
        if !self.rebuffs.take(now, transmit.destination, self.is_listed(transmit.destination)) {
            return self.buffer.clear();
        }
        let (address, sent) = (transmit.destination, self.emit(transmit));
        self.count_at(address, sent);
    }

    #[must_use]
    fn emit(&mut self, transmit: Transmit) -> Traffic {
        let ends = Ends { remote: transmit.destination, local: transmit.src_ip };
        self.outgoing.push_back((ends, self.buffer[..transmit.size].to_vec()));
        self.buffer.clear();
        Traffic::sent(ends.remote, transmit.size)
    }
}

#[cfg(test)]
mod tests;
