//! Datagrams with the time of their arrival, and with the local address that they came to or leave from.

use crate::since_1970;
use crate::transport::Ends;
use nix::sys::socket::ControlMessageOwned::{Ipv4PacketInfo, Ipv6PacketInfo, ScmTimestamp};
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt, sockopt};
use nix::sys::time::{TimeVal, TimeValLike};
use socket2::Socket;
use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};
use tokio::net::UdpSocket;

/// Asks for what [`receive_datagram`] reads.
pub fn prepare_udp(socket: &Socket) -> io::Result<()> {
    let _ = setsockopt(socket, sockopt::ReceiveTimestamp, &true);
    let _ = match socket.local_addr()?.is_ipv4() {
        true => setsockopt(socket, sockopt::Ipv4PacketInfo, &true),
        false => setsockopt(socket, sockopt::Ipv6RecvPacketInfo, &true),
    };
    Ok(())
}

/// It does not block. Both ends are of the socket's own family.
pub fn send_datagram(socket: &UdpSocket, Ends { remote, local }: Ends, bytes: &[u8]) -> io::Result<()> {
    let (parts, remote) = ([IoSlice::new(bytes)], SockaddrStorage::from(remote));
    let send = |control: &[ControlMessage]| {
        Ok(sendmsg(socket.as_raw_fd(), &parts, control, MsgFlags::empty(), Some(&remote)).map(drop)?)
    };
    match local {
        None => send(&[]),
        Some(IpAddr::V4(local)) => {
            let local = libc::in_addr { s_addr: u32::from_ne_bytes(local.octets()) };
            let source = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: local, ipi_addr: local };
            send(&[ControlMessage::Ipv4PacketInfo(&source)])
        }
        Some(IpAddr::V6(local)) => {
            let source = libc::in6_pktinfo { ipi6_addr: libc::in6_addr { s6_addr: local.octets() }, ipi6_ifindex: 0 };
            send(&[ControlMessage::Ipv6PacketInfo(&source)])
        }
    }
}

/// A datagram's length, its ends, and when it arrived. It does not block.
pub fn receive_datagram(socket: &UdpSocket, buffer: &mut [u8]) -> io::Result<(usize, Ends, Instant)> {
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
            // Apple's kernel leaves the other field zero. On Linux this one can be a broadcast address.
            #[cfg(target_vendor = "apple")]
            Ipv4PacketInfo(info) => local = Some(info.ipi_addr.s_addr.to_ne_bytes().into()),
            #[cfg(not(target_vendor = "apple"))]
            Ipv4PacketInfo(info) => local = Some(info.ipi_spec_dst.s_addr.to_ne_bytes().into()),
            Ipv6PacketInfo(info) => local = Some(Ipv6Addr::from(info.ipi6_addr.s6_addr).to_canonical()),
            _ => {}
        }
    }
    let now = Instant::now();
    let arrived = waited.and_then(|waited| now.checked_sub(waited)).unwrap_or(now);
    Ok((message.bytes, Ends { remote, local }, arrived))
}
