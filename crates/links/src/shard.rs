//! One thread of the emulator. It reads the fronts of some sites, and holds their packets until they are due.

use crate::fabric::{Hop, MAX_PAYLOAD_BYTES};
use crate::shared::{Behind, Ports, Shared, TRUNK};
use crate::trunk::{self, LABEL_BYTES, Label};
use mio::{Events, Poll, Token};
#[cfg(unix)]
use rustix::event::{PollFd, PollFlags, Timespec};
use std::collections::{BTreeMap, VecDeque};
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

/// Read from one front before the others, and the packets that are due, get their turn.
const BURST: usize = 32;

struct Packet {
    from: usize,
    to: usize,
    bytes: Vec<u8>,
    /// Whether it is bound for the core, and has yet to queue for the receiver's link.
    is_rising: bool,
}

pub struct Shard {
    shared: Arc<Shared>,
    poll: Poll,
    /// By the time that each is due, then in the order of coming. The links' queues bound it.
    held: BTreeMap<(u64, u64), Packet>,
    serial: u64,
    /// Fronts that may have more to read.
    readable: VecDeque<usize>,
}

impl Shard {
    pub fn new(shared: Arc<Shared>, poll: Poll) -> Shard {
        Shard { shared, poll, held: BTreeMap::new(), serial: 0, readable: VecDeque::new() }
    }

    pub fn run(mut self) {
        // Where that is allowed, the links go ahead of the processes that they serve. On Linux it affects only this thread.
        #[cfg(unix)]
        let _ = rustix::process::setpriority_process(None, -10);
        let shared = self.shared.clone();
        let mut events = Events::with_capacity(256);
        while !shared.stopping.load(Ordering::Acquire) {
            self.wait(&mut events);
            let ports = shared.ports.read().expect("no thread panics over the ports");
            for _ in 0..self.readable.len() {
                match self.readable.pop_front().expect("just counted") {
                    TRUNK => self.receive_from_hosts(&ports),
                    to => self.receive(&ports, to),
                }
                self.release(&ports);
            }
            self.release(&ports);
        }
    }

    fn wait(&mut self, events: &mut Events) {
        let due = self.held.first_key_value().map(|(&(due, _), _)| due);
        let until_due = || due.map(|due| self.shared.real(due.saturating_sub(self.shared.now())));
        let wait = if self.readable.is_empty() { until_due() } else { Some(Duration::ZERO) };
        // The poller's own timeout is whole milliseconds, which is more than a packet takes inside a site.
        #[cfg(unix)]
        let wait = {
            let (poller, wait) = (PollFd::new(self.poll.registry(), PollFlags::IN), wait.map(Timespec::try_from));
            if self.readable.is_empty()
                && rustix::event::poll(&mut [poller], wait.and_then(Result::ok).as_ref()) == Ok(0)
            {
                return;
            }
            Some(Duration::ZERO)
        };
        if self.poll.poll(events, wait).is_ok() {
            for Token(peer) in events.iter().map(|event| event.token()) {
                if !self.readable.contains(&peer) {
                    self.readable.push_back(peer);
                }
            }
        }
    }

    fn receive(&mut self, ports: &Ports, to: usize) {
        let Some(port) = ports.by_peer.get(&to) else { return };
        // One byte more than a link carries, to tell when a packet is too long.
        let mut buffer = [0; MAX_PAYLOAD_BYTES + 1];
        for _ in 0..BURST {
            let (len, source) = match port.front.recv_from(&mut buffer) {
                Ok(received) => received,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(_) => continue,
            };
            let Some(&from) = ports.peer_at.get(&source) else { continue };
            let hop = self.shared.model().fabric.send(self.shared.now(), from, to, len);
            let (due, is_rising) = match hop {
                Hop::Dropped => continue,
                Hop::Arrives(due) => (due, false),
                Hop::ReachesCore(due) => (due, true),
            };
            self.hold(due, Packet { from, to, bytes: buffer[..len].to_vec(), is_rising });
        }
        self.readable.push_back(to);
    }

    fn receive_from_hosts(&mut self, ports: &Ports) {
        let Some(trunk) = &ports.trunk else { return };
        let mut buffer = [0; LABEL_BYTES + MAX_PAYLOAD_BYTES];
        for _ in 0..BURST {
            let (len, source) = match trunk.socket.recv_from(&mut buffer) {
                Ok(received) => received,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(_) => continue,
            };
            let Some((Label { from, to, transit_micros }, payload)) = trunk::unwrap(&buffer[..len]) else { continue };
            let behind = |peer| ports.by_peer.get(&peer).map(|port| port.behind);
            let (Some(Behind::Host(host)), Some(Behind::Peer(_))) = (behind(from), behind(to)) else { continue };
            if trunk.hosts[host] == source {
                let strain = &mut self.shared.model().strain;
                strain.received_from_hosts += 1;
                let least = strain.least_transit_micros.entry(host).or_insert(transit_micros);
                *least = transit_micros.min(*least);
            } else {
                continue;
            }
            self.hold(self.shared.now(), Packet { from, to, bytes: payload.to_vec(), is_rising: true });
        }
        self.readable.push_back(TRUNK);
    }

    fn hold(&mut self, due: u64, packet: Packet) {
        self.serial += 1;
        self.held.insert((due, self.serial), packet);
    }

    /// Moves on every packet that is due.
    fn release(&mut self, ports: &Ports) {
        let now = self.shared.now();
        while let Some(first) = self.held.first_entry().filter(|first| first.key().0 <= now) {
            let ((due, _), packet) = first.remove_entry();
            let mut model = self.shared.model();
            if !model.fabric.reaches(packet.from, packet.to) {
                continue;
            }
            let sent = match ports.by_peer[&packet.to].behind {
                Behind::Host(host) => {
                    model.strain.sent_to_hosts += 1;
                    drop(model);
                    let trunk = ports.trunk.as_ref();
                    trunk.is_some_and(|trunk| trunk.send(host, packet.from, packet.to, &packet.bytes).is_ok())
                }
                Behind::Peer(_) if packet.is_rising => {
                    // From when it was due, so that waking late here costs the packet nothing.
                    let arrival = model.fabric.descend(due, packet.to, packet.bytes.len());
                    drop(model);
                    if let Some(arrival) = arrival {
                        self.hold(arrival, Packet { is_rising: false, ..packet });
                    }
                    continue;
                }
                Behind::Peer(address) => {
                    model.strain.late.record(self.shared.real(self.shared.now() - due));
                    drop(model);
                    ports.by_peer[&packet.from].front.send_to(&packet.bytes, address).is_ok()
                }
            };
            if !sent {
                self.shared.model().strain.unsent += 1;
            }
        }
    }
}
