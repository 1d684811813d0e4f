//! What the peers, the links and the lab itself used, in all and over time.

use super::account::Seen;
use super::summary::HostSummary;
use crate::delay::Pair;
use crate::paths::Paths;
use crate::real::gauge::{Reading, Work};
use crate::real::record_file;
use crate::real::usage::Usage;
use crate::report::{Report, percentile};
use crate::scenario::{START, Scenario};
use crate::timeline::Timeline;
use driftline_links::{Lateness, Traffic};
use driftline_protocol::time::Time;
use serde_json::{Value, json};

/// The lab is the bottleneck if over a hundredth of its wakes or packets come later than this, in scenario time.
const TOLERATED_LATENESS_SECONDS: f64 = 0.1;

pub struct Resources<'a> {
    pub scenario: &'a Scenario,
    pub timeline: &'a Timeline,
    pub summaries: &'a [HostSummary<'a>],
    /// For each peer.
    pub seen: &'a [Seen],
    pub pairs: &'a [Pair],
    pub paths: &'a Paths,
}

pub fn spread(values: impl IntoIterator<Item = f64>) -> Value {
    let mut values = Vec::from_iter(values);
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| percentile(&mut values, share));
    json!({"mean": mean, "p50": p50, "p99": p99, "max": max})
}

/// The share of a host's cores that was at work, for whomever.
pub fn busy_share(summary: &HostSummary, usage: &Usage) -> f64 {
    (1.0 - usage.idle_seconds / usage.real_seconds / summary.cores as f64).max(0.0)
}

