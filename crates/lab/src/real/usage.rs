//! How the links, the lab and the whole machine were used, slice by slice.

use super::clock::Clock;
use super::gauge;
use super::stage::Stage;
use driftline_links::{Strain, Traffic};
use driftline_protocol::time::Time;
use std::time::Instant;

const SLICES: u64 = 36;

/// Running totals at one moment.
pub struct Reading {
    pub at: Time,
    pub real: Instant,
    pub traffic: Traffic,
    pub lab_cpu_seconds: f64,
    pub idle_seconds: f64,
}

pub struct Usage {
    /// From the start to the end.
    pub readings: Vec<Reading>,
    /// For each site, the bytes that it sent and received between those two.
    pub site_bytes: Vec<(u64, u64)>,
    pub strain: Strain,
    pub dropped_at_emulator: u64,
    pub dropped_at_peers: u64,
}

impl Usage {
    pub async fn follow(stage: &Stage<'_>, clock: Clock) -> Usage {
        let Stage { emulator, timeline, .. } = stage;
        let by_site = || {
            emulator
                .fabric(|fabric| Vec::from_iter((0..timeline.layout.sites.len()).map(|site| fabric.site_traffic(site))))
        };
        let (mut readings, mut before) = (Vec::new(), Vec::new());
        for slice in 0..=SLICES {
            let at = Time { micros: timeline.ends.micros * slice / SLICES };
            clock.sleep_until(at).await;
            if slice == 0 {
                before = by_site();
                emulator.take_strain();
            }
            readings.push(Reading {
                at,
                real: Instant::now(),
                traffic: emulator.fabric(|fabric| fabric.traffic()),
                lab_cpu_seconds: gauge::cpu_seconds(std::process::id()).unwrap_or(0.0),
                idle_seconds: gauge::idle_seconds().unwrap_or(0.0),
            });
        }
        let since = |(then, now): (Traffic, Traffic)| {
            (now.sent_bytes - then.sent_bytes, now.received_bytes - then.received_bytes)
        };
        Usage {
            readings,
            site_bytes: before.into_iter().zip(by_site()).map(since).collect(),
            strain: emulator.take_strain(),
            dropped_at_emulator: gauge::packets_dropped(stage.fronts.iter().copied()),
            dropped_at_peers: gauge::packets_dropped(stage.settings.iter().map(|settings| settings.listen)),
        }
    }
}
