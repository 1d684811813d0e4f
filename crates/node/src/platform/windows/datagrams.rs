//! Plain datagrams. Windows chooses the address that each leaves from, and its arrival is when it is read.

use crate::transport::Ends;
use socket2::{SockRef, Socket};
use std::io::{self, ErrorKind};
use std::net::UdpSocket as Plain;
use std::os::windows::io::{AsRawSocket, FromRawSocket};
use std::time::Instant;
use tokio::net::UdpSocket;

/// There is nothing to ask for.
pub fn prepare_udp(_: &Socket) -> io::Result<()> {
    Ok(())
}

/// It does not block. The remote end is of the socket's own family.
pub fn send_datagram(socket: &UdpSocket, to: Ends, bytes: &[u8]) -> io::Result<()> {
    SockRef::from(socket).send_to(bytes, &to.remote.into()).map(drop)
}

/// A datagram's length, its ends, and when it arrived. It does not block.
pub fn receive_datagram(socket: &UdpSocket, buffer: &mut [u8]) -> io::Result<(usize, Ends, Instant)> {
    // SAFETY: the socket outlives this call, and is not closed by it.
    let socket = std::mem::ManuallyDrop::new(unsafe { Plain::from_raw_socket(socket.as_raw_socket()) });
    loop {
        match socket.recv_from(buffer) {
            // This is how Windows tells that an earlier datagram met a closed port.
            Err(error) if error.kind() == ErrorKind::ConnectionReset => {}
            Err(error) => return Err(error),
            Ok((len, mut remote)) => {
                remote.set_ip(remote.ip().to_canonical());
                return Ok((len, remote.into(), Instant::now()));
            }
        }
    }
}