impl Resources<'_> {
    /// Without the set-up.
    pub fn slices(&self) -> impl Iterator<Item = (usize, Time)> {
        record_file::slices(self.timeline.ends).skip(1)
    }

    /// Of scenario time.
    pub fn slice_seconds(&self) -> f64 {
        (self.timeline.ends - START).as_secs_f64() / record_file::SLICES as f64
    }

    fn slice_of(&self, time: Time) -> usize {
        ((time - START).as_secs_f64() / self.slice_seconds()) as usize + 1
    }

    /// Of every host, in every slice but the set-up.
    pub fn usage(&self) -> impl Iterator<Item = (&HostSummary<'_>, &Usage)> {
        let all = self.summaries.iter().flat_map(|summary| summary.usage.iter().map(move |usage| (summary, *usage)));
        all.filter(|(_, usage)| usage.slice > 0)
    }

    pub fn readings(&self, slice: usize) -> impl Iterator<Item = &Reading> {
        self.seen.iter().filter_map(move |seen| seen.readings.get(&slice))
    }

    /// Of the pairs in one `sample` that were saved in that slice, and ever shown.
    pub fn delays(&self, slice: usize, sample: fn(&Pair) -> bool) -> Vec<f64> {
        let is_in = |pair: &&Pair| self.slice_of(pair.saved) == slice;
        let delay = |pair: &Pair| Some(self.paths.time_with_path(pair.author, pair.receiver, pair.saved..pair.shown?));
        self.pairs
            .iter()
            .filter(|pair| sample(pair))
            .filter(is_in)
            .filter_map(delay)
            .map(|it| it.as_secs_f64())
            .collect()
    }

    /// The checker must have counted the saved edits.
    pub fn note(&self, report: &mut Report) {
        self.note_peers(report);
        self.note_links(report);
        self.note_strain(report);
        let HostSummary { cores, file_system, .. } = self.summaries[0];
        report.note("machine", json!({"cores": cores, "file_system": file_system}));
        report.note("over_time", Vec::from_iter(self.slices().map(|(slice, ends)| self.totals(slice, ends))));
    }

    /// How many slices are over when the load ends.
    fn loaded_slices(&self) -> usize {
        self.slices().take_while(|&(_, ends)| ends <= self.scenario.load_ends()).count().max(1)
    }

    fn note_peers(&self, report: &mut Report) {
        let loaded = self.loaded_slices();
        let loaded_seconds = loaded as f64 * self.slice_seconds() / self.scenario.clock_scale;
        let under_load = |kind: fn(&Work) -> f64| {
            let total = |seen: &Seen| seen.readings.range(1..=loaded).map(|(_, it)| kind(&it.work)).sum::<f64>();
            spread(self.seen.iter().map(|seen| total(seen) / loaded_seconds))
        };
        let peaks =
            |kind: fn(&Reading) -> u64| self.seen.iter().filter_map(move |it| it.readings.values().map(kind).max());
        let (resident, disk) = (peaks(|it| it.peak_resident_bytes), peaks(|it| it.peak_disk_bytes));
        (report.figures.peak_memory, report.figures.peak_disk) = (resident.clone().max(), disk.clone().max());
        report.figures.memory_multiple = self.seen.iter().filter_map(|seen| seen.memory_multiple).reduce(f64::max);
        let each_peer = json!({
            "cores_under_load": under_load(|work| work.cpu_seconds),
            "written_bytes_per_s_under_load": under_load(|work| work.written_bytes),
            "peak_resident_bytes": spread(resident.map(|bytes| bytes as f64)),
            "peak_disk_bytes": spread(disk.map(|bytes| bytes as f64)),
        });
        report.note("each_peer", each_peer);
        let writes_lost: usize = self.seen.iter().map(|seen| seen.writes_lost).sum();
        report.note("power_loss", json!({"method": driftline_powercut::METHOD, "writes_lost": writes_lost}));
    }

    fn note_links(&self, report: &mut Report) {
        let mut sites = vec![Traffic::default(); self.timeline.layout.sites.len()];
        for &(site, traffic) in self.usage().flat_map(|(_, usage)| &usage.traffic) {
            sites[site] = [sites[site], traffic].into_iter().sum();
        }
        let (all, seconds) = (sites.iter().copied().sum::<Traffic>(), (self.timeline.ends - START).as_secs_f64());
        report.figures.set_bytes_per_edit(all.sent_bytes, sites.len());
        let (loaded, mut both_ways) = (self.loaded_slices(), vec![0; sites.len()]);
        let under_load = self.usage().filter(|(_, usage)| usage.slice <= loaded).flat_map(|(_, usage)| &usage.traffic);
        under_load.for_each(|(site, traffic)| both_ways[*site] += traffic.sent_bytes + traffic.received_bytes);
        let loaded_seconds = loaded as f64 * self.slice_seconds();
        report.figures.set_site_bytes(&self.timeline.layout, both_ways.into_iter(), loaded_seconds);
        let kbit = |kind: fn(&Traffic) -> u64| spread(sites.iter().map(|site| kind(site) as f64 * 8e-3 / seconds));
        let each_site = json!({"sent_kbit": kbit(|it| it.sent_bytes), "received_kbit": kbit(|it| it.received_bytes)});
        report.note("each_site", each_site);
        if all.oversized > 0 {
            report.fail(format!("{} packets were longer than a link carries", all.oversized));
        }
    }

    fn totals(&self, slice: usize, ends: Time) -> Value {
        let real_seconds = self.slice_seconds() / self.scenario.clock_scale;
        let per_second = |amount: f64| (100.0 * amount / real_seconds).round() / 100.0;
        let peers = |kind: fn(&Work) -> f64| per_second(self.readings(slice).map(|it| kind(&it.work)).sum());
        let usage = Vec::from_iter(self.usage().filter(|(_, usage)| usage.slice == slice));
        let hosts = |kind: fn(&Usage) -> f64| per_second(usage.iter().map(|(_, usage)| kind(usage)).sum());
        let traffic: Traffic = usage.iter().flat_map(|(_, usage)| &usage.traffic).map(|(_, traffic)| *traffic).sum();
        let busiest = usage.iter().map(|(summary, usage)| busy_share(summary, usage)).fold(0.0, f64::max);
        let saves = self.seen.iter().flat_map(|seen| &seen.saves).filter(|(asked, _)| self.slice_of(*asked) == slice);
        json!({
            "until": ends.micros / 1_000_000,
            "delay_p99": percentile(&mut self.delays(slice, |pair| pair.among_open), 0.99),
            "all_p99": percentile(&mut self.delays(slice, |pair| pair.among_all), 0.99),
            "save_p99": percentile(&mut Vec::from_iter(saves.map(|&(_, seconds)| seconds)), 0.99),
            "peers_cores": peers(|work| work.cpu_seconds),
            "peers_written_mb_per_s": peers(|work| work.written_bytes / 1e6),
            "lab_cores": hosts(|usage| usage.lab_cpu_seconds),
            "idle_cores": hosts(|usage| usage.idle_seconds),
            "busiest_host_share": (100.0 * busiest).round() / 100.0,
            "packets_between_sites": traffic.sent_packets,
            "bytes_between_sites": traffic.sent_bytes,
            "queue_overflows": traffic.overflows,
        })
    }

    fn note_strain(&self, report: &mut Report) {
        let (mut wakes, mut packets) = (Lateness::default(), Lateness::default());
        self.seen.iter().for_each(|seen| wakes.merge(&seen.late));
        self.usage().for_each(|(_, usage)| packets.merge(&usage.strain.late));
        let [users_late, packets_late] =
            [&wakes, &packets].map(|late| late.quantile(0.99).as_secs_f64() * self.scenario.clock_scale);
        let sum = |kind: fn(&Usage) -> u64| self.usage().map(|(_, usage)| kind(usage)).sum::<u64>();
        let lost = sum(|usage| usage.dropped_at_emulator + usage.strain.unsent);
        let was_bottleneck = users_late.max(packets_late) > TOLERATED_LATENESS_SECONDS || lost * 1000 > packets.count();
        if was_bottleneck {
            eprintln!(
                "warning: the lab did not keep up, so these delays are partly its own. At the 99th percentile its users \
                 were {users_late:.3} s late and its packets {packets_late:.3} s, and it lost {lost} packets."
            );
        }
        let (sent, received) = (sum(|it| it.strain.sent_to_hosts), sum(|it| it.strain.received_from_hosts));
        let strain = json!({
            "was_bottleneck": was_bottleneck,
            "users_late_p99": users_late,
            "packets_late_p99": packets_late,
            "packets_delivered": packets.count(),
            "packets_lost_by_emulator": lost,
            "packets_lost_at_full_peers": sum(|usage| usage.dropped_at_peers),
            "packets_between_hosts": sent,
            "packets_lost_between_hosts": sent.saturating_sub(received),
        });
        report.note("lab", strain);
    }
}
