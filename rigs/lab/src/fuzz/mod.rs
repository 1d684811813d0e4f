//! Small fleets and their faults, drawn from a seed. A seed replays exactly.

mod backups;
mod corrections;
mod crossings;
pub mod deletions;
mod habits;
mod history;
mod loads;
mod logs;
mod parcels;
mod places;
mod readers;
mod removal_races;
mod settlements;
mod storm;
mod surges;
mod versions;
mod voyages;
mod writing;

use crate::chance::generator;
use driftline_protocol::config::Thresholds;
pub use history::History;
use rand::Rng;
pub use storm::{record, record_bad_disks};

use rayon::prelude::*;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::UnwindSafe;
use std::sync::atomic::{AtomicU64, Ordering};

const FAILURES_SHOWN: usize = 40;

/// What some seeds came to.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub seeds: u64,
    /// For each seed that failed, why.
    pub failures: BTreeMap<u64, Vec<String>>,
    /// For each rare path and each kind of fault: in how many seeds it came up, and how often in all.
    pub counts: BTreeMap<&'static str, (u64, u64)>,
}

impl Tally {
    fn join(mut self, other: Tally) -> Tally {
        self.seeds += other.seeds;
        self.failures.extend(other.failures);
        for (name, (seeds, times)) in other.counts {
            let count = self.counts.entry(name).or_default();
            *count = (count.0 + seeds, count.1 + times);
        }
        self
    }
}

/// Runs one seed on this thread, printing all that happens if `trace` is set. A panic is a failure like any other.
pub fn run_seed(seed: u64, trace: bool) -> Tally {
    tally_of(seed, || storm::run(seed, false, trace))
}

/// Like [`run_seed`], with peers that hold only some folders.
pub fn run_folders(seed: u64, trace: bool) -> Tally {
    tally_of(seed, || storm::run(seed, true, trace))
}

/// Like [`run_seed`], for the steps that [`record`] gave, or some of them.
pub fn replay(history: &History, trace: bool) -> Tally {
    tally_of(history.seed, || storm::replay(history, trace))
}

/// Like [`run_seed`], with little but damage and old disks.
pub fn run_bad_disks<const HAS_FOLDERS: bool>(seed: u64, trace: bool) -> Tally {
    tally_of(seed, || storm::run_bad_disks(seed, HAS_FOLDERS, trace))
}

/// Few steps that fail as these do, if they do. The failure may then name other numbers, and other text.
pub fn shrink(history: History) -> Option<History> {
    let kind = |history: &History| {
        let first = replay(history, false).failures.into_values().flatten().next()?;
        let words = first.split_whitespace().filter(|word| word.chars().all(|c| c.is_ascii_alphabetic()));
        Some(Vec::from_iter(words.map(String::from)))
    };
    let wanted = kind(&history)?;
    Some(history.shrink(|shorter| kind(shorter).as_ref() == Some(&wanted)))
}

/// Like [`run_seed`], for crews that come and go.
pub fn run_voyages(seed: u64, trace: bool) -> Tally {
    tally_of(seed, || voyages::run(seed, trace))
}

/// Like [`run_seed`], for fleets that are put back from backups.
pub fn run_backups(seed: u64, trace: bool) -> Tally {
    tally_of(seed, || backups::run(seed, trace))
}

/// Like [`run_seed`], for people who correct one text while they are apart.
pub fn run_corrections(seed: u64, trace: bool) -> Tally {
    tally_of(seed, || corrections::run(seed, Thresholds::USUAL, trace))
}

/// Like [`run_seed`], for emptyings, drops and write-offs in turn. It has no trace.
pub fn run_deletions(seed: u64, trace: bool) -> Tally {
    tally_of(seed, || {
        [deletions::emptyings, deletions::drops, deletions::write_offs][(seed % 3) as usize](seed, trace);
        Default::default()
    })
}

/// Like [`run_seed`], for two changes of any kind that cross, and their settlement.
pub fn run_crossings(seed: u64, trace: bool) -> Tally {
    tally_of(seed, || crossings::run(seed, Thresholds::USUAL, trace))
}

/// Corrections or crossings, among peers for whom a few seals make a crowd. So most conflicts that are edited get a fence.
pub fn run_fences(seed: u64, trace: bool) -> Tally {
    let thresholds = Thresholds { crowded_seals: 1 + (seed / 2 % 3) as usize, ..Thresholds::USUAL };
    tally_of(seed, || [corrections::run, crossings::run][(seed % 2) as usize](seed, thresholds, trace))
}

