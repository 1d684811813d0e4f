//! `driftline-model PEERS EDITS RECORDS EPOCHS OLD_DISKS REVOCATIONS [THREADS [PARCELS]]` checks every history within those bounds.

use driftline_model::{Bounds, World};
use std::process::ExitCode;

fn main() -> ExitCode {
    let Some((bounds, threads)) = arguments() else {
        eprintln!("usage: driftline-model PEERS EDITS RECORDS EPOCHS OLD_DISKS REVOCATIONS [THREADS [PARCELS]]");
        let Bounds { peers, edits, records, .. } = Bounds::MOST;
        eprintln!("with at most {peers} peers, {edits} edits and {records} records");
        return ExitCode::FAILURE;
    };
    let verdict = World { bounds, dropped: None }.check(threads);
    println!("{bounds:?}: {} states", verdict.states);
    if let Some((promise, history)) = verdict.broken {
        println!("broken: {promise}\n  {}", history.join("\n  "));
        return ExitCode::FAILURE;
    }
    verdict.unreached.iter().for_each(|example| println!("too small for a history in which {example}"));
    println!("every promise holds");
    ExitCode::SUCCESS
}

fn arguments() -> Option<(Bounds, usize)> {
    let numbers: Vec<u8> = std::env::args().skip(1).map(|number| number.parse().ok()).collect::<Option<_>>()?;
    let (&[peers, edits, records, epochs, old_disks, revocations], rest) = numbers.split_first_chunk()?;
    let most = Bounds::MOST;
    let fits = (1..=most.peers).contains(&peers) && edits <= most.edits && records <= most.records;
    let threads =
        rest.first().map_or(std::thread::available_parallelism().map_or(1, usize::from), |&n| n.max(1).into());
    let parcels = rest.get(1).copied().unwrap_or(0);
    fits.then_some((Bounds { peers, edits, records, epochs, old_disks, revocations, parcels }, threads))
}
