//! A silent site sends nothing to any other, and answers nobody who may be at one.
//!
//! Its connections stay, since a new handshake costs as much as ten minutes of keepalives. Its tunnels are closed.

use super::{Outcome, Transport, TunnelId};
use crate::folder::is_local;
use driftline_protocol::identity::Key;
use std::net::SocketAddr;
use std::time::Instant;

impl Transport {
    /// What has been sent before still leaves.
    pub fn set_silent(&mut self, now: Instant, is_silent: bool) {
        if std::mem::replace(&mut self.is_silent, is_silent) == is_silent {
            return;
        }
        self.dialler.start_afresh(now);
        if is_silent {
            self.waiting.clear();
            self.keep_at_most(0, |connection| !connection.established);
            self.tunnels.all().into_iter().for_each(|id| self.close_tunnel(id, Outcome::NoAnswer));
        }
    }

    pub fn is_silent(&self) -> bool {
        self.is_silent
    }

    /// Whether that key is at this site: by its own word in a handshake, or else by the roster.
    pub fn is_mate(&self, key: &Key) -> bool {
        self.dialler.book.is_mate(key)
    }

    /// Whether it is known, or has shown a good ticket.
    pub fn is_trusted(&self, key: &Key) -> bool {
        self.is_known(key) || self.routes.get(key).is_some_and(|handle| self.connections[handle].is_invited)
    }

    /// A caller says who it is only in a handshake, so its address must decide. Of the private ones, only those that are
    /// known to be another site's are refused, since a mate may have just been given a new one.
    pub(super) fn is_silent_to(&self, address: SocketAddr) -> bool {
        if !self.is_silent {
            return false;
        }
        let connected = self.connections.values().filter(|connection| connection.quic.remote_address() == address);
        let keys = connected.filter_map(|connection| connection.key).chain(self.dialler.book.keys_at(address));
        let has_a_mate = keys.map(|key| self.is_mate(&key)).max();
        !has_a_mate.unwrap_or(is_private(address))
    }
}

/// Whether it may be on this site's own network.
pub(super) fn is_private(address: SocketAddr) -> bool {
    let ip = address.ip().to_canonical();
    TunnelId::at(address).is_none() && (is_local(ip) || ip.is_loopback())
}
