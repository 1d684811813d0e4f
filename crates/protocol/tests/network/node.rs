//! One network, and a stand-in for its user: it sends numbered messages on every link, and checks those that arrive.

use driftline_protocol::config::Config;
use driftline_protocol::identity::{Key, PeerId};
use driftline_protocol::network::{Event, LinkId, Network};
use driftline_protocol::time::Time;
use std::collections::BTreeMap;
use std::time::Duration;

const BEAT: Duration = Duration::from_millis(200);
const HEADER_BYTES: usize = 12;
const PIECE_BYTES: usize = 2500;

#[derive(Clone, Copy, PartialEq)]
pub enum Load {
    Idle,
    /// Five messages a second each way, of this many bytes away from the root, and small ones towards it.
    Stream(usize),
    /// All that the links away from the root will take.
    Bulk,
    /// The same, a piece at a time, as replication pays off a backlog.
    Backlog,
}

pub struct Neighbour {
    pub key: Key,
    pub upward: bool,
    pub local: bool,
    sent: u32,
    received: u32,
}

pub struct Node {
    pub network: Network,
    pub neighbours: BTreeMap<LinkId, Neighbour>,
    pub parents_taken: usize,
    pub received_bytes: usize,
    /// When the newest message from the parent was sent.
    pub newest_from_above: Time,
    /// Of each message from another site.
    pub delays: Vec<Duration>,
    pub routed: Vec<(PeerId, Vec<u8>)>,
    beat_at: Time,
}

impl Node {
    pub fn new(config: &Config, seed: u64, now: Time) -> Node {
        Node {
            network: Network::new(config, seed, now),
            neighbours: BTreeMap::new(),
            parents_taken: 0,
            received_bytes: 0,
            newest_from_above: Time::default(),
            delays: Vec::new(),
            routed: Vec::new(),
            beat_at: now + Duration::from_micros(seed % 200_000),
        }
    }

    pub fn parent(&self) -> Option<(LinkId, &Neighbour)> {
        self.neighbours.iter().map(|(&link, neighbour)| (link, neighbour)).find(|(_, neighbour)| neighbour.upward)
    }

    /// Returns when to poll again.
    pub fn poll(&mut self, now: Time, load: Load, out: impl FnMut(Key, Vec<u8>)) -> Time {
        self.network.advance(now);
        while let Some(event) = self.network.next_event() {
            self.handle(now, event);
        }
        let is_beat = now >= self.beat_at;
        if is_beat {
            self.beat_at = now + BEAT;
        }
        for (&link, child) in self.neighbours.iter_mut().filter(|(_, it)| load == Load::Backlog && !it.upward) {
            while self.network.room(link) > 0 {
                self.network.send(link, child.next_message(now, PIECE_BYTES));
            }
            self.network.wake_on_room(link);
        }
        for (&link, neighbour) in self.neighbours.iter_mut().filter(|_| is_beat || load == Load::Bulk) {
            let room = self.network.room(link);
            let length = match load {
                Load::Stream(bytes) if room > 0 => Some(if neighbour.upward { HEADER_BYTES } else { bytes }),
                Load::Bulk if !neighbour.upward => Some(room).filter(|&room| room > 0),
                _ => None,
            };
            if let Some(length) = length {
                self.network.send(link, neighbour.next_message(now, length));
            }
            if load == Load::Bulk && !neighbour.upward {
                self.network.wake_on_room(link);
            }
        }
        self.network.transmit(now, out);
        self.network.deadline().min(if matches!(load, Load::Stream(_)) { self.beat_at } else { Time::NEVER })
    }

    pub fn send(&mut self, now: Time, link: LinkId, length: usize) {
        self.network.send(link, self.neighbours.get_mut(&link).unwrap().next_message(now, length));
    }

    fn handle(&mut self, now: Time, event: Event) {
        match event {
            Event::Up { link, key, local, upward } => {
                assert!(!upward || self.parent().is_none(), "two parents");
                assert!(self.neighbours.values().all(|neighbour| neighbour.key != key), "two links to one peer");
                self.neighbours.insert(link, Neighbour { key, upward, local, sent: 0, received: 0 });
                self.parents_taken += usize::from(upward);
            }
            Event::Down { link } => assert!(self.neighbours.remove(&link).is_some()),
            Event::Message { link, bytes } => {
                let neighbour = self.neighbours.get_mut(&link).expect("a message on a link that is not up");
                let sent_at = Time { micros: u64::from_le_bytes(bytes[4..HEADER_BYTES].try_into().unwrap()) };
                assert!(bytes == message(neighbour.received, sent_at, bytes.len()), "lost, repeated or damaged");
                neighbour.received += 1;
                self.received_bytes += bytes.len();
                if neighbour.upward {
                    self.newest_from_above = sent_at;
                }
                if !neighbour.local {
                    self.delays.push(now - sent_at);
                }
            }
            Event::Routed { from, bytes } => self.routed.push((from, bytes)),
        }
    }
}

impl Neighbour {
    fn next_message(&mut self, now: Time, length: usize) -> Vec<u8> {
        self.sent += 1;
        message(self.sent - 1, now, length)
    }
}

fn message(number: u32, sent_at: Time, length: usize) -> Vec<u8> {
    let mut bytes = [&number.to_le_bytes()[..], &sent_at.micros.to_le_bytes()].concat();
    bytes.extend((HEADER_BYTES..length).map(|at| ((at as u32 ^ number).wrapping_mul(0x9e37_79b9) >> 24) as u8));
    bytes
}
