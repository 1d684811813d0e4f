//! When each run of edits begins, on which document, and by whom.

use super::{Folders, Load, Reopen, Typist};
use crate::chance::{Weights, exponential, generator};
use crate::scenario::{Alphabet, Effect, Occurrence, START, Scenario};
use crate::timeline::{Conditions, Timeline};
use driftline_protocol::time::Time;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::time::Duration;

const EDITS_PER_RUN: usize = 20;

/// How much likelier a user is to edit a document that they have open.
const OPEN_FACTOR: f64 = 100.0;

#[derive(Clone, Copy, Debug)]
pub struct Run {
    pub at: Time,
    pub author: usize,
    pub doc: usize,
    pub edits: usize,
    pub(super) seed: u64,
    /// With the `unique` alphabet, how many of the document's characters were set aside before this run's.
    pub(super) unique_offset: usize,
}

/// A run whose author may not be known yet.
struct Arrival {
    at: Time,
    author: Option<usize>,
    doc: usize,
    edits: usize,
}

pub(super) fn runs(scenario: &Scenario, timeline: &Timeline, load: &Load) -> Vec<Run> {
    let (_, occurrences) = scenario.unfold();
    let mut arrivals = poisson_arrivals(scenario, &occurrences);
    arrivals.extend(bursts(scenario, &occurrences, load));
    arrivals.sort_by_key(|arrival| arrival.at);

    let mut rng = generator(scenario.seed, "authors", 0);
    let mut authors = Authors::new(timeline, load);
    let mut set_aside = load.initial_sizes.clone();
    let plan = |Arrival { at, author, doc, edits }| {
        authors.advance(at);
        let author = author.or_else(|| authors.draw(&mut rng, doc)).filter(|&peer| authors.now.is_running(peer))?;
        load.folders.holds(author, doc).then_some(())?;
        let run = Run { at, author, doc, edits, seed: rng.random(), unique_offset: set_aside[doc] };
        if scenario.load.alphabet == Alphabet::Unique {
            set_aside[doc] += Typist::most_characters(load, &run);
        }
        Some(run)
    };
    arrivals.into_iter().filter_map(plan).collect()
}

fn poisson_arrivals(scenario: &Scenario, occurrences: &[Occurrence]) -> Vec<Arrival> {
    let rate_of = |occurrence: &Occurrence| match *occurrence.effect {
        Effect::Rate { rate } => Some((occurrence.from..occurrence.until, rate)),
        _ => None,
    };
    let rates: Vec<_> = occurrences.iter().filter_map(rate_of).collect();
    let mut edges: Vec<Time> = rates.iter().flat_map(|(during, _)| [during.start, during.end]).collect();
    edges.retain(|&edge| edge < scenario.load_ends());
    edges.extend([START, scenario.load_ends()]);
    edges.sort_unstable();

    let (mut rng, mut arrivals) = (generator(scenario.seed, "arrivals", 0), Vec::new());
    for stretch in edges.windows(2) {
        let latest = rates.iter().rev().find(|(during, _)| during.contains(&stretch[0]));
        let by_rate = Weights::new(document_rates(scenario, latest.map_or(scenario.load.rate, |(_, rate)| *rate)));
        let (mut seconds, length) = (0.0, (stretch[1] - stretch[0]).as_secs_f64());
        while by_rate.total() > 0.0 {
            seconds += exponential(&mut rng, EDITS_PER_RUN as f64 / by_rate.total());
            if seconds >= length {
                break;
            }
            let at = stretch[0] + Duration::from_secs_f64(seconds);
            arrivals.push(Arrival { at, author: None, doc: by_rate.draw(&mut rng), edits: EDITS_PER_RUN });
        }
    }
    arrivals
}

/// Shares out `rate`, with what exceeds the cap going to the uncapped documents in proportion.
fn document_rates(scenario: &Scenario, rate: f64) -> Vec<f64> {
    let shares = super::shares(scenario);
    let mut busiest_first: Vec<usize> = (0..shares.len()).collect();
    busiest_first.sort_by(|&a, &b| shares[b].total_cmp(&shares[a]));
    let (mut rates, mut rate_left, mut share_left) = (vec![0.0; shares.len()], rate, shares.iter().sum::<f64>());
    for doc in busiest_first {
        rates[doc] = (rate_left * shares[doc] / share_left.max(shares[doc]).max(1e-300)).min(scenario.load.doc_cap);
        rate_left = (rate_left - rates[doc]).max(0.0);
        share_left -= shares[doc];
    }
    rates
}