/// Like [`run_seed`], for slow processors under load. Its trace is the scenario that it drew, and the report.
pub fn run_loads(seed: u64, trace: bool) -> Tally {
    tally_of(seed, || loads::run(seed, trace))
}

/// Like [`run_loads`], for fleets with no hub whose links are full.
pub fn run_surges(seed: u64, trace: bool) -> Tally {
    tally_of(seed, || surges::run(seed, trace))
}

/// Like [`run_seed`], for habits of editing at two sizes. Its trace is what each part of the story costs.
pub fn run_habits(seed: u64, trace: bool) -> Tally {
    tally_of(seed, || habits::run(seed, trace))
}

/// Like [`run_seed`], for entries that are added to one log.
pub fn run_logs(seed: u64, trace: bool) -> Tally {
    tally_of(seed, || logs::run(seed, trace))
}

/// Like [`run_seed`], for fleets in which some members can only read.
pub fn run_readers(seed: u64, trace: bool) -> Tally {
    tally_of(seed, || readers::run(seed, trace))
}

/// Like [`run_seed`], for camps that sync by parcels.
pub fn run_parcels(seed: u64, trace: bool) -> Tally {
    tally_of(seed, || parcels::run(seed, trace))
}

/// Most fleets have none, and some have no other.
fn draw_metered_sites(seed: u64, sites: usize) -> Vec<usize> {
    let mut rng = generator(seed, "metered", 0);
    let chance = [0.0, 0.0, 0.0, 0.0, 0.5, 1.0][rng.random_range(0..6)];
    (0..sites).filter(|_| rng.random_bool(chance)).collect()
}

fn tally_of(seed: u64, run: impl FnOnce() -> (Vec<String>, BTreeMap<&'static str, u64>) + UnwindSafe) -> Tally {
    let (mut failures, counts) = std::panic::catch_unwind(run).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        (vec![format!("panic: {}", message.unwrap_or("with no message"))], BTreeMap::new())
    });
    if counts.contains_key("digests differ") {
        failures.push("two peers find that a document differs, though no memory has gone back".into());
    }
    if counts.contains_key("revert noticed") {
        failures.push("a peer takes itself for reverted, though no memory has gone back".into());
    }
    Tally {
        seeds: 1,
        failures: (!failures.is_empty()).then_some((seed, failures)).into_iter().collect(),
        counts: counts.into_iter().filter(|&(_, times)| times > 0).map(|(name, times)| (name, (1, times))).collect(),
    }
}

/// Runs the seeds on all of rayon's threads, and counts them in `done`.
pub fn run(seeds: Range<u64>, run_seed: fn(u64, bool) -> Tally, done: &AtomicU64) -> Tally {
    let run_one = |seed| {
        let tally = run_seed(seed, false);
        done.fetch_add(1, Ordering::Relaxed);
        tally
    };
    seeds.par_bridge().map(run_one).reduce(Tally::default, Tally::join)
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "  {:<64}{:>10}{:>14}", "rare paths and faults", "in seeds", "times")?;
        for (name, (seeds, times)) in &self.counts {
            writeln!(f, "  {name:<64}{seeds:>10}{times:>14}")?;
        }
        for (seed, failures) in self.failures.iter().take(FAILURES_SHOWN) {
            let shown = if self.seeds == 1 { &failures[..] } else { &failures[..1] };
            shown.iter().try_for_each(|failure| write!(f, "\nseed {seed}: {failure}"))?;
        }
        match self.failures.keys().next() {
            None => write!(f, "\nPASSED: all {} seeds", self.seeds),
            Some(first) => {
                write!(f, "\n\nFAILED: {} of {} seeds. ", self.failures.len(), self.seeds)?;
                write!(f, "To see one happen: the same command with --first {first} --seeds 1 --trace")
            }
        }
    }
}

/// Bases get segments at their first marker, after a few, or never. Then they grow into large snapshots instead.
/// In half the seeds, a few changes make a journal long. In half, any two children that keep up share a coder.
fn tiny_thresholds(seed: u64) -> Thresholds {
    let segment_markers = [0, 10, u64::MAX][(seed % 3) as usize];
    let long_journal_bytes = [100, Thresholds::TINY.long_journal_bytes][(seed / 3 % 2) as usize];
    let shared_codings = [1, Thresholds::TINY.shared_codings][(seed / 6 % 2) as usize];
    Thresholds { segment_markers, long_journal_bytes, shared_codings, ..Thresholds::TINY }
}
