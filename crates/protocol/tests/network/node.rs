//! One network, and a stand-in for its user: it sends numbered messages on every link, and checks those that arrive.

use driftline_protocol::config::Config;
use driftline_protocol::identity::{Key, PeerId};
use driftline_protocol::network::{Channel, Event, LinkId, Network};
use driftline_protocol::time::Time;
use std::collections::BTreeMap;
use std::time::Duration;

const BEAT: Duration = Duration::from_millis(200);
const TYPING_BEAT: Duration = Duration::from_secs(1);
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
    /// The same as bulk, and beside it a small live message every second.
    BulkAndTyping,
}

pub struct Neighbour {
    pub key: Key,
    pub upward: bool,
    pub local: bool,
    /// By channel.
    sent: [u32; 2],
    received: [u32; 2],
    /// When the newest bulk that has come was sent.
    newest_bulk: Time,
}

pub struct Node {
    pub network: Network,
    pub neighbours: BTreeMap<LinkId, Neighbour>,
    pub parents_taken: usize,
    pub received_bytes: usize,
    /// When the newest message from the parent was sent.
    pub newest_from_above: Time,
    /// Of each live message from another site.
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
            self.beat_at = now + if load == Load::BulkAndTyping { TYPING_BEAT } else { BEAT };
        }
        let pieces = match load {
            Load::Backlog => Some(Channel::Live),
            Load::BulkAndTyping => Some(Channel::Bulk),
            _ => None,
        };
        for (&link, child) in self.neighbours.iter_mut().filter(|(_, it)| !it.upward) {
            let Some(channel) = pieces else { break };
            while self.network.room(link, channel) > 0 {
                self.network.send(link, channel, child.next_message(now, channel, PIECE_BYTES));
            }
            self.network.wake_on_room(link, channel);
        }
        for (&link, neighbour) in self.neighbours.iter_mut().filter(|_| is_beat || load == Load::Bulk) {
            let room = self.network.room(link, Channel::Live);
            let length = match load {
                Load::Stream(bytes) if room > 0 => Some(if neighbour.upward { HEADER_BYTES } else { bytes }),
                Load::Bulk if !neighbour.upward => Some(room).filter(|&room| room > 0),
                Load::BulkAndTyping if !neighbour.upward => Some(HEADER_BYTES),
                _ => None,
            };
            if let Some(length) = length {
                self.network.send(link, Channel::Live, neighbour.next_message(now, Channel::Live, length));
            }
            if load == Load::Bulk && !neighbour.upward {
                self.network.wake_on_room(link, Channel::Live);
            }
        }
        self.network.transmit(now, out);
        self.network.deadline().min(if matches!(load, Load::Stream(_) | Load::BulkAndTyping) {
            self.beat_at
        } else {
            Time::NEVER
        })
    }

    pub fn send(&mut self, now: Time, link: LinkId, length: usize) {
        self.network.send(
            link,
            Channel::Live,
            self.neighbours.get_mut(&link).unwrap().next_message(now, Channel::Live, length),
        );
    }

    pub fn send_bulk(&mut self, now: Time, link: LinkId, length: usize) {
        let message = self.neighbours.get_mut(&link).unwrap().next_message(now, Channel::Bulk, length);
        self.network.send(link, Channel::Bulk, message);
    }

    fn handle(&mut self, now: Time, event: Event) {
        match event {
            Event::Up { link, key, local, upward } => {
                assert!(!upward || self.parent().is_none(), "two parents");
                assert!(self.neighbours.values().all(|neighbour| neighbour.key != key), "two links to one peer");
                self.neighbours.insert(
                    link,
                    Neighbour { key, upward, local, sent: [0; 2], received: [0; 2], newest_bulk: Time::default() },
                );
                self.parents_taken += usize::from(upward);
            }
            Event::Down { link } => assert!(self.neighbours.remove(&link).is_some()),
            Event::Message { link, channel, bytes } => {
                let neighbour = self.neighbours.get_mut(&link).expect("a message on a link that is not up");
                let sent_at = Time { micros: u64::from_le_bytes(bytes[4..HEADER_BYTES].try_into().unwrap()) };
                let number = neighbour.received[channel as usize];
                assert!(bytes == message(number, sent_at, bytes.len()), "lost, repeated or damaged");
                neighbour.received[channel as usize] += 1;
                match channel {
                    Channel::Live => assert!(sent_at >= neighbour.newest_bulk, "bulk overtook a live message"),
                    Channel::Bulk => neighbour.newest_bulk = sent_at,
                }
                self.received_bytes += bytes.len();
                if neighbour.upward {
                    self.newest_from_above = sent_at;
                }
                if !neighbour.local && channel == Channel::Live {
                    self.delays.push(now - sent_at);
                }
            }
            Event::Routed { from, bytes, .. } => self.routed.push((from, bytes)),
            Event::Forked { .. } | Event::Revoked { .. } | Event::Introduced { .. } => {
                unreachable!("these peers have no ledgers")
            }
            Event::Reverted(_) => unreachable!("these peers keep their memory"),
        }
    }
}

impl Neighbour {
    fn next_message(&mut self, now: Time, channel: Channel, length: usize) -> Vec<u8> {
        self.sent[channel as usize] += 1;
        message(self.sent[channel as usize] - 1, now, length)
    }
}

fn message(number: u32, sent_at: Time, length: usize) -> Vec<u8> {
    let mut bytes = [&number.to_le_bytes()[..], &sent_at.micros.to_le_bytes()].concat();
    bytes.extend((HEADER_BYTES..length).map(|at| ((at as u32 ^ number).wrapping_mul(0x9e37_79b9) >> 24) as u8));
    bytes
}
