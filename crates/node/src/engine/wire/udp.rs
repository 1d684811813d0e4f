//! One UDP socket both dials and listens, so a peer's packets all come from one port.
//!
//! A socket that serves both families writes IPv4 addresses as IPv6 ones. Nothing outside this file sees that.

use super::socket::bind;
use crate::since_1970;
use crate::transport::Ends;
use anyhow::{Context, Result};
use nix::sys::socket::ControlMessageOwned::{Ipv4PacketInfo, Ipv6PacketInfo, ScmTimestamp};
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt, sockopt};
use nix::sys::time::{TimeVal, TimeValLike};
use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};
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
        let _ = setsockopt(&socket, sockopt::ReceiveTimestamp, &true);
        let _ = match socket.local_addr()?.is_ipv4() {
            true => setsockopt(&socket, sockopt::Ipv4PacketInfo, &true),
            false => setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true),
        };
        let socket = tokio::net::UdpSocket::from_std(socket.into())?;
        Ok(Udp { address: socket.local_addr()?, socket })
    }

    pub async fn readable(&self) {
        let _ = self.socket.readable().await;
    }

    /// A datagram's length, its ends, and when it arrived.
    pub fn receive(&self, buffer: &mut [u8]) -> io::Result<(usize, Ends, Instant)> {
        self.socket.try_io(Interest::READABLE, || receive(&self.socket, buffer))
    }

    pub fn send(&self, to: Ends, bytes: &[u8]) -> io::Result<()> {
        let remote = match (to.remote, self.address) {
            (SocketAddr::V4(remote), SocketAddr::V6(_)) => (remote.ip().to_ipv6_mapped(), remote.port()).into(),
            (SocketAddr::V6(_), SocketAddr::V4(_)) => return Err(io::Error::other("this peer listens on IPv4 only")),
            (remote, _) => remote,
        };
        let (parts, remote) = ([IoSlice::new(bytes)], SockaddrStorage::from(remote));
        let send = |control: &[ControlMessage]| {
            sendmsg(self.socket.as_raw_fd(), &parts, control, MsgFlags::empty(), Some(&remote))
        };
        let send_from_v6 = |local: Ipv6Addr| {
            let source = libc::in6_pktinfo { ipi6_addr: libc::in6_addr { s6_addr: local.octets() }, ipi6_ifindex: 0 };
            send(&[ControlMessage::Ipv6PacketInfo(&source)])
        };
        let send_from = |local| match (local, self.address) {
            (IpAddr::V4(local), SocketAddr::V4(_)) => {
                let local = libc::in_addr { s_addr: u32::from_ne_bytes(local.octets()) };
                let source = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: local, ipi_addr: local };
                send(&[ControlMessage::Ipv4PacketInfo(&source)])
            }
            (IpAddr::V4(local), SocketAddr::V6(_)) => send_from_v6(local.to_ipv6_mapped()),
            (IpAddr::V6(local), _) => send_from_v6(local),
        };
        // The address that was called may be gone, and the caller may still take another.
        match to.local.map(send_from) {
            Some(Ok(_)) => Ok(()),
            _ => Ok(send(&[]).map(drop)?),
        }
    }
}

fn receive(socket: &impl AsRawFd, buffer: &mut [u8]) -> io::Result<(usize, Ends, Instant)> {
    let (mut parts, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeVal, libc::in6_pktinfo));
    let message = recvmsg::<SockaddrStorage>(socket.as_raw_fd(), &mut parts, Some(&mut control), MsgFlags::empty())?;
    let remote = message.address.and_then(|from| {
        from.as_sockaddr_in().map(|&v4| v4.into()).or_else(|| from.as_sockaddr_in6().map(|&v6| v6.into()))
    });
    let mut remote: SocketAddr = remote.ok_or(io::ErrorKind::InvalidData)?;
    remote.set_ip(remote.ip().to_canonical());
    let (mut waited, mut local) = (None, None);
    for control in message.cmsgs()? {
        match control {
            ScmTimestamp(at) => waited = since_1970().checked_sub(Duration::from_micros(at.num_microseconds() as u64)),
            Ipv4PacketInfo(info) => local = Some(info.ipi_spec_dst.s_addr.to_ne_bytes().into()),
            Ipv6PacketInfo(info) => local = Some(Ipv6Addr::from(info.ipi6_addr.s6_addr).to_canonical()),
            _ => {}
        }
    }
    let now = Instant::now();
    let arrived = waited.and_then(|waited| now.checked_sub(waited)).unwrap_or(now);
    Ok((message.bytes, Ends { remote, local }, arrived))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_datagram_that_waited_keeps_the_time_of_its_arrival() {
        let udp = Udp::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = udp.address;
        let wait = Duration::from_millis(100);
        // The kernel takes a moment to begin stamping.
        let has_waited = |_| {
            udp.send(address.into(), b"hello").unwrap();
            std::thread::sleep(wait);
            let (len, from, arrived) = receive(&udp.socket, &mut [0; 64]).unwrap();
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
