//! Turns what the seats saw into a report.

use super::gauge::Work;
use super::operator::Removal;
use super::seat::Outcome;
use super::stage::Stage;
use super::usage::{Reading, Usage};
use super::{Cast, cores, gauge};
use crate::check::{self, Evidence};
use crate::delay;
use crate::report::{Report, percentile};
use crate::scenario::START;
use driftline_protocol::time::Time;
use serde_json::{Value, json};
use std::ops::Range;
use std::time::Duration;

/// The lab is the bottleneck if over a hundredth of its wakes or packets come later than this, in scenario time.
const TOLERATED_LATENESS_SECONDS: f64 = 0.1;

pub fn give(stage: &Stage, cast: &Cast, mut outcomes: Vec<Outcome>, usage: &Usage, removals: &[Removal]) -> Report {
    let mut report = Report::new("real");
    note_resources(stage, &outcomes, usage, &mut report);
    note_strain(stage, &outcomes, usage, &mut report);
    let writes_lost: usize = outcomes.iter().map(|outcome| outcome.writes_lost).sum();
    report.note("power_loss", json!({"method": driftline_powercut::METHOD, "writes_lost": writes_lost}));

    let figures = &mut report.figures;
    let mut saves: Vec<f64> = outcomes.iter().flat_map(|outcome| &outcome.clerk.save_seconds).copied().collect();
    figures.save_p99 = percentile(&mut saves, 0.99);
    figures.memory_multiple = outcomes.iter().filter_map(|outcome| outcome.memory_multiple).reduce(f64::max);
    figures.peak_memory = outcomes.iter().map(|outcome| outcome.gauge.peak_resident_bytes).max();
    figures.peak_disk = outcomes.iter().map(|outcome| outcome.gauge.peak_disk_bytes).max();
    report.note("save_seconds", spread(saves));

    for &Removal { via, peer, is_agreed } in removals {
        let record = &mut outcomes[via].clerk.record;
        record.removal_asked(stage.name(peer));
        if is_agreed {
            record.removal_agreed(stage.name(peer));
        }
    }
    let (records, looks, awaited): (Vec<_>, Vec<_>, Vec<_>) =
        outcomes.into_iter().map(|Outcome { clerk, look, .. }| (clerk.record, look, clerk.awaited)).collect();
    let Stage { timeline, paths, .. } = stage;
    let evidence = Evidence {
        annals: &cast.annals,
        records: &records,
        looks: &looks,
        ends: timeline.ends,
        all_in_contact: paths.is_calm(timeline.ends, Duration::ZERO),
        next_with_majority: &|peer, at| paths.next_with_majority(peer, at),
    };
    let excused = check::judge(&evidence, &mut report);
    let counted = awaited.into_iter().flatten().filter(|awaited| !excused.covers(awaited.ids));
    delay::judge(&Vec::from_iter(counted.map(|awaited| awaited.pair)), timeline, paths, &mut report);
    report.figures.set_bytes_per_edit(usage.site_bytes.iter().map(|(sent, _)| sent).sum(), usage.site_bytes.len());
    let mut both_ways = Vec::from_iter(usage.site_bytes.iter().map(|(sent, received)| (sent + received) as f64));
    let days = (timeline.ends - START).as_secs_f64() / 86_400.0;
    report.figures.site_bytes_per_day = percentile(&mut both_ways, 0.5).map(|bytes| bytes / days);
    report.check_bounds(stage.scenario);
    report
}

fn spread(values: impl IntoIterator<Item = f64>) -> Value {
    let mut values = Vec::from_iter(values);
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| percentile(&mut values, share));
    json!({"mean": mean, "p50": p50, "p99": p99, "max": max})
}

/// How much of one kind of work a peer did in that time, which may begin and end between readings of its gauge.
fn work(outcome: &Outcome, during: Range<Time>, kind: fn(&Work) -> f64) -> f64 {
    let by = |at: Time| {
        let (before, after) = outcome.work.split_at(outcome.work.partition_point(|&(then, _)| then <= at));
        match (before.last(), after.first()) {
            (Some((from, done)), Some((to, more))) => {
                kind(done) + (kind(more) - kind(done)) * (at - *from).div_duration_f64(*to - *from)
            }
            (Some((_, done)), None) | (None, Some((_, done))) => kind(done),
            (None, None) => 0.0,
        }
    };
    by(during.end) - by(during.start)
}

