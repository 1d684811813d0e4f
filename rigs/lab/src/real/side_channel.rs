//! The two things that one peer runner must tell another. They are plain data, and do not go through the link model.
//!
//! Between hosts they go by UDP, one batch at a time until it is acknowledged. TCP would back off during a real
//! partition, and its messages would come long after the edits that they are to time.

use super::hosts::Hosts;
use crate::delay::Pair;
use anyhow::{Context, Result};
use driftline_text::Span;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::net::UdpSocket;
use tokio::sync::mpsc::UnboundedReceiver;

const RESEND: Duration = Duration::from_millis(200);
/// A batch takes no more messages once it has this many bytes, so that it fits in a packet.
const BATCH_BYTES: usize = 1000;

/// A sampled pair, on its way from its author's peer runner to its receiver's.
#[derive(Clone, Serialize, Deserialize)]
pub struct Awaited {
    pub doc: usize,
    pub ids: Span,
    pub pair: Pair,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Message {
    Awaited(Awaited),
    /// For a peer that is to join.
    Ticket {
        peer: usize,
        ticket: String,
    },
}

impl Message {
    pub fn receiver(&self) -> usize {
        match self {
            Message::Awaited(awaited) => awaited.pair.receiver,
            Message::Ticket { peer, .. } => *peer,
        }
    }
}

#[derive(Serialize, Deserialize)]
enum Packet {
    Batch(u64, Vec<Message>),
    Receipt(u64),
}

/// To and from one other host.
#[derive(Default)]
struct Route {
    waiting: VecDeque<Message>,
    /// A batch's serial number, and its packet.
    unacknowledged: Option<(u64, Vec<u8>)>,
    newest_received: u64,
}

pub struct SideChannel {
    socket: std::net::UdpSocket,
    addresses: Vec<SocketAddr>,
    routes: Vec<Route>,
    /// It starts from the time, so that it still rises when another runner takes over.
    serial: u64,
}

impl SideChannel {
    /// None for a host that is alone.
    pub fn open(hosts: &Hosts) -> Result<Option<SideChannel>> {
        let addresses = Vec::from_iter(hosts.addresses.iter().map(|trunk| (trunk.ip(), trunk.port() + 1).into()));
        let Some(&own): Option<&SocketAddr> = addresses.get(hosts.own) else { return Ok(None) };
        let socket = std::net::UdpSocket::bind(own).with_context(|| format!("cannot listen on {own}"))?;
        socket.set_nonblocking(true)?;
        let routes = addresses.iter().map(|_| Route::default()).collect();
        Ok(Some(SideChannel { socket, addresses, routes, serial: driftline_node::since_1970().as_micros() as u64 }))
    }

    fn hear(&mut self, bytes: &[u8], source: SocketAddr, deliver: impl Fn(Message)) {
        let Some(host) = self.addresses.iter().position(|address| *address == source) else { return };
        let route = &mut self.routes[host];
        match postcard::from_bytes(bytes) {
            Ok(Packet::Batch(serial, messages)) => {
                if serial > route.newest_received {
                    route.newest_received = serial;
                    messages.into_iter().for_each(deliver);
                }
                let _ = self.socket.send_to(&encode(&Packet::Receipt(serial)), source);
            }
            Ok(Packet::Receipt(serial)) => {
                route.unacknowledged.take_if(|(sent, _)| *sent == serial);
                self.send_next(host);
            }
            Err(_) => {}
        }
    }

    fn send_next(&mut self, host: usize) {
        let route = &mut self.routes[host];
        if route.unacknowledged.is_some() || route.waiting.is_empty() {
            return;
        }
        let (mut messages, mut bytes) = (Vec::new(), 0);
        while let Some(message) = route.waiting.pop_front_if(|_| bytes < BATCH_BYTES) {
            bytes += encode(&message).len();
            messages.push(message);
        }
        self.serial += 1;
        route.unacknowledged = Some((self.serial, encode(&Packet::Batch(self.serial, messages))));
        self.send(host);
    }

    fn send(&self, host: usize) {
        if let Some((_, packet)) = &self.routes[host].unacknowledged {
            let _ = self.socket.send_to(packet, self.addresses[host]);
        }
    }
}

/// Takes messages, each with its host, from `outgoing`. It never ends.
pub async fn run(
    channel: Option<SideChannel>,
    mut outgoing: UnboundedReceiver<(usize, Message)>,
    deliver: impl Fn(Message),
) {
    let Some(mut channel) = channel else { return std::future::pending().await };
    let incoming = channel.socket.try_clone().and_then(UdpSocket::from_std).expect("there are enough open files");
    let (mut resend, mut buffer) = (tokio::time::interval(RESEND), vec![0; 1 << 16]);
    loop {
        tokio::select! {
            Some((host, message)) = outgoing.recv() => {
                channel.routes[host].waiting.push_back(message);
                channel.send_next(host);
            }
            Ok((len, source)) = incoming.recv_from(&mut buffer) => channel.hear(&buffer[..len], source, &deliver),
            _ = resend.tick() => (0..channel.routes.len()).for_each(|host| channel.send(host)),
        }
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(value).expect("it is plain data")
}
