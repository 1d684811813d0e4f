//! One QUIC connection, and when its timers run.
//!
//! QUIC's timers send probes and lone acknowledgements, which a handshake needs and datagrams don't. So once a connection
//! is *settled* they are left to lie: it sends only when the protocol does, and an outage of any length costs no backoff.

use super::attempt::Carrier;
use super::meter::Traffic;
use super::reception::Charge;
use super::tuning::{Patience, newest_acknowledged};
use super::tunnel::{TunnelId, Way, carrier_of};
use driftline_protocol::identity::Key;
use quinn_proto::Transmit;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

/// QUIC remembers each packet until something later is acknowledged. This bounds that at a few megabytes.
const MAX_UNACKNOWLEDGED_PACKETS: u64 = 32_768;
/// The same for a key that is neither known nor invited, of which there can be dozens.
const MAX_UNACKNOWLEDGED_BY_STRANGER: u64 = 512;
/// QUIC is asked what has been acknowledged after every so many packets.
const PACKETS_PER_COUNT: u64 = 32;
/// How long QUIC's acknowledgement waits before it rides on a packet.
const ACK_WAIT: Duration = Duration::from_secs(2);

pub struct Connection {
    pub quic: quinn_proto::Connection,
    /// Whom we dialled, or who has proved to be there.
    pub key: Option<Key>,
    /// Whether that is proved, so that packets may flow.
    pub established: bool,
    /// Its key has shown a good ticket.
    pub is_invited: bool,
    /// What is refunded once its key is known or invited.
    pub charge: Option<Charge>,
    settled: bool,
    pub started: Instant,
    /// When it was established, or last brought a packet.
    pub heard: Instant,
    /// When it was last given one to send.
    pub sent: Instant,
    /// When it last brought one, or the protocol had one for it.
    pub used: Instant,
    /// When we first sent since then, and how often.
    unanswered: Option<(Instant, u32)>,
    /// All that QUIC has sent, its own packets too, and how many of those it is known to have done with.
    transmitted: u64,
    acknowledged: u64,
    /// Since when the protocol has said that nothing it sends here is acknowledged.
    stalled_since: Option<Instant>,
    /// Packets came all the same. They are delivered, but do not show that it works.
    pub is_one_way: bool,
    timers_ran: Instant,
    /// What the meter has yet to be told. It waits for `key`, which says whether it crossed the satellite link.
    pub uncounted: Traffic,
}

/// On IPv6, one host has a whole /64.
pub fn host_of(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl Connection {
    pub fn new(now: Instant, quic: quinn_proto::Connection, key: Option<Key>) -> Connection {
        let (established, settled, [started, heard, sent, used, timers_ran]) = (false, false, [now; 5]);
        Connection {
            quic,
            key,
            established,
            charge: None,
            is_invited: false,
            settled,
            started,
            heard,
            sent,
            used,
            unanswered: None,
            transmitted: 0,
            acknowledged: 0,
            stalled_since: None,
            is_one_way: false,
            timers_ran,
            uncounted: Traffic::default(),
        }
    }

    /// The other end's address, without the part that a host can choose for itself.
    pub fn host(&self) -> IpAddr {
        host_of(self.quic.remote_address())
    }

    pub fn carrier(&self) -> Carrier {
        carrier_of(self.quic.remote_address())
    }

    pub fn tunnel(&self) -> Option<TunnelId> {
        TunnelId::at(self.quic.remote_address())
    }

    /// None until its key is proved.
    pub fn way(&mut self) -> Option<Way> {
        let key = self.key.filter(|_| self.established)?;
        Some(Way { key, tunnel: self.tunnel(), heard: self.heard, is_settled: self.is_settled() })
    }

    pub fn is_settled(&mut self) -> bool {
        self.settled = self.settled
            || self.established && (self.quic.side().is_server() || self.quic.stats().frame_rx.handshake_done > 0);
        self.settled
    }

    /// Whether the other end has got anything of ours.
    pub fn is_answered(&self) -> bool {
        let stats = self.quic.stats();
        if self.quic.side().is_server() { stats.frame_rx.acks > 0 } else { stats.udp_rx.datagrams > 0 }
    }

    pub fn hear(&mut self, now: Instant) {
        (self.heard, self.used, self.unanswered) = (now, now, None);
    }

    pub fn note_stalled(&mut self, now: Instant, is_stalled: bool) {
        self.stalled_since = is_stalled.then(|| self.stalled_since.unwrap_or(now));
        self.is_one_way = self.stalled_since.is_some_and(|since| self.heard > since);
    }

    pub fn send(&mut self, now: Instant, bytes: Vec<u8>) {
        (self.sent, self.used) = (now, now);
        self.unanswered.get_or_insert((now, 0)).1 += 1;
        if let Err(error) = self.quic.datagrams().send(bytes.into(), true) {
            tracing::debug!(%error, "dropped a packet");
        }
    }

    /// The next datagram, in `buffer`. quinn adds some 7 bytes of acknowledgement to the first packet that it sends after one
    /// has arrived, and has no setting against that. So the clock by which a settled connection sends runs behind.
    pub fn transmit(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let behind = now.checked_sub(ACK_WAIT).filter(|_| self.is_settled());
        let transmit = self.quic.poll_transmit(behind.unwrap_or(now), 1, buffer)?;
        self.transmitted += 1;
        if self.transmitted.is_multiple_of(PACKETS_PER_COUNT) {
            self.acknowledged = self.acknowledged.max(newest_acknowledged(&self.quic));
        }
        Some(transmit)
    }

    /// Whether it may be dead without our having been told, as when the other end has moved.
    pub fn is_doubtful(&self, now: Instant, patience: &Patience) -> bool {
        self.is_unanswered_for(now, patience.doubt)
    }

    /// Whether it has been silent for so long that it is worth only a packet now and then.
    pub fn is_dormant(&self, now: Instant, patience: &Patience) -> bool {
        self.is_unanswered_for(now, patience.dormancy)
    }

    fn is_unanswered_for(&self, now: Instant, time: Duration) -> bool {
        self.unanswered.is_some_and(|(since, packets)| packets > 3 && now - since > time)
    }

    pub fn is_hopeless(&mut self, now: Instant, patience: &Patience, is_known: impl Fn(&Key) -> bool) -> bool {
        let overdue = !self.is_settled() && now - self.started >= patience.handshake;
        let kept = self.transmitted.saturating_sub(self.acknowledged);
        let unheard = kept > MAX_UNACKNOWLEDGED_PACKETS
            || (kept > MAX_UNACKNOWLEDGED_BY_STRANGER && !self.is_invited && !self.key.as_ref().is_some_and(is_known));
        overdue || unheard || now - self.heard > patience.silence
    }

    /// Neither end resends its first packet: the dialler decides what follows, and a deep queue holds no copies.
    pub fn deadline(&mut self, patience: &Patience) -> Option<Instant> {
        if self.is_settled() {
            return None;
        }
        let overdue = self.started + patience.handshake;
        Some(self.quic.poll_timeout().filter(|_| self.is_answered()).map_or(overdue, |timer| timer.min(overdue)))
    }

    pub fn run_timers(&mut self, now: Instant, patience: &Patience) {
        let due = match self.is_settled() {
            true => self.unanswered.is_none() && now - self.timers_ran > patience.housekeeping,
            false => self.is_answered(),
        };
        if due {
            self.timers_ran = now;
            self.quic.handle_timeout(now);
        }
    }
}
