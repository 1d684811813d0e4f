//! Makes one report out of the records of all the hosts of a run.
//!
//! Each record gives the `summary` of its host, and an `account` of each of its peers. Once the hosts' `clocks` are set by
//! one another, the checker judges those. `resources` adds what was used, `page` draws it, and `details` lists it.

mod account;
mod clocks;
mod details;
mod page;
mod resources;
mod summary;

use super::clock::Clock;
use super::hosts::host_of;
use super::record_file::{self, Opening, Record};
use super::{Views, setup};
use crate::check::{self, FleetRecord};
use crate::delay;
use crate::load::Load;
use crate::paths::Paths;
use crate::report::{Report, percentile};
use crate::scenario::Scenario;
use crate::timeline::{Action, Timeline};
use account::Account;
use anyhow::{Context, Result, bail, ensure};
use clocks::Clocks;
use rayon::prelude::*;
use resources::{Resources, spread};
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::Duration;
use summary::HostSummary;

/// The `destroyed` hosts lost their disks where their records stop, and their observation files lie beside those.
pub fn merge(scenario: &Scenario, files: &[PathBuf], destroyed: &[usize], views: &Views) -> Result<Report> {
    let read = |path: &PathBuf| std::fs::read(path).with_context(|| format!("cannot read {}", path.display()));
    let bytes: Vec<Vec<u8>> = files.iter().map(read).collect::<Result<_>>()?;
    let (start, files, records) = in_order(scenario, files, &bytes)?;
    let clock = Clock::starting_at(start, scenario.clock_scale);
    let timeline = &Timeline::new(scenario);
    let (layout, paths) = (&timeline.layout, &Paths::new(timeline));
    let fleet_record = &FleetRecord::new(&setup::founding(scenario, layout, &Load::new(scenario, timeline)));
    let summaries: Vec<HostSummary> =
        records.par_iter().map(|record| HostSummary::read(record, fleet_record)).collect();
    let clocks = Clocks::compare(&summaries, timeline.ends, scenario.clock_scale);
    let account = |peer: usize| {
        let (host, name) = (host_of(layout.peers[peer].site, records.len()), &layout.peers[peer].name);
        let entries = record_file::entries(records[host].pages_of(peer));
        let site = &layout.sites[layout.peers[peer].site].name;
        let mut account = Account::read(peer, (name, site), entries, fleet_record, |at| clocks.set(host, at))?;
        if destroyed.contains(&host) {
            let at = |unix_micros| clocks.set(host, clock.at_unix_micros(unix_micros));
            account.destroy(&files[host].with_file_name(setup::observation_name(name)), fleet_record, at)?;
        }
        Ok(account)
    };
    let mut accounts: Vec<Account> = (0..layout.peers.len()).into_par_iter().map(account).collect::<Result<_>>()?;
    record_removals(timeline, &summaries, &mut accounts);

    let mut report = Report::new("real");
    for (host, summary) in summaries.iter().enumerate() {
        let is_gone = destroyed.contains(&host);
        if summary.has_ended == is_gone {
            let what = if is_gone { "was not destroyed, since it reached the end" } else { "did not reach the end" };
            report.fail(format!("host {host} {what}"));
        }
    }
    let resumes =
        summaries.iter().enumerate().flat_map(|(host, summary)| summary.began[1..].iter().map(move |at| (host, at)));
    let hosts = json!({
        "count": summaries.len(),
        "resumed": Vec::from_iter(resumes.map(|(host, at)| json!({"host": host, "at": at.micros / 1_000_000}))),
        "destroyed": destroyed,
        "started_late": summaries.iter().filter(|summary| summary.began[0].micros > 0).count(),
        "clocks": clocks.summary(),
        "record_bytes": spread(bytes.iter().map(|bytes| bytes.len() as f64)),
    });
    report.note("hosts", hosts);

    let (checked, seen): (Vec<_>, Vec<_>) = accounts.into_iter().map(|it| ((it.record, it.look), it.seen)).unzip();
    let (records, mut looks): (Vec<_>, Vec<_>) = checked.into_iter().unzip();
    // A sped-up clock does not make disks or processes any faster.
    let course = check::Course { timeline, paths, grace: check::GRACE.mul_f64(scenario.clock_scale.max(1.0)) };
    let excused = check::judge_scenario(fleet_record, &records, &mut looks, course, &mut report);
    let awaited = seen.iter().flat_map(|seen| &seen.awaited);
    let sampled: usize = seen.iter().map(|seen| seen.sampled).sum();
    report.note("pairs_lost_in_the_post", sampled.saturating_sub(awaited.clone().count()));
    let pairs = Vec::from_iter(awaited.filter(|awaited| !excused.covers(awaited.ids)).map(|awaited| {
        let pair = &awaited.pair;
        let saved = clocks.set(host_of(layout.peers[pair.author].site, summaries.len()), pair.saved);
        delay::Pair { saved, shown: pair.shown.map(|shown| shown.max(saved)), ..pair.clone() }
    }));
    delay::judge(&pairs, timeline, paths, &mut report);

    let mut saves = Vec::from_iter(seen.iter().flat_map(|seen| &seen.saves).map(|&(_, seconds)| seconds));
    report.figures.save_p99 = percentile(&mut saves, 0.99);
    report.note("save_seconds", spread(saves));
    let resources = Resources { scenario, timeline, summaries: &summaries, seen: &seen, pairs: &pairs, paths };
    resources.note(&mut report);
    report.check_bounds(scenario);
    let write =
        |path: &Path, text| std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()));
    if let Some(path) = &views.html {
        write(path, page::draw(&report, &resources))?;
    }
    if let Some(path) = &views.details {
        write(path, details::list(&resources).to_string())?;
    }
    Ok(report)
}

/// When the run started, and each host's file and record. They must all be of one run of this scenario.
fn in_order<'a>(
    scenario: &Scenario,
    files: &'a [PathBuf],
    bytes: &'a [Vec<u8>],
) -> Result<(Duration, Vec<&'a PathBuf>, Vec<Record<'a>>)> {
    let (mut records, mut run) = (Vec::new(), None);
    for (file, bytes) in files.iter().zip(bytes) {
        let path = file.display();
        let record = Record::parse(bytes).with_context(|| format!("cannot read {path}"))?;
        let (host, opening) = record.opening().with_context(|| format!("{path} is no record"))?;
        let run = run.get_or_insert_with(|| Opening::new(scenario, opening.start, opening.hosts));
        ensure!(opening == run, "{path} is of another scenario, or of another run than the first record");
        records.push((host, (file, record)));
    }
    records.sort_by_key(|&(host, _)| host);
    let run = run.context("there is no record")?;
    for host in 0..run.hosts.max(records.len()) {
        match records.get(host) {
            Some(&(found, _)) if found == host => {}
            Some(&(found, _)) if found < host => bail!("host {found} has two records"),
            _ => bail!("the record of host {host} is missing, and no text can be checked without its edits"),
        }
    }
    let (files, records) = records.into_iter().map(|(_, both)| both).unzip();
    Ok((run.start, files, records))
}

fn record_removals(timeline: &Timeline, summaries: &[HostSummary], accounts: &mut [Account]) {
    for (place, cue) in timeline.cues.iter().enumerate() {
        let Action::Remove { peers, via } = &cue.action else { continue };
        for &peer in peers {
            let (record, name) = (&mut accounts[*via].record, &timeline.layout.peers[peer].name);
            record.removal_asked(name);
            if summaries.iter().any(|summary| summary.agreed.contains(&(place, peer))) {
                record.removal_agreed(name);
            }
        }
    }
}
