//! Turns what the sites measured into the figures of a report.

use super::World;
use super::gauges::{ReturnGauge, Sample};
use super::site::{Machine, Site};
use crate::report::Report;
use crate::scenario::START;
use crate::timeline::Action;
use driftline_protocol::network::Traffic;
use driftline_protocol::time::Time;
use serde_json::json;
use std::collections::BTreeMap;
use std::time::Duration;

/// The count in which a peer adds up the bytes of ledger updates and routed messages, such as rows and votes, that it sends
/// to other sites. It includes [`SIGNATURE_BYTES`].
const STABILITY_BYTES: &str = "stability-bytes";
const SIGNATURE_BYTES: &str = "signature-bytes";

/// A peer that is removed sooner than this after falling silent need not be named as a blocker yet.
const SILENCE_TO_BE_NAMED: Duration = Duration::from_secs(300);

fn machines<'a, 'w>(sites: &'a [Site<'w>]) -> impl Iterator<Item = &'a Machine<'w>> {
    sites.iter().flat_map(|site| &site.machines)
}

fn seconds(from: Time, to: Option<Time>) -> f64 {
    to.map_or(f64::INFINITY, |to| (to - from).as_secs_f64())
}

pub fn measure(world: &World, sites: &mut [Site], report: &mut Report) {
    let figures = &mut report.figures;
    figures.saved = machines(sites).map(|machine| machine.host.record.saved_count()).sum();
    figures.save_p99 = save_p99(sites);
    figures.peak_memory = machines(sites).map(|machine| machine.host.peak_heap_bytes() as u64).max();
    figures.peak_disk = machines(sites).map(|machine| machine.host.peak_disk_bytes).max();
    let heaviest = sites.iter().filter_map(|site| site.heaviest.as_ref()).max_by(|a, b| a.0.total_cmp(&b.0));
    figures.memory_multiple = heaviest.map(|(multiple, _)| *multiple);
    report.note("memory_multiple_of", heaviest.map(|(_, place)| place));

    let mut series = vec![Sample::default(); sites[0].series.len()];
    sites.iter().for_each(|site| series.iter_mut().zip(&site.series).for_each(|(all, here)| all.join(here)));
    report.figures.most_documents_behind = series.last().map(|last| last.documents_behind as u64);
    report.note("series", series);
    let mut work = BTreeMap::<&str, u64>::new();
    for (name, count) in machines(sites).flat_map(|machine| machine.host.work()) {
        *work.entry(name).or_default() += count;
    }
    work.into_iter().for_each(|(name, count)| report.note(name, count));
    traffic(world, sites, report);
    removals(world, sites, report);
    returns(world, sites, report);
}

fn save_p99(sites: &[Site]) -> Option<f64> {
    let mut all: BTreeMap<u64, u64> = BTreeMap::new();
    for (&micros, count) in machines(sites).flat_map(|machine| &machine.user.save_times) {
        *all.entry(micros).or_default() += count;
    }
    let mut left = (all.values().sum::<u64>() * 99).div_ceil(100);
    let reached = all.into_iter().find(|&(_, count)| {
        left = left.saturating_sub(count);
        left == 0
    });
    reached.map(|(micros, _)| micros as f64 / 1e6)
}