fn note_resources(stage: &Stage, outcomes: &[Outcome], usage: &Usage, report: &mut Report) {
    let load_ends = stage.scenario.load_ends();
    let loaded_seconds = (load_ends - START).as_secs_f64() / stage.scenario.clock_scale;
    let under_load = |kind| spread(outcomes.iter().map(|peer| work(peer, START..load_ends, kind) / loaded_seconds));
    let kbit = |bytes: u64| bytes as f64 * 8e-3 / (stage.timeline.ends - START).as_secs_f64();
    let each_peer = json!({
        "cores_under_load": under_load(|work| work.cpu_seconds),
        "written_bytes_per_s_under_load": under_load(|work| work.written_bytes),
        "peak_resident_bytes": spread(outcomes.iter().map(|peer| peer.gauge.peak_resident_bytes as f64)),
        "peak_disk_bytes": spread(outcomes.iter().map(|peer| peer.gauge.peak_disk_bytes as f64)),
    });
    let each_site = json!({
        "sent_kbit": spread(usage.site_bytes.iter().map(|&(sent, _)| kbit(sent))),
        "received_kbit": spread(usage.site_bytes.iter().map(|&(_, received)| kbit(received))),
    });
    let slice = |[from, to]: &[Reading; 2]| {
        let per_second = |amount: f64| (100.0 * amount / (to.real - from.real).as_secs_f64()).round() / 100.0;
        let peers = |kind| per_second(outcomes.iter().map(|peer| work(peer, from.at..to.at, kind)).sum());
        json!({
            "until": to.at.micros / 1_000_000,
            "peers_cores": peers(|work| work.cpu_seconds),
            "peers_written_mb_per_s": peers(|work| work.written_bytes / 1e6),
            "lab_cores": per_second(to.lab_cpu_seconds - from.lab_cpu_seconds),
            "idle_cores": per_second(to.idle_seconds - from.idle_seconds),
            "packets_between_sites": to.traffic.sent_packets - from.traffic.sent_packets,
            "bytes_between_sites": to.traffic.sent_bytes - from.traffic.sent_bytes,
            "queue_overflows": to.traffic.overflows - from.traffic.overflows,
        })
    };
    let oversized = usage.readings.last().map_or(0, |reading| reading.traffic.oversized);
    if oversized > 0 {
        report.fail(format!("{oversized} packets were longer than a link carries"));
    }
    report.note("machine", json!({"cores": cores(), "file_system": gauge::file_system(stage.scratch.path())}));
    report.note("each_peer", each_peer);
    report.note("each_site", each_site);
    report.note("over_time", Vec::from_iter(usage.readings.array_windows().map(slice)));
}

fn note_strain(stage: &Stage, outcomes: &[Outcome], usage: &Usage, report: &mut Report) {
    let scale = stage.scenario.clock_scale;
    let mut wakes: Vec<f64> = outcomes.iter().flat_map(|outcome| &outcome.late_seconds).copied().collect();
    let users_late = percentile(&mut wakes, 0.99).unwrap_or(0.0) * scale;
    let packets_late = usage.strain.lateness(0.99).as_secs_f64() * scale;
    let lost = usage.dropped_at_emulator + usage.strain.unsent;
    let was_bottleneck =
        users_late.max(packets_late) > TOLERATED_LATENESS_SECONDS || lost * 1000 > usage.strain.delivered;
    if was_bottleneck {
        eprintln!(
            "warning: the lab did not keep up, so these delays are partly its own. At the 99th percentile its users \
             were {users_late:.3} s late and its packets {packets_late:.3} s, and it lost {lost} packets."
        );
    }
    let strain = json!({
        "was_bottleneck": was_bottleneck,
        "users_late_p99": users_late,
        "packets_late_p99": packets_late,
        "packets_delivered": usage.strain.delivered,
        "packets_lost_by_emulator": lost,
        "packets_lost_at_full_peers": usage.dropped_at_peers,
    });
    report.note("lab", strain);
}
