//! The checker. It shares types with the protocol and the text engine, and no logic.
//!
//! While a fleet runs, its driver keeps a [`Record`] of what each peer was asked and what it said, and those share the
//! [`FleetRecord`] of what concerns the whole fleet. At the end [`judge`] holds all of that, and a [`LastLook`] at each
//! peer, against the promises. Nothing that it finds depends on the order in which different peers were recorded.

mod cleanup;
mod damage;
mod destruction;
mod document;
mod fleet_record;
mod history;
mod look;
mod mirror;
mod reach;
mod record;
mod renumberings;
mod replica;
mod reports;
mod survival;
mod write_off;

pub use damage::Aftermath;
pub use destruction::GRACE;
pub use fleet_record::FleetRecord;
pub use look::{Audit, Digest, LastLook, Shown};
pub use mirror::{Mirror, apply};
pub use reach::Assurance;
pub use record::{Ask, Backup, Record, edit_id};

use crate::paths::Paths;
use crate::report::Report;
use crate::timeline::Timeline;
use driftline_protocol::time::Time;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// How a peer's failure says that it has turned down what it should have taken.
pub const REJECTED: &str = "rejected a valid request";

/// All that there is to judge. Peers are known by their place in `records` and `looks`.
pub struct Evidence<'a> {
    pub fleet_record: &'a FleetRecord,
    pub records: &'a [Record],
    /// None for a peer that holds nothing, or whose disk cannot be looked at.
    pub looks: &'a [Option<LastLook>],
    pub ends: Time,
    /// Whether all members have paths to each other at the end.
    pub all_in_contact: bool,
    /// But for one that is on no island. Cleanup may wait for that one, and nothing else may.
    pub someone_is_away: bool,
    /// None for a small fleet, whose faults are not known beforehand.
    pub course: Option<Course<'a>>,
}

/// What a scenario did to its fleet.
#[derive(Clone, Copy)]
pub struct Course<'a> {
    pub timeline: &'a Timeline,
    pub paths: &'a Paths,
    /// [`GRACE`], in scenario time.
    pub grace: Duration,
}

impl Evidence<'_> {
    fn name(&self, peer: usize) -> &str {
        &self.records[peer].name
    }

    fn looks(&self) -> impl Iterator<Item = (usize, &LastLook)> {
        self.looks.iter().enumerate().filter_map(|(peer, look)| Some((peer, look.as_ref()?)))
    }
}

/// What was found in one part of the evidence.
#[derive(Default)]
struct Findings {
    failures: Vec<String>,
    reanchored: u64,
    reanchored_in_good_standing: u64,
    refused: u64,
    destroyed: u64,
    cleanup_lags: cleanup::Lags,
}

/// Fails `report` for each broken promise, and fills in its counts of edits and its `cleanup_lag`.
///
/// Returns the ids that are refused or destroyed, which make no pairs.
pub fn judge(evidence: &Evidence, report: &mut Report) -> driftline_text::Version {
    let records = evidence.records;
    let fates = survival::Fates::new(evidence);
    let cleanup = cleanup::Cleanup::new(evidence.fleet_record);
    let of_peers = records.iter().flat_map(|record| record.failures.iter().cloned());
    // An overload has every peer reject requests, which must not crowd a loss out of the report.
    let (rejections, mut failures): (Vec<_>, Vec<_>) = of_peers.partition(|why| why.contains(REJECTED));
    failures.extend(rejections.into_iter().take(5));
    failures.extend(evidence.fleet_record.disagreements());
    failures.extend(fates.failures(evidence));
    failures.extend(cleanup.failures(evidence));
    failures.extend(reach::failure(evidence));
    failures.extend(write_off::failure(evidence));
    failures
        .extend(evidence.course.iter().flat_map(|&course| destruction::failures(evidence, &fates.destroyed, course)));

    let mut names: BTreeSet<&Arc<str>> = evidence.fleet_record.founding.keys().collect();
    names.extend(records.iter().flat_map(Record::documents));
    names.extend(evidence.looks().flat_map(|(_, look)| look.documents.keys()));
    let judge_one = |name: &&Arc<str>| document::judge(name, evidence, &fates, &cleanup);
    let names = Vec::from_iter(names);
    let saved = records.iter().map(|record| record.saved_count).sum();
    // Small fleets are judged by the thousand, each on a thread of its own.
    let parts: Vec<Findings> = match saved {
        0..10_000 => names.iter().map(judge_one).collect(),
        _ => names.par_iter().with_max_len(1).map(judge_one).collect(),
    };

    let figures = &mut report.figures;
    let sum = |count: fn(&Findings) -> u64| parts.iter().map(count).sum();
    figures.saved = saved;
    let mut rejected = BTreeMap::<_, u64>::new();
    records.iter().flat_map(Record::never_saved).for_each(|(why, count)| *rejected.entry(why).or_default() += count);
    figures.rejected = rejected.values().sum();
    figures.reanchored = sum(|part| part.reanchored);
    figures.reanchored_in_good_standing = Some(sum(|part| part.reanchored_in_good_standing));
    figures.refused = sum(|part| part.refused);
    figures.destroyed = sum(|part| part.destroyed);
    let lags: cleanup::Lags = parts.iter().flat_map(|part| part.cleanup_lags.0.clone()).collect();
    figures.cleanup_lag = lags.0.values().copied().reduce(f64::max);
    report.note("cleanup_lag_series", lags.series());
    report.note("rejected_because", rejected);
    failures.into_iter().chain(parts.into_iter().flat_map(|part| part.failures)).for_each(|why| report.fail(why));
    fates.excused()
}

/// [`judge`], for a run of a scenario.
pub fn judge_scenario(
    fleet_record: &FleetRecord,
    records: &[Record],
    looks: &mut [Option<LastLook>],
    course: Course,
    report: &mut Report,
) -> driftline_text::Version {
    // What two peers hold is compared for each document, which is quick only where they share it.
    looks.iter_mut().flatten().reduce(|last, look| {
        look.have.share(&last.have);
        look
    });
    let ends = course.timeline.ends;
    let all_in_contact = course.paths.is_calm(ends, Duration::ZERO);
    judge(
        &Evidence { fleet_record, records, looks, ends, all_in_contact, someone_is_away: false, course: Some(course) },
        report,
    )
}

fn seconds(at: Time) -> String {
    format!("{:.3} s", at.micros as f64 / 1e6)
}

fn show(ids: driftline_text::Span) -> String {
    format!("{:016x}:{:?}", ids.start.stream.0, ids.counters())
}
