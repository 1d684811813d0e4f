//! The same link on one plain QUIC stream, with quinn's congestion control, loss recovery and search for the MTU.

use crate::cases::{self, Case, Pair, SHORE, lossy};
use crate::figures::{PEAK, quantile};
use crate::fleet::{Fleet, ms, secs};
use crate::node::Load;
use driftline_links::{Fabric, Hop};
use quinn_proto::congestion::{BbrConfig, CubicConfig};
use quinn_proto::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustls::RootCertStore;
use rustls::pki_types::PrivatePkcs8KeyDer;
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

const BEAT_MICROS: u64 = 200_000;
/// Quinn backs off for as long as an outage lasts. So a silent end pings by itself, as often as our sessions do.
const PROBE_MICROS: u64 = 100_000;
const SILENCE_MICROS: u64 = 1_600_000;

#[derive(Default)]
struct End {
    connection: Option<(ConnectionHandle, Connection)>,
    stream: Option<StreamId>,
    incoming: Option<StreamId>,
    /// Each unfinished message's end in the stream, and when it was queued.
    messages: VecDeque<(usize, u64)>,
    written: usize,
    received: usize,
    delays: Vec<Duration>,
    newest_sent_at: u64,
    heard_at: u64,
    probed_at: u64,
}

pub struct Streams<const BBR: bool> {
    endpoints: [Endpoint; 2],
    ends: [End; 2],
    fabric: Fabric,
    /// Each packet's receiver, whether it has passed the core, and its bytes.
    under_way: BTreeMap<(u64, u64), (usize, bool, Vec<u8>)>,
    packets: u64,
    epoch: Instant,
    now: u64,
    beat_at: u64,
    load: Load,
    jitter: Duration,
    rng: SmallRng,
}

fn address(end: usize) -> SocketAddr {
    ([10, 0, 0, end as u8 + 1], 7701).into()
}

fn tuned(bbr: bool) -> Arc<TransportConfig> {
    // About as few acknowledgements as ours, and a first window that fills a Certus link.
    let (mut config, mut acks, window) = (TransportConfig::default(), AckFrequencyConfig::default(), 32_000);
    acks.ack_eliciting_threshold(8u32.into()).max_ack_delay(Some(ms(400)));
    config.max_idle_timeout(None).keep_alive_interval(Some(secs(25))).initial_rtt(ms(700));
    config.stream_receive_window((16u32 << 20).into()).send_window(32 << 20);
    config.ack_frequency_config(std::env::var("USUAL_ACKS").is_err().then_some(acks));
    let mut mtu = MtuDiscoveryConfig::default();
    mtu.upper_bound(1400);
    config.mtu_discovery_config(Some(mtu));
    if bbr {
        config.congestion_controller_factory(Arc::new(BbrConfig::default().initial_window(window).clone()));
    } else {
        config.congestion_controller_factory(Arc::new(CubicConfig::default().initial_window(window).clone()));
    }
    Arc::new(config)
}

impl<const BBR: bool> Streams<BBR> {
    fn instant(&self) -> Instant {
        self.epoch + Duration::from_micros(self.now)
    }

    fn post(&mut self, at: u64, to: usize, is_down: bool, bytes: Vec<u8>) {
        self.packets += 1;
        self.under_way.insert((at, self.packets), (to, is_down, bytes));
    }

    fn arrive(&mut self, to: usize, bytes: &[u8]) {
        let (now, scratch) = (self.instant(), &mut Vec::new());
        self.ends[to].heard_at = self.now;
        match self.endpoints[to].handle(now, address(1 - to), None, None, bytes.into(), scratch) {
            Some(DatagramEvent::ConnectionEvent(_, event)) => {
                self.ends[to].connection.as_mut().unwrap().1.handle_event(event)
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                self.ends[to].connection = self.endpoints[to].accept(incoming, now, scratch, None).ok();
            }
            _ => {}
        }
    }

