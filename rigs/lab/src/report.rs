//! What a run found: a JSON report for scripts, and a summary for people.

use crate::delay::Cause;
use crate::scenario::{Bounds, Layout, Scenario, show_seconds};
use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::{Map, Value};
use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

const PEER_ALLOWANCE_BYTES: f64 = (32 << 20) as f64;
const DOCUMENT_ALLOWANCE_BYTES: f64 = (256 << 10) as f64;
const MAX_MEMORY_MULTIPLE: f64 = 4.0;
const MAX_FAILURES: usize = 50;

/// In seconds, bytes or counts. None is not sampled; that and infinity are both null in JSON.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures {
    pub delay_p99: Option<f64>,
    pub steady_p99: Option<f64>,
    pub all_p99: Option<f64>,
    pub save_p99: Option<f64>,
    pub bytes_per_edit: Option<f64>,
    pub memory_multiple: Option<f64>,
    pub peak_memory: Option<u64>,
    pub peak_disk: Option<u64>,
    pub cleanup_lag: Option<f64>,
    pub reanchored: u64,
    pub rejected: u64,
    pub refused: u64,
    pub destroyed: u64,
    // The rest are additions to the format, which `rigs/lab/README.md` defines.
    pub saved: u64,
    pub delay_p50: Option<f64>,
    pub reanchored_in_good_standing: Option<u64>,
    pub removal_to_cleanup: Option<f64>,
    pub blockers_not_named: Option<u64>,
    pub return_to_reported: Option<f64>,
    pub site_bytes_per_day: Option<f64>,
    pub dearest_metered_bytes_per_day: Option<f64>,
    pub most_documents_behind: Option<u64>,
    pub stability_bytes_per_s: Option<f64>,
    pub signature_bytes_per_s: Option<f64>,
    pub longest_turn: Option<f64>,
    pub busy_at_rest: Option<f64>,
}

impl Figures {
    pub fn by_name(&self) -> Map<String, Value> {
        match serde_json::to_value(self) {
            Ok(Value::Object(figures)) => figures,
            _ => unreachable!("a struct of numbers is an object"),
        }
    }

    /// `bytes` were sent between `sites`, headers included. Set `saved` first.
    pub fn set_bytes_per_edit(&mut self, bytes: u64, sites: usize) {
        let crossings = self.saved * (sites as u64 - 1);
        self.bytes_per_edit = (crossings > 0).then(|| bytes as f64 / crossings as f64);
    }

    /// `both_ways` has the bytes on each site's link during `seconds` of load.
    pub fn set_site_bytes(&mut self, layout: &Layout, both_ways: impl Iterator<Item = u64>, seconds: f64) {
        let mut per_day = Vec::from_iter(both_ways.map(|bytes| bytes as f64 * 86_400.0 / seconds));
        let metered = per_day.iter().zip(&layout.sites).filter(|(_, site)| site.group.metered);
        self.dearest_metered_bytes_per_day = metered.map(|(&bytes, _)| bytes).reduce(f64::max);
        self.site_bytes_per_day = percentile(&mut per_day, 0.5);
    }
}

/// A peer's memory multiple. It is zero within the allowance, and then `live_bytes` is not called.
pub fn peer_multiple(heap_bytes: usize, live_bytes: impl FnOnce() -> u64) -> f64 {
    let excess = heap_bytes as f64 - PEER_ALLOWANCE_BYTES;
    if excess > 0.0 { excess / live_bytes().max(1) as f64 } else { 0.0 }
}

pub fn document_multiple(heap_bytes: usize, live_bytes: usize) -> f64 {
    (heap_bytes as f64 - DOCUMENT_ALLOWANCE_BYTES).max(0.0) / live_bytes.max(1) as f64
}

/// The least value that at least this `share` of the values do not exceed.
pub fn percentile(values: &mut [f64], share: f64) -> Option<f64> {
    let rank = ((values.len() as f64 * share).ceil() as usize).max(1);
    (rank <= values.len()).then(|| *values.select_nth_unstable_by(rank - 1, f64::total_cmp).1)
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// `sim` or `real`.
    pub mode: &'static str,
    pub passed: bool,
    pub failures: Vec<String>,
    #[serde(flatten)]
    pub figures: Figures,
    /// The open pairs by the trouble that they met, with the cause of most of the slowest first.
    pub causes: Vec<Cause>,
    /// How often each rare path ran, if it was simulated. The notes have that too.
    #[serde(skip)]
    pub counts: BTreeMap<&'static str, u64>,
    #[serde(flatten)]
    pub notes: Map<String, Value>,
}

impl Report {
    pub fn new(mode: &'static str) -> Report {
        let (figures, notes) = (Figures::default(), Map::new());
        Report { mode, passed: true, failures: Vec::new(), figures, causes: Vec::new(), counts: BTreeMap::new(), notes }
    }