/// An ordinary site is the median one.
fn traffic(world: &World, sites: &mut [Site], report: &mut Report) {
    let run_seconds = (world.timeline.ends - START).as_secs_f64();
    let (mut sent, mut packets, mut overflows) = (0, 0, 0);
    let (mut counts, mut by_purpose) = (BTreeMap::<&str, u64>::new(), BTreeMap::<&str, u64>::new());
    for (number, site) in sites.iter_mut().enumerate() {
        let traffic = site.network.fabric.site_traffic(number);
        (sent, packets) = (sent + traffic.sent_bytes, packets + traffic.sent_packets);
        overflows += traffic.overflows;
        let hosts = site.machines.iter_mut().map(|machine| &mut machine.host);
        for sent in hosts.filter_map(|host| host.inspect(|inspector| inspector.network().traffic())) {
            let Traffic { keepalive, tree, routed, payload, resent, redundant, headers } = sent;
            let purposes = ["keepalive", "tree", "routed", "payload", "resent", "redundant", "headers"];
            for (purpose, bytes) in
                purposes.into_iter().zip([keepalive, tree, routed, payload, resent, redundant, headers])
            {
                *by_purpose.entry(purpose).or_default() += bytes;
            }
        }
        if traffic.oversized > 0 {
            report.fail(format!("{} sent packets too long for a link", world.timeline.layout.sites[number].name));
        }
        for (name, count) in site.machines.iter_mut().flat_map(|machine| machine.host.counts()) {
            *counts.entry(name).or_default() += count;
        }
    }
    let (figures, links) = (&mut report.figures, sites.len() as f64 - 1.0);
    figures.set_bytes_per_edit(sent, sites.len());
    let under_load = sites.iter().map(|site| site.bytes_under_load);
    figures.set_site_bytes(&world.timeline.layout, under_load, world.scenario.duration.as_secs_f64());
    let stability = counts.get(STABILITY_BYTES).filter(|_| links > 0.0);
    let signatures = counts.get(SIGNATURE_BYTES).copied().unwrap_or_default() as f64;
    figures.stability_bytes_per_s = stability.map(|&bytes| (bytes as f64 - signatures) / links / run_seconds);
    figures.signature_bytes_per_s = stability.map(|_| signatures / links / run_seconds);
    report.note("packets_that_met_a_full_queue", overflows);
    report.note("packets_between_sites", packets);
    report.note("bytes_by_purpose_since_each_start", by_purpose);
    report.note("counts", &counts);
    report.counts = counts;
}

fn removals(world: &World, sites: &[Site], report: &mut Report) {
    let mut removals = Vec::new();
    for (number, cue) in world.timeline.cues.iter().enumerate() {
        let Action::Remove { peers, .. } = &cue.action else { continue };
        let sweeps = machines(sites).flat_map(|machine| &machine.user.sweeps).filter(|sweep| sweep.cue == number);
        let to_cleanup = sweeps.map(|sweep| seconds(cue.at, sweep.finished())).reduce(f64::max);
        let named = sites.iter().any(|site| site.named_blockers.contains(&(number, true)));
        let since = START + (cue.at - START).saturating_sub(SILENCE_TO_BE_NAMED);
        let is_silent =
            |&peer: &usize| since > START && world.paths.next_on_mainland(peer, since).is_none_or(|at| at >= cue.at);

        let figures = &mut report.figures;
        figures.removal_to_cleanup = figures.removal_to_cleanup.into_iter().chain(to_cleanup).reduce(f64::max);
        *figures.blockers_not_named.get_or_insert(0) += u64::from(peers.iter().all(is_silent) && !named);
        let names: Vec<&String> = peers.iter().map(|&peer| &world.timeline.layout.peers[peer].name).collect();
        let at = seconds(START, Some(cue.at));
        removals.push(json!({ "peers": names, "at": at, "named_as_blockers": named, "to_cleanup": to_cleanup }));
    }
    report.note("removals", removals);
}

fn returns(world: &World, sites: &mut [Site], report: &mut Report) {
    let mut returns = Vec::new();
    let mut due = BTreeMap::new();
    for &(which, admission) in sites.iter().flat_map(|site| &site.admissions_due) {
        due.entry(which).and_modify(|newest| *newest = admission.max(*newest)).or_insert(admission);
    }
    for Site { returns: gauges, machines, .. } in sites {
        for gauge @ &ReturnGauge { peer, cue, contact, .. } in &*gauges {
            let to_reported = seconds(contact, gauge.arrival(due.get(&(cue, peer)).copied()));
            let worst = report.figures.return_to_reported.get_or_insert(0.0);
            *worst = worst.max(to_reported);
            let host = machines.iter_mut().map(|machine| &mut machine.host).find(|host| host.number == peer);
            let reports = host.and_then(|host| host.inspect(|inspector| inspector.report_count().all));
            let (name, at) = (&world.timeline.layout.peers[peer].name, seconds(START, Some(contact)));
            returns.push(json!({ "peer": name, "at": at, "reports": reports, "to_reported": to_reported }));
        }
    }
    report.note("returns", returns);
}
