//! Carries the protocol's packets between keys, as QUIC datagrams.
//!
//! A packet from a key came from its holder, and only the holder of a key reads what is sent to it. Packets may be lost,
//! and none is kept for long. Connections are dialled when there is something to send, and outlive outages. Like the
//! protocol, this does no I/O: UDP payloads go in and out as values.

mod address_book;
mod connection;
mod tls;
mod tuning;

pub use tls::{Secret, WIRE_FORMAT};

use address_book::AddressBook;
use anyhow::Result;
use connection::Connection;
use driftline_protocol::identity::Key;
use quinn_proto::{
    ClientConfig, ConnectionError, ConnectionHandle, DatagramEvent, Endpoint, EndpointEvent, Incoming, ServerConfig,
    Transmit, TransportConfig, TransportErrorCode,
};
use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;
use tls::Tls;
use tuning::Patience;

/// Keys that the roster lacks may connect, to join. Beyond this many, one is forgotten.
const MAX_STRANGERS: usize = 64;
/// Beyond the first, callers must prove their address. Beyond the second, one is forgotten.
const HANDSHAKES_BEFORE_RETRY: usize = 64;
const MAX_HANDSHAKES: usize = 256;
/// Both ends may dial at once, and must not each forget the connection that the other keeps.
const MAX_CONNECTIONS_PER_KEY: usize = 4;
/// A connection takes some 60 kB, and sooner or later every member solicits a hub.
const MAX_IDLE_CONNECTIONS: usize = 16;
const MAX_WAITING_PACKETS: usize = 4;
const QUICK_DIALS: u32 = 60;
/// TLS's alert for having no protocol in common.
const NO_APPLICATION_PROTOCOL: u8 = 120;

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
    /// The peer there has another wire format.
    Mismatch {
        address: SocketAddr,
    },
}

pub struct Transport {
    endpoint: Endpoint,
    tls: Tls,
    config: Arc<TransportConfig>,
    patience: Patience,
    address_book: AddressBook,
    /// Boxed, because each is kilobytes, and the table never shrinks.
    connections: HashMap<ConnectionHandle, Box<Connection>>,
    /// The connection to send on: the one that was last heard from.
    routes: HashMap<Key, ConnectionHandle>,
    dials: HashMap<Key, Dial>,
    reached: HashMap<Key, SocketAddr>,
    /// No later than any connection's deadline.
    deadline: Option<Instant>,
    swept: Option<Instant>,
    events: VecDeque<Event>,
    outgoing: VecDeque<(SocketAddr, Vec<u8>)>,
    buffer: Vec<u8>,
}

/// Our efforts to reach a key, since it last answered.
#[derive(Default)]
struct Dial {
    attempts: u32,
    last: Option<Instant>,
    waiting: VecDeque<(Instant, Vec<u8>)>,
}

impl Transport {
    pub fn new(secret: &Secret, wire_format: &'static str, ipv6: bool, clock_scale: f64) -> Result<Transport> {
        let (tls, patience) = (Tls::new(secret, wire_format)?, Patience::new(clock_scale));
        let config = tuning::connection(patience);
        let mut server = ServerConfig::with_crypto(tls.server()?);
        server.transport_config(config.clone());
        Ok(Transport {
            endpoint: Endpoint::new(Arc::new(tuning::endpoint(secret)), Some(Arc::new(server)), false, None),
            tls,
            config,
            patience,
            address_book: AddressBook::new(ipv6),
            connections: HashMap::new(),
            routes: HashMap::new(),
            dials: HashMap::new(),
            reached: HashMap::new(),
            deadline: None,
            swept: None,
            events: VecDeque::new(),
            outgoing: VecDeque::new(),
            buffer: Vec::new(),
        })
    }

    /// Says which keys are not strangers, and where those with an address can be dialled.
    pub fn set_addresses(&mut self, addresses: impl IntoIterator<Item = (Key, impl IntoIterator<Item = String>)>) {
        self.address_book.replace(addresses);
        self.dials.retain(|key, _| self.address_book.knows(key));
    }

