//! What UDP and TCP have in common.

use crate::platform::lacks_ipv6;
use socket2::{Domain, Socket, Type};
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

/// A socket that does not block. At `[::]` it serves both families, or IPv4 alone on a machine that has nothing else.
pub fn bind(address: SocketAddr, kind: Type) -> io::Result<Socket> {
    let bound = Socket::new(Domain::for_address(address), kind, None).and_then(|socket| {
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        // On Windows this would let a second program take the port, which is free after a stop without it.
        socket.set_reuse_address(kind == Type::STREAM && cfg!(unix))?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into()).map(|()| socket)
    });
    match bound {
        Err(error) if address.ip() == Ipv6Addr::UNSPECIFIED && lacks_ipv6(&error) => {
            bind((Ipv4Addr::UNSPECIFIED, address.port()).into(), kind)
        }
        bound => bound,
    }
}

/// An error as a clause, without its number.
pub fn in_words(error: &dyn std::error::Error) -> String {
    let text = error.to_string();
    let text = text.split(" (os error").next().unwrap_or_default();
    let mut letters = text.chars();
    letters.next().into_iter().flat_map(char::to_lowercase).chain(letters).collect()
}
