//! Transports on a satellite link in virtual time.

mod dialling;
mod floods;
mod isolation;
mod tunnels;

use super::*;
use driftline_protocol::network::MAX_PACKET_BYTES;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::time::Duration;

const STEP: Duration = Duration::from_millis(50);
const ONE_WAY: Duration = Duration::from_millis(700);

struct Sky {
    now: Instant,
    ends: Vec<Transport>,
    events: Vec<Vec<Event>>,
    /// When each arrives, at which end, and from where.
    in_flight: VecDeque<(Instant, usize, SocketAddr, Vec<u8>)>,
    one_way: Duration,
    /// Of UDP datagrams.
    loss: f64,
    /// The end whose UDP is all lost.
    muted: Option<usize>,
    rng: SmallRng,
    /// The size of every UDP payload sent.
    sent: Vec<usize>,
    /// The TCP port that tunnels can be opened to.
    open_port: Option<u16>,
    /// Each one's two ends.
    tunnels: Vec<[(usize, TunnelId); 2]>,
    /// Those that get no answer, and when they give up.
    opening: Vec<(Instant, usize, TunnelId)>,
    tunnels_tried: usize,
}

fn key(end: usize) -> Key {
    Secret([end as u8; 32]).key()
}

/// All but end 2 are at one host.
fn address(end: usize) -> SocketAddr {
    ([198, 51, 100, if end == 2 { 2 } else { 1 }], 1000 + end as u16).into()
}

fn listing(end: usize) -> Listing {
    Listing { is_mate: false, addresses: vec![address(end).to_string()], fallbacks: vec![address(end).to_string()] }
}

/// Ends 0 and 1 know each other. The rest are strangers to them.
fn start(end: usize, wire_format: u8) -> Transport {
    let mut transport = Transport::new(&Secret([end as u8; 32]), &end.to_string(), wire_format, 1.0).unwrap();
    transport.set_addresses([0, 1].map(|end| (key(end), listing(end))));
    transport
}

impl Sky {
    fn new(ends: usize) -> Sky {
        Sky {
            now: Instant::now(),
            ends: (0..ends).map(|end| start(end, WIRE_FORMAT)).collect(),
            events: (0..ends).map(|_| Vec::new()).collect(),
            in_flight: VecDeque::new(),
            one_way: ONE_WAY,
            loss: 0.0,
            muted: None,
            rng: SmallRng::seed_from_u64(1),
            sent: Vec::new(),
            open_port: None,
            tunnels: Vec::new(),
            opening: Vec::new(),
            tunnels_tried: 0,
        }
    }

    /// End 0 answers every handshake, as if each came from another host, or they were spread over hours.
    fn unrationed(ends: usize) -> Sky {
        let (mut sky, rate) = (Sky::new(ends), allowance::Rate { burst: u16::MAX, ..Rates::new(1.0).rebuffs });
        (sky.ends[0].reception, sky.ends[0].rebuffs) = (Reception::new(rate), Replies::new(rate));
        sky
    }

    fn connected() -> Sky {
        let mut sky = Sky::new(2);
        sky.seconds_to_deliver(0, 1);
        sky.seconds_to_deliver(1, 0);
        sky.run(10.0);
        sky.sent.clear();
        sky.events.iter_mut().for_each(Vec::clear);
        sky
    }

    fn send(&mut self, from: usize, to: usize, len: usize) {
        self.ends[from].send(self.now, key(to), vec![7; len]);
    }

    fn run(&mut self, seconds: f64) {
        let until = self.now + Duration::from_secs_f64(seconds);
        while self.now < until {
            for end in 0..self.ends.len() {
                while let Some((to, bytes)) = self.ends[end].next_datagram() {
                    let arrival = self.route(end, to.remote, bytes.len());
                    self.in_flight.extend(arrival.map(|(at, from)| (self.now + self.one_way, at, from, bytes)));
                }
                while let Some(order) = self.ends[end].next_tunnel_order() {
                    self.obey(end, order);
                }
            }
            self.now += STEP;
            while let Some((_, at, from, bytes)) = self.in_flight.pop_front_if(|(due, ..)| *due <= self.now) {
                self.ends[at].handle_datagram(self.now, from.into(), &bytes);
            }
            for (_, end, id) in self.opening.extract_if(.., |(until, ..)| *until <= self.now) {
                self.ends[end].close_tunnel(id, Outcome::NoAnswer);
            }
            for (transport, events) in self.ends.iter_mut().zip(&mut self.events) {
                transport.advance(self.now);
                events.extend(std::iter::from_fn(|| transport.next_event()));
            }
        }
    }

