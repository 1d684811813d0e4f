//! The transport on a UDP socket. One socket both dials and listens, so a peer's packets all come from one address.

use crate::transport::Transport;
use anyhow::{Context, Result};
use std::net::SocketAddr;
use std::time::Instant;

/// Room for what arrives while the peer waits for its disk.
const RECEIVE_BUFFER_BYTES: usize = 2 << 20;
/// A flood must not keep the peer from committing, or its clients from being served.
const DATAGRAMS_PER_TURN: usize = 512;

pub struct Wire {
    pub socket: tokio::net::UdpSocket,
    pub transport: Transport,
    pub traffic: Traffic,
}

/// UDP payloads, to and from anyone.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

pub fn bind(address: SocketAddr) -> Result<tokio::net::UdpSocket> {
    let socket = std::net::UdpSocket::bind(address)
        .with_context(|| format!("cannot listen on UDP {address}; change `listen` in config.toml"))?;
    socket.set_nonblocking(true)?;
    let _ = rustix::net::sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES);
    Ok(tokio::net::UdpSocket::from_std(socket)?)
}

impl Wire {
    pub fn receive(&mut self, now: Instant) {
        let mut buffer = [0; 2048];
        for _ in 0..DATAGRAMS_PER_TURN {
            let Ok((len, from)) = self.socket.try_recv_from(&mut buffer) else { break };
            self.traffic.received_bytes += len as u64;
            self.transport.handle_datagram(now, from, &buffer[..len]);
        }
        self.transport.advance(now);
    }

    /// What the kernel will not take at once is lost, like any packet.
    pub fn flush(&mut self) {
        while let Some((to, bytes)) = self.transport.next_datagram() {
            match rustix::net::sendto(&self.socket, &bytes, rustix::net::SendFlags::empty(), &to) {
                Ok(len) => self.traffic.sent_bytes += len as u64,
                Err(error) => tracing::debug!(%to, %error, "cannot send"),
            }
        }
    }
}
