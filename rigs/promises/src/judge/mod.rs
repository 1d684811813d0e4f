//! Holds a record against the promises. It reads nothing else, so a kept record can be judged again.
//!
//! Each breach is named as in `docs/promises.md`. Its evidence gives lines of the record, counted from 0, as `@line`.

mod absence;
mod bounds;
mod exact;
mod facts;
mod folders;
mod markers;
mod memory;
mod notices;
mod order;
mod reach;
mod reports;
mod revocation;
mod roster;
mod search;
#[cfg(test)]
mod tests;
mod views;

use crate::layout::name;
use crate::record::{Entry, Event};
use facts::Facts;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;

/// For each promise. One cause often shows thousands of times.
const MOST_EVIDENCE: usize = 4;

#[derive(Default, Serialize)]
pub struct Verdict {
    pub saved: usize,
    pub faults: BTreeMap<String, usize>,
    /// How often each kind of thing was there to be checked.
    pub checked: BTreeMap<&'static str, usize>,
    pub breaches: BTreeMap<String, Vec<String>>,
}

impl Verdict {
    fn breach(&mut self, promise: &str, evidence: String) {
        let known = self.breaches.entry(promise.into()).or_default();
        if known.len() < MOST_EVIDENCE {
            known.push(evidence);
        }
    }

    fn tally(&mut self, what: &'static str, count: usize) {
        *self.checked.entry(what).or_default() += count;
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let faults: Vec<_> = self.faults.iter().map(|(name, count)| format!("{name}:{count}")).collect();
        write!(f, "{} saved | {} | ", self.saved, faults.join(" "))?;
        if self.breaches.is_empty() {
            return write!(f, "ok");
        }
        write!(f, "BROKEN")?;
        self.breaches.iter().try_for_each(|(promise, evidence)| write!(f, " [{promise}] {:.240}", evidence[0]))
    }
}

pub fn judge(entries: &[Entry]) -> Verdict {
    let events: Vec<&Event> = entries.iter().map(|entry| &entry.event).collect();
    let was_damaged = |who| {
        events.iter().any(|event| matches!(event, Event::DiskDamaged { peer, is_single: false, .. } if *peer == who))
    };
    let mut verdict = Verdict::default();
    for event in &events {
        match event {
            Event::Fault { name, .. } => *verdict.faults.entry(name.clone()).or_default() += 1,
            Event::Broke { promise, evidence } => verdict.breach(promise, evidence.clone()),
            Event::OwnedUp { peer } if !was_damaged(*peer) => {
                verdict.breach(
                    "crash-is-no-damage",
                    format!("{} reports a loss, and had at most one harm at a time", name(*peer)),
                );
            }
            Event::DiskDamaged { .. } => verdict.tally("damaged disks", 1),
            _ => {}
        }
    }
    let facts = Facts::gather(&events, &mut verdict);
    views::check(&facts, &mut verdict);
    let orphans = memory::check(&facts, &mut verdict);
    order::check(&facts, &orphans, &mut verdict);
    folders::check(&facts, &mut verdict);
    markers::check(&facts, &mut verdict);
    reach::check(&facts, &mut verdict);
    notices::check(&facts, &mut verdict);
    reports::check(&facts, &mut verdict);
    exact::check(&facts, &mut verdict);
    absence::check(&facts, &mut verdict);
    revocation::check(&facts, &mut verdict);
    roster::check(&facts, &mut verdict);
    search::check(&facts, &mut verdict);
    verdict
}
