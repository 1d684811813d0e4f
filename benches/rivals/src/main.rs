//! Runs Driftline's text engine beside its rivals, on one thread, and prints Markdown tables.

mod engines;
mod measure;
mod workload;

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use driftline_lab::trace::{Trace, churn};
use engines::{Automerge, Cola, Diamond, Driftline, Engine, Loro, Yrs};
use measure::{Figure, Sampler};
use std::path::PathBuf;
use std::time::Duration;
use workload::{Crowd, Solo};

#[derive(Parser)]
struct Arguments {
    /// A folder whose `sequential` folder holds editing traces. The first, by name, gives the words for the rest.
    traces: PathBuf,
    /// Only these tables.
    #[arg(long, value_delimiter = ',')]
    tables: Vec<Table>,
    /// Only these engines.
    #[arg(long, value_delimiter = ',')]
    engines: Vec<String>,
    /// Seconds after which a timed run stops early. Sizes get ten times as long.
    #[arg(long, default_value_t = 3)]
    limit: u64,
    #[arg(long, default_value_t = 5_000_000)]
    churn_edits: usize,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Table {
    /// Local and remote edits a second on the traces.
    Speed,
    /// The same on documents of 10 KB to 10 MB.
    Scale,
    /// Remote edits a second from 40 authors at once.
    Crowd,
    /// Heap and snapshot after the traces and the churn.
    Size,
}

type Speed<W> = fn(&W, Duration) -> Sampler<'_>;

struct Entrant {
    name: &'static str,
    local: Speed<Solo>,
    remote: Speed<Solo>,
    crowd: Speed<Crowd>,
    size: fn(&Solo, Duration) -> [Figure; 2],
}

fn entrant<E: Engine>(name: &'static str) -> Entrant {
    Entrant {
        name,
        local: measure::local::<E>,
        remote: measure::remote::<E>,
        crowd: measure::crowd::<E>,
        size: measure::size::<E>,
    }
}

const SHALLOW: &str = "loro-shallow";
const SAMPLES: usize = 3;

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let wanted = |table| arguments.tables.is_empty() || arguments.tables.contains(&table);
    let limit = Duration::from_secs(arguments.limit);
    let mut entrants = vec![
        entrant::<Driftline>("driftline"),
        entrant::<Cola>("cola"),
        entrant::<Diamond>("diamond-types"),
        entrant::<Yrs>("yrs"),
        entrant::<Loro<false>>("loro"),
        entrant::<Loro<true>>(SHALLOW),
        entrant::<Automerge>("automerge"),
    ];
    entrants
        .retain(|entrant| arguments.engines.is_empty() || arguments.engines.iter().any(|name| name == entrant.name));
    // Loro edits at the same speed whichever snapshot it writes.
    let timed: Vec<&Entrant> = entrants.iter().filter(|entrant| entrant.name != SHALLOW).collect();
    let (mut traces, prose) = read_traces(arguments.traces.join("sequential"))?;

    let speeds = |what: &str, solos: &[Solo]| {
        for (way, is_local) in [("Local", true), ("Remote", false)] {
            header(&format!("{way} edits a second, {what}"), timed.iter().map(|entrant| entrant.name));
            for solo in solos {
                let sampler = |entrant: &&Entrant| if is_local { entrant.local } else { entrant.remote }(solo, limit);
                race(&solo.name, timed.iter().map(sampler).collect());
            }
        }
    };
    if wanted(Table::Speed) {
        speeds("on the traces", &traces);
    }
    if wanted(Table::Scale) {
        let sizes = [("10 KB", 10_000), ("100 KB", 100_000), ("1 MB", 1_000_000), ("10 MB", 10_000_000)];
        speeds("in 500,000 edits of churn", &sizes.map(|(name, size)| Solo::churn(name, &prose, size, 500_000)));
    }
    if wanted(Table::Crowd) {
        header("Remote edits a second, from authors typing at once", timed.iter().map(|entrant| entrant.name));
        for authors in [2, 40] {
            let crowd = Crowd::new(&prose, authors, 1000);
            race(&format!("{authors} authors"), timed.iter().map(|entrant| (entrant.crowd)(&crowd, limit)).collect());
        }
    }
    if wanted(Table::Size) {
        traces.push(Solo::churn("churn", &prose, churn::SIZE, arguments.churn_edits));
        let measure = |solo| entrants.iter().map(|entrant| (entrant.size)(solo, limit)).collect();
        let sizes: Vec<Vec<[Figure; 2]>> = traces.iter().map(measure).collect();
        for (at, what) in ["Heap", "Snapshot"].iter().enumerate() {
            header(&format!("{what} after cleanup, times the live text"), entrants.iter().map(|entrant| entrant.name));
            for (solo, sizes) in traces.iter().zip(&sizes) {
                row(&solo.name, sizes.iter().map(|figures| show(figures[at])));
            }
        }
    }
    println!("\n\\* Stopped early: covers only the start of the workload.");
    Ok(())
}

fn read_traces(folder: PathBuf) -> Result<(Vec<Solo>, String)> {
    let files = folder.read_dir().with_context(|| format!("cannot list {}", folder.display()))?;
    let mut paths = files.map(|file| Ok(file?.path())).collect::<Result<Vec<_>>>()?;
    paths.sort();
    let (mut solos, mut prose) = (Vec::new(), None);
    for path in paths {
        let trace = Trace::read(&path)?;
        let name = path.file_prefix().unwrap_or_default().to_string_lossy();
        solos.push(Solo::new(&name, trace.patches().cloned(), 0));
        prose.get_or_insert(trace.end_text);
    }
    Ok((solos, prose.context("there are no traces")?))
}

/// The engines take turns, so that whatever else the machine is doing falls on all alike. Prints the median, and the
/// worst sample in brackets.
fn race(name: &str, samplers: Vec<Sampler>) {
    let mut samples = vec![Vec::new(); samplers.len()];
    for _ in 0..SAMPLES {
        samples.iter_mut().zip(&samplers).for_each(|(samples, sampler)| samples.push(sampler()));
    }
    samples.iter_mut().for_each(|samples| samples.sort_by(|a, b| a.value.total_cmp(&b.value)));
    row(name, samples.iter().map(|samples| format!("{} ({})", show(samples[SAMPLES / 2]), show(samples[0]))));
}

fn show(Figure { value, partial }: Figure) -> String {
    let (value, unit) = match value {
        1e6.. => (value / 1e6, "M"),
        1e3.. => (value / 1e3, "k"),
        _ => (value, ""),
    };
    let decimals = usize::from(value < 100.0) + usize::from(value < 10.0);
    format!("{value:.decimals$}{unit}{}", if partial { "\\*" } else { "" })
}

fn header<'a>(title: &str, names: impl ExactSizeIterator<Item = &'a str>) {
    let columns = names.len();
    println!("\n### {title}\n");
    row("", names.map(String::from));
    println!("|---|{}", "--:|".repeat(columns));
}

fn row(name: &str, cells: impl Iterator<Item = String>) {
    println!("| {name} | {} |", cells.collect::<Vec<_>>().join(" | "));
}
