//! One UDP socket both dials and listens, so a peer's packets all come from one port.
//!
//! A socket that serves both families writes IPv4 addresses as IPv6 ones. Nothing outside this file sees that.

use super::socket::bind;
use crate::platform::{prepare_udp, receive_datagram, send_datagram};
use crate::transport::Ends;
use anyhow::{Context, Result};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Instant;
use tokio::io::Interest;

/// Room for what arrives while the peer waits for its disk.
const RECEIVE_BUFFER_BYTES: usize = 2 << 20;

pub struct Udp {
    socket: tokio::net::UdpSocket,
    /// Where it is bound.
    pub address: SocketAddr,
}

impl Udp {
    pub fn bind(address: SocketAddr) -> Result<Udp> {
        let socket = bind(address, socket2::Type::DGRAM)
            .with_context(|| format!("cannot listen on UDP {address}; change `listen` in config.toml"))?;
        let _ = socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES);
        prepare_udp(&socket)?;
        let socket = tokio::net::UdpSocket::from_std(socket.into())?;
        Ok(Udp { address: socket.local_addr()?, socket })
    }

    pub async fn readable(&self) {
        let _ = self.socket.readable().await;
    }

    /// A datagram's length, its ends, and when it arrived.
    pub fn receive(&self, buffer: &mut [u8]) -> io::Result<(usize, Ends, Instant)> {
        self.socket.try_io(Interest::READABLE, || receive_datagram(&self.socket, buffer))
    }

    pub fn send(&self, to: Ends, bytes: &[u8]) -> io::Result<()> {
        let remote = match (to.remote, self.address) {
            (SocketAddr::V4(remote), SocketAddr::V6(_)) => (remote.ip().to_ipv6_mapped(), remote.port()).into(),
            (SocketAddr::V6(_), SocketAddr::V4(_)) => return Err(io::Error::other("this peer listens on IPv4 only")),
            (remote, _) => remote,
        };
        let local = to.local.map(|local| match local {
            IpAddr::V4(local) if self.address.is_ipv6() => local.to_ipv6_mapped().into(),
            local => local,
        });
        let send_from = |local| send_datagram(&self.socket, Ends { remote, local }, bytes);
        match send_from(local) {
            // The address that was called may be gone, and the caller may still take another.
            Err(_) if local.is_some() => send_from(None),
            sent => sent,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[tokio::test]
    async fn a_datagram_that_waited_keeps_the_time_of_its_arrival() {
        let udp = Udp::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = udp.address;
        let wait = Duration::from_millis(100);
        // The kernel takes a moment to begin stamping.
        let has_waited = |_| {
            udp.send(address.into(), b"hello").unwrap();
            std::thread::sleep(wait);
            let (len, from, arrived) = receive_datagram(&udp.socket, &mut [0; 64]).unwrap();
            assert_eq!((len, from.remote), (5, address));
            arrived.elapsed() > wait / 2
        };
        assert!((0..20).any(has_waited));
    }

    #[tokio::test]
    async fn a_socket_of_either_family_replies_from_the_address_that_was_called() {
        let by_ipv4 = ("127.0.0.1:0", "127.0.0.9");
        for (bound, (own, called)) in [("[::]:0", by_ipv4), ("[::]:0", ("[::1]:0", "::1")), ("0.0.0.0:0", by_ipv4)] {
            let udp = Udp::bind(bound.parse().unwrap()).unwrap();
            let Ok(caller) = std::net::UdpSocket::bind(own) else { continue };
            let called = SocketAddr::new(called.parse().unwrap(), udp.address.port());
            caller.send_to(b"hello", called).unwrap();
            let (_, from, _) = loop {
                udp.readable().await;
                if let Ok(received) = udp.receive(&mut [0; 64]) {
                    break received;
                }
            };
            assert_eq!(from.remote, caller.local_addr().unwrap());
            udp.send(from, b"hello").unwrap();
            assert_eq!(caller.recv_from(&mut [0; 64]).unwrap().1, called);
        }
    }
}