    /// The end at which a datagram arrives, and where it seems to come from.
    fn route(&mut self, from: usize, to: SocketAddr, len: usize) -> Option<(usize, SocketAddr)> {
        if let Some(id) = TunnelId::at(to) {
            return self.other_end((from, id)).map(|(end, id)| (end, id.address()));
        }
        self.sent.push(len);
        let end = (0..self.ends.len()).find(|&end| address(end) == to).filter(|_| !self.rng.random_bool(self.loss));
        end.filter(|_| self.muted != Some(from)).map(|end| (end, address(from)))
    }

    fn other_end(&self, own: (usize, TunnelId)) -> Option<(usize, TunnelId)> {
        self.tunnels.iter().find(|ends| ends.contains(&own))?.iter().copied().find(|end| *end != own)
    }

    /// Tunnels run between ends 0 and 1.
    fn obey(&mut self, end: usize, order: TunnelOrder) {
        match order {
            TunnelOrder::Open(id, _, to) if self.open_port.is_some_and(|port| to.ends_with(&format!(":{port}"))) => {
                let accepted = self.ends[1 - end].accept_tunnel(self.now, address(end).ip());
                self.tunnels.push([(end, id), (1 - end, accepted)]);
                self.ends[end].note_tunnel_open(self.now, id);
            }
            TunnelOrder::Open(id, ..) => {
                self.tunnels_tried += 1;
                self.opening.push((self.now + Duration::from_secs(34), end, id));
            }
            TunnelOrder::Close(id) => {
                if let Some((other, its_id)) = self.other_end((end, id)) {
                    self.tunnels.retain(|ends| !ends.contains(&(end, id)));
                    self.ends[other].close_tunnel(its_id, Outcome::NoAnswer);
                }
            }
        }
    }

    /// What an end has to say about each address, in order.
    fn outcomes(&self, end: usize) -> Vec<String> {
        let attempts = self.ends[end].attempts().into_iter();
        let mut lines: Vec<_> = attempts.map(|it| format!("{} {}: {}", it.carrier, it.address, it.outcome)).collect();
        lines.sort();
        lines
    }

    /// Sends twice a second until something arrives.
    fn seconds_to_deliver(&mut self, from: usize, to: usize) -> f64 {
        self.events[to].clear();
        let arrived = |event: &Event| matches!(event, Event::Packet { from: sender, .. } if *sender == key(from));
        let tries = (1..200).find(|_| {
            self.send(from, to, 20);
            self.run(0.5);
            self.events[to].iter().any(arrived)
        });
        f64::from(tries.expect("nothing arrived")) / 2.0
    }
}

#[test]
fn the_largest_packet_fits_and_quic_adds_next_to_none_of_its_own() {
    let mut sky = Sky::connected();
    sky.loss = 0.02;
    for _ in 0..2000 {
        sky.send(0, 1, MAX_PACKET_BYTES);
        sky.send(1, 0, 20);
        sky.run(0.2);
    }
    sky.run(60.0);
    let overhead = (sky.sent.iter().sum::<usize>() - 2000 * (MAX_PACKET_BYTES + 20)) as f64 / 4000.0;
    println!("{} datagrams for 4000 packets, and {overhead:.1} bytes more for each", sky.sent.len());
    assert!(sky.events.iter().all(|events| events.len() > 1900));
    assert!(sky.sent.iter().all(|len| *len <= 1200));
    assert!(sky.sent.len() < 4040 && overhead < 26.0);
}

#[test]
fn an_idle_connection_sends_nothing() {
    let mut sky = Sky::connected();
    sky.send(0, 1, 20);
    sky.run(3600.0);
    assert_eq!(sky.sent.len(), 1);
    assert_eq!(sky.seconds_to_deliver(1, 0), 1.0);
}

#[test]
fn the_first_packet_after_an_outage_arrives() {
    let mut sky = Sky::connected();
    sky.loss = 1.0;
    for _ in 0..3600 {
        sky.send(0, 1, 20);
        sky.run(2.0);
    }
    sky.loss = 0.0;
    assert_eq!(sky.seconds_to_deliver(0, 1), 1.0);
}

