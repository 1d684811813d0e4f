//! What a ship that reaches nobody spends, and how soon it finds its link. The protocol's own `Network` does the sending.

use super::*;
use driftline_protocol::config::Config;
use driftline_protocol::identity::Profile;
use driftline_protocol::ledger::{Founder, Ledger, Policy};
use driftline_protocol::network::Network;
use driftline_protocol::time::{Time, Wall};
use driftline_text::Version;

const HOUR: f64 = 3600.0;
/// Of IPv6 and UDP, which is the dearer case.
const HEADER_BYTES: usize = 48;
/// The kernel's nine SYNs.
const TUNNEL_BYTES: usize = 9 * 80;

/// End 0 is a ship's laptop, and end 1 a hub. Its four shipmates, three more hubs and forty stations never answer.
struct Voyage {
    sky: Sky,
    began: Instant,
    networks: Vec<Network>,
    sent_by_ship: usize,
}

fn profile(end: usize) -> Profile {
    let (site, kbit) = match end {
        0 | 5..9 => (0, 352),
        1..5 => (end, 10_000),
        _ => (end, 352),
    };
    let (name, site, address) = (end.to_string(), site.to_string(), (site != 0).then(|| address(end).to_string()));
    Profile {
        key: key(end),
        name,
        site,
        address,
        local_address: None,
        up_kbit: kbit,
        down_kbit: kbit,
        found_kbit: None,
        metered: false,
        rules_revision: 0,
        release: None,
        partial: false,
        instance: Default::default(),
    }
}

impl Voyage {
    fn new() -> Voyage {
        let (mut sky, profiles) =
            (Sky::new(2), (0..49).map(|end| Founder { profile: profile(end), operator: false }).collect());
        let ledger = Ledger::found(1, profiles, Policy::default(), Version::default(), Wall::default());
        let listings = (1..49).map(|end| (key(end), Listing { is_mate: profile(end).site == "0", ..listing(end) }));
        sky.ends[0].set_addresses(
            listings.map(|(key, it)| {
                (key, Listing { fallbacks: if it.is_mate { Vec::new() } else { it.fallbacks }, ..it })
            }),
        );
        sky.ends[1].set_addresses([(key(0), Listing::default())]);
        sky.one_way = Duration::from_millis(350);
        let mut networks =
            Vec::from_iter((0..2).map(|end| Network::new(&Config::new(profile(end)), 1, Time::default())));
        networks.iter_mut().for_each(|network| network.set_roster(Time::default(), ledger.roster()));
        Voyage { began: sky.now, sky, networks, sent_by_ship: 0 }
    }

    fn step(&mut self) {
        let time = Time::default() + (self.sky.now - self.began);
        for (end, network) in self.networks.iter_mut().enumerate() {
            for event in self.sky.events[end].drain(..) {
                if let Event::Packet { from, bytes } = event {
                    network.handle_packet(time, from, &bytes);
                }
            }
            network.advance(time);
            while network.next_event().is_some() {}
            network.transmit(time, |to, bytes| self.sky.ends[end].send(self.sky.now, to, bytes));
        }
        self.sent_by_ship +=
            self.sky.ends[0].outgoing.iter().map(|(_, bytes)| bytes.len() + HEADER_BYTES).sum::<usize>();
        self.sky.run(STEP.as_secs_f64());
    }

    fn run(&mut self, seconds: f64) {
        (0..(seconds / STEP.as_secs_f64()) as usize).for_each(|_| self.step());
    }

    fn megabytes_a_day(&mut self) -> f64 {
        (self.sent_by_ship, self.sky.tunnels_tried) = (0, 0);
        self.run(2.0 * HOUR);
        (self.sent_by_ship + self.sky.tunnels_tried * TUNNEL_BYTES) as f64 * 12.0 / 1e6
    }

    fn seconds_to_link(&mut self) -> f64 {
        let began = self.sky.now;
        while !self.networks[0].links(Time::default()).iter().any(|link| link.alive) {
            assert!(self.sky.now - began < Duration::from_secs(600), "no link");
            self.step();
        }
        (self.sky.now - began).as_secs_f64()
    }
}

#[test]
fn a_peer_that_has_reached_nobody_for_an_hour_spends_under_five_megabytes_a_day_and_finds_its_link_in_seconds() {
    for was_linked in [false, true] {
        let mut voyage = Voyage::new();
        if was_linked {
            voyage.seconds_to_link();
            voyage.run(60.0);
        }
        voyage.sky.loss = 1.0;
        voyage.run(HOUR);
        let megabytes = voyage.megabytes_a_day();
        voyage.sky.loss = 0.0;
        let seconds = voyage.seconds_to_link();
        println!("linked before: {was_linked}; {megabytes:.1} MB a day; linked {seconds:.1} s after the return");
        assert!(megabytes < 5.0 && seconds < 10.0);
    }
}

#[test]
fn a_peer_whose_only_way_was_a_tunnel_spends_no_more() {
    let mut voyage = Voyage::new();
    voyage.sky.ends[0].set_addresses([(key(1), listing(1))]);
    (voyage.sky.loss, voyage.sky.open_port) = (1.0, Some(443));
    voyage.seconds_to_link();
    voyage.sky.tunnels.clear();
    voyage.sky.open_port = None;
    voyage.run(HOUR);
    let megabytes = voyage.megabytes_a_day();
    voyage.sky.open_port = Some(443);
    let seconds = voyage.seconds_to_link();
    println!("{megabytes:.1} MB a day; linked {seconds:.1} s after the return");
    assert!(megabytes < 5.0 && seconds < 40.0);
}
