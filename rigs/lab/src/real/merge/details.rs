//! Every sampled pair and every reading of a run, for `rigs/time_spent.py`. Times are in seconds of the scenario.

use super::resources::{Resources, busy_share};
use crate::delay::Pair;
use crate::real::hosts::host_of;
use crate::scenario::START;
use driftline_protocol::time::Time;
use serde_json::{Value, json};

pub fn list(resources: &Resources) -> Value {
    let Resources { scenario, timeline, summaries, seen, pairs, paths } = resources;
    let (layout, seconds) = (&timeline.layout, |time: Time| (time - START).as_secs_f64());
    let peers = layout.peers.iter().zip(*seen).map(|(peer, seen)| {
        let saves = Vec::from_iter(seen.saves.iter().map(|&(asked, took)| [seconds(asked), took]));
        json!({"name": peer.name, "site": peer.site, "readings": seen.readings, "saves": saves})
    });
    let sites = layout.sites.iter().enumerate().map(|(number, site)| {
        json!({
            "group": site.group.name,
            "host": host_of(number, summaries.len()),
            "up_kbit": site.group.up_kbit,
            "rtt": site.group.rtt.as_secs_f64(),
        })
    });
    let usage = summaries.iter().enumerate().flat_map(|(host, summary)| {
        summary.usage.iter().map(move |usage| {
            json!({
                "host": host,
                "slice": usage.slice,
                "busy": busy_share(summary, usage),
                "stolen": usage.stolen_seconds / usage.real_seconds / summary.cores as f64,
                "sent_bytes": Vec::from_iter(usage.traffic.iter().map(|(site, traffic)| (site, traffic.sent_bytes))),
            })
        })
    });
    let pair = |&Pair { author, receiver, saved, shown, .. }: &Pair| {
        let counts_from = paths.next_path(author, receiver, saved)?;
        let delay = paths.time_with_path(author, receiver, saved..shown?).as_secs_f64();
        Some(json!([author, receiver, seconds(saved), seconds(counts_from), delay]))
    };
    json!({
        "slice_seconds": resources.slice_seconds(),
        "clock_scale": scenario.clock_scale,
        "load_ends": seconds(scenario.load_ends()),
        "peers": Vec::from_iter(peers),
        "sites": Vec::from_iter(sites),
        "usage": Vec::from_iter(usage),
        "open_pairs": Vec::from_iter(pairs.iter().filter(|pair| pair.among_open).filter_map(pair)),
    })
}
