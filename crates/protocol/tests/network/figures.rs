//! Measurements. The tests hold some of them to bounds, and the ignored ones here print them over several seeds.

use crate::fleet::{BASE, Fleet, SHIP, STATION, Site, ms, polar, secs};
use crate::node::Load;
use rand::Rng;
use std::ops::Range;
use std::time::{Duration, Instant};

/// About what a thousand edits a second take.
pub const PEAK: Load = Load::Stream(600);

pub struct Transfer {
    pub kbit: f64,
    pub median_delay: Duration,
    pub overflows: u64,
}

/// A minute of bulk from the first site to all others, after ten seconds for the rate to be found.
pub fn transfer(seed: u64, sites: &[Site], jitter: Duration) -> Transfer {
    let mut fleet = Fleet::formed(seed, &sites.iter().map(|site| site.of(1)).collect::<Vec<_>>(), Load::Idle);
    fleet.jitter = jitter;
    fleet.set_load(Load::Bulk);
    let received = |fleet: &Fleet| (1..sites.len()).map(|peer| fleet.node(peer).received_bytes).sum::<usize>();
    fleet.run(secs(10));
    let before = received(&fleet);
    fleet.run(secs(60));
    let kbit = (received(&fleet) - before) as f64 / 125.0 / 60.0;
    Transfer { kbit, median_delay: quantile(&fleet.node(1).delays, 0.5), overflows: fleet.fabric.traffic().overflows }
}

/// From a ship's link coming back until it has a message that was sent since.
pub fn resumption(fleet: &mut Fleet, gateway: usize, outage: Duration) -> Duration {
    let site = fleet.fabric.site_of(gateway);
    fleet.fabric.cut(site);
    let phase = ms(fleet.rng.random_range(0..1000));
    fleet.run(outage + phase);
    fleet.fabric.restore(site);
    let back_at = fleet.now;
    fleet.run_until(secs(30), |fleet| fleet.node(gateway).newest_from_above >= back_at)
}

/// From these peers losing power until the others are one tree again.
pub fn failover(seed: u64, sites: &[Site], load: Load, peers: Range<usize>) -> Duration {
    let mut fleet = Fleet::formed(seed, sites, Load::Idle);
    fleet.run(secs(70));
    fleet.set_load(load);
    let phase = ms(fleet.rng.random_range(0..1000));
    fleet.run(if load == Load::Idle { secs(600) + 60 * phase } else { secs(25) + phase });
    fleet.kill(peers);
    fleet.run_until(secs(120), Fleet::is_one_tree)
}

/// What the costliest ordinary site sends and receives in a day, while sites stall as they do in `peak.toml`. QUIC
/// acknowledges each packet with one of its own, so this counts every packet twice.
pub fn idle_megabytes_a_day(seed: u64, sites: &[Site], measured_for: Duration) -> f64 {
    let mut fleet = Fleet::formed(seed, sites, Load::Idle);
    fleet.run(secs(300));
    let spent = |fleet: &Fleet, site| {
        fleet.fabric.site_traffic(site).sent_bytes + fleet.fabric.site_traffic(site).received_bytes
    };
    let ordinary = || (0..sites.len()).filter(|&site| sites[site].configured_kbit < 1000);
    let before: Vec<u64> = ordinary().map(|site| spent(&fleet, site)).collect();
    let mut back_at = vec![None; sites.len()];
    for second in 0..measured_for.as_secs() {
        for site in ordinary() {
            let mean_gap = if sites[site].has_addresses { 3600 } else { 1200 };
            if back_at[site].take_if(|at| *at <= second).is_some() {
                fleet.fabric.restore(site);
            } else if back_at[site].is_none() && fleet.rng.random_ratio(1, mean_gap) {
                back_at[site] = Some(second + fleet.rng.random_range(0..70));
                fleet.fabric.cut(site);
            }
        }
        fleet.run(secs(1));
    }
    let most = ordinary().zip(before).map(|(site, before)| spent(&fleet, site) - before).max().unwrap();
    2.0 * most as f64 / 1e6 * 86_400.0 / measured_for.as_secs_f64()
}

pub fn quantile(values: &[Duration], share: f64) -> Duration {
    let mut values = values.to_vec();
    values.sort();
    values[((values.len() - 1) as f64 * share) as usize]
}

fn print_spread(name: &str, times: &[Duration]) {
    println!("{name}: median {:.2?}, worst of {} {:.2?}", quantile(times, 0.5), times.len(), quantile(times, 1.0));
}