    pub fn fail(&mut self, why: String) {
        self.passed = false;
        if self.failures.len() < MAX_FAILURES {
            self.failures.push(why);
        }
    }

    /// Adds anything else that the JSON should carry.
    pub fn note(&mut self, name: &str, value: impl Serialize) {
        self.notes.insert(name.to_owned(), serde_json::to_value(value).expect("notes are plain data"));
    }

    /// Applies the gates that need only the figures: the memory multiple and `[expect]`. Call it last.
    pub fn check_bounds(&mut self, scenario: &Scenario) {
        if let Some(multiple) = self.figures.memory_multiple.filter(|&multiple| multiple > MAX_MEMORY_MULTIPLE) {
            self.fail(format!("memory_multiple is {multiple:.2}, above {MAX_MEMORY_MULTIPLE}"));
        }
        let figures = self.figures.by_name();
        for (name, &Bounds { min, max }) in &scenario.expect {
            match (figures[name].as_f64(), min, max) {
                (None, ..) => self.fail(format!("{name} has bounds, but is infinite or was not sampled")),
                (Some(value), Some(min), _) if value < min => self.fail(format!("{name} is {value}, below {min}")),
                (Some(value), _, Some(max)) if value > max => self.fail(format!("{name} is {value}, above {max}")),
                _ => {}
            }
        }
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let json = serde_json::to_string_pretty(self)? + "\n";
        std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))
    }
}

fn show_time(seconds: Option<f64>) -> Option<String> {
    seconds.map(|seconds| if seconds.is_finite() { show_seconds(seconds) } else { "infinite".to_owned() })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let figures = &self.figures;
        let mebibytes = |bytes: Option<u64>| bytes.map(|bytes| format!("{:.1} MiB", bytes as f64 / 1_048_576.0));
        let megabytes = |bytes: Option<f64>| bytes.map(|bytes| format!("{:.2} MB", bytes / 1e6));
        let count = |count: u64| Some(count.to_string());
        let number = |value: Option<f64>| value.map(|value| format!("{value:.2}"));
        let rows = [
            ("delay_p99", show_time(figures.delay_p99)),
            ("delay_p50", show_time(figures.delay_p50)),
            ("steady_p99", show_time(figures.steady_p99)),
            ("all_p99", show_time(figures.all_p99)),
            ("save_p99", show_time(figures.save_p99)),
            ("bytes_per_edit", number(figures.bytes_per_edit)),
            ("site_bytes_per_day", megabytes(figures.site_bytes_per_day)),
            ("dearest_metered_bytes_per_day", megabytes(figures.dearest_metered_bytes_per_day)),
            ("most_documents_behind", figures.most_documents_behind.and_then(count)),
            ("stability_bytes_per_s", number(figures.stability_bytes_per_s)),
            ("signature_bytes_per_s", number(figures.signature_bytes_per_s)),
            ("longest_turn", show_time(figures.longest_turn)),
            ("busy_at_rest", number(figures.busy_at_rest)),
            ("memory_multiple", number(figures.memory_multiple)),
            ("peak_memory", mebibytes(figures.peak_memory)),
            ("peak_disk", mebibytes(figures.peak_disk)),
            ("cleanup_lag", show_time(figures.cleanup_lag)),
            ("removal_to_cleanup", show_time(figures.removal_to_cleanup)),
            ("blockers_not_named", figures.blockers_not_named.and_then(count)),
            ("return_to_reported", show_time(figures.return_to_reported)),
            ("saved", count(figures.saved)),
            ("reanchored", count(figures.reanchored)),
            ("reanchored_in_good_standing", figures.reanchored_in_good_standing.and_then(count)),
            ("rejected", count(figures.rejected)),
            ("refused", count(figures.refused)),
            ("destroyed", count(figures.destroyed)),
        ];
        for (name, value) in rows {
            value.map_or(Ok(()), |value| writeln!(f, "  {name:<30}{value:>12}"))?;
        }
        if !self.causes.is_empty() {
            writeln!(
                f,
                "\n  {:<36}{:>9}{:>12}{:>11}{:>11}{:>11}",
                "open pairs", "all", "slowest 1%", "p50", "p99", "max"
            )?;
        }
        for Cause { cause, pairs, among_slowest, p50, p99, max } in &self.causes {
            let [p50, p99, max] = [p50, p99, max].map(|seconds| show_time(*seconds).unwrap_or_default());
            writeln!(f, "  {cause:<36}{pairs:>9}{among_slowest:>12}{p50:>11}{p99:>11}{max:>11}")?;
        }
        let how = if self.mode == "sim" { "simulated" } else { "on real processes" };
        write!(f, "\n{} ({how})", if self.passed { "PASSED" } else { "FAILED" })?;
        self.failures.iter().try_for_each(|failure| write!(f, "\n  - {failure}"))
    }
}
