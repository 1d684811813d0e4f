//! The transport on a UDP socket. One socket both dials and listens, so a peer's packets all come from one address.

use crate::since_1970;
use crate::transport::{Event, Transport};
use anyhow::{Context, Result};
use nix::sys::socket::ControlMessageOwned::ScmTimestamp;
use nix::sys::socket::{MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt};
use nix::sys::time::{TimeVal, TimeValLike};
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};
use tokio::io::Interest;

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
    let _ = setsockopt(&socket, sockopt::ReceiveTimestamp, &true);
    Ok(tokio::net::UdpSocket::from_std(socket)?)
}

impl Wire {
    /// Returns each event with the moment at which the kernel got its datagram. That may be seconds ago, if the disk
    /// was slow, and the wait must not count as part of the link's round trip.
    pub fn receive(&mut self, now: Instant) -> Vec<(Instant, Event)> {
        let (mut buffer, mut events) = ([0; 2048], Vec::new());
        for _ in 0..DATAGRAMS_PER_TURN {
            let received = self.socket.try_io(Interest::READABLE, || receive(&self.socket, &mut buffer));
            let Ok((len, from, arrived)) = received else { break };
            self.traffic.received_bytes += len as u64;
            self.transport.handle_datagram(now, from, &buffer[..len]);
            events.extend(std::iter::from_fn(|| Some((arrived, self.transport.next_event()?))));
        }
        self.transport.advance(now);
        events.extend(std::iter::from_fn(|| Some((now, self.transport.next_event()?))));
        events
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

/// A datagram's length, its sender, and when it arrived.
fn receive(socket: &impl AsRawFd, buffer: &mut [u8]) -> io::Result<(usize, SocketAddr, Instant)> {
    let (mut parts, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeVal));
    let message = recvmsg::<SockaddrStorage>(socket.as_raw_fd(), &mut parts, Some(&mut control), MsgFlags::empty())?;
    let from = message.address.and_then(|from| {
        from.as_sockaddr_in().map(|&v4| v4.into()).or_else(|| from.as_sockaddr_in6().map(|&v6| v6.into()))
    });
    let waited = message.cmsgs()?.find_map(|control| match control {
        ScmTimestamp(stamp) => since_1970().checked_sub(Duration::from_micros(stamp.num_microseconds() as u64)),
        _ => None,
    });
    let now = Instant::now();
    let arrived = waited.and_then(|waited| now.checked_sub(waited)).unwrap_or(now);
    Ok((message.bytes, from.ok_or(io::ErrorKind::InvalidData)?, arrived))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_datagram_that_waited_keeps_the_time_of_its_arrival() {
        let socket = bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = socket.local_addr().unwrap();
        let wait = Duration::from_millis(100);
        // The kernel takes a moment to begin stamping.
        let has_waited = |_| {
            rustix::net::sendto(&socket, b"hello", rustix::net::SendFlags::empty(), &address).unwrap();
            std::thread::sleep(wait);
            let (len, from, arrived) = receive(&socket, &mut [0; 64]).unwrap();
            assert_eq!((len, from), (5, address));
            arrived.elapsed() > wait / 2
        };
        assert!((0..20).any(has_waited));
    }
}
