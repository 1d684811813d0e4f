//! QUIC, told to do nothing but authenticate and encrypt datagrams. The protocol paces, acknowledges and resends.

use super::allowance::Rate;
use driftline_protocol::identity::Secret;
use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::{AckFrequencyConfig, EndpointConfig, RandomConnectionIdGenerator, TransportConfig};
use ring::hmac;
use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub const MAX_UDP_PAYLOAD_BYTES: u16 = 1200;
/// Any shorter, and a stranger could collect the reset token of every id.
const CONNECTION_ID_BYTES: usize = 4;
/// QUIC's acknowledgements ride on the protocol's packets. One travels alone only after this many in one direction.
const PACKETS_PER_LONE_ACK: u32 = 64;

/// How long the transport waits for things, in real time.
#[derive(Clone, Copy)]
pub struct Patience {
    /// Between echoes at one address. Handshakes begin at twice this, and back off.
    pub redial: Duration,
    /// What they back off to.
    pub slowest_redial: Duration,
    /// For UDP to answer, before tunnels are tried too.
    pub fallback: Duration,
    /// The most between tries of a tunnel that has worked before.
    pub proven_tunnel: Duration,
    /// For a tunnel to open, before another is tried beside it. It may only be slow, or a proxy may have swallowed it.
    pub opening: Duration,
    /// For a handshake to finish. It takes two round trips, and a modem's queue may hold each for half a minute.
    pub handshake: Duration,
    /// For a packet that waits on a dial. Later, the protocol has a better one.
    pub staleness: Duration,
    /// For an answer on a connection, before a second one is tried beside it.
    pub doubt: Duration,
    /// The same, before the protocol's probes are held back, and cheaper echoes ask in their place.
    pub dormancy: Duration,
    /// Between runs of a settled connection's timers, which only retire old keys.
    pub housekeeping: Duration,
    /// Before a connection that carries nothing either way counts as idle.
    pub disuse: Duration,
    /// Before a connection on which nothing arrives is forgotten.
    pub silence: Duration,
    first_round_trip: Duration,
}

impl Patience {
    pub fn new(clock_scale: f64) -> Patience {
        // A handshake takes the same computing however fast the clock runs, hence the floors.
        let scaled = |seconds: f64, floor: f64| Duration::from_secs_f64((seconds / clock_scale).max(floor));
        Patience {
            redial: scaled(1.0, 0.1),
            slowest_redial: scaled(1200.0, 1.0),
            fallback: scaled(8.0, 2.0),
            proven_tunnel: scaled(30.0, 1.0),
            opening: scaled(40.0, 5.0),
            handshake: scaled(150.0, 5.0),
            staleness: scaled(8.0, 1.0),
            doubt: scaled(15.0, 1.0),
            dormancy: scaled(3000.0, 30.0),
            housekeeping: scaled(600.0, 10.0),
            disuse: scaled(300.0, 5.0),
            silence: scaled(7.0 * 86_400.0, 60.0),
            first_round_trip: scaled(0.7, 0.02),
        }
    }
}

/// How often each kind of try is allowed. At their slowest they add up to under 5 MB a day, also on IPv6.
#[derive(Clone, Copy)]
pub struct Rates {
    /// 36 or 56 bytes each, with the headers of IPv4 or IPv6.
    pub echoes: Rate,
    pub echoes_to_mates: Rate,
    /// Of each ration of [replies](super::replies) to echoes. Those for strangers add up to 4.6 kbit/s, or 7.2 on IPv6.
    pub replies: Rate,
    /// The same for QUIC's short answers to packets of no connection: retries, resets and refusals, of some 130 bytes each.
    pub rebuffs: Rate,
    /// Of each ration of the [reception](super::reception).
    pub strange_handshakes: Rate,
    /// Those at an address that has not just answered: some 1,250 bytes each.
    pub handshakes: Rate,
    /// Up to nine SYNs each.
    pub tunnels: Rate,
    /// Up to four queries each.
    pub lookups: Rate,
    /// The protocol's own, on dormant connections: some 120 bytes each.
    pub dormant_packets: Rate,
}

impl Rates {
    pub fn new(clock_scale: f64) -> Rates {
        let scaled = |seconds: f64| Duration::from_secs_f64(seconds / clock_scale);
        let rate = |burst, shortest_gap, longest_gap| Rate {
            burst,
            shortest_gap: scaled(shortest_gap),
            longest_gap: scaled(longest_gap),
            slows_over: Patience::new(clock_scale).dormancy,
        };
        Rates {
            echoes: rate(16, 0.1, 2.0),
            echoes_to_mates: rate(32, 0.02, 15.0),
            replies: rate(64, 1.0, 1.0),
            rebuffs: rate(128, 2.0, 2.0),
            strange_handshakes: rate(16, 30.0, 30.0),
            handshakes: rate(6, 0.25, 1200.0),
            tunnels: rate(4, 1.0, 300.0),
            lookups: rate(8, 0.25, 90.0),
            dormant_packets: rate(16, 0.1, 30.0),
        }
    }
}

pub fn endpoint(secret: &Secret) -> EndpointConfig {
    // With the same key after a restart, the first packet of an old connection gets an answer that ends it.
    let reset_key = blake3::derive_key("driftline 2027-01 stateless reset", &secret.0);
    let mut config = EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, &reset_key)));
    config
        .cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)))
        .min_reset_interval(Duration::from_micros(100));
    config
}

pub fn connection(patience: Patience) -> Arc<TransportConfig> {
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(PACKETS_PER_LONE_ACK.into()).reordering_threshold(0u32.into());
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams(0u32.into())
        .max_idle_timeout(None)
        .initial_rtt(patience.first_round_trip)
        .initial_mtu(MAX_UDP_PAYLOAD_BYTES)
        .min_mtu(MAX_UDP_PAYLOAD_BYTES)
        .mtu_discovery_config(None)
        .ack_frequency_config(Some(acks))
        .datagram_receive_buffer_size(Some(64 << 10))
        .datagram_send_buffer_size(16 << 10)
        .congestion_controller_factory(Arc::new(OpenWindow::default()));
    Arc::new(config)
}

/// The number of the newest packet that the other end has acknowledged, on the path that is now in use.
pub fn newest_acknowledged(quic: &quinn_proto::Connection) -> u64 {
    let window = quic.congestion_state().clone_box().into_any().downcast::<OpenWindow>();
    window.expect("every connection has this controller").newest_acknowledged
}

/// Never holds a packet back.
#[derive(Clone, Default)]
struct OpenWindow {
    /// quinn tells this to nobody else.
    newest_acknowledged: u64,
}

impl ControllerFactory for OpenWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(OpenWindow::default())
    }
}

impl Controller for OpenWindow {
    fn on_end_acks(&mut self, _: Instant, _: u64, _: bool, newest: Option<u64>) {
        self.newest_acknowledged = self.newest_acknowledged.max(newest.unwrap_or(0));
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    /// Above 4 GiB, quinn turns its pacer off as well.
    fn window(&self) -> u64 {
        1 << 40
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