#[test]
#[ignore = "prints figures"]
fn goodput() {
    let lossy = |loss| Site::new(352, 700, loss);
    let slower = |kbit| Site { configured_kbit: 352, ..Site::new(kbit, 700, 0.01) };
    let untold = |site| Site { configured_kbit: 0, ..site };
    let leaf = |site| Site { has_addresses: false, ..site };
    let cases = [
        ("no loss", vec![BASE, lossy(0.0)], 0),
        ("1% loss", vec![BASE, lossy(0.01)], 0),
        ("5% loss", vec![BASE, lossy(0.05)], 0),
        ("20% loss", vec![BASE, lossy(0.2)], 0),
        ("100 ms of jitter", vec![BASE, lossy(0.01)], 100),
        ("delivers 264 of 352", vec![BASE, slower(264)], 0),
        ("delivers 176 of 352", vec![BASE, slower(176)], 0),
        ("delivers 35 of 352", vec![BASE, slower(35)], 0),
        ("35 kbit/s", vec![BASE, Site::new(35, 700, 0.01)], 0),
        ("two hubs", vec![BASE, BASE], 0),
        ("6 share 352", [vec![STATION], vec![leaf(STATION); 6]].concat(), 0),
        ("6 share 176 of 352", [vec![slower(176)], vec![leaf(STATION); 6]].concat(), 0),
        ("6 share 352, told nothing", [vec![untold(STATION)], vec![leaf(untold(STATION)); 6]].concat(), 0),
        (
            "6 share 2,000, told nothing",
            [vec![untold(Site::new(2000, 100, 0.0))], vec![leaf(untold(Site::new(2000, 700, 0.005))); 6]].concat(),
            0,
        ),
        ("30 share 10,000, told nothing", [vec![BASE], vec![untold(SHIP); 30]].concat(), 0),
        ("30 share 10,000", [vec![BASE], vec![SHIP; 30]].concat(), 0),
    ];
    for (name, sites, jitter) in cases {
        let runs = (0..5).map(|seed| transfer(seed, &sites, ms(jitter)));
        let Transfer { kbit, median_delay, overflows } = runs.min_by(|a, b| a.kbit.total_cmp(&b.kbit)).unwrap();
        println!("{name}: worst of 5 {kbit:.0} kbit/s, median delay {median_delay:.2?}, {overflows} overflows");
    }
}

#[test]
#[ignore = "prints figures"]
fn delay_of_a_stream() {
    let mut fleet = Fleet::formed(1, &[vec![BASE.of(1)], vec![SHIP.of(1); 20]].concat(), PEAK);
    fleet.run(secs(1800));
    let down: Vec<Duration> = (1..=20).flat_map(|peer| fleet.node(peer).delays.clone()).collect();
    for (name, delays) in [("down", &down), ("up", &fleet.node(0).delays)] {
        println!("{name}: {:.2?} at 50, 90, 99, 99.9%", [0.5, 0.9, 0.99, 0.999].map(|share| quantile(delays, share)));
    }
    println!("{} B/s a ship", fleet.fabric.traffic().sent_bytes / 20 / 1800);
    println!("hub {:?}\nship {:?}", fleet.node(0).network.traffic(), fleet.node(1).network.traffic());
}

#[test]
#[ignore = "prints figures"]
fn resumption_after_outages() {
    for outage in [1, 3, 30, 1200, 3 * 3600] {
        let mut fleet = Fleet::formed(outage, &[BASE.of(1), BASE.of(1), SHIP.of(2)], PEAK);
        let mut after_outage = |_| {
            fleet.run(secs(20));
            resumption(&mut fleet, 2, secs(outage))
        };
        print_spread(&format!("after {outage} s"), &(0..50).map(&mut after_outage).collect::<Vec<_>>());
    }
}

#[test]
#[ignore = "prints figures"]
fn failover_times() {
    let (polar, ordinary) = (polar(), vec![STATION; 120]);
    let cases = [
        ("a station's gateway", &polar, PEAK, 100..101),
        ("a hub's gateway", &polar, PEAK, 5..6),
        ("a hub", &polar, PEAK, 5..10),
        ("the root's site", &polar, PEAK, 0..5),
        ("all hubs", &polar, Load::Stream(150), 0..20),
        ("a relay, with no fast site", &ordinary, Load::Stream(150), 10..15),
        ("the root's site, with no fast site", &ordinary, Load::Stream(150), 0..5),
        ("a station's gateway, idle", &polar, Load::Idle, 100..101),
        ("a hub, idle", &polar, Load::Idle, 5..10),
    ];
    for (name, sites, load, peers) in cases {
        print_spread(name, &(0..5).map(|seed| failover(seed, sites, load, peers.clone())).collect::<Vec<_>>());
    }
}

#[test]
#[ignore = "prints figures"]
fn idle_cost() {
    println!("costliest site: {:.2} MB a day", idle_megabytes_a_day(1, &polar(), secs(6 * 3600)));
}

#[test]
#[ignore = "prints figures"]
fn processor_time() {
    let mut fleet = Fleet::formed(1, &polar(), PEAK);
    let (began, before) = (Instant::now(), fleet.packets);
    fleet.run(secs(300));
    println!("{:?} a packet, with the harness", began.elapsed() / (fleet.packets - before) as u32);
}
