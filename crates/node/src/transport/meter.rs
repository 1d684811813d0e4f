//! Counts bytes as a link's owner does: every datagram, whatever it is for, with the headers around it.

use super::address_book::AddressBook;
use super::tunnel::TunnelId;
use driftline_protocol::identity::Key;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::ops::AddAssign;

const UDP_ON_IPV4_BYTES: usize = 8 + 20;
const UDP_ON_IPV6_BYTES: usize = 8 + 40;
/// The length in front, a TLS record, TCP with its timestamps, and IPv4. TCP's own packets are not seen here, so
/// each datagram is taken to earn one acknowledgement.
const TUNNEL_BYTES: usize = 2 + 22 + 2 * (32 + 20);

/// Bytes since the start, headers included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// From this peer.
    pub sent_bytes: u64,
    /// To it.
    pub received_bytes: u64,
}

impl Traffic {
    pub(super) fn sent(to: SocketAddr, payload_bytes: usize) -> Traffic {
        Traffic { sent_bytes: with_headers(to, payload_bytes), received_bytes: 0 }
    }

    pub(super) fn received(from: SocketAddr, payload_bytes: usize) -> Traffic {
        Traffic { sent_bytes: 0, received_bytes: with_headers(from, payload_bytes) }
    }
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, more: Traffic) {
        self.sent_bytes += more.sent_bytes;
        self.received_bytes += more.received_bytes;
    }
}

fn with_headers(remote: SocketAddr, payload_bytes: usize) -> u64 {
    let header_bytes = match remote {
        _ if TunnelId::at(remote).is_some() => TUNNEL_BYTES,
        SocketAddr::V4(_) => UDP_ON_IPV4_BYTES,
        SocketAddr::V6(_) => UDP_ON_IPV6_BYTES,
    };
    (payload_bytes + header_bytes) as u64
}

#[derive(Default)]
pub struct Meter {
    /// With everyone who is not known to be at this site.
    pub beyond_the_site: Traffic,
    pub by_key: HashMap<Key, Traffic>,
}

impl Meter {
    pub fn count(&mut self, book: &AddressBook, key: Option<Key>, traffic: Traffic) {
        if !key.is_some_and(|key| book.is_mate(&key)) {
            self.beyond_the_site += traffic;
        }
        if let Some(key) = key {
            *self.by_key.entry(key).or_default() += traffic;
        }
    }
}