#[test]
fn either_end_notices_a_restart_in_one_round_trip() {
    for (survivor, restarted) in [(0, 1), (1, 0)] {
        let mut sky = Sky::connected();
        sky.ends[restarted] = start(restarted, WIRE_FORMAT);
        sky.send(survivor, restarted, 1);
        sky.run(1.5);
        assert_eq!(sky.events[survivor], [Event::Reset { from: key(restarted) }]);
        assert!(sky.seconds_to_deliver(survivor, restarted) <= 2.5);
    }
}

#[test]
fn both_ends_may_dial_at_once_on_a_lossy_link() {
    for seed in 0..50 {
        let mut sky = Sky::new(2);
        (sky.loss, sky.rng) = (0.2, SmallRng::seed_from_u64(seed));
        for round in 0..200 {
            if round == 100 {
                sky.events.iter_mut().for_each(Vec::clear);
            }
            sky.send(0, 1, 20);
            sky.send(1, 0, 20);
            sky.run(0.5);
        }
        assert!(sky.events.iter().all(|events| events.len() > 60), "seed {seed}");
        assert!(sky.events.iter().flatten().all(|event| matches!(event, Event::Packet { .. })), "seed {seed}");
    }
}

#[test]
fn an_impostor_at_the_right_address_gets_nothing() {
    let mut sky = Sky::new(2);
    sky.ends[1] = start(9, WIRE_FORMAT);
    sky.send(0, 1, 20);
    sky.run(30.0);
    assert!(sky.events.iter().all(Vec::is_empty));
}

#[test]
fn both_ends_learn_each_others_wire_format_and_nothing_else() {
    let mut sky = Sky::new(2);
    sky.ends[1] = start(1, WIRE_FORMAT + 1);
    sky.send(0, 1, 20);
    sky.run(5.0);
    sky.events.iter_mut().for_each(Vec::dedup);
    let of = |end, wire_format| vec![Event::Mismatch { from: Some(key(end)), wire_format }];
    assert_eq!(sky.events, [of(1, WIRE_FORMAT + 1), of(0, WIRE_FORMAT)]);
    assert!(sky.ends.iter().all(|end| end.connections.is_empty()));
}

#[test]
fn the_first_release_is_known_whichever_end_calls() {
    for (caller, from) in [(0, Some(key(1))), (1, None)] {
        let mut sky = Sky::new(2);
        sky.ends[1] = start(1, FIRST_WIRE_FORMAT);
        sky.send(caller, 1 - caller, 20);
        sky.run(5.0);
        sky.events[0].dedup();
        assert_eq!(sky.events[0], [Event::Mismatch { from, wire_format: FIRST_WIRE_FORMAT }]);
    }
}

#[test]
fn strangers_are_few_and_do_not_push_members_out() {
    let mut sky = Sky::unrationed(200);
    sky.seconds_to_deliver(1, 0);
    (2..200).for_each(|stranger| sky.send(stranger, 0, 20));
    sky.run(30.0);
    assert_eq!(sky.ends[0].connections.len(), 1 + MAX_STRANGERS);
    assert_eq!(sky.seconds_to_deliver(1, 0), 1.0);
}

#[test]
fn strangers_at_one_host_do_not_push_out_a_quiet_newcomer_at_another() {
    let mut sky = Sky::unrationed(200);
    sky.seconds_to_deliver(2, 0);
    (3..200).for_each(|stranger| sky.send(stranger, 0, 20));
    sky.run(30.0);
    assert!(sky.ends[0].routes.contains_key(&key(2)));
}

#[test]
fn strangers_at_its_own_host_do_not_push_out_a_newcomer_that_has_shown_its_ticket() {
    let mut sky = Sky::unrationed(200);
    sky.seconds_to_deliver(3, 0);
    sky.ends[0].note_invited(key(3));
    (4..200).for_each(|stranger| sky.send(stranger, 0, 20));
    sky.run(30.0);
    assert!(sky.ends[0].routes.contains_key(&key(3)));
}