    /// This stranger has shown a good ticket, so no other stranger takes its place.
    pub fn note_invited(&mut self, key: Key) {
        self.connections.values_mut().filter(|it| it.key == Some(key)).for_each(|it| it.is_invited = true);
    }

    pub fn send(&mut self, now: Instant, to: Key, bytes: Vec<u8>) {
        let Some(&handle) = self.routes.get(&to) else { return self.dial(now, to, Some(bytes)) };
        let connection = self.connections.get_mut(&handle).expect("routes lead to connections");
        connection.send(now, bytes);
        if connection.is_doubtful(now, &self.patience) {
            self.dial(now, to, None);
        }
        self.drive(now, handle);
    }

    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddr, bytes: &[u8]) {
        match self.endpoint.handle(now, from, None, None, bytes.into(), &mut self.buffer) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                if let Some(connection) = self.connections.get_mut(&handle) {
                    connection.quic.handle_event(event);
                    self.drive(now, handle);
                }
            }
            Some(DatagramEvent::NewConnection(incoming)) => self.accept(now, incoming),
            Some(DatagramEvent::Response(transmit)) => self.emit(transmit),
            None => {}
        }
    }

    pub fn advance(&mut self, now: Instant) {
        if self.deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.handles(|_| true).into_iter().for_each(|handle| self.drive(now, handle));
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

    pub fn next_datagram(&mut self) -> Option<(SocketAddr, Vec<u8>)> {
        self.outgoing.pop_front()
    }

    /// Where keys have answered a dial, since the last call.
    pub fn take_reached(&mut self) -> HashMap<Key, SocketAddr> {
        std::mem::take(&mut self.reached)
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

    /// Each packet for a key that has no connection is a reason to dial it again, if the last try has had its time.
    fn dial(&mut self, now: Instant, key: Key, packet: Option<Vec<u8>>) {
        if !self.address_book.knows(&key) {
            return;
        }
        let dial = self.dials.entry(key).or_default();
        let gap = match packet {
            None => self.patience.doubt,
            // Most first dials succeed, in a round trip that may be longer than the gap.
            Some(_) if dial.attempts == 1 => self.patience.redial * 2,
            Some(_) if dial.attempts < QUICK_DIALS => self.patience.redial,
            Some(_) => self.patience.slow_redial,
        };
        dial.waiting.extend(packet.map(|packet| (now, packet)));
        if dial.waiting.len() > MAX_WAITING_PACKETS {
            dial.waiting.pop_front();
        }
        if dial.last.is_some_and(|last| now - last < gap) {
            return;
        }
        let Some(address) = self.address_book.address(now, &key, dial.attempts) else { return };
        (dial.attempts, dial.last) = (dial.attempts.saturating_add(1), Some(now));
        let connected = self.tls.client(key).and_then(|tls| {
            let mut config = ClientConfig::new(tls);
            config.transport_config(self.config.clone());
            Ok(self.endpoint.connect(now, config, address, "peer")?)
        });
        match connected {
            Ok((handle, quic)) => self.add(now, handle, Connection::new(now, quic, Some(key))),
            Err(error) => tracing::debug!(?key, %address, %error, "cannot dial"),
        }
    }

    fn accept(&mut self, now: Instant, incoming: Incoming) {
        let handshakes = self.handles(|other| other.key.is_none());
        if handshakes.len() >= HANDSHAKES_BEFORE_RETRY && !incoming.remote_address_validated() {
            return match self.endpoint.retry(incoming, &mut self.buffer) {
                Ok(transmit) => self.emit(transmit),
                Err(error) => self.endpoint.ignore(error.into_incoming()),
            };
        }
        self.thin_out(handshakes, MAX_HANDSHAKES - 1);
        let address = incoming.remote_address();
        match self.endpoint.accept(incoming, now, &mut self.buffer, None) {
            Ok((handle, quic)) => self.add(now, handle, Connection::new(now, quic, None)),
            Err(refusal) => {
                tracing::debug!(%address, error = %refusal.cause, "refused a connection");
                refusal.response.into_iter().for_each(|transmit| self.emit(transmit));
            }
        }
    }

    fn add(&mut self, now: Instant, handle: ConnectionHandle, connection: Connection) {
        self.connections.insert(handle, Box::new(connection));
        self.drive(now, handle);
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
            connection.hear(now);
            self.routes.insert(from, handle);
            self.events.push_back(Event::Packet { from, bytes });
        }
        // The endpoint is told of the end in `forget`, and must be told only once.
        while let Some(event) = connection.quic.poll_endpoint_events().filter(|event| !event.is_drained()) {
            self.endpoint.handle_event(handle, event).into_iter().for_each(|event| connection.quic.handle_event(event));
        }
        while let Some(transmit) = connection.quic.poll_transmit(now, 1, &mut self.buffer) {
            self.emit(transmit);
        }
        if let Some(reason) = &lost {
            self.report(handle, &connection, reason);
        }
        let is_over = connection.quic.is_closed() || connection.is_hopeless(now, &self.patience);
        self.deadline = self.deadline.into_iter().chain(connection.deadline(&self.patience)).min();
        self.connections.insert(handle, connection);
        if is_over {
            self.forget(handle);
        }
    }

    fn establish(&mut self, now: Instant, handle: ConnectionHandle, connection: &mut Connection) {
        let Some(key) = tls::proven_key(&connection.quic) else { return };
        tracing::debug!(?key, address = %connection.quic.remote_address(), "connected");
        (connection.key, connection.established) = (Some(key), true);
        if connection.quic.side().is_client() {
            self.reached.insert(key, connection.quic.remote_address());
        }
        connection.hear(now);
        self.routes.insert(key, handle);
        for (since, packet) in self.dials.remove(&key).unwrap_or_default().waiting {
            if now - since < self.patience.staleness {
                connection.send(now, packet);
            }
        }
        self.keep_at_most(0, |other| other.key == Some(key) && !other.established);
        self.keep_at_most(MAX_CONNECTIONS_PER_KEY - 1, |other| other.key == Some(key));
        if !self.address_book.knows(&key) {
            let strangers = self.handles(|other| other.key.is_some_and(|key| !self.address_book.knows(&key)));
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

    fn report(&mut self, handle: ConnectionHandle, connection: &Connection, reason: &ConnectionError) {
        let address = connection.quic.remote_address();
        tracing::debug!(key = ?connection.key, %address, %reason, "lost a connection");
        match (reason, connection.key) {
            // The end of a connection that another has replaced says nothing of the process that is there now.
            (ConnectionError::Reset | ConnectionError::ApplicationClosed(_), Some(from))
                if self.routes.get(&from) == Some(&handle) =>
            {
                self.keep_at_most(0, |other| other.key == Some(from) && other.established);
                self.dials.remove(&from);
                self.events.push_back(Event::Reset { from });
            }
            (ConnectionError::ConnectionClosed(close), Some(_))
                if close.error_code == TransportErrorCode::crypto(NO_APPLICATION_PROTOCOL) =>
            {
                self.events.push_back(Event::Mismatch { address });
            }
            _ => {}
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
        self.connections.remove(&handle);
        self.endpoint.handle_event(handle, EndpointEvent::drained());
        self.routes.retain(|_, route| *route != handle);
    }

    fn handles(&self, matches: impl Fn(&Connection) -> bool) -> Vec<ConnectionHandle> {
        self.connections.iter().filter(|(_, connection)| matches(connection)).map(|(handle, _)| *handle).collect()
    }

    fn emit(&mut self, transmit: Transmit) {
        self.outgoing.push_back((transmit.destination, self.buffer[..transmit.size].to_vec()));
        self.buffer.clear();
    }
}

#[cfg(test)]
mod tests;