    fn read(&mut self, at: usize) {
        let [shore, ship] = &mut self.ends;
        let (end, other) = if at == 0 { (shore, ship) } else { (ship, shore) };
        let Some((_, connection)) = &mut end.connection else { return };
        end.incoming = end.incoming.or_else(|| connection.streams().accept(Dir::Uni));
        let Some(stream) = end.incoming else { return };
        let mut stream = connection.recv_stream(stream);
        let mut chunks = stream.read(true).unwrap();
        while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
            end.received += chunk.bytes.len();
        }
        let _ = chunks.finalize();
        while let Some((_, sent_at)) = other.messages.pop_front_if(|(until, _)| *until <= end.received) {
            end.delays.push(Duration::from_micros(self.now - sent_at));
            end.newest_sent_at = sent_at;
        }
    }

    /// Like a session, it takes nothing while the other end is silent, and little more than it can send at once.
    fn write(&mut self, at: usize, is_beat: bool) {
        let (arrived, end) = (self.ends[1 - at].received, &mut self.ends[at]);
        let Some((_, connection)) = end.connection.as_mut().filter(|(_, it)| !it.is_handshaking()) else { return };
        end.stream = end.stream.or_else(|| connection.streams().open(Dir::Uni));
        let is_silent = self.now - end.heard_at > SILENCE_MICROS + connection.rtt().as_micros() as u64 / 2;
        if is_silent && matches!(self.load, Load::Stream(_)) && self.now - end.probed_at >= PROBE_MICROS {
            end.probed_at = self.now;
            connection.ping();
        }
        // What has arrived is acknowledged half a round trip later, so a window and a packet keep the link full.
        let room = (connection.stats().path.cwnd as usize + 1400).min(8 << 20).saturating_sub(end.written - arrived);
        let (length, count) = match self.load {
            Load::Stream(bytes) if is_beat && !is_silent && room > 0 => (if at == 0 { bytes } else { 12 }, 1),
            Load::Bulk if at == 0 => (1200, room / 1200),
            _ => (0, 0),
        };
        for _ in 0..count {
            end.written += connection.send_stream(end.stream.unwrap()).write(&vec![0; length]).unwrap_or(0);
            end.messages.push_back((end.written, self.now));
        }
    }

    fn poll(&mut self, at: usize, is_beat: bool) {
        let now = self.instant();
        self.ends[at].connection.iter_mut().for_each(|(_, connection)| connection.handle_timeout(now));
        self.read(at);
        self.write(at, is_beat);
        while let Some((handle, connection)) = &mut self.ends[at].connection {
            while let Some(event) = connection.poll() {
                if let Event::ConnectionLost { reason } = event {
                    println!("lost: {reason}");
                }
            }
            while let Some(event) = connection.poll_endpoint_events() {
                self.endpoints[at].handle_event(*handle, event).into_iter().for_each(|it| connection.handle_event(it));
            }
            let mut bytes = Vec::new();
            if connection.poll_transmit(now, 1, &mut bytes).is_none() {
                return;
            }
            if let Hop::ReachesCore(micros) = self.fabric.send(self.now, at, 1 - at, bytes.len()) {
                self.post(micros, 1 - at, false, bytes);
            }
        }
    }
}