#[test]
fn handshakes_that_one_host_never_finishes_keep_nobody_else_out() {
    let mut sky = Sky::unrationed(3);
    let host = |port: u16| SocketAddr::from(([127, 0, 0, 1], 2000 + port));
    for port in 0..2 * MAX_HANDSHAKES as u16 {
        // It answers a retry, and then says no more.
        let mut stranger = start(9, WIRE_FORMAT);
        stranger.send(sky.now, key(0), vec![0]);
        let mut hello = stranger.next_datagram();
        while let Some((_, bytes)) = hello.take() {
            sky.ends[0].handle_datagram(sky.now, host(port).into(), &bytes);
            for (_, retry) in std::iter::from_fn(|| sky.ends[0].next_datagram()).filter(|it| it.1[0] >> 4 & 3 == 3) {
                stranger.handle_datagram(sky.now, address(0).into(), &retry);
                hello = stranger.next_datagram();
            }
        }
    }
    assert_eq!(sky.ends[0].connections.len(), MAX_HANDSHAKES);
    assert!(sky.seconds_to_deliver(2, 0) <= 6.0);
}

#[test]
fn members_that_once_knocked_are_forgotten_and_can_knock_again() {
    let mut sky = Sky::new(60);
    sky.ends[0].set_addresses((0..60).map(|end| (key(end), Listing::default())));
    (1..60).for_each(|member| sky.send(member, 0, 20));
    sky.run(30.0);
    assert_eq!(sky.ends[0].connections.len(), 59);
    // One is a link that is out: we send, and hear nothing.
    sky.loss = 1.0;
    for _ in 0..30 {
        sky.send(0, 1, 20);
        sky.run(30.0);
    }
    sky.loss = 0.0;
    assert_eq!(sky.ends[0].connections.len(), 1 + MAX_IDLE_CONNECTIONS);
    assert_eq!(sky.seconds_to_deliver(0, 1), 1.0);
    let forgotten = (2..60).find(|&member| !sky.ends[0].routes.contains_key(&key(member))).unwrap();
    assert!(sky.seconds_to_deliver(forgotten, 0) <= 4.0);
}

#[test]
fn mangled_and_replayed_datagrams_deliver_nothing() {
    let mut sky = Sky::connected();
    sky.send(0, 1, 100);
    let (_, data) = sky.ends[0].next_datagram().unwrap();
    sky.ends[1].handle_datagram(sky.now, address(0).into(), &data);
    assert!(sky.ends[1].next_event().is_some());
    let mut stranger = start(5, WIRE_FORMAT);
    stranger.send(sky.now, key(1), vec![0]);
    let (_, hello) = stranger.next_datagram().unwrap();
    for _ in 0..20_000 {
        let mut bytes = if sky.rng.random() { data.clone() } else { hello.clone() };
        for _ in 0..sky.rng.random_range(0..4) {
            let at = sky.rng.random_range(0..40);
            bytes[at] = sky.rng.random();
        }
        bytes.truncate(sky.rng.random_range(0..3000));
        sky.ends[1].handle_datagram(sky.now, address(0).into(), &bytes);
    }
    assert_eq!(sky.ends[1].next_event(), None);
    sky.run(5.0);
    assert_eq!(sky.seconds_to_deliver(0, 1), 1.0);
}

#[test]
fn a_stranger_that_keeps_talking_and_acknowledges_nothing_is_forgotten() {
    for is_deaf in [false, true] {
        let mut sky = Sky::new(3);
        sky.seconds_to_deliver(2, 0);
        sky.run(10.0);
        sky.muted = is_deaf.then_some(0);
        let began = sky.now;
        for _ in 0..200 {
            sky.send(2, 0, 20);
            (0..10).for_each(|_| sky.send(0, 2, 20));
            sky.run(0.2);
        }
        assert_eq!(sky.ends[0].connections.values().all(|connection| connection.started > began), is_deaf);
    }
}

#[test]
fn a_flood_of_echoes_fills_no_uplink_and_shuts_no_member_out() {
    for (hosts, most_replies) in [(1, 165), (10_000, 16 * 165)] {
        let mut sky = Sky::new(1);
        let (began, end) = (sky.now, &mut sky.ends[0]);
        end.set_addresses([(key(1), listing(1))]);
        let mut is_answered = |tick: u32, from: SocketAddr| {
            end.handle_datagram(began + Duration::from_millis(5) * tick, from.into(), &Echo::Request([7; 4]).encode());
            end.next_datagram().is_some()
        };
        let mut replies = 0;
        // 58 kbit/s for 100 s.
        for tick in 0..20_000 {
            let stranger = std::net::Ipv4Addr::from_bits((10 << 24) + tick % hosts);
            replies += usize::from(is_answered(tick, (stranger, tick as u16).into()));
            assert!(tick % 200 > 0 || is_answered(tick, address(1)));
        }
        assert!(replies <= most_replies, "{replies} are more than a thin uplink carries");
    }
}