fn bursts(scenario: &Scenario, occurrences: &[Occurrence], load: &Load) -> Vec<Arrival> {
    let (mut rng, mut arrivals) = (generator(scenario.seed, "bursts", 0), Vec::new());
    for Occurrence { effect, from, lasts, peers, .. } in occurrences {
        let (Effect::Burst { edits, docs }, Some(lasts)) = (effect, lasts) else { continue };
        let count = edits.div_ceil(EDITS_PER_RUN);
        for (&peer, number) in peers.iter().flat_map(|peer| (0..count).map(move |number| (peer, number))) {
            let at = *from + lasts.mul_f64(number as f64 / count as f64);
            let choice: Vec<usize> = match docs {
                Some(docs) => docs.iter().map(|number| number - 1).collect(),
                None => load.opens.at(peer, at).collect(),
            };
            let doc = choice.choose(&mut rng).copied().unwrap_or(0);
            let edits = EDITS_PER_RUN.min(edits - number * EDITS_PER_RUN);
            arrivals.extend((at < scenario.load_ends()).then_some(Arrival { at, author: Some(peer), doc, edits }));
        }
    }
    arrivals
}

/// Who is running and who has what open, as time moves on.
struct Authors<'a> {
    timeline: &'a Timeline,
    now: Conditions,
    cues_done: usize,
    /// Latest first.
    reopens: Vec<(Reopen, usize)>,
    /// For each document, the peers that have it open.
    readers: Vec<Vec<usize>>,
    folders: &'a Folders,
    /// Of each folder's holders. They are worked out when they are needed.
    by_activity: BTreeMap<usize, Weights>,
}

impl Authors<'_> {
    fn new<'a>(timeline: &'a Timeline, load: &'a Load) -> Authors<'a> {
        let (mut readers, mut reopens) = (vec![Vec::new(); load.initial_sizes.len()], Vec::new());
        for peer in 0..timeline.layout.peers.len() {
            load.opens.at(peer, START).for_each(|doc| readers[doc].push(peer));
            reopens.extend(load.opens.changes(peer).into_iter().map(|change| (change, peer)));
        }
        reopens.sort_by_key(|(change, _)| change.at);
        reopens.reverse();
        let (now, by_activity) = (Conditions::new(timeline), BTreeMap::new());
        Authors { timeline, now, cues_done: 0, reopens, readers, folders: &load.folders, by_activity }
    }

    fn activity(&self, peer: usize) -> f64 {
        if self.now.is_running(peer) { self.timeline.layout.group_of(peer).activity } else { 0.0 }
    }

    fn advance(&mut self, to: Time) {
        while let Some(cue) = self.timeline.cues.get(self.cues_done).filter(|cue| cue.at <= to) {
            self.now.apply(self.timeline, &cue.action);
            self.cues_done += 1;
            self.by_activity.clear();
        }
        while let Some((change, peer)) = self.reopens.pop_if(|(change, _)| change.at <= to) {
            self.readers[change.closes].retain(|&reader| reader != peer);
            self.readers[change.opens].push(peer);
        }
    }

    fn draw(&mut self, rng: &mut SmallRng, doc: usize) -> Option<usize> {
        let folder = self.folders.naming.folder_of(doc);
        if !self.by_activity.contains_key(&folder) {
            let weight = |peer| if self.folders.holds(peer, doc) { self.activity(peer) } else { 0.0 };
            let weights = Weights::new((0..self.timeline.layout.peers.len()).map(weight));
            self.by_activity.insert(folder, weights);
        }
        let (readers, by_activity) = (&self.readers[doc], &self.by_activity[&folder]);
        let extra = Weights::new(readers.iter().map(|&peer| (OPEN_FACTOR - 1.0) * self.activity(peer)));
        let total = extra.total() + by_activity.total();
        let is_reader = rng.random::<f64>() * total < extra.total();
        (total > 0.0).then(|| if is_reader { readers[extra.draw(rng)] } else { by_activity.draw(rng) })
    }
}