impl<const BBR: bool> Pair for Streams<BBR> {
    fn linked(seed: u64, case: &Case) -> Self {
        let mut fabric = Fabric::new(seed);
        for link in [SHORE.link, case.link] {
            let site = fabric.add_site(link);
            fabric.add_peer(site);
        }
        let made = rcgen::generate_simple_self_signed(["shore".into()]).unwrap();
        let (mut roots, key) = (RootCertStore::empty(), PrivatePkcs8KeyDer::from(made.signing_key.serialize_der()));
        roots.add(made.cert.der().clone()).unwrap();
        let mut server = ServerConfig::with_single_cert(vec![made.cert.der().clone()], key.into()).unwrap();
        let mut client = ClientConfig::with_root_certificates(Arc::new(roots)).unwrap();
        server.transport_config(tuned(BBR));
        client.transport_config(tuned(BBR));
        let mut config = EndpointConfig::default();
        config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(4)));
        let endpoints = [Some(Arc::new(server)), None].map(|it| Endpoint::new(config.clone().into(), it, true, None));
        let mut pair = Streams {
            endpoints,
            ends: Default::default(),
            fabric,
            under_way: BTreeMap::new(),
            packets: 0,
            epoch: Instant::now(),
            now: 0,
            beat_at: 0,
            load: Load::Idle,
            jitter: Duration::ZERO,
            rng: SmallRng::seed_from_u64(seed),
        };
        pair.ends[1].connection = pair.endpoints[1].connect(pair.epoch, client, address(0), "shore").ok();
        pair.run(secs(120));
        pair.jitter = case.jitter;
        pair
    }

    fn fabric(&mut self) -> &mut Fabric {
        &mut self.fabric
    }

    fn now_micros(&self) -> u64 {
        self.now
    }

    fn set_load(&mut self, load: Load) {
        self.load = load;
    }

    fn run(&mut self, duration: Duration) {
        let until = self.now + duration.as_micros() as u64;
        while self.now < until {
            while let Some(entry) = self.under_way.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let (to, is_down, bytes) = entry.remove();
                if is_down && self.fabric.reaches(1 - to, to) {
                    self.arrive(to, &bytes);
                } else if !is_down && let Some(at) = self.fabric.descend(self.now, to, bytes.len()) {
                    let extra = self.jitter.mul_f64(self.rng.random()).as_micros() as u64;
                    self.post(at + extra, to, true, bytes);
                }
            }
            let is_beat = self.now >= self.beat_at;
            self.beat_at += if is_beat { BEAT_MICROS } else { 0 };
            (0..2).for_each(|at| self.poll(at, is_beat));
            let timers = self.ends.iter_mut().filter_map(|end| end.connection.as_mut()?.1.poll_timeout());
            let timers = timers.map(|at| (at - self.epoch).as_micros() as u64 + 1);
            let next = timers.chain(self.under_way.keys().next().map(|key| key.0));
            self.now = next.fold(until.min(self.beat_at).min(self.now + PROBE_MICROS), u64::min).max(self.now + 1);
        }
    }

    fn received(&self) -> (usize, &[Duration]) {
        (self.ends[1].received, &self.ends[1].delays)
    }
}

/// From a link's return until the ship has a fresh message, and until it has 80 kB of backlog.
fn print_recovery<Ends: Pair>(newest_sent_at: impl Fn(&Ends) -> u64) {
    for outage in [3, 30, 1200] {
        let after_outage = |seed: u64| {
            let mut pair = Ends::linked(seed, &Case::bulk(lossy(0.01), 352));
            pair.set_load(PEAK);
            pair.run(secs(60));
            pair.fabric().cut(1);
            pair.run(secs(outage) + ms(seed * 377 * outage % (outage * 500)));
            pair.fabric().restore(1);
            let (back_at, before, mut times) = (pair.now_micros(), pair.received().0, [secs(9999); 2]);
            while times[1] == secs(9999) && pair.now_micros() < back_at + 4_000_000_000 {
                pair.run(ms(20));
                let since = Duration::from_micros(pair.now_micros() - back_at);
                if pair.received().0 > before {
                    pair.set_load(Load::Bulk);
                }
                for (time, is_so) in
                    times.iter_mut().zip([newest_sent_at(&pair) >= back_at, pair.received().0 > before + 80_000])
                {
                    *time = if is_so { since.min(*time) } else { *time };
                }
            }
            times
        };
        let runs = Vec::from_iter((0..21).map(after_outage));
        let spread = |at: usize| [0.5, 1.0].map(|share| quantile(&Vec::from_iter(runs.iter().map(|it| it[at])), share));
        println!("after {outage} s: fresh in {:.1?}, 80 kB in {:.1?} (median, worst)", spread(0), spread(1));
    }
}

#[test]
#[ignore = "prints figures"]
fn sessions() {
    print_recovery::<Fleet>(|fleet| fleet.node(1).newest_from_above.micros);
}

#[test]
#[ignore = "prints figures"]
fn cubic() {
    cases::print::<Streams<false>>();
    print_recovery::<Streams<false>>(|pair| pair.ends[1].newest_sent_at);
}

#[test]
#[ignore = "prints figures"]
fn bbr() {
    cases::print::<Streams<true>>();
    print_recovery::<Streams<true>>(|pair| pair.ends[1].newest_sent_at);
}
