//! The report as one HTML page, with no script and nothing to fetch.

use super::resources::{Resources, busy_share};
use crate::plot::Plot;
use crate::report::{Report, percentile};
use crate::scenario::{START, show_seconds};
use driftline_links::Traffic;

const MIB: f64 = 1_048_576.0;

pub fn draw(report: &Report, resources: &Resources) -> String {
    let Resources { scenario, timeline, summaries, seen, .. } = *resources;
    let seconds = (timeline.ends - START).as_secs_f64();
    let usage = |slice| resources.usage().filter(move |(_, usage)| usage.slice == slice);
    let kbit = |slice, kind: fn(&Traffic) -> u64| {
        let sites = usage(slice).flat_map(|(_, usage)| &usage.traffic);
        sites.map(|(_, traffic)| kind(traffic) as f64 * 8e-3 / resources.slice_seconds()).collect()
    };
    let mib = |bytes: u64| bytes as f64 / MIB;

    // Each plot shows the median of some values in each slice, and one extreme.
    let plot = |title, extreme: (&'static str, f64), values: &dyn Fn(usize) -> Vec<f64>| {
        let line = |(name, share)| {
            (name, resources.slices().map(|(slice, _)| percentile(&mut values(slice), share)).collect())
        };
        Plot { title, seconds, lines: [("median", 0.5), extreme].map(line) }.to_string()
    };
    let most = ("most", 1.0);
    let plots = [
        plot("Delay to an open document, by time of saving (s)", ("p99", 0.99), &|slice| {
            resources.delays(slice, |pair| pair.among_open)
        }),
        plot("Markers on a peer", most, &|slice| {
            seen.iter().filter_map(|it| Some(*it.markers.get(&slice)? as f64)).collect()
        }),
        plot("Resident memory of a peer (MiB)", most, &|slice| {
            resources.readings(slice).filter_map(|it| it.resident_bytes).map(mib).collect()
        }),
        plot("Disk of a peer (MiB)", most, &|slice| {
            resources.readings(slice).map(|it| mib(it.peak_disk_bytes)).collect()
        }),
        plot("Sent by a site (kbit/s)", most, &|slice| kbit(slice, |traffic| traffic.sent_bytes)),
        plot("Received by a site (kbit/s)", most, &|slice| kbit(slice, |traffic| traffic.received_bytes)),
        plot("Members that a peer is in contact with", ("fewest", 0.0), &|slice| {
            seen.iter().filter_map(|it| Some(*it.in_contact.get(&slice)? as f64)).collect()
        }),
        plot("A host's processor (% busy)", most, &|slice| {
            usage(slice).map(|(summary, usage)| 100.0 * busy_share(summary, usage)).collect()
        }),
    ];
    format!(
        include_str!("page.html"),
        verdict = if report.passed { "passed" } else { "failed" },
        peers = timeline.layout.peers.len(),
        sites = timeline.layout.sites.len(),
        hosts = summaries.len(),
        length = show_seconds(seconds),
        scale = scenario.clock_scale,
        plots = plots.concat(),
        summary = escape(&report.to_string()),
        json = escape(&serde_json::to_string_pretty(report).expect("a report is plain data")),
    )
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
