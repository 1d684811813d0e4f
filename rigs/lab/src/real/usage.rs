//! How a host's links, its lab and its whole machine were used, slice by slice.

use super::gauge;
use super::host_runner::HostRunner;
use super::hosts::host_of;
use super::record_file::HostEntry;
use super::setup::HostSetup;
use driftline_links::{Strain, Traffic};
use serde::{Deserialize, Serialize};
use std::time::Instant;

/// In one slice, or the part of it for which a runner was there.
#[derive(Serialize, Deserialize)]
pub struct Usage {
    pub slice: usize,
    pub real_seconds: f64,
    /// For each of its sites.
    pub traffic: Vec<(usize, Traffic)>,
    pub lab_cpu_seconds: f64,
    pub idle_seconds: f64,
    pub stolen_seconds: f64,
    pub strain: Strain,
    /// Packets that met a full socket, in this runner's time. They are counted only in the last slice.
    pub dropped_at_emulator: u64,
    pub dropped_at_peers: u64,
}

/// Running totals at one moment.
struct Totals {
    at: Instant,
    traffic: Vec<(usize, Traffic)>,
    lab_cpu_seconds: f64,
    idle_seconds: f64,
    stolen_seconds: f64,
}

impl Totals {
    fn read(HostSetup { emulator, timeline, hosts, .. }: &HostSetup) -> Totals {
        let sites = (0..timeline.layout.sites.len()).filter(|&site| host_of(site, hosts.count()) == hosts.own);
        Totals {
            at: Instant::now(),
            traffic: emulator.fabric(|fabric| sites.map(|site| (site, fabric.site_traffic(site))).collect()),
            lab_cpu_seconds: gauge::cpu_seconds(std::process::id()).unwrap_or(0.0),
            idle_seconds: gauge::idle_seconds().unwrap_or(0.0),
            stolen_seconds: gauge::stolen_seconds().unwrap_or(0.0),
        }
    }
}

pub async fn follow(host: &HostRunner<'_>) {
    let (setup, mut then) = (host.setup, Totals::read(host.setup));
    for (slice, ends) in host.slices_to_come() {
        host.clock.sleep_until(ends).await;
        let (now, is_last) = (Totals::read(setup), ends == setup.timeline.ends);
        let since = |((site, now), (_, then)): (&(usize, Traffic), &(usize, Traffic))| (*site, now.since(*then));
        let dropped = |sockets: &mut dyn Iterator<Item = _>| if is_last { gauge::packets_dropped(sockets) } else { 0 };
        let trunk = setup.hosts.addresses.get(setup.hosts.own);
        host.record_file.note(&HostEntry::Usage(Box::new(Usage {
            slice,
            real_seconds: (now.at - then.at).as_secs_f64(),
            traffic: now.traffic.iter().zip(&then.traffic).map(since).collect(),
            lab_cpu_seconds: now.lab_cpu_seconds - then.lab_cpu_seconds,
            idle_seconds: now.idle_seconds - then.idle_seconds,
            stolen_seconds: now.stolen_seconds - then.stolen_seconds,
            strain: setup.emulator.take_strain(),
            dropped_at_emulator: dropped(&mut setup.fronts.iter().chain(trunk).copied()),
            dropped_at_peers: dropped(&mut setup.listens.values().copied()),
        })));
        then = now;
    }
}
